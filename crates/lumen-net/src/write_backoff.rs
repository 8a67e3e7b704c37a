//! Asks the senders of writes to respect this peer's download limit, and obeys such requests.
//!
//! Flow control cannot do that: a datagram has none, and each new stream starts with a full window.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

/// A longer duration in a notice counts as this.
const MAX_BACKOFF: Duration = Duration::from_secs(40);
const MAX_PEER_COUNT: usize = 1024;
/// The concurrent requests to one avoided receiver. More would share its limit, and all time out.
const MAX_REQUEST_COUNT: usize = 2;

/// Tells the sender of a write that writes exceed the receiver's download limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BackoffNotice {
    /// For this long, the sender sends no write.
    pub delay_ms: u32,
    /// For this long, it sends only the writes whose quorum needs the receiver.
    pub avoidance_ms: u32,
}

struct ReceiverBackoff {
    delayed_until: Instant,
    avoided_until: Instant,
    request_permits: Arc<Semaphore>,
}

/// The latest notice from each receiver of writes, or to each sender.
#[derive(Default)]
pub struct WriteBackoffs(Mutex<BTreeMap<PeerId, ReceiverBackoff>>);

impl WriteBackoffs {
    /// Applies a `notice` from or to `peer_id`.
    pub fn add_notice(&self, peer_id: PeerId, notice: BackoffNotice) {
        let (mut backoffs, now) = (self.0.lock(), Instant::now());
        let request_permits = (backoffs.remove(&peer_id)).map_or_else(
            || Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            |backoff| backoff.request_permits,
        );
        backoffs.retain(|_, backoff| backoff.avoided_until > now);
        let get_end = |time_ms: u32| now + MAX_BACKOFF.min(Duration::from_millis(time_ms.into()));
        if backoffs.len() < MAX_PEER_COUNT {
            let backoff = ReceiverBackoff {
                delayed_until: get_end(notice.delay_ms),
                avoided_until: get_end(notice.avoidance_ms),
                request_permits,
            };
            backoffs.insert(peer_id, backoff);
        }
    }

    /// Whether `peer_id` is to get only the writes whose quorum needs it.
    pub fn is_avoided(&self, peer_id: &PeerId) -> bool {
        self.get_avoidance_end(peer_id).is_some()
    }

    fn get_avoidance_end(&self, peer_id: &PeerId) -> Option<Instant> {
        let avoided_until = self.0.lock().get(peer_id)?.avoided_until;
        (avoided_until > Instant::now()).then_some(avoided_until)
    }

    /// Waits for a permit for one request to `peer_id` and for its delay, or until it is not avoided.
    pub async fn acquire_permit(&self, peer_id: &PeerId) -> Option<OwnedSemaphorePermit> {
        let permits = self.0.lock().get(peer_id)?.request_permits.clone();
        let avoidance = async {
            while let Some(time) = self.get_avoidance_end(peer_id) {
                sleep_until(time).await;
            }
        };
        let permit = tokio::select! {
            biased;
            () = avoidance => None,
            permit = permits.acquire_owned() => permit.ok(),
        };
        self.wait_for_delay(peer_id).await;
        permit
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
