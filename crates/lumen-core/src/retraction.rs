//! Retractions: the records by which an author withdraws another record.
//!
//! Only the target shows who its author is, and a retraction erases it. So a retraction has two forms with
//! one signature, and a peer stores the matched form only after it has compared the [`Subject`].

use crate::{Address, IdPrefix, MIN_RECORD_BYTES, PublicKey, Record, RecordId, Timestamp};

/// The first byte of a retraction, as its author signs it. Between peers, it marks the matched form.
pub const RETRACTION_VERSION: u8 = 0x81;
/// The first byte of a retraction that its peer could not match. It may be by any key.
pub const UNMATCHED_RETRACTION_VERSION: u8 = 0x82;
/// The first bytes of both forms.
pub const RETRACTION_VERSIONS: [u8; 2] = [RETRACTION_VERSION, UNMATCHED_RETRACTION_VERSION];
/// The sizes of a retraction without and with a successor.
pub const RETRACTION_BYTES: [usize; 2] = [
    MIN_RECORD_BYTES + size_of::<RecordId>(),
    MIN_RECORD_BYTES + 2 * size_of::<RecordId>(),
];

pub(crate) const SIGNATURE_CONTEXT: &[u8] = b"lumen-retraction-v1";
/// Precedes the unmatched form without its version, which gives the message of the matched form.
pub(crate) const UNMATCHED_SIGNATURE_CONTEXT: &[u8] = b"lumen-retraction-v1\x81";
const ID_CONTEXT: &str = "lumen-retraction-id-v1";

/// The payload of a retraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retraction {
    /// The record to withdraw.
    pub target: RecordId,
    /// The record that replaces it.
    pub successor: Option<RecordId>,
}

/// The ID, the author and the timestamp of a record, or those that a retraction claims for its target.
pub type Subject = (RecordId, PublicKey, Timestamp);

impl Retraction {
    pub(crate) fn encode_payload(self) -> Vec<u8> {
        let ids = std::iter::once(self.target).chain(self.successor);
        ids.flat_map(|id| id.0).collect()
    }

    /// `None` unless `record_bytes` have the version and a size of a retraction.
    #[inline]
    pub fn from_record_bytes(record_bytes: &[u8]) -> Option<Self> {
        if !RETRACTION_BYTES.contains(&record_bytes.len())
            || !RETRACTION_VERSIONS.contains(&record_bytes[0])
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

/// The ID of `record_bytes` if they are a retraction: the keyed hash of the matched form, at the target's
/// address. The unmatched form has the complement of that hash.
#[inline]
pub(crate) fn compute_retraction_id(record_bytes: &[u8]) -> Option<RecordId> {
    let target = Retraction::from_record_bytes(record_bytes)?.target;
    let mut hasher = blake3::Hasher::new_derive_key(ID_CONTEXT);
    hasher
        .update(&[RETRACTION_VERSION])
        .update(&record_bytes[1..]);
    let mut id = RecordId(hasher.finalize().into());
    id.0[..size_of::<Address>()].copy_from_slice(&target.address().to_be_bytes());
    Some(match record_bytes[0] {
        UNMATCHED_RETRACTION_VERSION => id.to_other_form(),
        _ => id,
    })
}

impl RecordId {
    /// If this is the ID of a retraction, that of its other form.
    pub fn to_other_form(mut self) -> Self {
        (self.0[size_of::<Address>()..].iter_mut()).for_each(|byte| *byte = !*byte);
        self
    }
}

impl IdPrefix {
    /// See [`RecordId::to_other_form`].
    pub fn to_other_form(self) -> Self {
        Self::from_u128(self.to_u128() ^ (u128::MAX >> Address::BITS))
    }
}

impl Record {
    /// The target and the successor, if this record is a retraction in either form.
    #[inline]
    pub fn retraction(&self) -> Option<Retraction> {
        Retraction::from_record_bytes(self.bytes())
    }

    /// Whether this record is a retraction that may be by any key. Any other record that a peer stores
    /// proves its [`Self::subject`].
    pub fn is_unmatched_retraction(&self) -> bool {
        self.bytes()[0] == UNMATCHED_RETRACTION_VERSION
    }

    /// That of the target for a retraction, and otherwise the record's own.
    pub fn subject(&self) -> Subject {
        let id = self.retraction().map_or(self.id(), |it| it.target);
        (id, self.author(), self.timestamp())
    }

    /// Whether this record is a retraction of `target` with its author and its timestamp. A retraction
    /// cannot be withdrawn.
    pub fn withdraws(&self, target: &Record) -> bool {
        self.retraction().is_some()
            && target.retraction().is_none()
            && self.subject() == target.subject()
    }

    /// The matched form of a retraction. Panics for any other record.
    pub fn to_matched_form(&self) -> Self {
        self.replace_retraction_version(RETRACTION_VERSION)
    }

    pub(crate) fn replace_retraction_version(&self, version: u8) -> Self {
        assert!(
            self.retraction().is_some(),
            "record {} is no retraction",
            self.id()
        );
        Self::decode([&[version], &self.bytes()[1..]].concat().into())
            .expect("both forms have the same size")
    }
}
