//! Proofs of absence while rounds with a write quorum of holders do not finish.

use std::time::Duration;

use lumen_peer::reads::ReadError;
use lumen_sim::run_simulation;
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
