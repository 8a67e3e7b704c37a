//! The registration of the UDP socket with the runtime.
//!
//! A socket that is registered for writing wakes the process whenever a datagram has left. So on Unix,
//! it is registered for that only while its send buffer is full.

use std::future::poll_fn;
use std::io;

use socket2::Socket;
use tokio::io::Interest;
#[cfg(unix)]
use tokio::io::unix::AsyncFd;

#[cfg(unix)]
pub(super) struct RegisteredSocket(pub AsyncFd<Socket>);

#[cfg(unix)]
fn register_socket(socket: Socket, interest: Interest) -> io::Result<AsyncFd<Socket>> {
    // SAFETY: `socket` owns its descriptor, and is never replaced.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

#[cfg(unix)]
impl RegisteredSocket {
    pub fn new(socket: Socket) -> io::Result<Self> {
        register_socket(socket, Interest::READABLE).map(Self)
    }

    /// Calls `receive` once the socket is readable. After `WouldBlock`, the next call waits for a new datagram.
    pub async fn receive_when_readable(&self, receive: impl FnOnce() -> io::Result<()>) {
        if let Ok(mut readiness) = poll_fn(|context| self.0.poll_read_ready(context)).await {
            readiness.try_io(|_| receive()).ok();
        }
    }

    pub async fn wait_until_writable(&self) {
        let register = |socket| register_socket(socket, Interest::WRITABLE);
        match self.0.get_ref().try_clone().and_then(register) {
            Ok(socket) => drop(socket.writable().await),
            // The process has no free descriptor.
            Err(_) => tokio::time::sleep(std::time::Duration::from_millis(1)).await,
        }
    }
}

#[cfg(not(unix))]
pub(super) struct RegisteredSocket(pub tokio::net::UdpSocket);

#[cfg(not(unix))]
impl RegisteredSocket {
    pub fn new(socket: Socket) -> io::Result<Self> {
        tokio::net::UdpSocket::from_std(socket.into()).map(Self)
    }

    pub async fn receive_when_readable(&self, receive: impl FnOnce() -> io::Result<()>) {
        poll_fn(|context| self.0.poll_recv_ready(context))
            .await
            .ok();
        self.0.try_io(Interest::READABLE, receive).ok();
    }

    /// Call it only after a send has failed with `WouldBlock`.
    pub async fn wait_until_writable(&self) {
        let clear_readiness = || Err::<(), _>(io::ErrorKind::WouldBlock.into());
        self.0.try_io(Interest::WRITABLE, clear_readiness).ok();
        self.0.writable().await.ok();
    }
}

#[tokio::test]
async fn socket_with_an_empty_send_buffer_is_writable_repeatedly() -> io::Result<()> {
    let address = (std::net::Ipv4Addr::LOCALHOST, 0).into();
    let socket = RegisteredSocket::new(super::udp::bind_socket(address, socket2::Type::DGRAM)?)?;
    for _ in 0..2 {
        tokio::time::timeout(
            std::time::Duration::from_secs(60),
            socket.wait_until_writable(),
        )
        .await?;
    }
    Ok(())
}
