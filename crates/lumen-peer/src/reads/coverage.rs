//! Walks the ring and counts the holders of every address.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{Address, AddressRange, ChunkState, PeerId, Slice};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::CoverageRange;
use super::Reads;
use super::message::ReadRequest;
use super::request_group::RequestGroup;
use super::scan_source::PROBE_RESPONSE_BYTES;
use crate::membership::PeerRecord;
use crate::ring_walk::{get_inclusive_range, walk_ring};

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
        if holder.peer_id() == reads.services.identity.peer_key.peer_id() {
            return reads.slice.watch_reported_slice().borrow().clone();
        }
        let request_slice = async || {
            let request = group.send_request(holder, ReadRequest::ReportedSlice);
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
    let reported = &ReportedSlices {
        group: RequestGroup::new(reads, None),
        slices: Mutex::default(),
    };
    let count_step = |range: AddressRange, peers: Vec<Arc<PeerRecord>>| async move {
        let slices = join_all(peers.iter().map(|peer| reported.fetch_slice(peer))).await;
        count_holders(&peers, &slices, range.start(), range.end().wrapping_sub(1))
    };
    let mut ranges = walk_ring(&reads.services, count_step).await;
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
