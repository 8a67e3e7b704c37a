//! Tags: the 32 bits that stand for a record below the root.

use std::hash::Hasher;
use std::ops::Range;

use lumen_core::IdPrefix;
use siphasher::sip::SipHasher13;

/// An unsalted tag starts with this many low bits of the address, so a search for it skips most
/// leaves. The other bits must tell apart the records of one address.
const ADDRESS_BITS: u32 = 12;
const ADDRESS_PERIOD: usize = 1 << ADDRESS_BITS;

/// The tag in stored sketches. It is never 0, which a sketch cannot hold.
pub(crate) fn to_unsalted_tag(id: &IdPrefix) -> u32 {
    ((id.to_u128() >> (64 + ADDRESS_BITS)) as u32).max(1)
}

/// The tag in lists, and in the sketches of a fallback round. It is never 0.
pub(crate) fn compute_salted_tag(id: &IdPrefix, salt: u64) -> u32 {
    let mut hasher = SipHasher13::new_with_keys(salt, 0);
    hasher.write(&id.0);
    (hasher.finish() as u32).max(1)
}

/// The tags that a search looks for.
pub(crate) struct TagSet {
    sorted: Vec<u32>,
    /// Whether some tag starts with these `ADDRESS_BITS` bits.
    has_prefix: [bool; ADDRESS_PERIOD],
}

fn to_prefix(tag: u32) -> usize {
    (tag >> (u32::BITS - ADDRESS_BITS)) as usize
}

impl TagSet {
    pub fn new(tags: &[u32]) -> Self {
        let mut set = Self {
            sorted: tags.to_vec(),
            has_prefix: [false; ADDRESS_PERIOD],
        };
        set.sorted.sort_unstable();
        tags.iter()
            .for_each(|tag| set.has_prefix[to_prefix(*tag)] = true);
        set
    }

    pub fn contains(&self, tag: u32) -> bool {
        self.has_prefix[to_prefix(tag)] && self.sorted.binary_search(&tag).is_ok()
    }

    /// Whether a record at one of `addresses` can have one of these unsalted tags.
    pub fn can_occur_in(&self, addresses: Range<u64>) -> bool {
        let start = addresses.start as usize % ADDRESS_PERIOD;
        let next_index = self.sorted.partition_point(|tag| to_prefix(*tag) < start);
        self.sorted
            .get(next_index)
            .or(self.sorted.first())
            .is_some_and(|tag| {
                let distance = to_prefix(*tag).wrapping_sub(start) % ADDRESS_PERIOD;
                addresses.contains(&(addresses.start + distance as u64))
            })
    }
}
