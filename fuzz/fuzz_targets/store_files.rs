//! Log files and snapshots. The input replaces one file of a store, which is then opened and used.
//!
//! The first byte selects: a raw log file, log frames without headers, or a snapshot without its
//! checksum. The target computes the missing checksums.
#![no_main]

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use lumen_core::{AddressRange, PeerId, Timestamp, VerifiedRecord};
use lumen_fuzz::{
    SEPARATOR, append_checksum, create_records, split_parts, write_file, write_seeds,
};
use lumen_sim::SimulatedDisk;
use lumen_store::{LogCursor, LogItem, Origin, Replica, Store, StoreOptions, parse_log_file};

const LOG_NAME: &str = "records-0000000.log";
const SNAPSHOT_NAME: &str = "index.snapshot";
const FRAME_MARKER: [u8; 8] = [0xf5; 8];
const FRAME_KIND_OFFSET: usize = 11;
const FRAME_HEADER_BYTES: usize = 16;

static RECORDS: LazyLock<Vec<VerifiedRecord>> = LazyLock::new(|| create_records(5, 4));
static VALID_FILES: LazyLock<BTreeMap<String, Arc<Vec<u8>>>> =
    LazyLock::new(|| create_files(&RECORDS[..4]));

libfuzzer_sys::fuzz_target!(init: write_seeds("store_files", create_seeds()), |input: &[u8]| {
    match input {
        [0, log @ ..] => check_store(log, None),
        [1, frames @ ..] => check_store(&encode_log(frames), None),
        [2, snapshot @ ..] => check_store(&VALID_FILES[LOG_NAME], Some(append_checksum(snapshot))),
        _ => {}
    }
});

fn check_store(log: &[u8], snapshot: Option<Vec<u8>>) {
    assert_eq!(split_log_items(log).concat(), log);
    let disk = SimulatedDisk::new(0);
    write_file(&disk, LOG_NAME, log);
    if let Some(snapshot) = snapshot {
        write_file(&disk, SNAPSHOT_NAME, &snapshot);
    }
    let Ok(store) = Store::open(disk.mount(), StoreOptions::default()) else {
        return;
    };
    let entries: Vec<_> = store.get_index().iter_range(AddressRange::FULL).collect();
    let ids: Vec<_> = entries.iter().map(|entry| entry.id).collect();
    for record in store.read_records(&entries).unwrap_or_default() {
        assert!(ids.contains(&record.id().prefix()));
    }
    ids.iter().for_each(|id| drop(store.get_write_state(id)));
    let _ = store.append_records(&RECORDS, Origin::Replica);
    let _ = store.scrub_log(LogCursor::default(), 1 << 20);
    let _ = store.delete_records(&ids);
    let _ = store.run_maintenance();
    store.get_statistics();
}

fn split_log_items(log: &[u8]) -> Vec<&[u8]> {
    let get_bytes = |item| match item {
        LogItem::Frame(frame) => &log[frame.offset as usize..][..frame.length as usize],
        LogItem::Gap(range) => &log[range.start as usize..range.end as usize],
    };
    let items = parse_log_file(LOG_NAME, log.to_vec().into()).unwrap();
    items.into_iter().map(get_bytes).collect()
}

/// Each part of `frames` is a kind byte and an escaped body.
fn encode_log(frames: &[u8]) -> Vec<u8> {
    let mut log = Vec::new();
    for (&kind, body) in split_parts(frames)
        .into_iter()
        .filter_map(<[u8]>::split_first)
    {
        let descriptor = (body.len() as u32 | u32::from(kind) << 24).to_le_bytes();
        let prefix = [[0; 4], (log.len() as u32).to_le_bytes(), descriptor];
        let checksum = crc32fast::hash(&[prefix.as_flattened(), body].concat()).to_le_bytes();
        log.extend([&FRAME_MARKER[..], &descriptor, &checksum, body].concat());
    }
    log
}

/// The files of a store with own records, replicas, a receipt and a tombstone.
fn create_files(records: &[VerifiedRecord]) -> BTreeMap<String, Arc<Vec<u8>>> {
    let disk = SimulatedDisk::new(0);
    let store = Store::open(disk.mount(), StoreOptions::default()).unwrap();
    store.append_records(&records[..2], Origin::Own).unwrap();
    store
        .append_records(&records[2..], Origin::Replica)
        .unwrap();
    let replica = Replica {
        peer_id: PeerId([1; 32]),
        machine_id: "machine".into(),
    };
    store
        .mark_saved(
            &[(vec![records[0].id().prefix()], vec![replica])],
            Timestamp(0),
        )
        .unwrap();
    store.delete_records(&[records[2].id().prefix()]).unwrap();
    store.write_snapshot().unwrap();
    disk.read_files()
}

fn create_seeds() -> Vec<Vec<u8>> {
    let log = VALID_FILES[LOG_NAME].to_vec();
    let remove_header =
        |frame: &[u8]| [&[frame[FRAME_KIND_OFFSET]], &frame[FRAME_HEADER_BYTES..]].concat();
    let frames =
        Vec::from_iter(split_log_items(&log).into_iter().map(remove_header)).join(SEPARATOR);
    assert_eq!(encode_log(&frames), log);
    let mut seeds = vec![[vec![0], log].concat(), [vec![1], frames].concat()];
    // The second index is large enough to have a branch node.
    for files in [&*VALID_FILES, &create_files(&create_records(150, 4))] {
        let (content, _) = files[SNAPSHOT_NAME].split_last_chunk::<4>().unwrap();
        assert_eq!(append_checksum(content), *files[SNAPSHOT_NAME]);
        seeds.push([&[2], content].concat());
    }
    seeds
}
