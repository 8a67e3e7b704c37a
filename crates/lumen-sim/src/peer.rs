//! One data directory and the successive peer processes that run on it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{PeerId, RecordId, Timestamp, VerifiedRecord};
use lumen_net::PeerAddress;
use lumen_peer::ring_recovery::{RecoveryOptions, RecoveryReport};
use lumen_peer::writes::{PeerWriteResult, PeerWriteStatus};
use lumen_peer::{Identity, NetworkChoice, Peer, PeerConfig, PeerError};
use parking_lot::Mutex;

use crate::checker::Observation;
use crate::simulation::format_machine_name;
use crate::{CrashKind, MachineIndex, Process, SimulatedDisk, Simulation};

/// The default timeout of a write in the public interface.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a simulated peer did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The peer refused to start.
    #[error(transparent)]
    Peer(#[from] PeerError),
    /// The process was killed while it started.
    #[error("the process was killed while it started")]
    Killed,
}

/// A backup of a data directory.
pub struct DirectoryBackup {
    /// The peer whose keys the image has.
    pub peer_id: PeerId,
    time: Timestamp,
    disk: SimulatedDisk,
}

impl DirectoryBackup {
    /// Makes the image what a backup becomes if it is copied over the files of `disk`.
    pub(crate) fn add_missing_files(&mut self, disk: &SimulatedDisk) {
        let merged_disk = disk.clone_image();
        self.disk.copy_files_to(&merged_disk);
        self.disk = merged_disk.clone_image();
    }
}

/// A peer across restarts. Clones share it.
#[derive(Clone)]
pub struct SimulatedPeer(Arc<SharedPeer>);

struct SharedPeer {
    simulation: Simulation,
    index: usize,
    machine: MachineIndex,
    state: Mutex<PeerState>,
}

struct PeerState {
    config: PeerConfig,
    disk: SimulatedDisk,
    address: SocketAddr,
    process: Option<Process>,
    peer: Option<Peer>,
    peer_id: Option<PeerId>,
    has_joined: bool,
    ticket_contacts: Vec<PeerAddress>,
}

impl SimulatedPeer {
    pub(crate) fn new(
        simulation: Simulation,
        index: usize,
        machine: MachineIndex,
        config: PeerConfig,
    ) -> Self {
        let state = Mutex::new(PeerState {
            config,
            disk: simulation.create_disk(),
            address: simulation.network().allocate_address(),
            process: None,
            peer: None,
            peer_id: None,
            has_joined: false,
            ticket_contacts: Vec::new(),
        });
        Self(Arc::new(SharedPeer {
            simulation,
            index,
            machine,
            state,
        }))
    }

    /// The index in [`Simulation::get_peers`]. The log names the process `peer-INDEX`.
    pub fn index(&self) -> usize {
        self.0.index
    }

    /// The peer's machine. Its machine ID is `machine-INDEX`.
    pub fn machine(&self) -> MachineIndex {
        self.0.machine
    }

    /// The ID under which the peer last started. Panics before the first start.
    pub fn peer_id(&self) -> PeerId {
        self.get_last_peer_id().expect("the peer has started once")
    }

    /// The ID under which the peer last started, if it ever did.
    pub fn get_last_peer_id(&self) -> Option<PeerId> {
        self.0.state.lock().peer_id
    }

    /// Whether the peer has no process: it is not starting, running or suspended.
    pub fn is_stopped(&self) -> bool {
        self.0
            .state
            .lock()
            .process
            .as_ref()
            .is_none_or(Process::is_killed)
    }

    /// The running peer, for synchronous calls. Panics while it is stopped. Await its methods
    /// through [`SimulatedPeer::call_peer`] if it may be killed or suspended meanwhile.
    pub fn peer(&self) -> Peer {
        self.0
            .state
            .lock()
            .peer
            .clone()
            .expect("the peer is running")
    }

    /// The latest process. Panics before the first start.
    pub fn process(&self) -> Process {
        self.0
            .state
            .lock()
            .process
            .clone()
            .expect("the peer has started once")
    }

    /// The peer's socket address.
    pub fn address(&self) -> SocketAddr {
        self.0.state.lock().address
    }

    /// The contacts of the tickets with which the latest process started.
    pub(crate) fn get_ticket_contacts(&self) -> Vec<PeerAddress> {
        self.0.state.lock().ticket_contacts.clone()
    }

    /// Whether the peer has started on its present disk.
    pub(crate) fn has_joined(&self) -> bool {
        self.0.state.lock().has_joined
    }

