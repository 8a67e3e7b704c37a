//! A resumed export gives what a new one would, whatever has changed since its interruption.

use std::path::Path;

use anyhow::Result;
use serde_json::{Value, json};

use crate::support::*;

/// Leaves the files of an export to `output_path` that was interrupted after writing `content`.
fn write_interrupted_export(output_path: &Path, content: &[u8], mut checkpoint: Value) -> Result<()> {
    checkpoint["byte_count"] = content.len().into();
    let partial_content = [content, b"torn tail"].concat();
    std::fs::write(output_path.with_added_extension("partial"), partial_content)?;
    let checkpoint_path = output_path.with_added_extension("checkpoint");
    Ok(std::fs::write(checkpoint_path, checkpoint.to_string())?)
}

/// A checkpoint of release 0.2.0, at the end of the ring.
fn create_checkpoint(format: &str, cursor_path: Option<&Path>) -> Value {
    let query = json!({"format": format, "cursor_path": cursor_path});
    json!({"version": 1, "query": query, "cursor": "f".repeat(32), "record_count": 200})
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
        (report["record_count"].clone(), std::fs::read(get_path(name)).unwrap())
    };
    save_records(cluster.get_client(1), &create_records(0..200)).await?;
    let cursor_path = get_path("cursor");
    let cursor_arguments = ["--cursor", cursor_path.to_str().unwrap()];
    let (_, earlier_lines) = run_export("earlier.jsonl", &cursor_arguments);
    let (_, earlier_records) = run_export("earlier.records", &["--format", "records"]);
    save_records(cluster.get_client(1), &create_records(200..500)).await?;

    for (format, content) in [("jsonl", &earlier_lines), ("csv", &earlier_records)] {
        let name = format!("resumed.{format}");
        write_interrupted_export(&get_path(&name), content, create_checkpoint(format, None))?;
        let resumed = run_export(&name, &[]);
        assert_eq!(resumed.0, 500);
        assert!(resumed == run_export(&format!("new.{format}"), &[]));
    }

    let checkpoint = create_checkpoint("jsonl", Some(&cursor_path));
    write_interrupted_export(&get_path("incremental.jsonl"), &earlier_lines, checkpoint)?;
    assert_eq!(run_export("incremental.jsonl", &cursor_arguments).0, 300);
    assert_eq!(run_export("empty.jsonl", &cursor_arguments).0, 0);

    let checkpoint = json!({"version": 2, "query": {"format": "jsonl"}, "network_id": "0"});
    write_interrupted_export(&get_path("foreign.jsonl"), &earlier_lines, checkpoint)?;
    assert_failure(&mut build_export("foreign.jsonl"), 1, "another network");
    Ok(())
}
