//! This peer as a voter and as a requester: the driver of `lumen_quorum`.
//!
//! `reconfiguration` changes the voters. docs/quorums.md describes the protocol.

mod collection;
mod exchange;
mod future_writes;
mod missing_quorum;
mod monitor;
mod persistence;
pub mod protocol;
mod recovery_times;
mod tasks;
mod view;
mod watcher;

use std::sync::Arc;

use lumen_core::ranges::RangeSet;
use lumen_core::{AddressRange, PeerId};
use lumen_net::Network;
use lumen_quorum::{
    Ballot, HistoryMap, KnownHistories, Ledger, OpenBallot, Rule, Tally, VoterState,
};
use lumen_store::Store;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub use self::missing_quorum::MissingQuorum;
pub(crate) use self::persistence::{read_ledger, remove_ledger};
pub(crate) use self::recovery_times::{RecoveryTimes, read_recovery_times};
pub(crate) use self::view::VoterView;
pub(crate) use self::watcher::VoterWatcher;
use crate::Environment;
use crate::membership::Membership;

/// The cache of histories outside the slice is emptied beyond this many ranges, about 1 MB.
const MAX_CACHED_RANGE_COUNT: usize = 1024;

struct VotingState {
    voter: VoterState,
    /// The damage that the slice has yet to take.
    damaged_ranges: RangeSet,
    /// The store's count of the findings that `voter` has recorded.
    damage_count: u64,
}

/// Issues this peer's ballots, and collects those of others.
pub(crate) struct Voting {
    own_id: PeerId,
    environment: Arc<Environment>,
    network: Arc<Network>,
    membership: Arc<Membership>,
    store: Arc<Store>,
    state: Mutex<VotingState>,
    /// What the latest operations have learned. These are only hints.
    cached_histories: Mutex<HistoryMap>,
    changes: watch::Sender<()>,
    /// For the changes that are stored at once.
    persistence_request: Notify,
    persistence_lock: Arc<tokio::sync::Mutex<()>>,
    /// Signals a new target range in the own record.
    pub target_range_changed: Notify,
    missing_quorums: Mutex<Vec<MissingQuorum>>,
    /// When a view last found the network saturated.
    saturated_at: Mutex<Option<Instant>>,
    ranges_without_quorum: watch::Sender<Vec<AddressRange>>,
    recovery_times: watch::Sender<RecoveryTimes>,
}

