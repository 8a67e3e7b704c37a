//! The states of writes after any combination of damage to the log and to the files beside it.

use lumen_core::{IdPrefix, Timestamp};
use lumen_sim::SimulatedDisk;
use lumen_store::{Origin, StateFiles, Store, WriteState};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{collect_ids, create_records, create_replicas, open_store, scrub_store};

const LOG_FILE_BYTES: u64 = 1 << 20;
const LOG_NAME: &str = "records-0000000.log";

/// Stores, saves and resubmits writes at random. Returns each ID, and whether its write is saved.
fn add_random_writes(store: &Store, rng: &mut ChaCha8Rng) -> Vec<(IdPrefix, bool)> {
    let mut writes = Vec::new();
    for record in create_records(0..8, 20) {
        writes.push((record.id().prefix(), false));
        store.append_records(&[record], Origin::Own).unwrap();
        for _ in 0..2 {
            let index = rng.random_range(0..writes.len());
            let (id, is_saved) = &mut writes[index];
            *is_saved = rng.random_ratio(2, 3);
            match *is_saved {
                true => store.mark_saved(&[(vec![*id], create_replicas(1))], Timestamp(1)),
                false => store.revoke_receipts(vec![*id]),
            }
            .unwrap();
        }
        if rng.random_ratio(1, 8) {
            store.write_snapshot().unwrap();
        }
    }
    writes
}

#[test]
fn no_write_is_falsely_saved_or_forgotten_after_damage() {
    for seed in 0..1000 {
        let (disk, rng) = (SimulatedDisk::new(0), &mut ChaCha8Rng::seed_from_u64(seed));
        let writes = add_random_writes(&open_store(&disk, LOG_FILE_BYTES), rng);
        let length = disk.read_files()[LOG_NAME].len() as u64;
        let start_offset = rng.random_range(0..length);
        let max_bytes = [1, 100, 1000][rng.random_range(0..3)];
        for offset in start_offset..length.min(start_offset + max_bytes) {
            disk.flip_bits(LOG_NAME, offset, 1);
        }
        for name in ["index.snapshot", "log.end", "writes.ids"] {
            if disk.read_files().contains_key(name) && rng.random() {
                disk.mount().remove_file(name).unwrap();
            }
        }
        // The first start can end at any operation.
        disk.fail_syncs(rng.random_range(0..12), u64::MAX);
        drop(Store::open(disk.mount(), Default::default()));
        disk.lose_power();
        disk.fail_syncs(0, 0);
        for _ in 0..2 {
            let store = open_store(&disk, LOG_FILE_BYTES);
            scrub_store(&store);
            for (id, is_saved) in &writes {
                match store.get_write_state(id).unwrap() {
                    Some(WriteState::Saved { .. }) => assert!(is_saved, "seed {seed}"),
                    Some(WriteState::Pending) => assert!(store.contains_record(id), "seed {seed}"),
                    Some(WriteState::Withdrawn) => panic!("seed {seed}"),
                    None => assert!(
                        (store.is_write_lost(id) || store.has_unidentified_writes())
                            && (store.get_lost_write_count() > 0 || store.has_uncounted_loss()),
                        "seed {seed}"
                    ),
                }
            }
        }
    }
}

#[test]
fn list_of_ids_is_rebuilt_from_an_intact_log() {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..3, 20));
    (open_store(&disk, LOG_FILE_BYTES).append_records(&records, Origin::Own)).unwrap();
    let file = disk.mount().open_file("writes.ids").unwrap();
    file.set_length(30).unwrap();
    assert_eq!(open_store(&disk, LOG_FILE_BYTES).get_lost_write_count(), 0);
    disk.mount().remove_file(LOG_NAME).unwrap();
    let store = open_store(&disk, LOG_FILE_BYTES);
    assert!(
        collect_ids(&records)
            .iter()
            .all(|id| store.is_write_lost(id))
    );
    assert!(!store.has_unidentified_writes());
}

#[test]
fn unidentified_losses_in_the_former_state_file_are_migrated() {
    let disk = SimulatedDisk::new(0);
    drop(open_store(&disk, LOG_FILE_BYTES));
    // 5 writes were lost without their IDs, and 2 of them were dismissed.
    let fields: [u64; 9] = [0, 0, 5, 2, 0, 0, 0, 0, 0];
    (StateFiles::new(disk.mount()).write_value("writes", 1, &fields)).unwrap();
    for _ in 0..2 {
        let store = open_store(&disk, LOG_FILE_BYTES);
        let counts = (store.get_lost_write_count(), store.get_write_loss_count());
        assert_eq!(counts, (3, 5));
        assert!(!disk.read_files().contains_key("writes.state"));
    }
}
