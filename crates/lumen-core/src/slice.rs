//! A peer's slice as its neighbors see it.

use serde::{Deserialize, Serialize};

use crate::{Address, AddressRange, RING_LENGTH};

/// How far a chunk is reconciled, ordered from least to most advanced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum ChunkState {
    /// Not reconciled since start, resume, isolation, growth or detected damage. Serves records.
    Syncing,
    /// Reconciled with every reachable holder, none of which was complete. Also acknowledges
    /// writes.
    Partial,
    /// Reconciled with a complete holder, or founded the network. Also confirms absence and
    /// handoff.
    Complete,
}

/// A part of a slice with one state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Chunk {
    /// The chunk's addresses.
    pub range: AddressRange,
    /// The chunk's state.
    pub state: ChunkState,
}

/// A contiguous address range with a state for each address. Adjacent chunks of equal state are
/// merged, so a settled slice serializes to about 12 bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Chunk>")]
pub struct Slice(Vec<Chunk>);

impl From<Vec<Chunk>> for Slice {
    fn from(chunks: Vec<Chunk>) -> Self {
        Self::from_chunks(chunks)
    }
}

impl Slice {
    /// Builds a slice from chunks in clockwise order. The slice ends before the first chunk that
    /// is not adjacent to its predecessor.
    pub fn from_chunks(chunks: impl IntoIterator<Item = Chunk>) -> Self {
        let mut merged: Vec<Chunk> = Vec::new();
        let mut total_length = 0;
        for chunk in chunks.into_iter().filter(|chunk| !chunk.range.is_empty()) {
            total_length += chunk.range.length();
            match merged.last_mut() {
                Some(last)
                    if last.range.end() != chunk.range.start() || total_length > RING_LENGTH =>
                {
                    break;
                }
                Some(last) if last.state == chunk.state => {
                    let length = last.range.length() + chunk.range.length();
                    last.range = AddressRange::new(last.range.start(), length);
                }
                _ => merged.push(chunk),
            }
        }
        merged.shrink_to_fit();
        Self(merged)
    }

    /// A slice whose addresses all have one state.
    pub fn with_state(range: AddressRange, state: ChunkState) -> Self {
        Self::from_chunks([Chunk { range, state }])
    }

    /// The merged chunks in clockwise order.
    pub fn chunks(&self) -> &[Chunk] {
        &self.0
    }

    /// Every address of the slice, in any state.
    pub fn range(&self) -> AddressRange {
        let length = self.0.iter().map(|chunk| chunk.range.length()).sum();
        AddressRange::new(
            self.0.first().map_or(0, |chunk| chunk.range.start()),
            length,
        )
    }

    /// The state of `address`, or `None` outside the slice.
    pub fn get_state_at(&self, address: Address) -> Option<ChunkState> {
        self.0
            .iter()
            .find(|chunk| chunk.range.contains(address))
            .map(|chunk| chunk.state)
    }

    /// The least advanced state in `range`, or `None` if `range` is empty or not wholly covered.
    pub fn get_lowest_state(&self, range: AddressRange) -> Option<ChunkState> {
        let overlapping = self.0.iter().filter(|chunk| chunk.range.overlaps(range));
        overlapping
            .map(|chunk| chunk.state)
            .min()
            .filter(|_| self.range().contains_range(range))
    }
}
