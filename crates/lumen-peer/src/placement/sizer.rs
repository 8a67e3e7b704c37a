//! When a slice grows and shrinks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeBounds;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId, RING_LENGTH, RingMap};
use serde::{Deserialize, Serialize};

use super::compute_chunk_length;
use super::lengths::SHORT_GRACE_PERIOD;
use crate::membership::Neighborhood;

/// Each step costs a catch-up pass and two advertisements, whatever its length.
const GROWTH_STEP_CHUNK_COUNT: u64 = 4;
const GROWTH_STEP_INTERVAL: Duration = Duration::from_secs(2);
/// The required length is remembered as one maximum per hour: 24 whole hours and the current one.
const LENGTH_BUCKET_DURATION: Duration = Duration::from_hours(1);
const LENGTH_BUCKET_COUNT: usize = 25;
/// A slice longer than this multiple of its required length shrinks at once. Churn and the day and
/// night cycle often vary the required length by a factor of 3; see journal/slice-hysteresis.md.
const MAX_LENGTH_FACTOR: u64 = 5;
/// The same in a peer's first hour, so that the slices of a new network follow its growth.
const INITIAL_MAX_LENGTH_FACTOR: u64 = 3;
/// The same until [`JOIN_SETTLING_DURATION`]. A joining peer takes the length for the sparsest view that it
/// has had, which is far too long if many peers join at once.
const JOIN_MAX_LENGTH_FACTOR: u64 = 2;
/// Covers the join, and the catch-ups of the holders on which a withdrawal waits.
const JOIN_SETTLING_DURATION: Duration = Duration::from_mins(2);
/// With a longer required length, the ring is so small that the surplus is a cheap margin for repairs.
const MAX_JOIN_SETTLING_LENGTH: u64 = RING_LENGTH / 8;
/// How long a slice that has replaced a holder keeps its length, although that holder has recovered.
const REPLACEMENT_DURATION: Duration = Duration::from_hours(24);

/// A departed neighbor is remembered for the longest grace period.
const DEPARTURE_LIFETIME: Duration = Duration::from_mins(11);

/// What a [`Sizer`] needs to know at one instant.
#[derive(Clone, Copy, Debug)]
pub struct SizingInput {
    /// The online time since the previous input.
    pub elapsed: Duration,
    /// The present length, before rounding.
    pub length: u64,
    /// The result of [`compute_required_length`](super::compute_required_length).
    pub required_length: u64,
    /// The result of [`compute_repair_length`](super::compute_repair_length), at most `required_length`. Only a joining peer's
    /// slice grows beyond it.
    pub repair_length: u64,
    /// The result of [`compute_max_slice_length`](super::compute_max_slice_length).
    pub max_slice_length: u64,
    /// The result of [`compute_grace_period`](super::compute_grace_period).
    pub grace_period: Duration,
    /// Whether a chunk is still `syncing`, which delays further growth.
    pub is_syncing: bool,
}

/// The hysteresis between the required and the actual length. Its timers count online time and
/// are persisted. The default is a joining peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizer {
    age: Duration,
    bucket_age: Duration,
    /// The greatest required length of each recent hour, newest first.
    hourly_maximums: VecDeque<u64>,
    shortfall_duration: Option<Duration>,
    /// The age until which a joining peer, which still learns its neighborhood, takes any required length.
    #[serde(skip)]
    join_end_age: Duration,
    /// The age until which it takes a shorter one, because it may be in a partition.
    #[serde(skip)]
    provisional_end_age: Duration,
    /// The age before which the slice does not grow by another step. `None` before the first update.
    #[serde(skip)]
    next_step_age: Option<Duration>,
    /// Whether the slice has grown by a step since this process started or joined.
    #[serde(skip)]
    pub(crate) has_grown: bool,
    /// The holders that asked for successors when the slice grew, each with the age at that time.
    #[serde(skip)]
    replacement_ages: BTreeMap<PeerId, Duration>,
    /// The age at which each recent neighbor was last online.
    #[serde(skip)]
    last_seen_ages: BTreeMap<PeerId, Duration>,
    /// Whether a mass loss lasts, and the age at which it began or ended.
    #[serde(skip)]
    mass_loss: Option<(bool, Duration)>,
    /// The ranges with too few holders to save a write.
    #[serde(skip)]
    pub(super) shortages: RangeTimers,
    /// The ranges with a quorum that have too few holders, or would after one more failure.
    #[serde(skip)]
    pub(super) shortages_with_quorum: RangeTimers,
}

/// For how long each address has been in a set without interruption.
#[derive(Clone, Debug, Default)]
pub(super) struct RangeTimers(RingMap<Duration>);

impl RangeTimers {
    /// Makes `ranges` the set, at `elapsed` after the previous call.
    pub fn set_ranges(&mut self, elapsed: Duration, ranges: &[AddressRange]) {
        let previous = std::mem::take(&mut self.0);
        for range in ranges {
            self.0.insert(*range, Duration::ZERO);
            for (part, duration) in previous.iter_range(*range) {
                self.0.insert(part, *duration + elapsed);
            }
        }
    }

