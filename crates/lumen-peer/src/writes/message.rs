//! The messages of the write service; see `docs/protocol/writes-and-reads.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use lumen_core::{IdPrefix, PeerId, Record, SecretKey, Signature};
use lumen_net::BackoffNotice;
use lumen_net::encode_batch;
use lumen_store::Replica;
use serde::{Deserialize, Serialize};

use crate::services::Services;

/// The most records in one request.
pub(super) const MAX_REQUEST_RECORD_COUNT: usize = 4096;
/// The most holders that one request reaches besides its receiver.
pub(super) const MAX_TARGET_COUNT: usize = 1024;
/// The most acknowledgements in the response to `Targets::AllCollected`.
pub(super) const MAX_COLLECTED_COUNT: usize = 64;
pub(super) const MAX_HEADER_BYTES: usize = 256 + MAX_TARGET_COUNT * size_of::<PeerId>();
/// Larger bodies are compressed and decompressed on a compute thread.
pub(super) const MAX_INLINE_BODY_BYTES: usize = 16 << 10;
/// A body up to this size costs less than a handshake.
const MAX_SMALL_BODY_BYTES: usize = 8 << 10;
/// A batch up to this size fits in 3 datagrams.
pub(super) const MAX_SHORT_BATCH_BYTES: usize = 2400;
const ACKNOWLEDGEMENT_CONTEXT: &[u8] = b"lumen-acknowledgement-v1";

/// Random, and new for each attempt, so that an old acknowledgement cannot be replayed.
pub type Nonce = [u8; 16];

/// The first frame of a stream. The second is the body, unless `targets` contains it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestHeader {
    /// The acknowledgements sign it.
    pub nonce: Nonce,
    /// The size of the body's records, before compression.
    pub content_bytes: usize,
    /// Where the request goes next.
    pub targets: Targets,
}

/// The holders to which the receiver forwards the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Targets {
    /// The receiver is the coordinator: every holder except the sender.
    All {
        /// Its peers do not count as replicas.
        author_machine_id: Arc<str>,
    },
    /// The holders that the sender delegates to the receiver.
    Delegated(Vec<PeerId>),
    /// None. The request is a single frame and has at most one response, so it needs no stream.
    ReceiverOnly {
        /// False for a push.
        needs_acknowledgement: bool,
        /// The record batch.
        body: Bytes,
    },
    /// Like `All` in a single frame. The only response is a list of acknowledgements.
    AllCollected {
        /// Its peers do not count as replicas.
        author_machine_id: Arc<str>,
        /// The record batch.
        body: Bytes,
    },
}

/// A frame that the receiver of a request sends.
#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    /// The receiver has capacity for the request. Without capacity it ends the stream instead.
    Accepted,
    /// A holder has stored records of the request.
    Acknowledged(Acknowledgement),
    /// Writes exceed the receiver's download limit. The request continues.
    Backoff(BackoffNotice),
}

/// A replica's statement that records are on its disk and in a reconciled part of its slice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The signer.
    pub replica: Replica,
    /// One bit per record of the request. The signature covers the IDs, not these bits, so a
    /// forwarding peer can renumber them.
    bitmap: Vec<u8>,
    signature: Signature,
}

impl Acknowledgement {
    /// Acknowledges the `ids` at the ascending `indices`.
    pub fn sign(
        key: &SecretKey,
        machine_id: Arc<str>,
        nonce: &Nonce,
        ids: &[IdPrefix],
        indices: &[usize],
    ) -> Self {
        let digest = compute_digest(&machine_id, nonce, ids, indices);
        Self {
            replica: Replica {
                peer_id: key.peer_id(),
                machine_id,
            },
            bitmap: encode_bitmap(indices),
            signature: key.sign_message(ACKNOWLEDGEMENT_CONTEXT, digest.as_bytes()),
        }
    }

    /// Whether the replica signed exactly the `ids` at `indices`, with `nonce`.
    pub fn verify(&self, nonce: &Nonce, ids: &[IdPrefix], indices: &[usize]) -> bool {
        let digest = compute_digest(&self.replica.machine_id, nonce, ids, indices);
        let key = self.replica.peer_id.public_key();
        key.verify_message(ACKNOWLEDGEMENT_CONTEXT, digest.as_bytes(), self.signature)
    }

    /// The acknowledged ones of `request_indices`, which has one element per record sent.
    pub fn select_indices(&self, request_indices: &[usize]) -> Vec<usize> {
        let bits = self
            .bitmap
            .iter()
            .flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        let pairs = request_indices.iter().zip(bits);
        pairs
            .filter_map(|(&index, is_set)| is_set.then_some(index))
            .collect()
    }

    /// Renumbers the bitmap for the request from which `request_indices` were forwarded.
    pub fn renumber_bitmap(mut self, request_indices: &[usize]) -> Self {
        self.bitmap = encode_bitmap(&self.select_indices(request_indices));
        self
    }
}

