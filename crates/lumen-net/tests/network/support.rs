//! An executor and an echo service.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use lumen_net::{
    Executor, Job, MAX_FRAME_BYTES, NetError, Network, NetworkOptions, NetworkSecret, PeerAddress,
    Service, Transport,
};

pub const SECRET: NetworkSecret = NetworkSecret([7; 32]);
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct TokioExecutor;

impl Executor for TokioExecutor {
    fn spawn_boxed(&self, future: BoxFuture<'static, ()>) {
        tokio::spawn(future);
    }

    fn spawn_disk_job(&self, job: Job) {
        job();
    }

    fn spawn_compute_job(&self, job: Job) {
        job();
    }

    fn compute_thread_count(&self) -> usize {
        1
    }
}

pub fn start_network(transport: Arc<dyn Transport>, options: NetworkOptions) -> Arc<Network> {
    Network::start(transport, Arc::new(TokioExecutor), SECRET, options)
}

pub fn get_address(network: &Network) -> PeerAddress {
    network.transport().get_local_address()
}

/// Returns every frame of every incoming stream to its sender.
pub fn serve_echo(network: Arc<Network>) -> Arc<Network> {
    let server = network.clone();
    tokio::spawn(async move {
        while let Some(mut stream) = server.accept_stream().await {
            tokio::spawn(async move {
                while let Ok(frame) = stream.receiver.receive_frame(MAX_FRAME_BYTES).await {
                    stream.sender.send_frame(&frame).await.ok();
                }
            });
        }
    });
    network
}

pub async fn request_echo(network: &Network, address: &PeerAddress) -> Result<(), NetError> {
    let response: String = network
        .send_request(address, Service::Membership, &"request", TIMEOUT)
        .await?;
    assert_eq!(response, "request");
    Ok(())
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, polling)
        .await
        .expect("the condition did not become true");
}
