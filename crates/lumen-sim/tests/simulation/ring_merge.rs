//! Slices and chunk states through a partition and the merge of its rings.

mod departures;
mod loss_reports;
mod short_downtime;

use std::time::Duration;

use futures::future::{join, join_all};
use lumen_core::{ChunkState, RING_LENGTH, VerifiedRecord};
use lumen_peer::reads::{ListQuery, ReadError};
use lumen_sim::{
    Direction, LinkProfile, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages,
    run_simulation,
};
use lumen_store::Origin;
use tokio::time::sleep;

#[test]
fn offline_holders_do_not_delay_completion_after_a_merge() {
    for seed in 0..3 {
        merge_rings_with_offline_holders(seed);
    }
}

fn merge_rings_with_offline_holders(seed: u64) {
    run_simulation(seed, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(12).await;
        sleep(Duration::from_secs(60)).await;
        let (left, right) = peers.split_at(6);
        simulation
            .network()
            .partition_machines(left.iter().map(SimulatedPeer::machine), Direction::Both);
        sleep(Duration::from_secs(120)).await;
        let records = simulation.create_records(40, 100);
        left[0].save_records(&records[..20]).await;
        right[0].save_records(&records[20..]).await;
        left[5].kill();
        right[5].kill();
        sleep(Duration::from_secs(40)).await;

        simulation.network().heal_partitions();
        let is_merged = |peer: &SimulatedPeer| {
            let status = peer.peer().get_status();
            status.neighbor_count == 9
                && status.state == ChunkState::Complete
                && peer.count_missing_records(&records) == 0
        };
        let are_all_merged = || simulation.get_online_peers().iter().all(is_merged);
        simulation
            .wait_until(
                "every peer is complete",
                Duration::from_secs(45),
                are_all_merged,
            )
            .await;
    });
}

async fn create_network(simulation: &Simulation, peer_count: usize) -> Vec<SimulatedPeer> {
    let peers = simulation.add_peers(peer_count).await;
    simulation
        .network()
        .set_default_link_profile(LinkProfile::HOME);
    sleep(Duration::from_secs(60)).await;
    peers
}

#[test]
fn merge_leaves_every_chunk_complete_and_takes_few_rounds() {
    run_simulation(3, async |simulation| {
        let peers = create_network(&simulation, 24).await;
        simulation
            .network()
            .partition_machines(0..12, Direction::Both);
        sleep(Duration::from_secs(120)).await;
        let records = simulation.create_records(200, 100);
        peers[0].save_records(&records[..100]).await;
        peers[23].save_records(&records[100..]).await;
        let iter_statuses = || peers.iter().map(|peer| peer.peer().get_status());
        let count_rounds = || {
            iter_statuses()
                .map(|status| status.sync.round_count)
                .sum::<u64>()
        };
        let initial_round_count = count_rounds();

        simulation.network().heal_partitions();
        let has_converged = || {
            assert!(iter_statuses().all(|status| status.state == ChunkState::Complete));
            peers
                .iter()
                .all(|peer| peer.count_missing_records(&records) == 0)
        };
        simulation
            .wait_until(
                "every holder has every record",
                Duration::from_secs(45),
                has_converged,
            )
            .await;
        // Both sides count a round.
        let rounds_per_peer = (count_rounds() - initial_round_count) / 2 / peers.len() as u64;
        assert!(rounds_per_peer <= 8, "rounds_per_peer is {rounds_per_peer}");
    });
}

/// Starts 50 peers and partitions the last `group_count` groups of 5 from all others for 2 minutes.
pub async fn isolate_small_groups(
    simulation: &Simulation,
    group_count: usize,
) -> Vec<SimulatedPeer> {
    simulation.set_replication(5);
    let peers = create_network(simulation, 50).await;
    for first in (0..group_count).map(|index| 45 - 5 * index) {
        simulation
            .network()
            .partition_machines(first..first + 5, Direction::Both);
    }
    sleep(Duration::from_secs(120)).await;
    peers
}

