//! A backup that is copied over a data directory, whose other files remain.

use lumen_core::{IdPrefix, Timestamp};
use lumen_sim::disk::SimulatedDisk;
use lumen_store::{Origin, Store};

use crate::support::*;

const LOG_FILE_BYTES: u64 = 10_000;

#[test]
fn later_compaction_does_not_remove_a_restored_file() {
    for has_snapshot in [false, true] {
        let (disk, records) = (SimulatedDisk::new(0), create_records(0..50, 100));
        let store = open_store(&disk, LOG_FILE_BYTES);
        store.append_records(&records, Origin::Own).unwrap();
        if has_snapshot {
            store.write_snapshot().unwrap();
        }
        let backup = disk.clone_image();
        disk.flip_bits(FIRST_LOG_NAME, 100, 1);
        scrub_store(&store);
        finish_maintenance(&store, &disk, || {});
        assert!(!disk.read_files().contains_key(FIRST_LOG_NAME));
        backup.copy_files_to(&disk);
        for _ in 0..2 {
            let store = open_store(&disk, LOG_FILE_BYTES);
            finish_maintenance(&store, &disk, || {});
            assert_holds_exactly(&store, &records);
        }
    }
}

#[test]
fn snapshot_of_another_log_is_rebuilt() {
    let (backup, records) = (SimulatedDisk::new(0), create_records(0..20, 100));
    (open_store(&backup, LOG_FILE_BYTES).append_records(&records, Origin::Own)).unwrap();
    let diverging_records = [&records[..10], &create_records(100..105, 100)].concat();
    let other_logs = [(10, 100), (20, 100), (30, 100), (1, 9000), (20, 33)].map(
        |(record_count, payload_bytes)| create_records(100..100 + record_count, payload_bytes),
    );
    for other_records in other_logs.into_iter().chain([diverging_records]) {
        let disk = SimulatedDisk::new(0);
        let store = open_store(&disk, LOG_FILE_BYTES);
        store
            .append_records(&other_records, Origin::Replica)
            .unwrap();
        store.write_snapshot().unwrap();
        backup.copy_files_to(&disk);
        let store = open_store(&disk, LOG_FILE_BYTES);
        assert_holds_exactly(&store, &records);
        assert_eq!(store.get_statistics().pending_write_count, 20);
    }
}

/// Deletes every `deletion_step`th replica after a backup, with tombstones in a later log file.
fn check_restore_after_deletion(omitted_name: Option<&str>, deletion_step: usize, compacts: bool) {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..30, 100));
    let store = open_store(&disk, LOG_FILE_BYTES);
    store.append_records(&records, Origin::Replica).unwrap();
    store.write_snapshot().unwrap();
    let backup = disk.clone_image();
    if let Some(name) = omitted_name {
        backup.mount().remove_file(name).unwrap();
    }
    (store.append_records(&create_records(100..125, 100), Origin::Replica)).unwrap();
    let ids = collect_ids(&records);
    let deleted_ids = Vec::from_iter(ids.iter().copied().step_by(deletion_step));
    store.delete_records(&deleted_ids).unwrap();
    store.write_snapshot().unwrap();
    if compacts {
        finish_maintenance(&store, &disk, || {});
    }
    backup.copy_files_to(&disk);
    let open_and_check = || {
        let store = open_store(&disk, LOG_FILE_BYTES);
        let stored_ids = read_all_ids(&store);
        let missing_count = ids.iter().filter(|id| !stored_ids.contains(id)).count();
        assert_eq!(
            missing_count, 0,
            "step {deletion_step}, compacts: {compacts}"
        );
        store
    };
    (open_and_check().append_records(&create_records(200..201, 100), Origin::Replica)).unwrap();
    finish_maintenance(&open_and_check(), &disk, || {});
    disk.mount().remove_file(SNAPSHOT_NAME).unwrap();
    open_and_check();
}

#[test]
fn later_tombstones_do_not_delete_restored_records() {
    for omitted_name in [None, Some(SNAPSHOT_NAME)] {
        for (deletion_step, compacts) in [(1, false), (1, true), (10, false), (10, true)] {
            check_restore_after_deletion(omitted_name, deletion_step, compacts);
        }
    }
}

#[test]
fn later_tombstones_do_not_delete_a_compacted_file_of_a_backup_without_log_end() {
    check_restore_after_deletion(Some("log.end"), 1, true);
}

/// The backup has no snapshot, so the later one remains.
#[test]
fn leftover_snapshot_does_not_delete_restored_records() {
    for (record_count, later_count) in [(10, 0), (30, 25), (100, 25)] {
        for (is_from_earlier_release, compacts) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let (disk, records) = (SimulatedDisk::new(0), create_records(0..record_count, 100));
            let store = open_store(&disk, LOG_FILE_BYTES);
            store.append_records(&records, Origin::Replica).unwrap();
            let backup = disk.clone_image();
            let later_records = create_records(200..200 + later_count, 100);
            store.append_records(&later_records, Origin::Own).unwrap();
            let ids = collect_ids(&records);
            store.delete_records(&ids[1..]).unwrap();
            store.write_snapshot().unwrap();
            if compacts {
                finish_maintenance(&store, &disk, || {});
            }
            if is_from_earlier_release {
                backup.mount().remove_file(LOG_END_NAME).unwrap();
            }
            backup.copy_files_to(&disk);
            if is_from_earlier_release {
                Store::open_from_earlier_release(disk.mount(), create_options(LOG_FILE_BYTES))
                    .unwrap();
            }
            let store = open_store(&disk, LOG_FILE_BYTES);
            finish_maintenance(&store, &disk, || {});
            let case = (record_count, is_from_earlier_release, compacts);
            assert!(ids.iter().all(|id| store.contains_record(id)), "{case:?}");
            let is_known = |id| store.is_write_pending(id) || store.is_write_lost(id);
            let later_ids = collect_ids(&later_records);
            assert!(compacts || later_ids.iter().all(is_known), "{case:?}");
        }
    }
}

