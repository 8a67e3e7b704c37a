//! Measures the real membership code in the simulator, one peer per machine.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::AddressRange;
use lumen_peer::NetworkChoice;
use lumen_peer::membership::Freshness;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::{MembershipPeer, MembershipRing, TrueRing, print_distribution, wait_until_exact};
use crate::{Direction, Simulation, run_simulation};

/// The fraction of the online peers that leave in an hour.
const HOURLY_CHURN: f64 = 0.2;
const MINUTE: Duration = Duration::from_secs(60);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(600);
const SINGLE_EVENT_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct MembershipRunOptions {
    /// The number of online peers.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(100..))]
    peers: u32,
    /// The time over which all peers join.
    #[arg(long, default_value_t = 120)]
    join_seconds: u64,
    /// The time over which idle traffic is measured.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    idle_minutes: u32,
    /// Make every peer public, instead of a fifth.
    #[arg(long)]
    all_public: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub(super) fn run_experiment(options: &MembershipRunOptions) {
    run_simulation(options.seed, async |simulation| {
        let mut ring = MembershipRing::new(&simulation, NetworkChoice::DEFAULT_REPLICATION);
        ring.is_home_network = !options.all_public;
        ring.add_peers(
            options.peers as usize,
            Duration::from_secs(options.join_seconds),
        )
        .await;
        println!(
            "exact views after the last join: {:.1?}",
            ring.wait_until_exact(CONVERGENCE_TIMEOUT).await
        );
        print_distribution(
            "kB sent during the join",
            ring.peers.iter().map(|peer| get_bytes_sent(peer) / 1e3),
        );
        // These peers are the first to return during the churn.
        ring.peers
            .iter()
            .skip(1)
            .step_by(50)
            .for_each(|peer| peer.process.kill());
        run_churn(&simulation, &mut ring, 2 * MINUTE).await;
        measure_idle_cost(&simulation, &mut ring, options.idle_minutes * MINUTE).await;
        measure_lookups(&simulation, &ring).await;
        let peers = ring.list_online_peers().into_iter();
        println!(
            "epochs started: {}",
            peers
                .map(|peer| peer.membership.get_neighborhood().epoch)
                .sum::<u64>()
        );
        measure_single_events(&simulation, &mut ring).await;
        measure_partition(&simulation, &ring).await;
    });
}

fn get_bytes_sent(peer: &MembershipPeer) -> f64 {
    peer.network.transport().get_traffic().bytes_sent as f64
}

fn choose_peer_index(simulation: &Simulation, ring: &MembershipRing, is_running: bool) -> usize {
    loop {
        let index = simulation.with_rng(|rng| rng.random_range(0..ring.peers.len()));
        if ring.peers[index].process.is_running() == is_running {
            return index;
        }
    }
}

/// Kills and restarts random peers. Returns the seconds from each restart to a known neighborhood.
async fn run_churn(
    simulation: &Simulation,
    ring: &mut MembershipRing,
    duration: Duration,
) -> Vec<f64> {
    let interval = (60 * MINUTE).div_f64(HOURLY_CHURN * ring.peers.len() as f64);
    let (start, mut discoveries) = (Instant::now(), Vec::new());
    while start.elapsed() < duration {
        let peer = ring
            .restart_peer(choose_peer_index(simulation, ring, false))
            .await;
        let process = peer.process.clone();
        discoveries
            .push(process.run_task(async move { peer.wait_until_known().await.as_secs_f64() }));
        ring.peers[choose_peer_index(simulation, ring, true)]
            .process
            .kill();
        sleep(interval).await;
    }
    join_all(discoveries).await.into_iter().flatten().collect()
}

async fn measure_idle_cost(simulation: &Simulation, ring: &mut MembershipRing, duration: Duration) {
    let mut baselines: Vec<_> = ring
        .peers
        .iter()
        .map(|peer| (peer.clone(), get_bytes_sent(peer)))
        .collect();
    let (start, handshake_count) = (Instant::now(), simulation.network().get_handshake_count());
    print_distribution(
        "seconds from a restart to a known neighborhood",
        run_churn(simulation, ring, duration).await,
    );
    let seconds = start.elapsed().as_secs_f64();
    baselines.retain(|(peer, _)| peer.process.is_running());
    print_distribution(
        "idle B/s sent",
        baselines
            .iter()
            .map(|(peer, bytes)| (get_bytes_sent(peer) - bytes) / seconds),
    );
    print_distribution(
        "open connections",
        baselines
            .iter()
            .map(|(peer, _)| peer.network.get_connected_peers().len() as f64),
    );
    print_distribution(
        "neighbors",
        baselines
            .iter()
            .map(|(peer, _)| peer.membership.get_neighborhood().neighbors.len() as f64),
    );
    let dial_count = (simulation.network().get_handshake_count() - handshake_count) as f64;
    println!(
        "connections dialed per peer-minute: {:.2}",
        dial_count * 60.0 / seconds / ring.peers.len() as f64
    );
}

/// Every peer looks up one random address, while the last failures are still undetected.
async fn measure_lookups(simulation: &Simulation, ring: &MembershipRing) {
    sleep(Duration::from_secs(2)).await;
    let peers = ring.list_online_peers();
    let truth = TrueRing::new(&peers);
    let handshake_count = simulation.network().get_handshake_count();
    let byte_count: f64 = ring.peers.iter().map(get_bytes_sent).sum();
    let lookups = peers.iter().map(|peer| {
        let (membership, address) = (
            peer.membership.clone(),
            simulation.with_rng(|rng| rng.random()),
        );
        let network = peer.network.clone();
        peer.process.run_task(async move {
            let start = Instant::now();
            let holders = membership
                .find_holders(address, Freshness::Fresh)
                .await
                .ok()?;
            let mut records = holders.peers.clone();
            records.retain(|record| record.slice.range().contains(address));
            let is_connected = records
                .iter()
                .any(|record| network.is_connected(&record.peer_id()));
            Some((address, records, start.elapsed(), is_connected))
        })
    });
    let results: Vec<_> = join_all(lookups)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect();
    let exact_results = results.iter().filter(|(address, records, ..)| {
        let expected = truth.list_relevant_records(AddressRange::new(*address, 1));
        expected.values().all(|record| records.contains(record))
    });
    println!(
        "look-ups: {} started, {} answered, {} with every online holder, {} ending connected to a holder",
        peers.len(),
        results.len(),
        exact_results.count(),
        results
            .iter()
            .filter(|(.., is_connected)| *is_connected)
            .count()
    );
    print_distribution(
        "look-up seconds",
        results
            .iter()
            .map(|(_, _, duration, _)| duration.as_secs_f64()),
    );
    println!(
        "per look-up, background traffic included: {:.2} handshakes, {:.1} kB",
        (simulation.network().get_handshake_count() - handshake_count) as f64 / peers.len() as f64,
        (ring.peers.iter().map(get_bytes_sent).sum::<f64>() - byte_count)
            / 1e3
            / peers.len() as f64
    );
}

async fn measure_single_events(simulation: &Simulation, ring: &mut MembershipRing) {
    ring.wait_until_exact(CONVERGENCE_TIMEOUT).await;
    let (mut failure_seconds, mut join_seconds) = (Vec::new(), Vec::new());
    for _ in 0..SINGLE_EVENT_COUNT {
        ring.peers[choose_peer_index(simulation, ring, true)]
            .process
            .kill();
        failure_seconds.push(
            ring.wait_until_exact(CONVERGENCE_TIMEOUT)
                .await
                .as_secs_f64(),
        );
        ring.restart_peer(choose_peer_index(simulation, ring, false))
            .await;
        join_seconds.push(
            ring.wait_until_exact(CONVERGENCE_TIMEOUT)
                .await
                .as_secs_f64(),
        );
    }
    print_distribution("seconds from a kill to exact views", failure_seconds);
    print_distribution("seconds from a restart to exact views", join_seconds);
}

async fn measure_partition(simulation: &Simulation, ring: &MembershipRing) {
    let peers = ring.list_online_peers();
    let (first, second) = peers.split_at(peers.len() / 2);
    let sum_bytes = || peers.iter().copied().map(get_bytes_sent).sum::<f64>();
    // Returns the kB per peer since the previous call.
    let mut previous_bytes = sum_bytes();
    let mut take_kilobytes = || {
        let byte_count = sum_bytes();
        (byte_count - std::mem::replace(&mut previous_bytes, byte_count)) / 1e3 / peers.len() as f64
    };
    sleep(2 * MINUTE).await;
    println!("kB per peer in 2 idle minutes: {:.0}", take_kilobytes());
    let start = Instant::now();
    simulation
        .network()
        .partition_machines(first.iter().map(|peer| peer.setup.machine), Direction::Both);
    wait_until_exact(first, CONVERGENCE_TIMEOUT).await;
    wait_until_exact(second, CONVERGENCE_TIMEOUT).await;
    println!(
        "two exact rings after an even partition: {:.1?}",
        start.elapsed()
    );
    sleep_until(start + 2 * MINUTE).await;
    println!(
        "kB per peer in its first 2 minutes: {:.0}",
        take_kilobytes()
    );
    sleep_until(start + 10 * MINUTE).await;
    println!("kB per peer in its next 8 minutes: {:.0}", take_kilobytes());
    simulation.network().heal_partitions();
    println!(
        "one exact ring after the heal: {:.1?}",
        ring.wait_until_exact(CONVERGENCE_TIMEOUT).await
    );
    sleep_until(start + 12 * MINUTE).await;
    println!(
        "kB per peer in 2 minutes from the heal: {:.0}",
        take_kilobytes()
    );
}
