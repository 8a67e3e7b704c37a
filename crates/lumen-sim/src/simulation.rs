//! The machines and peers of one simulation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, ChunkState, PeerId, SecretKey, Timestamp, VerifiedRecord};
use lumen_net::Ticket;
use lumen_peer::{NetworkChoice, Peer, PeerConfig};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::catch_up_tracker::CatchUpTracker;
use crate::checker::{Event, Observation};
use crate::clock::TrueClock;
use crate::{
    MachineIndex, Process, SimulatedClock, SimulatedDisk, SimulatedNetwork, SimulatedPeer,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const JOIN_INTERVAL: Duration = Duration::from_millis(200);
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(600);

/// The name of `machine` in the history, which is also the machine ID of its peers.
pub(crate) fn format_machine_name(machine: MachineIndex) -> String {
    format!("machine-{machine}")
}

/// The handle that [`run_simulation`](crate::run_simulation) passes to a test. Clones share it.
#[derive(Clone)]
pub struct Simulation {
    true_clock: TrueClock,
    network: Arc<SimulatedNetwork>,
    rng: Arc<Mutex<Xoshiro256PlusPlus>>,
    state: Arc<Mutex<SimulationState>>,
    history: Arc<Mutex<Vec<Event>>>,
}

struct SimulationState {
    clocks: BTreeMap<MachineIndex, Arc<SimulatedClock>>,
    peers: Vec<SimulatedPeer>,
    peer_indexes: BTreeMap<PeerId, usize>,
    /// The ring position of each peer ID, with its peer's index.
    positions: BTreeSet<(Address, usize)>,
    replication: u8,
    latest_ticket: Option<Ticket>,
}

impl Simulation {
    pub(crate) fn new(seed: u64, runtimes: Vec<Handle>) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            true_clock: TrueClock::start(),
            network: SimulatedNetwork::start(rng.random(), runtimes),
            rng: Arc::new(Mutex::new(rng)),
            history: Arc::default(),
            state: Arc::new(Mutex::new(SimulationState {
                clocks: BTreeMap::new(),
                peers: Vec::new(),
                peer_indexes: BTreeMap::new(),
                positions: BTreeSet::new(),
                replication: NetworkChoice::DEFAULT_REPLICATION,
                latest_ticket: None,
            })),
        }
    }

    /// Breaks the reference cycles between the simulation and its peers.
    pub(crate) fn remove_peers(&self) {
        let peers = std::mem::take(&mut self.state.lock().peers);
        peers.iter().for_each(|peer| peer.disk().cancel_crash());
    }

    /// Adds `observation` to the history. Starts, stops, slices and lost disks of peers are added
    /// automatically.
    pub fn record_observation(&self, observation: Observation) {
        if !matches!(
            observation,
            Observation::Write { .. }
                | Observation::Read { .. }
                | Observation::Listing { .. }
                | Observation::IndexChanged { .. }
                | Observation::DiskInspected { .. }
        ) {
            tracing::debug!(?observation);
        }
        self.history.lock().push(Event {
            time: self.get_true_time(),
            observation,
        });
    }

    /// Adds every slice of `peer` to the history, however briefly it lasts, and the records with
    /// which each range becomes complete.
    pub(crate) fn record_slice_changes(&self, peer_id: PeerId, peer: &Peer, process: &Process) {
        // Capturing the whole simulation would form a reference cycle through `process`.
        let (history, true_clock) = (self.history.clone(), self.true_clock.clone());
        let started_at = (self.get_true_time()).saturating_sub(process.started_at.elapsed());
        let mut catch_ups = CatchUpTracker::new(peer_id, peer, started_at);
        let mut slices = peer.watch_slice();
        slices.mark_changed();
        process.set_poll_hook(move || {
            let slice = slices.borrow_and_update();
            if slice.has_changed() {
                let (slice, time) = (slice.clone(), true_clock.get_time());
                let mut observations = catch_ups.observe_slice(&slice, time);
                observations.push(Observation::SliceChanged { peer_id, slice });
                tracing::debug!(observation = ?observations[observations.len() - 1]);
                let create_event = |observation| Event { time, observation };
                history
                    .lock()
                    .extend(observations.into_iter().map(create_event));
            }
        });
    }

    /// Whether any observation so far satisfies `predicate`.
    pub(crate) fn has_observation(&self, predicate: impl Fn(&Observation) -> bool) -> bool {
        (self.history.lock().iter()).any(|event| predicate(&event.observation))
    }

    /// The values that `select` returns for the observations so far.
    pub(crate) fn collect_observations<T>(
        &self,
        select: impl Fn(&Observation) -> Option<T>,
    ) -> Vec<T> {
        Vec::from_iter((self.history.lock().iter()).filter_map(|event| select(&event.observation)))
    }

    /// Returns and clears the history.
    pub fn take_history(&self) -> Vec<Event> {
        if self.state.lock().replication == NetworkChoice::DEFAULT_REPLICATION {
            self.record_observation(Observation::DefaultReplicationUsed);
        }
        std::mem::take(&mut self.history.lock())
    }

    /// The network, for partitions, packet faults and link profiles.
    pub fn network(&self) -> &SimulatedNetwork {
        &self.network
    }

    /// The virtual time since the start, on the monotonic clock.
    pub fn get_elapsed_time(&self) -> Duration {
        self.true_clock.start.elapsed()
    }

    /// The time on a clock without offset.
    pub fn get_true_time(&self) -> Timestamp {
        self.true_clock.get_time()
    }

    /// Lets `duration` pass while every machine is off or suspended: true time and the wall clocks
    /// advance, and the monotonic clock does not. The peers that were online then resume.
    pub fn skip_time(&self, duration: Duration) {
        tracing::info!(?duration, "time skipped");
        let peers = self.get_online_peers();
        peers.iter().for_each(SimulatedPeer::suspend);
        self.true_clock.skip_time(duration);
        peers.iter().for_each(SimulatedPeer::resume);
    }

    /// Calls `draw` with the simulation's seeded RNG.
    pub fn with_rng<T>(&self, draw: impl FnOnce(&mut Xoshiro256PlusPlus) -> T) -> T {
        draw(&mut self.rng.lock())
    }

    /// The wall clock that all processes on `machine` share.
    pub fn get_clock(&self, machine: MachineIndex) -> Arc<SimulatedClock> {
        let clocks = &mut self.state.lock().clocks;
        clocks
            .entry(machine)
            .or_insert_with(|| Arc::new(SimulatedClock::new(self.true_clock.clone())))
            .clone()
    }

    /// Returns a machine on which nothing has run yet.
    pub fn allocate_machine(&self) -> MachineIndex {
        let machine = self
            .state
            .lock()
            .clocks
            .last_key_value()
            .map_or(0, |(last, _)| last + 1);
        self.get_clock(machine);
        machine
    }

    /// Creates an empty disk.
    pub fn create_disk(&self) -> SimulatedDisk {
        SimulatedDisk::new(self.with_rng(|rng| rng.random()))
    }

    /// Creates a process without a peer. `name` appears in the log.
    pub fn create_process(&self, name: &str, machine: MachineIndex) -> Process {
        let clock = self.get_clock(machine);
        self.with_rng(|rng| Process::new(name, machine, self.network.clone(), clock, rng))
    }

    /// Creates a random signing key.
    pub fn create_key(&self) -> SecretKey {
        SecretKey::from_bytes(self.with_rng(|rng| rng.random()))
    }

    /// Signs `record_count` records with random payloads of `payload_bytes` and the true time.
    pub fn create_records(&self, record_count: usize, payload_bytes: usize) -> Vec<VerifiedRecord> {
        let (key, mut payload) = (self.create_key(), vec![0; payload_bytes]);
        let sign_record = |_| {
            self.with_rng(|rng| rng.fill_bytes(&mut payload));
            VerifiedRecord::sign(&key, self.get_true_time(), &payload)
                .expect("payload_bytes is within the limit")
        };
        (0..record_count).map(sign_record).collect()
    }

    /// Sets the replication parameter with which the first peer founds the network.
    pub fn set_replication(&self, replication: u8) {
        self.state.lock().replication = replication;
    }

    /// Creates a stopped peer with an empty disk on `machine`.
    pub fn create_peer(&self, machine: MachineIndex) -> SimulatedPeer {
        self.get_clock(machine);
        let config = PeerConfig::new(NetworkChoice::Stored, &format_machine_name(machine));
        let index = self.state.lock().peers.len();
        let peer = SimulatedPeer::new(self.clone(), index, machine, config);
        self.state.lock().peers.push(peer.clone());
        peer
    }

    /// Creates and starts a peer on `machine`. The first peer founds the network.
    pub async fn add_peer(&self, machine: MachineIndex) -> SimulatedPeer {
        let peer = self.create_peer(machine);
        peer.start().await;
        peer
    }

    /// Starts `peer_count` peers, each on a new machine, and waits until all peers are complete.
    pub async fn add_peers(&self, peer_count: usize) -> Vec<SimulatedPeer> {
        self.add_configured_peers(peer_count, |_| {}).await
    }

    /// Like [`Simulation::add_peers`], applying `configure` to each peer's settings.
    pub async fn add_configured_peers(
        &self,
        peer_count: usize,
        configure: impl Fn(&mut PeerConfig),
    ) -> Vec<SimulatedPeer> {
        let mut peers = Vec::new();
        for _ in 0..peer_count {
            let peer = self.create_peer(self.allocate_machine());
            peer.configure(&configure);
            peer.start().await;
            peers.push(peer);
            sleep(JOIN_INTERVAL).await;
        }
        self.wait_until_complete().await;
        peers
    }

    /// Every peer ever created, by index.
    pub fn get_peers(&self) -> Vec<SimulatedPeer> {
        self.state.lock().peers.clone()
    }

    /// The peers that have started and are neither killed nor suspended.
    pub fn get_online_peers(&self) -> Vec<SimulatedPeer> {
        self.state
            .lock()
            .peers
            .iter()
            .filter(|peer| peer.is_online())
            .cloned()
            .collect()
    }

    /// The peer that last started as `peer_id`.
    pub fn find_peer(&self, peer_id: PeerId) -> Option<SimulatedPeer> {
        let state = self.state.lock();
        let peer = &state.peers[*state.peer_indexes.get(&peer_id)?];
        (peer.get_last_peer_id() == Some(peer_id)).then(|| peer.clone())
    }

    pub(crate) fn register_peer_id(&self, peer_id: PeerId, peer_index: usize) {
        let mut state = self.state.lock();
        state.peer_indexes.insert(peer_id, peer_index);
        state.positions.insert((peer_id.position(), peer_index));
    }

    /// Every peer that ever started, once per ID, beginning with the likely holders of `address`.
    pub(crate) fn iter_predecessors(
        &self,
        address: Address,
    ) -> impl Iterator<Item = SimulatedPeer> {
        let (mut cursor, position_count) =
            ((address, usize::MAX), self.state.lock().positions.len());
        (0..position_count).filter_map(move |_| {
            let SimulationState {
                positions, peers, ..
            } = &*self.state.lock();
            cursor = *positions.range(..cursor).next_back().or(positions.last())?;
            Some(peers[cursor.1].clone())
        })
    }

    /// The peers on `machine`, online or not.
    pub fn get_machine_peers(&self, machine: MachineIndex) -> Vec<SimulatedPeer> {
        self.state
            .lock()
            .peers
            .iter()
            .filter(|peer| peer.machine() == machine)
            .cloned()
            .collect()
    }

    /// Kills every peer on `machine`, and drops or tears their unsynced writes.
    pub fn cut_power(&self, machine: MachineIndex) {
        tracing::info!(machine, "power loss");
        for peer in self.get_machine_peers(machine) {
            peer.kill();
            peer.disk().lose_power();
        }
    }

    /// Polls `condition` every 100 ms and returns the time until it held, or `None` after `timeout`.
    pub async fn try_wait_until(
        &self,
        timeout: Duration,
        mut condition: impl FnMut() -> bool,
    ) -> Option<Duration> {
        let start = Instant::now();
        while !condition() {
            if start.elapsed() >= timeout {
                return None;
            }
            sleep(POLL_INTERVAL).await;
        }
        Some(start.elapsed())
    }

    /// Like [`Simulation::try_wait_until`], but panics with `description` after `timeout`.
    pub async fn wait_until(
        &self,
        description: &str,
        timeout: Duration,
        condition: impl FnMut() -> bool,
    ) -> Duration {
        self.try_wait_until(timeout, condition)
            .await
            .unwrap_or_else(|| panic!("timed out after {timeout:?} waiting until {description}"))
    }

    /// Waits up to 10 minutes until every chunk of every online peer is complete.
    pub async fn wait_until_complete(&self) -> Duration {
        self.wait_until("every online peer is complete", COMPLETION_TIMEOUT, || {
            let is_complete =
                |peer: &SimulatedPeer| peer.peer().get_status().state == ChunkState::Complete;
            self.get_online_peers().iter().rev().all(is_complete)
        })
        .await
    }

    /// The ticket of a random online peer, else the latest ticket, else a new network.
    pub(crate) fn choose_network(&self) -> NetworkChoice {
        let state = &mut *self.state.lock();
        let (head, tail) = state
            .peers
            .split_at(self.with_rng(|rng| rng.random_range(0..state.peers.len())));
        if let Some(inviter) = tail.iter().chain(head).find(|peer| peer.is_online()) {
            let ticket = state.latest_ticket.insert(inviter.peer().create_ticket());
            let contact_ids: Vec<_> = ticket
                .contacts
                .iter()
                .map(|contact| contact.peer_id)
                .collect();
            tracing::info!(?contact_ids, "ticket");
        }
        match &state.latest_ticket {
            Some(ticket) => NetworkChoice::Join(vec![ticket.clone()]),
            None => NetworkChoice::New {
                replication: state.replication,
            },
        }
    }
}
