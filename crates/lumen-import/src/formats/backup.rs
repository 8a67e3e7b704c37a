//! Reads and verifies the signed records of a backup or a record stream.

use std::io::BufReader;

use anyhow::{Context, ensure};
use lumen_core::{RING_LENGTH, verify_batch};
use rayon::prelude::*;

use super::InputFile;
use crate::rows::RowCollector;
use crate::submission::iter_batches;
use lumen_client::backup_marker::{BACKUP_VERSION, BackupMarker};

const RECORDS_PER_VERIFICATION_JOB: usize = 512;
/// The probability that a whole record stream counts as truncated.
const MAX_FALSE_TRUNCATION_PROBABILITY: f64 = 1e-9;
/// The probability that the addresses of a full export count as not uniform.
const MAX_FALSE_GAP_PROBABILITY: f64 = 1e-6;

const INCOMPLETE_EXPORT: &str = "The backup is from an incomplete export, so it may lack records. \
    Export it again, or also import another backup.";
const INCOMPLETE_INCREMENT: &str = "The backup has the increment of an incomplete export. \
    The records that it lacks are in later increments of its cursor.";
const TRUNCATED_BACKUP: &str = "The backup is truncated: its header or trailer is missing, or the \
    trailer has another record count. Copy or export it again.";
const UNVERIFIABLE_STREAM: &str = "A record stream does not show whether its last records are \
    missing. Use `lumen export --format backup` for backups.";

/// The distribution of ascending addresses, which is the only evidence in a file without a header.
#[derive(Default)]
struct AddressStatistics {
    count: u64,
    /// The last address plus 1.
    end: u64,
    max_gap: u64,
}

impl AddressStatistics {
    fn add_address(&mut self, address: u64) {
        self.count += 1;
        self.max_gap = self.max_gap.max(address.saturating_sub(self.end));
        self.end = address + 1;
    }

    /// IDs are hashes, so a truncated export is uniform up to its early end. An increment that
    /// completes an uncovered range is not uniform, and can end anywhere.
    fn is_truncated(&self) -> bool {
        let (count, end) = (self.count as f64, self.end as f64);
        let gap_probability = count * (1.0 - self.max_gap as f64 / end).powf(count - 1.0);
        gap_probability >= MAX_FALSE_GAP_PROBABILITY
            && (end / RING_LENGTH as f64).powf(count) < MAX_FALSE_TRUNCATION_PROBABILITY
    }
}

/// Checks the headers and trailers of one backup, or of several concatenated ones.
#[derive(Default)]
struct MarkerValidator {
    has_marker: bool,
    /// The records since the header that has no trailer yet.
    open_record_count: Option<u64>,
    has_mismatch: bool,
    incomplete_export: Option<&'static str>,
    incomplete_increment: Option<&'static str>,
}

impl MarkerValidator {
    fn add_marker(&mut self, marker: BackupMarker) -> anyhow::Result<()> {
        self.has_marker = true;
        self.has_mismatch |= match marker {
            BackupMarker::Header { version } => {
                ensure!(
                    version == BACKUP_VERSION,
                    "the backup has the unknown version {version}. Upgrade lumen"
                );
                self.open_record_count.replace(0).is_some()
            }
            BackupMarker::Incomplete { has_cursor } => {
                match has_cursor {
                    true => self.incomplete_increment = Some(INCOMPLETE_INCREMENT),
                    false => self.incomplete_export = Some(INCOMPLETE_EXPORT),
                }
                self.open_record_count.is_none()
            }
            BackupMarker::Trailer { record_count } => {
                self.open_record_count.take() != Some(record_count)
            }
        };
        Ok(())
    }

    fn is_truncated(&self) -> bool {
        self.has_mismatch || self.open_record_count.is_some()
    }
}

pub fn read_backup(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let reader = BufReader::new(input.read_from_start()?);
    let (mut record_number, mut future_record_count) = (1_u64, 0_u64);
    let (mut last_id, mut is_sorted) = (None, true);
    let mut addresses = AddressStatistics::default();
    let mut markers = MarkerValidator::default();
    for batch in iter_batches(reader) {
        let batch = batch.with_context(|| format!("record {record_number}"))?;
        let jobs = batch.par_chunks(RECORDS_PER_VERIFICATION_JOB);
        let results: Vec<_> = (jobs.flat_map_iter(|it| verify_batch(it.to_vec()))).collect();
        for (entry, result) in batch.iter().zip(results) {
            if let Some(marker) = BackupMarker::from_entry(entry) {
                markers.add_marker(marker)?;
                continue;
            }
            markers.open_record_count = markers.open_record_count.map(|count| count + 1);
            let record = result.with_context(|| format!("record {record_number}"))?;
            record_number += 1;
            is_sorted &= last_id.replace(record.id()) < Some(record.id());
            addresses.add_address(record.id().address().into());
            match record.check_timestamp(input.timestamp_limit) {
                Ok(()) => {
                    collector.summary.retraction_count +=
                        usize::from(record.retraction().is_some());
                    collector.add_entry(record.bytes())?
                }
                Err(_) => future_record_count += 1,
            }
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
    summary.has_backup_markers = markers.has_marker;
    let (omissions, notes) = (&mut summary.omissions, &mut summary.notes);
    omissions.extend(markers.incomplete_export.map(String::from));
    notes.extend(markers.incomplete_increment.map(String::from));
    if markers.has_marker {
        omissions.extend(markers.is_truncated().then(|| TRUNCATED_BACKUP.into()));
    } else if let Some(last_id) = last_id.filter(|_| is_sorted && addresses.is_truncated()) {
        omissions.push(format!("The backup is truncated, unless it is the increment after an incomplete export: an export \
             is in ID order, and this one ends at {last_id}. Copy or export it again."));
    } else {
        notes.push(UNVERIFIABLE_STREAM.into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `positions` are in thousandths of the ring.
    fn is_truncated(positions: impl Iterator<Item = u64>) -> bool {
        let mut addresses = AddressStatistics::default();
        positions.for_each(|position| addresses.add_address(position * RING_LENGTH / 1000));
        addresses.is_truncated()
    }

    #[test]
    fn increment_of_an_uncovered_range_is_not_truncated() {
        assert!(!is_truncated(300..500));
        assert!(!is_truncated((0..200).chain([450, 700])));
        assert!(!is_truncated(0..1000));
        assert!(is_truncated(0..900));
    }

    #[test]
    #[should_panic(expected = "the increment counts as truncated")]
    fn known_issue_record_stream_of_the_first_range_counts_as_truncated() {
        assert!(!is_truncated(0..200), "the increment counts as truncated");
    }
}
