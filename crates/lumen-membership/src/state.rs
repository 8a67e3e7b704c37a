//! The membership state of one peer and its transitions. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId, SecretKey, Timestamp};
use lumen_net::{NetError, PeerAddress};
use tokio::time::Instant;

use super::contacts::Contacts;
use super::duplicate_identity::DuplicateDetector;
use super::links::{HeartbeatLinks, PeerChange};
use super::mass_loss::MassLossDetector;
use super::message::{Contact, PeerEntry};
use super::network_time::{ClockReading, NetworkTime};
use super::probe_scheduler::ProbeScheduler;
use super::public_contacts::PublicContact;
use super::record::{Fingerprint, MachineHash, SignedRecord, is_address_bounded};
use super::response_load::ResponseLoad;
use super::routing::{RoutingEntry, RoutingTable, select_nearest, take_ends};
use super::timing::{DETECTION_TIME, HEARTBEAT_INTERVAL, SUSPICION_TIMEOUT};
use super::view::{JOINING_PERIOD, Liveness, Member, Novelty, Transition, Uptime, View};
use super::{PeerRecord, extent};

/// With two, each member that asks learns of one other than itself.
const MAX_RINGLESS_MEMBERS: usize = 2;

/// Exceeds the links of a settled peer.
const MAX_CACHED_DIGESTS: usize = 32;

/// What each response needs from the view. A pass over the members would cost more than the response.
#[derive(Default)]
struct ViewCache {
    /// By the known range of the remote side.
    digests: Vec<(AddressRange, Fingerprint)>,
    /// Whether each machine of the view has an online peer. Empty until it is needed.
    machine_states: BTreeMap<MachineHash, bool>,
}

/// Where entries come from.
#[derive(Clone, Copy)]
pub(super) enum EntrySource {
    /// A look-up, which has verified them. The neighbors know them, so they are not forwarded.
    Lookup,
    /// A peer that reports changes. They are forwarded, and its outdated entries are corrected.
    Peer(PeerId),
}

pub(super) struct MembershipState {
    /// The time at which the state was last locked.
    pub now: Instant,
    started_at: Instant,
    peer_key: SecretKey,
    pub replication: u8,
    pub own: Member,
    /// Whether further own records announce a departure.
    pub has_departed: bool,
    pub view: View,
    view_cache: ViewCache,
    pub links: HeartbeatLinks,
    pub duplicates: DuplicateDetector,
    pub table: RoutingTable<PeerAddress>,
    pub contacts: Contacts,
    pub time: NetworkTime,
    pub mass_losses: MassLossDetector,
    /// When a peer that is past its joining period last appeared in the view, as those of another ring do.
    established_arrival_at: Option<Instant>,
    pub probes: ProbeScheduler,
    /// Whether, at the last probe, a mass loss had left less than one known range.
    pub was_in_small_group: bool,
    /// The sender of the latest probe, until a discovery asks it.
    pub prober_id: Option<PeerId>,
    /// When any peer last sent a membership request or response.
    pub last_message_at: Instant,
    pub response_load: ResponseLoad,
    pub epoch: u64,
    /// The sum of this epoch's clock jumps. The monotonic clock may have missed that much time.
    jump_sum: Duration,
    /// Increases when the view is discarded. Results of earlier look-ups are then invalid.
    pub view_generation: u64,
    /// Whether the known range has been sufficient since the view was last discarded.
    pub is_discovered: bool,
    /// Other peers that have joined before and now lack a ring, as referrals have reported.
    pub ringless_member_ids: BTreeSet<PeerId>,
    /// Whether anything changed that the published neighborhood or the links depend on.
    pub has_changed: bool,
    /// Whether the maintenance loop should run before its next tick.
    pub has_pending_work: bool,
}

