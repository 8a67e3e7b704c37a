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

#[test]
fn shutdowns_at_the_start_of_a_bridged_partition_hide_no_save() {
    for (writer_count, pause_seconds) in [(4, 0), (5, 0), (4, 3), (4, 12)] {
        run_simulation(1, async |simulation| {
            simulation.set_replication(5);
            let peers = create_network(&simulation, 11).await;
            sleep(Duration::from_mins(10)).await;
            let record = &simulation.create_records(1, 100)[..];
            let (mut writers, others): (Vec<_>, Vec<_>) = (peers.into_iter())
                .partition(|it| it.peer().get_status().slice.contains(record[0].address()));
            let reader = writers.pop().unwrap();
            writers.truncate(writer_count - 1);
            writers.push(others[0].clone());
            let network = simulation.network();
            network.set_bridge_machine(others[1].machine());
            network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
            others[0].save_records(record).await;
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
