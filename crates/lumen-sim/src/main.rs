//! Runs simulation campaigns and checks recorded histories.

use std::fs::File;
use std::io::BufWriter;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use lumen_sim::START_TIME;
use lumen_sim::checker::{FailureRate, Report, check_history, read_history, write_history};
use lumen_sim::scenario::{Fault, Scenario};
use rayon::iter::{ParallelBridge, ParallelIterator};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_SEED_COUNT: usize = 100;
/// For each property.
const MAX_PRINTED_VIOLATION_COUNT: usize = 2;
/// A passing seed that converges more slowly than this is printed.
const CONVERGENCE_TARGET: Duration = Duration::from_secs(180);

/// Deterministic simulator and history checker. Exits with 1 on any violation.
#[derive(Parser)]
enum SimulatorCommand {
    /// Run and check the scenarios of some seeds. Set RUST_LOG to trace one seed.
    Run {
        /// Seeds or half-open ranges, such as `17` or `0..10000`.
        #[arg(required = true, value_parser = parse_seed_range)]
        seeds: Vec<Range<u64>>,
        /// The number of threads; 0 is one per core.
        #[arg(long, default_value_t = 0)]
        jobs: usize,
        /// Start no further seed after the first that fails.
        #[arg(long)]
        fail_fast: bool,
        #[command(flatten)]
        selection: FaultSelection,
    },
    /// Run an experiment on membership in a large network.
    #[command(subcommand)]
    Scale(lumen_sim::scale::Experiment),
    /// Run and check a large network under load, churn, clock skew and one partition.
    Load(lumen_sim::scenario::LoadTest),
    /// Run and check a large network whose peers all join one founder within seconds.
    Grow(lumen_sim::scenario::GrowthTest),
    /// Print the history of one seed as JSON Lines.
    History {
        seed: u64,
        #[command(flatten)]
        selection: FaultSelection,
    },
    /// Check one run's history, given as one or more JSON Lines files, and print the report.
    Check {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct FaultSelection {
    /// Give every seed this first fault.
    #[arg(long)]
    fault: Option<Fault>,
    /// Combine it with no other fault.
    #[arg(long, requires = "fault")]
    alone: bool,
    /// Draw from the first N kinds of faults, to replay a line of `regression_seeds.txt`.
    #[arg(long, value_name = "N", value_parser = 1..=Fault::ALL.len() as i64)]
    kinds: Option<i64>,
    /// Make every machine public, as a control for the default home network.
    #[arg(long)]
    all_public: bool,
}

impl FaultSelection {
    fn draw_scenario(&self, seed: u64) -> Scenario {
        let kinds = (self.kinds).map_or(Fault::ALL, |count| &Fault::ALL[..count as usize]);
        let scenario = match self.fault {
            Some(fault) => {
                Scenario::from_first_fault(seed, fault, if self.alone { &[] } else { kinds })
            }
            None => Scenario::from_fault_kinds(seed, kinds),
        };
        Scenario {
            is_all_public: self.all_public,
            ..scenario
        }
    }
}

fn parse_seed_range(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((start, end)) => Ok(start.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let has_passed = match SimulatorCommand::parse() {
        SimulatorCommand::Run {
            seeds,
            jobs,
            fail_fast,
            selection,
        } => {
            anyhow::ensure!(!seeds.iter().any(Range::is_empty), "a seed range is empty");
            rayon::ThreadPoolBuilder::new()
                .num_threads(jobs)
                .build_global()?;
            run_campaign(seeds, &selection, fail_fast)
        }
        SimulatorCommand::History { seed, selection } => {
            write_history(
                BufWriter::new(std::io::stdout()),
                &selection.draw_scenario(seed).record_history(),
            )?;
            true
        }
        SimulatorCommand::Scale(experiment) => {
            experiment.run();
            true
        }
        SimulatorCommand::Load(load_test) => load_test.run_and_check().violations.is_empty(),
        SimulatorCommand::Grow(growth_test) => {
            let (times, report) = growth_test.run_and_check();
            println!("{times:.0?}\n{}", serde_json::to_string_pretty(&report)?);
            report.violations.is_empty() && times.nearby_voters.is_some()
        }
        SimulatorCommand::Check { files } => check_files(&files)?,
    };
    Ok(if has_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn check_files(files: &[PathBuf]) -> anyhow::Result<bool> {
    let mut events = Vec::new();
    for path in files {
        let describe_error = || format!("cannot read the history {}", path.display());
        let file = File::open(path).with_context(describe_error)?;
        events.extend(read_history(file).with_context(describe_error)?);
    }
    let report = check_history(&events);
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(report.violations.is_empty())
}

/// Prints the violations of `scenario`, if any. Returns `None` if the run panicked.
fn run_scenario(scenario: Scenario) -> Option<(Scenario, Report)> {
    let seed = scenario.seed;
    let Ok(report) = std::panic::catch_unwind(|| check_history(&scenario.record_history())) else {
        println!("seed {seed} panicked: {scenario:?}");
        return None;
    };
    if !report.violations.is_empty() {
        let mut text = format!(
            "seed {seed} has {} violations: {scenario:?}",
            report.violations.len()
        );
        let mut violations = Vec::from_iter(&report.violations);
        violations.sort_by_key(|violation| violation.property);
        let groups = violations.chunk_by(|first, second| first.property == second.property);
        for violation in groups.flat_map(|group| group.iter().take(MAX_PRINTED_VIOLATION_COUNT)) {
            let time = violation.time.saturating_duration_since(START_TIME);
            text += &format!(
                "\n  {:?} at {time:.3?}: {}",
                violation.property, violation.message
            );
        }
        println!("{text}");
    } else if let Some(time) = report.convergence_time
        && time > CONVERGENCE_TARGET
    {
        println!(
            "slow: {seed} converged in {time:.0?}: {:?}",
            scenario.faults
        );
    } else if report.has_recovery {
        println!("recovered: {seed}: {:?}", scenario.faults);
    }
    Some((scenario, report))
}

fn run_campaign(seeds: Vec<Range<u64>>, selection: &FaultSelection, fail_fast: bool) -> bool {
    let has_failed = AtomicBool::new(false);
    let start = Instant::now();
    let report_progress = |(index, seed): (usize, u64)| {
        if index > 0 && index.is_multiple_of(PROGRESS_SEED_COUNT) {
            eprintln!("{index} seeds started after {:.0?}", start.elapsed());
        }
        seed
    };
    let results: Vec<_> = seeds
        .into_iter()
        .flatten()
        .take_while(|_| !(fail_fast && has_failed.load(Ordering::Relaxed)))
        .enumerate()
        .map(report_progress)
        .par_bridge()
        .map(|seed| run_scenario(selection.draw_scenario(seed)))
        .inspect(|run| {
            let has_passed = (run.as_ref()).is_some_and(|(_, report)| report.violations.is_empty());
            has_failed.fetch_or(!has_passed, Ordering::Relaxed);
        })
        .collect();
    let runs: Vec<_> = results.iter().flatten().collect();
    let passed_count = runs
        .iter()
        .filter(|(_, report)| report.violations.is_empty())
        .count();
    println!(
        "{passed_count} of {} seeds passed in {:.0?}",
        results.len(),
        start.elapsed()
    );
    print_statistics(&runs);
    let check_rate = |name: &str, get_rate: fn(&Report) -> FailureRate| {
        let rate: FailureRate = runs.iter().map(|(_, report)| get_rate(report)).sum();
        println!(
            "{name} under churn alone: {} of {}{}",
            rate.failure_count,
            rate.request_count,
            match rate.exceeds_bound() {
                true => ", which violates the bound of 0.1%",
                false => "",
            }
        );
        !rate.exceeds_bound()
    };
    check_rate("unavailable misses", |report| report.churn_misses)
        & check_rate("unsaved writes", |report| report.churn_writes)
        & (passed_count == results.len())
}

fn print_statistics(runs: &[&(Scenario, Report)]) {
    let print_distribution = |name: &str, get_value: fn(&Scenario, &Report) -> Option<u64>| {
        let mut values: Vec<_> = runs
            .iter()
            .filter_map(|(scenario, report)| Some((get_value(scenario, report)?, scenario.seed)))
            .collect();
        values.sort_unstable();
        if let Some((maximum, seed)) = values.last() {
            let [p50, p99] = [50, 99].map(|percent| values[values.len() * percent / 100].0);
            println!(
                "{name}: p50 {p50}, p99 {p99}, maximum {maximum} (seed {seed}) over {} runs",
                values.len()
            );
        }
    };
    print_distribution("peers", |scenario, _| Some(scenario.peer_count as u64));
    print_distribution("convergence seconds", |_, report| {
        Some(report.convergence_time?.as_secs())
    });
    print_distribution("convergence seconds after a heal", |_, report| {
        Some(
            report
                .convergence_time
                .filter(|_| report.has_final_heal)?
                .as_secs(),
        )
    });
    print_distribution("bytes of the costliest agreeing round", |_, report| {
        Some(report.max_agreeing_round_bytes)
    });
    let sum_counts = |get_count: fn(&Report) -> u64| {
        runs.iter()
            .map(|(_, report)| get_count(report))
            .sum::<u64>()
    };
    println!(
        "writes: {} saved; {} replicable, of which {} were not; {} deletions and {} catch-ups inspected",
        sum_counts(|report| report.saved_record_count),
        sum_counts(|report| report.replicable_write_count),
        sum_counts(|report| report.underreplicated_write_count),
        sum_counts(|report| report.deletion_count),
        sum_counts(|report| report.catch_up_count),
    );
    println!(
        "listing pages: {}, of which {} named an uncovered range; {} departures; {} runs with `lumen recover`",
        sum_counts(|report| report.listing_count),
        sum_counts(|report| report.uncovered_listing_count),
        sum_counts(|report| report.leave_count),
        sum_counts(|report| report.has_recovery.into()),
    );
    println!(
        "reads: {} found, {} unavailable, {} not_found, {} withdrawn; {} runs with a miss outside the fault model",
        sum_counts(|report| report.found_read_count),
        sum_counts(|report| report.unavailable_read_count),
        sum_counts(|report| report.not_found_read_count),
        sum_counts(|report| report.withdrawn_read_count),
        sum_counts(|report| (report.unjudged_miss_count > 0).into()),
    );
}
