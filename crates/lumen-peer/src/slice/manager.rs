//! Feeds [`Completeness`] with the neighborhood, the store's damage and the results of rounds, and
//! performs its actions.

mod stored_handoffs;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use lumen_completeness::{
    Action, Answer, Claim, Completeness, Duties, Event, Neighbor, Verdict, Version, Veto, View,
};
use lumen_core::ranges::{merge_ranges, subtract_ranges};
use lumen_core::{Address, AddressRange, Chunk, ChunkState, RING_LENGTH, RingMap, Slice};
use lumen_store::{Origin, Store, StoreError};
use lumen_sync::IndexEntry;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use self::stored_handoffs::StoredHandoffs;
use super::advertisement::{extend_slice, is_partial_promotion};
use super::judgment_pacing::JudgmentPacer;
use super::persistence::{PersistedState, Sizing, restore_log_extents};
use crate::membership::Neighborhood;
use crate::placement::{align_outward, compute_chunk_length, round_outward};
use crate::services::{Services, deref_to_services};

/// A point in the history of the slice.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SliceVersion {
    pub sequence_number: Version,
    /// The [`SliceManager::get_monotonic_time`].
    pub time: Duration,
}

/// How a range with undelivered replicas has left the slice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Withdrawal {
    /// Whether this peer has held the range. Own records then count as replicas, because it can have
    /// acknowledged them to another peer that the same records were submitted to.
    pub includes_own_records: bool,
    /// See [`lumen_completeness::Announcement::was_reconciled`].
    pub was_reconciled: bool,
}

impl Withdrawal {
    pub fn includes_entry(self, entry: &IndexEntry) -> bool {
        self.includes_own_records || Store::get_origin(entry) == Origin::Replica
    }
}

/// Whether `entry` is a replica, or an own record that `undelivered_ranges` counts as one.
fn is_replica(entry: &IndexEntry, undelivered_ranges: &RingMap<Withdrawal>) -> bool {
    let withdrawal = undelivered_ranges.get(entry.id.address());
    withdrawal
        .copied()
        .unwrap_or_default()
        .includes_entry(entry)
}

pub(crate) struct SliceState {
    pub completeness: Completeness,
    pub sizing: Sizing,
    pub is_sized: bool,
    pub max_slice_length: u64,
    /// When `max_slice_length` last fell, or was first advertised in this epoch.
    pub max_length_reduced_at: Instant,
    /// When a record of the slice last did not fit the store.
    pub room_shortage_at: Option<Instant>,
    pub is_leaving: bool,
    /// Growth waits for deletions of handed-off records, or it could count those as present.
    pub running_deletion_count: usize,
    /// The addresses that are withdrawn as soon as that is safe, and possibly uncovered ones.
    pub surplus_range: AddressRange,
    /// The ranges outside the slice whose replicas may be on too few holders.
    pub undelivered_ranges: RingMap<Withdrawal>,
    /// The slice before the withdrawals that are not announced yet. It stays advertised.
    pub unannounced_range: AddressRange,
    /// The number of withdrawals that have needed an announcement.
    pub withdrawal_count: u64,
    /// The latest value of [`Store::has_disk_failed`].
    has_disk_failed: bool,
    /// What `completeness` was last told, with whether there was a version conflict.
    view: Option<(Arc<Neighborhood>, bool)>,
}

/// Owns the slice. Every method first applies a new neighborhood and store damage, so no result is stale.
pub(crate) struct SliceManager {
    services: Arc<Services>,
    state: Mutex<SliceState>,
    slice: watch::Sender<Slice>,
    reported_slice: watch::Sender<Slice>,
    duty_changes: watch::Sender<()>,
    pub judgment_pacer: JudgmentPacer,
    pub(super) announcement_request: Notify,
    pub(super) is_announcing: AtomicBool,
    pub(super) verification_request: Notify,
    pub(super) persistence_request: Notify,
    persistence_lock: tokio::sync::Mutex<()>,
    /// The content of `handoffs.state`.
    stored_handoffs: tokio::sync::Mutex<StoredHandoffs>,
}

