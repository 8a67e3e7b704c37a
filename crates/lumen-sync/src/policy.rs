//! Chooses how to resolve a region that differs. The other side accepts any choice, so these rules
//! affect only cost.

use crate::action::MAX_FILTER_TAG_BITS;
use crate::histogram::HistogramPair;
use crate::region::{
    MAX_FANOUT, MAX_TIME_BOUNDARIES, Region, RegionMembers, Split, list_time_boundaries, to_quantum,
};
use crate::sketch::MAX_CAPACITY;
use crate::snapshot::IndexSnapshot;

/// The capacity of the first sketch, beyond the difference of the root counts.
const ROOT_SPARE_CAPACITY: usize = 16;
/// The mean number of differences that a sketch of the largest capacity should get.
const DIFFERENCES_PER_SKETCH: f64 = 40.0;
/// Spare capacity, in standard deviations of a region's number of differences.
const CAPACITY_DEVIATIONS: f64 = 3.0;
/// The counts of this many address parts estimate a two-sided difference to about 40%.
const SAMPLE_FANOUT: usize = 12;
/// A histogram with this many parts estimates a two-sided difference to about 10%.
const ROOT_PART_COUNT: usize = 192;
const MIN_RECORDS_PER_PART: usize = 32;
/// A time segment's histogram has one part for this many records, and at least `SAMPLE_FANOUT`.
const SEGMENT_RECORDS_PER_PART: usize = 256;
/// The search for a gap reads every record, which takes as long as decoding one difference per
/// this many records.
const GAP_SCAN_RECORDS_PER_DIFFERENCE: usize = 1024;
/// Filters of this length leave so few false matches each that their sketches are cheap to compute.
const FILTER_LENGTH: usize = 2048;
/// A filter's tags are long enough to leave one false match in at least this many items.
const FILTER_ITEMS_PER_FALSE_MATCH: f64 = 96.0;
/// The bits of a list item's bucket increment, plus one for its share of the filter's replies.
const FILTER_OVERHEAD_BITS: u32 = 3;
/// A filter can take two more messages than a list or sketch, so it must save this many words.
const MIN_FILTER_SAVING: usize = 32;
/// A one-sided round can end after two round trips. A filter delays it unless there are so many
/// records that their transfer outlasts the further messages.
const MIN_EARLY_FILTER_SAVING: usize = 1024;
/// The search for decoded tags reads much of their region, so a larger one gets several sketches.
const MAX_TWO_SIDED_SKETCH_RECORDS: usize = 1 << 19;
/// A list of this length costs about as much as a split.
const SHORT_LIST_LENGTH: usize = 24;
/// After a sketch fails, a list this much longer is preferred to a second sketch that can also fail.
const LIST_ITEMS_PER_FAILED_SUM: usize = 3;
/// A larger region in which two differences cancel is split, which usually separates the two records.
const MAX_COLLISION_LIST_LENGTH: usize = 1024;
/// With more than one difference in this many records, sketches read every record anyway, so
/// splitting all records by time adds little.
const FULL_SCAN_RECORDS_PER_DIFFERENCE: usize = 64;
/// Otherwise the root's time segments cover at most this many recent records per difference.
const RECENT_RECORDS_PER_DIFFERENCE: usize = 4;
/// Each split by time delays a region by one message, which must be able to save this many sums.
const MIN_TIME_SPLIT_DIFFERENCE: usize = 256;
/// Counts do not show whether a two-sided difference is recent, so that split often saves nothing.
const MIN_TWO_SIDED_TIME_SPLIT_DIFFERENCE: f64 = 2048.0;
const MAX_TIME_SPLIT_DEPTH: usize = 3;

/// What is known about a region in which both sides have records.
pub(crate) struct Mismatch {
    pub count: usize,
    pub remote_count: usize,
    pub cause: Cause,
    pub histograms: Option<Box<HistogramPair>>,
}

pub(crate) enum Cause {
    /// The counts, fingerprints or root digests differ.
    Fingerprint,
    /// A sketch of this capacity was too small.
    SketchOverflow(usize),
    /// A sketch was decoded to these tags, but some tag stands for more than one record.
    TagCollision(Vec<u32>),
    /// The region holds the records that matched a filter, of which about `hidden_pairs` on each
    /// side are differences that cancel in the counts.
    FalseMatches { hidden_pairs: f64 },
}

