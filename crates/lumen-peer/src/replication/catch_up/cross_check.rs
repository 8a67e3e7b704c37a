//! The second phase of catch-up: one round with every complete holder.
//!
//! A saved write is on at least 3 holders, but its push to the transfer's source can be late or
//! lost. Rounds with all holders but 2 are certain to find it. They usually agree in one round trip;
//! otherwise IDs are offered first, so that each record is fetched from only one holder.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use lumen_core::AddressRange;
use lumen_net::NetError;
use lumen_store::StoreError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::sources::{MAX_SOURCE_COUNT, Sources, connect_peer, get_median_round_trip_time};
use crate::membership::PeerRecord;
use crate::node::Node;
use crate::replication::frame::Purpose;
use crate::replication::initiator::Initiator;
use crate::replication::monitor::RoundMonitor;
use crate::replication::ranges::{clip_chunks, get_complete_ranges};
use crate::replication::{Refusal, SyncError};

/// This many holders can be skipped without missing a saved write.
const REDUNDANT_HOLDER_COUNT: usize = 2;
/// With two round trips, how long a stalled holder is awaited if it is redundant.
const REDUNDANT_HOLDER_MARGIN: Duration = Duration::from_millis(50);
/// With eight round trips, the age at which a dial counts as failed. It began with the transfer.
const DIAL_MARGIN: Duration = Duration::from_millis(300);
/// How long a connected holder is awaited if it is not redundant.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a redundant holder that keeps sending frames is awaited.
const REDUNDANT_HOLDER_TIMEOUT: Duration = Duration::from_secs(10);
/// While all rounds together store this many new records per check, one round may send only offers.
const MIN_NEW_RECORD_COUNT: u64 = 100;
const PRODUCTIVITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: u32 = 5;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Fetches the records in `ranges` that any reachable complete holder stored before `started_at`.
pub(super) async fn cross_check_ranges(
    node: &Arc<Node>,
    sources: &mut Sources,
    ranges: &[AddressRange],
    started_at: Instant,
) -> Result<(), StoreError> {
    let known_sources = sources.find_sources(ranges);
    let cross_check = CrossCheck {
        node,
        started_at,
        round_trip_time: get_median_round_trip_time(&known_sources),
        counts: watch::Sender::default(),
    };
    let neighborhood = node.membership.get_neighborhood();
    let mut checks = Vec::new();
    for holder in &neighborhood.neighbors {
        for range in get_complete_ranges(&clip_chunks(holder.slice.chunks(), ranges)) {
            checks.push(cross_check.check_holder(
                holder,
                range,
                sources.get_dial_start(&holder.peer_id()),
            ));
        }
    }
    cross_check
        .counts
        .send_modify(|counts| counts.running = checks.len());
    let mut verdicts = stream::iter(checks).buffer_unordered(MAX_SOURCE_COUNT);
    while let Some(verdict) = verdicts.next().await.transpose()? {
        cross_check.counts.send_modify(|counts| {
            counts.running -= 1;
            match verdict {
                Verdict::Reconciled => counts.reconciled += 1,
                Verdict::Offline => counts.offline += 1,
                Verdict::Skipped => counts.skipped += 1,
            }
        });
    }
    tracing::debug!(counts = ?*cross_check.counts.borrow(), "cross-check finished");
    Ok(())
}

/// How the check of one holder ended.
enum Verdict {
    Reconciled,
    /// It did not answer a dial.
    Offline,
    /// It was not needed, or was connected and did not finish a round.
    Skipped,
}

/// The number of checks in each state.
#[derive(Debug, Default)]
struct CheckCounts {
    running: usize,
    reconciled: usize,
    offline: usize,
    skipped: usize,
}

impl CheckCounts {
    fn are_running_checks_redundant(&self) -> bool {
        self.running + self.skipped <= REDUNDANT_HOLDER_COUNT
    }

    /// If few holders answer, this peer is more likely slow than all the others offline.
    fn has_enough_responses(&self) -> bool {
        2 * self.reconciled >= self.running + self.offline + self.skipped
    }
}

struct CrossCheck<'a> {
    node: &'a Arc<Node>,
    started_at: Instant,
    round_trip_time: Duration,
    counts: watch::Sender<CheckCounts>,
}

impl CrossCheck<'_> {
    /// `dial_started_at` is when an unanswered dial to `holder` began.
    async fn check_holder(
        &self,
        holder: &PeerRecord,
        range: AddressRange,
        mut dial_started_at: Option<Instant>,
    ) -> Result<Verdict, StoreError> {
        let mut failure_count = 0;
        while failure_count < MAX_ATTEMPT_COUNT {
            let dial = tokio::select! {
                biased;
                result = connect_peer(&self.node.network, holder) => result,
                () = self.wait_for_counts(CheckCounts::are_running_checks_redundant) => break,
                () = self.wait_for_dial_timeout(dial_started_at.take().unwrap_or_else(Instant::now)) => Err(NetError::Timeout),
            };
            match dial {
                // A local limit says nothing about the holder, so it does not count as a failure.
                Err(NetError::Overloaded(_)) => {}
                Err(_) => return Ok(Verdict::Offline),
                Ok(()) => match self.run_round(holder, range).await {
                    Ok(()) => return Ok(Verdict::Reconciled),
                    Err(SyncError::Store(error)) => return Err(error),
                    Err(
                        SyncError::Refused(Refusal::NotReady)
                        | SyncError::Net(NetError::Timeout | NetError::Protocol(_)),
                    ) => break,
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

    async fn run_round(&self, peer: &PeerRecord, range: AddressRange) -> Result<(), SyncError> {
        let monitor = RoundMonitor::new();
        let purpose = Purpose::CrossCheck {
            max_arrival_age: self.started_at.elapsed(),
        };
        let initiator = Initiator {
            node: self.node,
            peer,
            range,
            purpose,
            monitor: &monitor,
        };
        let redundant_stall = async {
            self.wait_for_counts(CheckCounts::are_running_checks_redundant)
                .await;
            monitor
                .wait_for_stall(2 * self.round_trip_time + REDUNDANT_HOLDER_MARGIN)
                .await;
        };
        let stall_timeout = STALL_TIMEOUT + 8 * self.node.network.get_queuing_delay();
        tokio::select! {
            biased;
            result = initiator.run_round(None) => return result.map(drop),
            () = redundant_stall => {}
            () = self.wait_for_unproductive_holder(&monitor, stall_timeout) => {}
            () = monitor.wait_for_stall(stall_timeout) => {}
        }
        Err(NetError::Timeout.into())
    }

    /// Never returns while a late dial may be this peer's fault; the network's own timeout applies.
    async fn wait_for_dial_timeout(&self, dial_started_at: Instant) {
        sleep_until(dial_started_at + 8 * self.round_trip_time + DIAL_MARGIN).await;
        self.wait_for_counts(CheckCounts::has_enough_responses)
            .await;
        if self.node.network.is_saturated() {
            std::future::pending().await
        }
    }

    /// Ends a round that frames keep from stalling: if they have lacked new records for
    /// `stall_timeout`, or if the other holders have been reconciled for long.
    async fn wait_for_unproductive_holder(&self, monitor: &RoundMonitor, stall_timeout: Duration) {
        let count_new_records = || {
            let status = self.node.replication.get_status();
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
