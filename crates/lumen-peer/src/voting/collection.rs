//! The requester's side: finds the voters and asks them until there is a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FusedFuture, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use lumen_core::ranges::{RangeSet, iter_complete_ranges};
use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::RetryClass;
use lumen_quorum::{Ballot, KnownHistories, Tally};
use tokio::time::{Instant, sleep, timeout};

use super::Voting;
use super::exchange::take_sources;
use crate::membership::{Freshness, PeerRecord};
use crate::timeouts::compute_saturation_margin;

/// A voter is asked again if its stamp was behind, or its history changed during the work.
const MAX_REQUEST_COUNT: u32 = 4;
/// The delay before a voter's third request; it doubles for the fourth.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After this time without a quorum, a few holders are asked for a newer history. Each silent one
/// is replaced after the same time.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);
/// Added to that delay, it bounds the requests to the last holders, which follow the voters' timeouts.
const LAST_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A voter that the look-up of the holders lacks is usually offline, and the others usually suffice.
const VOTER_SEARCH_DELAY: Duration = Duration::from_millis(300);

enum CollectionEvent {
    /// The number of the request and its result, which is `None` if the voter is offline or has failed.
    Voted(PeerId, u32, Option<Ballot>),
    /// The first holders to ask for the voters.
    SourcesFound(Vec<Arc<PeerRecord>>),
    /// All holders of the undecided ranges, unless the look-up has failed.
    HoldersFound(Option<Vec<Arc<PeerRecord>>>),
    /// A peer's stamps without votes, and its slice if it was asked as a holder.
    StampsReceived(PeerId, AddressRange, Option<Ballot>),
    /// The running requests are late.
    FallbackDue,
    /// No request is running.
    RequestsEnded,
}

