//! The clients: valid and invalid writes from uneven authors, and reads of old, new and absent records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::{
    ChunkState, MAX_FUTURE_OFFSET, MAX_PAYLOAD_BYTES, PeerId, PublicKey, RecordId, SecretKey,
    Timestamp, VerifiedRecord,
};
use lumen_peer::reads::ReadError;
use lumen_peer::writes::{PeerWriteResult, PeerWriteStatus, WriteError};
use rand::{Rng, RngExt};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::contacts::record_unreachable_ring;
use super::listings::{add_category, export_records, list_random_records};
use super::observer::DurableStores;
use crate::checker::{
    Observation, REQUIRED_MACHINE_COUNT, ReadOutcome, UNMATCHED_RETRACTION_VERSION, WriteOutcome,
    convert_retraction,
};
use crate::{MachineIndex, SimulatedPeer, Simulation, WRITE_TIMEOUT};

pub(super) const ARCHIVE_RECORD_COUNT: usize = 100;
const WRITE_REQUEST_COUNT: usize = 100;
const READ_REQUEST_COUNT: usize = 200;
const LISTING_REQUEST_COUNT: usize = 3;
const BATCH_RECORD_COUNT: usize = 20;
/// Admission may refuse a large batch under congestion, and `lumen import` then retries it.
const MAX_BATCH_RETRY_COUNT: usize = 30;
const AUTHOR_COUNT: usize = 8;
const SECOND_US: i64 = 1_000_000;

/// What the clients know about their writes.
pub(super) struct ClientState {
    pub author_keys: Vec<SecretKey>,
    /// Each saved record with the peer that took it, oldest first.
    pub saved_writes: Vec<(RecordId, PeerId)>,
    /// The writes that are pending or got no response, with the peers that took them.
    pub unresolved_writes: BTreeMap<RecordId, PeerId>,
}

impl ClientState {
    pub fn new(simulation: &Simulation) -> Self {
        Self {
            author_keys: (0..AUTHOR_COUNT).map(|_| simulation.create_key()).collect(),
            saved_writes: Vec::new(),
            unresolved_writes: BTreeMap::new(),
        }
    }
}

pub(super) async fn write_archive(cluster: &Cluster<'_>) {
    let peers = cluster.simulation.get_online_peers();
    for peer in &peers {
        write_ordinary_records(cluster, peer, ARCHIVE_RECORD_COUNT / peers.len()).await;
    }
}

/// Starts requests at random times within `duration` and waits for their responses.
pub(super) async fn run_load(cluster: &Cluster<'_>, duration: Duration) {
    let send_request = async |request_index| {
        sleep(duration.mul_f64(cluster.draw_number(0.0..1.0))).await;
        let peers = cluster.simulation.get_online_peers();
        let Some(random_peer) = cluster.choose_item(&peers) else {
            return;
        };
        if request_index < READ_REQUEST_COUNT {
            // Catch-up is short, so uniformly chosen peers would rarely be in it.
            let is_syncing =
                |peer: &&SimulatedPeer| peer.peer().get_status().state == ChunkState::Syncing;
            let syncing_peer = cluster
                .draw_bool(0.5)
                .then(|| cluster.choose_item(&Vec::from_iter(peers.iter().filter(is_syncing))));
            return read_random_record(cluster, syncing_peer.flatten().unwrap_or(&random_peer))
                .await;
        }
        if request_index >= READ_REQUEST_COUNT + WRITE_REQUEST_COUNT {
            return match cluster.draw_bool(0.3) {
                true => drop(export_records(cluster, &random_peer).await),
                false => list_random_records(cluster, &random_peer).await,
            };
        }
        let peer = if cluster.draw_bool(0.5) {
            &random_peer
        } else {
            &peers[draw_zipf_index(cluster, peers.len())]
        };
        let record_count = if cluster.draw_bool(0.1) {
            cluster.draw_number(2..24)
        } else {
            1
        };
        write_records(
            cluster,
            peer,
            (0..record_count)
                .map(|_| create_any_record(cluster))
                .collect(),
        )
        .await;
    };
    let requests: FuturesUnordered<_> =
        (0..READ_REQUEST_COUNT + WRITE_REQUEST_COUNT + LISTING_REQUEST_COUNT)
            .map(send_request)
            .collect();
    requests.collect::<()>().await;
}

/// Writes valid records. Returns the machines of the author and replicas of those that are saved.
pub(super) async fn write_ordinary_records(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    record_count: usize,
) -> BTreeSet<MachineIndex> {
    let records = (0..record_count).map(|_| sign_record(cluster, draw_past_offset_us(cluster)));
    write_records(cluster, peer, records.collect()).await.0
}

