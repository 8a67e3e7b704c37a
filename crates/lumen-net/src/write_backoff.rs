//! Asks the senders of writes to respect this peer's download limit, and obeys such requests.
//!
//! Flow control cannot do that: a datagram has none, and each new stream starts with a full window.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

/// A longer duration in a notice counts as this.
const MAX_BACKOFF: Duration = Duration::from_secs(40);
const MAX_PEER_COUNT: usize = 1024;

/// Tells the sender of a write that writes exceed the receiver's download limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BackoffNotice {
    /// For this long, the sender sends no write.
    pub delay_ms: u32,
    /// For this long, it sends only the writes whose quorum needs the receiver.
    pub avoidance_ms: u32,
}

struct Backoff {
    delayed_until: Instant,
    avoided_until: Instant,
}

/// The latest notice from each receiver of writes, or to each sender.
#[derive(Default)]
pub struct WriteBackoffs(Mutex<BTreeMap<PeerId, Backoff>>);

impl WriteBackoffs {
    /// Applies a `notice` from or to `peer_id`.
    pub fn add_notice(&self, peer_id: PeerId, notice: BackoffNotice) {
        let (mut backoffs, now) = (self.0.lock(), Instant::now());
        backoffs.retain(|id, backoff| *id != peer_id && backoff.avoided_until > now);
        let get_end = |time_ms: u32| now + MAX_BACKOFF.min(Duration::from_millis(time_ms.into()));
        if backoffs.len() < MAX_PEER_COUNT {
            let backoff = Backoff {
                delayed_until: get_end(notice.delay_ms),
                avoided_until: get_end(notice.avoidance_ms),
            };
            backoffs.insert(peer_id, backoff);
        }
    }

    /// Whether `peer_id` is to get only the writes whose quorum needs it.
    pub fn is_avoided(&self, peer_id: &PeerId) -> bool {
        (self.0.lock().get(peer_id)).is_some_and(|backoff| backoff.avoided_until > Instant::now())
    }

    /// The end of the delay of `peer_id`, if it is in the future.
    pub(crate) fn get_delay_end(&self, peer_id: &PeerId) -> Option<Instant> {
        let delayed_until = self.0.lock().get(peer_id)?.delayed_until;
        (delayed_until > Instant::now()).then_some(delayed_until)
    }

    /// Waits until a write may be sent to `peer_id`.
    pub async fn wait_for_delay(&self, peer_id: &PeerId) {
        if let Some(time) = self.get_delay_end(peer_id) {
            sleep_until(time).await;
        }
    }
}
