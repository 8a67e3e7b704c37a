//! The state of each address of the slice, and since when it has had it. It performs no I/O.

use lumen_core::ranges::{limit_fragmentation, merge_ranges, subtract_ranges};
use lumen_core::{AddressRange, Chunk, ChunkState, RingMap, Slice};

/// Promotions split the ranges below a state into at most this many. Records that cannot be stored yet
/// would otherwise cause a chunk each, and neighbors refuse a peer record with over 256.
const MAX_UNPROMOTED_RANGE_COUNT: usize = 32;

/// The sequence number of a change. A result counts only if its work began after every change that
/// could invalidate it, so nothing depends on the order in which results arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SliceVersion(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ChunkEntry {
    state: ChunkState,
    state_since: SliceVersion,
    covered_since: SliceVersion,
    /// A catch-up that began earlier does not count.
    reset_at: SliceVersion,
    /// Whether the store has refused a record or lost its quorum since its last catch-up.
    is_lagging: bool,
    is_quorum_missing: bool,
}

impl ChunkEntry {
    fn get_advertised_state(&self) -> ChunkState {
        match self.is_quorum_missing {
            true => self.state.min(ChunkState::Partial),
            false => self.state,
        }
    }

    fn get_reported_state(&self) -> ChunkState {
        match self.is_lagging {
            true => self.state.min(ChunkState::Partial),
            false => self.state,
        }
    }
}

/// A catch-up can finish for any part of a chunk, so states are kept for arbitrary ranges.
pub(super) struct ChunkTable {
    range: AddressRange,
    entries: RingMap<ChunkEntry>,
    version: SliceVersion,
    grown_at: SliceVersion,
}

impl Default for ChunkTable {
    fn default() -> Self {
        Self {
            range: AddressRange::EMPTY,
            entries: RingMap::default(),
            version: SliceVersion::default(),
            grown_at: SliceVersion::default(),
        }
    }
}

impl ChunkTable {
    pub fn range(&self) -> AddressRange {
        self.range
    }

    pub fn version(&self) -> SliceVersion {
        self.version
    }

    /// Whether an address joined the slice after `version`.
    pub fn has_grown_since(&self, version: SliceVersion) -> bool {
        self.grown_at > version
    }

    /// Added addresses are `Syncing`.
    pub fn set_range(&mut self, range: AddressRange) {
        let version = self.advance_version();
        self.entries.remove(range.complement());
        for added in range.subtract(std::mem::replace(&mut self.range, range)) {
            self.grown_at = version;
            let entry = ChunkEntry {
                state: ChunkState::Syncing,
                state_since: version,
                covered_since: version,
                reset_at: version,
                is_lagging: false,
                is_quorum_missing: false,
            };
            self.entries.insert(added, entry);
        }
    }

    /// Returns `range` to `Syncing`. Its running catch-ups no longer count.
    pub fn reset_range(&mut self, range: AddressRange) {
        let version = self.advance_version();
        self.entries.update_range(range, |entry| {
            (entry.state, entry.state_since, entry.reset_at) =
                (ChunkState::Syncing, version, version);
        });
    }

    /// Records that `range` has lost its quorum, so that it needs another catch-up.
    pub fn record_quorum_loss(&mut self, range: AddressRange) {
        let version = self.advance_version();
        self.entries.update_range(range, |entry| {
            (entry.is_lagging, entry.is_quorum_missing, entry.state_since) = (true, true, version);
            // A first attempt without a quorum must still end the state `Syncing`.
            if entry.state > ChunkState::Syncing {
                entry.reset_at = version;
            }
        });
    }

    pub fn record_quorum_return(&mut self, range: AddressRange) {
        let version = self.advance_version();
        self.entries.update_range(range, |entry| {
            if entry.is_quorum_missing {
                (entry.is_quorum_missing, entry.state_since) = (false, version);
            }
        });
    }

    /// Records that the store lacks a record of `range` that it was offered.
    pub fn mark_as_lagging(&mut self, range: AddressRange) {
        let version = self.advance_version();
        (self.entries).update_range(range, |it| (it.is_lagging, it.reset_at) = (true, version));
    }

