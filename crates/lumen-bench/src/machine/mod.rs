//! `lumen-bench machine`: the peers, clients and churn of one machine, and their history.

mod disk_faults;
mod exports;
mod listings;
mod loading;
mod observed_peer;
mod reads;
mod return_profile;
mod schedule;
mod slot;
mod withdrawals;
mod writes;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{OptionFuture, try_join_all};
use lumen::client::Client;
use lumen_core::{PeerId, Timestamp};
use lumen_peer::NetworkChoice;
use lumen_sim::checker::{DiskInspector, Observation};

use self::loading::{ArchiveArguments, Loader};
use self::schedule::FaultSchedule;
use self::withdrawals::WithdrawalIds;
use crate::history::{Entry, History, SyncUsage, Usage};
use crate::network::{
    AddressPlan, MAX_RELAY_COUNT, NetworkArguments, ShapedNetwork, Tunnel, namespace,
};
use crate::plan::{Plan, RecordGenerator, format_machine_name, get_true_time, sleep_until};
use crate::process_usage::MachineTimes;
use crate::summary::write_summary;

/// The file in the founder's history directory that holds the ticket.
pub const TICKET_FILE: &str = "ticket";
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEATS_PER_USAGE_ENTRY: usize = 10;
/// Peers keep running until this fraction of the convergence phase, while slower machines finish.
const SHUTDOWN_FRACTION: f64 = 1.1;

#[derive(clap::Args)]
pub struct MachineArguments {
    /// This machine's index, from 0
    #[arg(long)]
    machine_index: u32,
    /// The network's ticket. Without it, found a network and print its ticket
    #[arg(
        long,
        env = "LUMEN_JOIN",
        hide_env_values = true,
        value_name = "TICKET"
    )]
    join: Option<String>,
    /// The replication parameter of a new network
    #[arg(long, default_value_t = NetworkChoice::DEFAULT_REPLICATION)]
    replication: u8,
    /// The UDP address of every machine, in the order of their indexes. The emulated network's
    /// packets pass between these, and --peer-count must be equal on all
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve_address,
        required_unless_present = "listen")]
    machines: Vec<SocketAddr>,
    /// Let the first COUNT machines forward all packets between machines, which saves the others
    /// CPU time. Give each a core per 10 machines that it serves. It must be equal on all
    #[arg(long = "hubs", value_name = "COUNT")]
    hub_count: Option<NonZeroUsize>,
    /// Emulate no network, and give the first peer this UDP address. The others use the following
    /// ports; port 0 picks free ones
    #[arg(long, value_name = "IP:PORT", conflicts_with_all = ["machines", "relay_count"])]
    listen: Option<SocketAddr>,
    /// The parent of the peers' data directories and logs
    #[arg(long)]
    data_directory: PathBuf,
    /// The directory of the history and summary. To test power loss, put it on another file system:
    /// its fsyncs could hide a missing fsync of a peer
    #[arg(long)]
    history_directory: PathBuf,
    /// The number of peers on this machine
    #[arg(long, default_value_t = 40)]
    peer_count: u16,
    /// The first starts of the peers are spread over this time
    #[arg(long, default_value_t = 0.0)]
    join_seconds: f64,
    /// The reads per second on this machine
    #[arg(long, default_value_t = 1.0)]
    read_rate: f64,
    /// Also request a page of the listing, with this pause between two pages
    #[arg(long)]
    listing_interval_seconds: Option<u64>,
    /// Also export the new records of the load, with this mean pause between two exports
    #[arg(long)]
    export_interval_seconds: Option<u64>,
    /// The percentage of the peers that run `leave` once under load. A new peer replaces each
    #[arg(long, default_value_t = 0.0)]
    leave_percent: f64,
    /// The --upload-limit and --download-limit of one peer in 11
    #[arg(long, value_name = "RATE")]
    rate_limit: Option<String>,
    /// The --disk-quota of another peer in 11, from its first restart under load
    #[arg(long, value_name = "SIZE")]
    disk_quota: Option<String>,
    /// Departures per 100 peers and hour. Three in four return, and a new peer replaces the others
    #[arg(long, default_value_t = 20.0)]
    churn_percent: f64,
    /// Suspensions, old disks, erased stores and flipped bytes per 100 peers and hour
    #[arg(long, default_value_t = 0.0)]
    fault_percent: f64,
    /// The longest absence or suspension of a peer
    #[arg(long, default_value_t = 120.0)]
    max_downtime_seconds: f64,
    /// Run `lumen recover --force` once after the load, on the first peer. Set it on one machine,
    /// and only if others are destroyed
    #[arg(long = "recover")]
    should_recover: bool,
    /// Replaces the clock offset that the seed gives this machine
    #[arg(long, allow_negative_numbers = true)]
    clock_offset_ms: Option<i64>,
    /// The lumen binary
    #[arg(long, default_value_os_t = crate::get_default_binary())]
    binary: PathBuf,
    #[command(flatten, next_help_heading = "Plan, equal on all machines")]
    plan: Plan,
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    schedule: FaultSchedule,
    #[command(flatten)]
    network: NetworkArguments,
}

