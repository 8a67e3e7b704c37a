//! Violations in the summaries of an ideal network survive compression and sharding.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{
    AddressRange, ChunkState, IdPrefix, PeerId, RING_LENGTH, Slice, Timestamp, VerifiedRecord,
};
use lumen_sim::checker::{Inventory, ListingScope, Observation, PeerCounts, Property};

use super::report::RunReport;
use super::run::Run;
use super::shards::check_shards;
use super::{ExternalFaults, MachineSet};
use crate::history::{Entry, ReadResponse, WithdrawalAnswer, WriteResponse, truncate_peer_id};
use crate::plan::{Plan, RecordGenerator, format_machine_name};
use crate::summary::{Inspection, RecordTable, Summary};

const MACHINE_COUNT: u32 = 16;
const PEER_COUNT: u32 = 1024;
const HOLDER_COUNT: u32 = 6;
const PEER_DISTANCE: u32 = (RING_LENGTH / PEER_COUNT as u64) as u32;
/// The author is this many peers before the first holder: in another shard, and on another machine.
const AUTHOR_DISTANCE: u32 = PEER_COUNT / 2 + HOLDER_COUNT;
const LOAD: &str = "10@40";
/// The index of the record that the tests lose.
const RECORD_INDEX: u64 = 100;

/// Evenly spaced peers that store exactly what they must.
struct IdealNetwork {
    plan: Plan,
    entries: Vec<Vec<(Timestamp, Entry)>>,
    inventories: Vec<Inventory>,
}

fn get_peer_id(peer_index: u32) -> PeerId {
    PeerId(blake3::hash(&peer_index.to_le_bytes()).into())
}

/// The first three holders acknowledge a write.
fn get_holder_index(address: u32, holder_number: u32) -> u32 {
    (address / PEER_DISTANCE + PEER_COUNT - holder_number) % PEER_COUNT
}

fn create_slice(peer_index: u32, state: ChunkState) -> Slice {
    let length = HOLDER_COUNT * PEER_DISTANCE;
    Slice::with_state(
        AddressRange::new(peer_index * PEER_DISTANCE, length.into()),
        state,
    )
}

impl IdealNetwork {
    fn new() -> Self {
        Self::with_convergence_seconds(595)
    }

    fn with_convergence_seconds(convergence_seconds: u64) -> Self {
        let plan = Plan {
            seed: 1,
            machine_count: MACHINE_COUNT,
            start_time: 1_800_000_000,
            load: vec![LOAD.parse().unwrap()],
            convergence_seconds,
            max_clock_offset_seconds: 0,
        };
        let mut network = Self {
            plan: plan.clone(),
            entries: vec![vec![(plan.get_end(), Entry::Finished)]; MACHINE_COUNT as usize],
            inventories: vec![Inventory::default(); PEER_COUNT as usize],
        };
        for peer_index in 0..PEER_COUNT {
            let slice = create_slice(peer_index, ChunkState::Complete);
            network.start_peer(peer_index, Timestamp(0), slice);
        }
        let round = Observation::Round {
            peer_id: get_peer_id(0),
            record_count: 0,
            byte_count: 300,
        };
        network.add_entry(0, plan.get_load_end(), Entry::Observed(round));
        let generator = RecordGenerator::new(&plan);
        (0..plan.count_records()).for_each(|index| network.write_record(&generator, index));
        network
    }

    fn add_entry(&mut self, peer_index: u32, time: Timestamp, entry: Entry) {
        self.entries[(peer_index % MACHINE_COUNT) as usize].push((time, entry));
    }

    fn write_record(&mut self, generator: &RecordGenerator, record_index: u64) {
        let (author_index, time) = (
            get_holder_index(
                generator.generate_id(record_index).address(),
                AUTHOR_DISTANCE,
            ),
            self.plan.get_submission_time(record_index),
        );
        let timestamp_limit = time.saturating_add(lumen_core::MAX_FUTURE_OFFSET);
        let result =
            VerifiedRecord::verify(generator.generate_record(record_index)).and_then(|record| {
                record
                    .check_timestamp(timestamp_limit)
                    .map(|()| record.id())
            });
        let response = match result {
            Ok(id) => {
                let holder_indexes =
                    (0..HOLDER_COUNT).map(|number| get_holder_index(id.address(), number));
                for peer_index in holder_indexes.clone().chain([author_index]) {
                    self.inventories[peer_index as usize].valid_ids.insert(id);
                }
                WriteResponse::Saved(
                    holder_indexes
                        .take(3)
                        .map(get_peer_id)
                        .map(truncate_peer_id)
                        .collect(),
                )
            }
            Err(error) => WriteResponse::Refused(error.code().into()),
        };
        let entry = Entry::Write {
            peer_id: get_peer_id(author_index),
            record_index,
            is_query: false,
            response,
        };
        self.add_entry(author_index, time, entry);
    }