deref_to_services!(SliceManager);

impl SliceManager {
    pub async fn load(
        services: Arc<Services>,
        mut persisted: PersistedState,
    ) -> Result<Self, StoreError> {
        // The claims may describe a store that has been lost.
        let is_store_lost = services.store.is_new() && persisted.claims != RingMap::default();
        if is_store_lost {
            persisted
                .claims
                .update_range(AddressRange::FULL, Claim::mark_as_lost);
        }
        let own_id = services.identity.peer_key.peer_id();
        let stored_handoffs = StoredHandoffs::load(&services.environment).await?;
        let mut state = SliceState {
            completeness: Completeness::new(
                own_id,
                services.config.machine_id.clone(),
                persisted.claims,
            ),
            sizing: persisted.sizing,
            is_sized: false,
            max_slice_length: 0,
            max_length_reduced_at: Instant::now(),
            room_shortage_at: None,
            is_leaving: false,
            running_deletion_count: 0,
            surplus_range: AddressRange::EMPTY,
            undelivered_ranges: RingMap::default(),
            unannounced_range: AddressRange::EMPTY,
            withdrawal_count: 0,
            has_disk_failed: false,
            view: None,
        };
        stored_handoffs.restore_state(&mut state);
        restore_log_extents(&services, &mut state.completeness, persisted.log_extents);
        let manager = Self {
            services,
            state: Mutex::new(state),
            slice: watch::Sender::default(),
            reported_slice: watch::Sender::default(),
            duty_changes: watch::Sender::default(),
            judgment_pacer: JudgmentPacer::new(),
            announcement_request: Notify::new(),
            is_announcing: AtomicBool::default(),
            verification_request: Notify::new(),
            persistence_request: Notify::new(),
            persistence_lock: Default::default(),
            stored_handoffs: stored_handoffs.into(),
        };
        if is_store_lost {
            manager.persist_state().await?;
        }
        Ok(manager)
    }

    /// Durably makes this peer the complete holder of the whole ring.
    pub async fn found_network(&self) -> Result<(), StoreError> {
        {
            let mut state = self.lock_state();
            self.set_length(&mut state, RING_LENGTH);
            self.apply_event(&mut state, Event::NetworkFounded);
        }
        self.persist_state().await
    }

