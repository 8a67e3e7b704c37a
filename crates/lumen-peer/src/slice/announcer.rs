//! Tells holders where this peer has replicas pending handoff that they may all lack.
//!
//! Readers ask only holders. Without an announcement, a record that was saved in another ring would
//! be `not_found` from the withdrawal of its address until its handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use lumen_core::{Address, AddressRange, PeerId, Timestamp};
use lumen_sync::RegionIndex;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::SliceManager;
use super::handoff::is_deliverable_replica;
use super::protocol::{request_handoff_state, send_announcement};
use super::resizing::UPDATE_INTERVAL;
use crate::membership::{Freshness, PeerRecord};
use lumen_completeness::{ANNOUNCEMENT_LIFETIME, Announcement, Event};
use lumen_core::RingMap;
use rand::RngExt;

/// How often the holders are looked up again and every announcement is repeated.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(ANNOUNCEMENT_LIFETIME.as_secs() / 3);
const CONCURRENT_LOOKUP_COUNT: usize = 16;
const CONCURRENT_REQUEST_COUNT: usize = 64;
/// The age at which a holder may verify an announcement, and the pause between two verifications.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(10);

/// Each holder at which an announcement may apply, with the range that it has acknowledged.
type Recipients = BTreeMap<PeerId, (Arc<PeerRecord>, Option<AddressRange>)>;

/// What this process has announced.
struct Announcer {
    process_id: u64,
    sequence_number: AtomicU64,
    recipients: Mutex<Recipients>,
}

impl SliceManager {
    /// Whether an announcement has yet to be canceled.
    pub fn is_announcing(&self) -> bool {
        self.is_announcing.load(Ordering::Relaxed)
    }
}

pub(super) async fn run_announcement_loop(slice: Arc<SliceManager>) {
    let announcer = Announcer {
        process_id: slice.environment.with_rng(|rng| rng.random()),
        sequence_number: AtomicU64::default(),
        recipients: Mutex::default(),
    };
    let request = &slice.announcement_request;
    request.notified().await;
    loop {
        slice.is_announcing.store(true, Ordering::Relaxed);
        tokio::select! {
            biased;
            () = request.notified() => {}
            () = Box::pin(announce_until_delivered(&slice, &announcer)) => {
                slice.is_announcing.store(false, Ordering::Relaxed);
                request.notified().await;
            }
        }
    }
}

/// The holder's side: while announcements withhold answers, asks their senders whether they still
/// apply. A partition can lose a cancellation, and a restarted sender has forgotten its recipients.
pub(super) async fn run_verification_loop(slice: Arc<SliceManager>) {
    loop {
        slice.verification_request.notified().await;
        let mut due =
            (slice.lock_state().completeness).list_announcements(slice.get_monotonic_time());
        due.retain(|(.., age)| *age >= VERIFICATION_INTERVAL);
        let verifications: Vec<_> = (due.into_iter())
            .map(|(sender_id, announcement, _)| {
                verify_announcement(&slice, sender_id, announcement)
            })
            .collect();
        let verifications = stream::iter(verifications).buffer_unordered(CONCURRENT_LOOKUP_COUNT);
        tokio::join!(biased; verifications.collect::<()>(), sleep(VERIFICATION_INTERVAL));
    }
}

async fn verify_announcement(slice: &SliceManager, sender_id: PeerId, announcement: Announcement) {
    if let Some(sender) = slice.membership.find_peer(sender_id).await
        && let Ok(false) = request_handoff_state(slice, &sender, announcement.range).await
    {
        slice.handle_event(Event::HandoffFinished(sender_id, announcement));
    }
}

/// Whether this peer would announce a part of `range`, or cannot tell yet.
pub(super) async fn has_undelivered_replicas(slice: &SliceManager, range: AddressRange) -> bool {
    let (is_sized, ranges) = {
        let state = slice.lock_state();
        (state.is_sized, state.undelivered_ranges.clone())
    };
    let index = slice.store.get_index();
    let find_replica = move || {
        iter_replica_addresses(&index, &ranges, range, Timestamp::MAX)
            .next()
            .is_some()
    };
    !is_sized || slice.executor().run_compute_job(find_replica).await
}

