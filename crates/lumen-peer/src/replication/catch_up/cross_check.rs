//! The second phase of catch-up: one round with every holder.
//!
//! A saved write is on at least 3 holders, but its push to the transfer's source can be late or
//! lost. Rounds with all holders but 2 are certain to find it. They usually agree in one round trip;
//! otherwise IDs are offered first, so that each record is fetched from only one holder. Holders
//! below `Complete` count too: they may have acknowledged the write as `Partial`, or before a restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryFutureExt, stream};
use lumen_core::{AddressRange, ChunkState, PeerId};
use lumen_net::NetError;
use lumen_store::StoreError;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::check_counts::{CheckCounts, REDUNDANT_HOLDER_COUNT, Verdict};
use super::sources::{MAX_SOURCE_COUNT, Sources, connect_peer, get_median_round_trip_time};
use super::transfer::FinishedUnit;
use crate::holder_selection::get_saturation_margin;
use crate::membership::PeerRecord;
use crate::replication::Replication;
use crate::replication::frame::Purpose;
use crate::replication::initiator::Initiator;
use crate::replication::monitor::RoundMonitor;
use crate::replication::{Refusal, SyncError};
use crate::writes::list_absent_records;
use lumen_core::ranges::{merge_ranges, subtract_ranges};

/// With two round trips, how long a stalled holder is awaited if it is redundant.
const REDUNDANT_HOLDER_MARGIN: Duration = Duration::from_millis(50);
/// With eight round trips, the age at which a dial counts as failed. It may stem from the transfer.
const DIAL_MARGIN: Duration = Duration::from_millis(300);
/// With eight of its own round trips, how long a connected holder is awaited if it is not redundant.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces [`STALL_TIMEOUT`] in the retries after a stall.
const RETRY_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the extension that a holder gains by delaying its acknowledgements.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(3);
/// How long a redundant holder that keeps sending frames is awaited.
const REDUNDANT_HOLDER_TIMEOUT: Duration = Duration::from_secs(10);
/// While all rounds together store this many new records per check, one round may send only offers.
const MIN_NEW_RECORD_COUNT: u64 = 100;
const PRODUCTIVITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a holder that refuses rounds as busy is retried if it is not redundant.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
/// With two round trips, how long a probe is awaited before the holder is also dialed.
const PROBE_MARGIN: Duration = Duration::from_millis(50);
const SOURCE_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_POLLED_ID_COUNT: usize = 128;
/// After this many listings with new holders, the pass is repeated for the current slice.
const MAX_LISTING_COUNT: usize = 8;
const MAX_ATTEMPT_COUNT: u32 = 5;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Fetches the records in `units` that any reachable holder stored before `started_at`. Returns
/// whether the last listing of the neighborhood had no unchecked holder.
pub(super) async fn cross_check_ranges(
    replication: &Arc<Replication>,
    sources: &mut Sources,
    units: &[FinishedUnit],
    started_at: Instant,
) -> Result<bool, StoreError> {
    let ranges = &merge_ranges(units.iter().map(|unit| unit.range));
    // Records beyond the own admission limit are left out of every round.
    replication.membership.wait_for_network_time().await;
    let known_sources = sources.find_sources(ranges);
    let cross_check = CrossCheck {
        replication,
        units,
        started_at,
        round_trip_time: get_median_round_trip_time(&known_sources),
        counts: watch::Sender::default(),
    };
    let mut checked_ranges = BTreeMap::new();
    // Holders can appear meanwhile, as in a ring merge.
    for _ in 0..MAX_LISTING_COUNT {
        let checks = list_new_checks(replication, ranges, &mut checked_ranges);
        if checks.is_empty() {
            tracing::debug!(counts = ?*cross_check.counts.borrow(), "cross-check finished");
            return Ok(true);
        }
        cross_check.check_holders(&checks, sources).await?;
    }
    tracing::debug!("every listing of the cross-check had new holders");
    Ok(false)
}

