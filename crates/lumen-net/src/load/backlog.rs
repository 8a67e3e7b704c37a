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
/// Unless own writes are slow, the backlog of the ring is at most this multiple of the median report.
const MAX_MEDIAN_FACTOR: u32 = 6;
/// Own writes are slow while a request has run for this long, which exceeds a hedge around one slow peer.
const MIN_STALL_DURATION: Duration = Duration::from_millis(1000);
/// They are also slow after this many slow requests in a row, for [`REPORT_LIFETIME`].
const MIN_SLOW_REQUEST_COUNT: usize = 2;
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
    /// The end of the latest request, if it was slow, and the number of slow ones in a row.
    slow_requests: Option<(Instant, usize)>,
    /// When the running requests started, in ascending order.
    request_times: VecDeque<Instant>,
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

    /// Records the start of a client's write request.
    pub fn start_request(&mut self, now: Instant) {
        self.request_times.push_back(now);
    }

    pub fn finish_request(&mut self, now: Instant, started_at: Instant, is_slow: bool) {
        if let Ok(index) = self.request_times.binary_search(&started_at) {
            self.request_times.remove(index);
        }
        let earlier_count = self.slow_requests.map_or(0, |(_, count)| count);
        self.slow_requests = is_slow.then_some((now, earlier_count + 1));
    }

    pub fn is_peer_busy(&self, now: Instant, peer_id: &PeerId) -> bool {
        self.reports.iter().any(|report| {
            report.peer_id == *peer_id
                && report.backlog > MAX_NORMAL_BACKLOG
                && now - report.received_at < BUSY_DURATION
        })
    }

    /// The backlog that paces writes. A slow minority counts only if own writes show that they need it.
    pub fn get_ring_backlog(&self, now: Instant) -> Duration {
        let were_writes_slow = self.slow_requests.is_some_and(|(ended_at, count)| {
            count >= MIN_SLOW_REQUEST_COUNT && now - ended_at < REPORT_LIFETIME
        });
        let is_stalled =
            (self.request_times.front()).is_some_and(|time| now - *time >= MIN_STALL_DURATION);
        self.summarize_reports(now, were_writes_slow || is_stalled)
    }

    /// The backlog of the ring by the reports alone. Packet loss and large batches also make own writes slow.
    pub fn get_broad_backlog(&self, now: Instant) -> Duration {
        self.summarize_reports(now, false)
    }

    /// The backlog of the busiest contacts, because a mean would miss an overload of the public peers.
    fn summarize_reports(&self, now: Instant, includes_minority: bool) -> Duration {
        if self.reports.iter().all(|report| report.backlog.is_zero()) {
            return Duration::ZERO;
        }
        let mut backlogs = [Duration::ZERO; MAX_REPORT_COUNT];
        for (backlog, report) in backlogs.iter_mut().zip(&self.reports) {
            if !report.backlog.is_zero() {
                let remaining_time = REPORT_LIFETIME.saturating_sub(now - report.received_at);
                *backlog =
                    (report.backlog).mul_f64(remaining_time.div_duration_f64(REPORT_LIFETIME));
            }
        }
        backlogs.sort_unstable_by_key(|backlog| Reverse(*backlog));
        let backlog = backlogs[RANKS].iter().sum::<Duration>() / RANKS.len() as u32;
        let report_count =
            (self.reports).partition_point(|it| now - it.received_at < REPORT_LIFETIME);
        match includes_minority {
            true => backlog,
            false => backlog.min(MAX_MEDIAN_FACTOR * backlogs[report_count / 2]),
        }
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
    fn backlog_of_a_minority_counts_in_a_busy_ring_until_its_reports_expire() {
        let now = Instant::now();
        let backlogs = create_backlogs(now, &[900, 100, 100, 100].repeat(4));
        assert_eq!(backlogs.get_ring_backlog(now), Duration::from_millis(600));
        let expired_at = now + REPORT_LIFETIME;
        assert_eq!(backlogs.get_ring_backlog(expired_at), Duration::ZERO);
    }

    #[test]
    fn backlog_of_a_minority_among_idle_peers_counts_only_while_writes_are_slow() {
        let now = Instant::now();
        let mut backlogs = create_backlogs(now, &[900, 900, 900, 900, 0, 0, 0, 0, 0]);
        for (is_slow, expected_ms) in [(true, 0), (true, 900), (false, 0)] {
            backlogs.finish_request(now, now, is_slow);
            assert_eq!(backlogs.get_ring_backlog(now).as_millis(), expected_ms);
        }
        backlogs.start_request(now);
        assert!(backlogs.get_ring_backlog(now + MIN_STALL_DURATION) > MAX_NORMAL_BACKLOG);
        assert!(
            backlogs
                .get_broad_backlog(now + MIN_STALL_DURATION)
                .is_zero()
        );
    }

    #[test]
    fn own_backlog_is_normal_3_seconds_after_a_suspend() {
        let (mut backlogs, now) = (Backlogs::default(), Instant::now());
        backlogs.add_own_sample(now, Duration::from_hours(5));
        assert_eq!(backlogs.get_own_backlog(now), MAX_BACKLOG);
        assert!(backlogs.get_own_backlog(now + Duration::from_secs(3)) < MAX_NORMAL_BACKLOG);
    }
}
