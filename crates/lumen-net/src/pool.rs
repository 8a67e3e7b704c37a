//! The table of connections and dials, and the policy that selects and evicts them. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use lumen_core::PeerId;
use tokio::time::Instant;

use crate::pooled_connection::PooledConnection;
use crate::{NetError, PeerAddress};

/// Any connection is drained after this long without a stream.
const IDLE_TIMEOUT: Duration = Duration::from_secs(65);
/// Most connections serve one look-up, write or catch-up and would then only exchange keep-alives.
/// One that is not retained, and was not used after this age, is drained after this long without a
/// stream.
const TRANSIENT_PERIOD: Duration = Duration::from_secs(3);
/// A connection is retained if the previous one to its peer was drained this recently.
const REDIAL_PERIOD: Duration = Duration::from_secs(15);
/// Beyond this count, the least recently used connections get [`SURPLUS_IDLE_TIMEOUT`].
const TARGET_CONNECTIONS: usize = 24;
const SURPLUS_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Beyond this count, the least recently used connections are drained as soon as they are idle.
const SOFT_MAX_CONNECTIONS: usize = 512;
/// Beyond this count, a connection that authenticates replaces the least recently used one.
const MAX_CONNECTIONS: usize = 2048;
/// Beyond this count, the least recently used connection to that peer closes.
const MAX_CONNECTIONS_PER_PEER: usize = 4;
/// Beyond this count, the oldest unauthenticated connection closes.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 256;
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A dialed connection that never carried a proof is given up before the remote side's timeout.
const UNUSED_DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A draining connection is closed after this long without a stream, even if the exchange stalls.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// Further concurrent dials are refused.
const MAX_DIALS: usize = 1024;
/// Bounds the running dials times the queuing delay: 5 dials at 250 ms, and one beyond a second.
pub(crate) const DIAL_DELAY_BUDGET: Duration = Duration::from_secs(1);
/// An older dial has backed off its retransmissions, so a new caller starts another.
const DIAL_SHARING_PERIOD: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectionPhase {
    Unauthenticated,
    /// Available for new outgoing streams.
    Active,
    Draining,
}

struct PoolEntry {
    connection: Arc<PooledConnection>,
    phase: ConnectionPhase,
    phase_started_at: Instant,
    /// The connection is expected to be used again.
    is_retained: bool,
}

impl PoolEntry {
    fn is_active(&self) -> bool {
        self.phase == ConnectionPhase::Active
    }

    fn is_transient(&self, last_used_at: Instant) -> bool {
        !self.is_retained && last_used_at < self.phase_started_at + TRANSIENT_PERIOD
    }

    fn set_phase(&mut self, phase: ConnectionPhase) {
        (self.phase, self.phase_started_at) = (phase, Instant::now());
    }

    fn is_expired(&self) -> bool {
        let phase_duration = self.phase_started_at.elapsed();
        match self.phase {
            ConnectionPhase::Active => false,
            ConnectionPhase::Unauthenticated => phase_duration >= AUTHENTICATION_TIMEOUT,
            ConnectionPhase::Draining => {
                let usage = self.connection.get_usage();
                usage.lease_count == 0
                    && phase_duration.min(usage.last_used_at.elapsed()) >= DRAIN_TIMEOUT
            }
        }
    }
}

/// Resolves to the error of a failed dial. It is canceled when the dial is no longer needed.
pub(crate) type DialFailure = Shared<oneshot::Receiver<NetError>>;

struct Dial {
    address: PeerAddress,
    started_at: Instant,
    failure_sender: oneshot::Sender<NetError>,
    failure: DialFailure,
}

#[derive(Default)]
pub(crate) struct Pool {
    /// Each peer's connections, ordered by their latest evidence of liveness: the last is preferred.
    connections: BTreeMap<PeerId, Vec<PoolEntry>>,
    dials: Vec<Dial>,
    /// When each peer's connection began to drain, within [`REDIAL_PERIOD`].
    drained_peers: BTreeMap<PeerId, Instant>,
    pub is_paused: bool,
    pub is_closed: bool,
}

impl Pool {
    pub fn check_running(&self) -> Result<(), NetError> {
        match (self.is_closed, self.is_paused) {
            (true, _) => Err(NetError::Closed),
            (_, true) => Err(NetError::Paused),
            _ => Ok(()),
        }
    }

