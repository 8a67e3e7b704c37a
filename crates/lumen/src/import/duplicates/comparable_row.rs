//! The cells of a payload as the comparison sees them, and the key that all similar rows share.

use std::borrow::Cow;
use std::collections::HashMap;

use super::spelling::{Notation, Spelling, hash_value};
use crate::import::columns::Column;
use crate::import::privacy::remove_private_values;
use crate::payload::Members;

/// Values of [`Column::key`].
pub type ColumnSet = foldhash::HashSet<u64>;

/// The columns in which the two sides together have several notations of one kind of value, each
/// with the least exact one: [`Notation::LocalDate`] or [`Notation::AmbiguousNumber`].
pub type MixedColumns = HashMap<u64, Notation>;

pub struct Cell<'a> {
    pub column: u64,
    /// Differs from `column` if the row has another name with that key, as with `M` and `m`.
    pub name_key: u64,
    pub text: Cow<'a, str>,
    pub spelling: Spelling,
}

/// Ignores the column order, the case and punctuation of names, blank cells, and whitespace around values.
#[derive(Default)]
pub struct ComparableRow<'a> {
    pub exact_hash: u64,
    /// The hash that version 1 of the history has for the row.
    pub history_key: u64,
    /// Without private values, and sorted by column.
    pub cells: Vec<Cell<'a>>,
}

impl<'a> ComparableRow<'a> {
    /// `None` unless `payload` is a JSON object.
    pub fn from_payload(payload: &'a [u8]) -> Option<Self> {
        let members = Members::from_payload(payload)?;
        let mut cells = Vec::from_iter(
            members
                .iter_cells()
                .map(|(name, text)| (Column::from_name(name), name, text)),
        );
        cells.sort_unstable_by_key(|(column, name, _)| (column.key, *name));
        let mut row = Self::default();
        row.cells.reserve(cells.len());
        for group in cells.chunk_by_mut(|left, right| left.0.key == right.0.key) {
            let is_unique = group.len() == 1;
            for (column, name, text) in group
                .iter_mut()
                .filter(|(.., text)| !text.trim().is_empty())
            {
                let name_key = if is_unique {
                    column.key
                } else {
                    hash_value(*name)
                };
                let hash = hash_value((name_key, text.trim()));
                row.exact_hash = row.exact_hash.wrapping_add(hash);
                row.history_key =
                    row.history_key
                        .wrapping_add(match name_key == column.history_key {
                            true => hash,
                            false => hash_value((column.history_key, text.trim())),
                        });
                if let Some(text) = remove_private_values(name, column.role, std::mem::take(text)) {
                    row.cells.push(Cell {
                        column: column.key,
                        name_key,
                        spelling: Spelling::from_text(text.trim()),
                        text,
                    });
                }
            }
        }
        Some(row)
    }

    pub fn list_columns(&self) -> Vec<(u64, Notation)> {
        self.cells
            .iter()
            .map(|cell| (cell.column, cell.spelling.notation))
            .collect()
    }

    /// What the cache keeps of each cell.
    pub fn iter_short_hashes(&self) -> impl Iterator<Item = u16> {
        self.cells
            .iter()
            .map(|cell| cell.spelling.loose_hash as u16)
    }
}

/// How a cell takes part in the comparison.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CellUse {
    /// The other side lacks its column.
    Ignored,
    /// A key ignores its value, because either side may have rounded it.
    Number,
    TextOrDate,
}

/// Computes the keys of the rows that have the same columns and notations. Rows with different keys
/// are neither equal nor similar.
pub struct KeyFunction {
    /// Whether the other side has two thirds of the columns. Then only those count.
    pub is_comparable: bool,
    /// Each cell's column and use.
    pub cells: Vec<(u64, CellUse)>,
}

impl KeyFunction {
    pub fn new(
        columns: &[(u64, Notation)],
        other_columns: &ColumnSet,
        mixed_columns: &MixedColumns,
    ) -> Self {
        let shared_count = columns
            .iter()
            .filter(|(column, _)| other_columns.contains(column))
            .count();
        let is_comparable = 3 * shared_count >= 2 * columns.len();
        let get_use = |&(column, notation): &(u64, Notation)| match notation {
            _ if is_comparable && !other_columns.contains(&column) => (column, CellUse::Ignored),
            Notation::LargeNumber if mixed_columns.get(&column) == Some(&Notation::LocalDate) => {
                (column, CellUse::TextOrDate)
            }
            Notation::AmbiguousNumber | Notation::LargeNumber | Notation::OtherNumber => {
                (column, CellUse::Number)
            }
            _ => (column, CellUse::TextOrDate),
        };
        Self {
            is_comparable,
            cells: columns.iter().map(get_use).collect(),
        }
    }

    /// `hashes` are each cell's [`Spelling::loose_hash`], or the same bits of each.
    pub fn compute_key(&self, hashes: impl Iterator<Item = impl Into<u64>>) -> u64 {
        let get_term = |(&(column, cell_use), hash): (&(u64, CellUse), u64)| match cell_use {
            CellUse::Ignored => 0,
            CellUse::Number => column,
            CellUse::TextOrDate => column.wrapping_mul(hash),
        };
        self.cells
            .iter()
            .zip(hashes.map(Into::into))
            .map(get_term)
            .fold(0, u64::wrapping_add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_must_share_most_columns_to_have_one_key() {
        let compute_key = |payload: &str, other: &str| {
            let [row, other_row] =
                [payload, other].map(|text| ComparableRow::from_payload(text.as_bytes()).unwrap());
            assert_ne!(row.exact_hash, other_row.exact_hash);
            let other_columns = other_row.cells.iter().map(|cell| cell.column).collect();
            KeyFunction::new(&row.list_columns(), &other_columns, &MixedColumns::new())
                .compute_key(row.iter_short_hashes())
        };
        for (left, right, expected) in [
            (r#"{"a":"x","b":2}"#, r#"{"a":"X","b":2,"c":3}"#, true),
            (r#"{"a":"x"}"#, r#"{"a":"x","private_x":2}"#, true),
            (r#"{"a":"x","b":2}"#, r#"{"a":"x","c":3}"#, false),
            (r#"{"a":"x","b":2}"#, r#"{"a":"y","b":2}"#, false),
        ] {
            assert_eq!(
                compute_key(left, right) == compute_key(right, left),
                expected,
                "{left} and {right}"
            );
        }
    }
}
