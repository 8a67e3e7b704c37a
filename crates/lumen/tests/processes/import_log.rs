//! What the peer remembers of imports from the command line.

use std::process::Stdio;

use anyhow::Result;
use lumen::client::Client;
use lumen::cluster::poll_until;
use lumen::import_log::{ImportEntry, ImportState};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{BINARY, TIMEOUT, TestCluster, assert_failure, get_stdout};

async fn wait_for_import(
    client: &Client,
    is_expected: impl Fn(&ImportEntry) -> bool,
) -> Result<ImportEntry> {
    poll_until("the state of the import", TIMEOUT, || async {
        let latest = client.list_imports().await?.imports.into_iter().next();
        Ok(latest.filter(&is_expected))
    })
    .await
}

/// Starts an import at peer 0, which cannot save it, and waits until it publishes.
async fn start_import(cluster: &TestCluster, path: &str) -> Result<std::process::Child> {
    let child = std::process::Command::new(BINARY)
        .env("LUMEN_DATA_DIR", cluster.get_data_directory(0))
        .args(["import", path, "--source", "the marsh"])
        .stderr(Stdio::null())
        .spawn()?;
    wait_for_import(cluster.get_client(0), |entry| {
        entry.state == ImportState::Running && entry.progress.plan.is_some()
    })
    .await?;
    Ok(child)
}

#[tokio::test]
async fn interrupted_import_is_a_problem_until_it_is_repeated_or_dismissed() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    let directory = tempfile::tempdir()?;
    let [monday, tuesday] = [("monday", "Ardea"), ("tuesday", "Otis")].map(|(name, species)| {
        let path = directory.path().join(format!("{name}.csv"));
        std::fs::write(&path, format!("species,count\n{species},1\n{species},2\n")).unwrap();
        path.to_str().unwrap().to_owned()
    });
    let mut child = start_import(&cluster, &monday).await?;
    child.kill()?;
    child.wait()?;
    wait_for_import(cluster.get_client(0), |entry| {
        entry.state == ImportState::Unfinished
    })
    .await?;
    let mut child = start_import(&cluster, &tuesday).await?;
    cluster.peers[0].kill();
    assert!(!child.wait()?.success());
    cluster.peers[0].restart().await?;

    let run_command = |arguments: &[&str]| get_stdout(&mut cluster.build_command(0, arguments));
    let status = run_command(&["status"]);
    for expected in ["monday.csv", "tuesday.csv", "of 2 rows", "--dismiss 2"] {
        assert!(status.contains(expected), "{status}");
    }
    assert!(run_command(&["imports"]).contains("--source 'the marsh'"));

    let arguments = ["import", &monday, "--source", "the marsh"];
    assert_failure(&mut cluster.build_command(0, &arguments), 4, "pending");
    let status = run_command(&["status"]);
    assert!(!status.contains("monday.csv") && status.contains("tuesday.csv"));
    run_command(&["imports", "--dismiss", "2"]);
    let arguments = ["imports", "--dismiss", "3"];
    assert_failure(
        &mut cluster.build_command(0, &arguments),
        3,
        "no unfinished",
    );

    cluster.peers[0].kill();
    cluster.peers[0].restart().await?;
    let imports = cluster.get_client(0).list_imports().await?.imports;
    assert_eq!(
        Vec::from_iter(imports.iter().map(|entry| entry.state)),
        [
            ImportState::Pending,
            ImportState::Dismissed,
            ImportState::Continued
        ]
    );
    Ok(())
}

#[tokio::test]
async fn import_succeeds_if_its_pending_rows_are_saved_before_its_end() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let (client, file) = (cluster.get_client(0), tempfile::NamedTempFile::new()?);
    let path = file.path().to_str().unwrap();
    client.set_paused(true).await?;
    std::fs::write(path, "species,count\nArdea,1\n")?;
    assert_eq!(start_import(&cluster, path).await?.wait()?.code(), Some(4));
    std::fs::write(path, "species,count\nArdea,1\nOtis,2\n")?;
    let mut child = start_import(&cluster, path).await?;
    let peer = &cluster.peers[0];
    peer.wait_for_status(TIMEOUT, |status| status.pending_write_count == 2)
        .await?;
    // The stopped import cannot end before the peer has saved both rows.
    kill_process(Pid::from_child(&child), Signal::STOP)?;
    client.set_paused(false).await?;
    let result = peer
        .wait_for_status(TIMEOUT, |status| status.pending_write_count == 0)
        .await;
    kill_process(Pid::from_child(&child), Signal::CONT)?;
    result?;
    assert_eq!(child.wait()?.code(), Some(0));
    Ok(())
}

