//! Networks of real peer processes on this machine.

mod polling;
mod process;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use lumen_core::ChunkState;
use lumen_peer::{NetworkChoice, PeerStatus};
pub use process::{PeerProcess, PeerSpec};
use tokio::time::Instant;

pub use self::polling::poll_until;
use crate::data_directory::{has_network, read_pid};
use crate::platform::{Signal, send_signal};

/// The most peers that start at the same time.
const MAX_CONCURRENT_STARTS: usize = 16;
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a peer may take to exit after a signal.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The clock offset of a cluster's machine. Multiples of the golden ratio spread any number of
/// machines evenly between `-max_offset_ms` and `max_offset_ms`.
pub fn compute_clock_offset_ms(machine_index: usize, max_offset_ms: u32) -> i64 {
    let fraction = (0.5 + machine_index as f64 * std::f64::consts::GOLDEN_RATIO).fract();
    ((2.0 * fraction - 1.0) * f64::from(max_offset_ms)) as i64
}

/// The settings that the peers of a local cluster share.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// The `lumen` binary.
    pub binary: PathBuf,
    /// Holds the data directory `peer-N` and the log `peer-N.log` of each peer.
    pub directory: PathBuf,
    /// The network's replication parameter.
    pub replication: u8,
    /// Peer `N` has the machine ID `machine-M`, with `M = N % machine_count`.
    pub machine_count: usize,
    /// The bound for [`compute_clock_offset_ms`].
    pub max_clock_offset_ms: Option<u32>,
    /// Peer `N` listens on this UDP port plus `N`. Otherwise, each start picks a free port.
    pub first_port: Option<u16>,
    /// Further arguments of `lumen run`.
    pub extra_arguments: Vec<String>,
    /// Whether the peers may outlive this process.
    pub is_detached: bool,
}

