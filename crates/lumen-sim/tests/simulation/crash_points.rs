//! A whole peer is killed, or loses power, in each disk operation of one task.

use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_peer::repair::LeaveProgress;
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{CrashKind, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use tokio::time::sleep;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);

/// Runs `task`, which returns the records that it saved, with a crash at each of its operations.
/// Afterwards the peer must be complete with every record, and able to hand off all replicas.
fn check_every_crash_point(
    min_operation_count: u64,
    task: impl AsyncFn(&Simulation, &SimulatedPeer) -> Vec<VerifiedRecord>,
) {
    for kind in [CrashKind::ProcessKill, CrashKind::PowerLoss] {
        let run_with_crash = |operation_index| {
            run_simulation(operation_index, async |simulation| {
                let peers = simulation
                    .add_configured_peers(5, |config| config.store.log_file_bytes = 4 << 10)
                    .await;
                let (peer, mut records) = (&peers[4], simulation.create_records(40, 100));
                peers[0].save_records(&records).await;
                let has_records = || peer.count_missing_records(&records) == 0;
                simulation
                    .wait_until("the peer has the records", CONVERGENCE_TIMEOUT, has_records)
                    .await;
                sleep(Duration::from_secs(5)).await;
                peer.schedule_crash(operation_index, kind);
                records.extend(task(&simulation, peer).await);
                peer.disk().cancel_crash();
                let has_crashed = peer.is_stopped();

                let restarted = peer.start().await;
                simulation.wait_until_complete().await;
                assert_eq!(peer.count_missing_records(&records), 0);
                assert_eq!(restarted.get_status().store.damaged_record_count, 0);
                assert_eq!(
                    restarted.leave_network(CONVERGENCE_TIMEOUT).await,
                    LeaveProgress::default()
                );
                let has_converged = || {
                    peers
                        .iter()
                        .all(|peer| peer.count_missing_records(&records) == 0)
                };
                simulation
                    .wait_until("no record is missing", CONVERGENCE_TIMEOUT, has_converged)
                    .await;
                has_crashed
            })
        };
        let operation_count = (0..).find(|&index| !run_with_crash(index)).unwrap();
        println!("{kind:?}: {operation_count} operations");
        assert!(operation_count >= min_operation_count);
    }
}

#[test]
fn author_recovers_from_a_crash_in_a_write() {
    check_every_crash_point(8, async |simulation, peer| {
        let records = simulation.create_records(20, 100);
        let encoded = records
            .iter()
            .map(|record| record.bytes().clone())
            .collect();
        let response =
            peer.call_peer(async move |peer| peer.write_records(encoded, WRITE_TIMEOUT).await);
        let Some(Ok(results)) = response.await else {
            return Vec::new();
        };
        assert!(
            results
                .iter()
                .all(|result| result.status == PeerWriteStatus::Saved)
        );
        sleep(Duration::from_secs(3)).await;
        records
    });
}

#[test]
fn replica_recovers_from_a_crash_in_a_write() {
    check_every_crash_point(8, async |simulation, _| {
        let records = simulation.create_records(20, 100);
        simulation.get_peers()[0].save_records(&records).await;
        sleep(Duration::from_secs(3)).await;
        records
    });
}

#[test]
fn peer_recovers_from_a_crash_in_a_start_catch_up_or_snapshot() {
    check_every_crash_point(20, async |simulation, peer| {
        peer.kill();
        let records = simulation.create_records(20, 100);
        simulation.get_peers()[0].save_records(&records).await;
        let _ = peer.try_start().await;
        sleep(Duration::from_secs(3)).await;
        records
    });
}

#[test]
fn peer_recovers_from_a_crash_in_a_handoff_or_compaction() {
    check_every_crash_point(40, async |_, peer| {
        peer.call_peer(async |peer| peer.leave_network(CONVERGENCE_TIMEOUT).await)
            .await;
        sleep(Duration::from_secs(10)).await;
        Vec::new()
    });
}
