//! Peers that are interrupted, restarted or suspended at unfavorable moments.

use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, RecordId, Timestamp};
use lumen_peer::NetworkChoice;
use lumen_peer::reads::ReadError;
use lumen_peer::repair::LeaveProgress;
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::checker::Observation;
use lumen_sim::disk::CrashKind;
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use lumen_store::Origin;
use tokio::time::sleep;

use crate::catch_up::append_records;

const SKEW_US: i64 = 240_000_000;
const TIMEOUT: Duration = Duration::from_secs(30);

#[test]
fn founder_that_crashes_during_its_first_start_becomes_complete() {
    for operation_count in 0..40 {
        run_simulation(operation_count, async |simulation| {
            let founder = simulation.create_peer(simulation.allocate_machine());
            founder.configure(|config| config.network = NetworkChoice::New { replication: 12 });
            founder.schedule_crash(operation_count, CrashKind::ProcessKill);
            let _ = founder.try_start().await;
            founder.disk().cancel_crash();
            founder.start().await;
            simulation.wait_until_complete().await;
        });
    }
}

#[test]
fn peer_that_returns_after_leaving_takes_its_whole_slice_at_once() {
    run_simulation(1, async |simulation| {
        let peer = simulation.add_peers(6).await.remove(5);
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(100, 100);
        simulation.get_peers()[0].save_records(&records).await;
        sleep(Duration::from_secs(5)).await;
        let progress = peer.peer().leave_network(TIMEOUT).await;
        assert_eq!(progress, LeaveProgress::default());
        peer.shut_down().await;
        peer.start().await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(peer.peer().get_status().slice, AddressRange::FULL);
        assert_eq!(peer.count_missing_records(&records), 0);
    });
}

#[test]
fn half_of_the_holders_stay_partial_until_an_operator_accepts_the_loss() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(4).await;
        sleep(Duration::from_secs(60)).await;
        peers.iter().for_each(SimulatedPeer::kill);
        for hours in [2, 1] {
            let survivors = [peers[0].start().await, peers[1].start().await];
            sleep(Duration::from_hours(hours)).await;
            for status in survivors.map(|peer| peer.get_status()) {
                assert_eq!(status.state, ChunkState::Partial);
                let problem = status
                    .problems
                    .iter()
                    .find(|problem| problem.code == "possible_loss");
                assert!(problem.unwrap().message.contains("2 machines"));
            }
        }
        let report = peers[0].force_recovery().await;
        assert_eq!(report.completed_ranges, [lumen_core::AddressRange::FULL]);
        assert!(simulation.wait_until_complete().await < Duration::from_secs(5));
        assert_eq!(peers[1].force_recovery().await.completed_ranges, []);
    });
}

#[test]
fn write_after_a_suspend_has_the_current_time_before_the_link_is_up() {
    const SUSPEND_US: i64 = 8 * 3600 * 1_000_000;
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(5).await;
        sleep(Duration::from_secs(60)).await;
        let network = simulation.network();
        network.partition_machines([peers[0].machine()], Direction::Both);
        for peer in &peers {
            simulation
                .get_clock(peer.machine())
                .set_offset_us(SUSPEND_US);
        }
        let resumed_at = Timestamp(simulation.get_true_time().0 + SUSPEND_US);
        let author = peers[0].peer();
        let (implicit, explicit) = tokio::join!(
            author.write_payload("implicit".into(), None, Duration::ZERO),
            author.write_payload("explicit".into(), Some(resumed_at), Duration::ZERO),
        );
        let record = author.read_local_record(implicit.unwrap().id).await;
        assert!(record.unwrap().unwrap().timestamp() >= resumed_at);
        assert_eq!(explicit.unwrap().status, PeerWriteStatus::Pending);
    });
}

#[test]
fn slow_clock_that_is_corrected_offline_does_not_advance_network_time() {
    run_simulation(3, async |simulation| {
        let peer = simulation.add_peers(5).await.remove(0);
        let clock = simulation.get_clock(peer.machine());
        clock.set_offset_us(-3_600_000_000);
        sleep(Duration::from_secs(60)).await;
        (simulation.network()).partition_machines([peer.machine()], Direction::Both);
        clock.set_offset_us(0);
        sleep(TIMEOUT).await;
        let error_us = peer.peer().get_status().network_time_us - simulation.get_true_time().0;
        assert!(error_us.abs() < 1_000_000, "error_us = {error_us}");
    });
}

#[test]
fn saved_write_stays_saved_after_its_own_copy_is_damaged() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let records = simulation.create_records(1, 1000);
        let saved = peers[0].save_records(&records).await.remove(0);
        peers[1..].iter().for_each(SimulatedPeer::kill);
        peers[0].disk().flip_bits("records-0000000.log", 500, 1);
        let result = peers[0].peer().get_write_result(saved.id).await.unwrap();
        assert!(!peers[0].has_record(saved.id));
        assert_eq!(result, Some(saved));
    });
}

