//! `lumen cluster`: a network of background peers on loopback.

mod manifest;
mod status;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use lumen_peer::REQUIRED_MACHINE_COUNT;
use lumen_peer::{NetworkChoice, PeerStatus};
use tokio::time::{Instant, sleep};

use self::manifest::ClusterManifest;
use super::context::{Context, Outcome, run_until_interrupted};
use crate::client::Client;
use crate::cluster::{ClusterSpec, LocalCluster, PeerProcess, PeerSpec, signal_peers, start_peers};
use crate::data_directory::{has_network, read_pid};
use crate::platform::Signal;

const DEFAULT_PEER_COUNT: usize = 8;
const MAX_PEER_COUNT: i64 = 10_000;
/// How long `up` waits for every slice to be complete.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(600);
/// How long `up` waits for the last holders of a range after all peers have started.
const MISSING_HOLDER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long `up` then waits for the voters.
const VOTER_TIMEOUT: Duration = Duration::from_secs(15);
const PROBLEM_POLL_INTERVAL: Duration = Duration::from_secs(5);
const TICKET_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub(super) enum ClusterArguments {
    /// Start a cluster in the background and wait until every peer is complete
    Up(UpArguments),
    /// Show every peer
    Status,
    /// Stop peers and keep their data
    Stop {
        /// The peers to stop [default: all]
        indexes: Vec<usize>,
        /// Send SIGKILL, as in a crash
        #[arg(long)]
        kill: bool,
    },
    /// Start stopped peers
    Start {
        /// The peers to start [default: all]
        indexes: Vec<usize>,
    },
    /// Stop the whole cluster; `up` starts it again
    Down {
        /// Also delete the records, keys and logs of its peers
        #[arg(long)]
        delete_data: bool,
    },
}

#[derive(clap::Args)]
pub(super) struct UpArguments {
    /// The number of peers [default: 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_PEER_COUNT))]
    peers: Option<u16>,
    /// The target number of machines that cover each address [default: 12]
    #[arg(long, value_name = "N",
        value_parser = clap::value_parser!(u8).range(i64::from(NetworkChoice::MIN_REPLICATION)..))]
    replication: Option<u8>,
    /// The number of distinct machine IDs [default: one per peer]
    #[arg(long, value_name = "N")]
    machines: Option<NonZeroUsize>,
    /// Give each machine a clock that is up to this much ahead or behind
    #[arg(long, value_name = "MS")]
    max_clock_offset_ms: Option<u32>,
    /// Peer N listens on this UDP port plus N [default: free ports]
    #[arg(long, value_name = "PORT",
        value_parser = clap::value_parser!(u16).range(1..=i64::from(u16::MAX) - MAX_PEER_COUNT))]
    first_port: Option<u16>,
    /// Options of `lumen run` for every peer
    #[arg(last = true)]
    run_options: Vec<String>,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: ClusterArguments,
) -> anyhow::Result<Outcome> {
    let mut directory = std::path::absolute(context.get_data_directory()?)?;
    if context.data_dir.is_none() {
        directory.set_file_name("lumen-cluster");
    }
    let stored_manifest = ClusterManifest::read_file(&directory)?;
    let manifest = match &arguments {
        ClusterArguments::Up(arguments) => plan_cluster(&directory, stored_manifest, arguments)?,
        _ => stored_manifest.with_context(|| {
            format!(
                "{} holds no cluster: run `lumen cluster up`, or pass its --data-dir",
                directory.display()
            )
        })?,
    };
    let spec = manifest.build_spec(&directory)?;
    let select = |indexes| select_peers(&spec, manifest.peer_count, indexes);
    let mut outcome = Outcome::Success;
    match arguments {
        ClusterArguments::Up(_) => {
            manifest
                .write_file(&directory)
                .with_context(|| format!("cannot write to {}", directory.display()))?;
            outcome =
                run_until_interrupted(start_cluster(spec.clone(), manifest.peer_count)).await?;
        }
        ClusterArguments::Status => {}
        ClusterArguments::Stop { indexes, kill } => stop_peers(&select(indexes)?, kill).await?,
        ClusterArguments::Start { indexes } => {
            let ticket = find_ticket(&select(Vec::new())?).await;
            run_until_interrupted(start_stopped_peers(select(indexes)?, ticket)).await?;
        }
        ClusterArguments::Down { delete_data } => {
            let peers = select(Vec::new())?;
            stop_peers(&peers, delete_data).await?;
            let message = if delete_data {
                delete_cluster(&directory, &peers)?;
                "The cluster is stopped and deleted.".into()
            } else {
                format!(
                    "The cluster is stopped. Its data stays in {}; --delete-data deletes it.",
                    directory.display()
                )
            };
            context.print_result(&serde_json::json!({"is_deleted": delete_data}), |_| message)?;
            return Ok(Outcome::Success);
        }
    }
    status::print_status(context, &spec, manifest.peer_count).await?;
    Ok(outcome)
}

