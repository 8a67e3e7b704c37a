//! A large network under continuous load, with churn, clock skew, returns and one partition.

use std::cell::RefCell;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{FuturesUnordered, repeat};
use lumen_core::{ChunkState, RecordId};
use lumen_peer::NetworkChoice;
use lumen_store::StoreOptions;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::cluster::Cluster;
use super::load_test_metrics::{Latencies, Metrics};
use super::{FOUNDING_PEER_COUNT, Fault, Scenario, convergence, workload};
use crate::checker::{CONVERGENCE_DEADLINE, Report, check_history};
use crate::{Direction, LinkProfile, SimulatedPeer, run_simulation};

const MAX_MACHINE_COUNT: usize = 1000;
const MAX_CLOCK_OFFSET_US: i64 = 240_000_000;
/// 3,000 writes per second over 40,000 peers.
const WRITES_PER_PEER_SECOND: f64 = 0.075;
const READS_PER_PEER_SECOND: f64 = 0.025;
const ABSENT_READ_PROBABILITY: f64 = 0.02;
const RETURN_DOWNTIME: Duration = Duration::from_secs(20);
const MAX_PRINTED_VIOLATION_COUNT: usize = 10;

/// The parameters of a load test.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadTest {
    /// The number of online peers, spread over at most 1,000 machines.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(20..))]
    pub peers: u32,
    /// The time in which the network grows exponentially to its full size, with one ticket.
    #[arg(long, default_value_t = 120)]
    pub join_seconds: u64,
    /// The time without requests or churn. Idle costs are measured in its second half.
    #[arg(long, default_value_t = 120)]
    pub idle_seconds: u64,
    /// The time under load before the partition.
    #[arg(long, default_value_t = 300)]
    pub load_seconds: u64,
    /// The time under load with half of the machines cut off. The heal follows the last response.
    #[arg(long, default_value_t = 60)]
    pub partition_seconds: u64,
    /// The number of peers that are killed under load and restart 20 s later, besides the churn.
    #[arg(long, default_value_t = 300)]
    pub returns: usize,
    /// Seeds the simulation.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl LoadTest {
    /// Runs the test, prints its timeline and measures, and returns the checker's report.
    pub fn run_and_check(&self) -> Report {
        let scenario = Scenario {
            peer_count: self.peers as usize,
            machine_count: MAX_MACHINE_COUNT.min(self.peers as usize),
            replication: NetworkChoice::DEFAULT_REPLICATION,
            is_push_enabled: true,
            log_file_bytes: StoreOptions::default().log_file_bytes,
            faults: Vec::new(),
            ..Scenario::from_seed(self.seed)
        };
        let history = run_simulation(self.seed, async |simulation| {
            let run = LoadRun {
                options: self,
                cluster: Cluster::new(&simulation, &scenario),
                metrics: Metrics::new(&simulation),
            };
            tokio::select! {
                biased;
                () = run.run_phases() => {}
                () = run.cluster.observer.sample_periodically() => {}
                () = run.metrics.print_timeline() => {}
            }
            simulation.take_history()
        });
        let report = check_history(&history);
        let mut summary = report.clone();
        summary.violations.truncate(MAX_PRINTED_VIOLATION_COUNT);
        println!("# {} violations: {summary:?}", report.violations.len());
        report
    }
}

struct LoadRun<'a> {
    options: &'a LoadTest,
    cluster: Cluster<'a>,
    metrics: Metrics<'a>,
}

