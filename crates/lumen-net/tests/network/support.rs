//! An echo service and other fixtures.

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{
    MAX_FRAME_BYTES, NetError, Network, NetworkOptions, NetworkSecret, PeerAddress, Service,
    Transport,
};

use crate::executor::TokioExecutor;

pub const SECRET: NetworkSecret = NetworkSecret([7; 32]);
pub const TIMEOUT: Duration = Duration::from_secs(60);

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