    /// Makes the current sizing and claims durable.
    pub async fn persist_state(&self) -> Result<(), StoreError> {
        let _write_guard = self.persistence_lock.lock().await;
        let (persisted, damage_count) = {
            let state = self.state.lock();
            let persisted = PersistedState {
                sizing: state.sizing.clone(),
                claims: state.completeness.claims().clone(),
                log_extents: state.completeness.list_stored_extents(),
            };
            (persisted, self.store.get_reported_damage_count())
        };
        // The stored slice is the only other sign that own records may be replicas.
        self.persist_handoffs().await?;
        persisted.store(&self.environment).await?;
        // Until the claims record the damage, the store reports it again at each start.
        self.store.acknowledge_damage(damage_count);
        Ok(())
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

    /// Like [`Self::watch_slice`], for [`Completeness::build_reported_slice`].
    pub fn watch_reported_slice(&self) -> watch::Receiver<Slice> {
        let _state = self.lock_state();
        self.reported_slice.subscribe()
    }

    /// The time of [`Completeness`]. Its origin lies a day before the start, so that a round whose
    /// time bound lags the start does not count as recent.
    pub fn get_monotonic_time(&self) -> Duration {
        Duration::from_hours(24) + self.started_at.elapsed()
    }

    /// Read this before taking an index snapshot.
    pub fn get_version(&self) -> SliceVersion {
        SliceVersion {
            sequence_number: self.lock_state().completeness.get_version(),
            time: self.get_monotonic_time(),
        }
    }

    /// The chunks covered without interruption since `version`, each with its lowest state since.
    pub fn get_chunks_since(&self, version: SliceVersion) -> Vec<Chunk> {
        (self.lock_state().completeness).list_chunks_since(version.sequence_number)
    }

    /// The part of `range` that another peer's check must compare.
    pub fn find_compared_range(&self, range: AddressRange) -> AddressRange {
        let state = self.lock_state();
        (state.completeness).find_compared_range(range, |part| self.has_replica(&state, part))
    }

    /// Selects the replicas, and the own records that count as replicas at the time of the call.
    pub fn create_replica_filter(&self) -> impl Fn(&IndexEntry) -> bool + use<> {
        let undelivered_ranges = self.lock_state().undelivered_ranges.clone();
        move |entry| is_replica(entry, &undelivered_ranges)
    }

    fn has_replica(&self, state: &SliceState, range: AddressRange) -> bool {
        let index = self.store.get_index();
        (index.iter_range(range)).any(|entry| is_replica(&entry, &state.undelivered_ranges))
    }

    /// The rounds that the incomplete ranges need.
    pub fn get_duties(&self) -> Duties {
        self.lock_state().completeness.duties().clone()
    }

    /// Reports changes of [`Self::get_duties`].
    pub fn watch_duties(&self) -> watch::Receiver<()> {
        self.duty_changes.subscribe()
    }

    /// Runs `look_up`, and returns its result with the meaning of a record that it lacks in `range`.
    pub async fn answer_look_up<T>(
        &self,
        range: AddressRange,
        look_up: impl Future<Output = T>,
    ) -> (T, Answer) {
        let (version, mut answer) = {
            let completeness = &self.lock_state().completeness;
            (
                completeness.get_version(),
                completeness.get_answer(self.get_monotonic_time(), range),
            )
        };
        if answer.verdict == Verdict::Vetoed(Veto::PendingHandoff) {
            self.verification_request.notify_one();
        }
        let result = look_up.await;
        (self.lock_state().completeness).revise_answer(&mut answer, range, version);
        (result, answer)
    }

    /// Whether a look-up of holders that started at `version` may be relied on.
    pub fn is_view_intact_since(&self, version: SliceVersion) -> bool {
        (self.lock_state().completeness).is_view_intact_since(version.sequence_number)
    }

    /// Reports that the store lacks records at `addresses` because it had no room or failed.
    pub fn report_unstored_records(&self, addresses: impl IntoIterator<Item = Address>) {
        let mut state = self.lock_state();
        let ranges = addresses
            .into_iter()
            .map(|address| AddressRange::new(address, 1));
        for range in align_to_chunks(&state, ranges) {
            self.apply_event(&mut state, Event::RecordsUnstored(range));
        }
    }

    /// Returns the chunks in which the store lost records to `syncing`.
    pub fn apply_store_damage(&self) {
        drop(self.lock_state());
    }

    pub fn handle_event(&self, event: Event) {
        self.apply_event(&mut self.lock_state(), event);
    }

    /// Locks the state, and first brings it up to date with the neighborhood and the store.
    pub fn lock_state(&self) -> MutexGuard<'_, SliceState> {
        let mut state = self.state.lock();
        if state.has_disk_failed != self.store.has_disk_failed() {
            state.has_disk_failed = !state.has_disk_failed;
            self.apply_event(&mut state, Event::DiskStateChanged);
        }
        let mut neighborhood = self.membership.get_neighborhood();
        let has_conflict = self
            .network
            .transport()
            .get_incompatible_version()
            .is_some();
        let is_unchanged = |(known, had_conflict): &(_, bool)| {
            Arc::ptr_eq(known, &neighborhood) && *had_conflict == has_conflict
        };
        if !state.view.as_ref().is_some_and(is_unchanged) {
            // The event applies only to a holder in the previous view.
            for peer_id in &neighborhood.separated_departure_ids {
                self.apply_event(&mut state, Event::HolderUnreachable(*peer_id));
            }
            let mut view = create_view(&neighborhood, has_conflict);
            let unmerged_holders = state.completeness.list_unmerged_holders(&view);
            if !unmerged_holders.is_empty() {
                self.membership.report_lost_peers(&unmerged_holders);
                neighborhood = self.membership.get_neighborhood();
                view = create_view(&neighborhood, has_conflict);
            }
            state.view = Some((neighborhood, has_conflict));
            self.apply_event(&mut state, Event::ViewChanged(view));
        }
        for range in align_to_chunks(&state, self.store.take_damaged_ranges()) {
            self.apply_event(&mut state, Event::RecordsDamaged(range));
        }
        state
    }

