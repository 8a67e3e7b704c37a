//! Selects the own records that can equal or resemble a row of a file, without reading the others.
//!
//! A record is excluded if the file lacks its content, and one of its texts or dates in a column without
//! blank cells. Numbers exclude nothing, because either side may have rounded them. A record
//! without a column of the file is excluded if too few of its values can be in the file.

use std::sync::Arc;

use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lumen_core::{Address, IdPrefix};
use rayon::prelude::*;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::comparable_row::{ComparableRow, parse_rows};
use super::outline_cache::{Block, OutlineCache, PARTITION_COUNT, PARTITION_LENGTH};
use super::renamed_columns::MIN_RENAMED_CELL_COUNT;
use super::spelling::Spelling;
use super::time_readings::list_partial_date_keys;
use crate::{DateOrder, MIN_ROWS_PER_JOB, ValidatedFile};
use lumen_client::ring_walk::{Listing, RingWalk, get_first_id};
use lumen_client::types::{IdSum, WriteListParameters};
use lumen_client::{Client, retry_while_overloaded};

const CONCURRENT_PARTITION_COUNT: usize = 4;

#[derive(Default)]
pub struct Candidates {
    /// In ascending order.
    pub ids: Vec<IdPrefix>,
    /// The number of the author's other rows.
    pub excluded_count: usize,
    /// The orders of the dates in each column of all rows, excluded or not.
    pub date_orders: Vec<(u64, DateOrder)>,
}

struct Selector {
    client: Client,
    cache: OutlineCache,
    /// Whether every row of the file has a value in the column, other than a partial date.
    columns: foldhash::HashMap<u64, bool>,
    /// The short hashes of each row of the file, and of each cell with and without its column.
    cell_hashes: foldhash::HashSet<u32>,
    /// The number of cells in the shortest row of the file.
    min_cell_count: usize,
}

pub async fn select_candidates(
    client: &Client,
    cache: OutlineCache,
    file: &ValidatedFile,
    progress: &ProgressBar,
) -> anyhow::Result<Candidates> {
    let mut cell_hashes = foldhash::HashSet::default();
    let mut cell_counts = foldhash::HashMap::<u64, usize>::default();
    let mut min_cell_count = usize::MAX;
    block_in_place(|| {
        file.read_batches(|payloads| {
            let rows = Vec::from_iter(parse_rows(payloads, None).into_iter().flatten());
            min_cell_count = rows
                .iter()
                .map(|row| row.cells.len())
                .fold(min_cell_count, usize::min);
            for cell in rows.iter().flat_map(|row| &row.cells) {
                *cell_counts.entry(cell.column).or_default() +=
                    usize::from(list_partial_date_keys(cell.text.trim()).is_empty());
            }
            let rows = rows.par_iter().with_min_len(MIN_ROWS_PER_JOB);
            cell_hashes.par_extend(rows.flat_map_iter(list_short_hashes));
        })
    })?;
    let selector = Arc::new(Selector {
        client: client.clone(),
        cache,
        columns: cell_counts
            .into_iter()
            .map(|(column, count)| (column, count == file.summary.row_count))
            .collect(),
        cell_hashes,
        min_cell_count,
    });
    let mut results = stream::iter(0..PARTITION_COUNT)
        .map(|partition| tokio::spawn(selector.clone().scan_partition(partition)))
        .map(AbortOnDropHandle::new)
        .buffered(CONCURRENT_PARTITION_COUNT);
    let mut candidates = Candidates::default();
    while let Some(result) = results.next().await {
        let partition_candidates = result??;
        candidates.ids.extend(partition_candidates.ids);
        candidates.excluded_count += partition_candidates.excluded_count;
        candidates
            .date_orders
            .extend(partition_candidates.date_orders);
        progress.inc(PARTITION_LENGTH);
    }
    candidates.ids.sort_unstable();
    Ok(candidates)
}

fn list_short_hashes(row: &ComparableRow) -> Vec<u32> {
    let mut hashes = vec![row.content_hash as u32];
    for cell in &row.cells {
        let spelling = Spelling::from_text(&cell.text, None);
        hashes.extend(
            spelling
                .iter_coarse_keys()
                .flat_map(|key| [cell.compute_short_hash(key), key as u32]),
        );
    }
    hashes
}

