//! Passes each incoming stream to the module that serves it.

use std::sync::Arc;

use lumen_net::{Service, Stream};

use crate::reads::{self, Reads};
use crate::reconfiguration::{self, Reconfiguration};
use crate::replication::{self, Replication};
use crate::services::Services;
use crate::slice::{self, SliceManager};
use crate::writes::{self, Writes};

/// The handles of the modules that have a [`Service`].
pub(crate) struct Server {
    pub services: Arc<Services>,
    pub slice: Arc<SliceManager>,
    pub replication: Arc<Replication>,
    pub reconfiguration: Arc<Reconfiguration>,
    pub writes: Arc<Writes>,
    pub reads: Arc<Reads>,
}

/// Serves incoming streams until the network closes. The network bounds their number.
pub(crate) async fn serve_streams(server: Arc<Server>) {
    while let Some(stream) = server.services.network.accept_stream().await {
        server
            .services
            .executor()
            .spawn_detached(handle_stream(server.clone(), stream));
    }
}

async fn handle_stream(server: Arc<Server>, mut stream: Stream) {
    let (remote_id, service) = (stream.remote_id, stream.service);
    let result = match service {
        Service::Membership => Box::pin(server.services.membership.handle_stream(stream)).await,
        Service::Sync => Box::pin(replication::handle_stream(&server.replication, stream)).await,
        Service::Slice => Box::pin(slice::handle_stream(&server.slice, stream)).await,
        Service::Write => Box::pin(writes::handle_stream(&server.writes, stream)).await,
        Service::Read => Box::pin(reads::handle_stream(&server.reads, stream)).await,
        Service::Voting => {
            Box::pin(reconfiguration::handle_stream(
                &server.reconfiguration,
                stream,
            ))
            .await
        }
        Service::Unknown => Box::pin(stream.refuse_request()).await,
    };
    if let Err(error) = result {
        tracing::debug!(?remote_id, ?service, %error, "incoming stream failed");
    }
}
