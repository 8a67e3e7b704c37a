//! One change of voters: probe, propose, collect, spread and install.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use lumen_core::ranges::{RangeSet, limit_fragmentation, subtract_ranges};
use lumen_core::{Address, AddressRange, PeerId, RING_LENGTH};
use lumen_quorum::{
    Attempt, Ballot, Configuration, Epoch, HistoryMap, KnownHistories, Probe,
    RESILIENT_VOTER_COUNT, Rule, Tally, Voter,
};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout_at};

use super::Reconfiguration;
use super::planning::{VoterChange, find_current_configuration};
use crate::holder_selection::get_saturation_margin;
use crate::membership::{Freshness, PeerRecord};
use crate::replication::{run_collect_round, run_spread_round};

/// A probe is repeated if a peer has seen its epoch.
const MAX_PROBE_COUNT: usize = 3;
/// The repetition draws one of this many epochs.
const RETRY_EPOCH_COUNT: Epoch = 16;
/// How long a probe waits for the remaining peers once it has its quorums.
const PROBE_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// An install splits the ranges with unfinished proposals into at most this many. A refused or future record
/// leaves its address without a quorum, so a history would otherwise get a fragment per record.
const MAX_UNFINISHED_RANGE_COUNT: usize = 16;

/// The work of a phase.
#[derive(Clone, Copy)]
pub(super) enum ProposalPhase {
    Collect,
    Spread,
}

impl Reconfiguration {
    /// Finishes the proposals of `changes`, or else proposes their voters. After a failure, it also proposes
    /// where the unfinished proposal has other voters. Returns whether the next plan may start without a backoff.
    pub(super) async fn change_voters(&self, changes: &[VoterChange], failure_count: u32) -> bool {
        let unfinished =
            (changes.iter()).filter(|it| it.history.find_greatest_proposal().is_some());
        let mut ranges = RangeSet::from_iter(unfinished.map(|it| it.range)).list_ranges();
        let is_outdated = |it: &VoterChange| !it.is_proposed && it.delay.is_some();
        if ranges.is_empty() || failure_count % 2 == 1 && changes.iter().any(is_outdated) {
            let Some(proposals) = self.create_proposals(changes).await else {
                tracing::debug!("a probe for new voters failed");
                return self.has_history_changed(changes);
            };
            tracing::debug!(%proposals, "proposing new voters");
            self.services.voting.merge_histories(&proposals);
            ranges = proposals.list_ranges();
        }
        let voting = &self.services.voting;
        let mut attempt = voting.read_state(|state| Attempt::start_collect(state, &ranges));
        self.run_phase(&mut attempt.tally, ProposalPhase::Collect)
            .await;
        attempt.start_spread();
        let installed = self.spread_and_install(attempt).await;
        tracing::debug!(?ranges, %installed, "a change of voters ended");
        installed.list_ranges() == ranges
    }

    fn has_history_changed(&self, changes: &[VoterChange]) -> bool {
        let ledger = self.services.voting.get_ledger();
        changes.iter().any(|change| {
            (ledger.histories().iter_parts(change.range)).any(|it| *it.1 != change.history)
        })
    }