    /// Restarts a peer `seconds` before the end. It then keeps `slice`.
    fn restart_peer(&mut self, peer_index: u32, seconds: u64, slice: Slice) {
        let time = (self.plan.get_end()).saturating_sub(Duration::from_secs(seconds));
        let peer_id = get_peer_id(peer_index);
        self.add_entry(
            peer_index,
            time,
            Entry::Observed(Observation::PeerOffline { peer_id }),
        );
        self.start_peer(peer_index, time, slice);
    }

    fn start_peer(&mut self, peer_index: u32, time: Timestamp, slice: Slice) {
        let peer_id = get_peer_id(peer_index);
        let machine = format_machine_name(peer_index % MACHINE_COUNT);
        for observation in [
            Observation::PeerOnline { peer_id, machine },
            Observation::SliceChanged { peer_id, slice },
        ] {
            self.add_entry(peer_index, time, Entry::Observed(observation));
        }
    }

    /// Returns the index of the holder.
    fn remove_record(&mut self, holder_number: u32) -> u32 {
        let id = RecordGenerator::new(&self.plan).generate_id(RECORD_INDEX);
        let peer_index = get_holder_index(id.address(), holder_number);
        assert!(self.inventories[peer_index as usize].valid_ids.remove(&id));
        peer_index
    }

    fn build_summaries(self) -> Vec<Summary> {
        let (table, end_time) = (RecordTable::generate(&self.plan), self.plan.get_end());
        let build_summary = |(machine_index, entries)| Summary {
            machine_index,
            plan: self.plan.clone(),
            end_time,
            entries,
            inspections: Vec::new(),
        };
        let mut summaries: Vec<_> = (0..).zip(self.entries).map(build_summary).collect();
        for (peer_index, inventory) in (0..).zip(self.inventories) {
            let mut inspection = Inspection::new(get_peer_id(peer_index), end_time, end_time);
            inspection.add_inventory(inventory, &table);
            summaries[(peer_index % MACHINE_COUNT) as usize]
                .inspections
                .push(inspection);
        }
        summaries
    }

    fn find_violated_properties(self) -> Vec<Property> {
        list_violated_properties(&build_report(self.build_summaries()))
    }
}

fn build_report(summaries: Vec<Summary>) -> RunReport {
    build_report_with_faults(summaries, &ExternalFaults::default())
}

fn build_report_with_faults(summaries: Vec<Summary>, faults: &ExternalFaults) -> RunReport {
    let run = Run::merge(summaries, faults).unwrap();
    let reports = check_shards(&run, |_, _| Ok(())).unwrap();
    assert!(reports.len() > 1, "the run must have several shards");
    RunReport::new(&run, faults, &reports)
}

fn list_violated_properties(report: &RunReport) -> Vec<Property> {
    Vec::from_iter(report.violations.iter().map(|violation| violation.property))
}

#[test]
fn ideal_network_passes_with_every_peer_judged() {
    let report = build_report(IdealNetwork::new().build_summaries());
    assert_eq!(report.violations, []);
    let expected_counts = PeerCounts {
        judged: PEER_COUNT as usize,
        ..PeerCounts::default()
    };
    let counts = report.judged_peers.count_peers();
    assert_eq!(counts[&Property::Convergence], expected_counts);
    assert_eq!(counts[&Property::RoundCost].judged, 1);
    assert_eq!(report.final_states.complete, PEER_COUNT as usize);
}

#[test]
fn late_peer_that_does_not_catch_up_is_unjudged_for_a_minute_and_then_fails() {
    // Its slice extends into a second shard.
    const PEER_INDEX: u32 = PEER_COUNT / 2 - 1;
    for slice in [
        create_slice(PEER_INDEX, ChunkState::Syncing),
        Slice::default(),
    ] {
        let [short_report, long_report] = [59, 61].map(|online_seconds| {
            let mut network = IdealNetwork::new();
            network.restart_peer(PEER_INDEX, online_seconds, slice.clone());
            build_report(network.build_summaries())
        });
        assert_eq!(short_report.violations, []);
        let peer_name = format!("{:?}", get_peer_id(PEER_INDEX));
        assert_eq!(short_report.peers_without_convergence_verdict, [peer_name]);
        assert_eq!(short_report.final_states.complete, PEER_COUNT as usize - 1);
        assert_eq!(
            list_violated_properties(&long_report),
            [Property::Convergence]
        );
        assert!(long_report.peers_without_convergence_verdict.is_empty());
    }
}

