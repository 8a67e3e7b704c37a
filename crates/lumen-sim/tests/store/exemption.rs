//! Retractions and receipts at the quota and on a full disk, and the reserve that they borrow.

use lumen_core::{Retraction, SecretKey, Timestamp, VerifiedRecord};
use lumen_sim::disk::SimulatedDisk;
use lumen_store::{Origin, StateFiles, Store, StoreError, StoreOptions};

use crate::retractions::{create_distinct_records, has_payload, sign_retraction, sign_retractions};
use crate::space::*;
use crate::support::*;

/// Leaves no room for the shortest record.
fn fill_remaining_room(store: &Store, origin: Origin) {
    for timestamp_us in 1_000_000.. {
        if (store.append_records(&[create_record(timestamp_us, b"")], origin)).is_err() {
            return;
        }
    }
}

#[test]
fn bulk_withdrawal_stays_within_a_full_quota_or_disk_and_frees_space() {
    for quota_bytes in [QUOTA_BYTES, 100 * QUOTA_BYTES] {
        for origin in [Origin::Replica, Origin::Own] {
            // The capacity fails any operation that would exceed the smaller quota.
            let disk = SimulatedDisk::new(0);
            disk.set_capacity(Some(QUOTA_BYTES));
            let options = StoreOptions {
                quota_bytes,
                ..StoreOptions::default()
            };
            let store = Store::open(disk.mount(), options).unwrap();
            let mut records = fill_store(&store, 0, origin);
            let save_writes = |records: &[VerifiedRecord]| {
                let receipt = (collect_ids(records), create_replicas(1));
                store.mark_saved(&[receipt], Timestamp(1)).unwrap();
            };
            save_writes(&records);
            records.extend(fill_store(&store, 10_000, origin));
            fill_remaining_room(&store, origin);
            records.sort_by_key(|record| record.id());
            for retractions in sign_retractions(&records).chunks(200) {
                let new_flags = store.append_records(retractions, origin).unwrap();
                assert!(!new_flags.contains(&false));
                save_writes(retractions);
            }
            finish_maintenance(&store, &disk, || {});
            assert!(!disk.contains_bytes(&[b'x'; 20]));
            assert!(fill_store(&store, 20_000, origin).len() > records.len() / 10);
        }
    }
}

#[test]
fn full_store_takes_one_retraction_in_both_forms_for_each_stored_record() {
    let (_disk, store) = create_store_with_quota();
    let targets = fill_store(&store, 0, Origin::Replica);
    fill_remaining_room(&store, Origin::Replica);
    let [first, second] = [None, Some(targets[1].id())].map(|successor| {
        let (key, target) = (SecretKey::from_bytes([1; 32]), targets[0].id());
        VerifiedRecord::sign_retraction(&key, Timestamp(0), Retraction { target, successor })
    });
    let records = [
        first,
        second,
        sign_retraction(2, &targets[1]).to_unmatched_form(),
        sign_retraction(1, &create_record(-1, b"absent")),
        create_record(-2, b"new"),
    ];
    let result = store.append_bulk_replicas(&records);
    assert!(matches!(result, Err(StoreError::Full)));
    let is_stored = |record: &VerifiedRecord| store.contains_record(&record.id().prefix());
    assert_eq!(
        records.each_ref().map(is_stored),
        [true, false, false, false, false]
    );
    assert!(!is_stored(&targets[0]) && is_stored(&targets[1]));
    let result = store.append_bulk_replicas(&[records[0].to_unmatched_form()]);
    assert_eq!(result.unwrap(), [true]);
}

#[test]
fn full_store_keeps_a_record_whose_successor_it_refuses() {
    let (_disk, store) = create_store_with_quota();
    let target = fill_store(&store, 0, Origin::Own).remove(0);
    let successor = create_record(0, &[b'y'; 30_000]);
    let retraction = Retraction {
        target: target.id(),
        successor: Some(successor.id()),
    };
    let key = SecretKey::from_bytes([1; 32]);
    let retraction = VerifiedRecord::sign_retraction(&key, target.timestamp(), retraction);
    let result = store.append_records(&[successor, retraction], Origin::Own);
    assert!(matches!(result, Err(StoreError::Full)));
    assert!(store.contains_record(&target.id().prefix()));
}

#[test]
fn repeated_receipts_stay_within_the_quota_without_maintenance() {
    let (_disk, store) = create_store_with_quota();
    let records = create_records(0..500, 10);
    store.append_records(&records, Origin::Own).unwrap();
    for saved_at_us in 1..400 {
        let receipt = (collect_ids(&records), create_replicas(1));
        store
            .mark_saved(&[receipt], Timestamp(saved_at_us))
            .unwrap();
    }
    assert_holds_exactly(&store, &records);
}

