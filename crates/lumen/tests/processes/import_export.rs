//! `lumen import` and `lumen export`.

use std::path::Path;
use std::process::{Child, Stdio};

use anyhow::Result;
use assert_cmd::Command;
use lumen::cluster::poll_until;
use serde_json::{Value, json};

use crate::support::*;

pub fn build_import(
    cluster: &TestCluster,
    index: usize,
    content: impl Into<Vec<u8>>,
    arguments: &[&str],
) -> Command {
    let mut command = cluster.build_command(index, &["import", "-"]);
    command.args(arguments).write_stdin(content);
    command
}

/// Returns the number of new rows.
pub fn import_content(
    cluster: &TestCluster,
    index: usize,
    content: &str,
    arguments: &[&str],
) -> Value {
    get_json(&mut build_import(cluster, index, content, arguments))["new_count"].take()
}

pub fn export_lines(cluster: &TestCluster, index: usize, arguments: &[&str]) -> Vec<Value> {
    let stdout = get_stdout(cluster.build_command(index, &["export"]).args(arguments));
    stdout
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

pub fn export_backup(cluster: &TestCluster, index: usize) -> Vec<u8> {
    let mut command = cluster.build_command(index, &["export", "--format", "records"]);
    command.assert().success().get_output().stdout.clone()
}

pub fn spawn_command(cluster: &TestCluster, arguments: &[&str], path: &Path) -> Result<Child> {
    let mut command = std::process::Command::new(BINARY);
    command
        .arg("--data-dir")
        .arg(cluster.get_data_directory(0))
        .args(arguments)
        .arg(path);
    Ok(command.stdout(Stdio::null()).spawn()?)
}

#[tokio::test]
async fn changed_files_publish_only_their_new_rows() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    let table = "species,date\nHeron,2024-01-31\nHeron,2024-01-31\nStork,2024-02-13\n";
    assert_eq!(import_content(&cluster, 0, table, &["--dry-run"]), 3);
    assert_failure(
        &mut build_import(&cluster, 0, format!("{table}Crane,\"open\n"), &[]),
        1,
        "line 5",
    );
    assert!(export_lines(&cluster, 0, &[]).is_empty());
    assert_eq!(
        import_content(&cluster, 0, table, &["--timestamp-column", "date"]),
        3
    );
    assert_eq!(import_content(&cluster, 0, table, &[]), 0);
    let extended = "DATE;Species;note\n2024-02-13;Stork\n2024-01-31;Heron\n2024-01-31;Heron\n2024-01-31;Heron\n";
    assert_eq!(import_content(&cluster, 0, extended, &[]), 1);
    let respelled = "species,date\nHeron,31/1/2024\nStork,13/2/2024\n";
    assert_failure(
        &mut build_import(&cluster, 0, respelled, &[]),
        1,
        "may be a re-saved copy of published rows",
    );
    assert_eq!(
        import_content(&cluster, 0, "species,date\nCrane,1/3/2024\n", &[]),
        1
    );
    assert_eq!(export_lines(&cluster, 1, &[]).len(), 5);
    let february = export_lines(
        &cluster,
        1,
        &["--since", "2024-02-01", "--until", "2024-03-01"],
    );
    assert_eq!(february.len(), 1);
    assert_eq!(
        february[0]["payload"],
        json!({"species": "Stork", "date": "2024-02-13"})
    );

    cluster.copy_author_key(0, 4).await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    assert_failure(
        &mut build_import(&cluster, 4, extended, &[]),
        1,
        "(such rows: 4)",
    );
    assert_eq!(
        import_content(&cluster, 4, extended, &["--skip-equal-rows"]),
        0
    );
    assert_eq!(import_content(&cluster, 3, extended, &[]), 4);
    assert_eq!(
        export_lines(
            &cluster,
            2,
            &["--author", february[0]["author"].as_str().unwrap()]
        )
        .len(),
        5
    );
    Ok(())
}

