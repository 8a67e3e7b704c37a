//! A read of a record asks a quorum for its retractions, and says if none answered.

use std::time::Duration;

use lumen_core::{RecordId, Retraction, VerifiedRecord};
use lumen_peer::reads::ReadError;
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use tokio::time::{Instant, sleep};

use super::{assert_withdrawn, create_pairs, sign_retraction};
use crate::catch_up::append_records;

/// Each of the 9 peers is a complete voter of every address.
pub(super) async fn start_voters(simulation: &Simulation) -> Vec<SimulatedPeer> {
    let peers = simulation.add_peers(9).await;
    sleep(Duration::from_secs(1200)).await;
    peers
}

/// Returns whether the read is confirmed, and its duration.
async fn time_read(peer: &SimulatedPeer, record: &VerifiedRecord) -> (bool, Duration) {
    let started_at = Instant::now();
    let found = peer.peer().find_record(record.id()).await.unwrap();
    assert_eq!(found.record, **record);
    (found.is_confirmed, started_at.elapsed())
}

#[test]
fn complete_holder_that_lags_returns_no_withdrawn_record() {
    for is_matched in [true, false] {
        run_simulation(1, async |simulation| {
            let peers = start_voters(&simulation).await;
            let [records, retractions] = create_pairs(&simulation, 3);
            // The quorum of the retractions need not have their targets.
            let convert = |it: &VerifiedRecord| match is_matched {
                true => it.clone(),
                false => it.to_unmatched_form(),
            };
            append_records(&peers[..4], &records);
            append_records(
                &peers[4..],
                &Vec::from_iter(retractions.iter().map(convert)),
            );
            assert_withdrawn(&peers[0], &retractions).await;
            assert!(!records.iter().any(|it| peers[0].has_record(it.id())));
        });
    }
}

#[test]
fn record_is_returned_as_unconfirmed_without_a_quorum() {
    run_simulation(2, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 2);
        append_records(&peers, &records);
        assert!(time_read(&peers[0], &records[0]).await.0);
        peers[8].peer().set_paused(true);
        let (is_confirmed, duration) = time_read(&peers[8], &records[0]).await;
        assert!(
            !is_confirmed && duration < Duration::from_millis(100),
            "{duration:?}"
        );

        for minority in [&peers[..2], &peers[2..3]] {
            let machines = minority.iter().map(SimulatedPeer::machine);
            (simulation.network()).partition_machines(machines, Direction::Both);
        }
        let (is_confirmed, duration) = time_read(&peers[0], &records[0]).await;
        assert!(
            !is_confirmed && duration < Duration::from_secs(4),
            "{duration:?}"
        );
        append_records(&peers[1..2], &retractions[1..]);
        let expected = ReadError::UnconfirmedWithdrawal(vec![retractions[1].clone().into_record()]);
        assert_eq!(
            peers[0].peer().read_record(records[1].id()).await,
            Err(expected)
        );

        sleep(Duration::from_secs(120)).await;
        let (is_confirmed, duration) = time_read(&peers[2], &records[0]).await;
        assert!(
            !is_confirmed && duration < Duration::from_millis(100),
            "{duration:?}"
        );
    });
}

#[test]
#[should_panic(expected = "a withdrawn record is returned")]
fn known_issue_minority_returns_a_withdrawn_record() {
    run_simulation(2, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 1);
        append_records(&peers, &records);
        let machines = peers[..2].iter().map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        peers[8].save_records(&retractions).await;

        let result = peers[0].peer().find_record(records[0].id()).await;
        assert!(result.is_err(), "a withdrawn record is returned");
    });
}

#[test]
fn retractions_by_other_keys_leave_a_record_confirmed() {
    run_simulation(3, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 1);
        let sign_foreign = |_| sign_retraction(&simulation.create_key(), &records[0]);
        let foreign = (0..600).map(sign_foreign).map(|it| it.to_unmatched_form());
        append_records(&peers, &Vec::from_iter(foreign));
        append_records(&peers[..4], &records);
        assert!(time_read(&peers[0], &records[0]).await.0);
        append_records(&peers[4..], &[retractions[0].to_unmatched_form()]);
        assert_withdrawn(&peers[0], &retractions).await;
    });
}

#[test]
fn withdrawn_record_has_a_second_retraction_that_no_store_has_matched() {
    run_simulation(4, async |simulation| {
        let peers = start_voters(&simulation).await;
        let (key, timestamp) = (simulation.create_key(), simulation.get_true_time());
        let target = VerifiedRecord::sign(&key, timestamp, b"orchid")
            .unwrap()
            .id();
        let [first, second] = [None, Some(RecordId([7; 32]))].map(|successor| {
            VerifiedRecord::sign_retraction(&key, timestamp, Retraction { target, successor })
        });
        append_records(&peers[..4], std::slice::from_ref(&first));
        append_records(&peers[4..], &[second.to_unmatched_form()]);
        let mut expected = vec![first.into_record(), second.into_record()];
        expected.sort_by_key(|it| it.id());
        let result = peers[0].peer().read_record(target).await;
        assert_eq!(result, Err(ReadError::Withdrawn(expected)));
    });
}

#[test]
fn withdrawal_with_more_retractions_than_a_response_holds_is_unconfirmed() {
    run_simulation(1, async |simulation| {
        let peers = start_voters(&simulation).await;
        let (key, target) = (simulation.create_key(), RecordId([7; 32]));
        let timestamp = simulation.create_records(1, 1)[0].timestamp();
        let retractions = Vec::from_iter((0..257).map(|index: u32| {
            let successor = Some(RecordId(std::array::from_fn(|it| {
                index.to_be_bytes()[it % 4]
            })));
            VerifiedRecord::sign_retraction(&key, timestamp, Retraction { target, successor })
        }));
        // The reader lacks them, as one that is no holder does.
        append_records(&peers[1..], &retractions[..256]);
        let result = peers[0].peer().find_record(target).await;
        assert!(matches!(result, Err(ReadError::Withdrawn(found)) if found.len() == 256));

        append_records(&peers[1..], &retractions[256..]);
        let result = peers[0].peer().find_record(target).await;
        assert!(
            matches!(result, Err(ReadError::UnconfirmedWithdrawal(_))),
            "a truncated list of retractions is confirmed"
        );
    });
}
