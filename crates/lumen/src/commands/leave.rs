//! `lumen leave`.

use std::time::Duration;

use lumen_peer::PeerStatus;

use super::context::{Context, Outcome};
use super::coverage::PAUSE_MESSAGE;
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
    if client.get_status().await?.is_paused {
        eprintln!("This peer is paused, and hands nothing off until `lumen resume`.");
    }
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
    let text = match result.has_left {
        true => {
            "Every record is handed off, and the peer has exited. Run `lumen key export` before \
                 deleting the data directory."
                .into()
        }
        false => describe_failure(&result, &client.get_status().await?),
    };
    context.print_result(&result, |_| text)?;
    Ok(if result.has_left {
        Outcome::Success
    } else {
        Outcome::Incomplete
    })
}

fn describe_failure(result: &LeaveResult, status: &PeerStatus) -> String {
    if result.lost_write_count > 0 {
        return format!(
            "The peer keeps running: damage on disk destroyed writes before they were saved (lost \
             writes: {}). Follow the remedy in `lumen status`, and try again.",
            result.lost_write_count
        );
    }
    if status.is_paused {
        return format!("The peer keeps running. {PAUSE_MESSAGE}");
    }
    if result.pending_write_count == 0 && result.pending_handoff_count == 0 {
        if status.store.unreadable_bytes == 0 && !status.has_uncounted_loss {
            return "The peer keeps running: every record is handed off, but no other peers have taken \
                    over its votes and its slice. `lumen coverage` shows whether they lack a quorum. Try \
                    again when more machines are online."
                .into();
        }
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
