//! One peer's state machine: its events and actions.

mod judgment;
mod partial_holders;
mod queries;
mod reverted_stores;
mod time;
mod withdrawn_claims;
mod witnesses;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{
    iter_acknowledging_ranges, iter_complete_ranges, merge_ranges, subtract_ranges,
};
use lumen_core::{AddressRange, Chunk, ChunkState, PeerId, RingMap, Timestamp};

use self::partial_holders::PartialHolders;
use crate::announcements::Announcements;
use crate::claim::{MAX_DEPARTED_COUNT, intersect_gaps, truncate_claims};
use crate::clock::ClaimClock;
use crate::evidence::{Evidence, Report};
use crate::gossip_failures::GossipFailures;
use crate::holders::RecentHolders;
use crate::log_extents::LogExtents;
use crate::lost_holders::LostHolders;
use crate::merge::MergeProgress;
use crate::quorum::has_quorum;
use crate::recent_rounds::RecentRounds;
use crate::separation::SeparatedHolders;
use crate::statuses::{Status, Statuses};
use crate::{
    Announcement, Claim, Duties, Gap, HolderSet, Lineage, LogExtent, MergeLevel, Neighbor,
    PartialHistory, Tally, Version, View,
};

/// How long a round permits confirming absence, and how long a holder set keeps its time. It is
/// half of the 10 minutes for which a read may miss a record.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_mins(5);
/// The claims of withdrawn ranges that are kept, newest first.
const MAX_WITHDRAWN_CLAIM_COUNT: usize = 16;

/// Beyond this many, the rounds with departed peers are forgotten.
const MAX_REPORTING_PEER_COUNT: usize = 1024;

/// A successful round that this peer initiated.
#[derive(Clone, Debug)]
pub struct Round {
    /// The remote peer.
    pub peer_id: PeerId,
    /// [`Completeness::get_version`] from before the own snapshot.
    pub version: Version,
    /// The time up to which the round compared the stores.
    pub started_at: Duration,
    /// The remote peer's [`Completeness::list_chunks_since`].
    pub remote_chunks: Vec<Chunk>,
    /// The remote peer's [`Completeness::list_claims_since`], in a transfer or a check.
    pub remote_claims: Vec<(AddressRange, Claim)>,
    /// What the round achieved in `remote_chunks`; `None` in a check, which only downloads.
    pub level: Option<MergeLevel>,
}

/// An input of [`Completeness`].
#[derive(Clone, Debug)]
pub enum Event {
    /// This peer founds the network, so its slice is complete.
    NetworkFounded,
    /// The neighborhood changed.
    ViewChanged(View),
    /// A reading of network time.
    TimeRead(Timestamp),
    /// Another peer's [`Completeness::get_claim_time`].
    ClaimTimeReceived(Timestamp),
    /// Another holder's [`Duties::open_lineages`].
    OpenLineagesReceived(Vec<(AddressRange, Lineage)>),
    /// An entry of another holder's [`Duties::missing_partial_holders`].
    MissingHoldersReceived(AddressRange, PartialHistory),
    /// The [`Completeness::get_log_extent`] in a peer's response, or the own extent at the start.
    LogExtentRead(PeerId, LogExtent),
    /// The same in a peer's request, which can be a replay.
    LogExtentReceived(PeerId, LogExtent),
    /// A holder's [`Completeness::list_forwarded_extents`], or the stored extents at the start.
    LogExtentsInherited(Vec<(PeerId, LogExtent)>),
    /// The holder set is due: soon after each change of the view, and at least once a minute.
    Tick,
    /// The slice now covers this range.
    SliceResized(AddressRange),
    /// The store has no replica in this range, which has just joined the slice.
    RangeFoundEmpty(AddressRange),
    /// Replicas in this range, outside the slice, are about to be deleted, once the claims are durable.
    DeletionStarted(AddressRange),
    /// The store has lost records in this range.
    RecordsDamaged(AddressRange),
    /// The store refused records in this range.
    RecordsUnstored(AddressRange),
    /// The disk has stopped or resumed taking writes, so the store must catch up as after a restart.
    DiskStateChanged,
    /// A round succeeded.
    RoundFinished(Round),
    /// A gossip round with this peer failed, or has not finished.
    GossipFailed(PeerId),
    /// This holder does not answer, although a third peer probably reaches it.
    HolderUnreachable(PeerId),
    /// A read or a listing of this peer could not prove absence in this range.
    ProofFailed(AddressRange, Tally),
    /// Transfers from this peer have failed repeatedly.
    TransferFailed(PeerId),
    /// A check with this peer, which started at this version, failed or was given up.
    CheckFailed(PeerId, Version),
    /// A peer announced or canceled a handoff.
    HandoffAnnounced(PeerId, Announcement),
    /// An earlier process, or a holder in a check, had these announcements, each with its sender.
    AnnouncementsInherited(Vec<(PeerId, Announcement)>),
    /// The sender, asked after this announcement had arrived, has no undelivered replica in its range.
    /// An inherited announcement also ends if its sender is offline.
    HandoffFinished(PeerId, Announcement),
    /// Ends the deferral that [`Completeness::has_deferred_judgment`] reports.
    JudgmentDue,
    /// An operator declares that the holders which are missing now will not return. A range that
    /// also awaits checks with online holders becomes complete after those.
    LossAccepted,
    /// An operator has declared, here or at a neighbor, that these separated holders will not return.
    HoldersDismissed(Vec<PeerId>),
    /// Limits [`Completeness::duties`] after a restart to this many `Syncing` addresses at a time,
    /// from the peer's position. `None` removes the limit.
    CatchUpLimited(Option<u64>),
}

