//! Waits for a condition of a peer process.

use std::time::Duration;

use anyhow::anyhow;
use tokio::time::Instant;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The poll interval is the time already waited divided by this, which bounds the relative error
/// of a measured wait.
const POLL_INTERVAL_DIVISOR: u32 = 50;

/// Calls `poll` until it returns a value or an error. `description` completes "waiting for".
pub async fn poll_until<T, F: Future<Output = anyhow::Result<Option<T>>>>(
    description: &str,
    timeout: Duration,
    mut poll: impl FnMut() -> F,
) -> anyhow::Result<T> {
    let start = Instant::now();
    let polling = async {
        loop {
            if let Some(value) = poll().await? {
                return Ok(value);
            }
            let interval = start.elapsed() / POLL_INTERVAL_DIVISOR;
            tokio::time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    };
    tokio::time::timeout(timeout, polling)
        .await
        .map_err(|_| anyhow!("timed out after {timeout:.0?} waiting for {description}"))?
}
