//! Owns the chunk table, and keeps it consistent with the voter histories, the membership epoch and the store.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::ranges::{iter_complete_ranges, merge_ranges, subtract_ranges};
use lumen_core::{Address, AddressRange, Chunk, ChunkState, RING_LENGTH, Slice};
use lumen_store::StoreError;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::chunk_table::{ChunkTable, SliceVersion};
use super::disk_health::{DiskDuties, DiskHealth};
use super::persisted_state::PersistedState;
use crate::placement::{
    align_outward, compute_chunk_length, compute_covering_length, measure_length_through,
    round_outward,
};
use crate::services::Services;

pub(super) struct SliceState {
    pub table: ChunkTable,
    pub persisted: PersistedState,
    /// Whether placement has sized the slice in this membership epoch.
    pub is_sized: bool,
    /// Where this peer offers to vote. Placement would keep it even if no withdrawal had to wait.
    pub target_range: AddressRange,
    /// See [`SliceManager::get_essential_range`].
    pub essential_range: AddressRange,
    /// The addresses that catch-up omits for now.
    pub postponed_ranges: Vec<AddressRange>,
    /// Since when only a delay or the voter histories have prevented a withdrawal.
    pub withdrawal_due_at: Option<Instant>,
    /// When a slice that has grown last lacked a quorum.
    pub quorum_missed_at: Option<Instant>,
    pub max_slice_length: u64,
    /// When `max_slice_length` last fell, or was first advertised in this epoch.
    pub max_length_reduced_at: Instant,
    /// When a record of the slice last did not fit the store.
    pub room_shortage_at: Option<Instant>,
    /// Since when catch-up has lacked room while too few other holders are complete.
    pub blocked_since: Option<Instant>,
    pub is_leaving: bool,
    pub is_stopping: bool,
    /// Whether the neighbors are to replace this stopping peer as a holder.
    pub needs_successors: bool,
    /// Growth waits for deletions, or this peer could vote with records that are about to be deleted.
    pub running_deletion_count: usize,
    /// The latest value of [`lumen_store::Store::has_disk_failed`].
    pub has_disk_failed: bool,
    pub disk_health: DiskHealth,
    /// The latest membership epoch.
    epoch: u64,
    catch_up_ranges: Vec<AddressRange>,
}

impl SliceState {
    /// The duties that the disk allows. A failed append ends all of them at once.
    pub fn get_disk_duties(&self) -> DiskDuties {
        match self.has_disk_failed {
            true => DiskDuties::None,
            false => self.disk_health.get_duties(),
        }
    }
}

/// Owns the slice. Every method first applies a new epoch and store damage, so no result is stale.
pub(crate) struct SliceManager {
    pub services: Arc<Services>,
    state: Mutex<SliceState>,
    slice: watch::Sender<Slice>,
    reported_slice: watch::Sender<Slice>,
    duty_changes: watch::Sender<()>,
    pub(super) persistence_request: Notify,
    pub(super) persistence_lock: tokio::sync::Mutex<()>,
}

impl SliceManager {
    /// Starts with the stored slice and every range that names this peer as a voter, all `Syncing`.
    pub fn new(services: Arc<Services>, persisted: PersistedState) -> Self {
        let length = persisted.sizing.length;
        let state = SliceState {
            table: ChunkTable::default(),
            is_sized: false,
            target_range: persisted.get_range(services.identity.peer_key.peer_id()),
            persisted,
            essential_range: AddressRange::EMPTY,
            postponed_ranges: Vec::new(),
            withdrawal_due_at: None,
            quorum_missed_at: None,
            max_slice_length: 0,
            max_length_reduced_at: Instant::now(),
            room_shortage_at: None,
            blocked_since: None,
            is_leaving: false,
            is_stopping: false,
            needs_successors: false,
            running_deletion_count: 0,
            has_disk_failed: false,
            disk_health: DiskHealth::default(),
            epoch: services.membership.get_neighborhood().epoch,
            catch_up_ranges: Vec::new(),
        };
        let manager = Self {
            services,
            state: Mutex::new(state),
            slice: watch::Sender::default(),
            reported_slice: watch::Sender::default(),
            duty_changes: watch::Sender::default(),
            persistence_request: Notify::new(),
            persistence_lock: Default::default(),
        };
        {
            let mut state = manager.state.lock();
            let length = length.max(manager.compute_named_length());
            manager.set_length(&mut state, length);
            manager.publish_slice(&mut state);
        }
        manager
    }

    /// Durably makes this peer the complete holder of the whole ring.
    pub async fn found_network(&self) -> Result<(), StoreError> {
        {
            let mut state = self.lock_state();
            (state.target_range, state.persisted.is_lone_founder) = (AddressRange::FULL, true);
            self.set_length(&mut state, RING_LENGTH);
        }
        self.report_catch_up(
            [AddressRange::FULL],
            self.get_version(),
            ChunkState::Complete,
        );
        self.persist_state().await
    }

    /// The current slice.
    pub fn get_slice(&self) -> Slice {
        let _state = self.lock_state();
        self.slice.borrow().clone()
    }

