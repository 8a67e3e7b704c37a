//! Runs a [`Router`] on real sockets and timers.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use lumen_core::{PeerId, SecretKey};
use parking_lot::{Mutex, RwLock};
use tokio::net::{TcpListener, lookup_host};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep, sleep_until};

use super::cipher::PeerCipher;
use super::tcp::TcpLinks;
use super::tcp_setup::bind_listener;
use super::udp::UdpPort;
use crate::{
    Datagram, ForwardingLimits, Link, MAX_PACKET_AGE, PeerAddress, Received, Router, RouterOptions,
    Traffic, Transmit, get_next_tick,
};

/// A killed process holds its port until the kernel has released its memory.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_millis(500);
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Full queues drop packets, like a socket buffer.
const DATAGRAM_QUEUE_LENGTH: usize = 4096;
const QUIC_QUEUE_LENGTH: usize = 1024;
const INTERFACE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Leaves half of the usual limit on file descriptors to the store and the API.
const MAX_PEER_TCP_LINKS: usize = 384;
const MAX_RELAY_TCP_LINKS: usize = 16_384;

/// Consecutive QUIC packets of one peer. All but the last have `stride` bytes.
pub(super) struct QuicSegments {
    pub sender_id: PeerId,
    pub bytes: Vec<u8>,
    pub stride: usize,
}

pub(super) struct Sockets {
    udp: UdpPort,
    /// An error if another program has the TCP port.
    pub listener: io::Result<TcpListener>,
}

impl Sockets {
    pub fn get_port(&self) -> u16 {
        self.udp.bound_address.port()
    }

    /// Binds a UDP and a TCP port with the same number. Port 0 picks one that is free for both.
    pub async fn bind(address: SocketAddr, public_ip: Option<IpAddr>) -> io::Result<Self> {
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        loop {
            let result = UdpPort::bind(address, public_ip).map(|udp| Self {
                listener: bind_listener(udp.bound_address),
                udp,
            });
            let error = match &result {
                Ok(sockets) => sockets.listener.as_ref().err(),
                Err(error) => Some(error),
            };
            if error.is_none_or(|error| error.kind() != io::ErrorKind::AddrInUse)
                || Instant::now() >= deadline
            {
                return result;
            }
            drop(result);
            sleep(BIND_RETRY_INTERVAL).await;
        }
    }
}

/// What a driver delivers to the layers above.
pub(super) struct Receivers {
    pub datagrams: mpsc::Receiver<Datagram>,
    pub quic_segments: mpsc::Receiver<QuicSegments>,
}

struct RouterDriverState {
    router: Router,
    /// The router's timeout that the timer task knows.
    timer_deadline: Option<Instant>,
}

pub(super) struct RouterDriver {
    state: Mutex<RouterDriverState>,
    timer_change: Notify,
    /// `None` after [`Self::close`].
    udp: RwLock<Option<Arc<UdpPort>>>,
    pub bound_address: SocketAddr,
    pub tcp_links: Mutex<TcpLinks>,
    pub local_address: watch::Sender<PeerAddress>,
    /// `None` after [`Self::close`].
    datagram_sender: RwLock<Option<mpsc::Sender<Datagram>>>,
    quic_sender: mpsc::Sender<QuicSegments>,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
    is_paused: AtomicBool,
    /// Every task holds a receiver.
    is_closed: watch::Sender<bool>,
    runtime: Handle,
}

