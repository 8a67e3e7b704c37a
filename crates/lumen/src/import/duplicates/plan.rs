//! Decides which rows are new, by comparing the file with the published records as multisets.
//!
//! Only the records say what is published, so nothing can disagree with them after a crash.

use std::collections::HashSet;
use std::io;

use lumen_core::{PublicKey, Record, Timestamp};
use rayon::prelude::*;

use super::digest::{ColumnSet, Interpretation, MixedColumns, RowDigest};
use super::rounding::Precision;
use super::spelling::Notation;
use crate::import::columns::Column;
use crate::import::{MIN_ROWS_PER_JOB, SOURCE_COLUMN, ValidatedFile};

/// An earlier record of the author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PublishedRow {
    digest: RowDigest,
    timestamp: Timestamp,
}

/// Computes comparable digests: first those of all published records, then those of the file.
pub struct RowDigester<'a> {
    pub author: PublicKey,
    file_columns: &'a ColumnSet,
    pub interpretation: Interpretation,
    /// The columns of the file that comparable published rows have too.
    shared_columns: ColumnSet,
    /// Each shared column with every notation that it has on either side.
    notations: HashSet<(u64, Notation)>,
}

impl<'a> RowDigester<'a> {
    pub fn new(
        author: PublicKey,
        file_columns: &'a ColumnSet,
        interpretation: Interpretation,
    ) -> Self {
        Self {
            author,
            file_columns,
            interpretation,
            // Unlike another added column, this one declares the rows distinct.
            shared_columns: ColumnSet::from_iter([Column::from_name(SOURCE_COLUMN).key]),
            notations: HashSet::new(),
        }
    }

    /// Considers the rows digested so far.
    pub fn find_mixed_columns(&self) -> MixedColumns {
        let find_notation = |&column: &u64| {
            let is_present = |&notation: &Notation| self.notations.contains(&(column, notation));
            let notation = [Notation::Date, Notation::AmbiguousNumber]
                .into_iter()
                .find(is_present)?;
            is_present(&Notation::LargeNumber).then_some((column, notation))
        };
        self.shared_columns
            .iter()
            .filter_map(find_notation)
            .collect()
    }

    /// Whether a column that both sides have contains a date or time.
    pub fn has_dates(&self) -> bool {
        self.notations
            .iter()
            .any(|(_, notation)| *notation == Notation::Date)
    }

    pub fn shared_columns(&self) -> &ColumnSet {
        &self.shared_columns
    }

    pub fn add_shared_columns(&mut self, mut column_lists: Vec<Vec<(u64, Notation)>>) {
        column_lists.dedup();
        for (column, notation) in column_lists.into_iter().flatten() {
            if self.notations.insert((column, notation)) {
                self.shared_columns.insert(column);
            }
        }
    }

    pub fn digest_records(&mut self, records: &[Record]) -> Vec<PublishedRow> {
        let digest_record = |record: &Record| {
            let (digest, _, columns) =
                RowDigest::from_payload(record.payload(), self.file_columns, &self.interpretation)?;
            Some((
                PublishedRow {
                    digest,
                    timestamp: record.timestamp(),
                },
                columns,
            ))
        };
        let own_records = records
            .par_iter()
            .with_min_len(MIN_ROWS_PER_JOB)
            .filter(|record| record.author() == self.author);
        let (rows, column_lists): (Vec<_>, Vec<_>) = own_records.filter_map(digest_record).unzip();
        self.add_shared_columns(column_lists);
        rows
    }

    /// Also returns the key of each row in the history.
    pub fn digest_file(&mut self, file: &ValidatedFile) -> io::Result<(Vec<RowDigest>, Vec<u64>)> {
        let row_count = file.summary.row_count;
        let mut digests = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        file.read_batches(|batch| {
            let (batch_digests, column_lists): (Vec<_>, Vec<_>) = batch
                .par_iter()
                .with_min_len(MIN_ROWS_PER_JOB)
                .map(|payload| {
                    let (digest, history_key, columns) = RowDigest::from_payload(
                        payload,
                        &self.shared_columns,
                        &self.interpretation,
                    )
                    .expect("a validated payload is a JSON object");
                    ((digest, history_key), columns)
                })
                .unzip();
            digests.extend(batch_digests);
            self.add_shared_columns(column_lists);
        })?;
        Ok(digests)
    }
}

/// What to do with each row of a file.
pub struct ImportPlan {
    /// `None` for a published row. For a new one, the microseconds to add to its timestamp, so that
    /// its record differs from those of identical rows.
    pub timestamp_offsets: Vec<Option<u32>>,
    /// The indexes of the new rows that approximately match a published row that the file lacks.
    pub similar_row_indexes: Vec<usize>,
    /// The published rows of the file that are not yet saved.
    pub pending_count: usize,
    /// Whether the file contains every row that the author has published.
    pub has_all_published_rows: bool,
    /// Whether the network has rows of the author that are not among the peer's own records.
    pub has_remote_rows: bool,
    /// The value of [`Interpretation::precisions`] with which another pass would find rounded rows.
    pub common_precisions: Vec<(u64, Precision)>,
}

