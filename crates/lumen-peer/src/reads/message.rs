//! The messages of the read service; see `docs/protocol/writes-and-reads.md`.
//!
//! A peer that cannot answer a request ends the stream without a response.

use std::time::Duration;

use bytes::Bytes;
use lumen_core::{AddressRange, IdPrefix, PublicKey, Record, RecordId, Subject, Timestamp};
use lumen_net::MAX_BATCH_BYTES;
use lumen_query::Filter;
use lumen_quorum::{Ballot, KnownHistories};
use lumen_store::{ShortId, compute_author_tag};
use lumen_sync::IndexEntry;
use serde::{Deserialize, Serialize};

use super::id_summary::{IdSummary, MAX_SUMMARY_BYTES};
use super::missing_values::MissingValues;

/// A summary, and the longest filter with the other fields.
pub(super) const MAX_REQUEST_BYTES: usize = MAX_SUMMARY_BYTES + (32 << 10);
/// A request fails after this long without progress.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// With this `target_bytes`, a holder sends records of any size.
pub(super) const LARGE_TARGET_BYTES: usize = 64 << 10;
/// A record of 1,500 bytes and a ballot. A larger response takes one more round trip.
const EXPECTED_RECORD_BYTES: usize = 1600;
/// What a ballot adds for a reader that does not know its history.
const EXPECTED_HISTORY_BYTES: usize = 600;
/// Bounds the ballot for one address, with its history.
const MAX_BALLOT_BYTES: usize = 64 << 10;
/// The response to a probe, if the reader knows the histories of its ballot.
const EXPECTED_PROBE_BYTES: usize = 300;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ReadRequest {
    /// Answered by a [`GetResponse`].
    Get(RecordId, KnownHistories),
    /// Answered by a [`ScanResponse`].
    Scan(Box<ScanRequest>),
    /// Answered by the `Slice` that the holder's status shows, in which a lagging range is `partial`.
    ReportedSlice,
    /// Answered by `RetractionChanges`.
    RetractionChanges(AddressRange, Option<RetractionCursor>),
    /// Answered by a `RetractionPage` for these targets, which starts at this ID.
    Retractions(Vec<ShortId>, IdPrefix),
    /// Answered by a [`RetractionVote`].
    GetRetractions(Subject, KnownHistories),
}

impl ReadRequest {
    pub fn get_max_response_bytes(&self) -> usize {
        match self {
            Self::Scan(request) if !request.is_probe() => MAX_BATCH_BYTES * 9 / 8,
            _ => lumen_core::MAX_RECORD_BYTES + MAX_BALLOT_BYTES,
        }
    }

    /// The usual size of a response that needs no stream.
    pub fn get_short_response_bytes(&self) -> Option<usize> {
        match self {
            Self::Get(_, known) if *known == KnownHistories::default() => {
                Some(EXPECTED_RECORD_BYTES + EXPECTED_HISTORY_BYTES)
            }
            Self::Get(..) => Some(EXPECTED_RECORD_BYTES),
            Self::ReportedSlice
            | Self::RetractionChanges(..)
            | Self::Retractions(..)
            | Self::GetRetractions(..) => Some(EXPECTED_PROBE_BYTES),
            Self::Scan(request) => request.is_probe().then_some(EXPECTED_PROBE_BYTES),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum GetResponse {
    /// The ballot is a vote that the store has no retraction of the record.
    Found(Ballot, Bytes),
    Absent {
        ballot: Ballot,
        /// The matched retractions of the record.
        retractions: Vec<Bytes>,
        /// Whether the store has further retractions, which may be by any key.
        has_omitted_retractions: bool,
    },
}

/// A store's retractions with one subject, in both forms. Other keys cannot add to them.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RetractionVote {
    pub ballot: Ballot,
    pub retractions: Vec<Bytes>,
}

/// The part of a query that an index decides. The entries in it are a store's **candidates**.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ScanScope {
    pub first_id: IdPrefix,
    /// Inclusive.
    pub last_id: IdPrefix,
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
    /// Compared by its tag, so a few candidates have another author.
    pub author: Option<PublicKey>,
}

impl ScanScope {
    pub(super) fn contains_entry(&self, entry: &IndexEntry) -> bool {
        self.contains(&entry.id, entry.timestamp, || entry.author_tag)
    }

