//! The slice state that the peer's modules share.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, Chunk, ChunkState, PeerId, RING_LENGTH, Slice, Timestamp};
use lumen_store::{Store, StoreError};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::announcements::Announcements;
use super::chunk_table::{ChunkTable, SliceVersion};
use super::holder_set::{HolderHistory, HolderSet, RecentHolders};
use super::merge_progress::{MergeLevel, MergeProgress};
use super::observations::{HolderObservations, ObservationTimes};
use crate::Environment;
use crate::membership::Membership;
use crate::placement::{Sizer, align_outward, compute_chunk_length, round_outward};
use crate::replication::{RoundKind, RoundOutcome};
use lumen_core::RingMap;
use lumen_core::ranges::{MAX_CHUNK_COUNT, iter_complete_ranges};

const STATE_FILE: &str = "slice";
const FORMAT_VERSION: u16 = 2;
/// How recently an address must have been reconciled to confirm the absence of a record.
const MAX_RECONCILIATION_AGE: Duration = Duration::from_secs(300);
/// How far a round's time bound may lie before its start. With clocks 4 minutes off either way, two
/// medians can differ by 8 minutes, which puts the bound 3 minutes in the past.
const MAX_TIME_BOUND_LAG: Duration = Duration::from_secs(210);
/// With fewer neighbors than this, peers cannot agree on network time.
const MIN_NEIGHBORS_FOR_NETWORK_TIME: usize = 3;
/// How long after a restart, epoch or merge the store may have records that no other holder has:
/// the 10 minutes for which a merge can delay a withdrawal, and 10 minutes for convergence.
const DIVERGENCE_DURATION: Duration = Duration::from_secs(1200);

/// This peer's authority to confirm that it lacks a record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AbsenceAuthority {
    /// The number of machines in the recorded holder set, this one included.
    pub recorded_machine_count: usize,
}

/// What survives a restart. Chunk states do not: every chunk starts as `syncing`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PersistedState {
    /// The slice length before rounding.
    pub length: u64,
    pub bytes_per_address: f64,
    pub sizer: Sizer,
    pub history: HolderHistory,
    /// The online time that each address has spent as `partial` since it was last complete with
    /// its history.
    pub partial_seconds: RingMap<u32>,
}

impl PersistedState {
    fn is_within_limits(&self) -> bool {
        self.length <= RING_LENGTH && self.sizer.is_within_limits()
    }
}

async fn read_persisted_state(
    environment: &Environment,
) -> Result<Option<PersistedState>, StoreError> {
    environment
        .run_state_file_job(move |files| files.read_value(STATE_FILE, FORMAT_VERSION))
        .await
}

/// Whether the stored state is that of a founder before its first neighbor: it has a holder set, and
/// no holder set or observation shows a peer other than `own_id`.
pub(crate) async fn is_sole_recorded_holder(environment: &Environment, own_id: PeerId) -> bool {
    let stored = read_persisted_state(environment).await;
    let history = stored.unwrap_or_default().unwrap_or_default().history;
    history != HolderHistory::default()
        && HolderObservations::load(environment).await.times == ObservationTimes::default()
        && (history.iter_range(AddressRange::FULL))
            .all(|(_, set)| set.holders.iter().all(|holder| holder.peer_id == own_id))
}

pub(super) struct SliceState {
    pub persisted: PersistedState,
    /// Empty until the slice is first sized.
    pub range: AddressRange,
    pub is_sized: bool,
    pub max_slice_length: u64,
    /// When `max_slice_length` last fell, or was first advertised in this epoch.
    pub max_length_reduced_at: Instant,
    pub chunks: ChunkTable,
    pub is_leaving: bool,
    /// Growth waits for deletions of handed-off records, or it could count those as present.
    pub running_deletion_count: usize,
    pub has_possible_loss: bool,
    /// The peer restarted without contacts, and has not yet seen another peer's history. The store
    /// may be an old image, so its holder set keeps its time.
    pub is_provisional: bool,
    /// The addresses that became complete without any store that has their history, directly or by
    /// a catch-up from such a holder. They get no holder set, so they confirm no absence. Each has
    /// the time at which a holder of the history was last seen.
    ranges_without_history: ObservationTimes,
    pub observations: HolderObservations,
    /// The addresses that are withdrawn as soon as that is safe, and possibly uncovered ones.
    pub surplus_range: AddressRange,
    pub merge_progress: MergeProgress,
    /// The ranges outside the slice whose replicas may be on no holder.
    pub undelivered_ranges: RingMap<()>,
    /// The time of the last restart, epoch or merge at which the store had records.
    reconnected_at: Option<Instant>,
    merge_count: u64,
    epoch: u64,
    /// When the latest successful round over each address started.
    reconciled_at: RingMap<Instant>,
    partition_suspected_at: Option<Instant>,
    recent_holders: RecentHolders,
}

