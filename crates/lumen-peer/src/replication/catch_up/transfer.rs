//! The first phase of catch-up: one round per work unit, all at once, spread over the sources.
//!
//! Idle sources take work from a slow or stalled one by preemption: its round is canceled, the
//! received batches are stored, and the unit is reconciled again in parts. The new rounds start
//! from the disk, so they fetch only what is still missing.
//!
//! Sources behind NAT connect later than public ones. A small difference is fetched before that
//! matters. Once the first responses show a large one, the surplus units of the early sources move.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, Aborted};
use futures::stream::FuturesUnordered;
use lumen_core::{AddressRange, ChunkState, IdPrefix, PeerId};
use lumen_net::Task;
use lumen_store::StoreError;
use tokio::time::{Instant, sleep};

use super::PROGRESS_CHECK_INTERVAL;
use super::forecast::{DifferenceSample, Forecast};
use super::sources::{Link, Source, Sources, get_median_round_trip_time};
use super::work_units::UnitBoundaries;
use crate::membership::PeerRecord;
use crate::replication::Replication;
use crate::replication::frame::Purpose;
use crate::replication::initiator::Initiator;
use crate::replication::monitor::RoundMonitor;
use crate::replication::responder::MAX_SERVED_ROUNDS_PER_PEER;
use crate::replication::statistics::estimate_remaining_records;
use crate::replication::{RoundOutcome, SyncError};
use crate::slice::SliceVersion;
use lumen_core::ranges::{get_incomplete_ranges, iter_complete_ranges, subtract_ranges};

const MAX_ROUND_COUNT: u64 = 32;
/// A download limit is shared by no more rounds than can each get this much.
const MIN_BYTES_PER_SECOND_PER_ROUND: u64 = 100_000;
/// Leaves room at the source for this peer's other rounds.
const MAX_ROUNDS_PER_SOURCE: usize = MAX_SERVED_ROUNDS_PER_PEER - 4;
/// This many sources fill a downlink even if some share an uplink, so a slow unit is split only
/// while fewer are busy.
const SATURATING_SOURCE_COUNT: usize = 8;
/// A running unit moves if that saves half of its transfer time plus this, and a third of its age
/// for the records that are in flight.
const MOVE_MARGIN: Duration = Duration::from_millis(30);
/// After this, units move only to sources that have had none. Too much is then in flight.
const START_PERIOD: Duration = Duration::from_secs(1);
/// From this many active sources, their frames can queue behind each other, and the stall threshold
/// is multiplied by the factor.
const FULL_DOWNLINK_SOURCE_COUNT: usize = 5;
const FULL_DOWNLINK_STALL_FACTOR: u32 = 4;
/// Multiplies the stall threshold for a round whose frames arrive without new records.
const UNPRODUCTIVE_STALL_FACTOR: u32 = 4;
/// With four round trips, the estimated time until a new round delivers records.
const RESTART_MARGIN: Duration = Duration::from_millis(200);

/// With two round trips, how far a unit may exceed 1.25 times the longest finished unit.
const STRAGGLER_MARGIN: Duration = Duration::from_millis(50);
/// A source is slow if it stalls, or if a unit has this many times the longest duration so far left.
const SLOW_SOURCE_FACTOR: u32 = 3;
/// It is also slow once its unit has taken this many times the longest finished one, plus the margin.
/// That holds for any number of active sources, because many slow ones fill no downlink.
const OUTLIER_FACTOR: u32 = 8;
const OUTLIER_MARGIN: Duration = Duration::from_secs(5);
/// The download limiter delays reads for up to this long after a burst.
const MAX_THROTTLE_DURATION: Duration = Duration::from_secs(30);

/// A unit whose round with a complete source succeeded.
pub(super) struct FinishedUnit {
    pub range: AddressRange,
    /// The slice version from before the round.
    pub version: SliceVersion,
    pub source: Arc<PeerRecord>,
    /// Own records that `source` lacked, and that the other holders therefore probably lack.
    pub uploaded_ids: Vec<IdPrefix>,
    pub outcome: RoundOutcome,
}

struct RunningUnit {
    range: AddressRange,
    version: SliceVersion,
    source: Arc<PeerRecord>,
    monitor: Arc<RoundMonitor>,
    abort_handle: AbortHandle,
    /// Since when another source has been free to take the unit.
    has_idle_source_since: Option<Instant>,
    started_at: Instant,
}

