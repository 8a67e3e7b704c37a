//! The interface through which a peer runs tasks and blocking work.

use std::future::Future;

use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use tokio::sync::oneshot;

/// Synchronous work for another thread.
pub type Job = Box<dyn FnOnce() + Send>;

/// The result of a spawned task. Dropping it cancels the task.
pub type Task<T> = RemoteHandle<T>;

/// Runs one peer's tasks and jobs. Peer code never uses `tokio::spawn` or threads directly, so the
/// simulator can kill or suspend a peer and replay a run. Timers come from `tokio::time`.
pub trait Executor: Send + Sync + 'static {
    /// Runs `future` until it ends or the peer stops.
    fn spawn_boxed(&self, future: BoxFuture<'static, ()>);
    /// Runs a job that waits for the disk.
    fn spawn_disk_job(&self, job: Job);
    /// Runs a CPU-bound job.
    fn spawn_compute_job(&self, job: Job);
    /// The number of compute jobs that can run at once.
    fn compute_thread_count(&self) -> usize;
}

impl dyn Executor {
    /// Runs `future` until it ends or the peer stops.
    pub fn spawn_detached(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn_boxed(future.boxed());
    }

    /// Runs `future` until it ends, the peer stops or the returned task is dropped.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (remote, task) = future.remote_handle();
        self.spawn_detached(remote);
        task
    }

    /// Starts a job that waits for the disk. The job runs even if the future is dropped.
    pub fn run_disk_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (job, result) = capture_result(job);
        self.spawn_disk_job(job);
        result
    }

    /// Starts a CPU-bound job. The job runs even if the future is dropped.
    pub fn run_compute_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (job, result) = capture_result(job);
        self.spawn_compute_job(job);
        result
    }
}

fn capture_result<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> (Job, impl Future<Output = T> + Send) {
    let (sender, receiver) = oneshot::channel();
    let result = async move {
        match receiver.await {
            Ok(result) => result,
            // An executor discards a job only when the peer stops, which also drops this future.
            Err(_) => std::future::pending().await,
        }
    };
    (Box::new(move || drop(sender.send(job()))), result)
}
