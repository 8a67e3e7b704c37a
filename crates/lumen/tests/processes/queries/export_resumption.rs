//! A resumed export gives what a new one would, whatever has changed since its interruption.

use std::path::Path;

use anyhow::Result;
use lumen_core::{Record, Retraction, VerifiedRecord};
use serde_json::{Value, json};

use crate::support::*;

/// Leaves the files of an export to `output_path` that was interrupted after writing `content`.
fn write_interrupted_export(output_path: &Path, content: &[u8], checkpoint: &Value) -> Result<()> {
    let partial_content = [content, b"torn tail"].concat();
    std::fs::write(output_path.with_added_extension("partial"), partial_content)?;
    let checkpoint_path = output_path.with_added_extension("checkpoint");
    Ok(std::fs::write(checkpoint_path, checkpoint.to_string())?)
}

#[tokio::test]
async fn resumed_export_follows_the_present_records_and_cursor() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let directory = tempfile::tempdir()?;
    let get_path = |name: &str| directory.path().join(name);
    let build_export = |name: &str| {
        let mut command = cluster.build_command(0, &["export", "--output"]);
        command.arg(get_path(name));
        command
    };
    let run_export = |name: &str, arguments: &[&str]| {
        let report = get_json(build_export(name).args(arguments));
        (
            report["record_count"].clone(),
            std::fs::read(get_path(name)).unwrap(),
        )
    };
    save_records(cluster.get_client(1), &create_records(0..200)).await?;
    let cursor_path = get_path("cursor");
    let cursor_arguments = ["--cursor", cursor_path.to_str().unwrap()];
    let (_, earlier_lines) = run_export("earlier.jsonl", &cursor_arguments);
    let (_, earlier_records) = run_export("earlier.records", &["--format", "records"]);
    save_records(cluster.get_client(1), &create_records(200..500)).await?;

    // Only the final rename notices a dangling link, so this export leaves a checkpoint.
    std::os::unix::fs::symlink("absent", get_path("link.jsonl"))?;
    assert_failure(&mut build_export("link.jsonl"), 1, "exists");
    assert!(get_path("link.jsonl").is_symlink());
    let template: Value =
        serde_json::from_slice(&std::fs::read(get_path("link.jsonl.checkpoint"))?)?;
    let create_checkpoint = |format: &str, content: &[u8]| {
        let mut checkpoint = template.clone();
        checkpoint["query"]["format"] = format.into();
        checkpoint["byte_count"] = content.len().into();
        checkpoint["hash"] = blake3::hash(content).to_string().into();
        checkpoint
    };
    let mut checkpoint = create_checkpoint("jsonl", &earlier_lines);
    let table_checkpoint = create_checkpoint("csv", &earlier_records);
    let released_checkpoint = json!({
        "version": 1,
        "query": checkpoint["query"],
        "cursor": "f".repeat(32),
        "byte_count": earlier_lines.len(),
        "record_count": 200,
    });
    let mut damaged_records = earlier_records.clone();
    damaged_records[50] ^= 1;
    let [lines, table] = ["new.jsonl", "new.csv"].map(|name| run_export(name, &[]));
    assert_eq!(lines.0, 500);
    for (name, content, checkpoint, expected) in [
        ("resumed.jsonl", &earlier_lines, &checkpoint, &lines),
        ("resumed.csv", &earlier_records, &table_checkpoint, &table),
        ("damaged.csv", &damaged_records, &table_checkpoint, &table),
        (
            "released.jsonl",
            &earlier_lines,
            &released_checkpoint,
            &lines,
        ),
    ] {
        write_interrupted_export(&get_path(name), content, checkpoint)?;
        assert!(run_export(name, &[]) == *expected, "{name}");
    }

    let mut foreign_checkpoint = checkpoint.clone();
    foreign_checkpoint["network_id"] = "0".into();
    write_interrupted_export(
        &get_path("foreign.jsonl"),
        &earlier_lines,
        &foreign_checkpoint,
    )?;
    assert_failure(&mut build_export("foreign.jsonl"), 1, "another network");

    checkpoint["query"]["cursor_path"] = json!(cursor_path);
    write_interrupted_export(&get_path("incremental.jsonl"), &earlier_lines, &checkpoint)?;
    assert_eq!(run_export("incremental.jsonl", &cursor_arguments).0, 300);
    assert_eq!(run_export("empty.jsonl", &cursor_arguments).0, 0);

    let target = Record::decode(create_records(0..1).remove(0))?;
    let key = (0..=u8::MAX)
        .map(create_author_key)
        .find(|key| key.public_key() == target.author());
    let retraction = Retraction {
        target: target.id(),
        successor: None,
    };
    let retraction = VerifiedRecord::sign_retraction(&key.unwrap(), target.timestamp(), retraction);
    save_records(cluster.get_client(1), &[retraction.bytes().clone()]).await?;
    write_interrupted_export(
        &get_path("withdrawn.csv"),
        &earlier_records,
        &table_checkpoint,
    )?;
    let resumed = run_export("withdrawn.csv", &[]);
    assert!(resumed.0 == 499 && resumed == run_export("present.csv", &[]));
    Ok(())
}
