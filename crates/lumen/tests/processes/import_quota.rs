//! An import is refused whole if it exceeds the quota, and succeeds only if every row is saved.

use std::path::Path;

use anyhow::Result;
use lumen_client::ClientError;
use lumen_client::backup_marker::BackupMarker;
use lumen_core::{
    Retraction, Timestamp, VerifiedRecord, append_to_record_stream, split_record_stream,
};

use crate::support::{
    TestCluster, assert_failure, compute_id, create_author_key, create_records_of_size, get_stdout,
    save_records, sign_record,
};

/// Peer 0 has a quota of 8 MB.
async fn start_cluster() -> Result<TestCluster> {
    let mut cluster = TestCluster::start(4).await?;
    cluster.peers[0].terminate().await?;
    (cluster.peers[0].spec.extra_arguments).push("--disk-quota=8MB".into());
    cluster.peers[0].restart().await?;
    cluster.wait_until_complete(crate::support::TIMEOUT).await?;
    Ok(cluster)
}

fn write_backup(path: &Path, record_count: u32) -> Result<()> {
    let mut stream = Vec::new();
    for record in create_records_of_size(0..record_count, 50_000) {
        append_to_record_stream(&mut stream, &record);
    }
    Ok(std::fs::write(path, stream)?)
}

async fn count_own_records(cluster: &TestCluster) -> Result<u64> {
    let status = cluster.get_client(0).get_status().await?;
    Ok(status.store.own_record_count)
}

#[tokio::test]
async fn backup_is_refused_if_its_new_records_exceed_the_quota() -> Result<()> {
    let (cluster, directory) = (start_cluster().await?, tempfile::tempdir()?);
    let path = directory.path().join("backup.records");
    let build_import = || cluster.build_command(0, &["import", path.to_str().unwrap()]);
    write_backup(&path, 200)?;
    assert_failure(build_import().arg("--dry-run"), 1, "--disk-quota");
    assert_failure(&mut build_import(), 1, "nothing was published");
    assert_eq!(count_own_records(&cluster).await?, 0);
    // Over half of the usable quota, so the repetition fits only if own records are not counted twice.
    write_backup(&path, 80)?;
    for _ in 0..2 {
        get_stdout(&mut build_import());
    }
    assert_eq!(count_own_records(&cluster).await?, 80);
    Ok(())
}

#[tokio::test]
async fn long_rows_after_published_short_ones_count_with_their_own_size() -> Result<()> {
    let (cluster, directory) = (start_cluster().await?, tempfile::tempdir()?);
    let path = directory.path().join("list.csv");
    let build_import = || cluster.build_command(0, &["import", path.to_str().unwrap()]);
    let mut table = String::from("species,count,sample\n");
    table.extend((0..2000).map(|index| format!("Ardea,{index},a\n")));
    std::fs::write(&path, &table)?;
    get_stdout(&mut build_import());
    table.extend((0..300).map(|index| format!("Otis,{index},{}\n", "acgt".repeat(7500))));
    std::fs::write(&path, &table)?;
    assert_failure(&mut build_import(), 1, "nothing was published");
    assert_eq!(count_own_records(&cluster).await?, 2000);
    Ok(())
}

#[tokio::test]
async fn rows_with_published_keys_are_reported_as_pending() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(1).await?, tempfile::tempdir()?);
    let path = directory.path().join("list.csv");
    let arguments = [
        "import",
        path.to_str().unwrap(),
        "--key",
        "species",
        "--append",
    ];
    for table in [
        "species,count\nArdea,1\nOtis,2\n",
        "species,count,site\nArdea,1,marsh\nOtis,2,field\n",
    ] {
        std::fs::write(&path, table)?;
        assert_failure(&mut cluster.build_command(0, &arguments), 4, "pending");
    }
    assert_eq!(count_own_records(&cluster).await?, 2);
    Ok(())
}

#[tokio::test]
async fn future_record_does_not_prevent_the_restore_of_the_others() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    let path = directory.path().join("backup.records");
    write_backup(&path, 3)?;
    let mut stream = Vec::new();
    append_to_record_stream(&mut stream, &sign_record(0, 10_i64.pow(17), b"heron"));
    std::fs::write(&path, [stream, std::fs::read(&path)?].concat())?;
    let build_import = || cluster.build_command(0, &["import", path.to_str().unwrap()]);
    assert_failure(build_import().arg("--dry-run"), 1, "such records: 1");
    assert_eq!(count_own_records(&cluster).await?, 0);
    assert_failure(&mut build_import(), 1, "such records: 1");
    assert_eq!(count_own_records(&cluster).await?, 3);
    Ok(())
}