#[tokio::test]
async fn equal_row_in_another_file_is_not_skipped_silently() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let monday = "species,count\nHeron,1\nStork,2\n";
    let tuesday = "species,count\nCrane,3\nHeron,1\n";
    assert_eq!(import_content(&cluster, 0, monday, &[]), 2);
    assert_failure(
        &mut build_import(&cluster, 0, tuesday, &[]),
        1,
        "line 3 equals a published row",
    );
    for expected in [2, 0] {
        assert_eq!(
            import_content(&cluster, 0, tuesday, &["--source", "Tuesday"]),
            expected
        );
    }
    assert_failure(
        &mut build_import(&cluster, 0, tuesday, &[]),
        1,
        "line 3 equals a published row",
    );
    assert_eq!(
        import_content(&cluster, 0, &format!("{monday}Swan,4\n"), &[]),
        1
    );
    let overlapping = "species,count\nSwan,4\nCoot,5\n";
    assert_eq!(
        import_content(&cluster, 0, overlapping, &["--skip-equal-rows"]),
        1
    );
    let lines = export_lines(&cluster, 1, &[]);
    let expected = json!({"species": "Heron", "count": "1", "import_source": "Tuesday"});
    assert!(lines.iter().any(|line| line["payload"] == expected));
    assert_eq!(lines.len(), 6);
    Ok(())
}

#[tokio::test]
async fn separate_file_with_only_published_rows_is_not_skipped_silently() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let directory = tempfile::tempdir()?;
    let build_file_import = |name: &str, content: &str| {
        let path = directory.path().join(name);
        std::fs::write(&path, content).unwrap();
        let mut command = cluster.build_command(0, &["import"]);
        command.arg(path);
        command
    };
    let undated = "species,count\nHeron,1\nStork,2\n";
    let dated = "species,date\nHeron,2024-01-31\nStork,2024-01-31\nSwan,2024-01-31\n";
    for (name, content, expected) in [
        ("monday.csv", undated, 2),
        ("monday.csv", undated, 0),
        ("dated.csv", dated, 3),
    ] {
        assert_eq!(
            get_json(&mut build_file_import(name, content))["new_count"],
            expected
        );
    }
    for content in [
        "species,count\nHeron,1\n",
        undated,
        &format!("{undated}Swan,4\n"),
    ] {
        assert_failure(
            &mut build_file_import("tuesday.csv", content),
            1,
            "belongs to the dataset \"monday\"",
        );
    }
    assert_failure(
        &mut build_file_import("renamed.csv", dated),
        1,
        "--dataset dated",
    );
    let mut command = build_file_import("tuesday.csv", undated);
    assert_eq!(
        get_json(command.args(["--source", "Tuesday"]))["new_count"],
        2
    );
    Ok(())
}

#[tokio::test]
async fn import_displaces_replicas_and_refuses_rows_beyond_the_quota() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    cluster.peers[0].terminate().await?;
    cluster.peers[0].spec.extra_arguments = vec!["--disk-quota=2MB".into()];
    cluster.peers[0].restart().await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    let replicas = create_records_of_size(0..130, 10_000);
    save_records(cluster.get_client(1), &replicas).await?;
    cluster.wait_for_convergence(&replicas, TIMEOUT).await?;
    let create_table = |row_count| {
        format!(
            "count,note\n{}",
            format!("1,{}\n", "x".repeat(10_000)).repeat(row_count)
        )
    };
    assert_failure(
        &mut build_import(&cluster, 0, create_table(200), &[]),
        1,
        "nothing was published: this peer keeps",
    );
    // These records would fit without their entries in the import cache and the record log.
    let record_bytes = r#"{"count":"1"}"#.len()
        + lumen_core::MIN_RECORD_BYTES
        + lumen_store::OWN_RECORD_OVERHEAD_BYTES as usize;
    let rows = "1\n".repeat(2_000_000 / 8 * 7 / record_bytes);
    assert_failure(
        &mut build_import(&cluster, 0, format!("count\n{rows}"), &[]),
        1,
        "nothing was published: this peer keeps",
    );
    assert_eq!(import_content(&cluster, 0, &create_table(60), &[]), 60);
    Ok(())
}

