//! The holders whose old records this store has, so that their silence hides none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lumen_core::ranges::subtract_ranges;
use lumen_core::{Address, AddressRange, PeerId, RingMap};

use crate::machine::REFRESH_INTERVAL;

/// Exceeds the age of the arrivals that a gossip round leaves out.
const ARRIVAL_MARGIN: Duration = Duration::from_secs(5);

/// The start of the latest successful round with each peer at each address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RecentRounds(BTreeMap<PeerId, RingMap<Duration>>);

impl RecentRounds {
    pub fn record_round(&mut self, peer_id: PeerId, range: AddressRange, started_at: Duration) {
        (self.0).retain(|_, times| iter_recent_ranges(times, started_at).next().is_some());
        self.0.entry(peer_id).or_default().insert(range, started_at);
    }

    /// Forgets the rounds in `range`, where the store may have lost what they fetched.
    pub fn remove_range(&mut self, range: AddressRange) {
        self.0.values_mut().for_each(|times| times.remove(range));
    }

    /// The peers with rounds in all of `range`, each with the age from which this store has its records.
    pub fn iter_ages(
        &self,
        now: Duration,
        range: AddressRange,
    ) -> impl Iterator<Item = (PeerId, Duration)> {
        (self.0.iter())
            .filter(move |(_, times)| times.iter_gaps(range).next().is_none())
            .filter_map(move |(peer_id, times)| {
                let started_at = times.iter_range(range).map(|(_, time)| *time).min()?;
                Some((*peer_id, now.saturating_sub(started_at) + ARRIVAL_MARGIN))
            })
    }

    /// The positions of the peers with recent rounds in all of `range`.
    pub fn list_positions(&self, now: Duration, range: AddressRange) -> BTreeSet<Address> {
        (self.0.iter())
            .filter(|(_, it)| subtract_ranges(vec![range], iter_recent_ranges(it, now)).is_empty())
            .map(|(peer_id, _)| peer_id.position())
            .collect()
    }
}

fn iter_recent_ranges(
    times: &RingMap<Duration>,
    now: Duration,
) -> impl Iterator<Item = AddressRange> {
    (times.iter_range(AddressRange::FULL))
        .filter(move |(_, time)| now.saturating_sub(**time) <= REFRESH_INTERVAL)
        .map(|(range, _)| range)
}