impl SliceState {
    /// What this store knows about earlier holders.
    pub fn clone_history(&self) -> (HolderHistory, ObservationTimes) {
        (
            self.persisted.history.clone(),
            self.observations.times.clone(),
        )
    }

    /// Records that `range` becomes complete although no reconciled store has its history, whose
    /// last known holder was online at `held_at`. An own history that is outdated is discarded.
    pub fn record_missing_history(&mut self, range: AddressRange, held_at: Timestamp) {
        for (part, holder_set) in self.persisted.history.clone().iter_range(range) {
            if holder_set.is_outdated(held_at) {
                self.persisted.history.remove(part);
            }
        }
        for gap in self.persisted.history.iter_gaps(range) {
            for part in gap.intersect(self.range) {
                self.ranges_without_history.insert(part, held_at);
                self.observations.times.insert(part, held_at);
                // After a restart, the search for a holder of the history is not repeated in full.
                self.persisted.partial_seconds.insert(part, u32::MAX);
            }
        }
    }

    /// Records that `range` was reconciled with a store that has its history.
    pub fn record_found_history(&mut self, range: AddressRange) {
        for (part, _) in self.ranges_without_history.iter_range(range) {
            self.persisted.partial_seconds.remove(part);
        }
        self.ranges_without_history.remove(range);
    }

    /// The parts of the own `slice` that are complete with their history.
    fn list_ranges_with_history(&self, slice: &Slice) -> Vec<AddressRange> {
        iter_complete_ranges(slice.chunks())
            .flat_map(|range| self.ranges_without_history.iter_gaps(range))
            .collect()
    }
}

/// The addresses at which the remote peer of a round lacked the history.
fn collect_ranges_without_history(outcome: &RoundOutcome) -> ObservationTimes {
    let mut ranges = RingMap::default();
    match &outcome.remote_ranges_without_history {
        list if list.len() > MAX_CHUNK_COUNT => ranges.insert(AddressRange::FULL, Timestamp::MIN),
        list => list
            .iter()
            .for_each(|&(range, held_at)| ranges.insert(range, held_at)),
    }
    ranges
}

/// Owns the slice. Every method first applies a new epoch and store damage, so no result is stale.
pub(crate) struct SliceManager {
    store: Arc<Store>,
    membership: Arc<Membership>,
    state: Mutex<SliceState>,
    slice: watch::Sender<Slice>,
    pub(super) announcements: Mutex<Announcements>,
    pub(super) announcement_request: Notify,
    pub(super) verification_request: Notify,
    pub(super) persistence_request: Notify,
    persistence_lock: tokio::sync::Mutex<()>,
}

impl SliceManager {
    pub async fn load(
        environment: &Arc<Environment>,
        store: Arc<Store>,
        membership: Arc<Membership>,
        is_first_start: bool,
    ) -> Result<Self, StoreError> {
        let mut persisted = read_persisted_state(environment)
            .await
            .inspect_err(|error| tracing::warn!(%error, "the stored slice is unreadable and is computed anew"))
            .unwrap_or_default()
            .filter(PersistedState::is_within_limits)
            .unwrap_or_default();
        // The history may describe a lost store, or a network whose founding was interrupted.
        let is_history_stale =
            (store.is_new() || is_first_start) && persisted.history != HolderHistory::default();
        if is_history_stale {
            persisted.history = HolderHistory::default();
        }
        let neighborhood = membership.get_neighborhood();
        let is_alone = neighborhood.is_known && neighborhood.neighbors.is_empty();
        let state = SliceState {
            persisted,
            range: AddressRange::EMPTY,
            is_sized: false,
            max_slice_length: 0,
            max_length_reduced_at: Instant::now(),
            chunks: ChunkTable::default(),
            is_leaving: false,
            running_deletion_count: 0,
            has_possible_loss: false,
            is_provisional: is_alone && !is_first_start,
            ranges_without_history: RingMap::default(),
            observations: HolderObservations::load(environment).await,
            surplus_range: AddressRange::EMPTY,
            merge_progress: MergeProgress::default(),
            undelivered_ranges: RingMap::default(),
            reconnected_at: (!store.get_index().is_empty()).then(Instant::now),
            merge_count: neighborhood.merge_count,
            epoch: neighborhood.epoch,
            reconciled_at: RingMap::default(),
            partition_suspected_at: None,
            recent_holders: RecentHolders::default(),
        };
        let manager = Self {
            store,
            membership,
            state: Mutex::new(state),
            slice: watch::Sender::default(),
            announcements: Mutex::default(),
            announcement_request: Notify::new(),
            verification_request: Notify::new(),
            persistence_request: Notify::new(),
            persistence_lock: Default::default(),
        };
        if is_history_stale {
            manager.persist_state(environment).await?;
        }
        Ok(manager)
    }

