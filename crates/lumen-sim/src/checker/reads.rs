//! P3: a read returns the exact record, and confirms no absence of a record saved 10 minutes ago.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{ChunkState, PeerId, RecordId, VerifiedRecord};

use super::timeline::{Interval, Partition, PeerTimeline, Save, Timeline};
use super::{CONVERGENCE_DEADLINE, Observation, Property, ReadOutcome, Report};

/// How long a peer suspects a partition after it lost many neighbors at once.
const SUSPICION_TIME: Duration = Duration::from_secs(3600);
/// How long returning peers search for a complete holder before they rely on each other.
const HOLDER_SEARCH_TIME: Duration = Duration::from_secs(120);
/// How much later than a slice change its sample may be.
const MAX_SAMPLING_DELAY: Duration = Duration::from_secs(2);
/// How long the news of a reconnection takes to reach the holders.
const RECONNECTION_DELAY: Duration = Duration::from_secs(3);

pub(super) fn check_reads(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::Read {
            peer_id,
            started_at,
            id,
            outcome,
        } = &event.observation
        else {
            continue;
        };
        let mut is_judged = *outcome != ReadOutcome::Unavailable;
        match outcome {
            ReadOutcome::Unavailable => report.unavailable_read_count += 1,
            ReadOutcome::Found(bytes) => {
                report.found_read_count += 1;
                if !is_valid_record(timeline, id, bytes) {
                    let message = format!(
                        "peer {peer_id:?} returned corrupt or forged bytes for record {id:?}"
                    );
                    report.add_violation(Property::Integrity, event.time, message);
                }
            }
            ReadOutcome::NotFound => {
                report.not_found_read_count += 1;
                if let Some(save) =
                    (timeline.records.get(id)).and_then(|record| record.save.as_ref())
                    && let age = started_at.saturating_duration_since(save.time)
                    && age > CONVERGENCE_DEADLINE
                {
                    let miss = Miss {
                        timeline,
                        reader_id: *peer_id,
                        reader: timeline.get_peer(peer_id),
                        interval: Interval::new(*started_at, event.time),
                        id,
                        save,
                    };
                    if miss.is_record_destroyed() {
                        is_judged = false;
                    } else if miss.is_excused() || miss.is_excused_by_ring() {
                        is_judged = false;
                        report.excused_read_count += 1;
                    } else {
                        let message = format!(
                            "peer {peer_id:?} reported not_found for record {id:?}, saved {age:.0?} earlier"
                        );
                        report.add_violation(Property::Integrity, event.time, message);
                    }
                }
            }
        }
        report.add_case(Property::Integrity, *peer_id, is_judged);
    }
}

fn is_valid_record(timeline: &Timeline, id: &RecordId, bytes: &[u8]) -> bool {
    RecordId::from_record_bytes(bytes) == *id
        && match timeline.records.get(id) {
            Some(record) => record.verification.is_ok(),
            None => VerifiedRecord::verify(Bytes::copy_from_slice(bytes)).is_ok(),
        }
}

/// A `not_found` for an old saved record.
struct Miss<'a> {
    timeline: &'a Timeline<'a>,
    reader_id: PeerId,
    reader: &'a PeerTimeline<'a>,
    interval: Interval,
    id: &'a RecordId,
    save: &'a Save<'a>,
}

