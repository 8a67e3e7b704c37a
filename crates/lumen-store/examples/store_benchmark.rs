//! Measures ingest, open, reads, deletion and compaction on the real file system. Linux only.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use lumen_core::{AddressRange, SecretKey, Timestamp, VerifiedRecord};
use lumen_store::{LogCursor, Origin, OsFileSystem, Replica, Store, StoreOptions};
use parking_lot::Mutex;

const BATCH_LENGTH: usize = 2048;
const THREAD_COUNT: usize = 4;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Just below the tail length at which a bulk append writes a snapshot.
const TAIL_RECORD_COUNT: usize = 79_000;
const YEAR_US: u64 = 365 * 86_400 * 1_000_000;

#[derive(Parser)]
enum Arguments {
    /// Runs every measurement in a temporary subdirectory of `directory`.
    Run {
        directory: PathBuf,
        #[arg(long, default_value_t = 1_000_000)]
        record_count: usize,
        /// Stores own records and receipts instead of replicas.
        #[arg(long)]
        own: bool,
    },
    /// Leaves a store with a current snapshot in `directory`.
    Create {
        directory: PathBuf,
        #[arg(long, default_value_t = 1_000_000)]
        record_count: usize,
    },
    /// Opens the store in `directory`, and prints the time and the peak memory.
    Open { directory: PathBuf },
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::Run {
            directory,
            record_count,
            own,
        } => {
            ensure!(
                record_count > TAIL_RECORD_COUNT,
                "record_count must exceed {TAIL_RECORD_COUNT}"
            );
            let directory = tempfile::tempdir_in(directory)?;
            let measure = if own {
                measure_own_records
            } else {
                measure_replicas
            };
            measure(directory.path(), &create_records(record_count))
        }
        Arguments::Create {
            directory,
            record_count,
        } => {
            let store = open_store(&directory)?;
            ingest_records(&store, &create_records(record_count), Origin::Replica)?;
            Ok(store.write_snapshot()?)
        }
        Arguments::Open { directory } => {
            let start = Instant::now();
            let store = open_store(&directory)?;
            let elapsed = start.elapsed();
            let schedstat = fs::read_to_string("/proc/self/schedstat")?;
            let cpu_time =
                Duration::from_nanos(schedstat.split(' ').next().unwrap_or_default().parse()?);
            let status = fs::read_to_string("/proc/self/status")?;
            let peak_memory = status
                .lines()
                .find_map(|line| line.strip_prefix("VmHWM:"))
                .context("no VmHWM")?;
            println!(
                "  {elapsed:.1?} (CPU {cpu_time:.1?}), {} records, peak {}",
                store.get_index().len(),
                peak_memory.trim()
            );
            Ok(())
        }
    }
}

fn open_store(directory: &Path) -> Result<Store> {
    Ok(Store::open(
        OsFileSystem::open(directory)?,
        StoreOptions::default(),
    )?)
}

/// Records of 400 bytes over one year. One in seven is a late upload with a pseudorandom timestamp.
fn create_records(record_count: usize) -> Vec<VerifiedRecord> {
    let key = SecretKey::from_bytes([1; 32]);
    let create_record = |index: u64| {
        let timestamp_us = match index % 7 {
            0 => index.wrapping_mul(0x9e37_79b9_7f4a_7c15) % YEAR_US,
            _ => YEAR_US / record_count as u64 * index,
        };
        VerifiedRecord::sign(&key, Timestamp(timestamp_us as i64), &[b'x'; 295])
            .expect("the payload is small")
    };
    let indexes: Vec<_> = (0..record_count as u64).collect();
    thread::scope(|scope| {
        let parts = indexes.chunks(record_count.div_ceil(THREAD_COUNT));
        let threads: Vec<_> = parts
            .map(|part| scope.spawn(|| part.iter().copied().map(create_record).collect::<Vec<_>>()))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("signing does not panic"))
            .collect()
    })
}

fn measure_rate(label: &str, record_count: usize, run: impl FnOnce() -> Result<()>) -> Result<()> {
    let start = Instant::now();
    run()?;
    let elapsed = start.elapsed();
    println!(
        "{label}: {elapsed:.2?}, {:.0} records/s",
        record_count as f64 / elapsed.as_secs_f64()
    );
    Ok(())
}

/// Dropping a store writes nothing, so it leaves the same files as SIGKILL.
fn measure_open(label: &str, store: Store, directory: &Path) -> Result<Store> {
    drop(store);
    println!("open, {label}:");
    for _ in 0..3 {
        ensure!(
            Command::new(std::env::current_exe()?)
                .arg("open")
                .arg(directory)
                .status()?
                .success()
        );
    }
    open_store(directory)
}

/// The limit for ingest: the same batches written and synced without frames or an index.
fn write_plain_file(directory: &Path, records: &[VerifiedRecord]) -> Result<()> {
    let file = OsFileSystem::open(directory)?.create_file("plain")?;
    let (mut buffer, mut offset) = (Vec::new(), 0);
    for batch in records.chunks(BATCH_LENGTH) {
        buffer.clear();
        batch
            .iter()
            .for_each(|record| buffer.extend_from_slice(record.bytes()));
        file.write_all_at(&buffer, offset)?;
        file.sync_data()?;
        offset += buffer.len() as u64;
    }
    Ok(())
}

