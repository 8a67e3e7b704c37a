//! Idle sources take work from a slow or stalled one.
//!
//! Its round is canceled, the received batches are stored, and the unit is reconciled again in
//! parts. The new rounds start from the disk, so they fetch only what is still missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::{RunningUnit, Transfer, filter_candidates, has_half_of_unit};
use crate::replication::catch_up::sources::{
    CatchUpSource, SourceConnection, get_median_round_trip_time,
};
use crate::replication::catch_up::work_units::PROGRESS_CHECK_INTERVAL;
use crate::replication::monitor::RoundProgress;

/// This many sources fill a downlink even if some share an uplink, so a slow unit is split only
/// while fewer are busy.
const SATURATING_SOURCE_COUNT: usize = 8;
/// From this many active sources, their frames can queue behind each other, and the stall threshold
/// is multiplied by the factor.
const FULL_DOWNLINK_SOURCE_COUNT: usize = 5;
const FULL_DOWNLINK_STALL_FACTOR: u32 = 4;
/// Multiplies the stall threshold for a round whose frames arrive without new records.
const UNPRODUCTIVE_STALL_FACTOR: u32 = 4;
/// Each part repeats the authors' keys, so the unit of a source that is not slow is split into few.
const MAX_ORDINARY_PART_COUNT: usize = 3;
/// With four round trips, the estimated time until a new round delivers records.
const RESTART_MARGIN: Duration = Duration::from_millis(200);
/// With two round trips, how far a unit may exceed 1.25 times the longest finished unit.
const STRAGGLER_MARGIN: Duration = Duration::from_millis(50);
/// A small unit costs little to repeat, so it is stalled after this many of the other rounds' response
/// times. That is shorter than the retransmission timeouts of TCP and of a handshake.
const SMALL_UNIT_STALL_FACTOR: u32 = 2;
/// A source is slow if it stalls, or if a unit has this many times the longest duration so far left.
const SLOW_SOURCE_FACTOR: u32 = 3;
/// It is also slow once its unit has taken this many times the longest finished one, plus the margin.
/// That holds for any number of active sources, because many slow ones fill no downlink.
const OUTLIER_FACTOR: u32 = 8;
const OUTLIER_MARGIN: Duration = Duration::from_secs(5);
/// The download limiter delays reads for up to this long after a burst.
const MAX_THROTTLE_DURATION: Duration = Duration::from_secs(30);

/// Forwarded sources count half, because they share the uplinks of their forwarders.
fn count_uplinks(sources: &[CatchUpSource], peer_ids: &BTreeSet<PeerId>) -> usize {
    let sources = (sources.iter()).filter(|source| peer_ids.contains(&source.peer.peer_id()));
    sources.map(|it| 2 / it.hop_count as usize).sum::<usize>() / 2
}

