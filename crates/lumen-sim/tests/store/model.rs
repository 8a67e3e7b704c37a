//! Runs a seeded workload on a store and compares it with a model of each record's possible states.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use lumen_core::{AddressRange, Timestamp, VerifiedRecord};
use lumen_sim::disk::SimulatedDisk;
use lumen_store::{LogCursor, Origin, Store, StoreError, WriteState, read_stored_records};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const LOG_FILE_BYTES: u64 = 3000;

/// Of many sizes, with and without bytes that frames escape.
static RECORDS: LazyLock<Vec<VerifiedRecord>> = LazyLock::new(|| {
    (0..40)
        .map(|index| {
            create_record(
                (index as i64 - 20) << 40,
                &vec![[b'x', 0, 0xf5][index % 3]; index * 17],
            )
        })
        .collect()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RecordState {
    Absent,
    Replica,
    Pending,
    /// With the seed of the replica list.
    Saved(u8),
}

pub struct Workload {
    pub disk: SimulatedDisk,
    rng: ChaCha8Rng,
    /// More than one state for the records of a failed operation, until the next `open_store`.
    possible_states: Vec<BTreeSet<RecordState>>,
}

impl Workload {
    pub fn new(workload_seed: u64, disk_seed: u64) -> Self {
        Self {
            disk: SimulatedDisk::new(disk_seed),
            rng: ChaCha8Rng::seed_from_u64(workload_seed),
            possible_states: vec![[RecordState::Absent].into(); RECORDS.len()],
        }
    }

    /// Opens and checks the store. What it shows must then survive every later fault.
    pub fn open_store(&mut self) -> Result<Store, StoreError> {
        let store = Store::open(self.disk.mount(), create_options(LOG_FILE_BYTES))?;
        self.possible_states = self
            .check_store(&store)
            .into_iter()
            .map(|state| [state].into())
            .collect();
        Ok(store)
    }

    pub fn run_operations(
        &mut self,
        store: &Store,
        operation_count: usize,
    ) -> Result<(), StoreError> {
        (0..operation_count).try_for_each(|_| self.run_operation(store))
    }

    pub fn run_operation(&mut self, store: &Store) -> Result<(), StoreError> {
        use RecordState::*;
        let indexes: Vec<_> = (0..self.rng.random_range(1..9))
            .map(|_| self.rng.random_range(0..RECORDS.len()))
            .collect();
        let records: Vec<_> = indexes
            .iter()
            .map(|index| RECORDS[*index].clone())
            .collect();
        match self.rng.random_range(0..20) {
            0..6 => {
                let result = store.append_records(&records, Origin::Replica);
                self.update_model(&indexes, result, |state| state.max(Replica))
            }
            6..8 => {
                let result = store.append_records(&records[..1], Origin::Own);
                self.update_model(&indexes[..1], result, |state| state.max(Pending))
            }
            8..13 => {
                let result = store.delete_records(&collect_ids(&records));
                self.update_model(&indexes, result, |state| {
                    if state == Replica { Absent } else { state }
                })
            }
            13..15 => {
                let seed: u8 = self.rng.random();
                let result = store.mark_saved(
                    &[(collect_ids(&records), create_replicas(seed))],
                    Timestamp(seed.into()),
                );
                self.update_model(&indexes, result, |state| {
                    if state >= Pending { Saved(seed) } else { state }
                })
            }
            15 if self.rng.random() => store.write_snapshot(),
            15 => store.scrub_log(LogCursor::default(), u64::MAX).map(drop),
            _ => store.run_maintenance(),
        }
    }

    fn update_model<T>(
        &mut self,
        indexes: &[usize],
        result: Result<T, StoreError>,
        transition: impl Fn(RecordState) -> RecordState,
    ) -> Result<(), StoreError> {
        for &index in indexes {
            let states = &mut self.possible_states[index];
            let next_states: Vec<_> = states.iter().copied().map(&transition).collect();
            if result.is_ok() {
                states.clear();
            }
            states.extend(next_states);
        }
        result.map(drop)
    }

    /// Checks every query of `store` against the model. Returns the state of each record.
    fn check_store(&self, store: &Store) -> Vec<RecordState> {
        let states: Vec<_> = RECORDS
            .iter()
            .map(|record| read_state(store, record))
            .collect();
        for (index, (state, expected)) in states.iter().zip(&self.possible_states).enumerate() {
            assert!(
                expected.contains(state),
                "record {index} is {state:?}, expected one of {expected:?}"
            );
        }
        let select_records = |is_selected: fn(RecordState) -> bool| {
            let selected = RECORDS
                .iter()
                .zip(&states)
                .filter(|(_, state)| is_selected(**state));
            let (mut ids, sizes): (Vec<_>, Vec<_>) = selected
                .map(|(record, _)| (record.id().prefix(), record.bytes().len() as u64))
                .unzip();
            ids.sort();
            (ids, sizes.iter().sum::<u64>())
        };
        let statistics = store.get_statistics();
        let (ids, bytes) = select_records(|state| state >= RecordState::Replica);
        assert_eq!(
            (statistics.record_count, statistics.record_bytes),
            (ids.len() as u64, bytes)
        );
        let (ids, bytes) = select_records(|state| state >= RecordState::Pending);
        assert_eq!(
            (statistics.own_record_count, statistics.own_record_bytes),
            (ids.len() as u64, bytes)
        );
        let (ids, _) = select_records(|state| state >= RecordState::Saved(100));
        assert_eq!(
            store.list_saved_writes(Timestamp(100).., None, usize::MAX),
            ids
        );
        let (ids, _) = select_records(|state| state == RecordState::Pending);
        assert_eq!(statistics.pending_write_count, ids.len() as u64);
        let get_next_id = |after| {
            store
                .list_pending_writes(after, 1)
                .pop()
                .map(|entry| entry.id)
        };
        assert!(std::iter::successors(get_next_id(None), |id| get_next_id(Some(*id))).eq(ids));
        assert_eq!(store.take_damaged_ranges(), []);
        states
    }

    /// Checks the running store, and that every record in its index is durable.
    pub fn check_running_store(&self, store: &Store) {
        self.check_store(store);
        let durable_records = read_stored_records(self.disk.clone_durable_image().mount()).unwrap();
        for entry in store.get_index().iter_range(AddressRange::FULL) {
            assert!(
                durable_records
                    .iter()
                    .any(|record| record.id().prefix() == entry.id),
                "{entry:?} is not durable"
            );
        }
    }

    /// Checks the durable part of the disk, opened with and without its snapshot.
    pub fn check_durable_image(&self) {
        let states = self.check_store(&open_store(
            &self.disk.clone_durable_image(),
            LOG_FILE_BYTES,
        ));
        let image = self.disk.clone_durable_image();
        if image.mount().remove_file(SNAPSHOT_NAME).is_ok() {
            assert_eq!(
                self.check_store(&open_store(&image, LOG_FILE_BYTES)),
                states
            );
        }
    }
}

fn read_state(store: &Store, record: &VerifiedRecord) -> RecordState {
    let id = record.id().prefix();
    let entry = store.get_index().get(&id);
    assert_eq!(
        store.read_record(&record.id()).unwrap().as_ref(),
        entry.map(|_| &**record)
    );
    assert!(entry.is_none_or(|entry| record.timestamp() == { entry.timestamp }));
    match (
        entry.as_ref().map(Store::get_origin),
        store.get_write_state(&id).unwrap(),
    ) {
        (None, None) => RecordState::Absent,
        (Some(Origin::Replica), None) => RecordState::Replica,
        (Some(Origin::Own), Some(WriteState::Pending)) => RecordState::Pending,
        (Some(Origin::Own), Some(WriteState::Saved { replicas, saved_at })) => {
            assert_eq!(replicas, create_replicas(saved_at.0 as u8));
            RecordState::Saved(saved_at.0 as u8)
        }
        inconsistent => panic!("origin and write state disagree: {inconsistent:?}"),
    }
}
