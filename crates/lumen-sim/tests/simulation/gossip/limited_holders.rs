//! Misses while the rounds with many holders do not finish.

use std::time::Duration;

use lumen_peer::reads::ReadError;
use lumen_sim::{Direction, LinkProfile, SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

use super::slow_links::{Bottleneck, add_slow_peer};
use crate::catch_up::append_records;

fn check_misses_during_a_backlog(limited_count: usize, record_count: usize, payload_bytes: usize) {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(10 - limited_count).await;
        let mut limited_peers = Vec::new();
        for _ in 0..limited_count {
            limited_peers.push(add_slow_peer(&simulation, Bottleneck::DownloadLimit, 10_000).await);
        }
        let mut records = simulation.create_records(record_count + 1, payload_bytes);
        let absent_id = records.pop().unwrap().id();
        append_records(&peers, &records);
        for minute in 1..=14 {
            sleep(Duration::from_mins(1)).await;
            let result = peers[0].peer().read_record(absent_id).await;
            assert_eq!(result, Err(ReadError::NotFound), "minute {minute}");
        }
        for peer in &limited_peers {
            let missing_count = peer.count_missing_records(&records);
            println!("a limited holder lacks {missing_count} of {record_count} records");
            assert!((1..record_count).contains(&missing_count));
        }
    });
}

#[test]
fn seven_holders_with_a_backlog_of_large_records_block_no_miss() {
    check_misses_during_a_backlog(7, 1200, 10_000);
}

#[test]
fn four_holders_with_a_backlog_of_small_records_block_no_miss() {
    check_misses_during_a_backlog(4, 20_000, 500);
}

/// Returns 7 peers with 15 MB of records, and 3 that lack them and download 20 kB/s.
async fn merge_with_a_slow_group(simulation: &Simulation) -> Vec<SimulatedPeer> {
    let (peers, network) = (simulation.add_peers(10).await, simulation.network());
    sleep(Duration::from_secs(60)).await;
    let slow_machines = peers[7..].iter().map(|peer| peer.machine());
    network.partition_machines(slow_machines.clone(), Direction::Both);
    sleep(Duration::from_secs(60)).await;
    append_records(&peers[..7], &simulation.create_records(1500, 10_000));
    for machine in slow_machines {
        let link = LinkProfile {
            download_bytes_per_second: Some(20_000),
            ..LinkProfile::default()
        };
        network.set_link_profile(machine, link);
    }
    network.heal_partitions();
    peers
}

#[test]
fn slow_group_from_a_partition_blocks_no_miss() {
    run_simulation(1, async |simulation| {
        let peers = merge_with_a_slow_group(&simulation).await;
        for _ in 0..4 {
            sleep(Duration::from_mins(3)).await;
            assert_eq!(
                peers[0].peer().read_record(crate::reads::UNKNOWN_ID).await,
                Err(ReadError::NotFound),
                "the upload to the slow group blocks misses"
            );
        }
    });
}

#[test]
fn slow_group_from_a_partition_delays_no_withdrawal() {
    run_simulation(1, async |simulation| {
        let peers = merge_with_a_slow_group(&simulation).await;
        sleep(Duration::from_mins(3)).await;
        let progress = peers[6].peer().leave_network(Duration::from_mins(1)).await;
        assert!(
            !progress.is_slice_retained,
            "the departure awaits the upload to the slow group"
        );
    });
}
