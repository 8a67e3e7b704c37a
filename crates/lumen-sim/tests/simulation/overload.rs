//! The load controller, under load that is spread over all authors and under faults that are no load.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_peer::writes::{PeerWriteStatus, WriteError};
use lumen_sim::{
    Direction, PacketFaults, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation,
};
use tokio::time::{Instant, sleep};

use crate::writes::{
    HEAL_TIMEOUT, encode_records, wait_until_outbox_is_empty, write_records,
    write_replicated_records,
};

/// A write takes about 30 datagrams, each counted at 2 of the 30 machines.
const DATAGRAMS_PER_MACHINE_SECOND: f64 = 65.0;
const SATURATION_RATE: u64 = 30;
const NORMAL_RATE: u64 = 3;

async fn add_limited_peers(simulation: &Simulation) -> Vec<SimulatedPeer> {
    let peers = simulation.add_peers(30).await;
    sleep(Duration::from_secs(120)).await;
    for peer in &peers {
        (simulation.network()).set_machine_capacity(peer.machine(), DATAGRAMS_PER_MACHINE_SECOND);
    }
    peers
}

#[derive(Debug, Default)]
struct Outcomes {
    saved_count: u64,
    pending_count: u64,
    /// Those of `pending_count` that are on 4 machines.
    replicated_count: u64,
    overloaded_count: u64,
    max_latency: Duration,
}

/// Submits single records to `authors` in turn, whatever the response times.
async fn offer_load(
    simulation: &Simulation,
    authors: &[SimulatedPeer],
    seconds: std::ops::Range<u64>,
    writes_per_second: u64,
) -> Outcomes {
    let write_record = async |index: u64| {
        sleep(Duration::from_micros(index * 1_000_000 / writes_per_second)).await;
        let author = &authors[index as usize % authors.len()];
        let (records, started_at) = (simulation.create_records(1, 300), Instant::now());
        let result = write_records(author, encode_records(&records)).await;
        assert_eq!(author.has_record(records[0].id()), result.is_ok());
        (result, started_at.elapsed())
    };
    let indexes = seconds.start * writes_per_second..seconds.end * writes_per_second;
    let mut writes = FuturesUnordered::from_iter(indexes.map(write_record));
    let mut outcomes = Outcomes::default();
    while let Some((result, latency)) = writes.next().await {
        outcomes.max_latency = outcomes.max_latency.max(latency);
        match result
            .as_ref()
            .map(|it| (&it[0].status, it[0].replicas.len()))
        {
            Ok((PeerWriteStatus::Saved, _)) => outcomes.saved_count += 1,
            Ok((PeerWriteStatus::Pending, replica_count)) => {
                outcomes.pending_count += 1;
                outcomes.replicated_count += u64::from(replica_count == 3);
            }
            Err(WriteError::Overloaded { .. }) => outcomes.overloaded_count += 1,
            other => panic!("unexpected result {other:?}"),
        }
    }
    println!("{writes_per_second} writes/s in seconds {seconds:?}: {outcomes:?}");
    outcomes
}

#[test]
fn tenfold_overload_is_refused_and_the_network_recovers_within_30_seconds() {
    run_simulation(1, async |simulation| {
        let peers = add_limited_peers(&simulation).await;
        let (before, overload, recovery, after) = tokio::join!(
            offer_load(&simulation, &peers, 0..20, NORMAL_RATE),
            offer_load(&simulation, &peers, 20..80, 10 * SATURATION_RATE),
            offer_load(&simulation, &peers, 80..110, NORMAL_RATE),
            offer_load(&simulation, &peers, 110..400, NORMAL_RATE),
        );
        assert!(overload.saved_count >= 60 * SATURATION_RATE / 2);
        assert_eq!(overload.pending_count + recovery.pending_count, 0);
        for outcomes in [before, after] {
            assert_eq!(outcomes.pending_count + outcomes.overloaded_count, 0);
            assert!(outcomes.max_latency < Duration::from_millis(1500));
        }
    });
}

/// A quorum does not wait for the slower processor, and most round trips do not show its queue.
#[test]
fn hundredfold_burst_on_unequal_processors_ends_within_15_seconds() {
    run_simulation(11, async |simulation| {
        let network = simulation.network();
        network.set_default_link_profile(lumen_sim::LinkProfile::HOME);
        (3..60).for_each(|machine| network.share_processor(machine, machine % 3));
        let peers = simulation.add_peers(60).await;
        sleep(Duration::from_secs(60)).await;
        for (machine, datagrams_per_second) in [(0, 700.0), (1, 1400.0), (2, 1400.0)] {
            network.set_machine_capacity(machine, datagrams_per_second);
        }
        let (_, burst, recovery, after) = tokio::join!(
            offer_load(&simulation, &peers, 0..20, 4),
            offer_load(&simulation, &peers, 20..40, 400),
            offer_load(&simulation, &peers, 40..55, 4),
            offer_load(&simulation, &peers, 55..75, 4),
        );
        assert!(burst.saved_count >= 600);
        assert_eq!(burst.pending_count + recovery.pending_count, 0);
        assert_eq!(after.saved_count, 80);
        assert!(after.max_latency < Duration::from_secs(1));
    });
}

