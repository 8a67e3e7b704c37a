//! How a region's records are distributed over addresses and time, and what the two sides'
//! distributions reveal about their difference.

use lumen_core::Timestamp;

use crate::IndexEntry;
use crate::region::{Region, Split, to_quantum, to_timestamp};
use crate::snapshot::IndexSnapshot;

/// The time moments cover the first of this many address parts, which is a random sample.
const SAMPLE_DIVISOR: usize = 32;
/// The variance of fewer timestamps says too little about the others.
const MIN_SAMPLED_DIFFERENCES: i64 = 4;

pub(crate) struct Histogram {
    /// The record counts of equal address parts.
    pub counts: Vec<usize>,
    /// The wrapping sums of quantum^0, quantum^1 and quantum^2 over the sampled records.
    pub time_moments: [i64; 3],
}

impl Histogram {
    pub fn compute(snapshot: &IndexSnapshot, region: &Region, part_count: usize) -> Self {
        let mut time_moments = [0i64; 3];
        for entry in iter_sample(snapshot, region) {
            let quantum = to_quantum(entry.timestamp);
            for (moment, exponent) in time_moments.iter_mut().zip(0..) {
                *moment = moment.wrapping_add(quantum.wrapping_pow(exponent));
            }
        }
        Self {
            counts: snapshot.count_parts(region, part_count),
            time_moments,
        }
    }
}

/// Both sides' histograms of one region, with equal numbers of parts.
pub(crate) struct HistogramPair {
    pub own: Histogram,
    pub remote: Histogram,
}

impl HistogramPair {
    pub fn part_count(&self) -> usize {
        self.own.counts.len()
    }

    /// The own and the remote count in each of `fanout` address parts. `fanout` divides the number
    /// of parts.
    pub fn iter_counts(&self, fanout: usize) -> impl Iterator<Item = (usize, usize)> {
        let [own, remote] = [&self.own, &self.remote].map(|histogram| {
            let chunks = histogram.counts.chunks(self.part_count() / fanout);
            chunks.map(|counts| counts.iter().sum())
        });
        own.zip(remote)
    }

    /// Finds a time interval without own records that seems to hold the records that this side
    /// lacks: it contains their mean timestamp, plus and minus one standard deviation.
    pub fn find_gap(&self, snapshot: &IndexSnapshot, region: &Region) -> Option<Split> {
        let [count, sum, square_sum] = [0, 1, 2].map(|exponent| {
            self.remote.time_moments[exponent].wrapping_sub(self.own.time_moments[exponent])
        });
        if count < MIN_SAMPLED_DIFFERENCES {
            return None;
        }
        let mean = sum / count;
        let cross_term = sum.wrapping_mul(2).wrapping_sub(count * mean);
        let variance = square_sum.wrapping_sub(mean.wrapping_mul(cross_term)) / count;
        let deviation = variance.checked_isqrt()?;
        let bounds = [mean - deviation, mean + deviation + 1].map(to_timestamp);
        // The sample usually disproves a gap, which saves the scan.
        widen_gap(bounds, iter_sample(snapshot, region))?;
        widen_gap(bounds, snapshot.iter_entries(region)).map(Split::Gap)
    }
}

fn iter_sample<'a>(
    snapshot: &'a IndexSnapshot,
    region: &'a Region,
) -> impl Iterator<Item = &'a IndexEntry> {
    let end = region.get_part_offsets(0, SAMPLE_DIVISOR).end;
    let entries = snapshot.iter_entries(region);
    entries.take_while(move |entry| snapshot.get_offset(entry) < end)
}

/// The bounds of the longest half-open interval around `start..end` that has none of `entries`.
fn widen_gap<'a>(
    [start, end]: [Timestamp; 2],
    entries: impl Iterator<Item = &'a IndexEntry>,
) -> Option<[Timestamp; 2]> {
    // Wrapping distances need no branch on the side of the gap.
    let [start, end] = [start.0, end.0];
    let limits = [start.abs_diff(i64::MIN), start.abs_diff(i64::MAX)];
    let [before, after] = entries.fold(limits, |[before, after], entry| {
        let distance = entry.timestamp.0.wrapping_sub(start) as u64;
        [before.min(!distance), after.min(distance)]
    });
    let gap = [
        start.wrapping_sub_unsigned(before),
        start.wrapping_add_unsigned(after),
    ];
    (gap[1] >= end).then(|| gap.map(Timestamp))
}
