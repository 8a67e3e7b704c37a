//! `lumen import`.

use std::path::PathBuf;

use super::context::{Context, Outcome};
use super::format::{create_progress_bar, escape_control_characters, format_fields};
use super::withdraw::{confirm_withdrawal, report_pending_records};
use crate::import::{
    FileSummary, ImportFormat, ImportOptions, ImportResult, PlanSummary, run_import,
};

const MAX_PREVIEW_LINE_LENGTH: usize = 100;

#[derive(clap::Args)]
pub(super) struct ImportArguments {
    /// CSV, TSV, XLSX, JSON, JSON Lines, a Darwin Core Archive or exported records, also in gzip or ZIP; `-` is stdin
    file: PathBuf,
    #[command(flatten)]
    options: ImportOptions,
    /// With --replace, do not ask for confirmation in a terminal
    #[arg(long, short, requires = "replace")]
    yes: bool,
}

pub(super) async fn run_command(
    context: &Context,
    ImportArguments { file, options, yes }: ImportArguments,
) -> anyhow::Result<Outcome> {
    let data_directory = context.get_data_directory()?;
    let progress = create_progress_bar(0);
    let confirm = |plan: &PlanSummary| confirm_withdrawal(plan, yes, &progress);
    // An error loses its API code, because the exit code 4 promises that the peer saves the rows later.
    let result = run_import(&data_directory, &file, &options, &progress, &confirm)
        .await
        .map_err(|error| anyhow::anyhow!("{error:#}"))?;
    progress.finish_and_clear();
    context.print_result(&result, format_result)?;
    let report = result.report.filter(|_| !options.dry_run);
    let outcome = report_pending_records(context, report.map_or(0, |it| it.pending_count)).await?;
    let Some(deferral) = report.and_then(|report| report.describe_deferral()) else {
        return Ok(outcome);
    };
    eprintln!("{deferral}");
    Ok(Outcome::Incomplete)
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
    let row_count = summary.row_count - summary.retraction_count;
    lines.push(match (summary.format, report) {
        (ImportFormat::Records, _) if *dry_run => format!("{row_count} valid records."),
        (ImportFormat::Records, _) => format!("{} records restored.", row_count - report.map_or(0, |it| it.refused_count)),
        (_, Some(report)) => report.describe_counts(),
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
