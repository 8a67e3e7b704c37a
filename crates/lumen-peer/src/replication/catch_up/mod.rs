//! Catch-up: brings every range below `Complete` up to date from the holders that are complete.
//!
//! A pass has two phases. `transfer` fetches each address from one source. That source can lack a
//! write that was saved on 3 other holders moments ago, so `cross_check` then compares the result
//! with the other holders. Only then do the ranges become complete.

mod check_counts;
mod cross_check;
mod sources;
mod transfer;
mod work_units;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lumen_core::AddressRange;
use lumen_store::StoreError;
use tokio::time::{Instant, sleep};

use self::sources::Sources;
use crate::replication::Replication;
use lumen_core::ranges::{get_incomplete_ranges, merge_ranges};

/// How often running rounds are checked for slow and stalled sources.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// The delay after a failure of the local store doubles between these limits.
const MIN_STORE_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_STORE_RETRY_DELAY: Duration = Duration::from_secs(60);

pub(super) async fn run_catch_up_loop(replication: Arc<Replication>) {
    let mut sources = Sources::new(replication.clone());
    let mut store_retry_delay = MIN_STORE_RETRY_DELAY;
    loop {
        let result = run_pass(&replication, &mut sources).await;
        replication.is_catching_up.store(false, Ordering::Relaxed);
        match result {
            Ok(true) => store_retry_delay = MIN_STORE_RETRY_DELAY,
            Ok(false) => sources.wait_for_change().await,
            Err(error) => {
                tracing::warn!(%error, "catch-up cannot store records");
                sleep(store_retry_delay).await;
                store_retry_delay = MAX_STORE_RETRY_DELAY.min(2 * store_retry_delay);
            }
        }
    }
}

/// Completes the ranges that have a usable source now. Returns whether any round succeeded.
async fn run_pass(
    replication: &Arc<Replication>,
    sources: &mut Sources,
) -> Result<bool, StoreError> {
    let started_at = Instant::now();
    let version = replication.slice.get_version();
    let units = transfer::transfer_ranges(replication, sources).await?;
    if units.is_empty() {
        return Ok(false);
    }
    let transfer_duration = started_at.elapsed();
    let ranges = merge_ranges(units.iter().map(|unit| unit.range));
    // A range that was added or reset during the pass also needs the records saved after `started_at`.
    let has_reset = |range: &AddressRange| replication.slice.has_reset_since(*range, version);
    let arrival_cutoff = if ranges.iter().any(has_reset) {
        Instant::now()
    } else {
        started_at
    };
    if !cross_check::cross_check_ranges(replication, sources, &units, arrival_cutoff).await? {
        // The ranges stay incomplete, so the next pass starts at once.
        return Ok(true);
    }
    // After a shutdown every dial fails locally, so the cross-check has counted online holders as offline.
    if !replication.network.is_running() {
        return Ok(false);
    }
    for unit in &units {
        replication
            .slice
            .record_catch_up(unit.version, &unit.outcome);
    }
    tracing::debug!(?ranges, ?transfer_duration, duration = ?started_at.elapsed(), "catch-up pass finished");
    // The slice manager can reject an outcome; without a delay its round would repeat at once.
    let incomplete = get_incomplete_ranges(&replication.slice.get_slice());
    for unit in &units {
        if incomplete.iter().any(|range| range.overlaps(unit.range)) {
            sources.record_failure(unit.outcome.report.peer_id);
        }
    }
    Ok(true)
}