/// An output of [`Completeness`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Action {
    /// Advertise [`Completeness::build_slice`].
    PublishSlice,
    /// Make [`Completeness::claims`] durable.
    PersistClaims,
    /// Run the rounds of [`Completeness::duties`].
    RunRounds,
}

/// Decides which parts of one peer's slice are complete. After each [`Self::handle_event`], call
/// [`Self::poll_action`] until it returns `None`. Times are monotonic, from any fixed origin.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Completeness {
    own_id: PeerId,
    machine_id: Arc<str>,
    view: View,
    /// Network time at the monotonic time 0.
    time_origin: Timestamp,
    clock: ClaimClock,
    /// When the view last had a reason to lack holders.
    disrupted_at: Version,
    statuses: Statuses,
    claims: RingMap<Claim>,
    evidence: Evidence,
    duties: Duties,
    /// See [`Event::CatchUpLimited`].
    catch_up_length: Option<u64>,
    recent_holders: RecentHolders,
    lost_holders: LostHolders,
    log_extents: LogExtents,
    recent_rounds: RecentRounds,
    /// The last holder set before this process or epoch. It also names holders of other ranges.
    observed_set: Option<Arc<HolderSet>>,
    /// When a claim outside the slice last kept a read of this peer from proving absence.
    vetoed_at: RingMap<Duration>,
    /// When [`Veto::AuthorAudits`](crate::Veto::AuthorAudits) ends.
    audit_deadlines: RingMap<Duration>,
    /// The holders that a range missed at [`Event::LossAccepted`], until it is complete or reset.
    dismissed_ids: RingMap<BTreeSet<PeerId>>,
    gossip_failures: GossipFailures,
    partial_holders: PartialHolders,
    merge_progress: MergeProgress,
    separated_holders: SeparatedHolders,
    announcements: Announcements,
    has_deferred_judgment: bool,
    actions: BTreeSet<Action>,
}

impl Completeness {
    /// Starts with an empty slice and the `claims` that were last made durable.
    pub fn new(own_id: PeerId, machine_id: Arc<str>, claims: RingMap<Claim>) -> Self {
        Self {
            own_id,
            machine_id,
            view: View::default(),
            time_origin: Timestamp::default(),
            clock: ClaimClock::default(),
            disrupted_at: Version::default(),
            statuses: Statuses::default(),
            observed_set: find_last_holder_set(&claims),
            vetoed_at: RingMap::default(),
            audit_deadlines: RingMap::default(),
            dismissed_ids: RingMap::default(),
            gossip_failures: GossipFailures::default(),
            claims,
            evidence: Evidence::default(),
            duties: Duties::default(),
            catch_up_length: None,
            recent_holders: RecentHolders::default(),
            partial_holders: PartialHolders::default(),
            lost_holders: LostHolders::default(),
            log_extents: LogExtents::default(),
            recent_rounds: RecentRounds::default(),
            merge_progress: MergeProgress::default(),
            separated_holders: SeparatedHolders::default(),
            announcements: Announcements::default(),
            has_deferred_judgment: false,
            actions: Default::default(),
        }
    }

