//! Measures one connection between two homes: its setup, its idle cost and its throughput.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lumen_core::SecretKey;
use lumen_net::{NetworkSecret, SocketOptions, Transport, bind_socket_transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::topology::{Home, RouterKind, Topology};

const SETUP_PERIOD: Duration = Duration::from_secs(2);
const IDLE_SECONDS: u64 = 20;
const TRANSFER_BYTES: u64 = 100_000_000;
const SAMPLE_COUNT: u8 = 3;

/// Runs a transport on a thread inside `home`, until the process ends.
async fn start_transport(home: Home, relay_url: &str) -> Result<Arc<dyn Transport>> {
    let options = SocketOptions {
        peer_key: SecretKey::from_bytes(rand::random()),
        listen_address: home.spec.listen_address,
        relay_urls: vec![relay_url.into()],
        public_ip: None,
        expects_blocked_udp: false,
        limits: Default::default(),
    };
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || -> Result<()> {
        let home = home;
        home.host.attach_current_thread()?;
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(async {
                let transport = bind_socket_transport(options).await?;
                (transport.get_datagram_socket()).set_network_secret(NetworkSecret([1; 32]));
                sender.send(transport.clone()).ok();
                serve_downloads(&*transport).await
            })
    });
    Ok(receiver.await?)
}

/// Answers each stream with as many bytes as it asks for.
async fn serve_downloads(transport: &dyn Transport) -> Result<()> {
    let connection = transport
        .accept()
        .await
        .context("the transport is closed")?;
    loop {
        let (mut writer, mut reader) = connection.accept_stream().await?;
        let mut bytes = tokio::io::repeat(0).take(reader.read_u64().await?);
        tokio::io::copy(&mut bytes, &mut writer).await?;
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn measure_connection() -> Result<()> {
    let topology = Topology::create()?.context("network namespaces are unavailable")?;
    let relay = topology.start_relay(7843)?;
    let kinds = [RouterKind::PortPreserving, RouterKind::Symmetric];
    for (index, kind) in (0..).zip(
        kinds
            .into_iter()
            .flat_map(|kind| (0..SAMPLE_COUNT).map(move |_| kind)),
    ) {
        let client = start_transport(topology.add_home(10 + 2 * index, kind)?, &relay.url).await?;
        let server = start_transport(topology.add_home(11 + 2 * index, kind)?, &relay.url).await?;
        sleep(SETUP_PERIOD).await;

        let count_bytes = || client.get_traffic().get_total_bytes();
        let (initial_bytes, started_at) = (count_bytes(), Instant::now());
        let connection = client.connect(&server.get_local_address()).await?;
        let download_bytes = async |byte_count| {
            let (mut writer, mut reader) = connection.open_stream().await?;
            writer.write_u64(byte_count).await?;
            anyhow::Ok(tokio::io::copy(&mut reader, &mut tokio::io::sink()).await?)
        };
        download_bytes(1).await?;
        let response_time = started_at.elapsed();
        sleep(SETUP_PERIOD).await;
        let setup_bytes = count_bytes() - initial_bytes;
        sleep(Duration::from_secs(IDLE_SECONDS)).await;
        let idle_rate = (count_bytes() - initial_bytes - setup_bytes) / IDLE_SECONDS;
        connection.expand_receive_window();
        let started_at = Instant::now();
        let rate =
            download_bytes(TRANSFER_BYTES).await? as f64 / started_at.elapsed().as_secs_f64();
        println!(
            "{kind:?}: first response after {response_time:.1?}, setup {setup_bytes} B, idle {idle_rate} B/s, {:.0} MB/s",
            rate / 1e6
        );
    }
    Ok(())
}
