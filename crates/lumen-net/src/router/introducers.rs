//! The introducers of a peer that is not public: their selection, keep-alives and replacement.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::first_contact::{FIRST_REQUEST_DELAY, FirstContact};
use super::links::is_local_address;
use super::packet::RouterFrame;
use super::reachability::has_wider_scope;
use super::routes::AttemptBackoff;
use super::{Link, RESPONSE_TIMEOUT, Route, Router, Trust};
use crate::{Introducer, PeerAddress, RetryClass, TICK, get_next_tick};

/// An introducer that was not heard for this long gets a keep-alive, so that its death is noticed.
const KEEP_ALIVE_INTERVAL: Duration = TICK.saturating_mul(5);
/// The same for the one that was heard first, if neither was heard. So the keep-alives alternate, and
/// a failure of both is noticed sooner.
const ALTERNATION_INTERVAL: Duration = KEEP_ALIVE_INTERVAL.checked_div(2).unwrap();
/// A registration is sent at least this often, because some NATs keep a mapping only for outgoing packets.
pub(super) const RENEWAL_INTERVAL: Duration = TICK.saturating_mul(15);
/// An introducer that is silent for this long is replaced, and a candidate is given up.
const FAILURE_TIMEOUT: Duration = Duration::from_millis(1500);
/// That timeout grows by this many times the recent delay of answers. Each replacement changes the
/// advertised address, which must not add to an overload.
const DELAY_FACTOR: u32 = 4;
const MAX_ANSWER_DELAY: Duration = Duration::from_secs(2);
/// A failed introducer without a replacement stays advertised for this long.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// A peer that may be public searches this long for the replacement of a failed introducer.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The candidates are the latest public peers, introducers and relays that this peer has learned of.
const MAX_CANDIDATES: usize = 64;
/// While introducers are missing, this many candidates are tried per [`RESPONSE_TIMEOUT`].
const TRIAL_BATCH_SIZE: usize = 4;
const CANDIDATE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

struct IntroducerCandidate {
    introducer: Introducer,
    backoff: AttemptBackoff,
}

/// An introducer, or a candidate that is being tried.
struct IntroducerRegistration {
    introducer: Introducer,
    /// Another address that the introducer advertises. It replaces the current one once it answers.
    next_address: Option<SocketAddr>,
    is_accepted: bool,
    is_crowded: bool,
    /// A decaying maximum of the time from a request to its answer.
    answer_delay: Duration,
    sent_at: Instant,
    /// When the introducer last answered, forwarded a packet or sent a datagram.
    heard_at: Instant,
    unanswered_since: Option<Instant>,
    /// The retransmissions since `unanswered_since`.
    backoff: AttemptBackoff,
}

impl IntroducerRegistration {
    fn is_silent_for(&self, now: Instant, duration: Duration) -> bool {
        (self.unanswered_since).is_some_and(|time| now - time >= duration)
    }

    fn get_failure_timeout(&self) -> Duration {
        FAILURE_TIMEOUT + DELAY_FACTOR * self.answer_delay
    }

    /// The wait before the first retransmission.
    fn get_response_timeout(&self) -> Duration {
        RESPONSE_TIMEOUT.max(2 * self.answer_delay)
    }

    fn is_working(&self, now: Instant) -> bool {
        self.is_accepted && !self.is_silent_for(now, self.get_failure_timeout())
    }

    /// An introducer that is heard while its answer is missing has a queue of at least that delay.
    fn record_arrival(&mut self, now: Instant) {
        self.heard_at = now;
        if let Some(requested_at) = self.unanswered_since {
            self.answer_delay = (self.answer_delay).max(MAX_ANSWER_DELAY.min(now - requested_at));
        }
    }
}

/// The last tick at or before `deadline`.
fn get_last_tick(deadline: Instant) -> Instant {
    get_next_tick(deadline - TICK, TICK)
}

#[derive(Default)]
pub(super) struct Introducers {
    /// Newest first.
    candidates: VecDeque<IntroducerCandidate>,
    /// Oldest first.
    registrations: Vec<IntroducerRegistration>,
    working_count: usize,
    next_trial_at: Option<Instant>,
    pub next_maintenance_at: Option<Instant>,
}

impl Introducers {
    pub fn schedule_maintenance(&mut self, time: Instant) {
        self.next_maintenance_at = Some(self.next_maintenance_at.map_or(time, |own| own.min(time)));
    }

