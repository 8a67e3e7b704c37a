//! Clients that list the network's records, and probes of the answers that claim an absence.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, IdPrefix, RecordId};
use lumen_peer::reads::ListQuery;
use lumen_query::FilterOptions;
use rand::RngExt;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::workload::{draw_author, read_record};
use crate::checker::{ListingScope, Observation, RECOVERY_DEADLINE};
use crate::{SimulatedPeer, UNFILTERED_QUERY};

/// It has the page size of `lumen export`.
const EXPORT_QUERY: ListQuery = {
    let mut query = UNFILTERED_QUERY;
    query.max_record_count = 10_000;
    query
};
const PROBED_RECORD_COUNT: usize = 30;
const ABSENT_RECORD_COUNT: usize = 20;
const CHURN_MISS_INTERVAL: Duration = Duration::from_secs(1);
/// The number of values of the payload field `c`.
const CATEGORY_COUNT: u8 = 3;
/// Longer payloads stay incompressible, which the faults of slow links rely on.
const CATEGORIZED_PAYLOAD_BYTES: RangeInclusive<usize> = 16..=300;
/// The mean number of incremental listings in one phase.
const UPDATE_COUNT: u32 = 8;

/// The start of each payload of `category`, by which the checker judges without the filter's code.
fn format_payload_prefix(category: u8) -> String {
    format!(r#"{{"c":{category},"x":""#)
}

/// Turns a short, random `payload` into a JSON object with a category.
pub(super) fn add_category(payload: &mut [u8]) {
    if CATEGORIZED_PAYLOAD_BYTES.contains(&payload.len()) {
        let prefix = format_payload_prefix(payload[0] % CATEGORY_COUNT);
        let letters = payload[prefix.len() + 2..]
            .iter()
            .map(|byte| b'a' + byte % 26);
        let object = Vec::from_iter(prefix.bytes().chain(letters).chain(*b"\"}"));
        payload.copy_from_slice(&object);
    }
}

/// A client's query. Its `known_ids` grow with each page, as the cursor of an incremental listing does.
pub(super) struct ListingQuery {
    query: ListQuery,
    payload_prefix: String,
}

impl ListingQuery {
    /// Adds an author and a filter to `query`, each with the given `probability`.
    fn draw(cluster: &Cluster<'_>, mut query: ListQuery, probability: f64) -> Self {
        query.author = cluster.draw_bool(probability).then(|| draw_author(cluster));
        let category =
            (cluster.draw_bool(probability)).then(|| cluster.draw_number(0..CATEGORY_COUNT));
        let options = FilterOptions {
            equalities: Vec::from_iter(category.map(|category| format!("c={category}"))),
            ..FilterOptions::default()
        };
        query.filter = options.build_filter().expect("the filter is valid");
        let payload_prefix = category.map_or(String::new(), format_payload_prefix);
        Self {
            query,
            payload_prefix,
        }
    }

    /// Follows every cursor, until a page fails. Returns the uncovered ranges.
    async fn list_records(
        &mut self,
        cluster: &Cluster<'_>,
        peer: &SimulatedPeer,
    ) -> Vec<AddressRange> {
        let (mut query, mut uncovered_ranges) = (self.query.clone(), Vec::new());
        query.known_ids.sort_unstable();
        loop {
            let (peer_id, started_at) = (peer.peer_id(), cluster.simulation.get_true_time());
            let request = query.clone();
            let response = peer.call_peer(async move |peer| peer.list_records(request).await);
            let Some(Ok(page)) = response.await else {
                return uncovered_ranges;
            };
            uncovered_ranges.extend(&page.uncovered_ranges);
            let mut records = Vec::from_iter(&page.records);
            for retraction in page.retractions.iter().chain(&page.unmatched_retractions) {
                records.insert(
                    records.partition_point(|it| it.id() < retraction.id()),
                    retraction,
                );
            }
            let records = records.into_iter();
            let ids =
                Vec::from_iter(records.map(|record| RecordId::from_record_bytes(record.bytes())));
            (self.query.known_ids).extend(ids.iter().map(RecordId::prefix));
            let is_in_page = |id: &IdPrefix| page.next_cursor.is_none_or(|end_id| *id < end_id);
            let known_count = query.known_ids.partition_point(is_in_page);
            cluster.simulation.record_observation(Observation::Listing {
                peer_id,
                started_at,
                scope: ListingScope {
                    first_id: query.cursor,
                    end_id: page.next_cursor,
                    since: query.since,
                    until: query.until,
                    author: query.author,
                    payload_prefix: self.payload_prefix.clone(),
                    known_ids: query.known_ids.drain(..known_count).collect(),
                },
                ids,
                uncovered_ranges: page.uncovered_ranges,
            });
            match page.next_cursor {
                Some(cursor) => query.cursor = cursor,
                None => return uncovered_ranges,
            }
        }
    }
}

/// Lists every record, like `lumen export`. Returns the uncovered ranges.
pub(super) async fn export_records(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
) -> Vec<AddressRange> {
    let mut listing = ListingQuery {
        query: EXPORT_QUERY,
        payload_prefix: String::new(),
    };
    listing.list_records(cluster, peer).await
}

/// Lists the records from a random cursor on, with random filters and a random page size.
pub(super) async fn list_random_records(cluster: &Cluster<'_>, peer: &SimulatedPeer) {
    let now = cluster.simulation.get_true_time();
    let draw_time = |seconds| {
        let age = Duration::from_secs(cluster.draw_number(seconds));
        cluster.draw_bool(0.2).then(|| now.saturating_sub(age))
    };
    let cursor = RecordId(cluster.simulation.with_rng(|rng| rng.random())).prefix();
    let query = ListQuery {
        since: draw_time(30..2000),
        until: draw_time(0..30),
        cursor,
        max_record_count: cluster.draw_number(10..200),
        ..UNFILTERED_QUERY
    };
    let mut listing = ListingQuery::draw(cluster, query, 0.3);
    listing.list_records(cluster, peer).await;
}

/// The incremental listings of two clients: of every record, and of a random selection.
pub(super) fn create_copies(cluster: &Cluster<'_>) -> [ListingQuery; 2] {
    let paged_query = ListQuery {
        max_record_count: cluster.draw_number(5..100),
        ..UNFILTERED_QUERY
    };
    [(EXPORT_QUERY, 0.0), (paged_query, 0.5)]
        .map(|(query, probability)| ListingQuery::draw(cluster, query, probability))
}

/// Keeps running `copies` through random peers, several times per `duration`. Never returns.
pub(super) async fn update_copies(
    cluster: &Cluster<'_>,
    copies: &mut [ListingQuery],
    duration: Duration,
) {
    for index in (0..copies.len()).cycle() {
        sleep((duration / UPDATE_COUNT).mul_f64(cluster.draw_number(0.0..2.0))).await;
        let peer = cluster.choose_online_peer().await;
        copies[index].list_records(cluster, &peer).await;
    }
}

/// Reads some of `ids` through random peers, and exports all records through one.
pub(super) async fn probe_records(cluster: &Cluster<'_>, ids: &[RecordId]) {
    let read_id = async |id| read_record(cluster, &cluster.choose_online_peer().await, id).await;
    let ids = cluster.choose_items(ids.to_vec(), PROBED_RECORD_COUNT);
    tokio::join!(join_all(ids.into_iter().map(read_id)), async {
        export_records(cluster, &cluster.choose_online_peer().await).await
    });
}

/// Reads a record that was never written. Returns whether the result is definite.
pub(super) async fn read_absent_record(cluster: &Cluster<'_>) -> bool {
    let id = RecordId(cluster.simulation.with_rng(|rng| rng.random()));
    (read_record(cluster, &cluster.choose_online_peer().await, id).await).is_some()
}

/// Samples the rate of `unavailable` under churn alone. Never returns.
pub(super) async fn read_absent_records(cluster: &Cluster<'_>) {
    sleep(RECOVERY_DEADLINE).await;
    loop {
        tokio::join!(read_absent_record(cluster), sleep(CHURN_MISS_INTERVAL));
    }
}

/// Exports the archive, and reads absent records at random addresses. Returns whether every answer
/// is definite.
pub(super) async fn are_answers_definite(cluster: &Cluster<'_>) -> bool {
    let peer = cluster.choose_online_peer().await;
    let reads = (0..ABSENT_RECORD_COUNT).map(|_| read_absent_record(cluster));
    let (results, uncovered_ranges) = tokio::join!(join_all(reads), export_records(cluster, &peer));
    uncovered_ranges.is_empty() && !results.contains(&false)
}
