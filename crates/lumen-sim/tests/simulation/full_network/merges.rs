//! A partition after which the records of both groups exceed each quota.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::ChunkState;
use lumen_sim::{Direction, SimulatedPeer, run_simulation};
use tokio::time::sleep;

use crate::placement::replicate_records;

const QUOTA_BYTES: u64 = 3_000_000;

fn check_merge_of_full_rings(seed: u64, restarts: bool) {
    check_merge(seed, restarts, 24, 30);
}

fn check_merge(seed: u64, restarts: bool, peer_count: usize, records_per_peer: usize) {
    run_simulation(seed, async |simulation| {
        let mut peers = simulation
            .add_configured_peers(peer_count, |config| config.store.quota_bytes = QUOTA_BYTES)
            .await;
        peers.sort_by_key(|peer| peer.peer_id().position());
        sleep(Duration::from_mins(1)).await;
        let machines = peers.iter().step_by(2).map(SimulatedPeer::machine);
        simulation
            .network()
            .partition_machines(machines, Direction::Both);
        sleep(Duration::from_mins(2)).await;
        let records = simulation.create_records(peer_count * records_per_peer, 5000);
        for (peer, batch) in peers.iter().zip(records.chunks(records_per_peer)) {
            replicate_records(peer, batch).await;
        }
        sleep(Duration::from_mins(1)).await;
        if restarts {
            join_all(peers.iter().map(SimulatedPeer::shut_down)).await;
        }
        simulation.network().heal_partitions();
        if restarts {
            join_all(peers.iter().map(SimulatedPeer::start)).await;
        }
        let has_converged = |peer: &SimulatedPeer| {
            peer.peer().get_status().state == ChunkState::Complete
                && peer.peer().get_status().pending_write_count == 0
                && peer.count_missing_records(&records) == 0
        };
        for _ in 0..120 {
            sleep(Duration::from_secs(5)).await;
            for record in &records {
                let copies = peers.iter().filter(|peer| peer.has_record(record.id()));
                assert_eq!(copies.take(4).count(), 4, "the copies of {:?}", record.id());
            }
        }
        let describe_peer = |peer: &SimulatedPeer| {
            let status = peer.peer().get_status();
            let missing_count = peer.count_missing_records(&records);
            (peer.index(), status.state, status.slice, missing_count)
        };
        let unconverged_peers = peers.iter().filter(|peer| !has_converged(peer));
        let descriptions = Vec::from_iter(unconverged_peers.map(describe_peer));
        assert!(
            descriptions.is_empty(),
            "some peers lack records of their slices: {descriptions:?}"
        );
    });
}

#[test]
fn full_rings_shrink_and_converge_after_a_merge() {
    check_merge_of_full_rings(0, false);
    check_merge_of_full_rings(3, false);
}

#[test]
fn full_rings_that_restart_at_the_merge_shrink_and_converge() {
    check_merge_of_full_rings(0, true);
    check_merge_of_full_rings(3, true);
}

#[test]
fn full_rings_of_four_peers_shrink_after_a_merge() {
    check_merge(0, false, 8, 50);
}
