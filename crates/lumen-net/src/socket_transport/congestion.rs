//! Congestion control: BBRv3 across the Internet, and CUBIC within a machine or a wired LAN.
//!
//! At 80 ms and 1% loss CUBIC is about ten times slower than BBRv3. On loopback BBRv3 reaches half
//! the throughput of CUBIC. `journal/transport.md` has the measurements.
//!
//! noq's BBRv3 takes the rate of a few small messages for the path's capacity, and then needs many
//! seconds to recover. Most connections carry only small messages before a transfer, so a window
//! that shrinks on an unsaturated path restarts the controller.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use noq::congestion::{Bbr3Config, Controller, ControllerFactory, ControllerMetrics, CubicConfig};
use noq_proto::RttEstimator;

use super::delay_limit::DelayLimit;
use super::endpoint::PACKET_BYTES;

/// 128 packets save 3.5 round trips of slow start against the usual 10.
const INITIAL_WINDOW_BYTES: u64 = 128 * PACKET_BYTES;
/// The bound on the pacing rate. BBR alone sends its initial window as one burst.
const MAX_WINDOWS_PER_ROUND_TRIP: f64 = 3.0;
/// A path whose minimum round-trip time is below this switches to CUBIC.
const LOCAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(2);
/// A path counts as saturated for this long after it last delayed the sender or lost a burst.
const SATURATION_PERIOD: Duration = Duration::from_secs(2);
const MIN_LOST_BURST_BYTES: u64 = 3 * PACKET_BYTES;
/// BBR probes for more bandwidth only every 2 to 3 s. Pacing this much faster lets the window
/// govern instead, so that a connection takes over the share of one that has finished.
const PACING_HEADROOM_FACTOR: f64 = 1.5;
/// Every 5 s, BBR halves its rate for over 200 ms to drain the queue, and the connections of a catch-up
/// do so together. The delay limit keeps that queue short, so on a path without lost bursts BBR
/// restarts from the present window at this age.
const BBR_LIFETIME: Duration = Duration::from_millis(4500);

fn create_bbr(now: Instant, mtu: u16, window_bytes: u64) -> Box<dyn Controller> {
    let mut config = Bbr3Config::default();
    config.initial_window(window_bytes);
    Arc::new(config).build(now, mtu)
}

pub(super) struct AdaptiveControllerFactory;

impl ControllerFactory for AdaptiveControllerFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(AdaptiveController {
            inner: create_bbr(now, mtu, INITIAL_WINDOW_BYTES),
            inner_created_at: now,
            delay_limit: DelayLimit::new(now, INITIAL_WINDOW_BYTES),
            mtu,
            is_local: false,
            saturated_until: now,
            lossy_until: None,
        })
    }
}

#[derive(Debug)]
struct AdaptiveController {
    inner: Box<dyn Controller>,
    inner_created_at: Instant,
    /// Applies unless the path is local.
    delay_limit: DelayLimit,
    mtu: u16,
    is_local: bool,
    saturated_until: Instant,
    /// The end of the [`SATURATION_PERIOD`] of a lost burst, until it has passed.
    lossy_until: Option<Instant>,
}

impl AdaptiveController {
    fn restart_bbr(&mut self, now: Instant, window_bytes: u64) {
        (self.inner, self.inner_created_at) = (create_bbr(now, self.mtu, window_bytes), now);
    }
}

/// Implements notification methods by passing them to the inner controller.
macro_rules! forward_events {
    ($($method:ident($($argument:ident: $argument_type:ty),*);)*) => {
        $(fn $method(&mut self, $($argument: $argument_type),*) {
            self.inner.$method($($argument),*);
        })*
    };
}

