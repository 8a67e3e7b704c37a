//! Restarts a range without a quorum from the union of its online holders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lumen_core::ranges::subtract_ranges;
use lumen_core::{AddressRange, Timestamp};
use lumen_quorum::{
    Attempt, Ballot, Candidate, Fitness, HistoryMap, KnownHistories, Lineage, Probe, Rule, Tally,
    choose_voters,
};
use rand::RngExt;
use tokio::time::{Instant, timeout};

use super::Reconfiguration;
use super::planning::{is_leaving, is_unfit};
use super::proposal::ProposalPhase;
use super::recovery_results::{RecoveryError, RecoveryPlan};
use crate::membership::{Freshness, PeerRecord};
use crate::timeouts::REQUEST_TIMEOUT;
use crate::voting::MissingQuorum;
use crate::voting::protocol::VotingRequest;

pub(super) const MAX_RECOVERY_COUNT: usize = 64;
/// How long a recovery waits for single records that a holder does not send. By then, the holder has taken
/// an unreadable one for damaged, so only those remain that are dated in the future.
const WITHHELD_RECORD_TIMEOUT: Duration = Duration::from_secs(45);

/// Which addresses a recovery restarts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecoveryScope {
    WithoutQuorum,
    /// The same after a redelivery, which counts only while the earlier proposals hold.
    Redelivered,
}

impl Reconfiguration {
    /// Probes the voters of `range`, which should not be much longer than a slice.
    pub async fn inspect_range(&self, range: AddressRange) -> Vec<MissingQuorum> {
        let voting = &self.services.voting;
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let tally = loop {
            let mut tally = voting.create_holder_probe(range).await;
            // A pause of this peer ends a probe like the silence of all voters.
            if !voting.probe_voters(&mut tally, REQUEST_TIMEOUT).await || tally.lacks_voters() {
                voting.probe_voters(&mut tally, REQUEST_TIMEOUT).await;
            }
            // A lineage that this peer has only now found replaced is about to become dormant.
            let lost_ranges = tally.list_lost_ranges();
            if subtract_ranges(tally.list_undecided_ranges(), lost_ranges).is_empty()
                || Instant::now() >= deadline
            {
                break tally;
            }
            tokio::time::sleep(REQUEST_TIMEOUT / 10).await;
        };
        let mut missing_quorums = MissingQuorum::list_from_tally(&tally);
        for missing in &mut missing_quorums {
            let mut histories = tally.histories().iter_parts(missing.range);
            if histories.any(|(_, history)| history.iter_installed().next().is_none()) {
                missing.missing_holders = self.find_missing_last_holders(missing.range).await;
            }
        }
        missing_quorums
    }

    pub(super) async fn probe_range(&self, range: AddressRange) -> Tally {
        let voting = &self.services.voting;
        let mut tally = voting.create_holder_probe(range).await;
        voting.probe_voters(&mut tally, REQUEST_TIMEOUT).await;
        tally
    }

    /// Proposes a new lineage to every online holder, and waits until the own slice covers it.
    /// Returns the proposals and the holders.
    pub(super) async fn propose_recovery(
        &self,
        range: AddressRange,
        scope: RecoveryScope,
    ) -> Result<(HistoryMap, Vec<Arc<PeerRecord>>), RecoveryError> {
        let voting = &self.services.voting;
        let mut tally = self.probe_range(range).await;
        let ranges = tally.list_lost_ranges();
        if ranges.is_empty() {
            return Ok(Default::default());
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
            Some(_) if scope == RecoveryScope::Redelivered => {
                return Err(RecoveryError::HoldersChanged);
            }
            _ => self.plan_recovery(&holders, &mut tally).await?,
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
        } else if scope == RecoveryScope::Redelivered {
            return Err(RecoveryError::HoldersChanged);
        }
        acceptance?;

        // The proposals name this peer, so its slice grows over them.
        let mut slice_changes = self.slice.watch_slice();
        let growth =
            slice_changes.wait_for(|it| ranges.iter().all(|part| it.range().contains_range(*part)));
        if timeout(REQUEST_TIMEOUT, growth).await.is_err() {
            return Err(RecoveryError::SpreadFailed);
        }
        Ok((proposals, holders))
    }

