//! The spread of changed entries and suspicions over the links. No I/O.
//!
//! Changes are pushed at once while a fixed budget lasts. Beyond it, the peer compares its view with one
//! link after another. That costs the same for any number of changes, and transfers each entry once.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use tokio::time::Instant;

use super::{
    HeartbeatLink, HeartbeatLinks, PeerChange, SHORTCUT_REPAYMENT_INTERVAL,
    UNRESPONSIVE_LINK_TIMEOUT, get_shared_level,
};
use crate::extent::Side;
use crate::pacing::compute_saturation_delay;
use crate::timing::{SUSPICION_TIMEOUT, TYPICAL_ROUND_TRIP};
use crate::view::{Member, View};

/// The budget of pushes and comparisons repays one datagram in this time, or in the queuing delay.
const DATAGRAM_INTERVAL: Duration = Duration::from_millis(330);
/// It is also this multiple of the ring's backlog, up to [`MAX_BACKLOG_INTERVAL`]. A later comparison
/// costs no more, and covers the changes of all that were omitted.
const BACKLOG_FACTOR: u32 = 16;
const MAX_BACKLOG_INTERVAL: Duration = Duration::from_secs(2);
/// Suffices for a join, for a suspicion with its refutation, and for the loss of an introducer.
const MAX_PUSH_DEBT: usize = 64;
/// A round of pushes with more datagrams, or with more failing links, starts a burst of
/// changes, as a merge or a partition does. It forfeits the rest of the budget.
const MAX_ROUND_DATAGRAMS: usize = 20;
const MAX_FAILING_LINKS: usize = 2;
/// The first comparisons after the end of the pushes need not wait.
const MAX_COMPARISON_DEBT: usize = MAX_PUSH_DEBT + 3 * DATAGRAMS_PER_COMPARISON;
/// The request, the reply and the push of what the remote side lacks.
const DATAGRAMS_PER_COMPARISON: usize = 3;
/// Concurrent comparisons would fetch the same entries.
const MIN_COMPARISON_INTERVAL: Duration = TYPICAL_ROUND_TRIP.saturating_mul(2);
const ENTRIES_PER_DATAGRAM: usize = 4;

impl HeartbeatLink {
    pub(super) fn is_comparison_due(&self) -> bool {
        self.needs_comparison && self.known_range.is_some() && self.unanswered_since.is_none()
    }

    fn queue_change(&mut self, subject_id: PeerId, change: PeerChange) {
        let queued = self.queued_changes.entry(subject_id).or_insert(change);
        *queued = change.max(*queued);
    }
}

impl HeartbeatLinks {
    /// Repays the budgets. Call it before the `start_` methods.
    pub fn advance_time(&mut self, now: Instant, queuing_delay: Duration, ring_backlog: Duration) {
        let backlog_interval = MAX_BACKLOG_INTERVAL.min(BACKLOG_FACTOR * ring_backlog);
        let interval = DATAGRAM_INTERVAL.max(queuing_delay).max(backlog_interval);
        self.change_budget.advance_time(now, interval);
        (self.shortcut_budget).advance_time(now, SHORTCUT_REPAYMENT_INTERVAL);
    }

    pub fn request_comparison(&mut self, peer_id: PeerId) {
        if let Some(link) = self.links.get_mut(&peer_id) {
            (link.needs_comparison, self.has_pending_work) = (true, true);
        }
    }

    /// The time until a comparison can start, a monitored link counts as failing, or a suspicion may expire.
    pub fn get_next_delay(&self, view: &View, now: Instant) -> Option<Duration> {
        let timeout = UNRESPONSIVE_LINK_TIMEOUT + compute_saturation_delay(view.queuing_delay);
        let monitored = self.links.values().filter(|link| link.is_monitored());
        let failure_times = monitored.filter_map(|link| Some(link.unanswered_since? + timeout));
        let members = self.selected_until.is_none().then(|| view.iter_online());
        let suspected = members
            .into_iter()
            .flatten()
            .filter(|member| member.has_failed());
        let expiry_times = suspected.map(|member| member.changed_at + SUSPICION_TIMEOUT);
        let delays = failure_times
            .chain(expiry_times)
            .filter_map(|time| time.checked_duration_since(now));
        delays.chain(self.get_comparison_delay(now)).min()
    }

