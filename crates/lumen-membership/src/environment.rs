//! What a peer takes from its surroundings.

use std::sync::Arc;

use lumen_core::Timestamp;
use lumen_net::Executor;
use lumen_store::{FileSystem, StateFiles};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

/// The wall clock. It can be wrong and can step; timers use `tokio::time`, which is monotonic.
pub trait Clock: Send + Sync + 'static {
    /// Reads the clock.
    fn get_time(&self) -> Timestamp;
}

/// The injected dependencies of one peer, other than its transport.
pub struct Environment {
    /// Runs tasks and blocking work.
    pub executor: Arc<dyn Executor>,
    /// The data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// The raw wall clock.
    pub clock: Arc<dyn Clock>,
    rng: Mutex<ChaCha12Rng>,
}

impl Environment {
    /// Creates an environment. Keys derive from `rng_seed`, so outside a simulation it must come
    /// from the operating system's RNG.
    pub fn new(
        executor: Arc<dyn Executor>,
        file_system: Arc<dyn FileSystem>,
        clock: Arc<dyn Clock>,
        rng_seed: [u8; 32],
    ) -> Arc<Self> {
        Arc::new(Self {
            executor,
            file_system,
            clock,
            rng: Mutex::new(ChaCha12Rng::from_seed(rng_seed)),
        })
    }

    /// Calls `draw` with the peer's only source of randomness.
    pub fn with_rng<T>(&self, draw: impl FnOnce(&mut ChaCha12Rng) -> T) -> T {
        draw(&mut self.rng.lock())
    }

    /// Runs `job` on a disk thread, with the state files of the data directory.
    pub async fn run_state_file_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(StateFiles) -> T + Send + 'static,
    ) -> T {
        let files = StateFiles::new(self.file_system.clone());
        self.executor.run_disk_job(move || job(files)).await
    }
}
