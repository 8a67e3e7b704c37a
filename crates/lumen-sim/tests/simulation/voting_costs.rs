//! The packets of the voting service while voters are silent.

use std::time::Duration;

use lumen_sim::{Direction, HostKind, LinkProfile, Simulation, run_simulation};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

const PEER_COUNT: usize = 100;
/// 3,000 writes and 2,000 reads per second over 40,000 peers.
const REQUEST_INTERVAL: Duration = Duration::from_millis(40_000 / 5 / PEER_COUNT as u64);

/// Runs the design's load for `duration`. Returns the packets of the voting service per peer and second.
async fn measure_voting_packets(simulation: &Simulation, duration: Duration) -> f64 {
    let peers = simulation.get_peers();
    simulation.network().take_packet_kinds();
    for _ in 0..duration.div_duration_f64(REQUEST_INTERVAL) as u32 {
        let record = simulation.create_records(1, 300).remove(0);
        let (peer, is_write) =
            simulation.with_rng(|rng| (peers.choose(rng).unwrap(), rng.random_ratio(3, 5)));
        drop(peer.call_peer(async move |peer| match is_write {
            true => drop(
                (peer.write_records(vec![record.bytes().clone()], Duration::from_secs(30))).await,
            ),
            false => drop(peer.read_record(record.id()).await),
        }));
        sleep(REQUEST_INTERVAL).await;
    }
    let kinds = simulation.network().take_packet_kinds();
    let counts = kinds.iter().filter(|it| it.0.starts_with("voting"));
    let packet_count: u64 = counts.flat_map(|it| it.1).sum();
    packet_count as f64 / PEER_COUNT as f64 / duration.as_secs_f64()
}

#[test]
fn partition_causes_few_voting_packets() {
    run_simulation(1, async |simulation| {
        (simulation.network()).set_default_link_profile(LinkProfile::HOME);
        for machine in 0..PEER_COUNT {
            (simulation.network()).set_host_kind(machine, HostKind::from_index(machine));
        }
        simulation.add_peers(PEER_COUNT).await;
        sleep(Duration::from_secs(60)).await;
        (simulation.network()).partition_machines(0..PEER_COUNT / 2, Direction::Both);
        let packet_rate = measure_voting_packets(&simulation, Duration::from_secs(30)).await;
        assert!(packet_rate <= 5.0, "{packet_rate} packets/s");
    });
}