/// Lists the neighbors that advertise a part of `ranges` outside their entry in `checked_ranges`,
/// once per range to check, and updates those entries.
fn list_new_checks(
    replication: &Replication,
    ranges: &[AddressRange],
    checked_ranges: &mut BTreeMap<PeerId, AddressRange>,
) -> Vec<(Arc<PeerRecord>, AddressRange)> {
    let mut checks = Vec::new();
    for holder in &replication.membership.get_neighborhood().neighbors {
        let slice_range = holder.slice.range();
        let checked_range = checked_ranges.get(&holder.peer_id()).copied();
        let unchecked = subtract_ranges(ranges.to_vec(), checked_range);
        if unchecked.iter().any(|range| range.overlaps(slice_range)) {
            // The second check covers all the rest, so that no holder can cause further listings.
            let scope = checked_range.map_or(slice_range, |_| AddressRange::FULL);
            checked_ranges.insert(holder.peer_id(), scope);
            let parts = merge_ranges(unchecked.iter().flat_map(|range| range.intersect(scope)));
            checks.extend(parts.into_iter().map(|range| (holder.clone(), range)));
        }
    }
    checks
}

/// How a round ended without an error.
enum RoundEnd {
    Finished,
    /// Nothing arrived for this long, so either the holder or only the connection has failed.
    Stalled(Duration),
}

struct CrossCheck<'a> {
    replication: &'a Arc<Replication>,
    units: &'a [FinishedUnit],
    started_at: Instant,
    round_trip_time: Duration,
    counts: watch::Sender<CheckCounts>,
}

