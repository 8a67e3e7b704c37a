//! A failed read destroys nothing, and a record returns once it is readable.

use lumen_core::{AddressRange, Timestamp, VerifiedRecord};
use lumen_sim::disk::{CrashKind, SimulatedDisk};
use lumen_store::{Origin, Store, WriteState};

use crate::retractions::sign_retractions;
use crate::support::*;

const LOG_FILE_BYTES: u64 = 1 << 20;

fn create_pending_writes() -> (SimulatedDisk, Store, Vec<VerifiedRecord>) {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..50, 300));
    let store = open_store(&disk, LOG_FILE_BYTES);
    store.append_records(&records, Origin::Own).unwrap();
    (disk, store, records)
}

/// Ends the read errors, and checks that all `records` are pending, also after a power loss.
#[track_caller]
fn assert_records_return(disk: &SimulatedDisk, store: &Store, records: &[VerifiedRecord]) {
    disk.set_unreadable_range(FIRST_LOG_NAME, 0..0);
    run_read_retries(store);
    for store in [
        store,
        &open_store(&disk.clone_durable_image(), LOG_FILE_BYTES),
    ] {
        assert_holds_exactly(store, records);
        let statistics = store.get_statistics();
        assert_eq!(statistics.pending_write_count, records.len() as u64);
        assert_eq!(statistics.unreadable_bytes, 0);
    }
}

#[test]
fn brief_read_error_fails_the_read_and_changes_nothing() {
    let (disk, store, records) = create_pending_writes();
    disk.set_unreadable_range(FIRST_LOG_NAME, 0..usize::MAX);
    assert!(store.read_record(&records[0].id()).is_err());
    assert!(
        store
            .read_records(&store.list_pending_writes(None, 100))
            .is_err()
    );
    assert_eq!(scrub_store(&store), (50, 50));
    store.run_maintenance().unwrap();
    assert_ne!(store.get_statistics().unreadable_bytes, 0);
    assert_records_return(&disk, &store, &records);
    assert_eq!(store.take_damaged_ranges(), []);
}

#[test]
fn unreadable_receipt_remains_a_receipt() {
    let (disk, store, records) = create_pending_writes();
    let ids = collect_ids(&records);
    store
        .mark_saved(&[(ids.clone(), create_replicas(1))], Timestamp(1))
        .unwrap();
    disk.set_unreadable_range(FIRST_LOG_NAME, 0..usize::MAX);
    assert!(store.get_write_state(&ids[0]).is_err());
    disk.set_unreadable_range(FIRST_LOG_NAME, 0..0);
    assert!(matches!(
        store.get_write_state(&ids[0]),
        Ok(Some(WriteState::Saved { .. }))
    ));
}

#[test]
fn lasting_read_error_is_reported_as_damage_until_the_records_return() {
    for is_restarted in [false, true] {
        let (disk, mut store, records) = create_pending_writes();
        disk.set_unreadable_range(FIRST_LOG_NAME, 5000..13_000);
        scrub_store(&store);
        run_read_retries(&store);
        assert!(read_all_ids(&store).len() < records.len());
        assert_ne!(store.take_damaged_ranges(), []);
        if is_restarted {
            disk.lose_power();
            store = open_store(&disk, LOG_FILE_BYTES);
            run_read_retries(&store);
        }
        assert_records_return(&disk, &store, &records);
    }
}

#[test]
fn records_stay_indexed_while_the_whole_disk_fails() {
    let (disk, store, records) = create_pending_writes();
    disk.set_unreadable_range(FIRST_LOG_NAME, 0..usize::MAX);
    disk.fail_syncs(0, u64::MAX);
    scrub_store(&store);
    (0..100).for_each(|_| drop(store.run_maintenance()));
    assert!(store.has_disk_failed());
    disk.fail_syncs(0, 0);
    assert_records_return(&disk, &store, &records);
    assert_eq!(store.take_damaged_ranges(), []);
}