#[test]
fn peer_that_never_joined_fails_a_run_with_a_short_convergence_phase() {
    let mut network = IdealNetwork::with_convergence_seconds(10);
    network.start_peer(PEER_COUNT, Timestamp(0), Slice::default());
    network.inventories.push(Inventory::default());
    assert_eq!(network.find_violated_properties(), [Property::Convergence]);
}

#[test]
fn late_holder_without_a_record_is_listed_as_unjudged() {
    let mut network = IdealNetwork::new();
    let peer_index = network.remove_record(HOLDER_COUNT - 1);
    network.restart_peer(
        peer_index,
        300,
        create_slice(peer_index, ChunkState::Complete),
    );
    let report = build_report(network.build_summaries());
    assert_eq!(report.violations, []);
    let peer_name = format!("{:?}", get_peer_id(peer_index));
    assert_eq!(report.peers_without_convergence_verdict, [peer_name]);
}

#[test]
fn replica_whose_disk_was_lost_before_its_inspection_is_unjudged_on_durability() {
    let mut network = IdealNetwork::new();
    let id = RecordGenerator::new(&network.plan).generate_id(RECORD_INDEX);
    let peer_index = get_holder_index(id.address(), 0);
    let (peer_id, time) = (get_peer_id(peer_index), network.plan.get_load_end());
    network.add_entry(
        peer_index,
        time,
        Entry::Observed(Observation::DiskLost { peer_id }),
    );
    let report = build_report(network.build_summaries());
    let counts = report.judged_peers.count_peers()[&Property::Durability];
    assert_eq!((counts.partly_judged, counts.unjudged), (0, 1));
}

#[test]
fn holder_without_a_record_violates_convergence() {
    let mut network = IdealNetwork::new();
    network.remove_record(HOLDER_COUNT - 1);
    assert_eq!(network.find_violated_properties(), [Property::Convergence]);
}

#[test]
fn holder_that_caught_up_without_a_record_violates_catch_up() {
    let mut network = IdealNetwork::new();
    let peer_index = network.remove_record(HOLDER_COUNT - 1);
    let time = network.plan.get_load_end();
    let entry = Entry::CaughtUp {
        peer_id: get_peer_id(peer_index),
        started_at: time,
        fetched_record_count: 0,
    };
    network.add_entry(peer_index, time, entry);
    assert_eq!(
        network.find_violated_properties(),
        [Property::Convergence, Property::CatchUp]
    );
}

#[test]
fn acknowledging_holder_without_a_record_also_violates_durability() {
    let mut network = IdealNetwork::new();
    network.remove_record(0);
    assert_eq!(
        network.find_violated_properties(),
        [Property::Durability, Property::Convergence]
    );
}

#[test]
fn inspection_of_a_running_holder_refutes_a_save_only_beyond_the_clock_precision() {
    let check_inspection = |delay_us: i64| {
        let network = IdealNetwork::new();
        let last_index = network.plan.count_records() - 1;
        let id = RecordGenerator::new(&network.plan).generate_id(last_index);
        let time = Timestamp(network.plan.get_submission_time(last_index).0 + delay_us);
        let peer_index = get_holder_index(id.address(), 0);
        let mut inventory = network.inventories[peer_index as usize].clone();
        assert!(inventory.valid_ids.remove(&id));
        let mut inspection = Inspection::new(get_peer_id(peer_index), time, time);
        inspection.add_inventory(inventory, &RecordTable::generate(&network.plan));
        let mut summaries = network.build_summaries();
        let summary = &mut summaries[(peer_index % MACHINE_COUNT) as usize];
        summary.inspections.insert(0, inspection);
        list_violated_properties(&build_report(summaries))
    };
    assert_eq!(check_inspection(99_000), []);
    assert_eq!(check_inspection(100_000), [Property::Durability]);
}

#[test]
fn wrong_bytes_and_denial_of_an_old_record_violate_integrity() {
    for response in [ReadResponse::OtherBytes(vec![1]), ReadResponse::NotFound] {
        let mut network = IdealNetwork::new();
        let time = network.plan.get_end();
        for response in std::iter::repeat_n(ReadResponse::Exact, 200).chain([response]) {
            network.add_entry(
                7,
                time,
                Entry::Read {
                    peer_id: get_peer_id(7),
                    record_index: 0,
                    latency_us: 1,
                    response,
                },
            );
        }
        assert_eq!(network.find_violated_properties(), [Property::Integrity]);
    }
}

