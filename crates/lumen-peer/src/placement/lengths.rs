//! How long a slice must be and may be.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{Address, AddressRange, RING_LENGTH};

/// How long a departure must last, after its detection, before the slice grows over addresses that
/// are short of holders.
pub(super) const SHORT_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// The same for addresses whose quorum can have only one spare vote, unless a partition is possible.
/// It outlasts a restart, and the suspicions with which a partition begins.
pub(super) const URGENT_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// The same for addresses with sufficient holders. Each peer waits 1 to 2 times as long, so that
/// the peers on one side of a partition do not all grow at once.
const LONG_GRACE_PERIOD: Duration = Duration::from_secs(300);
/// With fewer acknowledging machines, an author among them cannot save a write.
pub const MIN_WRITABLE_MACHINE_COUNT: usize = 4;
/// With fewer holders, growth waits only for [`SHORT_GRACE_PERIOD`].
const SUFFICIENT_MACHINE_COUNT: usize = 10;
/// How many machines an address may lack before slices grow over it. This halves the data that
/// churn moves; see journal/slice-hysteresis.md.
const MAX_UNREPAIRED_MACHINE_COUNT: u8 = 2;
/// The fraction of the quota that the longest slice may fill. Rounding a slice outward adds an eighth on
/// average, which leaves 20% headroom.
const SLICE_QUOTA_FRACTION: f64 = 0.7;
/// A maximum length is rounded down to this many significant bits, so that it is rarely advertised anew.
const MAX_LENGTH_PRECISION_BITS: u32 = 5;

/// The maximum length that a peer with a stalled disk advertises. Like the 0 of a leaving peer and the 1 of a
/// stopping one, it has the neighbors grow.
pub(crate) const STALLED_MAX_SLICE_LENGTH: u64 = 2;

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
pub(crate) fn align_outward(range: AddressRange, chunk_length: u64) -> AddressRange {
    let start = u64::from(range.start()) / chunk_length * chunk_length;
    let end = (u64::from(range.start()) + range.length()).next_multiple_of(chunk_length);
    AddressRange::new(start as Address, end - start)
}

/// The shortest length whose [`round_outward`] from `position` contains each of `ranges`.
pub(crate) fn compute_covering_length(position: Address, ranges: &[AddressRange]) -> u64 {
    let (mut min_length, mut max_length) = (0, RING_LENGTH);
    while min_length < max_length {
        let length = min_length.midpoint(max_length);
        let slice_range = round_outward(position, length);
        match ranges.iter().all(|it| slice_range.contains_range(*it)) {
            true => max_length = length,
            false => min_length = length + 1,
        }
    }
    min_length
}

/// The number of addresses that a quota can cover, after `reserved_bytes` for own records and the headroom.
pub fn compute_max_slice_length(
    quota_bytes: u64,
    reserved_bytes: u64,
    bytes_per_address: f64,
) -> u64 {
    let usable_bytes = quota_bytes.saturating_sub(reserved_bytes) as f64 * SLICE_QUOTA_FRACTION;
    let length = ((usable_bytes / bytes_per_address) as u64).clamp(1, RING_LENGTH);
    let dropped_bit_count = (length.ilog2() + 1).saturating_sub(MAX_LENGTH_PRECISION_BITS);
    length >> dropped_bit_count << dropped_bit_count
}

/// An online peer on another machine, clockwise from the peer whose slice is sized.
#[derive(Clone, Copy, Debug)]
pub struct Successor<Machine> {
    /// Its position minus the own position, modulo 2^32.
    pub distance: u32,
    /// The result of its [`compute_max_slice_length`].
    pub max_slice_length: u64,
    /// Its machine.
    pub machine: Machine,
}

/// The length up to the last address, among the first `max_length`, that fewer than `replication`
/// successor machines both precede and have the quota to cover.
pub fn compute_required_length<Machine: Copy + Ord>(
    successors: impl IntoIterator<Item = Successor<Machine>>,
    replication: u8,
    max_length: u64,
) -> u64 {
    let mut events = Vec::new();
    for Successor {
        distance,
        max_slice_length,
        machine,
    } in successors
    {
        events.push((u64::from(distance), 1, machine));
        events.push((
            u64::from(distance).saturating_add(max_slice_length),
            -1,
            machine,
        ));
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

/// The number of machines below which an address is repaired, by as many of its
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
        .map(|(range, _)| measure_length_through(position, range))
        .max()
        .unwrap_or(0)
}

/// The length from `position` through the end of `range`.
pub(crate) fn measure_length_through(position: Address, range: AddressRange) -> u64 {
    (u64::from(range.start().wrapping_sub(position)) + range.length()).min(RING_LENGTH)
}

/// How long a slice at `position` may stay below its repair length, if each missing address has
/// holders on at least `machine_count` machines. `is_partition_likely` means that further copies may be out of reach.
pub fn compute_grace_period(
    position: Address,
    machine_count: usize,
    is_partition_likely: bool,
) -> Duration {
    if machine_count < MIN_WRITABLE_MACHINE_COUNT {
        Duration::ZERO
    } else if is_partition_likely {
        // A partition of up to 10 minutes then moves no slice.
        2 * LONG_GRACE_PERIOD + 2 * SHORT_GRACE_PERIOD * (position % 256) / 256
    } else if machine_count < SUFFICIENT_MACHINE_COUNT {
        SHORT_GRACE_PERIOD
    } else {
        LONG_GRACE_PERIOD + LONG_GRACE_PERIOD * (position % 256) / 256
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
                    max_slice_length: rng.random_range(0..90),
                    machine: rng.random_range(0..12),
                })
                .collect();
            let max_length = rng.random_range(0..80);
            let count_machines = |offset: u64| {
                let covering = successors.iter().filter(|peer| {
                    (u64::from(peer.distance)..u64::from(peer.distance) + peer.max_slice_length)
                        .contains(&offset)
                });
                covering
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

    #[test]
    fn covering_length_is_the_shortest_that_contains_the_ranges() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(3);
        assert_eq!(compute_covering_length(7, &[]), 0);
        for _ in 0..1_000 {
            let position = rng.random();
            let ranges =
                [(); 2].map(|()| AddressRange::new(rng.random(), rng.random_range(1..1 << 30)));
            let contains_ranges = |length| {
                (ranges.iter()).all(|range| round_outward(position, length).contains_range(*range))
            };
            let length = compute_covering_length(position, &ranges);
            assert!(contains_ranges(length) && !contains_ranges(length - 1));
        }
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
}
