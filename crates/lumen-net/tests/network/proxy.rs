//! A loopback UDP proxy that delays and drops the packets between two real endpoints.

use std::cell::Cell;
use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use lumen_net::{Network, PeerAddress, Reachability};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, sleep_until};

use crate::exchanges::{request_bytes, serve_bytes};
use crate::socket_transport::bind_member;
use crate::support::{start_network, wait_until};

/// Packets still count for this long after the response.
const TRAILING_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    Client,
    Server,
}

/// Runs `request` with a new client and the proxied address of a new [`serve_bytes`] server.
/// Both have measured their reachability with a third peer, and have never been in contact.
/// `select_delay` is called for each packet, and returns `None` to drop it. Also returns the UDP
/// payload bytes that both sides sent.
pub async fn run_through_proxy<Output>(
    select_delay: impl FnMut(Sender) -> Option<Duration>,
    request: impl AsyncFnOnce(&Network, &PeerAddress) -> Output,
) -> (Output, u64) {
    let start_peer = async |key_byte| {
        let transport = bind_member(key_byte).await;
        start_network(transport, Default::default())
    };
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let (mut address, _) = serve_bytes(server.clone(), Duration::ZERO);
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let server_address = address.socket_addresses[0];
    address.socket_addresses = vec![socket.local_addr().unwrap()];
    let (observer, _) = serve_bytes(start_peer(3).await, Duration::ZERO);
    for peer in [&client, &server] {
        request_bytes(peer, &observer, [0; 3]).await.unwrap();
        wait_until(async || peer.transport().get_reachability() == Reachability::Public).await;
    }
    let client_address = client.transport().get_local_address().socket_addresses[0];
    let byte_count = Cell::new(0);
    let requesting = async {
        let output = request(&client, &address).await;
        sleep(TRAILING_PERIOD).await;
        output
    };
    let output = tokio::select! {
        () = forward_packets(&socket, [client_address, server_address], select_delay, &byte_count) => unreachable!(),
        output = requesting => output,
    };
    tokio::join!(client.close(), server.close());
    (output, byte_count.get())
}

async fn forward_packets(
    socket: &UdpSocket,
    [client_address, server_address]: [SocketAddr; 2],
    mut select_delay: impl FnMut(Sender) -> Option<Duration>,
    byte_count: &Cell<u64>,
) {
    // In order of delivery time.
    let mut queue = VecDeque::<(Instant, Vec<u8>, SocketAddr)>::new();
    loop {
        let mut packet = Vec::with_capacity(1500);
        let next_delivery = queue.front().map(|entry| entry.0);
        tokio::select! {
            biased;
            () = sleep_until(next_delivery.unwrap_or_else(Instant::now)), if next_delivery.is_some() => {
                let (_, packet, destination) = queue.pop_front().unwrap();
                socket.send_to(&packet, destination).await.unwrap();
            }
            result = socket.recv_buf_from(&mut packet) => {
                let (length, source) = result.unwrap();
                let (sender, destination) = if source == server_address {
                    (Sender::Server, client_address)
                } else if source == client_address {
                    (Sender::Client, server_address)
                } else {
                    // Another test still sends to an earlier socket with this port.
                    continue;
                };
                byte_count.set(byte_count.get() + length as u64);
                if let Some(delay) = select_delay(sender) {
                    // Each direction stays in order.
                    let previous = queue.iter().rfind(|entry| entry.2 == destination);
                    let time = Instant::now() + delay;
                    let time = previous.map_or(time, |entry| time.max(entry.0));
                    let index = queue.partition_point(|entry| entry.0 <= time);
                    queue.insert(index, (time, packet, destination));
                }
            }
        }
    }
}
