//! Finds holders, and exchanges histories with them outside any operation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use lumen_core::ranges::{RangeSet, subtract_ranges};
use lumen_core::{Address, AddressRange, ChunkState, RING_LENGTH};
use lumen_net::{NetError, get_next_tick, sleep_until_tick};
use lumen_quorum::{HistoryMap, Ledger, Rule, Tally};
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until, timeout};

use super::Voting;
use crate::membership::{Freshness, PeerRecord};
use crate::timeouts::compute_saturation_margin;

/// How many holders of each address are asked for its history at first.
const SOURCES_PER_ADDRESS: usize = 2;
const MAX_CONCURRENT_EXCHANGE_COUNT: usize = 16;
/// The same for an exchange with every holder of the ring, during which misses can be wrong.
const MAX_CONCURRENT_RING_EXCHANGE_COUNT: usize = 128;
/// The number of equal segments of the ring whose holders are looked up concurrently.
const RING_SEGMENT_COUNT: u64 = 32;
/// The interval of the polls of a voter that would like to withdraw doubles between these limits.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// The mean interval of the exchanges over the whole slice, by which lineages meet after a heal.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(120);
/// A holder that has died is listed for a while, and must not delay a probe by a whole timeout.
const HOLDER_STAMP_TIMEOUT: Duration = Duration::from_secs(1);
/// Coalesces bursts of changes of the ledger.
const ORIGIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Voting {
    /// The online peers whose slices overlap `ranges`, this peer included.
    pub async fn list_holders(
        &self,
        ranges: &[AddressRange],
        freshness: Freshness,
    ) -> Result<Vec<Arc<PeerRecord>>, NetError> {
        let mut remaining = RangeSet::from_iter(ranges.iter().copied());
        let mut holders = BTreeMap::new();
        while let Some(range) = { remaining.iter().next() } {
            let found = self
                .membership
                .find_holders(range.start(), freshness)
                .await?;
            remaining.remove(found.range);
            remaining.remove(AddressRange::new(range.start(), 1));
            let is_holder =
                |peer: &&Arc<PeerRecord>| ranges.iter().any(|it| it.overlaps(peer.slice.range()));
            let peers = found.peers.iter().filter(is_holder);
            holders.extend(peers.map(|peer| (peer.peer_id(), peer.clone())));
        }
        Ok(holders.into_values().collect())
    }

    /// This peer if it is a holder, and a few other holders of each address of `ranges`.
    pub(super) async fn find_history_sources(
        &self,
        ranges: Vec<AddressRange>,
    ) -> Vec<Arc<PeerRecord>> {
        let holders = self.list_holders(&ranges, Freshness::Cached).await;
        let (mut sources, mut others): (Vec<_>, Vec<_>) =
            (holders.into_iter().flatten()).partition(|holder| holder.peer_id() == self.own_id);
        self.rank_sources(&mut others);
        sources.extend(take_sources(&mut others, &ranges, &[]));
        sources
    }

    /// Complete holders come first, and then those that need no introduction.
    pub(super) fn rank_sources(&self, holders: &mut [Arc<PeerRecord>]) {
        self.environment.with_rng(|rng| holders.shuffle(rng));
        holders.sort_by_cached_key(|holder| {
            let is_complete =
                (holder.slice.chunks().iter()).any(|it| it.state == ChunkState::Complete);
            (
                !is_complete,
                !self.network.has_direct_path(&holder.address),
                !self.network.is_recent_peer(&holder.peer_id()),
            )
        });
    }

    /// Learns the histories of `ranges` from a few holders, so that the next operation asks the
    /// current voters at once. Returns their stamps, merged.
    pub async fn refresh_histories(self: &Arc<Self>, ranges: &[AddressRange]) -> HistoryMap {
        self.exchange_histories(ranges, false).await
    }

    /// Starts a probe of `range` that needs every lineage of any online holder, unless that is replaced.
    /// Otherwise the first quorum would end it before a stamp shows the lineage that blocks other peers.
    pub async fn create_holder_probe(self: &Arc<Self>, range: AddressRange) -> Tally {
        let mut stamps = self.create_tally(Rule::Probe, &[range]);
        let duration = HOLDER_STAMP_TIMEOUT + compute_saturation_margin(&self.network);
        let holders = timeout(duration, self.list_holders(&[range], Freshness::Cached)).await;
        let holders = holders.into_iter().flatten().flatten();
        let requests = holders.map(|holder| {
            let peer_id = holder.peer_id();
            timeout(duration, self.request_stamps(holder, &stamps))
                .map(move |it| Some((peer_id, it.ok()??)))
        });
        for (peer_id, ballot) in join_all(requests).await.into_iter().flatten() {
            stamps.add_ballot(peer_id, &ballot);
        }
        let mut tally = self.create_tally(Rule::Probe, &[range]);
        tally.add_histories(&stamps.histories().omit_replaced_lineages());
        tally
    }

    /// With `sends_updates`, a holder whose history is behind is sent the own.
    async fn exchange_histories(
        self: &Arc<Self>,
        ranges: &[AddressRange],
        sends_updates: bool,
    ) -> HistoryMap {
        let mut sources = self.find_history_sources(ranges.to_vec()).await;
        sources.retain(|source| source.peer_id() != self.own_id);
        (self.exchange_with_sources(
            sources,
            ranges,
            sends_updates,
            MAX_CONCURRENT_EXCHANGE_COUNT,
        ))
        .await
    }

    async fn exchange_with_sources(
        self: &Arc<Self>,
        sources: Vec<Arc<PeerRecord>>,
        ranges: &[AddressRange],
        sends_updates: bool,
        max_concurrent_count: usize,
    ) -> HistoryMap {
        let exchange = |source: Arc<PeerRecord>| async move {
            let shared = ranges
                .iter()
                .flat_map(|it| it.intersect(source.slice.range()));
            let shared = Vec::from_iter(shared);
            // H must be the stamps of `source` alone.
            let mut tally = self.create_tally(Rule::Probe, &shared);
            tally.ignore_own_lineages();
            let Some(ballot) = self.request_stamps(source.clone(), &tally).await else {
                return HistoryMap::default();
            };
            tally.add_ballot(source.peer_id(), &ballot);
            self.learn_histories(&tally);
            let updates =
                self.read_state(|it| it.ledger().list_updates(&shared, tally.histories()));
            // A founder that lacks a history runs on an old disk image.
            let is_founder =
                (tally.histories().iter()).any(|it| it.1.is_founded_by(source.peer_id()));
            if (sends_updates || is_founder) && !updates.is_empty() {
                let _ = self.send_history_map(&source, &updates).await;
            }
            tally.histories().clone()
        };
        let mut exchanges =
            futures::stream::iter(Vec::from_iter(sources.into_iter().map(exchange)))
                .buffer_unordered(max_concurrent_count);
        let mut histories = HistoryMap::default();
        while let Some(stamps) = exchanges.next().await {
            histories.merge_map(&stamps);
        }
        histories
    }

    /// Exchanges the histories of the held range, or else of the own position. If that exposes a
    /// founder's old disk image, all holders of the ring are told.
    async fn exchange_own_histories(self: &Arc<Self>, held_range: AddressRange) {
        let range = match held_range.is_empty() {
            true => AddressRange::new(self.own_id.position(), 1),
            false => held_range,
        };
        let stamps = self.exchange_histories(&[range], true).await;
        if lacks_origins(&self.get_ledger(), &stamps) {
            self.exchange_ring_histories().await;
        }
    }

    /// Exchanges histories with every holder of the ring, this peer included.
    async fn exchange_ring_histories(self: &Arc<Self>) {
        tracing::warn!("a founder has returned on an old disk image; telling all holders");
        let length = RING_LENGTH / RING_SEGMENT_COUNT;
        let list_segment_holders = async |index| {
            let segment = AddressRange::new((index * length) as Address, length);
            (self.list_holders(&[segment], Freshness::Fresh).await).unwrap_or_default()
        };
        let mut holders =
            (join_all((0..RING_SEGMENT_COUNT).map(list_segment_holders)).await).concat();
        holders.sort_by_cached_key(|holder| (holder.position(), holder.peer_id()));
        holders.dedup_by_key(|holder| holder.peer_id());
        let ranges = [AddressRange::FULL];
        (self.exchange_with_sources(holders, &ranges, true, MAX_CONCURRENT_RING_EXCHANGE_COUNT))
            .await;
    }
}

