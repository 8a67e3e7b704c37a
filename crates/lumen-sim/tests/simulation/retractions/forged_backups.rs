//! Matched retractions by another key, as the restore of a forged backup stores them.

use lumen_peer::writes::RestoreError;

use super::confirmation::start_voters;
use super::*;
use crate::reads::add_voters;
use crate::writes::encode_records;

fn forge_retractions(simulation: &Simulation, records: &[VerifiedRecord]) -> Vec<VerifiedRecord> {
    let key = simulation.create_key();
    records.iter().map(|it| sign_retraction(&key, it)).collect()
}

#[test]
fn listing_has_no_retraction_that_its_target_refutes() {
    for known_count in [0, 10, 20] {
        run_simulation(1, async |simulation| {
            let peers = start_voters(&simulation).await;
            let [records, retractions] = create_pairs(&simulation, 20);
            append_records(&peers[..4], &forge_retractions(&simulation, &records[1..]));
            append_records(&peers[..4], &retractions[..1]);
            append_records(&peers[4..], &records);
            let known_ids = sort_ids(&records[..known_count]);
            let query = ListQuery {
                known_ids: known_ids.iter().map(RecordId::prefix).collect(),
                ..ListQuery::new(100)
            };
            let expected = [&records[known_count.max(1)..], &retractions[..1]].map(sort_ids);
            assert_eq!(list_ids(&peers[0], query).await, expected);
        });
    }
}

#[test]
fn round_delivers_the_records_that_refute_their_retractions() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(2).await;
        let [records, _] = create_pairs(&simulation, 300);
        let forged = forge_retractions(&simulation, &records);
        append_records(&peers[..1], &forged);
        append_records(&peers[1..], &records);
        peers[0].peer().sync_with_peer(None).await.unwrap();
        for peer in &peers {
            assert!(records.iter().all(|it| peer.has_record(it.id())));
            assert!(!forged.iter().any(|it| peer.has_record(it.id())));
        }
    });
}

#[test]
fn handoff_delivers_a_record_that_refutes_its_retraction() {
    run_simulation(3, async |simulation| {
        let peers = add_voters(&simulation, 5).await;
        let [records, _] = create_pairs(&simulation, 1);
        append_records(&peers[1..], &forge_retractions(&simulation, &records));
        append_records(&peers[..1], &records);
        peers[0]
            .peer()
            .leave_network(Duration::from_secs(600))
            .await;
        let holders = peers[1..]
            .iter()
            .filter(|it| it.has_record(records[0].id()));
        assert!(holders.count() >= 3);
    });
}

#[test]
fn recovered_minority_without_records_restores_no_retraction() {
    run_simulation(4, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        let [records, _] = create_pairs(&simulation, 1);
        peers[2..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        peers[0].force_recovery().await;
        let forged = encode_records(&forge_retractions(&simulation, &records));
        let (peer, timeout) = (peers[0].peer(), Duration::from_secs(10));
        let result = peer.restore_retractions(forged, timeout).await;
        assert!(matches!(result, Err(RestoreError::NetworkHasRecords)));
    });
}

#[test]
#[should_panic(expected = "another key has withdrawn the ID")]
fn known_issue_forged_backup_withdraws_an_id_whose_record_never_arrives() {
    run_simulation(5, async |simulation| {
        let peers = add_voters(&simulation, 5).await;
        let [records, _] = create_pairs(&simulation, 1);
        let forged = encode_records(&forge_retractions(&simulation, &records));
        let (peer, timeout) = (peers[0].peer(), Duration::from_secs(10));
        peer.restore_retractions(forged, timeout).await.unwrap();

        let result = peers[1].peer().read_record(records[0].id()).await;
        let is_withdrawn = matches!(result, Err(ReadError::Withdrawn(_)));
        assert!(!is_withdrawn, "another key has withdrawn the ID");
    });
}
