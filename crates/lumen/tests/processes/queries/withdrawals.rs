//! Answers without a quorum say so, and a cursor reports the withdrawals of an interrupted run.

use anyhow::Result;
use bytes::Bytes;
use lumen_core::{Record, Retraction, VerifiedRecord};
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test]
async fn record_without_a_quorum_is_unconfirmed_in_each_answer_and_file() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let directory = tempfile::tempdir()?;
    let records = create_records(0..100);
    save_records(cluster.get_client(3), &records).await?;
    let (id, client) = (compute_id(&records[0]), cluster.get_client(3));
    let build_command = |arguments: &[&str]| {
        let mut command = cluster.build_command(3, arguments);
        command.current_dir(directory.path());
        command
    };
    let read_json = |name: &str| -> Result<Value> {
        Ok(serde_json::from_slice(&std::fs::read(
            directory.path().join(name),
        )?)?)
    };
    get_stdout(&mut build_command(&["export", "--manifest", "all.json"]));
    // So few records are read by their IDs, and not by a walk.
    let mut manifest = read_json("all.json")?;
    (manifest["ids"], manifest["record_count"]) = (json!([id]), json!(1));
    std::fs::write(directory.path().join("one.json"), manifest.to_string())?;

    for is_confirmed in [true, false] {
        client.set_paused(!is_confirmed).await?;
        assert_eq!(
            client.find_record(id).await?.unwrap().is_confirmed,
            is_confirmed
        );
        let get_arguments = ["get", &id.to_string()];
        assert_eq!(
            get_json(&mut build_command(&get_arguments))["is_confirmed"],
            is_confirmed
        );
        let stderr = build_command(&get_arguments).output()?.stderr;
        assert_eq!(stderr.starts_with(b"unconfirmed: "), !is_confirmed);
        for (source, record_count) in [("one.json", 1), ("all.json", 100)] {
            let [new_manifest, backup] =
                ["json", "backup"].map(|it| format!("{source}.{is_confirmed}.{it}"));
            build_command(&[
                "export",
                "--from-manifest",
                source,
                "--manifest",
                &new_manifest,
                "--output",
                &backup,
            ])
            .assert()
            .code(if is_confirmed { 0 } else { 4 });
            let fields = read_json(&new_manifest)?;
            assert_eq!(fields["record_count"], record_count);
            assert_eq!(fields["uncovered_ranges"] == json!([]), is_confirmed);
            let content = std::fs::read(directory.path().join(backup))?;
            let has_marker = content.windows(16).any(|it| it == b"lumen-incomplete");
            assert_eq!(has_marker, !is_confirmed);
        }
    }

    client.set_paused(false).await?;
    let arguments = "export --from-manifest all.json.false.json --manifest derived.json";
    let mut command = cluster.build_command(0, &Vec::from_iter(arguments.split(' ')));
    let message = "the export that wrote the manifest was incomplete";
    assert_failure(command.current_dir(&directory), 4, message);
    assert_eq!(
        read_json("derived.json")?["uncovered_ranges"],
        read_json("all.json.false.json")?["uncovered_ranges"]
    );
    Ok(())
}

fn sign_retraction(record: &Bytes, key: &lumen_core::SecretKey) -> Result<Bytes> {
    let record = Record::decode(record.clone())?;
    let content = Retraction {
        target: record.id(),
        successor: None,
    };
    Ok(
        VerifiedRecord::sign_retraction(key, record.timestamp(), content)
            .bytes()
            .clone(),
    )
}

