//! Reads and listings over slow links, and with holders that deliver slowly or not at all.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, IdPrefix, RING_LENGTH, RecordId, Timestamp, VerifiedRecord};
use lumen_peer::reads::{ListQuery, ReadError};
use lumen_sim::{
    LinkProfile, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use lumen_store::Origin;
use tokio::time::{sleep, timeout};

use crate::catch_up::append_records;
use crate::reads::{add_voters, get_sorted_ids, wait_until_all_vote};

/// The requests that `lumen export` runs at once.
const CONCURRENT_RANGE_COUNT: u64 = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bottleneck {
    ReaderLink,
    DownloadLimit,
    UploadLimits,
}

const BOTTLENECKS: [Bottleneck; 3] = [
    Bottleneck::ReaderLink,
    Bottleneck::DownloadLimit,
    Bottleneck::UploadLimits,
];

/// Returns a reader, and stored records of `payload_bytes` outside its slice.
async fn start_slow_network(
    simulation: &Simulation,
    (bottleneck, bytes_per_second): (Bottleneck, u64),
    (record_count, payload_bytes): (usize, usize),
) -> (SimulatedPeer, Vec<VerifiedRecord>) {
    let get_rate = |kind| (bottleneck == kind).then_some(bytes_per_second);
    simulation.set_replication(5);
    let peers = simulation
        .add_configured_peers(20, |config| {
            config.limits.download_bytes_per_second = get_rate(Bottleneck::DownloadLimit);
            config.limits.upload_bytes_per_second = get_rate(Bottleneck::UploadLimits);
        })
        .await;
    sleep(Duration::from_secs(120)).await;
    let get_slice = |peer: &SimulatedPeer| peer.peer().get_status().slice;
    let reader = (peers.iter().min_by_key(|peer| get_slice(peer).length())).unwrap();
    let link = LinkProfile {
        download_bytes_per_second: get_rate(Bottleneck::ReaderLink),
        ..LinkProfile::default()
    };
    (simulation.network()).set_link_profile(reader.machine(), link);
    let mut records = simulation.create_records(record_count, payload_bytes);
    let reader_slice = get_slice(reader);
    records.retain(|record| !reader_slice.contains(record.address()));
    for peer in &peers {
        let (slice, mut replicas) = (get_slice(peer), records.clone());
        replicas.retain(|record| slice.contains(record.address()));
        append_records(std::slice::from_ref(peer), &replicas);
    }
    (reader.clone(), records)
}

async fn list_concurrently(reader: &SimulatedPeer) -> (Vec<RecordId>, Vec<AddressRange>) {
    let get_start = |index| RING_LENGTH * index / CONCURRENT_RANGE_COUNT;
    let listings = (0..CONCURRENT_RANGE_COUNT).map(|index| {
        let query = ListQuery {
            cursor: IdPrefix::from_u128(u128::from(get_start(index)) << 96),
            last_address: (get_start(index + 1) - 1) as u32,
            max_record_count: 10_000,
            ..UNFILTERED_QUERY
        };
        list_all_pages(reader, query)
    });
    let (ids, ranges): (Vec<_>, Vec<_>) = join_all(listings).await.into_iter().unzip();
    (ids.concat(), ranges.concat())
}

pub async fn assert_listing_is_whole(reader: &SimulatedPeer, records: &[VerifiedRecord]) {
    let (ids, uncovered_ranges) = list_concurrently(reader).await;
    assert_eq!((ids.len(), uncovered_ranges), (records.len(), Vec::new()));
    assert!(ids == get_sorted_ids(records));
}

/// Asserts that `reader` receives under twice the size of `records` during `operation`.
async fn assert_single_transfer(
    reader: &SimulatedPeer,
    records: &[VerifiedRecord],
    operation: impl Future<Output = ()>,
) {
    let initial_bytes = reader.peer().get_status().bytes_received;
    operation.await;
    let received_bytes = reader.peer().get_status().bytes_received - initial_bytes;
    let record_bytes: usize = records.iter().map(|record| record.bytes().len()).sum();
    assert!(
        received_bytes < 2 * record_bytes as u64,
        "received_bytes is {received_bytes}, and record_bytes is {record_bytes}"
    );
}

#[test]
fn listing_is_whole_at_any_rate() {
    for bottleneck in BOTTLENECKS {
        for (rate, records) in [
            (10_000, (3000, 500)),
            (10_000, (40, 65_536)),
            (100_000, (150, 65_536)),
        ] {
            println!("{bottleneck:?} of {rate} B/s, records {records:?}");
            run_simulation(1, async |simulation| {
                let (reader, records) =
                    start_slow_network(&simulation, (bottleneck, rate), records).await;
                let listing = assert_listing_is_whole(&reader, &records);
                assert_single_transfer(&reader, &records, listing).await;
            });
        }
    }
}

/// The smaller record fits in datagrams, and the larger one needs a stream.
#[test]
fn large_record_is_read_once_at_any_rate() {
    for bottleneck in BOTTLENECKS {
        for (rate, payload_bytes) in [(10_000, 30_000), (10_000, 65_536), (50_000, 65_536)] {
            println!("{bottleneck:?} of {rate} B/s, payload_bytes {payload_bytes}");
            run_simulation(2, async |simulation| {
                let (reader, records) =
                    start_slow_network(&simulation, (bottleneck, rate), (8, payload_bytes)).await;
                let read_records = async {
                    for record in &records {
                        let result = reader.peer().read_record(record.id()).await;
                        assert_eq!(result.map(|record| record.id()), Ok(record.id()));
                    }
                };
                assert_single_transfer(&reader, &records, read_records).await;
            });
        }
    }
}

#[test]
fn trickling_holder_costs_only_time() {
    for bytes_per_second in [500, 2000] {
        run_simulation(3, async |simulation| {
            let bottleneck = (Bottleneck::ReaderLink, 1_000_000);
            let (reader, records) =
                start_slow_network(&simulation, bottleneck, (150, 65_536)).await;
            let peers = simulation.get_peers();
            let holder = peers
                .iter()
                .min_by_key(|peer| peer.count_missing_records(&records));
            let link = LinkProfile {
                upload_bytes_per_second: Some(bytes_per_second),
                ..LinkProfile::HOME
            };
            (simulation.network()).set_link_profile(holder.unwrap().machine(), link);
            assert_listing_is_whole(&reader, &records).await;
            for record in &records[..30] {
                assert!(reader.peer().read_record(record.id()).await.is_ok());
            }
        });
    }
}

/// Returns a reader, and large records outside its slice. One holder of the first uploads 10 kB/s.
async fn start_network_with_slow_holder(
    simulation: &Simulation,
    slow_index: usize,
) -> (SimulatedPeer, Vec<VerifiedRecord>) {
    let bottleneck = (Bottleneck::ReaderLink, 100_000_000);
    let (reader, records) = start_slow_network(simulation, bottleneck, (150, 65_536)).await;
    // These reads measure the reader's link.
    for record in &records[1..20] {
        assert_eq!(reader.peer().read_record(record.id()).await.err(), None);
    }
    let mut holders = simulation.get_peers();
    holders.retain(|peer| (peer.peer().get_status().slice).contains(records[0].address()));
    let link = LinkProfile {
        upload_bytes_per_second: Some(10_000),
        ..LinkProfile::default()
    };
    (simulation.network()).set_link_profile(holders[slow_index].machine(), link);
    (reader, records)
}

#[test]
fn read_overtakes_one_slow_holder() {
    for slow_index in 0..5 {
        run_simulation(13, async |simulation| {
            let (reader, records) = start_network_with_slow_holder(&simulation, slow_index).await;
            for record in &records {
                let reading = async { reader.peer().read_record(record.id()).await };
                let result = timeout(Duration::from_secs(4), reading).await;
                assert_eq!(result.expect("the read ends in 4 s").err(), None);
            }
        });
    }
}

#[test]
fn listing_overtakes_one_slow_holder() {
    for slow_index in 0..5 {
        run_simulation(13, async |simulation| {
            let (reader, records) = start_network_with_slow_holder(&simulation, slow_index).await;
            let listing = assert_listing_is_whole(&reader, &records);
            let result = timeout(Duration::from_secs(20), listing).await;
            result.expect("the listing ends in 20 s");
        });
    }
}

#[test]
fn listing_waits_for_the_only_three_holders_of_records_over_a_slow_link() {
    run_simulation(4, async |simulation| {
        let replicas = simulation.add_peers(3).await;
        let others = simulation
            .add_configured_peers(3, |config| {
                config.limits.download_bytes_per_second = Some(10_000)
            })
            .await;
        wait_until_all_vote(&simulation).await;
        let records = simulation.create_records(2500, 500);
        append_records(&replicas, &records);
        assert_listing_is_whole(&others[0], &records).await;
    });
}

#[test]
fn only_three_holders_of_a_record_deliver_it_under_an_upload_limit() {
    run_simulation(5, async |simulation| {
        let others = simulation.add_peers(3).await;
        let replicas = simulation
            .add_configured_peers(3, |config| {
                config.limits.upload_bytes_per_second = Some(10_000)
            })
            .await;
        wait_until_all_vote(&simulation).await;
        let records = simulation.create_records(40, 30_000);
        append_records(&replicas, &records);
        assert_eq!(
            others[0].peer().read_record(records[0].id()).await.err(),
            None
        );
        assert_listing_is_whole(&others[0], &records).await;
    });
}

#[test]
fn holders_that_report_records_and_never_deliver_leave_the_range_uncovered() {
    run_simulation(6, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        append_records(&peers[..3], &simulation.create_records(1, 100));
        for peer in &peers[..3] {
            peer.process().set_disk_latency(Duration::from_secs(600));
        }
        let listing = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!(listing, (Vec::new(), vec![AddressRange::FULL]));
    });
}

