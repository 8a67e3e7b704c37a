//! Tells an author whether a recovery anywhere in the ring may have abandoned its saves.
//!
//! A recovery gives its time to every online peer, and each ballot has the latest. A catch-up needs a
//! quorum of ballots, so a returning peer knows of the recovery before its slice is complete.

use std::sync::Arc;

use lumen_store::StateFiles;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Voting;
use super::persistence::RETRY_DELAY;
use crate::Environment;

const STATE_FILE: &str = "recoveries";
const FORMAT_VERSION: u16 = 1;
/// How long after its start a recovery counts as recent. This covers its retries.
const RECENT_RECOVERY_SECONDS: u64 = 300;

/// The content of `recoveries.state`, in seconds of network time. 0 stands for no recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecoveryTimes {
    /// The latest recovery that this peer knows.
    pub latest: u64,
    /// The latest one after which it has given its saves to their holders.
    pub delivered: u64,
}

/// An unreadable file only causes an audit, once a catch-up has shown a recovery.
pub(crate) async fn read_recovery_times(environment: &Environment) -> RecoveryTimes {
    let read_file = |files: StateFiles| files.read_value(STATE_FILE, FORMAT_VERSION);
    let times = environment.run_state_file_job(read_file).await;
    times.ok().flatten().unwrap_or_default()
}

impl Voting {
    pub fn get_recovery_times(&self) -> RecoveryTimes {
        *self.recovery_times.borrow()
    }

    pub fn watch_recovery_times(&self) -> watch::Receiver<RecoveryTimes> {
        self.recovery_times.subscribe()
    }

    /// The time of a new recovery, which is later than all known ones.
    pub fn create_recovery_time(&self) -> u64 {
        let earliest_time = self.get_recovery_times().latest.saturating_add(1);
        earliest_time.max(self.get_network_seconds())
    }

    /// Whether the latest recovery is within [`RECENT_RECOVERY_SECONDS`] of the network time.
    pub fn has_recent_recovery(&self) -> bool {
        let latest = self.get_recovery_times().latest;
        latest > 0 && latest.abs_diff(self.get_network_seconds()) < RECENT_RECOVERY_SECONDS
    }

    fn get_network_seconds(&self) -> u64 {
        let seconds = self.membership.get_network_time().0 / 1_000_000;
        seconds.try_into().unwrap_or(0)
    }

    pub fn record_recovery(&self, time: u64) {
        self.update_recovery_times(|times| times.latest = times.latest.max(time));
    }

    /// Reports that the recovery at `time` has this peer's records. That replaces no pending audit,
    /// because it covers only the ranges of that recovery.
    pub fn record_redelivery(&self, time: u64) {
        self.update_recovery_times(|times| {
            if times.delivered == times.latest {
                times.delivered = times.delivered.max(time);
            }
            times.latest = times.latest.max(time);
        });
    }

    /// Reports the end of an audit that began when the recovery at `time` was known.
    pub fn record_audit(&self, time: u64) {
        self.update_recovery_times(|times| times.delivered = times.delivered.max(time));
    }

    fn update_recovery_times(&self, update: impl FnOnce(&mut RecoveryTimes)) {
        self.recovery_times.send_if_modified(|times| {
            let previous = *times;
            update(times);
            *times != previous
        });
    }
}

/// Stores each change that `changes` reports. No recovery waits for that, because a disk may have stalled.
pub(super) async fn run_persistence_loop(
    voting: Arc<Voting>,
    mut changes: watch::Receiver<RecoveryTimes>,
) {
    while changes.changed().await.is_ok() {
        let times = *changes.borrow_and_update();
        let write_file =
            move |files: StateFiles| files.write_value(STATE_FILE, FORMAT_VERSION, &times);
        if (voting.environment.run_state_file_job(write_file).await).is_err() {
            changes.mark_changed();
            sleep(RETRY_DELAY).await;
        }
    }
}
