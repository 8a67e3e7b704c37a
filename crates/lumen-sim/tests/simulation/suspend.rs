//! A machine's suspend, which stops its monotonic clock. All peers share tokio's clock, so the tests
//! step every wall clock forward instead, which is what the resumed machine observes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lumen_core::{ChunkState, Timestamp};
use lumen_peer::Clock;
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use tokio::time::{Instant, sleep};

const DAY_US: i64 = 86_400_000_000;

fn advance_wall_clocks(simulation: &Simulation, step_us: i64) {
    for peer in simulation.get_peers() {
        let clock = simulation.get_clock(peer.machine());
        clock.set_offset_us(clock.get_offset_us() + step_us);
    }
}

fn get_wall_time(simulation: &Simulation, peer: &SimulatedPeer) -> Timestamp {
    simulation.get_clock(peer.machine()).get_time()
}

#[test]
fn resumed_peer_with_stale_connections_finds_a_record_saved_during_its_suspend() {
    run_simulation(1, async |simulation| {
        let mut peers = simulation.add_peers(6).await;
        sleep(Duration::from_mins(2)).await;
        let resumed_peer = peers.pop().unwrap();
        resumed_peer.suspend();
        let suspended_at = Instant::now();
        peers.iter().for_each(SimulatedPeer::kill);
        advance_wall_clocks(&simulation, DAY_US);
        join_all(peers.iter().map(SimulatedPeer::start)).await;
        let author = peers[0].peer();
        let write = author.write_payload(Bytes::from("payload"), None, Duration::from_secs(18));
        let id = write.await.unwrap().id;
        assert!(peers.iter().filter(|peer| peer.has_record(id)).count() > 3);
        // From 20 s on, the gap in the monotonic clock would start an epoch by itself.
        assert!(suspended_at.elapsed() < Duration::from_secs(15));

        resumed_peer.resume();
        let get_state = || resumed_peer.peer().get_status().state;
        assert_eq!(get_state(), ChunkState::Syncing);
        assert!(resumed_peer.peer().read_record(id).await.is_ok());
        let is_complete = || get_state() == ChunkState::Complete;
        (simulation.wait_until("the peer is complete", Duration::from_mins(1), is_complete)).await;
        assert!(resumed_peer.has_record(id));
    });
}

#[test]
fn write_between_two_suspends_is_not_dated_before_its_submission() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        sleep(Duration::from_mins(2)).await;
        (simulation.network()).partition_machines([peers[0].machine()], Direction::Both);
        advance_wall_clocks(&simulation, DAY_US);
        let submitted_at = get_wall_time(&simulation, &peers[0]);
        let author = peers[0].peer();
        let write = author.write_payload(Bytes::from("payload"), None, Duration::ZERO);
        let second_suspend = async {
            sleep(Duration::from_secs(5)).await;
            advance_wall_clocks(&simulation, DAY_US);
        };
        let (result, ()) = tokio::join!(biased; write, second_suspend);

        let record = author.read_record(result.unwrap().id).await.unwrap();
        let expected = submitted_at..=get_wall_time(&simulation, &peers[0]);
        assert!(
            expected.contains(&record.timestamp()),
            "timestamp {:?} is outside {expected:?}",
            record.timestamp()
        );
    });
}

/// The jump of the author's wall clock is the sum of the suspend and of a step in either direction.
#[test]
fn true_time_is_admitted_after_a_suspend_during_which_the_own_clock_was_set() {
    const SUSPEND: Duration = Duration::from_mins(20);
    for (offset_before_us, offset_after_us) in [(DAY_US, 0), (0, DAY_US), (0, -DAY_US)] {
        run_simulation(1, async |simulation| {
            let peers = simulation.add_peers(12).await;
            let (author, clock) = (peers[0].peer(), simulation.get_clock(peers[0].machine()));
            clock.set_offset_us(offset_before_us);
            sleep(Duration::from_mins(2)).await;
            simulation.skip_time(SUSPEND);
            clock.set_offset_us(offset_after_us);
            assert_eq!(author.get_status().state, ChunkState::Syncing);

            let (now, timeout) = (simulation.get_true_time(), Duration::from_secs(30));
            let (present, future) = tokio::join!(
                author.write_payload(Bytes::from("present"), Some(now), timeout),
                author.write_payload(
                    Bytes::from("future"),
                    Some(now.saturating_add(SUSPEND)),
                    timeout
                ),
            );
            let (present, future) = (present.unwrap().status, future.unwrap().status);
            assert_eq!(present, PeerWriteStatus::Saved);
            assert!(matches!(future, PeerWriteStatus::Refused(_)), "{future:?}");
        });
    }
}

#[test]
fn write_is_repeated_at_once_after_a_clock_step_voids_its_attempt() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        sleep(Duration::from_mins(2)).await;
        let author = peers[0].peer();
        let write = author.write_payload(Bytes::from("payload"), None, Duration::from_secs(3));
        let step = async {
            sleep(Duration::from_millis(50)).await;
            (simulation.get_clock(peers[0].machine())).set_offset_us(-DAY_US);
        };
        let (result, ()) = tokio::join!(biased; write, step);
        assert_eq!(result.unwrap().status, PeerWriteStatus::Saved);
    });
}

#[test]
fn pause_of_both_clocks_causes_no_refusal_and_starts_an_epoch() {
    const PAUSE: Duration = Duration::from_secs(400);
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(12).await;
        sleep(Duration::from_mins(2)).await;
        simulation.skip_time(PAUSE);
        (simulation.get_clock(peers[0].machine())).set_offset_us(-(PAUSE.as_micros() as i64));

        let (author, now) = (peers[0].peer(), simulation.get_true_time());
        let timeout = Duration::from_secs(30);
        let (result, ()) = tokio::join!(
            author.write_payload(Bytes::from("present"), Some(now), timeout),
            async {
                let deadline = Instant::now() + Duration::from_secs(10);
                while author.get_status().state != ChunkState::Syncing {
                    assert!(Instant::now() < deadline, "the pause started no epoch");
                    sleep(Duration::from_millis(10)).await;
                }
            }
        );
        assert_eq!(result.unwrap().status, PeerWriteStatus::Saved);
    });
}

/// The median steps back by 70 s, which leaves the saved records beyond the joiner's timestamp limit.
#[test]
fn joiner_is_not_complete_without_saved_records_beyond_its_timestamp_limit() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let timestamp = (simulation.get_true_time()).saturating_add(Duration::from_secs(295));
        let author = peers[0].peer();
        let write = author.write_payload("ahead".into(), Some(timestamp), Duration::from_secs(30));
        let result = write.await.unwrap();
        assert_eq!(result.status, PeerWriteStatus::Saved);
        advance_wall_clocks(&simulation, -70_000_000);
        sleep(Duration::from_secs(15)).await;

        let joiner = simulation.create_peer(simulation.allocate_machine());
        joiner.start().await;
        let is_complete = || joiner.peer().get_status().state == ChunkState::Complete;
        (simulation.wait_until(
            "the joiner is complete",
            Duration::from_mins(2),
            is_complete,
        ))
        .await;
        assert!(joiner.has_record(result.id));
    });
}
