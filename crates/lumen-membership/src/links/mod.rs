//! Links: the few neighbors with which a peer exchanges heartbeats and changed entries. No I/O.
//!
//! The links form a skip graph. At each level, the IDs divide the peers into classes, and a peer links
//! to the nearest one of its class on each side. So both ends choose each other, and a join or a
//! departure changes only the links that end at that peer or span it within its own classes.

mod changes;

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId};
use tokio::time::Instant;

use super::extent::{Side, join_extents};
use super::pacing::{Budget, compute_saturation_delay};
use super::timing::{
    DETECTION_TIME, HEARTBEAT_INTERVAL, REFRESH_INTERVAL, SLOW_ROUND_TRIP, TYPICAL_ROUND_TRIP,
};
use super::view::{Liveness, Member, View};

/// The heartbeat interval of the links beyond the nearest, which shorten the paths of pushes.
const SHORTCUT_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
/// The number of classes at each level, which is also the mean rank of that level's link.
const CLASS_COUNTS: [u16; 3] = [1, 3, 9];
/// Links that only cover the known range lie beyond this rank.
const MIN_COVERING_RANK: usize = 9;
/// How long a peer that was not selected receives pushes after its last heartbeat.
const SUBSCRIPTION_LIFETIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(5);
/// Each adjacent failure adds this many monitored peers, so that a run of n failed peers is
/// detected in log n timeouts.
const MONITORS_PER_FAILURE: usize = 3;
/// Pushes to a link wait once a heartbeat has been unanswered for this long.
const UNRESPONSIVE_LINK_TIMEOUT: Duration = TYPICAL_ROUND_TRIP.saturating_mul(6);
/// Beyond [`SLOW_ROUND_TRIP`], a silence of this many queuing delays is no sign of a failure. The
/// delay is that of the fastest third of the peers.
const OVERLOAD_SILENCE_FACTOR: u32 = 16;
/// On each side. Some may have failed with the own introducers.
const PROBED_PUBLIC_MEMBER_COUNT: usize = 2;
/// The bound on links, beyond which further subscriptions are ignored.
const MAX_LINKS: usize = 96;
/// The budget of the heartbeats of shortcuts: all links at once, and then one in each interval.
const MAX_SHORTCUT_DEBT: usize = 12;
const SHORTCUT_REPAYMENT_INTERVAL: Duration = Duration::from_secs(2);

/// The highest level at which two peers are in the same class.
fn get_shared_level(peer_ids: [PeerId; 2]) -> usize {
    let [first, second] = peer_ids.map(|PeerId([low, high, ..])| u16::from_le_bytes([low, high]));
    let is_shared = |class_count: &u16| first % class_count == second % class_count;
    CLASS_COUNTS.iter().rposition(is_shared).unwrap_or(0)
}

#[derive(Default)]
struct HeartbeatLink {
    /// `None` for a subscriber that this peer did not select.
    heartbeat_interval: Option<Duration>,
    /// The lowest level of the skip graph that has this link.
    level: Option<usize>,
    /// The `covered_range` of the latest heartbeats to and from the remote side.
    sent_covered_range: Option<AddressRange>,
    received_covered_range: Option<AddressRange>,
    /// The remote known range; `None` before the first heartbeat.
    known_range: Option<AddressRange>,
    heard_at: Option<Instant>,
    /// When the remote side last pushed or compared. That shows that it is alive, but replaces no heartbeat.
    pushed_at: Option<Instant>,
    /// When any datagram of the remote side last arrived.
    arrived_at: Option<Instant>,
    /// When the remote side last asked for pushes.
    subscribed_at: Option<Instant>,
    /// `None` if a heartbeat is due at once.
    heartbeat_sent_at: Option<Instant>,
    /// When the first heartbeat or comparison after the latest response was sent.
    unanswered_since: Option<Instant>,
    /// The longest [`View::queuing_delay`] since `heard_at`.
    max_queuing_delay: Duration,
    /// Whether the remote side reported a backlog in its latest response.
    was_busy: bool,
    is_probe_requested: bool,
    /// A digest differed or a push was omitted since `compared_at`.
    needs_comparison: bool,
    compared_at: Option<Instant>,
    is_heartbeat_running: bool,
    queued_changes: BTreeMap<PeerId, PeerChange>,
}

