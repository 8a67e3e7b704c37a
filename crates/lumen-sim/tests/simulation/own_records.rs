//! What an author does about own records that its holders or its own disk have lost.

mod verification_reads;
mod write_losses;

use std::time::Duration;

use lumen_core::{RecordId, VerifiedRecord};
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use lumen_store::Origin;
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::recheck::create_records_outside_slice;

const TIMEOUT: Duration = Duration::from_mins(10);

/// Returns the author and the other peers, after the audits of their start.
pub async fn start_ring(simulation: &Simulation) -> (SimulatedPeer, Vec<SimulatedPeer>) {
    simulation.set_replication(5);
    let mut peers = simulation.add_peers(24).await;
    sleep(Duration::from_secs(1200)).await;
    (peers.pop().unwrap(), peers)
}

/// Gives `author` the `records` with receipts of `age`, and sends them to nobody.
pub fn add_saves(
    simulation: &Simulation,
    author: &SimulatedPeer,
    records: &[VerifiedRecord],
    age: Duration,
) {
    let store = author.peer().store().clone();
    store.append_records(records, Origin::Own).unwrap();
    let ids = records.iter().map(|record| record.id().prefix()).collect();
    let saved_at = simulation.get_true_time().saturating_sub(age);
    store.mark_saved(&[(ids, Vec::new())], saved_at).unwrap();
}

/// Adds saves of two days ago that their holders have.
fn add_held_saves(
    simulation: &Simulation,
    author: &SimulatedPeer,
    peers: &[SimulatedPeer],
    candidate_count: usize,
) {
    let records = create_records_outside_slice(simulation, author, candidate_count);
    for peer in peers {
        let (slice, mut held) = (peer.peer().get_status().slice, records.clone());
        held.retain(|record| slice.contains(record.address()));
        append_records(std::slice::from_ref(peer), &held);
    }
    add_saves(simulation, author, &records, Duration::from_hours(48));
}

fn count_copies(peers: &[SimulatedPeer], record: &VerifiedRecord) -> usize {
    (peers.iter().filter(|peer| peer.has_record(record.id()))).count()
}

pub async fn get_write_status(author: &SimulatedPeer, id: RecordId) -> Option<PeerWriteStatus> {
    let result = author.peer().get_write_result(id).await.unwrap();
    result.map(|result| result.status)
}

/// Pauses `author`, also across restarts, and submits `records`.
pub async fn write_pending_records(author: &SimulatedPeer, records: &[VerifiedRecord]) {
    author.configure(|config| config.is_paused = true);
    author.peer().set_paused(true);
    let bytes = records
        .iter()
        .map(|record| record.bytes().clone())
        .collect();
    let results = author
        .peer()
        .write_records(bytes, Duration::from_secs(1))
        .await
        .unwrap();
    assert!(
        results
            .iter()
            .all(|result| result.status == PeerWriteStatus::Pending)
    );
}

#[test]
fn resubmission_is_saved_by_the_current_holders() {
    run_simulation(1, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let records = create_records_outside_slice(&simulation, &author, 60);
        add_saves(&simulation, &author, &records, Duration::from_hours(48));
        for (result, record) in author.save_records(&records).await.iter().zip(&records) {
            assert!(count_copies(&peers, record) >= 3);
            assert_eq!(result.replicas.len(), 3);
        }
    });
}

#[test]
fn pending_resubmission_stays_pending_across_restarts_until_it_is_saved() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(1, 100);
        author.save_records(&records).await;
        write_pending_records(author, &records).await;
        for has_snapshot in [false, true] {
            if has_snapshot {
                author.shut_down().await;
            }
            author.start().await;
            let status = get_write_status(author, records[0].id()).await;
            assert_eq!(status, Some(PeerWriteStatus::Pending));
        }
        author.peer().set_paused(false);
        let is_saved = || author.peer().get_status().pending_write_count == 0;
        simulation
            .wait_until("it is saved", TIMEOUT, is_saved)
            .await;
        author.start().await;
        let status = get_write_status(author, records[0].id()).await;
        assert_eq!(status, Some(PeerWriteStatus::Saved));
    });
}

#[test]
fn returning_author_delivers_its_only_copies_within_seconds() {
    for seed in 0..3 {
        run_simulation(seed, async |simulation| {
            let (author, peers) = start_ring(&simulation).await;
            let records = create_records_outside_slice(&simulation, &author, 60);
            add_saves(&simulation, &author, &records, Duration::from_hours(1));
            author.start().await;
            let is_delivered = || {
                records
                    .iter()
                    .all(|record| count_copies(&peers, record) > 0)
            };
            simulation
                .wait_until("each has a holder", Duration::from_secs(12), is_delivered)
                .await;
        });
    }
}

