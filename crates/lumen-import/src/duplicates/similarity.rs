//! Pairs the new rows of a file with the similar ones among the published rows that it lacks.
//!
//! Rounding, an ambiguous display, a fragment of a row, and the same text in other columns also occur by
//! chance. Such a pair counts only if most rows of its group, in the file or among the published rows, are paired,
//! or if several pairs share too many values for a coincidence.

use std::cmp::Reverse;
use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use indexmap::IndexMap;

use super::comparable_row::ComparableRow;
use super::day_groups::{DayGroups, RowDay};
use super::digest::{DateOrders, PublishedRow};
use super::renamed_columns::{MIN_RENAMED_CELL_COUNT, RenameDetector};
use super::row_index::{RowIndex, RowMatch, Tolerance};
use super::spelling::{Spelling, hash_value};
use crate::SOURCE_COLUMN;
use crate::columns::Column;

/// Fewer pairs do not show that a table was published with other columns.
const MIN_TABLE_PAIR_COUNT: usize = 3;
/// So many equal cells identify an observation. A date counts as two.
const MIN_IDENTIFYING_CELL_COUNT: usize = 4;
/// A longer number is rarely equal by chance.
const MAX_COUNT_BYTES: usize = 3;
const FLAG_VALUES: [&str; 7] = ["yes", "no", "true", "false", "present", "absent", "na"];
/// The number of paired rows that the search for an augmenting path follows from one published row.
const MAX_BRANCH_COUNT: usize = 8;
/// Bounds how often the pairing restarts without the tables that matched only by chance.
const MAX_RESTART_COUNT: usize = 8;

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
    /// The published rows that occur once, and match more rows of the file than their own pair.
    ambiguous_count: usize,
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

/// Whether `text` is a value that unrelated columns often share.
fn is_count_or_flag(text: &str) -> bool {
    let text = text.trim();
    text.chars().count() == 1
        || text.len() <= MAX_COUNT_BYTES && lumen_query::parse_number(text).is_some()
        || FLAG_VALUES
            .iter()
            .any(|flag| text.eq_ignore_ascii_case(flag))
}

struct Pair {
    row: SimilarRow,
    kind: PairKind,
    candidate_index: usize,
    /// See [`MIN_IDENTIFYING_CELL_COUNT`]. Set only for a fragment or for renamed columns.
    is_identifying: bool,
    group_key: u64,
    table_key: u64,
    cell_count: usize,
}

#[derive(Clone, Copy)]
enum PairKind {
    Respelled,
    Rounded,
    Fragment,
    /// The same text has other column names or cell boundaries.
    OtherLayout,
    /// A value agrees only in an ambiguous reading, or only after renaming its column and rounding.
    Ambiguous,
    /// A value agrees only in an ambiguous reading, and one row has further cells.
    AmbiguousSubset,
}

impl PairKind {
    fn from_match(row_match: RowMatch) -> Self {
        match (row_match.is_fragment, row_match.is_rounded) {
            _ if row_match.is_ambiguous && row_match.has_same_columns => Self::Ambiguous,
            _ if row_match.is_ambiguous => Self::AmbiguousSubset,
            (true, _) => Self::Fragment,
            (false, true) => Self::Rounded,
            (false, false) => Self::Respelled,
        }
    }
}

/// A distinct published row that is similar to a row of the file.
struct Candidate {
    /// The position in the order of pairing.
    index: usize,
    row: ComparableRow<'static>,
    /// `row` with the file's names, if any of its columns was renamed.
    renamed_row: Option<ComparableRow<'static>>,
    /// The distinct rows that match `row`, cached once none of them has an unpaired copy.
    paired_matches: Option<Box<[u32]>>,
    unpaired_copies: VecDeque<PublishedRow>,
    copies: Vec<PublishedRow>,
    /// The number of cells in the file's columns.
    comparable_cell_count: usize,
    day: RowDay,
    group_key: u64,
    table_key: u64,
}

