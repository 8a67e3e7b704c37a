//! The quota, a full disk and the space that compaction returns.

use lumen_core::{Timestamp, VerifiedRecord};
use lumen_sim::disk::{CrashKind, SimulatedDisk};
use lumen_store::{Origin, REPLICA_OVERHEAD_BYTES, StateFiles, Store, StoreError, StoreOptions};

use crate::support::*;

pub const QUOTA_BYTES: u64 = 1_000_000;
/// The reserved log files, and garbage too sparse to compact, each take at most 1/16 of the quota.
const MIN_RECORD_CAPACITY: u64 = QUOTA_BYTES / 8 * 7 / (400 + REPLICA_OVERHEAD_BYTES);

fn create_quota_options(quota_bytes: u64) -> StoreOptions {
    StoreOptions {
        quota_bytes,
        ..StoreOptions::default()
    }
}

/// The disk is as large as the quota, so exceeding the quota for a moment fails an operation.
pub fn create_store_with_quota() -> (SimulatedDisk, Store) {
    let disk = SimulatedDisk::new(0);
    disk.set_capacity(Some(QUOTA_BYTES));
    let store = Store::open(disk.mount(), create_quota_options(QUOTA_BYTES)).unwrap();
    (disk, store)
}

/// Appends records of 400 bytes until the store is full, and returns them.
pub fn fill_store(store: &Store, first_timestamp_us: i64, origin: Origin) -> Vec<VerifiedRecord> {
    let mut records = Vec::new();
    loop {
        let start = first_timestamp_us + records.len() as i64;
        let batch = create_records(start..start + 5, 295);
        match store.append_records(&batch, origin) {
            Err(StoreError::Full) => return records,
            result => assert_eq!(result.unwrap(), [true; 5]),
        }
        records.extend(batch);
    }
}

pub fn get_reserve_bytes(disk: &SimulatedDisk) -> u64 {
    disk.mount()
        .open_file("reserve")
        .unwrap()
        .get_length()
        .unwrap()
}

#[test]
fn deletion_and_compaction_work_at_the_quota() {
    let (disk, store) = create_store_with_quota();
    let mut records = Vec::new();
    for cycle in 0..6 {
        records.extend(fill_store(&store, cycle * 10_000, Origin::Replica));
        assert!(records.len() as u64 >= MIN_RECORD_CAPACITY);
        assert_eq!(
            store
                .append_records(&records[..1], Origin::Replica)
                .unwrap(),
            [false]
        );
        store.write_snapshot().unwrap();
        store.write_snapshot().unwrap();
        records.sort_by_key(|record| record.id().0[cycle as usize]);
        for id in collect_ids(&records.split_off(records.len() * (5 - cycle as usize) / 6)) {
            assert_eq!(store.delete_records(&[id]).unwrap(), 1);
            store.run_maintenance().unwrap();
        }
        finish_maintenance(&store, &disk, || {});
        assert_holds_exactly(&store, &records);
        assert!(
            store
                .get_statistics()
                .directory_bytes
                .abs_diff(disk.get_used_bytes() - get_reserve_bytes(&disk))
                < 1000
        );
    }
    assert!(disk.get_used_bytes() < QUOTA_BYTES / 20);
}

#[test]
fn receipts_for_a_full_outbox_fit_the_quota() {
    let (_, store) = create_store_with_quota();
    let records = fill_store(&store, 0, Origin::Own);
    store.write_snapshot().unwrap();
    for id in collect_ids(&records) {
        store
            .mark_saved(&[(vec![id], create_replicas(1))], Timestamp(1))
            .unwrap();
    }
    store.write_snapshot().unwrap();
    assert_eq!(
        store
            .list_saved_writes(Timestamp(1).., None, usize::MAX)
            .len(),
        records.len()
    );
}

#[test]
fn store_shrinks_to_a_lowered_quota() {
    let (disk, store) = create_store_with_quota();
    let mut records = fill_store(&store, 0, Origin::Replica);
    store.write_snapshot().unwrap();
    let store = Store::open(disk.mount(), create_quota_options(QUOTA_BYTES / 4)).unwrap();
    assert_eq!(fill_store(&store, 10_000, Origin::Replica), []);
    records.sort_by_key(|record| record.id());
    store
        .delete_records(&collect_ids(&records.split_off(300)))
        .unwrap();
    finish_maintenance(&store, &disk, || assert_holds_exactly(&store, &records));
    assert!(fill_store(&store, 10_000, Origin::Replica).len() > 100);
    assert!(disk.get_used_bytes() < QUOTA_BYTES / 4);
}

