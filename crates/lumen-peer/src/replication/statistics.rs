//! Counters for the status, and the map of received records by address and time.

use std::collections::BTreeMap;

use lumen_core::{Address, AddressRange, IdPrefix, RING_LENGTH, Timestamp};
use serde::{Deserialize, Serialize};

/// The slice is shown as at most this many address segments, plus one if it is unaligned.
const ADDRESS_SEGMENT_COUNT: u64 = 32;
const TIME_SEGMENT_COUNT: usize = 21;
/// The finest alignment of a time boundary is 2^28 µs, about 4.5 minutes.
const TIME_QUANTUM_BITS: u32 = 28;

/// Totals of all rounds since the process started, in both roles.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ReplicationStatus {
    /// Finished rounds, failed ones included.
    pub round_count: u64,
    /// Rounds that ended in an error.
    pub failed_round_count: u64,
    /// Records sent.
    pub records_sent: u64,
    /// Records received and durable, duplicates included.
    pub records_received: u64,
    /// Received records that the store already had.
    pub duplicate_records_received: u64,
    /// Reconciliation message and ID offer bytes, both directions.
    pub discovery_bytes: u64,
    /// Record batch bytes, both directions.
    pub transfer_bytes: u64,
    /// The sources from which catch-up is now fetching.
    pub active_source_count: u64,
    /// An estimate of the records that catch-up has yet to fetch; 0 until a source has answered.
    pub remaining_record_count: u64,
}

impl ReplicationStatus {
    pub(super) fn count_round(&mut self, is_failed: bool) {
        self.round_count += 1;
        self.failed_round_count += u64::from(is_failed);
    }
}

/// Extrapolates from the `received_count` and `announced_count` records of `known_length` addresses
/// to the `total_length` addresses of a catch-up. IDs are hashes, so records are spread evenly.
pub(super) fn estimate_remaining_records(
    received_count: u64,
    announced_count: u64,
    known_length: u64,
    total_length: u64,
) -> u64 {
    let density = (received_count + announced_count) as f64 / known_length.max(1) as f64;
    announced_count
        .saturating_add((density * total_length.saturating_sub(known_length) as f64) as u64)
}

/// The new records that rounds have fetched, by address and time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionProgress {
    /// When the counts began, unless that was the start of the process.
    pub restarted_at: Option<Timestamp>,
    /// The earliest timestamp of each time segment, newest first. One more segment holds everything older.
    pub time_boundaries: Vec<Timestamp>,
    /// The aligned address segments that overlap the slice, clockwise.
    pub segments: Vec<SegmentProgress>,
}

impl RegionProgress {
    /// The index of the time segment that contains `timestamp`.
    pub fn get_time_index(&self, timestamp: Timestamp) -> usize {
        self.time_boundaries
            .partition_point(|&boundary| timestamp < boundary)
    }
}

/// One address segment of [`RegionProgress`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentProgress {
    /// The segment's addresses.
    pub range: AddressRange,
    /// The number of fetched records per time segment, newest first.
    pub record_counts: Vec<u32>,
}

/// The counts behind [`RegionProgress`].
///
/// Time boundary `k` is a multiple of 2^k quanta, between 2^k and 2^(k+1) quanta ago. A record is
/// counted in an aligned interval that no present or future boundary divides, so its count moves
/// to an older time segment exactly when the record does.
#[derive(Default)]
pub(super) struct RegionCounts {
    slice_range: Option<AddressRange>,
    current_quantum: i64,
    restarted_at: Option<Timestamp>,
    /// By the first address of a segment and the first quantum of an interval.
    counts: BTreeMap<(Address, i64), u32>,
}

impl RegionCounts {
    pub fn add_records(
        &mut self,
        records: impl Iterator<Item = (IdPrefix, Timestamp)>,
        slice_range: AddressRange,
        now: Timestamp,
    ) {
        self.merge_counts(slice_range, now);
        for (id, timestamp) in records.filter(|(id, _)| slice_range.contains(id.address())) {
            self.add_count(slice_range, id.address(), get_quantum(timestamp), 1);
        }
    }

    pub fn get_progress(&mut self, slice_range: AddressRange, now: Timestamp) -> RegionProgress {
        self.merge_counts(slice_range, now);
        let mut progress = RegionProgress {
            restarted_at: self.restarted_at,
            time_boundaries: (0..TIME_SEGMENT_COUNT as u32 - 1)
                .map(|level| {
                    let quantum = ((self.current_quantum >> level) - 1) << level;
                    Timestamp(quantum << TIME_QUANTUM_BITS)
                })
                .collect(),
            segments: Vec::new(),
        };
        for range in list_address_segments(slice_range) {
            let mut record_counts = vec![0u32; TIME_SEGMENT_COUNT];
            let keys = (range.start(), i64::MIN)..=(range.start(), i64::MAX);
            for (&(_, quantum), &count) in self.counts.range(keys) {
                let index = progress.get_time_index(Timestamp(quantum << TIME_QUANTUM_BITS));
                record_counts[index] = record_counts[index].saturating_add(count);
            }
            progress.segments.push(SegmentProgress {
                range,
                record_counts,
            });
        }
        progress
    }

