//! The threads that run a peer's disk and compute jobs.
//!
//! Tokio's blocking pool wakes a thread while it holds the lock that the thread needs, which costs two more
//! context switches on a busy core. It also uses its idle threads in turn, so all of them have cold caches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use lumen_net::Job;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;

/// The most recently used thread takes each job, so the others reach this timeout.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct PoolState {
    jobs: VecDeque<Job>,
    /// The most recently used one is last.
    idle_threads: Vec<Thread>,
    thread_count: usize,
}

/// Starts threads on demand. Beyond `max_thread_count`, jobs wait in FIFO order.
pub struct ThreadPool {
    thread_name: &'static str,
    pub max_thread_count: usize,
    runtime: Handle,
    state: Mutex<PoolState>,
}

impl ThreadPool {
    /// Jobs run in the context of the current runtime.
    pub fn new(thread_name: &'static str, max_thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            thread_name,
            max_thread_count,
            runtime: Handle::current(),
            state: Mutex::default(),
        })
    }

    pub fn spawn_job(self: &Arc<Self>, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        if let Some(thread) = state.idle_threads.pop() {
            drop(state);
            thread.unpark();
        } else if state.thread_count < self.max_thread_count {
            let (pool, builder) = (self.clone(), thread::Builder::new());
            match builder
                .name(self.thread_name.into())
                .spawn(move || pool.run_jobs())
            {
                Ok(_) => state.thread_count += 1,
                // A running thread takes the job later.
                Err(error) => assert!(
                    state.thread_count > 0,
                    "cannot start a {} thread: {error}",
                    self.thread_name
                ),
            }
        }
    }

    fn run_jobs(&self) {
        let (_context, thread) = (self.runtime.enter(), thread::current());
        let mut state = self.state.lock();
        loop {
            while let Some(job) = state.jobs.pop_front() {
                MutexGuard::unlocked(&mut state, job);
            }
            state.idle_threads.push(thread.clone());
            let deadline = Instant::now() + IDLE_TIMEOUT;
            while let Some(index) =
                (state.idle_threads.iter()).rposition(|idle| idle.id() == thread.id())
            {
                let Some(timeout) = deadline.checked_duration_since(Instant::now()) else {
                    state.idle_threads.remove(index);
                    state.thread_count -= 1;
                    return;
                };
                MutexGuard::unlocked(&mut state, || thread::park_timeout(timeout));
            }
        }
    }
}

#[tokio::test]
async fn jobs_wait_at_the_limit_and_then_reuse_one_thread() {
    use std::sync::mpsc::channel;

    let (pool, (id_sender, thread_ids)) = (ThreadPool::new("test", 3), channel());
    let start_job = || {
        let ((end_sender, end), id_sender) = (channel::<()>(), id_sender.clone());
        pool.spawn_job(Box::new(move || {
            id_sender.send(thread::current().id()).unwrap();
            end.recv().ok();
        }));
        end_sender
    };
    let running_jobs = [(); 4].map(|()| start_job());
    assert_eq!(thread_ids.iter().take(3).count(), 3);
    assert_eq!(pool.state.lock().jobs.len(), 1);
    drop(running_jobs);
    thread_ids.recv().unwrap();
    let ids = [(); 4].map(|()| {
        while pool.state.lock().idle_threads.len() < 3 {
            thread::yield_now();
        }
        start_job();
        thread_ids.recv().unwrap()
    });
    assert_eq!(ids, [ids[0]; 4]);
}
