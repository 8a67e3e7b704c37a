//! Withdrawals beside full stores, batches that fill a disk, and rounds that offer withdrawn records.

use lumen_peer::writes::WriteError;
use lumen_store::{Origin, StoreError};

use super::*;
use crate::writes::encode_records;

const MINUTE: Duration = Duration::from_secs(60);

/// Appends the same records to `peers` until none has room for another.
fn fill_stores(simulation: &Simulation, peers: &[SimulatedPeer]) {
    for payload_bytes in [20_000, 1000, 8] {
        loop {
            let records = simulation.create_records(1, payload_bytes);
            let is_stored = |peer: &&SimulatedPeer| {
                (peer
                    .peer()
                    .store()
                    .append_records(&records, Origin::Replica))
                .is_ok()
            };
            if peers.iter().filter(is_stored).count() == 0 {
                break;
            }
        }
    }
}

#[test]
fn full_holders_accept_the_retractions_of_their_records_among_others() {
    run_simulation(1, async |simulation| {
        let set_quota = |config: &mut lumen_peer::PeerConfig| config.store.quota_bytes = 4_000_000;
        let holders = simulation.add_configured_peers(5, set_quota).await;
        let author = simulation.add_peers(1).await.remove(0);
        let [records, retractions] = create_pairs(&simulation, 1200);
        author.save_records(&records[..200]).await;
        sleep(MINUTE).await;
        fill_stores(&simulation, &holders);
        sleep(MINUTE).await;
        for batch in [&records[200..], &retractions[1..]] {
            let writing = author.peer();
            (writing.write_records(encode_records(batch), MINUTE).await).unwrap();
        }
        for retraction in &retractions[1..200] {
            let status = get_write_status(&author, retraction.id()).await;
            assert_eq!(status, Some(PeerWriteStatus::Saved));
        }
        author.save_records(&retractions[..1]).await;
        wait_for_erasure(&simulation, &records).await;
    });
}

#[test]
fn full_holder_fetches_the_retractions_that_it_has_missed() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(5).await;
        let [records, retractions] = create_pairs(&simulation, 50);
        append_records(&peers, &records);
        for peer in &peers {
            peer.disk().set_capacity(Some(peer.disk().get_used_bytes()));
        }
        fill_stores(&simulation, &peers);
        append_records(&peers[..1], &retractions);
        wait_for_erasure(&simulation, &records).await;
    });
}

#[test]
fn batch_that_fills_the_disk_reports_exactly_its_stored_records() {
    run_simulation(3, async |simulation| {
        let set_quota = |config: &mut lumen_peer::PeerConfig| config.store.quota_bytes = 4_000_000;
        let peers = simulation.add_configured_peers(5, set_quota).await;
        let mut partial_count = 0;
        for (index, author) in peers.iter().enumerate() {
            let records = simulation.create_records(300, 1000);
            let free_bytes = 500_000 + 100_000 * index as u64;
            (author.disk()).set_capacity(Some(author.disk().get_used_bytes() + free_bytes));
            let result = (author
                .peer()
                .write_records(encode_records(&records), MINUTE))
            .await;
            author.disk().set_capacity(None);
            let refused_flags = match result {
                Err(WriteError::Store(StoreError::Full)) => vec![true; records.len()],
                result => Vec::from_iter(result.unwrap().iter().map(|it| {
                    matches!(&it.status, PeerWriteStatus::Refused(it) if it.code() == "disk_full")
                })),
            };
            partial_count += u32::from(refused_flags[0] != refused_flags[299]);
            sleep(MINUTE).await;
            for (record, is_refused) in records.iter().zip(refused_flags) {
                let is_stored = peers.iter().any(|peer| peer.has_record(record.id()));
                assert_eq!(is_stored, !is_refused);
            }
        }
        assert_ne!(partial_count, 0);
    });
}

#[test]
fn round_requests_no_record_whose_matched_retraction_is_stored() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(2).await;
        let [records, retractions] = create_pairs(&simulation, 300);
        let foreign = sign_retraction(&simulation.create_key(), &records[0]).to_unmatched_form();
        append_records(&peers[..1], &[&retractions[1..], &[foreign]].concat());
        append_records(&peers[1..], &records);
        // The lagging peer erases its records as soon as their retractions arrive.
        (peers[1].process()).set_disk_latency(Duration::from_millis(500));
        peers[0].peer().sync_with_peer(None).await.unwrap();
        assert!(peers[0].has_record(records[0].id()));
        assert_eq!(peers[0].peer().get_status().sync.records_received, 1);
    });
}
