"""Writes that full quotas keep from being saved."""

import os
import time

import pytest

from cluster import CONVERGENCE_TIMEOUT_S, Cluster
from expected_failures import expect_failure


@pytest.mark.slow
@pytest.mark.timeout(900)
@expect_failure("contiguous slices fill unevenly, so some addresses have no holder with room")
def test_writes_are_saved_while_the_network_has_room(cluster: Cluster) -> None:
    """An author writes 30 MB to 20 peers with 10 MB each, and goes offline."""
    members = cluster.add_peers(20, "--disk-quota=10MB")
    [author] = cluster.add_peers(1)
    while author.get_status()["store"]["own_record_count"] < 1500:
        author.write_payloads((os.urandom(20_000) for _ in range(300)), timeout_ms=1000)
    time.sleep(90)
    author.kill()
    time.sleep(CONVERGENCE_TIMEOUT_S)

    for peer in members * 3:
        assert peer.write_payloads([os.urandom(20_000)]), peer
