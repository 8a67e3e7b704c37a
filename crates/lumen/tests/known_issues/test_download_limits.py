"""A peer with `--download-limit`, while other peers write faster than that."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, Peer
from expected_failures import expect_failure

pytestmark = pytest.mark.timeout(200)


@contextlib.contextmanager
def run_write_load(peers: list[Peer], payload_bytes: int) -> Iterator[None]:
    """Writes up to 20 records per second through each peer."""
    stop_event = threading.Event()

    def write_until_stopped(peer: Peer) -> None:
        while not stop_event.wait(0.05):
            peer.write_payloads([os.urandom(payload_bytes)])

    with ThreadPoolExecutor(len(peers)) as executor:
        results = executor.map(write_until_stopped, peers)
        try:
            yield
        finally:
            stop_event.set()
        list(results)


@expect_failure("the limit does not slow the records that writers push")
def test_download_limit_applies_to_writes_of_other_peers(
    cluster: Cluster, is_control: bool
) -> None:
    """In the control, the same bytes arrive by catch-up."""
    writers = cluster.add_peers(6)
    if is_control:
        writers[0].save_records(2000, 8000)
    peer = cluster.add_peer("--download-limit=100kB")
    time.sleep(3)

    with contextlib.nullcontext() if is_control else run_write_load(writers, 8000):
        time.sleep(5)
        started_at, initial_bytes = time.monotonic(), peer.get_status()["bytes_received"]
        time.sleep(30)
        received_bytes = peer.get_status()["bytes_received"] - initial_bytes
        bytes_per_second = received_bytes / (time.monotonic() - started_at)

    assert bytes_per_second <= 1.3 * 100_000


@expect_failure("acknowledgements queue behind the records that writers push")
def test_own_writes_are_saved_under_a_download_limit(cluster: Cluster, is_control: bool) -> None:
    """Each write has 1 byte, and a timeout of 30 s."""
    writers = cluster.add_peers(6)
    [peer] = cluster.add_peers(1, "--download-limit", "none" if is_control else "10kB")

    with run_write_load(writers, 400):
        time.sleep(10)
        for _ in range(3):
            assert peer.send_request("POST", "/v1/records", content=b"x").status_code == 201
