//! The time from dialing some sources until a download from all of them is complete.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lumen_net::{NetError, Network, PeerAddress, Service};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::link::{Link, start_proxy};
use crate::peer::{download_bytes, start_peer};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1)]
    sources: usize,
    /// The size of the download from all sources together
    #[arg(long, default_value_t = 10.0)]
    megabytes: f64,
    #[arg(long, default_value_t = 20.0)]
    uplink_mbit: f64,
    #[arg(long, default_value_t = 100.0)]
    downlink_mbit: f64,
    #[arg(long, default_value_t = 80)]
    round_trip_ms: u64,
    /// Random loss in each direction
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// First use the connection to the first source for small requests for this long
    #[arg(long, default_value_t = 0)]
    warmup_seconds: u64,
    /// Connect directly over loopback
    #[arg(long)]
    unshaped: bool,
    #[arg(long, default_value_t = 3)]
    runs: usize,
}

pub async fn run_benchmark(arguments: Arguments) -> anyhow::Result<()> {
    for _ in 0..arguments.runs {
        measure_transfer(&arguments).await?;
    }
    Ok(())
}

async fn measure_transfer(arguments: &Arguments) -> anyhow::Result<()> {
    let receiver_ip = if arguments.unshaped {
        Ipv4Addr::LOCALHOST.into()
    } else {
        Ipv6Addr::LOCALHOST.into()
    };
    let receiver = start_peer(receiver_ip).await?;
    let receiver_socket = receiver.transport().get_local_address().socket_addresses[0];
    let (mut tasks, delay) = (
        JoinSet::new(),
        Duration::from_millis(arguments.round_trip_ms) / 2,
    );
    let downlink = Link::start(&mut tasks, arguments.downlink_mbit, delay, None);
    let uplink = Link::start(&mut tasks, arguments.uplink_mbit, delay, None);
    let (mut sources, mut addresses) = (Vec::new(), Vec::new());
    for _ in 0..arguments.sources {
        let source = start_peer(Ipv4Addr::LOCALHOST.into()).await?;
        let mut address = source.transport().get_local_address();
        if !arguments.unshaped {
            let source_uplink = Link::start(
                &mut tasks,
                arguments.uplink_mbit,
                Duration::ZERO,
                Some(downlink.clone()),
            );
            address.socket_addresses[0] = start_proxy(
                &mut tasks,
                (receiver_socket, uplink.clone()),
                (address.socket_addresses[0], source_uplink),
                arguments.loss_percent / 100.0,
            )
            .await?;
        }
        sources.push(source);
        addresses.push(address);
    }

    let (warmup, mut warmup_latency) = (
        Duration::from_secs(arguments.warmup_seconds),
        Duration::ZERO,
    );
    timeout(
        warmup,
        probe_latency(&receiver, &addresses[0], &mut warmup_latency),
    )
    .await
    .unwrap_or(Ok(()))?;
    let byte_count = (arguments.megabytes * 1e6) as usize / arguments.sources;
    let (started_at, mut max_latency) = (Instant::now(), Duration::ZERO);
    let downloads = addresses
        .iter()
        .map(|address| download_bytes(&receiver, address, Service::Sync, byte_count));
    tokio::select! {
        result = try_join_all(downloads) => drop(result?),
        result = probe_latency(&receiver, &addresses[0], &mut max_latency) => result?,
    }
    let seconds = started_at.elapsed().as_secs_f64();
    let bytes_sent: u64 = sources
        .iter()
        .map(|source| source.transport().get_traffic().bytes_sent)
        .sum();
    println!(
        "{seconds:.2} s, {:.2} bytes sent per payload byte, slowest concurrent request {} ms",
        bytes_sent as f64 / arguments.megabytes / 1e6,
        max_latency.as_millis()
    );
    join_all(
        sources
            .iter()
            .chain([&receiver])
            .map(|network| network.close()),
    )
    .await;
    Ok(())
}

async fn probe_latency(
    network: &Network,
    address: &PeerAddress,
    max_latency: &mut Duration,
) -> Result<(), NetError> {
    loop {
        sleep(PROBE_INTERVAL).await;
        let started_at = Instant::now();
        download_bytes(network, address, Service::Read, 1).await?;
        *max_latency = started_at.elapsed().max(*max_latency);
    }
}
