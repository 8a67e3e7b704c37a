//! Expands a run into the checker's events, one address range (shard) at a time.
//!
//! The checker's time grows with peers times records. Its predicates about a record involve only the
//! peers that cover, write, acknowledge, read or store it, so a shard leaves the other peers out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use lumen_core::ranges::iter_complete_ranges;
use lumen_core::{AddressRange, PeerId, RING_LENGTH, RecordId, Timestamp};
use lumen_sim::checker::{
    Event, Inventory, JudgedPeers, ListingScope, Observation, Property, ReadOutcome, Report,
    WriteOutcome, check_history,
};
use rayon::prelude::*;

use super::requests::get_start_time;
use super::run::{PeerHistory, Run};
use crate::history::{Entry, PeerIdPrefix, ReadResponse, WriteResponse, truncate_peer_id};
use crate::plan::RecordGenerator;

const PEERS_PER_SHARD: usize = 256;
/// How much later than a slice change its sample may be on a saturated machine.
pub(super) const MAX_SAMPLING_DELAY: Duration = Duration::from_secs(10);
/// The assumed precision to which the system clocks of two machines are synchronized.
const MAX_SYSTEM_CLOCK_DIFFERENCE: Duration = Duration::from_millis(100);

/// Returns the checker's report on each shard. `visit_events` gets each shard's index and events.
pub(super) fn check_shards(
    run: &Run,
    visit_events: impl Fn(usize, &[Event]) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<Vec<Report>> {
    let generator = RecordGenerator::new(&run.plan);
    let shard_count = run
        .peers
        .len()
        .div_ceil(PEERS_PER_SHARD)
        .next_power_of_two();
    let shard_length = RING_LENGTH / shard_count as u64;
    let mut shard_entries = vec![Vec::new(); shard_count];
    let mut catch_ups: BTreeMap<PeerId, Vec<Range<Timestamp>>> = BTreeMap::new();
    for (time, entry) in &run.entries {
        let address = match *entry {
            Entry::Write { record_index, .. } | Entry::Read { record_index, .. } => {
                get_record_id(run, &generator, record_index).address()
            }
            Entry::Observed(Observation::Listing { ref scope, .. }) if !is_export(scope) => {
                scope.first_id.address()
            }
            Entry::CaughtUp {
                peer_id,
                started_at,
                ..
            } => {
                catch_ups
                    .entry(peer_id)
                    .or_default()
                    .push(started_at..*time);
                continue;
            }
            Entry::Leave { .. }
            | Entry::Observed(Observation::Recovered { .. } | Observation::Listing { .. }) => {
                (shard_entries.iter_mut()).for_each(|entries| entries.push((*time, entry)));
                continue;
            }
            _ => 0,
        };
        shard_entries[(u64::from(address) / shard_length) as usize].push((*time, entry));
    }
    let check_shard = |(shard_index, entries): (usize, Vec<_>)| {
        let range = AddressRange::new((shard_index as u64 * shard_length) as u32, shard_length);
        let mut shard = Shard {
            run,
            generator: &generator,
            range,
            ranks: run.get_rank_range(range),
            events: run.global_events.clone(),
            named_peers: BTreeSet::new(),
            judged_peers: JudgedPeers::default(),
        };
        entries
            .into_iter()
            .for_each(|(time, entry)| shard.add_entry(time, entry));
        // The first shard has every peer and round, so it alone judges the coverage and P5.
        for peer in run.peers.values() {
            if shard_index == 0 || shard.involves_peer(peer) {
                shard.add_peer(peer);
                for interval in catch_ups.get(&peer.peer_id).into_iter().flatten() {
                    shard.add_catch_up(peer, interval);
                }
            }
        }
        shard.events.sort_by_key(|event| event.time);
        visit_events(shard_index, &shard.events)?;
        let mut report = check_history(&shard.events);
        report.judged_peers.add_cases(&shard.judged_peers);
        report.violations.retain(|violation| {
            shard_index == 0
                || !matches!(violation.property, Property::Coverage | Property::RoundCost)
        });
        Ok(report)
    };
    shard_entries
        .into_par_iter()
        .enumerate()
        .map(check_shard)
        .collect()
}

/// An export spans the ring, so each shard judges its own part.
fn is_export(scope: &ListingScope) -> bool {
    scope.since.is_some()
}

fn get_record_id(run: &Run, generator: &RecordGenerator, record_index: u64) -> RecordId {
    match run.table.ranks.get(record_index as usize) {
        Some(rank) => run.table.sorted_ids[*rank as usize],
        None => generator.generate_id(record_index),
    }
}

struct Shard<'a> {
    run: &'a Run,
    generator: &'a RecordGenerator,
    range: AddressRange,
    ranks: Range<u32>,
    events: Vec<Event>,
    /// The peers that the shard's requests and responses name.
    named_peers: BTreeSet<PeerId>,
    /// The cases of Durability.
    judged_peers: JudgedPeers,
}