#[derive(Default)]
pub struct RowMatcher {
    index: RowIndex,
    /// The indexes of distinct rows, one per copy.
    rows_by_content: HashMap<u64, VecDeque<u32>>,
    candidates: IndexMap<(u64, u64), Candidate>,
    /// By row index.
    file_group_keys: HashMap<usize, u64>,
    file_groups: HashMap<u64, Group>,
    published_groups: HashMap<u64, Group>,
    /// By row index.
    file_row_days: HashMap<usize, RowDay>,
    file_days: DayGroups,
    published_days: DayGroups,
    /// The published rows by their set of columns.
    published_tables: HashMap<u64, Group>,
    pairs: Vec<Pair>,
    /// The indexes into `pairs` of each distinct row. A search removes those that cannot be displaced.
    pair_indexes: HashMap<u32, Vec<usize>>,
    rename_detector: RenameDetector,
    /// Most rows of the file are published, so a published row that it lacks may have been edited.
    is_edited_file: bool,
}

impl RowMatcher {
    pub fn add_file_row(
        &mut self,
        row_index: usize,
        row: &ComparableRow,
        date_orders: &DateOrders,
    ) {
        let distinct_row = self.index.add_row(row_index, row, date_orders);
        self.rows_by_content
            .entry(row.content_hash)
            .or_default()
            .push_back(distinct_row);
        self.file_group_keys
            .insert(row_index, add_to_group(&mut self.file_groups, row));
        (self.file_row_days).insert(row_index, self.file_days.add_row(row, 0));
    }

    /// Call this between the rows of the file and the published ones. `row_count` includes the rows
    /// of the file that were not added.
    pub fn finish_file(&mut self, row_count: usize) {
        self.is_edited_file = 2 * self.file_group_keys.len() <= row_count;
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
        let day = self.published_days.add_row(row, table_key);
        if !self.is_edited_file {
            self.index.mark_published_columns(row);
        }
        let key = (row.exact_hash, row.content_hash);
        if let Some(candidate) = self.candidates.get_mut(&key) {
            candidate.unpaired_copies.push_back(published_row);
            candidate.copies.push(published_row);
        } else if self
            .rename_detector
            .add_published_row(row, &mut self.index, date_orders)
            || self.rows_by_content.contains_key(&row.content_hash)
            || self.index.has_match(row, date_orders, Tolerance::MAX)
        {
            let candidate = Candidate {
                index: 0,
                row: row.rename_columns(&HashMap::default()),
                renamed_row: None,
                paired_matches: None,
                unpaired_copies: [published_row].into(),
                copies: vec![published_row],
                comparable_cell_count: (row.cells.iter())
                    .filter_map(|cell| self.index.find_column(cell.column))
                    .count(),
                day,
                group_key,
                table_key,
            };
            self.candidates.insert(key, candidate);
        }
    }

    /// Pairs one copy of `candidate` with one of `distinct_row`. Both must have an unpaired copy.
    fn add_pair(
        &mut self,
        candidate: &mut Candidate,
        distinct_row: u32,
        kind: PairKind,
        shared_count: usize,
    ) {
        let row_index = self
            .index
            .take_row(distinct_row)
            .expect("distinct_row has an unpaired copy");
        let published_row = candidate
            .unpaired_copies
            .pop_front()
            .expect("candidate has an unpaired copy");
        let Candidate {
            ref row,
            group_key,
            table_key,
            ..
        } = *candidate;
        let source_column = Column::from_name(SOURCE_COLUMN).key;
        let source = (row.cells.iter())
            .find(|cell| {
                cell.column == source_column && self.index.find_column(source_column).is_none()
            })
            .map(|cell| cell.text.to_string());
        let cell_count = row.cells.len();
        let has_other_columns = match kind {
            PairKind::Fragment => true,
            PairKind::OtherLayout => candidate.comparable_cell_count < cell_count,
            PairKind::Respelled
            | PairKind::Rounded
            | PairKind::Ambiguous
            | PairKind::AmbiguousSubset => false,
        };
        let has_date =
            || (row.cells.iter()).any(|cell| Spelling::from_text(&cell.text, None).is_date());
        let same_name_count = shared_count.min(candidate.comparable_cell_count);
        let renamed_count = (row.cells.iter())
            .filter(|cell| {
                self.index.find_column(cell.column).is_none() && !is_count_or_flag(&cell.text)
            })
            .take(shared_count - same_name_count)
            .count();
        // Tables of other species for the same visits differ only in the names of their counts.
        let is_identifying = has_other_columns
            && (renamed_count > 0 || same_name_count == shared_count)
            && same_name_count
                + renamed_count
                + usize::from(shared_count == cell_count && has_date())
                >= MIN_IDENTIFYING_CELL_COUNT;
        self.pair_indexes
            .entry(distinct_row)
            .or_default()
            .push(self.pairs.len());
        let row = SimilarRow {
            row_index,
            published_row,
            source,
        };
        self.pairs.push(Pair {
            row,
            kind,
            candidate_index: candidate.index,
            is_identifying,
            group_key,
            table_key,
            cell_count,
        });
    }

