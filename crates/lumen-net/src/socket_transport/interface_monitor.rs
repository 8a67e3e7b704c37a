//! Notices changes of the machine's addresses with one system call. Listing them takes a dozen.

#[cfg(target_os = "linux")]
pub(super) struct InterfaceMonitor(Option<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl InterfaceMonitor {
    pub fn new() -> Self {
        use rustix::net::netlink::SocketAddrNetlink;
        use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with};

        let groups = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
        let address = SocketAddrNetlink::new(0, groups as u32);
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None).ok();
        Self(socket.filter(|socket| bind(socket, &address).is_ok()))
    }

    /// Whether an address may have changed since the previous call.
    pub fn poll_change(&self) -> bool {
        use rustix::io::{Errno, read};

        let Some(socket) = &self.0 else { return true };
        // A notice is truncated to the buffer. After an overflow, one read fails with `ENOBUFS`.
        let has_change = read(socket, &mut [0]) != Err(Errno::AGAIN);
        while has_change && read(socket, &mut [0]).is_ok() {}
        has_change
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) struct InterfaceMonitor;

#[cfg(not(target_os = "linux"))]
impl InterfaceMonitor {
    pub fn new() -> Self {
        Self
    }

    pub fn poll_change(&self) -> bool {
        true
    }
}
