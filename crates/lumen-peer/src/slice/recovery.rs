//! Advances the chunks for which no neighbor is complete, as after a restart of the whole network.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use lumen_core::{Address, AddressRange, Chunk, ChunkState, PeerId, Timestamp};
use tokio::time::{Instant, sleep};

use super::SliceVersion;
use super::holder_set::HolderHistory;
use super::observations::ObservationTimes;
use super::protocol::request_history;
use crate::membership::{Neighborhood, PeerRecord};
use crate::node::Node;
use crate::replication::{RoundKind, run_round};
use lumen_core::ranges::{
    iter_acknowledging_ranges, iter_complete_ranges, split_at_boundaries, subtract_ranges,
};

/// How often an incomplete slice is checked for ranges without a complete holder.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(45);
/// How long a chunk is `partial` before a majority of the holder set suffices.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a chunk is `partial`, summed over restarts, before it becomes complete without a quorum.
const LOSS_TIMEOUT: Duration = Duration::from_hours(24);
const MAX_CONCURRENT_HOLDERS: usize = 16;
/// A saved write has 3 replicas, which may be `partial` and thus in no holder set.
const MAX_UNRECONCILED_HOLDER_COUNT: usize = 2;
/// How long a round counts: beyond [`MAJORITY_TIMEOUT`], but within the 10 minutes after which a
/// complete holder must have a saved record.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(240);

/// The successful rounds of consecutive attempts. Every holder of a range recovers at the same time,
/// so repeating them can saturate the machines, and then no single attempt reaches a quorum.
struct Evidence {
    /// From before the first round.
    version: SliceVersion,
    started_at: Instant,
    epoch: u64,
    ranges: Vec<AddressRange>,
    reports: BTreeMap<PeerId, StoreReport>,
}

impl Evidence {
    fn new(node: &Node, epoch: u64, ranges: Vec<AddressRange>) -> Self {
        Self {
            version: node.slice.get_version(),
            started_at: Instant::now(),
            epoch,
            ranges,
            reports: BTreeMap::new(),
        }
    }

    fn is_valid_for(&self, epoch: u64, ranges: &[AddressRange]) -> bool {
        let is_covered =
            |range: &AddressRange| self.ranges.iter().any(|own| own.contains_range(*range));
        self.epoch == epoch
            && self.started_at.elapsed() < EVIDENCE_LIFETIME
            && ranges.iter().all(is_covered)
    }
}

/// What one store contributed to an attempt.
#[derive(Clone)]
struct StoreReport {
    reconciled_ranges: Vec<AddressRange>,
    history: HolderHistory,
    observation_times: ObservationTimes,
}

/// How much of the newest recorded holder set an attempt reconciled with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Quorum {
    None,
    Majority,
    All,
}

pub(super) async fn run_recovery_loop(node: Arc<Node>) {
    let mut slice_changes = node.slice.watch_slice();
    let mut retry_interval = POLL_INTERVAL;
    let mut attempted_at = Instant::now();
    let mut evidence: Option<Evidence> = None;
    loop {
        let _ = slice_changes
            .wait_for(|slice| {
                slice
                    .chunks()
                    .iter()
                    .any(|chunk| chunk.state < ChunkState::Complete)
            })
            .await;
        sleep(POLL_INTERVAL).await;
        let neighborhood = node.membership.get_neighborhood();
        let slice = node.slice.get_slice();
        let slices = neighborhood
            .neighbors
            .iter()
            .map(|peer| &peer.slice)
            .chain([&slice]);
        let ranges = subtract_ranges(
            slice.range().split_at_zero().collect(),
            slices.flat_map(|slice| iter_complete_ranges(slice.chunks())),
        );
        if neighborhood.is_merging {
            retry_interval = POLL_INTERVAL;
        }
        let syncing_ranges =
            subtract_ranges(ranges.clone(), iter_acknowledging_ranges(slice.chunks()));
        if syncing_ranges == ranges {
            retry_interval = POLL_INTERVAL;
            evidence = None;
        } else if neighborhood.is_known && !syncing_ranges.is_empty() {
            // A cut-off group grows in many steps, which must not repeat the earlier rounds.
            let evidence =
                evidence.insert(Evidence::new(&node, neighborhood.epoch, syncing_ranges));
            Box::pin(recover_ranges(
                &node,
                &neighborhood,
                evidence,
                Instant::now(),
            ))
            .await;
            continue;
        }
        evidence.take_if(|evidence| {
            ranges.is_empty() || !evidence.is_valid_for(neighborhood.epoch, &ranges)
        });
        if neighborhood.is_known
            && !ranges.is_empty()
            && (attempted_at.elapsed() >= retry_interval
                || has_majority_timeout_expired(&node, attempted_at))
        {
            let evidence = evidence
                .get_or_insert_with(|| Evidence::new(&node, neighborhood.epoch, Vec::new()));
            evidence.ranges = ranges;
            Box::pin(recover_ranges(&node, &neighborhood, evidence, attempted_at)).await;
            attempted_at = Instant::now();
            retry_interval = MAX_RETRY_INTERVAL.min(retry_interval * 2);
        }
    }
}

