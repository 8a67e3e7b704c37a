//! The records of the slice, counted by address and age.

use axum::Json;
use lumen_core::{Address, AddressRange, RING_LENGTH, Timestamp};
use lumen_peer::replication::RegionProgress;
use lumen_sync::RegionIndex;
use serde::Serialize;
use utoipa::ToSchema;

use super::SharedState;

/// The most address segments of a slice, plus one if it is unaligned.
const ADDRESS_SEGMENT_COUNT: u64 = 32;

/// The response of `GET /v1/regions`.
#[derive(Serialize, ToSchema)]
pub(super) struct RegionMap {
    /// The exclusive upper age of each time segment. One more segment holds everything older.
    age_limits_seconds: Vec<u64>,
    /// The aligned address segments that overlap the slice, clockwise.
    segments: Vec<AddressSegment>,
}

/// The record counts of one address segment per time segment, newest first.
#[derive(Serialize, ToSchema)]
struct AddressSegment {
    range: AddressRange,
    /// The records on disk, by their present age.
    stored_counts: Vec<u64>,
    /// The records that sync has fetched since the start, by their age on arrival.
    fetched_counts: Vec<u64>,
}

/// Count the stored and the fetched records of the slice by address and age.
#[utoipa::path(get, path = "/v1/regions", responses((status = 200, description = "The counts", body = RegionMap)))]
pub(super) async fn get_region_map(state: SharedState) -> Json<RegionMap> {
    let guard = state.region_scan_lock.clone().lock_owned().await;
    let peer = state.peer.clone();
    let scan = state.executor.run_compute_job(move || {
        let _guard = guard;
        // Read before the index, so that every fetched record is also counted as stored.
        let progress = peer.get_region_progress();
        let status = peer.get_status();
        let now = Timestamp(status.network_time_us);
        count_regions(&peer.store().get_index(), progress, status.slice, now)
    });
    Json(scan.await)
}

fn count_regions(
    index: &RegionIndex,
    progress: RegionProgress,
    slice: AddressRange,
    now: Timestamp,
) -> RegionMap {
    let age_limits = &progress.age_limits_seconds;
    let count_segment = |range: AddressRange| {
        let mut stored_counts = vec![0; age_limits.len() + 1];
        let mut fetched_counts = stored_counts.clone();
        let entries = range
            .intersect(slice)
            .flat_map(|part| index.iter_range(part));
        entries.for_each(|entry| {
            let age = now.saturating_duration_since(entry.timestamp).as_secs();
            stored_counts[age_limits.partition_point(|&limit| limit <= age)] += 1;
        });
        let fetched_segments = progress.segments.iter();
        for segment in fetched_segments.filter(|segment| range.contains_range(segment.range)) {
            for (total, &count) in fetched_counts.iter_mut().zip(&segment.record_counts) {
                *total += u64::from(count);
            }
        }
        AddressSegment {
            range,
            stored_counts,
            fetched_counts,
        }
    };
    RegionMap {
        segments: list_address_segments(slice).map(count_segment).collect(),
        age_limits_seconds: progress.age_limits_seconds,
    }
}

fn list_address_segments(slice: AddressRange) -> impl Iterator<Item = AddressRange> {
    let length = slice
        .length()
        .div_ceil(ADDRESS_SEGMENT_COUNT)
        .next_power_of_two();
    let first_start = u64::from(slice.start()) / length * length;
    (0..(ADDRESS_SEGMENT_COUNT + 1).min(RING_LENGTH / length))
        .map(move |index| AddressRange::new((first_start + index * length) as Address, length))
        .filter(move |segment| segment.overlaps(slice))
}

#[cfg(test)]
mod tests {
    use lumen_core::IdPrefix;
    use lumen_sync::IndexEntry;

    use super::*;

    #[test]
    fn every_record_of_the_slice_is_counted_once() {
        let timestamps = [Timestamp::MAX, Timestamp(-10_000_000), Timestamp::MIN];
        let mut index = RegionIndex::default();
        index.insert_batch(&Vec::from_iter((0..=u8::MAX).map(|byte| IndexEntry {
            id: IdPrefix([byte; 16]),
            timestamp: timestamps[usize::from(byte) % 3],
            location: 0,
        })));
        for slice in [
            AddressRange::EMPTY,
            AddressRange::FULL,
            AddressRange::new(0xf300_0000, 1 << 31),
            AddressRange::new(0x1300_0000, RING_LENGTH - (1 << 24)),
        ] {
            let progress = RegionProgress {
                age_limits_seconds: vec![10, 20],
                segments: Vec::new(),
            };
            let segments = count_regions(&index, progress, slice, Timestamp(0)).segments;
            for (time_index, &timestamp) in timestamps.iter().enumerate() {
                let expected = index
                    .iter_range(slice)
                    .filter(|entry| entry.timestamp == timestamp);
                let counts = segments
                    .iter()
                    .map(|segment| segment.stored_counts[time_index]);
                assert_eq!(counts.sum::<u64>(), expected.count() as u64, "{slice:?}");
            }
        }
    }
}