    /// The data directory.
    pub fn disk(&self) -> SimulatedDisk {
        self.0.state.lock().disk.clone()
    }

    /// Whether the peer has started and is neither killed nor suspended.
    pub fn is_online(&self) -> bool {
        let state = self.0.state.lock();
        state.peer.is_some() && state.process.as_ref().is_some_and(Process::is_running)
    }

    /// Changes the settings for later starts. `network` applies until a start succeeds; while it is
    /// `Stored`, a peer with an empty disk joins with the ticket of a random online peer.
    pub fn configure(&self, change: impl FnOnce(&mut PeerConfig)) {
        change(&mut self.0.state.lock().config);
    }

    /// Starts a new process, killing any earlier one. Panics if the start fails.
    pub async fn start(&self) -> Peer {
        self.try_start()
            .await
            .unwrap_or_else(|error| panic!("peer-{} cannot start: {error}", self.0.index))
    }

    /// Starts a new process, killing any earlier one.
    pub async fn try_start(&self) -> Result<Peer, StartError> {
        self.kill();
        let SharedPeer {
            simulation,
            index,
            machine,
            state,
        } = &*self.0;
        let mut config = state.lock().config.clone();
        if matches!(config.network, NetworkChoice::Stored) && !state.lock().has_joined {
            config.network = simulation.choose_network();
        }
        state.lock().ticket_contacts = match &config.network {
            NetworkChoice::Join(tickets) => tickets
                .iter()
                .flat_map(|ticket| ticket.contacts.clone())
                .collect(),
            _ => Vec::new(),
        };
        let process = simulation.create_process(&format!("peer-{index}"), *machine);
        state.lock().process = Some(process.clone());
        let result = process.run_task(self.clone().run_startup(config)).await;
        if process.is_killed() {
            return Err(StartError::Killed);
        }
        Ok(result
            .ok_or(StartError::Killed)?
            .inspect_err(|_| self.kill())?)
    }

    async fn run_startup(self, config: PeerConfig) -> Result<Peer, PeerError> {
        let (process, address) = (self.process(), self.0.state.lock().address);
        let environment = process.create_environment(self.disk().mount());
        let identity = Identity::load_or_create(&environment)?;
        let peer_id = identity.peer_key.peer_id();
        tracing::info!(
            ?peer_id,
            position = format_args!("{:08x}", peer_id.position()),
            machine = self.0.machine,
            "starting"
        );
        self.0.state.lock().peer_id = Some(peer_id);
        self.0.simulation.register_peer_id(peer_id, self.0.index);
        let transport = process.bind_transport_at(peer_id, address);
        let peer = Peer::start(config, environment, identity, transport).await?;
        let contact_ids = Vec::from_iter(
            self.get_ticket_contacts()
                .iter()
                .map(|contact| contact.peer_id),
        );
        if !contact_ids.is_empty() {
            (self.0.simulation).record_observation(Observation::TicketUsed {
                peer_id,
                contact_ids,
            });
        }
        self.record_transition(|| {
            let mut state = self.0.state.lock();
            state.peer = Some(peer.clone());
            state.has_joined = true;
            state.config.network = NetworkChoice::Stored;
        });
        self.0
            .simulation
            .record_slice_changes(peer_id, &peer, &process);
        Ok(peer)
    }

    /// Calls `change` and records in the history whether it took the peer online or offline.
    fn record_transition(&self, change: impl FnOnce()) {
        let was_online = self.is_online();
        change();
        self.0
            .simulation
            .record_observation(match (was_online, self.is_online()) {
                (false, true) => Observation::PeerOnline {
                    peer_id: self.peer_id(),
                    machine: format_machine_name(self.0.machine),
                },
                (true, false) => Observation::PeerOffline {
                    peer_id: self.peer_id(),
                },
                _ => return,
            });
    }

    /// Ends the process like SIGKILL: unsynced writes survive. Does nothing to a stopped peer.
    pub fn kill(&self) {
        if !self.is_stopped() {
            self.record_transition(|| self.process().kill());
            let _peer = self.0.state.lock().peer.take();
            self.disk().kill_process();
        }
    }

    /// Ends the process after a clean shutdown.
    pub async fn shut_down(&self) {
        let simulated_peer = self.clone();
        // The task ends its own process, so canceling this call leaves no peer with a closed network.
        self.call_peer(async move |peer| {
            peer.shut_down().await;
            simulated_peer.kill();
        })
        .await;
    }

