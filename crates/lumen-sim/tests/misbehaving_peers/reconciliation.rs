//! Rounds that never narrow down, and records that collide in the unsalted fingerprints.

use std::time::Duration;

use bytes::Bytes;
use lumen_core::{SecretKey, Timestamp, VerifiedRecord};
use lumen_net::MAX_FRAME_BYTES;
use lumen_peer::replication::frame::{Purpose, SyncFrame};
use lumen_sim::{MockPeer, run_simulation};
use lumen_store::Origin;
use tokio::time::{Instant, sleep};

use crate::allocator::assert_peak_heap_below;
use crate::support::{SPLIT_MESSAGE, create_round_input, get_address, start_round};
use crate::workload::{check_honest_peers, start_honest_peers};

#[test]
fn round_that_splits_without_end_is_closed() {
    run_simulation(1, async |simulation| {
        let records = start_honest_peers(&simulation).await;
        let input = create_round_input(
            records[2..]
                .iter()
                .map(|record| (record.id().prefix(), record.timestamp())),
        );
        let (mock, address) = (
            MockPeer::start(&simulation),
            get_address(&simulation.get_peers()[0]),
        );
        let mut stream = start_round(&mock, &address, Purpose::Full, input)
            .await
            .unwrap();
        let (started_at, mut split_count) = (Instant::now(), 0);
        while split_count < 1000 && stream.receiver.receive_frame(MAX_FRAME_BYTES).await.is_ok() {
            let frame = SyncFrame::Reconciliation(Bytes::from_static(SPLIT_MESSAGE));
            stream.sender.send_message(&frame).await.unwrap();
            split_count += 1;
        }
        assert!(
            (16..=48).contains(&split_count),
            "split_count is {split_count}"
        );
        assert!(started_at.elapsed() < Duration::from_secs(10));
        check_honest_peers(&simulation, records).await;
    });
    assert_peak_heap_below(8);
}

#[test]
fn record_that_one_peer_offers_and_withholds_arrives_from_another() {
    run_simulation(2, async |simulation| {
        start_honest_peers(&simulation).await;
        let (peers, mock) = (simulation.get_peers(), MockPeer::start(&simulation));
        let withheld = simulation.create_records(100, 100);
        for peer in &peers[1..] {
            let (address, input) = (get_address(peer), create_round_input(std::iter::empty()));
            let mut stream = start_round(&mock, &address, Purpose::Gossip, input)
                .await
                .unwrap();
            let offer = SyncFrame::Offer(
                withheld
                    .iter()
                    .map(|record| (record.id().prefix(), 0))
                    .collect(),
            );
            tokio::spawn(async move {
                let _receiver = stream.receiver;
                while stream.sender.send_message(&offer).await.is_ok() {
                    sleep(Duration::from_secs(1)).await;
                }
            });
        }
        sleep(Duration::from_secs(5)).await;
        peers[0]
            .peer()
            .store()
            .append_records(&withheld, Origin::Replica)
            .unwrap();
        let has_converged = || {
            peers
                .iter()
                .all(|peer| peer.count_missing_records(&withheld) == 0)
        };
        let duration = simulation
            .wait_until(
                "gossip has converged",
                Duration::from_secs(180),
                has_converged,
            )
            .await;
        println!("convergence: {duration:?}");
    });
}

fn create_numbered_record(number: u32) -> VerifiedRecord {
    VerifiedRecord::sign(
        &SecretKey::from_bytes([1; 32]),
        Timestamp(0),
        &number.to_be_bytes(),
    )
    .unwrap()
}

/// The 32 bits of the ID from which unsalted summaries and sketches are computed.
fn get_unsalted_tag(record: &VerifiedRecord) -> u32 {
    (u128::from_be_bytes(record.id().prefix().0) >> 76) as u32
}

#[test]
fn records_with_equal_tags_and_timestamps_are_exchanged_in_one_sync() {
    // The first pair that a birthday search over the numbers finds.
    let colliding = [64_992, 118_622].map(create_numbered_record);
    assert_eq!(
        get_unsalted_tag(&colliding[0]),
        get_unsalted_tag(&colliding[1])
    );
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(2).await;
        let shared = simulation.create_records(2000, 10);
        for (peer, record) in peers.iter().zip(&colliding) {
            let records = [&shared[..], std::slice::from_ref(record)].concat();
            peer.peer()
                .store()
                .append_records(&records, Origin::Replica)
                .unwrap();
        }
        let report = peers[0]
            .peer()
            .sync_with_peer(Some(peers[1].peer_id()))
            .await
            .unwrap();
        assert!(
            report.round_trips >= 4,
            "the fallback did not run: {report:?}"
        );
        assert_eq!((report.records_sent, report.records_received), (1, 1));
        assert!(
            peers
                .iter()
                .all(|peer| peer.count_missing_records(&colliding) == 0)
        );
    });
}
