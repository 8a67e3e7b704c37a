//! What a restart without the earlier options keeps, and what it reports.

use std::net::SocketAddr;
use std::process::Stdio;

use anyhow::Result;
use lumen::cluster::poll_until;
use lumen_store::{OsFileSystem, StateFiles};

use crate::support::*;

#[tokio::test]
async fn limits_and_pause_survive_a_restart_until_they_are_changed() -> Result<()> {
    let mut cluster = TestCluster::start(2).await?;
    let peer = &mut cluster.peers[1];
    peer.spec.extra_arguments = vec!["--disk-quota=5GB".into(), "--upload-limit=1MB".into()];
    peer.restart().await?;
    peer.client().set_paused(true).await?;

    peer.spec.extra_arguments.clear();
    peer.kill();
    peer.restart().await?;
    let status = peer.client().get_status().await?;
    assert_eq!(status.disk_quota_bytes, 5_000_000_000);
    assert!(status.is_paused);
    assert_eq!((status.bytes_sent, status.neighbor_count), (0, 0));
    peer.client().set_paused(false).await?;
    peer.wait_for_status(TIMEOUT, |status| status.neighbor_count == 1)
        .await?;

    peer.terminate().await?;
    peer.spec.extra_arguments = vec!["--upload-limit=none".into()];
    peer.restart().await?;
    assert!(!peer.client().get_status().await?.is_paused);
    peer.terminate().await?;
    let log = std::fs::read_to_string(peer.spec.get_log_path())?;
    let reports = log.lines().filter_map(|line| line.split_once("in force: "));
    assert_eq!(
        Vec::from_iter(reports.map(|(_, limits)| limits)),
        [
            "--disk-quota 5.0 GB, --upload-limit 1.0 MB",
            "--disk-quota 5.0 GB"
        ]
    );
    Ok(())
}

#[tokio::test]
async fn start_on_an_empty_directory_names_the_path_and_the_new_identity() -> Result<()> {
    let mount_point = tempfile::tempdir()?;
    let directory = mount_point.path().join("lumen");
    let mut command = build_command(&directory, &["run", "--machine-id=laptop"]);
    assert_failure(
        &mut command,
        1,
        &format!("{} holds no peer", directory.display()),
    );
    assert!(!directory.exists());

    let mut cluster = TestCluster::start(1).await?;
    let peer = &mut cluster.peers[0];
    let status = peer.client().get_status().await?;
    peer.terminate().await?;
    peer.restart().await?;
    peer.terminate().await?;
    let log = std::fs::read_to_string(peer.spec.get_log_path())?;
    let expected = format!("{} held no peer", peer.spec.data_directory.display());
    let warnings = Vec::from_iter(log.lines().filter(|line| line.contains(&expected)));
    assert_eq!(warnings.len(), 1, "{log}");
    assert!(warnings[0].contains(&status.author.to_string()));
    Ok(())
}

#[tokio::test]
async fn peer_runs_after_the_address_of_an_earlier_listen_option_is_gone() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    cluster.peers[0].terminate().await?;
    let directory = cluster.get_data_directory(0);
    let open_files = || OsFileSystem::open_without_lock(directory).map(StateFiles::new);
    // No machine has an address of this block, which is reserved for documentation.
    let vanished: SocketAddr = "203.0.113.77:0".parse()?;
    // A child that another test is spawning can inherit the lock, so it is that of another directory.
    let fixture = tempfile::tempdir()?;
    StateFiles::new(OsFileSystem::open(fixture.path())?).write_value(
        "listen-address",
        1,
        &vanished,
    )?;
    let [source, target] =
        [fixture.path(), directory].map(|path| path.join("listen-address.state"));
    std::fs::copy(source, target)?;
    let mut child = std::process::Command::new(BINARY)
        .env_clear()
        .args([
            "run",
            "--machine-id=laptop",
            "--exit-on-stdin-close",
            "--data-dir",
        ])
        .arg(directory)
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let read_address = || async { Ok(lumen::data_directory::read_api_address(directory)?) };
    poll_until("the peer to serve its API", TIMEOUT, read_address).await?;
    drop(child.stdin.take());
    let output = child.wait_with_output()?;
    assert!(output.status.success());
    assert!(String::from_utf8(output.stderr)?.contains("203.0.113.77 of an earlier --listen"));
    let stored: Option<SocketAddr> = open_files()?.read_value("listen-address", 1)?;
    assert_eq!(stored.unwrap().ip(), vanished.ip());
    Ok(())
}

#[tokio::test]
async fn peer_that_has_left_stays_out_until_it_is_asked_to_rejoin() -> Result<()> {
    let mut cluster = TestCluster::start(6).await?;
    cluster.build_command(5, &["leave"]).assert().success();
    let ticket = cluster.create_ticket().await?;
    let mut command = cluster.build_command(5, &["run", "--machine-id=laptop"]);
    assert_failure(command.env("LUMEN_JOIN", ticket), 0, "--rejoin");

    let peer = &mut cluster.peers[5];
    for arguments in [vec!["--rejoin".into()], vec![]] {
        peer.spec.extra_arguments = arguments;
        peer.restart().await?;
        peer.wait_for_status(TIMEOUT, |status| status.neighbor_count == 5)
            .await?;
    }
    Ok(())
}
