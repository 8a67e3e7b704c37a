//! The holders from which catch-up can fetch: their dials, failures and retry times.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use lumen_core::{AddressRange, PeerId, Slice};
use lumen_net::{NetError, Network, Reachability, Service, Task};
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::holder_selection::get_saturation_margin;
use crate::membership::{Neighborhood, PeerRecord};
use crate::replication::Replication;
use lumen_core::ranges::{clip_chunks, iter_complete_ranges, split_at_boundaries};

/// No holder is dialed while this many are connected or being dialed.
pub(super) const MAX_SOURCE_COUNT: usize = 64;
/// Holders are dialed until this many major ones are usable, which fills a downlink from home uplinks.
pub(super) const TARGET_SOURCE_COUNT: usize = 8;
/// The same until the difference is known to be large. A forwarded handshake costs as much as 70 records.
const INITIAL_SOURCE_COUNT: usize = 7;
/// Further holders are dialed for the addresses with fewer usable sources than this.
const MIN_SOURCES_PER_ADDRESS: usize = 2;
/// An older dial no longer counts as a usable source.
const DIAL_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// The delay after a source's failure doubles between these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_DOUBLING_COUNT: u32 = 10;

/// How many records the transfer expects.
#[derive(Clone, Copy)]
pub(super) enum Demand {
    /// Only [`MIN_SOURCES_PER_ADDRESS`] are dialed.
    None,
    /// An unknown number, or so few that round trips bound the time.
    Small,
    Large,
}

/// A holder that advertises part of the needed ranges as complete.
pub(super) struct CatchUpSource {
    pub peer: Arc<PeerRecord>,
    pub link: SourceConnection,
    /// 2 if its packets are forwarded, or certainly will be; otherwise 1.
    pub hop_count: u32,
    /// Whether the delay after its latest failure is still running.
    pub is_backing_off: bool,
    /// How often it failed or lost work to other sources.
    pub penalty: u32,
}

#[derive(Clone, Copy)]
pub(super) enum SourceConnection {
    Connected { round_trip_time: Duration },
    Dialing { started_at: Instant },
}

/// The median round-trip time of the connected sources; zero without any.
pub(super) fn get_median_round_trip_time(sources: &[CatchUpSource]) -> Duration {
    let get_time = |source: &CatchUpSource| match source.link {
        SourceConnection::Connected { round_trip_time } => Some(round_trip_time),
        SourceConnection::Dialing { .. } => None,
    };
    let mut times: Vec<Duration> = sources.iter().filter_map(get_time).collect();
    times.sort_unstable();
    times.get(times.len() / 2).copied().unwrap_or_default()
}

/// Whether `peer` has enough of `ranges` to keep its uplink busy for the whole transfer.
pub(super) fn is_major_source(peer: &PeerRecord, ranges: &[AddressRange]) -> bool {
    let chunks = clip_chunks(peer.slice.chunks(), ranges);
    let length: u64 = iter_complete_ranges(&chunks)
        .map(|range| range.length())
        .sum();
    length * TARGET_SOURCE_COUNT as u64 >= ranges.iter().map(|range| range.length()).sum()
}

/// Whether `peer` means to vote nowhere in `ranges`. A founder keeps a long slice until it has handed
/// over its votes, and would otherwise serve every join of the ring meanwhile.
pub(super) fn is_withdrawing(peer: &PeerRecord, ranges: &[AddressRange]) -> bool {
    !ranges.iter().any(|range| range.overlaps(peer.target_range))
}

fn is_source_needed(
    source: &CatchUpSource,
    usable: &[&CatchUpSource],
    ranges: &[AddressRange],
    demand: Demand,
) -> bool {
    let covered = Vec::from_iter(
        usable
            .iter()
            .flat_map(|other| iter_complete_ranges(other.peer.slice.chunks())),
    );
    let count_sources = |part| covered.iter().filter(|range| range.overlaps(part)).count();
    let major_sources = usable
        .iter()
        .filter(|other| is_major_source(&other.peer, ranges));
    let lacks_uplinks = match demand {
        Demand::None => false,
        Demand::Small => major_sources.count() < INITIAL_SOURCE_COUNT,
        // Forwarded sources share the uplinks of their forwarders.
        Demand::Large => {
            major_sources
                .map(|it| 2 / it.hop_count as usize)
                .sum::<usize>()
                < 2 * TARGET_SOURCE_COUNT
        }
    };
    (is_major_source(&source.peer, ranges) && lacks_uplinks)
        || iter_complete_ranges(&clip_chunks(source.peer.slice.chunks(), ranges))
            .flat_map(|range| split_at_boundaries(range, covered.iter().copied()))
            .any(|part| count_sources(part) < MIN_SOURCES_PER_ADDRESS)
}

