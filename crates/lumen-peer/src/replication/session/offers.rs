//! Selects the offered records that fit the store, and that neither a push nor another round is
//! about to deliver.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use lumen_core::{AddressRange, IdPrefix, Subject};
use lumen_store::{REPLICA_OVERHEAD_BYTES, Store, StoreError};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use super::Session;
use super::send_queue::MAX_UNANSWERED_OFFERS;
use crate::arrivals::MAX_ARRIVAL_AGE;
use crate::replication::frame::{Bitmap, Offer, OfferSelection, Purpose};
use crate::replication::resources::Claims;
use crate::replication::{Replication, SyncError};

/// Past this number, records are requested without a claim and can arrive twice.
const MAX_CLAIM_COUNT: usize = 1 << 16;
/// Half of the time for which the sender of a probe waits.
const PROBE_VERIFICATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Releases one session's claims when dropped.
struct ClaimOwner<'a> {
    claims: &'a Claims,
    number: u64,
}

impl<'a> ClaimOwner<'a> {
    fn new(claims: &'a Claims) -> Self {
        Self {
            claims,
            number: claims.next_owner.fetch_add(1, Ordering::Relaxed),
        }
    }

    /// Claims `ids`, and returns those that another session has claimed or has just stored.
    fn claim_ids(
        &self,
        ids: &BTreeSet<IdPrefix>,
        is_stored: impl Fn(&IdPrefix) -> bool,
    ) -> BTreeSet<IdPrefix> {
        let mut foreign_ids = BTreeSet::new();
        self.claims.owners.send_if_modified(|owners| {
            for id in ids {
                if owners.contains_key(id) || is_stored(id) {
                    foreign_ids.insert(*id);
                } else if owners.len() < MAX_CLAIM_COUNT {
                    owners.insert(*id, self.number);
                }
            }
            false
        });
        foreign_ids
    }
}

impl Drop for ClaimOwner<'_> {
    fn drop(&mut self) {
        self.claims
            .owners
            .send_modify(|owners| owners.retain(|_, owner| *owner != self.number));
    }
}

/// The room that `record_count` replicas of `byte_count` in all take.
pub(super) fn compute_cost(record_count: u32, byte_count: u32) -> u64 {
    u64::from(byte_count) + u64::from(record_count) * REPLICA_OVERHEAD_BYTES
}

/// Removes from `missing_ids`, and returns, the records that lie outside `accepted_range` or do not
/// fit the store.
fn decline_records(
    replication: &Replication,
    offer: &Offer,
    accepted_range: AddressRange,
    purpose: Purpose,
    missing_ids: &mut BTreeSet<IdPrefix>,
) -> Bitmap {
    let reserved_bytes = replication.resources.reserved_bytes.load(Ordering::Relaxed);
    let store = &replication.services.store;
    let has_disk_failed = store.has_disk_failed();
    let [bulk_room_bytes, voting_room_bytes] =
        [store.get_bulk_room_bytes(), store.get_voting_room_bytes()]
            .map(|it| it.saturating_sub(reserved_bytes) * u64::from(!has_disk_failed));
    // The headroom goes only to the records that others wait for before they can make room.
    let urgent_range = match purpose {
        Purpose::Spread => AddressRange::FULL,
        Purpose::Collect | Purpose::CatchUp => replication.slice.get_essential_range(),
        _ => AddressRange::EMPTY,
    };
    let mut selected_bytes = 0;
    let mut declined = Bitmap::default();
    let mut addresses = Vec::new();
    for (index, (id, byte_count)) in offer.iter().enumerate() {
        if !missing_ids.contains(id) {
            continue;
        }
        let room_bytes = match urgent_range.contains(id.address()) {
            true => voting_room_bytes,
            false => bulk_room_bytes,
        };
        let cost = compute_cost(1, *byte_count);
        let is_exempt = || !has_disk_failed && store.may_be_exempt(id, *byte_count as usize);
        if accepted_range.contains(id.address())
            && (selected_bytes + cost <= room_bytes || is_exempt())
        {
            selected_bytes += cost;
        } else {
            declined.insert(index);
            addresses.push(id.address());
            missing_ids.remove(id);
        }
    }
    if !addresses.is_empty() {
        (replication.slice).report_unstored_records(addresses.iter().copied());
        addresses.retain(|address| accepted_range.contains(*address));
        replication
            .slice
            .report_room_shortage(&addresses, bulk_room_bytes);
    }
    declined
}

fn create_selection(
    offer: &Offer,
    requested_ids: &BTreeSet<IdPrefix>,
    declined: Bitmap,
    withdrawn: &BTreeSet<Subject>,
) -> OfferSelection {
    let mut requested = Bitmap::default();
    (0..offer.len())
        .filter(|&index| requested_ids.contains(&offer[index].0))
        .for_each(|index| requested.insert(index));
    let mut withdrawn = Vec::from_iter(withdrawn.iter().copied());
    if !withdrawn.is_empty() {
        let offered_ids = collect_ids(offer);
        withdrawn.retain(|subject| offered_ids.contains(&subject.0.prefix()));
    }
    OfferSelection {
        requested,
        declined,
        withdrawn,
    }
}

