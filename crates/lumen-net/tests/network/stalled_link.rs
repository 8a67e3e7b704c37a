//! The UDP payload of one short request over real sockets, while the link stalls or loses packets.

use std::time::Duration;

use futures::future::join_all;
use lumen_net::{Delivery, Network, PeerAddress, Service, TrafficMeter};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::proxy::{Sender, run_through_proxy};
use crate::support::TIMEOUT;

/// The request and the response are larger than those of a round in agreement.
const REQUEST: (usize, &[u8]) = (400, &[0; 150]);
const EXPECTED_RESPONSE_BYTES: usize = 600;
const STALL_SECONDS: [u64; 5] = [0, 1, 2, 4, 7];
const INTERNET_ONE_WAY_DELAY: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug)]
struct Stall {
    seconds: u64,
    affected_sender: Sender,
    /// Otherwise the packets arrive at its end.
    drops_packets: bool,
}

impl Stall {
    /// The delay of each packet, if the stall starts at the affected sender's `first_packet_index`.
    fn create_link(self, first_packet_index: usize) -> impl FnMut(Sender) -> Option<Duration> {
        let (mut unaffected_indices, mut end) = (0..first_packet_index, None);
        move |sender| {
            if sender != self.affected_sender || unaffected_indices.next().is_some() {
                return Some(Duration::ZERO);
            }
            let now = Instant::now();
            let delay = *end.get_or_insert(now + Duration::from_secs(self.seconds)) - now;
            (delay.is_zero() || !self.drops_packets).then_some(delay)
        }
    }
}

fn list_stalls(seconds: u64) -> impl Iterator<Item = Stall> {
    let senders = [Sender::Client, Sender::Server].into_iter();
    senders.flat_map(move |affected_sender| {
        [true, false].map(|drops_packets| Stall {
            seconds,
            affected_sender,
            drops_packets,
        })
    })
}

/// Returns whether the request succeeded.
async fn request_in_datagrams(client: &Network, address: &PeerAddress) -> bool {
    let initial = client.transport().get_traffic();
    let meter = TrafficMeter::for_datagrams();
    let response: Result<Vec<u8>, _> = client
        .exchange_messages(
            address,
            Service::Sync,
            &REQUEST,
            EXPECTED_RESPONSE_BYTES,
            TIMEOUT,
            Delivery::DatagramsOnly(&meter),
        )
        .await;
    let (traffic, total) = (meter.get_traffic(), client.transport().get_traffic());
    assert_eq!(traffic.bytes_sent, total.bytes_sent - initial.bytes_sent);
    // Duplicate responses can follow the first.
    assert!(
        (REQUEST.0 as u64..=total.bytes_received - initial.bytes_received)
            .contains(&traffic.bytes_received)
    );
    response.is_ok()
}

/// Returns the duration of the request, or `None` if it failed.
async fn request_on_stream(client: &Network, address: &PeerAddress) -> Option<Duration> {
    let started_at = Instant::now();
    let request = client.send_request::<_, Vec<u8>>(address, Service::Sync, &REQUEST, TIMEOUT);
    request.await.ok().map(|_| started_at.elapsed())
}

#[tokio::test]
async fn datagram_request_costs_under_8_kilobytes_in_a_stall_of_7_seconds() {
    let stalls = STALL_SECONDS.into_iter().flat_map(list_stalls);
    join_all(stalls.map(async |stall| {
        let (is_answered, byte_count) =
            run_through_proxy(stall.create_link(0), request_in_datagrams).await;
        println!("in datagrams, {stall:?}: {byte_count} B");
        assert!(
            is_answered && byte_count < 8000,
            "{stall:?}: byte_count = {byte_count}"
        );
    }))
    .await;
}

#[tokio::test]
async fn handshake_and_request_cost_under_6500_bytes_without_retransmissions() {
    // A busy machine can delay packets, so the cheapest of several requests counts.
    let byte_counts = join_all((0..8).map(async |index| {
        sleep(Duration::from_millis(300 * index)).await;
        let link = |_| Some(INTERNET_ONE_WAY_DELAY);
        let (duration, byte_count) = run_through_proxy(link, request_on_stream).await;
        assert!(duration.is_some());
        byte_count
    }))
    .await;
    assert!(
        byte_counts.iter().any(|count| *count < 6500),
        "{byte_counts:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_handshake_in_a_stall() {
    let stalls = STALL_SECONDS.into_iter().flat_map(list_stalls);
    let rows = join_all(stalls.zip(0..).map(async |(stall, index)| {
        // Simultaneous starts would delay packets, and so cause retransmissions.
        sleep(Duration::from_millis(250 * index)).await;
        let cells = join_all((0..4).map(async |first_packet_index| {
            let mut link = stall.create_link(first_packet_index);
            let link = |sender| Some(link(sender)? + INTERNET_ONE_WAY_DELAY);
            match run_through_proxy(link, request_on_stream).await {
                (Some(_), byte_count) => format!("{byte_count} B"),
                (None, byte_count) => format!("{byte_count} B (failed)"),
            }
        }));
        format!("{stall:?}, from packets 0 to 3: {}", cells.await.join(", "))
    }));
    println!("{}", rows.await.join("\n"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_handshake_at_15_percent_loss() {
    const REQUEST_COUNT: usize = 1000;
    let results = join_all((0..REQUEST_COUNT as u64).map(async |seed| {
        sleep(Duration::from_millis(30 * seed)).await;
        let mut rng = StdRng::seed_from_u64(seed);
        let link = |_| rng.random_bool(0.85).then_some(INTERNET_ONE_WAY_DELAY);
        run_through_proxy(link, request_on_stream).await
    }));
    let (durations, mut byte_counts): (Vec<_>, Vec<_>) = results.await.into_iter().unzip();
    let mut durations = Vec::from_iter(durations.into_iter().flatten());
    durations.sort();
    byte_counts.sort();
    println!(
        "of {REQUEST_COUNT} requests, {} failed and {} cost 16,000 B or more",
        REQUEST_COUNT - durations.len(),
        byte_counts.iter().filter(|count| **count >= 16_000).count()
    );
    for percentile in [50, 90, 99, 100] {
        let duration = durations[(durations.len() - 1) * percentile / 100];
        let byte_count = byte_counts[(REQUEST_COUNT - 1) * percentile / 100];
        println!("p{percentile}: {duration:.2?}, {byte_count} B");
    }
}
