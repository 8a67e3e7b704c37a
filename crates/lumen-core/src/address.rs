//! The 32-bit address ring and ranges on it.

use serde::{Deserialize, Serialize};

/// A point on the ring.
pub type Address = u32;

/// The number of addresses on the ring.
pub const RING_LENGTH: u64 = 1 << 32;

/// The addresses `[start, start + length)` modulo 2^32. A range may wrap across address 0.
///
/// The whole ring and the empty range both start at 0, so equal sets compare equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "UncheckedRange")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AddressRange {
    #[cfg_attr(feature = "openapi", schema(value_type = u32))]
    start: Address,
    length: u64,
}

#[derive(Deserialize)]
struct UncheckedRange {
    start: Address,
    length: u64,
}

impl From<UncheckedRange> for AddressRange {
    fn from(range: UncheckedRange) -> Self {
        Self::new(range.start, range.length)
    }
}

impl std::fmt::Debug for AddressRange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:08x}+{:x}", self.start, self.length)
    }
}

impl AddressRange {
    /// Every address.
    pub const FULL: Self = Self {
        start: 0,
        length: RING_LENGTH,
    };
    /// No address.
    pub const EMPTY: Self = Self {
        start: 0,
        length: 0,
    };

    /// Creates a range. A `length` of [`RING_LENGTH`] or more gives the whole ring.
    pub const fn new(start: Address, length: u64) -> Self {
        match length {
            0 => Self::EMPTY,
            RING_LENGTH.. => Self::FULL,
            _ => Self { start, length },
        }
    }

    /// The first address.
    pub fn start(self) -> Address {
        self.start
    }

    /// The number of addresses.
    pub fn length(self) -> u64 {
        self.length
    }

    /// The first address after the range, modulo 2^32.
    pub fn end(self) -> Address {
        self.start.wrapping_add(self.length as u32)
    }

    /// Whether the range has no address.
    pub fn is_empty(self) -> bool {
        self.length == 0
    }

    /// Whether `address` lies in the range.
    pub fn contains(self, address: Address) -> bool {
        u64::from(address.wrapping_sub(self.start)) < self.length
    }

    /// Whether every address of `other` lies in the range.
    pub fn contains_range(self, other: Self) -> bool {
        self == Self::FULL
            || other.is_empty()
            || u64::from(other.start.wrapping_sub(self.start)) + other.length <= self.length
    }

    /// Whether the two ranges share an address.
    pub fn overlaps(self, other: Self) -> bool {
        self.intersect(other).next().is_some()
    }

    /// The shared addresses, clockwise from `self.start()`. Two arcs can overlap at both ends,
    /// so the result has up to two non-empty ranges.
    pub fn intersect(self, other: Self) -> impl Iterator<Item = Self> {
        let parts = if other == Self::FULL {
            [self, Self::EMPTY]
        } else if self == Self::FULL {
            [other, Self::EMPTY]
        } else {
            let start_offset = u64::from(other.start.wrapping_sub(self.start));
            let end_offset = start_offset + other.length;
            [
                Self::new(
                    self.start,
                    end_offset.saturating_sub(RING_LENGTH).min(self.length),
                ),
                Self::new(
                    other.start,
                    end_offset.min(self.length).saturating_sub(start_offset),
                ),
            ]
        };
        parts.into_iter().filter(|part| !part.is_empty())
    }

    /// The addresses outside the range.
    pub fn complement(self) -> Self {
        Self::new(self.end(), RING_LENGTH - self.length)
    }

    /// The addresses of the range that are outside `other`, as up to two non-empty ranges.
    pub fn subtract(self, other: Self) -> impl Iterator<Item = Self> {
        self.intersect(other.complement())
    }

    /// Splits the range at address 0 into up to two non-empty ranges that do not wrap.
    pub fn split_at_zero(self) -> impl Iterator<Item = Self> {
        let first_length = self.length.min(RING_LENGTH - u64::from(self.start));
        [
            Self::new(self.start, first_length),
            Self::new(0, self.length - first_length),
        ]
        .into_iter()
        .filter(|part| !part.is_empty())
    }

    /// The addresses as up to two intervals, clockwise from the start.
    pub fn iter_intervals(self) -> impl Iterator<Item = std::ops::Range<u64>> {
        self.split_at_zero().map(|part| {
            let start = u64::from(part.start());
            start..start + part.length()
        })
    }
}
