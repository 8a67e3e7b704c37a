//! Chunk states after two rings merge.

use std::time::Duration;

use lumen_core::ChunkState;
use lumen_sim::{Direction, LinkProfile, SimulatedPeer, run_simulation};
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
