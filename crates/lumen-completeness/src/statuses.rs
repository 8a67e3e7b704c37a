//! The state of each address of the slice, and since when it has had it.

use std::time::Duration;

use lumen_core::{AddressRange, Chunk, ChunkState, RingMap, Slice};

/// The sequence number of a change. Evidence counts only if it was gathered after every change
/// that could invalidate it, so no result depends on the order in which messages arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version(pub(crate) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Status {
    pub state: ChunkState,
    pub state_since: Version,
    pub covered_since: Version,
    /// Rounds that started earlier do not count.
    pub reset_at: Version,
    /// Since the store became complete or was last checked, it has refused a record, or has lost a
    /// holder while it had no recent round.
    pub is_lagging: bool,
    /// The store is complete, and has met a lineage that it does not continue.
    pub has_open_claim: bool,
    /// The store had no replica when the address joined the slice, and has acknowledged no write since.
    pub is_new: bool,
}

impl Status {
    /// Whether the address needs rounds with a quorum of its holders.
    pub fn is_pending(&self) -> bool {
        self.state < ChunkState::Complete || self.is_lagging || self.has_open_claim
    }
}

/// A round can finish for any part of a chunk, so states are kept for arbitrary ranges.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Statuses {
    pub range: AddressRange,
    pub by_address: RingMap<Status>,
    /// When the latest successful round with a complete holder, or with a quorum, started.
    pub reconciled_at: RingMap<Duration>,
    pub version: Version,
    pub grown_at: Version,
}

impl Default for Statuses {
    fn default() -> Self {
        Self {
            range: AddressRange::EMPTY,
            by_address: RingMap::default(),
            reconciled_at: RingMap::default(),
            version: Version::default(),
            grown_at: Version::default(),
        }
    }
}

impl Statuses {
    pub fn advance_version(&mut self) -> Version {
        self.version.0 += 1;
        self.version
    }

    /// Added addresses are `syncing`.
    pub fn resize(&mut self, range: AddressRange) {
        let version = self.advance_version();
        self.by_address.remove(range.complement());
        self.reconciled_at.remove(range.complement());
        for added in range.subtract(std::mem::replace(&mut self.range, range)) {
            self.grown_at = version;
            let status = Status {
                state: ChunkState::Syncing,
                state_since: version,
                covered_since: version,
                reset_at: version,
                is_lagging: false,
                has_open_claim: false,
                is_new: false,
            };
            self.by_address.insert(added, status);
        }
    }

    /// Invalidates the running rounds in `range`, and applies `update`.
    pub fn reset_range(&mut self, range: AddressRange, update: impl Fn(&mut Status, Version)) {
        let version = self.advance_version();
        self.by_address.update_range(range, |status| {
            status.reset_at = version;
            update(status, version);
        });
    }

    /// Raises the addresses of `chunk` to its state. `Complete` also ends a veto.
    pub fn promote_chunk(&mut self, chunk: Chunk, version: Version) {
        self.by_address.update_range(chunk.range, |status| {
            status.is_lagging &= chunk.state < ChunkState::Complete;
            status.has_open_claim &= chunk.state < ChunkState::Complete;
            status.is_new = false;
            if status.state < chunk.state {
                (status.state, status.state_since) = (chunk.state, version);
            }
        });
    }

    /// The parts of `range` whose status satisfies `predicate`.
    pub fn list_ranges(
        &self,
        range: AddressRange,
        predicate: impl Fn(&Status) -> bool,
    ) -> Vec<AddressRange> {
        let parts = self.by_address.iter_range(range);
        lumen_core::ranges::merge_ranges(
            parts.filter_map(|(part, status)| predicate(status).then_some(part)),
        )
    }

    pub fn build_slice(&self, get_state: impl Fn(&Status) -> ChunkState) -> Slice {
        let parts = self.by_address.iter_range(self.range);
        Slice::from_chunks(parts.map(|(range, status)| Chunk {
            range,
            state: get_state(status),
        }))
    }

    pub fn list_chunks_since(&self, version: Version) -> Vec<Chunk> {
        let mut chunks: Vec<Chunk> = Vec::new();
        let parts = self.by_address.iter_range(self.range);
        for (range, status) in parts.filter(|(_, status)| status.covered_since <= version) {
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
}
