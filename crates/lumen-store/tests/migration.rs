//! A store written by release 0.1.0, with 30 own records and 60 replicas. Never regenerate it.

use std::fs;
use std::path::Path;

use lumen_core::{AddressRange, IdPrefix, PublicKey};
use lumen_store::{OsFileSystem, Store, StoreOptions, compute_author_tag};
use tempfile::TempDir;

const LOG_NAME: &str = "records-0000000.log";
const SNAPSHOT_NAME: &str = "index.snapshot";

fn copy_store() -> TempDir {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/snapshot-version-1");
    let directory = tempfile::tempdir().unwrap();
    for name in [LOG_NAME, SNAPSHOT_NAME] {
        fs::copy(source.join(name), directory.path().join(name)).unwrap();
    }
    directory
}

/// Opens the store, and asserts that it has `expected_count` readable records with the right tags.
fn open_and_check_store(directory: &TempDir, expected_count: usize) -> Store {
    let file_system = OsFileSystem::open(directory.path()).unwrap();
    let store = Store::open(file_system, StoreOptions::default()).unwrap();
    let index = store.get_index();
    let entries = Vec::from_iter(index.iter_range(AddressRange::FULL));
    let records = store.read_records(&entries).unwrap();
    assert_eq!([entries.len(), records.len()], [expected_count; 2]);
    for record in records {
        let id = record.id().prefix();
        let tag = index.get(&id).unwrap().author_tag;
        assert_eq!(tag, compute_author_tag(&record.author(), &id));
    }
    store
}

#[test]
fn snapshot_of_version_1_gets_author_tags_once() {
    let directory = copy_store();
    for _ in 0..2 {
        let statistics = open_and_check_store(&directory, 90).get_statistics();
        assert_eq!(statistics.own_record_count, 30);
        assert_eq!(statistics.pending_write_count, 0);
        assert_eq!(statistics.damaged_record_count, 0);
        let snapshot = fs::read(directory.path().join(SNAPSHOT_NAME)).unwrap();
        assert_eq!(snapshot[..2], 3u16.to_le_bytes());
    }
}

#[test]
fn migration_reports_a_damaged_record_and_a_missing_log_file() {
    let directory = copy_store();
    let path = directory.path().join(LOG_NAME);
    let mut log = fs::read(&path).unwrap();
    log[200] ^= 1;
    fs::write(&path, log).unwrap();
    let ranges = open_and_check_store(&directory, 89).take_damaged_ranges();
    assert_eq!(Vec::from_iter(ranges.iter().map(|it| it.length())), [1]);

    let directory = copy_store();
    fs::remove_file(directory.path().join(LOG_NAME)).unwrap();
    let ranges = open_and_check_store(&directory, 0).take_damaged_ranges();
    assert_eq!(ranges, [AddressRange::FULL]);
}

#[test]
fn author_tag_of_snapshot_version_2_is_stable() {
    let author = PublicKey(std::array::from_fn(|index| 1 + index as u8));
    assert_eq!(compute_author_tag(&author, &IdPrefix([0x42; 16])), 0x5210);
}
