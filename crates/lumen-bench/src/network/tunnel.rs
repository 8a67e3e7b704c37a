//! The UDP tunnel between the shapers of the machines.
//!
//! A datagram between virtual machines costs more CPU time than a peer needs for a packet. So
//! packets wait for others with the same next hop, and each carries the rest of its delay. Hubs
//! give a machine a single next hop, however large the network is.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};
use parking_lot::{Condvar, Mutex};

use crate::check::Partition;
use crate::plan::get_true_time;

pub(super) const MAX_DATAGRAM_BYTES: usize = 32_768;
/// The remaining delay in microseconds, and the packet's length.
const FRAME_HEADER_BYTES: usize = size_of::<u32>() + size_of::<u16>();
/// The longest wait for other packets. A path of 3 hops must fit in the one-way delay.
const BATCH_DELAY: Duration = Duration::from_millis(10);

/// The due time of each packet, and its content.
type PacketBatch = Vec<(Instant, Vec<u8>)>;

/// The UDP socket to the shapers of the other machines.
pub struct Tunnel {
    pub(super) socket: UdpSocket,
    /// The address of each machine's socket, by machine index.
    machine_addresses: Vec<SocketAddr>,
    /// The machines below this index are the hubs.
    hub_count: usize,
    /// The periods in which packets between two sets of machines are dropped.
    partitions: Vec<Partition>,
    /// By the machine index of the next hop.
    batches: Mutex<BTreeMap<usize, PacketBatch>>,
    batch_started: Condvar,
}

impl Tunnel {
    pub fn new(
        socket: UdpSocket,
        machine_addresses: Vec<SocketAddr>,
        hub_count: usize,
        partitions: Vec<Partition>,
    ) -> Self {
        Self {
            socket,
            machine_addresses,
            hub_count,
            partitions,
            batches: Mutex::default(),
            batch_started: Condvar::new(),
        }
    }

    /// Whether a partition separates the machines with the indexes `source` and `destination`.
    pub(super) fn is_blocked(&self, source: usize, destination: usize) -> bool {
        self.partitions.iter().any(|partition| {
            let is_inside = |index: usize| partition.machines.0.contains(&(index as u32));
            is_inside(source) != is_inside(destination)
                && partition.interval.contains(&get_true_time())
        })
    }

    /// Sends `packet` from the machine `own_index` toward `destination`, where it is due at `due_at`.
    pub(super) fn queue_packet(
        &self,
        own_index: usize,
        destination: usize,
        due_at: Instant,
        packet: &[u8],
    ) {
        let mut batches = self.batches.lock();
        if batches.is_empty() {
            self.batch_started.notify_one();
        }
        let next_hop = find_next_hop(own_index, destination, self.hub_count);
        (batches.entry(next_hop).or_default()).push((due_at, packet.to_vec()));
    }

    /// Runs for the rest of the process. A failure to send is a lost datagram.
    pub(super) fn send_batches(&self) {
        loop {
            (self.batch_started).wait_while(&mut self.batches.lock(), |it| it.is_empty());
            std::thread::sleep(BATCH_DELAY);
            let batches = std::mem::take(&mut *self.batches.lock());
            for (next_hop, batch) in batches {
                for datagram in encode_batch(&batch, Instant::now()) {
                    let _ = (self.socket).send_to(&datagram, self.machine_addresses[next_hop]);
                }
            }
        }
    }
}

/// A packet passes the hub of its source, and then that of its destination.
fn find_next_hop(own_index: usize, destination: usize, hub_count: usize) -> usize {
    let hubs = [own_index % hub_count, destination % hub_count];
    (hubs.into_iter().find(|hub| *hub != own_index)).unwrap_or(destination)
}

fn encode_batch(batch: &PacketBatch, now: Instant) -> Vec<Vec<u8>> {
    let mut datagrams: Vec<Vec<u8>> = Vec::new();
    for (due_at, packet) in batch {
        let frame_bytes = FRAME_HEADER_BYTES + packet.len();
        if (datagrams.last()).is_none_or(|it| it.len() + frame_bytes > MAX_DATAGRAM_BYTES) {
            datagrams.push(Vec::new());
        }
        let datagram = datagrams.last_mut().expect("a datagram has room");
        datagram.put_u32(due_at.saturating_duration_since(now).as_micros() as u32);
        datagram.put_u16(packet.len() as u16);
        datagram.put_slice(packet);
    }
    datagrams
}

/// The remaining delay and the content of each whole packet.
pub(super) fn iter_packets(mut datagram: &[u8]) -> impl Iterator<Item = (Duration, &[u8])> {
    std::iter::from_fn(move || {
        let delay = Duration::from_micros(datagram.try_get_u32().ok()?.into());
        let length = usize::from(datagram.try_get_u16().ok()?);
        Some((delay, datagram.split_off(..length)?))
    })
}

#[test]
fn datagrams_keep_the_delays_and_packets() {
    let now = Instant::now();
    let create_packet = |index: u64| {
        let delay = Duration::from_micros(index * 999);
        (now + delay, vec![7; 1500 - index as usize])
    };
    let batch = Vec::from_iter((0..30).map(create_packet));
    let datagrams = encode_batch(&batch, now);
    let packets = datagrams.iter().flat_map(|datagram| iter_packets(datagram));
    let decoded = Vec::from_iter(packets.map(|(delay, packet)| (now + delay, packet.to_vec())));
    assert_eq!(decoded, batch);
    assert_eq!(iter_packets(&datagrams[0]).count(), 21);
    assert_eq!(
        iter_packets(datagrams[0].split_last().unwrap().1).count(),
        20
    );
}

#[test]
fn packets_pass_at_most_two_hubs() {
    let list_hops = |source, destination, hub_count| {
        let get_next = |index: &usize| {
            (*index != destination).then(|| find_next_hop(*index, destination, hub_count))
        };
        Vec::from_iter(std::iter::successors(Some(source), get_next).skip(1))
    };
    assert_eq!(list_hops(7, 5, 3), [1, 2, 5]);
    assert_eq!(list_hops(7, 4, 3), [1, 4]);
    assert_eq!(list_hops(7, 2, 3), [1, 2]);
    assert_eq!(list_hops(1, 5, 3), [2, 5]);
    assert_eq!(list_hops(7, 5, 8), [5]);
}
