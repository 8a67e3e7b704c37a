use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lumen_core::PeerId;
use lumen_net::{NetError, Network, NetworkSecret, Service, Transport};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::executor::TokioExecutor;
use crate::memory_transport::Switch;
use crate::support::{SECRET, get_address, request_echo, serve_echo};

/// The header of a membership stream, built from the protocol specification.
pub fn encode_header(sender_id: PeerId, receiver_id: PeerId) -> Vec<u8> {
    let message = [&b"lumen-network-proof-v1"[..], &sender_id.0, &receiver_id.0].concat();
    [
        &[1, 0x80],
        &blake3::keyed_hash(&SECRET.0, &message).as_bytes()[..],
    ]
    .concat()
}

#[tokio::test(start_paused = true)]
async fn peer_with_another_secret_gets_no_stream() {
    let switch = Switch::new();
    let member = switch.start_peer(1);
    let outsider = Network::start(
        switch.bind_transport(2),
        Arc::new(TokioExecutor),
        NetworkSecret([8; 32]),
        Default::default(),
    );
    assert_eq!(
        request_echo(&outsider, &get_address(&member)).await,
        Err(NetError::Closed)
    );
    assert!(member.accept_stream().now_or_never().is_none());
    assert_eq!(switch.count_open_connections(), 0);
}

#[tokio::test(start_paused = true)]
async fn only_the_specified_header_is_accepted() {
    let switch = Switch::new();
    let (member, mock) = (switch.start_peer(1), switch.bind_transport(2));
    let (address, mock_id) = (get_address(&member), mock.get_local_address().peer_id);
    let valid = encode_header(mock_id, address.peer_id);
    for (description, header) in [
        ("no proof", vec![1, 0]),
        ("reflected proof", encode_header(address.peer_id, mock_id)),
        (
            "proof of another sender",
            encode_header(PeerId([3; 32]), address.peer_id),
        ),
        (
            "proof for another receiver",
            encode_header(mock_id, PeerId([3; 32])),
        ),
        ("unknown version", [&[2], &valid[1..]].concat()),
        ("valid", valid.clone()),
    ] {
        let connection = mock.connect(&address).await.unwrap();
        let (mut writer, _reader) = connection.open_stream().await.unwrap();
        writer.write_all(&header).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let is_valid = header == valid;
        assert_eq!(
            member.accept_stream().now_or_never().is_some(),
            is_valid,
            "{description}"
        );
        assert_eq!(
            switch.count_open_connections(),
            usize::from(is_valid),
            "{description}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn response_with_a_wrong_proof_is_refused() {
    let switch = Switch::new();
    let (member, mock) = (switch.start_peer(1), switch.bind_transport(2));
    let address = mock.get_local_address();
    let (result, _stream) = tokio::join!(request_echo(&member, &address), async {
        let mut stream = mock.accept().await.unwrap().accept_stream().await.unwrap();
        stream.0.write_all(&[0; 40]).await.unwrap();
        stream
    });
    assert!(result.unwrap_err().to_string().contains("network secret"));
    assert_eq!(switch.count_open_connections(), 0);
}

#[tokio::test(start_paused = true)]
async fn silent_connections_are_bounded_expire_and_do_not_exclude_members() {
    let switch = Switch::new();
    let (server, mock) = (serve_echo(switch.start_peer(1)), switch.bind_transport(2));
    let address = get_address(&server);
    join_all((0..20).map(|_| mock.connect(&address))).await;
    assert_eq!(switch.count_open_connections(), 4);

    let mocks: Vec<_> = (10..600)
        .map(|number| switch.bind_transport(number))
        .collect();
    join_all(mocks.iter().map(|mock| mock.connect(&address))).await;
    assert_eq!(switch.count_open_connections(), 256);
    assert_eq!(server.get_connected_peers(), []);
    let member = switch.start_peer(3);
    request_echo(&member, &address).await.unwrap();
    let _stream = member.open_stream(&address, Service::Read).await.unwrap();
    sleep(Duration::from_secs(15)).await;
    assert_eq!(switch.count_open_connections(), 1);
}

#[tokio::test(start_paused = true)]
async fn proof_is_not_blocked_by_an_earlier_stream_without_a_header() {
    let switch = Switch::new();
    let (client, address) = (
        switch.start_peer(1),
        get_address(&serve_echo(switch.start_peer(2))),
    );
    let _silent_stream = client.open_stream(&address, Service::Sync).await.unwrap();
    request_echo(&client, &address).await.unwrap();
}
