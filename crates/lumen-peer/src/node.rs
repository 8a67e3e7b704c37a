//! The state that the modules of one peer share, and the dispatch of incoming streams.

use std::sync::Arc;

use lumen_net::{Executor, Network, Service, Stream};
use lumen_store::Store;

use crate::ingest::Ingest;
use crate::membership::Membership;
use crate::reads::Reads;
use crate::replication::Replication;
use crate::slice::SliceManager;
use crate::writes::Writes;
use crate::{Environment, Identity, PeerConfig, reads, replication, slice, writes};

pub(crate) struct Node {
    pub config: PeerConfig,
    pub environment: Arc<Environment>,
    pub identity: Identity,
    pub store: Arc<Store>,
    pub network: Arc<Network>,
    pub membership: Arc<Membership>,
    pub slice: SliceManager,
    pub ingest: Ingest,
    pub replication: Replication,
    pub writes: Writes,
    pub reads: Reads,
}

impl Node {
    pub fn executor(&self) -> &Arc<dyn Executor> {
        &self.environment.executor
    }

    /// Runs a blocking store operation as a disk job.
    pub fn run_store_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Store) -> T + Send + 'static,
    {
        let store = self.store.clone();
        self.executor().run_disk_job(move || job(&store))
    }
}

/// Serves incoming streams until the network closes. The network bounds their number.
pub(crate) async fn serve_streams(node: Arc<Node>) {
    while let Some(stream) = node.network.accept_stream().await {
        node.executor()
            .spawn_detached(handle_stream(node.clone(), stream));
    }
}

async fn handle_stream(node: Arc<Node>, mut stream: Stream) {
    let (remote_id, service) = (stream.remote_id, stream.service);
    if matches!(service, Service::Sync | Service::Read)
        && node.slice.is_provisional()
        && let Err(error) = Box::pin(slice::verify_provisional_store(&node, remote_id)).await
    {
        tracing::debug!(?remote_id, ?service, %error, "the requester's history is unavailable");
        return;
    }
    let result = match service {
        Service::Membership => Box::pin(node.membership.handle_stream(stream)).await,
        Service::Sync => Box::pin(replication::handle_stream(&node, stream)).await,
        Service::Slice => Box::pin(slice::handle_stream(&node, stream)).await,
        Service::Write => Box::pin(writes::handle_stream(&node, stream)).await,
        Service::Read => Box::pin(reads::handle_stream(&node, stream)).await,
        Service::Unknown => Box::pin(stream.refuse_request()).await,
    };
    if let Err(error) = result {
        tracing::debug!(?remote_id, ?service, %error, "incoming stream failed");
    }
}
