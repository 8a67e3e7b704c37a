//! Selects the own records that can equal or resemble a row of a file, without reading the others.
//!
//! A record is excluded if it has a text or date that the file lacks in that column. Numbers exclude
//! nothing, because either side may have rounded them. So one selection serves every pass.

use std::sync::Arc;

use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lumen_core::{Address, IdPrefix};
use rayon::prelude::*;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::comparable_row::{ColumnSet, ComparableRow, is_comparable};
use super::outline_cache::{Block, OutlineCache, PARTITION_COUNT, PARTITION_LENGTH};
use super::spelling::Notation;
use crate::api::{IdSum, WriteListParameters};
use crate::client::{Client, retry_while_overloaded};
use crate::import::{MIN_ROWS_PER_JOB, ValidatedFile};
use crate::ring_walk::{Listing, RingWalk, get_first_id};

const CONCURRENT_PARTITION_COUNT: usize = 4;

#[derive(Default)]
pub struct Candidates {
    /// In ascending order.
    pub ids: Vec<IdPrefix>,
    /// The number of the author's other rows.
    pub excluded_count: usize,
    /// The columns that comparable rows, excluded or not, share with the file.
    pub notations: foldhash::HashSet<(u64, Notation)>,
}

struct Selector {
    client: Client,
    cache: OutlineCache,
    columns: ColumnSet,
    /// The short hash of each cell of the file.
    cell_hashes: foldhash::HashSet<u32>,
}

pub async fn select_candidates(
    client: &Client,
    cache: OutlineCache,
    file: &ValidatedFile,
    progress: &ProgressBar,
) -> anyhow::Result<Candidates> {
    let mut cell_hashes = foldhash::HashSet::default();
    block_in_place(|| {
        file.read_batches(|payloads| {
            let payloads = payloads.par_iter().with_min_len(MIN_ROWS_PER_JOB);
            let rows = payloads.filter_map(|payload| ComparableRow::from_payload(payload, None));
            let cells = rows.flat_map_iter(|row| row.cells);
            cell_hashes.par_extend(cells.map(|cell| cell.compute_short_hash()));
        })
    })?;
    let selector = Arc::new(Selector {
        client: client.clone(),
        cache,
        columns: file.columns.clone(),
        cell_hashes,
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
        candidates.notations.extend(partition_candidates.notations);
        progress.inc(PARTITION_LENGTH);
    }
    candidates.ids.sort_unstable();
    Ok(candidates)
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
        let is_shared = |(column, _): &&(u64, Notation)| self.columns.contains(column);
        for (group, columns) in block.iter_row_groups() {
            let is_comparable = is_comparable(&columns, &self.columns);
            if is_comparable {
                candidates
                    .notations
                    .extend(columns.iter().filter(is_shared));
            }
            let hashed_columns = columns.iter().filter(|(_, notation)| !notation.is_number());
            let shared_flags = Vec::from_iter(hashed_columns.map(|column| is_shared(&column)));
            for (id, hashes) in group.iter_entries() {
                let is_in_file = |(hash, is_shared): (u32, &bool)| {
                    !is_shared || self.cell_hashes.contains(&hash)
                };
                if is_comparable && hashes.zip(&shared_flags).all(is_in_file) {
                    candidates.ids.push(id);
                } else {
                    candidates.excluded_count += 1;
                }
            }
        }
    }
}