    /// Durably makes this peer the complete holder of the whole ring.
    pub async fn found_network(&self, environment: &Environment) -> Result<(), StoreError> {
        self.set_length(&mut self.lock_state(), RING_LENGTH);
        let whole_ring = Chunk {
            range: AddressRange::FULL,
            state: ChunkState::Complete,
        };
        self.promote_chunks([whole_ring], self.get_version(), Instant::now());
        self.persist_state(environment).await
    }

    /// Makes the current [`PersistedState`] durable.
    pub(super) async fn persist_state(&self, environment: &Environment) -> Result<(), StoreError> {
        let _write_guard = self.persistence_lock.lock().await;
        let persisted = self.state.lock().persisted.clone();
        environment
            .run_state_file_job(move |files| {
                files.write_value(STATE_FILE, FORMAT_VERSION, &persisted)
            })
            .await
    }

    /// The current slice; empty until the neighborhood is first known. A replica acknowledges a
    /// record only if, read after the record's ingest, its address is at least `Partial` here.
    pub fn get_slice(&self) -> Slice {
        let _state = self.lock_state();
        self.slice.borrow().clone()
    }

    /// Reports changes. Call no other method while holding a borrow of the receiver.
    pub fn watch_slice(&self) -> watch::Receiver<Slice> {
        self.slice.subscribe()
    }

    /// Read this before taking an index snapshot or looking up a record.
    pub fn get_version(&self) -> SliceVersion {
        self.lock_state().chunks.get_version()
    }

    /// Whether an address of `range` joined the slice or returned to `syncing` after `version`.
    pub fn has_reset_since(&self, range: AddressRange, version: SliceVersion) -> bool {
        self.lock_state().chunks.has_reset_since(range, version)
    }

    /// The chunks covered without interruption since `version`, each with its lowest state since.
    pub fn get_chunks_since(&self, version: SliceVersion) -> Vec<Chunk> {
        let state = self.lock_state();
        state.chunks.get_chunks_since(state.range, version)
    }

    /// The parts of `range` that became complete without their history, each with the time at which
    /// a holder of it was last seen. Read this before taking an index snapshot.
    pub fn get_ranges_without_history(
        &self,
        range: AddressRange,
    ) -> Vec<(AddressRange, Timestamp)> {
        let state = self.state.lock();
        let parts = state.ranges_without_history.iter_range(range);
        parts.map(|(part, held_at)| (part, *held_at)).collect()
    }

    /// Records a cross-checked round of catch-up, which completes the addresses, of any alignment,
    /// at which the remote peer was complete.
    pub fn record_catch_up(&self, version: SliceVersion, outcome: &RoundOutcome) {
        let peer_id = outcome.report.peer_id;
        if let Some(time) = self.record_round(version, peer_id, &RoundKind::Full, outcome) {
            let ranges_without_history = collect_ranges_without_history(outcome);
            for range in iter_complete_ranges(&outcome.remote_chunks) {
                for (part, held_at) in ranges_without_history.iter_range(range) {
                    self.lock_state().record_missing_history(part, *held_at);
                }
            }
            let chunks = outcome.remote_chunks.iter().copied();
            let complete_chunks = chunks.filter(|chunk| chunk.state == ChunkState::Complete);
            self.promote_chunks(complete_chunks, version, time);
        }
    }

    /// Records a successful round that this peer initiated after `version`. Returns the time up to
    /// which this peer has the remote peer's records, if the round proves that.
    pub fn record_round(
        &self,
        version: SliceVersion,
        peer_id: PeerId,
        kind: &RoundKind,
        outcome: &RoundOutcome,
    ) -> Option<Instant> {
        let reconciled_at = self.get_reconciliation_time(version, outcome)?;
        let level = match kind {
            RoundKind::Handoff(_) => MergeLevel::Uploaded,
            RoundKind::Gossip | RoundKind::Full => MergeLevel::Reconciled,
        };
        let merged_rings = &self.membership.get_neighborhood().merged_rings;
        if merged_rings.iter().any(|ring| ring.contains(&peer_id)) {
            (self.lock_state().merge_progress).record_round(peer_id, &outcome.remote_chunks, level);
        }
        if level == MergeLevel::Uploaded {
            return None;
        }
        let complete_chunks = outcome
            .remote_chunks
            .iter()
            .copied()
            .filter(|chunk| chunk.state == ChunkState::Complete);
        let ranges_without_history = collect_ranges_without_history(outcome);
        let mut state = self.lock_state();
        for chunk in complete_chunks {
            state.reconciled_at.insert(chunk.range, reconciled_at);
            for range in ranges_without_history.iter_gaps(chunk.range) {
                state.record_found_history(range);
            }
        }
        Some(reconciled_at)
    }

