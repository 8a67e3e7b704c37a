//! One connection's authentication state and the accounting of its streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lumen_core::PeerId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::frame::STALL_TIMEOUT;
use crate::header::{Proof, StreamHeader, StreamKind};
use crate::stream_activity::StreamActivity;
use crate::{
    ByteStream, Connection, FairQuota, FrameReceiver, FrameSender, NetError, NetworkSecret,
    Reservation, Traffic, TrafficMeter,
};

/// Bounds on incomplete frames of incoming streams, beyond each frame's first allocation. Outgoing
/// streams are exempt: their callers bound them, and no remote peer can then make them fail.
const MAX_BUFFERED_BYTES_PER_PEER: usize = 16 << 20;
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// At this count another stream is preempted, or else the new one is refused.
const MAX_INCOMING_STREAMS: usize = 4096;

/// The quotas that all connections of a network share.
#[derive(Default)]
pub(crate) struct NetworkQuotas {
    buffered_bytes: FairQuota<MAX_BUFFERED_BYTES_PER_PEER, MAX_BUFFERED_BYTES>,
    /// The transport limits the streams of one connection.
    incoming_streams: FairQuota<MAX_INCOMING_STREAMS, MAX_INCOMING_STREAMS>,
}

#[derive(Clone, Copy)]
pub(crate) struct ConnectionUsage {
    /// The remote side has proved the secret.
    pub is_remote_authenticated: bool,
    /// The remote side has answered the local proof, so further streams omit it.
    is_local_authenticated: bool,
    has_drain_request: bool,
    pub lease_count: usize,
    /// When a lease last ended, or else when the connection was established.
    pub last_used_at: Instant,
    /// Outgoing service streams that the remote side will see.
    pub sent_stream_count: u64,
    /// Incoming service streams so far.
    pub received_stream_count: u64,
}

pub(crate) struct PooledConnection {
    pub transport: Arc<dyn Connection>,
    pub remote_id: PeerId,
    local_proof: Proof,
    remote_proof: Proof,
    usage: Mutex<ConnectionUsage>,
    /// The bytes that all streams have written and read.
    pub payload: Mutex<Traffic>,
    became_idle: Notify,
    network_quotas: Arc<NetworkQuotas>,
}

impl PooledConnection {
    pub fn new(
        transport: Arc<dyn Connection>,
        local_id: &PeerId,
        secret: &NetworkSecret,
        network_quotas: Arc<NetworkQuotas>,
    ) -> Arc<Self> {
        let remote_id = transport.remote_id();
        Arc::new(Self {
            transport,
            remote_id,
            local_proof: secret.compute_proof(local_id, &remote_id),
            remote_proof: secret.compute_proof(&remote_id, local_id),
            usage: Mutex::new(ConnectionUsage {
                is_remote_authenticated: false,
                is_local_authenticated: false,
                has_drain_request: false,
                lease_count: 0,
                last_used_at: Instant::now(),
                sent_stream_count: 0,
                received_stream_count: 0,
            }),
            payload: Mutex::default(),
            became_idle: Notify::new(),
            network_quotas,
        })
    }

    pub fn get_usage(&self) -> ConnectionUsage {
        *self.usage.lock()
    }

    /// Returns whether this is the remote side's first drain request.
    pub fn record_drain_request(&self) -> bool {
        !std::mem::replace(&mut self.usage.lock().has_drain_request, true)
    }

    /// Waits until `stream_count` service streams have arrived and no stream is in use.
    pub async fn wait_until_drained(&self, stream_count: u64) {
        loop {
            let became_idle = self.became_idle.notified();
            let usage = self.get_usage();
            if usage.lease_count == 0 && usage.received_stream_count >= stream_count {
                return;
            }
            became_idle.await;
        }
    }

    /// Accepts a valid proof, or none after a valid one. Otherwise closes the connection.
    fn verify_proof(&self, proof: Option<Proof>) -> Result<(), NetError> {
        let is_valid = match proof {
            Some(proof) => proof == self.remote_proof,
            None => self.get_usage().is_remote_authenticated,
        };
        if !is_valid {
            self.transport.close();
            return Err(NetError::Protocol(format!(
                "peer {} did not prove the network secret",
                self.remote_id
            )));
        }
        self.usage.lock().is_remote_authenticated = true;
        Ok(())
    }

    /// Verifies the proof with which the remote side answered the local one.
    pub fn verify_response_proof(&self, proof: Proof) -> Result<(), NetError> {
        self.verify_proof(Some(proof))?;
        self.usage.lock().is_local_authenticated = true;
        Ok(())
    }