impl MembershipState {
    pub fn new(
        peer_key: SecretKey,
        record: PeerRecord,
        replication: u8,
        contacts: Contacts,
        wall_time: Timestamp,
    ) -> Self {
        let now = Instant::now();
        let downtime = wall_time.saturating_duration_since(contacts.updated_at);
        let uptime = Uptime {
            seconds: u64::from(contacts.own_uptime_seconds).saturating_sub(downtime.as_secs())
                as u32,
            read_at: now,
        };
        let own = Member::new(
            SignedRecord::sign_record(&peer_key, record, false),
            now + JOINING_PERIOD,
            ClockReading {
                time: wall_time,
                read_at: now,
            },
            uptime,
        );
        let mut state = Self {
            now,
            started_at: now,
            peer_key,
            replication,
            view: View::new(own.position),
            view_cache: ViewCache::default(),
            links: HeartbeatLinks::default(),
            duplicates: DuplicateDetector::default(),
            table: RoutingTable::new(own.position),
            own,
            has_departed: false,
            time: NetworkTime::new(wall_time, now),
            mass_losses: MassLossDetector::default(),
            contacts,
            established_arrival_at: None,
            probes: ProbeScheduler::default(),
            was_in_small_group: false,
            prober_id: None,
            last_message_at: now,
            response_load: ResponseLoad::default(),
            epoch: 0,
            jump_sum: Duration::ZERO,
            view_generation: 0,
            is_discovered: false,
            ringless_member_ids: BTreeSet::new(),
            has_changed: false,
            has_pending_work: false,
        };
        state.reset_uptime_at_new_address();
        state
    }

    fn reset_uptime_at_new_address(&mut self) {
        let address = &self.own.signed.record.address;
        let socket_address = address.socket_addresses.first().copied();
        if address.is_public && self.contacts.own_socket_address != socket_address {
            self.contacts.own_socket_address = socket_address;
            self.own.uptime = Uptime {
                seconds: 0,
                read_at: self.now,
            };
        }
    }

    /// Reads both clocks. A gap in the monotonic one means that the process was stopped, and a
    /// jump of the wall clock in either direction can mean that the machine was suspended.
    pub fn advance_time(&mut self, wall_time: Timestamp, now: Instant) {
        let mut gap = now - self.now;
        let clock = ClockReading {
            time: wall_time,
            read_at: now,
        };
        let previous_clock = std::mem::replace(&mut self.own.clock, clock);
        if let Some(jump) = self.time.observe_own_clock(wall_time, now) {
            self.jump_sum = self.jump_sum.saturating_add(jump);
            gap = gap.saturating_add(self.jump_sum);
            // The responses replace the discarded samples.
            self.links.request_heartbeats();
        }
        if gap >= DETECTION_TIME {
            tracing::info!(?gap, "resuming after a suspend or a clock step");
            self.restart_discovery();
        } else if clock.has_stepped_since(previous_clock) {
            // Only a new version carries the clock to every neighbor.
            self.update_own_record(|_| {});
        }
        self.now = now;
        if !self.is_discovered {
            self.own.established_at = now + JOINING_PERIOD;
        }
    }

    /// Records the `clock` with which `peer_id` on `machine` answered a request sent at `sent_at`.
    pub fn add_clock_sample(
        &mut self,
        peer_id: PeerId,
        machine: MachineHash,
        clock: Timestamp,
        sent_at: Instant,
    ) {
        if machine != self.own.machine
            && let Some(reading) = self.time.add_sample(machine, clock, sent_at, self.now)
        {
            self.view.set_member_clock(peer_id, reading);
            if self.is_discovered {
                self.remove_departed_samples();
            }
            if !self.time.is_view_clock_current(machine, reading) {
                self.update_view_clocks();
            }
        }
    }

    /// Ends the votes of the machines that are not known to be online. This follows only a response, so
    /// an isolated peer continues the network time that it had.
    fn remove_departed_samples(&mut self) {
        self.validate_view_cache();
        let machine_states = &mut self.view_cache.machine_states;
        if machine_states.is_empty() {
            for member in (self.view.iter()).filter(|it| it.liveness != Liveness::OutOfRange) {
                *machine_states.entry(member.machine).or_default() |= member.is_online();
            }
        }
        self.time.retain_samples(self.now, |machine, age| {
            (machine_states.get(machine).copied()).unwrap_or(age < DETECTION_TIME)
        });
    }

    fn validate_view_cache(&mut self) {
        if self.has_changed {
            self.view_cache = ViewCache::default();
        }
    }

    /// Brings everything that depends on the view up to date. Returns whether the view had changed.
    pub fn apply_changes(&mut self) -> bool {
        self.validate_view_cache();
        if self.has_changed {
            self.trim_view();
            self.update_view_clocks();
            self.links.request_selection();
            self.probes.invalidate_contacts();
        }
        std::mem::take(&mut self.has_changed)
    }

