//! The messages of the write service; see `docs/protocol/writes-and-reads.md`.

use std::sync::Arc;

use bytes::Bytes;
use lumen_core::{AddressRange, IdPrefix, Record, SecretKey, Signature, verify_messages};
use lumen_net::{BackoffNotice, encode_batch};
use lumen_quorum::{Ballot, KnownHistories};
use lumen_store::Replica;
use serde::{Deserialize, Serialize};

use crate::services::Services;

/// The most records in one request.
pub(super) const MAX_REQUEST_RECORD_COUNT: usize = 4096;
/// The most responses to one request, and the most acknowledgements in one response.
pub(super) const MAX_RESPONSE_COUNT: usize = 256;
pub(super) const MAX_HEADER_BYTES: usize = 4096 + MAX_REQUEST_RECORD_COUNT * size_of::<IdPrefix>();
/// The most ranges that a ballot is opened for.
const MAX_BALLOT_RANGE_COUNT: usize = 8;
/// Larger bodies are compressed and decompressed on a compute thread.
pub(super) const MAX_INLINE_BODY_BYTES: usize = 16 << 10;
/// A body up to this size costs less than a handshake.
pub(super) const MAX_SMALL_BODY_BYTES: usize = 8 << 10;
/// A batch up to this size fits in 3 datagrams.
pub(super) const MAX_SHORT_BATCH_BYTES: usize = 2400;
const ACKNOWLEDGEMENT_CONTEXT: &[u8] = b"lumen-acknowledgement-v2";

/// Random, and new for each attempt, so that an old acknowledgement cannot be replayed.
pub type AttemptNonce = [u8; 16];

/// The first frame of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestHeader {
    /// The acknowledgements sign it.
    pub nonce: AttemptNonce,
    /// The voter histories that the author has.
    pub known: KnownHistories,
    /// What the receiver does with the records.
    pub role: ReceiverRole,
    /// The records.
    pub content: WriteContent,
}

/// What the receiver of a request does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReceiverRole {
    /// It stores the records, sends them to every holder except the sender, and relays the
    /// acknowledgements.
    Coordinator {
        /// Its peers do not count as replicas.
        author_machine_id: Arc<str>,
    },
    /// It stores and acknowledges the records in its slice.
    Holder,
    /// It stores and acknowledges all records, and hands off those outside its slice.
    TemporaryHolder,
    /// It stores the records in its slice.
    Push,
}

/// How a request carries its records. Only `NextFrame` needs a stream, and has more than one response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WriteContent {
    /// A short record batch.
    Inline(EncodedBatch),
    /// The record batch is the second frame.
    NextFrame {
        /// The size of its records, before compression.
        content_bytes: usize,
    },
    /// An offer: in any role, the receiver verifies and acknowledges the copies that it has.
    Ids(Vec<IdPrefix>),
}

/// A frame that the receiver of a request sends.
#[derive(Debug, Serialize, Deserialize)]
pub enum ReceiverResponse {
    /// The coordinator has capacity for the request. Without capacity it ends the stream instead.
    Accepted,
    /// What peers have stored of the request.
    Acknowledged(Vec<Acknowledgement>),
    /// Writes exceed the receiver's download limit. The request continues.
    Backoff(BackoffNotice),
}

impl ReceiverResponse {
    pub(super) fn into_acknowledgements(self) -> Vec<Acknowledgement> {
        let Self::Acknowledged(mut acknowledgements) = self else {
            return Vec::new();
        };
        acknowledgements.truncate(MAX_RESPONSE_COUNT);
        acknowledgements
    }
}

/// A peer's statement that records are on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The signer.
    pub replica: Replica,
    /// Opened before the records were stored or verified, and closed after they were durable.
    pub ballot: Ballot,
    /// One bit per record of the request. The signature covers the IDs, not these bits, so a
    /// forwarding peer can renumber them.
    bitmap: Vec<u8>,
    signature: Signature,
    /// Whether the peer may have a retraction instead of one of the records. It is only a hint, and unsigned.
    pub has_retraction: bool,
}