fn resolve_address(text: &str) -> anyhow::Result<SocketAddr> {
    (text.to_socket_addrs()?.find(SocketAddr::is_ipv4)).context("the host has no IPv4 address")
}

/// The state that the tasks of the command share.
struct Machine {
    arguments: MachineArguments,
    /// `None` with `--listen`.
    network: Option<ShapedNetwork>,
    generator: RecordGenerator,
    withdrawal_ids: WithdrawalIds,
    /// `None` without an archive.
    loader: Option<Loader>,
    history: History,
    /// The number of earlier runs of the command on this history.
    restart_count: usize,
    clock_offset_ms: i64,
    ticket: tokio::sync::SetOnce<String>,
    /// The peers that clients can use, by slot index.
    online_peers: RefCell<BTreeMap<u16, (PeerId, Client)>>,
    /// The writes that are pending or got no response, by record index.
    unresolved_writes: RefCell<BTreeMap<u64, PeerId>>,
    inspector: Arc<tokio::sync::Mutex<DiskInspector>>,
    usage: Cell<Usage>,
    /// The part of `usage` that belongs to the public peers of an emulated network.
    public_usage: Cell<Usage>,
    sync_usage: Cell<SyncUsage>,
}

pub fn run_command(arguments: MachineArguments) -> anyhow::Result<()> {
    ensure!(
        arguments.machine_index < arguments.plan.machine_count,
        "--machine-index must be less than --machine-count"
    );
    ensure!(
        (arguments.listen)
            .is_none_or(|address| address.port().checked_add(arguments.peer_count).is_some()),
        "the port of --listen plus --peer-count exceeds 65535"
    );
    let history_directory = arguments.history_directory.clone();
    std::fs::create_dir_all(&history_directory)?;
    let network = start_network(&arguments)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let is_hub =
        (arguments.hub_count).is_some_and(|it| it.get() > arguments.machine_index as usize);
    let shutdown_time = arguments.plan.get_convergence_time(SHUTDOWN_FRACTION);
    if let Err(error) = runtime.block_on(Machine::open(arguments, network)?.run_plan()) {
        if is_hub {
            eprintln!("This hub only forwards packets from now on: {error:#}");
            runtime.block_on(sleep_until(shutdown_time));
        }
        return Err(error);
    }
    write_summary(&history_directory)
}

/// Starts this machine's part of the emulated network. The relays run on machine 0.
fn start_network(arguments: &MachineArguments) -> anyhow::Result<Option<ShapedNetwork>> {
    if arguments.listen.is_some() {
        return Ok(None);
    }
    let (machine_index, machine_count) =
        (arguments.machine_index as usize, arguments.machines.len());
    ensure!(
        machine_count == arguments.plan.machine_count as usize,
        "--machines has {machine_count} addresses, but --machine-count is {}",
        arguments.plan.machine_count
    );
    namespace::acquire_root()?;
    let port = arguments.machines[machine_index].port();
    let tunnel = Tunnel::new(
        UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("cannot bind port {port} of --machines"))?,
        arguments.machines.clone(),
        arguments.hub_count.map_or(machine_count, usize::from),
        arguments.schedule.list_partitions(&arguments.plan),
    );
    let peer_count = usize::from(arguments.peer_count);
    let plan = AddressPlan::new(machine_index, machine_count, peer_count + MAX_RELAY_COUNT)?;
    let mut network = ShapedNetwork::start(plan, Some(tunnel))?;
    if machine_index == 0 {
        let host_indexes = peer_count..peer_count + usize::from(arguments.network.relay_count);
        network.start_relays(host_indexes, &arguments.binary, &arguments.data_directory)?;
    }
    Ok(Some(network))
}

