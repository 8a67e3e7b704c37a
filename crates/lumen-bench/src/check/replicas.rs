//! Catch-up times, convergence times and coverage, from slices and disk inspections.

use std::collections::BTreeMap;

use lumen_core::{AddressRange, ChunkState, RING_LENGTH, Slice, Timestamp};
use lumen_sim::checker::{Observation, Property, SATURATED_RECOVERY_DEADLINE, Violation};
use serde::Serialize;

use super::ExternalFaults;
use super::requests::Durations;
use super::run::{PeerHistory, Run};
use crate::history::{Entry, truncate_peer_id};
use crate::summary::Inspection;

/// The starts of peers after the start of the load and outside partitions.
#[derive(Default, Serialize)]
pub(super) struct CatchUps {
    /// From process start to the state `complete`, if the disk then had every record of the slice
    /// that was saved before the start.
    pub verified: Durations,
    /// Peers whose disk lacked such a record.
    pub incomplete_peers: Vec<String>,
    pub max_fetched_record_count: u64,
}

/// The peers that stayed online from the last heal or the end of the load.
#[derive(Default, Serialize)]
pub(super) struct Convergence {
    /// Until the first inspection with every record of the slice that the run saved, including
    /// those that were still pending at the heal.
    pub converged: Durations,
    /// Peers without such an inspection.
    pub unconverged_peers: Vec<String>,
}

/// The machines with an online, complete holder, over all addresses.
#[derive(Default, Serialize)]
pub(super) struct HolderCoverage {
    pub online_peer_count: usize,
    pub min_machine_count: usize,
    pub mean_machine_count: f64,
    pub mean_peer_count: f64,
}

/// The peers that are online at the end, by the least advanced state of their slice.
#[derive(Default, Serialize)]
pub(super) struct FinalStates {
    pub complete: usize,
    pub partial: usize,
    pub syncing: usize,
    pub without_slice: usize,
}

pub(super) fn count_final_states(run: &Run) -> FinalStates {
    let (end, mut states) = (Timestamp::MAX, FinalStates::default());
    for peer in (run.peers.values()).filter(|peer| peer.is_online_throughout(end..end)) {
        let slice = peer.iter_slices(end..end).next();
        match slice.and_then(|slice| slice.get_lowest_state(slice.range())) {
            Some(ChunkState::Complete) => states.complete += 1,
            Some(ChunkState::Partial) => states.partial += 1,
            Some(ChunkState::Syncing) => states.syncing += 1,
            None => states.without_slice += 1,
        }
    }
    states
}

/// Finds the peers that were online and never `complete` in the last `SATURATED_RECOVERY_DEADLINE` of a run
/// whose convergence phase is at least that long.
pub(super) fn find_incomplete_peers(run: &Run) -> impl Iterator<Item = Violation> {
    let end = run.plan.get_end();
    let start = end.saturating_sub(SATURATED_RECOVERY_DEADLINE);
    let is_complete =
        |slice: &Slice| slice.get_lowest_state(slice.range()) == Some(ChunkState::Complete);
    let peers = run.peers.values().filter(move |peer| {
        start >= run.convergence_start
            && peer.is_online_throughout(start..end)
            && !peer.iter_slices(start..Timestamp::MAX).any(is_complete)
    });
    peers.map(move |peer| Violation {
        property: Property::Availability,
        time: end,
        message: format!(
            "peer {:?} of machine {} was never complete in the last {SATURATED_RECOVERY_DEADLINE:?}",
            peer.peer_id, peer.machine_index
        ),
    })
}

fn get_slice_range(peer: &PeerHistory, time: Timestamp) -> AddressRange {
    peer.iter_slices(time..time)
        .next()
        .map_or(AddressRange::EMPTY, |slice| slice.range())
}

fn count_missing_records(
    run: &Run,
    inspection: &Inspection,
    range: AddressRange,
    saved_before: Timestamp,
) -> usize {
    run.iter_ranks(range)
        .filter(|rank| {
            run.save_times[*rank as usize] < saved_before && !inspection.contains_rank(*rank)
        })
        .count()
}

