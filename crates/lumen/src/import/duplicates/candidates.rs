//! Selects the own records that can equal or resemble a row of a file, without reading the others.

use std::io;
use std::sync::Arc;

use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lumen_core::{Address, IdPrefix};
use rayon::prelude::*;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::comparable_row::{ColumnSet, ComparableRow, KeyFunction, MixedColumns};
use super::digest::RowDigester;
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
    /// What [`RowDigester::digest_records`] would learn about the columns from all rows.
    notations: foldhash::HashSet<(u64, Notation)>,
}

impl Candidates {
    fn add_block(&mut self, block: &Block, filter: &RowFilter) {
        for (group, columns) in block.iter_row_groups() {
            let function = KeyFunction::new(&columns, &filter.columns, &filter.mixed_columns);
            if function.is_comparable {
                let is_shared = |(column, _): &(u64, Notation)| filter.columns.contains(column);
                self.notations.extend(columns.into_iter().filter(is_shared));
            }
            for (id, cell_hashes) in group.iter_entries() {
                if filter.keys.contains(&function.compute_key(cell_hashes)) {
                    self.ids.push(id);
                } else {
                    self.excluded_count += 1;
                }
            }
        }
    }
}

/// Describes the file.
struct RowFilter {
    columns: ColumnSet,
    mixed_columns: MixedColumns,
    keys: foldhash::HashSet<u64>,
}

/// Also tells `digester` the shared columns of the rows that it will not see.
pub async fn select_candidates(
    client: &Client,
    cache: &OutlineCache,
    digester: &mut RowDigester<'_>,
    progress: &ProgressBar,
) -> anyhow::Result<Candidates> {
    let (file, mixed_columns) = (digester.file, digester.mixed_columns.clone());
    // The keys depend on the shared columns, which only a scan shows. Usually all columns are shared,
    // and otherwise a second scan follows.
    let mut keys = block_in_place(|| compute_keys(file, &file.columns, &mixed_columns))?;
    loop {
        let filter = Arc::new(RowFilter {
            columns: file.columns.clone(),
            mixed_columns: mixed_columns.clone(),
            keys,
        });
        let candidates = scan_ring(client, cache, &filter, progress).await?;
        digester.add_shared_columns(candidates.notations.iter().copied());
        keys = block_in_place(|| compute_keys(file, &digester.shared_columns, &mixed_columns))?;
        if keys == filter.keys {
            return Ok(candidates);
        }
    }
}

fn compute_keys(
    file: &ValidatedFile,
    shared_columns: &ColumnSet,
    mixed_columns: &MixedColumns,
) -> io::Result<foldhash::HashSet<u64>> {
    let mut keys = foldhash::HashSet::default();
    file.read_batches(|payloads| {
        let payloads = payloads.par_iter().with_min_len(MIN_ROWS_PER_JOB);
        keys.par_extend(payloads.map(|payload| {
            let row =
                ComparableRow::from_payload(payload).expect("a validated payload is a JSON object");
            KeyFunction::new(&row.list_columns(), shared_columns, mixed_columns)
                .compute_key(row.iter_short_hashes())
        }));
    })?;
    Ok(keys)
}

async fn scan_ring(
    client: &Client,
    cache: &OutlineCache,
    filter: &Arc<RowFilter>,
    progress: &ProgressBar,
) -> anyhow::Result<Candidates> {
    let start_scan = |partition| {
        let scan = scan_partition(client.clone(), cache.clone(), filter.clone(), partition);
        AbortOnDropHandle::new(tokio::spawn(scan))
    };
    let mut results = stream::iter(0..PARTITION_COUNT)
        .map(start_scan)
        .buffered(CONCURRENT_PARTITION_COUNT);
    let mut candidates = Candidates::default();
    progress.set_position(0);
    while let Some(result) = results.next().await {
        let partition_candidates = result??;
        candidates.ids.extend(partition_candidates.ids);
        candidates.excluded_count += partition_candidates.excluded_count;
        candidates.notations.extend(partition_candidates.notations);
        progress.inc(PARTITION_LENGTH);
    }
    Ok(candidates)
}

/// Judges exactly the peer's own records in `partition`, whatever `cache` contains.
async fn scan_partition(
    client: Client,
    cache: OutlineCache,
    filter: Arc<RowFilter>,
    partition: u64,
) -> anyhow::Result<Candidates> {
    let parameters = WriteListParameters {
        cursor: Some(get_first_id((partition * PARTITION_LENGTH) as Address)),
        last_address: Some(((partition + 1) * PARTITION_LENGTH - 1) as Address),
        pending: false,
    };
    let expected_sum = retry_while_overloaded(|| client.sum_write_ids(&parameters)).await?;
    let (mut candidates, mut cached_sum) = (Candidates::default(), IdSum::default());
    block_in_place(|| {
        cache.read_blocks(partition, |block| {
            cached_sum.extend(block.iter_ids());
            candidates.add_block(block, &filter);
            true
        })
    });
    if cached_sum != expected_sum {
        let ids = list_ids(&client, parameters).await?;
        candidates = repair_and_scan_partition(&client, &cache, &filter, partition, ids).await?;
    }
    candidates.ids.sort_unstable();
    Ok(candidates)
}

async fn list_ids(
    client: &Client,
    mut parameters: WriteListParameters,
) -> anyhow::Result<foldhash::HashSet<IdPrefix>> {
    let mut ids = foldhash::HashSet::default();
    while parameters.cursor.is_some() {
        let page = retry_while_overloaded(|| client.list_write_ids(&parameters)).await?;
        ids.extend(page.records);
        parameters.cursor = page.next_cursor;
    }
    Ok(ids)
}

/// Judges the records with `remaining_ids`, and leaves exactly their entries in `cache`.
async fn repair_and_scan_partition(
    client: &Client,
    cache: &OutlineCache,
    filter: &RowFilter,
    partition: u64,
    mut remaining_ids: foldhash::HashSet<IdPrefix>,
) -> anyhow::Result<Candidates> {
    let mut candidates = Candidates::default();
    block_in_place(|| {
        cache.read_blocks(partition, |block| {
            // An interrupted import leaves entries of records that it signed but never stored.
            let is_accepted = block.iter_ids().all(|id| remaining_ids.contains(&id));
            if is_accepted {
                for id in block.iter_ids() {
                    remaining_ids.remove(&id);
                }
                candidates.add_block(block, filter);
            }
            is_accepted
        })
    });
    let mut uncached_ids = Vec::from_iter(remaining_ids);
    uncached_ids.sort_unstable();
    let listing = Listing::Writes {
        ids: Some(uncached_ids.into()),
        pending: false,
    };
    let mut walk = RingWalk::new(client, listing);
    while let Some(page) = walk.read_page().await? {
        for block in block_in_place(|| cache.add_records(page.records.par_iter())) {
            candidates.add_block(&block, filter);
        }
    }
    Ok(candidates)
}
