//! A network of machines with a transport modelled on QUIC.
//!
//! Each endpoint runs the transport's own router behind its own NAT, on real packets. Connections
//! deliver frames along the routes that it selects. For them, loss, reordering and duplication appear
//! as they do above a reliable transport: as delays, as streams that overtake each other, and as extra
//! bytes. They have flow control and link rates, but no congestion control or stream limit.

mod connection;
mod datagram;
mod endpoint;
mod link;
mod link_costs;
mod nat;
mod packet;
mod packet_kinds;
mod probes;
mod processor;
mod routing;
mod shard;
mod stream;
mod tcp;
mod transport;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::Waker;
use std::time::Duration;

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};
pub(crate) use endpoint::Endpoint;
use lumen_core::PeerId;
pub use nat::{HostKind, MAPPING_TIMEOUT};
pub use packet_kinds::PACKET_ROLE_NAMES;
use packet_kinds::PacketKinds;
use parking_lot::Mutex;
pub use processor::{MessageCounts, TRAFFIC_CLASS_NAMES};
use processor::{Processor, ReceiveQueues};
use rand::RngExt;
use shard::NetworkShard;
use tokio::runtime::Handle;
use tokio::time::Instant;
pub(crate) use transport::SimulatedTransport;

/// A connection closes after this long without a packet from the remote side.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const LOOPBACK_LATENCY: Duration = Duration::from_millis(1);
const PACKET_BYTES: u64 = 1200;
const MAX_ACK_DELAY: Duration = Duration::from_millis(25);

/// Identifies a machine. Any value is valid; a machine exists from its first use.
pub type MachineIndex = usize;

/// A machine's link to the network.
#[derive(Clone, Copy, Debug)]
pub struct LinkProfile {
    /// The one-way delay between two machines is the sum of their latencies.
    pub latency: Duration,
    /// The rate at which each endpoint on the machine can send; `None` is unlimited.
    pub upload_bytes_per_second: Option<u64>,
    /// The rate at which each endpoint on the machine can receive; `None` is unlimited.
    pub download_bytes_per_second: Option<u64>,
}

impl LinkProfile {
    /// 20 Mbit/s up, 100 Mbit/s down, and an 80 ms round trip between two such links.
    pub const HOME: Self = Self {
        latency: Duration::from_millis(20),
        upload_bytes_per_second: Some(2_500_000),
        download_bytes_per_second: Some(12_500_000),
    };
}

impl Default for LinkProfile {
    /// An 80 ms round trip and unlimited rates.
    fn default() -> Self {
        Self {
            upload_bytes_per_second: None,
            download_bytes_per_second: None,
            ..Self::HOME
        }
    }
}

/// Packet faults on every path.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketFaults {
    /// The probability that a packet is lost, which delays its stream by a retransmission.
    pub loss_probability: f64,
    /// The probability that a packet is sent twice, which costs bytes.
    pub duplication_probability: f64,
    /// The largest random extra delay, which reorders frames of different streams.
    pub jitter: Duration,
}

/// The directions that a partition blocks, seen from the listed machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// No packet crosses.
    Both,
    /// The listed machines receive, but what they send is lost.
    Outgoing,
    /// The listed machines send, but receive nothing.
    Incoming,
}

/// The machines, paths and frames in flight of one simulation.
pub struct SimulatedNetwork {
    /// Every frame reads it, from any thread.
    state: ShardedLock<SimulatedNetworkState>,
    shards: Vec<Arc<NetworkShard>>,
    handshake_count: AtomicU64,
    /// Set by the first call of [`Self::take_packet_kinds`].
    packet_kinds: OnceLock<Mutex<PacketKinds>>,
}

/// Payload bytes by link ID and stream.
type StreamBytes = BTreeMap<(u64, stream::StreamId), u64>;

#[derive(Default)]
struct SimulatedNetworkState {
    /// By public address.
    endpoints: BTreeMap<IpAddr, Weak<Endpoint>>,
    host_kinds: BTreeMap<MachineIndex, HostKind>,
    default_profile: LinkProfile,
    profiles: BTreeMap<MachineIndex, LinkProfile>,
    firewalled_machines: BTreeSet<MachineIndex>,
    partitions: Vec<(BTreeSet<MachineIndex>, Direction)>,
    /// The machine that no partition affects.
    bridge_machine: Option<MachineIndex>,
    faults: PacketFaults,
    allocated_address_count: u32,
    processors: BTreeMap<MachineIndex, Arc<Mutex<Processor>>>,
    /// While a trace runs, the payload bytes of each stream, by its two peers in ID order.
    traced_streams: Option<Mutex<BTreeMap<[PeerId; 2], StreamBytes>>>,
}

