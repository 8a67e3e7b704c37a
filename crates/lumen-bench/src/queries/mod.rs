//! `lumen-bench queries`: checks and measures a researcher's exports on the network of `machine`.
//!
//! That network must have no load. The first query waits for `--start-time`.

pub mod counters;
mod reference;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lumen::workload::{ARCHIVE_DURATION, WEEK, Workload};
use lumen_core::{IdPrefix, RecordId, VerifiedRecord, append_to_record_stream};
use serde::Deserialize;

use self::counters::{read_pid, request_counters};
use self::reference::{AREA, Reference};
use crate::archive::{self, Archive};
use crate::plan::{convert_unix_seconds, get_true_time};
use crate::statistics::compute_quantile;

const IDLE_DURATION: Duration = Duration::from_secs(10);
/// Lets the new records reach all of their holders, so that no export is charged for that.
const REPLICATION_DURATION: Duration = Duration::from_secs(15);
const NEW_RECORD_DIVISOR: u64 = 1000;
const WRITE_COUNT: usize = 21;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum QueryKind {
    Author,
    Species,
    Area,
    /// A full export, then exports of new records. The archive differs from its list afterward
    Cursor,
    /// Single writes during a filter. The archive differs from its list afterward
    Writes,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct QueriesArguments {
    #[command(flatten)]
    archive: archive::GenerationArguments,
    /// The address of `lumen-bench counters` on every machine
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        required = true
    )]
    counters: Vec<String>,
    /// The data directory of the peer that exports
    #[arg(long)]
    reader: PathBuf,
    /// The data directory of the peer that writes the new records
    #[arg(long)]
    writer: PathBuf,
    /// The measurements to make
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "author,species,area,cursor,writes"
    )]
    queries: Vec<QueryKind>,
    /// The runs of each query but the full export
    #[arg(long, default_value_t = 3)]
    repeats: u64,
    /// The `lumen` executable
    #[arg(long, default_value_os_t = crate::get_default_binary())]
    binary: PathBuf,
}

/// What all peers did during an operation.
#[derive(Clone, Copy, Default)]
struct QueryCost {
    seconds: f64,
    sent_bytes: f64,
    read_bytes: f64,
    record_read_bytes: f64,
}

struct Benchmark {
    arguments: QueriesArguments,
    reference: Reference,
    directory: tempfile::TempDir,
    idle_cost: QueryCost,
    wrong_result_count: usize,
}

pub fn run_command(arguments: QueriesArguments) -> anyhow::Result<()> {
    let start = convert_unix_seconds(arguments.archive.start_time.into());
    let archive = Archive::new(
        arguments.archive.record_count,
        arguments.archive.seed,
        start,
    );
    let reference = Reference::from_archive(&archive)?;
    std::thread::sleep(Duration::from_micros(
        (start.0 - get_true_time().0).max(0) as u64
    ));
    println!(
        "{} peers; {} records of {} B",
        request_counters(&arguments.counters)?.peer_count,
        arguments.archive.record_count,
        reference.archive_bytes
    );
    let mut benchmark = Benchmark {
        arguments,
        reference,
        directory: tempfile::tempdir()?,
        idle_cost: QueryCost::default(),
        wrong_result_count: 0,
    };
    benchmark.measure_selections()?;
    if benchmark.arguments.queries.contains(&QueryKind::Cursor) {
        benchmark.measure_incremental_exports()?;
    }
    if benchmark.arguments.queries.contains(&QueryKind::Writes) {
        benchmark.measure_write_delay()?;
    }
    let count = benchmark.wrong_result_count;
    ensure!(count == 0, "{count} exports were not exact");
    Ok(())
}

impl Benchmark {
    fn measure_selections(&mut self) -> anyhow::Result<()> {
        let (author, author_ids) = self.reference.author.clone();
        let (species, species_ids) = self.reference.species.clone();
        let area_ids = self.reference.area_ids.clone();
        self.measure_idle_cost()?;
        for _ in 0..self.arguments.repeats {
            for (query, label, value, expected_ids) in [
                (
                    QueryKind::Author,
                    "author",
                    &*author.to_string(),
                    &author_ids,
                ),
                (QueryKind::Species, "species", &species, &species_ids),
                (QueryKind::Area, "area", AREA, &area_ids),
            ] {
                if self.arguments.queries.contains(&query) {
                    self.measure_export(label, &[&format!("--{label}={value}")], expected_ids)?;
                }
            }
        }
        Ok(())
    }

    fn measure_incremental_exports(&mut self) -> anyhow::Result<()> {
        let options = ["--cursor=all.cursor", "--columns=taxonID"];
        let all_ids = std::mem::take(&mut self.reference.all_ids);
        self.measure_export("all", &options, &all_ids)?;
        for run_index in 0..self.arguments.repeats {
            let records = self.write_new_records(run_index)?;
            let ids = Vec::from_iter(records.iter().map(|record| record.id().prefix()));
            self.measure_idle_cost()?;
            self.measure_export("new", &options, &ids)?;
        }
        self.measure_export("nothing new", &options, &[])
    }

