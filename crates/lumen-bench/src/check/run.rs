//! The summaries of all machines, merged and indexed by peer and record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use lumen_core::{Address, AddressRange, IdPrefix, PeerId, Slice, Timestamp};
use lumen_sim::checker::{Event, ListingScope, Observation};

use super::ExternalFaults;
use super::shards::MAX_SAMPLING_DELAY;
use crate::history::{Entry, PeerIdPrefix, WriteResponse, truncate_peer_id};
use crate::plan::{Plan, convert_unix_seconds, format_machine_name};
use crate::summary::{Inspection, RecordTable, Summary};

pub(super) struct Run {
    pub plan: Plan,
    pub table: RecordTable,
    pub peers: BTreeMap<PeerIdPrefix, PeerHistory>,
    /// The clocks, the partitions and the ends of the load and the run, which concern every record.
    pub global_events: Vec<Event>,
    /// The remaining entries, which concern neither the state of a peer nor the whole network.
    pub entries: Vec<(Timestamp, Entry)>,
    /// When each record was first reported as saved, by rank; `Timestamp::MAX` if never.
    pub save_times: Vec<Timestamp>,
    /// Whether a write of each record is in the history, by rank.
    pub written_flags: Vec<bool>,
    /// The end of the load or the last heal, whichever is later.
    pub convergence_start: Timestamp,
    /// The largest difference between the machines' system clocks.
    pub clock_error: Duration,
}

pub(super) struct PeerHistory {
    pub peer_id: PeerId,
    pub machine_index: u32,
    /// Starts, stops, slices and disk faults, in time order.
    pub events: Vec<Event>,
    pub inspections: Vec<Inspection>,
}

impl PeerHistory {
    fn iter_observations(
        &self,
        interval: Range<Timestamp>,
    ) -> impl DoubleEndedIterator<Item = &Observation> {
        let events = self
            .events
            .iter()
            .filter(move |event| interval.contains(&event.time));
        events.map(|event| &event.observation)
    }

    /// The slice at the start of `interval`, if any, and each later one within it.
    pub fn iter_slices(&self, interval: Range<Timestamp>) -> impl Iterator<Item = &Slice> {
        let iter_changes = |interval| {
            self.iter_observations(interval)
                .filter_map(|observation| match observation {
                    Observation::SliceChanged { slice, .. } => Some(slice),
                    _ => None,
                })
        };
        let initial_slice = iter_changes(Timestamp::MIN..interval.start).next_back();
        initial_slice.into_iter().chain(iter_changes(interval))
    }

    pub fn is_online_throughout(&self, interval: Range<Timestamp>) -> bool {
        let get_online_state = |observation: &Observation| match observation {
            Observation::PeerOnline { .. } => Some(true),
            Observation::PeerOffline { .. } => Some(false),
            _ => None,
        };
        let earlier_observations = self.iter_observations(Timestamp::MIN..interval.start);
        earlier_observations.rev().find_map(get_online_state) == Some(true)
            && self
                .iter_observations(interval)
                .find_map(get_online_state)
                .is_none()
    }

    /// Allows for the delay with which a withdrawal is sampled.
    pub fn is_holder_throughout(&self, address: Address, interval: Range<Timestamp>) -> bool {
        self.iter_slices(interval.start..interval.end.saturating_add(MAX_SAMPLING_DELAY))
            .all(|slice| slice.range().contains(address))
    }

    pub fn has_lost_data_during(&self, interval: Range<Timestamp>) -> bool {
        self.iter_observations(interval).any(|observation| {
            matches!(
                observation,
                Observation::DiskLost { .. } | Observation::DiskDamaged { .. }
            )
        })
    }

    /// The inspection of the catch-up that ended at `time`. `None` if the disk was lost before it.
    pub fn find_catch_up_inspection(&self, time: Timestamp) -> Option<&Inspection> {
        self.find_inspection_after(time).filter(|inspection| {
            !(self.iter_observations(time..inspection.time))
                .any(|observation| matches!(observation, Observation::DiskLost { .. }))
        })
    }

    pub fn find_inspection_after(&self, time: Timestamp) -> Option<&Inspection> {
        self.inspections
            .iter()
            .find(|inspection| inspection.started_at >= time)
    }
}

impl Run {
    pub fn merge(summaries: Vec<Summary>, faults: &ExternalFaults) -> anyhow::Result<Self> {
        let plan = summaries
            .first()
            .context("no summary was given")?
            .plan
            .clone();
        let mut missing_indexes: BTreeSet<_> = (0..plan.machine_count).collect();
        for Summary {
            machine_index,
            plan: machine_plan,
            ..
        } in &summaries
        {
            ensure!(
                *machine_plan == plan,
                "machine {machine_index} ran another plan"
            );
            ensure!(
                missing_indexes.remove(machine_index),
                "machine {machine_index} has two summaries"
            );
        }
        ensure!(
            missing_indexes.is_empty(),
            "machines {missing_indexes:?} have no summary"
        );
        let table = RecordTable::generate(&plan);
        let heal_times = faults
            .partitions
            .iter()
            .map(|partition| partition.interval.end);
        let mut run = Self {
            convergence_start: heal_times.fold(plan.get_load_end(), Timestamp::max),
            clock_error: Duration::from_millis(faults.clock_error_ms),
            save_times: vec![Timestamp::MAX; table.ranks.len()],
            written_flags: vec![false; table.ranks.len()],
            peers: BTreeMap::new(),
            global_events: Vec::new(),
            entries: Vec::new(),
            plan,
            table,
        };
        for partition in &faults.partitions {
            let machines = partition
                .machines
                .0
                .iter()
                .copied()
                .map(format_machine_name)
                .collect();
            run.add_global_event(
                partition.interval.start,
                Observation::Partitioned { machines },
            );
            run.add_global_event(partition.interval.end, Observation::Healed);
        }
        run.add_global_event(run.convergence_start, Observation::LoadEnded);
        run.add_global_event(run.plan.get_end(), Observation::RunTruncated);
        if let Some(seconds) = faults.faults_end_time {
            let is_saturated = faults.is_saturated;
            run.add_global_event(
                convert_unix_seconds(seconds),
                Observation::FaultsEnded { is_saturated },
            );
        }
        for summary in summaries {
            let is_destroyed = faults.destroyed_machines.0.contains(&summary.machine_index);
            run.add_summary(summary, is_destroyed)?;
        }
        Ok(run)
    }

