//! Measures returns to a home network in which most peers have been replaced.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_net::Service;
use lumen_peer::NetworkChoice;
use tokio::time::{Instant, sleep};

use super::{MembershipRing, print_distribution};
use crate::{HostKind, Simulation, run_simulation};

const SETTLING_TIME: Duration = Duration::from_secs(30);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(300);
/// The holders to which a returning peer must be connected.
const SOURCE_COUNT: usize = 3;

/// The settings of a run.
#[derive(clap::Args)]
pub struct ReturnOptions {
    /// The number of online peers.
    #[arg(long, default_value_t = 500)]
    pub peers: usize,
    /// The number of further peers, which are absent while the others are replaced.
    #[arg(long, default_value_t = 100)]
    pub returns: usize,
    /// One in this many public peers keeps its address. No other peer does.
    #[arg(long, default_value_t = 5)]
    pub survival_divisor: usize,
    /// The percentage of the new public peers that die before the returns. Distant peers still name them.
    #[arg(long, default_value_t = 0)]
    pub dead_percent: usize,
    /// The replication parameter.
    #[arg(long, default_value_t = NetworkChoice::DEFAULT_REPLICATION)]
    pub replication: u8,
    /// The seed of the simulation.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The times from the start of one returning process.
#[derive(Debug)]
pub struct ReturnTimes {
    /// How the peer is connected.
    pub kind: HostKind,
    /// Until its neighborhood is known.
    pub known: Duration,
    /// Until it is also connected to 3 holders of its position.
    pub connected: Duration,
}

pub(super) fn run_experiment(options: &ReturnOptions) {
    let times = run_simulation(options.seed, async |simulation| {
        measure_returns(&simulation, options).await
    });
    for kind in [
        HostKind::Public,
        HostKind::PortRestricted,
        HostKind::Symmetric,
        HostKind::NoUdp,
    ] {
        let times = times.iter().filter(|times| times.kind == kind);
        let known = times.clone().map(|times| times.known.as_secs_f64());
        print_distribution(&format!("{kind:?}: seconds until known"), known);
        let connected = times.map(|times| times.connected.as_secs_f64());
        print_distribution(&format!("{kind:?}: seconds until connected"), connected);
    }
}

/// Each peer returns at a new address and without a ticket. Panics if one does not rejoin.
pub async fn measure_returns(simulation: &Simulation, options: &ReturnOptions) -> Vec<ReturnTimes> {
    let network = simulation.network();
    let mut ring = MembershipRing::new(simulation, options.replication);
    ring.is_home_network = true;
    let old_count = options.peers + options.returns;
    ring.add_peers(old_count, SETTLING_TIME).await;
    ring.wait_until_exact(CONVERGENCE_TIMEOUT).await;
    sleep(SETTLING_TIME).await;
    ring.peers.iter().for_each(|peer| peer.process.kill());

    let get_kind = |ring: &MembershipRing, index: usize| {
        network.get_host_kind(ring.peers[index].setup.machine)
    };
    // The founder is in every ticket, so it is not among the survivors.
    let public_indexes =
        (1..options.peers).filter(|index| get_kind(&ring, *index) == HostKind::Public);
    let survivor_indexes = Vec::from_iter(public_indexes.step_by(options.survival_divisor));
    for &index in &survivor_indexes {
        ring.restart_peer(index).await;
    }
    ring.wait_until_exact(CONVERGENCE_TIMEOUT).await;
    ring.ticket = Some(ring.peers[survivor_indexes[0]].membership.create_ticket());
    ring.add_peers(options.peers - survivor_indexes.len(), SETTLING_TIME)
        .await;
    ring.wait_until_exact(CONVERGENCE_TIMEOUT).await;
    sleep(SETTLING_TIME).await;
    if options.dead_percent > 0 {
        let new_peers =
            (old_count..ring.peers.len()).filter(|it| get_kind(&ring, *it) == HostKind::Public);
        for index in new_peers.filter(|index| index * 37 % 100 < options.dead_percent) {
            ring.peers[index].process.kill();
        }
        sleep(SETTLING_TIME).await;
        ring.wait_until_exact(CONVERGENCE_TIMEOUT).await;
    }

    let mut times = Vec::new();
    for index in options.peers..old_count {
        ring.peers[index].setup.address = network.allocate_address();
        let start = Instant::now();
        let peer = ring.restart_peer(index).await;
        peer.wait_until_known().await;
        let known = start.elapsed();
        let mut holders = peer.membership.get_neighborhood().neighbors.clone();
        holders.retain(|holder| holder.slice.range().contains(peer.peer_id().position()));
        let dials = FuturesUnordered::from_iter((holders.iter()).map(|holder| {
            peer.network
                .open_stream(&holder.address, Service::Membership)
        }));
        let streams = dials.filter(|result| std::future::ready(result.is_ok()));
        assert_eq!(streams.take(SOURCE_COUNT).count().await, SOURCE_COUNT);
        times.push(ReturnTimes {
            kind: get_kind(&ring, index),
            known,
            connected: start.elapsed(),
        });
        sleep(Duration::from_secs(1)).await;
    }
    times
}