    /// Proposes a new lineage, collects from every online holder, spreads and installs.
    pub(super) async fn try_recovery(&self, range: AddressRange) -> Result<(), RecoveryError> {
        let (proposals, holders) =
            (self.propose_recovery(range, RecoveryScope::Redelivered)).await?;
        let (voting, ranges) = (&self.services.voting, proposals.list_ranges());
        let mut attempt = voting.read_state(|it| Attempt::from_histories(it, proposals.clone()));
        let mut withheld = Vec::new();
        let participant_ids = (self.unfinished_recoveries.lock().get(&range))
            .map(|plan| plan.participant_ids.clone())
            .unwrap_or_default();
        for range in &ranges {
            let collects = holders.iter().map(|it| {
                self.collect_from_holder(it, *range, participant_ids.contains(&it.peer_id()))
            });
            let results = holders.iter().zip(try_join_all(collects).await?);
            withheld.extend(
                results.flat_map(|(holder, gaps)| gaps.into_iter().map(move |gap| (holder, gap))),
            );
        }
        if let Some((holder, _)) = withheld.first() {
            let mut plans = self.unfinished_recoveries.lock();
            let withheld_at =
                (plans.get_mut(&range)).map(|it| *it.withheld_at.get_or_insert_with(Instant::now));
            if withheld_at.is_none_or(|time| time.elapsed() < WITHHELD_RECORD_TIMEOUT) {
                return Err(RecoveryError::HolderFailed(holder.machine_id.clone()));
            }
        }
        // Such a record may be saved, and only the own clock may be wrong. The new voters would deny it.
        let collected_ranges = subtract_ranges(ranges.clone(), withheld.iter().map(|it| it.1));
        attempt.start_spread_under(proposals.clip_to_ranges(&collected_ranges));
        let epoch = proposals.iter().map(|it| it.1.get_max_epoch()).max();
        let installed = self.spread_and_install(attempt).await;
        if let Some((holder, _)) = withheld.first() {
            let own_machine_id = self.services.config.machine_id.clone();
            return Err(RecoveryError::FutureRecords(
                holder.machine_id.clone(),
                own_machine_id,
            ));
        }
        if installed.list_ranges() != proposals.list_ranges() {
            let is_superseded = self.find_unused_epoch(&ranges).await > epoch.map(|it| it + 1);
            return Err(match is_superseded {
                true => RecoveryError::Conflict,
                false => RecoveryError::SpreadFailed,
            });
        }
        self.unfinished_recoveries.lock().remove(&range);
        if !ranges.is_empty() {
            tracing::warn!(?ranges, "the voters were restarted from the online holders");
            let _ = timeout(
                REQUEST_TIMEOUT / 2,
                self.wait_for_dormancy(&holders, &proposals),
            )
            .await;
        }
        Ok(())
    }

    /// Waits until no holder requires a former lineage whose voters are online without their stores.
    /// Only a probe shows each holder that it has no quorum, and requests fail until then.
    async fn wait_for_dormancy(&self, holders: &[Arc<PeerRecord>], proposals: &HistoryMap) {
        let (voting, ranges) = (&self.services.voting, &proposals.list_ranges());
        while let Some(view) = voting.get_view() {
            let mut tally = Tally::new(Rule::Probe, ranges, HistoryMap::default());
            let probe = |holder| voting.probe_peer(holder, ranges.to_vec(), 0, Default::default());
            let replies = futures::future::join_all(holders.iter().map(|it| probe(it))).await;
            for (holder, reply) in holders.iter().zip(replies) {
                if let Some(reply) = reply {
                    tally.add_ballot(holder.peer_id(), &reply.ballot);
                }
            }
            let has_former_lineage = tally.histories().iter().any(|(range, history)| {
                let proposed = proposals.get(range.start()).branches();
                (history.branches().iter()).any(|(lineage, branch)| {
                    !proposed.contains_key(lineage) && view.suggests_branch_quorum(branch)
                })
            });
            if !has_former_lineage {
                return;
            }
            tokio::time::sleep(REQUEST_TIMEOUT / 40).await;
        }
    }

