//! Passes the batch dictionaries from a round to its successor with the same source, which
//! therefore repeats no author's key.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use lumen_core::{Address, PeerId};
use lumen_net::BatchEncoder;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

use super::frame::{Purpose, SessionRequest};

/// The encoder or the decoder of consecutive rounds.
pub(super) type SharedCodec<T> = Arc<AsyncMutex<T>>;

/// One round's exclusive use of a [`SharedCodec`], from its first batch to its last.
pub(super) struct CodecLease<T> {
    guard: OwnedMutexGuard<T>,
    pub codec: T,
}

impl<T: Default> CodecLease<T> {
    /// Waits for the last batch of the predecessor. If that round fails, the dictionaries are empty.
    pub async fn acquire(shared: &SharedCodec<T>) -> Self {
        let mut guard = shared.clone().lock_owned().await;
        let codec = std::mem::take(&mut *guard);
        Self { guard, codec }
    }

    pub fn pass_to_successor(mut self) {
        *self.guard = self.codec;
    }
}

/// The encoders of the served `CatchUp` rounds, by their initiator and the start of their range.
#[derive(Default)]
pub(super) struct ServedEncoders(Mutex<BTreeMap<(PeerId, Address), WeakEncoder>>);

type WeakEncoder = Weak<AsyncMutex<BatchEncoder>>;

impl ServedEncoders {
    /// The encoder of [`SessionRequest::predecessor`] if that round is still served, or else a new one.
    pub fn register_round(
        &self,
        peer_id: PeerId,
        request: &SessionRequest,
    ) -> SharedCodec<BatchEncoder> {
        if request.purpose != Purpose::CatchUp {
            return Arc::default();
        }
        let mut encoders = self.0.lock();
        encoders.retain(|_, encoder| encoder.strong_count() > 0);
        let take_encoder = |start| encoders.remove(&(peer_id, start))?.upgrade();
        let encoder = (request.predecessor.and_then(take_encoder)).unwrap_or_default();
        encoders.insert((peer_id, request.range.start()), Arc::downgrade(&encoder));
        encoder
    }
}

#[tokio::test]
async fn successor_waits_for_the_dictionaries_and_gets_none_after_a_failure() {
    use futures::FutureExt;

    let (encoders, peer_id) = (ServedEncoders::default(), PeerId([1; 32]));
    let register_round = |start, predecessor| {
        let request = SessionRequest {
            purpose: Purpose::CatchUp,
            is_fallback: false,
            is_probe: false,
            range: lumen_core::AddressRange::new(start, 1),
            message: Default::default(),
            is_low_on_space: false,
            ballot_request: None,
            predecessor,
        };
        encoders.register_round(peer_id, &request)
    };
    let key = lumen_core::SecretKey::from_bytes([1; 32]);
    let record = lumen_core::VerifiedRecord::sign(&key, lumen_core::Timestamp(0), b"x").unwrap();
    let rounds = [(1, None), (2, Some(1)), (3, Some(2))].map(|it| register_round(it.0, it.1));
    let mut first = CodecLease::acquire(&rounds[0]).await;
    let first_batch = first.codec.encode_batch([&*record]);
    assert!(CodecLease::acquire(&rounds[1]).now_or_never().is_none());
    first.pass_to_successor();
    let second_batch = (CodecLease::acquire(&rounds[1]).await.codec).encode_batch([&*record]);
    assert_eq!(second_batch.len(), first_batch.len() - 32);
    assert!(lumen_net::decode_batch(&second_batch).is_err());
    let third_batch = (CodecLease::acquire(&rounds[2]).await.codec).encode_batch([&*record]);
    assert_eq!(third_batch, first_batch);
}
