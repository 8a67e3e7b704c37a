//! Saved records that are denied. In each schedule, the reader cannot tell that from a true absence.

use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_peer::reads::ReadError;
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

const SETTLING_DURATION: Duration = Duration::from_secs(60);

async fn add_settled_peers(simulation: &Simulation, count: usize) -> Vec<SimulatedPeer> {
    let peers = simulation.add_peers(count).await;
    sleep(SETTLING_DURATION).await;
    peers
}

async fn save_new_records(simulation: &Simulation, author: &SimulatedPeer) -> Vec<VerifiedRecord> {
    let records = simulation.create_records(10, 100);
    author.save_records(&records).await;
    records
}

async fn assert_not_denied(reader: &SimulatedPeer, records: &[VerifiedRecord]) {
    sleep(SETTLING_DURATION).await;
    for record in records {
        let error = reader.peer().read_record(record.id()).await.err();
        assert_ne!(error, Some(ReadError::NotFound), "a saved record is denied");
    }
}

#[test]
#[should_panic(expected = "a saved record is denied")]
fn known_issue_early_image_of_the_founder_denies_later_records() {
    run_simulation(1, async |simulation| {
        let founder = add_settled_peers(&simulation, 1).await.remove(0);
        let image = founder.disk().clone_image();
        let members = add_settled_peers(&simulation, 4).await;
        let records = save_new_records(&simulation, &members[0]).await;
        members
            .iter()
            .chain([&founder])
            .for_each(SimulatedPeer::kill);
        founder.restore_disk(image);
        founder.start().await;

        assert_not_denied(&founder, &records).await;
    });
}

#[test]
#[should_panic(expected = "a saved record is denied")]
fn known_issue_two_reverted_disks_among_six_voters_hide_records() {
    run_simulation(1, async |simulation| {
        let peers = add_settled_peers(&simulation, 6).await;
        let images = [0, 1].map(|index| peers[index].disk().clone_image());
        peers[2..4].iter().for_each(SimulatedPeer::kill);
        let records = save_new_records(&simulation, &peers[4]).await;
        peers.iter().for_each(SimulatedPeer::kill);
        std::iter::zip(&peers, images).for_each(|(peer, image)| peer.restore_disk(image));
        for peer in &peers[..4] {
            peer.start().await;
        }

        assert_not_denied(&peers[2], &records).await;
    });
}

#[test]
#[should_panic(expected = "a saved record is denied")]
fn known_issue_recovered_side_of_a_partition_denies_the_records_of_the_other() {
    run_simulation(1, async |simulation| {
        let peers = add_settled_peers(&simulation, 9).await;
        let machines = peers[..4].iter().map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        let records = save_new_records(&simulation, &peers[4]).await;
        sleep(SETTLING_DURATION).await;
        peers[0].force_recovery().await;

        assert_not_denied(&peers[0], &records).await;
    });
}

#[test]
#[should_panic(expected = "a saved record is denied")]
fn known_issue_recovery_denies_a_record_whose_copies_are_all_offline() {
    run_simulation(1, async |simulation| {
        let peers = add_settled_peers(&simulation, 9).await;
        peers[..4].iter().for_each(SimulatedPeer::kill);
        let records = save_new_records(&simulation, &peers[4]).await;
        peers[4..].iter().for_each(SimulatedPeer::kill);
        for peer in &peers[..4] {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        peers[0].force_recovery().await;

        assert_not_denied(&peers[0], &records).await;
    });
}

#[test]
#[should_panic(expected = "a saved write is unknown")]
fn known_issue_reverted_author_forgets_the_status_of_a_saved_write() {
    run_simulation(1, async |simulation| {
        let author = add_settled_peers(&simulation, 9).await.remove(1);
        let image = author.disk().clone_image();
        let records = save_new_records(&simulation, &author).await;
        author.kill();
        author.restore_disk(image);
        let peer = author.start().await;
        sleep(SETTLING_DURATION).await;

        let result = peer.get_write_result(records[0].id()).await;
        assert!(!matches!(result, Ok(None)), "a saved write is unknown");
    });
}