    fn get_next_keep_alive_time(&self, index: usize) -> Instant {
        let get_active_time = |entry: &IntroducerRegistration| entry.sent_at.max(entry.heard_at);
        let entry = &self.registrations[index];
        let active_at = get_active_time(entry);
        let alternating_at = match &self.registrations[..] {
            [_, _] => Some(get_active_time(&self.registrations[1 - index]))
                .filter(|other_active_at| (*other_active_at, 1 - index) > (active_at, index))
                .map(|other_active_at| other_active_at + ALTERNATION_INTERVAL),
            _ => None,
        };
        let deadline = (active_at + KEEP_ALIVE_INTERVAL).min(entry.sent_at + RENEWAL_INTERVAL);
        // The interval is no whole number of ticks.
        let get_last_half_tick =
            |time| get_last_tick(time).max(get_last_tick(time - TICK / 2) + TICK / 2);
        (alternating_at.map(get_last_half_tick).into_iter())
            .fold(get_last_tick(deadline), Instant::min)
    }

    /// Counts a forwarded packet or a datagram from `peer_id` on `link` as the answer to a keep-alive.
    /// TCP does not count, because the keep-alives of such a link also test UDP.
    pub fn record_traffic(&mut self, now: Instant, peer_id: PeerId, link: Link) {
        for entry in &mut self.registrations {
            if link == Link::Udp(entry.introducer.socket_address)
                && entry.introducer.peer_id == peer_id
            {
                entry.record_arrival(now);
            }
        }
    }

    /// Keeps the other addresses of the same peer, because `introducer` may be the stale one.
    /// Returns whether it is new.
    fn insert_candidate(&mut self, introducer: Introducer) -> bool {
        if (self.candidates.iter()).any(|candidate| candidate.introducer == introducer) {
            return false;
        }
        if self.candidates.len() >= MAX_CANDIDATES {
            let candidates = self.candidates.iter().enumerate();
            let worst = candidates.max_by_key(|(_, candidate)| candidate.backoff.attempt_count);
            self.candidates.remove(worst.map_or(0, |(index, _)| index));
        }
        self.candidates.push_front(IntroducerCandidate {
            introducer,
            backoff: AttemptBackoff::default(),
        });
        true
    }

    pub fn is_registered_at(&self, peer_id: PeerId) -> bool {
        (self.registrations.iter())
            .any(|entry| entry.is_accepted && entry.introducer.peer_id == peer_id)
    }

    pub fn remove_candidate(&mut self, peer_id: PeerId) {
        (self.candidates).retain(|candidate| candidate.introducer.peer_id != peer_id);
    }

    /// Returns the introducer that `peer_id` replaces, if that one is silent.
    fn accept_registration(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        is_crowded: bool,
    ) -> Option<Introducer> {
        let mut registrations = self.registrations.iter_mut();
        let registration = registrations.find(|entry| entry.introducer.peer_id == peer_id)?;
        (registration.is_accepted, registration.is_crowded) = (true, is_crowded);
        if registration.unanswered_since.is_some() {
            registration.answer_delay = registration.answer_delay * 3 / 4;
        }
        registration.record_arrival(now);
        (registration.unanswered_since, registration.backoff) = Default::default();
        self.schedule_maintenance(now);
        let accepted =
            (self.registrations.iter().enumerate()).filter(|(_, entry)| entry.is_accepted);
        (accepted.clone().count() > PeerAddress::MAX_INTRODUCERS).then_some(())?;
        let (index, _) =
            accepted.max_by_key(|(_, entry)| (!entry.is_working(now), entry.is_crowded))?;
        let replaced = self.registrations.remove(index);
        (!replaced.is_working(now)).then_some(replaced.introducer)
    }
}

/// Whether `introducer` serves peers that cannot reach the own `public_address`.
fn is_introducer_required(introducer: Introducer, public_address: Option<SocketAddr>) -> bool {
    public_address.is_none_or(|own| has_wider_scope(introducer.socket_address, own))
}

impl Router {
    /// The address that a dial-back has proved to be public within its scope.
    fn get_public_address(&self) -> Option<SocketAddr> {
        (self.measurement.get_observed_address())
            .filter(|_| self.measurement.is_public == Some(true) && !self.links.is_udp_blocked())
    }

    pub(super) fn has_required_introducer(&self) -> bool {
        (self.introducers.registrations.iter()).any(|entry| {
            entry.is_accepted && is_introducer_required(entry.introducer, self.get_public_address())
        })
    }

