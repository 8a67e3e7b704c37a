//! Walks the ring and counts the holders of every address.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{Address, AddressRange, ChunkState, PeerId, RING_LENGTH, Slice};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::CoverageRange;
use super::Reads;
use super::message::Request;
use super::request_group::RequestGroup;
use super::scan::{get_inclusive_range, get_last_address};
use super::scan_source::PROBE_RESPONSE_BYTES;
use crate::membership::{Freshness, PeerRecord};

/// The number of equal segments of the ring that are walked concurrently.
const SEGMENT_COUNT: u64 = 32;
/// The fewest addresses that a walk skips after a failed look-up, which bounds its duration.
const MIN_SKIPPED_LENGTH: u64 = RING_LENGTH / 1024;
/// A holder counts as not complete once no holder has answered for this long.
const SLICE_TIMEOUT: Duration = Duration::from_secs(4);

/// Asks each holder once for its states. It advertises a range as complete even without room for its records.
struct ReportedSlices<'a> {
    group: RequestGroup<'a>,
    slices: Mutex<BTreeMap<PeerId, Arc<OnceCell<Slice>>>>,
}

impl ReportedSlices<'_> {
    async fn fetch_slice(&self, holder: &PeerRecord) -> Slice {
        let (group, reads) = (&self.group, self.group.reads);
        if holder.peer_id() == reads.identity.peer_key.peer_id() {
            return reads.slice.watch_reported_slice().borrow().clone();
        }
        let request_slice = async || {
            let request = group.send_request(holder, Request::ReportedSlice);
            let Ok(Some(slice)) = group.run_until_stall(SLICE_TIMEOUT, request).await else {
                return Slice::with_state(holder.slice.range(), ChunkState::Partial);
            };
            group.progress.add_bytes(PROBE_RESPONSE_BYTES);
            slice
        };
        let cell = Arc::clone(self.slices.lock().entry(holder.peer_id()).or_default());
        cell.get_or_init(request_slice).await.clone()
    }
}

/// Returns adjacent ranges from address 0 to the end of the ring.
pub(crate) async fn measure_coverage(reads: &Reads) -> Vec<CoverageRange> {
    reads.wait_for_first_neighborhood().await;
    let slices = ReportedSlices {
        group: RequestGroup::new(reads, None),
        slices: Mutex::default(),
    };
    let length = RING_LENGTH / SEGMENT_COUNT;
    let walks = (0..SEGMENT_COUNT).map(|index| {
        walk_segment(
            &slices,
            (index * length) as Address,
            ((index + 1) * length - 1) as Address,
        )
    });
    let mut ranges = join_all(walks).await.concat();
    ranges.dedup_by(|next, previous| {
        let has_equal_counts = *next
            == CoverageRange {
                range: next.range,
                ..*previous
            };
        if has_equal_counts {
            previous.range = AddressRange::new(
                previous.range.start(),
                previous.range.length() + next.range.length(),
            );
        }
        has_equal_counts
    });
    ranges
}

/// The last address that a walk skips after the look-up of `address` failed: about the range of
/// one look-up, or the rest of the ring while this peer is offline.
pub(super) fn get_last_unknown_address(reads: &Reads, address: Address) -> Address {
    let neighborhood = reads.membership.get_neighborhood();
    if !neighborhood.is_known {
        return Address::MAX;
    }
    address
        .saturating_add((neighborhood.known_range.length() / 8).max(MIN_SKIPPED_LENGTH) as Address)
}

async fn walk_segment(
    reported: &ReportedSlices<'_>,
    mut address: Address,
    last_address: Address,
) -> Vec<CoverageRange> {
    let (reads, mut ranges) = (reported.group.reads, Vec::new());
    loop {
        let holders = reads
            .membership
            .find_holders(address, Freshness::Fresh)
            .await
            .ok();
        let (step_end, peers) = holders
            .as_ref()
            .and_then(|holders| Some((get_last_address(holders.range, address)?, &*holders.peers)))
            .unwrap_or_else(|| (get_last_unknown_address(reads, address), &[]));
        let slices = join_all(peers.iter().map(|peer| reported.fetch_slice(peer))).await;
        ranges.extend(count_holders(
            peers,
            &slices,
            address,
            step_end.min(last_address),
        ));
        if step_end >= last_address {
            return ranges;
        }
        address = step_end + 1;
    }
}

/// Splits the addresses from `first` to `last` at every chunk boundary of `slices`, which belong to `peers`.
fn count_holders(
    peers: &[Arc<PeerRecord>],
    slices: &[Slice],
    first: Address,
    last: Address,
) -> Vec<CoverageRange> {
    let chunks = slices.iter().flat_map(Slice::chunks);
    let boundaries = chunks.flat_map(|chunk| [chunk.range.start(), chunk.range.end()]);
    let starts: BTreeSet<Address> = boundaries
        .filter(|address| (first..=last).contains(address))
        .chain([first])
        .collect();
    let ends = starts.iter().skip(1).map(|start| start - 1).chain([last]);
    let count_range = |(&start, end)| {
        let states = peers
            .iter()
            .zip(slices)
            .filter_map(|(peer, slice)| Some((peer, slice.get_state_at(start)?)));
        let complete = states
            .clone()
            .filter(|(_, state)| *state == ChunkState::Complete);
        CoverageRange {
            range: get_inclusive_range(start, end),
            holder_count: states.count(),
            complete_holder_count: complete.clone().count(),
            complete_machine_count: BTreeSet::from_iter(complete.map(|(peer, _)| &peer.machine_id))
                .len(),
        }
    };
    starts.iter().zip(ends).map(count_range).collect()
}
