use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lumen_core::SecretKey;
use lumen_net::{
    Connection, MAX_FRAME_BYTES, NetError, Network, PeerAddress, Reachability, RelayOptions,
    RelayServer, Service, SocketOptions, Transport, bind_socket_transport,
};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::exchanges::{request_bytes, serve_bytes};
use crate::support::{SECRET, get_address, request_echo, serve_echo, start_network, wait_until};

pub fn create_options(key_byte: u8) -> SocketOptions {
    SocketOptions {
        peer_key: SecretKey::from_bytes([key_byte; 32]),
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        relay_urls: Vec::new(),
        public_ip: None,
        expects_blocked_udp: false,
        limits: Default::default(),
    }
}

pub async fn bind_member(key_byte: u8) -> Arc<dyn Transport> {
    let transport = bind_socket_transport(create_options(key_byte))
        .await
        .unwrap();
    transport.get_datagram_socket().set_network_secret(SECRET);
    transport
}

pub async fn start_peer(key_byte: u8) -> Arc<Network> {
    let transport = bind_member(key_byte).await;
    serve_echo(start_network(transport, Default::default()))
}

/// Dropping the runtime ends its endpoints without a close packet.
fn create_peer_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap()
}

async fn start_relay(seed_byte: u8) -> RelayServer {
    let options = RelayOptions {
        seed: [seed_byte; 32],
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        public_address: None,
        peer_bytes_per_second: None,
    };
    RelayServer::start(options).await.unwrap()
}

fn compute_proof(sender: &PeerAddress, receiver: &PeerAddress) -> [u8; 32] {
    let message = [
        &b"lumen-network-proof-v1"[..],
        &sender.peer_id.0,
        &receiver.peer_id.0,
    ];
    blake3::keyed_hash(&SECRET.0, &message.concat()).into()
}

fn create_relayed_address(network: &Network, relay_url: &str) -> PeerAddress {
    PeerAddress {
        socket_addresses: Vec::new(),
        relay_urls: vec![relay_url.into()],
        is_public: false,
        ..get_address(network)
    }
}

#[tokio::test]
async fn handshake_and_small_round_cost_under_16_kilobytes() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let address = get_address(&server);
    assert_eq!(address.peer_id, create_options(2).peer_key.peer_id());
    let mut costs = Vec::new();
    for _ in 0..2 {
        let mut stream = client.open_stream(&address, Service::Sync).await.unwrap();
        stream.sender.send_frame(&[0; 1200]).await.unwrap();
        stream.receiver.receive_frame(1200).await.unwrap();
        // Path validation follows the handshake.
        tokio::time::sleep(Duration::from_millis(500)).await;
        let traffic = stream.meter.get_traffic();
        costs.push(traffic.bytes_sent + traffic.bytes_received);
    }
    assert!((6000..16_000).contains(&costs[0]), "{costs:?}");
    assert!((2400..4000).contains(&costs[1]), "{costs:?}");
    let total = client.transport().get_traffic();
    eprintln!("{costs:?} {total:?}");
    assert!(total.bytes_sent + total.bytes_received >= costs[0] + costs[1]);
    assert!(client.get_round_trip_time(&address.peer_id).is_some());
}

#[tokio::test]
async fn stream_does_not_count_the_bytes_of_others_on_its_connection() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let address = get_address(&server);
    request_echo(&client, &address).await.unwrap();
    let mut streams = Vec::new();
    for frame_bytes in [1000, 500_000] {
        streams.push((
            client.open_stream(&address, Service::Sync).await.unwrap(),
            frame_bytes,
        ));
    }
    for (stream, frame_bytes) in &mut streams {
        stream
            .sender
            .send_frame(&vec![0; *frame_bytes])
            .await
            .unwrap();
        stream.receiver.receive_frame(*frame_bytes).await.unwrap();
    }
    for (stream, frame_bytes) in &streams {
        let byte_count = stream.meter.get_traffic().get_total_bytes() as usize;
        assert!(
            (2 * frame_bytes + 1..3 * frame_bytes).contains(&byte_count),
            "{byte_count}"
        );
        assert!(stream.meter.get_connection_traffic().get_total_bytes() > 1_000_000);
    }
}

