//! Known issues of partition detection at peers that return within 10 minutes.

use super::departures::{count_absent_records, shut_down_peers};
use super::*;

fn count_suspecting_peers(peers: &[SimulatedPeer]) -> usize {
    (peers.iter())
        .filter(|peer| (peer.peer().watch_neighborhood().borrow()).is_partition_suspected)
        .count()
}

/// See journal/bug-short-downtime-ignores-a-reported-suspicion.md.
#[test]
#[should_panic(expected = "saved records are NotFound")]
fn known_issue_peer_ignores_a_reported_suspicion_after_a_short_downtime() {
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

/// See journal/bug-restored-losses-do-not-age.md.
#[test]
#[should_panic(expected = "losses over 5 minutes apart count as a partition")]
fn known_issue_restored_losses_do_not_age_during_the_downtime() {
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
