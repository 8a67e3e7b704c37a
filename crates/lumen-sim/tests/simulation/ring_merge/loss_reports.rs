//! What joining and returning peers learn about missing machines.

use super::departures::{count_absent_records, shut_down_peers};
use super::*;

fn is_partition_suspected(peer: &SimulatedPeer) -> bool {
    (peer.peer().watch_neighborhood().borrow()).is_partition_suspected
}

async fn join_through_peer(simulation: &Simulation, contact: &SimulatedPeer) -> SimulatedPeer {
    let peer = simulation.create_peer(simulation.allocate_machine());
    let ticket = contact.peer().create_ticket();
    peer.configure(|config| config.network = lumen_peer::NetworkChoice::Join(vec![ticket]));
    peer.start().await;
    sleep(Duration::from_secs(30)).await;
    peer
}

#[test]
fn joined_peers_suspect_the_loss_of_a_third_until_an_hour_after_it() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 12).await;
        let (network, (witnesses, writers)) = (simulation.network(), peers.split_at(8));
        network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(20, 10);
        writers[0].save_records(&records).await;
        sleep(Duration::from_mins(20)).await;
        let mut reader = witnesses[0].clone();
        for _ in 0..4 {
            reader = join_through_peer(&simulation, &reader).await;
        }
        shut_down_peers(witnesses).await;
        assert_eq!(count_absent_records(&reader, &records).await, 0);
        assert!(is_partition_suspected(&reader));
        sleep(Duration::from_mins(38)).await;
        assert_eq!(count_absent_records(&reader, &records).await, 20);
    });
}

#[test]
fn peer_that_joins_between_two_losses_counts_both() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 12).await;
        peers[10..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(40)).await;
        let joined_peer = join_through_peer(&simulation, &peers[0]).await;
        assert!(!is_partition_suspected(&joined_peer));
        peers[8..10].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(40)).await;
        assert!(is_partition_suspected(&joined_peer));
    });
}

#[test]
fn peer_that_was_offline_learns_the_dismissal() {
    for has_seen_loss in [true, false] {
        run_simulation(1, async |simulation| {
            let peers = create_network(&simulation, 10).await;
            peers[5..].iter().for_each(SimulatedPeer::kill);
            if has_seen_loss {
                sleep(Duration::from_secs(60)).await;
            }
            shut_down_peers(&peers[4..5]).await;
            assert!(is_partition_suspected(&peers[0]));
            peers[0].force_recovery().await;
            // No process that has received the dismissal directly remains.
            for peer in &peers[..5] {
                peer.start().await;
                sleep(Duration::from_secs(40)).await;
            }
            let joined_peer = join_through_peer(&simulation, &peers[4]).await;
            let records = simulation.create_records(20, 10);
            assert_eq!(count_absent_records(&joined_peer, &records).await, 20);
        });
    }
}

#[test]
fn dismissal_does_not_apply_to_a_later_loss_of_the_same_machines() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 10).await;
        peers[5..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        peers[0].force_recovery().await;
        // This peer stores the dismissal, and misses the return.
        peers[0].shut_down().await;
        for peer in &peers[5..] {
            peer.start().await;
        }
        sleep(Duration::from_secs(120)).await;
        peers[5..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        peers[0].start().await;
        sleep(Duration::from_mins(3)).await;
        for peer in &peers[1..5] {
            peer.start().await;
            sleep(Duration::from_secs(10)).await;
            assert!(is_partition_suspected(peer));
        }
    });
}

#[test]
fn machines_that_depart_beyond_a_partition_stay_missing_unless_they_leave() {
    for has_left in [true, false] {
        run_simulation(1, async |simulation| {
            let (peers, network) = (create_network(&simulation, 10).await, simulation.network());
            let machines = peers[8..].iter().map(SimulatedPeer::machine);
            network.partition_machines(machines, Direction::Both);
            sleep(Duration::from_secs(60)).await;
            match has_left {
                true => leave_with_peers(&peers[..4]).await,
                false => shut_down_peers(&peers[..4]).await,
            }
            network.heal_partitions();
            sleep(Duration::from_mins(3)).await;
            for peer in &peers[8..] {
                assert_eq!(is_partition_suspected(peer), !has_left);
            }
        });
    }
}

#[test]
fn returning_peer_learns_of_leaves_after_a_restart_of_all_others() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 9).await;
        peers[8].shut_down().await;
        leave_with_peers(&peers[..4]).await;
        sleep(Duration::from_secs(20)).await;
        join_all(peers[4..8].iter().map(SimulatedPeer::shut_down)).await;
        for group in [&peers[4..8], &peers[8..]] {
            join_all(group.iter().map(SimulatedPeer::start)).await;
            sleep(Duration::from_secs(30)).await;
        }
        assert_eq!(peers[8].peer().get_status().problems, []);
        let records = simulation.create_records(20, 10);
        assert_eq!(count_absent_records(&peers[8], &records).await, 20);
    });
}

#[test]
fn restart_between_two_losses_keeps_the_first() {
    run_simulation(1, async |simulation| {
        let peers = create_network(&simulation, 10).await;
        peers[7..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        join_all(peers[..4].iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_secs(30)).await;
        assert!(!is_partition_suspected(&peers[0]));
        peers[4..7].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        assert!(peers[..4].iter().all(is_partition_suspected));
    });
}

#[test]
fn suspicion_of_the_smaller_side_expires_only_after_a_merge_with_the_larger() {
    run_simulation(1, async |simulation| {
        let (peers, network) = (create_network(&simulation, 17).await, simulation.network());
        let separate_peers = |group: &[SimulatedPeer]| {
            network.partition_machines(group.iter().map(SimulatedPeer::machine), Direction::Both);
        };
        separate_peers(&peers[..6]);
        sleep(Duration::from_secs(60)).await;
        separate_peers(&peers[..3]);
        sleep(Duration::from_secs(90)).await;
        network.heal_partitions();
        separate_peers(&peers[..6]);
        shut_down_peers(&peers[9..]).await;
        sleep(Duration::from_mins(70)).await;
        assert!(peers[..6].iter().all(is_partition_suspected));

        network.heal_partitions();
        sleep(Duration::from_mins(70)).await;
        assert!(!peers[..9].iter().any(is_partition_suspected));
    });
}

async fn leave_with_peers(peers: &[SimulatedPeer]) {
    for peer in peers {
        let leaving = peer.call_peer(async |it| it.leave_network(Duration::from_secs(60)).await);
        assert_eq!(leaving.await, Some(Default::default()));
        peer.shut_down().await;
    }
}
