//! The frames of a sync stream.

use std::sync::Arc;

use bytes::Bytes;
use lumen_core::{Address, AddressRange, Chunk, IdPrefix, Subject, Timestamp};
use lumen_quorum::{Ballot, KnownHistories};
use serde::{Deserialize, Serialize};

/// The size limit of a [`SessionRequest`].
pub const MAX_REQUEST_BYTES: usize = 32 << 10;

/// The fewest bytes that a [`SyncFrame::Progress`] stands for.
pub const MIN_PROGRESS_BYTES: u64 = 1000;

/// The initiator's first frame.
#[derive(Serialize, Deserialize)]
pub struct SessionRequest {
    /// Determines what is left out and whether IDs are offered.
    pub purpose: Purpose,
    /// Whether this round repeats one whose final digests differed.
    pub is_fallback: bool,
    /// Whether the round ends with the response, also if the root digests differ.
    pub is_probe: bool,
    /// The round covers the part of this range that lies in the responder's slice.
    pub range: AddressRange,
    /// The first reconciliation message. In a handoff it is empty, or the [`Offer`] of a probe.
    pub message: Bytes,
    /// Whether a side has so little room that every kind of round uses offers.
    pub is_low_on_space: bool,
    /// Only in a [`Purpose::Collect`] or [`Purpose::Spread`].
    pub ballot_request: Option<BallotRequest>,
    /// In a [`Purpose::CatchUp`], the start of the range of a running one that has sent a batch. The
    /// batches of this round may continue its dictionaries.
    pub predecessor: Option<Address>,
}

/// The parameters of a round that counts as a vote. It compares every timestamp and every arrival.
#[derive(Clone, Serialize, Deserialize)]
pub struct BallotRequest {
    /// The histories that the ballot need not contain.
    pub known_histories: KnownHistories,
    /// The initiator's timestamp limit. A later record is not sent, and its address gets no vote.
    pub timestamp_limit: Timestamp,
}

/// Why the initiator runs the round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Leaves nothing out, whatever the responder's state.
    Full,
    /// Like `Full`, but without offers, and only with a responder that is complete in the range.
    CatchUp,
    /// Only the responder sends records. Its ballot votes that the initiator now has all of them.
    Collect,
    /// Only the initiator sends records. The responder's ballot votes that it now has all of them.
    Spread,
    /// Leaves out recent arrivals.
    Gossip,
    /// Offers records without reconciliation.
    Handoff,
    /// A probe whose message is a [`FetchRequest`], and whose response has an optional [`CompressedBatch`].
    Fetch,
}

/// The message of a [`Purpose::Collect`] probe. The response has a [`SketchResponse`].
#[derive(Serialize, Deserialize)]
pub struct SketchRequest {
    /// The salt of both digests.
    pub salt: u64,
    /// The initiator's root digest. A responder with an equal one omits its sums.
    pub digest: [u8; 16],
    /// The initiator's records in the range.
    pub record_count: u64,
    /// Whether the ballot has no history, because the initiator is requesting those from other peers.
    pub omits_histories: bool,
}

/// Describes the responder's snapshot.
#[derive(Serialize, Deserialize)]
pub struct SketchResponse {
    /// A `lumen_sync::SetSketch`.
    pub sketch: Bytes,
    /// The `lumen_sync::compute_tag` of the latest arrivals, if the initiator lacks far more records.
    pub recent_tags: Vec<u32>,
}

/// Requests the records that a sketch has shown to be missing.
#[derive(Serialize, Deserialize)]
pub struct FetchRequest {
    /// The `lumen_sync::compute_tag` of each record.
    pub tags: Vec<u32>,
    /// The initiator's timestamp limit. A later record is not sent.
    pub timestamp_limit: Timestamp,
}

impl SessionRequest {
    /// Whether both sides offer IDs and send only the records that are then requested.
    pub fn uses_offers(&self) -> bool {
        self.is_low_on_space || !self.is_fallback && self.purpose != Purpose::CatchUp
    }
}

/// The responder's first frame.
pub type SessionResponse = Result<Acceptance, Refusal>;

