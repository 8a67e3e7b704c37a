//! QUIC's address validation, which a peer with many incomplete handshakes demands.

use futures::future::join_all;
use lumen_net::PeerAddress;

use crate::socket_transport::{bind_member, capture_abandoned_dial, start_peer};
use crate::support::{get_address, request_echo};

/// The header form bit and the long packet type of a packet's first byte: RFC 9000, section 17.2.
const PACKET_TYPE_MASK: u8 = 0b1011_0000;
const FIXED_BIT: u8 = 0b0100_0000;
const INITIAL_PACKET: u8 = 0b1000_0000;
const RETRY_PACKET: u8 = 0b1011_0000;

/// Sends only the first flight of `dial_count` dials. Returns the type of each response.
async fn send_abandoned_dials(address: &PeerAddress, dial_count: u8) -> Vec<u8> {
    let dials = (1..=dial_count).map(async |key_byte| {
        let client = bind_member(key_byte).await;
        capture_abandoned_dial(&*client, address).await
    });
    let mut response_types = Vec::new();
    for (packets, socket) in &join_all(dials).await {
        let (server_address, mut response) = (address.socket_addresses[0], [0; 1500]);
        for packet in packets {
            socket.send_to(packet, server_address).await.unwrap();
        }
        while socket.recv_from(&mut response).await.unwrap().1 != server_address
            || response[0] & FIXED_BIT == 0
        {}
        response_types.push(response[0] & PACKET_TYPE_MASK);
    }
    response_types
}

/// Many peers that join at once abandon their dials to a saturated ticket contact. A handshake for
/// each of them would keep it saturated.
#[tokio::test]
async fn abandoned_dials_start_at_most_16_handshakes_and_block_no_other_dial() {
    let server = start_peer(0).await;
    let address = get_address(&server);
    let response_types = send_abandoned_dials(&address, 24).await;
    assert_eq!(response_types[..16], [INITIAL_PACKET; 16]);
    assert_eq!(response_types[16..], [RETRY_PACKET; 8]);
    request_echo(&*start_peer(25).await, &address)
        .await
        .unwrap();
}
