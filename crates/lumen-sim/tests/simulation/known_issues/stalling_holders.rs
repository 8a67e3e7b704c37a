//! One mock holder that blocks a listing or a catch-up, although all other holders are complete.

use std::time::Duration;

use lumen_core::ChunkState;
use lumen_net::{MAX_FRAME_BYTES, Service, Stream};
use lumen_peer::reads::{ListQuery, ScanRequest};
use lumen_sim::mock_messages::create_scan_response;
use lumen_sim::{
    MockPeer, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use tokio::time::sleep;

use crate::listings::create_filter;

/// Starts a complete holder of the whole ring, which passes each stream of `service` to `handle_stream`.
async fn start_mock_holder<F: Future<Output: Send> + Send + 'static>(
    simulation: &Simulation,
    service: Service,
    handle_stream: fn(Stream) -> F,
) -> MockPeer {
    let mock = MockPeer::start(simulation);
    let intercept_stream = move |stream: Stream| {
        if stream.service != service {
            return Some(stream);
        }
        tokio::spawn(handle_stream(stream));
        None
    };
    mock.join_ring(simulation, "mock", intercept_stream).await;
    sleep(Duration::from_secs(5)).await;
    mock
}

/// Answers a scan with a page that covers only its first ID.
async fn send_empty_page(mut stream: Stream) -> Result<(), lumen_net::NetError> {
    let (_, request): (u8, ScanRequest) = stream.receiver.receive_message(MAX_FRAME_BYTES).await?;
    let response = create_scan_response(request.scope.first_id, None);
    stream.sender.send_message(&response).await
}

async fn stall_stream(_stream: Stream) {
    std::future::pending().await
}

#[test]
#[should_panic(expected = "one holder's empty page leaves a range uncovered")]
fn known_issue_holder_with_empty_pages_keeps_a_range_uncovered() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let _mock = start_mock_holder(&simulation, Service::Read, send_empty_page).await;
        let (_, uncovered_ranges) = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!(
            uncovered_ranges,
            [],
            "one holder's empty page leaves a range uncovered"
        );
    });
}

#[test]
#[should_panic(expected = "the cursor is still at address 0")]
fn known_issue_holder_with_empty_pages_stops_a_filtered_listing() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let _mock = start_mock_holder(&simulation, Service::Read, send_empty_page).await;
        let mut query = ListQuery {
            filter: create_filter("1..1"),
            ..UNFILTERED_QUERY
        };
        for _ in 0..5 {
            let page = peers[5].peer().list_records(query.clone()).await.unwrap();
            let Some(cursor) = page.next_cursor else {
                return;
            };
            query.cursor = cursor;
        }
        assert_ne!(
            query.cursor.address(),
            0,
            "the cursor is still at address 0"
        );
    });
}

/// The state of a peer `duration` after its restart, beside one holder that stalls sync rounds.
fn measure_state_after_restart(lost_count: usize, duration: Duration) -> ChunkState {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(10).await;
        let _mock = start_mock_holder(&simulation, Service::Sync, stall_stream).await;
        sleep(Duration::from_secs(60)).await;
        peers[..lost_count].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        let peer = peers[9].start().await;
        sleep(duration).await;
        peer.get_status().state
    })
}

#[test]
#[should_panic(expected = "the peer is not complete after 30 s, and lost_count is 2")]
fn known_issue_stalling_holder_delays_a_catch_up_after_two_losses() {
    for lost_count in [0, 2] {
        assert_eq!(
            measure_state_after_restart(lost_count, Duration::from_secs(30)),
            ChunkState::Complete,
            "the peer is not complete after 30 s, and lost_count is {lost_count}"
        );
    }
}

#[test]
fn losses_that_a_source_reported_expire() {
    assert_eq!(
        measure_state_after_restart(2, Duration::from_mins(14)),
        ChunkState::Complete,
        "the losses still count after 15 minutes"
    );
}
