//! What is known about the datagram path to each recently contacted peer. No I/O.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use crate::PeerAddress;

/// NATs and firewalls keep an idle UDP mapping for at least this long.
const SOURCE_LIFETIME: Duration = Duration::from_secs(30);
/// How long streams replace datagrams to a peer that answered only on a stream.
const BLOCKED_LIFETIME: Duration = Duration::from_secs(600);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// While some path is open and none is blocked, a silent peer is almost certainly offline. Only
/// this many are then dialed in [`DIAL_PERIOD`], which bounds the cost of a mass failure.
const MAX_SPECULATIVE_DIALS: usize = 4;
const DIAL_PERIOD: Duration = Duration::from_secs(30);
const MAX_PATHS: usize = 4096;
/// After a blocked path, streams start at once until this many new peers have answered in datagrams.
const CONFIRMATION_COUNT: u8 = 8;
const MAX_DESTINATIONS: usize = 8;

enum Path {
    /// A datagram arrived from `source`.
    Open {
        source: SocketAddr,
        /// The latest sample, or zero.
        round_trip_time: Duration,
        /// The requester's clock in the reply that gave `round_trip_time`.
        latest_echo_ms: Option<u32>,
        next_sample_at: Instant,
    },
    Blocked,
}

#[derive(Default)]
pub(super) struct PathTable {
    /// Each path with the time at which it expires.
    paths: BTreeMap<PeerId, (Path, Instant)>,
    /// How many new peers must still answer in datagrams until blocking counts as unlikely.
    remaining_confirmation_count: u8,
    /// When each recent dial to a silent peer started.
    dial_times: Vec<Instant>,
    /// Whether [`MAX_SPECULATIVE_DIALS`] applies.
    pub are_dials_limited: bool,
}

impl PathTable {
    fn get_path(&self, peer_id: &PeerId) -> Option<&Path> {
        self.paths.get(peer_id).map(|(path, _)| path)
    }

    fn insert_path(&mut self, peer_id: PeerId, path: Path, lifetime: Duration) {
        if self.paths.len() < MAX_PATHS || self.paths.contains_key(&peer_id) {
            self.paths
                .insert(peer_id, (path, Instant::now() + lifetime));
        }
    }

    pub fn expire_paths(&mut self) {
        let now = Instant::now();
        self.paths.retain(|_, (_, expires_at)| now < *expires_at);
    }

    pub fn record_arrival(&mut self, peer_id: PeerId, source: SocketAddr, is_reply: bool) {
        if let Some((Path::Open { source: latest, .. }, expires_at)) = self.paths.get_mut(&peer_id)
        {
            (*latest, *expires_at) = (source, Instant::now() + SOURCE_LIFETIME);
            return;
        }
        self.remaining_confirmation_count =
            (self.remaining_confirmation_count).saturating_sub(is_reply.into());
        let path = Path::Open {
            source,
            round_trip_time: Duration::ZERO,
            latest_echo_ms: None,
            next_sample_at: Instant::now(),
        };
        self.insert_path(peer_id, path, SOURCE_LIFETIME);
    }

    /// Returns whether `sample` counts toward the queuing delay, which a burst of replies from one
    /// slow peer must not dominate. Ignores a reply whose `echoed_ms` is older than an earlier one,
    /// or equal to it, because it may be replayed.
    pub fn record_round_trip(
        &mut self,
        peer_id: &PeerId,
        sample: Duration,
        echoed_ms: u32,
    ) -> bool {
        let Some((
            Path::Open {
                round_trip_time,
                latest_echo_ms,
                next_sample_at,
                ..
            },
            _,
        )) = self.paths.get_mut(peer_id)
        else {
            return false;
        };
        if latest_echo_ms.is_some_and(|latest| echoed_ms.wrapping_sub(latest).cast_signed() <= 0) {
            return false;
        }
        (*round_trip_time, *latest_echo_ms) = (sample, Some(echoed_ms));
        let is_due = Instant::now() >= *next_sample_at;
        if is_due {
            *next_sample_at = Instant::now() + MIN_SAMPLE_INTERVAL;
        }
        is_due
    }

    pub fn mark_blocked(&mut self, peer_id: PeerId) {
        self.insert_path(peer_id, Path::Blocked, BLOCKED_LIFETIME);
        self.remaining_confirmation_count = CONFIRMATION_COUNT;
    }

    /// Whether a new peer is likely enough to be blocked that a stream should start at once.
    pub fn is_blocking_likely(&self) -> bool {
        self.remaining_confirmation_count > 0
    }

    /// Returns whether a peer that does not answer datagrams may be dialed, and counts that dial.
    pub fn try_start_dial(&mut self) -> bool {
        self.dial_times.retain(|time| time.elapsed() < DIAL_PERIOD);
        let is_within_limit = self.dial_times.len() < MAX_SPECULATIVE_DIALS;
        self.dial_times.extend(is_within_limit.then(Instant::now));
        is_within_limit
            || !self.are_dials_limited
            || self.iter_senders().next().is_none()
            || self
                .paths
                .values()
                .any(|(path, _)| matches!(path, Path::Blocked))
    }

    /// The address from which a datagram of `peer_id` recently arrived.
    pub fn get_source(&self, peer_id: &PeerId) -> Option<SocketAddr> {
        match self.get_path(peer_id)? {
            Path::Open { source, .. } => Some(*source),
            Path::Blocked => None,
        }
    }

    pub fn get_round_trip_time(&self, peer_id: &PeerId) -> Duration {
        match self.get_path(peer_id) {
            Some(Path::Open {
                round_trip_time, ..
            }) => *round_trip_time,
            _ => Duration::ZERO,
        }
    }

    /// The peers from which a datagram recently arrived.
    pub fn iter_senders(&self) -> impl Iterator<Item = PeerId> {
        (self.paths.iter())
            .filter(|(_, (path, _))| matches!(path, Path::Open { .. }))
            .map(|(peer_id, _)| *peer_id)
    }

    /// Whether datagrams to `address` are expected to arrive. They are not while every known path
    /// is blocked.
    pub fn has_path(&self, address: &PeerAddress) -> bool {
        self.may_have_path(address)
            && (!self.is_blocking_likely() || self.iter_senders().next().is_some())
    }

    /// A peer that advertises a relay may be behind a NAT, which only a connection traverses.
    pub fn may_have_path(&self, address: &PeerAddress) -> bool {
        address.relay_urls.is_empty()
            && match self.get_path(&address.peer_id) {
                Some(path) => matches!(path, Path::Open { .. }),
                None => !address.socket_addresses.is_empty(),
            }
    }

    /// The advertised addresses and the latest source. A source replaces the others only if it is
    /// advertised, so a datagram that is replayed from elsewhere diverts nothing.
    pub fn list_destinations(
        &self,
        address: &PeerAddress,
        is_retransmission: bool,
    ) -> Vec<SocketAddr> {
        let advertised = address.socket_addresses.iter().take(MAX_DESTINATIONS);
        let mut destinations: Vec<_> = advertised.copied().collect();
        match self.get_source(&address.peer_id) {
            Some(source) if !destinations.contains(&source) => destinations.push(source),
            Some(source) if !is_retransmission => destinations = vec![source],
            _ => {}
        }
        destinations
    }
}
