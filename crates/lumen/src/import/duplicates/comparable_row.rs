//! The cells of a payload as the comparison sees them.

use std::borrow::Cow;

use lumen_query::Members;

use super::spelling::{Notation, Spelling, hash_value};
use crate::import::columns::Column;
use crate::import::privacy::{has_telephone_label, remove_private_values};

/// Values of [`Column::key`].
pub type ColumnSet = foldhash::HashSet<u64>;

pub struct Cell<'a> {
    pub column: u64,
    /// Differs from `column` if the row has another name with that key, as with `M` and `m`.
    pub name_key: u64,
    pub text: Cow<'a, str>,
    pub spelling: Spelling,
}

impl Cell<'_> {
    /// What the cache keeps of a text or date.
    pub fn compute_short_hash(&self) -> u32 {
        (self.column ^ self.spelling.loose_hash) as u32
    }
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
    pub fn from_payload(payload: &'a [u8], omitted_name: Option<&str>) -> Option<Self> {
        let mut members = Members::from_payload(payload)?;
        members
            .0
            .retain(|(name, _)| Some(name.as_ref()) != omitted_name);
        let mut cells = Vec::from_iter(
            members
                .iter_cells()
                .map(|(name, text)| (Column::from_name(name), name, text)),
        );
        cells.sort_unstable_by_key(|(column, name, _)| (column.key, *name));
        let has_label = cells.iter().any(|(.., text)| has_telephone_label(text));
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
                let history_hash = match name_key == column.history_key {
                    true => hash,
                    false => hash_value((column.history_key, text.trim())),
                };
                row.history_key = row.history_key.wrapping_add(history_hash);
                if let Some(text) =
                    remove_private_values(name, column.role, std::mem::take(text), has_label)
                {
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
}

/// Whether the other side has two thirds of a row's `columns`. Then only those count.
pub fn is_comparable(columns: &[(u64, Notation)], other_columns: &ColumnSet) -> bool {
    let is_shared = |(column, _): &&(u64, Notation)| other_columns.contains(column);
    3 * columns.iter().filter(is_shared).count() >= 2 * columns.len()
}
