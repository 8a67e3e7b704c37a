//! A large network under continuous load, with churn, clock skew, returns and one partition.

use std::cell::RefCell;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{FuturesUnordered, repeat};
use lumen_core::{ChunkState, RecordId};
use lumen_peer::NetworkChoice;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::cluster::Cluster;
use super::load_test_metrics::{Latencies, Metrics};
use super::load_test_summary::print_unsaved_writes;
use super::{FOUNDING_PEER_COUNT, Fault, Scenario, convergence, workload};
use crate::checker::{CONVERGENCE_DEADLINE, Observation, Report, check_history};
use crate::runtime::run_simulation_on_threads;
use crate::{Direction, LinkProfile, SimulatedPeer, Simulation};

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
    /// The number of online peers.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(20..))]
    pub peers: u32,
    /// The most machines over which the peers are spread.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..))]
    pub machines: u32,
    /// Datagrams per second, sent plus received, that the median machine handles for each of its
    /// peers. Speeds differ by up to 2x. 75 models 40 peers on one core. Unlimited by default.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub capacity: Option<u32>,
    /// Apply the capacity only from the middle of the idle time, which allows a short join time.
    #[arg(long)]
    pub unlimited_formation: bool,
    /// Make every machine public, as a control for the default home network.
    #[arg(long)]
    pub all_public: bool,
    /// The time in which the network grows to its full size with one ticket. The join rate rises linearly.
    #[arg(long, default_value_t = 120)]
    pub join_seconds: u64,
    /// The time without requests or churn. Idle costs are measured in its second half.
    #[arg(long, default_value_t = 120)]
    pub idle_seconds: u64,
    /// The time under load before the partition.
    #[arg(long, default_value_t = 300)]
    pub load_seconds: u64,
    /// Further phases before the partition, as SECONDSxFACTOR of the write rate: `20x4,10x40,90x1`.
    #[arg(long, value_delimiter = ',', value_parser = parse_step)]
    pub steps: Vec<(u64, f64)>,
    /// The records per request of the load that a step adds to the normal one.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    pub batch_records: u16,
    /// The time under load after 5% of the machines die at once, before the partition.
    #[arg(long, default_value_t = 0)]
    pub failure_seconds: u64,
    /// The time under load with half of the machines cut off.
    #[arg(long, default_value_t = 60)]
    pub partition_seconds: u64,
    /// The time under load after the heal. With 0, the heal follows the last response, and the
    /// checker's convergence time starts at the heal.
    #[arg(long, default_value_t = 0)]
    pub healed_seconds: u64,
    /// Further writes per second at the busiest author. Among 40,000 peers, it takes about 200.
    #[arg(long, default_value_t = 0)]
    pub busy_author_rate: u16,
    /// This many machines with their own NATs share one queue for datagrams, and form one Zipf
    /// distribution of authors, like the 40 peers of a machine of `lumen-bench machine`.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub group_size: u32,
    /// The number of peers that are killed under load and restart 20 s later, besides the churn.
    #[arg(long, default_value_t = 300)]
    pub returns: usize,
    /// Print the packets per peer and second of each row by message. `voting#2` is the third variant
    /// of that service's request.
    #[arg(long)]
    pub packet_kinds: bool,
    /// The number of threads. With more than one, the seed does not replay the run.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub jobs: u8,
    /// Seeds the simulation.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

fn parse_step(text: &str) -> Result<(u64, f64), &'static str> {
    text.split_once('x')
        .and_then(|(seconds, factor)| Some((seconds.parse().ok()?, factor.parse().ok()?)))
        .filter(|(_, factor)| (0.001..=1000.0).contains(factor))
        .ok_or("expected SECONDSxFACTOR with a FACTOR from 0.001 to 1000")
}

