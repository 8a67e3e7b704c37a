//! Lists the ring in ID order, with concurrent requests for consecutive ranges.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, IdPrefix, RING_LENGTH, Record};
use lumen_peer::reads::MAX_KNOWN_ID_COUNT;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::types::{ListParameters, MAX_PAGE_RECORDS, RecordPage, WriteListParameters};
use crate::{Client, ClientError, retry_while_overloaded};

const CONCURRENT_REQUEST_COUNT: usize = 12;
/// Bounds the pages that wait in memory behind a range that was split.
const MAX_STARTED_REQUEST_COUNT: usize = 3 * CONCURRENT_REQUEST_COUNT;
/// A walk of all records starts with this length, which keeps its requests concurrent.
const INITIAL_DENSE_RANGE_LENGTH: u64 = 1 << 22;
/// A selective walk starts with this length, because each range costs a comparison of its holders.
const MAX_RANGE_LENGTH: u64 = RING_LENGTH.div_ceil(CONCURRENT_REQUEST_COUNT as u64);
const MAX_RANGE_GROWTH_FACTOR: u64 = 64;
/// Below the size at which the peer ends a page, so that most ranges need one request.
const TARGET_PAGE_BYTES: u64 = 800 << 10;
/// The duration for which a sparse range is sized. Its request ends after twice as long, which bounds
/// the work that an interruption discards.
const TARGET_RANGE_DURATION: Duration = Duration::from_secs(10);
/// The total time that one walk spends on requesting uncovered ranges again.
const MAX_RETRY_DURATION: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// ID prefixes in ascending order.
pub type IdSource = Box<dyn Iterator<Item = io::Result<IdPrefix>> + Send>;

/// The IDs from `cursor` to the last one with `last_address`.
#[derive(Clone)]
struct IdRange {
    cursor: IdPrefix,
    last_address: Address,
    /// Ascending, and a superset of the range's IDs that the listing omits.
    known_ids: Arc<[IdPrefix]>,
}

impl IdRange {
    fn select_ids<'a>(&self, ids: &'a [IdPrefix]) -> &'a [IdPrefix] {
        let ids = &ids[ids.partition_point(|id| *id < self.cursor)..];
        &ids[..ids.partition_point(|id| id.address() <= self.last_address)]
    }

    /// Keeps at most `length` addresses, and returns the others.
    fn split_off(&mut self, length: u64) -> Option<Self> {
        let last_address = (self.cursor.address()).saturating_add((length - 1) as Address);
        let cursor = get_cursor_after(last_address).filter(|_| last_address < self.last_address)?;
        let remainder = Self {
            cursor,
            ..self.clone()
        };
        self.last_address = last_address;
        Some(remainder)
    }
}

struct PageRequest {
    started_at: Instant,
    response: AbortOnDropHandle<Result<(RecordPage<Record>, Duration), ClientError>>,
}

/// The records that a walk lists.
#[derive(Clone)]
pub enum Listing {
    /// Those of the network that match the filters, from their `cursor` on.
    Network(Box<ListParameters>),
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
        range: &IdRange,
    ) -> Result<RecordPage<Record>, ClientError> {
        let (cursor, last_address) = (Some(range.cursor), Some(range.last_address));
        match *self {
            Self::Network(ref filters) => {
                let parameters = ListParameters {
                    cursor,
                    last_address,
                    limit: Some(MAX_PAGE_RECORDS),
                    ..*filters.clone()
                };
                // A retraction from the cursor on can name a lower ID with its address.
                let addresses = IdRange {
                    cursor: get_first_id(range.cursor.address()),
                    ..range.clone()
                };
                match addresses.select_ids(&range.known_ids) {
                    [] => client.list_records(&parameters).await,
                    known_ids => client.list_new_records(&parameters, known_ids).await,
                }
            }
            Self::Writes { pending, ids: None } => {
                let parameters = WriteListParameters {
                    cursor,
                    last_address,
                    pending,
                };
                client.list_writes(&parameters).await
            }
            Self::Writes {
                pending,
                ids: Some(ref ids),
            } => client.look_up_writes(range.select_ids(ids), pending).await,
        }
    }
}

/// Yields each matching record once. The peer has verified them.
pub struct RingWalk {
    client: Client,
    listing: Listing,
    /// Consecutive ranges in ID order, each with its request once that has started.
    ranges: VecDeque<(IdRange, Option<PageRequest>)>,
    /// The lowest ID beyond all ranges; `None` at the end of the ring.
    unrequested_cursor: Option<IdPrefix>,
    /// The known IDs that are in no range yet.
    known_ids: std::iter::Peekable<IdSource>,
    /// Adapts to the density of the records.
    range_length: u64,
    retry_duration: Duration,
}