impl HeartbeatLink {
    fn was_heard_within(&self, period: Duration, now: Instant) -> bool {
        self.heard_at.is_some_and(|time| now - time < period)
    }

    fn is_unanswered_for(&self, period: Duration, now: Instant) -> bool {
        self.unanswered_since
            .is_some_and(|time| now - time >= period)
    }

    /// `member` is the remote side's entry in the view.
    fn is_unresponsive(&self, member: Option<&Member>, now: Instant) -> bool {
        self.is_unanswered_for(UNRESPONSIVE_LINK_TIMEOUT, now)
            || (member.is_some_and(Member::has_failed)
                && !self.was_heard_within(HEARTBEAT_INTERVAL, now)
                && self.heard_at < member.map(|member| member.changed_at))
    }

    /// Whether the failure of a heartbeat is a suspicion. A failed shortcut has its own monitors.
    fn is_monitored(&self) -> bool {
        self.is_probe_requested || self.heartbeat_interval == Some(HEARTBEAT_INTERVAL)
    }

    /// Periodic heartbeats leave together, so `now` is the time of the latest tick.
    fn is_heartbeat_due(&self, now: Instant) -> bool {
        // An incoming heartbeat replaces an outgoing one, but only a response carries a clock sample.
        let is_scheduled = self.heartbeat_interval.is_some_and(|interval| {
            self.heartbeat_sent_at.is_none_or(|sent_at| {
                // Other datagrams show that the peer is alive, but compare no digests.
                let is_known_alive = self.was_heard_within(interval, now)
                    || (self.was_heard_within(SHORTCUT_INTERVAL, now)
                        && self.arrived_at.is_some_and(|time| now - time < interval));
                now - sent_at >= REFRESH_INTERVAL || (now - sent_at >= interval && !is_known_alive)
            })
        });
        !self.is_heartbeat_running && (is_scheduled || self.is_probe_requested)
    }
}

#[derive(Default)]
pub(super) struct HeartbeatLinks {
    links: BTreeMap<PeerId, HeartbeatLink>,
    /// On each side, how far the known range of the nearest link extends.
    covered_extents: [u32; 2],
    /// When the latest comparison of views started.
    compared_at: Option<Instant>,
    /// Until then, [`Self::select_links`] would change nothing unless a link is silent.
    selected_until: Option<Instant>,
    ticked_at: Option<Instant>,
    /// When the latest heartbeat that has had a response was sent.
    answered_heartbeat_at: Option<Instant>,
    change_budget: Budget,
    shortcut_budget: Budget,
    /// Whether the maintenance loop should run before its next tick.
    pub has_pending_work: bool,
}

impl HeartbeatLinks {
    pub fn request_selection(&mut self) {
        (self.selected_until, self.has_pending_work) = (None, true);
    }

    /// False while no member is failing and nothing has changed, so that a tick needs no pass over the view.
    pub fn needs_selection(&self, now: Instant) -> bool {
        self.selected_until.is_none_or(|time| now >= time)
            || (self.links.values()).any(|link| link.unanswered_since.is_some())
    }

