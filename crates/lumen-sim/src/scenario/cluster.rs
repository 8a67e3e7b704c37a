//! The state of a running scenario, and the recorded actions from which faults are composed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use lumen_peer::repair::LeaveProgress;
use lumen_store::StoreOptions;
use rand::RngExt;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Scenario;
use super::contacts::{ContactGraph, sample_contacts_periodically};
use super::observer::Observer;
use super::workload::ClientState;
use crate::checker::Observation;
use crate::executor::DEFAULT_DISK_LATENCY;
use crate::simulation::format_machine_name;
use crate::{
    Direction, DirectoryBackup, HostKind, LinkProfile, MachineIndex, PacketFaults, SimulatedPeer,
    Simulation, StartError,
};

/// Lets compaction start, and the observer see the deletions, before a departed peer exits.
const EXIT_DELAY: Duration = Duration::from_secs(3);

pub(super) struct Cluster<'a> {
    pub simulation: &'a Simulation,
    pub scenario: &'a Scenario,
    pub observer: Observer<'a>,
    pub client_state: RefCell<ClientState>,
    pub contact_graph: RefCell<ContactGraph>,
    /// The machines whose peers stopped before the archive was written.
    pub stale_machines: RefCell<Vec<MachineIndex>>,
    /// The founder with its image from before its first neighbor.
    pub founder_image: RefCell<Option<(SimulatedPeer, DirectoryBackup)>>,
    /// The peer at which `lumen recover` runs. Churn does not stop it.
    pub recovering_peer_index: Cell<Option<usize>>,
    pub is_partitioned: Cell<bool>,
    /// Whether the machines have too little capacity for the load.
    pub is_saturated: bool,
    /// The indexes of the peers with a slow link or a rate limit, with their normal link.
    slow_links: RefCell<BTreeMap<usize, LinkProfile>>,
    /// The indexes of the peers that never start again.
    retired_peers: RefCell<BTreeSet<usize>>,
    /// The indexes of the peers whose disks are full, failing or slow.
    impaired_peers: RefCell<BTreeSet<usize>>,
}

impl<'a> Cluster<'a> {
    pub fn new(simulation: &'a Simulation, scenario: &'a Scenario) -> Self {
        Self {
            simulation,
            scenario,
            observer: Observer::new(simulation, scenario.peer_count),
            client_state: RefCell::new(ClientState::new(simulation)),
            contact_graph: RefCell::default(),
            stale_machines: RefCell::default(),
            founder_image: RefCell::default(),
            recovering_peer_index: Cell::default(),
            is_partitioned: Cell::default(),
            is_saturated: false,
            slow_links: RefCell::default(),
            retired_peers: RefCell::default(),
            impaired_peers: RefCell::default(),
        }
    }

