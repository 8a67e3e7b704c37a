//! What single writes cost in all peers together: datagrams, fsyncs and disk reads.

use std::time::Duration;

use futures::future::join_all;
use lumen_net::{Service, encode_batch};
use lumen_sim::mock_messages::{create_coordinator_role, create_direct_request};
use lumen_sim::{
    HostKind, LinkProfile, MockPeer, SimulatedPeer, Simulation, TRAFFIC_CLASS_NAMES, run_simulation,
};
use rand::seq::IndexedRandom;
use tokio::time::sleep;

const PEER_COUNT: usize = 60;
/// 3,000 writes per second over 40,000 peers.
const WRITE_INTERVAL: Duration = Duration::from_millis(40_000 / 3 / PEER_COUNT as u64);
const WRITE_COUNT: u32 = 200;

async fn start_home_network(simulation: &Simulation) -> Vec<SimulatedPeer> {
    simulation.set_replication(12);
    (simulation.network()).set_default_link_profile(LinkProfile::HOME);
    for machine in 0..PEER_COUNT {
        (simulation.network()).set_host_kind(machine, HostKind::from_index(machine));
    }
    let peers = simulation.add_peers(PEER_COUNT).await;
    sleep(Duration::from_secs(150)).await;
    // The first writes are not batched.
    write_at_peak_rate(simulation, &peers).await;
    peers
}

async fn write_at_peak_rate(simulation: &Simulation, authors: &[SimulatedPeer]) {
    let records = simulation.create_records(WRITE_COUNT as usize, 200);
    let writes = (0..).zip(&records).map(async |(index, record)| {
        sleep(WRITE_INTERVAL * index).await;
        let author = simulation.with_rng(|rng| authors.choose(rng)).unwrap();
        author.save_records(std::slice::from_ref(record)).await;
    });
    join_all(writes).await;
}

fn count_write_datagrams(simulation: &Simulation) -> u64 {
    let index = TRAFFIC_CLASS_NAMES.iter().position(|name| *name == "write");
    simulation.network().get_message_counts()[index.unwrap()].datagram_count
}

#[test]
fn pushed_records_share_the_fsyncs_of_acknowledged_ones() {
    run_simulation(1, async |simulation| {
        let peers = start_home_network(&simulation).await;
        let count_syncs = || -> u64 { peers.iter().map(|peer| peer.disk().get_sync_count()).sum() };
        let initial_count = count_syncs();
        write_at_peak_rate(&simulation, &peers).await;
        let sync_count = (count_syncs() - initial_count) as f64 / f64::from(WRITE_COUNT);
        assert!(sync_count <= 20.3, "sync_count is {sync_count}");
    });
}

#[test]
fn first_attempt_reads_no_record_from_the_disk() {
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(6).await;
        sleep(Duration::from_secs(20)).await;
        let initial_count = peers[0].disk().get_read_count();
        (peers[0].save_records(&simulation.create_records(1, 200))).await;
        assert_eq!(peers[0].disk().get_read_count(), initial_count);
    });
}

#[test]
fn hedges_of_a_coordinator_are_bounded_by_its_retry_budget() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(12).await;
        sleep(Duration::from_secs(60)).await;
        for peer in &peers[1..] {
            peer.process().set_disk_latency(Duration::from_secs(60));
        }
        let author = MockPeer::start(&simulation).network;
        let address = peers[0].peer().create_ticket().contacts.remove(0);
        let initial_count = count_write_datagrams(&simulation);
        for record in simulation.create_records(100, 20) {
            let mut request = create_direct_request(encode_batch([&*record]), true);
            request.role = create_coordinator_role();
            let sending = author.send_notification(&address, Service::Write, &request);
            sending.await.unwrap();
            sleep(Duration::from_millis(25)).await;
        }
        sleep(Duration::from_millis(400)).await;
        let datagram_count = count_write_datagrams(&simulation) - initial_count;
        // Each write takes 6 requests and a share of the pushes. Asking every voter would add 3.
        assert!(datagram_count <= 850, "datagram_count is {datagram_count}");
    });
}