#[test]
fn denial_just_after_a_save_is_wrong_only_beyond_the_clock_error() {
    for (clock_error_ms, expected) in [(0, vec![Property::Integrity]), (100, vec![])] {
        let mut network = IdealNetwork::new();
        let saved_at = network.plan.get_submission_time(RECORD_INDEX);
        let entry = Entry::Read {
            peer_id: get_peer_id(7),
            record_index: RECORD_INDEX,
            latency_us: 1,
            response: ReadResponse::NotFound,
        };
        network.add_entry(7, saved_at.saturating_add(Duration::from_millis(50)), entry);
        let faults = ExternalFaults {
            clock_error_ms,
            ..ExternalFaults::default()
        };
        let report = build_report_with_faults(network.build_summaries(), &faults);
        assert_eq!(list_violated_properties(&report), expected);
    }
}

#[test]
fn peer_that_stays_partial_for_the_last_three_minutes_violates_availability() {
    for (seconds, expected) in [(179, vec![]), (181, vec![Property::Availability])] {
        let mut network = IdealNetwork::new();
        network.restart_peer(7, seconds, create_slice(7, ChunkState::Partial));
        assert_eq!(network.find_violated_properties(), expected);
    }
}

#[test]
fn wrong_answers_about_the_archive_are_violations() {
    let mut network = IdealNetwork::new();
    let (peer_id, time) = (get_peer_id(7), network.plan.get_load_end());
    let read = |response| Entry::ArchiveRead {
        peer_id,
        record_index: 0,
        latency_us: 1,
        response,
    };
    let inspect = |peer_index| Entry::ArchiveInspected {
        peer_id,
        started_at: time,
        differing_ranges: vec![AddressRange::new(peer_index * PEER_DISTANCE, 1)],
    };
    // The last inspection differs only outside the slice.
    for entry in [
        read(ReadResponse::Exact),
        read(ReadResponse::NotFound),
        inspect(7),
        inspect(6),
    ] {
        network.add_entry(7, time, entry);
    }
    assert_eq!(
        network.find_violated_properties(),
        [Property::Integrity, Property::CatchUp]
    );
}

#[test]
fn listing_is_judged_in_the_shard_of_its_cursor() {
    for (skipped_count, expected) in [(0, vec![]), (1, vec![Property::Listing])] {
        let mut network = IdealNetwork::new();
        let stored_ids = network
            .inventories
            .iter()
            .flat_map(|it| it.valid_ids.clone());
        let first_id = IdPrefix::from_u128(1 << 127);
        let ids = BTreeSet::from_iter(stored_ids.filter(|id| id.prefix() >= first_id));
        let time = network.plan.get_end();
        let listing = Observation::Listing {
            peer_id: get_peer_id(7),
            started_at: time,
            scope: ListingScope {
                first_id,
                end_id: None,
                since: None,
                until: None,
                author: None,
                payload_prefix: String::new(),
                known_ids: Vec::new(),
            },
            ids: ids.into_iter().skip(skipped_count).collect(),
            uncovered_ranges: Vec::new(),
        };
        network.add_entry(7, time, Entry::Observed(listing));
        assert_eq!(network.find_violated_properties(), expected);
    }
}

#[test]
fn missing_and_unfinished_machines_are_errors() {
    let mut summaries = IdealNetwork::new().build_summaries();
    summaries.pop();
    assert!(Run::merge(summaries, &ExternalFaults::default()).is_err());
    for (destroyed_machines, is_valid) in [("", false), ("3", true), ("2-3", false)] {
        let mut network = IdealNetwork::new();
        network.entries[3].retain(|(_, entry)| !matches!(entry, Entry::Finished));
        let destroyed_machines: MachineSet = destroyed_machines.parse().unwrap();
        let faults = ExternalFaults {
            destroyed_machines,
            ..ExternalFaults::default()
        };
        assert_eq!(
            Run::merge(network.build_summaries(), &faults).is_ok(),
            is_valid
        );
    }
}

