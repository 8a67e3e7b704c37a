//! The connections of one TCP link, which together deliver its packets in order.
//!
//! A new TCP connection sends 14 kB in its first round trip, and CUBIC carries 0.2 MB/s at 80 ms and
//! 1% loss. So a link stripes a transfer over auxiliary connections. `journal/tcp-links.md` has the
//! measurements, and `docs/protocol/reachability.md` the wire format.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Mutex, Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::MAX_PACKET_BYTES;
use crate::router::is_full_quic_packet;

/// In place of a packet's length: the number of the connection's next packet follows, as a u32.
const SEQUENCE_MARKER: u16 = 0x8000;
/// In place of a packet's length: the [`LinkToken`] of the link follows.
const TOKEN_MARKER: u16 = 0x8001;
/// The first two bytes of an auxiliary connection. The [`LinkToken`] of its link follows.
pub(super) const JOIN_MARKER: u16 = 0x8002;
const READ_BUFFER_BYTES: usize = 16 << 10;
/// A link closes if a packet waits this long for an earlier one.
const REORDERING_TIMEOUT: Duration = Duration::from_secs(4);
/// Auxiliary connections close after this long without a full QUIC packet in either direction.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// A random value by which an auxiliary connection names its link.
pub(super) type LinkToken = [u8; 16];

/// What the connections of a link deliver to its owner.
pub(super) trait BundleHandler {
    fn handle_packets(&self, packets: &[&[u8]]);
    fn handle_token(&self, token: LinkToken);
}

pub(super) enum Outgoing {
    Packet(Vec<u8>),
    Token(LinkToken),
}

struct BundleQueue {
    receiver: mpsc::Receiver<Outgoing>,
    next_number: u32,
}

pub(super) struct Bundle<Handler> {
    pub handler: Handler,
    /// The lock is fair, so the writable connections take turns.
    send_queue: Mutex<BundleQueue>,
    /// The number of the next packet to deliver.
    expected_number: watch::Sender<u32>,
    transferred_at: parking_lot::Mutex<Instant>,
    transfer_signal: Notify,
}

impl<Handler: BundleHandler> Bundle<Handler> {
    pub fn new(handler: Handler, receiver: mpsc::Receiver<Outgoing>) -> Self {
        Self {
            handler,
            send_queue: Mutex::new(BundleQueue {
                receiver,
                next_number: 0,
            }),
            expected_number: watch::Sender::new(0),
            transferred_at: Instant::now().into(),
            transfer_signal: Notify::new(),
        }
    }

    /// Records a packet of either direction.
    pub fn record_packet(&self, packet: &[u8]) {
        if is_full_quic_packet(packet) {
            *self.transferred_at.lock() = Instant::now();
            self.transfer_signal.notify_one();
        }
    }

    pub async fn wait_for_transfer(&self) {
        loop {
            self.transfer_signal.notified().await;
            if self.transferred_at.lock().elapsed() < TRANSFER_IDLE_TIMEOUT {
                return;
            }
        }
    }

    pub async fn wait_until_idle(&self) {
        loop {
            let idle_at = *self.transferred_at.lock() + TRANSFER_IDLE_TIMEOUT;
            if Instant::now() >= idle_at {
                return;
            }
            sleep_until(idle_at).await;
        }
    }

    /// Runs the link's first connection, from which `received` was already read, until it ends.
    pub async fn run_primary(
        &self,
        mut stream: TcpStream,
        received: &[u8],
        turn_bytes: usize,
    ) -> io::Result<()> {
        let (reader, writer) = stream.split();
        tokio::select! {
            result = self.receive_packets(reader, received) => result,
            result = self.send_packets(writer, turn_bytes, std::future::pending()) => result,
        }
    }

    /// Runs a further connection until the transfer ends. After an error the link lacks packets.
    pub async fn run_auxiliary(&self, mut stream: TcpStream, turn_bytes: usize) -> io::Result<()> {
        let (reader, writer) = stream.split();
        let sending = self.send_packets(writer, turn_bytes, self.wait_until_idle());
        tokio::try_join!(self.receive_packets(reader, &[]), sending).map(drop)
    }

    async fn receive_packets(&self, mut reader: ReadHalf<'_>, received: &[u8]) -> io::Result<()> {
        let (mut buffer, mut next_number) = (BytesMut::from(received), 0);
        let mut expected_numbers = self.expected_number.subscribe();
        loop {
            let (mut rest, mut packets) = (&buffer[..], Vec::new());
            while let Some(packet) = take_packet(&mut rest) {
                self.record_packet(packet);
                packets.push(packet);
            }
            if !packets.is_empty() {
                let turn = expected_numbers.wait_for(|number| *number == next_number);
                timeout(REORDERING_TIMEOUT, turn).await?.ok();
                self.handler.handle_packets(&packets);
                next_number = next_number.wrapping_add(packets.len() as u32);
                self.expected_number.send_replace(next_number);
            }
            let mut body = rest;
            let has_marker = match body.try_get_u16() {
                Ok(SEQUENCE_MARKER) => body.try_get_u32().map(|it| next_number = it).is_ok(),
                Ok(TOKEN_MARKER) => (body.try_get_u128())
                    .map(|token| self.handler.handle_token(token.to_be_bytes()))
                    .is_ok(),
                Ok(length) if usize::from(length) > MAX_PACKET_BYTES => {
                    return Err(io::ErrorKind::InvalidData.into());
                }
                _ => false,
            };
            buffer.advance(buffer.len() - if has_marker { body } else { rest }.len());
            if !has_marker {
                buffer.reserve(READ_BUFFER_BYTES - buffer.len());
                if reader.read_buf(&mut buffer).await? == 0 {
                    return Ok(());
                }
            }
        }
    }

