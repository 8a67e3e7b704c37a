//! Records that only their author has.

use std::time::Duration;

use lumen_peer::reads::ReadError;
use lumen_peer::writes::WriteStatus;
use lumen_sim::run_simulation;
use tokio::time::sleep;

use crate::own_records::{add_saves, get_write_status, write_pending_records};
use crate::recheck::create_records_outside_slice;

#[test]
#[should_panic(expected = "an old save of an online author is not_found")]
fn known_issue_only_copy_at_the_author_is_absent_in_a_ring_beyond_one_view() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(50).await;
        sleep(Duration::from_secs(1200)).await;
        let author = peers.pop().unwrap();
        let records = create_records_outside_slice(&simulation, &author, 20);
        add_saves(&simulation, &author, &records, Duration::from_hours(1));
        assert_ne!(
            peers[0].peer().read_record(records[0].id()).await,
            Err(ReadError::NotFound),
            "an old save of an online author is not_found"
        );
    });
}

#[test]
fn unreadable_pending_record_delays_no_other_of_its_batch() {
    for has_bad_sector in [false, true] {
        run_simulation(1, async |simulation| {
            let author = &simulation.add_peers(5).await[4];
            let records = simulation.create_records(3, 10_000);
            write_pending_records(author, &records).await;
            if has_bad_sector {
                (author.disk()).set_unreadable_range("records-0000000.log", 4096..4608);
            }
            let id = records[2].id();
            assert!(author.peer().store().read_record(&id).unwrap().is_some());
            author.peer().set_paused(false);
            sleep(Duration::from_secs(20)).await;
            assert_eq!(
                get_write_status(author, id).await,
                Some(WriteStatus::Saved),
                "the readable record is not saved, and has_bad_sector is {has_bad_sector}"
            );
        });
    }
}
