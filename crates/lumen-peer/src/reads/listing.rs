//! Lists the network's records in ID order, in pages of bounded size and duration.

use std::time::Duration;

use lumen_core::ranges::RangeSet;
use lumen_core::{Address, AddressRange, IdPrefix};
use lumen_net::MAX_BATCH_BYTES;
use lumen_quorum::KnownHistories;
use lumen_store::RetractionSet;
use tokio::time::Instant;

use super::Reads;
use super::listing_step::run_step;
use super::message::ScanScope;
use super::scan::get_last_id;
use super::scan_source::StepQuery;
use super::{ListQuery, ReadError, RecordPage};
use crate::ring_walk::get_inclusive_range;

/// A page takes no further step once it has this many bytes or has taken this long.
const TARGET_PAGE_BYTES: usize = MAX_BATCH_BYTES;
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(2);
const MAX_PAGE_STEP_COUNT: usize = 256;

/// Returns one page of the network's records.
pub(crate) async fn list_records(
    reads: &Reads,
    mut query: ListQuery,
) -> Result<RecordPage, ReadError> {
    let _permit = reads
        .listing_permits
        .try_acquire()
        .map_err(|_| ReadError::Overloaded)?;
    query.known_ids.sort_unstable_by_key(|id| id.to_u128());
    query.known_ids.dedup();
    reads.wait_for_first_neighborhood().await;
    let started_at = Instant::now();
    let last_id = get_last_id(query.last_address);
    let mut page = RecordPage {
        records: Vec::new(),
        retractions: Vec::new(),
        uncovered_ranges: Vec::new(),
        missing_counts: Default::default(),
        next_cursor: (query.cursor <= last_id).then_some(query.cursor),
    };
    let mut page_bytes = 0;
    for _ in 0..MAX_PAGE_STEP_COUNT {
        let max_record_count = query.max_record_count.max(1) - page.records.len();
        let is_full = max_record_count == 0
            || page_bytes >= TARGET_PAGE_BYTES
            || started_at.elapsed() > TARGET_PAGE_DURATION;
        let Some(first_id) = page.next_cursor.filter(|_| !is_full) else {
            break;
        };
        let mut step_query = StepQuery {
            scope: ScanScope {
                first_id,
                last_id,
                since: query.since,
                until: query.until,
                author: query.author,
            },
            filter: query.filter.as_ref(),
            max_record_count,
            target_bytes: MAX_BATCH_BYTES,
            known_ids: &query.known_ids,
            ballot_range: AddressRange::FULL,
            known_histories: &KnownHistories::default(),
        };
        let (mut scan, undecided_ranges, missing_counts) = loop {
            let (mut scan, undecided_ranges) = run_step(reads, step_query).await;
            // The author tags of a few other records are equal.
            (scan.records)
                .retain(|record| query.author.is_none_or(|author| record.author() == author));
            let retractions = RetractionSet::from_iter(scan.records.iter().map(|it| &**it));
            (scan.records).retain(|record| retractions.find_retraction(record).is_none());
            if scan.records.len() > max_record_count {
                scan.last_id = scan.records[max_record_count - 1].id().prefix();
                scan.records.truncate(max_record_count);
            }
            // A retraction has its target's address, and must be in the same step to remove it.
            let end_address = scan.last_id.address();
            if scan.last_id < get_last_id(end_address)
                && (scan.records.last()).is_some_and(|record| record.address() == end_address)
                && scan.records[0].address() < end_address
            {
                scan.last_id = get_last_id(end_address - 1);
                scan.records.retain(|record| record.address() < end_address);
            }
            match scan.get_missing_counts() {
                Some(counts) => break (scan, undecided_ranges, counts),
                // The next step would count some records again, so this one is repeated up to its end.
                None => step_query.scope.last_id = scan.last_id,
            }
        };
        page.missing_counts
            .merge(&missing_counts, u32::saturating_add);
        append_ranges(
            &mut page.uncovered_ranges,
            undecided_ranges,
            scan.last_id.address(),
        );
        page_bytes += scan
            .records
            .iter()
            .map(|record| record.bytes().len())
            .sum::<usize>();
        page.records.append(&mut scan.records);
        page.next_cursor =
            (scan.last_id < last_id).then(|| IdPrefix::from_u128(scan.last_id.to_u128() + 1));
    }
    page.retractions = Vec::from_iter(page.records.extract_if(.., |it| it.retraction().is_some()));
    Ok(page)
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
