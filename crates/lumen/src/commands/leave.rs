//! `lumen leave`.

use std::time::Duration;

use super::context::{Context, Outcome};
use crate::api::LeaveResult;
use crate::cluster::poll_until;
use crate::data_directory::read_pid;

const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(super) struct LeaveArguments {
    /// How long to wait for the handoff
    #[arg(long, value_name = "N", default_value_t = 600_000)]
    timeout_ms: u32,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: LeaveArguments,
) -> anyhow::Result<Outcome> {
    let (client, directory) = (context.create_client()?, context.get_data_directory()?);
    let pid = read_pid(&directory)?;
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    eprintln!(
        "Waiting up to {timeout:?} for 4 other machines to confirm every record of this peer."
    );
    let result = client.leave_network(timeout).await?;
    if result.has_left {
        poll_until("the peer to exit", EXIT_TIMEOUT, || async {
            Ok((read_pid(&directory)? != pid).then_some(()))
        })
        .await?;
    }
    context.print_result(&result, format_result)?;
    Ok(if result.has_left {
        Outcome::Success
    } else {
        Outcome::Incomplete
    })
}

fn format_result(result: &LeaveResult) -> String {
    if result.has_left {
        return "Every record is handed off, and the peer has exited. Run `lumen key export` before \
                deleting the data directory."
            .into();
    }
    if result.lost_write_count > 0 {
        return format!(
            "The peer keeps running: damage on disk destroyed writes before they were saved (lost \
             writes: {}). Follow the remedy in `lumen status`, and try again.",
            result.lost_write_count
        );
    }
    if result.pending_write_count == 0 && result.pending_handoff_count == 0 {
        return "The peer keeps running: its store is partly unreadable, or may have lost \
                records. `lumen status` shows the cause. If a read error lasts, stop the peer \
                and replace the log file with a copy made by `ddrescue`."
            .into();
    }
    format!(
        "The peer keeps running: {} writes are not saved and {} records are not handed off. Try \
         again when more machines are online.",
        result.pending_write_count, result.pending_handoff_count
    )
}