    /// Applies `event`.
    pub fn handle_event(&mut self, now: Duration, event: Event) {
        self.apply_event(now, event, false);
    }

    /// Like [`Self::handle_event`]. With `may_defer`, a view or the result of a round takes effect
    /// at once, but promotions and [`Self::duties`] wait for [`Event::JudgmentDue`].
    pub fn apply_event(&mut self, now: Duration, event: Event, may_defer: bool) {
        let is_deferred = may_defer
            && matches!(
                event,
                Event::ViewChanged(_)
                    | Event::RoundFinished(_)
                    | Event::TransferFailed(_)
                    | Event::CheckFailed(..)
            );
        let is_loss_accepted = matches!(event, Event::LossAccepted);
        match event {
            Event::NetworkFounded => self.found_network(now),
            Event::ViewChanged(view) => self.apply_view(now, view),
            Event::TimeRead(time) => return self.apply_time(now, time),
            Event::ClaimTimeReceived(time) => return self.advance_clock(now, time),
            Event::OpenLineagesReceived(lineages) => {
                for (range, lineage) in lineages {
                    match lineage == Lineage::for_partial_holders() {
                        true => self.mark_open_claim(range),
                        false => self.store_open_lineage(range, &lineage),
                    }
                }
            }
            Event::MissingHoldersReceived(range, history) => {
                self.store_missing_holders(range, &history)
            }
            Event::LogExtentRead(peer_id, extent) => {
                return self.log_extents.set_current(peer_id, extent);
            }
            Event::LogExtentReceived(peer_id, extent) => {
                return self.log_extents.insert_extent(peer_id, extent);
            }
            Event::LogExtentsInherited(extents) => {
                if !self.inherit_extents(extents) {
                    return;
                }
            }
            Event::Tick => {
                self.prune_extents(now);
                let version = self.statuses.version;
                self.record_holder_set(now);
                if self.statuses.version == version {
                    return;
                }
            }
            Event::SliceResized(range) if range == self.statuses.range => return,
            Event::SliceResized(range) => self.resize_slice(now, range),
            Event::CatchUpLimited(length) if length == self.catch_up_length => return,
            Event::CatchUpLimited(length) => self.catch_up_length = length,
            Event::RangeFoundEmpty(range) => {
                (self.statuses.by_address).update_range(range, |status| {
                    status.is_new = status.state == ChunkState::Syncing;
                });
            }
            Event::RecordsDamaged(range) => self.apply_damage(range),
            Event::RecordsUnstored(range) => self.reset_range(range, mark_as_lagging),
            Event::DiskStateChanged => self.reset_range(AddressRange::FULL, return_to_syncing),
            Event::RoundFinished(round) => self.apply_round(now, round),
            Event::TransferFailed(peer_id) => {
                self.evidence.failed_source_ids.insert(peer_id);
            }
            Event::DeletionStarted(range) => return self.forget_withdrawn_records(range),
            Event::CheckFailed(peer_id, version) => {
                if !self.has_reset_since(self.statuses.range, version) {
                    self.evidence.failed_ids.insert(peer_id);
                }
            }
            Event::HandoffAnnounced(sender_id, announcement) => {
                return self.announcements.insert(now, sender_id, announcement);
            }
            Event::AnnouncementsInherited(announcements) => {
                for (sender_id, announcement) in announcements {
                    self.announcements.inherit(now, sender_id, announcement);
                }
                return;
            }
            Event::HolderUnreachable(peer_id) => {
                if let Some(peer) = self.view.find_neighbor(peer_id) {
                    (self.separated_holders).add_unreachable(peer, self.statuses.range);
                }
                return;
            }
            Event::HandoffFinished(sender_id, announcement) => {
                return self.announcements.cancel(sender_id, announcement);
            }
            Event::GossipFailed(peer_id) => return self.gossip_failures.record_failure(peer_id),
            Event::ProofFailed(range, tally) => return self.note_failed_proof(now, range, &tally),
            Event::HoldersDismissed(peer_ids) => self.separated_holders.remove_holders(&peer_ids),
            Event::LossAccepted => self.drop_vetoing_claims(now),
            Event::JudgmentDue => {}
        }
        self.has_deferred_judgment = is_deferred;
        if !is_deferred {
            self.judge_pending_ranges(now, is_loss_accepted);
        }
    }

