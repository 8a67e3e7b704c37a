//! Seeded scenarios: a network grows, suffers faults under load, and converges.

mod capacity_faults;
mod churn_faults;
mod clock_faults;
mod cluster;
mod contacts;
mod convergence;
mod departure_faults;
mod disk_faults;
mod fault;
mod growth;
mod listings;
mod load_test;
mod load_test_metrics;
mod load_test_summary;
mod network_faults;
mod observer;
mod outage_faults;
mod process_faults;
mod recovery;
mod retractions;
mod round_probes;
mod schedule;
mod workload;

use std::ops::RangeInclusive;
use std::time::Duration;

use cluster::Cluster;
pub use fault::Fault;
use futures::future::{join, join_all, join3};
pub use growth::{GrowthTest, GrowthTimes};
pub use load_test::LoadTest;
use lumen_peer::NetworkChoice;
use lumen_store::StoreOptions;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
pub use schedule::{Peers, Schedule, Step};
use tokio::time::{sleep, timeout};

use crate::checker::{CONVERGENCE_DEADLINE, Event};
use crate::{SimulatedPeer, Simulation, run_simulation};

const MIN_PEER_COUNT: usize = 20;
const MAX_PEER_COUNT: usize = 200;
/// The shape of the Pareto distribution of peer counts.
const PEER_COUNT_SHAPE: f64 = 2.5;
const MIN_MACHINE_COUNT: usize = 10;
/// The peers that hold the archive while it ages for 10 minutes.
const FOUNDING_PEER_COUNT: usize = 5;
const GROWTH_DURATION: Duration = Duration::from_secs(10);
const MAX_OTHER_PHASES_DURATION: Duration = Duration::from_hours(1);
const MAX_COMBINED_FAULT_COUNT: usize = 6;
/// To bound the CPU time, a longer fault phase has one fault.
const MAX_COMBINED_FAULT_DURATION: Duration = Duration::from_hours(2);
/// To bound the CPU time, a longer fault phase has [`MIN_PEER_COUNT`] peers.
const MAX_LARGE_NETWORK_DURATION: Duration = Duration::from_hours(1);
/// The peer counts of a run whose first fault has stages.
const STAGED_PEER_COUNTS: RangeInclusive<usize> = 8..=20;

/// The seeds from this one on withdraw records. Lower ones keep the schedules with which they found bugs.
pub const FIRST_RETRACTION_SEED: u64 = 1_000_000_000;

/// The parameters of one run. All of them derive from the seed.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the simulation.
    pub seed: u64,
    /// The peers online when the faults begin.
    pub peer_count: usize,
    /// The machines over which those peers are spread evenly.
    pub machine_count: usize,
    /// The network's replication parameter.
    pub replication: u8,
    /// Whether writes are pushed beyond their 3 replicas.
    pub is_push_enabled: bool,
    /// Small log files make rotation and compaction frequent.
    pub log_file_bytes: u64,
    /// Whether every machine is public, as a control. Otherwise they form a home network.
    pub is_all_public: bool,
    /// The faults, which run concurrently.
    pub faults: Vec<Fault>,
    /// The length of the fault phase.
    pub fault_duration: Duration,
}

impl Scenario {
    /// The scenario of `seed` in a campaign.
    pub fn from_seed(seed: u64) -> Self {
        Self::from_fault_kinds(seed, Fault::ALL)
    }

    /// Consecutive seeds cycle through `kinds`. Every third cycle has each fault alone; the others
    /// combine it with up to 5 random ones.
    pub fn from_fault_kinds(seed: u64, kinds: &[Fault]) -> Self {
        let cycle_length = kinds.len() as u64;
        let is_combined = !(seed / cycle_length).is_multiple_of(3);
        let extra_kinds = if is_combined { kinds } else { &[] };
        Self::from_first_fault(seed, kinds[(seed % cycle_length) as usize], extra_kinds)
    }

