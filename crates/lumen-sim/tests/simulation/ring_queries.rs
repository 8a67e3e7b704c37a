//! Selective listings of a large ring, by a client that requests one page after another.

use std::time::Duration;

use lumen_peer::reads::ListQuery;
use lumen_sim::{HostKind, LinkProfile, run_simulation};
use tokio::time::{Instant, sleep};

use crate::listings::{
    create_filter, create_query, create_records, measure_listing, store_records,
};
use crate::reads::slow_links::assert_listing_is_whole;

/// Returns the duration and the reader's bytes of a listing by author, by filter, of new records and
/// of all records.
fn measure_queries(peer_count: usize) -> Vec<(Duration, u64)> {
    run_simulation(1, async |simulation| {
        (simulation.network()).set_default_link_profile(LinkProfile::HOME);
        for machine in 0..peer_count {
            (simulation.network()).set_host_kind(machine, HostKind::from_index(machine));
        }
        let peers = simulation.add_peers(peer_count).await;
        sleep(Duration::from_secs(300)).await;
        let archive = create_records(&simulation, 100 * peer_count);
        let new_records = create_records(&simulation, 100);
        let all_records = [&archive[..], &new_records].concat();
        store_records(&peers, &all_records);
        let mut matches = all_records.clone();
        matches.retain(|record| record.timestamp().0 % 100 == 0);
        let by_author = ListQuery {
            author: Some(new_records[0].author()),
            ..create_query(&[])
        };
        let by_filter = ListQuery {
            filter: create_filter("..0"),
            ..create_query(&[])
        };
        let queries = [
            ("author", by_author, &new_records),
            ("filter", by_filter, &matches),
            ("cursor", create_query(&archive), &new_records),
            ("all", create_query(&[]), &all_records),
        ];
        let mut results = Vec::new();
        // Each reader starts with empty caches.
        for ((name, query, expected), reader) in queries.into_iter().zip(peers.iter().rev()) {
            let (started_at, initial) = (Instant::now(), reader.peer().get_status());
            let [read_bytes, wire_bytes] =
                measure_listing(&simulation, reader, query, expected).await;
            let sent_bytes = reader.peer().get_status().bytes_sent - initial.bytes_sent;
            let duration = started_at.elapsed();
            println!(
                "{peer_count} peers, {name}: {duration:.1?}, {wire_bytes} B on the reader's link, \
                 of which {sent_bytes} B sent, {read_bytes} B read"
            );
            results.push((duration, wire_bytes));
        }
        let (reader, started_at) = (&peers[peer_count / 2], Instant::now());
        assert_listing_is_whole(reader, &all_records).await;
        println!("all, in concurrent ranges: {:.1?}", started_at.elapsed());
        results
    })
}

#[test]
fn selective_listing_scans_the_ranges_concurrently() {
    let results = measure_queries(60);
    for (duration, _) in &results[..3] {
        assert!(*duration < Duration::from_secs(5), "{results:?}");
    }
}

#[test]
#[ignore = "a benchmark, which takes minutes"]
fn print_query_costs() {
    let peer_count = std::env::var("LUMEN_PEER_COUNT").expect("LUMEN_PEER_COUNT is set");
    measure_queries(peer_count.parse().unwrap());
}
