//! Crashes, failed syncs and full disks at every step of a workload.

use lumen_sim::disk::{CrashKind, SimulatedDisk};
use lumen_store::{Origin, StateFiles};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::Workload;
use crate::support::*;

const WORKLOAD_LENGTH: usize = 100;
const CRASH_KINDS: [CrashKind; 2] = [CrashKind::ProcessKill, CrashKind::PowerLoss];

/// `default_count` seeds, multiplied by the environment variable `LUMEN_STORE_SEED_FACTOR`.
fn get_seeds(default_count: u64) -> std::ops::Range<u64> {
    0..default_count
        * std::env::var("LUMEN_STORE_SEED_FACTOR").map_or(1, |text| text.parse().unwrap())
}

/// Returns the disk after a run without faults.
fn run_reference_workload(seed: u64) -> SimulatedDisk {
    let mut workload = Workload::new(seed, 0);
    let store = workload.open_store().unwrap();
    workload.run_operations(&store, WORKLOAD_LENGTH).unwrap();
    workload.disk
}

fn run_until_failure(workload: &mut Workload) {
    let result = workload
        .open_store()
        .and_then(|store| workload.run_operations(&store, WORKLOAD_LENGTH + 50));
    assert!(result.is_err());
}

fn check_recovery(mut workload: Workload) {
    let store = workload.open_store().unwrap();
    workload.check_durable_image();
    workload.run_operations(&store, 20).unwrap();
    workload.check_durable_image();
}

#[test]
fn workload_includes_compaction_and_snapshots() {
    let files = run_reference_workload(0).read_files();
    assert!(files.contains_key(SNAPSHOT_NAME) && !files.contains_key(FIRST_LOG_NAME));
}

#[test]
fn crash_at_every_operation_loses_nothing_acknowledged() {
    for seed in get_seeds(4) {
        for operation_index in 0..run_reference_workload(seed).get_operation_count() {
            for kind in CRASH_KINDS {
                println!("seed {seed}: {kind:?} at operation {operation_index}");
                let mut workload = Workload::new(seed, seed << 32 | operation_index);
                workload.disk.schedule_crash(operation_index, kind, || {});
                run_until_failure(&mut workload);
                check_recovery(workload);
            }
        }
    }
}

#[test]
fn failure_of_every_sync_loses_nothing_acknowledged() {
    for seed in get_seeds(2) {
        for sync_index in 0..run_reference_workload(seed).get_sync_count() {
            for (failure_count, loses_power) in [(1, false), (1, true), (2, false), (2, true)] {
                println!(
                    "seed {seed}: {failure_count} failures from sync {sync_index}, power loss: {loses_power}"
                );
                let mut workload = Workload::new(seed, seed << 32 | sync_index);
                workload.disk.fail_syncs(sync_index, failure_count);
                run_until_failure(&mut workload);
                workload.disk.fail_syncs(0, 0);
                if loses_power {
                    workload.disk.lose_power();
                }
                check_recovery(workload);
            }
        }
    }
}

#[test]
fn combined_faults_lose_nothing_acknowledged() {
    // Seed 67 has a failed deletion whose tombstones are durable.
    for seed in get_seeds(30).chain([67]) {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let mut workload = Workload::new(seed, seed);
        let disk = workload.disk.clone();
        for _ in 0..40 {
            let file_system = disk.mount();
            let is_running = || file_system.list_files().is_ok();
            disk.schedule_crash(
                rng.random_range(0..50),
                CRASH_KINDS[rng.random_range(0..2)],
                || {},
            );
            let mut store = None;
            while is_running() {
                match rng.random_range(0..10) {
                    0 => disk.fail_syncs(rng.random_range(0..4), rng.random_range(1..4)),
                    1 => disk.set_capacity(Some(disk.get_used_bytes() + rng.random_range(0..1500))),
                    2..5 => disk.set_capacity(None),
                    _ => {}
                }
                let Some(store) = &store else {
                    store = workload.open_store().ok();
                    continue;
                };
                if workload.run_operation(store).is_err() && is_running() {
                    workload.check_running_store(store);
                }
            }
            workload.check_durable_image();
        }
    }
}

