//! Prints reads and datagrams for every 10 s of a simulated network under a schedule of faults.

mod sync_report;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use futures::future::join_all;
use futures::{StreamExt, stream};
use lumen_core::{ChunkState, RecordId};
use lumen_peer::reads::ReadError;
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{
    Direction, HostKind, LinkProfile, SimulatedPeer, Simulation, TRAFFIC_CLASS_NAMES,
    WRITE_TIMEOUT, run_simulation,
};
use lumen_store::Origin;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

const ROW_SECONDS: u64 = 10;
/// The target for the p99 of reads. Slower reads are counted.
const SLOW_READ_SECONDS: f64 = 1.5;

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    Partition,
    OneWay,
    Heal,
    PowerLoss,
    /// Starts the stopped peers of all other machines.
    Start,
    /// Stores COUNT new records on their online holders.
    AddRecords,
}

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 16)]
    machines: usize,
    #[arg(long, default_value_t = 160)]
    peers: usize,
    #[arg(long, default_value_t = 10.0)]
    write_rate: f64,
    #[arg(long, default_value_t = 20.0)]
    read_rate: f64,
    /// Kills per 100 peers and hour. Each peer restarts within a minute.
    #[arg(long, default_value_t = 20.0)]
    churn_percent: f64,
    /// Datagrams per second, sent plus received, that a machine handles.
    #[arg(long)]
    capacity: Option<f64>,
    /// Put the machines behind the routers of a home network.
    #[arg(long)]
    home_network: bool,
    /// The records that the network has before the first step.
    #[arg(long, default_value_t = 0)]
    records: usize,
    /// Print the costs of catch-up and repair instead of the reads.
    #[arg(long)]
    sync_report: bool,
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    /// SECONDS:FAULT:COUNT, which applies to the first COUNT machines, as in `20:partition:8`.
    #[arg(value_parser = parse_step)]
    steps: Vec<(u64, Fault, usize)>,
}

fn parse_step(text: &str) -> anyhow::Result<(u64, Fault, usize)> {
    let [seconds, fault, machine_count] = Vec::from_iter(text.split(':'))[..] else {
        anyhow::bail!("expected SECONDS:FAULT:COUNT");
    };
    let fault = Fault::from_str(fault, false).map_err(anyhow::Error::msg)?;
    Ok((seconds.parse()?, fault, machine_count.parse()?))
}

/// The latency of each read; `None` if it had another result than the expected one.
type Latencies = RefCell<Vec<Option<Duration>>>;

struct Run {
    options: Options,
    simulation: Simulation,
    saved_ids: RefCell<Vec<RecordId>>,
    /// The saved and the other writes since the previous row.
    write_counts: RefCell<[usize; 2]>,
    absent_latencies: Latencies,
    saved_latencies: Latencies,
    /// The machines below this index have no power.
    stopped_machine_count: Cell<usize>,
}

fn main() {
    let options = Options::parse();
    run_simulation(options.seed, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        for machine in (0..options.machines).filter(|_| options.home_network) {
            (simulation.network()).set_host_kind(machine, HostKind::from_index(machine));
        }
        for index in 0..options.peers {
            simulation.add_peer(index % options.machines).await;
            sleep(Duration::from_millis(200).min(Duration::from_secs(20) / (index as u32 + 1)))
                .await;
        }
        simulation.wait_until_complete().await;
        sleep(Duration::from_secs(120)).await;
        add_archive(&simulation, options.records);
        if let Some(capacity) = options.capacity {
            for machine in 0..options.machines {
                simulation.network().set_machine_capacity(machine, capacity);
            }
        }
        let run = &Run {
            options,
            simulation,
            saved_ids: RefCell::default(),
            write_counts: RefCell::default(),
            absent_latencies: RefCell::default(),
            saved_latencies: RefCell::default(),
            stopped_machine_count: 0.into(),
        };
        let options = &run.options;
        let kill_rate = options.churn_percent * options.peers as f64 / 360_000.0;
        let workload = async {
            tokio::join!(
                biased;
                run.repeat_at_rate(options.write_rate, async |peer| run.write_record(peer).await),
                run.repeat_at_rate(options.read_rate, async |peer| run.read_record(peer).await),
                run.repeat_at_rate(kill_rate, async |peer| run.restart_peer(peer).await),
                join_all(options.steps.iter().map(|step| run.apply_step(*step))),
            )
        };
        tokio::select! {
            biased;
            () = sync_report::print_sync_rows(run), if options.sync_report => {}
            () = run.print_rows(), if !options.sync_report => {}
            _ = workload => {}
        }
    });
}

/// Stores `record_count` records on all of their online holders.
fn add_archive(simulation: &Simulation, record_count: usize) {
    let records = simulation.create_records(record_count, 300);
    for peer in simulation
        .get_online_peers()
        .iter()
        .map(SimulatedPeer::peer)
    {
        let slice = peer.get_status().slice;
        let covered = records.iter().filter(|it| slice.contains(it.address()));
        (peer.store())
            .append_records(&Vec::from_iter(covered.cloned()), Origin::Replica)
            .expect("the records fit the quota");
    }
}

impl Run {
    /// Starts `action` on a random online peer `rate` times a second.
    async fn repeat_at_rate(&self, rate: f64, action: impl AsyncFn(SimulatedPeer)) {
        stream::repeat(Duration::try_from_secs_f64(rate.recip()).unwrap_or(Duration::MAX))
            .then(sleep)
            .for_each_concurrent(None, async |()| {
                let peers = self.simulation.get_online_peers();
                if let Some(peer) = self.simulation.with_rng(|rng| peers.choose(rng).cloned()) {
                    action(peer).await;
                }
            })
            .await;
    }

