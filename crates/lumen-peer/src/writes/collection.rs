//! Combines the acknowledgements for an author's single-frame request into its only response.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use lumen_core::IdPrefix;
use tokio::time::{Instant, timeout_at};

use super::message::{Acknowledgement, MAX_COLLECTED_COUNT};
use super::tally::Tally;
use super::{QUORUM_MACHINE_COUNT, TARGET_MACHINE_COUNT};

/// After this time, acknowledgements short of a quorum are returned. The author may get the others
/// from another coordinator.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a save is delayed for the further acknowledgements that make a recheck unnecessary:
/// as long as its quorum took, within these bounds. A failed holder costs every save that time.
const MIN_SAVE_DELAY: Duration = Duration::from_millis(100);
const MAX_SAVE_DELAY: Duration = Duration::from_millis(250);

/// The acknowledgements are not verified, so a forged one can only cause an early response.
pub(super) async fn collect_acknowledgements(
    mut acknowledgements: impl Stream<Item = Acknowledgement> + Unpin,
    author_machine_id: Arc<str>,
    ids: Vec<IdPrefix>,
) -> Vec<Acknowledgement> {
    let all_indices = Vec::from_iter(0..ids.len());
    let mut tally = Tally::new(author_machine_id, ids);
    let started_at = Instant::now();
    let mut deadline = started_at + QUORUM_TIMEOUT;
    let mut collected = Vec::new();
    while !tally.has_machine_count(TARGET_MACHINE_COUNT)
        && collected.len() < MAX_COLLECTED_COUNT
        && let Ok(Some(acknowledgement)) = timeout_at(deadline, acknowledgements.next()).await
    {
        let indices = acknowledgement.select_indices(&all_indices);
        tally.add_replica(acknowledgement.replica.clone(), &indices);
        collected.push(acknowledgement);
        if tally.has_machine_count(QUORUM_MACHINE_COUNT) {
            let delay = started_at.elapsed().clamp(MIN_SAVE_DELAY, MAX_SAVE_DELAY);
            deadline = deadline.min(Instant::now() + delay);
        }
    }
    collected
}
