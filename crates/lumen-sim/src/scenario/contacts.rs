//! Upholds the assumption of one surviving address between any two groups of peers.
//!
//! Faults can erase or move every peer that a group ever knew. No protocol can reconnect such a
//! group, so its operator passes a new ticket. An address survives if it is in a contacts file, or
//! if both peers have kept running since they were neighbors, however long a partition lasted.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_peer::NetworkChoice;
use lumen_store::{StateFiles, StoreError};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use crate::SimulatedPeer;

const SAMPLING_INTERVAL: Duration = Duration::from_secs(5);

/// For each peer, when each address was last in its ticket or its neighborhood.
#[derive(Default)]
pub(super) struct ContactGraph(BTreeMap<PeerId, BTreeMap<(SocketAddr, PeerId), Instant>>);

impl ContactGraph {
    fn has_edge(&self, peer: &SimulatedPeer, contact: &SimulatedPeer) -> bool {
        let contact_id = contact.peer_id();
        let seen_at = self
            .0
            .get(&peer.peer_id())
            .and_then(|contacts| contacts.get(&(contact.address(), contact_id)));
        seen_at.is_some_and(|seen_at| {
            [peer, contact]
                .iter()
                .all(|side| side.process().started_at <= *seen_at)
                || is_contact_stored(peer, contact)
        })
    }

    /// Returns the connected components of `peers`, largest first.
    fn find_components(&self, mut peers: Vec<SimulatedPeer>) -> Vec<Vec<SimulatedPeer>> {
        let mut components = Vec::new();
        while let Some(first_peer) = peers.pop() {
            let (mut component, mut visited_count) = (vec![first_peer], 0);
            while let Some(member) = component.get(visited_count).cloned() {
                component.extend(peers.extract_if(.., |peer| {
                    self.has_edge(peer, &member) || self.has_edge(&member, peer)
                }));
                visited_count += 1;
            }
            components.push(component);
        }
        components.sort_by_key(|component| std::cmp::Reverse(component.len()));
        components
    }
}

/// Whether the contacts file of `peer` has an intact copy with the current address of `contact`.
fn is_contact_stored(peer: &SimulatedPeer, contact: &SimulatedPeer) -> bool {
    let mut encoded_address = Vec::new();
    postcard::to_extend(
        &(contact.peer_id(), vec![contact.address()]),
        &mut encoded_address,
    )
    .expect("an address serializes");
    let image = peer.disk().clone_image();
    // An intact copy gives a version error, because no format has version 0.
    let result = StateFiles::new(image.mount()).read_value::<()>("contacts", 0);
    matches!(result, Err(StoreError::UnsupportedVersion { .. }))
        && image.read_files()["contacts.state"]
            .windows(encoded_address.len())
            .any(|bytes| bytes == encoded_address)
}

pub(super) async fn sample_contacts_periodically(cluster: &Cluster<'_>) {
    loop {
        sample_contacts(cluster);
        sleep(SAMPLING_INTERVAL).await;
    }
}

fn sample_contacts(cluster: &Cluster<'_>) {
    let now = Instant::now();
    let graph = &mut cluster.contact_graph.borrow_mut().0;
    for peer in cluster.simulation.get_online_peers() {
        let (neighbors, ticket_contacts) =
            (peer.peer().get_neighbors(), peer.get_ticket_contacts());
        let addresses = neighbors
            .iter()
            .map(|neighbor| &neighbor.address)
            .chain(&ticket_contacts);
        let contacts = addresses.filter_map(|address| {
            Some(((*address.socket_addresses.first()?, address.peer_id), now))
        });
        graph.entry(peer.peer_id()).or_default().extend(contacts);
    }
}

/// Restarts one peer of each group without a surviving address, with a ticket of the largest group.
pub(super) async fn reconnect_groups(cluster: &Cluster<'_>) {
    sample_contacts(cluster);
    let components = cluster
        .contact_graph
        .borrow()
        .find_components(cluster.simulation.get_online_peers());
    for component in components.iter().skip(1) {
        let (peer, ticket) = (&component[0], components[0][0].peer().create_ticket());
        tracing::info!(
            peer = peer.index(),
            peer_count = component.len(),
            "a group has no surviving address"
        );
        peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
        peer.shut_down().await;
        cluster.start_peer(peer).await;
    }
}