    /// The histories of `changes` with their proposals. `None` if the probe has failed or shown newer ones.
    async fn create_proposals(&self, changes: &[VoterChange]) -> Option<HistoryMap> {
        let ranges = RangeSet::from_iter(changes.iter().map(|it| it.range)).list_ranges();
        let mut epoch = self.find_unused_epoch(&ranges).await?;
        for _ in 0..MAX_PROBE_COUNT {
            let (probe, decided_ranges) = self.probe_for_changes(changes, &ranges, epoch).await;
            if self.has_history_changed(changes) {
                return None;
            } else if let Some(retry_epoch) = probe.find_retry_epoch() {
                tracing::debug!(epoch, retry_epoch, "a voter has seen the epoch of a probe");
                // Two proposers with equal epochs would both fail again.
                let environment = &self.services.environment;
                let offset = environment.with_rng(|rng| rng.random_range(0..RETRY_EPOCH_COUNT));
                epoch = retry_epoch.saturating_add(offset);
                continue;
            }
            let voter_ids = changes.iter().flat_map(|it| &it.voters).map(|it| it.0);
            let load = self.services.network.load();
            for peer_id in voter_ids.filter(|id| !probe.has_reply(*id) && !load.is_peer_busy(id)) {
                self.planner.lock().exclude_peer(peer_id);
            }
            // It is the same in all ranges, and differs after a return on a disk image.
            let lineage_id = self.services.membership.get_own_record().incarnation.max(1);
            let add_proposal = |change: &VoterChange| {
                let configuration = create_configuration(&probe, change)?;
                Some((
                    change.range,
                    change.history.add_proposal(&configuration, lineage_id),
                ))
            };
            // An address without a quorum must not keep its neighbors from replacing their voters.
            let proposals = HistoryMap::from_iter(changes.iter().filter_map(add_proposal));
            return Some(proposals.clip_to_ranges(&decided_ranges)).filter(|it| !it.is_empty());
        }
        None
    }

    /// The least epoch above all that this peer has seen in `ranges`.
    pub(super) async fn find_unused_epoch(&self, ranges: &[AddressRange]) -> Option<Epoch> {
        let known = KnownHistories::default();
        let own_reply = self.services.voting.answer_probe(ranges, 0, &known).await?;
        Some(own_reply.used_epoch + 1)
    }

    /// Reserves `epoch` at the present and the next voters. Also returns where the present ones have a quorum.
    async fn probe_for_changes(
        &self,
        changes: &[VoterChange],
        ranges: &[AddressRange],
        epoch: Epoch,
    ) -> (Probe, Vec<AddressRange>) {
        let voting = &self.services.voting;
        let mut tally = voting.create_tally(Rule::Probe, ranges);
        let mut voter_ranges = BTreeMap::<PeerId, RangeSet>::new();
        for change in changes {
            let voters = change
                .history
                .iter_configurations()
                .flat_map(|it| it.voters());
            let peer_ids = (voters.map(|it| it.peer_id)).chain(change.voters.iter().map(|it| it.0));
            peer_ids.for_each(|id| voter_ranges.entry(id).or_default().insert(change.range));
        }
        // The plan has a quorum without them, and each would cost all retransmissions.
        let neighborhood = self.services.membership.get_neighborhood();
        let first_ids = BTreeSet::from_iter(voter_ranges.keys().copied());
        voter_ranges.retain(|peer_id, _| !neighborhood.suspected_ids.contains(peer_id));
        let send_probe = |(peer_id, ranges): (PeerId, RangeSet)| {
            let ranges = ranges.list_ranges();
            let known = tally.get_known_histories_in(&ranges);
            async move {
                let peer = voting.find_voter(peer_id, ranges[0].start()).await?;
                Some((
                    peer_id,
                    voting.probe_peer(&peer, ranges, epoch, known).await?,
                ))
            }
        };
        let mut requests = FuturesUnordered::from_iter(voter_ranges.into_iter().map(send_probe));
        let deadline = Instant::now() + PROBE_GRACE_PERIOD + get_saturation_margin(&self.services);
        let mut probe = Probe::new(epoch);
        loop {
            let has_configuration =
                |change: &VoterChange| create_configuration(&probe, change).is_some();
            // During a wait, a second proposer would reserve the epoch of the retry too.
            if tally.is_decided() && probe.find_retry_epoch().is_some() {
                break;
            }
            let may_end = tally.is_decided()
                && (changes.iter().all(has_configuration)
                    || changes
                        .iter()
                        .any(|it| it.is_endangered && has_configuration(it)));
            let next = match may_end {
                true => timeout_at(deadline, requests.next()).await.unwrap_or(None),
                // A dead successor must not delay the change of another range by a whole timeout.
                false => tokio::select! {
                    biased;
                    next = requests.next() => next,
                    () = self.wait_for_endangered_range(), if tally.is_decided() => None,
                },
            };
            let Some(result) = next else { break };
            if let Some((peer_id, reply)) = result {
                tally.add_ballot(peer_id, &reply.ballot);
                probe.add_reply(peer_id, reply);
            }
        }
        drop(requests);
        voting.learn_histories(&tally);
        // The voters may be unaware of the history, or other holders may know a newer one.
        let probe = Mutex::new(probe);
        let ask = |peer: Arc<PeerRecord>, ranges, known| {
            let probe = &probe;
            let is_silent =
                first_ids.contains(&peer.peer_id()) && !probe.lock().has_reply(peer.peer_id());
            async move {
                (!is_silent).then_some(())?;
                let reply = voting.probe_peer(&peer, ranges, epoch, known).await?;
                probe.lock().add_reply(peer.peer_id(), reply.clone());
                Some(reply.ballot)
            }
        };
        voting.collect_votes(&mut tally, ask).await;
        (probe.into_inner(), tally.list_decided_ranges())
    }

