//! Set operations on lists of address ranges.

use std::cmp::Reverse;

use crate::{AddressRange, Chunk, ChunkState, RING_LENGTH, RingMap, Slice};

/// Further chunks in a remote peer's list are ignored.
pub const MAX_CHUNK_COUNT: usize = 1024;

/// A set of addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RangeSet(RingMap<()>);

impl FromIterator<AddressRange> for RangeSet {
    fn from_iter<I: IntoIterator<Item = AddressRange>>(ranges: I) -> Self {
        Self(ranges.into_iter().map(|range| (range, ())).collect())
    }
}

impl RangeSet {
    /// Adds the addresses of `range`.
    pub fn insert(&mut self, range: AddressRange) {
        self.0.insert(range, ());
    }

    /// Removes the addresses of `range`.
    pub fn remove(&mut self, range: AddressRange) {
        self.0.remove(range);
    }

    /// Whether the set has no address.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// The ranges in ascending order. None wraps across address 0.
    pub fn iter(&self) -> impl Iterator<Item = AddressRange> {
        self.iter_overlaps(AddressRange::FULL)
    }

    /// The parts of `range` that are in the set. None wraps across address 0.
    pub fn iter_overlaps(&self, range: AddressRange) -> impl Iterator<Item = AddressRange> {
        self.0.iter_range(range).map(|(part, ())| part)
    }

    /// The set as the fewest ranges.
    pub fn list_ranges(&self) -> Vec<AddressRange> {
        let mut ranges = Vec::from_iter(self.iter());
        if let [first, .., last] = &mut ranges[..]
            && last.end() == first.start()
        {
            *first = AddressRange::new(last.start(), last.length() + first.length());
            ranges.pop();
        }
        ranges
    }
}

/// The parts of `ranges` that lie outside every range of `removed`.
pub fn subtract_ranges(
    ranges: Vec<AddressRange>,
    removed: impl IntoIterator<Item = AddressRange>,
) -> Vec<AddressRange> {
    let mut removed = removed.into_iter().filter(|it| !it.is_empty()).peekable();
    // The whole ring has no start, so no remaining part of it is split.
    let ring_remainder = removed.peek().map(|first| first.complement());
    let removed = RangeSet::from_iter(removed);
    let mut parts = Vec::new();
    for range in ranges {
        let range = (ring_remainder.filter(|_| range == AddressRange::FULL)).unwrap_or(range);
        let first_index = parts.len();
        for gap in removed.0.iter_gaps(range) {
            match &mut parts[first_index..] {
                [.., last] if AddressRange::end(*last) == gap.start() => {
                    *last = AddressRange::new(last.start(), last.length() + gap.length());
                }
                _ => parts.push(gap),
            }
        }
    }
    parts
}

/// The union of `ranges` as the fewest ranges.
pub fn merge_ranges(ranges: impl IntoIterator<Item = AddressRange>) -> Vec<AddressRange> {
    let gaps = subtract_ranges(vec![AddressRange::FULL], ranges);
    subtract_ranges(vec![AddressRange::FULL], gaps)
}

/// Those of `finished` whose subtraction from `pending` leaves at most `max_count` ranges, or no more than
/// before. Of those that split a pending range, it prefers the longest. Both lists must be merged.
pub fn limit_fragmentation(
    pending: &[AddressRange],
    finished: Vec<AddressRange>,
    max_count: usize,
) -> Vec<AddressRange> {
    let (mut splitting, mut others): (Vec<_>, Vec<_>) = finished.into_iter().partition(|range| {
        let length = RING_LENGTH.min(range.length() + 2);
        let extended = AddressRange::new(range.start().wrapping_sub(1), length);
        *range != AddressRange::FULL && pending.iter().any(|it| it.contains_range(extended))
    });
    splitting.sort_by_key(|range| Reverse(range.length()));
    splitting.truncate(max_count.saturating_sub(pending.len()));
    others.extend(splitting);
    others
}

