//! Peers that give up a range at the same time.

use std::time::Duration;

use futures::future::join_all;
use lumen_peer::slice::LeaveProgress;
use lumen_sim::run_simulation;

#[test]
fn all_holders_of_an_address_leave_at_once_and_their_successors_become_complete() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let mut holders = simulation.add_peers(30).await;
        let records = simulation.create_records(300, 100);
        holders[0].save_records(&records).await;
        holders.retain(|peer| {
            peer.peer()
                .get_status()
                .slice
                .contains(records[0].address())
        });
        join_all(holders.iter().map(async |peer| {
            let progress = peer
                .call_peer(async |peer| peer.leave_network(Duration::from_secs(300)).await)
                .await;
            assert_eq!(progress, Some(LeaveProgress::default()));
            peer.shut_down().await;
        }))
        .await;
        simulation.wait_until_complete().await;
        for peer in simulation.get_online_peers() {
            assert_eq!(peer.count_missing_records(&records), 0);
        }
    });
}
