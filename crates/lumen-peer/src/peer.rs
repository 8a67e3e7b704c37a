//! The public handle of a running peer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{ChunkState, PeerId, Record, RecordId, RingMap, Slice, Timestamp};
use lumen_net::{Network, Ticket, Transport};
use lumen_store::{FileSystem, ScrubReport, StateFiles, Store, StoreError, StoreOptions};
use tokio::sync::watch;

use crate::disk_monitor::DiskMonitor;
use crate::error::PeerError;
use crate::identity::NetworkParameters;
use crate::ingest::Ingest;
use crate::membership::{Membership, MembershipConfig, PeerRecord, try_write_contacts};
use crate::network_binding::bind_to_network;
use crate::reads::{self, CoverageRange, FoundRecord, ListQuery, ListingPage, ReadError};
use crate::reconfiguration::Reconfiguration;
use crate::repair::{LeaveProgress, Repair};
use crate::replication::{self, Replication, SyncError, SyncReport};
use crate::ring_recovery::{
    PartitionSuspected, RecoveryOptions, RecoveryProgress, RecoveryReport, RingRecovery,
};
use crate::server::{self, Server};
use crate::services::Services;
use crate::slice::{self, PersistedState, SliceManager};
use crate::voting::{self, MissingQuorum, Voting};
use crate::writes::{self, PeerWriteResult, WriteError};
use crate::{
    Environment, Identity, NetworkChoice, PeerConfig, PeerStatus, status, store_maintenance,
};

/// A running peer. Clones share it. Its tasks end when its executor stops.
#[derive(Clone)]
pub struct Peer {
    services: Arc<Services>,
    slice: Arc<SliceManager>,
    ingest: Arc<Ingest>,
    replication: Arc<Replication>,
    reconfiguration: Arc<Reconfiguration>,
    ring_recovery: Arc<RingRecovery>,
    repair: Arc<Repair>,
    writes: Arc<writes::Writes>,
    reads: Arc<reads::Reads>,
}

/// Blocks. Also returns whether a release up to 0.2.0 has written the store, and whether it had a log.
fn open_store(
    file_system: Arc<dyn FileSystem>,
    options: StoreOptions,
) -> Result<(Store, bool, bool), StoreError> {
    let files = StateFiles::new(file_system.clone());
    let is_upgrade = PersistedState::is_from_earlier_release(&files)?;
    // Once the store has created a log, no start could tell that the earlier one is lost.
    let has_log = Store::has_log_file(file_system.clone())?;
    if !has_log {
        voting::remove_ledger(&files)?;
    }
    let store = match is_upgrade {
        true => Store::open_from_earlier_release(file_system, options),
        false => Store::open(file_system, options),
    };
    store.map(|store| (store, is_upgrade, has_log))
}

