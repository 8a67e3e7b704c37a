//! `lumen export`.

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use clap::ValueEnum;
use lumen_core::{PublicKey, RING_LENGTH};
use lumen_query::FilterOptions;

use super::context::{Context, Outcome};
use super::format::{create_progress_bar, format_range};
use super::input::parse_time;
use crate::api::OWN_AUTHOR;
use crate::export::{
    ExportFormat, ExportQuery, ExportSelection, export_to_file, export_to_stream,
    get_withdrawal_path,
};

#[derive(Clone, Copy)]
enum AuthorOption {
    Own,
    Key(PublicKey),
}

fn parse_author(text: &str) -> Result<AuthorOption, String> {
    match text {
        OWN_AUTHOR => Ok(AuthorOption::Own),
        _ => text
            .parse()
            .map(AuthorOption::Key)
            .map_err(|error| format!("{error}, or `{OWN_AUTHOR}`")),
    }
}

#[derive(clap::Args)]
pub(super) struct ExportArguments {
    /// The earliest record timestamp, inclusive, as in 2024-05-17 (UTC) or 2024-05-17T06:30:00+02:00.
    /// That can be the time of publication; for the observation's date, use --range @date=MIN..MAX
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<jiff::Timestamp>,
    /// The latest timestamp, exclusive
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<jiff::Timestamp>,
    /// The public key of the only author to export, or `me` for this peer's
    #[arg(long, value_name = "KEY", value_parser = parse_author)]
    author: Option<AuthorOption>,
    /// A scientific name or genus, also when an authority follows it; repeat for several
    #[arg(long, value_name = "NAME")]
    species: Vec<String>,
    /// A box in decimal degrees; with WEST above EAST it crosses the antimeridian
    #[arg(long, value_name = "WEST,SOUTH,EAST,NORTH", allow_hyphen_values = true)]
    area: Option<String>,
    /// A value of a payload field; repeat for further fields, or for alternatives in one field
    #[arg(long = "where", value_name = "FIELD=VALUE")]
    equalities: Vec<String>,
    /// An inclusive range of numbers or dates, as in @date=2024-05-01..2024-05-31; one bound may be omitted
    #[arg(long = "range", value_name = "FIELD=MIN..MAX")]
    ranges: Vec<String>,
    /// The fields to write, as in @species,@date,@latitude,@longitude,year:integer [default: all]
    #[arg(long, value_name = "FIELD[:TYPE],...")]
    columns: Vec<String>,
    /// Omit the records that earlier exports with this file wrote, and add the new ones to it
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Also write the query, the time, the count and the IDs to this new file, to cite the download
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Export exactly the records of this manifest, and name those that were withdrawn since
    #[arg(long, value_name = "FILE", conflicts_with_all = ["since", "until", "author", "species", "area", "equalities", "ranges", "cursor"])]
    from_manifest: Option<PathBuf>,
    /// The output format [default: the extension of --output, otherwise jsonl]
    #[arg(long)]
    format: Option<ExportFormat>,
    /// Write a new file instead of stdout; repeat the command to resume after an interruption
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: ExportArguments,
) -> anyhow::Result<Outcome> {
    let output = arguments.output.filter(|path| path != "-");
    let parse_extension = || {
        let extension = output.as_ref()?.extension()?.to_str()?;
        let format = ExportFormat::from_str(extension, true).ok();
        if format.is_none() {
            eprintln!(
                "note: .{extension} names no format, so the output is JSON Lines. Pass --format to choose one."
            );
        }
        format
    };
    let mut query = ExportQuery {
        selection: ExportSelection {
            since_us: arguments.since.map(|time| time.as_microsecond()),
            until_us: arguments.until.map(|time| time.as_microsecond()),
            author: None,
            filter: FilterOptions {
                species: arguments.species,
                area: arguments.area,
                equalities: arguments.equalities,
                ranges: arguments.ranges,
            },
        },
        columns: arguments.columns,
        cursor_path: arguments.cursor,
        manifest_path: arguments.manifest,
        source_manifest_path: arguments.from_manifest,
        format: arguments
            .format
            .or_else(parse_extension)
            .unwrap_or(ExportFormat::Jsonl),
    };
    if let Err(error) = query.check_options(output.as_deref()) {
        clap::Error::raw(
            clap::error::ErrorKind::ValueValidation,
            format!("{error:#}\n"),
        )
        .exit();
    }
    let is_terminal = std::io::IsTerminal::is_terminal(&std::io::stdout());
    let is_binary = matches!(query.format, ExportFormat::Parquet | ExportFormat::Dwca);
    anyhow::ensure!(
        !(is_terminal && output.is_none() && is_binary),
        "the format is binary: pass --output FILE, or redirect stdout"
    );
    let client = context.create_client()?;
    query.selection.author = match arguments.author {
        Some(AuthorOption::Own) => Some(client.get_status().await?.author),
        Some(AuthorOption::Key(key)) => Some(key),
        None => None,
    };
    let report = match &output {
        Some(path) => {
            export_to_file(&client, &query, path, &create_progress_bar(RING_LENGTH)).await?
        }
        None => {
            let progress = match is_terminal {
                true => indicatif::ProgressBar::hidden(),
                false => create_progress_bar(RING_LENGTH),
            };
            export_to_stream(&client, &query, super::terminal::open_stdout(), &progress).await?
        }
    };
    match &output {
        Some(path) => {
            let mut message = format!(
                "Exported {} records to {}.",
                report.record_count,
                path.display()
            );
            if query.cursor_path.is_some() && report.withdrawn_count > 0 {
                message += &format!(
                    "\n{} records of earlier exports were withdrawn. Delete them from your copy: {} lists them.",
                    report.withdrawn_count,
                    get_withdrawal_path(path).display()
                );
            }
            // The cursor has advanced, so a script must not discard the output as that of a failure.
            if let Err(error) = context.print_result(&report, |_| message) {
                tracing::warn!(%error, "the export is finished, but stdout cannot be written");
            }
        }
        None => eprintln!("Exported {} records.", report.record_count),
    }
    let has_filter = query.selection.filter != FilterOptions::default();
    if has_filter && report.record_count == 0 && query.cursor_path.is_none() {
        eprintln!(
            "note: a misspelled field matches nothing. For alternatives, repeat --species or --where instead of using commas."
        );
    }
    for (field, count) in &report.missing_counts {
        let consequence = if *count > 0 {
            ", so they cannot match"
        } else {
            ""
        };
        eprintln!(
            "note: {count} records in the scope have no usable value for {field:?}{consequence}."
        );
    }
    let mut stderr = BufWriter::new(std::io::stderr());
    for retraction in &report.retractions {
        writeln!(stderr, "withdrawn: {retraction}.")?;
    }
    for id in &report.absent_ids {
        writeln!(
            stderr,
            "absent: record {id} of the manifest does not exist in this network."
        )?;
    }
    for id in &report.unavailable_ids {
        writeln!(
            stderr,
            "incomplete: too few holders answered for record {id} of the manifest."
        )?;
    }
    for id in &report.unconfirmed_ids {
        writeln!(
            stderr,
            "unconfirmed: record {id} was exported, but no quorum of voters answered, so it may have been withdrawn."
        )?;
    }
    for &range in &report.source_uncovered_ranges {
        writeln!(
            stderr,
            "incomplete: the export that wrote the manifest was incomplete in the range {}, so the manifest may lack records of its query.",
            format_range(range)
        )?;
    }
    stderr.flush()?;
    for &range in &report.uncovered_ranges {
        eprintln!(
            "incomplete: the range {} is uncovered. Too few of its holders answered, or they suspect a partition, so records may be missing, or may have been withdrawn.",
            format_range(range)
        );
    }
    if query.cursor_path.is_some() && report.is_incomplete() {
        eprintln!("Keep the output. The next export with this cursor writes the missing records.");
    }
    Ok(if report.is_incomplete() {
        Outcome::Incomplete
    } else if !report.absent_ids.is_empty() {
        Outcome::NotFound
    } else {
        Outcome::Success
    })
}
