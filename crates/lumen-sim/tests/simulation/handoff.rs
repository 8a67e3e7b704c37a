//! Handoffs that are slow or interrupted, and the answers during them.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, VerifiedRecord};
use lumen_peer::Peer;
use lumen_peer::reads::{ListQuery, ReadError};
use lumen_sim::{Direction, SimulatedPeer, Simulation, list_all_pages, run_simulation};
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::placement::replicate_records;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_mins(10);

/// Asserts that `reader` reads and lists the `saved_records`, and confirms the absence of others.
async fn assert_exact_answers(
    simulation: &Simulation,
    reader: &SimulatedPeer,
    saved_records: &[VerifiedRecord],
) {
    for (saved, absent) in saved_records.iter().zip(simulation.create_records(20, 10)) {
        assert_eq!(reader.peer().read_record(saved.id()).await.err(), None);
        assert_eq!(
            reader.peer().read_record(absent.id()).await,
            Err(ReadError::NotFound)
        );
    }
    let (ids, uncovered_ranges) = list_all_pages(reader, ListQuery::new(1000)).await;
    assert_eq!(uncovered_ranges, []);
    assert!((saved_records.iter()).all(|record| ids.binary_search(&record.id()).is_ok()));
}

async fn wait_for_withdrawal(peer: &Peer) {
    while !peer.get_status().slice.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
}

async fn wait_for_delivery(
    simulation: &Simulation,
    peers: &[SimulatedPeer],
    records: &[VerifiedRecord],
) {
    let is_delivered = || (peers.iter()).all(|peer| peer.count_missing_records(records) == 0);
    (simulation.wait_until(
        "every holder has every record",
        CONVERGENCE_TIMEOUT,
        is_delivered,
    ))
    .await;
}

/// Without pushes, a record is only on a quorum of its voters when the departure starts.
#[test]
fn saves_of_a_slowly_leaving_peer_stay_readable_from_the_withdrawal_on() {
    for author_index in [5, 6] {
        run_simulation(1, async |simulation| {
            let peers =
                (simulation.add_configured_peers(7, |config| config.is_push_enabled = false)).await;
            let (source, records) = (&peers[6], simulation.create_records(1000, 10_000));
            sleep(Duration::from_secs(60)).await;
            peers[author_index].save_records(&records).await;
            source.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
            let handle = source.start().await;
            let read_records = async {
                wait_for_withdrawal(&handle).await;
                assert_exact_answers(&simulation, &peers[0], &records).await;
            };
            let (progress, ()) =
                tokio::join!(biased; handle.leave_network(Duration::from_mins(20)), read_records);
            assert_eq!(progress, Default::default());
        });
    }
}

#[test]
fn slow_handoff_blocks_no_answer_while_its_peer_is_online_or_after_it_has_failed() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(16).await;
        let source = peers.pop().unwrap();
        sleep(Duration::from_secs(60)).await;
        let saved_records = simulation.create_records(100, 100);
        source.save_records(&saved_records).await;
        let mut records = simulation.create_records(1000, 10_000);
        let slice = source.peer().get_status().slice;
        records.retain(|record| !slice.contains(record.address()));
        append_records(std::slice::from_ref(&source), &records);
        source.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
        source.start().await;
        sleep(Duration::from_secs(10)).await;
        assert_exact_answers(&simulation, &source, &saved_records).await;
        assert_exact_answers(&simulation, &peers[0], &saved_records).await;

        source.kill();
        sleep(Duration::from_secs(30)).await;
        assert_exact_answers(&simulation, &peers[0], &saved_records).await;
        source.start().await;
        wait_for_delivery(&simulation, &peers, &records).await;
    });
}

#[test]
fn peers_that_shut_down_during_their_handoffs_block_no_answer() {
    for (leaving_count, shutdown_count) in [(1, 0), (2, 0), (3, 0), (1, 2)] {
        run_simulation(1, async |simulation| {
            let peers = simulation.add_peers(8).await;
            let records = simulation.create_records(1000, 10);
            peers[0].save_records(&records).await;
            sleep(Duration::from_secs(120)).await;
            for peer in &peers[4..4 + shutdown_count] {
                peer.shut_down().await;
                sleep(Duration::from_secs(30)).await;
            }
            let interrupt_handoff = async |peer: &SimulatedPeer| {
                let shut_down = async {
                    wait_for_withdrawal(&peer.peer()).await;
                    sleep(Duration::from_millis(300)).await;
                    peer.shut_down().await;
                };
                let leave_network =
                    peer.call_peer(async |peer| peer.leave_network(Duration::from_secs(60)).await);
                tokio::join!(biased; leave_network, shut_down);
            };
            join_all(peers[..leaving_count].iter().map(interrupt_handoff)).await;
            sleep(Duration::from_secs(5)).await;
            assert_exact_answers(&simulation, &peers[7], &records).await;
        });
    }
}

/// The source is no neighbor of the holders, so it does not see them restart.
#[test]
fn handoff_outlasts_a_restart_of_all_holders() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(100).await;
        let source = peers.pop().unwrap();
        sleep(Duration::from_secs(60)).await;
        let range = AddressRange::new(source.peer_id().position().wrapping_add(1 << 31), 1 << 25);
        let records = std::iter::repeat_with(|| simulation.create_records(1, 30_000).remove(0));
        let records = Vec::from_iter(records.filter(|it| range.contains(it.address())).take(60));
        append_records(std::slice::from_ref(&source), &records);
        source.configure(|config| config.limits.upload_bytes_per_second = Some(10_000));
        source.start().await;
        sleep(Duration::from_secs(10)).await;

        peers.retain(|peer| peer.peer().get_status().slice.overlaps(range));
        peers.iter().for_each(SimulatedPeer::kill);
        join_all(peers.iter().map(SimulatedPeer::start)).await;
        wait_for_delivery(&simulation, &peers, &records).await;
    });
}

#[test]
fn pending_write_outside_every_slice_is_handed_off_without_its_author() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(24).await;
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(1, 100);
        let is_holder = |peer: &SimulatedPeer| {
            peer.peer()
                .get_status()
                .slice
                .contains(records[0].address())
        };
        let (holders, mut others): (Vec<_>, Vec<_>) = peers.into_iter().partition(is_holder);
        let machines = holders.iter().map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep(Duration::from_secs(60)).await;
        let author = others.pop().unwrap();
        replicate_records(&author, &records).await;
        author.erase_disk();
        let count_copies = || {
            (others
                .iter()
                .filter(|peer| peer.has_record(records[0].id())))
            .count()
        };
        sleep(Duration::from_secs(120)).await;
        assert!(count_copies() >= 3 && !others.iter().any(is_holder));

        simulation.network().heal_partitions();
        wait_for_delivery(&simulation, &holders, &records).await;
        let are_deleted = || count_copies() == 0;
        (simulation.wait_until(
            "the temporary replicas are deleted",
            CONVERGENCE_TIMEOUT,
            are_deleted,
        ))
        .await;
    });
}
