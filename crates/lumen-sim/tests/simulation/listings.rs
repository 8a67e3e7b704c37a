//! Incremental listings, and listings by author and filter: exact, at a cost that follows the result.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{
    AddressRange, IdPrefix, RecordId, Retraction, SecretKey, Timestamp, VerifiedRecord,
};
use lumen_peer::reads::ListQuery;
use lumen_query::{Filter, FilterOptions};
use lumen_sim::{
    Direction, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use lumen_store::{Origin, compute_author_tag};
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::reads::{add_voters, get_sorted_ids};

const RECORD_BYTES: u64 = 400;

/// Records whose field `n` cycles from 0 to 99, with timestamps in 1970.
pub fn create_records(simulation: &Simulation, record_count: usize) -> Vec<VerifiedRecord> {
    let key = simulation.create_key();
    let create_record = |index| {
        let nonce: u128 = simulation.with_rng(|rng| rng.random());
        let payload = format!(r#"{{"n":{:2},"nonce":"{nonce:0276x}"}}"#, index % 100);
        VerifiedRecord::sign(&key, Timestamp(index as i64), payload.as_bytes()).unwrap()
    };
    (0..record_count).map(create_record).collect()
}

/// Stores each record at those of `peers` whose slice covers it.
pub fn store_records(peers: &[SimulatedPeer], records: &[VerifiedRecord]) {
    for peer in peers.iter().map(SimulatedPeer::peer) {
        let (slice, mut replicas) = (peer.get_status().slice, records.to_vec());
        replicas.retain(|record| slice.contains(record.address()));
        (peer.store().append_records(&replicas, Origin::Replica)).unwrap();
    }
}

pub fn create_filter(range: &str) -> Option<Filter> {
    let options = FilterOptions {
        ranges: vec![format!("n={range}")],
        ..FilterOptions::default()
    };
    options.build_filter().unwrap()
}

pub fn create_query(known_records: &[VerifiedRecord]) -> ListQuery {
    ListQuery {
        known_ids: Vec::from_iter(known_records.iter().map(|record| record.id().prefix())),
        max_record_count: 10_000,
        ..UNFILTERED_QUERY
    }
}

/// Asserts that `query` gives exactly `expected`. Returns the bytes that all disks have read, and the
/// bytes that `reader` has sent and received.
pub async fn measure_listing(
    simulation: &Simulation,
    reader: &SimulatedPeer,
    query: ListQuery,
    expected: &[VerifiedRecord],
) -> [u64; 2] {
    let get_counters = || {
        let (peers, status) = (simulation.get_peers(), reader.peer().get_status());
        let read_bytes: u64 = peers.iter().map(|peer| peer.disk().get_read_bytes()).sum();
        [read_bytes, status.bytes_sent + status.bytes_received]
    };
    let before = get_counters();
    let (ids, uncovered_ranges) = list_all_pages(reader, query).await;
    assert_eq!((ids.len(), uncovered_ranges), (expected.len(), Vec::new()));
    assert!(ids == get_sorted_ids(expected));
    let after = get_counters();
    [after[0] - before[0], after[1] - before[1]]
}

#[test]
fn cost_of_each_query_follows_its_result() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(16).await;
        sleep(Duration::from_secs(60)).await;
        let archive = create_records(&simulation, 20_000);
        let new_records = create_records(&simulation, 20);
        let all_records = [&archive[..], &new_records].concat();
        store_records(&peers, &all_records);
        let archive_bytes = all_records.len() as u64 * RECORD_BYTES;
        let new_bytes = new_records.len() as u64 * RECORD_BYTES;
        // Each step also asks the peers that are no holders for their saves.
        let max_overhead_bytes = ((5000 + 200 * (peers.len() - 5)) * peers.len()) as u64;
        let measure = async |query, expected: &[VerifiedRecord]| {
            measure_listing(&simulation, &peers[15], query, expected).await
        };

        let by_author = ListQuery {
            author: Some(new_records[0].author()),
            ..create_query(&[])
        };
        for query in [create_query(&archive), by_author] {
            let [read_bytes, wire_bytes] = measure(query, &new_records).await;
            assert!(read_bytes < archive_bytes / 100, "{read_bytes}");
            assert!(
                wire_bytes < 2 * new_bytes + max_overhead_bytes,
                "{wire_bytes}"
            );
        }
        for (range, match_count) in [("..0", 1), ("..59", 60)] {
            let mut matches = all_records.clone();
            matches.retain(|record| record.timestamp().0 % 100 < match_count);
            let query = ListQuery {
                filter: create_filter(range),
                ..create_query(&[])
            };
            let [read_bytes, wire_bytes] = measure(query, &matches).await;
            assert!(read_bytes < archive_bytes * 6 / 5, "{read_bytes}");
            assert!(
                wire_bytes < archive_bytes / 50 * match_count as u64,
                "{wire_bytes}"
            );
        }
    });
}