#[test]
fn own_records_are_stored_while_replicas_exceed_a_lowered_quota() {
    let disk = SimulatedDisk::new(0);
    let open_store = |quota_bytes| Store::open(disk.mount(), create_quota_options(quota_bytes));
    let replicas = fill_store(&open_store(QUOTA_BYTES).unwrap(), 0, Origin::Replica);
    let own_counts = Vec::from_iter((1..8).map(|start_count| {
        let store = open_store(QUOTA_BYTES / 4).unwrap();
        assert_eq!(fill_store(&store, 100_000, Origin::Replica), []);
        fill_store(&store, start_count * 10_000, Origin::Own).len()
    }));
    assert!(own_counts[0] >= 70 && own_counts[6] == 0, "{own_counts:?}");

    // Even after repeated starts, the own records alone fit the quota.
    let store = open_store(QUOTA_BYTES / 4).unwrap();
    store.delete_records(&collect_ids(&replicas)).unwrap();
    finish_maintenance(&store, &disk, || {});
    assert!(disk.get_used_bytes() < QUOTA_BYTES / 4);
}

#[test]
fn lowered_quota_holds_from_open_through_the_compaction_of_a_large_file() {
    let disk = SimulatedDisk::new(0);
    let mut records = create_records(0..1400, 295);
    let store = Store::open(disk.mount(), StoreOptions::default()).unwrap();
    store.append_records(&records, Origin::Replica).unwrap();
    assert!(disk.get_used_bytes() > QUOTA_BYTES);

    let store = Store::open(disk.mount(), create_quota_options(QUOTA_BYTES)).unwrap();
    assert!(disk.get_used_bytes() <= QUOTA_BYTES);
    let deleted_ids = collect_ids(&records.split_off(600));
    store.delete_records(&deleted_ids).unwrap();
    // A kill preserves the files as they are after `operation_count` operations.
    for operation_count in 0.. {
        let disk = disk.clone_image();
        let store = Store::open(disk.mount(), create_quota_options(QUOTA_BYTES)).unwrap();
        disk.schedule_crash(operation_count, CrashKind::ProcessKill, || {});
        let is_finished = (0..3).all(|_| store.run_maintenance().is_ok());
        disk.cancel_crash();
        let used_bytes = disk.get_used_bytes();
        assert!(
            used_bytes <= QUOTA_BYTES,
            "{used_bytes} bytes after {operation_count} operations"
        );
        if is_finished {
            assert!(!disk.read_files().contains_key(FIRST_LOG_NAME));
            return assert_holds_exactly(&open_store(&disk, 30_000), &records);
        }
    }
}

#[test]
fn other_files_count_toward_the_quota() {
    let disk = SimulatedDisk::new(0);
    disk.mount()
        .create_file("import-journal")
        .unwrap()
        .set_length(QUOTA_BYTES / 2)
        .unwrap();
    let store = Store::open(disk.mount(), create_quota_options(QUOTA_BYTES)).unwrap();
    assert!(!fill_store(&store, 0, Origin::Replica).is_empty());
    assert!(disk.get_used_bytes() < QUOTA_BYTES);
}

#[test]
fn store_opens_on_a_full_disk_and_continues_when_space_returns() {
    let disk = SimulatedDisk::new(0);
    disk.set_capacity(Some(100_000));
    let mut records = fill_store(&open_store(&disk, 30_000), 0, Origin::Replica);
    disk.lose_power();
    disk.set_capacity(Some(0));
    let store = open_store(&disk, 30_000);
    assert_holds_exactly(&store, &records);
    assert_eq!(fill_store(&store, 10_000, Origin::Replica), []);
    assert!(matches!(store.write_snapshot(), Err(StoreError::Full)));

    // The reserve for 200,000 bytes of log files takes up to 90,000.
    disk.set_capacity(Some(290_000));
    records.extend(fill_store(&store, 10_000, Origin::Replica));
    assert!(records.len() > 440);
    let stored_ids = read_all_ids(&open_store(&disk.clone_durable_image(), 30_000));
    assert!(
        collect_ids(&records)
            .iter()
            .all(|id| stored_ids.contains(id))
    );
}

#[test]
fn store_that_filled_its_disk_deletes_compacts_and_appends_again() {
    // With the second size, the whole store is one log file.
    for log_file_bytes in [30_000, 1 << 20] {
        let disk = SimulatedDisk::new(0);
        disk.set_capacity(Some(400_000));
        let store = open_store(&disk, log_file_bytes);
        let mut records = fill_store(&store, 0, Origin::Replica);
        for cycle in 1..6 {
            records.sort_by_key(|record| record.id().0[cycle as usize]);
            let deleted_ids = collect_ids(&records.split_off(records.len() * 3 / 4));
            assert_eq!(
                store.delete_records(&deleted_ids).unwrap(),
                deleted_ids.len()
            );
            finish_maintenance(&store, &disk, || assert_holds_exactly(&store, &records));
            let new_records = fill_store(&store, cycle * 10_000, Origin::Replica);
            assert!(new_records.len() > deleted_ids.len() * 3 / 4);
            records.extend(new_records);
        }
    }
}

