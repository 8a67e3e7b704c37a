//! Divides a large difference while it is transferred, so that unequal sources end together.
//!
//! A source gets its next unit shortly before the end of its present one: its share of half of the
//! remaining time, and at last of all of it. The new round continues the batch dictionaries.

use std::cmp::Reverse;
use std::time::Duration;

use lumen_core::ranges::{iter_complete_ranges, split_at_boundaries, subtract_ranges};
use lumen_core::{AddressRange, ChunkState};

use super::{RunningUnit, Transfer};
use crate::replication::catch_up::forecast::DifferenceSample;
use crate::replication::catch_up::sources::{
    CatchUpSource, SourceConnection, TARGET_SOURCE_COUNT, is_major_source,
};
use crate::replication::monitor::RoundMonitor;

/// With three round trips, how long before the end of a round its successor starts.
const SUCCESSOR_MARGIN: Duration = Duration::from_millis(100);
/// On a slow link it starts while this much remains, because progress is seen only in whole batches.
const MIN_LEAD_BYTES: f64 = 400e3;
/// The last units cover all of the remaining time from this duration down.
const FINAL_PERIOD_SECONDS: f64 = 0.5;
/// Unit lengths are multiples of about this fraction of the slice.
const GRANULE_COUNT: u64 = 1024;
const MAX_GRANULES_PER_UNIT: u64 = 64;
/// No share is left for a source whose dial is older.
const MAX_DIAL_AGE: Duration = Duration::from_millis(600);
/// This long before the end of the queue, and afterward beside an idle source, the units that would outlast
/// the others by as much rejoin it.
const LATE_MARGIN_SECONDS: f64 = 1.0;
/// Before this, the rate of a source reflects its start.
const MIN_LATE_AGE: Duration = Duration::from_secs(1);
/// While the queue is long, a stalled unit delays nothing, unless all sources stall.
const QUEUE_STALL_TIMEOUT: Duration = Duration::from_secs(5);

fn list_complete_ranges(sources: &[&CatchUpSource]) -> Vec<AddressRange> {
    Vec::from_iter(
        sources
            .iter()
            .flat_map(|source| iter_complete_ranges(source.peer.slice.chunks())),
    )
}

impl RunningUnit {
    fn estimate_remaining_bytes(&self, sample: &DifferenceSample) -> f64 {
        let progress = self.monitor.get_progress();
        let missing_count = (progress.missing_count)
            .unwrap_or_else(|| sample.estimate_missing_count(self.range) as u64);
        missing_count.saturating_sub(progress.records_received) as f64 * sample.get_record_bytes()
    }
}

