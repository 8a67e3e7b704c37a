//! The parts of log files for which the disk has returned errors.

use std::ops::Range;

use lumen_core::IdPrefix;
use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::location::Location;

/// Recent read errors in one file. The entries in `range` remain in the catalog.
#[derive(Clone)]
pub(crate) struct ReadFailure {
    /// Encloses every failed read, and starts at a frame.
    pub range: Range<u64>,
    /// The maintenance calls since the first error.
    pub call_count: u64,
}

/// Unreadable parts of one file, whose records are not indexed. The file is not compacted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnreadableGaps {
    /// Each starts at a frame.
    pub ranges: Vec<Range<u64>>,
    /// The records that the index had in `ranges`.
    pub ids: Vec<IdPrefix>,
    /// Whether replay has skipped a range, whose records are therefore not in `ids`.
    pub has_unknown_ids: bool,
    /// The maintenance calls of this process since a range was added.
    #[serde(skip)]
    pub call_count: u64,
    /// The `call_count` at which `ranges` are read again.
    #[serde(skip)]
    pub retry_call_count: u64,
}

impl Catalog {
    /// Records that reading `range`, which starts at a frame, has failed.
    pub fn add_read_failure(&mut self, file_number: u32, range: Range<u64>) {
        self.files.update_file(file_number, |file| {
            let failure = file.read_failure.get_or_insert_with(|| {
                tracing::warn!(file_number, ?range, "reading a log file failed");
                ReadFailure {
                    range: range.clone(),
                    call_count: 0,
                }
            });
            failure.range = failure.range.start.min(range.start)..failure.range.end.max(range.end);
        });
    }

    /// Retains the unreadable `ranges` of a file for later reads, and reports the `records` in them
    /// as damaged. `None` stands for unknown records.
    pub fn add_unreadable_gaps(
        &mut self,
        file_number: u32,
        ranges: &[Range<u64>],
        records: Option<&[(IdPrefix, Location)]>,
    ) {
        if ranges.is_empty() || records.is_some_and(<[_]>::is_empty) {
            return;
        }
        let known_records = records.unwrap_or_default();
        self.files.update_file(file_number, |file| {
            let gaps = file.unreadable_gaps.get_or_insert_default();
            gaps.ranges.extend_from_slice(ranges);
            gaps.ids.extend(known_records.iter().map(|(id, _)| id));
            gaps.has_unknown_ids |= records.is_none();
            (gaps.call_count, gaps.retry_call_count) = (0, 0);
        });
        self.discard_records(known_records);
    }

    /// The length of the failed reads and of the unreadable gaps.
    pub fn get_unreadable_bytes(&self) -> u64 {
        let ranges = self.files.iter().flat_map(|(_, file)| {
            let gaps = file.unreadable_gaps.iter().flat_map(|gaps| &gaps.ranges);
            gaps.chain(file.read_failure.iter().map(|failure| &failure.range))
        });
        ranges
            .map(|range| range.end.saturating_sub(range.start))
            .sum()
    }
}
