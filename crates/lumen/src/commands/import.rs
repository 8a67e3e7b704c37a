//! `lumen import`.

use std::path::PathBuf;

use super::format::{
    create_progress_bar, describe_pending_location, escape_control_characters, format_fields,
};
use super::{Context, Outcome};
use crate::import::{FileSummary, ImportFormat, ImportOptions, ImportResult, run_import};

const MAX_PREVIEW_LINE_LENGTH: usize = 100;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// CSV, TSV, XLSX, JSON, JSON Lines, a Darwin Core Archive or exported records, also in gzip or ZIP; `-` is stdin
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
    // An error loses its API code, because the exit code 4 promises that the peer saves the rows later.
    let result = run_import(&data_directory, &file, &options, &progress)
        .await
        .map_err(|error| anyhow::anyhow!("{error:#}"))?;
    progress.finish_and_clear();
    context.print_result(&result, format_result)?;
    if let Some(report) = result
        .report
        .filter(|report| report.pending_count > 0 && !options.dry_run)
    {
        let status = async { anyhow::Ok(context.create_client()?.get_status().await?) }.await;
        let location = describe_pending_location(
            status.is_ok_and(|it| it.replicated_write_count == it.pending_write_count),
        );
        eprintln!(
            "pending: {} records are {location}. The peer keeps trying. `lumen status` shows the \
             cause.",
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
    let mut lines = Vec::from_iter(
        summary
            .notes
            .iter()
            .map(|note| escape_control_characters(note)),
    );
    if *dry_run {
        lines.extend((0..summary.first_rows.len()).map(|index| format_row(summary, index)));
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

/// Shows the first row with all its columns, and the others with their values on one line.
fn format_row(summary: &FileSummary, index: usize) -> String {
    let timestamp = summary.first_row_timestamps[index]
        .as_deref()
        .unwrap_or("at publication");
    let heading = format!(
        "{}, timestamp {timestamp}:",
        summary.first_row_locations[index]
    );
    let cells = summary
        .columns
        .iter()
        .map(String::as_str)
        .zip(summary.first_rows[index].iter().cloned());
    let cells = cells.filter(|(_, text)| !text.is_empty());
    if index == 0 {
        return format!(
            "\nThe first new row is {}\n{}\n",
            escape_control_characters(&heading),
            format_fields(cells)
        );
    }
    let values = Vec::from_iter(cells.map(|(_, text)| text)).join(" | ");
    let ellipsis = if values.chars().count() > MAX_PREVIEW_LINE_LENGTH {
        "..."
    } else {
        ""
    };
    escape_control_characters(&format!(
        "{heading} {values:.MAX_PREVIEW_LINE_LENGTH$}{ellipsis}"
    ))
}
