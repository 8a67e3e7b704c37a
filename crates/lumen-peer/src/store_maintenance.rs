//! Schedules the store's snapshots, compaction and scrub.

use std::sync::Arc;
use std::time::Duration;

use lumen_store::{LogCursor, ScrubReport, StateFiles, StoreError};
use tokio::time::sleep;

use crate::services::Services;
use crate::slice::SliceManager;
use crate::writes::get_allowance_bytes;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// The pause before each background scrub pass, which keeps the first one out of catch-up.
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(120);
/// With [`SCRUB_STEP_BYTES`], this throttles the background scrub to about 100 kB/s.
const SCRUB_STEP_INTERVAL: Duration = Duration::from_secs(40);
const SCRUB_STEP_BYTES: u64 = 4 << 20;
const SCRUB_FILE: &str = "scrub";
const FORMAT_VERSION: u16 = 1;

pub(crate) async fn run_maintenance_loop(services: Arc<Services>) {
    let mut is_failing = false;
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let result = services
            .run_store_job(|store| store.run_maintenance())
            .await;
        if let (Err(error), false) = (&result, is_failing) {
            tracing::warn!(%error, "store maintenance failed");
        }
        is_failing = result.is_err();
        (services.membership).set_allowance(get_allowance_bytes(&services.store));
    }
}

pub(crate) async fn run_scrub_loop(slice: Arc<SliceManager>) {
    loop {
        sleep(SCRUB_PASS_INTERVAL).await;
        if let Err(error) = resume_scrub_pass(&slice).await {
            tracing::warn!(%error, "scrub failed");
        }
    }
}

/// A pass can take longer than a process runs, so the number of its current log file is stored.
async fn resume_scrub_pass(slice: &SliceManager) -> Result<(), StoreError> {
    let stored = slice
        .environment
        .run_state_file_job(move |files| files.read_value(SCRUB_FILE, FORMAT_VERSION));
    let mut cursor = LogCursor::from_file_number(stored.await.ok().flatten().unwrap_or(0));
    loop {
        let (_, next_cursor) = run_scrub_step(slice, cursor).await?;
        let file_number = next_cursor.unwrap_or_default().file_number();
        if file_number != cursor.file_number() {
            let write_number = move |files: StateFiles| {
                files.write_value(SCRUB_FILE, FORMAT_VERSION, &file_number)
            };
            if let Err(error) = slice.environment.run_state_file_job(write_number).await {
                tracing::warn!(%error, "the scrub position was not stored");
            }
        }
        let Some(next_cursor) = next_cursor else {
            return Ok(());
        };
        cursor = next_cursor;
        sleep(SCRUB_STEP_INTERVAL).await;
    }
}

/// Verifies every log file without pausing.
pub(crate) async fn scrub_store(slice: &SliceManager) -> Result<ScrubReport, StoreError> {
    let mut total = ScrubReport::default();
    let mut next_cursor = Some(LogCursor::default());
    while let Some(cursor) = next_cursor {
        let report;
        (report, next_cursor) = run_scrub_step(slice, cursor).await?;
        total.checked_record_count += report.checked_record_count;
        total.checked_bytes += report.checked_bytes;
        total.damaged_record_count += report.damaged_record_count;
    }
    Ok(total)
}

/// Damaged records leave the index, and their chunks return to `syncing`, so that catch-up fetches
/// them again.
async fn run_scrub_step(
    slice: &SliceManager,
    cursor: LogCursor,
) -> Result<(ScrubReport, Option<LogCursor>), StoreError> {
    let result = slice
        .run_store_job(move |store| store.scrub_log(cursor, SCRUB_STEP_BYTES))
        .await;
    slice.apply_store_damage();
    result
}
