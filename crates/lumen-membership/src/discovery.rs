//! Learns the neighborhood at the start of an epoch, and extends the known range when it has too
//! few machines.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId, RING_LENGTH};
use lumen_net::{MAX_PACKET_AGE, Priority, sleep_aligned};
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::Membership;
use super::extent::{find_missing_address, may_return};
use super::message::{PeerEntry, PeerQuery, QueryScope};
use super::persistence::repair_contacts;
use super::probes::copy_lost_contacts;
use super::public_contacts::FIRST_PUBLIC_SEEDS;
use super::search::Search;
use super::seeds::contact_seeds;
use super::state::{EntrySource, MembershipState};
use super::timing::{SLOW_ROUND_TRIP, SUSPICION_TIMEOUT};
use super::view::JOINING_PERIOD;

const MAX_QUERY_COUNT: usize = 64;
/// The delay after a failed search doubles from this to [`JOINING_PERIOD`].
const MIN_RETRY_DELAY: Duration = SLOW_ROUND_TRIP.checked_div(4).unwrap();
/// While no contact answers, the sockets are renewed after every this many searches.
const SEARCHES_PER_REBIND: u32 = 3;
/// If a ring exists, this many searches must fail before a gap in it counts as empty.
const SEARCHES_BEFORE_CLAIM: u32 = 2;
/// In a small network, all former neighbors can be offline. If more than this many are unreachable,
/// the network has probably continued without this peer.
const MAX_NEIGHBORS_OF_SOLE_SURVIVOR: usize = 7;

pub(super) async fn run_discovery_loop(membership: Arc<Membership>) {
    let mut changes = membership.watch_neighborhood();
    tracing::trace!("discovery starts");
    loop {
        let generation = membership.update_state(|state| state.view_generation);
        let wait_for_restart = async {
            while membership.update_state(|state| state.view_generation) == generation {
                let _ = changes.changed().await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_restart => {}
            () = maintain_known_range(&membership, generation) => {}
        }
        if !membership.network.is_paused() {
            membership.network.transport().rebind().await;
        }
    }
}

/// Looks up the missing parts of the known range, for as long as the view is not discarded.
async fn maintain_known_range(membership: &Arc<Membership>, generation: u64) {
    let mut changes = membership.watch_neighborhood();
    let mut failure_count = 0;
    // A peer is not asked twice in a row, or it could stall the discovery with tiny ranges.
    let mut responder_ids = Vec::new();
    loop {
        // Read first, so that no member stops counting between the two reads without another pass.
        let counts_failed_member = membership.update_state(|state| {
            (state.view.iter()).any(|member| may_return(member, &state.own, state.now))
        });
        let Some((target, known_range)) = membership.update_state(find_next_target) else {
            failure_count = 0;
            responder_ids.clear();
            if !membership.update_state(|state| state.is_discovered) {
                Box::pin(finish_discovery(membership, generation)).await;
            }
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = sleep_aligned(SUSPICION_TIMEOUT), if counts_failed_member => {}
            }
            continue;
        };
        let found = Box::pin(search_range(
            membership,
            target,
            known_range,
            failure_count,
            &mut responder_ids,
        ))
        .await;
        if let Some((range, entries)) = found {
            membership.update_state(|state| {
                // The entries omit `known_range`, so they suffice only if all of it is still known.
                let is_current = state.view_generation == generation
                    && state.view.known_range().contains_range(known_range);
                if is_current && state.view.extend_range(range) {
                    state.has_changed = true;
                    state.links.request_heartbeats();
                    // Verified entries cannot fail.
                    let _ = state.apply_entries(entries, EntrySource::Lookup);
                }
            });
            failure_count = 0;
            continue;
        }
        let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(failure_count));
        failure_count += 1;
        responder_ids.clear();
        if failure_count % SEARCHES_PER_REBIND == 0
            && !membership.network.is_paused()
            && membership.network.get_recent_peers().is_empty()
        {
            membership.network.transport().rebind().await;
        }
        repair_contacts(membership).await;
        sleep(MIN_RETRY_DELAY).await;
        let jitter = membership
            .environment
            .with_rng(|rng| rng.random_range(0.5..1.0));
        let _ = timeout(
            delay.min(JOINING_PERIOD).mul_f64(jitter),
            membership.request_signal.notified(),
        )
        .await;
    }
}

/// Returns the next address to look up, and the known range.
fn find_next_target(state: &mut MembershipState) -> Option<(Address, AddressRange)> {
    let target = find_missing_address(&state.view, &state.own, state.replication, state.now)?;
    Some((target, state.view.known_range()))
}

