//! Detects another running process with this peer's key, as on a copy of its data directory.
//!
//! Each of the two supersedes the other's peer record whenever it sees one, so these conflicts never end.
//! The records of an earlier process cause only a few, directly after the start.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::Problem;
use tokio::time::Instant;

use super::timing::DETECTION_TIME;
use super::{Membership, PeerRecord};

const MIN_CONFLICT_COUNT: u32 = 4;
/// A series of conflicts ends after this long without one.
const SERIES_TIMEOUT: Duration = Duration::from_secs(90);

struct ConflictSeries {
    started_at: Instant,
    latest_at: Instant,
    conflict_count: u32,
    latest_record: Arc<PeerRecord>,
}

#[derive(Default)]
pub(super) struct DuplicateDetector(Option<ConflictSeries>);

impl DuplicateDetector {
    /// Takes a verified `record` with the own key that supersedes this process's record.
    pub fn add_conflict(&mut self, record: Arc<PeerRecord>, now: Instant) {
        let series = self.get_current_series(now);
        self.0 = Some(ConflictSeries {
            started_at: series.map_or(now, |series| series.started_at),
            latest_at: now,
            conflict_count: series.map_or(1, |series| series.conflict_count.saturating_add(1)),
            latest_record: record,
        });
    }

    fn get_current_series(&self, now: Instant) -> Option<&ConflictSeries> {
        (self.0.as_ref()).filter(|series| now - series.latest_at < SERIES_TIMEOUT)
    }

    fn find_duplicate(&self, now: Instant) -> Option<Arc<PeerRecord>> {
        let series = self.get_current_series(now)?;
        (series.conflict_count >= MIN_CONFLICT_COUNT
            && series.latest_at - series.started_at >= DETECTION_TIME)
            .then(|| series.latest_record.clone())
    }
}

impl Membership {
    /// The problem `duplicate_peer`, while another process runs with this peer's key.
    pub fn find_duplicate_problem(&self) -> Option<Problem> {
        let record = self
            .state
            .lock()
            .duplicates
            .find_duplicate(Instant::now())?;
        let message = format!(
            "Another running peer, with machine ID {:?} and addresses {:?}, has this peer's ID, because \
            its data directory is a copy of this one. Other peers reach only one of the two at a time. \
            Stop one once it has no pending writes, and start it with `--join` in an empty data directory.",
            record.machine_id, record.address.socket_addresses
        );
        Some(Problem::new("duplicate_peer", message))
    }
}
