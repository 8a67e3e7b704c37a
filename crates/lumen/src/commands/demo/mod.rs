//! `lumen demo`: a peer misses a week and catches up, on a temporary local cluster.

mod report;
mod verification;
mod writer;

use std::time::{Duration, Instant};

use indicatif::HumanCount;
use lumen_core::RING_LENGTH;
use lumen_peer::PeerStatus;
use tokio_util::sync::CancellationToken;

use self::report::DemoReport;
use self::writer::{DemoWriter, SavedRecord, TIMEOUT, get_current_time};
use super::context::{Context, Outcome, run_until_interrupted};
use super::format::format_ring_share;
use crate::cluster::{ClusterSpec, LocalCluster, PeerProcess};
use crate::workload::{ARCHIVE_DURATION, WEEK};

/// The first peers take the writes. `CHURN_PEER_COUNT` others fail during the catch-up.
const WRITING_PEER_COUNT: usize = 4;
const CHURN_PEER_COUNT: usize = 2;
/// The least replication whose quorums survive any 2 failures beside a restart.
const REPLICATION: u8 = 6;

#[derive(clap::Args)]
pub(super) struct DemoArguments {
    /// The number of peer processes
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(16..=1000))]
    peers: u16,
    /// The number of records: half before the peer goes offline, half during its week away
    #[arg(long, value_name = "N", default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(100..=10_000_000))]
    records: u32,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: DemoArguments,
) -> anyhow::Result<Outcome> {
    let directory = tempfile::Builder::new().prefix("lumen-demo-").tempdir()?;
    let mut spec = ClusterSpec::new(std::env::current_exe()?, directory.path());
    spec.replication = REPLICATION;
    let scenario = run_scenario(spec, arguments.peers.into(), arguments.records as usize / 2);
    context.print_result(
        &run_until_interrupted(scenario).await?,
        DemoReport::format_text,
    )?;
    Ok(Outcome::Success)
}

fn print_step(number: usize, description: &str) {
    eprintln!("[{number}/6] {description}");
}

async fn run_scenario(
    spec: ClusterSpec,
    peer_count: usize,
    phase_record_count: usize,
) -> anyhow::Result<DemoReport> {
    print_step(1, &format!("Starting {peer_count} peer processes"));
    let mut cluster = LocalCluster::start(spec, peer_count).await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    let clients = cluster.peers[..WRITING_PEER_COUNT]
        .iter()
        .map(|peer| peer.client().clone());
    let mut writer = DemoWriter::new(clients.collect());
    let now = get_current_time();
    let week_start = now.saturating_sub(WEEK);
    let count_text = HumanCount(phase_record_count as u64);

    print_step(
        2,
        &format!("Saving {count_text} observations from past years"),
    );
    let mut saved = writer
        .save_period(
            phase_record_count,
            now.saturating_sub(ARCHIVE_DURATION)..week_start,
        )
        .await?;

    let statuses = cluster.wait_until_complete(TIMEOUT).await?;
    let slice_lengths = Vec::from_iter(statuses.iter().map(|status| status.slice.length()));
    let index = select_returning_peer(&slice_lengths);
    print_step(3, &describe_failure(slice_lengths, index));
    verification::wait_for_records(&cluster.peers[index], &saved).await?;
    let ids_before = cluster.peers[index].client().list_local_ids().await?;
    cluster.peers[index].kill();

    print_step(
        4,
        &format!("Saving {count_text} more during its week offline, late uploads included"),
    );
    saved.extend(
        writer
            .save_period(phase_record_count, week_start..now)
            .await?,
    );

    print_step(
        5,
        &format!(
            "Restarting it while writes continue, {CHURN_PEER_COUNT} peers fail and {CHURN_PEER_COUNT} join"
        ),
    );
    let stop_writing = CancellationToken::new();
    let catch_up = async {
        let _stop_writing_on_return = stop_writing.drop_guard_ref();
        restart_under_churn(&mut cluster, index, &saved).await
    };
    let (concurrently_saved, (peer, status, catch_up_time)) =
        tokio::try_join!(writer.save_until_cancelled(&stop_writing), catch_up)?;

    print_step(6, "Comparing its disk with the writer's own list");
    let mut report = DemoReport::new(&status, catch_up_time, &saved, &ids_before);
    saved.extend(concurrently_saved);
    report.verified_record_count = verification::verify_disk(&peer, &saved).await?;
    Ok(report)
}

/// Selects the largest partial slice among the peers that take no writes. In a small
/// network, each of them can hold the whole ring.
fn select_returning_peer(slice_lengths: &[u64]) -> usize {
    (WRITING_PEER_COUNT..slice_lengths.len())
        .max_by_key(|&index| (slice_lengths[index] % RING_LENGTH, slice_lengths[index]))
        .expect("--peers exceeds the number of writing peers")
}

fn describe_failure(mut lengths: Vec<u64>, index: usize) -> String {
    let share = format_ring_share(lengths.swap_remove(index));
    lengths.sort_unstable();
    let [smallest, largest] = [lengths[0], lengths[lengths.len() - 1]].map(format_ring_share);
    format!(
        "Killing peer {index}, which holds {share} of the ring; the others hold {smallest} to {largest}"
    )
}

/// Restarts the peer at `index`. Returns it, its status and the time since its start, once it
/// holds all of `saved` that lies in its slice.
async fn restart_under_churn(
    cluster: &mut LocalCluster,
    index: usize,
    saved: &[SavedRecord],
) -> anyhow::Result<(PeerProcess, PeerStatus, Duration)> {
    let mut spec = cluster.peers[index].spec.clone();
    // The peer must find the network through the contacts on its disk.
    spec.ticket = None;
    let churn = async {
        let other_indices = (WRITING_PEER_COUNT..).filter(|&it| it != index);
        for failing_index in other_indices.take(CHURN_PEER_COUNT) {
            cluster.peers[failing_index].kill();
        }
        cluster.add_peers(CHURN_PEER_COUNT).await
    };
    let catch_up = async {
        let start = Instant::now();
        let peer = PeerProcess::start(spec).await?;
        let (status, end) = verification::wait_for_records(&peer, saved).await?;
        Ok((peer, status, end - start))
    };
    Ok(tokio::try_join!(churn, catch_up)?.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returning_peer_holds_the_whole_ring_only_if_no_candidate_has_a_partial_slice() {
        let mut slice_lengths = [RING_LENGTH; 16];
        slice_lengths[0] = RING_LENGTH / 2;
        assert_eq!(select_returning_peer(&slice_lengths), 15);
        slice_lengths[8] = RING_LENGTH / 4;
        assert_eq!(select_returning_peer(&slice_lengths), 8);
    }
}
