//! The tasks that keep the view current: heartbeats, comparison of views, and pushes.

use std::sync::Arc;

use lumen_core::{AddressRange, PeerId};
use lumen_net::{NetError, PeerAddress, Service, encode_message};
use tokio::time::{Instant, timeout};

use super::Membership;
use super::client::is_remote_failure;
use super::message::{Entry, Reply, Request, create_unexpected_reply_error};
use super::pacing::Pacer;
use super::probes::start_probes;
use super::record::{Fingerprint, create_connected_address, truncate_address};
use super::state::{Source, State};
use super::timing::{
    HEARTBEAT_INTERVAL, REQUEST_TIMEOUT, SUSPICION_TIMEOUT, TICK_INTERVAL, TYPICAL_ROUND_TRIP,
};
use super::view::Liveness;

const DATAGRAMS_PER_HEARTBEAT: usize = 2;
const ENTRIES_PER_DATAGRAM: usize = 4;
const MAX_PUSH_BYTES: usize = 8800;

/// Applies timeouts, follows the own address, and starts the heartbeats, pushes and probes that are due.
pub(super) async fn run_maintenance_loop(membership: Arc<Membership>) {
    let executor = &membership.environment.executor;
    let (load, mut pacer) = (membership.network.load(), Pacer::new());
    loop {
        let transport = membership.network.transport();
        let local_address = transport.get_local_address();
        let address = truncate_address(local_address.clone());
        let queuing_delay = membership.network.get_queuing_delay();
        let (heartbeat_ids, pushes, deselected_ids) = membership.update_state(|state| {
            let previous = &state.own.signed.record.address;
            let get_ip = |address: &PeerAddress| Some(address.socket_addresses.first()?.ip());
            if state.is_discovered && get_ip(previous) != get_ip(&address) {
                membership.network.load().reset_round_trips();
            }
            if previous.socket_addresses.first() != address.socket_addresses.first()
                || (previous.introducers.iter()).any(|old| !address.introducers.contains(old))
            {
                // A link's NAT drops the push from a new address, and a failed introducer drops pushes
                // both ways. Heartbeats are retransmitted on every route, and the comparison that
                // follows delivers the record.
                state.links.request_heartbeats();
                if !previous.introducers.is_empty() {
                    (state.links).probe_public_members(state.own.position, &state.view, state.now);
                }
            }
            if state.own.signed.record.address != address {
                state.update_own_record(|record| record.address = address);
            }
            state.view.queuing_delay = queuing_delay;
            state.expire_timers();
            // A link that is about to be dropped still gets what its comparison found.
            let pushes = (state.links).start_pushes(state.own.peer_id(), &state.view, state.now);
            let deselected_ids =
                (state.links).select_links(state.own.peer_id(), &state.view, state.now);
            (
                state.links.start_heartbeats(state.now),
                pushes,
                deselected_ids,
            )
        });
        let push_sizes = pushes
            .iter()
            .map(|(_, subject_ids)| subject_ids.len().div_ceil(ENTRIES_PER_DATAGRAM));
        let datagram_count = heartbeat_ids.len() * DATAGRAMS_PER_HEARTBEAT
            + push_sizes.sum::<usize>()
            + deselected_ids.len();
        for peer_id in deselected_ids {
            executor.spawn_detached(cancel_subscription(membership.clone(), peer_id));
        }
        for peer_id in heartbeat_ids {
            executor.spawn_detached(probe_link(membership.clone(), peer_id));
        }
        for (link_id, subject_ids) in pushes {
            executor.spawn_detached(push_to_link(membership.clone(), link_id, subject_ids));
        }
        let pacing_delay = pacer.charge_datagrams(datagram_count, queuing_delay);
        let resume_at = Instant::now() + pacing_delay;
        // An introducer may have moved, and the NAT drops its packets from the new address.
        let introducer_addresses = membership.update_state(|state| {
            let introducers = local_address.introducers.iter();
            Vec::from_iter(introducers.filter_map(|introducer| {
                let address = get_link_address(state, introducer.peer_id);
                (address.is_public
                    && address.socket_addresses.first() != Some(&introducer.socket_address))
                .then_some(address)
            }))
        });
        transport.offer_introducers(&introducer_addresses);
        start_probes(&membership);
        membership.cache.lock().expire_results();
        if !membership.update_state(|state| state.time.is_confirmed()) {
            let membership = membership.clone();
            executor.spawn_detached(async move { membership.confirm_network_time().await });
        }
        tokio::select! {
            biased;
            () = membership.maintenance_signal.notified() => {}
            () = transport.wait_for_address_change(&local_address) => {}
            () = load.sleep_until(Instant::now() + TICK_INTERVAL) => continue,
        }
        // The delay lets one run send several changes.
        load.sleep_until(resume_at.max(Instant::now() + TYPICAL_ROUND_TRIP / 4))
            .await;
    }
}

fn get_link_address(state: &State, peer_id: PeerId) -> PeerAddress {
    match state
        .view
        .get_member(peer_id)
        .filter(|member| member.is_online())
    {
        Some(member) => member.signed.record.address.clone(),
        None => create_connected_address(peer_id),
    }
}

pub(super) fn compute_digest(state: &State, remote_range: AddressRange) -> Fingerprint {
    let shared = state.iter_shared(remote_range);
    shared.fold(0, |digest, member| digest ^ member.fingerprint())
}

