//! Detects another running process with this peer's key, as on a copy of its data directory.
//!
//! Each of the two supersedes the other's peer record whenever it sees one, so these conflicts never end.
//! The records of an earlier process cause only a few, directly after the start.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::PeerRecord;
use super::timing::DETECTION_TIME;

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

    pub(super) fn find_duplicate(&self, now: Instant) -> Option<Arc<PeerRecord>> {
        let series = self.get_current_series(now)?;
        (series.conflict_count >= MIN_CONFLICT_COUNT
            && series.latest_at - series.started_at >= DETECTION_TIME)
            .then(|| series.latest_record.clone())
    }
}