fn collect_ids(offer: &Offer) -> BTreeSet<IdPrefix> {
    offer.iter().map(|(id, _)| *id).collect()
}

/// Runs on the sender of an offer. The IDs of its records that refute the `withdrawn` of `selection`.
pub(super) async fn find_refuting_ids(
    replication: &Replication,
    selection: &OfferSelection,
) -> Result<BTreeSet<IdPrefix>, StoreError> {
    if selection.withdrawn.is_empty() {
        return Ok(BTreeSet::new());
    }
    let subjects = BTreeSet::from_iter(selection.withdrawn.iter().copied());
    let ids = Vec::from_iter(subjects.iter().map(|subject| subject.0.prefix()));
    let read_records = move |store: &Store| store.read_available_records(ids);
    let records = replication.services.run_store_job(read_records).await?;
    let refuting = records
        .iter()
        .filter(|it| !subjects.contains(&it.subject()));
    Ok(refuting.map(|record| record.id().prefix()).collect())
}

/// Removes from `ids` the records whose matched retractions the disk returns, and returns their subjects.
/// An append would drop those records, and count them as stored.
async fn take_withdrawn_ids(
    replication: &Replication,
    ids: &mut BTreeSet<IdPrefix>,
) -> BTreeSet<Subject> {
    let services = &replication.services;
    if (services.store.list_candidates(ids.iter().copied())).is_empty() {
        return BTreeSet::new();
    }
    let job_ids = ids.clone();
    let job = move |store: &Store| store.find_withdrawn_subjects(&job_ids);
    // After a failed read, the records are requested.
    let withdrawn = services.run_store_job(job).await.unwrap_or_default();
    for subject in &withdrawn {
        ids.remove(&subject.0.prefix());
    }
    withdrawn
}

/// The offered records of which the disk returns neither an intact copy nor a matched retraction. The answer to a handoff confirms
/// the others, and its sender may then delete them. Also returns the subjects of those retractions.
async fn find_unverified_ids(
    replication: &Replication,
    offers: &[Offer],
) -> (BTreeSet<IdPrefix>, BTreeSet<Subject>) {
    let store = &replication.services.store;
    let ids = offers.iter().flatten().map(|(id, _)| *id);
    let (indexed_ids, mut unverified_ids): (Vec<_>, _) =
        ids.partition(|id| store.contains_record(id));
    if !indexed_ids.is_empty() {
        let queue = &replication.resources.verification_queue;
        let intact_ids = queue
            .find_intact_records(&replication.services, indexed_ids.clone())
            .await;
        unverified_ids.extend(indexed_ids.iter().filter(|id| !intact_ids.contains(id)));
    }
    let mut unverified_ids = BTreeSet::from_iter(unverified_ids);
    let withdrawn = take_withdrawn_ids(replication, &mut unverified_ids).await;
    (unverified_ids, withdrawn)
}

/// The next offers, each with the IDs that this side lacks, and the subjects that it has withdrawn.
/// Empty once `receiver` is closed.
async fn receive_offers(
    session: &Session,
    receiver: &mut mpsc::Receiver<Offer>,
) -> Vec<(BTreeSet<IdPrefix>, BTreeSet<Subject>, Offer)> {
    if session.purpose == Purpose::Handoff {
        let mut offers = Vec::new();
        receiver.recv_many(&mut offers, MAX_UNANSWERED_OFFERS).await;
        let (missing_ids, withdrawn) = find_unverified_ids(&session.replication, &offers).await;
        let add_missing_ids = |offer| {
            (
                &collect_ids(&offer) & &missing_ids,
                withdrawn.clone(),
                offer,
            )
        };
        return offers.into_iter().map(add_missing_ids).collect();
    }
    let Some(offer) = receiver.recv().await else {
        return Vec::new();
    };
    let mut missing_ids = collect_ids(&offer);
    let withdrawn = remove_stored_ids(session, &mut missing_ids).await;
    vec![(missing_ids, withdrawn, offer)]
}

/// Answers the offer of a handoff's probe.
pub(in crate::replication) async fn answer_probe(
    replication: &Replication,
    offer: &Offer,
) -> OfferSelection {
    let verification = timeout(
        PROBE_VERIFICATION_TIMEOUT,
        find_unverified_ids(replication, std::slice::from_ref(offer)),
    );
    let verified = verification.await.ok();
    let Some((mut missing_ids, withdrawn)) = verified.filter(|it| it.1.is_empty()) else {
        // A requested record makes the sender repeat the offer in a round, which waits longer, and whose
        // selection has the room for subjects.
        return create_selection(
            offer,
            &collect_ids(offer),
            Bitmap::default(),
            &BTreeSet::new(),
        );
    };
    let declined = decline_records(
        replication,
        offer,
        replication.slice.get_slice().range(),
        Purpose::Handoff,
        &mut missing_ids,
    );
    create_selection(offer, &missing_ids, declined, &withdrawn)
}

