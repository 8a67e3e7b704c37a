//! Reads of hot, old, arbitrary and absent records, and probes of the cost of a round.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lumen::client::Client;
use lumen::workload::draw_zipf_index;
use lumen_core::{PeerId, RecordId};
use lumen_sim::checker::{CONVERGENCE_DEADLINE, Observation};
use rand::{Rng, RngExt};
use tokio::time::{Instant, timeout};

use super::Machine;
use super::loading::Loader;
use crate::archive::Archive;
use crate::history::{Entry, ReadResponse};
use crate::plan::{Plan, get_true_time, sleep_until};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(35);
const MAX_OPEN_REQUEST_COUNT: usize = 256;
/// All machines share these hot keys: the first records of the plan.
const HOT_RECORD_COUNT: u64 = 16;
/// A record is read only once its write has normally ended.
const MIN_RECORD_AGE: Duration = Duration::from_secs(3);

/// The index of a record to read. With an archive, half of the reads go there.
enum ReadTarget<'a> {
    Plan(u64),
    Archive(&'a Archive, u64),
}

pub(super) async fn send_reads(machine: &Machine) -> anyhow::Result<()> {
    let (plan, read_rate) = (&machine.arguments.plan, machine.arguments.read_rate);
    let mut rng = machine.create_rng("reads");
    let start = get_true_time().max(plan.get_load_start().saturating_add(MIN_RECORD_AGE));
    let duration = plan.get_idle_start().saturating_duration_since(start);
    let phase: f64 = rng.random();
    stream::iter(0..(duration.as_secs_f64() * read_rate) as u64)
        .then(|read_index| {
            let offset = Duration::from_secs_f64((read_index as f64 + phase) / read_rate);
            sleep_until(start.saturating_add(offset))
        })
        .map(Ok)
        .try_for_each_concurrent(MAX_OPEN_REQUEST_COUNT, |()| {
            let peer = machine.choose_peer(|peer_count| rng.random_range(0..peer_count));
            let target = match (machine.loader.as_ref()).filter(|_| rng.random()) {
                Some(Loader { archive, .. }) => {
                    ReadTarget::Archive(archive, rng.random_range(0..archive.record_count))
                }
                None => ReadTarget::Plan(draw_record_index(plan, &mut rng)),
            };
            read_record(machine, peer, target)
        })
        .await
}

/// Draws 10% absent records, 30% hot ones, 30% that no read may miss (once there are any), and
/// otherwise any submitted record.
fn draw_record_index(plan: &Plan, rng: &mut impl Rng) -> u64 {
    let count_records =
        |min_age| plan.count_records_before(get_true_time().saturating_sub(min_age));
    let submitted_count = count_records(MIN_RECORD_AGE).max(1);
    let old_count = count_records(CONVERGENCE_DEADLINE + MIN_RECORD_AGE);
    match rng.random_range(0..10) {
        0 => plan.count_records() + rng.random_range(0..submitted_count),
        1..4 => {
            let hot_count = submitted_count.min(HOT_RECORD_COUNT);
            hot_count - 1 - draw_zipf_index(rng, hot_count as usize) as u64
        }
        4..7 if old_count > 0 => rng.random_range(0..old_count),
        _ => rng.random_range(0..submitted_count),
    }
}

async fn read_record(
    machine: &Machine,
    peer: Option<(PeerId, Client)>,
    target: ReadTarget<'_>,
) -> anyhow::Result<()> {
    let Some((peer_id, client)) = peer else {
        return Ok(());
    };
    let record = match target {
        ReadTarget::Plan(record_index) => machine.generator.generate_record(record_index),
        ReadTarget::Archive(archive, record_index) => archive.generate_record(record_index),
    };
    let path = format!("/v1/records/{}", RecordId::from_record_bytes(&record));
    let start = Instant::now();
    let result = timeout(RESPONSE_TIMEOUT, client.get_bytes(&path)).await;
    let latency_us = start.elapsed().as_micros() as u32;
    let response = match result {
        Ok(Ok(bytes)) if bytes == record => ReadResponse::Exact,
        Ok(Ok(bytes)) => ReadResponse::OtherBytes(bytes.into()),
        Ok(Err(error)) if error.code() == Some("not_found") => ReadResponse::NotFound,
        _ => ReadResponse::Unavailable,
    };
    machine.record_entry(match target {
        ReadTarget::Plan(record_index) => Entry::Read {
            peer_id,
            record_index,
            latency_us,
            response,
        },
        ReadTarget::Archive(_, record_index) => Entry::ArchiveRead {
            peer_id,
            record_index,
            latency_us,
            response,
        },
    })
}

/// Has two peers run a round each under load, and all peers in the convergence phase.
pub(super) async fn probe_rounds(machine: &Machine) -> anyhow::Result<()> {
    let plan = &machine.arguments.plan;
    let load_duration = plan
        .get_load_end()
        .saturating_duration_since(plan.get_load_start());
    let offset = load_duration.mul_f64(machine.create_rng("rounds").random());
    sleep_until(plan.get_load_start().saturating_add(offset)).await;
    run_rounds(machine, 2).await?;
    sleep_until(plan.get_convergence_time(0.5)).await;
    run_rounds(machine, usize::MAX).await
}

async fn run_rounds(machine: &Machine, max_peer_count: usize) -> anyhow::Result<()> {
    let peers = machine.online_peers.borrow().clone();
    for (peer_id, client) in peers.into_values().take(max_peer_count) {
        if let Ok(Ok(report)) = timeout(RESPONSE_TIMEOUT, client.sync_with_peer(None)).await {
            machine.record_observation(Observation::Round {
                peer_id,
                record_count: report.records_sent + report.records_received,
                byte_count: report.bytes_sent + report.bytes_received,
            })?;
        }
    }
    Ok(())
}
