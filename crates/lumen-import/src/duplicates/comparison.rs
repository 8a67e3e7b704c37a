//! Reads the author's published rows, and pairs them with the rows of a file.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use anyhow::Context;
use indicatif::ProgressBar;
use lumen_core::{IdPrefix, PublicKey, RING_LENGTH};
use rayon::slice::ParallelSliceMut;
use tokio::task::block_in_place;

use super::candidates::{Candidates, select_candidates};
use super::comparable_row::{ColumnSet, ComparableRow, parse_rows};
use super::digest::{DateOrders, PublishedRow};
use super::legacy_cells::replace_cells;
use super::outline_cache::OutlineCache;
use super::plan::{ImportPlan, Remainder, plan_import};
use super::similarity::{RowMatcher, SimilarRow};
use super::spelling::Spelling;
use super::unfinished_rows::{UnfinishedRows, find_resumed_rows};
use crate::columns::Column;
use crate::{CORE_ID_COLUMN, DateOrder, ImportFormat, ValidatedFile, start_phase};
use lumen_client::ring_walk::{Listing, RingWalk};
use lumen_client::types::ListParameters;
use lumen_client::{Client, ClientError};

/// With fewer own records per row of the file, reading them all costs about as much as selecting some.
const MIN_RECORDS_PER_ROW_FOR_SELECTION: u64 = 2;
/// The number of published rows of a file that are searched for a date.
const DATE_SAMPLE_ROW_COUNT: usize = 1000;

/// A form in which the rows of a file may have been published.
#[derive(Clone, Copy, PartialEq)]
enum RowForm {
    Current,
    /// Without `coreid`, as release 0.1.0 published it for `<coreId>`.
    Unlinked,
    /// With the texts that release 0.2.0 gave to the cells of a workbook.
    LegacyCells,
}

/// What the comparison knows of the author's rows.
struct Publications {
    /// The own records to read; `None` for all.
    ids: Option<Arc<[IdPrefix]>>,
    has_remote_rows: bool,
    pending_rows: foldhash::HashSet<PublishedRow>,
    date_orders: DateOrders,
}