#[tokio::test]
async fn exchange_needs_no_connection() {
    let transport = bind_member(1).await;
    let (address, _) = serve_bytes(start_network(transport, Default::default()), Duration::ZERO);
    let client = start_peer(2).await;
    request_bytes(&client, &address, [3000, 0, 30_000])
        .await
        .unwrap();
    assert!(client.has_datagram_path(&address));
    assert!(client.is_recent_peer(&address.peer_id));
    assert!(client.transport().get_traffic().bytes_received > 30_000);
}

#[tokio::test]
async fn altered_reflected_and_misdirected_datagrams_are_dropped() {
    let mut peers = Vec::new();
    for key_byte in 1..=3 {
        let transport = bind_member(key_byte).await;
        peers.push((
            transport.get_datagram_socket(),
            transport.get_local_address(),
            transport,
        ));
    }
    let proxy = tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
        .await
        .unwrap();
    let capture_datagram = async |sender: usize, receiver: usize, payload: &[u8]| {
        let address =
            PeerAddress::new(peers[receiver].1.peer_id, vec![proxy.local_addr().unwrap()]);
        peers[sender].0.send_request(&address, 1, payload);
        let mut bytes = Vec::with_capacity(1500);
        // Skips the pings with which a receiver answers.
        while proxy.recv_buf(&mut bytes).await.unwrap() < payload.len() {
            bytes.clear();
        }
        assert!(!bytes.windows(payload.len()).any(|window| window == payload));
        bytes
    };
    let original = capture_datagram(0, 1, &[1; 120]).await;
    for (receiver, (socket, address, _)) in peers.iter().enumerate() {
        let destination = address.socket_addresses[0];
        for index in 0..original.len() {
            let mut bytes = original.clone();
            bytes[index] ^= u8::from(receiver == 1);
            proxy.send_to(&bytes, destination).await.unwrap();
            proxy.send_to(&bytes[..index], destination).await.unwrap();
        }
        let sender = (receiver + 1) % peers.len();
        let valid = capture_datagram(sender, receiver, &[2; 120]).await;
        proxy.send_to(&valid, destination).await.unwrap();
        let datagram = socket.receive_datagram().await.unwrap();
        assert_eq!(datagram.remote_id, peers[sender].1.peer_id);
        assert_eq!(datagram.payload, [2; 120]);
    }
}

#[tokio::test]
async fn largest_frame_passes_as_the_first_frame_of_a_connection() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let frame: Vec<u8> = (0..MAX_FRAME_BYTES)
        .map(|index| (index % 251) as u8)
        .collect();
    let mut stream = client
        .open_stream(&get_address(&server), Service::Sync)
        .await
        .unwrap();
    stream.sender.send_frame(&frame).await.unwrap();
    assert!(
        stream
            .receiver
            .receive_frame(MAX_FRAME_BYTES)
            .await
            .unwrap()
            == frame
    );
}

#[tokio::test]
async fn killed_peer_is_reachable_over_its_new_connection() {
    let survivor = start_peer(1).await;
    let survivor_address = get_address(&survivor);
    let runtime = create_peer_runtime();
    let killed = runtime.spawn(start_peer(2)).await.unwrap();
    let stale_address = get_address(&killed);
    request_echo(&survivor, &stale_address).await.unwrap();
    tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();

    let restarted = start_peer(2).await;
    request_echo(&restarted, &survivor_address).await.unwrap();
    request_echo(&survivor, &stale_address).await.unwrap();
}

/// Forwards one client's packets from a new source port, like a NAT router with a new mapping.
async fn translate_packets(inner_socket: &tokio::net::UdpSocket, server_address: SocketAddr) {
    let outer_socket = tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
        .await
        .unwrap();
    outer_socket.connect(server_address).await.unwrap();
    let copy_packets = async |source: &tokio::net::UdpSocket,
                              destination: &tokio::net::UdpSocket| {
        let mut packet = [0; 1500];
        loop {
            let length = source.recv(&mut packet).await.unwrap();
            destination.send(&packet[..length]).await.unwrap();
        }
    };
    tokio::join!(
        copy_packets(inner_socket, &outer_socket),
        copy_packets(&outer_socket, inner_socket)
    );
}

