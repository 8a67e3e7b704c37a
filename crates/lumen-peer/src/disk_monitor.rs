//! Detects that this peer cannot write durably although no append fails: the disk stalls, or a state
//! file cannot be replaced. Also keeps a stalled disk from taking every disk thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::Problem;
use lumen_net::Load;
use lumen_store::{Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

use crate::services::Services;

/// The disk is stalled once writes are in progress and none has ended for this long.
const STALL_DURATION: Duration = Duration::from_secs(5);
/// A write needs many turns on the processor, so this multiple of the wait for one is added.
const CPU_DELAY_FACTOR: u32 = 30;
const MAX_STALL_DURATION: Duration = Duration::from_mins(2);
/// The allowance for the processor expires, so a waiting request computes it anew at this interval.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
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

/// The latest writes of a state file.
#[derive(Default)]
struct StateFileStatus {
    /// The start of the write in progress.
    started_at: Option<Instant>,
    /// Why the latest write that has ended failed.
    error: Option<String>,
}

/// The durable writes to the store and to the state files that are in progress.
pub(crate) struct DiskMonitor {
    writes: watch::Sender<WritesInProgress>,
    /// By file name. Appends can go on while one of these files is stalled, and conversely.
    state_files: Mutex<BTreeMap<&'static str, StateFileStatus>>,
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
            state_files: Mutex::default(),
            write_permits: Arc::new(Semaphore::new(MAX_DISK_WRITE_COUNT)),
            load,
        }
    }

    /// When the disk counts as stalled if no write ends after `progress_time`.
    fn get_stall_time(&self, progress_time: Instant) -> Instant {
        let cpu_delay = self.load.get_cpu_delay();
        // No write can end during a pause of the process, however long that is.
        progress_time
            + (MAX_STALL_DURATION + cpu_delay).min(STALL_DURATION + CPU_DELAY_FACTOR * cpu_delay)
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

    /// Runs `write`, which stores the state file `name`. One task per file calls this, repeats a failed
    /// write, and is never canceled.
    pub async fn run_state_write(
        &self,
        name: &'static str,
        write: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        self.state_files.lock().entry(name).or_default().started_at = Some(Instant::now());
        let result = write.await;
        let status = StateFileStatus {
            started_at: None,
            error: result.as_ref().err().map(StoreError::to_string),
        };
        self.state_files.lock().insert(name, status);
        result
    }

    /// Runs `request`, which may exceed `timeout` only while the disk is not stalled.
    pub async fn limit_stall<T, E: From<StoreError>>(
        &self,
        timeout: Duration,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let stall = async {
            self.load.sleep_until(Instant::now() + timeout).await;
            let mut changes = self.writes.subscribe();
            loop {
                let progress_time = changes.borrow_and_update().progress_time;
                match progress_time.map(|time| self.get_stall_time(time)) {
                    None => drop(changes.changed().await),
                    Some(stall_time) if stall_time <= Instant::now() => return,
                    Some(stall_time) => {
                        let check_time = stall_time.min(Instant::now() + STALL_CHECK_INTERVAL);
                        self.load.sleep_until(check_time).await;
                    }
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

    /// Why this peer cannot write durably now, apart from failed appends, which the store reports.
    pub fn find_problem(&self) -> Option<Problem> {
        self.find_stall().or_else(|| self.find_state_file_error())
    }

    fn find_state_file_error(&self) -> Option<Problem> {
        let state_files = self.state_files.lock();
        let (name, error) =
            (state_files.iter()).find_map(|(name, status)| Some((name, status.error.as_ref()?)))?;
        let message = format!(
            "{name}.state cannot be stored: {error}. This peer takes no new votes until that works. \
            Free disk space and inodes, or check the disk."
        );
        Some(Problem::new("disk_write_failed", message))
    }

    fn find_stall(&self) -> Option<Problem> {
        let append_time = self.writes.borrow().progress_time;
        let progress_time = (self.state_files.lock().values())
            .filter_map(|status| status.started_at)
            .chain(append_time)
            .min()
            .filter(|time| self.get_stall_time(*time) <= Instant::now())?;
        let seconds = progress_time.elapsed().as_secs();
        let message = format!(
            "A write to the data directory has waited for the disk for {seconds} s, so this peer \
            stores no records and hands its votes over. Check the disk, its cable and its mount."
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
            tokio::time::sleep(Duration::from_secs(2)).await;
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

#[tokio::test(start_paused = true)]
async fn pause_before_a_stall_delays_its_error_only_while_the_pause_is_recent() {
    let (monitor, started_at) = (DiskMonitor::new(Arc::default()), Instant::now());
    monitor.load.add_receive_delay(Duration::from_secs(5));
    let _guards = monitor.start_write().await;
    let request = std::future::pending::<Result<(), StoreError>>();
    assert!(monitor.limit_stall(Duration::ZERO, request).await.is_err());
    assert_eq!(started_at.elapsed(), Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn long_pause_during_a_write_is_no_stall() {
    let monitor = DiskMonitor::new(Arc::default());
    let _guards = monitor.start_write().await;
    let request = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        tokio::time::advance(5 * MAX_STALL_DURATION).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok::<_, StoreError>(monitor.find_problem())
    };
    let result = monitor.limit_stall(STALL_DURATION, request).await;
    assert!(matches!(result, Ok(None)), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn stalled_state_file_is_reported_while_appends_end() {
    let monitor = DiskMonitor::new(Arc::default());
    let append_records = async {
        for _ in 0..STALL_DURATION.as_secs() {
            assert!(monitor.find_problem().is_none());
            let _guards = monitor.start_write().await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(monitor.find_problem().unwrap().code, "disk_stalled");
    };
    tokio::select! {
        biased;
        _ = monitor.run_state_write("voters", std::future::pending()) => {}
        () = append_records => {}
    }
}
