//! First contacts whose reply passes no forwarder.

use std::time::Duration;

use lumen_net::Link;
use tokio::time::sleep;

use crate::packet_network::{HostKind, LATENCY};

use super::{FULL_SETTLING_TIME, Fixture, Peer, SETTLING_TIME, create_pair};

/// A server behind NAT whose hole punching has worked, and clients that have never contacted it.
async fn create_proven_server() -> (Fixture, Peer, [Peer; 3]) {
    let (mut fixture, [_, server]) = create_pair([HostKind::PortRestricted; 2]).await;
    let [first, second, third, clients @ ..] =
        [(); 6].map(|()| fixture.join_network(HostKind::PortRestricted));
    sleep(FULL_SETTLING_TIME).await;
    for client in [first, second, third] {
        assert_eq!(
            client.time_request(&server.get_address()).await,
            4 * LATENCY
        );
    }
    (fixture, server, clients)
}

#[tokio::test(start_paused = true)]
async fn first_reply_goes_directly_and_later_exchanges_take_two_packets() {
    let (fixture, server, [client, ..]) = create_proven_server().await;
    let ends = [&client, &server].map(|peer| Link::Udp(peer.get_address().socket_addresses[0]));
    let count_direct_packets = || {
        let packets = fixture.switch.packets.list_packets().into_iter();
        let is_sender = |peer_id| [client.host.peer_id, server.host.peer_id].contains(&peer_id);
        (packets.filter(|sent| is_sender(sent.sender_id) && ends.contains(&sent.transmit.link)))
            .count()
    };
    assert_eq!(
        client.time_request(&server.get_address()).await,
        3 * LATENCY
    );
    // The packet that opens the client's NAT, and the reply.
    let mut expected_count = 2;
    for (sender, receiver) in [(&server, &client), (&client, &server)] {
        sleep(Duration::from_secs(20)).await;
        assert_eq!(count_direct_packets(), expected_count);
        assert_eq!(
            sender.time_request(&receiver.get_address()).await,
            2 * LATENCY
        );
        expected_count += 2;
    }
    assert_eq!(count_direct_packets(), expected_count);
}

#[tokio::test(start_paused = true)]
async fn failed_direct_reply_ends_them_unless_it_was_packet_loss() {
    for (drop_count, hop_count) in [(1, 3), (usize::MAX, 4)] {
        let (fixture, server, [first, clients @ ..]) = create_proven_server().await;
        let links = [&first, &clients[0], &clients[1]]
            .map(|client| Link::Udp(client.get_address().socket_addresses[0]));
        let (server_id, mut direct_count) = (server.host.peer_id, 0);
        fixture.switch.packets.set_filter(move |_, sent| {
            let is_direct = sent.sender_id == server_id && links.contains(&sent.transmit.link);
            direct_count += usize::from(is_direct);
            (!is_direct || direct_count > drop_count).then_some(Duration::ZERO)
        });
        let duration = first.time_request(&server.get_address()).await;
        assert!((4 * LATENCY..Duration::from_secs(1)).contains(&duration));
        for client in clients {
            let duration = client.time_request(&server.get_address()).await;
            assert_eq!(duration, hop_count * LATENCY, "drop_count = {drop_count}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn peer_behind_a_symmetric_nat_gets_no_direct_reply() {
    let (mut fixture, server, _) = create_proven_server().await;
    let client = fixture.join_network(HostKind::Symmetric);
    sleep(SETTLING_TIME).await;
    assert_eq!(
        client.time_request(&server.get_address()).await,
        4 * LATENCY
    );
}