impl Shard<'_> {
    fn add_event(&mut self, time: Timestamp, mut observation: Observation) {
        // The checker compares these times with those of saves on other machines.
        if let Observation::Read { started_at, .. }
        | Observation::Listing { started_at, .. }
        | Observation::CaughtUp { started_at, .. } = &mut observation
        {
            *started_at = started_at.saturating_sub(self.run.clock_error);
        }
        self.events.push(Event { time, observation });
    }

    fn add_entry(&mut self, time: Timestamp, entry: &Entry) {
        let observation = match *entry {
            Entry::Observed(ref observation @ Observation::Recovered { peer_id, .. }) => {
                // The loss that justifies a recovery can be in another shard.
                let lost_peers = (self.run.peers.values())
                    .filter(|peer| peer.has_lost_data_during(Timestamp::MIN..time));
                self.named_peers
                    .extend(lost_peers.map(|peer| peer.peer_id).chain([peer_id]));
                observation.clone()
            }
            Entry::Observed(ref observation) => self.restrict_listing(observation.clone()),
            Entry::Write {
                peer_id,
                record_index,
                is_query,
                ref response,
            } => {
                self.named_peers.insert(peer_id);
                let outcome = match response {
                    WriteResponse::Saved(prefixes) => {
                        let replica_ids = self.name_replicas(prefixes);
                        self.add_save_inspection(time, record_index, peer_id, &replica_ids);
                        WriteOutcome::Saved(replica_ids)
                    }
                    WriteResponse::Pending(prefixes) => {
                        WriteOutcome::Pending(self.name_replicas(prefixes))
                    }
                    WriteResponse::Refused(code) => WriteOutcome::Refused(code.clone()),
                    WriteResponse::Overloaded | WriteResponse::Failed => WriteOutcome::Failed,
                };
                if is_query {
                    let id = get_record_id(self.run, self.generator, record_index);
                    Observation::WriteQueried {
                        peer_id,
                        id,
                        outcome,
                    }
                } else {
                    Observation::Write {
                        peer_id,
                        started_at: get_start_time(self.run, time, entry),
                        record: self.generator.generate_record(record_index).into(),
                        outcome,
                    }
                }
            }
            Entry::Read {
                peer_id,
                record_index,
                ref response,
                ..
            } => {
                self.named_peers.insert(peer_id);
                Observation::Read {
                    peer_id,
                    started_at: get_start_time(self.run, time, entry),
                    id: get_record_id(self.run, self.generator, record_index),
                    outcome: match response {
                        ReadResponse::Exact => {
                            ReadOutcome::Found(self.generator.generate_record(record_index).into())
                        }
                        ReadResponse::OtherBytes(bytes) => ReadOutcome::Found(bytes.clone()),
                        ReadResponse::NotFound => ReadOutcome::NotFound,
                        ReadResponse::Unavailable => ReadOutcome::Unavailable,
                    },
                }
            }
            Entry::Leave {
                peer_id,
                started_at,
                has_left: true,
            } => {
                self.named_peers.insert(peer_id);
                Observation::Left {
                    peer_id,
                    started_at,
                    copies: self.list_copies(peer_id, started_at..time),
                }
            }
            _ => return,
        };
        self.add_event(time, observation);
    }

    /// For each record that a peer had before or after its `leave` in `interval`, lists the peers
    /// that were complete at its address, unless their next inspection shows that they lacked it.
    fn list_copies(
        &self,
        peer_id: PeerId,
        interval: Range<Timestamp>,
    ) -> Vec<(RecordId, Vec<PeerId>)> {
        let peer = &self.run.peers[&truncate_peer_id(peer_id)];
        let inspections = (peer
            .inspections
            .iter()
            .rfind(|it| it.time <= interval.start))
        .into_iter()
        .chain(peer.find_inspection_after(interval.end));
        let ranks =
            BTreeSet::from_iter(inspections.flat_map(|it| it.iter_ranks(self.ranks.clone())));
        let sampled_interval = interval.start..interval.end.saturating_add(MAX_SAMPLING_DELAY);
        let list_holders = |rank: u32| {
            let id = self.run.table.sorted_ids[rank as usize];
            let holders = self.run.peers.values().filter(|holder| {
                (holder.iter_slices(sampled_interval.clone()))
                    .flat_map(|slice| iter_complete_ranges(slice.chunks()))
                    .any(|range| range.contains(id.address()))
                    && holder
                        .find_inspection_after(interval.end)
                        .is_none_or(|inspection| {
                            inspection.contains_rank(rank)
                                || holder.has_lost_data_during(interval.start..inspection.time)
                                || !holder.is_holder_throughout(
                                    id.address(),
                                    interval.start..inspection.time,
                                )
                        })
            });
            (id, holders.map(|holder| holder.peer_id).collect())
        };
        ranks.into_iter().map(list_holders).collect()
    }

    /// Removes from a listing the records beyond the shard, and the planned ones whose write a power
    /// loss kept out of the history. The checker would take both for forged.
    fn restrict_listing(&mut self, mut observation: Observation) -> Observation {
        if let Observation::Listing {
            peer_id,
            scope,
            ids,
            ..
        } = &mut observation
        {
            self.named_peers.insert(*peer_id);
            if is_export(scope) {
                ids.retain(|id| self.range.contains(id.address()));
                let known_ids = scope.known_ids.iter().copied();
                scope.known_ids =
                    (known_ids.filter(|id| self.range.contains(id.address()))).collect();
            }
            ids.retain(|id| {
                let rank = self.run.table.sorted_ids.binary_search(id);
                scope.first_id > id.prefix()
                    || rank.map_or(true, |rank| {
                        self.range.contains(id.address()) && self.run.written_flags[rank]
                    })
            });
        }
        observation
    }

    /// Expands `prefixes`, and adds their peers to the shard. A prefix that no history has becomes
    /// an unknown peer, which counts as no machine.
    fn name_replicas(&mut self, prefixes: &[PeerIdPrefix]) -> Vec<PeerId> {
        let expand_prefix =
            |prefix| (self.run.peers.get(prefix)).map_or(PeerId([0; 32]), |peer| peer.peer_id);
        let replica_ids = Vec::from_iter(prefixes.iter().map(expand_prefix));
        self.named_peers.extend(&replica_ids);
        replica_ids
    }

    /// A real disk shows what was fsynced only after a power loss. So an acknowledgement counts as
    /// durable unless the next inspection lacks the record without a disk fault or a release of its
    /// address in between.
    fn add_save_inspection(
        &mut self,
        time: Timestamp,
        record_index: u64,
        author_id: PeerId,
        replica_ids: &[PeerId],
    ) {
        let run = self.run;
        let rank = run.table.ranks[record_index as usize];
        let id = run.table.sorted_ids[rank as usize];
        // Returns `None` if no inspection can tell.
        let has_durable_copy = |peer: &PeerHistory| {
            // A stopped peer acknowledges nothing, so its inspections need no margin.
            let latest_time = time.saturating_add(MAX_SYSTEM_CLOCK_DIFFERENCE);
            let is_running = peer.is_online_throughout(time..latest_time);
            let earliest_time = if is_running { latest_time } else { time };
            let inspection = peer.find_inspection_after(earliest_time)?;
            if peer
                .has_lost_data_during(run.plan.get_submission_time(record_index)..inspection.time)
            {
                return None;
            }
            let is_stored = inspection.contains_rank(rank);
            let is_required = || {
                peer.peer_id == author_id
                    || peer.is_holder_throughout(id.address(), time..inspection.time)
            };
            (is_stored || is_required()).then_some(is_stored)
        };
        let mut durable_peer_ids = Vec::new();
        for &peer_id in replica_ids.iter().chain([&author_id]) {
            let verdict = (run.peers.get(&truncate_peer_id(peer_id))).and_then(has_durable_copy);
            (self.judged_peers).add_case(Property::Durability, peer_id, verdict.is_some());
            if verdict != Some(false) {
                durable_peer_ids.push(peer_id);
            }
        }
        self.add_event(
            time.saturating_add(MAX_SAMPLING_DELAY),
            Observation::SaveInspected {
                id,
                durable_peer_ids,
            },
        );
    }

    /// Adds the inspection that followed the catch-up in `interval`, for the ranges that the peer
    /// cannot have released meanwhile.
    fn add_catch_up(&mut self, peer: &PeerHistory, interval: &Range<Timestamp>) {
        let Some(inspection) = (peer.find_catch_up_inspection(interval.end))
            .filter(|_| interval.start > self.run.plan.get_load_start())
        else {
            return;
        };
        let sampled_until = inspection.time.saturating_add(MAX_SAMPLING_DELAY);
        let mut ranges = vec![self.range];
        for slice in peer.iter_slices(inspection.started_at..sampled_until) {
            ranges = Vec::from_iter(
                ranges
                    .iter()
                    .flat_map(|range| range.intersect(slice.range())),
            );
        }
        for range in ranges {
            let stored_ids = (inspection.iter_ranks(self.ranks.clone()))
                .map(|rank| self.run.table.sorted_ids[rank as usize].prefix())
                .collect();
            let observation = Observation::CaughtUp {
                peer_id: peer.peer_id,
                started_at: interval.start,
                range,
                stored_ids,
            };
            self.add_event(inspection.time, observation);
        }
    }

    fn involves_peer(&self, peer: &PeerHistory) -> bool {
        self.named_peers.contains(&peer.peer_id)
            || peer
                .iter_slices(Timestamp::MIN..Timestamp::MAX)
                .any(|slice| slice.range().overlaps(self.range))
            || peer
                .inspections
                .iter()
                .any(|inspection| inspection.iter_ranks(self.ranks.clone()).next().is_some())
    }

    fn add_peer(&mut self, peer: &PeerHistory) {
        self.events.extend_from_slice(&peer.events);
        for inspection in &peer.inspections {
            let planned_ids = inspection
                .iter_ranks(self.ranks.clone())
                .map(|rank| self.run.table.sorted_ids[rank as usize]);
            let inventory = Inventory {
                valid_ids: planned_ids
                    .chain(inspection.unplanned_ids.iter().copied())
                    .collect(),
                forged_ids: inspection.forged_ids.clone(),
            };
            self.add_event(
                inspection.time,
                Observation::DiskInspected {
                    peer_id: peer.peer_id,
                    inventory,
                },
            );
        }
    }
}