    /// Chooses the links for the current view, and drops expired subscribers. Returns the peers
    /// whose pushes this one no longer needs.
    pub fn select_links(&mut self, own_id: PeerId, view: &View, now: Instant) -> Vec<PeerId> {
        let own_position = own_id.position();
        let has_failure = view.iter().any(|member| {
            member.has_failed() && (member.is_online() || now - member.changed_at < DETECTION_TIME)
        });
        let has_temporary_link = (self.links.values())
            .any(|link| link.is_probe_requested || link.unanswered_since.is_some());
        self.selected_until =
            (!has_failure && !has_temporary_link).then(|| now + SUBSCRIPTION_LIFETIME);
        for link in self.links.values_mut() {
            (link.heartbeat_interval, link.level) = (None, None);
            link.max_queuing_delay = link.max_queuing_delay.max(view.queuing_delay);
        }
        for side in Side::BOTH {
            let mut members = side.list_members(own_position, view);
            self.select_monitored_peers(&members, view, now);
            members.retain(|member| member.is_online());
            self.select_shortcuts(own_id, side, view, &members, now);
        }
        let covered_range = self.get_covered_range(own_position);
        let uncovered_ranges = Vec::from_iter(view.known_range().subtract(covered_range));
        let mut deselected_ids = Vec::new();
        self.links.retain(|peer_id, link| {
            // The link must learn that the nearest ones no longer report a part of the known range.
            if let Some((sent, remote)) = link.sent_covered_range.zip(link.known_range)
                && link.heartbeat_interval == Some(SHORTCUT_INTERVAL)
                && (uncovered_ranges.iter())
                    .any(|range| range.overlaps(sent) && range.overlaps(remote))
            {
                link.heartbeat_sent_at = None;
            }
            let is_needed = link.heartbeat_interval.is_some()
                || link.is_probe_requested
                || link.is_heartbeat_running
                || link.is_comparison_due();
            if !is_needed
                && link.heartbeat_sent_at.take().is_some()
                && link.was_heard_within(SUBSCRIPTION_LIFETIME, now)
            {
                deselected_ids.push(*peer_id);
            }
            is_needed
                || link
                    .subscribed_at
                    .is_some_and(|time| now - time < SUBSCRIPTION_LIFETIME)
        });
        deselected_ids
    }

    fn select_link(
        &mut self,
        member: &Member,
        interval: Duration,
        level: Option<usize>,
    ) -> &HeartbeatLink {
        let link = self.links.entry(member.peer_id()).or_default();
        link.level = link.level.into_iter().chain(level).min();
        link.heartbeat_interval = Some(
            link.heartbeat_interval
                .map_or(interval, |other| other.min(interval)),
        );
        link
    }

    /// Whether `peer_id` leaves a request unanswered. While no other link is heard, the fault may be
    /// local, and further links would only be suspected.
    fn is_failing(&self, peer_id: PeerId, view: &View, now: Instant) -> bool {
        let timeout = UNRESPONSIVE_LINK_TIMEOUT + compute_saturation_delay(view.queuing_delay);
        self.links.get(&peer_id).is_some_and(|link| {
            link.is_unanswered_for(timeout, now)
                && (self.links.values())
                    .any(|it| it.heard_at.max(it.pushed_at) > link.unanswered_since)
        })
    }

    /// Monitors one side up to the nearest peer that answers.
    fn select_monitored_peers(&mut self, members: &[&Member], view: &View, now: Instant) {
        let mut remaining_count = 1;
        for member in members {
            if member.liveness == Liveness::Alive {
                let is_failing = self.is_failing(member.peer_id(), view, now);
                let link = self.select_link(member, HEARTBEAT_INTERVAL, Some(0));
                remaining_count -= usize::from(!is_failing);
                // Any datagram counts, because it postpones the next heartbeat.
                let is_alive = (link.heard_at.max(link.arrived_at))
                    .is_some_and(|time| now - time < HEARTBEAT_INTERVAL * 3 / 2);
                if remaining_count == 0 || (!is_failing && is_alive) {
                    return;
                }
            } else if member.has_failed()
                && !member.signed.has_departed
                && now - member.changed_at < DETECTION_TIME
            {
                remaining_count += MONITORS_PER_FAILURE;
            }
        }
    }

