//! Bounds all retries of a peer by its successes. No I/O.
//!
//! A retry is any request that a failure or a silence causes. Without a bound, an overload causes
//! failures, and their retries sustain the overload. A retransmission that an idle peer answers has
//! repaired a loss instead, and earns further ones.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Enough for the requests that are in flight when several contacts die at once.
const MAX_TOKEN_COUNT: f64 = 100.0;
/// Lets a peer without any response retry.
const TOKENS_PER_SECOND: f64 = 2.0;
const TOKENS_PER_RESPONSE: f64 = 1.0;
/// What a response earns for each retransmission that has preceded it, outside an overload. It also pays for
/// the requests that the same packet loss has hedged and then canceled.
const TOKENS_PER_REPAIRED_LOSS: f64 = 3.0;
/// The weight of one response in the mean number of lost transmissions.
const LOSS_SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// The transmissions per response on a path that loses half of the packets in each direction.
const MAX_LOSS_FACTOR: u32 = 4;
/// The tokens that one retry takes in an overload. Retries repair a loss, but add to a backlog.
const OVERLOAD_COST: f64 = 5.0;
/// An overload counts for this long after its latest sign.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);

/// Which part of the [`RetryBudget`] a retry may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryClass {
    /// A client or failure detection waits for it. It may use all tokens.
    Foreground,
    /// Nobody waits for it, or its destination is already silent. It leaves half of the tokens.
    Background,
}

struct TokenBucket {
    /// Negative after a retry that cost more than was left.
    token_count: f64,
    updated_at: Instant,
    overloaded_until: Instant,
    /// The own backlog makes no retry dearer, because the retry adds to the backlog of its receiver.
    backlogged_until: Instant,
    /// The lost transmissions per recent response.
    mean_loss_count: f64,
}

impl TokenBucket {
    fn add_tokens(&mut self, now: Instant, token_count: f64) {
        let seconds = now.saturating_duration_since(self.updated_at).as_secs_f64();
        self.updated_at = self.updated_at.max(now);
        self.token_count =
            MAX_TOKEN_COUNT.min(self.token_count + token_count + TOKENS_PER_SECOND * seconds);
    }
}

/// The one token bucket for the retransmissions, hedges, polls, probes and handoffs of a peer.
pub struct RetryBudget(Mutex<TokenBucket>);

impl RetryBudget {
    /// Creates a full budget.
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(TokenBucket {
            token_count: MAX_TOKEN_COUNT,
            updated_at: now,
            overloaded_until: now,
            backlogged_until: now,
            mean_loss_count: 0.0,
        }))
    }

    /// Returns whether `request_count` retries may be sent, and if so takes their tokens. They are
    /// granted together, so a large `request_count` delays later retries and not its own.
    pub fn try_spend(&self, now: Instant, class: RetryClass, request_count: usize) -> bool {
        let bucket = &mut *self.0.lock();
        bucket.add_tokens(now, 0.0);
        let reserved_count = match class {
            RetryClass::Foreground => 0.0,
            RetryClass::Background => MAX_TOKEN_COUNT / 2.0,
        };
        let cost = match now < bucket.overloaded_until {
            true => OVERLOAD_COST,
            false => 1.0,
        };
        let is_granted = bucket.token_count >= reserved_count + cost;
        if is_granted {
            bucket.token_count -= (cost * request_count as f64).min(MAX_TOKEN_COUNT / 2.0);
        }
        is_granted
    }

    /// Whether this peer or its contacts have recently had a backlog.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        let bucket = self.0.lock();
        now < bucket.overloaded_until.max(bucket.backlogged_until)
    }

    /// Adds a response to a request of which `loss_count` earlier transmissions got no reply.
    pub(super) fn add_response(&self, now: Instant, loss_count: u32) {
        let bucket = &mut *self.0.lock();
        let loss_count = match now < bucket.overloaded_until {
            true => 0.0,
            false => f64::from(loss_count),
        };
        bucket.mean_loss_count += LOSS_SAMPLE_WEIGHT * (loss_count - bucket.mean_loss_count);
        let token_count = TOKENS_PER_RESPONSE + TOKENS_PER_REPAIRED_LOSS * loss_count;
        bucket.add_tokens(now, token_count);
    }

    /// The transmissions that a response has recently needed, so that this many unanswered ones count
    /// as one failure. It is 1 in an overload.
    pub(crate) fn get_loss_factor(&self, now: Instant) -> u32 {
        let bucket = self.0.lock();
        match now < bucket.overloaded_until {
            true => 1,
            false => MAX_LOSS_FACTOR.min(1 + bucket.mean_loss_count.round() as u32),
        }
    }

    pub(super) fn record_own_backlog(&self, now: Instant) {
        self.0.lock().backlogged_until = now + OVERLOAD_DURATION;
    }

    pub(super) fn record_overload(&self, now: Instant) {
        self.0.lock().overloaded_until = now + OVERLOAD_DURATION;
    }
}