/// Whether the [`MAJORITY_TIMEOUT`] of a chunk has expired after `time`.
fn has_majority_timeout_expired(node: &Node, time: Instant) -> bool {
    let chunks = node.slice.lock_state().chunks.list_incomplete_chunks();
    chunks.into_iter().any(|(chunk, entered_at)| {
        chunk.state == ChunkState::Partial
            && (time..=Instant::now()).contains(&(entered_at + MAJORITY_TIMEOUT))
    })
}

async fn recover_ranges(
    node: &Arc<Node>,
    neighborhood: &Neighborhood,
    evidence: &mut Evidence,
    previous_attempt_at: Instant,
) {
    let (version, ranges) = (evidence.version, &evidence.ranges);
    node.membership.wait_for_network_time().await;
    let attempts: Vec<_> = neighborhood
        .neighbors
        .iter()
        .filter(|peer| !evidence.reports.contains_key(&peer.peer_id()))
        .map(|peer| reconcile_with_holder(node, peer, ranges))
        .collect();
    evidence.reports.extend(collect_reports(attempts).await);
    let mut reports = evidence.reports.clone();

    let own_report = StoreReport::new(ranges.to_vec(), node.slice.lock_state().clone_history());
    reports.insert(node.identity.peer_key.peer_id(), own_report);
    add_former_holders(node, ranges, &mut reports).await;

    let unreconciled_ranges =
        list_unreconciled_ranges(&node.membership.get_neighborhood(), &reports);
    let mut state = node.slice.lock_state();
    let mut promotions = Vec::new();
    for (chunk, entered_at) in state.chunks.list_incomplete_chunks() {
        let partial_duration = if chunk.state == ChunkState::Partial {
            entered_at.elapsed()
        } else {
            Duration::ZERO
        };
        // The last bound leaves out a suspend or a time without neighbors.
        let added_duration = partial_duration
            .min(previous_attempt_at.elapsed())
            .min(2 * MAX_RETRY_INTERVAL);
        let partial_seconds = state.persisted.partial_seconds.clone();
        let timed_ranges = partial_seconds
            .iter_range(chunk.range)
            .map(|(range, _)| range);
        let parts = split_at_boundaries(
            chunk.range,
            reports
                .values()
                .flat_map(StoreReport::iter_ranges)
                .chain(timed_ranges)
                .chain(unreconciled_ranges.iter().copied()),
        );
        for range in parts
            .into_iter()
            .filter(|part| ranges.iter().any(|range| range.overlaps(*part)))
        {
            let earlier_seconds = partial_seconds.get(range.start()).unwrap_or(&0);
            let total_seconds = earlier_seconds.saturating_add(added_duration.as_secs() as u32);
            state.persisted.partial_seconds.insert(range, total_seconds);
            let unreconciled = unreconciled_ranges
                .iter()
                .filter(|other| other.overlaps(range));
            let quorum = match unreconciled.count() {
                ..=MAX_UNRECONCILED_HOLDER_COUNT => evaluate_quorum(&reports, range.start()),
                _ => Quorum::None,
            };
            let new_state = match quorum {
                Quorum::All => ChunkState::Complete,
                Quorum::Majority if partial_duration >= MAJORITY_TIMEOUT => ChunkState::Complete,
                _ if partial_duration >= MAJORITY_TIMEOUT
                    && u64::from(total_seconds) >= LOSS_TIMEOUT.as_secs() =>
                {
                    tracing::warn!(
                        ?range,
                        "no majority of this range's holders was found for 24 hours; records may be lost"
                    );
                    state.has_possible_loss = true;
                    ChunkState::Complete
                }
                _ => ChunkState::Partial,
            };
            if new_state == ChunkState::Complete {
                let held_at = find_latest_holder_time(&reports, range.start());
                if (reports.values()).any(|report| report.is_intact_at(range.start(), held_at)) {
                    state.record_found_history(range);
                } else {
                    state.record_missing_history(range, held_at);
                }
            }
            promotions.push(Chunk {
                range,
                state: new_state,
            });
        }
    }
    drop(state);
    node.slice.promote_chunks(promotions, version, version.time);
}

