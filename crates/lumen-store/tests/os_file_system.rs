//! The store on the real file system, with real threads.

#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use lumen_core::{AddressRange, IdPrefix, SecretKey, Timestamp, VerifiedRecord};
use lumen_store::{
    LogCursor, Origin, OsFileSystem, StateFiles, Store, StoreError, StoreOptions, WriteState,
};

fn open_store(directory: &Path) -> Store {
    let options = StoreOptions {
        log_file_bytes: 8192,
        ..StoreOptions::default()
    };
    Store::open(OsFileSystem::open(directory).unwrap(), options).unwrap()
}

fn create_records(author: u8, count: i64) -> Vec<VerifiedRecord> {
    let key = SecretKey::from_bytes([author; 32]);
    (0..count)
        .map(|index| VerifiedRecord::sign(&key, Timestamp(index), &[7; 100]).unwrap())
        .collect()
}

fn collect_ids(records: &[VerifiedRecord]) -> Vec<IdPrefix> {
    records.iter().map(|record| record.id().prefix()).collect()
}

#[test]
fn long_log_replays_in_parallel_to_the_same_index() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || {
        let options = StoreOptions {
            log_file_bytes: 9 << 20,
            ..StoreOptions::default()
        };
        Store::open(OsFileSystem::open(directory.path()).unwrap(), options).unwrap()
    };
    let key = SecretKey::from_bytes([1; 32]);
    let create_record = |index| VerifiedRecord::sign(&key, Timestamp(index), &[7; 1300]).unwrap();
    let records = Vec::from_iter((0..20_000).map(create_record));
    let store = open_store();
    store.append_records(&records, Origin::Replica).unwrap();
    let deleted_ids = Vec::from_iter(records.iter().step_by(9).map(|it| it.id().prefix()));
    store.delete_records(&deleted_ids).unwrap();
    store.append_records(&records[..90], Origin::Own).unwrap();
    let read_state = |store: Store| {
        let index = store.get_index();
        let digest = index.compute_digest(AddressRange::FULL, Timestamp::MAX, 0);
        let statistics = store.get_statistics();
        let counts = [statistics.record_bytes, statistics.pending_write_count];
        (
            Vec::from_iter(index.iter_range(AddressRange::FULL)),
            digest,
            counts,
        )
    };
    let expected = read_state(store);
    assert!(!directory.path().join("index.snapshot").exists());
    assert!(read_state(open_store()) == expected);
}

#[test]
fn directory_is_private_and_locked_until_dropped() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("nested/data");
    let files = StateFiles::new(OsFileSystem::open(&directory).unwrap());
    files.write_value("key", 1, &5u8).unwrap();
    #[cfg(unix)]
    for (path, mode) in [(&directory, 0o700), (&directory.join("key.state"), 0o600)] {
        assert_eq!(fs::metadata(path).unwrap().mode() & 0o777, mode);
    }
    assert!(matches!(
        OsFileSystem::open(&directory),
        Err(StoreError::Locked)
    ));

    let reader = StateFiles::new(OsFileSystem::open_without_lock(&directory).unwrap());
    assert!(reader.write_value("key", 1, &6u8).is_err());
    assert_eq!(reader.read_value("key", 1).unwrap(), Some(5u8));
    drop(files);
    assert!(OsFileSystem::open(&directory).is_ok());
}

#[test]
fn concurrent_appends_report_each_record_as_new_once() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let records = create_records(1, 600);
    let new_count = AtomicUsize::new(0);
    thread::scope(|scope| {
        for batch_length in 5..13 {
            let (store, records, new_count) = (&store, &records, &new_count);
            scope.spawn(move || {
                for batch in records.chunks(batch_length) {
                    let origin = [Origin::Own, Origin::Replica][batch_length % 2];
                    for (record, is_new) in batch
                        .iter()
                        .zip(store.append_records(batch, origin).unwrap())
                    {
                        new_count.fetch_add(is_new.into(), Ordering::Relaxed);
                        assert!(store.contains_record(&record.id().prefix()));
                    }
                }
            });
        }
    });
    assert_eq!(new_count.into_inner(), records.len());
    drop(store);
    let statistics = open_store(directory.path()).get_statistics();
    assert_eq!(
        (statistics.record_count, statistics.pending_write_count),
        (600, 600)
    );
}