pub struct Comparison {
    pub plan: ImportPlan,
    /// The indexes of the new rows that resemble a published row that the file lacks.
    pub similar_indexes: Vec<usize>,
    /// How many of them lack only their `coreid` there, as release 0.1.0 published it for `<coreId>`.
    pub unlinked_count: usize,
    /// The history keys of those that resemble it with the cell texts of release 0.2.0.
    pub legacy_keys: Vec<u64>,
    /// How many of the published rows that they resemble are pending.
    pub similar_pending_count: usize,
    /// The `--source` values of those rows, if the file has none.
    pub earlier_sources: BTreeSet<String>,
    /// One per row of the file.
    pub history_keys: Vec<u64>,
    /// Whether the file contains every row that the author has published.
    pub has_all_published_rows: bool,
    /// Whether a published row of the file contains a date.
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
    /// `date_order` applies to the columns of the file whose dates do not decide it.
    pub async fn compare_file(
        &self,
        searches_network: bool,
        date_order: Option<DateOrder>,
        unfinished_imports: &[UnfinishedRows],
    ) -> anyhow::Result<Comparison> {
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
        let mut date_orders = DateOrders::default();
        for (column, order) in candidates.date_orders {
            date_orders.add_order(column, order);
        }
        start_phase(progress, "Comparing", RING_LENGTH);
        let [writes, pending_writes] = [false, true].map(|pending| Listing::Writes {
            pending,
            ids: ids.clone(),
        });
        let mut published_rows = self.list_rows(writes, &mut date_orders).await?;
        let pending_rows = self.list_rows(pending_writes, &mut date_orders).await?;
        let has_remote_rows = searches_network
            && self
                .add_remote_rows(&mut published_rows, &mut date_orders)
                .await?;
        let publications = Publications {
            ids,
            has_remote_rows,
            pending_rows: pending_rows.iter().copied().collect(),
            date_orders,
        };
        let mut file_date_orders = DateOrders::new(date_order);
        let mut file_private_columns = ColumnSet::default();
        let (mut comparison, mut remainder) = block_in_place(|| {
            published_rows.par_sort_unstable();
            let (mut digests, mut history_keys) = (Vec::new(), Vec::new());
            let (mut has_dates, mut sample_count) = (false, 0);
            self.visit_file_rows(RowForm::Current, |_, row| {
                digests.push(row.exact_hash);
                history_keys.push(row.history_key);
                file_date_orders.add_row(row);
                file_private_columns.extend(row.private_cells.iter().map(|cell| cell.column));
                if !has_dates
                    && sample_count < DATE_SAMPLE_ROW_COUNT
                    && published_rows
                        .binary_search_by_key(&row.exact_hash, |row| row.digest)
                        .is_ok()
                {
                    sample_count += 1;
                    has_dates = row
                        .cells
                        .iter()
                        .any(|cell| Spelling::from_text(&cell.text, None).is_date());
                }
            })?;
            let (mut plan, mut remainder) =
                plan_import(&digests, &file.timestamps, published_rows, pending_rows);
            plan.resumed_indexes =
                find_resumed_rows(unfinished_imports, &history_keys, &plan.timestamp_offsets);
            // Similarity depends on all new rows, so a repetition compares those of the first attempt.
            remainder.row_indexes.extend(&plan.resumed_indexes);
            let comparison = Comparison {
                plan,
                similar_indexes: Vec::new(),
                unlinked_count: 0,
                legacy_keys: Vec::new(),
                similar_pending_count: 0,
                earlier_sources: BTreeSet::new(),
                history_keys,
                has_all_published_rows: remainder.published_rows.is_empty()
                    && candidates.excluded_count == 0,
                has_dates,
                has_remote_rows,
            };
            io::Result::Ok((comparison, remainder))
        })?;
        let count_pending_rows = |remainder: &Remainder| {
            let rows = remainder.published_rows.iter();
            rows.filter(|row| publications.pending_rows.contains(row))
                .count()
        };
        let unpaired_pending_count = count_pending_rows(&remainder);
        let has_links = file.summary.format == ImportFormat::Dwca
            && file
                .columns
                .contains(&Column::from_name(CORE_ID_COLUMN).key);
        for (form, is_applicable) in [
            (RowForm::Unlinked, has_links),
            (RowForm::LegacyCells, !file.legacy_cells.is_empty()),
            (RowForm::Current, true),
        ] {
            if !is_applicable
                || remainder.row_indexes.is_empty()
                || remainder.published_rows.is_empty()
            {
                continue;
            }
            if form == RowForm::Unlinked {
                let mut digests = Vec::new();
                block_in_place(|| {
                    self.visit_file_rows(form, |_, row| digests.push(row.exact_hash))
                })?;
                comparison.similar_indexes = remainder.take_equal_rows(&digests);
                (comparison.similar_indexes)
                    .retain(|&index| comparison.plan.timestamp_offsets[index].is_some());
                comparison.unlinked_count = comparison.similar_indexes.len();
            }
            for row in self
                .take_similar_rows(
                    form,
                    &file_date_orders,
                    &file_private_columns,
                    &publications,
                    &mut remainder,
                )
                .await?
            {
                if comparison.plan.timestamp_offsets[row.row_index].is_none() {
                    continue;
                }
                comparison.similar_indexes.push(row.row_index);
                comparison.earlier_sources.extend(row.source);
                if form == RowForm::LegacyCells {
                    (comparison.legacy_keys).push(comparison.history_keys[row.row_index]);
                }
            }
        }
        comparison.similar_pending_count = unpaired_pending_count - count_pending_rows(&remainder);
        Ok(comparison)
    }

    /// Reads both sides of `remainder` again, and removes the pairs of similar rows from it.
    async fn take_similar_rows(
        &self,
        form: RowForm,
        file_date_orders: &DateOrders,
        file_private_columns: &ColumnSet,
        publications: &Publications,
        remainder: &mut Remainder,
    ) -> anyhow::Result<Vec<SimilarRow>> {
        let mut row_indexes = foldhash::HashSet::from_iter(remainder.row_indexes.iter().copied());
        let mut matcher = RowMatcher::default();
        let private_columns = self
            .find_shared_private_columns(file_private_columns, publications, remainder)
            .await?;
        block_in_place(|| {
            self.visit_file_rows(form, |row_index, row| {
                if row_indexes.contains(&row_index) {
                    let row = row.include_private_cells(&private_columns);
                    matcher.add_file_row(row_index, &row, file_date_orders);
                }
            })
            .map(|()| matcher.finish_file(self.file.summary.row_count))
        })?;
        let mut unvisited_rows =
            foldhash::HashSet::from_iter(remainder.published_rows.iter().copied());
        let link_column = Column::from_name(CORE_ID_COLUMN).key;
        for listing in self.create_listings(publications) {
            start_phase(self.progress, "Comparing", RING_LENGTH);
            self.visit_published_rows(listing, |published_row, row| {
                let has_form = form != RowForm::Unlinked
                    || row.cells.iter().all(|cell| cell.column != link_column);
                if has_form && unvisited_rows.remove(&published_row) {
                    let row = row.include_private_cells(&private_columns);
                    matcher.add_published_row(&row, published_row, &publications.date_orders);
                }
            })
            .await?;
        }
        let similar_rows = block_in_place(|| matcher.into_similar_rows(&publications.date_orders));
        let mut paired_rows = foldhash::HashSet::default();
        for row in &similar_rows {
            row_indexes.remove(&row.row_index);
            paired_rows.insert(row.published_row);
        }
        remainder
            .row_indexes
            .retain(|index| row_indexes.contains(index));
        remainder
            .published_rows
            .retain(|row| !paired_rows.contains(row));
        Ok(similar_rows)
    }

