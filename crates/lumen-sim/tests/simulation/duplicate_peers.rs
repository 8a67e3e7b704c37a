//! Two running copies of one data directory.

use std::time::Duration;

use lumen_sim::{SimulatedPeer, run_simulation};
use tokio::time::sleep;

fn reports_duplicate(peer: &SimulatedPeer) -> bool {
    let problems = peer.peer().get_status().problems;
    problems
        .iter()
        .any(|problem| problem.code == "duplicate_peer")
}

#[test]
fn both_copies_of_a_directory_report_a_problem_until_one_stops() {
    for (seed, peer_count) in [(1, 2), (2, 6), (3, 6), (4, 20)] {
        run_simulation(seed, async |simulation| {
            let original = &simulation.add_peers(peer_count).await[1];
            sleep(Duration::from_secs(60)).await;
            let copy = simulation.create_peer(simulation.allocate_machine());
            copy.restore_disk(original.disk().clone_image());
            copy.start().await;
            sleep(Duration::from_secs(60)).await;
            for _ in 0..30 {
                assert!(
                    reports_duplicate(original) && reports_duplicate(&copy),
                    "seed {seed}"
                );
                sleep(Duration::from_secs(10)).await;
            }
            copy.kill();
            sleep(Duration::from_secs(120)).await;
            assert!(!reports_duplicate(original), "seed {seed}");
        });
    }
}

#[test]
fn restarts_with_the_same_clock_reading_are_no_duplicate() {
    run_simulation(1, async |simulation| {
        let peer = &simulation.add_peers(6).await[5];
        let clock = simulation.get_clock(peer.machine());
        for restart_count in 1..=5 {
            peer.kill();
            clock.set_offset_us(-restart_count * 60_000_000);
            peer.start().await;
            for _ in 0..6 {
                sleep(Duration::from_secs(10)).await;
                assert!(!reports_duplicate(peer));
            }
        }
    });
}
