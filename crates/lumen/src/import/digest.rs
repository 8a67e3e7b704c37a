//! The identity of a row, by which an import recognizes it among published records.

use std::borrow::Cow;
use std::collections::HashMap;

use super::columns::is_private_column;
use super::rounding::{Precision, count_decimals, round_number};
use super::spelling::{
    Notation, hash_approximately, hash_normalized_text, hash_value, normalize_unicode,
};
use crate::payload::Members;

/// The columns that have large numbers, and other cells in a notation that these may stand for.
pub(super) type MixedColumns = HashMap<u64, Notation>;

/// What earlier passes over the file and the published rows have shown.
#[derive(Default)]
pub(super) struct Interpretation {
    pub mixed_columns: MixedColumns,
    /// The decimals to which numbers are rounded, sorted by [`RowDigest::without_numbers`].
    pub precisions: Vec<(u64, Precision)>,
}

/// Results of [`hash_column_name`].
pub(super) type ColumnSet = foldhash::HashSet<u64>;

/// Identifies a row within one process. All parts ignore the column order, the case and punctuation
/// of column names, blank cells, and whitespace around values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowDigest {
    /// Like `approximate`, but ignores the values of numbers.
    pub without_numbers: u64,
    /// Also ignores the spelling of values, private columns, and a few added or removed columns.
    pub approximate: u64,
    pub exact: u64,
    pub precision: Precision,
}

impl RowDigest {
    /// `None` unless `payload` is a JSON object. If `other_columns`, those of the rows to compare
    /// with, include two thirds of its cells, `approximate` covers only these, and the result lists them.
    pub fn from_payload(
        payload: &[u8],
        other_columns: &ColumnSet,
        Interpretation {
            mixed_columns,
            precisions,
        }: &Interpretation,
    ) -> Option<(Self, Vec<(u64, Notation)>)> {
        let mut digest = Self::default();
        let members = Members::from_payload(payload)?;
        let mut cells = Vec::with_capacity(members.0.len());
        for (name, text) in members.iter_cells() {
            if text.trim().is_empty() {
                continue;
            }
            let column = hash_column_name(name);
            digest.exact = digest.exact.wrapping_add(hash_value((column, text.trim())));
            if !is_private_column(name) {
                cells.push(Cell::new(column, text, mixed_columns.get(&column).copied()));
            }
        }
        let is_shared = |cell: &&Cell| other_columns.contains(&cell.column);
        let is_comparable = is_comparable(cells.iter().filter(is_shared).count(), cells.len());
        cells.retain(|cell| !is_comparable || is_shared(&cell));
        for cell in &cells {
            let hash = hash_value((cell.column, (!cell.is_number()).then_some(cell.hash)));
            digest.without_numbers = digest.without_numbers.wrapping_add(hash);
        }
        let common_precision = precisions
            .binary_search_by_key(&digest.without_numbers, |(key, _)| *key)
            .map(|index| precisions[index].1);
        let mut numbers = Vec::from_iter(cells.iter().filter(|cell| cell.is_number()));
        numbers.sort_by_key(|cell| (cell.column, cell.text.trim()));
        digest.approximate = digest.without_numbers;
        for (index, cell) in numbers.into_iter().enumerate() {
            let text = &*normalize_unicode(cell.text.trim());
            digest.precision.add_number(index, count_decimals(text));
            let hash = common_precision
                .ok()
                .and_then(|precision| round_number(text, precision.get_decimal_count(index)))
                .filter(|_| {
                    cell.column_notation.is_none() || cell.notation != Notation::AmbiguousNumber
                })
                .map_or(cell.hash, |text| {
                    hash_approximately(&text, cell.column_notation).0
                });
            digest.approximate = hash_value((digest.approximate, hash));
        }
        let shared_columns = cells
            .iter()
            .filter(|_| is_comparable)
            .map(|cell| (cell.column, cell.notation));
        Some((digest, shared_columns.collect()))
    }
}

struct Cell<'a> {
    column: u64,
    text: Cow<'a, str>,
    hash: u64,
    notation: Notation,
    /// The column's entry in [`MixedColumns`].
    column_notation: Option<Notation>,
}

impl<'a> Cell<'a> {
    fn new(column: u64, text: Cow<'a, str>, column_notation: Option<Notation>) -> Self {
        let (hash, notation) = hash_approximately(text.trim(), column_notation);
        Self {
            column,
            text,
            hash,
            notation,
            column_notation,
        }
    }

    fn is_number(&self) -> bool {
        self.notation.is_number(self.column_notation)
    }
}

/// Whether a row is compared by only those of its cells whose columns the other side has too.
pub(super) fn is_comparable(shared_cell_count: usize, cell_count: usize) -> bool {
    3 * shared_cell_count >= 2 * cell_count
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
            RowDigest::from_payload(
                row.to_string().as_bytes(),
                &columns,
                &Interpretation::default(),
            )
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
