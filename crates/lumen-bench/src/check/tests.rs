//! Violations in the summaries of an ideal network survive compression and sharding.

use lumen_core::{AddressRange, ChunkState, PeerId, RING_LENGTH, Slice, Timestamp, VerifiedRecord};
use lumen_sim::checker::{Inventory, Observation, Property};

use super::run::Run;
use super::shards::check_shards;
use super::{ExternalFaults, MachineSet};
use crate::history::{Entry, ReadResponse, WriteResponse, truncate_peer_id};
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

impl IdealNetwork {
    fn new() -> Self {
        let plan = Plan {
            seed: 1,
            machine_count: MACHINE_COUNT,
            start_time: 1_800_000_000,
            load: vec![LOAD.parse().unwrap()],
            convergence_seconds: 595,
            max_clock_offset_seconds: 0,
        };
        let mut network = Self {
            plan: plan.clone(),
            entries: vec![vec![(plan.get_end(), Entry::Finished)]; MACHINE_COUNT as usize],
            inventories: vec![Inventory::default(); PEER_COUNT as usize],
        };
        for peer_index in 0..PEER_COUNT {
            let (peer_id, machine) = (
                get_peer_id(peer_index),
                format_machine_name(peer_index % MACHINE_COUNT),
            );
            let range = AddressRange::new(
                peer_index * PEER_DISTANCE,
                (HOLDER_COUNT * PEER_DISTANCE).into(),
            );
            let slice = Slice::with_state(range, ChunkState::Complete);
            for observation in [
                Observation::PeerOnline { peer_id, machine },
                Observation::SliceChanged { peer_id, slice },
            ] {
                network.add_entry(peer_index, Timestamp(0), Entry::Observed(observation));
            }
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
        let admission_limit = time.saturating_add(lumen_core::MAX_FUTURE_OFFSET);
        let result =
            VerifiedRecord::verify(generator.generate_record(record_index)).and_then(|record| {
                record
                    .check_admission(admission_limit)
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

    fn remove_record(&mut self, holder_number: u32) {
        let id = RecordGenerator::new(&self.plan).generate_id(RECORD_INDEX);
        let inventory =
            &mut self.inventories[get_holder_index(id.address(), holder_number) as usize];
        assert!(inventory.valid_ids.remove(&id));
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
        find_violated_properties(self.build_summaries())
    }
}

fn find_violated_properties(summaries: Vec<Summary>) -> Vec<Property> {
    let run = Run::merge(summaries, &ExternalFaults::default()).unwrap();
    let reports = check_shards(&run, |_, _| Ok(())).unwrap();
    assert!(reports.len() > 1, "the run must have several shards");
    reports
        .iter()
        .flat_map(|report| &report.violations)
        .map(|violation| violation.property)
        .collect()
}

#[test]
fn ideal_network_passes() {
    assert_eq!(IdealNetwork::new().find_violated_properties(), []);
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
    network.remove_record(HOLDER_COUNT - 1);
    let id = RecordGenerator::new(&network.plan).generate_id(RECORD_INDEX);
    let (peer_index, time) = (
        get_holder_index(id.address(), HOLDER_COUNT - 1),
        network.plan.get_load_end(),
    );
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
        find_violated_properties(summaries)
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
            partitions: Vec::new(),
        };
        assert_eq!(
            Run::merge(network.build_summaries(), &faults).is_ok(),
            is_valid
        );
    }
}
