//! Finds the new row of a file that agrees with a published row in every value that both state.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use foldhash::fast::RandomState;
use indexmap::IndexMap;

use super::comparable_row::ComparableRow;
use super::digest::DateOrders;
use super::spelling::{Agreement, Spelling, hash_value};
use crate::SOURCE_COLUMN;
use crate::columns::Column;

/// Further columns are compared only in the rows that these select.
const MAX_INDEXED_COLUMN_COUNT: usize = u32::BITS as usize;
/// So many of the indexed columns are selected by their cell count alone.
const DENSE_COLUMN_COUNT: usize = 8;
const MAX_SORT_ORDER_COUNT: usize = 16;
/// So few rows are compared one by one.
const MAX_SCANNED_ROW_COUNT: usize = 8;
/// A date that agrees with more times than this is searched after all other cells.
const MAX_DAY_VALUE_COUNT: usize = 64;
/// With fewer decimals, two kinds of measurements often agree by chance.
const MIN_PRECISE_DECIMAL_COUNT: i8 = 2;
/// Unrelated tables often share a day and a site.
const MIN_AMBIGUOUS_FRAGMENT_LENGTH: usize = 3;

/// The distinct values of one column.
#[derive(Default)]
struct ColumnValues {
    spellings: IndexMap<Box<str>, Spelling, RandomState>,
    cell_count: usize,
    /// A published row has a value in this column.
    is_published: bool,
    /// Each key with the index of its value, sorted.
    keys: Vec<(u64, u32)>,
    /// The same for numbers, by their decimal count.
    numbers: BTreeMap<i8, Vec<(f64, u32)>>,
    /// Over [`MAX_DAY_VALUE_COUNT`] values share a key.
    has_frequent_key: bool,
}

impl ColumnValues {
    fn index_values(&mut self) {
        for (spelling, index) in self.spellings.values().zip(0..) {
            self.keys
                .extend(spelling.iter_keys().map(|key| (key, index)));
            self.keys
                .extend(spelling.iter_date_part_keys().map(|key| (key, index)));
            for number in &spelling.numbers {
                self.numbers
                    .entry(number.decimal_count)
                    .or_default()
                    .push((number.value, index));
            }
        }
        self.keys.sort_unstable();
        self.has_frequent_key = (self.keys.chunk_by(|left, right| left.0 == right.0))
            .any(|entries| entries.len() > MAX_DAY_VALUE_COUNT);
        for numbers in self.numbers.values_mut() {
            numbers.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        }
    }

    fn has_many_matching_dates(&self, spelling: &Spelling) -> bool {
        spelling.iter_date_part_keys().any(|key| {
            find_range(&self.keys, !key, !key, |entry| entry.0).len() > MAX_DAY_VALUE_COUNT
        })
    }

    /// The agreement, the bits of the distance and the index of each value that agrees with `spelling`
    /// within `tolerance`, the best first.
    fn find_values(&self, spelling: &Spelling, tolerance: Tolerance) -> Vec<(Agreement, u64, u32)> {
        let mut indexes = Vec::new();
        let is_day_key = |key: u64| {
            spelling
                .iter_coarse_keys()
                .any(|day_key| day_key == key || day_key == !key)
        };
        let date_part_keys = (spelling.iter_date_part_keys())
            .filter(|&key| tolerance.allows_ambiguity || !is_day_key(key))
            .map(|key| !key);
        for key in spelling.iter_keys().chain(date_part_keys) {
            indexes.extend(
                find_range(&self.keys, key, key, |entry| entry.0)
                    .iter()
                    .map(|entry| entry.1),
            );
        }
        for number in &spelling.numbers {
            for (&decimal_count, numbers) in &self.numbers {
                let allows_rounding = tolerance.allows_rounding
                    && (!tolerance.requires_precision
                        || decimal_count.min(number.decimal_count) >= MIN_PRECISE_DECIMAL_COUNT);
                let margin = match allows_rounding || tolerance.allows_ambiguity {
                    true => number.compute_tolerance(decimal_count),
                    false => 0.0,
                };
                let (min, max) = (number.value - margin, number.value + margin);
                indexes.extend(
                    find_range(numbers, min, max, |entry| entry.0)
                        .iter()
                        .map(|entry| entry.1),
                );
            }
        }
        let compare_value = |index| {
            let value = &self.spellings[index as usize];
            Some((
                tolerance.compare_values(spelling, value)?,
                compute_distance(spelling, value).to_bits(),
                index,
            ))
        };
        let mut values = Vec::from_iter(indexes.into_iter().filter_map(compare_value));
        values.sort_unstable();
        values.dedup();
        values
    }
}

