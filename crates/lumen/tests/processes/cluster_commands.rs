//! `lumen cluster` and `lumen demo`.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use lumen::cluster::poll_until;
use lumen::data_directory::read_pid;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;

use crate::support::*;

/// Stops the background peers of a cluster, also when the test fails.
struct ClusterGuard<'a>(&'a Path);

impl Drop for ClusterGuard<'_> {
    fn drop(&mut self) {
        let _ = build_command(self.0, &["cluster", "down"]).output();
    }
}

fn list_peer_ids(cluster: &Value) -> Vec<Option<&str>> {
    cluster["peers"]
        .as_array()
        .unwrap()
        .iter()
        .map(|peer| peer["status"]["peer_id"].as_str())
        .collect()
}

#[test]
fn cluster_keeps_its_data_until_it_is_deleted() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let _guard = ClusterGuard(directory.path());
    let build =
        |arguments: &[&str]| build_command(directory.path(), &[&["cluster"], arguments].concat());
    assert_failure(&mut build(&["status"]), 1, "holds no cluster");
    let started = get_json(&mut build(&["up", "--peers=4"]));
    let peer_ids = list_peer_ids(&started);
    assert_eq!(peer_ids.iter().flatten().count(), 4);
    assert_failure(&mut build(&["up"]), 1, "already running");
    assert_failure(&mut build(&["stop", "4"]), 1, "no peer 4");
    let id =
        get_stdout(build_command(&directory.path().join("peer-0"), &["put"]).write_stdin("crane"));

    build(&["stop", "1"]).assert().success();
    let stopped = get_json(&mut build(&["stop", "--kill", "2"]));
    assert_eq!(
        list_peer_ids(&stopped),
        [peer_ids[0], None, None, peer_ids[3]]
    );
    build(&["down"]).assert().success();
    assert_eq!(list_peer_ids(&get_json(&mut build(&["status"]))), [None; 4]);
    assert_eq!(list_peer_ids(&get_json(&mut build(&["start"]))), peer_ids);
    assert_eq!(
        get_stdout(&mut build_command(
            &directory.path().join("peer-2"),
            &["get", id.trim()]
        )),
        "crane"
    );

    std::fs::write(
        directory.path().join("notes.txt"),
        "not part of the cluster",
    )?;
    build(&["down", "--delete-data"]).assert().success();
    let names: Vec<_> = std::fs::read_dir(&directory)?
        .flatten()
        .map(|entry| entry.file_name())
        .collect();
    assert_eq!(names, ["notes.txt"]);
    Ok(())
}

#[tokio::test]
async fn cluster_never_signals_a_reused_pid() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let _guard = ClusterGuard(directory.path());
    build_command(directory.path(), &["cluster", "up", "--peers=1"])
        .assert()
        .success();
    let mut stop = build_command(directory.path(), &["cluster", "stop", "--kill"]);
    stop.assert().success();

    let unrelated = TestCluster::start(1).await?;
    std::fs::write(
        directory.path().join("peer-0/pid"),
        unrelated.peers[0].pid().unwrap().to_string(),
    )?;
    stop.assert().success();
    assert!(unrelated.get_client(0).get_status().await.is_ok());
    Ok(())
}

#[test]
fn demo_verifies_the_catch_up_and_removes_its_files() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let report = get_json(
        build_command(directory.path(), &["demo", "--records=4000"])
            .env("TMPDIR", directory.path()),
    );
    assert!(report["missed_record_count"].as_u64() > Some(0), "{report}");
    assert!(report["transfer_bytes"].as_u64() > Some(0), "{report}");
    assert_eq!(std::fs::read_dir(&directory)?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn interrupted_or_killed_demo_leaves_no_peer_running() -> Result<()> {
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir()?;
        let mut demo = Command::new(BINARY)
            .arg("demo")
            .env("TMPDIR", directory.path())
            .stderr(Stdio::piped())
            .spawn()?;
        let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("[2/")));
        let cluster_directory = std::fs::read_dir(&directory)?.next().unwrap()?.path();
        let list_pids = || -> Vec<_> {
            (0..32)
                .filter_map(|index| {
                    read_pid(&cluster_directory.join(format!("peer-{index}"))).unwrap()
                })
                .filter_map(|pid| Pid::from_raw(pid as i32))
                .collect()
        };
        let pids = list_pids();
        kill_process(Pid::from_child(&demo), signal)?;
        assert!(!demo.wait()?.success());
        assert_eq!(pids.len(), 32);
        if signal == Signal::INT {
            assert!(pids.into_iter().all(|pid| test_kill_process(pid).is_err()));
            assert!(!cluster_directory.exists());
        }
        poll_until("the peers to exit", TIMEOUT, || async {
            Ok(list_pids().is_empty().then_some(()))
        })
        .await?;
    }
    Ok(())
}

