//! One timed and checked catch-up.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use lumen::cluster::PeerProcess;
use lumen_core::{ChunkState, RecordId};
use lumen_peer::PeerStatus;
use serde::Serialize;

use super::files::list_logged_ids;
use super::fixture::{Fixture, TIMEOUT};
use super::population::PopulationMember;
use super::timeline::{Recorder, TimelinePhase};
use super::{Case, Disturbance};
use crate::network::HostKind;
use crate::process_usage::{read_anonymous_mib, read_cpu_seconds};

pub const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// At the start of one run in this many, a source is killed and another restarts.
const RUNS_PER_CHURN_EVENT: usize = 5;
const MASS_RETURN_COUNT: usize = 4;
const SLOW_SOURCE_FACTOR: f64 = 20.0;

/// The conditions of one catch-up.
#[derive(Serialize)]
pub struct RunConditions {
    pub binary: PathBuf,
    pub case: Case,
    pub disturbance: Disturbance,
    /// Selects the returning peer. Its host is public in an all-public network.
    pub kind: HostKind,
    pub index: usize,
}

#[derive(Serialize)]
pub struct Measurement {
    #[serde(flatten)]
    pub run: RunConditions,
    pub has_churn_event: bool,
    pub missing_record_count: u64,
    /// The size of the records that either side lacked.
    pub missing_bytes: u64,
    #[serde(flatten)]
    pub cost: CatchUpCost,
    pub phases: Vec<TimelinePhase>,
    /// What the returning peer logged, which includes where its time went.
    pub log: String,
    #[serde(skip)]
    pub write_latencies_ms: Vec<f64>,
}

/// What the returning peer spent, summed over its processes.
#[derive(Default, Serialize)]
pub struct CatchUpCost {
    /// From process start until the slice is complete.
    pub seconds: f64,
    pub first_sync_message_seconds: Option<f64>,
    pub cpu_seconds: f64,
    pub peak_anonymous_mib: f64,
    /// UDP and TCP payload in both directions, counted at the link unless that is loopback.
    pub wire_bytes: u64,
    /// The time in which the downlink carried packets; `None` on loopback.
    pub downlink_seconds: Option<f64>,
    pub discovery_bytes: u64,
    pub duplicate_record_count: u64,
}

impl CatchUpCost {
    fn add_process(&mut self, pid: u32, status: &PeerStatus) -> anyhow::Result<()> {
        self.cpu_seconds += read_cpu_seconds(pid)?;
        self.wire_bytes += status.bytes_sent + status.bytes_received;
        self.discovery_bytes += status.sync.discovery_bytes;
        self.duplicate_record_count += status.sync.duplicate_records_received;
        Ok(())
    }
}

