//! `lumen recover`: finds every range without a quorum, and has its holders restart it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use lumen_core::ranges::{RangeSet, subtract_ranges};
use lumen_core::{AddressRange, PeerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::membership::PeerRecord;
use crate::reconfiguration::{Reconfiguration, RecoveryError};
use crate::ring_walk::walk_ring;
use crate::services::Services;
use crate::slice::SliceManager;
use crate::voting::MissingQuorum;
use crate::voting::protocol::{RecoveryStep, Redelivery, VotingRequest};

const MAX_CONCURRENT_RECOVERY_COUNT: usize = 16;
const MAX_CONCURRENT_REDELIVERY_COUNT: usize = 128;
/// This many adjacent peers are in the view of the middle one.
const REDELIVERY_GROUP_SIZE: usize = 24;
/// A request fails at once if its receiver has just died. The retries outlast its time in the view.
const MAX_RETRY_COUNT: usize = 3;
/// How often the steps of a range are run while its holders change or lose records.
const MAX_PASS_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_secs(8);

/// What a recovery of the ring may do.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryOptions {
    /// Only reports what a recovery would abandon.
    pub is_dry_run: bool,
    /// Recovers even if most remembered neighbors are unreachable, or none is remembered.
    pub is_forced: bool,
}

/// The result of a recovery. It serializes to the response of `POST /v1/recover`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecoveryReport {
    /// The ranges that had no quorum, each with the machines whose voters a recovery abandons.
    pub ranges_without_quorum: Vec<MissingQuorum>,
    /// Those of their addresses that have a quorum again.
    pub completed_ranges: Vec<AddressRange>,
    /// Those that could not be recovered, and the ranges that have lost their quorum meanwhile.
    pub failures: Vec<RecoveryFailure>,
    /// Whether most remembered neighbors were unreachable or none was remembered, so that this peer may be on the side that is cut off.
    pub was_partition_suspected: bool,
}

/// A range that may still lack a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecoveryFailure {
    /// The addresses.
    pub range: AddressRange,
    /// The cause.
    pub message: String,
}

/// How far the latest recovery is, in addresses. It serializes to the response of `GET /v1/recover`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecoveryProgress {
    /// The addresses whose voters have been probed. Restarts begin once that is the whole ring.
    pub inspected_length: u64,
    /// Those without a quorum.
    pub missing_length: u64,
    /// Those whose restart has succeeded or failed.
    pub finished_length: u64,
}

/// The refusal of a recovery that is not forced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PartitionSuspected {
    /// Most of the remembered neighbors answer no ping.
    #[error(
        "{unreachable_count} of the {remembered_count} neighbors that this peer remembers are unreachable, \
        so this side of the network may be the one that is cut off"
    )]
    NeighborsUnreachable {
        /// The remembered neighbors that answer no ping.
        unreachable_count: usize,
        /// The voters that this peer has stored for its slice, and itself.
        remembered_count: usize,
    },
    /// The peer has stored neither a voter nor a former holder, as when it is new.
    #[error(
        "this peer remembers no voter, so it cannot tell whether its side of the network is the one that is cut off"
    )]
    NoVoterRemembered,
}

/// Runs one recovery of the ring at a time.
pub(crate) struct RingRecovery {
    services: Arc<Services>,
    slice: Arc<SliceManager>,
    reconfiguration: Arc<Reconfiguration>,
    recovery_lock: tokio::sync::Mutex<()>,
    progress: Mutex<RecoveryProgress>,
}

impl RingRecovery {
    pub fn new(
        services: Arc<Services>,
        slice: Arc<SliceManager>,
        reconfiguration: Arc<Reconfiguration>,
    ) -> Self {
        Self {
            services,
            slice,
            reconfiguration,
            recovery_lock: Default::default(),
            progress: Mutex::default(),
        }
    }

    pub fn get_progress(&self) -> RecoveryProgress {
        *self.progress.lock()
    }

    pub async fn find_missing_quorums(&self) -> Vec<MissingQuorum> {
        self.inspect_ring(&Mutex::default()).await
    }

    /// Has one of `peers` probe the voters of `range`, which are its neighbors. To probe them all itself,
    /// this peer would have to connect to most of the ring.
    async fn is_quorum_confirmed(&self, range: AddressRange, peers: &[Arc<PeerRecord>]) -> bool {
        let known_range = self.services.membership.get_neighborhood().known_range;
        let own_id = self.services.identity.peer_key.peer_id();
        let delegates = (peers.iter()).filter(|it| it.peer_id() != own_id);
        // A public peer takes one round trip less to dial.
        let delegate = delegates.min_by_key(|it| {
            let distance = it.position().abs_diff(range.start());
            (
                !it.slice.range().overlaps(range),
                !it.address.is_public,
                distance,
            )
        });
        let Some(delegate) = delegate.filter(|_| !known_range.contains_range(range)) else {
            return false;
        };
        let request = VotingRequest::HasQuorum(range);
        let response = self.services.voting.send_request(delegate, &request).await;
        response.unwrap_or(false)
    }

