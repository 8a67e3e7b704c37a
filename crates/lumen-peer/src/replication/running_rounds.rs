//! The running rounds of both roles, and the bound on those that download one backlog.
//!
//! Every holder would otherwise discover and offer the same records over the same slow link.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, PeerId, Slice};
use lumen_net::FairQuota;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::monitor::RoundMonitor;
use crate::slice::SliceManager;

/// The long downloads of one address. More than one, so that a slow source does not idle the link.
const MAX_DOWNLOAD_COUNT: usize = 3;
/// A round is a long download once it has lasted this long and received this much.
const MIN_DOWNLOAD_DURATION: Duration = Duration::from_secs(5);
const MIN_DOWNLOAD_BYTES: u64 = 8 << 10;
/// At this interval a new round may replace the oldest download, because all sources may be slow.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(90);
const MAX_SERVED_ROUNDS: usize = 64;
/// Enough for one source to serve all work units of a catch-up at once.
pub(super) const MAX_SERVED_ROUNDS_PER_PEER: usize = 24;

struct RunningRoundEntry {
    peer_id: PeerId,
    range: AddressRange,
    monitor: Arc<RoundMonitor>,
}

impl RunningRoundEntry {
    fn is_long_download(&self) -> bool {
        self.monitor.get_duration() >= MIN_DOWNLOAD_DURATION
            && self.monitor.get_received_bytes() >= MIN_DOWNLOAD_BYTES
    }
}

/// The rounds that reconcile in both directions, oldest first.
#[derive(Default)]
pub(super) struct RunningRounds(Mutex<Vec<RunningRoundEntry>>);

/// Lists a round until it is dropped.
pub(super) struct RoundRegistration<'a> {
    rounds: &'a RunningRounds,
    range: AddressRange,
    monitor: &'a Arc<RoundMonitor>,
}

impl RunningRounds {
    pub fn register_round<'a>(
        &'a self,
        peer_id: PeerId,
        range: AddressRange,
        monitor: &'a Arc<RoundMonitor>,
    ) -> RoundRegistration<'a> {
        self.0.lock().push(RunningRoundEntry {
            peer_id,
            range,
            monitor: monitor.clone(),
        });
        RoundRegistration {
            rounds: self,
            range,
            monitor,
        }
    }

    /// Whether a background round of `range` with `peer_id` would repeat the work of running ones.
    pub fn is_redundant(&self, peer_id: PeerId, range: AddressRange) -> bool {
        let entries = self.0.lock();
        let overlapping = || entries.iter().filter(|entry| entry.range.overlaps(range));
        let downloads = || overlapping().filter(|entry| entry.is_long_download());
        downloads().any(|entry| entry.peer_id == peer_id)
            || downloads().count() >= MAX_DOWNLOAD_COUNT
                && overlapping().any(|entry| entry.monitor.get_duration() < REPLACEMENT_INTERVAL)
    }
}

impl RoundRegistration<'_> {
    /// Returns once a part of this round's range needs a catch-up, or this round is a long download and
    /// [`MAX_DOWNLOAD_COUNT`] later ones overlap it.
    pub async fn wait_for_replacement(&self, slice: &SliceManager) {
        let needs_catch_up = |slice: &Slice| {
            let mut chunks = slice.chunks().iter();
            chunks.any(|it| it.state == ChunkState::Syncing && it.range.overlaps(self.range))
        };
        let mut changes = slice.watch_slice();
        while !self.is_replaced() {
            let reset = changes.wait_for(needs_catch_up);
            if timeout(MIN_DOWNLOAD_DURATION, reset).await.is_ok() {
                return;
            }
        }
    }

    fn is_replaced(&self) -> bool {
        let entries = self.rounds.0.lock();
        let mut downloads = entries.iter().filter(|entry| entry.is_long_download());
        let own_entry = downloads.find(|entry| Arc::ptr_eq(&entry.monitor, self.monitor));
        own_entry.is_some_and(|own_entry| {
            let later = downloads.filter(|entry| entry.range.overlaps(own_entry.range));
            later.count() >= MAX_DOWNLOAD_COUNT
        })
    }
}

impl Drop for RoundRegistration<'_> {
    fn drop(&mut self) {
        (self.rounds.0.lock()).retain(|entry| !Arc::ptr_eq(&entry.monitor, self.monitor));
    }
}

/// The rounds that this peer now serves.
pub(super) type ServedRounds = FairQuota<MAX_SERVED_ROUNDS_PER_PEER, MAX_SERVED_ROUNDS>;
