//! An executor on the current tokio runtime, for tests and benchmarks.

use futures::future::BoxFuture;
use lumen_net::{Executor, Job};

pub struct TokioExecutor;

impl Executor for TokioExecutor {
    fn spawn_boxed(&self, future: BoxFuture<'static, ()>) {
        tokio::spawn(future);
    }

    fn spawn_disk_job(&self, job: Job) {
        job();
    }

    fn spawn_compute_job(&self, job: Job) {
        job();
    }

    fn compute_thread_count(&self) -> usize {
        1
    }
}
