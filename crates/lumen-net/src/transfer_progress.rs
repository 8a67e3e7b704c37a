//! Timeouts that measure silence instead of duration.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::NetError;
use crate::stream_activity::CREDIT_PER_BYTE;

/// The progress of one or more requests. Clones share their state.
///
/// Requests progress while they transfer at least 1 kB/s together, or wait for this peer's own rate
/// limit. Only their own bytes count, not those of their connections.
#[derive(Clone, Default)]
pub struct TransferProgress(Arc<ProgressNode>);

#[derive(Default)]
struct ProgressNode {
    state: Mutex<ProgressState>,
    parent: Option<TransferProgress>,
}

/// The sums of a [`TransferProgress`].
#[derive(Clone, Copy, Debug, Default)]
pub struct TransferTotals {
    /// The bytes sent and received.
    pub byte_count: u64,
    /// The time in which bytes were transferred. It excludes round trips and silence.
    pub duration: Duration,
}

struct ProgressState {
    totals: TransferTotals,
    /// The waiting time that the progress so far accounts for.
    credit: Duration,
    active_at: Instant,
    /// The running waits for a rate limit.
    throttled_count: usize,
    throttled_duration: Duration,
    has_response: bool,
}

impl Default for ProgressState {
    fn default() -> Self {
        Self {
            totals: TransferTotals::default(),
            credit: Duration::ZERO,
            active_at: Instant::now(),
            throttled_count: 0,
            throttled_duration: Duration::ZERO,
            has_response: false,
        }
    }
}

impl ProgressState {
    fn add_credit(&mut self, credit: Duration) {
        self.totals.duration += self.active_at.elapsed().min(credit);
        self.credit += credit;
        self.active_at = Instant::now();
    }
}

/// Counts a wait for a rate limit as running until dropped.
struct ThrottledWait<'a>(&'a TransferProgress);

impl Drop for ThrottledWait<'_> {
    fn drop(&mut self) {
        self.0.update_states(|state| state.throttled_count -= 1);
    }
}

impl TransferProgress {
    /// Creates the progress of a part of these requests. What it counts also counts here.
    pub fn create_child(&self) -> Self {
        Self(Arc::new(ProgressNode {
            state: Mutex::default(),
            parent: Some(self.clone()),
        }))
    }

    /// The fewest bytes in `duration` that count as progress.
    pub fn get_min_bytes(duration: Duration) -> u64 {
        duration.div_duration_f64(CREDIT_PER_BYTE) as u64
    }

    /// The longest time in which `byte_count` bytes count as progress.
    pub fn get_max_duration(byte_count: usize) -> Duration {
        CREDIT_PER_BYTE * byte_count as u32
    }

    /// Counts `byte_count` transferred bytes.
    pub fn add_bytes(&self, byte_count: usize) {
        self.update_states(|state| {
            state.totals.byte_count += byte_count as u64;
            state.add_credit(CREDIT_PER_BYTE * byte_count as u32);
        });
    }

    /// The sums since the creation.
    pub fn get_totals(&self) -> TransferTotals {
        self.lock_state().totals
    }

    /// The time spent waiting for this peer's own rate limit.
    pub fn get_throttled_duration(&self) -> Duration {
        self.lock_state().throttled_duration
    }

    /// Whether any part of a response has arrived.
    pub fn has_response(&self) -> bool {
        self.lock_state().has_response
    }

    /// Runs `future`, and fails with `Timeout` once the requests have been silent for `timeout`, or
    /// have fallen behind 1 kB/s by that long. Earlier progress does not count.
    pub async fn run_until_stall<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, NetError> {
        let initial_credit = self.lock_state().credit;
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = self.wait_for_stall(timeout, initial_credit) => Err(NetError::Timeout),
        }
    }

    async fn wait_for_stall(&self, timeout: Duration, mut used_credit: Duration) {
        let mut deadline = Instant::now() + timeout;
        while deadline > Instant::now() {
            sleep_until(deadline).await;
            let state = self.lock_state();
            deadline = (deadline + (state.credit - used_credit)).min(state.active_at + timeout);
            used_credit = state.credit;
        }
    }

    pub(crate) fn record_response(&self) {
        self.update_states(|state| state.has_response = true);
    }

    /// Counts the duration of `wait`, which is for this peer's own rate limit, as progress.
    pub(crate) async fn run_throttled_wait(&self, wait: impl Future<Output = ()>) {
        let mut wait = std::pin::pin!(wait);
        if (&mut wait).now_or_never().is_none() {
            self.update_states(|state| {
                state.active_at = Instant::now();
                state.throttled_count += 1;
            });
            let _guard = ThrottledWait(self);
            wait.await;
        }
    }

    fn lock_state(&self) -> parking_lot::MutexGuard<'_, ProgressState> {
        let mut state = self.0.state.lock();
        if state.throttled_count > 0 {
            let wait = state.active_at.elapsed();
            state.throttled_duration += wait;
            state.add_credit(wait);
        }
        state
    }

    fn update_states(&self, update: impl Fn(&mut ProgressState)) {
        for progress in std::iter::successors(Some(self), |progress| progress.0.parent.as_ref()) {
            update(&mut progress.lock_state());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(4);

    /// The seconds until a stall, if a child transfers `bytes_per_second` for 100 s.
    async fn measure_seconds_until_stall(bytes_per_second: usize) -> u64 {
        let (progress, started_at) = (TransferProgress::default(), Instant::now());
        let transfer = async {
            for _ in 0..1000 {
                sleep(Duration::from_millis(100)).await;
                progress.create_child().add_bytes(bytes_per_second / 10);
            }
            std::future::pending::<()>().await;
        };
        assert!(progress.run_until_stall(TIMEOUT, transfer).await.is_err());
        started_at.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn only_silence_or_a_rate_below_the_minimum_is_a_stall() {
        assert_eq!(measure_seconds_until_stall(0).await, 4);
        assert_eq!(measure_seconds_until_stall(500).await, 7);
        assert_eq!(measure_seconds_until_stall(2000).await, 104);
        assert_eq!(measure_seconds_until_stall(2_000_000).await, 104);
    }

    #[tokio::test(start_paused = true)]
    async fn wait_for_the_own_rate_limit_is_no_stall() {
        let progress = TransferProgress::default();
        let wait = progress.run_throttled_wait(sleep(10 * TIMEOUT));
        assert!(progress.run_until_stall(TIMEOUT, wait).await.is_ok());
        assert_eq!(progress.get_totals().duration, 10 * TIMEOUT);
    }
}
