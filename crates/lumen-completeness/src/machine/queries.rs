//! The questions that [`Completeness`] answers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{
    iter_acknowledging_ranges, iter_complete_ranges, merge_ranges, subtract_ranges,
};
use lumen_core::{AddressRange, Chunk, ChunkState, PeerId, RingMap, Slice, Timestamp};

use super::{Completeness, REFRESH_INTERVAL};
use crate::claim::{
    MAX_LOST_HOLDER_COUNT, MAX_RECONCILED_HOLDER_COUNT, MAX_SEPARATED_HOLDER_COUNT,
};
use crate::quorum::count_machines;
use crate::statuses::Status;
use crate::{
    Announcement, Answer, Claim, Duties, Holder, MergeLevel, Verdict, Version, Veto, View,
};

impl Completeness {
    /// The addresses of the slice.
    pub fn range(&self) -> AddressRange {
        self.statuses.range
    }

    /// What must survive a restart.
    pub fn claims(&self) -> &RingMap<Claim> {
        &self.claims
    }

    /// The rounds that the pending ranges need.
    pub fn duties(&self) -> &Duties {
        &self.duties
    }

    /// The slice that other peers see. A lagging range stays `Complete` in it:
    /// otherwise no peer of a full network could confirm a handoff, which is what makes room.
    pub fn build_slice(&self) -> Slice {
        self.statuses.build_slice(|status| status.state)
    }

    /// The slice that users see, in which a lagging range is `Partial`.
    pub fn build_reported_slice(&self) -> Slice {
        self.statuses
            .build_slice(|status| match status.is_pending() {
                true => status.state.min(ChunkState::Partial),
                false => status.state,
            })
    }

    /// Read this before taking an index snapshot or looking up a record.
    pub fn get_version(&self) -> Version {
        self.statuses.version
    }

    /// Whether an address joined the slice after `version`.
    pub fn has_grown_since(&self, version: Version) -> bool {
        self.statuses.grown_at > version
    }

    /// Whether a round in `range` that started at `version` no longer counts everywhere.
    pub fn has_reset_since(&self, range: AddressRange, version: Version) -> bool {
        let mut statuses = self.statuses.by_address.iter_range(range);
        statuses.any(|(_, status)| status.reset_at > version)
    }

    /// The chunks covered without interruption since `version`, each with its lowest state since.
    /// A handoff is confirmed in those that are `Complete`.
    pub fn list_chunks_since(&self, version: Version) -> Vec<Chunk> {
        self.statuses.list_chunks_since(version)
    }

    /// The claims that hold for a snapshot of `range` that was taken after `version`.
    pub fn list_claims_since(
        &self,
        now: Duration,
        range: AddressRange,
        version: Version,
    ) -> Vec<(AddressRange, Claim)> {
        let claims = RingMap::from_iter(self.iter_claims_since(now, range, version));
        let restrict = |(part, claim): (_, &Claim)| {
            let mut claim = claim.restrict_holders(part);
            if claim.is_current() {
                let losses = self
                    .iter_dated_losses(now, part)
                    .take(MAX_LOST_HOLDER_COUNT);
                claim.lost_holders = losses.map(|(it, time)| (it.clone(), time)).collect();
                if let Some(&(_, last_loss_time)) = claim.lost_holders.first() {
                    claim.reconciled_holders = (self.recent_rounds.iter_ages(now, part))
                        .map(|(id, age)| (id, self.get_time(now).saturating_sub(age)))
                        .filter(|(_, time)| *time > last_loss_time)
                        .take(MAX_RECONCILED_HOLDER_COUNT)
                        .collect();
                }
                let mut holders = match self.view.is_partition_suspected {
                    true => self.iter_offline_separated_holders(part).collect(),
                    false => (self.separated_holders).list_holders_with_due_round(part, &self.view),
                };
                holders.truncate(MAX_SEPARATED_HOLDER_COUNT);
                claim.separated_holders = holders.into();
            } else {
                claim.sent_at = Some(self.get_network_time(now));
            }
            (part, claim)
        };
        claims.iter_range(range).map(restrict).collect()
    }

    /// The part of `range` that another peer's check must compare. This store is no replica of any
    /// write where it has only begun to fetch, or outside the slice without `has_replica`. Finding out
    /// what it lacks there would be costly.
    pub fn find_compared_range(
        &self,
        range: AddressRange,
        has_replica: impl Fn(AddressRange) -> bool,
    ) -> AddressRange {
        let mut omitted = self.statuses.list_ranges(range, |status| status.is_new);
        omitted.extend((range.subtract(self.statuses.range)).filter(|part| !has_replica(*part)));
        match subtract_ranges(vec![range], omitted)[..] {
            [] => AddressRange::EMPTY,
            [remainder] => remainder,
            _ => range,
        }
    }

