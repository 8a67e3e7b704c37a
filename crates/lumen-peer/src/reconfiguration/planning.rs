//! Decides from the view which voters should change, and when this peer proposes that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{
    RangeSet, iter_complete_ranges, merge_ranges, split_at_boundaries, subtract_ranges,
};
use lumen_core::{Address, AddressRange, ChunkState, PeerId, RingMap, Slice, Timestamp};
use lumen_quorum::{
    Candidate, Configuration, Fitness, HistoryMap, Ledger, MAX_VOTER_COUNT, MIN_VOTER_COUNT,
    RESILIENT_VOTER_COUNT, Voter, VoterHistory, choose_voters,
};
use rand::RngExt;
use tokio::time::Instant;

use crate::Environment;
use crate::membership::PeerRecord;
use crate::placement::{STALLED_MAX_SLICE_LENGTH, compute_holder_rank, exceeds_quota};
use crate::voting::VoterView;

/// How long an offline voter without a successor stays. One with a successor is replaced at once,
/// because its return would take a proposal too.
const OFFLINE_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The delay while a full configuration lacks only one vote. The failures of one event then share a
/// change, which follows membership's traffic for them.
const SINGLE_FAILURE_DELAY: Duration = Duration::from_secs(10);
/// Lets a burst of joins or restarts end before a change that is not urgent.
const ROUTINE_DELAY: Duration = Duration::from_secs(2);
/// The same under saturation, for a change that only names the new processes of restarted voters,
/// while the quorum has a spare vote.
const SATURATED_RENAMING_DELAY: Duration = Duration::from_mins(3);
/// How long the proposer of an unfinished proposal has before the first proposer takes over.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
/// The further delay per earlier proposer, of which at most [`MAX_RANK`] count.
const RANK_DELAY: Duration = Duration::from_secs(4);
const MAX_RANK: usize = 8;
/// After a change has been overdue this long, a later proposer asks whether it has only missed the install.
const REFRESH_DELAY: Duration = Duration::from_secs(8);
/// A range with this many earlier proposers is planned only once per [`FULL_PLAN_INTERVAL`]. A whole
/// slice takes over a millisecond, and every record of a neighbor starts a plan.
const MIN_STANDBY_RANK: usize = 2;
const FULL_PLAN_INTERVAL: Duration = Duration::from_secs(4);
/// Shortens those delays where several voters have failed, since the first proposer may be the next.
const ENDANGERED_DELAY_DIVISOR: u32 = 5;
/// The interval of the tries of one change doubles between these limits while no candidate changes.
/// Full voters, for example, refuse the same records each time.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_mins(5);
/// How long a peer that did not answer a probe counts as silent.
const EXCLUSION_DURATION: Duration = Duration::from_secs(30);

/// The candidates of a range, with their fitness and start times.
type Situation = Arc<[(PeerId, Fitness, Timestamp)]>;

/// A range's need for a change, which lasts until its history changes.
#[derive(Clone, PartialEq, Eq)]
struct Need {
    history: VoterHistory,
    needed_at: Instant,
    situation: Situation,
    /// The first and the latest try in this situation.
    try_times: Option<(Instant, Instant)>,
    /// Whether other holders have been asked for a newer history.
    is_refreshed: bool,
}

/// The next voters of a range with one history.
pub(super) struct VoterChange {
    pub range: AddressRange,
    pub history: VoterHistory,
    /// The peers and their machines, by peer ID.
    pub voters: Vec<(PeerId, Arc<str>)>,
    /// Whether the greatest proposal of `history` already names these voters, so that no other is needed.
    pub is_proposed: bool,
    situation: Situation,
    /// The number of holders that propose before this peer.
    rank: usize,
    /// Whether several voters are offline or silent.
    pub is_endangered: bool,
    /// How long the first proposer waits. `None` if the range needs no change.
    pub delay: Option<Duration>,
}

#[derive(Default)]
pub(super) struct ReconfigurationPlan {
    /// What this peer should propose now.
    pub changes: Vec<VoterChange>,
    /// Where the own history may be outdated, because the earlier proposers seem to do nothing.
    pub stale_ranges: RangeSet,
    /// When the plan changes even if nothing else does.
    pub replan_at: Option<Instant>,
    /// Whether the voters need no change, whatever the other neighbors do.
    pub is_settled: bool,
    /// False only if no voter of the ledger is offline or silent.
    pub has_failed_voter: bool,
}

