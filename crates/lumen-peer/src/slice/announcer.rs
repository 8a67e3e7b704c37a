//! Tells holders where this peer has replicas pending handoff that they may all lack.
//!
//! Readers ask only holders. Without an announcement, a record that was saved in another ring would
//! be `not_found` from the withdrawal of its address until its handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use lumen_core::{Address, AddressRange, PeerId, Timestamp};
use lumen_sync::RegionIndex;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::announcements::ANNOUNCEMENT_LIFETIME;
use super::handoff::is_deliverable_replica;
use super::protocol::{announce_pending_range, request_handoff_state};
use crate::membership::{Freshness, PeerRecord};
use crate::node::Node;
use lumen_core::RingMap;

/// How often the holders are looked up again and every announcement is repeated.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(ANNOUNCEMENT_LIFETIME.as_secs() / 3);
/// How often delivered ranges are removed from the announcements.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const CONCURRENT_LOOKUP_COUNT: usize = 16;
const CONCURRENT_REQUEST_COUNT: usize = 64;
/// The age at which a holder may verify an announcement, and the pause between two verifications.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(10);

/// Each holder at which an announcement may apply, with the range that it has acknowledged.
type Recipients = Mutex<BTreeMap<PeerId, (Arc<PeerRecord>, Option<AddressRange>)>>;

pub(super) async fn run_announcement_loop(node: Arc<Node>) {
    let recipients = Recipients::default();
    let request = &node.slice.announcement_request;
    request.notified().await;
    loop {
        tokio::select! {
            biased;
            () = request.notified() => {}
            () = Box::pin(announce_until_delivered(&node, &recipients)) => request.notified().await,
        }
    }
}

/// The holder's side: while announcements withhold answers, asks their senders whether they still
/// apply. A partition can lose a cancellation, and a restarted sender has forgotten its recipients.
pub(super) async fn run_verification_loop(node: Arc<Node>) {
    loop {
        node.slice.verification_request.notified().await;
        let mut due = (node.slice.announcements.lock()).list_applying(Instant::now());
        due.retain(|(.., received_at)| received_at.elapsed() >= VERIFICATION_INTERVAL);
        let verifications: Vec<_> = (due.into_iter())
            .map(|(sender_id, range, time)| verify_announcement(&node, sender_id, range, time))
            .collect();
        let verifications = stream::iter(verifications).buffer_unordered(CONCURRENT_LOOKUP_COUNT);
        tokio::join!(biased; verifications.collect::<()>(), sleep(VERIFICATION_INTERVAL));
    }
}

async fn verify_announcement(
    node: &Node,
    sender_id: PeerId,
    range: AddressRange,
    received_at: Instant,
) {
    if let Some(sender) = node.membership.find_peer(sender_id).await
        && let Ok(false) = request_handoff_state(node, &sender, range).await
    {
        (node.slice.announcements.lock()).cancel_unchanged(sender_id, received_at, Instant::now());
    }
}

/// Whether this peer would announce a part of `range`, or cannot tell yet.
pub(super) async fn has_undelivered_replicas(node: &Node, range: AddressRange) -> bool {
    let (is_sized, ranges) = {
        let state = node.slice.lock_state();
        (state.is_sized, state.undelivered_ranges.clone())
    };
    let index = node.store.get_index();
    let find_replica = move || {
        iter_replica_addresses(&index, &ranges, range, Timestamp::MAX)
            .next()
            .is_some()
    };
    !is_sized || node.executor().run_compute_job(find_replica).await
}

async fn announce_until_delivered(node: &Node, recipients: &Recipients) {
    // Network time can be wrong directly after a start, so only renewals apply the admission limit.
    let mut addresses = list_undelivered_addresses(node, Timestamp::MAX).await;
    loop {
        let renewal_time = Instant::now() + RENEWAL_INTERVAL;
        let group_length = addresses.len().div_ceil(CONCURRENT_LOOKUP_COUNT).max(1);
        let mut holders = stream::SelectAll::new();
        for group in addresses.chunks(group_length) {
            holders.push(stream_holders(node, group).boxed());
        }
        send_announcements(node, recipients, holders.boxed(), &addresses).await;
        let mut announced_count = None;
        loop {
            {
                let undelivered_ranges = node.slice.lock_state().undelivered_ranges.clone();
                addresses.retain(|&address| undelivered_ranges.get(address).is_some());
            }
            if announced_count.replace(addresses.len()) != Some(addresses.len()) {
                let holders =
                    Vec::from_iter(recipients.lock().values().map(|(peer, _)| peer.clone()));
                send_announcements(node, recipients, stream::iter(holders), &addresses).await;
            }
            if addresses.is_empty() {
                return recipients.lock().clear();
            }
            sleep(UPDATE_INTERVAL).await;
            if Instant::now() >= renewal_time {
                break;
            }
        }
        for (_, acknowledged_range) in recipients.lock().values_mut() {
            *acknowledged_range = None;
        }
        addresses = list_undelivered_addresses(node, node.membership.get_admission_limit()).await;
    }
}

