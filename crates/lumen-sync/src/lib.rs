//! Region index and set reconciliation state machine, without I/O, clock or runtime.
#![allow(unused_variables, missing_docs)]

use std::io;

use lumen_core::{AddressRange, IdPrefix, Timestamp};

/// One record in the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexEntry {
    pub id: IdPrefix,
    pub timestamp: Timestamp,
    /// Opaque to this crate. The store keeps the record's position and flags here.
    pub location: u64,
}

/// A set of records, searchable by ID and by region, at most 48 B per record.
/// `clone` is a cheap copy-on-write snapshot.
#[derive(Clone, Default)]
pub struct RegionIndex {}

impl RegionIndex {
    /// Inserts entries. An entry whose ID is present replaces that entry's location.
    pub fn insert_batch(&mut self, entries: &[IndexEntry]) {
        todo!()
    }
    /// Removes entries and returns those that were present.
    pub fn remove_batch(&mut self, ids: &[IdPrefix]) -> Vec<IndexEntry> {
        todo!()
    }
    pub fn get(&self, id: &IdPrefix) -> Option<IndexEntry> {
        todo!()
    }
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
    /// Counts the entries in `range` without a scan.
    pub fn count_range(&self, range: AddressRange) -> usize {
        todo!()
    }
    /// Iterates over `range` in ID order, clockwise from its start.
    pub fn iter_range(&self, range: AddressRange) -> impl Iterator<Item = IndexEntry> + '_ {
        std::iter::from_fn(|| todo!())
    }
    /// Serializes entries and fingerprints, with a format version. The caller adds a checksum.
    pub fn write_to(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        todo!()
    }
    pub fn read_from(reader: &mut dyn io::Read) -> io::Result<Self> {
        todo!()
    }
}

/// One side's input to a round.
#[derive(Clone)]
pub struct RoundInput {
    /// The snapshot on which the round runs.
    pub index: RegionIndex,
    /// The initiator's is the range to reconcile; the responder's is what it is willing to
    /// reconcile. The round covers their whole intersection, which can be two arcs.
    pub range: AddressRange,
    /// The round covers timestamps up to the lower of the two sides' limits, inclusive.
    pub admission_limit: Timestamp,
    pub recent_arrivals: RecentArrivals,
}

/// Records that may still be in flight to the other side.
#[derive(Clone, Default)]
pub struct RecentArrivals {
    /// Arrivals of the last 3 s, which this side proposes to leave out.
    pub proposed: Vec<IdPrefix>,
    /// Earlier arrivals (3 to 10 s), against which the other side's proposals are also matched.
    pub earlier: Vec<IdPrefix>,
}

/// The initiator's choices.
#[derive(Clone, Copy, Debug)]
pub struct RoundOptions {
    /// Random, and new for each round.
    pub salt: u64,
    /// Whether both sides leave out the union of their recent arrivals.
    pub excludes_recent_arrivals: bool,
}

/// What the caller must transmit, in this order, on one ordered stream.
#[derive(Debug, Default)]
pub struct RoundStep {
    /// Records that the other side lacks. The caller may send them after `message`, or
    /// interleaved with later steps, so that transfer never delays discovery.
    pub records_to_send: Vec<IndexEntry>,
    pub message: Option<Vec<u8>>,
}

/// The other side violated the protocol or a limit.
#[derive(Debug, thiserror::Error)]
pub enum RoundError {
    #[error("malformed reconciliation message")]
    Malformed,
}

/// One side of a round.
///
/// Call order: `initiate` or `respond`, then `handle_message` for each message until
/// `is_discovery_finished`; `handle_received_records` at any time. If `is_agreed`, the round is
/// over. Otherwise each side sends its remaining records and an end marker, and after the other
/// side's end marker it sends `compute_final_digest`. Equal digests prove equal sets. On a
/// mismatch the initiator starts a new round with `initiate_fallback`.
pub struct Round {}

impl Round {
    pub fn initiate(input: RoundInput, options: RoundOptions) -> (Self, Vec<u8>) {
        todo!()
    }
    /// Like `initiate`, with salted fingerprints only, so crafted records cannot hide a difference.
    pub fn initiate_fallback(input: RoundInput, options: RoundOptions) -> (Self, Vec<u8>) {
        todo!()
    }
    /// Creates the responder, whose first `handle_message` takes the initiator's first message.
    pub fn respond(input: RoundInput) -> Self {
        todo!()
    }
    /// May scan the snapshot, so an asynchronous caller runs it on a compute thread.
    pub fn handle_message(&mut self, message: &[u8]) -> Result<RoundStep, RoundError> {
        todo!()
    }
    /// Adds records that arrived in this round and are now stored. Duplicates are ignored.
    pub fn handle_received_records(&mut self, records: &[(IdPrefix, Timestamp)]) {
        todo!()
    }
    /// Whether this side expects no further message.
    pub fn is_discovery_finished(&self) -> bool {
        todo!()
    }
    /// Whether the root digests were equal, so that no final digest is needed.
    pub fn is_agreed(&self) -> bool {
        todo!()
    }
    /// The addresses that the round covers, known after the first `handle_message`.
    pub fn covered_ranges(&self) -> &[AddressRange] {
        todo!()
    }
    /// The upper time bound of the round, known after the first `handle_message`.
    pub fn time_bound(&self) -> Timestamp {
        todo!()
    }
    /// The salted root digest of the snapshot plus the received records.
    pub fn compute_final_digest(&self) -> [u8; 16] {
        todo!()
    }
}
