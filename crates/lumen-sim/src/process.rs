//! A simulated operating-system process: tasks and sockets that stop together.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::{Executor, Transport};
use lumen_peer::Environment;
use lumen_store::FileSystem;
use parking_lot::Mutex;
use rand::{Rng, RngExt};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::executor::{ProcessActivity, RunState, SimulatedExecutor};
use crate::network::{Endpoint, SimulatedTransport};
use crate::{MachineIndex, SimulatedClock, SimulatedNetwork};

/// Supplies an executor and transports to a whole peer, a part of one or a mock. Clones share the
/// process.
#[derive(Clone)]
pub struct Process {
    machine: MachineIndex,
    network: Arc<SimulatedNetwork>,
    clock: Arc<SimulatedClock>,
    pub(crate) executor: Arc<SimulatedExecutor>,
    endpoints: Arc<Mutex<Vec<Arc<Endpoint>>>>,
    rng_seed: [u8; 32],
    /// When the process was created.
    pub started_at: Instant,
}

impl Process {
    pub(crate) fn new(
        name: &str,
        machine: MachineIndex,
        network: Arc<SimulatedNetwork>,
        clock: Arc<SimulatedClock>,
        rng: &mut impl Rng,
    ) -> Self {
        let span = tracing::error_span!(parent: None, "process", message = %name);
        Self {
            machine,
            executor: Arc::new(SimulatedExecutor::new(
                network.get_runtime(machine),
                span,
                rng.random(),
            )),
            network,
            clock,
            endpoints: Arc::default(),
            rng_seed: rng.random(),
            started_at: Instant::now(),
        }
    }

    /// The executor of the process.
    pub fn executor(&self) -> Arc<dyn Executor> {
        self.executor.clone()
    }

    /// An environment with this process's executor, its machine's clock and a seeded RNG.
    pub fn create_environment(&self, file_system: Arc<dyn FileSystem>) -> Arc<Environment> {
        Environment::new(
            self.executor(),
            file_system,
            self.clock.clone(),
            self.rng_seed,
        )
    }

    /// Binds a transport that authenticates as `peer_id` to a new address.
    pub fn bind_transport(&self, peer_id: PeerId) -> Arc<dyn Transport> {
        self.bind_transport_at(peer_id, self.network.allocate_address())
    }

    /// Binds a transport that authenticates as `peer_id` to `address`.
    pub fn bind_transport_at(&self, peer_id: PeerId, address: SocketAddr) -> Arc<dyn Transport> {
        let endpoint = Endpoint::bind(&self.network, self.machine, peer_id, address);
        endpoint.set_run_state(self.executor.get_run_state());
        self.endpoints.lock().push(endpoint.clone());
        Arc::new(SimulatedTransport(endpoint))
    }

    /// Starts `future` as a task of the process. The result is `None` if the process is killed first.
    pub fn run_task<F>(&self, future: F) -> impl Future<Output = Option<F::Output>> + Send + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let called_at = Instant::now();
        self.executor().spawn_detached(async move {
            // A shard's clock is behind the test's.
            if Instant::now() < called_at {
                tokio::time::sleep_until(called_at).await;
            }
            drop(sender.send(future.await));
        });
        async { receiver.await.ok() }
    }

    /// Ends the process like SIGKILL. Remote peers see silence until their idle timeout.
    pub fn kill(&self) {
        self.set_run_state(RunState::Killed);
    }

    /// Stops the process like SIGSTOP. Its monotonic and wall clocks keep running.
    pub fn suspend(&self) {
        self.set_run_state(RunState::Suspended);
    }

    /// Continues a suspended process.
    pub fn resume(&self) {
        self.set_run_state(RunState::Running);
    }

    /// Whether the process is neither suspended nor killed.
    pub fn is_running(&self) -> bool {
        self.executor.get_run_state() == RunState::Running
    }

    /// The wake-ups and disk jobs so far.
    pub fn get_activity(&self) -> ProcessActivity {
        self.executor.get_activity()
    }

    /// Whether the process was killed.
    pub fn is_killed(&self) -> bool {
        self.executor.get_run_state() == RunState::Killed
    }

    /// Moves the most recently bound transport to `address`. Its open connections time out.
    pub fn change_address(&self, address: SocketAddr) {
        if let Some(endpoint) = self.endpoints.lock().last() {
            endpoint.change_address(address);
        }
    }

    /// See [`SimulatedExecutor::set_poll_hook`].
    pub(crate) fn set_poll_hook(&self, hook: impl FnMut() + Send + 'static) {
        self.executor.set_poll_hook(hook);
    }

    /// Sets the power source that the process sees.
    pub fn set_on_battery(&self, is_on_battery: bool) {
        self.executor.set_on_battery(is_on_battery);
    }

    /// Sets the mean delay of a disk job; the default is 2 ms. Each job takes up to twice the mean,
    /// so concurrent jobs run in any order.
    pub fn set_disk_latency(&self, disk_latency: Duration) {
        self.executor.set_disk_latency(disk_latency);
    }

    fn set_run_state(&self, run_state: RunState) {
        if self.is_killed() || self.executor.get_run_state() == run_state {
            return;
        }
        tracing::info!(parent: self.executor.span(), ?run_state, "state changed");
        for endpoint in self.endpoints.lock().iter() {
            endpoint.set_run_state(run_state);
        }
        self.executor.set_run_state(run_state);
    }
}
