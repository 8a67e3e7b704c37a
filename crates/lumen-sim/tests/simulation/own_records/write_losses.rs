//! Which disk faults count as a loss of writes, and which do not.

use std::time::Duration;

use lumen_core::{RecordId, VerifiedRecord};
use lumen_peer::repair::LeaveProgress;
use lumen_peer::writes::{PeerWriteStatus, WriteError};
use lumen_sim::{SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use tokio::time::sleep;

use crate::own_records::{add_saves, damage_record, get_write_status, write_pending_records};

const LOG_NAME: &str = "records-0000000.log";

fn make_unreadable(peer: &SimulatedPeer, record: &VerifiedRecord) {
    let suffix = &record.bytes()[record.bytes().len() - 12..];
    let content = &peer.disk().read_files()[LOG_NAME];
    let offset = (content.windows(12).position(|window| window == suffix)).unwrap();
    peer.disk()
        .set_unreadable_range(LOG_NAME, offset..offset + 1);
}

fn get_lost_count(peer: &SimulatedPeer) -> u64 {
    peer.peer().get_status().lost_write_count
}

fn assert_uncounted_loss(peer: &SimulatedPeer) {
    let status = peer.peer().get_status();
    assert!(status.has_uncounted_loss);
    assert_eq!(status.lost_write_count, 0);
    assert!(status.problems.iter().any(|it| it.code == "lost_writes"));
}

/// The status of a write while the network is unreachable, or `None` if it is unknown.
async fn get_offline_status(author: &SimulatedPeer, id: RecordId) -> Option<PeerWriteStatus> {
    match author.peer().get_write_result(id).await {
        Err(WriteError::StatusUnavailable) => None,
        result => Some(result.unwrap().expect("the write was taken").status),
    }
}

async fn resume_peer(peer: &SimulatedPeer) {
    peer.configure(|config| config.is_paused = false);
    peer.peer().set_paused(false);
    sleep(Duration::from_secs(60)).await;
}

#[test]
fn loss_of_pending_writes_that_predate_the_list_of_ids_is_reported() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(3, 100);
        write_pending_records(author, &records).await;
        author.kill();
        author.disk().mount().remove_file("writes.ids").unwrap();
        author.start().await;
        author.kill();
        records
            .iter()
            .for_each(|record| damage_record(author, record));
        author.start().await;
        assert_eq!(get_lost_count(author), 3);
    });
}

#[test]
fn writes_that_were_unreadable_at_a_start_are_lost_only_until_they_return() {
    for damaged_count in [0, 2] {
        run_simulation(1, async |simulation| {
            let author = &simulation.add_peers(5).await[4];
            let records = simulation.create_records(100, 100);
            write_pending_records(author, &records).await;
            author.kill();
            (records[..damaged_count].iter()).for_each(|record| damage_record(author, record));
            make_unreadable(author, &records[50]);
            author.start().await;
            assert!(get_lost_count(author) > damaged_count as u64);
            author.disk().set_unreadable_range(LOG_NAME, 0..0);
            for _ in 0..2 {
                sleep(Duration::from_secs(30)).await;
                assert_eq!(get_lost_count(author), damaged_count as u64);
                author.start().await;
            }
        });
    }
}

#[test]
fn save_that_is_damaged_with_its_receipt_is_unknown_until_it_is_saved_again() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(1, 100);
        let start_offset = author.peer().store().get_log_bytes();
        author.save_records(&records).await;
        author.configure(|config| config.is_paused = true);
        author.peer().set_paused(true);
        for offset in start_offset..author.peer().store().get_log_bytes() {
            author.disk().flip_bits(LOG_NAME, offset, 1);
        }
        author.peer().scrub_store().await.unwrap();
        for _ in 0..2 {
            let status = get_offline_status(author, records[0].id()).await;
            assert_eq!((status, get_lost_count(author)), (None, 1));
            author.shut_down().await;
            author.start().await;
        }
        author.peer().set_paused(false);
        sleep(Duration::from_secs(120)).await;
        assert_eq!(author.peer().get_status().store.own_record_count, 1);
        let status = get_write_status(author, records[0].id()).await;
        assert_eq!(
            (status, get_lost_count(author)),
            (Some(PeerWriteStatus::Saved), 0)
        );
    });
}

#[test]
fn unreadable_pending_write_does_not_delay_the_others() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(20, 100);
        write_pending_records(author, &records).await;
        make_unreadable(author, &records[10]);
        author.peer().set_paused(false);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(author.peer().get_status().pending_write_count, 1);
    });
}

