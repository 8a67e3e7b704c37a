//! The index, with one lock per ID range. The work units of a catch-up cover disjoint ranges, so
//! their look-ups and inserts run on separate cores.

use std::sync::atomic::{AtomicUsize, Ordering};

use lumen_core::{Address, IdPrefix};
use lumen_sync::{IndexEntry, RegionIndex};
use parking_lot::{Mutex, RwLock};

use crate::parallel::{MIN_PARALLEL_ENTRY_COUNT, get_thread_count, map_in_parallel};

/// One thread builds the index of this many entries at a time, which is one full shard.
const BULK_PART_LENGTH: usize = 1 << 16;

struct IndexShard {
    /// The lowest ID that belongs here. Lower IDs than any shard's belong to the first.
    start: IdPrefix,
    index: RwLock<RegionIndex>,
}

/// Each operation is atomic per ID, not per batch.
pub(crate) struct ShardedIndex {
    /// In ID order, and never empty. The user of a shard also holds this lock for reading.
    shards: RwLock<Vec<IndexShard>>,
    /// The joined shards, until the next update.
    snapshot: Mutex<Option<RegionIndex>>,
    entry_count: AtomicUsize,
}

impl Default for ShardedIndex {
    fn default() -> Self {
        RegionIndex::default().into()
    }
}

impl From<RegionIndex> for ShardedIndex {
    fn from(index: RegionIndex) -> Self {
        Self {
            entry_count: index.len().into(),
            shards: create_shards([index]).into(),
            snapshot: Mutex::default(),
        }
    }
}

