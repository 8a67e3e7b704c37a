//! Detects a disk that neither completes nor fails writes, and keeps it from taking every disk thread.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::Problem;
use lumen_net::Load;
use lumen_store::{Store, StoreError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep};

use crate::services::Services;

/// The disk is stalled once writes are in progress and none has ended for this long.
const STALL_DURATION: Duration = Duration::from_secs(5);
/// A write needs many turns on the processor, so this multiple of the wait for one is added.
const CPU_DELAY_FACTOR: u32 = 30;
const MAX_STALL_DURATION: Duration = Duration::from_mins(2);
/// The most durable writes that occupy a disk thread at once; further ones wait without a thread.
/// An executor needs more disk threads than this, so that reads end while writes are stalled.
pub const MAX_DISK_WRITE_COUNT: usize = 64;

#[derive(Default)]
struct WritesInProgress {
    numbers: BTreeSet<u64>,
    next_number: u64,
    /// When the latest write ended or, if that is later, when the disk stopped being idle.
    progress_time: Option<Instant>,
}

/// The durable writes to the store that are in progress.
pub(crate) struct DiskMonitor {
    writes: watch::Sender<WritesInProgress>,
    write_permits: Arc<Semaphore>,
    load: Arc<Load>,
}

/// Moves into the disk job, which runs to its end even if its caller is canceled.
struct WriteGuard(watch::Sender<WritesInProgress>, u64);

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.0.send_modify(|writes| {
            writes.numbers.remove(&self.1);
            writes.progress_time = (!writes.numbers.is_empty()).then(Instant::now);
        });
    }
}

impl DiskMonitor {
    pub fn new(load: Arc<Load>) -> Self {
        Self {
            writes: watch::Sender::default(),
            write_permits: Arc::new(Semaphore::new(MAX_DISK_WRITE_COUNT)),
            load,
        }
    }

    /// When the disk counts as stalled if no write ends after `progress_time`.
    fn get_stall_time(&self, progress_time: Instant) -> Instant {
        progress_time
            + MAX_STALL_DURATION.min(STALL_DURATION + CPU_DELAY_FACTOR * self.load.get_cpu_delay())
    }

    /// Counts a write as in progress until the result is dropped.
    async fn start_write(&self) -> (WriteGuard, OwnedSemaphorePermit) {
        let permit = self.write_permits.clone().acquire_owned().await;
        let mut guard = WriteGuard(self.writes.clone(), 0);
        self.writes.send_modify(|writes| {
            guard.1 = writes.next_number;
            writes.next_number += 1;
            writes.numbers.insert(guard.1);
            writes.progress_time.get_or_insert_with(Instant::now);
        });
        (guard, permit.expect("the semaphore is never closed"))
    }

    /// Runs a store operation that ends with an fsync.
    pub async fn run_write<T: Send + 'static>(
        &self,
        services: &Services,
        job: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let guards = self.start_write().await;
        let guarded_job = move |store: &Store| {
            let _guards = guards;
            job(store)
        };
        services.run_store_job(guarded_job).await
    }

    /// Runs `request`, which may exceed `timeout` only while the disk is not stalled.
    pub async fn limit_stall<T, E: From<StoreError>>(
        &self,
        timeout: Duration,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let stall = async {
            sleep(timeout).await;
            let mut changes = self.writes.subscribe();
            loop {
                let progress_time = changes.borrow_and_update().progress_time;
                match progress_time.map(|time| self.get_stall_time(time)) {
                    None => drop(changes.changed().await),
                    Some(stall_time) if stall_time <= Instant::now() => return,
                    Some(stall_time) => self.load.sleep_until(stall_time).await,
                }
            }
        };
        tokio::select! {
            biased;
            result = request => result,
            () = stall => Err(StoreError::Stalled.into()),
        }
    }

    /// Waits until every write that has started has ended.
    pub async fn wait_for_earlier_writes(&self) {
        let end_number = self.writes.borrow().next_number;
        let has_ended =
            |writes: &WritesInProgress| writes.numbers.range(..end_number).next().is_none();
        drop(self.writes.subscribe().wait_for(has_ended).await);
    }

    pub fn find_problem(&self) -> Option<Problem> {
        let progress_time = self.writes.borrow().progress_time;
        let progress_time =
            progress_time.filter(|time| self.get_stall_time(*time) <= Instant::now())?;
        let seconds = progress_time.elapsed().as_secs();
        let message = format!(
            "The disk of the data directory has completed no write for {seconds} s, so this peer \
            stores no records. Check the disk, its cable and its mount."
        );
        Some(Problem::new("disk_stalled", message))
    }
}

#[tokio::test]
async fn writes_beyond_the_limit_wait_without_a_disk_job() {
    use futures::FutureExt;

    let monitor = DiskMonitor::new(Arc::default());
    let try_start_write = || tokio::task::unconstrained(monitor.start_write()).now_or_never();
    let mut guards = Vec::from_iter((0..1000).map_while(|_| try_start_write()));
    assert_eq!(guards.len(), MAX_DISK_WRITE_COUNT);
    guards.pop();
    assert!(try_start_write().is_some());
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_for_the_processor_is_no_stall() {
    let (monitor, started_at) = (DiskMonitor::new(Arc::default()), Instant::now());
    let _guards = monitor.start_write().await;
    let request = async {
        for _ in 0..9 {
            sleep(Duration::from_secs(2)).await;
            monitor.load.add_receive_delay(Duration::from_millis(500));
            assert!(monitor.find_problem().is_none());
        }
        std::future::pending::<Result<(), StoreError>>().await
    };
    assert!(monitor.limit_stall(STALL_DURATION, request).await.is_err());
    assert_eq!(
        started_at.elapsed(),
        Duration::from_secs(15) + STALL_DURATION
    );
    assert!(monitor.find_problem().is_some());
}
