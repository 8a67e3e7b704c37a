//! Decides when to contact a peer that is no link, to find another ring. No I/O.
//!
//! Every absent contact has a backoff, and all share one rate limit, so the traffic is bounded
//! however many contacts are offline. A probe is one datagram per route; only a reply causes a look-up.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{PeerId, RING_LENGTH};
use lumen_net::{PeerAddress, get_next_tick};
use rand::{Rng, RngExt};
use tokio::time::Instant;

use crate::timing::{REFRESH_INTERVAL, SUSPICION_TIMEOUT, TICK_INTERVAL};

/// The interval of a silent contact doubles from [`SUSPICION_TIMEOUT`] to this. It is below the
/// 2 minutes in which two rings merge, because a single peer may know a single surviving address.
const MAX_PROBE_INTERVAL: Duration = SUSPICION_TIMEOUT.saturating_mul(10);
/// A contact that is online in the own ring, outside the known range, has this many times the interval.
/// If it is cut off, its own neighbors probe it as unlisted.
const CONFIRMED_INTERVAL_FACTOR: u32 = 32;
/// The intervals of a contact behind NAT are this many times longer unless the ring is one known range. Its
/// probes cost 3 times the bytes, and succeed only if a public peer of its ring, its introducer, is reachable too.
const INTRODUCED_INTERVAL_FACTOR: u32 = 4;
/// In a ring of more known ranges than this, many peers share each contact. The intervals then grow
/// with the ring, so that the load on a ticket's contacts does not.
const MAX_UNSCALED_RANGE_COUNT: u64 = 4;
/// Only a ticket's contact can be shared by the whole ring. The interval of any other has this bound in a
/// ring of any size. It leaves 2 of the 10 minutes after a heal for the merge.
const MAX_UNSHARED_INTERVAL: Duration = REFRESH_INTERVAL.saturating_mul(8);
/// Covers the longest lists of contacts within 2 minutes, with about 200 B/s.
const PROBES_PER_TICK: usize = 4;
/// Listing the contacts costs more than the rest of a tick, and under churn they change in most ticks.
const MIN_CONTACTS_INTERVAL: Duration = TICK_INTERVAL.saturating_mul(3);
const MAX_CONCURRENT_LOOKUPS: usize = 4;

/// A contact that is not online in the view.
pub(super) struct AbsentContact {
    pub address: PeerAddress,
    /// Its position is in the known range, so it is offline or in another ring.
    pub is_unlisted: bool,
    /// It has recently sent a datagram, so it is online.
    pub is_recent: bool,
    /// It is from a ticket and not unlisted, so any number of peers may probe it.
    pub is_shared: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum LivenessProbe {
    /// Asks for a sign of life, for [`ProbeScheduler::handle_reply`].
    Ping(PeerAddress),
    /// Looks up the own position through this contact alone. Needs a call of
    /// [`ProbeScheduler::finish_lookup`].
    Lookup(PeerAddress),
}

struct ProbeSchedule {
    address: PeerAddress,
    is_unlisted: bool,
    is_shared: bool,
    interval: Duration,
    due_at: Instant,
    pinged_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct ProbeScheduler {
    schedules: BTreeMap<PeerId, ProbeSchedule>,
    /// The contacts that wait for a look-up.
    responders: BTreeMap<PeerId, PeerAddress>,
    lookup_count: usize,
    max_interval: Duration,
    next_tick_at: Option<Instant>,
    /// Whether the next tick pings every unlisted contact, beyond the rate limit.
    pub is_burst_requested: bool,
    /// When [`Self::set_contacts`] last got the usual list, and whether that may have changed since.
    contacts_set_at: Option<Instant>,
    have_contacts_changed: bool,
    /// Whether the contacts from before the discovery have their schedules. Later ones come from the own ring.
    pub has_initial_contacts: bool,
    /// No schedule is due before this.
    next_due_at: Option<Instant>,
}

impl ProbeScheduler {
    /// Returns true once in each [`TICK_INTERVAL`].
    pub fn start_tick(&mut self, now: Instant) -> bool {
        let is_due = self.next_tick_at.is_none_or(|time| now >= time);
        if is_due {
            self.next_tick_at = Some(get_next_tick(now, TICK_INTERVAL));
        }
        is_due
    }

    pub fn request_burst(&mut self) {
        self.is_burst_requested = true;
        self.next_tick_at = None;
    }

    pub fn invalidate_contacts(&mut self) {
        self.have_contacts_changed = true;
    }

    pub fn needs_contacts(&self, now: Instant) -> bool {
        let interval = match self.have_contacts_changed {
            true => MIN_CONTACTS_INTERVAL,
            false => REFRESH_INTERVAL,
        };
        self.is_burst_requested
            || self
                .contacts_set_at
                .is_none_or(|time| now - time >= interval)
    }

