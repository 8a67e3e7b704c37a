//! A start names the records that it loses after the snapshot, or else reports the whole ring.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, VerifiedRecord};
use lumen_sim::disk::SimulatedDisk;
use lumen_store::{Origin, Store};

use crate::support::*;

const TAIL_IDS_NAME: &str = "tail.ids";
const LOG_FILE_BYTES: u64 = 1 << 20;
const SECTOR_BYTES: usize = 512;

/// A killed store with 20 records in its snapshot, and 30 in 10 later commits.
fn create_killed_store() -> (SimulatedDisk, Vec<VerifiedRecord>) {
    create_killed_store_at(0)
}

/// Like [`create_killed_store`], with timestamps from `start_us`.
fn create_killed_store_at(start_us: i64) -> (SimulatedDisk, Vec<VerifiedRecord>) {
    let disk = SimulatedDisk::new(0);
    let records = create_records(start_us..start_us + 50, 100);
    let store = open_store(&disk, LOG_FILE_BYTES);
    store
        .append_records(&records[..20], Origin::Replica)
        .unwrap();
    store.write_snapshot().unwrap();
    for batch in records[20..].chunks(3) {
        store.append_records(batch, Origin::Replica).unwrap();
    }
    disk.kill_process();
    (disk, records)
}

fn get_length(disk: &SimulatedDisk, name: &str) -> usize {
    disk.read_files()[name].len()
}

fn zero_sector(disk: &SimulatedDisk, offset: usize) {
    let zeros = vec![0; SECTOR_BYTES.min(get_length(disk, FIRST_LOG_NAME) - offset)];
    let file = disk.mount().open_file(FIRST_LOG_NAME).unwrap();
    file.write_all_at(&zeros, offset as u64).unwrap();
}

/// Returns false if `store` reports the whole ring. Otherwise it must name exactly the missing `records`.
fn check_named_losses(store: &Store, records: &[VerifiedRecord]) -> bool {
    let (ranges, lost_ids) = store.take_damage();
    let mut missing_ids = BTreeSet::from_iter(collect_ids(records));
    missing_ids.retain(|id| !store.contains_record(id));
    let is_named = ranges != [AddressRange::FULL];
    assert!(
        !is_named || BTreeSet::from_iter(lost_ids) == missing_ids,
        "the store names other records than it has lost"
    );
    is_named
}

#[test]
fn records_of_any_destroyed_sector_are_named() {
    let (disk, records) = create_killed_store();
    for offset in (0..get_length(&disk, FIRST_LOG_NAME)).step_by(37) {
        let image = disk.clone_image();
        zero_sector(&image, offset);
        for _ in 0..2 {
            // An unacknowledged finding would report the whole ring at the second start.
            let store = open_store(&image, LOG_FILE_BYTES);
            assert!(check_named_losses(&store, &records), "offset {offset}");
            store.append_records(&records, Origin::Replica).unwrap();
            store.take_damage();
            store.acknowledge_damage(store.get_reported_damage_count());
            finish_maintenance(&store, &image, || {});
            assert_holds_exactly(&store, &records);
            image.kill_process();
        }
    }
}

#[test]
fn damaged_id_file_never_hides_a_loss() {
    let (disk, records) = create_killed_store();
    let mut named_flags = BTreeSet::new();
    for offset in 0..get_length(&disk, TAIL_IDS_NAME) {
        let image = disk.clone_image();
        zero_sector(&image, 8192);
        image.flip_bits(TAIL_IDS_NAME, offset as u64, 1);
        named_flags.insert(check_named_losses(
            &open_store(&image, LOG_FILE_BYTES),
            &records,
        ));
    }
    assert_eq!(named_flags.len(), 2);
}

#[test]
fn ids_of_a_truncated_log_do_not_name_the_records_that_reuse_their_offsets() {
    let (disk, _) = create_killed_store();
    let file = disk.mount().open_file(FIRST_LOG_NAME).unwrap();
    file.set_length(6000).unwrap();
    let (store, records) = (
        open_store(&disk, LOG_FILE_BYTES),
        create_records(100..130, 100),
    );
    store.take_damage();
    store.acknowledge_damage(store.get_reported_damage_count());
    store.append_records(&records, Origin::Replica).unwrap();
    for image in [disk.clone_image(), disk.clone_durable_image()] {
        zero_sector(&image, 8192);
        check_named_losses(&open_store(&image, LOG_FILE_BYTES), &records);
    }
}

#[test]
fn snapshot_empties_the_id_file() {
    let (disk, _) = create_killed_store();
    open_store(&disk, LOG_FILE_BYTES).write_snapshot().unwrap();
    assert_eq!(get_length(&disk, TAIL_IDS_NAME), 0);
}

#[test]
fn read_error_during_replay_costs_only_its_records() {
    let (disk, records) = create_killed_store();
    for range in [8192..8193, 0..usize::MAX] {
        let image = disk.clone_image();
        image.set_unreadable_range(FIRST_LOG_NAME, range);
        assert!(check_named_losses(
            &open_store(&image, LOG_FILE_BYTES),
            &records
        ));
    }
}

#[test]
fn read_error_at_unknown_records_is_damage_only_if_it_outlasts_two_starts() {
    let (disk, _) = create_killed_store();
    disk.mount().remove_file(TAIL_IDS_NAME).unwrap();
    let open_store = || Store::open(disk.mount(), create_options(LOG_FILE_BYTES));
    for is_lasting in [false, false, true] {
        disk.set_unreadable_range(FIRST_LOG_NAME, 8192..8193);
        assert!(open_store().is_err() && open_store().is_err());
        disk.set_unreadable_range(FIRST_LOG_NAME, 8192..8192 + usize::from(is_lasting));
        let damaged_ranges = open_store().unwrap().take_damaged_ranges();
        assert_eq!(
            damaged_ranges,
            Vec::from_iter(is_lasting.then_some(AddressRange::FULL))
        );
    }
}

/// Zeroes the sectors at `offsets` of a log whose `tail.ids` describes other records at the same offsets.
fn check_stale_id_file(offsets: impl Iterator<Item = usize>) {
    let stale_content = create_killed_store().0.read_files()[TAIL_IDS_NAME].clone();
    let (disk, records) = create_killed_store_at(100);
    let file = disk.mount().open_file(TAIL_IDS_NAME).unwrap();
    file.write_all_at(&stale_content, 0).unwrap();
    let length = get_length(&disk, FIRST_LOG_NAME);
    (offsets.take_while(|offset| *offset < length)).for_each(|offset| zero_sector(&disk, offset));
    check_named_losses(&open_store(&disk, LOG_FILE_BYTES), &records);
}

#[test]
fn stale_id_file_names_no_loss() {
    check_stale_id_file([8192].into_iter());
}

#[test]
#[should_panic(expected = "the store names other records than it has lost")]
fn known_issue_stale_id_file_is_trusted_if_no_listed_frame_is_intact() {
    check_stale_id_file((SECTOR_BYTES..).step_by(SECTOR_BYTES));
}