/// Splits `range` so that each part lies wholly inside or outside each of `others`.
pub fn split_at_boundaries(
    range: AddressRange,
    others: impl IntoIterator<Item = AddressRange>,
) -> Vec<AddressRange> {
    let mut offsets: Vec<u64> = others
        .into_iter()
        .flat_map(|other| [other.start(), other.end()])
        .map(|boundary| u64::from(boundary.wrapping_sub(range.start())))
        .filter(|&offset| offset < range.length())
        .chain([0, range.length()])
        .collect();
    offsets.sort_unstable();
    offsets.dedup();
    let to_part = |pair: &[u64]| {
        AddressRange::new(
            range.start().wrapping_add(pair[0] as u32),
            pair[1] - pair[0],
        )
    };
    offsets.windows(2).map(to_part).collect()
}

/// The parts of `chunks` that lie in `ranges`.
pub fn clip_chunks(chunks: &[Chunk], ranges: &[AddressRange]) -> Vec<Chunk> {
    let mut clipped = Vec::new();
    for chunk in chunks.iter().take(MAX_CHUNK_COUNT) {
        let parts = ranges.iter().flat_map(|range| range.intersect(chunk.range));
        clipped.extend(parts.map(|range| Chunk { range, ..*chunk }));
    }
    clipped
}

/// The ranges in which the holder of `chunks` is complete.
pub fn iter_complete_ranges(chunks: &[Chunk]) -> impl Iterator<Item = AddressRange> {
    iter_ranges_from_state(chunks, ChunkState::Complete)
}

/// The ranges in which the holder of `chunks` acknowledges writes.
pub fn iter_acknowledging_ranges(chunks: &[Chunk]) -> impl Iterator<Item = AddressRange> {
    iter_ranges_from_state(chunks, ChunkState::Partial)
}

fn iter_ranges_from_state(
    chunks: &[Chunk],
    min_state: ChunkState,
) -> impl Iterator<Item = AddressRange> {
    chunks
        .iter()
        .filter(move |chunk| chunk.state >= min_state)
        .map(|chunk| chunk.range)
}

/// The parts of `slice` that are below `Complete`.
pub fn get_incomplete_ranges(slice: &Slice) -> Vec<AddressRange> {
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
    fn subtraction_of_many_ranges_equals_that_of_one_after_another() {
        let starts = [0, 7, 1 << 31, u32::MAX - 6];
        let lengths = [0, 7, 1 << 31, (1 << 32) - 7, 1 << 32];
        let ranges = starts.map(|start| lengths.map(|length| AddressRange::new(start, length)));
        let ranges = ranges.as_flattened();
        for range in ranges {
            for (&first, &second) in ranges
                .iter()
                .flat_map(|it| std::iter::repeat(it).zip(ranges))
            {
                let expected = range.subtract(first).flat_map(|it| it.subtract(second));
                let actual = subtract_ranges(vec![*range], [first, second]);
                assert_eq!(
                    actual,
                    Vec::from_iter(expected),
                    "{range:?}, {first:?}, {second:?}"
                );
            }
        }
        let addresses = (0..200_000).map(|index| AddressRange::new(2 * index, 1));
        assert_eq!(merge_ranges(addresses).len(), 200_000);
    }

    #[test]
    fn fragmentation_limit_omits_only_the_shortest_splitting_ranges() {
        let pending = [AddressRange::new(0, 100), AddressRange::new(200, 100)];
        let [prefix, short, long, bridge] =
            [(0, 1), (10, 2), (20, 30), (99, 102)].map(|it| AddressRange::new(it.0, it.1));
        let limit = |count| limit_fragmentation(&pending, vec![prefix, short, long, bridge], count);
        assert_eq!(limit(1), [prefix, bridge]);
        assert_eq!(limit(3), [prefix, bridge, long]);
        assert_eq!(limit(4), [prefix, bridge, long, short]);
    }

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