#[test]
fn lost_writes_prevent_a_departure_until_they_are_dismissed() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(6).await[5];
        let records = simulation.create_records(5, 100);
        write_pending_records(author, &records).await;
        damage_record(author, &records[0]);
        author.peer().set_paused(false);
        let progress = author.peer().leave_network(Duration::from_mins(10)).await;
        assert_ne!(progress, LeaveProgress::default());
        assert_eq!(get_lost_count(author), 1);
        author.peer().dismiss_lost_writes().await.unwrap();
        let progress = author.peer().leave_network(Duration::from_mins(10)).await;
        assert_eq!(progress, LeaveProgress::default());
    });
}

#[test]
fn lost_writes_cause_little_lasting_traffic() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(6).await[5];
        let measure_sent_bytes = async || {
            let initial_bytes = author.peer().get_status().bytes_sent;
            sleep(Duration::from_mins(10)).await;
            author.peer().get_status().bytes_sent - initial_bytes
        };
        let max_bytes = measure_sent_bytes().await + 300_000;
        write_pending_records(author, &simulation.create_records(2000, 100)).await;
        author.shut_down().await;
        author.disk().mount().remove_file(LOG_NAME).unwrap();
        author.configure(|config| config.is_paused = false);
        author.start().await;
        sleep(Duration::from_mins(5)).await;
        assert_eq!(get_lost_count(author), 2000);
        let sent_bytes = measure_sent_bytes().await;
        assert!(
            sent_bytes < max_bytes,
            "{sent_bytes} B before the dismissal"
        );
        author.peer().dismiss_lost_writes().await.unwrap();
        author.start().await;
        let sent_bytes = measure_sent_bytes().await;
        assert!(sent_bytes < max_bytes, "{sent_bytes} B after a restart");
    });
}

/// Destroys one save and its receipt after the snapshot, beside 3 intact pending writes.
async fn restart_with_destroyed_save(simulation: &Simulation, author: &SimulatedPeer) -> RecordId {
    let records = simulation.create_records(4, 100);
    let start_offset = author.peer().store().get_log_bytes();
    author.save_records(&records[..1]).await;
    let end_offset = author.peer().store().get_log_bytes();
    write_pending_records(author, &records[1..]).await;
    author.kill();
    (start_offset..end_offset).for_each(|offset| author.disk().flip_bits(LOG_NAME, offset, 1));
    author.configure(|config| config.is_paused = false);
    author.start().await;
    sleep(Duration::from_mins(3)).await;
    records[0].id()
}

#[test]
fn destroyed_save_is_not_counted_as_a_lost_pending_write() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        restart_with_destroyed_save(&simulation, author).await;
        assert_eq!(get_lost_count(author), 0);
    });
}

#[test]
fn save_that_is_destroyed_with_its_receipt_before_a_snapshot_stays_saved() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let id = restart_with_destroyed_save(&simulation, author).await;
        let status = get_write_status(author, id).await;
        assert_eq!(
            status,
            Some(PeerWriteStatus::Saved),
            "the author has forgotten its save"
        );
    });
}

#[test]
fn damage_without_any_count_or_id_is_reported_as_a_loss() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(5, 100);
        write_pending_records(author, &records).await;
        author.kill();
        for name in ["writes.ids", "log.end"] {
            author.disk().mount().remove_file(name).unwrap();
        }
        (records[..2].iter()).for_each(|record| damage_record(author, record));
        for _ in 0..2 {
            author.start().await;
            assert!(author.peer().get_write_loss_count() >= 2);
            assert_uncounted_loss(author);
            assert_eq!(get_offline_status(author, records[0].id()).await, None);
        }
    });
}

#[test]
fn bad_sector_at_the_end_of_the_log_does_not_block_later_writes() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(2, 100);
        author.disk().set_unwritable_range(LOG_NAME, 0..4096);
        let result = author
            .peer()
            .store()
            .append_records(&records, lumen_store::Origin::Own);
        assert!(result.is_err());
        sleep(Duration::from_secs(30)).await;
        author.save_records(&records).await;
        author.start().await;
        assert_eq!(author.peer().get_status().store.own_record_count, 2);
    });
}

#[test]
fn save_just_before_a_kill_is_not_lost_to_other_damage() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let (author, records) = (&peers[3], simulation.create_records(4, 100));
        peers[0].save_records(&records[..1]).await;
        write_pending_records(author, &records[1..]).await;
        author.peer().set_paused(false);
        author.save_records(&records[1..]).await;
        author.kill();
        damage_record(author, &records[0]);
        author.start().await;
        assert_ne!(author.peer().get_status().store.damaged_record_count, 0);
        assert_eq!(get_lost_count(author), 0);
    });
}

