//! Handoffs, audits and quorums in ranges that have had a recovery.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, ChunkState, VerifiedRecord};
use lumen_peer::PeerConfig;
use lumen_peer::reads::ReadError;
use lumen_peer::ring_recovery::RecoveryOptions;
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use lumen_store::Origin;
use tokio::time::sleep;

use crate::{
    SETTLING_DURATION, abandon_saved_records, assert_exact_reads, assert_majorities_have,
    iter_seeds, list_voters, read_record, start_ring, start_until_complete,
};

/// Returns one peer, and a range on the opposite side of the ring.
async fn start_sparse_ring(simulation: &Simulation) -> (SimulatedPeer, AddressRange) {
    simulation.set_replication(5);
    let peer = simulation.add_peers(48).await.remove(1);
    sleep(SETTLING_DURATION).await;
    let start = peer.peer_id().position().wrapping_add(1 << 31);
    (peer, AddressRange::new(start, 1 << 26))
}

fn create_records_in_range(simulation: &Simulation, range: AddressRange) -> Vec<VerifiedRecord> {
    let mut records = simulation.create_records(1500, 10);
    records.retain(|it| range.contains(it.address()));
    assert!(!records.is_empty());
    records
}

fn find_non_holder<'a>(
    peers: &'a [SimulatedPeer],
    records: &[VerifiedRecord],
) -> &'a SimulatedPeer {
    let is_outside_slice = |peer: &&SimulatedPeer| {
        let slice_range = peer.peer().get_status().slice;
        records.iter().all(|it| !slice_range.contains(it.address()))
    };
    peers.iter().find(is_outside_slice).unwrap()
}

/// Gives `author` the `records` with receipts, and sends them to nobody.
fn add_saves(simulation: &Simulation, author: &SimulatedPeer, records: &[VerifiedRecord]) {
    let store = author.peer().store().clone();
    store.append_records(records, Origin::Own).unwrap();
    let ids = records.iter().map(|it| it.id().prefix()).collect();
    (store.mark_saved(&[(ids, Vec::new())], simulation.get_true_time())).unwrap();
}

async fn count_denied_records(reader: &SimulatedPeer, records: &[VerifiedRecord]) -> usize {
    let results = join_all(records.iter().map(|it| read_record(reader, it))).await;
    (results.iter().filter(|it| **it == Err(ReadError::NotFound))).count()
}

async fn has_all_quorums(peer: &SimulatedPeer) -> bool {
    peer.peer().find_missing_quorums().await.is_empty()
}

