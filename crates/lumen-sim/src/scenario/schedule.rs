//! Fixed fault schedules, which end and are judged like a seeded scenario.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::RecordId;
use lumen_peer::NetworkChoice;
use lumen_peer::reads::ReadError;
use lumen_store::StoreOptions;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::{Scenario, convergence, listings, recovery, workload};
use crate::checker::{Observation, REQUIRED_MACHINE_COUNT, WriteOutcome, check_history};
use crate::{Direction, DirectoryBackup, LinkProfile, SimulatedPeer, run_simulation};

const JOIN_INTERVAL: Duration = Duration::from_millis(200);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(60);
const RECORD_COUNT: usize = 20;
const PAYLOAD_BYTES: usize = 100;

/// Peers by their indexes, in the order of their creation. Each has its own public machine.
pub type Peers = Range<usize>;

/// One action of a [`Schedule`].
#[derive(Clone, Debug)]
pub enum Step {
    /// Starts this many new peers.
    Join(usize),
    /// Waits until every online peer is complete.
    WaitUntilComplete,
    /// Waits this many seconds.
    Sleep(u64),
    /// Lets this many hours pass while every machine is off or suspended.
    SkipHours(u64),
    /// Sends SIGKILL.
    Kill(Peers),
    /// Shuts the peers down at once.
    ShutDown(Peers),
    /// Shuts the peers down one at a time, with this many seconds after each.
    ShutDownInTurn(Peers, u64),
    /// Runs `lumen leave` at one peer at a time. Each must succeed.
    Leave(Peers),
    /// Starts the peers, or restarts them.
    Start(Peers),
    /// Suspends the processes.
    Suspend(Peers),
    /// Resumes them.
    Resume(Peers),
    /// Kills the peers for good.
    Retire(Peers),
    /// Copies the disks.
    TakeImage(Peers),
    /// Kills the peers, and gives them their images.
    Restore(Peers),
    /// Like `Restore`, but keeps the files that the images lack.
    RestoreOverFiles(Peers),
    /// Separates the peers from all others.
    Partition(Peers),
    /// Exempts the peer from every partition.
    Bridge(usize),
    /// Ends every partition.
    Heal,
    /// Limits the peers' uplinks to this many bytes per second.
    LimitUpload(Peers, u64),
    /// Gives the peers' links this many milliseconds of latency.
    Delay(Peers, u64),
    /// Writes records through the peer. They must be saved.
    Save(usize),
    /// Writes this many records with this many bytes each through the peer. They must reach 4 machines.
    Write(usize, usize, usize),
    /// Writes records through the peer, with any result.
    Submit(usize),
    /// Runs `lumen recover` at the peer.
    Recover(usize),
    /// Reads and lists through each peer. None may deny a saved record, even outside the fault model.
    Probe(Peers),
    /// Each peer must find the saved records, and confirm an absence at their addresses.
    ExpectQuorum(Peers),
    /// Runs the sequences concurrently.
    Concurrently(Vec<Vec<Step>>),
}

impl Step {
    /// Whether the step can begin or end a fault.
    fn is_fault(&self) -> bool {
        use Step::*;
        !matches!(
            self,
            Join(_)
                | WaitUntilComplete
                | Sleep(_)
                | TakeImage(_)
                | Save(_)
                | Write(..)
                | Submit(_)
                | Probe(_)
                | ExpectQuorum(_)
        )
    }

    fn changes_links(&self) -> bool {
        match self {
            Self::Concurrently(sequences) => sequences.iter().flatten().any(Self::changes_links),
            step => matches!(step, Self::LimitUpload(..) | Self::Delay(..)),
        }
    }
}

/// A network and the faults that it suffers.
#[derive(Clone, Debug)]
pub struct Schedule {
    /// Seeds the simulation.
    pub seed: u64,
    /// The network's replication parameter.
    pub replication: u8,
    /// The log file size of every peer.
    pub log_file_bytes: u64,
    /// Afterward, every fault ends and every peer that is not retired returns.
    pub steps: Vec<Step>,
}

impl Schedule {
    /// A network of `peer_count` complete peers with default settings and a few records, then `steps`.
    pub fn new(peer_count: usize, steps: impl IntoIterator<Item = Step>) -> Self {
        let mut all_steps = vec![Step::Join(peer_count), Step::WaitUntilComplete];
        all_steps.extend((peer_count >= REQUIRED_MACHINE_COUNT).then_some(Step::Save(0)));
        all_steps.extend(steps);
        Self {
            seed: 1,
            replication: NetworkChoice::DEFAULT_REPLICATION,
            log_file_bytes: StoreOptions::default().log_file_bytes,
            steps: all_steps,
        }
    }

