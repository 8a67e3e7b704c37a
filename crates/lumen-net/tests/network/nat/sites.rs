//! Peers with routed addresses behind the firewall of one site, and paths that lack UDP.

use std::time::Duration;

use lumen_net::{Link, Reachability, Route};
use tokio::time::sleep;

use crate::packet_network::{HostKind, HostOptions, LATENCY};

use super::{FULL_SETTLING_TIME, Fixture, Peer, SETTLING_TIME, create_pair};

const SITE_SUBNET: [u8; 3] = [203, 0, 113];

fn create_options(kind: HostKind, subnet: [u8; 3]) -> HostOptions {
    HostOptions {
        kind,
        subnet: Some(subnet),
        ..Default::default()
    }
}

/// Two public servers, and workstations that have contacted them and each other.
async fn create_site(workstation_count: usize) -> (Fixture, Vec<Peer>) {
    let mut fixture = Fixture::create(2, create_options(HostKind::Public, SITE_SUBNET)).await;
    let (servers, options) = (
        fixture.public_peers.clone(),
        create_options(HostKind::SiteFirewall, SITE_SUBNET),
    );
    let workstations = Vec::from_iter(
        (0..workstation_count).map(|_| fixture.join_with_options(options, &servers)),
    );
    sleep(SETTLING_TIME).await;
    exchange_requests(&workstations, &workstations).await;
    for workstation in &workstations {
        assert_eq!(workstation.get_reachability(), Reachability::Public);
    }
    (fixture, workstations)
}

async fn exchange_requests(clients: &[Peer], servers: &[Peer]) {
    for client in clients {
        for server in servers
            .iter()
            .filter(|peer| peer.host.peer_id != client.host.peer_id)
        {
            client.time_request(&server.get_address()).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn workstations_are_public_only_until_they_know_a_peer_outside_their_firewall() {
    for outside_subnet in [[203, 0, 114], [198, 18, 0]] {
        let (mut fixture, workstations) = create_site(6).await;
        let servers = fixture.public_peers.clone();
        let options = create_options(HostKind::PortRestricted, outside_subnet);
        let outsiders = [fixture.join_with_options(options, &servers)];
        sleep(SETTLING_TIME).await;
        // The outsider can then delegate its dial-backs only to peers inside the firewall.
        exchange_requests(&workstations, &outsiders).await;
        sleep(SETTLING_TIME).await;
        // Later checks must not pass either, although all traffic stays within the site.
        for _ in 0..100 {
            for workstation in &workstations {
                assert_eq!(workstation.get_reachability(), Reachability::BehindNat);
            }
            exchange_requests(&workstations, &workstations).await;
            sleep(Duration::from_secs(10)).await;
        }
        assert!(servers.iter().all(|server| server.get_address().is_public));
        let options = create_options(HostKind::Symmetric, outside_subnet);
        exchange_requests(
            &[fixture.join_with_options(options, &servers)],
            &workstations,
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn server_keeps_its_address_while_a_farther_peer_checks_it() {
    let (mut fixture, _) = create_site(2).await;
    let server = fixture.public_peers[0].clone();
    let address = server.get_address();
    fixture.join_network(HostKind::Symmetric);
    for _ in 0..250 {
        sleep(LATENCY).await;
        assert_eq!(server.get_address(), address);
    }
}

#[tokio::test(start_paused = true)]
async fn workstation_falls_back_to_tcp_although_udp_works_within_its_site() {
    let (mut fixture, workstations) = create_site(1).await;
    let (workstation, servers) = (workstations[0].clone(), fixture.public_peers.clone());
    let workstation_address = workstation.get_address().socket_addresses[0];
    let server_addresses = Vec::from_iter(servers.iter().map(Peer::get_address));
    let workstation_id = workstation.host.peer_id;
    fixture.switch.packets.set_filter(move |_, sent| {
        let (Link::Udp(destination) | Link::SecondaryUdp(destination)) = sent.transmit.link else {
            return Some(Duration::ZERO);
        };
        let has_server = (server_addresses.iter()).any(|server| {
            server.peer_id == sent.sender_id || server.socket_addresses[0] == destination
        });
        (has_server || (sent.sender_id != workstation_id && destination != workstation_address))
            .then_some(Duration::ZERO)
    });
    let outsiders = [HostKind::Public; 3].map(|kind| fixture.join_through(kind, &servers));
    sleep(SETTLING_TIME).await;
    for (outsider, max_duration) in outsiders
        .iter()
        .zip([50, 4, 4].map(|count| count * LATENCY))
    {
        exchange_requests(&workstations, &servers).await;
        let duration = workstation.time_request(&outsider.get_address()).await;
        assert!(duration <= max_duration, "{duration:?}");
    }
    sleep(SETTLING_TIME).await;
    assert_eq!(workstation.get_reachability(), Reachability::TcpOnly);
    exchange_requests(
        &[fixture.join_through(HostKind::Symmetric, &servers)],
        &workstations,
    )
    .await;

    fixture
        .switch
        .packets
        .set_filter(|_, _| Some(Duration::ZERO));
    sleep(Duration::from_secs(60)).await;
    exchange_requests(&workstations, &outsiders).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(workstation.get_reachability(), Reachability::BehindNat);
}

#[tokio::test(start_paused = true)]
async fn only_the_destination_without_udp_is_reached_over_tcp_and_only_until_udp_returns() {
    let (fixture, [client, server]) =
        create_pair([HostKind::PortRestricted, HostKind::Public]).await;
    let blocked_path = (
        client.host.peer_id,
        Link::Udp(server.get_address().socket_addresses[0]),
    );
    fixture.switch.packets.set_filter(move |_, sent| {
        ((sent.sender_id, sent.transmit.link) != blocked_path).then_some(Duration::ZERO)
    });
    let uses_udp = |other| matches!(client.get_route(other), Some(Route::Direct(Link::Udp(_))));
    assert!(client.time_request(&server.get_address()).await < Duration::from_secs(2));
    assert_eq!(
        client.time_request(&server.get_address()).await,
        2 * LATENCY
    );
    client
        .time_request(&fixture.public_peers[3].get_address())
        .await;
    assert!(!uses_udp(&server) && uses_udp(&fixture.public_peers[3]));
    assert_eq!(client.get_reachability(), Reachability::BehindNat);

    fixture
        .switch
        .packets
        .set_filter(|_, _| Some(Duration::ZERO));
    for _ in 0..5 {
        sleep(Duration::from_secs(2)).await;
        client.time_request(&server.get_address()).await;
    }
    assert!(uses_udp(&server));
}

#[tokio::test(start_paused = true)]
async fn settled_public_peers_open_no_connection() {
    let fixture = Fixture::create(4, Default::default()).await;
    let initial_count = fixture.switch.packets.list_packets().len();
    sleep(2 * FULL_SETTLING_TIME).await;
    let packets = fixture
        .switch
        .packets
        .list_packets()
        .split_off(initial_count);
    assert!(!packets.is_empty());
    assert!(!(packets.iter()).any(|sent| matches!(sent.transmit.link, Link::TcpOutgoing(_))));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the workstation takes itself for public")]
async fn known_issue_workstation_stays_public_if_no_outside_peer_reaches_it_directly() {
    let (mut fixture, workstations) = create_site(1).await;
    let outsiders = [fixture.join_network(HostKind::Symmetric)];
    for _ in 0..70 {
        sleep(Duration::from_secs(10)).await;
        exchange_requests(&workstations, &outsiders).await;
    }
    assert_ne!(
        workstations[0].get_reachability(),
        Reachability::Public,
        "the workstation takes itself for public"
    );
}
