//! The order in which a read asks the holders and the voters of one record.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready, select_all};
use lumen_core::{Address, PeerId};
use lumen_quorum::{Ballot, KnownHistories, MAX_VOTER_COUNT, Tally, Voter};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use super::Reads;
use super::hedging::wait_for_retry_budget;
use crate::holder_selection::{REMAINING_VOTER_DELAY, get_saturation_margin, sort_by_seniority};
use crate::membership::{Freshness, PeerRecord};

/// A voter is late after this plus 1.5 times the response time per hop of the first voter.
const LATE_VOTE_MARGIN: Duration = Duration::from_millis(20);

/// The holders of one address, which a read looks up and ranks once.
pub(super) struct RecordHolders<'a> {
    reads: &'a Reads,
    address: Address,
    ranked: OnceCell<Vec<Arc<PeerRecord>>>,
    /// The holders that have been silent during this read. No quorum relies on them.
    pub silent_ids: Mutex<Vec<PeerId>>,
}

/// The requests to voters whose ballots are not in the tally.
type VoteRequests<'a> = Vec<(Arc<PeerRecord>, BoxFuture<'a, Option<Ballot>>)>;

impl<'a> RecordHolders<'a> {
    pub fn new(reads: &'a Reads, address: Address) -> Self {
        Self {
            reads,
            address,
            ranked: OnceCell::new(),
            silent_ids: Mutex::default(),
        }
    }

    /// The other holders: those in the most advanced state first, and among them those that are not slow,
    /// then those without a forwarder, then the likely voters, which get a new record first, and then
    /// those with a connection or a session. Empty if the look-up fails.
    pub async fn find_ranked(&self) -> &[Arc<PeerRecord>] {
        let (reads, services, address) = (self.reads, &self.reads.services, self.address);
        let rank = || async move {
            let found = (services.membership).find_holders(address, Freshness::Cached);
            let (found, own_id) = (found.await?, services.identity.peer_key.peer_id());
            let holders = (found.peers.iter())
                .filter(|peer| peer.slice.range().contains(address) && peer.peer_id() != own_id);
            let mut holders = Vec::from_iter(holders.cloned());
            sort_by_seniority(&mut holders, address);
            let mut holders = Vec::from_iter(holders.into_iter().enumerate());
            services.environment.with_rng(|rng| holders.shuffle(rng));
            let suspected_ids = &services.membership.get_neighborhood().suspected_ids;
            holders.sort_by_cached_key(|(seniority_rank, holder)| {
                (
                    Reverse(holder.slice.get_state_at(address)),
                    reads.is_holder_slow(holder.peer_id())
                        || suspected_ids.contains(&holder.peer_id()),
                    count_hops(reads, holder),
                    *seniority_rank >= MAX_VOTER_COUNT,
                    (services.network.get_round_trip_time(&holder.peer_id())).is_none(),
                    !services.network.is_recent_peer(&holder.peer_id()),
                )
            });
            Ok::<_, lumen_net::NetError>(holders.into_iter().map(|(_, holder)| holder).collect())
        };
        let ranked = self.ranked.get_or_try_init(rank).await;
        ranked.map_or(&[], Vec::as_slice)
    }

    /// Calls `ask` for just a quorum, then for one substitute per late vote, and then for all voters.
    /// Returns true at the first quorum.
    pub async fn collect_votes<Work: Future<Output = Option<Ballot>> + Send>(
        &self,
        tally: &mut Tally,
        ask: impl Fn(Arc<PeerRecord>, KnownHistories) -> Work + Sync,
    ) -> bool {
        let services = &self.reads.services;
        let own_record = services.membership.get_own_record();
        let holders = [&own_record].into_iter().chain(self.find_ranked().await);
        let holders = Vec::from_iter(holders);
        let (mut requests, mut failed) = (VoteRequests::new(), Vec::new());
        let mut hop_time = None;
        let send_request = |voter, known, is_hedge: bool| {
            let request = ask(voter, known);
            async move {
                if is_hedge {
                    wait_for_retry_budget(self.reads, 1).await;
                }
                request.await
            }
            .boxed()
        };
        for is_hedge in [false, true] {
            let is_asked = |peer_id| {
                let mut asked = requests.iter().map(|(voter, _)| voter).chain(&failed);
                asked.any(|voter| voter.peer_id() == peer_id)
                    || self.silent_ids.lock().contains(&peer_id)
            };
            let Some(voters) = select_voters(tally, self.address, &holders, is_asked) else {
                break;
            };
            let known = tally.get_known_histories();
            let start_request = |voter: Arc<PeerRecord>| {
                (voter.clone(), send_request(voter, known.clone(), is_hedge))
            };
            requests.extend(voters.into_iter().map(start_request));
            (self.add_timely_votes(tally, &mut requests, &mut failed, &mut hop_time)).await;
            services.voting.learn_histories(tally);
            if tally.is_decided() {
                return true;
            }
        }
        requests.extend(failed.into_iter().map(|voter| (voter, ready(None).boxed())));
        let (is_hedge, requests) = (!requests.is_empty(), Mutex::new(requests));
        let continue_request = |voter: Arc<PeerRecord>, _, known| {
            let mut requests = requests.lock();
            let mut earlier = requests.extract_if(.., |(it, _)| it.peer_id() == voter.peer_id());
            match earlier.next() {
                Some((_, request)) => request,
                None => send_request(voter.clone(), known, is_hedge),
            }
        };
        Box::pin(services.voting.collect_votes(tally, continue_request)).await
    }

