//! Verified reads, the network-wide listing and the coverage walk.

mod comparison;
mod coverage;
mod filter_cache;
mod hedging;
mod id_summary;
mod isolation;
mod listing;
mod listing_plan;
mod listing_step;
mod listing_window;
mod message;
mod missing_values;
mod recent_peers;
mod record;
mod record_holders;
mod replicas;
mod request_group;
mod retraction_requests;
mod retraction_search;
mod scan;
mod scan_source;
mod server;
mod trial_limiter;
mod unsaved_targets;

use std::sync::{Arc, OnceLock};

use lumen_core::{
    Address, AddressRange, IdPrefix, MAX_FUTURE_OFFSET, PeerId, PublicKey, Record, Timestamp,
    VerifiedRecord,
};
use lumen_query::{Filter, MissingCounts};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub(crate) use self::coverage::measure_coverage;
use self::filter_cache::FilterCache;
pub use self::id_summary::IdSummary;
use self::isolation::IsolationDetector;
pub(crate) use self::listing::list_records;
use self::listing_window::ListingWindow;
pub(crate) use self::message::RetractionCursor;
pub use self::message::{ScanOutcome, ScanPage, ScanRequest, ScanResponse};
use self::recent_peers::RecentPeers;
pub(crate) use self::record::find_record;
pub(crate) use self::retraction_requests::{fetch_retractions, poll_retractions};
pub(crate) use self::retraction_search::record_epoch_starts;
pub(crate) use self::server::handle_stream;
use self::trial_limiter::TrialLimiter;
use crate::byte_budget::ByteBudget;
use crate::ingest::Ingest;
use crate::services::Services;
use crate::slice::SliceManager;

/// The most client reads in progress.
const MAX_READ_COUNT: usize = 2048;
/// The most listing pages in progress for clients.
const MAX_LISTING_COUNT: usize = 64;
/// The most [`ListQuery::known_ids`] that a client should send at once, which take 4 MiB.
pub const MAX_KNOWN_ID_COUNT: usize = 1 << 18;

/// A record that a read has returned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoundRecord {
    /// It is verified.
    pub record: Record,
    /// Whether a quorum of voters has confirmed that no retraction of it was saved before the read started.
    pub is_confirmed: bool,
}

/// Why a read returned no record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// A quorum of voters has confirmed the absence.
    #[error("the record does not exist")]
    NotFound,
    /// The record's author has signed these retractions. They are in ID order.
    #[error("the record was withdrawn")]
    Withdrawn(Vec<Record>),
    /// Like `Withdrawn`, but no quorum has confirmed that these are all saved retractions.
    #[error("the record was withdrawn")]
    UnconfirmedWithdrawal(Vec<Record>),
    /// The record may exist.
    #[error("no reachable holder has the record, and no quorum of voters confirms its absence")]
    Unavailable,
    /// The request was refused without an attempt.
    #[error("too many reads are in progress; retry later")]
    Overloaded,
}

/// Selects one page of the network's records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListQuery {
    /// The earliest timestamp, inclusive.
    pub since: Option<Timestamp>,
    /// The latest timestamp, exclusive.
    pub until: Option<Timestamp>,
    /// The only author to list.
    pub author: Option<PublicKey>,
    /// The condition on the payload, which the holders evaluate.
    pub filter: Option<Filter>,
    /// The records that the client already has, from `cursor` to `last_address`. The page omits them,
    /// and its network cost follows the number of the others.
    pub known_ids: Vec<IdPrefix>,
    /// With a filter: whether the page may omit the retractions whose targets are not among `known_ids`.
    pub omits_unrelated_retractions: bool,
    /// The lowest ID of the page: all zeros, or the previous page's `next_cursor`.
    pub cursor: IdPrefix,
    /// The highest address to list, so that a client can walk parts of the ring in parallel.
    pub last_address: Address,
    /// The most records in the page, unless its first address has more; 0 counts as 1. A page has whole
    /// addresses, because a record and its retractions have the same.
    pub max_record_count: usize,
}

impl ListQuery {
    /// The first page of all records.
    pub const fn new(max_record_count: usize) -> Self {
        Self {
            since: None,
            until: None,
            author: None,
            filter: None,
            known_ids: Vec::new(),
            omits_unrelated_retractions: false,
            cursor: IdPrefix([0; 16]),
            last_address: Address::MAX,
            max_record_count,
        }
    }
}

