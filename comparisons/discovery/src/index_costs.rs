//! The time and memory of index operations. Memory is the resident set, so this needs Linux.

use std::hint::black_box;

use anyhow::{Context, Result, ensure};
use cpu_time::ThreadTime;
use lumen_core::{AddressRange, Timestamp};
use lumen_sync::RegionIndex;

use crate::workload::{NOW, SLICE, generate_entries};

const SINGLE_INSERT_COUNT: usize = 10_000;
const WORK_UNIT_COUNT: u64 = 32;
const DIGEST_COUNT: u32 = 500;

fn read_resident_bytes() -> Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))
        .context("no RssAnon field")?;
    Ok(value.trim_end_matches("kB").trim().parse::<usize>()? * 1024)
}

fn measure_operation<T>(name: &str, operation_count: usize, run: impl FnOnce() -> T) -> T {
    let start = ThreadTime::now();
    let result = run();
    println!(
        "| {name} | {:.2} µs |",
        start.elapsed().as_secs_f64() * 1e6 / operation_count as f64
    );
    result
}

pub fn measure_index(record_count: usize) -> Result<()> {
    let entries = generate_entries(0, record_count + SINGLE_INSERT_COUNT);
    let (singles, bulk) = entries.split_at(SINGLE_INSERT_COUNT);
    let initial_bytes = read_resident_bytes()?;
    let mut index = RegionIndex::default();
    measure_operation("Insert, in batches of 1,000", bulk.len(), || {
        bulk.chunks(1000)
            .for_each(|batch| drop(index.insert_batch(batch)))
    });
    measure_operation("Insert, single", singles.len(), || {
        singles
            .chunks(1)
            .for_each(|batch| drop(index.insert_batch(batch)))
    });
    println!(
        "| Memory per record | {:.1} B |",
        (read_resident_bytes()? - initial_bytes) as f64 / entries.len() as f64
    );
    let is_complete = measure_operation("Look-up", entries.len(), || {
        entries
            .iter()
            .all(|entry| index.get(&entry.id) == Some(*entry))
    });
    ensure!(is_complete, "an inserted entry is missing");
    measure_operation(
        "Digest of an unaligned range, with a time bound",
        DIGEST_COUNT as usize,
        || {
            for step in 0..DIGEST_COUNT {
                let range = AddressRange::new(SLICE.start() + step * 997, SLICE.length() * 3 / 4);
                black_box(index.compute_digest(range, NOW, 0));
            }
        },
    );
    let mut bytes = Vec::new();
    measure_operation("Serialize", 1, || index.clone().write_to(&mut bytes))?;
    let loaded = measure_operation("Load", 1, || RegionIndex::read_from(&mut &bytes[..]))?;
    ensure!(
        loaded.iter_range(SLICE).eq(index.iter_range(SLICE)),
        "the loaded entries differ"
    );
    let [actual, expected] =
        [loaded, index].map(|index| index.compute_digest(SLICE, Timestamp::MAX, 0));
    ensure!(actual == expected, "the loaded digest differs");
    let mut grouped = entries;
    grouped.sort_by_key(|entry| {
        u64::from(entry.id.address() - SLICE.start()) * WORK_UNIT_COUNT / SLICE.length()
    });
    let mut index = RegionIndex::default();
    measure_operation(
        "Insert, in batches of 1,000 from 1/32 of the slice",
        grouped.len(),
        || {
            grouped
                .chunks(1000)
                .for_each(|batch| drop(index.insert_batch(batch)))
        },
    );
    ensure!(
        index.compute_digest(SLICE, Timestamp::MAX, 0) == expected,
        "the digest depends on the insertion order"
    );
    Ok(())
}