#[test]
fn online_author_restores_the_saves_that_a_recovery_has_abandoned() {
    run_simulation(2, async |simulation| {
        let (author, mut peers) = start_ring(&simulation).await;
        add_held_saves(&simulation, &author, &peers, 12_000);
        for _ in 0..2 {
            let records = &create_records_outside_slice(&simulation, &author, 30)[..1];
            author.save_records(records).await;
            // The audit has then confirmed the record under the old lineage.
            sleep(TIMEOUT).await;
            let holders = peers.extract_if(.., |peer| peer.has_record(records[0].id()));
            holders.for_each(|peer| peer.erase_disk());
            sleep(Duration::from_secs(30)).await;
            peers[0].force_recovery().await;
            let has_converged = || {
                count_copies(&peers, &records[0]) >= 4
                    && (peers.iter()).all(|peer| peer.count_missing_records(records) == 0)
            };
            (simulation.wait_until("every holder has it", TIMEOUT, has_converged)).await;
            peers.extend(simulation.add_peers(6).await);
        }
    });
}

pub fn damage_record(peer: &SimulatedPeer, record: &VerifiedRecord) {
    let name = "records-0000000.log";
    let suffix = &record.bytes()[record.bytes().len() - 12..];
    let content = &peer.disk().read_files()[name];
    let offset = content.windows(12).position(|window| window == suffix);
    peer.disk().flip_bits(name, offset.unwrap() as u64, 1);
}

#[test]
fn damaged_saves_outside_the_slice_are_fetched_again() {
    for restarts in [false, true] {
        run_simulation(3, async |simulation| {
            let (author, _) = start_ring(&simulation).await;
            let records = create_records_outside_slice(&simulation, &author, 30);
            author.save_records(&records).await;
            records
                .iter()
                .for_each(|record| damage_record(&author, record));
            author.peer().set_paused(restarts);
            let report = author.peer().scrub_store().await.unwrap();
            assert_eq!(report.damaged_record_count, records.len() as u64);
            if restarts {
                author.shut_down().await;
                author.start().await;
            }
            let are_stored =
                || author.peer().get_status().store.own_record_count == records.len() as u64;
            simulation
                .wait_until("all are back", Duration::from_secs(60), are_stored)
                .await;
            assert_eq!(author.peer().get_status().lost_write_count, 0);
        });
    }
}

#[test]
fn destroyed_pending_writes_are_reported_until_they_are_dismissed() {
    for has_snapshot in [true, false] {
        run_simulation(4, async |simulation| {
            let author = &simulation.add_peers(5).await[4];
            let records = simulation.create_records(5, 100);
            write_pending_records(author, &records).await;
            match has_snapshot {
                true => author.shut_down().await,
                false => author.kill(),
            }
            records[..3]
                .iter()
                .for_each(|record| damage_record(author, record));
            author.configure(|config| config.is_paused = false);
            let check_after_restart = async |expected_count| {
                author.start().await;
                sleep(Duration::from_secs(60)).await;
                let status = author.peer().get_status();
                assert_eq!(
                    (status.pending_write_count, status.lost_write_count),
                    (0, expected_count)
                );
                let has_problem = status
                    .problems
                    .iter()
                    .any(|problem| problem.code == "lost_writes");
                assert_eq!(has_problem, expected_count > 0);
                let status = get_write_status(author, records[0].id()).await;
                assert_eq!(status, Some(PeerWriteStatus::Lost));
            };
            check_after_restart(3).await;
            check_after_restart(3).await;
            author.peer().dismiss_lost_writes().await.unwrap();
            check_after_restart(0).await;
            author.save_records(&records).await;
            let status = get_write_status(author, records[0].id()).await;
            assert_eq!(status, Some(PeerWriteStatus::Saved));
        });
    }
}

#[test]
fn audit_finishes_under_the_lowest_upload_limit() {
    run_simulation(2, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        add_held_saves(&simulation, &author, &peers, 40_000);
        let records = create_records_outside_slice(&simulation, &author, 30);
        add_saves(&simulation, &author, &records, Duration::ZERO);
        author.configure(|config| config.limits.upload_bytes_per_second = Some(10_000));
        let peer = author.start().await;
        let is_finished = || {
            !peer.get_status().repair.is_auditing
                && records
                    .iter()
                    .all(|record| count_copies(&peers, record) > 0)
        };
        let duration = simulation
            .wait_until("the audit has delivered each", TIMEOUT, is_finished)
            .await;
        let (sent_bytes, save_count) =
            (peer.get_status().bytes_sent, peer.get_status().record_count);
        println!("{sent_bytes} bytes for {save_count} saves in {duration:?}");
    });
}

/// The resumptions are closer together than the periodic audits, which therefore cannot deliver both.
#[test]
fn resumed_author_audits_its_saves_at_once() {
    run_simulation(1, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        for _ in 0..2 {
            let records = create_records_outside_slice(&simulation, &author, 60);
            author.suspend();
            add_saves(&simulation, &author, &records, Duration::from_hours(1));
            sleep(Duration::from_secs(60)).await;
            author.resume();
            let is_delivered = || records.iter().all(|it| count_copies(&peers, it) > 0);
            simulation
                .wait_until("each has a holder", Duration::from_secs(12), is_delivered)
                .await;
        }
    });
}
