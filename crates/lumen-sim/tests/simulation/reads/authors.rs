//! Reads and listings of saves whose only copy is at their author.

use lumen_sim::Simulation;

use super::*;
use crate::listings::{
    create_filter, create_query, create_records, measure_listing, store_records,
};
use crate::own_records::{add_saves, start_ring};

/// Records with the field `n`, outside the slice of `author`, which has them as old saves.
fn create_saves(
    simulation: &Simulation,
    author: &SimulatedPeer,
    candidate_count: usize,
) -> Vec<VerifiedRecord> {
    let mut records = create_records(simulation, candidate_count);
    let slice = author.peer().get_status().slice;
    records.retain(|record| !slice.contains(record.address()));
    add_saves(simulation, author, &records, Duration::from_hours(1));
    records
}

#[test]
fn only_copy_at_the_author_is_read_and_listed_before_an_audit() {
    run_simulation(1, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let records = create_saves(&simulation, &author, 200);
        for (reader, record) in peers.iter().zip(&records).take(5) {
            let result = reader.peer().read_record(record.id()).await;
            assert_eq!(result.map(|it| it.id()), Ok(record.id()));
        }
        let mut matches = records.clone();
        matches.retain(|record| record.timestamp().0 % 100 < 10);
        let filtered_query = ListQuery {
            filter: create_filter("..9"),
            ..create_query(&[])
        };
        for (query, expected) in [
            (create_query(&[]), &records[..]),
            (create_query(&records[5..]), &records[..5]),
            (filtered_query, &matches),
        ] {
            measure_listing(&simulation, &peers[0], query, expected).await;
        }
        let is_delivered = |id| peers.iter().any(|peer| peer.has_record(id));
        assert!(!records.iter().any(|record| is_delivered(record.id())));
    });
}

#[test]
fn listing_transfers_no_ids_of_an_author_unless_one_is_missing() {
    run_simulation(1, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let mut records = create_records(&simulation, 20_000);
        store_records(&simulation.get_peers(), &records);
        let measure = async |expected: &[VerifiedRecord]| {
            measure_listing(&simulation, &peers[0], create_query(&[]), expected).await[1]
        };
        let baseline_bytes = measure(&records).await;
        add_saves(&simulation, &author, &records, Duration::from_hours(1));
        let wire_bytes = measure(&records).await;
        assert!(
            wire_bytes < baseline_bytes + 4 * records.len() as u64,
            "{wire_bytes} bytes instead of {baseline_bytes}"
        );
        records.extend(create_saves(&simulation, &author, 10));
        measure(&records).await;
    });
}

#[test]
fn returning_or_crashed_author_leaves_misses_not_found() {
    run_simulation(1, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        store_records(&peers, &create_saves(&simulation, &author, 2000));
        for is_returning in [false, true] {
            match is_returning {
                false => author.kill(),
                true => drop(author.start().await),
            }
            for record in simulation.create_records(20, 10) {
                let result = peers[0].peer().read_record(record.id()).await;
                assert_eq!(result, Err(ReadError::NotFound));
            }
        }
    });
}

#[test]
#[should_panic(expected = "the listing stalls, and upload_limit is Some(10000)")]
fn known_issue_author_with_an_upload_limit_stalls_an_incremental_listing() {
    for upload_limit in [None, Some(10_000)] {
        run_simulation(1, async |simulation| {
            let (author, peers) = start_ring(&simulation).await;
            author.shut_down().await;
            author.configure(|config| config.limits.upload_bytes_per_second = upload_limit);
            author.start().await;
            simulation.wait_until_complete().await;
            let records = create_records(&simulation, 20_000);
            store_records(&simulation.get_peers(), &records);
            add_saves(&simulation, &author, &records, Duration::from_hours(1));
            let start_time = simulation.get_elapsed_time();
            measure_listing(&simulation, &peers[0], create_query(&records), &[]).await;
            let duration = simulation.get_elapsed_time() - start_time;
            assert!(
                duration < Duration::from_secs(15),
                "the listing stalls, and upload_limit is {upload_limit:?}: {duration:?}"
            );
        });
    }
}
