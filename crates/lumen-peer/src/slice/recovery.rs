//! An operator's declaration that missing holders are gone for good.

use lumen_completeness::Event;
use lumen_core::AddressRange;
use lumen_core::ranges::{get_incomplete_ranges, subtract_ranges};
use lumen_store::StoreError;
use serde::{Deserialize, Serialize};

use super::SliceManager;

/// What the declaration changed. It serializes to the response of `POST /v1/recover`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecoveryReport {
    /// The parts of the slice that became complete without their last holders.
    pub completed_ranges: Vec<AddressRange>,
    /// Whether the peer suspected a partition, which it no longer does.
    pub was_partition_suspected: bool,
}

pub(crate) async fn accept_missing_holders(
    slice: &SliceManager,
) -> Result<RecoveryReport, StoreError> {
    let was_partition_suspected = slice.membership.get_neighborhood().is_partition_suspected;
    let awaited_ranges = get_incomplete_ranges(&slice.get_slice());
    slice.handle_event(Event::LossAccepted);
    let completed_ranges =
        subtract_ranges(awaited_ranges, get_incomplete_ranges(&slice.get_slice()));
    slice.persist_state().await?;
    Ok(RecoveryReport {
        completed_ranges,
        was_partition_suspected,
    })
}