/// Appends from several threads, with periodic maintenance and a reader that times look-ups.
fn ingest_records(store: &Store, records: &[VerifiedRecord], origin: Origin) -> Result<()> {
    let batches = Mutex::new(records.chunks(BATCH_LENGTH));
    let is_running = || batches.lock().len() > 0;
    let append_batches = || {
        std::iter::from_fn(|| batches.lock().next())
            .try_for_each(|batch| store.append_records(batch, origin).map(drop))
    };
    let run_maintenance = || {
        let mut previous_call = Instant::now();
        while is_running() {
            thread::sleep(Duration::from_millis(5));
            if previous_call.elapsed() >= MAINTENANCE_INTERVAL {
                store.run_maintenance()?;
                previous_call = Instant::now();
            }
        }
        Ok(())
    };
    thread::scope(|scope| {
        let mut threads: Vec<_> = (0..THREAD_COUNT)
            .map(|_| scope.spawn(append_batches))
            .collect();
        threads.push(scope.spawn(run_maintenance));
        let mut latencies = vec![Duration::ZERO];
        while is_running() {
            let start = Instant::now();
            store.contains_record(&records[0].id().prefix());
            latencies.push(start.elapsed());
            thread::sleep(Duration::from_millis(1));
        }
        latencies.sort();
        println!(
            "look-up during ingest: p99 {:.1?}",
            latencies[latencies.len() * 99 / 100]
        );
        threads
            .into_iter()
            .try_for_each(|thread| Ok(thread.join().expect("the store does not panic")?))
    })
}

fn measure_replicas(directory: &Path, records: &[VerifiedRecord]) -> Result<()> {
    let (head, tail) = records.split_at(records.len() - TAIL_RECORD_COUNT);
    measure_rate("plain file", head.len(), || {
        write_plain_file(directory, head)
    })?;
    fs::remove_file(directory.join("plain"))?;
    let store = open_store(directory)?;
    measure_rate("ingest", head.len(), || {
        ingest_records(&store, head, Origin::Replica)
    })?;
    let store = measure_open("directly after the ingest", store, directory)?;
    store.write_snapshot()?;
    measure_rate("ingest from one thread", tail.len(), || {
        Ok(tail
            .chunks(BATCH_LENGTH)
            .try_for_each(|batch| store.append_records(batch, Origin::Replica).map(drop))?)
    })?;
    let store = measure_open("79,000 records after the snapshot", store, directory)?;
    fs::remove_file(directory.join("index.snapshot"))?;
    let store = measure_open("no snapshot", store, directory)?;
    measure_rate("snapshot", records.len(), || Ok(store.write_snapshot()?))?;
    println!(
        "directory: {} bytes",
        store.get_statistics().directory_bytes
    );
    let store = measure_open("current snapshot", store, directory)?;
    measure_reads(&store, records)?;
    measure_compaction(&store)
}

fn measure_reads(store: &Store, records: &[VerifiedRecord]) -> Result<()> {
    measure_rate("random reads", 100_000, || {
        for expected in (0..100_000).map(|index| &records[index * 2_654_435_761 % records.len()]) {
            ensure!(store.read_record(&expected.id())?.as_ref() == Some(&**expected));
        }
        Ok(())
    })?;
    let mut entries: Vec<_> = store.get_index().iter_range(AddressRange::FULL).collect();
    entries.sort_unstable_by_key(|entry| entry.location);
    for (label, max_address) in [
        ("batched reads of all addresses", u32::MAX),
        ("batched reads of 1/16 of them", u32::MAX / 16),
    ] {
        entries.retain(|entry| entry.id.address() <= max_address);
        measure_rate(label, entries.len(), || {
            for batch in entries.chunks(BATCH_LENGTH) {
                ensure!(store.read_records(batch)?.len() == batch.len());
            }
            Ok(())
        })?;
    }
    measure_rate("scrub", records.len(), || check_store(store, records.len()))
}

fn check_store(store: &Store, expected_count: usize) -> Result<()> {
    let (report, _) = store.scrub_log(LogCursor::default(), u64::MAX)?;
    ensure!(
        report.checked_record_count == expected_count as u64
            && store.take_damaged_ranges().is_empty()
    );
    Ok(())
}

fn measure_compaction(store: &Store) -> Result<()> {
    let record_count = store.get_index().len();
    let ids: Vec<_> = store
        .get_index()
        .iter_range(AddressRange::new(0, 9 << 28))
        .map(|entry| entry.id)
        .collect();
    measure_rate("deletion of 9/16", ids.len(), || {
        Ok(store.delete_records(&ids).map(drop)?)
    })?;
    measure_rate("compaction", record_count, || {
        loop {
            let directory_bytes = store.get_statistics().directory_bytes;
            store.run_maintenance()?;
            if store.get_statistics().directory_bytes == directory_bytes {
                println!("directory: {directory_bytes} bytes");
                return Ok(());
            }
        }
    })?;
    check_store(store, record_count - ids.len())
}

fn measure_own_records(directory: &Path, records: &[VerifiedRecord]) -> Result<()> {
    let store = open_store(directory)?;
    measure_rate("ingest", records.len(), || {
        ingest_records(&store, records, Origin::Own)
    })?;
    store.write_snapshot()?;
    let store = measure_open("all pending", store, directory)?;
    let replica = Replica {
        peer_id: SecretKey::from_bytes([2; 32]).peer_id(),
        machine_id: "m".repeat(32).into(),
    };
    measure_rate("one receipt per record", records.len(), || {
        for batch in records.chunks(BATCH_LENGTH) {
            let writes = batch
                .iter()
                .map(|record| (vec![record.id().prefix()], vec![replica.clone(); 3]));
            store.mark_saved(&writes.collect::<Vec<_>>(), Timestamp(0))?;
        }
        Ok(())
    })?;
    store.write_snapshot()?;
    let store = measure_open("all saved", store, directory)?;
    let saved_ids = store.list_saved_writes(.., None, usize::MAX);
    ensure!(saved_ids.len() == records.len());
    Ok(())
}
