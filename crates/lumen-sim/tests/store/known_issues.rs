//! Open bugs. Each test asserts the correct behavior, and expects the message of that assertion.

use lumen_sim::disk::SimulatedDisk;
use lumen_store::Origin;

use crate::support::*;

const LOG_FILE_BYTES: u64 = 1 << 20;

#[test]
#[should_panic(expected = "the truncation is not reported, and loses_power is true")]
fn known_issue_truncation_is_not_reported_if_the_log_end_is_outdated() {
    for loses_power in [false, true] {
        let disk = SimulatedDisk::new(0);
        let store = open_store(&disk, LOG_FILE_BYTES);
        let records = create_records(0..2, 20);
        store.append_records(&records[..1], Origin::Own).unwrap();
        let length = disk.read_files()[FIRST_LOG_NAME].len() as u64;
        store.append_records(&records[1..], Origin::Own).unwrap();
        let image = match loses_power {
            true => disk.clone_durable_image(),
            false => disk.clone_image(),
        };
        let file = image.mount().open_file(FIRST_LOG_NAME).unwrap();
        file.set_length(length).unwrap();
        let store = open_store(&image, LOG_FILE_BYTES);
        assert_eq!(read_all_ids(&store).len(), 1);
        assert!(
            !store.take_damaged_ranges().is_empty(),
            "the truncation is not reported, and loses_power is {loses_power}"
        );
    }
}
