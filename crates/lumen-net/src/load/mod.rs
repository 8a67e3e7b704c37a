//! The one load controller of a peer. `journal/load-controller.md` describes it.

mod backlog;
mod controller;
mod queuing_delay;
mod retry_budget;

use std::sync::{Arc, Weak};
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::backlog::{Backlogs, MAX_NORMAL_BACKLOG};
use self::controller::LoadController;
pub use self::controller::Priority;
pub use self::retry_budget::{Backoff, RetryBudget, RetryClass};
use crate::Service;

/// A waiting task notices the end of a delay within this time.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Requests that arrive within about one round trip are one burst.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);
/// The backlog margin is this multiple of the time for which writes have waited without interruption.
const BACKLOG_MARGIN_FACTOR: u32 = 3;
const MAX_BACKLOG_MARGIN: Duration = Duration::from_secs(3);

#[derive(Default)]
struct WaitQueue {
    /// Held by the oldest waiting task.
    head: tokio::sync::Mutex<()>,
    work_finished: Notify,
    /// When the queue was last empty. Each waiting task holds a reference.
    started_at: Mutex<Weak<Instant>>,
}

impl WaitQueue {
    fn add_waiter(&self) -> Arc<Instant> {
        let mut started_at = self.started_at.lock();
        let waiter = (started_at.upgrade()).unwrap_or_else(|| Arc::new(Instant::now()));
        *started_at = Arc::downgrade(&waiter);
        waiter
    }

    fn count_waiters(&self) -> usize {
        self.started_at.lock().strong_count()
    }

    /// For how long tasks have been waiting without interruption.
    fn get_age(&self) -> Duration {
        (self.started_at.lock().upgrade()).map_or(Duration::ZERO, |time| time.elapsed())
    }
}

/// Measures the load of a peer's CPU, disk and link, and paces its work by [`Priority`].
pub struct Load {
    controller: Mutex<LoadController>,
    queues: [WaitQueue; Priority::ALL.len()],
    backlogs: Mutex<Backlogs>,
    retry_budget: Arc<RetryBudget>,
    /// For each [`RetryClass`], held by the task that has waited longest for the budget.
    retry_queues: [tokio::sync::Mutex<()>; 2],
}

impl Default for Load {
    fn default() -> Self {
        Self::new(Arc::new(RetryBudget::new(Instant::now())))
    }
}

impl Load {
    pub(crate) fn new(retry_budget: Arc<RetryBudget>) -> Self {
        Self {
            controller: Mutex::new(LoadController::new(Instant::now())),
            queues: Default::default(),
            backlogs: Mutex::default(),
            retry_budget,
            retry_queues: Default::default(),
        }
    }

    /// Returns whether `request_count` retries may be sent now. See [`RetryBudget`].
    pub fn try_retry(&self, class: RetryClass, request_count: usize) -> bool {
        (self.retry_budget).try_spend(Instant::now(), class, request_count)
    }

    /// Returns whether one retry may be sent to `peer_id` now, which must not be busy.
    pub fn try_retry_peer(&self, class: RetryClass, peer_id: &PeerId) -> bool {
        !self.is_peer_busy(peer_id) && self.try_retry(class, 1)
    }

    /// Waits, in FIFO order within `class`, until `request_count` retries may be sent. It is cancel-safe.
    pub async fn wait_for_retry(&self, class: RetryClass, request_count: usize) {
        let _head = self.retry_queues[class as usize].lock().await;
        while !self.try_retry(class, request_count) {
            tokio::time::sleep(2 * POLL_INTERVAL).await;
        }
    }

    /// Whether `peer_id` has reported an overload in the last seconds.
    pub fn is_peer_busy(&self, peer_id: &PeerId) -> bool {
        self.backlogs.lock().is_peer_busy(Instant::now(), peer_id)
    }

    /// Reports that `peer_id` has answered a request, and has a `backlog`.
    pub fn add_response(&self, peer_id: PeerId, backlog: Duration) {
        self.retry_budget.add_response(Instant::now());
        self.add_busy_reply(peer_id, backlog);
    }

    /// Reports that `peer_id` has dropped a request because of its `backlog`.
    pub fn add_busy_reply(&self, peer_id: PeerId, backlog: Duration) {
        let (backlogs, now) = (&mut *self.backlogs.lock(), Instant::now());
        backlogs.add_report(now, peer_id, backlog);
        if backlog > MAX_NORMAL_BACKLOG && backlogs.get_ring_backlog(now) > MAX_NORMAL_BACKLOG {
            self.retry_budget.record_overload(now);
        }
    }

    /// Reports that a datagram has waited for `delay` until this peer handled it.
    pub fn add_receive_delay(&self, delay: Duration) {
        let now = Instant::now();
        self.backlogs.lock().add_own_sample(now, delay);
        if delay > MAX_NORMAL_BACKLOG {
            self.retry_budget.record_overload(now);
        }
    }

    /// This peer's recent backlog.
    pub fn get_receive_delay(&self) -> Duration {
        self.backlogs.lock().get_own_backlog(Instant::now())
    }

