//! Exposes a store that was set back to an old image, however recent that image is.
//!
//! A log only grows, so each process opens it at or after the end that any earlier one has reported.

use std::collections::BTreeMap;

use lumen_core::{MIN_RECORD_BYTES, PeerId, Timestamp};
use serde::{Deserialize, Serialize};

/// The processes of one peer that are kept.
const MAX_PROCESS_COUNT: usize = 3;

/// The number of a log file, and an offset in it.
pub type LogPosition = (u32, u64);

/// The part of its log that one process has made durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogExtent {
    /// Random for each process.
    pub process_id: u32,
    /// The end of the log when the process opened it.
    pub start: LogPosition,
    /// The end of the log at `time`.
    pub end: LogPosition,
    /// The time of the process's claim clock.
    pub time: Timestamp,
}

impl LogExtent {
    /// Whether a record fits between `position` and `end`. A power loss can drop a shorter tail,
    /// and a new file that has nothing else.
    fn has_record_after(&self, (file_number, offset): LogPosition) -> bool {
        match self.end.0.checked_sub(file_number) {
            None => false,
            Some(0) => self.end.1.saturating_sub(offset) >= MIN_RECORD_BYTES as u64,
            Some(1) => self.end.1 >= MIN_RECORD_BYTES as u64,
            Some(_) => true,
        }
    }
}

/// The latest known extent of each process, by peer, in the order of their arrival.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LogExtents {
    known: BTreeMap<PeerId, Vec<LogExtent>>,
    /// The extent in each peer's latest response, and the own one.
    current: BTreeMap<PeerId, LogExtent>,
}

impl LogExtents {
    /// Notes that `extent` is from the process of `peer_id` that runs now.
    pub fn set_current(&mut self, peer_id: PeerId, extent: LogExtent) {
        self.current.insert(peer_id, extent);
        self.insert_extent(peer_id, extent);
    }

    pub fn get_current(&self, peer_id: PeerId) -> Option<LogExtent> {
        self.current.get(&peer_id).copied()
    }

    pub fn insert_extent(&mut self, peer_id: PeerId, extent: LogExtent) {
        let extents = self.known.entry(peer_id).or_default();
        let supersedes =
            |later: &LogExtent, earlier: &LogExtent| match later.process_id == earlier.process_id {
                true => (later.end, later.time) >= (earlier.end, earlier.time),
                false => !earlier.has_record_after(later.start) && later.time >= earlier.time,
            };
        if !extents.iter().any(|it| supersedes(it, &extent)) {
            extents.retain(|it| !supersedes(&extent, it));
            extents.push(extent);
            extents.drain(..extents.len().saturating_sub(MAX_PROCESS_COUNT));
        }
    }

    /// The latest time at which `peer_id` had a part of its log that its current process lacks.
    pub fn find_loss_time(&self, peer_id: PeerId) -> Option<Timestamp> {
        let current = self.current.get(&peer_id)?;
        (self.known.get(&peer_id)?.iter())
            .filter(|it| it.process_id != current.process_id && it.has_record_after(current.start))
            .map(|it| it.time)
            .max()
    }

    /// Whether a known extent of `peer_id` exposes its current process, or has not been compared with it.
    pub fn may_expose_peer(&self, peer_id: PeerId) -> bool {
        self.known.contains_key(&peer_id)
            && (!self.current.contains_key(&peer_id) || self.find_loss_time(peer_id).is_some())
    }

    pub fn list_extents(
        &self,
        peer_ids: impl IntoIterator<Item = PeerId>,
    ) -> Vec<(PeerId, LogExtent)> {
        let iter_extents =
            |id| (self.known.get(&id).into_iter().flatten()).map(move |extent| (id, *extent));
        peer_ids.into_iter().flat_map(iter_extents).collect()
    }

    pub fn count_peers(&self) -> usize {
        self.known.len()
    }

    pub fn retain_peers(&mut self, predicate: impl Fn(&PeerId) -> bool) {
        self.known.retain(|peer_id, _| predicate(peer_id));
        self.current.retain(|peer_id, _| predicate(peer_id));
    }
}
