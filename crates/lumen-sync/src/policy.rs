//! Chooses how to resolve a region that differs. The other side accepts any choice, so these rules
//! affect only cost.

use crate::region::{
    MAX_FANOUT, MAX_TIME_BOUNDARIES, Members, Region, Split, list_time_boundaries, to_quantum,
};
use crate::sketch::MAX_CAPACITY;
use crate::snapshot::Snapshot;

/// The capacity of the first sketch, beyond the difference of the root counts.
const ROOT_SPARE_CAPACITY: usize = 16;
/// The mean number of differences that a sketch of the largest capacity should get.
const DIFFERENCES_PER_SKETCH: f64 = 40.0;
/// Spare capacity, in standard deviations of a region's number of differences.
const CAPACITY_DEVIATIONS: f64 = 3.0;
/// The counts of this many address parts estimate a two-sided difference to about 40%.
const SAMPLE_FANOUT: usize = 12;
/// A root count difference too large for one sketch justifies a closer estimate.
const MIN_ROOT_FANOUT: usize = 48;
const MIN_RECORDS_PER_PART: usize = 128;
/// A list of this length costs about as much as a split.
const SHORT_LIST_LENGTH: usize = 24;
/// After a sketch fails, a list this much longer is preferred to a second sketch that can also fail.
const LIST_ITEMS_PER_FAILED_SUM: usize = 3;
/// A larger region with a tag collision is split, which usually separates the two records.
const MAX_COLLISION_LIST_LENGTH: usize = 1024;
/// With more than one difference in this many records, sketches read every record anyway, so
/// splitting all of history by time adds little.
const FULL_SCAN_RECORDS_PER_DIFFERENCE: usize = 64;
/// Otherwise the root's time segments cover at most this many recent records per difference.
const RECENT_RECORDS_PER_DIFFERENCE: usize = 4;
/// Each split by time delays a region by one message, which must be able to save this many sums.
const MIN_TIME_SPLIT_DIFFERENCE: usize = 256;
const MAX_TIME_SPLIT_DEPTH: usize = 3;

/// What is known about a region in which both sides have records.
#[derive(Clone, Copy)]
pub(crate) struct Mismatch {
    pub count: usize,
    pub remote_count: usize,
    pub cause: Cause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The counts, fingerprints or root digests differ.
    Fingerprint,
    /// A sketch of this capacity was too small.
    SketchOverflow(usize),
    /// A sketch was decoded, but a tag stands for more than one record.
    TagCollision,
}

pub(crate) enum Plan {
    /// Lets the other side choose.
    Summary,
    List,
    Sketch {
        capacity: usize,
    },
    /// Splits the region and applies one plan to each child. The last plan repeats.
    Split(Split, Vec<Plan>),
}

/// Estimates, for one group of sibling regions, the differences that their counts hide because
/// both sides lack records.
///
/// If d differences fall on random sides, the squared count difference has the mean d. If they all
/// fall on one side, no sibling has a count difference of the other sign.
#[derive(Default)]
pub(crate) struct TwoSidedEstimator {
    surplus_squares: f64,
    deficit_squares: f64,
    balanced_mismatch_count: f64,
    shared_count: f64,
}

impl TwoSidedEstimator {
    pub fn add_region(&mut self, count: usize, remote_count: usize, is_resolved: bool) {
        if count.min(remote_count) > 0 {
            self.surplus_squares += (count.saturating_sub(remote_count) as f64).powi(2);
            self.deficit_squares += (remote_count.saturating_sub(count) as f64).powi(2);
            self.balanced_mismatch_count += f64::from(count == remote_count && !is_resolved);
            self.shared_count += count.min(remote_count) as f64;
        }
    }

    pub fn estimate_differences(&self, mismatch: Mismatch) -> f64 {
        let squares = (self.surplus_squares + self.deficit_squares)
            .min(6.0 * self.surplus_squares.min(self.deficit_squares));
        let density = squares.max(2.0 * self.balanced_mismatch_count) / self.shared_count.max(1.0);
        density.min(1.0) * mismatch.count.min(mismatch.remote_count) as f64
    }
}

