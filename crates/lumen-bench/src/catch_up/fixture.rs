//! The loaded sources, and the disk with which a returning peer starts each case.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use lumen::cluster::PeerProcess;
use lumen_core::RecordId;
use lumen_store::Origin;
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::corpus::Corpus;
use super::files::{
    copy_file, copy_files, evict_cached_pages, is_store_file, link_sealed_log_files, load_store,
    open_store,
};
use super::live_writer::{LiveWriter, WriteHistory};
use super::population::{MAX_HOST_COUNT, Population, PopulationMember, Templates};
use super::{Case, CatchUpArguments};
use crate::network::{HostKind, ShapedNetwork};

pub const TIMEOUT: Duration = Duration::from_secs(300);
/// Lets a peer store its contacts and its index snapshot before it is killed.
pub const SETTLING_TIME: Duration = Duration::from_secs(6);

pub struct Fixture {
    _live_writes: JoinSet<()>,
    pub sources: Vec<PopulationMember>,
    pub returning_peers: Vec<PopulationMember>,
    /// When each of them last stopped.
    pub stop_times: Vec<Option<Instant>>,
    _bystanders: Vec<PopulationMember>,
    /// The one source that churn currently keeps offline.
    pub offline_index: usize,
    pub writer: LiveWriter,
    pub corpus: Corpus,
    network: Option<ShapedNetwork>,
    has_warm_cache: bool,
    /// By the path of a measured binary, a copy that no other peer keeps in the page cache.
    binary_copies: BTreeMap<PathBuf, PathBuf>,
    work_directory: TempDir,
    _network_directory: TempDir,
}

impl Fixture {
    pub async fn build(
        arguments: &CatchUpArguments,
        mut network: Option<ShapedNetwork>,
    ) -> anyhow::Result<Self> {
        let create_directory = |parent: &Path| {
            TempDir::with_prefix_in("lumen-bench-", parent)
                .with_context(|| format!("cannot create a directory in {}", parent.display()))
        };
        let directory = create_directory(&arguments.network_directory)?;
        let work_directory = create_directory(&arguments.work_directory)?;
        eprintln!("building the network in {}", directory.path().display());
        if let Some(network) = &mut network {
            let relay_count = usize::from(arguments.network.relay_count);
            let host_indexes = MAX_HOST_COUNT - relay_count..MAX_HOST_COUNT;
            network.start_relays(host_indexes, &arguments.binary, directory.path())?;
        }
        let corpus = Corpus::new(arguments.corpus.clone())?;
        let templates = Templates {
            week_old_store: directory.path().join("week-old-corpus"),
            current_store: directory.path().join("corpus"),
        };
        let write_history = load_corpus(arguments, &corpus, &templates, work_directory.path())?;
        let mut population =
            Population::build(arguments, network.as_ref(), directory.path(), &templates).await?;
        std::fs::remove_dir_all(&templates.week_old_store)?;
        for (index, member) in population.returning_peers.iter_mut().enumerate() {
            let directory = work_directory.path().join(format!("peer-{index}"));
            let old_template = get_state_template(&member.process);
            member.process.spec.data_directory = directory;
            copy_files(&old_template, &get_state_template(&member.process), |_| {
                true
            })?;
        }
        let mut binary_copies = BTreeMap::new();
        for binary in std::iter::once(&arguments.binary).chain(&arguments.compared_binaries) {
            let copy = (work_directory.path()).join(format!("lumen-{}", binary_copies.len()));
            if let Entry::Vacant(entry) = binary_copies.entry(binary.clone()) {
                copy_file(binary, entry.insert(copy))?;
            }
        }
        let mut fixture = Self {
            _live_writes: JoinSet::new(),
            writer: LiveWriter::new(
                population.sources[0].process.client().clone(),
                write_history,
            ),
            offline_index: population.sources.len() - 1,
            sources: population.sources,
            stop_times: vec![None; population.returning_peers.len()],
            returning_peers: population.returning_peers,
            _bystanders: population.bystanders,
            corpus,
            network,
            has_warm_cache: arguments.has_warm_cache,
            binary_copies,
            work_directory,
            _network_directory: directory,
        };
        fixture.sources[fixture.offline_index]
            .process
            .terminate()
            .await?;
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
        let indexes = (0..self.returning_peers.len())
            .filter(|index| self.returning_peers[*index].kind == kind);
        let index =
            (indexes.min_by_key(|index| self.stop_times[*index])).expect("each kind has a peer");
        if let Some(time) = self.stop_times[index].filter(|_| self.network.is_some()) {
            sleep_until(time + lumen_sim::MAPPING_TIMEOUT).await;
        }
        index
    }

    /// Gives a stopped returning peer `binary`, the state files that it had when it was killed, the
    /// records of `case`, and a new address.
    pub fn prepare_return(
        &mut self,
        peer_index: usize,
        case: Case,
        binary: &Path,
    ) -> anyhow::Result<()> {
        let PopulationMember { process, host, .. } = &mut self.returning_peers[peer_index];
        if let Some(host) = host {
            host.change_address()?;
        }
        process.spec.binary = self.binary_copies[binary].clone();
        let data_directory = &process.spec.data_directory;
        copy_files(&get_state_template(process), data_directory, |_| true)?;
        copy_files(
            &get_store_template(self.work_directory.path(), case),
            data_directory,
            |_| case != Case::EmptyDisk,
        )
    }

    /// Removes the files of a stopped returning peer from the page cache, unless `--warm-cache` is set.
    pub fn evict_returning_peer(&self, peer_index: usize) -> anyhow::Result<()> {
        if self.has_warm_cache {
            return Ok(());
        }
        let spec = &self.returning_peers[peer_index].process.spec;
        evict_cached_pages(&spec.data_directory)?;
        evict_cached_pages(&spec.binary)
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
    arguments: &CatchUpArguments,
    corpus: &Corpus,
    templates: &Templates,
    work_directory: &Path,
) -> anyhow::Result<WriteHistory> {
    let directory = &templates.current_store;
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
    let cases = BTreeSet::from_iter(arguments.cases.iter().copied().chain([Case::PeakWeek]));
    let mut previous_template: Option<PathBuf> = None;
    for case in cases.into_iter().rev() {
        load_records(corpus.get_first_missing_index(case))?;
        if case == Case::PeakWeek {
            copy_files(directory, &templates.week_old_store, is_store_file)?;
        }
        if arguments.cases.contains(&case) {
            let template = get_store_template(work_directory, case);
            if let Some(previous_template) = previous_template.replace(template.clone()) {
                link_sealed_log_files(&previous_template, &template)?;
            }
            let is_absent = |name: &str| is_store_file(name) && !template.join(name).exists();
            copy_files(directory, &template, is_absent)?;
        }
    }
    load_records(arguments.corpus.record_count)?;
    Ok(write_history)
}

fn get_store_template(work_directory: &Path, case: Case) -> PathBuf {
    work_directory.join(format!("{case:?}"))
}

/// The directory with the state files that a returning peer had when it went offline.
pub fn get_state_template(peer: &PeerProcess) -> PathBuf {
    peer.spec.data_directory.with_extension("state")
}
