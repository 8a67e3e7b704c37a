//! A listing with known IDs gets their retractions, and with a filter it need not transfer the others.

use super::confirmation::start_voters;
use super::*;
use crate::listings::{create_filter, create_query, measure_listing, store_records};

/// Returns records whose field `n` is their index, and their retractions.
fn create_numbered_pairs(simulation: &Simulation, count: usize) -> [Vec<VerifiedRecord>; 2] {
    let (key, timestamp) = (simulation.create_key(), simulation.get_true_time());
    let records = Vec::from_iter((0..count).map(|index| {
        VerifiedRecord::sign(&key, timestamp, format!(r#"{{"n":{index}}}"#).as_bytes()).unwrap()
    }));
    let retractions = records.iter().map(|it| sign_retraction(&key, it)).collect();
    [records, retractions]
}

fn create_filtered_query(known_records: &[VerifiedRecord]) -> ListQuery {
    ListQuery {
        filter: create_filter("0.."),
        omits_unrelated_retractions: true,
        ..create_query(known_records)
    }
}

#[test]
fn filtered_listing_transfers_only_the_retractions_of_known_ids() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(16).await;
        sleep(Duration::from_secs(60)).await;
        let [records, retractions] = create_numbered_pairs(&simulation, 10_000);
        store_records(&peers, &[&records[..10], &retractions[10..]].concat());
        let query = create_filtered_query(&records[5..15]);
        let [_, transferred_bytes] =
            measure_listing(&simulation, &peers[0], query.clone(), &records[..5]).await;
        assert!(transferred_bytes < 200_000, "{transferred_bytes}");
        let expected = [sort_ids(&records[..5]), sort_ids(&retractions[10..15])];
        assert_eq!(list_ids(&peers[0], query).await, expected);
    });
}

#[test]
fn omitted_retraction_still_withdraws_the_copy_of_a_lagging_voter() {
    // The reader's store is the first one, and the quorum needs every lagging voter.
    for (seed, lagging_indexes) in [(2, 1..5), (3, 4..5), (4, 0..4)] {
        run_simulation(seed, async |simulation| {
            let peers = start_voters(&simulation).await;
            let [records, retractions] = create_numbered_pairs(&simulation, 3);
            for (index, peer) in peers.chunks(1).enumerate() {
                let is_lagging = lagging_indexes.contains(&index);
                append_records(peer, if is_lagging { &records } else { &retractions });
            }
            peers[5..].iter().for_each(SimulatedPeer::kill);
            let [listed_ids, _] = list_ids(&peers[0], create_filtered_query(&[])).await;
            assert_eq!(listed_ids, [], "seed {seed}");
        });
    }
}

#[test]
fn known_record_that_only_one_holder_has_is_withdrawn_by_an_unmatched_retraction() {
    run_simulation(5, async |simulation| {
        let peers = start_voters(&simulation).await;
        // Each holder but the reader has one target, so no quorum has them all.
        let [records, retractions] = create_numbered_pairs(&simulation, 8);
        for (index, retraction) in retractions.iter().enumerate() {
            let mut others = peers.clone();
            append_records(&[others.remove(index + 1)], &records[index..=index]);
            append_records(&others, &[retraction.to_unmatched_form()]);
        }
        for (record, retraction) in records.chunks(1).zip(&retractions) {
            let query = ListQuery {
                cursor: lumen_core::IdPrefix::from_u128(u128::from(record[0].address()) << 96),
                last_address: record[0].address(),
                ..create_query(record)
            };
            assert_eq!(list_ids(&peers[0], query).await[1], [retraction.id()]);
        }
    });
}

#[test]
#[should_panic(expected = "the withdrawal is not listed")]
fn known_issue_withdrawal_of_a_known_record_without_a_reachable_copy_is_not_listed() {
    run_simulation(6, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_numbered_pairs(&simulation, 1);
        peers[1].save_records(&retractions).await;
        let [_, retraction_ids] = list_ids(&peers[0], create_query(&records)).await;
        assert!(!retraction_ids.is_empty(), "the withdrawal is not listed");
    });
}
