//! Withdrawn records: their reads, listings and writes, and the peers that missed the retraction.

mod adoption;
mod confirmation;
mod cursors;
mod forged_backups;
mod full_stores;
mod outside_slice;
mod recovery;
mod whole_addresses;

use std::time::Duration;

use bytes::Bytes;
use lumen_core::{
    AddressRange, ChunkState, Record, RecordError, RecordId, Retraction, SecretKey, Slice,
    VerifiedRecord,
};
use lumen_peer::Identity;
use lumen_peer::reads::{ListQuery, ReadError};
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{Direction, LinkProfile, SimulatedPeer, Simulation, run_simulation};
use lumen_store::StateFiles;
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::own_records::{get_write_status, start_ring, write_pending_records};

const ERASURE_TIMEOUT: Duration = Duration::from_mins(10);
const WITHDRAWN: PeerWriteStatus = PeerWriteStatus::Refused(RecordError::Withdrawn);

/// Returns records, and their retractions.
fn create_pairs(simulation: &Simulation, record_count: usize) -> [Vec<VerifiedRecord>; 2] {
    let key = simulation.create_key();
    let sign =
        |it: VerifiedRecord| VerifiedRecord::sign(&key, it.timestamp(), it.payload()).unwrap();
    let records = Vec::from_iter(
        simulation
            .create_records(record_count, 100)
            .into_iter()
            .map(sign),
    );
    let retractions = records.iter().map(|it| sign_retraction(&key, it)).collect();
    [records, retractions]
}

fn sign_retraction(key: &SecretKey, target: &Record) -> VerifiedRecord {
    let retraction = Retraction {
        target: target.id(),
        successor: None,
    };
    VerifiedRecord::sign_retraction(key, target.timestamp(), retraction)
}

async fn wait_for_erasure(simulation: &Simulation, records: &[VerifiedRecord]) {
    let has_bytes = |peer: &SimulatedPeer| {
        (records.iter()).any(|record| peer.disk().contains_bytes(&record.payload()[..16]))
    };
    for _ in 0..ERASURE_TIMEOUT.as_secs() / 10 {
        if !simulation.get_online_peers().iter().any(has_bytes) {
            return;
        }
        sleep(Duration::from_secs(10)).await;
    }
    panic!("a disk has a withdrawn record after {ERASURE_TIMEOUT:?}");
}

async fn assert_withdrawn(peer: &SimulatedPeer, retractions: &[VerifiedRecord]) {
    for retraction in retractions {
        let result = peer
            .peer()
            .read_record(retraction.retraction().unwrap().target)
            .await;
        assert_eq!(
            result,
            Err(ReadError::Withdrawn(vec![Record::clone(retraction)]))
        );
    }
}

async fn list_ids(peer: &SimulatedPeer, mut query: ListQuery) -> [Vec<RecordId>; 2] {
    let (mut records, mut retractions) = (Vec::new(), Vec::new());
    loop {
        let page = peer.peer().list_records(query.clone()).await.unwrap();
        assert_eq!(page.uncovered_ranges, []);
        records.extend(page.records);
        retractions.extend(page.retractions);
        let Some(cursor) = page.next_cursor else {
            return [sort_ids(&records), sort_ids(&retractions)];
        };
        query.cursor = cursor;
    }
}

fn sort_ids(records: &[VerifiedRecord]) -> Vec<RecordId> {
    let mut ids = Vec::from_iter(records.iter().map(|record| record.id()));
    ids.sort_unstable();
    ids
}

