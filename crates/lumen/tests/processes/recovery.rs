//! Peers that restart under changed conditions.

use std::time::Duration;

use anyhow::Result;
use hyper::Method;
use lumen::api::{RecoveryParameters, WriteStatus};
use lumen::cluster::{PeerProcess, PeerSpec, poll_until};
use lumen_core::{AddressRange, ChunkState, RING_LENGTH};

use crate::support::*;

#[tokio::test]
async fn peer_that_starts_offline_takes_writes_and_saves_them_later() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    let records = create_records(0..2);
    save_records(cluster.get_client(4), &records[..1]).await?;
    for peer in &mut cluster.peers {
        peer.terminate().await?;
        peer.spec.ticket = None;
    }
    cluster.peers[4].restart().await?;
    assert_readable(cluster.get_client(4), &records[..1]).await?;
    let result = cluster
        .get_client(4)
        .write_records(&records[1..], Duration::from_millis(200))
        .await?
        .remove(0);
    assert_eq!(result.status, WriteStatus::Pending);

    cluster.peers[4].restart().await?;
    let status = cluster.get_client(4).get_status().await?;
    assert_eq!(
        (status.state, status.pending_write_count),
        (ChunkState::Syncing, 1)
    );
    assert_eq!(status.problems[0].code, "no_contacts");

    futures::future::try_join_all(cluster.peers[..4].iter_mut().map(PeerProcess::restart)).await?;
    wait_until_saved(cluster.get_client(4), result.id).await?;
    assert_readable(cluster.get_client(0), &records).await
}

#[tokio::test]
async fn new_peers_without_a_member_save_their_writes_after_new_network_and_recover() -> Result<()>
{
    let mut cluster = TestCluster::start(1).await?;
    let mut ticket = cluster.create_ticket().await?;
    cluster.peers[0].kill();
    for index in 1..5 {
        let spec = PeerSpec {
            ticket: Some(ticket),
            ..cluster.spec.build_peer_spec(index)
        };
        cluster.peers.push(PeerProcess::start(spec).await?);
        ticket = cluster.create_ticket().await?;
    }
    let records = create_records(0..1);
    let result = cluster
        .get_client(2)
        .write_records(&records, Duration::from_secs(5))
        .await?
        .remove(0);
    assert_eq!(result.status, WriteStatus::Pending);
    for index in 1..5 {
        let status = cluster.get_client(index).get_status().await?;
        assert_eq!(status.problems[0].code, "not_joined");
    }
    let text = get_stdout(&mut cluster.build_command(2, &["status"]));
    assert!(text.contains("--new-network"), "{text}");
    poll_until("the log to name the remedy", TIMEOUT, || async {
        let log = cluster.peers[1].spec.read_log_tail();
        Ok(log.contains("--new-network").then_some(()))
    })
    .await?;

    let peer = &mut cluster.peers[3];
    peer.spec.ticket = None;
    peer.spec.extra_arguments.push("--new-network".into());
    peer.restart().await?;
    poll_until("the write to have 3 replicas", TIMEOUT, || async {
        let current = cluster.get_client(2).get_write_result(result.id).await?;
        Ok(current.filter(|it| it.replicas.len() == 3))
    })
    .await?;
    assert_readable(cluster.get_client(4), &records).await?;
    // The former member can have any record, so the new ring must not confirm an absence.
    let absent_id = compute_id(&create_records(1..2)[0]);
    let error = cluster
        .get_client(4)
        .read_record(absent_id)
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some("unavailable"));

    // A new peer cannot tell a lost network from a partition.
    let mut command = cluster.build_command(1, &["recover"]);
    assert_failure(&mut command, 1, "remembers no voter");
    command.arg("--force").assert().success();
    let result = wait_until_saved(cluster.get_client(2), result.id).await?;
    assert!(result.replicas.len() >= 3);
    assert!(
        cluster
            .get_client(4)
            .read_record(absent_id)
            .await?
            .is_none()
    );
    Ok(())
}

#[tokio::test]
async fn peer_with_an_empty_disk_fetches_its_slice() -> Result<()> {
    let mut cluster = TestCluster::start(6).await?;
    let records = create_records(0..2000);
    save_records(cluster.get_client(1), &records).await?;
    cluster.wait_for_convergence(&records, TIMEOUT).await?;
    let founder = &mut cluster.peers[0];
    founder.kill();
    std::fs::remove_dir_all(&founder.spec.data_directory)?;
    founder.restart().await?;
    assert!(founder.wait_until_complete(TIMEOUT).await?.record_count > 0);
    assert_eq!(count_missing_records(founder, &records).await?, 0);
    Ok(())
}

#[tokio::test]
async fn lowered_disk_quota_shrinks_the_slice_by_handoff() -> Result<()> {
    const QUOTA_BYTES: u64 = 8_000_000;
    let mut cluster = TestCluster::start(5).await?;
    let records = create_records_of_size(0..3000, 4000);
    save_records(cluster.get_client(0), &records).await?;
    cluster.wait_for_convergence(&records, TIMEOUT).await?;
    let peer = &mut cluster.peers[4];
    let status = peer.client().get_status().await?;
    assert!(status.store.directory_bytes > QUOTA_BYTES && status.slice.length() == RING_LENGTH);

    peer.spec.extra_arguments.push("--disk-quota=8MB".into());
    peer.restart().await?;
    // `directory_bytes` excludes the reserve file, and a compaction copies up to 1/32 of the quota
    // before it removes a log file. So the files can exceed the quota while the status is just below.
    let max_bytes = QUOTA_BYTES - QUOTA_BYTES / 16;
    let status = peer
        .wait_for_status(TIMEOUT, |status| {
            status.state == ChunkState::Complete && status.store.directory_bytes <= max_bytes
        })
        .await?;
    assert!(
        status.slice.length() < RING_LENGTH && status.record_count > 0,
        "{status:?}"
    );
    let entries = std::fs::read_dir(&peer.spec.data_directory)?;
    let file_bytes: u64 = entries
        .filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()))
        .sum();
    assert!(file_bytes <= QUOTA_BYTES, "{file_bytes}");
    assert_eq!(count_missing_records(peer, &records).await?, 0);
    assert_readable(peer.client(), &records).await
}