/// Submits `records` to the paused `author`, and destroys their log entries and `writes.ids`.
async fn restart_without_write_ids(author: &SimulatedPeer, records: &[VerifiedRecord]) {
    let start_offset = author.peer().store().get_log_bytes();
    write_pending_records(author, records).await;
    let end_offset = author.peer().store().get_log_bytes();
    author.kill();
    (start_offset..end_offset).for_each(|offset| author.disk().flip_bits(LOG_NAME, offset, 1));
    author.disk().mount().remove_file("writes.ids").unwrap();
    author.start().await;
}

#[test]
fn write_whose_id_is_destroyed_is_not_reported_as_never_taken() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(1, 100);
        restart_without_write_ids(author, &records).await;
        for _ in 0..2 {
            resume_peer(author).await;
            assert_eq!(get_lost_count(author), 1);
            let result = author.peer().get_write_result(records[0].id()).await;
            assert!(matches!(result, Err(WriteError::Store(_))), "{result:?}");
            author.start().await;
        }
        author.peer().dismiss_lost_writes().await.unwrap();
        assert_eq!(get_write_status(author, records[0].id()).await, None);
    });
}

#[test]
fn resubmission_whose_id_is_destroyed_stays_pending() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(3, 100);
        author.save_records(&records).await;
        restart_without_write_ids(author, &records[..1]).await;
        for _ in 0..2 {
            let status = get_write_status(author, records[0].id()).await;
            assert_eq!(
                (status, get_lost_count(author)),
                (Some(PeerWriteStatus::Pending), 0)
            );
            author.start().await;
        }
        author.peer().set_paused(false);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(author.start().await.get_status().pending_write_count, 0);
    });
}

#[test]
fn loss_of_a_write_whose_request_was_canceled_is_reported() {
    for is_polled in [false, true] {
        run_simulation(1, async |simulation| {
            let author = &simulation.add_peers(5).await[4];
            let record = simulation.create_records(1, 100).remove(0);
            author.configure(|config| config.is_paused = true);
            author.peer().set_paused(true);
            let (records, timeout) = (vec![record.bytes().clone()], Duration::from_secs(20));
            let result =
                tokio::time::timeout(timeout, author.peer().write_records(records, 3 * timeout))
                    .await;
            assert!(result.is_err());
            if is_polled {
                let status = get_write_status(author, record.id()).await;
                assert_eq!(status, Some(PeerWriteStatus::Pending));
            } else {
                sleep(Duration::from_secs(10)).await;
            }
            author.kill();
            damage_record(author, &record);
            author.start().await;
            resume_peer(author).await;
            let status = get_write_status(author, record.id()).await;
            assert_eq!(
                (status, get_lost_count(author)),
                (Some(PeerWriteStatus::Lost), 1)
            );
        });
    }
}

#[test]
fn loss_of_a_write_is_reported_as_soon_as_the_status_counts_it() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let record = simulation.create_records(1, 100).remove(0);
        author.configure(|config| config.is_paused = true);
        author.peer().set_paused(true);
        let polling = async {
            while author.peer().get_status().pending_write_count == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let peer = author.peer();
        tokio::select! {
            result = peer.write_records(vec![record.bytes().clone()], WRITE_TIMEOUT) => {
                panic!("the request ended with {result:?}")
            }
            () = polling => author.kill(),
        }
        drop(peer);
        damage_record(author, &record);
        author.start().await;
        resume_peer(author).await;
        let status = get_write_status(author, record.id()).await;
        assert_eq!(
            (status, get_lost_count(author)),
            (Some(PeerWriteStatus::Lost), 1)
        );
    });
}

#[test]
fn save_with_a_damaged_receipt_is_saved_again_after_later_damage() {
    for (is_killed, is_resubmitted) in [(false, false), (true, false), (false, true), (true, true)]
    {
        run_simulation(1, async |simulation| {
            let author = &simulation.add_peers(5).await[4];
            let records = simulation.create_records(1, 100);
            let restart_author = async || {
                if !is_killed {
                    author.shut_down().await;
                }
                author.start().await;
            };
            write_pending_records(author, &records).await;
            let start_offset = author.peer().store().get_log_bytes();
            author.peer().set_paused(false);
            author.save_records(&records).await;
            author.peer().set_paused(true);
            for offset in start_offset..author.peer().store().get_log_bytes() {
                author.disk().flip_bits(LOG_NAME, offset, 1);
            }
            restart_author().await;
            let status = get_write_status(author, records[0].id()).await;
            assert_eq!(status, Some(PeerWriteStatus::Pending));
            if is_resubmitted {
                write_pending_records(author, &records).await;
            }
            restart_author().await;
            // Compaction has moved the record out of the damaged file.
            let suffix = records[0].bytes().last_chunk::<12>().unwrap();
            for (name, content) in author.disk().read_files() {
                if let Some(offset) = content.windows(12).position(|window| window == suffix) {
                    author.disk().flip_bits(&name, offset as u64, 1);
                }
            }
            for _ in 0..2 {
                assert_eq!(get_offline_status(author, records[0].id()).await, None);
                restart_author().await;
            }
            resume_peer(author).await;
            let status = get_write_status(author, records[0].id()).await;
            assert_eq!(
                (status, get_lost_count(author)),
                (Some(PeerWriteStatus::Saved), 0)
            );
        });
    }
}

