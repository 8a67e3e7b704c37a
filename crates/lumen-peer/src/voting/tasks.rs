//! Starts the loops of a voter.

use std::sync::Arc;

use super::{Voting, exchange, monitor, persistence, recovery_times};
use crate::disk_monitor::DiskMonitor;

impl Voting {
    pub fn start_tasks(self: &Arc<Self>, disk: Arc<DiskMonitor>) {
        let executor = &self.environment.executor;
        executor.spawn_detached(persistence::run_persistence_loop(self.clone(), disk));
        executor.spawn_detached(monitor::run_monitor_loop(self.clone()));
        executor.spawn_detached(exchange::run_exchange_loop(self.clone()));
        let changes = self.watch_recovery_times();
        executor.spawn_detached(recovery_times::run_persistence_loop(self.clone(), changes));
    }
}
