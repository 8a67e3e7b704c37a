//! Short requests and notifications in datagrams.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lumen_net::{
    MAX_FRAME_BYTES, NetError, Network, NetworkSecret, PeerAddress, Service, Transport,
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
                let (length, _): (usize, Vec<u8>) = request.unwrap();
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
        ([10, 3380, 3370], 4, 1),
        ([10, 6760, 6750], 8, 1),
        ([9000, 0, 10], 9, 1),
        ([10, 0, 1000], 4, 2),
        ([10, 0, 36_000], 35, 2),
    ] {
        let switch = Switch::new();
        let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
        let start = Instant::now();
        request_bytes(&switch.start_peer(2), &address, sizes)
            .await
            .unwrap();
        assert_eq!(start.elapsed(), 2 * LATENCY * round_trip_count, "{sizes:?}");
        assert_eq!(switch.list_datagrams().len(), datagram_count, "{sizes:?}");
        assert_eq!(switch.count_handshakes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn large_messages_and_relayed_peers_use_a_stream() {
    for (sizes, relay_count) in [([11_000, 0, 10], 0), ([10, 0, 50_000], 0), ([10, 0, 10], 1)] {
        let switch = Switch::new();
        let (mut address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
        address.relay_urls.resize(relay_count, "relay".into());
        request_bytes(&switch.start_peer(2), &address, sizes)
            .await
            .unwrap();
        assert_eq!(switch.count_handshakes(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn handler_runs_once_whichever_datagram_is_lost() {
    for delay in [Duration::ZERO, Duration::from_secs(3)] {
        for lost_index in 0..20 {
            let switch = Switch::new();
            switch.drop_datagrams(lost_index..lost_index + 1);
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
async fn blocked_datagram_port_delays_only_the_first_request() {
    let switch = Switch::new();
    switch.drop_datagrams(0..usize::MAX);
    let [first, second] =
        [1, 2].map(|number| serve_bytes(switch.start_peer(number), Duration::ZERO).0);
    let client = switch.start_peer(3);
    for (address, max_duration) in [
        (first.clone(), Duration::from_millis(1800)),
        (first, 2 * LATENCY),
        (second, 4 * LATENCY),
    ] {
        let request = request_bytes(&client, &address, [10, 0, 10]);
        assert_eq!(timeout(max_duration, request).await, Ok(Ok(())));
        assert!(!client.has_datagram_path(&address));
    }
    let (third, request_count) = serve_bytes(switch.start_peer(4), Duration::ZERO);
    let message = (0usize, create_bytes(10));
    client
        .send_notification(&third, Service::Write, &message)
        .await
        .unwrap();
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
    switch.drop_datagrams(0..0);
    let (fourth, _) = serve_bytes(switch.start_peer(5), Duration::ZERO);
    request_bytes(&client, &fourth, [10, 0, 10]).await.unwrap();
    assert!(client.has_datagram_path(&third));
}

#[tokio::test(start_paused = true)]
async fn notification_takes_one_datagram() {
    let switch = Switch::new();
    let (address, request_count) = serve_bytes(switch.start_peer(1), Duration::ZERO);
    let (client, message) = (switch.start_peer(2), (10usize, create_bytes(1100)));
    client
        .send_notification(&address, Service::Write, &message)
        .await
        .unwrap();
    sleep(TIMEOUT).await;
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
    assert_eq!(switch.list_datagrams().len(), 1);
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
    server.set_paused(true);
    let client = switch.start_peer(3);
    assert!(request_bytes(&client, &address, [10, 0, 10]).await.is_err());
    let result = request_bytes(&server, &get_address(&client), [10, 0, 10]).await;
    assert_eq!(result, Err(NetError::Paused));
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
    let datagrams = switch.list_datagrams();
    assert!(
        datagrams
            .iter()
            .all(|datagram| datagram.remote_id == address.peer_id)
    );
}

#[tokio::test(start_paused = true)]
async fn unvalidated_source_receives_at_most_three_times_its_bytes() {
    let switch = Switch::new();
    let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
    request_bytes(&switch.start_peer(2), &address, [500, 0, 36_000])
        .await
        .unwrap();
    let mut recorded = switch.list_datagrams();
    recorded.retain(|datagram| datagram.remote_id == address.peer_id);
    // The second replay comes after the responder has evicted the exchange.
    for _ in 0..2 {
        let other_source = switch.bind_transport(2);
        for datagram in &recorded {
            other_source
                .get_datagram_socket()
                .send_datagram(datagram.clone());
        }
        sleep(TIMEOUT).await;
        let traffic = other_source.get_traffic();
        assert!(
            traffic.bytes_received <= 3 * traffic.bytes_sent,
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
    let original = &switch.list_datagrams()[0];
    for index in 0..original.payload.len() {
        for value in 0..=u8::MAX {
            let mut datagram = original.clone();
            // The exchange ID follows the 16 bytes of the proof.
            datagram.payload[16..18].copy_from_slice(&[index as u8, value]);
            datagram.payload[index] = value;
            transport.get_datagram_socket().send_datagram(datagram);
        }
    }
    serve_bytes(server, Duration::ZERO);
    request_bytes(&switch.start_peer(3), &address, [10, 0, 10])
        .await
        .unwrap();
    assert_eq!(switch.count_handshakes(), 0);
}

#[tokio::test(start_paused = true)]
async fn datagrams_fit_the_minimum_ipv6_mtu() {
    const IP_UDP_AND_ENCRYPTION_BYTES: usize = 40 + 8 + 61;
    let switch = Switch::new();
    let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
    request_bytes(&switch.start_peer(2), &address, [5000, 0, 5000])
        .await
        .unwrap();
    let datagrams = switch.list_datagrams();
    let lengths = datagrams.iter().map(|datagram| datagram.payload.len());
    assert_eq!(lengths.max(), Some(1280 - IP_UDP_AND_ENCRYPTION_BYTES));
}

#[tokio::test(start_paused = true)]
async fn repeated_packets_do_not_multiply_a_response() {
    for sizes @ [_, _, response_bytes] in [[10, 0, 30_000], [8000, 0, 20_000]] {
        let switch = Switch::new();
        let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
        let client = switch.start_peer(2);
        request_bytes(&client, &address, sizes).await.unwrap();
        let mut recorded = switch.list_datagrams();
        recorded.retain(|datagram| datagram.remote_id == address.peer_id);
        for datagram in recorded.iter().cycle().take(400) {
            (client.transport().get_datagram_socket()).send_datagram(datagram.clone());
        }
        sleep(TIMEOUT).await;
        let traffic = client.transport().get_traffic();
        assert!(
            traffic.bytes_received < 4 * response_bytes as u64,
            "{traffic:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn replayed_replies_neither_answer_a_request_nor_indicate_saturation() {
    for is_restarted in [false, true] {
        let switch = Switch::new();
        let server = switch.start_peer(1);
        let (address, _) = serve_bytes(server.clone(), Duration::ZERO);
        let mut client = switch.start_peer(2);
        for _ in 0..20 {
            request_bytes(&client, &address, [10, 0, 10]).await.unwrap();
        }
        let mut replies = switch.list_datagrams();
        replies.retain(|datagram| datagram.remote_id != address.peer_id);
        server.set_paused(true);
        if is_restarted {
            client = switch.start_peer(2);
        }
        let replay = async {
            for mut reply in replies {
                sleep(Duration::from_millis(600)).await;
                reply.remote_address = get_address(&client).socket_addresses[0];
                (server.transport().get_datagram_socket()).send_datagram(reply);
                assert!(!client.is_saturated(), "is_restarted = {is_restarted}");
            }
        };
        let (result, ()) = tokio::join!(request_bytes(&client, &address, [10, 0, 10]), replay);
        assert!(result.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn datagram_request_fails_instead_of_dialing() {
    for (response_bytes, lost_indices, expected_duration) in [
        (10_usize, 0..usize::MAX, TIMEOUT),
        (50_000, 0..0, 2 * LATENCY),
    ] {
        let switch = Switch::new();
        switch.drop_datagrams(lost_indices);
        let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
        let (client, start) = (switch.start_peer(2), Instant::now());
        let request = (response_bytes, create_bytes(10));
        let (response, _): (Result<Vec<u8>, _>, _) = client
            .send_datagram_request(&address, Service::Read, &request, 0, TIMEOUT)
            .await;
        assert!(response.is_err());
        assert_eq!(start.elapsed(), expected_duration);
        assert_eq!(switch.count_handshakes(), 0);
    }
}
