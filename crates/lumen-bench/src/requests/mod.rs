//! Measures the packets, CPU time and latency of single writes and reads in a home network.

mod rounds;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::ValueEnum;
use lumen::api::WriteStatus;
use lumen::client::{Client, ClientError};
use lumen::cluster::{ClusterSpec, LocalCluster, PeerSpec, start_peers};
use lumen::workload::{Workload, draw_zipf_index};
use lumen_core::VerifiedRecord;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::network::{Host, HostKind, MAX_RELAY_COUNT, NetworkArguments, ShapedNetwork};
use crate::plan::get_true_time;
use crate::process_usage::{read_anonymous_mib, read_cpu_seconds};
use crate::statistics::compute_quantile;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
const CONCURRENT_START_COUNT: usize = 8;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Authors are Zipf-distributed within groups of this many peers, as on the machines of a large run.
const AUTHOR_GROUP_SIZE: usize = 40;
/// A `kill` step kills one peer in this many.
const KILL_PERIOD: usize = 20;
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct RequestsArguments {
    /// The `lumen` executable
    #[arg(long, default_value_os_t = crate::get_default_binary())]
    binary: PathBuf,
    /// The number of peers, each with its own machine ID and link
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u8).range(4..=254))]
    peers: u8,
    /// Confines all peers to these cores once the network has formed, as in 0-1
    #[arg(long)]
    cores: Option<String>,
    /// The time between the last join and the first step
    #[arg(long, default_value_t = 120)]
    settling_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// After the steps, suspend this many peers behind NAT for a minute, wake them on other networks
    /// and time a write through each
    #[arg(long = "wake-ups", default_value_t = 0)]
    wake_up_count: usize,
    /// Finally, count the bytes of this many rounds in agreement for each two kinds of peer
    #[arg(long = "rounds", default_value_t = 0)]
    round_count: usize,
    /// OPERATION:SECONDS@REQUESTS_PER_SECOND, with write, read, absent, kill (5% of the peers, then
    /// write) or kill-public (half of the public peers, then write). Costs per request exclude the
    /// rates of the latest step without requests
    #[arg(default_values = ["write:30@0", "write:40@15", "read:30@15", "absent:30@5"])]
    steps: Vec<RequestStep>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum RequestKind {
    Write,
    Read,
    Absent,
    Kill,
    KillPublic,
}

impl RequestKind {
    fn is_write(self) -> bool {
        !matches!(self, Self::Read | Self::Absent)
    }
}

#[derive(Clone, Copy)]
struct RequestStep {
    operation: RequestKind,
    seconds: u32,
    requests_per_second: u32,
}

impl FromStr for RequestStep {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [operation, seconds, rate] = Vec::from_iter(text.split([':', '@']))[..] else {
            anyhow::bail!("expected OPERATION:SECONDS@REQUESTS_PER_SECOND");
        };
        Ok(Self {
            operation: RequestKind::from_str(operation, false).map_err(|error| anyhow!(error))?,
            seconds: seconds.parse()?,
            requests_per_second: rate.parse()?,
        })
    }
}

/// The latency in milliseconds, or the name of a result other than the expected one.
type RequestOutcome = Result<f64, String>;

/// What all peers together used during one step.
#[derive(Clone, Copy, Default)]
struct StepUsage {
    datagrams_per_second: f64,
    cores: f64,
    max_memory_mib: f64,
    /// Sync rounds, and the records that they have transferred instead of a push.
    sync_counts_per_second: [f64; 2],
    /// The mean of the peers, then of the public ones, then the maximum.
    sent_bytes_per_second: [f64; 3],
}

pub fn run_command(arguments: RequestsArguments) -> anyhow::Result<()> {
    let network =
        ShapedNetwork::start_on_one_machine(usize::from(arguments.peers) + MAX_RELAY_COUNT)?;
    tokio::runtime::Runtime::new()?.block_on(run_steps(&arguments, network))
}