    /// The time until [`Self::start_comparison`] returns a link; `None` if none needs a comparison.
    fn get_comparison_delay(&self, now: Instant) -> Option<Duration> {
        let spacing = (self.compared_at).map(|time| time + MIN_COMPARISON_INTERVAL - now);
        let delay = (self.change_budget).get_delay(DATAGRAMS_PER_COMPARISON, MAX_COMPARISON_DEBT);
        let is_needed = self.links.values().any(HeartbeatLink::is_comparison_due);
        is_needed.then(|| delay.max(spacing.unwrap_or_default()))
    }

    /// Returns the link that has waited longest for a comparison, with its known range.
    pub fn start_comparison(&mut self, now: Instant) -> Option<(PeerId, AddressRange)> {
        self.get_comparison_delay(now).filter(Duration::is_zero)?;
        (self.change_budget).try_charge(DATAGRAMS_PER_COMPARISON, MAX_COMPARISON_DEBT);
        let due_links = (self.links.iter_mut()).filter(|(_, link)| link.is_comparison_due());
        let (peer_id, link) = due_links.min_by_key(|(_, link)| link.compared_at)?;
        (self.compared_at, link.compared_at) = (Some(now), Some(now));
        (link.needs_comparison, link.unanswered_since) = (false, Some(now));
        Some((*peer_id, link.known_range?))
    }

    /// Records a request or a reply of a comparison from `peer_id`.
    pub fn record_comparison(&mut self, peer_id: PeerId, is_request: bool, now: Instant) {
        if let Some(link) = self.links.get_mut(&peer_id) {
            (link.pushed_at, link.compared_at) = (Some(now), Some(now));
            (link.unanswered_since, link.max_queuing_delay) = (None, Duration::ZERO);
            link.needs_comparison &= !is_request;
            self.has_pending_work |= link.needs_comparison;
        }
    }

    /// Queues the entry of `subject_id` for every link.
    pub fn queue_for_all(&mut self, subject_id: PeerId) {
        for link in self.links.values_mut() {
            link.queue_change(subject_id, PeerChange::Entry);
            self.has_pending_work = true;
        }
    }

    /// Queues the `change` of `member` for the links whose known range it is relevant to.
    pub fn queue_where_relevant(&mut self, member: &Member, change: PeerChange) {
        for link in self.links.values_mut() {
            if (link.known_range).is_none_or(|range| member.is_relevant_to(range)) {
                link.queue_change(member.peer_id(), change);
                self.has_pending_work = true;
            }
        }
    }

    /// Queues the entry of `member`, which came from `sender_id`, for the links that continue its way:
    /// onward up to the level of its arrival, and back at the lower levels, into the gap that it skipped.
    /// A link also gets what its own nearest links do not know.
    pub fn queue_onward(&mut self, member: &Member, sender_id: PeerId, own: &Member) {
        let get_side = |peer_id: PeerId| Side::find_nearer(own.position, peer_id.position());
        let arrival_side = get_side(sender_id);
        let arrival_level = get_shared_level([own.peer_id(), sender_id]);
        for (&link_id, link) in &mut self.links {
            let is_on_way = link.level.is_some_and(|level| {
                level < arrival_level.max(1)
                    || (level == arrival_level && get_side(link_id) != arrival_side)
            });
            let is_uncovered =
                (link.received_covered_range).is_some_and(|range| !member.is_relevant_to(range));
            if (is_on_way || is_uncovered)
                && (link.known_range).is_none_or(|range| member.is_relevant_to(range))
            {
                link.queue_change(member.peer_id(), PeerChange::Entry);
                self.has_pending_work = true;
            }
        }
    }