async fn announce_until_delivered(slice: &SliceManager, announcer: &Announcer) {
    // Network time can be wrong directly after a start, so only renewals apply the timestamp limit.
    let mut addresses = list_undelivered_addresses(slice, Timestamp::MAX).await;
    loop {
        let renewal_time = Instant::now() + RENEWAL_INTERVAL;
        let group_length = addresses.len().div_ceil(CONCURRENT_LOOKUP_COUNT).max(1);
        let mut holders = stream::SelectAll::new();
        for group in addresses.chunks(group_length) {
            holders.push(stream_holders(slice, group).boxed());
        }
        send_announcements(slice, announcer, holders.boxed(), &addresses).await;
        let mut announced_count = None;
        loop {
            {
                let undelivered_ranges = slice.lock_state().undelivered_ranges.clone();
                addresses.retain(|&address| undelivered_ranges.get(address).is_some());
            }
            if announced_count.replace(addresses.len()) != Some(addresses.len()) {
                let holders = Vec::from_iter(
                    announcer
                        .recipients
                        .lock()
                        .values()
                        .map(|(peer, _)| peer.clone()),
                );
                send_announcements(slice, announcer, stream::iter(holders), &addresses).await;
            }
            if addresses.is_empty() {
                return announcer.recipients.lock().clear();
            }
            sleep(UPDATE_INTERVAL).await;
            if Instant::now() >= renewal_time {
                break;
            }
        }
        for (_, acknowledged_range) in announcer.recipients.lock().values_mut() {
            *acknowledged_range = None;
        }
        addresses = list_undelivered_addresses(slice, slice.membership.get_timestamp_limit()).await;
    }
}

/// The addresses of the replicas to announce, in ascending order.
async fn list_undelivered_addresses(
    slice: &SliceManager,
    timestamp_limit: Timestamp,
) -> Vec<Address> {
    let ranges = slice.lock_state().undelivered_ranges.clone();
    let index = slice.store.get_index();
    let list_addresses = move || {
        iter_replica_addresses(&index, &ranges, AddressRange::FULL, timestamp_limit).collect()
    };
    slice.executor().run_compute_job(list_addresses).await
}

/// The addresses of the deliverable replicas that lie in both `ranges` and `bounds`.
fn iter_replica_addresses(
    index: &RegionIndex,
    ranges: &RingMap<()>,
    bounds: AddressRange,
    timestamp_limit: Timestamp,
) -> impl Iterator<Item = Address> {
    (ranges.iter_range(bounds))
        .flat_map(|(range, ())| index.iter_range(range))
        .filter(move |entry| is_deliverable_replica(entry, timestamp_limit))
        .map(|entry| entry.id.address())
}

/// Yields the holders of the ascending `addresses`, and some of their neighbors. A failed look-up
/// leaves the remaining addresses to the next renewal.
fn stream_holders(
    slice: &SliceManager,
    addresses: &[Address],
) -> impl Stream<Item = Arc<PeerRecord>> {
    let results = stream::unfold(0, move |index| async move {
        let lookup = (slice.membership).find_holders(*addresses.get(index)?, Freshness::Cached);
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
    slice: &SliceManager,
    announcer: &Announcer,
    holders: impl Stream<Item = Arc<PeerRecord>>,
    addresses: &[Address],
) {
    let mut visited_ids = BTreeSet::from([slice.identity.peer_key.peer_id()]);
    holders
        .filter(|peer| ready(visited_ids.insert(peer.peer_id())))
        .for_each_concurrent(CONCURRENT_REQUEST_COUNT, |peer| async move {
            let peer_id = peer.peer_id();
            let range = compute_enclosing_range(addresses, peer.slice.range());
            let acknowledged_range = (announcer.recipients.lock().get(&peer_id))
                .map_or(Some(AddressRange::EMPTY), |(_, range)| *range);
            if acknowledged_range == Some(range) {
                return;
            }
            announcer
                .recipients
                .lock()
                .insert(peer_id, (peer.clone(), None));
            let announcement = Announcement {
                process_id: announcer.process_id,
                sequence_number: announcer.sequence_number.fetch_add(1, Ordering::Relaxed),
                range,
            };
            if send_announcement(slice, &peer, announcement).await.is_ok() {
                announcer
                    .recipients
                    .lock()
                    .insert(peer_id, (peer, Some(range)));
            }
            if range.is_empty() {
                announcer.recipients.lock().remove(&peer_id);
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