async fn heal_and_restart_on_slow_uplinks(simulation: &Simulation, group: &[SimulatedPeer]) {
    let network = simulation.network();
    group.iter().for_each(SimulatedPeer::kill);
    network.heal_partitions();
    for peer in group {
        let profile = LinkProfile {
            upload_bytes_per_second: Some(30_000),
            ..LinkProfile::HOME
        };
        network.set_link_profile(peer.machine(), profile);
        peer.start().await;
    }
}

#[test]
fn small_group_uploads_its_records_before_it_withdraws() {
    merge_small_groups(1);
}

#[test]
fn small_groups_do_not_rely_on_each_other() {
    merge_small_groups(2);
}

fn merge_small_groups(group_count: usize) {
    run_simulation(4, async |simulation| {
        let peers = isolate_small_groups(&simulation, group_count).await;
        let records = simulation.create_records(200, 100);
        peers[49].save_records(&records).await;

        simulation.network().heal_partitions();
        let has_withdrawn = || {
            let slices = Vec::from_iter(peers.iter().map(|peer| peer.peer().get_status().slice));
            for record in &records {
                let mut holders = peers.iter().zip(&slices);
                assert!(holders.any(|(peer, slice)| slice.contains(record.address())
                    && peer.has_record(record.id())));
            }
            slices[45..]
                .iter()
                .all(|slice| slice.length() < RING_LENGTH / 2)
                && peers
                    .iter()
                    .all(|peer| peer.count_missing_records(&records) == 0)
        };
        simulation
            .wait_until(
                "the small group has withdrawn",
                Duration::from_secs(120),
                has_withdrawn,
            )
            .await;
    });
}

