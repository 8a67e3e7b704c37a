//! Membership, routing and network time, on peers without stores.

mod home_network;
mod liveness;
mod lookup;
mod network_time;
mod partition;
mod restart;
mod saturation;

use std::time::Duration;

use lumen_sim::Simulation;
use lumen_sim::scale::{MembershipPeer, MembershipRing};

/// The lowest replication parameter, with which 60 peers already exceed one known range.
const REPLICATION: u8 = 5;
const DAY_US: i64 = 86_400_000_000;

/// Starts `peer_count` peers and waits until their views are exact and their contacts stored.
async fn create_ring(simulation: &Simulation, peer_count: usize) -> MembershipRing {
    let mut ring = MembershipRing::new(simulation, REPLICATION);
    ring.add_peers(peer_count, Duration::from_secs(10)).await;
    ring.wait_until_exact(Duration::from_secs(20)).await;
    sleep_seconds(40).await;
    ring
}

async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

fn get_epoch(peer: &MembershipPeer) -> u64 {
    peer.membership.get_neighborhood().epoch
}

/// Runs `body` with seed 1, or with the seed in `LUMEN_TEST_SEED`.
fn run_test(body: impl AsyncFnOnce(Simulation)) {
    let seed = std::env::var("LUMEN_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    lumen_sim::run_simulation(seed, body);
}
