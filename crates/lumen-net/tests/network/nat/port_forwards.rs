//! Servers behind a router that forwards their listen port.

use std::time::Duration;

use lumen_net::Reachability;
use tokio::time::sleep;

use crate::packet_network::{HostKind, LATENCY};

use super::{Fixture, SETTLING_TIME};

#[tokio::test(start_paused = true)]
async fn forwarded_port_is_advertised_although_outgoing_flows_get_other_ports() {
    let mut fixture = Fixture::create(3, Default::default()).await;
    let server = fixture.join_network(HostKind::SymmetricWithForward);
    sleep(SETTLING_TIME).await;
    let address = server.get_address();
    assert!(address.is_public);
    for other in fixture.public_peers.iter().cycle().take(300) {
        server.time_request(&other.get_address()).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(server.get_address(), address);
    }
    let client = fixture.join_network(HostKind::Symmetric);
    assert_eq!(client.time_request(&address).await, 2 * LATENCY);
}

#[tokio::test(start_paused = true)]
async fn server_is_public_at_its_new_ip_address_although_its_router_keeps_the_former_flows() {
    // A retransmission starts the fallback for its destination, and any other packet that for all.
    for attempt in [0, 2] {
        let mut fixture = Fixture::create(1, Default::default()).await;
        let other = fixture.public_peers[0].clone();
        let server = fixture.join_through(HostKind::PortRestricted, &[]);
        server.host.change_gateway(HostKind::Public);
        server.time_request(&other.get_address()).await;
        sleep(SETTLING_TIME).await;
        assert_eq!(server.get_reachability(), Reachability::Public);

        let expected_address = server.host.change_ip_without_flush();
        for _ in 0..10 {
            let address = other.get_address();
            (server.host)
                .with_router(|router, now| router.send_request(now, &address, attempt, &[]));
            sleep(Duration::from_secs(4)).await;
        }
        let address = server.get_address();
        assert!(address.is_public, "{address:?}");
        assert_eq!(
            address.socket_addresses[0], expected_address,
            "attempt = {attempt}"
        );
        let client = fixture.join_through(HostKind::Symmetric, &[]);
        assert_eq!(client.time_request(&address).await, 2 * LATENCY);
    }
}
