//! The backlogs of this peer and of its contacts. No I/O.
//!
//! A backlog is the time for which a datagram waits until its receiver handles it. Each peer measures
//! its own and reports it in every datagram. Unlike a round trip, it includes no distance, jitter or loss.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

/// A peer or a ring with a longer backlog is overloaded.
pub const MAX_NORMAL_BACKLOG: Duration = Duration::from_millis(200);
/// A longer wait, as during a suspend, counts as this.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
/// The time constant with which the own backlog decays.
const DECAY_SECONDS: f64 = 1.0;
/// A shorter delay of a datagram or a timer can come from one long job.
pub const MIN_SHORTAGE_DELAY: Duration = Duration::from_millis(100);
const MAX_REPORT_COUNT: usize = 16;
/// The reports that count toward the backlog of the ring, in descending order.
const RANKS: Range<usize> = 1..4;
/// A peer counts as busy for this long after its report.
const BUSY_DURATION: Duration = Duration::from_secs(3);
/// A reported backlog falls to zero in this time. An author of few writes hears little between them.
const REPORT_LIFETIME: Duration = Duration::from_secs(8);

struct BacklogReport {
    peer_id: PeerId,
    received_at: Instant,
    backlog: Duration,
}

#[derive(Default)]
pub(super) struct Backlogs {
    /// The latest peak of the own backlog, with its time.
    own_peak: Option<(Instant, Duration)>,
    /// The latest report of each peer, newest first.
    reports: VecDeque<BacklogReport>,
}

impl Backlogs {
    pub fn add_own_sample(&mut self, now: Instant, backlog: Duration) {
        if backlog > self.get_own_backlog(now) {
            self.own_peak = Some((now, backlog.min(MAX_BACKLOG)));
        }
    }

    pub fn get_own_backlog(&self, now: Instant) -> Duration {
        self.own_peak.map_or(Duration::ZERO, |(time, backlog)| {
            backlog.mul_f64((-(now - time).as_secs_f64() / DECAY_SECONDS).exp())
        })
    }

    pub fn add_report(&mut self, now: Instant, peer_id: PeerId, backlog: Duration) {
        self.reports.retain(|report| report.peer_id != peer_id);
        self.reports.truncate(MAX_REPORT_COUNT - 1);
        self.reports.push_front(BacklogReport {
            peer_id,
            received_at: now,
            backlog: backlog.min(MAX_BACKLOG),
        });
    }

    pub fn is_peer_busy(&self, now: Instant, peer_id: &PeerId) -> bool {
        self.reports.iter().any(|report| {
            report.peer_id == *peer_id
                && report.backlog > MAX_NORMAL_BACKLOG
                && now - report.received_at < BUSY_DURATION
        })
    }

    /// The backlog of the busiest contacts. It omits the longest, because a quorum does not wait for one
    /// slow peer. A mean would miss an overload of only the public peers, which most writes need.
    pub fn get_ring_backlog(&self, now: Instant) -> Duration {
        let mut backlogs = [Duration::ZERO; MAX_REPORT_COUNT];
        for (backlog, report) in backlogs.iter_mut().zip(&self.reports) {
            if !report.backlog.is_zero() {
                let remaining_time = REPORT_LIFETIME.saturating_sub(now - report.received_at);
                *backlog =
                    (report.backlog).mul_f64(remaining_time.div_duration_f64(REPORT_LIFETIME));
            }
        }
        backlogs.sort_unstable_by_key(|backlog| Reverse(*backlog));
        backlogs[RANKS].iter().sum::<Duration>() / RANKS.len() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_backlogs(now: Instant, backlogs_ms: &[u64]) -> Backlogs {
        let mut backlogs = Backlogs::default();
        for (number, &backlog_ms) in (0..).zip(backlogs_ms) {
            backlogs.add_report(now, PeerId([number; 32]), Duration::from_millis(backlog_ms));
        }
        backlogs
    }

    #[test]
    fn one_slow_peer_is_busy_and_no_backlog_of_the_ring() {
        let now = Instant::now();
        let backlogs = create_backlogs(now, &[900, 0, 0]);
        assert!(backlogs.is_peer_busy(now, &PeerId([0; 32])));
        assert!(!backlogs.is_peer_busy(now, &PeerId([1; 32])));
        assert!(!backlogs.is_peer_busy(now + BUSY_DURATION, &PeerId([0; 32])));
        assert_eq!(backlogs.get_ring_backlog(now), Duration::ZERO);
    }

    #[test]
    fn backlog_of_a_minority_counts_until_its_reports_expire() {
        let now = Instant::now();
        let backlogs = create_backlogs(now, &[900, 0, 0, 0, 900, 0, 0, 0, 900, 0, 0, 0]);
        assert_eq!(backlogs.get_ring_backlog(now), Duration::from_millis(600));
        let expired_at = now + REPORT_LIFETIME;
        assert_eq!(backlogs.get_ring_backlog(expired_at), Duration::ZERO);
    }

    #[test]
    fn own_backlog_is_normal_3_seconds_after_a_suspend() {
        let (mut backlogs, now) = (Backlogs::default(), Instant::now());
        backlogs.add_own_sample(now, Duration::from_hours(5));
        assert_eq!(backlogs.get_own_backlog(now), MAX_BACKLOG);
        assert!(backlogs.get_own_backlog(now + Duration::from_secs(3)) < MAX_NORMAL_BACKLOG);
    }
}
