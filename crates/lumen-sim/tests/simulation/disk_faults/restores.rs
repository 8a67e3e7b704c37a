//! Backups of earlier releases that replace a later data directory, or are copied over it.

use std::time::Duration;

use lumen_core::{AddressRange, PeerId, RING_LENGTH, RingMap, Timestamp};
use lumen_peer::reads::ReadError;
use lumen_peer::ring_recovery::RecoveryOptions;
use lumen_sim::{SimulatedPeer, run_simulation};
use lumen_store::{Origin, StateFiles};
use tokio::time::sleep;

#[test]
fn backup_of_release_0_2_0_keeps_the_replicas_that_were_deleted_since() {
    run_simulation(1, async |simulation| {
        let peer = &simulation
            .add_configured_peers(1, |config| config.store.log_file_bytes = 10_000)
            .await[0];
        let (store, records) = (
            peer.peer().store().clone(),
            simulation.create_records(60, 100),
        );
        store
            .append_records(&records[..30], Origin::Replica)
            .unwrap();
        let backup = peer.disk().clone_image();
        backup.mount().remove_file("log.end").unwrap();
        let sizer = (
            Duration::ZERO,
            Duration::ZERO,
            Vec::<u64>::new(),
            None::<Duration>,
        );
        let slice_state = ((0u64, 0f64, sizer), RingMap::<u8>::default());
        StateFiles::new(backup.mount())
            .write_value("slice", 3, &slice_state)
            .unwrap();

        store
            .append_records(&records[30..], Origin::Replica)
            .unwrap();
        let ids = Vec::from_iter(records.iter().map(|record| record.id().prefix()));
        assert_eq!(store.delete_records(&ids[..3]).unwrap(), 3);
        peer.shut_down().await;
        backup.copy_files_to(&peer.disk());
        peer.configure(|config| config.is_paused = true);
        for _ in 0..2 {
            peer.start().await;
            let missing_count = records[..30]
                .iter()
                .filter(|it| !peer.has_record(it.id()))
                .count();
            assert_eq!(missing_count, 0);
        }
    });
}

/// Leaves the keys, the contacts and the slice state of a founder of 0.1.0 that has had no other holder.
fn restore_lone_founder_of_release_0_1_0(founder: &SimulatedPeer) {
    let peer_id = founder.get_last_peer_id().unwrap();
    restore_release_0_1_0(founder, &[peer_id]);
}

/// Leaves the keys, the contacts, and a slice state of 0.1.0 with `holder_ids` for the whole ring.
fn restore_release_0_1_0(peer: &SimulatedPeer, holder_ids: &[PeerId]) {
    let disk = peer.disk();
    let kept_names = ["peer-key", "author-key", "network", "contacts"];
    for name in disk.clone_image().read_files().keys() {
        if !kept_names.contains(&name.trim_end_matches(".state")) {
            disk.mount().remove_file(name).unwrap();
        }
    }
    let sizer = (
        Duration::ZERO,
        Duration::ZERO,
        Vec::<u64>::new(),
        None::<Duration>,
    );
    let create_holder = |id: &PeerId| (*id, id.to_string(), AddressRange::FULL);
    let holders = Vec::from_iter(holder_ids.iter().map(create_holder));
    let claims = RingMap::from_iter([(AddressRange::FULL, (Timestamp(1), holders))]);
    StateFiles::new(disk.mount())
        .write_value("slice", 2, &((RING_LENGTH, 0f64, sizer), claims))
        .unwrap();
}

#[test]
fn lone_founder_of_release_0_1_0_denies_no_record_beside_later_members() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(20).await;
        sleep(Duration::from_secs(120)).await;
        // The earlier peers have held the whole ring, and remember its origin everywhere.
        let members = simulation.add_peers(2).await;
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(50, 100);
        peers[1].save_records(&records).await;
        peers.iter().chain(&members).for_each(SimulatedPeer::kill);
        restore_lone_founder_of_release_0_1_0(&peers[0]);

        for peer in [&members[0], &members[1], &peers[0]] {
            peer.start().await;
        }
        sleep(Duration::from_secs(180)).await;

        assert_eq!(peers[0].peer().get_status().neighbor_count, 2);
        for record in &records {
            let result = members[0].peer().read_record(record.id()).await;
            assert_ne!(result.err(), Some(ReadError::NotFound));
        }
    });
}

#[test]
fn lone_founder_of_release_0_1_0_saves_records_once_others_join() {
    run_simulation(1, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        founder.kill();
        restore_lone_founder_of_release_0_1_0(&founder);
        founder.start().await;

        simulation.add_peers(4).await;

        founder
            .save_records(&simulation.create_records(5, 100))
            .await;
    });
}

/// After clean shutdowns, the last peer has stored only itself as a holder.
#[test]
fn first_upgraded_peers_deny_no_record_of_the_others() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(7).await;
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(20, 100);
        peers[0].save_records(&records).await;
        let peer_ids = Vec::from_iter(peers.iter().map(SimulatedPeer::peer_id));
        peers.iter().for_each(SimulatedPeer::kill);
        for index in [5, 6] {
            restore_release_0_1_0(&peers[index], &peer_ids[index..]);
            peers[index].start().await;
        }
        sleep(Duration::from_secs(180)).await;

        assert_eq!(peers[6].peer().get_status().neighbor_count, 1);
        for record in &records {
            let result = peers[6].peer().read_record(record.id()).await;
            assert_eq!(result.err(), Some(ReadError::Unavailable));
        }
    });
}

#[test]
fn one_recovery_finishes_an_upgrade_and_names_the_missing_holders() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(7).await;
        sleep(Duration::from_secs(60)).await;
        let peer_ids = Vec::from_iter(peers.iter().map(SimulatedPeer::peer_id));
        peers.iter().for_each(SimulatedPeer::kill);
        for (index, peer) in peers[..6].iter().enumerate() {
            // Only a peer other than the operator's remembers the missing holder.
            restore_release_0_1_0(peer, &peer_ids[..if index == 3 { 7 } else { 6 }]);
            peer.start().await;
        }
        sleep(Duration::from_secs(60)).await;

        let operator = peers[0].peer();
        let report = operator.recover_ring(RecoveryOptions::default()).await;

        let report = report.unwrap();
        assert_eq!(report.completed_ranges, [AddressRange::FULL]);
        for missing in &report.ranges_without_quorum {
            assert_eq!(missing.missing_holders, peer_ids[6..]);
        }
        peers[1]
            .save_records(&simulation.create_records(20, 100))
            .await;
    });
}
