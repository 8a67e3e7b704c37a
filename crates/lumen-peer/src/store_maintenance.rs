//! Schedules the store's snapshots, compaction and scrub.

use std::sync::Arc;
use std::time::Duration;

use lumen_store::{LogCursor, ScrubReport, StoreError};
use tokio::time::sleep;

use crate::node::Node;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// The pause before each background scrub pass, which keeps the first one out of catch-up.
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(120);
/// With [`SCRUB_STEP_BYTES`], this throttles the background scrub to about 100 kB/s.
const SCRUB_STEP_INTERVAL: Duration = Duration::from_secs(40);
const SCRUB_STEP_BYTES: u64 = 4 << 20;

pub(crate) async fn run_maintenance_loop(node: Arc<Node>) {
    let mut is_failing = false;
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let result = node.run_store_job(|store| store.run_maintenance()).await;
        if let (Err(error), false) = (&result, is_failing) {
            tracing::warn!(%error, "store maintenance failed");
        }
        is_failing = result.is_err();
    }
}

pub(crate) async fn run_scrub_loop(node: Arc<Node>) {
    loop {
        sleep(SCRUB_PASS_INTERVAL).await;
        if let Err(error) = scrub_store(&node, SCRUB_STEP_INTERVAL).await {
            tracing::warn!(%error, "scrub failed");
        }
    }
}

/// Verifies every log file, pausing for `step_interval` between steps. Damaged records leave the
/// index, and their chunks return to `syncing`, so that catch-up fetches them again.
pub(crate) async fn scrub_store(
    node: &Node,
    step_interval: Duration,
) -> Result<ScrubReport, StoreError> {
    let mut total = ScrubReport::default();
    let mut cursor = LogCursor::default();
    loop {
        let (report, next_cursor) = node
            .run_store_job(move |store| store.scrub_log(cursor, SCRUB_STEP_BYTES))
            .await?;
        total.checked_record_count += report.checked_record_count;
        total.checked_bytes += report.checked_bytes;
        total.damaged_record_count += report.damaged_record_count;
        node.slice.apply_store_damage();
        let Some(next_cursor) = next_cursor else {
            return Ok(total);
        };
        cursor = next_cursor;
        sleep(step_interval).await;
    }
}