impl Machine {
    /// Opens the history. After a crash, records that its online peers went offline at its end.
    fn open(arguments: MachineArguments, network: Option<ShapedNetwork>) -> anyhow::Result<Self> {
        let (mut online_ids, mut unresolved_writes) = (BTreeSet::new(), BTreeMap::new());
        let (mut restart_count, mut last_time) = (0, Timestamp::MIN);
        let history = History::open(&arguments.history_directory, |time, entry| {
            last_time = time;
            writes::track_unresolved_write(&mut unresolved_writes, &entry);
            match entry {
                Entry::Started {
                    machine_index,
                    plan,
                } => {
                    ensure!(
                        machine_index == arguments.machine_index && plan == arguments.plan,
                        "--history-directory belongs to machine {machine_index} of {plan:?}"
                    );
                    restart_count += 1;
                }
                Entry::Finished => anyhow::bail!("the run in --history-directory has finished"),
                Entry::Observed(Observation::PeerOnline { peer_id, .. }) => {
                    online_ids.insert(peer_id);
                }
                Entry::Observed(Observation::PeerOffline { peer_id }) => {
                    online_ids.remove(&peer_id);
                }
                _ => {}
            }
            Ok(())
        })?;
        for peer_id in online_ids {
            history.append_entry(
                last_time,
                &Entry::Observed(Observation::PeerOffline { peer_id }),
            )?;
        }
        let stored_ticket = std::fs::read_to_string(arguments.history_directory.join(TICKET_FILE));
        let planned_offset_ms = arguments.plan.draw_clock_offset_ms(arguments.machine_index);
        Ok(Self {
            generator: RecordGenerator::new(&arguments.plan),
            withdrawal_ids: WithdrawalIds::generate(&arguments.plan),
            loader: (arguments.archive.archive_record_count)
                .map(|count| Loader::new(count, &arguments.plan, arguments.peer_count)),
            history,
            restart_count,
            clock_offset_ms: arguments.clock_offset_ms.unwrap_or(planned_offset_ms),
            ticket: tokio::sync::SetOnce::new_with(arguments.join.clone().or(stored_ticket.ok())),
            online_peers: RefCell::default(),
            unresolved_writes: RefCell::new(unresolved_writes),
            inspector: Arc::default(),
            usage: Cell::default(),
            public_usage: Cell::default(),
            sync_usage: Cell::default(),
            network,
            arguments,
        })
    }

    async fn run_plan(&self) -> anyhow::Result<()> {
        let MachineArguments {
            machine_index,
            ref plan,
            peer_count,
            ..
        } = self.arguments;
        self.record_entry(Entry::Started {
            machine_index,
            plan: plan.clone(),
        })?;
        self.record_observation(Observation::ClockSet {
            machine: format_machine_name(machine_index),
            offset_us: self.clock_offset_ms * 1000,
        })?;
        if machine_index == 0 && self.restart_count == 0 {
            for partition in self.arguments.schedule.list_partitions(plan) {
                self.record_entry(Entry::PartitionScheduled(partition))?;
            }
        }
        let slots = try_join_all((0..peer_count).map(|index| slot::run_slot(self, index)));
        let scan = (self.loader.as_ref()).map(|loader| loader.get_expected_records(plan));
        let background_tasks = async {
            tokio::try_join!(
                writes::send_writes(self),
                writes::query_unresolved_writes(self),
                withdrawals::send_withdrawals(self),
                reads::send_reads(self),
                reads::probe_rounds(self),
                listings::request_listings(self),
                exports::run_exports(self),
                self.record_heartbeats(),
                async { OptionFuture::from(scan).await.transpose() },
            )
        };
        let _running_slots = tokio::select! {
            slots = slots => slots?,
            Err(error) = background_tasks => return Err(error),
        };
        self.record_entry(Entry::Finished)?;
        sleep_until(plan.get_convergence_time(SHUTDOWN_FRACTION)).await;
        Ok(())
    }

    async fn record_heartbeats(&self) -> anyhow::Result<()> {
        loop {
            let initial_times = MachineTimes::read_totals()?;
            for _ in 0..HEARTBEATS_PER_USAGE_ENTRY {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
                self.record_entry(Entry::Heartbeat)?;
                self.history.sync_file().await?;
            }
            let times = MachineTimes::read_totals()?.subtract_times(initial_times);
            self.record_entry(Entry::MachineTimes(times))?;
            self.record_entry(Entry::Usage(self.usage.take()))?;
            self.record_entry(Entry::PublicUsage(self.public_usage.take()))?;
            self.record_entry(Entry::SyncUsage(self.sync_usage.take()))?;
        }
    }

    fn record_entry(&self, mut entry: Entry) -> anyhow::Result<()> {
        self.withdrawal_ids.remove_from_entry(&mut entry);
        writes::track_unresolved_write(&mut self.unresolved_writes.borrow_mut(), &entry);
        self.history.append_entry(get_true_time(), &entry)
    }

    fn record_observation(&self, observation: Observation) -> anyhow::Result<()> {
        self.record_entry(Entry::Observed(observation))
    }

    fn create_rng(&self, purpose: &str) -> rand_chacha::ChaCha8Rng {
        let MachineArguments {
            machine_index,
            plan,
            ..
        } = &self.arguments;
        plan.create_rng(&format!("{purpose} {machine_index} {}", self.restart_count))
    }

    /// Returns the online peer at the index that `draw_index` draws below their count.
    fn choose_peer(&self, draw_index: impl FnOnce(usize) -> usize) -> Option<(PeerId, Client)> {
        let peers = self.online_peers.borrow();
        let index = (!peers.is_empty()).then(|| draw_index(peers.len()))?;
        peers.values().nth(index).cloned()
    }
}
