//! Writes around failed holders, coordinators and delegates.

mod download_limits;

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::VerifiedRecord;
use lumen_sim::{LinkProfile, SimulatedPeer, Simulation, run_simulation};
use tokio::time::{Instant, sleep};

use crate::writes::{HEAL_TIMEOUT, wait_until_outbox_is_empty, write_replicated_records};

/// Kills all but 4 of `peers`, and asserts that `records` are on those within `timeout`, and are saved
/// once the others return.
async fn check_write_among_killed_holders(
    simulation: &Simulation,
    peers: &[SimulatedPeer],
    records: &[VerifiedRecord],
    timeout: Duration,
) {
    peers[4..].iter().for_each(SimulatedPeer::kill);
    write_replicated_records(simulation, &peers[0], records, timeout).await;
    for peer in &peers[4..] {
        peer.start().await;
    }
    wait_until_outbox_is_empty(simulation, &peers[0], HEAL_TIMEOUT).await;
}

#[test]
fn coordinator_replaces_failing_holders_by_others_on_their_machines() {
    run_simulation(5, async |simulation| {
        let author = simulation.add_peer(0).await;
        for index in 0..30 {
            simulation.add_peer(1 + index % 3).await;
            sleep(Duration::from_millis(200)).await;
        }
        sleep(Duration::from_secs(60)).await;
        simulation.wait_until_complete().await;
        let peers = simulation.get_peers();
        for peer in &peers[4..] {
            peer.disk().fail_syncs(0, u64::MAX);
        }
        let records = simulation.create_records(40, 10);
        // An author sends up to 3 records without a coordinator.
        for batch in records.chunks(4) {
            author.save_records(batch).await;
        }
    });
}

#[test]
fn killed_coordinators_do_not_exhaust_an_attempt() {
    for seed in 0..8 {
        run_simulation(seed, async |simulation| {
            let peers = simulation
                .add_configured_peers(12, |config| config.is_push_enabled = false)
                .await;
            sleep(Duration::from_secs(20)).await;
            let (records, timeout) = (simulation.create_records(1, 4000), Duration::from_secs(10));
            check_write_among_killed_holders(&simulation, &peers, &records, timeout).await;
        });
    }
}

#[test]
fn large_write_reaches_the_holders_behind_killed_delegates() {
    for seed in 0..24 {
        run_simulation(seed, async |simulation| {
            let peers = simulation.add_peers(12).await;
            sleep(Duration::from_secs(200)).await;
            let (records, timeout) = (simulation.create_records(8, 4000), Duration::from_secs(20));
            check_write_among_killed_holders(&simulation, &peers, &records, timeout).await;
        });
    }
}

#[test]
fn writes_are_hedged_around_killed_holders() {
    check_hedging_around_killed_holders(100);
}

#[test]
fn coordinated_writes_are_hedged_around_killed_holders() {
    check_hedging_around_killed_holders(4000);
}

fn check_hedging_around_killed_holders(payload_bytes: usize) {
    run_simulation(6, async |simulation| {
        let peers = simulation.add_peers(8).await;
        peers[5..].iter().for_each(SimulatedPeer::kill);
        for record in simulation.create_records(10, payload_bytes) {
            let started_at = Instant::now();
            peers[0].save_records(&[record]).await;
            assert!(
                started_at.elapsed() < Duration::from_secs(3),
                "{:?}",
                started_at.elapsed()
            );
        }
    });
}

#[test]
fn failed_holder_at_most_doubles_the_p99_of_a_busy_author() {
    run_simulation(5, async |simulation| {
        (simulation.network()).set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(8).await;
        let measure_write = async |index: u64| {
            sleep(Duration::from_millis(20 * index)).await;
            let (records, started_at) = (simulation.create_records(1, 300), Instant::now());
            peers[0].save_records(&records).await;
            started_at.elapsed()
        };
        let measure_p99 = async || {
            let writes = FuturesUnordered::from_iter((0..500).map(measure_write));
            let mut latencies: Vec<_> = writes.collect().await;
            *latencies.select_nth_unstable(494).1
        };
        // Admission control delays the first writes of a new load.
        measure_p99().await;
        let undisturbed = measure_p99().await;
        peers[7].kill();
        let disturbed = measure_p99().await;
        println!("p99 is {disturbed:?} against {undisturbed:?}");
        assert!(disturbed <= 2 * undisturbed);
    });
}