#[test]
fn readers_of_an_old_snapshot_miss_nothing_during_compaction() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let (retained, deleted) = (create_records(1, 300), create_records(2, 3000));
    for (own, replicas) in retained.chunks(3).zip(deleted.chunks(30)) {
        store.append_records(own, Origin::Own).unwrap();
        store
            .mark_saved(&[(collect_ids(own), Vec::new())], Timestamp(1))
            .unwrap();
        store.append_records(replicas, Origin::Replica).unwrap();
    }
    let mut old_entries: Vec<_> = store.get_index().iter_range(AddressRange::FULL).collect();
    old_entries.retain(|entry| Store::get_origin(entry) == Origin::Own);
    let initial_bytes = store.get_statistics().directory_bytes;
    let check_records = |store: &Store| {
        assert_eq!(
            store.read_records(&old_entries).unwrap().len(),
            retained.len()
        );
        for entry in &old_entries {
            assert!(matches!(
                store.get_write_state(&entry.id),
                Ok(Some(WriteState::Saved { .. }))
            ));
        }
    };
    thread::scope(|scope| {
        let deleter = scope.spawn(|| {
            for batch in deleted.chunks(30) {
                assert_eq!(store.delete_records(&collect_ids(batch)).unwrap(), 30);
                store.scrub_log(LogCursor::default(), 100_000).unwrap();
            }
        });
        let compactor = scope.spawn(|| {
            while !deleter.is_finished() {
                store.run_maintenance().unwrap();
            }
            deleter.join().unwrap();
            (0..150).for_each(|_| store.run_maintenance().unwrap());
        });
        while !compactor.is_finished() {
            check_records(&store);
        }
    });
    assert_eq!(store.take_damaged_ranges(), []);
    assert!(store.get_statistics().directory_bytes < initial_bytes / 4);
    drop(store);
    fs::remove_file(directory.path().join("index.snapshot")).unwrap();
    let store = open_store(directory.path());
    check_records(&store);
    assert_eq!(store.get_index().len(), retained.len());
}

/// Appends index their replicas outside the writer's lock, which one simulated thread cannot test.
#[test]
fn appends_during_deletions_compactions_and_snapshots_leave_what_the_log_replays() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let contested = create_records(0, 40);
    let change_records = |author| {
        let records = create_records(author, 200);
        for (batch, contested) in records.chunks(10).zip(contested.chunks(8).cycle()) {
            let replicas = [batch, contested].concat();
            let new_flags = store.append_records(&replicas, Origin::Replica).unwrap();
            assert_eq!(new_flags[..10], [true; 10]);
            let new_flags = store.append_records(&batch[..2], Origin::Own).unwrap();
            assert_eq!(new_flags, [false; 2]);
            let writes = [(collect_ids(&batch[..1]), Vec::new())];
            store.mark_saved(&writes, Timestamp(1)).unwrap();
            assert_eq!(store.delete_records(&collect_ids(batch)).unwrap(), 8);
            store.append_records(&batch[..4], Origin::Replica).unwrap();
            store.delete_records(&collect_ids(contested)).unwrap();
        }
    };
    thread::scope(|scope| {
        let writers =
            Vec::from_iter((1..=6).map(|author| scope.spawn(move || change_records(author))));
        while !writers.iter().all(|writer| writer.is_finished()) {
            store.run_maintenance().unwrap();
        }
    });
    let describe_store = |store: Store| {
        assert_eq!(store.take_damaged_ranges(), []);
        let entries = Vec::from_iter(store.get_index().iter_range(AddressRange::FULL));
        assert_eq!(store.read_records(&entries).unwrap().len(), 6 * 20 * 4);
        let statistics = store.get_statistics();
        assert_eq!(statistics.pending_write_count, 6 * 20);
        (entries, statistics.record_count, statistics.record_bytes)
    };
    let expected = describe_store(store);
    assert_eq!(describe_store(open_store(directory.path())), expected);
    fs::remove_file(directory.path().join("index.snapshot")).unwrap();
    assert_eq!(describe_store(open_store(directory.path())), expected);
}

#[test]
fn snapshot_with_a_valid_checksum_and_an_impossible_length_is_discarded() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.snapshot");
    let mut snapshot = [&1u16.to_le_bytes()[..], &(1u64 << 60).to_le_bytes()].concat();
    snapshot.extend(crc32fast::hash(&snapshot).to_le_bytes());
    std::fs::write(&path, snapshot).unwrap();
    Store::open(
        OsFileSystem::open(directory.path()).unwrap(),
        StoreOptions::default(),
    )
    .unwrap();
    assert!(!path.exists());
}

