//! Upholds the assumption of one surviving address between any two groups of peers.
//!
//! Faults can erase or move every peer that a group ever knew. No protocol can reconnect such a
//! group, so its operator passes a new ticket. An address survives if it is in a contacts file, or
//! if both peers have kept running since they were neighbors, however long a partition lasted.
//! Only the address of a public peer counts, because a peer behind NAT cannot be contacted first.
//! A file with too few addresses is no excuse: a group also gets no ticket if a peer with a
//! faultless disk should have stored an address outside it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use lumen_core::PeerId;
use lumen_net::PeerAddress;
use lumen_peer::NetworkChoice;
use lumen_store::{StateFiles, StoreError};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use crate::checker::{
    CONTACT_SAMPLING_INTERVAL as SAMPLING_INTERVAL, Observation, REQUIRED_MACHINE_COUNT,
    RING_MERGE_TIME,
};
use crate::{HostKind, MachineIndex, SimulatedPeer};

/// The documented capacity of the contacts file.
const STORED_NEIGHBOR_COUNT: usize = 64;

type ContactAddress = (SocketAddr, PeerId);

#[derive(Default)]
pub(super) struct ContactGraph {
    /// For each peer, when each address was last in its ticket or its neighborhood.
    seen_at: BTreeMap<PeerId, BTreeMap<ContactAddress, Instant>>,
    stable_neighborhoods: BTreeMap<PeerId, StableNeighborhood>,
    /// The last [`Observation::ReachabilityChanged`].
    unreachable_ids: Vec<(BTreeSet<PeerId>, BTreeSet<PeerId>)>,
}

/// The last neighborhood that one process of a peer had for a whole [`SAMPLING_INTERVAL`].
struct StableNeighborhood {
    contacts: Vec<ContactAddress>,
    /// Also counts the neighbors that arrived within the interval.
    neighbor_count: usize,
}

impl ContactGraph {
    fn has_edge(&self, peer: &SimulatedPeer, contact: &SimulatedPeer) -> bool {
        let contact_id = contact.peer_id();
        let seen_at = self
            .seen_at
            .get(&peer.peer_id())
            .and_then(|contacts| contacts.get(&(contact.address(), contact_id)));
        seen_at
            .filter(|_| contact.is_public())
            .is_some_and(|seen_at| {
                [peer, contact]
                    .iter()
                    .all(|side| side.process().started_at <= *seen_at)
                    || is_contact_stored(peer, contact)
            })
    }

    /// Whether the file of `peer` must list one of `others`: they are over a quarter of its last
    /// neighbors, besides those for which the file has no room.
    fn should_have_stored_any(&self, peer: &SimulatedPeer, others: &[ContactAddress]) -> bool {
        (self.stable_neighborhoods.get(&peer.peer_id())).is_some_and(|neighborhood| {
            let StableNeighborhood {
                contacts,
                neighbor_count,
            } = neighborhood;
            contacts
                .iter()
                .filter(|contact| others.contains(contact))
                .count()
                > neighbor_count / 4 + neighbor_count.saturating_sub(STORED_NEIGHBOR_COUNT)
        })
    }
}

/// Returns the connected components of `nodes`, largest first. An edge counts in both directions.
fn find_components<T: Clone>(mut nodes: Vec<T>, has_edge: impl Fn(&T, &T) -> bool) -> Vec<Vec<T>> {
    let mut components = Vec::new();
    while let Some(first_node) = nodes.pop() {
        let (mut component, mut visited_count) = (vec![first_node], 0);
        while let Some(member) = component.get(visited_count).cloned() {
            component.extend(nodes.extract_if(.., |node| {
                has_edge(node, &member) || has_edge(&member, node)
            }));
            visited_count += 1;
        }
        components.push(component);
    }
    components.sort_by_key(|component| std::cmp::Reverse(component.len()));
    components
}

/// Whether the contacts file of `peer` has an intact copy with the current address of `contact`.
fn is_contact_stored(peer: &SimulatedPeer, contact: &SimulatedPeer) -> bool {
    let (contact_id, address) = (contact.peer_id(), contact.address());
    let starts_with_contact = |bytes: &[u8]| {
        (bytes.strip_prefix(&contact_id.0[..]))
            .and_then(|rest| postcard::take_from_bytes::<Vec<SocketAddr>>(rest).ok())
            .is_some_and(|(addresses, _)| addresses.contains(&address))
    };
    let image = peer.disk().clone_image();
    // An intact copy gives a version error, because no format has version 0.
    let result = StateFiles::new(image.mount()).read_value::<()>("contacts", 0);
    matches!(result, Err(StoreError::UnsupportedVersion { .. })) && {
        let bytes = &image.read_files()["contacts.state"];
        (0..bytes.len()).any(|offset| starts_with_contact(&bytes[offset..]))
    }
}

