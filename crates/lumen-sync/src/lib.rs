//! Region index and set reconciliation state machine, without I/O, clock or runtime.
#![allow(unused_variables, missing_docs)]

mod index;
mod lthash;

use lumen_core::{AddressRange, IdPrefix, Timestamp};

pub use index::{IndexEntry, RegionIndex};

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
