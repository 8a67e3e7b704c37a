//! A network of machines with a transport modelled on QUIC.
//!
//! The model delivers frames, not packets. Loss, reordering and duplication appear as they do above
//! a reliable transport: as delays, as streams that overtake each other, and as extra bytes. It has
//! flow control and link rates, but no congestion control, stream limit, NAT or relay.

mod connection;
mod datagram;
mod endpoint;
mod link;
mod processor;
mod stream;

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

pub(crate) use endpoint::{Endpoint, SimulatedTransport};
use link::{Link, LinkEvent};
use lumen_core::PeerId;
use parking_lot::Mutex;
use processor::Processor;
pub use processor::{MessageCounts, TRAFFIC_CLASS_NAMES};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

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
    start: Instant,
    state: Mutex<NetworkState>,
}

/// Payload bytes by link ID and stream.
type StreamBytes = BTreeMap<(u64, stream::StreamId), u64>;

struct NetworkState {
    rng: Xoshiro256PlusPlus,
    /// Events by their due time in milliseconds since `start`, the resolution of tokio's timers.
    events: BTreeMap<u64, Vec<(Arc<Link>, LinkEvent)>>,
    driver_waker: Option<Waker>,
    endpoints: BTreeMap<SocketAddr, Weak<Endpoint>>,
    default_profile: LinkProfile,
    profiles: BTreeMap<MachineIndex, LinkProfile>,
    partitions: Vec<(BTreeSet<MachineIndex>, Direction)>,
    faults: PacketFaults,
    allocated_address_count: u32,
    handshake_count: u64,
    event_count: u64,
    message_counts: [MessageCounts; TRAFFIC_CLASS_NAMES.len()],
    processors: BTreeMap<MachineIndex, Arc<Mutex<Processor>>>,
    /// While a trace runs, the payload bytes of each stream, by its two peers in ID order.
    traced_streams: Option<BTreeMap<[PeerId; 2], StreamBytes>>,
}

impl SimulatedNetwork {
    pub(crate) fn start(seed: u64) -> Arc<Self> {
        let network = Arc::new(Self {
            start: Instant::now(),
            state: Mutex::new(NetworkState {
                rng: Xoshiro256PlusPlus::seed_from_u64(seed),
                events: BTreeMap::new(),
                driver_waker: None,
                endpoints: BTreeMap::new(),
                default_profile: LinkProfile::default(),
                profiles: BTreeMap::new(),
                partitions: Vec::new(),
                faults: PacketFaults::default(),
                allocated_address_count: 0,
                handshake_count: 0,
                event_count: 0,
                message_counts: Default::default(),
                processors: BTreeMap::new(),
                traced_streams: None,
            }),
        });
        tokio::spawn(EventDriver(network.clone()).deliver_events());
        network
    }

    /// Blocks `direction` between `machines` and all others, in addition to earlier partitions.
    pub fn partition_machines(
        &self,
        machines: impl IntoIterator<Item = MachineIndex>,
        direction: Direction,
    ) {
        let machines: BTreeSet<_> = machines.into_iter().collect();
        tracing::info!(?machines, ?direction, "partition");
        self.state.lock().partitions.push((machines, direction));
        self.refresh_links();
    }

    /// Ends every partition.
    pub fn heal_partitions(&self) {
        tracing::info!("partitions healed");
        self.state.lock().partitions.clear();
        self.refresh_links();
    }

    /// Sets the packet faults of every path.
    pub fn set_packet_faults(&self, faults: PacketFaults) {
        tracing::info!(?faults, "packet faults");
        self.state.lock().faults = faults;
    }

    /// Sets the link of every machine without a profile of its own, for later connections.
    pub fn set_default_link_profile(&self, profile: LinkProfile) {
        self.state.lock().default_profile = profile;
    }

    /// Sets the link of `machine`, for later connections.
    pub fn set_link_profile(&self, machine: MachineIndex, profile: LinkProfile) {
        self.state.lock().profiles.insert(machine, profile);
    }

    /// Returns a socket address that was never used.
    pub fn allocate_address(&self) -> SocketAddr {
        let mut state = self.state.lock();
        state.allocated_address_count += 1;
        SocketAddr::from((
            (0x0b00_0000 + state.allocated_address_count).to_be_bytes(),
            4919,
        ))
    }

    /// The number of connections established so far.
    pub fn get_handshake_count(&self) -> u64 {
        self.state.lock().handshake_count
    }