/// The distinct values of a whole file.
#[derive(Default)]
pub struct ValueIndex(ColumnValues);

impl ValueIndex {
    /// The texts that agree best with `text` within `tolerance`.
    pub fn find_texts(&self, text: &str, tolerance: Tolerance) -> impl Iterator<Item = &str> {
        let values = self
            .0
            .find_values(&Spelling::from_text(text, None), tolerance);
        let best_agreement = values.first().map(|value| value.0);
        (values.into_iter())
            .take_while(move |value| Some(value.0) == best_agreement)
            .filter_map(|(.., index)| Some(&**self.0.spellings.get_index(index as usize)?.0))
    }
}

/// The difference of the closest numeric readings. In a tie, rounding away from zero is closer.
fn compute_distance(left: &Spelling, right: &Spelling) -> f64 {
    let pairs =
        (left.numbers.iter()).flat_map(|left| right.numbers.iter().map(move |right| (left, right)));
    let distances = pairs.map(|(left, right)| {
        let is_away_from_zero =
            (left.decimal_count < right.decimal_count) == (left.value.abs() > right.value.abs());
        (left.value - right.value).abs() * if is_away_from_zero { 0.999 } else { 1.0 }
    });
    distances.reduce(f64::min).unwrap_or(0.0)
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

/// How early a search uses a column. The values are bit patterns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ColumnRank {
    Selective = 0b00,
    Unselective = 0b01,
    Blank = 0b11,
}

/// The distinct rows, sorted by the indexed columns in the order of their ranks.
struct SortOrder {
    /// The [`ColumnRank`] of each indexed column.
    column_mask: u64,
    columns: Vec<u32>,
    rows: Vec<u32>,
}

/// The differences that a search accepts, besides other spellings and added cells.
#[derive(Clone, Copy)]
pub struct Tolerance {
    pub allows_rounding: bool,
    /// Rounding counts only between numbers with [`MIN_PRECISE_DECIMAL_COUNT`] decimals and 3 significant digits.
    pub requires_precision: bool,
    pub allows_cleared_cells: bool,
    pub allows_fragments: bool,
    /// See [`Agreement::Ambiguous`]. Applies only if one row has all columns of the other.
    pub allows_ambiguity: bool,
    /// Yields one match per distinct row, even if it has no unpaired copy.
    pub allows_paired_rows: bool,
    /// The minimum number of cells of a fragment.
    pub min_fragment_length: usize,
}

impl Tolerance {
    pub const MAX: Self = Self {
        allows_rounding: true,
        requires_precision: false,
        allows_cleared_cells: true,
        allows_fragments: true,
        allows_ambiguity: true,
        allows_paired_rows: false,
        min_fragment_length: 2,
    };

    pub const EQUAL_VALUES: Self = Self {
        allows_rounding: false,
        allows_ambiguity: false,
        ..Self::MAX
    };

    /// Accepts rounded coordinates, but no count as a rounded measurement.
    pub const PRECISE_VALUES: Self = Self {
        requires_precision: true,
        allows_ambiguity: false,
        ..Self::MAX
    };

    /// `None` unless `left` and `right` agree within this tolerance.
    fn compare_values(self, left: &Spelling, right: &Spelling) -> Option<Agreement> {
        let is_precise = |spelling: &Spelling| {
            spelling.numbers.first().is_some_and(|number| {
                number.decimal_count >= MIN_PRECISE_DECIMAL_COUNT
                    && number.value.abs() * 10f64.powi(number.decimal_count.into()) >= 100.0
            })
        };
        left.compare_value(right)
            .filter(|agreement| match agreement {
                Agreement::Equal => true,
                Agreement::Rounded => {
                    self.allows_rounding
                        && (!self.requires_precision || is_precise(left) && is_precise(right))
                }
                Agreement::Ambiguous => self.allows_ambiguity,
            })
    }
}

