//! Applies the rule of [`evidence`](crate::evidence) to every pending range.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::split_at_boundaries;
use lumen_core::{AddressRange, Chunk, ChunkState, RING_LENGTH, RingMap};

use super::{Action, Completeness};
use crate::claim::intersect_gaps;
use crate::evidence::{Evidence, Progress, Situation};
use crate::quorum::has_quorum;
use crate::statuses::Status;
use crate::{Claim, Duties, Version};

/// The time for authors that have returned from an outage to deliver their saves.
const AUTHOR_AUDIT_TIMEOUT: Duration = Duration::from_mins(2);

impl Completeness {
    /// The range whose `Syncing` addresses await nearer ones. See
    /// [`Event::CatchUpLimited`](crate::Event).
    pub fn find_postponed_range(&self) -> Option<AddressRange> {
        let (length, start) = (self.catch_up_length?, self.own_id.position());
        let first_offset = (self.list_resuming_ranges().into_iter())
            .map(|part| match part.contains(start) {
                true => 0,
                false => u64::from(part.start().wrapping_sub(start)),
            })
            .min()?;
        let end_offset = ((first_offset + 1).checked_next_multiple_of(length))
            .map_or(first_offset, |offset| offset.min(RING_LENGTH));
        let end = start.wrapping_add(end_offset as u32);
        Some(AddressRange::new(end, RING_LENGTH - end_offset))
    }

    /// The `Syncing` ranges within the view that this store has held before.
    fn list_resuming_ranges(&self) -> Vec<AddressRange> {
        let is_resuming = |status: &Status| status.state == ChunkState::Syncing && !status.is_new;
        (self.statuses).list_ranges(self.view.known_range, is_resuming)
    }

