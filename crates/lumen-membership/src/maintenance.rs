//! The tasks that keep the view current: heartbeats, comparison of views, and pushes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use lumen_net::{Delivery, NetError, PeerAddress, Service, encode_message, get_next_tick};
use tokio::time::Instant;

use super::Membership;
use super::client::is_remote_failure;
use super::links::PeerChange;
use super::message::{
    MAX_PUSH_ENTRIES, MembershipReply, MembershipRequest, PeerEntry, create_unexpected_reply_error,
};
use super::pacing::compute_saturation_delay;
use super::probes::start_probes;
use super::record::{create_connected_address, truncate_address};
use super::state::{EntrySource, MembershipState};
use super::timing::{
    DETECTION_TIME, REQUEST_TIMEOUT, SLOW_ROUND_TRIP, SUSPICION_TIMEOUT, TICK_INTERVAL,
    TYPICAL_ROUND_TRIP,
};
use super::view::Liveness;

/// Lets one run of the loop send several changes.
const BATCH_DELAY: Duration = TYPICAL_ROUND_TRIP.checked_div(4).unwrap();
/// Three ticks last 144 ms longer than 6 s. Two of these timeouts make up for that in the detection time.
const HEARTBEAT_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_sub(TYPICAL_ROUND_TRIP);
const MAX_PUSH_BYTES: usize = 8800;

/// Applies timeouts, follows the own address, and starts the heartbeats, pushes and probes that are due.
pub(super) async fn run_maintenance_loop(membership: Arc<Membership>) {
    let executor = &membership.environment.executor;
    let load = membership.network.load();
    let mut tick = Instant::now();
    loop {
        let transport = membership.network.transport();
        let local_address = transport.get_local_address();
        let address = truncate_address(local_address.clone());
        let queuing_delay = membership.network.get_queuing_delay();
        let deadline = membership.update_state(|state| {
            let previous = &state.own.signed.record.address;
            let get_ip = |address: &PeerAddress| Some(address.socket_addresses.first()?.ip());
            if state.is_discovered && get_ip(previous) != get_ip(&address) {
                membership.network.load().reset_round_trips();
            }
            if previous.socket_addresses.first() != address.socket_addresses.first()
                || (previous.introducers.iter()).any(|old| !address.introducers.contains(old))
            {
                // A link's NAT drops the push from a new address, and a failed introducer drops pushes
                // both ways. Heartbeats are retransmitted on every route, and carry the record.
                state.links.request_heartbeats();
                if !previous.introducers.is_empty() {
                    (state.links).probe_public_members(state.own.position, &state.view, state.now);
                }
            }
            if state.own.signed.record.address != address {
                state.update_own_record(|record| record.address = address);
            }
            state.view.queuing_delay = queuing_delay;
            let needs_selection = state.has_changed || state.links.needs_selection(state.now);
            if needs_selection {
                state.expire_timers();
            }
            let (own_id, now, links) = (state.own.peer_id(), state.now, &mut state.links);
            links.advance_time(now, queuing_delay, load.get_peak_backlog());
            for (link_id, changes) in links.start_pushes(own_id, &state.view, now) {
                executor.spawn_detached(push_to_link(membership.clone(), link_id, changes));
            }
            if needs_selection {
                for peer_id in links.select_links(own_id, &state.view, now) {
                    executor.spawn_detached(cancel_subscription(membership.clone(), peer_id));
                }
            }
            if now >= tick {
                links.record_tick(now, |peer_id| membership.network.get_arrival_time(peer_id));
                tick = get_next_tick(now, TICK_INTERVAL);
            }
            for (peer_id, is_monitored) in links.start_heartbeats(now) {
                executor.spawn_detached(probe_link(membership.clone(), peer_id, is_monitored));
            }
            if let Some((peer_id, remote_range)) = links.start_comparison(now) {
                let membership = membership.clone();
                executor.spawn_detached(async move {
                    if let Err(error) = compare_views(&membership, peer_id, remote_range).await {
                        tracing::debug!(?peer_id, %error, "the comparison of views failed");
                    }
                });
            }
            (links.get_next_delay(&state.view, now))
                .map_or(tick, |delay| tick.min(now + delay.max(BATCH_DELAY)))
        });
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
        if !introducer_addresses.is_empty() {
            transport.offer_introducers(&introducer_addresses);
        }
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
            () = load.sleep_until(deadline) => continue,
        }
        load.sleep_until(Instant::now() + BATCH_DELAY).await;
    }
}

