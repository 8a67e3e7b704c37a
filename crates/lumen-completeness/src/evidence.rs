//! The rule by which an address becomes complete, in a catch-up and after an outage alike.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{iter_complete_ranges, subtract_ranges};
use lumen_core::{Address, AddressRange, ChunkState, PeerId, RingMap, Timestamp};

use crate::claim::{MAX_DEPARTED_COUNT, MAX_SHORT_OUTAGE};
use crate::machine::REFRESH_INTERVAL;
use crate::{
    Claim, Holder, HolderSet, Lineage, Neighbor, OpenClaim, PartialHistory, TIME_RESOLUTION, View,
    WRITE_QUORUM, intersects_every_quorum,
};

/// A store whose claim was older at its loss has been set back. 2 minutes allow for the next tick and
/// for the detection of the loss.
const MAX_CLAIM_AGE_AT_LOSS: Duration = REFRESH_INTERVAL.saturating_add(Duration::from_mins(2));

/// A successful round: this store has every record that the remote store had.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Report {
    /// The start of a check. `None` for a transfer, which the remote clock can limit in time and
    /// which therefore counts toward no quorum.
    pub checked_at: Option<Duration>,
    pub claim: Claim,
}

/// The rounds since each address was reset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Evidence {
    pub reports: BTreeMap<PeerId, RingMap<Report>>,
    /// The peers with which a check has failed.
    pub failed_ids: BTreeSet<PeerId>,
    /// The peers that are no longer awaited as sources of a transfer.
    pub failed_source_ids: BTreeSet<PeerId>,
}

impl Evidence {
    /// The reports at `address`, in the order of the peer IDs. That a peer is complete counts only
    /// while it still is: afterward, it no longer shows that the other holders have left in churn.
    pub fn list_reports(&self, address: Address, view: &View) -> Vec<(PeerId, &Report)> {
        let reports =
            (self.reports.iter()).filter_map(|(peer_id, it)| Some((*peer_id, it.get(address)?)));
        let is_valid = |(peer_id, report): &(PeerId, &Report)| {
            !report.claim.is_current()
                || view
                    .find_neighbor(*peer_id)
                    .is_some_and(|peer| is_complete(peer, address))
        };
        reports.filter(is_valid).collect()
    }

    /// Drops the reports that `peer` is complete where it has ceased to be. If it becomes complete
    /// again, that can be with another store.
    pub fn remove_outdated_reports(&mut self, peer: &Neighbor, next_view: &View) {
        let Some(reports) = self.reports.get_mut(&peer.peer_id) else {
            return;
        };
        let remaining = (next_view.find_neighbor(peer.peer_id).into_iter())
            .flat_map(|it| iter_complete_ranges(it.slice.chunks()));
        for range in subtract_ranges(
            iter_complete_ranges(peer.slice.chunks()).collect(),
            remaining,
        ) {
            let parts = (reports.iter_range(range))
                .filter_map(|(part, report)| report.claim.is_current().then_some(part));
            for part in Vec::from_iter(parts) {
                reports.remove(part);
            }
        }
    }

    pub fn reset_range(&mut self, range: AddressRange) {
        self.reports
            .values_mut()
            .for_each(|reports| reports.remove(range));
        self.failed_ids.clear();
        self.failed_source_ids.clear();
    }
}

/// Why a range stays `partial`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Obstacle {
    /// Rounds with the online holders on these machines have failed, and the others do not suffice.
    FailingHolders(BTreeSet<Arc<str>>),
    /// No complete holder continues the known lineage, or all that do lag, and the former holders on
    /// these machines have not returned. Empty if no store with the range's records is known.
    MissingHolders(BTreeSet<Arc<str>>),
}

