//! Infers from the values which columns of a file are published columns under another name.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use super::comparable_row::{Cell, ComparableRow};
use super::digest::DateOrders;
use super::row_index::{RowIndex, Tolerance, ValueIndex, find_range};
use super::spelling::hash_value;

/// Fewer cells, such as one species and count, can be equal under other names by chance.
pub const MIN_RENAMED_CELL_COUNT: usize = 3;
/// Fewer rows can be rounded forms of unrelated ones by chance.
const MIN_ROUNDED_MATCH_COUNT: usize = 3;
/// The maximum number of searches for one published row and tolerance.
const MAX_MAPPING_COUNT: usize = 8;
/// A value in more columns of a row, such as 0, does not tell them apart.
const MAX_EQUAL_CELL_COUNT: usize = 8;
/// Bounds the memory of [`RenameDetector::respelled_columns`].
const MAX_CACHED_TEXT_COUNT: usize = 1 << 16;

#[derive(Default)]
pub struct RenameDetector {
    /// The result of [`RowIndex::list_value_columns`], once a published row needs it.
    value_columns: Option<Vec<(u64, u64)>>,
    /// Created once a published row has a text of the file, and one that the file lacks.
    value_index: Option<ValueIndex>,
    /// By the hash of a text and of `allows_rounding`, the sorted columns of the file that have its value in any spelling.
    respelled_columns: HashMap<u64, Vec<u64>>,
    /// The number of matches for each pair of a published column and a column of the file.
    match_counts: HashMap<(u64, u64), MatchCounts>,
    /// The same for the searches with [`Tolerance::PRECISE_VALUES`].
    rounded_match_counts: HashMap<(u64, u64), MatchCounts>,
}

/// The strongest evidence is first.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct MatchCounts {
    /// Both columns have one value in two rows, of which one has all values of the other.
    whole_row_count: usize,
    /// The same in two rows that are only similar.
    partial_row_count: usize,
    /// One of the first mappings of a row pairs both columns, and has a match.
    mapping_count: usize,
    /// Such a match needs a rounding that is no evidence by [`check_mapping`].
    chance_count: usize,
}

/// A published column that the file lacks, with the sorted columns of the file that have its value.
type ColumnChoice = (u64, Vec<u64>);

impl RenameDetector {
    /// Returns whether `row` can have a match in `index` after renaming columns that the file lacks.
    pub fn add_published_row(
        &mut self,
        row: &ComparableRow,
        index: &mut RowIndex,
        date_orders: &DateOrders,
    ) -> bool {
        let [equal_search, rounded_search] = [Tolerance::EQUAL_VALUES, Tolerance::PRECISE_VALUES]
            .map(|tolerance| self.list_choices(row, index, tolerance));
        let mut has_match = false;
        if let Some((choices, has_respelled_cell)) = &equal_search {
            // A count is a respelled `7.00`, and a rounded form of many other measurements.
            let tolerance = Tolerance {
                allows_rounding: !has_respelled_cell,
                ..Tolerance::EQUAL_VALUES
            };
            has_match = self.add_mappings(row, choices, index, date_orders, tolerance);
            if equal_search == rounded_search && (has_match || tolerance.allows_rounding) {
                return has_match;
            }
        }
        if let Some((choices, _)) = &rounded_search {
            let tolerance = Tolerance::PRECISE_VALUES;
            has_match |= self.add_mappings(row, choices, index, date_orders, tolerance);
        }
        has_match
    }

    /// Counts the matches under the mappings of `choices`, and returns whether any mapping can have one.
    fn add_mappings(
        &mut self,
        row: &ComparableRow,
        choices: &[ColumnChoice],
        index: &mut RowIndex,
        date_orders: &DateOrders,
        tolerance: Tolerance,
    ) -> bool {
        let mapping_count = choices
            .iter()
            .map(|choice| choice.1.len().max(1))
            .fold(1, usize::saturating_mul);
        let mut has_counterpart = mapping_count > MAX_MAPPING_COUNT
            && self.add_aligned_row(row, choices, index, date_orders, tolerance);
        for mapping in list_mappings(row, choices) {
            let renamed_row = row.rename_columns(&mapping);
            let Some(is_evidence) = check_mapping(&renamed_row, index, date_orders, tolerance)
            else {
                continue;
            };
            has_counterpart = true;
            for columns in mapping {
                let counts = self.get_counts(columns, tolerance);
                counts.mapping_count += usize::from(is_evidence);
                counts.chance_count += usize::from(!is_evidence);
            }
        }
        has_counterpart
    }