/// Replaces the log of peer 0 by one with an interrupted import.
async fn restart_with_version_1_log(cluster: &mut TestCluster) -> Result<()> {
    cluster.peers[0].terminate().await?;
    // A child that another test is spawning can inherit the lock, so it is that of another directory.
    let directory = tempfile::tempdir()?;
    let file_system = lumen_store::OsFileSystem::open(directory.path())?;
    let text = r#"[{"id": 1, "started_at_us": 1800000000000000, "state": "running",
        "file_name": "list.csv", "file_bytes": 9, "is_upload": true, "options": {},
        "phase": "Saving", "phase_fraction": 0.25, "published_count": 77683, "pending_count": 0,
        "plan": {"rows_digest": "00", "new_count": 300000, "duplicate_count": 0}, "error": null}]"#;
    lumen_store::StateFiles::new(file_system).write_value("imports", 1, &text)?;
    let [source, target] =
        [directory.path(), cluster.get_data_directory(0)].map(|path| path.join("imports.state"));
    std::fs::copy(source, target)?;
    cluster.peers[0].restart().await?;
    Ok(())
}

#[tokio::test]
async fn import_log_of_version_1_opens() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    restart_with_version_1_log(&mut cluster).await?;
    let status = get_stdout(&mut cluster.build_command(0, &["status"]));
    let expected =
        "\"list.csv\" from 2027-01-15 08:00 UTC is unfinished: at least 77,683 of 300,000";
    assert!(status.contains(expected), "{status}");
    Ok(())
}

#[tokio::test]
async fn sorted_file_with_all_rows_continues_an_interrupted_import() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(1).await?, tempfile::tempdir()?);
    let path = directory.path().join("list.csv");
    let path = path.to_str().unwrap();
    std::fs::write(path, "species,count\nOtis,1\nArdea,2\n")?;
    let mut child = start_import(&cluster, path).await?;
    child.kill()?;
    child.wait()?;
    let client = cluster.get_client(0);
    wait_for_import(client, |entry| entry.state == ImportState::Unfinished).await?;
    for (rows, expected) in [
        ("Ardea,2\n", ImportState::Unfinished),
        ("Ardea,2\nBubo,3\nOtis,1\n", ImportState::Continued),
    ] {
        std::fs::write(path, format!("species,count\n{rows}"))?;
        let arguments = ["import", path, "--source", "the marsh", "--skip-equal-rows"];
        assert_failure(&mut cluster.build_command(0, &arguments), 4, "pending");
        assert_eq!(
            client.list_imports().await?.imports.last().unwrap().state,
            expected
        );
    }
    Ok(())
}

#[tokio::test]
async fn interrupted_import_has_the_true_count() -> Result<()> {
    let (mut cluster, directory) = (TestCluster::start(1).await?, tempfile::tempdir()?);
    for (species, kills_peer) in [("Ardea", false), ("Otis", true)] {
        let path = directory.path().join(format!("{species}.csv"));
        let rows = (0..3000).map(|index| format!("{species},{index}\n"));
        std::fs::write(&path, format!("species,count\n{}", String::from_iter(rows)))?;
        let expected_count = cluster
            .get_client(0)
            .get_status()
            .await?
            .store
            .own_record_count
            + 3000;
        let mut child = start_import(&cluster, path.to_str().unwrap()).await?;
        // The only batch is stored, and waits for a save.
        cluster.peers[0]
            .wait_for_status(TIMEOUT, |status| {
                status.store.own_record_count == expected_count
            })
            .await?;
        if kills_peer {
            cluster.peers[0].kill();
            cluster.peers[0].restart().await?;
        }
        child.kill()?;
        child.wait()?;
        let entry = wait_for_import(cluster.get_client(0), |entry| entry.is_count_exact).await?;
        assert_eq!(
            entry.describe_progress(),
            "3,000 of 3,000 rows are published"
        );
    }
    Ok(())
}
