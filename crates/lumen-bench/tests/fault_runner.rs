//! A short fault test on real processes. It needs the `lumen` binary that `cargo test --workspace`
//! builds beside `lumen-bench`.

use std::process::Command;

#[test]
fn promises_hold_under_process_and_disk_faults() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let output_directory = directory.path().join("run");
    let output = Command::new(env!("CARGO_BIN_EXE_lumen-bench"))
        .args([
            "faults",
            "--unshaped",
            "--machine-count=8",
            "--peer-count=2",
            "--write-rate=30",
        ])
        .args([
            "--idle-seconds=5",
            "--load-seconds=25",
            "--convergence-seconds=90",
        ])
        .arg("--output-directory")
        .arg(&output_directory)
        .output()?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    assert!(output.status.success(), "{text}");
    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(output_directory.join("report.json"))?)?;
    for pointer in [
        "/saved_record_count",
        "/outside_partitions/refused_write_count",
        "/outside_partitions/found_reads/count",
        "/catch_ups/verified/count",
        "/convergence/converged/count",
        "/agreeing_round_count",
        "/withdrawn_answer_count",
        "/judged_peers/Durability/judged",
        "/judged_peers/Convergence/judged",
    ] {
        let count = report.pointer(pointer).and_then(|value| value.as_u64());
        assert!(count > Some(0), "{pointer} is {count:?}:\n{text}");
    }
    Ok(())
}