    fn pair_by_content(&mut self, candidate: &mut Candidate, date_orders: &DateOrders) {
        while !candidate.unpaired_copies.is_empty()
            && let Some(rows) = self.rows_by_content.get_mut(&candidate.row.content_hash)
            && let Some(distinct_row) = rows.pop_front()
        {
            let kind = (self
                .index
                .compare_row(distinct_row, &candidate.row, date_orders))
            .map_or(PairKind::OtherLayout, PairKind::from_match);
            self.add_pair(candidate, distinct_row, kind, candidate.row.cells.len());
        }
    }

    fn pair_renamed_row(
        &mut self,
        candidate: &mut Candidate,
        date_orders: &DateOrders,
        tolerance: Tolerance,
    ) {
        let copy_count = candidate.unpaired_copies.len();
        let Some(row) = candidate.renamed_row.as_ref().filter(|_| copy_count > 0) else {
            return;
        };
        let tolerance = Tolerance {
            allows_ambiguity: false,
            ..tolerance
        };
        for row_match in self
            .index
            .find_matches(row, date_orders, tolerance, copy_count)
        {
            let distinct_row = row_match.distinct_row;
            let kind = match self
                .index
                .compare_row(distinct_row, &candidate.row, date_orders)
            {
                Some(original_match) => PairKind::from_match(original_match),
                None if row_match.shared_count < MIN_RENAMED_CELL_COUNT => continue,
                None if row_match.is_rounded => PairKind::Ambiguous,
                None if row_match.is_fragment => PairKind::Fragment,
                None => PairKind::OtherLayout,
            };
            self.add_pair(candidate, distinct_row, kind, row_match.shared_count);
        }
    }

    /// Pairs one copy of the candidate at `start_index` by moving other published rows to their other
    /// matches, as a tie has two rounded forms. Returns false if no such path avoids `visited_rows`.
    fn augment_pairs(
        &mut self,
        candidates: &mut [Candidate],
        start_index: usize,
        visited_rows: &mut HashSet<u32>,
        date_orders: &DateOrders,
    ) -> bool {
        let create_tolerance = |allows_paired_rows| Tolerance {
            allows_rounding: true,
            allows_cleared_cells: false,
            allows_fragments: false,
            allows_ambiguity: false,
            allows_paired_rows,
            ..Tolerance::MAX
        };
        // Each step has the index of a displaced pair, and the previous step.
        let mut steps = Vec::<(usize, Option<usize>)>::new();
        // Each reached row has the step that displaces one of its pairs.
        let mut reached_rows = Vec::<(u32, Option<usize>)>::new();
        let (mut row_position, mut pair_position) = (0, 0);
        let (mut step_index, mut candidate_index) = (None, start_index);
        let last_match = loop {
            let Candidate {
                row,
                paired_matches,
                ..
            } = &mut candidates[candidate_index];
            if paired_matches.is_none()
                && let Some(row_match) = self
                    .index
                    .find_matches(row, date_orders, create_tolerance(false), 1)
                    .pop()
            {
                break row_match;
            }
            let distinct_rows = paired_matches.get_or_insert_with(|| {
                let matches = self.index.find_matches(
                    row,
                    date_orders,
                    create_tolerance(true),
                    MAX_BRANCH_COUNT,
                );
                matches
                    .iter()
                    .map(|row_match| row_match.distinct_row)
                    .collect()
            });
            for &distinct_row in distinct_rows.iter() {
                if visited_rows.insert(distinct_row) {
                    reached_rows.push((distinct_row, step_index));
                }
            }
            let step = loop {
                let Some(&(distinct_row, previous_index)) = reached_rows.get(row_position) else {
                    return false;
                };
                let indexes = self.pair_indexes.entry(distinct_row).or_default();
                let Some(&pair_index) = indexes.get(pair_position) else {
                    (row_position, pair_position) = (row_position + 1, 0);
                    continue;
                };
                let pair = &self.pairs[pair_index];
                let matches = candidates[pair.candidate_index].paired_matches.as_ref();
                if matches!(pair.kind, PairKind::Rounded)
                    && matches.is_none_or(|rows| **rows != [distinct_row])
                {
                    pair_position += 1;
                    break (pair_index, previous_index);
                }
                indexes.swap_remove(pair_position);
            };
            (step_index, candidate_index) = (Some(steps.len()), self.pairs[step.0].candidate_index);
            steps.push(step);
        };
        let mut new_index = self.pairs.len();
        self.add_pair(
            &mut candidates[start_index],
            last_match.distinct_row,
            PairKind::Rounded,
            last_match.shared_count,
        );
        while let Some((pair_index, previous_index)) = step_index.map(|index| steps[index]) {
            // The rows of the file keep their positions, to which `pair_indexes` refers.
            let [left, right] = (self.pairs.get_disjoint_mut([new_index, pair_index]))
                .expect("a path has distinct pairs");
            std::mem::swap(left, right);
            std::mem::swap(&mut left.row.row_index, &mut right.row.row_index);
            (new_index, step_index) = (pair_index, previous_index);
        }
        for (distinct_row, _) in reached_rows {
            visited_rows.remove(&distinct_row);
        }
        true
    }

