//! Finds the new row of a file that agrees with a published row in every value that both state.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use foldhash::fast::RandomState;
use indexmap::IndexMap;

use super::comparable_row::ComparableRow;
use super::digest::DateOrders;
use super::spelling::{Agreement, Spelling};
use crate::import::SOURCE_COLUMN;
use crate::import::columns::Column;

/// Further columns are compared only in the rows that these select.
const MAX_INDEXED_COLUMN_COUNT: usize = u32::BITS as usize;
const MAX_SORT_ORDER_COUNT: usize = 16;
/// So few rows are compared one by one.
const MAX_SCANNED_ROW_COUNT: usize = 8;

/// The distinct values of one column.
#[derive(Default)]
struct ColumnValues {
    spellings: IndexMap<Box<str>, Spelling, RandomState>,
    cell_count: usize,
    /// Each key with the index of its value, sorted.
    keys: Vec<(u64, u32)>,
    /// The same for numbers, by their decimal count.
    numbers: BTreeMap<i8, Vec<(f64, u32)>>,
}

impl ColumnValues {
    fn index_values(&mut self) {
        for (spelling, index) in self.spellings.values().zip(0..) {
            self.keys
                .extend(spelling.iter_keys().map(|key| (key, index)));
            for number in &spelling.numbers {
                self.numbers
                    .entry(number.decimal_count)
                    .or_default()
                    .push((number.value, index));
            }
        }
        self.keys.sort_unstable();
        for numbers in self.numbers.values_mut() {
            numbers.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        }
    }

    /// The indexes of the values that agree with `spelling`, the best first.
    fn find_values(&self, spelling: &Spelling) -> Vec<(Agreement, u32)> {
        let mut indexes = Vec::new();
        for key in spelling.iter_keys() {
            indexes.extend(
                find_range(&self.keys, key, key, |entry| entry.0)
                    .iter()
                    .map(|entry| entry.1),
            );
        }
        for number in &spelling.numbers {
            for (&decimal_count, numbers) in &self.numbers {
                let tolerance = number.compute_tolerance(decimal_count);
                let (min, max) = (number.value - tolerance, number.value + tolerance);
                indexes.extend(
                    find_range(numbers, min, max, |entry| entry.0)
                        .iter()
                        .map(|entry| entry.1),
                );
            }
        }
        let compare_value = |index| {
            Some((
                spelling.compare_value(&self.spellings[index as usize])?,
                index,
            ))
        };
        let mut values = Vec::from_iter(indexes.into_iter().filter_map(compare_value));
        values.sort_unstable();
        values.dedup();
        values
    }
}

/// The items whose key is from `min` to `max`.
pub fn find_range<T, K: PartialOrd>(
    sorted_items: &[T],
    min: K,
    max: K,
    get_key: impl Fn(&T) -> K,
) -> &[T] {
    let items = &sorted_items[sorted_items.partition_point(|item| get_key(item) < min)..];
    &items[..items.partition_point(|item| get_key(item) <= max)]
}

/// The column index and the value index of each cell, sorted.
type IndexedCells = Box<[(u32, u32)]>;

/// The distinct rows, sorted first by the indexed columns in `column_mask`.
struct SortOrder {
    column_mask: u32,
    columns: Vec<u32>,
    rows: Vec<u32>,
}

pub struct RowMatch {
    pub row_index: usize,
    pub is_rounded: bool,
    /// One row has all cells of the other, and these are under two thirds of its own.
    pub is_fragment: bool,
}

#[derive(Default)]
pub struct RowIndex {
    columns: IndexMap<u64, ColumnValues, RandomState>,
    /// Each distinct row with the indexes of its unpaired copies in the file.
    rows: IndexMap<IndexedCells, VecDeque<usize>, RandomState>,
    indexed_columns: Vec<u32>,
    sort_orders: Vec<SortOrder>,
    source_column: Option<u32>,
}

