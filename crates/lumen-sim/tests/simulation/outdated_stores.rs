//! Stores that were complete once, and return while the newer stores are offline.

mod log_extents;
mod recent_images;
mod witnesses;

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{ChunkState, RecordId, VerifiedRecord};
use lumen_peer::reads::ReadError;
use lumen_peer::repair::LeaveProgress;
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
fn majority_recovers_after_a_short_outage_and_only_all_holders_after_a_long_one() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(5).await;
        sleep(Duration::from_mins(30)).await;
        peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_mins(5)).await;
        start_peers(&peers[..4]).await;
        sleep(Duration::from_mins(3)).await;
        assert_read_error(&peers[..4], RecordId([7; 32]), ReadError::NotFound).await;

        peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_hours(48)).await;
        start_peers(&peers[..3]).await;
        sleep(Duration::from_mins(3)).await;
        assert_read_error(&peers[..3], RecordId([7; 32]), ReadError::Unavailable).await;
        peers[3].start().await;
        sleep(Duration::from_secs(10)).await;
        assert_read_error(&peers[..4], RecordId([7; 32]), ReadError::NotFound).await;
    });
}

#[test]
fn loss_of_half_of_the_machines_prevents_not_found_until_one_operator_accepts_it() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(8).await;
        sleep(Duration::from_mins(5)).await;
        let (survivors, lost_peers) = peers.split_at(4);
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(SUSPICION_WAIT).await;
        assert_read_error(survivors, RecordId([7; 32]), ReadError::Unavailable).await;
        let report = survivors[0].force_recovery().await;
        assert!(report.was_partition_suspected);
        assert_read_error(survivors, RecordId([7; 32]), ReadError::NotFound).await;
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

    async fn assert_recovery(&self) {
        assert_recovery(&self.former_holders, &self.later_peers, &self.record).await;
    }

    async fn assert_unavailable(&self) {
        let peers = [
            &self.former_holders[..],
            std::slice::from_ref(&self.restored),
        ]
        .concat();
        assert_read_error(&peers, self.record.id(), ReadError::Unavailable).await;
        let slice = self.restored.peer().watch_slice().borrow().clone();
        assert_eq!(
            slice.get_state_at(self.record.address()),
            Some(ChunkState::Partial)
        );
    }
}

#[test]
fn old_disk_image_confirms_no_absence_in_a_range_that_has_moved() {
    run_simulation(3, async |simulation| {
        let network = MovedNetwork::create(&simulation).await;
        network.restored.start().await;
        sleep(SUSPICION_WAIT).await;
        network.assert_unavailable().await;
        sleep(Duration::from_hours(24)).await;
        network.assert_unavailable().await;
        network.assert_recovery().await;
    });
}