    pub(super) fn contains_record(&self, record: &Record) -> bool {
        let id = record.id().prefix();
        self.contains(&id, record.timestamp(), || {
            compute_author_tag(&record.author(), &id)
        })
    }

    fn contains(&self, id: &IdPrefix, timestamp: Timestamp, get_tag: impl Fn() -> u16) -> bool {
        (self.first_id.to_u128()..=self.last_id.to_u128()).contains(&id.to_u128())
            && self.since.is_none_or(|since| timestamp >= since)
            && self.until.is_none_or(|until| timestamp < until)
            && (self.author).is_none_or(|author| compute_author_tag(&author, id) == get_tag())
    }

    /// The part of the ascending `ids` from `first_id` to `last_id`.
    pub(super) fn select_ids<'a>(&self, ids: &'a [IdPrefix]) -> &'a [IdPrefix] {
        let ids = &ids[ids.partition_point(|id| *id < self.first_id)..];
        &ids[..ids.partition_point(|id| *id <= self.last_id)]
    }
}

/// Asks a holder for the candidates that match `filter` and are not among `known_ids`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ScanRequest {
    pub scope: ScanScope,
    pub filter: Option<Filter>,
    /// Whether the page lists the records that lack a field of `filter`, instead of adding up their counts.
    pub lists_incomplete_records: bool,
    pub max_record_count: usize,
    /// The IDs in `scope` that the holder need not read.
    pub known_ids: IdSummary,
    /// Whether the page has `absent_ids`.
    pub lists_absent_ids: bool,
    /// With a filter: whether the page omits each retraction whose target is neither known nor in the store.
    pub omits_unrelated_retractions: bool,
    /// The size of the records at which the page ends, if below 1 MiB. The last one may exceed it.
    pub target_bytes: Option<usize>,
    /// The range of the page's ballot. The reader uses it only up to the page's `last_id`.
    pub ballot_range: AddressRange,
    pub known_histories: KnownHistories,
}

impl ScanRequest {
    /// Whether the request only compares a digest, so that its response has no record.
    pub(super) fn is_probe(&self) -> bool {
        self.known_ids.get_cell_count() == Some(0)
    }
}

/// Answers a [`ScanRequest`]. Its records are a batch, or `None` if there are none.
pub type ScanResponse = ScanOutcome<Option<Bytes>>;

/// The result of a scan, with its records in any representation.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
#[allow(clippy::large_enum_variant, reason = "`Page` is the usual variant")]
pub enum ScanOutcome<Records> {
    Page(ScanPage, Records),
    Mismatch(SketchMismatch),
    /// The page has over twice `target_bytes`, which is below 64 KiB.
    TargetTooSmall,
}

/// What a scan has covered.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScanPage {
    /// The scan covered the IDs from `first_id` to this one, inclusive.
    pub last_id: IdPrefix,
    /// The holder's votes. It has none at a candidate that it could not read.
    pub ballot: Ballot,
    /// With a filter: the candidates up to `last_id`, which no other holder then needs to read.
    pub candidates: Option<IdSummary>,
    /// The ascending known IDs up to `last_id` that are no candidates, such as those of withdrawn records.
    pub absent_ids: Vec<IdPrefix>,
    /// With a filter: which of the records that the scan read lack one of its fields.
    pub missing_values: MissingValues,
    /// Whether [`ScanRequest::omits_unrelated_retractions`] has applied to a retraction.
    pub has_omitted_retractions: bool,
}

/// The holder could not decode the sketch of the known IDs, and has read nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SketchMismatch {
    /// The request's `last_id`, or a lower one if the range has too many entries for one scan.
    pub last_id: IdPrefix,
    /// The number of candidates up to `last_id`.
    pub candidate_count: usize,
}

/// A position in the retraction log of one holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RetractionCursor {
    /// Random, and new after each start of the holder.
    pub log_id: u64,
    pub position: u64,
}
