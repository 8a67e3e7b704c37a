"""A file system with free space, but without free inodes."""

import time

import pytest

from cluster import Cluster, Peer
from expected_failures import poll_until
from hosts import Namespace

pytestmark = pytest.mark.timeout(200)


@pytest.fixture
def peer(cluster: Cluster, namespace: Namespace) -> Peer:
    """One of 5 voters. Its data directory is a tmpfs."""
    directory = cluster.directory / "peer-0"
    directory.mkdir()
    namespace.run_script(f"mount -t tmpfs -o size=64m,nr_inodes=200,mode=700 tmpfs '{directory}'")
    peer, *_ = cluster.add_peers_on([namespace] * 5)
    cluster.wait_for_voters(5)
    peer.save_records(100)
    time.sleep(6)
    return peer


def remove_free_inodes(namespace: Namespace, peer: Peer) -> None:
    used_count = namespace.run_script(f"df --output=iused '{peer.data_directory}'").split()[-1]
    namespace.run_script(f"mount -o remount,nr_inodes={used_count} '{peer.data_directory}'")


def test_peer_without_inodes_stores_new_voters_or_reports_a_problem(
    cluster: Cluster, namespace: Namespace, peer: Peer, is_control: bool
) -> None:
    if not is_control:
        remove_free_inodes(namespace, peer)
    path = peer.get_path("voters.state")
    former_state = path.read_bytes()

    cluster.add_peer(host=namespace)

    assert poll_until(lambda: path.read_bytes() != former_state or peer.list_problem_codes(), 40)


def test_peer_without_inodes_starts(namespace: Namespace, peer: Peer, is_control: bool) -> None:
    peer.kill()
    # `spawn_process` would otherwise free this file's inode.
    peer.get_path("api-address").unlink()
    if not is_control:
        remove_free_inodes(namespace, peer)

    peer.spawn_process()

    assert poll_until(peer.get_path("api-address").exists, 20), peer.process.poll()
