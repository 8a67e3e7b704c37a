//! Which clean shutdowns can hide records beyond a partition.

use lumen_core::VerifiedRecord;

use super::*;
use crate::catch_up::append_records;

pub async fn shut_down_peers(peers: &[SimulatedPeer]) {
    for peer in peers {
        peer.shut_down().await;
        sleep(Duration::from_secs(2)).await;
    }
    sleep(Duration::from_secs(35)).await;
}

pub async fn count_absent_records(reader: &SimulatedPeer, records: &[VerifiedRecord]) -> usize {
    let reader = reader.peer();
    let results = join_all(records.iter().map(|it| reader.read_record(it.id()))).await;
    (results
        .into_iter()
        .filter(|it| *it == Err(ReadError::NotFound)))
    .count()
}

#[test]
fn shutdowns_beyond_a_bridged_partition_are_churn_only_after_the_heal() {
    for is_healed in [false, true] {
        run_simulation(1, async |simulation| {
            simulation.set_replication(5);
            let peers = create_network(&simulation, 11).await;
            let (network, writers) = (simulation.network(), &peers[5..10]);
            network.set_bridge_machine(peers[10].machine());
            network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
            sleep(Duration::from_secs(20)).await;
            let records = simulation.create_records(100, 100);
            let mut saved_records = Vec::new();
            for record in records {
                let mut holders = writers.to_vec();
                holders.retain(|it| it.peer().get_status().slice.contains(record.address()));
                if holders.len() >= 3 {
                    append_records(&holders, std::slice::from_ref(&record));
                    saved_records.push(record);
                }
            }
            assert!(saved_records.len() > 10);
            sleep(Duration::from_secs(60)).await;
            if is_healed {
                network.heal_partitions();
                sleep(Duration::from_secs(180)).await;
            }
            shut_down_peers(writers).await;
            assert_eq!(count_absent_records(&peers[0], &saved_records).await, 0);
            if is_healed {
                let records = simulation.create_records(20, 10);
                assert_eq!(count_absent_records(&peers[0], &records).await, 20);
            }
        });
    }
}

struct BridgedNetwork {
    /// A single unsaved one.
    record: Vec<VerifiedRecord>,
    /// Holders of the record, and then its author.
    writers: Vec<SimulatedPeer>,
    /// Another holder.
    reader: SimulatedPeer,
}

/// A peer that does not hold the record bridges every partition.
async fn create_bridged_network(simulation: &Simulation, writer_count: usize) -> BridgedNetwork {
    simulation.set_replication(5);
    let peers = create_network(simulation, 11).await;
    sleep(Duration::from_mins(10)).await;
    // The author and the bridge must not hold the record.
    let (record, mut writers, others) = loop {
        let record = simulation.create_records(1, 100);
        let (holders, others): (Vec<_>, Vec<_>) = (peers.iter().cloned())
            .partition(|it| it.peer().get_status().slice.contains(record[0].address()));
        if others.len() >= 2 {
            break (record, holders, others);
        }
    };
    let reader = writers.pop().unwrap();
    writers.truncate(writer_count - 1);
    writers.push(others[0].clone());
    simulation.network().set_bridge_machine(others[1].machine());
    BridgedNetwork {
        record,
        writers,
        reader,
    }
}

/// The round trips of the writers rise by 1.2 s. They read for up to `read_seconds`, and shut down.
fn check_saturated_shutdowns(is_partitioned: bool, is_reader_saturated: bool, read_seconds: u64) {
    run_simulation(1, async |simulation| {
        let BridgedNetwork {
            record,
            writers,
            reader,
        } = create_bridged_network(&simulation, 4).await;
        let network = simulation.network();
        if is_partitioned {
            network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
        }
        writers[3].save_records(&record).await;
        let profile = lumen_sim::LinkProfile {
            latency: Duration::from_millis(600),
            ..Default::default()
        };
        for peer in writers.iter().chain(is_reader_saturated.then_some(&reader)) {
            network.set_link_profile(peer.machine(), profile);
        }
        let absent_records = simulation.create_records(20, 10);
        let reads =
            (writers.iter().chain([&reader])).map(|it| count_absent_records(it, &absent_records));
        let _ = tokio::time::timeout(Duration::from_secs(read_seconds), join_all(reads)).await;
        join_all(writers.iter().map(SimulatedPeer::shut_down)).await;
        sleep(Duration::from_mins(11)).await;
        assert_eq!(
            count_absent_records(&reader, &record).await,
            0,
            "the saved record is NotFound, and is_reader_saturated is {is_reader_saturated}"
        );
        if !is_partitioned {
            let records = simulation.create_records(20, 10);
            assert_eq!(count_absent_records(&reader, &records).await, 20);
        }
    });
}

#[test]
fn saturated_shutdowns_beyond_a_bridged_partition_hide_no_save() {
    for (is_partitioned, is_reader_saturated) in [(true, false), (true, true), (false, true)] {
        check_saturated_shutdowns(is_partitioned, is_reader_saturated, 4);
    }
}

/// See journal/bug-bridged-partition.md.
#[test]
#[should_panic(expected = "the saved record is NotFound")]
fn known_issue_three_saturated_holders_are_removed_before_their_departures_arrive() {
    check_saturated_shutdowns(true, false, 30);
}