fn get_link_address(state: &MembershipState, peer_id: PeerId) -> PeerAddress {
    match state
        .view
        .get_member(peer_id)
        .filter(|member| member.is_online())
    {
        Some(member) => member.signed.record.address.clone(),
        None => create_connected_address(peer_id),
    }
}

/// Sends a heartbeat, and suspects the peer if that fails and it `is_monitored`.
async fn probe_link(membership: Arc<Membership>, peer_id: PeerId, is_monitored: bool) {
    let (address, started_at) =
        membership.update_state(|state| (get_link_address(state, peer_id), state.now));
    let is_silent = |state: &mut MembershipState| !state.links.was_heard_since(peer_id, started_at);
    let is_repeatable = is_monitored && membership.network.is_recent_peer(&peer_id);
    let mut result = send_heartbeat(&membership, &address).await;
    if is_repeatable && is_remote_failure(&result) && membership.update_state(is_silent) {
        result = send_heartbeat(&membership, &address).await;
    }
    let arrived_at = membership.network.get_arrival_time(&peer_id);
    let is_dropping = membership.network.load().get_receive_delay() >= SLOW_ROUND_TRIP;
    membership.update_state(|state| {
        state.links.finish_heartbeat(peer_id);
        let is_unchanged = (state.view.get_member(peer_id)).is_some_and(|member| {
            member.liveness == Liveness::Alive && member.changed_at <= started_at
        });
        if is_monitored
            && is_remote_failure(&result)
            && is_unchanged
            && is_silent(state)
            && !state
                .links
                .is_silence_expected(peer_id, arrived_at, is_dropping, state.now)
        {
            tracing::debug!(?peer_id, ?result, "suspecting a neighbor");
            state.suspect_member(peer_id);
        }
    });
}

/// Requests a comparison if the two views differ.
async fn send_heartbeat(membership: &Membership, address: &PeerAddress) -> Result<(), NetError> {
    let request = membership.update_state(|state| {
        let (own, links) = (&state.own, &mut state.links);
        let is_entry_new = state.now - own.changed_at < DETECTION_TIME
            && !links.has_responded_since(address.peer_id, own.changed_at);
        MembershipRequest::Heartbeat {
            known_range: state.view.known_range(),
            covered_range: links.announce_covered_range(address.peer_id, own.position),
            entry: is_entry_new.then(|| own.to_entry(state.now)),
        }
    });
    // Under an overload, several heartbeats are more likely to get through than one with a long timeout.
    let (queuing_delay, sent_at) = (membership.network.get_queuing_delay(), Instant::now());
    let time_limit = HEARTBEAT_TIMEOUT + queuing_delay + compute_saturation_delay(queuing_delay);
    let response = membership
        .exchange_messages(address, &request, time_limit, Delivery::DatagramsOrStream)
        .await?;
    let MembershipReply::Digest(digest) = response.reply else {
        return Err(create_unexpected_reply_error());
    };
    let is_busy = membership.network.load().is_peer_busy(&address.peer_id);
    membership.update_state(|state| {
        state.links.record_answer(address.peer_id, sent_at, is_busy);
        (state.links).record_response(address.peer_id, response.known_range, state.now);
        if digest != state.get_digest(response.known_range) {
            state.links.request_comparison(address.peer_id);
        }
    });
    Ok(())
}

