//! Describes a set of IDs to a holder, in a size that follows the difference from its own set.

use lumen_core::IdPrefix;
use serde::{Deserialize, Serialize};

/// The most bytes of a list or of the cells of a sketch.
pub(super) const MAX_SUMMARY_BYTES: usize = 64 << 10;
/// The most IDs of a list.
pub(super) const MAX_LISTED_ID_COUNT: usize = MAX_SUMMARY_BYTES / size_of::<IdPrefix>();
/// A sketch consists of this many equal tables, and each ID is in one cell of each.
const TABLE_COUNT: usize = 4;
/// With 2 cells per difference and these, under 1% of sketches fail to decode.
const SPARE_CELL_COUNT: usize = 24;

/// A set of IDs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IdSummary {
    /// The IDs in ascending order.
    List(Vec<IdPrefix>),
    /// An invertible Bloom lookup table. Without cells, it can only be compared.
    Sketch {
        /// The BLAKE3 hash of the ascending IDs. It alone proves that a decoded set is right.
        digest: [u8; 32],
        /// The tables, one after the other.
        cells: Vec<SummaryCell>,
    },
}

/// The XOR of some IDs, and the XOR of their checksums.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SummaryCell([u8; 16], [u8; 4]);

impl IdSummary {
    /// The summary that only tells whether a set equals the ascending `ids`.
    pub(super) fn create_digest(ids: &[IdPrefix]) -> Self {
        Self::Sketch {
            digest: compute_digest(ids),
            cells: Vec::new(),
        }
    }

    /// The shorter of a list and a sketch for `difference_count` differences from the ascending `ids`.
    /// If that exceeds [`MAX_SUMMARY_BYTES`], it covers only as many leading IDs as the returned count,
    /// which is at least [`MAX_LISTED_ID_COUNT`].
    pub(super) fn create(ids: &[IdPrefix], difference_count: usize) -> (Self, usize) {
        Self::create_bounded(ids, difference_count, MAX_LISTED_ID_COUNT)
    }

    /// Like [`Self::create`], but at most as large as a list of `max_id_count` IDs.
    pub(super) fn create_bounded(
        ids: &[IdPrefix],
        difference_count: usize,
        max_id_count: usize,
    ) -> (Self, usize) {
        let cell_count =
            (2 * difference_count.min(ids.len()) + SPARE_CELL_COUNT).next_multiple_of(TABLE_COUNT);
        if cell_count * size_of::<SummaryCell>() >= size_of_val(ids) {
            let ids = &ids[..ids.len().min(max_id_count)];
            return (Self::List(ids.to_vec()), ids.len());
        }
        let max_cell_count =
            max_id_count * size_of::<IdPrefix>() / size_of::<SummaryCell>() / TABLE_COUNT
                * TABLE_COUNT;
        let id_count = (ids.len() * max_cell_count / cell_count).max(max_id_count);
        let ids = &ids[..ids.len().min(id_count)];
        let mut cells = vec![SummaryCell::default(); cell_count.min(max_cell_count)];
        for id in ids {
            toggle_id(&mut cells, *id);
        }
        let digest = compute_digest(ids);
        (Self::Sketch { digest, cells }, ids.len())
    }

    /// The result of [`Self::create_digest`] for the same IDs.
    pub(super) fn to_digest(&self) -> Self {
        match *self {
            Self::List(ref ids) => Self::create_digest(ids),
            Self::Sketch { digest, .. } => Self::Sketch {
                digest,
                cells: Vec::new(),
            },
        }
    }

    /// Whether a holder accepts the summary in a request.
    pub(super) fn is_within_limit(&self) -> bool {
        MAX_SUMMARY_BYTES
            >= match self {
                Self::List(ids) => size_of_val(&ids[..]),
                Self::Sketch { cells, .. } => size_of_val(&cells[..]),
            }
    }

    /// The number of cells, or `None` for a list.
    pub(super) fn get_cell_count(&self) -> Option<usize> {
        match self {
            Self::List(_) => None,
            Self::Sketch { cells, .. } => Some(cells.len()),
        }
    }

    /// The set in ascending order. A sketch is decoded against the ascending `similar_ids`, and gives
    /// `None` if the two sets differ by too much.
    pub(super) fn decode_ids(
        self,
        similar_ids: impl FnOnce() -> Vec<IdPrefix>,
    ) -> Option<Vec<IdPrefix>> {
        let (digest, mut cells) = match self {
            Self::List(ids) => return Some(ids),
            Self::Sketch { digest, cells } => (digest, cells),
        };
        let mut ids = similar_ids();
        if cells.len() >= TABLE_COUNT {
            for id in &ids {
                toggle_id(&mut cells, *id);
            }
            ids.extend(remove_decodable_ids(&mut cells));
            // The stable sort merges the few appended IDs in linear time.
            ids.sort_by_key(|id| id.to_u128());
            let unpaired = ids.chunk_by(PartialEq::eq).filter(|run| run.len() == 1);
            ids = unpaired.map(|run| run[0]).collect();
        }
        (compute_digest(&ids) == digest).then_some(ids)
    }
}

