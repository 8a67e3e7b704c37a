//! Reads and verifies the signed records of `lumen export --format records`.

use std::io::BufRead;

use anyhow::Context;
use lumen_core::{Timestamp, verify_batch};
use rayon::prelude::*;

use crate::import::rows::RowCollector;
use crate::import::submission::read_batch;

const RECORDS_PER_VERIFICATION_JOB: usize = 512;

pub fn read_backup(
    mut reader: impl BufRead,
    timestamp_limit: Timestamp,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    loop {
        let mut batch = Vec::new();
        let read_result = read_batch(&mut reader, &mut batch);
        let jobs = batch.par_chunks(RECORDS_PER_VERIFICATION_JOB);
        let results: Vec<_> = jobs
            .flat_map_iter(|records| verify_batch(records.to_vec()))
            .collect();
        for result in results {
            let result =
                result.and_then(|record| record.check_timestamp(timestamp_limit).map(|()| record));
            let record =
                result.with_context(|| format!("record {}", collector.summary.row_count + 1))?;
            collector.add_entry(record.bytes())?;
        }
        read_result.with_context(|| format!("record {}", collector.summary.row_count + 1))?;
        if batch.is_empty() {
            return Ok(());
        }
    }
}
