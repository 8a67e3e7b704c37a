//! The clock that dates claims.
//!
//! It counts monotonic time, resumes after the stored claims, and takes the later value in every
//! round. A claim is thus later than each one that its store has heard of, whatever the wall clocks
//! show. Network time only gives the first value, and estimates the duration of an outage.

use std::time::Duration;

use lumen_core::Timestamp;

use crate::{Claim, Gap, TIME_RESOLUTION};

/// An outage is measured modulo these 8.9 years. A negative duration thus counts as a long one, and
/// a later restart from the same store still resumes later.
const OUTAGE_MODULUS_US: i64 = 1 << 48;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ClaimClock {
    /// The value at the monotonic time 0. `None` in a new store.
    origin: Option<Timestamp>,
    /// The latest advance that rests on this peer's network time.
    estimated_outage: Option<Gap>,
}

impl ClaimClock {
    pub fn get_time(&self, now: Duration) -> Option<Timestamp> {
        Some(self.origin?.saturating_add(now))
    }

    /// Advances to `time`, unless that is earlier. Returns the skipped period.
    pub fn advance_to(&mut self, now: Duration, time: Timestamp) -> Option<Gap> {
        let start = self.get_time(now);
        self.origin = self.origin.max(Some(time.saturating_sub(now)));
        let start = start.filter(|start| *start < time)?;
        Some(Gap { start, end: time })
    }

    /// Advances by the outage between `claim` and `network_time`.
    pub fn skip_outage(&mut self, now: Duration, claim: &Claim, network_time: Timestamp) {
        let elapsed_us = (network_time.0).wrapping_sub(claim.last_holders.get_network_time().0);
        let is_clock_error = (-(TIME_RESOLUTION.as_micros() as i64)..0).contains(&elapsed_us);
        // Founding gaps are compared without a tolerance.
        if !is_clock_error || claim.is_founding() {
            let duration_us = elapsed_us.rem_euclid(OUTAGE_MODULUS_US);
            let end = Timestamp(claim.get_latest_time().0.saturating_add(duration_us));
            let end = limit_remote_time(end, network_time);
            self.estimated_outage = self.advance_to(now, end).or(self.estimated_outage);
        }
    }

    /// The value of [`HolderSet::estimated_outage`](crate::HolderSet::estimated_outage) at `time`.
    pub fn get_recent_outage(&self, time: Timestamp) -> Option<Gap> {
        (self.estimated_outage)
            .filter(|outage| time.saturating_duration_since(outage.end) <= TIME_RESOLUTION)
    }
}

/// Keeps a forged `time` from saturating the clocks. The limit grows faster than they do.
pub(crate) fn limit_remote_time(time: Timestamp, network_time: Timestamp) -> Timestamp {
    time.min(Timestamp((1 << 61) + 2 * network_time.0.clamp(0, 1 << 60)))
}
