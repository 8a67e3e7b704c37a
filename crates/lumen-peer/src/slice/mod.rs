//! This peer's slice: the drivers of `lumen_completeness` and of [`placement`](crate::placement).

mod advertisement;
mod announcer;
mod handoff;
mod judgment_pacing;
mod manager;
mod persistence;
mod problems;
mod protocol;
mod recovery;
mod resizing;
mod withdrawn_claims;

use std::sync::Arc;

pub(crate) use handoff::is_deliverable_replica;
pub(crate) use manager::{SliceManager, SliceVersion};
pub(crate) use persistence::PersistedState;
pub(crate) use problems::find_problems;
pub(crate) use protocol::handle_stream;
pub use recovery::RecoveryReport;
pub(crate) use recovery::accept_missing_holders;

pub(crate) fn start_tasks(slice: &Arc<SliceManager>) {
    let executor = slice.executor();
    executor.spawn_detached(resizing::run_resizing_loop(slice.clone()));
    executor.spawn_detached(resizing::run_persistence_loop(slice.clone()));
    executor.spawn_detached(resizing::run_density_loop(slice.clone()));
    executor.spawn_detached(judgment_pacing::run_judgment_loop(slice.clone()));
    executor.spawn_detached(advertisement::run_advertisement_loop(slice.clone()));
    executor.spawn_detached(announcer::run_announcement_loop(slice.clone()));
    executor.spawn_detached(announcer::run_verification_loop(slice.clone()));
    executor.spawn_detached(withdrawn_claims::run_delivery_loop(slice.clone()));
}