    /// What it means that a look-up in `range`, which starts after this call, finds no further
    /// record. Pass the result to [`Self::revise_answer`] after the look-up.
    pub fn get_answer(&self, now: Duration, range: AddressRange) -> Answer {
        let mut lineages = Vec::new();
        // Outside the slice, the lack of a claim is no evidence.
        let is_known = |(part, claim): &(AddressRange, Claim)| {
            part.overlaps(self.statuses.range) || claim.last_holders.recorded_at > Timestamp::MIN
        };
        for (_, claim) in
            (self.iter_claims_since(now, range, self.statuses.version)).filter(is_known)
        {
            for lineage in claim.iter_lineages() {
                if !lineages.contains(&lineage) {
                    lineages.push(lineage);
                }
            }
        }
        let machine_count = |(part, claim): (AddressRange, &Claim)| {
            let holders = claim.last_holders.holders.iter();
            count_machines(
                holders
                    .filter(|it| it.range.overlaps(part))
                    .map(|it| &*it.machine_id),
            )
        };
        let recorded_machine_count = self
            .claims
            .iter_range(range)
            .map(machine_count)
            .max()
            .unwrap_or(0);
        let verdict = match self.find_veto(now, range) {
            Some(veto) => Verdict::Vetoed(veto),
            None => Verdict::Confirmed {
                recorded_machine_count,
            },
        };
        let is_absent = |peer_id| self.view.find_neighbor(peer_id).is_none();
        let is_offline = |id: PeerId| {
            id != self.own_id && is_absent(id) && self.view.known_range.contains(id.position())
        };
        let lost_ids = self
            .lost_holders
            .iter_holders(now, range)
            .map(|it| it.peer_id);
        let lost_ids = BTreeSet::from_iter(lost_ids.filter(|peer_id| is_absent(*peer_id)));
        let (announcer_ids, offline_ids) =
            (self.announcements).partition_senders(now, range, verdict, is_offline, &lost_ids);
        let (verdict, referral) = self
            .announcements
            .apply_to_verdict(now, announcer_ids, verdict);
        let lost_machine_count =
            self.count_lost_machines(now, range) + offline_ids.difference(&lost_ids).count();
        Answer {
            referral,
            verdict,
            lineages,
            lost_machine_count,
            reconciled_positions: match lost_machine_count {
                0 => Default::default(),
                _ => self.recent_rounds.list_positions(now, range),
            },
        }
    }

    /// The machines of the holders of `range` that left the view without a handoff in the last
    /// 10 minutes, and have not returned.
    pub fn count_lost_machines(&self, now: Duration, range: AddressRange) -> usize {
        let holders = self.lost_holders.iter_holders(now, range);
        let absent = holders.filter(|it| self.view.find_neighbor(it.peer_id).is_none());
        count_machines(absent.map(|holder| &*holder.machine_id))
    }

    /// The peers that gossip must reach again before its rounds count, longest untried first, or else
    /// the holders that may have saved records beyond a partition.
    pub fn list_gossip_retries(&self) -> Vec<PeerId> {
        let failures = &self.gossip_failures;
        if !failures.list_ranges_with_quorum(&self.view).is_empty() {
            return failures.peer_ids().to_vec();
        }
        let mut peer_ids = self.separated_holders.list_due_ids(&self.view);
        peer_ids.sort_by_key(|id| failures.peer_ids().iter().position(|failed| failed == id));
        peer_ids
    }

    /// Revokes a confirmation from `version` if the store may have lost records of `range` since.
    pub fn revise_answer(&self, answer: &mut Answer, range: AddressRange, version: Version) {
        let is_intact =
            self.statuses.range.contains_range(range) && !self.has_reset_since(range, version);
        let verdict = (answer.referral.as_mut()).map_or(&mut answer.verdict, |it| &mut it.verdict);
        if !is_intact && matches!(verdict, Verdict::Confirmed { .. }) {
            *verdict = Verdict::Vetoed(Veto::Incomplete);
        }
    }

    /// Whether a look-up of holders that started at `version` found all that this peer knows to
    /// exist. A reader needs this besides a proven [`Tally`](crate::Tally).
    pub fn is_view_intact_since(&self, version: Version) -> bool {
        self.find_view_veto().is_none() && self.disrupted_at <= version
    }

    /// The parts of `range` for which this store may be a source of earlier records.
    pub fn iter_stored_ranges(&self, range: AddressRange) -> impl Iterator<Item = AddressRange> {
        let claims = self.claims.iter_range(range);
        claims.filter_map(|(part, claim)| (claim.stored_through > Timestamp::MIN).then_some(part))
    }