#[derive(Clone, Copy)]
pub struct RowMatch {
    pub distinct_row: u32,
    pub shared_count: usize,
    /// The sum of [`compute_distance`] over the rounded cells.
    distance: f64,
    pub is_rounded: bool,
    /// Several cells are rounded, and one row has all columns of the other.
    pub is_rounded_copy: bool,
    pub is_ambiguous: bool,
    pub has_same_columns: bool,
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
    /// The number of cells in the shortest row.
    min_cell_count: usize,
}

impl RowIndex {
    /// Returns the index of the distinct row.
    pub fn add_row(
        &mut self,
        row_index: usize,
        row: &ComparableRow,
        date_orders: &DateOrders,
    ) -> u32 {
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
        let entry = self.rows.entry(cells.into());
        let distinct_row = entry.index() as u32;
        entry.or_default().push_back(row_index);
        distinct_row
    }

    /// Call this after the last [`Self::add_row`].
    pub fn index_columns(&mut self) {
        let mut columns = Vec::from_iter(0..self.columns.len() as u32);
        columns.sort_by_key(|&index| {
            let values = &self.columns[index as usize];
            Reverse(values.cell_count.saturating_mul(values.spellings.len()))
        });
        // A blank cell agrees with any value, so only a dense column can exclude most rows.
        let get_cell_count = |&index: &u32| self.columns[index as usize].cell_count;
        if let Some(remainder) = columns.get_mut(MAX_INDEXED_COLUMN_COUNT - DENSE_COLUMN_COUNT..) {
            remainder.sort_by_key(|index| Reverse(get_cell_count(index)));
        }
        columns.truncate(MAX_INDEXED_COLUMN_COUNT);
        columns.sort_by_key(|index| 2 * get_cell_count(index) < self.rows.len());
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
        self.min_cell_count = self.rows.keys().map(|cells| cells.len()).min().unwrap_or(0);
        self.source_column = self.find_column(Column::from_name(SOURCE_COLUMN).key);
    }

    pub fn find_column(&self, key: u64) -> Option<u32> {
        Some(self.columns.get_index_of(&key)? as u32)
    }

    /// The hash of each distinct text with the key of its column, sorted.
    pub fn list_value_columns(&self) -> Vec<(u64, u64)> {
        let mut entries = Vec::from_iter(self.columns.iter().flat_map(|(&column, values)| {
            (values.spellings.keys()).map(move |text| (hash_value(&**text), column))
        }));
        entries.sort_unstable();
        entries
    }

    /// The entries of [`Self::list_value_columns`] for the cells of one row.
    pub fn iter_row_values(&self, distinct_row: u32) -> impl Iterator<Item = (u64, u64)> {
        let cells = self
            .rows
            .get_index(distinct_row as usize)
            .into_iter()
            .flat_map(|row| row.0);
        cells.filter_map(|&(column, value)| {
            let (&key, values) = self.columns.get_index(column as usize)?;
            Some((
                hash_value(&**values.spellings.get_index(value as usize)?.0),
                key,
            ))
        })
    }

    /// Indexes the values of all columns together.
    pub fn create_value_index(&self) -> ValueIndex {
        let mut index = ValueIndex::default();
        for text in self
            .columns
            .values()
            .flat_map(|values| values.spellings.keys())
        {
            (index.0.spellings.entry(text.clone()))
                .or_insert_with(|| Spelling::from_text(text, None));
        }
        index.0.index_values();
        index
    }

    /// A row that fills a cell in one of these columns, and clears another, matches nothing.
    pub fn mark_published_columns(&mut self, published_row: &ComparableRow) {
        for cell in &published_row.cells {
            if let Some(values) = self.columns.get_mut(&cell.column) {
                values.is_published = true;
            }
        }
    }

    /// Removes an unpaired copy of `distinct_row`, and returns its index in the file.
    pub fn take_row(&mut self, distinct_row: u32) -> Option<usize> {
        self.rows[distinct_row as usize].pop_front()
    }

