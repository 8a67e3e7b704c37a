"""Reachability that depends on real sockets."""

import socket

import pytest

from cluster import FIRST_PORT, Cluster
from expected_failures import poll_until
from internet import Internet

pytestmark = pytest.mark.timeout(200)


@pytest.mark.parametrize("drops_fragments", [False, True])
def test_peer_with_an_mtu_of_1200_receives_records(
    cluster: Cluster, internet: Internet, is_control: bool, drops_fragments: bool
) -> None:
    """ICMP passes and TCP works."""
    founder, *_ = cluster.add_peers_on(internet.add_site("public").host for _ in range(5))
    host = internet.add_site("public", 1280 if is_control else 1200).host
    if drops_fragments:
        host.run_script("""
            nft 'add table firewall
            add chain firewall pre { type filter hook prerouting priority -500; }
            add rule firewall pre ip frag-off & 0x1fff != 0 drop'""")
    peer = cluster.add_peer(host=host)
    poll_until(peer.is_complete, 60)

    saved_ids = founder.save_records(100, 1500)

    assert poll_until(lambda: cluster.has_converged(saved_ids), 60), peer


def test_listen_port_is_used_again_after_it_was_busy(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """Another socket has the founder's port during one start, and its ticket is used later."""
    founder = cluster.add_peer(host=internet.add_site("public").host)
    ticket = founder.get_ticket()
    founder.stop()
    with founder.host.enter_network(), socket.socket(type=socket.SOCK_DGRAM) as other_socket:
        other_socket.bind(("0.0.0.0", 0 if is_control else FIRST_PORT))
        founder.start()
        founder.stop()
    founder.start()

    joiner = cluster.add_peer(host=internet.add_site("public").host, ticket=ticket)

    assert poll_until(joiner.is_complete, 60), joiner


def test_ticket_of_a_substitute_port_works_after_the_listen_port_is_free(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The founder creates the ticket while another socket has its port."""
    founder = cluster.add_peer(host=internet.add_site("public").host)
    founder.stop()
    with founder.host.enter_network(), socket.socket(type=socket.SOCK_DGRAM) as other_socket:
        other_socket.bind(("0.0.0.0", 0 if is_control else FIRST_PORT))
        founder.start()
        ticket = founder.get_ticket()
        founder.stop()
    founder.start()

    joiner = cluster.add_peer(host=internet.add_site("public").host, ticket=ticket)

    assert poll_until(joiner.is_complete, 60), joiner