impl CrossCheck<'_> {
    async fn check_holders(
        &self,
        holders: &[(Arc<PeerRecord>, AddressRange)],
        sources: &Sources,
    ) -> Result<(), StoreError> {
        let (mut checks, mut scopes) = (Vec::new(), Vec::new());
        for (holder, range) in holders {
            let dial_started_at = sources.get_dial_start(&holder.peer_id());
            let scope = (holder.machine_id.clone(), *range);
            scopes.push(scope.clone());
            let check = self.check_holder(holder, *range, dial_started_at);
            checks.push(check.map_ok(move |verdict| (scope, verdict)));
        }
        (self.counts).send_modify(|counts| counts.start_checks(scopes));
        let mut verdicts = stream::iter(checks).buffer_unordered(MAX_SOURCE_COUNT);
        let collect_verdicts = async {
            while let Some((scope, verdict)) = verdicts.next().await.transpose()? {
                (self.counts).send_modify(|counts| counts.finish_check(scope, verdict));
            }
            Ok(())
        };
        let handle_overdue_checks = async {
            sleep(self.get_dial_timeout()).await;
            self.counts.send_modify(CheckCounts::mark_overdue);
            join_all(self.units.iter().map(|unit| self.poll_source(unit))).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = collect_verdicts => result,
            result = handle_overdue_checks => result,
        }
    }

    /// Forgets the found records that reach the source of `unit`. Their pushes were in flight and
    /// not lost, and a catch-up that began now would not find them.
    async fn poll_source(&self, unit: &FinishedUnit) {
        loop {
            let mut ids = Vec::from_iter(self.counts.borrow().found_ids.iter().copied());
            ids.retain(|id| unit.range.contains(id.address()));
            if (1..=MAX_POLLED_ID_COUNT).contains(&ids.len())
                && !self.replication.network.is_saturated()
                && let Ok(absent_ids) =
                    list_absent_records(self.replication, &unit.source, &ids).await
            {
                ids.retain(|id| !absent_ids.contains(id));
                (self.counts).send_modify(|counts| counts.found_ids.retain(|id| !ids.contains(id)));
            }
            sleep(SOURCE_POLL_INTERVAL).await;
        }
    }

    fn get_dial_timeout(&self) -> Duration {
        8 * self.round_trip_time + DIAL_MARGIN
    }

    /// `dial_started_at` is when an unanswered dial to `holder` began. A holder without a connection
    /// is dialed only if a probe shows a difference or is late.
    async fn check_holder(
        &self,
        holder: &PeerRecord,
        range: AddressRange,
        dial_started_at: Option<Instant>,
    ) -> Result<Verdict, StoreError> {
        let network = &self.replication.network;
        // A probe without these records avoids discovering them again with every holder.
        let other_units =
            (self.units.iter()).filter(|unit| unit.source.peer_id() != holder.peer_id());
        let uploaded_ids = other_units.flat_map(|unit| unit.uploaded_ids.iter().copied());
        let omitted_ids = Vec::from_iter(uploaded_ids.filter(|id| range.contains(id.address())));
        if omitted_ids.is_empty()
            && (network.is_connected(&holder.peer_id())
                || !network.has_datagram_path(&holder.address))
        {
            return self
                .reconcile_with_holder(holder, range, dial_started_at)
                .await;
        }
        let probe_failure = Notify::new();
        let probe = async {
            let monitor = RoundMonitor::new();
            let result = self
                .create_initiator(holder, range, &monitor)
                .probe_agreement(omitted_ids)
                .await;
            if !matches!(result, Ok(Some(_))) {
                probe_failure.notify_one();
                std::future::pending().await
            }
        };
        let round = async {
            let hedge_delay =
                2 * self.round_trip_time + PROBE_MARGIN + get_saturation_margin(self.replication);
            let _ = timeout(hedge_delay, probe_failure.notified()).await;
            self.reconcile_with_holder(holder, range, dial_started_at)
                .await
        };
        tokio::select! {
            biased;
            () = probe => Ok(Verdict::Reconciled),
            verdict = round => verdict,
        }
    }

    async fn reconcile_with_holder(
        &self,
        holder: &PeerRecord,
        range: AddressRange,
        mut dial_started_at: Option<Instant>,
    ) -> Result<Verdict, StoreError> {
        let busy_deadline = Instant::now() + BUSY_TIMEOUT;
        let mut failure_count = 0;
        let (mut has_stalled, mut has_redialed) = (false, false);
        while failure_count < MAX_ATTEMPT_COUNT {
            let dial = tokio::select! {
                biased;
                result = connect_peer(&self.replication.network, holder) => result,
                () = self.wait_for_counts(CheckCounts::are_running_checks_redundant) => break,
                () = self.wait_for_dial_timeout(dial_started_at.take().unwrap_or_else(Instant::now)) => Err(NetError::Timeout),
            };
            match dial {
                // A local limit says nothing about the holder, so it does not count as a failure.
                Err(NetError::Overloaded(_)) => {}
                Err(_) => return Ok(Verdict::Offline),
                Ok(()) => match self.run_round(holder, range, has_stalled).await {
                    Ok(RoundEnd::Finished) => return Ok(Verdict::Reconciled),
                    Ok(RoundEnd::Stalled(_)) if has_redialed => break,
                    // A change of the own address can silence all connections at once. Under
                    // saturation a dial is costly, so the connection gets a second round first.
                    Ok(RoundEnd::Stalled(duration)) => {
                        let network = &self.replication.network;
                        if has_stalled || !network.is_saturated() {
                            network.close_stalled_connections(&holder.peer_id(), duration);
                            has_redialed = true;
                        }
                        has_stalled = true;
                    }
                    Err(SyncError::Store(error)) => return Err(error),
                    Err(SyncError::Net(NetError::Timeout | NetError::Protocol(_))) => break,
                    Err(SyncError::Refused(Refusal::Busy)) if Instant::now() < busy_deadline => {
                        failure_count = (failure_count + 1).min(MAX_ATTEMPT_COUNT - 1);
                    }
                    Err(_) => failure_count += 1,
                },
            }
            if self.counts.borrow().are_running_checks_redundant() {
                break;
            }
            sleep(RETRY_DELAY * (1 << failure_count)).await;
        }
        Ok(Verdict::Skipped)
    }

    fn create_initiator<'a>(
        &'a self,
        peer: &'a PeerRecord,
        range: AddressRange,
        monitor: &'a Arc<RoundMonitor>,
    ) -> Initiator<'a> {
        let max_arrival_age = self.started_at.elapsed();
        Initiator {
            replication: self.replication,
            peer,
            range,
            purpose: Purpose::CrossCheck { max_arrival_age },
            monitor,
        }
    }

    async fn run_round(
        &self,
        peer: &PeerRecord,
        range: AddressRange,
        has_stalled: bool,
    ) -> Result<RoundEnd, SyncError> {
        let monitor = RoundMonitor::new();
        let initiator = self.create_initiator(peer, range, &monitor);
        let redundant_stall = async {
            self.wait_for_counts(CheckCounts::are_running_checks_redundant)
                .await;
            // Discovering what a stale holder lacks can take long without a stall.
            if peer.slice.get_lowest_state(range) == Some(ChunkState::Complete)
                || monitor.get_progress().records_received > 0
            {
                monitor
                    .wait_for_stall(2 * self.round_trip_time + REDUNDANT_HOLDER_MARGIN)
                    .await;
            }
        };
        let network = &self.replication.network;
        let round_trip_time = network
            .get_round_trip_time(&peer.peer_id())
            .unwrap_or_default();
        let base_timeout = if has_stalled {
            RETRY_STALL_TIMEOUT
        } else {
            STALL_TIMEOUT
        };
        let stall_timeout = base_timeout
            + 8 * (round_trip_time.min(MAX_ROUND_TRIP_TIME) + network.get_queuing_delay());
        self.counts.send_modify(|counts| counts.in_round += 1);
        // A late probe can cancel the round.
        let _guard = scopeguard::guard((), |()| {
            self.counts
                .send_modify(|counts| counts.finish_round(monitor.get_received_ids()))
        });
        tokio::select! {
            biased;
            result = initiator.run_round(None) => return result.map(|_| RoundEnd::Finished),
            () = redundant_stall => {}
            () = self.wait_for_unproductive_holder(&monitor, stall_timeout) => {}
            () = monitor.wait_for_stall(stall_timeout) => return Ok(RoundEnd::Stalled(stall_timeout)),
        }
        Err(NetError::Timeout.into())
    }

    /// Never returns while a late dial may be this peer's fault; the network's own timeout applies.
    async fn wait_for_dial_timeout(&self, dial_started_at: Instant) {
        sleep_until(dial_started_at + self.get_dial_timeout()).await;
        self.wait_for_counts(CheckCounts::can_abandon_dials).await;
        if self.replication.network.is_saturated() {
            std::future::pending().await
        }
    }

    /// Ends a round that frames keep from stalling: if they have lacked new records for
    /// `stall_timeout`, or if the other holders have been reconciled for long.
    async fn wait_for_unproductive_holder(&self, monitor: &RoundMonitor, stall_timeout: Duration) {
        let count_new_records = || {
            let status = self.replication.get_status();
            status.records_received - status.duplicate_records_received
        };
        let lack_of_records = async {
            loop {
                let previous_count = count_new_records();
                sleep(PRODUCTIVITY_CHECK_INTERVAL).await;
                monitor.wait_for_ingest().await;
                if count_new_records() >= previous_count + MIN_NEW_RECORD_COUNT {
                    monitor.reset_unproductive_wait();
                } else if monitor.get_progress().unproductive_wait >= stall_timeout {
                    return;
                }
            }
        };
        let redundancy = async {
            self.wait_for_counts(|counts| {
                counts.are_running_checks_redundant() && counts.reconciled > REDUNDANT_HOLDER_COUNT
            })
            .await;
            sleep(REDUNDANT_HOLDER_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            () = lack_of_records => {}
            () = redundancy => {}
        }
    }

    async fn wait_for_counts(&self, condition: fn(&CheckCounts) -> bool) {
        let _ = self.counts.subscribe().wait_for(condition).await;
    }
}