    /// The XOR of the fingerprints of [`Self::iter_shared`].
    pub fn get_digest(&mut self, remote_range: AddressRange) -> Fingerprint {
        self.validate_view_cache();
        if let Some((_, digest)) =
            (self.view_cache.digests.iter()).find(|(range, _)| *range == remote_range)
        {
            return *digest;
        }
        let shared = self.iter_shared(remote_range);
        let digest = shared.fold(0, |digest, member| digest ^ member.fingerprint());
        self.view_cache.digests.truncate(MAX_CACHED_DIGESTS - 1);
        self.view_cache.digests.push((remote_range, digest));
        digest
    }

    /// Passes the clocks of the online members to network time.
    pub fn update_view_clocks(&mut self) {
        let clocks = (self.view.iter_online())
            .filter(|member| member.machine != self.own.machine)
            .map(|member| (member.machine, member.clock));
        self.time.set_view_clocks(clocks);
    }

    /// Starts an epoch with an empty view.
    pub fn restart_discovery(&mut self) {
        self.update_contacts();
        self.view = View::new(self.own.position);
        self.table = RoutingTable::new(self.own.position);
        self.links = HeartbeatLinks::default();
        self.update_view_clocks();
        self.epoch += 1;
        self.jump_sum = Duration::ZERO;
        self.view_generation += 1;
        let was_discovered = std::mem::take(&mut self.is_discovered);
        // The neighbors may hold a tombstone for the current version.
        self.update_own_record(|_| {});
        if was_discovered {
            self.form_ring_without_contacts();
        }
    }

    /// A peer that never had a contact is the whole ring.
    pub fn form_ring_without_contacts(&mut self) {
        if self.contacts.is_empty() {
            self.view.extend_range(AddressRange::FULL);
            self.is_discovered = true;
        }
    }

    /// Records the `member_ids` of a referral from a peer without a ring.
    pub fn add_ringless_members(&mut self, member_ids: &[PeerId]) {
        let own_id = self.own.peer_id();
        for peer_id in member_ids.iter().filter(|peer_id| **peer_id != own_id) {
            if self.ringless_member_ids.len() < MAX_RINGLESS_MEMBERS {
                self.ringless_member_ids.insert(*peer_id);
            }
        }
    }

    /// The `member_ids` of a referral.
    pub fn list_joined_peers(&self) -> Vec<PeerId> {
        let own_id = self.contacts.has_joined().then(|| self.own.peer_id());
        Vec::from_iter(self.ringless_member_ids.iter().copied().chain(own_id))
    }

    /// Marks the neighborhood as known. Remembered neighbors that are absent from it count as lost.
    pub fn finish_discovery(&mut self) {
        self.is_discovered = true;
        self.has_changed = true;
        self.ringless_member_ids.clear();
        self.probes.has_initial_contacts = false;
        let absent = self
            .contacts
            .neighbors
            .iter()
            .filter(|address| self.is_unlisted(address.peer_id));
        self.contacts.add_lost(absent.cloned().collect(), false);
    }

    /// Whether `peer_id` is positioned in the known range without being online in the view.
    pub fn is_unlisted(&self, peer_id: PeerId) -> bool {
        self.view.known_range().contains(peer_id.position()) && !self.view.is_online(peer_id)
    }

