//! Starts the loops of a voter.

use std::sync::Arc;

use super::{Voting, exchange, monitor, persistence};

impl Voting {
    pub fn start_tasks(self: &Arc<Self>) {
        let executor = &self.environment.executor;
        executor.spawn_detached(persistence::run_persistence_loop(self.clone()));
        executor.spawn_detached(monitor::run_monitor_loop(self.clone()));
        executor.spawn_detached(exchange::run_exchange_loop(self.clone()));
    }
}