    /// Returns after at least [`PROBE_GRACE_PERIOD`].
    async fn wait_for_endangered_range(&self) {
        loop {
            sleep(PROBE_GRACE_PERIOD).await;
            let view = self.services.voting.get_view();
            if view.is_some_and(|view| self.planner.lock().is_any_range_endangered(&view)) {
                return;
            }
        }
    }

    /// Runs the spread phase, installs, and tells the holders and the former voters in the background.
    pub(super) async fn spread_and_install(&self, mut attempt: Attempt) -> HistoryMap {
        let voting = self.services.voting.clone();
        let former_voters = attempt.tally.list_voters();
        self.run_phase(&mut attempt.tally, ProposalPhase::Spread)
            .await;
        let unfinished_ranges = voting.read_state(|state| {
            let parts = state.ledger().histories().iter();
            let parts = parts.filter(|(_, history)| history.find_greatest_proposal().is_some());
            RangeSet::from_iter(parts.map(|(range, _)| range)).list_ranges()
        });
        let decided_ranges = attempt.tally.list_decided_ranges();
        let ranges = limit_fragmentation(
            &unfinished_ranges,
            decided_ranges,
            MAX_UNFINISHED_RANGE_COUNT,
        );
        attempt.exclude_ranges(subtract_ranges(vec![AddressRange::FULL], ranges));
        let installed = voting.update_state(|state| attempt.install_proposals(state));
        let (histories, view) = (installed.clone(), voting.get_view());
        self.services.executor().spawn_detached(async move {
            let ranges = histories.list_ranges();
            let holders = voting.list_holders(&ranges, Freshness::Cached).await;
            let holders = holders.unwrap_or_default();
            let holder_ids = BTreeSet::from_iter(holders.iter().map(|it| it.peer_id()));
            let others = former_voters.iter().filter(|it| !holder_ids.contains(it.0));
            let peers = (holders.iter().map(|it| (it.peer_id(), &ranges)))
                .chain(others.map(|(peer_id, ranges)| (*peer_id, ranges)));
            let (voting, histories) = (&voting, &histories);
            let send_histories = |(peer_id, ranges): (PeerId, &Vec<AddressRange>)| {
                let address = ranges.first().map(|range| range.start());
                async move {
                    let peer = voting.find_voter(peer_id, address?).await?;
                    voting.send_history_map(&peer, histories).await.ok()
                }
            };
            // The former voters forget the history when they withdraw, so the new ones are told first.
            let configurations = histories.iter().flat_map(|it| it.1.iter_installed());
            let voter_ids = BTreeSet::from_iter(
                configurations
                    .flat_map(|it| it.voters())
                    .map(|it| it.peer_id),
            );
            let (voters, others): (Vec<_>, Vec<_>) = peers
                .filter(|it| {
                    !ranges.is_empty() && !view.as_ref().is_some_and(|view| view.is_absent(it.0))
                })
                .partition(|it| voter_ids.contains(&it.0));
            let mut first_requests =
                FuturesUnordered::from_iter(voters.into_iter().map(send_histories));
            let mut stored_count = 0;
            while 2 * stored_count <= voter_ids.len()
                && let Some(result) = first_requests.next().await
            {
                stored_count += usize::from(result.is_some());
            }
            join(
                first_requests.count(),
                join_all(others.into_iter().map(send_histories)),
            )
            .await;
        });
        installed
    }