#[test]
fn saves_are_confirmed_again_after_damage_that_includes_the_log_end() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let (author, records) = (&peers[3], simulation.create_records(4, 100));
        peers[0].save_records(&records[..1]).await;
        write_pending_records(author, &records[1..]).await;
        author.peer().set_paused(false);
        author.save_records(&records[1..]).await;
        author.kill();
        damage_record(author, &records[0]);
        author.disk().mount().remove_file("log.end").unwrap();
        author.start().await;
        assert_eq!(get_lost_count(author), 0);
        assert_eq!(author.peer().get_status().pending_write_count, 3);
        resume_peer(author).await;
        for record in &records[1..] {
            let status = get_write_status(author, record.id()).await;
            assert_eq!(status, Some(PeerWriteStatus::Saved));
        }
    });
}

#[test]
fn later_write_hides_no_loss_if_the_log_end_and_the_ids_are_destroyed() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(2, 100);
        write_pending_records(author, &records[..1]).await;
        add_saves(&simulation, author, &records[1..], Duration::ZERO);
        author.kill();
        damage_record(author, &records[0]);
        for name in ["log.end", "writes.ids"] {
            author.disk().mount().remove_file(name).unwrap();
        }
        author.start().await;
        assert_uncounted_loss(author);
    });
}

#[test]
fn save_is_confirmed_by_the_network_if_every_trace_at_its_author_is_destroyed() {
    let names = ["index.snapshot", "writes.ids", "log.end"];
    for file_count in 1..=names.len() {
        run_simulation(1, async |simulation| {
            let peers = simulation.add_peers(5).await;
            let write_payload = async |peer: &SimulatedPeer| {
                let (peer, payload) = (peer.peer(), "payload".into());
                let result = peer.write_payload(payload, None, WRITE_TIMEOUT).await;
                result.unwrap().id
            };
            let (author, foreign_id) = (&peers[4], write_payload(&peers[0]).await);
            let start_offset = author.peer().store().get_log_bytes();
            let id = write_payload(author).await;
            let offsets = start_offset..author.peer().store().get_log_bytes();
            author.shut_down().await;
            offsets.for_each(|offset| author.disk().flip_bits(LOG_NAME, offset, 1));
            for name in &names[..file_count] {
                author.disk().mount().remove_file(name).unwrap();
            }
            author.start().await;
            let result = author.peer().get_write_result(id).await.unwrap().unwrap();
            assert_eq!(
                (result.status, result.replicas.len()),
                (PeerWriteStatus::Saved, 3)
            );
            let result = author.peer().get_write_result(foreign_id).await;
            assert!(!matches!(result, Ok(Some(_))), "{result:?}");
        });
    }
}

#[test]
fn saves_are_not_lost_if_a_lookup_finds_their_receipt_damaged_first() {
    for is_receipt_damaged in [false, true] {
        run_simulation(1, async |simulation| {
            let author = &simulation.add_peers(5).await[4];
            let records = simulation.create_records(20, 100);
            let start_offset = author.peer().store().get_log_bytes();
            author.save_records(&records).await;
            let offsets = start_offset..author.peer().store().get_log_bytes();
            author.shut_down().await;
            if is_receipt_damaged {
                offsets.for_each(|offset| author.disk().flip_bits(LOG_NAME, offset, 1));
            } else {
                (records.iter()).for_each(|record| damage_record(author, record));
            }
            simulation.get_peers().iter().for_each(SimulatedPeer::kill);
            author.start().await;
            for _ in 0..2 {
                for record in &records {
                    let expected = (!is_receipt_damaged).then_some(PeerWriteStatus::Saved);
                    assert_eq!(get_offline_status(author, record.id()).await, expected);
                }
                sleep(Duration::from_secs(5)).await;
            }
            for peer in &simulation.get_peers()[..4] {
                peer.start().await;
            }
            sleep(Duration::from_mins(3)).await;
            assert_eq!(
                get_lost_count(author),
                0,
                "saved writes count as lost, and is_receipt_damaged is {is_receipt_damaged}"
            );
        });
    }
}