#[derive(Clone)]
pub(crate) enum ActionPlan {
    /// Lets the other side choose.
    Summary,
    Histogram {
        part_count: usize,
    },
    /// A summary or a histogram, as [`plan_description`] chooses from the region's count.
    Describe,
    List,
    Filter {
        tag_bits: u32,
    },
    Sketch {
        capacity: usize,
    },
    /// Splits the region and applies one plan to each child. The last plan repeats. A fanout
    /// is reduced to the region's number of addresses.
    Split(Split, Vec<ActionPlan>),
}

/// `two_sided` is the estimate of `TwoSidedEstimator`. Unless the round `has_budget` for more
/// regions and more decoding, the region is listed.
pub(crate) fn choose_plan(
    snapshot: &IndexSnapshot,
    region: &Region,
    mismatch: &Mismatch,
    two_sided: f64,
    has_budget: bool,
) -> ActionPlan {
    let Mismatch {
        count,
        remote_count,
        ref cause,
        ref histograms,
    } = *mismatch;
    let count_difference = count.abs_diff(remote_count);
    if count <= SHORT_LIST_LENGTH || !has_budget {
        return ActionPlan::List;
    }
    match *cause {
        Cause::Fingerprint if region.depth == 0 => plan_root(snapshot, region, count_difference),
        Cause::Fingerprint => {
            if let Some(split) = choose_time_split(snapshot, region, mismatch, two_sided) {
                ActionPlan::Split(split, vec![ActionPlan::Summary])
            } else if two_sided > MIN_TWO_SIDED_TIME_SPLIT_DIFFERENCE
                && region.depth <= 2
                && matches!(region.members, RegionMembers::Indexed { .. })
            {
                // After a partition, most differences lie in a recent segment, where filters find them.
                plan_recent_segments(snapshot, region, two_sided / count as f64, 0)
            } else if count > remote_count + 4 && two_sided < 1.0 {
                // If the side with the records decodes, it needs no request.
                histograms
                    .as_ref()
                    .map_or(ActionPlan::Summary, |_| ActionPlan::Histogram {
                        part_count: choose_fanout(count_difference as f64).min(MAX_FANOUT),
                    })
            } else if let Some(plan) = plan_filters(region, count_difference, two_sided) {
                plan
            } else if let Some(histograms) = histograms
                && two_sided == 0.0
            {
                plan_counted_sketches(region, histograms, count_difference)
            } else {
                plan_sketches(region, 1, count_difference, two_sided)
            }
        }
        Cause::FalseMatches { hidden_pairs } => {
            let max_pairs = hidden_pairs + CAPACITY_DEVIATIONS * hidden_pairs.sqrt();
            plan_sketches(region, 1, count_difference + 2 * max_pairs as usize, 0.0)
        }
        Cause::SketchOverflow(capacity) if count <= LIST_ITEMS_PER_FAILED_SUM * capacity => {
            ActionPlan::List
        }
        Cause::SketchOverflow(capacity) if region.has_estimated_capacity() => {
            // In a time segment, a difference that seemed one-sided can be dense on both sides.
            let growth = if two_sided < capacity as f64 / 4.0
                && matches!(region.members, RegionMembers::Segment(_))
            {
                3.0
            } else {
                1.3
            };
            let two_sided = two_sided.max(growth * capacity as f64);
            plan_sketches(region, 1, count_difference, two_sided)
        }
        Cause::TagCollision(ref tags) if !tags.is_empty() => ActionPlan::Split(
            Split::Tags(tags.clone()),
            vec![ActionPlan::Summary, ActionPlan::List],
        ),
        _ if region.address_count() == 1 => ActionPlan::List,
        Cause::SketchOverflow(_) if region.depth <= 1 => plan_root_histogram(count, 0),
        Cause::SketchOverflow(_) => plan_address_split(SAMPLE_FANOUT, ActionPlan::Summary),
        Cause::TagCollision(_) if count <= MAX_COLLISION_LIST_LENGTH => ActionPlan::List,
        Cause::TagCollision(_) => plan_address_split(SAMPLE_FANOUT, ActionPlan::Summary),
    }
}

