//! Reads the author's records from the peer, and from the network if the peer may lack some.

use std::path::Path;

use anyhow::{Context, bail};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lumen_client::data_directory::is_author_key_imported;
use lumen_client::ring_walk::{Listing, RingWalk};
use lumen_client::types::{ListParameters, WriteListParameters};
use lumen_client::{Client, ClientError, retry_while_overloaded};
use lumen_core::{IdPrefix, PublicKey, RING_LENGTH, Record};
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::digest_cache::{DigestCache, NO_DIGEST, PARTITION_COUNT, RETRACTION_DIGEST};
use super::published_rows::{PublishedRows, SAMPLE_RECORD_COUNT};
use super::stamp::{commit_stamp, invalidate_stamp, is_stamp_valid, prepare_stamp};
use super::{Comparison, ImportPlan};
use crate::datasets::IdSet;
use crate::{DuplicateCheck, QuestionKind, start_phase};

/// With fewer own records per row of the file, reading them all costs about as much as selecting some.
const MIN_RECORDS_PER_ROW_FOR_SELECTION: u64 = 2;
const CONCURRENT_PARTITION_COUNT: usize = 4;
const STAMP_ERROR: &str = "nothing was published: cannot update the import stamp";

pub struct RecordLister<'a> {
    pub client: &'a Client,
    pub data_directory: &'a Path,
    pub cache: &'a DigestCache,
    pub comparison: &'a Comparison<'a>,
    pub progress: &'a ProgressBar,
}

/// The records that a comparison reads.
#[derive(Clone, Copy, PartialEq)]
enum ComparisonScope {
    /// The own records that are in the dataset, in a sample, or equal to a row of the file.
    Selection,
    Local,
    Network,
}

