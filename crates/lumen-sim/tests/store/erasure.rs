//! Erasure after a torn write, and a power loss that garbles the pages of an erasure.

use lumen_core::VerifiedRecord;
use lumen_sim::disk::{CrashKind, SimulatedDisk};
use lumen_store::{LogItem, Origin, StateFiles, Store, parse_log_file};

use crate::retractions::{create_distinct_records, has_payload, sign_retractions};
use crate::support::*;

const PAGE_BYTES: usize = 4096;
const LOG_FILE_BYTES: u64 = 1 << 20;

fn overwrite_log(disk: &SimulatedDisk, bytes: &[u8], offset: usize) {
    let file = disk.mount().open_file(FIRST_LOG_NAME).unwrap();
    file.write_all_at(bytes, offset as u64).unwrap();
    file.sync_data().unwrap();
}

#[test]
fn remains_of_a_torn_write_keep_no_withdrawn_payload() {
    let records = create_distinct_records(200);
    let (earlier, torn) = records.split_at(190);
    let mut torn_count = 0;
    for operation_count in 0..8 {
        for seed in 0..20 {
            let disk = SimulatedDisk::new(seed);
            let store = open_store(&disk, LOG_FILE_BYTES);
            store.append_records(earlier, Origin::Replica).unwrap();
            disk.schedule_crash(operation_count, CrashKind::PowerLoss, || {});
            drop(store.append_records(torn, Origin::Replica));
            disk.cancel_crash();
            // An odd seed restarts again before the first maintenance.
            if seed % 2 == 1 {
                open_store(&disk, LOG_FILE_BYTES);
            }
            let store = open_store(&disk, LOG_FILE_BYTES);
            let is_torn = |it: &VerifiedRecord| {
                has_payload(&disk, it) && !store.contains_record(&it.id().prefix())
            };
            torn_count += torn.iter().filter(|it| is_torn(it)).count();
            let retractions = sign_retractions(torn);
            store.append_records(&retractions, Origin::Replica).unwrap();
            finish_maintenance(&store, &disk, || {});
            assert!(!torn.iter().any(|record| has_payload(&disk, record)));
            assert_eq!(store.take_damaged_ranges(), []);
            assert_holds_exactly(&store, &[earlier, &retractions].concat());
        }
    }
    assert_ne!(torn_count, 0);
}

#[test]
fn power_loss_that_garbles_the_pages_of_an_erasure_loses_no_neighbor() {
    let mut records = create_distinct_records(60);
    let all_records = records.clone();
    let targets = [59, 31, 30, 12, 10, 0].map(|index| records.remove(index));
    records.extend(sign_retractions(&targets));
    let mut garbled_count = 0;
    for operation_count in 0.. {
        let disk = SimulatedDisk::new(operation_count);
        let store = open_store(&disk, LOG_FILE_BYTES);
        store.append_records(&all_records, Origin::Replica).unwrap();
        store.append_records(&records, Origin::Replica).unwrap();
        disk.schedule_crash(operation_count, CrashKind::ProcessKill, || {});
        if store.run_maintenance().is_ok() {
            return assert!(garbled_count > 10);
        }
        let (cached, disk) = (disk.read_files(), disk.clone_durable_image());
        let durable = disk.read_files()[FIRST_LOG_NAME].clone();
        for (index, page) in durable.chunks(PAGE_BYTES).enumerate() {
            if !cached[FIRST_LOG_NAME][index * PAGE_BYTES..].starts_with(page) {
                overwrite_log(&disk, &vec![0xa5; page.len()], index * PAGE_BYTES);
                garbled_count += 1;
            }
        }
        let store = open_store(&disk, LOG_FILE_BYTES);
        assert_holds_exactly(&store, &records);
        assert_eq!(store.take_damaged_ranges(), []);
        finish_maintenance(&store, &disk, || {});
        assert!(!targets.iter().any(|record| has_payload(&disk, record)));
        assert!(!(disk.read_files().keys()).any(|name| name.starts_with("erasure")));
    }
}

#[test]
#[should_panic(expected = "a durable record is lost")]
fn known_issue_power_loss_that_garbles_the_page_of_an_append_damages_earlier_records() {
    let (disk, records) = (SimulatedDisk::new(0), create_distinct_records(2));
    let store = open_store(&disk, LOG_FILE_BYTES);
    (store.append_records(&records[..1], Origin::Replica)).unwrap();
    let image = disk.clone_durable_image();
    (store.append_records(&records[1..], Origin::Replica)).unwrap();
    let [durable, cached] = [&image, &disk].map(|it| it.read_files()[FIRST_LOG_NAME].clone());
    for (index, page) in durable.chunks(PAGE_BYTES).enumerate() {
        if cached.chunks(PAGE_BYTES).nth(index) != Some(page) {
            overwrite_log(&image, &vec![0xa5; page.len()], index * PAGE_BYTES);
        }
    }
    let store = open_store(&image, LOG_FILE_BYTES);
    let has_record = store.contains_record(&records[0].id().prefix());
    assert!(has_record, "a durable record is lost");
}

#[test]
fn torn_erasure_of_an_earlier_release_is_finished_also_after_a_write_error() {
    let (disk, records) = (SimulatedDisk::new(0), create_distinct_records(5));
    let store = open_store(&disk, LOG_FILE_BYTES);
    store.append_records(&records, Origin::Replica).unwrap();
    store.delete_records(&collect_ids(&records[..1])).unwrap();
    let content = disk.read_files()[FIRST_LOG_NAME].to_vec();
    let items = parse_log_file(FIRST_LOG_NAME, content.into()).unwrap();
    let find_record = |item| match item {
        LogItem::Frame(frame) if frame.length > 500 => Some(frame),
        _ => None,
    };
    let frame = items.into_iter().find_map(find_record).unwrap();
    overwrite_log(&disk, &[0; 100], frame.offset as usize + 300);
    let frames = vec![(
        frame.offset,
        frame.length as usize,
        records[0].id().prefix(),
    )];
    (StateFiles::new(disk.mount()).write_value("erasure", 1, &(0u32, frames))).unwrap();
    // A replay without the repair would take the torn frame for damage.
    disk.set_unwritable_range(FIRST_LOG_NAME, 300..301);
    assert!(Store::open(disk.mount(), create_options(LOG_FILE_BYTES)).is_err());
    disk.set_unwritable_range(FIRST_LOG_NAME, 0..0);
    let store = open_store(&disk, LOG_FILE_BYTES);
    assert!(!has_payload(&disk, &records[0]));
    assert_eq!(store.take_damaged_ranges(), []);
    assert_holds_exactly(&store, &records[1..]);
}