/// The rounds that the pending ranges need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Duties {
    /// The ranges to fetch from one complete holder.
    pub transfers: Vec<AddressRange>,
    /// The ranges to compare with all of their holders.
    pub checked_ranges: Vec<AddressRange>,
    /// The peers whose comparison is outstanding, each with its part of `checked_ranges`. Former
    /// holders among them may be offline, or outside the view.
    pub checks: BTreeMap<PeerId, Vec<AddressRange>>,
    /// The parts of `checked_ranges` that cannot become complete without an outstanding check.
    pub ranges_without_quorum: Vec<AddressRange>,
    /// Why ranges stay `partial`.
    pub obstacles: Vec<(AddressRange, Obstacle)>,
    /// The lineages that block a range although it has a complete holder. Checks pass them on.
    /// One without an end stands for missing `partial` holders.
    pub open_lineages: Vec<(AddressRange, Lineage)>,
    /// The missing `partial` holders that block a range although it has a complete holder.
    pub missing_partial_holders: Vec<(AddressRange, PartialHistory)>,
}

/// The result of [`Situation::judge`].
pub(crate) enum Progress {
    /// A check has neither succeeded nor failed yet.
    Checking,
    Blocked(Obstacle),
    Complete {
        /// The store descends from all of these.
        ancestors: Vec<Claim>,
        /// The start of the oldest round that this rests on, unless it rests on the operator.
        reconciled_at: Option<Duration>,
        /// No source is complete, and the returned stores may be old images or too few.
        awaits_authors: bool,
        /// The online holders without a check.
        omitted_ids: Vec<PeerId>,
    },
}

pub(crate) struct Judgment<'a> {
    pub progress: Progress,
    pub has_quorum: bool,
    /// Another store's claim that is better informed than the own one.
    pub inherited_claim: Option<&'a Claim>,
    /// The new [`Claim::open_claims`], unless the claims were not compared.
    pub open_claims: Option<Arc<[OpenClaim]>>,
    /// The new [`Claim::partial_history`].
    pub partial_history: PartialHistory,
    /// See [`Duties::open_lineages`].
    pub open_lineage: Option<Lineage>,
    /// See [`Duties::missing_partial_holders`].
    pub missing_partial_holders: Option<PartialHistory>,
    /// The peers that the address concerns, and whether each needs a check.
    pub peers: Vec<(PeerId, bool)>,
}

/// Everything that is known about one pending address.
pub(crate) struct Situation<'a> {
    pub address: Address,
    pub own_id: PeerId,
    pub own_machine_id: &'a str,
    pub own_claim: &'a Claim,
    pub neighbors: &'a [Neighbor],
    pub reports: Vec<(PeerId, &'a Report)>,
    pub evidence: &'a Evidence,
    /// The open claims within `own_claim` and `reports`.
    pub remembered_claims: &'a [Claim],
    /// The holders that this peer has lost recently, and when.
    pub lost_holders: &'a [(&'a Holder, Timestamp)],
    /// The time of the claim clock.
    pub time: Timestamp,
    pub network_time: Timestamp,
    /// Whether `network_time` rests on enough machines to outvote a wrong clock.
    pub has_clock_majority: bool,
    /// An operator has declared that the missing holders will not return.
    pub is_loss_accepted: bool,
}

impl<'a> Situation<'a> {
    /// Whether a complete holder is online and none has been reconciled. It continues the lineage of
    /// the stores that returned before it, and one round with it fetches almost everything.
    pub fn needs_transfer(&self) -> bool {
        let is_source = |peer: &Neighbor| {
            is_complete(peer, self.address)
                && !peer.is_suspected
                && !self.evidence.failed_source_ids.contains(&peer.peer_id)
        };
        !self.has_source() && self.neighbors.iter().any(is_source)
    }

    /// Whether this store, or one that it has had a round with, is complete.
    pub fn has_source(&self) -> bool {
        self.iter_claims().any(Claim::is_current)
    }

