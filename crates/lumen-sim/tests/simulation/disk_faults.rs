//! Peers whose disks flip bytes, fail reads or fail as a whole.

mod failing_holders;
mod restores;
mod scrub;
mod unwritable_voters;

use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, VerifiedRecord};
use lumen_peer::repair::LeaveProgress;
use lumen_sim::checker::{DiskInspector, Observation, Property, check_history};
use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use lumen_store::Origin;
use tokio::time::sleep;

const LOG_NAME: &str = "records-0000000.log";
const CONVERGENCE_DURATION: Duration = Duration::from_secs(600);

/// Returns 5 peers that all hold one record. It has no author, whose audits would read it.
async fn replicate_record(simulation: &Simulation) -> (Vec<SimulatedPeer>, VerifiedRecord) {
    simulation.set_replication(5);
    let peers = simulation.add_peers(5).await;
    simulation.wait_until_complete().await;
    let mut records = simulation.create_records(1, 100);
    for peer in &peers {
        (peer.peer().store())
            .append_records(&records, Origin::Replica)
            .unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    (peers, records.remove(0))
}

/// An offset within the last record of the peer's first log file.
fn get_record_offset(peer: &SimulatedPeer) -> usize {
    peer.disk().read_files()[LOG_NAME].len() - 100
}

fn has_intact_copy(peer: &SimulatedPeer, record: &VerifiedRecord) -> bool {
    let inventory = DiskInspector::default().inspect_disk(&peer.disk());
    inventory.unwrap().valid_ids.contains(&record.id())
}

/// The `leave` starts after the checker's maximum age of a confirmation, and before the first scrub.
#[test]
fn leave_replaces_damaged_copies() {
    run_simulation(1, async |simulation| {
        let (peers, record) = replicate_record(&simulation).await;
        for peer in &peers {
            simulation.record_observation(Observation::IndexChanged {
                peer_id: peer.peer_id(),
                added_ids: vec![record.id().prefix()],
                removed_ids: Vec::new(),
            });
        }
        for peer in &peers[3..] {
            (peer.disk()).flip_bits(LOG_NAME, get_record_offset(peer) as u64, 1);
            let peer_id = peer.peer_id();
            simulation.record_observation(Observation::DiskDamaged { peer_id });
        }
        sleep(Duration::from_secs(65)).await;
        assert!(!peers[3..].iter().any(|peer| has_intact_copy(peer, &record)));
        let started_at = simulation.get_true_time();
        let progress = peers[1].peer().leave_network(CONVERGENCE_DURATION).await;
        assert_eq!(progress, LeaveProgress::default());
        let intact_holders = peers.iter().filter(|peer| has_intact_copy(peer, &record));
        simulation.record_observation(Observation::Left {
            peer_id: peers[1].peer_id(),
            started_at,
            copies: vec![(
                record.id(),
                intact_holders.map(SimulatedPeer::peer_id).collect(),
            )],
        });
        let mut violations = check_history(&simulation.take_history()).violations;
        violations.retain(|violation| violation.property == Property::Leave);
        assert!(violations.is_empty(), "{violations:?}");
    });
}

#[test]
fn peer_with_a_failed_disk_is_incomplete_and_confirms_nothing() {
    run_simulation(1, async |simulation| {
        let (peers, _) = replicate_record(&simulation).await;
        peers[4].disk().fail_syncs(0, u64::MAX);
        let store = peers[4].peer().store().clone();
        let records = simulation.create_records(1, 100);
        assert!(store.append_records(&records, Origin::Own).is_err());
        sleep(Duration::from_secs(5)).await;
        let slice = lumen_core::Slice::from_chunks(peers[4].peer().get_status().chunks);
        assert!(
            slice
                .chunks()
                .iter()
                .all(|chunk| chunk.state < ChunkState::Complete)
        );
        assert_eq!(slice.range(), AddressRange::FULL);
        let progress = peers[0].peer().leave_network(Duration::from_secs(60)).await;
        assert_ne!(progress, LeaveProgress::default());
        peers[4].disk().fail_syncs(0, 0);
        let progress = peers[0].peer().leave_network(CONVERGENCE_DURATION).await;
        assert_eq!(progress, LeaveProgress::default());
    });
}

#[test]
fn holder_confirms_although_its_verification_outlasts_a_probe() {
    run_simulation(1, async |simulation| {
        let (peers, _) = replicate_record(&simulation).await;
        for peer in &peers[1..] {
            peer.process().set_disk_latency(Duration::from_secs(10));
        }
        let count_failed_rounds = || peers[0].peer().get_status().sync.failed_round_count;
        let initial_count = count_failed_rounds();
        let progress = peers[0].peer().leave_network(CONVERGENCE_DURATION).await;
        assert_eq!(progress, LeaveProgress::default());
        assert_eq!(count_failed_rounds(), initial_count);
    });
}

#[test]
fn record_in_a_bad_sector_is_fetched_again() {
    run_simulation(1, async |simulation| {
        let (peers, record) = replicate_record(&simulation).await;
        let offset = get_record_offset(&peers[4]);
        (peers[4].disk()).set_unreadable_range(LOG_NAME, offset..offset + 1);
        sleep(CONVERGENCE_DURATION).await;
        assert!(has_intact_copy(&peers[4], &record));
        assert_eq!(peers[4].peer().get_status().store.unreadable_bytes, 0);
    });
}

#[test]
fn scrub_finds_damage_at_the_end_of_a_large_log_within_nine_minutes() {
    run_simulation(1, async |simulation| {
        let peer = simulation.add_peers(1).await.remove(0);
        let store = peer.peer().store().clone();
        let records = simulation.create_records(1000, 60_000);
        store.append_records(&records, Origin::Replica).unwrap();
        (peer.disk()).flip_bits(LOG_NAME, get_record_offset(&peer) as u64, 1);
        sleep(Duration::from_secs(540)).await;
        assert_eq!(store.get_statistics().damaged_record_count, 1);
    });
}

#[test]
fn background_scrub_pauses_on_battery() {
    run_simulation(1, async |simulation| {
        let peer = simulation.add_peers(1).await.remove(0);
        let store = peer.peer().store().clone();
        let records = simulation.create_records(10, 100);
        store.append_records(&records, Origin::Replica).unwrap();
        (peer.disk()).flip_bits(LOG_NAME, get_record_offset(&peer) as u64, 1);
        for (is_on_battery, expected_count) in [(true, 0), (false, 1)] {
            peer.process().set_on_battery(is_on_battery);
            sleep(Duration::from_secs(540)).await;
            assert_eq!(store.get_statistics().damaged_record_count, expected_count);
        }
    });
}

#[test]
fn read_error_in_a_state_file_fails_the_start_and_keeps_the_file() {
    run_simulation(1, async |simulation| {
        let (peers, _) = replicate_record(&simulation).await;
        for (peer, name) in peers.iter().zip(["slice.state", "contacts.state"]) {
            peer.shut_down().await;
            let content = peer.disk().read_files()[name].clone();
            peer.disk().set_unreadable_range(name, 0..usize::MAX);
            assert!(peer.try_start().await.is_err(), "{name}");
            assert_eq!(peer.disk().read_files()[name], content);
            peer.disk().set_unreadable_range(name, 0..0);
            peer.start().await;
        }
    });
}

#[test]
fn start_without_the_author_key_fails_until_the_key_returns() {
    run_simulation(1, async |simulation| {
        let peer = simulation.add_peers(1).await.remove(0);
        let author = peer.peer().get_status().author;
        peer.shut_down().await;
        (peer.disk().mount().rename_file("author-key.state", "moved")).unwrap();
        assert!(peer.try_start().await.is_err());
        (peer.disk().mount().rename_file("moved", "author-key.state")).unwrap();
        assert_eq!(peer.start().await.get_status().author, author);
    });
}
