//! Holders that stall a peer's rounds, and enter its view or advertise a longer slice during its check.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, PeerId, RING_LENGTH, Slice};
use lumen_net::{Service, Stream};
use lumen_peer::Peer;
use lumen_peer::membership::Membership;
use lumen_sim::{MockPeer, SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

use crate::catch_up::{append_records, wait_for_voters};
use crate::reads::silent_holders::start_mock_holder;

const TIMEOUT: Duration = Duration::from_secs(60);

/// A member that never answers the rounds of one peer.
struct StallingHolder {
    membership: Arc<Membership>,
    peer_id: PeerId,
    request_count: Arc<AtomicUsize>,
}

impl StallingHolder {
    /// Starts `holder_count` members with empty slices that stall the rounds of `initiator_id`.
    async fn start_group(
        simulation: &Simulation,
        holder_count: usize,
        initiator_id: PeerId,
    ) -> Vec<Self> {
        let mut holders = Vec::new();
        for index in 0..holder_count {
            let mock = MockPeer::start(simulation);
            let request_count = Arc::new(AtomicUsize::new(0));
            let counter = request_count.clone();
            let intercept_stream = move |stream: Stream| {
                if stream.service != Service::Sync || stream.remote_id != initiator_id {
                    return Some(stream);
                }
                counter.fetch_add(1, Ordering::Relaxed);
                tokio::spawn(async move {
                    sleep(TIMEOUT).await;
                    drop(stream);
                });
                None
            };
            let machine_id = format!("mock-{index}");
            let holder = Self {
                membership: (mock.join_ring(simulation, &machine_id, intercept_stream)).await,
                peer_id: mock.key.peer_id(),
                request_count,
            };
            holder.advertise_range(AddressRange::EMPTY);
            holders.push(holder);
        }
        holders
    }

    fn advertise_range(&self, range: AddressRange) {
        let slice = Slice::with_state(range, ChunkState::Partial);
        self.membership.advertise_slice(slice, RING_LENGTH);
    }

    fn get_request_count(&self) -> usize {
        self.request_count.load(Ordering::Relaxed)
    }
}

fn is_complete(peer: &Peer) -> bool {
    peer.get_status().state == ChunkState::Complete
}

#[test]
fn complete_includes_records_of_holders_that_appear_after_many_listings() {
    for listing_count in [4, 8, 9] {
        run_simulation(1, async |simulation| {
            let peers = simulation.add_peers(8).await;
            wait_for_voters(&simulation, 8).await;
            let (returning, replicas) = (&peers[2], &peers[3..]);
            let holders =
                StallingHolder::start_group(&simulation, listing_count + 2, returning.peer_id())
                    .await;
            let records = simulation.create_records(20, 100);
            // These are a quorum of the 8 voters.
            append_records(replicas, &records);
            peers[2..].iter().for_each(SimulatedPeer::kill);
            let (initial_holders, late_holders) = holders.split_at(3);
            for holder in initial_holders {
                holder.advertise_range(AddressRange::FULL);
            }
            sleep(Duration::from_secs(120)).await;

            let peer = returning.start().await;
            let has_request = || holders[0].get_request_count() > 0;
            (simulation.wait_until("a holder has a request", TIMEOUT, has_request)).await;
            for holder in late_holders {
                holder.advertise_range(AddressRange::FULL);
                sleep(Duration::from_secs(5)).await;
                assert!(!is_complete(&peer));
            }
            for replica in replicas {
                replica.start().await;
            }
            sleep(Duration::from_secs(1)).await;
            for holder in &holders[2..] {
                holder.advertise_range(AddressRange::EMPTY);
            }
            (simulation.wait_until("the peer is complete", TIMEOUT, || is_complete(&peer))).await;
            assert_eq!(returning.count_missing_records(&records), 0);
        });
    }
}

#[test]
fn stalling_holder_whose_slice_keeps_growing_does_not_delay_completion() {
    return_beside_a_growing_holder(true);
}

/// The founder's sole vote needs a ballot from every holder, so its handover must precede the mock.
#[test]
fn stalling_holder_that_joins_a_new_ring_blocks_no_catch_up() {
    return_beside_a_growing_holder(false);
}

fn return_beside_a_growing_holder(has_voters: bool) {
    run_simulation(2, async |simulation| {
        let returning = simulation.add_peers(5).await.remove(4);
        if has_voters {
            wait_for_voters(&simulation, 5).await;
        }
        let growing = StallingHolder::start_group(&simulation, 1, returning.peer_id())
            .await
            .remove(0);
        let start = growing.peer_id.position() & 0xf000_0000;
        returning.kill();
        growing.advertise_range(AddressRange::new(start, RING_LENGTH / 4));
        sleep(Duration::from_secs(120)).await;

        let peer = returning.start().await;
        for step in 0..100 {
            growing.advertise_range(AddressRange::new(start, RING_LENGTH / 4 + (step << 20)));
            sleep(Duration::from_millis(20)).await;
        }
        assert!(is_complete(&peer));
        assert!(growing.get_request_count() <= 1);
    });
}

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
fn stalling_holder_delays_no_catch_up_after_two_losses() {
    for lost_count in [0, 2] {
        assert_eq!(
            measure_state_after_restart(lost_count, Duration::from_secs(30)),
            ChunkState::Complete,
            "the peer is not complete after 30 s, and lost_count is {lost_count}"
        );
    }
}