    /// The ranks of the planned records in `range`.
    pub fn iter_ranks(&self, range: AddressRange) -> impl Iterator<Item = u32> {
        range
            .split_at_zero()
            .flat_map(|part| self.get_rank_range(part))
    }

    /// The ranks of the planned records in `range`, which must not wrap.
    pub fn get_rank_range(&self, range: AddressRange) -> Range<u32> {
        let start = u64::from(range.start());
        self.table.count_records_below(start)
            ..self.table.count_records_below(start + range.length())
    }

    fn add_global_event(&mut self, time: Timestamp, observation: Observation) {
        self.global_events.push(Event { time, observation });
    }

    fn add_summary(&mut self, summary: Summary, is_destroyed: bool) -> anyhow::Result<()> {
        let machine_index = summary.machine_index;
        ensure!(
            is_destroyed
                != summary
                    .entries
                    .iter()
                    .any(|(_, entry)| matches!(entry, Entry::Finished)),
            "machine {machine_index} must either have finished or be listed in --destroyed"
        );
        let (mut peers, mut exported_ids) = (BTreeMap::new(), BTreeSet::new());
        for (time, entry) in summary.entries {
            match entry {
                Entry::Observed(
                    observation @ (Observation::PeerOnline { peer_id, .. }
                    | Observation::PeerOffline { peer_id }
                    | Observation::SliceChanged { peer_id, .. }
                    | Observation::DiskImpaired { peer_id, .. }
                    | Observation::SpaceLimited { peer_id }
                    | Observation::LinkImpaired { peer_id, .. }
                    | Observation::DiskLost { peer_id }
                    | Observation::DiskDamaged { peer_id }),
                ) => {
                    let peer = peers.entry(peer_id).or_insert_with(|| PeerHistory {
                        peer_id,
                        machine_index,
                        events: Vec::new(),
                        inspections: Vec::new(),
                    });
                    peer.events.push(Event { time, observation });
                }
                Entry::Observed(observation @ Observation::ClockSet { .. }) => {
                    self.add_global_event(time, observation);
                }
                Entry::Exported {
                    peer_id,
                    started_at,
                    ids,
                    uncovered_ranges,
                } => {
                    let scope = ListingScope {
                        first_id: IdPrefix::from_u128(0),
                        end_id: None,
                        since: Some(self.plan.get_min_export_timestamp()),
                        until: None,
                        author: None,
                        payload_prefix: String::new(),
                        known_ids: exported_ids.iter().copied().collect(),
                    };
                    exported_ids.extend(ids.iter().map(|id| id.prefix()));
                    let listing = Observation::Listing {
                        peer_id,
                        started_at,
                        scope,
                        ids,
                        uncovered_ranges,
                    };
                    self.entries.push((time, Entry::Observed(listing)));
                }
                Entry::Write {
                    record_index,
                    ref response,
                    ..
                } => {
                    let rank = self.table.ranks[record_index as usize] as usize;
                    self.written_flags[rank] = true;
                    if matches!(response, WriteResponse::Saved(_)) {
                        self.save_times[rank] = time.min(self.save_times[rank]);
                    }
                    self.entries.push((time, entry));
                }
                entry => self.entries.push((time, entry)),
            }
        }
        for inspection in summary.inspections {
            if let Some(peer) = peers.get_mut(&inspection.peer_id) {
                peer.inspections.push(inspection);
            }
        }
        for (peer_id, mut peer) in peers {
            if is_destroyed {
                let time = summary.end_time;
                let observations = [
                    Observation::PeerOffline { peer_id },
                    Observation::DiskLost { peer_id },
                ];
                peer.events
                    .extend(observations.map(|observation| Event { time, observation }));
            }
            if let Some(&Event {
                time,
                observation: Observation::DiskLost { .. },
            }) = peer.events.last()
            {
                // Otherwise the last inspection of a destroyed disk would count as a surviving copy.
                let time = Timestamp(time.0 + 1);
                peer.inspections.push(Inspection::new(peer_id, time, time));
            }
            let previous_peer = self.peers.insert(truncate_peer_id(peer_id), peer);
            ensure!(
                previous_peer.is_none(),
                "two peers have the ID prefix of {peer_id}"
            );
        }
        Ok(())
    }
}
