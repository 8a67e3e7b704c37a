//! What a router accepts from hosts without the network secret, and from members that forge packets.
//!
//! The routers use the real cipher. Packets are delivered in memory and without delay.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lumen_core::{PeerId, SecretKey};
use lumen_net::{
    Cipher, CipherContext, Introducer, Link, NetworkSecret, PacketNonce, PeerAddress, PeerCipher,
    Received, RelayUrl, Route, Router, RouterOptions, ShortPeerId,
};
use tokio::time::Instant;

use crate::support::SECRET;

/// The offset of the sender ID in a sealed packet.
const SENDER_ID_OFFSET: usize = 1;
const QUIC_FIXED_BIT: u8 = 0x40;

struct CountingCipher {
    cipher: PeerCipher,
    call_count: Arc<AtomicUsize>,
}

impl Cipher for CountingCipher {
    fn seal(&mut self, context: &CipherContext, bytes: &mut Vec<u8>) -> Option<()> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        self.cipher.seal(context, bytes)
    }

    fn open(&mut self, context: &CipherContext, bytes: &mut Vec<u8>) -> Option<()> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        self.cipher.open(context, bytes)
    }
}

struct Host {
    router: Router,
    address: PeerAddress,
    cipher_call_count: Arc<AtomicUsize>,
}

impl Host {
    fn new(now: Instant, key_byte: u8, secret: NetworkSecret) -> Self {
        let key = SecretKey::from_bytes([key_byte; 32]);
        let socket_address = SocketAddr::from(([198, 18, 0, key_byte], 4711));
        let cipher_call_count = Arc::<AtomicUsize>::default();
        let options = RouterOptions {
            peer_id: key.peer_id(),
            cipher: Box::new(CountingCipher {
                cipher: PeerCipher::new(&key),
                call_count: cipher_call_count.clone(),
            }),
            seed: [key_byte; 32],
            local_addresses: vec![socket_address],
            forwarding_limits: Default::default(),
            is_relay: false,
        };
        let mut router = Router::new(now, options);
        router.set_network_secret(secret);
        Self {
            router,
            address: PeerAddress::new(key.peer_id(), vec![socket_address]),
            cipher_call_count,
        }
    }

    fn get_link(&self) -> Link {
        Link::Udp(self.address.socket_addresses[0])
    }

    /// Returns the packet of a request to `receiver`, which is not delivered.
    fn capture_request(&mut self, now: Instant, receiver: &PeerAddress) -> Vec<u8> {
        self.router.send_request(now, receiver, 0, b"request");
        let transmits = Vec::from_iter(std::iter::from_fn(|| self.router.poll_transmit()));
        transmits.into_iter().last().unwrap().packet
    }

    /// Delivers the queued packets for `receiver` and drops the others. Returns the numbers of
    /// packets and of datagrams that `receiver` accepted.
    fn deliver_packets(&mut self, now: Instant, receiver: &mut Self) -> (usize, usize) {
        let (mut packet_count, mut datagram_count) = (0, 0);
        while let Some(transmit) = self.router.poll_transmit() {
            if transmit.link == receiver.get_link() {
                let link = self.get_link();
                let received = receiver.router.handle_packet(now, link, &transmit.packet);
                packet_count += usize::from(received.is_some());
                datagram_count += usize::from(matches!(received, Some(Received::Datagram(_))));
            }
        }
        (packet_count, datagram_count)
    }

    /// Sends a request, and delivers the pings that follow. Returns whether the request arrived.
    fn send_request(&mut self, now: Instant, receiver: &mut Self) -> bool {
        (self.router).send_request(now, &receiver.address, 0, b"request");
        let (_, datagram_count) = self.deliver_packets(now, receiver);
        while receiver.deliver_packets(now, self).0 + self.deliver_packets(now, receiver).0 > 0 {}
        datagram_count > 0
    }
}

