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
    /// Blocks. Runs `work` at a low CPU and I/O priority, so it must take no lock that a request needs.
    fn run_at_low_priority(&self, work: &mut (dyn FnMut() + Send)) {
        work()
    }
    /// Whether the machine draws its power from a battery.
    fn is_on_battery(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }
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
        let (job, result) = capture_result(job, false);
        self.spawn_disk_job(job);
        result
    }

    /// Starts a CPU-bound job. It is skipped if the future is dropped while the job is queued, so that
    /// canceled requests leave no backlog.
    pub fn run_compute_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (job, result) = capture_result(job, true);
        self.spawn_compute_job(job);
        result
    }
}

fn capture_result<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
    is_cancelable: bool,
) -> (Job, impl Future<Output = T> + Send) {
    let (sender, receiver) = oneshot::channel();
    let result = async move {
        match receiver.await {
            Ok(result) => result,
            // An executor discards a job only when the peer stops, which also drops this future.
            Err(_) => std::future::pending().await,
        }
    };
    let run_job = move || {
        if !(is_cancelable && sender.is_closed()) {
            drop(sender.send(job()));
        }
    };
    (Box::new(run_job), result)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    struct QueueExecutor(Sender<Job>);

    impl Executor for QueueExecutor {
        fn spawn_boxed(&self, _: BoxFuture<'static, ()>) {}

        fn spawn_disk_job(&self, job: Job) {
            self.0.send(job).unwrap();
        }

        fn spawn_compute_job(&self, job: Job) {
            self.0.send(job).unwrap();
        }

        fn compute_thread_count(&self) -> usize {
            1
        }
    }

    #[test]
    fn only_abandoned_compute_jobs_are_skipped() {
        let ((job_sender, jobs), (name_sender, names)) = (channel(), channel());
        let executor: &dyn Executor = &QueueExecutor(job_sender);
        let create_job = |name: &'static str| {
            let sender = name_sender.clone();
            move || sender.send(name).unwrap()
        };
        drop(executor.run_compute_job(create_job("abandoned")));
        drop(executor.run_disk_job(create_job("disk")));
        let _result = executor.run_compute_job(create_job("awaited"));
        jobs.try_iter().for_each(|job| job());
        assert_eq!(Vec::from_iter(names.try_iter()), ["disk", "awaited"]);
    }
}