    /// Samples indexes and contacts until `phases` has ended.
    pub async fn run_observed<T>(&self, phases: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            output = phases => output,
            () = self.observer.sample_periodically() => unreachable!("sampling does not end"),
            () = sample_contacts_periodically(self) => unreachable!("sampling does not end"),
        }
    }

    pub fn draw_number<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.simulation.with_rng(|rng| rng.random_range(range))
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.simulation.with_rng(|rng| rng.random_bool(probability))
    }

    pub fn choose_item<T: Clone>(&self, items: &[T]) -> Option<T> {
        self.simulation.with_rng(|rng| items.choose(rng).cloned())
    }

    /// Returns up to `item_count` random items.
    pub fn choose_items<T>(&self, mut items: Vec<T>, item_count: usize) -> Vec<T> {
        self.simulation.with_rng(|rng| items.shuffle(rng));
        items.truncate(item_count);
        items
    }

    /// Returns a random online peer, waiting while there is none.
    pub async fn choose_online_peer(&self) -> SimulatedPeer {
        loop {
            if let Some(peer) = self.choose_item(&self.simulation.get_online_peers()) {
                return peer;
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Sleeps for a log-uniform time, so that every order of magnitude in `seconds` occurs.
    pub async fn sleep_randomly(&self, seconds: Range<f64>) {
        sleep(Duration::from_secs_f64(
            self.draw_number(seconds.start.ln()..seconds.end.ln()).exp(),
        ))
        .await;
    }

    /// Runs `worker_count` endless loops, each of which applies `action` to one random peer at a time.
    pub async fn repeat_on_random_peers(
        &self,
        worker_count: usize,
        action: impl AsyncFn(SimulatedPeer),
    ) {
        let run_worker = async |_| {
            loop {
                self.sleep_randomly(2.0..40.0).await;
                action(self.choose_online_peer().await).await;
            }
        };
        let _: Vec<()> = join_all((0..worker_count).map(run_worker)).await;
    }

    /// The machines that have a peer that is not retired.
    pub fn get_machines(&self) -> Vec<MachineIndex> {
        let peers = self
            .simulation
            .get_peers()
            .into_iter()
            .filter(|peer| !self.is_retired(peer));
        Vec::from_iter(peers.map(|peer| peer.machine()).collect::<BTreeSet<_>>())
    }

    pub fn get_online_machines(&self) -> Vec<MachineIndex> {
        let peers = self.simulation.get_online_peers();
        Vec::from_iter(BTreeSet::from_iter(
            peers.iter().map(SimulatedPeer::machine),
        ))
    }

    /// Creates a machine with a home link and a round trip of 10 to 150 ms to others.
    pub fn create_machine(&self) -> MachineIndex {
        let machine = self.simulation.allocate_machine();
        let latency = Duration::from_micros(self.draw_number(2_500..37_500));
        self.simulation.network().set_link_profile(
            machine,
            LinkProfile {
                latency,
                ..LinkProfile::HOME
            },
        );
        self.assign_host_kind(machine);
        machine
    }

    /// Gives `machine` a kind of a home network. The founder's machine is public.
    pub fn assign_host_kind(&self, machine: MachineIndex) {
        if machine > 0 && !self.scenario.is_all_public {
            let kind = HostKind::from_index(machine + self.scenario.seed as usize % 1000);
            self.set_host_kind(machine, kind);
        }
    }

    pub fn set_host_kind(&self, machine: MachineIndex, kind: HostKind) {
        self.simulation.network().set_host_kind(machine, kind);
        self.simulation.record_observation(Observation::NatChanged {
            machine: format_machine_name(machine),
            is_behind_nat: kind != HostKind::Public,
        });
    }

    pub fn create_peer(&self, machine: MachineIndex) -> SimulatedPeer {
        let peer = self.simulation.create_peer(machine);
        peer.configure(|config| {
            config.is_push_enabled = self.scenario.is_push_enabled;
            config.store.log_file_bytes = self.scenario.log_file_bytes;
        });
        peer
    }

    pub async fn add_peer(&self, machine: MachineIndex) {
        self.start_peer(&self.create_peer(machine)).await;
    }

    /// Starts `peer` unless it has a process or is retired.
    pub async fn start_peer(&self, peer: &SimulatedPeer) {
        if !peer.is_stopped() || self.is_retired(peer) {
            return;
        }
        let was_impaired = self.is_disk_impaired(peer);
        if let (Err(StartError::Peer(error)), false) = (peer.try_start().await, was_impaired) {
            let message = format!("peer-{} cannot start: {error}", peer.index());
            self.simulation
                .record_observation(Observation::PeerFailed { message });
        }
        // An erased peer has a new ID but keeps its lowered quota.
        if self.is_disk_impaired(peer) {
            let mut quota_bytes = 0;
            peer.configure(|config| quota_bytes = config.store.quota_bytes);
            match quota_bytes < StoreOptions::default().quota_bytes {
                true => self.mark_space_limited(peer),
                false => self.mark_disk_impaired(peer),
            }
        }
        if self.slow_links.borrow().contains_key(&peer.index()) {
            self.record_link_state(peer, true);
        }
    }

    /// Starts each of `peers` after its own random delay in `seconds`.
    pub async fn start_peers(&self, peers: &[SimulatedPeer], seconds: Range<f64>) {
        join_all(peers.iter().map(async |peer| {
            self.sleep_randomly(seconds.clone()).await;
            self.start_peer(peer).await;
        }))
        .await;
    }

    /// Like `lumen leave`, ends the process once everything is handed off. Returns whether it did.
    pub async fn leave_network(&self, peer: &SimulatedPeer, timeout: Duration) -> bool {
        let (started_at, simulated_peer) = (self.simulation.get_true_time(), peer.clone());
        let (sender, receiver) = oneshot::channel();
        // The peer's own task ends the process, also if this call is canceled.
        let departure = peer.call_peer(async move |peer| {
            tracing::info!("leaving");
            if peer.leave_network(timeout).await == LeaveProgress::default() {
                let _ = sender.send(());
                sleep(EXIT_DELAY).await;
                simulated_peer.shut_down().await;
            }
        });
        let has_left = receiver.await.is_ok();
        if has_left {
            self.observer.inspect_departure(peer, started_at);
        }
        departure.await;
        has_left
    }

    /// Restores `image` unless another fault has erased or destroyed the disk since it was taken.
    pub fn restore_image(&self, peer: &SimulatedPeer, image: DirectoryBackup) {
        if peer.peer_id() == image.peer_id && peer.has_joined() && !self.is_retired(peer) {
            peer.restore_image(image);
        }
    }

    /// Gives a stopped peer a download limit, both limits, or a link with `bytes_per_second`.
    pub fn limit_link(&self, peer: &SimulatedPeer, bytes_per_second: u64) {
        let (network, rate) = (self.simulation.network(), Some(bytes_per_second));
        let profile = network.get_link_profile(peer.machine());
        let mut affected_peers = vec![peer.clone()];
        let kind = self.draw_number(0..4);
        tracing::info!(peer = peer.index(), bytes_per_second, kind, "slow link");
        if kind == 0 {
            affected_peers = self.simulation.get_machine_peers(peer.machine());
            let slow_profile = LinkProfile {
                upload_bytes_per_second: rate,
                download_bytes_per_second: rate,
                ..profile
            };
            network.set_link_profile(peer.machine(), slow_profile);
        } else {
            peer.configure(|config| {
                config.limits.download_bytes_per_second = rate;
                config.limits.upload_bytes_per_second = rate.filter(|_| kind == 1);
            });
        }
        for peer in affected_peers {
            (self.slow_links.borrow_mut().entry(peer.index())).or_insert(profile);
            self.record_link_state(&peer, true);
        }
    }

    fn record_link_state(&self, peer: &SimulatedPeer, is_impaired: bool) {
        if let Some(peer_id) = peer.get_last_peer_id() {
            (self.simulation).record_observation(Observation::LinkImpaired {
                peer_id,
                is_impaired,
            });
        }
    }

    /// Kills a peer with a slow link, because only a start applies the new rates.
    fn repair_link(&self, peer: &SimulatedPeer) {
        if let Some(profile) = self.slow_links.borrow_mut().remove(&peer.index()) {
            peer.kill();
            peer.configure(|config| config.limits = Default::default());
            (self.simulation.network()).set_link_profile(peer.machine(), profile);
            self.record_link_state(peer, false);
        }
    }

    pub fn retire_peer(&self, peer: &SimulatedPeer) {
        peer.kill();
        self.retired_peers.borrow_mut().insert(peer.index());
    }

    fn is_retired(&self, peer: &SimulatedPeer) -> bool {
        self.retired_peers.borrow().contains(&peer.index())
    }

    /// Destroys `machine` with its disks. Returns as many stopped peers on a new machine.
    pub fn replace_machine(&self, machine: MachineIndex) -> Vec<SimulatedPeer> {
        let new_machine = self.create_machine();
        let replace_peer = |peer: &SimulatedPeer| {
            peer.erase_disk();
            self.retire_peer(peer);
            self.create_peer(new_machine)
        };
        self.simulation
            .get_machine_peers(machine)
            .iter()
            .map(replace_peer)
            .collect()
    }

    pub fn partition_machines(&self, machines: &[MachineIndex], direction: Direction) {
        self.is_partitioned.set(true);
        let names = machines.iter().copied().map(format_machine_name).collect();
        self.simulation
            .record_observation(Observation::Partitioned { machines: names });
        self.simulation
            .network()
            .partition_machines(machines.iter().copied(), direction);
    }

    pub fn heal_partitions(&self) {
        self.is_partitioned.set(false);
        self.simulation.network().heal_partitions();
        self.simulation.record_observation(Observation::Healed);
    }

    pub fn set_clock_offset(&self, machine: MachineIndex, offset_us: i64) {
        self.simulation.record_observation(Observation::ClockSet {
            machine: format_machine_name(machine),
            offset_us,
        });
        self.simulation.get_clock(machine).set_offset_us(offset_us);
    }

    /// Kills `peer` if its quota changes, because only a start applies it.
    pub fn set_quota(&self, peer: &SimulatedPeer, quota_bytes: u64) {
        let mut old_quota_bytes = quota_bytes;
        peer.configure(|config| {
            std::mem::swap(&mut config.store.quota_bytes, &mut old_quota_bytes)
        });
        if old_quota_bytes != quota_bytes {
            tracing::info!(peer = peer.index(), quota_bytes, "new quota");
            peer.kill();
        }
    }

    pub fn is_disk_impaired(&self, peer: &SimulatedPeer) -> bool {
        self.impaired_peers.borrow().contains(&peer.index())
    }

    pub fn mark_disk_impaired(&self, peer: &SimulatedPeer) {
        self.impaired_peers.borrow_mut().insert(peer.index());
        self.simulation
            .record_observation(Observation::DiskImpaired {
                peer_id: peer.peer_id(),
                is_impaired: true,
            });
    }

    /// Like [`Self::mark_disk_impaired`], for a low quota or capacity.
    pub fn mark_space_limited(&self, peer: &SimulatedPeer) {
        self.mark_disk_impaired(peer);
        let peer_id = peer.peer_id();
        (self.simulation).record_observation(Observation::SpaceLimited { peer_id });
    }

    pub fn repair_disk(&self, peer: &SimulatedPeer) {
        if self.impaired_peers.borrow_mut().remove(&peer.index()) {
            self.set_quota(peer, StoreOptions::default().quota_bytes);
            peer.disk().set_capacity(None);
            peer.disk().fail_syncs(0, 0);
            peer.process().set_disk_latency(DEFAULT_DISK_LATENCY);
            self.simulation
                .record_observation(Observation::DiskImpaired {
                    peer_id: peer.peer_id(),
                    is_impaired: false,
                });
        }
    }

    /// Starts the deadline of A3, after which A2 holds.
    pub fn record_end_of_faults(&self) {
        (self.simulation).record_observation(Observation::FaultsEnded {
            is_saturated: self.is_saturated,
        });
    }

    /// Whether every machine is online with its own disk, other than those of peers that have left.
    pub fn have_all_machines_returned(&self) -> bool {
        let lost_ids = self
            .simulation
            .collect_observations(|observation| match observation {
                Observation::DiskLost { peer_id } | Observation::DiskDamaged { peer_id } => {
                    Some(*peer_id)
                }
                _ => None,
            });
        let departed_ids = self
            .simulation
            .collect_observations(|observation| match observation {
                Observation::Left { peer_id, .. } => Some(*peer_id),
                _ => None,
            });
        let peers = self.simulation.get_peers();
        let offline_ids = (peers.iter().filter(|peer| !peer.is_online()))
            .filter_map(SimulatedPeer::get_last_peer_id);
        offline_ids
            .chain(lost_ids)
            .all(|peer_id| departed_ids.contains(&peer_id))
    }

    /// Ends every fault and starts every peer that is not retired. Clocks stay wrong.
    pub async fn remove_faults(&self) {
        self.heal_partitions();
        self.simulation
            .network()
            .set_packet_faults(PacketFaults::default());
        let peers = self.simulation.get_peers();
        for peer in &peers {
            peer.disk().cancel_crash();
            self.repair_disk(peer);
            self.repair_link(peer);
            peer.resume();
        }
        join_all(peers.iter().map(|peer| self.start_peer(peer))).await;
    }
}
