//! The output of the catch-up benchmark.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use super::measurement::Measurement;
use super::phase_table::print_phase_table;
use crate::statistics::compute_quantile;

/// A p99 of fewer runs would be their maximum or close to it.
const MIN_RUNS_FOR_P99: usize = 300;

/// A run is an outlier if it takes this many times the median of its case.
const OUTLIER_FACTOR: f64 = 1.5;

pub struct CatchUpReport {
    output: Option<File>,
    measurements: Vec<Measurement>,
}

impl CatchUpReport {
    pub fn create(output_path: Option<&Path>) -> anyhow::Result<Self> {
        Ok(Self {
            output: output_path.map(File::create).transpose()?,
            measurements: Vec::new(),
        })
    }

    pub fn add_measurement(&mut self, measurement: Measurement) -> anyhow::Result<()> {
        let Measurement {
            run,
            missing_record_count,
            cost,
            ..
        } = &measurement;
        let churn_note = if measurement.has_churn_event {
            ", with a source replaced"
        } else {
            ""
        };
        eprintln!(
            "{} {} {}: {missing_record_count} records in {:.3} s{churn_note}",
            get_name(&run.case),
            get_name(&run.disturbance),
            get_name(&run.kind),
            cost.seconds
        );
        if let Some(output) = &mut self.output {
            writeln!(output, "{}", serde_json::to_string(&measurement)?)?;
        }
        self.measurements.push(measurement);
        Ok(())
    }

    /// Prints a Markdown table, whose columns are medians unless their heading says otherwise, and
    /// then the phases of each case.
    pub fn print_summary(mut self, idle_write_latencies_ms: Vec<f64>) {
        println!(
            "p99 write latency without catch-up: {:.0} ms",
            compute_quantile(idle_write_latencies_ms, 0.99)
        );
        println!(
            "| binary | case | disturbance | kind | runs | missing | median s | p99 s | max s | records/s | first sync ms | CPU s | wire/raw | discovery B/record | max duplicates % | max MiB | writes | median write ms | p99 write ms |"
        );
        println!("|{}", "---|".repeat(19));
        let get_key = |Measurement { run, .. }: &Measurement| {
            (run.case, run.disturbance as u8, run.binary.clone())
        };
        self.measurements
            .sort_by_key(|measurement| (get_key(measurement), measurement.run.kind));
        for runs in self
            .measurements
            .chunk_by(|left, right| get_key(left) == get_key(right))
        {
            print_outlier_logs(runs);
            print_row(runs, "all");
            for runs in runs.chunk_by(|left, right| left.run.kind == right.run.kind) {
                print_row(runs, &get_name(&runs[0].run.kind));
            }
        }
        (self.measurements)
            .chunk_by(|left, right| get_key(left) == get_key(right))
            .for_each(print_phase_table);
    }
}

fn print_row(runs: &[Measurement], kind_name: &str) {
    let write_latencies_ms = runs
        .iter()
        .flat_map(|run| run.write_latencies_ms.iter().copied());
    let quantile = |fraction: f64, get_value: fn(&Measurement) -> f64| {
        compute_quantile(runs.iter().map(get_value), fraction)
    };
    let format_seconds =
        |fraction: f64| format!("{:.2}", quantile(fraction, |run| run.cost.seconds));
    let cells = [
        runs[0]
            .run
            .binary
            .file_name()
            .unwrap_or_default()
            .display()
            .to_string(),
        get_name(&runs[0].run.case),
        get_name(&runs[0].run.disturbance),
        kind_name.into(),
        runs.len().to_string(),
        quantile(0.5, |run| run.missing_record_count as f64).to_string(),
        format_seconds(0.5),
        if runs.len() >= MIN_RUNS_FOR_P99 {
            format_seconds(0.99)
        } else {
            "-".into()
        },
        format_seconds(1.0),
        format!(
            "{:.0}",
            quantile(0.5, |run| run.missing_record_count as f64
                / run.cost.seconds)
        ),
        format!(
            "{:.0}",
            quantile(0.5, |run| run
                .cost
                .first_sync_message_seconds
                .unwrap_or(f64::NAN)
                * 1e3)
        ),
        format!("{:.2}", quantile(0.5, |run| run.cost.cpu_seconds)),
        format!(
            "{:.3}",
            quantile(0.5, |run| run.cost.wire_bytes as f64
                / run.missing_bytes as f64)
        ),
        format!(
            "{:.1}",
            quantile(0.5, |run| run.cost.discovery_bytes as f64
                / run.missing_record_count as f64)
        ),
        format!(
            "{:.2}",
            quantile(1.0, |run| 100.0 * run.cost.duplicate_record_count as f64
                / run.missing_record_count as f64)
        ),
        format!("{:.0}", quantile(1.0, |run| run.cost.peak_anonymous_mib)),
        write_latencies_ms.clone().count().to_string(),
        format!("{:.0}", compute_quantile(write_latencies_ms.clone(), 0.5)),
        format!("{:.0}", compute_quantile(write_latencies_ms, 0.99)),
    ];
    println!("| {} |", cells.join(" | "));
}

pub fn get_name(value: &impl clap::ValueEnum) -> String {
    value
        .to_possible_value()
        .unwrap_or_default()
        .get_name()
        .into()
}

/// Prints to stderr, so that the table stays whole.
fn print_outlier_logs(runs: &[Measurement]) {
    let median = compute_quantile(runs.iter().map(|it| it.cost.seconds), 0.5);
    for Measurement { run, cost, log, .. } in runs {
        if cost.seconds > OUTLIER_FACTOR * median {
            let (case, kind) = (get_name(&run.case), get_name(&run.kind));
            eprintln!(
                "{case} {kind}, run {}, took {:.3} s:\n{log}",
                run.index, cost.seconds
            );
        }
    }
}
