//! The HTTP server, with bounds on its connections.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::io::{InspectReader, InspectWriter};
use tokio_util::sync::CancellationToken;

use super::body_budget::{CONNECTION, ClientConnection};

/// Further connections wait in the listen queue.
const MAX_CONNECTIONS: u32 = 4096;
/// The file descriptors that are left to the store and the TCP links.
const RESERVED_DESCRIPTOR_COUNT: u64 = 1024;
/// Bounds the request head and each connection's buffers.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// Closes a connection that sends no complete request head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Closes a connection whose client does not read its response.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the rest of a refused body is discarded. Closing at once would reset the connection
/// before a client that is still sending has read the error.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long requests in progress may continue after the shutdown starts.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `router` until `shutdown` is cancelled.
pub(crate) async fn serve_connections(
    listener: TcpListener,
    router: Router,
    shutdown: CancellationToken,
) {
    let descriptor_limit = crate::platform::get_descriptor_limit();
    let max_count = compute_max_connection_count(descriptor_limit);
    let permits = Arc::new(Semaphore::new(max_count as usize));
    let accept_loop = async {
        while let Ok(permit) = permits.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((stream, _)) => {
                    let client = ClientConnection::new();
                    let serving = serve_connection(stream, router.clone(), shutdown.clone());
                    tokio::spawn(async move {
                        let serving = CONNECTION.scope(client.clone(), serving);
                        client.eviction.run_until_cancelled(serving).await;
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    };
    shutdown.run_until_cancelled(accept_loop).await;
    drop(listener);
    let _ = timeout(SHUTDOWN_TIMEOUT, permits.acquire_many(max_count)).await;
}

fn compute_max_connection_count(descriptor_limit: u64) -> u32 {
    let free_count = descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT);
    free_count
        .max(descriptor_limit / 4)
        .min(MAX_CONNECTIONS.into()) as u32
}

/// I/O errors are ignored: they concern only this client, which sees them too.
async fn serve_connection(mut stream: TcpStream, router: Router, shutdown: CancellationToken) {
    let _ = stream.set_nodelay(true);
    {
        let client = CONNECTION.get();
        let record_transfer = |bytes: &[u8]| client.record_transfer(bytes.len());
        let reader = InspectReader::new(&mut stream, record_transfer);
        let mut io = TimeoutWriter::new(InspectWriter::new(reader, record_transfer));
        io.set_timeout(Some(WRITE_TIMEOUT));
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIMEOUT)
                .max_buf_size(MAX_BUFFER_BYTES)
                .serve_connection(TokioIo::new(Box::pin(io)), TowerToHyperService::new(router))
        );
        match shutdown.run_until_cancelled(connection.as_mut()).await {
            Some(Ok(())) => {}
            Some(Err(_)) => return,
            None => {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
                return;
            }
        }
    }
    let _ = timeout(
        LINGER_TIMEOUT,
        tokio::io::copy(&mut stream, &mut tokio::io::sink()),
    )
    .await;
}

#[test]
fn connections_leave_descriptors_to_the_store() {
    assert_eq!(
        [1024, 4096, u64::MAX].map(compute_max_connection_count),
        [256, 3072, 4096]
    );
}