#[test]
fn nothing_is_acknowledged_from_a_file_after_its_sync_failed() {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, 1 << 20);
    let records = create_records(0..3, 300);
    store.append_records(&records[..1], Origin::Own).unwrap();
    let content = disk.read_files()[FIRST_LOG_NAME].clone();
    disk.fail_syncs(0, 1);
    assert!(store.append_records(&records, Origin::Own).is_err());
    assert!(store.get_statistics().append_error.is_some());
    assert_holds_exactly(&store, &records[..1]);

    assert_eq!(
        store.append_records(&records, Origin::Own).unwrap(),
        [false, true, true]
    );
    assert_eq!(store.get_statistics().append_error, None);
    assert_eq!(disk.read_files()[FIRST_LOG_NAME], content);
}

#[test]
fn cached_pages_of_a_failed_sync_are_rewritten_before_they_count_as_durable() {
    let disk = SimulatedDisk::new(0);
    let store = open_store(&disk, 1 << 20);
    let records = create_records(0..5, 300);
    disk.fail_syncs(0, 1);
    disk.schedule_crash(2, CrashKind::ProcessKill, || {});
    assert!(store.append_records(&records, Origin::Replica).is_err());
    assert_holds_exactly(&open_store(&disk, 1 << 20), &records);
    assert_holds_exactly(&open_store(&disk.clone_durable_image(), 1 << 20), &records);
}

#[test]
fn store_is_new_only_once() {
    let disk = SimulatedDisk::new(0);
    assert!(open_store(&disk, 1 << 20).is_new());
    assert!(!open_store(&disk.clone_durable_image(), 1 << 20).is_new());
}

#[test]
fn state_file_replacement_is_atomic() {
    for (seed, operation_index) in (0..120).zip((0..6).cycle()) {
        let disk = SimulatedDisk::new(seed);
        let files = StateFiles::new(disk.mount());
        let (old_value, new_value) = (vec![1u8; 900], vec![2u8; 1300]);
        assert_eq!(files.read_value::<u8>("value", 1).unwrap(), None);
        files.write_value("value", 1, &old_value).unwrap();
        disk.schedule_crash(operation_index, CrashKind::PowerLoss, || {});
        let result = files.write_value("value", 1, &new_value);
        disk.lose_power();
        let value: Vec<u8> = StateFiles::new(disk.mount())
            .read_value("value", 1)
            .unwrap()
            .unwrap();
        assert!(value == new_value || result.is_err() && value == old_value);
    }
}

/// An interrupted compaction leaves two copies of a replica, and a tombstone names only the newer.
#[test]
fn deleted_record_does_not_return_from_the_source_of_an_interrupted_compaction() {
    let records = create_records(0..20, 100);
    for operation_index in 0..20 {
        let disk = SimulatedDisk::new(0);
        // Damage to the last record makes the newest file the next one to be compacted.
        let append_with_damage = |records| {
            let store = open_store(&disk, 1 << 20);
            store.append_records(records, Origin::Replica).unwrap();
            let (name, content) = disk.read_files().pop_last().unwrap();
            disk.flip_bits(&name, content.len() as u64 - 50, 1);
            scrub_store(&store);
            store
        };
        let store = append_with_damage(&records[..2]);
        disk.schedule_crash(operation_index, CrashKind::ProcessKill, || {});
        let _ = store.run_maintenance();
        disk.cancel_crash();

        let store = append_with_damage(&records[2..]);
        store.delete_records(&collect_ids(&records)).unwrap();
        finish_maintenance(&store, &disk, || {
            assert_eq!(lumen_store::read_stored_records(disk.mount()).unwrap(), [])
        });
    }
}