    /// Pairs the closest matches and the rows with the most cells first, so that a row with several
    /// matches does not take the only match of another row.
    fn pair_candidates(&mut self, candidates: &mut [Candidate], date_orders: &DateOrders) {
        candidates.sort_by_cached_key(|candidate| {
            let row = &candidate.row;
            (
                Reverse(candidate.comparable_cell_count),
                row.cells.len(),
                Reverse(count_fraction_digits(row)),
                row.exact_hash,
            )
        });
        let mapping = self.rename_detector.select_mapping();
        for (index, candidate) in candidates.iter_mut().enumerate() {
            candidate.index = index;
            if (candidate.row.cells.iter()).any(|cell| mapping.contains_key(&cell.column)) {
                candidate.renamed_row =
                    Some(candidate.row.rename_columns(&mapping)).filter(|row| {
                        row.cells
                            .is_sorted_by(|left, right| left.column < right.column)
                    });
            }
            if candidate.comparable_cell_count < candidate.row.cells.len() {
                self.pair_by_content(candidate, date_orders);
            }
        }
        for (allows_ambiguity, allows_fragments, allows_cleared_cells, allows_rounding) in [
            (false, false, false, false),
            (false, false, false, true),
            (false, false, true, false),
            (false, false, true, true),
            (false, true, false, true),
            (false, true, true, true),
            (true, false, false, true),
            (true, true, true, true),
        ] {
            let tolerance = Tolerance {
                allows_rounding,
                allows_cleared_cells,
                allows_fragments,
                allows_ambiguity,
                ..Tolerance::MAX
            };
            for candidate in candidates.iter_mut() {
                self.pair_renamed_row(candidate, date_orders, tolerance);
            }
            for candidate in candidates
                .iter_mut()
                .filter(|candidate| !candidate.unpaired_copies.is_empty())
            {
                let copy_count = candidate.unpaired_copies.len();
                for row_match in
                    self.index
                        .find_matches(&candidate.row, date_orders, tolerance, copy_count)
                {
                    self.add_pair(
                        candidate,
                        row_match.distinct_row,
                        PairKind::from_match(row_match),
                        row_match.shared_count,
                    );
                }
            }
        }
        let mut visited_rows = HashSet::default();
        for index in 0..candidates.len() {
            while self.pairs.len() < self.file_group_keys.len()
                && !candidates[index].unpaired_copies.is_empty()
                && self.augment_pairs(candidates, index, &mut visited_rows, date_orders)
            {
            }
        }
    }