#[test]
fn read_error_during_replay_is_no_torn_write() {
    let ranges = (0..6)
        .map(|page| page * 4096..page * 4096 + 1)
        .chain([0..usize::MAX, 9000..usize::MAX]);
    for (range, has_ids) in ranges.flat_map(|range| [(range.clone(), false), (range, true)]) {
        let (disk, _, mut records) = create_pending_writes();
        disk.kill_process();
        if !has_ids {
            disk.mount().remove_file("tail.ids").unwrap();
        }
        let content = disk.read_files()[FIRST_LOG_NAME].clone();
        disk.set_unreadable_range(FIRST_LOG_NAME, range);
        let store = open_unreadable_store(&disk, LOG_FILE_BYTES);
        let damaged_ranges = store.take_damaged_ranges();
        assert!(!damaged_ranges.is_empty());
        assert_eq!(damaged_ranges == [AddressRange::FULL], !has_ids);
        records.push(create_record(100, b"later"));
        store.append_records(&records[50..], Origin::Own).unwrap();
        run_read_retries(&store);
        assert_eq!(disk.read_files()[FIRST_LOG_NAME], content);
        disk.kill_process();
        assert_records_return(&disk, &open_store(&disk, LOG_FILE_BYTES), &records);
    }
}

/// An erased frame is the tombstone of every earlier frame of its record.
#[test]
fn own_record_that_returns_after_its_later_replica_survives_a_rebuild() {
    let (disk, _, records) = create_pending_writes();
    disk.kill_process();
    disk.mount().remove_file("writes.ids").unwrap();
    disk.set_unreadable_range(FIRST_LOG_NAME, 5000..13_000);
    let store = open_store(&disk, LOG_FILE_BYTES);
    // Replay indexes the records so far at a deletion, and only then can a tombstone remove them.
    let garbage = create_records(100..101, 10);
    store.append_records(&garbage, Origin::Replica).unwrap();
    store.delete_records(&collect_ids(&garbage)).unwrap();
    let new_flags = store.append_records(&records, Origin::Replica).unwrap();
    assert!(new_flags.contains(&true));
    assert!(store.get_statistics().own_record_count < 50);
    disk.set_unreadable_range(FIRST_LOG_NAME, 0..0);
    for operation_count in 0.. {
        let image = disk.clone_image();
        let store = open_store(&image, LOG_FILE_BYTES);
        image.schedule_crash(operation_count, CrashKind::ProcessKill, || {});
        let is_finished = (0..10).all(|_| store.run_maintenance().is_ok());
        image.cancel_crash();
        image.mount().remove_file(SNAPSHOT_NAME).unwrap();
        assert_holds_exactly(&open_store(&image, LOG_FILE_BYTES), &records);
        if is_finished {
            return assert_eq!(store.get_statistics().own_record_count, 50);
        }
    }
}

#[test]
fn read_error_during_compaction_keeps_the_file() {
    let (disk, store, records) = create_pending_writes();
    let garbage = create_records(100..110, 60_000);
    store.append_records(&garbage, Origin::Replica).unwrap();
    store.delete_records(&collect_ids(&garbage)).unwrap();
    disk.set_unreadable_range(FIRST_LOG_NAME, 5000..5001);
    assert!(store.run_maintenance().is_err());
    assert_records_return(&disk, &store, &records);
    assert!(!disk.read_files().contains_key(FIRST_LOG_NAME));
    assert_eq!(store.take_damaged_ranges(), []);
}

#[test]
fn records_return_with_their_file() {
    let (disk, store, records) = create_pending_writes();
    disk.mount().rename_file(FIRST_LOG_NAME, "moved").unwrap();
    assert_eq!(scrub_store(&store), (50, 50));
    run_read_retries(&store);
    assert_ne!(store.take_damaged_ranges(), []);
    disk.mount().rename_file("moved", FIRST_LOG_NAME).unwrap();
    assert_records_return(&disk, &store, &records);
}

#[test]
fn disk_that_returns_no_new_write_reports_no_damage() {
    let (disk, store, records) = create_pending_writes();
    disk.set_unreadable_range(FIRST_LOG_NAME, 0..usize::MAX);
    scrub_store(&store);
    run_read_retries(&store);
    assert_ne!(store.get_statistics().unreadable_bytes, 0);
    assert_records_return(&disk, &store, &records);
    assert_eq!(store.take_damaged_ranges(), []);
}

