//! One mock holder that blocks a catch-up, although all other holders are complete.

use std::time::Duration;

use lumen_core::ChunkState;
use lumen_net::{Service, Stream};
use lumen_sim::{SimulatedPeer, run_simulation};
use tokio::time::sleep;

use crate::reads::silent_holders::start_mock_holder;

async fn stall_stream(_stream: Stream) {
    std::future::pending().await
}

/// The state of a peer `duration` after its restart, beside one holder that stalls sync rounds.
fn measure_state_after_restart(lost_count: usize, duration: Duration) -> ChunkState {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(10).await;
        let _mock = start_mock_holder(&simulation, Service::Sync, stall_stream).await;
        sleep(Duration::from_secs(60)).await;
        peers[..lost_count].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        let peer = peers[9].start().await;
        sleep(duration).await;
        peer.get_status().state
    })
}

#[test]
#[should_panic(expected = "the peer is not complete after 30 s, and lost_count is 2")]
fn known_issue_stalling_holder_delays_a_catch_up_after_two_losses() {
    for lost_count in [0, 2] {
        assert_eq!(
            measure_state_after_restart(lost_count, Duration::from_secs(30)),
            ChunkState::Complete,
            "the peer is not complete after 30 s, and lost_count is {lost_count}"
        );
    }
}

#[test]
fn losses_that_a_source_reported_expire() {
    assert_eq!(
        measure_state_after_restart(2, Duration::from_mins(14)),
        ChunkState::Complete,
        "the losses still count after 15 minutes"
    );
}
