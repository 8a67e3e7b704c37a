//! Learns the neighborhood at the start of an epoch, and extends the known range when it has too
//! few machines.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt};
use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::{PeerAddress, Service};
use rand::RngExt;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Membership;
use super::contacts::SEED_BATCH_SIZE;
use super::extent::find_missing_address;
use super::message::{Entry, Query, Request, Scope};
use super::persistence::repair_contacts;
use super::search::{QUERY_TIMEOUT, Referrer, Search};
use super::state::{Source, State};

const SEED_BATCH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUERY_COUNT: usize = 64;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// While no contact answers, the sockets are renewed after every this many searches.
const SEARCHES_PER_REBIND: u32 = 3;
/// If a ring exists, this many searches must fail before a gap in it counts as empty.
const SEARCHES_BEFORE_CLAIM: u32 = 2;
/// In a small network, all former neighbors can be offline. If more than this many are unreachable,
/// the network has probably continued without this peer.
const MAX_NEIGHBORS_OF_SOLE_SURVIVOR: usize = 7;

pub(super) async fn run_discovery_loop(membership: Arc<Membership>) {
    let mut changes = membership.watch_neighborhood();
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
        let Some((target, known_range)) = membership.update_state(find_next_target) else {
            failure_count = 0;
            responder_ids.clear();
            if !membership.update_state(|state| state.is_discovered) {
                Box::pin(finish_discovery(membership, generation)).await;
            }
            let _ = changes.changed().await;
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
                    let _ = state.apply_entries(entries, Source::Lookup);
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
            delay.min(MAX_RETRY_DELAY).mul_f64(jitter),
            membership.request_signal.notified(),
        )
        .await;
    }
}

/// Returns the next address to look up, and the known range.
fn find_next_target(state: &mut State) -> Option<(Address, AddressRange)> {
    let target = find_missing_address(&state.view, &state.own, state.replication)?;
    Some((target, state.view.known_range()))
}

/// Reports the neighborhood as known once network time is available. The seeds usually have
/// supplied it, but a ticket may list only one machine.
async fn finish_discovery(membership: &Membership, generation: u64) {
    membership.sample_initial_clocks().await;
    membership.update_state(|state| {
        if state.view_generation == generation {
            state.finish_discovery();
        }
    });
}

/// Finds a range that contains `target`, with its verified entries outside `known_range`.
async fn search_range(
    membership: &Arc<Membership>,
    target: Address,
    known_range: AddressRange,
    failure_count: u32,
    responder_ids: &mut Vec<PeerId>,
) -> Option<(AddressRange, Vec<Entry>)> {
    let scope = Scope::View {
        excluded_range: known_range,
    };
    let mut search = Search::new(membership, Query { target, scope }, MAX_QUERY_COUNT);
    // If no stored contact is valid, a probe of the ring is the only way into it.
    search.asks_requesters = known_range.is_empty() && failure_count > 0;
    search.exclude_peers(responder_ids);
    search.add_local_candidates();
    let mut seeds = Vec::new();
    if known_range.is_empty() || failure_count > 0 {
        seeds = membership.update_state(|state| state.contacts.list_seeds());
    }
    if membership.update_state(|state| !state.contacts.has_joined()) {
        // All new peers share the contacts of a ticket. Each asks the one nearest to its own
        // position, and others only as hedges.
        for address in seeds.drain(..) {
            search.add_candidate(address);
        }
    }
    let answer = search
        .find_answer_with_seeds(contact_seeds(membership, seeds))
        .await;
    if let Some(answer) = answer {
        responder_ids.insert(0, answer.responder_id);
        responder_ids.truncate(MAX_QUERY_COUNT);
        membership.update_state(|state| {
            for departure in search.departures {
                state.partition.record_departure(departure, state.now);
            }
        });
        return Some((answer.range, answer.entries));
    }
    let gap = find_unclaimed_range(target, known_range, &search.referrers)?;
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
        failure_count + 1 >= SEARCHES_BEFORE_CLAIM
    };
    let entries = Vec::from_iter(referrers.into_iter().map(|referrer| referrer.entry));
    (may_claim && !entries.is_empty()).then_some((gap, entries))
}

/// Whether responses from peers without a ring indicate that no ring exists. A second ring would
/// save records whose absence the first one confirms. A peer that never joined is no evidence: its
/// ticket may come from this peer, and list the same outdated contacts.
fn may_form_ring(state: &State) -> bool {
    state.contacts.has_joined()
        && (state.contacts.neighbors.len() <= MAX_NEIGHBORS_OF_SOLE_SURVIVOR
            || !state.ringless_member_ids.is_empty())
}

/// The range around `target` that no reachable peer knows, as after a restart of the whole network
/// or the loss of many adjacent peers. Its only reachable peers are those that responded.
fn find_unclaimed_range(
    target: Address,
    known_range: AddressRange,
    referrers: &[Referrer],
) -> Option<AddressRange> {
    referrers
        .iter()
        .try_fold(known_range.complement(), |gap, referrer| {
            gap.subtract(referrer.known_range)
                .find(|part| part.contains(target))
        })
}

/// Contacts `seeds` in batches and yields each one as it responds, so that no query waits for an
/// offline peer. Dropping the stream cancels the batches that have not started.
fn contact_seeds(
    membership: &Arc<Membership>,
    seeds: Vec<PeerAddress>,
) -> impl Stream<Item = PeerAddress> {
    let contacts = FuturesUnordered::new();
    for (index, address) in seeds.into_iter().enumerate() {
        contacts.push(async move {
            if index >= SEED_BATCH_SIZE {
                sleep(SEED_BATCH_INTERVAL * (index / SEED_BATCH_SIZE) as u32).await;
            }
            let (sender, receiver) = oneshot::channel();
            let contact = timeout(
                QUERY_TIMEOUT,
                contact_seed(membership.clone(), address, sender),
            );
            membership
                .environment
                .executor
                .spawn_detached(async move { drop(contact.await) });
            receiver.await.ok()
        });
    }
    contacts.filter_map(std::future::ready)
}

/// Takes a clock sample, and reports the first sign of life through `reachable`. A likely source of
/// the catch-up is also dialed, which saves the catch-up a round trip.
async fn contact_seed(
    membership: Arc<Membership>,
    address: PeerAddress,
    reachable: oneshot::Sender<PeerAddress>,
) {
    let ping = membership.send_request(&address, &Request::Ping, QUERY_TIMEOUT);
    let mut attempts = vec![ping.map_ok(drop).boxed()];
    if membership.update_state(|state| {
        !state.is_discovered && state.contacts.is_likely_source(address.peer_id)
    }) {
        let dial = membership
            .network
            .open_stream(&address, Service::Membership);
        attempts.push(dial.map_ok(drop).boxed());
    }
    if let Ok(((), remaining)) = select_ok(attempts).await {
        let _ = reachable.send(address.clone());
        futures::future::join_all(remaining).await;
    }
}
