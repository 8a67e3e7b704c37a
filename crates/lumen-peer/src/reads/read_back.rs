//! Makes one holder read known records from its store, to verify its copies.
//!
//! A filtered scan reads every candidate, and summarizes the IDs of the intact ones. With a filter that
//! matches nothing, it transfers no record. A holder removes a damaged copy from its index.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use lumen_core::{IdPrefix, PeerId, Record, Timestamp};
use lumen_net::Service;
use lumen_query::Filter;
use lumen_sync::RegionIndex;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::id_summary::IdSummary;
use super::message::{
    GetResponse, REQUEST_TIMEOUT, Request, ScanOutcome, ScanRequest, ScanResponse, ScanScope,
};
use crate::membership::PeerRecord;
use crate::ring_walk::get_inclusive_range;
use crate::services::Services;

/// The encoding of a response, apart from its record.
const RESPONSE_OVERHEAD_BYTES: usize = 16;
/// The response to a scan of a few records. Smaller records are cheaper to download.
pub(crate) const SCAN_RESPONSE_BYTES: usize = 512;
/// The response budget of a holder admits 28 scans per reader, listings included.
const MAX_SCANS_PER_HOLDER: usize = 16;
/// The most index entries, and the most candidates, between two consecutive records of a group.
const MAX_GAP_ENTRY_COUNT: usize = 1 << 12;
const MAX_GAP_CANDIDATE_COUNT: usize = 8;
/// Half of the index entries that a holder visits in one scan.
const MAX_GROUP_ENTRY_COUNT: usize = 1 << 16;

/// Records of one author that one scan covers without reading many others.
pub(crate) struct ScanGroup {
    /// Into the records of [`plan_scans`], in ID order.
    pub indices: Vec<usize>,
    scope: ScanScope,
    /// The candidates in the own store, against which the holder's sketch is decoded.
    candidate_ids: Vec<IdPrefix>,
    entry_count: usize,
}

impl ScanGroup {
    /// Extends the scope to `record`, unless it has another author or is too far away in `own_index`.
    fn try_extend_scope(&mut self, own_index: &RegionIndex, record: &Record) -> bool {
        if self.scope.author != Some(record.author()) || self.entry_count > MAX_GROUP_ENTRY_COUNT {
            return false;
        }
        let (previous_id, id) = (self.scope.last_id, record.id().prefix());
        let scope = ScanScope {
            last_id: id,
            ..self.scope
        };
        let mut entry_count = 0;
        let gap_ids = Vec::from_iter(
            (own_index.iter_range(get_inclusive_range(previous_id.address(), id.address())))
                .take(MAX_GAP_ENTRY_COUNT + 1)
                .inspect(|_| entry_count += 1)
                .filter(|entry| scope.contains_entry(entry))
                .map(|entry| entry.id)
                .filter(|gap_id| previous_id < *gap_id && *gap_id < id),
        );
        if entry_count > MAX_GAP_ENTRY_COUNT || gap_ids.len() > MAX_GAP_CANDIDATE_COUNT {
            return false;
        }
        self.scope = scope;
        self.entry_count += entry_count;
        self.candidate_ids.extend(gap_ids.into_iter().chain([id]));
        true
    }
}

/// Assigns each of `records` to one group.
pub(crate) fn plan_scans(own_index: &RegionIndex, records: &[Record]) -> Vec<ScanGroup> {
    let timestamps = records.iter().map(Record::timestamp);
    let since = timestamps.clone().min();
    let until = (timestamps.max()).and_then(|time| time.0.checked_add(1).map(Timestamp));
    let mut sorted_records = Vec::from_iter(records.iter().enumerate());
    sorted_records.sort_by_cached_key(|(_, record)| (record.author(), record.id().prefix()));
    let mut groups: Vec<ScanGroup> = Vec::new();
    for (index, record) in sorted_records {
        if let Some(group) = groups.last_mut()
            && group.try_extend_scope(own_index, record)
        {
            group.indices.push(index);
            continue;
        }
        let id = record.id().prefix();
        groups.push(ScanGroup {
            indices: vec![index],
            scope: ScanScope {
                first_id: id,
                last_id: id,
                since,
                until,
                author: Some(record.author()),
            },
            candidate_ids: vec![id],
            entry_count: 0,
        });
    }
    groups
}

/// Bounds the concurrent scans at each holder.
#[derive(Default)]
pub(crate) struct ScanPermits(Mutex<BTreeMap<PeerId, Weak<Semaphore>>>);

impl ScanPermits {
    pub fn get_semaphore(&self, peer_id: PeerId) -> Arc<Semaphore> {
        let mut semaphores = self.0.lock();
        (semaphores.get(&peer_id).and_then(Weak::upgrade)).unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(MAX_SCANS_PER_HOLDER));
            semaphores.retain(|_, other| other.strong_count() > 0);
            semaphores.insert(peer_id, Arc::downgrade(&semaphore));
            semaphore
        })
    }
}

/// The ascending IDs of the copies that `holder` finds intact in the part of `group` from `first_id` to
/// `last_id`. `None` if the request fails, or the holder's candidates differ too much from the own ones.
pub(crate) async fn scan_intact_copies(
    services: &Services,
    holder: &PeerRecord,
    group: &ScanGroup,
    (first_id, last_id): (IdPrefix, IdPrefix),
) -> Option<Vec<IdPrefix>> {
    let mut scope = ScanScope {
        first_id,
        last_id,
        ..group.scope
    };
    let request = Request::Scan(Box::new(ScanRequest {
        scope,
        filter: Some(Filter::create_unsatisfiable()),
        max_record_count: MAX_GROUP_ENTRY_COUNT,
        known_ids: IdSummary::List(Vec::new()),
        target_bytes: None,
        ballot_range: lumen_core::AddressRange::new(0, 0),
        known_histories: Default::default(),
    }));
    let response = services.network.send_short_request::<_, ScanResponse>(
        &holder.address,
        Service::Read,
        &request,
        SCAN_RESPONSE_BYTES,
        REQUEST_TIMEOUT,
    );
    let ScanOutcome::Page(page, _) = response.await.ok()? else {
        return None;
    };
    scope.last_id = page.last_id.min(last_id);
    let summary = page.candidates.filter(IdSummary::is_within_limit)?;
    summary.decode_ids(|| scope.select_ids(&group.candidate_ids).to_vec())
}

/// Whether `holder` returns `record`.
pub(crate) async fn has_intact_copy(
    services: &Services,
    holder: &PeerRecord,
    record: &Record,
) -> bool {
    let request = Request::Get(record.id(), Default::default());
    let response = services.network.send_short_request(
        &holder.address,
        Service::Read,
        &request,
        record.bytes().len() + RESPONSE_OVERHEAD_BYTES,
        REQUEST_TIMEOUT,
    );
    matches!(response.await, Ok(GetResponse::Found(bytes)) if bytes == record.bytes())
}