/// Restores a backup of the first log file. The second one is left over, and has tombstones for all
/// its records, a later copy of one of them, and more garbage than the first.
fn restore_over_refetched_replica() -> (SimulatedDisk, Vec<IdPrefix>) {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..30, 100));
    let store = open_store(&disk, LOG_FILE_BYTES);
    store.append_records(&records, Origin::Replica).unwrap();
    store.write_snapshot().unwrap();
    let backup = disk.clone_image();
    (store.append_records(&create_records(100..125, 100), Origin::Replica)).unwrap();
    let ids = collect_ids(&records);
    for _ in 0..2 {
        store.delete_records(&ids).unwrap();
        (store.append_records(&records[..1], Origin::Replica)).unwrap();
    }
    backup.copy_files_to(&disk);
    (disk, ids)
}

#[test]
fn compaction_of_a_leftover_file_does_not_apply_its_tombstones() {
    for loses_log_end in [false, true] {
        let (disk, ids) = restore_over_refetched_replica();
        drop(open_store(&disk, LOG_FILE_BYTES));
        if loses_log_end {
            disk.mount().remove_file(LOG_END_NAME).unwrap();
        }
        let store = open_store(&disk, LOG_FILE_BYTES);
        scrub_store(&store);
        finish_maintenance(&store, &disk, || {
            assert!(ids.iter().all(|id| store.contains_record(id)));
        });
    }
}

#[test]
fn rebuild_applies_only_the_tombstones_after_a_restore() {
    let (disk, ids) = restore_over_refetched_replica();
    let store = open_store(&disk, LOG_FILE_BYTES);
    let (deleted_id, kept_ids) = ids.split_last().unwrap();
    store.delete_records(&[*deleted_id]).unwrap();
    let check_rebuild = || {
        let image = disk.clone_image();
        image.mount().remove_file(SNAPSHOT_NAME).unwrap();
        let store = open_store(&image, LOG_FILE_BYTES);
        finish_maintenance(&store, &image, || {
            assert!(kept_ids.iter().all(|id| store.contains_record(id)));
            assert!(!store.contains_record(deleted_id));
        });
    };
    check_rebuild();
    finish_maintenance(&store, &disk, check_rebuild);
}

#[test]
fn failed_fsync_after_a_restore_does_not_activate_leftover_tombstones() {
    for success_count in 0..30 {
        let (disk, ids) = restore_over_refetched_replica();
        disk.fail_syncs(success_count, 1);
        if let Ok(store) = Store::open(disk.mount(), create_options(LOG_FILE_BYTES)) {
            let _ = store.append_records(&create_records(200..201, 100), Origin::Replica);
        }
        disk.fail_syncs(0, 0);
        let store = open_store(&disk, LOG_FILE_BYTES);
        let has_all_records = ids.iter().all(|id| store.contains_record(id));
        assert!(has_all_records, "success_count: {success_count}");
    }
}

#[test]
fn upgrade_reports_any_damage_to_a_pending_write() {
    let (original, records) = (SimulatedDisk::new(0), create_records(0..2, 100));
    let ids = collect_ids(&records);
    let store = open_store(&original, LOG_FILE_BYTES);
    store.append_records(&records[..1], Origin::Own).unwrap();
    (store.mark_saved(&[(vec![ids[0]], Vec::new())], Timestamp(1))).unwrap();
    store.append_records(&records[1..], Origin::Own).unwrap();
    for name in [LOG_END_NAME, "writes.ids"] {
        original.mount().remove_file(name).unwrap();
    }
    let content = &original.read_files()[FIRST_LOG_NAME];
    let id_offset = content.windows(16).position(|window| window == ids[1].0);
    let (frame_offset, length) = (id_offset.unwrap() as u64 - 16, content.len() as u64);
    // The marker, the length, the kind, the checksum, the stored ID, the payload, and all up to the end.
    let offsets = [0, 9, 11, 13, 20, 120].map(|offset| frame_offset + offset);
    let ranges = offsets.map(|offset| offset..offset + 1);
    for range in ranges.into_iter().chain([0..0, frame_offset..length]) {
        let disk = original.clone_image();
        (range.clone()).for_each(|offset| disk.flip_bits(FIRST_LOG_NAME, offset, 1));
        Store::open_from_earlier_release(disk.mount(), create_options(LOG_FILE_BYTES)).unwrap();
        let store = open_store(&disk, LOG_FILE_BYTES);
        let losses = (store.get_lost_write_count(), store.has_uncounted_loss());
        assert_eq!(losses, (0, !range.is_empty()), "{range:?}");
        assert_eq!(store.has_unidentified_writes(), !range.is_empty());
        assert!(!store.is_write_pending(&ids[0]));
    }
}
