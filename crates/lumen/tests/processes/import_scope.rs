//! Imports on a peer whose own records are not all records of its author.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use lumen::cluster::poll_until;

use crate::import_export::{build_import, export_backup, import_content};
use crate::support::*;

const TABLE: &str = "species,date\nHeron,2024-01-31\nStork,2024-02-13\nCrane,2024-03-01\n";

/// Overwrites existing files in place, so that they keep their inodes.
fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for entry in std::fs::read_dir(target)? {
        let entry = entry?;
        if !source.join(entry.file_name()).exists() {
            std::fs::remove_file(entry.path())?;
        }
    }
    for entry in std::fs::read_dir(source)? {
        let entry = entry?;
        std::fs::copy(entry.path(), target.join(entry.file_name()))?;
    }
    Ok(())
}

#[tokio::test]
async fn restored_directory_searches_the_network_until_it_has_every_row() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    let backup = tempfile::tempdir()?;
    cluster.peers[0].terminate().await?;
    copy_directory(cluster.get_data_directory(0), backup.path())?;
    cluster.peers[0].restart().await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 3);

    // Without a catch-up, only the directory itself can show that it is a copy.
    cluster.peers[0].terminate().await?;
    copy_directory(backup.path(), cluster.get_data_directory(0))?;
    for peer in &mut cluster.peers[1..] {
        peer.kill();
    }
    cluster.peers[0].restart().await?;
    assert_failure(
        &mut build_import(&cluster, 0, TABLE, &[]),
        1,
        "nothing was published",
    );

    for peer in &mut cluster.peers[1..] {
        peer.restart().await?;
    }
    cluster.wait_until_complete(TIMEOUT).await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 0);

    get_stdout(&mut build_import(
        &cluster,
        0,
        export_backup(&cluster, 0),
        &[],
    ));
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 0);
    cluster.get_client(0).set_paused(true).await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 0);
    Ok(())
}

#[tokio::test]
async fn original_peer_searches_the_network_once_its_key_is_used_elsewhere() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    cluster.copy_author_key(0, 4).await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    assert_eq!(import_content(&cluster, 4, TABLE, &[]), 3);
    poll_until("peer 0 to find the rows", TIMEOUT, || async {
        Ok((import_content(&cluster, 0, TABLE, &["--dry-run"]) == 0).then_some(()))
    })
    .await?;
    cluster.peers[0].restart().await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 0);
    Ok(())
}

/// Starts a cluster in which peer 0 has published [`TABLE`] and cannot fetch anything again.
async fn start_offline_author() -> Result<TestCluster> {
    let mut cluster = TestCluster::start(4).await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 3);
    for peer in &mut cluster.peers[1..] {
        peer.kill();
    }
    Ok(cluster)
}

async fn assert_import_needs_network(cluster: &TestCluster) -> Result<()> {
    cluster.get_client(0).set_paused(true).await?;
    let mut command = build_import(cluster, 0, TABLE, &[]);
    assert_failure(&mut command, 1, "cannot all be listed");
    Ok(())
}

#[tokio::test]
async fn damaged_own_record_is_not_published_again() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 3);
    cluster.get_client(0).set_paused(true).await?;
    damage_record(cluster.get_data_directory(0), &Bytes::from("Stork"))?;
    assert_import_needs_network(&cluster).await?;
    cluster.get_client(0).set_paused(false).await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 0);
    Ok(())
}

#[tokio::test]
async fn damage_requires_a_search_after_a_restart() -> Result<()> {
    let mut cluster = start_offline_author().await?;
    damage_record(cluster.get_data_directory(0), &Bytes::from("Stork"))?;
    cluster.get_client(0).scrub_store().await?;
    cluster.peers[0].terminate().await?;
    cluster.peers[0].restart().await?;
    assert_import_needs_network(&cluster).await
}