impl ImportPlan {
    pub fn has_new_rows(&self) -> bool {
        self.timestamp_offsets.iter().any(Option::is_some)
    }
}

/// `timestamps` is empty if rows get the signing time. `pending_rows` are among `published_rows`.
pub fn plan_import(
    digests: &[RowDigest],
    timestamps: &[Option<Timestamp>],
    mut published_rows: Vec<PublishedRow>,
    mut pending_rows: Vec<PublishedRow>,
) -> ImportPlan {
    published_rows.par_sort_unstable();
    published_rows.dedup();
    pending_rows.par_sort_unstable();
    let mut row_indexes = Vec::from_iter(0..digests.len());
    row_indexes.par_sort_unstable_by_key(|&index| (digests[index], index));
    let mut plan = ImportPlan {
        timestamp_offsets: vec![None; digests.len()],
        similar_row_indexes: Vec::new(),
        pending_count: 0,
        has_all_published_rows: false,
        has_remote_rows: false,
        common_precisions: find_common_precisions(digests, &row_indexes, &published_rows),
    };
    let get_key = |digest: RowDigest| (digest.without_numbers, digest.approximate);
    for similar_indexes in row_indexes
        .chunk_by(|&left, &right| digests[left].approximate == digests[right].approximate)
    {
        let similar_rows = find_equal_rows(
            &published_rows,
            get_key(digests[similar_indexes[0]]),
            |row| get_key(row.digest),
        );
        let mut unmatched_count = similar_rows.len();
        for indexes in similar_indexes.chunk_by(|&left, &right| digests[left] == digests[right]) {
            let matches = find_equal_rows(similar_rows, digests[indexes[0]], |row| row.digest);
            let matched_count = matches.len().min(indexes.len());
            unmatched_count -= matched_count;
            let saved_count = matches
                .iter()
                .filter(|row| pending_rows.binary_search(row).is_err())
                .count();
            plan.pending_count += matched_count.saturating_sub(saved_count);
            // Batches are sent concurrently, so an interrupted import can leave gaps in the offsets.
            let is_used = |offset: u32| {
                timestamps
                    .get(indexes[0])
                    .copied()
                    .flatten()
                    .is_some_and(|base| {
                        matches
                            .binary_search_by_key(&(base.0 + i64::from(offset)), |row| {
                                row.timestamp.0
                            })
                            .is_ok()
                    })
            };
            for (&index, offset) in indexes[matched_count..]
                .iter()
                .zip((0..).filter(|&offset| !is_used(offset)))
            {
                plan.timestamp_offsets[index] = Some(offset);
            }
        }
        let new_indexes = similar_indexes
            .iter()
            .filter(|&&index| plan.timestamp_offsets[index].is_some());
        plan.similar_row_indexes
            .extend(new_indexes.take(unmatched_count));
    }
    let new_count = plan.timestamp_offsets.iter().flatten().count();
    plan.has_all_published_rows = digests.len() - new_count == published_rows.len();
    plan
}

/// Groups the rows that differ only in numbers, and considers those that only one side has.
/// `row_indexes` and `published_rows` are in the order of their digests.
fn find_common_precisions(
    digests: &[RowDigest],
    row_indexes: &[usize],
    published_rows: &[PublishedRow],
) -> Vec<(u64, Precision)> {
    let find_precision = |indexes: &[usize]| {
        let key = digests[indexes[0]].without_numbers;
        let group = find_equal_rows(published_rows, key, |row| row.digest.without_numbers);
        let new_rows = indexes
            .iter()
            .map(|&index| digests[index])
            .filter(|digest| {
                group
                    .binary_search_by_key(digest, |row| row.digest)
                    .is_err()
            });
        let absent_rows = group.iter().map(|row| row.digest).filter(|digest| {
            indexes
                .binary_search_by_key(digest, |&index| digests[index])
                .is_err()
        });
        let get_precision = |digest: RowDigest| digest.precision;
        Some((
            key,
            Precision::find_common(new_rows.map(get_precision), absent_rows.map(get_precision))?,
        ))
    };
    row_indexes
        .chunk_by(|&left, &right| digests[left].without_numbers == digests[right].without_numbers)
        .filter_map(find_precision)
        .collect()
}

fn find_equal_rows<K: Ord>(
    sorted_rows: &[PublishedRow],
    key: K,
    get_key: impl Fn(&PublishedRow) -> K,
) -> &[PublishedRow] {
    let rows = &sorted_rows[sorted_rows.partition_point(|row| get_key(row) < key)..];
    &rows[..rows.iter().take_while(|row| get_key(row) == key).count()]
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
        let plan = plan_import(
            &[digest; 5],
            &[Some(Timestamp(100)); 5],
            published_rows.into(),
            vec![published_rows[1]],
        );
        assert_eq!(
            plan.timestamp_offsets,
            [None, None, Some(0), Some(2), Some(4)]
        );
        assert_eq!((plan.pending_count, plan.similar_row_indexes.len()), (1, 0));
    }
}