#[test]
fn damaged_revocation_does_not_restore_the_receipt() {
    let (disk, store, records) = create_pending_writes();
    let ids = collect_ids(&records[..1]);
    store
        .mark_saved(&[(ids.clone(), create_replicas(1))], Timestamp(1))
        .unwrap();
    store.revoke_receipts(ids.clone()).unwrap();
    let content = &disk.read_files()[FIRST_LOG_NAME];
    let id_offset = content.windows(16).rposition(|window| window == ids[0].0);
    disk.flip_bits(FIRST_LOG_NAME, id_offset.unwrap() as u64, 1);
    let store = open_store(&disk.clone_image(), LOG_FILE_BYTES);
    assert!(
        store.is_write_pending(&ids[0]),
        "the revoked receipt is valid again"
    );
}

#[test]
fn receipt_after_a_revocation_survives_a_restart() {
    let (disk, store, records) = create_pending_writes();
    let writes = [(collect_ids(&records), create_replicas(1))];
    store.mark_saved(&writes, Timestamp(1)).unwrap();
    store.revoke_receipts(collect_ids(&records)).unwrap();
    store.mark_saved(&writes, Timestamp(2)).unwrap();
    let reopened = open_store(&disk.clone_durable_image(), LOG_FILE_BYTES);
    assert_eq!(reopened.get_statistics().pending_write_count, 0);
}

#[test]
fn intact_revocation_leaves_the_other_receipts_valid() {
    let (disk, store, records) = create_pending_writes();
    let ids = collect_ids(&records);
    store
        .mark_saved(&[(ids[1..].to_vec(), create_replicas(1))], Timestamp(1))
        .unwrap();
    store
        .mark_saved(&[(vec![ids[0]], create_replicas(1))], Timestamp(1))
        .unwrap();
    store.revoke_receipts(vec![ids[0]]).unwrap();
    let image = disk.clone_durable_image();
    store.write_snapshot().unwrap();
    for image in [image, disk.clone_durable_image()] {
        let store = open_store(&image, LOG_FILE_BYTES);
        assert_eq!(store.get_statistics().pending_write_count, 1);
        assert!(store.was_write_saved(&ids[0]));
    }
}

#[test]
fn receipt_after_a_truncation_survives_a_restart() {
    let (disk, _store, records) = create_pending_writes();
    let ids = collect_ids(&records);
    let disk = disk.clone_image();
    let log_file = disk.mount().open_file(FIRST_LOG_NAME).unwrap();
    log_file.set_length(5000).unwrap();
    let store = open_store(&disk, LOG_FILE_BYTES);
    let surviving_ids = Vec::from_iter(ids.into_iter().filter(|id| store.is_write_pending(id)));
    assert!(!surviving_ids.is_empty());
    let writes = [(surviving_ids, create_replicas(1))];
    store.mark_saved(&writes, Timestamp(1)).unwrap();
    let statistics = open_store(&disk.clone_durable_image(), LOG_FILE_BYTES).get_statistics();
    assert_eq!(statistics.pending_write_count, 0);
}

#[test]
fn withdrawn_records_stay_withdrawn_when_either_frame_becomes_readable() {
    let targets = create_records(0..50, 300);
    let retractions = sign_retractions(&targets);
    for (earlier, later) in [(&targets, &retractions), (&retractions, &targets)] {
        let disk = SimulatedDisk::new(0);
        let store = open_store(&disk, LOG_FILE_BYTES);
        store.append_records(earlier, Origin::Replica).unwrap();
        disk.kill_process();
        disk.set_unreadable_range(FIRST_LOG_NAME, 4096..8192);
        let store = open_store(&disk, LOG_FILE_BYTES);
        assert!(read_all_ids(&store).len() < earlier.len());
        store.append_records(later, Origin::Replica).unwrap();
        store.run_maintenance().unwrap();
        disk.set_unreadable_range(FIRST_LOG_NAME, 0..0);
        run_read_retries(&store);
        assert_holds_exactly(&store, &retractions);
        let has_payload = |content: &[u8]| content.windows(300).any(|it| it == [b'x'; 300]);
        assert!(!disk.read_files().values().any(|it| has_payload(it)));
    }
}
