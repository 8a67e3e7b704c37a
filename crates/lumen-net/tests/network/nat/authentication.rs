//! Packets without the secret, replays, and other wire versions.

use std::time::Duration;

use lumen_net::{Link, NetworkSecret, Route, ShortPeerId, Transmit, WIRE_VERSION};
use tokio::time::sleep;

use crate::packet_network::{HostKind, LATENCY};
use crate::support::SECRET;

use super::{Fixture, QUIET_TIME, SETTLING_TIME, create_pair};

#[tokio::test(start_paused = true)]
async fn host_without_the_secret_gets_no_packet_and_no_forwarding() {
    let (mut fixture, [_, server]) = create_pair([HostKind::Symmetric; 2]).await;
    let outsider = fixture.join_network(HostKind::Public);
    (outsider.host).with_router(|router, _| router.set_network_secret(NetworkSecret([8; 32])));
    let initial_bytes = server.host.traffic.lock().bytes_received;
    let address = server.get_address();
    outsider
        .host
        .with_router(|router, now| router.prepare_dial(now, &address));
    outsider.host.send_quic(address.peer_id, &[0x40; 1200]);
    sleep(QUIET_TIME).await;
    assert_eq!(outsider.host.traffic.lock().bytes_received, 0);
    assert_eq!(server.host.traffic.lock().bytes_received, initial_bytes);
}

#[tokio::test(start_paused = true)]
async fn replay_from_another_source_diverts_no_packet() {
    let (mut fixture, [client, server]) =
        create_pair([HostKind::PortRestricted, HostKind::Public]).await;
    client.run_round(&server).await;
    sleep(Duration::from_secs(1)).await;
    let (route, replayer) = (
        server.get_route(&client),
        fixture.start_peer(Default::default()),
    );
    for sent in fixture.switch.packets.list_packets() {
        if sent.sender_id == client.host.peer_id {
            let link = Link::TcpOutgoing(sent.transmit.link.remote_address());
            replayer.host.send_packet(sent.transmit.clone());
            replayer.host.send_packet(Transmit {
                link,
                ..sent.transmit
            });
        }
    }
    sleep(Duration::from_secs(1)).await;
    assert!(route.is_some() && server.get_route(&client) == route);
}

#[tokio::test(start_paused = true)]
async fn member_cannot_become_a_forwarder_with_quic_packets() {
    let (mut fixture, [client, server]) = create_pair([HostKind::TcpOnly; 2]).await;
    client.run_round(&server).await;
    let (route, member) = (
        server.get_route(&client),
        fixture.join_network(HostKind::Public),
    );
    sleep(SETTLING_TIME).await;
    server.run_round(&member).await;
    let Some(Route::Direct(link)) = member.get_route(&server) else {
        panic!("expected a direct route");
    };
    let packet = [
        &[0x21][..],
        &ShortPeerId::from(client.host.peer_id).0,
        &[0x40],
    ]
    .concat();
    member.host.send_packet(Transmit { link, packet });
    sleep(4 * LATENCY).await;
    assert!(route.is_some() && server.get_route(&client) == route);
}

#[tokio::test(start_paused = true)]
async fn other_wire_version_is_reported_only_with_the_secret_and_a_fresh_token() {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let (peer, mock) = (
        fixture.start_peer(Default::default()),
        fixture.start_peer(Default::default()),
    );
    let (peer_id, mock_id, version) = (peer.host.peer_id, mock.host.peer_id, WIRE_VERSION + 1);
    // Returns the reported version and the body of the answer.
    let get_report = || {
        let members = (peer.host).with_router(|router, _| router.list_incompatible_members());
        members.first().map(|(peer_id, version)| {
            assert_eq!(*peer_id, mock.get_address().peer_id);
            *version
        })
    };
    let send_packet = async |secret: NetworkSecret, echo: &[u8], body: &[u8]| {
        let nonce = [echo, &[0; 4]].concat();
        let message = [
            &b"lumen-packet-proof-v1"[..],
            &[version],
            &mock_id.0,
            &peer_id.0,
            &nonce,
        ];
        let proof = blake3::keyed_hash(&secret.0, &message.concat());
        let packet = [
            &[version][..],
            &mock_id.0,
            &nonce,
            &proof.as_bytes()[..8],
            body,
        ]
        .concat();
        let link = Link::Udp(peer.get_address().socket_addresses[0]);
        let answer_index = fixture.switch.packets.list_packets().len() + 1;
        mock.host.send_packet(Transmit { link, packet });
        sleep(2 * LATENCY).await;
        let answer = fixture
            .switch
            .packets
            .list_packets()
            .get(answer_index)
            .cloned();
        (
            get_report(),
            answer.map(|sent| sent.transmit.packet[53..].to_vec()),
        )
    };
    assert_eq!(
        send_packet(NetworkSecret([8; 32]), &[0; 8], &[0; 30]).await,
        (None, None)
    );
    let (None, Some(token)) = send_packet(SECRET, &[0; 8], &[0; 30]).await else {
        panic!("expected a token and no report");
    };
    assert_eq!(
        send_packet(SECRET, &token, &[1; 8]).await,
        (Some(version), Some(Vec::new()))
    );
    // The report lasts while the member echoes the tokens that it is sent, and ends within 30 s.
    for _ in 0..40 {
        sleep(Duration::from_secs(20)).await;
        assert_eq!(get_report(), Some(version));
        let packets = fixture.switch.packets.list_packets();
        let challenge = packets
            .iter()
            .rfind(|it| it.transmit.packet.len() == 61)
            .unwrap();
        send_packet(SECRET, &challenge.transmit.packet[53..], &[]).await;
    }
    sleep(Duration::from_secs(30)).await;
    assert_eq!(get_report(), None);
    assert_eq!(send_packet(SECRET, &token, &[]).await, (None, None));
}
