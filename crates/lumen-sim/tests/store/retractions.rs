//! Withdrawn records leave the index and the files, and stay away, under crashes and restores.

use lumen_core::{RecordId, Retraction, SecretKey, Timestamp, VerifiedRecord};
use lumen_sim::disk::{CrashKind, SimulatedDisk};
use lumen_store::{Origin, Store, StoreError, WriteState};

use crate::support::*;

const LOG_FILE_BYTES: u64 = 16_000;

pub fn sign_retraction(key_seed: u8, target: &VerifiedRecord) -> VerifiedRecord {
    let retraction = Retraction {
        target: target.id(),
        successor: None,
    };
    let key = SecretKey::from_bytes([key_seed; 32]);
    VerifiedRecord::sign_retraction(&key, target.timestamp(), retraction)
}

pub fn sign_retractions(targets: &[VerifiedRecord]) -> Vec<VerifiedRecord> {
    targets.iter().map(|it| sign_retraction(1, it)).collect()
}

/// Records with distinct payloads that span several sectors, and have bytes that frames escape.
pub fn create_distinct_records(record_count: i64) -> Vec<VerifiedRecord> {
    let create_payload = |index| [format!("<{index}>").repeat(200).as_bytes(), &[0xf5; 5]].concat();
    Vec::from_iter((0..record_count).map(|index| create_record(index, &create_payload(index))))
}

pub fn has_payload(disk: &SimulatedDisk, record: &VerifiedRecord) -> bool {
    disk.contains_bytes(&record.payload()[..12])
}

#[track_caller]
fn assert_no_loss(store: &Store) {
    let statistics = store.get_statistics();
    assert_eq!(store.take_damaged_ranges(), []);
    assert_eq!(store.list_missing_own_records(), []);
    assert_eq!(
        (
            statistics.missing_saved_record_count,
            store.get_lost_write_count()
        ),
        (0, 0)
    );
}

/// The targets are a saved write, a pending write, a replica that became a write, and a replica.
fn store_records(disk: &SimulatedDisk, records: &[VerifiedRecord]) {
    let store = open_store(disk, LOG_FILE_BYTES);
    store
        .append_records(&records[2..], Origin::Replica)
        .unwrap();
    store.append_records(&records[..3], Origin::Own).unwrap();
    let receipt = (collect_ids(&records[..1]), create_replicas(1));
    store.mark_saved(&[receipt], Timestamp(1)).unwrap();
    store.write_snapshot().unwrap();
}

#[test]
fn only_a_retraction_by_the_author_withdraws_in_any_order_of_arrival() {
    let target = create_record(5, b"orchid");
    let real = sign_retraction(1, &target);
    let retraction = Retraction {
        target: target.id(),
        successor: Some(RecordId([7; 32])),
    };
    let key = SecretKey::from_bytes([1; 32]);
    let second = VerifiedRecord::sign_retraction(&key, target.timestamp(), retraction);
    let records = [
        target.clone(),
        real.clone(),
        second.to_unmatched_form(),
        sign_retraction(2, &target).to_unmatched_form(),
        sign_retraction(1, &real).to_unmatched_form(),
    ];
    for number in 0..625 {
        let sequence = [1, 5, 25, 125].map(|divisor| records[number / divisor % 5].clone());
        let [has_target, has_real, has_second] =
            [0, 1, 2].map(|it| sequence.contains(&records[it]));
        let mut expected = sequence.to_vec();
        expected.retain(|it| *it != target || !(has_real || has_second));
        expected.extend((has_second && (has_target || has_real)).then(|| second.clone()));
        for batch_length in [1, 2, 4] {
            let store = open_store(&SimulatedDisk::new(0), LOG_FILE_BYTES);
            for batch in sequence.chunks(batch_length) {
                store.append_records(batch, Origin::Replica).unwrap();
            }
            assert_holds_exactly(&store, &expected);
        }
    }
}

