//! Fills, thins and inspects stores that hold a part of an archive.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lumen_core::ranges::merge_ranges;
use lumen_core::{AddressRange, IdPrefix, verify_batch};
use lumen_sim::checker::Inventory;
use lumen_store::{Origin, OsFileSystem, Store, StoreOptions};
use rand::Rng;
use rand::seq::IteratorRandom;
use rayon::prelude::*;

use super::read_only_directory::ReadOnlyDirectory;
use super::{Archive, ArchiveCatalog, SEGMENT_COUNT, SegmentDigests, get_segment};

const VERIFICATION_BATCH_RECORD_COUNT: usize = 2048;
const APPEND_RECORD_COUNT: usize = 32 * VERIFICATION_BATCH_RECORD_COUNT;

/// What an inspection needs to know.
pub struct ExpectedRecords {
    pub catalog: ArchiveCatalog,
    /// The records of the load. Any other record must belong to the archive.
    pub planned_ids: HashSet<IdPrefix>,
}

fn open_store(directory: &Path) -> anyhow::Result<Store> {
    let file_system = OsFileSystem::open(directory)?;
    Ok(Store::open(file_system, StoreOptions::default())?)
}

/// Appends the records of each range to the store in its directory, whose peer must be stopped.
/// Returns the number of appended copies.
pub fn fill_stores(
    archive: &Archive,
    catalog: &ArchiveCatalog,
    slices: &[(PathBuf, AddressRange)],
) -> anyhow::Result<usize> {
    let stores = slices.iter().map(|(directory, _)| open_store(directory));
    let stores = stores.collect::<Result<Vec<_>, _>>()?;
    let is_needed = |index| (slices.iter()).any(|(_, range)| range.overlaps(get_segment(index)));
    let needed_flags = Vec::from_iter((0..SEGMENT_COUNT).map(is_needed));
    let record_indexes = Vec::from_iter((0..archive.record_count).filter(|record_index| {
        needed_flags[usize::from(catalog.segment_indexes[*record_index as usize])]
    }));
    let mut copy_count = 0;
    for indexes in record_indexes.chunks(APPEND_RECORD_COUNT) {
        let records = (indexes.par_chunks(VERIFICATION_BATCH_RECORD_COUNT))
            .flat_map_iter(|batch| {
                verify_batch(batch.iter().map(|it| archive.generate_record(*it)))
            })
            .collect::<Result<Vec<_>, _>>()?;
        for (store, (_, range)) in stores.iter().zip(slices) {
            let covered = records.iter().filter(|it| range.contains(it.address()));
            let covered = Vec::from_iter(covered.cloned());
            copy_count += store.append_records(&covered, Origin::Replica)?.len();
        }
    }
    stores.iter().try_for_each(Store::write_snapshot)?;
    drop((stores, record_indexes));
    release_freed_memory();
    Ok(copy_count)
}

/// The allocator would keep the stores' indexes, a quarter of a small machine's memory.
fn release_freed_memory() {
    // SAFETY: the call has no precondition.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Deletes up to `record_count` random records of the archive in `range` from a stopped peer's
/// store, and returns their IDs.
pub fn delete_random_records(
    directory: &Path,
    expected: &ExpectedRecords,
    range: AddressRange,
    record_count: usize,
    rng: &mut impl Rng,
) -> anyhow::Result<HashSet<IdPrefix>> {
    let store = open_store(directory)?;
    let ids = (store.get_index().iter_range(range))
        .map(|entry| entry.id)
        .filter(|id| !expected.planned_ids.contains(id))
        .sample(rng, record_count);
    store.delete_records(&ids)?;
    Ok(ids.into_iter().collect())
}

/// Returns the planned records of a store, and the address segments within `range` in which its
/// other records differ from the archive. Of those it reads only `sampled_ids`, and trusts the
/// recovered index for the rest. The peer may be running, in which case a failed call can be repeated.
pub fn inspect_store(
    directory: &Path,
    expected: &ExpectedRecords,
    range: AddressRange,
    sampled_ids: &HashSet<IdPrefix>,
) -> anyhow::Result<(Inventory, Vec<AddressRange>)> {
    let file_system = ReadOnlyDirectory(OsFileSystem::open_without_lock(directory)?);
    let store = Store::open(Arc::new(file_system), StoreOptions::default())?;
    let index = store.get_index();
    let (mut digests, mut inventory) = (SegmentDigests::default(), Inventory::default());
    let mut entries = Vec::new();
    for entry in index.iter_range(AddressRange::FULL) {
        if expected.planned_ids.contains(&entry.id) || sampled_ids.contains(&entry.id) {
            entries.push(entry);
        } else {
            digests.add_id(entry.id);
        }
    }
    entries.sort_unstable_by_key(|entry| entry.location);
    let records = store.read_records(&entries)?;
    let results = verify_batch(records.iter().map(|record| record.bytes().clone()));
    for (record, result) in records.iter().zip(results) {
        let id = record.id();
        if result.is_err() {
            inventory.forged_ids.insert(id);
        } else if sampled_ids.contains(&id.prefix()) {
            digests.add_id(id.prefix());
        } else {
            inventory.valid_ids.insert(id);
        }
    }
    let differing_segments = (expected.catalog.compare_digests(digests))
        .filter(|segment| range.contains_range(*segment));
    drop((store, index));
    release_freed_memory();
    Ok((inventory, merge_ranges(differing_segments)))
}

#[test]
fn inspection_finds_exactly_the_segments_of_deleted_records() -> anyhow::Result<()> {
    use rand::SeedableRng;

    let archive = Archive::new(3000, 1, lumen_core::Timestamp(1_800_000_000_000_000));
    let expected = ExpectedRecords {
        catalog: archive.build_catalog(),
        planned_ids: HashSet::new(),
    };
    let directory = tempfile::tempdir()?;
    let (path, range) = (directory.path(), AddressRange::new(7 << 29, 1 << 30));
    let copy_count = fill_stores(&archive, &expected.catalog, &[(path.into(), range)])?;
    assert!((650..850).contains(&copy_count), "{copy_count}");
    let inspect = |sampled_ids| inspect_store(path, &expected, range, sampled_ids);
    let no_ids = HashSet::new();
    assert_eq!(inspect(&no_ids)?, Default::default());

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let deleted_ids = delete_random_records(path, &expected, range, 10, &mut rng)?;
    let get_id_segment = |id: &IdPrefix| get_segment(super::get_segment_index(id.address()).into());
    let mut expected_segments = Vec::from_iter(deleted_ids.iter().map(get_id_segment));
    let (_, mut segments) = inspect(&deleted_ids)?;
    for list in [&mut expected_segments, &mut segments] {
        list.sort_by_key(|segment| segment.start());
    }
    assert_eq!(expected_segments.len(), 10);
    assert_eq!(segments, expected_segments);

    fill_stores(&archive, &expected.catalog, &[(path.into(), range)])?;
    assert_eq!(inspect(&deleted_ids)?, Default::default());
    Ok(())
}
