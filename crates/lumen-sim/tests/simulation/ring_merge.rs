//! Slices and chunk states through a partition and the merge of its rings.

mod departures;

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{ChunkState, RING_LENGTH, VerifiedRecord};
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::checker::RECOVERY_DEADLINE;
use lumen_sim::scenario::Schedule;
use lumen_sim::scenario::Step::*;
use lumen_sim::{Direction, LinkProfile, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use lumen_store::Origin;
use tokio::time::sleep;

/// A range with fewer than 4 holders grows after 10 minutes without a quorum.
const GROWTH_TIME: Duration = Duration::from_mins(15);

/// Writes `records`, and asserts that each is on 3 other machines.
async fn replicate_records(author: &SimulatedPeer, records: &[VerifiedRecord]) {
    let encoded = records.iter().map(|it| it.bytes().clone()).collect();
    let results = author.call_peer(async |peer| peer.write_records(encoded, WRITE_TIMEOUT).await);
    for result in results.await.unwrap().unwrap() {
        assert!(result.replicas.len() >= 3, "{result:?}");
    }
}

async fn assert_saved(author: &SimulatedPeer, records: &[VerifiedRecord]) {
    for record in records {
        let result = author.peer().get_write_result(record.id()).await;
        assert_eq!(result.unwrap().unwrap().status, PeerWriteStatus::Saved);
    }
}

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
        replicate_records(&left[0], &records[..20]).await;
        replicate_records(&right[0], &records[20..]).await;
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
        let elapsed = simulation
            .wait_until(
                "every peer is complete",
                Duration::from_secs(45),
                are_all_merged,
            )
            .await;
        sleep(RECOVERY_DEADLINE.saturating_sub(elapsed)).await;
        assert_saved(&left[0], &records[..20]).await;
        assert_saved(&right[0], &records[20..]).await;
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
fn merge_completes_every_chunk_in_few_rounds() {
    run_simulation(3, async |simulation| {
        let peers = create_network(&simulation, 24).await;
        simulation
            .network()
            .partition_machines(0..12, Direction::Both);
        sleep(Duration::from_secs(120)).await;
        let records = simulation.create_records(200, 100);
        replicate_records(&peers[0], &records[..100]).await;
        replicate_records(&peers[23], &records[100..]).await;
        let iter_statuses = || peers.iter().map(|peer| peer.peer().get_status());
        let count_rounds = || {
            iter_statuses()
                .map(|status| status.sync.round_count)
                .sum::<u64>()
        };
        let initial_round_count = count_rounds();

        simulation.network().heal_partitions();
        let has_converged = || {
            iter_statuses().all(|status| status.state == ChunkState::Complete)
                && peers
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
        // The votes of one catch-up take about 10, and gossip 4.
        assert!(
            rounds_per_peer <= 16,
            "rounds_per_peer is {rounds_per_peer}"
        );
    });
}

#[test]
fn side_without_a_quorum_runs_only_gossip() {
    run_simulation(3, async |simulation| {
        let peers = create_network(&simulation, 12).await;
        (simulation.network()).partition_machines(0..4, Direction::Both);
        sleep(Duration::from_secs(120)).await;
        let count_rounds = || -> u64 {
            let statuses = peers[..4].iter().map(|peer| peer.peer().get_status());
            statuses.map(|status| status.sync.round_count).sum()
        };
        let initial_round_count = count_rounds();
        sleep(Duration::from_mins(5)).await;
        // Both sides count a round.
        let rounds_per_peer = (count_rounds() - initial_round_count) / 2 / 4;
        assert!(
            rounds_per_peer <= 10,
            "rounds_per_peer is {rounds_per_peer}"
        );
    });
}

/// The checker judges each heal by the deadline of A3, although another partition follows it.
#[test]
fn every_heal_restores_answers_and_saves_pending_writes() {
    let steps = [0..3, 0..8, 5..14].into_iter().flat_map(|side| {
        let partition = [
            Partition(side.clone()),
            Sleep(40),
            Submit(side.start),
            Submit(15),
        ];
        partition
            .into_iter()
            .chain([Heal, Sleep(61), Probe(0..16), ExpectQuorum(0..16)])
    });
    Schedule::new(16, steps).assert_passes();
}

/// Starts 50 peers and partitions the last `group_count` groups of 5 from all others, until
/// their slices have grown.
async fn isolate_small_groups(simulation: &Simulation, group_count: usize) -> Vec<SimulatedPeer> {
    simulation.set_replication(5);
    let peers = create_network(simulation, 50).await;
    for first in (0..group_count).map(|index| 45 - 5 * index) {
        simulation
            .network()
            .partition_machines(first..first + 5, Direction::Both);
    }
    sleep(GROWTH_TIME).await;
    peers
}

#[test]
fn small_group_keeps_4_copies_while_it_withdraws() {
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
        replicate_records(&peers[49], &records).await;

        simulation.network().heal_partitions();
        let has_withdrawn = || {
            let slices = Vec::from_iter(peers.iter().map(|peer| peer.peer().get_status().slice));
            for record in &records {
                let copies = peers.iter().filter(|peer| peer.has_record(record.id()));
                assert!(copies.count() >= 4);
            }
            slices[45..]
                .iter()
                .all(|slice| slice.length() < RING_LENGTH / 2)
                && peers
                    .iter()
                    .all(|peer| peer.count_missing_records(&records) == 0)
        };
        let elapsed = simulation
            .wait_until(
                "the small group has withdrawn",
                Duration::from_secs(120),
                has_withdrawn,
            )
            .await;
        sleep(RECOVERY_DEADLINE.saturating_sub(elapsed)).await;
        assert_saved(&peers[49], &records).await;
    });
}

