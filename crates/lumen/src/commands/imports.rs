//! `lumen imports`.

use indicatif::HumanCount;

use super::context::{Context, Outcome};
use super::format::format_fields;
use crate::import::format_options;
use crate::import_log::{ImportEntry, ImportList, ImportProgress, ImportState};

#[derive(clap::Args)]
pub(super) struct ImportsArguments {
    /// Give up this unfinished import, so that it is no longer a problem
    #[arg(long, value_name = "ID")]
    dismiss: Option<u32>,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: ImportsArguments,
) -> anyhow::Result<Outcome> {
    let client = context.create_client()?;
    let list = match arguments.dismiss {
        Some(id) => client.dismiss_import(id).await?,
        None => client.list_imports().await?,
    };
    context.print_result(&list, format_imports)?;
    Ok(Outcome::Success)
}

fn format_imports(list: &ImportList) -> String {
    if list.imports.is_empty() {
        return "This peer has recorded no import.".into();
    }
    Vec::from_iter(list.imports.iter().rev().map(format_import)).join("\n\n")
}

fn format_import(entry: &ImportEntry) -> String {
    let kind = match entry.source.is_withdrawal {
        true => "Withdrawal",
        false => "Import",
    };
    let fields = [
        (kind, format!("{}, {}", entry.id, entry.format_start_time())),
        ("File", entry.source.file_name.clone()),
        ("Options", format_options(&entry.source.options)),
        ("State", describe_state(entry)),
        (
            "Error",
            entry.error.clone().unwrap_or_default().replace('\n', " "),
        ),
    ];
    format_fields(fields.into_iter().filter(|(_, text)| !text.is_empty()))
}

fn describe_state(entry: &ImportEntry) -> String {
    let progress = entry.describe_progress();
    let counts = entry.progress.plan.as_ref().map_or(String::new(), |plan| {
        let ImportProgress {
            withdrawn_count,
            refused_count,
            ..
        } = entry.progress;
        let new_count = HumanCount(plan.new_count.saturating_sub(refused_count));
        let duplicate_count = HumanCount(plan.duplicate_count);
        let other_counts = [
            (refused_count, "refused as withdrawn"),
            (withdrawn_count, "withdrawn"),
        ];
        let other_counts = (other_counts.iter().filter(|(count, _)| *count > 0))
            .map(|(count, label)| format!(", {} {label}", HumanCount(*count)));
        let other_counts = String::from_iter(other_counts);
        match entry.source.is_withdrawal {
            true => format!("{new_count} records withdrawn, {duplicate_count} before"),
            false => {
                format!("{new_count} new rows, {duplicate_count} already published{other_counts}")
            }
        }
    });
    match entry.state {
        ImportState::Running => format!("running: {progress}"),
        ImportState::Pending => format!(
            "pending: {counts}; up to {} are not yet saved",
            HumanCount(entry.pending_count)
        ),
        ImportState::Saved => format!("saved: {counts}"),
        ImportState::Refused => format!("refused: {progress}"),
        ImportState::Unfinished if entry.source.is_withdrawal => {
            format!("unfinished: {progress}. Repeat the withdrawal.")
        }
        ImportState::Continued if entry.source.is_withdrawal => {
            "continued by a later withdrawal".into()
        }
        ImportState::Unfinished => format!("unfinished: {progress}. Import the file again."),
        ImportState::Continued => "continued by a later import".into(),
        ImportState::Dismissed => format!("dismissed: {progress}"),
    }
}
