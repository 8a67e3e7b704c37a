//! Requests and values that several mocks send.

use lumen_core::{AddressRange, ChunkState, IdPrefix, Slice, Timestamp};
use lumen_net::{
    FrameReceiver, FrameSender, MAX_FRAME_BYTES, NetError, PeerAddress, Service, Stream,
};
use lumen_peer::replication::frame::{Acceptance, Purpose, SessionRequest, SessionResponse};
use lumen_sim::{MockPeer, SimulatedPeer};
use lumen_sync::{IndexEntry, RegionIndex, Round, RoundInput, RoundOptions};

pub const SERVICES: [Service; 5] = [
    Service::Membership,
    Service::Sync,
    Service::Slice,
    Service::Write,
    Service::Read,
];

/// A reconciliation message whose only action splits the first open region into two address parts.
pub const SPLIT_MESSAGE: &[u8] = &[0x80, 0x03, 0x10];

/// Answers `request` as a complete holder of the records in `input`.
pub async fn accept_round(
    sender: &mut FrameSender,
    request: &SessionRequest,
    input: RoundInput,
) -> Result<(), NetError> {
    let step = Round::respond(input).handle_message(&request.message);
    let acceptance = Acceptance {
        is_low_on_space: false,
        machine_id: None,
        ballot: None,
        chunks: create_complete_slice().chunks().to_vec(),
        message: step.unwrap_or_default().message.unwrap_or_default().into(),
    };
    sender.send_message(&SessionResponse::Ok(acceptance)).await
}

/// Sends the request of a round.
pub async fn start_round(
    mock: &MockPeer,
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
    let request = SessionRequest {
        purpose,
        is_fallback: false,
        is_probe: false,
        is_low_on_space: false,
        predecessor: None,
        ballot_request: None,
        range,
        message: message.into(),
    };
    let mut stream = mock.network.open_stream(address, Service::Sync).await?;
    stream.sender.send_message(&request).await?;
    Ok(stream)
}

pub fn create_complete_slice() -> Slice {
    Slice::with_state(AddressRange::FULL, ChunkState::Complete)
}

pub fn get_address(peer: &SimulatedPeer) -> PeerAddress {
    PeerAddress::new(peer.peer_id(), vec![peer.address()])
}

pub fn create_round_input(records: impl Iterator<Item = (IdPrefix, Timestamp)>) -> RoundInput {
    let entries: Vec<_> = records
        .map(|(id, timestamp)| IndexEntry {
            id,
            timestamp,
            location: 0,
            author_tag: 0,
        })
        .collect();
    let mut index = RegionIndex::default();
    index.insert_batch(&entries);
    RoundInput {
        index,
        range: AddressRange::FULL,
        timestamp_limit: Timestamp::MAX,
        recent_arrivals: Default::default(),
    }
}

/// Returns once the stream ends.
pub async fn discard_frames(receiver: &mut FrameReceiver) {
    while let Ok(_) | Err(NetError::Timeout) = receiver.receive_frame(MAX_FRAME_BYTES).await {}
}
