//! Divides own records into groups that share their holders and fit one request.

use std::sync::Arc;

use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use lumen_core::IdPrefix;
use lumen_net::{LoadPermit, Priority};
use lumen_store::StoreError;
use tokio::time::Instant;

use super::Writes;
use super::message::{MAX_REQUEST_RECORD_COUNT, MAX_SHORT_BATCH_BYTES, WriteBatch};
use crate::membership::{Freshness, Holders};
use crate::services::Services;

/// The size of the records of one group. A coordinator on a home link sends that to 9 voters in 0.5 s.
pub(super) const MAX_GROUP_BYTES: usize = 128 << 10;
const MAX_SHORT_BACKLOG_BYTES: usize = 16 << 10;
/// The most concurrent look-ups of one [`group_by_holders`] call.
const MAX_LOOKUP_COUNT: usize = 32;
/// After this many failed look-ups, one call gives up on its remaining records.
const MAX_FAILED_LOOKUP_COUNT: usize = 32;

/// An own record to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OutgoingRecord {
    pub id: IdPrefix,
    /// At least the size of the record.
    pub byte_count: usize,
}

#[derive(Clone)]
pub(super) struct HolderGroup {
    /// `None` if the look-up failed.
    pub holders: Option<Arc<Holders>>,
    /// In ID order.
    pub records: Vec<OutgoingRecord>,
    /// When the look-up began.
    pub started_at: Instant,
    /// Shared by the groups of one look-up.
    pub _permit: Arc<LoadPermit>,
}

/// Yields each of `records`, which are in ID order, in exactly one group. The size of a look-up's
/// range is not known in advance, so this looks up the median and continues on both sides of it.
/// Each look-up waits for the load controller, which thus releases a large batch in parts.
pub(super) fn group_by_holders(
    services: &Services,
    records: Vec<OutgoingRecord>,
    (freshness, priority): (Freshness, Priority),
    max_group_bytes: usize,
) -> impl Stream<Item = HolderGroup> + Send {
    let find_holders = move |run: Vec<OutgoingRecord>| async move {
        let permit = services.network.load().acquire_permit(priority).await;
        let started_at = Instant::now();
        let address = run[run.len() / 2].id.address();
        let holders = services
            .membership
            .find_holders(address, freshness)
            .await
            .ok();
        let empty_group = HolderGroup {
            holders: holders.filter(|holders| holders.range.contains(address)),
            records: Vec::new(),
            started_at,
            _permit: Arc::new(permit),
        };
        (run, empty_group)
    };
    let state = (vec![records], FuturesUnordered::new(), 0);
    let groups = stream::unfold(
        state,
        move |(mut runs, mut lookups, mut failure_count)| async move {
            while lookups.len() < MAX_LOOKUP_COUNT
                && let Some(run) = runs.pop()
            {
                if !run.is_empty() {
                    lookups.push(find_holders(run));
                }
            }
            let (mut run, empty_group) = lookups.next().await?;
            let holders = &empty_group.holders;
            let median = run[run.len() / 2];
            failure_count += usize::from(holders.is_none());
            let is_resolved = |record: &mut OutgoingRecord| match holders {
                Some(holders) => holders.range.contains(record.id.address()),
                None => *record == median || failure_count > MAX_FAILED_LOOKUP_COUNT,
            };
            let resolved: Vec<_> = run.extract_if(.., is_resolved).collect();
            runs.push(run.split_off(run.partition_point(|record| *record < median)));
            runs.push(run);
            let groups = split_by_size(resolved, max_group_bytes)
                .into_iter()
                .map(|records| HolderGroup {
                    records,
                    ..empty_group.clone()
                });
            Some((
                stream::iter(Vec::from_iter(groups)),
                (runs, lookups, failure_count),
            ))
        },
    );
    groups.flatten()
}

/// A small backlog of single writes costs less in short batches than the dials for streams do.
pub(super) fn choose_batch_size(records: &[OutgoingRecord]) -> usize {
    let byte_count: usize = records.iter().map(|record| record.byte_count).sum();
    match byte_count <= MAX_SHORT_BACKLOG_BYTES {
        true => MAX_SHORT_BATCH_BYTES,
        false => MAX_GROUP_BYTES,
    }
}

/// Divides `records` into parts that each fit one request.
pub(super) fn split_by_size(
    records: Vec<OutgoingRecord>,
    max_part_bytes: usize,
) -> Vec<Vec<OutgoingRecord>> {
    let mut parts: Vec<Vec<OutgoingRecord>> = Vec::new();
    let mut part_bytes = 0;
    for record in records {
        part_bytes += record.byte_count;
        match parts.last_mut() {
            Some(part) if part_bytes <= max_part_bytes && part.len() < MAX_REQUEST_RECORD_COUNT => {
                part.push(record)
            }
            _ => {
                part_bytes = record.byte_count;
                parts.push(vec![record]);
            }
        }
    }
    parts
}

/// Reads records from the store, omitting damaged and unreadable ones.
pub(super) async fn read_batch(
    writes: &Writes,
    ids: Vec<IdPrefix>,
) -> Result<WriteBatch, StoreError> {
    let services = &writes.services;
    if let Some(records) = writes.recent_records.take_records(&ids)
        && ids.iter().all(|id| services.store.is_own_record(id))
    {
        return Ok(WriteBatch::from_records(records));
    }
    services
        .run_store_job(move |store| {
            store
                .read_available_records(ids)
                .map(WriteBatch::from_records)
        })
        .await
}
