"""Ordinary firewalls, routers and address changes that cut peers off."""

import os
import shutil
import socket
import subprocess
import time

import pytest

from cluster import CONVERGENCE_TIMEOUT_S, FIRST_PORT, Cluster, Peer
from expected_failures import poll_until, wait_for_setup
from internet import Internet, SiteKind

pytestmark = pytest.mark.timeout(200)


def add_sites(cluster: Cluster, internet: Internet, kind: SiteKind, site_count: int) -> list[Peer]:
    """Starts one peer in each new site."""
    return cluster.add_peers_on(internet.add_site(kind).host for _ in range(site_count))


def test_workstations_behind_one_firewall_are_not_public(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """A firewall admits new flows only to the server. In the control, each host has its own."""
    site = internet.add_site("routed")
    workstation_sites = [internet.add_site("routed") if is_control else site for _ in range(6)]
    for firewall in {site, *workstation_sites}:
        firewall.add_router_rule(
            "forward", f"iifname wan ip daddr != {site.lan_ip} ct state new drop"
        )
    cluster.add_peer(host=site.host)
    workstations = cluster.add_peers_on(it.add_lan_host()[0] for it in workstation_sites)
    add_sites(cluster, internet, "public", 2)
    time.sleep(15)

    assert poll_until(lambda: not any(map(Peer.is_public, workstations)), 45), workstations


def test_tcp_fallback_works_beside_udp_within_the_site(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """Only outgoing TCP passes a workstation's firewall. In the control, the founder is outside."""
    site = internet.add_site("routed")
    site.add_router_rule("forward", f"oifname wan ip saddr {site.lan_ip} meta l4proto udp drop")
    site.add_router_rule("forward", f"iifname wan ip daddr {site.lan_ip} ct state new drop")
    founder_host, _ = (internet.add_site("routed") if is_control else site).add_lan_host()
    _, workstation = cluster.add_peers_on([founder_host, site.host])
    time.sleep(8)

    for kind in ["public"] * 6 + ["port_restricted"]:
        cluster.add_peer(host=internet.add_site(kind).host)
    time.sleep(30)

    assert poll_until(lambda: cluster.is_complete() and workstation.has_quorums(), 50), workstation


@pytest.mark.timeout(300)
@pytest.mark.parametrize("fault", ["dial_backs", "udp"])
def test_firewall_of_a_former_distant_peer_leaves_no_mark(
    cluster: Cluster, internet: Internet, is_control: bool, fault: str
) -> None:
    """The only member in another /16 loses its dial-backs or all UDP, and then stops."""
    [server] = add_sites(cluster, internet, "public", 1)
    laptops = add_sites(cluster, internet, "port_restricted", 4)
    site = internet.add_site("routed")
    if fault == "dial_backs" and not is_control:
        port = FIRST_PORT + len(cluster.peers)
        site.add_router_rule("forward", f"oifname wan udp sport != {port} drop")
    distant_peer = cluster.add_peer(host=site.host)
    time.sleep(20)
    if fault == "udp" and not is_control:
        site.add_router_rule("forward", "meta l4proto udp drop")
        time.sleep(40)
    distant_peer.stop()

    def has_recovered() -> bool:
        states = {laptop.get_status()["reachability"]["state"] for laptop in laptops}
        return server.is_public() and states == {"behind_nat"}

    assert poll_until(has_recovered, 150), [server, *laptops]


def test_peer_behind_a_full_cone_nat_follows_its_new_outside_port(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The NAT keeps the listen port at first. After its restart, it maps that to another one."""
    servers = add_sites(cluster, internet, "public", 3)
    site, port = internet.add_site(), FIRST_PORT + len(cluster.peers)

    def map_port(outside_port: int) -> None:
        condition = f"iifname wan meta l4proto {{ tcp, udp }} th dport {outside_port}"
        source = f"oifname wan udp sport {port} snat to {site.public_ip}:{outside_port}"
        site.router.run_script(f"""nft 'flush chain home pre
            add rule home pre {condition} dnat to {site.lan_ip}:{port}
            insert rule home post {source}'""")
        site.flush_connection_tracking()

    map_port(port)
    [peer] = cluster.add_peers_on([site.host])
    wait_for_setup(peer.is_public, "the peer is public")
    map_port(port if is_control else port + 10_000)
    time.sleep(40)
    for server in servers:
        server.kill()

    joiner = cluster.add_peer(host=internet.add_site().host, ticket=peer.get_ticket())

    assert poll_until(lambda: joiner.get_status()["neighbor_count"] > 0, 30), joiner


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_home_servers_stay_in_the_ring_after_address_changes(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """Both public peers get new addresses, 60 s apart. In the control, the routers also reboot."""
    sites = [internet.add_site() for _ in range(2)]
    for index, site in enumerate(sites):
        site.forward_port(FIRST_PORT + index)
    servers = [
        cluster.add_peer(f"--public-ip={sites[0].public_ip}", host=sites[0].host),
        cluster.add_peer(host=sites[1].host),
    ]
    laptop, *_ = add_sites(cluster, internet, "port_restricted", 5)
    cluster.wait_for_voters(7)
    wait_for_setup(lambda: all(map(Peer.is_public, servers)), "both servers are public")
    # A change in the ring's first seconds also splits it in the control.
    time.sleep(20)

    for site in sites:
        site.assign_new_ip()
        if is_control:
            site.flush_connection_tracking()
        time.sleep(60)

    peers = [laptop, *servers]
    assert poll_until(lambda: all(map(Peer.has_quorums, peers)), CONVERGENCE_TIMEOUT_S), peers


def test_forwarded_port_is_used_behind_a_nat_with_random_ports(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The only other public peer shuts down. In the control, the NAT keeps source ports."""
    founder = cluster.add_peer(host=internet.add_site("public").host)
    site = internet.add_site("port_restricted" if is_control else "symmetric")
    site.forward_port(FIRST_PORT + 1)
    server = cluster.add_peer(f"--public-ip={site.public_ip}", host=site.host)
    # A peer that contacts the server in its first seconds can reveal the port by chance.
    time.sleep(10)
    add_sites(cluster, internet, "port_restricted", 3)
    laptop, *_ = add_sites(cluster, internet, "symmetric", 3)
    cluster.wait_for_voters(8)

    founder.stop()
    time.sleep(20)

    assert poll_until(laptop.has_quorums, 45), server


def test_peer_follows_a_new_default_route(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """A laptop gets a second interface, as from a VPN. In the control, it loses the first."""
    servers = add_sites(cluster, internet, "public", 5)
    for server in servers:
        server.host.add_drop_rule("iifname wan meta l4proto tcp")
    site = internet.add_site()
    [laptop] = cluster.add_peers_on([site.host])
    cluster.wait_for_voters(6)
    laptop.save_records(100)

    internet.add_site().connect_host(laptop.host)
    if is_control:
        laptop.host.run_script(f"ip address flush to {site.lan_ip}")
    # Until the servers have removed the laptop, their writes reach it on the first interface.
    time.sleep(40)
    saved_ids = servers[0].save_records(100)

    assert poll_until(lambda: cluster.has_converged(saved_ids), 45), laptop


def test_ipv6_only_host_joins_with_a_ticket_from_behind_nat(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """All public peers have IPv4 and IPv6. In the control, one of them issues the ticket."""
    joiner_site, *sites = (internet.add_site("public") for _ in range(5))
    for site in [joiner_site, *sites]:
        site.enable_ipv6()
    joiner_site.host.run_script("ip -4 address flush dev wan")
    founder, *_ = cluster.add_peers_on(site.host for site in sites)
    [laptop] = add_sites(cluster, internet, "port_restricted", 1)
    cluster.wait_for_voters(5)

    ticket = (founder if is_control else laptop).get_ticket()
    joiner = cluster.add_peer(host=joiner_site.host, ticket=ticket)

    assert poll_until(joiner.is_complete, 60), joiner


def test_foreign_datagrams_do_not_use_the_download_limit(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """A joiner needs 2 MB at 100 kB/s, and a host without the ticket sends it 150 kB/s."""
    founder, *_ = add_sites(cluster, internet, "public", 5)
    saved_ids = founder.save_records(2000, 1000)
    site = internet.add_site("public")
    destination = (site.public_ip, FIRST_PORT + len(cluster.peers))
    with internet.add_site("public").host.enter_network():
        sender = socket.socket(type=socket.SOCK_DGRAM)
    joiner = cluster.add_peer("--download-limit=100kB", host=site.host)

    deadline = time.monotonic() + 75
    with sender:
        while not joiner.is_complete() and time.monotonic() < deadline:
            for _ in range(0 if is_control else 15):
                sender.sendto(os.urandom(1000), destination)
            time.sleep(0.09)

    assert joiner.is_complete(), joiner
    assert cluster.has_converged(saved_ids), joiner


@pytest.mark.skipif(not shutil.which("faketime"), reason="faketime is not installed")
def test_peer_with_a_shifted_process_clock_receives_udp(
    cluster: Cluster, internet: Internet, is_control: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The C library's clock is 30 s ahead of the kernel's timestamps, and no server admits TCP."""
    for server in add_sites(cluster, internet, "public", 4):
        server.host.add_drop_rule("iifname wan meta l4proto tcp")
    host, ticket = internet.add_site().host, cluster.peers[0].get_ticket()
    command = ["faketime", "-f", "+0", "printenv", "LD_PRELOAD"]
    monkeypatch.setenv("LD_PRELOAD", subprocess.check_output(command, text=True).strip())
    monkeypatch.setenv("FAKETIME", "+0" if is_control else "+30")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")

    joiner = cluster.add_peer(host=host, ticket=ticket)

    assert poll_until(joiner.is_complete, 30), joiner
