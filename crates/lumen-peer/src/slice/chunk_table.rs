//! The state of each covered address, and since when it has had it.

use lumen_core::{Address, AddressRange, Chunk, ChunkState, Slice};
use tokio::time::Instant;

use lumen_core::RingMap;

/// A point in the history of the slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SliceVersion {
    change_count: u64,
    pub(super) time: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct AddressStatus {
    state: ChunkState,
    covered_since: SliceVersion,
    /// The latest event after which the address needed reconciling. Earlier rounds do not count.
    reset_at: SliceVersion,
    state_since: SliceVersion,
}

/// Chunk states with their history. A round can finish for any part of a chunk, so states are
/// kept for arbitrary ranges.
#[derive(Default)]
pub(super) struct ChunkTable {
    change_count: u64,
    grown_at: Option<SliceVersion>,
    statuses: RingMap<AddressStatus>,
}

impl ChunkTable {
    pub fn get_version(&self) -> SliceVersion {
        SliceVersion {
            change_count: self.change_count,
            time: Instant::now(),
        }
    }

    fn advance_version(&mut self) -> SliceVersion {
        self.change_count += 1;
        self.get_version()
    }

    /// Changes the covered range from `old_range` to `new_range`. Added addresses are `syncing`.
    pub fn resize(&mut self, old_range: AddressRange, new_range: AddressRange) {
        let version = self.advance_version();
        self.statuses.remove(new_range.complement());
        for added in new_range.subtract(old_range) {
            self.grown_at = Some(version);
            self.statuses.insert(
                added,
                AddressStatus {
                    state: ChunkState::Syncing,
                    covered_since: version,
                    reset_at: version,
                    state_since: version,
                },
            );
        }
    }

    pub fn has_grown_since(&self, version: SliceVersion) -> bool {
        self.grown_at > Some(version)
    }

    /// Whether an address of `range` joined the slice or returned to `syncing` after `version`.
    pub fn has_reset_since(&self, range: AddressRange, version: SliceVersion) -> bool {
        (self.statuses.iter_range(range)).any(|(_, status)| status.reset_at > version)
    }

    /// Returns `range` to `syncing`.
    pub fn reset_range(&mut self, range: AddressRange) {
        let version = self.advance_version();
        self.statuses.update_range(range, |status| {
            *status = AddressStatus {
                state: ChunkState::Syncing,
                reset_at: version,
                state_since: version,
                ..*status
            };
        });
    }

    /// Raises the addresses of `chunk` to its state, on evidence gathered after `evidence_version`.
    pub fn promote_chunk(&mut self, chunk: Chunk, evidence_version: SliceVersion) {
        let version = self.advance_version();
        self.statuses.update_range(chunk.range, |status| {
            if status.state < chunk.state && status.reset_at <= evidence_version {
                status.state = chunk.state;
                status.state_since = version;
            }
        });
    }

    pub fn build_slice(&self, range: AddressRange) -> Slice {
        Slice::from_chunks(
            self.statuses
                .iter_range(range)
                .map(|(range, status)| Chunk {
                    range,
                    state: status.state,
                }),
        )
    }

    /// The parts of `range` covered throughout since `version`. A state reached later counts as
    /// `syncing`.
    pub fn get_chunks_since(&self, range: AddressRange, version: SliceVersion) -> Vec<Chunk> {
        let mut chunks: Vec<Chunk> = Vec::new();
        for (range, status) in self
            .statuses
            .iter_range(range)
            .filter(|(_, status)| status.covered_since <= version)
        {
            let state = if status.state_since <= version {
                status.state
            } else {
                ChunkState::Syncing
            };
            match chunks.last_mut() {
                Some(last) if last.state == state && last.range.end() == range.start() => {
                    last.range =
                        AddressRange::new(last.range.start(), last.range.length() + range.length());
                }
                _ => chunks.push(Chunk { range, state }),
            }
        }
        chunks
    }

    pub fn is_complete_since(&self, address: Address, version: SliceVersion) -> bool {
        self.statuses.get(address).is_some_and(|status| {
            status.state == ChunkState::Complete && status.state_since <= version
        })
    }

    /// The chunks below `complete`, each with the time at which it entered its state.
    pub fn list_incomplete_chunks(&self) -> Vec<(Chunk, Instant)> {
        let incomplete = self
            .statuses
            .iter_range(AddressRange::FULL)
            .filter(|(_, status)| status.state < ChunkState::Complete);
        incomplete
            .map(|(range, status)| {
                (
                    Chunk {
                        range,
                        state: status.state,
                    },
                    status.state_since.time,
                )
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANGE: AddressRange = AddressRange::new(u32::MAX - 9, 20);
    const COMPLETE: Chunk = Chunk {
        range: RANGE,
        state: ChunkState::Complete,
    };

    fn create_table() -> ChunkTable {
        let mut table = ChunkTable::default();
        table.resize(AddressRange::EMPTY, RANGE);
        table
    }

    #[test]
    fn round_that_started_before_a_reset_completes_nothing_there() {
        let mut table = create_table();
        let version = table.get_version();
        table.reset_range(AddressRange::new(5, 1));
        table.promote_chunk(COMPLETE, version);
        let slice = table.build_slice(RANGE);
        assert_eq!(slice.get_state_at(4), Some(ChunkState::Complete));
        assert_eq!(slice.get_state_at(5), Some(ChunkState::Syncing));
        assert!(!table.is_complete_since(4, version));
    }

    #[test]
    fn range_that_was_withdrawn_and_regained_confirms_nothing() {
        let mut table = create_table();
        table.promote_chunk(COMPLETE, table.get_version());
        let version = table.get_version();
        assert_eq!(table.get_chunks_since(RANGE, version), [COMPLETE]);
        table.resize(RANGE, AddressRange::EMPTY);
        table.resize(AddressRange::EMPTY, RANGE);
        table.promote_chunk(COMPLETE, table.get_version());
        assert_eq!(table.get_chunks_since(RANGE, version), []);
        assert!(table.has_grown_since(version));
    }
}