    /// Reads and authenticates the header of an incoming stream.
    pub async fn accept_stream(
        self: &Arc<Self>,
        (writer, mut reader): ByteStream,
    ) -> Result<(StreamKind, (FrameSender, FrameReceiver), TrafficMeter), NetError> {
        let usage = self.get_usage();
        let is_first_stream = usage.sent_stream_count + usage.received_stream_count == 0;
        let header = timeout(STALL_TIMEOUT, StreamHeader::read_from(&mut reader)).await??;
        self.verify_proof(header.proof)?;
        let lease = Arc::new(match header.kind {
            StreamKind::Drain => StreamLease::new(self, StreamRole::Drain),
            StreamKind::Service(_) => {
                let mut lease = StreamLease::new(self, StreamRole::Incoming);
                let quota = &self.network_quotas.incoming_streams;
                let reservation =
                    quota.reserve_for_activity(self.remote_id, 1, lease.activity.as_ref());
                lease.stream_reservation =
                    Some(reservation.ok_or(NetError::Overloaded("incoming streams"))?);
                lease
            }
        });
        let meter = TrafficMeter::new(&lease, is_first_stream);
        let preamble = header.proof.map(|_| self.local_proof.as_bytes().to_vec());
        let sender = FrameSender::new(writer, preamble.unwrap_or_default(), lease.clone());
        Ok((
            header.kind,
            (sender, FrameReceiver::new(reader, false, lease)),
            meter,
        ))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StreamRole {
    Outgoing,
    Incoming,
    /// Either side of a drain exchange, which does not count as use of the connection.
    Drain,
}

/// Keeps a connection in use until both halves of a stream are dropped.
pub(crate) struct StreamLease {
    pub connection: Arc<PooledConnection>,
    role: StreamRole,
    has_written: AtomicBool,
    /// The bytes that this stream has written and read.
    pub payload: Arc<Mutex<Traffic>>,
    /// Only incoming streams can be preempted.
    pub activity: Option<Arc<StreamActivity>>,
    stream_reservation: Option<Reservation>,
    buffer_reservations: Mutex<Vec<Reservation>>,
}

impl StreamLease {
    pub fn new(connection: &Arc<PooledConnection>, role: StreamRole) -> Self {
        let mut usage = connection.usage.lock();
        usage.lease_count += usize::from(role != StreamRole::Drain);
        usage.received_stream_count += u64::from(role == StreamRole::Incoming);
        Self {
            connection: connection.clone(),
            role,
            has_written: AtomicBool::new(false),
            payload: Arc::default(),
            activity: (role == StreamRole::Incoming).then(Arc::default),
            stream_reservation: None,
            buffer_reservations: Mutex::default(),
        }
    }

    pub async fn open_stream(
        self,
        kind: StreamKind,
    ) -> Result<(FrameSender, FrameReceiver), NetError> {
        let connection = &self.connection;
        let (writer, reader) = connection.transport.open_stream().await?;
        let needs_proof = !connection.get_usage().is_local_authenticated;
        let header = StreamHeader {
            kind,
            proof: needs_proof.then_some(connection.local_proof),
        };
        let lease = Arc::new(self);
        let sender = FrameSender::new(writer, header.encode(), lease.clone());
        Ok((sender, FrameReceiver::new(reader, needs_proof, lease)))
    }

    /// Counts an outgoing stream at its first write, which makes it visible to the remote side.
    pub fn record_write(&self, byte_count: usize) {
        self.payload.lock().bytes_sent += byte_count as u64;
        self.connection.payload.lock().bytes_sent += byte_count as u64;
        if self.role == StreamRole::Outgoing && !self.has_written.swap(true, Ordering::Relaxed) {
            self.connection.usage.lock().sent_stream_count += 1;
        }
    }

    pub fn record_read(&self, byte_count: usize) {
        self.payload.lock().bytes_received += byte_count as u64;
        self.connection.payload.lock().bytes_received += byte_count as u64;
    }

    /// Accounts for `byte_count` more bytes of an incomplete frame.
    pub fn reserve_buffer(&self, byte_count: usize) -> Result<(), NetError> {
        if self.role == StreamRole::Incoming {
            let quota = &self.connection.network_quotas.buffered_bytes;
            let reservation = quota
                .reserve_for_activity(
                    self.connection.remote_id,
                    byte_count,
                    self.activity.as_ref(),
                )
                .ok_or(NetError::Overloaded("buffered bytes"))?;
            self.buffer_reservations.lock().push(reservation);
        }
        Ok(())
    }

    pub fn release_buffer(&self) {
        self.buffer_reservations.lock().clear();
    }
}

impl Drop for StreamLease {
    fn drop(&mut self) {
        if self.role == StreamRole::Drain {
            return;
        }
        let mut usage = self.connection.usage.lock();
        usage.lease_count -= 1;
        usage.last_used_at = Instant::now();
        if usage.lease_count == 0 {
            drop(usage);
            self.connection.became_idle.notify_waiters();
        }
    }
}
