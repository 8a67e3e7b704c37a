//! The Internet between the hosts: it moves IP packets between their TUN devices.
//!
//! Each packet passes the sender's uplink queue, a fixed delay and the receiver's downlink queue.
//! A packet for another machine's host passes through a UDP tunnel during the delay.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tun_rs::SyncDevice;

use super::addresses::AddressPlan;
use super::tunnel::{MAX_DATAGRAM_BYTES, Tunnel, iter_packets};

pub(super) const MTU: usize = 1500;
const UDP_PROTOCOL: u8 = 17;
const TCP_PROTOCOL: u8 = 6;
const UDP_HEADER_BYTES: usize = 8;
/// A queue drops a packet that would wait longer than this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(80);
const ONE_WAY_DELAY: Duration = Duration::from_millis(40);
pub const ROUND_TRIP_TIME: Duration = ONE_WAY_DELAY.saturating_mul(2);
/// A packet may be this early, which saves the sleep for its passage through an idle downlink.
const TIMER_TOLERANCE: Duration = Duration::from_micros(200);
/// With a tunnel, a packet may be this early or late, so that one wake-up delivers several.
const SHARED_CORE_JITTER: Duration = Duration::from_millis(2);
/// The nice value of the shaper's threads, so that busy peers do not add to the delay.
const THREAD_PRIORITY: i32 = -15;

/// One direction of a host's link.
#[derive(Clone, Copy)]
pub struct Queue {
    /// The rate, which counts IP, UDP and TCP headers.
    pub bits_per_second: f64,
    /// The UDP and TCP payload offered to the queue, dropped packets included.
    pub offered_bytes: u64,
    pub offered_packet_count: u64,
    /// The time in which the queue has transmitted.
    pub busy_time: Duration,
    idle_at: Instant,
}

impl Queue {
    fn new(bits_per_second: f64) -> Self {
        Self {
            bits_per_second,
            offered_bytes: 0,
            offered_packet_count: 0,
            busy_time: Duration::ZERO,
            idle_at: Instant::now(),
        }
    }

    fn count_packet(&mut self, header: &Ipv4Header) {
        self.offered_bytes += header.payload_bytes as u64;
        self.offered_packet_count += 1;
    }

    /// Returns when the packet leaves the queue, or `None` if it is dropped.
    fn enqueue_packet(&mut self, arrival: Instant, packet_bytes: usize) -> Option<Instant> {
        if self.idle_at > arrival + MAX_QUEUE_DELAY {
            return None;
        }
        let duration = Duration::from_secs_f64(packet_bytes as f64 * 8.0 / self.bits_per_second);
        self.busy_time += duration;
        self.idle_at = self.idle_at.max(arrival) + duration;
        Some(self.idle_at)
    }
}

/// A host's link: by default 20 Mbit/s up, 100 Mbit/s down and no random loss.
#[derive(Clone, Copy)]
pub struct HostLink {
    pub uplink: Queue,
    pub downlink: Queue,
    /// The probability of losing a packet, in each direction.
    pub loss_probability: f64,
    /// Packets from or to an earlier address of the host are dropped.
    pub(super) public_address: Ipv4Addr,
    /// Whether the router silently drops UDP.
    pub(super) is_udp_blocked: bool,
}

impl HostLink {
    /// Whether a packet is being transmitted in either direction.
    pub fn is_busy(&self) -> bool {
        self.uplink.idle_at.max(self.downlink.idle_at) > Instant::now()
    }

    pub(super) fn new(public_address: Ipv4Addr, is_udp_blocked: bool) -> Self {
        Self {
            uplink: Queue::new(20e6),
            downlink: Queue::new(100e6),
            loss_probability: 0.0,
            public_address,
            is_udp_blocked,
        }
    }
}

/// The fields of an IPv4 packet that the shaper uses.
#[derive(Clone, Copy)]
struct Ipv4Header {
    source: Ipv4Addr,
    destination: Ipv4Addr,
    is_udp: bool,
    payload_bytes: usize,
}