/// One page of a listing.
#[derive(Clone, Debug)]
pub struct ListingPage {
    /// Distinct records in ID order, without retractions.
    pub records: Vec<VerifiedRecord>,
    /// The matched retractions, in ID order. They pass every filter, and count as records of the page.
    pub retractions: Vec<VerifiedRecord>,
    /// Like `retractions`, but they may be by any key.
    pub unmatched_retractions: Vec<VerifiedRecord>,
    /// Ranges passed by this page in which no quorum of voters has confirmed that it is whole.
    /// `records` may still have some of their records.
    pub uncovered_ranges: Vec<AddressRange>,
    /// How many of the records that this page passed lack each field of the filter.
    pub missing_counts: MissingCounts,
    /// `None` after the last page. A page can be empty and still have a cursor.
    pub next_cursor: Option<IdPrefix>,
}

/// A range whose addresses all have the same numbers of online holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CoverageRange {
    /// The addresses.
    pub range: AddressRange,
    /// The holders in any state; 0 also where the look-up failed.
    pub holder_count: usize,
    /// The holders that answer that their state is `complete`.
    pub complete_holder_count: usize,
    /// The distinct machines of the complete holders.
    pub complete_machine_count: usize,
}

/// The state of the read path, as reader and as holder.
pub(crate) struct Reads {
    pub services: Arc<Services>,
    slice: Arc<SliceManager>,
    ingest: Arc<Ingest>,
    read_permits: Semaphore,
    listing_permits: Semaphore,
    listing_window: ListingWindow,
    isolation: IsolationDetector,
    /// The holders whose response took long. Reads and listing steps ask them last.
    slow_holders: RecentPeers,
    trial_limiter: TrialLimiter,
    filter_cache: Arc<Mutex<FilterCache>>,
    retraction_log_id: OnceLock<u64>,
    /// The last epoch in which a listing waited in vain for the neighborhood to become known.
    offline_epoch: Mutex<Option<u64>>,
    /// The latest epoch of the membership, and when it started.
    epoch_start: Mutex<Option<(u64, Instant)>>,
    /// Scans run at most one disk job per two cores, and leave the other threads to writes and catch-up.
    disk_job_permits: Arc<Semaphore>,
    /// When the latest of those jobs started.
    disk_job_started_at: Mutex<Instant>,
    /// The same limit for their jobs on the compute threads.
    index_job_permits: Semaphore,
    /// The responses being prepared or sent for other peers.
    response_budget: ByteBudget<{ 32 << 20 }, { 96 << 20 }>,
}

impl Reads {
    pub fn new(services: Arc<Services>, slice: Arc<SliceManager>, ingest: Arc<Ingest>) -> Self {
        let job_count = (services.executor().compute_thread_count() / 2).max(1);
        Self {
            services,
            slice,
            ingest,
            read_permits: Semaphore::new(MAX_READ_COUNT),
            listing_permits: Semaphore::new(MAX_LISTING_COUNT),
            isolation: IsolationDetector::default(),
            listing_window: ListingWindow::default(),
            slow_holders: RecentPeers::default(),
            trial_limiter: TrialLimiter::default(),
            filter_cache: Arc::default(),
            retraction_log_id: OnceLock::new(),
            offline_epoch: Mutex::default(),
            epoch_start: Mutex::default(),
            disk_job_permits: Arc::new(Semaphore::new(job_count)),
            disk_job_started_at: Mutex::new(Instant::now()),
            index_job_permits: Semaphore::new(job_count),
            response_budget: ByteBudget::default(),
        }
    }

    /// Whether `peer_id` has recently been slow or reported a backlog, so that it is asked last.
    fn is_holder_slow(&self, peer_id: PeerId) -> bool {
        self.slow_holders.contains(peer_id) || self.services.network.load().is_peer_busy(&peer_id)
    }

    /// The listing pages in progress.
    fn count_listings(&self) -> usize {
        MAX_LISTING_COUNT - self.listing_permits.available_permits()
    }
}

/// Whether `record` is too far ahead of this peer's network time to be returned. The margin beyond the
/// timestamp limit allows for a holder whose network time is later.
fn is_future_record(reads: &Reads, record: &VerifiedRecord) -> bool {
    let timestamp_limit = reads.services.membership.get_timestamp_limit();
    record.timestamp() > timestamp_limit.saturating_add(MAX_FUTURE_OFFSET)
}
