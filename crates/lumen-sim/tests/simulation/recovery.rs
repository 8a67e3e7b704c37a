//! Peers that reach no complete holder.

use std::time::Duration;

use lumen_core::{ChunkState, RecordId};
use lumen_peer::NetworkChoice;
use lumen_peer::reads::ReadError;
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

use crate::catch_up::append_records;

const ABSENT_ID: RecordId = RecordId([7; 32]);

async fn add_peer_with_ticket(simulation: &Simulation, inviter: &SimulatedPeer) -> SimulatedPeer {
    let ticket = inviter.peer().create_ticket();
    let peer = simulation.create_peer(simulation.allocate_machine());
    peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
    peer.start().await;
    peer
}

async fn assert_complete_and_unavailable(peers: &[SimulatedPeer], id: RecordId) {
    for peer in peers.iter().map(SimulatedPeer::peer) {
        assert_eq!(peer.get_status().state, ChunkState::Complete);
        assert_eq!(peer.read_record(id).await, Err(ReadError::Unavailable));
    }
}

#[test]
fn peers_that_never_joined_form_no_ring() {
    run_simulation(1, async |simulation| {
        let mut peers = simulation.add_peers(1).await;
        (simulation.network()).partition_machines([peers[0].machine()], Direction::Both);
        for index in 0..4 {
            peers.push(add_peer_with_ticket(&simulation, &peers[index]).await);
        }
        sleep(Duration::from_secs(120)).await;
        for peer in &peers[1..] {
            assert!(peer.peer().get_status().slice.is_empty());
        }
        simulation.network().heal_partitions();
        assert!(simulation.wait_until_complete().await < Duration::from_secs(120));
    });
}

#[test]
fn range_without_its_history_confirms_no_absence_until_a_holder_returns() {
    run_simulation(1, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        let records = simulation.create_records(1000, 100);
        append_records(std::slice::from_ref(&founder), &records);
        // The other peers join the ring, but the founder cannot read any record for them.
        founder.process().set_disk_latency(Duration::from_hours(1));
        let mut peers = Vec::new();
        for _ in 0..2 {
            peers.push(add_peer_with_ticket(&simulation, &founder).await);
        }
        sleep(Duration::from_secs(5)).await;
        (simulation.network()).partition_machines([founder.machine()], Direction::Both);
        sleep(Duration::from_hours(25)).await;
        assert_complete_and_unavailable(&peers, records[0].id()).await;

        let successors = [
            add_peer_with_ticket(&simulation, &peers[0]).await,
            add_peer_with_ticket(&simulation, &peers[1]).await,
        ];
        sleep(Duration::from_secs(30)).await;
        peers.iter().for_each(SimulatedPeer::kill);
        for _ in 0..2 {
            sleep(Duration::from_secs(600)).await;
            assert_complete_and_unavailable(&successors, records[0].id()).await;
            successors.iter().for_each(SimulatedPeer::kill);
            tokio::join!(successors[0].start(), successors[1].start());
        }

        sleep(Duration::from_secs(600)).await;
        simulation.network().heal_partitions();
        founder.start().await;
        sleep(Duration::from_secs(300)).await;
        for peer in &successors {
            assert_eq!(peer.count_missing_records(&records), 0);
            let result = peer.peer().read_record(ABSENT_ID).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
    });
}