    async fn write_record(&self, peer: SimulatedPeer) {
        let records = vec![self.simulation.create_records(1, 300)[0].bytes().clone()];
        let write = peer.call_peer(async |peer| peer.write_records(records, WRITE_TIMEOUT).await);
        let results = write.await.and_then(Result::ok).unwrap_or_default();
        let saved = results
            .iter()
            .find(|it| it.status == PeerWriteStatus::Saved);
        self.write_counts.borrow_mut()[usize::from(saved.is_none())] += 1;
        self.saved_ids.borrow_mut().extend(saved.map(|it| it.id));
    }

    /// Half of the reads ask for an absent record.
    async fn read_record(&self, peer: SimulatedPeer) {
        let (saved_id, absent_id) = self.simulation.with_rng(|rng| {
            let saved_id = self.saved_ids.borrow().choose(rng).copied();
            (saved_id.filter(|_| rng.random()), RecordId(rng.random()))
        });
        let (id, expected_error, latencies) = match saved_id {
            Some(id) => (id, None, &self.saved_latencies),
            None => (absent_id, Some(ReadError::NotFound), &self.absent_latencies),
        };
        let started_at = Instant::now();
        if let Some(result) = peer
            .call_peer(async move |peer| peer.read_record(id).await)
            .await
        {
            let is_expected = result.err() == expected_error;
            latencies
                .borrow_mut()
                .push(is_expected.then(|| started_at.elapsed()));
        }
    }

    async fn restart_peer(&self, peer: SimulatedPeer) {
        peer.kill();
        sleep(Duration::from_secs(
            self.simulation.with_rng(|rng| rng.random_range(5..60)),
        ))
        .await;
        if peer.is_stopped() && peer.machine() >= self.stopped_machine_count.get() {
            let _ = peer.try_start().await;
        }
    }

    async fn apply_step(&self, (seconds, fault, machine_count): (u64, Fault, usize)) {
        sleep(Duration::from_secs(seconds)).await;
        let (simulation, machines) = (&self.simulation, 0..machine_count);
        let network = simulation.network();
        match fault {
            Fault::Partition => network.partition_machines(machines, Direction::Both),
            Fault::OneWay => network.partition_machines(machines, Direction::Outgoing),
            Fault::AddRecords => add_archive(simulation, machine_count),
            Fault::Heal => network.heal_partitions(),
            Fault::PowerLoss => {
                self.stopped_machine_count.set(machine_count);
                machines.for_each(|machine| simulation.cut_power(machine));
            }
            Fault::Start => {
                self.stopped_machine_count.set(machine_count);
                let mut peers = simulation.get_peers();
                peers.retain(|peer| peer.is_stopped() && peer.machine() >= machine_count);
                join_all(peers.iter().map(SimulatedPeer::try_start)).await;
            }
        }
    }

    async fn print_rows(&self) {
        println!("start {:?}", self.simulation.get_elapsed_time());
        println!(
            "time_s | not_found other p50_s p99_s slow | found other p50_s p99_s slow | incomplete suspecting | datagrams/s: first machine, last machine | sent per peer: {TRAFFIC_CLASS_NAMES:?}"
        );
        let network = self.simulation.network();
        let count_datagrams = || {
            let machines = [0, self.options.machines - 1];
            let classes = network.get_message_counts();
            (
                machines.map(|machine| network.get_machine_load(machine).0),
                classes.map(|counts| counts.datagram_count),
            )
        };
        let mut totals = [Vec::new(), Vec::new()];
        for row in 1..=self.options.seconds / ROW_SECONDS {
            let previous = count_datagrams();
            sleep(Duration::from_secs(ROW_SECONDS)).await;
            let current = count_datagrams();
            let peers = self.simulation.get_online_peers();
            let statuses = Vec::from_iter(peers.iter().map(|peer| peer.peer().get_status()));
            print!("{:5}", row * ROW_SECONDS);
            for (latencies, total) in [&self.absent_latencies, &self.saved_latencies]
                .iter()
                .zip(&mut totals)
            {
                print_latencies(&latencies.borrow());
                total.extend(latencies.take());
            }
            print!(
                " | {:4} {:4} |",
                statuses
                    .iter()
                    .filter(|status| status.state != ChunkState::Complete)
                    .count(),
                statuses
                    .iter()
                    .flat_map(|status| &status.problems)
                    .filter(|problem| problem.code == "partition_suspected")
                    .count(),
            );
            for (current, previous) in current.0.iter().zip(previous.0) {
                print!(" {:5}", (current - previous) / ROW_SECONDS);
            }
            print!(" |");
            for (current, previous) in current.1.iter().zip(previous.1) {
                print!(
                    " {:5.1}",
                    (current - previous) as f64 / (ROW_SECONDS as usize * peers.len()) as f64
                );
            }
            println!();
        }
        print!("total");
        totals.iter().for_each(|total| print_latencies(total));
        println!();
    }
}

fn print_latencies(latencies: &[Option<Duration>]) {
    let mut seconds = Vec::from_iter(latencies.iter().flatten().map(Duration::as_secs_f64));
    seconds.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| {
        *seconds
            .get(seconds.len() * percent / 100)
            .unwrap_or(&f64::NAN)
    });
    print!(
        " | {:4} {:4} {p50:4.2} {p99:4.2} {:3}",
        seconds.len(),
        latencies.len() - seconds.len(),
        seconds
            .iter()
            .filter(|time| **time > SLOW_READ_SECONDS)
            .count()
    );
}
