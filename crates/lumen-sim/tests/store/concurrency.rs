//! Group commit, reads during an fsync, and the number of open files.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use lumen_core::VerifiedRecord;
use lumen_sim::disk::SimulatedDisk;
use lumen_store::{File, FileSystem, Origin, Store};
use parking_lot::Mutex;

use crate::support::*;

/// Runs before each file sync and removal. Every open file holds one reference.
type SyncHook = Arc<Mutex<Box<dyn Fn() + Send>>>;

struct Instrumented<T: ?Sized>(Arc<T>, SyncHook);

impl FileSystem for Instrumented<dyn FileSystem> {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Instrumented(
            self.0.create_file(name)?,
            self.1.clone(),
        )))
    }
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Instrumented(
            self.0.open_file(name)?,
            self.1.clone(),
        )))
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename_file(old_name, new_name)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.1.lock()();
        self.0.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
    fn get_free_bytes(&self) -> io::Result<u64> {
        self.0.get_free_bytes()
    }
}

impl File for Instrumented<dyn File> {
    fn check_link(&self) -> io::Result<()> {
        self.0.check_link()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(data, offset)
    }
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }
    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }
    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.0.allocate_space(length)
    }
    fn sync_data(&self) -> io::Result<()> {
        self.1.lock()();
        self.0.sync_data()
    }
}

fn open_instrumented_store(disk: &SimulatedDisk, log_file_bytes: u64) -> (Arc<Store>, SyncHook) {
    let hook: SyncHook = Arc::new(Mutex::new(Box::new(|| {})));
    let file_system = Arc::new(Instrumented(disk.mount(), hook.clone()));
    (
        Arc::new(Store::open(file_system, create_options(log_file_bytes)).unwrap()),
        hook,
    )
}

#[test]
fn directory_bytes_include_a_compacted_file_until_its_removal() {
    let disk = SimulatedDisk::new(0);
    let (store, hook) = open_instrumented_store(&disk, 100_000);
    let records = create_records(0..200, 295);
    store.append_records(&records, Origin::Replica).unwrap();
    store.delete_records(&collect_ids(&records)).unwrap();
    let (weak_store, hook_disk) = (Arc::downgrade(&store), disk.clone());
    *hook.lock() = Box::new(move || {
        if let Some(file) = hook_disk.read_files().get(FIRST_LOG_NAME) {
            let statistics = weak_store.upgrade().unwrap().get_statistics();
            assert!(statistics.directory_bytes >= file.len() as u64);
        }
    });
    store.run_maintenance().unwrap();
    assert!(!disk.read_files().contains_key(FIRST_LOG_NAME));
    assert!(store.get_statistics().directory_bytes < 10_000);
}

#[test]
fn reads_complete_during_an_fsync_and_see_only_durable_records() {
    let (store, hook) = open_instrumented_store(&SimulatedDisk::new(0), 1 << 20);
    let durable_records = create_records(0..2, 10);
    store.append_records(&durable_records, Origin::Own).unwrap();
    let weak_store = Arc::downgrade(&store);
    let (sender, receiver) = std::sync::mpsc::channel();
    // A read that needed a lock of the syncing thread would deadlock here.
    *hook.lock() = Box::new(move || {
        let store = weak_store.upgrade().unwrap();
        assert_holds_exactly(&store, &durable_records);
        sender
            .send((
                store.get_statistics().pending_write_count,
                scrub_store(&store),
            ))
            .unwrap();
    });
    store
        .append_records(&create_records(2..4, 10), Origin::Own)
        .unwrap();
    assert_eq!(receiver.try_recv(), Ok((2, (2, 0))));
}

#[test]
fn concurrent_appends_share_fsyncs() {
    let disk = SimulatedDisk::new(0);
    let (store, hook) = open_instrumented_store(&disk, 1 << 20);
    *hook.lock() = Box::new(|| thread::sleep(Duration::from_millis(30)));
    let records = create_records(0..160, 10);
    thread::scope(|scope| {
        for thread_records in records.chunks(10) {
            scope.spawn(|| {
                for batch in thread_records.chunks(1) {
                    assert_eq!(
                        store.append_records(batch, Origin::Replica).unwrap(),
                        [true]
                    );
                }
            });
        }
    });
    assert!(disk.get_sync_count() < 80);
    assert_holds_exactly(&open_store(&disk.clone_durable_image(), 1 << 20), &records);
}

#[test]
fn overlapping_bulk_appends_store_and_index_each_record_once() {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, 1 << 18);
    let records = create_records(0..30_000, 10);
    let append_all = |batch_length| {
        let mut new_count = 0;
        for (batch_index, batch) in records.chunks(batch_length).enumerate() {
            let new_flags = store.append_records(batch, Origin::Replica).unwrap();
            new_count += new_flags.iter().filter(|is_new| **is_new).count();
            let index = store.get_index();
            assert!(
                batch
                    .iter()
                    .all(|record| index.get(&record.id().prefix()).is_some())
            );
            if batch_index == 7 {
                store.write_snapshot().unwrap();
            }
        }
        new_count
    };
    let new_counts = thread::scope(|scope| {
        [300, 1100, 1700, 2300, 2900, 3500]
            .map(|batch_length| scope.spawn(move || append_all(batch_length)))
            .map(|thread| thread.join().unwrap())
    });
    assert_eq!(new_counts.iter().sum::<usize>(), records.len());
    assert_holds_exactly(&open_store(&disk.clone_durable_image(), 1 << 18), &records);
}

