//! `lumen peers`.

use super::context::{Context, Outcome};
use super::format::{format_range, format_state, format_table};
use crate::api::PeerList;

pub(super) async fn run_command(context: &Context) -> anyhow::Result<Outcome> {
    context.print_result(&context.create_client()?.list_peers().await?, format_peers)?;
    Ok(Outcome::Success)
}

fn format_peers(list: &PeerList) -> String {
    let header = ["PEER ID", "MACHINE ID", "STATE", "SLICE"].map(String::from);
    let rows = list.peers.iter().map(|peer| {
        [
            peer.peer_id.to_string(),
            peer.machine_id.to_string(),
            format_state(peer.state).into(),
            format_range(peer.slice),
        ]
    });
    format_table(std::iter::once(header).chain(rows))
}