    /// A scenario with `first_fault` and up to 5 of `extra_kinds`.
    pub fn from_first_fault(seed: u64, first_fault: Fault, extra_kinds: &[Fault]) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let mut faults = vec![first_fault];
        let fault_duration = first_fault.draw_duration(&mut rng);
        if !extra_kinds.is_empty() && fault_duration <= MAX_COMBINED_FAULT_DURATION {
            let extra_kinds = Vec::from_iter(extra_kinds.iter().filter(|kind| !kind.is_staged()));
            let extra_count = rng.random_range(1..MAX_COMBINED_FAULT_COUNT);
            faults.extend(extra_kinds.sample(&mut rng, extra_count).copied());
            faults.sort();
            faults.dedup();
        }
        let mut peer_count = MIN_PEER_COUNT;
        if first_fault.is_staged() {
            peer_count = rng.random_range(STAGED_PEER_COUNTS);
        } else if fault_duration <= MAX_LARGE_NETWORK_DURATION {
            let factor = rng.random::<f64>().powf(-1.0 / PEER_COUNT_SHAPE);
            peer_count = MAX_PEER_COUNT.min((MIN_PEER_COUNT as f64 * factor) as usize);
        }
        let is_sharing_machines = faults.contains(&Fault::PairDestruction) || rng.random_bool(0.3);
        let peers_per_machine = if is_sharing_machines {
            rng.random_range(2..=4)
        } else {
            1
        };
        Self {
            seed,
            peer_count,
            machine_count: MIN_MACHINE_COUNT.max(peer_count / peers_per_machine),
            replication: if rng.random_bool(0.25) {
                NetworkChoice::DEFAULT_REPLICATION
            } else {
                NetworkChoice::MIN_REPLICATION
            },
            // With push, any one holder would have every record.
            is_push_enabled: rng.random_bool(0.8)
                && !matches!(first_fault, Fault::SlowLink | Fault::ReplicaLoss),
            log_file_bytes: if rng.random_bool(0.25) {
                StoreOptions::default().log_file_bytes
            } else {
                16 << 10
            },
            is_all_public: false,
            faults,
            fault_duration,
        }
    }

    /// A home network with default settings and one peer per machine.
    fn without_faults(seed: u64, peer_count: usize) -> Self {
        Self {
            seed,
            peer_count,
            machine_count: peer_count,
            replication: NetworkChoice::DEFAULT_REPLICATION,
            is_push_enabled: true,
            log_file_bytes: StoreOptions::default().log_file_bytes,
            is_all_public: false,
            faults: Vec::new(),
            fault_duration: Duration::ZERO,
        }
    }

    /// Runs the scenario and returns its history.
    pub fn record_history(&self) -> Vec<Event> {
        run_simulation(self.seed, async |simulation| {
            self.run_phases(&simulation).await;
            simulation.take_history()
        })
    }

    async fn run_phases(&self, simulation: &Simulation) {
        simulation.set_replication(self.replication);
        let cluster = &Cluster::new(simulation, self);
        let phases = async {
            let targets = self.found_network(cluster).await;
            tracing::info!("growth phase");
            let duration = GROWTH_DURATION + self.fault_duration;
            let requests = workload::run_load(cluster, duration);
            let withdrawals = async {
                if !targets.is_empty() {
                    retractions::run_load(cluster, targets, duration).await;
                }
            };
            let mut copies = listings::create_copies(cluster);
            tokio::select! {
                biased;
                _ = join3(requests, self.grow_and_inject_faults(cluster), withdrawals) => {}
                () = retractions::search_disks_periodically(cluster) => {}
                () = round_probes::probe_rounds_under_load(cluster, duration) => {}
                () = listings::update_copies(cluster, &mut copies, duration) => {}
            }
            tracing::info!("convergence phase");
            tokio::select! {
                biased;
                () = convergence::run_convergence_phase(cluster) => {}
                () = listings::update_copies(cluster, &mut copies, CONVERGENCE_DEADLINE) => {}
            }
        };
        let phases = timeout(self.fault_duration + MAX_OTHER_PHASES_DURATION, phases);
        (cluster.run_observed(phases).await).expect("every request gets a response");
    }

    async fn found_network(&self, cluster: &Cluster<'_>) -> Vec<retractions::RetractionTarget> {
        for _ in 0..self.machine_count {
            cluster.create_machine();
        }
        for machine in 0..FOUNDING_PEER_COUNT {
            cluster.add_peer(machine).await;
            if machine == 0 {
                let founder = cluster.simulation.get_peers().remove(0);
                (cluster.founder_image).replace(Some((founder.clone(), founder.take_image())));
            }
        }
        cluster.simulation.wait_until_complete().await;
        if self.faults.contains(&Fault::StaleGroup) {
            churn_faults::prepare_stale_group(cluster).await;
        }
        workload::write_archive(cluster).await;
        let targets = match self.seed >= FIRST_RETRACTION_SEED {
            true => retractions::write_archived_targets(cluster).await,
            false => Vec::new(),
        };
        sleep(CONVERGENCE_DEADLINE).await;
        targets
    }

    async fn grow_and_inject_faults(&self, cluster: &Cluster<'_>) {
        for index in FOUNDING_PEER_COUNT..self.peer_count {
            tokio::join!(
                cluster.add_peer(index % self.machine_count),
                sleep(GROWTH_DURATION / self.peer_count as u32)
            );
        }
        tracing::info!("fault phase");
        let faults = join_all(self.faults.iter().map(|fault| fault.inject(cluster)));
        let sample_misses = async {
            if matches!(self.faults[..], [fault] if fault.is_churn()) {
                cluster.record_end_of_faults();
                listings::read_absent_records(cluster).await;
            }
        };
        let _ = timeout(self.fault_duration, join(faults, sample_misses)).await;
        // The load ends only once the suspended peers have answered their requests.
        cluster
            .simulation
            .get_peers()
            .iter()
            .for_each(SimulatedPeer::resume);
        // Its clients also wait for an online peer, and churn may have replaced all that an outage starts.
        if cluster.simulation.get_online_peers().is_empty() {
            cluster.remove_faults().await;
        }
    }
}