#[tokio::test]
async fn killed_import_and_export_resume_without_duplicates() -> Result<()> {
    const ROW_COUNT: usize = 12_000;
    let cluster = TestCluster::start(4).await?;
    let directory = tempfile::tempdir()?;
    let input_path = directory.path().join("rows.csv");
    let rows = (0..ROW_COUNT)
        .map(|row_index| format!("{},{}\n", row_index % (ROW_COUNT / 2), "x".repeat(1000)));
    std::fs::write(
        &input_path,
        format!("number,note\n{}", String::from_iter(rows)),
    )?;
    for _ in 0..2 {
        let initial_count = cluster.get_client(0).get_status().await?.record_count;
        let mut import = spawn_command(&cluster, &["import"], &input_path)?;
        cluster.peers[0]
            .wait_for_status(TIMEOUT, |status| {
                status.record_count > initial_count.min(ROW_COUNT as u64 - 1)
            })
            .await?;
        import.kill()?;
        import.wait()?;
    }
    assert!(
        spawn_command(&cluster, &["import"], &input_path)?
            .wait()?
            .success()
    );

    let output_path = directory.path().join("all.jsonl");
    let checkpoint_path = directory.path().join("all.jsonl.checkpoint");
    let mut export = spawn_command(&cluster, &["export", "--output"], &output_path)?;
    poll_until("a checkpoint", TIMEOUT, || async {
        Ok((checkpoint_path.exists() || output_path.exists()).then_some(()))
    })
    .await?;
    export.kill()?;
    export.wait()?;
    let build_export = || {
        let mut command = cluster.build_command(1, &["export", "--output"]);
        command.arg(&output_path);
        command
    };
    if !output_path.exists() {
        assert_failure(
            build_export().args(["--since", "2020-01-01"]),
            1,
            "started with another",
        );
        assert_eq!(get_json(&mut build_export())["record_count"], ROW_COUNT);
    }
    assert_failure(&mut build_export(), 1, "exists");
    let mut copy_counts = vec![0; ROW_COUNT / 2];
    for line in std::fs::read_to_string(&output_path)?.lines() {
        let record: Value = serde_json::from_str(line)?;
        copy_counts[record["payload"]["number"]
            .as_str()
            .unwrap()
            .parse::<usize>()?] += 1;
    }
    assert!(copy_counts.iter().all(|&count| count == 2));
    Ok(())
}

#[tokio::test]
async fn offline_import_is_pending_and_an_ended_session_stores_nothing() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    let session = cluster.get_client(0).start_write_session().await?;
    for _ in 0..2 {
        assert_failure(
            &mut build_import(&cluster, 0, "a,b\n1,2\n1,2\n", &[]),
            4,
            "pending: 2 records",
        );
    }
    let late_batch = cluster
        .get_client(0)
        .write_session_records(Some(session), &create_records(0..1), TIMEOUT)
        .await;
    assert_eq!(late_batch.unwrap_err().code(), Some("invalid_request"));
    cluster.add_peers(3).await?;
    cluster.peers[0]
        .wait_for_status(TIMEOUT, |status| status.pending_write_count == 0)
        .await?;
    assert_eq!(import_content(&cluster, 0, "a,b\n1,2\n1,2\n", &[]), 0);
    assert_eq!(export_lines(&cluster, 0, &[]).len(), 2);
    Ok(())
}

