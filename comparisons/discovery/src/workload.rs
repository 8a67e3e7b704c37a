//! A slice's records, and the ways in which two copies of it differ.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, IdPrefix, Timestamp};
use lumen_sync::{IndexEntry, RegionIndex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// An unaligned 1/2,000 of the ring.
pub const SLICE: AddressRange = AddressRange::new(0x3141_5926, 2_147_484);
pub const NOW: Timestamp = Timestamp(1_800_000_000_000_000);
const HOUR_US: f64 = 3.6e9;
const WEEK_US: f64 = 168.0 * HOUR_US;
const HISTORY_US: f64 = 156.0 * WEEK_US;

#[derive(Clone, Copy)]
pub enum Shape {
    /// Each of this many random records is missing on a random side.
    Scatter(usize),
    /// Like `Scatter`, with exactly half on each side.
    EqualCounts(usize),
    /// Like `Scatter`, with one timestamp on all records.
    OneTimestamp(usize),
    /// The initiator lacks half of the records, which all have one timestamp.
    OneTimestampHalf,
    /// The initiator lacks this many random records.
    Missing(usize),
    /// The responder lacks this many random records.
    Extra(usize),
    /// The initiator lacks this fraction of the records: the latest to arrive.
    Offline(f64),
    /// This many latest arrivals reached only one side. The initiator lacks this fraction of them.
    Partition(usize, f64),
    /// The initiator lacks the first number of random records, and the responder the second.
    Unequal(usize, usize),
    /// The initiator lacks this many records with consecutive timestamps in the oldest quarter.
    OldHistory(usize),
}

pub const CASES: &[(&str, Shape)] = &[
    ("agreement", Shape::Scatter(0)),
    ("scatter", Shape::Scatter(1)),
    ("scatter", Shape::Scatter(10)),
    ("scatter", Shape::Scatter(30)),
    ("scatter", Shape::Scatter(100)),
    ("scatter", Shape::Scatter(300)),
    ("scatter", Shape::Scatter(1_000)),
    ("scatter", Shape::Scatter(10_000)),
    ("scatter", Shape::Scatter(100_000)),
    ("overnight", Shape::Offline(0.0005)),
    ("ordinary week", Shape::Missing(10_000)),
    ("ordinary week, reversed", Shape::Extra(10_000)),
    ("peak week", Shape::Offline(0.5)),
    ("empty disk", Shape::Offline(1.0)),
    ("healed partition", Shape::Partition(15_000, 0.7)),
    ("healed partition, reversed", Shape::Partition(15_000, 0.3)),
    ("healed partition, even", Shape::Partition(15_000, 0.5)),
    ("ordinary week, 300 extra", Shape::Unequal(10_000, 300)),
    ("equal counts", Shape::EqualCounts(100)),
    ("equal counts", Shape::EqualCounts(10_000)),
    ("one timestamp", Shape::OneTimestamp(1_000)),
    ("one timestamp, half missing", Shape::OneTimestampHalf),
    ("old history", Shape::OldHistory(1_000)),
    ("old history", Shape::OldHistory(100_000)),
];

pub struct Workload {
    seed: u64,
    /// The latest arrival is first.
    entries: Vec<IndexEntry>,
    index: RegionIndex,
}

/// One side's records. Side 0 is the initiator.
pub struct Side {
    pub index: RegionIndex,
    pub missing_ids: BTreeSet<IdPrefix>,
}

/// A quarter of the records arrived in the last week, and the rest with a density of 1/age over
/// 3 years. 15% were uploaded an hour to 3 years late. Clocks are up to 4 minutes off.
pub fn generate_entries(seed: u64, count: usize) -> Vec<IndexEntry> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let interpolate_age = |min_age: f64, fraction| min_age * (HISTORY_US / min_age).powf(fraction);
    let generate_entry = |index| {
        let quarters = 4.0 * index as f64 / count as f64;
        let mut age = if quarters < 1.0 {
            quarters * WEEK_US
        } else {
            interpolate_age(WEEK_US, (quarters - 1.0) / 3.0)
        };
        if rng.random_bool(0.15) {
            age += interpolate_age(HOUR_US, rng.random());
        }
        let mut id: [u8; 16] = rng.random();
        let address = SLICE.start() + rng.random_range(0..SLICE.length()) as u32;
        id[..4].copy_from_slice(&address.to_be_bytes());
        IndexEntry {
            id: IdPrefix(id),
            timestamp: Timestamp(NOW.0 - age as i64 + rng.random_range(-240_000_000..240_000_000)),
            location: index as u64,
            author_tag: 0,
        }
    };
    (0..count).map(generate_entry).collect()
}

fn build_index(entries: &[IndexEntry]) -> RegionIndex {
    let mut index = RegionIndex::default();
    for batch in entries.chunks(entries.len() / 16 + 1) {
        index.insert_batch(batch);
    }
    index
}

impl Workload {
    pub fn generate(seed: u64, record_count: usize) -> Self {
        let entries = generate_entries(seed, record_count);
        Self {
            seed,
            index: build_index(&entries),
            entries,
        }
    }

    pub fn create_sides(&self, shape: Shape) -> [Side; 2] {
        let union = if matches!(shape, Shape::OneTimestamp(_) | Shape::OneTimestampHalf) {
            let entries = self.entries.iter().map(|entry| IndexEntry {
                timestamp: NOW,
                ..*entry
            });
            build_index(&entries.collect::<Vec<_>>())
        } else {
            self.index.clone()
        };
        self.select_missing_indexes(shape).map(|indexes| {
            let ids: Vec<_> = indexes
                .into_iter()
                .map(|index| self.entries[index].id)
                .collect();
            let mut index = union.clone();
            index.remove_batch(&ids);
            Side {
                index,
                missing_ids: ids.into_iter().collect(),
            }
        })
    }

    fn select_missing_indexes(&self, shape: Shape) -> [Vec<usize>; 2] {
        let record_count = self.entries.len();
        let mut rng = ChaCha8Rng::seed_from_u64(!self.seed);
        let mut sample_indexes = |count: usize| {
            rand::seq::index::sample(&mut rng, record_count, count.min(record_count)).into_vec()
        };
        match shape {
            Shape::Scatter(count) | Shape::OneTimestamp(count) => sample_indexes(count)
                .into_iter()
                .partition(|_| rng.random())
                .into(),
            Shape::EqualCounts(count) => {
                let mut indexes = sample_indexes(count);
                [indexes.split_off(indexes.len() / 2), indexes]
            }
            Shape::OneTimestampHalf => [sample_indexes(record_count / 2), Vec::new()],
            Shape::Missing(count) => [sample_indexes(count), Vec::new()],
            Shape::Extra(count) => [Vec::new(), sample_indexes(count)],
            Shape::Offline(fraction) => [
                (0..(fraction * record_count as f64) as usize).collect(),
                Vec::new(),
            ],
            Shape::Unequal(count, extra_count) => {
                let mut indexes = sample_indexes(count + extra_count);
                [indexes.split_off(extra_count.min(indexes.len())), indexes]
            }
            Shape::Partition(count, fraction) => (0..count.min(record_count))
                .partition(|_| rng.random_bool(fraction))
                .into(),
            Shape::OldHistory(count) => {
                let mut indexes: Vec<_> = (0..record_count).collect();
                indexes.sort_by_cached_key(|index| self.entries[*index].timestamp);
                [
                    indexes
                        .into_iter()
                        .skip(record_count / 10)
                        .take(count)
                        .collect(),
                    Vec::new(),
                ]
            }
        }
    }
}
