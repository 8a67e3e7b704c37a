"""Slices that do not shrink to what fits the quota or the disk."""

import os
import time

import pytest

from cluster import Cluster, Peer
from expected_failures import expect_failure, poll_until, require_setup, wait_for_setup
from hosts import Namespace

# The promised time. The controls need up to 3 minutes, so a short wait would show nothing.
CONVERGENCE_TIMEOUT_S = 600


def check_convergence(peers: list[Peer], saved_ids: set[str], timeout_s: int) -> None:
    def list_lagging_peers() -> list[Peer]:
        return [
            peer
            for peer in peers
            if not peer.is_complete() or peer.count_missing_records(saved_ids)
        ]

    assert poll_until(lambda: not list_lagging_peers(), timeout_s), list_lagging_peers()


@pytest.mark.timeout(220)
@expect_failure("the peer stays syncing, and lists no problem")
def test_resumed_peer_shortens_a_slice_that_has_outgrown_its_quota(
    cluster: Cluster, is_control: bool
) -> None:
    """The archive doubles during a pause; the wait is 2 minutes instead of 10."""
    author, *_ = cluster.add_peers(5)
    saved_ids = author.save_batches(24, 470, 2000)
    peers = cluster.add_peers(3, "--disk-quota=17MB")
    time.sleep(10)
    for peer in peers:
        peer.run_command("pause").check_returncode()
    saved_ids |= author.save_batches(24, 470, 2000)

    for peer in peers:
        if is_control:
            peer.kill()
            peer.start()
        peer.run_command("resume").check_returncode()

    check_convergence(peers, saved_ids, 120)


@pytest.mark.timeout(220)
@expect_failure("the density estimate omits the log's escape bytes")
def test_slice_fits_the_quota_with_escaped_payloads(cluster: Cluster, is_control: bool) -> None:
    """The payloads consist of the log's marker byte; the wait is 150 s instead of 10 minutes."""
    author, *_ = cluster.add_peers(6)
    peers = cluster.add_peers(1, "--disk-quota=40MB")
    filler = (b"\xf4" if is_control else b"\xf5") * 60_000

    saved_ids = set()
    for _ in range(40):
        saved_ids |= author.write_payloads(os.urandom(5) + filler for _ in range(16))
        time.sleep(0.5)
    require_setup(len(saved_ids) == 640, "640 records are saved")

    check_convergence(peers, saved_ids, 150)


@pytest.mark.slow
@pytest.mark.timeout(900)
@expect_failure("own records lower the estimated record size, so the slice stays too long")
def test_slice_fits_the_quota_beside_small_own_records(cluster: Cluster, is_control: bool) -> None:
    """The peer has written 10,000 small records, and another one saves 600 of 60 kB."""
    author, other_peer, *_ = cluster.add_peers(6)
    [peer] = cluster.add_peers(1, "--disk-quota=12MB")
    saved_ids = (other_peer if is_control else peer).save_batches(2, 5000, 4)

    for _ in range(30):
        saved_ids |= author.save_records(20, 60_000)
        time.sleep(1)

    check_convergence([peer], saved_ids, CONVERGENCE_TIMEOUT_S)


@pytest.mark.slow
@pytest.mark.timeout(900)
@expect_failure("a full peer shortens its slice by only a fifth per step")
def test_slice_fits_a_small_quota_after_a_burst(cluster: Cluster, is_control: bool) -> None:
    """The quota is 1 MB and the burst 155 MB; in the control, the peer joins afterward."""
    author, *_ = cluster.add_peers(5)
    peers = [] if is_control else cluster.add_peers(1, "--disk-quota=1MB")

    saved_ids = author.save_batches(20, 2500, 3000)

    peers = peers or [cluster.add_peer("--disk-quota=1MB")]
    check_convergence(peers, saved_ids, CONVERGENCE_TIMEOUT_S)


@pytest.mark.timeout(220)
@expect_failure("the measured disk capacity is not stored, so the peer fills its disk again")
def test_restart_keeps_a_slice_that_fits_the_disk(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """The disk has 30 MiB and the archive 40 MB; in the control, a quota limits the slice."""
    author, *_ = cluster.add_peers_on([namespace] * 5)
    author.save_batches(40, 470, 2000)
    size = "100m" if is_control else "30m"
    namespace.run_script(f"mount --mkdir -t tmpfs -o size={size} none '{cluster.directory}/peer-5'")
    peer = cluster.add_peer("--disk-quota", "20MB" if is_control else "10GB", host=namespace)

    def get_slice_length() -> int:
        return peer.get_status()["slice"]["length"]

    def is_slice_stable() -> bool:
        length = get_slice_length()
        return not poll_until(lambda: not peer.is_complete() or get_slice_length() != length, 40)

    wait_for_setup(is_slice_stable, "the slice is stable", 120)
    stable_length = get_slice_length()

    peer.stop()
    peer.start()

    assert not poll_until(lambda: get_slice_length() > stable_length, 90), peer


@expect_failure("the records of other authors fill the quota until they are handed off")
def test_own_write_is_stored_after_the_quota_is_lowered(cluster: Cluster, is_control: bool) -> None:
    """The peer holds 20 MB of other authors' records, and restarts with a quota of 10 MB."""
    author, *_, peer = cluster.add_peers(6)
    saved_ids = author.save_batches(4, 500, 10_000)
    wait_for_setup(lambda: cluster.has_converged(saved_ids), "all peers have the records")
    peer.stop()
    peer.start("--disk-quota", "100MB" if is_control else "10MB")

    response = peer.send_request("POST", "/v1/records", content=b"Ardea cinerea")

    assert response.status_code == 201, response.text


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