    /// Promotes the ranges whose evidence suffices, and lists what the others need.
    pub(super) fn judge_pending_ranges(&mut self, now: Duration, is_loss_accepted: bool) {
        let pending = self
            .statuses
            .list_ranges(AddressRange::FULL, Status::is_pending);
        if pending.is_empty() && self.duties == Duties::default() {
            return;
        }
        let claims = RingMap::from_iter(self.iter_claims_since(
            now,
            self.statuses.range,
            self.statuses.version,
        ));
        let chunks = self
            .view
            .neighbors
            .iter()
            .flat_map(|peer| peer.slice.chunks());
        let mut boundaries = Vec::from_iter(chunks.map(|chunk| chunk.range));
        let reports = (self.evidence.reports.values())
            .flat_map(|reports| reports.iter_range(AddressRange::FULL))
            .map(|(range, report)| (range, &report.claim));
        for (range, claim) in claims.iter_range(AddressRange::FULL).chain(reports) {
            boundaries.push(range);
            boundaries.extend(claim.iter_named_holders().map(|holder| holder.range));
        }
        let lost_holders = Vec::from_iter(self.iter_dated_losses(now, self.statuses.range));
        boundaries.extend(lost_holders.iter().map(|(holder, _)| holder.range));
        boundaries.extend(
            self.statuses
                .list_ranges(AddressRange::FULL, |it| it.is_new),
        );
        let postponed_ranges = self.find_postponed_range().map_or(Vec::new(), |range| {
            (self.statuses).list_ranges(range, |it| it.state == ChunkState::Syncing)
        });
        boundaries.extend(&postponed_ranges);
        boundaries.extend(
            self.dismissed_ids
                .iter_range(AddressRange::FULL)
                .map(|(range, _)| range),
        );
        boundaries.sort_unstable();
        boundaries.dedup();

        let mut duties = Duties::default();
        let mut open_lineages = RingMap::default();
        let mut missing_partial_holders = RingMap::default();
        let mut due_ids = BTreeSet::new();
        let (mut promotions, mut new_claims) = (Vec::new(), Vec::new());
        let (mut completions, mut resumed_ranges) = (Vec::new(), Vec::new());
        let (mut omissions, mut dismissals) = (Vec::new(), Vec::new());
        let is_resuming = !self.list_resuming_ranges().is_empty();
        let machine_ids = self.view.neighbors.iter().map(|peer| &*peer.machine_id);
        let has_clock_majority = has_quorum(machine_ids.chain([&*self.machine_id]));
        let mut has_deferred_range = false;
        let known = pending
            .iter()
            .flat_map(|range| range.intersect(self.view.known_range));
        for range in known.flat_map(|range| split_at_boundaries(range, boundaries.iter().copied()))
        {
            let address = range.start();
            let Some(own_claim) = claims.get(address) else {
                continue;
            };
            if postponed_ranges.iter().any(|it| it.contains(address)) {
                has_deferred_range = true;
                continue;
            }
            let reports = self.evidence.list_reports(address, &self.view);
            let known_claims = [own_claim]
                .into_iter()
                .chain(reports.iter().map(|(_, it)| &it.claim));
            let remembered_claims = Vec::from_iter(known_claims.flat_map(Claim::iter_open_claims));
            let mut situation = Situation {
                address,
                own_id: self.own_id,
                own_machine_id: &self.machine_id,
                own_claim,
                neighbors: &self.view.neighbors,
                reports,
                evidence: &self.evidence,
                remembered_claims: &remembered_claims,
                lost_holders: &lost_holders,
                time: self.get_time(now),
                network_time: self.get_network_time(now),
                has_clock_majority,
                is_loss_accepted,
            };
            if is_loss_accepted {
                dismissals.push((range, situation.list_offline_holder_ids()));
            } else if let Some(peer_ids) = self.dismissed_ids.get(address) {
                situation.is_loss_accepted = situation.lacks_only_holders(peer_ids);
            }
            if situation.needs_transfer() {
                append_range(&mut duties.transfers, range);
                continue;
            }
            // After an outage, the stores that exist compare themselves first. They then serve as
            // sources, instead of each offering all of its records in a check.
            let is_new = (self.statuses.by_address.get(address)).is_some_and(|it| it.is_new);
            if is_new && is_resuming && !situation.has_source() {
                has_deferred_range = true;
                continue;
            }
            let judgment = situation.judge();
            let stored = self.claims.get(address).unwrap_or(own_claim);
            match judgment.progress {
                Progress::Complete {
                    ancestors,
                    reconciled_at,
                    awaits_authors,
                    omitted_ids,
                } => {
                    omissions.push((range, omitted_ids));
                    resumed_ranges.extend(awaits_authors.then_some(range));
                    let claim = Claim {
                        partial_history: judgment.partial_history,
                        ..stored.clone()
                    };
                    completions.push((range, claim, ancestors));
                    promotions.push((range, ChunkState::Complete, reconciled_at.or(Some(now))));
                    continue;
                }
                Progress::Blocked(obstacle) => {
                    promotions.push((range, ChunkState::Partial, None));
                    duties.obstacles.push((range, obstacle));
                }
                Progress::Checking => {}
            }
            let claim = Claim {
                stored_through: stored.stored_through,
                partial_history: judgment.partial_history,
                is_handed_off: stored.is_handed_off,
                open_claims: (judgment.open_claims).unwrap_or_else(|| stored.open_claims.clone()),
                ..judgment.inherited_claim.unwrap_or(stored).clone()
            };
            // A claim that is derived from the other ranges would change when those become complete.
            let is_derived = self.claims.get(address).is_none();
            if claim != *stored || (is_derived && judgment.open_lineage.is_some()) {
                new_claims.push((range, claim));
            }
            if let Some(lineage) = judgment.open_lineage {
                open_lineages.insert(range, lineage);
            }
            if let Some(history) = judgment.missing_partial_holders {
                missing_partial_holders.insert(range, history);
            }
            append_range(&mut duties.checked_ranges, range);
            if !judgment.has_quorum {
                append_range(&mut duties.ranges_without_quorum, range);
            }
            for (peer_id, is_due) in judgment.peers {
                append_range(duties.checks.entry(peer_id).or_default(), range);
                due_ids.extend(is_due.then_some(peer_id));
            }
        }
        duties.checks.retain(|peer_id, _| due_ids.contains(peer_id));
        let open_lineages = open_lineages.iter_range(self.statuses.range);
        duties.open_lineages = open_lineages
            .map(|(range, it)| (range, it.clone()))
            .collect();
        duties.missing_partial_holders = (missing_partial_holders.iter_range(self.statuses.range))
            .map(|(range, it)| (range, it.clone()))
            .collect();
        if duties != self.duties {
            self.duties = duties;
            self.actions.insert(Action::RunRounds);
        }
        for (range, claim) in new_claims {
            self.claims.insert(range, claim);
            self.actions.insert(Action::PersistClaims);
        }
        for (range, peer_ids) in dismissals {
            self.dismissed_ids.insert(range, peer_ids);
        }
        for (range, omitted_ids) in omissions {
            self.dismissed_ids.remove(range);
            (self.separated_holders).record_completion(range, &omitted_ids);
        }
        for range in resumed_ranges {
            (self.audit_deadlines).insert(range, now + AUTHOR_AUDIT_TIMEOUT);
        }
        self.inherit_lineages(now, completions);
        let version = self.statuses.version;
        self.promote_ranges(now, promotions);
        if has_deferred_range && self.statuses.version != version {
            self.judge_pending_ranges(now, is_loss_accepted);
        }
    }

