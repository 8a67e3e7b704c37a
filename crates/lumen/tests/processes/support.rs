//! Temporary clusters, test records and command invocations.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut, Range};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use assert_cmd::Command;
use bytes::Bytes;
use lumen::api::{WriteResult, WriteStatus};
use lumen::client::{Client, retry_while_overloaded};
use lumen::cluster::{ClusterSpec, LocalCluster, PeerProcess, poll_until};
use lumen_core::{RecordId, SecretKey, Timestamp, VerifiedRecord};
use lumen_peer::NetworkChoice;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_lumen");
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// A cluster with the minimum replication, in a temporary directory.
pub struct TestCluster {
    cluster: LocalCluster,
    _directory: TempDir,
}

impl TestCluster {
    pub async fn start(peer_count: usize) -> Result<Self> {
        Self::start_with(peer_count, |_| {}).await
    }

    pub async fn start_with(
        peer_count: usize,
        configure: impl FnOnce(&mut ClusterSpec),
    ) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let mut spec = ClusterSpec::new(BINARY, directory.path());
        spec.replication = NetworkChoice::MIN_REPLICATION;
        configure(&mut spec);
        let cluster = LocalCluster::start(spec, peer_count).await?;
        cluster.wait_until_complete(TIMEOUT).await?;
        Ok(Self {
            cluster,
            _directory: directory,
        })
    }

    pub fn get_client(&self, index: usize) -> &Client {
        self.peers[index].client()
    }

    pub fn get_data_directory(&self, index: usize) -> &Path {
        &self.peers[index].spec.data_directory
    }

    /// A `lumen` command for the peer at `index`.
    pub fn build_command(&self, index: usize, arguments: &[&str]) -> Command {
        build_command(self.get_data_directory(index), arguments)
    }

    /// Restarts the peer at `target_index` with the author key of the one at `source_index`.
    pub async fn copy_author_key(
        &mut self,
        source_index: usize,
        target_index: usize,
    ) -> Result<()> {
        let key = get_stdout(&mut self.build_command(source_index, &["key", "export"]));
        self.peers[target_index].terminate().await?;
        get_stdout(
            self.build_command(target_index, &["key", "import"])
                .write_stdin(key),
        );
        self.peers[target_index].restart().await
    }

    /// Waits until every running peer holds each of `records` that lies in its slice.
    pub async fn wait_for_convergence(&self, records: &[Bytes], timeout: Duration) -> Result<()> {
        let waits = self
            .iter_running_peers()
            .map(|peer| wait_for_slice_records(peer, records, timeout));
        futures::future::try_join_all(waits).await.map(drop)
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

pub fn build_command(data_directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command
        .env_clear()
        .env("LUMEN_LISTEN", "127.0.0.1:0")
        .timeout(TIMEOUT);
    command
        .arg("--data-dir")
        .arg(data_directory)
        .args(arguments);
    command
}

/// Runs a command that must succeed, and returns its stdout.
pub fn get_stdout(command: &mut Command) -> String {
    String::from_utf8_lossy(&command.assert().success().get_output().stdout).into_owned()
}

/// Runs a command that must succeed, and returns its JSON result.
pub fn get_json(command: &mut Command) -> serde_json::Value {
    serde_json::from_str(&get_stdout(command.arg("--json"))).expect("stdout is JSON")
}

#[track_caller]
pub fn assert_failure(command: &mut Command, expected_code: i32, expected_message: &str) {
    let assertion = command.assert().code(expected_code);
    let stderr = String::from_utf8_lossy(&assertion.get_output().stderr);
    assert!(
        stderr.contains(expected_message),
        "expected {expected_message:?} in {stderr:?}"
    );
}

pub fn create_author_key(author_index: u8) -> SecretKey {
    SecretKey::from_bytes([author_index; 32])
}

pub fn sign_record(author_index: u8, timestamp_us: i64, payload: &[u8]) -> Bytes {
    let record = VerifiedRecord::sign(
        &create_author_key(author_index),
        Timestamp(timestamp_us),
        payload,
    );
    record.expect("the payload is small enough").bytes().clone()
}

/// One distinct record per index, by 3 authors, with timestamps scattered from 1938 to 2001.
pub fn create_records(indexes: Range<u32>) -> Vec<Bytes> {
    create_records_of_size(indexes, 300)
}

pub fn create_records_of_size(indexes: Range<u32>, payload_bytes: usize) -> Vec<Bytes> {
    let create_record = |index: u32| {
        let mut payload = vec![0; payload_bytes];
        blake3::Hasher::new()
            .update(&index.to_le_bytes())
            .finalize_xof()
            .fill(&mut payload);
        let timestamp_us = i64::from_le_bytes(*payload.first_chunk().unwrap()) % 10_i64.pow(15);
        sign_record((index % 3) as u8, timestamp_us, &payload)
    };
    indexes.map(create_record).collect()
}

pub fn compute_id(record: &Bytes) -> RecordId {
    RecordId::from_record_bytes(record)
}

/// Writes `records`, all of which must be saved. On a busy host, a peer may first refuse a large batch.
pub async fn save_records(client: &Client, records: &[Bytes]) -> Result<Vec<WriteResult>> {
    let write = retry_while_overloaded(|| client.write_records(records, TIMEOUT));
    let results = tokio::time::timeout(TIMEOUT, write).await??;
    assert_eq!(results.len(), records.len());
    for (result, record) in results.iter().zip(records) {
        assert_eq!(
            (result.id, result.status),
            (compute_id(record), WriteStatus::Saved)
        );
    }
    Ok(results)
}

pub async fn assert_readable(client: &Client, records: &[Bytes]) -> Result<()> {
    for record in records {
        let found = client.read_record(compute_id(record)).await?;
        assert_eq!(found.as_ref().map(|found| found.bytes()), Some(record));
    }
    Ok(())
}

/// Counts those of `records` that lie in the peer's slice but are not on its disk.
pub async fn count_missing_records(peer: &PeerProcess, records: &[Bytes]) -> Result<usize> {
    let slice = peer.client().get_status().await?.slice;
    let stored_ids = BTreeSet::from_iter(peer.client().list_local_ids().await?);
    Ok(records
        .iter()
        .map(compute_id)
        .filter(|id| slice.contains(id.address()) && !stored_ids.contains(id))
        .count())
}

pub async fn wait_for_slice_records(
    peer: &PeerProcess,
    records: &[Bytes],
    timeout: Duration,
) -> Result<()> {
    peer.wait_for_status(timeout, |status| !status.slice.is_empty())
        .await?;
    poll_until(
        &format!("{} to hold its slice", peer.spec.machine_id),
        timeout,
        || async { Ok((count_missing_records(peer, records).await? == 0).then_some(())) },
    )
    .await
}

pub async fn wait_until_saved(client: &Client, id: RecordId) -> Result<WriteResult> {
    poll_until("the write to be saved", TIMEOUT, || async {
        Ok(client
            .get_write_result(id)
            .await?
            .filter(|result| result.status == WriteStatus::Saved))
    })
    .await
}

/// Flips one payload byte of `record` in the file of `directory` that holds it.
pub fn damage_record(directory: &Path, record: &Bytes) -> Result<()> {
    use std::os::unix::fs::FileExt;

    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        let content = std::fs::read(&path).unwrap_or_default();
        if let Some(start) = content
            .windows(record.len())
            .position(|window| window == record)
        {
            let offset = start + record.len() / 2;
            let file = std::fs::File::options().write(true).open(path)?;
            return Ok(file.write_all_at(&[!content[offset]], offset as u64)?);
        }
    }
    anyhow::bail!("no file in {} holds the record", directory.display())
}