impl RunningUnit {
    fn add_to_sample(&self, sample: &mut DifferenceSample) {
        let progress = self.monitor.get_progress();
        sample.add_round(
            self.source.peer_id(),
            self.range,
            self.started_at,
            &progress,
        );
    }
}

type RoundResult = Result<Result<RoundOutcome, SyncError>, Aborted>;

struct Transfer<'a> {
    replication: &'a Arc<Replication>,
    sources: &'a mut Sources,
    started_at: Instant,
    boundaries: UnitBoundaries,
    running: Vec<RunningUnit>,
    rounds: FuturesUnordered<Task<(AddressRange, RoundResult)>>,
    finished: Vec<FinishedUnit>,
    /// Of the rounds that have ended.
    past_sample: DifferenceSample,
    longest_unit_duration: Duration,
    /// They get work only if no other source can take it, and never cause a preemption for speed.
    slow_sources: BTreeSet<PeerId>,
    /// For a while after this, the rates of the remaining rounds reflect the earlier load.
    rebalanced_at: Option<Instant>,
    bytes_received: u64,
    /// When the bytes received so far would have arrived at half of the download limit.
    throttled_until: Instant,
}

/// Runs rounds until every incomplete range is reconciled or has no usable source.
pub(super) async fn transfer_ranges(
    replication: &Arc<Replication>,
    sources: &mut Sources,
) -> Result<Vec<FinishedUnit>, StoreError> {
    let mut transfer = Transfer {
        replication,
        sources,
        started_at: Instant::now(),
        boundaries: UnitBoundaries::default(),
        running: Vec::new(),
        rounds: FuturesUnordered::new(),
        finished: Vec::new(),
        past_sample: DifferenceSample::default(),
        longest_unit_duration: Duration::ZERO,
        slow_sources: BTreeSet::new(),
        rebalanced_at: None,
        bytes_received: replication.network.transport().get_traffic().bytes_received,
        throttled_until: Instant::now(),
    };
    let result = transfer.run_rounds().await;
    transfer.running.clear();
    transfer.publish_status();
    result.map(|()| transfer.finished)
}

