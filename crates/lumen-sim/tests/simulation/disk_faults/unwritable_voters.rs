//! Voters that cannot write durably, although none of their appends fails.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

use crate::writes::{encode_records, write_records};

const MINUTE: Duration = Duration::from_secs(60);
const STALLED_LATENCY: Duration = Duration::from_hours(1000);

/// The peers that `observer` knows as voters of some address.
fn list_voter_ids(observer: &SimulatedPeer) -> BTreeSet<PeerId> {
    let histories = observer.peer().get_voter_histories();
    let configurations = histories.iter().flat_map(|it| it.1.iter_configurations());
    let voters = configurations.flat_map(|configuration| configuration.voters());
    voters.map(|voter| voter.peer_id).collect()
}

fn list_problem_codes(peer: &SimulatedPeer) -> Vec<String> {
    let problems = peer.peer().get_status().problems;
    problems.into_iter().map(|problem| problem.code).collect()
}

async fn start_ring(simulation: &Simulation, peer_count: usize) -> Vec<SimulatedPeer> {
    let peers = simulation.add_peers(peer_count).await;
    sleep(MINUTE).await;
    peers
}

#[test]
fn voters_whose_disks_stall_one_after_another_are_replaced() {
    run_simulation(1, async |simulation| {
        let mut peers = start_ring(&simulation, 9).await;
        peers.extend(start_ring(&simulation, 5).await);
        let (stalled_peers, author) = (&peers[..5], &peers[13]);
        for peer in stalled_peers {
            peer.process().set_disk_latency(STALLED_LATENCY);
            for _ in 0..10 {
                let records = encode_records(&simulation.create_records(16, 100));
                write_records(author, records).await.unwrap();
                sleep(Duration::from_secs(2)).await;
            }
        }
        (author.save_records(&simulation.create_records(100, 100))).await;
        sleep(MINUTE).await;
        for peer in stalled_peers {
            assert_eq!(list_problem_codes(peer), ["disk_stalled"]);
            assert!(!list_voter_ids(author).contains(&peer.peer_id()));
        }
    });
}

#[test]
fn stalled_holders_of_an_idle_ring_get_successors() {
    run_simulation(2, async |simulation| {
        simulation.set_replication(5);
        let peers = start_ring(&simulation, 16).await;
        for peer in &peers[..11] {
            peer.process().set_disk_latency(STALLED_LATENCY);
            sleep(8 * MINUTE).await;
        }
        (peers[15].save_records(&simulation.create_records(100, 100))).await;
    });
}

#[test]
fn voter_that_cannot_store_its_ledger_reports_that_and_is_replaced_until_it_can() {
    run_simulation(3, async |simulation| {
        let peers = start_ring(&simulation, 6).await;
        let (observer, peer) = (&peers[0], &peers[5]);
        peer.disk().set_inodes_exhausted(true);
        simulation.add_peers(1).await;
        sleep(2 * MINUTE).await;
        assert_eq!(list_problem_codes(peer), ["disk_write_failed"]);
        assert!(!list_voter_ids(observer).contains(&peer.peer_id()));

        peer.disk().set_inodes_exhausted(false);
        sleep(2 * MINUTE).await;
        assert_eq!(list_problem_codes(peer), [""; 0]);
        assert!(list_voter_ids(observer).contains(&peer.peer_id()));
    });
}

#[test]
fn all_voters_return_after_most_disks_have_stalled_at_once() {
    run_simulation(4, async |simulation| {
        let peers = start_ring(&simulation, 10).await;
        let set_latency =
            |latency| (peers[..7].iter()).for_each(|peer| peer.process().set_disk_latency(latency));
        set_latency(MINUTE);
        let records = simulation.create_records(16, 100);
        write_records(&peers[9], encode_records(&records))
            .await
            .unwrap();
        sleep(MINUTE).await;
        set_latency(Duration::from_millis(2));
        sleep(4 * MINUTE).await;
        for peer in &peers {
            let status = peer.peer().get_status();
            assert_eq!((status.min_voter_count, status.pending_write_count), (9, 0));
        }
    });
}

#[test]
fn recovery_fails_beside_a_holder_that_cannot_store_it_and_still_votes() {
    run_simulation(5, async |simulation| {
        let peers = start_ring(&simulation, 9).await;
        (peers[0].save_records(&simulation.create_records(20, 100))).await;
        peers[3].disk().set_inodes_exhausted(true);
        // The periodic write of `slice.state` fails within this time.
        sleep(6 * MINUTE).await;
        peers[4..].iter().for_each(SimulatedPeer::kill);
        sleep(2 * MINUTE).await;
        let options = crate::ring_recovery::FORCED;
        let recovery = peers[0].call_peer(async move |peer| peer.recover_ring(options).await);
        let report = recovery.await.unwrap().unwrap();
        assert!(report.completed_ranges.is_empty(), "{report:?}");
        assert!(!report.failures.is_empty());

        peers[3].disk().set_inodes_exhausted(false);
        sleep(MINUTE).await;
        peers[0].force_recovery().await;
        (peers[0].save_records(&simulation.create_records(20, 100))).await;
    });
}