/// The new records are backdated, and a tenth of all records lacks the filtered field.
#[test]
fn repeated_listing_with_a_filter_reads_only_new_records() {
    run_simulation(8, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(16).await;
        sleep(Duration::from_secs(60)).await;
        let reader = &peers[15];
        let (mut known_records, mut missing_count) = (Vec::new(), 0);
        for record_count in [9000, 900, 0] {
            let mut records = create_records(&simulation, record_count);
            store_records(&peers, &records);
            store_records(&peers, &simulation.create_records(record_count / 9, 300));
            missing_count += record_count as u32 / 9;
            records.retain(|record| record.timestamp().0 % 100 == 0);
            let query = ListQuery {
                filter: create_filter("..0"),
                ..create_query(&known_records)
            };
            let [read_bytes, _] =
                measure_listing(&simulation, reader, query.clone(), &records).await;
            let new_bytes = record_count as u64 * 10 / 9 * RECORD_BYTES;
            assert!(read_bytes <= new_bytes * 6 / 5, "{read_bytes}");
            let page = reader.peer().list_records(query).await.unwrap();
            assert_eq!(page.next_cursor, None);
            assert_eq!(page.missing_counts.0, [missing_count]);
            known_records.extend(records);
        }
    });
}

/// The reader's own store is asked first, and each quorum has a voter with further records.
#[test]
fn records_that_the_first_holder_lacks_are_listed_from_the_others() {
    for extra_count in [1, 5, 400] {
        run_simulation(2, async |simulation| {
            let peers = add_voters(&simulation, 6).await;
            let archive = create_records(&simulation, 3000);
            store_records(&peers, &archive);
            let mut extra_records = Vec::new();
            for replicas in [&peers[1..4], &peers[3..]] {
                let records = create_records(&simulation, extra_count);
                store_records(replicas, &records);
                extra_records.extend(records);
            }
            let mut matches = [&archive[..], &extra_records].concat();
            matches.retain(|record| record.timestamp().0 % 100 == 0);
            let filtered = ListQuery {
                filter: create_filter("..0"),
                ..create_query(&matches[..10])
            };
            let [read_bytes, _] =
                measure_listing(&simulation, &peers[0], filtered, &matches[10..]).await;
            assert!(
                extra_count > 5 || read_bytes < 3600 * RECORD_BYTES,
                "{read_bytes}"
            );
            measure_listing(
                &simulation,
                &peers[0],
                create_query(&archive),
                &extra_records,
            )
            .await;
            assert!(
                !peers[0].has_record(extra_records[0].id()),
                "gossip has spread the records"
            );
        });
    }
}

