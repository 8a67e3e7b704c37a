//! Observes the running peer for its user and for its next start.

use std::path::Path;
use std::time::Duration;

use lumen_net::{Reachability, Transport, sleep_aligned};
use lumen_peer::Peer;

use crate::data_directory::Marker;

/// Exceeds the time that a join usually takes, so that an ordinary start logs no problem.
const PROBLEM_CHECK_INTERVAL: Duration = Duration::from_secs(20);

/// Logs each problem of the status once when it appears, for users who only watch the log.
pub(super) async fn log_new_problems(peer: &Peer) {
    let mut previous_codes = Vec::new();
    loop {
        sleep_aligned(PROBLEM_CHECK_INTERVAL).await;
        let problems = peer.get_status().problems;
        for problem in &problems {
            if !previous_codes.contains(&problem.code) {
                tracing::warn!(code = %problem.code, "{}", problem.message);
            }
        }
        previous_codes = problems.into_iter().map(|problem| problem.code).collect();
    }
}

/// Keeps [`Marker::TcpOnly`] current. It only saves time, so a failure is ignored.
pub(super) async fn store_reachability(transport: &dyn Transport, directory: &Path) {
    let mut stored_value = None;
    loop {
        let (address, reachability) = (transport.get_local_address(), transport.get_reachability());
        let is_tcp_only = reachability == Reachability::TcpOnly;
        if reachability != Reachability::Unknown
            && stored_value.replace(is_tcp_only) != Some(is_tcp_only)
        {
            let directory = directory.to_owned();
            let job = move || Marker::TcpOnly.set_value(&directory, is_tcp_only);
            tokio::task::spawn_blocking(job).await.ok();
        }
        transport.wait_for_address_change(&address).await;
    }
}
