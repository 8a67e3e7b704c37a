//! How long an incoming stream has waited for its remote side, and its preemption.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::NetError;

/// Each transferred byte cancels this much waiting, so a stream at 1 kB/s has no lag.
pub(crate) const CREDIT_PER_BYTE: Duration = Duration::from_millis(1);

/// Shared by both halves of a stream and by its reservations.
#[derive(Default)]
pub(crate) struct StreamActivity {
    state: Mutex<ActivityState>,
    preemption: SetOnce<()>,
}

struct ActivityState {
    /// The running reads and writes.
    transfer_count: u8,
    /// Set before the first transfer and during each one. `lag` excludes the time since.
    waiting_since: Option<Instant>,
    lag: Duration,
}

impl Default for ActivityState {
    fn default() -> Self {
        Self {
            transfer_count: 0,
            waiting_since: Some(Instant::now()),
            lag: Duration::ZERO,
        }
    }
}

/// Counts a read or write as running until dropped.
struct TransferGuard<'a> {
    activity: &'a StreamActivity,
    byte_count: usize,
}

impl<'a> TransferGuard<'a> {
    fn new(activity: &'a StreamActivity) -> Self {
        let mut state = activity.state.lock();
        state.transfer_count += 1;
        state.waiting_since.get_or_insert_with(Instant::now);
        Self {
            activity,
            byte_count: 0,
        }
    }
}

impl Drop for TransferGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.activity.state.lock();
        let credit = CREDIT_PER_BYTE * self.byte_count as u32;
        state.lag = state.get_lag().unwrap_or_default().saturating_sub(credit);
        state.transfer_count -= 1;
        state.waiting_since = (state.transfer_count > 0).then(Instant::now);
    }
}

impl ActivityState {
    fn get_lag(&self) -> Option<Duration> {
        Some(self.lag + self.waiting_since?.elapsed())
    }
}

impl StreamActivity {
    /// Runs a read or write that returns its byte count. Fails once the stream is preempted.
    pub async fn run_transfer(
        &self,
        operation: impl Future<Output = Result<usize, NetError>>,
    ) -> Result<usize, NetError> {
        let mut transfer = TransferGuard::new(self);
        transfer.byte_count = tokio::select! {
            biased;
            _ = self.preemption.wait() => Err(NetError::Overloaded("one peer's share of a quota")),
            result = operation => result,
        }?;
        Ok(transfer.byte_count)
    }

    /// The waiting time that transferred bytes do not account for. `None` during local work.
    pub fn get_lag(&self) -> Option<Duration> {
        self.state.lock().get_lag()
    }

    /// Fails the running and all later reads and writes.
    pub fn preempt_stream(&self) {
        self.preemption.set(()).ok();
    }
}
