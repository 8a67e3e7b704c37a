//! Stores that were complete once, and return while the newer stores are offline.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{ChunkState, RecordId, VerifiedRecord};
use lumen_peer::reads::ReadError;
use lumen_peer::slice::LeaveProgress;
use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

/// Exceeds the hour for which the loss of many neighbors prevents `not_found`.
const SUSPICION_WAIT: Duration = Duration::from_mins(70);

async fn start_peers(peers: &[SimulatedPeer]) {
    join_all(peers.iter().map(SimulatedPeer::start)).await;
}

async fn assert_read_error(peers: &[SimulatedPeer], id: RecordId, expected: ReadError) {
    for peer in peers {
        let result = peer.peer().read_record(id).await;
        assert_eq!(result.as_ref(), Err(&expected), "peer-{}", peer.index());
    }
}

/// Starts `holders`, after which `peers` must find `record` and confirm an absence at its address.
async fn assert_recovery(
    peers: &[SimulatedPeer],
    holders: &[SimulatedPeer],
    record: &VerifiedRecord,
) {
    start_peers(holders).await;
    sleep(Duration::from_mins(10)).await;
    assert!(peers[0].peer().read_record(record.id()).await.is_ok());
    let mut absent_id = record.id();
    absent_id.0[31] ^= 1;
    assert_read_error(peers, absent_id, ReadError::NotFound).await;
}

#[test]
fn old_disk_images_do_not_count_toward_a_majority() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(5).await;
        sleep(Duration::from_mins(5)).await;
        let images = [0, 1].map(|index| peers[index].disk().clone_image());
        sleep(Duration::from_mins(30)).await;
        peers[2].kill();
        let records = simulation.create_records(1, 100);
        peers[4].save_records(&records).await;
        peers.iter().for_each(SimulatedPeer::kill);
        for (peer, image) in peers.iter().zip(images) {
            peer.restore_disk(image);
        }

        let (returning, holders) = peers.split_at(3);
        start_peers(returning).await;
        sleep(Duration::from_mins(11)).await;
        assert_read_error(returning, records[0].id(), ReadError::Unavailable).await;
        assert_recovery(returning, holders, &records[0]).await;
    });
}

#[test]
fn majority_of_current_stores_recovers_after_a_long_outage() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(5).await;
        sleep(Duration::from_mins(30)).await;
        peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_hours(48)).await;
        start_peers(&peers[..3]).await;
        sleep(Duration::from_mins(3)).await;
        assert_read_error(&peers[..3], RecordId([7; 32]), ReadError::NotFound).await;
    });
}

/// A network that moved from its first 3 peers to later ones, which then stopped.
struct MovedNetwork {
    /// Restored from an image in which the first 3 peers hold the whole ring. It is stopped.
    restored: SimulatedPeer,
    /// The other 2 first peers, which had released their slices before `record` was saved.
    former_holders: Vec<SimulatedPeer>,
    /// The stopped peers, which have every copy of `record`.
    later_peers: Vec<SimulatedPeer>,
    record: VerifiedRecord,
}

impl MovedNetwork {
    async fn create(simulation: &Simulation) -> Self {
        let mut former_holders = simulation.add_peers(3).await;
        sleep(Duration::from_mins(5)).await;
        let restored = former_holders.pop().unwrap();
        let image = restored.disk().clone_image();
        let later_peers = simulation.add_peers(4).await;
        (later_peers[0].save_records(&simulation.create_records(10, 100))).await;
        sleep(Duration::from_mins(25)).await;
        for peer in &former_holders {
            let progress = peer.peer().leave_network(Duration::from_mins(1)).await;
            assert_eq!(progress, LeaveProgress::default());
            peer.shut_down().await;
        }
        let record = simulation.create_records(1, 100).remove(0);
        (later_peers[0].save_records(std::slice::from_ref(&record))).await;
        sleep(Duration::from_mins(11)).await;
        restored.restore_disk(image);
        later_peers.iter().for_each(SimulatedPeer::kill);
        start_peers(&former_holders).await;
        Self {
            restored,
            former_holders,
            later_peers,
            record,
        }
    }

    async fn assert_unavailable(&self, expected_state: ChunkState) {
        let peers = [
            &self.former_holders[..],
            std::slice::from_ref(&self.restored),
        ]
        .concat();
        assert_read_error(&peers, self.record.id(), ReadError::Unavailable).await;
        let slice = self.restored.peer().watch_slice().borrow().clone();
        assert_eq!(
            slice.get_state_at(self.record.address()),
            Some(expected_state)
        );
    }
}

#[test]
fn old_disk_image_confirms_no_absence_in_a_range_that_has_moved() {
    run_simulation(3, async |simulation| {
        let network = MovedNetwork::create(&simulation).await;
        network.restored.start().await;
        sleep(SUSPICION_WAIT).await;
        network.assert_unavailable(ChunkState::Partial).await;
        sleep(Duration::from_hours(24)).await;
        network.assert_unavailable(ChunkState::Complete).await;
        assert_recovery(
            &network.former_holders,
            &network.later_peers,
            &network.record,
        )
        .await;
    });
}

#[test]
fn old_disk_image_does_not_supply_a_missing_history() {
    run_simulation(3, async |simulation| {
        let network = MovedNetwork::create(&simulation).await;
        sleep(Duration::from_hours(25)).await;
        network.restored.start().await;
        sleep(Duration::from_mins(10)).await;
        network.assert_unavailable(ChunkState::Complete).await;
        assert_recovery(
            &network.former_holders,
            &network.later_peers,
            &network.record,
        )
        .await;
    });
}

#[test]
fn founder_image_without_neighbors_does_not_complete_newer_stores() {
    run_simulation(3, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        sleep(Duration::from_mins(6)).await;
        let image = founder.disk().clone_image();
        let peers = simulation.add_peers(6).await;
        sleep(Duration::from_mins(10)).await;
        founder.kill();
        founder.restore_disk(image);
        sleep(Duration::from_mins(30)).await;
        let (returning, holders) = peers.split_at(2);
        returning.iter().for_each(SimulatedPeer::kill);
        let records = simulation.create_records(1, 100);
        holders[1].save_records(&records).await;
        holders.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_mins(11)).await;

        start_peers(returning).await;
        sleep(Duration::from_mins(1)).await;
        founder.start().await;
        sleep(Duration::from_mins(1)).await;
        assert_read_error(returning, records[0].id(), ReadError::Unavailable).await;
        assert_recovery(returning, holders, &records[0]).await;
    });
}
