//! `leave`: withdraws the slice and waits until handoff has confirmed every record, own ones included.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::AddressRange;
use lumen_store::AddressLog;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::RwLockReadGuard;
use tokio::time::{Instant, sleep};

use super::queue::{MIN_INTERVAL, RepairTask};
use super::{Departure, Repair};

/// What remains before a peer can leave. It equals the default once the peer has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaveProgress {
    /// Own records that are not yet saved.
    pub pending_write_count: u64,
    /// Replicas and saved own records that 4 other machines have not yet confirmed.
    pub pending_handoff_count: u64,
    /// Whether the peer still needs other holders to take over its votes or its slice.
    pub is_slice_retained: bool,
    /// The bytes of the log that return read errors, and may hold records that the counts omit.
    pub unreadable_bytes: u64,
    /// The pending writes that damage has destroyed, and that have neither returned nor been dismissed.
    pub lost_write_count: u64,
    /// Whether damage has left it unknown if further writes are lost.
    pub has_uncounted_loss: bool,
}

impl Repair {
    /// Waits up to `timeout` until the progress is zero. Otherwise the peer takes its slice again.
    /// Lost writes need the operator, so the call returns as soon as only they remain.
    pub async fn leave_network(&self, timeout: Duration) -> LeaveProgress {
        let started_at = Instant::now();
        let departure = self.start_departure();
        let mut log_positions = self.get_log_positions();
        loop {
            self.slice.set_leaving(true);
            // The handoff of a range without records backs off, and would find a new one late.
            let previous_positions =
                std::mem::replace(&mut log_positions, self.get_log_positions());
            if log_positions != previous_positions {
                (self.state.lock().queue).handle_new_records(Instant::now(), RepairTask::Handoff);
                self.state_changed.notify_one();
            }
            let is_finished = self.measure_progress(&departure).await == LeaveProgress::default();
            let has_timed_out = started_at.elapsed() >= timeout;
            if is_finished || has_timed_out {
                // Only a measurement during which no client can append a record is final.
                let mut has_left = self.has_left.write().await;
                let mut progress = self.measure_progress(&departure).await;
                let is_handed_off = progress == LeaveProgress::default();
                // Read last, so that it includes every write that has left the outbox unsaved.
                progress.lost_write_count = self.services.store.get_lost_write_count();
                progress.has_uncounted_loss = self.services.store.has_uncounted_loss();
                *has_left |= progress == LeaveProgress::default();
                if *has_left {
                    departure.state.lock().is_finished = true;
                    return LeaveProgress::default();
                } else if has_timed_out || is_handed_off {
                    return progress;
                }
            }
            sleep(MIN_INTERVAL / 20).await;
        }
    }

    /// Keeps a departure from finishing while the caller appends own records. `None` once one has
    /// finished, because the data directory may then be deleted.
    pub async fn acquire_append_guard(&self) -> Option<RwLockReadGuard<'_, bool>> {
        Some(self.has_left.read().await).filter(|has_left| !**has_left)
    }

    pub(super) fn get_departure(&self) -> Option<Arc<Departure>> {
        self.state.lock().departure.upgrade()
    }

    /// Changes when the store saves an own record or gains a retraction.
    fn get_log_positions(&self) -> [u64; 2] {
        let store = &self.services.store;
        [
            store.read_write_log(AddressLog::end_position),
            store.read_retraction_log(AddressLog::end_position),
        ]
    }

    fn start_departure(&self) -> Arc<Departure> {
        let departure = {
            let mut state = self.state.lock();
            let departure = state.departure.upgrade().unwrap_or_else(|| {
                Arc::new(Departure {
                    slice: self.slice.clone(),
                    state: Mutex::default(),
                })
            });
            state.departure = Arc::downgrade(&departure);
            departure
        };
        self.request_task(RepairTask::Handoff);
        departure
    }

    async fn measure_progress(&self, departure: &Arc<Departure>) -> LeaveProgress {
        // Until the withdrawal, this peer votes for further writes.
        let is_withdrawn = self.slice.is_withdrawn();
        departure.discard_earlier_epochs(self.services.membership.get_neighborhood().epoch);
        let statistics = self.services.store.get_statistics();
        let handed_off_count = if is_withdrawn {
            departure.state.lock().handed_off_ids.len() as u64
        } else {
            0
        };
        let mut progress = LeaveProgress {
            pending_write_count: statistics.pending_write_count,
            pending_handoff_count: (statistics.record_count - statistics.pending_write_count)
                .saturating_sub(handed_off_count),
            is_slice_retained: !is_withdrawn,
            unreadable_bytes: statistics.unreadable_bytes,
            ..LeaveProgress::default()
        };
        if progress == LeaveProgress::default() {
            // The counts mislead if the store has lost a record that was handed off.
            let (index, departure) = (self.services.store.get_index(), departure.clone());
            let count_records = move || {
                let entries = index.iter_range(AddressRange::FULL);
                (entries.filter(|entry| !departure.is_handed_off(&entry.id))).count() as u64
            };
            progress.pending_handoff_count = self
                .services
                .executor()
                .run_compute_job(count_records)
                .await;
        }
        progress
    }
}
