//! The requester's side: finds the voters and asks them until there is a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FusedFuture, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use lumen_core::ranges::RangeSet;
use lumen_core::{Address, AddressRange, PeerId};
use lumen_quorum::{Ballot, KnownHistories, Tally};
use tokio::time::{Instant, sleep};

use super::Voting;
use crate::membership::{Freshness, PeerRecord};
use crate::timeouts::compute_saturation_margin;

/// A voter is asked again if its stamp was behind, or its history changed during the work.
const MAX_REQUEST_COUNT: u32 = 4;
/// The delay before a voter's third request; it doubles for the fourth.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After this time without a quorum, every holder is asked for a newer history.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);
/// A voter that the look-up of the holders lacks is usually offline, and the others usually suffice.
const VOTER_SEARCH_DELAY: Duration = Duration::from_millis(300);

enum CollectionEvent {
    /// The number of the request and its result, which is `None` if the voter is offline or has failed.
    Voted(PeerId, u32, Option<Ballot>),
    /// The holders to ask for their histories, and whether those are all holders.
    HoldersFound(Vec<Arc<PeerRecord>>, bool),
    /// A holder's stamps without votes.
    StampsReceived(PeerId, Option<Ballot>),
}

impl Voting {
    /// Asks all voters at once by calling `ask`, for this peer too. Returns true as soon as every address
    /// of `tally` has had a quorum, and false when nothing is left to try. It is cancel-safe and has
    /// no timeout of its own.
    ///
    /// `ask` does the work on the given ranges, and returns `None` if it has failed. A voter whose stamp
    /// is behind is sent the histories and asked again. If the known voters do not suffice, the other
    /// holders are asked for their histories, but not for work.
    pub async fn collect_votes<Work: Future<Output = Option<Ballot>> + Send>(
        self: &Arc<Self>,
        tally: &mut Tally,
        ask: impl Fn(Arc<PeerRecord>, Vec<AddressRange>, KnownHistories) -> Work + Sync,
    ) -> bool {
        (self.collect_deferred_votes(tally, ask, futures::stream::empty(), ready(()), |_| {})).await
    }

    /// Like [`Self::collect_votes`], for long work that cannot end before `start`. The `early_stamps` of
    /// the voters show meanwhile who else has to be asked. Calls `report_progress` whenever further addresses are decided.
    pub async fn collect_deferred_votes<Work: Future<Output = Option<Ballot>> + Send>(
        self: &Arc<Self>,
        tally: &mut Tally,
        ask: impl Fn(Arc<PeerRecord>, Vec<AddressRange>, KnownHistories) -> Work + Sync,
        early_stamps: impl Stream<Item = (PeerId, Ballot)>,
        start: impl Future<Output = ()>,
        report_progress: impl Fn(&Tally),
    ) -> bool {
        let mut running = FuturesUnordered::<BoxFuture<CollectionEvent>>::new();
        let mut running_ids = BTreeSet::new();
        // The voters whose early stamps have arrived since their latest request.
        let mut stamped_ids = BTreeSet::new();
        let mut request_counts = BTreeMap::<PeerId, u32>::new();
        let mut asked_ranges = BTreeMap::<PeerId, RangeSet>::new();
        // The holders that have been asked for their stamps.
        let mut stamp_source_ids = BTreeSet::new();
        let mut all_holder_ids: Option<Vec<PeerId>> = None;
        let mut has_fallback_started = false;
        let fallback_delay = FALLBACK_DELAY + compute_saturation_margin(&self.network);
        let mut fallback_timer = pin!(sleep(fallback_delay));
        let (mut early_stamps, mut start) = (pin!(early_stamps.fuse()), pin!(start.fuse()));
        if tally.lacks_voters() {
            let search = self.find_history_sources(tally.list_undecided_ranges());
            running.push(
                search
                    .map(|it| CollectionEvent::HoldersFound(it, false))
                    .boxed(),
            );
        }
        while !tally.is_decided() {
            // Listing the voters of a slice takes a millisecond, so ballots that arrive together share that.
            let ready_event = running.next().now_or_never().flatten();
            let voters = ready_event.is_none().then(|| tally.list_voters_to_ask());
            for (peer_id, ranges) in voters.into_iter().flatten() {
                let request_count = request_counts.entry(peer_id).or_default();
                // A change of voters is under way, and the running work will not count where it happens.
                let is_outdated = !has_fallback_started
                    && *request_count < MAX_REQUEST_COUNT - 1
                    && stamped_ids.contains(&peer_id)
                    && tally.is_stamp_behind(peer_id);
                // A newer history can name a voter elsewhere after an outdated one has used up its requests.
                let asked = asked_ranges.entry(peer_id).or_default();
                let is_new = |range: &AddressRange| {
                    let overlaps = asked.iter_overlaps(*range);
                    overlaps.map(|it| it.length()).sum::<u64>() < range.length()
                };
                let has_requests_left =
                    *request_count < MAX_REQUEST_COUNT || ranges.iter().any(is_new);
                if is_outdated || has_requests_left && running_ids.insert(peer_id) {
                    ranges.iter().for_each(|range| asked.insert(*range));
                    let delay =
                        (!is_outdated).then(|| RETRY_DELAY * request_count.saturating_sub(1));
                    let work = self.ask_voter(tally, peer_id, ranges, delay, &ask);
                    *request_count += 1;
                    let count = *request_count;
                    running.push(
                        work.map(move |it| CollectionEvent::Voted(peer_id, count, it))
                            .boxed(),
                    );
                    stamped_ids.remove(&peer_id);
                    running_ids.insert(peer_id);
                }
            }
            let event = tokio::select! {
                biased;
                Some(event) = ready(ready_event) => Some(event),
                () = &mut start, if !start.is_terminated() => {
                    fallback_timer.as_mut().reset(Instant::now() + fallback_delay);
                    continue;
                }
                Some((peer_id, mut ballot)) = early_stamps.next() => {
                    ballot.withhold_votes([AddressRange::FULL]);
                    stamped_ids.insert(peer_id);
                    Some(CollectionEvent::StampsReceived(peer_id, Some(ballot)))
                }
                event = running.next() => event,
                () = &mut fallback_timer, if !has_fallback_started && start.is_terminated() => None,
            };
            let undecided_ranges = tally.list_undecided_ranges();
            match event {
                None if has_fallback_started => return false,
                None => {
                    has_fallback_started = true;
                    let ranges = tally.list_undecided_ranges();
                    let search = async move {
                        let holders = self.list_holders(&ranges, Freshness::Fresh).await;
                        let is_whole = holders.is_ok();
                        CollectionEvent::HoldersFound(holders.unwrap_or_default(), is_whole)
                    };
                    running.push(search.boxed());
                }
                Some(CollectionEvent::HoldersFound(holders, is_whole)) => {
                    if is_whole {
                        all_holder_ids = Some(holders.iter().map(|it| it.peer_id()).collect());
                    }
                    for holder in holders {
                        let peer_id = holder.peer_id();
                        // A voter's ballot covers only the ranges in which it was taken for a voter.
                        if stamp_source_ids.insert(peer_id) {
                            let stamps = self.request_stamps(holder, tally);
                            let to_event = move |it| CollectionEvent::StampsReceived(peer_id, it);
                            running.push(stamps.map(to_event).boxed());
                        }
                    }
                }
                Some(CollectionEvent::Voted(peer_id, _, None)) => {
                    request_counts.insert(peer_id, MAX_REQUEST_COUNT);
                }
                Some(CollectionEvent::Voted(peer_id, count, Some(ballot))) => {
                    if count == request_counts[&peer_id] {
                        running_ids.remove(&peer_id);
                    }
                    tally.add_ballot(peer_id, &ballot);
                    self.learn_histories(tally);
                }
                Some(CollectionEvent::StampsReceived(peer_id, Some(ballot))) => {
                    tally.add_ballot(peer_id, &ballot);
                    self.learn_histories(tally);
                }
                Some(CollectionEvent::StampsReceived(_, None)) => {}
            }
            if (all_holder_ids.take_if(|ids| ids.iter().all(|id| tally.has_ballot(*id)))).is_some()
            {
                tally.accept_founder();
            }
            if tally.list_undecided_ranges() != undecided_ranges {
                report_progress(tally);
            }
        }
        true
    }