impl Miss<'_> {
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

    /// The one exception: every copy is beyond a partition that cannot be told from churn.
    fn is_excused(&self) -> bool {
        let is_out_of_reach = |peer_id| {
            let peer = self.timeline.get_peer(peer_id);
            self.is_unaware_of(peer_id)
                || !peer.is_online_throughout(self.interval)
                || peer.has_lost_data_during(Interval::new(self.save.time, self.interval.end))
        };
        self.save.get_peer_ids().all(is_out_of_reach)
            && self.is_complete_holder_reachable()
            && self
                .timeline
                .get_partitions(self.interval)
                .any(|partition| self.resembles_churn(partition))
    }

    /// After a heal, a peer without a ring can join that of the other side. Its miss is then excused
    /// only if it would be for every member from that side. If that ring has already found one of
    /// the record's peers, the reader must have joined within [`RECONNECTION_DELAY`].
    fn is_excused_by_ring(&self) -> bool {
        let interval = Interval::new(
            self.interval.start.saturating_sub(RECONNECTION_DELAY),
            self.interval.end.saturating_add(MAX_SAMPLING_DELAY),
        );
        let is_joining = (self.reader.slices)
            .get_values(Interval::new(interval.start, self.interval.start))
            .any(|slice| slice.range().is_empty());
        (self.timeline.get_rings(self.reader_id, interval)).any(|ring| {
            let mut misses = (ring.iter())
                .map(|member_id| Miss {
                    reader_id: *member_id,
                    reader: self.timeline.get_peer(member_id),
                    ..*self
                })
                .filter(|miss| self.is_separated_from(miss.reader))
                .peekable();
            (is_joining || self.is_record_in_another_ring(ring, interval))
                && misses.peek().is_some()
                && misses.all(|miss| miss.is_excused())
        })
    }

    /// Whether `ring` has none of the record's 4 peers, and another ring has one of them or a
    /// complete holder. A merged ring also lacks those peers if they are offline.
    fn is_record_in_another_ring(&self, ring: &BTreeSet<PeerId>, interval: Interval) -> bool {
        let saving_ids = BTreeSet::from_iter(self.save.get_peer_ids().copied());
        let may_have_record = |(peer_id, peer): (&PeerId, &PeerTimeline)| {
            !ring.contains(peer_id)
                && peer.is_online_during(interval)
                && self.timeline.get_rings(*peer_id, interval).next().is_some()
                && (saving_ids.contains(peer_id)
                    || peer
                        .get_states(self.id.address(), interval)
                        .any(|state| state == Some(ChunkState::Complete)))
        };
        ring.is_disjoint(&saving_ids) && self.timeline.peers.iter().any(may_have_record)
    }

    fn is_separated_from(&self, peer: &PeerTimeline) -> bool {
        self.timeline
            .get_partitions(self.interval)
            .any(|partition| partition.separates(self.reader, peer))
    }

    /// Whether a partition separates the reader from the peer, or has healed so recently that they
    /// have not yet shared a ring, or one has no neighbor beyond it. Until then, the heal cannot be
    /// observed.
    fn is_unaware_of(&self, peer_id: &PeerId) -> bool {
        let peer = self.timeline.get_peer(peer_id);
        let latest_time = self.interval.start.saturating_sub(RECONNECTION_DELAY);
        self.timeline
            .get_partitions(self.interval)
            .any(|partition| {
                let has_reconnected = |side: &PeerTimeline| {
                    (side.reconnection_times.iter())
                        .any(|time| (partition.interval.start..latest_time).contains(time))
                };
                let interval = Interval::new(partition.interval.start, latest_time);
                let has_shared_ring = (self.timeline.get_rings(self.reader_id, interval))
                    .any(|ring| ring.contains(peer_id));
                partition.separates(self.reader, peer)
                    && !(has_shared_ring && has_reconnected(self.reader) && has_reconnected(peer))
            })
    }

    fn is_complete_holder_reachable(&self) -> bool {
        let interval = Interval::new(
            self.interval.start,
            self.interval.end.saturating_add(MAX_SAMPLING_DELAY),
        );
        self.timeline.peers.values().any(|peer| {
            peer.is_online_during(interval)
                && !self.is_separated_from(peer)
                && peer
                    .get_states(self.id.address(), interval)
                    .any(|state| state == Some(ChunkState::Complete))
        })
    }

    fn resembles_churn(&self, partition: &Partition) -> bool {
        let start = partition.interval.start;
        let duration = self.interval.end.saturating_duration_since(start);
        let count_online_machines = |is_separated| {
            self.timeline.count_machines(|_, peer| {
                partition.separates(self.reader, peer) == is_separated
                    && peer.is_online_throughout(Interval::from_instant(start))
            })
        };
        let (near_machine_count, far_machine_count) =
            (count_online_machines(false), count_online_machines(true));
        if near_machine_count == 0 {
            // The whole side returned into the partition, so none of its peers saw it begin.
            return duration >= HOLDER_SEARCH_TIME;
        }
        let had_converged = start.saturating_duration_since(self.save.time) > CONVERGENCE_DEADLINE;
        let is_evident = far_machine_count >= near_machine_count
            && duration < SUSPICION_TIME
            && self
                .reader
                .is_online_throughout(Interval::new(start, self.interval.end));
        !had_converged && !is_evident
    }
}
