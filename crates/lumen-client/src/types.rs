//! The request and response bodies that the API and its client share.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use lumen_core::{
    Address, AddressRange, Chunk, ChunkState, IdPrefix, PeerId, PublicKey, Record, RecordId,
};
use lumen_peer::reads::CoverageRange;
use lumen_peer::voting::MissingQuorum;
use lumen_peer::writes;
use lumen_store::Replica;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The largest body of `POST /v1/records/batch`.
pub const MAX_BATCH_BODY_BYTES: usize = 16 << 20;
/// The most records in one page of `GET /v1/records`, and the most IDs in `POST /v1/write-lookup`.
pub const MAX_PAGE_RECORDS: usize = 10_000;
/// The media type of a record stream.
pub const RECORD_STREAM_MEDIA_TYPE: &str = "application/vnd.lumen.record-stream";
/// The media type of a Parquet file.
pub const PARQUET_MEDIA_TYPE: &str = "application/vnd.apache.parquet";
/// As `author`, stands for the peer's own author key.
pub const OWN_AUTHOR: &str = "me";
/// The header with the cursor of the next page, when a page is binary.
pub const NEXT_CURSOR_HEADER: &str = "lumen-next-cursor";
/// The header with the uncovered ranges as a JSON array, when a page is binary.
pub const UNCOVERED_RANGES_HEADER: &str = "lumen-uncovered-ranges";
/// The header with `missing_counts` as a JSON object in ASCII, when a page is binary and has a filter.
pub const MISSING_COUNTS_HEADER: &str = "lumen-missing-counts";
/// The header of a single record that has [`FoundRecord::is_confirmed`] as `true` or `false`.
pub const CONFIRMED_HEADER: &str = "lumen-confirmed";
/// The header with the ID of an import that has been recorded.
pub const IMPORT_ID_HEADER: &str = "lumen-import-id";

/// Why a request or a record was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// A stable name for programs.
    pub code: String,
    /// A description for people.
    pub message: String,
}

/// The body of a failed request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    /// The cause.
    pub error: ErrorDetail,
    /// With the code `withdrawn`: the retractions by the record's author.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retractions: Vec<DecodedRetraction>,
}

/// How far a write has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WriteStatus {
    /// On disk at this peer, on 3 other machines, and at a quorum of its voters.
    Saved,
    /// On disk at this peer, which keeps trying to replicate it.
    Pending,
    /// Destroyed on disk at this peer while it was pending. It is never the result of a submission.
    Lost,
    /// Invalid, and not stored.
    Refused,
}

/// The result of writing one record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WriteResult {
    /// The hash of the submitted record.
    pub id: RecordId,
    /// How far the write has come.
    pub status: WriteStatus,
    /// Acknowledging peers on up to 3 other machines. A pending write with 3 lacks only its quorum.
    pub replicas: Vec<Replica>,
    /// Why the record was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorDetail>,
}

impl WriteResult {
    /// Whether the record is on 4 machines, as a pending one can be.
    pub fn is_replicated(&self) -> bool {
        self.replicas.len() + 1 >= lumen_peer::REQUIRED_MACHINE_COUNT
    }
}

impl From<writes::PeerWriteResult> for WriteResult {
    fn from(result: writes::PeerWriteResult) -> Self {
        let (status, error) = match result.status {
            writes::PeerWriteStatus::Saved => (WriteStatus::Saved, None),
            writes::PeerWriteStatus::Pending => (WriteStatus::Pending, None),
            writes::PeerWriteStatus::Lost => (WriteStatus::Lost, None),
            writes::PeerWriteStatus::Refused(error) => (WriteStatus::Refused, Some(error)),
        };
        Self {
            id: result.id,
            status,
            replicas: result.replicas,
            error: error.map(|error| ErrorDetail {
                code: error.code().into(),
                message: error.to_string(),
            }),
        }
    }
}

/// The fields of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DecodedRecord {
    /// The hash of the record.
    pub id: RecordId,
    /// The author's public key.
    pub author: PublicKey,
    /// Microseconds since the Unix epoch.
    pub timestamp_us: i64,
    /// The payload in standard Base64.
    pub payload_base64: String,
    /// The payload, if it is valid UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payload_text: Option<String>,
    /// The signature in hexadecimal.
    pub signature: String,
    /// The record that this one names, if it is a retraction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<RecordId>,
}

/// A record that was read by its ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FoundRecord<R> {
    /// The record.
    #[serde(flatten)]
    #[schema(inline)]
    pub record: R,
    /// Whether a quorum of voters has confirmed that the record was not withdrawn before the read started.
    pub is_confirmed: bool,
}

/// The fields of a retraction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DecodedRetraction {
    /// The retraction's own ID.
    pub id: RecordId,
    /// The withdrawn record.
    pub target: RecordId,
    /// The record that replaces it.
    pub successor: Option<RecordId>,
    /// The author of the retraction and of its target.
    pub author: PublicKey,
    /// The target's timestamp.
    pub timestamp_us: i64,
    /// The signature in hexadecimal.
    pub signature: String,
}

