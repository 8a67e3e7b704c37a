//! Proves that one side has every record of the other side's snapshot, from one message.
//!
//! The message does not depend on the receiver's records, so it can be requested while those are
//! still arriving.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, IdPrefix, Timestamp};

use crate::action::MAX_COUNT;
use crate::bits::{BitReader, BitWriter};
use crate::lthash::LtHash;
use crate::sketch::{MAX_CAPACITY, decode_sketch, merge_sketch, toggle_tags};
use crate::snapshot::IndexSnapshot;
use crate::tag::to_unsalted_tag;
use crate::{IndexEntry, RegionIndex, RoundError};

/// The size, root digest and sketch of one side's records in a range, at every timestamp.
#[derive(Clone)]
pub struct SetSketch {
    range: AddressRange,
    salt: u64,
    record_count: usize,
    digest: [u8; 16],
    /// Empty if the receiver is known to have an equal digest.
    sums: Vec<u32>,
}

/// The difference from a [`SetSketch`].
pub struct Containment {
    /// The [`compute_tag`] of each record that only one side has, except the identified own ones.
    pub tags: Vec<u32>,
    /// How many of `tags` are own records. The others are missing.
    pub surplus_count: usize,
    index: RegionIndex,
    range: AddressRange,
    /// The hash of the own records, except the identified ones.
    hash: Box<LtHash>,
    salt: u64,
    expected_digest: [u8; 16],
}

/// The 32 bits by which a [`Containment`] names a record.
pub fn compute_tag(id: &IdPrefix) -> u32 {
    to_unsalted_tag(id)
}

/// The entries in the non-empty `range` that have one of `tags`. It may scan the range.
pub fn find_tagged_entries(
    index: RegionIndex,
    range: AddressRange,
    tags: &[u32],
) -> Vec<IndexEntry> {
    let snapshot = IndexSnapshot::new(index, range, Timestamp::MAX);
    snapshot.find_tags(&snapshot.create_root_region(), tags)
}

fn compute_sums(snapshot: &IndexSnapshot) -> Vec<u32> {
    snapshot.compute_sketch(&snapshot.create_root_region(), MAX_CAPACITY)
}

impl SetSketch {
    /// Encodes the sketch of `index` for a side whose digest with `salt` is `remote_digest`.
    pub fn encode(
        index: RegionIndex,
        range: AddressRange,
        salt: u64,
        remote_digest: [u8; 16],
    ) -> Vec<u8> {
        let digest = index.compute_digest(range, Timestamp::MAX, salt);
        let mut writer = BitWriter::default();
        writer.write_number(index.count_range(range) as u64, 16);
        (digest.into_iter()).for_each(|byte| writer.write_bits(byte.into(), 8));
        writer.write_flag(digest != remote_digest);
        if digest != remote_digest {
            for sum in compute_sums(&IndexSnapshot::new(index, range, Timestamp::MAX)) {
                writer.write_bits(sum.into(), u32::BITS);
            }
        }
        writer.into_bytes()
    }

    /// `range` and `salt` are those of [`Self::encode`].
    pub fn decode(message: &[u8], range: AddressRange, salt: u64) -> Result<Self, RoundError> {
        let mut reader = BitReader::new(message);
        let record_count = reader.read_number(16, MAX_COUNT)? as usize;
        let [low, high] = [reader.read_bits(64)?, reader.read_bits(64)?].map(u128::from);
        let sums = (0..MAX_CAPACITY * usize::from(reader.read_flag()?))
            .map(|_| Ok(reader.read_bits(u32::BITS)? as u32))
            .collect::<Result<_, RoundError>>()?;
        reader.check_end()?;
        Ok(Self {
            range,
            salt,
            record_count,
            digest: (low | high << 64).to_le_bytes(),
            sums,
        })
    }

    /// The number of the other side's records.
    pub fn record_count(&self) -> usize {
        self.record_count
    }

    /// The salted root digest of the other side's records.
    pub fn digest(&self) -> [u8; 16] {
        self.digest
    }

    /// `None` if the sets differ by 64 records or more, both with and without `omitted_ids`: own
    /// records that the other side probably lacks.
    pub fn compare(&self, index: RegionIndex, omitted_ids: &[IdPrefix]) -> Option<Containment> {
        let containment = self.compare_sets(&index, &[]);
        if containment.is_some() || omitted_ids.is_empty() {
            return containment;
        }
        let entries = index.get_batch(omitted_ids).into_iter().flatten();
        let ids = (entries.map(|entry| entry.id)).filter(|id| self.range.contains(id.address()));
        self.compare_sets(&index, &Vec::from_iter(BTreeSet::from_iter(ids)))
    }

    /// `omitted_ids` are distinct records of `index` in the range. Removing them would copy its leaves.
    fn compare_sets(&self, index: &RegionIndex, omitted_ids: &[IdPrefix]) -> Option<Containment> {
        let own_count = index.count_range(self.range) - omitted_ids.len();
        if own_count.abs_diff(self.record_count) >= self.sums.len() {
            return None;
        }
        let snapshot = IndexSnapshot::new(index.clone(), self.range, Timestamp::MAX);
        let mut sums = compute_sums(&snapshot);
        toggle_tags(
            &mut sums,
            &Vec::from_iter(omitted_ids.iter().map(compute_tag)),
        );
        merge_sketch(&mut sums, &self.sums);
        let mut tags = decode_sketch(&sums)?;
        let surplus_count = (own_count + tags.len()).saturating_sub(self.record_count) / 2;
        let mut hash = Box::new(snapshot.compute_hash());
        for id in omitted_ids {
            match tags.iter().position(|tag| *tag == compute_tag(id)) {
                // The other side has this record after all.
                Some(tag_index) => _ = tags.swap_remove(tag_index),
                None => hash.subtract(&LtHash::from_id(id)),
            }
        }
        Some(Containment {
            tags,
            surplus_count,
            index: index.clone(),
            range: self.range,
            hash,
            salt: self.salt,
            expected_digest: self.digest,
        })
    }
}

impl Containment {
    /// Removes the tags of those `candidate_ids` that are in the compared index.
    pub fn identify_own_records(&mut self, candidate_ids: impl IntoIterator<Item = IdPrefix>) {
        for id in candidate_ids {
            if let Some(tag_index) = self.tags.iter().position(|tag| *tag == compute_tag(&id))
                && self.surplus_count > 0
                && self.range.contains(id.address())
                && self.index.get(&id).is_some()
            {
                self.tags.swap_remove(tag_index);
                self.surplus_count -= 1;
                self.hash.subtract(&LtHash::from_id(&id));
            }
        }
    }

    /// Whether each of the other side's records is in the compared index or in `fetched_ids`. False
    /// also if tags have collided.
    pub fn is_proven_by(mut self, fetched_ids: &[IdPrefix]) -> bool {
        fetched_ids.iter().for_each(|id| self.hash.add_id(id));
        self.hash.compute_digest(self.salt) == self.expected_digest
    }
}