    /// Adds ballots to `tally` until it is decided, or all remaining `requests` are late.
    async fn add_timely_votes(
        &self,
        tally: &mut Tally,
        requests: &mut VoteRequests<'_>,
        failed: &mut Vec<Arc<PeerRecord>>,
        hop_time: &mut Option<Duration>,
    ) {
        let (reads, started_at) = (self.reads, Instant::now());
        let margin = get_saturation_margin(&reads.services);
        let hop_counts = requests.iter().map(|(voter, _)| count_hops(reads, voter));
        let max_hop_count = hop_counts.max().unwrap_or(1);
        while !tally.is_decided() && !requests.is_empty() {
            let delay = hop_time.map_or(REMAINING_VOTER_DELAY, |time| {
                REMAINING_VOTER_DELAY.min(time * max_hop_count * 3 / 2 + LATE_VOTE_MARGIN)
            });
            let next = select_all(requests.iter_mut().map(|(_, request)| request));
            let next = next.map(|(ballot, index, _)| (ballot, index));
            let Ok((ballot, index)) = timeout_at(started_at + delay + margin, next).await else {
                return;
            };
            let (voter, _) = requests.swap_remove(index);
            let Some(ballot) = ballot else {
                failed.push(voter);
                continue;
            };
            tally.add_ballot(voter.peer_id(), &ballot);
            if voter.peer_id() != reads.services.identity.peer_key.peer_id() {
                hop_time.get_or_insert_with(|| started_at.elapsed() / count_hops(reads, &voter));
            }
        }
    }
}

/// The first of `holders` whose votes would complete a quorum at `address`. It omits those that satisfy
/// `is_asked` or have sent a ballot. `None` if the voters are unknown, or the others do not suffice.
fn select_voters(
    tally: &Tally,
    address: Address,
    holders: &[&Arc<PeerRecord>],
    is_asked: impl Fn(PeerId) -> bool,
) -> Option<Vec<Arc<PeerRecord>>> {
    let missing_votes = tally.list_missing_votes();
    let is_missing = |id| missing_votes.iter().any(|(voter, _)| voter.peer_id == id);
    let mut candidates = holders.iter().filter(|holder| {
        let peer_id = holder.peer_id();
        is_missing(peer_id) && !is_asked(peer_id) && !tally.has_ballot(peer_id)
    });
    let mut selected = Vec::<Arc<PeerRecord>>::new();
    loop {
        let predict_vote = |voter: &Voter| {
            let holder = holders.iter().find(|it| it.peer_id() == voter.peer_id)?;
            let is_selected = selected.iter().any(|it| it.peer_id() == voter.peer_id);
            (is_selected || !is_missing(voter.peer_id)).then_some(holder.incarnation)
        };
        let mut configurations = tally.get_expected_history(address).iter_configurations();
        if configurations.all(|configuration| configuration.has_quorum(predict_vote)) {
            return Some(selected).filter(|_| !tally.lacks_voters());
        }
        selected.push(Arc::clone(candidates.next()?));
    }
}

/// 2 if a request to `holder` passes a forwarder, and otherwise 1.
pub(super) fn count_hops(reads: &Reads, holder: &PeerRecord) -> u32 {
    let (network, peer_id) = (&reads.services.network, holder.peer_id());
    let is_direct = match network.is_recent_peer(&peer_id) {
        true => !network.transport().is_forwarded(peer_id),
        false => holder.address.introducers.is_empty(),
    };
    2 - u32::from(is_direct)
}