    /// Panics if a step fails, or if the checker finds a violation.
    #[track_caller]
    pub fn assert_passes(&self) {
        let scenario = Scenario {
            replication: self.replication,
            log_file_bytes: self.log_file_bytes,
            is_all_public: true,
            // Only the rate of churn after the faults depends on the peer count.
            ..Scenario::without_faults(self.seed, 1)
        };
        let history = run_simulation(self.seed, async |simulation| {
            simulation.set_replication(self.replication);
            let cluster = &Cluster::new(&simulation, &scenario);
            let run_phases = async {
                run_judged_steps(cluster, &self.steps).await;
                for machine in cluster.get_machines() {
                    (simulation.network()).set_link_profile(machine, LinkProfile::HOME);
                }
                convergence::run_convergence_phase(cluster).await;
            };
            cluster.run_observed(run_phases).await;
            simulation.take_history()
        });
        let violations = check_history(&history).violations;
        assert!(violations.is_empty(), "{self:?}\n{violations:#?}");
    }
}

/// Runs `steps`, and starts the deadline of A3 after each heal or return that leaves no fault.
async fn run_judged_steps(cluster: &Cluster<'_>, steps: &[Step]) {
    let (mut images, mut has_changed_links) = (BTreeMap::new(), false);
    for step in steps {
        tracing::info!(?step);
        let is_fault = step.is_fault();
        if is_fault {
            (cluster.simulation).record_observation(Observation::FaultsResumed);
        }
        has_changed_links |= step.changes_links();
        Box::pin(run_step(cluster, step.clone(), &mut images)).await;
        if is_fault
            && !has_changed_links
            && !cluster.is_partitioned.get()
            && cluster.have_all_machines_returned()
        {
            cluster.record_end_of_faults();
        }
    }
}

async fn run_steps(cluster: &Cluster<'_>, steps: &[Step]) {
    let mut images = BTreeMap::new();
    for step in steps {
        tracing::info!(?step);
        Box::pin(run_step(cluster, step.clone(), &mut images)).await;
    }
}

