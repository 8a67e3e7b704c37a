use std::net::Ipv4Addr;
use std::time::Duration;

use futures::future::try_join_all;
use lumen_net::{NetError, Network, PeerAddress, Service};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::memory_transport::{LATENCY, Switch};
use crate::support::{get_address, request_echo, serve_echo};

/// When a connection that was last used in its first second starts to drain.
const EVICTION_TIME: Duration = Duration::from_secs(70);

fn create_stale_address(network: &Network) -> PeerAddress {
    PeerAddress {
        socket_addresses: vec![(Ipv4Addr::LOCALHOST, 0).into()],
        ..get_address(network)
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_requests_share_one_dial_and_the_reverse_direction_reuses_it() {
    let switch = Switch::new();
    let [first, second] = [1, 2].map(|number| serve_echo(switch.start_peer(number)));
    let (address, started_at) = (get_address(&second), Instant::now());
    timeout(LATENCY, request_echo(&first, &address))
        .await
        .unwrap_err();
    try_join_all((0..50).map(|_| request_echo(&first, &address)))
        .await
        .unwrap();
    assert_eq!(started_at.elapsed(), 3 * LATENCY);
    request_echo(&second, &create_stale_address(&first))
        .await
        .unwrap();
    assert_eq!(switch.count_handshakes(), 1);
}

#[tokio::test(start_paused = true)]
async fn stale_dial_yields_to_a_newer_address_or_an_incoming_connection() {
    for is_incoming in [false, true] {
        let switch = Switch::new();
        let [first, second] = [1, 2].map(|number| serve_echo(switch.start_peer(number)));
        let stale_address = create_stale_address(&second);
        assert_eq!(
            request_echo(&first, &stale_address).await,
            Err(NetError::Timeout)
        );

        let started_at = Instant::now();
        let (dialer, listener) = if is_incoming {
            (&second, &first)
        } else {
            (&first, &second)
        };
        let delayed_request = async {
            sleep(LATENCY).await;
            request_echo(dialer, &get_address(listener)).await
        };
        tokio::try_join!(request_echo(&first, &stale_address), delayed_request).unwrap();
        assert!(started_at.elapsed() < Duration::from_secs(1));
    }
}

#[tokio::test(start_paused = true)]
async fn simultaneous_dials_converge_on_one_connection() {
    let switch = Switch::new();
    let [first, second] = [1, 2].map(|number| serve_echo(switch.start_peer(number)));
    let addresses = [get_address(&first), get_address(&second)];
    tokio::try_join!(
        request_echo(&first, &addresses[1]),
        request_echo(&second, &addresses[0])
    )
    .unwrap();
    for _ in 0..50 {
        request_echo(&first, &addresses[1]).await.unwrap();
        request_echo(&second, &addresses[0]).await.unwrap();
        sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(
        (switch.count_handshakes(), switch.count_open_connections()),
        (2, 1)
    );
}

#[tokio::test(start_paused = true)]
async fn new_connection_of_a_restarted_peer_is_preferred_and_survives_old_timeouts() {
    let switch = Switch::new();
    let (survivor, unresponsive) = (serve_echo(switch.start_peer(1)), switch.start_peer(2));
    let address = get_address(&unresponsive);
    assert_eq!(
        request_echo(&survivor, &address).await,
        Err(NetError::Timeout)
    );

    let restarted = serve_echo(switch.start_peer(2));
    request_echo(&restarted, &get_address(&survivor))
        .await
        .unwrap();
    request_echo(&survivor, &address).await.unwrap();
    survivor.close_stalled_connections(&address.peer_id, Duration::from_secs(30));
    request_echo(&survivor, &address).await.unwrap();
    assert_eq!(switch.count_open_connections(), 1);
    survivor.close_stalled_connections(&address.peer_id, Duration::ZERO);
    assert_eq!(switch.count_open_connections(), 0);
}

#[tokio::test(start_paused = true)]
async fn pool_shrinks_to_the_most_recently_used_connections_and_then_to_those_in_use() {
    let switch = Switch::new();
    let writer = switch.start_peer(0);
    let addresses: Vec<_> = (1..=400)
        .map(|number| get_address(&serve_echo(switch.start_peer(number))))
        .collect();
    let mut held_stream = writer
        .open_stream(&addresses[0], Service::Sync)
        .await
        .unwrap();
    held_stream.sender.send_frame(b"").await.unwrap();
    // The second requests make the connections reused ones, before the first eviction.
    for (count, delay_seconds) in [(400, 0), (400, 3), (24, 0)] {
        sleep(Duration::from_secs(delay_seconds)).await;
        try_join_all(
            addresses[1..count]
                .iter()
                .map(|address| request_echo(&writer, address)),
        )
        .await
        .unwrap();
    }
    assert_eq!(switch.count_open_connections(), 400);

    sleep(Duration::from_secs(25)).await;
    let mut expected: Vec<_> = addresses[..24]
        .iter()
        .map(|address| address.peer_id)
        .collect();
    expected.sort();
    assert_eq!(writer.get_connected_peers(), expected);
    assert_eq!(switch.count_open_connections(), 24);

    sleep(EVICTION_TIME).await;
    assert_eq!(writer.get_connected_peers(), [addresses[0].peer_id]);
    assert_eq!(switch.count_open_connections(), 1);
}

#[tokio::test(start_paused = true)]
async fn connection_that_is_used_once_closes_before_a_reused_one() {
    let switch = Switch::new();
    let client = switch.start_peer(0);
    let [transient, reused] =
        [1, 2].map(|number| get_address(&serve_echo(switch.start_peer(number))));
    request_echo(&client, &transient).await.unwrap();
    request_echo(&client, &reused).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    request_echo(&client, &reused).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(client.get_connected_peers(), [reused.peer_id]);
    assert_eq!(switch.count_open_connections(), 1);

    request_echo(&client, &transient).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(switch.count_open_connections(), 2, "a redial is retained");
}

#[tokio::test(start_paused = true)]
async fn frame_of_a_dropped_stream_survives_a_concurrent_eviction() {
    /// When the server drains a connection that was used only once.
    const FIRST_EVICTION_TIME: Duration = Duration::from_secs(5);
    for offset_ms in (0..240).step_by(10) {
        let (switch, started_at) = (Switch::new(), Instant::now());
        let server = switch.start_peer(1);
        // The client's eviction timer runs one second behind the server's.
        sleep(Duration::from_secs(1)).await;
        let client = switch.start_peer(2);
        for frame in ["first", "second"] {
            let mut stream = client
                .open_stream(&get_address(&server), Service::Write)
                .await
                .unwrap();
            stream.sender.send_frame(frame.as_bytes()).await.unwrap();
            drop(stream);
            let accepted = timeout(Duration::from_secs(5), server.accept_stream()).await;
            let received = accepted.unwrap().unwrap().receiver.receive_frame(10).await;
            assert_eq!(received.unwrap(), frame, "offset_ms {offset_ms}");
            sleep_until(
                started_at + FIRST_EVICTION_TIME - 2 * LATENCY + Duration::from_millis(offset_ms),
            )
            .await;
        }
        sleep(EVICTION_TIME + Duration::from_secs(1)).await;
        assert_eq!(switch.count_open_connections(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn pause_ends_connections_and_dials_until_resumed() {
    let switch = Switch::new();
    let [first, second, third] = [1, 2, 3].map(|number| serve_echo(switch.start_peer(number)));
    request_echo(&first, &get_address(&second)).await.unwrap();
    let stale_address = create_stale_address(&third);
    let (result, ()) = tokio::join!(request_echo(&first, &stale_address), async {
        sleep(LATENCY).await;
        first.set_paused(true);
    });
    assert_eq!(result, Err(NetError::Paused));
    assert_eq!(
        request_echo(&second, &get_address(&first)).await,
        Err(NetError::Closed)
    );
    assert_eq!(
        request_echo(&third, &get_address(&first)).await,
        Err(NetError::Closed)
    );
    assert_eq!(switch.count_open_connections(), 0);

    first.set_paused(false);
    request_echo(&second, &get_address(&first)).await.unwrap();
    first.close().await;
    assert!(first.accept_stream().await.is_none());
    assert_eq!(
        request_echo(&first, &get_address(&second)).await,
        Err(NetError::Closed)
    );
}
