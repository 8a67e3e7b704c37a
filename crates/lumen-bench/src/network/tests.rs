//! Checks with plain sockets that each kind of host behaves as its name says.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::{AddressPlan, Host, HostKind, ShapedNetwork};

/// How long a datagram that must not arrive is awaited.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns a public host and one of `kind`, or `None` on a machine that cannot emulate them.
fn create_hosts(kind: HostKind) -> Result<Option<[Host; 2]>> {
    let create_nat_host = || {
        let network = ShapedNetwork::start(AddressPlan::new(0, 1, 2)?, None)?;
        anyhow::Ok((network.add_host(1, kind, 0)?, network))
    };
    match create_nat_host() {
        Ok((host, network)) => Ok(Some([network.add_host(0, HostKind::Public, 0)?, host])),
        Err(error) => {
            // Unlike `eprintln!`, this is not captured by the test harness.
            writeln!(std::io::stderr(), "SKIPPED: a test needs root: {error:#}")?;
            Ok(None)
        }
    }
}

fn bind_socket(host: &Host) -> Result<(UdpSocket, SocketAddr)> {
    let socket = host
        .namespace
        .run_job(|| Ok(UdpSocket::bind("0.0.0.0:0")?))?;
    let address = (host.get_public_address(), socket.local_addr()?.port());
    Ok((socket, address.into()))
}

/// Returns the source address of the next datagram.
fn receive_datagram(socket: &UdpSocket, timeout: Duration) -> Result<SocketAddr> {
    socket.set_read_timeout(Some(timeout))?;
    Ok(socket.recv_from(&mut [0; 100])?.1)
}

#[test]
fn port_restricted_nat_keeps_one_port_and_admits_only_replies() -> Result<()> {
    let Some([public, host]) = create_hosts(HostKind::PortRestricted)? else {
        return Ok(());
    };
    let (socket, mapping) = bind_socket(&host)?;
    let [(first, first_address), (second, second_address)] =
        [bind_socket(&public)?, bind_socket(&public)?];
    let started_at = Instant::now();
    socket.send_to(&[0; 100], first_address)?;
    assert_eq!(receive_datagram(&first, DELIVERY_TIMEOUT)?, mapping);
    second.send_to(&[0; 10], mapping)?;
    first.send_to(&[0; 1], mapping)?;
    assert_eq!(receive_datagram(&socket, DELIVERY_TIMEOUT)?, first_address);
    assert!(started_at.elapsed() >= Duration::from_millis(80));
    assert_eq!(host.count_link_bytes(), 111);
    socket.send_to(&[], second_address)?;
    assert_eq!(receive_datagram(&second, DELIVERY_TIMEOUT)?, mapping);

    host.change_address()?;
    let new_mapping = (host.get_public_address(), mapping.port()).into();
    first.send_to(&[], mapping)?;
    first.send_to(&[], new_mapping)?;
    assert!(receive_datagram(&socket, SILENCE_TIMEOUT).is_err());
    socket.send_to(&[], first_address)?;
    assert_eq!(receive_datagram(&first, DELIVERY_TIMEOUT)?, new_mapping);
    Ok(())
}

#[test]
fn symmetric_nat_has_a_port_per_destination() -> Result<()> {
    let Some([public, host]) = create_hosts(HostKind::Symmetric)? else {
        return Ok(());
    };
    let (socket, _) = bind_socket(&host)?;
    let mut mappings = std::collections::BTreeSet::new();
    for _ in 0..3 {
        let (server, server_address) = bind_socket(&public)?;
        socket.send_to(&[], server_address)?;
        let mapping = receive_datagram(&server, DELIVERY_TIMEOUT)?;
        server.send_to(&[], mapping)?;
        assert_eq!(receive_datagram(&socket, DELIVERY_TIMEOUT)?, server_address);
        mappings.insert(mapping);
    }
    assert!(mappings.len() > 1);
    Ok(())
}

#[test]
fn host_without_udp_opens_tcp_connections() -> Result<()> {
    let Some([public, host]) = create_hosts(HostKind::NoUdp)? else {
        return Ok(());
    };
    let (server, server_address) = bind_socket(&public)?;
    bind_socket(&host)?.0.send_to(&[], server_address)?;
    assert!(receive_datagram(&server, SILENCE_TIMEOUT).is_err());

    let listener = (public.namespace).run_job(|| Ok(TcpListener::bind(server_address)?))?;
    let mut client = (host.namespace).run_job(|| Ok(TcpStream::connect(server_address)?))?;
    client.write_all(&[0; 100])?;
    let (mut stream, source) = listener.accept()?;
    stream.read_exact(&mut [0; 100])?;
    assert_eq!(source.ip(), host.get_public_address());
    assert!(host.count_link_bytes() >= 100);
    Ok(())
}