fn has_had_disk_fault(cluster: &Cluster<'_>, subject_id: PeerId) -> bool {
    cluster.simulation.has_observation(|observation| {
        matches!(
            observation,
            Observation::DiskLost { peer_id }
            | Observation::DiskDamaged { peer_id }
            | Observation::DiskImpaired { peer_id, .. } if *peer_id == subject_id
        )
    })
}

pub(super) async fn sample_contacts_periodically(cluster: &Cluster<'_>) {
    loop {
        sample_contacts(cluster);
        record_reachability(cluster);
        sleep(SAMPLING_INTERVAL).await;
    }
}

/// The connected components of the online peers, which are adjacent if either lists the other.
fn find_rings(cluster: &Cluster<'_>) -> Vec<Vec<SimulatedPeer>> {
    let peers = cluster.simulation.get_online_peers();
    let edges = BTreeSet::from_iter(peers.iter().flat_map(|peer| {
        (peer.peer().get_neighbors().into_iter()).map(|neighbor| (peer.index(), neighbor.peer_id()))
    }));
    find_components(peers, |peer, other| {
        edges.contains(&(peer.index(), other.peer_id()))
    })
}

fn collect_peer_ids(peers: &[SimulatedPeer]) -> BTreeSet<PeerId> {
    peers.iter().map(SimulatedPeer::peer_id).collect()
}

/// Whether `ring` has an address of `other` that has survived, or should have stored one.
fn has_address(cluster: &Cluster<'_>, ring: &[SimulatedPeer], other: &[SimulatedPeer]) -> bool {
    let graph = cluster.contact_graph.borrow();
    (ring.iter()).any(|peer| other.iter().any(|contact| graph.has_edge(peer, contact)))
        || should_have_address(cluster, ring, other)
}

/// Records a change of the peers that each ring cannot find.
fn record_reachability(cluster: &Cluster<'_>) {
    let rings = find_rings(cluster);
    let find_unreachable_ids = |(index, ring): (usize, &Vec<SimulatedPeer>)| {
        let mut others = Vec::from_iter(&rings);
        let mut unvisited = vec![others.remove(index)];
        while let Some(reached) = unvisited.pop() {
            unvisited.extend(others.extract_if(.., |other| has_address(cluster, reached, other)));
        }
        let ids = BTreeSet::from_iter(others.into_iter().flat_map(|ring| collect_peer_ids(ring)));
        (!ids.is_empty()).then(|| (collect_peer_ids(ring), ids))
    };
    let unreachable_ids = Vec::from_iter(rings.iter().enumerate().filter_map(find_unreachable_ids));
    let recorded_ids = &mut cluster.contact_graph.borrow_mut().unreachable_ids;
    if std::mem::replace(recorded_ids, unreachable_ids.clone()) != unreachable_ids {
        (cluster.simulation)
            .record_observation(Observation::ReachabilityChanged { unreachable_ids });
    }
}

fn sample_contacts(cluster: &Cluster<'_>) {
    let now = Instant::now();
    let graph = &mut *cluster.contact_graph.borrow_mut();
    let get_contact =
        |address: &PeerAddress| Some((*address.socket_addresses.first()?, address.peer_id));
    for peer in cluster.simulation.get_online_peers() {
        let neighbors: Vec<_> = (peer.peer().get_neighbors().iter())
            .filter_map(|neighbor| get_contact(&neighbor.address))
            .collect();
        let seen_at = graph.seen_at.entry(peer.peer_id()).or_default();
        let min_time = peer
            .process()
            .started_at
            .max(now - SAMPLING_INTERVAL * 3 / 2);
        let mut contacts = neighbors.clone();
        contacts.retain(|contact| {
            seen_at
                .get(contact)
                .is_some_and(|time| (min_time..=now - SAMPLING_INTERVAL).contains(time))
        });
        if !contacts.is_empty() && has_slice(&peer) {
            let neighbor_count = neighbors.len();
            let neighborhood = StableNeighborhood {
                contacts,
                neighbor_count,
            };
            graph
                .stable_neighborhoods
                .insert(peer.peer_id(), neighborhood);
        }
        let ticket_contacts = peer.get_ticket_contacts();
        let contacts = neighbors
            .into_iter()
            .chain(ticket_contacts.iter().filter_map(get_contact));
        seen_at.extend(contacts.map(|contact| (contact, now)));
    }
}