impl Transfer<'_> {
    /// The running rounds of `source` that have no successor.
    fn iter_last_rounds(&self, source: &CatchUpSource) -> impl Iterator<Item = &RunningUnit> {
        let peer_id = source.peer.peer_id();
        (self.running.iter()).filter(move |unit| {
            unit.source.peer_id() == peer_id
                && !unit.has_successor
                && !unit.abort_handle.is_aborted()
        })
    }

    /// Gives a part of `queue` to each source that is idle or about to be. Returns the rest.
    pub(super) fn assign_queued_units(
        &mut self,
        mut queue: Vec<AddressRange>,
        slice_length: u64,
        sources: &[CatchUpSource],
        incomplete: &[AddressRange],
    ) -> Vec<AddressRange> {
        let sample = self.sample_difference();
        let estimate_bytes =
            |range| sample.estimate_missing_count(range) as f64 * sample.get_record_bytes();
        let running_bytes = (self.running.iter()).map(|it| it.estimate_remaining_bytes(&sample));
        let queued_bytes: f64 = queue.iter().copied().map(estimate_bytes).sum();
        let remaining_bytes = queued_bytes + running_bytes.sum::<f64>();
        let mut usable = Vec::from_iter(sources.iter().filter(|it| !it.is_backing_off));
        usable.sort_by_key(|source| source.hop_count);
        // The others get only the ranges that none of these has.
        let mut main_sources = usable.clone();
        main_sources.retain(|source| {
            let is_late = matches!(source.link, SourceConnection::Dialing { started_at } if started_at.elapsed() > MAX_DIAL_AGE);
            !is_late && !self.is_slow(source) && is_major_source(&source.peer, incomplete)
        });
        let main_ranges = list_complete_ranges(&main_sources);
        // Few sources may have fast links, which one round does not fill.
        let round_limit = TARGET_SOURCE_COUNT.div_ceil(main_sources.len().max(1));
        let rated_sources = if main_sources.is_empty() {
            &usable
        } else {
            &main_sources
        };
        let total_rate: f64 = rated_sources
            .iter()
            .map(|it| sample.estimate_rate(it))
            .sum();
        let remaining_seconds = remaining_bytes / total_rate;
        let unit_seconds = remaining_seconds.min((remaining_seconds + FINAL_PERIOD_SECONDS) / 2.0);
        let granule_length = slice_length.div_ceil(GRANULE_COUNT).next_power_of_two();
        for source in usable {
            let SourceConnection::Connected { round_trip_time } = source.link else {
                continue;
            };
            let rate = sample.estimate_rate(source) / round_limit as f64;
            let is_main = main_sources.iter().any(|it| std::ptr::eq(*it, source));
            self.cancel_surplus_rounds(source, round_limit);
            let can_take_unit = |other: &&CatchUpSource| {
                matches!(other.link, SourceConnection::Connected { .. })
                    && self.iter_last_rounds(other).next().is_none()
                    && (self.iter_last_rounds(source)).any(|it| {
                        other.peer.slice.get_lowest_state(it.range) == Some(ChunkState::Complete)
                    })
            };
            if !queue.is_empty() || main_sources.iter().any(can_take_unit) {
                let max_bytes = rate * (remaining_seconds + LATE_MARGIN_SECONDS);
                let is_queue_ending = queued_bytes < total_rate * LATE_MARGIN_SECONDS;
                self.preempt_late_rounds(source, &sample, is_queue_ending.then_some(max_bytes));
            }
            let excluded = main_ranges.iter().filter(|_| !is_main).copied();
            let candidates = subtract_ranges(queue.clone(), excluded);
            let Some(range) = select_range(&candidates, source, &main_ranges) else {
                continue;
            };
            let lead_time = 3 * round_trip_time + SUCCESSOR_MARGIN;
            let lead_bytes = MIN_LEAD_BYTES.max(rate * lead_time.as_secs_f64());
            let is_ending = |unit: &&RunningUnit| {
                unit.monitor.get_progress().records_received > 0
                    && unit.estimate_remaining_bytes(&sample) < lead_bytes
            };
            let predecessor = self.iter_last_rounds(source).find(is_ending);
            if predecessor.is_none() && self.iter_last_rounds(source).count() >= round_limit {
                continue;
            }
            let pending_bytes = predecessor.map_or(0.0, |it| it.estimate_remaining_bytes(&sample));
            let fraction = (rate * unit_seconds - pending_bytes) / estimate_bytes(range);
            let granule_count = (fraction * range.length() as f64 / granule_length as f64).round();
            if granule_count < 0.0 {
                // Its present round outlasts the others.
                continue;
            }
            // The rate of a forwarded source changes with the other traffic of its forwarder.
            let max_count = MAX_GRANULES_PER_UNIT / u64::from(source.hop_count);
            let length = granule_length * (granule_count as u64).clamp(1, max_count);
            let unit = AddressRange::new(range.start(), length.min(range.length()));
            let monitor = match predecessor {
                Some(it) => it.monitor.create_successor(it.range.start()),
                None => RoundMonitor::new(),
            };
            for other in &mut self.running {
                other.has_successor |= monitor.predecessor == Some(other.range.start());
            }
            self.start_round(unit, source, &sample, monitor);
            queue = subtract_ranges(queue, [unit]);
        }
        queue
    }

    /// Returns to the queue the units that started before the size of the difference was known.
    fn cancel_surplus_rounds(&self, source: &CatchUpSource, round_limit: usize) {
        let mut units = Vec::from_iter(self.iter_last_rounds(source));
        // Their first records are in flight, so a small surplus is not worth its loss.
        if units.len() <= 2 * round_limit {
            return;
        }
        units.sort_by_key(|unit| Reverse(unit.monitor.get_received_bytes()));
        for unit in units.into_iter().skip(round_limit) {
            let progress = unit.monitor.get_progress();
            if unit.monitor.predecessor.is_none()
                && (progress.missing_count).is_none_or(|it| 2 * progress.records_received <= it)
            {
                unit.abort_handle.abort();
            }
        }
    }

    /// Returns to the queue the stalled units of `source`, and those of which over `max_bytes` remain.
    fn preempt_late_rounds(
        &mut self,
        source: &CatchUpSource,
        sample: &DifferenceSample,
        max_bytes: Option<f64>,
    ) {
        let peer_id = source.peer.peer_id();
        for index in 0..self.running.len() {
            let unit = &self.running[index];
            if unit.source.peer_id() != peer_id
                || unit.abort_handle.is_aborted()
                || self.has_running_predecessor(unit)
            {
                continue;
            }
            let factor = 2u32.saturating_pow(self.boundaries.count_preemptions(unit.range));
            let timeout = max_bytes
                .map_or(QUEUE_STALL_TIMEOUT, |_| MIN_LATE_AGE)
                .saturating_mul(factor);
            let progress = unit.monitor.get_progress();
            let is_stalled = progress.stall_duration.max(progress.unproductive_wait / 4) > timeout;
            let is_late = unit.started_at.elapsed() > timeout
                && max_bytes.is_some_and(|it| unit.estimate_remaining_bytes(sample) > it);
            if is_stalled {
                self.sources.record_failure(peer_id);
            }
            if is_stalled || is_late {
                self.slow_sources.insert(peer_id);
                self.preempt_unit(index, 1);
            }
        }
    }
}

/// A part of `unassigned` in which `source` is complete. It starts where the fewest of
/// `source_ranges` overlap, so that the last units have many sources.
fn select_range(
    unassigned: &[AddressRange],
    source: &CatchUpSource,
    source_ranges: &[AddressRange],
) -> Option<AddressRange> {
    let complete = list_complete_ranges(&[source]);
    let ranges = (unassigned.iter())
        .flat_map(|range| complete.iter().flat_map(|other| range.intersect(*other)));
    let suffixes = ranges.flat_map(|range| {
        let parts = split_at_boundaries(range, source_ranges.iter().copied()).into_iter();
        parts.map(move |part| {
            let offset = part.start().wrapping_sub(range.start());
            AddressRange::new(part.start(), range.length() - u64::from(offset))
        })
    });
    suffixes.min_by_key(|suffix| {
        let covering = (source_ranges.iter()).filter(|it| it.contains(suffix.start()));
        (covering.count(), Reverse(suffix.length()))
    })
}
