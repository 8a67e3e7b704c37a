//! Packets for a router that has an introducer, a relay and a running dial.
//!
//! Each part of the input is: flags, link, bytes. With [`SEALED_FLAG`], the bytes are the frames of a
//! packet that the harness seals, after replacing [`TOKEN_PLACEHOLDER`] by the latest ping's token.
#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_fuzz::{SEPARATOR, split_parts, write_seeds};
use lumen_net::{
    Link, MAX_PACKET_BYTES, NetworkSecret, NullCipher, PeerAddress, Received, RelayUrl, Router,
    RouterOptions, ShortPeerId, WIRE_VERSION,
};
use tokio::time::Instant;

const SECRET: NetworkSecret = NetworkSecret([7; 32]);
const TARGET_ID: PeerId = PeerId([9; 32]);
const TOKEN_PLACEHOLDER: [u8; 8] = *b"TOKENTOK";
const SEALED_FLAG: u8 = 0x80;
/// Wraps the packet in a request to forward it to peer 1.
const FORWARD_FLAG: u8 = 0x40;
/// The other flag bits count the delay before the packet in these units.
const DELAY_UNIT: Duration = Duration::from_millis(200);
const HEADER_BYTES: usize = 53;
const PING_FRAME_PREFIX: [u8; 2] = [9, 1];
const MAX_PACKET_COUNT: usize = 64;

libfuzzer_sys::fuzz_target!(init: write_seeds("packets", create_seeds()), |input: &[u8]| {
    send_packets(input);
});

fn get_socket_address(number: u8) -> SocketAddr {
    ([198, 18, 0, number], 1).into()
}

fn compute_proof(parts: &[&[u8]]) -> Vec<u8> {
    blake3::keyed_hash(&SECRET.0, &parts.concat()).as_bytes()[..8].to_vec()
}

fn seal_frames(sender_id: PeerId, frames: &[u8]) -> Vec<u8> {
    let (version, nonce) = ([WIRE_VERSION], [0; 12]);
    let purpose = b"lumen-packet-proof-v1";
    let proof = compute_proof(&[purpose, &version, &sender_id.0, &TARGET_ID.0, &nonce]);
    [&version[..], &sender_id.0, &nonce, &proof, frames, &[0; 16]].concat()
}

/// Returns the router's final address and the number of datagrams that it has delivered.
fn send_packets(input: &[u8]) -> (PeerAddress, usize) {
    let mut now = Instant::now();
    let options = RouterOptions {
        peer_id: TARGET_ID,
        cipher: Box::new(NullCipher),
        seed: [0; 32],
        local_addresses: vec![([192, 168, 1, 2], 1).into()],
        forwarding_limits: Default::default(),
        is_relay: false,
    };
    let mut router = Router::new(now, options);
    router.set_network_secret(SECRET);
    let url = RelayUrl::new(&get_socket_address(3).to_string(), PeerId([3; 32]), &[]);
    router.add_relay(now, url.unwrap(), true);
    let public_peer = PeerAddress {
        is_public: true,
        ..PeerAddress::new(PeerId([1; 32]), vec![get_socket_address(1)])
    };
    router.prepare_dial(now, &public_peer);
    let (mut token, mut datagram_count) = (TOKEN_PLACEHOLDER, 0);
    for part in split_parts(input).into_iter().take(MAX_PACKET_COUNT) {
        let [flags, link_code, bytes @ ..] = part else {
            continue;
        };
        now += DELAY_UNIT * u32::from(flags & !(SEALED_FLAG | FORWARD_FLAG));
        router.handle_timeout(now);
        assert!(router.poll_timeout().is_none_or(|time| time > now));
        router.send_quic(now, public_peer.peer_id, [&[0x40; 1200][..]]);
        while let Some(transmit) = router.poll_transmit() {
            assert!(transmit.packet.len() <= MAX_PACKET_BYTES);
            let frames = transmit.packet.get(HEADER_BYTES..).unwrap_or_default();
            if let Some(rest) = frames.strip_prefix(&PING_FRAME_PREFIX) {
                token = *rest.first_chunk().unwrap_or(&token);
            }
        }

        let (sender_id, address) = (
            PeerId([link_code & 3; 32]),
            get_socket_address(link_code >> 2 & 3),
        );
        let link = [Link::Udp, Link::TcpIncoming, Link::TcpOutgoing]
            [usize::from(link_code >> 4) % 3](address);
        let mut packet = bytes.to_vec();
        if let Some(index) = packet
            .windows(8)
            .position(|bytes| bytes == TOKEN_PLACEHOLDER)
        {
            packet[index..][..8].copy_from_slice(&token);
        }
        if flags & SEALED_FLAG != 0 {
            packet = seal_frames(sender_id, &packet);
        }
        if flags & FORWARD_FLAG != 0 {
            let (purpose, target) = (
                b"lumen-forward-proof-v1",
                ShortPeerId::from(public_peer.peer_id).0,
            );
            let proof = compute_proof(&[purpose, &sender_id.0, &TARGET_ID.0, &target, &packet]);
            packet = [&[0x20][..], &target, &proof, &packet].concat();
        }
        let received = router.handle_packet(now, link, &packet);
        datagram_count += usize::from(matches!(received, Some(Received::Datagram(_))));
        let transmits = Vec::from_iter(std::iter::from_fn(|| router.poll_transmit()));
        assert!(received.is_some() || transmits.is_empty());
        assert!((transmits.iter()).all(|transmit| transmit.packet.len() <= MAX_PACKET_BYTES));
    }
    let address = router.get_local_address();
    assert!(address.introducers.len() <= PeerAddress::MAX_INTRODUCERS);
    (address, datagram_count)
}

/// The seeds are checked against the target, so that a change of the format is noticed.
fn create_seeds() -> Vec<Vec<u8>> {
    let create_part = |flags: u8, number: u8, frames: &[&[u8]]| {
        let frames = frames
            .iter()
            .flat_map(|frame| [&[frame.len() as u8], *frame].concat());
        Vec::from_iter([flags, number << 2 | number].into_iter().chain(frames))
    };
    let address = [0, 198, 18, 0, 9, 1];
    let pong = [&[2][..], &TOKEN_PLACEHOLDER, &[1], &address].concat();
    let delegation = [&[7][..], &[0; 8], &[2; 32], &address].concat();
    let parts = [
        create_part(SEALED_FLAG | 1, 1, &[&pong, &[5, 0], &[0, 2, 1, 2]]),
        create_part(
            SEALED_FLAG,
            2,
            &[&[1; 9], &[4], &[6; 9], &[&[3, 1][..], &address].concat()],
        ),
        create_part(
            SEALED_FLAG,
            2,
            &[&delegation, &[&[9][..], &[0; 32], &address].concat()],
        ),
        create_part(SEALED_FLAG, 2, &[&[&[8; 9][..], &address].concat()]),
        create_part(SEALED_FLAG | FORWARD_FLAG, 2, &[&[0, 0]]),
        [
            &[1, 1 << 2, 0x21][..],
            &ShortPeerId::from(PeerId([2; 32])).0,
            &[0x40; 20],
        ]
        .concat(),
        [&[1, 3 << 2, 0x22][..], &[3; 68]].concat(),
    ];
    let seed = parts.join(SEPARATOR);
    let (address, datagram_count) = send_packets(&seed);
    assert_eq!((address.introducers.len(), datagram_count), (1, 1));
    vec![seed]
}