    /// Sets [`Group::ambiguous_count`], unless the pairs count regardless of it.
    fn count_ambiguous_rows(&mut self, candidates: &[Candidate], date_orders: &DateOrders) {
        if self.is_file_mostly_paired() {
            return;
        }
        for candidate in candidates {
            let renamed_rows = candidate.renamed_row.iter().map(|row| (row, false));
            let mut rows = renamed_rows.chain([(&candidate.row, true)]);
            if candidate.copies.len() == 1
                && rows.any(|(row, allows_ambiguity)| {
                    let tolerance = Tolerance {
                        allows_ambiguity,
                        ..Tolerance::MAX
                    };
                    self.index.has_match(row, date_orders, tolerance)
                })
            {
                self.published_tables
                    .entry(candidate.table_key)
                    .or_default()
                    .ambiguous_count += 1;
            }
        }
    }

    fn is_file_mostly_paired(&self) -> bool {
        2 * self.pairs.len() >= self.file_group_keys.len()
    }

    /// `date_orders` are those of the published rows.
    pub fn into_similar_rows(mut self, date_orders: &DateOrders) -> Vec<SimilarRow> {
        let mut candidates = Vec::from_iter(std::mem::take(&mut self.candidates).into_values());
        if candidates.is_empty() {
            return Vec::new();
        }
        let (row_indexes, rows_by_content) = (
            self.index.list_unpaired_rows(),
            self.rows_by_content.clone(),
        );
        for restart_count in 0.. {
            self.pair_candidates(&mut candidates, date_orders);
            let table_keys = HashSet::from_iter(self.pairs.iter().map(|pair| pair.table_key));
            self.mark_midnight_pairs(&candidates);
            self.remove_daily_values(&candidates);
            self.remove_chance_subsets(&candidates);
            self.count_ambiguous_rows(&candidates, date_orders);
            let is_final = self.is_file_mostly_paired() || restart_count == MAX_RESTART_COUNT;
            let chance_table_keys = self.remove_chance_pairs(table_keys);
            // A removed pair may have taken the only match of another table's row.
            candidates.retain(|candidate| !chance_table_keys.contains(&candidate.table_key));
            if is_final
                || chance_table_keys.is_empty()
                || candidates
                    .iter()
                    .all(|candidate| candidate.unpaired_copies.is_empty())
            {
                break;
            }
            self.clear_pairs(&mut candidates);
            self.index.restore_unpaired_rows(&row_indexes);
            self.rows_by_content.clone_from(&rows_by_content);
        }
        self.pairs.into_iter().map(|pair| pair.row).collect()
    }

    /// Leaves the rows of the file to the caller.
    fn clear_pairs(&mut self, candidates: &mut [Candidate]) {
        self.pairs.clear();
        self.pair_indexes.clear();
        for candidate in candidates {
            candidate.unpaired_copies = candidate.copies.clone().into();
            candidate.paired_matches = None;
        }
        let groups = [
            &mut self.file_groups,
            &mut self.published_groups,
            &mut self.published_tables,
        ];
        for group in groups.into_iter().flat_map(HashMap::values_mut) {
            (group.pair_count, group.ambiguous_count) = (0, 0);
        }
    }

    /// A date equals its midnight, but a daily row is no closer to the reading at 00:00 than to any other.
    fn mark_midnight_pairs(&mut self, candidates: &[Candidate]) {
        // The other rows of a workbook's series may be published unchanged.
        if self.is_edited_file {
            return;
        }
        let (file_days, published_days) = (&self.file_days, &self.published_days);
        for pair in &mut self.pairs {
            let file_day = self.file_row_days[&pair.row.row_index];
            let published_day = candidates[pair.candidate_index].day;
            if file_days.is_daily_row(file_day, published_days, published_day)
                || published_days.is_daily_row(published_day, file_days, file_day)
            {
                pair.kind = match file_day.cell_count == published_day.cell_count {
                    true => PairKind::Ambiguous,
                    false => PairKind::AmbiguousSubset,
                };
            }
        }
    }