/// The ranges of a ledger that a plan can omit.
#[derive(Default)]
struct RangeClasses {
    /// Those that certainly need no change: they have all their voters, and each is ready.
    settled_ranges: Vec<AddressRange>,
    /// Those of `settled_ranges` in which this peer is among the first proposers.
    own_settled_histories: HistoryMap,
    /// The other ranges throughout which at least [`MIN_STANDBY_RANK`] voters propose before this peer.
    standby_ranges: Vec<AddressRange>,
}

/// What a stopping peer waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Handover {
    /// A due change that omits it, or that needs its vote to restore a quorum.
    Change,
    /// New holders, because too few of the present ones stay for a quorum with a spare vote.
    Successors,
}

/// What planning remembers.
pub(super) struct Planner {
    /// Between 1 and 1.5. It keeps the holders of equal rank, in their own views, apart.
    delay_factor: f64,
    /// Whether the network's replication gives an address [`RESILIENT_VOTER_COUNT`] holders.
    keeps_reserves: bool,
    offline_times: BTreeMap<PeerId, Instant>,
    /// The voters that have been offline for too long to be reserves.
    pub expired_reserve_ids: BTreeSet<PeerId>,
    exclusion_times: BTreeMap<PeerId, Instant>,
    needs: RingMap<Need>,
    next_full_plan_at: Instant,
    /// The peers whose latest ping has failed, while the pings go on.
    pub unreachable_ids: BTreeSet<PeerId>,
    /// The histories for which this peer was among the first proposers in the latest plan.
    pub watched_histories: HistoryMap,
    /// Whether this peer is leaving without records. Only it knows that it needs no successors.
    pub is_resigning: bool,
}

/// The configuration that the next one continues.
pub(super) fn find_current_configuration(history: &VoterHistory) -> Option<&Arc<Configuration>> {
    history.iter_configurations().max()
}

impl Planner {
    pub fn new(environment: &Environment, replication: u8) -> Self {
        Self {
            keeps_reserves: usize::from(replication) >= RESILIENT_VOTER_COUNT,
            delay_factor: environment.with_rng(|rng| rng.random_range(1.0..1.5)),
            offline_times: BTreeMap::new(),
            expired_reserve_ids: BTreeSet::new(),
            exclusion_times: BTreeMap::new(),
            needs: RingMap::default(),
            next_full_plan_at: Instant::now(),
            unreachable_ids: BTreeSet::new(),
            watched_histories: HistoryMap::default(),
            is_resigning: false,
        }
    }

    /// The voters that have been offline for at least `min_duration` of this process.
    pub fn list_offline_ids(&self, min_duration: Duration) -> Vec<PeerId> {
        (self.offline_times.iter())
            .filter_map(|(peer_id, time)| (time.elapsed() >= min_duration).then_some(*peer_id))
            .collect()
    }

    /// Reports that `peer_id` has not answered a probe.
    pub fn exclude_peer(&mut self, peer_id: PeerId) {
        self.exclusion_times.insert(peer_id, Instant::now());
    }

    /// Records the result of a ping. Returns whether it differs from the previous one.
    pub fn record_ping(&mut self, peer_id: PeerId, is_answered: bool) -> bool {
        if is_answered && self.unreachable_ids.remove(&peer_id) {
            self.exclusion_times.remove(&peer_id);
        } else if !is_answered && self.unreachable_ids.insert(peer_id) {
            self.exclude_peer(peer_id);
        } else {
            return false;
        }
        true
    }

