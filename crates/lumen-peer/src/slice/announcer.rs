//! Tells holders where this peer has replicas pending handoff that they may all lack.
//!
//! Readers ask the holders and the announcers that those name. Without an announcement, a record
//! that the remaining holders lack would be `not_found` from the withdrawal of its address until its handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use lumen_core::ranges::split_at_boundaries;
use lumen_core::{Address, AddressRange, PeerId};
use lumen_sync::RegionIndex;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::SliceManager;
use super::manager::Withdrawal;
use super::protocol::{request_handoff_state, send_announcement};
use super::resizing::UPDATE_INTERVAL;
use crate::membership::{Freshness, PeerRecord};
use lumen_completeness::{ANNOUNCEMENT_LIFETIME, Announcement, Event, WRITE_QUORUM};
use lumen_core::RingMap;
use rand::RngExt;

/// How often the holders are looked up again and every announcement is repeated.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(ANNOUNCEMENT_LIFETIME.as_secs() / 3);
/// The pause after a failed look-up, or after too few holders have acknowledged an announcement.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the timeouts in one group of addresses, so that a pass ends before its announcements expire.
const MAX_FAILED_LOOKUP_COUNT: usize = 3;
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
    renewed_at: Mutex<Instant>,
}

impl Announcer {
    /// Once per [`RENEWAL_INTERVAL`], marks every announcement as unacknowledged and returns true.
    fn start_renewal_if_due(&self) -> bool {
        let mut renewed_at = self.renewed_at.lock();
        let is_due = renewed_at.elapsed() >= RENEWAL_INTERVAL;
        if is_due {
            *renewed_at = Instant::now();
            (self.recipients.lock().values_mut()).for_each(|(_, range)| *range = None);
        }
        is_due
    }
}

impl SliceManager {
    /// Whether an announcement has yet to be canceled.
    pub fn is_announcing(&self) -> bool {
        self.is_announcing.load(Ordering::Relaxed)
    }

    /// The received and inherited announcements that overlap `range`, with their senders.
    pub fn list_announcements(&self, range: AddressRange) -> Vec<(PeerId, Announcement)> {
        let completeness = &self.lock_state().completeness;
        (completeness
            .list_announcements(self.get_monotonic_time())
            .into_iter())
        .map(|(sender_id, announcement, _)| (sender_id, announcement))
        .chain(completeness.list_inherited_announcements())
        .filter(|(_, announcement)| announcement.range.overlaps(range))
        .collect()
    }

    /// Takes over another holder's [`Self::list_announcements`].
    pub fn inherit_announcements(&self, announcements: Vec<(PeerId, Announcement)>) {
        if !announcements.is_empty() {
            self.handle_event(Event::AnnouncementsInherited(announcements));
            self.verification_request.notify_one();
        }
    }
}