/// Writes a batch of valid records through a random peer, and returns their IDs.
pub(super) async fn write_random_batch(cluster: &Cluster<'_>) -> Vec<RecordId> {
    let peer = cluster.choose_online_peer().await;
    write_large_records(
        cluster,
        &peer,
        BATCH_RECORD_COUNT,
        cluster.draw_number(16..500),
    )
    .await
}

/// Writes valid records with `payload_bytes` each in one request, and returns their IDs.
pub(super) async fn write_large_records(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    record_count: usize,
    payload_bytes: usize,
) -> Vec<RecordId> {
    let sign_record = |_| sign_payload(cluster, draw_past_offset_us(cluster), payload_bytes);
    let records = Vec::from_iter((0..record_count).map(sign_record));
    let ids = Vec::from_iter(
        records
            .iter()
            .map(|record| RecordId::from_record_bytes(record)),
    );
    write_with_retries(cluster, peer, records, MAX_BATCH_RETRY_COUNT).await;
    ids
}

/// Writes valid records in one request. Returns its latency if any of them is saved.
pub(super) async fn measure_write(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    record_count: u16,
) -> Option<Duration> {
    let records = (0..record_count).map(|_| sign_record(cluster, draw_past_offset_us(cluster)));
    let (machines, latency) = write_records(cluster, peer, records.collect()).await;
    latency.filter(|_| !machines.is_empty())
}

/// Measures on the peer's runtime, because a sharded simulation delays the response.
async fn measure_latency<T>(request: impl Future<Output = T>) -> (T, Duration) {
    let started_at = Instant::now();
    (request.await, started_at.elapsed())
}

/// Reads a saved record or, in a tenth of the calls, one that was never written.
pub(super) async fn read_random_record(cluster: &Cluster<'_>, peer: &SimulatedPeer) {
    let saved_write = cluster.choose_item(&cluster.client_state.borrow().saved_writes);
    let id = match saved_write.filter(|_| cluster.draw_bool(0.9)) {
        Some((id, _)) => id,
        None => RecordId(cluster.simulation.with_rng(|rng| rng.random())),
    };
    read_record(cluster, peer, id).await;
}

fn hash_records(records: &[lumen_core::Record]) -> Vec<RecordId> {
    Vec::from_iter(
        records
            .iter()
            .map(|it| RecordId::from_record_bytes(it.bytes())),
    )
}

/// Reads `id` through `peer`. Returns the latency if the result is a record or a confirmed absence.
pub(super) async fn read_record(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    id: RecordId,
) -> Option<Duration> {
    let (peer_id, started_at) = (peer.peer_id(), cluster.simulation.get_true_time());
    let (response, latency) = peer
        .call_peer(async move |peer| measure_latency(peer.find_record(id)).await)
        .await
        .unzip();
    let outcome = match response {
        Some(Ok(found)) if found.is_confirmed => ReadOutcome::Found(found.record.bytes().to_vec()),
        Some(Ok(found)) => ReadOutcome::Unconfirmed(found.record.bytes().to_vec()),
        Some(Err(ReadError::NotFound)) => ReadOutcome::NotFound,
        Some(Err(ReadError::Withdrawn(records))) => ReadOutcome::Withdrawn(hash_records(&records)),
        Some(Err(ReadError::UnconfirmedWithdrawal(records))) => {
            ReadOutcome::UnconfirmedWithdrawal(hash_records(&records))
        }
        _ => ReadOutcome::Unavailable,
    };
    let is_available = outcome != ReadOutcome::Unavailable;
    cluster.simulation.record_observation(Observation::Read {
        peer_id,
        started_at,
        id,
        outcome,
    });
    latency.filter(|_| is_available)
}