    pub fn get_preferred_connection(&self, peer_id: &PeerId) -> Option<&Arc<PooledConnection>> {
        let entry = self
            .connections
            .get(peer_id)?
            .iter()
            .rfind(|entry| entry.is_active())?;
        Some(&entry.connection)
    }

    pub fn get_connected_peers(&self) -> Vec<PeerId> {
        self.connections
            .iter()
            .filter(|(_, entries)| entries.iter().any(PoolEntry::is_active))
            .map(|(peer_id, _)| *peer_id)
            .collect()
    }

    /// A recent dial to exactly `address`.
    pub fn find_dial(&self, address: &PeerAddress) -> Option<DialFailure> {
        let dial = self.dials.iter().rfind(|dial| dial.address == *address)?;
        (dial.started_at.elapsed() < DIAL_SHARING_PERIOD).then(|| dial.failure.clone())
    }

    /// For how long the latest running dial to exactly `address` has been unanswered.
    pub fn get_dial_duration(&self, address: &PeerAddress) -> Option<Duration> {
        let dial = self.dials.iter().rfind(|dial| dial.address == *address)?;
        Some(dial.started_at.elapsed())
    }

    pub fn insert_dial(
        &mut self,
        address: &PeerAddress,
        queuing_delay: Duration,
    ) -> Result<DialFailure, NetError> {
        if self.dials.len() >= MAX_DIALS
            || queuing_delay * self.dials.len() as u32 > DIAL_DELAY_BUDGET
        {
            return Err(NetError::Overloaded("concurrent dials"));
        }
        let (failure_sender, failure) = oneshot::channel();
        let failure = failure.shared();
        self.dials.push(Dial {
            address: address.clone(),
            started_at: Instant::now(),
            failure_sender,
            failure: failure.clone(),
        });
        Ok(failure)
    }

    pub fn fail_dial(&mut self, failure: &DialFailure, error: NetError) {
        if let Some(index) = self
            .dials
            .iter()
            .position(|dial| dial.failure.ptr_eq(failure))
        {
            self.dials.remove(index).failure_sender.send(error).ok();
        }
    }

    /// Adds `connection` as unauthenticated. At the bound on those, it replaces the oldest one, so
    /// silent connections cannot lock out a peer that sends its proof at once.
    pub fn insert_connection(
        &mut self,
        connection: &Arc<PooledConnection>,
    ) -> Result<(), NetError> {
        self.check_running()?;
        if let Some(displaced) = self.find_displaced_connection(&connection.remote_id) {
            self.close_connection(&displaced);
        }
        let entries = self.connections.entry(connection.remote_id).or_default();
        entries.reserve_exact(1);
        entries.push(PoolEntry {
            connection: connection.clone(),
            phase: ConnectionPhase::Unauthenticated,
            phase_started_at: Instant::now(),
            is_retained: self.drained_peers.contains_key(&connection.remote_id),
        });
        Ok(())
    }

    /// The connection that must close before `remote_id` can have another.
    fn find_displaced_connection(&self, remote_id: &PeerId) -> Option<Arc<PooledConnection>> {
        let unauthenticated = self
            .iter_entries()
            .filter(|entry| entry.phase == ConnectionPhase::Unauthenticated);
        let entry = match self.connections.get(remote_id) {
            Some(entries) if entries.len() >= MAX_CONNECTIONS_PER_PEER => entries.first(),
            _ if unauthenticated.clone().count() >= MAX_UNAUTHENTICATED_CONNECTIONS => {
                unauthenticated.min_by_key(|entry| entry.phase_started_at)
            }
            _ => None,
        };
        entry.map(|entry| entry.connection.clone())
    }

    /// Prefers `connection`, which was just dialed or delivered a stream, and ends the dials to its
    /// peer. Following the remote side's choice replaces a restarted peer's dead connection, and
    /// makes both sides of a simultaneous dial converge on one connection.
    pub fn prefer_connection(&mut self, connection: &Arc<PooledConnection>) {
        let Some((entries, index)) = self.find_entry(connection) else {
            return;
        };
        match entries[index].phase {
            ConnectionPhase::Draining => {}
            ConnectionPhase::Active => entries[index..].rotate_left(1),
            ConnectionPhase::Unauthenticated => {
                entries[index].set_phase(ConnectionPhase::Active);
                connection.transport.expand_receive_window();
                entries[index..].rotate_left(1);
                self.dials
                    .retain(|dial| dial.address.peer_id != connection.remote_id);
                self.close_excess_connection();
            }
        }
    }