    /// Returns ascending ranges. Adjacent ones are joined up to the length of the own known range.
    async fn inspect_ring(&self, progress: &Mutex<RecoveryProgress>) -> Vec<MissingQuorum> {
        let inspect_step = |range: AddressRange, peers: Vec<Arc<PeerRecord>>| async move {
            let missing = match self.is_quorum_confirmed(range, &peers).await {
                true => Vec::new(),
                false => self.reconfiguration.inspect_range(range).await,
            };
            let mut progress = progress.lock();
            progress.inspected_length += range.length();
            progress.missing_length += missing.iter().map(|it| it.range.length()).sum::<u64>();
            missing
        };
        let mut missing = walk_ring(&self.services, inspect_step).await;
        let neighborhood = self.services.membership.get_neighborhood();
        missing.dedup_by(|next, previous| {
            let length = previous.range.length() + next.range.length();
            let is_joined = previous.range.end() == next.range.start()
                && (length <= neighborhood.known_range.length() || !neighborhood.is_known);
            if is_joined {
                previous.range = AddressRange::new(previous.range.start(), length);
                for (machines, further_machines) in [
                    (&mut previous.missing_machines, &mut next.missing_machines),
                    (&mut previous.damaged_machines, &mut next.damaged_machines),
                ] {
                    machines.append(further_machines);
                    machines.sort();
                    machines.dedup();
                }
                previous.missing_holders.append(&mut next.missing_holders);
                previous.missing_holders.sort();
                previous.missing_holders.dedup();
            }
            is_joined
        });
        missing
    }

    pub async fn recover_ring(
        &self,
        options: RecoveryOptions,
    ) -> Result<RecoveryReport, PartitionSuspected> {
        let _guard = self.recovery_lock.lock().await;
        *self.progress.lock() = RecoveryProgress::default();
        let mut report = RecoveryReport {
            ranges_without_quorum: self.inspect_ring(&self.progress).await,
            ..RecoveryReport::default()
        };
        let range_count = report.ranges_without_quorum.len();
        tracing::info!(range_count, "found the ranges without a quorum");
        if range_count == 0 {
            return Ok(report);
        }
        let suspicion = self.check_neighbors().await;
        report.was_partition_suspected = suspicion.is_err();
        if options.is_dry_run {
            return Ok(report);
        } else if !options.is_forced {
            suspicion?;
        }
        let ranges = Vec::from_iter(report.ranges_without_quorum.iter().map(|it| it.range));
        if !self.services.membership.get_neighborhood().is_known {
            let message = "this peer is not part of a ring; its status shows the cause";
            let create_failure = |range| RecoveryFailure {
                range,
                message: message.into(),
            };
            report.failures = ranges.into_iter().map(create_failure).collect();
            return Ok(report);
        }
        let (mut ranges, mut completed_ranges) = (ranges, RangeSet::default());
        for remaining_pass_count in (0..MAX_PASS_COUNT).rev() {
            let results = self.run_pass(std::mem::take(&mut ranges)).await;
            if (results.iter()).any(|it| matches!(it.1, Err(RecoveryError::Network(_)))) {
                sleep(RETRY_DELAY).await;
            }
            for (range, result) in results {
                match result {
                    Ok(()) => completed_ranges.insert(range),
                    Err(error) if error.is_transient() && remaining_pass_count > 0 => {
                        ranges.push(range)
                    }
                    Err(error) => {
                        self.progress.lock().finished_length += range.length();
                        let message = error.to_string();
                        report.failures.push(RecoveryFailure { range, message });
                    }
                }
            }
        }
        // Further voters may have died. The operator has not seen whom their recovery would abandon.
        let failed_ranges = Vec::from_iter(report.failures.iter().map(|it| it.range));
        for range in self.find_lasting_losses(failed_ranges).await {
            completed_ranges.remove(range);
            let message =
                "its voters have lost their quorum during the recovery; a dry run names them"
                    .into();
            report.failures.push(RecoveryFailure { range, message });
        }
        report.completed_ranges = completed_ranges.list_ranges();
        report.failures.sort_by_key(|it| it.range.start());
        Ok(report)
    }

    /// The ranges outside `failed_ranges` that have no quorum, also after a delay in which a change of
    /// their voters can end.
    async fn find_lasting_losses(&self, failed_ranges: Vec<AddressRange>) -> Vec<AddressRange> {
        let find_losses = async || {
            let ranges = (self.find_missing_quorums().await.into_iter()).map(|it| it.range);
            subtract_ranges(ranges.collect(), failed_ranges.iter().copied())
        };
        if find_losses().await.is_empty() {
            return Vec::new();
        }
        sleep(RETRY_DELAY).await;
        find_losses().await
    }

