//! Judges a response which implies that a record does not exist, and applies the exception of P3.

mod outage_witnesses;

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_completeness::{MassLoss, Miss, Outage};
use lumen_core::{ChunkState, PeerId, RecordId, Timestamp};

use super::CONVERGENCE_DEADLINE;
use super::lineage::trace_lineages;
use super::timeline::{
    Interval, MAX_RECENT_IMAGE_AGE, MAX_SAMPLING_DELAY, Partition, PeerTimeline, RING_MERGE_TIME,
    Save, Timeline,
};

/// No reachable holder descends from the founder by a chain of complete stores.
const NO_LINEAGE: Outage = Outage {
    duration: Duration::ZERO,
    last_machine_count: 0,
    missing_machine_count: 0,
    outdated_machine_count: 0,
};
/// How long the news of a reconnection takes to reach the holders.
const RECONNECTION_DELAY: Duration = Duration::from_secs(3);
/// How long a holder must be online before every reader is sure to ask it.
const DISCOVERY_TIME: Duration = Duration::from_secs(30);
/// See [`MassLoss`].
const MASS_LOSS_WINDOW: Duration = Duration::from_mins(5);
/// Machines that stop within this time of each other stop at once.
const SIMULTANEITY_MARGIN: Duration = Duration::from_secs(1);

pub(super) enum Verdict {
    /// The record was not saved over 10 minutes earlier.
    Correct,
    /// Faults destroyed every copy.
    Destroyed,
    /// The exception of P3 applies.
    Exempt,
    /// The record's age, and why the exception does not apply.
    Wrong(String),
}

/// Judges the claim of the peer `reader_id`, during `interval`, that the record `id` is absent.
pub(super) fn judge_absence(
    timeline: &Timeline,
    reader_id: PeerId,
    interval: Interval,
    id: &RecordId,
) -> Verdict {
    let Some(save) = (timeline.records.get(id)).and_then(|record| record.save.as_ref()) else {
        return Verdict::Correct;
    };
    let age = interval.start.saturating_duration_since(save.time);
    let claim = AbsenceClaim {
        timeline,
        reader_id,
        reader: timeline.get_peer(&reader_id),
        interval,
        id,
        save,
        assumes_merge: false,
    };
    if age <= CONVERGENCE_DEADLINE {
        Verdict::Correct
    } else if claim.is_record_destroyed() {
        Verdict::Destroyed
    } else if let Some(evidence) = claim.find_evidence()
        && !claim.is_exempt_by_ring()
        && (AbsenceClaim {
            assumes_merge: true,
            ..claim
        })
        .find_evidence()
        .is_some()
    {
        Verdict::Wrong(format!("saved {age:.0?} earlier, although {evidence}"))
    } else {
        Verdict::Exempt
    }
}

/// A claim that an old saved record is absent.
struct AbsenceClaim<'a> {
    timeline: &'a Timeline<'a>,
    reader_id: PeerId,
    reader: &'a PeerTimeline<'a>,
    interval: Interval,
    id: &'a RecordId,
    save: &'a Save<'a>,
    /// The history does not show when two rings merge after a heal or a new address, so both cases are judged.
    assumes_merge: bool,
}

