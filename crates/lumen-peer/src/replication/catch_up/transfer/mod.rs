//! The transfer of a catch-up: one round per work unit, spread over the sources.

mod assignment;
mod preemption;
mod queue;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, Aborted};
use futures::stream::FuturesUnordered;
use lumen_core::ranges::{get_incomplete_ranges, iter_complete_ranges, subtract_ranges};
use lumen_core::{AddressRange, ChunkState, IdPrefix, PeerId};
use lumen_net::{NetError, Task};
use lumen_store::StoreError;
use tokio::time::{Instant, sleep};

use super::forecast::DifferenceSample;
use super::sources::{CatchUpSource, Demand, Sources};
use super::work_units::{PROGRESS_CHECK_INTERVAL, UnitBoundaries, list_due_ranges};
use crate::membership::PeerRecord;
use crate::replication::frame::Purpose;
use crate::replication::initiator::Initiator;
use crate::replication::monitor::{RoundMonitor, STALL_TIMEOUT};
use crate::replication::statistics::estimate_remaining_records;
use crate::replication::{Replication, RoundOutcome, SyncError};

const MAX_ROUND_COUNT: u64 = 32;
/// At one uplink's rate. A shorter transfer would end before further sources deliver much.
const MIN_LARGE_TRANSFER_TIME: Duration = Duration::from_secs(5);

/// A unit whose round with a complete source succeeded.
pub(super) struct FinishedUnit {
    pub range: AddressRange,
    pub source: Arc<PeerRecord>,
    /// Own records that `source` lacked, and that the other holders therefore probably lack.
    pub surplus_ids: Vec<IdPrefix>,
    pub outcome: RoundOutcome,
}

struct RunningUnit {
    range: AddressRange,
    source: Arc<PeerRecord>,
    monitor: Arc<RoundMonitor>,
    abort_handle: AbortHandle,
    /// Since when another source has been free to take the unit.
    has_idle_source_since: Option<Instant>,
    hop_count: u32,
    has_response: bool,
    has_successor: bool,
    is_found_at_once: bool,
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
    excluded_ranges: &'a [AddressRange],
    started_at: Instant,
    boundaries: UnitBoundaries,
    running: Vec<RunningUnit>,
    rounds: FuturesUnordered<Task<(AddressRange, RoundResult)>>,
    finished: Vec<FinishedUnit>,
    /// Of the rounds that have ended.
    past_sample: DifferenceSample,
    longest_unit_duration: Duration,
    /// How long each round has waited for its first response, per hop. Sorted.
    response_times: Vec<Duration>,
    /// They get work only if no other source can take it, and never cause a preemption for speed.
    slow_sources: BTreeSet<PeerId>,
    /// For a while after this, the rates of the remaining rounds reflect the earlier load.
    rebalanced_at: Option<Instant>,
    bytes_received: u64,
    /// When the bytes received so far would have arrived at half of the download limit.
    throttled_until: Instant,
}

