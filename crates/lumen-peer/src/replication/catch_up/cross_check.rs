//! The second phase of catch-up: one round with every complete holder.
//!
//! A saved write is on at least 3 holders, but its push to the transfer's source can be late or
//! lost. Rounds with all holders but 2 are certain to find it. They usually agree in one round trip;
//! otherwise IDs are offered first, so that each record is fetched from only one holder.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::AddressRange;
use lumen_store::StoreError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::sources::{Link, Source, Sources, connect_peer, get_median_round_trip_time};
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
/// How long a redundant holder that keeps sending frames is awaited while no new record arrives.
const NEW_RECORD_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Fetches the records in `ranges` that any reachable complete holder stored before `started_at`.
pub(super) async fn cross_check_ranges(
    node: &Arc<Node>,
    sources: &mut Sources,
    ranges: &[AddressRange],
    started_at: Instant,
) -> Result<(), StoreError> {
    let holders = sources.find_sources(ranges);
    let cross_check = CrossCheck {
        node,
        started_at,
        round_trip_time: get_median_round_trip_time(&holders),
        running_count: watch::Sender::default(),
    };
    let mut checks = FuturesUnordered::new();
    for holder in &holders {
        for range in get_complete_ranges(&clip_chunks(holder.peer.slice.chunks(), ranges)) {
            checks.push(cross_check.check_holder(holder, range));
        }
    }
    loop {
        cross_check.running_count.send_replace(checks.len());
        match checks.next().await {
            Some(result) => result?,
            None => return Ok(()),
        }
    }
}

struct CrossCheck<'a> {
    node: &'a Arc<Node>,
    started_at: Instant,
    round_trip_time: Duration,
    running_count: watch::Sender<usize>,
}

impl CrossCheck<'_> {
    /// Ends when `holder` is reconciled or counts as offline.
    async fn check_holder(&self, holder: &Source, range: AddressRange) -> Result<(), StoreError> {
        if let Link::Dialing { started_at } = holder.link {
            let deadline = started_at + 8 * self.round_trip_time + DIAL_MARGIN;
            let dial = connect_peer(&self.node.network, &holder.peer);
            let is_connected = tokio::select! {
                biased;
                result = tokio::time::timeout_at(deadline, dial) => matches!(result, Ok(Ok(_))),
                () = self.wait_until_redundant() => false,
            };
            if !is_connected {
                return Ok(());
            }
        }
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            let monitor = RoundMonitor::new();
            let purpose = Purpose::CrossCheck {
                max_arrival_age: self.started_at.elapsed(),
            };
            let initiator = Initiator {
                node: self.node,
                peer: &holder.peer,
                range,
                purpose,
                monitor: &monitor,
            };
            let redundant_stall = async {
                self.wait_until_redundant().await;
                monitor
                    .wait_for_stall(2 * self.round_trip_time + REDUNDANT_HOLDER_MARGIN)
                    .await;
            };
            let result = tokio::select! {
                biased;
                result = initiator.run_round(None) => result,
                () = redundant_stall => break,
                () = self.wait_for_new_record_timeout(&monitor) => break,
                () = monitor.wait_for_stall(STALL_TIMEOUT) => break,
            };
            match result {
                Ok(_) | Err(SyncError::Refused(Refusal::NotReady) | SyncError::Net(_)) => break,
                Err(SyncError::Store(error)) => return Err(error),
                Err(_) => sleep(RETRY_DELAY * (1 << attempt_index)).await,
            }
        }
        Ok(())
    }

    /// Offers and empty batches prevent a stall, but deliver nothing.
    async fn wait_for_new_record_timeout(&self, monitor: &RoundMonitor) {
        let count_new_records = || {
            let status = self.node.replication.get_status();
            status.records_received - status.duplicate_records_received
        };
        self.wait_until_redundant().await;
        loop {
            let previous_count = count_new_records();
            sleep(NEW_RECORD_TIMEOUT).await;
            monitor.wait_for_ingest().await;
            if count_new_records() == previous_count {
                return;
            }
        }
    }

    async fn wait_until_redundant(&self) {
        let _ = self
            .running_count
            .subscribe()
            .wait_for(|count| *count <= REDUNDANT_HOLDER_COUNT)
            .await;
    }
}
