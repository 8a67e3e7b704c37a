//! Catch-up: runs the rounds that `lumen_completeness` needs to call a range complete.
//!
//! A pass has two phases. `transfer` fetches each address from one complete source. That source can
//! lack a write that was saved on 3 other holders moments ago, and after an outage there is none, so
//! `checks` then compares the result with the other holders.

mod checks;
mod forecast;
mod sources;
mod transfer;
mod work_units;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use lumen_completeness::{Duties, MergeLevel};
use lumen_core::ChunkState;
use lumen_store::StoreError;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::checks::Checks;
use self::sources::{Backoff, Sources};
use crate::replication::Replication;
use crate::replication::timing::Activity;

/// How often running rounds are checked for slow and stalled sources.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// How long a pass waits for a withdrawal. A merge settles and uploads in about 10 s.
const MAX_WITHDRAWAL_WAIT: Duration = Duration::from_secs(30);

pub(super) async fn run_catch_up_loop(replication: Arc<Replication>) {
    let (mut sources, mut checks) = (Sources::new(replication.clone()), Checks::default());
    let mut store_backoff = Backoff::default();
    let mut duty_changes = replication.slice.watch_duties();
    loop {
        let _ = timeout(MAX_WITHDRAWAL_WAIT, wait_for_withdrawal(&replication)).await;
        if must_yield_to_withdrawal(&replication) {
            let mut saturated_at = Instant::now();
            while saturated_at.elapsed() < MAX_WITHDRAWAL_WAIT
                && has_surplus_after_merge(&replication)
            {
                sleep(MAX_WITHDRAWAL_WAIT / 10).await;
                if replication.network.is_saturated() {
                    saturated_at = Instant::now();
                }
            }
        }
        duty_changes.mark_unchanged();
        let result = run_pass(&replication, &mut sources, &mut checks).await;
        replication.is_catching_up.store(false, Ordering::Relaxed);
        match result {
            Ok(has_transferred) => {
                if replication.slice.get_duties() == Duties::default() {
                    store_backoff = Backoff::default();
                }
                if has_transferred || must_yield_to_withdrawal(&replication) {
                    continue;
                }
                let retry_time = checks.get_retry_time(&replication.slice.get_duties());
                tokio::select! {
                    biased;
                    () = sources.wait_for_change() => {}
                    Ok(()) = duty_changes.changed() => {}
                    // The pass may have yielded under an overload that has ended since.
                    () = sleep(MAX_WITHDRAWAL_WAIT), if has_merged(&replication) => {}
                    Some(()) = OptionFuture::from(retry_time.map(sleep_until)) => {}
                }
            }
            Err(error) => {
                tracing::warn!(%error, "catch-up cannot store records");
                sleep(2 * store_backoff.record_failure()).await;
            }
        }
    }
}

/// After a merge, waits until the slice has shrunk to its length in the merged ring. A `syncing`
/// chunk acknowledges no writes, so it does not wait.
async fn wait_for_withdrawal(replication: &Replication) {
    loop {
        let slice = replication.slice.get_slice();
        let may_shrink = replication.membership.get_neighborhood().is_merging
            || replication.slice.get_retained_range() != slice.range();
        if !may_shrink || slice.get_lowest_state(slice.range()) != Some(ChunkState::Partial) {
            return;
        }
        sleep(MAX_WITHDRAWAL_WAIT / 100).await;
    }
}

/// Whether no further round may start. After a merge of many groups, each address has dozens of
/// holders, and rounds with all of them would starve the uploads that let the slices shrink.
fn must_yield_to_withdrawal(replication: &Replication) -> bool {
    replication.network.get_overload_delay().is_some() && has_surplus_after_merge(replication)
}

fn has_surplus_after_merge(replication: &Replication) -> bool {
    has_merged(replication)
        && replication.slice.get_retained_range() != replication.slice.get_slice().range()
}

fn has_merged(replication: &Replication) -> bool {
    !(replication.membership.get_neighborhood().merged_rings).is_empty()
}

/// Runs the rounds that are possible now. Returns whether a transfer succeeded.
async fn run_pass(
    replication: &Arc<Replication>,
    sources: &mut Sources,
    checks: &mut Checks,
) -> Result<bool, StoreError> {
    let slice = &replication.slice;
    let version = slice.get_version();
    let times = &replication.activity_times;
    let transfer = transfer::transfer_ranges(replication, sources);
    let units = times.run_activity(Activity::Dialing, transfer).await?;
    let transfer_duration = slice.get_monotonic_time() - version.time;
    for unit in &units {
        replication.report_round(unit.version, Some(MergeLevel::Reconciled), &unit.outcome);
    }
    slice.judgment_pacer.wait_for_judgment().await;
    // A round may not count, as after a reset. Without a delay it would repeat at once.
    let transfers = slice.get_duties().transfers;
    for unit in
        (units.iter()).filter(|unit| transfers.iter().any(|range| range.overlaps(unit.range)))
    {
        sources.record_failure(unit.source.peer_id());
    }
    let checks = checks.run_pass(replication, &units, version);
    times.run_activity(Activity::Checks, checks).await?;
    if !units.is_empty() {
        let duration = slice.get_monotonic_time() - version.time;
        tracing::debug!(
            unit_count = units.len(),
            ?transfer_duration,
            ?duration,
            "catch-up pass finished"
        );
    }
    Ok(!units.is_empty())
}
