//! The loaded sources, and the disk with which a returning peer starts each case.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lumen::cluster::PeerProcess;
use lumen_core::RecordId;
use lumen_store::Origin;
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::corpus::Corpus;
use super::live_writer::Writer;
use super::pair::open_store;
use super::population::{MAX_HOST_COUNT, Member, Population};
use super::{Arguments, Case};
use crate::network::Network;

pub const TIMEOUT: Duration = Duration::from_secs(300);
/// Lets a peer store its contacts and its index snapshot before it is killed.
pub const SETTLING_TIME: Duration = Duration::from_secs(6);
const LOAD_BATCH_BYTES: usize = 2 << 20;
const CONCURRENT_LOAD_BATCHES: usize = 4;
/// The source whose store files are copied to the returning peer. Source 0 takes the writes.
const TEMPLATE_SOURCE_INDEX: usize = 1;

pub struct Fixture {
    _live_writes: JoinSet<()>,
    pub sources: Vec<Member>,
    /// One for each kind of host, in the order of the kinds.
    pub returning_peers: Vec<Member>,
    bystanders: Vec<Member>,
    /// The one source that churn currently keeps offline.
    pub offline_index: usize,
    pub writer: Writer,
    pub corpus: Corpus,
    network: Option<Network>,
    directory: TempDir,
}

impl Fixture {
    pub async fn build(
        arguments: &Arguments,
        mut network: Option<Network>,
    ) -> anyhow::Result<Self> {
        let directory = TempDir::with_prefix_in(
            "lumen-bench-",
            arguments
                .work_directory
                .clone()
                .unwrap_or_else(std::env::temp_dir),
        )?;
        eprintln!("building the network in {}", directory.path().display());
        if let Some(network) = &mut network {
            let relay_count = usize::from(arguments.network.relay_count);
            let host_indexes = MAX_HOST_COUNT - relay_count..MAX_HOST_COUNT;
            network.start_relays(host_indexes, &arguments.binary, directory.path())?;
            // Loading the corpus through home links would take half an hour.
            network.set_shaping(false);
        }
        let population = Population::build(arguments, network.as_ref(), directory.path()).await?;
        let mut fixture = Self {
            _live_writes: JoinSet::new(),
            writer: Writer::new(population.sources[0].process.client().clone()),
            offline_index: population.sources.len() - 1,
            sources: population.sources,
            returning_peers: population.returning_peers,
            bystanders: Vec::new(),
            corpus: Corpus::new(arguments.corpus.clone())?,
            network: None,
            directory,
        };
        fixture.load_corpus(arguments).await?;
        fixture.bystanders = (population.bystanders.start_members(&fixture.sources)).await?;
        fixture.sources[fixture.offline_index].process.kill();
        let online_count = usize::from(arguments.source_count + arguments.bystander_count);
        for source in fixture.iter_online_sources() {
            source
                .wait_for_status(TIMEOUT, |status| status.neighbor_count < online_count)
                .await?;
        }
        fixture.network = network.inspect(|network| network.set_shaping(true));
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

    pub fn iter_online_sources(&self) -> impl Iterator<Item = &PeerProcess> {
        let processes = self.sources.iter().map(|member| &member.process);
        processes.filter(|process| process.is_running())
    }

    /// Gives a stopped returning peer the contacts that it had when it was killed, the records of
    /// `case`, and a new address.
    pub fn prepare_return(&self, peer_index: usize, case: Case) -> anyhow::Result<()> {
        let Member { process, host } = &self.returning_peers[peer_index];
        if let Some(host) = host {
            host.change_address()?;
        }
        let data_directory = &process.spec.data_directory;
        if data_directory.exists() {
            std::fs::remove_dir_all(data_directory)?;
        }
        copy_files(&get_state_template(process), data_directory, |_| true)?;
        copy_files(&self.get_store_template(case), data_directory, |_| {
            case != Case::EmptyDisk
        })
    }

    /// Fills the stopped returning peer's store up to the sources' record count with new records,
    /// which have the timestamps of the missing ones. Returns their IDs and total size.
    pub fn add_exclusive_records(
        &self,
        peer_index: usize,
        case: Case,
    ) -> anyhow::Result<(Vec<RecordId>, u64)> {
        let saved_count = self.writer.write_history.lock().saved_ids.len() as u64;
        let records = self
            .corpus
            .generate_variants(self.corpus.get_first_missing_index(case)..saved_count)?;
        let store = open_store(&self.returning_peers[peer_index].process.spec.data_directory)?;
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
            let source = &self.sources[TEMPLATE_SOURCE_INDEX].process;
            copy_running_peer(source, &self.get_store_template(case), is_store_file)?;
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
        for source in self.iter_online_sources() {
            source
                .wait_for_status(TIMEOUT, |status| status.record_count >= end_index)
                .await?;
        }
        eprintln!("{end_index} records are on every source");
        Ok(())
    }

    fn get_store_template(&self, case: Case) -> PathBuf {
        self.directory.path().join(format!("store-{case:?}"))
    }
}

/// The directory with the state files that a returning peer had when it went offline.
pub fn get_state_template(peer: &PeerProcess) -> PathBuf {
    peer.spec.data_directory.with_extension("state")
}

pub fn copy_running_peer(
    peer: &PeerProcess,
    destination: &Path,
    is_selected: impl Fn(&str) -> bool,
) -> anyhow::Result<()> {
    peer.suspend()?;
    copy_files(&peer.spec.data_directory, destination, is_selected)?;
    peer.resume()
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