/// For each neighbor, the parts of its slice that no round has covered.
fn list_unreconciled_ranges(
    neighborhood: &Neighborhood,
    reports: &BTreeMap<PeerId, StoreReport>,
) -> Vec<AddressRange> {
    let list_ranges = |peer: &Arc<PeerRecord>| {
        let report = reports.get(&peer.peer_id()).into_iter();
        subtract_ranges(
            peer.slice.range().split_at_zero().collect(),
            report.flat_map(|report| &report.reconciled_ranges).copied(),
        )
    };
    neighborhood
        .neighbors
        .iter()
        .flat_map(list_ranges)
        .collect()
}

async fn collect_reports(
    attempts: Vec<impl Future<Output = Option<(PeerId, StoreReport)>>>,
) -> BTreeMap<PeerId, StoreReport> {
    stream::iter(attempts)
        .buffer_unordered(MAX_CONCURRENT_HOLDERS)
        .filter_map(std::future::ready)
        .collect()
        .await
}

/// Adds the recorded holders that are online neighbors but no longer cover the ranges, so that one
/// that has released them does not count as missing.
async fn add_former_holders(
    node: &Node,
    ranges: &[AddressRange],
    reports: &mut BTreeMap<PeerId, StoreReport>,
) {
    let holder_sets = reports
        .values()
        .flat_map(|report| report.history.iter_range(AddressRange::FULL));
    let recorded_ids: BTreeSet<PeerId> = holder_sets
        .flat_map(|(_, set)| &set.holders)
        .filter(|holder| {
            ranges
                .iter()
                .any(|range| range.overlaps(holder.complete_range))
        })
        .map(|holder| holder.peer_id)
        .collect();
    let neighborhood = node.membership.get_neighborhood();
    let mut attempts = Vec::new();
    for peer in &neighborhood.neighbors {
        if recorded_ids.contains(&peer.peer_id()) && !reports.contains_key(&peer.peer_id()) {
            attempts.push(async move {
                let history = request_history(node, &peer.address, ranges).await.ok()?;
                Some((peer.peer_id(), StoreReport::new(Vec::new(), history)))
            });
        }
    }
    reports.extend(collect_reports(attempts).await);
}

async fn reconcile_with_holder(
    node: &Arc<Node>,
    peer: &PeerRecord,
    ranges: &[AddressRange],
) -> Option<(PeerId, StoreReport)> {
    let version = node.slice.get_version();
    let mut reconciled_ranges = Vec::new();
    let mut round_ranges = ranges.to_vec();
    round_ranges.retain(|range| range.overlaps(peer.slice.range()));
    // One round serves all ranges, unless it would fetch the same records as a catch-up.
    let slice = node.slice.get_slice();
    if round_ranges.len() > 1 && slice.get_lowest_state(slice.range()) > Some(ChunkState::Syncing) {
        round_ranges = vec![slice.range()];
    }
    for range in round_ranges {
        let outcome = run_round(&node.replication, peer, range, RoundKind::Full)
            .await
            .ok()?;
        node.slice.get_reconciliation_time(version, &outcome)?;
        reconciled_ranges.extend(outcome.remote_chunks.iter().map(|chunk| chunk.range));
    }
    reconciled_ranges.first()?;
    // The history is requested last, so a store that was lost meanwhile does not count as intact.
    let history = request_history(node, &peer.address, ranges).await.ok()?;
    Some((peer.peer_id(), StoreReport::new(reconciled_ranges, history)))
}

impl StoreReport {
    fn new(
        reconciled_ranges: Vec<AddressRange>,
        (history, observation_times): (HolderHistory, ObservationTimes),
    ) -> Self {
        Self {
            reconciled_ranges,
            history,
            observation_times,
        }
    }

    fn is_reconciled_at(&self, address: Address) -> bool {
        self.reconciled_ranges
            .iter()
            .any(|range| range.contains(address))
    }

