//! The selection and replacement of introducers and relays.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_net::PeerAddress;
use tokio::time::sleep;

use crate::packet_network::{HostKind, LATENCY};

use super::{FULL_SETTLING_TIME, Fixture, HOME_KINDS, Peer, SETTLING_TIME, create_pair, is_ping};

#[tokio::test(start_paused = true)]
async fn peer_replaces_dead_introducers_within_8_seconds() {
    for kind in &HOME_KINDS[1..] {
        let mut fixture = Fixture::create(8, Default::default()).await;
        let (peer, client) = (
            fixture.join_network(*kind),
            fixture.join_network(HostKind::Symmetric),
        );
        sleep(SETTLING_TIME).await;
        let previous = peer.get_address().introducers;
        let is_previous = |peer_id| previous.iter().any(|other| other.peer_id == peer_id);
        for public_peer in &fixture.public_peers {
            if is_previous(public_peer.host.peer_id) {
                public_peer.host.disconnect();
            }
        }
        sleep(Duration::from_secs(8)).await;
        let address = peer.get_address();
        assert_eq!(address.introducers.len(), 2);
        assert!(
            !address
                .introducers
                .iter()
                .any(|new| is_previous(new.peer_id))
        );
        assert_eq!(client.time_request(&address).await, 4 * LATENCY);
    }
}

#[tokio::test(start_paused = true)]
async fn request_passes_the_second_introducer_if_the_first_is_dead() {
    for index in [2, 3] {
        let (fixture, [client, server]) = create_pair([HostKind::Symmetric; 2]).await;
        fixture.public_peers[index].host.disconnect();
        assert!(client.time_request(&server.get_address()).await < Duration::from_millis(600));
    }
}