#[tokio::test]
async fn direct_stream_survives_address_changes() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let socket = tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
        .await
        .unwrap();
    socket
        .connect(get_address(&client).socket_addresses[0])
        .await
        .unwrap();
    let mut address = get_address(&server);
    let server_address = std::mem::replace(
        &mut address.socket_addresses[0],
        socket.local_addr().unwrap(),
    );
    let (change_sender, mut changes) = tokio::sync::mpsc::channel(1);
    let translating = async {
        loop {
            tokio::select! {
                biased;
                _ = changes.recv() => {}
                () = translate_packets(&socket, server_address) => {}
            }
        }
    };
    let echoing = async {
        let mut stream = client.open_stream(&address, Service::Sync).await.unwrap();
        for index in 0..8 {
            stream.sender.send_message(&index).await.unwrap();
            assert_eq!(stream.receiver.receive_message(1).await, Ok(index));
            change_sender.send(()).await.unwrap();
        }
    };
    tokio::select! {
        () = translating => unreachable!(),
        () = echoing => {}
    }
}

#[tokio::test]
async fn bind_waits_for_a_port_that_is_being_released() {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let listen_address: SocketAddr = socket.local_addr().unwrap();
    let options = SocketOptions {
        listen_address,
        ..create_options(1)
    };
    let error = bind_socket_transport(options.clone()).await.err().unwrap();
    assert!(error.to_string().contains("in use"), "{error}");

    let (transport, ()) =
        tokio::join!(biased; bind_socket_transport(options), async { drop(socket) });
    assert_eq!(
        transport.unwrap().get_local_address().socket_addresses,
        [listen_address]
    );
}

#[tokio::test]
async fn paused_peer_refuses_handshakes_until_resumed() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    server.set_paused(true);
    let result = request_echo(&client, &get_address(&server)).await;
    assert!(
        matches!(result, Err(NetError::Unreachable(_))),
        "{result:?}"
    );
    server.set_paused(false);
    request_echo(&client, &get_address(&server)).await.unwrap();
    server.close().await;
    wait_until(async || client.get_connected_peers().is_empty()).await;
}

/// Starts a dial to the key of `address` at a silent socket. Returns its ping, its first QUIC
/// packet and that socket.
pub async fn capture_abandoned_dial(
    client: &dyn Transport,
    address: &PeerAddress,
) -> ([Vec<u8>; 2], tokio::net::UdpSocket) {
    let socket = tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
        .await
        .unwrap();
    let address = PeerAddress {
        socket_addresses: vec![socket.local_addr().unwrap()],
        ..address.clone()
    };
    let mut packets = [(); 2].map(|()| Vec::with_capacity(1500));
    let receiving = async {
        for packet in &mut packets {
            socket.recv_buf(packet).await.unwrap();
        }
    };
    tokio::select! {
        result = client.connect(&address) => panic!("the dial ended: {:?}", result.err()),
        () = receiving => {}
    };
    (packets, socket)
}

#[tokio::test]
async fn rebind_keeps_the_port_the_counters_and_open_streams() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let address = get_address(&server);
    let mut stream = client.open_stream(&address, Service::Sync).await.unwrap();
    let bytes_sent = server.transport().get_traffic().bytes_sent;
    let _dial =
        capture_abandoned_dial(&**server.transport(), &get_address(&*start_peer(3).await)).await;

    tokio::join!(client.transport().rebind(), server.transport().rebind());
    assert!(bytes_sent > 0 && server.transport().get_traffic().bytes_sent >= bytes_sent);
    stream.sender.send_message(&1).await.unwrap();
    assert_eq!(stream.receiver.receive_message(1).await, Ok(1));
    request_echo(&*start_peer(4).await, &address).await.unwrap();
}

#[tokio::test]
async fn wildcard_address_serves_both_ip_versions_on_one_port() {
    let options = SocketOptions {
        listen_address: (Ipv4Addr::UNSPECIFIED, 0).into(),
        ..create_options(1)
    };
    let transport = bind_socket_transport(options).await.unwrap();
    let server = serve_echo(start_network(transport, Default::default()));
    let port = get_address(&server).socket_addresses[0].port();
    let ips = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
    for (key_byte, ip) in (2..).zip(ips) {
        let options = SocketOptions {
            listen_address: SocketAddr::new(ip, 0),
            ..create_options(key_byte)
        };
        let Ok(transport) = bind_socket_transport(options).await else {
            assert!(ip.is_ipv6(), "only IPv6 may be unavailable");
            continue;
        };
        let client = start_network(transport, Default::default());
        let address = PeerAddress::new(get_address(&server).peer_id, vec![(ip, port).into()]);
        request_echo(&client, &address).await.unwrap();
        wait_until(async || client.transport().get_reachability() == Reachability::Public).await;
    }
}

