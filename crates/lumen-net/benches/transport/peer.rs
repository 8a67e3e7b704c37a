//! A peer that answers each request with the requested number of bytes.

use std::net::IpAddr;
use std::sync::Arc;

use lumen_core::SecretKey;
use lumen_net::{
    NetError, Network, NetworkSecret, PeerAddress, Service, SocketOptions, Stream,
    bind_socket_transport,
};

#[path = "../../tests/network/executor.rs"]
mod executor;

static FRAME: [u8; 64 << 10] = [0; _];

pub async fn start_peer(ip_address: IpAddr) -> Result<Arc<Network>, NetError> {
    let options = SocketOptions {
        peer_key: SecretKey::from_bytes(rand::random()),
        listen_address: (ip_address, 0).into(),
        relay_urls: Vec::new(),
        public_ip: None,
        expects_blocked_udp: false,
        limits: Default::default(),
    };
    let transport = bind_socket_transport(options).await?;
    let network = Network::start(
        transport,
        Arc::new(executor::TokioExecutor),
        NetworkSecret([0; 32]),
        Default::default(),
    );
    let server = network.clone();
    tokio::spawn(async move {
        while let Some(stream) = server.accept_stream().await {
            tokio::spawn(serve_download(stream));
        }
    });
    Ok(network)
}

async fn serve_download(mut stream: Stream) -> Result<(), NetError> {
    let byte_count: usize = stream.receiver.receive_message(FRAME.len()).await?;
    for offset in (0..byte_count).step_by(FRAME.len()) {
        stream
            .sender
            .send_frame(&FRAME[..FRAME.len().min(byte_count - offset)])
            .await?;
    }
    Ok(())
}

pub async fn download_bytes(
    network: &Network,
    address: &PeerAddress,
    service: Service,
    mut byte_count: usize,
) -> Result<(), NetError> {
    let mut stream = network.open_stream(address, service).await?;
    stream.sender.send_message(&byte_count).await?;
    while byte_count > 0 {
        byte_count -= stream.receiver.receive_frame(FRAME.len()).await?.len();
    }
    Ok(())
}
