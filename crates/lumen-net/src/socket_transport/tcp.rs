//! TCP links, for peers without UDP: their table, and the task that runs each.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::driver::RouterDriver;
use super::tcp_bundle::{Bundle, BundleHandler, JOIN_MARKER, LinkToken, Outgoing};
use super::tcp_setup::{
    AUXILIARY_SEGMENT_BYTES, JoinKind, MIN_SEGMENT_BYTES, PRIMARY_SEGMENT_BYTES, SEGMENTS_PER_TURN,
    accept_join, configure_stream, connect_stream, request_join,
};
use super::udp::canonicalize_address;
use crate::Link;

/// A full queue drops packets, like a router.
const SEND_QUEUE_LENGTH: usize = 1024;
/// The time to connect, and then again to deliver the first packet that the router accepts.
const SETUP_TIMEOUT: Duration = Duration::from_secs(4);
/// A second attempt to connect starts after this long, because TCP repeats a lost one only after 1 s.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(250);
const AUXILIARY_CONNECTIONS_PER_LINK: usize = 7;
/// With the primary connection, their initial windows hold the largest usual view.
const IMMEDIATE_CONNECTIONS_PER_LINK: usize = 2;
/// Exceeds the lifetime of a route.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_OUTGOING_LINKS: usize = 256;
/// The bound on the links of each direction that have not delivered an accepted packet.
const MAX_PENDING_LINKS: usize = 128;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

struct TcpLinkEntry {
    bundle: Arc<Bundle<LinkHandler>>,
    sender: mpsc::Sender<Outgoing>,
    auxiliary_sender: mpsc::Sender<(TcpStream, OwnedSemaphorePermit)>,
    /// Dropping it closes the link.
    _close_sender: oneshot::Sender<()>,
    token: Option<LinkToken>,
    /// Whether the router has accepted a packet.
    is_established: bool,
    /// When an established link last carried an outgoing packet, or else when it was created.
    used_at: Instant,
}

pub(super) struct TcpLinks {
    entries: HashMap<Link, TcpLinkEntry>,
    max_incoming_count: usize,
    /// The segment size of the next primary connection.
    segment_bytes: usize,
    auxiliary_permits: Arc<Semaphore>,
    /// Signals that a link was established or has a new token.
    token_change: Arc<Notify>,
}

impl TcpLinks {
    /// Admits a third as many auxiliary connections as incoming links.
    pub fn new(max_incoming_count: usize) -> Self {
        Self {
            entries: HashMap::new(),
            max_incoming_count,
            segment_bytes: PRIMARY_SEGMENT_BYTES,
            auxiliary_permits: Arc::new(Semaphore::new(max_incoming_count / 3)),
            token_change: Arc::default(),
        }
    }

    pub fn close_all(&mut self) -> Vec<Link> {
        self.segment_bytes = PRIMARY_SEGMENT_BYTES;
        self.entries.drain().map(|(link, _)| link).collect()
    }

    /// At a bound on the links of the direction of `link`, closes the oldest pending one, or else the
    /// least recently used one.
    fn evict_link(&mut self, link: Link) {
        let max_count = match link {
            Link::TcpOutgoing(_) => MAX_OUTGOING_LINKS,
            _ => self.max_incoming_count,
        };
        let kind = std::mem::discriminant(&link);
        let similar =
            (self.entries.iter()).filter(|(other, _)| std::mem::discriminant(*other) == kind);
        let pending = similar.clone().filter(|(_, entry)| !entry.is_established);
        if (similar.clone().count() >= max_count || pending.count() >= MAX_PENDING_LINKS)
            && let Some((&evicted, _)) =
                similar.min_by_key(|(_, entry)| (entry.is_established, entry.used_at))
        {
            self.entries.remove(&evicted);
        }
    }
}

struct LinkHandler {
    /// Weak, because the driver owns the link's entry.
    driver: std::sync::Weak<RouterDriver>,
    link: Link,
    /// When the router last accepted a packet.
    accepted_at: parking_lot::Mutex<Option<Instant>>,
}

impl LinkHandler {
    fn update_entry(&self, update: impl FnOnce(&mut TcpLinkEntry)) -> Option<()> {
        let driver = self.driver.upgrade()?;
        let mut links = driver.tcp_links.lock();
        update(links.entries.get_mut(&self.link)?);
        links.token_change.notify_waiters();
        Some(())
    }

    async fn wait_until_silent(&self) {
        let mut deadline = Instant::now() + SETUP_TIMEOUT;
        while Instant::now() < deadline {
            sleep_until(deadline).await;
            deadline = (*self.accepted_at.lock()).map_or(deadline, |time| time + IDLE_TIMEOUT);
        }
    }
}

impl BundleHandler for LinkHandler {
    fn handle_packets(&self, packets: &[&[u8]]) {
        if let Some(driver) = self.driver.upgrade()
            && driver.handle_packets(self.link, Duration::ZERO, packets.iter().copied())
            && self.accepted_at.lock().replace(Instant::now()).is_none()
        {
            self.update_entry(|entry| entry.is_established = true);
        }
    }