pub(crate) fn plan_address_split(fanout: usize, child_plan: ActionPlan) -> ActionPlan {
    match fanout.min(MAX_FANOUT) {
        fanout @ 2.. => ActionPlan::Split(Split::Address { fanout }, vec![child_plan]),
        _ => child_plan,
    }
}

fn plan_root(snapshot: &IndexSnapshot, root: &Region, count_difference: usize) -> ActionPlan {
    let capacity = count_difference + ROOT_SPARE_CAPACITY;
    if capacity <= MAX_CAPACITY {
        return ActionPlan::Sketch { capacity };
    }
    let is_sparse = count_difference <= root.count() / FULL_SCAN_RECORDS_PER_DIFFERENCE;
    let recent_fraction = if is_sparse {
        (count_difference * RECENT_RECORDS_PER_DIFFERENCE) as f64 / root.count() as f64
    } else {
        1.0
    };
    plan_recent_segments(snapshot, root, recent_fraction, count_difference)
}

/// Splits off telescoping segments that hold at most the latest `recent_fraction` of the records.
fn plan_recent_segments(
    snapshot: &IndexSnapshot,
    region: &Region,
    recent_fraction: f64,
    count_difference: usize,
) -> ActionPlan {
    let (end, samples) = snapshot.sample_quanta(region);
    let first_quantum = samples[((samples.len() - 1) as f64 * (1.0 - recent_fraction)) as usize];
    let boundaries = list_time_boundaries(end, None, MAX_TIME_BOUNDARIES);
    let boundary_count = boundaries
        .iter()
        .filter(|boundary| **boundary > first_quantum)
        .count();
    let earliest_sample_count = samples
        .partition_point(|quantum| *quantum < boundaries[MAX_TIME_BOUNDARIES - boundary_count]);
    let scale_to_earliest = |count| count * earliest_sample_count / samples.len();
    let child_plans = vec![
        plan_root_histogram(
            scale_to_earliest(region.count()),
            scale_to_earliest(count_difference),
        ),
        ActionPlan::Describe,
    ];
    ActionPlan::Split(
        Split::Time {
            end,
            exponent: None,
            boundary_count,
        },
        child_plans,
    )
}

/// Plans a histogram that estimates a two-sided difference closely, and in whose parts a one-sided
/// difference fits one sketch each.
fn plan_root_histogram(count: usize, count_difference: usize) -> ActionPlan {
    let part_count = choose_fanout(count_difference as f64).clamp(ROOT_PART_COUNT, MAX_FANOUT);
    match part_count.min(count / MIN_RECORDS_PER_PART) {
        0 | 1 => ActionPlan::Summary,
        part_count => ActionPlan::Histogram { part_count },
    }
}

/// Plans the first action on a time segment, about whose difference nothing is known.
pub(crate) fn plan_description(region: &Region) -> ActionPlan {
    // A multiple of `SAMPLE_FANOUT` has many divisors for `plan_counted_sketches`.
    let part_count = (region.count() / SEGMENT_RECORDS_PER_PART).clamp(ROOT_PART_COUNT, MAX_FANOUT);
    match part_count.min(region.count() / MIN_RECORDS_PER_PART) / SAMPLE_FANOUT {
        0 => ActionPlan::Summary,
        factor => ActionPlan::Histogram {
            part_count: factor * SAMPLE_FANOUT,
        },
    }
}

pub(crate) fn choose_fanout(difference_count: f64) -> usize {
    (difference_count / DIFFERENCES_PER_SKETCH).ceil().max(1.0) as usize
}

