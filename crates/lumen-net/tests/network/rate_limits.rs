use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lumen_net::{MAX_FRAME_BYTES, Network, NetworkOptions, Service};
use tokio::time::{Instant, sleep};

use crate::memory_transport::Switch;
use crate::support::{get_address, start_network};

const BULK_FRAME_BYTES: usize = 20_000;
const MEASUREMENT_SECONDS: u64 = 30;

/// A sender and a receiver, one of which has a limit.
struct Fixture {
    sender: Arc<Network>,
    receiver: Arc<Network>,
    sync_frame_count: Arc<AtomicU64>,
}

impl Fixture {
    fn new(limit: u64, is_upload: bool) -> Self {
        let switch = Switch::new();
        let sender_options = NetworkOptions {
            upload_bytes_per_second: is_upload.then_some(limit),
            ..Default::default()
        };
        let receiver_options = NetworkOptions {
            download_bytes_per_second: (!is_upload).then_some(limit),
            ..Default::default()
        };
        let fixture = Self {
            sender: start_network(switch.bind_transport(1), sender_options),
            receiver: start_network(switch.bind_transport(2), receiver_options),
            sync_frame_count: Arc::default(),
        };
        let (receiver, sync_frame_count) =
            (fixture.receiver.clone(), fixture.sync_frame_count.clone());
        tokio::spawn(async move {
            while let Some(mut stream) = receiver.accept_stream().await {
                let sync_frame_count = sync_frame_count.clone();
                tokio::spawn(async move {
                    while let Ok(frame) = stream.receiver.receive_frame(MAX_FRAME_BYTES).await {
                        sync_frame_count
                            .fetch_add((stream.service == Service::Sync).into(), Ordering::Relaxed);
                        if frame.len() < BULK_FRAME_BYTES {
                            stream.sender.send_frame(b"").await.unwrap();
                        }
                    }
                });
            }
        });
        fixture
    }

    async fn start_bulk_streams(&self, service: Service, stream_count: usize, frame_bytes: usize) {
        for _ in 0..stream_count {
            let mut stream = self
                .sender
                .open_stream(&get_address(&self.receiver), service)
                .await
                .unwrap();
            let frame = vec![0; frame_bytes];
            tokio::spawn(async move { while stream.sender.send_frame(&frame).await.is_ok() {} });
        }
    }

    async fn assert_transport_rate(&self, limit: u64) {
        sleep(Duration::from_secs(10)).await;
        let start_bytes = self.sender.transport().get_traffic().bytes_sent;
        sleep(Duration::from_secs(MEASUREMENT_SECONDS)).await;
        let rate =
            (self.sender.transport().get_traffic().bytes_sent - start_bytes) / MEASUREMENT_SECONDS;
        assert!(
            rate.abs_diff(limit) < limit / 20,
            "rate {rate}, limit {limit}"
        );
        self.sender.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn limits_hold_for_transport_bytes_despite_20_percent_overhead() {
    for is_upload in [true, false] {
        for (limit, stream_count) in [(20_000, 1), (100_000, 8), (2_000_000, 3)] {
            let fixture = Fixture::new(limit, is_upload);
            fixture
                .start_bulk_streams(Service::Sync, stream_count, 1 << 20)
                .await;
            fixture.assert_transport_rate(limit).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn small_messages_do_not_wait_behind_bulk_frames() {
    for is_upload in [true, false] {
        let fixture = Fixture::new(50_000, is_upload);
        fixture.start_bulk_streams(Service::Sync, 16, 1 << 20).await;
        let (address, request) = (get_address(&fixture.receiver), vec![0_u8; 1000]);
        for service in [Service::Membership, Service::Write, Service::Read].repeat(10) {
            sleep(Duration::from_millis(300)).await;
            let started_at = Instant::now();
            let () = fixture
                .sender
                .send_request(&address, service, &request, Duration::from_secs(5))
                .await
                .unwrap();
            assert!(
                started_at.elapsed() < Duration::from_millis(100),
                "{service:?}"
            );
        }
        fixture.assert_transport_rate(50_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sync_progresses_while_writes_saturate_the_limit() {
    let fixture = Fixture::new(200_000, true);
    fixture
        .start_bulk_streams(Service::Write, 16, BULK_FRAME_BYTES)
        .await;
    fixture
        .start_bulk_streams(Service::Sync, 1, BULK_FRAME_BYTES)
        .await;
    fixture.assert_transport_rate(200_000).await;
    assert!(fixture.sync_frame_count.load(Ordering::Relaxed) >= 19);
}

/// `send_short_request` does not wait for a backoff, so its caller behaves like a 0.2.0 peer.
#[tokio::test(start_paused = true)]
async fn download_limit_holds_for_a_sender_that_ignores_backoff_notices() {
    let (limit, request) = (20_000, vec![0_u8; 2000]);
    let Fixture {
        sender, receiver, ..
    } = Fixture::new(limit, false);
    let (address, started_at) = (get_address(&receiver), Instant::now());
    let send_writes = async || {
        while started_at.elapsed().as_secs() < MEASUREMENT_SECONDS {
            let timeout = Duration::from_secs(8);
            let response =
                sender.send_short_request(&address, Service::Write, &request, 0, timeout);
            let () = response.await.unwrap();
        }
    };
    tokio::join!(send_writes(), send_writes(), send_writes());
    let rate = receiver.transport().get_traffic().bytes_received / MEASUREMENT_SECONDS;
    assert!(rate.abs_diff(limit) < limit / 10, "rate is {rate}");
    let ended_at = Instant::now();
    sender
        .write_backoffs()
        .wait_for_delay(&address.peer_id)
        .await;
    assert!(ended_at.elapsed() < Duration::from_secs(2));
}
