//! Logs where the time of each catch-up went.
//!
//! Rounds overlap, so each instant counts once: for the last variant of [`CatchUpActivity`] that any task is
//! in. The parts then add up to the duration.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const ACTIVITY_NAMES: [&str; 8] = [
    "waiting_for_holders",
    "joining",
    "dialing",
    "checks",
    "discovery",
    "fsync",
    "transfer",
    "verification",
];

#[derive(Clone, Copy)]
pub(super) enum CatchUpActivity {
    /// No round can run: holders are missing or backing off, or a withdrawal is due.
    WaitingForHolders,
    /// The neighborhood is not known yet.
    Joining,
    /// The transfer has no stream to a source.
    Dialing,
    Checks,
    /// A round with a source has brought no record yet.
    Discovery,
    /// A batch of any round is appended and fsynced. That delays nothing while further ones arrive.
    Fsync,
    Transfer,
    /// A batch of any round is decoded and verified, or waits for a thread.
    Verification,
}

#[derive(Clone)]
pub(super) struct ActivityTimes(Arc<Mutex<TimingState>>);

struct TimingState {
    /// By activity.
    task_counts: [usize; ACTIVITY_NAMES.len()],
    durations: [Duration; ACTIVITY_NAMES.len()],
    updated_at: Instant,
}

impl TimingState {
    fn update_durations(&mut self) {
        let index = self.task_counts.iter().rposition(|count| *count > 0);
        let previous_time = std::mem::replace(&mut self.updated_at, Instant::now());
        self.durations[index.unwrap_or(CatchUpActivity::WaitingForHolders as usize)] +=
            self.updated_at - previous_time;
    }
}

impl Default for ActivityTimes {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(TimingState {
            task_counts: Default::default(),
            durations: Default::default(),
            updated_at: Instant::now(),
        })))
    }
}

/// Ends its activity when it is dropped.
pub(super) struct ActivityGuard(ActivityTimes, CatchUpActivity);

impl Drop for ActivityGuard {
    fn drop(&mut self) {
        self.0.change_task_count(self.1, -1);
    }
}

impl ActivityTimes {
    pub fn start_activity(&self, activity: CatchUpActivity) -> ActivityGuard {
        self.change_task_count(activity, 1);
        ActivityGuard(self.clone(), activity)
    }

    pub async fn run_activity<T>(
        &self,
        activity: CatchUpActivity,
        task: impl Future<Output = T>,
    ) -> T {
        let _guard = self.start_activity(activity);
        task.await
    }

    fn change_task_count(&self, activity: CatchUpActivity, change: isize) {
        let mut state = self.0.lock();
        state.update_durations();
        let count = &mut state.task_counts[activity as usize];
        *count = count.strict_add_signed(change);
    }

    pub(super) fn reset_durations(&self) {
        let mut state = self.0.lock();
        (state.durations, state.updated_at) = (Default::default(), Instant::now());
    }

    pub(super) fn format_durations(&self) -> String {
        let mut state = self.0.lock();
        state.update_durations();
        let parts = ACTIVITY_NAMES.iter().zip(state.durations);
        Vec::from_iter(parts.map(|(name, duration)| format!("{name}_ms={}", duration.as_millis())))
            .join(" ")
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn overlapping_activities_count_once() {
    let times = ActivityTimes::default();
    let sleep_ms = |duration_ms| tokio::time::sleep(Duration::from_millis(duration_ms));
    let ingest = async {
        sleep_ms(10).await;
        times
            .run_activity(CatchUpActivity::Fsync, sleep_ms(88))
            .await;
    };
    tokio::join!(
        times.run_activity(CatchUpActivity::Transfer, sleep_ms(50)),
        ingest
    );
    sleep_ms(5).await;
    assert_eq!(
        times.format_durations(),
        "waiting_for_holders_ms=5 joining_ms=0 dialing_ms=0 checks_ms=0 discovery_ms=0 \
         fsync_ms=48 transfer_ms=50 verification_ms=0"
    );
}