/// Combines the arguments with the settings of the stopped cluster in `directory`, if there is one.
fn plan_cluster(
    directory: &Path,
    stored: Option<ClusterManifest>,
    arguments: &UpArguments,
) -> anyhow::Result<ClusterManifest> {
    let stored_peer_count = stored.as_ref().map_or(0, |manifest| manifest.peer_count);
    let mut manifest = stored.unwrap_or(ClusterManifest {
        format_version: ClusterManifest::FORMAT_VERSION,
        peer_count: DEFAULT_PEER_COUNT,
        replication: arguments
            .replication
            .unwrap_or(NetworkChoice::DEFAULT_REPLICATION),
        machine_count: None,
        max_clock_offset_ms: None,
        first_port: None,
        run_options: Vec::new(),
    });
    manifest.peer_count = arguments.peers.map_or(manifest.peer_count, usize::from);
    manifest.machine_count = arguments.machines.or(manifest.machine_count);
    manifest.max_clock_offset_ms = arguments
        .max_clock_offset_ms
        .or(manifest.max_clock_offset_ms);
    manifest.first_port = arguments.first_port.or(manifest.first_port);
    manifest.run_options = arguments.run_options.clone();
    ensure!(
        manifest.peer_count >= stored_peer_count
            && arguments
                .replication
                .is_none_or(|value| value == manifest.replication),
        "{} holds a cluster with --peers {stored_peer_count} --replication {}: run `lumen cluster down \
         --delete-data` first, or pass another --data-dir",
        directory.display(),
        manifest.replication
    );
    let spec = manifest.build_spec(directory)?;
    for index in 0..manifest.peer_count {
        let path = spec.build_peer_spec(index).data_directory;
        ensure!(
            index < stored_peer_count || !path.exists(),
            "{} exists and belongs to no cluster: pass another --data-dir",
            path.display()
        );
        ensure!(
            read_pid(&path)?.is_none(),
            "the cluster in {} is already running: use `lumen cluster status`, `start` or `down`",
            directory.display()
        );
    }
    Ok(manifest)
}

/// The peers at `indexes`, or all peers if it is empty.
fn select_peers(
    spec: &ClusterSpec,
    peer_count: usize,
    indexes: Vec<usize>,
) -> anyhow::Result<Vec<PeerSpec>> {
    let mut indexes = BTreeSet::from_iter(indexes);
    match indexes.last() {
        Some(&index) => ensure!(
            index < peer_count,
            "there is no peer {index}: the cluster has {peer_count}, numbered from 0"
        ),
        None => indexes.extend(0..peer_count),
    }
    Ok(indexes
        .into_iter()
        .map(|index| spec.build_peer_spec(index))
        .collect())
}