impl RouterDriver {
    /// Starts tasks on the current tokio runtime, which run until [`Self::stop_tasks`].
    pub fn start(
        sockets: Sockets,
        peer_key: &SecretKey,
        forwarding_limits: ForwardingLimits,
        is_relay: bool,
    ) -> (Arc<Self>, Receivers) {
        let udp = Arc::new(sockets.udp);
        let options = RouterOptions {
            peer_id: peer_key.peer_id(),
            cipher: Box::new(PeerCipher::new(peer_key)),
            seed: rand::random(),
            local_addresses: udp.list_local_addresses(),
            forwarding_limits,
            is_relay,
        };
        let mut router = Router::new(Instant::now(), options);
        router.enable_fragmentation();
        let (datagram_sender, datagrams) = mpsc::channel(DATAGRAM_QUEUE_LENGTH);
        let (quic_sender, quic_segments) = mpsc::channel(QUIC_QUEUE_LENGTH);
        let driver = Arc::new(Self {
            local_address: watch::Sender::new(router.get_local_address()),
            state: Mutex::new(RouterDriverState {
                router,
                timer_deadline: None,
            }),
            timer_change: Notify::new(),
            udp: RwLock::new(Some(udp.clone())),
            bound_address: udp.bound_address,
            tcp_links: Mutex::new(TcpLinks::new(match is_relay {
                true => MAX_RELAY_TCP_LINKS,
                false => MAX_PEER_TCP_LINKS,
            })),
            datagram_sender: RwLock::new(Some(datagram_sender)),
            quic_sender,
            bytes_sent: AtomicU64::new(0),
            bytes_received: AtomicU64::new(0),
            is_paused: AtomicBool::new(false),
            is_closed: watch::Sender::new(false),
            runtime: Handle::current(),
        });
        driver.spawn_task(driver.clone().receive_datagrams(udp));
        driver.spawn_task(driver.clone().run_timers());
        if let Ok(listener) = sockets.listener {
            driver.spawn_task(driver.clone().accept_links(listener));
        }
        let receivers = Receivers {
            datagrams,
            quic_segments,
        };
        (driver, receivers)
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut is_closed = self.is_closed.subscribe();
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                _ = is_closed.wait_for(|is_closed| *is_closed) => {}
                () = task => {}
            }
        });
    }

    pub fn stop_tasks(&self) {
        self.udp.write().take();
        self.datagram_sender.write().take();
        self.is_closed.send_replace(true);
    }

    /// Releases the ports.
    pub async fn close(&self) {
        self.stop_tasks();
        self.is_closed.closed().await;
    }

    pub fn get_udp_port(&self) -> Option<Arc<UdpPort>> {
        self.udp.read().clone()
    }

    pub fn get_traffic(&self) -> Traffic {
        Traffic {
            bytes_sent: self.bytes_sent.load(Ordering::Relaxed),
            bytes_received: self.bytes_received.load(Ordering::Relaxed),
        }
    }

    pub fn count_sent_bytes(&self, byte_count: usize) {
        (self.bytes_sent).fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused.load(Ordering::Relaxed)
    }

    /// A paused driver runs no timers, and neither answers nor forwards packets.
    pub fn set_paused(self: &Arc<Self>, is_paused: bool) {
        if self.is_paused.swap(is_paused, Ordering::Relaxed) && !is_paused {
            self.handle_network_change();
        }
    }

    pub fn handle_network_change(self: &Arc<Self>) {
        let closed_links = self.tcp_links.lock().close_all();
        self.update_local_addresses();
        self.with_router(|router, now| {
            (closed_links.into_iter()).for_each(|link| router.handle_link_closed(link));
            router.handle_network_change(now);
            self.publish_address(router);
        });
        self.timer_change.notify_one();
    }

    fn update_local_addresses(self: &Arc<Self>) {
        if let Some(udp) = self.get_udp_port() {
            let addresses = udp.list_local_addresses();
            self.with_router(|router, now| router.set_local_addresses(now, addresses));
        }
    }

    /// Calls the router, and performs the work that this causes.
    pub fn with_router<T>(self: &Arc<Self>, call: impl FnOnce(&mut Router, Instant) -> T) -> T {
        let mut state = self.state.lock();
        let result = call(&mut state.router, Instant::now());
        while let Some(authority) = state.router.poll_host_lookup() {
            self.spawn_task(self.clone().look_up_host(authority));
        }
        // A timeout that has become later matters too: its timer would wake the process for nothing.
        let deadline = state.router.poll_timeout();
        if std::mem::replace(&mut state.timer_deadline, deadline) != deadline {
            self.timer_change.notify_one();
        }
        let transmits = Vec::from_iter(std::iter::from_fn(|| state.router.poll_transmit()));
        drop(state);
        for transmit in transmits {
            self.send_transmit(transmit);
        }
        result
    }

    pub fn publish_address(&self, router: &Router) {
        let address = router.get_local_address();
        (self.local_address).send_if_modified(|current| {
            *current != address && {
                *current = address;
                true
            }
        });
    }

    pub fn send_transmit(self: &Arc<Self>, Transmit { link, packet }: Transmit) {
        let Some(udp) = self.get_udp_port() else {
            return;
        };
        let result = match link {
            Link::Udp(address) => udp.send_segments(address, &packet, None),
            Link::SecondaryUdp(address) => udp.send_from_new_port(address, &packet),
            Link::TcpOutgoing(_) | Link::TcpIncoming(_) => return self.send_over_tcp(link, packet),
        };
        if result.is_ok() {
            self.count_sent_bytes(packet.len());
        }
    }

    async fn look_up_host(self: Arc<Self>, authority: String) {
        if let Ok(addresses) = lookup_host(&authority).await {
            let addresses = Vec::from_iter(addresses);
            self.with_router(|router, now| router.handle_host_lookup(now, &authority, &addresses));
        }
    }

    async fn run_timers(self: Arc<Self>) {
        let mut next_poll_at = Instant::now();
        loop {
            let router_deadline = self
                .state
                .lock()
                .timer_deadline
                .filter(|_| !self.is_paused());
            tokio::select! {
                biased;
                // A timer for the present would cost a context switch, because it ends at the next millisecond.
                () = consume_budget(), if router_deadline.is_some_and(|time| time <= Instant::now()) => {}
                () = sleep_until(router_deadline.map_or(next_poll_at, |time| time.min(next_poll_at))) => {}
                () = self.timer_change.notified() => continue,
            }
            if Instant::now() >= next_poll_at {
                next_poll_at = get_next_tick(Instant::now(), INTERFACE_POLL_INTERVAL);
                if !self.is_paused()
                    && self
                        .get_udp_port()
                        .is_some_and(|udp| udp.poll_address_change())
                {
                    self.update_local_addresses();
                }
            }
            if !self.is_paused() {
                self.with_router(|router, now| {
                    router.handle_timeout(now);
                    self.publish_address(router);
                });
            }
        }
    }

    async fn receive_datagrams(self: Arc<Self>, udp: Arc<UdpPort>) {
        udp.receive_segments(|segments| {
            if segments.delay <= MAX_PACKET_AGE {
                self.handle_packets(Link::Udp(segments.source), segments.delay, segments.packets);
            }
        })
        .await
    }

    /// Returns whether the router accepted one of `packets`, which have waited for `delay`.
    pub fn handle_packets<'a>(
        self: &Arc<Self>,
        link: Link,
        delay: Duration,
        packets: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> bool {
        let byte_count: usize = packets.clone().map(<[u8]>::len).sum();
        let (mut accepted_bytes, mut batch) = (0, None::<QuicSegments>);
        let deliver_batch =
            |batch: Option<_>| batch.map(|batch| self.quic_sender.try_send(batch).ok());
        self.with_router(|router, now| {
            for packet in packets {
                let reassembled = router.reassemble_packet(link, packet);
                let packet = reassembled.as_deref().unwrap_or(packet);
                let received = router.handle_packet(now, link, packet);
                accepted_bytes += received.as_ref().map_or(0, |_| packet.len());
                match (received, &mut batch) {
                    (Some(Received::Quic { sender_id, packet }), Some(batch))
                        if batch.sender_id == sender_id
                            && batch.bytes.len().is_multiple_of(batch.stride)
                            && packet.len() <= batch.stride =>
                    {
                        batch.bytes.extend_from_slice(packet);
                    }
                    (Some(Received::Quic { sender_id, packet }), _) => {
                        let mut segments = QuicSegments {
                            sender_id,
                            bytes: Vec::with_capacity(byte_count),
                            stride: packet.len(),
                        };
                        segments.bytes.extend_from_slice(packet);
                        deliver_batch(batch.replace(segments));
                    }
                    (Some(Received::Datagram(mut datagram)), _) => {
                        datagram.received_at = now.checked_sub(delay).unwrap_or(now);
                        if let Some(sender) = &*self.datagram_sender.read() {
                            sender.try_send(datagram).ok();
                        }
                    }
                    (Some(Received::Control), _) => self.publish_address(router),
                    (None, _) => {}
                }
            }
            while self.is_paused() && router.poll_transmit().is_some() {}
        });
        // The download limit reads this counter, so hosts without the secret must not raise it.
        (self.bytes_received).fetch_add(accepted_bytes as u64, Ordering::Relaxed);
        deliver_batch(batch);
        accepted_bytes > 0
    }
}
