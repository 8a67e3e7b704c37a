//! `lumen sync`.

use lumen_core::PeerId;

use super::context::{Context, Outcome};
use super::format::{format_bytes, format_fields};

#[derive(clap::Args)]
pub(super) struct SyncArguments {
    /// A peer ID from `lumen peers` [default: a random neighbor]
    peer_id: Option<PeerId>,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: SyncArguments,
) -> anyhow::Result<Outcome> {
    let report = context
        .create_client()?
        .sync_with_peer(arguments.peer_id)
        .await?;
    context.print_result(&report, |report| {
        format_fields([
            ("Peer ID", report.peer_id.to_string()),
            ("Round trips", report.round_trips.to_string()),
            (
                "Sent",
                format!(
                    "{} records, {}",
                    report.records_sent,
                    format_bytes(report.bytes_sent)
                ),
            ),
            (
                "Received",
                format!(
                    "{} records, {}",
                    report.records_received,
                    format_bytes(report.bytes_received)
                ),
            ),
        ])
    })?;
    Ok(Outcome::Success)
}