impl Peer {
    /// Opens the store while dialling the remembered peers, then starts every background task.
    /// `transport` must authenticate as `identity.peer_key`.
    pub async fn start(
        config: PeerConfig,
        environment: Arc<Environment>,
        identity: Identity,
        transport: Arc<dyn Transport>,
    ) -> Result<Self, PeerError> {
        if !(1..=PeerConfig::MAX_MACHINE_ID_BYTES).contains(&config.machine_id.len()) {
            return Err(PeerError::InvalidMachineId(config.machine_id.len()));
        }
        let (executor, called_at) = (environment.executor.clone(), tokio::time::Instant::now());
        let (parameters, is_first_start) = {
            let (environment, choice) = (environment.clone(), config.network.clone());
            let options = config.store.clone();
            let load_parameters = move || {
                let (parameters, is_first_start) =
                    NetworkParameters::load_or_create(&environment, &choice)?;
                let file_system = &environment.file_system;
                bind_to_network(file_system, parameters.secret, is_first_start, || {
                    Ok(open_store(file_system.clone(), options)?.0)
                })?;
                Ok::<_, PeerError>((parameters, is_first_start))
            };
            executor.run_disk_job(load_parameters).await?
        };
        let is_new_network_requested = matches!(config.network, NetworkChoice::New { .. });
        let is_founder = is_first_start && is_new_network_requested;
        let opening_store = {
            let (file_system, options) = (environment.file_system.clone(), config.store.clone());
            executor.run_disk_job(move || open_store(file_system, options))
        };
        let network = Network::start(
            transport,
            executor.clone(),
            parameters.secret,
            config.limits.clone(),
        );
        if config.is_paused {
            network.set_paused(true);
        }
        let persisted = PersistedState::load(&environment, identity.peer_key.peer_id()).await?;
        let stored_ledger = voting::read_ledger(&environment).await?;
        let recovery_times = voting::read_recovery_times(&environment).await;
        let is_sole_voter = (stored_ledger.as_ref()).is_some_and(|ledger| ledger.is_sole_voter());
        let membership_config = MembershipConfig {
            peer_key: identity.peer_key.clone(),
            machine_id: config.machine_id.clone(),
            secret: parameters.secret,
            replication: parameters.replication,
            is_founder,
            may_form_ring_without_member: is_new_network_requested,
            is_sole_recorded_holder: is_sole_voter || persisted.is_lone_founder,
            tickets: match &config.network {
                NetworkChoice::Join(tickets) => tickets.clone(),
                _ => Vec::new(),
            },
        };
        let membership =
            Membership::start(membership_config, environment.clone(), network.clone()).await?;
        // With an empty slice, this peer would count as no holder while its store opens.
        let stored_range = persisted.get_range(identity.peer_key.peer_id());
        membership.advertise_slice(Slice::with_state(stored_range, ChunkState::Syncing), 0);
        membership.advertise_target_range(stored_range);
        let write_parameters = {
            let (environment, executor) = (environment.clone(), executor.clone());
            move || {
                let environment = environment.clone();
                executor.run_disk_job(move || parameters.write_file(&environment))
            }
        };
        if is_first_start && !is_founder {
            // With parameters but no contacts file, the next start would need the ticket again.
            try_write_contacts(&membership).await?;
            write_parameters().await?;
        }
        let (store, is_upgrade, has_log) = opening_store.await?;
        let store = Arc::new(store);
        let voting = Voting::load(
            environment.clone(),
            network.clone(),
            membership.clone(),
            store.clone(),
            stored_ledger.filter(|_| has_log),
            recovery_times,
        );
        // Nobody else can have a record of a founder that ran a release without voters, and met no peer.
        let is_founding_voters = persisted.is_lone_founder
            && persisted.last_holders != RingMap::default()
            && voting.get_ledger().histories().iter().next().is_none()
            && !membership.has_had_contact();
        if is_founder || is_founding_voters {
            voting.found_network().await?;
        }
        let services = Arc::new(Services {
            config,
            environment,
            identity,
            store,
            disk: Arc::new(DiskMonitor::new(network.load().clone())),
            network,
            membership,
            voting,
            started_at: tokio::time::Instant::now(),
            opening_duration: called_at.elapsed(),
        });
        let slice = Arc::new(SliceManager::new(services.clone(), persisted));
        // Otherwise each start would rebuild the index.
        if is_upgrade && let Err(error) = slice.persist_state().await {
            tracing::warn!(%error, "the converted slice state was not stored");
        }
        if is_founder {
            // The parameters are stored last, so that the next start repeats an interrupted founding.
            slice.found_network().await?;
            write_parameters().await?;
        }
        if let Err(error) = services.voting.persist_replay_damage().await {
            tracing::warn!(%error, "the damage that the start has found was not stored");
        }
        let ingest = Arc::new(Ingest::new(services.clone(), slice.clone()));
        let reads = Arc::new(reads::Reads::new(
            services.clone(),
            slice.clone(),
            ingest.clone(),
        ));
        let replication = Arc::new(Replication::new(
            services.clone(),
            slice.clone(),
            ingest.clone(),
        ));
        let reconfiguration =
            Reconfiguration::start(services.clone(), slice.clone(), replication.clone());
        let repair = Repair::start(services.clone(), slice.clone(), replication.clone());
        let writes = Arc::new(writes::Writes::new(
            services.clone(),
            slice.clone(),
            ingest.clone(),
            repair.clone(),
        ));
        services.voting.start_tasks(services.disk.clone());
        slice::start_tasks(&slice);
        replication::start_tasks(&replication);
        writes::start_tasks(&writes);
        executor.spawn_detached(reads::record_epoch_starts(reads.clone()));
        executor.spawn_detached(writes::run_refetch_loop(reads.clone(), ingest.clone()));
        executor.spawn_detached(store_maintenance::run_maintenance_loop(slice.clone()));
        executor.spawn_detached(store_maintenance::run_scrub_loop(slice.clone()));
        executor.spawn_detached(server::serve_streams(Arc::new(Server {
            services: services.clone(),
            slice: slice.clone(),
            replication: replication.clone(),
            reconfiguration: reconfiguration.clone(),
            writes: writes.clone(),
            reads: reads.clone(),
        })));
        let ring_recovery =
            RingRecovery::new(services.clone(), slice.clone(), reconfiguration.clone());
        Ok(Self {
            services,
            slice,
            ingest,
            replication,
            reconfiguration,
            ring_recovery: Arc::new(ring_recovery),
            repair,
            writes,
            reads,
        })
    }