    /// Whether an event awaits [`Event::JudgmentDue`].
    pub fn has_deferred_judgment(&self) -> bool {
        self.has_deferred_judgment
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_first()
    }

    /// If the store has claims of an earlier network, its other ranges get a gap that ends now.
    fn found_network(&mut self, now: Duration) {
        let (range, state) = (self.statuses.range, ChunkState::Complete);
        self.resume_clock(now, &[]);
        let time = self.get_time(now);
        for (part, claim) in Vec::from_iter(self.iter_stored_claims(range)) {
            if self.claims.get(part.start()).is_none() && !claim.is_founding() {
                let gaps = intersect_gaps(&[claim.to_lineage()], time);
                self.claims.insert(part, Claim { gaps, ..claim });
            }
        }
        let version = self.statuses.advance_version();
        self.statuses.promote_chunk(Chunk { range, state }, version);
        self.statuses.reconciled_at.insert(range, now);
        self.actions.insert(Action::PublishSlice);
        self.record_holder_set(now);
    }

    fn apply_view(&mut self, now: Duration, mut view: View) {
        view.neighbors.sort_unstable_by_key(|peer| peer.peer_id);
        let is_new_epoch = view.epoch != self.view.epoch;
        if is_new_epoch {
            self.observed_set = find_last_holder_set(&self.claims);
            self.gossip_failures = GossipFailures::default();
            self.reset_range(AddressRange::FULL, return_to_syncing);
        }
        self.retain_unfinished_merges(&mut view);
        (self.merge_progress).discard_outdated_rounds(&self.view, &view);
        let was_disrupted = self.find_view_veto().is_some();
        let previous_view = std::mem::replace(&mut self.view, view);
        (self.lost_holders).record_view_change(now, &previous_view, &self.view);
        (self.separated_holders).record_view_change(
            now,
            &previous_view,
            &self.view,
            &self.claims,
            self.statuses.range,
        );
        // The claims also name this peer, which is in no view.
        self.separated_holders.remove_holders(&[self.own_id]);
        if was_disrupted || is_new_epoch || previous_view.merge_count != self.view.merge_count {
            self.disrupted_at = self.statuses.advance_version();
        }
        for peer in &previous_view.neighbors {
            self.evidence.remove_outdated_reports(peer, &self.view);
            if !is_new_epoch && self.view.find_neighbor(peer.peer_id).is_none() {
                self.await_departed_source(peer);
            }
        }
        let is_online = |peer_id: &PeerId| self.view.find_neighbor(*peer_id).is_some();
        self.evidence.failed_ids.retain(is_online);
        self.gossip_failures.retain_peers(is_online);
        (self.dismissed_ids)
            .update_range(AddressRange::FULL, |ids| ids.retain(|id| !is_online(id)));
        self.evidence.failed_source_ids.retain(is_online);
        if self.evidence.reports.len() > MAX_REPORTING_PEER_COUNT {
            self.evidence
                .reports
                .retain(|peer_id, _| is_online(peer_id));
        }
    }

    /// Membership reports only recent merges. Adds to `view` each earlier ring with a due round in a
    /// range where its unreconciled holders form a write quorum.
    fn retain_unfinished_merges(&self, view: &mut View) {
        for ring in &self.view.merged_rings {
            if view.merged_rings.iter().any(|it| ring.is_subset(it)) {
                continue;
            }
            let ranges = (self.separated_holders)
                .list_ranges_with_quorum(self.statuses.range, |peer_id| ring.contains(&peer_id));
            let has_due_round = |range| {
                !(self
                    .merge_progress
                    .list_ring_rounds(view, ring, range, MergeLevel::Reconciled))
                .is_empty()
            };
            if ranges.into_iter().any(has_due_round) {
                view.merged_rings.push(ring.clone());
            }
        }
    }

