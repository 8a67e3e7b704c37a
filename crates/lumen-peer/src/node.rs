//! The state that the modules of one peer share, and the dispatch of incoming streams.

use std::sync::Arc;

use lumen_net::{Service, Stream};

use crate::ingest::Ingest;
use crate::reads::Reads;
use crate::repair::Repair;
use crate::replication::Replication;
use crate::services::{Services, deref_to_services};
use crate::slice::SliceManager;
use crate::writes::Writes;
use crate::{reads, replication, slice, writes};

pub(crate) struct Node {
    pub services: Arc<Services>,
    pub slice: Arc<SliceManager>,
    pub ingest: Arc<Ingest>,
    pub replication: Arc<Replication>,
    pub repair: Arc<Repair>,
    pub writes: Arc<Writes>,
    pub reads: Reads,
}

deref_to_services!(Node);

/// Serves incoming streams until the network closes. The network bounds their number.
pub(crate) async fn serve_streams(node: Arc<Node>) {
    while let Some(stream) = node.network.accept_stream().await {
        node.executor()
            .spawn_detached(handle_stream(node.clone(), stream));
    }
}

async fn handle_stream(node: Arc<Node>, mut stream: Stream) {
    let (remote_id, service) = (stream.remote_id, stream.service);
    let result = match service {
        Service::Membership => Box::pin(node.membership.handle_stream(stream)).await,
        Service::Sync => Box::pin(replication::handle_stream(&node.replication, stream)).await,
        Service::Slice => Box::pin(slice::handle_stream(&node.slice, stream)).await,
        Service::Write => Box::pin(writes::handle_stream(&node.writes, stream)).await,
        Service::Read => Box::pin(reads::handle_stream(&node.reads, stream)).await,
        Service::Unknown => Box::pin(stream.refuse_request()).await,
    };
    if let Err(error) = result {
        tracing::debug!(?remote_id, ?service, %error, "incoming stream failed");
    }
}