    /// Advertises `range` as `Complete` wherever it has a quorum, although it still needs a catch-up.
    pub fn promote_as_lagging(&mut self, range: AddressRange) {
        let version = self.advance_version();
        self.entries.update_range(range, |entry| {
            if entry.state < ChunkState::Complete && !entry.is_quorum_missing {
                (entry.state, entry.state_since, entry.is_lagging) =
                    (ChunkState::Complete, version, true);
            }
        });
    }

    /// Raises `ranges` to `state`, except where they were reset after `started_at`, and except those
    /// that would exceed [`MAX_UNPROMOTED_RANGE_COUNT`].
    pub fn promote_ranges(
        &mut self,
        ranges: impl IntoIterator<Item = AddressRange>,
        started_at: SliceVersion,
        state: ChunkState,
    ) {
        let chunks = self.iter_chunks(ChunkEntry::get_reported_state);
        let promoted = chunks.filter_map(|chunk| (chunk.state >= state).then_some(chunk.range));
        let pending = subtract_ranges(vec![self.range], promoted);
        for range in limit_fragmentation(&pending, merge_ranges(ranges), MAX_UNPROMOTED_RANGE_COUNT)
        {
            self.promote_range(range, started_at, state);
        }
    }

    fn promote_range(&mut self, range: AddressRange, started_at: SliceVersion, state: ChunkState) {
        let version = self.advance_version();
        self.entries.update_range(range, |entry| {
            if entry.reset_at <= started_at {
                if entry.get_advertised_state() < state {
                    (entry.state, entry.state_since) = (state, version);
                }
                if state == ChunkState::Complete {
                    (entry.is_lagging, entry.is_quorum_missing) = (false, false);
                }
            }
        });
    }

    /// The slice that other peers see. A lagging range with a quorum is `Complete` in it: otherwise no peer of
    /// a full network could confirm a handoff, which is what makes room.
    pub fn build_slice(&self) -> Slice {
        Slice::from_chunks(self.iter_chunks(ChunkEntry::get_advertised_state))
    }

    /// The slice that users see, in which a lagging range is at most `Partial`.
    pub fn build_reported_slice(&self) -> Slice {
        Slice::from_chunks(self.iter_chunks(ChunkEntry::get_reported_state))
    }

    /// The chunks covered without interruption since `version`, each with a state that it has had since.
    pub fn list_chunks_since(&self, version: SliceVersion) -> Vec<Chunk> {
        let entries = self.entries.iter_range(self.range);
        let states = RingMap::from_iter(
            (entries.filter(|(_, entry)| entry.covered_since <= version)).map(|(range, entry)| {
                match entry.state_since <= version {
                    true => (range, entry.get_advertised_state()),
                    false => (range, ChunkState::Syncing),
                }
            }),
        );
        let to_chunk = |(range, &state)| Chunk { range, state };
        states.iter_range(self.range).map(to_chunk).collect()
    }

    /// The ranges whose reported state is `state`.
    pub fn list_ranges(&self, state: ChunkState) -> Vec<AddressRange> {
        let chunks = self.iter_chunks(ChunkEntry::get_reported_state);
        merge_ranges(chunks.filter_map(|chunk| (chunk.state == state).then_some(chunk.range)))
    }

    /// The ranges that may have a quorum, and have not been complete since they were `Syncing`.
    pub fn list_unfetched_ranges(&self) -> Vec<AddressRange> {
        let entries = self.entries.iter_range(self.range);
        let entries =
            entries.filter(|(_, it)| it.state < ChunkState::Complete && !it.is_quorum_missing);
        merge_ranges(entries.map(|(range, _)| range))
    }

    /// The ranges that need a catch-up, unless one has been tried and the quorum is still missing.
    pub fn list_due_ranges(&self) -> Vec<AddressRange> {
        let is_due = |entry: &ChunkEntry| match entry.get_reported_state() {
            ChunkState::Syncing => true,
            ChunkState::Partial => !entry.is_quorum_missing,
            ChunkState::Complete => false,
        };
        let entries = self.entries.iter_range(self.range);
        merge_ranges(entries.filter_map(|(range, entry)| is_due(entry).then_some(range)))
    }