    /// Saves 0.1% more records, a third of them backdated by up to three years. Returns them in ID order.
    fn write_new_records(&self, run_index: u64) -> anyhow::Result<Vec<VerifiedRecord>> {
        let workload = Workload::new(self.arguments.archive.seed);
        let count = self.arguments.archive.record_count / NEW_RECORD_DIVISOR;
        let (first_index, backdated_count) = (run_index * count, count / 3);
        // An author's clock and this machine's can each be 4 minutes off.
        let now = get_true_time().saturating_sub(Duration::from_mins(8));
        let past = now.saturating_sub(ARCHIVE_DURATION)..now.saturating_sub(WEEK);
        let mut records = [
            (first_index..first_index + backdated_count, past),
            (first_index + backdated_count..first_index + count, now..now),
        ]
        .map(|(indexes, arrivals)| workload.generate_records(indexes, arrivals))
        .concat();
        records.sort_unstable_by_key(|record| record.id());
        let mut stream = Vec::new();
        (records.iter()).for_each(|record| append_to_record_stream(&mut stream, record.bytes()));
        std::fs::write(self.directory.path().join("new.records"), stream)?;
        let mut import = self.build_command(&self.arguments.writer, &["import", "new.records"])?;
        ensure!(import.status()?.success(), "the new records were not saved");
        let new_bytes: usize = records.iter().map(|record| record.bytes().len()).sum();
        println!("saved {count} records of {new_bytes} B, {backdated_count} of them backdated");
        std::thread::sleep(REPLICATION_DURATION);
        Ok(records)
    }

    /// Compares the latency of single writes without a query and during a filter.
    fn measure_write_delay(&self) -> anyhow::Result<()> {
        let print_latency = |label| {
            let mut seconds = Vec::new();
            for _ in 0..WRITE_COUNT {
                let started_at = Instant::now();
                let mut put = self.build_command(&self.arguments.writer, &["put"])?;
                ensure!(put.status()?.success(), "a write was not saved");
                seconds.push(started_at.elapsed().as_secs_f64());
            }
            let [median, max] =
                [0.5, 1.0].map(|fraction| compute_quantile(seconds.clone(), fraction));
            println!("writes {label}: median {median:.3} s, maximum {max:.3} s");
            Ok(())
        };
        print_latency("without a query")?;
        let options = ["export", "--species", &self.reference.species.0];
        let mut export = self
            .build_command(&self.arguments.reader, &options)?
            .spawn()?;
        print_latency("during a filter")?;
        println!(
            "the filter outlasted them: {}",
            export.try_wait()?.is_none()
        );
        export.kill()?;
        Ok(export.wait().map(drop)?)
    }

    /// Runs `lumen` in the network namespace of the peer.
    fn build_command(&self, data_directory: &Path, arguments: &[&str]) -> anyhow::Result<Command> {
        let mut command = Command::new("nsenter");
        command
            .arg(format!("--net=/proc/{}/ns/net", read_pid(data_directory)?))
            .arg(std::path::absolute(&self.arguments.binary)?)
            .arg("--data-dir")
            .arg(std::path::absolute(data_directory)?)
            .args(arguments)
            .current_dir(&self.directory)
            .stdin(Stdio::null())
            .stdout(Stdio::null());
        Ok(command)
    }

    fn measure_cost<T>(&self, operation: impl FnOnce() -> T) -> anyhow::Result<(T, QueryCost)> {
        let (before, started_at) = (request_counters(&self.arguments.counters)?, Instant::now());
        let result = operation();
        let after = request_counters(&self.arguments.counters)?;
        let subtract = |after: u64, before| after.checked_sub(before).context("a peer has stopped");
        let cost = QueryCost {
            seconds: started_at.elapsed().as_secs_f64(),
            sent_bytes: subtract(after.sent_bytes, before.sent_bytes)? as f64,
            read_bytes: subtract(after.read_bytes, before.read_bytes)? as f64,
            record_read_bytes: subtract(after.record_read_bytes, before.record_read_bytes)? as f64,
        };
        Ok((result, cost))
    }

    fn measure_idle_cost(&mut self) -> anyhow::Result<()> {
        ((), self.idle_cost) = self.measure_cost(|| std::thread::sleep(IDLE_DURATION))?;
        Ok(())
    }

    /// Prints the cost of an export, and beside it what idle peers use in the same time.
    fn measure_export(
        &mut self,
        label: &str,
        options: &[&str],
        expected_ids: &[IdPrefix],
    ) -> anyhow::Result<()> {
        let mut command =
            self.build_command(&self.arguments.reader, &["export", "-o", "output"])?;
        let (status, cost) = self.measure_cost(|| command.args(options).status())?;
        let (status, path) = (status?, self.directory.path().join("output"));
        let ids =
            read_exported_ids(&path).with_context(|| format!("{label} ended with {status}"))?;
        std::fs::remove_file(path)?;
        let is_exact = status.success() && ids == expected_ids;
        self.wrong_result_count += usize::from(!is_exact);
        let format_bytes = |bytes: f64, idle_bytes: f64| {
            format!(
                "{:.2} MB = {:.3}% of the archive (idle: {:.2} MB)",
                bytes / 1e6,
                100.0 * bytes / self.reference.archive_bytes as f64,
                idle_bytes * cost.seconds / self.idle_cost.seconds / 1e6
            )
        };
        println!(
            "{label}: {} of {} records, exact: {is_exact}; {:.1} s; sent {}; read {}; with scrub {}",
            ids.len(),
            expected_ids.len(),
            cost.seconds,
            format_bytes(cost.sent_bytes, self.idle_cost.sent_bytes),
            format_bytes(cost.record_read_bytes, self.idle_cost.record_read_bytes),
            format_bytes(cost.read_bytes, self.idle_cost.read_bytes),
        );
        Ok(())
    }
}

fn read_exported_ids(path: &Path) -> anyhow::Result<Vec<IdPrefix>> {
    #[derive(Deserialize)]
    struct ExportedId {
        id: RecordId,
    }

    let parse_id = |line: &str| anyhow::Ok(serde_json::from_str::<ExportedId>(line)?.id.prefix());
    let lines = BufReader::new(File::open(path)?).lines();
    lines.map(|line| parse_id(&line?)).collect()
}