/// Sends a heartbeat, and suspects the peer if it fails.
async fn probe_link(membership: Arc<Membership>, peer_id: PeerId) {
    let (address, started_at) =
        membership.update_state(|state| (get_link_address(state, peer_id), state.now));
    let is_silent = |state: &mut State| !state.links.was_heard_since(peer_id, started_at);
    let was_reachable = membership.network.is_recent_peer(&peer_id);
    let mut result = send_heartbeat(&membership, &address).await;
    if was_reachable && is_remote_failure(&result) && membership.update_state(is_silent) {
        result = send_heartbeat(&membership, &address).await;
    }
    if let Ok(Some(remote_range)) = result
        && let Err(error) = compare_views(&membership, &address, remote_range).await
    {
        tracing::debug!(?peer_id, %error, "the comparison of views failed");
    }
    membership.update_state(|state| {
        state.links.finish_heartbeat(peer_id);
        let is_unchanged = (state.view.get_member(peer_id)).is_some_and(|member| {
            member.liveness == Liveness::Alive && member.changed_at <= started_at
        });
        if is_remote_failure(&result)
            && is_unchanged
            && is_silent(state)
            && !state.links.is_silence_expected(peer_id, state.now)
        {
            tracing::debug!(?peer_id, ?result, "suspecting a neighbor");
            state.suspect_member(peer_id);
        }
    });
}

/// Returns the remote known range if the two views differ.
async fn send_heartbeat(
    membership: &Membership,
    address: &PeerAddress,
) -> Result<Option<AddressRange>, NetError> {
    let request = membership.update_state(|state| Request::Heartbeat {
        known_range: state.view.known_range(),
        covered_range: (state.links).announce_covered_range(address.peer_id, state.own.position),
    });
    let response = membership
        .send_request(address, &request, REQUEST_TIMEOUT)
        .await?;
    let Reply::Digest(digest) = response.reply else {
        return Err(create_unexpected_reply_error());
    };
    Ok(membership.update_state(|state| {
        state
            .links
            .record_response(address.peer_id, response.known_range, state.now);
        (digest != compute_digest(state, response.known_range)).then_some(response.known_range)
    }))
}

/// Fetches the shared entries that this peer lacks, and queues those that the remote peer lacks.
async fn compare_views(
    membership: &Membership,
    address: &PeerAddress,
    remote_range: AddressRange,
) -> Result<(), NetError> {
    // The timeout bounds how long a stalled link delays the comparisons with the others.
    let _guard = timeout(REQUEST_TIMEOUT, membership.comparison_lock.lock()).await;
    let request = membership.update_state(|state| {
        if (state.links).is_comparison_paced(state.view.queuing_delay, state.now) {
            return None;
        }
        if !state.links.try_start_comparison(address.peer_id, state.now) {
            // A new link has no other way to get the own record soon.
            if state.now - state.own.changed_at < HEARTBEAT_INTERVAL {
                (state.links).queue_for_link(address.peer_id, state.own.peer_id());
            }
            return None;
        }
        let shared = state.iter_shared(remote_range);
        Some(Request::Compare {
            known_range: state.view.known_range(),
            fingerprints: shared.map(|member| member.fingerprint()).collect(),
        })
    });
    let Some(request) = request else {
        return Ok(());
    };
    let response = membership
        .send_request(address, &request, SUSPICION_TIMEOUT)
        .await?;
    let Reply::Difference {
        entries,
        unknown_fingerprints,
    } = response.reply
    else {
        return Err(create_unexpected_reply_error());
    };
    membership.update_state(|state| {
        state.apply_entries(entries, Source::Peer(address.peer_id))?;
        let unknown_ids: Vec<_> = state
            .iter_shared(remote_range)
            .filter(|member| unknown_fingerprints.contains(&member.fingerprint()))
            .map(|member| member.peer_id())
            .collect();
        for subject_id in unknown_ids {
            state.links.queue_for_link(address.peer_id, subject_id);
        }
        Ok(())
    })
}

/// If this message is lost, the subscription expires.
async fn cancel_subscription(membership: Arc<Membership>, peer_id: PeerId) {
    let address = membership.update_state(|state| get_link_address(state, peer_id));
    if address.introducers.is_empty() || membership.network.is_recent_peer(&peer_id) {
        let _ = (membership.network)
            .send_notification(&address, Service::Membership, &Request::Unsubscribe)
            .await;
    }
}

/// Sends the entries of `subject_ids` to a link. A lost push is repaired after the next heartbeat.
async fn push_to_link(membership: Arc<Membership>, link_id: PeerId, subject_ids: Vec<PeerId>) {
    let (address, entries) = membership.update_state(|state| {
        let members = subject_ids.iter().filter_map(|&peer_id| {
            if peer_id == state.own.peer_id() {
                Some(&state.own)
            } else {
                state.view.get_member(peer_id)
            }
        });
        let entries = members.map(|member| member.to_entry(state.now));
        (get_link_address(state, link_id), entries.collect())
    });
    if let Err(error) = push_entries(&membership, &address, entries).await {
        tracing::trace!(?link_id, %error, "a membership push failed");
    }
    membership.update_state(|state| state.links.finish_push(link_id));
}

/// Sends `entries` in notifications that each need no stream.
pub(super) async fn push_entries(
    membership: &Membership,
    address: &PeerAddress,
    mut entries: Vec<Entry>,
) -> Result<(), NetError> {
    while !entries.is_empty() && membership.network.has_datagram_path(address) {
        let (mut byte_count, mut entry_count) = (0, 0);
        for entry in &entries {
            byte_count += encode_message(entry)?.len();
            entry_count += usize::from(entry_count == 0 || byte_count <= MAX_PUSH_BYTES);
        }
        let push = Request::Push(entries.drain(..entry_count).collect());
        (membership.network)
            .send_notification(address, Service::Membership, &push)
            .await?;
    }
    Ok(())
}