/// Asks the online authors about their unresolved writes. Returns how many are still pending.
/// To keep the history short, it gets those only if `records_pending_writes`.
pub(super) async fn query_unresolved_writes(
    cluster: &Cluster<'_>,
    records_pending_writes: bool,
) -> usize {
    let mut pending_count = 0;
    let unresolved_writes = cluster.client_state.borrow().unresolved_writes.clone();
    let query_write = async |(id, peer_id)| {
        let peer = cluster.simulation.find_peer(peer_id)?;
        let response = peer.call_peer(async move |peer| peer.get_write_result(id).await);
        Some((id, peer_id, response.await?.ok()?))
    };
    // Each call into a shard takes up to 40 ms.
    let is_sharded = cluster.simulation.network().is_sharded();
    let queries = futures::stream::iter(unresolved_writes).map(query_write);
    let mut responses = queries.buffered(if is_sharded { usize::MAX } else { 1 });
    while let Some(response) = responses.next().await {
        let Some((id, peer_id, result)) = response else {
            continue;
        };
        let outcome = convert_write_result(result.as_ref());
        if matches!(outcome, WriteOutcome::Pending(_)) {
            pending_count += 1;
            if !records_pending_writes {
                continue;
            }
        } else if (cluster.client_state.borrow_mut().unresolved_writes)
            .remove(&id)
            .is_none()
        {
            // A concurrent query has resolved it.
            continue;
        }
        // The peer may have stored the unmatched form of a retraction.
        let id = result.map_or(id, |it| it.stored_id);
        if let WriteOutcome::Saved(replica_ids) = &outcome {
            register_save(
                cluster,
                id,
                peer_id,
                replica_ids,
                &mut DurableStores::default(),
            );
        }
        cluster
            .simulation
            .record_observation(Observation::WriteQueried {
                peer_id,
                id,
                outcome,
            });
    }
    pending_count
}

/// Records a write as canceled if the end of a phase cancels its client.
struct UnansweredWrite<'a> {
    simulation: &'a Simulation,
    peer_id: PeerId,
    started_at: Timestamp,
    records: Vec<Bytes>,
}

impl Drop for UnansweredWrite<'_> {
    fn drop(&mut self) {
        for record in self.records.drain(..) {
            self.simulation.record_observation(Observation::Write {
                peer_id: self.peer_id,
                started_at: self.started_at,
                record: record.into(),
                outcome: WriteOutcome::Canceled,
            });
        }
    }
}

pub(super) async fn write_records(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    records: Vec<Bytes>,
) -> (BTreeSet<MachineIndex>, Option<Duration>) {
    write_with_retries(cluster, peer, records, 0).await
}

/// Repeats a request that is refused as overloaded up to `retry_count` times, a second apart.
async fn write_with_retries(
    cluster: &Cluster<'_>,
    peer: &SimulatedPeer,
    records: Vec<Bytes>,
    retry_count: usize,
) -> (BTreeSet<MachineIndex>, Option<Duration>) {
    let (peer_id, started_at) = (peer.peer_id(), cluster.simulation.get_true_time());
    let (request, initial_neighbor_ids) = (records.clone(), list_neighbor_ids(peer));
    let mut unanswered_write = UnansweredWrite {
        simulation: cluster.simulation,
        peer_id,
        started_at,
        records,
    };
    let (response, latency) = peer
        .call_peer(async move |peer| {
            let send_request =
                || measure_latency(peer.write_records(request.clone(), WRITE_TIMEOUT));
            for _ in 0..retry_count {
                match send_request().await {
                    (Err(WriteError::Overloaded { .. }), _) => sleep(Duration::from_secs(1)).await,
                    response => return response,
                }
            }
            send_request().await
        })
        .await
        .unzip();
    let records = std::mem::take(&mut unanswered_write.records);
    let results = response.and_then(Result::ok).unwrap_or_default();
    if latency >= Some(WRITE_TIMEOUT) {
        record_unreachable_ring(cluster, peer);
        let mut neighbor_ids = list_neighbor_ids(peer);
        neighbor_ids.retain(|id| initial_neighbor_ids.contains(id));
        (cluster.simulation).record_observation(Observation::NeighborsKept {
            peer_id,
            neighbor_ids,
        });
    }
    let (mut machines, mut stores) = (BTreeSet::new(), DurableStores::default());
    for (index, mut record) in records.into_iter().enumerate() {
        // The history has the form of a retraction that the peer has stored.
        if let Some(unmatched) = convert_retraction(&record, UNMATCHED_RETRACTION_VERSION)
            && (results.get(index)).is_some_and(|it| it.stored_id != it.id)
        {
            record = unmatched;
        }
        let (id, outcome) = (
            RecordId::from_record_bytes(&record),
            convert_write_result(results.get(index)),
        );
        match &outcome {
            WriteOutcome::Saved(replica_ids) => machines.extend(register_save(
                cluster,
                id,
                peer_id,
                replica_ids,
                &mut stores,
            )),
            WriteOutcome::Pending(_) | WriteOutcome::Failed
                if is_admissible(&record, started_at) =>
            {
                cluster
                    .client_state
                    .borrow_mut()
                    .unresolved_writes
                    .insert(id, peer_id);
            }
            _ => {}
        }
        if matches!(&outcome, WriteOutcome::Pending(ids) if ids.len() >= REQUIRED_MACHINE_COUNT - 1)
        {
            cluster.observer.inspect_pending_write(id, &mut stores);
        }
        cluster.simulation.record_observation(Observation::Write {
            peer_id,
            started_at,
            record: record.into(),
            outcome,
        });
    }
    (machines, latency)
}

