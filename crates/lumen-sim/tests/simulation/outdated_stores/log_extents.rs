//! Restores that only a log extent can expose.

use lumen_sim::disk::SimulatedDisk;
use lumen_store::Origin;

use super::*;
use crate::catch_up::append_records;

/// 5 stopped holders. The witnesses, peers 1 and 2, have seen the log of peer 0 grow beyond `image`.
struct Outage {
    peers: Vec<SimulatedPeer>,
    image: SimulatedDisk,
    /// Stored by the peers 0, 3 and 4 after the witnesses had stopped.
    record: VerifiedRecord,
}

impl Outage {
    async fn create(simulation: &Simulation, kills_witnesses: bool) -> Self {
        let peers = simulation
            .add_configured_peers(5, |config| config.store.log_file_bytes = 10_000)
            .await;
        sleep(Duration::from_mins(6)).await;
        let image = peers[0].disk().clone_image();
        append_records(&peers, &simulation.create_records(1, 100));
        sleep(Duration::from_mins(3)).await;
        for witness in &peers[1..3] {
            match kills_witnesses {
                true => witness.kill(),
                false => witness.shut_down().await,
            }
        }
        let replicas = [0, 3, 4].map(|index| peers[index].clone());
        let records = simulation.create_records(60, 100);
        append_records(&replicas, &records);
        assert_eq!(peers[0].peer().store().get_log_end().0, 1);
        replicas.iter().for_each(SimulatedPeer::kill);
        let record = records[0].clone();
        Self {
            peers,
            image,
            record,
        }
    }

    /// Starts the witnesses beside the running peer 0, and later the other holders.
    async fn assert_image_is_exposed(&self) {
        let (readers, missing_peers) = self.peers.split_at(3);
        assert!(!readers[0].has_record(self.record.id()));
        start_peers(&readers[1..]).await;
        sleep(Duration::from_mins(11)).await;
        assert_read_error(readers, self.record.id(), ReadError::Unavailable).await;
        assert_recovery(readers, missing_peers, &self.record).await;
    }
}

#[test]
fn backup_that_is_copied_over_later_log_files_is_exposed() {
    run_simulation(1, async |simulation| {
        let outage = Outage::create(&simulation, false).await;
        outage.image.copy_files_to(&outage.peers[0].disk());
        outage.peers[0].start().await;
        outage.assert_image_is_exposed().await;
    });
}

fn check_image_with_own_writes(restarts: bool) {
    run_simulation(1, async |simulation| {
        let outage = Outage::create(&simulation, false).await;
        let restored = &outage.peers[0];
        restored.restore_disk(outage.image.clone_image());
        let records = simulation.create_records(5, 100);
        (restored
            .start()
            .await
            .store()
            .append_records(&records, Origin::Own))
        .unwrap();
        if restarts {
            restored.shut_down().await;
            restored.start().await;
        }
        outage.assert_image_is_exposed().await;
    });
}

#[test]
fn image_is_exposed_after_own_writes() {
    check_image_with_own_writes(false);
}

/// The second process opens the log beyond the end that the witnesses know.
#[test]
#[should_panic(expected = "left: Err(NotFound)\n right: Err(Unavailable)")]
fn known_issue_image_counts_as_intact_after_own_writes_and_a_restart() {
    check_image_with_own_writes(true);
}

/// Extents are stored only with the claims, every 5 minutes.
#[test]
#[should_panic(expected = "left: Err(NotFound)\n right: Err(Unavailable)")]
fn known_issue_image_counts_as_intact_if_its_witnesses_crash() {
    run_simulation(1, async |simulation| {
        let outage = Outage::create(&simulation, true).await;
        outage.peers[0].restore_disk(outage.image.clone_image());
        outage.peers[0].start().await;
        outage.assert_image_is_exposed().await;
    });
}

/// The witnesses stay connected for 5 s after the append, but have no round with peer 0.
/// A seed in which a round transfers the record does not show the case.
#[test]
#[should_panic(expected = "left: Err(NotFound)\n right: Err(Unavailable)")]
fn known_issue_image_counts_as_intact_if_its_witnesses_received_only_pings() {
    for seed in 1..=8 {
        run_simulation(seed, async |simulation| {
            let peers = simulation.add_peers(5).await;
            sleep(Duration::from_mins(6)).await;
            let image = peers[0].disk().clone_image();
            let replicas = [0, 3, 4].map(|index| peers[index].clone());
            let records = simulation.create_records(1, 100);
            append_records(&replicas, &records);
            sleep(Duration::from_secs(5)).await;
            replicas.iter().for_each(SimulatedPeer::kill);
            if peers[1..3].iter().any(|it| it.has_record(records[0].id())) {
                return;
            }
            join_all(peers[1..3].iter().map(SimulatedPeer::shut_down)).await;
            peers[0].restore_disk(image.clone_image());
            peers[0].start().await;
            let record = records[0].clone();
            Outage {
                peers,
                image,
                record,
            }
            .assert_image_is_exposed()
            .await;
        });
    }
}
