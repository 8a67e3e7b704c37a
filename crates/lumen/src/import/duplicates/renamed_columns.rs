//! Infers from the values which columns of a file are published columns under another name.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};

use super::comparable_row::ComparableRow;
use super::digest::DateOrders;
use super::row_index::{RowIndex, find_range};
use super::spelling::hash_value;

/// Fewer cells, such as one species and count, can be equal under other names by chance.
pub const MIN_RENAMED_CELL_COUNT: usize = 3;
/// The maximum number of searches for one published row.
const MAX_MAPPING_COUNT: usize = 8;

#[derive(Default)]
pub struct RenameDetector {
    /// The result of [`RowIndex::list_value_columns`], once a published row needs it.
    value_columns: Option<Vec<(u64, u64)>>,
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
        let (mut choices, mut shared_count) = (Vec::new(), 0);
        for cell in &row.cells {
            let hash = hash_value(&*cell.text);
            let entries = find_range(value_columns, hash, hash, |entry| entry.0);
            if !is_in_file(cell.column) {
                choices.push((cell.column, entries));
            } else if entries.binary_search(&(hash, cell.column)).is_ok() {
                shared_count += 1;
            } else {
                return Vec::new();
            }
        }
        let is_blank = |column: &u64| {
            row.cells
                .binary_search_by_key(column, |cell| cell.column)
                .is_err()
        };
        let mut mappings = vec![Vec::<(u64, u64)>::new()];
        for (column, entries) in choices {
            let extensions = mappings.iter().flat_map(|mapping| {
                // `mapping` and `entries` are both sorted by the column of the file.
                let mut used_columns = mapping.iter().map(|pair| pair.1).peekable();
                let is_unused = move |new_column: &u64| {
                    while used_columns.next_if(|used| used < new_column).is_some() {}
                    used_columns.peek() != Some(new_column)
                };
                let new_columns = entries.iter().map(|entry| entry.1);
                new_columns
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