    pub(super) fn apply_event(&self, state: &mut SliceState, event: Event) {
        let now = self.get_monotonic_time();
        (state.completeness).handle_event(now, Event::TimeRead(self.membership.get_network_time()));
        self.judgment_pacer.run_event(|may_defer| {
            state.completeness.apply_event(now, event, may_defer);
            state.completeness.has_deferred_judgment()
        });
        while let Some(action) = state.completeness.poll_action() {
            match action {
                Action::PublishSlice => self.publish_slice(state),
                Action::PersistClaims => self.persistence_request.notify_one(),
                Action::RunRounds => self.duty_changes.send_replace(()),
            }
        }
    }

    /// Resizes the slice.
    pub(super) fn set_length(&self, state: &mut SliceState, length: u64) {
        let range = round_outward(self.identity.peer_key.peer_id().position(), length);
        self.set_range(state, length, range);
    }

    /// Like [`Self::set_length`], for a `range` that may end before `length` does.
    pub(super) fn set_range(&self, state: &mut SliceState, length: u64, range: AddressRange) {
        // Holders that advertise `complete` can lack records that this peer has acknowledged.
        for (part, &withdrawal) in self
            .build_withdrawals(state, range)
            .iter_range(range.complement())
        {
            let index = self.store.get_index();
            if index
                .iter_range(part)
                .any(|entry| withdrawal.includes_entry(&entry))
            {
                state.undelivered_ranges.insert(part, withdrawal);
                state.unannounced_range = self.membership.get_own_record().slice.range();
                state.withdrawal_count += 1;
                self.announcement_request.notify_one();
            } else {
                state.undelivered_ranges.remove(part);
            }
        }
        state.is_sized = true;
        state.sizing.length = length;
        let old_range = state.completeness.range();
        if range != old_range {
            tracing::debug!(?old_range, ?range, "slice resized");
            let stored_ranges = Vec::from_iter(state.completeness.iter_stored_ranges(range));
            self.apply_event(state, Event::SliceResized(range));
            for added in subtract_ranges(range.subtract(old_range).collect(), stored_ranges) {
                if !self.has_replica(state, added) {
                    self.apply_event(state, Event::RangeFoundEmpty(added));
                }
            }
        }
        state.undelivered_ranges.remove(range);
    }

    /// The ranges that a resizing to `range` leaves with replicas, if the store has any there.
    fn build_withdrawals(&self, state: &SliceState, range: AddressRange) -> RingMap<Withdrawal> {
        let (mut withdrawals, mut held_range) = (RingMap::default(), state.completeness.range());
        if !state.is_sized {
            // An earlier process can have left replicas anywhere.
            withdrawals.insert(AddressRange::FULL, Withdrawal::default());
            for (part, stored) in state.undelivered_ranges.iter_range(AddressRange::FULL) {
                withdrawals.insert(part, *stored);
            }
            let own_id = self.identity.peer_key.peer_id();
            held_range = state.sizing.to_initial_slice(own_id).range();
        }
        for part in held_range.subtract(range) {
            let withdrawal = Withdrawal {
                includes_own_records: true,
                was_reconciled: state
                    .completeness
                    .is_reconciled(self.get_monotonic_time(), part),
            };
            withdrawals.insert(part, withdrawal);
        }
        withdrawals
    }