    /// Sends in turns of about `turn_bytes`, until `end` completes or the queue is closed. A turn
    /// also ends when the socket is full.
    async fn send_packets(
        &self,
        mut writer: WriteHalf<'_>,
        turn_bytes: usize,
        end: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let (mut end, mut next_number) = (std::pin::pin!(end), 0);
        loop {
            let mut unsent = Vec::new();
            let turn = async {
                writer.writable().await?;
                let mut queue = self.send_queue.lock().await;
                let mut sent_bytes = 0;
                while sent_bytes < turn_bytes && unsent.is_empty() {
                    let mut item = queue.receiver.recv().await;
                    if item.is_none() {
                        return Err(io::ErrorKind::ConnectionAborted.into());
                    }
                    while let Some(outgoing) = item {
                        queue.append_item(&mut unsent, &mut next_number, outgoing);
                        let has_room = sent_bytes + unsent.len() < turn_bytes;
                        item = has_room.then(|| queue.receiver.try_recv().ok()).flatten();
                    }
                    sent_bytes += unsent.len();
                    // `write_all` reports any other error than a full socket again.
                    unsent.drain(..writer.try_write(&unsent).unwrap_or(0));
                }
                io::Result::Ok(())
            };
            tokio::select! {
                result = turn => result?,
                () = &mut end => return writer.shutdown().await,
            }
            writer.write_all(&unsent).await?;
        }
    }
}

impl BundleQueue {
    /// `next_number` is the number that the receiver gives to the connection's next packet.
    fn append_item(&mut self, bytes: &mut Vec<u8>, next_number: &mut u32, item: Outgoing) {
        match item {
            Outgoing::Token(token) => {
                bytes.put_u16(TOKEN_MARKER);
                bytes.put_slice(&token);
            }
            Outgoing::Packet(packet) => {
                if *next_number != self.next_number {
                    bytes.put_u16(SEQUENCE_MARKER);
                    bytes.put_u32(self.next_number);
                }
                bytes.put_u16(packet.len() as u16);
                bytes.put_slice(&packet);
                self.next_number = self.next_number.wrapping_add(1);
                *next_number = self.next_number;
            }
        }
    }
}

/// `None` at a marker, or if the packet is incomplete or too long.
fn take_packet<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, body) = bytes.split_first_chunk()?;
    let length = Some(usize::from(u16::from_be_bytes(*length)));
    let (packet, rest) = body.split_at_checked(length.filter(|it| *it <= MAX_PACKET_BYTES)?)?;
    *bytes = rest;
    Some(packet)
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::net::TcpListener;

    use super::*;

    impl BundleHandler for mpsc::UnboundedSender<Vec<u8>> {
        fn handle_packets(&self, packets: &[&[u8]]) {
            (packets.iter()).for_each(|packet| self.send(packet.to_vec()).unwrap());
        }

        fn handle_token(&self, _: LinkToken) {}
    }

    async fn connect_pair() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await;
        (client.unwrap(), listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn packets_of_several_connections_arrive_in_order() {
        let create_packet = |index: usize| vec![index as u8; index * 37 % (MAX_PACKET_BYTES + 1)];
        let packets = Vec::from_iter((0..5000).map(create_packet));
        let (handler, mut delivered) = mpsc::unbounded_channel();
        let ((sender, queue), (_sender, empty_queue)) = (mpsc::channel(64), mpsc::channel(1));
        let bundles = [queue, empty_queue].map(|queue| Bundle::new(handler.clone(), queue));
        let connections = try_join_all((0..4).map(async |_| {
            let (client, server) = connect_pair().await;
            tokio::try_join!(
                bundles[0].run_auxiliary(client, 3000),
                bundles[1].run_auxiliary(server, 3000)
            )
        }));
        let transfer = async {
            for packet in &packets {
                assert!(sender.send(Outgoing::Packet(packet.clone())).await.is_ok());
            }
            for packet in &packets {
                assert_eq!(delivered.recv().await.as_ref(), Some(packet));
            }
        };
        tokio::select! {
            result = connections => panic!("the connections ended: {result:?}"),
            () = transfer => {}
        }
    }

    #[tokio::test]
    async fn missing_or_oversized_packet_is_an_error() {
        let gap = [0x80, 0, 0, 0, 0, 1, 0, 1, 7];
        for (bytes, expected) in [
            (&gap[..], io::ErrorKind::TimedOut),
            (&[0x7f, 0xff], io::ErrorKind::InvalidData),
        ] {
            let (handler, delivered) = mpsc::unbounded_channel();
            let (_sender, queue) = mpsc::channel(1);
            let (bundle, (_client, mut server)) =
                (Bundle::new(handler, queue), connect_pair().await);
            tokio::time::pause();
            let result = bundle.receive_packets(server.split().0, bytes).await;
            tokio::time::resume();
            assert_eq!(result.unwrap_err().kind(), expected);
            assert!(delivered.is_empty());
        }
    }
}