impl RingWalk {
    /// Prepares a walk from the first address.
    pub fn new(client: &Client, listing: Listing) -> Self {
        let (cursor, is_selective) = match &listing {
            Listing::Network(filters) => (filters.cursor, filters.is_selective()),
            Listing::Writes { .. } => (None, false),
        };
        Self {
            client: client.clone(),
            unrequested_cursor: cursor.or(Some(IdPrefix([0; 16]))),
            listing,
            ranges: VecDeque::new(),
            known_ids: (Box::new(std::iter::empty()) as IdSource).peekable(),
            range_length: match is_selective {
                true => MAX_RANGE_LENGTH,
                false => INITIAL_DENSE_RANGE_LENGTH,
            },
            retry_duration: Duration::ZERO,
        }
    }

    /// Makes a listing of the network also omit the records with the ascending `ids`.
    pub fn skip_known_ids(
        &mut self,
        ids: impl Iterator<Item = io::Result<IdPrefix>> + Send + 'static,
    ) {
        let no_ids = (Box::new(std::iter::empty()) as IdSource).peekable();
        let earlier_ids = std::mem::replace(&mut self.known_ids, no_ids);
        self.known_ids = (Box::new(merge_ids(earlier_ids, ids)) as IdSource).peekable();
        if self.known_ids.peek().is_some() {
            self.range_length = MAX_RANGE_LENGTH;
        }
    }

    /// Returns the next page, whose `next_cursor` is `None` only at the end of the ring.
    pub async fn read_page(&mut self) -> anyhow::Result<Option<RecordPage<Record>>> {
        self.start_requests()?;
        let Some((range, Some(request))) = self.ranges.pop_front() else {
            return Ok(None);
        };
        let (mut page, duration) = self.receive_page(&range, request).await?;
        self.range_length = estimate_range_length(&page, &range, duration);
        match page.next_cursor {
            Some(cursor) => self.ranges.push_front((IdRange { cursor, ..range }, None)),
            None => page.next_cursor = get_cursor_after(range.last_address),
        }
        Ok(Some(page))
    }

    /// Starts the requests for the first ranges, and always for the very first.
    fn start_requests(&mut self) -> io::Result<()> {
        for index in 0..CONCURRENT_REQUEST_COUNT {
            if index == self.ranges.len() {
                let Some(cursor) = self.unrequested_cursor else {
                    break;
                };
                let range = self.read_range(cursor)?;
                self.unrequested_cursor = get_cursor_after(range.last_address);
                self.ranges.push_back((range, None));
            }
            let started_ranges = self.ranges.iter().filter(|(_, request)| request.is_some());
            let is_full = started_ranges.count() >= MAX_STARTED_REQUEST_COUNT;
            if self.ranges[index].1.is_some() {
                continue;
            } else if is_full && index > 0 {
                break;
            }
            if let Some(remainder) = self.ranges[index].0.split_off(self.range_length) {
                self.ranges.insert(index + 1, (remainder, None));
            }
            self.ranges[index].1 = Some(self.start_request(self.ranges[index].0.clone()));
        }
        Ok(())
    }

    /// The next range, which ends early if its known IDs would exceed one request.
    fn read_range(&mut self, cursor: IdPrefix) -> io::Result<IdRange> {
        let mut last_address =
            (cursor.address()).saturating_add((self.range_length - 1) as Address);
        let mut known_ids = Vec::new();
        while let Some(id) = (self.known_ids)
            .next_if(|id| !id.as_ref().is_ok_and(|id| id.address() > last_address))
            .transpose()?
        {
            known_ids.extend((id.to_u128() >= cursor.to_u128()).then_some(id));
            // The remaining capacity is for further IDs with the same address.
            if known_ids.len() == MAX_KNOWN_ID_COUNT - MAX_KNOWN_ID_COUNT / 64 {
                last_address = id.address();
            }
        }
        Ok(IdRange {
            cursor,
            last_address,
            known_ids: known_ids.into(),
        })
    }

    async fn receive_page(
        &mut self,
        range: &IdRange,
        mut request: PageRequest,
    ) -> anyhow::Result<(RecordPage<Record>, Duration)> {
        let (mut page, mut duration) = (&mut request.response).await??;
        while !page.uncovered_ranges.is_empty() && self.retry_duration < MAX_RETRY_DURATION {
            let failed_at = Instant::now();
            tokio::time::sleep_until(request.started_at + RETRY_INTERVAL).await;
            request = self.start_request(range.clone());
            (page, duration) = (&mut request.response).await??;
            self.retry_duration += failed_at.elapsed();
        }
        Ok((page, duration))
    }

    fn start_request(&self, range: IdRange) -> PageRequest {
        let (client, listing) = (self.client.clone(), self.listing.clone());
        let started_at = Instant::now();
        let task = tokio::spawn(async move {
            let (client, listing) = (&client, &listing);
            let request_page = |cursor| {
                let range = IdRange {
                    cursor,
                    ..range.clone()
                };
                async move { retry_while_overloaded(|| listing.request_page(client, &range)).await }
            };
            let page = join_short_pages(range.cursor, request_page).await?;
            Ok((page, started_at.elapsed()))
        });
        PageRequest {
            started_at,
            response: AbortOnDropHandle::new(task),
        }
    }
}

