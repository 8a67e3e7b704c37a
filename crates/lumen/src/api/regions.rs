//! The records of the slice, counted by address and age.

use axum::Json;
use lumen_core::{AddressRange, Timestamp};
use lumen_peer::replication::{RegionProgress, SegmentProgress};
use lumen_store::{Origin, Store};
use lumen_sync::RegionIndex;
use serde::Serialize;
use utoipa::ToSchema;

use super::SharedState;

/// The response of `GET /v1/regions`.
#[derive(Serialize, ToSchema)]
pub(super) struct RegionMap {
    /// The upper age of each time segment. One more segment holds everything older.
    age_limits_seconds: Vec<u64>,
    /// When `fetched_counts` began, which is when the slice last lost an address; null for the start of the process.
    fetched_since_us: Option<i64>,
    /// The aligned address segments that overlap the slice, clockwise.
    segments: Vec<AddressSegment>,
}

/// The record counts of one address segment per time segment, newest first.
#[derive(Serialize, ToSchema)]
struct AddressSegment {
    range: AddressRange,
    /// The records on disk.
    stored_counts: Vec<u64>,
    /// Those of them that were written through this peer.
    own_counts: Vec<u64>,
    /// Those of the others that sync has fetched.
    fetched_counts: Vec<u64>,
}

/// Count the stored, own and fetched records of the slice by address and age.
#[utoipa::path(get, path = "/v1/regions", responses((status = 200, description = "The counts", body = RegionMap)))]
pub(super) async fn get_region_map(state: SharedState) -> Json<RegionMap> {
    let guard = state.index_scan_lock.clone().lock_owned().await;
    let peer = state.peer.clone();
    let scan = state.executor.run_compute_job(move || {
        let _guard = guard;
        // Read before the index, so that every fetched record is also counted as stored.
        let progress = peer.get_region_progress();
        let status = peer.get_status();
        let now = Timestamp(status.network_time_us);
        count_regions(&peer.store().get_index(), &progress, status.slice, now)
    });
    Json(scan.await)
}

fn count_regions(
    index: &RegionIndex,
    progress: &RegionProgress,
    slice: AddressRange,
    now: Timestamp,
) -> RegionMap {
    let count_segment = |segment: &SegmentProgress| {
        let mut stored_counts = vec![0; segment.record_counts.len()];
        let mut own_counts = stored_counts.clone();
        let parts = segment.range.intersect(slice);
        parts
            .flat_map(|part| index.iter_range(part))
            .for_each(|entry| {
                let time_index = progress.get_time_index(entry.timestamp);
                stored_counts[time_index] += 1;
                own_counts[time_index] += u64::from(Store::get_origin(&entry) == Origin::Own);
            });
        // A fetched record can have been damaged, or written through this peer, since.
        let fetched_counts = (segment.record_counts.iter().enumerate())
            .map(|(row, &count)| u64::from(count).min(stored_counts[row] - own_counts[row]))
            .collect();
        AddressSegment {
            range: segment.range,
            stored_counts,
            own_counts,
            fetched_counts,
        }
    };
    RegionMap {
        age_limits_seconds: (progress.time_boundaries.iter())
            .map(|&boundary| now.saturating_duration_since(boundary).as_secs())
            .collect(),
        fetched_since_us: progress.restarted_at.map(|time| time.0),
        segments: progress.segments.iter().map(count_segment).collect(),
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::IdPrefix;
    use lumen_sync::IndexEntry;

    use super::*;

    #[test]
    fn every_record_of_the_slice_is_counted_once() {
        let timestamps = [Timestamp::MAX, Timestamp(-15_000_000), Timestamp::MIN];
        let mut index = RegionIndex::default();
        index.insert_batch(&Vec::from_iter((0..=u8::MAX).map(|byte| IndexEntry {
            id: IdPrefix([byte; 16]),
            timestamp: timestamps[usize::from(byte) % 3],
            location: 0,
            author_tag: 0,
        })));
        let progress = RegionProgress {
            restarted_at: None,
            time_boundaries: vec![Timestamp(-10_000_000), Timestamp(-20_000_000)],
            segments: Vec::from_iter((0..32).map(|column| SegmentProgress {
                range: AddressRange::new(column << 27, 1 << 27),
                record_counts: vec![0; 3],
            })),
        };
        for slice in [
            AddressRange::EMPTY,
            AddressRange::FULL,
            AddressRange::new(0xf300_0000, 1 << 31),
            AddressRange::new(0x1300_0000, (1 << 32) - (1 << 24)),
        ] {
            let segments = count_regions(&index, &progress, slice, Timestamp(0)).segments;
            for (time_index, &timestamp) in timestamps.iter().enumerate() {
                let expected = index
                    .iter_range(slice)
                    .filter(|entry| timestamp == { entry.timestamp });
                let counts = segments
                    .iter()
                    .map(|segment| segment.stored_counts[time_index]);
                assert_eq!(counts.sum::<u64>(), expected.count() as u64, "{slice:?}");
            }
        }
    }
}