impl ShardedIndex {
    /// Of the `entries` with one ID, the last is kept. Their memory is released as the index grows.
    pub fn from_sorted_entries(mut entries: Vec<IndexEntry>) -> Self {
        entries.dedup_by(|next, kept| (next.id == kept.id).then(|| *kept = *next).is_some());
        let (entry_count, mut indexes) = (entries.len().into(), Vec::new());
        while !entries.is_empty() {
            let parts = entries.rchunks(BULK_PART_LENGTH).take(get_thread_count());
            indexes.extend(map_in_parallel(parts, |part| {
                let mut index = RegionIndex::default();
                index.insert_batch(part);
                index
            }));
            let length = BULK_PART_LENGTH * get_thread_count();
            entries.truncate(entries.len().saturating_sub(length));
            entries.shrink_to_fit();
        }
        Self {
            entry_count,
            shards: create_shards(indexes.into_iter().rev()).into(),
            snapshot: Mutex::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.entry_count.load(Ordering::Relaxed)
    }

    /// The first call after an update adds up one fingerprint per shard.
    pub fn get_snapshot(&self) -> RegionIndex {
        if let Some(snapshot) = &*self.snapshot.lock() {
            return snapshot.clone();
        }
        let mut shards = self.shards.write();
        let indexes = shards.iter_mut().map(|shard| shard.index.get_mut().clone());
        let join_shards = || RegionIndex::from_shards(indexes.collect());
        self.snapshot.lock().get_or_insert_with(join_shards).clone()
    }

    pub fn get(&self, id: &IdPrefix) -> Option<IndexEntry> {
        let shards = self.shards.read();
        shards[find_shard(&shards, id)].index.read().get(id)
    }

    /// Gives the result of [`get`](Self::get) for each ID, and locks each shard at most once.
    pub fn get_batch(&self, ids: &[IdPrefix]) -> Vec<Option<IndexEntry>> {
        let mut positions = Vec::from_iter(0..ids.len());
        positions.sort_unstable_by_key(|position| ids[*position].to_u128());
        let sorted_ids: Vec<_> = positions.iter().map(|position| ids[*position]).collect();
        let sorted_entries = self.visit_shards(
            &sorted_ids,
            |id| id,
            |index, ids| index.read().get_batch(ids),
        );
        let mut entries = vec![None; ids.len()];
        for (position, entry) in positions.into_iter().zip(sorted_entries) {
            entries[position] = entry;
        }
        entries
    }

    /// All entries at `addresses`, in ID order.
    pub fn list_entries_at(&self, mut addresses: Vec<Address>) -> Vec<IndexEntry> {
        addresses.sort_unstable();
        addresses.dedup();
        let (shards, mut entries, mut rest) = (self.shards.read(), Vec::new(), &addresses[..]);
        for (index, shard) in shards.iter().enumerate() {
            // The entries of one address can lie in several shards.
            let last = (shards.get(index + 1)).map_or(Address::MAX, |next| next.start.address());
            if rest.first().is_some_and(|it| *it <= last) {
                let count = rest.partition_point(|it| *it <= last);
                (shard.index.read()).collect_entries_at(&rest[..count], &mut entries);
                rest = &rest[count - usize::from(rest[count - 1] == last)..];
            }
        }
        entries
    }

    /// Like [`RegionIndex::insert_batch`], for `entries` in ID order.
    pub fn insert_batch(&self, entries: &[IndexEntry]) -> Vec<IndexEntry> {
        let insert = |part: &[IndexEntry]| {
            self.update_shards(part, |entry| &entry.id, RegionIndex::insert_batch)
        };
        match entries.len() {
            ..MIN_PARALLEL_ENTRY_COUNT => insert(entries),
            _ => map_in_parallel(self.split_by_thread(entries), insert).concat(),
        }
    }

    /// Splits `entries` only between shards, so that the threads' order does not change the tree.
    fn split_by_thread<'a>(&self, mut entries: &'a [IndexEntry]) -> Vec<&'a [IndexEntry]> {
        let (shards, mut parts) = (self.shards.read(), Vec::new());
        let part_length = entries.len().div_ceil(get_thread_count());
        while let Some(last) = entries.get(part_length - 1)
            && let Some(next) = shards.get(find_shard(&shards, &last.id) + 1)
        {
            let length = entries.partition_point(|entry| entry.id < next.start);
            parts.extend(entries.split_off(..length));
        }
        parts.push(entries);
        parts
    }

    /// Like [`RegionIndex::remove_batch`].
    pub fn remove_batch(&self, ids: &[IdPrefix]) -> Vec<IndexEntry> {
        let mut sorted_ids = ids.to_vec();
        sorted_ids.sort_unstable_by_key(|id| id.to_u128());
        self.update_shards(&sorted_ids, |id| id, RegionIndex::remove_batch)
    }

    /// Afterwards, splits the shards that have grown too high and drops the empty ones.
    fn update_shards<T>(
        &self,
        sorted_items: &[T],
        get_id: fn(&T) -> &IdPrefix,
        update: fn(&mut RegionIndex, &[T]) -> Vec<IndexEntry>,
    ) -> Vec<IndexEntry> {
        let mut needs_resharding = false;
        let results = self.visit_shards(sorted_items, get_id, |index, items| {
            // The snapshot shares every node, so the update would copy them.
            *self.snapshot.lock() = None;
            let mut index = index.write();
            let previous_count = index.len();
            let results = update(&mut index, items);
            let count_change = index.len().wrapping_sub(previous_count);
            self.entry_count.fetch_add(count_change, Ordering::Relaxed);
            needs_resharding |= !index.is_single_shard();
            results
        });
        if needs_resharding {
            let mut shards = self.shards.write();
            *shards = create_shards(shards.drain(..).map(|shard| shard.index.into_inner()));
        }
        results
    }

    /// Passes each shard its non-empty part of `sorted_items`, and concatenates the results.
    fn visit_shards<T, R>(
        &self,
        mut sorted_items: &[T],
        get_id: fn(&T) -> &IdPrefix,
        mut visit: impl FnMut(&RwLock<RegionIndex>, &[T]) -> Vec<R>,
    ) -> Vec<R> {
        let mut results = Vec::new();
        while let Some(first_item) = sorted_items.first() {
            let shards = self.shards.read();
            let shard_index = find_shard(&shards, get_id(first_item));
            let item_count = shards
                .get(shard_index + 1)
                .map_or(sorted_items.len(), |next| {
                    sorted_items.partition_point(|item| *get_id(item) < next.start)
                });
            let items;
            (items, sorted_items) = sorted_items.split_at(item_count);
            results.extend(visit(&shards[shard_index].index, items));
        }
        results
    }
}

fn find_shard(shards: &[IndexShard], id: &IdPrefix) -> usize {
    shards[1..].partition_point(|shard| shard.start.to_u128() <= id.to_u128())
}

fn create_shards(indexes: impl IntoIterator<Item = RegionIndex>) -> Vec<IndexShard> {
    let mut indexes = Vec::from_iter(indexes.into_iter().flat_map(RegionIndex::into_shards));
    indexes.resize_with(indexes.len().max(1), RegionIndex::default);
    let create_shard = |index: RegionIndex| IndexShard {
        start: index.first_id().unwrap_or(IdPrefix([0; 16])),
        index: index.into(),
    };
    indexes.into_iter().map(create_shard).collect()
}

#[cfg(test)]
mod tests {
    use lumen_core::{AddressRange, Timestamp};

    use super::*;