    fn handle_token(&self, token: LinkToken) {
        self.update_entry(|entry| entry.token = Some(token));
    }
}

impl RouterDriver {
    /// Queues `packet`, and dials an outgoing link if needed.
    pub(super) fn send_over_tcp(self: &Arc<Self>, link: Link, packet: Vec<u8>) {
        let mut links = self.tcp_links.lock();
        if matches!(link, Link::TcpOutgoing(_)) && !links.entries.contains_key(&link) {
            self.start_link(&mut links, link, None);
        }
        if let Some(entry) = links.entries.get_mut(&link) {
            if entry.is_established {
                entry.used_at = Instant::now();
            }
            entry.bundle.record_packet(&packet);
            let byte_count = packet.len();
            if entry.sender.try_send(Outgoing::Packet(packet)).is_ok() {
                self.count_sent_bytes(byte_count);
            }
        }
    }

    pub(super) async fn accept_links(self: Arc<Self>, listener: TcpListener) {
        loop {
            let Ok((stream, source)) = listener.accept().await else {
                // The process may lack file descriptors.
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            };
            let link = Link::TcpIncoming(canonicalize_address(source));
            if !self.is_paused() {
                self.start_link(&mut self.tcp_links.lock(), link, Some(stream));
            }
        }
    }

    /// Dials the link unless there is an `accepted_stream`.
    fn start_link(
        self: &Arc<Self>,
        links: &mut TcpLinks,
        link: Link,
        accepted_stream: Option<TcpStream>,
    ) {
        let (sender, receiver) = mpsc::channel(SEND_QUEUE_LENGTH);
        let (auxiliary_sender, auxiliaries) = mpsc::channel(AUXILIARY_CONNECTIONS_PER_LINK);
        let (close_sender, mut close_receiver) = oneshot::channel();
        let handler = LinkHandler {
            driver: Arc::downgrade(self),
            link,
            accepted_at: Default::default(),
        };
        let bundle = Arc::new(Bundle::new(handler, receiver));
        let entry = TcpLinkEntry {
            bundle: bundle.clone(),
            sender,
            auxiliary_sender,
            _close_sender: close_sender,
            token: None,
            is_established: false,
            used_at: Instant::now(),
        };
        links.evict_link(link);
        links.entries.insert(link, entry);
        let driver = self.clone();
        self.spawn_task(async move {
            let running = async {
                match accepted_stream {
                    Some(stream) => driver.run_incoming_link(&bundle, stream, auxiliaries).await,
                    None => driver.run_outgoing_link(&bundle, link).await,
                }
            };
            tokio::select! {
                _ = running => {}
                _ = &mut close_receiver => {}
            }
            let mut links = driver.tcp_links.lock();
            // Otherwise the link was evicted, and its entry belongs to a newer connection.
            if (links.entries.get(&link)).is_none_or(|entry| Arc::ptr_eq(&entry.bundle, &bundle)) {
                links.entries.remove(&link);
                drop(links);
                driver.with_router(|router, _| router.handle_link_closed(link));
            }
        });
    }

    async fn run_outgoing_link(&self, bundle: &Bundle<LinkHandler>, link: Link) -> io::Result<()> {
        let primary = async {
            let address = link.remote_address();
            let segment_bytes = self.tcp_links.lock().segment_bytes;
            let connect = || connect_stream(self.bound_address, address, segment_bytes);
            let stream = tokio::select! {
                result = timeout(SETUP_TIMEOUT, connect()) => result??,
                Ok(stream) = sleep(CONNECT_HEDGE_DELAY).then(|()| connect()) => stream,
            };
            // A stall of either direction ends in a timeout or a reset.
            let result = run_primary(bundle, stream, &[]).await;
            result.inspect_err(|_| self.tcp_links.lock().segment_bytes = MIN_SEGMENT_BYTES)
        };
        tokio::select! {
            result = primary => result,
            result = self.dial_auxiliaries(bundle, link) => result,
        }
    }