/// Returns a disk without a free byte, its store, and the records of that store in ID order.
pub fn create_store_on_full_disk(origin: Origin) -> (SimulatedDisk, Store, Vec<VerifiedRecord>) {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, 30_000);
    let mut records = create_records(0..200, 295);
    for batch in records.chunks(5) {
        store.append_records(batch, origin).unwrap();
    }
    records.sort_by_key(|record| record.id());
    disk.set_capacity(Some(disk.get_used_bytes()));
    (disk, store, records)
}

#[test]
fn receipts_and_state_files_are_written_on_a_full_disk() {
    let (disk, store, records) = create_store_on_full_disk(Origin::Own);
    StateFiles::new(disk.mount())
        .write_value("slice", 1, &7u8)
        .unwrap();
    for id in collect_ids(&records) {
        store
            .mark_saved(&[(vec![id], create_replicas(1))], Timestamp(1))
            .unwrap();
    }
    assert_eq!(store.get_statistics().pending_write_count, 0);
}

#[test]
fn full_disk_is_compacted_after_a_power_loss_at_any_operation() {
    for operation_count in 0.. {
        let (disk, store, mut records) = create_store_on_full_disk(Origin::Replica);
        let deleted_ids = collect_ids(&records.split_off(120));
        disk.schedule_crash(operation_count, CrashKind::PowerLoss, || {});
        let is_finished = store.delete_records(&deleted_ids).is_ok()
            && store
                .append_records(&create_records(-200..0, 295), Origin::Replica)
                .is_err()
            && (0..10).all(|_| store.run_maintenance().is_ok());
        disk.cancel_crash();

        let store = open_store(&disk, 30_000);
        let filled = fill_store(&store, 10_000, Origin::Replica);
        // A refused batch that spans two log files is stored in part.
        let start = 10_000 + filled.len() as i64;
        let mut stored_part = create_records(start..start + 5, 295);
        stored_part.retain(|record| store.contains_record(&record.id().prefix()));
        records.extend(filled);
        store.delete_records(&deleted_ids).unwrap();
        finish_maintenance(&store, &disk, || {});
        records.extend(fill_store(&store, 20_000, Origin::Replica));
        assert!(records.len() >= 170, "{} records", records.len());
        records.extend(stored_part);
        assert_holds_exactly(&open_store(&disk.clone_durable_image(), 30_000), &records);
        if is_finished && operation_count > 100 {
            return;
        }
    }
}

#[test]
fn bulk_ingest_writes_a_snapshot_without_maintenance() {
    let disk = SimulatedDisk::new(0);
    let store = Store::open(disk.mount(), StoreOptions::default()).unwrap();
    let records = create_records(0..1400, 60_000);
    store
        .append_records(&records[..700], Origin::Replica)
        .unwrap();
    assert!(!disk.read_files().contains_key(SNAPSHOT_NAME));
    store
        .append_records(&records[700..], Origin::Replica)
        .unwrap();
    assert!(disk.read_files().contains_key(SNAPSHOT_NAME));
}

#[test]
fn lack_of_space_is_reported_only_until_space_is_free() {
    for (quota_bytes, disk_bytes) in [(QUOTA_BYTES, None), (100 * QUOTA_BYTES, Some(QUOTA_BYTES))] {
        let disk = SimulatedDisk::new(0);
        disk.set_capacity(disk_bytes);
        let store = Store::open(disk.mount(), create_quota_options(quota_bytes)).unwrap();
        let records = fill_store(&store, 0, Origin::Replica);
        store.run_maintenance().unwrap();
        // A record that still fits does not end the report.
        let _ = store.append_records(&create_records(-1..0, 0), Origin::Replica);
        assert!(store.is_full() && store.get_statistics().append_error.is_some());
        let ids = Vec::from_iter(records.iter().map(|record| record.id().prefix()));
        store.delete_records(&ids[..ids.len() / 2]).unwrap();
        for _ in 0..100 {
            store.run_maintenance().unwrap();
        }
        assert!(!store.is_full());
        assert_eq!(store.get_statistics().append_error, None);
    }
}

#[test]
fn store_without_preallocation_leaves_the_space_to_compact() {
    let disk = SimulatedDisk::new(0);
    disk.disable_preallocation();
    disk.set_capacity(Some(400_000));
    let store = open_store(&disk, 1 << 20);
    let mut records = fill_store(&store, 0, Origin::Replica);
    let deleted_ids = collect_ids(&records.split_off(records.len() * 3 / 4));
    store.delete_records(&deleted_ids).unwrap();
    finish_maintenance(&store, &disk, || assert_holds_exactly(&store, &records));
    assert!(!disk.read_files().contains_key(FIRST_LOG_NAME));
}