/// The client has a limit on open requests, and combines the records that become due meanwhile.
#[test]
fn overload_from_a_batching_client_leaves_no_backlog() {
    const MAX_OPEN_REQUEST_COUNT: usize = 200;
    run_simulation(4, async |simulation| {
        let peers = &add_limited_peers(&simulation).await;
        let (started_at, rate) = (Instant::now(), 10 * SATURATION_RATE as u32);
        futures::stream::iter(0..30 * rate)
            .then(async |index| {
                let due_at = started_at + Duration::from_secs(1) * index / rate;
                if due_at > Instant::now() {
                    tokio::time::sleep_until(due_at).await;
                }
            })
            .ready_chunks(10_000)
            .enumerate()
            .for_each_concurrent(MAX_OPEN_REQUEST_COUNT, |(index, batch)| {
                let records = encode_records(&simulation.create_records(batch.len(), 300));
                async move { drop(write_records(&peers[index % peers.len()], records).await) }
            })
            .await;
        tokio::time::sleep_until(started_at + Duration::from_secs(60)).await;
        let statuses = peers.iter().map(|peer| peer.peer().get_status());
        assert_eq!(
            statuses
                .map(|status| status.pending_write_count)
                .sum::<u64>(),
            0
        );
        let after = offer_load(&simulation, peers, 0..30, NORMAL_RATE).await;
        assert_eq!(after.saved_count, 30 * NORMAL_RATE);
    });
}

#[test]
fn jitter_does_not_refuse_a_client_that_sends_one_batch_at_a_time() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(30).await;
        offer_load(&simulation, &peers[..1], 0..20, 1).await;
        simulation.network().set_packet_faults(PacketFaults {
            jitter: Duration::from_millis(400),
            ..PacketFaults::default()
        });
        offer_load(&simulation, &peers[..1], 0..20, 1).await;
        for record_count in [100, 100, 100, 2000] {
            let records = simulation.create_records(record_count, 300);
            let results = write_records(&peers[0], encode_records(&records)).await;
            for result in results.unwrap() {
                assert_eq!(result.status, PeerWriteStatus::Saved);
            }
        }
    });
}

#[test]
fn packet_loss_and_slow_disks_of_holders_refuse_no_write() {
    run_simulation(9, async |simulation| {
        let peers = simulation.add_peers(12).await;
        offer_load(&simulation, &peers, 0..20, 1).await;
        for peer in &peers[8..] {
            peer.process().set_disk_latency(Duration::from_secs(3));
        }
        simulation.network().set_packet_faults(PacketFaults {
            loss_probability: 0.15,
            jitter: Duration::from_millis(300),
            ..PacketFaults::default()
        });
        let authors = &peers[..8];
        let write_batches = async {
            for author in authors.iter().cycle().take(24) {
                let records = encode_records(&simulation.create_records(16, 300));
                for result in write_records(author, records).await.unwrap() {
                    assert_eq!(result.status, PeerWriteStatus::Saved);
                }
            }
        };
        let (outcomes, ()) =
            tokio::join!(offer_load(&simulation, authors, 0..90, 2), write_batches);
        assert_eq!(outcomes.saved_count, 180);
    });
}

#[test]
fn heavy_packet_loss_does_not_empty_the_retry_budget() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(10).await;
        simulation.network().set_packet_faults(PacketFaults {
            loss_probability: 0.4,
            ..PacketFaults::default()
        });
        let mut unavailable_count = 0;
        for record in simulation.create_records(100, 10) {
            let result = peers[0].peer().read_record(record.id()).await;
            unavailable_count += usize::from(result != Err(lumen_peer::reads::ReadError::NotFound));
        }
        assert_eq!(unavailable_count, 0, "packet loss has failed reads");
    });
}

#[test]
fn writes_of_an_isolated_author_stay_pending_and_are_not_refused() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(10).await;
        let network = simulation.network();
        network.partition_machines([peers[0].machine()], Direction::Both);
        let outcomes = offer_load(&simulation, &peers[..1], 0..60, 20).await;
        assert_eq!(outcomes.pending_count, 60 * 20);
    });
}

