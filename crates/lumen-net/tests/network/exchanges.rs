//! Short requests and notifications in datagrams.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lumen_net::{
    Delivery, Link, MAX_FRAME_BYTES, NetError, Network, NetworkSecret, PeerAddress, Service,
    Transmit, Transport,
};
use tokio::time::{Instant, sleep, timeout};

use crate::executor::TokioExecutor;
use crate::memory_transport::{LATENCY, Switch};
use crate::support::{TIMEOUT, get_address, start_network};

/// Answers the request `n` with `n` bytes after `delay`, and counts the handled requests.
pub fn serve_bytes(network: Arc<Network>, delay: Duration) -> (PeerAddress, Arc<AtomicUsize>) {
    let (address, request_count) = (get_address(&network), Arc::<AtomicUsize>::default());
    let counter = request_count.clone();
    tokio::spawn(async move {
        while let Some(mut stream) = network.accept_stream().await {
            counter.fetch_add(1, Ordering::Relaxed);
            tokio::spawn(async move {
                let request = stream.receiver.receive_message(MAX_FRAME_BYTES).await;
                let Ok::<(usize, Vec<u8>), _>((length, _)) = request else {
                    return;
                };
                sleep(delay).await;
                stream.sender.send_message(&create_bytes(length)).await.ok();
            });
        }
    });
    (address, request_count)
}

fn create_bytes(length: usize) -> Vec<u8> {
    (0..251).cycle().take(length).collect()
}

/// The packets of `network` so far.
fn list_sent_packets(switch: &Switch, network: &Network) -> Vec<Transmit> {
    let packets = switch.packets.list_packets().into_iter();
    let own_packets = packets.filter(|sent| sent.sender_id == get_address(network).peer_id);
    own_packets.map(|sent| sent.transmit).collect()
}

/// Starts a peer that has measured its reachability, and so sends no packet of its own for 15 s.
async fn start_measured_peer(switch: &Arc<Switch>, peer_number: u16) -> Arc<Network> {
    let (observer, _) = serve_bytes(switch.start_peer(100 + peer_number), Duration::ZERO);
    let peer = switch.start_peer(peer_number);
    request_bytes(&peer, &observer, [0; 3]).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    peer
}

