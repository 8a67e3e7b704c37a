//! The commands that operate on one peer.

use anyhow::Result;
use lumen::cluster::{PeerProcess, PeerSpec};
use lumen_core::{MAX_PAYLOAD_BYTES, RING_LENGTH, VerifiedRecord};

use crate::support::*;

#[tokio::test]
async fn put_and_get_carry_binary_payloads_between_peers() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let payload: Vec<u8> = (0..=255).collect();
    let mut put = cluster.build_command(0, &["put", "--timestamp=1969-12-31T23:59:59Z"]);
    let id = get_stdout(put.write_stdin(payload.clone()))
        .trim()
        .to_owned();
    let get = || cluster.build_command(3, &["get", &id]);
    get().assert().success().stdout(payload.clone());
    let record = VerifiedRecord::verify(get().arg("--raw").output()?.stdout.into())?;
    assert_eq!(record.id().to_string(), id);
    assert_eq!(get_json(&mut get())["timestamp_us"], -1_000_000);

    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, payload)?;
    let result = get_json(put.write_stdin("").arg(file.path()));
    assert_eq!(
        (result["id"].as_str(), result["status"].as_str()),
        (Some(&*id), Some("saved"))
    );
    Ok(())
}

#[tokio::test]
async fn exit_codes_distinguish_error_usage_absence_and_pending() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let build = |arguments: &[&str]| cluster.build_command(3, arguments);
    let absent_id = "0".repeat(64);
    assert_failure(
        build(&["put"]).write_stdin(vec![0; MAX_PAYLOAD_BYTES + 1]),
        1,
        "65536 bytes",
    );
    assert_failure(
        &mut build(&["put", "--timestamp=9000-01-01T00:00:00Z"]),
        1,
        "refused",
    );
    assert_failure(&mut build(&["get", "abc"]), 2, "64 hexadecimal digits");
    assert_failure(&mut build(&["get", &absent_id]), 3, "does not exist");
    assert_failure(&mut build(&["sync", &absent_id]), 3, "peer");

    build(&["pause"]).assert().success();
    assert!(get_stdout(&mut build(&["status"])).contains("paused: no network traffic"));
    assert!(get_stdout(&mut build(&["status"])).contains("Problem: Network traffic is paused"));
    for arguments in [&["coverage"][..], &["leave", "--timeout-ms=100"]] {
        let assertion = build(arguments).assert().code(4);
        assert!(str::from_utf8(&assertion.get_output().stdout)?.contains("lumen resume"));
    }
    assert_failure(&mut build(&["recover", "--force"]), 4, "lumen resume");
    build(&["get", &absent_id]).assert().code(4);
    assert_failure(&mut build(&["sync"]), 4, "no online neighbor");
    let pending = build(&["put", "--timeout-ms=100"])
        .write_stdin("newt")
        .assert()
        .code(4);
    let id = str::from_utf8(&pending.get_output().stdout)?
        .trim()
        .parse()?;
    build(&["resume"]).assert().success();
    wait_until_saved(cluster.get_client(3), id).await.map(drop)
}

#[tokio::test]
async fn leave_of_an_empty_voter_without_a_quorum_does_not_blame_the_disk() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    (cluster.peers[4].wait_for_status(TIMEOUT, |status| status.min_voter_count == 5)).await?;
    cluster.peers[..4].iter_mut().for_each(PeerProcess::kill);
    let mut command = cluster.build_command(4, &["leave", "--timeout-ms=1000"]);
    let assertion = command.assert().code(4);
    let text = str::from_utf8(&assertion.get_output().stdout)?;
    assert!(text.contains("its votes"), "{text}");
    Ok(())
}

#[tokio::test]
async fn invited_peer_appears_in_peers_sync_and_coverage() -> Result<()> {
    let mut cluster = TestCluster::start(3).await?;
    let shortfall = cluster.build_command(0, &["coverage"]).assert().code(4);
    assert!(str::from_utf8(&shortfall.get_output().stdout)?.contains("Under-replicated"));

    let spec = PeerSpec {
        ticket: Some(get_stdout(&mut cluster.build_command(1, &["invite"]))),
        machine_id: "attic\x1b[2J".into(),
        ..cluster.spec.build_peer_spec(3)
    };
    cluster.peers.push(PeerProcess::start(spec).await?);
    cluster.wait_until_complete(TIMEOUT).await?;
    let status = get_json(&mut cluster.build_command(3, &["status"]));
    let peer_id = status["peer_id"].as_str().unwrap();
    let table = get_stdout(&mut cluster.build_command(0, &["peers"]));
    assert!(
        table.contains(&format!("{peer_id}  attic\\u{{1b}}[2J")),
        "{table}"
    );
    assert_eq!(table.lines().count(), 4);

    let report = get_json(&mut cluster.build_command(0, &["sync", peer_id]));
    assert_eq!(
        (&report["peer_id"], &report["round_trips"]),
        (&status["peer_id"], &1.into())
    );
    assert!(get_stdout(&mut cluster.build_command(0, &["sync"])).contains("Round trips  1"));

    let coverage = get_json(&mut cluster.build_command(3, &["coverage"]));
    let ranges = coverage["ranges"].as_array().unwrap();
    assert!(
        ranges
            .iter()
            .all(|range| range["complete_machine_count"] == 4)
    );
    assert_eq!(
        ranges
            .iter()
            .flat_map(|range| range["range"]["length"].as_u64())
            .sum::<u64>(),
        RING_LENGTH
    );
    Ok(())
}

