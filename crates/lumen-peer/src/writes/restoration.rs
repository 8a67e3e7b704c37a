//! Takes the matched retractions of a backup without their targets.
//!
//! Nothing proves their authors, so this is allowed only while the network has no record to withdraw.

use std::sync::Arc;

use bytes::Bytes;
use lumen_core::{AddressRange, RETRACTION_BYTES};
use lumen_quorum::{HistoryMap, Lineage};
use lumen_store::Store;

use super::submission::{RetractionProof, submit_records};
use super::{PeerWriteResult, WriteError, WriteTimeout, Writes};
use crate::reads::{ListQuery, Reads, list_records};

const PAGE_RECORD_COUNT: usize = 10_000;

/// Why the retractions of a backup were not restored.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// Nothing was stored.
    #[error(
        "the network has records or has had a recovery, so it takes a retraction's author only from its target"
    )]
    NetworkHasRecords,
    /// Nothing was stored.
    #[error(
        "no quorum has confirmed that the network has no records, which the restore of withdrawals \
        needs; retry once `lumen coverage` shows a quorum everywhere"
    )]
    Unavailable,
    /// As for any write.
    #[error(transparent)]
    Write(#[from] WriteError),
}

/// Like [`super::write_records`], but each retraction keeps its form.
pub(crate) async fn restore_retractions(
    writes: &Arc<Writes>,
    reads: &Reads,
    records: Vec<Bytes>,
    timeout: WriteTimeout,
) -> Result<Vec<PeerWriteResult>, RestoreError> {
    // A pending write is in no quorum's listing, and this also answers offline.
    let has_record = |store: &Store| {
        let index = store.get_index();
        let mut entries = index.iter_range(AddressRange::FULL);
        entries.any(|entry| !RETRACTION_BYTES.contains(&Store::get_size_bound(&entry)))
    };
    if writes.services.run_store_job(has_record).await {
        return Err(RestoreError::NetworkHasRecords);
    }
    let mut query = ListQuery::new(PAGE_RECORD_COUNT);
    loop {
        let page = list_records(reads, query.clone()).await;
        let page = page.map_err(|_| RestoreError::Unavailable)?;
        if !page.records.is_empty() {
            return Err(RestoreError::NetworkHasRecords);
        } else if !page.uncovered_ranges.is_empty() {
            return Err(RestoreError::Unavailable);
        }
        match page.next_cursor {
            Some(cursor) => query.cursor = cursor,
            None => break,
        }
    }
    // The quorums of a recovery know nothing of the records that it has abandoned, as beyond a partition.
    let voting = &writes.services.voting;
    let histories = voting.refresh_histories(&[AddressRange::FULL]).await;
    let has_recovery = |histories: &HistoryMap| {
        (histories.iter()).any(|(_, history)| history.branches().keys().any(Lineage::is_recovery))
    };
    if has_recovery(&histories) || has_recovery(voting.get_ledger().histories()) {
        return Err(RestoreError::NetworkHasRecords);
    }
    Ok(submit_records(writes, records, timeout, RetractionProof::Backup).await?)
}
