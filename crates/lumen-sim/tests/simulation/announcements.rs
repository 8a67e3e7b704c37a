//! Readers find the replicas that a peer has withdrawn and not yet handed off.

mod departures;
mod restarts;

use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_peer::reads::{ListQuery, ReadError};
use lumen_sim::{SimulatedPeer, Simulation, list_all_pages, run_simulation};
use tokio::time::sleep;

use crate::catch_up::append_records;

/// Asserts that `reader` reads and lists exactly `records`, and proves the absence of others.
async fn assert_exact_answers(
    simulation: &Simulation,
    reader: &SimulatedPeer,
    records: &[VerifiedRecord],
) {
    for (stored, absent) in records.iter().zip(simulation.create_records(20, 10)) {
        assert_eq!(reader.peer().read_record(stored.id()).await.err(), None);
        assert_eq!(
            reader.peer().read_record(absent.id()).await,
            Err(ReadError::NotFound)
        );
    }
    let (ids, uncovered_ranges) = list_all_pages(reader, ListQuery::new(1000)).await;
    assert_eq!(uncovered_ranges, []);
    let mut expected_ids = Vec::from_iter(records.iter().map(|record| record.id()));
    expected_ids.sort();
    assert_eq!(ids, expected_ids);
}

#[test]
fn replicas_of_a_leaving_peer_stay_readable_from_the_withdrawal_on() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(7).await;
        let source = &peers[6];
        source.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
        let handle = source.start().await;
        sleep(Duration::from_mins(21)).await;
        let records = simulation.create_records(1000, 10_000);
        append_records(std::slice::from_ref(source), &records);
        let read_records = async {
            while !handle.get_status().slice.is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            assert!(peers[0].count_missing_records(&records) > 500);
            assert_exact_answers(&simulation, &peers[0], &records).await;
        };
        tokio::join!(biased; handle.leave_network(Duration::from_mins(20)), read_records);
    });
}

#[test]
fn returning_peer_with_a_slow_handoff_blocks_no_answer_while_it_is_online() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(16).await;
        let source = peers.pop().unwrap();
        sleep(Duration::from_secs(60)).await;
        let mut records = simulation.create_records(1000, 10_000);
        let slice = source.peer().get_status().slice;
        records.retain(|record| !slice.contains(record.address()));
        append_records(std::slice::from_ref(&source), &records);
        source.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
        source.start().await;
        sleep(Duration::from_secs(10)).await;
        assert_exact_answers(&simulation, &source, &records).await;
        assert_exact_answers(&simulation, &peers[0], &records).await;

        source.kill();
        sleep(Duration::from_secs(30)).await;
        records.retain(|record| !peers.iter().any(|peer| peer.has_record(record.id())));
        let result = peers[0].peer().read_record(records[0].id()).await;
        assert_eq!(result, Err(ReadError::Unavailable));
    });
}
