//! The packets of single writes and misses at the peak rate, in a home network.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::VerifiedRecord;
use lumen_peer::reads::ReadError;
use lumen_sim::{HostKind, LinkProfile, SimulatedPeer, Simulation, run_simulation};
use rand::seq::IndexedRandom;
use tokio::time::sleep;

const PEER_COUNT: usize = 60;
/// 3,000 requests per second over 40,000 peers.
const REQUEST_INTERVAL: Duration = Duration::from_millis(40_000 / 3 / PEER_COUNT as u64);
const REQUEST_COUNT: u32 = 200;

/// Sends requests through random peers. Returns the packets of all peers, per request.
async fn count_packets(
    simulation: &Simulation,
    send_request: impl AsyncFn(&SimulatedPeer, VerifiedRecord),
) -> f64 {
    let peers = simulation.get_peers();
    let sum_packets = || {
        let loads =
            (peers.iter()).map(|peer| simulation.network().get_machine_load(peer.machine()));
        loads.map(|(count, _)| count).sum::<u64>() / 2
    };
    let initial_count = sum_packets();
    let requests = (0..REQUEST_COUNT).map(async |index| {
        sleep(REQUEST_INTERVAL * index).await;
        let peer = simulation.with_rng(|rng| peers.choose(rng)).unwrap();
        send_request(peer, simulation.create_records(1, 300).remove(0)).await;
    });
    join_all(requests).await;
    (sum_packets() - initial_count) as f64 / f64::from(REQUEST_COUNT)
}

#[test]
fn write_and_miss_at_the_peak_rate_take_few_packets() {
    run_simulation(1, async |simulation| {
        (simulation.network()).set_default_link_profile(LinkProfile::HOME);
        for machine in 0..PEER_COUNT {
            (simulation.network()).set_host_kind(machine, HostKind::from_index(machine));
        }
        simulation.add_peers(PEER_COUNT).await;
        sleep(Duration::from_secs(150)).await;
        let idle_count = count_packets(&simulation, async |_, _| {}).await;
        let miss_count = count_packets(&simulation, async |peer, record| {
            let result = peer.call_peer(async move |peer| peer.read_record(record.id()).await);
            assert_eq!(result.await, Some(Err(ReadError::NotFound)));
        })
        .await;
        let write = async |peer: &SimulatedPeer, record| drop(peer.save_records(&[record]).await);
        // The first writes are not batched.
        count_packets(&simulation, write).await;
        let write_count = count_packets(&simulation, write).await;
        assert!(
            miss_count - idle_count <= 15.0,
            "{miss_count}, {idle_count}"
        );
        assert!(
            write_count - idle_count <= 35.0,
            "{write_count}, {idle_count}"
        );
    });
}
