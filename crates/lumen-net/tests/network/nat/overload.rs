//! The router's own packets while answers are late or lost.

use std::time::Duration;

use lumen_net::Link;
use tokio::time::sleep;

use crate::packet_network::{HostKind, SentPacket};

use super::{Fixture, Peer, create_pair, is_ping};

/// The packets from `sender` to the advertised socket of `receiver`.
fn list_direct_packets(fixture: &Fixture, [sender, receiver]: [&Peer; 2]) -> Vec<SentPacket> {
    let link = Link::Udp(receiver.get_address().socket_addresses[0]);
    let mut packets = fixture.switch.packets.list_packets();
    packets.retain(|sent| sent.sender_id == sender.host.peer_id && sent.transmit.link == link);
    packets
}

#[tokio::test(start_paused = true)]
async fn late_pong_causes_no_ping() {
    let (fixture, [client, server]) = create_pair([HostKind::Public; 2]).await;
    (fixture.switch.packets).set_filter(|_, _| Some(Duration::from_secs(30)));
    let address = server.get_address();
    (client.host).with_router(|router, now| router.prepare_dial(now, &address));
    sleep(Duration::from_secs(500)).await;
    // A ping, a pong with a ping, and a pong.
    let counts = [[&client, &server], [&server, &client]]
        .map(|pair| list_direct_packets(&fixture, pair).len());
    assert_eq!(counts, [2, 1]);
}

#[tokio::test(start_paused = true)]
async fn unanswered_challenges_and_requests_for_the_own_address_back_off() {
    let (fixture, [client, server]) = create_pair([HostKind::Public; 2]).await;
    let (address, client_id) = (server.get_address(), client.host.peer_id);
    (fixture.switch.packets)
        .set_filter(move |_, sent| (sent.sender_id == client_id).then_some(Duration::ZERO));
    for _ in 0..600 {
        (client.host).with_router(|router, now| router.send_notification(now, &address, &[]));
        server.host.send_quic(client_id, &[0x40; 1200]);
        sleep(Duration::from_millis(100)).await;
    }
    let packets = list_direct_packets(&fixture, [&server, &client]);
    let ping_count = packets.iter().filter(|sent| is_ping(sent)).count();
    assert!((5..=25).contains(&ping_count), "{ping_count}");
}

#[tokio::test(start_paused = true)]
async fn registrations_at_slow_introducers_are_not_retransmitted() {
    let (fixture, [peer, _]) = create_pair([HostKind::PortRestricted; 2]).await;
    (fixture.switch.packets).set_filter(|_, _| Some(Duration::from_millis(700)));
    sleep(super::FULL_SETTLING_TIME).await;
    let initial_count = fixture.switch.packets.list_packets().len();
    sleep(Duration::from_secs(50)).await;
    let packets = fixture
        .switch
        .packets
        .list_packets()
        .split_off(initial_count);
    let pings =
        (packets.iter()).filter(|sent| sent.sender_id == peer.host.peer_id && is_ping(sent));
    let ping_count = pings.count();
    assert!((10..=20).contains(&ping_count), "{ping_count}");
}

#[tokio::test(start_paused = true)]
async fn retransmission_beside_a_direct_route_starts_no_hole_punching() {
    let (fixture, [client, server]) = create_pair([HostKind::PortRestricted; 2]).await;
    client.run_round(&server).await;
    sleep(Duration::from_secs(1)).await;
    let count_packets = || {
        [[&client, &server], [&server, &client]]
            .map(|pair| list_direct_packets(&fixture, pair).len())
    };
    let (address, initial_counts) = (server.get_address(), count_packets());
    (client.host).with_router(|router, now| router.send_request(now, &address, 1, &[]));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_packets(), initial_counts);
}
