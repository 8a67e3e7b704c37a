"""Relays that fail, return or move. The waits are 60 s; the states last over 10 minutes."""

import time

import pytest

from cluster import RELAY_PORT, Cluster, Relay
from expected_failures import expect_failure, poll_until, wait_for_setup
from hosts import Host
from internet import Internet

pytestmark = pytest.mark.timeout(210)


@pytest.fixture
def relay(cluster: Cluster, internet: Internet) -> Relay:
    return cluster.add_relay(internet.add_site("public"))


def start_network(cluster: Cluster, hosts: list[Host], *relays: Relay) -> None:
    cluster.add_peers_on(hosts, *(f"--relay={relay.url}" for relay in relays))
    time.sleep(10)


@expect_failure("peers in one LAN take themselves for public, so the ticket has no relay")
def test_ticket_from_a_relay_outage_works_after_the_outage(
    cluster: Cluster, internet: Internet, relay: Relay, is_control: bool
) -> None:
    """Two peers in one LAN start while the relay is down, and one of them issues the ticket."""
    relay.kill()
    office = internet.add_site().host
    founder = cluster.add_peer("--relay", relay.url, host=office)
    first_ticket = founder.get_ticket()
    start_network(cluster, [office], relay)
    ticket = first_ticket if is_control else founder.get_ticket()
    relay.start()
    wait_for_setup(
        lambda: founder.get_status()["reachability"]["state"] == "behind_nat",
        "the founder uses the relay",
        90,
    )

    joiner = cluster.add_peer("--relay", relay.url, host=internet.add_site().host, ticket=ticket)

    assert poll_until(joiner.is_complete, 60), joiner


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


@expect_failure("the ticket names the relay's former address")
def test_new_ticket_works_after_the_relay_has_moved(
    cluster: Cluster, internet: Internet, relay: Relay, is_control: bool
) -> None:
    """The relay moves to another port with its key, and one peer restarts with the new URL."""
    start_network(cluster, [internet.add_site().host], relay)
    start_network(cluster, [internet.add_site().host for _ in range(3)])
    founder, *_, issuer = cluster.peers
    relay.kill()
    if is_control:
        relay.data_directory = cluster.directory / "relay-with-new-key"
    relay.start(RELAY_PORT + 1)
    founder.stop()
    founder.start("--relay", relay.url)
    time.sleep(75)
    issuer.save_records(10)

    joiner = cluster.add_peer(host=internet.add_site().host, ticket=issuer.get_ticket())

    assert poll_until(joiner.is_complete, 60), joiner


@expect_failure("probes of lost peers never try the relay")
def test_ring_merges_after_an_address_change_in_a_relay_outage(
    cluster: Cluster, internet: Internet, relay: Relay, is_control: bool
) -> None:
    """A home with two peers gets a new IP address when no peer advertises the relay any more."""
    home = internet.add_site()
    start_network(cluster, [internet.add_site().host for _ in range(4)] + [home.host] * 2, relay)
    relay.kill()
    change_delay_s = 5 if is_control else 50
    time.sleep(change_delay_s)
    home.assign_new_ip()
    time.sleep(90 - change_delay_s)
    saved_ids = cluster.peers[0].save_records(100)

    relay.start()

    assert poll_until(lambda: cluster.has_converged(saved_ids), 60), cluster.peers[-1]


@expect_failure("probes of lost peers never try the relay")
def test_ring_merges_after_the_relay_name_gets_a_new_address(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The relay of 4 homes and an office is offline for 60 s, and returns under dynamic DNS."""
    relay = cluster.add_relay(internet.add_site("public"), "relay.test")
    hosts = [internet.add_site().host for _ in range(4)] + [internet.add_site("symmetric").host] * 4
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text(f"{relay.site.public_ip} relay.test\n")
    for host in set(hosts):
        host.run_script(f"mount --bind '{hosts_path}' /etc/hosts")
    start_network(cluster, hosts, relay)
    relay.site.host.run_script("""
        nft 'add table outage
        add chain outage input { type filter hook input priority 0; policy drop; }
        add chain outage output { type filter hook output priority 0; policy drop; }'""")
    time.sleep(60)
    saved_ids = cluster.peers[0].save_records(100)

    if not is_control:
        relay.site.assign_new_ip()
        hosts_path.write_text(f"{relay.site.public_ip} relay.test\n")
    relay.site.host.run_script("nft delete table outage")

    assert poll_until(lambda: cluster.has_converged(saved_ids), 60), cluster.peers[-1]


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
