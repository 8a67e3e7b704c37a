//! The pushes that wait to be sent, and those that wait to be stored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{PeerId, Record};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::arrivals::Arrivals;
use crate::membership::PeerRecord;

/// A receiver waits this long, or this fraction of the senders' delay if that is longer.
const MIN_RECEIVER_DELAY: Duration = Duration::from_secs(1);
const RECEIVER_DELAY_DIVISOR: u32 = 4;
const MAX_BUFFERED_BYTES: usize = 256 << 10;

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