#[test]
fn records_without_the_filtered_field_count_once_although_no_holder_has_all() {
    for (extra_count, common_count) in [(1, 0), (3, 100), (400, 0), (400, 3000)] {
        run_simulation(2, async |simulation| {
            let peers = add_voters(&simulation, 6).await;
            store_records(&peers, &create_records(&simulation, 500));
            store_records(&peers, &simulation.create_records(common_count, 300));
            // Each set is in every quorum, and no peer has all three.
            for indexes in [[0, 1, 2, 3], [2, 3, 4, 5], [0, 1, 4, 5]] {
                let replicas = indexes.map(|index| peers[index].clone());
                store_records(&replicas, &simulation.create_records(extra_count, 300));
            }
            let reader = &simulation.add_peers(1).await[0];
            let query = ListQuery {
                filter: create_filter("..0"),
                ..create_query(&[])
            };
            for reader in [&peers[0], reader] {
                let page = reader.peer().list_records(query.clone()).await.unwrap();
                assert_eq!((page.records.len(), page.next_cursor), (5, None));
                let expected_count = (common_count + 3 * extra_count) as u32;
                assert_eq!(page.missing_counts.0, [expected_count]);
            }
        });
    }
}

/// The reader's own store is asked first, and has not yet received the retraction.
#[test]
fn record_without_the_filtered_field_counts_unless_its_author_has_withdrawn_it() {
    run_simulation(2, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        let [key, other_key] = [(); 2].map(|()| simulation.create_key());
        let records =
            [1, 2, 3].map(|time| VerifiedRecord::sign(&key, Timestamp(time), b"{}").unwrap());
        store_records(&peers, &records);
        // Only the first has the author and the timestamp of its target.
        let claims = [(&key, 1), (&other_key, 2), (&key, 4)];
        for (record, (key, time)) in records.iter().zip(claims) {
            let (target, successor) = (record.id(), None);
            let retraction = Retraction { target, successor };
            let retraction = VerifiedRecord::sign_retraction(key, Timestamp(time), retraction);
            let unmatched_form = retraction.to_unmatched_form();
            store_records(&peers[1..], &[unmatched_form]);
        }
        let query = ListQuery {
            filter: create_filter("..0"),
            ..create_query(&[])
        };
        let page = peers[0].peer().list_records(query).await.unwrap();
        assert_eq!(page.missing_counts.0, [2]);
    });
}

#[test]
fn incremental_listing_is_exact_for_any_known_ids() {
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let mut archive = create_records(&simulation, 12_000);
        store_records(&peers, &archive);
        let scattered_records = archive.clone();
        archive.sort_by_key(|record| record.id());
        for records in [&archive, &scattered_records] {
            for (new_count, lost_count) in [(0, 0), (0, 50), (700, 700), (2500, 0), (7000, 0)] {
                let mut query = create_query(&records[new_count..]);
                let lost_ids = (0..lost_count).map(|_| simulation.with_rng(|rng| rng.random()));
                query.known_ids.extend(lost_ids.map(IdPrefix));
                measure_listing(&simulation, &peers[0], query, &records[..new_count]).await;
            }
        }
    });
}

#[test]
fn known_ids_of_erased_records_are_sent_to_one_holder_only() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(16).await;
        sleep(Duration::from_secs(60)).await;
        let records = create_records(&simulation, 8000);
        store_records(&peers, &records[..2000]);
        let query = create_query(&records[20..]);
        let id_bytes = size_of_val(&query.known_ids[..]) as u64;
        let [_, wire_bytes] = measure_listing(&simulation, &peers[15], query, &records[..20]).await;
        assert!(wire_bytes < 3 * id_bytes, "{wire_bytes}");
    });
}

#[test]
fn next_run_covers_an_uncovered_range_after_all_holders_were_replaced() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let records = create_records(&simulation, 200);
        peers[0].save_records(&records[..100]).await;
        sleep(Duration::from_secs(60)).await;
        let network = simulation.network();
        network.partition_machines([peers[5].machine()], Direction::Both);
        peers[0].save_records(&records[100..]).await;
        let (ids, uncovered_ranges) = list_all_pages(&peers[5], create_query(&[])).await;
        assert_eq!(ids, get_sorted_ids(&records[..100]));
        assert_eq!(uncovered_ranges, [AddressRange::FULL]);
        network.heal_partitions();
        let mut new_peers = Vec::new();
        for peer in &peers {
            sleep(Duration::from_secs(600)).await;
            new_peers.extend(simulation.add_peers(1).await);
            peer.shut_down().await;
        }
        sleep(Duration::from_secs(60)).await;
        let query = ListQuery {
            known_ids: ids.iter().map(RecordId::prefix).collect(),
            ..create_query(&[])
        };
        measure_listing(&simulation, &new_peers[0], query, &records[100..]).await;
    });
}

