//! Finds the row that corrects a published one, in a file without a key.
//!
//! A pair only names the successor in a retraction. It never decides what is published or withdrawn.

use std::io;

use itertools::Itertools;
use lumen_query::Members;

use super::identity::RowIdentity;
use crate::ValidatedFile;
use crate::stable_hash::hash_sequence;

/// As in a new species with both coordinates rounded.
const MAX_CHANGED_CELL_COUNT: usize = 3;
/// A cell that more lacking rows share selects no candidate, which bounds the work per row.
const MAX_CANDIDATES_PER_CELL: usize = 32;

/// The ascending hashes of the cells that are not blank.
pub fn hash_cells(members: &Members) -> Vec<u32> {
    let cells = members.iter_cells().filter(|it| !it.1.trim().is_empty());
    let hashes = cells.map(|(name, text)| RowIdentity::hash_cell(name, &text) as u32);
    hashes.sorted_unstable().collect()
}

/// `None` if the rows differ in too many cells, or in most of them.
fn count_changed_cells(old_cells: &[u32], new_cells: &[u32]) -> Option<usize> {
    let is_shared = |cell: &&u32| new_cells.binary_search(cell).is_ok();
    let shared_count = old_cells.iter().filter(is_shared).count();
    let changed_count = old_cells.len().max(new_cells.len()) - shared_count;
    (changed_count <= MAX_CHANGED_CELL_COUNT.min(shared_count)).then_some(changed_count)
}

/// For each of `old_rows`, the index of the row of `file` that corrects it. Only rows for which
/// `is_candidate` holds can, and no row of either kind that is equally close to two different others.
pub fn find_corrections(
    old_rows: &[&[u32]],
    file: &ValidatedFile,
    is_candidate: impl Fn(usize) -> bool + Sync,
) -> io::Result<Vec<Option<usize>>> {
    let mut postings = Vec::new();
    for (old_index, cells) in old_rows.iter().enumerate() {
        postings.extend(cells.iter().map(|&cell| (cell, old_index as u32)));
    }
    rayon::slice::ParallelSliceMut::par_sort_unstable(&mut postings[..]);
    let lists = postings.chunk_by(|left, right| left.0 == right.0);
    let lists = lists.filter(|list| list.len() <= MAX_CANDIDATES_PER_CELL);
    let lists_by_cell = foldhash::HashMap::from_iter(lists.map(|list| (list[0].0, list)));
    let find_closest_rows = |row_index: usize, members: &Members| {
        let cells = hash_cells(members);
        // A close row has one of any cells that outnumber the changed ones.
        let lists = cells
            .iter()
            .filter_map(|cell| lists_by_cell.get(cell).copied());
        let candidates = lists.take(MAX_CHANGED_CELL_COUNT + 1).flatten();
        let content_hash = hash_sequence(&cells);
        let pairs =
            (candidates.map(|it| it.1 as usize).sorted_unstable().dedup()).filter_map(|it| {
                Some((
                    count_changed_cells(old_rows[it], &cells)?,
                    it,
                    row_index,
                    content_hash,
                ))
            });
        let closest = pairs.min_set_by_key(|pair| pair.0);
        (closest.iter().map(|pair| old_rows[pair.1]).all_equal()).then_some(closest)
    };
    let pairs = file.map_rows(is_candidate, find_closest_rows)?;
    let mut successors = vec![None; old_rows.len()];
    let mut is_paired = vec![false; file.summary.row_count];
    let mut is_decided = vec![false; old_rows.len()];
    let pairs = Vec::from_iter(pairs.into_iter().flatten().sorted_unstable());
    for closest_pairs in pairs.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
        let mut free_pairs = closest_pairs.iter().filter(|pair| !is_paired[pair.2]);
        if let Some(&(_, old_index, row_index, content_hash)) = free_pairs.next()
            && !std::mem::replace(&mut is_decided[old_index], true)
            && free_pairs.all(|pair| pair.3 == content_hash)
        {
            (successors[old_index], is_paired[row_index]) = (Some(row_index), true);
        }
    }
    Ok(successors)
}
