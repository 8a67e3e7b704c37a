//! Flipped bytes, bad sectors, lost files and payloads that imitate frames.

use std::collections::BTreeSet;
use std::ops::Range;

use lumen_core::{AddressRange, IdPrefix, MAX_PAYLOAD_BYTES, Timestamp, VerifiedRecord};
use lumen_sim::disk::SimulatedDisk;
use lumen_store::{
    ControlEntry, LogEntry, LogFrame, LogItem, Origin, StateFiles, Store, StoreError, WriteState,
    parse_log_file,
};

use crate::support::*;

const LOG_FILE_BYTES: u64 = 700;

fn parse_frames(disk: &SimulatedDisk, name: &str) -> Vec<LogFrame> {
    let items = parse_log_file(name, disk.read_files()[name].to_vec().into());
    let frames = items.into_iter().flatten().map(|item| match item {
        LogItem::Frame(frame) => frame,
        LogItem::Gap(range) => panic!("unexpected gap {range:?} in {name}"),
    });
    frames.collect()
}

/// The entries whose frames overlap `range` of the file `name`.
fn find_entries(disk: &SimulatedDisk, name: &str, range: Range<u64>) -> Vec<LogEntry> {
    let overlaps =
        |frame: &LogFrame| frame.offset < range.end && range.start < frame.offset + frame.length;
    parse_frames(disk, name)
        .into_iter()
        .filter(overlaps)
        .map(|frame| frame.entry)
        .collect()
}

fn subtract_entries(records: &[VerifiedRecord], entries: &[LogEntry]) -> BTreeSet<IdPrefix> {
    let mut ids: BTreeSet<_> = collect_ids(records).into_iter().collect();
    for record in entries.iter().cloned().filter_map(LogEntry::into_record) {
        ids.remove(&record.id().prefix());
    }
    ids
}

/// Three log files with two saved records, a pending record and six replicas.
fn create_populated_disk() -> (SimulatedDisk, Store, Vec<VerifiedRecord>) {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, LOG_FILE_BYTES);
    let mut records = create_records(0..8, 20);
    records.push(create_record(0, &[0xf5; 21]));
    store.append_records(&records[..3], Origin::Own).unwrap();
    store
        .mark_saved(
            &[(collect_ids(&records[..2]), create_replicas(1))],
            Timestamp(1),
        )
        .unwrap();
    store
        .append_records(&records[3..], Origin::Replica)
        .unwrap();
    (disk, store, records)
}

fn check_flipped_byte(
    original: &SimulatedDisk,
    records: &[VerifiedRecord],
    name: &str,
    offset: u64,
    mask: u8,
) {
    println!("{name}: offset {offset}, mask {mask:#x}");
    let damaged_entries = find_entries(original, name, offset..offset + 1);
    let expected_ids = subtract_entries(records, &damaged_entries);
    let disk = original.clone_image();
    disk.flip_bits(name, offset, mask);
    let store = open_store(&disk, LOG_FILE_BYTES);
    if offset.is_multiple_of(2) {
        scrub_store(&store);
        assert_eq!(store.get_index().len(), expected_ids.len());
    }
    assert_eq!(read_all_ids(&store), expected_ids);
    assert_eq!(store.get_index().len(), expected_ids.len());

    let ranges = store.take_damaged_ranges();
    let is_saved = matches!(
        store.get_write_state(&records[0].id().prefix()),
        Ok(Some(WriteState::Saved { .. }))
    );
    match damaged_entries.first() {
        Some(LogEntry::Record { id, .. }) => {
            assert!(is_saved);
            assert_eq!(ranges, [AddressRange::new(id.address(), 1)]);
        }
        Some(LogEntry::Control(ControlEntry::Receipt { .. })) => {
            assert_eq!(store.list_pending_writes(None, 10).len(), 3)
        }
        _ => assert!(is_saved && ranges.is_empty()),
    }

    store.append_records(records, Origin::Replica).unwrap();
    store.acknowledge_damage(store.get_reported_damage_count());
    finish_maintenance(&store, &disk, || {});
    let store = open_store(&disk.clone_durable_image(), LOG_FILE_BYTES);
    assert_eq!(scrub_store(&store), (records.len() as u64, 0));
    assert_eq!(store.take_damaged_ranges(), []);
    assert!(store.get_statistics().own_record_count >= 2);
}

