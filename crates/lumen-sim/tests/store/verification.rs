//! Only a copy that is intact on a working disk is confirmed or acknowledged.

use std::collections::BTreeSet;

use lumen_sim::disk::SimulatedDisk;
use lumen_store::Origin;

use crate::support::*;

/// Each affects only the first record of the first log file, if its payload exceeds a page.
const FAULTS: [fn(&SimulatedDisk); 2] = [
    |disk| disk.flip_bits(FIRST_LOG_NAME, 200, 1),
    |disk| disk.set_unreadable_range(FIRST_LOG_NAME, 200..201),
];

#[test]
fn damaged_or_unreadable_record_is_not_intact() {
    let records = create_records(0..3, 5000);
    for inject_fault in FAULTS {
        let disk = SimulatedDisk::new(0);
        let store = open_store(&disk, 1 << 20);
        store
            .append_records(&records[..2], Origin::Replica)
            .unwrap();
        inject_fault(&disk);
        let expected_ids = BTreeSet::from([records[1].id().prefix()]);
        assert_eq!(
            store.find_intact_records(collect_ids(&records)),
            expected_ids
        );
    }
}

#[test]
fn duplicate_replaces_a_damaged_or_unreadable_copy() {
    let records = create_records(0..2, 5000);
    for inject_fault in FAULTS {
        for (origin, pending_count) in [(Origin::Own, 2), (Origin::Replica, 0)] {
            let disk = SimulatedDisk::new(0);
            let store = open_store(&disk, 1 << 20);
            store.append_records(&records, origin).unwrap();
            inject_fault(&disk);
            store.append_records(&records, origin).unwrap();
            for store in [
                store,
                open_unreadable_store(&disk.clone_durable_image(), 1 << 20),
            ] {
                assert_holds_exactly(&store, &records);
                assert_eq!(store.get_statistics().pending_write_count, pending_count);
            }
        }
    }
}

#[test]
fn failed_disk_confirms_nothing_until_a_probe_succeeds() {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..2, 100));
    let store = open_store(&disk, 1 << 20);
    store
        .append_records(&records[..1], Origin::Replica)
        .unwrap();
    disk.fail_syncs(0, u64::MAX);
    assert!(
        store
            .append_records(&records[1..], Origin::Replica)
            .is_err()
    );
    assert!(store.run_maintenance().is_err());
    assert!(store.find_intact_records(collect_ids(&records)).is_empty());
    assert!(
        store
            .append_records(&records[..1], Origin::Replica)
            .is_err()
    );
    disk.fail_syncs(0, 0);
    store.run_maintenance().unwrap();
    assert_eq!(store.find_intact_records(collect_ids(&records)).len(), 1);
    assert_eq!(store.get_statistics().append_error, None);
}

#[test]
fn nothing_is_acknowledged_into_a_removed_file() {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..2, 100));
    let store = open_store(&disk, 1 << 20);
    store.append_records(&records[..1], Origin::Own).unwrap();
    disk.mount().remove_file(FIRST_LOG_NAME).unwrap();
    store.append_records(&records, Origin::Own).unwrap();
    assert_holds_exactly(&open_store(&disk.clone_image(), 1 << 20), &records);
}

#[test]
fn verification_merges_reads_also_around_a_bad_sector() {
    let (disk, records) = (SimulatedDisk::new(0), create_records(0..1500, 2000));
    let store = open_store(&disk, 8 << 20);
    store.append_records(&records, Origin::Replica).unwrap();
    for (unreadable_range, intact_count, max_read_count) in [(0..0, 1500, 1), (200..201, 1499, 45)]
    {
        disk.set_unreadable_range(FIRST_LOG_NAME, unreadable_range);
        let initial_count = disk.get_read_count();
        assert_eq!(
            store.find_intact_records(collect_ids(&records)).len(),
            intact_count
        );
        let read_count = disk.get_read_count() - initial_count;
        assert!(read_count <= max_read_count, "{read_count} reads");
    }
}