    /// Replaces the absent contacts.
    pub fn set_contacts(
        &mut self,
        contacts: impl IntoIterator<Item = AbsentContact>,
        known_length: u64,
        neighbor_count: usize,
        now: Instant,
        rng: &mut impl Rng,
    ) {
        // The list of a burst is longer than the usual one.
        self.contacts_set_at = (!self.is_burst_requested).then_some(now);
        self.have_contacts_changed = false;
        self.next_due_at = None;
        let is_initial_list = !std::mem::replace(&mut self.has_initial_contacts, true);
        let scale = RING_LENGTH as f64 / (MAX_UNSCALED_RANGE_COUNT * known_length.max(1)) as f64;
        self.max_interval = MAX_PROBE_INTERVAL.mul_f64(scale.clamp(1.0, f64::from(u16::MAX)));
        let mut earlier_schedules = std::mem::take(&mut self.schedules);
        for contact in contacts {
            let peer_id = contact.address.peer_id;
            let earlier = earlier_schedules.remove(&peer_id);
            let pinged_at = earlier.as_ref().and_then(|earlier| earlier.pinged_at);
            let earlier = earlier.filter(|earlier| {
                !contact.is_unlisted
                    || (earlier.is_unlisted
                        && !(contact.is_recent && earlier.due_at > now + SUSPICION_TIMEOUT))
            });
            let (interval, due_at) = match earlier {
                Some(earlier) => (earlier.interval, earlier.due_at),
                None => {
                    let interval = match contact.is_unlisted {
                        true if contact.is_recent => SUSPICION_TIMEOUT,
                        // The neighbors have lost the same contact.
                        true => (TICK_INTERVAL * neighbor_count as u32)
                            .clamp(SUSPICION_TIMEOUT, MAX_PROBE_INTERVAL),
                        false => self.max_interval,
                    };
                    let max_delay = match contact.is_unlisted || is_initial_list {
                        true => limit_interval(interval, contact.is_shared),
                        false => interval * CONFIRMED_INTERVAL_FACTOR,
                    };
                    (interval, now + max_delay.mul_f64(rng.random()))
                }
            };
            self.schedules.entry(peer_id).or_insert(ProbeSchedule {
                address: contact.address,
                is_unlisted: contact.is_unlisted,
                is_shared: contact.is_shared,
                interval,
                pinged_at,
                // The ring may have shrunk since the interval was chosen.
                due_at: due_at.min(now + self.max_interval * CONFIRMED_INTERVAL_FACTOR),
            });
        }
    }

    /// Returns the pings of this tick.
    pub fn poll_pings(
        &mut self,
        known_length: u64,
        now: Instant,
        rng: &mut impl Rng,
    ) -> Vec<LivenessProbe> {
        let is_burst = std::mem::take(&mut self.is_burst_requested);
        if self.next_due_at.is_some_and(|time| now < time) {
            return Vec::new();
        }
        self.next_due_at = self.schedules.values().map(|it| it.due_at).min();
        let mut due_schedules = Vec::from_iter(
            (self.schedules.values_mut())
                .filter(|schedule| schedule.due_at <= now || (is_burst && schedule.is_unlisted)),
        );
        // At the rate limit this is a round robin, in which a contact with a short interval goes first.
        due_schedules
            .sort_by_key(|schedule| schedule.pinged_at.map(|time| time + schedule.interval));
        due_schedules.truncate(if is_burst {
            usize::MAX
        } else {
            PROBES_PER_TICK
        });
        Vec::from_iter(due_schedules.into_iter().map(|schedule| {
            let is_redundant =
                known_length < RING_LENGTH && !schedule.address.introducers.is_empty();
            let factor = if is_redundant {
                INTRODUCED_INTERVAL_FACTOR
            } else {
                1
            };
            let interval = factor * self.max_interval.min(2 * schedule.interval);
            schedule.interval = limit_interval(interval, schedule.is_shared);
            // Without jitter, all peers lost in one partition would be probed at the same time.
            schedule.due_at = now + schedule.interval.mul_f64(rng.random_range(0.5..1.0));
            schedule.pinged_at = Some(now);
            LivenessProbe::Ping(schedule.address.clone())
        }))
    }

    /// Schedules a look-up through `peer_id` if it is an absent contact.
    pub fn handle_reply(&mut self, peer_id: PeerId) {
        if let Some(schedule) = self.schedules.get(&peer_id) {
            self.request_lookup(schedule.address.clone());
        }
    }

    pub fn request_lookup(&mut self, address: PeerAddress) {
        self.responders.insert(address.peer_id, address);
    }

    /// Returns the look-ups that can start, without those through a peer that `is_online` by now.
    pub fn poll_lookups(&mut self, is_online: impl Fn(PeerId) -> bool) -> Vec<LivenessProbe> {
        self.responders.retain(|peer_id, _| !is_online(*peer_id));
        let responders = std::iter::from_fn(|| self.responders.pop_first());
        let lookups = responders.map(|(_, address)| LivenessProbe::Lookup(address));
        let lookups = Vec::from_iter(lookups.take(MAX_CONCURRENT_LOOKUPS - self.lookup_count));
        self.lookup_count += lookups.len();
        lookups
    }