#[tokio::test]
async fn peer_does_not_answer_a_dial_to_another_key() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let address = PeerAddress {
        peer_id: create_options(3).peer_key.peer_id(),
        ..get_address(&server)
    };
    let dial = timeout(Duration::from_secs(1), client.transport().connect(&address));
    assert!(!matches!(dial.await, Ok(Ok(_))));
    assert_eq!(server.transport().get_traffic().bytes_sent, 0);
}

/// The URL is the one that release 0.1.0 prints for this seed.
#[tokio::test]
async fn relay_keeps_its_url_of_version_1() {
    let options = RelayOptions {
        seed: [1; 32],
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        public_address: Some("Relay.example.org:443".into()),
        peer_bytes_per_second: None,
    };
    assert_eq!(
        RelayServer::start(options).await.unwrap().url(),
        "https://relay.example.org/#1ka0mjc4kvnqls757q0sb8qtc4ba0bgh1e94fablonj6mqjcpvi3g"
    );
}

fn replace_key_character(url: &str, offset_from_end: usize) -> String {
    let mut bytes = url.as_bytes().to_vec();
    let byte = &mut bytes[url.len() - offset_from_end];
    *byte = if *byte == b'0' { b'1' } else { b'0' };
    String::from_utf8(bytes).unwrap()
}

#[tokio::test]
async fn relay_is_unusable_with_a_wrong_token_or_pin() {
    let relay = start_relay(1).await;
    let server = start_peer(1).await;
    // The host name is resolved.
    let url = relay.url().replace("127.0.0.1", "localhost");
    server.transport().add_relays(&[url]).await;
    wait_until(async || server.transport().get_reachability() == Reachability::Public).await;
    let request_through = async |key_byte, url: &str| {
        request_echo(
            &*start_peer(key_byte).await,
            &create_relayed_address(&server, url),
        )
        .await
    };
    request_through(2, relay.url()).await.unwrap();
    let [wrong_token, wrong_pin] =
        [10, 50].map(|offset| replace_key_character(relay.url(), offset));
    let results = tokio::join!(
        request_through(3, &wrong_token),
        request_through(4, &wrong_pin)
    );
    assert!(results.0.is_err() && results.1.is_err(), "{results:?}");
}

#[tokio::test]
async fn configured_relay_url_without_a_key_is_refused() {
    for url in [
        "",
        "127.0.0.1:1",
        "https://127.0.0.1:1/",
        "https://127.0.0.1:1/#1abc",
    ] {
        let options = SocketOptions {
            relay_urls: vec![url.into()],
            ..create_options(1)
        };
        let error = bind_socket_transport(options).await.err().unwrap();
        assert!(error.to_string().contains("lumen relay"), "{error}");
    }
}

