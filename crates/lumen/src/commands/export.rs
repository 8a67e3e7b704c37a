//! `lumen export`.

use std::path::PathBuf;

use clap::ValueEnum;
use lumen_core::{PublicKey, RING_LENGTH};

use super::format::{create_progress_bar, format_range};
use super::input::parse_time;
use super::{Context, Outcome};
use crate::export::{ExportFormat, ExportQuery, export_to_file, export_to_stream};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The earliest timestamp, inclusive, as in 2024-05-17 (UTC) or 2024-05-17T06:30:00+02:00
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<jiff::Timestamp>,
    /// The latest timestamp, exclusive
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<jiff::Timestamp>,
    /// The public key of the only author to export
    #[arg(long, value_name = "KEY")]
    author: Option<PublicKey>,
    /// The output format [default: the extension of --output, otherwise jsonl]
    #[arg(long)]
    format: Option<ExportFormat>,
    /// Write a new file instead of stdout; repeat the command to resume after an interruption
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: Arguments,
) -> anyhow::Result<Outcome> {
    if let (Some(since), Some(until)) = (arguments.since, arguments.until) {
        anyhow::ensure!(
            since < until,
            "--since {since} must be before --until {until}, which is exclusive"
        );
    }
    let output = arguments.output.filter(|path| path != "-");
    let parse_extension =
        || ExportFormat::from_str(output.as_ref()?.extension()?.to_str()?, true).ok();
    let query = ExportQuery {
        since_us: arguments.since.map(|time| time.as_microsecond()),
        until_us: arguments.until.map(|time| time.as_microsecond()),
        author: arguments.author,
        format: arguments
            .format
            .or_else(parse_extension)
            .unwrap_or(ExportFormat::Jsonl),
    };
    let client = context.create_client()?;
    let report = match &output {
        Some(path) => {
            export_to_file(&client, query, path, &create_progress_bar(RING_LENGTH)).await?
        }
        None => {
            let stdout = std::io::stdout();
            let progress = match std::io::IsTerminal::is_terminal(&stdout) {
                true => indicatif::ProgressBar::hidden(),
                false => create_progress_bar(RING_LENGTH),
            };
            export_to_stream(&client, query, stdout, &progress).await?
        }
    };
    match &output {
        Some(path) => context.print_result(&report, |report| {
            format!(
                "Exported {} records to {}.",
                report.record_count,
                path.display()
            )
        })?,
        None => eprintln!("Exported {} records.", report.record_count),
    }
    for &range in &report.uncovered_ranges {
        eprintln!(
            "incomplete: the range {} is uncovered. Too few of its holders answered, or they suspect a partition, so records may be missing.",
            format_range(range)
        );
    }
    Ok(if report.uncovered_ranges.is_empty() {
        Outcome::Success
    } else {
        Outcome::Incomplete
    })
}
