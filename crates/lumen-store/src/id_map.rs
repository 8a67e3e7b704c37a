//! A compact ordered map from record IDs to small values, with copy-on-write clones.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use lumen_core::{AddressRange, IdPrefix};

/// The IDs of own records are uniform, so a million of them give about 250 entries per bucket.
const BUCKET_BITS: u32 = 12;

/// Sorted vectors, one per value of the leading ID bits, with at most 1/8 spare capacity.
#[derive(Clone)]
pub(crate) struct IdMap<V> {
    buckets: BTreeMap<u32, Arc<Vec<(IdPrefix, V)>>>,
    length: usize,
}

impl<V> Default for IdMap<V> {
    fn default() -> Self {
        Self {
            buckets: BTreeMap::new(),
            length: 0,
        }
    }
}

fn get_bucket_key(id: &IdPrefix) -> u32 {
    id.address() >> (u32::BITS - BUCKET_BITS)
}

fn search_bucket<V>(bucket: &[(IdPrefix, V)], id: &IdPrefix) -> Result<usize, usize> {
    bucket.binary_search_by_key(&id.to_u128(), |(key, _)| key.to_u128())
}

impl<V: Copy> IdMap<V> {
    /// Collects `entries`, or fails unless they are in ascending ID order.
    pub fn from_sorted(
        entries: impl Iterator<Item = io::Result<(IdPrefix, V)>>,
    ) -> io::Result<Self> {
        let mut map = Self::default();
        let mut bucket = Vec::new();
        let mut entries = entries.peekable();
        while let Some(entry) = entries.next().transpose()? {
            if matches!(entries.peek(), Some(Ok((id, _))) if *id <= entry.0) {
                return Err(io::Error::other(format!("ID {} is out of order", entry.0)));
            }
            let key = get_bucket_key(&entry.0);
            bucket.push(entry);
            if !matches!(entries.peek(), Some(Ok((id, _))) if get_bucket_key(id) == key) {
                map.length += bucket.len();
                map.buckets.insert(key, Arc::new(bucket.clone()));
                bucket.clear();
            }
        }
        Ok(map)
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// The number of IDs whose address lies in `range`.
    pub fn count_range(&self, range: AddressRange) -> usize {
        let get_key = |address: u64| (address >> (u32::BITS - BUCKET_BITS)) as u32;
        let mut id_count = 0;
        for interval in range.iter_intervals() {
            let keys = get_key(interval.start)..=get_key(interval.end);
            for (_, bucket) in self.buckets.range(keys) {
                let count_below =
                    |address| bucket.partition_point(|(id, _)| u64::from(id.address()) < address);
                id_count += count_below(interval.end) - count_below(interval.start);
            }
        }
        id_count
    }

    pub fn get(&self, id: &IdPrefix) -> Option<V> {
        let bucket = self.buckets.get(&get_bucket_key(id))?;
        search_bucket(bucket, id).ok().map(|index| bucket[index].1)
    }

    pub fn insert(&mut self, id: IdPrefix, value: V) -> Option<V> {
        let bucket = Arc::make_mut(self.buckets.entry(get_bucket_key(&id)).or_default());
        match search_bucket(bucket, &id) {
            Ok(index) => Some(std::mem::replace(&mut bucket[index].1, value)),
            Err(index) => {
                if bucket.len() == bucket.capacity() {
                    bucket.reserve_exact(bucket.len() / 8 + 1);
                }
                bucket.insert(index, (id, value));
                self.length += 1;
                None
            }
        }
    }

    pub fn remove(&mut self, id: &IdPrefix) -> Option<V> {
        let key = get_bucket_key(id);
        let bucket = self.buckets.get_mut(&key)?;
        let index = search_bucket(bucket, id).ok()?;
        let bucket = Arc::make_mut(bucket);
        let (_, value) = bucket.remove(index);
        self.length -= 1;
        if bucket.is_empty() {
            self.buckets.remove(&key);
        } else if bucket.len() < bucket.capacity() / 2 {
            bucket.shrink_to_fit();
        }
        Some(value)
    }

    /// Iterates in ID order over the entries after `after`, or over all of them.
    pub fn iter_after(&self, after: Option<IdPrefix>) -> impl Iterator<Item = (IdPrefix, V)> {
        self.buckets
            .range(after.as_ref().map_or(0, get_bucket_key)..)
            .flat_map(|(_, bucket)| bucket.iter().copied())
            .skip_while(move |(id, _)| Some(*id) <= after)
    }
}