#[tokio::test]
async fn missing_saved_record_requires_a_search_despite_a_valid_stamp() -> Result<()> {
    let mut cluster = start_offline_author().await?;
    let [stamp_path, link_path, change_time_path] =
        ["import-stamp-v1", "stamp-link", "import-stamp-ctime-v1"]
            .map(|name| cluster.get_data_directory(0).join(name));
    // Preserves the stamp, as a SIGKILL before its invalidation would.
    std::fs::hard_link(&stamp_path, &link_path)?;
    damage_record(cluster.get_data_directory(0), &Bytes::from("Stork"))?;
    cluster.get_client(0).scrub_store().await?;
    cluster.peers[0].terminate().await?;
    std::fs::rename(link_path, &stamp_path)?;
    let metadata = stamp_path.metadata()?;
    std::fs::write(
        change_time_path,
        format!("{} {}", metadata.ctime(), metadata.ctime_nsec()),
    )?;
    cluster.peers[0].restart().await?;
    let store = cluster.get_client(0).get_status().await?.store;
    assert_eq!(store.missing_saved_record_count, 1);
    assert_import_needs_network(&cluster).await
}

#[tokio::test]
async fn directory_without_a_stamp_requires_a_search() -> Result<()> {
    let mut cluster = start_offline_author().await?;
    cluster.peers[0].terminate().await?;
    cluster.peers[0].restart().await?;
    assert_eq!(import_content(&cluster, 0, TABLE, &[]), 0);
    cluster.peers[0].terminate().await?;
    std::fs::remove_file(cluster.get_data_directory(0).join("import-stamp-v1"))?;
    cluster.peers[0].restart().await?;
    assert_import_needs_network(&cluster).await
}

#[tokio::test]
async fn restore_is_detected_without_an_import_since_the_backup() -> Result<()> {
    let mut cluster = start_offline_author().await?;
    let backup = tempfile::tempdir()?;
    cluster.peers[0].terminate().await?;
    copy_directory(cluster.get_data_directory(0), backup.path())?;
    cluster.peers[0].restart().await?;
    cluster.peers[0].terminate().await?;
    copy_directory(backup.path(), cluster.get_data_directory(0))?;
    cluster.peers[0].restart().await?;
    assert_import_needs_network(&cluster).await
}

#[tokio::test]
async fn lost_log_files_require_a_search() -> Result<()> {
    let mut cluster = start_offline_author().await?;
    cluster.peers[0].terminate().await?;
    for entry in std::fs::read_dir(cluster.get_data_directory(0))? {
        let path = entry?.path();
        if std::fs::read(&path)?
            .windows(5)
            .any(|bytes| bytes == b"Stork")
        {
            std::fs::remove_file(path)?;
        }
    }
    for _ in 0..2 {
        cluster.peers[0].restart().await?;
    }
    assert_import_needs_network(&cluster).await
}

#[tokio::test]
#[should_panic(expected = "the rows would be published twice")]
async fn known_issue_offline_peer_misses_rows_that_its_key_published_elsewhere() {
    let mut cluster = TestCluster::start(5).await.unwrap();
    cluster.copy_author_key(0, 4).await.unwrap();
    cluster.wait_until_complete(TIMEOUT).await.unwrap();
    cluster.get_client(0).set_paused(true).await.unwrap();
    assert_eq!(
        import_content(&cluster, 4, TABLE, &["--duplicate-check=local"]),
        3
    );
    let new_count = import_content(&cluster, 0, TABLE, &["--dry-run"]);
    assert_eq!(new_count, 0, "the rows would be published twice");
}

#[tokio::test]
async fn damaged_pending_record_requires_a_search_after_a_kill() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    assert_failure(&mut build_import(&cluster, 0, TABLE, &[]), 4, "pending: 3");
    damage_record(cluster.get_data_directory(0), &Bytes::from("Stork"))?;
    cluster.get_client(0).scrub_store().await?;
    cluster.peers[0].kill();
    cluster.peers[0].restart().await?;
    assert_import_needs_network(&cluster).await
}
