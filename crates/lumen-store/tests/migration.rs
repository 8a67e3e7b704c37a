//! A store written by release 0.1.0, with 30 own records and 60 replicas. Never regenerate it.

use std::fs;
use std::path::Path;

use lumen_core::{AddressRange, IdPrefix, PublicKey, SecretKey, Timestamp, VerifiedRecord};
use lumen_store::{Origin, OsFileSystem, Store, StoreOptions, compute_author_tag};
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
        assert_eq!(snapshot[..2], 4u16.to_le_bytes());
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

/// Rewrites a snapshot of one block without own records as 0.2.0 would have written it.
fn convert_snapshot_to_version_2(path: &Path) {
    let mut content = fs::read(path).unwrap();
    content.truncate(content.len() - 4);
    content[0] = 2;
    let metadata_end = 10 + u64::from_le_bytes(content[2..10].try_into().unwrap()) as usize;
    content.drain(metadata_end..metadata_end + 48);
    content.extend(crc32fast::hash(&content).to_le_bytes());
    fs::write(path, content).unwrap();
}

fn open_with_small_files(directory: &TempDir, is_from_earlier_release: bool) -> Store {
    let file_system = OsFileSystem::open(directory.path()).unwrap();
    let options = StoreOptions {
        log_file_bytes: 10_000,
        ..StoreOptions::default()
    };
    match is_from_earlier_release {
        true => Store::open_from_earlier_release(file_system, options).unwrap(),
        false => Store::open(file_system, options).unwrap(),
    }
}

/// Fills `file_count` log files with one replica each.
fn fill_log_files(store: &Store, file_count: i64) -> Vec<IdPrefix> {
    let key = SecretKey::from_bytes([1; 32]);
    let append_record = |timestamp_us| {
        let record = VerifiedRecord::sign(&key, Timestamp(timestamp_us), &[0; 10_000]).unwrap();
        let id = record.id().prefix();
        store.append_records(&[record], Origin::Replica).unwrap();
        id
    };
    (0..file_count).map(append_record).collect()
}

fn convert_directory_to_release_0_2_0(directory: &TempDir) {
    convert_snapshot_to_version_2(&directory.path().join(SNAPSHOT_NAME));
    fs::remove_file(directory.path().join("log.end")).unwrap();
}

#[test]
fn upgrade_after_a_kill_takes_no_deleted_record_for_damage() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_with_small_files(&directory, false);
    let ids = fill_log_files(&store, 4);
    store.write_snapshot().unwrap();
    let snapshot = fs::read(directory.path().join(SNAPSHOT_NAME)).unwrap();
    let log_paths = [LOG_NAME, "records-0000001.log"].map(|name| directory.path().join(name));
    let logs = log_paths.each_ref().map(|path| fs::read(path).unwrap());
    store.delete_records(&ids[..2]).unwrap();
    store.run_maintenance().unwrap();
    drop(store);
    // Release 0.2.0 did not erase deleted records.
    for (path, log) in log_paths.iter().zip(logs).filter(|(path, _)| path.exists()) {
        fs::write(path, log).unwrap();
    }
    // The kill comes after the compaction of one file, and before the next snapshot.
    fs::write(directory.path().join(SNAPSHOT_NAME), snapshot).unwrap();
    convert_directory_to_release_0_2_0(&directory);
    // The second start repeats an upgrade that was interrupted after the store had opened.
    for is_from_earlier_release in [true, true, false] {
        let store = open_with_small_files(&directory, is_from_earlier_release);
        assert_eq!(store.get_statistics().damaged_record_count, 0);
        assert_eq!(store.get_lost_write_count(), 0);
        assert_eq!(store.get_index().len(), 3);
    }
}

#[test]
fn backup_of_a_full_first_file_of_release_0_2_0_restores_its_replicas() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_with_small_files(&directory, false);
    let ids = fill_log_files(&store, 1);
    let backup = fs::read(directory.path().join(LOG_NAME)).unwrap();
    store.delete_records(&ids).unwrap();
    store.write_snapshot().unwrap();
    drop(store);
    convert_directory_to_release_0_2_0(&directory);
    // Release 0.2.0 did not erase deleted records, so copying the backup changed no byte of its store.
    fs::write(directory.path().join(LOG_NAME), backup).unwrap();
    assert!(open_with_small_files(&directory, true).contains_record(&ids[0]));
    let store = open_with_small_files(&directory, false);
    store.run_maintenance().unwrap();
    assert_eq!(store.find_intact_records(ids).len(), 1);
    assert_eq!(store.get_statistics().damaged_record_count, 0);
}

#[test]
fn upgrade_removes_the_bytes_of_a_replica_that_an_earlier_release_has_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let (store, log_path) = (
        open_and_check_store(&directory, 0),
        directory.path().join(LOG_NAME),
    );
    let ids = fill_log_files(&store, 5);
    let mut log = fs::read(&log_path).unwrap();
    store.delete_records(&ids[..1]).unwrap();
    store.write_snapshot().unwrap();
    drop(store);
    // That release left the record in the file.
    log.extend_from_slice(&fs::read(&log_path).unwrap()[log.len()..]);
    fs::write(&log_path, log).unwrap();
    convert_snapshot_to_version_2(&directory.path().join(SNAPSHOT_NAME));
    drop(open_and_check_store(&directory, 4));
    let store = open_and_check_store(&directory, 4);
    store.run_maintenance().unwrap();
    assert!(!log_path.exists() && store.get_log_bytes() < 45_000);
    assert_eq!(store.find_intact_records(ids).len(), 4);
}
