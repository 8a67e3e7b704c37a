"""Peers that shut down or return, after which misses stay `unavailable`."""

import time

import pytest

from cluster import Cluster
from expected_failures import expect_failure, poll_until, require_setup, wait_for_setup


@pytest.mark.timeout(220)
@expect_failure("announcements of departures are lost, so a partition is suspected for an hour")
def test_simultaneous_shutdowns_are_no_partition(cluster: Cluster, is_control: bool) -> None:
    """24 of 30 holders of the whole ring shut down; the wait is 1 minute instead of 3."""
    cluster.add_peer("--replication=40")
    cluster.add_peers(29)
    time.sleep(30)
    peers, departing_peers = cluster.peers[:6], cluster.peers[6:]

    for peer in departing_peers:
        peer.process.terminate()
        if is_control:
            time.sleep(0.3)
    require_setup(not any(peer.process.wait() for peer in departing_peers), "all exit with 0")
    wait_for_setup(
        lambda: all(peer.get_status()["neighbor_count"] == 5 for peer in peers),
        "the departed peers are removed",
    )
    time.sleep(5)

    assert poll_until(lambda: {peer.read_absent_record() for peer in peers} == {404}, 60), peers
