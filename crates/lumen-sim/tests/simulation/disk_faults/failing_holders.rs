//! Holders whose fsyncs fail.

use std::time::Duration;

use lumen_core::ChunkState;
use lumen_peer::repair::LeaveProgress;
use lumen_sim::run_simulation;
use lumen_store::Origin;
use tokio::time::sleep;

use crate::placement::replicate_records;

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
            replicate_records(&author, &records[..1]).await;
            if has_failing_disks {
                // Most voters are among the failing holders.
                author.force_recovery().await;
            }
            assert_eq!(
                author.peer().leave_network(Duration::from_mins(10)).await,
                LeaveProgress::default(),
                "no healthy peer takes over the slice, and has_failing_disks is {has_failing_disks}"
            );
        });
    }
}

#[test]
fn intermittent_disk_failures_do_not_make_healthy_slices_oscillate() {
    for is_intermittent in [false, true] {
        run_simulation(5, async |simulation| {
            simulation.set_replication(5);
            let mut peers = simulation.add_peers(20).await;
            peers.sort_by_key(|peer| peer.peer_id().position());
            sleep(Duration::from_secs(60)).await;
            let (healthy_peers, failing_peers) = peers.split_at(8);
            let mut length_histories = vec![Vec::new(); healthy_peers.len()];
            for second in 0..160 {
                let has_recovered = is_intermittent && second % 40 >= 20;
                let failure_count = if has_recovered { 0 } else { u64::MAX };
                (failing_peers.iter()).for_each(|peer| peer.disk().fail_syncs(0, failure_count));
                let records = simulation.create_records(5, 100);
                let batch = Vec::from_iter(records.iter().map(|record| record.bytes().clone()));
                let (author, interval) = (peers[0].peer(), Duration::from_secs(1));
                let (results, ()) =
                    tokio::join!(biased; author.write_records(batch, interval), sleep(interval));
                results.unwrap();
                for (peer, lengths) in healthy_peers.iter().zip(&mut length_histories) {
                    lengths.push(peer.peer().get_status().slice.length());
                    lengths.dedup();
                }
            }
            // Keeps the slices that shrink and then grow at least twice.
            length_histories.retain(|lengths| {
                let minima = lengths.windows(3).filter(|it| it[1] < it[0].min(it[2]));
                minima.count() >= 2
            });
            assert!(
                length_histories.is_empty(),
                "healthy slices oscillate, and is_intermittent is {is_intermittent}: {length_histories:?}"
            );
        });
    }
}

/// The failing holders lack no record, so their own catch-up succeeds.
#[test]
fn checks_with_three_failing_holders_count() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(8).await;
        let records = simulation.create_records(20, 100);
        peers[7].save_records(&records[1..]).await;
        sleep(Duration::from_secs(60)).await;
        for peer in &peers[..3] {
            peer.disk().fail_syncs(0, u64::MAX);
            let store = peer.peer().store().clone();
            assert!(store.append_records(&records[..1], Origin::Own).is_err());
        }
        sleep(Duration::from_secs(30)).await;
        let restarted_peer = peers[3].start().await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(restarted_peer.get_status().state, ChunkState::Complete);
        let progress = peers[7].peer().leave_network(Duration::from_mins(2)).await;
        assert_eq!(progress, LeaveProgress::default());
        // Only 3 other machines with working disks remain.
        let progress = peers[6].peer().leave_network(Duration::from_mins(2)).await;
        assert_ne!(progress, LeaveProgress::default());
    });
}
