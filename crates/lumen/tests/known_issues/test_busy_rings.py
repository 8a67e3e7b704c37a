"""Rings with many peers per core recover from a fault."""

import os
import time

import pytest

from cluster import FIRST_PORT, Cluster, Peer
from expected_failures import poll_until, wait_for_setup
from hosts import Namespace

pytestmark = [pytest.mark.large, pytest.mark.timeout(1800)]


def start_ring(
    cluster: Cluster,
    namespace: Namespace,
    ip_addresses: list[str],
    peers_per_machine: int,
    replication: int,
) -> None:
    for index, ip_address in enumerate(ip_addresses):
        arguments = [f"--listen={ip_address}:{FIRST_PORT + index}"]
        arguments += [] if index else [f"--replication={replication}"]
        cluster.add_peer(
            *arguments, host=namespace, machine_id=f"machine-{index // peers_per_machine}"
        )
    wait_for_setup(cluster.is_complete, "all peers are complete", 300)


def check_recovery(peers: list[Peer], timeout_s: int) -> None:
    def is_recovered(peer: Peer) -> bool:
        return peer.is_complete() and peer.read_absent_record() == 404

    assert poll_until(lambda: all(map(is_recovered, peers)), timeout_s), peers[:3]


def test_ring_recovers_from_a_partition_into_many_groups(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """240 peers on 4 cores are split into 20 groups for 150 s; in the control, into 2."""
    group_count = 2 if is_control else 20
    namespace.limit_cores(4)
    ip_addresses = [f"127.1.{index // 2 % group_count}.{index + 1}" for index in range(240)]
    start_ring(cluster, namespace, ip_addresses, peers_per_machine=2, replication=5)
    cluster.peers[0].save_records(5000, 40)
    time.sleep(30)
    namespace.separate_subnets(*(f"127.1.{index}.0/24" for index in range(group_count)))
    time.sleep(150)
    for peer in cluster.peers[: 2 * group_count : 2]:
        peer.write_payloads((os.urandom(40) for _ in range(200)), timeout_ms=5000)

    namespace.remove_drop_rules()

    check_recovery(cluster.peers, 180)


def test_ring_recovers_from_a_restart_of_all_peers(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """400 peers lose power, and restart on one core a day later; in the control, at once."""
    start_ring(cluster, namespace, ["127.0.0.1"] * 400, peers_per_machine=4, replication=12)
    cluster.peers[0].save_batches(4, 5000, 40)
    time.sleep(10)
    for peer in cluster.peers:
        peer.process.kill()

    namespace.limit_cores(1)
    for peer in cluster.peers:
        peer.process.wait()
        peer.spawn_process(f"--clock-offset-ms={0 if is_control else 86_400_000}")
    for peer in cluster.peers:
        peer.wait_for_api()

    check_recovery(cluster.peers, 600)