async fn run_steps(
    arguments: &RequestsArguments,
    mut network: ShapedNetwork,
) -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let peer_count = usize::from(arguments.peers);
    let relay_indexes = peer_count..peer_count + usize::from(arguments.network.relay_count);
    network.start_relays(relay_indexes, &arguments.binary, directory.path())?;
    let add_host = |index| {
        let kind = arguments.network.resolve_kind(HostKind::from_index(index));
        network.add_host(index, kind, 0)
    };
    let hosts: Vec<_> = (0..peer_count).map(add_host).collect::<Result<_, _>>()?;
    let spec = ClusterSpec::new(&arguments.binary, directory.path());
    let mut generator = LoadGenerator {
        cluster: start_cluster(arguments, spec, &network, &hosts).await?,
        hosts,
        workload: Workload::new(arguments.seed),
        rng: ChaCha8Rng::seed_from_u64(arguments.seed),
        written_records: Vec::new(),
    };
    // Steps follow each other without a pause, so a backlog extends into the next one.
    let mut measurements = Vec::new();
    for &step in &arguments.steps {
        eprintln!("{:?} at {}/s", step.operation, step.requests_per_second);
        measurements.push((step, generator.run_step(step).await?));
    }
    let mut idle_usage = StepUsage::default();
    for (step, (usage, requests)) in measurements {
        print_step(step, usage, idle_usage, requests.join_all().await);
        if step.requests_per_second == 0 {
            idle_usage = usage;
        }
    }
    if arguments.wake_up_count > 0 {
        generator.measure_wake_ups(arguments.wake_up_count).await?;
    }
    if arguments.round_count > 0 {
        sleep(Duration::from_secs(arguments.settling_seconds)).await;
        let peers = generator.cluster.peers.iter().zip(&generator.hosts);
        rounds::measure_rounds(&network, peers, arguments.round_count, &mut generator.rng).await?;
    }
    Ok(())
}

async fn start_cluster(
    arguments: &RequestsArguments,
    spec: ClusterSpec,
    network: &ShapedNetwork,
    hosts: &[Host],
) -> anyhow::Result<LocalCluster> {
    let peers = Vec::new();
    let mut cluster = LocalCluster { spec, peers };
    while cluster.peers.len() < arguments.peers.into() {
        let (ticket, start_count) = match cluster.peers.last() {
            Some(peer) => {
                peer.wait_until_complete(STARTUP_TIMEOUT).await?;
                let ticket = peer.client().create_ticket().await?;
                (Some(ticket), CONCURRENT_START_COUNT)
            }
            None => (None, 1),
        };
        let indexes = (cluster.peers.len()..arguments.peers.into()).take(start_count);
        let specs = indexes.map(|index| {
            let mut spec = PeerSpec {
                ticket: ticket.clone(),
                new_network_replication: Some(cluster.spec.replication),
                ..cluster.spec.build_peer_spec(index)
            };
            hosts[index].configure_peer(&mut spec);
            if index == 0 {
                spec.extra_arguments.extend(network.list_relay_options());
            }
            spec
        });
        let peers = start_peers(specs.collect()).await?;
        cluster.peers.extend(peers);
    }
    cluster.wait_until_complete(STARTUP_TIMEOUT).await?;
    sleep(Duration::from_secs(arguments.settling_seconds)).await;
    if let Some(cores) = &arguments.cores {
        for pid in cluster.peers.iter().filter_map(|peer| peer.pid()) {
            let output = std::process::Command::new("taskset")
                .args([
                    "--all-tasks",
                    "--pid",
                    "--cpu-list",
                    cores,
                    &pid.to_string(),
                ])
                .output()?;
            ensure!(output.status.success(), "taskset failed: {output:?}");
        }
    }
    let statuses = cluster.wait_until_complete(STARTUP_TIMEOUT).await?;
    let total_length: u64 = statuses.iter().map(|status| status.slice.length()).sum();
    let holder_count = total_length as f64 / lumen_core::RING_LENGTH as f64;
    println!("{holder_count:.1} holders per address");
    Ok(cluster)
}

struct LoadGenerator {
    cluster: LocalCluster,
    /// In the order of the cluster's peers.
    hosts: Vec<Host>,
    workload: Workload,
    rng: ChaCha8Rng,
    written_records: Vec<VerifiedRecord>,
}