    fn get_counts(&mut self, columns: (u64, u64), tolerance: Tolerance) -> &mut MatchCounts {
        let counts = match tolerance.requires_precision {
            true => &mut self.rounded_match_counts,
            false => &mut self.match_counts,
        };
        counts.entry(columns).or_default()
    }

    /// Counts the match under the mapping of [`align_row`]. Returns whether any mapping can have one.
    fn add_aligned_row(
        &mut self,
        row: &ComparableRow,
        choices: &[ColumnChoice],
        index: &mut RowIndex,
        date_orders: &DateOrders,
        tolerance: Tolerance,
    ) -> bool {
        let Some((groups, is_whole)) = align_row(row, choices, index, date_orders, tolerance)
        else {
            return false;
        };
        let pairs = groups
            .iter()
            .flat_map(|[left, right]| std::iter::zip(left, right));
        let mapping = HashMap::from_iter(pairs.map(|(&column, &new_column)| (column, new_column)));
        if check_mapping(&row.rename_columns(&mapping), index, date_orders, tolerance) != Some(true)
        {
            return true;
        }
        for [columns, new_columns] in groups
            .iter()
            .filter(|group| group[1].len() <= MAX_EQUAL_CELL_COUNT)
        {
            for &column in columns {
                for &new_column in new_columns {
                    let counts = self.get_counts((column, new_column), tolerance);
                    counts.whole_row_count += usize::from(is_whole);
                    counts.partial_row_count += usize::from(!is_whole);
                }
            }
        }
        true
    }

