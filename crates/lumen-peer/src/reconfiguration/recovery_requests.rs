//! Has other peers run the steps of `lumen recover`, and runs those that they request.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use lumen_core::ranges::{split_at_boundaries, subtract_ranges};
use lumen_core::{AddressRange, ChunkState, PeerId};
use lumen_quorum::{Rule, Tally};
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout};

use super::Reconfiguration;
use super::planning::{create_suffix, is_unfit};
use super::recovery::{MAX_RECOVERY_COUNT, RecoveryScope, can_store_slice};
use super::recovery_results::{RecoveryError, RecoveryStepResponse};
use super::redelivery::COPY_COUNT;
use crate::membership::{Freshness, PeerRecord};
use crate::placement::measure_length_through;
use crate::reachability::count_required_machines;
use crate::timeouts::REQUEST_TIMEOUT;
use crate::voting::protocol::{RecoveryStep, Redelivery, VotingRequest};

/// No further try starts after this time, in which membership drops a holder that has died.
const RETRY_DURATION: Duration = Duration::from_secs(60);
/// The same while the tries make progress.
const MAX_STEP_DURATION: Duration = Duration::from_mins(3);
/// The longest delay between two tries. It is random, so that concurrent recoveries stop colliding.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// How long the holders have to make the abandoned lineage dormant. They wait 20 s before they do
/// that with the lineage of a failed try.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(60);
/// The further wait for the holders that are no voters. It covers one probe of their lineages.
const HOLDER_SETTLING_TIMEOUT: Duration = Duration::from_secs(6);
/// The further wait for enough voters, which full disks can prevent. It restarts while a peer is `syncing`.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(20);
/// The bound on that wait with its restarts.
const MAX_GROWTH_DURATION: Duration = Duration::from_mins(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A request is answered after this time even if its step is still running.
const MAX_RESPONSE_DELAY: Duration = Duration::from_secs(1);

impl Reconfiguration {
    /// Has the nearest peer with room for each part of `range` run the step that `create_step` returns for it.
    pub async fn request_recovery(
        self: &Arc<Self>,
        range: AddressRange,
        create_step: fn(AddressRange) -> RecoveryStep,
    ) -> Result<(), RecoveryError> {
        let mut peers = BTreeMap::<PeerId, Arc<PeerRecord>>::new();
        let mut remaining = vec![range];
        while let Some(part) = remaining.first() {
            let membership = &self.services.membership;
            let found = membership
                .find_holders(part.start(), Freshness::Fresh)
                .await?;
            peers.extend(found.peers.iter().map(|it| (it.peer_id(), it.clone())));
            let searched = [found.range, AddressRange::new(part.start(), 1)];
            remaining = subtract_ranges(remaining, searched);
        }
        let own_record = self.services.membership.get_own_record();
        let peers = Vec::from_iter(peers.into_values().chain([own_record]));
        let boundaries = peers
            .iter()
            .map(|peer| create_suffix(range, peer.position()));
        let requests = split_at_boundaries(range, boundaries)
            .into_iter()
            .map(|part| {
                let runner = peers.iter().min_by_key(|peer| {
                    let distance = part.start().wrapping_sub(peer.position());
                    let is_holder = peer.slice.range().contains_range(part);
                    // The runner's slice must grow through the part.
                    let can_grow =
                        measure_length_through(peer.position(), part) <= peer.max_slice_length;
                    (
                        is_unfit(peer),
                        !(can_store_slice(peer) && (is_holder || can_grow)),
                        !is_holder,
                        distance,
                    )
                });
                self.request_step(runner.expect("the list has this peer"), create_step(part))
            });
        join_all(requests).await.into_iter().collect()
    }

    /// Has the middle one of `peers`, which are adjacent, ask all of them to deliver their
    /// records. Returns whether all have done so.
    pub async fn request_group_redelivery(
        self: &Arc<Self>,
        peers: &[Arc<PeerRecord>],
        redelivery: &Redelivery,
    ) -> bool {
        let step = RecoveryStep::ForwardRedelivery {
            request_id: self.services.environment.with_rng(|rng| rng.random()),
            peer_ids: peers.iter().map(|peer| peer.peer_id()).collect(),
            redelivery: redelivery.clone(),
        };
        let delegate = &peers[peers.len() / 2];
        self.request_step(delegate, step).await.is_ok()
    }

    /// Boxed, because it runs as a step and requests steps.
    fn forward_redelivery<'a>(
        self: &'a Arc<Self>,
        peer_ids: &'a [PeerId],
        redelivery: &'a Redelivery,
    ) -> BoxFuture<'a, Result<(), RecoveryError>> {
        let membership = &self.services.membership;
        let requests = peer_ids.iter().map(move |peer_id| async move {
            let own_record = Some(membership.get_own_record());
            let peer = match own_record.filter(|it| it.peer_id() == *peer_id) {
                None => membership.find_peer(*peer_id).await,
                own_record => own_record,
            };
            let peer = peer.ok_or(RecoveryError::RingUnreachable)?;
            (self.request_step(&peer, RecoveryStep::Redeliver(redelivery.clone()))).await
        });
        Box::pin(async move { join_all(requests).await.into_iter().collect() })
    }

    /// Has `peer` deliver its records. One that membership drops meanwhile is offline.
    pub async fn request_redelivery(
        self: &Arc<Self>,
        peer: &PeerRecord,
        redelivery: &Redelivery,
    ) -> Result<(), RecoveryError> {
        let (membership, started_at) = (&self.services.membership, Instant::now());
        loop {
            match (self.request_step(peer, RecoveryStep::Redeliver(redelivery.clone()))).await {
                Err(RecoveryError::Network(_)) => membership.report_unreachable(peer.peer_id()),
                result => return result,
            }
            sleep(MAX_RESPONSE_DELAY).await;
            if let Ok(None) = membership.try_find_peer(peer.peer_id()).await {
                return Ok(());
            } else if started_at.elapsed() > RETRY_DURATION {
                return Err(RecoveryError::DeliveryFailed(
                    peer.machine_id.clone(),
                    redelivery.ranges.clone(),
                ));
            }
        }
    }

    async fn request_step(
        self: &Arc<Self>,
        runner: &PeerRecord,
        step: RecoveryStep,
    ) -> Result<(), RecoveryError> {
        let request = VotingRequest::Recover(step.clone());
        loop {
            let progress = match runner.peer_id() == self.services.identity.peer_key.peer_id() {
                true => self.poll_step(step.clone()).await,
                false => self.services.voting.send_request(runner, &request).await?,
            };
            match progress {
                Some(result) => return result,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Starts `step` unless it is running, and returns its result once.
    pub(super) async fn poll_step(self: &Arc<Self>, step: RecoveryStep) -> RecoveryStepResponse {
        {
            let mut steps = self.recovery_steps.lock();
            if steps.len() < MAX_RECOVERY_COUNT && !steps.contains_key(&step) {
                steps.insert(step.clone(), None);
                let (this, step) = (self.clone(), step.clone());
                self.services.executor().spawn_detached(async move {
                    let result = Box::pin(this.run_step_until_stall(&step)).await;
                    (this.recovery_steps.lock()).insert(step.clone(), Some(result));
                    // A later `lumen recover` must not get this result.
                    sleep(2 * MAX_RESPONSE_DELAY + REQUEST_TIMEOUT).await;
                    (this.recovery_steps.lock()).retain(|key, it| *key != step || it.is_none());
                });
            }
        }
        let take_result = async {
            loop {
                sleep(POLL_INTERVAL / 4).await;
                let mut steps = self.recovery_steps.lock();
                if steps.get(&step).is_some_and(Option::is_some) {
                    return steps.remove(&step).flatten();
                }
            }
        };
        timeout(MAX_RESPONSE_DELAY, take_result).await.ok()?
    }

    /// A step has no timeout, because it can transfer a whole slice.
    async fn run_step_until_stall(
        self: &Arc<Self>,
        step: &RecoveryStep,
    ) -> Result<(), RecoveryError> {
        // A redelivery watches the disk itself, to name the ranges that a stall concerns.
        let is_redelivery = matches!(step, RecoveryStep::Redeliver(_));
        tokio::select! {
            biased;
            result = self.run_step(step) => result,
            () = self.wait_for_disk_stall(), if !is_redelivery => {
                Err(RecoveryError::HolderFailed(self.services.config.machine_id.clone()))
            }
        }
    }

    pub(super) async fn wait_for_disk_stall(&self) {
        loop {
            sleep(RETRY_DURATION / 2).await;
            let store = self.services.store.clone();
            let probe = (self.services.executor()).run_disk_job(move || store.probe_disk());
            if timeout(RETRY_DURATION / 2, probe).await.is_err() {
                return;
            }
        }
    }

    async fn run_step(self: &Arc<Self>, step: &RecoveryStep) -> Result<(), RecoveryError> {
        self.retry_step(step).await?;
        let RecoveryStep::Restart(range) = step else {
            return Ok(());
        };
        // The new voters can find further damage, and lose the quorum again before it is seen.
        let settling = async {
            while !self.probe_range(*range).await.is_decided() {
                sleep(2 * POLL_INTERVAL).await;
            }
        };
        (timeout(SETTLING_TIMEOUT, settling).await).map_err(|_| RecoveryError::HoldersChanged)?;
        let _ = timeout(HOLDER_SETTLING_TIMEOUT, self.wait_for_holders(*range)).await;
        let _ = timeout(MAX_GROWTH_DURATION, self.wait_for_voters(*range)).await;
        Ok(())
    }

    /// Waits until `range` survives the loss of a voter, or each machine with room votes there. A recovery
    /// names only the remaining holders, which can be one. Also returns after [`GROWTH_TIMEOUT`] without a catch-up.
    async fn wait_for_voters(&self, range: AddressRange) {
        let (membership, voting) = (&self.services.membership, &self.services.voting);
        let mut deadline = Instant::now() + GROWTH_TIMEOUT;
        while Instant::now() < deadline {
            let (neighborhood, own_record) =
                (membership.get_neighborhood(), membership.get_own_record());
            let peers = neighborhood.neighbors.iter().chain([&own_record]);
            let peers = peers.filter(|peer| can_store_slice(peer));
            let mut chunks = peers.clone().flat_map(|peer| peer.slice.chunks());
            if chunks.any(|chunk| chunk.state == ChunkState::Syncing) {
                deadline = Instant::now() + GROWTH_TIMEOUT;
            }
            let machine_count = count_required_machines(peers);
            let histories = voting.get_ledger().histories().clip_to_ranges(&[range]);
            if (histories.iter().flat_map(|it| it.1.iter_configurations()))
                .all(|it| it.voters().len() >= machine_count)
            {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until no holder of `range` stamps a second lineage. One that is no voter does not keep the
    /// range from having a quorum, but its own requests find none meanwhile.
    async fn wait_for_holders(&self, range: AddressRange) {
        let voting = &self.services.voting;
        let holders = voting.list_holders(&[range], Freshness::Cached).await;
        let wait_for_holder = async |holder: &Arc<PeerRecord>| {
            while let Some(reply) =
                (voting.probe_peer(holder, vec![range], 0, Default::default())).await
            {
                let mut tally = Tally::new(Rule::Probe, &[range], Default::default());
                tally.add_ballot(holder.peer_id(), &reply.ballot);
                if (tally.histories().iter()).all(|it| it.1.branches().len() == 1) {
                    return;
                }
                sleep(2 * POLL_INTERVAL).await;
            }
        };
        join_all(holders.iter().flatten().map(wait_for_holder)).await;
    }

    async fn retry_step(self: &Arc<Self>, step: &RecoveryStep) -> Result<(), RecoveryError> {
        let deadline = Instant::now() + MAX_STEP_DURATION;
        let (mut latest_cause, mut changed_at) = (None, Instant::now());
        while let Err(error) = self.try_step(step).await {
            tracing::debug!(?step, %error, "a step of a recovery failed");
            // Another cause shows progress: unreadable records can hold up the collect, and then the spread.
            let cause = discriminant(&error);
            if latest_cause.replace(cause).is_some_and(|it| it != cause) {
                changed_at = Instant::now();
            }
            // The sender of a forwarded step knows better which peers are worth a retry.
            if matches!(step, RecoveryStep::ForwardRedelivery { .. })
                || matches!(error, RecoveryError::FutureRecords(..))
                // A redelivery may not have seen the new holders yet.
                || error == RecoveryError::HoldersChanged && !matches!(step, RecoveryStep::Redeliver(_))
                || Instant::now() > deadline.min(changed_at + RETRY_DURATION)
            {
                return Err(error);
            }
            let factor = self.services.environment.with_rng(|rng| rng.random());
            sleep(MAX_RETRY_DELAY.mul_f64(factor)).await;
        }
        Ok(())
    }

    async fn try_step(self: &Arc<Self>, step: &RecoveryStep) -> Result<(), RecoveryError> {
        match step {
            RecoveryStep::Hold(range) => Box::pin(self.hold_range(*range)).await,
            RecoveryStep::Redeliver(redelivery) => {
                let (voting, time) = (&self.services.voting, redelivery.recovery_time);
                voting.record_recovery(redelivery.previous_recovery_time);
                (Box::pin(self.redeliver_records(&redelivery.ranges)).await)
                    .inspect(|()| voting.record_redelivery(time))
                    .inspect_err(|_| voting.record_recovery(time))
            }
            RecoveryStep::ForwardRedelivery {
                peer_ids,
                redelivery,
                ..
            } => self.forward_redelivery(peer_ids, redelivery).await,
            RecoveryStep::Restart(range) => Box::pin(self.try_recovery(*range)).await,
        }
    }

    /// Proposes a recovery, unless `range` has enough holders to survive the loss of a delivered copy.
    /// The proposals make this peer a holder, and a holder that loses a record then refuses them.
    async fn hold_range(&self, range: AddressRange) -> Result<(), RecoveryError> {
        let mut holders = (self
            .services
            .voting
            .list_holders(&[range], Freshness::Fresh))
        .await?;
        holders.retain(|it| it.slice.range().contains_range(range) && can_store_slice(it));
        if holders.len() < COPY_COUNT
            || !self.slice.get_slice().range().contains_range(range)
            || self.unfinished_recoveries.lock().contains_key(&range)
        {
            (self.propose_recovery(range, RecoveryScope::WithoutQuorum)).await?;
        }
        Ok(())
    }
}