#[tokio::test]
async fn every_payload_is_exported_and_a_backup_restores_it() -> Result<()> {
    let (source, target) = tokio::try_join!(TestCluster::start(4), TestCluster::start(4))?;
    let payloads: [&[u8]; 3] = [
        b"{\"=name\": \"=1+1\",\n\"record_id\": -1.50}",
        b"@text",
        b"\xff",
    ];
    save_records(
        source.get_client(0),
        &payloads.map(|payload| sign_record(1, -1, payload)),
    )
    .await?;
    let lines = export_lines(&source, 1, &[]);
    for (name, expected) in [
        ("payload", json!({"=name": "=1+1", "record_id": -1.5})),
        ("payload_text", json!("@text")),
        ("payload_base64", json!("/w==")),
    ] {
        assert!(lines.iter().any(|line| line[name] == expected), "{name}");
    }
    let table = get_stdout(&mut source.build_command(1, &["export", "--format", "csv"]));
    for expected in [
        r#""'=name","record_id_""#,
        r#""'=1+1","-1.50""#,
        r#""1969-12-31T23:59:59.999999Z","'@text""#,
        r#""/w==""#,
    ] {
        assert!(table.contains(expected), "expected {expected} in {table}");
    }

    let backup = export_backup(&source, 2);
    let mut damaged_backup = backup.clone();
    damaged_backup[backup.len() - 40] ^= 1;
    assert_failure(
        &mut build_import(&target, 0, damaged_backup, &[]),
        1,
        "record 3: the signature",
    );
    assert!(export_backup(&target, 0).is_empty());
    for _ in 0..2 {
        build_import(&target, 0, backup.clone(), &[])
            .assert()
            .success();
    }
    assert_eq!(export_backup(&target, 3), backup);

    source.get_client(3).set_paused(true).await?;
    assert_failure(
        &mut source.build_command(3, &["export"]),
        4,
        "00000000-ffffffff (100.0%) is uncovered",
    );
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn export_succeeds_although_its_summary_cannot_be_printed() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    let status = std::process::Command::new(BINARY)
        .env("LUMEN_DATA_DIR", cluster.get_data_directory(0))
        .args(["export", "--cursor=cursor", "--output=rows.jsonl"])
        .current_dir(&directory)
        .stdout(std::fs::File::options().write(true).open("/dev/full")?)
        .status()?;
    assert!(status.success() && directory.path().join("rows.jsonl").exists());
    Ok(())
}

/// After a suspend, the status has an outdated time in the same way.
#[tokio::test]
async fn import_waits_for_network_time_before_it_dates_its_rows() -> Result<()> {
    use std::time::{Duration, Instant};

    let mut cluster = TestCluster::start(5).await?;
    let (peer, others) = cluster.peers.split_last_mut().unwrap();
    (peer.spec.extra_arguments).push("--clock-offset-ms=-86400000".into());
    let directory = tempfile::tempdir()?;
    for attempt_index in 0..20 {
        let (started_at, path) = (Instant::now(), directory.path().join("a.csv"));
        std::fs::write(&path, format!("species,count\nHeron,{attempt_index}\n"))?;
        let dataset = format!("--dataset={attempt_index}");
        let since = format!(
            "--since={}",
            jiff::Timestamp::now() - Duration::from_hours(1)
        );
        others.iter().try_for_each(|it| it.suspend())?;
        peer.restart().await?;
        let mut command = build_command(&peer.spec.data_directory, &["import", &dataset]);
        let import = tokio::task::spawn_blocking(move || command.arg(path).output());
        tokio::time::sleep(Duration::from_millis(500)).await;
        others.iter().try_for_each(|it| it.resume())?;
        // A peer that reaches nobody for longer uses its own clock, so a busy machine repeats the set-up.
        let is_in_time = started_at.elapsed() < Duration::from_millis(1200);
        let output = import.await??;
        if is_in_time {
            assert!(output.status.success(), "{output:?}");
            let filter = format!("--where=count={attempt_index}");
            let mut export = build_command(&peer.spec.data_directory, &["export", &since, &filter]);
            assert_eq!(get_stdout(&mut export).lines().count(), 1);
            return Ok(());
        }
    }
    anyhow::bail!("the machine is too busy to start a peer within 0.7 s")
}
