//! The loss of the dialer's last handshake packet.

use std::net::Ipv4Addr;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::socket_transport::bind_member;

/// The header form and fixed bits: RFC 9000, section 17.2.
const LONG_HEADER_BITS: u8 = 0xc0;

/// QUIC's own retransmissions have new packet numbers, so an equal packet is the transport's.
#[tokio::test]
async fn unconfirmed_end_of_a_handshake_is_sent_again() {
    let (client, server) = (bind_member(1).await, bind_member(2).await);
    let proxy = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let mut address = server.get_local_address();
    let server_address = std::mem::replace(
        &mut address.socket_addresses[0],
        proxy.local_addr().unwrap(),
    );
    let client_address = client.get_local_address().socket_addresses[0];
    let forward_until_repetition = async {
        let (mut is_answered, mut dropped) = (false, Vec::new());
        loop {
            let mut packet = Vec::with_capacity(1500);
            let (_, source) = proxy.recv_buf_from(&mut packet).await.unwrap();
            let is_handshake = packet[0] & LONG_HEADER_BITS == LONG_HEADER_BITS;
            if source == server_address {
                is_answered |= is_handshake;
                proxy.send_to(&packet, client_address).await.unwrap();
            } else if source == client_address && !(is_answered && is_handshake) {
                proxy.send_to(&packet, server_address).await.unwrap();
            } else if dropped.contains(&packet) {
                return;
            } else {
                dropped.push(packet);
            }
        }
    };
    let dial = async { tokio::join!(client.connect(&address), forward_until_repetition).0 };
    timeout(Duration::from_secs(30), dial)
        .await
        .unwrap()
        .unwrap();
}