/// Fetches the shared entries and suspicions that this peer lacks, and sends those that `peer_id` lacks.
async fn compare_views(
    membership: &Membership,
    peer_id: PeerId,
    remote_range: AddressRange,
) -> Result<(), NetError> {
    let (address, request) = membership.update_state(|state| {
        let shared = state.iter_shared(remote_range);
        let request = MembershipRequest::Compare {
            known_range: state.view.known_range(),
            fingerprints: shared.map(|member| member.fingerprint()).collect(),
            suspected_fingerprints: state.list_suspicions(remote_range),
        };
        (get_link_address(state, peer_id), request)
    });
    let response = membership
        .send_request(&address, &request, SUSPICION_TIMEOUT)
        .await?;
    let MembershipReply::Difference {
        entries,
        unknown_fingerprints,
        suspected_fingerprints,
    } = response.reply
    else {
        return Err(create_unexpected_reply_error());
    };
    let unknown_entries = membership.update_state(|state| {
        state.links.record_comparison(peer_id, false, state.now);
        // The push below replaces the correction of an entry that this peer has a newer version of.
        state.apply_entries(entries, EntrySource::Peer(peer_id))?;
        state.apply_suspicions(&suspected_fingerprints, peer_id);
        let members = (state.iter_shared(response.known_range))
            .filter(|member| unknown_fingerprints.contains(&member.fingerprint()));
        let entries = Vec::from_iter(members.map(|member| member.to_entry(state.now)));
        for entry in &entries {
            (state.links).cancel_for_link(peer_id, entry.signed.record.peer_id());
        }
        Ok::<_, NetError>(entries)
    })?;
    push_entries(membership, &address, unknown_entries).await
}

/// If this message is lost, the subscription expires.
async fn cancel_subscription(membership: Arc<Membership>, peer_id: PeerId) {
    let address = membership.update_state(|state| get_link_address(state, peer_id));
    if address.introducers.is_empty() || membership.network.is_recent_peer(&peer_id) {
        let _ = (membership.network)
            .send_notification(
                &address,
                Service::Membership,
                &MembershipRequest::Unsubscribe,
            )
            .await;
    }
}

/// Sends `changes` to a link. A lost push is repaired after the next heartbeat.
async fn push_to_link(
    membership: Arc<Membership>,
    link_id: PeerId,
    changes: BTreeMap<PeerId, PeerChange>,
) {
    let (mut entries, mut fingerprints) = (Vec::new(), BTreeSet::new());
    let address = membership.update_state(|state| {
        for (peer_id, change) in changes {
            let own = Some(&state.own).filter(|own| own.peer_id() == peer_id);
            match own.or(state.view.get_member(peer_id)) {
                Some(member) if change == PeerChange::Suspicion && member.has_failed() => {
                    fingerprints.insert(member.fingerprint());
                }
                member => entries.extend(member.map(|it| it.to_entry(state.now))),
            }
        }
        get_link_address(state, link_id)
    });
    let mut result = push_entries(&membership, &address, entries).await;
    if !fingerprints.is_empty() && membership.network.has_datagram_path(&address) {
        let (network, request) = (
            &membership.network,
            MembershipRequest::Suspect(fingerprints),
        );
        result =
            result.and((network.send_notification(&address, Service::Membership, &request)).await);
    }
    if let Err(error) = result {
        tracing::trace!(?link_id, %error, "a membership push failed");
    }
}

/// Sends `entries` in notifications that each need no stream.
pub(super) async fn push_entries(
    membership: &Membership,
    address: &PeerAddress,
    mut entries: Vec<PeerEntry>,
) -> Result<(), NetError> {
    while !entries.is_empty() && membership.network.has_datagram_path(address) {
        let (mut byte_count, mut entry_count) = (0, 0);
        for entry in &entries {
            byte_count += encode_message(entry)?.len();
            entry_count += usize::from(entry_count == 0 || byte_count <= MAX_PUSH_BYTES);
        }
        let push =
            MembershipRequest::Push(entries.drain(..entry_count.min(MAX_PUSH_ENTRIES)).collect());
        (membership.network)
            .send_notification(address, Service::Membership, &push)
            .await?;
    }
    Ok(())
}