/// Plans filters, if the difference is so dense that they are shorter than sketches and lists.
fn plan_filters(region: &Region, count_difference: usize, two_sided: f64) -> Option<ActionPlan> {
    let count = region.count();
    let density = two_sided.max(count_difference as f64) / count as f64;
    let tag_bits = ((density * FILTER_ITEMS_PER_FALSE_MATCH) as u64).checked_ilog2()? + 1;
    let tag_bits = tag_bits.min(MAX_FILTER_TAG_BITS);
    let filter_words = count * (tag_bits + FILTER_OVERHEAD_BITS) as usize / u32::BITS as usize;
    // A two-sided difference needs 1.5 sums, and a tag request half of the time.
    let sketch_words = count_difference.max(2 * two_sided as usize);
    let min_saving = if region.depth <= 2 && two_sided == 0.0 {
        MIN_EARLY_FILTER_SAVING
    } else {
        MIN_FILTER_SAVING
    };
    (!region.is_filtered && filter_words + min_saving <= sketch_words.min(count)).then(|| {
        plan_address_split(
            count.div_ceil(FILTER_LENGTH),
            ActionPlan::Filter { tag_bits },
        )
    })
}

/// Plans sketches over address parts whose count differences are known from `histograms`.
fn plan_counted_sketches(
    region: &Region,
    histograms: &HistogramPair,
    count_difference: usize,
) -> ActionPlan {
    let part_count = histograms.part_count();
    let fanout = (choose_fanout(count_difference as f64)..part_count)
        .find(|fanout| part_count.is_multiple_of(*fanout))
        .unwrap_or(part_count);
    if fanout == 1 {
        return plan_sketches(region, 1, count_difference, 0.0);
    }
    let child_plans = histograms.iter_counts(fanout).map(|(count, remote_count)| {
        plan_sketches(region, fanout, count.abs_diff(remote_count), 0.0)
    });
    ActionPlan::Split(Split::Address { fanout }, child_plans.collect())
}

/// For one of `part_count` equal address parts of `region`, plans one sketch, several over smaller
/// parts, or a list if that is shorter.
fn plan_sketches(
    region: &Region,
    part_count: usize,
    count_difference: usize,
    two_sided: f64,
) -> ActionPlan {
    let add_spare_capacity = |mean: f64| (mean + CAPACITY_DEVIATIONS * mean.sqrt()) as usize + 2;
    let mut capacity = (count_difference + 3).max(add_spare_capacity(two_sided));
    let mut fanout = 1;
    let is_search_slow = two_sided >= ROOT_SPARE_CAPACITY as f64
        && region.count() / part_count > MAX_TWO_SIDED_SKETCH_RECORDS;
    if capacity > MAX_CAPACITY || is_search_slow {
        let expected = two_sided.max(count_difference as f64);
        fanout = choose_fanout(expected).max(if is_search_slow { 3 } else { 1 });
        capacity = add_spare_capacity(expected / fanout as f64);
    }
    if fanout * capacity >= region.count() / part_count {
        ActionPlan::List
    } else if fanout > MAX_FANOUT {
        plan_address_split(MAX_FANOUT, ActionPlan::Summary)
    } else {
        plan_address_split(fanout, ActionPlan::Sketch { capacity })
    }
}

/// Chooses a split by time, if it is likely to leave one side without records in some child.
fn choose_time_split(
    snapshot: &IndexSnapshot,
    region: &Region,
    mismatch: &Mismatch,
    two_sided: f64,
) -> Option<Split> {
    let count_difference = mismatch.count.abs_diff(mismatch.remote_count);
    if count_difference <= MIN_TIME_SPLIT_DIFFERENCE
        || region.depth > MAX_TIME_SPLIT_DEPTH
        || two_sided > 1.5 * count_difference as f64
    {
        return None;
    }
    if count_difference >= mismatch.count / GAP_SCAN_RECORDS_PER_DIFFERENCE
        && let Some(histograms) = &mismatch.histograms
        && let Some(split) = histograms.find_gap(snapshot, region)
    {
        Some(split)
    } else if count_difference > mismatch.count.max(mismatch.remote_count) / 4 {
        choose_segment_split(snapshot, region)
    } else {
        None
    }
}

/// Covers this side's records of a time segment with 8 to 17 shorter segments.
fn choose_segment_split(snapshot: &IndexSnapshot, region: &Region) -> Option<Split> {
    let RegionMembers::Segment(_) = region.members else {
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
