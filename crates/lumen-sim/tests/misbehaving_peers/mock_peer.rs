//! A mock that holds the ticket.

use std::sync::Arc;

use lumen_core::{AddressRange, ChunkState, IdPrefix, RING_LENGTH, SecretKey, Slice, Timestamp};
use lumen_net::{
    FrameReceiver, MAX_FRAME_BYTES, NetError, Network, NetworkOptions, PeerAddress, Service,
    Stream, Ticket,
};
use lumen_peer::membership::{Membership, MembershipConfig};
use lumen_peer::replication::frame::{PROTOCOL_VERSION, Purpose, Request};
use lumen_sim::{Process, SimulatedPeer, Simulation};
use lumen_sync::{IndexEntry, RegionIndex, Round, RoundInput, RoundOptions};

pub const SERVICES: [Service; 5] = [
    Service::Membership,
    Service::Sync,
    Service::Slice,
    Service::Write,
    Service::Read,
];

pub struct MockPeer {
    pub key: SecretKey,
    pub network: Arc<Network>,
    process: Process,
    ticket: Ticket,
}

impl MockPeer {
    pub fn start(simulation: &Simulation) -> Self {
        let (key, ticket) = (
            simulation.create_key(),
            simulation.get_peers()[0].peer().create_ticket(),
        );
        let process = simulation.create_process("mock", simulation.allocate_machine());
        let transport = process.bind_transport(key.peer_id());
        let network = Network::start(
            transport,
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

    /// Advertises the whole ring as complete. The caller passes membership streams to the result.
    pub async fn join_ring(&self, simulation: &Simulation) -> Arc<Membership> {
        let config = MembershipConfig {
            peer_key: self.key.clone(),
            machine_id: "mock".into(),
            secret: self.ticket.secret,
            replication: self.ticket.replication,
            is_founder: false,
            tickets: vec![self.ticket.clone()],
        };
        let environment = self
            .process
            .create_environment(simulation.create_disk().mount());
        let membership = Membership::start(config, environment, self.network.clone())
            .await
            .unwrap();
        membership.advertise_slice(create_complete_slice(), RING_LENGTH);
        membership
    }

    /// Sends the request of a round.
    pub async fn start_round(
        &self,
        address: &PeerAddress,
        purpose: Purpose,
        input: RoundInput,
    ) -> Result<Stream, NetError> {
        let range = input.range;
        let (_, message) = Round::initiate(
            input,
            RoundOptions {
                salt: 1,
                excludes_recent_arrivals: false,
            },
        );
        let request = Request {
            version: PROTOCOL_VERSION,
            purpose,
            is_fallback: false,
            is_probe: false,
            range,
            message: message.into(),
        };
        let mut stream = self.network.open_stream(address, Service::Sync).await?;
        stream.sender.send_message(&request).await?;
        Ok(stream)
    }
}

pub fn create_complete_slice() -> Slice {
    Slice::with_state(AddressRange::FULL, ChunkState::Complete)
}

pub fn get_address(peer: &SimulatedPeer) -> PeerAddress {
    PeerAddress {
        peer_id: peer.peer_id(),
        socket_addresses: vec![peer.address()],
        relay_urls: Vec::new(),
    }
}

pub fn create_round_input(records: impl Iterator<Item = (IdPrefix, Timestamp)>) -> RoundInput {
    let entries: Vec<_> = records
        .map(|(id, timestamp)| IndexEntry {
            id,
            timestamp,
            location: 0,
        })
        .collect();
    let mut index = RegionIndex::default();
    index.insert_batch(&entries);
    RoundInput {
        index,
        range: AddressRange::FULL,
        admission_limit: Timestamp::MAX,
        recent_arrivals: Default::default(),
    }
}

/// Returns once the stream ends.
pub async fn discard_frames(receiver: &mut FrameReceiver) {
    while let Ok(_) | Err(NetError::Timeout) = receiver.receive_frame(MAX_FRAME_BYTES).await {}
}
