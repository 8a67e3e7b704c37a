//! `lumen status`.

use indicatif::HumanCount;
use lumen_core::ChunkState;
use lumen_peer::{PeerStatus, ReachabilityState};

use super::context::{Context, Outcome};
use super::format::{format_bytes, format_fields, format_peer_state, format_range};

#[derive(clap::Args)]
pub(super) struct StatusArguments {
    /// Stop reporting the writes that damage has destroyed so far
    #[arg(long)]
    dismiss_lost_writes: bool,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: StatusArguments,
) -> anyhow::Result<Outcome> {
    let client = context.create_client()?;
    if arguments.dismiss_lost_writes {
        client.dismiss_lost_writes().await?;
    }
    context.print_result(&client.get_status().await?, format_status)?;
    Ok(Outcome::Success)
}

fn format_status(status: &PeerStatus) -> String {
    let explanation = match status.state {
        _ if status.is_paused => "no network traffic",
        ChunkState::Syncing => "looking for records that this peer missed",
        ChunkState::Partial
            if status
                .chunks
                .iter()
                .all(|it| it.state == ChunkState::Complete) =>
        {
            "the slice is up to date, but own records are still being delivered after a recovery"
        }
        ChunkState::Partial => "in sync with the online peers, but older records may be missing",
        ChunkState::Complete => "the slice is up to date",
    };
    let (used, quota) = (
        format_bytes(status.store.directory_bytes),
        format_bytes(status.disk_quota_bytes),
    );
    let (sent, received) = (
        format_bytes(status.bytes_sent),
        format_bytes(status.bytes_received),
    );
    let reachability = &status.reachability;
    let reachability_text = match reachability.state {
        ReachabilityState::Unknown => "not measured until another peer answers",
        ReachabilityState::Public => "yes, directly",
        ReachabilityState::BehindNat => "yes, behind NAT through public peers",
        ReachabilityState::TcpOnly => "yes, without UDP through public peers",
        ReachabilityState::Unreachable => "no",
    };
    let mut text = format_fields([
        (
            "State",
            format!("{}: {explanation}", format_peer_state(status)),
        ),
        ("Slice", format_range(status.slice)),
        ("Records", HumanCount(status.record_count).to_string()),
        (
            "Pending writes",
            match status.replicated_write_count {
                0 => HumanCount(status.pending_write_count).to_string(),
                replicated_count => format!(
                    "{}, of which {} on 4 machines and waiting for a quorum of voters",
                    HumanCount(status.pending_write_count),
                    HumanCount(replicated_count)
                ),
            },
        ),
        (
            "Neighbors",
            format!(
                "{}, of which {} reachable and {} public",
                status.neighbor_count,
                reachability.reachable_neighbor_count,
                reachability.public_neighbor_count
            ),
        ),
        ("Reachable", reachability_text.into()),
        ("Disk", format!("{used} of {quota}")),
        (
            "Traffic",
            format!("{sent} sent, {received} received since the start"),
        ),
        ("Peer ID", status.peer_id.to_string()),
        ("Author", status.author.to_string()),
        ("Machine ID", status.machine_id.to_string()),
    ]);
    for problem in &status.problems {
        text += &format!("\n\nProblem: {}", problem.message);
    }
    text
}
