//! A simulated process that runs only the connection pool and membership.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, abortable};
use lumen_core::{AddressRange, ChunkState, PeerId, RING_LENGTH, SecretKey, Slice};
use lumen_net::{Network, NetworkOptions, NetworkSecret, Ticket};
use lumen_peer::membership::{Membership, MembershipConfig};
use tokio::time::{Instant, timeout};

use crate::{MachineIndex, Process, SimulatedDisk, Simulation};

const SECRET: NetworkSecret = NetworkSecret([7; 32]);

/// What outlives the process of a [`MembershipPeer`].
#[derive(Clone)]
pub struct PeerSetup {
    /// The peer key.
    pub key: SecretKey,
    /// The peer's machine.
    pub machine: MachineIndex,
    /// The address that the process binds.
    pub address: SocketAddr,
    /// The data directory.
    pub disk: SimulatedDisk,
    /// The network's replication parameter.
    pub replication: u8,
    /// The rate limits.
    pub network_options: NetworkOptions,
}

/// One process of a peer without a store. It advertises a complete slice of typical length.
#[derive(Clone)]
pub struct MembershipPeer {
    /// The settings that the process started with.
    pub setup: PeerSetup,
    /// The process.
    pub process: Process,
    /// The connection pool.
    pub network: Arc<Network>,
    /// The code under test.
    pub membership: Arc<Membership>,
    slice_task: AbortHandle,
}

impl MembershipPeer {
    /// Starts a process. Without tickets and stored contacts it founds a network.
    pub async fn start(simulation: &Simulation, setup: PeerSetup, tickets: Vec<Ticket>) -> Self {
        let peer_id = setup.key.peer_id();
        let process = simulation.create_process(&format!("{peer_id:?}"), setup.machine);
        let executor = process.executor();
        let transport = process.bind_transport_at(peer_id, setup.address);
        let network = Network::start(
            transport,
            executor.clone(),
            SECRET,
            setup.network_options.clone(),
        );
        let config = MembershipConfig {
            peer_key: setup.key.clone(),
            machine_id: format!("machine-{:024}", setup.machine).into(),
            secret: SECRET,
            replication: setup.replication,
            is_founder: tickets.is_empty() && setup.disk.read_files().is_empty(),
            may_form_ring_without_member: false,
            is_sole_recorded_holder: false,
            tickets,
        };
        let environment = process.create_environment(setup.disk.mount());
        let membership = Membership::start(config, environment, network.clone()).await;
        let membership = membership.expect("membership starts on an intact disk");
        let (advertising, slice_task) = abortable(advertise_slices(membership.clone()));
        executor.spawn_detached(advertising.map(drop));
        let peer = Self {
            setup,
            process,
            network,
            membership,
            slice_task,
        };
        executor.spawn_detached(peer.clone().serve_streams());
        peer
    }

    /// The peer's ID.
    pub fn peer_id(&self) -> PeerId {
        self.setup.key.peer_id()
    }

    /// Leaves the advertised slice to the caller.
    pub fn stop_slice_updates(&self) {
        self.slice_task.abort();
    }

    /// Returns the time until the neighborhood is known. Panics after 5 minutes.
    pub async fn wait_until_known(&self) -> Duration {
        let (start, mut changes) = (Instant::now(), self.membership.watch_neighborhood());
        let known = timeout(
            Duration::from_secs(300),
            changes.wait_for(|current| current.is_known),
        );
        assert!(
            known.await.is_ok(),
            "{:?} has no neighborhood",
            self.peer_id()
        );
        start.elapsed()
    }

    async fn serve_streams(self) {
        while let Some(stream) = self.network.accept_stream().await {
            let membership = self.membership.clone();
            let executor = self.process.executor();
            executor.spawn_detached(async move { drop(membership.handle_stream(stream).await) });
        }
    }
}

/// Stands in for the slice manager: keeps the slice between 1 and 3 times the distance to the
/// `replication`-th successor, and resets it to 1.5 times that distance.
async fn advertise_slices(membership: Arc<Membership>) {
    let mut changes = membership.watch_neighborhood();
    let position = membership.get_own_record().position();
    let mut length = 0;
    loop {
        let neighborhood = changes.borrow_and_update().clone();
        let successor = neighborhood
            .neighbors
            .get(usize::from(membership.replication()) - 1);
        let required = successor.map_or(RING_LENGTH, |peer| {
            peer.position().wrapping_sub(position).into()
        });
        let is_exact = neighborhood.is_known
            && neighborhood
                .known_range
                .contains_range(AddressRange::new(position, required));
        if is_exact && !(required..=3 * required).contains(&length) {
            length = required * 3 / 2;
            let slice =
                Slice::with_state(AddressRange::new(position, length), ChunkState::Complete);
            membership.advertise_slice(slice, RING_LENGTH);
        }
        drop(neighborhood);
        let _ = changes.changed().await;
    }
}
