//! The executor, clock and machine ID of a real peer process.

use std::io;
use std::num::NonZero;
use std::sync::Arc;

use anyhow::{anyhow, ensure};
use futures::future::BoxFuture;
use lumen_core::Timestamp;
use lumen_net::{Executor, Job, set_tick_origin};
use lumen_peer::{Clock, MAX_DISK_WRITE_COUNT};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::platform;
use crate::thread_pool::ThreadPool;

/// Tasks only move bytes; verification, compression and disk access run on other threads.
const MAX_TASK_THREADS: usize = 4;
/// The disk threads beyond those that durable writes can occupy. Further jobs wait in a queue.
const MAX_DISK_THREADS: usize = 64;
const MAX_DISK_THREADS_PER_CORE: usize = 16;

/// The number of cores on which this process may run.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// Makes all threads share one heap. Call it before any thread starts.
///
/// Index leaves are reallocated as they grow, by whichever disk thread commits. With glibc's
/// default of one arena per thread, the freed leaves of one arena cannot serve another, and a
/// catch-up holds three times the memory that it uses. See journal/catch-up-memory.md.
pub fn limit_allocator_arenas() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes no pointers, and no other thread allocates yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Builds the runtime that runs tasks. It is multi-threaded even for one core, because imports and
/// withdrawals call `block_in_place`, also inside a peer.
pub fn build_runtime(core_count: usize) -> io::Result<Runtime> {
    let origin = Some(tokio::time::Instant::now());
    set_tick_origin(origin);
    Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_TASK_THREADS))
        .on_thread_start(move || set_tick_origin(origin))
        .enable_all()
        .build()
}

/// Runs tasks on the current runtime, and jobs on threads that start on demand and end when idle.
pub struct ThreadPoolExecutor {
    runtime: Handle,
    disk_pool: Arc<ThreadPool>,
    compute_pool: Arc<ThreadPool>,
}

impl ThreadPoolExecutor {
    /// Creates the executor. Must be called within a runtime.
    pub fn new(core_count: usize) -> Self {
        let disk_thread_count = MAX_DISK_THREADS.min(core_count * MAX_DISK_THREADS_PER_CORE);
        Self {
            runtime: Handle::current(),
            disk_pool: ThreadPool::new("disk", MAX_DISK_WRITE_COUNT + disk_thread_count),
            compute_pool: ThreadPool::new("compute", core_count),
        }
    }
}

impl Executor for ThreadPoolExecutor {
    fn spawn_boxed(&self, future: BoxFuture<'static, ()>) {
        self.runtime.spawn(future);
    }

    fn spawn_disk_job(&self, job: Job) {
        self.disk_pool.spawn_job(job);
    }

    fn spawn_compute_job(&self, job: Job) {
        self.compute_pool.spawn_job(job);
    }

    fn compute_thread_count(&self) -> usize {
        self.compute_pool.max_thread_count
    }

    fn run_at_low_priority(&self, work: &mut (dyn FnMut() + Send)) {
        // An unprivileged thread cannot raise its priority again, so each call has its own.
        std::thread::scope(|scope| {
            scope.spawn(|| {
                if let Err(error) = platform::lower_thread_priority() {
                    tracing::debug!(%error, "cannot lower the priority of a thread");
                }
                work()
            });
        })
    }

    fn is_on_battery(&self) -> BoxFuture<'_, bool> {
        Box::pin((self as &dyn Executor).run_disk_job(platform::is_on_battery))
    }
}

/// The operating system's wall clock plus a fixed offset.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock {
    /// Added to every reading.
    pub offset_us: i64,
}

impl Clock for SystemClock {
    fn get_time(&self) -> Timestamp {
        Timestamp(
            jiff::Timestamp::now()
                .as_microsecond()
                .saturating_add(self.offset_us),
        )
    }
}

/// Derives a machine ID from that of the operating system, which is confidential and therefore
/// never sent itself.
pub fn derive_machine_id() -> anyhow::Result<String> {
    let system_id = machine_uid::get().map_err(|error| {
        anyhow!("cannot read the operating system's machine ID ({error}): pass --machine-id")
    })?;
    hash_machine_id(&system_id)
}

fn hash_machine_id(system_id: &str) -> anyhow::Result<String> {
    // Container images leave the ID empty, all zeros or `uninitialized`.
    let digits = system_id.trim().replace('-', "");
    ensure!(
        u128::from_str_radix(&digits, 16).is_ok_and(|number| number != 0),
        "the operating system has no valid machine ID, as is usual in a container: pass \
        --machine-id with a name that is unique to the physical machine"
    );
    let digest = blake3::derive_key("lumen machine ID v1", system_id.as_bytes());
    Ok(hex::encode(&digest[..8]))
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn only_background_work_has_a_low_priority() {
    let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
    let (initial_value, mut background_value) = (get_nice_value(), None);
    ThreadPoolExecutor::new(1)
        .run_at_low_priority(&mut || background_value = Some(get_nice_value()));
    assert_eq!(background_value, Some((initial_value + 10).min(19)));
    assert_eq!(get_nice_value(), initial_value);
}

#[test]
fn placeholder_machine_ids_are_refused() {
    for system_id in ["", "\n", "uninitialized", &"0".repeat(32)] {
        let message = hash_machine_id(system_id).unwrap_err().to_string();
        assert!(message.contains("--machine-id"), "{message}");
    }
    for system_id in [
        "0123456789abcdef0123456789abcdef",
        "01234567-89AB-CDEF-0123-456789ABCDEF",
    ] {
        assert_eq!(hash_machine_id(system_id).unwrap().len(), 16);
    }
}

#[tokio::test]
async fn stalled_writes_leave_a_thread_for_other_disk_jobs() {
    let executor = ThreadPoolExecutor::new(1);
    let stall_write = |_| {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        executor.spawn_disk_job(Box::new(move || receiver.recv().unwrap_or_default()));
        sender
    };
    let _senders = Vec::from_iter((0..MAX_DISK_WRITE_COUNT).map(stall_write));
    let (sender, receiver) = std::sync::mpsc::channel();
    executor.spawn_disk_job(Box::new(move || sender.send(()).unwrap()));
    assert_eq!(
        receiver.recv_timeout(std::time::Duration::from_secs(60)),
        Ok(())
    );
}
