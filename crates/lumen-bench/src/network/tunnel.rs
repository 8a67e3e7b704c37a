//! The UDP tunnel between the shapers of two machines.
//!
//! A datagram leaves when its first packet has finished its delay. It can take along packets that
//! are due later, each with its remaining delay, which saves system calls and changes no timing.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use bytes::{Buf, BufMut};

use crate::check::Partition;
use crate::plan::get_true_time;

pub(super) const MAX_DATAGRAM_BYTES: usize = 32_768;
/// The remaining delay in microseconds, and the packet's length.
const FRAME_HEADER_BYTES: usize = size_of::<u32>() + size_of::<u16>();

/// The UDP socket to the shapers of the other machines.
pub struct Tunnel {
    pub socket: UdpSocket,
    /// The address of each machine's socket, by machine index.
    pub machine_addresses: Vec<SocketAddr>,
    /// The periods in which packets between two sets of machines are dropped.
    pub partitions: Vec<Partition>,
    /// The most packets from one host to another that share a datagram; 0 if no packets share one.
    pub max_flow_packet_count: usize,
}

impl Tunnel {
    /// A failure, as in a partition, is a lost datagram.
    pub(super) fn send_datagram(&self, source: usize, destination: usize, datagram: &[u8]) {
        let is_blocked = self.partitions.iter().any(|partition| {
            let is_inside = |index: usize| partition.machines.0.contains(&(index as u32));
            is_inside(source) != is_inside(destination)
                && partition.interval.contains(&get_true_time())
        });
        if !is_blocked {
            let _ = (self.socket).send_to(datagram, self.machine_addresses[destination]);
        }
    }
}

/// Returns false, and appends nothing, if `packet` does not fit.
pub(super) fn append_packet(datagram: &mut Vec<u8>, delay: Duration, packet: &[u8]) -> bool {
    let has_room = datagram.len() + FRAME_HEADER_BYTES + packet.len() <= MAX_DATAGRAM_BYTES;
    if has_room {
        datagram.put_u32(delay.as_micros() as u32);
        datagram.put_u16(packet.len() as u16);
        datagram.put_slice(packet);
    }
    has_room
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
fn datagram_keeps_the_delays_and_packets_that_fit() {
    let (mut datagram, packet) = (Vec::new(), [7; 1500]);
    let packets = (0..).map(|index| {
        (
            Duration::from_micros(index * 999),
            &packet[index as usize..],
        )
    });
    let appended = Vec::from_iter(
        packets.take_while(|(delay, packet)| append_packet(&mut datagram, *delay, packet)),
    );
    assert_eq!(appended.len(), 21);
    assert_eq!(Vec::from_iter(iter_packets(&datagram)), appended);
    assert_eq!(iter_packets(&datagram[..datagram.len() - 1]).count(), 20);
}