impl Acknowledgement {
    /// Acknowledges the `ids` at the ascending `indices`.
    pub fn sign(
        key: &SecretKey,
        machine_id: Arc<str>,
        ballot: Ballot,
        nonce: &AttemptNonce,
        ids: &[IdPrefix],
        indices: &[usize],
    ) -> Self {
        let digest = compute_digest(&machine_id, &ballot, nonce, ids, indices);
        Self {
            replica: Replica {
                peer_id: key.peer_id(),
                machine_id,
            },
            ballot,
            bitmap: encode_bitmap(indices),
            signature: key.sign_message(ACKNOWLEDGEMENT_CONTEXT, digest.as_bytes()),
            has_retraction: false,
        }
    }

    /// Retains the `acknowledgements` whose replicas signed exactly the records that their bitmaps name,
    /// with their ballots and `nonce`. The request had the `ids` at `request_indices`.
    pub(super) fn retain_valid(
        acknowledgements: &mut Vec<Self>,
        nonce: &AttemptNonce,
        ids: &[IdPrefix],
        request_indices: &[usize],
    ) {
        let items = Vec::from_iter(acknowledgements.iter().map(|acknowledgement| {
            let Self {
                replica, ballot, ..
            } = acknowledgement;
            let indices = acknowledgement.select_indices(request_indices);
            let digest = compute_digest(&replica.machine_id, ballot, nonce, ids, &indices);
            let key = replica.peer_id.public_key();
            (key, digest.into(), acknowledgement.signature)
        }));
        let mut verdicts = verify_messages(ACKNOWLEDGEMENT_CONTEXT, &items).into_iter();
        acknowledgements.retain(|_| verdicts.next() == Some(true));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bitmap.is_empty()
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
    ballot: &Ballot,
    nonce: &AttemptNonce,
    ids: &[IdPrefix],
    indices: &[usize],
) -> blake3::Hash {
    let mut message = nonce.to_vec();
    for field in [machine_id.as_bytes(), &ballot.encode_for_signature()] {
        message.extend((field.len() as u64).to_be_bytes());
        message.extend(field);
    }
    message.extend(indices.iter().flat_map(|&index| ids[index].0));
    blake3::hash(&message)
}

/// A few ranges that contain the addresses of `ids`. They omit the largest gaps, so that a ballot for
/// a few records has only their histories, and one for many records stays small.
pub(super) fn list_ballot_ranges(ids: &[IdPrefix]) -> Vec<AddressRange> {
    let mut addresses = Vec::from_iter(ids.iter().map(|id| id.address()));
    addresses.sort_unstable();
    addresses.dedup();
    let gaps = addresses
        .windows(2)
        .map(|pair| (pair[1] - pair[0], pair[0]));
    let mut gaps = Vec::from_iter(gaps);
    gaps.sort_unstable();
    let omitted_gaps = &gaps[gaps.len().saturating_sub(MAX_BALLOT_RANGE_COUNT - 1)..];
    (addresses.chunk_by(|last, next| !omitted_gaps.contains(&(next - last, *last))))
        .map(|run| AddressRange::new(run[0], u64::from(run[run.len() - 1] - run[0]) + 1))
        .collect()
}

/// The records of a request.
pub(super) struct WriteBatch {
    pub ids: Vec<IdPrefix>,
    pub records: Vec<Record>,
}

/// An encoded record batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedBatch {
    /// The size of the records, before compression.
    pub content_bytes: usize,
    /// The batch.
    pub frame: Bytes,
}

impl EncodedBatch {
    pub(super) fn from_records(records: &[Record]) -> Self {
        Self {
            content_bytes: count_record_bytes(records),
            frame: encode_batch(records),
        }
    }

    /// Whether duplicates of the body could saturate the author's uplink. The author sends such a
    /// body only after `Accepted`, so that trying an unresponsive coordinator costs only a header.
    pub(super) fn is_large(&self) -> bool {
        self.frame.len() > MAX_SMALL_BODY_BYTES
    }

    /// Whether the body is small enough to be sent without congestion control.
    pub(super) fn is_short(&self) -> bool {
        self.content_bytes <= MAX_SHORT_BATCH_BYTES
    }
}

impl WriteBatch {
    pub fn from_records(records: Vec<Record>) -> Self {
        Self {
            ids: records.iter().map(|record| record.id().prefix()).collect(),
            records,
        }
    }

    pub fn count_bytes(&self) -> usize {
        count_record_bytes(&self.records)
    }