impl DecodedRetraction {
    /// `None` unless `record` is a matched retraction.
    pub fn from_record(record: &Record) -> Option<Self> {
        let retraction = (record.retraction()).filter(|_| !record.is_unmatched_retraction())?;
        Some(Self {
            id: record.id(),
            target: retraction.target,
            successor: retraction.successor,
            author: record.author(),
            timestamp_us: record.timestamp().0,
            signature: hex::encode(record.signature().0.as_flattened()),
        })
    }
}

/// The sentence that tells a user of the withdrawal.
impl std::fmt::Display for DecodedRetraction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "record {} was withdrawn by the key {}",
            self.target, self.author
        )?;
        (self.successor).map_or(Ok(()), |id| {
            write!(formatter, ", and its successor is {id}")
        })
    }
}

impl From<&Record> for DecodedRecord {
    fn from(record: &Record) -> Self {
        Self {
            id: record.id(),
            author: record.author(),
            timestamp_us: record.timestamp().0,
            payload_base64: BASE64_STANDARD.encode(record.payload()),
            payload_text: str::from_utf8(record.payload()).ok().map(str::to_owned),
            signature: hex::encode(record.signature().0.as_flattened()),
            target: record.retraction().map(|retraction| retraction.target),
        }
    }
}

/// The filters and position of one page of the network's records.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ListParameters {
    /// The earliest timestamp, inclusive.
    pub since_us: Option<i64>,
    /// The latest timestamp, exclusive.
    pub until_us: Option<i64>,
    /// The public key of the only author to list, or `me` for this peer's.
    #[param(value_type = Option<String>)]
    pub author: Option<PublicKey>,
    /// Scientific names or genera, any of which a payload must have.
    #[serde(default)]
    #[param(required = false)]
    pub species: Vec<String>,
    /// `WEST,SOUTH,EAST,NORTH` in decimal degrees.
    pub area: Option<String>,
    /// `FIELD=VALUE`. The values of one field are alternatives.
    #[serde(default, rename = "where")]
    #[param(required = false)]
    pub equalities: Vec<String>,
    /// `FIELD=MIN..MAX` with numbers or dates, inclusive. One bound may be omitted.
    #[serde(default, rename = "range")]
    #[param(required = false)]
    pub ranges: Vec<String>,
    /// Comma-separated `FIELD` or `FIELD:TYPE`: the only fields to return, as JSON or Parquet.
    #[serde(default)]
    #[param(required = false)]
    pub columns: Vec<String>,
    /// In Parquet, append a text copy of each column with another inferred type, for joining pages
    /// whose types differ. The file's metadata `lumen.text_copies` lists the indexes of those columns.
    pub text_copies: Option<bool>,
    /// Also list retractions, whatever the filters: as entries of a record stream, as `retractions` in
    /// JSON, or in the metadata `lumen.retractions` of Parquet. Each is by its target's author.
    pub retractions: Option<bool>,
    /// With `retractions` and a filter on the payload, the page may omit the retractions whose targets are
    /// not among the IDs in the request body. The holders then do not send them.
    pub known_targets_only: Option<bool>,
    /// In a record stream, also list the retractions that no peer has matched, which a backup needs.
    /// They have the version 0x82, may be by any key, and report no withdrawal.
    pub unmatched_retractions: Option<bool>,
    /// The previous page's `next_cursor`: the first 16 bytes of the lowest ID to list.
    #[param(value_type = Option<String>)]
    pub cursor: Option<IdPrefix>,
    /// The highest address to list, for walking parts of the ring in parallel.
    #[param(value_type = Option<u32>)]
    pub last_address: Option<Address>,
    /// The most records in the page: 1 to 10,000, by default 1,000.
    pub limit: Option<usize>,
}

impl ListParameters {
    /// Whether an author or a filter restricts the listing.
    pub fn is_selective(&self) -> bool {
        let lists = [&self.species, &self.equalities, &self.ranges];
        self.author.is_some() || self.area.is_some() || lists.iter().any(|list| !list.is_empty())
    }
}

/// The position of one page of the records that were written through this peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct WriteListParameters {
    /// The previous page's next cursor.
    #[param(value_type = Option<String>)]
    pub cursor: Option<IdPrefix>,
    /// The highest address to list, for walking parts of the ring in parallel.
    #[param(value_type = Option<u32>)]
    pub last_address: Option<Address>,
    /// List only the records that are not yet saved.
    pub pending: bool,
}

/// The response of `GET /v1/write-ids/sum`. IDs are hashes, so different sets have different sums,
/// unless their author has searched for a collision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IdSum {
    /// The number of IDs.
    pub count: u64,
    /// The sum of their 16-byte prefixes as big-endian numbers, modulo 2^128.
    pub sum: IdPrefix,
}

