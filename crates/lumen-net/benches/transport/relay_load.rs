//! The CPU time and memory of a relay process under idle connections and under bulk transfers.
//!
//! Every connection joins an IPv4 peer and an IPv6 peer, so it has no direct path.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use lumen_net::{NetError, Service};
use tokio::time::{Instant, sleep};

use crate::peer::{download_bytes, start_peer};

const IP_ADDRESSES: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::LOCALHOST),
    IpAddr::V6(Ipv6Addr::LOCALHOST),
];
const DIAL_INTERVAL: Duration = Duration::from_millis(25);
const SETTLING_PERIOD: Duration = Duration::from_secs(5);
const IDLE_PERIOD: Duration = Duration::from_secs(30);
/// With fewer open connections, the idle phase would understate the CPU time.
const MIN_OPEN_PERCENT: usize = 99;
const TRANSFER_COUNT: usize = 8;
const TRANSFER_BYTES: usize = 50_000_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The URL that `lumen relay` printed
    #[arg(long)]
    url: String,
    /// The process ID of the relay
    #[arg(long)]
    pid: u32,
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u16).range(24..))]
    peer_pairs: u16,
    #[arg(long, default_value_t = 24)]
    connections_per_peer: usize,
}

pub async fn run_benchmark(arguments: Arguments) -> anyhow::Result<()> {
    let peer_count = 2 * usize::from(arguments.peer_pairs);
    let mut peers = Vec::new();
    for index in 0..peer_count {
        peers.push(start_peer(IP_ADDRESSES[index % 2], vec![arguments.url.clone()]).await?);
    }
    sleep(SETTLING_PERIOD).await;
    let addresses: Vec<_> = peers
        .iter()
        .map(|peer| peer.transport().get_local_address())
        .collect();
    let connect_peer = async |index: usize| {
        sleep(DIAL_INTERVAL * index as u32).await;
        // The pool keeps a connection only if it is needed again after its first seconds.
        for delay in [Duration::ZERO, SETTLING_PERIOD] {
            sleep(delay).await;
            let offsets = (1..arguments.connections_per_peer).step_by(2);
            try_join_all(offsets.map(|offset| {
                let address = &addresses[(index + offset) % peer_count];
                download_bytes(&peers[index], address, Service::Read, 1)
            }))
            .await?;
        }
        anyhow::Ok(())
    };
    try_join_all((0..peer_count).map(connect_peer)).await?;
    sleep(SETTLING_PERIOD).await;
    let idling = async {
        sleep(IDLE_PERIOD).await;
        Ok(())
    };
    measure_phase(arguments.pid, &format!("{peer_count} idle peers"), idling).await?;
    let open_count: usize = peers
        .iter()
        .map(|peer| peer.get_connected_peers().len())
        .sum();
    let expected_count = peer_count * (arguments.connections_per_peer / 2);
    anyhow::ensure!(
        open_count / 2 >= expected_count * MIN_OPEN_PERCENT / 100,
        "only {} of {expected_count} connections stayed open",
        open_count / 2
    );

    let transfers = (0..TRANSFER_COUNT).map(|pair| {
        download_bytes(
            &peers[2 * pair],
            &addresses[2 * pair + 1],
            Service::Sync,
            TRANSFER_BYTES,
        )
    });
    let description = format!("{} MB", TRANSFER_COUNT * TRANSFER_BYTES / 1_000_000);
    measure_phase(arguments.pid, &description, try_join_all(transfers)).await
}

async fn measure_phase<T>(
    pid: u32,
    description: &str,
    phase: impl Future<Output = Result<T, NetError>>,
) -> anyhow::Result<()> {
    let (started_at, start_cpu_time) = (Instant::now(), read_cpu_time(pid)?);
    phase.await?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let memory = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))
        .context("no RssAnon in the process status")?;
    println!(
        "{description}: {:.2?}, relay CPU time {:.2?}, relay memory {}",
        started_at.elapsed(),
        read_cpu_time(pid)?.saturating_sub(start_cpu_time),
        memory.trim()
    );
    Ok(())
}

fn read_cpu_time(pid: u32) -> anyhow::Result<Duration> {
    let mut nanoseconds = 0;
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let statistics = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        nanoseconds += statistics
            .split(' ')
            .next()
            .unwrap_or_default()
            .parse::<u64>()?;
    }
    Ok(Duration::from_nanos(nanoseconds))
}