    /// Whether the store was reconciled at `address`, and was still complete there at `held_at`.
    fn is_intact_at(&self, address: Address, held_at: Timestamp) -> bool {
        self.is_reconciled_at(address)
            && (self.history.get(address)).is_some_and(|set| !set.is_outdated(held_at))
    }

    /// Every range at whose ends the result of [`evaluate_quorum`] can change.
    fn iter_ranges(&self) -> impl Iterator<Item = AddressRange> {
        let history_ranges =
            self.history
                .iter_range(AddressRange::FULL)
                .flat_map(|(range, set)| {
                    set.holders
                        .iter()
                        .map(|holder| holder.complete_range)
                        .chain([range])
                });
        let observed = self.observation_times.iter_range(AddressRange::FULL);
        history_ranges
            .chain(observed.map(|(range, _)| range))
            .chain(self.reconciled_ranges.iter().copied())
    }
}

/// The latest network time at which any store knew a complete holder of `address`.
fn find_latest_holder_time(reports: &BTreeMap<PeerId, StoreReport>, address: Address) -> Timestamp {
    let get_time = |report: &StoreReport| {
        let recorded_at = report.history.get(address).map(|set| set.recorded_at);
        recorded_at.max(report.observation_times.get(address).copied())
    };
    (reports.values().filter_map(get_time).max()).unwrap_or(Timestamp::MIN)
}

/// A member of the holder set that has lost its store, has an outdated one or has released the
/// address is not counted. A release suggests newer holders, so it rules out [`Quorum::All`] and the
/// search goes on.
fn evaluate_quorum(reports: &BTreeMap<PeerId, StoreReport>, address: Address) -> Quorum {
    let holder_sets = reports
        .values()
        .filter_map(|report| report.history.get(address));
    let Some(newest_set) = holder_sets.max_by_key(|set| set.recorded_at) else {
        return Quorum::None;
    };
    let held_at = find_latest_holder_time(reports, address);
    let (mut intact_count, mut missing_count, mut released_count) = (0, 0, 0);
    for holder in newest_set.iter_holders_at(address) {
        let Some(report) = reports.get(&holder.peer_id) else {
            missing_count += 1;
            continue;
        };
        let is_reconciled = report.is_reconciled_at(address);
        match (report.history.get(address).is_some(), is_reconciled) {
            _ if report.is_intact_at(address, held_at) => intact_count += 1,
            (true, false) => missing_count += 1,
            (_, true) => {}
            (false, false) => released_count += 1,
        }
    }
    match (intact_count > missing_count, missing_count + released_count) {
        (false, _) => Quorum::None,
        (true, 0) => Quorum::All,
        (true, _) => Quorum::Majority,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::slice::holder_set::{Holder, HolderSet};

    /// Each store is `(peer, recorded_at, holder set)`; an empty set means a lost store.
    fn evaluate_stores(stores: &[(u8, i64, &[u8])]) -> Quorum {
        let reports = stores.iter().map(|&(peer, recorded_at, members)| {
            let mut history = HolderHistory::default();
            if !members.is_empty() {
                let holders = members.iter().map(|&member| Holder {
                    peer_id: PeerId([member; 32]),
                    machine_id: member.to_string().into(),
                    complete_range: AddressRange::FULL,
                });
                history.insert(
                    AddressRange::FULL,
                    Arc::new(HolderSet {
                        recorded_at: Timestamp(recorded_at),
                        holders: holders.collect(),
                    }),
                );
            }
            (
                PeerId([peer; 32]),
                StoreReport::new(
                    vec![AddressRange::FULL],
                    (history, ObservationTimes::default()),
                ),
            )
        });
        evaluate_quorum(&reports.collect(), 0)
    }

    #[test]
    fn quorum_counts_intact_stores_of_the_newest_holder_set() {
        assert_eq!(evaluate_stores(&[(1, 0, &[]), (2, 0, &[])]), Quorum::None);
        assert_eq!(evaluate_stores(&[(1, 5, &[1, 2])]), Quorum::None);
        assert_eq!(
            evaluate_stores(&[(1, 5, &[1, 2]), (2, 0, &[])]),
            Quorum::All
        );
        assert_eq!(
            evaluate_stores(&[(1, 5, &[1, 2]), (2, 6, &[1, 2, 3])]),
            Quorum::Majority
        );
        assert_eq!(
            evaluate_stores(&[(1, 5, &[1, 2]), (2, 6, &[2, 3, 4])]),
            Quorum::None
        );
    }
}
