//! Clients that withdraw records, forge retractions and repeat imports, and the search for erased bytes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lumen_core::{Record, RecordId, Retraction, VerifiedRecord};
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::cluster::Cluster;
use super::workload::{draw_past_offset_us, read_record, sign_payload, write_records};
use crate::SimulatedPeer;
use crate::checker::{CONVERGENCE_DEADLINE, Observation};

const ARCHIVED_TARGET_COUNT: usize = 12;
const NEW_TARGET_COUNT: usize = 12;
/// The targets that are never written, and get only a retraction by another key.
const ABSENT_TARGET_COUNT: usize = 6;
/// The requests that follow the first retraction of a target.
const LATER_REQUEST_COUNT: usize = 6;
const SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// The end of a payload has this many random bytes.
const PATTERN_BYTES: usize = 24;

/// A record to withdraw, and the peer that has taken it.
pub(super) type RetractionTarget = (Record, SimulatedPeer);

fn create_target(cluster: &Cluster<'_>) -> Record {
    let bytes = sign_payload(
        cluster,
        draw_past_offset_us(cluster),
        cluster.draw_number(64..1200),
    );
    Record::decode(bytes).expect("the record is valid")
}

/// Writes the targets that reach all their holders before the faults.
pub(super) async fn write_archived_targets(cluster: &Cluster<'_>) -> Vec<RetractionTarget> {
    let write_target = async |_| {
        let (record, peer) = (create_target(cluster), cluster.choose_online_peer().await);
        write_records(cluster, &peer, vec![record.bytes().clone()]).await;
        (record, peer)
    };
    join_all((0..ARCHIVED_TARGET_COUNT).map(write_target)).await
}

/// Withdraws `targets` and some new records, and forges retractions, at random times within `duration`.
pub(super) async fn run_load(
    cluster: &Cluster<'_>,
    targets: Vec<RetractionTarget>,
    duration: Duration,
) {
    let forge_retraction = async |record: Record| {
        sleep(duration.mul_f64(cluster.draw_number(0.0..1.0))).await;
        let (peer, retraction) = (
            cluster.choose_online_peer().await,
            sign_retraction(cluster, &record, false),
        );
        write_if_online(cluster, &peer, retraction.bytes().clone()).await;
        read_record(cluster, &cluster.choose_online_peer().await, record.id()).await;
    };
    let absent_records = (0..ABSENT_TARGET_COUNT).map(|_| create_target(cluster));
    let records = targets.iter().map(|it| it.0.clone()).chain(absent_records);
    let forgeries = join_all(records.map(forge_retraction));
    tokio::join!(biased; withdraw_records(cluster, targets, duration), forgeries);
}

async fn withdraw_records(
    cluster: &Cluster<'_>,
    targets: Vec<RetractionTarget>,
    duration: Duration,
) {
    let withdraw_record = async |target: Option<RetractionTarget>| {
        let delay = duration.mul_f64(cluster.draw_number(0.0..1.0));
        sleep(delay).await;
        let is_new = target.is_none();
        let (record, writer) = match target {
            Some(target) => target,
            None => (create_target(cluster), cluster.choose_online_peer().await),
        };
        // The retraction arrives before, during or after the write, which may also never happen.
        let write_target = async {
            if is_new && cluster.draw_bool(0.9) {
                cluster.sleep_randomly(0.01..3.0).await;
                write_if_online(cluster, &writer, record.bytes().clone()).await;
            }
        };
        let write_retraction = async {
            cluster.sleep_randomly(0.01..10.0).await;
            let peer = match writer.is_online() && cluster.draw_bool(0.7) {
                true => writer.clone(),
                false => cluster.choose_online_peer().await,
            };
            let retraction = sign_retraction(cluster, &record, cluster.draw_bool(0.8));
            write_if_online(cluster, &peer, retraction.bytes().clone()).await;
            retraction
        };
        let ((), retraction) = tokio::join!(biased; write_target, write_retraction);
        let send_request = async |_| {
            sleep((duration - delay).mul_f64(cluster.draw_number(0.0..1.0_f64).powi(3))).await;
            send_later_request(cluster, &record, &retraction).await;
        };
        join_all((0..LATER_REQUEST_COUNT).map(send_request)).await;
    };
    let new_targets = std::iter::repeat_n(None, NEW_TARGET_COUNT);
    join_all(
        targets
            .into_iter()
            .map(Some)
            .chain(new_targets)
            .map(withdraw_record),
    )
    .await;
}