/// Dials `peer` and sends an empty frame, because the pool soon closes a connection without a stream.
async fn connect_peer(network: &Network, peer: &PeerRecord) -> Result<(), NetError> {
    let mut stream = network.open_stream(&peer.address, Service::Sync).await?;
    stream.sender.send_frame(&[]).await
}

/// A retry delay that doubles with each failure.
#[derive(Default)]
pub(super) struct SourceBackoff {
    pub failure_count: u32,
    pub retry_at: Option<Instant>,
}

impl SourceBackoff {
    /// Returns the delay. Concurrent rounds that fail together count once.
    pub fn record_failure(&mut self) -> Duration {
        let factor = 1 << self.failure_count.min(MAX_DOUBLING_COUNT);
        let delay = MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * factor);
        if !self.is_running() {
            self.retry_at = Some(Instant::now() + delay);
            self.failure_count += 1;
        }
        delay
    }

    pub fn is_running(&self) -> bool {
        self.retry_at.is_some_and(|time| time > Instant::now())
    }
}

#[derive(Default)]
struct SourceState {
    backoff: SourceBackoff,
    preemption_count: u32,
    dial_started_at: Option<Instant>,
}

pub(super) struct Sources {
    replication: Arc<Replication>,
    epoch: u64,
    source_states: BTreeMap<PeerId, SourceState>,
    dials: FuturesUnordered<Task<(PeerId, Result<(), NetError>)>>,
    slice_changes: watch::Receiver<Slice>,
    neighborhood_changes: watch::Receiver<Arc<Neighborhood>>,
    listed_at: Instant,
    /// How often the number of concurrent rounds is halved, because rounds have timed out.
    pub round_limit_shift: u32,
}

impl Sources {
    pub fn new(replication: Arc<Replication>) -> Self {
        Self {
            epoch: 0,
            source_states: BTreeMap::new(),
            dials: FuturesUnordered::new(),
            slice_changes: replication.slice.watch_slice(),
            neighborhood_changes: replication.services.membership.watch_neighborhood(),
            listed_at: Instant::now(),
            round_limit_shift: 0,
            replication,
        }
    }

