//! A bound on the sum of the receive windows of many connections.
//!
//! QUIC buffers up to one window of unread bytes for each connection, and cannot revoke a window.

use std::sync::Arc;

use parking_lot::Mutex;

/// The window until the remote side has proved the network secret.
pub(super) const UNAUTHENTICATED_WINDOW_BYTES: u32 = 64 << 10;
/// The window of an authenticated connection without a share. Carries 13 Mbit/s at 80 ms.
const MIN_WINDOW_BYTES: u32 = 128 << 10;
const BUDGET_BYTES: u32 = 256 << 20;
/// A share is this fraction of the unused budget. The first is 16 stream windows, so that blocked
/// bulk streams do not block the connection's other streams.
const SHARE_DIVISOR: u32 = 32;

/// Counts the bytes of all shares.
#[derive(Clone, Default)]
pub(super) struct WindowBudget(Arc<Mutex<u32>>);

/// One connection's part of a budget, released on drop.
pub(super) struct WindowShare {
    budget: WindowBudget,
    byte_count: u32,
}

impl WindowShare {
    pub fn new(budget: &WindowBudget) -> Self {
        Self {
            budget: budget.clone(),
            byte_count: 0,
        }
    }

    /// Grows the share if the budget allows at least twice as much, and returns the window.
    pub fn expand_window(&mut self) -> u32 {
        let mut used_bytes = self.budget.0.lock();
        let available_bytes = (BUDGET_BYTES - *used_bytes) / SHARE_DIVISOR;
        if available_bytes >= 2 * self.byte_count {
            *used_bytes += available_bytes - self.byte_count;
            self.byte_count = available_bytes;
        }
        MIN_WINDOW_BYTES + self.byte_count
    }
}

impl Drop for WindowShare {
    fn drop(&mut self) {
        *self.budget.0.lock() -= self.byte_count;
    }
}

#[test]
fn small_window_grows_after_other_connections_close() {
    let budget = WindowBudget::default();
    let mut shares = Vec::from_iter((0..2048).map(|_| WindowShare::new(&budget)));
    let windows = Vec::from_iter(shares.iter_mut().map(WindowShare::expand_window));
    assert!(windows.iter().sum::<u32>() <= 512 << 20);
    assert_eq!(windows.last(), Some(&MIN_WINDOW_BYTES));
    shares.drain(..2047);
    assert_eq!(shares[0].expand_window(), windows[0]);
}