#[test]
fn records_pending_handoff_after_a_restart_are_never_reported_absent() {
    run_simulation(2, async |simulation| {
        let peers = isolate_small_groups(&simulation, 1).await;
        let (readers, group) = peers.split_at(45);
        let mut records = simulation.create_records(620, 2000);
        let unsaved_records = records.split_off(600);
        group[0].save_records(&records).await;
        sleep(Duration::from_secs(620)).await;
        heal_and_restart_on_slow_uplinks(&simulation, group).await;

        sleep(Duration::from_secs(3)).await;
        let reads = records.iter().enumerate().map(async |(index, record)| {
            sleep(Duration::from_millis(50 * index as u64)).await;
            let result = readers[index % 45].peer().read_record(record.id()).await;
            assert_ne!(result, Err(ReadError::NotFound), "index is {index}");
        });
        let listing = async {
            sleep(Duration::from_secs(5)).await;
            let query = ListQuery {
                max_record_count: 1000,
                ..UNFILTERED_QUERY
            };
            let (listed_ids, uncovered_ranges) = list_all_pages(&readers[0], query).await;
            let mut omitted_records = records.clone();
            omitted_records.retain(|record| {
                !listed_ids.contains(&record.id())
                    && !(uncovered_ranges.iter()).any(|range| range.contains(record.address()))
            });
            assert_eq!(omitted_records.len(), 0);
        };
        join(join_all(reads), listing).await;

        let is_handed_off = |peer: &SimulatedPeer| {
            let slice = peer.peer().get_status().slice;
            records
                .iter()
                .all(|record| slice.contains(record.address()) || !peer.has_record(record.id()))
        };
        simulation
            .wait_until(
                "the replicas are handed off",
                Duration::from_secs(300),
                || group[1..].iter().all(is_handed_off),
            )
            .await;
        sleep(Duration::from_secs(3)).await;
        for record in &unsaved_records {
            let result = readers[0].peer().read_record(record.id()).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
    });
}

#[test]
fn announcements_end_soon_after_their_cancellations_are_lost() {
    run_simulation(2, async |simulation| {
        let peers = isolate_small_groups(&simulation, 1).await;
        let (readers, group) = peers.split_at(45);
        let network = simulation.network();
        let mut records = simulation.create_records(620, 2000);
        let unsaved_records = records.split_off(600);
        group[0].save_records(&records).await;
        heal_and_restart_on_slow_uplinks(&simulation, group).await;
        let count_unavailable_reads = async || {
            let reader = readers[0].peer();
            let reads = unsaved_records
                .iter()
                .map(|record| reader.read_record(record.id()));
            let results = join_all(reads).await.into_iter();
            results
                .filter(|result| *result != Err(ReadError::NotFound))
                .count()
        };
        sleep(Duration::from_secs(5)).await;
        group.iter().for_each(SimulatedPeer::kill);

        // An offline sender may still have the only copies.
        for _ in 0..2 {
            sleep(Duration::from_secs(30)).await;
            assert!(count_unavailable_reads().await > unsaved_records.len() / 2);
        }
        // The restarted senders have no replica left for which they would find the recipients.
        readers[0].save_records(&records).await;
        for peer in group {
            network.set_link_profile(peer.machine(), LinkProfile::HOME);
        }
        network.partition_machines(45..50, Direction::Both);
        let ids = Vec::from_iter(records.iter().map(|record| record.id().prefix()));
        for peer in &group[1..] {
            peer.start().await.store().delete_records(&ids).unwrap();
            peer.shut_down().await;
        }
        network.heal_partitions();
        join_all(group.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_secs(15)).await;
        count_unavailable_reads().await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(count_unavailable_reads().await, 0);
    });
}

#[test]
fn slices_in_a_suspected_partition_grow_only_after_minutes() {
    run_simulation(5, async |simulation| {
        let peers = create_network(&simulation, 24).await;
        let sum_slice_lengths = || -> u64 {
            let statuses = peers[10..].iter().map(|peer| peer.peer().get_status());
            statuses.map(|status| status.slice.length()).sum()
        };
        let initial_length = sum_slice_lengths();
        peers[..10].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(280)).await;
        assert_eq!(sum_slice_lengths(), initial_length);
        sleep(Duration::from_secs(380)).await;
        assert!(sum_slice_lengths() > initial_length);
    });
}

#[test]
fn new_peers_find_a_group_that_was_offline_when_they_joined() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 13).await;
        // With fewer than 8 founders, a ticket would also list offline peers.
        let (founders, stale_group) = peers.split_at(8);
        stale_group.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(600)).await;
        let mut new_peers = Vec::new();
        for _ in 0..4 {
            new_peers.push(simulation.add_peer(simulation.allocate_machine()).await);
        }
        sleep(Duration::from_secs(5)).await;
        founders.iter().for_each(SimulatedPeer::kill);

        join_all(stale_group.iter().map(SimulatedPeer::start)).await;
        let is_merged = |peer: &SimulatedPeer| peer.peer().get_status().neighbor_count == 8;
        simulation
            .wait_until(
                "both groups form one ring",
                Duration::from_secs(120),
                || new_peers.iter().chain(stale_group).all(is_merged),
            )
            .await;
    });
}

#[test]
fn future_own_record_prevents_no_withdrawal_after_a_merge() {
    for has_future_record in [false, true] {
        run_simulation(4, async |simulation| {
            let author = &isolate_small_groups(&simulation, 1).await[49];
            if has_future_record {
                let time = (simulation.get_true_time()).saturating_add(Duration::from_hours(24));
                let records = [VerifiedRecord::sign(&simulation.create_key(), time, b"").unwrap()];
                (author.peer().store().append_records(&records, Origin::Own)).unwrap();
            }
            simulation.network().heal_partitions();
            sleep(Duration::from_mins(5)).await;
            assert!(
                author.peer().get_status().slice.length() < RING_LENGTH / 4,
                "the slice exceeds a quarter of the ring, and has_future_record is {has_future_record}"
            );
        });
    }
}