impl LoadRun<'_> {
    async fn run_phases(&self) {
        let Self {
            options,
            cluster,
            metrics,
        } = self;
        let peers = &self.form_network().await;
        metrics.finish_phase("formation");
        for phase in ["settling", "idle"] {
            sleep(Duration::from_secs(options.idle_seconds) / 2).await;
            metrics.finish_phase(phase);
        }
        let run_load = async {
            let duration = Duration::from_secs(options.load_seconds);
            tokio::join!(
                self.send_requests(peers, duration),
                self.restart_peers(peers, duration)
            );
            metrics.finish_phase("load");
            let machines = Vec::from_iter(0..cluster.scenario.machine_count / 2);
            cluster.partition_machines(&machines, Direction::Both);
            let duration = Duration::from_secs(options.partition_seconds);
            let finish_phase = async {
                sleep(duration).await;
                metrics.finish_phase("partition");
            };
            tokio::join!(self.send_requests(peers, duration), finish_phase);
        };
        tokio::select! {
            biased;
            () = run_load => {}
            () = Fault::SlowChurn.inject(cluster) => {}
        }
        println!(
            "# the partition heals at {:.0?}",
            cluster.simulation.get_elapsed_time()
        );
        convergence::run_convergence_phase(cluster).await;
        metrics.finish_phase("convergence");
    }

    async fn form_network(&self) -> Vec<SimulatedPeer> {
        let Cluster {
            simulation,
            scenario,
            ..
        } = self.cluster;
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        for machine in 0..scenario.machine_count {
            let offset_us = self
                .cluster
                .draw_number(-MAX_CLOCK_OFFSET_US..=MAX_CLOCK_OFFSET_US);
            self.cluster.set_clock_offset(machine, offset_us);
        }
        for machine in 0..FOUNDING_PEER_COUNT {
            self.cluster.add_peer(machine).await;
        }
        simulation.wait_until_complete().await;
        let ticket = &simulation.get_peers()[0].peer().create_ticket();
        let get_growth = |peer_count: usize| (peer_count as f64 / FOUNDING_PEER_COUNT as f64).ln();
        let join_network = async |index: usize| {
            let fraction = get_growth(index) / get_growth(scenario.peer_count);
            sleep(Duration::from_secs(self.options.join_seconds).mul_f64(fraction)).await;
            let peer = self.cluster.create_peer(index % scenario.machine_count);
            peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket.clone()]));
            self.cluster.start_peer(&peer).await;
        };
        FuturesUnordered::from_iter((FOUNDING_PEER_COUNT..scenario.peer_count).map(join_network))
            .collect::<()>()
            .await;
        simulation.wait_until_complete().await;
        self.cluster
            .choose_items(simulation.get_peers(), usize::MAX)
    }

    /// Sends requests for `duration` and waits for their responses.
    async fn send_requests(&self, peers: &[SimulatedPeer], duration: Duration) {
        let Self {
            cluster, metrics, ..
        } = self;
        let write_record = async || {
            let (peer, started_at) = (
                &peers[workload::draw_zipf_index(cluster, peers.len())],
                Instant::now(),
            );
            if peer.is_online() {
                let machines = workload::write_ordinary_records(cluster, peer, 1).await;
                metrics.add_write((!machines.is_empty()).then(|| started_at.elapsed()));
            }
        };
        let read_record = async || {
            let (peer, started_at) = (&peers[cluster.draw_number(0..peers.len())], Instant::now());
            if peer.is_online() {
                let is_available =
                    workload::read_record(cluster, peer, self.draw_record_id()).await;
                metrics.add_read(is_available.then(|| started_at.elapsed()));
            }
        };
        tokio::join!(
            self.run_poisson_process(WRITES_PER_PEER_SECOND, duration, write_record),
            self.run_poisson_process(READS_PER_PEER_SECOND, duration, read_record)
        );
    }

    /// Starts `request` at random times within `duration`, regardless of earlier responses.
    async fn run_poisson_process(
        &self,
        rate_per_peer: f64,
        duration: Duration,
        request: impl AsyncFn(),
    ) {
        let rate = rate_per_peer * f64::from(self.options.peers);
        let (mut due_at, end) = (Instant::now(), Instant::now() + duration);
        let draw_time = |()| {
            due_at +=
                Duration::from_secs_f64(-self.cluster.draw_number(f64::EPSILON..1.0).ln() / rate);
            due_at
        };
        repeat(())
            .map(draw_time)
            .take_while(|due_at| std::future::ready(*due_at < end))
            .then(sleep_until)
            .for_each_concurrent(None, |()| request())
            .await;
    }

    /// The saved records are Zipf-distributed, so the first few are hot keys.
    fn draw_record_id(&self) -> RecordId {
        let saved_writes = &self.cluster.ledger.borrow().saved_writes;
        if saved_writes.is_empty() || self.cluster.draw_bool(ABSENT_READ_PROBABILITY) {
            return RecordId(self.cluster.simulation.with_rng(|rng| rng.random()));
        }
        saved_writes[workload::draw_zipf_index(&self.cluster, saved_writes.len())].0
    }

    /// Kills and restarts peers within `duration`, and prints their catch-up times.
    async fn restart_peers(&self, peers: &[SimulatedPeer], duration: Duration) {
        let latencies = &RefCell::new(Latencies::default());
        let restart_peer = async |peer: &SimulatedPeer| {
            let max_delay = duration.saturating_sub(RETURN_DOWNTIME);
            sleep(max_delay.mul_f64(self.cluster.draw_number(0.0..1.0))).await;
            peer.kill();
            sleep(RETURN_DOWNTIME).await;
            let latency = self.measure_catch_up(peer).await;
            if peer.is_online() {
                latencies.borrow_mut().add_sample(latency);
            }
        };
        // The last peers are the least busy authors, so the write rate hardly changes.
        FuturesUnordered::from_iter(
            peers
                .iter()
                .rev()
                .take(self.options.returns)
                .map(restart_peer),
        )
        .collect::<()>()
        .await;
        println!("# catch-up: {}", latencies.borrow_mut().format_summary());
    }

    /// Starts `peer` and waits until it has every earlier saved record of its slice, or is offline.
    async fn measure_catch_up(&self, peer: &SimulatedPeer) -> Option<Duration> {
        let Cluster {
            simulation, ledger, ..
        } = &self.cluster;
        let (saved_count, started_at) = (ledger.borrow().saved_writes.len(), Instant::now());
        self.cluster.start_peer(peer).await;
        let has_caught_up = || {
            let status = peer.peer().get_status();
            status.state != ChunkState::Syncing
                && ledger.borrow().saved_writes[..saved_count]
                    .iter()
                    .all(|(id, _)| !status.slice.contains(id.address()) || peer.has_record(*id))
        };
        simulation
            .try_wait_until(CONVERGENCE_DEADLINE, || {
                !peer.is_online() || has_caught_up()
            })
            .await?;
        Some(started_at.elapsed())
    }
}
