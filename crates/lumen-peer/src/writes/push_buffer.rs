//! Collects pushed records that nobody waits for, so that they share a verification and an fsync.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

/// Well below the time for which sync rounds leave out recent arrivals.
const BATCHING_DELAY: Duration = Duration::from_secs(1);
const MAX_BUFFERED_BYTES: usize = 256 << 10;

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

    /// Waits until the oldest record is [`BATCHING_DELAY`] old, and empties the buffer.
    pub async fn take_batch(&self) -> Vec<Bytes> {
        self.became_nonempty.notified().await;
        sleep(BATCHING_DELAY).await;
        std::mem::take(&mut *self.content.lock()).0
    }
}