#[test]
fn old_disk_image_does_not_supply_a_missing_history() {
    run_simulation(3, async |simulation| {
        let network = MovedNetwork::create(&simulation).await;
        sleep(Duration::from_hours(25)).await;
        network.restored.start().await;
        sleep(Duration::from_mins(10)).await;
        network.assert_unavailable().await;
        network.assert_recovery().await;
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

/// A stopped network whose first peers went offline long before the others.
struct StoppedNetwork {
    /// 3 of the 5 members of their own, outdated holder set.
    former_holders: Vec<SimulatedPeer>,
    /// Stopped just before `record` was saved. Its holder set names itself and `last_holders`.
    newer_peer: SimulatedPeer,
    /// The 4 peers that have every copy of `record`.
    last_holders: Vec<SimulatedPeer>,
    record: VerifiedRecord,
}

impl StoppedNetwork {
    async fn create(simulation: &Simulation) -> Self {
        let former_holders = simulation.add_peers(3).await;
        let mut last_holders = simulation.add_peers(2).await;
        let newer_peer = last_holders.pop().unwrap();
        sleep(Duration::from_mins(10)).await;
        former_holders.iter().for_each(SimulatedPeer::kill);
        sleep(SUSPICION_WAIT).await;
        last_holders.extend(simulation.add_peers(3).await);
        sleep(Duration::from_mins(10)).await;
        newer_peer.kill();
        let record = simulation.create_records(1, 100).remove(0);
        (last_holders[0].save_records(std::slice::from_ref(&record))).await;
        last_holders.iter().for_each(SimulatedPeer::kill);
        Self {
            former_holders,
            newer_peer,
            last_holders,
            record,
        }
    }

    /// Starts `former_holders` after a week, and then runs `newer_peer` for 3 s.
    async fn restart_without_last_holders(&self) {
        sleep(Duration::from_hours(7 * 24)).await;
        start_peers(&self.former_holders).await;
        sleep(SUSPICION_WAIT).await;
        self.newer_peer.start().await;
        sleep(Duration::from_secs(3)).await;
    }
}

#[test]
fn recovered_outdated_stores_do_not_complete_a_newer_store() {
    run_simulation(3, async |simulation| {
        let network = StoppedNetwork::create(&simulation).await;
        network.restart_without_last_holders().await;
        let readers = std::slice::from_ref(&network.newer_peer);
        for delay in [Duration::from_mins(1), SUSPICION_WAIT] {
            sleep(delay).await;
            assert_read_error(readers, network.record.id(), ReadError::Unavailable).await;
        }
        assert_recovery(readers, &network.last_holders, &network.record).await;
    });
}

#[test]
fn newer_store_prevents_a_recovery_from_outdated_stores() {
    run_simulation(3, async |simulation| {
        let network = StoppedNetwork::create(&simulation).await;
        sleep(Duration::from_hours(7 * 24)).await;
        let returning = [network.former_holders, vec![network.newer_peer]].concat();
        start_peers(&returning).await;
        sleep(SUSPICION_WAIT).await;
        assert_read_error(&returning, network.record.id(), ReadError::Unavailable).await;
        assert_recovery(&returning, &network.last_holders, &network.record).await;
    });
}

#[test]
fn store_completes_at_once_after_churn_replaced_all_recorded_holders() {
    run_simulation(3, async |simulation| {
        let network = StoppedNetwork::create(&simulation).await;
        start_peers(&network.last_holders).await;
        sleep(Duration::from_mins(5)).await;
        start_peers(&network.former_holders).await;
        for peer in &network.last_holders {
            sleep(Duration::from_mins(20)).await;
            peer.shut_down().await;
        }
        sleep(SUSPICION_WAIT).await;
        network.former_holders.iter().for_each(SimulatedPeer::kill);

        network.restart_without_last_holders().await;
        let peer = network.newer_peer.peer();
        let slice = peer.watch_slice().borrow().clone();
        let state = slice.get_state_at(network.record.address());
        assert_eq!(state, Some(ChunkState::Complete));
        assert!(peer.read_record(network.record.id()).await.is_ok());
        sleep(Duration::from_mins(1)).await;
        let mut absent_id = network.record.id();
        absent_id.0[31] ^= 1;
        assert_read_error(&[network.newer_peer], absent_id, ReadError::NotFound).await;
    });
}

#[test]
fn founder_image_with_new_invitees_does_not_complete_a_newer_store() {
    run_simulation(3, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        sleep(Duration::from_mins(6)).await;
        let image = founder.disk().clone_image();
        let peers = simulation.add_peers(5).await;
        sleep(Duration::from_mins(30)).await;
        founder.kill();
        founder.restore_disk(image);
        let (returning, holders) = peers.split_at(1);
        returning[0].kill();
        let records = simulation.create_records(1, 100);
        holders[0].save_records(&records).await;
        holders.iter().for_each(SimulatedPeer::kill);

        founder.start().await;
        simulation.add_peers(2).await;
        sleep(Duration::from_mins(11)).await;
        start_peers(returning).await;
        for delay in [Duration::from_mins(1), SUSPICION_WAIT] {
            sleep(delay).await;
            assert_read_error(returning, records[0].id(), ReadError::Unavailable).await;
        }
        // The only store with evidence is still listed, so its silence proves nothing.
        returning[0].suspend();
        let result = founder.peer().read_record(records[0].id()).await;
        assert_eq!(result, Err(ReadError::Unavailable));
        returning[0].resume();
        assert_recovery(returning, holders, &records[0]).await;
    });
}
