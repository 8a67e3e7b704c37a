//! The loaded sources, and the disk with which a returning peer starts each case.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lumen::cluster::PeerProcess;
use lumen_core::RecordId;
use lumen_store::Origin;
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::corpus::Corpus;
use super::live_writer::{WriteHistory, Writer};
use super::pair::{load_store, open_store};
use super::population::{MAX_HOST_COUNT, Member, Population, RETURNING_KINDS};
use super::{Arguments, Case};
use crate::network::{HostKind, Network};

pub const TIMEOUT: Duration = Duration::from_secs(300);
/// Lets a peer store its contacts and its index snapshot before it is killed.
pub const SETTLING_TIME: Duration = Duration::from_secs(6);

pub struct Fixture {
    _live_writes: JoinSet<()>,
    pub sources: Vec<Member>,
    /// In the order of [`RETURNING_KINDS`].
    pub returning_peers: Vec<Member>,
    /// When each of them last stopped.
    pub stop_times: [Option<Instant>; RETURNING_KINDS.len()],
    _bystanders: Vec<Member>,
    /// The one source that churn currently keeps offline.
    pub offline_index: usize,
    pub writer: Writer,
    pub corpus: Corpus,
    network: Option<Network>,
    corpus_directory: PathBuf,
    _directory: TempDir,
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
        }
        let (corpus, corpus_directory) = (
            Corpus::new(arguments.corpus.clone())?,
            directory.path().join("corpus"),
        );
        let write_history = load_corpus(arguments, &corpus, &corpus_directory)?;
        let population = Population::build(
            arguments,
            network.as_ref(),
            directory.path(),
            &corpus_directory,
        )
        .await?;
        let mut fixture = Self {
            _live_writes: JoinSet::new(),
            writer: Writer::new(
                population.sources[0].process.client().clone(),
                write_history,
            ),
            offline_index: population.sources.len() - 1,
            sources: population.sources,
            returning_peers: population.returning_peers,
            stop_times: Default::default(),
            _bystanders: population.bystanders,
            corpus,
            network,
            corpus_directory,
            _directory: directory,
        };
        fixture.sources[fixture.offline_index].process.kill();
        let online_count = usize::from(arguments.source_count + arguments.bystander_count);
        for source in fixture.iter_online_sources() {
            source
                .wait_for_status(TIMEOUT, |status| status.neighbor_count < online_count)
                .await?;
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

    pub fn iter_online_sources(&self) -> impl Iterator<Item = &PeerProcess> {
        let processes = self.sources.iter().map(|member| &member.process);
        processes.filter(|process| process.is_running())
    }

    /// Returns the index of the returning peer of `kind` that has been stopped the longest, once the
    /// others' mappings and routes to it have expired.
    pub async fn select_returning_peer(&self, kind: HostKind) -> usize {
        let indexes = (0..RETURNING_KINDS.len()).filter(|index| RETURNING_KINDS[*index] == kind);
        let index =
            (indexes.min_by_key(|index| self.stop_times[*index])).expect("each kind has a peer");
        if let Some(time) = self.stop_times[index].filter(|_| self.network.is_some()) {
            sleep_until(time + lumen_sim::MAPPING_TIMEOUT).await;
        }
        index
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
        copy_files(
            &get_store_template(&self.corpus_directory, case),
            data_directory,
            |_| case != Case::EmptyDisk,
        )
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
}

/// Fills a store with the corpus, and copies it at the point where each case's peer stopped.
fn load_corpus(
    arguments: &Arguments,
    corpus: &Corpus,
    directory: &Path,
) -> anyhow::Result<WriteHistory> {
    let (mut write_history, mut loaded_count) = (WriteHistory::default(), 0);
    let mut load_records = |end_index| {
        let indexes = std::mem::replace(&mut loaded_count, end_index)..end_index;
        load_store(directory, corpus, indexes, |records| {
            write_history
                .submitted_ids
                .extend(records.iter().map(|record| record.id()));
            write_history.add_saved_records(records);
        })
        .map(drop)
    };
    for case in BTreeSet::from_iter(&arguments.cases).into_iter().rev() {
        load_records(corpus.get_first_missing_index(*case))?;
        copy_files(
            directory,
            &get_store_template(directory, *case),
            is_store_file,
        )?;
    }
    load_records(arguments.corpus.record_count)?;
    Ok(write_history)
}

fn get_store_template(corpus_directory: &Path, case: Case) -> PathBuf {
    corpus_directory.with_extension(format!("{case:?}"))
}

/// The directory with the state files that a returning peer had when it went offline.
pub fn get_state_template(peer: &PeerProcess) -> PathBuf {
    peer.spec.data_directory.with_extension("state")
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
