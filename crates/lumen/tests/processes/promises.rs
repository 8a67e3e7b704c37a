//! The five promises in their plain cases.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use lumen::api::{WriteResult, WriteStatus};
use lumen::cluster::{PeerProcess, PeerSpec, poll_until};
use lumen_core::{MAX_PAYLOAD_BYTES, RING_LENGTH, RecordId, Timestamp};

use crate::support::*;

const PROMISED_CONVERGENCE_TIME: Duration = Duration::from_secs(600);
const PROMISED_ROUND_BYTES: u64 = 16_000;
const SECOND_US: i64 = 1_000_000;

fn get_machine_ids(result: &WriteResult) -> BTreeSet<&str> {
    result
        .replicas
        .iter()
        .map(|replica| &*replica.machine_id)
        .collect()
}

#[tokio::test]
async fn p1_saved_write_is_on_the_disks_of_four_machines() -> Result<()> {
    let mut cluster = TestCluster::start_with(10, |spec| spec.machine_count = 5).await?;
    let statuses = cluster.wait_until_complete(TIMEOUT).await?;
    let results = save_records(cluster.get_client(0), &create_records(0..200)).await?;
    cluster.peers.iter_mut().for_each(PeerProcess::kill);

    for result in &results {
        let mut machine_ids = get_machine_ids(result);
        machine_ids.remove("machine-0");
        assert!(machine_ids.len() >= 3, "{result:?}");
    }
    // Each peer restarts alone, so whatever it lists was on its own disk.
    for (index, (peer, status)) in cluster.peers.iter_mut().zip(statuses).enumerate() {
        peer.restart().await?;
        let stored_ids = peer.client().list_local_ids().await?;
        for result in &results {
            let replica = result
                .replicas
                .iter()
                .find(|replica| replica.peer_id == status.peer_id);
            assert!(replica.is_none_or(|replica| replica.machine_id == status.machine_id));
            if index == 0 || replica.is_some() {
                assert!(
                    stored_ids.contains(&result.id),
                    "peer {index} lacks {result:?}"
                );
            }
        }
        peer.kill();
    }
    Ok(())
}

#[tokio::test]
async fn p1_saved_write_survives_the_loss_of_the_author_and_a_replica() -> Result<()> {
    let mut cluster =
        TestCluster::start_with(8, |spec| spec.extra_arguments.push("--disable-push".into()))
            .await?;
    let records = create_records(0..20);
    let results = save_records(cluster.get_client(0), &records).await?;
    let lost_machine_ids = ["machine-0", &results[0].replicas[0].machine_id];
    for peer in &mut cluster.peers {
        if lost_machine_ids.contains(&peer.spec.machine_id.as_str()) {
            peer.kill();
            std::fs::remove_dir_all(&peer.spec.data_directory)?;
        }
    }
    let reads = cluster
        .iter_running_peers()
        .map(|peer| assert_readable(peer.client(), &records));
    assert_eq!(futures::future::try_join_all(reads).await?.len(), 6);
    Ok(())
}

#[tokio::test]
async fn p1_three_machines_save_nothing_until_a_fourth_joins() -> Result<()> {
    let cluster = TestCluster::start_with(9, |spec| spec.machine_count = 3).await?;
    let client = cluster.get_client(0);
    let result = client
        .write_payload("heron", None, Duration::from_secs(5))
        .await?;
    assert_eq!(result.status, WriteStatus::Pending);
    let status = client.get_status().await?;
    assert_eq!(status.pending_write_count, 1);
    assert_eq!(status.problems[0].code, "too_few_machines");

    let _fourth_machine = PeerProcess::start(PeerSpec {
        machine_id: "machine-3".into(),
        ticket: Some(cluster.create_ticket().await?),
        ..cluster.spec.build_peer_spec(9)
    })
    .await?;
    let result = wait_until_saved(client, result.id).await?;
    assert!(get_machine_ids(&result).is_superset(&["machine-1", "machine-2", "machine-3"].into()));
    Ok(())
}

#[tokio::test]
async fn p2_returning_peer_holds_its_slice_once_it_is_complete() -> Result<()> {
    let mut cluster = TestCluster::start(12).await?;
    let records = create_records(0..6000);
    save_records(cluster.get_client(0), &records[..3000]).await?;
    cluster.peers[11].kill();
    save_records(cluster.get_client(1), &records[3000..]).await?;
    cluster
        .wait_for_convergence(&records, PROMISED_CONVERGENCE_TIME)
        .await?;

    let peer = &mut cluster.peers[11];
    peer.spec.ticket = None;
    peer.restart().await?;
    let status = peer.wait_until_complete(TIMEOUT).await?;
    assert!(status.sync.records_received > 0);
    assert_eq!(count_missing_records(peer, &records).await?, 0);
    Ok(())
}

