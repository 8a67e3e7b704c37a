//! An operator's declaration that missing holders are gone for good.

use futures::future::join_all;
use lumen_completeness::Event;
use lumen_core::AddressRange;
use lumen_core::ranges::{get_incomplete_ranges, subtract_ranges};
use lumen_store::StoreError;
use serde::{Deserialize, Serialize};

use super::SliceManager;
use super::protocol::request_dismissal;

/// What the declaration changed. It serializes to the response of `POST /v1/recover`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecoveryReport {
    /// The parts of the slice that became complete without their last holders.
    pub completed_ranges: Vec<AddressRange>,
    /// Whether the peer suspected a partition, which it and its neighbors no longer do.
    pub was_partition_suspected: bool,
}

pub(crate) async fn accept_missing_holders(
    slice: &SliceManager,
) -> Result<RecoveryReport, StoreError> {
    let neighborhood = slice.membership.get_neighborhood();
    let list_awaited_ranges = || get_incomplete_ranges(&slice.watch_reported_slice().borrow());
    let awaited_ranges = list_awaited_ranges();
    slice.handle_event(Event::LossAccepted);
    let completed_ranges = subtract_ranges(awaited_ranges, list_awaited_ranges());
    slice.persist_state().await?;
    // Any one holder that still suspects the partition would veto every miss.
    slice.membership.dismiss_suspicion().await;
    join_all(
        neighborhood
            .neighbors
            .iter()
            .map(|peer| request_dismissal(slice, peer)),
    )
    .await;
    Ok(RecoveryReport {
        completed_ranges,
        was_partition_suspected: neighborhood.is_partition_suspected,
    })
}
