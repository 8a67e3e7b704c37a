//! Pushes: the copies for the holders that a save does not need.
//!
//! Nobody waits for them. So a busy sender collects the short writes for each holder into one message,
//! and the receiver collects messages, which then share a verification and an fsync.

use std::sync::Arc;

use lumen_core::Record;
use tokio::time::{Instant, timeout};

use super::Writes;
use super::client::{WriteRequestHead, is_avoided};
use super::message::{EncodedBatch, MAX_SHORT_BATCH_BYTES, ReceiverRole, count_record_bytes};
use super::push_buffer::{PushQueue, wait_for_next_check};
use super::timing::{ATTEMPT_TIMEOUT, ROUND_TRIP_TIME};
use crate::holder_selection::report_failure;
use crate::membership::PeerRecord;

/// Sends `records` to `holder` in a short batch with others, once that is full or due.
pub(super) fn enqueue_push(writes: &Arc<Writes>, holder: &Arc<PeerRecord>, records: Vec<Record>) {
    let mut queues = writes.push_queues.queues.lock();
    if queues.is_empty() {
        writes.push_queues.became_nonempty.notify_one();
    }
    let queue = queues.entry(holder.peer_id()).or_insert_with(|| PushQueue {
        holder: holder.clone(),
        created_at: Instant::now(),
        records: Vec::new(),
    });
    if count_record_bytes(&queue.records) + count_record_bytes(&records) > MAX_SHORT_BATCH_BYTES {
        start_push(
            writes,
            holder,
            EncodedBatch::from_records(&std::mem::take(&mut queue.records)),
        );
        queue.created_at = Instant::now();
    }
    queue.records.extend(records);
}

/// Sends the queues that are due. The delay shrinks while they wait if the write rate rises.
pub(super) async fn run_push_sending_loop(writes: Arc<Writes>) {
    let (queues, arrivals) = (&writes.push_queues.queues, &writes.ingest.arrivals);
    let find_oldest_time = || queues.lock().values().map(|queue| queue.created_at).min();
    loop {
        writes.push_queues.became_nonempty.notified().await;
        while let Some(created_at) = find_oldest_time() {
            let min_deadline = Instant::now() + ROUND_TRIP_TIME;
            wait_for_next_check(min_deadline.max(created_at + arrivals.get_push_delay())).await;
            // Queues that are almost due share the wake-up.
            let delay = arrivals.get_push_delay() * 7 / 8;
            for (_, queue) in
                (queues.lock()).extract_if(.., |_, it| it.created_at.elapsed() >= delay)
            {
                start_push(
                    &writes,
                    &queue.holder,
                    EncodedBatch::from_records(&queue.records),
                );
            }
        }
    }
}

/// Sends `body` at once. A holder that is avoided, or has too many running requests, gets it by gossip.
pub(super) fn start_push(writes: &Arc<Writes>, holder: &Arc<PeerRecord>, body: EncodedBatch) {
    let reservation = (writes.forwarding_budget).try_reserve(holder.peer_id(), body.frame.len());
    if reservation.is_none() || is_avoided(&writes.services, holder) {
        return;
    }
    let (task_writes, holder) = (writes.clone(), holder.clone());
    writes.services.executor().spawn_detached(async move {
        let request = WriteRequestHead {
            services: &task_writes.services,
            peer: &holder,
            nonce: Default::default(),
            known: Default::default(),
            role: ReceiverRole::Push,
            is_redundant: false,
        };
        if let Ok(Err(error)) = timeout(ATTEMPT_TIMEOUT, request.send_body(body, drop)).await {
            report_failure(&task_writes.services, holder.peer_id(), &error);
        }
        drop(reservation);
    });
}
