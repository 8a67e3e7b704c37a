//! Which holders without a valid answer a proof may omit.

use std::time::Duration;

use lumen_core::AddressRange;
use lumen_net::{MAX_FRAME_BYTES, Service, Stream};
use lumen_peer::reads::{ListQuery, ReadError, ScanRequest};
use lumen_sim::mock_messages::create_scan_response;
use lumen_sim::{
    MockPeer, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::listings::create_filter;

fn stall_disks(peers: &[SimulatedPeer]) {
    for peer in peers {
        peer.process().set_disk_latency(Duration::from_hours(10));
    }
}

#[test]
fn stalled_holder_with_a_smaller_different_set_is_not_silent() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let records = simulation.create_records(3, 100);
        append_records(&peers[..2], &records[..1]);
        append_records(&peers[2..], &records[1..]);
        stall_disks(&peers[..2]);
        let (ids, uncovered_ranges) = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert!(
            ids.contains(&records[0].id()) || !uncovered_ranges.is_empty(),
            "a whole listing omits the record of a holder that reported a mismatch"
        );
    });
}

/// `lumen export` repeats the request for an uncovered range, and keeps only the last result.
#[test]
fn repeated_listing_requires_a_holder_that_reported_records() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        append_records(&peers[..2], &simulation.create_records(1, 100));
        stall_disks(&peers[..2]);
        let listing = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!(listing, (Vec::new(), vec![AddressRange::FULL]));
        peers[..2].iter().for_each(SimulatedPeer::suspend);
        assert_ne!(
            list_all_pages(&peers[5], UNFILTERED_QUERY).await,
            (Vec::new(), Vec::new()),
            "the repeated listing is whole without the reported record"
        );
        // Membership removes both holders within the first minute.
        for (minutes, expected) in [(1, vec![AddressRange::FULL]), (9, Vec::new())] {
            sleep(Duration::from_mins(minutes)).await;
            let (_, uncovered_ranges) = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
            assert_eq!(uncovered_ranges, expected);
        }
    });
}

#[test]
fn departed_holder_that_lacked_records_leaves_no_range_uncovered() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let records = simulation.create_records(200, 100);
        append_records(&peers[..1], &records[..100]);
        append_records(&peers[1..], &records[1..]);
        stall_disks(&peers[..1]);
        assert_ne!(list_all_pages(&peers[5], UNFILTERED_QUERY).await.1, []);
        peers[0].kill();
        append_records(&peers[1..], &records[..1]);
        sleep(Duration::from_secs(30)).await;
        let (ids, uncovered_ranges) = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!((ids.len(), uncovered_ranges), (200, Vec::new()));
    });
}

/// Two holders return with an old record that no other has, and are silent before their first round.
#[test]
fn two_silent_holders_are_required_after_the_third_replica_is_lost() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(7).await;
        let set_paused =
            |is_paused| (peers[..2].iter()).for_each(|it| it.peer().set_paused(is_paused));
        set_paused(true);
        let records = simulation.create_records(1, 100);
        append_records(&peers[..2], &records);
        sleep(Duration::from_mins(10)).await;
        peers[2].kill();
        sleep(Duration::from_secs(60)).await;
        // The disks keep the record from spreading until the reader lists both holders.
        stall_disks(&peers[..2]);
        set_paused(false);
        sleep(Duration::from_secs(10)).await;
        peers[..2].iter().for_each(SimulatedPeer::suspend);
        let reader = peers[6].peer();
        let results = tokio::join!(
            reader.read_record(records[0].id()),
            list_all_pages(&peers[6], UNFILTERED_QUERY)
        );
        assert_eq!(
            results,
            (
                Err(ReadError::Unavailable),
                (Vec::new(), vec![AddressRange::FULL])
            )
        );
    });
}

#[test]
fn silent_holders_with_recent_rounds_are_omitted_after_a_loss() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(7).await;
        sleep(Duration::from_secs(120)).await;
        peers[2].kill();
        sleep(Duration::from_secs(60)).await;
        peers[..2].iter().for_each(SimulatedPeer::suspend);
        let result = peers[6].peer().read_record(super::UNKNOWN_ID).await;
        assert_eq!(result, Err(ReadError::NotFound));
    });
}

/// Starts a complete holder of the whole ring, which passes each stream of `service` to `handle_stream`.
pub async fn start_mock_holder<F: Future<Output: Send> + Send + 'static>(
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

#[test]
fn holder_with_empty_pages_leaves_no_range_uncovered() {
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
fn holder_with_empty_pages_stops_no_filtered_listing() {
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