    /// Signs `payload` with the author key and saves it. `timestamp` defaults to network time.
    pub async fn write_payload(
        &self,
        payload: Bytes,
        timestamp: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<PeerWriteResult, WriteError> {
        writes::write_payload(&self.writes, payload, timestamp, timeout).await
    }

    /// Saves signed records and returns one result for each, in order. Records that are not saved
    /// within `timeout` stay in the outbox and are reported as pending.
    pub async fn write_records(
        &self,
        records: Vec<Bytes>,
        timeout: impl Into<writes::WriteTimeout>,
    ) -> Result<Vec<PeerWriteResult>, WriteError> {
        writes::write_records(&self.writes, records, timeout.into()).await
    }

    /// Like [`Self::write_records`] for the matched retractions of a backup, in a network without records.
    pub async fn restore_retractions(
        &self,
        records: Vec<Bytes>,
        timeout: impl Into<writes::WriteTimeout>,
    ) -> Result<Vec<PeerWriteResult>, writes::RestoreError> {
        writes::restore_retractions(&self.writes, &self.reads, records, timeout.into()).await
    }

    /// Waits until a write that has failed with `StoreError::Stalled` can no longer take effect.
    pub async fn wait_for_earlier_writes(&self) {
        self.ingest.disk.wait_for_earlier_writes().await
    }

    /// The current result of an earlier write; `None` if this peer never took the record.
    pub async fn get_write_result(
        &self,
        id: RecordId,
    ) -> Result<Option<PeerWriteResult>, WriteError> {
        writes::get_write_result(&self.writes, &self.reads, id).await
    }

    /// Network time, which differs from that of every other call and of every signed payload.
    pub fn allocate_timestamp(&self) -> Timestamp {
        self.writes.allocate_timestamp()
    }

    /// Changes whenever damage destroys a pending write, no later than that write leaves the outbox.
    pub fn get_write_loss_count(&self) -> u64 {
        self.services.store.get_write_loss_count()
    }

    /// Removes the writes that are lost so far from the status.
    pub async fn dismiss_lost_writes(&self) -> Result<(), StoreError> {
        self.services
            .run_store_job(Store::dismiss_lost_writes)
            .await
    }

    /// Reads a record from this peer or from its holders, and asks a quorum whether it was withdrawn.
    pub async fn find_record(&self, id: RecordId) -> Result<FoundRecord, ReadError> {
        reads::find_record(&self.reads, id).await
    }

    /// Like [`Self::find_record`], for a caller that also accepts an unconfirmed record.
    pub async fn read_record(&self, id: RecordId) -> Result<Record, ReadError> {
        self.find_record(id).await.map(|found| found.record)
    }

    /// Reads a record from this peer's disk only.
    pub async fn read_local_record(&self, id: RecordId) -> Result<Option<Record>, StoreError> {
        self.services
            .run_store_job(move |store| store.read_record(&id))
            .await
    }

    /// Returns one page of the network's records, in ID order.
    pub async fn list_records(&self, query: ListQuery) -> Result<ListingPage, ReadError> {
        reads::list_records(&self.reads, query).await
    }

    /// Walks the ring and counts the holders of every address.
    pub async fn measure_coverage(&self) -> Vec<CoverageRange> {
        reads::measure_coverage(&self.reads).await
    }

    /// Runs one round that leaves nothing out, with `peer_id` or else a random neighbor.
    pub async fn sync_with_peer(&self, peer_id: Option<PeerId>) -> Result<SyncReport, SyncError> {
        replication::sync_with_peer(&self.replication, peer_id).await
    }

    /// Verifies the whole store now. Damaged records are fetched again in the background.
    pub async fn scrub_store(&self) -> Result<ScrubReport, StoreError> {
        store_maintenance::scrub_store(&self.slice).await
    }

    /// Waits until another peer has delivered a new record with this peer's author key, since the
    /// start or the previous call. The key is then used elsewhere, or the store had lost the record.
    pub async fn wait_for_author_replica(&self) {
        self.ingest.author_replica_signal.notified().await
    }

    /// Describes the peer without waiting for I/O.
    pub fn get_status(&self) -> PeerStatus {
        let slice = self.watch_slice().borrow().clone();
        let (sync, repair) = (self.replication.get_status(), self.repair.get_status());
        let mut status = status::get_status(&self.services, &slice, sync, repair);
        if self.repair.has_undelivered_records(slice.range()) {
            status.state = status.state.min(ChunkState::Partial);
        }
        status.problems.extend(self.services.voting.find_problem());
        status.problems.extend(self.slice.find_problem());
        if let Some(problem) = self.services.disk.find_problem()
            && (status.problems.iter()).all(|listed| listed.code != problem.code)
        {
            status.problems.push(problem);
        }
        status.problems.extend(self.writes.find_problems());
        status.received_record_count = self.ingest.get_received_record_count();
        status.replicated_write_count =
            (self.writes.count_replicated_writes()).min(status.pending_write_count);
        status.lost_write_count = self.services.store.get_lost_write_count();
        status.has_uncounted_loss = self.services.store.has_uncounted_loss();
        (status.problems).extend(status::describe_lost_writes(&status));
        status
    }

    /// The records that sync has fetched so far, counted by address and time.
    pub fn get_region_progress(&self) -> replication::RegionProgress {
        let slice_range = self.slice.get_slice().range();
        let now = self.services.membership.get_network_time();
        self.replication.get_region_progress(slice_range, now)
    }

    /// Reports changes of the slice. Call no other method while holding a borrow of the receiver.
    pub fn watch_slice(&self) -> watch::Receiver<Slice> {
        self.slice.watch_reported_slice()
    }

    /// Reports every change of the neighborhood. Call no other method while its value is borrowed.
    pub fn watch_neighborhood(&self) -> watch::Receiver<Arc<crate::membership::Neighborhood>> {
        self.services.membership.watch_neighborhood()
    }

    /// The voters that this peer knows in its slice, without dormant lineages.
    pub fn get_voter_histories(&self) -> lumen_quorum::HistoryMap {
        self.reads
            .services
            .voting
            .read_state(|it| it.ledger().histories().clone())
    }

    /// The online neighbors.
    pub fn get_neighbors(&self) -> Vec<Arc<PeerRecord>> {
        self.services
            .membership
            .get_neighborhood()
            .neighbors
            .clone()
    }

    /// A ticket with which another peer can join.
    pub fn create_ticket(&self) -> Ticket {
        self.services.membership.create_ticket()
    }

    /// The store, for read-only listings of local records.
    pub fn store(&self) -> &Arc<Store> {
        &self.services.store
    }

    /// Stops or resumes all network traffic. A resumed peer catches up as after a restart.
    pub fn set_paused(&self, is_paused: bool) {
        if self.services.network.is_paused() != is_paused {
            self.services.network.set_paused(is_paused);
            self.services.membership.restart_discovery();
        }
    }

    /// Walks the ring and probes the voters of every address.
    pub async fn find_missing_quorums(&self) -> Vec<MissingQuorum> {
        self.ring_recovery.find_missing_quorums().await
    }

    /// Declares the missing voters of every range without a quorum gone for good, and restarts it from
    /// its online holders. Records that only the others have are absent until one returns.
    pub async fn recover_ring(
        &self,
        options: RecoveryOptions,
    ) -> Result<RecoveryReport, PartitionSuspected> {
        self.ring_recovery.recover_ring(options).await
    }

    /// The progress of the running or latest [`Self::recover_ring`].
    pub fn get_recovery_progress(&self) -> RecoveryProgress {
        self.ring_recovery.get_progress()
    }

    /// Withdraws the whole slice and waits up to `timeout` until every write is saved and 4 other
    /// machines have confirmed every record. If that does not finish, the peer takes its slice again.
    pub async fn leave_network(&self, timeout: Duration) -> LeaveProgress {
        self.repair.leave_network(timeout).await
    }

    /// Calls [`Self::hand_over_votes`] and [`Self::close`]. Skipping this call loses nothing.
    pub async fn shut_down(&self) {
        self.hand_over_votes().await;
        self.close().await;
    }

    /// Asks to be replaced as a voter, and waits for that for at most 30 s.
    pub async fn hand_over_votes(&self) {
        self.reconfiguration.hand_over_votes().await;
    }

    /// Tells the neighbors, closes the network and writes an index snapshot.
    pub async fn close(&self) {
        self.services.membership.announce_departure().await;
        let snapshot = self.services.run_store_job(|store| store.write_snapshot());
        self.services.network.close().await;
        if let Err(error) = snapshot.await {
            tracing::warn!(%error, "the final index snapshot failed");
        }
        if let Err(error) = self.slice.persist_state().await {
            tracing::warn!(%error, "the final slice state was not stored");
        }
    }
}
