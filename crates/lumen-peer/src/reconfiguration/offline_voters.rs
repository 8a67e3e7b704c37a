//! Counts, across restarts, the hours in which this peer has run and a voter was offline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::sleep_aligned;
use lumen_store::StateFiles;

use super::Reconfiguration;

const STATE_FILE: &str = "offline-voters";
const FORMAT_VERSION: u16 = 1;
/// For how many hours an offline voter can be a reserve. Machines that are gone for good would otherwise
/// leave the 4 remaining voters of a small ring without a spare vote.
const MAX_RESERVE_HOURS: u16 = 7 * 24;
const COUNT_INTERVAL: Duration = Duration::from_hours(1);
/// An hour counts after this much of it, because a starting peer needs time to see who is offline.
const MIN_OFFLINE_DURATION: Duration = Duration::from_mins(55);

/// The content of `offline-voters.state`: the consecutive hours of each offline voter.
type HourCounts = BTreeMap<PeerId, u16>;

/// A file that cannot be read or written only delays the end of a reserve.
pub(super) async fn run_counting_loop(reconfiguration: Arc<Reconfiguration>) {
    let environment = &reconfiguration.services.environment;
    sleep_aligned(COUNT_INTERVAL).await;
    let read_file = |files: StateFiles| files.read_value(STATE_FILE, FORMAT_VERSION);
    let stored_counts = environment.run_state_file_job(read_file).await;
    let mut hour_counts: HourCounts = stored_counts.ok().flatten().unwrap_or_default();
    loop {
        let offline_ids = (reconfiguration.planner.lock()).list_offline_ids(MIN_OFFLINE_DURATION);
        let next_counts = HourCounts::from_iter(offline_ids.into_iter().map(|peer_id| {
            let hour_count = hour_counts.get(&peer_id).copied().unwrap_or(0);
            (peer_id, hour_count.saturating_add(1).min(MAX_RESERVE_HOURS))
        }));
        let expired_ids = (next_counts.iter())
            .filter_map(|(peer_id, count)| (*count == MAX_RESERVE_HOURS).then_some(*peer_id));
        reconfiguration.planner.lock().expired_reserve_ids = BTreeSet::from_iter(expired_ids);
        if next_counts != hour_counts {
            hour_counts = next_counts.clone();
            let write_file = move |files: StateFiles| {
                files.write_value(STATE_FILE, FORMAT_VERSION, &next_counts)
            };
            if let Err(error) = environment.run_state_file_job(write_file).await {
                tracing::debug!(%error, "cannot store the hour counts of the offline voters");
            }
        }
        sleep_aligned(COUNT_INTERVAL).await;
    }
}
