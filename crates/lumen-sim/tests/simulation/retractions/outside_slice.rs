//! Copies that no round reaches, because they lie outside the slice of their peer.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::VerifiedRecord;
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{SimulatedPeer, run_simulation};
use tokio::time::{Instant, sleep};

use super::{
    ERASURE_TIMEOUT, WITHDRAWN, assert_withdrawn, create_pairs, sign_retraction, wait_for_erasure,
};
use crate::catch_up::append_records;
use crate::own_records::{add_saves, get_write_status, start_ring};

fn append_to_holders(peers: &[SimulatedPeer], records: &[VerifiedRecord]) {
    for peer in peers {
        let (slice, mut held) = (peer.peer().get_status().slice, records.to_vec());
        held.retain(|record| slice.contains(record.address()));
        append_records(std::slice::from_ref(peer), &held);
    }
}

#[test]
fn running_author_erases_what_another_peer_has_withdrawn() {
    for restarts_holders in [false, true] {
        run_simulation(6, async |simulation| {
            let (author, peers) = start_ring(&simulation).await;
            let [records, retractions] = create_pairs(&simulation, 100);
            author.save_records(&records).await;
            sleep(ERASURE_TIMEOUT).await;
            peers[1].save_records(&retractions).await;
            if restarts_holders {
                for peer in &peers {
                    peer.peer().store().write_snapshot().unwrap();
                }
                join_all(peers.iter().map(|peer| peer.start())).await;
            }
            wait_for_erasure(&simulation, &records).await;
        });
    }
}

#[test]
fn author_serves_no_record_after_another_peer_has_saved_its_retraction() {
    run_simulation(6, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [mut records, mut retractions] = create_pairs(&simulation, 30);
        author.save_records(&records).await;
        sleep(ERASURE_TIMEOUT).await;
        let slice = author.peer().get_status().slice;
        retractions.retain(|it| !slice.contains(it.address()));
        records.retain(|it| !slice.contains(it.address()));
        peers[1].save_records(&retractions[1..]).await;
        sleep(Duration::from_secs(5)).await;
        assert!(records.iter().all(|it| author.has_record(it.id())));
        assert_withdrawn(&author, &retractions[1..]).await;

        // Without the network, the own copy is the best answer.
        for is_paused in [false, true] {
            author.peer().set_paused(is_paused);
            let started_at = Instant::now();
            let result = author.peer().read_record(records[0].id()).await;
            assert_eq!(result.as_ref(), Ok(&*records[0]));
            assert!(started_at.elapsed() < Duration::from_secs(4));
        }
    });
}

#[test]
fn returning_holder_serves_no_record_whose_retraction_it_has_missed() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(8).await;
        let [records, retractions] = create_pairs(&simulation, 5);
        peers[0].save_records(&records).await;
        sleep(Duration::from_secs(120)).await;
        peers[7].kill();
        peers[0].save_records(&retractions).await;
        sleep(Duration::from_secs(120)).await;
        peers[7].start().await;
        assert!(peers[7].has_record(records[0].id()));
        assert_withdrawn(&peers[7], &retractions).await;
    });
}

#[test]
fn restored_records_that_were_withdrawn_are_refused_and_not_kept() {
    run_simulation(3, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 600);
        author.save_records(&records).await;
        author.save_records(&retractions[..400]).await;
        for (peer, records) in [(&peers[0], &records[..]), (&peers[1], &records[..1])] {
            let request = Vec::from_iter(records.iter().map(|it| it.bytes().clone()));
            let results = peer.peer().write_records(request, ERASURE_TIMEOUT).await;
            for (index, result) in results.unwrap().into_iter().enumerate() {
                assert_eq!(result.status == WITHDRAWN, index < 400, "{result:?}");
                assert_eq!(peer.has_record(result.id), index >= 400);
            }
        }
    });
}

/// The voters that saved the records lacked the retractions, which the audit's holder already had.
#[test]
fn saves_between_audited_ones_are_erased_if_their_retractions_came_first() {
    run_simulation(4, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 20);
        author
            .save_records(&simulation.create_records(500, 100))
            .await;
        append_to_holders(&peers, &retractions);
        sleep(ERASURE_TIMEOUT).await;
        let slice = author.peer().get_status().slice;
        let records = Vec::from_iter(
            records
                .into_iter()
                .filter(|it| !slice.contains(it.address())),
        );
        add_saves(&simulation, &author, &records, Duration::ZERO);
        wait_for_erasure(&simulation, &records).await;
    });
}