async fn start_cluster(spec: ClusterSpec, peer_count: usize) -> anyhow::Result<Outcome> {
    eprintln!(
        "Starting {peer_count} peers in {}",
        spec.directory.display()
    );
    let mut has_empty_peer = false;
    for index in 0..peer_count {
        has_empty_peer |= !has_network(&spec.build_peer_spec(index).data_directory)?;
    }
    // In any other cluster, a missing quorum is a delay.
    let may_have_sole_voter = spec.machine_count.min(peer_count) < 3;
    let may_lack_holder =
        (has_empty_peer || may_have_sole_voter) && spec.find_member_index(peer_count)?.is_some();
    let mut cluster = LocalCluster::start(spec, peer_count).await?;
    eprintln!("Waiting until every slice is complete");
    let outcome = tokio::select! {
        result = cluster.wait_until_complete(COMPLETION_TIMEOUT) => {
            wait_for_voters(&cluster, &result?).await;
            if let Some(peer) = cluster.iter_running_peers().next() {
                eprintln!("Ready. Try: lumen status --data-dir {:?}", peer.spec.data_directory);
            }
            Outcome::Success
        }
        result = wait_for_missing_holders(&cluster), if may_lack_holder => {
            eprintln!(
                "The cluster is running, but stays partial, because a deleted directory may have held \
                records that the others lack, or because its only voter has restarted. Restore any such directory, or run: lumen recover --data-dir {:?}",
                result?.spec.data_directory
            );
            Outcome::Incomplete
        }
    };
    cluster.peers.drain(..).for_each(PeerProcess::detach);
    Ok(outcome)
}

/// Waits until no single peer is needed for a quorum, as far as the machines in `statuses` allow. Voters
/// follow the complete slices with a delay. Full peers may never vote, so a timeout is no error.
async fn wait_for_voters(cluster: &LocalCluster, statuses: &[PeerStatus]) {
    let machine_count = BTreeSet::from_iter(statuses.iter().map(|it| &it.machine_id)).len();
    let has_voters = |status: &PeerStatus| {
        machine_count < 3 || status.min_voter_count >= machine_count.min(REQUIRED_MACHINE_COUNT)
    };
    let deadline = Instant::now() + VOTER_TIMEOUT;
    for peer in cluster.iter_running_peers() {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let _ = peer.wait_for_status(timeout, has_voters).await;
    }
}

/// Returns a peer that has listed `possible_loss` for [`MISSING_HOLDER_TIMEOUT`].
async fn wait_for_missing_holders(cluster: &LocalCluster) -> anyhow::Result<&PeerProcess> {
    let mut peers = Vec::from_iter(
        cluster
            .iter_running_peers()
            .map(|peer| (peer, Instant::now())),
    );
    loop {
        sleep(PROBLEM_POLL_INTERVAL).await;
        for (peer, unlisted_at) in &mut peers {
            let problems = peer.client().get_status().await?.problems;
            if !problems
                .iter()
                .any(|problem| problem.code == "possible_loss")
            {
                *unlisted_at = Instant::now();
            } else if unlisted_at.elapsed() >= MISSING_HOLDER_TIMEOUT {
                return Ok(peer);
            }
        }
    }
}

/// A ticket from any peer that answers, which lets a peer with an emptied directory join again.
async fn find_ticket(peers: &[PeerSpec]) -> Option<String> {
    for peer in peers {
        if let Ok(client) = Client::from_data_directory(&peer.data_directory)
            && let Ok(Ok(ticket)) =
                tokio::time::timeout(TICKET_TIMEOUT, client.create_ticket()).await
        {
            return Some(ticket);
        }
    }
    None
}

async fn start_stopped_peers(peers: Vec<PeerSpec>, ticket: Option<String>) -> anyhow::Result<()> {
    let mut stopped_peers = Vec::new();
    for peer in peers {
        if read_pid(&peer.data_directory)?.is_none() {
            stopped_peers.push(PeerSpec {
                ticket: ticket.clone(),
                ..peer
            });
        }
    }
    start_peers(stopped_peers)
        .await?
        .into_iter()
        .for_each(PeerProcess::detach);
    Ok(())
}

async fn stop_peers(peers: &[PeerSpec], is_forced: bool) -> anyhow::Result<()> {
    if is_forced || signal_peers(peers, Signal::TERM).await.is_err() {
        signal_peers(peers, Signal::KILL).await?;
    }
    Ok(())
}

/// Deletes only the files that the cluster created, and `directory` if nothing else is in it.
fn delete_cluster(directory: &Path, peers: &[PeerSpec]) -> std::io::Result<()> {
    let allow_absent = |result: std::io::Result<()>| match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    };
    for peer in peers {
        allow_absent(fs_err::remove_dir_all(&peer.data_directory))?;
        allow_absent(fs_err::remove_file(peer.get_log_path()))?;
    }
    fs_err::remove_file(ClusterManifest::get_path(directory))?;
    let _ = fs_err::remove_dir(directory);
    Ok(())
}
