//! Both sides of the requests that bring retractions to copies outside the slice, which no round reaches.

use std::time::Duration;

use bytes::Bytes;
use lumen_core::{Address, AddressRange, IdPrefix};
use lumen_net::{NetError, Service};
use lumen_store::{ShortId, Store, StoreError, shorten_id};
use rand::RngExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Reads;
use super::message::{REQUEST_TIMEOUT, ReadRequest, RetractionCursor};
use crate::holder_selection::{get_saturation_margin, report_failure};
use crate::ingest::{Ingest, IngestSource, verify_records};
use crate::membership::PeerRecord;
use crate::services::Services;

/// The most targets in a request, and the most addresses in a response.
const MAX_TARGET_COUNT: usize = 1024;
/// The index entries that a holder reads for one response.
const MAX_PAGE_ENTRY_COUNT: usize = 256;
/// Most responses have no address and no retraction.
const EXPECTED_RESPONSE_BYTES: usize = 100;
const POLL_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RetractionChanges {
    pub end_cursor: RetractionCursor,
    /// Where retractions may have arrived since the request's cursor; `None` means anywhere.
    pub addresses: Option<Vec<Address>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RetractionPage {
    retractions: Vec<Bytes>,
    /// The `first_id` of the next request, unless this page is the last.
    next_id: Option<IdPrefix>,
}

/// `None` unless the slice contains `range`, because only a holder gets every retraction.
pub(super) fn list_changes(
    reads: &Reads,
    range: AddressRange,
    cursor: Option<RetractionCursor>,
) -> Option<RetractionChanges> {
    let draw_id = || reads.services.environment.with_rng(|rng| rng.random());
    let log_id = *reads.retraction_log_id.get_or_init(draw_id);
    let changes = reads
        .services
        .store
        .read_retraction_log(|log| RetractionChanges {
            end_cursor: RetractionCursor {
                log_id,
                position: log.end_position(),
            },
            addresses: (cursor.filter(|it| it.log_id == log_id))
                .and_then(|it| log.list_addresses(it.position, range))
                .filter(|addresses| addresses.len() <= MAX_TARGET_COUNT),
        });
    (reads.slice.get_slice().range().contains_range(range)).then_some(changes)
}

/// `None` if a retraction is unreadable, or `targets` exceed their limit.
pub(super) async fn read_page(
    reads: &Reads,
    targets: Vec<ShortId>,
    first_id: IdPrefix,
) -> Option<RetractionPage> {
    if targets.len() > MAX_TARGET_COUNT {
        return None;
    }
    let read_page =
        move |store: &Store| store.read_retraction_page(targets, first_id, MAX_PAGE_ENTRY_COUNT);
    let (records, next_id) = reads.services.run_store_job(read_page).await.ok()?;
    Some(RetractionPage {
        retractions: records.iter().map(|it| it.bytes().clone()).collect(),
        next_id,
    })
}

/// Asks `holder` where in `range` it has received retractions since `cursor`.
pub(crate) async fn poll_retractions(
    services: &Services,
    holder: &PeerRecord,
    range: AddressRange,
    cursor: Option<RetractionCursor>,
) -> Option<RetractionChanges> {
    let request = ReadRequest::RetractionChanges(range, cursor);
    let timeout = POLL_TIMEOUT + get_saturation_margin(services);
    send_request(services, holder, &request, timeout).await
}

/// Withdraws those of the stored `ids` whose retractions `holder` has. Returns false after a failure.
pub(crate) async fn fetch_retractions(
    ingest: &Ingest,
    holder: &PeerRecord,
    ids: &[IdPrefix],
) -> bool {
    for ids in ids.chunks(MAX_TARGET_COUNT) {
        let mut next_id = Some(IdPrefix([0; 16]));
        while let Some(first_id) = next_id {
            let targets = ids.iter().filter(|id| {
                id.address() >= first_id.address() && ingest.services.store.contains_record(id)
            });
            let targets = Vec::from_iter(targets.map(shorten_id));
            if targets.is_empty() {
                break;
            }
            let request = ReadRequest::Retractions(targets, first_id);
            let response = send_request(&ingest.services, holder, &request, REQUEST_TIMEOUT).await;
            let Some(page): Option<RetractionPage> = response else {
                return false;
            };
            if let Err(error) = store_retractions(ingest, page.retractions).await {
                tracing::debug!(%error, "fetched retractions were not stored");
                return false;
            }
            next_id = page.next_id.filter(|id| *id > first_id);
        }
    }
    true
}

/// Stores those of `encoded` that withdraw a stored record, with the origin of that record.
pub(super) async fn store_retractions(
    ingest: &Ingest,
    encoded: Vec<Bytes>,
) -> Result<(), StoreError> {
    if encoded.is_empty() {
        return Ok(());
    }
    let verified = verify_records(&ingest.services, encoded).await;
    let select_effective = move |store: &Store| {
        let (mut own_records, mut replicas) = (Vec::new(), Vec::new());
        for record in verified.into_iter().flatten() {
            if let Some(id) = record.retraction().map(|it| it.target)
                && store
                    .read_record(&id)?
                    .is_some_and(|it| record.withdraws(&it))
            {
                match store.is_own_record(&id.prefix()) {
                    true => own_records.push(Ok(record)),
                    false => replicas.push(Ok(record)),
                }
            }
        }
        Ok::<_, StoreError>((own_records, replicas))
    };
    let (own_records, replicas) = ingest.services.run_store_job(select_effective).await?;
    ingest
        .accept_records(own_records, IngestSource::Client)
        .await?;
    ingest
        .accept_records(replicas, IngestSource::Sync)
        .await
        .map(drop)
}

async fn send_request<Response: DeserializeOwned>(
    services: &Services,
    holder: &PeerRecord,
    request: &ReadRequest,
    timeout: Duration,
) -> Option<Response> {
    let (network, address) = (&services.network, &holder.address);
    let sending = network.send_short_request(
        address,
        Service::Read,
        request,
        EXPECTED_RESPONSE_BYTES,
        timeout,
    );
    let report_error = |error: &NetError| report_failure(services, holder.peer_id(), error);
    Box::pin(sending).await.inspect_err(report_error).ok()
}