    /// Plans the complete ranges of `slice`. `margin` lengthens the delays under saturation.
    pub fn plan_changes(
        &mut self,
        view: &VoterView,
        ledger: &Ledger,
        slice: &Slice,
        margin: Duration,
        lacks_room: bool,
    ) -> ReconfigurationPlan {
        let now = Instant::now();
        let mut replan_times = self.update_timers(view, ledger);
        let complete_ranges = Vec::from_iter(iter_complete_ranges(slice.chunks()));
        let (mut needs, mut due_indices) = (RingMap::default(), Vec::new());
        let classes = self.classify_ranges(view, ledger);
        let standby_ranges = classes.standby_ranges;
        let own_settled = (classes.own_settled_histories).clip_to_ranges(&complete_ranges);
        let mut ranges = subtract_ranges(complete_ranges, classes.settled_ranges);
        let is_settled = ranges.is_empty();
        if now < self.next_full_plan_at {
            replan_times.extend(standby_ranges.first().map(|_| self.next_full_plan_at));
            let standby_needs = standby_ranges
                .iter()
                .flat_map(|it| self.needs.iter_range(*it));
            needs = standby_needs
                .map(|(range, need)| (range, need.clone()))
                .collect();
            ranges = subtract_ranges(ranges, standby_ranges);
        } else {
            self.next_full_plan_at = now + FULL_PLAN_INTERVAL + 4 * margin;
        }
        let mut changes = self.list_changes(view, ledger, &ranges);
        if !own_settled.is_empty() && changes.iter().any(|it| it.delay.is_some()) {
            // Settled ranges can share the attempt of an adjacent one.
            ranges = merge_ranges(ranges.into_iter().chain(own_settled.list_ranges()));
            changes = self.list_changes(view, ledger, &ranges);
        }
        let absent_ids = &view.neighborhood.suspected_ids | &self.unreachable_ids;
        changes.retain(|it| !view.excludes_quorum(&it.history, &absent_ids));
        let watched_changes = changes.iter().filter(|it| it.rank < MIN_STANDBY_RANK);
        self.watched_histories = own_settled;
        for change in watched_changes {
            (self.watched_histories).insert(change.range, change.history.clone());
        }
        let mut stale_ranges = RangeSet::default();
        for (index, change) in changes.iter().enumerate() {
            let Some(delay) = change.delay else { continue };
            let mut need = self.continue_need(change);
            let divisor = match change.is_endangered {
                true => ENDANGERED_DELAY_DIVISOR,
                false => 1,
            };
            let delay = delay / divisor;
            let rank_delay = (RANK_DELAY / divisor + 4 * margin).mul_f64(self.delay_factor);
            let mut due_at = need.needed_at + delay + rank_delay * change.rank.min(MAX_RANK) as u32;
            if let Some((first_time, latest_time)) = need.try_times {
                // A proposer without room cannot collect, so it retries early only if something changes.
                let interval = match lacks_room && change.is_proposed {
                    true => MAX_RETRY_INTERVAL,
                    false => 2 * (latest_time - first_time),
                };
                due_at = latest_time + interval.clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
            }
            let refresh_at = need.needed_at + delay + REFRESH_DELAY;
            if !need.is_refreshed && !view.is_saturated && refresh_at.max(now) < due_at {
                need.is_refreshed = refresh_at <= now;
                match need.is_refreshed {
                    true => stale_ranges.insert(change.range),
                    false => replan_times.push(refresh_at),
                }
            }
            needs.insert(change.range, need);
            match due_at <= now {
                true => due_indices.push(index),
                false => replan_times.push(due_at),
            }
        }
        self.needs = needs;
        // The end of a saturation changes no watched value.
        replan_times.extend(view.is_saturated.then(|| now + 5 * ROUTINE_DELAY));
        let is_selected = select_maximal_runs(&changes, &due_indices);
        let mut is_selected = is_selected.into_iter();
        changes.retain(|_| is_selected.next() == Some(true));
        for change in &changes {
            self.needs.update_range(change.range, |need| {
                need.try_times = Some((need.try_times.map_or(now, |times| times.0), now));
            });
        }
        ReconfigurationPlan {
            changes,
            stale_ranges,
            replan_at: replan_times.into_iter().filter(|time| *time > now).min(),
            is_settled,
            has_failed_voter: !(self.offline_times.is_empty()
                && self.exclusion_times.is_empty()
                && absent_ids.is_empty()),
        }
    }

