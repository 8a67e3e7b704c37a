//! Counters for the status, and the map of received records by address and time.

use std::collections::BTreeMap;

use lumen_core::{Address, AddressRange, IdPrefix, Timestamp};
use serde::{Deserialize, Serialize};

/// The slice is shown as at most this many address segments, plus one if it is unaligned.
const ADDRESS_SEGMENT_COUNT: u64 = 32;
const TIME_SEGMENT_COUNT: usize = 21;
/// The age at which the newest time segment ends. Each later limit is twice the previous one.
const FIRST_AGE_LIMIT_SECONDS: u64 = 512;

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
    /// The records that those sources have announced and not yet sent.
    pub remaining_record_count: u64,
}

impl ReplicationStatus {
    pub(super) fn count_round(&mut self, is_failed: bool) {
        self.round_count += 1;
        self.failed_round_count += u64::from(is_failed);
    }
}

/// The new records that rounds have fetched since the process started, by address and time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionProgress {
    /// The exclusive upper limit of each time segment, as the age of a record's timestamp when it
    /// was received. One more segment holds everything older.
    pub age_limits_seconds: Vec<u64>,
    /// The address segments that received any record, in address order.
    pub segments: Vec<SegmentProgress>,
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
#[derive(Default)]
pub(super) struct RegionCounts {
    segment_length: u64,
    counts_by_start: BTreeMap<Address, [u32; TIME_SEGMENT_COUNT]>,
}

impl RegionCounts {
    /// Counts `records`. The counts restart when `slice_range` needs another segment length.
    pub fn add_records(
        &mut self,
        records: impl Iterator<Item = (IdPrefix, Timestamp)>,
        slice_range: AddressRange,
        now: Timestamp,
    ) {
        let segment_length = slice_range
            .length()
            .div_ceil(ADDRESS_SEGMENT_COUNT)
            .next_power_of_two();
        if std::mem::replace(&mut self.segment_length, segment_length) != segment_length {
            self.counts_by_start.clear();
        }
        self.counts_by_start
            .retain(|start, _| slice_range.overlaps(AddressRange::new(*start, segment_length)));
        for (id, timestamp) in records.filter(|(id, _)| slice_range.contains(id.address())) {
            let start = id.address() & !(segment_length as u32 - 1);
            let age = now.saturating_duration_since(timestamp).as_secs() / FIRST_AGE_LIMIT_SECONDS;
            let time_index = age
                .checked_ilog2()
                .map_or(0, |exponent| exponent as usize + 1);
            let count = &mut self.counts_by_start.entry(start).or_default()
                [time_index.min(TIME_SEGMENT_COUNT - 1)];
            *count = count.saturating_add(1);
        }
    }

    pub fn get_progress(&self) -> RegionProgress {
        let segments = self
            .counts_by_start
            .iter()
            .map(|(start, counts)| SegmentProgress {
                range: AddressRange::new(*start, self.segment_length),
                record_counts: counts.to_vec(),
            });
        RegionProgress {
            age_limits_seconds: (0..TIME_SEGMENT_COUNT - 1)
                .map(|index| FIRST_AGE_LIMIT_SECONDS << index)
                .collect(),
            segments: segments.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_counted_by_address_and_age() {
        let timestamps = [
            Timestamp::MAX,
            Timestamp(-511_000_000),
            Timestamp(-512_000_000),
            Timestamp::MIN,
        ];
        let records = timestamps.map(|timestamp| (IdPrefix([0xff; 16]), timestamp));
        let mut counts = RegionCounts::default();
        counts.add_records(records.into_iter(), AddressRange::FULL, Timestamp(0));
        let segment = &counts.get_progress().segments[0];
        assert_eq!(segment.range, AddressRange::new(0xf800_0000, 1 << 27));
        assert_eq!(segment.record_counts[..3], [2, 1, 0]);
        assert_eq!(segment.record_counts.last(), Some(&1));
    }
}
