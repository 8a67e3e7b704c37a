//! Restores the withdrawals of a backup, which must precede its records.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::join_all;
use lumen_client::{Client, retry_while_overloaded};
use lumen_core::{RETRACTION_VERSION, RecordId, Retraction};
use tokio::task::block_in_place;

use crate::ValidatedFile;

/// Within the 16 MiB of a request. Each request costs a listing of the earlier ones.
const RETRACTIONS_PER_REQUEST: usize = 90_000;
const SAMPLE_COUNT: usize = 16;
const UNPROVEN_WITHDRAWALS: &str = "The network had records before, so it reports a withdrawal of the \
    backup only if it has had the withdrawn record. It refuses all of those records.";

/// Stores the matched retractions whose targets `file` lacks. Returns a note if the network takes
/// them as unmatched and lacks their withdrawals.
pub(super) async fn restore_withdrawals(
    client: &Client,
    file: &ValidatedFile,
) -> Result<Option<&'static str>> {
    if !file.summary.has_backup_markers || file.summary.retraction_count == 0 {
        return Ok(None);
    }
    let retractions = block_in_place(|| list_retractions_without_targets(file))?;
    for records in retractions.chunks(RETRACTIONS_PER_REQUEST) {
        let results = match retry_while_overloaded(|| client.restore_retractions(records)).await {
            Err(error) if error.code() == Some("forbidden") => {
                return Ok(lacks_withdrawals(client, &retractions)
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

/// A target in the file proves or refutes its retraction, so that one needs no trust.
fn list_retractions_without_targets(file: &ValidatedFile) -> std::io::Result<Vec<Bytes>> {
    let mut retractions = BTreeMap::<_, Vec<_>>::new();
    file.read_batches(|records| {
        for record in records.iter().filter(|it| it[0] == RETRACTION_VERSION) {
            if let Some(Retraction { target, .. }) = Retraction::from_record_bytes(record) {
                retractions.entry(target).or_default().push(record.clone());
            }
        }
    })?;
    file.read_batches(|records| {
        for record in records {
            retractions.remove(&RecordId::from_record_bytes(record));
        }
    })?;
    Ok(retractions.into_values().flatten().collect())
}
