//! Restarts a range without a quorum from the union of its online holders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lumen_core::ranges::{split_at_boundaries, subtract_ranges};
use lumen_core::{AddressRange, PeerId, Timestamp};
use lumen_net::NetError;
use lumen_quorum::{
    Attempt, Candidate, Fitness, History, HistoryMap, KnownHistories, Probe, Rule, Tally,
    choose_voters,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::Reconfiguration;
use super::planning::{create_suffix, is_leaving, is_unfit};
use super::proposal::Phase;
use crate::membership::{Freshness, PeerRecord};
use crate::services::REQUEST_TIMEOUT;
use crate::voting::MissingQuorum;
use crate::voting::protocol::Request;

/// No further try starts after this time, in which membership drops a holder that has died.
const RETRY_DURATION: Duration = Duration::from_secs(60);
/// The longest delay between two tries. It is random, so that concurrent recoveries stop colliding.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// How long the holders have to make the abandoned lineage dormant. They wait 20 s before they do
/// that with the lineage of a failed try.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A request is answered after this time even if the recovery is still running.
const MAX_RESPONSE_DELAY: Duration = Duration::from_secs(1);
const MAX_RECOVERY_COUNT: usize = 64;

/// Why a range was not recovered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecoveryError {
    /// A look-up or a request failed.
    #[error("a request failed: {0}")]
    Network(String),
    /// The holder on this machine is online, but did not take part.
    #[error(
        "the holder on machine {0:?} is online, but does not answer or cannot send its records"
    )]
    HolderFailed(Arc<str>),
    /// Another recovery or proposal interfered.
    #[error("another recovery of the range is running")]
    Conflict,
    /// The new voters did not store the records.
    #[error("the new voters could not store the records; check their disks and quotas")]
    SpreadFailed,
}

impl From<NetError> for RecoveryError {
    fn from(error: NetError) -> Self {
        Self::Network(error.to_string())
    }
}

/// The response to [`Request::Recover`]; `None` while the recovery is running.
pub(super) type RecoveryProgress = Option<Result<(), RecoveryError>>;

/// The proposals of a recovery. A retry among the same holders repeats them, because each new lineage
/// stays in every holder's ledger.
#[derive(Clone)]
pub(super) struct RecoveryPlan {
    /// The holders with their incarnations.
    holders: Vec<(PeerId, u64)>,
    /// Those that have answered the probe.
    participant_ids: Vec<PeerId>,
    proposals: HistoryMap,
}

/// Which addresses a recovery restarts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecoveryScope {
    WithoutQuorum,
    WithoutHistory,
}

impl RecoveryScope {
    fn select_ranges(self, tally: &Tally) -> Vec<AddressRange> {
        let undecided_ranges = tally.list_undecided_ranges();
        match self {
            Self::WithoutQuorum => undecided_ranges,
            // An unfinished recovery has saved nothing.
            Self::WithoutHistory => {
                let histories = tally.histories().iter();
                let started = histories.filter(|it| it.1.iter_installed().next().is_some());
                subtract_ranges(undecided_ranges, started.map(|it| it.0))
            }
        }
    }
}

impl Reconfiguration {
    /// Probes the voters of `range`, which should not be much longer than a slice.
    pub async fn inspect_range(&self, range: AddressRange) -> Vec<MissingQuorum> {
        MissingQuorum::list_from_tally(&self.probe_range(range).await)
    }

    async fn probe_range(&self, range: AddressRange) -> Tally {
        let voting = &self.services.voting;
        let mut tally = voting.create_tally(Rule::Probe, &[range]);
        voting.probe_voters(&mut tally, REQUEST_TIMEOUT).await;
        tally
    }

