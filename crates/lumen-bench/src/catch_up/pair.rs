//! Catch-up between two peers on loopback, with stores too large to load through the API.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, ensure};
use lumen::cluster::{ClusterSpec, LocalCluster, PeerProcess};
use lumen_core::{AddressRange, ChunkState, Timestamp, VerifiedRecord};
use lumen_store::{Origin, OsFileSystem, Store, StoreOptions};
use tempfile::TempDir;
use tokio::time::sleep;

use super::Case;
use super::corpus::{Corpus, CorpusArguments};
use super::files::{evict_cached_pages, replace_store};
use super::fixture::{SETTLING_TIME, TIMEOUT};
use super::measurement::POLL_INTERVAL;
use crate::process_usage::read_anonymous_mib;

const LOAD_BATCH_RECORD_COUNT: u64 = 1 << 16;

#[derive(clap::Args)]
pub struct PairArguments {
    /// The `lumen` binary to measure
    #[arg(long, default_value_os_t = crate::get_default_binary())]
    binary: PathBuf,
    /// The cases to run
    #[arg(
        long = "case",
        value_delimiter = ',',
        default_value = "overnight,ordinary_week,peak_week"
    )]
    cases: Vec<Case>,
    /// Catch-ups per case
    #[arg(long = "runs", default_value_t = 3)]
    run_count: usize,
    /// Where the data directories are created
    #[arg(long, default_value = "/var/tmp")]
    work_directory: PathBuf,
    #[command(flatten)]
    corpus: CorpusArguments,
}

pub fn run_command(arguments: PairArguments) -> anyhow::Result<()> {
    super::run_until_interrupted(run_cases(arguments))
}

async fn run_cases(mut arguments: PairArguments) -> anyhow::Result<()> {
    let directory = TempDir::with_prefix_in("lumen-bench-", &arguments.work_directory)?;
    let template = directory.path().join("template");
    let spec = ClusterSpec {
        extra_arguments: vec!["--disk-quota=1TB".into()],
        ..ClusterSpec::new(&arguments.binary, directory.path())
    };
    let mut cluster = LocalCluster::start(spec, 2).await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    sleep(SETTLING_TIME).await;
    let [source, peer] = cluster.peers.get_disjoint_mut([0, 1])?;
    let (source_directory, peer_directory) = (
        source.spec.data_directory.clone(),
        peer.spec.data_directory.clone(),
    );
    let corpus = Corpus::new(arguments.corpus.clone())?;
    let record_count = arguments.corpus.record_count;
    source.kill();
    peer.kill();
    arguments.cases.sort_by_key(|case| std::cmp::Reverse(*case));
    let mut shared_count =
        corpus.get_first_missing_index(*arguments.cases.first().context("no case")?);
    load_store(&template, &corpus, 0..shared_count, |_| {})?;
    replace_store(&template, &source_directory)?;
    replace_store(&template, &peer_directory)?;
    let expected_digest = compute_digest(&load_store(
        &source_directory,
        &corpus,
        shared_count..record_count,
        |_| {},
    )?);
    // The source starts beside the other recorded holder, or it would wait for it.
    tokio::try_join!(source.restart(), peer.restart())?;
    source.wait_until_complete(TIMEOUT).await?;
    peer.terminate().await?;

    println!(
        "| case | missing | first sync ms | catch-up s | peak MiB | source peak MiB | agreement ms | agreement B |"
    );
    println!("|{}", "---|".repeat(8));
    for case in arguments.cases {
        let first_missing_index = corpus.get_first_missing_index(case);
        load_store(
            &template,
            &corpus,
            shared_count..first_missing_index,
            |_| {},
        )?;
        shared_count = first_missing_index;
        for _ in 0..arguments.run_count {
            replace_store(&template, &peer_directory)?;
            evict_cached_pages(&peer_directory)?;
            let cells = measure_return(source, peer).await?;
            let store = open_store(&peer_directory)?;
            ensure!(
                compute_digest(&store) == expected_digest,
                "the peer's records differ from the corpus"
            );
            for records in generate_batches(&corpus, shared_count..record_count) {
                for record in records? {
                    ensure!(
                        store.read_record(&record.id())?.is_some(),
                        "record {} is unreadable",
                        record.id()
                    );
                }
            }
            println!("| {case:?} | {} | {cells} |", record_count - shared_count);
        }
    }
    Ok(())
}

/// Starts `peer`, times its catch-up and one round in agreement, and stops it. Returns table cells.
async fn measure_return(source: &PeerProcess, peer: &mut PeerProcess) -> anyhow::Result<String> {
    let started_at = Instant::now();
    peer.restart().await?;
    let (mut first_sync_time, mut peak_mib) = (None, [0.0_f64; 2]);
    loop {
        let status = peer.client().get_status().await?;
        for (peak, process) in peak_mib.iter_mut().zip([&*peer, source]) {
            *peak = peak.max(read_anonymous_mib(
                process.pid().context("a peer is not running")?,
            )?);
        }
        if status.sync.discovery_bytes > 0 {
            first_sync_time.get_or_insert(started_at.elapsed());
        }
        if status.state == ChunkState::Complete {
            break;
        }
        ensure!(
            started_at.elapsed() < TIMEOUT,
            "catch-up timed out: {status:?}"
        );
        sleep(POLL_INTERVAL).await;
    }
    let completed_at = Instant::now();
    let report = peer.client().sync_with_peer(None).await?;
    let cells = format!(
        "{} | {:.2} | {:.0} | {:.0} | {:.1} | {}",
        first_sync_time.unwrap_or_default().as_millis(),
        (completed_at - started_at).as_secs_f64(),
        peak_mib[0],
        peak_mib[1],
        completed_at.elapsed().as_secs_f64() * 1e3,
        report.bytes_sent + report.bytes_received,
    );
    ensure!(
        report.records_sent + report.records_received == 0,
        "the peers differ after catch-up: {report:?}"
    );
    peer.terminate().await?;
    Ok(cells)
}

pub(super) fn open_store(directory: &Path) -> anyhow::Result<Store> {
    let options = StoreOptions {
        quota_bytes: 1 << 40,
        ..StoreOptions::default()
    };
    Ok(Store::open(OsFileSystem::open(directory)?, options)?)
}

fn generate_batches(
    corpus: &Corpus,
    indexes: Range<u64>,
) -> impl Iterator<Item = anyhow::Result<Vec<VerifiedRecord>>> {
    let end = indexes.end;
    indexes
        .step_by(LOAD_BATCH_RECORD_COUNT as usize)
        .map(move |start| {
            Ok(corpus.generate_records(start..end.min(start + LOAD_BATCH_RECORD_COUNT))?)
        })
}

/// Leaves the files of a peer that was killed while idle, with a log tail after the snapshot.
pub(super) fn load_store(
    directory: &Path,
    corpus: &Corpus,
    indexes: Range<u64>,
    mut visit_batch: impl FnMut(&[VerifiedRecord]),
) -> anyhow::Result<Store> {
    let store = open_store(directory)?;
    for records in generate_batches(corpus, indexes) {
        let records = records?;
        store.append_records(&records, Origin::Replica)?;
        visit_batch(&records);
    }
    // The second call finds the store idle.
    store.run_maintenance()?;
    store.run_maintenance()?;
    Ok(store)
}

fn compute_digest(store: &Store) -> [u8; 16] {
    store
        .get_index()
        .compute_digest(AddressRange::FULL, Timestamp::MAX, 0)
}