    fn classify_ranges(&self, view: &VoterView, ledger: &Ledger) -> RangeClasses {
        let mut classes = RangeClasses::default();
        for (range, history) in ledger.histories().iter() {
            let Some(current) = find_current_configuration(history) else {
                continue;
            };
            let is_ready = |it: &&&Arc<PeerRecord>| {
                it.target_range.contains_range(range)
                    && it.slice.get_lowest_state(range) == Some(ChunkState::Complete)
                    && !self.is_silent(view, it.peer_id())
            };
            let voters = list_preferred_voters(view, current);
            let earlier_voters = voters
                .iter()
                .take_while(|it| it.peer_id() != ledger.peer_id());
            let is_standby = earlier_voters.filter(is_ready).count() >= MIN_STANDBY_RANK;
            if ledger.has_lost_vote(range, history) {
                continue;
            }
            let is_settled = voters.iter().filter(is_ready).count() == MAX_VOTER_COUNT
                && history
                    .iter_configurations()
                    .eq(history.iter_installed().take(1))
                && (current.voters().iter()).all(|it| {
                    let record = &view.records[&it.peer_id];
                    record.incarnation == it.incarnation && record.machine_id == it.machine_id
                });
            if is_settled {
                classes.settled_ranges.push(range);
                if !is_standby {
                    (classes.own_settled_histories).insert(range, history.clone());
                }
            } else if is_standby {
                classes.standby_ranges.push(range);
            }
        }
        classes
    }

    /// The need of `change`, with the times of the previous plan as far as they still apply.
    fn continue_need(&self, change: &VoterChange) -> Need {
        let earlier = self.needs.iter_range(change.range).map(|it| it.1);
        let earlier = earlier.filter(|need| need.history == change.history);
        let earlier = earlier.min_by_key(|need| need.needed_at);
        Need {
            history: change.history.clone(),
            needed_at: earlier.map_or_else(Instant::now, |need| need.needed_at),
            situation: change.situation.clone(),
            is_refreshed: earlier.is_some_and(|need| need.is_refreshed),
            try_times: (earlier.filter(|need| need.situation == change.situation))
                .and_then(|it| it.try_times),
        }
    }

    /// What this stopping peer waits for in the ranges that name it; `None` if nothing.
    pub fn find_handover(&self, view: &VoterView, ledger: &Ledger) -> Option<Handover> {
        let changes = self.list_changes(view, ledger, &ledger.list_named_ranges());
        let is_staying = |id| (view.records.get(&id)).is_some_and(|it| !it.target_range.is_empty());
        let staying_peers = (view.records.values()).filter(|it| !it.target_range.is_empty());
        let find_handover = |change: &VoterChange| {
            let address = change.range.start();
            let possible_holders = staying_peers.clone().filter(|peer| {
                let (is_beyond_quota, _) =
                    compute_holder_rank(peer.position(), peer.max_slice_length, address);
                !is_beyond_quota || peer.slice.range().contains(address)
            });
            let staying_machine_ids =
                BTreeSet::from_iter(possible_holders.map(|it| &it.machine_id));
            let next_ids = change.voters.iter().map(|it| it.0);
            let is_at_risk = view.is_quorum_at_risk(&change.history);
            let staying_count = next_ids.clone().filter(|id| is_staying(*id)).count();
            let restores_quorum = change.delay.is_some() && 2 * staying_count > next_ids.len();
            // The founder's successors are at least 2.
            let min_voter_count = match next_ids.len() {
                RESILIENT_VOTER_COUNT.. if self.keeps_reserves => RESILIENT_VOTER_COUNT,
                voter_count => voter_count.clamp(2, MIN_VOTER_COUNT),
            };
            if is_at_risk && !restores_quorum && 2 * staying_machine_ids.len() > min_voter_count {
                return Some(Handover::Successors);
            }
            let is_omitted = next_ids.clone().all(|id| id != ledger.peer_id());
            // A reserve that exits now would leave no spare vote, although a further machine can take over.
            if !is_omitted
                && min_voter_count == RESILIENT_VOTER_COUNT
                && staying_count == next_ids.len() / 2 + 1
                && staying_machine_ids.len() > staying_count
            {
                return Some(Handover::Successors);
            }
            (is_at_risk && restores_quorum || is_omitted).then_some(Handover::Change)
        };
        let changes = changes
            .iter()
            .filter(|it| view.suggests_quorum(&it.history));
        changes.filter_map(find_handover).max()
    }