    /// The time up to which a round that started after `version` compared all timestamps. `None` if
    /// a slow clock excluded so many that the round does not count.
    pub(super) fn get_reconciliation_time(
        &self,
        version: SliceVersion,
        outcome: &RoundOutcome,
    ) -> Option<Instant> {
        let started_at =
            (self.membership.get_network_time()).saturating_sub(version.time.elapsed());
        let lag = started_at.saturating_duration_since(outcome.time_bound);
        if lag > MAX_TIME_BOUND_LAG
            && self.membership.get_neighborhood().neighbors.len() >= MIN_NEIGHBORS_FOR_NETWORK_TIME
        {
            let peer_id = outcome.report.peer_id;
            tracing::debug!(?peer_id, ?lag, "a slow clock excluded past timestamps");
            return None;
        }
        Some(version.time - lag.min(MAX_TIME_BOUND_LAG))
    }

    /// `Some` if `address` has been complete since `version`, was reconciled in the last 5 minutes
    /// and with any merged ring, and no partition has been suspected since. Call it after the
    /// failed look-up.
    pub fn get_absence_authority(
        &self,
        address: Address,
        version: SliceVersion,
    ) -> Option<AbsenceAuthority> {
        let is_merge_finished = self.is_merge_finished(AddressRange::new(address, 1), version);
        let state = self.lock_state();
        let neighborhood = self.membership.get_neighborhood();
        let holder_set = state.persisted.history.get(address)?;
        let is_sole_holder = holder_set.iter_holders_at(address).count() == 1;
        let is_recent = state.reconciled_at.get(address).is_some_and(|&time| {
            time.elapsed() <= MAX_RECONCILIATION_AGE && Some(time) > state.partition_suspected_at
        });
        let has_authority = neighborhood.is_known
            && !neighborhood.is_partition_suspected
            && is_merge_finished
            && state.chunks.is_complete_since(address, version)
            && (is_recent || is_sole_holder);
        has_authority.then(|| AbsenceAuthority {
            recorded_machine_count: holder_set.count_machines_at(address),
        })
    }

    /// Whether the store has had, since `version`, the records of any merged ring in `range`.
    pub fn is_merge_finished(&self, range: AddressRange, version: SliceVersion) -> bool {
        let neighborhood = self.membership.get_neighborhood();
        let progress = &self.lock_state().merge_progress;
        progress.advanced_at < Some(version.time)
            && progress.has_reached_level(&neighborhood, range, MergeLevel::Reconciled)
    }

    /// Whether another peer has announced replicas in `range` that no holder may have yet. Call it
    /// before the look-up.
    pub fn is_handoff_pending(&self, range: AddressRange) -> bool {
        let is_pending = (self.announcements.lock()).overlaps_range(range, Instant::now());
        if is_pending {
            self.verification_request.notify_one();
        }
        is_pending
    }

    /// Reports that the store lacks records at `addresses` because it had no room or failed.
    pub fn report_unstored_records(&self, addresses: impl IntoIterator<Item = Address>) {
        let mut state = self.lock_state();
        let chunk_length = compute_chunk_length(state.persisted.length);
        for address in addresses {
            let range = align_outward(AddressRange::new(address, 1), chunk_length);
            state.reconciled_at.remove(range);
        }
    }

    /// Returns the chunks in which the store lost records to `syncing`.
    pub fn apply_store_damage(&self) {
        drop(self.lock_state());
    }

    /// Whether a chunk became complete without a majority of its recorded holders.
    pub fn has_possible_loss(&self) -> bool {
        let state = self.state.lock();
        state.has_possible_loss || state.ranges_without_history != RingMap::default()
    }

