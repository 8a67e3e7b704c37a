//! Records that only their author has.

use std::time::Duration;

use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::run_simulation;
use tokio::time::sleep;

use crate::own_records::{get_write_status, write_pending_records};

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
                Some(PeerWriteStatus::Saved),
                "the readable record is not saved, and has_bad_sector is {has_bad_sector}"
            );
        });
    }
}