/// Runs rounds until every incomplete range outside `excluded_ranges` is reconciled or has no usable source.
pub(super) async fn transfer_ranges(
    replication: &Arc<Replication>,
    sources: &mut Sources,
    excluded_ranges: &[AddressRange],
) -> Result<Vec<FinishedUnit>, StoreError> {
    let mut transfer = Transfer {
        replication,
        sources,
        excluded_ranges,
        started_at: Instant::now(),
        boundaries: UnitBoundaries::default(),
        running: Vec::new(),
        rounds: FuturesUnordered::new(),
        finished: Vec::new(),
        past_sample: DifferenceSample::default(),
        longest_unit_duration: Duration::ZERO,
        response_times: Vec::new(),
        slow_sources: BTreeSet::new(),
        rebalanced_at: None,
        bytes_received: replication
            .services
            .network
            .transport()
            .get_traffic()
            .bytes_received,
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
            let transfers = list_due_ranges(self.replication, self.excluded_ranges);
            // After a heal, all holders would dial their sources at once, for what the check fetches too.
            // The check resets a range in which it finds a backlog.
            let transfers =
                subtract_ranges(transfers, self.replication.slice.list_lagging_ranges());
            let incomplete = Vec::from_iter(
                (transfers.into_iter()).flat_map(|range| range.intersect(slice.range())),
            );
            for unit in &self.running {
                if !slice.range().contains_range(unit.range) {
                    unit.abort_handle.abort();
                }
            }
            let demand = self.estimate_demand(&incomplete);
            let mut sources = self.sources.find_sources(&incomplete, demand);
            if !sources.is_empty() && !std::mem::replace(&mut has_network_time, true) {
                // With a slow clock the rounds would omit the latest timestamps, and every check would
                // find them. The dials proceed meanwhile.
                self.replication
                    .services
                    .membership
                    .wait_for_network_time()
                    .await;
                continue;
            }
            self.penalize_untested_sources(&mut sources);
            let mut forecast = self.create_forecast(&sources);
            let (unassigned, slice_length) = (
                self.list_unassigned_ranges(incomplete.clone(), &sources),
                slice.range().length(),
            );
            // Under a low download limit, there is no room for successors.
            let uses_queue =
                matches!(demand, Demand::Large) && self.get_max_round_count() == MAX_ROUND_COUNT;
            let mut queue = Vec::new();
            let is_waiting_for_dial = if uses_queue {
                queue = self.assign_queued_units(unassigned, slice_length, &sources, &incomplete);
                queue
                    .iter()
                    .any(|range| self.is_dial_awaited(&sources, *range))
            } else {
                self.assign_units(unassigned, slice_length, &sources, &mut forecast)
            };
            if self.running.is_empty() && !is_waiting_for_dial {
                return Ok(());
            }
            if !self.check_throttling() && self.get_max_round_count() > 1 {
                if !uses_queue {
                    self.rebalance_units(&sources, &mut forecast);
                }
                if queue.is_empty() {
                    self.preempt_units(&sources);
                }
            }
            self.publish_status();
            let overload_delay = self.replication.services.network.get_overload_delay();
            let ended_round = tokio::select! {
                biased;
                Some(round) = self.rounds.next() => Some(round),
                () = self.sources.wait_for_change() => None,
                () = sleep(overload_delay.unwrap_or(PROGRESS_CHECK_INTERVAL)) => None,
            };
            self.record_response_times();
            if let Some((range, result)) = ended_round {
                self.handle_result(range, result)?;
            }
        }
    }

    fn record_response_times(&mut self) {
        for unit in self.running.iter_mut().filter(|unit| !unit.has_response) {
            unit.has_response = unit.monitor.get_progress().missing_count.is_some();
            let response_time = unit.started_at.elapsed() / unit.hop_count;
            (self.response_times).extend(unit.has_response.then_some(response_time));
        }
        self.response_times.sort_unstable();
    }

    fn estimate_demand(&self, ranges: &[AddressRange]) -> Demand {
        let sample = self.sample_difference();
        let transfer_times = ranges
            .iter()
            .map(|it| sample.estimate_transfer_time(*it, 0));
        if transfer_times.sum::<Duration>() > MIN_LARGE_TRANSFER_TIME {
            Demand::Large
        } else if self.replication.services.network.load().is_ring_busy() {
            Demand::None
        } else if sample.missing_count > 0
            || !self.replication.services.store.get_index().is_empty()
        {
            Demand::Small
        } else {
            // The ranges of a new network are empty, and further handshakes would gain nothing there.
            Demand::None
        }
    }

    fn sample_difference(&self) -> DifferenceSample {
        let mut sample = self.past_sample.clone();
        for unit in &self.running {
            unit.add_to_sample(&mut sample);
        }
        sample
    }

    fn start_round(
        &mut self,
        range: AddressRange,
        source: &CatchUpSource,
        sample: &DifferenceSample,
        monitor: Arc<RoundMonitor>,
    ) {
        // Sketches would save a successor only a round trip that overlaps its predecessor.
        let expected_missing_count = Some(match monitor.predecessor {
            Some(_) => 0,
            None => sample.estimate_missing_count(range),
        });
        self.replication
            .is_catching_up
            .store(true, Ordering::Relaxed);
        let (replication, peer) = (self.replication.clone(), source.peer.clone());
        let (abort_handle, registration) = AbortHandle::new_pair();
        tracing::trace!(?range, peer_id = ?peer.peer_id(), source.hop_count, "starting a work unit");
        self.running.push(RunningUnit {
            range,
            source: peer.clone(),
            monitor: monitor.clone(),
            abort_handle,
            has_idle_source_since: None,
            hop_count: source.hop_count,
            has_response: false,
            has_successor: false,
            is_found_at_once: sample.estimate_work(range, 0).is_found_at_once,
            started_at: Instant::now(),
        });
        self.rounds
            .push(self.replication.services.executor().spawn_task(async move {
                let initiator = Initiator {
                    replication: &replication,
                    peer: &peer,
                    range,
                    purpose: Purpose::CatchUp,
                    ballot_request: None,
                    monitor: &monitor,
                    expected_missing_count,
                };
                let result = Abortable::new(initiator.run_round(None), registration).await;
                monitor.wait_for_ingest().await;
                (range, result)
            }));
    }

    fn is_preempting(&self) -> bool {
        self.running
            .iter()
            .any(|unit| unit.abort_handle.is_aborted())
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
        self.adjust_round_limit(&unit, &result);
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
                    source: unit.source,
                    surplus_ids: unit.monitor.take_surplus_ids(),
                    outcome,
                });
            }
            Ok(Err(SyncError::Store(error))) => return Err(error),
            result => {
                (self.past_sample).add_remainder(range, &unit.monitor.get_progress());
                if result.is_ok() {
                    self.sources.record_failure(unit.source.peer_id());
                }
            }
        }
        Ok(())
    }

    /// On a very slow downlink, concurrent rounds all time out before their first batch is complete.
    fn adjust_round_limit(&mut self, unit: &RunningUnit, result: &RoundResult) {
        let (duration, shift) = (
            unit.started_at.elapsed(),
            &mut self.sources.round_limit_shift,
        );
        match result {
            Ok(Ok(_)) if duration < STALL_TIMEOUT / 8 => *shift = shift.saturating_sub(1),
            Ok(Err(SyncError::Net(NetError::Timeout)))
                if duration >= STALL_TIMEOUT && unit.monitor.get_progress().batch_bytes == 0 =>
            {
                *shift = MAX_ROUND_COUNT.ilog2().min(*shift + 1)
            }
            _ => {}
        }
    }

    fn is_slow(&self, source: &CatchUpSource) -> bool {
        self.slow_sources.contains(&source.peer.peer_id())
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
            // `remaining_count` covers only what discovery has found so far.
            if let Some(missing_count) = progress.missing_count {
                received_count += progress.records_received;
                announced_count += missing_count - progress.records_received;
                known_length += unit.range.length();
            }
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
fn filter_candidates(
    sources: &[CatchUpSource],
    unit: AddressRange,
) -> impl Iterator<Item = &CatchUpSource> {
    sources.iter().filter(move |source| {
        !source.is_backing_off
            && source.peer.slice.get_state_at(unit.start()) == Some(ChunkState::Complete)
    })
}

/// A candidate with less would only divide the unit.
fn has_half_of_unit(source: &CatchUpSource, unit: AddressRange) -> bool {
    2 * clip_unit(unit, source).length() >= unit.length()
}

/// The prefix of `unit` in which its candidate `source` is complete.
fn clip_unit(unit: AddressRange, source: &CatchUpSource) -> AddressRange {
    iter_complete_ranges(source.peer.slice.chunks())
        .flat_map(|range| unit.intersect(range))
        .find(|part| part.start() == unit.start())
        .unwrap_or(unit)
}
