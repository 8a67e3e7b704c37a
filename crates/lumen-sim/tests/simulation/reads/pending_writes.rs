//! Reads and listings of writes that are pending because their range has no quorum.

use std::time::Duration;

use lumen_core::ranges::RangeSet;
use lumen_core::{AddressRange, VerifiedRecord};
use lumen_peer::writes::{PeerWriteResult, PeerWriteStatus};
use lumen_sim::{
    Direction, SimulatedPeer, UNFILTERED_QUERY, WRITE_TIMEOUT, list_all_pages, run_simulation,
};
use tokio::time::sleep;

use super::{add_voters, get_sorted_ids};
use crate::catch_up::append_records;

/// Asserts that each record, saved or pending, is on 3 machines besides that of `author`.
pub async fn write_to_four_machines(
    author: &SimulatedPeer,
    records: &[VerifiedRecord],
) -> Vec<PeerWriteResult> {
    let encoded = Vec::from_iter(records.iter().map(|record| record.bytes().clone()));
    let results = author
        .peer()
        .write_records(encoded, WRITE_TIMEOUT)
        .await
        .unwrap();
    for result in &results {
        assert!(result.replicas.len() >= 3, "{result:?}");
    }
    results
}

/// The 6 peers are so far apart that most addresses have no holder among them.
#[test]
fn side_without_a_quorum_reads_its_pending_writes_from_the_nearest_peers() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(60).await;
        sleep(Duration::from_secs(60)).await;
        let side = &peers[..6];
        let machines = side.iter().map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep(Duration::from_secs(90)).await;
        let mut records = simulation.create_records(60, 100);
        let is_held =
            |address| (side.iter()).any(|it| it.peer().get_status().slice.contains(address));
        records.retain(|record| !is_held(record.address()));
        assert!(records.len() > 5);
        let results = write_to_four_machines(&side[0], &records).await;
        assert!(
            results
                .iter()
                .all(|it| it.status == PeerWriteStatus::Pending)
        );
        side[0].kill();
        for reader in &side[1..] {
            for record in &records {
                let result = reader.peer().read_record(record.id()).await;
                assert_eq!(result.map(|it| it.id()), Ok(record.id()));
            }
            let (ids, uncovered_ranges) = list_all_pages(reader, UNFILTERED_QUERY).await;
            assert_eq!(ids, get_sorted_ids(&records));
            assert_eq!(
                RangeSet::from_iter(uncovered_ranges).list_ranges(),
                [AddressRange::FULL]
            );
        }
    });
}

/// The voters have only just died, so their requests are still running when the read must end.
#[test]
fn holder_that_is_no_voter_returns_a_record_without_a_quorum() {
    run_simulation(2, async |simulation| {
        let voters = add_voters(&simulation, 9).await;
        sleep(Duration::from_secs(60)).await;
        let others = simulation.add_peers(3).await;
        let records = simulation.create_records(10, 100);
        append_records(&others[..1], &records);
        voters.iter().for_each(SimulatedPeer::kill);
        let reader = others[2].peer();
        let reads = records.iter().map(|record| reader.read_record(record.id()));
        let (results, listing) = tokio::join!(
            futures::future::try_join_all(reads),
            list_all_pages(&others[2], UNFILTERED_QUERY)
        );
        assert_eq!(results.err(), None);
        assert_eq!(
            listing,
            (get_sorted_ids(&records), vec![AddressRange::FULL])
        );
    });
}
