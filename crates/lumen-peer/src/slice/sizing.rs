//! How long a slice must be, and when it grows and shrinks. These functions perform no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lumen_core::{Address, AddressRange, RING_LENGTH};
use serde::{Deserialize, Serialize};

/// While a joining peer still learns its neighborhood, it takes any required length at once.
const JOIN_PERIOD: Duration = Duration::from_secs(10);
/// How long a departure must last, after its detection, before the slice grows over addresses that
/// are short of holders.
const SHORT_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// The same for addresses with sufficient holders. Each peer waits 1 to 2 times as long, so that
/// the peers on one side of a partition do not all grow at once.
const LONG_GRACE_PERIOD: Duration = Duration::from_secs(300);
/// With fewer acknowledging machines, an author among them cannot save a write.
pub const MIN_WRITABLE_MACHINE_COUNT: usize = 4;
const SUFFICIENT_MACHINE_COUNT: usize = 10;
/// The same while a partition is suspected, whose other side has further copies.
const SUFFICIENT_MACHINE_COUNT_IN_PARTITION: usize = 6;
/// How many machines an address may lack before slices grow over it. This halves the data that
/// churn moves; see journal/slice-hysteresis.md.
const MAX_UNREPAIRED_MACHINE_COUNT: u8 = 2;
/// Each step costs a catch-up pass and two advertisements, whatever its length.
const GROWTH_STEP_CHUNK_COUNT: u64 = 4;
const GROWTH_STEP_INTERVAL: Duration = Duration::from_secs(2);
/// The required length is remembered as one maximum per hour: 24 whole hours and the current one.
const HISTORY_BUCKET_DURATION: Duration = Duration::from_hours(1);
const HISTORY_BUCKET_COUNT: usize = 25;
/// A slice longer than this multiple of its required length shrinks at once. Churn and the day and
/// night cycle often vary the required length by a factor of 3; see journal/slice-hysteresis.md.
const MAX_LENGTH_FACTOR: u64 = 5;
/// The same in a peer's first hour, so that the slices of a new network follow its growth.
const INITIAL_MAX_LENGTH_FACTOR: u64 = 3;
/// The fraction of the quota that the reach may fill. Rounding a slice outward adds an eighth on
/// average, which leaves 20% headroom.
const REACH_QUOTA_FRACTION: f64 = 0.7;
/// A reach is rounded down to this many significant bits, so that it is rarely advertised anew.
const REACH_PRECISION_BITS: u32 = 5;

/// The chunk length of a slice of `length` addresses: a power of two that gives 8 to 16 chunks.
pub fn compute_chunk_length(length: u64) -> u64 {
    1 << length.max(1).ilog2().saturating_sub(3)
}

/// The `length` addresses from `position`, rounded outward to aligned chunks. A greater `length`
/// always gives a superset.
pub fn round_outward(position: Address, length: u64) -> AddressRange {
    align_outward(
        AddressRange::new(position, length),
        compute_chunk_length(length),
    )
}

/// Extends `range` at both ends to multiples of `chunk_length`, a power of two.
pub(super) fn align_outward(range: AddressRange, chunk_length: u64) -> AddressRange {
    let start = u64::from(range.start()) / chunk_length * chunk_length;
    let end = (u64::from(range.start()) + range.length()).next_multiple_of(chunk_length);
    AddressRange::new(start as Address, end - start)
}

/// The number of addresses that a quota can cover, after `reserved_bytes` for own records.
pub fn compute_reach(quota_bytes: u64, reserved_bytes: u64, bytes_per_address: f64) -> u64 {
    let usable_bytes = quota_bytes.saturating_sub(reserved_bytes) as f64 * REACH_QUOTA_FRACTION;
    let reach = ((usable_bytes / bytes_per_address) as u64).clamp(1, RING_LENGTH);
    let dropped_bit_count = (reach.ilog2() + 1).saturating_sub(REACH_PRECISION_BITS);
    reach >> dropped_bit_count << dropped_bit_count
}

/// An online peer on another machine, clockwise from the peer whose slice is sized.
#[derive(Clone, Copy, Debug)]
pub struct Successor<Machine> {
    /// Its position minus the own position, modulo 2^32.
    pub distance: u32,
    /// Its reach.
    pub reach: u64,
    /// Its machine.
    pub machine: Machine,
}

