//! Pushes: the copies for the holders that a save does not need.
//!
//! Nobody waits for them. So a busy sender collects the short writes for each holder into one message,
//! and the receiver collects messages, which then share a verification and an fsync.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{PeerId, Record};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Writes;
use super::client::{WriteRequestHead, is_avoided};
use super::message::{EncodedBatch, MAX_SHORT_BATCH_BYTES, ReceiverRole, count_record_bytes};
use super::timing::{ATTEMPT_TIMEOUT, ROUND_TRIP_TIME};
use crate::arrivals::Arrivals;
use crate::holder_selection::report_failure;
use crate::membership::PeerRecord;

const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A receiver waits this long, or this fraction of the senders' delay if that is longer.
const MIN_RECEIVER_DELAY: Duration = Duration::from_secs(1);
const RECEIVER_DELAY_DIVISOR: u32 = 4;
const MAX_BUFFERED_BYTES: usize = 256 << 10;

/// The records that wait for each holder.
#[derive(Default)]
pub(super) struct PushQueues {
    queues: Mutex<BTreeMap<PeerId, PushQueue>>,
    became_nonempty: Notify,
}

struct PushQueue {
    holder: Arc<PeerRecord>,
    created_at: Instant,
    records: Vec<Record>,
}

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
    loop {
        writes.push_queues.became_nonempty.notified().await;
        while !queues.lock().is_empty() {
            sleep((arrivals.get_push_delay() / 4).clamp(ROUND_TRIP_TIME, MAX_CHECK_INTERVAL)).await;
            let delay = arrivals.get_push_delay();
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
    if reservation.is_none() || is_avoided(writes, holder) {
        return;
    }
    let (task_writes, holder) = (writes.clone(), holder.clone());
    writes.executor().spawn_detached(async move {
        let request = WriteRequestHead {
            services: &task_writes,
            peer: &holder,
            nonce: Default::default(),
            known: Default::default(),
            role: ReceiverRole::Push,
            is_redundant: false,
        };
        if let Ok(Err(error)) = timeout(ATTEMPT_TIMEOUT, request.send_body(body, drop)).await {
            report_failure(&task_writes, holder.peer_id(), &error);
        }
        drop(reservation);
    });
}

/// The pushed records that are not stored yet.
#[derive(Default)]
pub(super) struct PushBuffer {
    /// Unverified records, and their total size.
    content: Mutex<(Vec<Bytes>, usize)>,
    became_nonempty: Notify,
}

impl PushBuffer {
    /// Returns false, and adds nothing, if `records` do not fit.
    pub fn try_add_records(&self, records: &[Bytes]) -> bool {
        let (buffered, byte_count) = &mut *self.content.lock();
        let new_byte_count = *byte_count + records.iter().map(Bytes::len).sum::<usize>();
        if new_byte_count > MAX_BUFFERED_BYTES {
            return false;
        }
        if buffered.is_empty() {
            self.became_nonempty.notify_one();
        }
        buffered.extend_from_slice(records);
        *byte_count = new_byte_count;
        true
    }

    /// Waits until the oldest record is due, and empties the buffer.
    pub async fn take_batch(&self, arrivals: &Arrivals) -> Vec<Bytes> {
        self.became_nonempty.notified().await;
        let started_at = Instant::now();
        sleep(MIN_RECEIVER_DELAY).await;
        while started_at.elapsed() < arrivals.get_push_delay() / RECEIVER_DELAY_DIVISOR {
            sleep(MIN_RECEIVER_DELAY).await;
        }
        std::mem::take(&mut *self.content.lock()).0
    }
}