#[test]
fn reserve_outlasts_its_use_on_a_disk_that_cannot_allocate_all_free_space() {
    let (disk, _store, _) = create_store_on_full_disk(Origin::Own);
    disk.set_unallocatable_bytes(1000);
    let initial_bytes = get_reserve_bytes(&disk);
    for value in 0..5u8 {
        (StateFiles::new(disk.mount()).write_value("slice", 1, &value)).unwrap();
        // Another program takes the free space.
        disk.set_capacity(Some(disk.get_used_bytes()));
    }
    assert!(get_reserve_bytes(&disk) > initial_bytes - 12_000);
}

#[test]
#[should_panic(expected = "the directory exceeds the quota")]
fn known_issue_withdrawal_of_short_records_exceeds_the_quota() {
    let disk = SimulatedDisk::new(0);
    let options = StoreOptions {
        quota_bytes: QUOTA_BYTES,
        ..StoreOptions::default()
    };
    let store = Store::open(disk.mount(), options).unwrap();
    let records = (0..).map(|timestamp_us| create_record(timestamp_us, b""));
    let records = Vec::from_iter(records.take_while(|record| {
        (store.append_records(std::slice::from_ref(record), Origin::Replica)).is_ok()
    }));
    let sign_correction = |record: &VerifiedRecord| {
        let (target, successor) = (record.id(), Some(records[0].id()));
        let key = SecretKey::from_bytes([1; 32]);
        VerifiedRecord::sign_retraction(&key, record.timestamp(), Retraction { target, successor })
    };
    for part in records.chunks(200) {
        let retractions = Vec::from_iter(part.iter().map(sign_correction));
        // A peer without the targets has published them.
        let retractions = Vec::from_iter(retractions.iter().map(|it| it.to_unmatched_form()));
        store.append_records(&retractions, Origin::Replica).unwrap();
    }
    finish_maintenance(&store, &disk, || {});
    let byte_count = disk.get_used_bytes();
    assert!(
        byte_count <= QUOTA_BYTES,
        "the directory exceeds the quota: {byte_count} bytes"
    );
}

/// Withdraws a tenth of the records of a store on a full disk, after another program has taken all but
/// `reserve_bytes` of its reserve. That program also takes the free space between the store's calls.
fn withdraw_beside_another_program(reserve_bytes: u64) {
    let disk = SimulatedDisk::new(0);
    let open_store = || Store::open(disk.mount(), StoreOptions::default()).unwrap();
    let (store, records) = (open_store(), create_distinct_records(3000));
    store.append_records(&records, Origin::Replica).unwrap();
    let reserve = disk.mount().open_file("reserve").unwrap();
    reserve.set_length(reserve_bytes).unwrap();
    let take_free_space = || disk.set_capacity(Some(disk.get_used_bytes()));
    take_free_space();
    let withdrawn = Vec::from_iter(records.iter().step_by(10).cloned());
    for retractions in sign_retractions(&withdrawn).chunks(30) {
        (store.append_records(retractions, Origin::Replica)).expect("the disk takes a retraction");
        take_free_space();
        // A compaction fails.
        let _ = store.run_maintenance();
        take_free_space();
    }
    assert!(!withdrawn.iter().any(|it| has_payload(&disk, it)));
    assert!(reserve_bytes <= 1 << 20 || get_reserve_bytes(&disk) > 300_000);
    drop(store);
    open_store();
}

#[test]
fn failed_compaction_leaves_the_reserve_for_withdrawals() {
    // A compaction copies about 2 MB at a time, and keeps what it has copied.
    for reserve_bytes in [1 << 20, 1_900_000, 2_100_000, 2_400_000] {
        withdraw_beside_another_program(reserve_bytes);
    }
}

#[test]
#[should_panic(expected = "the disk takes a retraction")]
fn known_issue_store_withdraws_nothing_once_another_program_has_taken_its_reserve() {
    withdraw_beside_another_program(0);
}

#[test]
fn state_files_are_replaced_on_a_disk_without_free_inodes() {
    let disk = SimulatedDisk::new(0);
    let (_store, files) = (open_store(&disk, 1 << 20), StateFiles::new(disk.mount()));
    lumen_store::reserve_inodes(&*disk.mount());
    files.write_value("voters", 1, &0u8).unwrap();
    for value in 1..10u8 {
        disk.set_inodes_exhausted(true);
        files.write_value("voters", 1, &value).unwrap();
        assert_eq!(files.read_value("voters", 1).unwrap(), Some(value));
    }
}

#[test]
fn lack_of_an_inode_for_the_next_log_file_is_a_disk_failure() {
    let disk = SimulatedDisk::new(0);
    let (store, records) = (open_store(&disk, 10_000), create_records(0..3, 10_000));
    disk.set_inodes_exhausted(true);
    assert!(store.append_records(&records, Origin::Replica).is_err());
    assert!(store.run_maintenance().is_err() && store.has_disk_failed());
    disk.set_inodes_exhausted(false);
    store.run_maintenance().unwrap();
    store.append_records(&records, Origin::Replica).unwrap();
    assert!(!store.has_disk_failed());
}
