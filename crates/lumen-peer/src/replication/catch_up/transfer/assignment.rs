//! Gives each work unit to the source that would deliver it first.
//!
//! Sources behind NAT connect later than public ones. A small difference is fetched before that
//! matters. Once the first responses show a large one, the surplus units of the early sources move.

use std::time::Duration;

use lumen_core::AddressRange;
use lumen_core::ranges::{iter_complete_ranges, subtract_ranges};
use tokio::time::Instant;

use super::{
    FinishedUnit, MAX_ROUND_COUNT, Transfer, clip_unit, filter_candidates, has_half_of_unit,
};
use crate::replication::catch_up::forecast::{Forecast, Work};
use crate::replication::catch_up::sources::{CatchUpSource, SourceConnection};
use crate::replication::monitor::RoundMonitor;
use crate::replication::running_rounds::MAX_SERVED_ROUNDS_PER_PEER;

/// A download limit is shared by no more rounds than can each get this much.
const MIN_BYTES_PER_SECOND_PER_ROUND: u64 = 100_000;
/// Leaves room at the source for this peer's other rounds.
const MAX_ROUNDS_PER_SOURCE: usize = MAX_SERVED_ROUNDS_PER_PEER - 4;
/// A running unit moves if that saves half of its transfer time plus this, and a third of its age
/// for the records that are in flight.
const MOVE_MARGIN: Duration = Duration::from_millis(30);
/// After this, units move only to sources that have had none. Too much is then in flight.
const START_PERIOD: Duration = Duration::from_secs(1);
/// A unit without any other source awaits a dial for this many hedge delays. The check then fetches
/// its records, which costs an offer from each voter.
const MAX_DIAL_WAIT_FACTOR: u32 = 10;

impl Transfer<'_> {
    /// Once a source has lost a round, others may be as bad. Trying them in turn would cost a
    /// timeout each, so those that have finished a unit are preferred.
    pub(super) fn penalize_untested_sources(&self, sources: &mut [CatchUpSource]) {
        if sources.iter().any(|source| source.penalty > 0) {
            for source in sources {
                let is_source =
                    |unit: &FinishedUnit| unit.source.peer_id() == source.peer.peer_id();
                source.penalty += u32::from(!self.finished.iter().any(is_source));
            }
        }
    }

    pub(super) fn create_forecast(&self, sources: &[CatchUpSource]) -> Forecast {
        let sample = self.sample_difference();
        let mut forecast = Forecast::new(sources, &sample, self.sources.get_hedge_delay());
        for unit in (self.running.iter()).filter(|unit| !unit.abort_handle.is_aborted()) {
            let received_count = unit.monitor.get_progress().records_received;
            let work = Work {
                is_found_at_once: unit.is_found_at_once,
                ..sample.estimate_work(unit.range, received_count)
            };
            forecast.add_round(unit.source.peer_id(), unit.started_at.elapsed(), work);
        }
        forecast
    }

    /// The parts of `incomplete` that have a source but no round.
    pub(super) fn list_unassigned_ranges(
        &self,
        incomplete: Vec<AddressRange>,
        sources: &[CatchUpSource],
    ) -> Vec<AddressRange> {
        let assigned = self
            .running
            .iter()
            .map(|unit| unit.range)
            .chain(self.finished.iter().map(|unit| unit.range));
        let unassigned = subtract_ranges(incomplete, assigned);
        let available = sources
            .iter()
            .filter(|source| !source.is_backing_off)
            .flat_map(|source| iter_complete_ranges(source.peer.slice.chunks()));
        let unavailable = subtract_ranges(unassigned.clone(), available);
        subtract_ranges(unassigned, unavailable)
    }

    pub(super) fn get_max_round_count(&self) -> u64 {
        let limit = self
            .replication
            .services
            .config
            .limits
            .download_bytes_per_second;
        let count = limit.unwrap_or(u64::MAX) / MIN_BYTES_PER_SECOND_PER_ROUND;
        count
            .max(2)
            .min(MAX_ROUND_COUNT >> self.sources.round_limit_shift)
    }

    pub(super) fn is_dial_awaited(&self, sources: &[CatchUpSource], unit: AddressRange) -> bool {
        let max_age = MAX_DIAL_WAIT_FACTOR * self.sources.get_hedge_delay();
        filter_candidates(sources, unit).any(|source| {
            matches!(source.link, SourceConnection::Dialing { started_at } if started_at.elapsed() < max_age)
        })
    }

    /// Gives each unassigned unit to the source that would deliver it first. Returns whether one waits for a dial.
    pub(super) fn assign_units(
        &mut self,
        mut unassigned: Vec<AddressRange>,
        slice_length: u64,
        sources: &[CatchUpSource],
        forecast: &mut Forecast,
    ) -> bool {
        let sample = self.sample_difference();
        let mut is_waiting_for_dial = false;
        while (self.running.len() as u64) < self.get_max_round_count()
            && let Some(range) = unassigned.pop()
        {
            let mut unit = self.boundaries.get_first_unit(range, slice_length);
            let work = sample.estimate_work(unit, 0);
            if let Some((source, _)) = self.select_source(sources, forecast, unit, work) {
                unit = clip_unit(unit, source);
                forecast.add_round(source.peer.peer_id(), Duration::ZERO, work);
                match source.link {
                    SourceConnection::Connected { .. } => {
                        self.start_round(unit, source, &sample, RoundMonitor::new())
                    }
                    SourceConnection::Dialing { .. } => is_waiting_for_dial = true,
                }
            } else {
                is_waiting_for_dial |= self.is_dial_awaited(sources, unit);
            }
            unassigned.extend(range.subtract(unit));
        }
        is_waiting_for_dial
    }

    /// Cancels the rounds that another source would finish clearly sooner, the latest first.
    pub(super) fn rebalance_units(&mut self, sources: &[CatchUpSource], forecast: &mut Forecast) {
        // Later, the measured rates are the better guide.
        if !self.finished.is_empty() || self.boundaries.has_preemptions() || self.is_preempting() {
            return;
        }
        let sample = self.sample_difference();
        for unit in self.running.iter().rev() {
            let (source_id, progress) = (unit.source.peer_id(), unit.monitor.get_progress());
            let work = sample.estimate_work(unit.range, progress.records_received);
            let transfer_time = work.transfer_time;
            // Awaiting the response limits the moves of a unit to one per round trip.
            if (progress.missing_count).is_some_and(|count| 2 * progress.records_received <= count)
                && let Some((target, end_time)) =
                    self.select_source(sources, forecast, unit.range, work)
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
                forecast.add_round(target_id, Duration::ZERO, work);
            }
        }
        if self.is_preempting() {
            self.rebalanced_at = Some(Instant::now());
        }
    }

    /// The source that would deliver the start of `unit` first, and when.
    fn select_source<'a>(
        &self,
        sources: &'a [CatchUpSource],
        forecast: &Forecast,
        unit: AddressRange,
        work: Work,
    ) -> Option<(&'a CatchUpSource, Duration)> {
        let estimate_end_time = |source: &'a CatchUpSource| {
            Some((
                source,
                forecast.estimate_end_time(source.peer.peer_id(), work)?,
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

    fn count_rounds(&self, source: &CatchUpSource) -> usize {
        self.running
            .iter()
            .filter(|unit| unit.source.peer_id() == source.peer.peer_id())
            .count()
    }
}
