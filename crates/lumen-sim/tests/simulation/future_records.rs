//! Records that one side of a partition dates in the future, because most of its clocks are ahead.

use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, VerifiedRecord};
use lumen_store::Origin;
use lumen_sim::{
    Direction, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use tokio::time::{Instant, sleep, sleep_until};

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

/// Peers 0 to 3 have a record that was saved through peer 3 while all clocks were a day ahead, and that
/// is a pending write of peer 0. The quorum of the listing shares only that peer with them.
#[test]
fn voter_leaves_out_no_pending_write_that_can_have_had_its_vote() {
    run_simulation(3, async |simulation| {
        let peers = add_voters(&simulation, 7).await;
        let set_clocks = async |offset_us| {
            for peer in &peers {
                peer.kill();
                simulation.get_clock(peer.machine()).set_offset_us(offset_us);
            }
            futures::future::join_all(peers.iter().map(SimulatedPeer::start)).await;
            sleep(HEAL_TIMEOUT).await;
        };
        set_clocks(DAY_US).await;
        let timestamp = lumen_core::Timestamp(simulation.get_true_time().0 + DAY_US);
        let records = [simulation.create_record_at(timestamp, 100)];
        set_clocks(0).await;
        for (index, peer) in peers[..4].iter().enumerate() {
            let origin = if index == 0 { Origin::Own } else { Origin::Replica };
            peer.peer().store().append_records(&records, origin).unwrap();
        }
        peers[1..4].iter().for_each(SimulatedPeer::kill);
        let (_, uncovered_ranges) = list_all_pages(&peers[4], UNFILTERED_QUERY).await;
        assert_eq!(uncovered_ranges, [AddressRange::new(records[0].address(), 1)]);

        peers[6].shut_down().await;
        peers[6].start().await;
        sleep(HEAL_TIMEOUT).await;
        let chunks = peers[6].peer().get_status().chunks;
        let chunk = chunks.iter().find(|it| it.range.contains(records[0].address()));
        assert_eq!(chunk.unwrap().state, ChunkState::Partial);
    });
}