/// The responder takes part in the round.
#[derive(Serialize, Deserialize)]
pub struct Acceptance {
    /// The responder's states in the range, from before its snapshot until now.
    pub chunks: Vec<Chunk>,
    /// The reply to [`SessionRequest::message`]. In a handoff it is empty, or the [`OfferSelection`] of a probe.
    pub message: Bytes,
    /// Replaces [`SessionRequest::is_low_on_space`] for the rest of the round.
    pub is_low_on_space: bool,
    /// The machine that confirms the records of a handoff. Only in a handoff.
    pub machine_id: Option<Arc<str>>,
    /// Answers [`SessionRequest::ballot_request`], for the responder's snapshot.
    pub ballot: Option<Ballot>,
}

/// Why a responder declines a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The responder serves its maximum number of rounds, or is downloading the range in others.
    #[error("it serves too many rounds")]
    Busy,
    /// The responder has not caught up on the range.
    #[error("it has not caught up on the range")]
    NotReady,
}

/// Every later frame, in both directions.
#[derive(Serialize, Deserialize)]
pub enum SyncFrame {
    /// A message of `lumen_sync::Round`.
    Reconciliation(Bytes),
    /// Records that the sender can send.
    Offer(Offer),
    /// The answer to the oldest unanswered offer.
    Selection(OfferSelection),
    /// Records that the receiver lacks.
    Batch(CompressedBatch),
    /// No reconciliation message, offer or batch follows.
    EndOfRecords,
    /// The sender's result.
    Summary(SessionSummary),
    /// The sender has read at least [`MIN_PROGRESS_BYTES`] since its previous such frame. Buffers
    /// hide this from the other side.
    Progress,
}

/// The ID of each offered record, and an upper bound of its size.
pub type Offer = Vec<(IdPrefix, u32)>;

/// The answer to an [`Offer`]. The receiver has the other records, or
/// outside a handoff is about to get them in another round.
#[derive(Default, Serialize, Deserialize)]
pub struct OfferSelection {
    /// The records to send.
    pub requested: Bitmap,
    /// The records that the receiver lacks, but has no room for or no longer covers.
    pub declined: Bitmap,
    /// The subjects of the receiver's matched retractions of the other records. A record with none of
    /// these subjects refutes them, and counts as requested.
    pub withdrawn: Vec<Subject>,
}

/// One bit per offered record, least significant first. Omitted bytes are 0.
#[derive(Default, Serialize, Deserialize)]
pub struct Bitmap(Vec<u8>);

impl Bitmap {
    /// Sets the bit at `index`.
    pub fn insert(&mut self, index: usize) {
        self.0.resize(self.0.len().max(index / 8 + 1), 0);
        self.0[index / 8] |= 1 << (index % 8);
    }

    /// Whether the bit at `index` is set.
    pub fn contains(&self, index: usize) -> bool {
        (self.0.get(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// The `items` whose bits are set.
    pub fn select_items<T: Copy>(&self, items: &[T]) -> impl Iterator<Item = T> {
        let indices = (0..items.len()).filter(|&index| self.contains(index));
        indices.map(|index| items[index])
    }
}

/// Compressed records.
#[derive(Serialize, Deserialize)]
pub struct CompressedBatch {
    /// The number of records.
    pub record_count: u32,
    /// The total size of the records, for which the receiver reserves memory before decoding.
    pub record_bytes: u32,
    /// How many more records the sender has queued so far. An estimate for scheduling only.
    pub remaining_count: u32,
    /// As from the stream's `lumen_net::BatchEncoder`.
    pub encoded_records: Bytes,
}

/// Sent once everything before the other side's `EndOfRecords` is durable.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SessionSummary {
    /// The final digest; `None` in a handoff, and if a concurrent round has failed to fetch a record.
    pub digest: Option<[u8; 16]>,
    /// Where a record was not transferred although the digests are equal. Only in a round with a ballot.
    pub unconfirmed_ranges: Vec<AddressRange>,
    /// The responder's ballot in a [`Purpose::Spread`], from before its snapshot until now.
    pub ballot: Option<Ballot>,
    /// The sender's states in the range, from before its snapshot until now.
    pub chunks: Vec<Chunk>,
}