    pub(super) fn offer_candidate(&mut self, now: Instant, introducer: Introducer) {
        if self.introducers.insert_candidate(introducer)
            && self.introducers.working_count < PeerAddress::MAX_INTRODUCERS
            && is_introducer_required(introducer, self.get_public_address())
        {
            self.introducers.schedule_maintenance(now);
        }
    }

    /// Considers the public peers and the introducers in `addresses`, the best first.
    pub fn offer_introducers(&mut self, now: Instant, addresses: &[PeerAddress]) {
        if matches!(self.first_contact, FirstContact::Unknown) && !addresses.is_empty() {
            (self.introducers.next_trial_at).get_or_insert(now + FIRST_REQUEST_DELAY);
        }
        self.ping_farther_peers(now, addresses);
        for address in addresses.iter().take(MAX_CANDIDATES).rev() {
            let public_peer = (address.socket_addresses.first())
                .filter(|_| address.is_public)
                .map(|socket_address| Introducer {
                    peer_id: address.peer_id,
                    socket_address: *socket_address,
                });
            if let Some(introducer) = public_peer {
                self.follow_introducer(now, introducer);
            }
            let introducers = address.introducers.iter().copied();
            for introducer in introducers
                .take(PeerAddress::MAX_INTRODUCERS)
                .chain(public_peer)
            {
                if introducer.peer_id != self.local_id {
                    self.offer_candidate(now, introducer);
                }
            }
        }
    }

    /// Registers at `introducer` if this peer is registered at another address of it.
    fn follow_introducer(&mut self, now: Instant, introducer: Introducer) {
        let Introducer {
            peer_id,
            socket_address,
        } = introducer;
        let mut registrations = self.introducers.registrations.iter_mut();
        if let Some(entry) = registrations.find(|entry| entry.introducer.peer_id == peer_id)
            && entry.introducer != introducer
            && !has_wider_scope(entry.introducer.socket_address, socket_address)
            && entry.next_address.replace(socket_address) != Some(socket_address)
        {
            // Notifications are not retransmitted, so they must not take the former address.
            let former_address = entry.introducer.socket_address;
            for peer in self.peers.values_mut() {
                peer.reset_route_if(|route| route.link().remote_address() == former_address);
            }
            self.send_registration_frames(now, peer_id, self.links.select_link(socket_address));
        }
    }

    fn send_registration_frames(&mut self, now: Instant, peer_id: PeerId, link: Link) {
        let route = Route::Direct(link);
        let frames = [self.create_ping(now, peer_id, route), RouterFrame::Register];
        self.send_frames(now, peer_id, route, Trust::Advertised, &frames);
    }

    /// The silence of a replaced introducer may have been an outage of the own link, and other peers
    /// still know only that one. So a last ping renews its route to this peer.
    pub(super) fn handle_acceptance(
        &mut self,
        now: Instant,
        (peer_id, source): (PeerId, SocketAddr),
        is_crowded: bool,
    ) {
        for entry in &mut self.introducers.registrations {
            if entry.introducer.peer_id == peer_id && entry.next_address == Some(source) {
                entry.introducer.socket_address = source;
            }
        }
        if let Some(replaced) = self
            .introducers
            .accept_registration(now, peer_id, is_crowded)
        {
            let link = self.links.select_link(replaced.socket_address);
            self.send_direct_ping(now, replaced.peer_id, link);
        }
    }

    pub(super) fn list_introducers(&self) -> Vec<Introducer> {
        let accepted = (self.introducers.registrations.iter()).filter(|entry| entry.is_accepted);
        accepted.map(|entry| entry.introducer).collect()
    }

    /// Sends the keep-alives early. Their answers reveal a change of the own address.
    pub(super) fn verify_introducers(&mut self, now: Instant) {
        for index in 0..self.introducers.registrations.len() {
            let registration = &self.introducers.registrations[index];
            if registration.unanswered_since.is_none()
                && now - registration.sent_at >= FAILURE_TIMEOUT
                && now - registration.heard_at >= RESPONSE_TIMEOUT
                && (self.retry_budget).try_spend(now, RetryClass::Background, 1)
            {
                self.send_registration(now, index);
                self.introducers
                    .schedule_maintenance(now + RESPONSE_TIMEOUT);
            }
        }
    }

    /// Registers again and retries every candidate, whose failure may have been the own network's.
    pub(super) fn restart_registrations(&mut self, now: Instant) {
        for index in 0..self.introducers.registrations.len() {
            self.introducers.registrations[index].backoff = AttemptBackoff::default();
            self.send_registration(now, index);
        }
        self.retry_candidates(now);
    }