    /// Also returns whether the file has a value of `row` only in another spelling.
    /// `None` if `row` can have no match under other names.
    fn list_choices(
        &mut self,
        row: &ComparableRow,
        index: &RowIndex,
        tolerance: Tolerance,
    ) -> Option<(Vec<ColumnChoice>, bool)> {
        let is_in_file = |column| index.find_column(column).is_some();
        if row.cells.iter().all(|cell| is_in_file(cell.column)) {
            return None;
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
            return None;
        }
        if self.respelled_columns.len() > MAX_CACHED_TEXT_COUNT {
            self.respelled_columns.clear();
        }
        let mut find_respelled_columns = |text: &str| {
            let entry = self
                .respelled_columns
                .entry(hash_value((text, tolerance.allows_rounding)));
            let columns = entry.or_insert_with(|| {
                let values = (self.value_index).get_or_insert_with(|| index.create_value_index());
                let entries = values.find_texts(text, tolerance).flat_map(find_entries);
                Vec::from_iter(BTreeSet::from_iter(entries.map(|entry| entry.1)))
            });
            columns.clone()
        };
        let mut has_respelled_cell = false;
        for cell in row.cells.iter().filter(|cell| is_in_file(cell.column)) {
            if find_entries(&cell.text)
                .binary_search_by_key(&cell.column, |entry| entry.1)
                .is_err()
            {
                if !find_respelled_columns(&cell.text).contains(&cell.column) {
                    return None;
                }
                has_respelled_cell = true;
            }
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
        has_respelled_cell |= respelled_choices.iter().any(|choice| !choice.1.is_empty());
        choices.append(&mut respelled_choices);
        Some((choices, has_respelled_cell))
    }

    /// One mapping for all rows, because the values of a single row can fit other columns by chance.
    pub fn select_mapping(&self) -> HashMap<u64, u64> {
        let filter_counts = |counts, min_count: usize| {
            HashMap::<(u64, u64), MatchCounts>::iter(counts).filter(move |(columns, counts)| {
                let chance_count = (self.rounded_match_counts.get(*columns))
                    .map_or(0, |counts| counts.chance_count);
                counts
                    .mapping_count
                    .max(counts.whole_row_count + counts.partial_row_count)
                    >= chance_count.max(min_count)
            })
        };
        let mut counts = Vec::from_iter(filter_counts(&self.match_counts, 0));
        counts.extend(filter_counts(
            &self.rounded_match_counts,
            MIN_ROUNDED_MATCH_COUNT,
        ));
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

/// Whether the match of `renamed_row` is evidence for its mapping; `None` without a match. In a dense
/// column, a single number has a rounded form by chance.
fn check_mapping(
    renamed_row: &ComparableRow,
    index: &mut RowIndex,
    date_orders: &DateOrders,
    tolerance: Tolerance,
) -> Option<bool> {
    let row_match = index
        .find_matches(renamed_row, date_orders, tolerance, 1)
        .pop()?;
    Some(!tolerance.requires_precision || !row_match.is_rounded || row_match.is_rounded_copy)
}

/// The first ways to assign the cells of `row` to columns of the file that have their values.
fn list_mappings(row: &ComparableRow, choices: &[ColumnChoice]) -> Vec<HashMap<u64, u64>> {
    let shared_count = row.cells.len() - choices.len();
    let is_blank = |column: &u64| {
        row.cells
            .binary_search_by_key(column, |cell| cell.column)
            .is_err()
    };
    let mut mappings = vec![Vec::<(u64, u64)>::new()];
    for &(column, ref new_columns) in choices {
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

/// The published columns and the columns of the file that have one value in a pair of rows.
type ColumnGroup = [Vec<u64>; 2];

/// Finds the counterpart of `row` by the cells that fit only one column, because k counts have k!
/// mappings. Returns the groups of the renamed columns, and whether they cover either row.
fn align_row(
    row: &ComparableRow,
    choices: &[ColumnChoice],
    index: &mut RowIndex,
    date_orders: &DateOrders,
    tolerance: Tolerance,
) -> Option<(Vec<ColumnGroup>, bool)> {
    let choices_by_column = HashMap::from_iter(choices.iter().map(|choice| (choice.0, &choice.1)));
    let (mut key_row, mut key_groups, mut open_values) =
        (ComparableRow::default(), Vec::new(), Vec::new());
    for cell in &row.cells {
        let column = match choices_by_column.get(&cell.column) {
            None => cell.column,
            Some(&columns) if columns.len() == 1 => {
                key_groups.push([vec![cell.column], columns.clone()]);
                columns[0]
            }
            _ => {
                open_values.push((hash_value(&*cell.text), cell.column));
                continue;
            }
        };
        key_row.cells.push(Cell {
            column,
            text: cell.text.clone(),
        });
    }
    key_row.cells.sort_by_key(|cell| cell.column);
    let key_columns = HashSet::from_iter(key_row.cells.iter().map(|cell| cell.column));
    if key_columns.len() < key_row.cells.len() || choices.iter().all(|choice| choice.1.len() <= 1) {
        return None;
    }
    open_values.sort_unstable();
    let tolerance = Tolerance {
        min_fragment_length: 1,
        allows_cleared_cells: false,
        ..tolerance
    };
    let matches = index.find_matches(&key_row, date_orders, tolerance, MAX_MAPPING_COUNT);
    let alignments = matches.iter().map(|row_match| {
        let values = index.iter_row_values(row_match.distinct_row);
        let mut values = Vec::from_iter(values.filter(|entry| !key_columns.contains(&entry.1)));
        values.sort_unstable();
        let groups = Vec::from_iter(open_values.chunk_by(|left, right| left.0 == right.0).map(
            |entries| {
                [
                    entries,
                    find_range(&values, entries[0].0, entries[0].0, |entry| entry.0),
                ]
                .map(|entries| Vec::from_iter(entries.iter().map(|entry| entry.1)))
            },
        ));
        let pair_count: usize = groups
            .iter()
            .map(|[left, right]| left.len().min(right.len()))
            .sum();
        (
            pair_count,
            groups,
            pair_count == open_values.len().min(values.len()),
        )
    });
    let (_, mut groups, is_whole) = alignments.max_by_key(|alignment| alignment.0)?;
    groups.append(&mut key_groups);
    Some((groups, is_whole))
}
