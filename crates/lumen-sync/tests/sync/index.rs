//! The index against a `BTreeMap` model.

use std::collections::BTreeMap;

use lumen_core::{AddressRange, IdPrefix, Timestamp};
use lumen_sync::{IndexEntry, RegionIndex};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

type Model = BTreeMap<IdPrefix, IndexEntry>;

fn serialize_index(index: &RegionIndex) -> Vec<u8> {
    let mut bytes = Vec::new();
    index.clone().write_to(&mut bytes).unwrap();
    bytes
}

fn check_index(index: &RegionIndex, model: &Model, rng: &mut ChaCha8Rng, seed: u64) {
    assert_eq!(
        (index.len(), index.is_empty()),
        (model.len(), model.is_empty())
    );
    assert!(
        model
            .values()
            .all(|entry| index.get(&entry.id) == Some(*entry))
    );
    let ids: Vec<_> = model
        .keys()
        .flat_map(|id| [*id, IdPrefix(id.0.map(|byte| !byte))])
        .collect();
    assert!(
        ids.iter()
            .map(|id| model.get(id).copied())
            .eq(index.get_batch(&ids))
    );
    let (range, time_bound) = (generate_range(rng), generate_timestamp(rng, seed));
    let mut expected: Vec<_> = model
        .values()
        .copied()
        .filter(|entry| range.contains(entry.id.address()))
        .collect();
    expected.sort_by_key(|entry| entry.id.address().wrapping_sub(range.start()));
    let bounded: Vec<_> = expected
        .iter()
        .copied()
        .filter(|entry| time_bound >= { entry.timestamp })
        .collect();
    let rebuilt_digest =
        create_input(&[&bounded])
            .index
            .compute_digest(AddressRange::FULL, Timestamp::MAX, seed);
    let loaded = RegionIndex::read_from(&mut &serialize_index(index)[..]).unwrap();
    for copy in [index, &index.clone_range(range), &loaded] {
        assert!(
            copy.iter_range(range).eq(expected.iter().copied()),
            "seed = {seed}"
        );
        assert_eq!(copy.count_range(range), expected.len(), "seed = {seed}");
        assert_eq!(
            copy.compute_digest(range, time_bound, seed),
            rebuilt_digest,
            "seed = {seed}"
        );
    }
}

#[test]
fn incremental_updates_equal_a_rebuild_and_leave_snapshots_unchanged() {
    for seed in 0..20 {
        let rng = &mut create_rng(seed);
        let (mut index, mut model) = (RegionIndex::default(), Model::new());
        for _ in 0..8 {
            let (snapshot, snapshot_model) = (index.clone(), model.clone());
            let (range, count) = (generate_range(rng), 1 << rng.random_range(0..14));
            let mut entries = generate_entries(rng, count, range, seed);
            entries.extend(model.values().step_by(9).map(|entry| IndexEntry {
                location: 1,
                ..*entry
            }));
            entries.push(IndexEntry {
                location: 2,
                ..entries[0]
            });
            entries
                .chunks(1 << rng.random_range(0..14))
                .for_each(|batch| drop(index.insert_batch(batch)));
            model.extend(entries.iter().map(|entry| (entry.id, *entry)));

            let (range, fraction) = (
                generate_range(rng),
                [0.01, 0.5, 0.99, 1.0][rng.random_range(0..4)],
            );
            let (mut ids, removed): (Vec<_>, Vec<_>) = model
                .extract_if(.., |id, _| {
                    range.contains(id.address()) && rng.random_bool(fraction)
                })
                .unzip();
            ids.push(IdPrefix(rng.random()));
            ids.push(ids[0]);
            assert_eq!(index.remove_batch(&ids), removed);
            assert!(ids.iter().all(|id| index.get(id).is_none()));
            check_index(&index, &model, rng, seed);
            check_index(&snapshot, &snapshot_model, rng, seed);
        }
    }
}

#[test]
fn range_snapshot_of_a_deep_tree_omits_distant_entries() {
    let rng = &mut create_rng(0);
    let entries = generate_entries(rng, 100_000, AddressRange::FULL, 3);
    let index = create_input(&entries.chunks(1000).collect::<Vec<_>>()).index;
    let model = entries.iter().map(|entry| (entry.id, *entry)).collect();
    (0..4).for_each(|_| check_index(&index, &model, rng, 3));
    let range = AddressRange::new(0xff00_0000, 1 << 26);
    assert!(index.clone_range(range).len() <= index.count_range(range) + 4096);
}

#[test]
fn truncated_snapshot_is_refused_and_damaged_snapshot_never_panics() {
    let rng = &mut create_rng(0);
    let entries = generate_entries(rng, 200, AddressRange::FULL, 3);
    let bytes = serialize_index(&create_input(&[&entries]).index);
    for offset in 0..bytes.len() {
        assert!(RegionIndex::read_from(&mut &bytes[..offset]).is_err());
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << rng.random_range(0..8);
        if let Ok(index) = RegionIndex::read_from(&mut &damaged[..]) {
            assert!(
                index
                    .iter_range(AddressRange::FULL)
                    .is_sorted_by_key(|entry| entry.id)
            );
        }
    }
}