    /// Has the nearest peers restart the parts of `range` that have no quorum.
    pub async fn request_recovery(
        self: &Arc<Self>,
        range: AddressRange,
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
                    (
                        is_unfit(peer),
                        !peer.slice.range().contains_range(part),
                        distance,
                    )
                });
                self.wait_for_recovery(runner.expect("the list has this peer"), part)
            });
        join_all(requests).await.into_iter().collect()
    }

    async fn wait_for_recovery(
        self: &Arc<Self>,
        runner: &PeerRecord,
        range: AddressRange,
    ) -> Result<(), RecoveryError> {
        loop {
            let progress = match runner.peer_id() == self.services.identity.peer_key.peer_id() {
                true => self.poll_recovery(range).await,
                false => {
                    (self.services.voting)
                        .send_request(runner, &Request::Recover(range))
                        .await?
                }
            };
            match progress {
                Some(result) => return result,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Starts the recovery of `range` unless it is running, and returns its result once.
    pub(super) async fn poll_recovery(self: &Arc<Self>, range: AddressRange) -> RecoveryProgress {
        {
            let mut recoveries = self.recoveries.lock();
            if recoveries.len() < MAX_RECOVERY_COUNT && !recoveries.contains_key(&range) {
                recoveries.insert(range, None);
                let this = self.clone();
                self.services.executor().spawn_detached(async move {
                    let result = Box::pin(this.recover_range(range)).await;
                    this.recoveries.lock().insert(range, Some(result));
                    // A later `lumen recover` must not get this result.
                    sleep(2 * MAX_RESPONSE_DELAY + REQUEST_TIMEOUT).await;
                    (this.recoveries.lock()).retain(|key, it| *key != range || it.is_none());
                });
            }
        }
        let take_result = async {
            loop {
                sleep(POLL_INTERVAL / 4).await;
                let mut recoveries = self.recoveries.lock();
                if recoveries.get(&range).is_some_and(Option::is_some) {
                    return recoveries.remove(&range).flatten();
                }
            }
        };
        timeout(MAX_RESPONSE_DELAY, take_result).await.ok()?
    }

    async fn recover_range(&self, range: AddressRange) -> Result<(), RecoveryError> {
        let started_at = Instant::now();
        while let Err(error) = self.try_recovery(range, RecoveryScope::WithoutQuorum).await {
            tracing::debug!(?range, %error, "a recovery failed");
            if started_at.elapsed() > RETRY_DURATION {
                return Err(error);
            }
            let factor = self.services.environment.with_rng(|rng| rng.random());
            sleep(MAX_RETRY_DELAY.mul_f64(factor)).await;
        }
        let settling = async {
            while !self.probe_range(range).await.is_decided() {
                sleep(2 * POLL_INTERVAL).await;
            }
        };
        (timeout(SETTLING_TIMEOUT, settling).await).map_err(|_| RecoveryError::Conflict)
    }

    /// Proposes a new lineage to every online holder, collects from all of them, spreads and installs.
    pub(super) async fn try_recovery(
        &self,
        range: AddressRange,
        scope: RecoveryScope,
    ) -> Result<(), RecoveryError> {
        let voting = &self.services.voting;
        let mut tally = self.probe_range(range).await;
        let ranges = scope.select_ranges(&tally);
        if ranges.is_empty() {
            return Ok(());
        }
        let mut holders = voting.list_holders(&ranges, Freshness::Fresh).await?;
        let own_record = self.services.membership.get_own_record();
        holders.retain(|holder| holder.peer_id() != own_record.peer_id());
        holders.insert(0, own_record);
        let processes = Vec::from_iter(holders.iter().map(|it| (it.peer_id(), it.incarnation)));
        let earlier_plan = self.unfinished_recoveries.lock().remove(&range);
        let plan = match earlier_plan {
            Some(plan) if plan.holders == processes && plan.proposals.list_ranges() == ranges => {
                plan
            }
            _ => self.plan_recovery(&holders, &mut tally, scope).await?,
        };
        let (proposals, ranges) = (plan.proposals.clone(), plan.proposals.list_ranges());
        let participants =
            (holders.iter()).filter(|it| plan.participant_ids.contains(&it.peer_id()));
        let acceptance =
            try_join_all(participants.map(|it| self.request_acceptance(it, &proposals))).await;
        if acceptance != Err(RecoveryError::Conflict) {
            let mut plans = self.unfinished_recoveries.lock();
            if plans.len() >= MAX_RECOVERY_COUNT {
                plans.pop_first();
            }
            plans.insert(range, plan);
        }
        acceptance?;

        // The proposals name this peer, so its slice grows over them.
        let mut slice_changes = self.slice.watch_slice();
        let growth =
            slice_changes.wait_for(|it| ranges.iter().all(|part| it.range().contains_range(*part)));
        if timeout(REQUEST_TIMEOUT, growth).await.is_err() {
            return Err(RecoveryError::SpreadFailed);
        }
        let mut attempt = voting.read_state(|it| Attempt::from_histories(it, proposals.clone()));
        for range in &ranges {
            try_join_all(
                holders
                    .iter()
                    .map(|holder| self.collect_from_holder(holder, *range)),
            )
            .await?;
        }
        attempt.start_spread_under(proposals.clone());
        let installed = self.spread_and_install(attempt).await;
        if installed.list_ranges() != proposals.list_ranges() {
            return Err(RecoveryError::SpreadFailed);
        }
        self.unfinished_recoveries.lock().remove(&range);
        if scope == RecoveryScope::WithoutQuorum && !ranges.is_empty() {
            tracing::warn!(?ranges, "the voters were restarted from the online holders");
        }
        Ok(())
    }

    /// Probes `holders`, and chooses voters among them for the ranges that `scope` still selects then.
    async fn plan_recovery(
        &self,
        holders: &[Arc<PeerRecord>],
        tally: &mut Tally,
        scope: RecoveryScope,
    ) -> Result<RecoveryPlan, RecoveryError> {
        let probe = self
            .probe_holders(holders, &scope.select_ranges(tally), tally)
            .await?;
        let ranges = scope.select_ranges(tally);
        let lineage_id = self.services.environment.with_rng(|rng| rng.random());
        let create_proposal = |range: &AddressRange| {
            let candidates = list_candidates(holders, &probe, *range);
            let voters = choose_voters(&candidates).into_iter();
            let voters = voters.filter_map(|it| probe.identify_voter(it.peer_id, &it.machine_id));
            let configuration = probe.create_configuration(voters.collect())?;
            Some((*range, History::from_recovery(&configuration, lineage_id)))
        };
        let proposals: Option<HistoryMap> = ranges.iter().map(create_proposal).collect();
        let holder_ids = holders.iter().map(|holder| holder.peer_id());
        Ok(RecoveryPlan {
            holders: Vec::from_iter(holders.iter().map(|it| (it.peer_id(), it.incarnation))),
            participant_ids: holder_ids
                .filter(|peer_id| probe.has_reply(*peer_id))
                .collect(),
            proposals: proposals.ok_or(RecoveryError::Conflict)?,
        })
    }

    /// Reserves an unused epoch at all `holders`, and adds their ballots to `tally`. One whose disk has
    /// failed cannot take part.
    async fn probe_holders(
        &self,
        holders: &[Arc<PeerRecord>],
        ranges: &[AddressRange],
        tally: &mut Tally,
    ) -> Result<Probe, RecoveryError> {
        let voting = &self.services.voting;
        let epoch = self.find_unused_epoch(ranges).await;
        let mut probe = Probe::new(epoch.ok_or(RecoveryError::SpreadFailed)?);
        for _ in 0..2 {
            probe = Probe::new(probe.find_retry_epoch().unwrap_or(probe.epoch()));
            let known = tally.get_known_histories();
            let request =
                |holder| voting.probe_peer(holder, ranges.to_vec(), probe.epoch(), known.clone());
            let replies = join_all(holders.iter().map(|holder| request(holder))).await;
            for (holder, reply) in holders.iter().zip(replies) {
                match reply {
                    Some(reply) => {
                        tally.add_ballot(holder.peer_id(), &reply.ballot);
                        probe.add_reply(holder.peer_id(), reply);
                    }
                    None if is_unfit(holder) => {}
                    None => return Err(self.report_failed_holder(holder)),
                }
            }
            if probe.find_retry_epoch().is_none() {
                return Ok(probe);
            }
        }
        Err(RecoveryError::Conflict)
    }

    async fn request_acceptance(
        &self,
        holder: &PeerRecord,
        proposals: &HistoryMap,
    ) -> Result<(), RecoveryError> {
        let voting = &self.services.voting;
        let is_accepted = match holder.peer_id() == self.services.identity.peer_key.peer_id() {
            true => voting.accept_recovery(proposals).await,
            false => {
                voting
                    .send_request(holder, &Request::AcceptRecovery(proposals.clone()))
                    .await?
            }
        };
        is_accepted.then_some(()).ok_or(RecoveryError::Conflict)
    }

    async fn collect_from_holder(
        &self,
        holder: &PeerRecord,
        range: AddressRange,
    ) -> Result<(), RecoveryError> {
        let shared_ranges = Vec::from_iter(range.intersect(holder.slice.range()));
        if shared_ranges.is_empty() {
            return Ok(());
        }
        let round = self.run_round(
            holder,
            &shared_ranges,
            KnownHistories::default(),
            Phase::Collect,
        );
        let voted_ranges = round.await.map(|ballot| ballot.list_voted_ranges());
        // A single address lacks its vote if it has a record that is damaged or dated in the future.
        let is_collected = voted_ranges.is_some_and(|voted_ranges| {
            subtract_ranges(shared_ranges, voted_ranges)
                .iter()
                .all(|it| it.length() == 1)
        });
        if self.slice.has_room_shortage(REQUEST_TIMEOUT) {
            Err(RecoveryError::SpreadFailed)
        } else if is_collected || is_leaving(holder) {
            Ok(())
        } else {
            Err(self.report_failed_holder(holder))
        }
    }

    fn report_failed_holder(&self, holder: &PeerRecord) -> RecoveryError {
        self.services
            .membership
            .report_unreachable(holder.peer_id());
        RecoveryError::HolderFailed(holder.machine_id.clone())
    }
}

/// The first of `holders`, which is this peer, and the others that hold all of `range` and have replied.
fn list_candidates(
    holders: &[Arc<PeerRecord>],
    probe: &Probe,
    range: AddressRange,
) -> Vec<Candidate> {
    let create_candidate = |(index, holder): (usize, &Arc<PeerRecord>)| {
        let is_holder = holder.slice.range().contains_range(range) && !is_unfit(holder);
        (probe.has_reply(holder.peer_id()) && (index == 0 || is_holder)).then(|| Candidate {
            peer_id: holder.peer_id(),
            machine_id: holder.machine_id.clone(),
            is_voter: true,
            is_complete: true,
            fitness: Fitness::Ready,
            started_at: if index == 0 {
                Timestamp::MIN
            } else {
                holder.started_at
            },
            is_public: holder.address.is_public,
            holder_rank: Default::default(),
        })
    };
    holders
        .iter()
        .enumerate()
        .filter_map(create_candidate)
        .collect()
}
