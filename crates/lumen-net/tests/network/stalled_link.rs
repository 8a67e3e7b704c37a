//! The UDP payload of one short request over real sockets, while one direction of the link stalls.

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures::future::join_all;
use lumen_net::{Service, bind_iroh_transport, toggle_datagram_port};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, sleep_until};

use crate::exchanges::serve_bytes;
use crate::iroh_transport::create_options;
use crate::support::{TIMEOUT, start_network};

/// The request and the response are larger than those of a round in agreement.
const REQUEST: (usize, &[u8]) = (400, &[0; 150]);
const EXPECTED_RESPONSE_BYTES: usize = 600;
/// Packets still count for this long after the response.
const TRAILING_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
struct Stall {
    seconds: u64,
    /// Otherwise it affects the server's packets.
    affects_client: bool,
    /// Otherwise the packets arrive at its end.
    drops_packets: bool,
}

fn list_stalls(seconds: u64) -> [Stall; 4] {
    [(true, true), (true, false), (false, true), (false, false)].map(
        |(affects_client, drops_packets)| Stall {
            seconds,
            affects_client,
            drops_packets,
        },
    )
}

async fn run_proxy(socket: UdpSocket, server: SocketAddr, stall: Stall, byte_count: &Cell<u64>) {
    let stall_end = Instant::now() + Duration::from_secs(stall.seconds);
    let (mut client, mut delayed_packets) = (server, Vec::<(Vec<u8>, SocketAddr)>::new());
    loop {
        let mut packet = Vec::with_capacity(1500);
        tokio::select! {
            biased;
            () = sleep_until(stall_end), if !delayed_packets.is_empty() => {
                for (packet, destination) in delayed_packets.drain(..) {
                    socket.send_to(&packet, destination).await.unwrap();
                }
            }
            result = socket.recv_buf_from(&mut packet) => {
                let (length, source) = result.unwrap();
                byte_count.set(byte_count.get() + length as u64);
                let is_from_client = source != server;
                if is_from_client {
                    client = source;
                }
                let destination = if is_from_client { server } else { client };
                if is_from_client != stall.affects_client || Instant::now() >= stall_end {
                    socket.send_to(&packet, destination).await.unwrap();
                } else if !stall.drops_packets {
                    delayed_packets.push((packet, destination));
                }
            }
        }
    }
}

/// Returns whether the request succeeded, and the bytes that both sides sent.
async fn measure_request(stall: Stall, uses_datagrams: bool) -> (bool, u64) {
    let start_peer = async |key_byte| {
        let transport = bind_iroh_transport(create_options(key_byte)).await.unwrap();
        start_network(transport, Default::default())
    };
    let select_port = |address| match uses_datagrams {
        true => toggle_datagram_port(address),
        false => address,
    };
    let client = start_peer(1).await;
    let (mut address, _) = serve_bytes(start_peer(2).await, Duration::ZERO);
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let server = select_port(address.socket_addresses[0]);
    address.socket_addresses = vec![select_port(socket.local_addr().unwrap())];
    let requesting = async {
        let response: Option<Vec<u8>> = if uses_datagrams {
            let (response, traffic) = client
                .send_datagram_request(
                    &address,
                    Service::Sync,
                    &REQUEST,
                    EXPECTED_RESPONSE_BYTES,
                    TIMEOUT,
                )
                .await;
            let total = client.transport().get_traffic();
            assert_eq!(traffic.bytes_sent, total.bytes_sent);
            // Duplicate responses can follow the first.
            assert!((REQUEST.0 as u64..=total.bytes_received).contains(&traffic.bytes_received));
            response
        } else {
            let request = client.send_request(&address, Service::Sync, &REQUEST, TIMEOUT);
            request.await.ok()
        };
        sleep(TRAILING_PERIOD).await;
        response.is_some()
    };
    let byte_count = Cell::new(0);
    let is_answered = tokio::select! {
        () = run_proxy(socket, server, stall, &byte_count) => unreachable!(),
        is_answered = requesting => is_answered,
    };
    println!(
        "{stall:?}, uses_datagrams {uses_datagrams}: is_answered {is_answered}, {} B",
        byte_count.get()
    );
    (is_answered, byte_count.get())
}

#[tokio::test]
async fn datagram_request_costs_under_8_kilobytes_in_a_stall_of_7_seconds() {
    let stalls = [0, 1, 2, 4, 7].into_iter().flat_map(list_stalls);
    for (is_answered, byte_count) in
        join_all(stalls.map(|stall| measure_request(stall, true))).await
    {
        assert!(
            is_answered && byte_count < 8000,
            "byte_count = {byte_count}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_request_with_a_handshake() {
    let stalls = [0, 1, 2, 4, 7].into_iter().flat_map(list_stalls);
    join_all(stalls.map(|stall| measure_request(stall, false))).await;
}