    /// Coarsens the counts for a later time or a larger slice. They restart when the slice loses an
    /// address, because a count cannot be divided.
    fn merge_counts(&mut self, slice_range: AddressRange, now: Timestamp) {
        let previous_range = self.slice_range.replace(slice_range);
        let previous_quantum = std::mem::replace(&mut self.current_quantum, get_quantum(now));
        if (previous_range, previous_quantum) == (self.slice_range, self.current_quantum) {
            return;
        }
        let counts = std::mem::take(&mut self.counts);
        if !counts.is_empty()
            && previous_range.is_some_and(|range| !slice_range.contains_range(range))
        {
            self.restarted_at = Some(now);
            return;
        }
        for ((address, quantum), count) in counts {
            self.add_count(slice_range, address, quantum, count);
        }
    }

    fn add_count(&mut self, slice_range: AddressRange, address: Address, quantum: i64, count: u32) {
        let start = address & !(get_segment_length(slice_range) - 1) as Address;
        let level = (self.current_quantum - quantum).max(1).ilog2();
        let key = (start, quantum >> level << level);
        let total = self.counts.entry(key).or_default();
        *total = total.saturating_add(count);
    }
}

/// Timestamps before the year -50,000 share one quantum, which keeps aligned ones within `i64`.
fn get_quantum(timestamp: Timestamp) -> i64 {
    timestamp.0.max(i64::MIN / 4) >> TIME_QUANTUM_BITS
}

fn get_segment_length(slice_range: AddressRange) -> u64 {
    let length = slice_range.length().div_ceil(ADDRESS_SEGMENT_COUNT);
    length.next_power_of_two()
}

fn list_address_segments(slice_range: AddressRange) -> impl Iterator<Item = AddressRange> {
    let length = get_segment_length(slice_range);
    let first_start = u64::from(slice_range.start()) / length * length;
    (0..(ADDRESS_SEGMENT_COUNT + 1).min(RING_LENGTH / length))
        .map(move |index| AddressRange::new((first_start + index * length) as Address, length))
        .filter(move |segment| segment.overlaps(slice_range))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn sum_counts(progress: &RegionProgress) -> u32 {
        let segments = progress.segments.iter();
        segments.flat_map(|segment| &segment.record_counts).sum()
    }

    #[test]
    fn counts_age_with_their_records() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut counts = RegionCounts::default();
        let mut now = Timestamp(1_800_000_000_000_000);
        let id = IdPrefix([0xff; 16]);
        let mut timestamps = vec![Timestamp::MIN];
        counts.add_records([(id, Timestamp::MIN)].into_iter(), AddressRange::FULL, now);
        for step in 0..400 {
            let age_us = rng.random_range(0..1 << (26 + step % 26)) - 300_000_000;
            let timestamp = Timestamp(now.0 - age_us);
            timestamps.push(timestamp);
            counts.add_records([(id, timestamp)].into_iter(), AddressRange::FULL, now);
            now.0 += rng.random_range(0..1 << (24 + step / 20));
            let progress = counts.get_progress(AddressRange::FULL, now);
            let mut expected = vec![0; TIME_SEGMENT_COUNT];
            for &timestamp in &timestamps {
                expected[progress.get_time_index(timestamp)] += 1;
            }
            assert_eq!(progress.segments[31].record_counts, expected, "step {step}");
        }
        assert!(counts.counts.len() < 100, "{}", counts.counts.len());
    }

    #[test]
    fn counts_survive_growth_and_restart_when_the_slice_shrinks() {
        let mut counts = RegionCounts::default();
        let (small_range, now) = (AddressRange::new(0xf300_0000, 1 << 29), Timestamp(7));
        let records = (0..=u8::MAX).map(|byte| (IdPrefix([byte; 16]), now));
        counts.add_records(records, small_range, now);
        for (range, expected) in [
            (small_range, (32, None)),
            (AddressRange::FULL, (32, None)),
            (small_range, (0, Some(now))),
        ] {
            let progress = counts.get_progress(range, now);
            assert_eq!((sum_counts(&progress), progress.restarted_at), expected);
        }
    }

    #[test]
    fn segments_cover_each_address_of_the_slice_once() {
        for range in [
            AddressRange::EMPTY,
            AddressRange::FULL,
            AddressRange::new(0xf300_0000, 1 << 31),
            AddressRange::new(0x1300_0000, RING_LENGTH - (1 << 24)),
        ] {
            let parts = list_address_segments(range).flat_map(|segment| segment.intersect(range));
            assert_eq!(parts.map(|part| part.length()).sum::<u64>(), range.length());
        }
    }

    #[test]
    fn estimate_includes_the_addresses_without_a_round() {
        assert_eq!(estimate_remaining_records(0, 0, 0, 16), 0);
        assert_eq!(estimate_remaining_records(150, 50, 2, 16), 1450);
        assert_eq!(estimate_remaining_records(1550, 50, 16, 16), 50);
    }
}
