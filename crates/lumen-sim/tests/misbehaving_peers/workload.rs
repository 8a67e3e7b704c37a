//! What honest peers must still achieve while another peer misbehaves.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{RecordId, VerifiedRecord};
use lumen_peer::reads::ListQuery;
use lumen_sim::{LinkProfile, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages};
use lumen_store::{Origin, read_stored_records};
use tokio::time::{Instant, sleep, timeout};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);

/// Starts 6 peers on home links, each of which holds the whole ring, and saves 300 records.
pub async fn start_honest_peers(simulation: &Simulation) -> Vec<VerifiedRecord> {
    simulation
        .network()
        .set_default_link_profile(LinkProfile::HOME);
    let records = simulation.create_records(300, 100);
    simulation.add_peers(6).await[0]
        .save_records(&records)
        .await;
    records
}

/// Checks saves, catch-up, gossip and listing, and that only honest records are on the disks.
pub async fn check_honest_peers(simulation: &Simulation, mut records: Vec<VerifiedRecord>) {
    let peers = simulation.get_peers();
    peers[5].kill();
    for _ in 0..20 {
        let batch = simulation.create_records(5, 100);
        timeout(REQUEST_TIMEOUT, peers[0].save_records(&batch))
            .await
            .expect("the save finishes");
        records.extend(batch);
    }

    let started_at = Instant::now();
    peers[5].start().await;
    let joiner = simulation.add_peer(simulation.allocate_machine()).await;
    simulation.wait_until_complete().await;
    let catch_up_duration = started_at.elapsed();
    assert!(
        catch_up_duration < CATCH_UP_TIMEOUT,
        "catch_up_duration is {catch_up_duration:?}"
    );
    for peer in [&peers[5], &joiner] {
        assert_eq!(peer.count_missing_records(&records), 0);
    }

    let unpushed = simulation.create_records(10, 100);
    peers[1]
        .peer()
        .store()
        .append_records(&unpushed, Origin::Replica)
        .unwrap();
    records.extend(unpushed);
    let peers = simulation.get_peers();
    let has_converged = || {
        peers
            .iter()
            .all(|peer| peer.count_missing_records(&records) == 0)
    };
    let convergence_duration = simulation
        .wait_until("gossip has converged", CONVERGENCE_TIMEOUT, has_converged)
        .await;
    println!("catch-up: {catch_up_duration:?}, convergence: {convergence_duration:?}");
    sleep(Duration::from_secs(30)).await;

    let expected_ids: BTreeSet<_> = records.iter().map(|record| record.id()).collect();
    for peer in &peers {
        let listed_ids = timeout(REQUEST_TIMEOUT, list_ids(peer))
            .await
            .expect("the listing finishes");
        assert_eq!(&listed_ids ^ &expected_ids, BTreeSet::new(), "listed IDs");
        let stored = read_stored_records(peer.disk().clone_image().mount()).unwrap();
        let stored_ids: BTreeSet<_> = stored.iter().map(|record| record.id()).collect();
        assert_eq!(&stored_ids ^ &expected_ids, BTreeSet::new(), "stored IDs");
    }
}

async fn list_ids(peer: &SimulatedPeer) -> BTreeSet<RecordId> {
    let query = ListQuery {
        max_record_count: 100,
        ..UNFILTERED_QUERY
    };
    let (ids, _) = list_all_pages(peer, query).await;
    BTreeSet::from_iter(ids)
}