/// The addresses of the replicas to announce, in ascending order.
async fn list_undelivered_addresses(node: &Node, admission_limit: Timestamp) -> Vec<Address> {
    let ranges = node.slice.lock_state().undelivered_ranges.clone();
    let index = node.store.get_index();
    let list_addresses = move || {
        iter_replica_addresses(&index, &ranges, AddressRange::FULL, admission_limit).collect()
    };
    node.executor().run_compute_job(list_addresses).await
}

/// The addresses of the deliverable replicas that lie in both `ranges` and `bounds`.
fn iter_replica_addresses(
    index: &RegionIndex,
    ranges: &RingMap<()>,
    bounds: AddressRange,
    admission_limit: Timestamp,
) -> impl Iterator<Item = Address> {
    (ranges.iter_range(bounds))
        .flat_map(|(range, ())| index.iter_range(range))
        .filter(move |entry| is_deliverable_replica(entry, admission_limit))
        .map(|entry| entry.id.address())
}

/// Yields the holders of the ascending `addresses`, and some of their neighbors. A failed look-up
/// leaves the remaining addresses to the next renewal.
fn stream_holders(node: &Node, addresses: &[Address]) -> impl Stream<Item = Arc<PeerRecord>> {
    let results = stream::unfold(0, move |index| async move {
        let lookup = (node.membership).find_holders(*addresses.get(index)?, Freshness::Cached);
        let holders = lookup.await.ok()?;
        let covered_count = (addresses[index + 1..].iter())
            .take_while(|&&address| holders.range.contains(address))
            .count();
        Some((
            stream::iter(holders.peers.clone()),
            index + 1 + covered_count,
        ))
    });
    results.flatten()
}

/// Sends each of `holders` the range of the `addresses` in its slice, unless it has that range.
async fn send_announcements(
    node: &Node,
    recipients: &Recipients,
    holders: impl Stream<Item = Arc<PeerRecord>>,
    addresses: &[Address],
) {
    let mut visited_ids = BTreeSet::from([node.identity.peer_key.peer_id()]);
    holders
        .filter(|peer| ready(visited_ids.insert(peer.peer_id())))
        .for_each_concurrent(CONCURRENT_REQUEST_COUNT, |peer| async move {
            let peer_id = peer.peer_id();
            let range = compute_enclosing_range(addresses, peer.slice.range());
            let acknowledged_range = (recipients.lock().get(&peer_id))
                .map_or(Some(AddressRange::EMPTY), |(_, range)| *range);
            if acknowledged_range == Some(range) {
                return;
            }
            recipients.lock().insert(peer_id, (peer.clone(), None));
            if announce_pending_range(node, &peer, range).await.is_ok() {
                recipients.lock().insert(peer_id, (peer, Some(range)));
            }
            if range.is_empty() {
                recipients.lock().remove(&peer_id);
            }
        })
        .await;
}

/// The shortest part of `slice_range` that contains all of the ascending `addresses` within it.
fn compute_enclosing_range(addresses: &[Address], slice_range: AddressRange) -> AddressRange {
    let find_index = |bound| addresses.partition_point(|&address| u64::from(address) < bound);
    let parts: Vec<&[Address]> = (slice_range.iter_intervals())
        .map(|interval| &addresses[find_index(interval.start)..find_index(interval.end)])
        .collect();
    let mut contained = parts.into_iter().flatten();
    contained.next().map_or(AddressRange::EMPTY, |first| {
        let last = contained.next_back().unwrap_or(first);
        AddressRange::new(*first, u64::from(last.wrapping_sub(*first)) + 1)
    })
}
