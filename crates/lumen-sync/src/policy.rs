//! Chooses how to resolve a region that differs. The other side accepts any choice, so these rules
//! affect only cost.

use crate::action::MAX_LIST_LENGTH;
use crate::region::{
    MAX_FANOUT, MAX_TIME_BOUNDARIES, Members, Region, Split, list_time_boundaries, to_quantum,
};
use crate::snapshot::Snapshot;

/// A list of this length costs about as much as a split.
const SHORT_LIST_LENGTH: usize = 48;
/// A list is cheaper than further splits if it has at most this many items per difference.
const LIST_ITEMS_PER_DIFFERENCE: usize = 16;
const MIN_FANOUT: usize = 16;
/// Deeper regions are not split by time, because each split delays the round by one message.
const MAX_TIME_SPLIT_DEPTH: usize = 2;

/// Returns the split of a region in which both sides have records, or `None` to list it.
pub(crate) fn choose_split(
    snapshot: &Snapshot,
    region: &Region,
    remote_count: usize,
    may_open_regions: bool,
) -> Option<Split> {
    let count = region.count();
    let difference = count.abs_diff(remote_count);
    if count <= SHORT_LIST_LENGTH {
        return None;
    }
    let is_dense = difference > count.max(remote_count) / 4;
    if (region.depth == 0 || is_dense && region.depth <= MAX_TIME_SPLIT_DEPTH)
        && let Some(split) = choose_time_split(snapshot, region)
    {
        return Some(split);
    }
    let fanout = if may_open_regions && count / LIST_ITEMS_PER_DIFFERENCE > difference {
        (4 * difference)
            .max(MIN_FANOUT)
            .min(count / LIST_ITEMS_PER_DIFFERENCE)
    } else {
        count.div_ceil(MAX_LIST_LENGTH / 2)
    };
    let fanout = region.address_count().min(fanout.min(MAX_FANOUT) as u64) as usize;
    (fanout > 1).then_some(Split::Address { fanout })
}

/// Covers this side's records with time segments, unless they all lie in one quantum.
fn choose_time_split(snapshot: &Snapshot, region: &Region) -> Option<Split> {
    let quanta = snapshot
        .iter_entries(region)
        .map(|entry| to_quantum(entry.timestamp));
    let (first, last) = quanta.fold((i64::MAX, i64::MIN), |(first, last), quantum| {
        (first.min(quantum), last.max(quantum))
    });
    if first >= last {
        return None;
    }
    let exponent = match region.members {
        Members::AllTime { .. } => None,
        Members::Segment(_) => Some((last - first).ilog2().saturating_sub(2)),
    };
    let boundaries = list_time_boundaries(last + 1, exponent, MAX_TIME_BOUNDARIES);
    let boundary_count = 1 + boundaries
        .iter()
        .filter(|boundary| **boundary > first)
        .count();
    Some(Split::Time {
        end: last + 1,
        exponent,
        boundary_count,
    })
}