    /// `is_in_own_ring` is true if the look-up showed that `peer_id` leads to no other ring.
    pub fn finish_lookup(&mut self, peer_id: PeerId, is_in_own_ring: bool, now: Instant) {
        self.lookup_count -= 1;
        if is_in_own_ring && let Some(schedule) = self.schedules.get_mut(&peer_id) {
            schedule.due_at = now + self.max_interval * CONFIRMED_INTERVAL_FACTOR;
        }
    }

    /// Postpones the first probe of a peer that was online in the view until the known range shrank.
    pub fn add_confirmed_contact(&mut self, address: PeerAddress, now: Instant) {
        let schedule = ProbeSchedule {
            address,
            is_unlisted: false,
            is_shared: false,
            interval: self.max_interval,
            due_at: now + self.max_interval * CONFIRMED_INTERVAL_FACTOR,
            pinged_at: None,
        };
        self.schedules.insert(schedule.address.peer_id, schedule);
    }
}

fn limit_interval(interval: Duration, is_shared: bool) -> Duration {
    match is_shared {
        true => interval,
        false => interval.min(MAX_UNSHARED_INTERVAL),
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::create_connected_address;

    /// Values of `is_unlisted` and `is_shared`.
    const UNLISTED: (bool, bool) = (true, false);
    const DISTANT: (bool, bool) = (false, false);
    const FROM_TICKET: (bool, bool) = (false, true);

    /// The seconds at which each of `contact_count` silent contacts is pinged within an hour.
    fn record_ping_times(
        contact_count: u8,
        known_length: u64,
        (is_unlisted, is_shared): (bool, bool),
    ) -> BTreeMap<PeerId, Vec<u64>> {
        let (mut scheduler, start) = (ProbeScheduler::default(), Instant::now());
        let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(1);
        let mut ping_times: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for seconds in (0..3600).step_by(TICK_INTERVAL.as_secs() as usize) {
            let contacts = (0..contact_count).map(|index| AbsentContact {
                address: create_connected_address(PeerId([index; 32])),
                is_unlisted,
                is_recent: false,
                is_shared,
            });
            let now = start + Duration::from_secs(seconds);
            scheduler.set_contacts(contacts, known_length, 0, now, &mut rng);
            let pings = scheduler.poll_pings(known_length, now, &mut rng);
            assert!(pings.len() <= PROBES_PER_TICK);
            for ping in pings {
                let LivenessProbe::Ping(address) = ping else {
                    panic!("expected a ping, got {ping:?}");
                };
                ping_times.entry(address.peer_id).or_default().push(seconds);
            }
        }
        assert_eq!(ping_times.len(), usize::from(contact_count));
        ping_times
    }

    #[test]
    fn longest_lists_of_a_small_ring_are_probed_every_two_minutes() {
        for times in record_ping_times(240, RING_LENGTH, UNLISTED).values() {
            // New contacts take precedence until their intervals have grown.
            let mut pairs = times.windows(2).filter(|pair| pair[0] >= 600);
            assert!(pairs.all(|pair| pair[1] - pair[0] <= 122), "{times:?}");
        }
    }

    #[test]
    fn probes_decay_further_in_a_large_ring() {
        let count_pings =
            |known_length, kind| record_ping_times(1, known_length, kind)[&PeerId([0; 32])].len();
        assert!((44..=56).contains(&count_pings(RING_LENGTH, UNLISTED)));
        assert!(count_pings(RING_LENGTH / 600, UNLISTED) <= 16);
        assert!(count_pings(RING_LENGTH / 60, FROM_TICKET) <= 4);
    }

    #[test]
    fn large_ring_probes_an_unlisted_contact_every_eight_minutes() {
        let times = &record_ping_times(1, RING_LENGTH / 600, UNLISTED)[&PeerId([0; 32])];
        let times = [times.as_slice(), &[3600]].concat();
        let mut pairs = times.windows(2);
        assert!(pairs.all(|pair| pair[1] - pair[0] <= 482), "{times:?}");
    }

    #[test]
    fn large_ring_probes_a_distant_contact_every_eight_minutes() {
        let times = &record_ping_times(1, RING_LENGTH / 600, DISTANT)[&PeerId([0; 32])];
        let times = [&[0], times.as_slice(), &[3600]].concat();
        let mut pairs = times.windows(2);
        assert!(pairs.all(|pair| pair[1] - pair[0] <= 482), "{times:?}");
    }

    #[test]
    #[should_panic(expected = "the only contact is not probed for over 10 minutes")]
    fn known_issue_large_ring_probes_a_contact_of_a_ticket_late() {
        let times = &record_ping_times(1, RING_LENGTH / 60, FROM_TICKET)[&PeerId([0; 32])];
        assert!(
            times.windows(2).all(|pair| pair[1] - pair[0] <= 600),
            "the only contact is not probed for over 10 minutes"
        );
    }
}