    /// Runs all steps for `ranges`. No restart is repeated without the steps before it, because the holders
    /// may have lost a record that only its author still has.
    async fn run_pass(
        &self,
        ranges: Vec<AddressRange>,
    ) -> Vec<(AddressRange, Result<(), RecoveryError>)> {
        let reconfiguration = &self.reconfiguration;
        let hold_range = |range| {
            (reconfiguration.request_recovery(range, RecoveryStep::Hold)).map(move |it| (range, it))
        };
        let holds = stream::iter(ranges).map(hold_range);
        let mut results: Vec<_> = (holds
            .buffer_unordered(MAX_CONCURRENT_RECOVERY_COUNT)
            .collect())
        .await;
        let held_ranges = Vec::from_iter(results.extract_if(.., |it| it.1.is_ok()).map(|it| it.0));
        let redelivery_errors = &self.request_redeliveries(&held_ranges).await;
        let restart_range = async move |range: AddressRange| {
            if let Some(error) = redelivery_errors.iter().find(|it| it.affects_range(range)) {
                return Err(error.clone());
            }
            reconfiguration
                .request_recovery(range, RecoveryStep::Restart)
                .await?;
            self.progress.lock().finished_length += range.length();
            Ok(())
        };
        let restarts = stream::iter(held_ranges)
            .map(|range| restart_range(range).map(move |result| (range, result)))
            .buffer_unordered(MAX_CONCURRENT_RECOVERY_COUNT);
        results.extend(restarts.collect::<Vec<_>>().await);
        results
    }

    async fn list_online_peers(&self) -> Result<Vec<Arc<PeerRecord>>, RecoveryError> {
        for _ in 0..=MAX_RETRY_COUNT {
            let steps = walk_ring(&self.services, |_, peers| async { vec![peers] }).await;
            if steps.iter().all(|peers| !peers.is_empty()) {
                let mut peers = steps.concat();
                peers.sort_by_key(|peer| (peer.position(), peer.peer_id()));
                peers.dedup_by_key(|peer| peer.peer_id());
                return Ok(peers);
            }
            sleep(RETRY_DELAY).await;
        }
        Err(RecoveryError::RingUnreachable)
    }

    /// Has every online peer of the ring deliver its records in `ranges` to their holders. This peer asks
    /// one peer per group, and then each member of the groups that did not succeed.
    async fn request_redeliveries(&self, ranges: &[AddressRange]) -> Vec<RecoveryError> {
        if ranges.is_empty() {
            return Vec::new();
        }
        let peers = match self.list_online_peers().await {
            Ok(peers) => peers,
            Err(error) => return vec![error],
        };
        let redelivery = &Redelivery {
            ranges: ranges.to_vec(),
            recovery_time: self.services.voting.create_recovery_time(),
            previous_recovery_time: self.services.voting.get_recovery_times().latest,
        };
        let request_group = |group: Vec<Arc<PeerRecord>>| async move {
            let request = (self.reconfiguration).request_group_redelivery(&group, redelivery);
            if request.await { Vec::new() } else { group }
        };
        let groups = Vec::from_iter(peers.chunks(REDELIVERY_GROUP_SIZE).map(<[_]>::to_vec));
        let remaining_peers = (stream::iter(groups).map(request_group))
            .buffer_unordered(MAX_CONCURRENT_REDELIVERY_COUNT)
            .concat()
            .await;
        let (peer_count, remaining_count) = (peers.len(), remaining_peers.len());
        tracing::info!(peer_count, remaining_count, "asked the peers to redeliver");
        let results = stream::iter(remaining_peers)
            .map(|peer| async move {
                self.reconfiguration
                    .request_redelivery(&peer, redelivery)
                    .await
            })
            .buffer_unordered(MAX_CONCURRENT_REDELIVERY_COUNT);
        let results: Vec<_> = results.collect().await;
        results.into_iter().filter_map(Result::err).collect()
    }

    /// Pings the stored voters of the slice. Unlike the view and the contacts, those stay as they were
    /// when the quorum was lost, and earlier churn is not among them.
    async fn check_neighbors(&self) -> Result<(), PartitionSuspected> {
        let (own_id, ledger) = (
            self.services.identity.peer_key.peer_id(),
            self.services.voting.get_ledger(),
        );
        let configurations = (ledger.histories().iter()).flat_map(|it| it.1.iter_configurations());
        let voters = configurations.flat_map(|configuration| configuration.voters());
        let mut peer_ids = BTreeSet::from_iter(voters.map(|voter| voter.peer_id));
        // A slice from a release without voters has only these.
        peer_ids.extend(self.slice.list_last_holders(self.slice.get_slice().range()));
        if peer_ids.is_empty() {
            return Err(PartitionSuspected::NoVoterRemembered);
        }
        peer_ids.insert(own_id);
        let membership = &self.services.membership;
        let is_reachable = |peer_id: PeerId| async move {
            match membership.find_peer(peer_id).await {
                _ if peer_id == own_id => true,
                Some(peer) => membership.ping_peer(&peer).await,
                None => false,
            }
        };
        let results = join_all(peer_ids.iter().copied().map(is_reachable)).await;
        let unreachable_count = results.iter().filter(|it| !**it).count();
        match 2 * unreachable_count > results.len() {
            true => Err(PartitionSuspected::NeighborsUnreachable {
                unreachable_count,
                remembered_count: results.len(),
            }),
            false => Ok(()),
        }
    }
}