#[tokio::test]
async fn scrub_finds_a_damaged_record_and_the_peer_fetches_it_again() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let records = create_records(0..50);
    save_records(cluster.get_client(0), &records).await?;
    assert!(
        get_stdout(&mut cluster.build_command(1, &["scrub"])).starts_with("Checked 50 records")
    );
    damage_record(cluster.get_data_directory(1), &records[7])?;
    assert_eq!(
        get_json(&mut cluster.build_command(1, &["scrub"]))["damaged_record_count"],
        1
    );
    cluster.wait_for_convergence(&records, TIMEOUT).await
}

#[tokio::test]
async fn leave_exits_only_when_four_other_machines_hold_the_records() -> Result<()> {
    let mut cluster =
        TestCluster::start_with(5, |spec| spec.extra_arguments.push("--disable-push".into()))
            .await?;
    let records = create_records(0..200);
    save_records(cluster.get_client(0), &records).await?;
    let author_id = cluster.get_client(0).get_status().await?.peer_id;
    cluster
        .get_client(4)
        .sync_with_peer(Some(author_id))
        .await?;

    cluster.build_command(4, &["leave"]).assert().success();
    assert!(cluster.peers[4].wait_for_exit(TIMEOUT).await?.success());
    for peer in &cluster.peers[..4] {
        assert_eq!(peer.client().list_local_ids().await?.len(), records.len());
    }
    cluster
        .build_command(3, &["leave", "--timeout-ms=1000"])
        .assert()
        .code(4);
    assert_eq!(
        cluster.peers[3]
            .wait_until_complete(TIMEOUT)
            .await?
            .record_count,
        200
    );
    Ok(())
}

#[tokio::test]
async fn imported_key_signs_and_the_replaced_key_can_be_restored() -> Result<()> {
    let mut cluster = TestCluster::start(2).await?;
    let statuses = cluster.wait_until_complete(TIMEOUT).await?;
    let exported_key = get_stdout(&mut cluster.build_command(0, &["key", "export"]));
    let mut import = cluster.build_command(1, &["key", "import"]);
    assert_failure(import.write_stdin(exported_key.clone()), 1, "stop it first");

    cluster.peers[1].kill();
    let mut mistyped_key = exported_key.clone().into_bytes();
    mistyped_key[30] = if mistyped_key[30] == b'0' { b'1' } else { b'0' };
    assert_failure(import.write_stdin(mistyped_key), 1, "not an intact key");
    let result = get_json(import.write_stdin(exported_key));
    cluster.peers[1].restart().await?;
    let client = cluster.get_client(1);
    let id = client
        .write_payload("toad", None, Default::default())
        .await?
        .id;
    assert_eq!(
        client.read_local_record(id).await?.unwrap().author(),
        statuses[0].author
    );
    assert_eq!(client.get_status().await?.peer_id, statuses[1].peer_id);

    cluster.peers[1].kill();
    let backup_file = result["backup_file"].as_str().unwrap();
    assert_failure(
        &mut cluster.build_command(1, &["key", "export", backup_file]),
        1,
        "exists",
    );
    let result = get_json(&mut cluster.build_command(1, &["key", "import", backup_file]));
    assert_eq!(result["author"], statuses[1].author.to_string());
    Ok(())
}

#[tokio::test]
async fn key_import_replaces_and_keeps_a_damaged_key_file() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    let author = cluster.get_client(0).get_status().await?.author;
    let exported_key = get_stdout(&mut cluster.build_command(0, &["key", "export"]));
    cluster.peers[0].kill();
    let path = cluster.peers[0]
        .spec
        .data_directory
        .join("author-key.state");
    let damaged_content = vec![0; std::fs::read(&path)?.len()];
    std::fs::write(&path, &damaged_content)?;

    let result = get_json((cluster.build_command(0, &["key", "import"])).write_stdin(exported_key));
    let backup_file = result["backup_file"].as_str().unwrap();
    assert_eq!(std::fs::read(backup_file)?, damaged_content);
    cluster.peers[0].restart().await?;
    assert_eq!(cluster.get_client(0).get_status().await?.author, author);
    Ok(())
}

#[test]
fn completions_name_the_options() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for shell in ["bash", "zsh", "fish"] {
        assert!(
            get_stdout(&mut build_command(
                directory.path(),
                &["completions", shell]
            ))
            .contains("disk-quota")
        );
    }
    Ok(())
}