    /// Finds the voter, brings its histories up to date if they are behind, and calls `ask`.
    /// Without a `delay`, it sends both requests at once.
    fn ask_voter<'a, Work, Ask>(
        self: &'a Arc<Self>,
        tally: &Tally,
        peer_id: PeerId,
        ranges: Vec<AddressRange>,
        delay: Option<Duration>,
        ask: &'a Ask,
    ) -> impl Future<Output = Option<Ballot>> + Send + use<'a, Work, Ask>
    where
        Work: Future<Output = Option<Ballot>> + Send,
        Ask: Fn(Arc<PeerRecord>, Vec<AddressRange>, KnownHistories) -> Work + Sync,
    {
        let is_behind = tally.is_stamp_behind(peer_id);
        let histories = is_behind.then(|| tally.histories().clip_to_ranges(&ranges));
        let known = tally.get_known_histories_in(&ranges);
        async move {
            if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
                sleep(delay).await;
            }
            let voter = self.find_voter(peer_id, ranges[0].start()).await?;
            let Some(histories) = histories else {
                return ask(voter, ranges, known).await;
            };
            let merge = self.send_history_map(&voter, &histories);
            if delay.is_none() {
                return tokio::join!(biased; Box::pin(merge), ask(voter.clone(), ranges, known)).1;
            }
            merge.await.ok()?;
            ask(voter, ranges, known).await
        }
    }

    /// Finds the record of an online voter of `address`, also if it is too far away to be a listed holder.
    pub async fn find_voter(&self, peer_id: PeerId, address: Address) -> Option<Arc<PeerRecord>> {
        if peer_id == self.own_id {
            return Some(self.membership.get_own_record());
        }
        let holders = self
            .membership
            .find_holders(address, Freshness::Cached)
            .await;
        let mut holders = holders.iter().flat_map(|holders| &holders.peers);
        if let Some(voter) = holders.find(|holder| holder.peer_id() == peer_id) {
            return Some(voter.clone());
        }
        sleep(VOTER_SEARCH_DELAY).await;
        self.membership.find_peer(peer_id).await
    }

    /// Asks `holder` for its stamps in the undecided ranges of `tally`. The ballot has no votes.
    pub(super) fn request_stamps<'a>(
        self: &'a Arc<Self>,
        holder: Arc<PeerRecord>,
        tally: &Tally,
    ) -> impl Future<Output = Option<Ballot>> + Send + use<'a> {
        let ranges = tally.list_undecided_ranges();
        let known = tally.get_known_histories_in(&ranges);
        async move {
            let mut ballot = self.probe_peer(&holder, ranges, 0, known).await?.ballot;
            ballot.withhold_votes([AddressRange::FULL]);
            Some(ballot)
        }
    }
}