    /// Refusing new connections instead would let stalled ones lock out every other peer.
    fn close_excess_connection(&mut self) {
        let authenticated = (self.iter_entries())
            .filter(|entry| entry.phase != ConnectionPhase::Unauthenticated)
            .map(|entry| &entry.connection);
        let excess = (authenticated.clone().count() > MAX_CONNECTIONS)
            .then(|| authenticated.min_by_key(|connection| connection.get_usage().last_used_at));
        if let Some(connection) = excess.flatten().cloned() {
            self.close_connection(&connection);
        }
    }

    /// Stops opening streams on `connection`.
    pub fn mark_draining(&mut self, connection: &Arc<PooledConnection>) {
        if let Some((entries, index)) = self.find_entry(connection)
            && entries[index].phase != ConnectionPhase::Draining
        {
            entries[index].set_phase(ConnectionPhase::Draining);
        }
    }

    /// Closes expired connections, marks idle ones as draining and returns the latter.
    pub fn evict_connections(&mut self) -> Vec<Arc<PooledConnection>> {
        self.close_matching(PoolEntry::is_expired);
        self.dials.shrink_to_fit();
        self.drained_peers
            .retain(|_, time| time.elapsed() < REDIAL_PERIOD);
        let entries = self.connections.values_mut().flatten();
        let mut active: Vec<_> = entries
            .filter(|entry| entry.is_active())
            .map(|entry| (entry.connection.get_usage(), entry))
            .collect();
        let active_count = active.len();
        active.retain(|(usage, _)| usage.lease_count == 0);
        active.sort_by_key(|(usage, _)| usage.last_used_at);
        let mut evicted = Vec::new();
        for (usage, entry) in active {
            let idle_timeout = match active_count - evicted.len() {
                _ if usage.sent_stream_count + usage.received_stream_count == 0 => {
                    UNUSED_DIAL_TIMEOUT
                }
                count if count > SOFT_MAX_CONNECTIONS => Duration::ZERO,
                _ if entry.is_transient(usage.last_used_at) => TRANSIENT_PERIOD,
                count if count > TARGET_CONNECTIONS => SURPLUS_IDLE_TIMEOUT,
                _ => IDLE_TIMEOUT,
            };
            if usage.last_used_at.elapsed() >= idle_timeout {
                entry.set_phase(ConnectionPhase::Draining);
                evicted.push(entry.connection.clone());
            }
        }
        evicted
    }

    /// Whether eviction must not wait for its timer.
    pub fn is_over_soft_limit(&self) -> bool {
        self.connections.len() > SOFT_MAX_CONNECTIONS
    }

    pub fn close_connection(&mut self, connection: &Arc<PooledConnection>) {
        connection.transport.close();
        if let Some((entries, index)) = self.find_entry(connection) {
            let entry = entries.remove(index);
            if entries.is_empty() {
                self.connections.remove(&connection.remote_id);
            }
            if entry.phase == ConnectionPhase::Draining
                && self.drained_peers.len() < MAX_CONNECTIONS
            {
                self.drained_peers
                    .insert(connection.remote_id, entry.phase_started_at);
            }
        }
    }

    /// Closes the connections to `peer_id` that have been in their phase for at least `min_age`.
    pub fn close_old_connections(&mut self, peer_id: &PeerId, min_age: Duration) {
        self.close_matching(|entry| {
            entry.connection.remote_id == *peer_id && entry.phase_started_at.elapsed() >= min_age
        });
    }

    pub fn close_all(&mut self) {
        self.close_matching(|_| true);
        self.dials.clear();
    }

    fn close_matching(&mut self, predicate: impl Fn(&PoolEntry) -> bool) {
        self.connections.retain(|_, entries| {
            for entry in entries.extract_if(.., |entry| predicate(entry)) {
                entry.connection.transport.close();
            }
            !entries.is_empty()
        });
    }

    fn iter_entries(&self) -> impl Iterator<Item = &PoolEntry> + Clone {
        self.connections.values().flatten()
    }

    fn find_entry(
        &mut self,
        connection: &Arc<PooledConnection>,
    ) -> Option<(&mut Vec<PoolEntry>, usize)> {
        let entries = self.connections.get_mut(&connection.remote_id)?;
        let index = entries
            .iter()
            .position(|entry| Arc::ptr_eq(&entry.connection, connection))?;
        Some((entries, index))
    }
}
