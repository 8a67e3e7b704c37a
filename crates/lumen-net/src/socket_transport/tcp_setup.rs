//! The setup of one TCP connection: its socket options, and how an auxiliary one joins its link.

use std::io;
use std::net::SocketAddr;

use socket2::Type;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

use super::tcp_bundle::{JOIN_MARKER, LinkToken};
use super::udp::bind_socket;

const LISTEN_BACKLOG: i32 = 256;
/// A new connection recovers from an outage sooner than TCP's exponential backoff.
/// On Linux, a connection closes if sent bytes stay unacknowledged for this long.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(4);
/// The TCP payload of an IPv4 packet of 1,200 bytes. A path may drop larger ones without an ICMP error.
pub(super) const PRIMARY_SEGMENT_BYTES: usize = 1160;
/// The same for 576 bytes, once a link has failed. A view then exceeds TCP's initial window.
pub(super) const MIN_SEGMENT_BYTES: usize = 536;
/// The same for 1,500 bytes. Auxiliary connections carry packets only after such a segment has passed.
pub(super) const AUXILIARY_SEGMENT_BYTES: usize = 1460;
/// Two turns fit in TCP's initial window.
pub(super) const SEGMENTS_PER_TURN: usize = 4;

pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bind_socket(address, Type::STREAM)?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

/// When an auxiliary connection may carry packets. It is the first byte of the padding.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum JoinKind {
    /// Has the segment size of the primary connection, and so can already carry the first response.
    Immediate,
    /// Exchanges a full segment.
    Probe,
    /// Waits for the probe.
    AfterProbe,
}

/// The dialer's part of the setup of an auxiliary connection. The probe sets `has_full_mtu`.
pub(super) async fn request_join(
    mut stream: TcpStream,
    token: LinkToken,
    kind: JoinKind,
    has_full_mtu: &watch::Sender<bool>,
) -> io::Result<TcpStream> {
    let is_probe = kind == JoinKind::Probe;
    let mut padding = vec![kind as u8; if is_probe { AUXILIARY_SEGMENT_BYTES } else { 1 }];
    let length = (padding.len() as u16).to_be_bytes();
    let request = [&JOIN_MARKER.to_be_bytes()[..], &token, &length, &padding].concat();
    stream.write_all(&request).await?;
    stream.read_exact(&mut padding).await?;
    if is_probe {
        has_full_mtu.send_replace(true);
    }
    if kind != JoinKind::Immediate {
        has_full_mtu.subscribe().wait_for(|it| *it).await.ok();
        stream.write_u8(0).await?;
    }
    Ok(stream)
}

/// Echoes the padding that follows the token, and waits for the dialer's confirmation if one follows.
pub(super) async fn accept_join(mut stream: TcpStream) -> io::Result<TcpStream> {
    let (mut buffer, length) = ([0; AUXILIARY_SEGMENT_BYTES], stream.read_u16().await?);
    let padding = (buffer.get_mut(..length.into())).ok_or(io::ErrorKind::InvalidData)?;
    stream.read_exact(padding).await?;
    stream.write_all(padding).await?;
    if padding != [JoinKind::Immediate as u8] {
        stream.read_u8().await?;
    }
    Ok(stream)
}

pub(super) fn configure_stream(stream: &TcpStream) {
    stream.set_nodelay(true).ok();
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        (socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))).ok();
        // Packets then wait in the link's queue, from which the first free connection takes them.
        (socket.set_tcp_notsent_lowat((SEGMENTS_PER_TURN * AUXILIARY_SEGMENT_BYTES) as u32)).ok();
        // Unlike CUBIC, it keeps its rate under random loss. The system may lack it.
        socket.set_tcp_congestion(b"bbr").ok();
    }
}

/// Dials from the IP address that the peer listens on. On Linux, the handshake applies `segment_bytes`
/// to both directions.
pub(super) async fn connect_stream(
    bound_address: SocketAddr,
    address: SocketAddr,
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))] segment_bytes: usize,
) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    if !bound_address.ip().is_unspecified() {
        socket.bind((bound_address.ip(), 0).into())?;
    }
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_mss(segment_bytes as u32)?;
    let stream = socket.connect(address).await?;
    configure_stream(&stream);
    Ok(stream)
}

#[tokio::test]
async fn only_an_immediate_connection_is_accepted_before_the_probe_has_passed() {
    for kind in [JoinKind::Immediate, JoinKind::AfterProbe] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (mut server, _) = listener.accept().await.unwrap();
        let has_full_mtu = watch::Sender::new(false);
        let mut joining = std::pin::pin!(async {
            let accept = async {
                server
                    .read_exact(&mut [0; 2 + size_of::<LinkToken>()])
                    .await?;
                accept_join(server).await
            };
            let request = request_join(client.unwrap(), LinkToken::default(), kind, &has_full_mtu);
            tokio::try_join!(request, accept).is_ok()
        });
        if kind == JoinKind::AfterProbe {
            let delay = std::time::Duration::from_millis(50);
            assert!(tokio::time::timeout(delay, &mut joining).await.is_err());
            has_full_mtu.send_replace(true);
        }
        assert!(joining.await);
    }
}
