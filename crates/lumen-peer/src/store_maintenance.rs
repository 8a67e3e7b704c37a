//! Schedules the store's snapshots, compaction and scrub.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_net::{TICK, get_next_tick, sleep_aligned};
use lumen_store::{LogCursor, ScrubReport, StateFiles, Store, StoreError};
use tokio::time::{Instant, sleep_until};

use crate::services::Services;
use crate::slice::SliceManager;
use crate::writes::get_allowance_bytes;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Keeps the background scrub out of the catch-up that follows a start.
const SCRUB_START_DELAY: Duration = Duration::from_secs(120);
/// The cycle over the whole log takes [`FAST_PASS_DURATION`] if that needs a rate between these two.
const MIN_SCRUB_BYTES_PER_SECOND: u64 = 45_000;
const MAX_SCRUB_BYTES_PER_SECOND: u64 = 1_000_000;
const MIN_SCRUB_CYCLE_DURATION: Duration = Duration::from_secs(120);
/// With [`SCRUB_START_DELAY`], this leaves one of the 10 minutes of convergence for the repair.
const FAST_PASS_DURATION: Duration = Duration::from_secs(420);
/// The position of the scrub is stored at most once in this time.
const SCRUB_POSITION_INTERVAL: Duration = Duration::from_secs(30);
/// The background scrub pauses on battery, and checks for that at this interval.
const POWER_CHECK_INTERVAL: Duration = Duration::from_secs(30);
const SCRUB_STEP_BYTES: u64 = 4 << 20;
const SCRUB_FILE: &str = "scrub";
const FORMAT_VERSION: u16 = 2;
/// The version with only a file number.
const FILE_NUMBER_VERSION: u16 = 1;

pub(crate) async fn run_maintenance_loop(slice: Arc<SliceManager>) {
    let (services, mut is_failing) = (&slice.services, false);
    let mut restored_count = 0;
    loop {
        sleep_until(get_next_tick(Instant::now() + TICK, MAINTENANCE_INTERVAL)).await;
        if !services.store.try_skip_maintenance() {
            let result = services.run_store_job(Store::run_maintenance).await;
            if let (Err(error), false) = (&result, is_failing) {
                tracing::warn!(%error, "store maintenance failed");
            }
            is_failing = result.is_err();
            let current_count = services.store.get_restored_record_count();
            if std::mem::replace(&mut restored_count, current_count) < current_count {
                (services.voting).update_state(|state| state.require_spread_after_recoveries());
            }
        }
        slice.apply_store_damage();
        (services.membership).set_allowance(get_allowance_bytes(&services.store));
        resolve_withdrawn_losses(services).await;
    }
}

/// A withdrawn record is never stored again, so its matched retraction ends its loss in the ledger.
async fn resolve_withdrawn_losses(services: &Services) {
    let voting = &services.voting;
    let lost_ids = voting.read_state(|state| BTreeSet::from_iter(state.ledger().iter_lost_ids()));
    if lost_ids.is_empty() || (services.store.list_candidates(lost_ids.iter().copied())).is_empty()
    {
        return;
    }
    let find_subjects = move |store: &Store| store.find_withdrawn_subjects(&lost_ids);
    // The next call repeats a failed read.
    if let Ok(withdrawn) = services.run_store_job(find_subjects).await {
        let ids = withdrawn.iter().map(|subject| subject.0.prefix());
        voting.update_state(|state| ids.for_each(|id| state.record_return(id)));
    }
}

/// The time in which a pass reads `pass_bytes` if its rate has no upper limit.
fn compute_fast_duration(pass_bytes: u64) -> Duration {
    FAST_PASS_DURATION.min(Duration::from_secs(pass_bytes / MIN_SCRUB_BYTES_PER_SECOND))
}

/// The stored position of the cycle; the start of the log if there is none.
async fn read_scrub_cursor(services: &Services) -> LogCursor {
    let read_cursor = |files: StateFiles| match files.read_value(SCRUB_FILE, FORMAT_VERSION) {
        Err(StoreError::UnsupportedVersion { .. }) => Ok((files
            .read_value(SCRUB_FILE, FILE_NUMBER_VERSION)?)
        .map(LogCursor::from_file_number)),
        result => result,
    };
    match services.environment.run_state_file_job(read_cursor).await {
        Ok(Some(cursor)) => {
            services
                .run_store_job(move |store| store.validate_cursor(cursor))
                .await
        }
        _ => LogCursor::default(),
    }
}

