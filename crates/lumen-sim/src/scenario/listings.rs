//! Clients that list the network's records, and probes of the answers that claim an absence.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{Address, AddressRange, RecordId};
use lumen_peer::reads::ListQuery;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::workload::{draw_author, read_record};
use crate::checker::{ListingScope, MIN_PERSISTENCE_TIME, Observation, RECOVERY_DEADLINE};
use crate::{SimulatedPeer, UNFILTERED_QUERY};

/// The page size of `lumen export`.
const EXPORT_PAGE_RECORD_COUNT: usize = 10_000;
const PROBED_RECORD_COUNT: usize = 30;
const ABSENT_RECORD_COUNT: usize = 20;
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(10);
const CHURN_MISS_INTERVAL: Duration = Duration::from_secs(1);

/// Follows every cursor of `query`, until a page fails. Returns the uncovered ranges.
async fn list_records(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    mut query: ListQuery,
) -> Vec<AddressRange> {
    let mut uncovered_ranges = Vec::new();
    loop {
        let (peer_id, started_at) = (peer.peer_id(), cluster.simulation.get_true_time());
        let request = query.clone();
        let response = peer.call_peer(async move |peer| peer.list_records(request).await);
        let Some(Ok(page)) = response.await else {
            return uncovered_ranges;
        };
        uncovered_ranges.extend(&page.uncovered_ranges);
        cluster.simulation.record_observation(Observation::Listing {
            peer_id,
            started_at,
            scope: ListingScope {
                first_id: query.cursor,
                end_id: page.next_cursor,
                since: query.since,
                until: query.until,
                author: query.author,
            },
            ids: Vec::from_iter(
                (page.records.iter()).map(|record| RecordId::from_record_bytes(record.bytes())),
            ),
            uncovered_ranges: page.uncovered_ranges,
        });
        match page.next_cursor {
            Some(cursor) => query.cursor = cursor,
            None => return uncovered_ranges,
        }
    }
}

/// Lists every record, like `lumen export`. Returns the uncovered ranges.
pub(super) async fn export_records(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
) -> Vec<AddressRange> {
    let query = ListQuery {
        max_record_count: EXPORT_PAGE_RECORD_COUNT,
        ..UNFILTERED_QUERY
    };
    list_records(cluster, peer, query).await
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
        author: cluster.draw_bool(0.2).then(|| draw_author(cluster)),
        cursor,
        last_address: Address::MAX,
        max_record_count: cluster.draw_number(10..200),
    };
    list_records(cluster, peer, query).await;
}

/// Reads some of `ids` through random peers, and exports all records through one.
pub(super) async fn probe_records(cluster: &Cluster<'_>, ids: &[RecordId]) {
    let read_id = async |id| read_record(cluster, &cluster.choose_online_peer().await, id).await;
    let ids = cluster.choose_items(ids.to_vec(), PROBED_RECORD_COUNT);
    tokio::join!(join_all(ids.into_iter().map(read_id)), async {
        export_records(cluster, &cluster.choose_online_peer().await).await
    });
}

/// Reads a record that was never written, at `address`. Returns whether the result is definite.
async fn read_absent_record(cluster: &Cluster<'_>, address: Address) -> bool {
    let mut id = RecordId(cluster.simulation.with_rng(|rng| rng.random()));
    id.0[..4].copy_from_slice(&address.to_be_bytes());
    (read_record(cluster, &cluster.choose_online_peer().await, id).await).is_some()
}

/// Samples the rate of `unavailable` under churn alone. Never returns.
pub(super) async fn read_absent_records(cluster: &Cluster<'_>) {
    sleep(RECOVERY_DEADLINE).await;
    loop {
        let address = cluster.draw_number(0..=Address::MAX);
        tokio::join!(
            read_absent_record(cluster, address),
            sleep(CHURN_MISS_INTERVAL)
        );
    }
}

/// Looks for an address that is unavailable although the lost machines returned at `returned_at`.
/// Reads it until it is available and looks again, or until it has failed twice after the deadline.
pub(super) async fn probe_recovery(cluster: &Cluster<'_>, returned_at: Instant) {
    let deadline = returned_at + RECOVERY_DEADLINE;
    while let Some(address) = find_unavailable_address(cluster).await {
        loop {
            sleep(RECOVERY_POLL_INTERVAL).await;
            let started_at = Instant::now();
            if read_absent_record(cluster, address).await {
                break;
            }
            if started_at >= deadline {
                sleep(MIN_PERSISTENCE_TIME).await;
                read_absent_record(cluster, address).await;
                return;
            }
        }
        if Instant::now() >= deadline {
            // Reads succeed, but the listing may stay uncovered.
            if find_unavailable_address(cluster).await.is_some() {
                sleep(MIN_PERSISTENCE_TIME).await;
                find_unavailable_address(cluster).await;
            }
            return;
        }
    }
}

/// Exports the archive, and reads absent records at random addresses.
pub(super) async fn find_unavailable_address(cluster: &Cluster<'_>) -> Option<Address> {
    let peer = cluster.choose_online_peer().await;
    let reads = (0..ABSENT_RECORD_COUNT).map(async |_| {
        let address = cluster.draw_number(0..=Address::MAX);
        (!read_absent_record(cluster, address).await).then_some(address)
    });
    let (addresses, uncovered_ranges) =
        tokio::join!(join_all(reads), export_records(cluster, &peer));
    let uncovered_addresses = uncovered_ranges.into_iter().map(AddressRange::start);
    cluster.choose_item(&Vec::from_iter(
        addresses.into_iter().flatten().chain(uncovered_addresses),
    ))
}
