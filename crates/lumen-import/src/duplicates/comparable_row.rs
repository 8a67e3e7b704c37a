//! The cells of a payload as the comparison sees them.

use std::borrow::Cow;

use lumen_query::{Members, get_cell_text};
use rayon::prelude::*;
use serde_json::value::RawValue;

use super::spelling::hash_value;
use crate::MIN_ROWS_PER_JOB;
use crate::columns::{Column, is_separator};
use crate::privacy::{has_telephone_label, remove_private_values};

/// Values of [`Column::key`].
pub type ColumnSet = foldhash::HashSet<u64>;

/// Deeper JSON values are compared as text.
const MAX_NESTING_DEPTH: usize = 16;

/// A value of a row, or of an object in it.
#[derive(Clone)]
pub struct Cell<'a> {
    /// [`Column::key`], unless the cell is nested or the row has another name with that key, as with
    /// `M` and `m`.
    pub column: u64,
    pub text: Cow<'a, str>,
}

impl Cell<'_> {
    /// What the cache keeps of a text or date that has `key`.
    pub fn compute_short_hash(&self, key: u64) -> u32 {
        (self.column ^ key) as u32
    }
}

/// Ignores the column order, the case and punctuation of names, blank cells, and whitespace around values.
#[derive(Clone, Default)]
pub struct ComparableRow<'a> {
    pub exact_hash: u64,
    /// The hash that version 1 of the history has for the row.
    pub history_key: u64,
    /// Covers the sequence of words and digits, but neither names nor the boundaries of cells.
    pub content_hash: u64,
    /// Without private values, and sorted by column.
    pub cells: Vec<Cell<'a>>,
    /// The top-level cells that are private as a whole.
    pub private_cells: Vec<Cell<'a>>,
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
        let words = cells.iter().flat_map(|(.., text)| {
            text.split(|character| is_separator(character) || character == '|')
        });
        let content_hash = words
            .filter(|word| !word.is_empty())
            .fold(0, |hash, word| hash_value((hash, word)));
        cells.sort_unstable_by_key(|(column, name, _)| (column.key, *name));
        let has_label = cells.iter().any(|(.., text)| has_telephone_label(text));
        let mut row = Self {
            content_hash,
            ..Self::default()
        };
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
                let exact_hash = match text.trim_start().starts_with(['{', '[']) {
                    true => hash_nested_value(name_key, text, 0),
                    false => hash,
                };
                row.exact_hash = row.exact_hash.wrapping_add(exact_hash);
                let history_hash = match name_key == column.history_key {
                    true => hash,
                    false => hash_value((column.history_key, text.trim())),
                };
                row.history_key = row.history_key.wrapping_add(history_hash);
                if let Some(text) =
                    remove_private_values(name, column.role, text.clone(), has_label)
                {
                    row.add_cell(name_key, text, 0);
                } else {
                    row.private_cells.push(Cell {
                        column: name_key,
                        text: std::mem::take(text),
                    });
                }
            }
        }
        row.cells.sort_by_key(|cell| cell.column);
        Some(row)
    }

    /// Copies the row with each column replaced by its value in `mapping`, if any. Keeps the hashes.
    pub fn rename_columns(&self, mapping: &foldhash::HashMap<u64, u64>) -> ComparableRow<'static> {
        let mut cells = Vec::from_iter(self.cells.iter().map(|cell| Cell {
            column: *mapping.get(&cell.column).unwrap_or(&cell.column),
            text: cell.text.to_string().into(),
        }));
        cells.sort_by_key(|cell| cell.column);
        ComparableRow {
            exact_hash: self.exact_hash,
            history_key: self.history_key,
            content_hash: self.content_hash,
            cells,
            private_cells: Vec::new(),
        }
    }

    /// Returns the row with its private cells in `columns` among [`Self::cells`].
    pub fn include_private_cells(&self, columns: &ColumnSet) -> Cow<'_, Self> {
        let mut row = Cow::Borrowed(self);
        for cell in self
            .private_cells
            .iter()
            .filter(|cell| columns.contains(&cell.column))
        {
            let index = row
                .cells
                .partition_point(|other| other.column < cell.column);
            row.to_mut().cells.insert(index, cell.clone());
        }
        row
    }

    /// Adds each member of an object as a cell.
    fn add_cell(&mut self, column: u64, text: Cow<'a, str>, depth: usize) {
        let Some(members) = list_members(column, &text, depth) else {
            return self.cells.push(Cell { column, text });
        };
        for (column, text) in members {
            self.add_cell(column, text.into(), depth + 1);
        }
    }
}

/// Applies [`ComparableRow::from_payload`] in parallel.
pub fn parse_rows<'a>(
    payloads: &'a [impl AsRef<[u8]> + Sync],
    omitted_name: Option<&str>,
) -> Vec<Option<ComparableRow<'a>>> {
    let payloads = payloads.par_iter().with_min_len(MIN_ROWS_PER_JOB);
    payloads
        .map(|payload| ComparableRow::from_payload(payload.as_ref(), omitted_name))
        .collect()
}

/// The column and the text of each member that is not blank. `None` unless `text` is a JSON object
/// with distinct names.
fn list_members(column: u64, text: &str, depth: usize) -> Option<Vec<(u64, String)>> {
    if depth >= MAX_NESTING_DEPTH || !text.trim_start().starts_with('{') {
        return None;
    }
    let members = Members::from_payload(text.as_bytes())?;
    let cells = members
        .iter_cells()
        .filter(|(_, text)| !text.trim().is_empty());
    let mut cells =
        Vec::from_iter(cells.map(|(name, text)| (hash_value((column, name)), text.into_owned())));
    cells.sort_unstable();
    cells
        .is_sorted_by(|left, right| left.0 < right.0)
        .then_some(cells)
}

/// Ignores the order of members, blank members, escape sequences, and whitespace around values.
fn hash_nested_value(column: u64, text: &str, depth: usize) -> u64 {
    if let Some(members) = list_members(column, text, depth) {
        let hashes = members
            .iter()
            .map(|(column, text)| hash_nested_value(*column, text, depth + 1));
        return hashes.fold(column, |hash, member| hash_value((hash, member)));
    }
    if depth < MAX_NESTING_DEPTH
        && text.trim_start().starts_with('[')
        && let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(text)
    {
        return items.iter().fold(!column, |hash, item| {
            hash_value(hash_nested_value(hash, &get_cell_text(item), depth + 1))
        });
    }
    hash_value((column, text.trim()))
}