    /// The ranges whose duration is within `bounds`.
    pub fn list_ranges(&self, bounds: impl RangeBounds<Duration>) -> Vec<AddressRange> {
        let entries = self.0.iter_range(AddressRange::FULL);
        (entries.filter_map(|(range, duration)| bounds.contains(duration).then_some(range)))
            .collect()
    }
}

impl Sizer {
    /// Whether a deserialized value has only lengths and durations that a running peer can produce.
    pub(crate) fn is_within_limits(&self) -> bool {
        u32::try_from(self.age.as_secs()).is_ok()
            && self.bucket_age < LENGTH_BUCKET_DURATION
            && self.shortfall_duration <= Some(self.age)
            && self
                .hourly_maximums
                .iter()
                .all(|length| *length <= RING_LENGTH)
    }

    /// Advances the timers and returns the length that the slice should have now.
    pub fn compute_target_length(&mut self, input: SizingInput) -> u64 {
        let SizingInput {
            elapsed,
            length,
            required_length,
            repair_length,
            max_slice_length,
            grace_period,
            is_syncing,
        } = input;
        // Peers that return together at first see only some of the holders.
        let next_step_age = *(self.next_step_age).get_or_insert(self.age + SHORT_GRACE_PERIOD);
        // A peer that has left the network has length 0, and joins it anew.
        if length == 0 {
            self.join_end_age = self.age + elapsed + SHORT_GRACE_PERIOD;
            (self.next_step_age, self.has_grown) = (Some(self.age), false);
        }
        let daily_maximum = self.record_required_length(elapsed, required_length);
        self.age += elapsed;
        if required_length <= length {
            self.shortfall_duration = None;
            let max_factor = if self.age < JOIN_SETTLING_DURATION
                && !self.join_end_age.is_zero()
                && required_length < MAX_JOIN_SETTLING_LENGTH
            {
                JOIN_MAX_LENGTH_FACTOR
            } else if self.age < LENGTH_BUCKET_DURATION {
                INITIAL_MAX_LENGTH_FACTOR
            } else {
                MAX_LENGTH_FACTOR
            };
            let retained_length = if length > max_factor * required_length {
                required_length * 3 / 2
            } else {
                daily_maximum.map_or(length, |maximum| maximum * 3 / 2)
            };
            return length.min(retained_length).min(max_slice_length);
        }
        if self.age < self.join_end_age {
            return required_length;
        }
        if repair_length <= length {
            self.shortfall_duration = None;
            return length;
        }
        let shortfall_duration = self
            .shortfall_duration
            .map_or(Duration::ZERO, |duration| duration + elapsed);
        self.shortfall_duration = Some(shortfall_duration);
        if shortfall_duration < grace_period || is_syncing || self.age < next_step_age {
            return length;
        }
        (self.next_step_age, self.has_grown) = (Some(self.age + GROWTH_STEP_INTERVAL), true);
        // A slice that a full disk has reduced to a few addresses would otherwise need 60 steps.
        let chunk_length = compute_chunk_length(length.max(repair_length / 4));
        repair_length.min(length + GROWTH_STEP_CHUNK_COUNT * chunk_length)
    }

    /// Whether a joining peer has seen a missing quorum within [`SHORT_GRACE_PERIOD`], in which the view
    /// refills after a heal. The join lasts for another such period.
    pub(super) fn update_provisional_join(&mut self, is_quorum_missing: bool) -> bool {
        if is_quorum_missing && self.age < self.join_end_age {
            self.provisional_end_age = self.age + SHORT_GRACE_PERIOD;
            self.join_end_age = self.age + 2 * SHORT_GRACE_PERIOD;
        }
        self.age < self.provisional_end_age
    }

    /// Records the online neighbors, and returns those that have gone offline within [`DEPARTURE_LIFETIME`]
    /// without an announcement. Only those can be beyond a partition.
    pub(super) fn record_neighbors(
        &mut self,
        elapsed: Duration,
        neighborhood: &Neighborhood,
    ) -> Vec<PeerId> {
        let age = self.age + elapsed;
        let online_ids = BTreeSet::from_iter(neighborhood.neighbors.iter().map(|it| it.peer_id()));
        (self.last_seen_ages).extend(online_ids.iter().map(|peer_id| (*peer_id, age)));
        (self.last_seen_ages).retain(|peer_id, seen_age| {
            age < *seen_age + DEPARTURE_LIFETIME && !neighborhood.departed_ids.contains(peer_id)
        });
        (self
            .last_seen_ages
            .keys()
            .copied()
            .filter(|it| !online_ids.contains(it)))
        .collect()
    }

    /// Returns the time since a mass loss last began or ended.
    pub(super) fn record_mass_loss(
        &mut self,
        elapsed: Duration,
        is_lasting: bool,
    ) -> Option<Duration> {
        let age = self.age + elapsed;
        if self.mass_loss.is_some_and(|it| it.0) != is_lasting {
            self.mass_loss = Some((is_lasting, age));
        }
        self.mass_loss.map(|(_, change_age)| age - change_age)
    }