impl RecordLister<'_> {
    /// Without `dry_run`, the caller must hold the import lock.
    pub async fn create_plan(&self) -> anyhow::Result<ImportPlan> {
        let (directory, file_rows) = (self.data_directory, &self.comparison.file_rows);
        let options = &file_rows.settings.options;
        if !options.dry_run {
            prepare_stamp(directory).context(STAMP_ERROR)?;
        }
        let searches_network = match options.duplicate_check {
            Some(scope) => scope == DuplicateCheck::Network,
            None => needs_network_search(directory)?,
        };
        let min_record_count =
            MIN_RECORDS_PER_ROW_FOR_SELECTION * file_rows.identities.len() as u64;
        let mut scope = match self.client.get_status().await?.store.own_record_count {
            _ if searches_network => ComparisonScope::Network,
            record_count if record_count < min_record_count => ComparisonScope::Local,
            _ => ComparisonScope::Selection,
        };
        loop {
            let (published_rows, has_remote_rows) = self.read_rows(scope).await?;
            // The peer omits a damaged record, and this listing may have been the first to read it.
            let status = self.client.get_status().await?;
            let store = &status.store;
            let has_lost_writes = status.lost_write_count > 0 || status.has_uncounted_loss;
            let is_damaged = store.damaged_record_count > 0
                || store.missing_saved_record_count > 0
                || has_lost_writes
                || store.unreadable_bytes > 0;
            if is_damaged && scope != ComparisonScope::Network && options.duplicate_check.is_none()
            {
                invalidate_stamp(directory).context(STAMP_ERROR)?;
                scope = ComparisonScope::Network;
                continue;
            }
            let pending_ids = match published_rows.rows.is_empty() {
                true => IdSet::default(),
                false => list_pending_ids(self.client).await?,
            };
            let mut plan =
                block_in_place(|| self.comparison.pair_rows(published_rows, &pending_ids))?;
            if scope == ComparisonScope::Selection && plan.needs_all_records {
                scope = ComparisonScope::Local;
                continue;
            }
            if has_remote_rows {
                invalidate_stamp(directory).context(STAMP_ERROR)?;
            } else if !options.dry_run
                && (scope == ComparisonScope::Network || is_stamp_valid(directory))
            {
                commit_stamp(directory).context(STAMP_ERROR)?;
            }
            plan.has_logged_omission = self.find_logged_omission(&plan).await?;
            block_in_place(|| self.comparison.check_plan(&plan))?;
            // No listing has a pending record while it is unreadable, but it is sent once the disk returns it.
            if store.unreadable_bytes > 0
                && (has_lost_writes || store.missing_pending_record_count > 0)
                && options.duplicate_check.is_none()
                && plan.iter_new_indexes().next().is_some()
            {
                let message = "nothing was published: pending records cannot be read from the disk, and may be rows of this file. \
                               Repair the disk first, or else those rows are published twice if it becomes readable";
                let label = "Compare only with the readable records";
                let question = QuestionKind::PublishedRows.ask(message);
                bail!(question.with_choice(label, "duplicate_check", "network"));
            }
            return Ok(plan);
        }
    }

    /// The log of recent imports has their options, also those of an earlier release.
    async fn find_logged_omission(&self, plan: &ImportPlan) -> anyhow::Result<bool> {
        let row_count = plan.unlogged_rows.len() as u64;
        if row_count == 0 {
            return Ok(false);
        }
        let list = retry_while_overloaded(|| self.client.list_imports()).await?;
        Ok(list.imports.iter().any(|entry| {
            let (source, Some(earlier)) = (&entry.source, &entry.progress.plan) else {
                return false;
            };
            // Only an earlier release logs no tag. Its file may have moved since.
            let is_same_file = self.comparison.file_rows.file.path == Path::new(&source.file_name)
                || earlier.record_tag.is_none()
                    && earlier.new_count + earlier.duplicate_count == row_count;
            let has_option = |name| source.options.contains_key(name);
            is_same_file && (has_option("skip_lines") || has_option("last_line"))
        }))
    }

    /// Also returns whether the network has records of the author that are not the peer's own records.
    async fn read_rows(&self, scope: ComparisonScope) -> anyhow::Result<(PublishedRows, bool)> {
        start_phase(self.progress, "Comparing", RING_LENGTH);
        let (file_rows, member_ids) = (&self.comparison.file_rows, &self.comparison.member_ids);
        let mut rows = PublishedRows::default();
        rows.dataset_sample_ids = self.comparison.dataset_sample_ids.clone();
        let (ids, total_count) = match scope {
            ComparisonScope::Selection => Some(self.select_records().await?).unzip(),
            _ => (None, None),
        };
        let listing = Listing::Writes {
            pending: false,
            ids: ids.map(Into::into),
        };
        let (mut own_ids, mut has_remote_rows) = (IdSet::default(), false);
        self.visit_records(Some(listing), |records| {
            if scope == ComparisonScope::Network {
                own_ids.extend(records.iter().map(|record| record.id().prefix()));
            }
            rows.add_records(&records, file_rows, member_ids);
        })
        .await?;
        if scope == ComparisonScope::Network {
            self.visit_records(None, |mut records| {
                records.retain(|record| !own_ids.contains(&record.id().prefix()));
                has_remote_rows |= !records.is_empty();
                rows.add_records(&records, file_rows, member_ids);
            })
            .await?;
        }
        rows.total_count = total_count.unwrap_or(rows.total_count);
        Ok((rows, has_remote_rows))
    }

    /// Returns the ascending IDs of [`ComparisonScope::Selection`], and the number of all rows of the author.
    async fn select_records(&self) -> anyhow::Result<(Vec<IdPrefix>, usize)> {
        let comparison = self.comparison;
        let read_partition = |partition| {
            let (cache, client) = (self.cache.clone(), self.client.clone());
            let task = async move { cache.read_partition(&client, partition).await };
            AbortOnDropHandle::new(tokio::spawn(task))
        };
        let mut partitions = stream::iter(0..PARTITION_COUNT)
            .map(read_partition)
            .buffered(CONCURRENT_PARTITION_COUNT);
        let (mut ids, mut total_count) = (Vec::new(), 0);
        while let Some(result) = partitions.next().await {
            let mut entries = result??;
            let retractions = entries.extract_if(.., |(_, digest)| *digest == RETRACTION_DIGEST);
            ids.extend(retractions.map(|(id, _)| id));
            entries.retain(|(_, digest)| *digest != NO_DIGEST);
            if comparison.may_ask_about_copy() && total_count < SAMPLE_RECORD_COUNT {
                entries.sort_unstable();
                let sample = entries.iter().take(SAMPLE_RECORD_COUNT - total_count);
                ids.extend(sample.map(|(id, _)| *id));
            }
            total_count += entries.len();
            entries.retain(|(_, digest)| comparison.file_rows.digests.contains(digest));
            ids.extend(entries.iter().map(|(id, _)| *id));
            self.progress.inc(RING_LENGTH / PARTITION_COUNT);
        }
        ids.extend(&comparison.member_ids);
        ids.extend(&comparison.dataset_sample_ids);
        ids.sort_unstable();
        ids.dedup();
        Ok((ids, total_count))
    }

    async fn visit_records(
        &self,
        listing: Option<Listing>,
        visit_page: impl FnMut(Vec<Record>),
    ) -> anyhow::Result<()> {
        let result = visit_author_records(
            self.client,
            self.cache.author,
            listing,
            self.progress,
            visit_page,
        )
        .await;
        result.map_err(|error| match error.downcast_ref() {
            Some(ClientError::Uncovered(_)) => error.context(
                "nothing was published, because the author's earlier records cannot all be listed. \
                 Retry later, or pass --duplicate-check local if no other peer has imported these rows",
            ),
            _ => error,
        })
    }
}

