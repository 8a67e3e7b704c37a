//! Peers that have no valid address of the ring, without a partition.

use std::time::Duration;

use lumen_core::RecordId;
use lumen_peer::NetworkChoice;
use lumen_peer::reads::ReadError;
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{Direction, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use tokio::time::sleep;

use crate::recovery::{add_peer_with_ticket, replace_peers};
use crate::writes::{HEAL_TIMEOUT, wait_until_outbox_is_empty, write_replicated_records};

/// The smallest network whose sole survivor forms no ring by itself.
const PEER_COUNT: usize = 9;
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

fn has_slice(peer: &SimulatedPeer) -> bool {
    !peer.peer().get_status().slice.is_empty()
}

/// Returns one stopped member of a new network, and the running ones.
async fn create_network(
    simulation: &Simulation,
    peer_count: usize,
) -> (SimulatedPeer, Vec<SimulatedPeer>) {
    let mut peers = simulation.add_peers(peer_count).await;
    let stopped_peer = peers.remove(1);
    stopped_peer.shut_down().await;
    (stopped_peer, peers)
}

/// Starts `inviter` and 3 new peers with its ticket, which suffice for a write quorum.
async fn start_with_invitees(
    simulation: &Simulation,
    inviter: SimulatedPeer,
) -> Vec<SimulatedPeer> {
    inviter.start().await;
    let mut group = vec![inviter];
    for _ in 0..3 {
        group.push(add_peer_with_ticket(simulation, &group[0]).await);
    }
    group
}

/// Flips one byte in each copy of the contacts file, at `offsets` from the start of that copy.
fn damage_contacts(peer: &SimulatedPeer, offsets: [u64; 2]) {
    let file_length = peer.disk().read_files()["contacts.state"].len() as u64;
    let second_copy_offset = file_length.next_multiple_of(2 * 4096) / 2;
    for offset in [offsets[0], second_copy_offset + offsets[1]] {
        peer.disk().flip_bits("contacts.state", offset, 1);
    }
}

async fn assert_group_saves_writes(simulation: &Simulation, group: &[SimulatedPeer]) {
    let has_joined = || group.iter().all(has_slice);
    (simulation.wait_until("each peer has a slice", JOIN_TIMEOUT, has_joined)).await;
    group[0]
        .save_records(&simulation.create_records(8, 100))
        .await;
}

/// Asserts that `group` keeps writes on 4 machines, and saves them once the lost voters are abandoned.
async fn assert_group_saves_writes_after_recovery(
    simulation: &Simulation,
    group: &[SimulatedPeer],
) {
    let has_joined = || group.iter().all(has_slice);
    (simulation.wait_until("each peer has a slice", JOIN_TIMEOUT, has_joined)).await;
    let records = simulation.create_records(8, 100);
    write_replicated_records(simulation, &group[0], &records, WRITE_TIMEOUT).await;
    group[0].force_recovery().await;
    wait_until_outbox_is_empty(simulation, &group[0], HEAL_TIMEOUT).await;
}

/// Asserts that `group` saves nothing by itself, and that one ticket of `members` delivers its write.
async fn assert_group_waits_for_ticket(
    simulation: &Simulation,
    group: &[SimulatedPeer],
    members: &[SimulatedPeer],
) {
    sleep(Duration::from_secs(900)).await;
    let record = simulation.create_records(1, 100).remove(0);
    let author = group[1].peer();
    let results = author.write_records(vec![record.bytes().clone()], WRITE_TIMEOUT);
    assert_eq!(results.await.unwrap()[0].status, PeerWriteStatus::Pending);
    // The first peer keeps the ranges in which it is a voter.
    assert!(!group[1..].iter().any(has_slice));

    let ticket = members[0].peer().create_ticket();
    group[0].configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
    group[0].start().await;
    assert_group_saves_writes(simulation, group).await;
    let is_delivered = || members.iter().any(|peer| peer.has_record(record.id()));
    (simulation.wait_until("a member has the record", JOIN_TIMEOUT, is_delivered)).await;
}

#[test]
fn peer_at_a_new_address_rejoins_with_both_copies_of_its_contacts_damaged() {
    run_simulation(1, async |simulation| {
        let (peer, _) = create_network(&simulation, 5).await;
        damage_contacts(&peer, [10, 20]);
        peer.change_address();
        peer.start().await;
        assert_group_saves_writes(&simulation, &[peer]).await;
    });
}

#[test]
fn peer_that_lost_its_contacts_forms_no_ring_with_its_invitees() {
    run_simulation(1, async |simulation| {
        let (peer, members) = create_network(&simulation, 5).await;
        damage_contacts(&peer, [10, 10]);
        peer.change_address();
        let group = start_with_invitees(&simulation, peer).await;
        assert_group_waits_for_ticket(&simulation, &group, &members).await;
    });
}

#[test]
fn member_without_a_contacts_file_forms_no_ring_with_its_invitees() {
    run_simulation(1, async |simulation| {
        let (peer, members) = create_network(&simulation, 5).await;
        peer.disk().mount().remove_file("contacts.state").unwrap();
        peer.change_address();
        let group = start_with_invitees(&simulation, peer).await;
        assert_group_waits_for_ticket(&simulation, &group, &members).await;
    });
}

#[test]
fn founder_that_restarts_before_its_first_neighbor_serves_reads_and_invitees() {
    run_simulation(1, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        founder.configure(|config| config.network = NetworkChoice::Stored);
        let absent_id = RecordId([7; 32]);
        for _ in 0..2 {
            founder.kill();
            sleep(Duration::from_hours(1)).await;
            founder.start().await;
            sleep(Duration::from_hours(1)).await;
            let result = founder.peer().read_record(absent_id).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
        let mut group = vec![founder];
        for _ in 0..3 {
            group.push(add_peer_with_ticket(&simulation, &group[0]).await);
        }
        assert_group_saves_writes(&simulation, &group).await;
        sleep(JOIN_TIMEOUT).await;
        for peer in &group {
            let result = peer.peer().read_record(absent_id).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
    });
}

#[test]
fn peer_whose_contacts_were_all_replaced_forms_no_ring_with_its_invitees() {
    run_simulation(1, async |simulation| {
        let (peer, former_members) = create_network(&simulation, PEER_COUNT).await;
        let members = simulation.add_peers(5).await;
        former_members.iter().for_each(SimulatedPeer::kill);
        peer.change_address();
        let group = start_with_invitees(&simulation, peer).await;
        // Most voters are lost for good.
        sleep(JOIN_TIMEOUT).await;
        members[0].force_recovery().await;
        assert_group_waits_for_ticket(&simulation, &group, &members).await;
    });
}

#[test]
fn sole_survivor_of_a_small_network_forms_a_ring_with_its_invitees() {
    run_simulation(1, async |simulation| {
        let (peer, members) = create_network(&simulation, PEER_COUNT - 1).await;
        members.iter().for_each(SimulatedPeer::kill);
        let group = start_with_invitees(&simulation, peer).await;
        assert_group_saves_writes_after_recovery(&simulation, &group).await;
    });
}

#[test]
fn sole_survivor_of_a_large_network_forms_a_ring_with_a_second_member_or_on_request() {
    for is_requested in [false, true] {
        run_simulation(1, async |simulation| {
            let (peer, members) = create_network(&simulation, PEER_COUNT).await;
            members.iter().for_each(SimulatedPeer::kill);
            let group = start_with_invitees(&simulation, peer).await;
            sleep(Duration::from_secs(120)).await;
            assert!(!group[1..].iter().any(has_slice));
            if is_requested {
                let replication = NetworkChoice::DEFAULT_REPLICATION;
                group[0].configure(|config| config.network = NetworkChoice::New { replication });
                group[0].start().await;
            } else {
                members[0].start().await;
            }
            assert_group_saves_writes_after_recovery(&simulation, &group).await;
        });
    }
}

/// Over the delays, the probe arrives both during a
/// search of the new peer and between two searches.
#[test]
fn peer_without_a_valid_contact_joins_at_the_first_probe() {
    for delay_seconds in (60..90).step_by(3) {
        run_simulation(1, async |simulation| {
            let (member, others) = create_network(&simulation, 10).await;
            let mut ticket = others[0].peer().create_ticket();
            let get_address = |peer: &SimulatedPeer| peer.peer().create_ticket().contacts.remove(0);
            ticket.contacts = others[1..].iter().map(get_address).collect();
            others[1..].iter().for_each(SimulatedPeer::kill);
            member.start().await;
            let peer = simulation.create_peer(simulation.allocate_machine());
            peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
            peer.start().await;
            sleep(Duration::from_secs(delay_seconds)).await;
            assert!(!has_slice(&peer));

            // A peer with two tickets joins through one, and probes the contacts of both.
            let tickets = [&member, &peer].map(|inviter| inviter.peer().create_ticket());
            let prober = simulation.create_peer(simulation.allocate_machine());
            prober.configure(|config| config.network = NetworkChoice::Join(tickets.into()));
            prober.start().await;
            (simulation.wait_until("the prober joins", JOIN_TIMEOUT, || has_slice(&prober))).await;
            let timeout = Duration::from_secs(8);
            (simulation.wait_until("the peer joins", timeout, || has_slice(&peer))).await;
        });
    }
}

#[test]
fn new_peers_behind_one_firewall_dial_their_only_online_contact() {
    for online_index in 0..7 {
        run_simulation(1, async |simulation| {
            let members = simulation.add_peers(8).await;
            let mut ticket = members[0].peer().create_ticket();
            let get_address = |peer: &SimulatedPeer| peer.peer().create_ticket().contacts.remove(0);
            ticket.contacts = members.iter().map(get_address).collect();
            simulation.add_peers(1).await;
            let (machine, network) = (simulation.allocate_machine(), simulation.network());
            network.block_datagrams(machine);
            network.partition_machines([machine], Direction::Both);
            let online_id = ticket.contacts[online_index].peer_id;
            (members.iter().filter(|peer| peer.peer_id() != online_id))
                .for_each(SimulatedPeer::kill);
            let start_peer = async |ticket| {
                let peer = simulation.create_peer(machine);
                peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
                peer.start().await;
                peer
            };
            let first = start_peer(ticket).await;
            let second = start_peer(first.peer().create_ticket()).await;
            sleep(Duration::from_secs(60)).await;
            network.heal_partitions();
            let have_joined = || has_slice(&first) && has_slice(&second);
            (simulation.wait_until("both peers join", JOIN_TIMEOUT, have_joined)).await;
        });
    }
}

#[test]
fn two_members_that_share_only_new_peers_form_a_ring() {
    run_simulation(1, async |simulation| {
        let (peer, mut members) = create_network(&simulation, PEER_COUNT).await;
        let second_member = members.remove(0);
        second_member.shut_down().await;
        members.iter().for_each(SimulatedPeer::kill);
        peer.change_address();
        second_member.change_address();
        let first_new_peer = simulation.add_peer(simulation.allocate_machine()).await;
        let second_new_peer = simulation.create_peer(simulation.allocate_machine());
        let chain = [peer, first_new_peer, second_new_peer, second_member];
        // Only the new peers issue tickets, so no referral carries a member's address.
        for (index, inviter_index) in [(2, 1), (0, 1), (3, 2)] {
            let mut ticket = chain[inviter_index].peer().create_ticket();
            ticket.contacts.truncate(1);
            chain[index].configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
            chain[index].start().await;
        }
        assert_group_saves_writes_after_recovery(&simulation, &chain).await;
    });
}

/// Returns a stopped member without a valid contact. One online peer knows its address, which
/// churn has evicted from that peer's stored contacts.
async fn create_evicted_member(simulation: &Simulation) -> SimulatedPeer {
    simulation.set_replication(5);
    let mut peers = simulation.add_peers(16).await;
    let survivor = peers.remove(0);
    sleep(Duration::from_secs(60)).await;
    // This fills the survivor's list of contacts that are never evicted.
    replace_peers(simulation, &mut peers, &survivor).await;
    let member = simulation.add_peer(simulation.allocate_machine()).await;
    // The survivor stores its neighbors at least every 300 s.
    sleep(Duration::from_secs(310)).await;
    member.kill();
    survivor.change_address();
    for _ in 0..5 {
        replace_peers(simulation, &mut peers, &survivor).await;
    }
    member
}

/// With these delays, a probe every 480 s is too late in at least one run.
#[test]
fn member_rejoins_within_one_sweep_after_churn_has_evicted_its_address() {
    for delay_seconds in [0, 240] {
        run_simulation(1, async |simulation| {
            let member = create_evicted_member(&simulation).await;
            sleep(Duration::from_secs(delay_seconds)).await;
            member.start().await;
            let timeout = Duration::from_secs(180);
            (simulation.wait_until("the member joins", timeout, || has_slice(&member))).await;
        });
    }
}