/// Answers offers until `offers` closes, then waits until the records that were received, or left
/// to other sessions, are durable. Returns why this side lacks an offered record, if it does.
pub(super) async fn answer_offers(
    session: &Session,
    mut offers: mpsc::Receiver<Offer>,
) -> Option<SyncError> {
    let mut decline_cause = None;
    let grace_end = Instant::now() + MAX_ARRIVAL_AGE;
    let claims = &session.resources().claims;
    let owner = ClaimOwner::new(claims);
    let mut deferred_ids = BTreeSet::new();
    let mut received_offers = VecDeque::new();
    loop {
        if received_offers.is_empty() {
            received_offers.extend(receive_offers(session, &mut offers).await);
        }
        let Some((mut missing_ids, mut withdrawn, offer)) = received_offers.pop_front() else {
            break;
        };
        if session.purpose == Purpose::Gossip
            && !missing_ids.is_empty()
            && Instant::now() < grace_end
        {
            sleep_until(grace_end).await;
            withdrawn.extend(remove_stored_ids(session, &mut missing_ids).await);
        }
        if deferred_ids.len() >= MAX_CLAIM_COUNT {
            remove_stored_ids(session, &mut deferred_ids).await;
        }
        let replication = &session.replication;
        let accepted_range = match session.purpose {
            // A recovery collects outside the slice, and a new voter's slice may have yet to grow.
            Purpose::Collect | Purpose::Spread => AddressRange::FULL,
            _ => replication.slice.get_slice().range(),
        };
        let declined = decline_records(
            replication,
            &offer,
            accepted_range,
            session.purpose,
            &mut missing_ids,
        );
        for (id, _) in declined.select_items(&offer) {
            decline_cause = Some(if accepted_range.contains(id.address()) {
                StoreError::Full.into()
            } else {
                SyncError::RangeWithdrawn
            });
        }
        session.add_unconfirmed_records(declined.select_items(&offer).map(|(id, _)| id));
        // Work units are disjoint, so the room that the others have reserved is also needed.
        let addresses = Vec::from_iter(declined.select_items(&offer).map(|(id, _)| id.address()));
        if session.purpose == Purpose::CatchUp
            && addresses.iter().any(|it| accepted_range.contains(*it))
        {
            let room_bytes = replication.services.store.get_bulk_room_bytes();
            (replication.slice).report_room_shortage(&addresses, room_bytes);
        }
        // A handoff has no digest that would reveal a record that another session failed to fetch.
        if session.purpose != Purpose::Handoff && deferred_ids.len() < MAX_CLAIM_COUNT {
            let foreign_ids = owner.claim_ids(&missing_ids, |id| {
                session.replication.services.store.contains_record(id)
            });
            missing_ids.retain(|id| !foreign_ids.contains(id));
            deferred_ids.extend(foreign_ids);
        }
        let selection = create_selection(&offer, &missing_ids, declined, &withdrawn);
        let requested = selection.requested.select_items(&offer);
        let cost = requested
            .map(|(_, byte_count)| compute_cost(1, byte_count))
            .sum();
        session.reservation.lock().add_bytes(cost);
        session.update_send_queue(|queue| queue.add_selection(&offer, selection));
    }
    session.monitor.wait_for_ingest().await;
    // Two sessions can each wait for the other's claims, so release before waiting.
    drop(owner);
    if !deferred_ids.is_empty() {
        let mut owners = claims.owners.subscribe();
        let are_released =
            |owners: &BTreeMap<_, _>| !deferred_ids.iter().any(|id| owners.contains_key(id));
        // The round's own deadline bounds this wait.
        let _ = owners.wait_for(are_released).await;
        remove_stored_ids(session, &mut deferred_ids).await;
    }
    // The salted fallback has no offers, so every such round would fetch the same records.
    if deferred_ids.is_empty() {
        return decline_cause;
    }
    let skip =
        session.skip_unstored_records(Vec::from_iter(deferred_ids), SyncError::RecordDeferred);
    decline_cause.or(skip.await.err())
}

/// Moves the IDs that the store holds or has withdrawn from `ids` into the session's final digest.
/// Returns the subjects of the withdrawn ones.
async fn remove_stored_ids(session: &Session, ids: &mut BTreeSet<IdPrefix>) -> BTreeSet<Subject> {
    let mut stored = Vec::new();
    let index = session.replication.services.store.get_index();
    ids.retain(|id| {
        index
            .get(id)
            .map(|entry| stored.push((entry.id, entry.timestamp)))
            .is_none()
    });
    drop(index);
    let withdrawn = take_withdrawn_ids(&session.replication, ids).await;
    stored.extend(BTreeMap::from_iter(
        withdrawn.iter().map(|it| (it.0.prefix(), it.2)),
    ));
    session.add_stored_records(stored).await;
    withdrawn
}