    /// Whether the holders of every merged ring have this store's records in `range`. Until then,
    /// a withdrawal would leave those records at no holder.
    pub fn is_uploaded(&self, range: AddressRange) -> bool {
        iter_acknowledging_ranges(self.build_slice().chunks())
            .flat_map(|held| held.intersect(range))
            .all(|held| {
                self.merge_progress
                    .has_reached_level(&self.view, held, MergeLevel::Uploaded)
            })
    }

    /// Whether `peer_id` may have arrived with a merge that is recent or unfinished.
    pub fn may_be_from_other_ring(&self, peer_id: PeerId) -> bool {
        self.view.is_merging || (self.view.merged_rings.iter()).any(|ring| ring.contains(&peer_id))
    }

    /// Whether [`Veto::Merge`] awaits the records of `peer_id` in a part of `range`.
    pub fn is_merge_download_due(&self, peer_id: PeerId, range: AddressRange) -> bool {
        let rounds =
            (self.merge_progress).list_due_rounds(&self.view, range, MergeLevel::Downloaded);
        rounds.iter().any(|(due_id, _)| *due_id == peer_id)
    }

    /// The rounds that a merge makes due. `surplus_range`, which is about to be withdrawn, is only
    /// uploaded, and a retained range below `Complete` is left to [`Self::duties`].
    pub fn list_merge_rounds(
        &self,
        surplus_range: AddressRange,
    ) -> Vec<(PeerId, AddressRange, MergeLevel)> {
        let slice = self.build_slice();
        let retained = iter_complete_ranges(slice.chunks())
            .flat_map(|range| range.subtract(surplus_range))
            .map(|range| (range, MergeLevel::Reconciled));
        let surplus = iter_acknowledging_ranges(slice.chunks())
            .flat_map(|range| range.intersect(surplus_range))
            .map(|range| (range, MergeLevel::Uploaded));
        let list_rounds = |(range, level)| {
            let rounds = self
                .merge_progress
                .list_due_rounds(&self.view, range, level);
            (rounds.into_iter()).map(move |(peer_id, part)| (peer_id, part, level))
        };
        retained.chain(surplus).flat_map(list_rounds).collect()
    }

    /// The sender and the age of each handoff announcement that applies.
    pub fn list_announcements(&self, now: Duration) -> Vec<(PeerId, Announcement, Duration)> {
        self.announcements.iter_current(now).collect()
    }

    /// The announcements of [`Event::AnnouncementsInherited`](crate::Event) that apply, with their senders.
    pub fn list_inherited_announcements(&self) -> Vec<(PeerId, Announcement)> {
        self.announcements.iter_inherited().collect()
    }

    /// Whether this store has every saved record of `range`, apart from announced ones, and no holder
    /// from beyond a partition awaits a round.
    pub fn is_reconciled(&self, now: Duration, range: AddressRange) -> bool {
        self.find_veto(now, range).is_none() && !self.separated_holders.overlaps_range(range)
    }

    /// The offline holders from beyond a partition, with their machines, if `next_view` lacks one that
    /// had returned. Its return has ended the suspicion, but this store has not received its records.
    pub fn list_unmerged_holders(&self, next_view: &View) -> Vec<(PeerId, Arc<str>)> {
        self.separated_holders.list_unmerged(&self.view, next_view)
    }

    /// The offline holders of `range` that may have saved records beyond a partition.
    pub fn iter_offline_separated_holders(
        &self,
        range: AddressRange,
    ) -> impl Iterator<Item = Holder> {
        (self.separated_holders.iter_holders(range))
            .filter(|holder| self.view.find_neighbor(holder.peer_id).is_none())
    }

    /// The one function that decides whether this store has every saved record of `range`, apart
    /// from announced ones. The vetoes that apply to all holders come first.
    fn find_veto(&self, now: Duration, range: AddressRange) -> Option<Veto> {
        let holds_everywhere = |predicate: fn(&Status) -> bool| {
            subtract_ranges(vec![range], self.statuses.list_ranges(range, predicate)).is_empty()
        };
        if let Some(veto) = self.find_view_veto() {
            Some(veto)
        } else if self.awaits_partial_holders(range) {
            Some(Veto::PartialHolders)
        } else if self.awaits_authors(now, range) {
            Some(Veto::AuthorAudits)
        } else if !holds_everywhere(|status| status.state == ChunkState::Complete) {
            Some(Veto::Incomplete)
        } else if !holds_everywhere(|status| !status.is_lagging) {
            Some(Veto::Lagging)
        } else if !(self.merge_progress).has_reached_level(
            &self.view,
            range,
            MergeLevel::Downloaded,
        ) {
            Some(Veto::Merge)
        } else if !self.list_unreconciled_ranges(now, range).is_empty() {
            Some(Veto::Unreconciled)
        } else {
            None
        }
    }