    /// A peer that was complete where this store is not shows that the range went on after the own
    /// claim, so that claim's holders no longer suffice without it.
    fn await_departed_source(&mut self, peer: &Neighbor) {
        for range in iter_complete_ranges(peer.slice.chunks()) {
            let holder = peer.to_holder(range);
            let is_incomplete = |status: &Status| status.state < ChunkState::Complete;
            for part in self.statuses.list_ranges(range, is_incomplete) {
                (self.claims).update_range(part, |claim| claim.add_holder(&holder));
                self.actions.insert(Action::PersistClaims);
            }
        }
    }

    /// A withdrawn range keeps its claim, which names the holders that took it over.
    fn resize_slice(&mut self, now: Duration, range: AddressRange) {
        self.record_holder_set(now);
        let outside = range.complement();
        let claims = self.claims.iter_range(outside);
        let mut withdrawn =
            Vec::from_iter(claims.map(|(part, claim)| (part, claim.restrict_holders(part))));
        withdrawn.sort_by_key(|(_, claim)| std::cmp::Reverse(claim.last_holders.recorded_at));
        self.claims.remove(outside);
        for (part, mut claim) in withdrawn.into_iter().take(MAX_WITHDRAWN_CLAIM_COUNT) {
            claim
                .partial_history
                .drop_if_holders_are_online(&self.view, self.own_id);
            self.claims.insert(part, claim);
        }
        self.statuses.resize(range);
        self.evidence.reset_range(outside);
        self.recent_rounds.remove_range(outside);
        self.dismissed_ids.remove(outside);
        self.actions
            .extend([Action::PublishSlice, Action::PersistClaims]);
    }

    /// Other withdrawn ranges keep their claims: this store may be their last source.
    fn forget_withdrawn_records(&mut self, range: AddressRange) {
        for outside in range.subtract(self.statuses.range) {
            (self.claims).update_range(outside, |claim| {
                claim.stored_through = Timestamp::MIN;
                claim.is_handed_off = true;
            });
        }
        self.actions.insert(Action::PersistClaims);
    }

    /// The store stops being evidence in `range`, also where it has withdrawn.
    fn apply_damage(&mut self, range: AddressRange) {
        self.claims.update_range(range, Claim::mark_as_damaged);
        self.actions.insert(Action::PersistClaims);
        self.reset_range(range, return_to_syncing);
    }

    fn reset_range(&mut self, range: AddressRange, update: impl Fn(&mut Status, Version)) {
        self.statuses.reset_range(range, update);
        self.evidence.reset_range(range);
        self.recent_rounds.remove_range(range);
        self.dismissed_ids.remove(range);
        self.partial_holders.start_times.remove(range);
        self.actions.insert(Action::PublishSlice);
    }

    /// Where this store is complete and does not continue `lineage`, it checks the holders again.
    /// It thereby learns the claim, and keeps it after its sender has left.
    fn compare_lineage(&mut self, range: AddressRange, lineage: &Lineage) {
        let open_parts = (self.claims.iter_range(range))
            .filter_map(|(part, claim)| claim.lacks_lineage(lineage).then_some(part));
        for part in Vec::from_iter(open_parts) {
            self.mark_open_claim(part);
        }
    }

    fn mark_open_claim(&mut self, range: AddressRange) {
        for settled_range in self.statuses.list_ranges(range, |it| !it.is_pending()) {
            (self.statuses.by_address).update_range(settled_range, |it| it.has_open_claim = true);
            self.actions.insert(Action::PublishSlice);
        }
    }

