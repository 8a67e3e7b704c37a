//! The length of a peer's slice, as a function of snapshots. This module performs no I/O.
//!
//! [`NeighborhoodSnapshot::compute_target`] gives the length that the slice should have, and
//! [`NeighborhoodSnapshot::compute_next_length`] how near to it the slice may move now. docs/repair.md states
//! the invariants.

mod lengths;
mod sizer;
mod snapshot;
#[cfg(test)]
mod tests;

pub use lengths::{
    MIN_WRITABLE_MACHINE_COUNT, Successor, compute_chunk_length, compute_grace_period,
    compute_max_slice_length, compute_repair_length, compute_repair_threshold,
    compute_required_length, round_outward,
};
pub(crate) use lengths::{
    STALLED_MAX_SLICE_LENGTH, align_outward, compute_covering_length, measure_length_through,
};
pub use sizer::{Sizer, SizingInput};
pub use snapshot::NeighborhoodSnapshot;
pub(crate) use snapshot::{compute_holder_rank, exceeds_quota, may_need_relief};

/// The other machines that must be complete before a range is withdrawn or a replica is deleted.
pub const HANDOFF_MACHINE_COUNT: usize = 4;
/// The machines, other than the author's, that must acknowledge a record before it is saved.
pub(crate) const REPLICA_COUNT: usize = 3;
/// The machines that a saved write needs: the author's and 3 replicas.
pub const REQUIRED_MACHINE_COUNT: usize = REPLICA_COUNT + 1;
