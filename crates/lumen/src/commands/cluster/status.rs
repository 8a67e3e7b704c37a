//! The state of every peer of a cluster.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use lumen_peer::PeerStatus;
use serde::Serialize;

use crate::client::Client;
use crate::cluster::ClusterSpec;
use crate::commands::context::Context;
use crate::commands::format::{format_peer_state, format_range, format_table};
use crate::data_directory::read_pid;

const MAX_CONCURRENT_REQUESTS: usize = 64;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct ClusterStatus {
    peers: Vec<ProcessStatus>,
}

#[derive(Serialize)]
struct ProcessStatus {
    index: usize,
    data_directory: PathBuf,
    /// `None` if the peer is stopped.
    pid: Option<u32>,
    api_address: Option<SocketAddr>,
    /// `None` if the peer does not answer.
    status: Option<PeerStatus>,
}

pub(super) async fn print_status(
    context: &Context,
    spec: &ClusterSpec,
    peer_count: usize,
) -> anyhow::Result<()> {
    let requests =
        futures::stream::iter(0..peer_count).map(|index| get_process_status(spec, index));
    let peers = requests
        .buffered(MAX_CONCURRENT_REQUESTS)
        .try_collect()
        .await?;
    context.print_result(&ClusterStatus { peers }, |cluster| {
        let header =
            ["PEER", "STATE", "RECORDS", "SLICE", "API", "DATA DIRECTORY"].map(String::from);
        format_table(std::iter::once(header).chain(cluster.peers.iter().map(format_row)))
    })
}

async fn get_process_status(spec: &ClusterSpec, index: usize) -> std::io::Result<ProcessStatus> {
    let data_directory = spec.build_peer_spec(index).data_directory;
    let client = Client::from_data_directory(&data_directory).ok();
    let request_status = async { client.as_ref()?.get_status().await.ok() };
    Ok(ProcessStatus {
        index,
        pid: read_pid(&data_directory)?,
        api_address: client.as_ref().map(Client::address),
        status: tokio::time::timeout(STATUS_TIMEOUT, request_status)
            .await
            .unwrap_or(None),
        data_directory,
    })
}

fn format_row(peer: &ProcessStatus) -> [String; 6] {
    let (state, record_count, slice) = match (&peer.status, peer.pid) {
        (Some(status), _) => (
            format_peer_state(status),
            status.record_count.to_string(),
            format_range(status.slice),
        ),
        (None, Some(_)) => ("unresponsive", "-".into(), "-".into()),
        (None, None) => ("stopped", "-".into(), "-".into()),
    };
    let api_address = peer
        .api_address
        .map_or("-".into(), |address| address.to_string());
    [
        peer.index.to_string(),
        state.into(),
        record_count,
        slice,
        api_address,
        peer.data_directory.display().to_string(),
    ]
}
