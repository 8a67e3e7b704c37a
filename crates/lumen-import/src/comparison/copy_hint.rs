//! Suspects that a file under a new name is a re-saved copy of published rows. It only causes a
//! question, and never decides whether a row is published.

use std::collections::BTreeMap;
use std::io;

use itertools::Itertools;
use lumen_query::Members;

use super::identity::RowIdentity;
use super::published_rows::{PublishedRows, format_values};
use super::{Comparison, ImportPlan};
use crate::SOURCE_COLUMN;
use crate::columns::{hash_characters, hash_column_name, is_separator};
use crate::datasets::{NO_TAG, Owners};
use crate::stable_hash::hash_value;
use lumen_query::dates::has_date_shape;

/// Fewer sampled records can resemble new rows by chance.
const MIN_MATCH_COUNT: usize = 3;
/// With fewer cells, two observations of one day often differ in only one.
const MIN_SHARED_CELL_COUNT: usize = 8;

/// The tag of the dataset if the records have one, a new row, and the values that it resembles.
pub struct SimilarDataset(pub Option<u32>, pub usize, pub String);

#[derive(Default)]
struct Outline {
    /// The column and the [`hash_cell`] of each cell that is not blank, in ascending order.
    cells: Vec<(u64, u64)>,
    /// Only the hashes, in ascending order.
    values: Vec<u64>,
    /// A Bloom filter of the cells' hashes.
    filter: u128,
    key: Option<u64>,
    /// A hash of its dates, or 0 without any.
    dates: u64,
}

impl Outline {
    fn from_members(members: &Members, key_columns: &[u64], ignored_columns: &[u64]) -> Self {
        let mut outline = Self::default();
        for (name, text) in members.iter_cells() {
            let (text, column) = (text.trim(), hash_column_name(name));
            if !text.is_empty() && !ignored_columns.contains(&column) {
                let hash = hash_cell(text);
                outline.cells.push((column, hash));
                outline.filter |= 1 << (hash % 128);
                outline.dates ^= u64::from(has_date_shape(text)) * hash_value(column ^ hash);
            }
        }
        outline.cells.sort_unstable();
        outline.values = outline
            .cells
            .iter()
            .map(|cell| cell.1)
            .sorted_unstable()
            .collect();
        outline.key = RowIdentity::from_members(members, key_columns, &[]).key;
        outline
    }

    fn resembles(&self, other: &Self) -> bool {
        let cell_count = self.cells.len();
        let has_same_key = self.key.is_some() && self.key == other.key;
        // The list of another day can also differ in one column, but that is its date.
        let has_same_dates = self.dates != 0 && self.dates == other.dates;
        let may_be_edited = has_same_dates && (self.filter & !other.filter).count_ones() <= 1;
        has_same_key && self.has_shared_cells(other, 2 * cell_count / 3 + 1)
            || may_be_edited
                && self.has_shared_cells(other, MIN_SHARED_CELL_COUNT.max(cell_count - 1))
            || self.is_part_of(other)
            || other.is_part_of(self)
    }

    /// Whether `other` has `min_count` of these cells. Stops at the first one too many that it lacks.
    fn has_shared_cells(&self, other: &Self, min_count: usize) -> bool {
        let cells = self.cells.iter();
        let mut missing_cells = cells.filter(|cell| other.cells.binary_search(cell).is_err());
        let max_missing_count = self.cells.len().checked_sub(min_count);
        max_missing_count.is_some_and(|count| missing_cells.nth(count).is_none())
    }

    /// Whether these cells are two thirds of `other`'s, and no shared column has another value.
    fn is_part_of(&self, other: &Self) -> bool {
        let is_consistent = |&(column, hash): &(u64, u64)| {
            let start = other.cells.partition_point(|cell| cell.0 < column);
            let mut cells = other.cells[start..]
                .iter()
                .take_while(|cell| cell.0 == column);
            cells.all(|cell| cell.1 == hash)
        };
        let mut other_values = other.values.iter();
        self.filter & !other.filter == 0
            && !self.cells.is_empty()
            && 3 * self.cells.len() >= 2 * other.cells.len()
            && self.cells.iter().all(is_consistent)
            && (self.values.iter()).all(|value| other_values.any(|other| other == value))
    }
}

/// Ignores case, separators, the order of the parts of a date, its century, midnight, and all
/// decimals but the first.
fn hash_cell(text: &str) -> u64 {
    if let Ok(number) = text.replace(',', ".").parse::<f64>() {
        return hash_value((number * 10.0).round().to_bits());
    }
    let words = text.split(|character| is_separator(character) || "Tt".contains(character));
    let hashes = words.map(|word| match word.parse::<u64>() {
        _ if word.is_empty() => 0,
        Ok(0) => 0,
        Ok(year @ 1901..2100) => hash_value(year % 100),
        Ok(number) => hash_value(number),
        Err(_) => hash_characters(word.chars()),
    });
    hashes.fold(0, u64::wrapping_add)
}

/// Finds a dataset of which, by its sample, half of the records or of the new rows resemble the other.
pub fn find_similar_dataset(
    comparison: &Comparison,
    published: &PublishedRows,
    owners: &Owners,
    plan: &ImportPlan,
) -> io::Result<Option<SimilarDataset>> {
    let mut sample = BTreeMap::from_iter(published.sample.iter().chain(&published.dataset_sample));
    for id in &plan.adopted_ids {
        sample.remove(id);
    }
    let new_count = plan.new_indexes.len();
    if sample.is_empty() || new_count == 0 {
        return Ok(None);
    }
    let key_columns = &comparison.key_columns;
    // A copy still has the columns that its dataset drops.
    let mut ignored_columns = comparison.datasets.list_dropped_columns();
    ignored_columns.push(hash_column_name(SOURCE_COLUMN));
    let parse_row = |row: &Members| Outline::from_members(row, key_columns, &ignored_columns);
    let sampled_rows = sample.values().filter_map(|it| Members::from_payload(it));
    let outlines = Vec::from_iter(sampled_rows.map(|row| parse_row(&row)));
    let find_matches = |row_index: usize, members: &Members| {
        let row = parse_row(members);
        let indexes = outlines.iter().positions(|other| row.resembles(other));
        Some(indexes.map(|index| (index, row_index)).collect_vec()).filter(|it| !it.is_empty())
    };
    let matches = (comparison.file).map_rows(|index| plan.is_new(index), find_matches)?;
    let mut row_indexes = vec![None; outlines.len()];
    for (index, row_index) in matches.into_iter().flatten() {
        row_indexes[index].get_or_insert(row_index);
    }
    let mut samples_by_tag = BTreeMap::<_, Vec<_>>::new();
    for ((id, payload), row_index) in sample.into_iter().zip(row_indexes) {
        let tag = owners.get(id).copied().filter(|&tag| tag != NO_TAG);
        let matches = samples_by_tag.entry(tag).or_default();
        matches.push(row_index.map(|row_index| (row_index, payload)));
    }
    Ok(samples_by_tag.into_iter().rev().find_map(|(tag, samples)| {
        let match_count = samples.iter().flatten().count();
        let estimated_count = match tag {
            Some(_) => match_count,
            None => match_count * published.total_count / published.sample.len(),
        };
        let is_copy = match_count >= MIN_MATCH_COUNT.min(samples.len())
            && (2 * match_count >= samples.len() || 2 * estimated_count >= new_count);
        let (row_index, payload) = samples.into_iter().flatten().min().filter(|_| is_copy)?;
        Some(SimilarDataset(tag, row_index, format_values(payload)))
    }))
}
