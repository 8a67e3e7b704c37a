//! A backup of 0.2.0 that is copied over a later data directory.

use std::time::Duration;

use lumen_core::RingMap;
use lumen_sim::run_simulation;
use lumen_store::{Origin, StateFiles};

#[test]
fn backup_of_release_0_2_0_keeps_the_replicas_that_were_deleted_since() {
    run_simulation(1, async |simulation| {
        let peer = &simulation
            .add_configured_peers(1, |config| config.store.log_file_bytes = 10_000)
            .await[0];
        let (store, records) = (
            peer.peer().store().clone(),
            simulation.create_records(60, 100),
        );
        store
            .append_records(&records[..30], Origin::Replica)
            .unwrap();
        let backup = peer.disk().clone_image();
        backup.mount().remove_file("log.end").unwrap();
        let sizer = (
            Duration::ZERO,
            Duration::ZERO,
            Vec::<u64>::new(),
            None::<Duration>,
        );
        let slice_state = ((0u64, 0f64, sizer), RingMap::<u8>::default());
        StateFiles::new(backup.mount())
            .write_value("slice", 3, &slice_state)
            .unwrap();

        store
            .append_records(&records[30..], Origin::Replica)
            .unwrap();
        let ids = Vec::from_iter(records.iter().map(|record| record.id().prefix()));
        assert_eq!(store.delete_records(&ids[..3]).unwrap(), 3);
        peer.shut_down().await;
        backup.copy_files_to(&peer.disk());
        peer.configure(|config| config.is_paused = true);
        for _ in 0..2 {
            peer.start().await;
            let missing_count = records[..30]
                .iter()
                .filter(|it| !peer.has_record(it.id()))
                .count();
            assert_eq!(missing_count, 0);
        }
    });
}