    /// Whether the batch is small enough to be sent without congestion control.
    pub fn is_short(&self) -> bool {
        self.count_bytes() <= MAX_SHORT_BATCH_BYTES
    }

    pub fn is_small(&self) -> bool {
        self.count_bytes() <= MAX_SMALL_BODY_BYTES
    }

    pub fn select_records(&self, indices: &[usize]) -> Vec<Record> {
        Vec::from_iter(indices.iter().map(|&index| self.records[index].clone()))
    }

    /// Encodes the records at `indices`.
    pub async fn encode_body(&self, services: &Services, indices: &[usize]) -> EncodedBatch {
        let records = self.select_records(indices);
        if count_record_bytes(&records) <= MAX_INLINE_BODY_BYTES {
            return EncodedBatch::from_records(&records);
        }
        let encode = move || EncodedBatch::from_records(&records);
        services.executor().run_compute_job(encode).await
    }
}

pub(super) fn count_record_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record.bytes().len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: AttemptNonce = [7; 16];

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
            Ballot::default(),
            &NONCE,
            ids,
            indices,
        )
    }

    /// Whether `acknowledgement` counts for the `ids` at `indices`.
    fn is_valid(
        acknowledgement: &Acknowledgement,
        nonce: &AttemptNonce,
        ids: &[IdPrefix],
        indices: &[usize],
    ) -> bool {
        let mut list = vec![acknowledgement.clone(); 2];
        list[0].bitmap = encode_bitmap(indices);
        list[1].bitmap = encode_bitmap(indices);
        Acknowledgement::retain_valid(&mut list, nonce, ids, &Vec::from_iter(0..ids.len()));
        !list.is_empty()
    }

    #[test]
    fn signature_is_bound_to_nonce_records_ballot_and_machine() {
        let ids = create_ids(0..3);
        let mut acknowledgement = sign_ids(&ids, &[0, 2]);
        assert!(is_valid(&acknowledgement, &NONCE, &ids, &[0, 2]));
        assert!(!is_valid(&acknowledgement, &[8; 16], &ids, &[0, 2]));
        assert!(!is_valid(&acknowledgement, &NONCE, &ids, &[0, 1, 2]));
        assert!(!is_valid(
            &acknowledgement,
            &NONCE,
            &create_ids(1..4),
            &[0, 2]
        ));
        let mut restamped = acknowledgement.clone();
        restamped.ballot.incarnation += 1;
        assert!(!is_valid(&restamped, &NONCE, &ids, &[0, 2]));
        acknowledgement.replica.machine_id = "b".into();
        assert!(!is_valid(&acknowledgement, &NONCE, &ids, &[0, 2]));
    }

    #[test]
    fn renumbered_acknowledgement_verifies_against_the_original_request() {
        let forwarded = [3, 9, 17];
        let acknowledgement = sign_ids(&create_ids(forwarded), &[1, 2]).renumber_bitmap(&forwarded);
        let indices = acknowledgement.select_indices(&Vec::from_iter(0..20));
        assert_eq!(indices, [9, 17]);
        assert!(is_valid(
            &acknowledgement,
            &NONCE,
            &create_ids(0..20),
            &indices
        ));
    }

    #[test]
    fn ballot_ranges_contain_every_address_and_omit_the_largest_gaps() {
        assert_eq!(list_ballot_ranges(&[]), []);
        let ranges = list_ballot_ranges(&create_ids([9, 3, 9]));
        assert_eq!(
            ranges,
            [0x0303_0303, 0x0909_0909].map(|it| AddressRange::new(it, 1))
        );
        let ids = create_ids((0..20).chain(236..256));
        let ranges = list_ballot_ranges(&ids);
        let is_covered = |address| ranges.iter().any(|range| range.contains(address));
        assert_eq!(ranges.len(), MAX_BALLOT_RANGE_COUNT);
        assert!(ids.iter().all(|id| is_covered(id.address())) && !is_covered(1 << 31));
    }

    #[test]
    fn bits_beyond_the_request_are_ignored() {
        let acknowledgement = sign_ids(&create_ids(0..20), &[1, 19]);
        assert_eq!(acknowledgement.select_indices(&[4, 5]), [5]);
    }
}
