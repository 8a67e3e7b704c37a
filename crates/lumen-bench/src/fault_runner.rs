//! `lumen-bench faults`: a fault test on one host, with one `machine` process per emulated machine.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lumen::cluster::{compute_clock_offset_ms, poll_until};
use lumen::platform::listen_for_termination;
use lumen::runtime::build_runtime;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::check::{self, ExternalFaults, MachineSet, Partition};
use crate::machine::TICKET_FILE;
use crate::network::NetworkArguments;
use crate::network::namespace::{Namespace, acquire_root, run_script};
use crate::plan::{convert_unix_seconds, format_machine_name, get_true_time, sleep_until};
use crate::summary::{SUMMARY_FILE, write_summary};

const MAX_CLOCK_OFFSET_MS: u32 = 240_000;
const DESTROYED_MACHINE_COUNT: usize = 2;
/// The port of machine 0, by which partitions select it. In the test's own network namespace, every port is free.
const FIRST_PORT: u32 = 10_000;
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long finishing after the convergence phase may take.
const MACHINE_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct FaultsArguments {
    /// The seed of the records, clock offsets and faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of emulated machines, of which two are destroyed
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(7..=250))]
    machine_count: u32,
    /// The number of peers on each machine
    #[arg(long, default_value_t = 3)]
    peer_count: u16,
    /// The replication parameter. A low one gives a small network partial slices
    #[arg(long, default_value_t = 5)]
    replication: u8,
    /// The first starts of the peers are spread over this time
    #[arg(long, default_value_t = 5)]
    join_seconds: u32,
    /// The time between the last start and the load
    #[arg(long, default_value_t = 10)]
    idle_seconds: u32,
    /// The duration of the load and the faults
    #[arg(long, default_value_t = 660)]
    load_seconds: u32,
    /// The time from the end of the load to the final disk inspection
    #[arg(long, default_value_t = 180)]
    convergence_seconds: u32,
    /// The writes per second of the whole network
    #[arg(long, default_value_t = 50)]
    write_rate: u32,
    /// Departures per 100 peers and hour [default: half a departure per peer in the whole run]
    #[arg(long)]
    churn_percent: Option<f64>,
    /// Other faults per 100 peers and hour [default: one per peer during the load]
    #[arg(long)]
    fault_percent: Option<f64>,
    /// Also partition the network
    #[arg(long)]
    partitions: bool,
    /// Use loopback instead of NAT and home links, which needs no network namespace
    #[arg(long = "unshaped", conflicts_with_all = ["partitions", "relay_count"])]
    is_unshaped: bool,
    /// A new directory for disks, logs and histories [default: a temporary one, kept on failure]
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// The lumen binary
    #[arg(long, default_value_os_t = crate::get_default_binary())]
    binary: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: FaultsArguments) -> anyhow::Result<()> {
    if !arguments.is_unshaped {
        acquire_root()?;
        Namespace::enter_new()?;
        run_nft_command(
            "add table ip faults; add chain ip faults input { type filter hook input priority 0; }",
        )?;
    }
    let directory = match &arguments.output_directory {
        Some(directory) => {
            std::fs::create_dir(directory).context("cannot create --output-directory")?;
            directory.clone()
        }
        None => tempfile::tempdir()?.keep(),
    };
    eprintln!("Disks, logs and histories are in {}", directory.display());
    let mut runner = Runner {
        arguments: &arguments,
        directory,
        start_time: 0,
        ticket: None,
        processes: (0..arguments.machine_count).map(|_| None).collect(),
        faults: ExternalFaults::default(),
    };
    let result = build_runtime(1)?.block_on(async {
        let termination = listen_for_termination()?;
        tokio::select! {
            result = runner.run_machines() => result,
            () = termination => bail!("interrupted"),
        }
    });
    runner.processes.clear();
    result?;
    let summaries =
        (0..arguments.machine_count).map(|index| runner.get_directory(index).join(SUMMARY_FILE));
    check::run_command(check::CheckArguments {
        summaries: summaries.collect(),
        faults: runner.faults,
        json: Some(runner.directory.join("report.json")),
        events_directory: Some(runner.directory.clone()),
    })?;
    if arguments.output_directory.is_none() {
        std::fs::remove_dir_all(runner.directory)?;
    }
    Ok(())
}

