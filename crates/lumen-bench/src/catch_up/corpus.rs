//! The records of the benchmark's slice.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use lumen::workload::{ARCHIVE_DURATION, WEEK, Workload};
use lumen_core::{RecordError, SecretKey, Timestamp, VerifiedRecord};
use lumen_import::{ImportOptions, validate_file};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::Case;
use crate::plan::get_true_time;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Timestamps {
    /// Recent arrivals, with late uploads and clock offsets
    Reference,
    /// One timestamp, a week ago, for every record
    Single,
    /// Every missing record is over a year old
    OldMissing,
}

#[derive(Clone, clap::Args)]
pub struct CorpusArguments {
    /// The records in the slice
    #[arg(long = "records", default_value_t = 1_000_000)]
    pub record_count: u64,
    /// The seed of the generator
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The distribution of timestamps
    #[arg(long, default_value = "reference")]
    timestamps: Timestamps,
    /// Use incompressible payloads of this size instead of observations
    #[arg(long, conflicts_with = "payload_file")]
    random_payload_bytes: Option<usize>,
    /// Use the lines of this file as payloads, repeating them if needed
    #[arg(long)]
    payload_file: Option<PathBuf>,
    /// Use the rows of these tables as payloads, as `lumen import` encodes them, repeating them if needed
    #[arg(long = "payload-tables", num_args = 1.., value_name = "FILE",
        conflicts_with_all = ["payload_file", "random_payload_bytes"])]
    payload_tables: Vec<PathBuf>,
}

pub struct Corpus {
    arguments: CorpusArguments,
    workload: Workload,
    payloads: Vec<Bytes>,
    created_at: Timestamp,
}

impl Corpus {
    pub fn new(arguments: CorpusArguments) -> anyhow::Result<Self> {
        let mut payloads = Vec::new();
        if let Some(path) = &arguments.payload_file {
            let text = std::fs::read_to_string(path)?;
            payloads.extend(text.lines().map(|line| Bytes::from(line.to_owned())));
            ensure!(!payloads.is_empty(), "{} is empty", path.display());
        }
        for path in &arguments.payload_tables {
            let options = ImportOptions::default();
            validate_file(path, &options, Timestamp::MAX, &ProgressBar::hidden())
                .with_context(|| format!("cannot import {}", path.display()))?
                .read_batches(|rows| payloads.extend_from_slice(rows))?;
        }
        Ok(Self {
            workload: Workload::new(arguments.seed),
            arguments,
            payloads,
            created_at: get_true_time(),
        })
    }

    /// The returning peer of `case` has the records below this index.
    pub(super) fn get_first_missing_index(&self, case: Case) -> u64 {
        let record_count = self.arguments.record_count;
        let missing_count = match case {
            Case::Overnight => 500,
            Case::OrdinaryWeek => 10_000,
            Case::PeakWeek => 500_000,
            Case::EmptyDisk => return 0,
        };
        record_count - missing_count.min(record_count / 2)
    }

    pub fn generate_records(
        &self,
        indexes: Range<u64>,
    ) -> Result<Vec<VerifiedRecord>, RecordError> {
        indexes
            .into_par_iter()
            .map(|index| self.generate_record(index))
            .collect()
    }

    /// Records with the timestamps and payloads of `indexes`, by an author that depends on `indexes.end`.
    pub fn generate_variants(
        &self,
        indexes: Range<u64>,
    ) -> Result<Vec<VerifiedRecord>, RecordError> {
        let key = SecretKey::from_bytes(blake3::hash(&indexes.end.to_le_bytes()).into());
        self.generate_records(indexes)?
            .par_iter()
            .map(|record| VerifiedRecord::sign(&key, record.timestamp(), record.payload()))
            .collect()
    }

    pub fn generate_record(&self, index: u64) -> Result<VerifiedRecord, RecordError> {
        let arrival = self
            .workload
            .draw_arrival(index, &self.get_arrival_period(index));
        let (key, mut timestamp) = self.workload.draw_author_and_timestamp(index, arrival);
        let has_single_timestamp = matches!(self.arguments.timestamps, Timestamps::Single);
        if has_single_timestamp {
            timestamp = self.created_at.saturating_sub(WEEK);
        }
        if let Some(payload_bytes) = self.arguments.random_payload_bytes {
            let mut payload = vec![0; payload_bytes];
            rand_chacha::ChaCha8Rng::seed_from_u64(index).fill_bytes(&mut payload);
            VerifiedRecord::sign(key, timestamp, &payload)
        } else if !self.payloads.is_empty() {
            VerifiedRecord::sign(
                key,
                timestamp,
                &self.payloads[index as usize % self.payloads.len()],
            )
        } else if has_single_timestamp {
            VerifiedRecord::sign(
                key,
                timestamp,
                self.workload.generate_record(index, arrival).payload(),
            )
        } else {
            Ok(self.workload.generate_record(index, arrival))
        }
    }

    fn get_arrival_period(&self, index: u64) -> Range<Timestamp> {
        let is_missing_in = |case| index >= self.get_first_missing_index(case);
        let (max_age, min_age) = if !is_missing_in(Case::PeakWeek) {
            (ARCHIVE_DURATION, WEEK)
        } else if matches!(self.arguments.timestamps, Timestamps::OldMissing) {
            (ARCHIVE_DURATION, ARCHIVE_DURATION / 3)
        } else if is_missing_in(Case::Overnight) {
            (Duration::from_hours(8), Duration::ZERO)
        } else if is_missing_in(Case::OrdinaryWeek) {
            (ARCHIVE_DURATION, Duration::ZERO)
        } else {
            (WEEK, Duration::ZERO)
        };
        self.created_at.saturating_sub(max_age)..self.created_at.saturating_sub(min_age)
    }
}
