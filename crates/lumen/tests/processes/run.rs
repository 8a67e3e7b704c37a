//! The options and life cycle of `lumen run`.

use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use lumen::client::Client;
use lumen::cluster::{PeerProcess, PeerSpec};
use lumen_net::{PeerAddress, Ticket};
use rustix::process::Signal;

use crate::support::*;

async fn get_own_address(client: &Client) -> Result<PeerAddress> {
    let peer_id = client.get_status().await?.peer_id;
    let ticket: Ticket = client.create_ticket().await?.parse()?;
    Ok(ticket
        .contacts
        .into_iter()
        .find(|contact| contact.peer_id == peer_id)
        .unwrap())
}

#[tokio::test]
async fn peer_exits_cleanly_on_a_signal_and_keeps_its_identity_and_address() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    let peer = &mut cluster.peers[0];
    peer.spec.new_network_replication = None;
    let (address, token) = (
        get_own_address(peer.client()).await?,
        peer.client().token().to_owned(),
    );
    let token_file = peer.spec.data_directory.join("api-token").metadata()?;
    assert_eq!(token_file.permissions().mode() & 0o777, 0o600);
    for signal in [Signal::TERM, Signal::INT] {
        peer.send_signal(signal)?;
        assert!(peer.wait_for_exit(TIMEOUT).await?.success());
        let log = peer.spec.read_log_tail();
        assert!(!log.contains("ERROR"), "{log}");
        peer.restart().await?;
        assert_eq!(get_own_address(peer.client()).await?, address);
        assert_eq!(peer.client().token(), token);
    }

    peer.kill();
    let _port_occupant = std::net::UdpSocket::bind(address.socket_addresses[0])?;
    peer.restart().await?;
    assert_ne!(get_own_address(peer.client()).await?, address);
    Ok(())
}

#[tokio::test]
async fn flag_overrides_variable_which_overrides_config_file() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let spec = PeerSpec::new(BINARY, directory.path().join("peer"), "laptop");
    std::fs::create_dir(&spec.data_directory)?;
    std::fs::write(
        spec.data_directory.join("config.toml"),
        "new_network = true\ndisk_quota = \"1GB\"",
    )?;
    let mut peer = PeerProcess::start(spec).await?;
    assert_eq!(
        peer.client().get_status().await?.disk_quota_bytes,
        1_000_000_000
    );

    peer.spec.command_prefix = vec!["env".into(), "LUMEN_DISK_QUOTA=2.5GB".into()];
    peer.restart().await?;
    assert_eq!(
        peer.client().get_status().await?.disk_quota_bytes,
        2_500_000_000
    );

    peer.spec.extra_arguments.push("--disk-quota=3GiB".into());
    peer.restart().await?;
    assert_eq!(peer.client().get_status().await?.disk_quota_bytes, 3 << 30);
    Ok(())
}

#[test]
fn version_option_shows_the_wire_version() {
    let version = get_stdout(assert_cmd::Command::new(BINARY).arg("--version"));
    assert!(version.contains(&format!("wire version {}", lumen_net::WIRE_VERSION)));
}

#[test]
fn invalid_options_are_named_in_the_error() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cases: [(&[&str], _, _); 7] = [
        (&[], 1, "--new-network or --join"),
        (&["--join=abc"], 1, "invalid ticket"),
        (&["--new-network", "--join=abc"], 2, "cannot be used with"),
        (&["--new-network", "--replication=4"], 2, "--replication"),
        (&["--new-network", "--disk-quota=much"], 2, "--disk-quota"),
        (
            &["--new-network", "--upload-limit=5"],
            1,
            "--upload-limit is 5 B",
        ),
        (&["--new-network", "--machine-id="], 1, "machine ID"),
    ];
    let build_run_command = || build_command(directory.path(), &["run", "--machine-id=laptop"]);
    for (options, expected_code, expected_message) in cases {
        assert_failure(
            build_run_command().args(options),
            expected_code,
            expected_message,
        );
    }
    std::fs::write(directory.path().join("config.toml"), "disk_qouta = \"1GB\"")?;
    assert_failure(&mut build_run_command(), 1, "unknown field `disk_qouta`");
    Ok(())
}

