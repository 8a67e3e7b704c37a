//! Set operations on lists of address ranges.

use lumen_core::{AddressRange, Chunk, ChunkState, Slice};

/// Further chunks in a remote peer's list are ignored.
const MAX_CHUNK_COUNT: usize = 1024;

/// The parts of `ranges` that lie outside every range of `removed`.
pub(crate) fn subtract_ranges(
    ranges: Vec<AddressRange>,
    removed: impl IntoIterator<Item = AddressRange>,
) -> Vec<AddressRange> {
    removed.into_iter().fold(ranges, |rest, removed_range| {
        rest.iter()
            .flat_map(|range| range.subtract(removed_range))
            .collect()
    })
}

/// The union of `ranges` as the fewest ranges.
pub(super) fn merge_ranges(ranges: impl IntoIterator<Item = AddressRange>) -> Vec<AddressRange> {
    let gaps = subtract_ranges(vec![AddressRange::FULL], ranges);
    subtract_ranges(vec![AddressRange::FULL], gaps)
}

/// The parts of `chunks` that lie in `ranges`.
pub(super) fn clip_chunks(chunks: &[Chunk], ranges: &[AddressRange]) -> Vec<Chunk> {
    let mut clipped = Vec::new();
    for chunk in chunks.iter().take(MAX_CHUNK_COUNT) {
        let parts = ranges.iter().flat_map(|range| range.intersect(chunk.range));
        clipped.extend(parts.map(|range| Chunk { range, ..*chunk }));
    }
    clipped
}

/// The ranges of the complete chunks.
pub(super) fn get_complete_ranges(chunks: &[Chunk]) -> impl Iterator<Item = AddressRange> + '_ {
    chunks
        .iter()
        .filter(|chunk| chunk.state == ChunkState::Complete)
        .map(|chunk| chunk.range)
}

/// The parts of `slice` that are below `Complete`.
pub(super) fn get_incomplete_ranges(slice: &Slice) -> Vec<AddressRange> {
    let incomplete = slice
        .chunks()
        .iter()
        .filter(|chunk| chunk.state < ChunkState::Complete);
    merge_ranges(incomplete.map(|chunk| chunk.range))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_merge_across_address_zero() {
        let ranges = [
            AddressRange::new(0, 5),
            AddressRange::new(u32::MAX, 1),
            AddressRange::new(3, 7),
        ];
        assert_eq!(merge_ranges(ranges), [AddressRange::new(u32::MAX, 11)]);
        assert_eq!(merge_ranges([]), []);
        assert_eq!(
            merge_ranges([ranges[0], ranges[0].complement()]),
            [AddressRange::FULL]
        );
    }
}
