//! The size of this peer's slice, the states of its chunks, and handoff.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, Chunk, PeerId, Slice};
use lumen_net::{NetError, Stream};
use lumen_store::{Store, StoreError};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Environment;
use crate::membership::Membership;
use crate::node::Node;
use crate::replication::{RoundKind, RoundOutcome};

/// What remains before a peer can leave. Both counts are zero once it can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaveProgress {
    pub pending_write_count: u64,
    pub pending_handoff_count: u64,
}

/// A point in the history of the slice.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SliceVersion {}

/// This peer's authority to confirm that it lacks a record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AbsenceAuthority {
    /// The number of machines in the recorded holder set, this one included.
    pub recorded_machine_count: usize,
}

pub(crate) struct SliceManager {}

/// Every getter first applies a new epoch and store damage, so its result is never stale.
impl SliceManager {
    pub async fn load(
        environment: &Arc<Environment>,
        store: Arc<Store>,
        membership: Arc<Membership>,
        is_founder: bool,
    ) -> Result<Self, StoreError> {
        todo!()
    }
    /// The current slice; empty until the neighborhood is first known. A replica acknowledges a
    /// record only if, read after the record's ingest, its address is at least `Partial` here.
    pub fn get_slice(&self) -> Slice {
        todo!()
    }
    pub fn watch_slice(&self) -> watch::Receiver<Slice> {
        todo!()
    }
    /// Read this before taking an index snapshot or looking up a record.
    pub fn get_version(&self) -> SliceVersion {
        todo!()
    }
    /// The chunks covered without interruption since `version`, each with its lowest state since.
    pub fn get_chunks_since(&self, version: SliceVersion) -> Vec<Chunk> {
        todo!()
    }
    /// Records a successful round that this peer initiated after `version`. A `Full` round
    /// completes the addresses, of any alignment, at which the remote peer was complete.
    pub fn record_round(
        &self,
        version: SliceVersion,
        peer_id: PeerId,
        kind: &RoundKind,
        outcome: &RoundOutcome,
    ) {
        todo!()
    }
    /// `Some` if `address` has been complete since `version`, was reconciled in the last 5 minutes,
    /// and no partition is suspected. Call it after the failed look-up.
    pub fn get_absence_authority(
        &self,
        address: Address,
        version: SliceVersion,
    ) -> Option<AbsenceAuthority> {
        todo!()
    }
    /// Returns the chunks in which the store lost records to `syncing`.
    pub fn apply_store_damage(&self) {
        todo!()
    }
    pub fn has_possible_loss(&self) -> bool {
        todo!()
    }
}

pub(crate) fn start_tasks(node: &Arc<Node>) {
    todo!()
}
pub(crate) async fn handle_stream(node: &Arc<Node>, stream: Stream) -> Result<(), NetError> {
    todo!()
}
pub(crate) async fn leave_network(node: &Arc<Node>, timeout: Duration) -> LeaveProgress {
    todo!()
}
