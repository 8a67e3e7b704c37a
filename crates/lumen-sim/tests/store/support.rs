//! Constructors and checks that several test modules use.

use std::collections::BTreeSet;
use std::ops::Range;

use lumen_core::{AddressRange, IdPrefix, PeerId, SecretKey, Timestamp, VerifiedRecord};
use lumen_sim::disk::SimulatedDisk;
use lumen_store::{LogCursor, Replica, Store, StoreOptions};

pub const FIRST_LOG_NAME: &str = "records-0000000.log";
pub const LOG_END_NAME: &str = "log.end";
pub const SNAPSHOT_NAME: &str = "index.snapshot";

pub fn create_options(log_file_bytes: u64) -> StoreOptions {
    StoreOptions {
        log_file_bytes,
        ..StoreOptions::default()
    }
}

pub fn open_store(disk: &SimulatedDisk, log_file_bytes: u64) -> Store {
    Store::open(disk.mount(), create_options(log_file_bytes)).unwrap()
}

/// Like [`open_store`] after the starts that a read error at unknown records fails.
pub fn open_unreadable_store(disk: &SimulatedDisk, log_file_bytes: u64) -> Store {
    let try_open = |_| Store::open(disk.mount(), create_options(log_file_bytes)).ok();
    (0..3).find_map(try_open).expect("the third start succeeds")
}

pub fn create_record(timestamp_us: i64, payload: &[u8]) -> VerifiedRecord {
    VerifiedRecord::sign(
        &SecretKey::from_bytes([1; 32]),
        Timestamp(timestamp_us),
        payload,
    )
    .unwrap()
}

pub fn create_records(timestamps_us: Range<i64>, payload_bytes: usize) -> Vec<VerifiedRecord> {
    timestamps_us
        .map(|timestamp_us| create_record(timestamp_us, &vec![b'x'; payload_bytes]))
        .collect()
}

pub fn create_replicas(seed: u8) -> Vec<Replica> {
    (0..3)
        .map(|index| Replica {
            peer_id: PeerId([seed; 32]),
            machine_id: format!("machine-{index}").into(),
        })
        .collect()
}

pub fn collect_ids(records: &[VerifiedRecord]) -> Vec<IdPrefix> {
    records.iter().map(|record| record.id().prefix()).collect()
}

/// The IDs of the indexed records that are readable.
pub fn read_all_ids(store: &Store) -> BTreeSet<IdPrefix> {
    let entries: Vec<_> = store.get_index().iter_range(AddressRange::FULL).collect();
    store
        .read_records(&entries)
        .unwrap()
        .iter()
        .map(|record| record.id().prefix())
        .collect()
}

#[track_caller]
pub fn assert_holds_exactly(store: &Store, records: &[VerifiedRecord]) {
    assert_eq!(
        read_all_ids(store),
        collect_ids(records).into_iter().collect()
    );
}

/// Runs a whole scrub pass in small steps. Returns the checked and the damaged record count.
pub fn scrub_store(store: &Store) -> (u64, u64) {
    let (mut next_cursor, mut checked_count, mut damaged_count) =
        (Some(LogCursor::default()), 0, 0);
    while let Some(cursor) = next_cursor {
        let report;
        (report, next_cursor) = store.scrub_log(cursor, 700).unwrap();
        checked_count += report.checked_record_count;
        damaged_count += report.damaged_record_count;
    }
    (checked_count, damaged_count)
}

/// Runs maintenance until it changes nothing, calling `check` after every step.
pub fn finish_maintenance(store: &Store, disk: &SimulatedDisk, check: impl Fn()) {
    for _ in 0..1000 {
        let operation_count = disk.get_operation_count();
        store.run_maintenance().unwrap();
        check();
        if disk.get_operation_count() == operation_count {
            return;
        }
    }
    panic!("maintenance does not terminate");
}

/// Runs enough maintenance calls to repeat every failed read.
pub fn run_read_retries(store: &Store) {
    for _ in 0..100 {
        store.run_maintenance().unwrap();
    }
}
