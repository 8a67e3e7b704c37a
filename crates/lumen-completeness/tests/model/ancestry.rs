//! What really happened to a store, kept apart from its claims, for the facts of a `Miss`.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_completeness::{Outage, WRITE_QUORUM};
use lumen_core::ChunkState;

use crate::world::{PeerSet, WAIT_DURATION, World};

/// The last moment at which a store was complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LastCompletion {
    /// The number of waits before it.
    pub period: u8,
    pub holders: PeerSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ancestry {
    /// One bit for each period in which the store or an ancestor was complete.
    pub complete_periods: u16,
    /// The `complete_periods` of the stores that this one has had a round with while incomplete.
    pub seen_periods: u16,
    /// The latest `last_completion` of those stores, with the most holders.
    pub seen_completion: Option<LastCompletion>,
    pub last_completion: Option<LastCompletion>,
    /// The `last_completion` of a store that has checked this one while it was complete, from a
    /// period that is not among `complete_periods`.
    pub reported_completion: Option<LastCompletion>,
    /// The store was `partial` beside the replicas when they saved the record without a complete
    /// holder, or was complete when such a store checked it.
    pub knows_partial_replicas: bool,
    /// The store became complete in an outage that did not resemble churn, or without a period that it had seen.
    pub has_ignored_outage: bool,
    /// The store was emptied after `last_completion`.
    pub is_store_lost: bool,
}

impl Ancestry {
    /// Notes a round of this incomplete store with the incomplete store `other`.
    pub fn note_round(&mut self, other: Self) {
        self.seen_periods |= other.complete_periods;
        self.seen_completion = [
            self.seen_completion,
            other.last_completion,
            other.seen_completion,
        ]
        .into_iter()
        .flatten()
        .max_by_key(|it| (it.period, it.holders.count()));
    }

    /// The period through which the store has the records.
    pub fn get_stored_period(&self) -> Option<u8> {
        let last = self.last_completion.filter(|_| !self.is_store_lost);
        last.map(|it| it.period)
    }
}

impl World {
    /// The outages that `reader` and the `reachable` peers can know of.
    pub fn list_outages(&self, reader: usize, reachable: PeerSet) -> Vec<Outage> {
        let unknown = Outage {
            duration: Duration::MAX,
            last_machine_count: 0,
            missing_machine_count: 0,
            outdated_machine_count: 0,
        };
        let ancestries = || {
            reachable
                .iter()
                .map(|index| (index, self.peers[index].disk.ancestry))
        };
        // Clocks cannot order the stores of one period, so any of them may be taken for the last.
        let mut outages: BTreeMap<u8, Outage> = BTreeMap::new();
        if ancestries().all(|(_, it)| it.complete_periods | it.seen_periods == 0) {
            outages.insert(u8::MAX, unknown);
        }
        let completions = ancestries().flat_map(|(_, ancestry)| {
            let own = ancestry.last_completion;
            let is_relevant = |seen: &LastCompletion| own.is_none_or(|it| it.period <= seen.period);
            own.into_iter()
                .chain(ancestry.seen_completion.filter(is_relevant))
                .chain(ancestry.reported_completion)
        });
        for last in completions {
            let is_continued = ancestries().any(|(other_index, other)| {
                let is_later = (other.last_completion).is_some_and(|it| it.period > last.period);
                other.complete_periods & 1 << last.period != 0
                    && (is_later || self.peers[other_index].was_complete)
            });
            // The reader has fetched from a store that was complete then and later.
            let later_periods = self.peers[reader].inherited_periods >> last.period;
            let is_continued = is_continued || (later_periods & 1 == 1 && later_periods > 1);
            if !is_continued
                && !outages
                    .get(&last.period)
                    .is_some_and(Outage::resembles_churn)
            {
                let returned = self.peers[reader].contacted.union(reachable);
                outages.insert(
                    last.period,
                    Outage {
                        duration: WAIT_DURATION * u32::from(self.period - last.period),
                        last_machine_count: last.holders.count(),
                        missing_machine_count: last.holders.subtract(returned).count(),
                        outdated_machine_count: (last.holders)
                            .filter(|it| {
                                returned.contains(it)
                                    && self.peers[it].disk.ancestry.get_stored_period()
                                        < Some(last.period)
                                    && self.peers[reader].fetched_periods[it] < Some(last.period)
                            })
                            .count(),
                    },
                );
            }
        }
        outages.into_values().collect()
    }

