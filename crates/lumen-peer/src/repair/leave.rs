//! `leave`: withdraws the slice and waits until handoff has confirmed every record, own ones included.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, IdPrefix};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Repair;
use super::queue::{MIN_INTERVAL, Task};
use crate::slice::SliceManager;

/// What remains before a peer can leave. Both counts are zero once it can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaveProgress {
    /// Own records that are not yet saved.
    pub pending_write_count: u64,
    /// Replicas and saved own records that 4 other machines have not yet confirmed.
    pub pending_handoff_count: u64,
}

/// Shared by the running calls of [`Repair::leave_network`]. The last one restores the slice unless
/// the departure finished, also if it is canceled.
pub(super) struct Departure {
    slice: Arc<SliceManager>,
    state: Mutex<DepartureState>,
}

#[derive(Default)]
struct DepartureState {
    /// The own records that 4 other machines have confirmed during this departure.
    handed_off_ids: BTreeSet<IdPrefix>,
    is_finished: bool,
}

impl Departure {
    pub fn is_handed_off(&self, id: &IdPrefix) -> bool {
        self.state.lock().handed_off_ids.contains(id)
    }

    pub fn add_handed_off_ids(&self, ids: &[IdPrefix]) {
        self.state.lock().handed_off_ids.extend(ids);
    }
}

impl Drop for Departure {
    fn drop(&mut self) {
        if !self.state.get_mut().is_finished {
            self.slice.set_leaving(false);
        }
    }
}

impl Repair {
    /// Waits up to `timeout` until the progress is zero. Otherwise the peer takes its slice again.
    pub async fn leave_network(&self, timeout: Duration) -> LeaveProgress {
        let started_at = Instant::now();
        let departure = self.start_departure();
        loop {
            self.slice.set_leaving(true);
            // Until the withdrawal, this peer acknowledges further writes.
            let is_withdrawn = self.slice.get_slice().range().is_empty();
            let progress = self.measure_progress(&departure, is_withdrawn).await;
            let is_finished = progress == LeaveProgress::default();
            if is_finished && !is_withdrawn {
                // The store is empty now, so the next iteration withdraws the slice.
                continue;
            }
            // An announcement that outlived this process would veto misses until it expires.
            if (is_finished && !self.slice.is_announcing()) || started_at.elapsed() >= timeout {
                departure.state.lock().is_finished |= is_finished;
                return progress;
            }
            sleep(MIN_INTERVAL / 20).await;
        }
    }

    pub(super) fn get_departure(&self) -> Option<Arc<Departure>> {
        self.state.lock().departure.upgrade()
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
        self.request_task(Task::Handoff);
        departure
    }

    async fn measure_progress(
        &self,
        departure: &Arc<Departure>,
        is_withdrawn: bool,
    ) -> LeaveProgress {
        let statistics = self.store.get_statistics();
        let handed_off_count = if is_withdrawn {
            departure.state.lock().handed_off_ids.len() as u64
        } else {
            0
        };
        let mut progress = LeaveProgress {
            pending_write_count: statistics.pending_write_count,
            pending_handoff_count: (statistics.record_count - statistics.pending_write_count)
                .saturating_sub(handed_off_count),
        };
        if progress == LeaveProgress::default() {
            // The counts mislead if the store has lost a record that was handed off.
            let (index, departure) = (self.store.get_index(), departure.clone());
            let count_records = move || {
                let entries = index.iter_range(AddressRange::FULL);
                (entries.filter(|entry| !departure.is_handed_off(&entry.id))).count() as u64
            };
            progress.pending_handoff_count = self.executor().run_compute_job(count_records).await;
        }
        progress
    }
}