impl RowIndex {
    pub fn add_row(&mut self, row_index: usize, row: &ComparableRow, date_orders: &DateOrders) {
        let mut cells = Vec::with_capacity(row.cells.len());
        for cell in &row.cells {
            let entry = self.columns.entry(cell.column);
            let (column_index, values) = (entry.index(), entry.or_default());
            let value_index = values
                .spellings
                .get_index_of(&*cell.text)
                .unwrap_or_else(|| {
                    let spelling =
                        Spelling::from_text(&cell.text, date_orders.get_order(cell.column));
                    values
                        .spellings
                        .insert_full((*cell.text).into(), spelling)
                        .0
                });
            values.cell_count += 1;
            cells.push((column_index as u32, value_index as u32));
        }
        cells.sort_unstable();
        self.rows
            .entry(cells.into())
            .or_default()
            .push_back(row_index);
    }

    /// Call this after the last [`Self::add_row`].
    pub fn index_columns(&mut self) {
        let mut columns = Vec::from_iter(0..self.columns.len() as u32);
        columns.sort_by_key(|&index| {
            let values = &self.columns[index as usize];
            Reverse(values.cell_count.saturating_mul(values.spellings.len()))
        });
        columns.truncate(MAX_INDEXED_COLUMN_COUNT);
        for &index in &columns {
            self.columns[index as usize].index_values();
        }
        // A rounded number can agree with many values, so such columns are searched last.
        columns.sort_by_key(|&index| {
            let values = &self.columns[index as usize];
            values
                .numbers
                .keys()
                .any(|&decimal_count| decimal_count > 0)
                .then_some(values.spellings.len())
        });
        self.indexed_columns = columns;
        self.source_column = self.find_column(Column::from_name(SOURCE_COLUMN).key);
    }

    pub fn find_column(&self, key: u64) -> Option<u32> {
        Some(self.columns.get_index_of(&key)? as u32)
    }

    /// Removes and returns a row that is similar to `published_row`.
    pub fn take_match(
        &mut self,
        published_row: &ComparableRow,
        date_orders: &DateOrders,
    ) -> Option<RowMatch> {
        let cells = foldhash::HashMap::from_iter(published_row.cells.iter().filter_map(|cell| {
            let query_cell = QueryCell {
                text: &cell.text,
                column: cell.column,
                spelling: OnceCell::new(),
                values: OnceCell::new(),
            };
            Some((self.find_column(cell.column)?, query_cell))
        }));
        let cell_count = published_row.cells.len();
        if cells.len() < cell_count.clamp(1, 2) {
            return None;
        }
        let order_index = self.select_sort_order(|column| cells.contains_key(column));
        let order = &self.sort_orders[order_index];
        let depth = order
            .columns
            .iter()
            .rposition(|column| cells.contains_key(column))
            .map_or(0, |index| index + 1);
        let query = Query {
            index: self,
            cells,
            cell_count,
            date_orders,
        };
        let (row, row_match) = query.search_rows(&order.rows, &order.columns[..depth])?;
        self.rows[row as usize].pop_front();
        Some(row_match)
    }

    fn select_sort_order(&mut self, has_column: impl Fn(&u32) -> bool) -> usize {
        let column_mask = (self.indexed_columns.iter())
            .fold(0, |mask, column| mask << 1 | u32::from(has_column(column)));
        let count_differences = |order: &SortOrder| (order.column_mask ^ column_mask).count_ones();
        match self
            .sort_orders
            .iter()
            .map(count_differences)
            .zip(0..)
            .min()
        {
            Some((count, index))
                if count == 0 || self.sort_orders.len() == MAX_SORT_ORDER_COUNT =>
            {
                index
            }
            _ => {
                let mut columns = self.indexed_columns.clone();
                columns.sort_by_key(|column| !has_column(column));
                let mut rows = Vec::from_iter(0..self.rows.len() as u32);
                let index = &*self;
                let iter_values = |row| {
                    columns
                        .iter()
                        .map(move |&column| index.get_value(row, column))
                };
                rows.sort_by(|&left, &right| iter_values(left).cmp(iter_values(right)));
                self.sort_orders.push(SortOrder {
                    column_mask,
                    columns,
                    rows,
                });
                self.sort_orders.len() - 1
            }
        }
    }

    fn get_value(&self, row: u32, column: u32) -> Option<u32> {
        let (cells, _) = self.rows.get_index(row as usize)?;
        Some(cells[cells.binary_search_by_key(&column, |cell| cell.0).ok()?].1)
    }
}

struct QueryCell<'a> {
    text: &'a str,
    column: u64,
    spelling: OnceCell<Spelling>,
    values: OnceCell<Vec<(Agreement, u32)>>,
}