    /// The ranges that have been complete, and have since refused a record or lost their quorum.
    pub fn list_lagging_ranges(&self) -> Vec<AddressRange> {
        let entries = self.entries.iter_range(self.range);
        let entries = entries.filter(|(_, it)| it.state == ChunkState::Complete && it.is_lagging);
        merge_ranges(entries.map(|(range, _)| range))
    }

    /// Whether every address has been complete since its latest reset, whatever its quorum is now.
    pub fn has_been_complete(&self) -> bool {
        (self.entries.iter_range(self.range)).all(|(_, entry)| entry.state == ChunkState::Complete)
    }

    pub fn is_any_quorum_missing(&self) -> bool {
        (self.entries.iter_range(self.range)).any(|(_, entry)| entry.is_quorum_missing)
    }

    fn iter_chunks(&self, get_state: fn(&ChunkEntry) -> ChunkState) -> impl Iterator<Item = Chunk> {
        (self.entries.iter_range(self.range)).map(move |(range, entry)| Chunk {
            range,
            state: get_state(entry),
        })
    }

    fn advance_version(&mut self) -> SliceVersion {
        self.version.0 += 1;
        self.version
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::ChunkState::{Complete, Partial, Syncing};

    use super::*;

    const FIRST: AddressRange = AddressRange::new(0, 10);
    const SECOND: AddressRange = AddressRange::new(10, 10);
    const BOTH: AddressRange = AddressRange::new(0, 20);

    fn create_table(range: AddressRange, state: ChunkState) -> ChunkTable {
        let mut table = ChunkTable::default();
        table.set_range(range);
        table.promote_range(range, table.version(), state);
        table
    }

    #[test]
    fn catch_up_counts_only_where_nothing_was_reset_since_its_start() {
        let resets: [fn(&mut ChunkTable); 4] = [
            |table| table.reset_range(SECOND),
            |table| table.record_quorum_loss(SECOND),
            |table| table.mark_as_lagging(SECOND),
            |table| [FIRST, BOTH].into_iter().for_each(|it| table.set_range(it)),
        ];
        for reset in resets {
            let mut table = create_table(BOTH, Partial);
            let started_at = table.version();
            reset(&mut table);
            table.promote_range(BOTH, started_at, Complete);
            assert_eq!(table.list_ranges(Complete), [FIRST]);
            table.promote_range(BOTH, table.version(), Complete);
            assert_eq!(table.list_ranges(Complete), [BOTH]);
        }
    }

    #[test]
    fn missing_quorum_does_not_keep_a_range_syncing() {
        let mut table = create_table(BOTH, Syncing);
        let started_at = table.version();
        table.record_quorum_loss(BOTH);
        table.promote_range(BOTH, started_at, Partial);
        assert_eq!(table.list_ranges(Partial), [BOTH]);
    }

    #[test]
    fn lagging_range_is_advertised_as_complete_and_reported_as_partial() {
        let mut table = create_table(BOTH, Complete);
        table.mark_as_lagging(SECOND);
        table.promote_range(BOTH, table.version(), Partial);
        assert_eq!(table.build_slice(), Slice::with_state(BOTH, Complete));
        assert_eq!(table.list_ranges(Partial), [SECOND]);
    }

    #[test]
    fn range_whose_quorum_has_returned_is_lagging() {
        let mut table = create_table(BOTH, Complete);
        table.record_quorum_loss(BOTH);
        assert_eq!(table.build_slice(), Slice::with_state(BOTH, Partial));
        assert_eq!(table.list_due_ranges(), []);
        table.record_quorum_return(BOTH);
        assert_eq!(table.build_slice(), Slice::with_state(BOTH, Complete));
        assert_eq!(table.list_ranges(Partial), [BOTH]);
    }

    #[test]
    fn chunks_since_a_version_omit_later_growth_and_promotions() {
        let mut table = create_table(FIRST, Partial);
        let version = table.version();
        let list_chunks = |state| Slice::with_state(FIRST, state).chunks().to_vec();
        assert_eq!(table.list_chunks_since(version), list_chunks(Partial));
        table.set_range(BOTH);
        table.promote_range(BOTH, table.version(), Complete);
        assert_eq!(table.list_chunks_since(version), list_chunks(Syncing));
        assert!(table.has_grown_since(version));
    }
}