    /// The other machines of those `members` that are positioned in the known range.
    fn list_machines<'a>(
        &self,
        members: impl Iterator<Item = &'a Member>,
    ) -> BTreeSet<MachineHash> {
        members
            .filter(|member| member.machine != self.own.machine)
            .filter(|member| self.view.known_range().contains(member.position))
            .map(|member| member.machine)
            .collect()
    }

    /// Copies the current neighbors and the public routes to the contacts.
    pub fn update_contacts(&mut self) {
        if !self.is_discovered {
            return;
        }
        let neighbors = self
            .view
            .iter_online()
            .map(|member| member.signed.record.address.clone());
        (self.contacts).set_neighbors(self.own.position, neighbors.collect());
        let routes = self.iter_routes().map(|route| self.convert_route(route));
        self.store_public_contacts(routes.collect());
        self.contacts.own_uptime_seconds = self.own.uptime.get_seconds(self.now);
        self.contacts.updated_at = self.time.get_time(self.now);
    }

    /// Offers the public peers among `contacts` to the stored list.
    pub fn store_public_contacts(&mut self, mut contacts: Vec<Contact>) {
        let (time, own_id) = (self.time.get_time(self.now), self.own.peer_id());
        contacts.retain(|Contact { address, .. }| {
            address.is_public && is_address_bounded(address) && address.peer_id != own_id
        });
        let contacts = contacts.into_iter().map(|contact| PublicContact {
            address: contact.address,
            uptime_seconds: contact.uptime_seconds,
            seen_at: time.saturating_sub(Duration::from_secs(contact.age_seconds.into())),
        });
        (self.contacts.public).insert_contacts(contacts, self.own.position, time);
    }

    pub fn convert_route(&self, route: RoutingEntry<&PeerAddress>) -> Contact {
        let age_seconds = self.get_elapsed_seconds() - route.seen_at_seconds;
        Contact {
            address: route.address.clone(),
            age_seconds: u32::try_from(age_seconds).unwrap_or(u32::MAX),
            uptime_seconds: route.public_uptime_seconds.unwrap_or(0),
        }
    }

    /// Signs and announces the own record with `change` applied and the next version.
    pub fn update_own_record(&mut self, change: impl FnOnce(&mut PeerRecord)) {
        let mut record = PeerRecord::clone(&self.own.signed.record);
        change(&mut record);
        record.version = record.version.saturating_add(1);
        let signed = SignedRecord::sign_record(&self.peer_key, record, self.has_departed);
        self.own = Member::new(
            signed,
            self.own.established_at,
            self.own.clock,
            self.own.uptime,
        );
        self.reset_uptime_at_new_address();
        self.links.queue_for_all(self.own.peer_id());
        self.has_changed = true;
    }

    /// The own peer and the online members.
    pub fn iter_online(&self) -> impl Iterator<Item = &Member> {
        std::iter::once(&self.own).chain(self.view.iter_online())
    }

    /// The alive peers that both this peer and one with `remote_range` must know. Suspected ones are
    /// left out, because they expire at a different time in each view.
    pub fn iter_shared(&self, remote_range: AddressRange) -> impl Iterator<Item = &Member> {
        self.iter_online().filter(move |member| {
            !member.has_failed()
                && member.is_relevant_to(remote_range)
                && member.is_relevant_to(self.view.known_range())
        })
    }

    /// The records relevant to `remote_range` that are suspected, or that every view should have as offline soon.
    pub fn list_suspicions(&self, remote_range: AddressRange) -> BTreeSet<Fingerprint> {
        let members = self.view.iter().filter(|member| {
            member.has_failed()
                && (member.is_online() || self.now - member.changed_at < SUSPICION_TIMEOUT)
                && member.is_relevant_to(remote_range)
        });
        members.map(Member::fingerprint).collect()
    }

    /// Suspects the peers whose current records `sender_id` suspects, and refutes a suspicion of this peer.
    pub fn apply_suspicions(&mut self, fingerprints: &BTreeSet<Fingerprint>, sender_id: PeerId) {
        if fingerprints.contains(&self.own.fingerprint()) && !self.has_departed {
            self.update_own_record(|_| {});
        }
        let members = (self.view.iter()).filter(|it| fingerprints.contains(&it.fingerprint()));
        for (peer_id, liveness) in Vec::from_iter(members.map(|it| (it.peer_id(), it.liveness))) {
            if liveness == Liveness::Alive {
                self.suspect_member(peer_id);
            }
            self.links.cancel_for_link(sender_id, peer_id);
        }
    }

    /// Merges `entries` into the view, up to the first one with an invalid record.
    pub fn apply_entries(
        &mut self,
        entries: Vec<PeerEntry>,
        source: EntrySource,
    ) -> Result<(), NetError> {
        for entry in entries {
            let peer_id = entry.signed.record.peer_id();
            if peer_id == self.own.peer_id() {
                self.apply_own_entry(&entry)?;
                continue;
            }
            match (self.view.classify_entry(&entry), source) {
                (Novelty::NewRecord, _) => self.insert_entry(entry, source)?,
                (Novelty::NewSuspicion, _) => self.suspect_member(peer_id),
                (Novelty::Outdated, EntrySource::Peer(sender_id)) => {
                    self.links.queue_correction(sender_id, peer_id);
                    continue;
                }
                _ => {}
            }
            if let EntrySource::Peer(sender_id) = source {
                self.links.cancel_for_link(sender_id, peer_id);
            }
        }
        Ok(())
    }

    /// Supersedes a suspicion of this peer, or a record that an earlier process signed.
    fn apply_own_entry(&mut self, entry: &PeerEntry) -> Result<(), NetError> {
        if (entry.signed.precedence(), entry.is_suspected)
            > (self.own.signed.precedence(), self.own.signed.has_departed)
        {
            entry.signed.verify_record()?;
            if entry.signed.precedence() > self.own.signed.precedence() {
                (self.duplicates).add_conflict(entry.signed.record.clone(), self.now);
            }
            self.update_own_record(|record| record.version = entry.signed.record.version);
        }
        Ok(())
    }

    fn insert_entry(&mut self, entry: PeerEntry, source: EntrySource) -> Result<(), NetError> {
        let previous = self.view.get_member(entry.signed.record.peer_id());
        // These changes follow a failure, which may have broken links too.
        let is_urgent = previous.is_some_and(|old| {
            let has_moved = entry.seconds_until_established == 0
                && old.signed.record.address != entry.signed.record.address;
            has_moved || entry.is_suspected || old.liveness == Liveness::Suspected
        });
        let forward_entry = |links: &mut HeartbeatLinks, member: &Member| match source {
            EntrySource::Lookup => {}
            EntrySource::Peer(_) if is_urgent => {
                links.queue_where_relevant(member, PeerChange::Entry)
            }
            EntrySource::Peer(sender_id) => links.queue_onward(member, sender_id, &self.own),
        };
        if let EntrySource::Peer(_) = source {
            entry.signed.verify_record()?;
        }
        // A link must also learn of a slice that no longer overlaps its range.
        if let Some(previous) = previous {
            forward_entry(&mut self.links, previous);
        }
        let (transition, member) = self.view.insert_entry(entry, self.now);
        if transition == Transition::StayedOffline {
            return Ok(());
        }
        self.has_changed = true;
        self.table.remove_route(member.position);
        if member.is_online() {
            self.contacts.record_return(&member.signed.record.address);
        }
        forward_entry(&mut self.links, &member);
        if matches!(source, EntrySource::Peer(_))
            && transition == Transition::CameOnline
            && member.established_at <= self.now
        {
            self.established_arrival_at = Some(self.now);
        }
        Ok(())
    }

    /// Whether peers of another ring seem to be appearing in the view.
    pub fn is_merging(&self) -> bool {
        (self.established_arrival_at).is_some_and(|time| self.now - time < HEARTBEAT_INTERVAL)
    }

    /// Starts the suspicion timeout of `peer_id` and reports it, so that the peer can refute it.
    pub fn suspect_member(&mut self, peer_id: PeerId) {
        self.view.suspect_member(peer_id, self.now);
        self.has_changed = true;
        if let Some(member) = self.view.get_member(peer_id) {
            self.links
                .queue_where_relevant(member, PeerChange::Suspicion);
            self.links.request_selection();
        }
    }

    /// Applies every timeout that has expired.
    pub fn expire_timers(&mut self) {
        let now = self.now;
        let failed_members = self.view.expire_members(now);
        if failed_members.is_empty() {
            return;
        }
        self.has_changed = true;
        let remaining = self.list_machines(self.view.iter_online());
        let lost = self.list_machines(failed_members.iter().filter(|it| !it.signed.has_departed));
        let lost_count = lost.difference(&remaining).count();
        if lost_count > 0 {
            self.time.start_holdover(now);
        }
        let is_mass_loss = self
            .mass_losses
            .record_losses(lost_count, remaining.len(), now);
        let addresses = failed_members
            .iter()
            .map(|member| member.signed.record.address.clone());
        // A mass loss overflows the list of lost peers, and the last update may predate their joins.
        let online = (self.view.iter_online()).map(|member| member.signed.record.address.clone());
        let neighbors = online.chain(addresses.clone()).collect();
        (self.contacts).set_neighbors(self.own.position, neighbors);
        self.contacts.add_lost(addresses.collect(), is_mass_loss);
        if self.view.iter_online().next().is_none() || now - self.last_message_at >= DETECTION_TIME
        {
            tracing::info!("no neighbor is reachable");
            self.restart_discovery();
        }
    }

    /// Shrinks the known range to what is needed. Removed peers remain as routes.
    pub fn trim_view(&mut self) {
        let range = extent::compute_retained_range(&self.view, &self.own, self.replication);
        if self.view.known_range().is_empty() {
            return;
        }
        self.table.set_known_length(range.length());
        if range == self.view.known_range() {
            return;
        }
        for member in self.view.restrict_range(range) {
            if member.is_online() {
                (self.probes).add_confirmed_contact(member.signed.record.address.clone(), self.now);
                self.add_contact(Contact {
                    address: member.signed.record.address.clone(),
                    age_seconds: 0,
                    uptime_seconds: member.uptime.get_seconds(self.now),
                });
            }
        }
    }

    pub fn build_neighborhood(&self) -> Neighborhood {
        Neighborhood {
            epoch: self.epoch,
            is_known: self.is_discovered,
            known_range: self.view.known_range(),
            neighbors: self
                .view
                .iter_online()
                .map(|member| member.signed.record.clone())
                .collect(),
            suspected_ids: (self.view.iter_online())
                .filter(|member| member.has_failed())
                .map(Member::peer_id)
                .collect(),
            departed_ids: (self.view.iter())
                .filter(|member| member.signed.has_departed)
                .map(Member::peer_id)
                .collect(),
        }
    }

    /// The time scale of the routing table.
    pub fn get_elapsed_seconds(&self) -> i64 {
        (self.now - self.started_at).as_secs() as i64
    }

    /// Offers `contact` to the routing table, which holds the peers outside the view.
    pub fn add_contact(&mut self, contact: Contact) {
        let position = contact.address.peer_id.position();
        if is_address_bounded(&contact.address)
            && position != self.own.position
            && !self.view.known_range().contains(position)
        {
            self.table.insert_route(RoutingEntry {
                position,
                seen_at_seconds: self.get_elapsed_seconds() - i64::from(contact.age_seconds),
                public_uptime_seconds: contact.address.is_public.then_some(contact.uptime_seconds),
                address: contact.address,
            });
        }
    }

    /// The online members, and the routing table outside the known range, each clockwise from `start`.
    pub fn split_routes(
        &self,
        start: Address,
    ) -> (
        impl DoubleEndedIterator<Item = RoutingEntry<&PeerAddress>>,
        impl DoubleEndedIterator<Item = RoutingEntry<&PeerAddress>>,
    ) {
        let seen_at_seconds = self.get_elapsed_seconds();
        let members = self.view.iter_from(start).filter(|it| it.is_online());
        let members = members.map(move |member| RoutingEntry {
            position: member.position,
            seen_at_seconds,
            public_uptime_seconds: (member.signed.record.address.is_public)
                .then(|| member.uptime.get_seconds(self.now)),
            address: &member.signed.record.address,
        });
        let known_range = self.view.known_range();
        let routes = self.table.iter_from(start);
        (
            members,
            routes.filter(move |route| !known_range.contains(route.position)),
        )
    }

    /// The online members, and the routing table outside the known range.
    pub fn iter_routes(&self) -> impl Iterator<Item = RoutingEntry<&PeerAddress>> {
        let (members, routes) = self.split_routes(self.own.position);
        members.chain(routes)
    }

    /// The `count` of [`Self::iter_routes`] that satisfy `is_selected` and are nearest to `target`, nearest first.
    pub fn list_nearest_routes(
        &self,
        target: Address,
        count: usize,
        is_selected: impl Fn(&RoutingEntry<&PeerAddress>) -> bool,
    ) -> Vec<RoutingEntry<&PeerAddress>> {
        let (members, routes) = self.split_routes(target);
        let mut nearest = take_ends(members.filter(&is_selected), count);
        nearest.extend(take_ends(routes.filter(&is_selected), count));
        select_nearest(nearest, target, count)
    }
}

