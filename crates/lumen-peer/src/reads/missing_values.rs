//! Counts the records that lack a field of a filter. They do not match, so the reader never gets them.
//!
//! The first store of a step only adds them up. Any other store lists their IDs, so that a record counts
//! once however many stores have it. If the sum may overlap those lists, the first store lists its too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use lumen_core::{IdPrefix, VerifiedRecord};
use lumen_query::{MAX_FILTER_PATH_COUNT, MissingCounts};
use serde::{Deserialize, Serialize};

/// The encoded size of a listed record: its ID, and a count for each condition.
pub(super) const MAX_INCOMPLETE_RECORD_BYTES: usize = 20 + MAX_FILTER_PATH_COUNT;

/// The records of a range that lack a field of a filter.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MissingValues {
    #[serde(skip)]
    pub(super) lists_records: bool,
    /// The sum of the records that are not listed.
    counts: MissingCounts,
    /// The counts of each listed record.
    records: BTreeMap<IdPrefix, MissingCounts>,
}

impl MissingValues {
    pub(super) fn new(lists_records: bool) -> Self {
        Self {
            lists_records,
            ..Self::default()
        }
    }

    /// Adds a record that does not match. Returns a bound on the bytes that it adds to a page.
    pub(super) fn add_record(&mut self, id: IdPrefix, counts: &MissingCounts) -> usize {
        if !self.lists_records || counts.0.is_empty() {
            self.counts.add_counts(counts);
            return 0;
        }
        self.records.insert(id, counts.clone());
        MAX_INCOMPLETE_RECORD_BYTES
    }

    pub(super) fn add_listed_records(&mut self, other: Self) {
        self.records.extend(other.records);
    }

    pub(super) fn has_listed_records(&self) -> bool {
        !self.records.is_empty()
    }

    pub(super) fn has_unlisted_records(&self) -> bool {
        !self.counts.0.is_empty()
    }

    /// Adds to the sum the listed records among `ids` that no matched retraction in `records` withdraws.
    pub(super) fn count_records(
        &mut self,
        ids: RangeInclusive<IdPrefix>,
        records: &[VerifiedRecord],
    ) -> MissingCounts {
        let matched_records = records.iter().filter(|it| !it.is_unmatched_retraction());
        for retraction in matched_records.filter_map(|it| it.retraction()) {
            self.records.remove(&retraction.target.prefix());
        }
        let mut total = self.counts.clone();
        for (_, counts) in self.records.range(ids) {
            total.add_counts(counts);
        }
        total
    }
}