fn list_neighbor_ids(peer: &SimulatedPeer) -> Vec<PeerId> {
    let neighbors = peer.is_online().then(|| peer.peer().get_neighbors());
    Vec::from_iter(neighbors.iter().flatten().map(|it| it.peer_id()))
}

/// Inspects the disks of a newly saved record and returns their machines.
fn register_save(
    cluster: &Cluster<'_>,
    id: RecordId,
    author_id: PeerId,
    replica_ids: &[PeerId],
    stores: &mut DurableStores,
) -> Vec<MachineIndex> {
    cluster
        .client_state
        .borrow_mut()
        .saved_writes
        .push((id, author_id));
    let peers: Vec<_> = replica_ids
        .iter()
        .chain([&author_id])
        .filter_map(|peer_id| cluster.simulation.find_peer(*peer_id))
        .collect();
    cluster.observer.inspect_save(id, &peers, stores);
    peers.iter().map(SimulatedPeer::machine).collect()
}

fn convert_write_result(result: Option<&PeerWriteResult>) -> WriteOutcome {
    let Some(PeerWriteResult {
        status, replicas, ..
    }) = result
    else {
        return WriteOutcome::Failed;
    };
    let replica_ids = replicas.iter().map(|replica| replica.peer_id).collect();
    match status {
        PeerWriteStatus::Saved => WriteOutcome::Saved(replica_ids),
        PeerWriteStatus::Pending => WriteOutcome::Pending(replica_ids),
        PeerWriteStatus::Lost => WriteOutcome::Failed,
        PeerWriteStatus::Refused(error) => WriteOutcome::Refused(error.code().into()),
    }
}

fn is_admissible(record: &Bytes, true_time: Timestamp) -> bool {
    VerifiedRecord::verify(record.clone())
        .is_ok_and(|record| record.timestamp() <= true_time.saturating_add(MAX_FUTURE_OFFSET))
}

pub(super) fn draw_zipf_index(cluster: &Cluster<'_>, item_count: usize) -> usize {
    ((item_count + 1) as f64).powf(cluster.draw_number(0.0..1.0)) as usize - 1
}

pub(super) fn draw_author(cluster: &Cluster<'_>) -> PublicKey {
    cluster.client_state.borrow().author_keys[draw_zipf_index(cluster, AUTHOR_COUNT)].public_key()
}

/// A fifth of the records are late uploads, from an hour to 80 years old.
pub(super) fn draw_past_offset_us(cluster: &Cluster<'_>) -> i64 {
    let age_hours = if cluster.draw_bool(0.2) {
        700_000_f64.powf(cluster.draw_number(0.0..1.0))
    } else {
        0.0
    };
    -(age_hours * 3600.0) as i64 * SECOND_US
}

/// About one record in six is forged, truncated, or on either side of the timestamp limit.
fn create_any_record(cluster: &Cluster<'_>) -> Bytes {
    match cluster.draw_number(0..100) {
        0..3 => {
            let mut bytes = sign_record(cluster, 0).to_vec();
            let offset = bytes.len() - cluster.draw_number(1..=80);
            bytes[offset] ^= 1;
            bytes.into()
        }
        3 => sign_record(cluster, 0).slice(..cluster.draw_number(60..100)),
        4..9 => sign_record(cluster, 299 * SECOND_US),
        9..14 => sign_record(cluster, 301 * SECOND_US),
        14..17 => sign_record(cluster, cluster.draw_number(600..4000) * SECOND_US),
        _ => sign_record(cluster, draw_past_offset_us(cluster)),
    }
}

fn sign_record(cluster: &Cluster<'_>, offset_us: i64) -> Bytes {
    let max_payload_bytes = if cluster.draw_bool(0.003) {
        MAX_PAYLOAD_BYTES
    } else {
        500
    };
    sign_payload(
        cluster,
        offset_us,
        cluster.draw_number(16..=max_payload_bytes),
    )
}

pub(super) fn sign_payload(cluster: &Cluster<'_>, offset_us: i64, payload_bytes: usize) -> Bytes {
    let mut payload = vec![0; payload_bytes];
    cluster
        .simulation
        .with_rng(|rng| rng.fill_bytes(&mut payload));
    add_category(&mut payload);
    let key = &cluster.client_state.borrow().author_keys[draw_zipf_index(cluster, AUTHOR_COUNT)];
    let timestamp = Timestamp(cluster.simulation.get_true_time().0 + offset_us);
    VerifiedRecord::sign(key, timestamp, &payload)
        .expect("the payload is within the limit")
        .bytes()
        .clone()
}
