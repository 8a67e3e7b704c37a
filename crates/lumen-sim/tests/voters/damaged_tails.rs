//! Most voters are killed, and then find a sector of their log after the snapshot destroyed or unreadable.

use super::*;

const LOG_NAME: &str = "records-0000000.log";

fn assert_no_recovery_is_needed(inject_fault: fn(&SimulatedPeer)) {
    run_simulation(13, async |simulation| {
        let records = start_ring(&simulation, 8).await;
        sleep(SETTLING_DURATION / 2).await;
        let peers = simulation.get_peers();
        for peer in &peers[1..] {
            peer.kill();
            inject_fault(peer);
        }
        futures::future::join_all(peers[1..].iter().map(SimulatedPeer::start)).await;
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 8);
        for peer in &peers[1..] {
            assert_ne!(peer.peer().get_status().store.damaged_record_count, 0);
            assert_eq!(peer.count_missing_records(&records), 0);
        }
        assert_exact_reads(&simulation, &peers[1], &records).await;
    });
}

#[test]
fn killed_voters_with_a_zeroed_sector_need_no_recovery() {
    assert_no_recovery_is_needed(|peer| {
        let file = peer.disk().mount().open_file(LOG_NAME).unwrap();
        file.write_all_at(&[0; 4096], 4096).unwrap();
    });
}

#[test]
fn killed_voters_with_an_unreadable_sector_need_no_recovery() {
    assert_no_recovery_is_needed(|peer| peer.disk().set_unreadable_range(LOG_NAME, 4096..8192));
}

#[test]
fn one_intact_copy_at_any_online_peer_restores_the_votes_of_all_voters() {
    for is_copy_at_holder in [true, false] {
        run_simulation(14, async |simulation| {
            start_ring(&simulation, 32).await;
            let mut peers = simulation.get_peers();
            peers.sort_by_key(|peer| peer.peer().get_status().slice.length());
            let records = simulation.create_records(20, 100);
            peers[0].save_records(&records).await;
            sleep(SETTLING_DURATION).await;
            let author_slice = peers[0].peer().get_status().slice;
            let record = (records
                .iter()
                .find(|record| !author_slice.contains(record.address())))
            .unwrap();
            let mut damaged_peers = list_voters(&simulation, record.address());
            if is_copy_at_holder {
                peers[0].kill();
            } else {
                damaged_peers = peers[1..].to_vec();
                damaged_peers.retain(|peer| peer.has_record(record.id()));
            }
            for peer in &damaged_peers {
                flip_record_byte(peer, record);
                assert!(!matches!(
                    peer.peer().store().read_record(&record.id()),
                    Ok(Some(_))
                ));
            }
            let is_repaired = || {
                damaged_peers
                    .iter()
                    .all(|peer| peer.has_record(record.id()))
            };
            simulation
                .wait_until(
                    "the record has returned",
                    10 * SETTLING_DURATION,
                    is_repaired,
                )
                .await;
            sleep(SETTLING_DURATION).await;
            assert!(peers[1].peer().find_missing_quorums().await.is_empty());
        });
    }
}

#[test]
fn log_file_that_returns_after_a_recovery_is_spread_before_its_peer_is_complete() {
    run_simulation(31, async |simulation| {
        start_ring(&simulation, 7).await;
        let peers = simulation.get_peers();
        let (survivors, lost) = peers.split_at(2);
        survivors.iter().for_each(SimulatedPeer::kill);
        let hidden_records = simulation.create_records(30, 100);
        lost[0].save_records(&hidden_records).await;
        sleep(SETTLING_DURATION).await;
        lost.iter().for_each(SimulatedPeer::kill);
        let holder = &lost[1];
        (holder.disk().mount().rename_file(LOG_NAME, "moved")).unwrap();
        for peer in survivors.iter().chain([holder]) {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        survivors[0].force_recovery().await;
        let new_peers = simulation.add_peers(8).await;
        sleep(SETTLING_DURATION).await;
        holder.kill();
        (holder.disk().mount().rename_file("moved", LOG_NAME)).unwrap();
        start_until_complete(holder).await;
        assert_majorities_have(&simulation, &new_peers, &hidden_records);
    });
}

#[test]
fn records_that_become_readable_after_a_recovery_are_spread() {
    run_simulation(31, async |simulation| {
        start_ring(&simulation, 7).await;
        let peers = simulation.get_peers();
        let (survivors, lost) = peers.split_at(2);
        survivors.iter().for_each(SimulatedPeer::kill);
        let hidden_records = simulation.create_records(100, 100);
        lost[0].save_records(&hidden_records).await;
        sleep(SETTLING_DURATION).await;
        lost.iter().for_each(SimulatedPeer::kill);
        let holder = &lost[1];
        let length = holder.disk().read_files()[LOG_NAME].len();
        (holder.disk()).set_unreadable_range(LOG_NAME, length - 16_384..length - 8192);
        for peer in survivors.iter().chain([holder]) {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        survivors[0].force_recovery().await;
        let new_peers = simulation.add_peers(8).await;
        sleep(SETTLING_DURATION).await;
        let mut abandoned_records = hidden_records;
        abandoned_records.retain(|record| !holder.has_record(record.id()));
        holder.disk().set_unreadable_range(LOG_NAME, 0..0);
        let has_returned = || holder.count_missing_records(&abandoned_records) == 0;
        (simulation.wait_until(
            "the records are readable",
            10 * SETTLING_DURATION,
            has_returned,
        ))
        .await;
        sleep(Duration::from_secs(1)).await;
        let is_complete = || holder.peer().get_status().state == ChunkState::Complete;
        (simulation.wait_until("the holder is complete", SETTLING_DURATION, is_complete)).await;
        assert_majorities_have(&simulation, &new_peers, &abandoned_records);
    });
}

#[test]
fn kill_just_after_a_start_with_named_damage_needs_no_recovery() {
    run_simulation(13, async |simulation| {
        let records = start_ring(&simulation, 8).await;
        sleep(SETTLING_DURATION / 2).await;
        let peers = simulation.get_peers();
        for peer in &peers[1..] {
            peer.kill();
            let file = peer.disk().mount().open_file(LOG_NAME).unwrap();
            file.write_all_at(&[0; 4096], 4096).unwrap();
        }
        for peer in &peers[1..] {
            peer.start().await;
            peer.kill();
        }
        futures::future::join_all(peers[1..].iter().map(SimulatedPeer::start)).await;
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 8);
        assert_exact_reads(&simulation, &peers[1], &records).await;
    });
}
