"""Relays that fail, return or move. The waits are 60 s; the states last over 10 minutes."""

import time

import pytest

from cluster import Cluster, Relay
from expected_failures import expect_failure, poll_until
from hosts import Host
from internet import Internet

pytestmark = pytest.mark.timeout(210)


@pytest.fixture
def relay(cluster: Cluster, internet: Internet) -> Relay:
    return cluster.add_relay(internet.add_site("public"))


def start_network(cluster: Cluster, hosts: list[Host], *relays: Relay) -> None:
    cluster.add_peers_on(hosts, *(f"--relay={relay.url}" for relay in relays))
    time.sleep(10)


@expect_failure("a ticket names only one relay")
def test_ticket_works_with_either_of_two_relays(
    cluster: Cluster, internet: Internet, relay: Relay, is_control: bool
) -> None:
    """Each of two joiners cannot reach another one of the network's two relays."""
    relays = [relay, cluster.add_relay(internet.add_site("public"))]
    start_network(cluster, [internet.add_site().host for _ in range(5)], *relays)
    ticket = cluster.peers[0].get_ticket()

    for lost_relay in relays:
        site = internet.add_site()
        if not is_control:
            site.router.run_script(f"ip route add blackhole {lost_relay.site.public_ip}")
        cluster.add_peer(host=site.host, ticket=ticket)

    assert poll_until(cluster.is_complete, 60), cluster.peers[-2:]


@expect_failure("no problem of a peer without neighbors mentions the relay")
def test_status_names_a_lost_relay(
    cluster: Cluster, internet: Internet, relay: Relay, is_control: bool
) -> None:
    """Peers behind symmetric NATs lose all neighbors with their only relay."""
    kind = "port_restricted" if is_control else "symmetric"
    start_network(cluster, [internet.add_site(kind).host for _ in range(4)], relay)
    peer = cluster.peers[0]

    relay.kill()
    time.sleep(60)

    assert "relay" in str(peer.get_status()["problems"]).lower(), peer