    /// Waits, in FIFO order within `priority`, until one unit of work may start. Start the work's
    /// timeouts afterward, and drop the permit when it ends.
    pub async fn acquire_permit(self: &Arc<Self>, priority: Priority) -> LoadPermit {
        self.acquire_tokens(priority, 1).await
    }

    async fn acquire_tokens(self: &Arc<Self>, priority: Priority, cost: usize) -> LoadPermit {
        let queue = &self.queues[priority as usize];
        let _waiter = queue.add_waiter();
        let _head = queue.head.lock().await;
        loop {
            let Err(delay) = self.lock_controller().try_start_work(priority, cost) else {
                let load = self.clone();
                return LoadPermit {
                    load,
                    priority,
                    cost,
                    started_at: Instant::now(),
                };
            };
            // A timer of under a millisecond may not advance a simulated clock.
            let delay = delay.clamp(POLL_INTERVAL / 250, POLL_INTERVAL);
            let _ = timeout(delay, queue.work_finished.notified()).await;
        }
    }

    /// Admits a client's request of `record_count` records, or returns the time after which to retry.
    /// After `max_wait`, it is refused if the peer sheds load, and otherwise admitted without a permit:
    /// the requests before it then wait for holders that are offline.
    pub async fn admit_request(
        self: &Arc<Self>,
        record_count: usize,
        max_wait: Duration,
        count_backlog: impl Fn() -> usize,
    ) -> Result<Option<LoadPermit>, Duration> {
        self.lock_controller().add_submitted_records(record_count);
        let waiting_count = self.count_waiting_requests();
        let backlog_count = count_backlog();
        (self.lock_controller()).admit_request(waiting_count, backlog_count, record_count)?;
        let acquisition = self.acquire_tokens(Priority::Request, record_count);
        let permit = timeout(max_wait, acquisition).await.ok();
        if permit.is_none() && self.is_shedding() {
            return Err(max_wait);
        }
        let backlog_count = count_backlog();
        (self.lock_controller()).admit_request(0, backlog_count, record_count)?;
        Ok(permit)
    }

    /// The requests ahead of a new one. A burst shows no overload until it has waited.
    fn count_waiting_requests(&self) -> usize {
        let queue = &self.queues[Priority::Request as usize];
        match self.is_shedding() || queue.get_age() >= MAX_BURST_DURATION {
            true => queue.count_waiters(),
            false => 0,
        }
    }

    /// Added to the delays of hedges and retransmissions while own writes wait for tokens. Those
    /// trade throughput for latency, and in an overload they start before any response shows it.
    pub fn get_backlog_margin(&self) -> Duration {
        let get_age = |priority: Priority| self.queues[priority as usize].get_age();
        let age = get_age(Priority::Request).max(get_age(Priority::Write));
        (BACKLOG_MARGIN_FACTOR * age).min(MAX_BACKLOG_MARGIN)
    }

    /// Whether this author has recently had more demand than capacity while writes caused a delay.
    pub fn is_shedding(&self) -> bool {
        self.lock_controller().is_shedding()
    }

    /// Reports how long this peer, as a holder, took to verify and store `byte_count` bytes.
    pub fn add_service_time(&self, duration: Duration, byte_count: usize) {
        (self.lock_controller()).add_service_time(duration, byte_count);
    }

    /// Reports that own records were saved.
    pub fn add_saved_records(&self, record_count: usize) {
        self.lock_controller().add_saved_records(record_count);
    }

    pub(crate) fn add_round_trip(&self, peer_id: PeerId, duration: Duration) {
        self.lock_controller().add_round_trip(peer_id, duration);
    }

    /// Forgets the usual round-trip time, after a move to another link.
    pub fn reset_round_trips(&self) {
        self.lock_controller().reset_round_trips();
    }

    /// Sleeps until `deadline`, and counts a late end as a shortage of processor time. One task must
    /// call this every few seconds.
    pub async fn sleep_until(&self, deadline: Instant) {
        tokio::time::sleep_until(deadline).await;
        self.lock_controller().add_timer_delay(deadline.elapsed());
    }

    pub(crate) fn add_traffic(&self, service: Service, byte_count: usize) {
        self.lock_controller().add_traffic(service, byte_count);
    }

    pub(crate) fn get_queuing_delay(&self) -> Duration {
        self.lock_controller().get_queuing_delay()
    }

    /// Whether the latest estimate of the queuing delay, however old, was an overload.
    pub(crate) fn was_overloaded(&self) -> bool {
        self.lock_controller().get_last_queuing_delay() > crate::pool::DIAL_DELAY_BUDGET
    }

    fn lock_controller(&self) -> MutexGuard<'_, LoadController> {
        let mut controller = self.controller.lock();
        controller.advance_time(Instant::now());
        controller
    }
}

/// One unit of work in progress.
#[must_use]
pub struct LoadPermit {
    load: Arc<Load>,
    priority: Priority,
    cost: usize,
    started_at: Instant,
}

impl Drop for LoadPermit {
    fn drop(&mut self) {
        self.load.lock_controller().finish_work(
            self.priority,
            self.cost,
            self.started_at.elapsed(),
        );
        (self.load.queues[self.priority as usize].work_finished).notify_one();
    }
}

#[cfg(test)]
mod tests;
