//! The distinct values of a column, which the batches of one stream share.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::check_limit;
use crate::NetError;

/// The memory of a dictionary besides its values, roughly.
const DICTIONARY_OVERHEAD_BYTES: usize = 256;

/// A reference is 0 for a value that joins the dictionary, or else its index plus 1.
#[derive(Default)]
pub(super) struct Dictionary {
    pub bytes: Vec<u8>,
    /// The range of each value in `bytes`.
    ranges: Vec<(u32, u32)>,
    /// Finds the index of a value. It stays empty in a decoder.
    indexes: HashTable<u32>,
    hasher: RandomState,
}

impl Dictionary {
    /// The size that counts toward a limit, which is equal in the encoder and the decoder.
    pub fn count_bytes(&self) -> usize {
        DICTIONARY_OVERHEAD_BYTES + self.bytes.len() + size_of_val(&self.ranges[..])
    }

    fn append_value(&mut self, value: &[u8]) -> (u32, u32) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(value);
        let range = (start, self.bytes.len() as u32);
        self.ranges.push(range);
        range
    }

    /// Returns the reference of `value`.
    pub fn encode_value(&mut self, value: &[u8]) -> u64 {
        let get_value = |index: &u32| {
            let (start, end) = self.ranges[*index as usize];
            &self.bytes[start as usize..end as usize]
        };
        let hash = self.hasher.hash_one(value);
        if let Some(index) = self.indexes.find(hash, |index| get_value(index) == value) {
            return u64::from(*index) + 1;
        }
        let compute_hash = |index: &u32| self.hasher.hash_one(get_value(index));
        (self.indexes).insert_unique(hash, self.ranges.len() as u32, compute_hash);
        self.append_value(value);
        0
    }

    /// Returns the range in `bytes` of each of `references`. Each 0 takes one of `new_values`.
    pub fn decode_references<'a>(
        &mut self,
        references: &[u64],
        mut new_values: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Vec<(u32, u32)>, NetError> {
        let mut ranges = Vec::with_capacity(references.len());
        for &reference in references {
            ranges.push(match reference {
                0 => {
                    self.append_value(new_values.next().ok_or_else(|| {
                        super::describe_violation("a new value is missing".into())
                    })?)
                }
                _ => {
                    let position = usize::try_from(reference).unwrap_or(usize::MAX);
                    check_limit("value reference", position, self.ranges.len())?;
                    self.ranges[position - 1]
                }
            });
        }
        Ok(ranges)
    }
}