pub(super) async fn run_announcement_loop(slice: Arc<SliceManager>) {
    let announcer = Announcer {
        process_id: slice.environment.with_rng(|rng| rng.random()),
        sequence_number: AtomicU64::default(),
        recipients: Mutex::default(),
        renewed_at: Mutex::new(Instant::now()),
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
/// Inherited announcements have no other end, so they are verified also without a read.
pub(super) async fn run_verification_loop(slice: Arc<SliceManager>) {
    loop {
        let inherited = (slice.lock_state().completeness).list_inherited_announcements();
        let received =
            (slice.lock_state().completeness).list_announcements(slice.get_monotonic_time());
        let verifications: Vec<_> = (received.into_iter())
            .filter(|(.., age)| *age >= VERIFICATION_INTERVAL)
            .map(|(sender_id, announcement, _)| (sender_id, announcement, false))
            .chain(inherited.iter().map(|&(id, it)| (id, it, true)))
            .map(|(sender_id, announcement, is_inherited)| {
                verify_announcement(&slice, sender_id, announcement, is_inherited)
            })
            .collect();
        if !verifications.is_empty() {
            let verifications =
                stream::iter(verifications).buffer_unordered(CONCURRENT_LOOKUP_COUNT);
            tokio::join!(biased; verifications.collect::<()>(), sleep(VERIFICATION_INTERVAL));
        }
        if inherited.is_empty() {
            slice.verification_request.notified().await;
        }
    }
}

async fn verify_announcement(
    slice: &SliceManager,
    sender_id: PeerId,
    announcement: Announcement,
    is_inherited: bool,
) {
    let has_ended = if sender_id == slice.identity.peer_key.peer_id() {
        !has_undelivered_replicas(slice, announcement.range).await
    } else {
        match slice.membership.try_find_peer(sender_id).await {
            Ok(Some(sender)) => {
                let state = request_handoff_state(slice, &sender, announcement.range).await;
                matches!(state, Ok(false))
            }
            Ok(None) => is_inherited,
            Err(_) => false,
        }
    };
    if has_ended {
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
        iter_replica_addresses(&index, &ranges, range)
            .next()
            .is_some()
    };
    !is_sized || slice.executor().run_compute_job(find_replica).await
}

async fn announce_until_delivered(slice: &SliceManager, announcer: &Announcer) {
    let withdrawal_count = slice.lock_state().withdrawal_count;
    let mut addresses = list_undelivered_addresses(slice).await;
    let (mut is_announced, mut previous_input) = (false, None);
    loop {
        if announcer.start_renewal_if_due() {
            addresses = list_undelivered_addresses(slice).await;
            (is_announced, previous_input) = (false, None);
        }
        let undelivered_ranges = slice.lock_state().undelivered_ranges.clone();
        addresses.retain(|&address| undelivered_ranges.get(address).is_some());
        if !is_announced && announce_to_holders(slice, announcer, &addresses).await {
            is_announced = true;
            let mut state = slice.lock_state();
            if state.withdrawal_count == withdrawal_count && !state.unannounced_range.is_empty() {
                state.unannounced_range = AddressRange::EMPTY;
                slice.publish_slice(&state);
            }
        }
        // Deliveries narrow the ranges, and neighbors that join or grow become holders.
        let neighborhood = slice.membership.get_neighborhood();
        let is_unchanged = (previous_input.replace((addresses.len(), neighborhood.clone())))
            .is_some_and(|(count, previous)| {
                count == addresses.len() && Arc::ptr_eq(&previous, &neighborhood)
            });
        if !is_unchanged {
            let mut peers = neighborhood.neighbors.clone();
            peers.extend((announcer.recipients.lock().values()).map(|(peer, _)| peer.clone()));
            send_announcements(slice, announcer, stream::iter(peers), &addresses).await;
        }
        if addresses.is_empty() {
            let mut state = slice.lock_state();
            // The gaps between the delivered replicas remain, and would include later own records.
            if state.withdrawal_count == withdrawal_count {
                state.undelivered_ranges = RingMap::default();
                slice.persistence_request.notify_one();
            }
            return announcer.recipients.lock().clear();
        }
        sleep(if is_announced {
            UPDATE_INTERVAL
        } else {
            RETRY_INTERVAL
        })
        .await;
    }
}

/// Looks up the holders of the ascending `addresses` and sends them their announcements. Returns
/// whether every proof of absence would include a holder that has one.
async fn announce_to_holders(
    slice: &SliceManager,
    announcer: &Announcer,
    addresses: &[Address],
) -> bool {
    let group_length = addresses.len().div_ceil(CONCURRENT_LOOKUP_COUNT).max(1);
    let mut lookups = stream::SelectAll::new();
    for group in addresses.chunks(group_length) {
        lookups.push(stream_holders(slice, group).boxed());
    }
    let (mut holders, mut has_lookup_failed) = (BTreeMap::new(), false);
    let peers = lookups.flat_map(|result| {
        has_lookup_failed |= result.is_none();
        let peers = result.unwrap_or_default();
        holders.extend(peers.iter().map(|peer| (peer.peer_id(), peer.clone())));
        stream::iter(peers)
    });
    send_announcements(slice, announcer, peers.boxed(), addresses).await;
    let recipients = announcer.recipients.lock();
    let (informed, uninformed): (Vec<_>, Vec<_>) = (holders.values()).partition(|peer| {
        (recipients.get(&peer.peer_id())).is_some_and(|(_, range)| range.is_some())
    });
    let has_informed_quorum = |part: AddressRange| {
        let covering = informed
            .iter()
            .filter(|peer| peer.slice.range().overlaps(part));
        compute_enclosing_range(addresses, part).is_empty()
            || BTreeSet::from_iter(covering.map(|peer| &peer.machine_id)).len() >= WRITE_QUORUM
    };
    let boundaries = informed.iter().map(|peer| peer.slice.range());
    !has_lookup_failed
        && (uninformed.iter())
            .map(|peer| compute_enclosing_range(addresses, peer.slice.range()))
            .filter(|range| !range.is_empty())
            .flat_map(|range| split_at_boundaries(range, boundaries.clone()))
            .all(has_informed_quorum)
}

/// The addresses of the replicas to announce, in ascending order.
async fn list_undelivered_addresses(slice: &SliceManager) -> Vec<Address> {
    let ranges = slice.lock_state().undelivered_ranges.clone();
    let index = slice.store.get_index();
    let list_addresses =
        move || iter_replica_addresses(&index, &ranges, AddressRange::FULL).collect();
    slice.executor().run_compute_job(list_addresses).await
}

/// The addresses of the replicas that lie in both `ranges` and `bounds`. Their timestamps do not
/// matter, because this peer's network time may be wrong.
fn iter_replica_addresses(
    index: &RegionIndex,
    ranges: &RingMap<Withdrawal>,
    bounds: AddressRange,
) -> impl Iterator<Item = Address> {
    (ranges.iter_range(bounds))
        .flat_map(|(range, withdrawal)| {
            (index.iter_range(range)).filter(|entry| withdrawal.includes_entry(entry))
        })
        .map(|entry| entry.id.address())
}

/// Yields the holders of the ascending `addresses`, and some of their neighbors. A failed look-up
/// yields `None`, and skips a part of the addresses.
fn stream_holders(
    slice: &SliceManager,
    addresses: &[Address],
) -> impl Stream<Item = Option<Vec<Arc<PeerRecord>>>> {
    stream::unfold(0, move |index| async move {
        // A cached look-up could name only holders that are withdrawing too.
        let lookup = (slice.membership).find_holders(*addresses.get(index)?, Freshness::Fresh);
        let Ok(holders) = lookup.await else {
            return Some((
                None,
                index + addresses.len().div_ceil(MAX_FAILED_LOOKUP_COUNT),
            ));
        };
        let covered_count = (addresses[index + 1..].iter())
            .take_while(|&&address| holders.range.contains(address))
            .count();
        Some((Some(holders.peers.clone()), index + 1 + covered_count))
    })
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
            // A later record can come from a new process, which may have lost the announcement.
            let acknowledged_range = (announcer.recipients.lock().get(&peer_id))
                .map_or(Some(AddressRange::EMPTY), |(recipient, range)| {
                    range.filter(|_| recipient.version >= peer.version)
                });
            if acknowledged_range == Some(range) {
                return;
            }
            announcer
                .recipients
                .lock()
                .insert(peer_id, (peer.clone(), None));
            let was_reconciled = (slice.lock_state().undelivered_ranges)
                .iter_range(range)
                .all(|(_, withdrawal)| withdrawal.was_reconciled);
            let announcement = Announcement {
                process_id: announcer.process_id,
                sequence_number: announcer.sequence_number.fetch_add(1, Ordering::Relaxed),
                range,
                was_reconciled,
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