    /// Records that the slice grows to replace the holders with `peer_ids`.
    pub(super) fn record_replacements(&mut self, peer_ids: impl Iterator<Item = PeerId>) {
        (self.replacement_ages).extend(peer_ids.map(|peer_id| (peer_id, self.age)));
    }

    /// Retains and returns the holders that were replaced within [`REPLACEMENT_DURATION`] and
    /// satisfy `is_neighbor`.
    pub(super) fn retain_replaced_ids(
        &mut self,
        is_neighbor: impl Fn(PeerId) -> bool,
    ) -> BTreeSet<PeerId> {
        (self.replacement_ages)
            .retain(|peer_id, age| self.age < *age + REPLACEMENT_DURATION && is_neighbor(*peer_id));
        self.replacement_ages.keys().copied().collect()
    }

    /// Returns the greatest required length of the last 24 hours, once they are all recorded.
    fn record_required_length(&mut self, elapsed: Duration, required_length: u64) -> Option<u64> {
        self.bucket_age += elapsed;
        while self.hourly_maximums.is_empty() || self.bucket_age >= LENGTH_BUCKET_DURATION {
            self.bucket_age = self.bucket_age.saturating_sub(LENGTH_BUCKET_DURATION);
            self.hourly_maximums.push_front(required_length);
            self.hourly_maximums.truncate(LENGTH_BUCKET_COUNT);
        }
        self.hourly_maximums[0] = self.hourly_maximums[0].max(required_length);
        let maximum = self.hourly_maximums.iter().copied().max();
        maximum.filter(|_| self.hourly_maximums.len() == LENGTH_BUCKET_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_input(elapsed_seconds: u64, length: u64, required_length: u64) -> SizingInput {
        SizingInput {
            elapsed: Duration::from_secs(elapsed_seconds),
            length,
            required_length,
            repair_length: required_length,
            max_slice_length: RING_LENGTH,
            grace_period: SHORT_GRACE_PERIOD,
            is_syncing: false,
        }
    }

    fn update(sizer: &mut Sizer, elapsed_seconds: u64, length: u64, required_length: u64) -> u64 {
        sizer.compute_target_length(create_input(elapsed_seconds, length, required_length))
    }

    #[test]
    fn slice_follows_the_peers_that_join_with_it() {
        for (age_seconds, expected_length) in [(5, 1500), (600, 2500)] {
            let mut sizer = Sizer::default();
            assert_eq!(update(&mut sizer, 0, 0, 2500), 2500);
            assert_eq!(update(&mut sizer, age_seconds, 2500, 1000), expected_length);
        }
    }

    #[test]
    fn only_a_joining_slice_grows_beyond_its_repair_length() {
        let create_input = |elapsed_seconds, length, repair_length| SizingInput {
            repair_length,
            ..create_input(elapsed_seconds, length, 2000)
        };
        let mut sizer = Sizer::default();
        assert_eq!(sizer.compute_target_length(create_input(0, 0, 0)), 2000);
        assert_eq!(
            sizer.compute_target_length(create_input(60, 1000, 1200)),
            1000
        );
        assert_eq!(
            sizer.compute_target_length(create_input(3600, 1000, 0)),
            1000
        );
        assert_eq!(
            sizer.compute_target_length(create_input(60, 1000, 1200)),
            1000
        );
        assert_eq!(
            sizer.compute_target_length(create_input(30, 1000, 1200)),
            1200
        );
    }

    #[test]
    fn restarted_slice_grows_only_after_the_short_grace_period() {
        let create_input = |elapsed_seconds| SizingInput {
            grace_period: Duration::ZERO,
            ..create_input(elapsed_seconds, 1000, 1200)
        };
        let mut sizer = Sizer::default();
        let lengths = [0, 29, 1].map(|seconds| sizer.compute_target_length(create_input(seconds)));
        assert_eq!(lengths, [1000, 1000, 1200]);
    }

    #[test]
    fn slice_grows_in_steps_after_the_grace_period() {
        let mut sizer = Sizer::default();
        assert_eq!(update(&mut sizer, 0, 0, 1024), 1024);
        assert_eq!(update(&mut sizer, 60, 1024, 4096), 1024);
        assert_eq!(update(&mut sizer, 29, 1024, 4096), 1024);
        assert_eq!(update(&mut sizer, 1, 1024, 4096), 1536);
        assert_eq!(update(&mut sizer, 1, 1536, 4096), 1536);
        assert_eq!(update(&mut sizer, 1, 1536, 4096), 2048);
    }

    #[test]
    fn slice_shrinks_after_a_day_or_at_once_beyond_its_maximum_factor() {
        let mut sizer = Sizer::default();
        assert_eq!(update(&mut sizer, 0, 3000, 1000), 3000);
        assert_eq!(update(&mut sizer, 24 * 3600 - 1, 3000, 1000), 3000);
        assert_eq!(update(&mut sizer, 1, 3000, 1000), 1500);
        assert_eq!(update(&mut sizer.clone(), 0, 1500, 300), 1500);
        assert_eq!(update(&mut sizer, 0, 1500, 298), 447);
        assert_eq!(update(&mut Sizer::default(), 0, 3001, 1000), 1500);
    }
}
