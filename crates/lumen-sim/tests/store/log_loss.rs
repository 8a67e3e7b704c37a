//! Every loss of committed records is reported, until the peer acknowledges the report.

use lumen_core::AddressRange;
use lumen_sim::disk::{CrashKind, SimulatedDisk};
use lumen_store::Origin;

use crate::support::*;

const LOG_FILE_BYTES: u64 = 700;
const RECORD_COUNT: usize = 10;

/// Three log files, whose records are newer than the snapshot.
fn create_disk(has_snapshot: bool) -> SimulatedDisk {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, LOG_FILE_BYTES);
    if has_snapshot {
        store.write_snapshot().unwrap();
    }
    for batch in create_records(0..RECORD_COUNT as i64, 20).chunks(2) {
        store.append_records(batch, Origin::Own).unwrap();
    }
    disk
}

fn list_log_files(disk: &SimulatedDisk) -> Vec<(String, u64)> {
    let files = disk
        .read_files()
        .into_iter()
        .filter(|(name, _)| name.ends_with(".log"));
    files
        .map(|(name, content)| (name, content.len() as u64))
        .collect()
}

/// Checks two starts, because the first may be killed before it acts on the report.
#[track_caller]
fn assert_loss_is_reported(disk: &SimulatedDisk) {
    for _ in 0..2 {
        let store = open_store(disk, LOG_FILE_BYTES);
        if read_all_ids(&store).len() < RECORD_COUNT {
            assert_ne!(store.take_damaged_ranges(), []);
            assert_ne!(store.get_statistics().damaged_record_count, 0);
        }
        disk.lose_power();
    }
}

#[test]
fn removal_or_truncation_of_any_file_after_the_snapshot_is_reported() {
    for has_snapshot in [false, true] {
        let original = create_disk(has_snapshot);
        for (name, file_length) in list_log_files(&original) {
            for length in 0..file_length {
                println!("{name}: length {length}, snapshot: {has_snapshot}");
                let disk = original.clone_image();
                disk.mount()
                    .open_file(&name)
                    .unwrap()
                    .set_length(length)
                    .unwrap();
                assert_loss_is_reported(&disk.clone_image());
            }
            let disk = original.clone_image();
            disk.mount().remove_file(&name).unwrap();
            assert_loss_is_reported(&disk);
        }
    }
}

#[test]
fn removal_of_all_log_files_without_a_snapshot_is_reported() {
    let disk = create_disk(false);
    for (name, _) in list_log_files(&disk) {
        disk.mount().remove_file(&name).unwrap();
    }
    assert_loss_is_reported(&disk);
}

#[test]
fn damaged_last_commit_without_its_commit_frame_is_reported() {
    const COMMIT_FRAME_BYTES: u64 = 17;
    // In the last record of the commit, and in the one before it.
    for distance in [50, 200] {
        let (disk, records) = (
            SimulatedDisk::new(0),
            create_records(0..RECORD_COUNT as i64, 20),
        );
        open_store(&disk, 1 << 20)
            .append_records(&records, Origin::Own)
            .unwrap();
        let (name, length) = list_log_files(&disk).pop().unwrap();
        disk.mount()
            .open_file(&name)
            .unwrap()
            .set_length(length - COMMIT_FRAME_BYTES)
            .unwrap();
        disk.flip_bits(&name, length - distance, 1);
        assert_loss_is_reported(&disk.clone_image());
    }
}

#[test]
fn finding_survives_a_crash_at_any_step_of_snapshot_and_compaction() {
    for operation_index in 0..60 {
        for kind in [CrashKind::ProcessKill, CrashKind::PowerLoss] {
            let disk = create_disk(false);
            let store = open_store(&disk, LOG_FILE_BYTES);
            disk.flip_bits(FIRST_LOG_NAME, 100, 1);
            assert_eq!(scrub_store(&store).1, 1);
            store.take_damaged_ranges();
            disk.schedule_crash(operation_index, kind, || {});
            let _ = store
                .run_maintenance()
                .and_then(|()| store.write_snapshot());
            disk.cancel_crash();
            assert_loss_is_reported(&disk);
        }
    }
}

#[test]
fn acknowledgement_covers_only_the_findings_reported_before_it() {
    let disk = create_disk(false);
    let store = open_store(&disk, LOG_FILE_BYTES);
    let list_damage_after_restart = || {
        store.acknowledge_damage(store.get_reported_damage_count());
        store.write_snapshot().unwrap();
        open_store(&disk.clone_durable_image(), LOG_FILE_BYTES).take_damaged_ranges()
    };
    for offset in [100, 300] {
        store.take_damaged_ranges();
        disk.flip_bits(FIRST_LOG_NAME, offset, 1);
        assert_eq!(scrub_store(&store).1, 1);
    }
    assert_eq!(list_damage_after_restart(), [AddressRange::FULL]);
    store.take_damaged_ranges();
    assert_eq!(list_damage_after_restart(), []);
}

#[test]
fn truncation_after_a_power_loss_is_reported() {
    for loses_power in [false, true] {
        let disk = SimulatedDisk::new(0);
        let store = open_store(&disk, 1 << 20);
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
        let store = open_store(&image, 1 << 20);
        assert_eq!(read_all_ids(&store).len(), 1);
        assert!(
            !store.take_damaged_ranges().is_empty(),
            "the truncation is not reported, and loses_power is {loses_power}"
        );
    }
}

#[test]
fn only_log_file_that_is_moved_out_can_return_without_replacing_its_successor() {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..20, 100));
    let rename_file = |old_name, new_name| disk.mount().rename_file(old_name, new_name).unwrap();
    (open_store(&disk, 1 << 20).append_records(&records[..10], Origin::Own)).unwrap();
    rename_file(FIRST_LOG_NAME, "moved");
    (open_store(&disk, 1 << 20).append_records(&records[10..], Origin::Own)).unwrap();
    rename_file("moved", FIRST_LOG_NAME);
    let store = open_store(&disk, 1 << 20);
    assert_holds_exactly(&store, &records);
    assert_eq!(store.get_lost_write_count(), 0);
}
