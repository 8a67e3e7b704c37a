//! `lumen withdraw`.

use std::io::IsTerminal;

use indicatif::ProgressBar;

use super::context::{Context, Outcome};
use super::format::{create_progress_bar, describe_pending_location, escape_control_characters};
use crate::client::ClientError;
use crate::import::{PlanSummary, WITHDRAWAL_LIMITS, WithdrawalRequest, withdraw_records};

#[derive(clap::Args)]
pub(super) struct WithdrawArguments {
    #[command(flatten)]
    request: WithdrawalRequest,
    /// Do not ask for confirmation in a terminal
    #[arg(long, short)]
    yes: bool,
}

pub(super) async fn run_command(
    context: &Context,
    WithdrawArguments { request, yes }: WithdrawArguments,
) -> anyhow::Result<Outcome> {
    let (data_directory, progress) = (context.get_data_directory()?, create_progress_bar(0));
    let confirm = |plan: &PlanSummary| confirm_withdrawal(plan, yes, &progress);
    let result = withdraw_records(&data_directory, &request, &progress, &confirm).await;
    // An error loses any other API code, because the exit code 4 promises that the peer saves the retractions later.
    let report =
        result.map_err(
            |error| match error.downcast_ref().and_then(ClientError::code) {
                Some("not_found") => error,
                _ => anyhow::anyhow!("{error:#}"),
            },
        )?;
    progress.finish_and_clear();
    context.print_result(&report, |report| {
        let label = if request.dry_run {
            "To withdraw"
        } else {
            "Withdrawn"
        };
        let suffix = if report.withdrawn_count == 1 { "" } else { "s" };
        let mut text = format!("{label}: {} record{suffix}.", report.withdrawn_count);
        if report.repeated_count > 0 {
            text += &format!(" Withdrawn before: {}.", report.repeated_count);
        }
        if report.shared_count > 0 {
            text += &format!(
                " Kept, because an earlier dataset has them too: {}.",
                report.shared_count
            );
        }
        // Otherwise the plan has shown them.
        if request.dry_run || report.withdrawn_count == 0 {
            for note in report.notes.iter().chain(&report.omissions) {
                text += &format!("\n{}", escape_control_characters(note));
            }
        }
        if request.dry_run {
            text += &format!("\n{WITHDRAWAL_LIMITS}\nDry run: nothing was withdrawn.");
        }
        text
    })?;
    report_pending_records(context, report.pending_count).await
}

/// Shows `plan` before anything is withdrawn. A terminal's user must agree, unless `is_confirmed`.
pub(super) fn confirm_withdrawal(
    plan: &PlanSummary,
    is_confirmed: bool,
    progress: &ProgressBar,
) -> bool {
    let Some(description) = &plan.description else {
        return true;
    };
    progress.suspend(|| {
        description
            .lines()
            .for_each(|line| eprintln!("{}", escape_control_characters(line)));
        if is_confirmed || !std::io::stdin().is_terminal() || !std::io::stderr().is_terminal() {
            return true;
        }
        eprint!("Continue? [y/N] ");
        let answer = std::io::stdin().lines().next().and_then(Result::ok);
        answer.is_some_and(|text| ["y", "yes"].contains(&&*text.trim().to_lowercase()))
    })
}

pub(super) async fn report_pending_records(
    context: &Context,
    pending_count: usize,
) -> anyhow::Result<Outcome> {
    if pending_count == 0 {
        return Ok(Outcome::Success);
    }
    let status = async { anyhow::Ok(context.create_client()?.get_status().await?) }.await;
    let location = describe_pending_location(
        status.is_ok_and(|it| it.replicated_write_count == it.pending_write_count),
    );
    eprintln!(
        "pending: {pending_count} records are {location}. The peer keeps trying. `lumen status` shows the cause."
    );
    Ok(Outcome::Incomplete)
}
