//! Retractions: the records by which an author withdraws another record.

use crate::{MIN_RECORD_BYTES, Record, RecordId};

/// The first byte of a retraction.
pub const RETRACTION_VERSION: u8 = 0x81;
/// The sizes of a retraction without and with a successor.
pub const RETRACTION_BYTES: [usize; 2] = [
    MIN_RECORD_BYTES + size_of::<RecordId>(),
    MIN_RECORD_BYTES + 2 * size_of::<RecordId>(),
];

pub(crate) const SIGNATURE_CONTEXT: &[u8] = b"lumen-retraction-v1";
const ID_CONTEXT: &str = "lumen-retraction-id-v1";

/// The payload of a retraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retraction {
    /// The record to withdraw.
    pub target: RecordId,
    /// The record that replaces it.
    pub successor: Option<RecordId>,
}

impl Retraction {
    pub(crate) fn encode_payload(self) -> Vec<u8> {
        let ids = std::iter::once(self.target).chain(self.successor);
        ids.flat_map(|id| id.0).collect()
    }

    /// `None` unless `record_bytes` have the version and a size of a retraction.
    #[inline]
    pub(crate) fn from_record_bytes(record_bytes: &[u8]) -> Option<Self> {
        if !RETRACTION_BYTES.contains(&record_bytes.len()) || record_bytes[0] != RETRACTION_VERSION
        {
            return None;
        }
        let (ids, _) = Record::read_payload(record_bytes).as_chunks();
        Some(Self {
            target: RecordId(ids[0]),
            successor: ids.get(1).copied().map(RecordId),
        })
    }
}

/// The ID of `record_bytes` if they are a retraction: their keyed hash, at the target's address.
#[inline]
pub(crate) fn compute_retraction_id(record_bytes: &[u8]) -> Option<RecordId> {
    let address = (Retraction::from_record_bytes(record_bytes)?
        .target
        .address())
    .to_be_bytes();
    let mut id = blake3::derive_key(ID_CONTEXT, record_bytes);
    id[..address.len()].copy_from_slice(&address);
    Some(RecordId(id))
}

impl Record {
    /// The target and the successor, if this record is a retraction.
    #[inline]
    pub fn retraction(&self) -> Option<Retraction> {
        Retraction::from_record_bytes(self.bytes())
    }

    /// Whether this record is a retraction of `target` with its author and its timestamp. A retraction
    /// cannot be withdrawn.
    pub fn withdraws(&self, target: &Record) -> bool {
        self.retraction().is_some_and(|it| it.target == target.id())
            && (self.author(), self.timestamp()) == (target.author(), target.timestamp())
            && target.retraction().is_none()
    }
}
