//! Finds the records that a withdrawal names. Each is a target, is proven to be withdrawn or never to have
//! been stored, or is reported as one that may stay public.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use itertools::Itertools;
use lumen_client::{ClientError, retry_while_overloaded};
use lumen_core::{IdPrefix, PublicKey, Record, RecordId, Retraction};
use lumen_query::Members;
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::{CONCURRENT_READ_COUNT, Withdrawal, WithdrawalReport, WithdrawalRequest};
use crate::comparison::{
    AuthorRecords, FAILED_SEARCH_NOTE, RecordScope, RowIdentity, StampVerdict, list_key_columns,
    may_lack_own_records, needs_network_search, select_writes,
};
use crate::datasets::{
    ColumnSet, Datasets, IdSet, NO_TAG, Owners, RowHashes, STREAMS_TAG, WithheldRow,
    get_owner_list_tag, may_have_unlogged_records,
};
use crate::{MIN_ROWS_PER_JOB, Question, QuestionKind, format_count};

const MAX_NAMED_ID_COUNT: usize = 3;

/// A record to withdraw, and its row.
pub type Target = (Withdrawal, WithheldRow);

struct TargetSearch<'a> {
    records: &'a AuthorRecords<'a>,
    datasets: &'a Datasets,
    request: &'a WithdrawalRequest,
    /// The whole IDs of the request. A dataset knows only the prefixes of its records.
    requested_ids: foldhash::HashSet<RecordId>,
    /// The records that are not yet resolved.
    remaining_ids: IdSet,
    owners: Owners,
    key_columns: foldhash::HashMap<u32, Vec<u64>>,
    targets: Vec<Target>,
    report: WithdrawalReport,
    /// The author of each record of the dataset that another key has signed.
    foreign_authors: Vec<PublicKey>,
    verdict: StampVerdict,
}

fn create_refusal(message: impl Into<String>) -> Question {
    QuestionKind::Other.ask(message)
}

/// The targets are in ID order.
pub async fn find_targets(
    records: &AuthorRecords<'_>,
    data_directory: &Path,
    request: &WithdrawalRequest,
) -> Result<(Vec<Target>, WithdrawalReport)> {
    if request.ids.is_empty() == request.dataset.is_none() {
        bail!(create_refusal("name either IDs or a dataset"));
    } else if let Some(successor) = request.successor {
        if !matches!(request.ids[..], [id] if id != successor) {
            bail!(create_refusal("a successor needs exactly one other ID"));
        } else if records.0.read_record(successor).await?.is_none() {
            let message = format!("the successor {successor} does not exist");
            bail!(create_refusal(message));
        }
    }
    let datasets = &block_in_place(|| Datasets::load(data_directory))?;
    let mut remaining_ids = IdSet::from_iter(request.ids.iter().map(RecordId::prefix));
    let (mut tag, mut unproven_count, mut owned_count) = (None, 0, 0);
    if let Some(name) = &request.dataset {
        let message = format!("this peer has no dataset {name:?}; `lumen datasets` lists them");
        let dataset = datasets.find_dataset(name).ok_or(create_refusal(message))?;
        tag = Some(dataset.tag);
        remaining_ids = block_in_place(|| datasets.list_member_ids(dataset))?;
        (unproven_count, owned_count) =
            block_in_place(|| datasets.count_unproven_records(dataset, &remaining_ids))?;
    }
    let owners = block_in_place(|| datasets.find_owners(&remaining_ids))?;
    let mut report = WithdrawalReport::default();
    let is_shared = |id: &IdPrefix| tag.is_some() && owners.get(id) != tag.as_ref();
    report.shared_count = remaining_ids.extract_if(is_shared).count();
    let mut key_columns = foldhash::HashMap::default();
    for dataset in datasets.iter_datasets() {
        key_columns.insert(dataset.tag, list_key_columns(&dataset.parse_options()?));
    }
    let mut search = TargetSearch {
        records,
        datasets,
        request,
        requested_ids: request.ids.iter().copied().collect(),
        remaining_ids,
        owners,
        key_columns,
        targets: Vec::new(),
        report,
        foreign_authors: Vec::new(),
        verdict: match tag {
            Some(_) => records.verify_stamp(data_directory).await?,
            None => StampVerdict::Confirmed,
        },
    };
    let has_failed_search = search.verdict == StampVerdict::Unverified;
    search.search_own_records().await?;
    match tag {
        Some(_) => search.resolve_dataset_records().await?,
        None => search.read_remaining_records().await?,
    }
    let (mut targets, mut report) = (search.targets, search.report);
    if unproven_count > 0 {
        let records = format_count(unproven_count, "record");
        report.omissions.push(format!(
            "Possibly public: {records} that the dataset is not known to have had, and that may be another file's. Import the dataset's unedited file once before you withdraw it, or withdraw them by their IDs."
        ));
    }
    targets.par_sort_unstable_by_key(|((_, retraction), _)| retraction.target);
    let ids = targets.iter().map(|((_, it), _)| it.target.prefix());
    report.notes = block_in_place(|| datasets.describe_shared_records(ids, tag))?;
    report
        .notes
        .extend(has_failed_search.then(|| FAILED_SEARCH_NOTE.into()));
    if owned_count > 0 {
        let records = format_count(owned_count, "record");
        report.notes.push(format!(
            "Kept: {records} of another dataset that this one may have too. Withdraw that dataset, or their IDs."
        ));
    }
    report.withdrawn_count = targets.len();
    Ok((targets, report))
}