fn flip_every_byte(disk: &SimulatedDisk, records: &[VerifiedRecord]) {
    for (name, content) in disk.read_files() {
        // The snapshot's size depends on the index, and one checksum covers each of its blocks.
        let step = if name == SNAPSHOT_NAME {
            content.len().div_ceil(500)
        } else {
            1
        };
        for offset in (0..content.len() as u64).step_by(step) {
            for mask in [1 << (offset % 8), 0xff] {
                check_flipped_byte(disk, records, &name, offset, mask);
            }
        }
    }
}

#[test]
fn any_flipped_byte_costs_only_its_record_in_replay() {
    let (disk, _, records) = create_populated_disk();
    flip_every_byte(&disk, &records);
}

#[test]
fn any_flipped_byte_costs_only_its_record_under_a_snapshot() {
    let (disk, store, records) = create_populated_disk();
    store.write_snapshot().unwrap();
    flip_every_byte(&disk, &records);
}

#[test]
fn missing_and_truncated_files_under_a_snapshot_are_damage() {
    let (original, store, records) = create_populated_disk();
    store.write_snapshot().unwrap();
    for name in original
        .read_files()
        .into_keys()
        .filter(|name| name.ends_with(".log"))
    {
        let durable_length = parse_frames(&original, &name).pop().unwrap().offset;
        for length in (0..durable_length).map(Some).chain([None]) {
            let disk = original.clone_image();
            match length {
                Some(length) => disk
                    .mount()
                    .open_file(&name)
                    .unwrap()
                    .set_length(length)
                    .unwrap(),
                None => disk.mount().remove_file(&name).unwrap(),
            }
            let store = open_store(&disk, LOG_FILE_BYTES);
            assert_eq!(store.take_damaged_ranges(), [AddressRange::FULL]);
            let lost_entries = find_entries(&original, &name, length.unwrap_or(0)..u64::MAX);
            assert_eq!(
                read_all_ids(&store),
                subtract_entries(&records, &lost_entries)
            );
            store.append_records(&records, Origin::Replica).unwrap();
            assert_holds_exactly(
                &open_store(&disk.clone_durable_image(), LOG_FILE_BYTES),
                &records,
            );
            store.take_damaged_ranges();
            store.acknowledge_damage(store.get_reported_damage_count());
            finish_maintenance(&store, &disk, || {});
            let store = open_store(&disk, LOG_FILE_BYTES);
            assert_holds_exactly(&store, &records);
            assert_eq!(store.take_damaged_ranges(), []);
        }
    }
}

#[test]
fn bad_sector_costs_only_the_records_in_its_page() {
    let records = create_records(0..100, 300);
    for has_snapshot in [false, true] {
        let disk = SimulatedDisk::new(0);
        let store = open_store(&disk, 1 << 20);
        store.append_records(&records, Origin::Replica).unwrap();
        if has_snapshot {
            store.write_snapshot().unwrap();
        }
        let expected_ids =
            subtract_entries(&records, &find_entries(&disk, FIRST_LOG_NAME, 8192..12_288));
        disk.set_unreadable_range(FIRST_LOG_NAME, 8704..9216);
        let store = open_store(&disk, 1 << 20);
        let is_readable =
            |record: &&VerifiedRecord| matches!(store.read_record(&record.id()), Ok(Some(_)));
        let readable_ids = records
            .iter()
            .filter(is_readable)
            .map(|record| record.id().prefix());
        assert!(BTreeSet::from_iter(readable_ids).is_superset(&expected_ids));
        scrub_store(&store);
        run_read_retries(&store);
        assert_eq!(read_all_ids(&store), expected_ids);
        assert!(disk.read_files().contains_key(FIRST_LOG_NAME));
        // Only a snapshot tells which records the sector holds, and so that all of them are back.
        store.append_records(&records, Origin::Replica).unwrap();
        run_read_retries(&store);
        assert_eq!(
            disk.read_files().contains_key(FIRST_LOG_NAME),
            !has_snapshot
        );
        assert_holds_exactly(&store, &records);
    }
}