#[test]
fn retractions_by_other_keys_hide_none_from_the_author() {
    run_simulation(5, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 6);
        author.save_records(&records).await;
        let keys = Vec::from_iter((0..600).map(|_| simulation.create_key()));
        let sign_all = |record| keys.iter().map(move |key| sign_retraction(key, record));
        let foreign = Vec::from_iter(records.iter().flat_map(|it| sign_all(it)));
        append_to_holders(&peers, &foreign);
        sleep(ERASURE_TIMEOUT).await;
        assert!(records.iter().all(|it| author.has_record(it.id())));
        let slice = author.peer().get_status().slice;
        assert!(
            (foreign.iter()).all(|it| slice.contains(it.address()) || !author.has_record(it.id()))
        );
        append_to_holders(&peers, &retractions);
        wait_for_erasure(&simulation, &records).await;
    });
}

fn damage_record(peer: &SimulatedPeer, record: &VerifiedRecord) {
    let log_name = "records-0000000.log";
    let content = &peer.disk().read_files()[log_name];
    let offset = memchr::memmem::rfind(content, &record.signature().0[0]).unwrap();
    peer.disk().flip_bits(log_name, offset as u64, 1);
}

fn count_missing_writes(peer: &SimulatedPeer) -> usize {
    peer.peer().store().list_missing_own_records().len()
}

#[test]
fn damaged_saves_with_another_key_are_not_missing_after_their_withdrawal() {
    run_simulation(8, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 10);
        author.save_records(&records).await;
        author.peer().set_paused(true);
        records.iter().for_each(|it| damage_record(&author, it));
        author.peer().scrub_store().await.unwrap();
        assert_eq!(count_missing_writes(&author), 10);
        peers[0].save_records(&retractions).await;
        sleep(Duration::from_secs(120)).await;
        author.peer().set_paused(false);
        sleep(Duration::from_secs(300)).await;
        assert_eq!(count_missing_writes(&author), 0);
        for record in &records {
            assert_eq!(
                get_write_status(&author, record.id()).await,
                Some(WITHDRAWN)
            );
        }
    });
}

#[test]
fn damaged_own_retractions_are_fetched_again() {
    run_simulation(9, async |simulation| {
        let (author, _) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 10);
        author.save_records(&records[..5]).await;
        let results = author.save_records(&retractions).await;
        sleep(Duration::from_secs(120)).await;
        retractions.iter().for_each(|it| damage_record(&author, it));
        author.peer().scrub_store().await.unwrap();
        assert_ne!(count_missing_writes(&author), 0);
        let status = get_write_status(&author, retractions[9].id()).await;
        assert_eq!(status, Some(PeerWriteStatus::Saved));
        sleep(Duration::from_secs(300)).await;
        assert_eq!(count_missing_writes(&author), 0);
        assert!(results.iter().all(|it| author.has_record(it.stored_id)));
    });
}

#[test]
fn replicas_whose_handoff_stalls_are_erased() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation
            .add_configured_peers(19, |config| config.store.quota_bytes = 60_000)
            .await;
        let source = simulation
            .add_configured_peers(1, |config| config.store.quota_bytes = 1_500_000)
            .await;
        sleep(Duration::from_secs(60)).await;
        let (key, slice) = (simulation.create_key(), source[0].peer().get_status().slice);
        let sign = |it: &VerifiedRecord| VerifiedRecord::sign(&key, it.timestamp(), it.payload());
        let mut records =
            Vec::from_iter(simulation.create_records(10, 60_000).iter().flat_map(sign));
        records.retain(|record| !slice.contains(record.address()));
        append_records(&source, &records);
        sleep(Duration::from_secs(120)).await;
        assert!(!records.is_empty() && records.iter().all(|it| source[0].has_record(it.id())));
        let retractions = Vec::from_iter(records.iter().map(|it| sign_retraction(&key, it)));
        append_to_holders(&peers, &retractions);
        wait_for_erasure(&simulation, &records).await;
    });
}
