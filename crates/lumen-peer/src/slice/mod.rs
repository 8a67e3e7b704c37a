//! This peer's slice: its chunk states, and the driver of [`placement`](crate::placement).

mod advertisement;
mod chunk_table;
mod handoff;
mod manager;
mod migration;
mod persistence;
mod protocol;
mod resizing;

use std::sync::Arc;

pub(crate) use chunk_table::SliceVersion;
pub(crate) use manager::SliceManager;
pub(crate) use persistence::{LastHolders, PersistedState};
pub(crate) use protocol::handle_stream;
pub(crate) use resizing::ROOM_SHORTAGE_DURATION;

pub(crate) fn start_tasks(slice: &Arc<SliceManager>) {
    let executor = slice.executor();
    executor.spawn_detached(manager::run_voting_loop(slice.clone()));
    executor.spawn_detached(resizing::run_resizing_loop(slice.clone()));
    executor.spawn_detached(resizing::run_density_loop(slice.clone()));
    executor.spawn_detached(persistence::run_persistence_loop(slice.clone()));
    executor.spawn_detached(advertisement::run_advertisement_loop(slice.clone()));
}
