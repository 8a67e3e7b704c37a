//! Reads the author's records from the peer, and from the network if the peer may lack some.

use std::path::Path;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use itertools::Itertools;
use lumen_client::data_directory::is_author_key_imported;
use lumen_client::ring_walk::{Listing, RingWalk};
use lumen_client::types::{ListParameters, WriteListParameters};
use lumen_client::{Client, ClientError, retry_while_overloaded};
use lumen_core::{PublicKey, RING_LENGTH, Record};
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::digest_cache::{DigestCache, NO_DIGEST, PARTITION_COUNT, RETRACTION_DIGEST};
use super::published_rows::{PublishedRows, SAMPLE_RECORD_COUNT};
use super::stamp::{commit_stamp, invalidate_stamp, is_stamp_valid, prepare_stamp};
use super::{Comparison, ImportPlan, StampVerdict};
use crate::datasets::{IdSet, mark_unlogged_records, may_have_unlogged_records};
use crate::{DuplicateCheck, QuestionKind, start_phase};

/// With fewer own records per row of the file, reading them all costs about as much as selecting some.
const MIN_RECORDS_PER_ROW_FOR_SELECTION: u64 = 2;
const CONCURRENT_PARTITION_COUNT: usize = 4;
pub(super) const NETWORK_PHASE: &str = "Searching the network";
const STAMP_ERROR: &str = "nothing was published: cannot update the import stamp";
const UNCOVERED_ERROR: &str = "nothing was published, because the author's earlier records cannot all be listed. \
    Retry later, or pass --duplicate-check local if no other peer has imported these rows";
pub const PENDING_WRITES: WriteListParameters = WriteListParameters {
    cursor: None,
    last_address: None,
    pending: true,
};

/// The records that a listing reads.
#[derive(Clone, PartialEq)]
pub enum RecordScope {
    /// These own records of the peer.
    Selection(IdSet),
    /// The own records that are not saved.
    Pending,
    /// All own records.
    Local,
    Network,
}

/// Lists the records and retractions of one author, and shows the progress.
pub struct AuthorRecords<'a>(pub &'a Client, pub PublicKey, pub &'a ProgressBar);

impl AuthorRecords<'_> {
    /// `visit_page` may block.
    pub async fn visit_pages(
        &self,
        scope: RecordScope,
        mut visit_page: impl FnMut(Vec<Record>),
    ) -> Result<()> {
        let author = self.1;
        let (phase, listing) = match scope {
            RecordScope::Selection(ids) => ("Reading", select_writes(Some(ids), false)),
            RecordScope::Pending => ("Reading", select_writes(None, true)),
            RecordScope::Local => ("Reading", select_writes(None, false)),
            RecordScope::Network => (NETWORK_PHASE, select_author(author)),
        };
        let visit_own_records = |mut page: Vec<Record>| {
            page.retain(|record| record.author() == author);
            visit_page(page);
        };
        self.visit_listing(phase, listing, visit_own_records).await
    }

    /// Like [`Self::visit_pages`], but includes the records of other authors.
    pub async fn visit_listing(
        &self,
        phase: &'static str,
        listing: Listing,
        mut visit_page: impl FnMut(Vec<Record>),
    ) -> Result<()> {
        let &Self(client, _, progress) = self;
        start_phase(progress, phase, RING_LENGTH);
        let mut walk = RingWalk::new(client, listing);
        while let Some(page) = walk.read_page().await? {
            if let Some(range) = page.uncovered_ranges.first() {
                bail!(ClientError::Uncovered(*range));
            }
            let position = page.next_cursor.map(|cursor| cursor.address().into());
            progress.set_position(position.unwrap_or(RING_LENGTH));
            block_in_place(|| visit_page(page.records));
        }
        Ok(())
    }
}

/// The records and retractions of `author` in the network.
pub(super) fn select_author(author: PublicKey) -> Listing {
    let mut parameters = Box::<ListParameters>::default();
    (parameters.author, parameters.retractions) = (Some(author), Some(true));
    parameters.unmatched_retractions = Some(true);
    Listing::Network(parameters)
}

/// Without `ids`, it selects all own records.
pub fn select_writes(ids: Option<IdSet>, pending: bool) -> Listing {
    let ids = ids.map(|ids| ids.into_iter().sorted_unstable().collect());
    Listing::Writes { ids, pending }
}

