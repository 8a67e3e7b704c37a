//! The benchmark of the main job: a killed peer restarts and catches up on its slice, while the
//! network takes writes and churns.

pub mod corpus;
mod files;
mod fixture;
mod live_writer;
mod measurement;
mod phase_table;
mod population;
mod report;
mod timeline;

use std::path::PathBuf;

use clap::ValueEnum;
use serde::Serialize;

use self::corpus::CorpusArguments;
use self::fixture::Fixture;
use crate::network::{HostKind, NetworkArguments, ShapedNetwork};
use crate::roofline;

/// What the returning peer lacks. Each case also lacks the records of the cases before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
enum Case {
    /// 500 records of the last 8 hours
    Overnight,
    /// 10,000 records, scattered over all of history
    OrdinaryWeek,
    /// 500,000 records of the last week, or half of a smaller slice
    PeakWeek,
    /// Every record
    EmptyDisk,
}

/// What goes wrong during each catch-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
enum Disturbance {
    /// Only the usual writes and churn
    None,
    /// A source is killed at the start and another returns, which otherwise happens in one run of five
    SourceReplaced,
    /// The source that has sent the most is killed halfway
    SourceDies,
    /// One source has a twentieth of the uplink
    SlowSource,
    /// The returning peer's link loses 1% of the packets in each direction
    PacketLoss,
    /// The returning peer is killed halfway and restarted at once
    KilledHalfway,
    /// A peer of each of the four kinds returns at the same time
    MassReturn,
    /// For each missing record, the returning peer has one that no source has, so the counts are equal
    EqualCounts,
}

#[derive(clap::Args)]
pub struct CatchUpArguments {
    /// The `lumen` binary to measure
    #[arg(long, default_value_os_t = crate::get_default_binary())]
    binary: PathBuf,
    /// Other binaries for the returning peer, timed alternately with `--binary` against the same sources
    #[arg(long = "compare", value_delimiter = ',')]
    compared_binaries: Vec<PathBuf>,
    /// The cases to run
    #[arg(
        long = "case",
        value_delimiter = ',',
        default_value = "overnight,ordinary_week,peak_week,empty_disk"
    )]
    cases: Vec<Case>,
    /// The disturbances under which each case runs
    #[arg(long = "disturbance", value_delimiter = ',', default_value = "none")]
    disturbances: Vec<Disturbance>,
    /// Catch-ups per case and disturbance; a p99 is reported from 300 up
    #[arg(long = "runs", default_value_t = 5)]
    run_count: usize,
    /// The kinds of returning peer, each of which gets all runs [default: the shares of a home network]
    #[arg(long = "kind", value_delimiter = ',')]
    kinds: Vec<HostKind>,
    /// Use loopback instead of NAT and home links (20 Mbit/s up, 100 Mbit/s down, 80 ms round trip)
    #[arg(long = "unshaped", conflicts_with = "relay_count")]
    is_unshaped: bool,
    /// The sources online at any time
    #[arg(long = "sources", default_value_t = 18, value_parser = clap::value_parser!(u8).range(4..=60))]
    source_count: u8,
    /// The online peers that stand for the rest of the ring: they hold almost none of the slice
    #[arg(long = "bystanders", default_value_t = 32, default_value_if("is_unshaped", "true", "1"),
        value_parser = clap::value_parser!(u8).range(1..=60))]
    bystander_count: u8,
    /// The cores of the returning peer
    #[arg(long = "cores", default_value_t = 4)]
    core_count: usize,
    /// The index of its first core
    #[arg(long, default_value_t = 0)]
    first_core: usize,
    /// Writes per second into the slice; 1.5 is its share of 3,000 in the whole network
    #[arg(long, default_value_t = 1.5)]
    write_rate: f64,
    /// Where the returning peers' data directories are created; it should be on a disk
    #[arg(long, default_value = "/var/tmp")]
    work_directory: PathBuf,
    /// Where the other peers' are. They stand for other machines, so they should not share that disk
    #[arg(long, default_value = "/dev/shm")]
    network_directory: PathBuf,
    /// Keep the returning peer's files and binary in the page cache
    #[arg(long = "warm-cache")]
    has_warm_cache: bool,
    /// Write each catch-up's measurements to this file as JSON Lines
    #[arg(long)]
    output: Option<PathBuf>,
    #[command(flatten)]
    corpus: CorpusArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: CatchUpArguments) -> anyhow::Result<()> {
    let start_network = || ShapedNetwork::start_on_one_machine(population::MAX_HOST_COUNT);
    let network = (!arguments.is_unshaped).then(start_network).transpose()?;
    run_until_interrupted(run_cases(&arguments, network))
}

/// Drops `benchmark` at SIGINT, which stops its peers and deletes their files.
fn run_until_interrupted(
    benchmark: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            result = benchmark => result,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        }
    })
}

async fn run_cases(
    arguments: &CatchUpArguments,
    network: Option<ShapedNetwork>,
) -> anyhow::Result<()> {
    let mut report = report::CatchUpReport::create(arguments.output.as_deref())?;
    let mut fixture = Fixture::build(arguments, network).await?;
    let idle_write_latencies = fixture.writer.take_latencies_ms();
    for &case in &arguments.cases {
        for &disturbance in &arguments.disturbances {
            for run_index in 0..arguments.run_count {
                // Runs with different seeds can be pooled.
                let seed_offset = arguments.corpus.seed as usize % 1000 * arguments.run_count;
                let default_kinds = [HostKind::from_index(seed_offset + run_index)];
                let kinds = match &arguments.kinds[..] {
                    [] => &default_kinds,
                    kinds => kinds,
                };
                for &kind in kinds {
                    for binary in
                        std::iter::once(&arguments.binary).chain(&arguments.compared_binaries)
                    {
                        let run = measurement::RunConditions {
                            binary: binary.clone(),
                            case,
                            disturbance,
                            kind,
                            index: run_index,
                        };
                        report.add_measurement(
                            measurement::measure_catch_up(&mut fixture, run).await?,
                        )?;
                    }
                }
            }
        }
    }
    drop(fixture);
    if arguments.is_unshaped {
        println!(
            "roofline on {} cores: {:.0} records/s",
            arguments.core_count,
            roofline::measure_records_per_second(arguments.core_count)?
        );
    }
    report.print_summary(idle_write_latencies);
    Ok(())
}