impl AbsenceClaim<'_> {
    /// Whether the absence is true: faults hit all 4 original disks, and no disk has the record.
    fn is_record_destroyed(&self) -> bool {
        let interval = Interval::new(
            self.timeline.records[self.id].submitted_at,
            self.interval.end,
        );
        self.save.get_peer_ids().all(|peer_id| {
            self.timeline
                .get_peer(peer_id)
                .has_lost_data_during(interval)
        }) && !self
            .timeline
            .peers
            .values()
            .any(|peer| peer.has_record_at_end(self.id))
    }

    /// Describes the facts unless the exception applies to them.
    fn find_evidence(&self) -> Option<String> {
        let copy_id = self.find_reachable_copy();
        let mut facts = Miss {
            is_copy_reachable: copy_id.is_some(),
            ..Miss::default()
        };
        if !facts.is_exempt() {
            return Some(format!("peer {:?} is reachable and has it", copy_id?));
        }
        // Of several partitions, the least evident one may be the one that hides the record.
        let partition_facts = (self.timeline.get_partitions(self.interval))
            .map(|partition| self.get_partition_facts(partition));
        facts = partition_facts
            .max_by_key(Miss::is_exempt)
            .unwrap_or_default();
        if !self.is_complete_holder_reachable() {
            facts.outages.push(NO_LINEAGE);
        }
        facts.has_due_ancestor |= self.has_overdue_holder();
        facts.mass_losses.extend(self.iter_mass_stops());
        facts.outages.extend(self.list_outages());
        facts.outages.extend(self.iter_reported_outages());
        facts.has_missing_partial_quorum = self.has_missing_partial_quorum();
        (!facts.is_exempt()).then(|| format!("reachable holders have evidence: {facts:?}"))
    }

    /// The peers that have had the record, possibly more than once.
    fn iter_former_copies(&self) -> impl Iterator<Item = &PeerId> {
        let copies = self.timeline.get_indexed_copies(self.id);
        (self.save.get_peer_ids()).chain(copies.iter().map(|(peer_id, _)| peer_id))
    }

    /// The peers of the save that still have the record, and all that had it throughout `interval`.
    fn iter_copies(&self, interval: Interval) -> impl Iterator<Item = &PeerId> {
        let since_save = Interval::new(self.save.time, self.interval.end);
        let original_ids = self.save.get_peer_ids().filter(move |peer_id| {
            !(self.timeline.get_peer(peer_id)).has_lost_data_during(since_save)
                && !(self.timeline).has_deleted_copy(self.id, peer_id, self.interval.end)
        });
        original_ids.chain(self.timeline.iter_intact_copies(self.id, interval))
    }

    fn find_reachable_copy(&self) -> Option<&PeerId> {
        let is_partitioned = self.timeline.is_partitioned_during(self.interval);
        // A peer that has just returned, or has just fetched its copy across a healed partition, may
        // be in a ring that has yet to find the reader's.
        let merge_interval = self.interval.extend_backward(RING_MERGE_TIME);
        let copy_interval = if is_partitioned {
            merge_interval
        } else {
            self.interval
        };
        let is_online = |peer: &PeerTimeline| {
            let is_known_to_its_side = is_partitioned
                && peer.is_online_during(Interval::from_end(
                    merge_interval.start,
                    CONVERGENCE_DEADLINE,
                ));
            self.timeline.can_connect(self.reader, peer, self.interval)
                && peer.is_online_throughout(if is_known_to_its_side {
                    self.interval.extend_backward(RECONNECTION_DELAY)
                } else {
                    merge_interval
                })
        };
        self.iter_copies(copy_interval).find(|peer_id| {
            **peer_id == self.reader_id
                || (!self.is_unaware_of(peer_id) && is_online(self.timeline.get_peer(peer_id)))
        })
    }

    /// The holders of the record's address that the reader has had time to discover, and whose disks
    /// let them answer.
    fn iter_reachable_holders(&self) -> impl Iterator<Item = (&PeerId, &PeerTimeline<'_>)> {
        self.timeline.peers.iter().filter(|(_, peer)| {
            let interval = self
                .interval
                .extend_backward(DISCOVERY_TIME)
                .extend_forward(MAX_SAMPLING_DELAY);
            peer.is_holder_throughout(self.id.address(), interval)
                && peer.is_healthy_throughout(self.interval)
                && !self.is_separated_from(peer)
        })
    }

    /// Whether P2 made the record due at a reachable holder before a copy went offline or was
    /// cut off, and the holder has not handed it off since.
    fn has_overdue_holder(&self) -> bool {
        let (timeline, address) = (self.timeline, self.id.address());
        let is_due_at = |holder: &PeerTimeline, source_id: &PeerId, time: Timestamp| {
            let source = timeline.get_peer(source_id);
            let interval = Interval::from_end(time, CONVERGENCE_DEADLINE + SIMULTANEITY_MARGIN);
            let interval = Interval::new(interval.start, time.saturating_sub(SIMULTANEITY_MARGIN));
            holder.is_holder_throughout(address, interval)
                && holder.is_healthy_throughout(interval)
                && timeline.has_introducer(holder, interval)
                && !holder.has_lost_data_during(Interval::new(interval.start, self.interval.end))
                && !timeline.are_separated(holder, source, interval)
                && source.is_online_throughout(interval)
                && (*source_id != self.save.author_id
                    || source.is_holder_throughout(address, interval))
                && (timeline.iter_intact_copies(self.id, interval)).any(|id| id == source_id)
        };
        let iter_separations = || {
            (timeline.get_partitions(self.interval)).flat_map(|partition| {
                (self.iter_former_copies()).map(|source_id| (source_id, partition.interval.start))
            })
        };
        self.iter_reachable_holders().any(|(holder_id, holder)| {
            !timeline.has_deleted_copy(self.id, holder_id, self.interval.end)
                && (self.iter_copy_departures().chain(iter_separations()))
                    .any(|(source_id, time)| is_due_at(holder, source_id, time))
        })
    }

    /// Each time since the save at which a peer that has had the record went offline.
    fn iter_copy_departures(&self) -> impl Iterator<Item = (&PeerId, Timestamp)> {
        let since_save = Interval::new(self.save.time, self.interval.start);
        self.iter_former_copies().flat_map(move |peer_id| {
            let times = (self.timeline.get_peer(peer_id)).iter_offline_times(since_save);
            times.map(move |time| (peer_id, time))
        })
    }

    /// The machines that the reader saw stop together with a copy, and that have not returned.
    fn iter_mass_stops(&self) -> impl Iterator<Item = MassLoss> {
        let times = BTreeSet::from_iter(self.iter_copy_departures().map(|(_, time)| time));
        times.into_iter().filter_map(|time| {
            let before = time.saturating_sub(SIMULTANEITY_MARGIN);
            let since = Interval::new(time.saturating_add(SIMULTANEITY_MARGIN), self.interval.end);
            let count_machines = |has_remained| {
                self.timeline.count_machines(|_, peer| {
                    peer.is_online_throughout(Interval::from_instant(before))
                        && !self.is_separated_from(peer)
                        && peer.is_online_during(since) == has_remained
                })
            };
            self.get_seen_loss(before, count_machines(false), count_machines(true))
        })
    }

    /// The loss at `time` if the reader has been online since. The counts are those of the whole
    /// network, so only a loss of half is sure to be evident among the reader's neighbors.
    fn get_seen_loss(
        &self,
        time: Timestamp,
        lost_machine_count: usize,
        remaining_machine_count: usize,
    ) -> Option<MassLoss> {
        let is_seen = !self.is_loss_accepted(time)
            && lost_machine_count >= remaining_machine_count
            && (self.reader).is_online_throughout(Interval::new(time, self.interval.end));
        is_seen.then(|| MassLoss {
            lost_machine_count,
            remaining_machine_count,
            age: self.interval.end.saturating_duration_since(time),
        })
    }

    /// Whether an operator has accepted the loss of machines between `time` and the response.
    fn is_loss_accepted(&self, time: Timestamp) -> bool {
        (self.timeline.acceptance_times.iter())
            .any(|accepted_at| (time..=self.interval.end).contains(accepted_at))
    }

    /// The outages that the reachable holders can know of.
    fn list_outages(&self) -> Vec<Outage> {
        let end = self.interval.end.saturating_add(MAX_SAMPLING_DELAY);
        let lineages = trace_lineages(self.timeline, self.id.address(), end);
        let is_lineage_unbroken = lineages.iter().any(|(peer_id, lineage)| {
            lineage.is_unbroken_since(self.interval.start)
                && !self.is_separated_from(self.timeline.get_peer(peer_id))
        });
        let outage = (self.iter_reachable_holders()).find_map(|(peer_id, _)| {
            lineages
                .get(peer_id)?
                .find_outage(self.timeline, self.interval.start)
        });
        Vec::from_iter(
            outage
                .into_iter()
                .chain((!is_lineage_unbroken).then_some(NO_LINEAGE)),
        )
    }

    /// After a heal, a peer without a ring can join that of the other side. Its miss is then exempt
    /// only if it would be for every member from that side. If that ring has already found one of
    /// the record's peers, the reader must have joined within [`RECONNECTION_DELAY`].
    fn is_exempt_by_ring(&self) -> bool {
        let interval = Interval::new(
            self.interval.start.saturating_sub(RECONNECTION_DELAY),
            self.interval.end.saturating_add(MAX_SAMPLING_DELAY),
        );
        let is_joining = (self.reader.slices)
            .get_values(Interval::new(interval.start, self.interval.start))
            .any(|slice| slice.range().is_empty());
        (self.timeline.get_rings(self.reader_id, interval)).any(|ring| {
            let mut claims = (ring.iter())
                .map(|member_id| AbsenceClaim {
                    reader_id: *member_id,
                    reader: self.timeline.get_peer(member_id),
                    ..*self
                })
                .filter(|claim| self.is_separated_from(claim.reader))
                .peekable();
            (is_joining || self.is_record_in_another_ring(ring, interval))
                && claims.peek().is_some()
                && claims.all(|claim| claim.find_evidence().is_none())
        })
    }

    /// Whether `ring` has none of the record's 4 peers, and another ring has one of them, a complete
    /// holder, or a copy while `ring` has none. A merged ring also lacks those peers if they are offline.
    fn is_record_in_another_ring(&self, ring: &BTreeSet<PeerId>, interval: Interval) -> bool {
        let saving_ids = BTreeSet::from_iter(self.save.get_peer_ids().copied());
        let copy_ids = BTreeSet::from_iter(self.iter_copies(self.interval).copied());
        let may_have_record = |(peer_id, peer): (&PeerId, &PeerTimeline)| {
            !ring.contains(peer_id)
                && peer.is_online_during(interval)
                && self.timeline.get_rings(*peer_id, interval).next().is_some()
                && (saving_ids.contains(peer_id)
                    || (copy_ids.contains(peer_id) && ring.is_disjoint(&copy_ids))
                    || peer
                        .get_states(self.id.address(), interval)
                        .any(|state| state == Some(ChunkState::Complete)))
        };
        ring.is_disjoint(&saving_ids) && self.timeline.peers.iter().any(may_have_record)
    }

    /// Only an old image can form a ring that has neither an address of the others nor evidence of them.
    fn is_disconnected_from(&self, peer: &PeerTimeline) -> bool {
        self.reader.is_disconnected_from(peer, self.interval)
            && [self.reader, peer]
                .iter()
                .any(|it| self.timeline.has_old_image_in_ring(it, self.interval))
    }

    fn is_separated_from(&self, peer: &PeerTimeline) -> bool {
        let is_disconnected = |peer: &PeerTimeline| self.is_disconnected_from(peer);
        (self.timeline.get_partitions(self.interval))
            .any(|partition| partition.separates(self.reader, peer) && !self.is_merged(partition))
            || (is_disconnected(peer) && !self.may_assume_merge(is_disconnected))
    }

    /// Whether `partition` is assumed to have no further effect.
    fn is_merged(&self, partition: &Partition) -> bool {
        partition.has_healed_by(self.interval.end)
            && self.may_assume_merge(|peer| partition.separates(self.reader, peer))
    }

    /// A merged ring would have found a copy on the other side, unless that has just returned.
    fn may_assume_merge(&self, is_on_other_side: impl Fn(&PeerTimeline) -> bool) -> bool {
        let merge_interval = self.interval.extend_backward(RING_MERGE_TIME);
        let mut copies = (self.iter_copies(self.interval)).map(|id| self.timeline.get_peer(id));
        self.assumes_merge
            && !copies
                .any(|peer| is_on_other_side(peer) && peer.is_online_throughout(merge_interval))
    }

    /// Whether a partition separates the reader from the peer, or has healed so recently that they
    /// have not yet shared a ring, or one has no neighbor beyond it. Until then, the heal cannot be
    /// observed. Neither can a peer in another ring to which no address leads.
    fn is_unaware_of(&self, peer_id: &PeerId) -> bool {
        let peer = self.timeline.get_peer(peer_id);
        let latest_time = self.interval.start.saturating_sub(RECONNECTION_DELAY);
        let has_shared_ring = |start| {
            (self
                .timeline
                .get_rings(self.reader_id, Interval::new(start, latest_time)))
            .any(|ring| ring.contains(peer_id))
        };
        (self.is_disconnected_from(peer) && !has_shared_ring(latest_time))
            || self
                .timeline
                .get_partitions(self.interval)
                .any(|partition| {
                    let has_reconnected = |side: &PeerTimeline| {
                        (side.reconnection_times.iter())
                            .any(|time| (partition.interval.start..latest_time).contains(time))
                    };
                    partition.separates(self.reader, peer)
                        && !(has_shared_ring(partition.interval.start)
                            && has_reconnected(self.reader)
                            && has_reconnected(peer))
                })
    }

    fn is_complete_holder_reachable(&self) -> bool {
        let interval = self.interval.extend_forward(MAX_SAMPLING_DELAY);
        self.timeline.peers.values().any(|peer| {
            peer.is_online_during(interval)
                && !self.is_separated_from(peer)
                && peer
                    .get_states(self.id.address(), interval)
                    .any(|state| state == Some(ChunkState::Complete))
        })
    }

    /// Whether the reader's side of `partition` was entirely offline at some time since it began, and
    /// no peer from before that has returned in time to be found.
    fn is_side_replaced(&self, partition: &Partition) -> bool {
        let mut side = Vec::from_iter(self.timeline.peers.values());
        side.retain(|peer| !partition.separates(self.reader, peer));
        let since_start = Interval::new(partition.interval.start, self.interval.start);
        let mut stop_times = (side.iter()).flat_map(|peer| peer.iter_offline_times(since_start));
        stop_times.any(|time| {
            let before = Interval::new(Timestamp::MIN, time);
            let latest_return = (self.interval.start.saturating_sub(RING_MERGE_TIME))
                .max(time.saturating_add(SIMULTANEITY_MARGIN));
            let after = Interval::new(time.saturating_add(SIMULTANEITY_MARGIN), latest_return);
            // The reader needs no time to find itself.
            !(side.iter()).any(|peer| {
                let is_intact_reader = std::ptr::eq(*peer, self.reader)
                    && !peer.has_lost_data_during(Interval::new(Timestamp::MIN, self.interval.end))
                    && (peer.get_states(self.id.address(), before))
                        .any(|it| it == Some(ChunkState::Complete));
                peer.is_online_during(before) && (is_intact_reader || peer.is_online_during(after))
            })
        })
    }

    fn get_partition_facts(&self, partition: &Partition) -> Miss {
        let start = partition.interval.start;
        let count_online_machines = |is_separated| {
            self.timeline.count_machines(|_, peer| {
                partition.separates(self.reader, peer) == is_separated
                    && peer.is_online_throughout(Interval::from_instant(start))
            })
        };
        let (near_machine_count, far_machine_count) =
            (count_online_machines(false), count_online_machines(true));
        if near_machine_count == 0 || self.is_side_replaced(partition) {
            // The whole side started in the partition, so its evidence is an outage.
            return Miss::default();
        }
        // Machines that stopped shortly before the partition and have returned remain neighbors.
        let remaining_machine_count = self.timeline.count_machines(|_, peer| {
            !partition.separates(self.reader, peer)
                && peer.is_online_during(Interval::from_end(start, MASS_LOSS_WINDOW))
                && (peer.is_online_throughout(Interval::from_instant(start))
                    || peer.is_online_during(self.interval))
        });
        // This side's holders may descend from an image from before the record had spread.
        let spread_at = self.save.time.saturating_add(CONVERGENCE_DEADLINE);
        let is_forgotten = self.timeline.rollbacks.iter().any(|(peer_id, rollback)| {
            let peer = self.timeline.get_peer(peer_id);
            let since_rollback = Interval::new(rollback.end, self.interval.end);
            (rollback.end < start || !partition.separates(self.reader, peer))
                && peer.is_online_during(Interval::new(
                    rollback.end.saturating_add(SIMULTANEITY_MARGIN),
                    self.interval.end,
                ))
                && (peer.get_states(self.id.address(), since_rollback)).any(|state| state.is_some())
                && rollback.start < spread_at
                && rollback.end < self.interval.end
                && rollback.end.saturating_duration_since(rollback.start) > MAX_RECENT_IMAGE_AGE
        });
        let mass_loss = self.get_seen_loss(start, far_machine_count, remaining_machine_count);
        Miss {
            has_due_ancestor: start > spread_at
                && !is_forgotten
                && !self.is_loss_accepted(self.save.time),
            mass_losses: Vec::from_iter(mass_loss.filter(|_| !self.is_merged(partition))),
            ..Miss::default()
        }
    }
}