    /// Links to the nearest peer of each level, and further out until the known ranges of two links
    /// cover the own one: nobody would report a change in an uncovered part.
    fn select_shortcuts(
        &mut self,
        own_id: PeerId,
        side: Side,
        view: &View,
        online_members: &[&Member],
        now: Instant,
    ) {
        let own_position = own_id.position();
        let extent = match view.known_range() {
            AddressRange::FULL => u32::MAX / 2,
            range => side.get_extent(own_position, range),
        };
        let mut next_level = 0;
        let mut longest_extents = [0; 2];
        for (rank, member) in (1..).zip(online_members) {
            let distance = side.get_distance(own_position, member.position);
            // The last covered peer is chosen, so that another link reports its own failure.
            let next_distance = online_members.get(rank).map_or(extent, |next| {
                side.get_distance(own_position, next.position).min(extent)
            });
            // An existing link is preferred to the last covered peer, which changes with each join.
            let is_linked = self.links.contains_key(&member.peer_id());
            let required_extent = if is_linked { extent } else { next_distance };
            let shared_level = get_shared_level([own_id, member.peer_id()]);
            let level = (rank == 1 || (shared_level >= next_level && distance <= extent))
                .then(|| std::mem::replace(&mut next_level, shared_level + 1));
            if level.is_none()
                && (rank <= MIN_COVERING_RANK || longest_extents[0] >= required_extent)
            {
                continue;
            }
            let is_failing = member.has_failed() || self.is_failing(member.peer_id(), view, now);
            let link = self.select_link(member, SHORTCUT_INTERVAL, level);
            let covered_extent = match link.known_range {
                // A failing link is kept, so that it learns of a suspicion, but not relied on.
                _ if is_failing => 0,
                Some(range) => distance.saturating_add(side.get_extent(member.position, range)),
                // Further links wait until this one has reported its range.
                None => u32::MAX,
            };
            if rank == 1 {
                self.covered_extents[side as usize] = covered_extent;
            }
            longest_extents[0] = longest_extents[0].max(covered_extent);
            longest_extents.sort_unstable();
        }
    }

    /// The range whose changes the nearest link on each side reports.
    fn get_covered_range(&self, own_position: Address) -> AddressRange {
        let [after, before] = self.covered_extents;
        join_extents(own_position, before, after)
    }

    /// Returns the `covered_range` of a heartbeat to `peer_id`.
    pub fn announce_covered_range(
        &mut self,
        peer_id: PeerId,
        own_position: Address,
    ) -> AddressRange {
        let covered_range = self.get_covered_range(own_position);
        if let Some(link) = self.links.get_mut(&peer_id) {
            link.sent_covered_range = Some(covered_range);
        }
        covered_range
    }

    /// Records a heartbeat from `peer_id`, and subscribes it to pushes.
    pub fn record_heartbeat(
        &mut self,
        peer_id: PeerId,
        known_range: AddressRange,
        covered_range: AddressRange,
        now: Instant,
    ) {
        if self.links.len() < MAX_LINKS || self.links.contains_key(&peer_id) {
            let link = self.links.entry(peer_id).or_default();
            (link.subscribed_at, link.received_covered_range) = (Some(now), Some(covered_range));
            self.record_response(peer_id, known_range, now);
        }
    }

    /// Records the response of `peer_id` to a heartbeat.
    pub fn record_response(&mut self, peer_id: PeerId, known_range: AddressRange, now: Instant) {
        if let Some(link) = self.links.get_mut(&peer_id) {
            if link.known_range.replace(known_range) != Some(known_range) {
                self.selected_until = None;
            }
            link.heard_at = Some(now);
            (link.unanswered_since, link.max_queuing_delay) = (None, Duration::ZERO);
            self.has_pending_work |= link.needs_comparison;
        }
    }

    pub fn record_push(&mut self, peer_id: PeerId, now: Instant) {
        if let Some(link) = self.links.get_mut(&peer_id) {
            link.pushed_at = Some(now);
        }
    }

    pub fn cancel_subscription(&mut self, peer_id: PeerId) {
        if let Some(link) = self.links.get_mut(&peer_id) {
            (link.subscribed_at, link.received_covered_range) = (None, None);
        }
    }

    /// Schedules one heartbeat to `peer_id`, unless it answered just now.
    pub fn request_probe(&mut self, peer_id: PeerId, now: Instant) {
        let link = self.links.entry(peer_id).or_default();
        if !link.is_heartbeat_running && !link.was_heard_within(HEARTBEAT_INTERVAL, now) {
            link.is_probe_requested = true;
            self.request_selection();
        }
    }

