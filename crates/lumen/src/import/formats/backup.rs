//! Reads and verifies the signed records of `lumen export --format records`.

use std::io::BufRead;

use anyhow::{Context, ensure};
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
    let mut record_number = 1;
    loop {
        let mut batch = Vec::new();
        let read_result = read_batch(&mut reader, &mut batch);
        let jobs = batch.par_chunks(RECORDS_PER_VERIFICATION_JOB);
        let results: Vec<_> = jobs
            .flat_map_iter(|records| verify_batch(records.to_vec()))
            .collect();
        for result in results {
            let record = result.with_context(|| format!("record {record_number}"))?;
            record_number += 1;
            match record.check_timestamp(timestamp_limit) {
                Ok(()) => collector.add_entry(record.bytes())?,
                Err(_) => collector.summary.future_record_count += 1,
            }
        }
        read_result.with_context(|| format!("record {record_number}"))?;
        if batch.is_empty() {
            ensure!(
                collector.summary.row_count > 0 || record_number == 1,
                "every record is more than 5 minutes in the future. Check the clock"
            );
            return Ok(());
        }
    }
}
