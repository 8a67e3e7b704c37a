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
/// An unrequested record grows the window by its size divided by this, up to the following size.
const UNREQUESTED_GROWTH_DIVISOR: usize = 8;
const MAX_UNTESTED_WINDOW_BYTES: usize = 2 << 20;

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

    /// Only `requested_bytes` grow the window in full, because other records do not test the link.
    pub fn handle_answer(&mut self, requested_bytes: usize) {
        if let Some((offered_at, offered_bytes)) = self.unanswered_offers.pop_front() {
            self.window_bytes = match offered_at.elapsed() < TARGET_LATENCY {
                true => {
                    let growth_bytes = ((offered_bytes - requested_bytes)
                        / UNREQUESTED_GROWTH_DIVISOR)
                        .min(MAX_UNTESTED_WINDOW_BYTES.saturating_sub(self.window_bytes));
                    self.window_bytes + requested_bytes + growth_bytes
                }
                false => MIN_WINDOW_BYTES.max(self.window_bytes.saturating_sub(offered_bytes / 2)),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers `total_bytes` that the receiver does not request, and returns the round trip count.
    fn offer_unrequested_bytes(window: &mut OfferWindow, mut total_bytes: usize) -> usize {
        let mut round_trip_count = 0;
        while total_bytes > 0 {
            while let offered_bytes @ 1.. = window.get_offer_bytes() {
                window.add_offer(offered_bytes);
                total_bytes = total_bytes.saturating_sub(offered_bytes);
            }
            while !window.unanswered_offers.is_empty() {
                window.handle_answer(0);
            }
            round_trip_count += 1;
        }
        round_trip_count
    }

    #[tokio::test(start_paused = true)]
    async fn unrequested_records_take_few_round_trips() {
        let round_trip_count = offer_unrequested_bytes(&mut OfferWindow::default(), 80_000_000);
        assert!(
            round_trip_count < 80,
            "round_trip_count is {round_trip_count}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn unrequested_records_keep_the_window_small() {
        for (total_bytes, max_window_bytes) in [(3_000_000, 512 << 10), (1 << 30, 2 << 20)] {
            let mut window = OfferWindow::default();
            offer_unrequested_bytes(&mut window, total_bytes);
            assert!(window.window_bytes <= max_window_bytes);
        }
    }
}
