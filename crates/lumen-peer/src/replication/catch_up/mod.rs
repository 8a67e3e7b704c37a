//! Catch-up: makes the ranges of the slice `complete`.
//!
//! An attempt has two parts. `transfer` fetches each address from one complete source. That source can
//! lack a saved record, and after an outage there is none, so a `check` collects from a quorum of
//! the voters. Checks run as separate tasks, so that a range without a quorum delays no other.

mod check;
mod forecast;
mod sources;
mod transfer;
mod work_units;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_core::ranges::{get_incomplete_ranges, subtract_ranges};
use lumen_core::{AddressRange, MAX_RECORD_BYTES};
use lumen_net::Task;
use lumen_store::StoreError;
use tokio::time::{Instant, sleep, sleep_until};

use self::check::QuorumCheck;
use self::sources::{SourceBackoff, Sources};
use self::transfer::FinishedUnit;
use self::work_units::list_due_ranges;
use crate::replication::Replication;
use crate::replication::timing::CatchUpActivity;
use crate::slice::SliceVersion;

/// With the timeouts of two attempts, it is under the 60 s in which a heal must take effect.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);
/// A change of the neighborhood, the slice or a voter history divides the retry delay by this.
const CHANGE_DELAY_DIVISOR: u32 = 8;
/// How long a full store starts no attempt after it has declined a record.
const FULL_STORE_RETRY_DELAY: Duration = Duration::from_secs(90);

struct CatchUp {
    replication: Arc<Replication>,
    sources: Sources,
    /// Each returns its ranges.
    checks: FuturesUnordered<Task<Vec<AddressRange>>>,
    /// The ranges of `checks`.
    checked_ranges: Vec<AddressRange>,
    /// The ranges whose latest check has failed, until `retry`.
    delayed_ranges: Vec<AddressRange>,
    retry: Option<Retry>,
    /// The ranges whose `retry` has come. An attempt with any other range resets `backoff`.
    retried_ranges: Vec<AddressRange>,
    backoff: SourceBackoff,
}

#[derive(Clone, Copy)]
struct Retry {
    time: Instant,
    /// Replaces `time` after a change.
    min_time: Instant,
}

pub(super) async fn run_catch_up_loop(replication: Arc<Replication>) {
    let mut slice_changes = replication.slice.watch_slice();
    let mut duty_changes = replication.slice.watch_duties();
    let mut neighborhood_changes = replication.services.membership.watch_neighborhood();
    let mut history_changes = replication.services.voting.watch_changes();
    let mut catch_up = CatchUp {
        sources: Sources::new(replication.clone()),
        replication,
        checks: FuturesUnordered::new(),
        checked_ranges: Vec::new(),
        delayed_ranges: Vec::new(),
        retry: None,
        retried_ranges: Vec::new(),
        backoff: SourceBackoff::default(),
    };
    let mut store_backoff = SourceBackoff::default();
    loop {
        if let Err(error) = catch_up.start_attempt().await {
            tracing::warn!(%error, "catch-up cannot store records");
            sleep(2 * store_backoff.record_failure()).await;
            continue;
        }
        if catch_up.replication.slice.list_catch_up_ranges().is_empty() {
            (store_backoff, catch_up.backoff) = Default::default();
        }
        let retry_time = catch_up.retry.map(|retry| retry.time);
        tokio::select! {
            biased;
            Some(ranges) = catch_up.checks.next() => catch_up.finish_attempt(ranges),
            Some(()) = OptionFuture::from(retry_time.map(sleep_until)) => {
                catch_up.retried_ranges = std::mem::take(&mut catch_up.delayed_ranges);
                catch_up.retry = None;
            }
            Ok(()) = duty_changes.changed() => catch_up.advance_retry(),
            Ok(()) = slice_changes.changed(), if retry_time.is_some() => catch_up.advance_retry(),
            Ok(()) = history_changes.changed(), if retry_time.is_some() => catch_up.advance_retry(),
            Ok(()) = neighborhood_changes.changed(), if retry_time.is_some() => catch_up.advance_retry(),
            else => return,
        }
    }
}