fn create_members<const COUNT: usize>(now: Instant) -> [Host; COUNT] {
    std::array::from_fn(|index| Host::new(now, index as u8 + 1, SECRET))
}

#[test]
fn sender_without_the_secret_causes_no_key_derivation() {
    let now = Instant::now();
    let [mut receiver, mut member] = create_members(now);
    let mut outsider = Host::new(now, 9, NetworkSecret([0; 32]));
    assert!(!outsider.send_request(now, &mut receiver));
    assert_eq!(receiver.cipher_call_count.load(Ordering::Relaxed), 0);
    assert!(member.send_request(now, &mut receiver));
    assert!(receiver.cipher_call_count.load(Ordering::Relaxed) > 0);
}

#[test]
fn replay_during_an_idle_period_does_not_keep_the_route() {
    let mut now = Instant::now();
    let [mut receiver, mut sender] = create_members(now);
    let replay_link = Link::Udp(([198, 18, 0, 9], 4711).into());
    let packet = sender.capture_request(now, &receiver.address);
    receiver.router.handle_packet(now, replay_link, &packet);
    for _ in 0..10 {
        now += Duration::from_millis(300);
        (receiver.router).handle_packet(now, replay_link, &[QUIC_FIXED_BIT]);
        assert!(sender.send_request(now, &mut receiver));
    }
    assert_eq!(
        receiver.router.get_route(now, sender.address.peer_id),
        Some(Route::Direct(sender.get_link()))
    );
}

#[test]
fn relay_url_that_pins_a_member_does_not_block_that_member() {
    let now = Instant::now();
    let [mut peer, mut holder, forger] = create_members(now);
    assert!(peer.send_request(now, &mut holder));
    let (peer_id, socket_address) = (holder.address.peer_id, forger.address.socket_addresses[0]);
    let url = RelayUrl::new(&socket_address.to_string(), peer_id, b"any token").unwrap();
    let forged_address = PeerAddress {
        relay_urls: vec![url.to_string()],
        introducers: vec![Introducer {
            peer_id,
            socket_address,
        }],
        ..forger.address
    };
    peer.capture_request(now, &forged_address);
    assert!(peer.send_request(now, &mut holder));
    assert!(holder.send_request(now, &mut peer));
}

#[test]
fn forward_packet_with_a_colliding_short_id_does_not_replace_a_route() {
    let now = Instant::now();
    let [mut forwarder, mut client, mut forger] = create_members(now);
    assert!(client.send_request(now, &mut forwarder));
    let mut forged_id = client.address.peer_id;
    forged_id.0[0] ^= 1;
    let mut inner = forger.capture_request(now, &client.address);
    inner[SENDER_ID_OFFSET..][..size_of::<PeerId>()].copy_from_slice(&forged_id.0);
    let target = ShortPeerId::from(forger.address.peer_id);
    let proof_input = [
        &b"lumen-forward-proof-v1"[..],
        &forged_id.0,
        &forwarder.address.peer_id.0,
        &target.0,
        &inner,
    ];
    let proof = blake3::keyed_hash(&SECRET.0, &proof_input.concat());
    let packet = [&[0x20][..], &target.0, &proof.as_bytes()[..8], &inner].concat();
    (forwarder.router).handle_packet(now, forger.get_link(), &packet);
    assert_eq!(
        forwarder.router.get_route(now, client.address.peer_id),
        Some(Route::Direct(client.get_link()))
    );
}

fn create_replay_link(port: u16) -> Link {
    Link::Udp(([198, 18, 0, 9], port).into())
}

