//! Limits the share of time that `lumen_completeness` takes.
//!
//! One judgment compares every pending range with every holder, and each holder causes several events.
//! With a hundred holders on a busy machine, a judgment per event would leave no time for heartbeats.

use std::sync::Arc;
use std::time::Duration;

use lumen_completeness::Event;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::SliceManager;

/// The inverse of the share of time.
const COST_FACTOR: u32 = 20;
/// Unused time accumulates for this long, so that an ordinary catch-up is not delayed.
const BURST_PERIOD: Duration = Duration::from_secs(2);
/// Bounds the effect of a suspend during an event.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);

pub(crate) struct JudgmentPacer {
    /// When the events so far are paid for.
    settled_at: Mutex<Instant>,
    is_deferred: watch::Sender<bool>,
}

impl JudgmentPacer {
    pub(super) fn new() -> Self {
        Self {
            settled_at: Mutex::new(Instant::now()),
            is_deferred: watch::Sender::default(),
        }
    }

    /// `apply_event` is told whether it may defer the judgment, and returns whether one is deferred.
    pub(super) fn run_event(&self, apply_event: impl FnOnce(bool) -> bool) {
        let started_at = Instant::now();
        let is_deferred = apply_event(self.get_due_time(started_at) > started_at);
        self.charge_duration(started_at.elapsed());
        (self.is_deferred).send_if_modified(|it| std::mem::replace(it, is_deferred) != is_deferred);
    }

    /// Makes the deferrable events of the next `duration` share one judgment.
    pub fn defer_judgments(&self, duration: Duration) {
        let (now, mut settled_at) = (Instant::now(), self.settled_at.lock());
        if *settled_at <= now + BURST_PERIOD {
            *settled_at = now + BURST_PERIOD + duration;
        }
    }

    /// Waits until the duties reflect all earlier events.
    pub async fn wait_for_judgment(&self) {
        let mut changes = self.is_deferred.subscribe();
        if *changes.borrow_and_update() {
            // A later event may be deferred again before this task runs.
            let _ = changes.changed().await;
        }
    }

    fn charge_duration(&self, duration: Duration) {
        let (now, mut settled_at) = (Instant::now(), self.settled_at.lock());
        *settled_at =
            (now.max(*settled_at) + COST_FACTOR * duration).min(now + BURST_PERIOD + MAX_DEFERRAL);
    }

    fn get_due_time(&self, now: Instant) -> Instant {
        now + (*self.settled_at.lock() - now).saturating_sub(BURST_PERIOD)
    }

    async fn wait_until_due(&self) {
        let _ = self.is_deferred.subscribe().wait_for(|it| *it).await;
        sleep_until(self.get_due_time(Instant::now())).await;
    }
}

pub(super) async fn run_judgment_loop(slice: Arc<SliceManager>) {
    loop {
        slice.judgment_pacer.wait_until_due().await;
        let mut state = slice.lock_state();
        if state.completeness.has_deferred_judgment() {
            slice.apply_event(&mut state, Event::JudgmentDue);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deferral_is_proportional_to_the_time_beyond_the_burst_and_bounded() {
        for (duration_ms, expected_ms) in [(100, None), (150, Some(1000)), (60_000, Some(10_000))] {
            let (pacer, started_at) = (JudgmentPacer::new(), Instant::now());
            pacer.charge_duration(Duration::from_millis(duration_ms));
            pacer.run_event(|may_defer| may_defer);
            let result = tokio::time::timeout(2 * MAX_DEFERRAL, pacer.wait_until_due()).await;
            let deferral_ms = result.ok().map(|()| started_at.elapsed().as_millis());
            assert_eq!(deferral_ms, expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn later_deferral_does_not_prolong_the_wait_for_a_judgment() {
        let pacer = JudgmentPacer::new();
        assert!(pacer.wait_for_judgment().now_or_never().is_some());
        pacer.run_event(|_| true);
        let mut wait = Box::pin(pacer.wait_for_judgment());
        assert!(wait.as_mut().now_or_never().is_none());
        pacer.run_event(|_| false);
        pacer.run_event(|_| true);
        assert!(wait.now_or_never().is_some());
    }
}
