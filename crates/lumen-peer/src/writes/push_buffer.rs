//! The pushes that wait to be sent, and those that wait to be stored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{PeerId, Record};
use lumen_net::get_next_tick;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::arrivals::Arrivals;
use crate::membership::PeerRecord;

/// A receiver waits this long, or this fraction of the senders' delay if that is longer.
const MIN_RECEIVER_DELAY: Duration = Duration::from_secs(1);
const RECEIVER_DELAY_DIVISOR: u32 = 4;
const MAX_BUFFERED_BYTES: usize = 256 << 10;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The records that wait for each holder.
#[derive(Default)]
pub(super) struct PushQueues {
    pub(super) queues: Mutex<BTreeMap<PeerId, PushQueue>>,
    pub(super) became_nonempty: Notify,
}

pub(super) struct PushQueue {
    pub(super) holder: Arc<PeerRecord>,
    pub(super) created_at: Instant,
    pub(super) records: Vec<Record>,
}

/// The pushed records that are not stored yet.
#[derive(Default)]
pub(super) struct PushBuffer {
    content: Mutex<Option<BufferedRecords>>,
    became_nonempty: Notify,
}

struct BufferedRecords {
    unverified: Vec<Bytes>,
    byte_count: usize,
    created_at: Instant,
}

impl PushBuffer {
    /// Returns false, and adds nothing, if `records` do not fit.
    pub fn try_add_records(&self, records: &[Bytes]) -> bool {
        let mut content = self.content.lock();
        let buffered = content.get_or_insert_with(|| {
            self.became_nonempty.notify_one();
            BufferedRecords {
                unverified: Vec::new(),
                byte_count: 0,
                created_at: Instant::now(),
            }
        });
        let byte_count = buffered.byte_count + records.iter().map(Bytes::len).sum::<usize>();
        if byte_count > MAX_BUFFERED_BYTES {
            return false;
        }
        buffered.unverified.extend_from_slice(records);
        buffered.byte_count = byte_count;
        true
    }

    /// Empties the buffer, unless it has more than `max_record_count` records.
    pub fn take_records(&self, max_record_count: usize) -> Vec<Bytes> {
        let content =
            (self.content.lock()).take_if(|buffered| buffered.unverified.len() <= max_record_count);
        content.map_or_else(Vec::new, |buffered| buffered.unverified)
    }

    /// Waits until the oldest record is due, and empties the buffer.
    pub async fn take_batch(&self, arrivals: &Arrivals) -> Vec<Bytes> {
        loop {
            let created_at = (self.content.lock().as_ref()).map(|buffered| buffered.created_at);
            let Some(created_at) = created_at else {
                self.became_nonempty.notified().await;
                continue;
            };
            let delay = MIN_RECEIVER_DELAY.max(arrivals.get_push_delay() / RECEIVER_DELAY_DIVISOR);
            if created_at.elapsed() >= delay {
                return self.take_records(usize::MAX);
            }
            wait_for_next_check(created_at + delay).await;
        }
    }
}

/// Waits until `deadline`, or until the next of the ticks on which an idle peer wakes anyway. The deadline
/// can then be earlier, because the write rate has risen.
pub(super) async fn wait_for_next_check(deadline: Instant) {
    sleep_until(deadline.min(get_next_tick(Instant::now(), CHECK_INTERVAL))).await
}