/// A `machine` process. Dropping it kills the process and the peers that it started.
struct MachineProcess(Child);

impl Drop for MachineProcess {
    fn drop(&mut self) {
        // Until the child is reaped, its process group ID cannot be reused.
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
            let _ = self.0.wait();
        }
    }
}

struct Runner<'a> {
    arguments: &'a FaultsArguments,
    directory: PathBuf,
    start_time: i64,
    ticket: Option<String>,
    processes: Vec<Option<MachineProcess>>,
    faults: ExternalFaults,
}

impl Runner<'_> {
    async fn run_machines(&mut self) -> anyhow::Result<()> {
        let formation_seconds = self.arguments.join_seconds + self.arguments.idle_seconds;
        self.start_time = get_true_time().0 / 1_000_000 + i64::from(formation_seconds);
        self.start_machine(0)?;
        let ticket_path = self.get_directory(0).join(TICKET_FILE);
        let ticket = poll_until("the founder's ticket", FOUNDING_TIMEOUT, || {
            let ticket = std::fs::read_to_string(&ticket_path).ok();
            std::future::ready(self.count_running_machines().map(|_| ticket))
        });
        self.ticket = Some(ticket.await?);
        (1..self.arguments.machine_count).try_for_each(|index| self.start_machine(index))?;
        self.inject_faults().await?;
        let timeout =
            MACHINE_TIMEOUT + 2 * Duration::from_secs(self.arguments.convergence_seconds.into());
        poll_until("the machines to finish", timeout, || {
            std::future::ready(
                self.count_running_machines()
                    .map(|count| (count == 0).then_some(())),
            )
        })
        .await
    }

    /// Returns all machine indexes. The first `DESTROYED_MACHINE_COUNT` are destroyed, and the
    /// next one gets `--recover`.
    fn shuffle_machines(&self) -> Vec<u32> {
        let mut indexes: Vec<_> = (0..self.arguments.machine_count).collect();
        indexes.shuffle(&mut ChaCha8Rng::seed_from_u64(self.arguments.seed));
        indexes
    }

    /// Injects the faults of whole machines. Each machine adds the faults of single peers.
    async fn inject_faults(&mut self) -> anyhow::Result<()> {
        let indexes = self.shuffle_machines();
        let (destroyed_indexes, surviving_indexes) = indexes.split_at(DESTROYED_MACHINE_COUNT);
        let (first_half, second_half) = surviving_indexes.split_at(surviving_indexes.len() / 2);
        self.partition_network(&first_half[..2], false, 0.1, 0.25)
            .await?;
        self.wait_for_load_fraction(0.3).await;
        self.kill_machines(second_half);
        self.wait_for_load_fraction(0.4).await;
        second_half
            .iter()
            .try_for_each(|index| self.start_machine(*index))?;
        self.partition_network(second_half, true, 0.45, 0.55)
            .await?;
        self.wait_for_load_fraction(0.7).await;
        self.kill_machines(destroyed_indexes);
        for &index in destroyed_indexes {
            self.faults.destroyed_machines.0.insert(index);
            write_summary(&self.get_directory(index))?;
        }
        self.partition_network(first_half, false, 0.8, 1.0).await?;
        self.wait_for_load_fraction(1.0).await;
        Ok(())
    }

    /// With `--partitions`, drops the packets from `indexes` to the other machines between two
    /// fractions of the load, and also the reverse direction unless `is_one_way`.
    async fn partition_network(
        &mut self,
        indexes: &[u32],
        is_one_way: bool,
        start_fraction: f64,
        end_fraction: f64,
    ) -> anyhow::Result<()> {
        if !self.arguments.partitions {
            return Ok(());
        }
        self.wait_for_load_fraction(start_fraction).await;
        eprintln!("Partitioning machines {indexes:?} from the others (is_one_way = {is_one_way})");
        let start = get_true_time();
        let ports = indexes.iter().map(|index| (FIRST_PORT + index).to_string());
        let set = format!("{{ {} }}", ports.collect::<Vec<_>>().join(", "));
        let rule = "add rule ip faults input";
        run_nft_command(&format!("{rule} udp sport {set} udp dport != {set} drop"))?;
        if !is_one_way {
            run_nft_command(&format!("{rule} udp sport != {set} udp dport {set} drop"))?;
        }
        self.wait_for_load_fraction(end_fraction).await;
        run_nft_command("flush chain ip faults input")?;
        self.faults.partitions.push(Partition {
            interval: start..get_true_time(),
            machines: MachineSet(indexes.iter().copied().collect()),
        });
        Ok(())
    }

    async fn wait_for_load_fraction(&self, fraction: f64) {
        let offset_seconds = f64::from(self.arguments.load_seconds) * fraction;
        sleep_until(convert_unix_seconds(
            self.start_time as f64 + offset_seconds,
        ))
        .await;
    }

    fn get_directory(&self, machine_index: u32) -> PathBuf {
        self.directory.join(format_machine_name(machine_index))
    }

    fn start_machine(&mut self, machine_index: u32) -> anyhow::Result<()> {
        let (arguments, directory) = (self.arguments, self.get_directory(machine_index));
        let log_file = File::options()
            .create(true)
            .append(true)
            .open(directory.with_extension("log"))?;
        let fault_percent = arguments
            .fault_percent
            .unwrap_or(100.0 * 3600.0 / f64::from(arguments.load_seconds));
        let run_seconds = f64::from(arguments.load_seconds + arguments.convergence_seconds);
        let churn_percent = arguments
            .churn_percent
            .unwrap_or(50.0 * 3600.0 / run_seconds);
        let clock_offset_ms = compute_clock_offset_ms(machine_index as usize, MAX_CLOCK_OFFSET_MS);
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("machine");
        if arguments.is_unshaped {
            command.arg("--listen=127.0.0.1:0");
        } else {
            let ports = FIRST_PORT..FIRST_PORT + arguments.machine_count;
            command
                .args(ports.map(|port| format!("--machines=127.0.0.1:{port}")))
                .args(arguments.network.is_all_public.then_some("--all-public"))
                .arg(format!("--relays={}", arguments.network.relay_count));
        }
        if machine_index == self.shuffle_machines()[DESTROYED_MACHINE_COUNT] {
            command.arg("--recover");
        }
        match &self.ticket {
            Some(ticket) => command.env("LUMEN_JOIN", ticket),
            None => command.env_remove("LUMEN_JOIN"),
        };
        command
            .args([
                format!("--machine-index={machine_index}"),
                format!("--machine-count={}", arguments.machine_count),
                format!("--join-seconds={}", arguments.join_seconds),
                format!("--clock-offset-ms={clock_offset_ms}"),
                format!("--max-clock-offset-seconds={}", MAX_CLOCK_OFFSET_MS / 1000),
                format!("--peer-count={}", arguments.peer_count),
                format!("--replication={}", arguments.replication),
                format!("--seed={}", arguments.seed),
                format!("--start-time={}", self.start_time),
                format!("--load={}@{}", arguments.load_seconds, arguments.write_rate),
                format!("--convergence-seconds={}", arguments.convergence_seconds),
                format!(
                    "--read-rate={}",
                    arguments.write_rate.div_ceil(arguments.machine_count)
                ),
                "--listing-interval-seconds=5".into(),
                format!("--fault-percent={fault_percent}"),
                format!("--churn-percent={churn_percent}"),
                format!("--max-downtime-seconds={}", arguments.load_seconds / 5),
            ])
            .arg("--binary")
            .arg(&arguments.binary)
            .arg("--data-directory")
            .arg(&directory)
            .arg("--history-directory")
            .arg(&directory)
            .stdout(Stdio::null())
            .stderr(log_file)
            .process_group(0);
        self.processes[machine_index as usize] = Some(MachineProcess(command.spawn()?));
        Ok(())
    }

    fn kill_machines(&mut self, indexes: &[u32]) {
        eprintln!("Killing machines {indexes:?}");
        for &index in indexes {
            self.processes[index as usize] = None;
        }
    }

    /// Fails if a machine has exited with an error.
    fn count_running_machines(&mut self) -> anyhow::Result<usize> {
        let mut running_count = 0;
        for (index, process) in self.processes.iter_mut().enumerate() {
            let Some(MachineProcess(child)) = process else {
                continue;
            };
            match child.try_wait()? {
                Some(status) => ensure!(
                    status.success(),
                    "machine {index} ended with {status}; see its log"
                ),
                None => running_count += 1,
            }
        }
        Ok(running_count)
    }
}

fn run_nft_command(script: &str) -> anyhow::Result<()> {
    run_script(&format!("nft '{script}'"))
}