    pub fn queue_correction(&mut self, link_id: PeerId, subject_id: PeerId) {
        if let Some(link) = self.links.get_mut(&link_id) {
            link.queue_change(subject_id, PeerChange::Correction);
            self.has_pending_work = true;
        }
    }

    /// Records that `link_id` has the current entry of `subject_id`.
    pub fn cancel_for_link(&mut self, link_id: PeerId, subject_id: PeerId) {
        if let Some(link) = self.links.get_mut(&link_id) {
            link.queued_changes.remove(&subject_id);
        }
    }

    /// Empties the queues, and returns the changes to push to each link. Those beyond the budget, and
    /// those for an unresponsive link, are left to a comparison.
    ///
    /// A suspicion always reaches its subject. The own entry costs nothing while other pushes are affordable.
    pub fn start_pushes(
        &mut self,
        own_id: PeerId,
        view: &View,
        now: Instant,
    ) -> Vec<(PeerId, BTreeMap<PeerId, PeerChange>)> {
        if (self.links.values()).all(|link| link.queued_changes.is_empty()) {
            return Vec::new();
        }
        let is_responsive = |link_id: &PeerId, link: &HeartbeatLink| {
            !link.is_unresponsive(view.get_member(*link_id), now)
        };
        let links = (self.links.iter()).filter(|(link_id, link)| is_responsive(link_id, link));
        let datagram_counts = links.map(|(_, link)| {
            let changes = link.queued_changes.iter().filter(|(id, _)| **id != own_id);
            let count = |kind| changes.clone().filter(|(_, it)| **it == kind).count();
            count(PeerChange::Entry).div_ceil(ENTRIES_PER_DATAGRAM)
                + count(PeerChange::Suspicion).min(1)
        });
        let datagram_count = datagram_counts.sum();
        let failing_ids = (self.links.keys()).filter(|id| self.is_failing(**id, view, now));
        if datagram_count > MAX_ROUND_DATAGRAMS
            || (datagram_count > 0 && failing_ids.count() > MAX_FAILING_LINKS)
        {
            self.change_budget.raise_debt(MAX_PUSH_DEBT);
        }
        let is_affordable = (self.change_budget).try_charge(datagram_count, MAX_PUSH_DEBT);
        Vec::from_iter(self.links.iter_mut().filter_map(|(&link_id, link)| {
            let is_responsive = is_responsive(&link_id, link);
            let mut changes = std::mem::take(&mut link.queued_changes);
            changes.retain(|subject_id, change| {
                let is_pushed = (is_affordable && (is_responsive || *subject_id == own_id))
                    || *subject_id == link_id
                    || *change == PeerChange::Correction;
                link.needs_comparison |= !is_pushed;
                is_pushed
            });
            (!changes.is_empty()).then_some((link_id, changes))
        }))
    }
}

#[test]
fn backlog_below_an_overload_slows_comparisons_down() {
    let count_comparisons = |backlog_ms| {
        let (mut links, link_id, start) =
            (HeartbeatLinks::default(), PeerId([1; 32]), Instant::now());
        links.record_heartbeat(link_id, AddressRange::FULL, AddressRange::EMPTY, start);
        links.change_budget.raise_debt(MAX_COMPARISON_DEBT);
        let compare_views = |step: &u32| {
            let now = start + TYPICAL_ROUND_TRIP * *step;
            links.advance_time(now, Duration::ZERO, Duration::from_millis(backlog_ms));
            links.record_response(link_id, AddressRange::FULL, now);
            links.request_comparison(link_id);
            links.start_comparison(now).is_some()
        };
        (0..620).filter(compare_views).count()
    };
    assert_eq!([20, 100, 2000].map(count_comparisons), [62, 12, 10]);
}
