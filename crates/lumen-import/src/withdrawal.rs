//! Withdraws records of the peer's author key, by signing and saving their retractions.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lumen_client::{Client, ClientError, retry_while_overloaded};
use lumen_core::{IdPrefix, Record, RecordId, Retraction, SecretKey, Timestamp, VerifiedRecord};
use lumen_query::Members;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::comparison::{
    AuthorRecords, DigestCache, RETRACTION_DIGEST, RecordScope, RowIdentity, list_key_columns,
    needs_network_search,
};
use crate::datasets::{Datasets, IdSet, NO_TAG, RowHashes, WithdrawnRows};
use crate::publication::{count_pending_records, lock_imports, read_author_key};
use crate::submission::Submitter;
use crate::{MIN_ROWS_PER_JOB, QuestionKind, format_count, start_phase};

/// What a user must know before a withdrawal.
pub const WITHDRAWAL_LIMITS: &str = "A withdrawal is final. Peers erase the records within 10 minutes of \
    learning of it, but it cannot recall the copies that others have already exported.";
const RETRACTIONS_PER_BATCH: usize = 8192;
const CONCURRENT_READ_COUNT: usize = 32;

/// Takes a description of what will be withdrawn, and returns whether to continue. It may block.
pub type Confirm<'a> = &'a (dyn Fn(&str) -> bool + Sync);

/// The records to withdraw: `ids` or `dataset`.
#[derive(Clone, Debug, Default, Deserialize, clap::Args, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct WithdrawalRequest {
    /// The IDs of records with your author key
    #[arg(value_name = "ID", required_unless_present = "dataset")]
    pub ids: Vec<RecordId>,
    /// Withdraw all records of this dataset
    #[arg(long, value_name = "NAME", conflicts_with = "ids")]
    pub dataset: Option<String>,
    /// The record that replaces the only ID
    #[arg(long, value_name = "ID", conflicts_with = "dataset")]
    pub successor: Option<RecordId>,
    /// Count the records, but withdraw nothing
    #[arg(long)]
    pub dry_run: bool,
}

/// What a withdrawal did, or would do without `dry_run`.
#[derive(Clone, Debug, Default, Serialize, utoipa::ToSchema)]
pub struct WithdrawalReport {
    /// The records for which it signed a retraction.
    pub withdrawn_count: usize,
    /// The records that were withdrawn before.
    pub repeated_count: usize,
    /// The records of the dataset that stay, because an earlier dataset has them too.
    pub shared_count: usize,
    /// One sentence for each later dataset that loses some of the records too, and for an ignored successor.
    pub notes: Vec<String>,
    /// The retractions, also earlier ones, that are on the peer's disk but not yet saved.
    pub pending_count: usize,
}

/// The timestamp of a record, which its retraction repeats, and the content of that retraction.
pub type Withdrawal = (Timestamp, Retraction);

/// A record to withdraw, and the hashes of its row.
type Target = (Withdrawal, RowHashes);

/// Withdraws records through the peer that runs in `data_directory`: all of them, or none if one is
/// unknown or has another author. Needs a multi-threaded runtime.
pub async fn withdraw_records(
    data_directory: &Path,
    request: &WithdrawalRequest,
    progress: &ProgressBar,
    confirm: Confirm<'_>,
) -> anyhow::Result<WithdrawalReport> {
    let client = &Client::from_data_directory(data_directory)?;
    let key = read_author_key(data_directory)?;
    let _lock = lock_imports(data_directory, request.dry_run)?;
    let submitter = Submitter::start(client, progress, request.dry_run).await?;
    let records = AuthorRecords(client, key.public_key(), progress);
    let search = find_targets(&records, data_directory, request);
    let (targets, mut report) = search.await.context("nothing was withdrawn")?;
    let Some(submitter) = submitter else {
        return Ok(report);
    };
    if !targets.is_empty() {
        let plan = format!(
            "Planned: withdraw {}.",
            format_count(targets.len(), "record")
        );
        let lines = [&[plan], &report.notes[..], &[WITHDRAWAL_LIMITS.into()]].concat();
        let remember_rows = || {
            ensure!(confirm(&lines.join("\n")), "it was not confirmed");
            let mut rows = WithdrawnRows::load(data_directory)?;
            for ((_, retraction), row) in &targets {
                rows.insert_record(retraction.target.prefix(), *row);
            }
            Ok(rows.save()?)
        };
        block_in_place(remember_rows).context("nothing was withdrawn")?;
    }
    let withdrawals = targets.into_iter().map(|target| target.0).collect();
    let submission = submit_retractions(&submitter, data_directory, key, withdrawals).await;
    let pending_ids = submission.context("the withdrawal is incomplete; repeat it")?;
    report.pending_count = count_pending_records(client, &pending_ids).await?;
    Ok(report)
}