#[test]
fn own_record_that_is_damaged_and_fetched_during_its_compaction_stays_an_own_record() {
    let disk = SimulatedDisk::new(0);
    let (store, hook) = open_instrumented_store(&disk, 100_000);
    let own_records = create_records(0..1, 295);
    store.append_records(&own_records, Origin::Own).unwrap();
    let replicas = create_records(1..200, 295);
    store.append_records(&replicas, Origin::Replica).unwrap();
    store.delete_records(&collect_ids(&replicas)).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    let (sender, weak_store) = (Mutex::new(Some(sender)), Arc::downgrade(&store));
    let (hook_disk, record) = (disk.clone(), own_records[0].clone());
    // Runs once, when the copy of the record is written but not yet indexed.
    *hook.lock() = Box::new(move || {
        let files = hook_disk.read_files();
        let has_copy = (files.get("records-0000001.log")).is_some_and(|file| file.len() > 295);
        let Some(sender) = sender.lock().take_if(|_| has_copy) else {
            return;
        };
        let (store, record) = (weak_store.upgrade().unwrap(), record.clone());
        hook_disk.flip_bits(FIRST_LOG_NAME, 300, 1);
        assert!(store.read_record(&record.id()).unwrap().is_none());
        let append = thread::spawn(move || store.append_records(&[record], Origin::Replica));
        thread::sleep(Duration::from_millis(300));
        sender.send(append).unwrap();
    });
    store.run_maintenance().unwrap();
    receiver.try_recv().unwrap().join().unwrap().unwrap();
    assert_eq!(store.delete_records(&collect_ids(&own_records)).unwrap(), 0);
    assert_holds_exactly(&store, &own_records);
    let record_bytes = own_records[0].bytes().len() as u64;
    assert_eq!(store.get_statistics().record_bytes, record_bytes);
}

#[test]
fn appends_are_durable_on_return_while_other_threads_delete_and_compact() {
    const LOG_FILE_BYTES: u64 = 16 << 10;
    let disk = &SimulatedDisk::new(0);
    let store = &open_store(disk, LOG_FILE_BYTES);
    let records = create_records(0..1500, 10);
    // The deleting threads also name the own records, which another thread appends as replicas.
    let (retained_records, own_records) = (&records[..1000], &records[500..1000]);
    let append_batches = |records: &[VerifiedRecord], batch_length, origin| {
        for batch in records.chunks(batch_length) {
            store.append_records(batch, origin).unwrap();
            let recovered = open_store(&disk.clone_durable_image(), LOG_FILE_BYTES);
            for record in batch {
                assert!(store.read_record(&record.id()).unwrap().is_some());
                assert!(recovered.read_record(&record.id()).unwrap().is_some());
            }
        }
    };
    let append_and_delete = |batch_length| {
        for batch in records[500..].chunks(batch_length) {
            store.append_records(batch, Origin::Replica).unwrap();
            store.delete_records(&collect_ids(batch)).unwrap();
            store.run_maintenance().unwrap();
        }
    };
    thread::scope(|scope| {
        let appends = [
            scope.spawn(|| append_batches(&records[..500], 7, Origin::Replica)),
            scope.spawn(|| append_batches(&records[..500], 9, Origin::Replica)),
            scope.spawn(|| append_batches(own_records, 8, Origin::Own)),
        ];
        scope.spawn(|| append_and_delete(5));
        while !appends.iter().all(|thread| thread.is_finished()) {
            append_and_delete(100);
            store.write_snapshot().unwrap();
        }
    });
    let recovered = open_store(&disk.clone_durable_image(), LOG_FILE_BYTES);
    for store in [store, &recovered] {
        assert_holds_exactly(store, retained_records);
        let statistics = store.get_statistics();
        assert_eq!(statistics.own_record_count, 500);
        assert_eq!(statistics.pending_write_count, 500);
        assert_eq!(statistics.damaged_record_count, 0);
        assert_eq!(
            statistics.record_bytes,
            1000 * records[0].bytes().len() as u64
        );
    }
}

#[test]
fn open_file_count_is_bounded() {
    let disk = SimulatedDisk::new(0);
    let (store, hook) = open_instrumented_store(&disk, 100);
    let records = create_records(0..300, 10);
    store.append_records(&records, Origin::Replica).unwrap();
    assert!(disk.read_files().len() >= 300);
    assert_holds_exactly(&store, &records);
    assert!(Arc::strong_count(&hook) < 70);
}
