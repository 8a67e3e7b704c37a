//! The CPU limit of catch-up: its unavoidable work, without a network or an index.

use std::io::Write;
use std::time::Instant;

use anyhow::ensure;
use bytes::Bytes;
use lumen::workload::Workload;
use lumen_core::{Timestamp, verify_batch};
use rayon::prelude::*;

const RECORD_COUNT: u64 = 200_000;
const BATCH_RECORD_COUNT: usize = 2_048;

#[derive(clap::Args)]
pub struct RooflineArguments {
    /// The thread counts to measure
    #[arg(long, value_delimiter = ',', default_value = "1,4,8")]
    threads: Vec<usize>,
}

pub fn run_command(arguments: RooflineArguments) -> anyhow::Result<()> {
    for thread_count in arguments.threads {
        println!(
            "{thread_count} threads: {:.0} records/s",
            measure_records_per_second(thread_count)?
        );
    }
    Ok(())
}

/// Decompresses, hashes, verifies, appends and fsyncs batches on `thread_count` threads.
pub fn measure_records_per_second(thread_count: usize) -> anyhow::Result<f64> {
    let records =
        Workload::new(0).generate_records(0..RECORD_COUNT, Timestamp(0)..Timestamp(1 << 39));
    let encode = |batch: &[lumen_core::VerifiedRecord]| {
        lumen_net::encode_batch(batch.iter().map(|record| &**record))
    };
    let batches: Vec<Bytes> = records.par_chunks(BATCH_RECORD_COUNT).map(encode).collect();
    let file = tempfile::tempfile()?;
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .build()?;
    let started_at = Instant::now();
    pool.install(|| {
        batches.iter().par_bridge().try_for_each(|batch| {
            let records = lumen_net::decode_batch(batch)?;
            ensure!(
                verify_batch(records.clone()).iter().all(Result::is_ok),
                "a generated record is invalid"
            );
            (&file).write_all(&records.concat())?;
            Ok(file.sync_data()?)
        })
    })?;
    Ok(RECORD_COUNT as f64 / started_at.elapsed().as_secs_f64())
}