impl Ipv4Header {
    fn parse_packet(packet: &[u8]) -> Option<Self> {
        let fixed: &[u8; 20] = packet.first_chunk().filter(|bytes| bytes[0] >> 4 == 4)?;
        let segment = packet.get(usize::from(fixed[0] & 15) * 4..)?;
        let header_bytes = match fixed[9] {
            TCP_PROTOCOL => usize::from(segment.get(12)? >> 4) * 4,
            _ => UDP_HEADER_BYTES,
        };
        Some(Self {
            source: Ipv4Addr::new(fixed[12], fixed[13], fixed[14], fixed[15]),
            destination: Ipv4Addr::new(fixed[16], fixed[17], fixed[18], fixed[19]),
            is_udp: fixed[9] == UDP_PROTOCOL,
            payload_bytes: segment.len().saturating_sub(header_bytes),
        })
    }
}

enum NextHop {
    Downlink(Ipv4Header),
    Device(Arc<SyncDevice>),
}

struct ShaperState {
    /// By host index.
    hosts: BTreeMap<usize, (HostLink, Arc<SyncDevice>)>,
    /// By due time and sequence number.
    packets: BTreeMap<(Instant, u64), (Vec<u8>, NextHop)>,
    next_sequence_number: u64,
    /// Each packet from or to one of these addresses counts once in `captured_bytes`.
    captured_addresses: Vec<Ipv4Addr>,
    captured_bytes: u64,
    rng: ChaCha8Rng,
}

/// Runs for the rest of the process.
pub(super) struct Shaper {
    plan: AddressPlan,
    tunnel: Option<Tunnel>,
    state: Mutex<ShaperState>,
    packet_added: Condvar,
}

impl Shaper {
    pub fn start(plan: AddressPlan, tunnel: Option<Tunnel>) -> Arc<Self> {
        let shaper = Arc::new(Self {
            plan,
            tunnel,
            state: Mutex::new(ShaperState {
                hosts: BTreeMap::new(),
                packets: BTreeMap::new(),
                next_sequence_number: 0,
                captured_addresses: Vec::new(),
                captured_bytes: 0,
                rng: ChaCha8Rng::seed_from_u64(0),
            }),
            packet_added: Condvar::new(),
        });
        shaper.spawn_thread("downlinks", Self::deliver_packets);
        shaper.spawn_thread("tunnel-receiver", Self::receive_from_tunnel);
        shaper.spawn_thread("tunnel-sender", |it| {
            it.tunnel.iter().for_each(Tunnel::send_batches)
        });
        shaper
    }

    pub fn add_host(self: &Arc<Self>, host_index: usize, link: HostLink, device: SyncDevice) {
        let device = Arc::new(device);
        let host = (link, device.clone());
        self.state.lock().hosts.insert(host_index, host);
        self.spawn_thread("uplink", move |shaper| {
            shaper.receive_from_host(host_index, &device)
        });
    }

    pub fn with_link<T>(&self, host_index: usize, access: impl FnOnce(&mut HostLink) -> T) -> T {
        let mut state = self.state.lock();
        let (link, _) = state.hosts.get_mut(&host_index).expect("the host exists");
        access(link)
    }

    pub fn start_capture(&self, addresses: Vec<Ipv4Addr>) {
        let mut state = self.state.lock();
        (state.captured_addresses, state.captured_bytes) = (addresses, 0);
    }

    pub fn take_captured_bytes(&self) -> u64 {
        std::mem::take(&mut self.state.lock().captured_bytes)
    }

