//! Lists the ring in ID order, with concurrent requests for consecutive ranges.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lumen_core::{Address, IdPrefix, RING_LENGTH, Record};
use tokio_util::task::AbortOnDropHandle;

use crate::api::{ListParameters, MAX_PAGE_RECORDS, RecordPage, WriteListParameters};
use crate::client::{Client, ClientError, retry_while_overloaded};

const CONCURRENT_REQUEST_COUNT: usize = 12;
const INITIAL_RANGE_LENGTH: u64 = 1 << 22;
const MAX_RANGE_GROWTH_FACTOR: u64 = 64;
/// Below the size at which the peer ends a page, so that most ranges need one request.
const TARGET_PAGE_BYTES: u64 = 800 << 10;
/// The total time that one walk spends on requesting uncovered ranges again.
const MAX_RETRY_DURATION: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct PageRequest {
    cursor: IdPrefix,
    last_address: Address,
    started_at: Instant,
    response: AbortOnDropHandle<Result<RecordPage<Record>, ClientError>>,
}

/// The records that a walk lists.
#[derive(Clone)]
pub(crate) enum Listing {
    /// Those of the network that match the filters, from their `cursor` on.
    Network(ListParameters),
    /// Those written through the peer.
    Writes {
        /// Restricts the listing to the unsaved records.
        pending: bool,
        /// Restricts the listing to these ascending IDs.
        ids: Option<Arc<[IdPrefix]>>,
    },
}

impl Listing {
    async fn request_page(
        &self,
        client: &Client,
        cursor: IdPrefix,
        last_address: Address,
    ) -> Result<RecordPage<Record>, ClientError> {
        match *self {
            Self::Network(ref filters) => {
                let parameters = ListParameters {
                    cursor: Some(cursor),
                    last_address: Some(last_address),
                    limit: Some(MAX_PAGE_RECORDS),
                    ..*filters
                };
                client.list_records(&parameters).await
            }
            Self::Writes { pending, ids: None } => {
                let parameters = WriteListParameters {
                    cursor: Some(cursor),
                    last_address: Some(last_address),
                    pending,
                };
                client.list_writes(&parameters).await
            }
            Self::Writes {
                pending,
                ids: Some(ref ids),
            } => {
                let ids = &ids[ids.partition_point(|id| *id < cursor)..];
                let ids = &ids[..ids.partition_point(|id| id.address() <= last_address)];
                client.look_up_writes(ids, pending).await
            }
        }
    }
}

/// Yields each matching record once. The peer has verified them.
pub(crate) struct RingWalk {
    client: Client,
    listing: Listing,
    /// In ID order.
    requests: VecDeque<PageRequest>,
    /// The lowest ID beyond all requests; `None` at the end of the ring.
    unrequested_cursor: Option<IdPrefix>,
    /// Adapts to the density of the records.
    range_length: u64,
    retry_duration: Duration,
}

impl RingWalk {
    pub fn new(client: &Client, listing: Listing) -> Self {
        let cursor = match &listing {
            Listing::Network(filters) => filters.cursor,
            Listing::Writes { .. } => None,
        };
        Self {
            client: client.clone(),
            unrequested_cursor: cursor.or(Some(IdPrefix([0; 16]))),
            listing,
            requests: VecDeque::new(),
            range_length: INITIAL_RANGE_LENGTH,
            retry_duration: Duration::ZERO,
        }
    }

    /// Returns the next page, whose `next_cursor` is `None` only at the end of the ring.
    pub async fn read_page(&mut self) -> anyhow::Result<Option<RecordPage<Record>>> {
        while self.requests.len() < CONCURRENT_REQUEST_COUNT
            && let Some(cursor) = self.unrequested_cursor
        {
            let last_address = cursor
                .address()
                .saturating_add((self.range_length - 1) as Address);
            self.requests
                .push_back(self.start_request(cursor, last_address));
            self.unrequested_cursor = get_cursor_after(last_address);
        }
        let Some(request) = self.requests.pop_front() else {
            return Ok(None);
        };
        let (first_address, last_address) = (request.cursor.address(), request.last_address);
        let mut page = self.receive_page(request).await?;
        self.range_length = estimate_range_length(&page, first_address, last_address);
        match page.next_cursor {
            Some(cursor) => self
                .requests
                .push_front(self.start_request(cursor, last_address)),
            None => page.next_cursor = get_cursor_after(last_address),
        }
        Ok(Some(page))
    }

    async fn receive_page(
        &mut self,
        mut request: PageRequest,
    ) -> anyhow::Result<RecordPage<Record>> {
        let mut page = (&mut request.response).await??;
        while !page.uncovered_ranges.is_empty() && self.retry_duration < MAX_RETRY_DURATION {
            let failed_at = Instant::now();
            tokio::time::sleep_until((request.started_at + RETRY_INTERVAL).into()).await;
            request = self.start_request(request.cursor, request.last_address);
            page = (&mut request.response).await??;
            self.retry_duration += failed_at.elapsed();
        }
        Ok(page)
    }

    fn start_request(&self, cursor: IdPrefix, last_address: Address) -> PageRequest {
        let (client, listing) = (self.client.clone(), self.listing.clone());
        let task = tokio::spawn(async move {
            retry_while_overloaded(|| listing.request_page(&client, cursor, last_address)).await
        });
        PageRequest {
            cursor,
            last_address,
            started_at: Instant::now(),
            response: AbortOnDropHandle::new(task),
        }
    }
}

/// The lowest ID with this address.
pub(crate) fn get_first_id(address: Address) -> IdPrefix {
    IdPrefix::from_u128(u128::from(address) << 96)
}

fn get_cursor_after(address: Address) -> Option<IdPrefix> {
    address.checked_add(1).map(get_first_id)
}

/// Estimates how many addresses fit one page, from the `page` that answered a request.
fn estimate_range_length(
    page: &RecordPage<Record>,
    first_address: Address,
    last_address: Address,
) -> u64 {
    let length = match page.next_cursor {
        Some(cursor) => u64::from(cursor.address().saturating_sub(first_address)) * 3 / 4,
        None => {
            let page_bytes: u64 = page
                .records
                .iter()
                .map(|record| record.bytes().len() as u64)
                .sum();
            (u64::from(last_address - first_address) + 1) * TARGET_PAGE_BYTES
                / page_bytes.max(TARGET_PAGE_BYTES / MAX_RANGE_GROWTH_FACTOR)
        }
    };
    length.clamp(1, RING_LENGTH / CONCURRENT_REQUEST_COUNT as u64)
}