impl Controller for AdaptiveController {
    fn on_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        bytes: u64,
        packet_number: u64,
        is_app_limited: bool,
        estimator: &RttEstimator,
    ) {
        if !self.is_local && estimator.min() < LOCAL_ROUND_TRIP_TIME {
            let mut config = CubicConfig::default();
            config.initial_window(INITIAL_WINDOW_BYTES);
            self.inner = Arc::new(config).build(now, self.mtu);
            self.is_local = true;
        }
        self.delay_limit
            .add_acknowledged_packet(bytes, now - sent_at);
        self.inner.on_ack(
            now,
            sent_at,
            bytes,
            packet_number,
            is_app_limited,
            estimator,
        );
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight: u64,
        is_app_limited: bool,
        packet_number: Option<u64>,
    ) {
        self.inner
            .on_end_acks(now, in_flight, is_app_limited, packet_number);
        if self.is_local {
            return;
        }
        self.lossy_until.take_if(|end| now >= *end);
        self.delay_limit.finish_acknowledgement(now, in_flight);
        if !is_app_limited {
            self.saturated_until = now + SATURATION_PERIOD;
            if self.lossy_until.is_none() && now - self.inner_created_at >= BBR_LIFETIME {
                self.restart_bbr(now, self.window());
            }
        } else if now >= self.saturated_until && self.window() < INITIAL_WINDOW_BYTES {
            self.restart_bbr(now, INITIAL_WINDOW_BYTES);
            self.delay_limit.reset_window(now, INITIAL_WINDOW_BYTES);
        } else {
            // One call either clears BBR's expired application-limited marker or sets a new one.
            // Without the second, the next packets would count as a measurement of the path.
            self.inner
                .on_end_acks(now, in_flight, is_app_limited, packet_number);
        }
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent_at: Instant,
        is_persistent: bool,
        is_ecn: bool,
        lost_bytes: u64,
        packet_number: u64,
    ) {
        if is_persistent || is_ecn || lost_bytes >= MIN_LOST_BURST_BYTES {
            self.saturated_until = now + SATURATION_PERIOD;
            self.lossy_until = Some(self.saturated_until);
            self.delay_limit.remove_lost_bytes(lost_bytes);
        }
        self.inner.on_congestion_event(
            now,
            sent_at,
            is_persistent,
            is_ecn,
            lost_bytes,
            packet_number,
        );
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
        self.inner.on_mtu_update(mtu);
    }

    forward_events! {
        on_sent(now: Instant, bytes: u64, packet_number: u64);
        on_packet_sent(now: Instant, bytes: u16, packet_number: u64);
        on_cwnd_limited();
        on_packet_lost(bytes: u16, packet_number: u64, now: Instant);
        on_spurious_congestion_event();
        on_ack_frequency_update(threshold: u64, max_delay: Duration);
    }

    fn window(&self) -> u64 {
        if self.is_local {
            self.inner.window()
        } else {
            self.inner.window().min(self.delay_limit.window_bytes())
        }
    }

    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = self.inner.metrics();
        // A short queue drops packets before the delay limit applies.
        if let (Some(rate), None) = (&mut metrics.pacing_rate, self.lossy_until) {
            *rate = (*rate as f64 * PACING_HEADROOM_FACTOR) as u64;
        }
        if let (Some(rate), Some(time)) =
            (&mut metrics.pacing_rate, self.delay_limit.get_base_time())
        {
            let max_rate = MAX_WINDOWS_PER_ROUND_TRIP * self.window() as f64 / time.as_secs_f64();
            *rate = (*rate).min(max_rate as u64);
        }
        metrics
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self {
            inner: self.inner.clone_box(),
            ..*self
        })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pacing_has_no_headroom_for_a_period_after_a_lost_burst() {
        let has_headroom = |controller: &dyn Controller| {
            let controller = controller.clone_box().into_any();
            let controller: &AdaptiveController = controller.downcast_ref().unwrap();
            controller.metrics().pacing_rate > controller.inner.metrics().pacing_rate
        };
        let now = Instant::now();
        let mut controller = Arc::new(AdaptiveControllerFactory).build(now, 1200);
        controller.on_congestion_event(now, now, false, false, 1200, 0);
        assert!(has_headroom(&*controller));
        controller.on_congestion_event(now, now, false, false, MIN_LOST_BURST_BYTES, 1);
        controller.on_end_acks(now + SATURATION_PERIOD / 2, 0, false, Some(2));
        assert!(!has_headroom(&*controller));
        controller.on_end_acks(now + SATURATION_PERIOD, 0, false, Some(3));
        assert!(has_headroom(&*controller));
    }

    #[test]
    fn lost_burst_shrinks_the_window_at_once() {
        let now = Instant::now();
        let mut controller = Arc::new(AdaptiveControllerFactory).build(now, 1200);
        controller.on_congestion_event(now, now, false, false, 1200, 0);
        assert_eq!(controller.window(), INITIAL_WINDOW_BYTES);
        controller.on_congestion_event(now, now, false, false, INITIAL_WINDOW_BYTES / 2, 1);
        assert_eq!(controller.window(), INITIAL_WINDOW_BYTES / 2);
    }

    #[test]
    fn bbr_restarts_from_its_window_unless_a_burst_was_lost() {
        let now = Instant::now();
        let mut controller = Arc::new(AdaptiveControllerFactory).build(now, 1200);
        let lost_at = now + BBR_LIFETIME;
        controller.on_congestion_event(lost_at, now, true, false, MIN_LOST_BURST_BYTES, 0);
        let window_bytes = controller.window();
        controller.on_end_acks(lost_at, 0, false, Some(1));
        assert!(controller.initial_window() > window_bytes);
        controller.on_end_acks(lost_at + SATURATION_PERIOD, 0, false, Some(2));
        assert_eq!(controller.initial_window(), window_bytes);
    }

    #[test]
    fn small_window_is_kept_only_while_the_path_is_saturated() {
        let now = Instant::now();
        let mut controller = Arc::new(AdaptiveControllerFactory).build(now, 1200);
        controller.on_congestion_event(now, now, true, false, MIN_LOST_BURST_BYTES, 0);
        controller.on_end_acks(now + SATURATION_PERIOD / 2, 0, true, Some(1));
        assert!(controller.window() < INITIAL_WINDOW_BYTES);
        controller.on_end_acks(now + SATURATION_PERIOD * 2, 0, false, Some(2));
        assert!(controller.window() < INITIAL_WINDOW_BYTES);
        controller.on_end_acks(now + SATURATION_PERIOD * 4, 0, true, Some(3));
        assert_eq!(controller.window(), INITIAL_WINDOW_BYTES);
    }
}
