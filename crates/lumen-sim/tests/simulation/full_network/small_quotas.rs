//! One peer whose quota or disk is too small for the whole ring, among peers with room.

use std::time::Duration;

use lumen_core::{ChunkState, VerifiedRecord};
use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

use crate::catch_up::append_records;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_mins(10);

async fn add_limited_peer(simulation: &Simulation, quota_bytes: u64) -> SimulatedPeer {
    let peers = simulation.add_configured_peers(1, |config| config.store.quota_bytes = quota_bytes);
    peers.await.remove(0)
}

fn has_room_problem(peer: &SimulatedPeer) -> bool {
    let problems = peer.peer().get_status().problems;
    (problems.iter()).any(|problem| problem.code == "slice_too_large")
}

async fn wait_for_convergence(
    simulation: &Simulation,
    peer: &SimulatedPeer,
    records: &[VerifiedRecord],
) {
    let has_converged = || {
        peer.peer().get_status().state == ChunkState::Complete
            && !has_room_problem(peer)
            && peer.count_missing_records(records) == 0
    };
    let duration = simulation
        .wait_until(
            "the peer holds its slice",
            CONVERGENCE_TIMEOUT,
            has_converged,
        )
        .await;
    println!("peer-{} converged after {duration:?}", peer.index());
}

#[test]
fn slice_shrinks_to_the_quota_after_a_burst_or_a_pause() {
    for is_paused in [false, true] {
        run_simulation(1, async |simulation| {
            let sources = simulation.add_peers(4).await;
            let peer = add_limited_peer(&simulation, 300_000).await;
            peer.peer().set_paused(is_paused);
            let records = simulation.create_records(15_000, 3000);
            append_records(&sources, &records);
            sleep(Duration::from_secs(40)).await;
            peer.peer().set_paused(false);
            wait_for_convergence(&simulation, &peer, &records).await;
        });
    }
}

#[test]
fn slice_fits_the_quota_beside_small_own_records() {
    run_simulation(1, async |simulation| {
        let sources = simulation.add_peers(4).await;
        let peer = add_limited_peer(&simulation, 3_000_000).await;
        (peer.save_records(&simulation.create_records(2500, 4))).await;
        let records = simulation.create_records(600, 15_000);
        append_records(&sources, &records);
        wait_for_convergence(&simulation, &peer, &records).await;
        assert_slice_does_not_grow(&peer, peer.peer().get_status().slice.length()).await;
    });
}

#[test]
fn slice_fits_the_quota_with_escaped_payloads() {
    run_simulation(1, async |simulation| {
        let sources = simulation.add_peers(4).await;
        let peer = add_limited_peer(&simulation, 4_000_000).await;
        let time = simulation.get_true_time();
        let sign_record = |_| VerifiedRecord::sign(&simulation.create_key(), time, &[0xf5; 6000]);
        let records = Vec::from_iter((0..640).map(sign_record).map(Result::unwrap));
        append_records(&sources, &records);
        wait_for_convergence(&simulation, &peer, &records).await;
        assert_slice_does_not_grow(&peer, peer.peer().get_status().slice.length()).await;
    });
}

/// A slice has about 8 records, so the neighbors' density is too low for many of them.
#[test]
fn joiners_with_a_download_limit_reach_stable_slices_of_few_large_records() {
    run_simulation(1, async |simulation| {
        let sources = simulation.add_peers(4).await;
        let records = simulation.create_records(200, 65_536);
        append_records(&sources, &records);
        let mut peers = Vec::new();
        for _ in 0..12 {
            let peer = simulation.create_peer(simulation.allocate_machine());
            peer.configure(|config| {
                config.store.quota_bytes = 1_000_000;
                config.limits.download_bytes_per_second = Some(100_000);
            });
            peer.start().await;
            peers.push(peer);
        }
        let check_peer = async |peer| {
            wait_for_convergence(&simulation, peer, &records).await;
            sleep(CONVERGENCE_TIMEOUT).await;
            assert_slice_does_not_grow(peer, peer.peer().get_status().slice.length()).await;
            assert_eq!(peer.count_missing_records(&records), 0);
        };
        futures::future::join_all(peers.iter().map(check_peer)).await;
    });
}

#[test]
fn problem_is_listed_until_the_slice_can_shrink() {
    run_simulation(1, async |simulation| {
        let sources = simulation.add_peers(3).await;
        let peer = add_limited_peer(&simulation, 1_000_000).await;
        let records = simulation.create_records(1000, 2000);
        append_records(&sources, &records);
        sleep(Duration::from_mins(2)).await;
        for _ in 0..600 {
            assert!(has_room_problem(&peer));
            sleep(Duration::from_secs(1)).await;
        }
        simulation.add_peer(simulation.allocate_machine()).await;
        wait_for_convergence(&simulation, &peer, &records).await;
    });
}

#[test]
fn restart_keeps_a_slice_that_fits_the_disk() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(5).await;
        let peer = &peers[4];
        peer.disk().set_capacity(Some(3_000_000));
        let records = simulation.create_records(2000, 2000);
        append_records(&peers[..4], &records);
        wait_for_convergence(&simulation, peer, &records).await;
        sleep(Duration::from_mins(5)).await;
        let length = peer.peer().get_status().slice.length();
        peer.shut_down().await;
        peer.start().await;
        assert_slice_does_not_grow(peer, length).await;
    });
}

async fn assert_slice_does_not_grow(peer: &SimulatedPeer, max_length: u64) {
    for _ in 0..300 {
        let length = peer.peer().get_status().slice.length();
        assert!(length <= max_length, "length {length} exceeds {max_length}");
        sleep(Duration::from_secs(1)).await;
    }
}
