//! Reads the author's published rows, and pairs them with the rows of a file.

use std::sync::Arc;

use anyhow::Context;
use indicatif::ProgressBar;
use lumen_core::{IdPrefix, PublicKey, RING_LENGTH};
use rayon::slice::ParallelSliceMut;
use tokio::task::block_in_place;

use super::candidates::{Candidates, select_candidates};
use super::digest::{PublishedRow, RowDigester};
use super::outline_cache::OutlineCache;
use super::plan::{ImportPlan, plan_import};
use crate::api::ListParameters;
use crate::client::{Client, ClientError};
use crate::import::columns::Column;
use crate::import::{CORE_ID_COLUMN, ImportFormat, ValidatedFile, start_phase};
use crate::ring_walk::{Listing, RingWalk};

/// With fewer own records per row of the file, reading them all costs about as much as selecting some.
const MIN_RECORDS_PER_ROW_FOR_SELECTION: u64 = 2;

pub struct Comparison {
    pub plan: ImportPlan,
    /// The indexes of the new rows that resemble a published row that the file lacks.
    pub similar_indexes: Vec<usize>,
    /// How many of them lack only their `coreid` there, as release 0.1.0 published it for `<coreId>`.
    pub unlinked_count: usize,
    /// How many of the published rows that they resemble are pending.
    pub similar_pending_count: usize,
    /// One per row of the file.
    pub history_keys: Vec<u64>,
    /// Whether the file contains every row that the author has published.
    pub has_all_published_rows: bool,
    /// Whether a column that both sides have contains a date or time.
    pub has_dates: bool,
    /// Whether the network has rows of the author that are not among the peer's own records.
    pub has_remote_rows: bool,
}

pub struct Comparator<'a> {
    pub client: &'a Client,
    pub cache: OutlineCache,
    pub author: PublicKey,
    pub file: &'a ValidatedFile,
    pub progress: &'a ProgressBar,
}

impl Comparator<'_> {
    /// Repeats the comparison as long as it refines the digests.
    pub async fn compare_file(&self, searches_network: bool) -> anyhow::Result<Comparison> {
        let Self {
            client,
            file,
            progress,
            ..
        } = *self;
        start_phase(progress, "Comparing", RING_LENGTH);
        let is_selective = !searches_network
            && file.legacy_cells.is_empty()
            && client.get_status().await?.store.own_record_count
                >= MIN_RECORDS_PER_ROW_FOR_SELECTION * file.summary.row_count as u64;
        let candidates = match is_selective {
            true => select_candidates(client, self.cache.clone(), file, progress).await?,
            false => Candidates::default(),
        };
        let ids: Option<Arc<[IdPrefix]>> = is_selective.then(|| candidates.ids.into());
        let mut digester = RowDigester::default();
        digester.notations = candidates.notations;
        loop {
            start_phase(progress, "Comparing", RING_LENGTH);
            let [writes, pending_writes] = [false, true].map(|pending| Listing::Writes {
                pending,
                ids: ids.clone(),
            });
            let mut published_rows = self.list_rows(writes, &mut digester).await?;
            let mut pending_rows = self.list_rows(pending_writes, &mut digester).await?;
            let has_remote_rows = searches_network
                && self
                    .add_remote_rows(&mut published_rows, &mut digester)
                    .await?;
            let comparison = block_in_place(|| {
                let (digests, history_keys) = digester.digest_file(file, None)?;
                pending_rows.par_sort_unstable();
                let count_pending_rows = |rows: &[PublishedRow]| {
                    let is_pending = |row: &&PublishedRow| pending_rows.binary_search(row).is_ok();
                    rows.iter().filter(is_pending).count()
                };
                let (plan, mut remainder) = plan_import(
                    &digests,
                    &file.timestamps,
                    published_rows,
                    pending_rows.clone(),
                );
                let unpaired_pending_count = count_pending_rows(&remainder.published_rows);
                let has_all_published_rows = remainder.published_rows.is_empty();
                let has_leftovers = !has_all_published_rows && !remainder.row_indexes.is_empty();
                if !remainder.row_indexes.is_empty()
                    && digester.refine_rules(remainder.find_common_precisions(&digests))
                {
                    return anyhow::Ok(None);
                }
                let (mut similar_indexes, mut unlinked_count) = (Vec::new(), 0);
                let has_links = file.summary.format == ImportFormat::Dwca
                    && file
                        .columns
                        .contains(&Column::from_name(CORE_ID_COLUMN).key);
                if has_leftovers && has_links {
                    let (unlinked_digests, _) = digester.digest_file(file, Some(CORE_ID_COLUMN))?;
                    similar_indexes = remainder.take_equal_rows(&unlinked_digests);
                    unlinked_count = similar_indexes.len();
                    similar_indexes.extend(remainder.take_similar_rows(&unlinked_digests));
                }
                if has_leftovers && !file.legacy_cells.is_empty() {
                    let legacy_digests = digester.digest_legacy_rows(file)?;
                    similar_indexes.extend(remainder.take_similar_rows(&legacy_digests));
                }
                similar_indexes.extend(remainder.take_similar_rows(&digests));
                Ok(Some(Comparison {
                    plan,
                    similar_indexes,
                    unlinked_count,
                    similar_pending_count: unpaired_pending_count
                        - count_pending_rows(&remainder.published_rows),
                    history_keys,
                    has_all_published_rows: has_all_published_rows
                        && candidates.excluded_count == 0,
                    has_dates: digester
                        .notations
                        .iter()
                        .any(|(_, notation)| notation.is_date()),
                    has_remote_rows,
                }))
            })?;
            if let Some(comparison) = comparison {
                return Ok(comparison);
            }
        }
    }

    /// Returns whether the network has rows of the author beyond `rows`.
    async fn add_remote_rows(
        &self,
        rows: &mut Vec<PublishedRow>,
        digester: &mut RowDigester,
    ) -> anyhow::Result<bool> {
        start_phase(self.progress, "Searching the network", RING_LENGTH);
        let listing = Listing::Network(Box::new(ListParameters {
            author: Some(self.author),
            ..ListParameters::default()
        }));
        let mut remote_rows = self.list_rows(listing, digester).await?;
        block_in_place(|| {
            rows.par_sort_unstable();
            remote_rows.retain(|row| rows.binary_search(row).is_err());
        });
        rows.extend(&remote_rows);
        Ok(!remote_rows.is_empty())
    }

    async fn list_rows(
        &self,
        listing: Listing,
        digester: &mut RowDigester,
    ) -> anyhow::Result<Vec<PublishedRow>> {
        let mut rows = Vec::new();
        let mut walk = RingWalk::new(self.client, listing);
        while let Some(page) = walk.read_page().await? {
            if let Some(range) = page.uncovered_ranges.first() {
                return Err(ClientError::Uncovered(*range)).context(
                    "nothing was published, because the author's earlier records cannot all be listed. \
                     Retry later, or pass --duplicate-check local if no other peer has imported these rows",
                );
            }
            let position = page.next_cursor.map(|cursor| cursor.address().into());
            self.progress.set_position(position.unwrap_or(RING_LENGTH));
            rows.extend(block_in_place(|| {
                digester.digest_records(&page.records, self.author, self.file)
            }));
        }
        Ok(rows)
    }
}