/// Writes to `writer` until flow control blocks it, and returns the number of bytes.
async fn fill_window(writer: &mut (impl AsyncWrite + Unpin)) -> usize {
    let mut byte_count = 0;
    while let Ok(result) = timeout(Duration::from_secs(2), writer.write(&[0; 1 << 16])).await {
        byte_count += result.unwrap();
    }
    byte_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn connections_share_a_bound_on_unread_bytes() {
    const CLIENT_COUNT: u8 = 100;
    let transport = bind_member(0).await;
    let server = start_network(transport, Default::default());
    let address = get_address(&server);
    let (mut clients, mut writers, mut unread_streams) = (Vec::new(), Vec::new(), Vec::new());
    for key_byte in 1..=CLIENT_COUNT {
        let client = bind_member(key_byte).await;
        let connection = client.connect(&address).await.unwrap();
        let header = [
            &[1, 0x81],
            &compute_proof(&client.get_local_address(), &address)[..],
        ]
        .concat();
        for _ in 0..32 {
            let (mut writer, _) = connection.open_stream().await.unwrap();
            writer.write_all(&header).await.unwrap();
            writers.push(writer);
            unread_streams.push(server.accept_stream().await.unwrap());
        }
        clients.push(client);
    }
    let byte_counts = join_all(writers.iter_mut().map(fill_window)).await;
    let unread_mib = byte_counts.iter().sum::<usize>() >> 20;
    let max_mib = 256 + usize::from(CLIENT_COUNT) / 8;
    assert!(
        (1..=max_mib).contains(&unread_mib),
        "unread_mib = {unread_mib}"
    );
    serve_echo(server);
    request_echo(&*start_peer(CLIENT_COUNT + 1).await, &address)
        .await
        .unwrap();
}

/// Writes parts of `write_bytes` to 32 streams of a connection, until it blocks or closes, and
/// drops the streams. Returns the number of bytes.
async fn fill_send_buffer(connection: &dyn Connection, write_bytes: usize) -> usize {
    let (part, mut byte_count) = (vec![0; write_bytes], 0);
    for _ in 0..32 {
        let Ok((mut writer, _)) = connection.open_stream().await else {
            break;
        };
        while let Some(Ok(length)) = writer.write(&part).now_or_never() {
            byte_count += length;
        }
    }
    byte_count
}

/// Returns a connection whose remote side has granted a window of 8 MiB and then acknowledges nothing.
async fn accept_stalled_connection(server: &dyn Transport, key_byte: u8) -> Arc<dyn Connection> {
    let (address, runtime) = (server.get_local_address(), create_peer_runtime());
    runtime.spawn(async move {
        let client = bind_member(key_byte).await;
        let connection = client.connect(&address).await.unwrap();
        connection.expand_receive_window();
        let (mut writer, _reader) = connection.open_stream().await.unwrap();
        writer.write_all(&[0]).await.unwrap();
        std::future::pending::<()>().await
    });
    let connection = server.accept().await.unwrap();
    drop(connection.accept_stream().await.unwrap());
    tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
    connection
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_receivers_share_a_bound_on_unacknowledged_bytes() {
    // QUIC copies short writes, and keeps a reference to long ones.
    for write_bytes in [1400, 1 << 16] {
        let server = bind_member(0).await;
        let client = bind_member(1).await;
        let download = client.connect(&server.get_local_address()).await.unwrap();
        download.expand_receive_window();
        let upload = server.accept().await.unwrap();
        let (mut writer, _reader) = upload.open_stream().await.unwrap();
        let reading = tokio::spawn(async move {
            let (_writer, mut reader) = download.accept_stream().await.unwrap();
            tokio::io::copy(&mut reader, &mut tokio::io::sink()).await
        });

        let mut stalled_connections = Vec::new();
        for key_byte in 2..26 {
            let connection = accept_stalled_connection(&*server, key_byte).await;
            writer.write_all(&[0; 1 << 16]).await.unwrap();
            let byte_count = fill_send_buffer(&*connection, write_bytes).await;
            assert!(byte_count >= 8 << 20, "byte_count = {byte_count}");
            stalled_connections.push((connection, byte_count));
            stalled_connections
                .retain(|(connection, _)| connection.accept_stream().now_or_never().is_none());
            let buffered_bytes: usize = stalled_connections.iter().map(|(_, count)| count).sum();
            assert!(
                buffered_bytes <= 128 << 20,
                "buffered_bytes = {buffered_bytes} with write_bytes = {write_bytes}"
            );
        }
        drop(writer);
        assert_eq!(reading.await.unwrap().unwrap(), 24 << 16);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_bytes_do_not_count_toward_the_bound() {
    let (client, server) = (start_peer(1).await, start_peer(2).await);
    let (address, frame) = (get_address(&server), vec![0; MAX_FRAME_BYTES]);
    let mut stream = client.open_stream(&address, Service::Sync).await.unwrap();
    for _ in 0..(132 << 20) / MAX_FRAME_BYTES {
        stream.sender.send_frame(&frame).await.unwrap();
        stream.receiver.receive_frame(frame.len()).await.unwrap();
    }
}

#[tokio::test]
async fn peer_whose_tcp_port_is_taken_sends_and_serves_requests() {
    let (_socket, transport) = loop {
        let socket = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let options = SocketOptions {
            listen_address: socket.local_addr().unwrap(),
            ..create_options(1)
        };
        match bind_socket_transport(options).await {
            Err(error) if error.to_string().contains("in use") => {}
            result => break (socket, result.unwrap()),
        }
    };
    let other_transport = bind_member(2).await;
    let peers =
        [other_transport, transport].map(|transport| start_network(transport, Default::default()));
    for (client, server) in [(0, 1), (1, 0)] {
        let (address, _) = serve_bytes(peers[server].clone(), Duration::ZERO);
        request_bytes(&peers[client], &address, [10, 0, 5000])
            .await
            .unwrap();
    }
}