impl TargetSearch<'_> {
    fn needs_network_search(&self) -> Result<bool> {
        Ok(self.verdict == StampVerdict::Refuted
            || needs_network_search(&self.datasets.data_directory)?)
    }

    /// `default_tag` is that of its row if the record log lacks it.
    fn create_target(&self, record: &Record, default_tag: u32) -> Target {
        let (target, members) = (record.id(), Members::from_payload(record.payload()));
        let owner = self.owners.get(&target.prefix()).copied();
        let tag = owner.unwrap_or(NO_TAG);
        let row = members.map(|it| RowIdentity::from_members(&it, &self.key_columns[&tag], &[]));
        let hashes = row.as_ref().map(RowHashes::from_identity);
        let list_tag = owner.map_or(default_tag, get_owner_list_tag);
        let row = WithheldRow::for_record(target.prefix(), list_tag, hashes.unwrap_or_default());
        let successor = self.request.successor;
        let retraction = Retraction { target, successor };
        ((record.timestamp(), retraction), row)
    }

    /// Resolves the remaining IDs that `page` has a record or a matched retraction of. Blocks.
    fn add_page(&mut self, mut page: Vec<Record>) {
        page.retain(|record| {
            let (id, author, _) = record.subject();
            let is_retraction = record.retraction().is_some();
            let is_own = author == self.records.1;
            // A read explains a foreign ID, and compares the successors of all retractions.
            let is_resolved = match self.request.dataset {
                Some(_) => true,
                None => {
                    self.requested_ids.contains(&id)
                        && is_own
                        && !(is_retraction && self.request.successor.is_some())
                }
            };
            if !is_resolved
                || record.is_unmatched_retraction()
                || !self.remaining_ids.remove(&id.prefix())
            {
                return false;
            }
            self.requested_ids.remove(&id);
            self.report.repeated_count += usize::from(is_retraction);
            (self.foreign_authors).extend((!is_retraction && !is_own).then_some(author));
            is_own && !is_retraction
        });
        let records = page.par_iter().with_min_len(MIN_ROWS_PER_JOB);
        let targets: Vec<_> = records
            .map(|it| self.create_target(it, STREAMS_TAG))
            .collect();
        self.targets.extend(targets);
    }

    /// Reads the records of every author, because `lumen key import` replaces the key but keeps the datasets.
    async fn search_own_records(&mut self) -> Result<()> {
        // Only a listing of all own records has their retractions.
        for ids in [Some(self.remaining_ids.clone()), None] {
            if !self.remaining_ids.is_empty() {
                let (records, listing) = (self.records, select_writes(ids, false));
                let add_page = |page| self.add_page(page);
                records.visit_listing("Reading", listing, add_page).await?;
            }
        }
        Ok(())
    }

    async fn read_remaining_records(&mut self) -> Result<()> {
        let (client, successor) = (self.records.0, self.request.successor);
        let mut ids = self.request.ids.clone();
        ids.retain(|id| self.requested_ids.remove(id));
        let read_record = async |id| (id, retry_while_overloaded(|| client.read_record(id)).await);
        let reads = stream::iter(ids).map(read_record);
        let mut results = reads.buffered(CONCURRENT_READ_COUNT);
        while let Some((id, result)) = results.next().await {
            match result {
                Ok(Some(record)) if record.retraction().is_some() => bail!(create_refusal(
                    format!("record {id} is a retraction, which is final")
                )),
                Ok(Some(record)) if record.author() == self.records.1 => {
                    self.targets.push(self.create_target(&record, NO_TAG))
                }
                Ok(Some(record)) => bail!(create_refusal(format!(
                    "record {id} has the author {}, and only that key can withdraw it",
                    record.author()
                ))),
                Ok(None) => bail!(ClientError::NotFound(id)),
                Err(ClientError::Withdrawn(retractions))
                    if successor.is_some()
                        && retractions.iter().all(|it| it.successor != successor) =>
                {
                    bail!(create_refusal(format!(
                        "a retraction is final, so the successor cannot be changed: {}",
                        ClientError::Withdrawn(retractions)
                    )))
                }
                Err(ClientError::Withdrawn(_)) => self.report.repeated_count += 1,
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot read record {id}"));
                }
            }
        }
        Ok(())
    }

    /// An interrupted import logs records that it never stores, so a signed record that an undamaged
    /// peer lacks does not exist. A record that joined the dataset later does.
    async fn resolve_dataset_records(&mut self) -> Result<()> {
        let (records, log) = (self.records, &self.datasets.record_log);
        // Read after the listing, which may have been the first to find the damage.
        let status = records.0.get_status().await?;
        let (mut adopted_ids, remaining_ids) = (IdSet::default(), &self.remaining_ids);
        let damaged_entry_count = block_in_place(|| {
            log.read_verified_entries(|entry| match entry.is_signing() {
                true => _ = adopted_ids.remove(&entry.id),
                false => adopted_ids.extend(remaining_ids.get(&entry.id)),
            })
        })?;
        if !self.remaining_ids.is_empty()
            && (!adopted_ids.is_empty()
                || may_lack_own_records(&status)
                || self.needs_network_search()?)
        {
            let add_page = |page| self.add_page(page);
            records.visit_pages(RecordScope::Network, add_page).await?;
        }
        let mut omissions = Vec::new();
        for (author, count) in self.foreign_authors.iter().counts().into_iter().sorted() {
            let records = format_count(count, "record");
            omissions.push(format!(
                "Still public: {records} with the author {author}. Only that key can withdraw them."
            ));
        }
        adopted_ids.retain(|id| self.remaining_ids.contains(id));
        if !adopted_ids.is_empty() {
            let records = format_count(adopted_ids.len(), "record");
            omissions.push(format!(
                "Possibly public: {records} of the dataset that the network does not list with this peer's key. Withdraw them on the computer that published them."
            ));
        }
        // A lost write can be in a log file that is only absent.
        let may_return = status.lost_write_count > 0
            || status.has_uncounted_loss
            || status.store.unreadable_bytes > 0 && status.store.missing_pending_record_count > 0;
        if may_return && !self.remaining_ids.is_empty() {
            omissions.push("Pending records cannot be read from the disk, and are published if their log file becomes readable or returns. Repeat the withdrawal after that, or after `lumen status --dismiss-lost-writes` if the file is destroyed.".into());
        }
        if damaged_entry_count > 0 {
            omissions.extend(self.describe_unlogged_records().await?);
        }
        omissions.extend(self.describe_recent_records().await?);
        self.report.omissions = omissions;
        Ok(())
    }

    /// A restore of the data directory reverts the record log, and another computer has its own.
    async fn describe_recent_records(&self) -> Result<Option<String>> {
        let (datasets, name) = (self.datasets, self.request.dataset.as_deref());
        let searches_network = self.needs_network_search()?;
        let has_unlogged_records = may_have_unlogged_records(&datasets.data_directory)?;
        let Some(dataset) = name
            .and_then(|name| datasets.find_dataset(name))
            .filter(|_| searches_network || has_unlogged_records)
        else {
            return Ok(None);
        };
        let scope = match searches_network {
            true => RecordScope::Network,
            false => RecordScope::Local,
        };
        let columns = ColumnSet::from_names(&dataset.columns);
        let (mut ids, mut withdrawn_ids) = (BTreeMap::new(), IdSet::default());
        let mut all_ids = IdSet::default();
        let add_page = |page: Vec<Record>| {
            for record in page {
                withdrawn_ids.extend(record.retraction().map(|it| it.target.prefix()));
                let members = Members::from_payload(record.payload());
                all_ids.extend(members.as_ref().map(|_| record.id().prefix()));
                if members.is_some_and(|it| columns.contains_row(&it)) {
                    ids.insert(record.id().prefix(), record.id());
                }
            }
        };
        // The records that are known must not wait for the network.
        if let Err(error) = self.records.visit_pages(scope, add_page).await {
            return Ok(Some(format!(
                "Possibly public: records that this peer does not know, because the search for them failed: {error}. Repeat the withdrawal."
            )));
        }
        let owners = block_in_place(|| datasets.find_owners(&ids.keys().copied().collect()))?;
        ids.retain(|id, _| !owners.contains_key(id) && !withdrawn_ids.contains(id));
        all_ids.extend(withdrawn_ids);
        let sum = block_in_place(|| datasets.sum_unsigned_records(all_ids))?;
        let is_known = ids.is_empty() || sum == dataset.unlogged_record_sum;
        let records = format_count(ids.len(), "record");
        let examples = ids.values().take(MAX_NAMED_ID_COUNT).join(", ");
        Ok((!is_known).then(|| format!(
            "Possibly public: {records} with the dataset's columns, such as {examples}, from another computer or from before a restore of the data directory. Withdraw those that belong to it by their IDs."
        )))
    }

    /// A damaged entry of the record log can only have named a record that has no intact one.
    async fn describe_unlogged_records(&self) -> Result<Option<String>> {
        let log = &self.datasets.record_log;
        let logged_ids = block_in_place(|| log.list_ids(|_| true))?;
        let (mut count, mut examples) = (0, Vec::new());
        let add_page = |page: Vec<Record>| {
            for record in page.iter().filter(|it| it.retraction().is_none()) {
                if !logged_ids.contains(&record.id().prefix()) {
                    count += 1;
                    examples.extend((count <= MAX_NAMED_ID_COUNT).then(|| record.id()));
                }
            }
        };
        let scope = match self.needs_network_search()? {
            true => RecordScope::Network,
            false => RecordScope::Local,
        };
        self.records.visit_pages(scope, add_page).await?;
        let (records, ids) = (format_count(count, "record"), examples.iter().join(", "));
        Ok((count > 0).then(|| format!(
            "Possibly public: {records} without a dataset, such as {ids}. The list of each dataset's records is damaged on disk, so withdraw those that belong to this one by their IDs."
        )))
    }
}