async fn run_step(
    cluster: &Cluster<'_>,
    step: Step,
    images: &mut BTreeMap<usize, DirectoryBackup>,
) {
    let (simulation, network) = (cluster.simulation, cluster.simulation.network());
    let peers = simulation.get_peers();
    let change_links = |range: Peers, change: &dyn Fn(&mut LinkProfile)| {
        for peer in &peers[range] {
            let mut profile = network.get_link_profile(peer.machine());
            change(&mut profile);
            network.set_link_profile(peer.machine(), profile);
        }
    };
    match step {
        Step::Join(peer_count) => {
            for _ in 0..peer_count {
                cluster.add_peer(cluster.create_machine()).await;
                sleep(JOIN_INTERVAL).await;
            }
        }
        Step::WaitUntilComplete => drop(simulation.wait_until_complete().await),
        Step::Sleep(seconds) => sleep(Duration::from_secs(seconds)).await,
        Step::SkipHours(hours) => simulation.skip_time(Duration::from_hours(hours)),
        Step::Kill(range) => peers[range].iter().for_each(SimulatedPeer::kill),
        Step::ShutDown(range) => {
            drop(join_all(peers[range].iter().map(SimulatedPeer::shut_down)).await)
        }
        Step::ShutDownInTurn(range, seconds) => {
            for peer in &peers[range] {
                peer.shut_down().await;
                sleep(Duration::from_secs(seconds)).await;
            }
        }
        Step::Leave(range) => {
            for peer in &peers[range] {
                let has_left = cluster.leave_network(peer, LEAVE_TIMEOUT).await;
                assert!(has_left, "peer-{} cannot leave", peer.index());
            }
        }
        Step::Start(range) => drop(join_all(peers[range].iter().map(SimulatedPeer::start)).await),
        Step::Suspend(range) => peers[range].iter().for_each(SimulatedPeer::suspend),
        Step::Resume(range) => peers[range].iter().for_each(SimulatedPeer::resume),
        Step::Retire(range) => peers[range].iter().for_each(|it| cluster.retire_peer(it)),
        Step::TakeImage(range) => images.extend(range.map(|it| (it, peers[it].take_image()))),
        Step::Restore(ref range) | Step::RestoreOverFiles(ref range) => {
            for peer in &peers[range.clone()] {
                let mut image = images.remove(&peer.index()).expect("the image was taken");
                if matches!(step, Step::RestoreOverFiles(_)) {
                    image.add_missing_files(&peer.disk());
                }
                peer.restore_image(image);
            }
        }
        Step::Partition(range) => {
            let machines = Vec::from_iter(peers[range].iter().map(SimulatedPeer::machine));
            cluster.partition_machines(&machines, Direction::Both);
        }
        Step::Bridge(index) => network.set_bridge_machine(peers[index].machine()),
        Step::Heal => cluster.heal_partitions(),
        Step::LimitUpload(range, rate) => {
            change_links(range, &|it| it.upload_bytes_per_second = Some(rate));
        }
        Step::Delay(range, milliseconds) => {
            change_links(range, &|it| {
                it.latency = Duration::from_millis(milliseconds)
            });
        }
        Step::Save(index) => {
            let outcomes = write_records(cluster, &peers[index], RECORD_COUNT, PAYLOAD_BYTES).await;
            let is_saved = |it: &WriteOutcome| matches!(it, WriteOutcome::Saved(_));
            assert!(outcomes.iter().all(is_saved), "{step:?}: {outcomes:?}");
        }
        Step::Write(index, record_count, payload_bytes) => {
            for outcome in write_records(cluster, &peers[index], record_count, payload_bytes).await
            {
                let is_replicated = matches!(&outcome, WriteOutcome::Saved(ids) | WriteOutcome::Pending(ids)
                    if ids.len() >= REQUIRED_MACHINE_COUNT - 1);
                assert!(is_replicated, "{step:?}: {outcome:?}");
            }
        }
        Step::Submit(index) => {
            write_records(cluster, &peers[index], RECORD_COUNT, PAYLOAD_BYTES).await;
        }
        Step::Recover(index) => recovery::recover_ring(cluster, &peers[index]).await,
        Step::Probe(range) => {
            drop(join_all(peers[range].iter().map(|it| probe_peer(cluster, it))).await)
        }
        Step::ExpectQuorum(range) => {
            join_all(peers[range].iter().map(|it| assert_quorum(cluster, it))).await;
        }
        Step::Concurrently(sequences) => {
            join_all(sequences.iter().map(|steps| run_steps(cluster, steps))).await;
        }
    }
}

async fn write_records(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    record_count: usize,
    payload_bytes: usize,
) -> Vec<WriteOutcome> {
    let ids = workload::write_large_records(cluster, peer, record_count, payload_bytes).await;
    (cluster.simulation).collect_observations(|observation| match observation {
        Observation::Write {
            record, outcome, ..
        } if ids.contains(&RecordId::from_record_bytes(record)) => Some(outcome.clone()),
        _ => None,
    })
}

/// A sample of the saved records, from the oldest to the newest.
async fn sample_saved_ids(cluster: &Cluster<'_>) -> Vec<RecordId> {
    workload::query_unresolved_writes(cluster, true).await;
    let saved_writes = &cluster.client_state.borrow().saved_writes;
    let step = saved_writes.len().div_ceil(RECORD_COUNT).max(1);
    Vec::from_iter(saved_writes.iter().rev().step_by(step).map(|(id, _)| *id))
}

async fn read_record(peer: &SimulatedPeer, id: RecordId) -> Result<(), ReadError> {
    let response = peer.call_peer(async move |peer| peer.read_record(id).await.map(drop));
    response.await.expect("the peer is running")
}

async fn probe_peer(cluster: &Cluster<'_>, peer: &SimulatedPeer) {
    let reads = (sample_saved_ids(cluster).await.into_iter()).map(async |id| {
        let is_denied = read_record(peer, id).await == Err(ReadError::NotFound);
        assert!(
            !is_denied,
            "peer-{} denies saved record {id:?}",
            peer.index()
        );
    });
    tokio::join!(join_all(reads), listings::export_records(cluster, peer));
}

async fn assert_quorum(cluster: &Cluster<'_>, peer: &SimulatedPeer) {
    let reads = (sample_saved_ids(cluster).await.into_iter()).map(async |id| {
        let mut absent_id = id;
        absent_id.0[31] ^= 1;
        let results = tokio::join!(read_record(peer, id), read_record(peer, absent_id));
        let expected = (Ok(()), Err(ReadError::NotFound));
        assert_eq!(
            results,
            expected,
            "record {id:?} through peer-{}",
            peer.index()
        );
    });
    join_all(reads).await;
}