#[test]
fn slow_voters_are_awaited_after_the_fourth_replica_is_lost() {
    run_simulation(9, async |simulation| {
        let peers = simulation.add_peers(7).await;
        sleep(Duration::from_secs(120)).await;
        peers[3].kill();
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(1, 100);
        append_records(&peers[..3], &records);
        for peer in &peers[..3] {
            peer.process().set_disk_latency(Duration::from_secs(3));
        }
        for reader in peers[4..].iter().cycle().take(8) {
            let result = reader.peer().read_record(records[0].id()).await;
            assert_eq!(result.err(), None);
        }
    });
}

#[test]
fn voter_that_cannot_read_a_record_gives_no_vote() {
    run_simulation(10, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        let records = simulation.create_records(1, 100);
        append_records(&peers[..3], &records);
        for peer in &peers[..3] {
            (peer.disk()).set_unreadable_range("records-0000000.log", 0..usize::MAX);
        }
        let result = peers[5].peer().read_record(records[0].id()).await;
        assert_eq!(result, Err(ReadError::Unavailable));
        let listing = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!(listing, (Vec::new(), vec![AddressRange::FULL]));
    });
}

/// Stores a record at `peers` that is a day ahead, and matches the filter `1..1`.
fn store_future_record(
    simulation: &Simulation,
    peers: &[SimulatedPeer],
    origin: Origin,
) -> RecordId {
    let timestamp = (simulation.get_true_time()).saturating_add(Duration::from_secs(86_400));
    let records =
        [VerifiedRecord::sign(&simulation.create_key(), timestamp, br#"{"n":1}"#).unwrap()];
    for peer in peers {
        (peer.peer().store().append_records(&records, origin)).unwrap();
    }
    records[0].id()
}

#[test]
fn unsaved_records_from_the_future_leave_listings_whole() {
    for origin in [Origin::Own, Origin::Replica] {
        run_simulation(7, async |simulation| {
            let peers = simulation.add_peers(9).await;
            let records = simulation.create_records(50, 100);
            peers[0].save_records(&records).await;
            for peer in peers[6..].chunks(1) {
                store_future_record(&simulation, peer, origin);
            }
            assert_listing_is_whole(&peers[1], &records).await;
            if origin == Origin::Own {
                assert_listing_is_whole(&peers[8], &records).await;
            }
        });
    }
}

#[test]
fn record_that_is_ahead_of_the_reader_is_not_reported_absent() {
    run_simulation(8, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        let id = store_future_record(&simulation, &peers[..3], Origin::Replica);
        let result = peers[5].peer().read_record(id).await;
        assert_eq!(result, Err(ReadError::Unavailable));
        let listing = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!(
            listing,
            (Vec::new(), vec![AddressRange::new(id.address(), 1)])
        );
    });
}

/// Every voter has the candidates of the first holder, whose match the reader has omitted.
#[test]
fn filtered_listing_names_the_address_of_a_match_that_is_ahead_of_the_reader() {
    run_simulation(8, async |simulation| {
        let (reader, _) =
            start_slow_network(&simulation, (Bottleneck::ReaderLink, 1 << 30), (0, 0)).await;
        let mut others = simulation.get_peers();
        others.retain(|peer| peer.index() != reader.index());
        let slice = reader.peer().get_status().slice;
        let mut addresses = std::collections::BTreeSet::new();
        while addresses.iter().all(|address| slice.contains(*address)) {
            addresses.insert(store_future_record(&simulation, &others, Origin::Replica).address());
        }
        let query = ListQuery {
            filter: crate::listings::create_filter("1..1"),
            ..UNFILTERED_QUERY
        };
        let expected = Vec::from_iter(addresses.into_iter().map(|it| AddressRange::new(it, 1)));
        assert_eq!(list_all_pages(&reader, query).await, (Vec::new(), expected));
    });
}

#[test]
fn filtered_listing_continues_the_short_pages_of_slow_disks() {
    run_simulation(11, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        let sign_record =
            || VerifiedRecord::sign(&simulation.create_key(), Timestamp(0), br#"{"n":1}"#).unwrap();
        let matches = Vec::from_iter(
            std::iter::repeat_with(sign_record).find(|record| record.address() > 3 << 30),
        );
        append_records(&peers[..3], &simulation.create_records(1000, 10_000));
        append_records(&peers[..3], &matches);
        for peer in &peers[..3] {
            peer.process().set_disk_latency(Duration::from_millis(700));
        }
        let query = ListQuery {
            filter: crate::listings::create_filter("1..1"),
            ..UNFILTERED_QUERY
        };
        let listing = list_all_pages(&peers[5], query).await;
        assert_eq!(listing, (get_sorted_ids(&matches), Vec::new()));
    });
}

#[test]
fn offline_peer_waits_for_its_neighborhood_once() {
    run_simulation(12, async |simulation| {
        let peers = simulation.add_peers(5).await;
        let records = simulation.create_records(400, 100);
        peers[0].save_records(&records).await;
        sleep(Duration::from_secs(10)).await;
        peers.iter().for_each(SimulatedPeer::kill);
        peers[0].start().await;
        let listing = timeout(
            Duration::from_secs(20),
            list_all_pages(&peers[0], UNFILTERED_QUERY),
        );
        let (ids, uncovered_ranges) = listing.await.expect("the listing ends");
        assert_eq!(ids, get_sorted_ids(&records));
        assert!(
            uncovered_ranges
                .iter()
                .map(|range| range.length())
                .sum::<u64>()
                >= RING_LENGTH
        );
    });
}

#[test]
fn queued_steps_do_not_ask_their_holders_once_the_peer_is_offline() {
    run_simulation(13, async |simulation| {
        let peers = simulation.add_peers(13).await;
        let records = simulation.create_records(2_000, 3_000);
        peers[0].save_records(&records).await;
        let readers = simulation.add_configured_peers(1, |it| it.store.quota_bytes = 1_000_000);
        let reader = readers.await.remove(0);
        sleep(Duration::from_secs(60)).await;
        peers.iter().for_each(SimulatedPeer::suspend);

        // The window admits only a few of these listings at once, but each looks up its holders now.
        let listing = timeout(Duration::from_secs(60), list_concurrently(&reader)).await;

        let (_, uncovered_ranges) = listing.expect("the listings end");
        let lengths = uncovered_ranges.iter().map(|range| range.length());
        assert!(lengths.sum::<u64>() >= RING_LENGTH);
    });
}
