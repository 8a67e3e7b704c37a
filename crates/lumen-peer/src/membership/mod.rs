//! Neighborhood, liveness, routing, contacts and network time. Independent of the store.

use std::sync::Arc;

use lumen_core::{Address, AddressRange, PeerId, SecretKey, Slice, Timestamp};
use lumen_net::{NetError, Network, NetworkSecret, PeerAddress, Stream, Ticket};
use lumen_store::StoreError;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Environment;

/// What a peer advertises about itself. It travels with the peer's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    pub address: PeerAddress,
    pub machine_id: Arc<str>,
    pub version: u64,
    /// How many addresses clockwise from its position the peer's quota lets it cover.
    pub reach: u64,
    pub slice: Slice,
}

impl PeerRecord {
    pub fn peer_id(&self) -> PeerId {
        self.address.peer_id
    }
    pub fn position(&self) -> Address {
        self.address.peer_id.position()
    }
}

/// The peers around this one.
#[derive(Clone, Debug)]
pub struct Neighborhood {
    /// Increases whenever this peer may have missed writes while it kept running: after a suspend,
    /// a pause, isolation, or a merge with another ring. Every chunk then returns to `syncing`.
    pub epoch: u64,
    /// False from the start of an epoch until a look-up of the own position has finished; stays
    /// false while contacts are stored but none answers. True for a peer that never had a contact.
    pub is_known: bool,
    /// Every online peer positioned in this range is in `neighbors`. It extends at least
    /// 2 x `replication` machines to each side, and several machines past the end of the own
    /// advertised slice. It is the whole ring in a small network.
    pub known_range: AddressRange,
    /// The online peers in `known_range` and all others whose slices overlap the own slice,
    /// clockwise from the own position. Excludes this peer.
    pub neighbors: Vec<Arc<PeerRecord>>,
    /// Over a quarter of the neighbor machines, and at least 4, were lost within 5 minutes, and
    /// neither have they returned nor has an hour passed.
    pub is_partition_suspected: bool,
}

/// The result of a look-up.
#[derive(Clone, Debug)]
pub struct Holders {
    /// A range that contains the address. `peers` has every online holder of each of its addresses.
    pub range: AddressRange,
    /// Peers whose slices overlap `range`, this peer included. Filter by `slice.get_state_at`.
    pub peers: Vec<Arc<PeerRecord>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// A cached result is acceptable.
    Cached,
    /// Bypass the cache, as after a refusal by a cached holder.
    Fresh,
}

#[derive(Clone)]
pub struct MembershipConfig {
    pub peer_key: SecretKey,
    pub machine_id: Arc<str>,
    pub secret: NetworkSecret,
    pub replication: u8,
    pub is_founder: bool,
    pub tickets: Vec<Ticket>,
}

pub struct Membership {}

impl Membership {
    /// Loads the contacts, starts dialling them in parallel and returns without waiting for them.
    pub async fn start(
        config: MembershipConfig,
        environment: Arc<Environment>,
        network: Arc<Network>,
    ) -> Result<Arc<Self>, StoreError> {
        todo!()
    }
    pub async fn handle_stream(self: &Arc<Self>, stream: Stream) -> Result<(), NetError> {
        todo!()
    }
    pub fn replication(&self) -> u8 {
        todo!()
    }
    pub fn get_own_record(&self) -> Arc<PeerRecord> {
        todo!()
    }
    /// Cheap. Detects a suspend before returning, so a caller never sees a stale epoch after resume.
    pub fn get_neighborhood(&self) -> Arc<Neighborhood> {
        todo!()
    }
    pub fn watch_neighborhood(&self) -> watch::Receiver<Arc<Neighborhood>> {
        todo!()
    }
    /// Publishes a new own record if anything changed. Cheap; rapid changes are coalesced.
    pub fn advertise_slice(&self, slice: Slice, reach: u64) {
        todo!()
    }
    /// Finds the holders of `address`, in bounded time. Concurrent look-ups of one range share work.
    pub async fn find_holders(
        self: &Arc<Self>,
        address: Address,
        freshness: Freshness,
    ) -> Result<Arc<Holders>, NetError> {
        todo!()
    }
    pub async fn find_peer(self: &Arc<Self>, peer_id: PeerId) -> Option<Arc<PeerRecord>> {
        todo!()
    }
    /// Reports a failed dial or a timeout: the peer leaves cached look-ups, and a neighbor is probed.
    pub fn report_unreachable(&self, peer_id: PeerId) {
        todo!()
    }
    pub fn get_network_time(&self) -> Timestamp {
        todo!()
    }
    /// The latest admissible timestamp.
    pub fn get_admission_limit(&self) -> Timestamp {
        self.get_network_time()
            .saturating_add(lumen_core::MAX_FUTURE_OFFSET)
    }
    pub fn create_ticket(&self) -> Ticket {
        todo!()
    }
    /// Starts a new epoch and learns the neighborhood again, as after a restart.
    pub fn restart_discovery(&self) {
        todo!()
    }
    /// Stores the contacts and tells connected neighbors that this peer goes offline, within a second.
    pub async fn announce_departure(&self) {
        todo!()
    }
}