#[test]
fn busy_author_is_not_refused_in_a_partition() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(80).await;
        sleep(Duration::from_secs(60)).await;
        let partition = async {
            sleep(Duration::from_secs(5)).await;
            (simulation.network()).partition_machines(40..80, Direction::Both);
        };
        let (first, last, ()) = tokio::join!(
            offer_load(&simulation, &peers[..1], 0..25, 200),
            offer_load(&simulation, &peers[..1], 25..35, 200),
            partition
        );
        assert_eq!(first.overloaded_count, 0);
        assert_eq!(last.saved_count + last.replicated_count, 10 * 200);
        simulation.network().heal_partitions();
        wait_until_outbox_is_empty(&simulation, &peers[0], HEAL_TIMEOUT).await;
    });
}

/// Without datagrams, every response time is measured on a stream.
async fn add_firewalled_peers(simulation: &Simulation, peer_count: usize) -> Vec<SimulatedPeer> {
    for _ in 0..peer_count {
        let machine = simulation.allocate_machine();
        simulation.network().block_datagrams(machine);
        simulation.add_peer(machine).await;
    }
    simulation.wait_until_complete().await;
    simulation.get_peers()
}

/// Stalls each peer in turn for 7 s, which its connections survive, and submits a batch to it
/// 0.25 to 4 s afterward.
async fn assert_batches_are_saved_after_stalls(
    simulation: &Simulation,
    start_stall: impl Fn(&SimulatedPeer),
    end_stall: impl Fn(&SimulatedPeer),
) {
    for (step, author) in (1..).zip(add_firewalled_peers(simulation, 16).await) {
        sleep(Duration::from_secs(45)).await;
        start_stall(&author);
        sleep(Duration::from_secs(7)).await;
        end_stall(&author);
        sleep(step * Duration::from_millis(250)).await;
        let records = encode_records(&simulation.create_records(60, 100));
        for result in write_records(&author, records).await.unwrap() {
            assert_eq!(result.status, PeerWriteStatus::Saved);
        }
    }
}

#[test]
fn retransmissions_after_a_suspend_do_not_refuse_a_batch() {
    run_simulation(6, async |simulation| {
        assert_batches_are_saved_after_stalls(
            &simulation,
            SimulatedPeer::suspend,
            SimulatedPeer::resume,
        )
        .await;
    });
}

#[test]
fn retransmissions_after_a_link_outage_do_not_refuse_a_batch() {
    run_simulation(7, async |simulation| {
        let network = simulation.network();
        assert_batches_are_saved_after_stalls(
            &simulation,
            |peer| network.partition_machines([peer.machine()], Direction::Both),
            |_| network.heal_partitions(),
        )
        .await;
    });
}

#[test]
fn overload_is_refused_without_datagrams() {
    run_simulation(8, async |simulation| {
        let peers = add_firewalled_peers(&simulation, 30).await;
        sleep(Duration::from_secs(120)).await;
        for peer in &peers {
            (simulation.network())
                .set_machine_capacity(peer.machine(), DATAGRAMS_PER_MACHINE_SECOND);
        }
        let outcomes = offer_load(&simulation, &peers, 0..30, 10 * SATURATION_RATE).await;
        assert!(outcomes.overloaded_count > outcomes.saved_count + outcomes.pending_count);
    });
}

#[test]
fn group_that_merges_under_overload_shrinks_and_becomes_complete() {
    run_simulation(10, async |simulation| {
        simulation.set_replication(5);
        let (peers, network) = (simulation.add_peers(32).await, simulation.network());
        sleep(Duration::from_secs(60)).await;
        network.partition_machines(0..4, Direction::Both);
        sleep(Duration::from_secs(150)).await;
        let records = simulation.create_records(40, 40);
        write_replicated_records(&simulation, &peers[0], &records, WRITE_TIMEOUT).await;
        for machine in 0..4 {
            let profile = lumen_sim::LinkProfile {
                latency: Duration::from_millis(700),
                ..Default::default()
            };
            network.set_link_profile(machine, profile);
        }
        network.heal_partitions();
        let healed_at = Instant::now();
        wait_until_outbox_is_empty(&simulation, &peers[0], 3 * HEAL_TIMEOUT).await;
        let has_recovered = |peer: &SimulatedPeer| {
            let status = peer.peer().get_status();
            let mut ids = records.iter().map(|record| record.id());
            status.state == lumen_core::ChunkState::Complete
                && status.slice.length() < lumen_core::RING_LENGTH
                && ids.all(|id| !status.slice.contains(id.address()) || peer.has_record(id))
        };
        let have_all_recovered = || peers.iter().all(has_recovered);
        (simulation.wait_until(
            "all peers recover",
            Duration::from_mins(10) - healed_at.elapsed(),
            have_all_recovered,
        ))
        .await;
    });
}
