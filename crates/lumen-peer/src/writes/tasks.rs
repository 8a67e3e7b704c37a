//! Starts the loops of the write path.

use std::sync::Arc;

use super::{Writes, dispatch, pushes, quorum_polling, replica, stalled_records};

pub(crate) fn start_tasks(writes: &Arc<Writes>) {
    let executor = writes.services.executor();
    executor.spawn_detached(dispatch::run_dispatch_loop(writes.clone()));
    executor.spawn_detached(dispatch::run_retry_loop(writes.clone()));
    executor.spawn_detached(dispatch::run_adoption_loop(writes.clone()));
    executor.spawn_detached(quorum_polling::run_waiter_polling_loop(writes.clone()));
    executor.spawn_detached(quorum_polling::run_full_polling_loop(writes.clone()));
    executor.spawn_detached(stalled_records::run_deadline_loop(writes.clone()));
    executor.spawn_detached(stalled_records::run_minority_loop(writes.clone()));
    executor.spawn_detached(pushes::run_push_sending_loop(writes.clone()));
    executor.spawn_detached(replica::run_push_loop(writes.clone()));
}
