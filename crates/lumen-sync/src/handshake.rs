//! The fields with which the two sides agree on the scope of a round.

use lumen_core::{AddressRange, Timestamp};

use crate::RoundError;
use crate::action::MAX_COUNT;
use crate::bits::{BitReader, BitWriter};

/// The short IDs that both sides together may exclude: 2,000 bytes.
pub(crate) const MAX_EXCLUDED_COUNT: usize = 250;

/// One side's bounds and exclusions, with the size and digest of its records under all bounds and
/// exclusions that it knows.
pub(crate) struct Handshake {
    pub range: AddressRange,
    pub time_bound: Timestamp,
    pub excluded: Vec<u64>,
    pub count: usize,
    /// Omitted for the empty set, and in a response whose verdict is that the sets differ.
    pub digest: Option<[u8; 16]>,
}

impl Handshake {
    /// Omits a range or time bound that restricts nothing.
    pub fn write_to(&self, writer: &mut BitWriter) {
        writer.write_flag(self.range != AddressRange::FULL);
        if self.range != AddressRange::FULL {
            writer.write_bits(self.range.start().into(), 32);
            writer.write_bits(self.range.length(), 33);
        }
        writer.write_flag(self.time_bound != Timestamp::MAX);
        if self.time_bound != Timestamp::MAX {
            writer.write_bits(self.time_bound.0 as u64, 64);
        }
        writer.write_number(self.excluded.len() as u64, 0);
        self.excluded
            .iter()
            .for_each(|short_id| writer.write_bits(*short_id, 64));
        writer.write_number(self.count as u64, 16);
        writer.write_flag(self.digest.is_some());
        for byte in self.digest.into_iter().flatten() {
            writer.write_bits(byte.into(), 8);
        }
    }

    pub fn read_from(reader: &mut BitReader) -> Result<Self, RoundError> {
        Ok(Self {
            range: if reader.read_flag()? {
                AddressRange::new(reader.read_bits(32)? as u32, reader.read_bits(33)?)
            } else {
                AddressRange::FULL
            },
            time_bound: if reader.read_flag()? {
                Timestamp(reader.read_bits(64)? as i64)
            } else {
                Timestamp::MAX
            },
            excluded: (0..reader.read_number(0, MAX_EXCLUDED_COUNT as u64)?)
                .map(|_| reader.read_bits(64))
                .collect::<Result<_, _>>()?,
            count: reader.read_number(16, MAX_COUNT)? as usize,
            digest: if reader.read_flag()? {
                let [low, high] = [reader.read_bits(64)?, reader.read_bits(64)?].map(u128::from);
                Some((low | high << 64).to_le_bytes())
            } else {
                None
            },
        })
    }
}