#[tokio::test(start_paused = true)]
async fn slow_introducers_are_kept() {
    let mut fixture = Fixture::create(8, Default::default()).await;
    let peer = fixture.join_network(HostKind::PortRestricted);
    sleep(SETTLING_TIME).await;
    let address = peer.get_address();
    for delay_ms in [500, 1500, 3000] {
        let slow_ids = Vec::from_iter(address.introducers.iter().map(|other| other.peer_id));
        fixture.switch.packets.set_filter(move |_, sent| {
            Some(Duration::from_millis(delay_ms) * u32::from(slow_ids.contains(&sent.sender_id)))
        });
        sleep(Duration::from_secs(20)).await;
        assert_eq!(peer.get_address(), address, "delay_ms = {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn forwarded_packets_replace_keep_alives_but_not_the_renewal_of_the_mapping() {
    let (fixture, [sender, peer]) = create_pair([HostKind::Symmetric; 2]).await;
    sleep(FULL_SETTLING_TIME).await;
    let (address, initial_count) = (
        peer.get_address(),
        fixture.switch.packets.list_packets().len(),
    );
    for index in 0..60 {
        let address = PeerAddress {
            introducers: vec![address.introducers[index % 2]],
            ..address.clone()
        };
        (sender.host).with_router(|router, now| router.send_notification(now, &address, &[]));
        sleep(Duration::from_secs(1)).await;
    }
    let packets = fixture
        .switch
        .packets
        .list_packets()
        .split_off(initial_count);
    let pings =
        (packets.iter()).filter(|sent| sent.sender_id == peer.host.peer_id && is_ping(sent));
    let ping_count = pings.count();
    assert!((6..=8).contains(&ping_count), "{ping_count}");
    assert_eq!(peer.get_address(), address);
}

#[tokio::test(start_paused = true)]
async fn idle_router_has_no_deadline_between_its_keep_alives() {
    let (fixture, [peer, _]) = create_pair([HostKind::PortRestricted; 2]).await;
    sleep(FULL_SETTLING_TIME).await;
    let mut deadlines = BTreeSet::new();
    let initial_count = fixture.switch.packets.list_packets().len();
    for _ in 0..1000 {
        sleep(LATENCY).await;
        let (deadline, now) = (peer.host).with_router(|router, now| (router.poll_timeout(), now));
        deadlines.extend(deadline.filter(|time| *time <= now + LATENCY));
    }
    let packets = fixture
        .switch
        .packets
        .list_packets()
        .split_off(initial_count);
    let pings =
        (packets.iter()).filter(|sent| sent.sender_id == peer.host.peer_id && is_ping(sent));
    assert_eq!((deadlines.len(), pings.count()), (15, 15));
}

#[tokio::test(start_paused = true)]
async fn clients_spread_over_the_public_peers_at_a_small_idle_cost() {
    let mut fixture = Fixture::create(20, Default::default()).await;
    let candidates = fixture.public_peers.clone();
    let clients = Vec::from_iter(
        (0..80).map(|_| fixture.join_through(HostKind::PortRestricted, &candidates[..2])),
    );
    sleep(SETTLING_TIME).await;
    assert!(
        clients
            .iter()
            .all(|client| client.get_address().introducers.len() == 2)
    );
    let addresses = Vec::from_iter(candidates.iter().map(Peer::get_address));
    for client in &clients {
        (client.host).with_router(|router, now| router.offer_introducers(now, &addresses));
    }
    sleep(Duration::from_secs(120)).await;
    let read_bytes = |peer: &Peer| peer.host.traffic.lock().bytes_sent;
    let initial_bytes = Vec::from_iter(candidates.iter().map(read_bytes));
    sleep(Duration::from_secs(100)).await;
    for (peer, initial_bytes) in candidates.iter().zip(initial_bytes) {
        let introducers = clients
            .iter()
            .flat_map(|client| client.get_address().introducers);
        assert!(
            introducers
                .filter(|other| other.peer_id == peer.host.peer_id)
                .count()
                <= 16
        );
        assert!(read_bytes(peer) - initial_bytes < 100 * 400);
    }
}

#[tokio::test(start_paused = true)]
async fn eight_relays_all_get_clients_and_a_dead_one_delays_nobody() {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let relays = Vec::from_iter((0..9).map(|_| fixture.start_relay()));
    relays[0].0.disconnect();
    let peers = Vec::from_iter((0..40).map(|_| fixture.join_network(HostKind::Symmetric)));
    for (peer, (_, url)) in peers
        .iter()
        .flat_map(|peer| relays.iter().map(move |relay| (peer, relay)))
    {
        (peer.host).with_router(|router, now| router.add_relay(now, url.clone(), false));
    }
    sleep(5 * LATENCY).await;
    assert!(
        peers
            .iter()
            .all(|peer| !peer.get_address().introducers.is_empty())
    );
    sleep(SETTLING_TIME).await;
    let urls = BTreeSet::from_iter(peers.iter().flat_map(|peer| peer.get_address().relay_urls));
    assert_eq!(urls.len(), 8);

    // A ticket of version 1 names only the URLs.
    let client = fixture.join_network(HostKind::TcpOnly);
    let address = PeerAddress {
        introducers: Vec::new(),
        ..peers[0].get_address()
    };
    assert!(client.time_request(&address).await < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn peer_leaves_a_relay_for_public_peers() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let (_relay, url) = fixture.start_relay();
    let peer = fixture.join_through(HostKind::PortRestricted, &[]);
    peer.host
        .with_router(|router, now| router.add_relay(now, url, false));
    sleep(SETTLING_TIME).await;
    assert_eq!(peer.get_address().relay_urls.len(), 1);
    for public_peer in &fixture.public_peers {
        peer.time_request(&public_peer.get_address()).await;
    }
    sleep(2 * SETTLING_TIME).await;
    let address = peer.get_address();
    assert_eq!(
        (address.introducers.len(), address.relay_urls.len()),
        (2, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn request_avoids_an_introducer_that_has_not_answered_a_dial() {
    for index in [2, 3] {
        let (fixture, [client, server]) = create_pair([HostKind::Symmetric; 2]).await;
        let address = fixture.public_peers[index].get_address();
        fixture.public_peers[index].host.disconnect();
        (client.host).with_router(|router, now| router.prepare_dial(now, &address));
        assert_eq!(
            client.time_request(&server.get_address()).await,
            4 * LATENCY
        );
    }
}
