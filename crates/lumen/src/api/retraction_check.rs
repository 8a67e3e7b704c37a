//! Removes from a page the retractions that have no effect.
//!
//! Anyone can sign a retraction, and only its target shows whose counts. A client that reports a
//! withdrawal of a known record therefore needs a quorum's word that the record is gone.

use std::collections::BTreeSet;

use lumen_core::ranges::RangeSet;
use lumen_core::{AddressRange, IdPrefix, RecordId, VerifiedRecord};
use lumen_peer::Peer;
use lumen_peer::reads::{ListQuery, ListingPage, ReadError};
use lumen_store::RetractionSet;

use crate::ring_walk::get_first_id;

/// Up to this many targets are listed at their own addresses, and more in one range.
const MAX_SEPARATE_LISTING_COUNT: usize = 16;

/// `page` answers `query`. Afterward, no target of its retractions is among its records, in an uncovered
/// range, or a known record that still exists.
pub(super) async fn remove_ineffective_retractions(
    peer: &Peer,
    query: &ListQuery,
    page: &mut ListingPage,
) -> Result<(), ReadError> {
    let get_target = |record: &VerifiedRecord| record.retraction().expect("it is one").target;
    let targets = page
        .retractions
        .iter()
        .map(|record| get_target(record).prefix());
    let known_targets =
        BTreeSet::from_iter(targets.filter(|id| query.known_ids.binary_search(id).is_ok()));
    let mut existing_ids = BTreeSet::<RecordId>::from_iter(page.records.iter().map(|it| it.id()));
    let mut uncovered_ranges = page.uncovered_ranges.clone();
    if let Some(last_target) = known_targets.last() {
        let retractions = RetractionSet::from_iter(page.retractions.iter().map(|it| &**it));
        let listed_ids = page
            .records
            .iter()
            .chain(&page.retractions)
            .map(|it| it.id().prefix());
        let other_ids = (query.known_ids.iter().copied())
            .take_while(|id| id.address() <= last_target.address())
            .filter(|id| !known_targets.contains(id));
        let known_ids = Vec::from_iter(other_ids.chain(listed_ids));
        let addresses = Vec::from_iter(known_targets.iter().map(|id| id.address()));
        let group_length = match addresses.len() {
            ..=MAX_SEPARATE_LISTING_COUNT => 1,
            count => count,
        };
        for group in addresses.chunks(group_length) {
            let (first_address, last_address) = (group[0], group[group.len() - 1]);
            let mut cursor = Some(get_first_id(first_address));
            while let Some(first_id) = cursor {
                let is_in_range = |id: &&IdPrefix| first_id <= **id && id.address() <= last_address;
                let target_query = ListQuery {
                    cursor: first_id,
                    last_address,
                    known_ids: known_ids.iter().filter(is_in_range).copied().collect(),
                    filter: query.filter.clone(),
                    ..*query
                };
                let found = peer.list_records(target_query).await?;
                // A holder that lacks the retraction still lists its target.
                let records =
                    (found.records.iter()).filter(|it| retractions.find_retraction(it).is_none());
                existing_ids.extend(records.map(|record| record.id()));
                uncovered_ranges.extend(found.uncovered_ranges);
                cursor = found.next_cursor;
            }
        }
    }
    let mut unconfirmed = Vec::from_iter(page.retractions.extract_if(.., |record| {
        existing_ids.contains(&get_target(record))
            || uncovered_ranges
                .iter()
                .any(|range| range.contains(record.address()))
    }));
    unconfirmed.retain(|record| !existing_ids.contains(&get_target(record)));
    let mut ranges = RangeSet::from_iter(page.uncovered_ranges.drain(..));
    unconfirmed
        .iter()
        .for_each(|it| ranges.insert(AddressRange::new(it.address(), 1)));
    page.uncovered_ranges.extend(ranges.iter());
    Ok(())
}