impl LoadGenerator {
    /// Starts the requests on schedule, whatever the response times.
    async fn run_step(
        &mut self,
        step: RequestStep,
    ) -> anyhow::Result<(StepUsage, JoinSet<RequestOutcome>)> {
        let survivor_count = self.hosts.len() - self.hosts.len() / KILL_PERIOD;
        let mut public_count = 0;
        self.kill_peers(|index, kind| {
            public_count += usize::from(kind == HostKind::Public);
            match step.operation {
                RequestKind::Kill => index >= survivor_count,
                RequestKind::KillPublic => kind == HostKind::Public && public_count % 2 == 1,
                _ => false,
            }
        });
        let initial_sync_counts = self.sum_sync_counts().await?;
        let (started_at, duration) = (Instant::now(), Duration::from_secs(step.seconds.into()));
        let initial_sent_bytes = self.list_sent_bytes();
        let initial_datagrams = self.count_sent_packets();
        let initial_cpu_seconds: f64 = self.read_usage(read_cpu_seconds)?.iter().sum();
        let request_count = step.seconds * step.requests_per_second;
        let mut requests = JoinSet::new();
        for request_index in 0..request_count {
            sleep_until(started_at + duration * request_index / request_count).await;
            let (client, record) = self.draw_request(step.operation)?;
            requests.spawn(send_request(client, step.operation, record));
        }
        sleep_until(started_at + duration).await;
        let seconds = started_at.elapsed().as_secs_f64();
        let cpu_seconds: f64 = self.read_usage(read_cpu_seconds)?.iter().sum();
        let rates = Vec::from_iter(
            (self.list_sent_bytes().into_iter().zip(initial_sent_bytes))
                .map(|(bytes, initial_bytes)| (bytes - initial_bytes) as f64 / seconds),
        );
        let public_rates = Vec::from_iter(
            (rates.iter().zip(&self.hosts))
                .filter_map(|(rate, host)| (host.kind == HostKind::Public).then_some(*rate)),
        );
        let compute_mean = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
        let datagram_count = self.count_sent_packets() - initial_datagrams;
        let sync_counts = self.sum_sync_counts().await?;
        let usage = StepUsage {
            sync_counts_per_second: [0, 1]
                .map(|it| (sync_counts[it] - initial_sync_counts[it]) as f64 / seconds),
            sent_bytes_per_second: [
                compute_mean(&rates),
                compute_mean(&public_rates),
                compute_quantile(rates, 1.0),
            ],
            datagrams_per_second: datagram_count as f64 / seconds,
            cores: (cpu_seconds - initial_cpu_seconds) / seconds,
            max_memory_mib: compute_quantile(self.read_usage(read_anonymous_mib)?, 1.0),
        };
        Ok((usage, requests))
    }

    /// Kills the peers for which `is_selected` holds, given their index and kind.
    fn kill_peers(&mut self, mut is_selected: impl FnMut(usize, HostKind) -> bool) {
        for index in (0..self.hosts.len()).rev() {
            if is_selected(index, self.hosts[index].kind) {
                self.cluster.peers.remove(index);
                self.hosts.remove(index);
            }
        }
    }

    async fn measure_wake_ups(&mut self, peer_count: usize) -> anyhow::Result<()> {
        let peers = self.cluster.peers.iter().zip(&self.hosts);
        let peers = peers.filter(|(_, host)| host.kind != HostKind::Public);
        let peers = Vec::from_iter(peers.take(peer_count));
        for (peer, host) in &peers {
            peer.suspend()?;
            host.change_address()?;
        }
        sleep(SUSPENSION_DURATION).await;
        for (peer, host) in peers {
            let record_index = self.rng.random::<u32>().into();
            let record = self.workload.generate_record(record_index, get_true_time());
            peer.resume()?;
            match send_request(peer.client().clone(), RequestKind::Write, record).await {
                Ok(latency_ms) => println!("{:?} wake-up: saved in {latency_ms:.0} ms", host.kind),
                Err(name) => println!("{:?} wake-up: {name}", host.kind),
            }
        }
        Ok(())
    }

    async fn sum_sync_counts(&self) -> anyhow::Result<[u64; 2]> {
        let requests = (self.cluster.peers.iter()).map(|peer| peer.client().get_status());
        let statuses = futures::future::try_join_all(requests).await?;
        Ok(statuses.iter().fold([0, 0], |sums, status| {
            [
                sums[0] + status.sync.round_count,
                sums[1] + status.sync.records_received,
            ]
        }))
    }

