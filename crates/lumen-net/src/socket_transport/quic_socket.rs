//! The socket that QUIC sees. Each peer has one constant virtual address, whatever its route.

use std::fmt;
use std::io::{self, IoSliceMut};
use std::net::{Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use noq::udp::{RecvMeta, Transmit};
use noq::{AsyncUdpSocket, UdpSender};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::driver::{QuicSegments, RouterDriver};
use crate::ShortPeerId;

/// A unique local /64, whose interface identifiers are short IDs.
const VIRTUAL_PREFIX: [u8; 8] = *b"\xfdlumen\0\0";
const VIRTUAL_PORT: u16 = 1;
/// QUIC reserves a buffer of 1,472 bytes for each, which together hold any [`QuicSegments`].
const MAX_RECEIVE_SEGMENTS: NonZero<usize> = NonZero::new(64).unwrap();

pub(super) fn get_virtual_address(peer: impl Into<ShortPeerId>) -> SocketAddr {
    let octets = [VIRTUAL_PREFIX, peer.into().0];
    let ip = Ipv6Addr::from(std::array::from_fn::<u8, 16, _>(|index| {
        octets.as_flattened()[index]
    }));
    (ip, VIRTUAL_PORT).into()
}

fn get_short_id(address: SocketAddr) -> Option<ShortPeerId> {
    match address {
        SocketAddr::V6(address) => Some(ShortPeerId(*address.ip().octets().last_chunk()?)),
        SocketAddr::V4(_) => None,
    }
}

pub(super) struct QuicSocket {
    pub driver: Arc<RouterDriver>,
    pub segments: mpsc::Receiver<QuicSegments>,
}

impl fmt::Debug for QuicSocket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("QuicSocket")
    }
}

impl AsyncUdpSocket for QuicSocket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(QuicSender {
            driver: self.driver.clone(),
            writability: Mutex::default(),
        })
    }

    fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut count = 0;
        for (buffer, metadata) in buffers.iter_mut().zip(metadata) {
            let Poll::Ready(Some(segments)) = self.segments.poll_recv(context) else {
                break;
            };
            let length = segments.bytes.len().min(buffer.len());
            buffer[..length].copy_from_slice(&segments.bytes[..length]);
            *metadata = RecvMeta::default();
            metadata.addr = get_virtual_address(segments.sender_id);
            (metadata.len, metadata.stride) = (length, segments.stride);
            count += 1;
        }
        match count {
            0 => Poll::Pending,
            _ => Poll::Ready(Ok(count)),
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok((Ipv6Addr::UNSPECIFIED, VIRTUAL_PORT).into())
    }

    fn max_receive_segments(&self) -> NonZero<usize> {
        MAX_RECEIVE_SEGMENTS
    }
}

struct QuicSender {
    driver: Arc<RouterDriver>,
    /// Set while the send buffer is full. The lock only makes the future `Sync`.
    writability: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl fmt::Debug for QuicSender {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("QuicSender")
    }
}

impl UdpSender for QuicSender {
    /// Any failure counts as a lost packet.
    fn poll_send(
        self: Pin<&mut Self>,
        transmit: &Transmit<'_>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let (contents, segment_size) = (transmit.contents, transmit.segment_size);
        loop {
            if let Some(writability) = this.writability.get_mut() {
                ready!(writability.as_mut().poll(context));
                *this.writability.get_mut() = None;
            }
            let packets = contents.chunks(segment_size.unwrap_or(contents.len()).max(1));
            let destination = get_short_id(transmit.destination).and_then(|receiver| {
                (this.driver).with_router(|router, now| router.send_quic(now, receiver, packets))
            });
            let Some((destination, udp)) = destination.zip(this.driver.get_udp_port()) else {
                return Poll::Ready(Ok(()));
            };
            match udp.send_segments(destination, contents, segment_size) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let writability = async move { udp.wait_until_writable().await };
                    *this.writability.get_mut() = Some(Box::pin(writability));
                    continue;
                }
                Err(_) => {}
                Ok(()) => this.driver.count_sent_bytes(contents.len()),
            }
            return Poll::Ready(Ok(()));
        }
    }

    fn max_transmit_segments(&self) -> NonZero<usize> {
        (self.driver.get_udp_port())
            .map_or(NonZero::<usize>::MIN, |udp| udp.get_max_segment_count())
    }
}
