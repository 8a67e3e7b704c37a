//! Which disk faults count as a loss of writes, and which do not.

use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_peer::writes::WriteStatus;
use lumen_sim::{SimulatedPeer, run_simulation};
use tokio::time::sleep;

use crate::own_records::{damage_record, get_write_status, write_pending_records};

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

#[test]
fn loss_of_pending_writes_that_predate_the_state_file_is_reported() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        let records = simulation.create_records(3, 100);
        write_pending_records(author, &records).await;
        author.kill();
        author.disk().mount().remove_file("writes.state").unwrap();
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
fn save_that_is_damaged_with_its_receipt_stays_saved() {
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
            let status = get_write_status(author, records[0].id()).await;
            assert_eq!(
                (status, get_lost_count(author)),
                (Some(WriteStatus::Saved), 0)
            );
            assert_eq!(
                author.peer().get_status().store.missing_saved_record_count,
                1
            );
            author.shut_down().await;
            author.start().await;
        }
        author.peer().set_paused(false);
        sleep(Duration::from_secs(120)).await;
        let store = author.peer().get_status().store;
        assert_eq!(
            (store.own_record_count, store.missing_saved_record_count),
            (1, 0)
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
