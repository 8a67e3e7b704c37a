//! The UDP socket, for IPv4 and IPv6.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::slice::Chunks;
use std::time::{Duration, Instant};

use noq::udp::{RecvMeta, Transmit, UdpSocketState};
use parking_lot::Mutex;
use rustix::io::Errno;
#[cfg(target_os = "linux")]
use rustix::net::sockopt;
use socket2::{Domain, Socket, Type};

use super::interface_monitor::InterfaceMonitor;
use super::readiness::RegisteredSocket;
use super::source_addresses::SourceAddresses;

/// The operating system may grant less.
const BUFFER_BYTES: usize = 4 << 20;
/// The most that the kernel coalesces.
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

/// Creates a socket. Either wildcard address stands for both IP versions, where the machine has them.
pub(super) fn bind_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let (socket, ip) = match address.ip() {
        ip if !ip.is_unspecified() => {
            let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
            (socket, ip)
        }
        _ => match Socket::new(Domain::IPV6, socket_type, None) {
            Ok(socket) if socket.set_only_v6(false).is_ok() => {
                (socket, Ipv6Addr::UNSPECIFIED.into())
            }
            _ => {
                let socket = Socket::new(Domain::IPV4, socket_type, None)?;
                (socket, Ipv4Addr::UNSPECIFIED.into())
            }
        },
    };
    // The closed connections of a previous process must not keep the port.
    socket.set_reuse_address(cfg!(unix) && socket_type == Type::STREAM)?;
    socket.set_nonblocking(true)?;
    let mut address = address;
    address.set_ip(ip);
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Removes the IPv6 form that a dual-stack socket gives to an IPv4 address.
pub(super) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

/// The control buffer of `UdpSocketState` has room for a timestamp only without the ECN bits, which are unused.
#[cfg(target_os = "linux")]
fn enable_receive_timestamps(socket: &Socket) {
    use std::os::fd::AsRawFd;

    sockopt::set_ip_recvtos(socket, false).ok();
    sockopt::set_ipv6_recvtclass(socket, false).ok();
    let (is_enabled, length) = (libc::c_int::from(true), size_of::<libc::c_int>() as _);
    let value = (&raw const is_enabled).cast();
    // SAFETY: `value` points to `length` bytes, which the kernel only reads.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_TIMESTAMPNS,
            value,
            length,
        )
    };
}

/// The time since the kernel's `timestamp`. It is read from the kernel too, because the C library's
/// clock can be shifted for one process.
#[cfg(target_os = "linux")]
fn compute_age(timestamp: Duration) -> Option<Duration> {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    Duration::try_from(now).ok()?.checked_sub(timestamp)
}

#[cfg(not(target_os = "linux"))]
fn compute_age(_timestamp: Duration) -> Option<Duration> {
    None
}

/// Datagrams of one source.
pub(super) struct ReceivedSegments<'a> {
    pub source: SocketAddr,
    pub packets: Chunks<'a, u8>,
    /// How long they have waited in the socket; zero where the operating system does not report that.
    pub delay: Duration,
}

pub(super) struct UdpPort {
    socket: RegisteredSocket,
    state: UdpSocketState,
    pub bound_address: SocketAddr,
    public_ip: Option<IpAddr>,
    interface_monitor: InterfaceMonitor,
    source_addresses: Mutex<SourceAddresses>,
}

impl UdpPort {
    pub fn bind(address: SocketAddr, public_ip: Option<IpAddr>) -> io::Result<Self> {
        let socket = bind_socket(address, Type::DGRAM)?;
        socket.set_recv_buffer_size(BUFFER_BYTES).ok();
        socket.set_send_buffer_size(BUFFER_BYTES).ok();
        let state = UdpSocketState::new((&socket).into())?;
        // QUIC needs 1,200 B, which an IPv4 path need not carry whole. `UdpSocketState` forbids
        // fragmentation for the sake of MTU discovery, which is disabled. Where the option is
        // refused, the router fragments.
        #[cfg(target_os = "linux")]
        sockopt::set_ip_mtu_discover(&socket, sockopt::Ipv4PathMtuDiscovery::DONT).ok();
        #[cfg(target_os = "linux")]
        enable_receive_timestamps(&socket);
        Ok(Self {
            bound_address: (socket.local_addr()?.as_socket()).ok_or(io::ErrorKind::InvalidInput)?,
            socket: RegisteredSocket::new(socket)?,
            state,
            public_ip,
            interface_monitor: InterfaceMonitor::new(),
            source_addresses: Mutex::new(SourceAddresses::new()),
        })
    }

    /// Whether [`Self::list_local_addresses`] may have changed since the previous call.
    pub fn poll_address_change(&self) -> bool {
        self.bound_address.ip().is_unspecified() && self.interface_monitor.poll_change()
    }