    /// Schedules a heartbeat to the nearest public members. If introducers fail, this peer and all of
    /// its links can lack each other's new address.
    pub fn probe_public_members(&mut self, own_position: Address, view: &View, now: Instant) {
        for side in Side::BOTH {
            let members = side.list_members(own_position, view).into_iter();
            let public_members = members.filter(|member| {
                member.liveness == Liveness::Alive && member.signed.record.address.is_public
            });
            for member in public_members.take(PROBED_PUBLIC_MEMBER_COUNT) {
                self.request_probe(member.peer_id(), now);
            }
        }
    }

    /// Schedules a heartbeat to every selected link, which tells it the own known range.
    pub fn request_heartbeats(&mut self) {
        for link in self.links.values_mut() {
            link.heartbeat_sent_at = None;
        }
        self.request_selection();
    }

    /// Makes the periodic heartbeats due, unless a datagram of the link has recently arrived.
    pub fn record_tick(
        &mut self,
        now: Instant,
        get_arrival_time: impl Fn(&PeerId) -> Option<Instant>,
    ) {
        self.ticked_at = Some(now);
        for (peer_id, link) in self
            .links
            .iter_mut()
            .filter(|(_, link)| link.is_monitored())
        {
            link.arrived_at = get_arrival_time(peer_id);
        }
    }

    /// Returns the peers whose heartbeat is due, each with whether its silence is a suspicion. Each needs
    /// a call of [`Self::finish_heartbeat`].
    pub fn start_heartbeats(&mut self, now: Instant) -> Vec<(PeerId, bool)> {
        let due_links = self.links.iter_mut().filter(|(_, link)| {
            link.is_heartbeat_due(self.ticked_at.unwrap_or(now))
                && (link.is_monitored() || self.shortcut_budget.try_charge(1, MAX_SHORTCUT_DEBT))
        });
        Vec::from_iter(due_links.map(|(peer_id, link)| {
            let is_monitored = link.is_monitored();
            (link.is_heartbeat_running, link.is_probe_requested) = (true, false);
            link.heartbeat_sent_at = Some(now);
            link.unanswered_since.get_or_insert(now);
            (*peer_id, is_monitored)
        }))
    }

    /// Records that `peer_id` has answered the heartbeat that was sent at `sent_at`.
    pub fn record_answer(&mut self, peer_id: PeerId, sent_at: Instant, is_busy: bool) {
        self.answered_heartbeat_at = self.answered_heartbeat_at.max(Some(sent_at));
        if let Some(link) = self.links.get_mut(&peer_id) {
            link.was_busy = is_busy;
        }
    }

    pub fn finish_heartbeat(&mut self, peer_id: PeerId) {
        if let Some(link) = self.links.get_mut(&peer_id) {
            link.is_heartbeat_running = false;
            self.has_pending_work |= link.heartbeat_sent_at.is_none();
        }
    }

    pub fn has_responded_since(&self, peer_id: PeerId, time: Instant) -> bool {
        (self.links.get(&peer_id)).is_some_and(|link| link.heard_at > Some(time))
    }

    pub fn was_heard_since(&self, peer_id: PeerId, time: Instant) -> bool {
        self.links
            .get(&peer_id)
            .is_some_and(|link| link.heard_at.max(link.pushed_at) > Some(time))
    }

    /// Whether an overload explains the silence of `peer_id`. A suspicion and its refutation would add to
    /// the overload, because both go to every link of every neighbor.
    ///
    /// A partition causes an overload too, which lasts until its peers are suspected. So the long wait needs a
    /// sign that concerns this link: the peer was busy, it has sent another datagram at `arrived_at`, this
    /// peer `is_dropping` datagrams, or no later heartbeat to another link has had a response.
    pub fn is_silence_expected(
        &self,
        peer_id: PeerId,
        arrived_at: Option<Instant>,
        is_dropping: bool,
        now: Instant,
    ) -> bool {
        self.links.get(&peer_id).is_some_and(|link| {
            let is_link_overloaded =
                link.was_busy || is_dropping || arrived_at > link.unanswered_since;
            let is_path_verified = self.answered_heartbeat_at > link.unanswered_since;
            let queuing_delay = match (is_link_overloaded, link.max_queuing_delay > SLOW_ROUND_TRIP)
            {
                (true, _) => link.max_queuing_delay.max(SLOW_ROUND_TRIP * 3 / 2),
                (false, true) if is_path_verified => SLOW_ROUND_TRIP,
                (false, true) => link.max_queuing_delay,
                (false, false) => return false,
            };
            !link.is_unanswered_for(OVERLOAD_SILENCE_FACTOR * queuing_delay, now)
        })
    }