    fn spawn_thread(self: &Arc<Self>, name: &str, run_loop: impl FnOnce(&Self) + Send + 'static) {
        let shaper = self.clone();
        let thread = std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                // Only root may raise a priority.
                let thread_id = Some(rustix::thread::gettid());
                let _ = rustix::process::setpriority_process(thread_id, THREAD_PRIORITY);
                run_loop(&shaper);
            });
        thread.expect("a thread can be started");
    }

    fn receive_from_host(&self, host_index: usize, device: &SyncDevice) {
        let mut buffer = [0; MTU];
        while let Ok(length) = device.recv(&mut buffer) {
            let packet = &mut buffer[..length];
            let Some(header) = Ipv4Header::parse_packet(packet) else {
                continue;
            };
            if header.is_udp {
                // On a device without checksum offload, the kernel's NAT corrupts the checksums of
                // a segmented send. In IPv4, zero means that there is no checksum.
                let payload_offset = length - header.payload_bytes;
                packet[payload_offset - 2..payload_offset].fill(0);
            }
            let state = &mut *self.state.lock();
            let (link, _) = state.hosts.get_mut(&host_index).expect("the host exists");
            link.uplink.count_packet(&header);
            if (state.captured_addresses.iter())
                .any(|address| [header.source, header.destination].contains(address))
            {
                state.captured_bytes += header.payload_bytes as u64;
            }
            if header.source != link.public_address
                || (header.is_udp && link.is_udp_blocked)
                || state.rng.random_bool(link.loss_probability)
            {
                continue;
            }
            if let Some(departure) = link.uplink.enqueue_packet(Instant::now(), length) {
                self.route_packet(state, departure + ONE_WAY_DELAY, packet, header);
            }
        }
    }

    /// Passes on a packet that reaches the downlink of its destination at `due_at`.
    fn route_packet(
        &self,
        state: &mut ShaperState,
        due_at: Instant,
        packet: &[u8],
        header: Ipv4Header,
    ) {
        let find_machine = |address| self.plan.find_host(address).map(|(index, _)| index);
        let own_index = self.plan.machine_index;
        match (&self.tunnel, find_machine(header.destination)) {
            (Some(tunnel), Some(destination)) if destination != own_index => {
                let is_own = find_machine(header.source) == Some(own_index);
                if !(is_own && tunnel.is_blocked(own_index, destination)) {
                    tunnel.queue_packet(own_index, destination, due_at, packet);
                }
            }
            _ => self.schedule_packet(state, due_at, packet.to_vec(), NextHop::Downlink(header)),
        }
    }

    fn receive_from_tunnel(&self) {
        let Some(tunnel) = &self.tunnel else { return };
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        while let Ok(length) = tunnel.socket.recv(&mut buffer) {
            let (mut state, now) = (self.state.lock(), Instant::now());
            for (delay, packet) in iter_packets(&buffer[..length]) {
                if let Some(header) = Ipv4Header::parse_packet(packet) {
                    self.route_packet(&mut state, now + delay, packet, header);
                }
            }
        }
    }

    fn schedule_packet(
        &self,
        state: &mut ShaperState,
        due_at: Instant,
        packet: Vec<u8>,
        hop: NextHop,
    ) {
        let key = (due_at, state.next_sequence_number);
        state.next_sequence_number += 1;
        state.packets.insert(key, (packet, hop));
        if state.packets.keys().next() == Some(&key) {
            self.packet_added.notify_one();
        }
    }

    fn deliver_packets(&self) {
        let jitter = (self.tunnel.as_ref()).map_or(Duration::ZERO, |_| SHARED_CORE_JITTER);
        let mut state = self.state.lock();
        loop {
            let Some(entry) = state.packets.first_entry() else {
                self.packet_added.wait(&mut state);
                continue;
            };
            let (due_at, _) = *entry.key();
            if due_at > Instant::now() + TIMER_TOLERANCE.max(jitter) {
                self.packet_added.wait_until(&mut state, due_at + jitter);
                continue;
            }
            match entry.remove() {
                (packet, NextHop::Downlink(header)) => {
                    self.enter_downlink(&mut state, due_at, packet, header);
                }
                (packet, NextHop::Device(device)) => {
                    // The kernel processes the packet within the write.
                    MutexGuard::unlocked(&mut state, || device.send(&packet))
                        .expect("the TUN device stays writable");
                }
            }
        }
    }

    fn enter_downlink(
        &self,
        state: &mut ShaperState,
        arrival: Instant,
        packet: Vec<u8>,
        header: Ipv4Header,
    ) {
        let Some((link, device)) = (self.plan.find_host(header.destination))
            .and_then(|(_, host_index)| state.hosts.get_mut(&host_index))
            .filter(|(link, _)| link.public_address == header.destination)
        else {
            return;
        };
        link.downlink.count_packet(&header);
        if (header.is_udp && link.is_udp_blocked) || state.rng.random_bool(link.loss_probability) {
            return;
        }
        let device = device.clone();
        if let Some(departure) = link.downlink.enqueue_packet(arrival, packet.len()) {
            self.schedule_packet(state, departure, packet, NextHop::Device(device));
        }
    }
}
