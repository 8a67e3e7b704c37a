//! Withdraws records of the peer's author key, by signing and saving their retractions.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lumen_client::ring_walk::Listing;
use lumen_client::{Client, ClientError, retry_while_overloaded};
use lumen_core::{
    IdPrefix, RING_LENGTH, Record, RecordId, Retraction, SecretKey, Timestamp, VerifiedRecord,
};
use lumen_query::Members;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::comparison::{
    DigestCache, RETRACTION_DIGEST, RowIdentity, list_key_columns, needs_network_search,
    visit_author_records,
};
use crate::datasets::{Datasets, IdSet, NO_TAG, Owners, Settings, WithdrawnRows};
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
    /// The retractions, also earlier ones, that are on the peer's disk but not yet saved.
    pub pending_count: usize,
}

/// The content of one retraction.
#[derive(Clone, Copy)]
pub struct Withdrawal {
    pub target: RecordId,
    pub timestamp: Timestamp,
    pub successor: Option<RecordId>,
}

impl Withdrawal {
    pub fn sign_retraction(&self, key: &SecretKey) -> VerifiedRecord {
        let Self {
            target,
            timestamp,
            successor,
        } = *self;
        VerifiedRecord::sign_retraction(key, timestamp, Retraction { target, successor })
    }
}

/// The requested records that were found so far.
struct Targets {
    remaining_ids: IdSet,
    owners: Owners,
    /// The key columns of each dataset, by its tag.
    key_columns: foldhash::HashMap<u32, Vec<u64>>,
    withdrawals: Vec<Withdrawal>,
    withdrawn_rows: WithdrawnRows,
    /// The requested records that have a retraction.
    repeated_ids: IdSet,
}

impl Targets {
    fn add_records(&mut self, mut records: Vec<Record>) {
        records.retain(|record| match record.retraction() {
            Some(retraction) => {
                let id = retraction.target.prefix();
                self.repeated_ids.extend(self.remaining_ids.take(&id));
                false
            }
            None => self.remaining_ids.remove(&record.id().prefix()),
        });
        let hash_row = |record: &Record| {
            let tag = self
                .owners
                .get(&record.id().prefix())
                .copied()
                .unwrap_or(NO_TAG);
            let key_columns = self.key_columns.get(&tag).map_or(&[][..], Vec::as_slice);
            let row = RowIdentity::from_members(
                &Members::from_payload(record.payload())?,
                key_columns,
                &[],
            );
            Some(WithdrawnRows::hash_row(row.digest, row.key, tag))
        };
        let rows = records
            .par_iter()
            .with_min_len(MIN_ROWS_PER_JOB)
            .filter_map(hash_row);
        let hashes: Vec<_> = rows.flatten_iter().collect();
        let target_hashes = records
            .iter()
            .map(|it| WithdrawnRows::hash_target(it.id().prefix()));
        self.withdrawn_rows
            .hashes
            .extend(hashes.into_iter().chain(target_hashes));
        self.withdrawals
            .extend(records.iter().map(|record| Withdrawal {
                target: record.id(),
                timestamp: record.timestamp(),
                successor: None,
            }));
    }
}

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
    let _lock = (!request.dry_run)
        .then(|| lock_imports(data_directory))
        .transpose()?;
    let submitter = match request.dry_run {
        true => None,
        false => Some(Submitter::start(client, progress).await?),
    };
    let search = find_targets(client, data_directory, request, &key, progress);
    let (mut targets, shared_count) = search.await.context("nothing was withdrawn")?;
    let mut report = WithdrawalReport {
        withdrawn_count: targets.withdrawals.len(),
        repeated_count: targets.repeated_ids.len(),
        shared_count,
        pending_count: 0,
    };
    let Some(submitter) = submitter else {
        return Ok(report);
    };
    if report.withdrawn_count > 0 {
        let records = format_count(report.withdrawn_count, "record");
        let plan = format!("Planned: withdraw {records}.\n{WITHDRAWAL_LIMITS}");
        ensure!(block_in_place(|| confirm(&plan)), "nothing was withdrawn");
        block_in_place(|| targets.withdrawn_rows.save()).context("nothing was withdrawn")?;
        targets.withdrawals[0].successor = request.successor;
    }
    let pending_ids =
        submit_retractions(&submitter, data_directory, key, targets.withdrawals).await;
    let pending_ids = pending_ids.context("the withdrawal is incomplete; repeat it")?;
    report.pending_count = count_pending_records(client, &pending_ids).await?;
    Ok(report)
}

