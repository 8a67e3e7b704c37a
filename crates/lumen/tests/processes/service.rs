//! `lumen service`, with a temporary home directory and a mock `systemctl`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Result;
use assert_cmd::Command;
use lumen::cluster::{PeerProcess, PeerSpec, poll_until};
use lumen::data_directory::{read_api_address, read_pid};

use crate::support::{BINARY, TIMEOUT, build_command};

const MOCK_SYSTEMCTL: &str = "#!/bin/sh\necho \"$1 $2\" >>\"$HOME/calls\"\n";

fn build_service_command(home: &Path, data_directory: &Path, action: &str) -> Command {
    let mut command = build_command(data_directory, &["service", action]);
    command.env("HOME", home).env("PATH", home);
    command
}

async fn create_stopped_peer(data_directory: &Path) -> Result<()> {
    let spec = PeerSpec {
        new_network_replication: Some(5),
        ..PeerSpec::new(BINARY, data_directory, "machine")
    };
    PeerProcess::start(spec).await?.terminate().await.map(drop)
}

#[tokio::test]
async fn install_starts_a_quoted_unit_and_uninstall_removes_it() -> Result<()> {
    let home = tempfile::tempdir()?;
    let (home, name) = (home.path(), r#"100% "my" $peer\"#);
    let (directory, unit_path) = (
        home.join(name),
        home.join(".config/systemd/user/lumen.service"),
    );
    let get_error = || {
        let result = build_service_command(home, &directory, "install")
            .assert()
            .code(1);
        assert!(!unit_path.exists());
        String::from_utf8_lossy(&result.get_output().stderr).into_owned()
    };
    assert!(get_error().contains("holds no peer"));
    create_stopped_peer(&directory).await?;
    assert!(get_error().contains("`systemctl` is not on the PATH"));

    fs::write(home.join("systemctl"), MOCK_SYSTEMCTL)?;
    fs::set_permissions(home.join("systemctl"), Permissions::from_mode(0o700))?;
    build_service_command(home, &directory, "install")
        .assert()
        .success();
    let unit = fs::read_to_string(&unit_path)?;
    let start_line = format!(
        r#"ExecStart="{BINARY}" run --data-dir "{}/100%% \"my\" $$peer\\""#,
        home.display()
    );
    for expected_line in [&start_line, "Restart=on-failure", "WantedBy=default.target"] {
        assert!(unit.lines().any(|line| line == expected_line), "{unit}");
    }

    build_service_command(home, &directory, "uninstall")
        .assert()
        .success();
    assert!(!unit_path.exists() && directory.join("author-key.state").exists());
    let expected_calls =
        ["stop", "enable", "start", "stop", "disable"].map(|verb| format!("--user {verb}\n"));
    assert_eq!(
        fs::read_to_string(home.join("calls"))?,
        expected_calls.concat()
    );
    Ok(())
}

#[tokio::test]
async fn launch_becomes_the_peer_and_logs_beside_its_directory() -> Result<()> {
    let parent = tempfile::tempdir()?;
    let directory = parent.path().join("peer");
    create_stopped_peer(&directory).await?;
    fs::write(directory.join("config.toml"), "machine_id = 'machine'")?;
    fs::remove_file(parent.path().join("peer.log"))?;
    let mut child = (std::process::Command::new(BINARY).env_clear())
        .args(["service", "launch", "--data-dir"])
        .arg(&directory)
        .spawn()?;
    let result = poll_until("the peer to run", TIMEOUT, || async {
        let log = fs::read_to_string(parent.path().join("peer.log")).unwrap_or_default();
        Ok(read_api_address(&directory)?
            .and(read_pid(&directory)?)
            .filter(|_| log.contains("the peer is running")))
    })
    .await;
    child.kill()?;
    child.wait()?;
    assert_eq!(result?, child.id());
    Ok(())
}