#[test]
fn incremental_export_may_neither_skip_nor_repeat_a_record() {
    // The first run ends in the first shard, or in the last one.
    let cases = [(9, false), (10, true), (11, false)];
    for (is_late, (second_start, is_correct)) in [false, true]
        .into_iter()
        .flat_map(|is_late| cases.map(|case| (is_late, case)))
    {
        let mut network = IdealNetwork::new();
        let generator = RecordGenerator::new(&network.plan);
        let is_stored = |id: &_| {
            network
                .inventories
                .iter()
                .any(|it| it.valid_ids.contains(id))
        };
        let mut ids: Vec<_> = (0..network.plan.count_records())
            .filter_map(|index| VerifiedRecord::verify(generator.generate_record(index)).ok())
            .filter(|record| record.timestamp() >= network.plan.get_min_export_timestamp())
            .map(|record| record.id())
            .filter(is_stored)
            .collect();
        ids.sort();
        let time = network.plan.get_end();
        let offset = if is_late { ids.len() - 20 } else { 0 };
        for (ids, uncovered_ranges) in [
            (&ids[..offset + 10], vec![AddressRange::FULL]),
            (&ids[offset + second_start..], Vec::new()),
        ] {
            let entry = Entry::Exported {
                peer_id: get_peer_id(7),
                started_at: time,
                ids: ids.to_vec(),
                uncovered_ranges,
            };
            network.add_entry(7, time, entry);
        }
        let expected = Vec::from_iter((!is_correct).then_some(Property::Listing));
        assert_eq!(network.find_violated_properties(), expected);
    }
}

#[test]
fn leave_needs_copies_on_four_other_machines() {
    for copy_count in [3, 4] {
        let mut network = IdealNetwork::new();
        for holder_number in copy_count..HOLDER_COUNT {
            network.remove_record(holder_number);
        }
        let id = RecordGenerator::new(&network.plan).generate_id(RECORD_INDEX);
        let author_index = get_holder_index(id.address(), AUTHOR_DISTANCE);
        let time = network.plan.get_end();
        let entry = Entry::Leave {
            peer_id: get_peer_id(author_index),
            started_at: time,
            has_left: true,
        };
        network.add_entry(author_index, time, entry);
        let properties = network.find_violated_properties();
        assert_eq!(properties.contains(&Property::Leave), copy_count < 4);
    }
}

#[test]
fn confirmed_answer_without_a_saved_retraction_is_a_violation() {
    use WithdrawalAnswer::*;
    for (read, listing, expected) in [
        (Retraction, Unconfirmed, &[][..]),
        (Record, Retraction, &[Property::Retraction]),
        (Unconfirmed, Neither, &[Property::Retraction]),
    ] {
        let mut network = IdealNetwork::new();
        let saved_at = network.plan.get_load_end();
        let entry = Entry::WithdrawalChecked {
            peer_id: get_peer_id(7),
            id: lumen_core::RecordId([1; 32]),
            saved_at,
            read,
            listing,
        };
        network.add_entry(7, saved_at, entry);
        assert_eq!(network.find_violated_properties(), expected);
    }
}

#[test]
fn only_two_lost_disks_of_its_holders_excuse_the_answer_about_a_withdrawn_record() {
    let id = lumen_core::RecordId([1; 32]);
    for (holder_numbers, is_wrong) in [([0, 1], false), ([0, HOLDER_COUNT], true)] {
        let mut network = IdealNetwork::new();
        let (saved_at, time) = (network.plan.get_load_end(), network.plan.get_end());
        for number in holder_numbers {
            let peer_index = get_holder_index(id.address(), number);
            let peer_id = get_peer_id(peer_index);
            let loss = Entry::Observed(Observation::DiskLost { peer_id });
            network.add_entry(peer_index, saved_at, loss);
        }
        let entry = Entry::WithdrawalChecked {
            peer_id: get_peer_id(7),
            id,
            saved_at,
            read: WithdrawalAnswer::Record,
            listing: WithdrawalAnswer::Retraction,
        };
        network.add_entry(7, time, entry);
        let properties = network.find_violated_properties();
        assert_eq!(properties.contains(&Property::Retraction), is_wrong);
    }
}

#[test]
fn catch_up_is_unjudged_if_the_machine_was_destroyed_before_its_inspection() {
    let mut network = IdealNetwork::new();
    let id = RecordGenerator::new(&network.plan).generate_id(RECORD_INDEX);
    let peer_index = get_holder_index(id.address(), HOLDER_COUNT - 1);
    let (peer_id, time) = (get_peer_id(peer_index), network.plan.get_load_end());
    let entry = Entry::CaughtUp {
        peer_id,
        started_at: time,
        fetched_record_count: 0,
    };
    network.add_entry(peer_index, time, entry);
    let (mut summaries, machine_index) = (network.build_summaries(), peer_index % MACHINE_COUNT);
    let summary = &mut summaries[machine_index as usize];
    (summary.entries).retain(|(_, entry)| !matches!(entry, Entry::Finished));
    (summary.inspections, summary.end_time) = (Vec::new(), time);
    let faults = ExternalFaults {
        destroyed_machines: MachineSet([machine_index].into()),
        ..ExternalFaults::default()
    };
    let report = build_report_with_faults(summaries, &faults);
    assert!(!list_violated_properties(&report).contains(&Property::CatchUp));
}