impl SimulatedNetwork {
    /// Spreads the machines over `runtimes`.
    pub(crate) fn start(seed: u64, runtimes: Vec<Handle>) -> Arc<Self> {
        let shards = runtimes.into_iter().zip(0..);
        Arc::new(Self {
            state: ShardedLock::default(),
            shards: Vec::from_iter(
                shards.map(|(runtime, index)| NetworkShard::start(runtime, seed ^ index)),
            ),
            handshake_count: AtomicU64::new(0),
            packet_kinds: OnceLock::new(),
        })
    }

    /// The runtime of the processes on `machine`.
    pub(crate) fn get_runtime(&self, machine: MachineIndex) -> Handle {
        self.get_shard(machine).runtime.clone()
    }

    /// Whether the machines run on other runtimes than the test.
    pub(crate) fn is_sharded(&self) -> bool {
        self.shards.len() > 1
    }

    fn get_shard(&self, machine: MachineIndex) -> &Arc<NetworkShard> {
        &self.shards[machine % self.shards.len()]
    }

    fn read_state(&self) -> ShardedLockReadGuard<'_, SimulatedNetworkState> {
        self.state.read().expect("no writer has panicked")
    }

    fn write_state(&self) -> ShardedLockWriteGuard<'_, SimulatedNetworkState> {
        self.state.write().expect("no writer has panicked")
    }

    /// Blocks `direction` between `machines` and all others, in addition to earlier partitions.
    pub fn partition_machines(
        &self,
        machines: impl IntoIterator<Item = MachineIndex>,
        direction: Direction,
    ) {
        let machines: BTreeSet<_> = machines.into_iter().collect();
        tracing::info!(?machines, ?direction, "partition");
        self.write_state().partitions.push((machines, direction));
        self.refresh_links();
    }

    /// Lets `machine` reach both sides of every partition.
    pub fn set_bridge_machine(&self, machine: MachineIndex) {
        self.write_state().bridge_machine = Some(machine);
        self.refresh_links();
    }

    /// Ends every partition.
    pub fn heal_partitions(&self) {
        tracing::info!("partitions healed");
        self.write_state().partitions.clear();
        self.refresh_links();
    }

    /// Sets the packet faults of every path.
    pub fn set_packet_faults(&self, faults: PacketFaults) {
        tracing::info!(?faults, "packet faults");
        self.write_state().faults = faults;
    }

    /// Sets the link of every machine without a profile of its own.
    pub fn set_default_link_profile(&self, profile: LinkProfile) {
        self.write_state().default_profile = profile;
    }

    /// Sets the link of `machine`.
    pub fn set_link_profile(&self, machine: MachineIndex, profile: LinkProfile) {
        self.write_state().profiles.insert(machine, profile);
    }

    /// Puts each later endpoint on `machine` behind its own router of `kind`. The default is public.
    pub fn set_host_kind(&self, machine: MachineIndex, kind: HostKind) {
        self.write_state().host_kinds.insert(machine, kind);
        if kind == HostKind::NoUdp {
            self.block_datagrams(machine);
        }
    }

    /// See [`SimulatedNetwork::set_host_kind`].
    pub fn get_host_kind(&self, machine: MachineIndex) -> HostKind {
        let kinds = &self.read_state().host_kinds;
        kinds.get(&machine).copied().unwrap_or_default()
    }

    /// Silently drops the UDP packets from and to `machine`. TCP still works.
    pub fn block_datagrams(&self, machine: MachineIndex) {
        self.write_state().firewalled_machines.insert(machine);
    }

    fn is_udp_blocked(&self, source: MachineIndex, destination: MachineIndex) -> bool {
        let machines = &self.read_state().firewalled_machines;
        machines.contains(&source) || machines.contains(&destination)
    }

    /// Returns a socket address that was never used.
    pub fn allocate_address(&self) -> SocketAddr {
        let mut state = self.write_state();
        state.allocated_address_count += 1;
        SocketAddr::from((
            (0x0b00_0000 + state.allocated_address_count).to_be_bytes(),
            4919,
        ))
    }

    /// The number of connections established so far.
    pub fn get_handshake_count(&self) -> u64 {
        self.handshake_count.load(Ordering::Relaxed)
    }

    /// What has been sent so far, in the order of [`TRAFFIC_CLASS_NAMES`].
    pub fn get_message_counts(&self) -> [MessageCounts; TRAFFIC_CLASS_NAMES.len()] {
        let mut totals = [MessageCounts::default(); TRAFFIC_CLASS_NAMES.len()];
        for shard in &self.shards {
            for (total, counts) in totals.iter_mut().zip(*shard.message_counts.lock()) {
                total.datagram_count += counts.datagram_count;
                total.frame_count += counts.frame_count;
                total.handshake_count += counts.handshake_count;
            }
        }
        totals
    }

    /// The packets since the previous call, by kind and [`PACKET_ROLE_NAMES`].
    pub fn take_packet_kinds(&self) -> BTreeMap<String, [u64; PACKET_ROLE_NAMES.len()]> {
        (self.packet_kinds.get_or_init(Mutex::default).lock()).take_counts()
    }

    /// Limits the sum of the datagrams that `machine` sends and receives. The excess is queued.
    pub fn set_machine_capacity(&self, machine: MachineIndex, datagrams_per_second: f64) {
        self.get_processor(machine).lock().time_per_datagram =
            Duration::from_secs_f64(datagrams_per_second.recip());
    }

    /// Gives each machine on the processor of `machine` its own receive queue, for `max_backlog` of work.
    pub fn set_receive_queues(&self, machine: MachineIndex, max_backlog: Duration) {
        self.get_processor(machine).lock().receive_queues = Some(ReceiveQueues {
            max_backlog,
            empty_times: BTreeMap::new(),
        });
    }

    /// Makes `machine` use the datagram queue of `other_machine`. Call it before `machine` has a peer.
    pub fn share_processor(&self, machine: MachineIndex, other_machine: MachineIndex) {
        let processor = self.get_processor(other_machine);
        self.write_state().processors.insert(machine, processor);
    }

    /// The datagrams that `machine` has sent and received so far, and its current queuing delay.
    pub fn get_machine_load(&self, machine: MachineIndex) -> (u64, Duration) {
        let processor = self.get_processor(machine);
        let processor = processor.lock();
        (
            processor.datagram_count,
            processor.get_backlog(Instant::now()),
        )
    }

    fn get_processor(&self, machine: MachineIndex) -> Arc<Mutex<Processor>> {
        self.write_state()
            .processors
            .entry(machine)
            .or_default()
            .clone()
    }

    /// Starts counting the payload bytes of every stream.
    pub(crate) fn start_stream_trace(&self) {
        self.write_state().traced_streams = Some(Mutex::default());
    }

    /// Ends the trace and returns the payload bytes of each stream between `peer_ids`.
    pub(crate) fn finish_stream_trace(&self, mut peer_ids: [PeerId; 2]) -> Vec<u64> {
        peer_ids.sort();
        let streams = self
            .write_state()
            .traced_streams
            .take()
            .and_then(|trace| trace.into_inner().remove(&peer_ids));
        streams.unwrap_or_default().into_values().collect()
    }

    /// Whether packets from `source` reach `destination`.
    pub fn is_path_open(&self, source: MachineIndex, destination: MachineIndex) -> bool {
        let state = self.read_state();
        [Some(source), Some(destination)].contains(&state.bridge_machine)
            || (state.partitions.iter()).all(|(machines, direction)| {
                match (machines.contains(&source), machines.contains(&destination)) {
                    (true, false) => *direction == Direction::Incoming,
                    (false, true) => *direction == Direction::Outgoing,
                    _ => true,
                }
            })
    }

    pub(crate) fn get_link_profile(&self, machine: MachineIndex) -> LinkProfile {
        let state = self.read_state();
        *state
            .profiles
            .get(&machine)
            .unwrap_or(&state.default_profile)
    }

    fn find_endpoint(&self, address: SocketAddr) -> Option<Arc<Endpoint>> {
        self.read_state().endpoints.get(&address.ip())?.upgrade()
    }

    fn refresh_links(&self) {
        let endpoints: Vec<_> = self
            .read_state()
            .endpoints
            .values()
            .filter_map(Weak::upgrade)
            .collect();
        endpoints
            .iter()
            .for_each(|endpoint| endpoint.refresh_links());
    }
}

impl Endpoint {
    /// Draws the extra delay and the extra bytes that packet faults add to `byte_count` bytes.
    fn draw_fault_cost(&self, byte_count: u64, round_trip_time: Duration) -> (Duration, u64) {
        let faults = self.network.read_state().faults;
        let mut rng = self.shard.rng.lock();
        let mut delay = Duration::ZERO;
        if !faults.jitter.is_zero() {
            delay += faults.jitter.mul_f64(rng.random());
        }
        if faults.loss_probability > 0.0 {
            let packet_count = byte_count.div_ceil(PACKET_BYTES) as i32;
            let mut probability = 1.0 - (1.0 - faults.loss_probability).powi(packet_count);
            let mut probe_timeout = round_trip_time + MAX_ACK_DELAY;
            while delay + probe_timeout < IDLE_TIMEOUT && rng.random_bool(probability) {
                delay += probe_timeout;
                probe_timeout *= 2;
                probability = faults.loss_probability;
            }
        }
        let extra_fraction = faults.loss_probability + faults.duplication_probability;
        (delay, (byte_count as f64 * extra_fraction) as u64)
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
