//! Paths that drop large datagrams.

use std::time::Duration;

use lumen_net::{Delivery, Link, Service, TrafficMeter};
use tokio::time::{Instant, sleep};

use crate::packet_network::HostKind;

use super::{Fixture, Peer, create_pair};

const FRAGMENT_KIND: u8 = 0x23;
const QUIC_PACKET: [u8; 1200] = [0x40; 1200];

async fn create_fragmenting_pair(kind: HostKind) -> (Fixture, [Peer; 2]) {
    let (fixture, pair) = create_pair([kind; 2]).await;
    for peer in fixture.public_peers.iter().chain(&pair) {
        (peer.host).with_router(|router, _| router.enable_fragmentation());
    }
    (fixture, pair)
}

/// Sends 50 QUIC packets beside small requests. Returns how many arrive.
async fn count_delivered_packets([sender, receiver]: &[Peer; 2]) -> usize {
    for _ in 0..50 {
        sender.time_request(&receiver.get_address()).await;
        sender.host.send_quic(receiver.host.peer_id, &QUIC_PACKET);
        sleep(Duration::from_millis(120)).await;
    }
    let packets = std::mem::take(&mut *receiver.host.quic_packets.lock());
    assert!(
        packets
            .iter()
            .all(|(_, packet)| packet.len() == QUIC_PACKET.len())
    );
    packets.len()
}

fn count_fragments(fixture: &Fixture) -> usize {
    let packets = fixture.switch.packets.list_packets().into_iter();
    packets
        .filter(|sent| sent.transmit.packet[0] == FRAGMENT_KIND)
        .count()
}

#[tokio::test(start_paused = true)]
async fn packets_are_fragmented_only_while_the_path_drops_large_datagrams() {
    for kind in [
        HostKind::Public,
        HostKind::PortRestricted,
        HostKind::Symmetric,
    ] {
        let (fixture, pair) = create_fragmenting_pair(kind).await;
        for mtu in [1500, 1200, 1500, 576] {
            fixture.switch.packets.set_filter(move |_, sent| {
                (sent.transmit.packet.len() + 28 <= mtu).then_some(Duration::ZERO)
            });
            sleep(Duration::from_secs(55)).await;
            count_delivered_packets(&pair).await;
            let initial_count = count_fragments(&fixture);
            assert_eq!(
                count_delivered_packets(&pair).await,
                50,
                "{kind:?}, MTU {mtu}"
            );
            assert_eq!(
                count_fragments(&fixture) > initial_count,
                mtu < 1500,
                "{kind:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn requests_succeed_within_10_seconds_after_the_mtu_has_shrunk() {
    for kind in [
        HostKind::Public,
        HostKind::PortRestricted,
        HostKind::Symmetric,
    ] {
        for byte_counts in [[1000, 10], [10, 1000], [1000, 1000]] {
            let (fixture, [client, server]) = create_fragmenting_pair(kind).await;
            let (address, meter) = (server.get_address(), TrafficMeter::for_datagrams());
            let send_request = async |[request_bytes, response_bytes]: [usize; 2]| {
                let request = (response_bytes, vec![0u8; request_bytes]);
                let (timeout, delivery) = (Duration::from_secs(3), Delivery::DatagramsOnly(&meter));
                let response: Result<Vec<u8>, _> = (client.network)
                    .exchange_messages(
                        &address,
                        Service::Sync,
                        &request,
                        response_bytes,
                        timeout,
                        delivery,
                    )
                    .await;
                response.is_ok()
            };
            // This causes a probe, after which the next one is due in a minute.
            for _ in 0..20 {
                assert!(send_request([1000; 2]).await);
            }
            sleep(Duration::from_secs(5)).await;
            (fixture.switch.packets).set_filter(|_, sent| {
                (sent.transmit.packet.len() + 28 <= 900).then_some(Duration::ZERO)
            });
            let started_at = Instant::now();
            while !send_request(byte_counts).await && started_at.elapsed().as_secs() < 100 {}
            let duration = started_at.elapsed();
            assert!(
                duration < Duration::from_secs(10),
                "{kind:?}, {byte_counts:?}: {duration:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn packets_just_above_the_smallest_mtu_start_a_probe() {
    let (fixture, [sender, receiver]) = create_fragmenting_pair(HostKind::Public).await;
    (fixture.switch.packets)
        .set_filter(|_, sent| (sent.transmit.packet.len() + 28 <= 576).then_some(Duration::ZERO));
    for _ in 0..100 {
        sender.time_request(&receiver.get_address()).await;
        sender
            .host
            .send_quic(receiver.host.peer_id, &QUIC_PACKET[..677]);
    }
    assert!(!receiver.host.quic_packets.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn queue_that_delays_or_drops_probes_causes_no_fragment() {
    for drop_count in [0, 2] {
        let (fixture, [sender, receiver]) = create_fragmenting_pair(HostKind::Public).await;
        let mut probe_count = 0;
        fixture.switch.packets.set_filter(move |_, sent| {
            let is_probe = sent.transmit.packet.len() == lumen_net::MAX_PACKET_BYTES;
            probe_count += usize::from(is_probe);
            (!is_probe || probe_count > drop_count).then_some(Duration::from_secs(2))
        });
        for _ in 0..200 {
            for (peer, other, payload) in [
                (&sender, &receiver, &[0; 900][..]),
                (&receiver, &sender, &[]),
            ] {
                let address = other.get_address();
                (peer.host)
                    .with_router(|router, now| router.send_notification(now, &address, payload));
            }
            sleep(Duration::from_millis(100)).await;
        }
        let packets = fixture.switch.packets.list_packets();
        assert!(
            (packets.iter()).any(|sent| sent.transmit.packet.len() == lumen_net::MAX_PACKET_BYTES)
        );
        assert_eq!(count_fragments(&fixture), 0, "drop_count = {drop_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn reassembly_accepts_any_order_and_refuses_unknown_links_and_invalid_headers() {
    let (_fixture, [sender, receiver]) = create_fragmenting_pair(HostKind::Public).await;
    let link = Link::Udp(sender.get_address().socket_addresses[0]);
    let receive_fragment = |packet_id, index, count| {
        let bytes = [FRAGMENT_KIND, packet_id, index, count, index];
        (receiver.host).with_router(|router, _| router.reassemble_packet(link, &bytes))
    };
    assert_eq!(receive_fragment(0, 0, 1), None);
    sender.time_request(&receiver.get_address()).await;
    for (packet_id, index, count) in [
        (0, 0, 0),
        (0, 1, 1),
        (1, 2, 3),
        (2, 1, 3),
        (1, 0, 3),
        (1, 0, 3),
    ] {
        assert_eq!(receive_fragment(packet_id, index, count), None);
    }
    assert_eq!(receive_fragment(1, 1, 3), Some(vec![0, 1, 2]));
    assert_eq!(receive_fragment(1, 1, 3), None);
}
