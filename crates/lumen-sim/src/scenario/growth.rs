//! Many peers join one founder within seconds, so its votes must move far beyond its view.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, ChunkState, PeerId};
use lumen_peer::NetworkChoice;
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::{Scenario, convergence, listings, workload};
use crate::SimulatedPeer;
use crate::checker::{CONVERGENCE_DEADLINE, Report, check_history};
use crate::runtime::run_simulation_on_threads;

const SAMPLING_INTERVAL: Duration = Duration::from_secs(1);
/// A voter is nearby if at most this many peers lie between it and the address. Slices of the
/// default replication span about 18 peers.
const MAX_NEARBY_DISTANCE: usize = 40;

/// The parameters of a growth test.
#[derive(Clone, Debug, clap::Args)]
pub struct GrowthTest {
    /// The number of peers, each on its own machine of a home network.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..))]
    pub peers: u32,
    /// The time in which they all start with the founder's ticket.
    #[arg(long, default_value_t = 5)]
    pub join_seconds: u64,
    /// The number of threads. With more than one, the seed does not replay the run.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub jobs: u8,
    /// Seeds the simulation.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The times from the first join; `None` if that took over 10 minutes.
#[derive(Clone, Copy, Debug, Default)]
pub struct GrowthTimes {
    /// Until every peer has started and is complete.
    pub complete: Option<Duration>,
    /// Until most voters of every configuration are nearby.
    pub nearby_quorums: Option<Duration>,
    /// Until all voters are nearby, and no proposal is unfinished.
    pub nearby_voters: Option<Duration>,
}

impl GrowthTest {
    /// Runs the test, with a write and a miss per second, and returns the checker's report.
    pub fn run_and_check(&self) -> (GrowthTimes, Report) {
        let scenario = Scenario::without_faults(self.seed, self.peers as usize);
        run_simulation_on_threads(self.seed, self.jobs.into(), async |simulation| {
            let cluster = &Cluster::new(&simulation, &scenario);
            let run_phases = async {
                cluster.add_peer(cluster.create_machine()).await;
                simulation.wait_until_complete().await;
                let (times, ()) =
                    tokio::join!(self.measure_times(cluster), self.join_peers(cluster));
                convergence::inspect_until_converged(cluster).await;
                times
            };
            let times = cluster.run_observed(run_phases).await;
            (times, check_history(&simulation.take_history()))
        })
    }

    async fn join_peers(&self, cluster: &Cluster<'_>) {
        let ticket = &cluster.simulation.get_peers()[0].peer().create_ticket();
        let join_duration = Duration::from_secs(self.join_seconds);
        let join_peer = async |index| {
            sleep(join_duration * index / self.peers).await;
            let peer = cluster.create_peer(cluster.create_machine());
            peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket.clone()]));
            cluster.start_peer(&peer).await;
        };
        let send_requests = async |seconds| {
            sleep(Duration::from_secs(seconds)).await;
            let peer = cluster.choose_online_peer().await;
            let write = workload::write_ordinary_records(cluster, &peer, 1);
            tokio::join!(write, listings::read_absent_record(cluster));
        };
        tokio::join!(
            join_all((1..self.peers).map(join_peer)),
            join_all((1..=self.join_seconds + 30).map(send_requests))
        );
    }

    async fn measure_times(&self, cluster: &Cluster<'_>) -> GrowthTimes {
        let (start, mut times) = (Instant::now(), GrowthTimes::default());
        while start.elapsed() < CONVERGENCE_DEADLINE
            && (times.complete.is_none() || times.nearby_voters.is_none())
        {
            sleep(SAMPLING_INTERVAL).await;
            let peers = cluster.simulation.get_online_peers();
            if peers.len() < self.peers as usize {
                continue;
            }
            let is_complete =
                |it: &SimulatedPeer| it.peer().get_status().state == ChunkState::Complete;
            let [has_nearby_quorums, has_nearby_voters] = inspect_voters(peers.clone());
            for (time, is_reached) in [
                (&mut times.complete, peers.iter().all(is_complete)),
                (&mut times.nearby_quorums, has_nearby_quorums),
                (&mut times.nearby_voters, has_nearby_voters),
            ] {
                *time = time.or(is_reached.then(|| start.elapsed()));
            }
        }
        times
    }
}

/// The conditions of [`GrowthTimes::nearby_quorums`] and [`GrowthTimes::nearby_voters`], by the
/// history that each peer has for the addresses up to the next peer.
fn inspect_voters(mut peers: Vec<SimulatedPeer>) -> [bool; 2] {
    peers.sort_by_cached_key(|peer| peer.peer_id().position());
    let indexes: BTreeMap<PeerId, usize> =
        peers.iter().map(SimulatedPeer::peer_id).zip(0..).collect();
    let (mut has_nearby_quorums, mut has_nearby_voters) = (true, true);
    for (index, peer) in peers.iter().enumerate() {
        let [start, end] =
            [peer, &peers[(index + 1) % peers.len()]].map(|it| it.peer_id().position());
        let is_nearby = |peer_id: &PeerId| {
            let distance = indexes[peer_id].abs_diff(index);
            distance.min(peers.len() - distance) <= MAX_NEARBY_DISTANCE
        };
        let histories = peer.peer().get_voter_histories();
        for (_, history) in
            histories.iter_parts(AddressRange::new(start, end.wrapping_sub(start).into()))
        {
            has_nearby_quorums &= !history.is_empty() && !history.is_founding();
            has_nearby_voters &= history.find_greatest_proposal().is_none();
            for voters in history.iter_configurations().map(|it| it.voters()) {
                let nearby_count = voters.iter().filter(|it| is_nearby(&it.peer_id)).count();
                has_nearby_quorums &= 2 * nearby_count > voters.len();
                has_nearby_voters &= nearby_count == voters.len();
            }
        }
    }
    [has_nearby_quorums, has_nearby_quorums && has_nearby_voters]
}