/// The length up to the last address, among the first `max_length`, that fewer than `replication`
/// successor machines both precede and reach.
pub fn compute_required_length<Machine: Copy + Ord>(
    successors: impl IntoIterator<Item = Successor<Machine>>,
    replication: u8,
    max_length: u64,
) -> u64 {
    let mut events = Vec::new();
    for Successor {
        distance,
        reach,
        machine,
    } in successors
    {
        events.push((u64::from(distance), 1, machine));
        events.push((u64::from(distance).saturating_add(reach), -1, machine));
    }
    events.retain(|&(offset, ..)| offset < max_length);
    events.sort_unstable();
    let mut peer_counts: BTreeMap<Machine, i32> = BTreeMap::new();
    let mut covered_from = None;
    for simultaneous in events.chunk_by(|left, right| left.0 == right.0) {
        for &(_, change, machine) in simultaneous {
            let peer_count = peer_counts.entry(machine).or_default();
            *peer_count += change;
            if *peer_count == 0 {
                peer_counts.remove(&machine);
            }
        }
        let is_covered = peer_counts.len() >= usize::from(replication);
        covered_from = is_covered.then(|| covered_from.unwrap_or(simultaneous[0].0));
    }
    covered_from.unwrap_or(max_length)
}

/// The number of acknowledging machines below which an address is repaired, by as many of its
/// nearest predecessors.
pub fn compute_repair_threshold(replication: u8) -> u8 {
    let min_threshold = replication.min(SUFFICIENT_MACHINE_COUNT as u8);
    min_threshold.max(replication.saturating_sub(MAX_UNREPAIRED_MACHINE_COUNT))
}

/// The length from `position` through the last range of `machine_counts` whose count is below
/// `threshold`, or 0 if there is none.
pub fn compute_repair_length(
    position: Address,
    machine_counts: impl IntoIterator<Item = (AddressRange, usize)>,
    threshold: u8,
) -> u64 {
    machine_counts
        .into_iter()
        .filter(|&(_, machine_count)| machine_count < threshold.into())
        .map(|(range, _)| u64::from(range.start().wrapping_sub(position)) + range.length())
        .max()
        .map_or(0, |length| length.min(RING_LENGTH))
}

/// How long a slice at `position` may stay below its repair length, if each missing address has
/// acknowledging holders on at least `machine_count` machines.
pub fn compute_grace_period(
    position: Address,
    machine_count: usize,
    is_partition_suspected: bool,
) -> Duration {
    let sufficient_count = if is_partition_suspected {
        SUFFICIENT_MACHINE_COUNT_IN_PARTITION
    } else {
        SUFFICIENT_MACHINE_COUNT
    };
    if machine_count < MIN_WRITABLE_MACHINE_COUNT {
        Duration::ZERO
    } else if machine_count < sufficient_count {
        SHORT_GRACE_PERIOD
    } else {
        LONG_GRACE_PERIOD + LONG_GRACE_PERIOD * (position % 256) / 256
    }
}

/// What a [`Sizer`] needs to know at one instant.
#[derive(Clone, Copy, Debug)]
pub struct SizingInput {
    /// The online time since the previous input.
    pub elapsed: Duration,
    /// The present length, before rounding.
    pub length: u64,
    /// The result of [`compute_required_length`].
    pub required_length: u64,
    /// The result of [`compute_repair_length`], at most `required_length`. Only a joining peer's
    /// slice grows beyond it.
    pub repair_length: u64,
    /// The result of [`compute_reach`].
    pub reach: u64,
    /// The result of [`compute_grace_period`].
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
    /// False in a value loaded from disk until its first update.
    #[serde(skip)]
    is_running: bool,
    /// The age before which the slice does not grow by another step.
    #[serde(skip)]
    next_step_age: Duration,
}