async fn find_targets(
    records: &AuthorRecords<'_>,
    data_directory: &Path,
    request: &WithdrawalRequest,
) -> anyhow::Result<(Vec<Target>, WithdrawalReport)> {
    let (client, successor) = (records.0, request.successor);
    let refuse = |message: &str| QuestionKind::Other.ask(message);
    if request.ids.is_empty() == request.dataset.is_none() {
        bail!(refuse("name either IDs or a dataset"));
    } else if let Some(successor) = successor {
        if !matches!(request.ids[..], [id] if id != successor) {
            bail!(refuse("a successor needs exactly one other ID"));
        } else if client.read_record(successor).await?.is_none() {
            bail!(refuse(&format!("the successor {successor} does not exist")));
        }
    }
    let datasets = block_in_place(|| Datasets::load(data_directory))?;
    let mut remaining_ids = IdSet::from_iter(request.ids.iter().map(RecordId::prefix));
    let mut tag = None;
    if let Some(name) = &request.dataset {
        let message = format!("this peer has no dataset {name:?}; `lumen datasets` lists them");
        tag = Some(datasets.find_dataset(name).ok_or(refuse(&message))?.tag);
        let log = &datasets.record_log;
        remaining_ids = block_in_place(|| log.list_ids(|entry| Some(entry.dataset_tag) == tag))?;
    }
    let owners = block_in_place(|| datasets.find_owners(&remaining_ids))?;
    let mut report = WithdrawalReport::default();
    let is_shared = |id: &IdPrefix| tag.is_some() && owners.get(id) != tag.as_ref();
    report.shared_count = remaining_ids.extract_if(is_shared).count();
    let mut key_columns = foldhash::HashMap::default();
    for dataset in datasets.iter_datasets() {
        key_columns.insert(dataset.tag, list_key_columns(&dataset.parse_options()?));
    }
    let create_target = |record: &Record| {
        let (target, members) = (record.id(), Members::from_payload(record.payload()));
        let tag = *owners.get(&target.prefix()).unwrap_or(&NO_TAG);
        let row = members.map(|it| RowIdentity::from_members(&it, &key_columns[&tag], &[]));
        let hashes = row.map_or([0; 2], |it| WithdrawnRows::hash_row(it.digest, it.key, tag));
        (
            (record.timestamp(), Retraction { target, successor }),
            hashes,
        )
    };
    let mut targets = Vec::new();
    // The peer's own retractions tell which of the other records were withdrawn before.
    let mut scopes = vec![
        RecordScope::Selection(remaining_ids.clone()),
        RecordScope::Local,
    ];
    if tag.is_some() && needs_network_search(data_directory)? {
        scopes.push(RecordScope::Network);
    }
    for scope in scopes {
        if remaining_ids.is_empty() {
            break;
        }
        let add_page = |mut page: Vec<Record>| {
            page.retain(|it| remaining_ids.remove(&get_subject_id(it).prefix()));
            report.repeated_count += page.extract_if(.., |it| it.retraction().is_some()).count();
            let records = page.par_iter().with_min_len(MIN_ROWS_PER_JOB);
            targets.par_extend(records.map(create_target));
        };
        records.visit_pages(scope, add_page).await?;
    }
    let mut other_ids = request.ids.clone();
    other_ids.retain(|id| remaining_ids.remove(&id.prefix()));
    let read_record = async |id| (id, retry_while_overloaded(|| client.read_record(id)).await);
    let reads = stream::iter(other_ids).map(read_record);
    let mut results = reads.buffered(CONCURRENT_READ_COUNT);
    while let Some((id, result)) = results.next().await {
        match result {
            Ok(Some(record)) if record.retraction().is_some() => {
                bail!(refuse(&format!(
                    "record {id} is a retraction, which is final"
                )))
            }
            Ok(Some(record)) if record.author() == records.1 => {
                targets.push(create_target(&record))
            }
            Ok(Some(record)) => bail!(refuse(&format!(
                "record {id} has the author {}, and only that key can withdraw it",
                record.author()
            ))),
            Ok(None) => bail!(ClientError::NotFound(id)),
            Err(ClientError::Withdrawn(_)) => report.repeated_count += 1,
            Err(error) => return Err(error).with_context(|| format!("cannot read record {id}")),
        }
    }
    let ids = targets.iter().map(|((_, it), _)| it.target.prefix());
    report.notes = block_in_place(|| datasets.describe_shared_records(ids, tag))?;
    if successor.is_some() && targets.is_empty() {
        let note = "The record was withdrawn before, so its successor stays as it was.";
        report.notes.push(note.into());
    }
    report.withdrawn_count = targets.len();
    Ok((targets, report))
}

/// The target of a retraction, and the ID of any other record.
fn get_subject_id(record: &Record) -> RecordId {
    record.retraction().map_or(record.id(), |it| it.target)
}

/// Returns the IDs of all retractions of the peer that are still pending.
pub async fn submit_retractions(
    submitter: &Submitter<'_>,
    data_directory: &Path,
    key: SecretKey,
    mut withdrawals: Vec<Withdrawal>,
) -> anyhow::Result<Vec<IdPrefix>> {
    let (client, progress, author) = (submitter.client, submitter.progress, key.public_key());
    if !withdrawals.is_empty() {
        client.erase_row_excerpts().await?;
        start_phase(progress, "Withdrawing", withdrawals.len() as u64);
    }
    // A batch then updates a small part of each index.
    withdrawals.par_sort_unstable_by_key(|(_, retraction)| retraction.target);
    let cache = DigestCache::new(data_directory, author);
    let start_indexes = (0..withdrawals.len()).step_by(RETRACTIONS_PER_BATCH);
    let batches = start_indexes.map(move |index| {
        let batch = withdrawals[index..].par_iter().take(RETRACTIONS_PER_BATCH);
        let (records, mut entries): (_, Vec<_>) = (batch.with_min_len(MIN_ROWS_PER_JOB))
            .map(|&(timestamp, it)| VerifiedRecord::sign_retraction(&key, timestamp, it))
            .map(|it| (it.bytes().clone(), (it.id().prefix(), RETRACTION_DIGEST)))
            .unzip();
        cache.add_entries(&mut entries);
        Ok(records)
    });
    submitter.submit_batches(batches).await?;
    let mut pending_ids = Vec::new();
    let add_page = |page: Vec<Record>| {
        let retractions = page.iter().filter(|it| it.retraction().is_some());
        pending_ids.extend(retractions.map(|record| record.id().prefix()));
    };
    let records = AuthorRecords(client, author, &ProgressBar::hidden());
    records.visit_pages(RecordScope::Pending, add_page).await?;
    Ok(pending_ids)
}
