//! TCP links, for peers without UDP. Each packet follows its length, a big-endian u16.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::Type;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::driver::Driver;
use super::udp::{bind_socket, canonicalize_address};
use crate::{Link, MAX_PACKET_BYTES};

const LISTEN_BACKLOG: i32 = 256;
/// A full queue drops packets, like a router.
const SEND_QUEUE_LENGTH: usize = 512;
const READ_BUFFER_BYTES: usize = 32 << 10;
/// The time to connect, and then again to deliver the first packet that the router accepts.
const SETUP_TIMEOUT: Duration = Duration::from_secs(4);
/// A new connection recovers from an outage sooner than TCP's exponential backoff.
/// On Linux, a connection closes if sent bytes stay unacknowledged for this long.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// The TCP payload of an IPv4 packet of 576 bytes. A path may drop larger ones without an ICMP error.
/// The handshake applies the limit to both directions.
#[cfg(target_os = "linux")]
const MAX_SEGMENT_BYTES: u32 = 536;
/// Exceeds the lifetime of a route.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_OUTGOING_LINKS: usize = 256;
/// The bound on the links of each direction that have not delivered an accepted packet.
const MAX_PENDING_LINKS: usize = 128;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bind_socket(address, Type::STREAM)?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

struct Entry {
    /// Dropping it closes the link.
    sender: mpsc::Sender<Vec<u8>>,
    /// Whether the router has accepted a packet.
    is_established: bool,
    /// When an established link last carried an outgoing packet, or else when it was created.
    used_at: Instant,
}

#[derive(Default)]
pub(super) struct TcpLinks(HashMap<Link, Entry>);

impl TcpLinks {
    pub fn close_all(&mut self) -> Vec<Link> {
        self.0.drain().map(|(link, _)| link).collect()
    }

    /// `max_count` bounds the links of the direction of `link`. At a bound, the oldest pending link is
    /// closed, or else the least recently used one.
    fn insert_link(&mut self, link: Link, max_count: usize) -> mpsc::Receiver<Vec<u8>> {
        let kind = std::mem::discriminant(&link);
        let similar = (self.0.iter()).filter(|(other, _)| std::mem::discriminant(*other) == kind);
        let pending = similar.clone().filter(|(_, entry)| !entry.is_established);
        if (similar.clone().count() >= max_count || pending.count() >= MAX_PENDING_LINKS)
            && let Some((&evicted, _)) =
                similar.min_by_key(|(_, entry)| (entry.is_established, entry.used_at))
        {
            self.0.remove(&evicted);
        }
        let (sender, receiver) = mpsc::channel(SEND_QUEUE_LENGTH);
        let entry = Entry {
            sender,
            is_established: false,
            used_at: Instant::now(),
        };
        self.0.insert(link, entry);
        receiver
    }
}

impl Driver {
    /// Queues `packet`, and dials an outgoing link if needed.
    pub(super) fn send_over_tcp(self: &Arc<Self>, link: Link, packet: Vec<u8>) {
        let mut links = self.tcp_links.lock();
        if let (Link::TcpOutgoing(address), false) = (link, links.0.contains_key(&link)) {
            let receiver = links.insert_link(link, MAX_OUTGOING_LINKS);
            let connecting = connect_stream(self.bound_address, address);
            self.spawn_task(self.clone().run_link(link, connecting, receiver));
        }
        if let Some(entry) = links.0.get_mut(&link) {
            if entry.is_established {
                entry.used_at = Instant::now();
            }
            entry.sender.try_send(packet).ok();
        }
    }

    pub(super) async fn accept_links(self: Arc<Self>, listener: TcpListener, max_count: usize) {
        loop {
            let Ok((stream, source)) = listener.accept().await else {
                // The process may lack file descriptors.
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            };
            let link = Link::TcpIncoming(canonicalize_address(source));
            if !self.is_paused() {
                let receiver = self.tcp_links.lock().insert_link(link, max_count);
                self.spawn_task(self.clone().run_link(link, async { Ok(stream) }, receiver));
            }
        }
    }

    async fn run_link(
        self: Arc<Self>,
        link: Link,
        connecting: impl Future<Output = io::Result<TcpStream>>,
        mut receiver: mpsc::Receiver<Vec<u8>>,
    ) {
        if let Ok(Ok(mut stream)) = timeout(SETUP_TIMEOUT, connecting).await {
            stream.set_nodelay(true).ok();
            #[cfg(target_os = "linux")]
            (socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT)))
                .ok();
            let (reader, writer) = stream.split();
            tokio::select! {
                _ = self.receive_packets(link, reader) => {}
                _ = self.send_packets(&mut receiver, writer) => {}
            }
        }
        let mut links = self.tcp_links.lock();
        // Otherwise the link was evicted, and its entry belongs to a newer connection.
        if !receiver.is_closed() || !links.0.contains_key(&link) {
            links.0.remove(&link);
            drop(links);
            self.with_router(|router, _| router.handle_link_closed(link));
        }
    }

    async fn receive_packets(
        self: &Arc<Self>,
        link: Link,
        reader: impl AsyncReadExt + Unpin,
    ) -> io::Result<()> {
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
        let (mut buffer, mut is_pending) = ([0; MAX_PACKET_BYTES], true);
        let mut deadline = Instant::now() + SETUP_TIMEOUT;
        loop {
            let reading = async {
                let length = usize::from(reader.read_u16().await?);
                let packet = buffer.get_mut(..length).ok_or(io::ErrorKind::InvalidData)?;
                reader.read_exact(packet).await
            };
            let length = tokio::time::timeout_at(deadline, reading).await??;
            if self.handle_packets(link, &buffer[..length], MAX_PACKET_BYTES) {
                deadline = Instant::now() + IDLE_TIMEOUT;
                if std::mem::take(&mut is_pending)
                    && let Some(entry) = self.tcp_links.lock().0.get_mut(&link)
                {
                    entry.is_established = true;
                }
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn send_packets(
        &self,
        receiver: &mut mpsc::Receiver<Vec<u8>>,
        mut writer: impl AsyncWriteExt + Unpin,
    ) -> io::Result<()> {
        let mut packets = Vec::new();
        while receiver
            .recv_many(&mut packets, SEND_QUEUE_LENGTH / 8)
            .await
            > 0
        {
            let mut bytes = Vec::new();
            for packet in packets.drain(..) {
                self.count_sent_bytes(packet.len());
                bytes.extend((packet.len() as u16).to_be_bytes());
                bytes.extend(packet);
            }
            writer.write_all(&bytes).await?;
        }
        Ok(())
    }
}

/// Dials from the IP address that the peer listens on.
async fn connect_stream(bound_address: SocketAddr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    if !bound_address.ip().is_unspecified() {
        socket.bind((bound_address.ip(), 0).into())?;
    }
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT_BYTES)?;
    socket.connect(address).await
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn segments_of_both_directions_fit_the_smallest_mtu() {
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let listener = bind_listener(address).unwrap();
    let client = connect_stream(address, listener.local_addr().unwrap()).await;
    for stream in [client.unwrap(), listener.accept().await.unwrap().0] {
        assert!(socket2::SockRef::from(&stream).tcp_mss().unwrap() <= 536);
    }
}
