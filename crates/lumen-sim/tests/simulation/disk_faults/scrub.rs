//! The rate of the background scrub over old records, and its progress across restarts.

use std::time::Duration;

use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use lumen_store::{Origin, StateFiles};
use tokio::time::sleep;

const START_DELAY_SECONDS: u64 = 120;

/// A restarted peer with `record_count` records of 60 kB in log files of `log_file_bytes`.
async fn start_with_old_records(
    simulation: &Simulation,
    record_count: usize,
    log_file_bytes: u64,
) -> SimulatedPeer {
    let peer = simulation.create_peer(simulation.allocate_machine());
    peer.configure(|config| config.store.log_file_bytes = log_file_bytes);
    let store = peer.start().await.store().clone();
    for _ in 0..record_count / 100 {
        (store.append_records(&simulation.create_records(100, 60_000), Origin::Replica)).unwrap();
    }
    peer.shut_down().await;
    peer.start().await;
    peer
}

async fn count_damage_after(peer: &SimulatedPeer, seconds: u64) -> u64 {
    sleep(Duration::from_secs(seconds)).await;
    peer.peer().store().get_statistics().damaged_record_count
}

#[test]
fn scrub_reads_a_medium_log_in_seven_minutes_and_no_faster() {
    run_simulation(1, async |simulation| {
        let peer = start_with_old_records(&simulation, 1500, 20 << 20).await;
        // This byte is 85 MB into the 90 MB.
        peer.disk().flip_bits("records-0000004.log", 1_000_000, 1);
        assert_eq!(
            count_damage_after(&peer, START_DELAY_SECONDS + 360).await,
            0
        );
        assert_eq!(count_damage_after(&peer, 60).await, 1);
    });
}

#[test]
fn scrub_of_a_large_log_reads_1_mb_per_second_until_it_finds_damage() {
    run_simulation(1, async |simulation| {
        let peer = start_with_old_records(&simulation, 9000, 20 << 20).await;
        // These bytes are 51 MB and 525 MB into the 540 MB. The cycle alone reaches the second too late.
        peer.disk().flip_bits("records-0000002.log", 9_000_000, 1);
        peer.disk().flip_bits("records-0000025.log", 1_000_000, 1);
        for (seconds, expected_count) in [(START_DELAY_SECONDS + 46, 0), (8, 1), (425, 2)] {
            assert_eq!(count_damage_after(&peer, seconds).await, expected_count);
        }
    });
}

#[test]
fn scrub_continues_within_a_log_file_after_each_short_run() {
    run_simulation(1, async |simulation| {
        let peer = start_with_old_records(&simulation, 500, 64 << 20).await;
        peer.disk().flip_bits("records-0000000.log", 29_000_000, 1);
        for _ in 0..4 {
            if count_damage_after(&peer, START_DELAY_SECONDS + 80).await == 1 {
                return;
            }
            peer.kill();
            peer.start().await;
        }
        panic!("4 runs have not reached the end of the log file");
    });
}

#[test]
fn stored_position_of_either_version_causes_no_false_damage() {
    run_simulation(1, async |simulation| {
        let peer = start_with_old_records(&simulation, 100, 64 << 20).await;
        for (version, offset) in [(1, None), (2, Some(1000u64)), (2, Some(1 << 40))] {
            peer.kill();
            let files = StateFiles::new(peer.disk().mount());
            match offset {
                None => files.write_value("scrub", version, &0u32).unwrap(),
                Some(offset) => files
                    .write_value("scrub", version, &(0u32, offset))
                    .unwrap(),
            }
            peer.start().await;
            let initial_bytes = peer.disk().get_read_bytes();
            assert_eq!(
                count_damage_after(&peer, START_DELAY_SECONDS + 200).await,
                0
            );
            assert!(peer.disk().get_read_bytes() - initial_bytes > 6_000_000);
        }
    });
}
