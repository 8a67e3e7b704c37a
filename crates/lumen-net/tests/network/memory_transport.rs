//! An in-memory transport with latency. Closing a connection discards everything in flight.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::PeerId;
use lumen_net::{
    ByteStream, Connection, DatagramSocket, NetError, Network, PeerAddress, Traffic, Transport,
};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub use crate::packet_network::LATENCY;
use crate::packet_network::{Host, HostOptions, PacketNetwork};
use crate::support::start_network;

/// Transport bytes exceed payload bytes by one part in this many.
const OVERHEAD_DIVISOR: u64 = 5;
const WINDOW_BYTES: usize = 8192;

struct Queue<T> {
    sender: mpsc::UnboundedSender<T>,
    receiver: tokio::sync::Mutex<mpsc::UnboundedReceiver<T>>,
}

impl<T> Queue<T> {
    fn new() -> Arc<Self> {
        let (sender, receiver) = mpsc::unbounded_channel();
        Arc::new(Self {
            sender,
            receiver: receiver.into(),
        })
    }

    async fn receive_item(&self, closed: &CancellationToken) -> Option<T> {
        closed
            .run_until_cancelled(self.receiver.lock().await.recv())
            .await?
    }
}

/// The medium that connects the transports of one test.
#[derive(Default)]
pub struct Switch {
    transports: Mutex<BTreeMap<SocketAddr, MemoryTransport>>,
    connections: Mutex<Vec<CancellationToken>>,
    pub packets: Arc<PacketNetwork>,
}

impl Switch {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// Each call binds a new socket address, also for a `peer_number` that is in use.
    pub fn bind_transport(self: &Arc<Self>, peer_number: u16) -> Arc<MemoryTransport> {
        self.bind_host(peer_number, HostOptions::default())
    }

    /// Only datagrams pass the host's gateway: connections always succeed.
    pub fn bind_host(
        self: &Arc<Self>,
        peer_number: u16,
        options: HostOptions,
    ) -> Arc<MemoryTransport> {
        let peer_id = PeerId(blake3::hash(&peer_number.to_be_bytes()).into());
        let transport = MemoryTransport {
            switch: self.clone(),
            host: self.packets.add_host(peer_id, options),
            incoming: Queue::new(),
            closed: CancellationToken::new(),
        };
        let socket_address = transport.get_local_address().socket_addresses[0];
        self.transports
            .lock()
            .insert(socket_address, transport.clone());
        Arc::new(transport)
    }

    pub fn start_peer(self: &Arc<Self>, peer_number: u16) -> Arc<Network> {
        start_network(self.bind_transport(peer_number), Default::default())
    }

    pub fn count_handshakes(&self) -> usize {
        self.connections.lock().len()
    }

    pub fn count_open_connections(&self) -> usize {
        self.connections
            .lock()
            .iter()
            .filter(|closed| !closed.is_cancelled())
            .count()
    }
}

#[derive(Clone)]
pub struct MemoryTransport {
    switch: Arc<Switch>,
    pub host: Arc<Host>,
    incoming: Arc<Queue<Arc<dyn Connection>>>,
    closed: CancellationToken,
}

#[async_trait]
impl Transport for MemoryTransport {
    fn get_datagram_socket(&self) -> Arc<dyn DatagramSocket> {
        self.host.clone()
    }

    fn get_local_address(&self) -> PeerAddress {
        self.host.get_address()
    }

    async fn connect(&self, address: &PeerAddress) -> Result<Arc<dyn Connection>, NetError> {
        let Some(remote) = self
            .switch
            .transports
            .lock()
            .get(&address.socket_addresses[0])
            .cloned()
        else {
            return std::future::pending().await;
        };
        let (closed, queues) = (CancellationToken::new(), [Queue::new(), Queue::new()]);
        self.switch.connections.lock().push(closed.clone());
        let [local_side, remote_side] = [0, 1].map(|side| {
            Arc::new(MemoryConnection {
                side,
                transports: [self.clone(), remote.clone()],
                queues: queues.clone(),
                closed: closed.clone(),
            })
        });
        remote.incoming.sender.send(remote_side).unwrap();
        sleep(2 * LATENCY).await;
        Ok(local_side)
    }

    async fn accept(&self) -> Option<Arc<dyn Connection>> {
        self.incoming.receive_item(&self.closed).await
    }

    fn get_traffic(&self) -> Traffic {
        *self.host.traffic.lock()
    }

    async fn add_relays(&self, _relay_urls: &[String]) {}

    async fn rebind(&self) {}

    async fn close(&self) {
        self.closed.cancel();
    }
}

struct MemoryConnection {
    /// The local index into `transports` and `queues`.
    side: usize,
    transports: [MemoryTransport; 2],
    queues: [Arc<Queue<ByteStream>>; 2],
    closed: CancellationToken,
}

impl MemoryConnection {
    /// Returns the writer for `source_side` and the reader for the other side.
    fn create_pipe(&self, source_side: usize) -> (Box<DuplexStream>, Box<DuplexStream>) {
        let ((writer, mut input), (mut output, reader)) =
            (duplex(WINDOW_BYTES), duplex(WINDOW_BYTES));
        let [source, destination] =
            [source_side, 1 - source_side].map(|side| self.transports[side].host.traffic.clone());
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(async move {
            sleep(LATENCY).await;
            let mut buffer = vec![0; WINDOW_BYTES];
            while let Ok(length @ 1..) = input.read(&mut buffer).await
                && output.write_all(&buffer[..length]).await.is_ok()
            {
                let transport_bytes = length as u64 + length as u64 / OVERHEAD_DIVISOR;
                source.lock().bytes_sent += transport_bytes;
                destination.lock().bytes_received += transport_bytes;
            }
        }));
        (Box::new(writer), Box::new(reader))
    }
}

#[async_trait]
impl Connection for MemoryConnection {
    fn remote_id(&self) -> PeerId {
        self.transports[1 - self.side].host.peer_id
    }

    async fn open_stream(&self) -> Result<ByteStream, NetError> {
        let (writer, remote_reader) = self.create_pipe(self.side);
        let (remote_writer, reader) = self.create_pipe(1 - self.side);
        let remote_queue = self.queues[1 - self.side].clone();
        tokio::spawn(async move {
            sleep(LATENCY).await;
            remote_queue
                .sender
                .send((remote_writer, remote_reader))
                .unwrap();
        });
        Ok((writer, reader))
    }

    async fn accept_stream(&self) -> Result<ByteStream, NetError> {
        self.queues[self.side]
            .receive_item(&self.closed)
            .await
            .ok_or(NetError::Closed)
    }

    fn get_traffic(&self) -> Traffic {
        Traffic::default()
    }

    fn get_round_trip_time(&self) -> Duration {
        2 * LATENCY
    }

    fn close(&self) {
        self.closed.cancel();
    }
}