/// Reads the log in a cycle. It can take longer than a process runs, so its position is stored.
/// Damage is likeliest in new bytes and near other damage, so fast passes read those.
pub(crate) async fn run_scrub_loop(slice: Arc<SliceManager>) {
    let store = &slice.services.store;
    let (mut unverified_cursor, mut damaged_count) = (store.get_end_cursor(), 0);
    sleep_aligned(SCRUB_START_DELAY).await;
    let mut cursor = read_scrub_cursor(&slice.services).await;
    let mut stored_cursor = cursor;
    let mut scrub = BackgroundScrub {
        slice: &slice,
        next_step_at: Instant::now(),
        next_power_check_at: Instant::now(),
    };
    let mut next_position_write_at = Instant::now();
    loop {
        let log_bytes = store.get_log_bytes();
        let cycle_duration = compute_fast_duration(log_bytes)
            .max(Duration::from_secs(log_bytes / MAX_SCRUB_BYTES_PER_SECOND))
            .max(MIN_SCRUB_CYCLE_DURATION);
        let current_count = store.get_statistics().damaged_record_count;
        if std::mem::replace(&mut damaged_count, current_count) < current_count {
            unverified_cursor = LogCursor::default();
        }
        if cycle_duration > FAST_PASS_DURATION {
            let start = std::mem::replace(&mut unverified_cursor, store.get_end_cursor());
            scrub.run_fast_pass(start).await;
        }
        let next_cursor = scrub.run_step(cursor, log_bytes, cycle_duration).await;
        cursor = next_cursor.unwrap_or_default();
        if cursor != stored_cursor && Instant::now() >= next_position_write_at {
            stored_cursor = cursor;
            next_position_write_at = Instant::now() + SCRUB_POSITION_INTERVAL;
            let write_cursor =
                move |files: StateFiles| files.write_value(SCRUB_FILE, FORMAT_VERSION, &cursor);
            if let Err(error) = slice
                .services
                .environment
                .run_state_file_job(write_cursor)
                .await
            {
                tracing::warn!(%error, "the scrub position was not stored");
            }
        }
        sleep_until(scrub.next_step_at).await;
    }
}

struct BackgroundScrub<'a> {
    slice: &'a SliceManager,
    next_step_at: Instant,
    next_power_check_at: Instant,
}

impl BackgroundScrub<'_> {
    /// Reads from `start` to the end of the log, within [`FAST_PASS_DURATION`].
    async fn run_fast_pass(&mut self, start: LogCursor) {
        let pass_bytes = self.slice.services.store.count_bytes_after(start);
        let duration = compute_fast_duration(pass_bytes);
        // Appends can outrun the pass, and the next one reads them.
        let (end, mut cursor) = (self.slice.services.store.get_end_cursor(), Some(start));
        while let Some(current) = cursor.filter(|cursor| *cursor < end) {
            cursor = self.run_step(current, pass_bytes, duration).await;
        }
    }

    /// Reads the step at `cursor` once it is due, as a part of `pass_bytes` that take `pass_duration`.
    /// Returns the next cursor, or `None` at the end of the log.
    async fn run_step(
        &mut self,
        cursor: LogCursor,
        pass_bytes: u64,
        pass_duration: Duration,
    ) -> Option<LogCursor> {
        sleep_until(self.next_step_at).await;
        if Instant::now() >= self.next_power_check_at {
            while self
                .slice
                .services
                .environment
                .executor
                .is_on_battery()
                .await
            {
                sleep_aligned(POWER_CHECK_INTERVAL).await;
                self.next_step_at = Instant::now();
            }
            self.next_power_check_at = Instant::now() + POWER_CHECK_INTERVAL;
        }
        let (report, next_cursor) = (run_scrub_step(self.slice, cursor, true).await)
            .inspect_err(|error| tracing::warn!(%error, "scrub failed"))
            .unwrap_or_default();
        self.next_step_at += match report.checked_bytes {
            0 if pass_bytes == 0 => pass_duration,
            0 => MAINTENANCE_INTERVAL,
            bytes => pass_duration.mul_f64(bytes as f64 / pass_bytes.max(bytes) as f64),
        };
        // A disk that was slow makes up for at most one fast pass.
        self.next_step_at += (self.next_step_at.elapsed()).saturating_sub(FAST_PASS_DURATION);
        next_cursor
    }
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
    let executor = slice.services.environment.executor.clone();
    let result = slice
        .services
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
