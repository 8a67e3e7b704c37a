//! Combines the acknowledgements for an author's single-frame request into its only response.

use std::sync::Arc;

use futures::{Stream, StreamExt};
use lumen_core::IdPrefix;
use tokio::time::{Instant, timeout_at};

use super::message::{Acknowledgement, MAX_COLLECTED_COUNT};
use super::tally::Tally;
use super::timing::{ROUND_TRIP_TIME, SHORT_REQUEST_TIMEOUT};
use super::{QUORUM_MACHINE_COUNT, TARGET_MACHINE_COUNT};

/// The acknowledgements are not verified, so a forged one can only cause an early response.
pub(super) async fn collect_acknowledgements(
    mut acknowledgements: impl Stream<Item = Acknowledgement> + Unpin,
    author_machine_id: Arc<str>,
    ids: Vec<IdPrefix>,
) -> Vec<Acknowledgement> {
    let all_indices = Vec::from_iter(0..ids.len());
    let mut tally = Tally::new(author_machine_id, ids);
    let started_at = Instant::now();
    // The author may get the rest of an incomplete quorum from another coordinator.
    let mut deadline = started_at + SHORT_REQUEST_TIMEOUT / 2;
    let mut collected = Vec::new();
    while !tally.has_machine_count(TARGET_MACHINE_COUNT)
        && collected.len() < MAX_COLLECTED_COUNT
        && let Ok(Some(acknowledgement)) = timeout_at(deadline, acknowledgements.next()).await
    {
        let indices = acknowledgement.select_indices(&all_indices);
        tally.add_replica(acknowledgement.replica.clone(), &indices);
        collected.push(acknowledgement);
        if tally.has_machine_count(QUORUM_MACHINE_COUNT) {
            // Further acknowledgements make a repair unnecessary, but delay the save.
            let delay = started_at
                .elapsed()
                .clamp(ROUND_TRIP_TIME, ROUND_TRIP_TIME * 5 / 2);
            deadline = deadline.min(Instant::now() + delay);
        }
    }
    collected
}
