//! Infers from the values which columns of a file are published columns under another name.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use super::comparable_row::ComparableRow;
use super::digest::DateOrders;
use super::row_index::{RowIndex, ValueIndex, find_range};
use super::spelling::hash_value;

/// Fewer cells, such as one species and count, can be equal under other names by chance.
pub const MIN_RENAMED_CELL_COUNT: usize = 3;
/// The maximum number of searches for one published row.
const MAX_MAPPING_COUNT: usize = 8;
/// Bounds the memory of [`RenameDetector::respelled_columns`].
const MAX_CACHED_TEXT_COUNT: usize = 1 << 16;

#[derive(Default)]
pub struct RenameDetector {
    /// The result of [`RowIndex::list_value_columns`], once a published row needs it.
    value_columns: Option<Vec<(u64, u64)>>,
    /// Created once a published row has a text of the file, and one that the file lacks.
    value_index: Option<ValueIndex>,
    /// By the hash of a text, the sorted columns of the file that have a value that agrees with it.
    respelled_columns: HashMap<u64, Vec<u64>>,
    /// The number of matches for each pair of a published column and a column of the file.
    match_counts: HashMap<(u64, u64), usize>,
}

impl RenameDetector {
    /// Returns whether `row` has a match in `index` after renaming columns that the file lacks.
    pub fn add_published_row(
        &mut self,
        row: &ComparableRow,
        index: &mut RowIndex,
        date_orders: &DateOrders,
    ) -> bool {
        let mut mappings = self.list_mappings(row, index);
        mappings.retain(|mapping| index.has_match(&row.rename_columns(mapping), date_orders));
        for (&column, &new_column) in mappings.iter().flatten() {
            *self.match_counts.entry((column, new_column)).or_default() += 1;
        }
        !mappings.is_empty()
    }

    /// The ways to assign the cells of `row` to columns of the file that have their values.
    fn list_mappings(&mut self, row: &ComparableRow, index: &RowIndex) -> Vec<HashMap<u64, u64>> {
        let is_in_file = |column| index.find_column(column).is_some();
        if row.cells.iter().all(|cell| is_in_file(cell.column)) {
            return Vec::new();
        }
        let value_columns = (self.value_columns).get_or_insert_with(|| index.list_value_columns());
        let find_entries = |text: &str| {
            let hash = hash_value(text);
            find_range(value_columns, hash, hash, |entry| entry.0)
        };
        if row
            .cells
            .iter()
            .all(|cell| find_entries(&cell.text).is_empty())
        {
            return Vec::new();
        }
        if self.respelled_columns.len() > MAX_CACHED_TEXT_COUNT {
            self.respelled_columns.clear();
        }
        let mut find_respelled_columns = |text: &str| {
            let entry = self.respelled_columns.entry(hash_value(text));
            let columns = entry.or_insert_with(|| {
                let values = (self.value_index).get_or_insert_with(|| index.create_value_index());
                let entries = values.find_texts(text).flat_map(find_entries);
                Vec::from_iter(BTreeSet::from_iter(entries.map(|entry| entry.1)))
            });
            columns.clone()
        };
        let mut shared_count = 0;
        for cell in row.cells.iter().filter(|cell| is_in_file(cell.column)) {
            if find_entries(&cell.text)
                .binary_search_by_key(&cell.column, |entry| entry.1)
                .is_err()
                && !find_respelled_columns(&cell.text).contains(&cell.column)
            {
                return Vec::new();
            }
            shared_count += 1;
        }
        // The cells with an equal text choose their columns first.
        let (mut choices, mut respelled_choices) = (Vec::new(), Vec::new());
        for cell in row.cells.iter().filter(|cell| !is_in_file(cell.column)) {
            match find_entries(&cell.text) {
                [] => respelled_choices.push((cell.column, find_respelled_columns(&cell.text))),
                entries => {
                    choices.push((cell.column, entries.iter().map(|entry| entry.1).collect()))
                }
            }
        }
        choices.append(&mut respelled_choices);
        let is_blank = |column: &u64| {
            row.cells
                .binary_search_by_key(column, |cell| cell.column)
                .is_err()
        };
        let mut mappings = vec![Vec::<(u64, u64)>::new()];
        for (column, new_columns) in choices {
            let extensions = mappings.iter().flat_map(|mapping| {
                // `mapping` and `new_columns` are both sorted by the column of the file.
                let mut used_columns = mapping.iter().map(|pair| pair.1).peekable();
                let is_unused = move |new_column: &u64| {
                    while used_columns.next_if(|used| used < new_column).is_some() {}
                    used_columns.peek() != Some(new_column)
                };
                new_columns
                    .iter()
                    .copied()
                    .filter(is_unused)
                    .filter(is_blank)
                    .map(|new_column| {
                        let (left, right) =
                            mapping.split_at(mapping.partition_point(|pair| pair.1 < new_column));
                        [left, &[(column, new_column)], right].concat()
                    })
            });
            let extensions = Vec::from_iter(extensions.take(MAX_MAPPING_COUNT));
            if !extensions.is_empty() {
                mappings = extensions;
            }
        }
        mappings.retain(|mapping| {
            !mapping.is_empty() && shared_count + mapping.len() >= MIN_RENAMED_CELL_COUNT
        });
        mappings.into_iter().map(HashMap::from_iter).collect()
    }

    /// One mapping for all rows, because the values of a single row can fit other columns by chance.
    pub fn select_mapping(&self) -> HashMap<u64, u64> {
        let mut counts = Vec::from_iter(&self.match_counts);
        counts.sort_unstable_by_key(|&(columns, count)| (Reverse(count), columns));
        let (mut mapping, mut new_columns) = (HashMap::default(), HashSet::default());
        for (&(column, new_column), _) in counts {
            if !new_columns.contains(&new_column) {
                new_columns.insert(*mapping.entry(column).or_insert(new_column));
            }
        }
        mapping
    }
}
