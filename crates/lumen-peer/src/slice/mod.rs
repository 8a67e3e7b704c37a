//! This peer's slice: its chunk states, and the driver of [`placement`](crate::placement).

mod advertisement;
mod chunk_table;
mod disk_health;
mod handoff;
mod manager;
mod migration;
mod persisted_state;
mod persistence;
mod protocol;
mod resizing;
mod server;

use std::sync::Arc;

pub(crate) use chunk_table::SliceVersion;
pub(crate) use manager::SliceManager;
pub(crate) use persisted_state::PersistedState;
pub(crate) use resizing::ROOM_SHORTAGE_DURATION;
pub(crate) use server::handle_stream;

pub(crate) fn start_tasks(slice: &Arc<SliceManager>) {
    let executor = slice.services.executor();
    executor.spawn_detached(manager::run_voting_loop(slice.clone()));
    executor.spawn_detached(resizing::run_resizing_loop(slice.clone()));
    executor.spawn_detached(resizing::run_density_loop(slice.clone()));
    executor.spawn_detached(persistence::run_persistence_loop(slice.clone()));
    executor.spawn_detached(advertisement::run_advertisement_loop(slice.clone()));
    executor.spawn_detached(disk_health::run_disk_health_loop(slice.clone()));
}
