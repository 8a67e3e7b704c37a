//! The bounds in time on the queues in front of a request and its response.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use lumen_net::{NetError, Network, NetworkOptions, PeerAddress, Service};
use tokio::time::{Instant, sleep};

use crate::exchanges::serve_bytes;
use crate::memory_transport::{MemoryTransport, Switch};
use crate::support::start_network;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

struct Server {
    transport: Arc<MemoryTransport>,
    address: PeerAddress,
    handler_count: Arc<AtomicUsize>,
}

impl Server {
    fn start(switch: &Arc<Switch>, options: NetworkOptions) -> Self {
        let transport = switch.bind_transport(1);
        let network = start_network(transport.clone(), options);
        let (address, handler_count) = serve_bytes(network, Duration::ZERO);
        Self {
            transport,
            address,
            handler_count,
        }
    }

    fn set_receive_delay(&self, delay: Duration) {
        *self.transport.host.receive_delay.lock() = delay;
    }

    async fn request_bytes(&self, client: &Network, byte_count: usize) -> Result<(), NetError> {
        let request = (byte_count, Vec::<u8>::new());
        let response = client.send_short_request::<_, Vec<u8>>(
            &self.address,
            Service::Read,
            &request,
            0,
            REQUEST_TIMEOUT,
        );
        response.await.map(drop)
    }

    /// Sends 10 requests per second for `seconds`.
    async fn send_requests(&self, client: &Network, seconds: u64) -> Vec<Result<(), NetError>> {
        let send_request = async |index| {
            sleep(Duration::from_millis(100 * index)).await;
            self.request_bytes(client, 10).await
        };
        join_all((0..10 * seconds).map(send_request)).await
    }
}

#[tokio::test(start_paused = true)]
async fn standing_backlog_refuses_requests_and_stops_retransmissions() {
    let switch = Switch::new();
    let (server, client) = (
        Server::start(&switch, Default::default()),
        switch.start_peer(2),
    );
    server.set_receive_delay(Duration::from_secs(1));
    let measurement = async {
        sleep(Duration::from_secs(6)).await;
        let count_work = || {
            (
                server.handler_count.load(Ordering::Relaxed),
                switch.packets.list_packets().len(),
            )
        };
        let (handler_count, packet_count) = count_work();
        sleep(Duration::from_secs(3)).await;
        assert_eq!(count_work().0, handler_count);
        // Each of 30 requests takes one packet, and so does its refusal.
        assert!(count_work().1 - packet_count <= 64);
        assert!(client.load().is_peer_busy(&server.address.peer_id));
    };
    let (results, ()) = tokio::join!(server.send_requests(&client, 12), measurement);
    assert!(matches!(results[70], Err(NetError::Overloaded(_))));
    server.set_receive_delay(Duration::ZERO);
    let results = server.send_requests(&client, 10).await;
    assert!(results.iter().all(Result::is_ok));
    assert!(!client.load().is_peer_busy(&server.address.peer_id));
}

#[tokio::test(start_paused = true)]
async fn after_a_stall_only_requests_whose_senders_wait_are_served() {
    for (stall_seconds, expected) in [(2, Ok(())), (5, Err(NetError::Timeout))] {
        let switch = Switch::new();
        let (server, client) = (
            Server::start(&switch, Default::default()),
            switch.start_peer(2),
        );
        sleep(Duration::from_secs(10)).await;
        server.set_receive_delay(Duration::from_secs(stall_seconds));
        assert_eq!(server.request_bytes(&client, 10).await, expected);
        sleep(Duration::from_secs(10)).await;
        let handler_count = server.handler_count.load(Ordering::Relaxed);
        assert_eq!(handler_count, usize::from(expected.is_ok()));
    }
}

#[tokio::test(start_paused = true)]
async fn upload_limit_is_spent_on_responses_that_arrive_in_time() {
    const BYTES_PER_SECOND: usize = 20_000;
    const RESPONSE_BYTES: usize = 20_000;
    const SECONDS: usize = 120;
    let switch = Switch::new();
    let options = NetworkOptions {
        upload_bytes_per_second: Some(BYTES_PER_SECOND as u64),
        ..Default::default()
    };
    let (server, end) = (
        Server::start(&switch, options),
        Instant::now() + Duration::from_secs(SECONDS as u64),
    );
    let count_responses = async |index: u16| {
        sleep(Duration::from_millis(100) * index.into()).await;
        let (client, mut response_count) = (switch.start_peer(2 + index), 0);
        while Instant::now() < end {
            response_count +=
                usize::from(server.request_bytes(&client, RESPONSE_BYTES).await.is_ok());
        }
        response_count
    };
    let response_count: usize = join_all((0..30).map(count_responses)).await.iter().sum();
    let max_count = SECONDS * BYTES_PER_SECOND / RESPONSE_BYTES;
    assert!(response_count > max_count * 2 / 3, "{response_count}");
}

#[cfg(all(target_os = "linux", feature = "sockets"))]
#[tokio::test]
async fn arrival_time_precedes_the_wait_in_the_socket() {
    use crate::socket_transport::bind_member;

    let (sender, receiver) = (bind_member(1).await, bind_member(2).await);
    // The kernel enables its timestamps asynchronously.
    crate::support::wait_until(async || {
        (sender.get_datagram_socket()).send_notification(&receiver.get_local_address(), b"payload");
        // Blocks the only thread, and with it the reader of the socket.
        std::thread::sleep(Duration::from_millis(100));
        let resumed_at = Instant::now();
        let datagram = receiver.get_datagram_socket().receive_datagram().await;
        datagram.unwrap().received_at < resumed_at
    })
    .await;
}