/// Removes and returns the first `holders` that give each address of `ranges` [`SOURCES_PER_ADDRESS`]
/// sources, together with the slices in `answered_ranges`.
pub(super) fn take_sources(
    holders: &mut Vec<Arc<PeerRecord>>,
    ranges: &[AddressRange],
    answered_ranges: &[AddressRange],
) -> Vec<Arc<PeerRecord>> {
    let (mut sources, mut answered_ranges) = (Vec::new(), answered_ranges.to_vec());
    for _ in 0..SOURCES_PER_ADDRESS {
        let mut uncovered = RangeSet::from_iter(ranges.iter().copied());
        let mut cover_range = |range| {
            let is_needed = uncovered.iter_overlaps(range).count() > 0;
            uncovered.remove(range);
            is_needed
        };
        answered_ranges.retain(|range| !cover_range(*range));
        sources.extend(holders.extract_if(.., |holder| cover_range(holder.slice.range())));
    }
    sources
}

/// Whether `stamps` lack an origin. That of a founder without other voters may just be outdated.
fn lacks_origins(ledger: &Ledger, stamps: &HistoryMap) -> bool {
    let missing = ledger.list_missing_origins(stamps);
    (missing.iter()).any(|(range, _)| !stamps.get(range.start()).is_founding())
}

