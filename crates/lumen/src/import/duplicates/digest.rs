//! The identity of a row, by which an import recognizes it among published records.

use std::borrow::Cow;
use std::collections::HashMap;

use super::rounding::{Precision, count_decimals, round_number};
use super::spelling::{Notation, hash_approximately, hash_value, normalize_unicode};
use crate::import::columns::Column;
use crate::import::privacy::remove_private_values;
use crate::payload::Members;

/// The columns that have large numbers, and other cells in a notation that these may stand for.
pub type MixedColumns = HashMap<u64, Notation>;

/// What earlier passes over the file and the published rows have shown.
#[derive(Default)]
pub struct Interpretation {
    pub mixed_columns: MixedColumns,
    /// The decimals to which numbers are rounded, sorted by [`RowDigest::without_numbers`].
    pub precisions: Vec<(u64, Precision)>,
}

/// Values of [`Column::key`].
pub type ColumnSet = foldhash::HashSet<u64>;

/// Identifies a row within one process. All parts ignore the column order, the case and punctuation
/// of column names, blank cells, and whitespace around values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowDigest {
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
    ) -> Option<(Self, u64, Vec<(u64, Notation)>)> {
        let mut digest = Self::default();
        let members = Members::from_payload(payload)?;
        let mut cells = Vec::with_capacity(members.0.len());
        let columns = Vec::from_iter(members.0.iter().map(|(name, _)| Column::from_name(name)));
        let mut history_key = 0u64;
        let keys = compute_distinct_keys(&members, &columns);
        for (((name, text), column), key) in members.iter_cells().zip(columns).zip(keys) {
            if text.trim().is_empty() {
                continue;
            }
            let hash = hash_value((key, text.trim()));
            digest.exact = digest.exact.wrapping_add(hash);
            history_key = history_key.wrapping_add(match key == column.history_key {
                true => hash,
                false => hash_value((column.history_key, text.trim())),
            });
            if let Some(text) = remove_private_values(name, column.role, text) {
                cells.push(Cell::new(
                    column.key,
                    text,
                    mixed_columns.get(&column.key).copied(),
                ));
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
        Some((digest, history_key, shared_columns.collect()))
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
pub fn is_comparable(shared_cell_count: usize, cell_count: usize) -> bool {
    3 * shared_cell_count >= 2 * cell_count
}

/// Names that differ only in case or punctuation are different columns if one row has both.
fn compute_distinct_keys(members: &Members, columns: &[Column]) -> Vec<u64> {
    let mut sorted_keys = Vec::from_iter(columns.iter().map(|column| column.key));
    sorted_keys.sort_unstable();
    let shared_keys = Vec::from_iter(
        sorted_keys
            .windows(2)
            .filter(|pair| pair[0] == pair[1])
            .map(|pair| pair[0]),
    );
    let get_key =
        |((name, _), column): (&(Cow<str>, _), &Column)| match shared_keys.contains(&column.key) {
            true => hash_value(name),
            false => column.key,
        };
    members.0.iter().zip(columns).map(get_key).collect()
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
                .map(|name| Column::from_name(name).key)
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
