//! Peers that reach no complete holder.

use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, RecordId};
use lumen_peer::NetworkChoice;
use lumen_peer::reads::ReadError;
use lumen_sim::{
    Direction, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use tokio::time::sleep;

use crate::catch_up::append_records;

const ABSENT_ID: RecordId = RecordId([7; 32]);

pub async fn add_peer_with_ticket(
    simulation: &Simulation,
    inviter: &SimulatedPeer,
) -> SimulatedPeer {
    let ticket = inviter.peer().create_ticket();
    let peer = simulation.create_peer(simulation.allocate_machine());
    peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
    peer.start().await;
    peer
}

async fn assert_partial_and_unavailable(peers: &[SimulatedPeer], id: RecordId) {
    let (_, uncovered_ranges) = list_all_pages(&peers[0], UNFILTERED_QUERY).await;
    assert_eq!(uncovered_ranges, [AddressRange::FULL]);
    for peer in peers.iter().map(SimulatedPeer::peer) {
        assert_eq!(peer.get_status().state, ChunkState::Partial);
        assert_eq!(peer.read_record(id).await, Err(ReadError::Unavailable));
    }
}

/// Adds peers that join the ring of `founder`, which cannot read any record for them.
async fn add_incomplete_peers(
    simulation: &Simulation,
    founder: &SimulatedPeer,
    peer_count: usize,
) -> Vec<SimulatedPeer> {
    founder.process().set_disk_latency(Duration::from_hours(1));
    let mut peers = Vec::new();
    for _ in 0..peer_count {
        peers.push(add_peer_with_ticket(simulation, founder).await);
    }
    sleep(Duration::from_secs(5)).await;
    peers
}

#[test]
fn peers_that_never_joined_form_a_ring_only_on_request() {
    run_simulation(1, async |simulation| {
        let mut peers = simulation.add_peers(1).await;
        (simulation.network()).partition_machines([peers[0].machine()], Direction::Both);
        for index in 0..4 {
            peers.push(add_peer_with_ticket(&simulation, &peers[index]).await);
        }
        let has_slice = |peer: &SimulatedPeer| !peer.peer().get_status().slice.is_empty();
        sleep(Duration::from_hours(2)).await;
        assert!(!peers[1..].iter().any(has_slice));

        let replication = NetworkChoice::DEFAULT_REPLICATION;
        peers[1].configure(|config| config.network = NetworkChoice::New { replication });
        peers[1].shut_down().await;
        peers[1].start().await;
        sleep(Duration::from_secs(120)).await;
        assert!(peers[1..].iter().all(has_slice));
        simulation.network().heal_partitions();
        assert!(simulation.wait_until_complete().await < Duration::from_secs(120));
    });
}

#[test]
fn range_without_its_history_confirms_no_absence_until_a_holder_returns() {
    run_simulation(1, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        let records = simulation.create_records(1000, 100);
        append_records(std::slice::from_ref(&founder), &records);
        let peers = add_incomplete_peers(&simulation, &founder, 2).await;
        (simulation.network()).partition_machines([founder.machine()], Direction::Both);
        sleep(Duration::from_hours(25)).await;
        assert_partial_and_unavailable(&peers, records[0].id()).await;

        let successors = [
            add_peer_with_ticket(&simulation, &peers[0]).await,
            add_peer_with_ticket(&simulation, &peers[1]).await,
        ];
        sleep(Duration::from_secs(30)).await;
        peers.iter().for_each(SimulatedPeer::kill);
        for _ in 0..2 {
            sleep(Duration::from_secs(600)).await;
            assert_partial_and_unavailable(&successors, records[0].id()).await;
            successors.iter().for_each(SimulatedPeer::kill);
            tokio::join!(successors[0].start(), successors[1].start());
        }

        sleep(Duration::from_secs(600)).await;
        simulation.network().heal_partitions();
        founder.start().await;
        sleep(Duration::from_secs(300)).await;
        for peer in &successors {
            assert_eq!(peer.count_missing_records(&records), 0);
            let result = peer.peer().read_record(ABSENT_ID).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
    });
}

#[test]
fn sole_voter_fetches_the_pending_writes_of_three_partial_holders() {
    run_simulation(1, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        append_records(
            std::slice::from_ref(&founder),
            &simulation.create_records(100, 100),
        );
        let peers = add_incomplete_peers(&simulation, &founder, 3).await;
        founder.kill();
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(20, 100);
        append_records(&peers, &records);
        let ticket = peers[0].peer().create_ticket();
        founder.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));

        let peer = founder.start().await;
        // Every round of the founder fails.
        founder.disk().fail_syncs(0, u64::MAX);
        sleep(Duration::from_secs(30)).await;
        assert_eq!(peer.get_status().state, ChunkState::Syncing);
        founder.disk().fail_syncs(0, 0);
        simulation.wait_until_complete().await;
        let has_records = || founder.count_missing_records(&records) == 0;
        (simulation.wait_until("the founder has them", Duration::from_secs(60), has_records)).await;
    });
}