#[tokio::test]
async fn directory_of_a_running_peer_or_of_another_network_is_refused() -> Result<()> {
    let (mut cluster, other_cluster) = (TestCluster::start(1).await?, TestCluster::start(1).await?);
    let mut command = cluster.build_command(0, &["run", "--machine-id=laptop"]);
    assert_failure(&mut command, 1, "another process");
    cluster.build_command(0, &["status"]).assert().success();

    cluster.peers[0].kill();
    assert_failure(
        &mut cluster.build_command(0, &["status"]),
        1,
        "no peer is running",
    );
    assert_failure(
        command.args(["--join", &other_cluster.create_ticket().await?]),
        1,
        "different network",
    );
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn tickets_do_not_stay_in_the_process_arguments() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let ticket = cluster.get_client(0).create_ticket().await?;
    let directory = tempfile::tempdir()?;
    let mut spec = PeerSpec::new(BINARY, directory.path().join("peer"), "joiner");
    spec.extra_arguments = vec!["--join".into(), ticket.clone(), format!("--join={ticket}")];
    let peer = PeerProcess::start(spec).await?;
    let arguments = std::fs::read_to_string(format!("/proc/{}/cmdline", peer.pid().unwrap()))?;
    assert!(arguments.contains("--machine-id=joiner") && !arguments.contains(&ticket));
    peer.wait_for_status(TIMEOUT, |status| status.neighbor_count == 1)
        .await
        .map(drop)
}

#[tokio::test]
async fn choice_of_the_network_follows_the_precedence_of_options() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(1).await?, tempfile::tempdir()?);
    let ticket = cluster.create_ticket().await?;
    let cases = [
        (
            format!("LUMEN_JOIN={ticket}"),
            "--new-network".into(),
            false,
        ),
        (
            "LUMEN_NEW_NETWORK=true".into(),
            format!("--join={ticket}"),
            true,
        ),
        (
            "LUMEN_NEW_NETWORK=false".into(),
            format!("--join={ticket}"),
            true,
        ),
    ];
    for (index, (variable, flag, is_join_expected)) in cases.into_iter().enumerate() {
        let mut spec = PeerSpec::new(BINARY, directory.path().join(index.to_string()), "laptop");
        spec.command_prefix = vec!["env".into(), variable.into()];
        spec.extra_arguments = vec![flag];
        let peer = PeerProcess::start(spec).await?;
        let own_ticket: Ticket = peer.client().create_ticket().await?.parse()?;
        assert_eq!(
            own_ticket.secret == ticket.parse::<Ticket>()?.secret,
            is_join_expected
        );
    }

    std::fs::write(directory.path().join("config.toml"), "new_network = true")?;
    let mut command = build_command(
        directory.path(),
        &["run", "--machine-id=laptop", "--listen=127.0.0.1:0"],
    );
    assert_failure(
        command.env("LUMEN_NEW_NETWORK", "false"),
        1,
        "holds no peer",
    );
    Ok(())
}

#[tokio::test]
async fn only_the_owner_can_access_the_data_directory_and_its_files() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    cluster.build_command(0, &["pause"]).assert().success();
    for name in [".", "paused"] {
        let metadata = cluster.get_data_directory(0).join(name).metadata()?;
        assert_eq!(metadata.permissions().mode() & 0o077, 0, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn unreadable_api_token_is_not_replaced() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    cluster.peers[0].kill();
    let path = cluster.get_data_directory(0).join("api-token");
    std::fs::remove_file(&path)?;
    std::os::unix::fs::symlink(&path, &path)?;
    assert!(cluster.peers[0].restart().await.is_err());
    assert!(path.is_symlink());
    Ok(())
}

#[test]
fn root_creates_no_file_in_another_users_data_directory() -> Result<()> {
    let directory = tempfile::tempdir()?;
    if std::os::unix::fs::chown(&directory, Some(65_534), None).is_err() {
        eprintln!("skipped: this test needs root");
        return Ok(());
    }
    for arguments in [
        &["run", "--new-network"][..],
        &["import", "-"],
        &["key", "import"],
        &["open"],
    ] {
        let mut command = build_command(directory.path(), arguments);
        assert_failure(&mut command, 1, "belongs to the user with ID 65534");
    }
    assert_eq!(std::fs::read_dir(&directory)?.count(), 0);
    Ok(())
}