    /// The addresses that farther holders can withdraw only once this peer is complete there.
    pub fn get_essential_range(&self) -> AddressRange {
        self.lock_state().essential_range
    }

    /// Reports changes. Call no other method while holding a borrow of the receiver.
    pub fn watch_slice(&self) -> watch::Receiver<Slice> {
        self.slice.subscribe()
    }

    /// Like [`Self::watch_slice`], but a range that has refused a record or regained its quorum is at most `Partial`.
    pub fn watch_reported_slice(&self) -> watch::Receiver<Slice> {
        let _state = self.lock_state();
        self.reported_slice.subscribe()
    }

    /// Read this before taking an index snapshot.
    pub fn get_version(&self) -> SliceVersion {
        self.lock_state().table.version()
    }

    /// The chunks covered without interruption since `version`, each with its lowest state since.
    pub fn get_chunks_since(&self, version: SliceVersion) -> Vec<Chunk> {
        (self.lock_state().table).list_chunks_since(version)
    }

    /// The ranges below `Complete` that catch-up should fetch now. There are none until the
    /// neighborhood is known, because the slice may be about to shrink.
    pub fn list_catch_up_ranges(&self) -> Vec<AddressRange> {
        self.lock_state().catch_up_ranges.clone()
    }

    /// The ranges that have been complete, so that they usually lack only a few records.
    pub fn list_lagging_ranges(&self) -> Vec<AddressRange> {
        self.lock_state().table.list_lagging_ranges()
    }

    /// Reports changes of [`Self::list_catch_up_ranges`].
    pub fn watch_duties(&self) -> watch::Receiver<()> {
        self.duty_changes.subscribe()
    }

    /// Raises `ranges` to `chunk_state` after a catch-up that began at `version`: `Complete` with a
    /// quorum, and `Partial` without. It has no effect where a range was reset after `version`.
    pub fn report_catch_up(
        &self,
        ranges: impl IntoIterator<Item = AddressRange>,
        version: SliceVersion,
        chunk_state: ChunkState,
    ) {
        let mut state = self.lock_state();
        (state.table).promote_ranges(ranges, version, chunk_state);
        let (slice, position) = (state.table.build_slice(), self.get_position());
        let PersistedState {
            sizing,
            last_holders,
            ..
        } = &mut state.persisted;
        for range in iter_complete_ranges(slice.chunks()) {
            if last_holders.iter_range(range).next().is_some() {
                last_holders.remove(range);
                self.persistence_request.notify_one();
            }
        }
        let complete_length = iter_complete_ranges(slice.chunks())
            .flat_map(|range| range.intersect(AddressRange::new(position, sizing.length)))
            .map(|range| measure_length_through(position, range))
            .fold(0, u64::max);
        if complete_length > sizing.stored_length {
            sizing.stored_length = complete_length;
            self.persistence_request.notify_one();
        }
        self.publish_slice(&mut state);
    }

    /// Reports that the store lacks records at `addresses` because it had no room or failed.
    pub fn report_unstored_records(&self, addresses: impl IntoIterator<Item = Address>) {
        let mut state = self.lock_state();
        let ranges = addresses.into_iter().map(|it| AddressRange::new(it, 1));
        for range in align_to_chunks(&state, ranges) {
            state.table.mark_as_lagging(range);
        }
        self.publish_slice(&mut state);
    }

    /// Reports that `range` lacks many records. Its lagging parts return to `Syncing`, so that catch-up
    /// transfers them as after a restart. Returns whether it had any.
    pub fn report_backlog(&self, range: AddressRange) -> bool {
        let mut state = self.lock_state();
        let ranges = subtract_ranges(state.table.list_lagging_ranges(), [range.complement()]);
        (ranges.iter()).for_each(|range| state.table.reset_range(*range));
        self.publish_slice(&mut state);
        !ranges.is_empty()
    }

    /// Returns the chunks in which the store lost records to `Syncing`.
    pub fn apply_store_damage(&self) {
        drop(self.lock_state());
    }

    /// Empties the target range before a clean shutdown, so that other holders take over the votes.
    pub fn set_stopping(&self) {
        let mut state = self.lock_state();
        state.is_stopping = true;
        self.publish_slice(&mut state);
    }

    pub(super) fn get_position(&self) -> Address {
        self.services.identity.peer_key.peer_id().position()
    }

