//! Withdrawals of future and damaged records, and those of a backup.

use lumen_core::Timestamp;
use lumen_peer::writes::RestoreError;
use lumen_store::Origin;

use super::*;
use crate::reads::add_voters;
use crate::writes::encode_records;

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn pending_write_from_the_future_is_withdrawn_and_never_published() {
    run_simulation(1, async |simulation| {
        let (peers, key) = (add_voters(&simulation, 4).await, simulation.create_key());
        let timestamp = simulation.get_true_time().saturating_add(10 * MINUTE);
        let sign_record = |timestamp: Timestamp, payload: &[u8]| {
            VerifiedRecord::sign(&key, timestamp, payload).unwrap()
        };
        let records = [sign_record(timestamp, b"the location of a rare orchid")];
        let (author, refused) = (peers[0].peer(), sign_record(timestamp, b"refused"));
        author
            .store()
            .append_records(&records, Origin::Own)
            .unwrap();
        let batch = [
            sign_retraction(&key, &records[0]),
            sign_retraction(&simulation.create_key(), &records[0]),
            sign_retraction(&key, &refused),
            refused,
        ];
        let results = author.write_records(encode_records(&batch), MINUTE).await;
        let is_pending =
            |it: &lumen_peer::writes::PeerWriteResult| it.status == PeerWriteStatus::Pending;
        let pending_flags = Vec::from_iter(results.unwrap().iter().map(is_pending));
        assert_eq!(pending_flags, [true, false, false, false]);
        assert!(!peers[0].disk().contains_bytes(records[0].payload()));
        sleep(10 * MINUTE).await;
        assert_withdrawn(&peers[1], &batch[..1]).await;
    });
}

#[test]
fn withdrawal_of_a_record_that_half_of_its_voters_have_lost_keeps_the_quorum() {
    run_simulation(2, async |simulation| {
        let peers = add_voters(&simulation, 4).await;
        let [records, retractions] = create_pairs(&simulation, 1);
        peers[0].save_records(&records).await;
        for peer in &peers[2..] {
            let log_name = "records-0000000.log";
            let content = &peer.disk().read_files()[log_name];
            let offset = memchr::memmem::find(content, &records[0].payload()[..16]).unwrap();
            peer.disk().flip_bits(log_name, offset as u64, 1);
        }
        peers[0].save_records(&retractions).await;
        sleep(MINUTE).await;
        for peer in &peers {
            assert_withdrawn(peer, &retractions).await;
        }
    });
}

#[test]
fn retractions_are_restored_only_while_a_quorum_confirms_an_empty_network() {
    run_simulation(3, async |simulation| {
        let peers = add_voters(&simulation, 4).await;
        let [records, retractions] = create_pairs(&simulation, 3);
        let restore_retraction = async |index: usize| {
            let batch = encode_records(&retractions[index..=index]);
            peers[0].peer().restore_retractions(batch, MINUTE).await
        };
        for index in 0..2 {
            restore_retraction(index).await.unwrap();
        }
        assert_withdrawn(&peers[1], &retractions[..2]).await;
        // The restoring peer lacks the record, first without a quorum and then with one.
        peers[0].peer().set_paused(true);
        append_records(&peers[1..], &records[2..]);
        let result = restore_retraction(2).await;
        assert!(matches!(result, Err(RestoreError::Unavailable)));
        peers[0].peer().set_paused(false);
        sleep(MINUTE).await;
        let ids = [records[2].id().prefix()];
        peers[0].peer().store().delete_records(&ids).unwrap();
        let result = restore_retraction(2).await;
        assert!(matches!(result, Err(RestoreError::NetworkHasRecords)));
    });
}

#[test]
#[should_panic(expected = "NotFound")]
fn known_issue_network_with_records_forgets_the_withdrawals_of_a_backup() {
    run_simulation(4, async |simulation| {
        let peers = add_voters(&simulation, 4).await;
        let [records, retractions] = create_pairs(&simulation, 2);
        (peers[0].save_records(&[records[0].clone(), retractions[1].clone()])).await;
        assert_withdrawn(&peers[1], &retractions[1..]).await;
    });
}

#[test]
fn record_that_is_refused_as_withdrawn_is_withdrawn_everywhere() {
    run_simulation(5, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 20);
        author.save_records(&retractions).await;
        let (peer, batch) = (author.peer(), encode_records(&records));
        let results = peer.write_records(batch, MINUTE).await.unwrap();
        assert!(results.iter().all(|it| it.status == WITHDRAWN));
        author.kill();
        assert_withdrawn(&peers[0], &retractions).await;
    });
}

#[test]
#[should_panic(expected = "the retraction is pending")]
fn known_issue_retraction_of_a_future_write_stays_pending() {
    run_simulation(6, async |simulation| {
        let (peers, key) = (add_voters(&simulation, 4).await, simulation.create_key());
        let timestamp = simulation.get_true_time().saturating_add(60 * MINUTE);
        let records = [VerifiedRecord::sign(&key, timestamp, b"orchid").unwrap()];
        let author = peers[0].peer();
        (author.store().append_records(&records, Origin::Own)).unwrap();
        let batch = encode_records(&[sign_retraction(&key, &records[0])]);
        let results = author.write_records(batch, MINUTE).await.unwrap();
        let is_pending = results[0].status == PeerWriteStatus::Pending;
        assert!(!is_pending, "the retraction is pending");
    });
}
