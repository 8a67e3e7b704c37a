//! `lumen recover`: finds every range without a quorum, and has its holders restart it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use lumen_core::ranges::RangeSet;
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
use crate::voting::protocol::RecoveryStep;

const MAX_CONCURRENT_RECOVERY_COUNT: usize = 16;
const MAX_CONCURRENT_REDELIVERY_COUNT: usize = 128;
/// A request fails at once if its receiver has just died. The retries outlast its time in the view.
const MAX_RETRY_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(8);

/// What a recovery of the ring may do.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryOptions {
    /// Only reports what a recovery would abandon.
    pub is_dry_run: bool,
    /// Recovers even if most remembered neighbors are unreachable.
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
    /// Those that could not be recovered.
    pub failures: Vec<RecoveryFailure>,
    /// Whether most remembered neighbors were unreachable, so that this peer may be on the side that is cut off.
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
#[error(
    "{unreachable_count} of the {remembered_count} neighbors that this peer remembers are unreachable, \
    so this side of the network may be the one that is cut off"
)]
pub struct PartitionSuspected {
    /// The remembered neighbors that answer no ping.
    pub unreachable_count: usize,
    /// The voters that this peer has stored for its slice, and itself.
    pub remembered_count: usize,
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

    /// Returns ascending ranges. Adjacent ones are joined up to the length of the own known range.
    async fn inspect_ring(&self, progress: &Mutex<RecoveryProgress>) -> Vec<MissingQuorum> {
        let inspect_step = |range: AddressRange, _| async move {
            let missing = self.reconfiguration.inspect_range(range).await;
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
        if report.ranges_without_quorum.is_empty() {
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
        // A failure recurs in the restart, which reports it.
        stream::iter(ranges.clone())
            .for_each_concurrent(MAX_CONCURRENT_RECOVERY_COUNT, |range| {
                self.recover_range(range, RecoveryStep::Hold).map(drop)
            })
            .await;
        let redelivery = &self.request_redeliveries(&ranges).await;
        let restart_range = async move |range| {
            redelivery.clone()?;
            self.recover_range(range, RecoveryStep::Restart).await
        };
        let mut results = stream::iter(ranges)
            .map(|range| restart_range(range).map(move |result| (range, result)))
            .buffer_unordered(MAX_CONCURRENT_RECOVERY_COUNT);
        let mut completed_ranges = RangeSet::default();
        while let Some((range, result)) = results.next().await {
            self.progress.lock().finished_length += range.length();
            match result {
                Ok(()) => completed_ranges.insert(range),
                Err(message) => report.failures.push(RecoveryFailure { range, message }),
            }
        }
        report.completed_ranges = completed_ranges.list_ranges();
        report.failures.sort_by_key(|it| it.range.start());
        Ok(report)
    }

    async fn list_online_peers(&self) -> Result<Vec<Arc<PeerRecord>>, String> {
        for _ in 0..=MAX_RETRY_COUNT {
            let steps = walk_ring(&self.services, |_, peers| async { vec![peers] }).await;
            if steps.iter().all(|peers| !peers.is_empty()) {
                let mut peers = steps.concat();
                peers.sort_by_key(|peer| peer.peer_id());
                peers.dedup_by_key(|peer| peer.peer_id());
                return Ok(peers);
            }
            sleep(RETRY_DELAY).await;
        }
        Err("this peer does not reach all parts of the ring; its status shows the cause".into())
    }

    /// Has every online peer of the ring deliver its records in `ranges` to their holders.
    async fn request_redeliveries(&self, ranges: &[AddressRange]) -> Result<(), String> {
        let peers = self.list_online_peers().await?;
        let results = stream::iter(peers)
            .map(|peer| async move { self.reconfiguration.request_redelivery(&peer, ranges).await })
            .buffer_unordered(MAX_CONCURRENT_REDELIVERY_COUNT);
        let results: Vec<_> = results.collect().await;
        (results.into_iter()).try_for_each(|result| result.map_err(|error| error.to_string()))
    }

    async fn recover_range(
        &self,
        range: AddressRange,
        create_step: fn(AddressRange) -> RecoveryStep,
    ) -> Result<(), String> {
        for _ in 0..MAX_RETRY_COUNT {
            match self
                .reconfiguration
                .request_recovery(range, create_step)
                .await
            {
                Err(RecoveryError::Network(_)) => sleep(RETRY_DELAY).await,
                result => return result.map_err(|error| error.to_string()),
            }
        }
        (self
            .reconfiguration
            .request_recovery(range, create_step)
            .await)
            .map_err(|error| error.to_string())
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
        let mut peer_ids = BTreeSet::from_iter(voters.map(|voter| voter.peer_id).chain([own_id]));
        // A slice from a release without voters has only these.
        for (_, holders) in self.slice.get_last_holders().iter_range(AddressRange::FULL) {
            peer_ids.extend(&holders.peer_ids);
        }
        let membership = &self.services.membership;
        let is_reachable = |peer_id: PeerId| async move {
            match membership.find_peer(peer_id).await {
                _ if peer_id == own_id => true,
                Some(peer) => membership.ping_peer(&peer).await,
                None => false,
            }
        };
        let results = join_all(peer_ids.iter().copied().map(is_reachable)).await;
        let suspicion = PartitionSuspected {
            unreachable_count: results.iter().filter(|it| !**it).count(),
            remembered_count: results.len(),
        };
        match 2 * suspicion.unreachable_count > suspicion.remembered_count {
            true => Err(suspicion),
            false => Ok(()),
        }
    }
}