pub(super) fn measure_catch_ups(run: &Run, faults: &ExternalFaults) -> CatchUps {
    let mut catch_ups = CatchUps::default();
    for &(time, ref entry) in &run.entries {
        if let Entry::CaughtUp {
            peer_id,
            started_at,
            fetched_record_count,
        } = *entry
            && started_at > run.plan.get_load_start()
            && !faults.is_partitioned_during(started_at..time)
            && let Some(peer) = run.peers.get(&truncate_peer_id(peer_id))
            && let Some(inspection) = peer.find_catch_up_inspection(time)
        {
            catch_ups.max_fetched_record_count =
                catch_ups.max_fetched_record_count.max(fetched_record_count);
            match count_missing_records(
                run,
                inspection,
                get_slice_range(peer, inspection.time),
                started_at,
            ) {
                0 => catch_ups.verified.add_interval(started_at..time),
                missing_count => catch_ups.incomplete_peers.push(format!(
                    "{peer_id:?} lacked {missing_count} at {}",
                    time.0 / 1_000_000
                )),
            }
        }
    }
    catch_ups
}

/// Measures, for each peer that started before the load and before any peer stopped, the time from
/// the start of the first peer until it was complete.
pub(super) fn measure_formation(run: &Run) -> Durations {
    let stops = (run.peers.values().flat_map(|peer| &peer.events))
        .filter(|event| matches!(event.observation, Observation::PeerOffline { .. }));
    let last_start =
        (stops.map(|event| event.time)).fold(run.plan.get_load_start(), Timestamp::min);
    let intervals = run.entries.iter().filter_map(|(time, entry)| match *entry {
        Entry::CaughtUp { started_at, .. } if started_at <= last_start => Some(started_at..*time),
        _ => None,
    });
    let first_start = intervals
        .clone()
        .map(|interval| interval.start)
        .min()
        .unwrap_or_default();
    let mut durations = Durations::default();
    intervals.for_each(|interval| durations.add_interval(first_start..interval.end));
    durations
}

pub(super) fn measure_convergence(run: &Run) -> Convergence {
    let (start, mut convergence) = (run.convergence_start, Convergence::default());
    for peer in run
        .peers
        .values()
        .filter(|peer| peer.is_online_throughout(start..Timestamp::MAX))
    {
        // A range that the peer gains or releases after the heal has no deadline from the heal.
        let (initial_range, final_range) = (
            get_slice_range(peer, start),
            get_slice_range(peer, Timestamp::MAX),
        );
        let inspection = peer.inspections.iter().find(|inspection| {
            inspection.time >= run.plan.get_load_end()
                && initial_range
                    .intersect(final_range)
                    .all(|range| count_missing_records(run, inspection, range, Timestamp::MAX) == 0)
        });
        match inspection {
            Some(inspection) => convergence.converged.add_interval(start..inspection.time),
            None => convergence
                .unconverged_peers
                .push(format!("{:?}", peer.peer_id)),
        }
    }
    convergence
}

pub(super) fn measure_coverage(run: &Run, time: Timestamp) -> HolderCoverage {
    let mut coverage = HolderCoverage {
        min_machine_count: usize::MAX,
        ..HolderCoverage::default()
    };
    // Each boundary is an address, a change in the number of holders, and their machine.
    let mut boundaries = vec![(RING_LENGTH, 0, 0)];
    for peer in run
        .peers
        .values()
        .filter(|peer| peer.is_online_throughout(time..time))
    {
        coverage.online_peer_count += 1;
        let chunks = peer
            .iter_slices(time..time)
            .flat_map(|slice| slice.chunks());
        let complete_chunks = chunks.filter(|chunk| chunk.state == ChunkState::Complete);
        for range in complete_chunks.flat_map(|chunk| chunk.range.split_at_zero()) {
            let start = u64::from(range.start());
            boundaries.extend([
                (start, 1, peer.machine_index),
                (start + range.length(), -1, peer.machine_index),
            ]);
            coverage.mean_peer_count += range.length() as f64 / RING_LENGTH as f64;
        }
    }
    boundaries.sort_unstable();
    let (mut holder_counts, mut previous_address) = (BTreeMap::<u32, i32>::new(), 0);
    for (address, change, machine_index) in boundaries {
        if address > previous_address {
            let ring_fraction = (address - previous_address) as f64 / RING_LENGTH as f64;
            coverage.min_machine_count = coverage.min_machine_count.min(holder_counts.len());
            coverage.mean_machine_count += holder_counts.len() as f64 * ring_fraction;
            previous_address = address;
        }
        let holder_count = holder_counts.entry(machine_index).or_default();
        *holder_count += change;
        if *holder_count == 0 {
            holder_counts.remove(&machine_index);
        }
    }
    coverage
}
