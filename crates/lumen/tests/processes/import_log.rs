//! What the peer remembers of imports from the command line.

use std::process::Stdio;

use anyhow::Result;
use lumen::client::Client;
use lumen::cluster::poll_until;
use lumen::import_log::{ImportEntry, ImportState};

use crate::import_export::build_import;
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

/// Replaces the log of peer 0 by one with an interrupted import.
async fn restart_with_version_1_log(
    cluster: &mut TestCluster,
    published_count: u64,
    row_count: u64,
) -> Result<()> {
    cluster.peers[0].terminate().await?;
    // A child that another test is spawning can inherit the lock, so it is that of another directory.
    let directory = tempfile::tempdir()?;
    let file_system = lumen_store::OsFileSystem::open(directory.path())?;
    let text = r#"[{"id": 1, "started_at_us": 1800000000000000, "state": "running",
        "file_name": "list.csv", "file_bytes": 9, "is_upload": true, "options": {},
        "phase": "Saving", "phase_fraction": 0.25, "published_count": PUBLISHED_COUNT, "pending_count": 0,
        "plan": {"rows_digest": "00", "new_count": ROW_COUNT, "duplicate_count": 0}, "error": null}]"#
.replace("PUBLISHED_COUNT", &published_count.to_string()).replace("ROW_COUNT", &row_count.to_string());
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
    restart_with_version_1_log(&mut cluster, 77_683, 300_000).await?;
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
async fn rows_of_an_interrupted_import_do_not_make_its_other_rows_similar() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(1).await?, tempfile::tempdir()?);
    let header = "site,species,males,females\n";
    let table = format!("{header}Pond,Teal,2,\nPond,Coot,1,1\n");
    assert_failure(
        &mut build_import(&cluster, 0, table, &["--source=the marsh"]),
        4,
        "pending",
    );
    let rows = String::from_iter((0..10).map(|index| format!("Plot {index},Tit,1,1\n")));
    let path = directory.path().join("list.csv");
    let path = path.to_str().unwrap();
    std::fs::write(path, format!("{header}{rows}"))?;
    let mut child = start_import(&cluster, path).await?;
    let client = cluster.get_client(0);
    // The import removes its row keys when it ends, so a copy reproduces a kill just before that.
    let keys_path = cluster.get_data_directory(0).join("import-rows-v1-2");
    let keys = std::fs::read(&keys_path)?;
    child.wait()?;
    wait_for_import(client, |entry| entry.state == ImportState::Pending).await?;
    std::fs::write(keys_path, keys)?;
    std::fs::write(path, format!("{header}{rows}Pond,Teal,,3\n"))?;
    let arguments = ["import", path, "--source=the marsh", "--dry-run"];
    let output = get_stdout(&mut cluster.build_command(0, &arguments));
    assert!(output.contains(": 1 new"), "{output}");
    Ok(())
}

/// Returns the state of an unfinished import of release 0.2.0 after an import of `rows`.
async fn continue_import_of_release_0_2(rows: &str) -> Result<ImportState> {
    let mut cluster = TestCluster::start(1).await?;
    let import_rows = |cluster: &TestCluster, rows: &str| {
        let table = format!("species,count\n{rows}");
        assert_failure(&mut build_import(cluster, 0, table, &[]), 4, "pending");
    };
    import_rows(&cluster, "Otis,1\nArdea,2\n");
    restart_with_version_1_log(&mut cluster, 1, 2).await?;
    import_rows(&cluster, rows);
    Ok(cluster.get_client(0).list_imports().await?.imports[1].state)
}

#[tokio::test]
async fn sorted_file_continues_an_import_of_release_0_2() -> Result<()> {
    for rows in ["Ardea,2\nOtis,1\n", "Ardea,2\nBubo,3\nGrus,4\nOtis,1\n"] {
        let state = continue_import_of_release_0_2(rows).await?;
        assert_eq!(state, ImportState::Continued, "{rows}");
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the import stays unfinished")]
async fn known_issue_scattered_new_rows_do_not_continue_an_import_of_release_0_2() {
    let result = continue_import_of_release_0_2("Ardea,2\nBubo,3\nOtis,1\nPica,4\n").await;
    assert_eq!(
        result.unwrap(),
        ImportState::Continued,
        "the import stays unfinished"
    );
}
