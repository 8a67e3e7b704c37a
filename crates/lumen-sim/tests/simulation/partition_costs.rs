//! The packets of a partition and its heal, in a ring of several known ranges under the design's write load.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_sim::{Direction, HostKind, LinkProfile, Simulation, WRITE_TIMEOUT, run_simulation};
use rand::seq::IndexedRandom;
use tokio::time::sleep;

const PEER_COUNT: usize = 160;
/// 3,000 writes per second over 40,000 peers.
const WRITE_INTERVAL: Duration = Duration::from_millis(40_000 / 3 / PEER_COUNT as u64);

/// Writes for `seconds`. Returns the packets per peer by their kind.
async fn measure_packets(simulation: &Simulation, seconds: u64) -> BTreeMap<String, f64> {
    let peers = simulation.get_peers();
    simulation.network().take_packet_kinds();
    for _ in 0..Duration::from_secs(seconds).div_duration_f64(WRITE_INTERVAL) as u32 {
        let records = vec![simulation.create_records(1, 300)[0].bytes().clone()];
        let peer = simulation.with_rng(|rng| peers.choose(rng).unwrap());
        drop(peer.call_peer(async |peer| drop(peer.write_records(records, WRITE_TIMEOUT).await)));
        sleep(WRITE_INTERVAL).await;
    }
    let kinds = simulation.network().take_packet_kinds().into_iter();
    let get_mean = |counts: [u64; 4]| counts.iter().sum::<u64>() as f64 / PEER_COUNT as f64;
    kinds.map(|(kind, it)| (kind, get_mean(it))).collect()
}

#[test]
fn partition_and_heal_cause_few_packets() {
    run_simulation(1, async |simulation| {
        let network = simulation.network();
        network.set_default_link_profile(LinkProfile::HOME);
        for machine in 0..PEER_COUNT {
            network.set_host_kind(machine, HostKind::from_index(machine));
        }
        simulation.set_replication(8);
        simulation.add_peers(PEER_COUNT).await;
        sleep(Duration::from_secs(60)).await;
        measure_packets(&simulation, 20).await;
        network.partition_machines(0..PEER_COUNT / 2, Direction::Both);
        let partition = measure_packets(&simulation, 60).await;
        network.heal_partitions();
        let heal = measure_packets(&simulation, 30).await;
        for (name, packet_count, max_count) in [
            ("look-ups", partition["membership#4"], 75.0),
            ("unsubscriptions", partition["membership#6"], 12.0),
            ("probes after the heal", heal["voting#0"], 75.0),
        ] {
            assert!(packet_count <= max_count, "{name}: {packet_count} packets");
        }
        for peer in simulation.get_peers() {
            assert!(peer.peer().get_status().pending_write_count <= 2);
        }
    });
}