fn encode_bitmap(indices: &[usize]) -> Vec<u8> {
    let mut bitmap = vec![0; indices.last().map_or(0, |last| last / 8 + 1)];
    for index in indices {
        bitmap[index / 8] |= 1 << (index % 8);
    }
    bitmap
}

fn compute_digest(
    machine_id: &str,
    nonce: &Nonce,
    ids: &[IdPrefix],
    indices: &[usize],
) -> blake3::Hash {
    let mut message = nonce.to_vec();
    message.extend((machine_id.len() as u64).to_be_bytes());
    message.extend(machine_id.as_bytes());
    message.extend(indices.iter().flat_map(|&index| ids[index].0));
    blake3::hash(&message)
}

/// The records of a request.
pub(super) struct Batch {
    pub ids: Vec<IdPrefix>,
    pub records: Vec<Record>,
}

/// An encoded part of a [`Batch`].
#[derive(Clone)]
pub(super) struct Body {
    pub content_bytes: usize,
    pub frame: Bytes,
}

impl Body {
    /// Whether duplicates of the body could saturate the author's uplink. The author sends such a
    /// body only after `Accepted`, so that trying an unresponsive coordinator costs only a header.
    pub fn is_large(&self) -> bool {
        self.frame.len() > MAX_SMALL_BODY_BYTES
    }

    pub fn into_single_frame(
        self,
        nonce: Nonce,
        create_targets: impl FnOnce(Bytes) -> Targets,
    ) -> RequestHeader {
        RequestHeader {
            nonce,
            content_bytes: self.content_bytes,
            targets: create_targets(self.frame),
        }
    }
}

impl Batch {
    pub fn from_records(records: Vec<Record>) -> Self {
        Self {
            ids: records.iter().map(|record| record.id().prefix()).collect(),
            records,
        }
    }

    /// Whether the batch is small enough to be sent without congestion control.
    pub fn is_short(&self) -> bool {
        let sizes = self.records.iter().map(|record| record.bytes().len());
        sizes.sum::<usize>() <= MAX_SHORT_BATCH_BYTES
    }

    /// Encodes each selection of indices. Most holders cover the same records and share one.
    pub async fn encode_bodies<'a>(
        &self,
        services: &Services,
        selections: BTreeSet<&'a [usize]>,
    ) -> BTreeMap<&'a [usize], Body> {
        let encodings = (selections.iter()).map(|indices| self.encode_body(services, indices));
        let bodies = join_all(encodings).await;
        selections.into_iter().zip(bodies).collect()
    }

    /// Encodes the records at `indices`.
    pub async fn encode_body(&self, services: &Services, indices: &[usize]) -> Body {
        let selected: Vec<Record> = indices
            .iter()
            .map(|&index| self.records[index].clone())
            .collect();
        let content_bytes = selected.iter().map(|record| record.bytes().len()).sum();
        let frame = if content_bytes <= MAX_INLINE_BODY_BYTES {
            encode_batch(&selected)
        } else {
            services
                .executor()
                .run_compute_job(move || encode_batch(&selected))
                .await
        };
        Body {
            content_bytes,
            frame,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: Nonce = [7; 16];

    fn create_ids(numbers: impl IntoIterator<Item = usize>) -> Vec<IdPrefix> {
        numbers
            .into_iter()
            .map(|number| IdPrefix([number as u8; 16]))
            .collect()
    }

    fn sign_ids(ids: &[IdPrefix], indices: &[usize]) -> Acknowledgement {
        Acknowledgement::sign(
            &SecretKey::from_bytes([1; 32]),
            "a".into(),
            &NONCE,
            ids,
            indices,
        )
    }

    #[test]
    fn signature_is_bound_to_nonce_records_and_machine() {
        let ids = create_ids(0..3);
        let mut acknowledgement = sign_ids(&ids, &[0, 2]);
        assert!(acknowledgement.verify(&NONCE, &ids, &[0, 2]));
        assert!(!acknowledgement.verify(&[8; 16], &ids, &[0, 2]));
        assert!(!acknowledgement.verify(&NONCE, &ids, &[0, 1, 2]));
        assert!(!acknowledgement.verify(&NONCE, &create_ids(1..4), &[0, 2]));
        acknowledgement.replica.machine_id = "b".into();
        assert!(!acknowledgement.verify(&NONCE, &ids, &[0, 2]));
    }

    #[test]
    fn renumbered_acknowledgement_verifies_against_the_original_request() {
        let forwarded = [3, 9, 17];
        let acknowledgement = sign_ids(&create_ids(forwarded), &[1, 2]).renumber_bitmap(&forwarded);
        let indices = acknowledgement.select_indices(&Vec::from_iter(0..20));
        assert_eq!(indices, [9, 17]);
        assert!(acknowledgement.verify(&NONCE, &create_ids(0..20), &indices));
    }

    #[test]
    fn bits_beyond_the_request_are_ignored() {
        let acknowledgement = sign_ids(&create_ids(0..20), &[1, 19]);
        assert_eq!(acknowledgement.select_indices(&[4, 5]), [5]);
    }
}
