//! How long a search waits for a response before it also asks another peer. No I/O.

use std::time::Duration;

use crate::timing::{SLOW_ROUND_TRIP, TYPICAL_ROUND_TRIP};

/// A query through an introducer takes 2 round trips. After 3, a further peer is asked.
const HEDGE_ROUND_TRIPS: u32 = 3;
/// A returning peer asks peers that have just responded directly.
const RETURN_HEDGE_ROUND_TRIPS: u32 = 2;
/// The weight of the mean deviation in the delay of a look-up's hedge, as in TCP's retransmission timeout.
const DEVIATION_FACTOR: u32 = 4;

/// Moving averages over requests without an introducer, the remote processing time included.
pub(super) struct ResponseTimes {
    round_trip_time: Duration,
    /// The mean and the mean deviation of queries for holders, whose size matters on a slow link.
    lookup_time: Option<(Duration, Duration)>,
}

impl Default for ResponseTimes {
    fn default() -> Self {
        Self {
            round_trip_time: TYPICAL_ROUND_TRIP,
            lookup_time: None,
        }
    }
}

impl ResponseTimes {
    pub fn add_sample(&mut self, duration: Duration, is_lookup: bool) {
        self.round_trip_time = (self.round_trip_time * 7 + duration) / 8;
        if is_lookup {
            self.lookup_time = Some(match self.lookup_time {
                None => (duration, duration / 4),
                Some((mean, deviation)) => (
                    (mean * 7 + duration) / 8,
                    (deviation * 3 + mean.abs_diff(duration)) / 4,
                ),
            });
        }
    }

    /// About a tenth of the routes are offline, so this delay determines the slowest look-ups.
    pub fn get_hedge_delay(&self, is_return: bool, is_direct_lookup: bool) -> Duration {
        let round_trip_count = match is_return {
            true => RETURN_HEDGE_ROUND_TRIPS,
            false => HEDGE_ROUND_TRIPS,
        };
        let lookup_time = self.lookup_time.filter(|_| is_direct_lookup);
        let lookup_delay = lookup_time.map_or(Duration::MAX, |(mean, deviation)| {
            mean + (DEVIATION_FACTOR * deviation).max(mean / 2)
        });
        (lookup_delay.min(self.round_trip_time * round_trip_count))
            .clamp(TYPICAL_ROUND_TRIP, SLOW_ROUND_TRIP)
    }
}

#[test]
fn lookup_is_hedged_early_only_while_response_times_are_uniform() {
    let get_delay_ms = |durations_ms: [u64; 2]| {
        let mut times = ResponseTimes::default();
        for duration_ms in durations_ms.repeat(50) {
            times.add_sample(Duration::from_millis(duration_ms), true);
        }
        [true, false].map(|is_direct| times.get_hedge_delay(false, is_direct).as_millis())
    };
    assert_eq!(get_delay_ms([80, 80]), [120, 240]);
    let [direct_ms, forwarded_ms] = get_delay_ms([20, 200]);
    assert!(direct_ms == forwarded_ms && direct_ms > 300, "{direct_ms}");
}
