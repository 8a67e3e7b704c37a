//! Measures the UDP payload of one connection between two homes in its first 2 s.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use lumen_core::SecretKey;
use lumen_net::{SocketOptions, Transport, bind_socket_transport};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::topology::{Home, RouterKind, Topology};

const MEASURED_PERIOD: Duration = Duration::from_secs(2);
const PROBE_BYTES: usize = 60_000;
const SAMPLE_COUNT: u8 = 5;

/// Runs a transport on a thread inside `home`, until the process ends.
async fn start_transport(home: Home, relay_url: &str) -> Result<Arc<dyn Transport>> {
    let options = SocketOptions {
        peer_key: SecretKey::from_bytes(rand::random()),
        listen_address: home.spec.listen_address,
        relay_urls: vec![relay_url.into()],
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
                sender.send(bind_socket_transport(options).await).ok();
                std::future::pending().await
            })
    });
    Ok(receiver.await??)
}

#[tokio::test]
#[ignore = "a measurement"]
async fn measure_connection_setup() -> Result<()> {
    let topology = Topology::create()?.context("network namespaces are unavailable")?;
    let relay = topology.start_relay(7843)?;
    for (first_number, kind) in [
        (10, RouterKind::PortPreserving),
        (30, RouterKind::Symmetric),
    ] {
        let mut transports = Vec::new();
        for number in first_number..=first_number + SAMPLE_COUNT {
            transports.push(start_transport(topology.add_home(number, kind)?, &relay.url).await?);
        }
        sleep(MEASURED_PERIOD).await;

        for pair in transports.windows(2) {
            let connection = pair[0].connect(&pair[1].get_local_address()).await?;
            sleep(MEASURED_PERIOD).await;
            let traffic = connection.get_traffic();
            let start_relay_bytes = topology.read_relay_bytes()?;
            connection
                .open_stream()
                .await?
                .0
                .write_all(&[0; PROBE_BYTES])
                .await?;
            sleep(MEASURED_PERIOD / 10).await;
            let is_direct = topology.read_relay_bytes()? - start_relay_bytes < PROBE_BYTES as u64;
            let byte_count = traffic.bytes_sent + traffic.bytes_received;
            println!("{kind:?}: {byte_count} B, is_direct {is_direct}");
        }
    }
    Ok(())
}