impl CatchUp {
    /// Transfers the due ranges, and starts their check.
    async fn start_attempt(&mut self) -> Result<(), StoreError> {
        let replication = &self.replication;
        let excluded_ranges = [&self.checked_ranges[..], &self.delayed_ranges].concat();
        let ranges = list_due_ranges(replication, &excluded_ranges);
        if ranges.is_empty() {
            return Ok(());
        }
        if !subtract_ranges(ranges.clone(), std::mem::take(&mut self.retried_ranges)).is_empty() {
            self.backoff = SourceBackoff::default();
        }
        // Every round would only find the same records that do not fit.
        if replication.services.store.get_bulk_room_bytes() < MAX_RECORD_BYTES as u64
            && get_incomplete_ranges(&replication.slice.get_slice()).is_empty()
            && replication.slice.has_room_shortage(FULL_STORE_RETRY_DELAY)
        {
            return Err(StoreError::Full);
        }
        let version = replication.slice.get_version();
        let (mut check, mut unit_sender) = self.start_check(ranges.clone(), version);
        let transfer = transfer::transfer_ranges(replication, &mut self.sources, &excluded_ranges);
        let result = (replication
            .activity_times
            .run_activity(CatchUpActivity::Dialing, transfer))
        .await;
        replication.is_catching_up.store(false, Ordering::Relaxed);
        let units = result?;
        tracing::trace!("the transfer ended");
        let current_version = replication.slice.get_version();
        let current_ranges = list_due_ranges(replication, &excluded_ranges);
        // Ballots from before a reset or a growth would not count there.
        if (current_version, &current_ranges) != (version, &ranges) {
            tracing::trace!("restarting the check");
            (check, unit_sender) = self.start_check(current_ranges.clone(), current_version);
        }
        drop(unit_sender.send(units.into()));
        self.checked_ranges.extend(current_ranges);
        self.checks.push(check);
        Ok(())
    }

    /// The check gives no result before it has received the units of the transfer.
    fn start_check(
        &self,
        ranges: Vec<AddressRange>,
        version: SliceVersion,
    ) -> (
        Task<Vec<AddressRange>>,
        oneshot::Sender<Arc<[FinishedUnit]>>,
    ) {
        let (unit_sender, transfer) = oneshot::channel();
        let check = QuorumCheck {
            replication: self.replication.clone(),
            transfer: transfer.shared(),
            version,
            ranges,
            backlog_found: Default::default(),
        };
        let task = self.replication.services.executor().spawn_task(async move {
            check.run_check().await;
            check.ranges
        });
        (task, unit_sender)
    }

    /// Delays the next attempt for what remains of `ranges`. A quorum does not suffice after a reset.
    fn finish_attempt(&mut self, ranges: Vec<AddressRange>) {
        self.checked_ranges.retain(|range| !ranges.contains(range));
        let other_ranges = list_due_ranges(&self.replication, &ranges);
        let remaining_ranges = list_due_ranges(&self.replication, &other_ranges);
        if remaining_ranges.is_empty() {
            return;
        }
        self.delayed_ranges.extend(remaining_ranges);
        let delay = self.backoff.record_failure().min(MAX_RETRY_DELAY);
        self.backoff.retry_at = None;
        let min_delay =
            (self.replication.services.network.get_overload_delay()).unwrap_or_default();
        let now = Instant::now();
        let retry = Retry {
            time: now + delay.max(min_delay),
            min_time: now + (delay / CHANGE_DELAY_DIVISOR).max(min_delay),
        };
        self.retry = self
            .retry
            .into_iter()
            .chain([retry])
            .min_by_key(|it| it.time);
    }

    fn advance_retry(&mut self) {
        if let Some(retry) = &mut self.retry {
            retry.time = retry.min_time;
        }
    }
}