impl Voting {
    /// Asks all voters at once by calling `ask`, for this peer too. Returns true as soon as every address
    /// of `tally` has had a quorum, and false when nothing is left to try. It is cancel-safe and has
    /// no timeout of its own.
    ///
    /// `ask` does the work on the given ranges, and returns `None` if it has failed. A voter whose stamp
    /// is behind is sent the histories and asked again. If the known voters do not suffice, the other
    /// holders are asked for their histories, but not for work: a few while requests are running, and
    /// all before it gives up. Those requests wait for the retry budget.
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
        let (mut running_ids, mut failed_ids) = (BTreeSet::new(), BTreeSet::new());
        // The voters whose early stamps have arrived since their latest request.
        let mut stamped_ids = BTreeSet::new();
        let mut request_counts = BTreeMap::<PeerId, u32>::new();
        let mut asked_ranges = BTreeMap::<PeerId, RangeSet>::new();
        // The holders that have been asked for their stamps.
        let mut stamp_source_ids = BTreeSet::new();
        // The others, in the order of the fallback, and the ranges of those that have answered.
        let (mut unasked_holders, mut answered_ranges) =
            (Vec::<Arc<PeerRecord>>::new(), Vec::new());
        let mut all_holder_ids: Option<Vec<PeerId>> = None;
        let mut has_fallback_started = false;
        let fallback_delay = FALLBACK_DELAY + compute_saturation_margin(&self.network);
        let mut fallback_timer = pin!(sleep(fallback_delay));
        let (mut early_stamps, mut start) = (pin!(early_stamps.fuse()), pin!(start.fuse()));
        if tally.lacks_voters() {
            let search = self.find_history_sources(tally.list_undecided_ranges());
            running.push(search.map(CollectionEvent::SourcesFound).boxed());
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
            let is_timer_needed = !has_fallback_started || !unasked_holders.is_empty();
            let event = tokio::select! {
                biased;
                Some(event) = ready(ready_event) => event,
                () = &mut start, if !start.is_terminated() => {
                    fallback_timer.as_mut().reset(Instant::now() + fallback_delay);
                    continue;
                }
                Some((peer_id, mut ballot)) = early_stamps.next() => {
                    ballot.withhold_votes([AddressRange::FULL]);
                    stamped_ids.insert(peer_id);
                    CollectionEvent::StampsReceived(peer_id, AddressRange::EMPTY, Some(ballot))
                }
                event = running.next() => event.unwrap_or(CollectionEvent::RequestsEnded),
                () = &mut fallback_timer, if is_timer_needed && start.is_terminated() => CollectionEvent::FallbackDue,
            };
            let undecided_ranges = tally.list_undecided_ranges();
            let (mut sources, mut retry_class) = (Vec::new(), Some(RetryClass::Foreground));
            let mut max_wait = None;
            match event {
                CollectionEvent::FallbackDue | CollectionEvent::RequestsEnded
                    if !has_fallback_started =>
                {
                    has_fallback_started = true;
                    let ranges = undecided_ranges.clone();
                    let search = async move {
                        let holders = self.list_holders(&ranges, Freshness::Fresh).await;
                        CollectionEvent::HoldersFound(holders.ok())
                    };
                    running.push(search.boxed());
                }
                CollectionEvent::RequestsEnded if unasked_holders.is_empty() => return false,
                CollectionEvent::RequestsEnded => {
                    sources = std::mem::take(&mut unasked_holders);
                    sources.retain(|it| !failed_ids.contains(&it.peer_id()));
                    max_wait = Some(LAST_REQUEST_TIMEOUT + fallback_delay);
                }
                CollectionEvent::FallbackDue => {
                    sources =
                        take_sources(&mut unasked_holders, &undecided_ranges, &answered_ranges);
                    fallback_timer
                        .as_mut()
                        .reset(Instant::now() + fallback_delay);
                }
                CollectionEvent::SourcesFound(holders) => (sources, retry_class) = (holders, None),
                CollectionEvent::HoldersFound(None) => {}
                CollectionEvent::HoldersFound(Some(mut holders)) => {
                    all_holder_ids = Some(holders.iter().map(|it| it.peer_id()).collect());
                    // The founder's sole vote counts only after the answers of all holders.
                    if tally.lacks_voters() {
                        (sources, retry_class) = (holders, None);
                    } else {
                        let is_source = |it: &&Arc<PeerRecord>| {
                            it.peer_id() != self.own_id && tally.has_ballot(it.peer_id())
                        };
                        let chunks = holders.iter().filter(is_source).map(|it| it.slice.chunks());
                        answered_ranges = chunks.flat_map(iter_complete_ranges).collect();
                        holders.retain(|it| !stamp_source_ids.contains(&it.peer_id()));
                        self.rank_sources(&mut holders);
                        holders.sort_by_key(|it| {
                            it.peer_id() == self.own_id
                                || request_counts.contains_key(&it.peer_id())
                        });
                        unasked_holders = holders;
                        fallback_timer.as_mut().reset(Instant::now());
                    }
                }
                CollectionEvent::Voted(peer_id, _, None) => {
                    request_counts.insert(peer_id, MAX_REQUEST_COUNT);
                    failed_ids.insert(peer_id);
                }
                CollectionEvent::Voted(peer_id, count, Some(ballot)) => {
                    if count == request_counts[&peer_id] {
                        running_ids.remove(&peer_id);
                    }
                    tally.add_ballot(peer_id, &ballot);
                    self.learn_histories(tally);
                }
                CollectionEvent::StampsReceived(peer_id, slice_range, Some(ballot)) => {
                    answered_ranges.push(slice_range);
                    tally.add_ballot(peer_id, &ballot);
                    self.learn_histories(tally);
                }
                CollectionEvent::StampsReceived(.., None) => {}
            }
            // A voter's ballot covers only the ranges in which it was taken for a voter.
            for holder in sources
                .into_iter()
                .filter(|it| stamp_source_ids.insert(it.peer_id()))
            {
                let (peer_id, slice_range) = (holder.peer_id(), holder.slice.range());
                let stamps = self.request_stamps(holder, tally);
                let request = async move {
                    if let Some(class) = retry_class.filter(|_| peer_id != self.own_id) {
                        self.network.load().wait_for_retry(class, 1).await;
                    }
                    let stamps = match max_wait {
                        Some(duration) => timeout(duration, stamps).await.ok().flatten(),
                        None => stamps.await,
                    };
                    CollectionEvent::StampsReceived(peer_id, slice_range, stamps)
                };
                running.push(request.boxed());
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