#[test]
fn store_at_its_quota_writes_a_state_file_on_a_full_disk() {
    let (disk, store) = create_store_with_quota();
    fill_store(&store, 0, Origin::Own);
    disk.set_capacity(Some(disk.get_used_bytes()));
    StateFiles::new(disk.mount())
        .write_value("value", 1, &vec![1u8; 4000])
        .unwrap();
}

#[test]
fn garbage_is_compacted_when_bulk_room_runs_out_without_a_failed_append() {
    let disk = SimulatedDisk::new(0);
    disk.set_capacity(Some(2_000_000));
    let store = open_store(&disk, 64 << 20);
    let records = fill_store(&store, 0, Origin::Replica);
    store.delete_records(&collect_ids(&records)).unwrap();
    finish_maintenance(&store, &disk, || {});
    let mut ids = Vec::new();
    for batch in records
        .chunks(5)
        .take_while(|_| store.get_bulk_room_bytes() > 0)
    {
        store.append_bulk_replicas(batch).unwrap();
        ids.extend(collect_ids(batch));
    }
    // Each deletion returns its snapshot entry at once, so catch-up takes that room too.
    store.delete_records(&ids[..ids.len() / 3]).unwrap();
    for batch in records[ids.len()..]
        .chunks(5)
        .take_while(|_| store.get_bulk_room_bytes() > 0)
    {
        store.append_bulk_replicas(batch).unwrap();
    }
    assert_eq!(store.get_bulk_room_bytes(), 0);
    finish_maintenance(&store, &disk, || {});
    assert!(store.get_bulk_room_bytes() > 100 * ids.len() as u64);
}

#[test]
fn resubmitted_pending_writes_take_no_further_space() {
    let (disk, store) = create_store_with_quota();
    let records = create_records(0..10, 20);
    let lengths = [(); 2].map(|()| {
        store.append_records(&records, Origin::Own).unwrap();
        disk.mount()
            .open_file("writes.ids")
            .unwrap()
            .get_length()
            .unwrap()
    });
    assert_eq!(lengths[0], lengths[1]);
}

/// Returns a disk with replicas, and their size.
fn create_disk_with_replicas() -> (SimulatedDisk, u64) {
    let disk = SimulatedDisk::new(0);
    let store = Store::open(disk.mount(), StoreOptions::default()).unwrap();
    let replicas = create_records(0..3000, 5000);
    store.append_records(&replicas, Origin::Replica).unwrap();
    store.write_snapshot().unwrap();
    let stored_bytes = disk.get_used_bytes() - get_reserve_bytes(&disk);
    (disk, stored_bytes)
}

#[test]
fn own_records_are_stored_if_a_lowered_quota_leaves_whole_log_files() {
    let (disk, stored_bytes) = create_disk_with_replicas();
    for permille in (1025..1090).step_by(3) {
        let (disk, options) = (
            disk.clone_image(),
            create_quota_options(stored_bytes * permille / 1000),
        );
        for timestamp_us in 0..2 {
            let store = Store::open(disk.mount(), options.clone()).unwrap();
            let records = create_records(timestamp_us..timestamp_us + 1, 30_000);
            let result = store.append_records(&records, Origin::Own);
            assert!(result.is_ok(), "permille is {permille}: {result:?}");
        }
    }
}

#[test]
fn own_records_are_stored_within_a_quota_slightly_above_the_store_size() {
    let (disk, stored_bytes) = create_disk_with_replicas();
    for percentage in 102..=110 {
        let (disk, quota_bytes) = (disk.clone_image(), stored_bytes * percentage / 100);
        for start_count in 1..6 {
            let store = Store::open(disk.mount(), create_quota_options(quota_bytes)).unwrap();
            if start_count == 1 {
                let result = store.append_records(&create_records(500..501, 8), Origin::Own);
                assert!(result.is_ok(), "percentage is {percentage}: {result:?}");
            }
            fill_store(&store, start_count * 10_000, Origin::Own);
            let used_bytes = disk.get_used_bytes();
            assert!(
                used_bytes <= quota_bytes,
                "used_bytes is {used_bytes} of {quota_bytes}"
            );
        }
    }
}

#[test]
fn author_reports_the_density_that_its_records_have_as_replicas() {
    let [own_bytes, replica_bytes] = [Origin::Own, Origin::Replica].map(|origin| {
        let (_disk, store) = create_store_with_quota();
        store
            .append_records(&create_records(0..100, 295), origin)
            .unwrap();
        store.estimate_range_bytes(lumen_core::AddressRange::FULL)
    });
    assert!(
        (own_bytes / replica_bytes - 1.0).abs() < 0.01,
        "{own_bytes} and {replica_bytes}"
    );
}
