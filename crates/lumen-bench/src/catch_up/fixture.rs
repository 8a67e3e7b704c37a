//! One neighborhood of real peers, and the disk with which the returning peer starts each case.
//!
//! The replication parameter exceeds the number of peers, so each covers the whole ring, which
//! stands for one slice of a large network.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lumen::cluster::{ClusterSpec, LocalCluster, PeerProcess, PeerSpec, start_peers};
use lumen_core::RecordId;
use lumen_store::Origin;
use rustix::thread::{CpuSet, sched_getaffinity};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::corpus::Corpus;
use super::live_writer::Writer;
use super::pair::open_store;
use super::{Arguments, Case};
use crate::link_shaper::{LinkShaper, get_host_address};

pub const TIMEOUT: Duration = Duration::from_secs(300);
/// Lets a peer store its contacts and its index snapshot before it is killed.
pub const SETTLING_TIME: Duration = Duration::from_secs(6);
const LOAD_BATCH_BYTES: usize = 2 << 20;
const CONCURRENT_LOAD_BATCHES: usize = 4;
/// The source whose store files are copied to the returning peer. Source 0 takes the writes.
const TEMPLATE_SOURCE_INDEX: usize = 1;

pub struct Fixture {
    _live_writes: JoinSet<()>,
    /// The sources, then the returning peer, then as many peers that are gone. Indexes are also
    /// host indexes of the shaper.
    pub peers: Vec<PeerProcess>,
    pub returning_index: usize,
    /// The one source that churn currently keeps offline.
    pub offline_index: usize,
    pub writer: Writer,
    pub corpus: Corpus,
    pub shaper: Option<Arc<LinkShaper>>,
    directory: TempDir,
}

impl Fixture {
    pub async fn build(arguments: &Arguments) -> anyhow::Result<Self> {
        let directory = TempDir::with_prefix_in(
            "lumen-bench-",
            arguments
                .work_directory
                .clone()
                .unwrap_or_else(std::env::temp_dir),
        )?;
        eprintln!("building the network in {}", directory.path().display());
        let returning_index = usize::from(arguments.source_count) + 1;
        let peers = start_network(arguments, directory.path(), returning_index).await?;
        let mut fixture = Self {
            _live_writes: JoinSet::new(),
            writer: Writer::new(peers[0].client().clone()),
            peers,
            returning_index,
            offline_index: returning_index - 1,
            corpus: Corpus::new(arguments.corpus.clone())?,
            shaper: None,
            directory,
        };
        for index in returning_index..fixture.peers.len() {
            fixture.peers[index].kill();
            std::fs::rename(
                &fixture.peers[index].spec.data_directory,
                fixture.get_state_template(index),
            )?;
        }
        fixture.load_corpus(arguments).await?;
        fixture.peers[fixture.offline_index].kill();
        for source in &fixture.peers[..fixture.offline_index] {
            source
                .wait_for_status(TIMEOUT, |status| {
                    status.neighbor_count < fixture.offline_index
                })
                .await?;
        }
        if !arguments.is_unshaped {
            fixture.shaper = Some(LinkShaper::start()?);
        }
        if arguments.write_rate > 0.0 {
            fixture._live_writes.spawn(
                fixture
                    .writer
                    .clone()
                    .write_continuously(arguments.corpus.seed, arguments.write_rate),
            );
        }
        fixture.writer.take_latencies_ms();
        sleep(SETTLING_TIME).await;
        Ok(fixture)
    }

    /// Gives a stopped peer the contacts that it had when it was killed, and the records of `case`.
    pub fn restore_disk(&self, peer_index: usize, case: Case) -> anyhow::Result<()> {
        let data_directory = &self.peers[peer_index].spec.data_directory;
        if data_directory.exists() {
            std::fs::remove_dir_all(data_directory)?;
        }
        copy_files(
            &self.get_state_template(peer_index),
            data_directory,
            |name| !is_store_file(name),
        )?;
        copy_files(&self.get_store_template(case), data_directory, |_| {
            case != Case::EmptyDisk
        })
    }

    /// Fills the stopped returning peer's store up to the sources' record count with new records,
    /// which have the timestamps of the missing ones. Returns their IDs and total size.
    pub fn add_exclusive_records(&self, case: Case) -> anyhow::Result<(Vec<RecordId>, u64)> {
        let saved_count = self.writer.write_history.lock().saved_ids.len() as u64;
        let records = self
            .corpus
            .generate_variants(self.corpus.get_first_missing_index(case)..saved_count)?;
        let store = open_store(&self.peers[self.returning_index].spec.data_directory)?;
        store.append_records(&records, Origin::Replica)?;
        let ids: Vec<_> = records.iter().map(|record| record.id()).collect();
        self.writer.write_history.lock().submitted_ids.extend(&ids);
        Ok((
            ids,
            records
                .iter()
                .map(|record| record.bytes().len() as u64)
                .sum(),
        ))
    }

