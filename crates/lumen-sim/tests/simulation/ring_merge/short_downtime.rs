//! Partition detection at peers that return within 10 minutes.

use super::departures::{count_absent_records, shut_down_peers};
use super::*;

fn count_suspecting_peers(peers: &[SimulatedPeer]) -> usize {
    (peers.iter())
        .filter(|peer| (peer.peer().watch_neighborhood().borrow()).is_partition_suspected)
        .count()
}

#[test]
fn peer_adopts_a_reported_suspicion_after_a_short_downtime() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 8).await;
        let (witnesses, readers) = peers.split_at(4);
        shut_down_peers(readers).await;
        let writers = create_network(&simulation, 6).await;
        let network = simulation.network();
        network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(20, 10);
        writers[0].save_records(&records).await;
        join_all(readers.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(count_suspecting_peers(witnesses), 4);
        shut_down_peers(witnesses).await;
        sleep(Duration::from_mins(10)).await;
        let absent_count = count_absent_records(&readers[0], &records).await;
        assert_eq!(absent_count, 0, "{absent_count} saved records are NotFound");
    });
}

#[test]
fn restored_losses_age_during_the_downtime() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 9).await;
        peers[6..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        peers[4].shut_down().await;
        sleep(Duration::from_secs(320)).await;
        peers[4].start().await;
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(20, 10);
        assert_eq!(count_absent_records(&peers[0], &records).await, 20);
        peers[5].kill();
        sleep(Duration::from_mins(2)).await;
        let absent_count = count_absent_records(&peers[0], &records).await;
        assert_eq!(
            count_suspecting_peers(&peers[..5]),
            0,
            "losses over 5 minutes apart count as a partition, and absent_count is {absent_count}"
        );
        assert_eq!(absent_count, 20);
    });
}

/// The peer is offline from 60 s to 500 s. 3 machines fail at the first time, and one at the second.
#[test]
fn losses_during_the_downtime_count_together_only_within_5_minutes() {
    for (first_seconds, second_seconds, expected_count) in [
        (0, 100, 5),
        (0, 400, 0),
        (80, 440, 0),
        (80, 560, 0),
        (400, 560, 5),
    ] {
        run_simulation(1, async |simulation| {
            let peers = create_network(&simulation, 9).await;
            let failures = async {
                sleep(Duration::from_secs(first_seconds)).await;
                peers[6..].iter().for_each(SimulatedPeer::kill);
                sleep(Duration::from_secs(second_seconds - first_seconds)).await;
                peers[5].kill();
            };
            let restart = async {
                sleep(Duration::from_secs(60)).await;
                peers[4].shut_down().await;
                sleep(Duration::from_secs(440)).await;
                peers[4].start().await;
            };
            tokio::join!(biased; failures, restart);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(
                count_suspecting_peers(&peers[..5]),
                expected_count,
                "first_seconds is {first_seconds}, and second_seconds is {second_seconds}"
            );
        });
    }
}

#[test]
fn dismissal_from_before_a_return_ends_no_suspicion() {
    for has_restart in [false, true] {
        run_simulation(1, async |simulation| {
            let (peers, network) = (create_network(&simulation, 10).await, simulation.network());
            let (outdated_peers, witnesses, lost_peers) = (&peers[..2], &peers[2..5], &peers[5..]);
            lost_peers.iter().for_each(SimulatedPeer::kill);
            sleep(Duration::from_secs(60)).await;
            peers[0].force_recovery().await;
            shut_down_peers(outdated_peers).await;
            join_all(lost_peers.iter().map(SimulatedPeer::start)).await;
            sleep(Duration::from_secs(60)).await;
            lost_peers.iter().for_each(SimulatedPeer::kill);
            sleep(Duration::from_secs(60)).await;
            if has_restart {
                join_all(witnesses.iter().map(SimulatedPeer::start)).await;
            }
            // No witness sends their views.
            let machines = outdated_peers.iter().map(SimulatedPeer::machine);
            network.partition_machines(machines, Direction::Both);
            join_all(outdated_peers.iter().map(SimulatedPeer::start)).await;
            sleep(Duration::from_secs(60)).await;
            network.heal_partitions();
            sleep(Duration::from_mins(5)).await;
            assert_eq!(
                count_suspecting_peers(witnesses),
                3,
                "has_restart is {has_restart}"
            );

            // A peer that misses the next dismissal learns it.
            shut_down_peers(&witnesses[..1]).await;
            witnesses[1].force_recovery().await;
            witnesses[0].start().await;
            sleep(Duration::from_mins(2)).await;
            assert_eq!(count_suspecting_peers(&peers[..5]), 0);
        });
    }
}