pub(super) fn compute_digest(ids: &[IdPrefix]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for chunk in ids.chunks(MAX_LISTED_ID_COUNT) {
        hasher.update(Vec::from_iter(chunk.iter().map(|id| id.0)).as_flattened());
    }
    hasher.finalize().into()
}

/// A 32-bit hash that is not linear in XOR. Colliding IDs can only make a sketch fail to decode.
fn hash_id(id: IdPrefix, seed: usize) -> u32 {
    let key = (id.to_u128() >> 64) as u64 ^ id.to_u128() as u64;
    let factor = key.wrapping_add((seed as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let product = u128::from(factor) * u128::from(factor ^ 0xe703_7ed1_a0b4_28db);
    ((product >> 64) ^ product) as u32
}

fn compute_checksum(id: IdPrefix) -> [u8; 4] {
    hash_id(id, TABLE_COUNT).to_le_bytes()
}

/// Adds `id` to the sketch, or removes it if present. Returns the indexes of its cells.
fn toggle_id(cells: &mut [SummaryCell], id: IdPrefix) -> [usize; TABLE_COUNT] {
    let table_length = cells.len() / TABLE_COUNT;
    let checksum = u32::from_le_bytes(compute_checksum(id));
    std::array::from_fn(|table| {
        let offset = (u64::from(hash_id(id, table)) * table_length as u64) >> u32::BITS;
        let index = table * table_length + offset as usize;
        let SummaryCell(id_sum, checksum_sum) = &mut cells[index];
        *id_sum = (u128::from_be_bytes(*id_sum) ^ id.to_u128()).to_be_bytes();
        *checksum_sum = (u32::from_le_bytes(*checksum_sum) ^ checksum).to_le_bytes();
        index
    })
}

/// Removes and returns each ID that is alone in a cell, until none is.
fn remove_decodable_ids(cells: &mut [SummaryCell]) -> Vec<IdPrefix> {
    let (mut ids, mut pending_indexes) = (Vec::new(), Vec::from_iter(0..cells.len()));
    // The cells of a malformed sketch can yield IDs without end.
    while ids.len() < cells.len()
        && let Some(index) = pending_indexes.pop()
    {
        let SummaryCell(id_sum, checksum) = cells[index];
        let id = IdPrefix(id_sum);
        if compute_checksum(id) == checksum {
            pending_indexes.extend(toggle_id(cells, id));
            ids.push(id);
        }
    }
    ids
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Two ascending sets with `shared_count` common IDs and `difference_count` others.
    fn create_sets(seed: u64, shared_count: usize, difference_count: usize) -> [Vec<IdPrefix>; 2] {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let shared_ids = Vec::from_iter((0..shared_count).map(|_| IdPrefix(rng.random())));
        let mut sets = [shared_ids.clone(), shared_ids];
        for _ in 0..difference_count {
            sets[rng.random_range(0..2)].push(IdPrefix(rng.random()));
        }
        sets.iter_mut().for_each(|ids| ids.sort_unstable());
        sets
    }

    #[test]
    fn sketch_decodes_the_expected_number_of_differences() {
        for difference_count in [0, 1, 5, 12, 50, 300] {
            let decoded_seeds = (0..300).filter(|&seed| {
                let [ids, similar_ids] = create_sets(seed, 1000, difference_count);
                let (summary, _) = IdSummary::create(&ids, difference_count);
                assert!(summary.get_cell_count().is_some());
                let decoded_ids = summary.decode_ids(|| similar_ids);
                decoded_ids.inspect(|it| assert_eq!(*it, ids)).is_some()
            });
            let count = decoded_seeds.count();
            assert!(count >= 297, "{count} for {difference_count} differences");
        }
    }

    #[test]
    fn undersized_or_malformed_sketch_never_decodes_to_another_set() {
        for seed in 0..200 {
            let [ids, similar_ids] = create_sets(seed, 200, 1 + seed as usize % 50);
            let (mut summary, _) = IdSummary::create(&ids, 0);
            assert!((summary.to_digest().decode_ids(|| similar_ids.clone())).is_none());
            if let IdSummary::Sketch { cells, .. } = &mut summary {
                match seed % 3 {
                    0 => cells.truncate(seed as usize % cells.len()),
                    1 => cells[0] = SummaryCell(ids[0].0, compute_checksum(ids[0])),
                    _ => {}
                }
            }
            assert!((summary.decode_ids(|| similar_ids)).is_none_or(|it| it == ids));
        }
    }

    #[test]
    fn oversized_summary_covers_the_leading_ids() {
        let [ids, _] = create_sets(0, 20_000, 0);
        for (difference_count, expected_count) in [(1600, 20_000), (4000, 8165), (9000, 4096)] {
            let (summary, id_count) = IdSummary::create(&ids, difference_count);
            assert_eq!(id_count, expected_count);
            let encoded_bytes = lumen_net::encode_message(&summary).unwrap().len();
            assert!(encoded_bytes <= MAX_SUMMARY_BYTES + 64, "{encoded_bytes}");
            let leading_ids = &ids[..id_count];
            let decoded_ids = summary.decode_ids(|| leading_ids[9..].to_vec());
            assert!(decoded_ids.unwrap() == leading_ids);
        }
    }
}
