//! The end of the log that rounds report: a restore lowers it, and a crash does not.

use lumen_sim::disk::{CrashKind, SimulatedDisk};
use lumen_store::Origin;

use crate::support::*;

const LOG_FILE_BYTES: u64 = 2_000;
/// A power loss can drop one commit frame, which is too short to count as a lost record.
const MAX_COMMIT_FRAME_BYTES: u64 = 20;

#[test]
fn leftover_files_do_not_raise_the_log_end_of_a_backup() {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, LOG_FILE_BYTES);
    (store.append_records(&create_records(0..2, 100), Origin::Replica)).unwrap();
    let (backup, expected) = (disk.clone_image(), store.get_log_end());
    (store.append_records(&create_records(2..20, 100), Origin::Replica)).unwrap();
    let later_end = store.get_log_end();
    assert!(later_end.0 > expected.0);
    backup.copy_files_to(&disk);
    assert_eq!(open_store(&disk, LOG_FILE_BYTES).get_log_end(), expected);
    let store = open_store(&disk, LOG_FILE_BYTES);
    (store.append_records(&create_records(20..21, 100), Origin::Replica)).unwrap();
    assert_eq!(store.get_initial_log_end(), expected);
    assert!(store.get_log_end() > later_end);
}

#[test]
fn crash_or_failed_fsync_at_a_rotation_does_not_lower_the_log_end() {
    let records = create_records(0..20, 100);
    for crash_kind in [
        Some(CrashKind::ProcessKill),
        Some(CrashKind::PowerLoss),
        None,
    ] {
        for operation_count in 0..80 {
            let disk = SimulatedDisk::new(operation_count);
            let store = open_store(&disk, LOG_FILE_BYTES);
            match crash_kind {
                Some(kind) => disk.schedule_crash(operation_count, kind, || {}),
                None => disk.fail_syncs(operation_count, 1),
            }
            let _ = (records.chunks(3))
                .try_for_each(|batch| store.append_records(batch, Origin::Replica).map(drop));
            let mut reported_end = store.get_log_end();
            disk.cancel_crash();
            disk.fail_syncs(0, 0);
            if crash_kind.is_none() {
                disk.lose_power();
            }
            for _ in 0..2 {
                disk.kill_process();
                let store = open_store(&disk, LOG_FILE_BYTES);
                let (file_number, length) = store.get_initial_log_end();
                assert!(
                    (file_number, length + MAX_COMMIT_FRAME_BYTES) >= reported_end,
                    "crash_kind: {crash_kind:?}, operation_count: {operation_count}"
                );
                reported_end = store.get_log_end();
            }
        }
    }
}

#[test]
fn read_error_of_log_end_is_damage_only_if_it_outlasts_two_starts() {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, LOG_FILE_BYTES);
    (store.append_records(&create_records(0..2, 100), Origin::Replica)).unwrap();
    let open_store = || lumen_store::Store::open(disk.mount(), create_options(LOG_FILE_BYTES));
    for is_lasting in [false, false, true] {
        disk.set_unreadable_range(LOG_END_NAME, 0..1);
        assert!(open_store().is_err() && open_store().is_err());
        disk.set_unreadable_range(LOG_END_NAME, 0..usize::from(is_lasting));
        let damaged_ranges = open_store().unwrap().take_damaged_ranges();
        assert_eq!(damaged_ranges.len(), usize::from(is_lasting));
    }
}

#[test]
fn bad_sector_of_log_end_fails_only_one_append() {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..2, 100));
    let store = open_store(&disk, LOG_FILE_BYTES);
    disk.set_unwritable_range(LOG_END_NAME, 0..1);
    assert!(
        store
            .append_records(&records[..1], Origin::Replica)
            .is_err()
    );
    store
        .append_records(&records[1..], Origin::Replica)
        .unwrap();
    assert!(!store.has_disk_failed());
}

#[test]
fn power_loss_during_the_first_append_is_no_loss() {
    let records = create_records(0..20, 1000);
    for (seed, operation_count) in (0..20).flat_map(|seed| (0..8).map(move |count| (seed, count))) {
        let disk = SimulatedDisk::new(seed);
        let store = open_store(&disk, LOG_FILE_BYTES);
        disk.schedule_crash(
            operation_count,
            lumen_sim::disk::CrashKind::PowerLoss,
            || {},
        );
        let _ = store.append_records(&records, Origin::Own);
        disk.cancel_crash();
        disk.kill_process();
        assert!(!open_store(&disk, LOG_FILE_BYTES).has_uncounted_loss());
    }
}