    /// Returns the times at which a grace period or an exclusion ends.
    fn update_timers(&mut self, view: &VoterView, ledger: &Ledger) -> Vec<Instant> {
        let now = Instant::now();
        let configurations = ledger
            .histories()
            .iter()
            .flat_map(|it| it.1.iter_configurations());
        let voter_ids = configurations
            .flat_map(|it| it.voters())
            .map(|it| it.peer_id);
        self.offline_times = (voter_ids.filter(|id| !view.records.contains_key(id)))
            .map(|id| (id, *self.offline_times.get(&id).unwrap_or(&now)))
            .collect();
        (self.expired_reserve_ids).retain(|id| self.offline_times.contains_key(id));
        (self.exclusion_times).retain(|_, time| now < *time + EXCLUSION_DURATION);
        (self.offline_times.values())
            .map(|time| *time + OFFLINE_GRACE_PERIOD)
            .chain(
                self.exclusion_times
                    .values()
                    .map(|time| *time + EXCLUSION_DURATION),
            )
            .collect()
    }

    /// One entry for each part of `ranges` that has a history and one set of holders.
    fn list_changes(
        &self,
        view: &VoterView,
        ledger: &Ledger,
        ranges: &[AddressRange],
    ) -> Vec<VoterChange> {
        let mut changes = Vec::new();
        let records = Vec::from_iter(view.records.values().map(|it| (it, it.position())));
        let own_holder = (
            &view.records[&ledger.peer_id()],
            ledger.peer_id().position(),
        );
        for (range, history) in ranges
            .iter()
            .flat_map(|it| ledger.histories().iter_parts(*it))
        {
            let Some(current) = find_current_configuration(history) else {
                continue;
            };
            let (peers, positions): (Vec<_>, Vec<_>) = (records.iter().copied())
                .filter(|(it, _)| {
                    it.slice.range().overlaps(range) || it.target_range.overlaps(range)
                })
                .unzip();
            let boundaries = (peers.iter())
                .flat_map(|it| {
                    it.slice
                        .chunks()
                        .iter()
                        .map(|it| it.range)
                        .chain([it.target_range])
                })
                .chain(
                    positions
                        .iter()
                        .map(|position| create_suffix(range, *position)),
                );
            let preferred_voters = list_preferred_voters(view, current);
            let is_endangered = self.is_endangered(view, history);
            let is_own_duty = history.is_founding() || ledger.has_lost_vote(range, history);
            if history.is_founding() && current.voters()[0].peer_id != ledger.peer_id() {
                continue;
            }
            for part in split_at_boundaries(range, boundaries) {
                let address = part.start();
                let candidates = self.list_candidates(view, current, &peers, address);
                let mut chosen = choose_voters(&candidates);
                let is_resigning =
                    self.is_resigning && remove_resigning_voter(&mut chosen, ledger.peer_id());
                // Only the founder can restart as a sole voter, and two voters tolerate no failure either.
                let other_count = chosen.iter().filter(|it| !it.is_voter).count();
                if history.is_founding() && other_count < 2 && !self.is_resigning {
                    chosen = vec![&candidates[0]];
                }
                let mut voters =
                    Vec::from_iter(chosen.iter().map(|it| (it.peer_id, it.machine_id.clone())));
                voters.sort_unstable();
                let has_lost_vote = is_own_duty && !history.is_founding();
                let delay = find_delay(view, history, current, &candidates, &voters)
                    .or(has_lost_vote.then_some(Duration::ZERO));
                let holders = peers.iter().copied().zip(positions.iter().copied());
                let holders = holders.filter(|it| !self.is_silent(view, it.0.peer_id()));
                let rank = match is_own_duty || is_resigning {
                    true => 0,
                    false => compute_rank(own_holder, &preferred_voters, holders, address),
                };
                changes.push(VoterChange {
                    range: part,
                    history: history.clone(),
                    is_proposed: !has_lost_vote
                        && (history.branches().values()).all(|it| it.proposed.contains(current))
                        && names_voters(view, current, &candidates, &voters),
                    situation: (candidates
                        .iter()
                        .map(|it| (it.peer_id, it.fitness, it.started_at)))
                    .collect(),
                    voters,
                    rank,
                    is_endangered,
                    delay,
                });
            }
        }
        changes
    }

