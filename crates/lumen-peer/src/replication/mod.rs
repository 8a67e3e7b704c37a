//! Sync rounds over the network, and catch-up.
//!
//! `initiator` and `responder` open a round, and `session` runs the rest of it for both roles.
//! `voting_rounds` runs those that count as votes, and `catch_up` decides which rounds an incomplete
//! range needs. docs/protocol/sync-stream.md describes the frames and that schedule.

mod catch_up;
mod dictionaries;
mod fetches;
pub mod frame;
mod initiator;
mod monitor;
mod resources;
mod responder;
mod rounds;
mod running_rounds;
mod session;
mod sketch_probe;
mod statistics;
mod tasks;
mod timing;
mod verification;
mod voting_rounds;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use frame::Refusal;
pub(crate) use initiator::MAX_PROBE_RECORD_COUNT;
use lumen_core::{AddressRange, Chunk, ChunkState, IdPrefix, PeerId, RecordError, Timestamp};
use lumen_net::NetError;
use lumen_quorum::Ballot;
use lumen_store::StoreError;
use lumen_sync::{RegionIndex, RoundError};
use parking_lot::Mutex;
pub(crate) use responder::handle_stream;
pub(crate) use rounds::{BackgroundRoundResult, run_background_round, run_round, sync_with_peer};
use serde::{Deserialize, Serialize};
pub use statistics::{RegionProgress, ReplicationStatus, SegmentProgress};
use tokio::sync::{Notify, Semaphore};
pub(crate) use voting_rounds::{run_collect_round, run_spread_round};

use crate::ingest::Ingest;
use crate::services::Services;
use crate::slice::SliceManager;
pub(crate) use tasks::start_tasks;

/// The concurrent collects that do not fit a short stream. Every voter would otherwise offer the same
/// missing records at once.
const MAX_LARGE_COLLECT_COUNT: usize = 4;

/// Why a round failed. The records that it had received stay stored.
#[derive(Debug, thiserror::Error)]
pub enum SyncError {
    /// The requested peer cannot be found.
    #[error("no such peer is online")]
    UnknownPeer,
    /// The stream failed or timed out, or the remote peer violated the protocol.
    #[error(transparent)]
    Net(#[from] NetError),
    /// The local store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The remote peer sent an invalid reconciliation message.
    #[error(transparent)]
    Reconciliation(#[from] RoundError),
    /// The remote peer sent a record that ingest refused.
    #[error("a received record was refused: {0}")]
    Record(#[from] RecordError),
    /// The remote peer declined the round.
    #[error("the peer refused the round: {0}")]
    Refused(#[from] Refusal),
    /// A record of the snapshot was damaged or deleted before it was sent.
    #[error("a record to be sent is no longer in the store")]
    RecordMissing,
    /// The remote peer has records for addresses that this peer has withdrawn or is about to.
    #[error("the range of the round is being withdrawn")]
    RangeWithdrawn,
    /// A record was left to a concurrent round, which failed to fetch it.
    #[error("a concurrent round failed to fetch a record")]
    RecordDeferred,
    /// The final digests differed, also in the salted fallback.
    #[error("the final digests differ")]
    DigestMismatch,
}

impl SyncError {
    fn from_violation(description: &str) -> Self {
        Self::Net(NetError::Protocol(description.into()))
    }
}

/// The cost of one round. It serializes to the response of `POST /v1/sync`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SyncReport {
    /// The remote peer.
    pub peer_id: PeerId,
    /// Transport bytes sent on the connection during the round, any handshake included.
    pub bytes_sent: u64,
    /// Transport bytes received on the connection during the round, any handshake included.
    pub bytes_received: u64,
    /// The number of sequential exchanges, the handshake excluded.
    pub round_trips: u32,
    /// Records sent to the remote peer.
    pub records_sent: u64,
    /// Records received from the remote peer, duplicates included.
    pub records_received: u64,
}

/// A round whose root or final digests matched, or a handoff that the remote peer confirmed.
pub(crate) struct RoundOutcome {
    pub report: SyncReport,
    /// The ranges reconciled, each with the lowest state that the remote peer had there from before
    /// its snapshot until after its last fsync (its `SliceManager::get_chunks_since`). A range that
    /// it withdrew meanwhile is absent.
    pub remote_chunks: Vec<Chunk>,
    /// The records that the remote peer declined, and so still lacks.
    pub declined_ids: Vec<IdPrefix>,
    /// The machine that the remote peer named in a handoff.
    pub remote_machine_id: Option<Arc<str>>,
    /// In a round that counts as a vote; without votes where a record was not compared or transferred.
    pub ballot: Option<Ballot>,
}

/// What a round does.
#[derive(Clone)]
pub(crate) enum RoundKind {
    /// Repairs both ways and leaves out recent arrivals.
    Gossip,
    /// Repairs both ways and leaves nothing out.
    Full,
    /// Sends what the remote peer lacks of this snapshot, and downloads nothing. On success it
    /// durably holds every record of the snapshot within `RoundOutcome::remote_chunks`, except
    /// the `RoundOutcome::declined_ids`.
    Handoff(RegionIndex),
}

/// The state that all rounds of one peer share.
pub(crate) struct Replication {
    pub services: Arc<Services>,
    slice: Arc<SliceManager>,
    pub ingest: Arc<Ingest>,
    status: Mutex<ReplicationStatus>,
    activity_times: timing::ActivityTimes,
    region_counts: Mutex<statistics::RegionCounts>,
    resources: resources::SharedResources,
    served_rounds: running_rounds::ServedRounds,
    running_rounds: running_rounds::RunningRounds,
    /// The remote peers of the background rounds that have outlasted their callers.
    detached_rounds: Mutex<BTreeSet<PeerId>>,
    fetches: fetches::SharedFetches,
    large_collect_permits: Semaphore,
    is_catching_up: AtomicBool,
    repair_signal: Notify,
}

impl Replication {
    pub fn new(services: Arc<Services>, slice: Arc<SliceManager>, ingest: Arc<Ingest>) -> Self {
        Self {
            services,
            slice,
            ingest,
            status: Mutex::default(),
            activity_times: Default::default(),
            region_counts: Mutex::default(),
            resources: Default::default(),
            served_rounds: Default::default(),
            running_rounds: Default::default(),
            detached_rounds: Mutex::default(),
            fetches: Default::default(),
            large_collect_permits: Semaphore::new(MAX_LARGE_COLLECT_COUNT),
            is_catching_up: AtomicBool::default(),
            repair_signal: Notify::new(),
        }
    }

    pub fn get_status(&self) -> ReplicationStatus {
        self.status.lock().clone()
    }

    pub fn get_region_progress(&self, slice_range: AddressRange, now: Timestamp) -> RegionProgress {
        self.region_counts.lock().get_progress(slice_range, now)
    }

    /// Waits until a gossip round, in either role, has received a record since the previous call.
    pub async fn wait_for_gossip_repair(&self) {
        self.repair_signal.notified().await
    }

    /// Whether gossip, in either role, may cover an own chunk without repeating catch-up's work.
    pub fn allows_gossip(&self, chunk: &Chunk) -> bool {
        match chunk.state {
            ChunkState::Syncing => false,
            ChunkState::Partial => !self.is_catching_up.load(Ordering::Relaxed),
            ChunkState::Complete => true,
        }
    }
}