    /// Whether `verify_provisional_store` must succeed before a round or a read is served.
    pub fn is_provisional(&self) -> bool {
        self.state.lock().is_provisional
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, SliceState> {
        let mut state = self.state.lock();
        let neighborhood = self.membership.get_neighborhood();
        if neighborhood.is_partition_suspected {
            state.partition_suspected_at = Some(Instant::now());
        }
        state.merge_progress.apply_neighborhood(&neighborhood);
        let is_reconnecting = !neighborhood.is_known
            || (state.epoch, state.merge_count) != (neighborhood.epoch, neighborhood.merge_count);
        if is_reconnecting {
            state.observations.postpone_update();
        }
        if is_reconnecting && !self.store.get_index().is_empty() {
            state.reconnected_at = Some(Instant::now());
        }
        state.merge_count = neighborhood.merge_count;
        let mut stale_ranges = self.store.take_damaged_ranges();
        if std::mem::replace(&mut state.epoch, neighborhood.epoch) != neighborhood.epoch {
            stale_ranges.push(AddressRange::FULL);
        }
        if !stale_ranges.is_empty() {
            // Resetting whole chunks keeps the advertised slice small under scattered damage.
            let chunk_length = compute_chunk_length(state.persisted.length);
            for range in stale_ranges {
                state.chunks.reset_range(align_outward(range, chunk_length));
            }
            self.publish_slice(&state);
        }
        state
    }

    /// Raises chunk states on the evidence of rounds that started after `version`.
    pub(super) fn promote_chunks(
        &self,
        chunks: impl IntoIterator<Item = Chunk>,
        version: SliceVersion,
        reconciled_at: Instant,
    ) {
        let mut state = self.lock_state();
        for chunk in chunks {
            state.chunks.promote_chunk(chunk, version);
            state.reconciled_at.insert(chunk.range, reconciled_at);
        }
        for range in state.list_ranges_with_history(&state.chunks.build_slice(state.range)) {
            state.persisted.partial_seconds.remove(range);
        }
        if self.publish_slice(&state)
            && self.slice.borrow().get_lowest_state(state.range) == Some(ChunkState::Complete)
        {
            self.record_holder_set(&mut state);
        }
    }

    /// Resizes the slice. The caller publishes it.
    pub(super) fn set_length(&self, state: &mut SliceState, length: u64) {
        let range = round_outward(self.membership.get_own_record().position(), length);
        // An earlier process can have left replicas anywhere.
        let previous_range = if state.is_sized {
            state.range
        } else {
            AddressRange::FULL
        };
        if state
            .reconnected_at
            .is_some_and(|time| time.elapsed() < DIVERGENCE_DURATION)
        {
            for withdrawn_range in previous_range.subtract(range) {
                state.undelivered_ranges.insert(withdrawn_range, ());
                self.announcement_request.notify_one();
            }
        }
        state.undelivered_ranges.remove(range);
        state.is_sized = true;
        state.persisted.length = length;
        if range != state.range {
            tracing::debug!(old_range = ?state.range, ?range, "slice resized");
            state.chunks.resize(state.range, range);
            state.range = range;
            state.reconciled_at.remove(range.complement());
            state.ranges_without_history.remove(range.complement());
            state.persisted.history.remove(range.complement());
            state.persisted.partial_seconds.remove(range.complement());
            self.persistence_request.notify_one();
        }
    }

    /// Advertises the slice and `max_slice_length`, and returns whether the slice changed.
    pub(super) fn publish_slice(&self, state: &SliceState) -> bool {
        let slice = state.chunks.build_slice(state.range);
        self.membership
            .advertise_slice(slice.clone(), state.max_slice_length);
        self.slice
            .send_if_modified(|published| std::mem::replace(published, slice) != *published)
    }

    /// Records the present holder set for the complete chunks, if it changed or is due for a
    /// refresh, and updates the observations.
    pub(super) fn record_holder_set(&self, state: &mut SliceState) {
        if state.is_provisional {
            return;
        }
        let own_record = self.membership.get_own_record();
        let slice = self.slice.borrow().clone();
        let neighborhood = self.membership.get_neighborhood();
        let recorded_at = self.membership.get_network_time();
        if (state.observations).update_times(
            &neighborhood,
            recorded_at,
            &state.ranges_without_history,
        ) {
            self.persistence_request.notify_one();
        }
        let holder_set = Arc::new(HolderSet {
            recorded_at,
            holders: (state.recent_holders).update_holders(&own_record, &slice, &neighborhood),
        });
        for range in state.list_ranges_with_history(&slice) {
            let current = state
                .persisted
                .history
                .iter_range(range)
                .filter(|(_, recorded)| recorded.is_equivalent_to(&holder_set));
            if current.map(|(part, _)| part.length()).sum::<u64>() < range.length() {
                state.persisted.history.insert(range, holder_set.clone());
                self.persistence_request.notify_one();
            }
        }
    }
}