/// `sizes` are those of the request, the expected response and the actual response.
pub async fn request_bytes(
    client: &Network,
    address: &PeerAddress,
    [request_bytes, expected_bytes, response_bytes]: [usize; 3],
) -> Result<(), NetError> {
    let request = (response_bytes, create_bytes(request_bytes));
    let response: Vec<u8> = client
        .send_short_request(address, Service::Read, &request, expected_bytes, TIMEOUT)
        .await?;
    assert_eq!(response, create_bytes(response_bytes));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn cost_depends_on_the_message_sizes() {
    for (sizes, datagram_count, round_trip_count) in [
        ([10, 0, 100], 2, 1),
        ([10, 3300, 3290], 4, 1),
        ([10, 6600, 6590], 8, 1),
        ([8800, 0, 10], 9, 1),
        // The validation of the address takes a ping and a pong, and the pong carries a second ping.
        ([10, 0, 1000], 5, 2),
        ([10, 0, 35_500], 36, 2),
    ] {
        let switch = Switch::new();
        let (address, _) = serve_bytes(start_measured_peer(&switch, 1).await, Duration::ZERO);
        let client = start_measured_peer(&switch, 2).await;
        let (start, initial_count) = (Instant::now(), switch.packets.list_packets().len());
        request_bytes(&client, &address, sizes).await.unwrap();
        assert_eq!(start.elapsed(), 2 * LATENCY * round_trip_count, "{sizes:?}");
        sleep(TIMEOUT).await;
        let packet_count = switch.packets.list_packets().len() - initial_count;
        assert_eq!(packet_count, datagram_count, "{sizes:?}");
        assert_eq!(switch.count_handshakes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn large_messages_use_a_stream() {
    for sizes in [[11_000, 0, 10], [10, 0, 50_000]] {
        let switch = Switch::new();
        let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
        request_bytes(&switch.start_peer(2), &address, sizes)
            .await
            .unwrap();
        assert_eq!(switch.count_handshakes(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn handler_runs_once_whichever_datagram_is_lost() {
    for delay in [Duration::ZERO, Duration::from_secs(3)] {
        for lost_index in 0..30 {
            let switch = Switch::new();
            (switch.packets)
                .set_filter(move |index, _| (index != lost_index).then_some(Duration::ZERO));
            let (address, request_count) = serve_bytes(switch.start_peer(1), delay);
            request_bytes(&switch.start_peer(2), &address, [2000, 0, 12_000])
                .await
                .unwrap();
            assert_eq!(request_count.load(Ordering::Relaxed), 1, "{lost_index}");
            assert_eq!(switch.count_handshakes(), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn gap_in_a_response_costs_one_round_trip() {
    let switch = Switch::new();
    let (address, _) = serve_bytes(start_measured_peer(&switch, 1).await, Duration::ZERO);
    let client = start_measured_peer(&switch, 2).await;
    let (server_id, mut packet_count) = (address.peer_id, 0);
    switch.packets.set_filter(move |_, sent| {
        packet_count += usize::from(sent.sender_id == server_id);
        (packet_count != 5).then_some(Duration::ZERO)
    });
    let start = Instant::now();
    request_bytes(&client, &address, [10, 0, 15_000])
        .await
        .unwrap();
    // The validation of the address takes the second round trip.
    assert!(
        (6 * LATENCY..8 * LATENCY).contains(&start.elapsed()),
        "{:?}",
        start.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn notification_takes_one_datagram() {
    let switch = Switch::new();
    let (address, request_count) =
        serve_bytes(start_measured_peer(&switch, 1).await, Duration::ZERO);
    let (client, message) = (
        start_measured_peer(&switch, 2).await,
        (10usize, create_bytes(1100)),
    );
    let initial_count = switch.packets.list_packets().len();
    client
        .send_notification(&address, Service::Write, &message)
        .await
        .unwrap();
    sleep(TIMEOUT).await;
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
    assert_eq!(switch.packets.list_packets().len(), initial_count + 1);
}

#[tokio::test(start_paused = true)]
async fn wrong_secret_and_paused_network_reach_no_handler() {
    let switch = Switch::new();
    let server = switch.start_peer(1);
    let (address, request_count) = serve_bytes(server.clone(), Duration::ZERO);
    let (executor, secret) = (Arc::new(TokioExecutor), NetworkSecret([8; 32]));
    let outsider = Network::start(
        switch.bind_transport(2),
        executor,
        secret,
        Default::default(),
    );
    assert!(
        request_bytes(&outsider, &address, [10, 0, 10])
            .await
            .is_err()
    );
    assert!(list_sent_packets(&switch, &server).is_empty());
    server.set_paused(true);
    let client = switch.start_peer(3);
    assert!(request_bytes(&client, &address, [10, 0, 10]).await.is_err());
    let result = request_bytes(&server, &get_address(&client), [10, 0, 10]).await;
    assert_eq!(result, Err(NetError::Paused));
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn unvalidated_source_receives_at_most_three_times_its_bytes() {
    /// Validation needs one ping beyond the limit.
    const PING_BYTES: u64 = 79;
    let switch = Switch::new();
    let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
    let client = switch.start_peer(2);
    request_bytes(&client, &address, [500, 0, 35_000])
        .await
        .unwrap();
    let recorded = list_sent_packets(&switch, &client);
    // The second replay comes after the responder has evicted the exchange.
    for _ in 0..2 {
        let other_source = switch.bind_transport(3);
        for transmit in &recorded {
            other_source.host.send_packet(transmit.clone());
        }
        sleep(TIMEOUT).await;
        let traffic = other_source.get_traffic();
        assert!(
            traffic.bytes_received <= 3 * traffic.bytes_sent + PING_BYTES,
            "{traffic:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn mutated_packets_and_stalled_handlers_do_not_block_other_peers() {
    let switch = Switch::new();
    let server = switch.start_peer(1);
    let address = get_address(&server);
    let transport = switch.bind_transport(2);
    let client = start_network(transport.clone(), Default::default());
    let mut stalled_streams = Vec::new();
    for _ in 0..2000 {
        client
            .send_notification(&address, Service::Read, &"message")
            .await
            .unwrap();
        stalled_streams.extend(timeout(2 * LATENCY, server.accept_stream()).await);
    }
    assert!((64..128).contains(&stalled_streams.len()));
    // The test's cipher does not authenticate, so every mutation after the header is processed.
    let original = list_sent_packets(&switch, &client).remove(0);
    for index in 0..original.packet.len() {
        for value in 0..=u8::MAX {
            let mut transmit = original.clone();
            // The exchange ID follows the 53 bytes of the header and the 3 of the frame.
            transmit.packet[56..58].copy_from_slice(&[index as u8, value]);
            transmit.packet[index] = value;
            transport.host.send_packet(transmit);
        }
    }
    serve_bytes(server, Duration::ZERO);
    request_bytes(&switch.start_peer(3), &address, [10, 0, 10])
        .await
        .unwrap();
    assert_eq!(switch.count_handshakes(), 0);
}

#[tokio::test(start_paused = true)]
async fn repeated_packets_do_not_multiply_a_response() {
    for sizes @ [_, _, response_bytes] in [[10, 0, 30_000], [8000, 0, 20_000]] {
        let switch = Switch::new();
        let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
        let transport = switch.bind_transport(2);
        let client = start_network(transport.clone(), Default::default());
        request_bytes(&client, &address, sizes).await.unwrap();
        let mut recorded = list_sent_packets(&switch, &client);
        // Each ping would get a pong.
        recorded.retain(|transmit| transmit.packet.len() > 100);
        for transmit in recorded.iter().cycle().take(400) {
            transport.host.send_packet(transmit.clone());
        }
        sleep(TIMEOUT).await;
        let traffic = client.transport().get_traffic();
        // Beyond the limit, a repetition gets a refusal, which is shorter than itself.
        let max_refusal_bytes = 400 * 90;
        assert!(
            traffic.bytes_received < 7 * response_bytes as u64 / 2 + max_refusal_bytes,
            "{traffic:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn replayed_replies_neither_answer_a_request_nor_indicate_saturation() {
    for is_restarted in [false, true] {
        let switch = Switch::new();
        let transport = switch.bind_transport(1);
        let server = start_network(transport.clone(), Default::default());
        let (address, _) = serve_bytes(server.clone(), Duration::ZERO);
        let mut client = switch.start_peer(2);
        for _ in 0..20 {
            request_bytes(&client, &address, [10, 0, 10]).await.unwrap();
        }
        let replies = list_sent_packets(&switch, &server);
        server.set_paused(true);
        if is_restarted {
            client = switch.start_peer(2);
        }
        let replay = async {
            for mut reply in replies {
                sleep(Duration::from_millis(600)).await;
                reply.link = Link::Udp(get_address(&client).socket_addresses[0]);
                transport.host.send_packet(reply);
                assert!(!client.is_saturated(), "is_restarted = {is_restarted}");
            }
        };
        let (result, ()) = tokio::join!(request_bytes(&client, &address, [10, 0, 10]), replay);
        assert!(result.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn datagram_request_fails_instead_of_dialing() {
    for (response_bytes, is_lost, expected_duration) in
        [(10_usize, true, TIMEOUT), (50_000, false, 2 * LATENCY)]
    {
        let switch = Switch::new();
        (switch.packets).set_filter(move |_, _| (!is_lost).then_some(Duration::ZERO));
        let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
        let (client, start) = (switch.start_peer(2), Instant::now());
        let request = (response_bytes, create_bytes(10));
        let response: Result<Vec<u8>, _> = client
            .exchange_messages(
                &address,
                Service::Read,
                &request,
                0,
                TIMEOUT,
                Delivery::DatagramsOnly(&Default::default()),
            )
            .await;
        assert!(response.is_err());
        assert_eq!(start.elapsed(), expected_duration);
        assert_eq!(switch.count_handshakes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn responses_after_20_seconds_count_only_in_a_rising_overload() {
    for (first_delay_seconds, expects_overload) in [(0, false), (3, true)] {
        let switch = Switch::new();
        let client = switch.start_peer(1);
        let addresses = [2, 3, 4].map(|it| serve_bytes(switch.start_peer(it), Duration::ZERO).0);
        for delay_seconds in [0, first_delay_seconds, 25] {
            let client_id = get_address(&client).peer_id;
            switch.packets.set_filter(move |_, sent| {
                Some(Duration::from_secs(
                    delay_seconds * u64::from(sent.sender_id != client_id),
                ))
            });
            let end = Instant::now() + Duration::from_secs(90);
            while Instant::now() < end {
                let requests = addresses
                    .iter()
                    .map(|it| request_bytes(&client, it, [0; 3]));
                tokio::join!(
                    futures::future::join_all(requests),
                    sleep(Duration::from_secs(1))
                );
            }
        }
        assert_eq!(client.get_overload_delay().is_some(), expects_overload);
    }
}

#[tokio::test(start_paused = true)]
async fn responses_that_span_an_own_pause_indicate_no_saturation() {
    for pause_seconds in [3, 16] {
        let switch = Switch::new();
        let client = switch.start_peer(1);
        let addresses = [2, 3, 4].map(|it| serve_bytes(switch.start_peer(it), Duration::ZERO).0);
        for pause in [Duration::ZERO, Duration::from_secs(pause_seconds)] {
            sleep(Duration::from_secs(5)).await;
            let requests = (addresses.iter()).map(|it| request_bytes(&client, it, [0; 3]));
            // No task runs while the clock advances.
            tokio::join!(biased; futures::future::join_all(requests), tokio::time::advance(pause));
            sleep(Duration::from_secs(1)).await;
            assert_eq!(client.get_queuing_delay(), Duration::ZERO);
        }
    }
}