    /// The store has the records of the remote peer of `round`.
    fn apply_download(&mut self, round: &Round) {
        for range in iter_acknowledging_ranges(&round.remote_chunks) {
            for part in (self.statuses).list_ranges(range, |it| it.reset_at <= round.version) {
                (self.recent_rounds).record_round(round.peer_id, part, round.started_at);
            }
        }
        for range in iter_complete_ranges(&round.remote_chunks) {
            self.separated_holders.record_round(round.peer_id, range);
        }
        let ranges = iter_complete_ranges(&round.remote_chunks);
        let ranges = ranges.flat_map(|range| range.intersect(self.statuses.range));
        let unreachable = self.gossip_failures.list_ranges_with_quorum(&self.view);
        for range in subtract_ranges(ranges.collect(), unreachable) {
            self.statuses.reconciled_at.insert(range, round.started_at);
        }
    }

    fn apply_round(&mut self, now: Duration, round: Round) {
        if let Some(level) = round.level {
            (self.merge_progress).record_round(
                &self.view,
                round.peer_id,
                &round.remote_chunks,
                level,
            );
        }
        if round.level == Some(MergeLevel::Reconciled) {
            self.gossip_failures.record_success(round.peer_id);
            self.apply_download(&round);
        } else if round.level == Some(MergeLevel::Downloaded) {
            // A holder that was merely slow does not stand for the unreachable ones.
            self.gossip_failures.retain_peers(|it| *it != round.peer_id);
            self.apply_download(&round);
        }
        let is_valid = |status: &Status| status.is_pending() && status.reset_at <= round.version;
        let loss_time = self.log_extents.find_loss_time(round.peer_id);
        for (range, mut claim) in truncate_claims(round.remote_claims) {
            if let Some(time) = loss_time {
                claim.mark_as_reverted(time);
            }
            if let Some(time) = claim.find_min_clock_time() {
                self.advance_clock(now, time);
            }
            self.compare_lineage(range, &claim.to_lineage());
            let report = Report {
                checked_at: round.level.is_none().then_some(round.started_at),
                claim,
            };
            for part in self.statuses.list_ranges(range, is_valid) {
                for holder in report.claim.separated_holders.iter() {
                    if holder.peer_id != self.own_id {
                        (self.separated_holders).inherit_holder(now, holder, part, &self.view);
                    }
                }
                let reports = self.evidence.reports.entry(round.peer_id).or_default();
                reports.insert(part, report.clone());
            }
        }
    }

