//! The handles of the lower crates that a peer's modules are given.

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{Executor, Network};
use lumen_store::Store;
use tokio::time::{Instant, timeout_at};

use crate::disk_monitor::DiskMonitor;
use crate::membership::Membership;
use crate::voting::Voting;
use crate::{Environment, Identity, PeerConfig};

/// How long after the start requests wait for the neighbors and their clocks.
const FIRST_NEIGHBORHOOD_TIMEOUT: Duration = Duration::from_secs(3);

/// Every module above `voting` may depend on it.
pub(crate) struct Services {
    pub config: PeerConfig,
    pub environment: Arc<Environment>,
    pub identity: Identity,
    pub store: Arc<Store>,
    pub disk: Arc<DiskMonitor>,
    pub network: Arc<Network>,
    pub membership: Arc<Membership>,
    pub voting: Arc<Voting>,
    /// When the store was open, and how long the start had taken by then.
    pub started_at: Instant,
    pub opening_duration: Duration,
}

impl Services {
    pub fn executor(&self) -> &Arc<dyn Executor> {
        &self.environment.executor
    }

    /// Runs a blocking store operation as a disk job.
    pub fn run_store_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Store) -> T + Send + 'static,
    {
        let store = self.store.clone();
        self.executor().run_disk_job(move || job(&store))
    }

    /// Waits, during the first seconds of the process only, until the neighborhood is known. Before
    /// that, network time is the own clock, which may be wrong, and look-ups fail.
    pub async fn wait_for_first_neighborhood(&self) {
        let deadline = self.started_at + FIRST_NEIGHBORHOOD_TIMEOUT;
        if Instant::now() < deadline {
            let mut neighborhood = self.membership.watch_neighborhood();
            let _ = timeout_at(deadline, neighborhood.wait_for(|current| current.is_known)).await;
        }
    }
}
