//! The state behind a [`Network`](crate::Network): dialing, accepting and evicting connections.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lumen_core::PeerId;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::connection_task::{drain_connection, serve_connection};
use crate::exchange::Exchanges;
use crate::header::StreamKind;
use crate::pool::{DialFailure, Pool};
use crate::pooled_connection::{NetworkQuotas, PooledConnection, StreamLease, StreamRole};
use crate::rate_limit::RateLimits;
use crate::{
    Connection, Executor, FrameReceiver, Load, NetError, NetworkSecret, PeerAddress, Service,
    Stream, TrafficMeter, Transport, WriteBackoffs, sleep_until_tick,
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
const EVICTION_INTERVAL: Duration = Duration::from_secs(4);

/// The state that a network shares with its tasks.
pub(crate) struct NetworkState {
    pub transport: Arc<dyn Transport>,
    pub executor: Arc<dyn Executor>,
    pub secret: NetworkSecret,
    pub local_id: PeerId,
    pub quotas: Arc<NetworkQuotas>,
    pub rate_limits: RateLimits,
    pub write_backoffs: WriteBackoffs,
    /// The notices that this peer has sent in datagrams.
    pub sent_backoffs: WriteBackoffs,
    pub pool: Mutex<Pool>,
    pub exchanges: Arc<Exchanges>,
    pub load: Arc<Load>,
    /// `None` once the network is closed. Boxing keeps the empty queue small.
    pub incoming_sender: Mutex<Option<mpsc::Sender<Box<Stream>>>>,
}

impl NetworkState {
    pub fn get_queuing_delay(&self) -> Duration {
        (self.load.get_queuing_delay()).max(self.rate_limits.get_queuing_delay())
    }

    pub fn is_connected(&self, peer_id: &PeerId) -> bool {
        self.pool.lock().get_preferred_connection(peer_id).is_some()
    }

    pub fn get_round_trip_time(&self, peer_id: &PeerId) -> Option<Duration> {
        let connection = self.pool.lock().get_preferred_connection(peer_id)?.clone();
        Some(connection.transport.get_round_trip_time())
    }

    /// A full queue drops `stream`, which closes it.
    pub fn queue_incoming_stream(&self, stream: Stream) {
        let queue = self.incoming_sender.lock().clone();
        if let Some(queue) = queue {
            queue.try_send(Box::new(stream)).ok();
        }
    }

    pub async fn open_stream(
        self: &Arc<Self>,
        address: &PeerAddress,
        service: Service,
    ) -> Result<Stream, NetError> {
        let opening = async {
            let (lease, meter) = self.lease_connection(address).await?;
            if service == Service::Sync {
                lease.connection.transport.expand_receive_window();
            }
            let halves = lease.open_stream(StreamKind::Service(service)).await?;
            Ok(Stream::new(
                address.peer_id,
                service,
                halves,
                meter,
                &self.rate_limits,
            ))
        };
        timeout(DIAL_TIMEOUT, opening).await?
    }

    /// Sends `frame` as the only one of a new stream. The end of the stream shares its packet.
    pub async fn send_on_stream(
        self: &Arc<Self>,
        address: &PeerAddress,
        service: Service,
        frame: &[u8],
    ) -> Result<FrameReceiver, NetError> {
        let mut stream = self.open_stream(address, service).await?;
        stream.sender.send_frame(frame).await?;
        Ok(stream.receiver)
    }

    /// Accepts and evicts connections until the transport closes.
    pub async fn maintain_pool(self: Arc<Self>) {
        let accepting = async {
            while let Some(connection) = self.transport.accept().await {
                if let Err(error) = self.add_connection(connection) {
                    tracing::debug!(%error, "refused incoming connection");
                }
            }
        };
        let evicting = async {
            loop {
                sleep_until_tick(EVICTION_INTERVAL).await;
                self.evict_connections();
                self.exchanges.expire_entries();
            }
        };
        tokio::select! {
            biased;
            () = accepting => {}
            () = evicting => {}
            () = self.exchanges.run_activity_loop() => {}
        }
    }

    fn evict_connections(&self) {
        let evicted = self.pool.lock().evict_connections();
        for connection in evicted {
            self.executor
                .spawn_detached(drain_connection(connection).map(drop));
        }
    }

    fn add_connection(
        self: &Arc<Self>,
        connection: Arc<dyn Connection>,
    ) -> Result<Arc<PooledConnection>, NetError> {
        let connection = PooledConnection::new(
            connection,
            &self.local_id,
            &self.secret,
            self.quotas.clone(),
        );
        if self.pool.lock().is_over_soft_limit() {
            self.evict_connections();
        }
        let insertion = self.pool.lock().insert_connection(&connection);
        insertion.inspect_err(|_| connection.transport.close())?;
        self.executor
            .spawn_detached(serve_connection(self.clone(), connection.clone()));
        Ok(connection)
    }

    /// Waits for any connection to the peer: an open one, a dialed one or an incoming one.
    async fn lease_connection(
        self: &Arc<Self>,
        address: &PeerAddress,
    ) -> Result<(StreamLease, TrafficMeter), NetError> {
        let mut has_dialed = false;
        loop {
            let queuing_delay = self.get_queuing_delay();
            let (failure, is_new_dial) = {
                let mut pool = self.pool.lock();
                pool.check_running()?;
                if let Some(connection) = pool.get_preferred_connection(&address.peer_id) {
                    let lease = StreamLease::new(connection, StreamRole::Outgoing);
                    drop(pool);
                    let meter = TrafficMeter::new(&lease, has_dialed);
                    return Ok((lease, meter));
                }
                if has_dialed {
                    // The new connection closed at once. Dialing again would repeat that until the timeout.
                    return Err(NetError::Closed);
                }
                match pool.find_dial(address) {
                    Some(failure) => (failure, false),
                    None => (pool.insert_dial(address, queuing_delay)?, true),
                }
            };
            if is_new_dial {
                self.executor
                    .spawn_detached(self.clone().dial_peer(address.clone(), failure.clone()));
            }
            if let Ok(error) = failure.await {
                return Err(error);
            }
            has_dialed = true;
        }
    }

    /// Dials until the pool ends the dial. Canceling is safe, because the remote side does not use
    /// a connection before it has received a stream on it.
    async fn dial_peer(self: Arc<Self>, address: PeerAddress, failure: DialFailure) {
        let result = tokio::select! {
            biased;
            _ = failure.clone() => return,
            result = timeout(DIAL_TIMEOUT, self.transport.connect(&address)) => result,
        };
        match result
            .unwrap_or(Err(NetError::Timeout))
            .and_then(|connection| self.add_connection(connection))
        {
            Ok(connection) => {
                let mut pool = self.pool.lock();
                pool.prefer_connection(&connection);
                // The dial is still listed only if the connection has closed already.
                pool.fail_dial(&failure, NetError::Closed);
            }
            Err(error) => self.pool.lock().fail_dial(&failure, error),
        }
    }
}
