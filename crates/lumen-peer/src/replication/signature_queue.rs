//! Verifies the batches that wait for a core in one equation, which needs each author's key only once.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use lumen_core::{RecordError, VerifiedRecord, verify_batch};
use lumen_net::Executor;
use parking_lot::Mutex;

/// Four full batches of usual records. One forged record makes all of its job slow.
const MAX_JOB_RECORD_COUNT: usize = 5500;

type Verdicts = Vec<Result<VerifiedRecord, RecordError>>;
type WaitingBatch = (Vec<Bytes>, oneshot::Sender<Verdicts>);

#[derive(Default)]
pub(super) struct SignatureQueue(Arc<Mutex<VecDeque<WaitingBatch>>>);

impl SignatureQueue {
    /// Gives the result of [`verify_batch`].
    pub async fn verify_records(&self, executor: &dyn Executor, records: Vec<Bytes>) -> Verdicts {
        let (sender, verdicts) = oneshot::channel();
        self.0.lock().push_back((records, sender));
        let (queue, thread_count) = (self.0.clone(), executor.compute_thread_count());
        executor.spawn_compute_job(Box::new(move || {
            let batches = take_share(&mut queue.lock(), thread_count);
            verify_together(batches);
        }));
        match verdicts.await {
            Ok(verdicts) => verdicts,
            // An executor discards a job only when the peer stops.
            Err(_) => std::future::pending().await,
        }
    }
}

/// The oldest batches, of which the other threads get as many. An earlier job may have taken all.
fn take_share(queue: &mut VecDeque<WaitingBatch>, thread_count: usize) -> Vec<WaitingBatch> {
    let mut record_count = 0;
    let fitting = queue.iter().take_while(|(records, _)| {
        record_count += records.len();
        record_count <= MAX_JOB_RECORD_COUNT
    });
    let batch_count = (fitting.count().max(1)).min(queue.len().div_ceil(thread_count));
    queue.drain(..batch_count).collect()
}

fn verify_together(mut batches: Vec<WaitingBatch>) {
    let lengths = Vec::from_iter(batches.iter().map(|(records, _)| records.len()));
    let records = batches.iter_mut().flat_map(|it| std::mem::take(&mut it.0));
    let mut verdicts = verify_batch(records).into_iter();
    for ((_, sender), length) in batches.into_iter().zip(lengths) {
        drop(sender.send(verdicts.by_ref().take(length).collect()));
    }
}
