//! Voters that refuse requests because of a backlog.

use std::time::Duration;

use lumen_core::ChunkState;
use lumen_net::{PeerAddress, Service};
use lumen_sim::{MockPeer, SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

const DATAGRAMS_PER_SECOND: f64 = 200.0;
/// Long enough for requests to be answered with `Busy`, and too short for packets to be dropped.
const BACKLOG: Duration = Duration::from_millis(700);

/// Keeps the queuing delay of the machine of `peer` at [`BACKLOG`].
async fn sustain_backlog(simulation: Simulation, peer: SimulatedPeer) {
    let (network, sender) = (simulation.network(), MockPeer::start(&simulation));
    let address = PeerAddress::new(peer.peer_id(), vec![peer.address()]);
    network.set_machine_capacity(peer.machine(), DATAGRAMS_PER_SECOND);
    loop {
        if network.get_machine_load(peer.machine()).1 < BACKLOG {
            // An empty `Push`, which has no response.
            let sending =
                (sender.network).send_notification(&address, Service::Membership, &[3u8, 0]);
            sending.await.unwrap();
        }
        sleep(Duration::from_millis(4)).await;
    }
}

/// Each quorum needs the busy voter, so the new peer's catch-up and probes find none.
#[test]
fn busy_voter_is_not_reported_as_missing() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(9).await;
        sleep(Duration::from_secs(60)).await;
        tokio::spawn(sustain_backlog(simulation.clone(), peers[4].clone()));
        sleep(Duration::from_secs(10)).await;
        // Otherwise the busy voter would replace the dead ones, because it does not refuse its own requests.
        (peers[4].process()).set_disk_latency(Duration::from_secs(600));
        peers[5..].iter().for_each(SimulatedPeer::kill);
        let new_peer = simulation.add_peer(simulation.allocate_machine()).await;
        for _ in 0..120 {
            sleep(Duration::from_secs(1)).await;
            for peer in peers[..4].iter().chain([&new_peer]) {
                let problems = peer.peer().get_status().problems;
                let has_loss = problems.iter().any(|it| it.code == "possible_loss");
                assert!(!has_loss, "peer-{}: {problems:?}", peer.index());
            }
        }
        assert_eq!(new_peer.peer().get_status().state, ChunkState::Partial);
    });
}
