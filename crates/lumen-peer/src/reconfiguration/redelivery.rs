//! Gives the holders of lost ranges the records that peers keep outside their slices: own writes, and
//! replicas that await a handoff. A recovery collects only from holders, so it would omit those.

use std::collections::BTreeMap;

use futures::{FutureExt, StreamExt, stream};
use lumen_core::ranges::subtract_ranges;
use lumen_core::{AddressRange, IdPrefix};
use lumen_sync::{IndexEntry, RegionIndex};

use super::Reconfiguration;
use super::recovery_results::RecoveryError;
use crate::holder_selection::rank_holders;
use crate::membership::{Freshness, Holders};
use crate::replication::{RoundKind, run_round};

const MAX_BATCH_RECORD_COUNT: usize = 16_384;
const MAX_CONCURRENT_RANGE_COUNT: usize = 8;
/// A record is offered until this many holders have it, since one may fail before the collect.
pub(super) const COPY_COUNT: usize = 3;

impl Reconfiguration {
    /// Succeeds once some holder has each record that this peer has in `ranges`. A faulty disk fails only
    /// the ranges with records that no holder has received.
    pub(super) async fn redeliver_records(
        &self,
        ranges: &[AddressRange],
    ) -> Result<(), RecoveryError> {
        let ranges = subtract_ranges(ranges.to_vec(), [self.slice.get_slice().range()]);
        let mut parts = Vec::from_iter(ranges.iter().flat_map(|it| it.split_at_zero()));
        let index = self.services.store.get_index();
        parts.retain(|range| index.iter_range(*range).next().is_some());
        let results: Vec<_> = stream::iter(parts.clone())
            .map(|range| (self.redeliver_range(range)).map(move |result| (range, result)))
            .buffer_unordered(MAX_CONCURRENT_RANGE_COUNT)
            .take_until(self.wait_for_disk_stall())
            .collect()
            .await;
        for (range, result) in results {
            if result? {
                parts.retain(|it| *it != range);
            }
        }
        let machine_id = self.services.config.machine_id.clone();
        (parts.is_empty().then_some(())).ok_or(RecoveryError::DeliveryFailed(machine_id, parts))
    }

    /// Returns whether all were delivered. `range` does not cross address 0, so its records are in ID order.
    async fn redeliver_range(&self, mut range: AddressRange) -> Result<bool, RecoveryError> {
        let (index, membership) = (self.services.store.get_index(), &self.services.membership);
        let timestamp_limit = membership.get_timestamp_limit();
        let mut last_id = None;
        loop {
            let is_due =
                |it: &IndexEntry| Some(it.id) > last_id && { it.timestamp } <= timestamp_limit;
            let entries = index.iter_range(range).filter(is_due);
            let mut batch = Vec::from_iter(entries.take(MAX_BATCH_RECORD_COUNT));
            let Some(address) = batch.first().map(|entry| entry.id.address()) else {
                return Ok(true);
            };
            let holders = membership.find_holders(address, Freshness::Fresh).await?;
            let is_covered = |it: &&IndexEntry| {
                it.id.address() == address || holders.range.contains(it.id.address())
            };
            batch.truncate(batch.iter().take_while(is_covered).count());
            let id = batch[batch.len() - 1].id;
            let passed_length = u64::from(id.address() - range.start());
            if !self.offer_batch(range, &batch, &holders).await? {
                return Ok(false);
            }
            range = AddressRange::new(id.address(), range.length() - passed_length);
            last_id = Some(id);
        }
    }

    async fn offer_batch(
        &self,
        range: AddressRange,
        batch: &[IndexEntry],
        holders: &Holders,
    ) -> Result<bool, RecoveryError> {
        let mut copy_counts = BTreeMap::from_iter(batch.iter().map(|entry| (entry.id, 0)));
        for holder in rank_holders(&self.services, holders) {
            let offered = Vec::from_iter(batch.iter().copied().filter(|entry| {
                copy_counts[&entry.id] < COPY_COUNT
                    && holder.slice.range().contains(entry.id.address())
            }));
            if offered.is_empty() {
                continue;
            }
            let mut snapshot = RegionIndex::default();
            snapshot.insert_batch(&offered);
            let round = run_round(
                &self.replication,
                &holder,
                range,
                RoundKind::Handoff(snapshot),
            );
            let Ok(mut outcome) = Box::pin(round).await else {
                continue;
            };
            outcome.declined_ids.sort_unstable();
            for id in offered.iter().map(|entry| entry.id) {
                if (outcome.remote_chunks.iter()).any(|it| it.range.contains(id.address()))
                    && outcome.declined_ids.binary_search(&id).is_err()
                {
                    copy_counts.entry(id).and_modify(|count| *count += 1);
                }
            }
        }
        // Full holders decline pending writes, which must not prevent a recovery.
        let is_delivered = |(id, count): (&IdPrefix, &usize)| {
            *count > 0 || self.services.store.is_write_pending(id)
        };
        // The holders that the recovery has provided are gone.
        let lacks_holder = |(id, count): (&IdPrefix, &usize)| {
            let mut peers = holders.peers.iter();
            !is_delivered((id, count)) && !peers.any(|it| it.slice.range().contains(id.address()))
        };
        if copy_counts.iter().any(lacks_holder) {
            return Err(RecoveryError::HoldersChanged);
        }
        Ok(copy_counts.iter().all(is_delivered))
    }
}
