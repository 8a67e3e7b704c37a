//! The peers around the own position, and the rules by which their entries supersede each other.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId};
use tokio::time::Instant;

use super::message::PeerEntry;
use super::network_time::ClockReading;
use super::pacing::compute_saturation_delay;
use super::record::{Fingerprint, MachineHash, SignedRecord};
use super::timing::{EVENT_LIFETIME, SLOW_ROUND_TRIP, SUSPICION_TIMEOUT};

/// The most members, offline ones included.
pub(super) const MAX_MEMBERS: usize = 2048;
/// The pushes that carry a suspicion to its subject and the refutation back.
const REFUTATION_HOP_COUNT: u32 = 8;
/// How long a peer counts as joining. It enters the view of every neighbor within this time, so
/// a peer that first appears later comes from another ring.
pub(super) const JOINING_PERIOD: Duration = SUSPICION_TIMEOUT.saturating_mul(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Liveness {
    Alive,
    Suspected,
    /// The tombstone is kept for [`EVENT_LIFETIME`], to reject delayed copies of the record.
    Offline,
    /// The record is not relevant to the known range, but supersedes one that was. It is kept to
    /// correct the peers that still have the earlier one, which would otherwise bring it back.
    OutOfRange,
}

/// How long a peer had been online at its public address, at one instant.
#[derive(Clone, Copy, Debug)]
pub(super) struct Uptime {
    pub seconds: u32,
    pub read_at: Instant,
}

impl Uptime {
    pub fn get_seconds(self, now: Instant) -> u32 {
        (self.seconds).saturating_add((now - self.read_at).as_secs() as u32)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Member {
    pub signed: SignedRecord,
    pub position: Address,
    pub slice_range: AddressRange,
    pub machine: MachineHash,
    /// The peer's wall clock, from its latest response or else relayed with its record.
    pub clock: ClockReading,
    pub uptime: Uptime,
    pub liveness: Liveness,
    /// When `liveness` or the record last changed.
    pub changed_at: Instant,
    /// The end of the peer's [`JOINING_PERIOD`].
    pub established_at: Instant,
    /// The longest [`View::queuing_delay`] while the peer has been suspected.
    max_queuing_delay: Duration,
}

impl Member {
    /// An alive member whose record is as recent as `clock`.
    pub fn new(
        signed: SignedRecord,
        established_at: Instant,
        clock: ClockReading,
        uptime: Uptime,
    ) -> Self {
        Self {
            position: signed.record.position(),
            slice_range: signed.record.slice.range(),
            machine: MachineHash::from_machine_id(&signed.record.machine_id),
            signed,
            liveness: Liveness::Alive,
            changed_at: clock.read_at,
            clock,
            uptime,
            established_at,
            max_queuing_delay: Duration::ZERO,
        }
    }

    pub fn peer_id(&self) -> PeerId {
        self.signed.record.peer_id()
    }

    pub fn is_online(&self) -> bool {
        matches!(self.liveness, Liveness::Alive | Liveness::Suspected)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.signed.fingerprint()
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.liveness, Liveness::Suspected | Liveness::Offline)
    }

    /// Whether the peer is positioned in `range` or holds a part of it.
    pub fn is_relevant_to(&self, range: AddressRange) -> bool {
        range.contains(self.position) || range.overlaps(self.slice_range)
    }

    /// Each hop of a refutation waits for the pacer, and beyond [`SLOW_ROUND_TRIP`] also for the queue.
    /// Under such an overload, a few fast responses do not show that the other hops have recovered.
    fn update_suspicion_timeout(&mut self, queuing_delay: Duration) -> Duration {
        self.max_queuing_delay = self.max_queuing_delay.max(queuing_delay);
        let hop_delay = match self.max_queuing_delay.checked_sub(SLOW_ROUND_TRIP) {
            Some(excess) => compute_saturation_delay(SLOW_ROUND_TRIP) + excess,
            None => compute_saturation_delay(queuing_delay),
        };
        SUSPICION_TIMEOUT + REFUTATION_HOP_COUNT * hop_delay
    }

    /// An offline member is sent as suspected: the receiver may be able to reach it.
    pub fn to_entry(&self, now: Instant) -> PeerEntry {
        let until_established = self.established_at.saturating_duration_since(now);
        PeerEntry {
            signed: self.signed.clone(),
            is_suspected: self.has_failed(),
            seconds_until_established: until_established.as_secs_f32().ceil() as u8,
            clock: self.clock.get_time(now),
            uptime_seconds: self.uptime.get_seconds(now),
        }
    }
}

/// How an entry relates to the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Novelty {
    /// The view would store this record.
    NewRecord,
    /// The view has this record as alive, and the entry suspects it.
    NewSuspicion,
    /// The entry adds nothing.
    Redundant,
    /// The view has newer information than the sender.
    Outdated,
}

/// The effect of a new record on whether its peer is online.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transition {
    CameOnline,
    StayedOnline,
    WentOffline,
    StayedOffline,
}