/// The union of two ascending sequences.
pub fn merge_ids(
    first: impl Iterator<Item = io::Result<IdPrefix>>,
    second: impl Iterator<Item = io::Result<IdPrefix>>,
) -> impl Iterator<Item = io::Result<IdPrefix>> {
    let (mut first, mut second) = (first.peekable(), second.peekable());
    std::iter::from_fn(move || match (first.peek(), second.peek()) {
        (Some(Ok(id)), Some(Ok(other_id))) if id == other_id => first.next().and(second.next()),
        (Some(Ok(id)), Some(Ok(other_id))) if id > other_id => second.next(),
        (None, _) | (_, Some(Err(_))) => second.next(),
        _ => first.next(),
    })
}

/// The lowest ID with this address.
pub fn get_first_id(address: Address) -> IdPrefix {
    IdPrefix::from_u128(u128::from(address) << 96)
}

fn get_cursor_after(address: Address) -> Option<IdPrefix> {
    address.checked_add(1).map(get_first_id)
}

/// Continues a page that the peer ended by its time limit. Otherwise the remainder of a sparse range
/// would start only after all earlier ranges had finished.
async fn join_short_pages<F: Future<Output = Result<RecordPage<Record>, ClientError>>>(
    cursor: IdPrefix,
    request_page: impl Fn(IdPrefix) -> F,
) -> Result<RecordPage<Record>, ClientError> {
    let deadline = Instant::now() + 2 * TARGET_RANGE_DURATION;
    let mut page = request_page(cursor).await?;
    while let Some(cursor) = page.next_cursor
        && page.uncovered_ranges.is_empty()
        && count_page_bytes(&page) < TARGET_PAGE_BYTES
        && Instant::now() < deadline
    {
        let mut next_page = request_page(cursor).await?;
        page.records.append(&mut next_page.records);
        page.add_missing_counts(&mut next_page.missing_counts);
        page = RecordPage {
            records: page.records,
            ..next_page
        };
    }
    Ok(page)
}

fn count_page_bytes(page: &RecordPage<Record>) -> u64 {
    page.records
        .iter()
        .map(|record| record.bytes().len() as u64)
        .sum()
}

/// Estimates how many addresses fit one request, from the `page` that answered `range` in `duration`.
fn estimate_range_length(page: &RecordPage<Record>, range: &IdRange, duration: Duration) -> u64 {
    let first_address = range.cursor.address();
    let length = match page.next_cursor {
        Some(cursor) => u64::from(cursor.address().saturating_sub(first_address)) * 3 / 4,
        None => {
            let length = u64::from(range.last_address - first_address) + 1;
            let page_bytes =
                count_page_bytes(page).max(TARGET_PAGE_BYTES / MAX_RANGE_GROWTH_FACTOR);
            // A finished range never shrinks for its duration, which may be a timeout at any length.
            // That of an uncovered range is one, so it does not limit the growth either.
            let max_growth = match page.uncovered_ranges.is_empty() {
                true => TARGET_RANGE_DURATION.div_duration_f64(duration).max(1.0),
                false => f64::INFINITY,
            };
            (length * TARGET_PAGE_BYTES / page_bytes).min((length as f64 * max_growth) as u64)
        }
    };
    length.clamp(1, MAX_RANGE_LENGTH)
}

#[cfg(test)]
mod tests {
    use lumen_core::{AddressRange, SecretKey, Timestamp, VerifiedRecord};

    use super::*;

    /// Each page covers one address in 2 s. Returns the joined record count and the next address.
    async fn join_test_pages(
        page_record_count: u64,
        last_address: Address,
        uncovered_address: Option<Address>,
    ) -> (usize, Option<Address>) {
        let key = SecretKey::from_bytes([0; 32]);
        let record = Record::clone(&VerifiedRecord::sign(&key, Timestamp(0), b"").unwrap());
        let request_page = async |cursor: IdPrefix| {
            tokio::time::sleep(Duration::from_secs(2)).await;
            let address = cursor.address();
            let is_uncovered = uncovered_address == Some(address);
            Ok(RecordPage {
                records: vec![record.clone(); page_record_count as usize],
                uncovered_ranges: Vec::from_iter(
                    is_uncovered.then(|| AddressRange::new(address, 1)),
                ),
                missing_counts: Default::default(),
                retractions: Vec::new(),
                next_cursor: get_cursor_after(address).filter(|_| address < last_address),
            })
        };
        let page = join_short_pages(get_first_id(0), request_page)
            .await
            .unwrap();
        let uncovered_start = page.uncovered_ranges.first().map(|range| range.start());
        assert_eq!(uncovered_start, uncovered_address);
        (
            page.records.len(),
            page.next_cursor.map(|cursor| cursor.address()),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn pages_are_joined_until_the_end_an_uncovered_range_or_a_limit() {
        assert_eq!(join_test_pages(1, 4, None).await, (5, None));
        assert_eq!(join_test_pages(1, 4, Some(2)).await, (3, Some(3)));
        assert_eq!(join_test_pages(1, 99, None).await, (10, Some(10)));
        assert_eq!(join_test_pages(9000, 4, None).await, (9000, Some(1)));
    }
}
