//! Reads and verifies the signed records of `lumen export --format records`.

use std::io::BufRead;

use anyhow::{Context, ensure};
use lumen_core::{RING_LENGTH, Timestamp, verify_batch};
use rayon::prelude::*;

use crate::import::rows::RowCollector;
use crate::import::submission::read_batch;

const RECORDS_PER_VERIFICATION_JOB: usize = 512;
/// The probability that a whole backup counts as truncated.
const MAX_FALSE_TRUNCATION_PROBABILITY: f64 = 1e-9;

pub fn read_backup(
    mut reader: impl BufRead,
    timestamp_limit: Timestamp,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    let (mut record_number, mut future_record_count) = (1_u64, 0_u64);
    let (mut last_id, mut is_sorted) = (None, true);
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
            is_sorted &= last_id.replace(record.id()) < Some(record.id());
            match record.check_timestamp(timestamp_limit) {
                Ok(()) => collector.add_entry(record.bytes())?,
                Err(_) => future_record_count += 1,
            }
        }
        read_result.with_context(|| format!("record {record_number}"))?;
        if batch.is_empty() {
            break;
        }
    }
    let summary = &mut collector.summary;
    if future_record_count > 0 {
        ensure!(
            summary.row_count > 0,
            "every record is more than 5 minutes in the future. Check the clock"
        );
        summary.omissions.push(format!(
            "Records that are more than 5 minutes in the future are omitted (such records: \
             {future_record_count}). Check the clock, or import the file again after their time."
        ));
    }
    if let Some(last_id) = last_id.filter(|_| is_sorted) {
        // IDs are hashes, so their addresses are uniformly distributed.
        let ring_fraction = (u64::from(last_id.address()) + 1) as f64 / RING_LENGTH as f64;
        if ring_fraction.powf((record_number - 1) as f64) < MAX_FALSE_TRUNCATION_PROBABILITY {
            summary.omissions.push(format!(
                "The backup is truncated: an export is in ID order, and this one ends at {last_id}. \
                 Copy or export it again."
            ));
        }
    }
    Ok(())
}
