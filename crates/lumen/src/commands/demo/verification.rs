//! Comparison of a peer's disk with the writer's list.

use std::collections::HashSet;
use std::time::Instant;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt};
use lumen_core::{Chunk, ChunkState, RecordId};
use lumen_peer::PeerStatus;

use super::writer::{SavedRecord, TIMEOUT, create_progress_bar, filter_by_slice};
use crate::cluster::{PeerProcess, poll_until};

const MAX_CONCURRENT_READS: usize = 16;

/// Waits until the peer is complete and lists all of `saved` that lies in its slice. Returns its
/// status and the time at which that listing was requested.
pub(super) async fn wait_for_records(
    peer: &PeerProcess,
    saved: &[SavedRecord],
) -> anyhow::Result<(PeerStatus, Instant)> {
    let progress = create_progress_bar(0);
    poll_until(
        "the peer to hold every saved record of its slice",
        TIMEOUT,
        || async {
            let status = peer.client().get_status().await?;
            progress.set_length(status.record_count + status.sync.remaining_record_count);
            progress.set_position(status.record_count);
            if status.state != ChunkState::Complete {
                return Ok(None);
            }
            let listing_time = Instant::now();
            let stored_ids = peer.client().list_local_ids().await?;
            let has_all = filter_by_slice(saved, status.slice)
                .all(|record| stored_ids.binary_search(&record.id).is_ok());
            Ok(has_all.then_some((status, listing_time)))
        },
    )
    .await
}

/// Checks that the peer stores nothing but `saved`, and reads back and verifies each of those
/// records that lies in its slice. Starts again if the slice shrinks meanwhile. Returns their number.
pub(super) async fn verify_disk(peer: &PeerProcess, saved: &[SavedRecord]) -> anyhow::Result<u64> {
    let saved_ids: HashSet<_> = saved.iter().map(|record| record.id).collect();
    poll_until("the peer's slice to settle", TIMEOUT, || async {
        let (status, _) = wait_for_records(peer, saved).await?;
        for id in peer.client().list_local_ids().await? {
            ensure!(
                saved_ids.contains(&id),
                "the peer stores record {id}, which was never written"
            );
        }
        let progress = create_progress_bar(filter_by_slice(saved, status.slice).count());
        let reads = filter_by_slice(saved, status.slice).map(async |record| {
            let is_stored = peer.client().read_local_record(record.id).await?.is_some();
            if !is_stored {
                check_withdrawal(record.id, &peer.client().get_status().await?.chunks)?;
            }
            progress.inc(1);
            anyhow::Ok(is_stored)
        });
        let has_all = futures::stream::iter(reads)
            .buffer_unordered(MAX_CONCURRENT_READS)
            .try_all(std::future::ready)
            .await?;
        Ok(has_all.then(|| progress.position()))
    })
    .await
}

/// Fails unless the peer, which lacks the record `id`, has withdrawn its address from `chunks`.
fn check_withdrawal(id: RecordId, chunks: &[Chunk]) -> anyhow::Result<()> {
    let is_complete =
        |chunk: &Chunk| chunk.state == ChunkState::Complete && chunk.range.contains(id.address());
    ensure!(
        !chunks.iter().any(is_complete),
        "the peer lists record {id} but does not return it"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use lumen_core::AddressRange;

    use super::*;

    #[test]
    fn missing_record_is_an_error_only_while_its_address_is_in_the_slice() {
        let id = RecordId::from_record_bytes(b"record");
        let (range, state) = (AddressRange::new(id.address(), 1), ChunkState::Complete);
        assert!(check_withdrawal(id, &[Chunk { range, state }]).is_err());
        let range = range.complement();
        assert!(check_withdrawal(id, &[Chunk { range, state }]).is_ok());
    }
}