    fn retry_candidates(&mut self, now: Instant) {
        for candidate in &mut self.introducers.candidates {
            candidate.backoff = AttemptBackoff::default();
        }
        self.introducers.next_trial_at = None;
        self.introducers.schedule_maintenance(now);
        self.relays.restart_queries(now);
    }

    fn send_registration(&mut self, now: Instant, index: usize) {
        let registration = &mut self.introducers.registrations[index];
        registration.sent_at = now;
        registration.unanswered_since.get_or_insert(now);
        registration.backoff.next_attempt_at = None;
        let unanswered_count = registration.backoff.attempt_count;
        let timeout = registration.get_response_timeout();
        registration.backoff.try_start_attempt(now, timeout);
        let introducer @ Introducer {
            peer_id,
            socket_address,
        } = registration.introducer;
        let link = self.links.select_link(socket_address);
        for link in self
            .find_alternative_link(now, introducer)
            .into_iter()
            .chain([link])
        {
            self.send_registration_frames(now, peer_id, link);
        }
        self.probe_silent_hop(now, peer_id, link, unanswered_count);
        if !link.is_udp() {
            self.send_direct_ping(now, peer_id, Link::Udp(socket_address));
        }
    }

    /// Whether an unanswered registration is sent again now. A trial takes a token only in an
    /// overload, because a peer that has just started needs its tokens for its catch-up.
    fn start_retransmission(&mut self, now: Instant, index: usize) -> bool {
        let entry = &mut self.introducers.registrations[index];
        if entry.unanswered_since.is_none() || !entry.backoff.is_due(now) {
            return false;
        }
        let is_granted = !(entry.is_accepted || self.retry_budget.is_overloaded(now))
            || (self.retry_budget).try_spend(now, RetryClass::Foreground, 1);
        if !is_granted {
            entry
                .backoff
                .try_start_attempt(now, entry.get_response_timeout());
        }
        is_granted
    }

    pub(super) fn maintain_introducers(&mut self, now: Instant) {
        let public_address = self.get_public_address();
        let is_required = |introducer| is_introducer_required(introducer, public_address);
        (self.introducers.registrations).retain(|entry| is_required(entry.introducer));
        let needs_introducers = public_address.is_none()
            || !self.introducers.registrations.is_empty()
            || (self.introducers.candidates.iter()).any(|entry| is_required(entry.introducer));
        let may_be_public = self.measurement.has_udp_dial_back() && public_address.is_none();
        let get_removal_timeout = |entry: &IntroducerRegistration| match entry.is_accepted {
            // Without introducers, this peer counts as public and can replace them.
            true if may_be_public => entry.get_failure_timeout() + REPLACEMENT_TIMEOUT,
            true => REMOVAL_TIMEOUT,
            false => FAILURE_TIMEOUT,
        };
        if !needs_introducers {
            self.introducers.working_count = 0;
        } else {
            (self.introducers.registrations)
                .retain(|entry| !entry.is_silent_for(now, get_removal_timeout(entry)));
            self.count_working_introducers(now);
            for index in 0..self.introducers.registrations.len() {
                if now >= self.introducers.get_next_keep_alive_time(index)
                    || self.start_retransmission(now, index)
                {
                    self.send_registration(now, index);
                }
            }
            self.start_trials(now);
        }
        let introducers = &self.introducers;
        let registration_times =
            (introducers.registrations.iter().enumerate()).flat_map(|(index, entry)| {
                let add_timeout = |timeout| entry.unanswered_since.map(|time| time + timeout);
                [
                    Some(introducers.get_next_keep_alive_time(index)),
                    entry.backoff.next_attempt_at,
                    add_timeout(entry.get_failure_timeout()),
                    add_timeout(get_removal_timeout(entry)),
                ]
            });
        let needs_trials =
            needs_introducers && introducers.working_count < PeerAddress::MAX_INTRODUCERS;
        let trial_times = needs_trials.then(|| {
            // Neither a candidate's IPv6 route nor the end of an overload causes maintenance.
            let needs_poll =
                self.measurement.is_ipv6_only() || self.retry_budget.is_overloaded(now);
            (introducers.candidates.iter())
                .map(|candidate| candidate.backoff.next_attempt_at)
                .chain([introducers.next_trial_at])
                .chain([needs_poll.then(|| get_next_tick(now, TICK))])
        });
        let times = (registration_times.chain(trial_times.into_iter().flatten())).flatten();
        self.introducers.next_maintenance_at = times.filter(|time| *time > now).min();
    }

