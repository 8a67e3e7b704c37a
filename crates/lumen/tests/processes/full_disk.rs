//! A peer on a real file system without a free block.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use lumen::cluster::{PeerProcess, PeerSpec};
use lumen_core::RING_LENGTH;

use crate::support::*;

/// A tmpfs of 8 MiB in the private mount namespace of a process that exits at the end of its input.
struct SmallFileSystem {
    holder: Child,
    path: PathBuf,
}

impl SmallFileSystem {
    fn mount(mount_point: &Path) -> Result<Self> {
        let script = r#"mount -t tmpfs -o size=8m tmpfs "$0"; echo; exec cat"#;
        let mut holder = Command::new("unshare")
            .args(["--mount", "sh", "-ec", script])
            .arg(mount_point)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let mut output = holder.stdout.take().expect("stdout is piped");
        let path = format!("/proc/{}/root{}", holder.id(), mount_point.display()).into();
        let file_system = Self { holder, path };
        output
            .read_exact(&mut [0])
            .context("cannot mount a tmpfs")?;
        Ok(file_system)
    }

    fn mount_or_skip(directory: &Path) -> Result<Option<Self>> {
        let mount_point = directory.join("peer");
        std::fs::create_dir(&mount_point)?;
        match Self::mount(&mount_point) {
            Ok(file_system) => Ok(Some(file_system)),
            // Unlike `eprintln!`, this is not captured by the test harness.
            Err(error) => Ok(writeln!(std::io::stderr(), "SKIPPED: {error:#}").map(|()| None)?),
        }
    }

    fn fill_free_space(&self) -> Result<()> {
        let other_directory = self.path.join("other-program");
        std::fs::create_dir_all(&other_directory)?;
        let (mut file, _) = tempfile::NamedTempFile::new_in(other_directory)?.keep()?;
        let error = file.write_all(&vec![0; 8 << 20]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        Ok(())
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        self.holder.kill().ok();
        self.holder.wait().ok();
    }
}

#[tokio::test]
async fn peer_starts_on_a_full_file_system_and_frees_space_for_new_records() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let Some(file_system) = SmallFileSystem::mount_or_skip(directory.path())? else {
        return Ok(());
    };
    let cluster = TestCluster::start(4).await?;
    let mut records = create_records(0..4000);
    save_records(cluster.get_client(0), &records).await?;
    let mut spec = PeerSpec::new(BINARY, &file_system.path, "full");
    spec.ticket = Some(cluster.get_client(0).create_ticket().await?);
    let mut peer = PeerProcess::start(spec).await?;
    peer.wait_until_complete(TIMEOUT).await?;
    peer.kill();

    file_system.fill_free_space()?;
    records.extend(create_records(4000..5000));
    save_records(cluster.get_client(0), &records[4000..]).await?;

    peer.restart().await?;
    wait_for_slice_records(&peer, &records, TIMEOUT).await?;
    let slice_length = peer.client().get_status().await?.slice.length();
    assert!((RING_LENGTH / 3..RING_LENGTH).contains(&slice_length));
    cluster.wait_for_convergence(&records, TIMEOUT).await
}

#[tokio::test]
async fn commands_withdraw_records_on_a_full_file_system() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let Some(file_system) = SmallFileSystem::mount_or_skip(directory.path())? else {
        return Ok(());
    };
    let cluster = TestCluster::start(4).await?;
    let mut spec = PeerSpec::new(BINARY, &file_system.path, "full");
    spec.ticket = Some(cluster.get_client(0).create_ticket().await?);
    let peer = PeerProcess::start(spec).await?;
    peer.wait_until_complete(TIMEOUT).await?;
    let run_command =
        |arguments: &[&str]| get_stdout(&mut build_command(&file_system.path, arguments));
    let export_rows = || get_stdout(&mut cluster.build_command(0, &["export"]));
    let path = directory.path().join("birds.csv");
    let path = path.to_str().context("the path is UTF-8")?;
    std::fs::write(path, "species,count\nHeron,1\nCoot,2\nSwan,3\nWren,4\n")?;
    run_command(&["import", path]);
    std::fs::write(path, "species,count\nHeron,1\nCoot,2\nSwan,3\n")?;
    let rows = export_rows();
    let row = rows.lines().find(|row| row.contains("Heron"));
    let row: serde_json::Value = serde_json::from_str(row.context("the row is public")?)?;
    let id = row["id"].as_str().context("the row has an ID")?;

    for (arguments, expected_count) in [
        (&["import", path, "--replace"][..], 3),
        (&["withdraw", id], 2),
        (&["withdraw", "--dataset", "birds"], 0),
    ] {
        file_system.fill_free_space()?;
        run_command(arguments);
        assert_eq!(export_rows().lines().count(), expected_count);
    }
    Ok(())
}

#[tokio::test]
async fn replacement_works_if_the_temporary_directory_is_full() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let Some(file_system) = SmallFileSystem::mount_or_skip(directory.path())? else {
        return Ok(());
    };
    let cluster = TestCluster::start(4).await?;
    let path = directory.path().join("birds.csv");
    let path = path.to_str().context("the path is UTF-8")?;
    let write_rows = |row_count| {
        let rows = (0..row_count).map(|index| format!("Heron,{index}\n"));
        std::fs::write(path, format!("species,count\n{}", String::from_iter(rows)))
    };
    write_rows(1000)?;
    get_stdout(&mut cluster.build_command(0, &["import", path]));
    write_rows(999)?;
    // The first rows still fit, so they must move with the file.
    let spare_path = file_system.path.join("spare");
    std::fs::write(&spare_path, [0; 8192])?;
    file_system.fill_free_space()?;
    std::fs::remove_file(spare_path)?;

    let mut command = cluster.build_command(0, &["import", path, "--replace"]);
    get_stdout(command.env("TMPDIR", &file_system.path));

    let rows = get_stdout(&mut cluster.build_command(0, &["export"]));
    assert_eq!(rows.lines().count(), 999);
    Ok(())
}