#[test]
fn record_of_another_author_with_an_equal_tag_is_not_listed() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let records = create_records(&simulation, 1000);
        store_records(&peers, &records);
        let has_equal_tag = |key: &SecretKey| {
            records.iter().any(|record| {
                let get_tag = |author| compute_author_tag(&author, &record.id().prefix());
                get_tag(key.public_key()) == get_tag(record.author())
            })
        };
        let key = std::iter::repeat_with(|| simulation.create_key()).find(has_equal_tag);
        let query = ListQuery {
            author: key.map(|key| key.public_key()),
            ..create_query(&[])
        };
        let [read_bytes, _] = measure_listing(&simulation, &peers[0], query.clone(), &[]).await;
        assert!(read_bytes >= RECORD_BYTES);

        // The query without an author leaves the records in the holders' caches.
        let options = lumen_query::FilterOptions {
            equalities: vec!["absent=1".into()],
            ..Default::default()
        };
        for (author, expected_count) in [(query.author, 0), (None, 1000), (query.author, 0)] {
            let query = ListQuery {
                author,
                filter: options.build_filter().unwrap(),
                ..query.clone()
            };
            let page = peers[0].peer().list_records(query).await.unwrap();
            assert_eq!(page.missing_counts.0.iter().sum::<u32>(), expected_count);
        }
    });
}

#[test]
fn pending_write_on_a_slow_own_disk_leaves_the_listing_of_saved_records_whole() {
    run_simulation(6, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(16).await;
        sleep(Duration::from_secs(60)).await;
        let (reader, mut records) = (peers[15].peer(), create_records(&simulation, 200));
        let is_outside =
            |record: &VerifiedRecord| !reader.get_status().slice.contains(record.address());
        let unique_record = [records.remove(records.iter().position(is_outside).unwrap())];
        store_records(&peers, &records);
        peers[15]
            .process()
            .set_disk_latency(Duration::from_secs(600));
        (reader.store().append_records(&unique_record, Origin::Own)).unwrap();
        let (ids, uncovered_ranges) = list_all_pages(&peers[15], create_query(&[])).await;
        assert_eq!(ids, get_sorted_ids(&records));
        assert_eq!(uncovered_ranges, []);
    });
}

/// The listings would saturate the reader's machine with their probes.
#[test]
fn listings_yield_to_writes() {
    run_simulation(7, async |simulation| {
        let peers = simulation.add_peers(12).await;
        sleep(Duration::from_secs(60)).await;
        let reader = &peers[11];
        (simulation.network()).set_machine_capacity(reader.machine(), 200.0);
        let listing_count = Cell::new(0);
        let repeat_listing = async |_| loop {
            list_all_pages(reader, create_query(&[])).await;
            listing_count.set(listing_count.get() + 1);
        };
        let measure_writes = async {
            let mut durations = Vec::new();
            for _ in 0..30 {
                sleep(Duration::from_secs(2)).await;
                let started_at = Instant::now();
                reader.save_records(&create_records(&simulation, 1)).await;
                durations.push(started_at.elapsed());
            }
            durations.sort();
            durations
        };
        let durations = tokio::select! {
            biased;
            durations = measure_writes => durations,
            _ = join_all((0..12).map(repeat_listing)) => unreachable!("the listings repeat"),
        };
        assert!(durations[15] < Duration::from_millis(200), "{durations:?}");
        assert!(listing_count.get() > 50, "{listing_count:?}");
    });
}