#[test]
fn bridged_partition_during_the_shutdowns_hides_no_save() {
    // With this seed, the author asks the 3 reachable holders before they exit.
    run_simulation(4, async |simulation| {
        let BridgedNetwork {
            record,
            mut writers,
            reader,
        } = create_bridged_network(&simulation, 5).await;
        let author = writers[4].clone();
        author
            .save_records(&simulation.create_records(100, 10))
            .await;
        // The pings of this holder delay the departures by 4 s.
        writers.remove(0).kill();
        let write = async {
            sleep(Duration::from_millis(200)).await;
            let machines = writers.iter().map(SimulatedPeer::machine);
            simulation
                .network()
                .partition_machines(machines, Direction::Both);
            let encoded = vec![record[0].bytes().clone()];
            let results = author
                .peer()
                .write_records(encoded, Duration::from_secs(4))
                .await;
            author.shut_down().await;
            results.unwrap()[0].status == lumen_peer::writes::WriteStatus::Saved
        };
        let shutdowns = join_all(writers[..3].iter().map(SimulatedPeer::shut_down));
        let (_, is_saved) = tokio::join!(biased; shutdowns, write);
        sleep(Duration::from_mins(11)).await;
        let is_absent = count_absent_records(&reader, &record).await == 1;
        assert!(!(is_saved && is_absent), "the saved record is NotFound");
    });
}

#[test]
fn shutdowns_at_the_start_of_a_bridged_partition_hide_no_save() {
    for (writer_count, pause_seconds) in [(4, 0), (5, 0), (4, 3), (4, 12)] {
        run_simulation(1, async |simulation| {
            let BridgedNetwork {
                record,
                writers,
                reader,
            } = create_bridged_network(&simulation, writer_count).await;
            let network = simulation.network();
            network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
            writers[writer_count - 1].save_records(&record).await;
            let shut_down = async |(index, peer): (u64, &SimulatedPeer)| {
                sleep(Duration::from_secs(index * pause_seconds)).await;
                peer.shut_down().await;
            };
            join_all((0..).zip(&writers).map(shut_down)).await;
            sleep(Duration::from_mins(11)).await;
            let result = reader.peer().read_record(record[0].id()).await;
            assert_eq!(
                result,
                Err(ReadError::Unavailable),
                "writer_count is {writer_count}, and pause_seconds is {pause_seconds}"
            );

            network.heal_partitions();
            join_all(writers.iter().map(SimulatedPeer::start)).await;
            sleep(Duration::from_mins(3)).await;
            assert!(reader.peer().read_record(record[0].id()).await.is_ok());
            let records = simulation.create_records(20, 10);
            assert_eq!(count_absent_records(&reader, &records).await, 20);
        });
    }
}

#[test]
fn shutdowns_after_writes_and_a_crash_are_no_partition() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 11).await;
        peers[0]
            .save_records(&simulation.create_records(50, 10))
            .await;
        peers[5].kill();
        join_all(peers[6..].iter().map(SimulatedPeer::shut_down)).await;
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(20, 10);
        assert_eq!(count_absent_records(&peers[0], &records).await, 20);
    });
}

#[test]
fn shutdown_of_returned_holders_is_churn_only_after_their_transfer() {
    for (online_seconds, expected_absent_count) in [(8, 0), (600, 20)] {
        run_simulation(1, async |simulation| {
            let peers = create_network(&simulation, 10).await;
            let (network, writers) = (simulation.network(), &peers[6..]);
            network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
            sleep(Duration::from_secs(60)).await;
            let records = simulation.create_records(200, 20_000);
            append_records(writers, &records);
            writers.iter().for_each(SimulatedPeer::kill);
            network.heal_partitions();
            for peer in &writers[..2] {
                peer.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
                peer.start().await;
            }
            sleep(Duration::from_secs(online_seconds)).await;
            shut_down_peers(&writers[..2]).await;

            assert_eq!(count_absent_records(&peers[0], &records).await, 0);
            let records = simulation.create_records(20, 10);
            assert_eq!(
                count_absent_records(&peers[0], &records).await,
                expected_absent_count
            );
            peers[0].peer().accept_missing_holders().await.unwrap();
            assert_eq!(count_absent_records(&peers[0], &records).await, 20);
        });
    }
}

#[test]
fn simultaneous_shutdowns_are_no_partition() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(40);
        let peers = create_network(&simulation, 30).await;
        join_all(peers[6..].iter().map(SimulatedPeer::shut_down)).await;
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(5, 10);
        for peer in &peers[..6] {
            assert_eq!(count_absent_records(peer, &records).await, 5);
        }
    });
}

#[test]
fn suspicion_of_the_smaller_side_outlasts_the_peers_that_saw_the_loss() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 11).await;
        let (returning_peers, witnesses, writers) = (&peers[..2], &peers[2..4], &peers[4..]);
        let network = simulation.network();
        shut_down_peers(&returning_peers[..1]).await;
        network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(20, 10);
        writers[0].save_records(&records).await;
        shut_down_peers(&returning_peers[1..]).await;
        sleep(Duration::from_mins(70)).await;
        join_all(returning_peers.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_secs(60)).await;
        shut_down_peers(witnesses).await;
        assert_eq!(count_absent_records(&peers[0], &records).await, 0);

        network.heal_partitions();
        sleep(Duration::from_mins(10)).await;
        let records = simulation.create_records(20, 10);
        assert_eq!(count_absent_records(&peers[0], &records).await, 20);
    });
}
