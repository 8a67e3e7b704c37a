"""Saved records that are `not_found` after their holders shut down beyond a partition."""

import os
import time
import zlib
from pathlib import Path

import blake3
import pytest
from lumen_client import AuthorKey

from cluster import FIRST_PORT, Cluster, Peer
from expected_failures import expect_failure, require_setup, wait_for_setup
from hosts import Namespace

pytestmark = pytest.mark.timeout(200)

READER_SUBNET, WRITER_SUBNET, BRIDGE_SUBNET = (f"127.1.{index}.0/24" for index in range(3))


def write_peer_key(data_directory: Path, ring_fraction: float) -> None:
    """Chooses a key whose ring position is near `ring_fraction`."""
    while True:
        key = AuthorKey.generate()
        if blake3.blake3(bytes.fromhex(key.author)).digest()[0] == int(256 * ring_fraction):
            break
    content = b"\x01\x00" + key.seed
    content += zlib.crc32(content).to_bytes(4, "little")
    data_directory.mkdir(mode=0o700)
    (data_directory / "peer-key.state").write_bytes(content.ljust(4096, b"\0") + content)


def check_reads_after_shutdown(reader: Peer, holders: list[Peer], saved_ids: set[str]) -> None:
    for peer in holders:
        peer.stop()
        time.sleep(2)
    time.sleep(35)

    for record_id in saved_ids:
        assert reader.send_request("GET", f"/v1/records/{record_id}").status_code != 404, reader


@expect_failure("no partition is suspected, so the readers drop the departed holders")
def test_shutdowns_beyond_a_bridged_partition_hide_no_records(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """Two groups of 5 cannot reach each other, an 11th peer reaches both, and one group writes."""
    for index in range(11):
        write_peer_key(cluster.directory / f"peer-{index}", (index * 4 % 11 + 0.5) / 11)
        arguments = [f"--listen=127.1.{index // 5}.{index + 1}:{FIRST_PORT}"]
        cluster.add_peer(*arguments, *([] if index else ["--replication=5"]), host=namespace)
    wait_for_setup(cluster.is_complete, "all peers are complete")
    reader, writers = cluster.peers[0], cluster.peers[5:10]
    time.sleep(5)

    namespace.separate_subnets(READER_SUBNET, WRITER_SUBNET)
    if is_control:
        namespace.separate_subnets(BRIDGE_SUBNET, WRITER_SUBNET)
    time.sleep(20)
    saved_ids = writers[0].write_payloads((os.urandom(100) for _ in range(200)), timeout_ms=20_000)
    require_setup(saved_ids, "the writers save records")
    time.sleep(5)

    check_reads_after_shutdown(reader, writers, saved_ids)


@expect_failure("the return ends the suspicion before the records have moved")
def test_brief_return_of_two_holders_hides_no_records(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """4 of 10 peers save records in a partition and fail, and 2 return briefly on a slow link."""
    for index in range(10):
        cluster.add_peer(f"--listen=127.1.{index // 6}.{index + 1}:{FIRST_PORT}", host=namespace)
    wait_for_setup(cluster.is_complete, "all peers are complete")
    reader, writers = cluster.peers[0], cluster.peers[6:]
    time.sleep(5)
    namespace.separate_subnets(READER_SUBNET, WRITER_SUBNET)
    wait_for_setup(lambda: reader.get_status()["neighbor_count"] == 5, "the writers are removed")
    saved_ids = writers[0].save_batches(2, 500, 20_000)
    for peer in writers:
        peer.kill()
    namespace.remove_drop_rules()

    if not is_control:
        namespace.add_drop_rule(f"ip saddr {WRITER_SUBNET} limit rate over 250 kbytes/second")
        for peer in writers[:2]:
            peer.start()
        wait_for_setup(lambda: reader.get_status()["neighbor_count"] == 7, "two writers return")
        time.sleep(8)

    check_reads_after_shutdown(reader, writers[:2], saved_ids)
