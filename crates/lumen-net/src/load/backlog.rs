//! The backlogs of this peer and of its contacts. No I/O.
//!
//! A backlog is the time for which a datagram waits until its receiver handles it. Each peer measures
//! its own and reports it in every reply. Unlike a round trip, it includes no distance, jitter or loss.

use std::collections::VecDeque;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

/// A peer or a ring with a longer backlog is overloaded.
pub const MAX_NORMAL_BACKLOG: Duration = Duration::from_millis(250);
/// A longer wait, as during a suspend, counts as this.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
/// The time constant with which the own backlog decays.
const DECAY_SECONDS: f64 = 1.0;
const MAX_REPORT_COUNT: usize = 16;
/// Older reports count only if there are fewer than [`MIN_REPORT_COUNT`] newer ones.
const MAX_REPORT_AGE: Duration = Duration::from_secs(3);
const MIN_REPORT_COUNT: usize = 4;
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
                && now - report.received_at < MAX_REPORT_AGE
        })
    }

    /// The mean backlog of the recent contacts. It omits the longest, because a quorum does not wait
    /// for one slow peer. A median would miss an overload of only the public peers.
    pub fn get_ring_backlog(&self, now: Instant) -> Duration {
        let (mut sum, mut longest, mut report_count) = (Duration::ZERO, Duration::ZERO, 0);
        for report in &self.reports {
            let age = now - report.received_at;
            if age >= REPORT_LIFETIME || age >= MAX_REPORT_AGE && report_count >= MIN_REPORT_COUNT {
                break;
            }
            sum += report.backlog;
            longest = longest.max(report.backlog);
            report_count += 1;
        }
        (sum - longest) / (report_count.max(2) - 1) as u32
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
        assert!(!backlogs.is_peer_busy(now + MAX_REPORT_AGE, &PeerId([0; 32])));
        assert_eq!(backlogs.get_ring_backlog(now), Duration::ZERO);
    }

    #[test]
    fn backlog_of_a_minority_counts_until_its_reports_expire() {
        let now = Instant::now();
        let backlogs = create_backlogs(now, &[900, 0, 0, 900, 0, 0, 900]);
        assert_eq!(backlogs.get_ring_backlog(now), Duration::from_millis(300));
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
