//! Lists the network's records in ID order, in pages of bounded size and duration.
//!
//! A page runs the steps ahead of its cursor concurrently, as far as it expects their records to fit.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_core::ranges::RangeSet;
use lumen_core::{Address, AddressRange, IdPrefix};
use lumen_net::MAX_BATCH_BYTES;
use tokio::time::Instant;

use super::Reads;
use super::listing_plan::{StepRange, plan_steps, split_lookup_range};
use super::listing_step::{StepResult, count_bytes, list_step_records};
use super::scan::get_last_id;
use super::{ListQuery, ListingPage, ReadError};
use crate::ring_walk::get_inclusive_range;

/// A page takes no further step once it has this many bytes or has taken this long.
const TARGET_PAGE_BYTES: usize = MAX_BATCH_BYTES;
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(8);
const MAX_PAGE_STEP_COUNT: usize = 1 << 14;
/// The steps of a page reach at most this multiple of the length that its finished steps have covered.
const MAX_LOOKAHEAD_FACTOR: f64 = 256.0;

/// Returns one page of the network's records.
pub(crate) async fn list_records(
    reads: &Reads,
    mut query: ListQuery,
) -> Result<ListingPage, ReadError> {
    let _permit = reads
        .listing_permits
        .try_acquire()
        .map_err(|_| ReadError::Overloaded)?;
    query.known_ids.sort_unstable_by_key(|id| id.to_u128());
    query.known_ids.dedup();
    query.max_record_count = query.max_record_count.max(1);
    reads.services.wait_for_first_neighborhood().await;
    let mut builder = PageBuilder::new(reads, &query);
    while !builder.is_finished() {
        builder.start_tasks();
        let event = builder.tasks.next().await;
        builder.handle_event(event.expect("the range at the cursor has a task"));
    }
    let mut page = builder.page;
    (page.unmatched_retractions, page.retractions) = (page.records)
        .extract_if(.., |it| it.retraction().is_some())
        .partition(|it| it.is_unmatched_retraction());
    Ok(page)
}

enum ListingEvent {
    /// The result of a look-up.
    Planned(Vec<StepRange>),
    Listed(StepRange, StepResult),
}

/// Each ID from the page's cursor on is in one of `waiting_ranges`, `tasks` and `results`.
struct PageBuilder<'a> {
    reads: &'a Reads,
    query: &'a ListQuery,
    started_at: Instant,
    page: ListingPage,
    page_bytes: usize,
    /// Whether the records of the next address do not fit.
    is_full: bool,
    /// Keyed by their first IDs, like `results`.
    waiting_ranges: BTreeMap<IdPrefix, StepRange>,
    tasks: FuturesUnordered<BoxFuture<'a, ListingEvent>>,
    /// The finished steps that wait for an earlier one, each with the range that it has covered.
    results: BTreeMap<IdPrefix, (StepRange, StepResult)>,
    /// The highest ID at which a step has started.
    last_started_id: IdPrefix,
    /// The sums of all finished steps.
    step_count: usize,
    covered_length: f64,
    record_count: usize,
    record_bytes: usize,
}

impl<'a> PageBuilder<'a> {
    fn new(reads: &'a Reads, query: &'a ListQuery) -> Self {
        let range = StepRange::new(query.cursor, get_last_id(query.last_address));
        Self {
            reads,
            query,
            started_at: Instant::now(),
            page: ListingPage {
                records: Vec::new(),
                retractions: Vec::new(),
                unmatched_retractions: Vec::new(),
                uncovered_ranges: Vec::new(),
                missing_counts: Default::default(),
                next_cursor: (range.first_id <= range.last_id).then_some(range.first_id),
            },
            page_bytes: 0,
            is_full: false,
            waiting_ranges: BTreeMap::from([(range.first_id, range)]),
            tasks: FuturesUnordered::new(),
            results: BTreeMap::new(),
            last_started_id: query.cursor,
            step_count: 0,
            covered_length: 0.0,
            record_count: 0,
            record_bytes: 0,
        }
    }

    /// Whether the page starts only the steps that finished or running ones wait for.
    fn is_closing(&self) -> bool {
        self.started_at.elapsed() > TARGET_PAGE_DURATION || self.step_count >= MAX_PAGE_STEP_COUNT
    }

    fn is_finished(&self) -> bool {
        self.page.next_cursor.is_none_or(|cursor| {
            self.is_full
                || self.page.records.len() >= self.query.max_record_count
                || self.page_bytes >= TARGET_PAGE_BYTES
                || (self.is_closing() && cursor > self.last_started_id)
        })
    }

    /// The length from the query's cursor that fills the page, at the density of the finished steps.
    fn estimate_page_length(&self) -> f64 {
        let count_ratio = (self.record_count + 1) as f64 / self.query.max_record_count as f64;
        let byte_ratio = self.record_bytes as f64 / TARGET_PAGE_BYTES as f64;
        self.covered_length / count_ratio.max(byte_ratio).max(1.0 / MAX_LOOKAHEAD_FACTOR)
    }