    /// The indexes of the unpaired copies of each distinct row.
    pub fn list_unpaired_rows(&self) -> Vec<VecDeque<usize>> {
        self.rows.values().cloned().collect()
    }

    /// Takes a result of [`Self::list_unpaired_rows`].
    pub fn restore_unpaired_rows(&mut self, row_indexes: &[VecDeque<usize>]) {
        for (indexes, saved_indexes) in self.rows.values_mut().zip(row_indexes) {
            indexes.clone_from(saved_indexes);
        }
    }

    pub fn compare_row(
        &self,
        distinct_row: u32,
        published_row: &ComparableRow,
        date_orders: &DateOrders,
    ) -> Option<RowMatch> {
        let query = Query {
            index: self,
            cells: self.create_query_cells(published_row),
            cell_count: published_row.cells.len(),
            date_orders,
            tolerance: Tolerance::MAX,
            max_match_count: 1,
        };
        query.compare_row(distinct_row)
    }

    pub fn has_match(
        &mut self,
        published_row: &ComparableRow,
        date_orders: &DateOrders,
        tolerance: Tolerance,
    ) -> bool {
        !self
            .find_matches(published_row, date_orders, tolerance, 1)
            .is_empty()
    }

    fn create_query_cells<'a>(
        &self,
        published_row: &'a ComparableRow,
    ) -> foldhash::HashMap<u32, QueryCell<'a>> {
        foldhash::HashMap::from_iter(published_row.cells.iter().filter_map(|cell| {
            let query_cell = QueryCell {
                text: &cell.text,
                column: cell.column,
                spelling: OnceCell::new(),
                values: OnceCell::new(),
            };
            Some((self.find_column(cell.column)?, query_cell))
        }))
    }

    /// Up to `max_match_count` unpaired rows that are similar to `published_row`, with one match per copy.
    pub fn find_matches(
        &mut self,
        published_row: &ComparableRow,
        date_orders: &DateOrders,
        mut tolerance: Tolerance,
        max_match_count: usize,
    ) -> Vec<RowMatch> {
        let cells = self.create_query_cells(published_row);
        let cell_count = published_row.cells.len();
        let mut matches = Vec::new();
        if cells.len() < cell_count.clamp(1, 2) {
            return matches;
        }
        tolerance.allows_ambiguity &= cells.len() >= cell_count.min(self.min_cell_count);
        let order_index = self.select_sort_order(|column, values| match cells.get(&column) {
            Some(cell)
                if tolerance.allows_ambiguity
                    && values.has_frequent_key
                    && values.has_many_matching_dates(cell.get_spelling(date_orders)) =>
            {
                ColumnRank::Unselective
            }
            Some(_) => ColumnRank::Selective,
            None => ColumnRank::Blank,
        });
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
            tolerance,
            max_match_count,
        };
        let _ = query.search_rows(&order.rows, &order.columns[..depth], &mut matches);
        matches
    }

    fn select_sort_order(
        &mut self,
        rank_column: impl Fn(u32, &ColumnValues) -> ColumnRank,
    ) -> usize {
        let get_rank = |&column: &u32| rank_column(column, &self.columns[column as usize]);
        let column_mask = (self.indexed_columns.iter())
            .fold(0, |mask, column| mask << 2 | get_rank(column) as u64);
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
                columns.sort_by_key(get_rank);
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
    values: OnceCell<Vec<(Agreement, u64, u32)>>,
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
    tolerance: Tolerance,
    max_match_count: usize,
}