#[test]
fn cluster_restarts_in_its_network_after_a_leave_and_without_the_founders_directory() -> Result<()>
{
    let directory = tempfile::tempdir()?;
    let _guard = ClusterGuard(directory.path());
    let build =
        |name: &str, arguments: &[&str]| build_command(&directory.path().join(name), arguments);
    get_json(&mut build("", &["cluster", "up", "--peers=6"]));
    let id = get_stdout(build("peer-2", &["put"]).write_stdin("heron"));
    build("peer-1", &["leave"]).assert().success();
    build("", &["cluster", "down"]).assert().success();
    std::fs::remove_dir_all(directory.path().join("peer-0"))?;

    let restarted = get_json(&mut build("", &["cluster", "up"]));
    let running_flags = Vec::from_iter(list_peer_ids(&restarted).iter().map(Option::is_some));
    assert_eq!(running_flags, [true, false, true, true, true, true]);
    assert_eq!(
        get_stdout(&mut build("peer-0", &["get", id.trim()])),
        "heron"
    );
    Ok(())
}

#[test]
fn cluster_whose_sole_voter_has_restarted_keeps_running_for_a_recovery() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let _guard = ClusterGuard(directory.path());
    let build =
        |name: &str, arguments: &[&str]| build_command(&directory.path().join(name), arguments);
    get_json(&mut build("", &["cluster", "up", "--peers=2"]));
    build("", &["cluster", "stop", "0"]).assert().success();
    build("peer-1", &["recover", "--force"]).assert().success();
    build("", &["cluster", "down"]).assert().success();

    let mut command = build("", &["cluster", "up"]);
    let output = command.timeout(2 * TIMEOUT).output()?;
    let message = String::from_utf8(output.stderr)?;
    assert_eq!(output.status.code(), Some(4), "{message}");
    assert!(message.contains("lumen recover --data-dir"), "{message}");
    build("peer-1", &["recover"]).assert().success();
    Ok(())
}

#[test]
fn cluster_without_its_last_holders_keeps_running_for_a_recovery() -> Result<()> {
    // The other peer remembers the founder as the sole voter, or no voter.
    check_start_without_the_founder(&["peer-1/slice.state"])?;
    check_start_without_the_founder(&["peer-1/slice.state", "peer-1/voters.state"])
}

fn check_start_without_the_founder(removed_names: &[&str]) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let _guard = ClusterGuard(directory.path());
    let build =
        |name: &str, arguments: &[&str]| build_command(&directory.path().join(name), arguments);
    get_json(&mut build("", &["cluster", "up", "--peers=2"]));
    build("", &["cluster", "down"]).assert().success();
    std::fs::remove_dir_all(directory.path().join("peer-0"))?;
    for name in removed_names {
        std::fs::remove_file(directory.path().join(name))?;
    }

    let output = build("", &["cluster", "up"]).output()?;
    let message = String::from_utf8(output.stderr)?;
    assert_eq!(output.status.code(), Some(4), "{message}");
    assert!(message.contains("lumen recover --data-dir"), "{message}");
    let status = get_json(&mut build("", &["cluster", "status"]));
    assert!(list_peer_ids(&status).iter().all(Option::is_some));
    Ok(())
}
