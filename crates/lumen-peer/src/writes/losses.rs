//! The status of an earlier write, also after damage on disk.
//!
//! `saved` comes from an intact receipt or a new quorum, `pending` from an intact record, and "never taken"
//! from a store that can name all its writes. In any other case the network decides, or the status is unknown.

use std::sync::Arc;

use lumen_core::RecordId;
use lumen_store::{StoreError, WriteState};

use super::timing::SLOW_SAVE_LATENCY;
use super::{
    PeerWriteResult, PeerWriteStatus, WITHDRAWN_STATUS, WriteError, Writes, write_records,
};
use crate::reads::{ReadError, Reads, find_record};

/// The current result of an earlier write; `None` if this peer never took the record.
pub(crate) async fn get_write_result(
    writes: &Arc<Writes>,
    reads: &Reads,
    id: RecordId,
) -> Result<Option<PeerWriteResult>, WriteError> {
    // A retraction may be stored in its unmatched form, and its matched form may be saved later.
    let (store, other_id) = (&writes.services.store, id.to_other_form());
    let read_other_form = move |store: &lumen_store::Store| store.read_record(&other_id);
    let is_unmatched = store.is_known_write(&other_id.prefix())
        && !store.was_write_saved(&id.prefix())
        && (writes.services.run_store_job(read_other_form).await?)
            .is_none_or(|record| record.is_unmatched_retraction());
    let stored_id = if is_unmatched { other_id } else { id };
    let result = get_stored_write_result(writes, reads, stored_id).await?;
    Ok(result.map(|result| PeerWriteResult { id, ..result }))
}

async fn get_stored_write_result(
    writes: &Arc<Writes>,
    reads: &Reads,
    id: RecordId,
) -> Result<Option<PeerWriteResult>, WriteError> {
    // The store is keyed by ID prefix; reading the record compares the whole ID, and finds damage.
    let reading = writes.services.run_store_job(move |store| {
        let record = store.read_record(&id)?;
        match record.is_none() && store.contains_record(&id.prefix()) {
            true => Ok((None, false)),
            false => {
                // A lost write that returns between the two calls has a state in the second.
                let was_lost = store.is_write_lost(&id.prefix());
                let state = store.get_write_state(&id.prefix())?;
                Ok((state, was_lost || store.is_write_lost(&id.prefix())))
            }
        }
    });
    let disk = &writes.ingest.disk;
    let stored: Result<_, StoreError> = disk.limit_stall(SLOW_SAVE_LATENCY, reading).await;
    let mut result = PeerWriteResult::new(id, PeerWriteStatus::Pending);
    match stored? {
        (Some(WriteState::Pending), _) => writes.add_pending_replicas([&mut result]),
        (Some(WriteState::Saved { replicas, .. }), _) => result.set_saved(replicas),
        (Some(WriteState::Withdrawn), _) => result.status = WITHDRAWN_STATUS,
        (None, false) if !writes.services.store.has_unidentified_writes() => return Ok(None),
        (None, is_lost) => result = Box::pin(recover_write(writes, reads, id, is_lost)).await?,
    }
    Ok(Some(result))
}

/// Reads the record from the network, and submits it again. Unless the store knows that it `is_lost`, only
/// a record with this peer's author key is taken for an own record.
async fn recover_write(
    writes: &Arc<Writes>,
    reads: &Reads,
    id: RecordId,
    is_lost: bool,
) -> Result<PeerWriteResult, WriteError> {
    let author = writes.services.identity.author_key.public_key();
    match find_record(reads, id).await.map(|found| found.record) {
        Ok(record) if is_lost || record.author() == author => {
            let records = vec![record.bytes().clone()];
            let result =
                (write_records(writes, records, SLOW_SAVE_LATENCY.into()).await?).remove(0);
            match result.status {
                PeerWriteStatus::Refused(_) => Err(WriteError::StatusUnavailable),
                _ => Ok(result),
            }
        }
        Err(ReadError::Withdrawn(retractions) | ReadError::UnconfirmedWithdrawal(retractions))
            if is_lost || retractions.iter().any(|it| it.author() == author) =>
        {
            Ok(PeerWriteResult::new(id, WITHDRAWN_STATUS))
        }
        Err(ReadError::NotFound) if is_lost => Ok(PeerWriteResult::new(id, PeerWriteStatus::Lost)),
        Err(ReadError::Unavailable | ReadError::Overloaded) => Err(WriteError::StatusUnavailable),
        Ok(_)
        | Err(
            ReadError::NotFound | ReadError::Withdrawn(_) | ReadError::UnconfirmedWithdrawal(_),
        ) => {
            let message = "damage on disk may have destroyed writes with their IDs, so it is unknown \
                whether this peer took this record; submit it again";
            Err(StoreError::from(std::io::Error::other(message)).into())
        }
    }
}