    /// Lists the sources for `ranges`, and dials more if too few are usable. Work goes only to
    /// connected sources, so a dead neighbor costs no more than its dial.
    pub fn find_sources(&mut self, ranges: &[AddressRange], demand: Demand) -> Vec<CatchUpSource> {
        let neighborhood = self.replication.services.membership.get_neighborhood();
        if std::mem::replace(&mut self.epoch, neighborhood.epoch) != neighborhood.epoch
            || ranges.is_empty()
        {
            self.source_states.clear();
            self.dials.clear();
            self.round_limit_shift = 0;
        }
        let now = Instant::now();
        self.listed_at = now;
        let is_useful = |peer: &&Arc<PeerRecord>| {
            iter_complete_ranges(peer.slice.chunks())
                .any(|complete| ranges.iter().any(|range| range.overlaps(complete)))
        };
        let holders: BTreeMap<PeerId, &Arc<PeerRecord>> = neighborhood
            .neighbors
            .iter()
            .filter(is_useful)
            .map(|peer| (peer.peer_id(), peer))
            .collect();
        self.source_states
            .retain(|peer_id, _| holders.contains_key(peer_id));
        let (mut sources, mut undialed) = (Vec::new(), Vec::new());
        let network = &self.replication.services.network;
        let transport = network.transport();
        let is_tcp_only = transport.get_reachability() == Reachability::TcpOnly;
        for (peer_id, peer) in holders {
            let source_state = self.source_states.entry(peer_id).or_default();
            let is_backing_off = source_state.backoff.is_running();
            let is_forwarded = |link| match link {
                SourceConnection::Connected { .. } => transport.is_forwarded(peer_id),
                SourceConnection::Dialing { .. } => is_tcp_only && !peer.address.is_public,
            };
            let create_source = |link| CatchUpSource {
                peer: peer.clone(),
                link,
                hop_count: 1 + u32::from(is_forwarded(link)),
                is_backing_off,
                penalty: source_state.backoff.failure_count + source_state.preemption_count,
            };
            match (
                network.get_round_trip_time(&peer_id),
                source_state.dial_started_at,
            ) {
                (Some(round_trip_time), _) => {
                    sources.push(create_source(SourceConnection::Connected {
                        round_trip_time,
                    }))
                }
                (None, Some(started_at)) => {
                    sources.push(create_source(SourceConnection::Dialing { started_at }))
                }
                (None, None) if !is_backing_off => {
                    // The join dials the public holders.
                    let started_at = now - network.get_dial_silence(&peer.address);
                    undialed.push(create_source(SourceConnection::Dialing { started_at }))
                }
                (None, None) => {}
            }
        }
        self.replication
            .services
            .environment
            .with_rng(|rng| undialed.shuffle(rng));
        undialed.sort_by_cached_key(|source| {
            (
                source.penalty,
                is_withdrawing(&source.peer, ranges),
                !is_major_source(&source.peer, ranges),
                !source.peer.address.is_public,
            )
        });
        let hedge_delay = self.get_hedge_delay();
        let is_overloaded = self
            .replication
            .services
            .network
            .get_overload_delay()
            .is_some();
        for source in undialed {
            // The pool would refuse the dial, which would count as a failure of the source.
            if is_overloaded && !self.dials.is_empty() {
                break;
            }
            let is_usable = |source: &&CatchUpSource| {
                source.penalty == 0
                    && !matches!(source.link, SourceConnection::Dialing { started_at } if now - started_at >= hedge_delay)
            };
            let usable = Vec::from_iter(sources.iter().filter(is_usable));
            if sources.len() < MAX_SOURCE_COUNT
                && is_source_needed(&source, &usable, ranges, demand)
            {
                self.start_dial(source.peer.clone());
                sources.push(source);
            }
        }
        sources
    }

    pub fn get_hedge_delay(&self) -> Duration {
        DIAL_HEDGE_DELAY + get_saturation_margin(&self.replication.services)
    }

    fn start_dial(&mut self, peer: Arc<PeerRecord>) {
        let network = self.replication.services.network.clone();
        let source_state = self.source_states.entry(peer.peer_id()).or_default();
        source_state.dial_started_at =
            Some(Instant::now() - network.get_dial_silence(&peer.address));
        self.dials.push(
            self.replication
                .services
                .executor()
                .spawn_task(async move { (peer.peer_id(), connect_peer(&network, &peer).await) }),
        );
    }

    pub fn record_failure(&mut self, peer_id: PeerId) {
        (self.source_states.entry(peer_id).or_default().backoff).record_failure();
    }

    pub fn record_preemption(&mut self, peer_id: PeerId) {
        self.source_states
            .entry(peer_id)
            .or_default()
            .preemption_count += 1;
    }

    /// Waits until [`Sources::find_sources`] may give another result. Cancel-safe.
    pub async fn wait_for_change(&mut self) {
        if let Some(delay) = self.replication.services.network.get_overload_delay() {
            sleep_until(self.listed_at + delay).await;
        }
        let hedge_delay = self.get_hedge_delay();
        let retry_times = self
            .source_states
            .values()
            .flat_map(|source_state| {
                [
                    source_state.backoff.retry_at,
                    source_state.dial_started_at.map(|time| time + hedge_delay),
                ]
            })
            .flatten();
        let next_retry = retry_times
            .filter(|retry_at| *retry_at > self.listed_at)
            .min();
        tokio::select! {
            biased;
            Some((peer_id, result)) = self.dials.next() => {
                self.source_states.entry(peer_id).or_default().dial_started_at = None;
                tracing::trace!(?peer_id, ?result, "dialed a source");
                if result.is_err() {
                    self.record_failure(peer_id);
                }
                if let Err(NetError::Timeout | NetError::Unreachable(_)) = result {
                    self.replication.services.membership.report_unreachable(peer_id);
                }
            }
            Ok(()) = self.slice_changes.changed() => {}
            Ok(()) = self.neighborhood_changes.changed() => {}
            Some(()) = OptionFuture::from(next_retry.map(sleep_until)) => {}
            else => std::future::pending().await,
        }
    }
}