#[test]
fn withdrawn_records_leave_every_disk_and_a_returning_peer_agrees() {
    run_simulation(1, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 200);
        author.save_records(&records).await;
        sleep(Duration::from_secs(120)).await;
        peers[0].kill();
        author.save_records(&retractions[..150]).await;
        assert_withdrawn(&author, &retractions[..20]).await;
        wait_for_erasure(&simulation, &records[..150]).await;
        peers[0].start().await;
        wait_for_erasure(&simulation, &records[..150]).await;
        assert_withdrawn(&peers[0], &retractions[..20]).await;
        simulation.wait_until_complete().await;
        let report = peers[0].peer().sync_with_peer(None).await.unwrap();
        assert_eq!((report.records_sent, report.records_received), (0, 0));

        let mut query = ListQuery::new(37);
        let retraction_ids = sort_ids(&retractions[..150]);
        let expected = [sort_ids(&records[150..]), retraction_ids.clone()];
        assert_eq!(list_ids(&peers[1], query.clone()).await, expected);
        query.filter = crate::listings::create_filter("0..1");
        assert_eq!(
            list_ids(&peers[1], query).await,
            [Vec::new(), retraction_ids]
        );

        let request = vec![records[0].bytes().clone()];
        let results = author.peer().write_records(request, ERASURE_TIMEOUT).await;
        assert_eq!(results.unwrap()[0].status, WITHDRAWN);
        assert_eq!(
            get_write_status(&author, records[0].id()).await,
            Some(WITHDRAWN)
        );
        for peer in simulation.get_online_peers() {
            assert_eq!(peer.peer().get_status().problems, []);
            assert_eq!(peer.peer().store().get_statistics().damaged_record_count, 0);
        }
    });
}

#[test]
fn retraction_by_another_key_has_no_effect_and_hides_nothing() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(8).await;
        let ([records, retractions], key) = (create_pairs(&simulation, 2), simulation.create_key());
        let foreign = Vec::from_iter(records.iter().map(|it| sign_retraction(&key, it)));
        peers[1].save_records(&foreign[..1]).await;
        peers[0].save_records(&records).await;
        peers[1].save_records(&foreign[1..]).await;
        sleep(ERASURE_TIMEOUT).await;
        for record in &records {
            assert!(peers.iter().all(|peer| peer.has_record(record.id())));
            assert_eq!(
                peers[1].peer().read_record(record.id()).await.as_ref(),
                Ok(&**record)
            );
        }
        assert_eq!(
            list_ids(&peers[2], ListQuery::new(9)).await[0],
            sort_ids(&records)
        );
        peers[0].save_records(&retractions).await;
        wait_for_erasure(&simulation, &records).await;
        assert_withdrawn(&peers[2], &retractions).await;
    });
}

#[test]
fn retractions_by_other_keys_change_no_miss_and_no_listing() {
    run_simulation(10, async |simulation| {
        let peers = simulation.add_peers(8).await;
        let [records, retractions] = create_pairs(&simulation, 2);
        peers[0].save_records(&records[..1]).await;
        peers[0].save_records(&retractions[..1]).await;
        let forge_retraction = |target: &VerifiedRecord| {
            let retraction = Retraction {
                target: target.id(),
                successor: Some(RecordId([7; 32])),
            };
            VerifiedRecord::sign_retraction(
                &simulation.create_key(),
                target.timestamp(),
                retraction,
            )
        };
        let foreign = Vec::from_iter(records.iter().cycle().take(1200).map(forge_retraction));
        let results = peers[0].save_records(&foreign).await;
        for peer in &peers {
            assert_withdrawn(peer, &retractions[..1]).await;
            let result = peer.peer().read_record(records[1].id()).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
        let unmatched = foreign[0].to_unmatched_form();
        assert_eq!(
            [results[0].id, results[0].stored_id],
            [foreign[0].id(), unmatched.id()]
        );
        for record in [&foreign[0], &unmatched] {
            assert_eq!(
                peers[1].peer().read_record(record.id()).await.as_ref(),
                Ok(&**record)
            );
            assert_eq!(
                get_write_status(&peers[0], record.id()).await,
                Some(PeerWriteStatus::Saved)
            );
        }
        let expected = [Vec::new(), sort_ids(&retractions[..1])];
        assert_eq!(list_ids(&peers[1], ListQuery::new(100)).await, expected);
    });
}

#[test]
fn listing_matches_a_retraction_of_one_holder_to_the_record_of_another() {
    run_simulation(12, async |simulation| {
        let peers = simulation.add_peers(6).await;
        simulation.wait_until_complete().await;
        let [records, retractions] = create_pairs(&simulation, 20);
        let unmatched = Vec::from_iter(retractions.iter().map(VerifiedRecord::to_unmatched_form));
        append_records(&peers[..3], &records);
        append_records(&peers[3..], &unmatched);
        let expected = [Vec::new(), sort_ids(&retractions)];
        assert_eq!(list_ids(&peers[5], ListQuery::new(100)).await, expected);
        assert!(
            !peers
                .iter()
                .any(|peer| peer.has_record(retractions[0].id()))
        );
    });
}

#[test]
fn holders_match_the_retractions_of_a_peer_that_lacks_the_targets() {
    run_simulation(11, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 60);
        author.save_records(&records[..30]).await;
        peers[0].save_records(&retractions).await;
        assert_withdrawn(&peers[0], &retractions[..30]).await;
        let result = peers[1].peer().read_record(records[30].id()).await;
        assert_eq!(result, Err(ReadError::NotFound));
        let request = Vec::from_iter(records[30..].iter().map(|it| it.bytes().clone()));
        author
            .peer()
            .write_records(request, ERASURE_TIMEOUT)
            .await
            .unwrap();
        sleep(Duration::from_secs(120)).await;
        assert_withdrawn(&peers[1], &retractions).await;
        let expected = [Vec::new(), sort_ids(&retractions)];
        assert_eq!(list_ids(&peers[1], ListQuery::new(37)).await, expected);
        author.kill();
        author.start().await;
        wait_for_erasure(&simulation, &records).await;
        let report = peers[1].peer().sync_with_peer(None).await.unwrap();
        assert_eq!((report.records_sent, report.records_received), (0, 0));
    });
}