impl Query<'_> {
    /// `rows` are sorted by `columns`. Breaks when `matches` has `max_match_count` items.
    fn search_rows(
        &self,
        rows: &[u32],
        columns: &[u32],
        matches: &mut Vec<RowMatch>,
    ) -> ControlFlow<()> {
        let Some((&column, columns)) = columns
            .split_first()
            .filter(|_| rows.len() > MAX_SCANNED_ROW_COUNT)
        else {
            let candidates = rows.iter().filter_map(|&row| {
                Some((
                    self.compare_row(row)?,
                    self.index.rows.get_index(row as usize)?,
                ))
            });
            let mut candidates =
                Vec::from_iter(candidates.take(MAX_SCANNED_ROW_COUNT.max(self.max_match_count)));
            candidates.sort_by_key(|(row_match, (cells, row_indexes))| {
                (
                    Reverse(row_match.shared_count),
                    row_match.distance.to_bits(),
                    cells.len(),
                    row_indexes.front().copied(),
                )
            });
            for (row_match, (_, row_indexes)) in candidates {
                let copy_count = match self.tolerance.allows_paired_rows {
                    true => 1,
                    false => row_indexes.len().min(self.max_match_count - matches.len()),
                };
                matches.extend(std::iter::repeat_n(row_match, copy_count));
                if matches.len() == self.max_match_count {
                    return ControlFlow::Break(());
                }
            }
            return ControlFlow::Continue(());
        };
        let get_value = |&row: &u32| self.index.get_value(row, column);
        let Some(cell) = self.cells.get(&column) else {
            let mut remainder = rows;
            let mut groups = std::iter::from_fn(|| {
                let value = get_value(remainder.first()?);
                remainder.split_off(..remainder.partition_point(|row| get_value(row) == value))
            });
            return groups.try_for_each(|rows| self.search_rows(rows, columns, matches));
        };
        let values = cell.values.get_or_init(|| {
            self.index.columns[column as usize]
                .find_values(cell.get_spelling(self.date_orders), self.tolerance)
        });
        (values.iter())
            .map(|&(.., value)| Some(value))
            .chain(self.tolerance.allows_cleared_cells.then_some(None))
            .try_for_each(|value| {
                self.search_rows(find_range(rows, value, value, get_value), columns, matches)
            })
    }

    fn compare_row(&self, distinct_row: u32) -> Option<RowMatch> {
        let (cells, row_indexes) = self.index.rows.get_index(distinct_row as usize)?;
        if row_indexes.is_empty() && !self.tolerance.allows_paired_rows {
            return None;
        }
        let (mut shared_count, mut max_agreement) = (0, Agreement::Equal);
        let (mut distance, mut rounded_count, mut has_filled_cell) = (0.0, 0, false);
        for &(column, value) in cells {
            match self.cells.get(&column) {
                Some(cell) => {
                    let spelling = &self.index.columns[column as usize].spellings[value as usize];
                    let published_spelling = cell.get_spelling(self.date_orders);
                    let agreement = self
                        .tolerance
                        .compare_values(published_spelling, spelling)?;
                    max_agreement = max_agreement.max(agreement);
                    if agreement != Agreement::Equal {
                        distance += compute_distance(published_spelling, spelling);
                        rounded_count += 1;
                    }
                    shared_count += 1;
                }
                // Unlike another added column, this one declares the rows distinct.
                None if Some(column) == self.index.source_column => return None,
                None => has_filled_cell |= self.index.columns[column as usize].is_published,
            }
        }
        let is_fragment = 3 * shared_count < 2 * self.cell_count.max(cells.len());
        let is_similar = !is_fragment
            || shared_count
                >= self
                    .cell_count
                    .min(cells.len())
                    .max(self.tolerance.min_fragment_length);
        let has_cleared_cell = shared_count < self.cells.len();
        let is_subset = shared_count == self.cell_count.min(cells.len());
        // A count under `wren` instead of `robin` is another observation.
        let is_allowed = (!has_cleared_cell
            || self.tolerance.allows_cleared_cells && !has_filled_cell)
            && (max_agreement != Agreement::Ambiguous
                || is_subset && (!is_fragment || shared_count >= MIN_AMBIGUOUS_FRAGMENT_LENGTH))
            && (!is_fragment || self.tolerance.allows_fragments);
        (is_similar && is_allowed).then_some(RowMatch {
            distinct_row,
            shared_count,
            distance,
            is_rounded: max_agreement != Agreement::Equal,
            is_rounded_copy: rounded_count > 1 && is_subset,
            is_ambiguous: max_agreement == Agreement::Ambiguous,
            has_same_columns: shared_count == self.cell_count.max(cells.len()),
            is_fragment,
        })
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
            let has_match =
                index.has_match(&parse_row(published_row), &date_orders, Tolerance::MAX);
            assert_eq!(has_match, expected, "{file_row} and {published_row}");
        }
    }
}
