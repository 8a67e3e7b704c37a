//! Keeps the offers of a round a few seconds ahead of its transfer. No I/O.
//!
//! The receiver requests a record from only one source, so a slow one must not offer all it has.
//! An offer follows the records requested before it, so the latency of its answer measures the link.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Exceeds what a short stream carries.
const MIN_WINDOW_BYTES: usize = 64 << 10;
/// The window grows after a faster answer, and shrinks after a slower one.
const TARGET_LATENCY: Duration = Duration::from_secs(5);

/// Counts the sizes of the offered records.
pub(super) struct OfferWindow {
    window_bytes: usize,
    /// Oldest first.
    unanswered_offers: VecDeque<(Instant, usize)>,
}

impl Default for OfferWindow {
    fn default() -> Self {
        Self {
            window_bytes: MIN_WINDOW_BYTES,
            unanswered_offers: VecDeque::new(),
        }
    }
}

impl OfferWindow {
    /// The size at which the next offer ends; 0 while the window is full.
    pub fn get_offer_bytes(&self) -> usize {
        let unanswered_bytes: usize = self.unanswered_offers.iter().map(|offer| offer.1).sum();
        match unanswered_bytes < self.window_bytes {
            true => self.window_bytes / 2,
            false => 0,
        }
    }

    pub fn add_offer(&mut self, offered_bytes: usize) {
        (self.unanswered_offers).push_back((Instant::now(), offered_bytes));
    }

    /// Only `requested_bytes` grow the window, because other records do not test the link.
    pub fn handle_answer(&mut self, requested_bytes: usize) {
        if let Some((offered_at, offered_bytes)) = self.unanswered_offers.pop_front() {
            self.window_bytes = match offered_at.elapsed() < TARGET_LATENCY {
                true => self.window_bytes + requested_bytes,
                false => MIN_WINDOW_BYTES.max(self.window_bytes.saturating_sub(offered_bytes / 2)),
            };
        }
    }
}