impl LoadTest {
    /// Runs the test, prints its timeline and measures, and returns the checker's report.
    pub fn run_and_check(&self) -> Report {
        let scenario = Scenario {
            machine_count: self.machines.min(self.peers) as usize,
            is_all_public: self.all_public,
            ..Scenario::without_faults(self.seed, self.peers as usize)
        };
        let record_history = async |simulation: Simulation| {
            let mut cluster = Cluster::new(&simulation, &scenario);
            cluster.is_saturated = self.capacity.is_some();
            let run = LoadRun {
                options: self,
                cluster,
                metrics: Metrics::new(&simulation, scenario.machine_count),
            };
            tokio::select! {
                biased;
                () = run.run_phases() => {}
                () = run.cluster.observer.sample_periodically() => {}
                () = run.metrics.print_timeline(self.packet_kinds) => {}
            }
            simulation.take_history()
        };
        let history = run_simulation_on_threads(self.seed, self.jobs.into(), record_history);
        print_unsaved_writes(&history);
        let report = check_history(&history);
        let mut summary = report.clone();
        summary.violations.truncate(MAX_PRINTED_VIOLATION_COUNT);
        println!("# {} violations: {summary:?}", report.violations.len());
        report
    }
}

#[derive(Clone, Copy, Debug)]
enum LoadPhase {
    Load,
    /// A multiple of the normal write rate.
    Step(f64),
    Failure,
    Partition,
    Healed,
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
        if options.group_size > 1 {
            // The first peers have most of the votes, so the groups are random.
            let group_count = self.count_processors();
            let machines = Vec::from_iter(group_count..cluster.scenario.machine_count);
            let machines = cluster.choose_items(machines, usize::MAX);
            for (index, machine) in machines.into_iter().enumerate() {
                (cluster.simulation.network()).share_processor(machine, index % group_count);
            }
        }
        if !options.unlimited_formation {
            self.limit_capacity();
        }
        let peers = &self.form_network().await;
        metrics.finish_phase("formation");
        cluster.record_end_of_faults();
        for phase in ["settling", "idle"] {
            sleep(Duration::from_secs(options.idle_seconds) / 2).await;
            metrics.finish_phase(phase);
            self.limit_capacity();
        }
        tokio::select! {
            biased;
            () = self.run_load_phases(peers) => {}
            () = Fault::SlowChurn.inject(cluster) => {}
        }
        println!(
            "# the load ends at {:.0?}",
            cluster.simulation.get_elapsed_time()
        );
        cluster.remove_faults().await;
        convergence::inspect_until_converged(cluster).await;
        metrics.finish_phase("convergence");
    }

    fn count_processors(&self) -> usize {
        (self.cluster.scenario.machine_count).div_ceil(self.options.group_size as usize)
    }

    fn limit_capacity(&self) {
        let Some(capacity) = self.options.capacity else {
            return;
        };
        let machine_count = self.count_processors();
        let median = f64::from(capacity) * f64::from(self.options.peers) / machine_count as f64;
        for machine in 0..machine_count {
            // A low-discrepancy sequence gives both sides of the partition all speeds.
            let exponent = (0.5 + machine as f64 * std::f64::consts::SQRT_2).fract() - 0.5;
            self.cluster
                .simulation
                .network()
                .set_machine_capacity(machine, median * exponent.exp2());
        }
    }

    /// Runs the phases back to back. Requests that outlast their phase overlap the next one.
    async fn run_load_phases(&self, peers: &[SimulatedPeer]) {
        let Self {
            options,
            cluster,
            metrics,
        } = self;
        let machine_count = cluster.scenario.machine_count;
        let mut phases = vec![(LoadPhase::Load, options.load_seconds)];
        phases.extend(
            options
                .steps
                .iter()
                .map(|&(seconds, factor)| (LoadPhase::Step(factor), seconds)),
        );
        phases.extend([
            (LoadPhase::Failure, options.failure_seconds),
            (LoadPhase::Partition, options.partition_seconds),
            (LoadPhase::Healed, options.healed_seconds),
        ]);
        phases.retain(|(_, seconds)| *seconds > 0);
        let run_phase = async |index: usize| {
            let start_seconds = phases[..index].iter().map(|(_, seconds)| seconds).sum();
            sleep(Duration::from_secs(start_seconds)).await;
            let (phase, duration) = (phases[index].0, Duration::from_secs(phases[index].1));
            let inject_fault = async {
                match phase {
                    LoadPhase::Load => self.restart_peers(peers, duration).await,
                    // A2 does not hold beyond the network's capacity.
                    LoadPhase::Step(factor) if factor > 1.0 => {
                        (cluster.simulation).record_observation(Observation::FaultsResumed);
                    }
                    LoadPhase::Step(_) => cluster.record_end_of_faults(),
                    LoadPhase::Failure => (0..machine_count)
                        .rev()
                        .step_by(20)
                        .for_each(|machine| cluster.simulation.cut_power(machine)),
                    LoadPhase::Partition => {
                        (cluster.simulation).record_observation(Observation::FaultsResumed);
                        let machines = Vec::from_iter(0..machine_count / 2);
                        cluster.partition_machines(&machines, Direction::Both);
                    }
                    LoadPhase::Healed => cluster.heal_partitions(),
                }
            };
            let finish_phase = async {
                sleep(duration).await;
                metrics.finish_phase(&format!("{phase:?}").to_lowercase());
            };
            let write_factor = if let LoadPhase::Step(factor) = phase {
                factor
            } else {
                1.0
            };
            tokio::join!(biased; inject_fault, self.send_requests(peers, duration, write_factor), finish_phase);
        };
        FuturesUnordered::from_iter((0..phases.len()).map(run_phase))
            .collect::<()>()
            .await;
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
            self.cluster.assign_host_kind(machine);
        }
        for machine in 0..FOUNDING_PEER_COUNT {
            self.cluster.add_peer(machine).await;
        }
        simulation.wait_until_complete().await;
        let ticket = &simulation.get_peers()[0].peer().create_ticket();
        let join_network = async |index: usize| {
            let fraction = (index as f64 / scenario.peer_count as f64).sqrt();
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
    async fn send_requests(&self, peers: &[SimulatedPeer], duration: Duration, write_factor: f64) {
        let Self {
            cluster, metrics, ..
        } = self;
        let extra_rate = f64::from(self.options.busy_author_rate) / f64::from(self.options.peers);
        let write_rate = WRITES_PER_PEER_SECOND + extra_rate;
        let group_size = match self.options.group_size {
            1 => peers.len(),
            group_size => group_size as usize,
        };
        let groups = RefCell::new(peers.chunks(group_size).cycle());
        let write_records = async |record_count| {
            let peers = groups.borrow_mut().next().expect("a cycle has no end");
            let peer = if extra_rate > 0.0 && cluster.draw_bool(extra_rate / write_rate) {
                &peers[0]
            } else {
                &peers[workload::draw_zipf_index(cluster, peers.len())]
            };
            if peer.is_online() {
                metrics.add_write(workload::measure_write(cluster, peer, record_count).await);
            }
        };
        let read_record = async || {
            let peer = &peers[cluster.draw_number(0..peers.len())];
            if peer.is_online() {
                metrics.add_read(workload::read_record(cluster, peer, self.draw_record_id()).await);
            }
        };
        let batch_record_count = self.options.batch_records;
        let batch_rate = write_rate * (write_factor - 1.0) / f64::from(batch_record_count);
        tokio::join!(
            self.run_poisson_process(write_rate * write_factor.min(1.0), duration, || {
                write_records(1)
            }),
            self.run_poisson_process(batch_rate, duration, || write_records(batch_record_count)),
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
        if rate_per_peer <= 0.0 {
            return;
        }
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
        let saved_writes = &self.cluster.client_state.borrow().saved_writes;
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
            simulation,
            client_state,
            ..
        } = &self.cluster;
        let (saved_count, started_at) = (client_state.borrow().saved_writes.len(), Instant::now());
        self.cluster.start_peer(peer).await;
        let has_caught_up = || {
            let status = peer.peer().get_status();
            status.state != ChunkState::Syncing
                && client_state.borrow().saved_writes[..saved_count]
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