impl ClusterSpec {
    /// The default replication, with one machine ID per peer.
    pub fn new(binary: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            replication: NetworkChoice::DEFAULT_REPLICATION,
            machine_count: usize::MAX,
            max_clock_offset_ms: None,
            first_port: None,
            extra_arguments: Vec::new(),
            is_detached: false,
        }
    }

    /// The first of `peer_count` peers that has joined the network and has not left it.
    pub(crate) fn find_member_index(&self, peer_count: usize) -> std::io::Result<Option<usize>> {
        for index in 0..peer_count {
            let peer = self.build_peer_spec(index);
            if has_network(&peer.data_directory)? && !peer.has_left()? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// The settings of the peer at `index`, without a ticket.
    pub fn build_peer_spec(&self, index: usize) -> PeerSpec {
        let machine_index = index % self.machine_count;
        let mut spec = PeerSpec {
            extra_arguments: self.extra_arguments.clone(),
            is_detached: self.is_detached,
            ..PeerSpec::new(
                &self.binary,
                self.directory.join(format!("peer-{index}")),
                &format!("machine-{machine_index}"),
            )
        };
        if let Some(max_offset_ms) = self.max_clock_offset_ms {
            let offset_ms = compute_clock_offset_ms(machine_index, max_offset_ms);
            spec.extra_arguments
                .push(format!("--clock-offset-ms={offset_ms}"));
        }
        if let Some(first_port) = self.first_port {
            spec.listen_address
                .set_port(first_port.saturating_add(index as u16));
        }
        spec
    }
}

/// One network of peer processes on loopback. Dropping it kills them and keeps their directories.
pub struct LocalCluster {
    /// The settings of peers that are added later.
    pub spec: ClusterSpec,
    /// Every peer ever added, running or not. Peer 0 founded the network.
    pub peers: Vec<PeerProcess>,
}

impl LocalCluster {
    /// Starts `peer_count` peers, at least one, and waits until each serves its API. Founds a network
    /// unless one of their directories belongs to one.
    pub async fn start(spec: ClusterSpec, peer_count: usize) -> anyhow::Result<Self> {
        let member_index = spec.find_member_index(peer_count)?.unwrap_or(0);
        let member_spec = PeerSpec {
            new_network_replication: Some(spec.replication),
            ..spec.build_peer_spec(member_index)
        };
        let mut cluster = Self {
            peers: vec![PeerProcess::start(member_spec).await?],
            spec,
        };
        let earlier_peers = cluster.join_peers(0..member_index).await?;
        cluster.peers.splice(..0, earlier_peers);
        cluster
            .add_peers(peer_count.saturating_sub(member_index + 1))
            .await?;
        if let [founder, other_peers @ ..] = &mut cluster.peers[..]
            && let Some(last_peer) = other_peers.iter().rfind(|peer| peer.is_running())
        {
            // A founder that restarts with an empty disk must rejoin, not found another network.
            founder.spec.ticket = Some(last_peer.client().create_ticket().await?);
        }
        Ok(cluster)
    }

    /// Starts the peers at `indexes` with a new ticket.
    async fn join_peers(
        &self,
        indexes: impl Iterator<Item = usize>,
    ) -> anyhow::Result<Vec<PeerProcess>> {
        let ticket = self.create_ticket().await?;
        let specs = indexes.map(|index| PeerSpec {
            ticket: Some(ticket.clone()),
            ..self.spec.build_peer_spec(index)
        });
        start_peers(specs.collect()).await
    }

    /// Starts `count` more peers and waits until each serves its API.
    pub async fn add_peers(&mut self, count: usize) -> anyhow::Result<()> {
        let final_count = self.peers.len() + count;
        let mut last_report = Instant::now();
        while self.peers.len() < final_count {
            // A new ticket for each group spreads the joins over more contacts.
            let indexes = (self.peers.len()..final_count).take(MAX_CONCURRENT_STARTS);
            let peers = self.join_peers(indexes).await?;
            if self.peers.len() + peers.len() < final_count {
                // A start takes far less CPU than its join, so unpaced starts overload the machine.
                for peer in peers.iter().filter(|peer| peer.is_running()) {
                    peer.wait_for_status(JOIN_TIMEOUT, |status| {
                        status.state != ChunkState::Syncing
                    })
                    .await?;
                }
            }
            self.peers.extend(peers);
            if last_report.elapsed() >= PROGRESS_INTERVAL {
                tracing::info!("started {} of {final_count} peers", self.peers.len());
                last_report = Instant::now();
            }
        }
        Ok(())
    }

    /// A ticket from the first running peer.
    pub async fn create_ticket(&self) -> anyhow::Result<String> {
        let peer = self
            .iter_running_peers()
            .next()
            .context("no peer of the cluster is running")?;
        Ok(peer.client().create_ticket().await?)
    }

    /// The peers that have not been stopped.
    pub fn iter_running_peers(&self) -> impl Iterator<Item = &PeerProcess> {
        self.peers.iter().filter(|peer| peer.is_running())
    }

    /// Waits until each running peer knows its neighbors and has a complete slice, and returns
    /// their statuses in order.
    pub async fn wait_until_complete(&self, timeout: Duration) -> anyhow::Result<Vec<PeerStatus>> {
        let deadline = Instant::now() + timeout;
        let peers: Vec<_> = self.iter_running_peers().collect();
        let min_neighbor_count = peers
            .len()
            .saturating_sub(1)
            .min(2 * usize::from(self.spec.replication));
        let is_ready = |status: &PeerStatus| {
            status.state == ChunkState::Complete && status.neighbor_count >= min_neighbor_count
        };
        let mut statuses = Vec::new();
        for peer in peers {
            statuses.push(
                peer.wait_for_status(deadline - Instant::now(), is_ready)
                    .await?,
            );
        }
        Ok(statuses)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // Signaling all before waiting for any keeps the rest from reacting to each failure.
        for peer in self.iter_running_peers() {
            let _ = peer.send_signal(Signal::KILL);
        }
    }
}

/// Sends `signal` to each running peer and waits until all have exited.
pub async fn signal_peers(peers: &[PeerSpec], signal: Signal) -> anyhow::Result<()> {
    for peer in peers {
        if let Some(pid) = read_pid(&peer.data_directory)? {
            match send_signal(pid, signal) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                result => result.with_context(|| format!("cannot signal process {pid}"))?,
            }
        }
    }
    for PeerSpec { data_directory, .. } in peers {
        let description = format!("the peer in {} to exit", data_directory.display());
        poll_until(&description, EXIT_TIMEOUT, || async {
            Ok(read_pid(data_directory)?.is_none().then_some(()))
        })
        .await?;
    }
    Ok(())
}

/// Starts peers, a bounded number at a time, and returns them in order. After an error, none runs.
pub async fn start_peers(specs: Vec<PeerSpec>) -> anyhow::Result<Vec<PeerProcess>> {
    futures::stream::iter(specs)
        .map(PeerProcess::start)
        .buffered(MAX_CONCURRENT_STARTS)
        .try_collect()
        .await
}