#[test]
fn submitted_retraction_is_matched_only_by_its_target_or_a_matched_retraction() {
    let store = open_store(&SimulatedDisk::new(0), LOG_FILE_BYTES);
    let targets = create_distinct_records(5);
    let real = sign_retractions(&targets);
    let stored = [
        targets[0].clone(),
        real[1].clone(),
        real[2].to_unmatched_form(),
    ];
    store.append_records(&stored, Origin::Replica).unwrap();
    let mut request = real.clone();
    request.extend([targets[3].clone(), sign_retraction(1, &real[1])]);
    request.extend(targets.iter().map(|it| sign_retraction(2, it)));
    store
        .match_retractions(&mut Vec::from_iter(&mut request))
        .unwrap();
    request.retain(|it| !it.is_unmatched_retraction());
    assert_eq!(
        request,
        [&real[0], &real[1], &real[3], &targets[3]].map(Clone::clone)
    );
}

#[test]
fn crash_while_matching_leaves_each_target_or_its_matched_retraction() {
    let records = create_distinct_records(40);
    let retractions = sign_retractions(&records[..4]);
    let unmatched = Vec::from_iter(retractions.iter().map(VerifiedRecord::to_unmatched_form));
    for operation_index in 0.. {
        let disk = SimulatedDisk::new(operation_index);
        store_records(&disk, &records);
        let store = open_store(&disk, LOG_FILE_BYTES);
        disk.schedule_crash(operation_index, CrashKind::PowerLoss, || {});
        if store.append_records(&unmatched, Origin::Replica).is_ok() {
            return assert!(operation_index > 6);
        }
        let store = open_store(&disk, LOG_FILE_BYTES);
        let is_stored = |record: &VerifiedRecord| store.contains_record(&record.id().prefix());
        assert!((0..4).all(|index| is_stored(&records[index]) || is_stored(&retractions[index])));
        finish_maintenance(&store, &disk, || {});
        assert_no_loss(&store);
        for index in 0..4 {
            let is_withdrawn = is_stored(&unmatched[index]);
            assert_eq!(is_stored(&retractions[index]), is_withdrawn);
            assert_eq!(has_payload(&disk, &records[index]), !is_withdrawn);
        }
    }
}

#[test]
fn crash_at_every_operation_of_a_withdrawal_loses_nothing_and_leaves_no_bytes() {
    let records = create_distinct_records(40);
    let (targets, others) = records.split_at(4);
    let retractions = sign_retractions(targets);
    let withdraw_records = |disk: &SimulatedDisk| {
        let store = Store::open(disk.mount(), create_options(LOG_FILE_BYTES))?;
        store.append_records(&retractions, Origin::Replica)?;
        store.run_maintenance()?;
        store.write_snapshot()?;
        Ok::<_, StoreError>(())
    };
    for operation_index in 0.. {
        for variant in 0..16 {
            println!("variant {variant} at operation {operation_index}");
            let disk = SimulatedDisk::new(operation_index << 8 | variant);
            store_records(&disk, &records);
            let kind = if variant < 2 {
                CrashKind::ProcessKill
            } else {
                CrashKind::PowerLoss
            };
            disk.schedule_crash(operation_index, kind, || {});
            if withdraw_records(&disk).is_ok() && operation_index > 0 && variant == 15 {
                return assert!(operation_index > 20);
            }
            disk.cancel_crash();
            if variant % 2 == 1 {
                disk.mount().remove_file(SNAPSHOT_NAME).unwrap();
            }
            let store = open_store(&disk, LOG_FILE_BYTES);
            finish_maintenance(&store, &disk, || {});
            assert_no_loss(&store);
            let mut expected = others.to_vec();
            for (target, retraction) in targets.iter().zip(&retractions) {
                let is_withdrawn = store.contains_record(&retraction.id().prefix());
                assert_eq!(has_payload(&disk, target), !is_withdrawn);
                expected.push(if is_withdrawn { retraction } else { target }.clone());
            }
            assert_holds_exactly(&store, &expected);
            assert_eq!(scrub_store(&store), (40, 0));
        }
    }
}

