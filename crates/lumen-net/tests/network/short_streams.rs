//! Streams in datagrams.

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{MAX_FRAME_BYTES, NetError, Network, PeerAddress, Service, TrafficMeter};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::exchanges::serve_bytes;
use crate::memory_transport::{LATENCY, Switch};
use crate::support::{TIMEOUT, get_address, serve_echo};

fn start_pair() -> (Arc<Switch>, Arc<Network>, PeerAddress) {
    let switch = Switch::new();
    let address = get_address(&serve_echo(switch.start_peer(1)));
    (switch.clone(), switch.start_peer(2), address)
}

/// Sends a frame of each of `lengths`, and awaits its echo before the next.
async fn echo_frames(
    client: &Network,
    address: &PeerAddress,
    meter: &TrafficMeter,
    lengths: &[usize],
) -> Result<(), NetError> {
    let mut stream = client.open_short_stream(address, Service::Sync, meter)?;
    for length in lengths {
        let frame = Vec::from_iter((0..251).cycle().take(*length));
        stream.sender.send_frame(&frame).await?;
        assert_eq!(stream.receiver.receive_frame(MAX_FRAME_BYTES).await?, frame);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn each_turn_takes_one_round_trip_and_the_meter_counts_every_byte() {
    let (switch, client, address) = start_pair();
    echo_frames(&client, &address, &Default::default(), &[10])
        .await
        .unwrap();
    sleep(Duration::from_secs(3)).await;
    let (meter, started_at) = (TrafficMeter::for_datagrams(), Instant::now());
    let initial_bytes = switch.packets.count_bytes();
    let result = echo_frames(&client, &address, &meter, &[10, 30_000, 10]).await;
    assert_eq!((result, started_at.elapsed()), (Ok(()), 6 * LATENCY));
    sleep(Duration::from_secs(5)).await;
    let byte_count = (switch.packets.count_bytes() - initial_bytes) as u64;
    let reported_bytes = meter.get_traffic().get_total_bytes();
    // The last acknowledgement can arrive after the stream has ended.
    assert!((reported_bytes..reported_bytes + 250).contains(&byte_count));
    assert_eq!(switch.count_handshakes(), 0);
}

#[tokio::test(start_paused = true)]
async fn frames_arrive_in_order_under_loss_and_reordering() {
    for seed in 0..50 {
        let (switch, client, address) = start_pair();
        let mut rng = StdRng::seed_from_u64(seed);
        switch.packets.set_filter(move |_, _| {
            let delay = Duration::from_millis(rng.random_range(0..600));
            rng.random_bool(0.85).then_some(delay)
        });
        let meter = TrafficMeter::for_datagrams();
        let result = echo_frames(&client, &address, &meter, &[3000, 0, 20_000, 100]).await;
        assert_eq!(result, Ok(()), "seed = {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn overflow_on_either_side_is_reported_whichever_packet_is_lost() {
    for (request_bytes, response_bytes) in [(40_000, 0), (0, 40_000)] {
        for lost_index in 0..6 {
            let switch = Switch::new();
            (switch.packets).set_filter(move |index, _| (index != lost_index).then_some(LATENCY));
            let (address, _) = serve_bytes(switch.start_peer(1), Duration::ZERO);
            let (client, meter) = (switch.start_peer(2), TrafficMeter::for_datagrams());
            let mut stream = (client.open_short_stream(&address, Service::Sync, &meter)).unwrap();
            let request = (response_bytes as usize, vec![0u8; request_bytes]);
            stream.sender.send_message(&request).await.ok();
            let response = stream.receiver.receive_frame(MAX_FRAME_BYTES).await;
            assert_eq!(response, Err(NetError::Closed));
            assert!(meter.needs_connection());
            assert!(meter.get_traffic().get_total_bytes() < 2000);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn stream_with_little_payload_fails_before_it_costs_16_kilobytes() {
    let (switch, client, address) = start_pair();
    // Each segment is retransmitted several times before its acknowledgement arrives.
    (switch.packets).set_filter(|_, _| Some(Duration::from_secs(2)));
    let meter = TrafficMeter::for_datagrams();
    let result = echo_frames(&client, &address, &meter, &[70; 16]).await;
    assert_eq!(result, Err(NetError::Closed));
    let byte_count = meter.get_traffic().get_total_bytes();
    assert!((15_000..16_000).contains(&byte_count), "{byte_count}");
    assert!(!meter.needs_connection());
}

#[tokio::test(start_paused = true)]
async fn both_sides_fall_silent_after_the_link_fails() {
    let (switch, client, address) = start_pair();
    (switch.packets).set_filter(|index, _| (index == 0).then_some(Duration::ZERO));
    let (meter, started_at) = (TrafficMeter::for_datagrams(), Instant::now());
    let result = echo_frames(&client, &address, &meter, &[10]).await;
    assert_eq!(result, Err(NetError::Closed));
    assert!(started_at.elapsed() < Duration::from_secs(16));
    sleep(TIMEOUT).await;
    let byte_count = switch.packets.count_bytes();
    sleep(10 * TIMEOUT).await;
    assert_eq!(switch.packets.count_bytes(), byte_count);
}