/// The 4 holders of an ordinary handoff are no majority of 9 voters.
#[test]
fn handoff_in_a_recovered_range_deletes_no_replica_before_a_quorum_has_it() {
    run_simulation(32, async |simulation| {
        let (_, records, witnesses) = abandon_saved_records(&simulation).await;
        let source = find_non_holder(&witnesses, &records);
        (source
            .peer()
            .store()
            .append_records(&records, Origin::Replica))
        .unwrap();
        source.start().await;
        let deletion = async {
            while records.iter().any(|it| source.has_record(it.id())) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(SETTLING_DURATION, deletion)
            .await
            .unwrap();
        assert_majorities_have(&simulation, &witnesses, &records);
    });
}

/// The records are outside the author's slice, so no catch-up spreads them.
#[test]
fn audit_in_a_recovered_range_ends_only_once_a_quorum_has_the_saves() {
    run_simulation(32, async |simulation| {
        let (_, records, witnesses) = abandon_saved_records(&simulation).await;
        let author = find_non_holder(&witnesses, &records);
        add_saves(&simulation, author, &records);
        start_until_complete(author).await;
        let audit = async {
            while author.peer().get_status().repair.is_auditing {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(SETTLING_DURATION, audit)
            .await
            .unwrap();
        assert_majorities_have(&simulation, &witnesses, &records);
    });
}

/// The author never restarts, and the test ends before its periodic audit.
#[test]
fn author_audits_its_saves_when_its_slice_has_a_quorum_again() {
    run_simulation(1, async |simulation| {
        let (author, range) = start_sparse_ring(&simulation).await;
        let mut voters = list_voters(&simulation, author.peer_id().position());
        voters.retain(|it| it.index() != author.index());
        voters.iter().for_each(SimulatedPeer::suspend);
        sleep(SETTLING_DURATION / 2).await;
        assert!(!has_all_quorums(&author).await);

        // No holder has these saves, as after a recovery that could not reach their author.
        let records = create_records_in_range(&simulation, range);
        add_saves(&simulation, &author, &records);
        sleep(SETTLING_DURATION / 4).await;
        let is_holder = |peer: &&SimulatedPeer| peer.peer().get_status().slice.overlaps(range);
        let peers = simulation.get_peers();
        let reader = peers.iter().find(is_holder).unwrap();
        assert_eq!(count_denied_records(reader, &records).await, records.len());

        voters.iter().for_each(SimulatedPeer::resume);
        sleep(SETTLING_DURATION / 2).await;
        assert!(has_all_quorums(&author).await);
        assert_eq!(count_denied_records(reader, &records).await, 0);
    });
}

#[test]
fn returning_author_is_complete_only_after_its_audit_has_delivered_its_records() {
    run_simulation(1, async |simulation| {
        let (author, range) = start_sparse_ring(&simulation).await;
        let records = create_records_in_range(&simulation, range);
        author.save_records(&records).await;
        author.kill();
        for peer in simulation.get_online_peers() {
            if records.iter().any(|it| peer.has_record(it.id())) {
                peer.kill();
            }
        }
        sleep(SETTLING_DURATION).await;
        let reader = simulation.get_online_peers().remove(0);
        reader.force_recovery().await;
        sleep(SETTLING_DURATION).await;
        start_until_complete(&author).await;
        assert!(!author.peer().get_status().slice.overlaps(range));
        let denied_count = count_denied_records(&reader, &records).await;

        // The records are delayed, not lost.
        sleep(2 * SETTLING_DURATION).await;
        assert_exact_reads(&simulation, &reader, &records).await;
        assert_eq!(
            denied_count, 0,
            "a saved record is denied after its author is complete"
        );
    });
}

/// Two of 8 machines run a recovery in a partition. Returns whether the other 6 have a quorum after the heal.
fn check_majority_after_mistaken_recovery(is_voter_offline: bool) -> bool {
    run_simulation(1, async |simulation| {
        start_ring(&simulation, 8).await;
        let peers = simulation.get_peers();
        let (majority, minority) = peers.split_at(6);
        let machines = minority.iter().map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep(SETTLING_DURATION).await;
        minority[0].force_recovery().await;
        if is_voter_offline {
            minority[1].shut_down().await;
        }
        let have_quorums = async || {
            let results = join_all(majority.iter().map(has_all_quorums)).await;
            !results.contains(&false)
        };
        assert!(have_quorums().await, "no quorum before the heal");

        simulation.network().heal_partitions();
        sleep(5 * SETTLING_DURATION).await;
        have_quorums().await
    })
}

#[test]
fn majority_keeps_its_quorum_if_all_voters_of_a_mistaken_recovery_return() {
    assert!(check_majority_after_mistaken_recovery(false));
}

#[test]
#[should_panic(expected = "the majority has lost its quorum")]
fn known_issue_offline_voter_of_a_mistaken_recovery_ends_the_quorum_of_the_majority() {
    assert!(
        check_majority_after_mistaken_recovery(true),
        "the majority has lost its quorum"
    );
}

#[test]
fn peer_that_has_missed_two_recoveries_finds_the_quorum_right_after_its_start() {
    for seed in iter_seeds() {
        run_simulation(seed, async |simulation| {
            start_ring(&simulation, 5).await;
            let late_peer = simulation.get_peers().remove(seed as usize % 2);
            late_peer.kill();
            for _ in 0..2 {
                let peers = simulation.get_online_peers();
                peers[2..].iter().for_each(SimulatedPeer::kill);
                sleep(SETTLING_DURATION).await;
                peers[0].force_recovery().await;
                simulation.add_peers(3).await;
                sleep(SETTLING_DURATION).await;
            }
            late_peer.start().await;
            let options = RecoveryOptions {
                is_dry_run: false,
                is_forced: true,
            };
            let recovery = late_peer.call_peer(async move |peer| peer.recover_ring(options).await);
            assert_eq!(recovery.await, Some(Ok(Default::default())), "seed {seed}");
        });
    }
}

#[test]
fn peers_leave_after_a_recovery() {
    for seed in iter_seeds() {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(5 + 7 * (seed % 2) as u8);
            start_ring(&simulation, 24).await;
            let peers = simulation.get_peers();
            for peer in &peers {
                peer.save_records(&simulation.create_records(20, 100)).await;
            }
            peers[10..].iter().for_each(SimulatedPeer::kill);
            sleep(SETTLING_DURATION).await;
            peers[0].force_recovery().await;
            for (index, peer) in peers[..4].iter().enumerate() {
                if seed % 4 >= 2 {
                    peers[10 + index].start().await;
                }
                let departure =
                    peer.call_peer(async |peer| peer.leave_network(SETTLING_DURATION).await);
                assert_eq!(departure.await, Some(Default::default()), "seed {seed}");
                peer.shut_down().await;
            }
        });
    }
}

#[test]
fn returning_peer_whose_slice_shrinks_is_complete_only_after_it_has_delivered_its_records() {
    let count_denials = |origin| {
        run_simulation(1, async |simulation| {
            simulation.set_replication(5);
            let peers = simulation.add_peers(5).await;
            sleep(SETTLING_DURATION).await;
            let (reader, returner) = (&peers[0], &peers[4]);
            let records = simulation.create_records(1000, 800);
            match origin {
                Origin::Own => add_saves(&simulation, returner, &records),
                _ => drop(
                    returner
                        .peer()
                        .store()
                        .append_records(&records, origin)
                        .unwrap(),
                ),
            }
            peers[2..].iter().for_each(SimulatedPeer::kill);
            sleep(SETTLING_DURATION).await;
            reader.force_recovery().await;
            simulation.add_peers(24).await;
            sleep(2 * SETTLING_DURATION).await;

            returner.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
            start_until_complete(returner).await;
            assert!(returner.peer().get_status().slice != AddressRange::FULL);
            count_denied_records(reader, &records[..200]).await
        })
    };
    assert_eq!([Origin::Own, Origin::Replica].map(count_denials), [0, 0]);
}

#[test]
#[should_panic(expected = "the restarted author is complete")]
fn known_issue_author_with_full_voters_stays_partial_after_a_restart_in_a_recovered_range() {
    run_simulation(1, async |simulation| {
        start_ring(&simulation, 6).await;
        let peers = simulation.get_peers();
        let author = &peers[0];
        let set_quota = |config: &mut PeerConfig| config.store.quota_bytes = 4_000_000;
        simulation.add_configured_peers(3, set_quota).await;
        sleep(SETTLING_DURATION).await;
        peers[1..].iter().for_each(SimulatedPeer::kill);
        sleep(SETTLING_DURATION).await;
        author.force_recovery().await;
        sleep(SETTLING_DURATION).await;
        for batch in simulation.create_records(300, 20_000).chunks(100) {
            let batch = Vec::from_iter(batch.iter().map(|record| record.bytes().clone()));
            let write = async move |peer: lumen_peer::Peer| {
                peer.write_records(batch, Duration::from_secs(3)).await
            };
            author.call_peer(write).await.unwrap().unwrap();
        }
        sleep(SETTLING_DURATION).await;
        let is_complete = || author.peer().get_status().state == ChunkState::Complete;
        assert!(is_complete() && author.peer().get_status().pending_write_count > 0);
        author.kill();
        author.start().await;
        sleep(SETTLING_DURATION).await;
        assert!(is_complete(), "the restarted author is complete");
    });
}