    /// Locks the state, and first brings it up to date with the membership epoch and the store.
    pub(super) fn lock_state(&self) -> MutexGuard<'_, SliceState> {
        let mut state = self.state.lock();
        let mut reset_ranges = align_to_chunks(&state, self.services.voting.take_damaged_ranges());
        let epoch = self.services.membership.get_neighborhood().epoch;
        let has_disk_failed = self.services.store.has_disk_failed();
        if (state.epoch, state.has_disk_failed) != (epoch, has_disk_failed) {
            state.is_sized &= state.epoch == epoch;
            (state.epoch, state.has_disk_failed) = (epoch, has_disk_failed);
            reset_ranges = vec![AddressRange::FULL];
        }
        if !reset_ranges.is_empty() {
            for range in reset_ranges {
                state.table.reset_range(range);
            }
            self.publish_slice(&mut state);
        }
        state
    }

    /// The shortest length of a slice that covers every range that names this peer as a voter.
    pub(super) fn compute_named_length(&self) -> u64 {
        compute_covering_length(
            self.get_position(),
            &self.services.voting.list_named_ranges(),
        )
    }

    /// Grows the slice if a voter history names this peer outside it.
    pub(super) fn cover_named_ranges(&self, state: &mut SliceState) {
        let range = state.table.range();
        if !(self.services.voting.list_named_ranges().iter())
            .all(|named| range.contains_range(*named))
        {
            let length = (state.persisted.sizing.length).max(self.compute_named_length());
            self.set_length(state, length);
            self.publish_slice(state);
        }
    }

    pub(super) fn set_length(&self, state: &mut SliceState, length: u64) {
        self.set_range(state, length, round_outward(self.get_position(), length));
    }

    /// Resizes the slice to `range`, which may end before `length` does. It does nothing if `range`
    /// omits an address that names this peer, or adds one during a deletion.
    pub(super) fn set_range(&self, state: &mut SliceState, length: u64, range: AddressRange) {
        let old_range = state.table.range();
        if range != old_range {
            if state.running_deletion_count > 0 && !old_range.contains_range(range)
                || !self.services.voting.try_set_held_range(range)
            {
                return;
            }
            tracing::debug!(?old_range, ?range, "slice resized");
            state.table.set_range(range);
            self.persistence_request.notify_one();
        }
        let sizing = &mut state.persisted.sizing;
        (sizing.length, sizing.stored_length) = (length, sizing.stored_length.min(length));
    }

    /// Tells the watchers and the neighbors of any change of `state`.
    pub(super) fn publish_slice(&self, state: &mut SliceState) {
        // A failed disk may have lost any record that the index lists.
        let limit_states = |slice: Slice| match state.has_disk_failed {
            true => Slice::from_chunks(slice.chunks().iter().map(|chunk| Chunk {
                range: chunk.range,
                state: chunk.state.min(ChunkState::Partial),
            })),
            false => slice,
        };
        let slice = limit_states(state.table.build_slice());
        let reported_slice = limit_states(state.table.build_reported_slice());
        self.advertise_urgent_changes(state, &slice);
        for (sender, slice) in [(&self.slice, slice), (&self.reported_slice, reported_slice)] {
            sender.send_if_modified(|published| std::mem::replace(published, slice) != *published);
        }
        let mut ranges = state.table.list_due_ranges();
        ranges.retain(|_| state.is_sized);
        let ranges = subtract_ranges(ranges, state.postponed_ranges.iter().copied());
        if ranges != state.catch_up_ranges {
            state.catch_up_ranges = ranges;
            self.duty_changes.send_replace(());
        }
    }
}

/// Covers each range that names this peer at once, and demotes the ranges that lose their quorum.
pub(super) async fn run_voting_loop(slice: Arc<SliceManager>) {
    let mut history_changes = slice.services.voting.watch_changes();
    let mut quorum_changes = slice.services.voting.watch_missing_quorums();
    let mut demoted_ranges = Vec::new();
    loop {
        let missing_ranges = quorum_changes.borrow_and_update().clone();
        {
            let mut state = slice.lock_state();
            slice.cover_named_ranges(&mut state);
            // A complete range that learns of a recovery spreads its records in another catch-up.
            let incomplete_ranges = subtract_ranges(
                vec![AddressRange::FULL],
                state.table.list_ranges(ChunkState::Complete),
            );
            for range in subtract_ranges(
                slice.services.voting.list_unspread_ranges(),
                incomplete_ranges,
            ) {
                state.table.mark_as_lagging(range);
                slice.publish_slice(&mut state);
            }
            if missing_ranges != demoted_ranges {
                for range in subtract_ranges(missing_ranges.clone(), demoted_ranges.iter().copied())
                {
                    state.table.record_quorum_loss(range);
                }
                for range in subtract_ranges(demoted_ranges, missing_ranges.iter().copied()) {
                    state.table.record_quorum_return(range);
                }
                slice.publish_slice(&mut state);
            }
        }
        demoted_ranges = missing_ranges;
        tokio::select! {
            biased;
            _ = history_changes.changed() => {}
            _ = quorum_changes.changed() => {}
        }
    }
}

/// Resetting whole chunks keeps the advertised slice small under scattered faults.
fn align_to_chunks(
    state: &SliceState,
    ranges: impl IntoIterator<Item = AddressRange>,
) -> Vec<AddressRange> {
    let chunk_length = compute_chunk_length(state.persisted.sizing.length);
    let aligned = BTreeSet::from_iter(ranges.into_iter().map(|it| align_outward(it, chunk_length)));
    match aligned.is_empty() {
        true => Vec::new(),
        false => merge_ranges(aligned),
    }
}