pub async fn measure_catch_up(
    fixture: &mut Fixture,
    run: RunConditions,
) -> anyhow::Result<Measurement> {
    let (case, disturbance) = (run.case, run.disturbance);
    let mut peer_index = fixture.select_returning_peer(run.kind).await;
    let mut returning_indexes = peer_index..peer_index + 1;
    if disturbance == Disturbance::MassReturn {
        (peer_index, returning_indexes) = (run.kind as usize, 0..MASS_RETURN_COUNT);
    }
    for index in returning_indexes.clone() {
        fixture.prepare_return(index, case, &run.binary)?;
    }
    let (exclusive_ids, exclusive_bytes) = match disturbance {
        Disturbance::EqualCounts => fixture.add_exclusive_records(peer_index, case)?,
        _ => Default::default(),
    };
    (returning_indexes.clone()).try_for_each(|index| fixture.evict_returning_peer(index))?;
    let has_churn_event = disturbance == Disturbance::SourceReplaced
        || run.index % RUNS_PER_CHURN_EVENT == RUNS_PER_CHURN_EVENT - 1;
    let restarted_source = has_churn_event.then_some(fixture.offline_index);
    if has_churn_event {
        fixture.offline_index = get_next_source_index(fixture);
        fixture.sources[fixture.offline_index].process.kill();
    }
    set_link_disturbance(fixture, peer_index, disturbance, true)?;
    fixture.writer.take_latencies_ms();
    let (saved_count, saved_bytes) = {
        let write_history = fixture.writer.write_history.lock();
        (
            write_history.saved_ids.len() as u64,
            write_history.saved_bytes,
        )
    };
    let missing_record_count = saved_count - fixture.corpus.get_first_missing_index(case);
    let initial_counters = read_link_counters(fixture, peer_index);

    let log_path = fixture.returning_peers[peer_index]
        .process
        .spec
        .get_log_path();
    std::fs::write(&log_path, "")?;

    let PopulationMember { process, host, .. } = &mut fixture.returning_peers[peer_index];
    let command_prefix = process.spec.command_prefix.clone();
    let pid_path = log_path.with_extension("pid");
    std::fs::write(&pid_path, "")?;
    // `restart` returns only once the store is open, and the sampler needs the process ID before that.
    let shell_words = ["sh", "-c", r#"echo $$ > "$0"; exec "$@""#].map(Into::into);
    (process.spec.command_prefix).extend(shell_words.into_iter().chain([pid_path.clone().into()]));

    let mut recorder = Recorder::start(pid_path, host.as_ref());
    let starting = fixture.returning_peers[returning_indexes.clone()]
        .iter_mut()
        .chain(restarted_source.map(|index| &mut fixture.sources[index]));
    try_join_all(starting.map(|member| member.process.restart())).await?;
    let (mut cost, record_count) = observe_catch_up(
        fixture,
        peer_index,
        disturbance,
        &mut recorder,
        saved_count - missing_record_count / 2,
    )
    .await?;
    if let Some((initial, current)) = initial_counters.zip(read_link_counters(fixture, peer_index))
    {
        cost.wire_bytes = current.0 - initial.0;
        cost.downlink_seconds = Some((current.1 - initial.1).as_secs_f64());
    }
    let phases = recorder.finish_recording(saved_count);
    fixture.returning_peers[peer_index]
        .process
        .spec
        .command_prefix = command_prefix;
    let write_latencies_ms = fixture.writer.take_latencies_ms();

    ensure!(
        record_count >= saved_count,
        "the peer reported `complete` with {record_count} of {saved_count} records"
    );
    set_link_disturbance(fixture, peer_index, disturbance, false)?;
    if !exclusive_ids.is_empty() {
        wait_for_replication(fixture, exclusive_ids, exclusive_bytes).await?;
    }
    for index in returning_indexes {
        let peer = &fixture.returning_peers[index].process;
        let missing_count = count_missing_records(fixture, peer, saved_count as usize).await?;
        ensure!(
            missing_count == 0,
            "{missing_count} saved records are missing after catch-up"
        );
        // A clean exit tells the sources, so the next run again starts as an offline peer.
        fixture.returning_peers[index].remove_peer().await?;
        fixture.stop_times[index] = Some(tokio::time::Instant::now());
    }
    for (index, PopulationMember { process, .. }) in fixture.sources.iter_mut().enumerate() {
        if index != fixture.offline_index {
            if !process.is_running() {
                process.restart().await?;
            }
            process.wait_until_complete(TIMEOUT).await?;
        }
    }
    let missing_bytes = saved_bytes * missing_record_count / saved_count + exclusive_bytes;
    Ok(Measurement {
        run,
        has_churn_event,
        missing_record_count,
        missing_bytes,
        cost,
        phases,
        log: std::fs::read_to_string(log_path)?,
        write_latencies_ms,
    })
}

/// Polls the returning peer until it is complete, and returns its cost and its record count then.
async fn observe_catch_up(
    fixture: &mut Fixture,
    peer_index: usize,
    disturbance: Disturbance,
    recorder: &mut Recorder,
    halfway_count: u64,
) -> anyhow::Result<(CatchUpCost, u64)> {
    let (mut cost, started_at) = (CatchUpCost::default(), recorder.started_at);
    let mut pending_disturbance = Some(disturbance);
    let sources = &mut fixture.sources[1..];
    let peer = &mut fixture.returning_peers[peer_index].process;
    let initial_bytes_sent = match disturbance {
        Disturbance::SourceDies => read_bytes_sent(sources).await?,
        _ => Vec::new(),
    };
    loop {
        let status = peer.client().get_status().await?;
        let pid = peer.pid().context("the returning peer is not running")?;
        cost.seconds = started_at.elapsed().as_secs_f64();
        recorder.add_status(cost.seconds, &status);
        cost.peak_anonymous_mib = cost.peak_anonymous_mib.max(read_anonymous_mib(pid)?);
        if status.sync.discovery_bytes > 0 {
            cost.first_sync_message_seconds.get_or_insert(cost.seconds);
        }
        if status.state == ChunkState::Complete {
            cost.add_process(pid, &status)?;
            return Ok((cost, status.record_count));
        }
        ensure!(
            started_at.elapsed() < TIMEOUT,
            "catch-up timed out: {status:?}\n{}",
            peer.spec.read_log_tail()
        );
        match pending_disturbance.take_if(|_| status.record_count >= halfway_count) {
            Some(Disturbance::KilledHalfway) => {
                cost.add_process(pid, &status)?;
                peer.restart().await?;
            }
            Some(Disturbance::SourceDies) => {
                let bytes_sent = read_bytes_sent(sources).await?;
                let fastest_index = (0..sources.len())
                    .max_by_key(|&index| bytes_sent[index] - initial_bytes_sent[index]);
                sources[fastest_index.context("there is no source")?]
                    .process
                    .kill();
            }
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// Counts the returning peer's exclusive records as saved, and checks that they reach every source.
async fn wait_for_replication(
    fixture: &Fixture,
    ids: Vec<RecordId>,
    byte_count: u64,
) -> anyhow::Result<()> {
    let saved_count = {
        let mut write_history = fixture.writer.write_history.lock();
        write_history.saved_ids.extend(ids);
        write_history.saved_bytes += byte_count;
        write_history.saved_ids.len()
    };
    for source in fixture.iter_online_sources() {
        let started_at = Instant::now();
        while count_missing_records(fixture, source, saved_count).await? > 0 {
            ensure!(
                started_at.elapsed() < TIMEOUT,
                "the source in {} lacks saved records",
                source.spec.data_directory.display()
            );
        }
    }
    Ok(())
}

async fn read_bytes_sent(sources: &[PopulationMember]) -> anyhow::Result<Vec<u64>> {
    let read = async |PopulationMember {
                          process: source, ..
                      }: &PopulationMember| {
        Ok(if source.is_running() {
            source.client().get_status().await?.bytes_sent
        } else {
            0
        })
    };
    try_join_all(sources.iter().map(read)).await
}

/// Compares the hash of each record on the peer's disk with the written ones. Fails if one is unknown.
async fn count_missing_records(
    fixture: &Fixture,
    peer: &PeerProcess,
    saved_count: usize,
) -> anyhow::Result<usize> {
    peer.wait_until_complete(TIMEOUT).await?;
    let local_ids: HashSet<_> = list_logged_ids(&peer.spec.data_directory)?
        .into_iter()
        .collect();
    let mut write_history = fixture.writer.write_history.lock();
    let missing_count = write_history.saved_ids[..saved_count]
        .iter()
        .filter(|id| !local_ids.contains(id))
        .count();
    ensure!(
        local_ids.is_subset(&write_history.submitted_ids),
        "the peer holds a record that was never written"
    );
    write_history.error.take().map_or(Ok(missing_count), Err)
}

/// The online source after the offline one, never source 0, which takes the writes.
fn get_next_source_index(fixture: &Fixture) -> usize {
    1 + fixture.offline_index % (fixture.sources.len() - 1)
}

/// The payload in both directions, and the busy time of the downlink.
fn read_link_counters(fixture: &Fixture, peer_index: usize) -> Option<(u64, Duration)> {
    let host = fixture.returning_peers[peer_index].host.as_ref()?;
    let busy_time = host.with_link(|link| link.downlink.busy_time);
    Some((host.count_link_bytes(), busy_time))
}

fn set_link_disturbance(
    fixture: &Fixture,
    peer_index: usize,
    disturbance: Disturbance,
    is_active: bool,
) -> anyhow::Result<()> {
    const MESSAGE: &str = "this --disturbance conflicts with --unshaped";
    match disturbance {
        Disturbance::SlowSource => {
            let factor = SLOW_SOURCE_FACTOR.powi(if is_active { -1 } else { 1 });
            let host = fixture.sources[get_next_source_index(fixture)]
                .host
                .as_ref();
            host.context(MESSAGE)?
                .with_link(|link| link.uplink.bits_per_second *= factor);
        }
        Disturbance::PacketLoss => {
            let host = fixture.returning_peers[peer_index].host.as_ref();
            host.context(MESSAGE)?
                .with_link(|link| link.loss_probability = if is_active { 0.01 } else { 0.0 });
        }
        _ => {}
    }
    Ok(())
}