    /// The address is complete once the rounds intersect every write quorum among its online
    /// holders, and every known lineage is continued or its last holders have returned.
    pub fn judge(&self) -> Judgment<'a> {
        let is_holder = |peer: &Neighbor| peer.slice.get_state_at(self.address).is_some();
        let holders = self.neighbors.iter().filter(|peer| is_holder(peer));
        let unchecked =
            Vec::from_iter(holders.filter(|peer| self.find_check(peer.peer_id).is_none()));
        // Comparing the claims is costly, and most events arrive while it cannot matter yet.
        let is_early = !has_quorum_without(&unchecked) && !self.have_failed(&unchecked);
        let open_claims = if is_early {
            Vec::new()
        } else {
            self.list_open_claims()
        };
        let lagging_claims = self.list_claims_if_all_sources_lag();
        let awaited = (open_claims.iter().chain(&lagging_claims))
            .flat_map(|claim| self.iter_last_holders(claim));
        // The last holders may be old disk images, which only a peer that has withdrawn can expose.
        let may_be_outdated =
            |claim: &&Claim| !self.is_recent(claim) || claim.is_founding() || !claim.is_dated();
        let needs_all_neighbors = open_claims.iter().any(may_be_outdated);
        let mut awaited_ids = BTreeSet::from_iter(awaited.map(|holder| holder.peer_id));
        let partial_history = self.merge_partial_histories();
        let mut missing_partial_holders = None;
        let missing_partial_quorum = partial_history.iter_holder_sets().find_map(|set| {
            let machine_ids = self.find_missing_partial_quorum(set)?;
            awaited_ids.extend(set.iter_holders_at(self.address).map(|it| it.peer_id));
            missing_partial_holders = Some(partial_history.select_missing_holders(set, |it| {
                it.range.contains(self.address) && !self.has_returned(it)
            }));
            Some(machine_ids)
        });
        let lacks_partial_quorum = missing_partial_quorum.is_some();
        let missing_quorum = self.find_missing_quorum(&lagging_claims);
        let (mut peers, mut unreconciled) = (Vec::new(), Vec::new());
        for peer in self.neighbors {
            if awaited_ids.remove(&peer.peer_id) || needs_all_neighbors || is_holder(peer) {
                let check = self.find_check(peer.peer_id);
                let is_due = check.is_none_or(|check| {
                    // The holder has since become complete, or may have stopped lagging.
                    let is_outdated = !open_claims.is_empty() && !check.claim.is_current();
                    is_complete(peer, self.address) && (is_outdated || missing_quorum.is_some())
                });
                peers.push((peer.peer_id, is_due));
                unreconciled.extend(check.is_none().then_some(peer));
            }
        }
        // A former holder can be online outside the view.
        let missing_ids = awaited_ids
            .into_iter()
            .filter(|peer_id| self.find_claim(*peer_id).is_none());
        peers.extend(missing_ids.map(|peer_id| (peer_id, true)));
        let mut has_quorum = unreconciled.is_empty();
        // Only a complete holder reports the replicas that were lost, which can include the own one.
        let has_checked_source = self.own_claim.is_current()
            || (self.reports.iter())
                .any(|(_, it)| it.checked_at.is_some() && it.claim.is_current());
        let omits_all_sources =
            !has_checked_source && unreconciled.iter().any(|it| is_complete(it, self.address));
        let may_omit = has_quorum_without(&unreconciled) && !omits_all_sources;
        if !has_quorum && may_omit && lagging_claims.is_empty() {
            let lost_holders = self.list_lost_holders();
            let repaired_peers = self.list_peers_repaired_since_check();
            let undated_losses = (self.list_outdated_machines(&open_claims).into_iter())
                .chain(repaired_peers.iter().map(|peer| &*peer.machine_id));
            let losses = Vec::from_iter(
                (lost_holders
                    .iter()
                    .map(|(it, time)| (&*it.machine_id, *time)))
                .chain(undated_losses.map(|machine_id| (machine_id, Timestamp::MAX))),
            );
            has_quorum = self.has_quorum_after_losses(&unreconciled, &losses);
            for (peer_id, is_due) in peers.iter_mut().filter(|_| !has_quorum) {
                *is_due |= repaired_peers.iter().any(|it| it.peer_id == *peer_id);
            }
            // A lost holder can be back with its replicas, and a shorter slice.
            for peer in self.neighbors.iter().filter(|_| !has_quorum) {
                let is_listed = peers.iter().any(|(peer_id, _)| *peer_id == peer.peer_id);
                if !is_listed
                    && lost_holders
                        .iter()
                        .any(|(it, _)| it.peer_id == peer.peer_id)
                {
                    peers.push((peer.peer_id, self.find_check(peer.peer_id).is_none()));
                }
            }
        }
        let mut open_lineage = None;
        let progress = if !self.have_failed(&unreconciled) {
            Progress::Checking
        } else if !has_quorum {
            let machine_ids = unreconciled.iter().map(|peer| peer.machine_id.clone());
            Progress::Blocked(Obstacle::FailingHolders(machine_ids.collect()))
        } else if let Some((machine_ids, claim)) = (open_claims.iter())
            .find_map(|claim| Some((self.find_missing_machines(claim)?, Some(*claim))))
            .or(missing_quorum
                .or(missing_partial_quorum)
                .map(|machine_ids| (machine_ids, None)))
            .filter(|_| !self.is_loss_accepted)
        {
            open_lineage = (claim.map(Claim::to_lineage))
                .or_else(|| lacks_partial_quorum.then(Lineage::for_partial_holders))
                .filter(|_| self.has_source());
            Progress::Blocked(Obstacle::MissingHolders(machine_ids))
        } else {
            Progress::Complete {
                ancestors: self
                    .iter_claims()
                    .chain(self.remembered_claims)
                    .cloned()
                    .collect(),
                reconciled_at: (self.reports.iter().filter_map(|(_, it)| it.checked_at))
                    .min()
                    .filter(|_| !self.is_loss_accepted),
                omitted_ids: unreconciled.iter().map(|peer| peer.peer_id).collect(),
                awaits_authors: !self.has_source()
                    && (self.is_loss_accepted || open_claims.iter().any(|it| !self.is_recent(it))),
            }
        };
        if open_lineage.is_some() {
            // A complete holder must learn of the lineage, and may since have come to continue it.
            let is_source = |peer_id| {
                self.find_report(peer_id)
                    .is_some_and(|it| it.claim.is_current())
            };
            (peers.iter_mut()).for_each(|(peer_id, is_due)| *is_due |= is_source(*peer_id));
        }
        if matches!(progress, Progress::Blocked(Obstacle::FailingHolders(_))) {
            // Only another check shows that the losses which a peer has reported have expired.
            let has_losses = |peer_id| {
                self.find_claim(peer_id)
                    .is_some_and(|it| !it.lost_holders.is_empty())
            };
            (peers.iter_mut()).for_each(|(peer_id, is_due)| *is_due |= has_losses(*peer_id));
        }
        if lacks_partial_quorum && matches!(progress, Progress::Blocked(_)) {
            // Any holder may since have met those peers, or outlasted them.
            peers.iter_mut().for_each(|(_, is_due)| *is_due = true);
        }
        // A complete store would pass the inherited gaps off as its own.
        let may_inherit = !self.own_claim.is_current();
        let is_own = |claim: &&Claim| claim.to_lineage() == self.own_claim.to_lineage();
        let inherited_claim = (open_claims.first().copied())
            .filter(|_| may_inherit && !open_claims.iter().any(is_own));
        let stored_claim = inherited_claim.unwrap_or(self.own_claim);
        let others = (open_claims.iter().copied()).filter(|it| !std::ptr::eq(*it, stored_claim));
        Judgment {
            progress,
            has_quorum: has_quorum
                && !lacks_partial_quorum
                && open_claims.is_empty()
                && lagging_claims.is_empty(),
            inherited_claim,
            open_claims: (!is_early).then(|| OpenClaim::from_claims(&Vec::from_iter(others))),
            missing_partial_holders: missing_partial_holders.filter(|_| open_lineage.is_some()),
            open_lineage,
            partial_history,
            peers,
        }
    }

    /// The holders that a claim names, and that are neither checked nor in the view.
    pub fn list_offline_holder_ids(&self) -> BTreeSet<PeerId> {
        (self.iter_unchecked_holders().map(|holder| holder.peer_id))
            .filter(|peer_id| self.neighbors.iter().all(|it| it.peer_id != *peer_id))
            .collect()
    }

    /// Whether holders are missing, and `peer_ids` has all of them. It has none of a claim that names none.
    pub fn lacks_only_holders(&self, peer_ids: &BTreeSet<PeerId>) -> bool {
        let history = self.merge_partial_histories();
        let missing_sets = Vec::from_iter(
            (self.list_open_claims().into_iter())
                .filter_map(|claim| self.find_missing_machines(claim))
                .chain(self.find_missing_quorum(&self.list_claims_if_all_sources_lag()))
                .chain(
                    history
                        .iter_holder_sets()
                        .filter_map(|it| self.find_missing_partial_quorum(it)),
                ),
        );
        let is_covered = |machine_ids: &BTreeSet<Arc<str>>| {
            !machine_ids.is_empty()
                && (self.iter_unchecked_holders()).all(|it| {
                    peer_ids.contains(&it.peer_id) || !machine_ids.contains(&it.machine_id)
                })
        };
        !missing_sets.is_empty() && missing_sets.iter().all(is_covered)
    }

    fn iter_unchecked_holders(&self) -> impl Iterator<Item = &'a Holder> {
        (self.iter_claims().flat_map(Claim::iter_named_holders))
            .filter(|holder| holder.range.contains(self.address) && !self.has_returned(holder))
    }

    /// Keeps the holder sets that are awaited, and the newest one, whose holders may still be saving records.
    fn merge_partial_histories(&self) -> PartialHistory {
        let mut history = PartialHistory::merge(self.iter_claims().map(|it| &it.partial_history));
        let newest_time = history.holder_sets.first().map(|set| set.recorded_at);
        history.holder_sets.retain(|set| {
            Some(set.recorded_at) == newest_time || self.find_missing_partial_quorum(set).is_some()
        });
        let observed_sets = self
            .iter_claims()
            .filter_map(|it| it.partial_history.observed_set.as_ref());
        let is_awaited = |set: &&Arc<HolderSet>| {
            !self
                .iter_claims()
                .any(|it| it.was_complete_at(set.recorded_at))
                && !history.contains_time(set.recorded_at)
                && self.find_missing_partial_quorum(set).is_some()
        };
        history.observed_set = observed_sets
            .filter(is_awaited)
            .max_by_key(|it| it.recorded_at)
            .cloned();
        history.apply_limits();
        history
    }

    /// The machines of `holder_set` that have not returned, if they can have the only intact replicas
    /// of a saved record.
    fn find_missing_partial_quorum(&self, holder_set: &HolderSet) -> Option<BTreeSet<Arc<str>>> {
        let select_machines = |predicate: fn(Option<&Claim>) -> bool| {
            let holders = holder_set.iter_holders_at(self.address);
            let selected = holders.filter(|it| predicate(self.find_claim(it.peer_id)));
            BTreeSet::from_iter(selected.map(|it| it.machine_id.clone()))
        };
        let lost_count = select_machines(|claim| claim.is_none_or(Claim::is_damaged)).len();
        let machine_ids = select_machines(|claim| claim.is_none());
        (lost_count >= WRITE_QUORUM && !machine_ids.is_empty()).then_some(machine_ids)
    }

    /// Whether a checked store has every saved record that `omitted_peers` have, despite `losses`, each a
    /// machine ID and a time. A round after those losses has fetched what its peer shared with them.
    fn has_quorum_after_losses(
        &self,
        omitted_peers: &[&Neighbor],
        losses: &[(&str, Timestamp)],
    ) -> bool {
        let last_loss_time = losses.iter().map(|(_, time)| *time).max();
        let is_reconciled = |peer_id| {
            (self
                .reports
                .iter()
                .filter(|(_, it)| it.checked_at.is_some()))
            .flat_map(|(_, check)| check.claim.reconciled_holders.iter())
            .any(|&(id, time)| id == peer_id && Some(time) > last_loss_time)
        };
        let unreconciled =
            Vec::from_iter(omitted_peers.iter().filter(|it| !is_reconciled(it.peer_id)));
        let machine_ids = (unreconciled.iter().map(|peer| &*peer.machine_id))
            .chain(losses.iter().map(|(machine_id, _)| *machine_id));
        unreconciled.is_empty() || intersects_every_quorum(machine_ids)
    }

    /// The holders that were lost recently, and are not known to be back with their stores. They
    /// count as omitted. That includes this peer. Each has the latest time at which it can have been lost.
    fn list_lost_holders(&self) -> Vec<(&'a Holder, Timestamp)> {
        let is_recent = |time| self.time.saturating_duration_since(time) <= TIME_RESOLUTION;
        let own_holders = self.iter_last_holders(self.own_claim).filter(|holder| {
            holder.peer_id == self.own_id
                && is_recent(self.own_claim.last_holders.recorded_at)
                && !self.is_intact(self.own_claim, Timestamp::MIN)
        });
        (self.iter_claims().flat_map(|it| it.lost_holders.iter()))
            .map(|(holder, lost_at)| (holder, *lost_at))
            .chain(self.lost_holders.iter().copied())
            .filter(|(holder, _)| holder.range.contains(self.address))
            .filter(|(holder, lost_at)| {
                !(self.find_claim(holder.peer_id)).is_some_and(|it| self.is_intact(it, *lost_at))
            })
            .chain(own_holders.map(|holder| (holder, Timestamp::MAX)))
            .collect()
    }

    /// In an outage, no source reports losses. These machines have returned with a founder's first
    /// image, or without the store that one of `open_claims` names.
    fn list_outdated_machines(&self, open_claims: &[&Claim]) -> Vec<&'a str> {
        let is_outdated = |peer_id| {
            let lacks_records = |claim: &&Claim| {
                self.iter_last_holders(claim)
                    .any(|it| it.peer_id == peer_id)
                    && !self.has_records(peer_id, claim)
            };
            (self.find_claim(peer_id)).is_some_and(|it| {
                it.is_from_founding_gap() || open_claims.iter().any(lacks_records)
            })
        };
        let has_source = self.has_source();
        (self
            .neighbors
            .iter()
            .map(|it| (it.peer_id, &*it.machine_id)))
        .chain([(self.own_id, self.own_machine_id)])
        .filter_map(|(id, machine_id)| (!has_source && is_outdated(id)).then_some(machine_id))
        .collect()
    }

    /// The holders that may have lacked their replicas in their check, and have become complete since.
    /// Nobody reports their loss any more, but this store does not have what they have fetched.
    fn list_peers_repaired_since_check(&self) -> Vec<&'a Neighbor> {
        let is_repaired = |peer: &&Neighbor| {
            is_complete(peer, self.address)
                && (self.find_check(peer.peer_id))
                    .is_some_and(|check| !self.is_intact(&check.claim, self.time))
        };
        self.neighbors.iter().filter(is_repaired).collect()
    }

    /// Whether a holder that has returned with `claim` has the store that it had at `lost_at`.
    fn is_intact(&self, claim: &Claim, lost_at: Timestamp) -> bool {
        let get_age = |time: Timestamp| time.saturating_duration_since(claim.stored_through);
        // A holder that crashes just after it has become complete has stored no claim yet.
        (!claim.is_dated() && !claim.is_damaged())
            || claim.is_handed_off
            || (get_age(self.time) <= TIME_RESOLUTION && get_age(lost_at) <= MAX_CLAIM_AGE_AT_LOSS)
    }

    /// The claims of incomplete stores that no other store continues, newest first.
    fn list_open_claims(&self) -> Vec<&'a Claim> {
        let mut claims = Vec::from_iter(self.iter_claims().chain(self.remembered_claims));
        claims.sort_by_key(|it| {
            std::cmp::Reverse((it.is_current(), it.is_dated(), it.last_holders.recorded_at))
        });
        let mut latest: Vec<(&Claim, Lineage)> = Vec::new();
        for claim in claims {
            let lineage = claim.to_lineage();
            // Two sets with one time can differ, and neither is known to be the later one.
            let is_continued =
                latest
                    .iter()
                    .any(|(other_claim, other)| match other.end == lineage.end {
                        true => {
                            *other == lineage
                                && (!claim.is_dated()
                                    || (self.iter_last_holders(claim))
                                        .eq(self.iter_last_holders(other_claim)))
                        }
                        false => {
                            let holder_set = &other_claim.last_holders;
                            (!claim.is_dated()
                                || holder_set.is_later_than(&claim.last_holders, self.network_time))
                                && other.descends_from(&lineage)
                        }
                    });
            if !is_continued {
                latest.push((claim, lineage));
            }
        }
        let claims = latest.into_iter().map(|(claim, _)| claim);
        claims.filter(|claim| !claim.is_current()).collect()
    }

    /// A record that the complete holders had no room or no time to fetch may be left on a single
    /// holder, or on former ones. Empty if one of them does not lag.
    fn list_claims_if_all_sources_lag(&self) -> Vec<&'a Claim> {
        let sources = Vec::from_iter(self.iter_claims().filter(|claim| claim.is_current()));
        let is_lagging = |claim: &&Claim| claim.stored_through < Timestamp::MAX;
        match sources.iter().all(is_lagging) {
            true => sources,
            false => Vec::new(),
        }
    }

    /// The former holders of a lagging store that have not returned, if every such store has lost
    /// as many as could have saved a record without it.
    fn find_missing_quorum(&self, lagging_claims: &[&Claim]) -> Option<BTreeSet<Arc<str>>> {
        let missing_sets: Option<Vec<_>> = (lagging_claims.iter())
            .map(|claim| self.find_missing_partial_quorum(&claim.last_holders))
            .collect();
        missing_sets?.into_iter().min_by_key(BTreeSet::len)
    }

    /// `None` if enough of the last holders of `claim` have returned. Any one of them may have
    /// continued with new peers, so all are needed, unless the outage resembles churn.
    fn find_missing_machines(&self, claim: &Claim) -> Option<BTreeSet<Arc<str>>> {
        let missing = self.select_machines(claim, |holder| !self.has_returned(holder));
        let have_all_returned = missing.is_empty()
            && ((self.iter_last_holders(claim)).any(|it| self.has_records(it.peer_id, claim))
                || self.have_departed_holders_returned(claim));
        // The newest time need not be the newest view: clocks differ, and a departure is detected late.
        let explains_loss = |witness: &Claim| {
            // Departures that are kept without a quorum can be older than the holder's last return.
            let is_fresh = |time| {
                witness
                    .last_holders
                    .recorded_at
                    .saturating_duration_since(time)
                    <= MAX_SHORT_OUTAGE
            };
            !witness.departed_ids.is_empty()
                && witness.quorum_lost_at.is_none_or(is_fresh)
                && self.resembles_churn(claim, &witness.departed_ids)
                && self.resembles_churn(witness, &[])
        };
        let is_closed = have_all_returned
            || self.resembles_churn(claim, &[])
            || self.iter_claims().any(explains_loss);
        (!is_closed).then(|| match missing.is_empty() {
            true => self.list_departed_machines(claim),
            false => missing,
        })
    }

    /// The machines of the missing departed holders that can replace the last ones, as far as any claim names them.
    fn list_departed_machines(&self, claim: &Claim) -> BTreeSet<Arc<str>> {
        let can_replace = self.select_machines(claim, |_| true).len() < WRITE_QUORUM;
        (self.iter_claims().flat_map(Claim::iter_named_holders))
            .filter(|it| {
                can_replace && claim.departed_ids.contains(&it.peer_id) && !self.has_returned(it)
            })
            .map(|holder| holder.machine_id.clone())
            .collect()
    }

    /// Whether the outage is so short, and so few holders besides `departed_ids` are lost, that
    /// holders which had stayed online would have gone on without them.
    fn resembles_churn(&self, claim: &Claim, departed_ids: &[PeerId]) -> bool {
        let is_lost = |holder: &Holder| {
            !self.has_records(holder.peer_id, claim) && !departed_ids.contains(&holder.peer_id)
        };
        self.is_recent(claim) && {
            let lost_count = self.select_machines(claim, is_lost).len();
            lost_count < WRITE_QUORUM
                && 2 * lost_count < self.select_machines(claim, |_| true).len()
        }
    }

    /// Fewer than 3 machines outvote no clock, so the network times of all returned stores must agree.
    fn is_recent(&self, claim: &Claim) -> bool {
        let is_recent_at = |time: Timestamp| {
            let age_us = (time.0).abs_diff(claim.last_holders.get_network_time().0);
            Duration::from_micros(age_us) <= MAX_SHORT_OUTAGE
        };
        let mut returned_claims =
            (self.reports.iter().map(|(_, it)| &it.claim)).filter(|it| !it.is_current());
        is_recent_at(self.network_time)
            && (self.has_clock_majority
                || returned_claims.all(|it| it.sent_at.is_some_and(is_recent_at)))
            && self.time.saturating_duration_since(claim.get_latest_time()) <= TIME_RESOLUTION
    }

    fn has_returned(&self, holder: &Holder) -> bool {
        self.find_claim(holder.peer_id).is_some()
    }

    /// Whether the holders that departed just before `claim` replace last holders that have all lost
    /// records. All of them must have returned, or enough to include an intact replica of every write.
    fn have_departed_holders_returned(&self, claim: &Claim) -> bool {
        let iter_departed_ids = || claim.departed_ids.iter().copied();
        let last_save_time = claim
            .quorum_lost_at
            .unwrap_or(claim.last_holders.recorded_at);
        let last_machine_count = self.select_machines(claim, |_| true).len();
        let lost_count = iter_departed_ids()
            .filter(|peer_id| !self.has_records_through(*peer_id, last_save_time))
            .count();
        // A write quorum of last holders may have saved records after those departures.
        last_machine_count < WRITE_QUORUM
            && claim.departed_ids.len() < MAX_DEPARTED_COUNT
            && lost_count < claim.departed_ids.len()
            && (last_machine_count + lost_count < WRITE_QUORUM
                || iter_departed_ids().all(|peer_id| self.find_claim(peer_id).is_some()))
    }

    /// Whether `peer_id` has returned with the store that it had at the time of `claim`.
    fn has_records(&self, peer_id: PeerId, claim: &Claim) -> bool {
        self.has_records_through(peer_id, claim.last_holders.recorded_at)
    }

    fn has_records_through(&self, peer_id: PeerId, recorded_at: Timestamp) -> bool {
        self.find_claim(peer_id).is_some_and(|returned| {
            recorded_at.saturating_duration_since(returned.stored_through) <= TIME_RESOLUTION
        })
    }

    /// The machines of the last holders of `claim` that satisfy `predicate`.
    fn select_machines(
        &self,
        claim: &Claim,
        predicate: impl Fn(&Holder) -> bool,
    ) -> BTreeSet<Arc<str>> {
        let selected = self.iter_last_holders(claim).filter(|it| predicate(it));
        selected.map(|holder| holder.machine_id.clone()).collect()
    }

    fn iter_last_holders<'b>(&self, claim: &'b Claim) -> impl Iterator<Item = &'b Holder> {
        claim.last_holders.iter_holders_at(self.address)
    }

    fn iter_claims(&self) -> impl Iterator<Item = &'a Claim> {
        std::iter::once(self.own_claim).chain(self.reports.iter().map(|(_, report)| &report.claim))
    }

    fn find_report(&self, peer_id: PeerId) -> Option<&'a Report> {
        let index = self.reports.binary_search_by_key(&peer_id, |(id, _)| *id);
        Some(self.reports[index.ok()?].1)
    }

    fn find_check(&self, peer_id: PeerId) -> Option<&'a Report> {
        self.find_report(peer_id)
            .filter(|it| it.checked_at.is_some())
    }

    fn have_failed(&self, peers: &[&Neighbor]) -> bool {
        peers
            .iter()
            .all(|it| it.is_suspected || self.evidence.failed_ids.contains(&it.peer_id))
    }

    fn find_claim(&self, peer_id: PeerId) -> Option<&'a Claim> {
        let reported = self.find_report(peer_id).map(|report| &report.claim);
        reported.or((peer_id == self.own_id).then_some(self.own_claim))
    }
}

fn has_quorum_without(peers: &[&Neighbor]) -> bool {
    intersects_every_quorum(peers.iter().map(|peer| &*peer.machine_id))
}

fn is_complete(peer: &Neighbor, address: Address) -> bool {
    peer.slice.get_state_at(address) == Some(ChunkState::Complete)
}