async fn assert_truncated_backup_fails(name: &str, record_count: u32) -> Result<()> {
    let (cluster, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    let records = create_records_of_size(0..record_count, 100);
    save_records(cluster.get_client(0), &records).await?;
    let path = directory.path().join(name);
    let path = path.to_str().unwrap();
    get_stdout(&mut cluster.build_command(0, &["export", "--output", path]));
    get_stdout(&mut cluster.build_command(0, &["import", path]));
    let backup = std::fs::read(path)?;
    let entries = split_record_stream(backup.into())?;
    let mut first_half = Vec::new();
    for entry in &entries[..entries.len() / 2] {
        append_to_record_stream(&mut first_half, entry);
    }
    std::fs::write(path, first_half)?;
    let mut dry_run = cluster.build_command(1, &["import", path, "--dry-run"]);
    assert_failure(&mut dry_run, 1, "is truncated");
    assert_failure(
        &mut cluster.build_command(1, &["import", path]),
        1,
        "is truncated",
    );
    Ok(())
}

#[tokio::test]
async fn restore_of_a_backup_that_is_cut_between_records_fails() -> Result<()> {
    assert_truncated_backup_fails("all.backup", 2).await?;
    assert_truncated_backup_fails("all.records", 200).await
}

#[tokio::test]
#[should_panic(expected = "Unexpected return code")]
async fn known_issue_record_stream_without_its_last_few_records_is_restored() {
    assert_truncated_backup_fails("all.records", 2)
        .await
        .unwrap();
}

#[tokio::test]
async fn zero_byte_backup_causes_a_question() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    let path = directory.path().join("backup.records");
    std::fs::write(&path, [])?;
    let build_import = || cluster.build_command(0, &["import", path.to_str().unwrap()]);
    assert_failure(&mut build_import(), 1, "--format records");
    get_stdout(build_import().arg("--format=records"));
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the backup has 0 bytes")]
async fn known_issue_empty_record_stream_needs_a_format_to_restore() {
    let cluster = TestCluster::start(4).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup.records");
    let path = path.to_str().unwrap();
    get_stdout(&mut cluster.build_command(0, &["export", "--output", path]));
    get_stdout(&mut cluster.build_command(0, &["import", path]));
}

#[tokio::test]
async fn backup_restores_from_a_file_or_a_pipe_even_without_records() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    for record_count in [0, 3] {
        if record_count > 0 {
            save_records(
                cluster.get_client(0),
                &create_records_of_size(0..record_count, 100),
            )
            .await?;
        }
        let path = directory.path().join(format!("{record_count}.backup"));
        get_stdout(cluster.build_command(0, &["export", "--output"]).arg(&path));
        let backup = std::fs::read(&path)?;
        let mut export = cluster.build_command(0, &["export", "--format=backup"]);
        export.assert().success().stdout(backup.clone());
        let output = get_stdout(
            cluster
                .build_command(1, &["import", "-"])
                .write_stdin(backup),
        );
        assert!(
            output.contains(&format!("{record_count} records restored")),
            "{output}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn restore_of_the_backup_of_an_incomplete_export_fails() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(5).await?, tempfile::tempdir()?);
    save_records(cluster.get_client(0), &create_records_of_size(0..3, 100)).await?;
    get_stdout(&mut cluster.build_command(0, &["pause"]));
    let path = directory.path().join("all.backup");
    let path = path.to_str().unwrap();
    let mut export = cluster.build_command(0, &["export", "--output", path]);
    export.assert().code(4);
    let mut import = cluster.build_command(1, &["import", path]);
    assert_failure(&mut import, 1, "incomplete export");
    let status = cluster.get_client(1).get_status().await?;
    assert_eq!(status.store.own_record_count, 3);
    Ok(())
}

#[tokio::test]
async fn restore_over_replicas_waits_for_compaction() -> Result<()> {
    let (cluster, directory) = (start_cluster().await?, tempfile::tempdir()?);
    let path = directory.path().join("backup.records");
    write_backup(&path, 90)?;
    for peer_index in [1, 0] {
        get_stdout(cluster.build_command(peer_index, &["import"]).arg(&path));
    }
    assert_eq!(count_own_records(&cluster).await?, 90);
    Ok(())
}

#[tokio::test]
async fn restored_network_keeps_the_withdrawals_of_its_backup_only() -> Result<()> {
    let (source, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    let records = [b"kept", b"gone", b"none"].map(|payload| sign_record(1, 5, payload));
    let sign_retraction = |author_index, record| {
        let retraction = Retraction {
            target: compute_id(record),
            successor: None,
        };
        let key = create_author_key(author_index);
        VerifiedRecord::sign_retraction(&key, Timestamp(5), retraction)
            .bytes()
            .clone()
    };
    let [backup_path, cursor_path, first_path, second_path] =
        ["a.backup", "cursor", "1.jsonl", "2.jsonl"].map(|name| directory.path().join(name));
    let export_increment = |cluster: &TestCluster, path: &Path| {
        let mut command = cluster.build_command(0, &["export", "--cursor"]);
        get_stdout(command.arg(&cursor_path).arg("--output").arg(path));
    };
    save_records(source.get_client(0), &records[..2]).await?;
    export_increment(&source, &first_path);
    let retractions = [(2, 0), (1, 1), (2, 2)].map(|(key, it)| sign_retraction(key, &records[it]));
    save_records(source.get_client(0), &retractions).await?;
    get_stdout(
        source
            .build_command(0, &["export", "--output"])
            .arg(&backup_path),
    );
    drop(source);

    let restored = TestCluster::start(4).await?;
    // The repetition meets a network with records.
    for _ in 0..2 {
        let output = get_stdout(restored.build_command(1, &["import"]).arg(&backup_path));
        assert!(!output.contains("had records before"), "{output}");
    }
    let client = restored.get_client(2);
    let error = client.restore_retractions(&retractions).await.unwrap_err();
    assert_eq!(error.code(), Some("forbidden"));
    assert!(client.read_record(compute_id(&records[0])).await?.is_some());
    let error = client.read_record(compute_id(&records[1])).await;
    assert!(matches!(error, Err(ClientError::Withdrawn(_))), "{error:?}");
    assert!(client.read_record(compute_id(&records[2])).await?.is_none());
    export_increment(&restored, &second_path);
    let withdrawn = std::fs::read_to_string(directory.path().join("2.jsonl.withdrawn"))?;
    assert_eq!(withdrawn.lines().skip(1).count(), 1);
    assert!(withdrawn.contains(&compute_id(&records[1]).to_string()));
    let results = client
        .write_records(&records[1..2], crate::support::TIMEOUT)
        .await?;
    assert_eq!(results[0].error.as_ref().unwrap().code, "withdrawn");
    drop(restored);

    let other = TestCluster::start(4).await?;
    save_records(other.get_client(0), &records[2..]).await?;
    let output = get_stdout(other.build_command(1, &["import"]).arg(&backup_path));
    assert!(output.contains("had records before"), "{output}");
    Ok(())
}

#[tokio::test]
async fn restore_refuses_a_record_that_a_later_part_of_its_file_withdraws() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(1).await?, tempfile::tempdir()?);
    let record = sign_record(1, 5, b"nest");
    let retraction = Retraction {
        target: compute_id(&record),
        successor: None,
    };
    let retraction =
        VerifiedRecord::sign_retraction(&create_author_key(1), Timestamp(5), retraction);
    // The retraction is many batches after its target.
    let mut stream = Vec::new();
    append_to_record_stream(&mut stream, &record);
    for timestamp_us in 0..400 {
        append_to_record_stream(&mut stream, &sign_record(2, timestamp_us, &[b'x'; 30_000]));
    }
    append_to_record_stream(&mut stream, retraction.bytes());
    let path = directory.path().join("two.records");
    std::fs::write(&path, stream)?;
    let output = cluster.build_command(0, &["import"]).arg(&path).output()?;
    let text = String::from_utf8(output.stdout)? + &String::from_utf8(output.stderr)?;
    assert!(text.contains("has withdrawn them: 1 record"), "{text}");
    let result = cluster.get_client(0).read_record(compute_id(&record)).await;
    assert!(
        matches!(result, Err(ClientError::Withdrawn(_))),
        "{result:?}"
    );
    Ok(())
}

#[tokio::test]
async fn refuted_retraction_of_a_backup_counts_as_no_withdrawn_record() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    let record = sign_record(1, 5, b"nest");
    let retraction = Retraction {
        target: compute_id(&record),
        successor: None,
    };
    let forgery = VerifiedRecord::sign_retraction(&create_author_key(2), Timestamp(5), retraction);
    let mut stream = BackupMarker::Header { version: 1 }.to_bytes();
    append_to_record_stream(&mut stream, forgery.bytes());
    stream.extend(BackupMarker::Trailer { record_count: 1 }.to_bytes());
    let path = directory.path().join("forged.backup");
    std::fs::write(&path, stream)?;
    get_stdout(cluster.build_command(0, &["import"]).arg(&path));
    save_records(cluster.get_client(0), &[record]).await?;
    let output = get_stdout(cluster.build_command(0, &["import"]).arg(&path));
    assert!(!output.contains("has withdrawn them"), "{output}");
    Ok(())
}
