"""Catch-ups, handoffs and exports that must end in bounded time."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from lumen_client import AuthorKey

from cluster import CONVERGENCE_TIMEOUT_S, FIRST_PORT, Cluster, Peer
from expected_failures import poll_until, require_setup, wait_for_setup
from hosts import Namespace

pytestmark = pytest.mark.timeout(300)

# Neighbors refuse the peer record of a slice with more chunks.
MAX_CHUNK_COUNT = 256
SIGNATURE_BYTES = 64


def test_peer_catches_up_on_records_that_are_briefly_in_the_future(
    cluster: Cluster, is_control: bool
) -> None:
    """The slowest clock returns, so 15,000 saved records exceed the timestamp limit for 15 s."""
    offset_arguments = [f"--clock-offset-ms={it}" for it in range(70_000, -70_001, -20_000)]
    author, *_, returning_peer = map(cluster.add_peer, offset_arguments)
    cluster.wait_for_voters(8)
    returning_peer.stop()
    wait_for_setup(
        lambda: all(
            it.get_status()["network_time_us"] > time.time() * 1e6 for it in cluster.peers[:-1]
        ),
        "network time rises",
    )
    timestamp_us = author.get_status()["network_time_us"] + (240 if is_control else 295) * 10**6
    key = AuthorKey.generate()
    saved_ids = author.save_signed_records(
        [key.sign_record(os.urandom(100), timestamp_us) for _ in range(15_000)]
    )

    returning_peer.start(offset_arguments[-1])

    def has_caught_up() -> bool:
        status = returning_peer.get_status()
        chunk_count = len(status["chunks"])
        assert chunk_count <= MAX_CHUNK_COUNT
        return status["state"] == "complete" and not returning_peer.count_missing_records(saved_ids)

    assert poll_until(has_caught_up, 60), returning_peer


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_catch_up_after_a_partition_downloads_little_more_than_the_records(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """3 of 9 peers miss 60,000 small records. In the control, they restart at the heal."""
    record_count, payload_bytes = 60_000, 20
    for index in range(9):
        arguments = [f"--listen=127.1.{index // 6}.{index + 1}:{FIRST_PORT + index}"]
        arguments += ["--download-limit=300kB"] if index >= 6 else []
        cluster.add_peer(*arguments, host=namespace)
    cluster.wait_for_voters(9)
    minority = cluster.peers[6:]
    namespace.separate_subnets("127.1.0.0/24", "127.1.1.0/24")
    wait_for_setup(
        lambda: all(peer.get_status()["neighbor_count"] == 2 for peer in minority),
        "the minority detects the partition",
        90,
    )
    key = AuthorKey.generate()
    cluster.peers[0].save_signed_records(
        [key.sign_record(os.urandom(payload_bytes), 10**15 + it) for it in range(record_count)]
    )
    time.sleep(10)
    restarted_peers = minority if is_control else []
    for peer in restarted_peers:
        peer.kill()

    namespace.remove_drop_rules()
    for peer in restarted_peers:
        peer.start()

    peer = minority[0]
    initial_bytes = peer.get_status()["bytes_received"]
    assert poll_until(
        lambda: peer.get_status()["record_count"] == record_count, CONVERGENCE_TIMEOUT_S
    )
    received_bytes = peer.get_status()["bytes_received"] - initial_bytes
    # One author and consecutive timestamps compress to almost nothing.
    assert received_bytes < 1.5 * record_count * (payload_bytes + SIGNATURE_BYTES)


@pytest.mark.slow
def test_leave_hands_off_a_crowded_address(cluster: Cluster, is_control: bool) -> None:
    """17,000 retractions have one target, and so one address. In the control, each has its own."""
    author, *_, leaving_peer = cluster.add_peers(6)
    key = AuthorKey.generate()
    target, *successors = (key.sign_record(os.urandom(20)) for _ in range(17_001))
    author.save_signed_records(
        [
            key.sign_retraction(it) if is_control else key.sign_retraction(target, it)
            for it in successors
        ]
    )
    wait_for_setup(
        lambda: all(peer.get_status()["record_count"] == len(successors) for peer in cluster.peers),
        "every peer has the retractions",
    )

    response = leaving_peer.send_request("POST", "/v1/leave?timeout_ms=90000")

    assert response.status_code == 200, response.text


@pytest.mark.slow
def test_silent_holder_does_not_delay_exports(cluster: Cluster, is_control: bool) -> None:
    """One of 20 peers is suspended, and each of the others exports the ring."""
    cluster.add_peer("--replication=5")
    cluster.add_peers(19)
    saved_ids = cluster.peers[0].save_records(2000)
    time.sleep(15)
    *readers, holder = sorted(cluster.peers, key=lambda it: it.get_status()["slice"]["length"])

    def measure_export(peer: Peer) -> float:
        start_time = time.monotonic()
        output = peer.run_command("export").stdout
        require_setup(len(output.splitlines()) == len(saved_ids), "the export has every record")
        return time.monotonic() - start_time

    with ThreadPoolExecutor(8) as executor:
        baseline_s = max(executor.map(measure_export, readers))
        if not is_control:
            holder.process.send_signal(signal.SIGSTOP)
        durations_s = sorted(executor.map(measure_export, readers))

    # 2 exports may be slow by chance.
    assert durations_s[-3] < baseline_s + 1.5, durations_s
