//! Observes the running peer for its user.

use std::time::Duration;

use lumen_peer::Peer;

/// Exceeds the time that a join usually takes, so that an ordinary start logs no problem.
const PROBLEM_CHECK_INTERVAL: Duration = Duration::from_secs(20);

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