    fn create_listings(&self, publications: &Publications) -> Vec<Listing> {
        let mut listings = vec![Listing::Writes {
            pending: false,
            ids: publications.ids.clone(),
        }];
        listings.extend(
            publications
                .has_remote_rows
                .then(|| self.create_network_listing()),
        );
        listings
    }

    /// Those of `file_columns` in which a published row of `remainder` has a private value too.
    async fn find_shared_private_columns(
        &self,
        file_columns: &ColumnSet,
        publications: &Publications,
        remainder: &Remainder,
    ) -> anyhow::Result<ColumnSet> {
        let mut columns = ColumnSet::default();
        if file_columns.is_empty() {
            return Ok(columns);
        }
        for listing in self.create_listings(publications) {
            self.visit_published_rows(listing, |published_row, row| {
                if remainder
                    .published_rows
                    .binary_search(&published_row)
                    .is_ok()
                {
                    columns.extend(row.private_cells.iter().map(|cell| cell.column));
                }
            })
            .await?;
        }
        Ok(&columns & file_columns)
    }

    /// Passes each row of the file, with its index, to `visit_row`. Blocks.
    fn visit_file_rows(
        &self,
        form: RowForm,
        mut visit_row: impl FnMut(usize, &ComparableRow),
    ) -> io::Result<()> {
        let (mut positions, mut row_indexes) = (self.file.locations.iter_positions(), 0..);
        let omitted_name = (form == RowForm::Unlinked).then_some(CORE_ID_COLUMN);
        self.file.read_batches(|payloads| {
            let mut payloads = std::borrow::Cow::Borrowed(payloads);
            if form == RowForm::LegacyCells {
                for (payload, position) in payloads.to_mut().iter_mut().zip(&mut positions) {
                    let cells = self.file.legacy_cells.get(&position);
                    if let Some(legacy_payload) =
                        cells.and_then(|cells| replace_cells(payload, cells))
                    {
                        *payload = legacy_payload;
                    }
                }
            }
            for (row, row_index) in parse_rows(&payloads, omitted_name)
                .iter()
                .flatten()
                .zip(&mut row_indexes)
            {
                visit_row(row_index, row);
            }
        })
    }

    fn create_network_listing(&self) -> Listing {
        Listing::Network(Box::new(ListParameters {
            author: Some(self.author),
            ..ListParameters::default()
        }))
    }

    /// Returns whether the network has rows of the author beyond `rows`.
    async fn add_remote_rows(
        &self,
        rows: &mut Vec<PublishedRow>,
        date_orders: &mut DateOrders,
    ) -> anyhow::Result<bool> {
        start_phase(self.progress, "Searching the network", RING_LENGTH);
        let mut remote_rows = self
            .list_rows(self.create_network_listing(), date_orders)
            .await?;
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
        date_orders: &mut DateOrders,
    ) -> anyhow::Result<Vec<PublishedRow>> {
        let mut rows = Vec::new();
        self.visit_published_rows(listing, |published_row, row| {
            rows.push(published_row);
            date_orders.add_row(row);
        })
        .await?;
        Ok(rows)
    }

    async fn visit_published_rows(
        &self,
        listing: Listing,
        mut visit_row: impl FnMut(PublishedRow, &ComparableRow),
    ) -> anyhow::Result<()> {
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
            block_in_place(|| {
                let records = page
                    .records
                    .iter()
                    .filter(|record| record.author() == self.author);
                let payloads = Vec::from_iter(records.clone().map(|record| record.payload()));
                for (record, row) in records.zip(parse_rows(&payloads, None)) {
                    if let Some(row) = row {
                        let (digest, timestamp) = (row.exact_hash, record.timestamp());
                        visit_row(PublishedRow { digest, timestamp }, &row);
                    }
                }
            });
        }
        Ok(())
    }
}