    /// Removes the ambiguous pairs of each table in which most of them join a daily value to a reading.
    fn remove_daily_values(&mut self, candidates: &[Candidate]) {
        let is_ambiguous = |pair: &Pair| matches!(pair.kind, PairKind::Ambiguous);
        let (file_days, published_days) = (&self.file_days, &self.published_days);
        let mut vote_balances = HashMap::<u64, isize>::default();
        for pair in self.pairs.iter().filter(|pair| is_ambiguous(pair)) {
            let file_day = self.file_row_days[&pair.row.row_index];
            let published_day = candidates[pair.candidate_index].day;
            let is_daily = file_days.is_daily_value(file_day, published_days, published_day)
                || published_days.is_daily_value(published_day, file_days, file_day);
            *vote_balances.entry(pair.table_key).or_default() += if is_daily { 1 } else { -1 };
        }
        (self.pairs).retain(|pair| !is_ambiguous(pair) || vote_balances[&pair.table_key] <= 0);
    }

    /// Removes all pairs of [`PairKind::AmbiguousSubset`], unless most have lost a time, on a day of
    /// which over two thirds of the rows are paired on each side.
    fn remove_chance_subsets(&mut self, candidates: &[Candidate]) {
        let is_subset = |pair: &Pair| matches!(pair.kind, PairKind::AmbiguousSubset);
        let get_days = |pair: &Pair| {
            [
                self.file_row_days[&pair.row.row_index],
                candidates[pair.candidate_index].day,
            ]
        };
        let mut pair_counts = HashMap::<u64, usize>::default();
        for day in self.pairs.iter().flat_map(get_days) {
            *pair_counts.entry(day.day_key).or_default() += 1;
        }
        let is_paired = |groups: &DayGroups, day: RowDay| {
            3 * pair_counts[&day.day_key] > 2 * groups.get_row_count(day)
        };
        let subset_days = self
            .pairs
            .iter()
            .filter(|pair| is_subset(pair))
            .map(get_days);
        let repeat_count = (subset_days.clone())
            .filter(|&[file_day, published_day]| {
                file_day.time_count != published_day.time_count
                    && is_paired(&self.file_days, file_day)
                    && is_paired(&self.published_days, published_day)
            })
            .count();
        if repeat_count < MIN_TABLE_PAIR_COUNT || 2 * repeat_count <= subset_days.count() {
            self.pairs.retain(|pair| !is_subset(pair));
        }
    }

    /// Returns those of `table_keys` that keep no pair.
    fn remove_chance_pairs(&mut self, mut table_keys: HashSet<u64>) -> HashSet<u64> {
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
        let identifying_count = self.pairs.iter().filter(|pair| pair.is_identifying).count();
        let is_file_mostly_paired = self.is_file_mostly_paired();
        self.pairs.retain(|pair| {
            let file_group = &self.file_groups[&self.file_group_keys[&pair.row.row_index]];
            let group = &self.published_groups[&pair.group_key];
            let table = &self.published_tables[&pair.table_key];
            // `table` includes the rows of other files with the same columns.
            let is_table_paired = table.is_mostly_paired()
                && table.pair_count >= MIN_TABLE_PAIR_COUNT
                || pair.is_identifying && identifying_count >= MIN_TABLE_PAIR_COUNT;
            // Many observations repeat each row of a site list or a checklist.
            let is_lookup_table = 2 * table.ambiguous_count > table.pair_count;
            match pair.kind {
                PairKind::Respelled => true,
                PairKind::Rounded => {
                    file_group.is_mostly_paired()
                        || group.is_mostly_paired()
                        || file_group.fraction_digit_count != group.fraction_digit_count
                }
                PairKind::Fragment => is_table_paired && !is_lookup_table || is_file_mostly_paired,
                PairKind::Ambiguous | PairKind::AmbiguousSubset => {
                    table.is_mostly_paired() && !is_lookup_table || is_file_mostly_paired
                }
                PairKind::OtherLayout => {
                    is_table_paired
                        || is_file_mostly_paired
                            && pair_count * pair.cell_count >= MIN_RENAMED_CELL_COUNT
                }
            }
        });
        for pair in &self.pairs {
            table_keys.remove(&pair.table_key);
        }
        table_keys
    }
}
