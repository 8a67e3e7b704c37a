"""Peers that do not reach each other. The waits are 60 s; the states last over 10 minutes."""

import socket
import time

import pytest

from cluster import FIRST_PORT, Cluster
from expected_failures import expect_failure, poll_until, wait_for_setup
from internet import Internet

pytestmark = pytest.mark.timeout(200)


@expect_failure("the peer takes itself for public, and stays partial")
def test_peer_joins_in_the_lan_of_the_only_public_peer(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The router forwards a port to the founder, but has no NAT hairpinning."""
    home = internet.add_site()
    condition = f"{'' if is_control else 'iifname wan'} ip daddr {home.public_ip}"
    home.router.run_script(f"""
        nft add rule home pre {condition} udp dport {FIRST_PORT} dnat to {home.lan_ip}
        nft add rule home pre {condition} tcp dport {FIRST_PORT} dnat to {home.lan_ip}
        nft add rule home post ip saddr 192.168.1.0/24 ct status dnat snat to {home.public_ip}""")
    server = cluster.add_peer("--public-ip", home.public_ip, host=home.host)
    remote_peers = cluster.add_peers_on(internet.add_site().host for _ in range(4))
    time.sleep(8)
    server.save_records(100)

    laptop = cluster.add_peer(host=home.add_lan_host()[0])

    assert poll_until(laptop.is_complete, 60), laptop
    assert {peer.read_absent_record() for peer in remote_peers} == {404}


@expect_failure("the founder takes itself for public, and drops its relay")
def test_peers_join_a_founder_behind_an_address_restricted_nat(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The founder's NAT admits every port of an IP address that the founder has contacted."""
    relay, home = cluster.add_relay(internet.add_site("public")), internet.add_site()
    if not is_control:
        home.router.run_script(f"""
            nft 'add set home contacted {{ type ipv4_addr; flags dynamic, timeout; timeout 30s; }}
            add rule home forward oifname wan udp sport {FIRST_PORT} update @contacted {{ip daddr}}
            add rule home pre udp dport {FIRST_PORT} ip saddr @contacted dnat to {home.lan_ip}'""")
    founder = cluster.add_peer("--relay", relay.url, host=home.host)
    time.sleep(5)

    for _ in range(4):
        cluster.add_peer("--relay", relay.url, host=internet.add_site().host)

    assert poll_until(cluster.is_complete, 60), founder


@expect_failure("datagrams of 1,228 bytes never arrive")
def test_peer_with_an_mtu_of_1200_receives_records(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """Nothing is filtered: ICMP passes and TCP works."""
    founder, *_ = cluster.add_peers_on(internet.add_site("public").host for _ in range(5))
    peer = cluster.add_peer(host=internet.add_site("public", 1280 if is_control else 1200).host)
    poll_until(peer.is_complete, 60)

    saved_ids = founder.save_records(100, 1500)

    assert poll_until(lambda: cluster.has_converged(saved_ids), 60), peer


@expect_failure("the fallback port replaces the configured one")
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


@expect_failure("no peer forwards between the two address families")
def test_peer_with_only_ipv6_reaches_peers_with_only_ipv4(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """The founder has both families; in the control, so has the joiner."""
    sites = [internet.add_site("public") for _ in range(6)]
    internet.backbone.run_script("echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
    for site, prefix in [(sites[0], "2001:db8:1:"), (sites[-1], "2001:db8:2:")]:
        internet.backbone.run_script(f"ip address add {prefix}:1/64 dev {site.link_name} nodad")
        site.host.run_script(f"""
            ip address add {prefix}:2/64 dev wan nodad
            ip route add default via {prefix}:1""")
    listen_option = f"--listen=[::]:{FIRST_PORT}"
    cluster.add_peer(listen_option, host=sites[0].host)
    ipv4_peer, *_ = cluster.add_peers_on(site.host for site in sites[1:-1])
    if not is_control:
        sites[-1].host.run_script("ip -4 address flush dev wan")

    peer = cluster.add_peer(listen_option, host=sites[-1].host)
    wait_for_setup(lambda: peer.get_status()["neighbor_count"], "the peer reaches the founder")

    peer_id = ipv4_peer.get_status()["peer_id"]
    assert poll_until(lambda: peer.run_command("sync", peer_id).returncode == 0, 60), peer