impl Selector {
    /// Judges exactly the peer's own records in `partition`, whatever the cache contains, and leaves
    /// exactly their entries in it.
    async fn scan_partition(self: Arc<Self>, partition: u64) -> anyhow::Result<Candidates> {
        let mut parameters = WriteListParameters {
            cursor: Some(get_first_id((partition * PARTITION_LENGTH) as Address)),
            last_address: Some(((partition + 1) * PARTITION_LENGTH - 1) as Address),
            pending: false,
        };
        let client = &self.client;
        let expected_sum = retry_while_overloaded(|| client.sum_write_ids(&parameters)).await?;
        let mut cached_sum = IdSum::default();
        let candidates = self.scan_cache(partition, |block| {
            cached_sum.extend(block.iter_ids());
            true
        });
        if cached_sum == expected_sum {
            return Ok(candidates);
        }
        let mut remaining_ids = foldhash::HashSet::default();
        while parameters.cursor.is_some() {
            let page = retry_while_overloaded(|| client.list_write_ids(&parameters)).await?;
            remaining_ids.extend(page.records);
            parameters.cursor = page.next_cursor;
        }
        // An interrupted import leaves entries of records that it signed but never stored.
        let mut candidates = self.scan_cache(partition, |block| {
            block.iter_ids().all(|id| remaining_ids.contains(&id))
                && block.iter_ids().all(|id| remaining_ids.remove(&id))
        });
        let mut uncached_ids = Vec::from_iter(remaining_ids);
        uncached_ids.sort_unstable();
        let listing = Listing::Writes {
            ids: Some(uncached_ids.into()),
            pending: false,
        };
        let mut walk = RingWalk::new(client, listing);
        while let Some(page) = walk.read_page().await? {
            for block in block_in_place(|| self.cache.add_records(&page.records)) {
                self.scan_block(&block, &mut candidates);
            }
        }
        Ok(candidates)
    }

    /// Ends at the first block that `accept_block` refuses.
    fn scan_cache(
        &self,
        partition: u64,
        mut accept_block: impl FnMut(&Block) -> bool,
    ) -> Candidates {
        let mut candidates = Candidates::default();
        block_in_place(|| {
            self.cache.read_blocks(partition, |block| {
                let is_accepted = accept_block(block);
                if is_accepted {
                    self.scan_block(block, &mut candidates);
                }
                is_accepted
            })
        });
        candidates
    }

    fn scan_block(&self, block: &Block, candidates: &mut Candidates) {
        for (group, columns) in block.iter_row_groups() {
            for column in &columns {
                let order = match column.is_day_first {
                    Some(true) => DateOrder::DayFirst,
                    Some(false) => DateOrder::MonthFirst,
                    None => continue,
                };
                if !candidates.date_orders.contains(&(column.key, order)) {
                    candidates.date_orders.push((column.key, order));
                }
            }
            let is_comparable = columns
                .iter()
                .any(|column| self.columns.contains_key(&column.key));
            let hashed_columns = Vec::from_iter(columns.iter().filter(|column| column.has_hash));
            let required_flags = Vec::from_iter(
                hashed_columns
                    .iter()
                    .map(|column| self.columns.get(&column.key) == Some(&true)),
            );
            let min_shared_count = (2 * columns.len())
                .div_ceil(3)
                .min(self.min_cell_count)
                .max(MIN_RENAMED_CELL_COUNT);
            for (id, mut hashes) in group.iter_entries() {
                let has_content = hashes
                    .next()
                    .is_some_and(|hash| self.cell_hashes.contains(&hash));
                let is_in_file = |(hash, is_required): (u32, &bool)| {
                    !is_required || self.cell_hashes.contains(&hash)
                };
                let has_values = match is_comparable {
                    true => hashes.zip(&required_flags).all(is_in_file),
                    false => {
                        let missing_cells = hashes.zip(&hashed_columns).filter(|(hash, column)| {
                            !self.cell_hashes.contains(&(hash ^ column.key as u32))
                        });
                        columns.len() - missing_cells.count() >= min_shared_count
                    }
                };
                if has_content || has_values {
                    candidates.ids.push(id);
                } else {
                    candidates.excluded_count += 1;
                }
            }
        }
    }
}