#[test]
fn short_runs_scrub_the_end_of_the_log() {
    run_simulation(5, async |simulation| {
        let peer = simulation.create_peer(simulation.allocate_machine());
        peer.configure(|config| config.store.log_file_bytes = 1 << 20);
        let store = peer.start().await.store().clone();
        let records = simulation.create_records(160, 60_000);
        store.append_records(&records, Origin::Replica).unwrap();
        peer.shut_down().await;
        peer.disk().flip_bits("records-0000005.log", 500, 1);
        for expected_count in [0, 1] {
            let store = peer.start().await.store().clone();
            // Long enough for one step of 4 MiB.
            sleep(Duration::from_secs(150)).await;
            assert_eq!(store.get_statistics().damaged_record_count, expected_count);
        }
    });
}

/// Three peers on a machine that is 4 minutes slow, then one on a machine that is 4 minutes fast.
/// With two machines, each peer's network time is its own clock.
async fn add_peers_with_split_clocks(simulation: &Simulation) -> Vec<SimulatedPeer> {
    simulation.get_clock(0).set_offset_us(-SKEW_US);
    simulation.get_clock(1).set_offset_us(SKEW_US);
    let mut peers = Vec::new();
    for machine in [0, 0, 0, 1] {
        peers.push(simulation.add_peer(machine).await);
    }
    sleep(Duration::from_secs(300)).await;
    peers
}

#[test]
fn peer_completes_from_sources_whose_network_time_is_eight_minutes_behind() {
    run_simulation(1, async |simulation| {
        let mut peers = add_peers_with_split_clocks(&simulation).await;
        let returning_peer = peers.pop().unwrap();
        returning_peer.kill();
        let records = simulation.create_records(20, 100);
        append_records(&peers, &records);
        sleep(Duration::from_secs(60)).await;

        returning_peer.start().await;
        sleep(TIMEOUT).await;
        let status = returning_peer.peer().get_status();
        for source in &peers {
            let lag_us = status.network_time_us - source.peer().get_status().network_time_us;
            assert!(lag_us.abs_diff(2 * SKEW_US) < 1_000_000, "lag_us {lag_us}");
        }
        assert_eq!(status.state, ChunkState::Complete);
        assert_eq!(returning_peer.count_missing_records(&records), 0);
    });
}

#[test]
fn holder_with_a_fast_clock_and_a_stalled_disk_blocks_no_miss() {
    run_simulation(1, async |simulation| {
        let peers = add_peers_with_split_clocks(&simulation).await;
        let (fast_peer, slow_peers) = peers.split_last().unwrap();
        // From now on, every round of the fast peer fails.
        fast_peer
            .process()
            .set_disk_latency(Duration::from_hours(1));
        append_records(slow_peers, &simulation.create_records(20, 100));
        let (reader, absent_id) = (slow_peers[0].peer(), RecordId([7; 32]));
        sleep(Duration::from_secs(30)).await;
        assert!(matches!(
            reader.read_record(absent_id).await,
            Err(ReadError::NotFound)
        ));
        sleep(Duration::from_secs(100)).await;
        assert_eq!(fast_peer.peer().get_status().state, ChunkState::Complete);
        assert!(matches!(
            reader.read_record(absent_id).await,
            Err(ReadError::NotFound)
        ));
    });
}

#[test]
fn history_has_a_slice_that_lasts_under_a_second() {
    run_simulation(1, async |simulation| {
        simulation.add_peers(2).await;
        let peer = simulation.add_peer(simulation.allocate_machine()).await;
        assert!(simulation.wait_until_complete().await < Duration::from_secs(1));
        let mut states = Vec::new();
        for event in simulation.take_history() {
            if let Observation::SliceChanged { peer_id, slice } = event.observation
                && peer_id == peer.peer_id()
            {
                states.extend(slice.get_state_at(peer_id.position()));
            }
        }
        states.dedup();
        assert_eq!(states, [ChunkState::Syncing, ChunkState::Complete]);
    });
}

#[test]
fn interrupted_join_never_stores_the_network_without_contacts() {
    let run_with_crash = |operation_index| {
        run_simulation(operation_index, async |simulation| {
            let peers = simulation.add_peers(4).await;
            let joining = simulation.create_peer(simulation.allocate_machine());
            joining.schedule_crash(operation_index, CrashKind::PowerLoss);
            let _ = joining.try_start().await;
            sleep(Duration::from_secs(1)).await;
            joining.disk().cancel_crash();
            let has_crashed = joining.is_stopped();
            let files = joining.disk().clone_image().read_files();
            assert!(
                files.contains_key("contacts.state") || !files.contains_key("network.state"),
                "network.state exists without contacts.state at operation_index = {operation_index}"
            );
            let peer = joining.start().await;
            sleep(Duration::from_secs(30)).await;
            assert_eq!(peer.get_neighbors().len(), peers.len());
            has_crashed
        })
    };
    let operation_count = (0..).find(|&index| !run_with_crash(index)).unwrap();
    assert!(operation_count >= 10, "operation_count = {operation_count}");
}