#[test]
fn replay_resynchronizes_after_long_damage_among_the_largest_records() {
    let records: Vec<_> = (0..12)
        .map(|index| create_record(index, &[0xf5; MAX_PAYLOAD_BYTES]))
        .collect();
    let original = SimulatedDisk::new(0);
    open_store(&original, 4 << 20)
        .append_records(&records, Origin::Replica)
        .unwrap();
    for (range, byte) in [
        (0..4096, 0),
        (150_000..700_000, 0),
        (250_000..290_000, 0xf5),
    ] {
        let disk = original.clone_image();
        let file = disk.mount().open_file(FIRST_LOG_NAME).unwrap();
        file.write_all_at(&vec![byte; (range.end - range.start) as usize], range.start)
            .unwrap();
        let expected_ids =
            subtract_entries(&records, &find_entries(&original, FIRST_LOG_NAME, range));
        assert_eq!(read_all_ids(&open_store(&disk, 4 << 20)), expected_ids);
    }
}

/// The payload holds a record frame and a tombstone frame that a second store wrote at the same
/// offsets, so their checksums are valid where the payload lands.
#[test]
fn payload_that_imitates_frames_is_never_parsed_as_frames() {
    const PAYLOAD_OFFSET_IN_FRAME: usize = 32 + 41;
    let target_records = create_records(0..1, 10);
    let create_disk = |second_record: VerifiedRecord| {
        let disk = SimulatedDisk::new(0);
        let store = open_store(&disk, 1 << 20);
        store
            .append_records(&[target_records[0].clone(), second_record], Origin::Replica)
            .unwrap();
        (disk, store)
    };
    for imitates_tombstone in [false, true] {
        let (template_disk, template_store) = create_disk(create_record(1, &[]));
        let frames = parse_frames(&template_disk, FIRST_LOG_NAME);
        let carrier_offset = frames[frames.len() - 2].offset as usize;
        if imitates_tombstone {
            template_store
                .delete_records(&collect_ids(&target_records))
                .unwrap();
        } else {
            template_store
                .append_records(&create_records(2..3, 10), Origin::Own)
                .unwrap();
        }
        let payload = template_disk.read_files()[FIRST_LOG_NAME]
            [carrier_offset + PAYLOAD_OFFSET_IN_FRAME..]
            .to_vec();
        // Escape bytes shift the imitation, which its author can anticipate.
        for shift in 0..=4 {
            let (original, _) = create_disk(create_record(1, &payload[shift..]));
            let content = original.read_files()[FIRST_LOG_NAME].clone();
            for offset in carrier_offset + 1..content.len() {
                let disk = original.clone_image();
                disk.flip_bits(FIRST_LOG_NAME, carrier_offset as u64, 1);
                disk.flip_bits(FIRST_LOG_NAME, offset as u64, content[offset] ^ 0xf5);
                assert_holds_exactly(&open_store(&disk, 1 << 20), &target_records);
            }
        }
    }
}

#[test]
fn state_file_survives_and_repairs_any_flipped_byte() {
    let disk = SimulatedDisk::new(0);
    let files = StateFiles::new(disk.mount());
    files.write_value("key", 3, &[9u8; 32]).unwrap();
    let length = disk.get_used_bytes();
    for offset in 0..length {
        disk.flip_bits("key.state", offset, 0x10);
        assert_eq!(files.read_value("key", 3).unwrap(), Some([9u8; 32]));
    }
    assert!(matches!(
        files.read_value::<u8>("key", 4),
        Err(StoreError::UnsupportedVersion { version: 3, .. })
    ));
    disk.flip_bits("key.state", 0, 1);
    disk.flip_bits("key.state", 4096, 2);
    assert!(matches!(
        files.read_value::<u8>("key", 3),
        Err(StoreError::DamagedStateFile { .. })
    ));
}