    /// The voters of `current`, and the other `peers` that hold `address` or mean to.
    fn list_candidates(
        &self,
        view: &VoterView,
        current: &Configuration,
        peers: &[&Arc<PeerRecord>],
        address: Address,
    ) -> Vec<Candidate> {
        let voters = current
            .voters()
            .iter()
            .map(|voter| match view.records.get(&voter.peer_id) {
                Some(record) => self.assess_peer(view, record, address, true),
                None => Candidate {
                    peer_id: voter.peer_id,
                    machine_id: voter.machine_id.clone(),
                    is_voter: true,
                    is_complete: false,
                    fitness: match self.offline_times.get(&voter.peer_id) {
                        Some(time) if time.elapsed() >= OFFLINE_GRACE_PERIOD => Fitness::Offline,
                        _ => Fitness::Stopping,
                    },
                    is_reserve: self.keeps_reserves
                        && !self.expired_reserve_ids.contains(&voter.peer_id),
                    started_at: Timestamp::MAX,
                    is_public: false,
                    holder_rank: Default::default(),
                },
            });
        let others = peers.iter().filter(|record| {
            (record.slice.range().contains(address) || record.target_range.contains(address))
                && current
                    .voters()
                    .iter()
                    .all(|it| it.peer_id != record.peer_id())
        });
        let others = others.map(|record| self.assess_peer(view, record, address, false));
        let mut candidates = Vec::from_iter(voters.chain(others));
        // Membership takes about 20 s to confirm a failure, in which further voters can fail.
        let is_doubtful = |it: &Candidate| it.is_voter && self.has_failed(view, it.peer_id);
        if !view.is_saturated && candidates.iter().filter(|it| is_doubtful(it)).count() > 1 {
            for candidate in candidates.iter_mut().filter(|it| is_doubtful(it)) {
                candidate.fitness = candidate.fitness.max(Fitness::Stopping);
            }
        }
        candidates
    }

    /// Whether several voters of a configuration of `history` are offline or silent.
    fn is_endangered(&self, view: &VoterView, history: &VoterHistory) -> bool {
        let has_failed = |it: &&Voter| self.has_failed(view, it.peer_id);
        !view.is_saturated
            && (history.iter_configurations())
                .any(|it| it.voters().iter().filter(has_failed).count() > 1)
    }

    /// Whether a range for which this peer is among the first proposers is endangered.
    pub fn is_any_range_endangered(&self, view: &VoterView) -> bool {
        (self.watched_histories.iter()).any(|(_, history)| self.is_endangered(view, history))
    }

    /// The first proposers of `history`, if `own_id` is a later voter that must notice their failure.
    /// A voter is exempt if the failure of all earlier ones would end the quorum anyway.
    pub fn list_watched_proposers(
        &self,
        view: &VoterView,
        history: &VoterHistory,
        own_id: PeerId,
    ) -> Option<Vec<PeerId>> {
        let current = find_current_configuration(history)?;
        let voters = list_preferred_voters(view, current).into_iter();
        let mut voter_ids = Vec::from_iter(voters.map(|it| it.peer_id()));
        voter_ids.retain(|id| !self.is_silent(view, *id));
        let rank = voter_ids.iter().position(|id| *id == own_id)?;
        let spare_count = voter_ids
            .len()
            .checked_sub(current.voters().len() / 2 + 1)?;
        voter_ids.truncate(MIN_STANDBY_RANK);
        (MIN_STANDBY_RANK..=spare_count)
            .contains(&rank)
            .then_some(voter_ids)
    }

    /// Whether the peer is offline or silent.
    pub fn has_failed(&self, view: &VoterView, peer_id: PeerId) -> bool {
        !view.records.contains_key(&peer_id) || self.is_silent(view, peer_id)
    }

    /// Whether an online peer has failed a recent probe of membership or of this proposer.
    fn is_silent(&self, view: &VoterView, peer_id: PeerId) -> bool {
        view.neighborhood.suspected_ids.contains(&peer_id)
            || self.exclusion_times.contains_key(&peer_id)
    }