impl Comparison<'_> {
    /// Without `dry_run`, the caller must hold the import lock.
    pub async fn create_plan(&self, records: &AuthorRecords<'_>) -> Result<ImportPlan> {
        let (client, directory) = (records.0, &*self.datasets.data_directory);
        let options = &self.settings.options;
        if !options.dry_run {
            prepare_stamp(directory).context(STAMP_ERROR)?;
        }
        // A valid stamp is evidence enough for new rows, but not for saying that a row is no longer public.
        let removes_rows = options.replace || !self.file.details.dropped_rows.is_empty();
        let verdict = match removes_rows && options.duplicate_check.is_none() {
            true => records.verify_stamp(directory).await?,
            false => StampVerdict::Confirmed,
        };
        let mut searches_network = match options.duplicate_check {
            Some(scope) => scope == DuplicateCheck::Network,
            None => verdict == StampVerdict::Refuted || needs_network_search(directory)?,
        };
        let min_record_count = MIN_RECORDS_PER_ROW_FOR_SELECTION * self.identities.len() as u64;
        let mut selects = client.get_status().await?.store.own_record_count >= min_record_count;
        // No digest selects the record of a private row, or an unlogged one.
        selects &=
            self.file.details.dropped_rows.is_empty() && !may_have_unlogged_records(directory)?;
        loop {
            selects &= !searches_network;
            let (rows, has_remote_rows) =
                self.read_rows(records, selects, searches_network).await?;
            // The peer omits a damaged record, and this listing may have been the first to read it.
            let status = client.get_status().await?;
            let store = &status.store;
            let has_lost_writes = status.lost_write_count > 0 || status.has_uncounted_loss;
            let is_damaged = may_lack_own_records(&status);
            if is_damaged && !searches_network && options.duplicate_check.is_none() {
                invalidate_stamp(directory).context(STAMP_ERROR)?;
                searches_network = true;
                continue;
            }
            let pending_ids = match rows.rows.is_empty() {
                true => IdSet::default(),
                false => list_write_ids(client, PENDING_WRITES).await?,
            };
            let mut plan = block_in_place(|| self.pair_rows(rows, &pending_ids))?;
            if std::mem::take(&mut selects) && plan.needs_all_records {
                continue;
            }
            if has_remote_rows {
                if verdict != StampVerdict::Refuted || is_damaged {
                    invalidate_stamp(directory).context(STAMP_ERROR)?;
                }
            } else if !options.dry_run && (searches_network || is_stamp_valid(directory)) {
                if plan.has_unsigned_records && !is_stamp_valid(directory) {
                    mark_unlogged_records(directory).context(STAMP_ERROR)?;
                }
                commit_stamp(directory).context(STAMP_ERROR)?;
            }
            plan.has_failed_search = verdict == StampVerdict::Unverified && !searches_network;
            plan.has_logged_omission = self.find_logged_omission(client, &plan).await?;
            block_in_place(|| self.check_plan(&plan))?;
            // No listing has a pending record while it is unreadable, but it is sent once the disk returns it.
            if store.unreadable_bytes > 0
                && (has_lost_writes || store.missing_pending_record_count > 0)
                && options.duplicate_check.is_none()
                && !plan.new_indexes.is_empty()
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
    async fn find_logged_omission(&self, client: &Client, plan: &ImportPlan) -> Result<bool> {
        let row_count = plan.unlogged_rows.len() as u64;
        if row_count == 0 {
            return Ok(false);
        }
        let list = retry_while_overloaded(|| client.list_imports()).await?;
        Ok(list.imports.iter().any(|entry| {
            let (source, Some(earlier)) = (&entry.source, &entry.progress.plan) else {
                return false;
            };
            // Only an earlier release logs no tag. Its file may have moved since.
            let is_same_file = self.file.path == Path::new(&source.file_name)
                || earlier.record_tag.is_none()
                    && earlier.new_count + earlier.duplicate_count == row_count;
            let has_option = |name| source.options.contains_key(name);
            is_same_file && (has_option("skip_lines") || has_option("last_line"))
        }))
    }

    /// Also returns whether the network has records of the author that are not the peer's own records.
    async fn read_rows(
        &self,
        records: &AuthorRecords<'_>,
        selects: bool,
        searches_network: bool,
    ) -> Result<(PublishedRows, bool)> {
        let (scope, total_count) = match selects {
            true => self.select_records(records).await?,
            false => (RecordScope::Local, 0),
        };
        let (mut rows, mut own_ids) = (PublishedRows::default(), IdSet::default());
        let may_have_unlogged_rows =
            searches_network || may_have_unlogged_records(&self.datasets.data_directory)?;
        rows.network_records = may_have_unlogged_rows.then(Default::default);
        let add_page = |page: Vec<Record>| {
            own_ids.extend(
                page.iter()
                    .filter(|_| searches_network)
                    .map(|it| it.id().prefix()),
            );
            rows.add_records(&page, self);
        };
        records.visit_pages(scope, add_page).await?;
        let mut has_remote_rows = false;
        let add_page = |mut page: Vec<Record>| {
            page.retain(|record| !own_ids.contains(&record.id().prefix()));
            has_remote_rows |= !page.is_empty();
            rows.add_records(&page, self);
        };
        if searches_network
            && let Err(error) = records.visit_pages(RecordScope::Network, add_page).await
        {
            let is_uncovered = matches!(error.downcast_ref(), Some(ClientError::Uncovered(_)));
            return Err(if is_uncovered {
                error.context(UNCOVERED_ERROR)
            } else {
                error
            });
        }
        rows.total_count = if selects {
            total_count
        } else {
            rows.total_count
        };
        Ok((rows, has_remote_rows))
    }

    /// Selects the own records that are in the dataset, in a sample, or equal to a row of the file.
    /// Also returns the number of all rows of the author.
    async fn select_records(&self, records: &AuthorRecords<'_>) -> Result<(RecordScope, usize)> {
        let &AuthorRecords(client, author, progress) = records;
        start_phase(progress, "Comparing", PARTITION_COUNT);
        let cache = DigestCache::new(&self.datasets.data_directory, author);
        let read_partition = |partition| {
            let (cache, client) = (cache.clone(), client.clone());
            let task = async move { cache.read_partition(&client, partition).await };
            AbortOnDropHandle::new(tokio::spawn(task))
        };
        let mut partitions = stream::iter(0..PARTITION_COUNT)
            .map(read_partition)
            .buffered(CONCURRENT_PARTITION_COUNT);
        let (mut ids, mut total_count) = (&self.member_ids | &self.dataset_sample_ids, 0);
        ids.extend(&self.unproven_ids);
        while let Some(result) = partitions.next().await {
            let mut entries = result??;
            let retractions = entries.extract_if(.., |(_, digest)| *digest == RETRACTION_DIGEST);
            ids.extend(retractions.map(|(id, _)| id));
            entries.retain(|(_, digest)| *digest != NO_DIGEST);
            if self.may_ask_about_copy() && total_count < SAMPLE_RECORD_COUNT {
                entries.sort_unstable();
                let sample = entries.iter().take(SAMPLE_RECORD_COUNT - total_count);
                ids.extend(sample.map(|(id, _)| *id));
            }
            total_count += entries.len();
            entries.retain(|(_, digest)| {
                self.digests.contains_key(digest) || self.sourceless_digests.contains(digest)
            });
            ids.extend(entries.iter().map(|(id, _)| *id));
            progress.inc(1);
        }
        Ok((RecordScope::Selection(ids), total_count))
    }
}

/// Whether damage may have removed a record from the listings of own records.
pub fn may_lack_own_records(status: &lumen_peer::PeerStatus) -> bool {
    status.store.damaged_record_count > 0
        || status.store.missing_saved_record_count > 0
        || status.store.unreadable_bytes > 0
        || status.lost_write_count > 0
        || status.has_uncounted_loss
}

/// Whether the author may have records that the peer in `data_directory` lacks.
pub fn needs_network_search(data_directory: &Path) -> Result<bool> {
    Ok(is_author_key_imported(data_directory)? || !is_stamp_valid(data_directory))
}

/// All pages from the cursor of `parameters` on.
pub async fn list_write_ids(client: &Client, mut parameters: WriteListParameters) -> Result<IdSet> {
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
