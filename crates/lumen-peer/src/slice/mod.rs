//! The size of this peer's slice, the states of its chunks, and handoff.

mod announcements;
mod announcer;
mod chunk_table;
mod handoff;
mod holder_set;
mod manager;
mod merge_progress;
mod merge_rounds;
mod observations;
mod protocol;
mod provisional;
mod recovery;
mod resizing;

use std::sync::Arc;

pub(crate) use chunk_table::SliceVersion;
pub use handoff::LeaveProgress;
pub(crate) use handoff::leave_network;
pub use manager::AbsenceAuthority;
pub(crate) use manager::{SliceManager, is_sole_recorded_holder};
pub(crate) use protocol::handle_stream;
pub(crate) use provisional::verify_provisional_store;

use crate::node::Node;

pub(crate) fn start_tasks(node: &Arc<Node>) {
    node.executor()
        .spawn_detached(resizing::run_resizing_loop(node.clone()));
    node.executor()
        .spawn_detached(resizing::run_persistence_loop(node.clone()));
    node.executor()
        .spawn_detached(resizing::fetch_initial_density(node.clone()));
    node.executor()
        .spawn_detached(recovery::run_recovery_loop(node.clone()));
    node.executor()
        .spawn_detached(merge_rounds::run_merge_round_loop(node.clone()));
    node.executor()
        .spawn_detached(handoff::run_handoff_loop(node.clone()));
    node.executor()
        .spawn_detached(announcer::run_announcement_loop(node.clone()));
    node.executor()
        .spawn_detached(announcer::run_verification_loop(node.clone()));
}