    /// Probes `holders`, and chooses voters among them for the ranges that are still lost then.
    async fn plan_recovery(
        &self,
        holders: &[Arc<PeerRecord>],
        tally: &mut Tally,
    ) -> Result<RecoveryPlan, RecoveryError> {
        let mut probe = self
            .probe_holders(holders, &tally.list_lost_ranges(), tally)
            .await?;
        // A concurrent recovery ends only if its runner, which is among its voters, gets the probe.
        let mut unprobed_voters = BTreeMap::new();
        for (range, history) in tally.histories().iter() {
            let unfinished = (history.branches().values()).filter(|it| it.is_unfinished());
            let voters = unfinished
                .flat_map(|it| &it.proposed)
                .flat_map(|it| it.voters());
            unprobed_voters.extend(voters.map(|it| (it.peer_id, range.start())));
        }
        unprobed_voters.retain(|id, _| holders.iter().all(|it| it.peer_id() != *id));
        let searches = (unprobed_voters.into_iter())
            .map(|(peer_id, address)| self.services.voting.find_voter(peer_id, address));
        let runners = Vec::from_iter(join_all(searches).await.into_iter().flatten());
        let holders_and_runners = [holders, &runners].concat();
        if !runners.is_empty() {
            let ranges = tally.list_lost_ranges();
            probe = self
                .probe_holders(&holders_and_runners, &ranges, tally)
                .await?;
        }
        let id: u64 = self.services.environment.with_rng(|rng| rng.random());
        let mut proposals = HistoryMap::default();
        for range in tally.list_lost_ranges() {
            // The first voters after a release without any replace no lineage, so they start an origin.
            let is_upgrade = !self.slice.list_last_holders(range).is_empty();
            let origin_id = if is_upgrade { !id } else { 0 };
            let candidates = list_candidates(holders, &probe, range);
            let voters = choose_voters(&candidates).into_iter();
            let voters = voters.filter_map(|it| probe.identify_voter(it.peer_id, &it.machine_id));
            let configuration = probe.create_configuration(voters.collect());
            let configuration = configuration.ok_or(RecoveryError::Conflict)?;
            proposals.merge_map(&tally.create_recovery(
                range,
                &configuration,
                Lineage { id, origin_id },
            ));
        }
        let holder_ids = holders.iter().map(|holder| holder.peer_id());
        Ok(RecoveryPlan {
            holders: Vec::from_iter(holders.iter().map(|it| (it.peer_id(), it.incarnation))),
            participant_ids: holder_ids
                .filter(|peer_id| probe.has_reply(*peer_id))
                .collect(),
            proposals,
            withheld_at: None,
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
                    .send_request(holder, &VotingRequest::AcceptRecovery(proposals.clone()))
                    .await?
            }
        };
        is_accepted.then_some(()).ok_or(RecoveryError::Conflict)
    }

    /// Returns the addresses at which the holder has withheld single records.
    async fn collect_from_holder(
        &self,
        holder: &PeerRecord,
        range: AddressRange,
        is_participant: bool,
    ) -> Result<Vec<AddressRange>, RecoveryError> {
        let shared_ranges = Vec::from_iter(range.intersect(holder.slice.range()));
        if shared_ranges.is_empty() {
            return Ok(Vec::new());
        }
        let round = self.run_round(
            holder,
            &shared_ranges,
            KnownHistories::default(),
            ProposalPhase::Collect,
        );
        // A holder whose disk has failed sends its records, but an empty ballot.
        let gaps = round
            .await
            .and_then(|ballot| match ballot == Ballot::default() {
                true if is_leaving(holder) => Some(Vec::new()),
                // A stalled disk cannot store the recovery, and its stamps would keep requiring the former lineage.
                false if is_leaving(holder) && !is_participant => None,
                _ => Some(subtract_ranges(shared_ranges, ballot.list_voted_ranges())),
            });
        if self.slice.has_room_shortage(REQUEST_TIMEOUT) {
            return Err(RecoveryError::SpreadFailed);
        }
        let gaps = gaps.filter(|gaps| gaps.iter().all(|it| it.length() == 1));
        gaps.ok_or_else(|| self.report_failed_holder(holder))
    }

    fn report_failed_holder(&self, holder: &PeerRecord) -> RecoveryError {
        self.services
            .membership
            .report_unreachable(holder.peer_id());
        RecoveryError::HolderFailed(holder.machine_id.clone())
    }
}

/// Whether `peer` can run a recovery or vote in it. One whose slice exceeds its quota is not full, because
/// it keeps its headroom, but it cannot store the collected records, nor shorten its slice without a quorum.
pub(super) fn can_store_slice(peer: &PeerRecord) -> bool {
    let exceeds_quota =
        peer.allowance_bytes.is_some() && peer.slice.range().length() > peer.max_slice_length;
    !is_unfit(peer) && !exceeds_quota
}

/// The first of `holders`, which is this peer, and the others that hold all of `range` and have replied.
fn list_candidates(
    holders: &[Arc<PeerRecord>],
    probe: &Probe,
    range: AddressRange,
) -> Vec<Candidate> {
    let create_candidate = |(index, holder): (usize, &Arc<PeerRecord>)| {
        let is_holder = holder.slice.range().contains_range(range) && can_store_slice(holder);
        (probe.has_reply(holder.peer_id()) && (index == 0 || is_holder)).then(|| Candidate {
            peer_id: holder.peer_id(),
            machine_id: holder.machine_id.clone(),
            is_voter: true,
            is_complete: true,
            fitness: Fitness::Ready,
            is_reserve: false,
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