/// With two machines, each peer's network time is its own clock.
#[test]
fn slow_clocks_of_other_holders_hide_no_record_from_a_recovery() {
    run_simulation(1, async |simulation| {
        let mut peers = Vec::new();
        // The founder is the only voter until it is lost.
        let founder = simulation.add_peer(0).await;
        for machine in [0, 1, 1, 1] {
            peers.push(simulation.add_peer(machine).await);
        }
        sleep(Duration::from_secs(60)).await;
        simulation.get_clock(1).set_offset_us(-3_600_000_000);
        let records = simulation.create_records(20, 100);
        append_records(&peers[1..], &records);
        peers.iter().for_each(SimulatedPeer::kill);
        founder.kill();
        for peer in &peers {
            peer.start().await;
        }
        sleep(Duration::from_secs(30)).await;
        peers[0].force_recovery().await;
        let is_complete = || peers[0].peer().get_status().state == ChunkState::Complete;
        (simulation.wait_until("the peer is complete", Duration::from_secs(60), is_complete)).await;
        assert_eq!(peers[0].count_missing_records(&records), 0);
    });
}

#[test]
fn two_peers_behind_one_firewall_find_their_only_valid_contact() {
    for seed in 0..4 {
        run_simulation(seed, async |simulation| {
            let others = simulation.add_peers(24).await;
            let machine = simulation.allocate_machine();
            let network = simulation.network();
            network.block_datagrams(machine);
            let first = simulation.add_peer(machine).await;
            sleep(Duration::from_secs(30)).await;
            network.partition_machines([machine], Direction::Both);
            others[1..].iter().for_each(SimulatedPeer::kill);
            first.change_address();
            let replication = NetworkChoice::DEFAULT_REPLICATION;
            first.configure(|config| config.network = NetworkChoice::New { replication });
            first.start().await;
            let mut ticket = first.peer().create_ticket();
            ticket.contacts.truncate(1);
            let second = simulation.create_peer(machine);
            second.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
            second.start().await;
            sleep(Duration::from_secs(120)).await;
            assert_eq!(first.peer().get_neighbors().len(), 1);
            network.heal_partitions();
            let has_merged = || first.peer().get_neighbors().len() == 2;
            (simulation.wait_until("the rings merge", Duration::from_secs(120), has_merged)).await;
        });
    }
}

/// Replaces `peers` with as many new ones that join through `inviter`, and recovers the ranges
/// that lose their voters.
pub async fn replace_peers(
    simulation: &Simulation,
    peers: &mut Vec<SimulatedPeer>,
    inviter: &SimulatedPeer,
) {
    let previous_peers = std::mem::take(peers);
    for _ in &previous_peers {
        peers.push(add_peer_with_ticket(simulation, inviter).await);
    }
    sleep(Duration::from_secs(30)).await;
    previous_peers.iter().for_each(SimulatedPeer::kill);
    sleep(Duration::from_secs(60)).await;
    inviter.force_recovery().await;
}

#[test]
fn rings_merge_after_churn_has_evicted_the_only_valid_addresses() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(16).await;
        let survivor = peers.remove(0);
        sleep(Duration::from_secs(60)).await;
        // This fills the survivor's list of contacts that are never evicted.
        replace_peers(&simulation, &mut peers, &survivor).await;
        let group = simulation.add_peers(2).await;
        sleep(Duration::from_secs(60)).await;
        let network = simulation.network();
        network.partition_machines(group.iter().map(SimulatedPeer::machine), Direction::Both);
        survivor.change_address();
        for _ in 0..5 {
            replace_peers(&simulation, &mut peers, &survivor).await;
        }
        network.heal_partitions();
        let has_merged = || group[0].peer().get_neighbors().len() > 1;
        (simulation.wait_until("the rings merge", Duration::from_secs(520), has_merged)).await;
    });
}

#[test]
fn voters_are_stored_after_a_failed_write() {
    run_simulation(1, async |simulation| {
        let peer = simulation.add_peers(4).await.remove(1);
        sleep(Duration::from_secs(20)).await;
        peer.disk().fail_syncs(0, u64::MAX);
        let joiner_id = add_peer_with_ticket(&simulation, &peer).await.peer_id();
        sleep(Duration::from_secs(60)).await;
        let is_joiner_stored = || {
            let files = peer.disk().clone_image().read_files();
            files["voters.state"]
                .windows(32)
                .any(|it| it == joiner_id.0)
        };
        assert!(!is_joiner_stored());
        peer.disk().fail_syncs(0, 0);
        sleep(Duration::from_secs(10)).await;
        assert!(is_joiner_stored());
    });
}
