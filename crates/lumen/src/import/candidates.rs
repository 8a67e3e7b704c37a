//! Selects the own records that can equal or resemble a row of a file, without reading the others.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lumen_core::{Address, IdPrefix};
use rayon::prelude::*;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::digest::{ColumnSet, MixedColumns};
use super::duplicates::RowDigester;
use super::outline_cache::{Block, OutlineCache, PARTITION_COUNT, PARTITION_LENGTH};
use super::row_outline::{KeyFunction, RowOutline};
use super::spelling::Notation;
use super::{MIN_ROWS_PER_JOB, ValidatedFile};
use crate::api::WriteListParameters;
use crate::client::{Client, retry_while_overloaded};
use crate::ring_walk::{Listing, RingWalk, get_first_id};

const CONCURRENT_PARTITION_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Candidates {
    /// In ascending order.
    pub ids: Vec<IdPrefix>,
    /// The number of the author's other rows.
    pub excluded_count: usize,
    /// What [`RowDigester::digest_records`] would learn about the columns from all rows.
    notations: HashSet<(u64, Notation)>,
}

/// Describes the file.
struct RowFilter {
    columns: ColumnSet,
    mixed_columns: MixedColumns,
    keys: foldhash::HashSet<u64>,
}

/// Also tells `digester` the shared columns of the rows that it will not see.
pub(super) async fn select_candidates(
    client: &Client,
    cache: &OutlineCache,
    file: &ValidatedFile,
    digester: &mut RowDigester<'_>,
    progress: &ProgressBar,
) -> anyhow::Result<Candidates> {
    let mixed_columns = digester.interpretation.mixed_columns.clone();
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
        digester.add_shared_columns(vec![candidates.notations.iter().copied().collect()]);
        keys = block_in_place(|| compute_keys(file, digester.shared_columns(), &mixed_columns))?;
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
            let outline =
                RowOutline::from_payload(payload).expect("a validated payload is a JSON object");
            KeyFunction::new(&outline.columns, shared_columns, mixed_columns)
                .compute_key(&outline.cell_hashes)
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

/// Judges exactly the records that the peer lists, and first reads those that `cache` lacks.
async fn scan_partition(
    client: Client,
    cache: OutlineCache,
    filter: Arc<RowFilter>,
    partition: u64,
) -> anyhow::Result<Candidates> {
    let mut scan = PartitionScan {
        filter: &filter,
        remaining_ids: list_partition_ids(&client, partition).await?,
        unused_entry_count: 0,
        candidates: Candidates::default(),
    };
    let record_count = scan.remaining_ids.len();
    let mut result =
        block_in_place(|| cache.read_blocks(partition, |block| scan.add_block(&block)));
    if scan.unused_entry_count > record_count {
        result = cache.remove_partition(partition);
    }
    if let Err(error) = result {
        tracing::debug!(%error, "cannot repair the import cache");
    }

    let mut uncached_ids = Vec::from_iter(scan.remaining_ids.iter().copied());
    uncached_ids.sort_unstable();
    let mut walk = RingWalk::new(
        &client,
        Listing::Writes {
            ids: Some(uncached_ids.into()),
            pending: false,
        },
    );
    while let Some(page) = walk.read_page().await? {
        for block in block_in_place(|| cache.add_records(page.records.par_iter())) {
            scan.add_block(&block);
        }
    }
    scan.candidates.ids.sort_unstable();
    Ok(scan.candidates)
}

async fn list_partition_ids(
    client: &Client,
    partition: u64,
) -> anyhow::Result<foldhash::HashSet<IdPrefix>> {
    let mut parameters = WriteListParameters {
        cursor: Some(get_first_id((partition * PARTITION_LENGTH) as Address)),
        last_address: Some(((partition + 1) * PARTITION_LENGTH - 1) as Address),
        pending: false,
    };
    let mut ids = foldhash::HashSet::default();
    while parameters.cursor.is_some() {
        let page = retry_while_overloaded(|| client.list_write_ids(&parameters)).await?;
        ids.extend(page.records);
        parameters.cursor = page.next_cursor;
    }
    Ok(ids)
}

struct PartitionScan<'a> {
    filter: &'a RowFilter,
    /// The own records that are not judged yet.
    remaining_ids: foldhash::HashSet<IdPrefix>,
    /// Repeated entries, and those of records that an interrupted import signed but never stored.
    unused_entry_count: usize,
    candidates: Candidates,
}

impl PartitionScan<'_> {
    fn add_block(&mut self, block: &Block) {
        let filter = self.filter;
        for (group, columns) in block.iter_groups() {
            let entries = group.iter_entries().filter(|(id, _)| {
                let is_used = self.remaining_ids.remove(id);
                self.unused_entry_count += usize::from(!is_used);
                is_used
            });
            let Some(columns) = columns else {
                entries.for_each(drop);
                continue;
            };
            let function = KeyFunction::new(&columns, &filter.columns, &filter.mixed_columns);
            let mut entries = entries.peekable();
            if function.is_comparable && entries.peek().is_some() {
                let is_shared = |(column, _): &(u64, Notation)| filter.columns.contains(column);
                let notations = columns.into_iter().filter(is_shared);
                self.candidates.notations.extend(notations);
            }
            for (id, cell_hashes) in entries {
                if filter.keys.contains(&function.compute_key(cell_hashes)) {
                    self.candidates.ids.push(id);
                } else {
                    self.candidates.excluded_count += 1;
                }
            }
        }
    }
}
