//! Lists records through a peer, as a client that follows every cursor.

use lumen_core::{AddressRange, RecordId};
use lumen_peer::reads::ListQuery;

use crate::SimulatedPeer;

/// A query for every record, in small pages.
pub const UNFILTERED_QUERY: ListQuery = ListQuery::new(37);

/// Returns the IDs and the uncovered ranges of all pages.
pub async fn list_all_pages(
    peer: &SimulatedPeer,
    mut query: ListQuery,
) -> (Vec<RecordId>, Vec<AddressRange>) {
    let (mut ids, mut uncovered_ranges) = (Vec::new(), Vec::new());
    loop {
        let page = peer.peer().list_records(query.clone()).await.unwrap();
        assert!(page.records.len() <= query.max_record_count);
        ids.extend(page.records.iter().map(|record| record.id()));
        uncovered_ranges.extend(page.uncovered_ranges);
        match page.next_cursor {
            Some(cursor) => query.cursor = cursor,
            None => return (ids, uncovered_ranges),
        }
    }
}