#[cfg(unix)]
#[tokio::test]
async fn filtered_cursor_reports_the_withdrawals_of_saved_and_unsaved_ids() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let directory = tempfile::tempdir()?;
    let build_export = |name: &str| {
        let mut command = cluster.build_command(1, &["export", "--where", "n=1", "--output", name]);
        command.args(["--cursor", "cursor"]).current_dir(&directory);
        command
    };
    std::os::unix::fs::symlink("absent", directory.path().join("link"))?;
    for (index, is_cursor_saved) in [(1, true), (2, false)] {
        let record = sign_record(1, index, br#"{"n":1}"#);
        save_records(cluster.get_client(0), std::slice::from_ref(&record)).await?;
        let name = format!("{index}.jsonl");
        if is_cursor_saved {
            assert_eq!(get_json(&mut build_export(&name))["record_count"], 1);
        } else {
            let arguments = ["--manifest", "link"];
            assert_failure(build_export(&name).args(arguments), 1, "cannot create");
            std::fs::remove_file(directory.path().join(name))?;
        }
        let retraction = sign_retraction(&record, &create_author_key(1))?;
        save_records(cluster.get_client(0), &[retraction]).await?;
        let report = get_json(&mut build_export(&format!("{index}.next.jsonl")));
        assert_eq!(report["withdrawn_count"], 1, "{is_cursor_saved}");
    }
    Ok(())
}

#[tokio::test]
async fn cursor_reports_the_withdrawals_of_a_run_that_failed_after_its_output() -> Result<()> {
    check_export_after_a_late_failure(false).await
}

#[cfg(unix)]
#[tokio::test]
async fn cursor_repeats_no_record_of_a_failed_run_whose_output_exists() -> Result<()> {
    check_export_after_a_late_failure(true).await
}

#[cfg(unix)]
async fn check_export_after_a_late_failure(keeps_output: bool) -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let directory = tempfile::tempdir()?;
    let records = [b"orchid", b"bellis"].map(|payload| sign_record(1, 1, payload));
    save_records(cluster.get_client(0), &records).await?;
    let build_export = |name: &str| {
        let mut command =
            cluster.build_command(1, &["export", "--cursor", "cursor", "--output", name]);
        command.current_dir(directory.path());
        command
    };
    // Only the manifest's rename notices a dangling link, which follows that of the output.
    std::os::unix::fs::symlink("absent", directory.path().join("link"))?;
    assert_failure(
        build_export("1.jsonl").args(["--manifest", "link"]),
        1,
        "cannot create",
    );
    assert_eq!(
        std::fs::read_to_string(directory.path().join("1.jsonl"))?
            .lines()
            .count(),
        2
    );
    let retraction = sign_retraction(&records[0], &create_author_key(1))?;
    save_records(cluster.get_client(0), &[retraction]).await?;
    assert_failure(&mut build_export("1.jsonl"), 1, "exists");
    if !keeps_output {
        std::fs::remove_file(directory.path().join("1.jsonl"))?;
    }
    for (name, expected_count) in [("2.jsonl", 1), ("3.jsonl", 0)] {
        let report = get_json(&mut build_export(name));
        assert_eq!(
            report["record_count"],
            expected_count * u64::from(!keeps_output)
        );
        assert_eq!(report["withdrawn_count"], expected_count);
        assert!(!directory.path().join("cursor.unsaved").exists());
    }
    let list = std::fs::read_to_string(directory.path().join("2.jsonl.withdrawn"))?;
    assert!(list.contains(&compute_id(&records[0]).to_string()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "another import is running")]
async fn known_issue_open_prompt_blocks_another_withdrawal() {
    use lumen::import::{PlanSummary, WithdrawalRequest, withdraw_records};

    let cluster = TestCluster::start(4).await.unwrap();
    let [id, other_id] = ["orchid", "nest"].map(|payload| {
        let result = get_json(cluster.build_command(0, &["put"]).write_stdin(payload));
        result["id"].as_str().unwrap().to_owned()
    });
    let request = WithdrawalRequest {
        ids: vec![id.parse().unwrap()],
        ..Default::default()
    };
    let directory = cluster.get_data_directory(0);
    let confirm = |_: &PlanSummary| {
        get_stdout(&mut build_command(directory, &["withdraw", &other_id]));
        true
    };
    let progress = indicatif::ProgressBar::hidden();
    (withdraw_records(directory, &request, &progress, &confirm).await).unwrap();
}
