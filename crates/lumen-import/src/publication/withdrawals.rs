//! Restores the withdrawals of a backup, which must precede its records.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::join_all;
use lumen_client::{Client, retry_while_overloaded};
use lumen_core::{RETRACTION_VERSION, Record, RecordId, Retraction};

use crate::ValidatedFile;

/// Within the 16 MiB of a request. Each request costs a listing of the earlier ones.
const RETRACTIONS_PER_REQUEST: usize = 90_000;
const SAMPLE_COUNT: usize = 16;
const UNPROVEN_WITHDRAWALS: &str = "The network had records before, or a recovery, so it reports a \
    withdrawal of the backup only if it has had the withdrawn record. It refuses all of those records.";

/// Stores the matched retractions whose targets `file` lacks. Returns a note if the network takes
/// them as unmatched and lacks their withdrawals.
pub(super) async fn restore_withdrawals(
    client: &Client,
    file: &ValidatedFile,
    retractions: &FileRetractions,
) -> Result<Option<&'static str>> {
    if !file.summary.has_backup_markers {
        return Ok(None);
    }
    let retractions = &retractions.without_targets;
    for records in retractions.chunks(RETRACTIONS_PER_REQUEST) {
        let results = match retry_while_overloaded(|| client.restore_retractions(records)).await {
            Err(error) if error.code() == Some("forbidden") => {
                return Ok(lacks_withdrawals(client, retractions)
                    .await
                    .then_some(UNPROVEN_WITHDRAWALS));
            }
            result => result.context("no record was restored")?,
        };
        if let Some(error) = results.into_iter().find_map(|result| result.error) {
            bail!("no record was restored: {}", error.message);
        }
    }
    Ok(None)
}

/// Whether a target of a sample of `retractions` is `not_found`. None is in the network that the backup is
/// from, or when a restore is repeated.
async fn lacks_withdrawals(client: &Client, retractions: &[Bytes]) -> bool {
    let sample = (retractions.iter()).step_by(retractions.len().div_ceil(SAMPLE_COUNT));
    let sample = sample.filter_map(|record| Retraction::from_record_bytes(record));
    let results = join_all(sample.map(|it| client.read_record(it.target))).await;
    results.iter().any(|result| matches!(result, Ok(None)))
}

/// The retractions of a file.
#[derive(Default)]
pub(super) struct FileRetractions {
    /// The matched ones whose targets it lacks. A target proves or refutes the others, so they need no trust.
    without_targets: Vec<Bytes>,
    /// For each of its withdrawn records, a retraction.
    by_target: BTreeMap<RecordId, Bytes>,
}

impl FileRetractions {
    /// Blocks for two passes over `file`, if it has retractions.
    pub fn read_file(file: &ValidatedFile) -> std::io::Result<Self> {
        let mut result = Self::default();
        if file.summary.retraction_count == 0 {
            return Ok(result);
        }
        let mut retractions = BTreeMap::<_, Vec<_>>::new();
        file.read_batches(|records| {
            for record in records {
                if let Some(Retraction { target, .. }) = Retraction::from_record_bytes(record) {
                    retractions.entry(target).or_default().push(record.clone());
                }
            }
        })?;
        file.read_batches(|records| {
            for record in records {
                let id = RecordId::from_record_bytes(record);
                let candidates = retractions.remove(&id).into_iter().flatten();
                let withdraws = |retraction: &Bytes| {
                    let decoded = [retraction, record].map(|it| Record::decode(it.clone()));
                    matches!(decoded, [Ok(retraction), Ok(target)] if retraction.withdraws(&target))
                };
                // The matched form has the lower version.
                let retraction = candidates.filter(withdraws).min_by_key(|it| it[0]);
                result.by_target.extend(retraction.map(|it| (id, it)));
            }
        })?;
        let others = retractions.into_values().flatten();
        result.without_targets = others.filter(|it| it[0] == RETRACTION_VERSION).collect();
        Ok(result)
    }

    /// Puts a retraction before each withdrawn record of `batch`, so that the peer refuses that record, also
    /// if the import ends early or splits the batch.
    pub fn add_to_batch(&self, batch: Vec<Bytes>) -> Vec<Bytes> {
        if self.by_target.is_empty() {
            return batch;
        }
        let add_retraction = |record: Bytes| {
            let retraction = self.by_target.get(&RecordId::from_record_bytes(&record));
            retraction.cloned().into_iter().chain([record])
        };
        batch.into_iter().flat_map(add_retraction).collect()
    }
}
