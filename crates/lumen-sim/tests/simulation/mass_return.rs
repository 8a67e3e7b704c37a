//! Peers that restart or are cut off together fetch only what they missed.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, ChunkState, VerifiedRecord};
use lumen_sim::{
    Direction, HostKind, LinkProfile, SimulatedPeer, Simulation, TRAFFIC_CLASS_NAMES,
    run_simulation,
};
use tokio::time::sleep;

use crate::catch_up::{append_records, list_voter_ids};

fn list_slices(peers: &[SimulatedPeer]) -> Vec<AddressRange> {
    Vec::from_iter(peers.iter().map(|peer| peer.peer().get_status().slice))
}

/// Stores each of `records` at its holders among `peers`.
fn store_at_holders(peers: &[SimulatedPeer], records: &[VerifiedRecord]) {
    for (peer, slice) in peers.iter().zip(list_slices(peers)) {
        let covered = records.iter().filter(|it| slice.contains(it.address()));
        append_records(
            std::slice::from_ref(peer),
            &Vec::from_iter(covered.cloned()),
        );
    }
}

fn count_sync_dials(simulation: &Simulation) -> u64 {
    let classes = TRAFFIC_CLASS_NAMES.iter();
    (classes.zip(simulation.network().get_message_counts()))
        .find_map(|(name, counts)| (*name == "sync").then_some(counts.handshake_count))
        .unwrap()
}

/// Returns 32 peers on `machine_count` machines, whose slices have stopped changing.
async fn create_network(simulation: &Simulation, machine_count: usize) -> Vec<SimulatedPeer> {
    simulation.set_replication(5);
    for index in 0..32 {
        simulation.add_peer(index % machine_count).await;
        simulation.wait_until_complete().await;
    }
    sleep(Duration::from_secs(120)).await;
    simulation.get_peers()
}

#[test]
fn slices_do_not_grow_while_the_peers_of_an_outage_return_one_by_one() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 32).await;
        store_at_holders(&peers, &simulation.create_records(1000, 100));
        let slices = list_slices(&peers);
        peers.iter().for_each(SimulatedPeer::kill);
        for peer in &peers {
            peer.start().await;
            sleep(Duration::from_millis(500)).await;
        }
        simulation.wait_until_complete().await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(list_slices(&peers), slices);
        for peer in &peers {
            assert_eq!(peer.peer().get_status().sync.records_received, 0);
        }
    });
}

#[test]
fn discovery_after_a_long_outage_does_not_grow_with_the_stores() {
    run_simulation(5, async |simulation| {
        let peers = create_network(&simulation, 32).await;
        store_at_holders(&peers, &simulation.create_records(10_000, 10));
        peers.iter().for_each(SimulatedPeer::kill);
        simulation.skip_time(Duration::from_hours(1));
        join_all(peers.iter().map(SimulatedPeer::start)).await;
        simulation.wait_until_complete().await;
        for peer in &peers {
            let byte_count = peer.peer().get_status().sync.discovery_bytes;
            assert!(byte_count < 20_000, "discovery_bytes is {byte_count}");
        }
    });
}

#[test]
fn checks_of_holders_that_differ_by_few_records_need_no_dial() {
    (2..10).for_each(assert_checks_need_no_dial);
}

fn assert_checks_need_no_dial(seed: u64) {
    run_simulation(seed, async |simulation| {
        // A returning peer dials public neighbors in advance.
        for machine in 3..12 {
            (simulation.network()).set_host_kind(machine, HostKind::PortRestricted);
        }
        let peers = simulation.add_peers(12).await;
        sleep(Duration::from_secs(30)).await;
        let records = simulation.create_records(peers.len() / 3, 100);
        let voter_ids = list_voter_ids(&peers[0], 0);
        let voters = peers.iter().filter(|it| voter_ids.contains(&it.peer_id()));
        let voters = Vec::from_iter(voters.cloned());
        let quorums = Vec::from_iter(voters.windows(voters.len() / 2 + 1));
        peers.iter().for_each(SimulatedPeer::suspend);
        for (voters, record) in quorums.iter().zip(records.chunks(1)) {
            append_records(voters, record);
        }
        let initial_count = count_sync_dials(&simulation);
        join_all(peers.iter().map(SimulatedPeer::start)).await;
        // The first peer that finishes its checks becomes a source, which the others dial.
        let has_source = || {
            (peers.iter()).any(|it| {
                it.peer()
                    .get_status()
                    .chunks
                    .iter()
                    .any(|chunk| chunk.state == ChunkState::Complete)
            })
        };
        while !has_source() {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(count_sync_dials(&simulation), initial_count);
        simulation.wait_until_complete().await;
        assert!(
            peers
                .iter()
                .all(|it| it.count_missing_records(&records) == 0)
        );
        let dial_count = count_sync_dials(&simulation) - initial_count;
        assert!(dial_count < 20, "dial_count is {dial_count}");
    });
}

#[test]
fn peers_of_one_machine_do_not_grow_over_each_other_in_a_partition() {
    run_simulation(3, async |simulation| {
        let peers = create_network(&simulation, 8).await;
        let slices = list_slices(&peers);
        (simulation.network()).partition_machines(0..2, Direction::Both);
        sleep(Duration::from_secs(120)).await;
        for (peer, slice) in peers.iter().zip(slices) {
            let position = peer.peer_id().position();
            let distances = (simulation.get_machine_peers(peer.machine()).into_iter())
                .map(|other| u64::from(other.peer_id().position().wrapping_sub(position)));
            let next_distance = distances.filter(|&distance| distance > 0).min().unwrap();
            let max_length = slice.length().max(next_distance) * 5 / 4;
            assert!(peer.peer().get_status().slice.length() <= max_length);
        }
    });
}

#[test]
fn partition_of_ten_minutes_moves_no_slice_while_each_address_keeps_six_holders() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(32).await;
        sleep(Duration::from_secs(120)).await;
        let slices = list_slices(&peers);
        let mut by_position = peers.clone();
        by_position.sort_by_key(|peer| peer.peer_id().position());
        let machines = by_position.iter().step_by(2).map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep(Duration::from_mins(10)).await;
        assert_eq!(list_slices(&peers), slices);
    });
}

/// Joins and departures leave slices below their required length, which growth then stays within.
#[test]
fn growth_is_abandoned_if_the_holders_return_before_it_is_fetched() {
    run_simulation(6, async |simulation| {
        let mut peers = simulation.add_peers(60).await;
        sleep(Duration::from_secs(40)).await;
        join_all(peers.iter().take(20).map(SimulatedPeer::shut_down)).await;
        peers.drain(..20);
        sleep(Duration::from_secs(120)).await;
        store_at_holders(&peers, &simulation.create_records(3000, 4000));
        let (absent, others) = peers.split_at(12);
        let slow_link = LinkProfile {
            download_bytes_per_second: Some(10_000),
            ..LinkProfile::HOME
        };
        for peer in others {
            (simulation.network()).set_link_profile(peer.machine(), slow_link);
        }
        let sum_lengths = || -> u64 { list_slices(others).iter().map(|it| it.length()).sum() };
        let initial_length = sum_lengths();
        join_all(absent.iter().map(SimulatedPeer::shut_down)).await;
        sleep(Duration::from_secs(33)).await;
        let growth = sum_lengths() - initial_length;
        join_all(absent.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_secs(15)).await;
        let remaining_growth = sum_lengths().saturating_sub(initial_length);
        assert!(
            remaining_growth < growth / 8,
            "the remaining growth is {remaining_growth} of {growth}"
        );
    });
}
