//! The tasks of one connection: accepting its streams, and draining it once it is idle.
//!
//! To drain, each side stops opening streams and reports how many it has opened. The responder
//! reports only after it has finished all of the initiator's streams, and the initiator closes only
//! after it has finished all of the responder's. So no stream in flight is lost.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::header::StreamKind;
use crate::network_state::NetworkState;
use crate::pooled_connection::{PooledConnection, StreamLease, StreamRole};
use crate::{ByteStream, FrameReceiver, FrameSender, NetError, Stream};

/// Streams that wait for their header or for the accept queue. Their headers are read concurrently,
/// because a later stream can fill the connection's window before an earlier one sends its proof.
const MAX_PENDING_STREAMS: usize = 128;
const MAX_DRAIN_MESSAGE_BYTES: usize = 10;

/// Delivers the streams of `connection` until it closes, then removes it from the pool.
pub(crate) async fn serve_connection(
    network: Arc<NetworkState>,
    connection: Arc<PooledConnection>,
) {
    let mut pending_streams = FuturesUnordered::new();
    let mut next_stream = connection.transport.accept_stream();
    loop {
        let has_capacity = pending_streams.len() < MAX_PENDING_STREAMS;
        tokio::select! {
            biased;
            Some(result) = pending_streams.next() => {
                if let Err(error @ NetError::Protocol(_)) = result {
                    tracing::debug!(remote_id = ?connection.remote_id, %error, "closing connection");
                    break;
                }
            }
            result = &mut next_stream, if has_capacity => {
                let Ok(byte_stream) = result else { break };
                pending_streams.push(Box::pin(dispatch_stream(&network, &connection, byte_stream)));
                next_stream = connection.transport.accept_stream();
            }
        }
    }
    network.pool.lock().close_connection(&connection);
    // Streams that arrived before the connection closed are still readable.
    while pending_streams.next().await.is_some() {}
}

async fn dispatch_stream(
    network: &NetworkState,
    connection: &Arc<PooledConnection>,
    byte_stream: ByteStream,
) -> Result<(), NetError> {
    match connection.accept_stream(byte_stream).await? {
        (StreamKind::Service(service), halves, meter) => {
            network.pool.lock().prefer_connection(connection);
            let stream = Stream::new(
                connection.remote_id,
                service,
                halves,
                meter,
                &network.rate_limits,
            );
            let sender = network
                .incoming_sender
                .lock()
                .clone()
                .ok_or(NetError::Closed)?;
            sender
                .send(Box::new(stream))
                .await
                .map_err(|_| NetError::Closed)
        }
        (StreamKind::Drain, halves, _) => {
            network.pool.lock().mark_draining(connection);
            if connection.record_drain_request() {
                let connection = connection.clone();
                network.executor.spawn_detached(async move {
                    answer_drain_request(&connection, halves).await.ok();
                });
            }
            Ok(())
        }
    }
}

async fn answer_drain_request(
    connection: &PooledConnection,
    (mut sender, mut receiver): (FrameSender, FrameReceiver),
) -> Result<(), NetError> {
    let stream_count = receiver.receive_message(MAX_DRAIN_MESSAGE_BYTES).await?;
    connection.wait_until_drained(stream_count).await;
    sender
        .send_message(&connection.get_usage().sent_stream_count)
        .await
}

/// Closes a connection that the pool has marked as draining. On failure the pool's timeout applies.
pub(crate) async fn drain_connection(connection: Arc<PooledConnection>) -> Result<(), NetError> {
    let lease = StreamLease::new(&connection, StreamRole::Drain);
    let (mut sender, mut receiver) = lease.open_stream(StreamKind::Drain).await?;
    sender
        .send_message(&connection.get_usage().sent_stream_count)
        .await?;
    drop(sender);
    let stream_count = receiver.receive_message(MAX_DRAIN_MESSAGE_BYTES).await?;
    connection.wait_until_drained(stream_count).await;
    connection.transport.close();
    Ok(())
}
