//! Records that one side of a partition dates in the future, because most of its clocks are ahead.

use std::time::Duration;

use lumen_core::{AddressRange, Timestamp, VerifiedRecord};
use lumen_sim::{
    Direction, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use lumen_store::Origin;
use tokio::time::{Instant, sleep, sleep_until};

use crate::own_records::write_pending_records;
use crate::reads::{add_voters, get_sorted_ids};
use crate::writes::{HEAL_TIMEOUT, wait_until_outbox_is_empty};

const DAY_US: i64 = 86_400_000_000;

/// Starts 8 voters, sets the clocks of the last 3 a day ahead, saves records, and cuts off the last 4.
async fn partition_fast_clocks(
    simulation: &Simulation,
) -> (Vec<SimulatedPeer>, Vec<VerifiedRecord>) {
    let peers = add_voters(simulation, 8).await;
    for peer in &peers[5..] {
        simulation.get_clock(peer.machine()).set_offset_us(DAY_US);
    }
    sleep(Duration::from_secs(120)).await;
    let records = simulation.create_records(200, 100);
    peers[0].save_records(&records).await;
    (simulation.network()).partition_machines(4..8, Direction::Both);
    sleep(Duration::from_secs(45)).await;
    (peers, records)
}

/// Lets `author` sign `record_count` payloads with its network time.
async fn write_payloads(author: &SimulatedPeer, record_count: usize) {
    let writing = author.call_peer(async move |peer| {
        let timeout = Duration::from_secs(20);
        let writes =
            (0..record_count).map(|it| peer.write_payload(it.to_string().into(), None, timeout));
        futures::future::join_all(writes).await
    });
    for result in writing.await.unwrap() {
        assert_eq!(result.unwrap().replicas.len(), 3);
    }
}

#[test]
fn replicas_of_future_writes_cost_only_the_votes_at_their_addresses() {
    run_simulation(1, async |simulation| {
        let (peers, records) = partition_fast_clocks(&simulation).await;
        // A restart ends the holdover, so that the side has the median of its own clocks.
        for peer in &peers[4..] {
            peer.start().await;
        }
        sleep(Duration::from_secs(60)).await;
        for author in &peers[4..] {
            let error_us =
                author.peer().get_status().network_time_us - simulation.get_true_time().0;
            assert!(error_us > DAY_US / 2, "error_us = {error_us}");
            write_payloads(author, 500).await;
        }
        simulation.network().heal_partitions();
        sleep(HEAL_TIMEOUT).await;
        let expected = (get_sorted_ids(&records), Vec::new());
        assert_eq!(list_all_pages(&peers[0], UNFILTERED_QUERY).await, expected);

        peers[0].start().await;
        let new_peer = simulation.add_peer(simulation.allocate_machine()).await;
        let duration = simulation.wait_until_complete().await;
        assert!(duration < HEAL_TIMEOUT, "duration = {duration:?}");
        for _ in 0..3 {
            for reader in [&peers[1], &new_peer] {
                assert_eq!(list_all_pages(reader, UNFILTERED_QUERY).await, expected);
            }
            sleep(HEAL_TIMEOUT).await;
        }
    });
}

#[test]
fn side_with_most_clocks_ahead_saves_its_writes_after_the_heal() {
    run_simulation(2, async |simulation| {
        let (peers, records) = partition_fast_clocks(&simulation).await;
        write_payloads(&peers[7], 100).await;
        simulation.network().heal_partitions();
        let deadline = Instant::now() + HEAL_TIMEOUT;
        wait_until_outbox_is_empty(&simulation, &peers[7], HEAL_TIMEOUT).await;
        sleep_until(deadline).await;
        let (ids, uncovered_ranges) = list_all_pages(&peers[0], UNFILTERED_QUERY).await;
        assert_eq!(
            (ids.len(), uncovered_ranges),
            (records.len() + 100, Vec::new())
        );
    });
}

/// A record is saved through peer 3 while all clocks are a day ahead. It is also a write
/// of peer 0, since before or after that. Then the clocks are corrected, and peer 0 must not hide it.
#[test]
fn voter_leaves_out_no_pending_write_that_has_had_its_vote() {
    for is_submitted_first in [true, false] {
        run_simulation(3, async |simulation| {
            let peers = add_voters(&simulation, 4).await;
            let set_clocks = |offset_us| {
                (peers.iter())
                    .for_each(|it| simulation.get_clock(it.machine()).set_offset_us(offset_us));
                sleep(2 * HEAL_TIMEOUT)
            };
            set_clocks(DAY_US).await;
            let timestamp = Timestamp(simulation.get_true_time().0 + DAY_US);
            let records =
                [VerifiedRecord::sign(&simulation.create_key(), timestamp, b"x").unwrap()];
            let id = records[0].id().prefix();
            if is_submitted_first {
                (peers[0]
                    .peer()
                    .store()
                    .append_records(&records, Origin::Own))
                .unwrap();
            }
            peers[3].save_records(&records).await;
            write_pending_records(&peers[0], &records[..usize::from(!is_submitted_first)]).await;
            set_clocks(0).await;
            // Peers 1 and 2 stand for voters that the write has missed.
            for peer in &peers[1..3] {
                peer.peer().store().delete_records(&[id]).unwrap();
            }
            peers[3].kill();
            peers[0].peer().set_paused(false);
            sleep(HEAL_TIMEOUT).await;
            assert!(peers[0].peer().store().is_write_pending(&id));
            let (_, uncovered_ranges) = list_all_pages(&peers[1], UNFILTERED_QUERY).await;
            assert_eq!(uncovered_ranges, [AddressRange::new(id.address(), 1)]);
        });
    }
}

/// The reader's time may be the wrong one, and a recovery may have left out the holders of the copy.
#[test]
fn read_that_has_met_a_future_copy_confirms_no_absence() {
    run_simulation(1, async |simulation| {
        let peers = add_voters(&simulation, 9).await;
        let timestamp = Timestamp(simulation.get_true_time().0 + DAY_US);
        let record = VerifiedRecord::sign(&simulation.create_key(), timestamp, b"").unwrap();
        crate::catch_up::append_records(&peers[5..], std::slice::from_ref(&record));
        // The five voters without a copy are a quorum. While one is late, the read asks the others.
        (simulation.network()).partition_machines([peers[4].machine()], Direction::Both);
        let heal_partition = async {
            sleep(Duration::from_secs(1)).await;
            simulation.network().heal_partitions();
        };
        let reader = peers[0].peer();
        let (result, ()) = tokio::join!(reader.read_record(record.id()), heal_partition);
        assert_eq!(result, Err(lumen_peer::reads::ReadError::Unavailable));
    });
}

/// A founder with one member signs writes a day ahead, and restarts with a correct clock. Then 4 peers join.
fn check_joins_after_fast_writes(has_recovery: bool) {
    run_simulation(7, async |simulation| {
        let peers = simulation.add_peers(if has_recovery { 4 } else { 2 }).await;
        sleep(HEAL_TIMEOUT).await;
        peers[2..].iter().for_each(SimulatedPeer::kill);
        let (author, clock) = (&peers[0], simulation.get_clock(peers[0].machine()));
        author.kill();
        clock.set_offset_us(DAY_US);
        author.start().await;
        sleep(HEAL_TIMEOUT).await;
        if has_recovery {
            author.force_recovery().await;
        }
        let writing = author.call_peer(async |peer| {
            let write =
                |it: usize| peer.write_payload(it.to_string().into(), None, Duration::from_secs(1));
            futures::future::join_all((0..40).map(write)).await
        });
        writing.await.unwrap();
        author.shut_down().await;
        clock.set_offset_us(0);
        author.start().await;
        for _ in 0..4 {
            simulation.add_peer(simulation.allocate_machine()).await;
        }
        sleep(2 * HEAL_TIMEOUT).await;
        let status = author.peer().get_status();
        assert_eq!(status.pending_write_count, 40);
        assert_eq!(
            status.min_voter_count, 6,
            "the new peers do not vote everywhere"
        );
    });
}

#[test]
fn writes_of_a_founder_with_a_fast_clock_keep_no_peer_from_voting() {
    check_joins_after_fast_writes(false);
}

/// A change of voters under the fast clock raises the timestamp bound, so the author's votes include its writes.
#[test]
#[should_panic(expected = "the new peers do not vote everywhere")]
fn known_issue_writes_of_one_of_two_voters_with_a_fast_clock_keep_no_peer_from_voting() {
    check_joins_after_fast_writes(true);
}

/// The rounds of the change withhold their votes in thousands of segments.
#[test]
fn change_of_voters_beside_many_future_records_leaves_few_histories() {
    run_simulation(4, async |simulation| {
        let mut peers = add_voters(&simulation, 9).await;
        // The first proposers have the lowest IDs.
        peers.sort_by_key(SimulatedPeer::peer_id);
        let (timestamp, key) = (
            Timestamp(simulation.get_true_time().0 + DAY_US),
            simulation.create_key(),
        );
        let sign = |index: u32| VerifiedRecord::sign(&key, timestamp, &index.to_le_bytes());
        let records = Vec::from_iter((0..19_000).map(|index| sign(index).unwrap()));
        simulation.add_peer(simulation.allocate_machine()).await;
        simulation.wait_until_complete().await;
        crate::catch_up::append_records(&peers[4..], &records);
        peers[3].kill();
        let count_histories = || peers[0].peer().get_voter_histories().iter().count();
        let initial_count = count_histories();
        let is_installed = || count_histories() > initial_count + 10;
        (simulation.wait_until("an installation", HEAL_TIMEOUT, is_installed)).await;
        assert!(count_histories() <= 100, "{}", count_histories());
    });
}