#[test]
fn withdrawn_write_stays_withdrawn_after_a_late_save_a_repeat_a_compaction_and_a_rebuild() {
    let (disk, records) = (SimulatedDisk::new(0), create_distinct_records(40));
    store_records(&disk, &records);
    let (ids, retractions) = (collect_ids(&records[..3]), sign_retractions(&records[..3]));
    let mut store = open_store(&disk, LOG_FILE_BYTES);
    store.append_records(&retractions, Origin::Replica).unwrap();
    store
        .mark_saved(&[(ids.clone(), create_replicas(1))], Timestamp(2))
        .unwrap();
    store.revoke_receipts(ids.clone()).unwrap();
    assert_eq!(
        store.append_records(&records[..3], Origin::Own).unwrap(),
        [false; 3]
    );
    store
        .delete_records(&collect_ids(&[&records[..], &retractions].concat()))
        .unwrap();
    for step in 0..4 {
        assert_no_loss(&store);
        assert_holds_exactly(&store, &retractions);
        assert_eq!(store.get_statistics().pending_write_count, 3);
        assert_eq!(store.list_saved_writes(.., None, 9), []);
        for id in &ids {
            assert_eq!(
                store.get_write_state(id).unwrap(),
                Some(WriteState::Withdrawn)
            );
        }
        finish_maintenance(&store, &disk, || {});
        store.write_snapshot().unwrap();
        if step % 2 == 1 {
            disk.mount().remove_file(SNAPSHOT_NAME).unwrap();
        }
        store = open_store(&disk, LOG_FILE_BYTES);
    }
    assert!(!disk.read_files().contains_key(FIRST_LOG_NAME));
    assert!(!records.iter().any(|record| has_payload(&disk, record)));
}

#[test]
fn erasure_rewrites_no_file_and_covers_a_deleted_copy() {
    let (disk, records) = (SimulatedDisk::new(0), create_distinct_records(200));
    let store = open_store(&disk, LOG_FILE_BYTES);
    store.append_records(&records, Origin::Replica).unwrap();
    store.delete_records(&collect_ids(&records[..1])).unwrap();
    store
        .append_records(&records[..1], Origin::Replica)
        .unwrap();
    finish_maintenance(&store, &disk, || {});
    let (log_bytes, targets) = (
        store.get_log_bytes(),
        [0, 50, 100].map(|it| records[it].clone()),
    );
    store
        .append_records(&sign_retractions(&targets), Origin::Replica)
        .unwrap();
    store.run_maintenance().unwrap();
    assert!(!targets.iter().any(|record| has_payload(&disk, record)));
    finish_maintenance(&store, &disk, || {});
    assert!(store.get_end_cursor().file_number() as u64 <= log_bytes / LOG_FILE_BYTES + 1);
    assert!(disk.read_files().contains_key(FIRST_LOG_NAME));
    assert_eq!(store.read_retractions(&targets[1].id()).unwrap().len(), 1);
    assert_eq!(store.read_retractions(&RecordId([0; 32])).unwrap(), []);
}

#[test]
fn backup_copied_over_the_directory_does_not_bring_back_a_withdrawn_record() {
    let (disk, records) = (SimulatedDisk::new(0), create_distinct_records(80));
    store_records(&disk, &records[..40]);
    let (backup, retractions) = (disk.clone_image(), sign_retractions(&records[..4]));
    let store = open_store(&disk, LOG_FILE_BYTES);
    store
        .append_records(&records[40..], Origin::Replica)
        .unwrap();
    store.append_records(&retractions, Origin::Replica).unwrap();
    finish_maintenance(&store, &disk, || {});
    backup.copy_files_to(&disk);
    assert!(has_payload(&disk, &records[3]));
    let store = open_store(&disk, LOG_FILE_BYTES);
    finish_maintenance(&store, &disk, || {});
    assert!(!records[..4].iter().any(|record| has_payload(&disk, record)));
    assert!(
        records[4..40]
            .iter()
            .all(|it| store.contains_record(&it.id().prefix()))
    );
}

#[test]
fn target_whose_removal_was_not_durable_is_absent_after_open() {
    let records = create_distinct_records(40);
    let (targets, retractions) = (&records[..4], sign_retractions(&records[..4]));
    let mut interrupted_count = 0;
    for success_count in 0..12 {
        let disk = SimulatedDisk::new(0);
        store_records(&disk, &records);
        let store = open_store(&disk, LOG_FILE_BYTES);
        disk.fail_syncs(success_count, u64::MAX);
        let result = store.append_records(&retractions, Origin::Replica);
        let store = open_store(&disk.clone_durable_image(), LOG_FILE_BYTES);
        for (target, retraction) in targets.iter().zip(&retractions) {
            let is_withdrawn = store.contains_record(&retraction.id().prefix());
            assert_eq!(store.contains_record(&target.id().prefix()), !is_withdrawn);
            interrupted_count += u32::from(is_withdrawn && result.is_err());
        }
        assert_no_loss(&store);
    }
    assert_ne!(interrupted_count, 0);
}