pub(super) async fn run_exchange_loop(voting: Arc<Voting>) {
    tokio::join!(biased; run_polling_loop(&voting), run_origin_loop(&voting));
}

/// Tells the whole ring as soon as the ledger shows a second origin. A peer that has been told for all of
/// its slice leaves that to the sender, or the cost would be the square of the ring's size.
async fn run_origin_loop(voting: &Arc<Voting>) {
    let mut changes = voting.watch_changes();
    let mut known_rivals = voting.get_ledger().list_rival_origins();
    let mut known_missing = HistoryMap::default();
    loop {
        let _ = (voting
            .membership
            .watch_neighborhood()
            .wait_for(|it| it.is_known))
        .await;
        let ledger = voting.get_ledger();
        let (rivals, missing) = (
            ledger.list_rival_origins(),
            ledger.list_missing_origins(ledger.histories()),
        );
        let is_uninformed = missing != known_missing && !missing.is_empty();
        let has_met_rival = !rivals.is_subset(&known_rivals) && !ledger.has_origin_without_voters();
        if is_uninformed || has_met_rival {
            voting.merge_histories(&missing);
            Box::pin(voting.exchange_ring_histories()).await;
        }
        (known_rivals, known_missing) = (rivals, missing);
        let next_check_at = Instant::now() + ORIGIN_CHECK_INTERVAL;
        let _ = changes.changed().await;
        sleep_until(next_check_at).await;
    }
}

/// Polls the holders of the ranges that name this peer outside its target range. They may be beyond
/// its view, and may not know the history yet, as when many peers join one founder.
async fn run_polling_loop(voting: &Arc<Voting>) {
    let draw_exchange_time = || {
        let factor = voting
            .environment
            .with_rng(|rng| rng.random_range(0.5..1.5));
        Instant::now() + EXCHANGE_INTERVAL.mul_f64(factor)
    };
    let mut exchange_at = draw_exchange_time();
    let (mut polled_ranges, mut poll_interval) = (Vec::new(), MIN_POLL_INTERVAL);
    let (mut poll_at, mut neighbor_processes) = (Instant::now(), Vec::new());
    let mut changes = voting.watch_changes();
    loop {
        sleep_until_tick(MIN_POLL_INTERVAL + compute_saturation_margin(&voting.network)).await;
        let neighborhood = voting.membership.get_neighborhood();
        if !neighborhood.is_known {
            continue;
        }
        changes.mark_unchanged();
        let target_range = voting.membership.get_own_record().target_range;
        let surplus_ranges = subtract_ranges(voting.list_named_ranges(), [target_range]);
        if surplus_ranges.is_empty() || polled_ranges.is_empty() {
            // Usually a proposer tells this peer before the first poll.
            (poll_interval, poll_at) = (MIN_POLL_INTERVAL, Instant::now());
        } else if Instant::now() >= poll_at {
            voting.exchange_histories(&surplus_ranges, true).await;
            poll_at = Instant::now() + poll_interval;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
        polled_ranges = surplus_ranges;
        // A peer without a slice has no catch-up, by which it would meet the lineages of new neighbors.
        let held_range = voting.read_state(|state| state.held_range());
        let is_witness = held_range.is_empty() && !voting.get_ledger().list_origins().is_empty();
        let neighbors = neighborhood.neighbors.iter().filter(|_| is_witness);
        let processes = Vec::from_iter(neighbors.map(|it| it.incarnation));
        let has_new_neighbor = processes.iter().any(|it| !neighbor_processes.contains(it));
        neighbor_processes = processes;
        if has_new_neighbor || Instant::now() >= exchange_at {
            voting.exchange_own_histories(held_range).await;
            exchange_at = draw_exchange_time();
        }
        if polled_ranges.is_empty() && !is_witness {
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = voting.target_range_changed.notified() => {}
                () = sleep_until(get_next_tick(exchange_at, MIN_POLL_INTERVAL)) => {}
            }
        }
    }
}