    fn assess_peer(
        &self,
        view: &VoterView,
        record: &PeerRecord,
        address: Address,
        is_voter: bool,
    ) -> Candidate {
        let peer_id = record.peer_id();
        let is_complete = record.slice.get_state_at(address) == Some(ChunkState::Complete)
            && !self.is_silent(view, peer_id);
        let has_stalled_disk =
            record.target_range.is_empty() && record.max_slice_length == STALLED_MAX_SLICE_LENGTH;
        let fitness = if is_leaving(record) || has_stalled_disk {
            Fitness::Leaving
        } else if record.is_full() {
            Fitness::Full
        } else if record.target_range.is_empty() {
            Fitness::Stopping
        } else if !record.target_range.contains(address) {
            Fitness::Surplus
        } else if is_complete {
            Fitness::Ready
        } else if !is_voter && exceeds_quota(record.slice.range().length(), record.max_slice_length)
        {
            // It catches up only after a withdrawal, which may itself wait for a successor.
            Fitness::Full
        } else {
            Fitness::Pending
        };
        let holder_rank = compute_holder_rank(record.position(), record.max_slice_length, address);
        let (is_beyond_quota, _) = holder_rank;
        Candidate {
            peer_id,
            machine_id: record.machine_id.clone(),
            is_voter,
            // A peer that leaves is of no use even as a last resort.
            is_complete: is_complete && !record.target_range.is_empty(),
            fitness,
            // A vote would keep a peer from withdrawing, and so from making room.
            is_reserve: self.keeps_reserves
                && !is_leaving(record)
                && (record.target_range.is_empty() || !is_beyond_quota),
            // A nearly full peer comes last.
            started_at: (record.allowance_bytes).map_or(record.started_at, |_| Timestamp::MAX),
            is_public: record.address.is_public,
            holder_rank,
        }
    }
}

/// Removes `own_id` from `voters` if another of them is complete. Returns whether it was among them.
fn remove_resigning_voter(voters: &mut Vec<&Candidate>, own_id: PeerId) -> bool {
    let is_removed =
        voters.iter().any(|it| it.is_complete) && voters.iter().any(|it| it.peer_id == own_id);
    voters.retain(|it| !is_removed || it.peer_id != own_id);
    is_removed
}

/// The part of `range` from `address` on; all of it if `address` lies outside.
pub(super) fn create_suffix(range: AddressRange, address: Address) -> AddressRange {
    let offset = u64::from(address.wrapping_sub(range.start()));
    match range.contains(address) {
        true => AddressRange::new(address, range.length() - offset),
        false => range,
    }
}

/// Whether the peer is leaving for good, or its disk has failed.
pub(super) fn is_leaving(record: &PeerRecord) -> bool {
    record.target_range.is_empty() && record.max_slice_length == 0
}

/// Whether the peer may be unable to store anything.
pub(super) fn is_unfit(record: &PeerRecord) -> bool {
    record.is_full() || is_leaving(record)
}

/// Whether `current` has exactly `voters`, and the present process of each that has caught up.
/// `candidates` starts with its voters.
fn names_voters(
    view: &VoterView,
    current: &Configuration,
    candidates: &[Candidate],
    voters: &[(PeerId, Arc<str>)],
) -> bool {
    let has_restarted = |(voter, candidate): (&Voter, &Candidate)| {
        let record = view.records.get(&voter.peer_id);
        candidate.is_complete && record.is_some_and(|it| it.incarnation != voter.incarnation)
    };
    // A restarted sole voter is the founder, which has no discount, or it has no quorum.
    has_same_peers(current, voters)
        && (voters.len() == 1 || !current.voters().iter().zip(candidates).any(has_restarted))
}

fn has_same_peers(current: &Configuration, voters: &[(PeerId, Arc<str>)]) -> bool {
    (voters.iter().map(|it| it.0)).eq(current.voters().iter().map(|it| it.peer_id))
}