/// Reports the neighborhood as known once network time is available. The seeds usually have
/// supplied it, but a ticket may list only one machine.
async fn finish_discovery(membership: &Arc<Membership>, generation: u64) {
    membership.sample_initial_clocks().await;
    membership.update_state(|state| {
        if state.view_generation != generation {
            return;
        }
        if state.contacts.is_first_join_pending()
            && state.view.known_range().length() >= RING_LENGTH / 4
        {
            let copying =
                copy_lost_contacts(membership.clone(), state.contacts.from_tickets.clone());
            membership.environment.executor.spawn_detached(copying);
        }
        tracing::trace!("the neighborhood is known");
        state.finish_discovery();
    });
}

/// Finds a range that contains `target`, with its verified entries outside `known_range`.
async fn search_range(
    membership: &Arc<Membership>,
    target: Address,
    known_range: AddressRange,
    failure_count: u32,
    responder_ids: &mut Vec<PeerId>,
) -> Option<(AddressRange, Vec<PeerEntry>)> {
    let load = membership.network.load();
    let _permit = match failure_count {
        0 => None,
        _ => Some(load.acquire_permit(Priority::Maintenance).await),
    };
    let scope = QueryScope::View {
        excluded_range: known_range,
    };
    let mut search = Search::new(membership, PeerQuery { target, scope }, MAX_QUERY_COUNT);
    // If no stored contact is valid, a probe of the ring is the only way into it.
    search.asks_requesters = known_range.is_empty() && failure_count > 0;
    search.exclude_peers(responder_ids);
    let (own_position, is_discovered) =
        membership.update_state(|state| (state.own.position, state.is_discovered));
    if !is_discovered && !known_range.is_empty() && responder_ids.len() == 1 {
        // The first view lacks only a few peers. A responder halfway to its end adds those in one
        // round trip, where one at the end would send half a view.
        let offset = target.wrapping_sub(own_position).cast_signed() / 2;
        search.preferred_position = own_position.wrapping_add_signed(offset);
    }
    search.add_local_candidates();
    let mut seeds = membership.update_state(|state| match (known_range, failure_count) {
        (AddressRange::EMPTY, _) => state.contacts.list_seeds(own_position, usize::MAX),
        (_, 0) => Vec::new(),
        _ => state.contacts.list_seeds(own_position, FIRST_PUBLIC_SEEDS),
    });
    let has_joined = membership.update_state(|state| state.contacts.has_joined());
    search.is_return = has_joined && known_range.is_empty() && failure_count == 0;
    if !has_joined {
        // All new peers share the contacts of a ticket. Each asks the one nearest to its own
        // position, and others only as hedges.
        for address in seeds.drain(..) {
            search.add_candidate(address);
        }
        // The queue of a contact with more joins than it can serve is always full.
        if failure_count > 0 && membership.network.get_recent_peers().is_empty() {
            search.query_timeout += MAX_PACKET_AGE;
        }
    }
    let answer = search
        .find_answer_with_seeds(contact_seeds(membership, seeds, target, failure_count == 0))
        .await;
    if let Some(answer) = answer {
        responder_ids.insert(0, answer.responder_id);
        responder_ids.truncate(MAX_QUERY_COUNT);
        return Some((answer.range, answer.entries));
    }
    let gap = find_unclaimed_range(target, known_range, &search.claimed_ranges)?;
    let mut referrers = search.referrers;
    referrers.retain(|referrer| referrer.entry.signed.verify_record().is_ok());
    let may_claim = if gap == AddressRange::FULL {
        membership.update_state(|state| {
            for referrer in &referrers {
                state.add_ringless_members(&referrer.member_ids);
            }
            membership.config.may_form_ring_without_member || may_form_ring(state)
        })
    } else {
        // A new peer fails searches while it waits for its ticket's contact. The members close a gap.
        let is_member = has_joined || !known_range.is_empty();
        is_member && !search.has_busy_peer && failure_count + 1 >= SEARCHES_BEFORE_CLAIM
    };
    let entries = Vec::from_iter(referrers.into_iter().map(|referrer| referrer.entry));
    (may_claim && !entries.is_empty()).then_some((gap, entries))
}

/// Whether responses from peers without a ring indicate that no ring exists. A second ring would
/// have no quorum until the two meet. A peer that never joined is no evidence: its
/// ticket may come from this peer, and list the same outdated contacts.
fn may_form_ring(state: &MembershipState) -> bool {
    state.contacts.has_joined()
        && (state.contacts.neighbors.len() <= MAX_NEIGHBORS_OF_SOLE_SURVIVOR
            || !state.ringless_member_ids.is_empty())
}

/// The range around `target` that no reachable peer knows, as after a restart of the whole network
/// or the loss of many adjacent peers. Its only reachable peers are those that responded.
fn find_unclaimed_range(
    target: Address,
    known_range: AddressRange,
    claimed_ranges: &[AddressRange],
) -> Option<AddressRange> {
    (claimed_ranges.iter()).try_fold(known_range.complement(), |gap, range| {
        gap.subtract(*range).find(|part| part.contains(target))
    })
}