    /// Advertises the slice and its maximum length.
    pub(super) fn publish_slice(&self, state: &SliceState) {
        // A failed disk may have lost any record that the index lists.
        let limit_states = |slice: Slice| match state.has_disk_failed {
            true => Slice::from_chunks(slice.chunks().iter().map(|chunk| Chunk {
                range: chunk.range,
                state: chunk.state.min(ChunkState::Partial),
            })),
            false => slice,
        };
        let slice = limit_states(state.completeness.build_slice());
        let mut advertised_slice = match state.is_sized {
            true => extend_slice(&slice, state.unannounced_range),
            false => state
                .sizing
                .to_initial_slice(self.identity.peer_key.peer_id()),
        };
        let own_record = self.membership.get_own_record();
        if is_partial_promotion(&own_record.slice, &advertised_slice) {
            advertised_slice = own_record.slice.clone();
        }
        (self.membership).advertise_slice(advertised_slice, state.max_slice_length);
        let reported_slice = limit_states(state.completeness.build_reported_slice());
        for (sender, slice) in [(&self.slice, slice), (&self.reported_slice, reported_slice)] {
            sender.send_if_modified(|published| std::mem::replace(published, slice) != *published);
        }
    }
}

/// Resetting whole chunks keeps the advertised slice small under scattered faults.
fn align_to_chunks(
    state: &SliceState,
    ranges: impl IntoIterator<Item = AddressRange>,
) -> Vec<AddressRange> {
    let chunk_length = compute_chunk_length(state.sizing.length);
    let aligned = ranges
        .into_iter()
        .map(|range| align_outward(range, chunk_length));
    let aligned = std::collections::BTreeSet::from_iter(aligned);
    if aligned.is_empty() {
        Vec::new()
    } else {
        merge_ranges(aligned)
    }
}

fn create_view(neighborhood: &Neighborhood, has_version_conflict: bool) -> View {
    let neighbors = neighborhood.neighbors.iter().map(|peer| Neighbor {
        peer_id: peer.peer_id(),
        machine_id: peer.machine_id.clone(),
        slice: peer.slice.clone(),
        is_suspected: neighborhood.suspected_ids.contains(&peer.peer_id()),
    });
    View {
        epoch: neighborhood.epoch,
        known_range: match neighborhood.is_known {
            false => AddressRange::EMPTY,
            true => neighborhood.known_range,
        },
        neighbors: neighbors.collect(),
        is_partition_suspected: neighborhood.is_partition_suspected,
        has_version_conflict,
        merge_count: neighborhood.merge_count,
        is_merging: neighborhood.is_merging,
        merged_rings: neighborhood.merged_rings.clone(),
    }
}

#[test]
fn view_of_the_maximum_size_covers_only_its_known_range() {
    use crate::membership::{MAX_REQUIRED_PEERS, PeerRecord};

    let record = Arc::new(PeerRecord {
        address: lumen_net::PeerAddress::new(lumen_core::PeerId([1; 32]), Vec::new()),
        machine_id: "machine".into(),
        version: 0,
        max_slice_length: 0,
        wire_revision: 0,
        allowance_bytes: None,
        slice: Slice::default(),
    });
    let neighborhood = Neighborhood {
        is_known: true,
        known_range: AddressRange::new(0, 1 << 30),
        neighbors: vec![record; MAX_REQUIRED_PEERS],
        epoch: 0,
        merge_count: 0,
        is_merging: false,
        merged_rings: Vec::new(),
        suspected_ids: Default::default(),
        separated_departure_ids: Default::default(),
        is_partition_suspected: false,
    };
    assert_eq!(
        create_view(&neighborhood, false).known_range,
        neighborhood.known_range
    );
}
