//! Schedules the store's snapshots, compaction and scrub.

use std::sync::Arc;
use std::time::Duration;

use lumen_store::{LogCursor, ScrubReport, StateFiles, StoreError};
use tokio::time::{Instant, sleep, sleep_until};

use crate::services::Services;
use crate::slice::SliceManager;
use crate::writes::get_allowance_bytes;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Keeps the background scrub out of the catch-up that follows a start.
const SCRUB_START_DELAY: Duration = Duration::from_secs(120);
/// A background scrub pass reads at this rate, within the two limits of its duration.
const SCRUB_BYTES_PER_SECOND: u64 = 100_000;
const MIN_SCRUB_PASS_DURATION: Duration = Duration::from_secs(120);
/// With [`SCRUB_START_DELAY`], this leaves one of the 10 minutes of convergence for the repair.
const MAX_SCRUB_PASS_DURATION: Duration = Duration::from_secs(420);
/// The position of the scrub is stored at most once in this time.
const SCRUB_POSITION_INTERVAL: Duration = Duration::from_secs(30);
/// The background scrub pauses on battery, and checks for that at this interval.
const POWER_CHECK_INTERVAL: Duration = Duration::from_secs(30);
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

/// Reads the log in a cycle. A pass can take longer than a process runs, so the number of its
/// current log file is stored.
pub(crate) async fn run_scrub_loop(slice: Arc<SliceManager>) {
    sleep(SCRUB_START_DELAY).await;
    let read_number = |files: StateFiles| files.read_value(SCRUB_FILE, FORMAT_VERSION);
    let stored = slice.environment.run_state_file_job(read_number).await;
    let mut stored_number = stored.ok().flatten().unwrap_or(0);
    let mut cursor = LogCursor::from_file_number(stored_number);
    let (mut next_step_at, mut next_position_write_at) = (Instant::now(), Instant::now());
    // The greatest length of the log during the pass, so that compaction does not slow the pass.
    let mut pass_bytes = 0;
    let mut next_power_check_at = Instant::now();
    loop {
        if Instant::now() >= next_power_check_at {
            while slice.environment.executor.is_on_battery().await {
                sleep(POWER_CHECK_INTERVAL).await;
                next_step_at = Instant::now();
            }
            next_power_check_at = Instant::now() + POWER_CHECK_INTERVAL;
        }
        pass_bytes = slice.store.get_log_bytes().max(pass_bytes);
        let (report, next_cursor) = (run_scrub_step(&slice, cursor, true).await)
            .inspect_err(|error| tracing::warn!(%error, "scrub failed"))
            .unwrap_or_default();
        next_step_at += compute_step_interval(report.checked_bytes, pass_bytes);
        // A disk that was slow makes up for at most one pass.
        next_step_at += (next_step_at.elapsed()).saturating_sub(MAX_SCRUB_PASS_DURATION);
        if next_cursor.is_none() {
            pass_bytes = 0;
        }
        cursor = next_cursor.unwrap_or_default();
        if cursor.file_number() != stored_number && Instant::now() >= next_position_write_at {
            stored_number = cursor.file_number();
            next_position_write_at = Instant::now() + SCRUB_POSITION_INTERVAL;
            let write_number = move |files: StateFiles| {
                files.write_value(SCRUB_FILE, FORMAT_VERSION, &stored_number)
            };
            if let Err(error) = slice.environment.run_state_file_job(write_number).await {
                tracing::warn!(%error, "the scrub position was not stored");
            }
        }
        sleep_until(next_step_at).await;
    }
}

/// The share of the duration of a pass over `pass_bytes` that belongs to a step of `step_bytes`.
fn compute_step_interval(step_bytes: u64, pass_bytes: u64) -> Duration {
    if step_bytes == 0 {
        return MAINTENANCE_INTERVAL;
    }
    Duration::from_secs(pass_bytes / SCRUB_BYTES_PER_SECOND)
        .clamp(MIN_SCRUB_PASS_DURATION, MAX_SCRUB_PASS_DURATION)
        .mul_f64(step_bytes as f64 / pass_bytes.max(step_bytes) as f64)
}

/// Verifies every log file without pausing.
pub(crate) async fn scrub_store(slice: &SliceManager) -> Result<ScrubReport, StoreError> {
    let mut total = ScrubReport::default();
    let mut next_cursor = Some(LogCursor::default());
    while let Some(cursor) = next_cursor {
        let report;
        (report, next_cursor) = run_scrub_step(slice, cursor, false).await?;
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
    is_background: bool,
) -> Result<(ScrubReport, Option<LogCursor>), StoreError> {
    let executor = slice.environment.executor.clone();
    let result = slice
        .run_store_job(move |store| {
            store.scrub_log_with(cursor, SCRUB_STEP_BYTES, |scan| match is_background {
                true => executor.run_at_low_priority(scan),
                false => scan(),
            })
        })
        .await;
    slice.apply_store_damage();
    result
}

#[test]
fn first_scrub_pass_ends_within_nine_minutes_at_any_log_size() {
    for step_count in [1, 2, 10, 100, 2400, 24_000] {
        let interval =
            compute_step_interval(SCRUB_STEP_BYTES, u64::from(step_count) * SCRUB_STEP_BYTES);
        let pass_seconds = (interval * step_count).as_secs_f64().round() as u64;
        assert!((120..=540 - SCRUB_START_DELAY.as_secs()).contains(&pass_seconds));
    }
}