/// Every peer other than the own one that is relevant to `known_range`.
pub(super) struct View {
    /// The queuing delay of this peer, and presumably of its neighbors.
    pub queuing_delay: Duration,
    own_position: Address,
    known_range: AddressRange,
    /// Keyed by the clockwise distance from `own_position`.
    members: BTreeMap<(u32, PeerId), Box<Member>>,
}

impl View {
    pub fn new(own_position: Address) -> Self {
        Self {
            queuing_delay: Duration::ZERO,
            own_position,
            known_range: AddressRange::EMPTY,
            members: BTreeMap::new(),
        }
    }

    pub fn known_range(&self) -> AddressRange {
        self.known_range
    }

    fn get_key(&self, peer_id: PeerId) -> (u32, PeerId) {
        (peer_id.position().wrapping_sub(self.own_position), peer_id)
    }

    pub fn get_member(&self, peer_id: PeerId) -> Option<&Member> {
        self.members.get(&self.get_key(peer_id)).map(Box::as_ref)
    }

    pub fn is_online(&self, peer_id: PeerId) -> bool {
        self.get_member(peer_id).is_some_and(Member::is_online)
    }

    /// All members, clockwise from the own position.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Member> + Clone {
        self.members.values().map(Box::as_ref)
    }

    /// All members, clockwise from `start`.
    pub fn iter_from(&self, start: Address) -> impl DoubleEndedIterator<Item = &Member> {
        let key = (start.wrapping_sub(self.own_position), PeerId([0; 32]));
        let members = self.members.range(key..).chain(self.members.range(..key));
        members.map(|(_, member)| member.as_ref())
    }

    /// The online members, clockwise from the own position.
    pub fn iter_online(&self) -> impl DoubleEndedIterator<Item = &Member> + Clone {
        self.iter().filter(|member| member.is_online())
    }

    pub fn classify_entry(&self, entry: &PeerEntry) -> Novelty {
        let record = &entry.signed.record;
        let member = self.get_member(record.peer_id());
        let ordering =
            member.map(|member| entry.signed.precedence().cmp(&member.signed.precedence()));
        match (ordering, member.map(|member| member.liveness)) {
            (Some(Ordering::Less), _) => Novelty::Outdated,
            (_, None | Some(Liveness::OutOfRange)) => {
                let is_relevant = self.known_range.overlaps(record.slice.range())
                    || self.known_range.contains(record.position());
                if is_relevant && self.members.len() < MAX_MEMBERS {
                    Novelty::NewRecord
                } else {
                    Novelty::Redundant
                }
            }
            (Some(Ordering::Greater), _) => Novelty::NewRecord,
            (_, Some(Liveness::Alive)) if entry.is_suspected => Novelty::NewSuspicion,
            // By now every view in the own ring has the suspicion. An unsuspected entry comes from a
            // ring that reaches the peer, and replaces the tombstone without a refutation.
            (_, Some(Liveness::Offline))
                if !entry.is_suspected
                    && member
                        .is_some_and(|member| member.changed_at.elapsed() >= SUSPICION_TIMEOUT) =>
            {
                Novelty::NewRecord
            }
            (_, Some(Liveness::Suspected | Liveness::Offline)) if !entry.is_suspected => {
                Novelty::Outdated
            }
            _ => Novelty::Redundant,
        }
    }

    /// Stores a verified entry that was classified as [`Novelty::NewRecord`].
    pub fn insert_entry(&mut self, entry: PeerEntry, now: Instant) -> (Transition, Member) {
        let key = self.get_key(entry.signed.record.peer_id());
        let previous = self.members.get(&key);
        let was_online = previous.is_some_and(|member| member.is_online());
        let until_established = Duration::from_secs(entry.seconds_until_established.into());
        let clock = ClockReading {
            time: entry.clock,
            read_at: now,
        };
        let uptime = Uptime {
            seconds: entry.uptime_seconds,
            read_at: now,
        };
        let mut member = Member::new(entry.signed, now + until_established, clock, uptime);
        // A suspected entry never brings a peer online. Otherwise two views whose timeouts expire
        // at different times could revive a dead peer in each other indefinitely.
        if !member.is_relevant_to(self.known_range) {
            member.liveness = Liveness::OutOfRange;
        } else if member.signed.has_departed || (entry.is_suspected && !was_online) {
            member.liveness = Liveness::Offline;
        } else if entry.is_suspected {
            member.liveness = Liveness::Suspected;
        }
        let transition = match (was_online, member.is_online()) {
            (false, true) => Transition::CameOnline,
            (true, true) => Transition::StayedOnline,
            (true, false) => Transition::WentOffline,
            (false, false) => Transition::StayedOffline,
        };
        self.members.insert(key, Box::new(member.clone()));
        (transition, member)
    }

    pub fn set_member_clock(&mut self, peer_id: PeerId, clock: ClockReading) {
        if let Some(member) = self.members.get_mut(&self.get_key(peer_id)) {
            member.clock = clock;
        }
    }

    /// Starts the suspicion timeout of an alive member.
    pub fn suspect_member(&mut self, peer_id: PeerId, now: Instant) {
        if let Some(member) = self.members.get_mut(&self.get_key(peer_id))
            && member.liveness == Liveness::Alive
        {
            member.liveness = Liveness::Suspected;
            member.changed_at = now;
        }
    }

    /// Applies the timeouts and returns the members that went offline.
    pub fn expire_members(&mut self, now: Instant) -> Vec<Member> {
        let mut failed_members = Vec::new();
        self.members.retain(|_, member| {
            if member.liveness == Liveness::Suspected
                && now >= member.changed_at + member.update_suspicion_timeout(self.queuing_delay)
            {
                member.liveness = Liveness::Offline;
                member.changed_at = now;
                failed_members.push(Member::clone(member));
            }
            member.is_online() || now < member.changed_at + EVENT_LIFETIME
        });
        failed_members
    }

    /// Adds `range` to the known range. Returns false, changing nothing, unless the union is one
    /// range that contains the own position.
    pub fn extend_range(&mut self, range: AddressRange) -> bool {
        let mut unknown_parts = self.known_range.complement().subtract(range);
        let union = unknown_parts
            .next()
            .map_or(AddressRange::FULL, AddressRange::complement);
        let is_contiguous = unknown_parts.next().is_none() && union.contains(self.own_position);
        if is_contiguous {
            self.known_range = union;
        }
        is_contiguous
    }

    /// Reduces the known range to `range`, and returns the members that are not relevant to it.
    pub fn restrict_range(&mut self, range: AddressRange) -> Vec<Member> {
        self.known_range = range;
        self.members
            .extract_if(.., |_, member| {
                member.liveness != Liveness::OutOfRange && !member.is_relevant_to(range)
            })
            .map(|(_, member)| *member)
            .collect()
    }
}
