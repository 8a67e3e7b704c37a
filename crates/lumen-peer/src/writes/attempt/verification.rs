//! Verifies the copies of holders that run 0.2.0, which acknowledge a duplicate from their index.
//!
//! The author cannot know whether a record is new to a holder, because another peer may have sent it.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use tokio::sync::OnceCell;

use super::BatchSender;
use crate::membership::PeerRecord;
use crate::reads::read_back::{
    SCAN_RESPONSE_BYTES, ScanGroup, has_intact_copy, plan_scans, scan_intact_copies,
};
use crate::writes::QUORUM_MACHINE_COUNT;

/// From this wire revision on, a holder verifies its stored copy before it acknowledges a record.
pub(super) const MIN_VERIFYING_REVISION: u16 = 1;
/// With one more than a quorum, a slow holder delays no save.
const CONCURRENT_HOLDER_COUNT: usize = QUORUM_MACHINE_COUNT + 1;
const CONCURRENT_READS_PER_HOLDER: usize = 16;

/// A holder, and the ascending indices of the records that it has acknowledged.
pub(super) type UnverifiedAcknowledgement = (Arc<PeerRecord>, Vec<usize>);

impl BatchSender {
    /// Counts the copies that the holders can read, for the records that lack a quorum.
    pub(super) async fn verify_acknowledgements(
        &self,
        acknowledgements: impl Stream<Item = UnverifiedAcknowledgement>,
    ) {
        let groups = &OnceCell::new();
        let plan_groups = || {
            let (store, records) = (self.writes.store.clone(), self.batch.records.clone());
            (self.writes.executor())
                .run_compute_job(move || plan_scans(&store.get_index(), &records))
        };
        acknowledgements
            .for_each_concurrent(CONCURRENT_HOLDER_COUNT, |(holder, indices)| async move {
                let groups = groups.get_or_init(plan_groups).await;
                self.verify_copies(&holder, &indices, groups).await;
            })
            .await;
    }

    /// The records that a scan leaves unverified are scanned again in smaller parts.
    async fn verify_copies(&self, holder: &PeerRecord, indices: &[usize], groups: &[ScanGroup]) {
        let mut parts = VecDeque::new();
        for group in groups {
            let mut part = group.indices.clone();
            part.retain(|index| indices.binary_search(index).is_ok());
            parts.push_back((group, part));
        }
        let mut reads = FuturesUnordered::new();
        loop {
            while reads.len() < CONCURRENT_READS_PER_HOLDER
                && let Some((group, mut part)) = parts.pop_front()
            {
                part.retain(|&index| !self.verified_tally.lock().has_quorum(index));
                reads.push(async move {
                    let intact_indices = self.find_intact_indices(holder, group, &part).await;
                    (group, part, intact_indices.unwrap_or_default())
                });
            }
            let Some((group, mut part, intact_indices)) = reads.next().await else {
                return;
            };
            if !intact_indices.is_empty() && self.is_current() {
                self.count_intact_copies(holder, &intact_indices);
            }
            if part.len() > 1 && intact_indices.len() < part.len() {
                part.retain(|index| !intact_indices.contains(index));
                for chunk in part.chunks(part.len().div_ceil(CONCURRENT_READS_PER_HOLDER)) {
                    parts.push_front((group, chunk.to_vec()));
                }
            }
        }
    }

    /// Sends one request for the `part` of `group`, unless it is empty.
    async fn find_intact_indices(
        &self,
        holder: &PeerRecord,
        group: &ScanGroup,
        part: &[usize],
    ) -> Option<Vec<usize>> {
        let (writes, ids) = (&*self.writes, &self.batch.ids);
        let first_record = &self.batch.records[*part.first()?];
        if part.len() == 1 && first_record.bytes().len() <= SCAN_RESPONSE_BYTES {
            return (has_intact_copy(writes, holder, first_record).await).then(|| part.to_vec());
        }
        let semaphore = writes.scan_permits.get_semaphore(holder.peer_id());
        let _permit = semaphore.acquire().await;
        let id_bounds = (ids[*part.first()?], ids[*part.last()?]);
        let intact_ids = scan_intact_copies(writes, holder, group, id_bounds).await?;
        let is_intact = |index: &usize| intact_ids.binary_search(&ids[*index]).is_ok();
        Some(part.iter().copied().filter(is_intact).collect())
    }
}