/// Whether the author may have records that the peer in `data_directory` lacks.
pub fn needs_network_search(data_directory: &Path) -> anyhow::Result<bool> {
    Ok(is_author_key_imported(data_directory)? || !is_stamp_valid(data_directory))
}

/// Passes each page of the records and retractions of `author` to `visit_page`, which may block. They are
/// those of the peer's `listing`, or else those of the network.
pub async fn visit_author_records(
    client: &Client,
    author: PublicKey,
    listing: Option<Listing>,
    progress: &ProgressBar,
    mut visit_page: impl FnMut(Vec<Record>),
) -> anyhow::Result<()> {
    let listing = listing.unwrap_or_else(|| {
        start_phase(progress, "Searching the network", RING_LENGTH);
        Listing::Network(Box::new(ListParameters {
            author: Some(author),
            retractions: Some(true),
            unmatched_retractions: Some(true),
            ..ListParameters::default()
        }))
    });
    let mut walk = RingWalk::new(client, listing);
    while let Some(mut page) = walk.read_page().await? {
        if let Some(range) = page.uncovered_ranges.first() {
            bail!(ClientError::Uncovered(*range));
        }
        let position = page.next_cursor.map(|cursor| cursor.address().into());
        progress.set_position(position.unwrap_or(RING_LENGTH));
        page.records.retain(|record| record.author() == author);
        block_in_place(|| visit_page(page.records));
    }
    Ok(())
}

pub async fn list_pending_ids(client: &Client) -> anyhow::Result<IdSet> {
    let parameters = WriteListParameters {
        pending: true,
        ..Default::default()
    };
    list_write_ids(client, parameters).await
}

/// All pages from the cursor of `parameters` on.
pub async fn list_write_ids(
    client: &Client,
    mut parameters: WriteListParameters,
) -> anyhow::Result<IdSet> {
    let mut ids = IdSet::default();
    loop {
        let page = retry_while_overloaded(|| client.list_write_ids(&parameters)).await?;
        ids.extend(page.records);
        parameters.cursor = page.next_cursor;
        if parameters.cursor.is_none() {
            return Ok(ids);
        }
    }
}
