//! Decides which rows are new, by comparing the file with the published records as multisets.
//!
//! Only the records say what is published, so nothing can disagree with them after a crash.

use lumen_core::Timestamp;
use rayon::prelude::*;

use super::digest::{PublishedRow, RowDigest};
use super::rounding::Precision;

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
    /// The decimals for each key with which another pass would find rounded rows.
    pub common_precisions: Vec<(u64, Precision)>,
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
        common_precisions: find_common_precisions(digests, &row_indexes, &published_rows),
    };
    let get_key = |digest: RowDigest| (digest.key, digest.approximate);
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
        let key = digests[indexes[0]].key;
        let group = find_equal_rows(published_rows, key, |row| row.digest.key);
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
        .chunk_by(|&left, &right| digests[left].key == digests[right].key)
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
