//! The identity of a row, by which an import recognizes it among published records.

use std::collections::{HashMap, HashSet};

use super::columns::is_private_column;
use super::spelling::{Notation, hash_approximately, hash_normalized_text, hash_value};
use crate::payload::Members;

/// The columns that have large numbers, and other cells in a notation that these may stand for.
pub(super) type MixedColumns = HashMap<u64, Notation>;

/// Results of [`hash_column_name`].
pub(super) type ColumnSet = HashSet<u64>;

/// Identifies a row within one process. Both parts ignore the column order, the case and punctuation
/// of column names, blank cells, and whitespace around values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowDigest {
    /// Also ignores the spelling of values, private columns, and a few added or removed columns.
    pub approximate: u64,
    pub exact: u64,
}

impl RowDigest {
    /// `None` unless `payload` is a JSON object. If `other_columns`, those of the rows to compare
    /// with, include two thirds of its cells, `approximate` covers only these, and the result lists them.
    pub fn from_payload(
        payload: &[u8],
        other_columns: &ColumnSet,
        mixed_columns: &MixedColumns,
    ) -> Option<(Self, Vec<(u64, Notation)>)> {
        let mut exact = 0u64;
        let members = Members::from_payload(payload)?;
        let mut cells = Vec::with_capacity(members.0.len());
        for (name, text) in members.iter_cells() {
            let text = text.trim();
            if text.is_empty() {
                continue;
            }
            let column = hash_column_name(name);
            exact = exact.wrapping_add(hash_value((column, text)));
            if !is_private_column(name) {
                let (hash, notation) =
                    hash_approximately(text, mixed_columns.get(&column).copied());
                cells.push((column, hash, notation));
            }
        }
        let is_shared = |(column, ..): &&(u64, u64, Notation)| other_columns.contains(column);
        let is_comparable = 3 * cells.iter().filter(is_shared).count() >= 2 * cells.len();
        cells.retain(|cell| !is_comparable || is_shared(&cell));
        let approximate = cells
            .iter()
            .map(|(column, hash, _)| hash_value((column, hash)))
            .fold(0, u64::wrapping_add);
        let shared_columns = cells
            .iter()
            .filter(|_| is_comparable)
            .map(|&(column, _, notation)| (column, notation));
        Some((Self { approximate, exact }, shared_columns.collect()))
    }
}

pub(super) fn hash_column_name(name: &str) -> u64 {
    hash_normalized_text(name)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn are_similar(left: &Value, right: &Value) -> bool {
        let compute_digest = |row: &Value, other: &Value| {
            let columns = other
                .as_object()
                .unwrap()
                .keys()
                .map(|name| hash_column_name(name))
                .collect();
            RowDigest::from_payload(row.to_string().as_bytes(), &columns, &MixedColumns::new())
                .unwrap()
                .0
        };
        let (left, right) = (compute_digest(left, right), compute_digest(right, left));
        assert_ne!(left.exact, right.exact);
        left.approximate == right.approximate
    }

    #[test]
    fn rows_must_share_most_columns_to_be_similar() {
        assert!(are_similar(
            &json!({"a": 1, "b": 2}),
            &json!({"a": 1, "b": 2, "c": 3})
        ));
        assert!(are_similar(
            &json!({"a": 1}),
            &json!({"a": 1, "private_x": 2})
        ));
        assert!(!are_similar(
            &json!({"a": 1, "b": 2}),
            &json!({"a": 1, "c": 3})
        ));
    }
}