/// Calls [`reconnect_groups`] whenever churn has removed a peer, which may have been a group's last
/// contact. A contact that lasts for [`RING_MERGE_TIME`] must have been used. Never returns.
pub(super) async fn reconnect_groups_after_departures(cluster: &Cluster<'_>) {
    let deadline = Instant::now() + RING_MERGE_TIME;
    while Instant::now() < deadline {
        let peers = cluster.simulation.get_online_peers();
        sleep(SAMPLING_INTERVAL).await;
        if !peers.iter().all(SimulatedPeer::is_online) {
            reconnect_groups(cluster).await;
        }
    }
    std::future::pending().await
}

/// The groups of online peers that surviving addresses connect, largest first.
fn find_groups(cluster: &Cluster<'_>) -> Vec<Vec<SimulatedPeer>> {
    find_components(cluster.simulation.get_online_peers(), |peer, contact| {
        cluster.contact_graph.borrow().has_edge(peer, contact)
    })
}

/// Whether a peer of `group` with a faultless disk should have stored an address of `others`.
fn should_have_address(
    cluster: &Cluster<'_>,
    group: &[SimulatedPeer],
    others: &[SimulatedPeer],
) -> bool {
    let others = others.iter().filter(|peer| peer.is_public());
    let contacts = Vec::from_iter(others.map(|peer| (peer.address(), peer.peer_id())));
    group.iter().any(|peer| {
        (cluster.contact_graph.borrow()).should_have_stored_any(peer, &contacts)
            && !has_had_disk_fault(cluster, peer.peer_id())
    })
}

fn has_slice(peer: &SimulatedPeer) -> bool {
    !peer.peer().get_status().slice.is_empty()
}

/// Records [`Observation::RingUnreachable`] if it holds for `author` and its contacts were sampled.
pub(super) fn record_unreachable_ring(cluster: &Cluster<'_>, author: &SimulatedPeer) {
    let peer_id = author.peer_id();
    let is_sampled = cluster
        .contact_graph
        .borrow()
        .seen_at
        .contains_key(&peer_id);
    if !is_sampled || !author.is_online() {
        return;
    }
    let groups = find_components(find_rings(cluster), |ring, other| {
        has_address(cluster, ring, other)
    });
    let (own_groups, other_groups): (Vec<_>, Vec<_>) = (groups.iter().map(|rings| rings.concat()))
        .partition(|group| group.iter().any(|peer| peer.peer_id() == peer_id));
    let (group, others) = (own_groups.concat(), other_groups.concat());
    let members = group.iter().filter(|peer| has_slice(peer));
    let machine_count =
        BTreeSet::from_iter(members.chain([author]).map(SimulatedPeer::machine)).len();
    let is_cut_off = !group.iter().any(has_slice)
        || (machine_count < REQUIRED_MACHINE_COUNT && others.iter().any(has_slice));
    if is_cut_off {
        (cluster.simulation).record_observation(Observation::RingUnreachable { peer_id });
    }
}

/// If no online peer is public, forwards the port of one, and restarts its machine's peers.
async fn ensure_public_peer(cluster: &Cluster<'_>) {
    let (peers, network) = (
        cluster.simulation.get_online_peers(),
        cluster.simulation.network(),
    );
    let has_udp = |machine: &MachineIndex| network.get_host_kind(*machine) != HostKind::NoUdp;
    if !peers.iter().any(SimulatedPeer::is_public)
        && let Some(machine) = peers.iter().map(SimulatedPeer::machine).find(has_udp)
    {
        tracing::info!(machine, "no public peer remains");
        cluster.set_host_kind(machine, HostKind::Public);
        for peer in cluster.simulation.get_machine_peers(machine) {
            peer.kill();
            peer.change_address();
            cluster.start_peer(&peer).await;
        }
    }
}