    /// Kills the peer, or cuts its machine's power, in the disk mutation after the next
    /// `operation_count` ones.
    pub fn schedule_crash(&self, operation_count: u64, kind: CrashKind) {
        let peer = self.clone();
        self.disk()
            .schedule_crash(operation_count, kind, move || match kind {
                CrashKind::ProcessKill => peer.kill(),
                CrashKind::PowerLoss => peer.0.simulation.cut_power(peer.machine()),
            });
    }

    /// See [`Process::suspend`].
    pub fn suspend(&self) {
        self.record_transition(|| self.process().suspend());
    }

    /// See [`Process::resume`].
    pub fn resume(&self) {
        if !self.is_stopped() {
            self.record_transition(|| self.process().resume());
        }
    }

    /// Gives the peer a new socket address, at once if it is running.
    pub fn change_address(&self) {
        tracing::info!(peer = self.0.index, "new address");
        let mut state = self.0.state.lock();
        state.address = self.0.simulation.network().allocate_address();
        if let Some(process) = &state.process {
            process.change_address(state.address);
        }
    }

    /// Whether the peer's machine is not behind NAT.
    pub fn is_public(&self) -> bool {
        self.0.simulation.network().get_host_kind(self.machine()) == crate::HostKind::Public
    }

    /// Kills the peer and gives it `image`, from an earlier [`SimulatedDisk::clone_image`].
    pub fn restore_disk(&self, image: SimulatedDisk) {
        self.kill();
        self.disk().cancel_crash();
        self.0.state.lock().disk = image;
        if let Some(peer_id) = self.get_last_peer_id() {
            self.0
                .simulation
                .record_observation(Observation::DiskLost { peer_id });
        }
    }

    /// Copies the data directory. Panics before the first start.
    pub fn take_image(&self) -> DirectoryBackup {
        DirectoryBackup {
            peer_id: self.peer_id(),
            time: self.0.simulation.get_true_time(),
            disk: self.disk().clone_image(),
        }
    }

    /// Like [`SimulatedPeer::restore_disk`], and records the age of `image` in the history.
    pub fn restore_image(&self, image: DirectoryBackup) {
        self.restore_disk(image.disk);
        (self.0.simulation).record_observation(Observation::DiskRestored {
            peer_id: image.peer_id,
            image_time: image.time,
        });
    }

    /// Kills the peer and gives it an empty disk, so that it starts with new keys.
    pub fn erase_disk(&self) {
        self.restore_disk(self.0.simulation.create_disk());
        self.0.state.lock().has_joined = false;
    }

    /// Starts `call` as a task of the peer, like a client's request. The result is `None` if the
    /// peer is stopped, or is killed before it answers.
    pub fn call_peer<C, F>(
        &self,
        call: C,
    ) -> impl Future<Output = Option<F::Output>> + Send + use<C, F>
    where
        C: FnOnce(Peer) -> F,
        F: Future<Output: Send> + Send + 'static,
    {
        let peer = self.0.state.lock().peer.clone();
        let task = peer.map(|peer| self.process().run_task(call(peer)));
        async { task?.await }
    }

    /// Writes `records` with the default timeout. Panics unless all are saved.
    pub async fn save_records(&self, records: &[VerifiedRecord]) -> Vec<PeerWriteResult> {
        let encoded = records
            .iter()
            .map(|record| record.bytes().clone())
            .collect();
        let results =
            self.call_peer(async move |peer| peer.write_records(encoded, WRITE_TIMEOUT).await);
        let results = results
            .await
            .expect("the peer is running")
            .expect("the write is accepted");
        for result in &results {
            assert_eq!(
                result.status,
                PeerWriteStatus::Saved,
                "record {}",
                result.id
            );
        }
        results
    }

    /// Runs `lumen recover --force`, and panics unless every range has a quorum afterward.
    pub async fn force_recovery(&self) -> RecoveryReport {
        let options = RecoveryOptions {
            is_dry_run: false,
            is_forced: true,
        };
        let recovery = self.call_peer(async move |peer| peer.recover_ring(options).await);
        let report = (recovery.await.expect("the peer runs")).expect("the recovery is forced");
        assert_eq!(report.failures, []);
        report
    }

    /// Whether the running peer's index contains the record.
    pub fn has_record(&self, id: RecordId) -> bool {
        self.peer().store().contains_record(&id.prefix())
    }

    /// Counts the `records` that lie in the running peer's slice but are not in its index.
    pub fn count_missing_records(&self, records: &[VerifiedRecord]) -> usize {
        let slice = self.peer().get_status().slice;
        records
            .iter()
            .filter(|record| slice.contains(record.address()) && !self.has_record(record.id()))
            .count()
    }
}
