//! Pairs the new rows of a file with the similar ones among the published rows that it lacks.
//!
//! Rounding, a fragment of a row, and the same text in other columns also occur by chance. Such a
//! pair counts only if most rows of its group, in the file or among the published rows, are paired.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};

use super::comparable_row::ComparableRow;
use super::digest::{DateOrders, PublishedRow};
use super::row_index::{RowIndex, RowMatch};
use super::spelling::hash_value;
use crate::import::SOURCE_COLUMN;
use crate::import::columns::Column;

/// Fewer pairs do not show that a table was published with other columns.
const MIN_TABLE_PAIR_COUNT: usize = 3;
/// Fewer cells, such as one species and count, can be equal under other names by chance.
const MIN_RENAMED_CELL_COUNT: usize = 3;

pub struct SimilarRow {
    pub row_index: usize,
    pub published_row: PublishedRow,
    /// The `--source` of the published row, if the file has none.
    pub source: Option<String>,
}

#[derive(Default)]
struct Group {
    row_count: usize,
    pair_count: usize,
    /// The maximum of [`count_fraction_digits`].
    fraction_digit_count: usize,
}

impl Group {
    fn is_mostly_paired(&self) -> bool {
        2 * self.pair_count >= self.row_count
    }
}

/// Adds `row` to the group of the rows that differ from it only in numbers, and returns its key.
fn add_to_group(groups: &mut HashMap<u64, Group>, row: &ComparableRow) -> u64 {
    let cells = row
        .cells
        .iter()
        .filter(|cell| lumen_query::parse_number(&cell.text).is_none());
    let key = cells.fold(0, |key, cell| hash_value((key, &cell.text)));
    let group = groups.entry(key).or_default();
    group.row_count += 1;
    group.fraction_digit_count = group.fraction_digit_count.max(count_fraction_digits(row));
    key
}

fn count_fraction_digits(row: &ComparableRow) -> usize {
    let fractions = row
        .cells
        .iter()
        .filter_map(|cell| cell.text.rsplit_once(['.', ',']));
    fractions
        .map(|(_, text)| text.bytes().take_while(u8::is_ascii_digit).count())
        .sum()
}

struct Pair {
    row: SimilarRow,
    kind: PairKind,
    group_key: u64,
    table_key: u64,
    cell_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PairKind {
    Respelled,
    Rounded,
    Fragment,
    /// The same text has other column names or cell boundaries.
    OtherLayout,
}

#[derive(Default)]
pub struct RowMatcher {
    index: RowIndex,
    rows_by_content: HashMap<u64, VecDeque<usize>>,
    /// By row index.
    file_group_keys: HashMap<usize, u64>,
    file_groups: HashMap<u64, Group>,
    published_groups: HashMap<u64, Group>,
    /// The published rows by their set of columns.
    published_tables: HashMap<u64, Group>,
    pairs: Vec<Pair>,
}

impl RowMatcher {
    pub fn add_file_row(
        &mut self,
        row_index: usize,
        row: &ComparableRow,
        date_orders: &DateOrders,
    ) {
        self.index.add_row(row_index, row, date_orders);
        self.rows_by_content
            .entry(row.content_hash)
            .or_default()
            .push_back(row_index);
        self.file_group_keys
            .insert(row_index, add_to_group(&mut self.file_groups, row));
    }

    /// Call this between the rows of the file and the published ones.
    pub fn finish_file(&mut self) {
        self.index.index_columns();
    }

    pub fn add_published_row(
        &mut self,
        row: &ComparableRow,
        published_row: PublishedRow,
        date_orders: &DateOrders,
    ) {
        let group_key = add_to_group(&mut self.published_groups, row);
        let table_key = row
            .cells
            .iter()
            .map(|cell| cell.column)
            .fold(0, u64::wrapping_add);
        self.published_tables
            .entry(table_key)
            .or_default()
            .row_count += 1;
        let Some((row_index, kind)) = self.take_match(row, date_orders) else {
            return;
        };
        let source_column = Column::from_name(SOURCE_COLUMN).key;
        let source = (row.cells.iter())
            .find(|cell| {
                cell.column == source_column && self.index.find_column(source_column).is_none()
            })
            .map(|cell| cell.text.to_string());
        let cell_count = row.cells.len();
        let row = SimilarRow {
            row_index,
            published_row,
            source,
        };
        self.pairs.push(Pair {
            row,
            kind,
            group_key,
            table_key,
            cell_count,
        });
    }

    fn take_match(
        &mut self,
        row: &ComparableRow,
        date_orders: &DateOrders,
    ) -> Option<(usize, PairKind)> {
        if let Some(RowMatch {
            row_index,
            is_rounded,
            is_fragment,
        }) = self.index.take_match(row, date_orders)
        {
            let kind = match (is_fragment, is_rounded) {
                (true, _) => PairKind::Fragment,
                (false, true) => PairKind::Rounded,
                (false, false) => PairKind::Respelled,
            };
            return Some((row_index, kind));
        }
        if row
            .cells
            .iter()
            .all(|cell| self.index.find_column(cell.column).is_some())
        {
            return None;
        }
        let row_index = self
            .rows_by_content
            .get_mut(&row.content_hash)?
            .pop_front()?;
        Some((row_index, PairKind::OtherLayout))
    }

    pub fn into_similar_rows(mut self) -> Vec<SimilarRow> {
        for pair in &self.pairs {
            for (groups, key) in [
                (
                    &mut self.file_groups,
                    self.file_group_keys[&pair.row.row_index],
                ),
                (&mut self.published_groups, pair.group_key),
                (&mut self.published_tables, pair.table_key),
            ] {
                groups.entry(key).or_default().pair_count += 1;
            }
        }
        let pair_count = self.pairs.len();
        let is_file_mostly_paired = 2 * pair_count >= self.file_group_keys.len();
        let mut row_indexes = HashSet::default();
        self.pairs.sort_by_key(|pair| pair.kind);
        self.pairs.retain(|pair| {
            let file_group = &self.file_groups[&self.file_group_keys[&pair.row.row_index]];
            let group = &self.published_groups[&pair.group_key];
            let table = &self.published_tables[&pair.table_key];
            let is_table_paired =
                table.is_mostly_paired() && table.pair_count >= MIN_TABLE_PAIR_COUNT;
            let is_supported = match pair.kind {
                PairKind::Respelled => true,
                PairKind::Rounded => {
                    file_group.is_mostly_paired()
                        || group.is_mostly_paired()
                        || file_group.fraction_digit_count != group.fraction_digit_count
                }
                PairKind::Fragment => is_table_paired || is_file_mostly_paired,
                PairKind::OtherLayout => {
                    is_table_paired
                        || is_file_mostly_paired
                            && pair_count * pair.cell_count >= MIN_RENAMED_CELL_COUNT
                }
            };
            is_supported && row_indexes.insert(pair.row.row_index)
        });
        self.pairs.into_iter().map(|pair| pair.row).collect()
    }
}