#[tokio::test]
async fn p2_writes_on_both_sides_of_a_disconnection_converge() -> Result<()> {
    let cluster = TestCluster::start(6).await?;
    let records = create_records(0..400);
    cluster.get_client(5).set_paused(true).await?;
    save_records(cluster.get_client(0), &records[..200]).await?;
    cluster
        .get_client(5)
        .write_records(&records[200..], Duration::ZERO)
        .await?;
    assert_eq!(cluster.get_client(5).get_status().await?.record_count, 200);

    cluster.get_client(5).set_paused(false).await?;
    cluster
        .wait_for_convergence(&records, PROMISED_CONVERGENCE_TIME)
        .await
}

#[tokio::test]
async fn p2_sync_alone_converges_when_push_is_disabled() -> Result<()> {
    let cluster =
        TestCluster::start_with(8, |spec| spec.extra_arguments.push("--disable-push".into()))
            .await?;
    let records = create_records(0..1000);
    save_records(cluster.get_client(0), &records).await?;
    cluster
        .wait_for_convergence(&records, PROMISED_CONVERGENCE_TIME)
        .await?;
    let statuses = cluster.wait_until_complete(TIMEOUT).await?;
    assert!(
        statuses
            .iter()
            .any(|status| status.sync.records_received > 0)
    );
    Ok(())
}

#[tokio::test]
async fn p3_every_peer_returns_the_exact_record_or_not_found() -> Result<()> {
    let cluster = TestCluster::start(20).await?;
    // A peer can be complete before its slice has shrunk.
    poll_until("a slice to be shorter than the ring", TIMEOUT, || async {
        let statuses = cluster.wait_until_complete(TIMEOUT).await?;
        Ok(statuses
            .into_iter()
            .find(|status| status.slice.length() < RING_LENGTH))
    })
    .await?;
    let mut records = create_records(0..30);
    records.extend([
        sign_record(0, i64::MIN, b""),
        sign_record(0, -1, &[0xff; MAX_PAYLOAD_BYTES]),
    ]);
    save_records(cluster.get_client(7), &records).await?;
    for peer in &cluster.peers {
        assert_readable(peer.client(), &records).await?;
        assert_eq!(peer.client().read_record(RecordId([7; 32])).await?, None);
    }
    Ok(())
}

#[tokio::test]
async fn p3_damaged_local_copy_is_never_returned() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let records = create_records(0..10);
    save_records(cluster.get_client(0), &records).await?;
    for index in 0..3 {
        damage_record(cluster.get_data_directory(index), &records[5])?;
    }
    assert_readable(cluster.get_client(1), &records).await
}

#[tokio::test]
async fn p3_peer_without_contact_reports_unavailable_instead_of_not_found() -> Result<()> {
    let cluster = TestCluster::start(5).await?;
    cluster.get_client(4).set_paused(true).await?;
    let results = save_records(cluster.get_client(0), &create_records(0..1)).await?;
    let error = cluster
        .get_client(4)
        .read_record(results[0].id)
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some("unavailable"));
    assert_eq!(
        cluster
            .get_client(4)
            .read_local_record(results[0].id)
            .await?,
        None
    );
    Ok(())
}

#[tokio::test]
async fn p4_limit_is_five_minutes_after_network_time_whatever_the_local_clock() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    for offset_ms in [3_600_000, -3_600_000] {
        cluster.spec.extra_arguments = vec![format!("--clock-offset-ms={offset_ms}")];
        cluster.add_peers(1).await?;
    }
    for peer in &cluster.peers[5..] {
        peer.wait_for_status(TIMEOUT, |status| {
            status
                .problems
                .iter()
                .any(|problem| problem.code == "wrong_clock")
        })
        .await?;
    }
    for peer in &cluster.peers[4..] {
        let write_ahead = |seconds| {
            let timestamp =
                Timestamp(jiff::Timestamp::now().as_microsecond() + seconds * SECOND_US);
            peer.client()
                .write_payload("swift", Some(timestamp), TIMEOUT)
        };
        assert_eq!(write_ahead(299).await?.status, WriteStatus::Saved);
        let refused = write_ahead(301).await?;
        assert_eq!(refused.status, WriteStatus::Refused);
        assert_eq!(refused.error.unwrap().code, "future_timestamp");
    }
    Ok(())
}

#[tokio::test]
async fn p5_round_in_agreement_is_small_at_any_store_size() -> Result<()> {
    let cluster = TestCluster::start(8).await?;
    for indexes in [0..100, 100..20_000] {
        let records = create_records(indexes);
        save_records(cluster.get_client(0), &records).await?;
        cluster
            .wait_for_convergence(&records, PROMISED_CONVERGENCE_TIME)
            .await?;
        let neighbors = cluster.get_client(7).list_peers().await?.peers;
        assert_eq!(neighbors.len(), 7);
        for neighbor in neighbors {
            let report = cluster
                .get_client(7)
                .sync_with_peer(Some(neighbor.peer_id))
                .await?;
            assert_eq!((report.records_sent, report.records_received), (0, 0));
            assert!(
                (1..PROMISED_ROUND_BYTES).contains(&(report.bytes_sent + report.bytes_received)),
                "{report:?}"
            );
        }
    }
    Ok(())
}