#[test]
fn state_file_is_repaired_from_two_copies_with_up_to_eight_damaged_bytes() {
    for damaged_count in 2..=9 {
        let disk = SimulatedDisk::new(0);
        let files = StateFiles::new(disk.mount());
        files.write_value("key", 3, &[9u8; 32]).unwrap();
        let original_files = disk.read_files();
        for index in 0..damaged_count {
            disk.flip_bits("key.state", index % 2 * 4096 + index * 5 % 38, 0x41);
        }
        let result = files.read_value::<[u8; 32]>("key", 3);
        if damaged_count <= 8 {
            assert_eq!(result.unwrap(), Some([9; 32]));
            assert_eq!(disk.read_files(), original_files);
        } else {
            assert!(matches!(result, Err(StoreError::DamagedStateFile { .. })));
        }
    }
}

#[test]
fn state_file_of_any_length_is_repaired_from_its_first_copy() {
    for value_bytes in [32, 4088, 10_000] {
        let (disk, value) = (SimulatedDisk::new(0), vec![9u8; value_bytes]);
        let files = StateFiles::new(disk.mount());
        files.write_value("key", 1, &value).unwrap();
        let (original_files, length) = (disk.read_files(), disk.get_used_bytes());
        let first_copy_end = value_bytes as u64 + 8;
        for length in (first_copy_end..length + 9000)
            .step_by(499)
            .chain([length - 1, length + 1])
        {
            disk.mount()
                .open_file("key.state")
                .unwrap()
                .set_length(length)
                .unwrap();
            assert_eq!(files.read_value("key", 1).unwrap(), Some(value.clone()));
            assert_eq!(disk.read_files(), original_files);
        }
    }
}

#[test]
fn state_file_with_a_damaged_and_an_unreadable_copy_is_an_io_error() {
    let disk = SimulatedDisk::new(0);
    let files = StateFiles::new(disk.mount());
    files.write_value("key", 1, &7u8).unwrap();
    disk.flip_bits("key.state", 0, 1);
    disk.set_unreadable_range("key.state", 4096..8192);
    assert!(matches!(
        files.read_value::<u8>("key", 1),
        Err(StoreError::Io(_))
    ));
    disk.set_unreadable_range("key.state", 0..0);
    assert_eq!(files.read_value("key", 1).unwrap(), Some(7u8));
}

#[test]
fn state_file_survives_any_unreadable_page() {
    // A value of 4,088 bytes gives a copy of exactly one page.
    for value_bytes in [32, 4087, 4088, 4089, 10_000] {
        let (disk, value) = (SimulatedDisk::new(0), vec![9u8; value_bytes]);
        let files = StateFiles::new(disk.mount());
        files.write_value("key", 1, &value).unwrap();
        for offset in (0..disk.get_used_bytes() as usize).step_by(4096) {
            disk.set_unreadable_range("key.state", offset..offset + 4096);
            assert_eq!(files.read_value("key", 1).unwrap(), Some(value.clone()));
        }
    }
}

#[test]
fn log_file_of_another_version_is_refused_and_unchanged() {
    // A file header of version 2, with its checksum for offset 0 of file 0.
    let content = [
        &[0xf5; 8][..],
        &[2, 0, 0, 3],
        &[185, 7, 59, 112],
        &[0, 2],
        b"unknown frames",
    ]
    .concat();
    let disk = SimulatedDisk::new(0);
    disk.mount()
        .create_file(FIRST_LOG_NAME)
        .unwrap()
        .write_all_at(&content, 0)
        .unwrap();
    let result = Store::open(disk.mount(), create_options(1 << 20));
    assert!(matches!(
        result,
        Err(StoreError::UnsupportedVersion { version: 2, .. })
    ));
    assert_eq!(*disk.read_files()[FIRST_LOG_NAME], content);
}
