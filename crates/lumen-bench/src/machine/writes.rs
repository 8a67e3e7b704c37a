//! Submits this machine's planned records on schedule, whatever the peers' response times.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lumen::api::{WriteResult, WriteStatus};
use lumen::client::Client;
use lumen::workload::draw_zipf_index;
use lumen_core::PeerId;
use tokio::time::{sleep, timeout};

use super::Machine;
use crate::history::{Entry, WriteResponse, truncate_peer_id};
use crate::plan::{get_true_time, sleep_until};

/// The API's default.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(35);
/// Records that become due while this many requests are open are sent in batches.
const MAX_OPEN_REQUEST_COUNT: usize = 512;
const MAX_BATCH_RECORD_COUNT: usize = 10_000;
const QUERY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn send_writes(machine: &Machine) -> anyhow::Result<()> {
    let plan = &machine.arguments.plan;
    let started_at = get_true_time();
    let record_indexes = (u64::from(machine.arguments.machine_index)..plan.count_records())
        .step_by(plan.machine_count as usize)
        .skip_while(|index| plan.get_submission_time(*index) < started_at);
    let mut rng = machine.create_rng("writes");
    stream::iter(record_indexes)
        .then(async |record_index| {
            let submission_time = plan.get_submission_time(record_index);
            if submission_time > get_true_time() {
                sleep_until(submission_time).await;
            }
            record_index
        })
        .ready_chunks(MAX_BATCH_RECORD_COUNT)
        .map(Ok)
        .try_for_each_concurrent(MAX_OPEN_REQUEST_COUNT, |batch| {
            let peer = machine.choose_peer(|peer_count| draw_zipf_index(&mut rng, peer_count));
            submit_batch(machine, peer, batch)
        })
        .await
}

/// Submits nothing if no peer of the machine is online.
async fn submit_batch(
    machine: &Machine,
    peer: Option<(PeerId, Client)>,
    record_indexes: Vec<u64>,
) -> anyhow::Result<()> {
    let Some((peer_id, client)) = peer else {
        return Ok(());
    };
    let generate_record = |index: &u64| machine.generator.generate_record(*index);
    let records: Vec<_> = record_indexes.iter().map(generate_record).collect();
    let result = timeout(
        RESPONSE_TIMEOUT,
        client.write_records(&records, WRITE_TIMEOUT),
    )
    .await;
    for (batch_index, record_index) in record_indexes.into_iter().enumerate() {
        let response = match &result {
            Ok(Ok(results)) => convert_result(results.get(batch_index)),
            Ok(Err(error)) if error.code() == Some("overloaded") => WriteResponse::Overloaded,
            _ => WriteResponse::Failed,
        };
        machine.record_entry(Entry::Write {
            peer_id,
            record_index,
            is_query: false,
            response,
        })?;
    }
    Ok(())
}

/// Keeps asking the online peers for the results of their unresolved writes.
pub(super) async fn query_unresolved_writes(machine: &Machine) -> anyhow::Result<()> {
    loop {
        sleep(QUERY_INTERVAL).await;
        let mut clients: BTreeMap<_, _> = machine.online_peers.borrow().values().cloned().collect();
        let unresolved_writes = machine.unresolved_writes.borrow().clone();
        for (record_index, peer_id) in unresolved_writes {
            let Some(client) = clients.get(&peer_id) else {
                continue;
            };
            let id = machine.generator.generate_id(record_index);
            let Ok(Ok(result)) = timeout(QUERY_INTERVAL, client.get_write_result(id)).await else {
                clients.remove(&peer_id);
                continue;
            };
            let response = convert_result(result.as_ref());
            if matches!(response, WriteResponse::Pending(_))
                && get_true_time() < machine.arguments.plan.get_load_end()
            {
                // Under load, a peer with a backlog gets one query per interval.
                clients.remove(&peer_id);
            }
            machine.record_entry(Entry::Write {
                peer_id,
                record_index,
                is_query: true,
                response,
            })?;
        }
    }
}

pub(super) fn track_unresolved_write(unresolved_writes: &mut BTreeMap<u64, PeerId>, entry: &Entry) {
    if let Entry::Write {
        peer_id,
        record_index,
        is_query,
        response,
    } = entry
    {
        match response {
            WriteResponse::Pending(_) => unresolved_writes.insert(*record_index, *peer_id),
            _ if *is_query => unresolved_writes.remove(record_index),
            WriteResponse::Failed => unresolved_writes.insert(*record_index, *peer_id),
            _ => None,
        };
    }
}

fn convert_result(result: Option<&WriteResult>) -> WriteResponse {
    let Some(WriteResult {
        status,
        replicas,
        error,
        ..
    }) = result
    else {
        return WriteResponse::Failed;
    };
    let replica_ids = (replicas.iter()).map(|replica| truncate_peer_id(replica.peer_id));
    match status {
        WriteStatus::Saved => WriteResponse::Saved(replica_ids.collect()),
        WriteStatus::Pending => WriteResponse::Pending(replica_ids.collect()),
        WriteStatus::Refused | WriteStatus::Lost => {
            WriteResponse::Refused(error.clone().map(|error| error.code).unwrap_or_default())
        }
    }
}