    /// Saves the corpus, and copies a source's store at the point where each case's peer stopped.
    async fn load_corpus(&mut self, arguments: &Arguments) -> anyhow::Result<()> {
        let mut cases = arguments.cases.clone();
        cases.sort();
        let mut loaded_count = 0;
        for case in cases.into_iter().rev() {
            let record_count = self.corpus.get_first_missing_index(case);
            self.load_records(std::mem::replace(&mut loaded_count, record_count)..record_count)
                .await?;
            sleep(SETTLING_TIME).await;
            let source = &self.peers[TEMPLATE_SOURCE_INDEX];
            source.suspend()?;
            copy_files(
                &source.spec.data_directory,
                &self.get_store_template(case),
                is_store_file,
            )?;
            source.resume()?;
        }
        self.load_records(loaded_count..arguments.corpus.record_count)
            .await
    }

    async fn load_records(&self, indexes: Range<u64>) -> anyhow::Result<()> {
        let batch_size = LOAD_BATCH_BYTES / self.corpus.generate_record(1)?.bytes().len();
        let end_index = indexes.end;
        let save_batch = async |first_index: u64| {
            let records = self
                .corpus
                .generate_records(first_index..end_index.min(first_index + batch_size as u64))?;
            self.writer.save_records(records).await
        };
        stream::iter(indexes.step_by(batch_size))
            .map(save_batch)
            .buffer_unordered(CONCURRENT_LOAD_BATCHES)
            .try_collect::<()>()
            .await?;
        for source in &self.peers[..self.returning_index] {
            source
                .wait_for_status(TIMEOUT, |status| status.record_count >= end_index)
                .await?;
        }
        eprintln!("{end_index} records are on every source");
        Ok(())
    }

    fn get_state_template(&self, peer_index: usize) -> PathBuf {
        self.directory.path().join(format!("state-{peer_index}"))
    }

    fn get_store_template(&self, case: Case) -> PathBuf {
        self.directory.path().join(format!("store-{case:?}"))
    }
}

async fn start_network(
    arguments: &Arguments,
    directory: &Path,
    returning_index: usize,
) -> anyhow::Result<Vec<PeerProcess>> {
    let spec = ClusterSpec {
        replication: 2 * returning_index as u8 + 1,
        ..ClusterSpec::new(&arguments.binary, directory)
    };
    let returning_cores =
        Vec::from_iter(arguments.first_core..arguments.first_core + arguments.core_count);
    let allowed_cores = sched_getaffinity(None)?;
    let mut other_cores = Vec::from_iter(0..CpuSet::MAX_CPU);
    other_cores.retain(|core| allowed_cores.is_set(*core) && !returning_cores.contains(core));
    let build_peer_spec = |index: usize| {
        let mut peer_spec = spec.build_peer_spec(index);
        // Offsets of up to 4 minutes alternate in sign. The first peers have none, so network time
        // stays near the writer's clock whichever source is offline.
        let clock_offset_ms = if index < 4 {
            0
        } else {
            [240_000, -240_000, 120_000, -120_000][index % 4]
        };
        peer_spec.extra_arguments = vec![
            format!("--clock-offset-ms={clock_offset_ms}"),
            "--disk-quota=1TB".into(),
        ];
        if !arguments.is_unshaped {
            peer_spec.listen_address = (get_host_address(index), 0).into();
        }
        // The other peers stand for other machines, so they avoid the returning peer's cores.
        let cores = if index == returning_index {
            &returning_cores
        } else {
            &other_cores
        };
        if !cores.is_empty() {
            let list: Vec<_> = cores.iter().map(usize::to_string).collect();
            peer_spec.command_prefix = ["taskset", "--cpu-list", &list.join(",")]
                .map(Into::into)
                .into();
        }
        peer_spec
    };
    let founder = PeerProcess::start(PeerSpec {
        new_network_replication: Some(spec.replication),
        ..build_peer_spec(0)
    })
    .await?;
    let ticket = Some(founder.client().create_ticket().await?);
    let other_specs = (1..2 * returning_index).map(|index| PeerSpec {
        ticket: ticket.clone(),
        ..build_peer_spec(index)
    });
    let mut peers = vec![founder];
    peers.extend(start_peers(other_specs.collect()).await?);
    let mut cluster = LocalCluster { spec, peers };
    cluster.wait_until_complete(TIMEOUT).await?;
    sleep(SETTLING_TIME).await;
    Ok(std::mem::take(&mut cluster.peers))
}

pub fn is_store_file(name: &str) -> bool {
    name.starts_with("records-") || name.starts_with("index.")
}

/// The copies are fsynced, so that the peer's own fsync calls do not pay for them.
pub fn copy_files(
    source: &Path,
    destination: &Path,
    is_selected: impl Fn(&str) -> bool,
) -> anyhow::Result<()> {
    std::fs::create_dir_all(destination)?;
    for entry in std::fs::read_dir(source)? {
        let name = entry?.file_name();
        if is_selected(&name.to_string_lossy()) {
            std::fs::copy(source.join(&name), destination.join(&name))?;
            std::fs::File::open(destination.join(&name))?.sync_all()?;
        }
    }
    Ok(())
}
