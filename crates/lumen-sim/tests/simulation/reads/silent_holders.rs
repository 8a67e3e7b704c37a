//! Voters that stall, are silent or send invalid pages.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, IdPrefix};
use lumen_net::{MAX_FRAME_BYTES, Service, Stream};
use lumen_peer::reads::{ListQuery, ReadError, ScanRequest};
use lumen_sim::mock_messages::create_scan_response;
use lumen_sim::{
    MockPeer, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use tokio::time::{Instant, sleep};

use super::add_voters;
use crate::catch_up::append_records;
use crate::listings::create_filter;

fn stall_disks(peers: &[SimulatedPeer]) {
    for peer in peers {
        peer.process().set_disk_latency(Duration::from_hours(10));
    }
}

#[test]
fn stalled_voter_with_a_smaller_different_set_gives_no_vote() {
    run_simulation(1, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        let records = simulation.create_records(3, 100);
        append_records(&peers[..3], &records[..1]);
        append_records(&peers[3..], &records[1..]);
        stall_disks(&peers[..3]);
        let (ids, uncovered_ranges) = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!((ids.len(), uncovered_ranges), (2, vec![AddressRange::FULL]));
    });
}

/// `lumen export` repeats the request for an uncovered range, and keeps only the last result.
#[test]
fn repeated_listing_is_never_whole_without_the_voters_that_have_a_record() {
    run_simulation(1, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        append_records(&peers[..3], &simulation.create_records(1, 100));
        stall_disks(&peers[..3]);
        let uncovered_listing = (Vec::new(), vec![AddressRange::FULL]);
        assert_eq!(
            list_all_pages(&peers[5], UNFILTERED_QUERY).await,
            uncovered_listing
        );
        peers[..3].iter().for_each(SimulatedPeer::suspend);
        // Membership removes the three within the first minute.
        for minutes in [0, 1, 9] {
            sleep(Duration::from_mins(minutes)).await;
            assert_eq!(
                list_all_pages(&peers[5], UNFILTERED_QUERY).await,
                uncovered_listing
            );
        }
    });
}

#[test]
fn stalled_or_dead_minority_delays_no_listing() {
    run_simulation(1, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        let records = simulation.create_records(200, 100);
        append_records(&peers[..1], &records[..100]);
        append_records(&peers[1..], &records[1..]);
        let assert_quick_listing = async |expected_count| {
            let started_at = Instant::now();
            let (ids, uncovered_ranges) = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
            assert_eq!((ids.len(), uncovered_ranges), (expected_count, Vec::new()));
            let duration = started_at.elapsed();
            assert!(duration < Duration::from_millis(500), "{duration:?}");
        };
        stall_disks(&peers[..1]);
        assert_quick_listing(199).await;
        peers[..2].iter().for_each(SimulatedPeer::kill);
        append_records(&peers[2..], &records[..1]);
        assert_quick_listing(200).await;
        sleep(Duration::from_secs(30)).await;
        assert_quick_listing(200).await;
    });
}

#[test]
fn three_silent_replicas_are_required_after_the_fourth_is_lost() {
    run_simulation(1, async |simulation| {
        let peers = add_voters(&simulation, 7).await;
        let records = simulation.create_records(1, 100);
        append_records(&peers[..4], &records);
        peers[3].kill();
        peers[..3].iter().for_each(SimulatedPeer::suspend);
        let reader = peers[6].peer();
        let request_both = async || {
            let reading = reader.read_record(records[0].id());
            let (result, listing) =
                tokio::join!(reading, list_all_pages(&peers[6], UNFILTERED_QUERY));
            (result.map(drop), listing)
        };
        for minutes in [0, 1, 10] {
            sleep(Duration::from_mins(minutes)).await;
            let listing = (Vec::new(), vec![AddressRange::FULL]);
            assert_eq!(request_both().await, (Err(ReadError::Unavailable), listing));
        }
        peers[0].resume();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(
            request_both().await,
            (Ok(()), (vec![records[0].id()], Vec::new()))
        );
    });
}

#[test]
fn silent_minority_is_omitted_after_a_loss() {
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

/// Lets each of 19 peers list the ring in 16 concurrent parts, after `impair_holder` for the 20th.
/// Returns the longest duration before and after that.
fn measure_listings(impair_holder: fn(&SimulatedPeer)) -> [Duration; 2] {
    run_simulation(2, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(20).await;
        sleep(Duration::from_secs(120)).await;
        let records = simulation.create_records(2000, 100);
        peers[0].save_records(&records).await;
        sleep(Duration::from_secs(10)).await;
        peers.sort_by_key(|peer| peer.peer().get_status().slice.length());
        let holder = peers.pop().unwrap();
        let measure_listing = async |reader| {
            let started_at = Instant::now();
            let list_part = |index: u32| {
                let query = ListQuery {
                    cursor: IdPrefix::from_u128(u128::from(index) << 124),
                    last_address: index << 28 | u32::MAX >> 4,
                    ..ListQuery::new(1000)
                };
                list_all_pages(reader, query)
            };
            let parts = join_all((0..16).map(list_part)).await;
            let count: usize = parts.iter().map(|(ids, _)| ids.len()).sum();
            assert_eq!(count, records.len());
            started_at.elapsed()
        };
        let measure_all = async || join_all(peers.iter().map(measure_listing)).await;
        let earlier = measure_all().await;
        impair_holder(&holder);
        [earlier, measure_all().await].map(|it| it.into_iter().max().unwrap())
    })
}

#[test]
fn silent_holder_delays_concurrent_listings_by_a_few_round_trips() {
    let [earlier, later] = measure_listings(SimulatedPeer::suspend);
    assert!(later < earlier + Duration::from_secs(1), "{later:?}");
}

#[test]
fn holder_with_stalled_reads_delays_concurrent_listings_by_two_hedge_delays() {
    let [earlier, later] = measure_listings(|peer| stall_disks(std::slice::from_ref(peer)));
    assert!(later < earlier + Duration::from_secs(4), "{later:?}");
}

/// Starts 20 peers with records, and returns how long a listing of the last takes after `add_fault`.
fn measure_failing_listing(add_fault: fn(&Simulation, &[SimulatedPeer])) -> Duration {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(20).await;
        sleep(Duration::from_secs(120)).await;
        peers[0]
            .save_records(&simulation.create_records(500, 100))
            .await;
        sleep(Duration::from_secs(10)).await;
        add_fault(&simulation, &peers);
        let started_at = Instant::now();
        let (_, uncovered_ranges) = list_all_pages(&peers[19], ListQuery::new(1000)).await;
        assert_ne!(uncovered_ranges, []);
        started_at.elapsed()
    })
}

#[test]
fn steps_that_need_a_stalled_disk_do_not_each_wait_for_it() {
    let duration = measure_failing_listing(|simulation, peers| {
        append_records(&peers[..12], &simulation.create_records(200, 100));
        stall_disks(&peers[..12]);
    });
    assert!(duration < Duration::from_secs(120), "{duration:?}");
}

#[test]
fn listing_fails_within_20_seconds_after_the_loss_of_the_network() {
    let duration = measure_failing_listing(|simulation, peers| {
        (simulation.network())
            .partition_machines([peers[19].machine()], lumen_sim::Direction::Both);
    });
    assert!(
        duration.as_secs() < 20,
        "the listing took {duration:?} to report its uncovered ranges"
    );
}