    fn list_sent_bytes(&self) -> Vec<u64> {
        let count_bytes = |host: &Host| host.with_link(|link| link.uplink.offered_bytes);
        self.hosts.iter().map(count_bytes).collect()
    }

    fn count_sent_packets(&self) -> u64 {
        let count_packets = |host: &Host| host.with_link(|link| link.uplink.offered_packet_count);
        self.hosts.iter().map(count_packets).sum()
    }

    fn read_usage(&self, read_value: fn(u32) -> anyhow::Result<f64>) -> anyhow::Result<Vec<f64>> {
        let pids = self.cluster.peers.iter().filter_map(|peer| peer.pid());
        pids.map(read_value).collect()
    }

    fn draw_request(&mut self, operation: RequestKind) -> anyhow::Result<(Client, VerifiedRecord)> {
        let peers = &self.cluster.peers;
        let mut peer_index = self.rng.random_range(0..peers.len());
        let record = if operation == RequestKind::Read {
            let record = self.written_records.choose(&mut self.rng);
            record.context("a read step must follow a write")?.clone()
        } else {
            let record_index = self.rng.random::<u32>().into();
            self.workload.generate_record(record_index, get_true_time())
        };
        if operation.is_write() {
            peer_index -= peer_index % AUTHOR_GROUP_SIZE;
            let group_size = AUTHOR_GROUP_SIZE.min(peers.len() - peer_index);
            peer_index += draw_zipf_index(&mut self.rng, group_size);
            self.written_records.push(record.clone());
        }
        Ok((peers[peer_index].client().clone(), record))
    }
}

async fn send_request(
    client: Client,
    operation: RequestKind,
    record: VerifiedRecord,
) -> RequestOutcome {
    let get_code = |error: ClientError| error.code().unwrap_or("no_response").to_owned();
    let started_at = Instant::now();
    if operation.is_write() {
        let records = [record.bytes().clone()];
        let results = client.write_records(&records, WRITE_TIMEOUT).await;
        let status = &results.map_err(get_code)?[0].status;
        if *status != WriteStatus::Saved {
            return Err(format!("{status:?}").to_lowercase());
        }
    } else {
        let result = client.read_record(record.id()).await.map_err(get_code)?;
        let expected = (operation == RequestKind::Read).then_some(record.bytes());
        if result.as_ref().map(|record| record.bytes()) != expected {
            return Err("wrong_result".into());
        }
    }
    Ok(started_at.elapsed().as_secs_f64() * 1e3)
}

fn print_step(
    step: RequestStep,
    usage: StepUsage,
    idle_usage: StepUsage,
    outcomes: Vec<RequestOutcome>,
) {
    print!(
        "{:?} {} s at {}/s: {:.0} datagrams/s, {:.2} cores, at most {:.0} MiB",
        step.operation,
        step.seconds,
        step.requests_per_second,
        usage.datagrams_per_second,
        usage.cores,
        usage.max_memory_mib
    );
    let [mean, public_mean, max] = usage.sent_bytes_per_second.map(|rate| rate / 1e3);
    print!("; {mean:.2} kB/s sent per peer, {public_mean:.2} per public peer, at most {max:.2}");
    let [round_rate, record_rate] = usage.sync_counts_per_second;
    print!("; {round_rate:.1} rounds/s with {record_rate:.1} records/s");
    let latencies = Vec::from_iter(outcomes.iter().flatten().copied());
    if !latencies.is_empty() {
        let rate = latencies.len() as f64 / f64::from(step.seconds);
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|fraction| compute_quantile(latencies.clone(), fraction));
        print!(
            "; {rate:.1}/s succeeded, p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms, each {:.1} datagrams and {:.1} ms of CPU",
            (usage.datagrams_per_second - idle_usage.datagrams_per_second) / rate,
            (usage.cores - idle_usage.cores) * 1e3 / rate
        );
    }
    let mut failure_counts = BTreeMap::new();
    for name in outcomes.into_iter().filter_map(Result::err) {
        *failure_counts.entry(name).or_insert(0) += 1;
    }
    for (name, count) in failure_counts {
        print!("; {count} {name}");
    }
    println!();
}