/// The peers around this one.
#[derive(Clone, Debug)]
pub struct Neighborhood {
    /// Increases whenever this peer may have missed writes while it kept running: after a suspend,
    /// a pause or isolation. Every chunk then returns to `syncing`.
    pub epoch: u64,
    /// False from the start of an epoch until a look-up of the own position has finished; stays
    /// false while contacts are stored but none answers. True for a peer that never had a contact.
    pub is_known: bool,
    /// Every online peer positioned in this range is in `neighbors`. It extends at least
    /// 2 x `replication` machines to each side, or 3 times as many peers as `replication` machines take,
    /// and several machines past the end of the own advertised slice. It is the whole ring in a small
    /// network. After failures or a growth of the slice it can be shorter for the duration of a look-up.
    /// Beyond the first `replication` machines, those count that have failed within the last 1 to 2 minutes.
    pub known_range: AddressRange,
    /// The online peers in `known_range` and all others whose slices overlap that range,
    /// clockwise from the own position. Excludes this peer.
    pub neighbors: Vec<Arc<PeerRecord>>,
    /// The `neighbors` that failed a probe and have not yet refuted that.
    pub suspected_ids: BTreeSet<PeerId>,
    /// The former neighbors that have recently announced their departure.
    pub departed_ids: BTreeSet<PeerId>,
}