#[tokio::test]
async fn survivors_of_an_outage_confirm_no_absence_until_an_operator_runs_recover() -> Result<()> {
    let mut cluster = TestCluster::start_with(6, |spec| spec.replication = 6).await?;
    let records = create_records(0..2);
    save_records(cluster.get_client(0), &records[..1]).await?;
    poll_until("all 6 machines to be stored as voters", TIMEOUT, || async {
        Ok((0..3)
            .all(|index| has_stored_all_voters(&cluster, index))
            .then_some(()))
    })
    .await?;
    cluster.peers.iter_mut().for_each(PeerProcess::kill);
    futures::future::try_join_all(cluster.peers[..3].iter_mut().map(PeerProcess::restart)).await?;
    let client = cluster.get_client(0);
    let problem = poll_until(
        "the status to name the missing holders",
        TIMEOUT,
        || async {
            let problems = client.get_status().await?.problems;
            Ok(problems
                .into_iter()
                .find(|problem| problem.code == "possible_loss"))
        },
    )
    .await?;
    assert!(problem.message.contains(&cluster.peers[5].spec.machine_id));
    assert_readable(client, &records[..1]).await?;
    let absent_id = compute_id(&records[1]);
    assert_eq!(
        client.read_record(absent_id).await.unwrap_err().code(),
        Some("unavailable")
    );
    assert_failure(&mut cluster.build_command(0, &["export"]), 4, "");

    let missing_machine = format!("{:?}", cluster.peers[5].spec.machine_id);
    for arguments in [&["coverage"][..], &["recover", "--dry-run"]] {
        let output = cluster.build_command(0, arguments).assert().code(4);
        let text = str::from_utf8(&output.get_output().stdout)?;
        let line = text
            .lines()
            .find(|line| line.starts_with("No quorum: 00000000-ffffffff"));
        assert!(
            line.is_some_and(|it| it.contains(&missing_machine)),
            "{text}"
        );
    }
    let metrics = client.get_bytes("/metrics").await?;
    assert!(str::from_utf8(&metrics)?.contains("\nlumen_no_quorum_ratio 1\n"));

    let text = get_stdout(&mut cluster.build_command(0, &["recover"]));
    let summary = "100.0% of the ring has a quorum again, without its voters on 3 machines.";
    assert!(text.contains(summary), "{text}");
    cluster.wait_until_complete(TIMEOUT).await?;
    poll_until("the absence to be confirmed", TIMEOUT, || async {
        Ok(matches!(client.read_record(absent_id).await, Ok(None)).then_some(()))
    })
    .await?;
    assert_eq!(
        get_stdout(&mut cluster.build_command(0, &["export"]))
            .lines()
            .count(),
        1
    );
    Ok(())
}

#[tokio::test]
async fn recovery_of_a_minority_needs_force_in_the_command_and_the_api() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    save_records(cluster.get_client(0), &create_records(0..20)).await?;
    // The killed peers must be voters by then.
    poll_until("all 5 machines to be stored as voters", TIMEOUT, || async {
        Ok(has_stored_all_voters(&cluster, 0).then_some(()))
    })
    .await?;
    cluster.peers[2..].iter_mut().for_each(PeerProcess::kill);
    let mut command = cluster.build_command(0, &["recover"]);
    assert_failure(&mut command, 1, "3 of the 5 neighbors");
    let client = cluster.get_client(0);
    let error = client.recover_ring(&Default::default()).await.unwrap_err();
    assert_eq!(error.code(), Some("partition_suspected"));
    for flag in ["dry_run", "dry_run=", "dry_run=1"] {
        let request = client.build_request(Method::POST, &format!("/v1/recover?force=true&{flag}"));
        let response = client.send_request(request, Default::default()).await?;
        assert_eq!(response.status(), 400, "{flag}");
    }
    assert_ne!(client.measure_coverage().await?.ranges_without_quorum, []);

    let parameters = RecoveryParameters {
        dry_run: None,
        force: Some(true),
    };
    let report = client.recover_ring(&parameters).await?;
    assert!(report.was_partition_suspected);
    assert_eq!(report.completed_ranges, [AddressRange::FULL]);
    assert_eq!(
        client.get_recovery_progress().await?.finished_length,
        RING_LENGTH
    );
    let text = get_stdout(&mut cluster.build_command(1, &["recover", "--force"]));
    assert!(text.contains("nothing to recover"), "{text}");
    Ok(())
}

/// Whether the file of the voters of peer `index` names every machine of `cluster`.
fn has_stored_all_voters(cluster: &TestCluster, index: usize) -> bool {
    let state = std::fs::read(cluster.get_data_directory(index).join("voters.state"));
    let state = state.unwrap_or_default();
    let mut machine_ids = (cluster.peers.iter()).map(|peer| peer.spec.machine_id.as_bytes());
    machine_ids.all(|id| state.windows(id.len()).any(|bytes| bytes == id))
}
