//! A listing has a record or its retraction, wherever its pages and steps end.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_peer::reads::ListQuery;
use lumen_sim::run_simulation;
use tokio::time::sleep;

use super::confirmation::start_voters;
use super::{create_pairs, list_ids, sign_retraction, sort_ids};
use crate::catch_up::append_records;

#[test]
fn smallest_pages_have_no_record_that_a_quorum_has_withdrawn() {
    run_simulation(1, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 20);
        append_records(&peers[..4], &records);
        append_records(&peers[4..], &retractions);
        let expected = [Vec::new(), sort_ids(&retractions)];
        assert_eq!(list_ids(&peers[0], ListQuery::new(1)).await, expected);
    });
}

#[test]
fn address_that_exceeds_a_step_has_no_withdrawn_record() {
    run_simulation(2, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 4);
        let targets = records.iter().cycle().take(4 * 1500);
        let foreign =
            targets.map(|it| sign_retraction(&simulation.create_key(), it).to_unmatched_form());
        append_records(&peers[4..], &Vec::from_iter(foreign));
        append_records(&peers[..4], &records);
        append_records(&peers[4..], &retractions[1..]);
        let expected = [sort_ids(&records[..1]), sort_ids(&retractions[1..])];
        assert_eq!(list_ids(&peers[0], ListQuery::new(100)).await, expected);
    });
}

#[test]
fn known_id_hides_no_withdrawal() {
    run_simulation(3, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 2);
        append_records(&peers[..4], &records);
        append_records(
            &peers[4..],
            &[retractions[0].clone(), retractions[1].to_unmatched_form()],
        );
        let query = ListQuery {
            known_ids: vec![retractions[0].id().prefix(), records[1].id().prefix()],
            ..ListQuery::new(100)
        };
        let expected = [Vec::new(), sort_ids(&retractions[1..])];
        assert_eq!(list_ids(&peers[0], query).await, expected);
    });
}

#[test]
fn record_that_is_withdrawn_between_two_pages_is_replaced() {
    run_simulation(4, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, mut retractions] = create_pairs(&simulation, 20);
        retractions.sort_by_key(|it| it.id());
        append_records(&peers, &records);
        let mut query = ListQuery::new(1);
        for pair in retractions.chunks(2) {
            let page = peers[0].peer().list_records(query.clone()).await.unwrap();
            assert_eq!(page.records[0].address(), pair[0].address());
            query.cursor = page.next_cursor.unwrap();
            append_records(&peers, &pair[1..]);
            let page = peers[0].peer().list_records(query.clone()).await.unwrap();
            assert_eq!(sort_ids(&page.retractions), sort_ids(&pair[1..]));
            query.cursor = page.next_cursor.unwrap_or(query.cursor);
        }
    });
}

#[test]
fn record_that_is_withdrawn_during_a_scan_is_replaced() {
    for filter in [None, crate::listings::create_filter("0..")] {
        run_simulation(5, async |simulation| {
            let peers = start_voters(&simulation).await;
            let (key, timestamp) = (simulation.create_key(), simulation.get_true_time());
            let records = Vec::from_iter((0..60).map(|index| {
                let payload = format!(r#"{{"n":{index}}}"#);
                VerifiedRecord::sign(&key, timestamp, payload.as_bytes()).unwrap()
            }));
            append_records(&peers[..5], &records);
            for peer in &peers {
                peer.process().set_disk_latency(Duration::from_millis(100));
            }
            let withdraw_records = async {
                for record in &records {
                    sleep(Duration::from_millis(10)).await;
                    append_records(&peers[..5], &[sign_retraction(&key, record)]);
                }
            };
            let query = ListQuery {
                filter: filter.clone(),
                ..ListQuery::new(1000)
            };
            let reader = peers[0].peer();
            let (page, ()) = tokio::join!(biased; reader.list_records(query), withdraw_records);
            let page = page.unwrap();
            assert_eq!(
                (page.next_cursor, page.uncovered_ranges),
                (None, Vec::new())
            );
            let listed = page.records.iter().chain(&page.retractions);
            let ids = BTreeSet::from_iter(listed.map(|it| it.subject().0));
            assert_eq!(Vec::from_iter(ids), sort_ids(&records));
        });
    }
}

#[test]
fn record_that_is_withdrawn_between_two_scans_of_its_address_is_replaced() {
    run_simulation(6, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 200);
        // The scans of an address reach these records last, and their retractions first.
        let pairs = (records.iter().zip(&retractions))
            .filter(|(record, retraction)| record.id().0[4] >= 0xc0 && retraction.id().0[4] < 0x60);
        for (index, (record, retraction)) in pairs.take(10).enumerate() {
            let foreign = (0..10_000)
                .map(|_| sign_retraction(&simulation.create_key(), record).to_unmatched_form());
            let stored = Vec::from_iter(foreign.chain([record.clone()]));
            append_records(&peers[1..], &stored);
            let withdraw_record = async {
                sleep(Duration::from_millis(100) * index as u32).await;
                append_records(&peers[1..], std::slice::from_ref(retraction));
            };
            let query = ListQuery {
                cursor: lumen_core::IdPrefix::from_u128(u128::from(record.address()) << 96),
                last_address: record.address(),
                ..ListQuery::new(1000)
            };
            let (ids, ()) = tokio::join!(biased; list_ids(&peers[0], query), withdraw_record);
            assert_eq!(ids.concat().len(), 1, "withdrawal {index}");
        }
    });
}