    /// Starts the lowest waiting ranges, and always the one at the cursor.
    fn start_tasks(&mut self) {
        let (reads, query) = (self.reads, self.query);
        let max_task_count = (reads.listing_window).get_max_step_count(reads.count_listings());
        let (page_length, is_closing) = (self.estimate_page_length(), self.is_closing());
        while let Some(entry) = self.waiting_ranges.first_entry() {
            let StepRange {
                first_id, last_id, ..
            } = *entry.get();
            // A step that ends beyond the page would be wasted.
            let end_id = if entry.get().is_planned() {
                last_id
            } else {
                first_id
            };
            if Some(first_id) != self.page.next_cursor
                && (self.tasks.len() >= max_task_count
                    || measure_length(query.cursor, end_id) > page_length
                    || (is_closing && first_id > self.last_started_id))
            {
                return;
            }
            let mut range = entry.remove();
            if !range.is_planned() {
                let remainder = split_lookup_range(reads, &mut range);
                self.add_waiting_ranges(remainder);
                (self.tasks).push(plan_steps(reads, range).map(ListingEvent::Planned).boxed());
                continue;
            }
            self.last_started_id = self.last_started_id.max(first_id);
            let max_record_count = query.max_record_count - self.page.records.len();
            // A sparse page leaves the window to its other steps.
            let page_step_count = page_length / measure_length(first_id, last_id);
            let step_count = (page_step_count as usize).clamp(1, max_task_count);
            self.tasks.push(Box::pin(async move {
                let listing = list_step_records(reads, query, &range, max_record_count, step_count);
                let result = listing.await;
                ListingEvent::Listed(range, result)
            }));
        }
    }

    fn add_waiting_ranges(&mut self, ranges: impl IntoIterator<Item = StepRange>) {
        (self.waiting_ranges).extend(ranges.into_iter().map(|range| (range.first_id, range)));
    }

    fn handle_event(&mut self, event: ListingEvent) {
        let (mut range, result) = match event {
            ListingEvent::Planned(ranges) => return self.add_waiting_ranges(ranges),
            ListingEvent::Listed(range, result) => (range, result),
        };
        self.add_waiting_ranges(range.split_off_after(result.last_id));
        self.step_count += 1;
        self.covered_length += measure_length(range.first_id, range.last_id);
        self.record_count += result.records.len();
        self.record_bytes += count_bytes(&result.records);
        self.results.insert(range.first_id, (range, result));
        while !self.is_finished()
            && let Some((range, result)) =
                (self.page.next_cursor).and_then(|cursor| self.results.remove(&cursor))
        {
            let free_count = self.query.max_record_count - self.page.records.len();
            match (result.records.get(free_count)).filter(|_| !self.page.records.is_empty()) {
                None => self.append_result(result),
                Some(record) if record.address() == result.records[0].address() => {
                    self.is_full = true
                }
                // Only the holders can count the missing values of a shorter step.
                Some(_) => self.add_waiting_ranges([range]),
            }
        }
    }

    fn append_result(&mut self, mut result: StepResult) {
        let (page, last_id) = (&mut self.page, result.last_id);
        (page.missing_counts).add_counts(&result.missing_counts);
        append_ranges(
            &mut page.uncovered_ranges,
            result.undecided_ranges,
            last_id.address(),
        );
        self.page_bytes += count_bytes(&result.records);
        page.records.append(&mut result.records);
        page.next_cursor = (last_id < get_last_id(self.query.last_address))
            .then(|| IdPrefix::from_u128(last_id.to_u128() + 1));
    }
}

/// The number of IDs from `first_id` to `last_id`, inclusive.
fn measure_length(first_id: IdPrefix, last_id: IdPrefix) -> f64 {
    (last_id.to_u128() - first_id.to_u128()) as f64 + 1.0
}

/// Appends the addresses of `added_ranges` up to `last_address`, in ascending order.
fn append_ranges(
    ranges: &mut Vec<AddressRange>,
    added_ranges: Vec<AddressRange>,
    last_address: Address,
) {
    let mut set = RangeSet::from_iter(added_ranges);
    set.remove(get_inclusive_range(0, last_address).complement());
    ranges.drain(..).for_each(|range| set.insert(range));
    ranges.extend(set.iter());
}

#[test]
fn uncovered_range_across_address_zero_is_reported_at_both_ends() {
    let wrapping = AddressRange::new(u32::MAX - 9, 30);
    for (last_address, expected) in [
        (
            u32::MAX,
            vec![
                AddressRange::new(0, 20),
                AddressRange::new(u32::MAX - 9, 10),
            ],
        ),
        (9, vec![AddressRange::new(0, 10)]),
    ] {
        let mut ranges = Vec::new();
        append_ranges(&mut ranges, vec![wrapping], last_address);
        assert_eq!(ranges, expected);
    }
}
