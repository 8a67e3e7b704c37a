//! Ranges that have had several recoveries.

use lumen_sim::{SimulatedPeer, run_simulation};
use tokio::time::sleep;

use crate::{SETTLING_DURATION, assert_exact_reads, start_ring};

#[test]
fn sole_machine_recovers_after_each_of_many_restarts() {
    run_simulation(1, async |simulation| {
        let records = start_ring(&simulation, 4).await;
        // The second peer on that machine keeps the survivor in a ring.
        let survivor = &simulation.get_peers()[1];
        let neighbor = simulation.add_peer(survivor.machine()).await;
        sleep(SETTLING_DURATION).await;
        let peers = simulation.get_peers();
        peers.iter().for_each(SimulatedPeer::kill);
        for _ in 0..110 {
            survivor.start().await;
            neighbor.start().await;
            sleep(SETTLING_DURATION).await;
            survivor.force_recovery().await;
            survivor.kill();
            neighbor.kill();
        }
        for peer in &peers {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        survivor.force_recovery().await;
        assert_exact_reads(&simulation, survivor, &records).await;
    });
}

/// All holders of an address are lost twice, so the second recovery finds no history there.
#[test]
#[should_panic(expected = "a returned holder has ended a quorum")]
fn known_issue_holder_of_an_earlier_recovery_ends_the_quorum_of_one_without_a_history() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let address = start_ring(&simulation, 64).await[0].address();
        let mut lost_peers = Vec::new();
        for _ in 0..2 {
            lost_peers = simulation.get_online_peers();
            lost_peers.retain(|it| it.peer().get_status().slice.contains(address));
            lost_peers.iter().for_each(SimulatedPeer::kill);
            sleep(SETTLING_DURATION).await;
            simulation.get_online_peers()[0].force_recovery().await;
            sleep(SETTLING_DURATION).await;
        }
        let reader = simulation.get_online_peers().remove(0);
        assert_eq!(reader.peer().find_missing_quorums().await, []);

        lost_peers[0].start().await;
        sleep(2 * SETTLING_DURATION).await;
        let missing_quorums = reader.peer().find_missing_quorums().await;
        assert!(
            missing_quorums.is_empty(),
            "a returned holder has ended a quorum"
        );
    });
}