    /// Keeps auxiliary connections open during each transfer. Fails if one fails while in use.
    async fn dial_auxiliaries(&self, bundle: &Bundle<LinkHandler>, link: Link) -> io::Result<()> {
        loop {
            bundle.wait_for_transfer().await;
            let (token, has_full_mtu): (LinkToken, _) = (rand::random(), watch::Sender::new(false));
            (bundle.handler)
                .update_entry(|entry| drop(entry.sender.try_send(Outgoing::Token(token))));
            let permits = self.tcp_links.lock().auxiliary_permits.clone();
            let run_connection = async |index| {
                let Ok(_permit) = permits.try_acquire() else {
                    return Ok(());
                };
                let address = link.remote_address();
                let (kind, segment_bytes) = match index {
                    ..IMMEDIATE_CONNECTIONS_PER_LINK => {
                        (JoinKind::Immediate, self.tcp_links.lock().segment_bytes)
                    }
                    IMMEDIATE_CONNECTIONS_PER_LINK => (JoinKind::Probe, AUXILIARY_SEGMENT_BYTES),
                    _ => (JoinKind::AfterProbe, AUXILIARY_SEGMENT_BYTES),
                };
                let setup = async {
                    let stream = connect_stream(self.bound_address, address, segment_bytes);
                    request_join(stream.await?, token, kind, &has_full_mtu).await
                };
                match timeout(SETUP_TIMEOUT, setup).await {
                    Ok(Ok(stream)) => run_auxiliary(bundle, stream).await,
                    _ => Ok(()),
                }
            };
            try_join_all((0..AUXILIARY_CONNECTIONS_PER_LINK).map(run_connection)).await?;
            bundle.wait_until_idle().await;
        }
    }

    /// Hands `stream` to another link if it is an auxiliary connection of that one.
    async fn run_incoming_link(
        &self,
        bundle: &Bundle<LinkHandler>,
        mut stream: TcpStream,
        mut auxiliaries: mpsc::Receiver<(TcpStream, OwnedSemaphorePermit)>,
    ) -> io::Result<()> {
        configure_stream(&stream);
        let first_bytes = timeout(SETUP_TIMEOUT, stream.read_u16()).await??;
        if first_bytes == JOIN_MARKER {
            return timeout(SETUP_TIMEOUT, self.join_link(stream)).await?;
        }
        let first_bytes = first_bytes.to_be_bytes();
        let mut primary = std::pin::pin!(run_primary(bundle, stream, &first_bytes));
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                result = &mut primary => return result,
                Some(result) = running.next() => result?,
                Some((stream, permit)) = auxiliaries.recv() => {
                    let has_room = running.len() < AUXILIARY_CONNECTIONS_PER_LINK;
                    running.extend(has_room.then_some(async move {
                        let _permit = permit;
                        match timeout(SETUP_TIMEOUT, accept_join(stream)).await {
                            Ok(Ok(stream)) => run_auxiliary(bundle, stream).await,
                            _ => Ok(()),
                        }
                    }));
                }
            }
        }
    }

    /// Waits for the established link whose token `stream` sends, which may arrive later.
    async fn join_link(&self, mut stream: TcpStream) -> io::Result<()> {
        let token = Some(stream.read_u128().await?.to_be_bytes());
        let token_change = self.tcp_links.lock().token_change.clone();
        loop {
            let change = token_change.notified();
            {
                let links = self.tcp_links.lock();
                let mut entries = links.entries.values();
                if let Some(entry) = entries.find(|it| it.is_established && it.token == token) {
                    if let Ok(permit) = links.auxiliary_permits.clone().try_acquire_owned() {
                        entry.auxiliary_sender.try_send((stream, permit)).ok();
                    }
                    return Ok(());
                }
            }
            change.await;
        }
    }
}

/// Also fails if the router has accepted no packet.
async fn run_primary(
    bundle: &Bundle<LinkHandler>,
    stream: TcpStream,
    received: &[u8],
) -> io::Result<()> {
    let turn_bytes = SEGMENTS_PER_TURN * PRIMARY_SEGMENT_BYTES;
    tokio::select! {
        result = bundle.run_primary(stream, received, turn_bytes) => result?,
        () = bundle.handler.wait_until_silent() => {}
    }
    (bundle.handler.accepted_at.lock().map(drop)).ok_or(io::ErrorKind::TimedOut.into())
}

async fn run_auxiliary(bundle: &Bundle<LinkHandler>, stream: TcpStream) -> io::Result<()> {
    (bundle.run_auxiliary(stream, SEGMENTS_PER_TURN * AUXILIARY_SEGMENT_BYTES)).await
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn segments_of_both_directions_fit_the_smallest_mtu_after_a_failed_link() {
    let address = std::net::SocketAddr::from(([127, 0, 0, 1], 0));
    let sockets = super::Sockets::bind(address, None).await.unwrap();
    let key = lumen_core::SecretKey::from_bytes([1; 32]);
    let (driver, _) = RouterDriver::start(sockets, &key, Default::default(), false);
    let listener = super::tcp_setup::bind_listener(address).unwrap();
    let link = Link::TcpOutgoing(listener.local_addr().unwrap());
    for expected_bytes in [1100..=1160, 500..=536] {
        driver.send_over_tcp(link, vec![0]);
        let (stream, _) = listener.accept().await.unwrap();
        // The accepted side uses what the dialer has announced and uses itself.
        let segment_bytes = socket2::SockRef::from(&stream).tcp_mss().unwrap();
        assert!(expected_bytes.contains(&segment_bytes), "{segment_bytes}");
        drop(stream);
        while driver.tcp_links.lock().entries.contains_key(&link) {
            sleep(Duration::from_millis(1)).await;
        }
    }
    driver.close().await;
}