    fn count_working_introducers(&mut self, now: Instant) {
        let working = (self.introducers.registrations.iter()).filter(|entry| entry.is_working(now));
        let count = working.count();
        if count < std::mem::replace(&mut self.introducers.working_count, count) {
            self.retry_candidates(now);
        }
        let mut accepted =
            (self.introducers.registrations.iter()).filter(|entry| entry.is_accepted);
        if accepted.clone().count() > 0
            && accepted.all(|entry| entry.is_silent_for(now, RESPONSE_TIMEOUT))
        {
            self.links.suspect_udp();
        }
    }

    /// Tries random candidates while an introducer is missing, or one while an introducer is crowded.
    fn start_trials(&mut self, now: Instant) {
        let introducers = &self.introducers;
        let is_crowded = (introducers.registrations.iter()).any(|entry| entry.is_crowded);
        let has_pending_trial = (introducers.registrations.iter()).any(|entry| !entry.is_accepted);
        let (trial_count, interval) = match PeerAddress::MAX_INTRODUCERS - introducers.working_count
        {
            _ if introducers.next_trial_at.is_some_and(|time| now < time) => return,
            // The silent introducer may only be busy, and each new address is sent to all neighbors.
            _ if introducers.working_count > 0 && self.retry_budget.is_overloaded(now) => return,
            0 => (usize::from(is_crowded), KEEP_ALIVE_INTERVAL),
            _ if has_pending_trial => (TRIAL_BATCH_SIZE, RESPONSE_TIMEOUT / 2),
            missing_count => (missing_count, RESPONSE_TIMEOUT / 2),
        };
        let needs_token =
            self.retry_budget.is_overloaded(now) && !introducers.registrations.is_empty();
        for _ in 0..trial_count {
            if needs_token && !(self.retry_budget).try_spend(now, RetryClass::Background, 1) {
                return;
            }
            let Some(introducer) = self.select_candidate(now) else {
                return;
            };
            self.introducers.next_trial_at = Some(now + interval);
            self.introducers.registrations.push(IntroducerRegistration {
                introducer,
                next_address: None,
                is_accepted: false,
                is_crowded: false,
                answer_delay: Duration::ZERO,
                sent_at: now,
                heard_at: now,
                unanswered_since: None,
                backoff: AttemptBackoff::default(),
            });
            self.send_registration(now, self.introducers.registrations.len() - 1);
        }
    }

    /// A random one of the usable candidates that were tried least often. Those that share an IP
    /// address with an introducer come last, because they are likely to fail with it.
    fn select_candidate(&mut self, now: Instant) -> Option<Introducer> {
        let random = usize::from(self.generate_random::<1>()[0]);
        let own_address = self.measurement.get_observed_address();
        let introducers = &self.introducers;
        let candidates = introducers.candidates.iter().enumerate();
        let mut usable = Vec::from_iter(candidates.filter(|(_, candidate)| {
            let Introducer {
                peer_id,
                socket_address: address,
            } = candidate.introducer;
            // Every peer that could reach the own address must be able to reach the introducer.
            let is_in_scope = own_address.is_none_or(|own| {
                (is_local_address(own) || !is_local_address(address))
                    && (own.is_ipv6() || address.is_ipv4())
            });
            is_in_scope
                && !self.first_contact.is_exempt(peer_id)
                && is_introducer_required(candidate.introducer, self.get_public_address())
                && (self.can_send_to(address)
                    || self
                        .find_alternative_link(now, candidate.introducer)
                        .is_some())
                && candidate.backoff.is_due(now)
                && !(introducers.registrations.iter())
                    .any(|entry| entry.introducer.peer_id == peer_id)
        }));
        let get_rank = |candidate: &IntroducerCandidate| {
            let ip = candidate.introducer.socket_address.ip();
            let mut registrations = introducers.registrations.iter();
            let shares_ip = registrations.any(|entry| entry.introducer.socket_address.ip() == ip);
            (shares_ip, candidate.backoff.attempt_count)
        };
        let best_rank = usable
            .iter()
            .map(|(_, candidate)| get_rank(candidate))
            .min()?;
        usable.retain(|(_, candidate)| get_rank(candidate) == best_rank);
        let (index, _) = usable[random % usable.len()];
        let candidate = &mut self.introducers.candidates[index];
        (candidate.backoff).try_start_attempt(now, CANDIDATE_RETRY_INTERVAL);
        Some(candidate.introducer)
    }
}