    /// Gives each range that becomes complete, with its stored claim, the gaps of its ancestors.
    fn inherit_lineages(
        &mut self,
        now: Duration,
        completions: Vec<(AddressRange, Claim, Vec<Claim>)>,
    ) {
        if completions.is_empty() {
            return;
        }
        let ancestors = completions.iter().flat_map(|(_, _, ancestors)| ancestors);
        self.resume_clock(now, &Vec::from_iter(ancestors));
        let time = self.get_time(now);
        for (range, mut claim, ancestors) in completions {
            let lineages = Vec::from_iter(ancestors.iter().map(Claim::to_lineage));
            claim.gaps = intersect_gaps(&lineages, time);
            claim.open_claims = Arc::default();
            // Other holders may have saved records since the own claim.
            let is_later = |it: &Claim| it.last_holders.recorded_at > claim.stored_through;
            if ancestors.iter().any(is_later)
                || claim.partial_history.iter_holder_sets().next().is_some()
            {
                claim.quorum_lost_at = None;
            }
            claim.partial_history.close_periods();
            if ancestors.iter().all(Claim::is_founding) {
                Arc::make_mut(&mut claim.last_holders).recorded_at = time;
            }
            self.claims.insert(range, claim);
        }
        self.actions.insert(Action::PersistClaims);
    }

    fn promote_ranges(
        &mut self,
        now: Duration,
        promotions: Vec<(AddressRange, ChunkState, Option<Duration>)>,
    ) {
        let (previous, version) = (
            self.statuses.by_address.clone(),
            Version(self.statuses.version.0 + 1),
        );
        for (range, state, reconciled_at) in promotions {
            self.statuses.promote_chunk(Chunk { range, state }, version);
            if let Some(time) = reconciled_at {
                self.statuses.reconciled_at.insert(range, time);
                (self.evidence.reports.values_mut()).for_each(|reports| reports.remove(range));
            }
        }
        if self.statuses.by_address != previous {
            self.statuses.advance_version();
            self.actions.insert(Action::PublishSlice);
            self.record_holder_set(now);
        }
        if self
            .statuses
            .list_ranges(AddressRange::FULL, Status::is_pending)
            .is_empty()
        {
            self.evidence = Evidence::default();
        }
    }
}

fn append_range(ranges: &mut Vec<AddressRange>, range: AddressRange) {
    match ranges.last_mut() {
        Some(last) if last.end() == range.start() => {
            *last = AddressRange::new(last.start(), last.length() + range.length());
        }
        _ => ranges.push(range),
    }
}
