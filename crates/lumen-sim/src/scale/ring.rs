//! A network of membership-only peers, and the comparison of their views with the true state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::Ticket;
use lumen_peer::membership::PeerRecord;
use tokio::time::{Instant, sleep, sleep_until};

use super::{MembershipPeer, PeerSetup};
use crate::{HostKind, MachineIndex, Simulation};

/// Peers that all join with the founder's first ticket.
pub struct MembershipRing {
    /// The latest process of every peer, by index.
    pub peers: Vec<MembershipPeer>,
    /// The ticket of later peers; at first the founder's.
    pub ticket: Option<Ticket>,
    /// Whether [`Self::add_peers`] gives its machines the host kinds of a home network.
    pub is_home_network: bool,
    simulation: Simulation,
    replication: u8,
}

impl MembershipRing {
    /// A network without peers.
    pub fn new(simulation: &Simulation, replication: u8) -> Self {
        Self {
            peers: Vec::new(),
            simulation: simulation.clone(),
            replication,
            ticket: None,
            is_home_network: false,
        }
    }

    /// Starts a new peer on `machine`.
    pub async fn add_peer(&mut self, machine: MachineIndex) -> MembershipPeer {
        let setup = PeerSetup {
            key: self.simulation.create_key(),
            machine,
            address: self.simulation.network().allocate_address(),
            disk: self.simulation.create_disk(),
            replication: self.replication,
            network_options: Default::default(),
        };
        let peer = MembershipPeer::start(
            &self.simulation,
            setup,
            self.ticket.iter().cloned().collect(),
        )
        .await;
        self.ticket
            .get_or_insert_with(|| peer.membership.create_ticket());
        self.peers.push(peer.clone());
        peer
    }

    /// Starts `peer_count` peers on new machines, evenly spread over `duration`.
    pub async fn add_peers(&mut self, peer_count: usize, duration: Duration) {
        let start = Instant::now();
        for index in 0..peer_count {
            sleep_until(start + duration.mul_f64(index as f64 / peer_count as f64)).await;
            let machine = self.simulation.allocate_machine();
            if self.is_home_network {
                (self.simulation.network())
                    .set_host_kind(machine, HostKind::from_index(self.peers.len()));
            }
            self.add_peer(machine).await;
        }
    }

    /// Kills the peer at `index` and starts it again from its `setup`, without a ticket.
    pub async fn restart_peer(&mut self, index: usize) -> MembershipPeer {
        self.peers[index].process.kill();
        let setup = self.peers[index].setup.clone();
        self.peers[index] = MembershipPeer::start(&self.simulation, setup, Vec::new()).await;
        self.peers[index].clone()
    }

    /// The peers that are neither killed nor suspended.
    pub fn list_online_peers(&self) -> Vec<&MembershipPeer> {
        self.peers
            .iter()
            .filter(|peer| peer.process.is_running())
            .collect()
    }

    /// Returns the time until every online peer's view is exact. Panics after `timeout`.
    pub async fn wait_until_exact(&self, timeout: Duration) -> Duration {
        wait_until_exact(&self.list_online_peers(), timeout).await
    }
}

/// Returns the time until each of `peers` has an exact view of a ring that consists of `peers`.
/// Panics after `timeout`.
pub async fn wait_until_exact(peers: &[&MembershipPeer], timeout: Duration) -> Duration {
    let start = Instant::now();
    loop {
        let truth = TrueRing::new(peers);
        let Some(error) = peers.iter().find_map(|peer| truth.check_view(peer).err()) else {
            return start.elapsed();
        };
        assert!(start.elapsed() < timeout, "after {timeout:?}, {error}");
        sleep((start.elapsed() / 20).max(Duration::from_millis(50))).await;
    }
}

/// The records that a set of peers currently sign for themselves.
pub struct TrueRing {
    /// Sorted by position.
    records: Vec<(Address, Arc<PeerRecord>)>,
    max_slice_length: u64,
}

impl TrueRing {
    /// Collects the own records of `peers`.
    pub fn new(peers: &[&MembershipPeer]) -> Self {
        let records = peers.iter().map(|peer| peer.membership.get_own_record());
        let mut records: Vec<_> = records.map(|record| (record.position(), record)).collect();
        records.sort_by_key(|(position, _)| *position);
        let lengths = records
            .iter()
            .map(|(_, record)| record.slice.range().length());
        Self {
            max_slice_length: lengths.max().unwrap_or(0),
            records,
        }
    }

    /// The peers that are positioned in `range` or hold a part of it.
    pub fn list_relevant_records(&self, range: AddressRange) -> BTreeMap<PeerId, &Arc<PeerRecord>> {
        let candidates = AddressRange::new(
            range.start().wrapping_sub(self.max_slice_length as u32),
            range.length() + self.max_slice_length,
        );
        let first_index = self
            .records
            .partition_point(|(position, _)| *position < candidates.start());
        let (before, after) = self.records.split_at(first_index);
        (after.iter().chain(before))
            .take_while(|(position, _)| candidates.contains(*position))
            .filter(|(position, record)| {
                range.contains(*position) || range.overlaps(record.slice.range())
            })
            .map(|(_, record)| (record.peer_id(), record))
            .collect()
    }

    /// Checks that `peer` knows enough of the ring, and has exactly its current records.
    pub fn check_view(&self, peer: &MembershipPeer) -> Result<(), String> {
        let (peer_id, neighborhood) = (peer.peer_id(), peer.membership.get_neighborhood());
        let range = neighborhood.known_range;
        let mut expected = self.list_relevant_records(range);
        expected.remove(&peer_id);
        let min_count = (self.records.len() - 1).min(4 * usize::from(peer.setup.replication));
        if !neighborhood.is_known || expected.len() < min_count {
            return Err(format!("{peer_id:?} knows only {range:?}"));
        }
        for record in &neighborhood.neighbors {
            let current = expected.remove(&record.peer_id());
            if current != Some(record) {
                return Err(format!(
                    "{peer_id:?} with {range:?} has {record:?} instead of {current:?}"
                ));
            }
        }
        match expected.values().next() {
            Some(record) => Err(format!("{peer_id:?} with {range:?} lacks {record:?}")),
            None => Ok(()),
        }
    }
}