    /// A reader asks an author that is a holder, so only other peers need the time.
    fn awaits_authors(&self, now: Duration, range: AddressRange) -> bool {
        (self.audit_deadlines.iter_range(range)).any(|(_, deadline)| now < *deadline)
            && (self.view.neighbors.iter()).any(|peer| !peer.slice.range().contains_range(range))
    }

    fn awaits_partial_holders(&self, range: AddressRange) -> bool {
        let mut claims =
            (range.intersect(self.statuses.range)).flat_map(|it| self.claims.iter_range(it));
        claims.any(|(_, claim)| claim.partial_history.iter_holder_sets().next().is_some())
    }

    pub(super) fn find_view_veto(&self) -> Option<Veto> {
        if self.view.is_partition_suspected {
            Some(Veto::PartitionSuspected)
        } else if self.view.has_version_conflict {
            Some(Veto::VersionConflict)
        } else if self.view.is_merging {
            Some(Veto::Merge)
        } else if self.view.known_range.is_empty() {
            Some(Veto::Incomplete)
        } else {
            None
        }
    }

    /// The parts of `range` that have another holder and have had no recent round.
    pub(super) fn list_unreconciled_ranges(
        &self,
        now: Duration,
        range: AddressRange,
    ) -> Vec<AddressRange> {
        let recent = (self.statuses.reconciled_at.iter_range(range)).filter_map(|(part, time)| {
            (now.saturating_sub(*time) <= REFRESH_INTERVAL).then_some(part)
        });
        let stale = subtract_ranges(vec![range], recent);
        let claims = stale.iter().flat_map(|part| self.claims.iter_range(*part));
        merge_ranges(claims.flat_map(|(part, claim)| {
            let holders = claim.last_holders.holders.iter();
            let others = holders.filter(|holder| holder.peer_id != self.own_id);
            others.flat_map(move |holder| holder.range.intersect(part))
        }))
    }

    /// The recently lost holders of `range`, each with the claim clock's time of its loss.
    pub(super) fn iter_dated_losses(
        &self,
        now: Duration,
        range: AddressRange,
    ) -> impl Iterator<Item = (&Holder, Timestamp)> {
        let time = self.get_time(now);
        (self.lost_holders.iter_losses(now, range))
            .map(move |(it, age)| (it, time.saturating_sub(age)))
    }

    /// A claim for every part of `range`, in no order.
    pub(super) fn iter_stored_claims(
        &self,
        range: AddressRange,
    ) -> impl Iterator<Item = (AddressRange, Claim)> {
        let stored = self.claims.iter_range(range);
        let unknown = self.claims.iter_gaps(range).map(|part| {
            let claims = self.claims.iter_range(AddressRange::FULL);
            (part, Claim::from_founding(claims.map(|(_, claim)| claim)))
        });
        stored
            .map(|(part, claim)| (part, claim.clone()))
            .chain(unknown)
    }

    /// Like [`Self::iter_stored_claims`], but current where complete since `version`.
    pub(super) fn iter_claims_since(
        &self,
        now: Duration,
        range: AddressRange,
        version: Version,
    ) -> impl Iterator<Item = (AddressRange, Claim)> {
        let complete = self.statuses.list_ranges(range, |status| {
            status.state == ChunkState::Complete && status.state_since <= version
        });
        let others = subtract_ranges(vec![range], complete.iter().copied());
        let to_current = move |(part, stored): (AddressRange, Claim)| {
            let mut claim = Claim::without_holders(Timestamp::MAX, stored.gaps);
            claim.open_claims = stored.open_claims;
            claim.partial_history = stored.partial_history;
            let mut statuses = self.statuses.by_address.iter_range(part);
            if statuses.any(|(_, status)| status.is_lagging)
                || !self.list_unreconciled_ranges(now, part).is_empty()
                || !(self
                    .separated_holders
                    .list_ranges_with_quorum(part, |_| true))
                .is_empty()
            {
                claim.stored_through = Timestamp::MIN;
                Arc::make_mut(&mut claim.last_holders).holders =
                    stored.last_holders.holders.clone();
            }
            (part, claim)
        };
        let current = (complete
            .into_iter()
            .flat_map(|part| self.iter_stored_claims(part)))
        .map(to_current);
        let add_observed_set = |(part, mut claim): (AddressRange, Claim)| {
            let later_set = self
                .observed_set
                .as_ref()
                .filter(|set| set.recorded_at > claim.last_holders.recorded_at);
            let observed_set = &mut claim.partial_history.observed_set;
            *observed_set = observed_set.take().or(later_set.cloned());
            (part, claim)
        };
        let stored = others
            .into_iter()
            .flat_map(|part| self.iter_stored_claims(part));
        current.chain(stored.map(add_observed_set))
    }
}