/// A delay that doubles after each failure.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    delay: Duration,
}

impl Backoff {
    /// The first delay is `min_delay`.
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self {
            min_delay,
            max_delay,
            delay: min_delay,
        }
    }

    /// Returns the delay before the next retry, and doubles the following one up to `max_delay`.
    pub fn next_delay(&mut self) -> Duration {
        let following_delay = self.max_delay.min(2 * self.delay);
        std::mem::replace(&mut self.delay, following_delay)
    }

    /// Returns to `min_delay`.
    pub fn reset(&mut self) {
        self.delay = self.min_delay;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_retries(budget: &RetryBudget, now: Instant, class: RetryClass) -> usize {
        (0..)
            .take_while(|_| budget.try_spend(now, class, 1))
            .count()
    }

    #[test]
    fn background_retries_leave_half_of_the_tokens() {
        let now = Instant::now();
        let budget = RetryBudget::new(now);
        assert_eq!(count_retries(&budget, now, RetryClass::Background), 50);
        assert_eq!(count_retries(&budget, now, RetryClass::Foreground), 50);
    }

    #[test]
    fn time_and_responses_earn_a_fifth_of_the_retries_in_an_overload() {
        for (is_overloaded, expected_count) in [(false, 30), (true, 6)] {
            let mut now = Instant::now();
            let budget = RetryBudget::new(now);
            count_retries(&budget, now, RetryClass::Foreground);
            now += Duration::from_secs(5);
            (0..20).for_each(|_| budget.add_response(now, 0));
            if is_overloaded {
                budget.record_overload(now);
            }
            let retry_count = count_retries(&budget, now, RetryClass::Foreground);
            assert_eq!(retry_count, expected_count);
        }
    }

    #[test]
    fn repaired_losses_earn_retries_except_in_an_overload() {
        for (is_overloaded, expected) in [(false, (100, 3)), (true, (6, 1))] {
            let now = Instant::now();
            let budget = RetryBudget::new(now);
            count_retries(&budget, now, RetryClass::Foreground);
            if is_overloaded {
                budget.record_overload(now);
            }
            (0..30).for_each(|_| budget.add_response(now, 2));
            let retry_count = count_retries(&budget, now, RetryClass::Foreground);
            let loss_factor = budget.get_loss_factor(now + OVERLOAD_DURATION);
            assert_eq!((retry_count, loss_factor), expected);
        }
    }

    #[test]
    fn large_background_retry_is_granted_and_leaves_foreground_tokens() {
        let now = Instant::now();
        let budget = RetryBudget::new(now);
        assert!(budget.try_spend(now, RetryClass::Background, 1000));
        assert_eq!(count_retries(&budget, now, RetryClass::Background), 0);
        assert_eq!(count_retries(&budget, now, RetryClass::Foreground), 50);
    }

    #[test]
    fn backoff_doubles_up_to_its_maximum() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        let seconds = [(); 5].map(|()| backoff.next_delay().as_secs());
        assert_eq!(seconds, [1, 2, 4, 5, 5]);
        backoff.reset();
        assert_eq!(backoff.next_delay().as_secs(), 1);
    }
}