    pub fn list_peers(&self) -> Vec<PeerId> {
        self.links.keys().copied().collect()
    }
}

/// What a link may not know about a peer. A later variant includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PeerChange {
    Suspicion,
    Entry,
    /// The link has sent an outdated entry. No budget applies.
    Correction,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_explains_a_silence_of_16_queuing_delays() {
        let [own_id, link_id] = [1, 2].map(|number| PeerId([number; 32]));
        let (mut links, mut view, start) =
            (HeartbeatLinks::default(), View::new(0), Instant::now());
        links.request_probe(link_id, start);
        assert_eq!(links.start_heartbeats(start), [(link_id, true)]);
        for (seconds, delay_seconds, expected) in
            [(4, 1, false), (8, 3, true), (47, 0, true), (48, 0, false)]
        {
            let now = start + Duration::from_secs(seconds);
            view.queuing_delay = Duration::from_secs(delay_seconds);
            links.select_links(own_id, &view, now);
            assert_eq!(
                links.is_silence_expected(link_id, None, false, now),
                expected
            );
        }
        links.record_response(link_id, AddressRange::FULL, start);
        assert!(!links.is_silence_expected(link_id, None, false, start));
    }

    #[test]
    fn overload_explains_no_long_silence_of_an_idle_peer_while_other_links_answer() {
        let [own_id, link_id, other_id] = [1, 2, 3].map(|number| PeerId([number; 32]));
        let (mut links, mut view, start) =
            (HeartbeatLinks::default(), View::new(0), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        links.request_probe(link_id, start);
        links.start_heartbeats(start);
        view.queuing_delay = Duration::from_secs(4);
        links.select_links(own_id, &view, start);
        links.record_answer(other_id, get_time(1), false);
        for (seconds, arrived_at, is_dropping, expected) in [
            (15, None, false, true),
            (16, None, false, false),
            (63, Some(get_time(1)), false, true),
            (63, None, true, true),
        ] {
            let is_expected =
                links.is_silence_expected(link_id, arrived_at, is_dropping, get_time(seconds));
            assert_eq!(is_expected, expected);
        }
        links.record_answer(link_id, start, true);
        assert!(links.is_silence_expected(link_id, None, false, get_time(63)));
        // The queuing delay does not show a backlog of only a few peers.
        links.record_response(link_id, AddressRange::FULL, start);
        links.finish_heartbeat(link_id);
        links.request_probe(link_id, get_time(10));
        links.start_heartbeats(get_time(10));
        let are_expected =
            [33, 34].map(|it| links.is_silence_expected(link_id, None, false, get_time(it)));
        assert_eq!(are_expected, [true, false]);
    }

    #[test]
    fn unresponsive_link_gets_other_entries_only_after_it_answers() {
        let [own_id, link_id, other_id] = [1, 2, 3].map(|number| PeerId([number; 32]));
        let (mut links, view, start) = (HeartbeatLinks::default(), View::new(0), Instant::now());
        links.request_probe(link_id, start);
        assert_eq!(links.start_heartbeats(start), [(link_id, true)]);
        for subject_id in [own_id, link_id, other_id] {
            links.queue_for_all(subject_id);
        }
        let now = start + UNRESPONSIVE_LINK_TIMEOUT;
        let expected = BTreeMap::from([own_id, link_id].map(|id| (id, PeerChange::Entry)));
        assert_eq!(
            links.start_pushes(own_id, &view, now),
            [(link_id, expected)]
        );
        assert_eq!(links.start_pushes(own_id, &view, now), []);
        assert_eq!(links.start_comparison(now), None);
        links.record_response(link_id, AddressRange::FULL, now);
        assert_eq!(
            links.start_comparison(now),
            Some((link_id, AddressRange::FULL))
        );
    }
}
