//! The public peers through which a peer returns after days or months. No I/O and no clock.
//!
//! Uptimes are heavy-tailed, so a peer that has kept its address for long is likely to keep it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lumen_core::{Address, AddressRange, Timestamp};
use lumen_net::PeerAddress;
use serde::{Deserialize, Serialize};

use crate::routing::get_ring_distance;

/// The contacts for each doubling of the distance from the own position. The near buckets have every
/// public peer, which makes a return fast. The far ones select among many, which makes it certain.
/// `lumen-sim scale rejoin` evaluates this size.
const BUCKET_SIZE: usize = 64;
/// The public contacts that a returning peer asks at once. If a fifth of them remain, one return in
/// 2,000 finds none.
pub const FIRST_PUBLIC_SEEDS: usize = 34;
/// A sample of a sector also has this many of the responder's best contacts in it. Routing tables
/// do not tell an uptime of days from one of years, so only this spreads the rare peers that last.
pub const SHARED_CONTACT_COUNT: usize = 8;
/// A contact that is unseen for this long has half of its score.
const SCORE_HALVING_SECONDS: u64 = 86_400;

/// A peer that was seen online at a public address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicContact {
    /// How to reach the peer.
    pub address: PeerAddress,
    /// How long the peer had been online at that address.
    pub uptime_seconds: u32,
    /// The network time at which the peer was last known to be online.
    pub seen_at: Timestamp,
}

impl PublicContact {
    fn compute_score(&self, now: Timestamp) -> u64 {
        let age_seconds = now.saturating_duration_since(self.seen_at).as_secs();
        (u64::from(self.uptime_seconds) + 1) * SCORE_HALVING_SECONDS.pow(2)
            / (SCORE_HALVING_SECONDS + age_seconds)
    }
}

/// Public peers, in descending order of their likelihood to stay online.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicContacts(Vec<PublicContact>);

impl PublicContacts {
    /// Adds or renews `contacts`, and keeps the best of each bucket around `own_position`.
    pub fn insert_contacts(
        &mut self,
        contacts: impl IntoIterator<Item = PublicContact>,
        own_position: Address,
        now: Timestamp,
    ) {
        self.0.splice(..0, contacts);
        (self.0)
            .sort_by_key(|contact| (contact.address.peer_id, Reverse(contact.seen_at.min(now))));
        self.0.dedup_by_key(|contact| contact.address.peer_id);
        // Equal scores prefer the nearer peer, so that different peers keep different contacts.
        let get_distance = |contact: &PublicContact| {
            get_ring_distance(own_position, contact.address.peer_id.position())
        };
        (self.0).sort_by_cached_key(|contact| {
            (Reverse(contact.compute_score(now)), get_distance(contact))
        });
        let mut bucket_lengths = BTreeMap::new();
        self.0.retain(|contact| {
            let length = (bucket_lengths.entry(get_distance(contact).leading_zeros())).or_insert(0);
            *length += 1;
            *length <= BUCKET_SIZE
        });
        self.0.shrink_to_fit();
    }

    /// The best contacts in `range`, for another peer.
    pub fn iter_shared(&self, range: AddressRange) -> impl Iterator<Item = &PublicContact> {
        (self.0.iter())
            .filter(move |contact| range.contains(contact.address.peer_id.position()))
            .take(SHARED_CONTACT_COUNT)
    }

    /// The addresses, best first.
    pub fn iter(&self) -> impl Iterator<Item = &PeerAddress> + Clone {
        self.0.iter().map(|contact| &contact.address)
    }

    /// The addresses in the order in which a returning peer at `own_position` contacts them:
    /// alternately the best and the nearest remaining one. Each address appears twice.
    pub fn iter_seeds(&self, own_position: Address) -> impl Iterator<Item = &PeerAddress> + Clone {
        let mut nearest = Vec::from_iter(self.iter());
        nearest.sort_by_key(|address| get_ring_distance(own_position, address.peer_id.position()));
        self.iter().zip(nearest).flat_map(<[_; 2]>::from)
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::PeerId;

    use super::*;

    const DAY_US: i64 = 86_400_000_000;

    /// A contact in the farthest bucket of position 0.
    fn create_contact(index: u8, uptime_seconds: u32, seen_on_day: i64) -> PublicContact {
        let peer_id = (0..=u8::MAX)
            .map(|byte| {
                PeerId(std::array::from_fn(
                    |offset| if offset == 31 { index } else { byte },
                ))
            })
            .find(|peer_id| peer_id.position() >> 30 == 1)
            .unwrap();
        PublicContact {
            address: PeerAddress::new(peer_id, Vec::new()),
            uptime_seconds,
            seen_at: Timestamp(seen_on_day * DAY_US),
        }
    }

    fn list_indexes(contacts: &PublicContacts) -> Vec<u8> {
        Vec::from_iter(contacts.iter().map(|address| address.peer_id.0[31]))
    }

    #[test]
    fn full_bucket_keeps_the_longest_uptimes_until_they_stay_unseen() {
        let mut contacts = PublicContacts::default();
        let first = (0..100).map(|index| create_contact(index, 1000 + u32::from(index), 0));
        contacts.insert_contacts(first, 0, Timestamp(0));
        assert_eq!(list_indexes(&contacts), Vec::from_iter((36..100).rev()));

        let later = [create_contact(200, 500, 9), create_contact(36, 2000, 9)];
        contacts.insert_contacts(later, 0, Timestamp(9 * DAY_US));
        let expected = Vec::from_iter([36, 200].into_iter().chain((38..100).rev()));
        assert_eq!(list_indexes(&contacts), expected);
    }
}