#[test]
fn author_with_an_old_disk_and_a_peer_that_repeats_the_import_erase_their_copies() {
    run_simulation(3, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 100);
        author.save_records(&records).await;
        let image = author.take_image();
        author.save_records(&retractions).await;
        wait_for_erasure(&simulation, &records).await;
        author.restore_image(image);
        author.start().await;
        wait_for_erasure(&simulation, &records).await;
        assert!(retractions.iter().all(|it| author.has_record(it.id())));

        // Its earlier saves are audited, so only the holders' hint starts another audit.
        peers[0]
            .save_records(&simulation.create_records(200, 100))
            .await;
        sleep(ERASURE_TIMEOUT).await;
        let request = Vec::from_iter(records.iter().map(|it| it.bytes().clone()));
        peers[0]
            .peer()
            .write_records(request, ERASURE_TIMEOUT)
            .await
            .unwrap();
        wait_for_erasure(&simulation, &records).await;
        assert_withdrawn(&peers[0], &retractions[..10]).await;
    });
}

#[test]
fn withdrawal_of_a_pending_write_ends_its_request_and_blocks_no_departure() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(8).await;
        let (author, [records, retractions]) = (&peers[7], create_pairs(&simulation, 5));
        write_pending_records(author, &records).await;
        let request = vec![records[0].bytes().clone()];
        let writing =
            author.call_peer(async |peer| peer.write_records(request, ERASURE_TIMEOUT).await);
        sleep(Duration::from_secs(1)).await;
        let started_at = simulation.get_elapsed_time();
        write_pending_records(author, &retractions).await;
        assert_eq!(writing.await.unwrap().unwrap()[0].status, WITHDRAWN);
        assert!(simulation.get_elapsed_time() - started_at < Duration::from_secs(30));
        wait_for_erasure(&simulation, &records).await;
        author.peer().set_paused(false);
        let progress = author.peer().leave_network(ERASURE_TIMEOUT).await;
        assert_eq!(progress, Default::default());
        assert_withdrawn(&peers[0], &retractions).await;
    });
}

#[test]
fn withdrawn_record_is_unavailable_without_a_quorum() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(9).await;
        sleep(Duration::from_secs(1200)).await;
        let [records, retractions] = create_pairs(&simulation, 1);
        peers[0].save_records(&records).await;
        peers[0].save_records(&retractions).await;
        wait_for_erasure(&simulation, &records).await;
        let minority = peers[..2].iter().map(SimulatedPeer::machine);
        simulation
            .network()
            .partition_machines(minority, Direction::Both);
        let result = peers[0].peer().read_record(records[0].id()).await;
        assert_eq!(result, Err(ReadError::Unavailable));
        assert_withdrawn(&peers[8], &retractions).await;
    });
}