impl Transfer<'_> {
    async fn run_rounds(&mut self) -> Result<(), StoreError> {
        let mut has_network_time = false;
        loop {
            let slice = self.replication.slice.get_slice();
            // The slice can change between the two reads, and its length sets the size of a unit.
            let transfers = self.replication.slice.get_duties().transfers;
            let incomplete = Vec::from_iter(
                (transfers.into_iter()).flat_map(|range| range.intersect(slice.range())),
            );
            for unit in &self.running {
                if !slice.range().contains_range(unit.range) {
                    unit.abort_handle.abort();
                }
            }
            // The ranges of a new network are empty, and further handshakes would gain nothing there.
            let expects_records = self.sample_difference().missing_count > 0
                || !self.replication.store.get_index().is_empty();
            let mut sources = self.sources.find_sources(&incomplete, expects_records);
            if !sources.is_empty() && !std::mem::replace(&mut has_network_time, true) {
                // With a slow clock the rounds would omit the latest timestamps, and every check would
                // find them. The dials proceed meanwhile.
                self.replication.membership.wait_for_network_time().await;
                continue;
            }
            self.penalize_untested_sources(&mut sources);
            let mut forecast = self.create_forecast(&sources);
            let is_waiting_for_dial =
                self.assign_units(incomplete, slice.range().length(), &sources, &mut forecast);
            if self.running.is_empty() && !is_waiting_for_dial {
                return Ok(());
            }
            if !self.check_throttling() {
                self.rebalance_units(&sources, &mut forecast);
                self.preempt_units(&sources);
            }
            self.publish_status();
            tokio::select! {
                biased;
                Some((range, result)) = self.rounds.next() => self.handle_result(range, result)?,
                () = self.sources.wait_for_change() => {}
                () = sleep(PROGRESS_CHECK_INTERVAL) => {}
            }
        }
    }

    /// Once a source has lost a round, others may be as bad. Trying them in turn would cost a
    /// timeout each, so those that have finished a unit are preferred.
    fn penalize_untested_sources(&self, sources: &mut [Source]) {
        if sources.iter().any(|source| source.penalty > 0) {
            for source in sources {
                let is_source =
                    |unit: &FinishedUnit| unit.source.peer_id() == source.peer.peer_id();
                source.penalty += u32::from(!self.finished.iter().any(is_source));
            }
        }
    }

    fn sample_difference(&self) -> DifferenceSample {
        let mut sample = self.past_sample.clone();
        for unit in &self.running {
            unit.add_to_sample(&mut sample);
        }
        sample
    }

    fn create_forecast(&self, sources: &[Source]) -> Forecast {
        let sample = self.sample_difference();
        let mut forecast = Forecast::new(sources, &sample, self.sources.get_hedge_delay());
        for unit in (self.running.iter()).filter(|unit| !unit.abort_handle.is_aborted()) {
            let received_count = unit.monitor.get_progress().records_received;
            let transfer_time = sample.estimate_transfer_time(unit.range, received_count);
            forecast.add_round(
                unit.source.peer_id(),
                unit.started_at.elapsed(),
                transfer_time,
            );
        }
        forecast
    }

    /// The source that would deliver the start of `unit` first, and when.
    fn select_source<'a>(
        &self,
        sources: &'a [Source],
        forecast: &Forecast,
        unit: AddressRange,
        transfer_time: Duration,
    ) -> Option<(&'a Source, Duration)> {
        let estimate_end_time = |source: &'a Source| {
            Some((
                source,
                forecast.estimate_end_time(source.peer.peer_id(), transfer_time)?,
            ))
        };
        filter_candidates(sources, unit)
            .filter(|source| self.count_rounds(source) < MAX_ROUNDS_PER_SOURCE)
            .filter_map(estimate_end_time)
            .min_by_key(|(source, end_time)| {
                let is_clipped = clip_unit(unit, source) != unit;
                (
                    self.is_slow(source),
                    !has_half_of_unit(source, unit),
                    *end_time,
                    is_clipped,
                )
            })
    }

    /// Gives each unassigned unit to the source that would deliver it first. Returns whether one waits for a dial.
    fn assign_units(
        &mut self,
        incomplete: Vec<AddressRange>,
        slice_length: u64,
        sources: &[Source],
        forecast: &mut Forecast,
    ) -> bool {
        let assigned = self
            .running
            .iter()
            .map(|unit| unit.range)
            .chain(self.finished.iter().map(|unit| unit.range));
        let mut unassigned = subtract_ranges(incomplete, assigned);
        let available = sources
            .iter()
            .filter(|source| !source.is_backing_off)
            .flat_map(|source| iter_complete_ranges(source.peer.slice.chunks()));
        let unavailable = subtract_ranges(unassigned.clone(), available);
        unassigned = subtract_ranges(unassigned, unavailable);
        let sample = self.sample_difference();
        let mut is_waiting_for_dial = false;
        let download_limit = self
            .replication
            .config
            .limits
            .download_bytes_per_second
            .unwrap_or(u64::MAX);
        let max_running_count =
            (download_limit / MIN_BYTES_PER_SECOND_PER_ROUND).clamp(2, MAX_ROUND_COUNT);
        while (self.running.len() as u64) < max_running_count
            && let Some(range) = unassigned.pop()
        {
            let mut unit = self.boundaries.get_first_unit(range, slice_length);
            let transfer_time = sample.estimate_transfer_time(unit, 0);
            if let Some((source, _)) = self.select_source(sources, forecast, unit, transfer_time) {
                unit = clip_unit(unit, source);
                forecast.add_round(source.peer.peer_id(), Duration::ZERO, transfer_time);
                match source.link {
                    Link::Connected { .. } => self.start_round(unit, source),
                    Link::Dialing { .. } => is_waiting_for_dial = true,
                }
            }
            unassigned.extend(range.subtract(unit));
        }
        is_waiting_for_dial
    }

    fn start_round(&mut self, range: AddressRange, source: &Source) {
        self.replication
            .is_catching_up
            .store(true, Ordering::Relaxed);
        let (replication, peer, monitor) = (
            self.replication.clone(),
            source.peer.clone(),
            RoundMonitor::new(),
        );
        let (abort_handle, registration) = AbortHandle::new_pair();
        tracing::trace!(?range, peer_id = ?peer.peer_id(), source.hop_count, "starting a work unit");
        self.running.push(RunningUnit {
            range,
            version: replication.slice.get_version(),
            source: peer.clone(),
            monitor: monitor.clone(),
            abort_handle,
            has_idle_source_since: None,
            started_at: Instant::now(),
        });
        self.rounds
            .push(self.replication.executor().spawn_task(async move {
                let initiator = Initiator {
                    replication: &replication,
                    peer: &peer,
                    range,
                    purpose: Purpose::CatchUp,
                    monitor: &monitor,
                };
                let result = Abortable::new(initiator.run_round(None), registration).await;
                monitor.wait_for_ingest().await;
                (range, result)
            }));
    }

    /// Whether the download limit is the bottleneck. Every source then looks slow or stalled.
    fn check_throttling(&mut self) -> bool {
        let Some(limit) = self.replication.config.limits.download_bytes_per_second else {
            return false;
        };
        let bytes_received = self
            .replication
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

    /// Cancels the rounds that another source would finish clearly sooner, the latest first.
    fn rebalance_units(&mut self, sources: &[Source], forecast: &mut Forecast) {
        // Later, the measured rates are the better guide.
        if !self.finished.is_empty() || self.boundaries.has_preemptions() || self.is_preempting() {
            return;
        }
        let sample = self.sample_difference();
        for unit in self.running.iter().rev() {
            let (source_id, progress) = (unit.source.peer_id(), unit.monitor.get_progress());
            let transfer_time =
                sample.estimate_transfer_time(unit.range, progress.records_received);
            // Awaiting the response limits the moves of a unit to one per round trip.
            if (progress.missing_count).is_some_and(|count| 2 * progress.records_received <= count)
                && let Some((target, end_time)) =
                    self.select_source(sources, forecast, unit.range, transfer_time)
                && end_time + transfer_time / 2 + MOVE_MARGIN + unit.started_at.elapsed() / 3
                    < forecast.get_idle_time(source_id)
                && !self.is_slow(target)
                && (self.started_at.elapsed() < START_PERIOD
                    || !sample.has_source(target.peer.peer_id()))
                && clip_unit(unit.range, target) == unit.range
            {
                let target_id = target.peer.peer_id();
                tracing::debug!(range = ?unit.range, ?source_id, ?target_id, "moving a work unit");
                unit.abort_handle.abort();
                forecast.remove_round(source_id, transfer_time);
                forecast.add_round(target_id, Duration::ZERO, transfer_time);
            }
        }
        if self.is_preempting() {
            self.rebalanced_at = Some(Instant::now());
        }
    }

    fn is_preempting(&self) -> bool {
        self.running
            .iter()
            .any(|unit| unit.abort_handle.is_aborted())
    }

    /// Cancels the stalled and straggling rounds, and else the slowest one, if idle sources can take over.
    fn preempt_units(&mut self, sources: &[Source]) {
        let round_trip_time =
            get_median_round_trip_time(sources) + self.replication.network.get_queuing_delay();
        let restart_time = 4 * round_trip_time + RESTART_MARGIN;
        // A small unit has too few batches for a rate estimate, so it is compared with the others.
        let straggler_age = (self.finished.len() >= 3 * self.running.len())
            .then(|| self.longest_unit_duration * 5 / 4 + 2 * round_trip_time + STRAGGLER_MARGIN);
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
                matches!(other.link, Link::Connected { .. })
                    && !busy_ids.contains(&peer_id)
                    && peer_id != source.peer_id()
            });
            let idle_sources = Vec::from_iter(idle_sources);
            let idle_count = idle_sources.len();
            let has_fast_idle_source = (idle_sources.iter())
                .any(|other| !self.is_slow(other) && has_half_of_unit(other, *range));
            let unit = &mut self.running[index];
            if idle_count == 0 || unit.abort_handle.is_aborted() {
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
            let is_straggler = straggler_age
                .is_some_and(|limit| age > limit.saturating_mul(factor))
                && progress.total_wait > age / 2;
            let is_unproductive =
                progress.unproductive_wait > UNPRODUCTIVE_STALL_FACTOR * threshold;
            if progress.stall_duration > stall_factor * threshold || is_straggler || is_unproductive
            {
                self.slow_sources.insert(unit.source.peer_id());
                self.sources.record_failure(unit.source.peer_id());
                self.preempt_unit(index, idle_count.min(1 + progress.remaining_count as usize));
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
            } else {
                self.preempt_unit(index, idle_count.max(2));
            }
        }
    }

    fn preempt_unit(&mut self, index: usize, part_count: usize) {
        let unit = &self.running[index];
        tracing::debug!(range = ?unit.range, peer_id = ?unit.source.peer_id(), part_count, "preempting a work unit");
        unit.abort_handle.abort();
        self.sources.record_preemption(unit.source.peer_id());
        self.boundaries
            .split_unit(unit.range, part_count.min(SATURATING_SOURCE_COUNT) as u64);
    }

    fn handle_result(
        &mut self,
        range: AddressRange,
        result: RoundResult,
    ) -> Result<(), StoreError> {
        let Some(unit) = self
            .running
            .extract_if(.., |unit| unit.range == range)
            .next()
        else {
            return Ok(());
        };
        unit.add_to_sample(&mut self.past_sample);
        match result {
            Ok(Ok(outcome))
                if subtract_ranges(vec![range], iter_complete_ranges(&outcome.remote_chunks))
                    .is_empty() =>
            {
                self.longest_unit_duration =
                    self.longest_unit_duration.max(unit.started_at.elapsed());
                tracing::trace!(?range, report = ?outcome.report, "finished a work unit");
                self.finished.push(FinishedUnit {
                    range,
                    version: unit.version,
                    source: unit.source,
                    uploaded_ids: unit.monitor.take_uploaded_ids(),
                    outcome,
                });
            }
            Ok(Err(SyncError::Store(error))) => return Err(error),
            Ok(_) => self.sources.record_failure(unit.source.peer_id()),
            Err(Aborted) => {}
        }
        Ok(())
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
        let is_ending = |unit: &&RunningUnit| {
            let progress = unit.monitor.get_progress();
            progress.records_received > progress.remaining_count.into()
                && progress.remaining_wait + progress.stall_duration < restart_time
        };
        let busy_units = self.running.iter().filter(|unit| !is_ending(unit));
        busy_units.map(|unit| unit.source.peer_id()).collect()
    }

    fn is_slow(&self, source: &Source) -> bool {
        self.slow_sources.contains(&source.peer.peer_id())
    }

    fn count_rounds(&self, source: &Source) -> usize {
        self.running
            .iter()
            .filter(|unit| unit.source.peer_id() == source.peer.peer_id())
            .count()
    }

    fn count_active_sources(&self) -> usize {
        self.running
            .iter()
            .map(|unit| unit.source.peer_id())
            .collect::<BTreeSet<_>>()
            .len()
    }

    fn publish_status(&self) {
        let (mut received_count, mut announced_count, mut known_length) = (0, 0, 0);
        for unit in &self.finished {
            received_count += unit.outcome.report.records_received;
            known_length += unit.range.length();
        }
        for unit in &self.running {
            let progress = unit.monitor.get_progress();
            received_count += progress.records_received;
            announced_count += u64::from(progress.remaining_count);
            known_length += unit.range.length() * progress.records_received.min(1);
        }
        let incomplete = get_incomplete_ranges(&self.replication.slice.get_slice());
        let total_length = incomplete.iter().map(|range| range.length()).sum();
        let remaining_record_count = match self.running.is_empty() {
            true => 0,
            false => estimate_remaining_records(
                received_count,
                announced_count,
                known_length,
                total_length,
            ),
        };
        let mut status = self.replication.status.lock();
        status.active_source_count = self.count_active_sources() as u64;
        status.remaining_record_count = remaining_record_count;
    }
}

/// The sources that may be asked for the start of `unit` now.
fn filter_candidates(sources: &[Source], unit: AddressRange) -> impl Iterator<Item = &Source> {
    sources.iter().filter(move |source| {
        !source.is_backing_off
            && source.peer.slice.get_state_at(unit.start()) == Some(ChunkState::Complete)
    })
}

/// A candidate with less would only divide the unit.
fn has_half_of_unit(source: &Source, unit: AddressRange) -> bool {
    2 * clip_unit(unit, source).length() >= unit.length()
}

/// The prefix of `unit` in which its candidate `source` is complete.
fn clip_unit(unit: AddressRange, source: &Source) -> AddressRange {
    iter_complete_ranges(source.peer.slice.chunks())
        .flat_map(|range| unit.intersect(range))
        .find(|part| part.start() == unit.start())
        .unwrap_or(unit)
}