/// How long the first proposer waits before it replaces `current` by `voters`; `None` if it need not.
fn find_delay(
    view: &VoterView,
    history: &VoterHistory,
    current: &Configuration,
    candidates: &[Candidate],
    voters: &[(PeerId, Arc<str>)],
) -> Option<Duration> {
    let is_lost = |it: &Candidate| {
        it.is_voter && (it.fitness == Fitness::Stopping || it.fitness > Fitness::Surplus)
    };
    if history.find_greatest_proposal().is_some() {
        Some(TAKEOVER_DELAY)
    } else if BTreeSet::from_iter(history.iter_installed()).len() > 1 {
        Some(ROUTINE_DELAY)
    } else if names_voters(view, current, candidates, voters) {
        None
    } else if view.is_saturated && has_same_peers(current, voters) && view.has_spare_vote(current) {
        Some(SATURATED_RENAMING_DELAY)
    } else if current.voters().len() <= MAX_VOTER_COUNT / 2 {
        Some(Duration::ZERO)
    } else if !candidates.iter().any(is_lost) {
        Some(ROUTINE_DELAY)
    } else {
        let is_sound = |(voter, candidate): &(&Voter, &Candidate)| {
            let record = view.records.get(&voter.peer_id);
            candidate.is_complete && record.is_some_and(|it| it.incarnation == voter.incarnation)
        };
        let sound_count = (current.voters().iter().zip(candidates)).filter(is_sound);
        // An online voter that stops or has no room waits for the change.
        let is_awaited = |it: &Candidate| is_lost(it) && view.records.contains_key(&it.peer_id);
        match sound_count.count() + 1 < MAX_VOTER_COUNT || candidates.iter().any(is_awaited) {
            true => Some(Duration::ZERO),
            false => Some(SINGLE_FAILURE_DELAY),
        }
    }
}

/// The online voters in the order in which they propose, which is equal at all addresses. One peer thus
/// proposes for many adjacent ranges, which share each request and each fsync.
///
/// Empty if a voter lacks room: a proposer with many pending writes would spread them in vain.
fn list_preferred_voters<'a>(
    view: &'a VoterView,
    current: &Configuration,
) -> Vec<&'a Arc<PeerRecord>> {
    let mut voters =
        Vec::from_iter((current.voters().iter()).filter_map(|it| view.records.get(&it.peer_id)));
    if voters.iter().any(|it| it.allowance_bytes.is_some()) {
        voters.clear();
    }
    voters.sort_by_key(|it| !it.address.is_public);
    voters
}

/// The number of complete holders that propose before this peer. The preferred
/// voters come first within their target ranges, and then the other holders: fit ones, and nearer ones.
fn compute_rank<'a>(
    (own_record, own_position): (&Arc<PeerRecord>, Address),
    preferred_voters: &[&Arc<PeerRecord>],
    holders: impl Iterator<Item = (&'a Arc<PeerRecord>, Address)>,
    address: Address,
) -> usize {
    let get_order = |record: &Arc<PeerRecord>, position: Address| {
        let index = preferred_voters
            .iter()
            .position(|it| Arc::ptr_eq(it, record));
        let index = index.filter(|_| record.target_range.contains(address));
        let is_reluctant = record.is_full() || record.target_range.is_empty();
        let distance = address.wrapping_sub(position);
        (index.unwrap_or(usize::MAX), is_reluctant, distance)
    };
    let own_order = get_order(own_record, own_position);
    let precedes_self = |(record, position): &(&Arc<PeerRecord>, Address)| {
        get_order(record, *position) < own_order
            && record.slice.get_state_at(address) == Some(ChunkState::Complete)
    };
    holders.filter(precedes_self).count()
}

/// Selects the due changes, and those that can share their attempt. Adjacent ranges with the same next
/// voters get one epoch, also if they need no change, or the histories would fragment without bound.
fn select_maximal_runs(changes: &[VoterChange], due_indices: &[usize]) -> Vec<bool> {
    let Some(max_rank) = due_indices.iter().map(|index| changes[*index].rank).max() else {
        return Vec::new();
    };
    let is_joined = |left: &VoterChange, right: &VoterChange| {
        left.range.end() == right.range.start()
            && left.voters == right.voters
            && left.rank.max(right.rank) <= max_rank
    };
    let mut is_selected = Vec::new();
    for run in changes.chunk_by(is_joined) {
        let indices = is_selected.len()..is_selected.len() + run.len();
        let is_due = due_indices.iter().any(|index| indices.contains(index))
            || run.iter().any(|it| {
                it.rank == 0 && it.delay.is_some() && it.history.find_greatest_proposal().is_none()
            });
        is_selected.extend(indices.map(|_| is_due));
    }
    is_selected
}
