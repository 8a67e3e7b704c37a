//! `lumen import`.

use std::path::PathBuf;

use super::format::{create_progress_bar, format_fields};
use super::{Context, Outcome};
use crate::import::{ImportFormat, ImportOptions, ImportResult, run_import};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// CSV, TSV, a Darwin Core Archive, JSON Lines or exported records; `-` is stdin
    file: PathBuf,
    #[command(flatten)]
    options: ImportOptions,
}

pub(super) async fn run_command(
    context: &Context,
    Arguments { file, options }: Arguments,
) -> anyhow::Result<Outcome> {
    let data_directory = context.get_data_directory()?;
    let progress = create_progress_bar(0);
    let result = run_import(&data_directory, &file, &options, &progress).await?;
    progress.finish_and_clear();
    context.print_result(&result, format_result)?;
    if let Some(report) = result
        .report
        .filter(|report| report.pending_count > 0 && !options.dry_run)
    {
        eprintln!(
            "pending: {} records are on this peer's disk, but not yet on 3 other machines. The peer \
             keeps trying. `lumen status` shows the cause.",
            report.pending_count
        );
        return Ok(Outcome::Incomplete);
    }
    Ok(Outcome::Success)
}

fn format_result(
    ImportResult {
        dry_run,
        summary,
        report,
    }: &ImportResult,
) -> String {
    let mut lines = Vec::new();
    if let Some(line_number) = summary.header_line.filter(|&line_number| line_number > 1) {
        lines.push(format!(
            "The header is line {line_number}; the lines above it are ignored."
        ));
    }
    if let Some(row) = summary.first_rows.first().filter(|_| *dry_run) {
        let fields = summary
            .columns
            .iter()
            .map(String::as_str)
            .zip(row.iter().cloned());
        lines.push(format!("First row:\n{}\n", format_fields(fields)));
    }
    let row_count = summary.row_count;
    lines.push(match (summary.format, report) {
        (ImportFormat::Records, _) if *dry_run => format!("{row_count} valid records."),
        (ImportFormat::Records, _) => format!("{row_count} records restored."),
        (_, Some(report)) => format!("{row_count} rows: {} new, {} already published.", report.new_count, report.duplicate_count),
        (_, None) => format!("{row_count} valid rows. No peer is running, so they were not compared with published rows."),
    });
    if *dry_run {
        lines.push("Dry run: nothing was published.".into());
    }
    lines.join("\n")
}