    /// Sorted entries with evenly scattered IDs.
    fn create_entries(numbers: impl Iterator<Item = u64>) -> Vec<IndexEntry> {
        const MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
        let mut entries = Vec::from_iter(numbers.map(|number| IndexEntry {
            id: IdPrefix(MULTIPLIER.wrapping_mul(number.into()).to_be_bytes()),
            timestamp: Timestamp(number as i64),
            location: number,
            author_tag: 0,
        }));
        entries.sort_unstable_by_key(|entry| entry.id.to_u128());
        entries
    }

    fn assert_holds_exactly(index: &ShardedIndex, entries: &[IndexEntry]) {
        let mut expected = RegionIndex::default();
        expected.insert_batch(entries);
        let mut bytes = Vec::new();
        index.get_snapshot().write_to(&mut bytes).unwrap();
        let snapshot = RegionIndex::read_from(&mut &bytes[..]).unwrap();
        assert_eq!(index.len(), entries.len());
        assert!(
            snapshot
                .iter_range(AddressRange::FULL)
                .eq(entries.iter().copied())
        );
        for range in [AddressRange::FULL, AddressRange::new(0xc123_4567, 1 << 31)] {
            for time_bound in [Timestamp::MAX, Timestamp(199_000)] {
                let [actual, expected] =
                    [&snapshot, &expected].map(|index| index.compute_digest(range, time_bound, 0));
                assert_eq!(actual, expected);
            }
        }
        let ids = Vec::from_iter(
            create_entries(195_000..205_000)
                .iter()
                .rev()
                .map(|entry| entry.id),
        );
        for (id, entry) in ids.iter().zip(index.get_batch(&ids)) {
            let position = entries.binary_search_by_key(id, |entry| entry.id).ok();
            assert_eq!(
                [entry, index.get(id)],
                [position.map(|position| entries[position]); 2]
            );
        }
    }

    #[test]
    fn concurrent_inserts_split_shards_and_are_visible_on_return() {
        let index = &ShardedIndex::default();
        std::thread::scope(|scope| {
            for thread_start in (0..200_000).step_by(50_000) {
                scope.spawn(move || {
                    for start in (thread_start..thread_start + 50_000).step_by(500) {
                        let entries = create_entries(start..start + 500);
                        assert_eq!(index.insert_batch(&entries), []);
                        let snapshot = index.get_snapshot();
                        assert!(
                            entries
                                .iter()
                                .all(|entry| snapshot.get(&entry.id) == Some(*entry))
                        );
                    }
                });
            }
        });
        assert!(index.shards.read().len() > 3);
        assert_holds_exactly(index, &create_entries(0..200_000));
    }

    #[test]
    fn entries_of_one_address_are_found_across_leaves_and_shards() {
        let mut entries = create_entries(0..200_000);
        let crowded_address = entries[50_000].id.address();
        for entry in &mut entries[50_000..150_000] {
            entry.id.0[..4].copy_from_slice(&crowded_address.to_be_bytes());
        }
        entries.sort_unstable_by_key(|entry| entry.id);
        let index = ShardedIndex::default();
        index.insert_batch(&entries);
        let mut addresses = Vec::from_iter(entries.iter().step_by(7).map(|it| it.id.address()));
        addresses.push(Address::MAX);
        entries.retain(|entry| addresses.binary_search(&entry.id.address()).is_ok());
        addresses.reverse();
        assert!(index.shards.read().len() > 3 && index.list_entries_at(addresses) == entries);
    }

    #[test]
    fn bulk_load_keeps_the_last_entry_of_each_id() {
        let entries = create_entries(0..200_000);
        let add_earlier_copy = |entry: &IndexEntry| {
            [
                IndexEntry {
                    author_tag: 1,
                    ..*entry
                },
                *entry,
            ]
        };
        let copies = entries.iter().flat_map(add_earlier_copy);
        let index = ShardedIndex::from_sorted_entries(copies.collect());
        assert_holds_exactly(&index, &entries);
        assert_eq!(index.insert_batch(&create_entries(200_000..203_000)), []);
        assert_holds_exactly(&index, &create_entries(0..203_000));
    }

    #[test]
    fn shards_of_unequal_height_join_and_emptied_ranges_refill() {
        let entries = create_entries(0..200_000);
        let index = ShardedIndex::default();
        index.insert_batch(&entries);
        for range in [10..150_000, 0..100_000, 0..200_000] {
            let mut retained = entries.clone();
            let removed: Vec<_> = retained.drain(range).collect();
            let ids: Vec<_> = removed.iter().rev().map(|entry| entry.id).collect();
            assert!(index.remove_batch(&ids) == removed);
            assert_holds_exactly(&index, &retained);
            let reloaded = ShardedIndex::from(index.get_snapshot());
            for index in [&index, &reloaded] {
                assert!(index.insert_batch(&entries) == retained);
                assert_holds_exactly(index, &entries);
            }
        }
    }
}