impl Default for IdSum {
    fn default() -> Self {
        Self {
            count: 0,
            sum: IdPrefix::from_u128(0),
        }
    }
}

impl Extend<IdPrefix> for IdSum {
    fn extend<I: IntoIterator<Item = IdPrefix>>(&mut self, ids: I) {
        ids.into_iter().for_each(|id| {
            self.count += 1;
            self.sum = IdPrefix::from_u128(self.sum.to_u128().wrapping_add(id.to_u128()));
        });
    }
}

/// Splits the body of `GET /v1/write-ids` or `POST /v1/write-lookup`.
pub fn decode_id_prefixes(body: &[u8]) -> Result<Vec<IdPrefix>, String> {
    match body.as_chunks() {
        (ids, []) => Ok(ids.iter().copied().map(IdPrefix).collect()),
        _ => Err(format!(
            "expected ID prefixes of 16 bytes each, but the body has {} bytes",
            body.len()
        )),
    }
}

/// The response of `POST /v1/write-session`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct WriteSession {
    /// A fencing token for batches, valid until the next session starts or the peer restarts.
    pub session: u32,
}

/// One page of the network's records, in ID order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecordPage<R> {
    /// The records. A page can be empty and still have a successor.
    pub records: Vec<R>,
    /// The retractions of a JSON page, if they were requested.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retractions: Vec<DecodedRetraction>,
    /// The ranges of this page in which records may be missing.
    pub uncovered_ranges: Vec<AddressRange>,
    /// For each filtered field, how many of the records that this page passed have no usable value.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub missing_counts: BTreeMap<String, u64>,
    /// The `cursor` of the next page; null after the last page.
    pub next_cursor: Option<IdPrefix>,
}

impl<R> RecordPage<R> {
    /// A page without a filter or an uncovered range.
    pub fn new(records: Vec<R>, next_cursor: Option<IdPrefix>) -> Self {
        Self {
            records,
            retractions: Vec::new(),
            uncovered_ranges: Vec::new(),
            missing_counts: BTreeMap::new(),
            next_cursor,
        }
    }

    /// The same page with other `records`.
    pub fn replace_records<T>(&self, records: Vec<T>) -> RecordPage<T> {
        RecordPage {
            retractions: self.retractions.clone(),
            uncovered_ranges: self.uncovered_ranges.clone(),
            missing_counts: self.missing_counts.clone(),
            ..RecordPage::new(records, self.next_cursor)
        }
    }

    /// Adds the `missing_counts` of this page to `totals`.
    pub fn add_missing_counts(&self, totals: &mut BTreeMap<String, u64>) {
        for (name, count) in &self.missing_counts {
            *totals.entry(name.clone()).or_default() += count;
        }
    }
}

/// The response of `GET /v1/invite`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Invite {
    /// The value for `lumen run --join`. It contains the network's secret.
    pub ticket: String,
}

/// The response of `POST /v1/page-codes`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct PageCode {
    /// Logs in one browser tab, at `/#code=CODE`.
    pub code: String,
}

/// The response of `POST /v1/page-sessions`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct PageSession {
    /// The bearer token for the web page's requests.
    pub token: String,
}

/// An online neighbor.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Neighbor {
    /// The neighbor's key.
    pub peer_id: PeerId,
    /// The machine on which it runs.
    pub machine_id: Arc<str>,
    /// The addresses that it covers, in any state.
    pub slice: AddressRange,
    /// Its least advanced chunk state.
    pub state: ChunkState,
    /// The parts of its slice by state.
    pub chunks: Vec<Chunk>,
}

/// The response of `GET /v1/peers`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PeerList {
    /// The online neighbors, clockwise from this peer.
    pub peers: Vec<Neighbor>,
}

/// The response of `GET /v1/coverage`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// Ranges that together make up the ring, each with its holder counts.
    pub ranges: Vec<CoverageRange>,
    /// The ranges in which no write is saved and no absence is confirmed.
    pub ranges_without_quorum: Vec<MissingQuorum>,
}

/// The query of `POST /v1/recover`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RecoveryParameters {
    /// Change nothing, and only report the ranges without a quorum; by default false.
    pub dry_run: Option<bool>,
    /// Recover even if most remembered voters are unreachable, or none is remembered; by default false.
    pub force: Option<bool>,
}

/// The body of `POST /v1/sync`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SyncRequest {
    /// The other side of the round; by default a random neighbor.
    pub peer_id: Option<PeerId>,
}

/// The response of `POST /v1/leave`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LeaveResult {
    /// Whether everything was handed off, in which case the peer now exits.
    pub has_left: bool,
    /// The own records that are not yet saved.
    pub pending_write_count: u64,
    /// The replicas that too few other holders have confirmed.
    pub pending_handoff_count: u64,
    /// The pending writes that damage has destroyed. They prevent the departure until they are dismissed.
    #[serde(default)]
    pub lost_write_count: u64,
}
