"""A host without the ticket that has captured a packet."""

import json
import socket
import time

from cluster import RELAY_PORT, Cluster
from expected_failures import expect_failure
from internet import Internet, Site

FORWARD_KIND = b"\x20"
FORWARD_HEADER_BYTES = 17
IP_AND_UDP_HEADER_BYTES = 28


def open_capture_socket(site: Site) -> socket.socket:
    """Receives a copy of each UDP packet to the public `site`."""
    with site.host.enter_network():
        return socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)


def count_sent_packets(site: Site) -> int:
    [link] = json.loads(site.host.run_script("ip -json -statistics link show wan"))
    return link["stats64"]["tx"]["packets"]


@expect_failure("the relay forwards every copy, and charges it to the original sender")
def test_relay_drops_replayed_packets(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The outsider sends 500 copies of one packet; in the control, their proof is invalid."""
    relay = cluster.add_relay(internet.add_site("public"))
    hosts = [internet.add_site("symmetric").host for _ in range(2)]
    cluster.add_peers_on(hosts, "--relay", relay.url)
    packet = b""
    with open_capture_socket(relay.site) as capture_socket:
        while not packet.startswith(FORWARD_KIND):
            packet = capture_socket.recv(2048)[IP_AND_UDP_HEADER_BYTES:]
    if is_control:
        packet = packet[: FORWARD_HEADER_BYTES - 8] + bytes(8) + packet[FORWARD_HEADER_BYTES:]
    initial_count = count_sent_packets(relay.site)

    outsider = internet.add_site("public").host
    with outsider.enter_network(), socket.socket(type=socket.SOCK_DGRAM) as outsider_socket:
        for _ in range(500):
            outsider_socket.sendto(packet, (relay.site.public_ip, RELAY_PORT))
            time.sleep(0.001)

    assert count_sent_packets(relay.site) - initial_count < 250