/// Also returns the number of records that stay in an earlier dataset.
async fn find_targets(
    client: &Client,
    data_directory: &Path,
    request: &WithdrawalRequest,
    key: &SecretKey,
    progress: &ProgressBar,
) -> anyhow::Result<(Targets, usize)> {
    let refuse = |message: String| QuestionKind::Other.ask(message);
    let (datasets, author) = (
        block_in_place(|| Datasets::load(data_directory))?,
        key.public_key(),
    );
    ensure!(
        request.ids.is_empty() == request.dataset.is_some(),
        refuse("name either IDs or a dataset".into())
    );
    if let Some(successor) = request.successor {
        ensure!(
            matches!(request.ids[..], [id] if id != successor),
            refuse("a successor needs exactly one other ID".into())
        );
        ensure!(
            client.read_record(successor).await?.is_some(),
            refuse(format!("the successor {successor} does not exist"))
        );
    }
    let find_dataset = |name| {
        let message = format!("this peer has no dataset {name:?}; `lumen datasets` lists them");
        datasets.find_dataset(name).ok_or(refuse(message))
    };
    let dataset = request.dataset.as_deref().map(find_dataset).transpose()?;
    let mut remaining_ids = match dataset {
        Some(dataset) => block_in_place(|| {
            datasets
                .record_log
                .list_ids(|entry| entry.dataset_tag == dataset.tag)
        })?,
        None => request.ids.iter().map(|id| id.prefix()).collect(),
    };
    let owners = block_in_place(|| datasets.find_owners(&remaining_ids))?;
    let is_shared =
        |id: &IdPrefix| dataset.is_some_and(|dataset| owners.get(id) != Some(&dataset.tag));
    let shared_count = remaining_ids.extract_if(is_shared).count();
    let mut key_columns = foldhash::HashMap::default();
    for dataset in datasets.iter_datasets() {
        key_columns.insert(
            dataset.tag,
            list_key_columns(&Settings::parse_reusable_options(dataset)?),
        );
    }
    let mut ids = Vec::from_iter(remaining_ids.iter().copied());
    ids.sort_unstable();
    let mut targets = Targets {
        remaining_ids,
        owners,
        key_columns,
        withdrawals: Vec::new(),
        withdrawn_rows: block_in_place(|| WithdrawnRows::load(data_directory))?,
        repeated_ids: IdSet::default(),
    };
    start_phase(progress, "Reading", RING_LENGTH);
    let mut listings = vec![Some(Listing::Writes {
        pending: false,
        ids: Some(ids.into()),
    })];
    // The peer's own retractions tell which of the others were withdrawn before.
    listings.push(Some(Listing::Writes {
        pending: false,
        ids: None,
    }));
    listings.extend((dataset.is_some() && needs_network_search(data_directory)?).then_some(None));
    for listing in listings {
        if !targets.remaining_ids.is_empty() {
            visit_author_records(client, author, listing, progress, |records| {
                targets.add_records(records)
            })
            .await?;
        }
    }
    let withdrawn_ids =
        foldhash::HashSet::from_iter(targets.withdrawals.iter().map(|it| it.target));
    let mut other_ids = request.ids.clone();
    other_ids
        .retain(|id| !withdrawn_ids.contains(id) && !targets.repeated_ids.contains(&id.prefix()));
    let read_record = async |id| (id, retry_while_overloaded(|| client.read_record(id)).await);
    let mut results = stream::iter(other_ids)
        .map(read_record)
        .buffered(CONCURRENT_READ_COUNT);
    while let Some((id, result)) = results.next().await {
        match result {
            Ok(Some(record)) if record.retraction().is_some() => {
                bail!(refuse(format!(
                    "record {id} is a retraction, which is final"
                )))
            }
            Ok(Some(record)) if record.author() == author => {
                targets.add_records(vec![record.into_record()])
            }
            Ok(Some(record)) => bail!(refuse(format!(
                "record {id} has the author {}, and only that key can withdraw it",
                record.author()
            ))),
            Ok(None) => bail!(ClientError::NotFound(id)),
            Err(ClientError::Withdrawn(_)) => drop(targets.repeated_ids.insert(id.prefix())),
            Err(error) => return Err(error).with_context(|| format!("cannot read record {id}")),
        }
    }
    Ok((targets, shared_count))
}

/// Returns the IDs of all retractions of the peer that are still pending.
pub async fn submit_retractions(
    submitter: &Submitter<'_>,
    data_directory: &Path,
    key: SecretKey,
    withdrawals: Vec<Withdrawal>,
) -> anyhow::Result<Vec<IdPrefix>> {
    let (client, progress, author) = (submitter.client, submitter.progress, key.public_key());
    if !withdrawals.is_empty() {
        client.erase_row_excerpts().await?;
        start_phase(progress, "Withdrawing", withdrawals.len() as u64);
    }
    let cache = DigestCache::new(data_directory, author);
    let start_indexes = (0..withdrawals.len()).step_by(RETRACTIONS_PER_BATCH);
    let batches = start_indexes.map(move |start_index| {
        let batch = withdrawals[start_index..]
            .par_iter()
            .take(RETRACTIONS_PER_BATCH);
        let (records, mut entries): (Vec<Bytes>, Vec<_>) = (batch.with_min_len(MIN_ROWS_PER_JOB))
            .map(|withdrawal| withdrawal.sign_retraction(&key))
            .map(|record| {
                (
                    record.bytes().clone(),
                    (record.id().prefix(), RETRACTION_DIGEST),
                )
            })
            .unzip();
        cache.add_entries(&mut entries);
        Ok(records)
    });
    submitter.submit_batches(batches).await?;
    let (listing, mut pending_ids) = (
        Listing::Writes {
            pending: true,
            ids: None,
        },
        Vec::new(),
    );
    let add_page = |records: Vec<Record>| {
        let retractions = records
            .iter()
            .filter(|record| record.retraction().is_some());
        pending_ids.extend(retractions.map(|record| record.id().prefix()));
    };
    visit_author_records(
        client,
        author,
        Some(listing),
        &ProgressBar::hidden(),
        add_page,
    )
    .await?;
    Ok(pending_ids)
}
