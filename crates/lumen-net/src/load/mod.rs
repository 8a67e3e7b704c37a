//! The one load controller of a peer. `journal/load-controller.md` describes it.

mod backlog;
mod controller;
mod queuing_delay;
mod retry_budget;

use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::backlog::{Backlogs, MAX_NORMAL_BACKLOG, MIN_SHORTAGE_DELAY};
pub use self::controller::Priority;
use self::controller::{LoadController, compute_timeliness};
pub use self::retry_budget::{Backoff, RetryBudget, RetryClass};

/// A waiting task notices the end of a delay within this time.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CPU_SHORTAGE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
struct WaitQueue {
    /// Held by the oldest waiting task.
    head: tokio::sync::Mutex<()>,
    work_finished: Notify,
}

/// Measures the load of a peer's CPU, disk and link, and paces its work by [`Priority`].
pub struct Load {
    controller: Mutex<LoadController>,
    queues: [WaitQueue; Priority::ALL.len()],
    backlogs: Mutex<Backlogs>,
    /// The longest recent wait for the processor, with its end.
    cpu_shortage: Mutex<Option<(Instant, Duration)>>,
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
            cpu_shortage: Mutex::default(),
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

    /// Reports that `peer_id` has responded after `timeout_count` silent retransmission delays. Those
    /// show packet loss, unless it is busy.
    pub fn add_response(&self, peer_id: &PeerId, timeout_count: u32) {
        let loss_count = match timeout_count > 0 && self.is_peer_busy(peer_id) {
            true => 0,
            false => timeout_count,
        };
        self.retry_budget.add_response(Instant::now(), loss_count);
    }

    /// See [`RetryBudget::get_loss_factor`].
    pub(crate) fn get_loss_factor(&self) -> u32 {
        self.retry_budget.get_loss_factor(Instant::now())
    }

    /// Reports the `backlog` that a datagram of `peer_id` has stated.
    pub fn add_peer_backlog(&self, peer_id: PeerId, backlog: Duration) {
        let (backlogs, now) = (&mut *self.backlogs.lock(), Instant::now());
        backlogs.add_report(now, peer_id, backlog);
        if backlog > MAX_NORMAL_BACKLOG && backlogs.get_broad_backlog(now) > MAX_NORMAL_BACKLOG {
            self.retry_budget.record_overload(now);
        }
    }

    /// Reports that a datagram has waited for `delay` until this peer handled it.
    pub fn add_receive_delay(&self, delay: Duration) {
        let now = Instant::now();
        self.backlogs.lock().add_own_sample(now, delay);
        self.detect_cpu_shortage(delay);
        if delay > MAX_NORMAL_BACKLOG {
            self.retry_budget.record_own_backlog(now);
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
        let _head = queue.head.lock().await;
        loop {
            let Err(delay) = self.lock_controller().try_start_work(priority, cost) else {
                let (load, started_at) = (self.clone(), Instant::now());
                if priority == Priority::Request {
                    self.backlogs.lock().start_request(started_at);
                }
                return LoadPermit {
                    load,
                    priority,
                    cost,
                    started_at,
                };
            };
            // A timer of under a millisecond may not advance a simulated clock.
            let delay = delay.clamp(POLL_INTERVAL / 250, POLL_INTERVAL);
            let _ = timeout(delay, queue.work_finished.notified()).await;
        }
    }

    /// Waits up to `max_wait` for the tokens of a client's request of `record_count` records. Then admits
    /// it, with a permit if it has got them, or returns the time after which to retry.
    pub async fn admit_request(
        self: &Arc<Self>,
        record_count: usize,
        max_wait: Duration,
        count_unsaved_records: impl Fn() -> usize,
    ) -> Result<Option<LoadPermit>, Duration> {
        let acquisition = self.acquire_tokens(Priority::Request, record_count);
        let permit = timeout(max_wait, acquisition).await.ok();
        let unsaved_count = count_unsaved_records();
        let admission = (self.lock_controller()).admit_request(permit.is_some(), unsaved_count);
        admission.map(|()| permit)
    }

    /// Whether the contacts report more work than they can do.
    pub fn is_overloaded(&self) -> bool {
        self.backlogs.lock().get_ring_backlog(Instant::now()) > MAX_NORMAL_BACKLOG
    }

    /// The recent peak of the backlog of most contacts. Work that ignored a backlog below an overload
    /// would keep it just there, where it refuses writes.
    pub fn get_peak_backlog(&self) -> Duration {
        self.lock_controller().get_peak_backlog()
    }

    /// Whether backlogs have recently slowed writes down. Speculative requests would then add to them.
    pub fn is_ring_busy(&self) -> bool {
        self.lock_controller().is_ring_busy()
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
        let delay = deadline.elapsed();
        self.lock_controller().add_timer_delay(delay);
        self.detect_cpu_shortage(delay);
    }

    fn detect_cpu_shortage(&self, delay: Duration) {
        if delay >= MIN_SHORTAGE_DELAY && delay >= self.get_cpu_delay() {
            *self.cpu_shortage.lock() = Some((Instant::now(), delay));
        }
    }

    /// The longest recent wait of a datagram or a timer for the processor; zero without a shortage.
    pub fn get_cpu_delay(&self) -> Duration {
        let shortage =
            (*self.cpu_shortage.lock()).filter(|(time, _)| time.elapsed() < CPU_SHORTAGE_LIFETIME);
        shortage.map_or(Duration::ZERO, |(_, delay)| delay)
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
        let now = Instant::now();
        let backlogs = self.backlogs.lock();
        controller.advance_time(
            now,
            backlogs.get_ring_backlog(now),
            backlogs.get_broad_backlog(now),
        );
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
        let duration = self.started_at.elapsed();
        if self.priority == Priority::Request {
            let is_slow = compute_timeliness(self.cost, duration) < 1.0;
            (self.load.backlogs.lock()).finish_request(Instant::now(), self.started_at, is_slow);
        }
        (self.load.lock_controller()).finish_work(self.priority, self.cost, duration);
        (self.load.queues[self.priority as usize].work_finished).notify_one();
    }
}

#[cfg(test)]
mod tests;
