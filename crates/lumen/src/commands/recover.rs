//! `lumen recover`.

use std::collections::BTreeSet;
use std::time::Duration;

use indicatif::ProgressBar;
use lumen_client::Client;
use lumen_client::types::RecoveryParameters;
use lumen_core::RING_LENGTH;
use lumen_peer::ring_recovery::RecoveryReport;

use super::context::{Context, Outcome};
use super::coverage::{PAUSE_MESSAGE, describe_missing_quorum};
use super::format::{
    create_progress_bar, escape_control_characters, format_range, format_ring_share,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(super) struct RecoverArguments {
    /// Change nothing; list the ranges without a quorum, and the machines that would be abandoned
    #[arg(long)]
    dry_run: bool,
    /// Recover even if most of this peer's remembered voters are unreachable, or it remembers none
    #[arg(long)]
    force: bool,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: RecoverArguments,
) -> anyhow::Result<Outcome> {
    let client = context.create_client()?;
    if client.get_status().await?.is_paused {
        eprintln!("{PAUSE_MESSAGE}");
    }
    let parameters = RecoveryParameters {
        dry_run: Some(arguments.dry_run),
        force: Some(arguments.force),
    };
    let report = tokio::select! {
        biased;
        report = client.recover_ring(&parameters) => report?,
        never = show_progress(&client, create_progress_bar(RING_LENGTH)) => match never {},
    };
    context.print_result(&report, |report| format_report(report, &arguments))?;
    let is_incomplete = match arguments.dry_run {
        true => !report.ranges_without_quorum.is_empty(),
        false => !report.failures.is_empty(),
    };
    Ok(match is_incomplete {
        true => Outcome::Incomplete,
        false => Outcome::Success,
    })
}

async fn show_progress(client: &Client, bar: ProgressBar) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let Ok(progress) = client.get_recovery_progress().await else {
            continue;
        };
        let (message, position, length) = match progress.inspected_length < RING_LENGTH {
            true => ("Probing the voters", progress.inspected_length, RING_LENGTH),
            false => (
                "Recovering",
                progress.finished_length,
                progress.missing_length,
            ),
        };
        bar.set_message(message);
        bar.set_length(length);
        bar.set_position(position);
    }
}

fn format_report(report: &RecoveryReport, arguments: &RecoverArguments) -> String {
    let missing = &report.ranges_without_quorum;
    if missing.is_empty() {
        return "Every range has a quorum, so there is nothing to recover.".into();
    }
    let mut lines = Vec::from_iter(missing.iter().map(describe_missing_quorum));
    let machine_count =
        BTreeSet::from_iter(missing.iter().flat_map(|it| &it.missing_machines)).len();
    let abandoned = match machine_count {
        0 => "its former holders".into(),
        1 => "its voters on 1 machine".into(),
        count => format!("its voters on {count} machines"),
    };
    let consequence = "A record that no online holder has is not found until one of them returns or its author delivers it.";
    let recovered_length: u64 = report.completed_ranges.iter().map(|it| it.length()).sum();
    if arguments.dry_run {
        let share = format_ring_share(missing.iter().map(|it| it.range.length()).sum());
        lines.push(format!(
            "Nothing was changed. A recovery would restart {share} of the ring without {abandoned}. \
            {consequence}"
        ));
        if report.was_partition_suspected && !arguments.force {
            lines.push(
                "It would need --force: most of this peer's remembered voters are unreachable or it remembers none, so this \
                side of the network may be the one that is cut off."
                    .into(),
            );
        }
    } else if recovered_length > 0 {
        let share = format_ring_share(recovered_length);
        lines.push(format!(
            "{share} of the ring has a quorum again, without {abandoned}. {consequence}"
        ));
    }
    lines.extend(report.failures.iter().map(|failure| {
        let message = escape_control_characters(&failure.message);
        format!("Not recovered: {}: {message}", format_range(failure.range))
    }));
    lines.join("\n")
}
