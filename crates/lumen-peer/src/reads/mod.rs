//! Verified reads, the network-wide listing and the coverage walk.

mod announcers;
mod authors;
mod coverage;
mod failed_proofs;
mod hedging;
mod id_summary;
mod listing;
mod listing_step;
mod listing_window;
mod message;
pub(crate) mod read_back;
mod recent_peers;
mod record;
mod request_group;
mod scan;
mod scan_source;
mod server;
mod unresolved_mismatches;

use std::sync::Arc;
use std::time::Duration;

use lumen_completeness::{Event, Tally};
use lumen_core::{
    Address, AddressRange, ChunkState, IdPrefix, MAX_FUTURE_OFFSET, Problem, PublicKey, Timestamp,
    VerifiedRecord,
};
use lumen_query::Filter;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub(crate) use self::coverage::measure_coverage;
use self::failed_proofs::FailedProofs;
use self::hedging::TrialLimiter;
pub use self::id_summary::IdSummary;
pub(crate) use self::listing::list_records;
use self::listing_window::ListingWindow;
pub use self::message::{ScanOutcome, ScanPage, ScanRequest, ScanResponse};
use self::recent_peers::RecentPeers;
pub(crate) use self::record::read_record;
pub(crate) use self::server::handle_stream;
use self::unresolved_mismatches::UnresolvedMismatches;
use crate::byte_budget::ByteBudget;
use crate::membership::PeerRecord;
use crate::services::{Services, deref_to_services};
use crate::slice::SliceManager;

/// The most client reads in progress.
const MAX_READ_COUNT: usize = 2048;
/// The most listing pages in progress for clients.
const MAX_LISTING_COUNT: usize = 64;
/// The most [`ListQuery::known_ids`] that a client should send at once, which take 4 MiB.
pub const MAX_KNOWN_ID_COUNT: usize = 1 << 18;

/// How long a reader waits for its own disk before it counts itself as a silent holder.
const LOCAL_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// How long silent holders are awaited once the others have given a proof. It allows one retransmission.
const LAST_ANSWERS_TIMEOUT: Duration = Duration::from_millis(500);

/// Why a read returned no record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Enough complete holders confirmed the absence.
    #[error("the record does not exist")]
    NotFound,
    /// The record may exist.
    #[error("no reachable holder has the record, and too few can confirm its absence")]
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
    /// The lowest ID of the page: all zeros, or the previous page's `next_cursor`.
    pub cursor: IdPrefix,
    /// The highest address to list, so that a client can walk parts of the ring in parallel.
    pub last_address: Address,
    /// The most records in the page; 0 counts as 1.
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
            cursor: IdPrefix([0; 16]),
            last_address: Address::MAX,
            max_record_count,
        }
    }
}

/// One page of a listing.
#[derive(Clone, Debug)]
pub struct RecordPage {
    /// Distinct records in ID order.
    pub records: Vec<VerifiedRecord>,
    /// Ranges passed by this page for which the holders' answers do not prove that it is whole.
    /// `records` may still have some of their records.
    pub uncovered_ranges: Vec<AddressRange>,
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
    services: Arc<Services>,
    slice: Arc<SliceManager>,
    read_permits: Semaphore,
    listing_permits: Semaphore,
    listing_window: ListingWindow,
    /// The holders whose response took long. Reads and listing steps ask them last.
    slow_holders: RecentPeers,
    trial_limiter: TrialLimiter,
    /// The holders that had more than a page of records which a complete holder lacked, or that
    /// left a mismatch unresolved.
    leading_holders: RecentPeers,
    unresolved_mismatches: UnresolvedMismatches,
    failed_proofs: FailedProofs,
    /// The last epoch in which a listing waited in vain for the neighborhood to become known.
    offline_epoch: Mutex<Option<u64>>,
    /// Scans run at most one disk job per two cores, and leave the other threads to writes and catch-up.
    disk_job_permits: Semaphore,
    /// The same for their jobs on the compute threads.
    index_job_permits: Semaphore,
    /// The responses being prepared or sent for other peers.
    response_budget: ByteBudget<{ 32 << 20 }, { 96 << 20 }>,
}

deref_to_services!(Reads);

impl Reads {
    pub fn new(services: Arc<Services>, slice: Arc<SliceManager>) -> Self {
        let job_count = (services.executor().compute_thread_count() / 2).max(1);
        Self {
            services,
            slice,
            read_permits: Semaphore::new(MAX_READ_COUNT),
            listing_permits: Semaphore::new(MAX_LISTING_COUNT),
            listing_window: ListingWindow::default(),
            slow_holders: RecentPeers::default(),
            trial_limiter: TrialLimiter::default(),
            leading_holders: RecentPeers::default(),
            unresolved_mismatches: UnresolvedMismatches::default(),
            failed_proofs: FailedProofs::default(),
            offline_epoch: Mutex::default(),
            disk_job_permits: Semaphore::new(job_count),
            index_job_permits: Semaphore::new(job_count),
            response_budget: ByteBudget::default(),
        }
    }

    pub fn find_problem(&self) -> Option<Problem> {
        self.failed_proofs.find_problem()
    }

    /// A cause in the own view has its own problem, which ends with it.
    fn report_failed_proof(&self, range: AddressRange, tally: Tally) {
        if self.slice.is_view_intact_since(self.slice.get_version()) {
            self.failed_proofs.record_failure(range.start(), &tally);
        }
        self.slice.handle_event(Event::ProofFailed(range, tally));
    }
}

/// Whether `record` is too far ahead of this peer's network time to be returned. The margin beyond the
/// timestamp limit allows for a holder whose network time is later.
fn is_future_record(reads: &Reads, record: &VerifiedRecord) -> bool {
    let timestamp_limit = reads.membership.get_timestamp_limit();
    record.timestamp() > timestamp_limit.saturating_add(MAX_FUTURE_OFFSET)
}

/// The tally of `holders` and the own store, which may have records or claims outside its slice.
///
/// A proof omits none of three kinds of silent store. The own one is silent only while it reads
/// records. A `partial` holder may be the only one to know that the complete ones are outdated.
/// A leading holder has shown that they are.
fn create_tally(reads: &Reads, holders: &[Arc<PeerRecord>], address: Address) -> Tally {
    let (mut tally, own_id) = (Tally::default(), reads.identity.peer_key.peer_id());
    tally.add_holder(own_id, &reads.config.machine_id);
    tally.require_answer(own_id);
    for holder in holders {
        tally.add_holder(holder.peer_id(), &holder.machine_id);
        if holder.slice.get_state_at(address) == Some(ChunkState::Partial)
            || reads.leading_holders.contains(holder.peer_id())
        {
            tally.require_answer(holder.peer_id());
        }
    }
    tally
}