#[test]
fn replayed_packets_are_not_accepted_or_forwarded() {
    let now = Instant::now();
    let [mut forwarder, mut client, mut sender] = create_members(now);
    assert!(client.send_request(now, &mut forwarder));
    assert!(sender.send_request(now, &mut forwarder));
    client.address.introducers = vec![Introducer {
        peer_id: forwarder.address.peer_id,
        socket_address: forwarder.address.socket_addresses[0],
    }];
    for address in [client.address, forwarder.address] {
        let packet = sender.capture_request(now, &address);
        let mut is_accepted = |link| forwarder.router.handle_packet(now, link, &packet).is_some();
        let replay_links = (1..500).map(create_replay_link);
        assert_eq!(replay_links.filter(|link| is_accepted(*link)).count(), 4);
        // The original is among the copies from the sender's address.
        assert_eq!(
            (1..500).filter(|_| is_accepted(sender.get_link())).count(),
            4
        );
    }
}

#[test]
fn replays_of_many_packets_evict_no_validated_link() {
    let now = Instant::now();
    let [mut receiver, mut idle_peer, mut sender] = create_members(now);
    assert!(idle_peer.send_request(now, &mut receiver));
    // A reply beyond the allowance of the link starts its validation.
    let route = Route::Direct(idle_peer.get_link());
    (receiver.router).send_reply(now, idle_peer.address.peer_id, route, &[0; 1000]);
    assert!(receiver.send_request(now, &mut idle_peer));
    for port in 1..17_000 {
        let packet = sender.capture_request(now, &receiver.address);
        (receiver.router).handle_packet(now, create_replay_link(port), &packet);
    }
    let received = (receiver.router).handle_packet(now, idle_peer.get_link(), &[QUIC_FIXED_BIT]);
    assert!(matches!(received, Some(Received::Quic { .. })));
}

#[test]
fn copies_of_one_process_seal_different_payloads_with_different_nonces() {
    let now = Instant::now();
    let [first, second] = [b"one", b"two"].map(|payload| {
        let [mut sender, receiver] = create_members(now);
        (sender.router).send_notification(now, &receiver.address, payload);
        let packet = sender.router.poll_transmit().unwrap().packet;
        packet[SENDER_ID_OFFSET + size_of::<PeerId>()..][..size_of::<PacketNonce>()].to_vec()
    });
    assert_ne!(first, second);
}

/// Whether a peer on the internet queues a packet for a member that advertises `address`.
fn is_contacted(address: &str) -> bool {
    let now = Instant::now();
    let [mut peer, mut observer, member] = create_members(now);
    assert!(observer.send_request(now, &mut peer));
    let address = PeerAddress::new(member.address.peer_id, vec![address.parse().unwrap()]);
    peer.router.send_request(now, &address, 0, b"request");
    peer.router.poll_transmit().is_some()
}

#[test]
fn member_cannot_direct_requests_to_the_own_machine() {
    assert!(is_contacted("198.18.0.3:4711"));
    for address in ["127.0.0.1:22", "0.0.0.0:22", "169.254.0.1:80"] {
        assert!(!is_contacted(address), "{address}");
    }
}

#[test]
#[should_panic(expected = "the address in the LAN is contacted")]
fn known_issue_member_can_direct_requests_to_the_own_lan() {
    assert!(
        !is_contacted("192.168.1.1:80"),
        "the address in the LAN is contacted"
    );
}

#[test]
fn only_the_start_of_a_dial_precedes_the_validation_of_an_advertised_link() {
    let now = Instant::now();
    let [mut dialer, mut receiver] = create_members(now);
    dialer.router.prepare_dial(now, &receiver.address);
    // As in hole punching, a packet arrives that answers no ping.
    let packet = receiver.capture_request(now, &dialer.address);
    (dialer.router).handle_packet(now, receiver.get_link(), &packet);
    let packet = [QUIC_FIXED_BIT; 1200];
    (dialer.router).send_quic(now, receiver.address.peer_id, [&packet[..]; 20]);
    let transmits = std::iter::from_fn(|| dialer.router.poll_transmit());
    let sent = transmits.filter(|it| it.link == receiver.get_link() && it.packet == packet);
    assert_eq!(sent.count(), 3);
}