    /// The number of frames and transport timers scheduled so far.
    pub fn get_event_count(&self) -> u64 {
        self.state.lock().event_count
    }

    /// What has been sent so far, in the order of [`TRAFFIC_CLASS_NAMES`].
    pub fn get_message_counts(&self) -> [MessageCounts; TRAFFIC_CLASS_NAMES.len()] {
        self.state.lock().message_counts
    }

    /// Limits the sum of the datagrams that `machine` sends and receives. The excess is queued.
    pub fn set_machine_capacity(&self, machine: MachineIndex, datagrams_per_second: f64) {
        self.get_processor(machine).lock().time_per_datagram =
            Duration::from_secs_f64(datagrams_per_second.recip());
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
        self.state
            .lock()
            .processors
            .entry(machine)
            .or_default()
            .clone()
    }

    /// Starts counting the payload bytes of every stream.
    pub(crate) fn start_stream_trace(&self) {
        self.state.lock().traced_streams = Some(BTreeMap::new());
    }

    /// Ends the trace and returns the payload bytes of each stream between `peer_ids`.
    pub(crate) fn finish_stream_trace(&self, mut peer_ids: [PeerId; 2]) -> Vec<u64> {
        peer_ids.sort();
        let streams = self
            .state
            .lock()
            .traced_streams
            .take()
            .and_then(|mut trace| trace.remove(&peer_ids));
        streams.unwrap_or_default().into_values().collect()
    }

    /// Whether packets from `source` reach `destination`.
    pub fn is_path_open(&self, source: MachineIndex, destination: MachineIndex) -> bool {
        self.state
            .lock()
            .partitions
            .iter()
            .all(|(machines, direction)| {
                match (machines.contains(&source), machines.contains(&destination)) {
                    (true, false) => *direction == Direction::Incoming,
                    (false, true) => *direction == Direction::Outgoing,
                    _ => true,
                }
            })
    }

    fn get_link_profile(&self, machine: MachineIndex) -> LinkProfile {
        let state = self.state.lock();
        *state
            .profiles
            .get(&machine)
            .unwrap_or(&state.default_profile)
    }

    fn find_endpoint(&self, address: &SocketAddr) -> Option<Arc<Endpoint>> {
        self.state.lock().endpoints.get(address)?.upgrade()
    }

    fn refresh_links(&self) {
        let endpoints: Vec<_> = self
            .state
            .lock()
            .endpoints
            .values()
            .filter_map(Weak::upgrade)
            .collect();
        endpoints
            .iter()
            .for_each(|endpoint| endpoint.refresh_links());
    }

    fn draw_delay(&self, max_delay: Duration) -> Duration {
        max_delay.mul_f64(self.state.lock().rng.random())
    }

    /// Draws the extra delay and the extra bytes that packet faults add to `byte_count` bytes.
    fn draw_fault_cost(&self, byte_count: u64, round_trip_time: Duration) -> (Duration, u64) {
        let NetworkState { rng, faults, .. } = &mut *self.state.lock();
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

    /// Events of one millisecond run in the order in which they were scheduled.
    fn schedule_event(&self, due_at: Instant, link: &Arc<Link>, event: LinkEvent) {
        let due_ms = ((due_at - self.start).as_micros() as u64).div_ceil(1000);
        let mut state = self.state.lock();
        if state
            .events
            .first_key_value()
            .is_none_or(|(first_ms, _)| due_ms < *first_ms)
        {
            wake_task(&mut state.driver_waker);
        }
        state.event_count += 1;
        state
            .events
            .entry(due_ms)
            .or_default()
            .push((link.clone(), event));
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

/// The task that delivers due events.
struct EventDriver(Arc<SimulatedNetwork>);

impl EventDriver {
    async fn deliver_events(self) {
        let network = &self.0;
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let due_events = poll_fn(|context| {
                let mut state = network.state.lock();
                state.driver_waker = Some(context.waker().clone());
                let Some(first_entry) = state.events.first_entry() else {
                    return Poll::Pending;
                };
                let due_at = network.start + Duration::from_millis(*first_entry.key());
                if timer.deadline() != due_at {
                    timer.as_mut().reset(due_at);
                }
                timer.as_mut().poll(context).map(|()| first_entry.remove())
            });
            for (link, event) in due_events.await {
                link.handle_event(event);
            }
        }
    }
}

impl Drop for EventDriver {
    /// Breaks the reference cycle from events through links to the network.
    fn drop(&mut self) {
        let events = std::mem::take(&mut self.0.state.lock().events);
        drop(events);
    }
}