impl Transfer<'_> {
    /// Whether the download limit is the bottleneck. Every source then looks slow or stalled.
    pub(super) fn check_throttling(&mut self) -> bool {
        let Some(limit) = self
            .replication
            .services
            .config
            .limits
            .download_bytes_per_second
        else {
            return false;
        };
        let bytes_received = self
            .replication
            .services
            .network
            .transport()
            .get_traffic()
            .bytes_received;
        let new_bytes = bytes_received
            .saturating_sub(std::mem::replace(&mut self.bytes_received, bytes_received));
        let now = Instant::now();
        let backlog = self.throttled_until.saturating_duration_since(now)
            + Duration::from_secs_f64(2.0 * new_bytes as f64 / limit.max(1) as f64);
        self.throttled_until = now + backlog.min(MAX_THROTTLE_DURATION);
        backlog > PROGRESS_CHECK_INTERVAL
    }

    /// Cancels the stalled and straggling rounds, and else the slowest one, if idle sources can take over.
    pub(super) fn preempt_units(&mut self, sources: &[CatchUpSource]) {
        let round_trip_time = get_median_round_trip_time(sources)
            + self.replication.services.network.get_queuing_delay();
        let restart_time = 4 * round_trip_time + RESTART_MARGIN;
        // A small unit has too few batches for a rate estimate, so it is compared with the others.
        let straggler_age = (self.finished.len() >= 3 * self.running.len())
            .then(|| self.longest_unit_duration * 5 / 4 + 2 * round_trip_time + STRAGGLER_MARGIN);
        let lagging_ids = self.list_lagging_sources();
        let response_time = (self.response_times.get(self.response_times.len() / 2))
            .map(|time| *time + self.replication.services.network.get_queuing_delay());
        let sample = self.sample_difference();
        let downlink_time = self.estimate_downlink_time();
        let busy_ids = self.list_busy_sources(restart_time);
        let stall_factor = if self.count_active_sources() >= FULL_DOWNLINK_SOURCE_COUNT {
            FULL_DOWNLINK_STALL_FACTOR
        } else {
            1
        };
        let outlier_age = (!self.finished.is_empty())
            .then(|| OUTLIER_FACTOR * self.longest_unit_duration + OUTLIER_MARGIN);
        let is_outlier =
            |unit: &RunningUnit| outlier_age.is_some_and(|age| unit.started_at.elapsed() > age);
        let mut slowest = None;
        for index in 0..self.running.len() {
            let RunningUnit { range, source, .. } = &self.running[index];
            let idle_sources = filter_candidates(sources, *range).filter(|other| {
                let peer_id = other.peer.peer_id();
                matches!(other.link, SourceConnection::Connected { .. })
                    && !busy_ids.contains(&peer_id)
                    && peer_id != source.peer_id()
            });
            let idle_sources = Vec::from_iter(idle_sources);
            let idle_count = idle_sources.len();
            let has_fast_idle_source = (idle_sources.iter())
                .any(|other| !self.is_slow(other) && has_half_of_unit(other, *range));
            let has_predecessor = self.has_running_predecessor(&self.running[index]);
            let unit = &mut self.running[index];
            if idle_count == 0 || has_predecessor || unit.abort_handle.is_aborted() {
                // The parts of one outlier occupy every idle source, which must not delay the next.
                if !is_outlier(unit) {
                    unit.has_idle_source_since = None;
                }
                continue;
            }
            // Doubling the threshold with each preemption guarantees that a unit finishes.
            let factor = 2u32.saturating_pow(self.boundaries.count_preemptions(unit.range));
            let threshold = restart_time.saturating_mul(factor);
            let progress = unit.monitor.get_progress();
            let idle_duration = unit
                .has_idle_source_since
                .get_or_insert_with(Instant::now)
                .elapsed();
            // The lower bound holds against a source that understates what remains.
            let remaining_wait = progress
                .remaining_wait
                .max(idle_duration.min(progress.total_wait) / 8);
            let age = unit.started_at.elapsed();
            let transfer_time =
                sample.estimate_transfer_time(unit.range, progress.records_received);
            let (mut stall_threshold, mut straggler_age) = (threshold, straggler_age);
            let is_small = sample.estimate_transfer_time(unit.range, 0) < RESTART_MARGIN;
            if !is_small && is_ending(&progress, restart_time) {
                straggler_age = None;
            } else if let Some(response_time) = response_time.filter(|_| is_small) {
                let response_time = response_time * unit.hop_count;
                stall_threshold = (SMALL_UNIT_STALL_FACTOR * response_time).saturating_mul(factor);
                if lagging_ids.contains(&unit.source.peer_id()) {
                    straggler_age = Some(self.longest_unit_duration + response_time);
                }
            }
            let is_straggler = straggler_age
                .is_some_and(|limit| age > limit.saturating_mul(factor))
                && progress.total_wait > age / 2;
            let is_unproductive =
                progress.unproductive_wait > UNPRODUCTIVE_STALL_FACTOR * threshold;
            if progress.stall_duration > stall_factor * stall_threshold
                || is_straggler
                || is_unproductive
            {
                self.slow_sources.insert(unit.source.peer_id());
                self.sources.record_failure(unit.source.peer_id());
                let part_count = 1 + transfer_time.div_duration_f64(round_trip_time) as usize;
                self.preempt_unit(
                    index,
                    idle_count
                        .min(part_count)
                        .min(1 + progress.remaining_count as usize),
                );
            } else if remaining_wait > downlink_time + threshold && has_fast_idle_source {
                slowest = slowest.max(Some((remaining_wait, index, idle_count)));
            }
        }
        if let Some((remaining_wait, index, idle_count)) = slowest
            && !self.is_preempting()
            && self
                .rebalanced_at
                .is_none_or(|time| time.elapsed() > 2 * restart_time)
        {
            let unit = &self.running[index];
            let is_outlier = is_outlier(unit);
            if !is_outlier && busy_ids.len() >= SATURATING_SOURCE_COUNT {
                return;
            }
            let usual_duration = self.longest_unit_duration.max(unit.started_at.elapsed());
            if is_outlier || remaining_wait > SLOW_SOURCE_FACTOR * usual_duration {
                self.slow_sources.insert(unit.source.peer_id());
                self.preempt_unit(index, SATURATING_SOURCE_COUNT);
            } else if count_uplinks(sources, &busy_ids) < FULL_DOWNLINK_SOURCE_COUNT {
                self.preempt_unit(index, idle_count.clamp(2, MAX_ORDINARY_PART_COUNT));
            }
        }
    }

    /// The sources that have sent far fewer bytes than the finished units of another one have.
    fn list_lagging_sources(&self) -> BTreeSet<PeerId> {
        let mut byte_counts = BTreeMap::<PeerId, u64>::new();
        for unit in &self.finished {
            *byte_counts.entry(unit.source.peer_id()).or_default() +=
                unit.outcome.report.bytes_received;
        }
        let max_bytes = byte_counts.values().copied().max().unwrap_or(0);
        for unit in &self.running {
            *byte_counts.entry(unit.source.peer_id()).or_default() +=
                unit.monitor.get_received_bytes();
        }
        byte_counts.retain(|_, byte_count| u64::from(SLOW_SOURCE_FACTOR) * *byte_count < max_bytes);
        byte_counts.into_keys().collect()
    }

    pub(super) fn has_running_predecessor(&self, unit: &RunningUnit) -> bool {
        (self.running.iter()).any(|it| unit.monitor.predecessor == Some(it.range.start()))
    }

    pub(super) fn preempt_unit(&mut self, index: usize, part_count: usize) {
        let unit = &self.running[index];
        tracing::debug!(range = ?unit.range, peer_id = ?unit.source.peer_id(), part_count, "preempting a work unit");
        // A successor cannot decode its batches without the rest of this round's.
        let successors =
            (self.running.iter()).filter(|it| it.monitor.predecessor == Some(unit.range.start()));
        successors
            .chain([unit])
            .for_each(|it| it.abort_handle.abort());
        self.sources.record_preemption(unit.source.peer_id());
        self.boundaries
            .split_unit(unit.range, part_count.min(SATURATING_SOURCE_COUNT) as u64);
    }

    /// The time for all announced records at the average rate so far. A unit that ends by then delays nothing.
    fn estimate_downlink_time(&self) -> Duration {
        let get_count = |unit: &RunningUnit| f64::from(unit.monitor.get_progress().remaining_count);
        let remaining_count: f64 = self.running.iter().map(get_count).sum();
        let received_count = self.sample_difference().received_count.max(1);
        // A source can announce any count, which must not keep its own unit from being preempted.
        (self.started_at.elapsed()).mul_f64((remaining_count / received_count as f64).min(1.0))
    }

    /// The sources with a round that will outlast `restart_time`. The others count as idle, so that
    /// their next rounds find their records while the present ones end.
    fn list_busy_sources(&self, restart_time: Duration) -> BTreeSet<PeerId> {
        let busy_units = (self.running.iter())
            .filter(|unit| !is_ending(&unit.monitor.get_progress(), restart_time));
        busy_units.map(|unit| unit.source.peer_id()).collect()
    }
}

/// Whether a round will end before a new one would deliver.
fn is_ending(progress: &RoundProgress, restart_time: Duration) -> bool {
    progress.records_received > progress.remaining_count.into()
        && progress.remaining_wait + progress.stall_duration < restart_time
}
