//! Starts the appends of a catch-up's batches together, so that they share a group commit.
//!
//! A commit takes two fsyncs, and on a fast disk nearly every batch would have its own.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

const COMMIT_INTERVAL: Duration = Duration::from_millis(60);

#[derive(Default)]
pub(super) struct AppendPacer {
    /// Has a receiver for each round whose source has announced further records.
    announcements: watch::Sender<()>,
    commit_time: Mutex<Option<Instant>>,
    flush_signal: Notify,
}

impl AppendPacer {
    /// Appends may wait until the result is dropped.
    pub fn announce_records(&self) -> watch::Receiver<()> {
        self.announcements.subscribe()
    }

    /// Waits for the next commit. With `is_memory_low`, that starts at once.
    pub async fn wait_for_commit(&self, is_memory_low: bool) {
        if is_memory_low {
            return self.flush_signal.notify_waiters();
        }
        let commit_time = {
            let (now, mut commit_time) = (Instant::now(), self.commit_time.lock());
            commit_time.take_if(|time| *time <= now);
            *commit_time.get_or_insert(now + COMMIT_INTERVAL)
        };
        tokio::select! {
            biased;
            () = self.announcements.closed() => {}
            () = self.flush_signal.notified() => {}
            () = sleep_until(commit_time) => {}
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn appends_wait_together_until_no_record_is_announced_or_memory_is_low() {
    let (pacer, started_at) = (AppendPacer::default(), Instant::now());
    let wait_until = |time_ms| sleep_until(started_at + Duration::from_millis(time_ms));
    let append = async |time_ms, is_memory_low| {
        wait_until(time_ms).await;
        pacer.wait_for_commit(is_memory_low).await;
        started_at.elapsed().as_millis()
    };
    let announcement = pacer.announce_records();
    let end_transfer = async {
        wait_until(100).await;
        drop(announcement);
    };
    let appends = [
        (0, false),
        (30, false),
        (70, false),
        (80, true),
        (90, false),
        (110, false),
    ];
    let appends = appends.map(|(time_ms, is_memory_low)| append(time_ms, is_memory_low));
    let (times_ms, ()) = tokio::join!(futures::future::join_all(appends), end_transfer);
    assert_eq!(times_ms, [60, 60, 80, 80, 100, 110]);
}