/// Restarts one peer of each group without a surviving address, with a ticket of the largest group
/// that has a public peer.
pub(super) async fn reconnect_groups(cluster: &Cluster<'_>) {
    ensure_public_peer(cluster).await;
    sample_contacts(cluster);
    record_reachability(cluster);
    let mut components = find_groups(cluster);
    components
        .iter_mut()
        .for_each(|component| component.sort_by_key(|peer| !peer.is_public()));
    components.sort_by_key(|component| !component[0].is_public());
    for component in components.iter().skip(1) {
        if should_have_address(cluster, component, &components[0]) {
            continue;
        }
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
    form_ring_unless_two_members_remain(cluster).await;
}

/// Restarts one peer with [`NetworkChoice::New`] if at most one online peer has ever had a slice.
async fn form_ring_unless_two_members_remain(cluster: &Cluster<'_>) {
    let peers = cluster.simulation.get_online_peers();
    let members = Vec::from_iter(peers.iter().filter(|peer| {
        let member_id = peer.peer_id();
        cluster.simulation.has_observation(|observation| {
            matches!(observation, Observation::SliceChanged { peer_id, slice }
                if !slice.range().is_empty() && *peer_id == member_id)
        })
    }));
    if members.len() < 2
        && let Some(peer) = members.first().copied().or(peers.first())
    {
        tracing::info!(
            peer = peer.index(),
            member_count = members.len(),
            "no other member remains"
        );
        let replication = cluster.scenario.replication;
        peer.configure(|config| config.network = NetworkChoice::New { replication });
        peer.shut_down().await;
        cluster.start_peer(peer).await;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::scenario::Scenario;
    use crate::{Direction, run_simulation};

    /// Whether a new peer joins although its only contact departs, unreached, after `delay`.
    fn joins_after_departure(delay: Duration) -> bool {
        run_simulation(1, async |simulation| {
            let scenario = Scenario::from_seed(1);
            let cluster = Cluster::new(&simulation, &scenario);
            let contact = simulation.add_peers(3).await.remove(0);
            let mut ticket = contact.peer().create_ticket();
            ticket.contacts.truncate(1);
            let peer = simulation.create_peer(simulation.allocate_machine());
            peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
            cluster.partition_machines(&[peer.machine()], Direction::Both);
            peer.start().await;
            let departure = async {
                sleep(delay).await;
                contact.kill();
                cluster.heal_partitions();
                sleep(Duration::from_secs(60)).await;
            };
            tokio::select! {
                biased;
                () = departure => {}
                () = reconnect_groups_after_departures(&cluster) => {}
            }
            has_slice(&peer)
        })
    }

    /// Whether a member that restarts without a slice counts as unable to reach the ring.
    fn is_ring_unreachable(
        loses_contacts: bool,
        changes_address: bool,
        has_disk_fault: bool,
    ) -> bool {
        run_simulation(1, async |simulation| {
            let scenario = Scenario::from_seed(1);
            let cluster = Cluster::new(&simulation, &scenario);
            let peer = simulation.add_peers(3).await.remove(0);
            let peer_id = peer.peer_id();
            for _ in 0..3 {
                sample_contacts(&cluster);
                sleep(SAMPLING_INTERVAL).await;
            }
            peer.kill();
            if loses_contacts {
                for offset in [10, 4096 + 10] {
                    peer.disk().flip_bits("contacts.state", offset, 1);
                }
            }
            if has_disk_fault {
                simulation.record_observation(Observation::DiskDamaged { peer_id });
            }
            if changes_address {
                peer.change_address();
            }
            // Stands in for a bug that keeps the peer from using a surviving address.
            (simulation.network()).partition_machines([peer.machine()], Direction::Both);
            peer.start().await;
            // As after a late write, the former neighbors no longer list the peer.
            sleep(crate::WRITE_TIMEOUT).await;
            record_unreachable_ring(&cluster, &peer);
            simulation.has_observation(|observation| {
                matches!(observation, Observation::RingUnreachable { .. })
            })
        })
    }

    #[test]
    fn ring_is_unreachable_only_if_faults_removed_the_addresses_of_both_directions() {
        assert!(is_ring_unreachable(true, true, true));
        assert!(!is_ring_unreachable(false, true, true));
        assert!(!is_ring_unreachable(true, false, true));
        assert!(!is_ring_unreachable(true, true, false));
    }

    #[test]
    fn departure_of_the_last_contact_causes_a_new_ticket_only_within_the_merge_time() {
        assert!(joins_after_departure(Duration::from_secs(4)));
        assert!(!joins_after_departure(
            RING_MERGE_TIME + Duration::from_secs(1)
        ));
    }
}
