//! Decides which rows are new, by comparing the file with the published records as multisets.
//!
//! The records are the only state, so nothing can disagree with them after a crash.

use std::hash::{DefaultHasher, Hasher};

use lumen_core::{Record, Timestamp};
use rayon::prelude::*;

use super::columns::{is_private_column, normalize_name};
use crate::payload::Members;

/// Larger numbers are identifiers, which an `f64` would round.
const MAX_EXACT_NUMBER: f64 = 1e15;

/// Identifies a row within one process. Both parts ignore the column order, the case and punctuation
/// of column names, blank cells, and whitespace around values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowDigest {
    /// Also ignores private columns and what a spreadsheet changes when it saves a file.
    approximate: u64,
    exact: u64,
}

impl RowDigest {
    pub fn from_cells<'a>(cells: impl Iterator<Item = (&'a str, impl AsRef<str>)>) -> Self {
        let mut digest = Self::default();
        let mut normalized_name = String::new();
        for (name, text) in cells {
            let text = text.as_ref().trim();
            if text.is_empty() {
                continue;
            }
            normalized_name.clear();
            normalized_name.extend(normalize_name(name).chain(['=']));
            let hash_text = |text: &str| {
                let mut hasher = DefaultHasher::new();
                hasher.write(normalized_name.as_bytes());
                hasher.write(text.as_bytes());
                hasher.finish()
            };
            digest.exact = digest.exact.wrapping_add(hash_text(text));
            if !is_private_column(name) {
                digest.approximate = digest
                    .approximate
                    .wrapping_add(hash_approximately(text, hash_text));
            }
        }
        digest
    }
}

/// Hashes a number by its value, and other text by its words in any order and case, without leading
/// zeros. So `3,50` equals `3.5`, and `2024-01-31` equals `31/1/2024`.
fn hash_approximately(text: &str, hash_text: impl Fn(&str) -> u64) -> u64 {
    if let Ok(number) = text.replace(',', ".").parse::<f64>()
        && number.abs() < MAX_EXACT_NUMBER
    {
        return hash_text(&number.to_bits().to_string());
    }
    let text = text.to_lowercase();
    let words = text
        .split(|character: char| !character.is_alphanumeric())
        .map(|word| word.trim_start_matches('0'));
    words
        .filter(|word| !word.is_empty())
        .map(hash_text)
        .fold(0, u64::wrapping_add)
}

/// An earlier record of the author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PublishedRow {
    digest: RowDigest,
    timestamp: Timestamp,
}

impl PublishedRow {
    /// `None` unless the payload is a JSON object.
    pub fn from_record(record: &Record) -> Option<Self> {
        let digest = RowDigest::from_cells(Members::from_payload(record.payload())?.iter_cells());
        Some(Self {
            digest,
            timestamp: record.timestamp(),
        })
    }
}

/// What to do with each row of a file.
pub(super) struct ImportPlan {
    /// `None` for a published row. For a new one, the microseconds to add to its timestamp, so that
    /// its record differs from those of identical rows.
    pub timestamp_offsets: Vec<Option<u32>>,
    /// The indexes of the new rows that approximately match a published row that the file lacks.
    pub similar_row_indexes: Vec<usize>,
    /// The published rows of the file that are not yet saved.
    pub pending_count: usize,
}

/// `timestamps` is empty if rows get the signing time. `pending_rows` are among `published_rows`.
pub(super) fn plan_import(
    digests: &[RowDigest],
    timestamps: &[Timestamp],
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
    };
    for similar_indexes in row_indexes
        .chunk_by(|&left, &right| digests[left].approximate == digests[right].approximate)
    {
        let similar_rows = find_equal_rows(
            &published_rows,
            digests[similar_indexes[0]].approximate,
            |row| row.digest.approximate,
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
                timestamps.get(indexes[0]).is_some_and(|base| {
                    matches
                        .binary_search_by_key(&(base.0 + i64::from(offset)), |row| row.timestamp.0)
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
    plan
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

    fn compute_digest(text: &str) -> RowDigest {
        RowDigest::from_cells([("value", text)].into_iter())
    }

    #[test]
    fn identical_rows_fill_the_gaps_of_an_interrupted_import() {
        let digest = compute_digest("heron");
        let published_rows = [101, 103].map(|time| PublishedRow {
            digest,
            timestamp: Timestamp(time),
        });
        let plan = plan_import(
            &[digest; 5],
            &[Timestamp(100); 5],
            published_rows.into(),
            vec![published_rows[1]],
        );
        assert_eq!(
            plan.timestamp_offsets,
            [None, None, Some(0), Some(2), Some(4)]
        );
        assert_eq!((plan.pending_count, plan.similar_row_indexes.len()), (1, 0));
    }

    #[test]
    fn only_other_spellings_are_similar() {
        for (left, right, expected) in [
            ("2024-01-31", "31/1/2024", true),
            ("3,50", "3.5", true),
            ("1,000000", "1", true),
            ("007", "7", true),
            ("TRUE", "true", true),
            ("10", "1", false),
            ("-1", "1", false),
            ("3.05", "3.5", false),
            ("3.5", "5.3", false),
        ] {
            let (left_digest, right_digest) = (compute_digest(left), compute_digest(right));
            assert_ne!(left_digest, right_digest);
            assert_eq!(
                left_digest.approximate == right_digest.approximate,
                expected,
                "{left} and {right}"
            );
        }
    }
}
