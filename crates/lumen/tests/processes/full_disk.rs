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
    let mount_point = directory.path().join("peer");
    std::fs::create_dir(&mount_point)?;
    let file_system = match SmallFileSystem::mount(&mount_point) {
        Ok(file_system) => file_system,
        // Unlike `eprintln!`, this is not captured by the test harness.
        Err(error) => return Ok(writeln!(std::io::stderr(), "SKIPPED: {error:#}")?),
    };
    let cluster = TestCluster::start(4).await?;
    let mut records = create_records(0..4000);
    save_records(cluster.get_client(0), &records).await?;
    let mut spec = PeerSpec::new(BINARY, &file_system.path, "full");
    spec.ticket = Some(cluster.get_client(0).create_ticket().await?);
    let mut peer = PeerProcess::start(spec).await?;
    peer.wait_until_complete(TIMEOUT).await?;
    peer.kill();

    let other_directory = file_system.path.join("other-program");
    std::fs::create_dir(&other_directory)?;
    let error = std::fs::write(other_directory.join("data"), vec![0; 8 << 20]).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    records.extend(create_records(4000..5000));
    save_records(cluster.get_client(0), &records[4000..]).await?;

    peer.restart().await?;
    wait_for_slice_records(&peer, &records, TIMEOUT).await?;
    let slice_length = peer.client().get_status().await?.slice.length();
    assert!((RING_LENGTH / 3..RING_LENGTH).contains(&slice_length));
    cluster.wait_for_convergence(&records, TIMEOUT).await
}