impl Sizer {
    /// Whether a deserialized value has only lengths and durations that a running peer can produce.
    pub(super) fn is_within_limits(&self) -> bool {
        u32::try_from(self.age.as_secs()).is_ok()
            && self.bucket_age < HISTORY_BUCKET_DURATION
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
            reach,
            grace_period,
            is_syncing,
        } = input;
        let is_restart = !std::mem::replace(&mut self.is_running, true);
        let daily_maximum = self.record_required_length(elapsed, required_length);
        self.age += elapsed;
        if required_length <= length {
            self.shortfall_duration = None;
            let max_factor = if self.age < HISTORY_BUCKET_DURATION {
                INITIAL_MAX_LENGTH_FACTOR
            } else {
                MAX_LENGTH_FACTOR
            };
            let retained_length = if length > max_factor * required_length {
                required_length * 3 / 2
            } else {
                daily_maximum.map_or(length, |maximum| maximum * 3 / 2)
            };
            return length.min(retained_length).min(reach);
        }
        // A peer that has left the network has length 0, and joins it anew.
        if self.age <= JOIN_PERIOD || length == 0 {
            return required_length;
        }
        if repair_length <= length {
            self.shortfall_duration = None;
            return length;
        }
        if is_restart {
            // Departures during the downtime have outlasted the grace period. The factor bounds
            // the growth of returning peers that at first see only each other.
            return repair_length.min(2 * length);
        }
        let shortfall_duration = self
            .shortfall_duration
            .map_or(Duration::ZERO, |duration| duration + elapsed);
        self.shortfall_duration = Some(shortfall_duration);
        if shortfall_duration < grace_period || is_syncing || self.age < self.next_step_age {
            return length;
        }
        self.next_step_age = self.age + GROWTH_STEP_INTERVAL;
        repair_length.min(length + GROWTH_STEP_CHUNK_COUNT * compute_chunk_length(length))
    }

    /// Returns the greatest required length of the last 24 hours, once they are all recorded.
    fn record_required_length(&mut self, elapsed: Duration, required_length: u64) -> Option<u64> {
        self.bucket_age += elapsed;
        while self.hourly_maximums.is_empty() || self.bucket_age >= HISTORY_BUCKET_DURATION {
            self.bucket_age = self.bucket_age.saturating_sub(HISTORY_BUCKET_DURATION);
            self.hourly_maximums.push_front(required_length);
            self.hourly_maximums.truncate(HISTORY_BUCKET_COUNT);
        }
        self.hourly_maximums[0] = self.hourly_maximums[0].max(required_length);
        let maximum = self.hourly_maximums.iter().copied().max();
        maximum.filter(|_| self.hourly_maximums.len() == HISTORY_BUCKET_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn required_length_matches_its_definition() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let successors: Vec<Successor<u8>> = (0..rng.random_range(0..30))
                .map(|_| Successor {
                    distance: rng.random_range(0..60),
                    reach: rng.random_range(0..90),
                    machine: rng.random_range(0..12),
                })
                .collect();
            let max_length = rng.random_range(0..80);
            let count_machines = |offset: u64| {
                let reaching = successors.iter().filter(|peer| {
                    (u64::from(peer.distance)..u64::from(peer.distance) + peer.reach)
                        .contains(&offset)
                });
                reaching
                    .map(|peer| peer.machine)
                    .collect::<BTreeSet<_>>()
                    .len()
            };
            let expected = (0..max_length)
                .rfind(|&offset| count_machines(offset) < 5)
                .map_or(0, |offset| offset + 1);
            assert_eq!(
                compute_required_length(successors.iter().copied(), 5, max_length),
                expected
            );
        }
    }

    #[test]
    fn rounding_is_monotonic_and_adds_at_most_a_quarter() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        for _ in 0..10_000 {
            let (position, length) = (
                rng.random(),
                rng.random_range(0..=RING_LENGTH) >> rng.random_range(0..32),
            );
            let range = round_outward(position, length);
            assert!(range.contains_range(AddressRange::new(position, length)));
            assert!(range.contains_range(round_outward(position, rng.random_range(0..=length))));
            assert!(range.length() <= length + length / 4);
        }
    }

    fn create_input(elapsed_seconds: u64, length: u64, required_length: u64) -> SizingInput {
        SizingInput {
            elapsed: Duration::from_secs(elapsed_seconds),
            length,
            required_length,
            repair_length: required_length,
            reach: RING_LENGTH,
            grace_period: SHORT_GRACE_PERIOD,
            is_syncing: false,
        }
    }

    fn update(sizer: &mut Sizer, elapsed_seconds: u64, length: u64, required_length: u64) -> u64 {
        sizer.compute_target_length(create_input(elapsed_seconds, length, required_length))
    }

    #[test]
    fn repair_extends_through_the_last_range_below_the_threshold() {
        let thresholds = [5, 10, 11, 12, 20].map(compute_repair_threshold);
        assert_eq!(thresholds, [5, 10, 10, 10, 18]);
        let machine_counts = [(0, 8), (10, 12), (20, 9), (30, 10)]
            .map(|(start, machine_count)| (AddressRange::new(start, 10), machine_count));
        let lengths = [8, 9, 10]
            .map(|threshold| compute_repair_length(Address::MAX - 99, machine_counts, threshold));
        assert_eq!(lengths, [0, 110, 130]);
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
        sizer.is_running = false;
        assert_eq!(
            sizer.compute_target_length(create_input(0, 1200, 1300)),
            1300
        );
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