    /// The addresses at which the socket receives.
    pub fn list_local_addresses(&self) -> Vec<SocketAddr> {
        let mut addresses = match self.bound_address.ip().is_unspecified() {
            true => self.list_interface_addresses(),
            false => vec![self.bound_address],
        };
        if let Some(ip) = self.public_ip {
            addresses.retain(|address| address.ip() != ip);
            addresses.insert(0, (ip, self.bound_address.port()).into());
        }
        addresses
    }

    /// Has the loopback address only if there is no other IPv4 address.
    fn list_interface_addresses(&self) -> Vec<SocketAddr> {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
        let mut ips = Vec::from_iter(
            interfaces
                .filter(|interface| !interface.is_loopback() && !interface.is_link_local())
                .map(|interface| interface.ip())
                .filter(|ip| ip.is_ipv4() || self.bound_address.is_ipv6()),
        );
        // On a machine with many virtual interfaces, truncation must not drop a public address.
        ips.sort_by_key(|ip| match ip {
            IpAddr::V4(ip) => (ip.is_private(), false),
            IpAddr::V6(ip) => (ip.is_unique_local(), true),
        });
        if !ips.iter().any(IpAddr::is_ipv4) {
            ips.push(Ipv4Addr::LOCALHOST.into());
        }
        let port = self.bound_address.port();
        ips.into_iter().map(|ip| (ip, port).into()).collect()
    }

    pub fn get_max_segment_count(&self) -> NonZero<usize> {
        self.state.max_gso_segments()
    }

    fn convert_destination(&self, mut destination: SocketAddr) -> SocketAddr {
        if let (IpAddr::V4(ip), true) = (destination.ip(), self.bound_address.is_ipv6()) {
            destination.set_ip(ip.to_ipv6_mapped().into());
        }
        destination
    }

    /// Sends `contents` as datagrams of `segment_size`, or else as one.
    pub fn send_segments(
        &self,
        destination: SocketAddr,
        contents: &[u8],
        segment_size: Option<usize>,
    ) -> io::Result<()> {
        let transmit = Transmit {
            destination: self.convert_destination(destination),
            ecn: None,
            contents,
            segment_size,
            src_ip: (self.source_addresses.lock()).select_ip(Instant::now(), destination),
        };
        let result = self.state.try_send((&self.socket.0).into(), &transmit);
        match &result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            // Segmentation offload refuses segments that need fragmentation.
            Err(error)
                if matches!(
                    Errno::from_io_error(error),
                    Some(Errno::MSGSIZE | Errno::INVAL)
                ) && segment_size.is_some() =>
            {
                return (contents.chunks(segment_size.unwrap_or(contents.len())))
                    .try_for_each(|segment| self.send_segments(destination, segment, None));
            }
            // The machine may have lost that address.
            Err(_) => self.source_addresses.lock().remove_remote(destination),
            Ok(()) => {}
        }
        result
    }

    pub async fn wait_until_writable(&self) {
        self.socket.wait_until_writable().await;
    }

    /// Sends one datagram from a new port.
    pub fn send_from_new_port(&self, destination: SocketAddr, packet: &[u8]) -> io::Result<()> {
        let socket = bind_socket((self.bound_address.ip(), 0).into(), Type::DGRAM)?;
        let destination = self.convert_destination(destination);
        socket.send_to(packet, &destination.into()).map(drop)
    }

    /// Passes all arriving datagrams to `handle_segments`. Never returns.
    pub async fn receive_segments(&self, mut handle_segments: impl FnMut(ReceivedSegments<'_>)) {
        let mut buffer = vec![0; 2 * RECEIVE_BUFFER_BYTES];
        let (first, second) = buffer.split_at_mut(RECEIVE_BUFFER_BYTES);
        let mut buffers = [IoSliceMut::new(first), IoSliceMut::new(second)];
        let mut batch = [RecvMeta::default(); 2];
        loop {
            let mut count = 0;
            let receive = || {
                count = (self.state).recv((&self.socket.0).into(), &mut buffers, &mut batch)?;
                // `recvmmsg` leaves a buffer unused only if the socket is empty. Clearing the
                // readiness then saves the call that would find it so.
                match cfg!(target_os = "linux") && count < batch.len() {
                    true => Err(io::ErrorKind::WouldBlock.into()),
                    false => Ok(()),
                }
            };
            // An error reports the failure of an earlier datagram, not of the socket.
            self.socket.receive_when_readable(receive).await;
            for (metadata, buffer) in batch[..count].iter().zip(&buffers) {
                let source = canonicalize_address(metadata.addr);
                if let (Some(ip), true) =
                    (metadata.dst_ip, self.bound_address.ip().is_unspecified())
                {
                    self.source_addresses.lock().record_arrival(source, ip);
                }
                handle_segments(ReceivedSegments {
                    source,
                    packets: buffer[..metadata.len].chunks(metadata.stride.max(1)),
                    delay: metadata.timestamp.and_then(compute_age).unwrap_or_default(),
                });
            }
        }
    }
}
