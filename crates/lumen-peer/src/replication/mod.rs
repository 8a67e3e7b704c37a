//! Sync rounds over the network, catch-up and background gossip.

use std::sync::Arc;

use lumen_core::{AddressRange, Chunk, PeerId, Timestamp};
use lumen_net::{NetError, Stream};
use serde::{Deserialize, Serialize};

use crate::membership::PeerRecord;
use crate::node::Node;

#[derive(Debug, thiserror::Error)]
pub enum SyncError {
    #[error("no such peer is online")]
    UnknownPeer,
    #[error(transparent)]
    Net(#[from] NetError),
}

/// The cost of one round. It serializes to the response of `POST /v1/sync`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncReport {
    pub peer_id: PeerId,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trips: u32,
    pub records_sent: u64,
    pub records_received: u64,
}

/// Totals of all rounds since the process started, in both roles.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicationStatus {
    pub round_count: u64,
    pub failed_round_count: u64,
    pub records_sent: u64,
    pub records_received: u64,
    pub duplicate_records_received: u64,
    /// Reconciliation message bytes, both directions.
    pub discovery_bytes: u64,
    /// Record batch bytes, both directions.
    pub transfer_bytes: u64,
    /// The sources from which catch-up is now fetching.
    pub active_source_count: u64,
}

/// A round whose root or final digests matched.
pub(crate) struct RoundOutcome {
    pub report: SyncReport,
    /// The ranges reconciled, each with the lowest state that the remote peer had there from before
    /// its snapshot until after its last fsync (its `SliceManager::get_chunks_since`). A range that
    /// it withdrew meanwhile is absent.
    pub remote_chunks: Vec<Chunk>,
    /// Records with later timestamps were not compared.
    pub time_bound: Timestamp,
}

#[derive(Clone)]
pub(crate) enum RoundKind {
    /// Repairs both ways and leaves out recent arrivals.
    Gossip,
    /// Repairs both ways and leaves nothing out.
    Full,
}

#[derive(Default)]
pub(crate) struct Replication {}

impl Replication {
    pub fn get_status(&self) -> ReplicationStatus {
        todo!()
    }
}

/// Starts catch-up, which reconciles every chunk below `Complete` with holders that advertise it
/// as complete, and gossip, which compares every chunk with a random holder at least once a minute.
pub(crate) fn start_tasks(node: &Arc<Node>) {
    todo!()
}

pub(crate) async fn handle_stream(node: &Arc<Node>, stream: Stream) -> Result<(), NetError> {
    todo!()
}

/// Reconciles the part of `range` that `peer` covers, with the salted fallback if needed, and
/// reports success to `SliceManager::record_round`.
pub(crate) async fn run_round(
    node: &Arc<Node>,
    peer: &PeerRecord,
    range: AddressRange,
    kind: RoundKind,
) -> Result<RoundOutcome, SyncError> {
    todo!()
}

pub(crate) async fn sync_with_peer(
    node: &Arc<Node>,
    peer_id: Option<PeerId>,
) -> Result<SyncReport, SyncError> {
    todo!()
}
