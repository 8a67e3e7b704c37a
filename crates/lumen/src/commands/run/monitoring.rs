//! Tasks that observe the running peer for its user.

use std::path::Path;
use std::time::Duration;

use lumen_peer::Peer;

use crate::import::invalidate_stamp;

/// Exceeds the time that a join usually takes, so that an ordinary start logs no problem.
const PROBLEM_CHECK_INTERVAL: Duration = Duration::from_secs(20);

/// Tells later imports when the author turns out to have records that are not the peer's own.
pub(super) async fn watch_for_author_replicas(peer: &Peer, data_directory: &Path) {
    loop {
        peer.wait_for_author_replica().await;
        if let Err(error) = tokio::task::block_in_place(|| invalidate_stamp(data_directory)) {
            tracing::warn!(%error, "cannot invalidate the import stamp: import with --duplicate-check network");
        }
    }
}

/// Logs each problem of the status once when it appears, for users who only watch the log.
pub(super) async fn log_new_problems(peer: &Peer) {
    let mut previous_codes = Vec::new();
    loop {
        tokio::time::sleep(PROBLEM_CHECK_INTERVAL).await;
        let problems = peer.get_status().problems;
        for problem in &problems {
            if !previous_codes.contains(&problem.code) {
                tracing::warn!(code = %problem.code, "{}", problem.message);
            }
        }
        previous_codes = problems.into_iter().map(|problem| problem.code).collect();
    }
}