impl QueryCell<'_> {
    fn get_spelling(&self, date_orders: &DateOrders) -> &Spelling {
        self.spelling
            .get_or_init(|| Spelling::from_text(self.text, date_orders.get_order(self.column)))
    }
}

/// The search for one published row.
struct Query<'a> {
    index: &'a RowIndex,
    /// The cells in the file's columns, by column index.
    cells: foldhash::HashMap<u32, QueryCell<'a>>,
    /// Includes the cells in other columns.
    cell_count: usize,
    date_orders: &'a DateOrders,
}

impl Query<'_> {
    /// `rows` are sorted by `columns`.
    fn search_rows(&self, rows: &[u32], columns: &[u32]) -> Option<(u32, RowMatch)> {
        let Some((&column, columns)) = columns
            .split_first()
            .filter(|_| rows.len() > MAX_SCANNED_ROW_COUNT)
        else {
            let matches = rows
                .iter()
                .filter_map(|&row| Some((row, self.compare_row(row)?)));
            let (row, (_, row_match)) = matches.take(MAX_SCANNED_ROW_COUNT).min_by_key(
                |(_, (shared_count, row_match))| {
                    (
                        Reverse(*shared_count),
                        row_match.is_rounded,
                        row_match.row_index,
                    )
                },
            )?;
            return Some((row, row_match));
        };
        let get_value = |&row: &u32| self.index.get_value(row, column);
        let Some(cell) = self.cells.get(&column) else {
            let mut remainder = rows;
            let mut groups = std::iter::from_fn(|| {
                let value = get_value(remainder.first()?);
                remainder.split_off(..remainder.partition_point(|row| get_value(row) == value))
            });
            return groups.find_map(|rows| self.search_rows(rows, columns));
        };
        let values = cell.values.get_or_init(|| {
            self.index.columns[column as usize].find_values(cell.get_spelling(self.date_orders))
        });
        let mut values = values.iter().map(|&(_, value)| Some(value)).chain([None]);
        values
            .find_map(|value| self.search_rows(find_range(rows, value, value, get_value), columns))
    }

    /// Also returns the number of values that both rows state.
    fn compare_row(&self, row: u32) -> Option<(usize, RowMatch)> {
        let (cells, row_indexes) = self.index.rows.get_index(row as usize)?;
        let row_index = *row_indexes.front()?;
        let (mut shared_count, mut is_rounded) = (0, false);
        for &(column, value) in cells {
            match self.cells.get(&column) {
                Some(cell) => {
                    let spelling = &self.index.columns[column as usize].spellings[value as usize];
                    is_rounded |= cell
                        .get_spelling(self.date_orders)
                        .compare_value(spelling)?
                        == Agreement::Rounded;
                    shared_count += 1;
                }
                // Unlike another added column, this one declares the rows distinct.
                None if Some(column) == self.index.source_column => return None,
                None => {}
            }
        }
        let is_fragment = 3 * shared_count < 2 * self.cell_count.max(cells.len());
        let is_similar = !is_fragment || shared_count >= self.cell_count.min(cells.len()).max(2);
        is_similar.then_some((
            shared_count,
            RowMatch {
                row_index,
                is_rounded,
                is_fragment,
            },
        ))
    }
}

#[test]
fn rows_must_share_most_columns_to_match() {
    let parse_row =
        |payload: &'static str| ComparableRow::from_payload(payload.as_bytes(), None).unwrap();
    for (left, right, expected) in [
        (r#"{"a":"x","b":2}"#, r#"{"a":"X","b":2,"c":3}"#, true),
        (r#"{"a":"x"}"#, r#"{"a":"x","private_x":2}"#, true),
        (r#"{"a":"x","b":2}"#, r#"{"a":"x","c":3}"#, false),
        (r#"{"a":"x","b":2}"#, r#"{"a":"y","b":2}"#, false),
    ] {
        for (file_row, published_row) in [(left, right), (right, left)] {
            let (mut index, date_orders) = (RowIndex::default(), DateOrders::default());
            index.add_row(0, &parse_row(file_row), &date_orders);
            index.index_columns();
            let row_match = index.take_match(&parse_row(published_row), &date_orders);
            assert_eq!(
                row_match.is_some(),
                expected,
                "{file_row} and {published_row}"
            );
        }
    }
}
