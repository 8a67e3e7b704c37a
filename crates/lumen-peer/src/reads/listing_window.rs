//! Limits the bytes that all listings of a peer request at once to what its link carries in 3 s.

use std::time::Duration;

use lumen_core::MAX_RECORD_BYTES;
use lumen_net::{MAX_BATCH_BYTES, TransferProgress, TransferTotals};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::message::LARGE_TARGET_BYTES;

/// The time in which a full window is to arrive.
pub(super) const TARGET_TRANSFER_DURATION: Duration = Duration::from_secs(3);
/// A smaller step would consist mostly of probes.
const MIN_STEP_BYTES: usize = 16 << 10;
const MIN_WINDOW_BYTES: usize = LARGE_TARGET_BYTES;
/// Steps with hardly any records open the window beyond this only while they fill half of it.
const MAX_UNMEASURED_WINDOW_BYTES: usize = 16 * MIN_STEP_BYTES;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// Bounds the memory and the connections of the running steps.
const MAX_STEP_COUNT: usize = 512;
/// After this long without a step, the peer may be on another link.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// A congestion window over the steps of all listings.
#[derive(Default)]
pub(super) struct ListingWindow {
    /// The parent of every step's progress.
    pub progress: TransferProgress,
    state: Mutex<WindowState>,
    /// Held by the oldest waiting step.
    queue_head: tokio::sync::Mutex<()>,
    step_finished: Notify,
}

#[derive(Default)]
struct WindowState {
    window_bytes: usize,
    reserved_bytes: usize,
    min_share_bytes: usize,
    step_count: usize,
    has_exclusive_step: bool,
    released_at: Option<Instant>,
}

impl WindowState {
    fn try_reserve(&mut self, share_count: usize, is_exclusive: bool) -> Option<usize> {
        let is_idle = self.step_count == 0;
        if is_idle && (self.released_at).is_none_or(|time| time.elapsed() > IDLE_TIMEOUT) {
            (self.window_bytes, self.min_share_bytes) = (MIN_WINDOW_BYTES, MIN_STEP_BYTES);
        }
        let free_bytes = self.window_bytes.saturating_sub(self.reserved_bytes);
        if free_bytes < self.min_share_bytes
            || self.has_exclusive_step
            || (is_exclusive && !is_idle)
        {
            return None;
        }
        let byte_count = (self.window_bytes / share_count.max(1))
            .clamp(self.min_share_bytes, free_bytes.min(MAX_BATCH_BYTES));
        self.reserved_bytes += byte_count;
        self.step_count += 1;
        self.has_exclusive_step = is_exclusive;
        Some(byte_count)
    }

    /// `totals` are those of all steps, during one that transferred `step_bytes`.
    fn resize_window(&mut self, step_bytes: usize, totals: TransferTotals) {
        let duration = totals.duration.max(Duration::from_millis(1));
        let capacity_bytes = (totals.byte_count as f64
            * TARGET_TRANSFER_DURATION.div_duration_f64(duration))
            as usize;
        let current_bytes = self.window_bytes;
        self.window_bytes = if duration > TARGET_TRANSFER_DURATION {
            capacity_bytes.clamp(MIN_WINDOW_BYTES, current_bytes)
        } else if step_bytes < MIN_STEP_BYTES / 2 && duration < TARGET_TRANSFER_DURATION / 3 {
            // The requests of so many steps have measured the link.
            (MAX_UNMEASURED_WINDOW_BYTES.max(2 * self.step_count * MIN_STEP_BYTES))
                .clamp(current_bytes, current_bytes + 2 * MIN_STEP_BYTES)
        } else {
            capacity_bytes.clamp(current_bytes, current_bytes + 2 * step_bytes)
        }
        .min(MAX_WINDOW_BYTES);
        tracing::trace!(
            self.window_bytes,
            self.reserved_bytes,
            step_bytes,
            ?totals,
            "a listing step ended"
        );
    }
}

impl ListingWindow {
    /// Makes every further share large enough for a record of any size.
    pub fn reserve_for_large_records(&self) {
        self.state.lock().min_share_bytes = LARGE_TARGET_BYTES;
    }

    /// The most steps that each of `listing_count` listings should run at once.
    pub fn get_max_step_count(&self, listing_count: usize) -> usize {
        let state = self.state.lock();
        let step_count = state.window_bytes / state.min_share_bytes.max(MIN_STEP_BYTES);
        (step_count.min(MAX_STEP_COUNT) / listing_count).max(1)
    }

    /// The most bytes of the running steps' pages. Each can exceed its share by one record.
    pub fn get_max_queued_bytes(&self) -> usize {
        let state = self.state.lock();
        state.reserved_bytes + state.step_count * MAX_RECORD_BYTES
    }

    /// Waits, in FIFO order, for one of `count_shares` equal shares. An exclusive step
    /// runs alone.
    pub async fn reserve_share(
        &self,
        count_shares: impl Fn() -> usize,
        is_exclusive: bool,
    ) -> StepShare<'_> {
        let _head = self.queue_head.lock().await;
        loop {
            let reserved = (self.state.lock()).try_reserve(count_shares(), is_exclusive);
            if let Some(byte_count) = reserved {
                return StepShare {
                    window: self,
                    byte_count,
                    transferred_bytes: 0,
                    initial_totals: self.progress.get_totals(),
                };
            }
            self.step_finished.notified().await;
        }
    }
}

/// One step's part of the window. Dropping it resizes the window.
pub(super) struct StepShare<'a> {
    window: &'a ListingWindow,
    /// The bytes of records that the step may request from a holder.
    pub byte_count: usize,
    /// Set by the step once it has finished.
    pub transferred_bytes: usize,
    initial_totals: TransferTotals,
}

impl StepShare<'_> {
    /// Whether the listings have kept the link so busy that it may have delayed or lost responses.
    pub fn is_link_congested(&self) -> bool {
        self.measure_transfers().duration > TARGET_TRANSFER_DURATION
    }

    fn measure_transfers(&self) -> TransferTotals {
        let totals = self.window.progress.get_totals();
        TransferTotals {
            byte_count: totals.byte_count - self.initial_totals.byte_count,
            duration: totals.duration - self.initial_totals.duration,
        }
    }
}

impl Drop for StepShare<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.resize_window(self.transferred_bytes, self.measure_transfers());
        state.reserved_bytes -= self.byte_count;
        state.step_count -= 1;
        (state.has_exclusive_step, state.released_at) = (false, Some(Instant::now()));
        self.window.step_finished.notify_one();
    }
}