#[test]
fn records_pending_handoff_after_a_restart_are_never_reported_absent() {
    let probe_steps = [
        Sleep(3),
        Probe(0..3),
        Sleep(5),
        Probe(3..6),
        Sleep(20),
        Probe(6..9),
    ];
    let stop_steps = [
        Sleep(5),
        Kill(45..50),
        Sleep(30),
        Probe(0..3),
        Sleep(30),
        Probe(0..3),
    ];
    for later_steps in [probe_steps, stop_steps] {
        #[rustfmt::skip]
        let steps = [
            Sleep(60), Partition(45..50), Sleep(120), Write(45, 600, 2000), Sleep(620), Kill(45..50), Heal,
            LimitUpload(45..50, 30_000), Start(45..50),
        ];
        Schedule {
            seed: 2,
            replication: 5,
            ..Schedule::new(50, steps.into_iter().chain(later_steps))
        }
        .assert_passes();
    }
}

#[test]
fn slices_do_not_grow_in_ranges_that_lack_a_quorum_and_have_4_holders() {
    run_simulation(5, async |simulation| {
        let peers = create_network(&simulation, 24).await;
        let sum_slice_lengths = || -> u64 {
            let statuses = peers[10..].iter().map(|peer| peer.peer().get_status());
            statuses.map(|status| status.slice.length()).sum()
        };
        // Each address keeps too few restarted voters, and its holders.
        peers.iter().for_each(SimulatedPeer::kill);
        join_all(peers[10..].iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_secs(1)).await;
        let initial_length = sum_slice_lengths();
        sleep(Duration::from_secs(280)).await;
        assert_eq!(sum_slice_lengths(), initial_length);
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

/// The round trips of an author, 3 holders and a reader rise by 1.2 s. All but the reader shut down.
#[test]
fn saturated_shutdowns_without_a_partition_keep_the_quorum() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = create_network(&simulation, 11).await;
        sleep(Duration::from_mins(10)).await;
        let records = simulation.create_records(1, 100);
        let (mut writers, others): (Vec<_>, Vec<_>) = (peers.into_iter())
            .partition(|it| it.peer().get_status().slice.contains(records[0].address()));
        let reader = writers.pop().unwrap();
        writers.truncate(3);
        writers.push(others[0].clone());
        writers[3].save_records(&records).await;
        let profile = LinkProfile {
            latency: Duration::from_millis(600),
            ..Default::default()
        };
        for peer in writers.iter().chain([&reader]) {
            (simulation.network()).set_link_profile(peer.machine(), profile);
        }
        let absent_records = simulation.create_records(20, 10);
        let read_absent_records = async |peer: &SimulatedPeer| {
            let peer = peer.peer();
            join_all(absent_records.iter().map(|it| peer.read_record(it.id()))).await
        };
        let reads = writers.iter().chain([&reader]).map(read_absent_records);
        let _ = tokio::time::timeout(Duration::from_secs(4), join_all(reads)).await;
        join_all(writers.iter().map(SimulatedPeer::shut_down)).await;
        sleep(Duration::from_mins(11)).await;
        assert!(reader.peer().read_record(records[0].id()).await.is_ok());
        assert_eq!(
            read_absent_records(&reader).await,
            vec![Err(lumen_peer::reads::ReadError::NotFound); 20]
        );
    });
}