impl Voting {
    /// Locks the state, and first records the store's damage, so that no vote overlooks it.
    fn lock_state(&self) -> MutexGuard<'_, VotingState> {
        let mut state = self.state.lock();
        // A record that is lost again after this is among the damage below, or that of the next call.
        let lost_ids = state.voter.ledger().iter_lost_ids();
        for id in Vec::from_iter(lost_ids.filter(|id| self.store.contains_record(id))) {
            state.voter.record_return(id);
            self.report_change();
        }
        let (damaged_ranges, lost_ids) = self.store.take_damage();
        if !damaged_ranges.is_empty() {
            (lost_ids.into_iter()).for_each(|id| state.voter.record_lost_record(id));
            if damaged_ranges == [AddressRange::FULL] {
                state.voter.record_loss(AddressRange::FULL);
            }
            (damaged_ranges.into_iter()).for_each(|range| state.damaged_ranges.insert(range));
            state.damage_count = self.store.get_reported_damage_count();
            self.report_change();
        }
        state
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&VoterState) -> T) -> T {
        read(&self.lock_state().voter)
    }

    /// Runs `update`, and has any change stored in the background.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut VoterState) -> T) -> T {
        let voter = &mut self.lock_state().voter;
        let previous = (voter.ledger().clone(), voter.held_range());
        let result = update(voter);
        if (&previous.0, previous.1) != (voter.ledger(), voter.held_range()) {
            self.report_change();
        }
        result
    }

    /// The current ledger.
    pub fn get_ledger(&self) -> Ledger {
        self.read_state(|state| state.ledger().clone())
    }

    /// Reports changes of the ledger and of the held range, and new damage.
    pub fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Call this before the work on `ranges`: a look-up, an index snapshot, or the storing of records.
    pub fn open_ballot(&self, ranges: &[AddressRange]) -> OpenBallot {
        self.read_state(|state| state.open_ballot(ranges))
    }

    /// Call this after the work is durable.
    pub fn close_ballot(&self, open: OpenBallot, known: &KnownHistories) -> Ballot {
        // A failed disk may have lost any record that the index lists. Its stamps go too: it cannot store a
        // recovery, so its old lineage would block every requester that learns of it.
        let mut ballot = self.read_state(|state| state.close_ballot(&open, known));
        ballot.recovery_time = self.get_recovery_times().latest;
        match self.store.has_disk_failed() {
            true => Ballot::default(),
            false => ballot,
        }
    }

    /// Starts an operation on `ranges` that needs a quorum of every lineage in the own ledger. The cached
    /// histories are its hints elsewhere.
    pub fn create_tally(&self, rule: Rule, ranges: &[AddressRange]) -> Tally {
        let hints = self.cached_histories.lock().clip_to_ranges(ranges);
        self.read_state(|state| Tally::from_ledger(rule, ranges, state.ledger(), hints))
    }

    /// Merges the histories of `tally` into the ledger where it has a use for them, and caches them.
    pub fn learn_histories(&self, tally: &Tally) {
        self.merge_histories(tally.histories());
        let mut cache = self.cached_histories.lock();
        // The single addresses of reads would only evict the useful entries.
        for (range, history) in tally.histories().iter().filter(|it| it.0.length() > 1) {
            if cache.iter_parts(range).any(|(_, cached)| cached != history) {
                if cache.iter().count() >= MAX_CACHED_RANGE_COUNT {
                    *cache = HistoryMap::default();
                }
                cache.insert(range, history.clone());
            }
        }
    }

    /// Merges `histories` into the ledger, which is stored in the background. Returns whether that
    /// is urgent: it is not for the later voters of a known lineage, if this peer is none of them.
    pub fn merge_histories(&self, histories: &HistoryMap) -> bool {
        let voter = &mut self.lock_state().voter;
        let is_urgent = histories.iter().any(|(range, history)| {
            let mut voters = history.iter_configurations().flat_map(|it| it.voters());
            let mut own_parts = voter.ledger().histories().iter_parts(range);
            let lineages = || history.branches().keys();
            voters.any(|it| it.peer_id == self.own_id)
                || own_parts.any(|(part, own_history)| {
                    part.overlaps(voter.held_range())
                        && !own_history.branches().keys().eq(lineages())
                })
                || lineages().len() != 1
                || history.iter_installed().next().is_none()
        });
        match voter.merge_histories(histories) {
            true if is_urgent => self.report_change(),
            true => self.changes.send_replace(()),
            false => {}
        }
        is_urgent
    }

    fn report_change(&self) {
        self.changes.send_replace(());
        self.persistence_request.notify_one();
    }

    /// The addresses that the slice must cover, because this peer can vote there.
    pub fn list_named_ranges(&self) -> Vec<AddressRange> {
        self.read_state(|state| state.ledger().list_named_ranges())
    }

    /// See [`Ledger::unspread_ranges`].
    pub fn list_unspread_ranges(&self) -> Vec<AddressRange> {
        self.read_state(|state| state.ledger().unspread_ranges().to_vec())
    }

    /// Makes `range` the addresses at which this peer votes, and forgets the histories outside it.
    /// Returns false, and changes nothing, if that would drop a held address that names this peer.
    pub fn try_set_held_range(&self, range: AddressRange) -> bool {
        self.update_state(|state| state.try_set_held_range(range))
    }

    /// Returns and clears the addresses at which the store has lost records.
    pub fn take_damaged_ranges(&self) -> Vec<AddressRange> {
        std::mem::take(&mut self.lock_state().damaged_ranges).list_ranges()
    }

    /// Reports the held ranges that have no quorum.
    pub fn watch_missing_quorums(&self) -> watch::Receiver<Vec<AddressRange>> {
        self.ranges_without_quorum.subscribe()
    }
}