/// `two_sided` is the estimate of [`TwoSidedEstimator`]. Unless the round `has_budget` for more
/// regions and more decoding, the region is listed.
pub(crate) fn choose_plan(
    snapshot: &Snapshot,
    region: &Region,
    mismatch: Mismatch,
    two_sided: f64,
    has_budget: bool,
) -> Plan {
    let Mismatch {
        count,
        remote_count,
        cause,
    } = mismatch;
    let count_difference = count.abs_diff(remote_count);
    if count <= SHORT_LIST_LENGTH || !has_budget {
        return Plan::List;
    }
    match cause {
        Cause::Fingerprint if region.depth == 0 => plan_root(snapshot, region, count_difference),
        Cause::Fingerprint => {
            if count_difference > MIN_TIME_SPLIT_DIFFERENCE.max(count.max(remote_count) / 4)
                && region.depth <= MAX_TIME_SPLIT_DEPTH
                && let Some(split) = choose_segment_split(snapshot, region)
            {
                Plan::Split(split, vec![Plan::Summary])
            } else if count > remote_count + 4 && two_sided < 1.0 {
                // If the side with the records decodes, it needs no request.
                Plan::Summary
            } else {
                plan_sketches(region, count_difference, two_sided)
            }
        }
        Cause::SketchOverflow(capacity) if count <= LIST_ITEMS_PER_FAILED_SUM * capacity => {
            Plan::List
        }
        Cause::SketchOverflow(capacity) if region.has_estimated_capacity() => {
            // A sketch that was sized for a one-sided difference can be far too small.
            let growth = if two_sided < capacity as f64 / 4.0 {
                3.0
            } else {
                1.3
            };
            plan_sketches(
                region,
                count_difference,
                two_sided.max(growth * capacity as f64),
            )
        }
        _ if region.address_count() == 1 => Plan::List,
        Cause::SketchOverflow(_) => plan_address_split(region, SAMPLE_FANOUT, Plan::Summary),
        Cause::TagCollision if count <= MAX_COLLISION_LIST_LENGTH => Plan::List,
        Cause::TagCollision => plan_address_split(region, SAMPLE_FANOUT, Plan::Summary),
    }
}

pub(crate) fn plan_address_split(region: &Region, fanout: usize, child_plan: Plan) -> Plan {
    match region.address_count().min(fanout.min(MAX_FANOUT) as u64) as usize {
        fanout @ 2.. => Plan::Split(Split::Address { fanout }, vec![child_plan]),
        _ => child_plan,
    }
}

fn plan_root(snapshot: &Snapshot, root: &Region, count_difference: usize) -> Plan {
    let capacity = count_difference + ROOT_SPARE_CAPACITY;
    if capacity <= MAX_CAPACITY {
        return Plan::Sketch { capacity };
    }
    let (end, samples) = snapshot.sample_quanta(root);
    let is_sparse = count_difference <= root.count() / FULL_SCAN_RECORDS_PER_DIFFERENCE;
    let recent_fraction = if is_sparse {
        (count_difference * RECENT_RECORDS_PER_DIFFERENCE) as f64 / root.count() as f64
    } else {
        1.0
    };
    let first_quantum = samples[((samples.len() - 1) as f64 * (1.0 - recent_fraction)) as usize];
    let boundaries = list_time_boundaries(end, None, MAX_TIME_BOUNDARIES);
    let boundary_count = boundaries
        .iter()
        .filter(|boundary| **boundary > first_quantum)
        .count();
    // The earliest child is split at once, into parts whose differences each fit one sketch.
    let earliest_sample_count = samples
        .partition_point(|quantum| *quantum < boundaries[MAX_TIME_BOUNDARIES - boundary_count]);
    let fanout = (count_difference / DIFFERENCES_PER_SKETCH as usize)
        .max(MIN_ROOT_FANOUT)
        .min(root.count() / MIN_RECORDS_PER_PART)
        * earliest_sample_count
        / samples.len();
    let child_plans = vec![
        plan_address_split(root, fanout, Plan::Summary),
        Plan::Summary,
    ];
    Plan::Split(
        Split::Time {
            end,
            exponent: None,
            boundary_count,
        },
        child_plans,
    )
}

/// Plans one sketch, several over equal address parts, or a list if that is shorter.
fn plan_sketches(region: &Region, count_difference: usize, two_sided: f64) -> Plan {
    let add_spare_capacity = |mean: f64| (mean + CAPACITY_DEVIATIONS * mean.sqrt()) as usize + 2;
    let mut capacity = (count_difference + 3).max(add_spare_capacity(two_sided));
    let mut fanout = 1;
    if capacity > MAX_CAPACITY {
        let expected = two_sided.max(count_difference as f64);
        fanout = (expected / DIFFERENCES_PER_SKETCH).ceil() as usize;
        capacity = add_spare_capacity(expected / fanout as f64);
    }
    if fanout * capacity >= region.count() {
        Plan::List
    } else if fanout > MAX_FANOUT {
        plan_address_split(region, MAX_FANOUT, Plan::Summary)
    } else {
        plan_address_split(region, fanout, Plan::Sketch { capacity })
    }
}

/// Covers this side's records of a time segment with 8 to 17 shorter segments.
fn choose_segment_split(snapshot: &Snapshot, region: &Region) -> Option<Split> {
    let Members::Segment(_) = region.members else {
        return None;
    };
    let quanta = snapshot
        .iter_entries(region)
        .map(|entry| to_quantum(entry.timestamp));
    let (first, last) = quanta.fold((i64::MAX, i64::MIN), |(first, last), quantum| {
        (first.min(quantum), last.max(quantum))
    });
    let exponent = (last - first).checked_ilog2()?.saturating_sub(3);
    let boundary_count = ((last >> exponent) - (first >> exponent)) as usize + 2;
    Some(Split::Time {
        end: last + 1,
        exponent: Some(exponent),
        boundary_count,
    })
}
