//! A UDP proxy with rate limits, tail-drop queues, delay and random loss.
//!
//! The receiver is on IPv6 and the sources are on IPv4, so there is no route around the proxy.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const MAX_QUEUE_DELAY: Duration = Duration::from_millis(80);
const MAX_PACKETS_IN_FLIGHT: usize = 65_536;
const IP_AND_UDP_HEADER_BYTES: usize = 28;

struct Packet {
    bytes: Vec<u8>,
    /// A socket that is connected to the destination.
    socket: Arc<UdpSocket>,
    arrives_at: Instant,
}

/// The input of one direction of a link.
#[derive(Clone)]
pub struct Link(mpsc::Sender<Packet>);

impl Link {
    /// Packets that leave the link enter `next_link`, or else reach their destination.
    pub fn start(
        tasks: &mut JoinSet<()>,
        megabits_per_second: f64,
        delay: Duration,
        next_link: Option<Link>,
    ) -> Self {
        let (input, mut arrivals) = mpsc::channel::<Packet>(MAX_PACKETS_IN_FLIGHT);
        let (wire, mut departures) = mpsc::channel::<Packet>(MAX_PACKETS_IN_FLIGHT);
        tasks.spawn(async move {
            let mut idle_at = Instant::now();
            while let Some(mut packet) = arrivals.recv().await {
                if idle_at < packet.arrives_at + MAX_QUEUE_DELAY {
                    let bit_count = 8 * (packet.bytes.len() + IP_AND_UDP_HEADER_BYTES);
                    idle_at = idle_at.max(packet.arrives_at)
                        + Duration::from_secs_f64(bit_count as f64 / megabits_per_second / 1e6);
                    packet.arrives_at = idle_at + delay;
                    wire.send(packet).await.ok();
                }
            }
        });
        tasks.spawn(async move {
            while let Some(packet) = departures.recv().await {
                sleep_until(packet.arrives_at).await;
                match &next_link {
                    Some(link) => drop(link.0.send(packet).await),
                    None => drop(packet.socket.send(&packet.bytes).await),
                }
            }
        });
        Self(input)
    }
}

/// Connects a receiver and a source, each given with the link that its packets enter. Returns the
/// address at which the receiver reaches the source.
pub async fn start_proxy(
    tasks: &mut JoinSet<()>,
    receiver: (SocketAddr, Link),
    source: (SocketAddr, Link),
    loss_probability: f64,
) -> std::io::Result<SocketAddr> {
    let sockets = [
        Arc::new(UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)).await?),
        Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?),
    ];
    for (side, (address, link)) in [receiver, source].into_iter().enumerate() {
        let (input, output) = (sockets[side].clone(), sockets[1 - side].clone());
        socket2::SockRef::from(&input).set_recv_buffer_size(4 << 20)?;
        input.connect(address).await?;
        tasks.spawn(async move {
            let mut buffer = [0; 1500];
            while let Ok(length) = input.recv(&mut buffer).await {
                if !rand::random_bool(loss_probability) {
                    let packet = Packet {
                        bytes: buffer[..length].into(),
                        socket: output.clone(),
                        arrives_at: Instant::now(),
                    };
                    link.0.send(packet).await.ok();
                }
            }
        });
    }
    sockets[0].local_addr()
}