    /// Notes the witnesses of a save, unless one of the holders is complete.
    pub fn record_partial_witnesses(&mut self) {
        let neighbors = self.get_neighbors(self.replicas.iter().next().unwrap());
        if (neighbors.union(self.replicas).iter()).all(|it| !self.peers[it].was_complete) {
            for index in neighbors.subtract(self.replicas).iter() {
                self.peers[index].disk.ancestry.knows_partial_replicas =
                    self.get_state(index) == Some(ChunkState::Partial);
            }
        }
    }

    /// A holder that has seen a replica depart takes that for churn, and so do the stores that meet it.
    /// After its own restart, it needs a wait to drop the replica from its holder set.
    pub fn expire_partial_witnesses(&mut self, has_waited: bool) {
        let has_seen_departure = self.iter_online().any(|index| {
            let peer = &self.peers[index];
            let departed = self
                .replicas
                .subtract(self.get_neighbors(index).with(index));
            (has_waited || !peer.needs_record)
                && departed.iter().any(|it| peer.recent_holders.contains(it))
        });
        for peer in self.peers.iter_mut().filter(|_| has_seen_departure) {
            peer.disk.ancestry.knows_partial_replicas = false;
        }
    }

    /// Passes the evidence of each `partial` holder to the complete holders that answer its checks.
    pub fn report_evidence(&mut self) {
        for index in self.iter_online() {
            if self.get_state(index).is_none() || self.peers[index].was_complete {
                continue;
            }
            let witness = self.peers[index].disk.ancestry;
            let responsive = self.get_responsive_peers(index);
            let sources = responsive.filter(|it| self.peers[it].was_complete);
            let completion = witness.last_completion.filter(|last| {
                sources.count() > 0
                    && (sources.iter()).all(|it| {
                        self.peers[it].disk.ancestry.complete_periods & 1 << last.period == 0
                    })
                    && !(self.list_outages(index, responsive.with(index)).iter())
                        .all(Outage::resembles_churn)
            });
            for source in sources.iter() {
                let ancestry = &mut self.peers[source].disk.ancestry;
                ancestry.knows_partial_replicas |= witness.knows_partial_replicas;
                ancestry.reported_completion = (ancestry.reported_completion.into_iter())
                    .chain(completion)
                    .max_by_key(|it| it.period);
            }
        }
    }

    /// A complete store descends from the last holders of a reported outage once it has fetched from all of them.
    pub fn resolve_reported_completion(&mut self, index: usize) {
        let peer = &self.peers[index];
        if let Some(last) = peer.disk.ancestry.reported_completion
            && peer.was_complete
            && last.holders.subtract(peer.contacted.with(index)).count() == 0
            && let Some(source) =
                (last.holders.iter().map(|it| self.peers[it].disk.ancestry)).find(|it| {
                    it.get_stored_period() >= Some(last.period)
                        && it.complete_periods & 1 << last.period != 0
                })
        {
            self.peers[index].disk.ancestry.complete_periods |= source.complete_periods;
        }
    }

    /// Notes that `index` has become complete.
    pub fn record_completion(&mut self, index: usize) {
        // A peer that has a complete source asks only holders.
        let peer = &self.peers[index];
        let earlier_sources = (self.get_neighbors(index))
            .filter(|it| peer.contacted.contains(it) && self.peers[it].was_complete);
        let omitted = peer.silent.filter(|_| peer.silent.count() < WRITE_QUORUM);
        let responsive =
            (self.get_responsive_peers(index).subtract(omitted)).union(earlier_sources);
        let has_source = responsive.iter().any(|it| self.peers[it].was_complete);
        let reachable =
            (responsive.filter(|it| !has_source || !self.peers[it].has_left)).with(index);
        let has_ignored_outage = !self
            .list_outages(index, reachable)
            .iter()
            .all(Outage::resembles_churn);
        let sources = self.peers[index].contacted.iter();
        let periods = sources
            .chain([index])
            .fold(self.peers[index].inherited_periods, |periods, it| {
                periods | self.peers[it].disk.ancestry.complete_periods
            });
        let ancestry = &mut self.peers[index].disk.ancestry;
        ancestry.complete_periods |= periods | 1 << self.period;
        (ancestry.is_store_lost, ancestry.seen_completion) = (false, None);
        ancestry.reported_completion = None;
        let seen_periods = std::mem::take(&mut ancestry.seen_periods);
        ancestry.has_ignored_outage = has_ignored_outage || seen_periods & !periods != 0;
    }
}