#[test]
fn records_with_any_number_of_escape_bytes_are_read_whole() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let key = SecretKey::from_bytes([1; 32]);
    for payload_bytes in [0, 4, 5, 6, 7, 8, 300, 65_536] {
        let record = VerifiedRecord::sign(&key, Timestamp(0), &vec![0xf5; payload_bytes]).unwrap();
        let records = std::slice::from_ref(&record);
        store.append_records(records, Origin::Replica).unwrap();
        let stored_record = store.read_record(&record.id()).unwrap();
        assert_eq!(stored_record.as_ref(), Some(&*record));
    }
}

#[test]
fn uncached_read_returns_any_range_of_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = OsFileSystem::open(directory.path()).unwrap();
    let content = Vec::from_iter((0..10_000u32).map(|index| (index % 251) as u8));
    (file_system.create_file("file").unwrap())
        .write_all_at(&content, 0)
        .unwrap();
    let file = file_system.open_uncached_file("file").unwrap();
    let offsets = [
        0, 1, 4095, 4096, 4097, 8192, 9999, 10_000, 10_001, 12_288, 20_000,
    ];
    for (index, &start) in offsets.iter().enumerate() {
        for &end in &offsets[index + 1..] {
            let mut buffer = vec![0; end - start];
            let result = file.read_exact_at(&mut buffer, start as u64);
            assert_eq!(
                result.map(|()| &buffer[..]).map_err(|error| error.kind()),
                content
                    .get(start..end)
                    .ok_or(std::io::ErrorKind::UnexpectedEof)
            );
        }
    }
}

/// An empty directory at the path stands for the mount point of a lost mount. Windows renames no directory
/// that has open files.
#[cfg(unix)]
#[test]
fn absent_or_replaced_directory_fails_operations_and_loses_nothing() {
    let parent = tempfile::tempdir().unwrap();
    let (directory, moved_directory) = (parent.path().join("data"), parent.path().join("moved"));
    let (store, records) = (open_store(&directory), create_records(1, 10));
    store.append_records(&records[..5], Origin::Own).unwrap();
    fs::rename(&directory, &moved_directory).unwrap();
    for _ in 0..2 {
        assert!(store.read_record(&records[0].id()).is_err());
        assert!(store.append_records(&records[5..], Origin::Own).is_err());
        assert!(store.run_maintenance().is_err());
        fs::create_dir_all(&directory).unwrap();
    }
    fs::remove_dir(&directory).unwrap();
    fs::rename(&moved_directory, &directory).unwrap();
    store.append_records(&records[5..], Origin::Own).unwrap();
    drop(store);
    let store = open_store(&directory);
    assert_eq!(store.find_intact_records(collect_ids(&records)).len(), 10);
    assert_eq!(store.take_damaged_ranges(), []);
}

#[test]
fn directory_stays_locked_without_its_lock_file() {
    let directory = tempfile::tempdir().unwrap();
    let _file_system = OsFileSystem::open(directory.path()).unwrap();
    let is_removed = fs::remove_file(directory.path().join("lock")).is_ok();
    assert_eq!(is_removed, cfg!(unix));
    assert!(matches!(
        OsFileSystem::open(directory.path()),
        Err(StoreError::Locked)
    ));
}

#[cfg(unix)]
#[test]
fn sparse_reserve_is_allocated_at_a_start() {
    let directory = tempfile::tempdir().unwrap();
    drop(open_store(directory.path()));
    let reserve = fs::File::create(directory.path().join("reserve")).unwrap();
    reserve.set_len(1 << 20).unwrap();
    drop(open_store(directory.path()));
    assert!(reserve.metadata().unwrap().blocks() * 512 >= 1 << 20);
}

#[test]
fn errors_name_their_path() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("file"), "").unwrap();
    for name in ["lock", "value.state"] {
        fs::create_dir(directory.path().join(name)).unwrap();
    }
    let file_system = OsFileSystem::open_without_lock(directory.path()).unwrap();
    let write_result = file_system.open_file("file").unwrap().write_all_at(b"x", 0);
    for (name, result) in [
        ("lock", OsFileSystem::open(directory.path()).map(drop)),
        (
            "file/peer",
            OsFileSystem::open(&directory.path().join("file/peer")).map(drop),
        ),
        ("file", write_result.map_err(StoreError::from)),
        (
            "value.state",
            lumen_store::StateFiles::new(file_system)
                .read_value::<u8>("value", 1)
                .map(drop),
        ),
    ] {
        let message = result.unwrap_err().to_string();
        let path = std::path::absolute(directory.path().join(name)).unwrap();
        assert!(message.contains(path.to_str().unwrap()), "{message}");
    }
}
