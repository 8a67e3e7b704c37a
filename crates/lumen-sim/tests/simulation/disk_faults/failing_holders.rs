//! Holders whose fsyncs fail.

use std::time::Duration;

use lumen_peer::repair::LeaveProgress;
use lumen_sim::run_simulation;
use tokio::time::sleep;

#[test]
fn holders_with_failing_disks_are_replaced_for_a_departure() {
    for has_failing_disks in [false, true] {
        run_simulation(5, async |simulation| {
            simulation.set_replication(5);
            let mut others = simulation.add_peers(30).await;
            let author = others.pop().unwrap();
            sleep(Duration::from_secs(60)).await;
            let mut records = simulation.create_records(100, 100);
            records.retain(|record| author.peer().get_status().slice.contains(record.address()));
            let holders = (others.iter()).filter(|peer| {
                peer.peer()
                    .get_status()
                    .slice
                    .contains(records[0].address())
            });
            for holder in holders.skip(3).filter(|_| has_failing_disks) {
                holder.disk().fail_syncs(0, u64::MAX);
            }
            author.save_records(&records[..1]).await;
            assert_eq!(
                author.peer().leave_network(Duration::from_mins(10)).await,
                LeaveProgress::default(),
                "no healthy peer takes over the slice, and has_failing_disks is {has_failing_disks}"
            );
        });
    }
}