    /// Advances the claims of the complete ranges, if their holders changed or a refresh is due.
    fn record_holder_set(&mut self, now: Duration) {
        // After a restart, only the claims name the holders beyond the partition.
        if self.view.is_partition_suspected {
            for (range, claim) in self.claims.iter_range(self.statuses.range) {
                (self.recent_holders).add_stored_holders(now, range, &claim.last_holders.holders);
            }
        }
        // No view need have shown an inherited holder as one that acknowledges writes.
        let separated_ranges = match self.view.is_partition_suspected {
            true => vec![self.statuses.range],
            false => {
                (self.separated_holders).list_ranges_with_quorum(self.statuses.range, |_| true)
            }
        };
        for range in separated_ranges {
            let holders = Vec::from_iter(
                self.separated_holders
                    .iter_holders(range)
                    .filter(|it| self.separated_holders.is_inherited(it.peer_id)),
            );
            self.recent_holders.add_stored_holders(now, range, &holders);
        }
        let separated = &self.separated_holders;
        for holder in separated.list_holders_with_due_round(self.statuses.range, &self.view) {
            self.recent_holders.renew_holder(now, &holder);
        }
        let own = Neighbor {
            peer_id: self.own_id,
            machine_id: self.machine_id.clone(),
            slice: self.build_slice(),
            is_suspected: false,
        };
        self.record_partial_holders(now, &own);
        let list_complete_ranges = |range, is_lagging: bool| {
            self.statuses.list_ranges(range, |status| {
                status.state == ChunkState::Complete && status.is_lagging == is_lagging
            })
        };
        let unreconciled = Vec::from_iter(
            (list_complete_ranges(AddressRange::FULL, false).into_iter())
                .flat_map(|range| self.list_unreconciled_ranges(now, range)),
        );
        let mut lagging = list_complete_ranges(AddressRange::FULL, true);
        lagging.extend(&unreconciled);
        let separated = &self.separated_holders;
        lagging.extend(separated.list_ranges_with_quorum(self.statuses.range, |_| true));
        let is_offline = |peer_id| self.view.find_neighbor(peer_id).is_none();
        let unmerged = Vec::from_iter(
            (list_complete_ranges(AddressRange::FULL, false).into_iter())
                .flat_map(|range| separated.list_ranges_with_quorum(range, is_offline)),
        );
        let recorded_at = self.get_time(now);
        let holder_set = Arc::new(HolderSet {
            recorded_at,
            network_time: Some(self.get_network_time(now)),
            estimated_outage: self.clock.get_recent_outage(recorded_at),
            holders: (self.recent_holders).update_holders(now, &own, &self.view, &lagging),
        });
        // A round with a remaining holder would not fetch what only the former ones have.
        let former = merge_ranges(self.recent_holders.iter_ranges_with_former_holders());
        for range in unreconciled {
            for part in former.iter().flat_map(|it| it.intersect(range)) {
                self.reset_range(part, mark_as_lagging);
            }
        }
        for range in unmerged {
            self.reset_range(range, mark_as_lagging);
        }
        let is_recorded = |claim: &Claim| {
            let age = holder_set.recorded_at.0.abs_diff(claim.stored_through.0);
            let [network_time, stored_time] =
                [&holder_set, &claim.last_holders].map(|it| it.get_network_time().0);
            Duration::from_micros(age.max(network_time.abs_diff(stored_time))) < REFRESH_INTERVAL
                && claim.last_holders.network_time.is_some()
                && claim.stored_through == claim.last_holders.recorded_at
                && claim.last_holders.holders == holder_set.holders
        };
        let ranges = iter_complete_ranges(own.slice.chunks());
        let claims = Vec::from_iter(ranges.flat_map(|range| self.iter_stored_claims(range)));
        if !claims.iter().all(|(_, claim)| is_recorded(claim)) {
            let departed_ids = self.recent_holders.list_departed_ids();
            let can_save = has_quorum(holder_set.holders.iter().map(|it| &*it.machine_id));
            for (range, claim) in claims {
                let is_founding = self.view.neighbors.is_empty()
                    && (claim.is_founding() || claim.may_be_unmarked_founding(self.own_id));
                let founding_gap = Gap {
                    start: Timestamp::MIN,
                    end: holder_set.recorded_at,
                };
                let gaps = if is_founding {
                    Arc::from([founding_gap])
                } else {
                    claim.gaps
                };
                let quorum_lost_at = claim.quorum_lost_at.filter(|_| !can_save);
                let departed_ids = match quorum_lost_at {
                    None => departed_ids.clone(),
                    Some(_) => {
                        let ids =
                            BTreeSet::from_iter(departed_ids.iter().chain(&*claim.departed_ids));
                        ids.into_iter().copied().take(MAX_DEPARTED_COUNT).collect()
                    }
                };
                let claim = Claim {
                    departed_ids,
                    quorum_lost_at: quorum_lost_at.or((!can_save).then_some(recorded_at)),
                    open_claims: claim.open_claims,
                    partial_history: claim.partial_history,
                    ..Claim::from_holder_set(holder_set.clone(), gaps)
                };
                self.claims.insert(range, claim);
            }
            self.actions.insert(Action::PersistClaims);
        }
    }
}

/// An inherited claim is restricted to its range, so a set that this store recorded is preferred.
fn find_last_holder_set(claims: &RingMap<Claim>) -> Option<Arc<HolderSet>> {
    let claims = claims
        .iter_range(AddressRange::FULL)
        .map(|(_, claim)| claim);
    let last = claims.filter(|claim| claim.is_dated()).max_by_key(|claim| {
        let recorded_at = claim.last_holders.recorded_at;
        (
            claim.stored_through == recorded_at,
            recorded_at,
            claim.last_holders.holders.len(),
        )
    });
    last.map(|claim| claim.last_holders.clone())
}

fn return_to_syncing(status: &mut Status, version: Version) {
    (status.state, status.state_since) = (ChunkState::Syncing, version);
}

fn mark_as_lagging(status: &mut Status, _: Version) {
    status.is_lagging = true;
}
