//! The sketches in a request, from which the responder finds a small difference without a round trip.

use crate::RoundError;
use crate::action::{MAX_COUNT, read_words, write_words};
use crate::bits::{BitReader, BitWriter};
use crate::policy::choose_fanout;
use crate::region::Split;
use crate::sketch::MAX_CAPACITY;
use crate::snapshot::IndexSnapshot;

/// They fill 26 kB. For a larger difference, a round trip matters less than the bytes that a split by time saves.
const MAX_PART_COUNT: usize = 100;
/// The largest difference for which a request has sketches.
pub const MAX_OPENING_DIFFERENCE: usize = 4000;

/// The record count and the sums of each equal address part of the initiator's range. They can cover
/// records that the response then excludes, and the initiator ignores a request for those.
#[derive(Default)]
pub(crate) struct OpeningSketches {
    pub parts: Vec<(usize, Vec<u32>)>,
}

impl OpeningSketches {
    /// Has no part if the responder needs none, or if `expected_count` differences are too many.
    pub fn compute(snapshot: &mut IndexSnapshot, expected_count: usize) -> Self {
        let root = snapshot.create_root_region();
        let regions = match choose_fanout(expected_count as f64) {
            _ if root.count() == 0 || expected_count > MAX_OPENING_DIFFERENCE => Vec::new(),
            fanout if fanout == 1 || fanout as u64 > root.address_count() => vec![root],
            fanout => snapshot.split_region(root, &Split::Address { fanout }),
        };
        let parts =
            (regions.iter()).map(|it| (it.count(), snapshot.compute_sketch(it, MAX_CAPACITY)));
        Self {
            parts: parts.collect(),
        }
    }

    pub fn write_to(&self, writer: &mut BitWriter) {
        writer.write_number(self.parts.len() as u64, 0);
        for (record_count, sums) in &self.parts {
            writer.write_number(*record_count as u64, 12);
            write_words(writer, sums);
        }
    }

    pub fn read_from(reader: &mut BitReader) -> Result<Self, RoundError> {
        let parts = (0..reader.read_number(0, MAX_PART_COUNT as u64)?)
            .map(|_| {
                Ok((
                    reader.read_number(12, MAX_COUNT)? as usize,
                    read_words(reader)?,
                ))
            })
            .collect::<Result<_, RoundError>>()?;
        Ok(Self { parts })
    }
}