/// Returns the time until a peer is complete that has missed 2,000 records, of which `retraction_count` withdraw its own.
fn measure_catch_up(seed: u64, retraction_count: usize) -> Duration {
    run_simulation(seed, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(11).await;
        let [records, retractions] = create_pairs(&simulation, 2000);
        append_records(&peers, &records);
        peers[10].kill();
        sleep(Duration::from_secs(120)).await;
        let mut missing = simulation.create_records(2000, 100);
        missing[..retraction_count].clone_from_slice(&retractions[..retraction_count]);
        append_records(&peers[..10], &missing);
        let started_at = simulation.get_elapsed_time();
        let mut slices = peers[10].start().await.watch_slice();
        let is_complete = |slice: &Slice| {
            slice.get_lowest_state(AddressRange::FULL) == Some(ChunkState::Complete)
        };
        slices.wait_for(is_complete).await.unwrap();
        assert_eq!(peers[10].count_missing_records(&missing), 0);
        assert_eq!(peers[10].count_missing_records(&records), retraction_count);
        simulation.get_elapsed_time() - started_at
    })
}

#[test]
fn catch_up_does_not_upload_the_records_that_it_finds_withdrawn() {
    let [ordinary, with_retractions] = [0, 2000].map(|count| measure_catch_up(1, count));
    assert!(
        with_retractions < ordinary * 5 / 4,
        "{with_retractions:?} against {ordinary:?}"
    );
}

#[test]
fn repeated_import_is_erased_although_its_first_audit_meets_a_holder_that_lags() {
    run_simulation(7, async |simulation| {
        let (_, peers) = start_ring(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 60);
        for peer in peers.iter().step_by(2) {
            let mut held = retractions.clone();
            held.retain(|it| peer.peer().get_status().slice.contains(it.address()));
            append_records(std::slice::from_ref(peer), &held);
        }
        // The audits of the peers are spread over their interval, so some come before the next gossip.
        let import_records = async |peer: &SimulatedPeer| {
            let request = Vec::from_iter(records.iter().map(|it| it.bytes().clone()));
            peer.peer()
                .write_records(request, ERASURE_TIMEOUT)
                .await
                .unwrap();
        };
        futures::future::join_all(peers.iter().map(import_records)).await;
        wait_for_erasure(&simulation, &records).await;
    });
}

#[test]
fn own_record_that_is_damaged_and_then_withdrawn_is_no_loss() {
    run_simulation(8, async |simulation| {
        let author = &simulation.add_peers(8).await[7];
        let payload = Bytes::from_static(b"the location of a rare orchid");
        let result = author
            .peer()
            .write_payload(payload.clone(), None, ERASURE_TIMEOUT)
            .await;
        let target = author.peer().read_record(result.unwrap().id).await.unwrap();
        let key = Identity::read_author_key(&StateFiles::new(author.disk().clone_image().mount()));
        let retraction = sign_retraction(&key.unwrap().unwrap(), &target);
        author.peer().set_paused(true);
        let log_name = "records-0000000.log";
        let offset = memchr::memmem::find(&author.disk().read_files()[log_name], &payload).unwrap();
        author.disk().flip_bits(log_name, offset as u64, 1);
        assert_eq!(
            author
                .peer()
                .scrub_store()
                .await
                .unwrap()
                .damaged_record_count,
            1
        );
        simulation.get_peers()[0]
            .save_records(std::slice::from_ref(&retraction))
            .await;
        sleep(Duration::from_secs(120)).await;
        author.peer().set_paused(false);
        sleep(Duration::from_secs(300)).await;
        assert_eq!(get_write_status(author, target.id()).await, Some(WITHDRAWN));
        assert!(!author.disk().contains_bytes(&payload[1..]));
        assert_eq!(
            author.peer().leave_network(ERASURE_TIMEOUT).await,
            Default::default()
        );
    });
}

#[test]
fn author_that_starts_beside_holders_that_lag_erases_its_copies() {
    for partition_duration in [Duration::ZERO, Duration::from_mins(9)] {
        run_simulation(9, async |simulation| {
            let (author, peers) = start_ring(&simulation).await;
            let [records, retractions] = create_pairs(&simulation, 60);
            author.save_records(&records).await;
            sleep(Duration::from_secs(120)).await;
            author.kill();
            let minority = peers[..7]
                .iter()
                .chain([&author])
                .map(SimulatedPeer::machine);
            simulation
                .network()
                .partition_machines(minority, Direction::Both);
            for peer in &peers[7..] {
                let mut held = retractions.clone();
                held.retain(|it| peer.peer().get_status().slice.contains(it.address()));
                append_records(std::slice::from_ref(peer), &held);
            }
            author.start().await;
            sleep(partition_duration).await;
            simulation.network().heal_partitions();
            wait_for_erasure(&simulation, &records).await;
        });
    }
}
