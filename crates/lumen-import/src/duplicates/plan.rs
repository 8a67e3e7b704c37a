//! Decides which rows are new, by comparing the file with the published records as multisets.
//!
//! Only the records say what is published, so nothing can disagree with them after a crash.

use lumen_core::Timestamp;
use rayon::prelude::*;

use super::digest::{PublishedRow, RowDigest};
use super::row_index::find_range;

/// What to do with each row of a file.
pub struct ImportPlan {
    /// `None` for a published row. For a new one, the microseconds to add to its timestamp, so that
    /// its record differs from those of identical rows.
    pub timestamp_offsets: Vec<Option<u32>>,
    /// The published rows of the file that are not yet saved.
    pub pending_count: usize,
    /// The indexes of the rows that an interrupted import of the file has published.
    pub resumed_indexes: Vec<usize>,
}

/// The rows without a counterpart on the other side. Both lists are in the order of their digests.
pub struct Remainder {
    pub row_indexes: Vec<usize>,
    pub published_rows: Vec<PublishedRow>,
}

/// `timestamps` is empty if rows get the signing time. `pending_rows` are among `published_rows`.
pub fn plan_import(
    digests: &[RowDigest],
    timestamps: &[Option<Timestamp>],
    mut published_rows: Vec<PublishedRow>,
    mut pending_rows: Vec<PublishedRow>,
) -> (ImportPlan, Remainder) {
    published_rows.par_sort_unstable();
    published_rows.dedup();
    pending_rows.par_sort_unstable();
    let mut row_indexes = Vec::from_iter(0..digests.len());
    row_indexes.par_sort_unstable_by_key(|&index| (digests[index], index));
    let mut plan = ImportPlan {
        timestamp_offsets: vec![None; digests.len()],
        pending_count: 0,
        resumed_indexes: Vec::new(),
    };
    for indexes in row_indexes.chunk_by(|&left, &right| digests[left] == digests[right]) {
        let digest = digests[indexes[0]];
        let matches = find_range(&published_rows, digest, digest, |row| row.digest);
        let matched_count = matches.len().min(indexes.len());
        let is_saved = |row: &&PublishedRow| pending_rows.binary_search(row).is_err();
        plan.pending_count += matched_count.saturating_sub(matches.iter().filter(is_saved).count());
        // Batches are sent concurrently, so an interrupted import can leave gaps in the offsets.
        let base = timestamps.get(indexes[0]).copied().flatten();
        let is_free = |&offset: &u32| {
            let time = base.map(|base| Timestamp(base.0 + i64::from(offset)));
            matches
                .binary_search_by_key(&time, |row| Some(row.timestamp))
                .is_err()
        };
        for (&index, offset) in indexes[matched_count..].iter().zip((0..).filter(is_free)) {
            plan.timestamp_offsets[index] = Some(offset);
        }
    }
    let mut remainder = Remainder {
        row_indexes,
        published_rows,
    };
    remainder.take_equal_rows(digests);
    (plan, remainder)
}

impl Remainder {
    /// Removes the pairs of equal rows, and returns their indexes in the file.
    pub fn take_equal_rows(&mut self, digests: &[RowDigest]) -> Vec<usize> {
        self.row_indexes
            .par_sort_unstable_by_key(|&index| (digests[index], index));
        let mut indexes = std::mem::take(&mut self.row_indexes).into_iter().peekable();
        let mut paired_indexes = Vec::new();
        self.published_rows.retain(|row| {
            let compare = |&index: &usize| digests[index].cmp(&row.digest);
            while let Some(index) = indexes.next_if(|index| compare(index).is_lt()) {
                self.row_indexes.push(index);
            }
            let paired_index = indexes.next_if(|index| compare(index).is_eq());
            paired_indexes.extend(paired_index);
            paired_index.is_none()
        });
        self.row_indexes.extend(indexes);
        paired_indexes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identical_rows_fill_the_gaps_of_an_interrupted_import() {
        let digest = RowDigest::default();
        let published_rows = [101, 103].map(|time| PublishedRow {
            digest,
            timestamp: Timestamp(time),
        });
        let (plan, mut remainder) = plan_import(
            &[digest; 5],
            &[Some(Timestamp(100)); 5],
            published_rows.into(),
            vec![published_rows[1]],
        );
        assert_eq!(
            plan.timestamp_offsets,
            [None, None, Some(0), Some(2), Some(4)]
        );
        let equal_indexes = remainder.take_equal_rows(&[digest; 5]);
        assert_eq!((plan.pending_count, equal_indexes.len()), (1, 0));
    }
}
