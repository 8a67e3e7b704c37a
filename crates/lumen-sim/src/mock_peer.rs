//! A process that holds the ticket but runs no peer, so that a test decides what it sends.

use std::sync::Arc;

use lumen_core::{AddressRange, ChunkState, RING_LENGTH, SecretKey, Slice};
use lumen_net::{Network, NetworkOptions, Service, Stream, Ticket};
use lumen_peer::membership::{Membership, MembershipConfig};

use crate::{Process, Simulation};

/// A network endpoint on a machine of its own.
pub struct MockPeer {
    /// The peer key.
    pub key: SecretKey,
    /// Opens streams and exchanges to other peers.
    pub network: Arc<Network>,
    process: Process,
    ticket: Ticket,
}

impl MockPeer {
    /// Starts the endpoint with a ticket of the simulation's first peer.
    pub fn start(simulation: &Simulation) -> Self {
        let key = simulation.create_key();
        let ticket = simulation.get_peers()[0].peer().create_ticket();
        let process = simulation.create_process("mock", simulation.allocate_machine());
        let network = Network::start(
            process.bind_transport(key.peer_id()),
            process.executor(),
            ticket.secret,
            NetworkOptions::default(),
        );
        Self {
            key,
            network,
            process,
            ticket,
        }
    }

    /// Becomes a member that advertises the whole ring as complete. `intercept_stream` takes each
    /// incoming stream, or returns it: then a membership request is answered, and any other closed.
    pub async fn join_ring(
        &self,
        simulation: &Simulation,
        machine_id: &str,
        intercept_stream: impl Fn(Stream) -> Option<Stream> + Send + 'static,
    ) -> Arc<Membership> {
        let config = MembershipConfig {
            peer_key: self.key.clone(),
            machine_id: machine_id.into(),
            secret: self.ticket.secret,
            replication: self.ticket.replication,
            is_founder: false,
            may_form_ring_without_member: false,
            is_sole_recorded_holder: false,
            tickets: vec![self.ticket.clone()],
        };
        let environment = (self.process).create_environment(simulation.create_disk().mount());
        let membership = Membership::start(config, environment, self.network.clone())
            .await
            .expect("the disk is empty and has no fault");
        let slice = Slice::with_state(AddressRange::FULL, ChunkState::Complete);
        membership.advertise_slice(slice, RING_LENGTH);
        let (network, server) = (self.network.clone(), membership.clone());
        tokio::spawn(async move {
            while let Some(stream) = network.accept_stream().await {
                if let Some(stream) = intercept_stream(stream)
                    && stream.service == Service::Membership
                {
                    let server = server.clone();
                    tokio::spawn(async move { server.handle_stream(stream).await });
                }
            }
        });
        membership
    }
}
