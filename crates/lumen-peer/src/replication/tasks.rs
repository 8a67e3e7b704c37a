//! Starts catch-up, and logs where its time went.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{ChunkState, Slice};
use tokio::time::{Instant, timeout};

use super::timing::CatchUpActivity;
use super::{Replication, catch_up};

/// An unfinished catch-up is logged after this time, and again whenever its duration has doubled.
const FIRST_REPORT_DELAY: Duration = Duration::from_secs(10);

/// Starts catch-up, which makes every chunk `Complete`.
pub(crate) fn start_tasks(replication: &Arc<Replication>) {
    replication
        .services
        .executor()
        .spawn_detached(catch_up::run_catch_up_loop(replication.clone()));
    (replication.services.executor()).spawn_detached(log_catch_ups(replication.clone()));
}

/// Logs the first catch-up, and each later one that lasts `FIRST_REPORT_DELAY`.
async fn log_catch_ups(replication: Arc<Replication>) {
    let times = &replication.activity_times;
    let is_complete =
        |slice: &Slice| slice.get_lowest_state(slice.range()) == Some(ChunkState::Complete);
    let mut slice_changes = replication.slice.watch_reported_slice();
    let mut neighborhood_changes = replication.services.membership.watch_neighborhood();
    let mut opening_duration = Some(replication.services.opening_duration);
    loop {
        let (started_at, initial_status) = (Instant::now(), replication.get_status());
        let log_progress = |message| {
            let (status, opening) = (
                replication.get_status(),
                opening_duration.unwrap_or_default(),
            );
            tracing::info!(
                "{message}: total_ms={} opening_ms={} {} records={} rounds={} failed_rounds={}",
                (opening + started_at.elapsed()).as_millis(),
                opening.as_millis(),
                times.format_durations(),
                status.records_received - initial_status.records_received,
                status.round_count - initial_status.round_count,
                status.failed_round_count - initial_status.failed_round_count,
            );
        };
        let mut completion = std::pin::pin!(async {
            let joining = neighborhood_changes.wait_for(|neighborhood| neighborhood.is_known);
            drop(times.run_activity(CatchUpActivity::Joining, joining).await);
            drop(slice_changes.wait_for(is_complete).await);
        });
        let get_delay = || started_at.elapsed().max(FIRST_REPORT_DELAY);
        while timeout(get_delay(), &mut completion).await.is_err() {
            log_progress("still catching up");
        }
        if opening_duration.is_some() || started_at.elapsed() >= FIRST_REPORT_DELAY {
            log_progress("caught up");
        }
        opening_duration = None;
        let mut slice_changes = replication.slice.watch_reported_slice();
        drop(
            slice_changes
                .wait_for(|slice| !is_complete(slice) && !slice.range().is_empty())
                .await,
        );
        times.reset_durations();
    }
}