async fn send_later_request(cluster: &Cluster<'_>, record: &Record, retraction: &Record) {
    let peer = cluster.choose_online_peer().await;
    let is_saved =
        (cluster.client_state.borrow().saved_writes.iter()).any(|it| it.0 == record.id());
    let request = match cluster.draw_number(0..12) {
        0 | 1 if is_saved => record.clone(),
        2 => sign_retraction(cluster, record, true),
        3 => sign_retraction(cluster, record, false),
        4 => sign_retraction(cluster, retraction, true),
        _ => {
            read_record(cluster, &peer, record.id()).await;
            return;
        }
    };
    write_if_online(cluster, &peer, request.bytes().clone()).await;
}

async fn write_if_online(cluster: &Cluster<'_>, peer: &SimulatedPeer, record: Bytes) {
    if peer.is_online() {
        write_records(cluster, peer, vec![record]).await;
    }
}

/// Signs with the key of the target's author or with another, and tells the observer. A successor makes
/// it distinct, so only the first retraction of a target can lack one.
fn sign_retraction(cluster: &Cluster<'_>, target: &Record, is_by_author: bool) -> Record {
    let keys = &cluster.client_state.borrow().author_keys;
    let key = keys
        .iter()
        .find(|key| (key.public_key() == target.author()) == is_by_author);
    let mut targets = cluster.observer.targets.borrow_mut();
    let has_successor = targets.contains_key(&target.id()) || cluster.draw_bool(0.5);
    let retraction = Retraction {
        target: target.id(),
        successor: has_successor.then(|| RecordId(cluster.simulation.with_rng(|rng| rng.random()))),
    };
    let record = VerifiedRecord::sign_retraction(
        key.expect("the workload has such a key"),
        target.timestamp(),
        retraction,
    );
    let (_, ids) = targets
        .entry(target.id())
        .or_insert((target.clone(), Vec::new()));
    ids.extend((is_by_author && target.retraction().is_none()).then(|| record.id()));
    record.into_record()
}

/// Records the withdrawn payloads on each online disk. Returns whether there are any.
fn search_disks(cluster: &Cluster<'_>) -> bool {
    let mut is_found = false;
    for peer in cluster.simulation.get_online_peers() {
        let (targets, disk) = (cluster.observer.targets.borrow(), peer.disk());
        let ids = Vec::from_iter(targets.values().filter_map(|(record, retraction_ids)| {
            let pattern = record.payload().last_chunk::<PATTERN_BYTES>()?;
            (!retraction_ids.is_empty() && disk.contains_bytes(pattern)).then(|| record.id())
        }));
        if !ids.is_empty() {
            is_found = true;
            let peer_id = peer.peer_id();
            (cluster.simulation).record_observation(Observation::BytesFound { peer_id, ids });
        }
    }
    is_found
}

/// Never returns.
pub(super) async fn search_disks_periodically(cluster: &Cluster<'_>) {
    loop {
        sleep(CONVERGENCE_DEADLINE / 4).await;
        search_disks(cluster);
    }
}

/// Waits until no online disk has a withdrawn payload, or each is overdue, and reads every target.
pub(super) async fn wait_for_erasure(cluster: &Cluster<'_>) {
    let searching = async {
        while search_disks(cluster) {
            sleep(SEARCH_INTERVAL).await;
        }
    };
    let ids = Vec::from_iter(cluster.observer.targets.borrow().keys().copied());
    let _ = timeout(CONVERGENCE_DEADLINE + 2 * SEARCH_INTERVAL, searching).await;
    let read_id = async |id| read_record(cluster, &cluster.choose_online_peer().await, id).await;
    join_all(ids.into_iter().map(read_id)).await;
}