    async fn run_phase(&self, tally: &mut Tally, phase: ProposalPhase) {
        let ask = |peer: Arc<PeerRecord>, ranges: Vec<AddressRange>, known| async move {
            self.run_round(&peer, &ranges, known, phase).await
        };
        self.services.voting.collect_votes(tally, ask).await;
    }

    /// Runs one round over all of `ranges` with `peer`.
    pub(super) async fn run_round(
        &self,
        peer: &PeerRecord,
        ranges: &[AddressRange],
        known: KnownHistories,
        phase: ProposalPhase,
    ) -> Option<Ballot> {
        let (voting, own_id) = (
            &self.services.voting,
            self.services.identity.peer_key.peer_id(),
        );
        let held_range = voting.read_state(|state| state.held_range());
        let origin = match held_range.length() {
            RING_LENGTH => own_id.position(),
            _ => held_range.start(),
        };
        let range = find_hull(origin, ranges);
        // A record that the collect finds among the own pending writes must be in the spread.
        voting.raise_timestamp_bound(self.services.membership.get_timestamp_limit());
        let result = match phase {
            ProposalPhase::Collect => {
                Box::pin(run_collect_round(&self.replication, peer, range, known)).await
            }
            ProposalPhase::Spread => {
                Box::pin(run_spread_round(&self.replication, peer, range, known)).await
            }
        };
        result.ok()
    }
}

/// The configuration of the voters of `change`. A present voter without a reply stays as it is named,
/// and another peer without one is left out.
fn create_configuration(probe: &Probe, change: &VoterChange) -> Option<Arc<Configuration>> {
    let current = find_current_configuration(&change.history)?;
    let mut voters = Vec::from_iter(change.voters.iter().filter_map(|(peer_id, machine_id)| {
        let find_named = || current.voters().iter().find(|it| it.peer_id == *peer_id);
        (probe.identify_voter(*peer_id, machine_id)).or_else(|| find_named().cloned())
    }));
    // A configuration shrinks only by plan, unless it is endangered and the successors may be dead too.
    // Present voters then replace those, so that it stays resilient.
    let mut min_count = current.voters().len();
    if change.is_endangered {
        min_count = (min_count.min(change.voters.len())).min(RESILIENT_VOTER_COUNT);
        let mut substitutes = Vec::from_iter(current.voters());
        substitutes.sort_by_key(|it| !probe.has_reply(it.peer_id));
        for substitute in substitutes {
            let is_distinct = |it: &Voter| {
                it.peer_id != substitute.peer_id && it.machine_id != substitute.machine_id
            };
            if voters.len() < min_count && voters.iter().all(is_distinct) {
                voters.push(substitute.clone());
            }
        }
        voters.sort_unstable();
    }
    let is_planned = |(peer_id, _): &(PeerId, _)| voters.iter().any(|it| it.peer_id == *peer_id);
    let is_whole = change.voters.iter().all(is_planned)
        || voters.len() >= min_count.max(3) && voters != current.voters();
    probe.create_configuration(voters).filter(|_| is_whole)
}

/// The shortest range that contains `ranges` and does not wrap across `origin`, or the whole ring.
fn find_hull(origin: Address, ranges: &[AddressRange]) -> AddressRange {
    let get_offset = |range: &AddressRange| u64::from(range.start().wrapping_sub(origin));
    let start = ranges.iter().map(get_offset).min().unwrap_or(0);
    let end = ranges.iter().map(|it| get_offset(it) + it.length()).max();
    AddressRange::new(
        origin.wrapping_add(start as Address),
        end.unwrap_or(0) - start,
    )
}
