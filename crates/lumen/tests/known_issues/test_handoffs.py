"""Reads while peers hand off the slices that they have withdrawn."""

import os
import time

import pytest
from lumen_client import AuthorKey

from cluster import Cluster, Peer
from expected_failures import expect_failure, poll_until, require_setup, wait_for_setup

pytestmark = pytest.mark.timeout(220)


def withdraw_slices(peers: list[Peer]) -> None:
    for peer in peers:
        peer.start_command("leave")
    wait_for_setup(
        lambda: not any(peer.get_status()["slice"]["length"] for peer in peers),
        "the slices are withdrawn",
    )


@expect_failure("the remaining holders have no announcement, and confirm absence")
@pytest.mark.parametrize("trigger", ["restarted_holders", "own_records"])
def test_records_of_leaving_peers_are_listed(
    cluster: Cluster, is_control: bool, trigger: str
) -> None:
    """The 4 holders of a batch leave. The others restart, or each of the 4 has submitted it."""
    leavers = cluster.add_peers(4)
    holders = cluster.add_peers(4, "--download-limit=10kB")
    [reader] = cluster.add_peers(1, "--disk-quota=1MB")
    time.sleep(10)
    key = AuthorKey.generate()
    records = [key.sign_record(os.urandom(1500)) for _ in range(6000)]
    saved_ids = leavers[0].write_records(records, 60_000)
    if trigger == "own_records" and not is_control:
        for peer in leavers[1:]:
            peer.write_records(records, 20_000)
    if trigger == "restarted_holders":
        for peer in leavers:
            peer.stop()
            peer.start("--upload-limit=10kB")
            time.sleep(3)

    withdraw_slices(leavers)
    time.sleep(5)
    if trigger == "restarted_holders" and not is_control:
        for peer in holders:
            peer.stop()
            peer.start("--download-limit=none")
            poll_until(peer.is_complete, 4)

    def is_record_omitted() -> bool:
        record_id = saved_ids.pop()
        query = f"cursor={record_id[:32]}&last_address={int(record_id[:8], 16)}"
        page = reader.get_json(f"/v1/records?{query}")
        return not page["records"] and not page["uncovered_ranges"]

    require_setup(len(saved_ids) > 100, "the batch is saved")
    assert not poll_until(is_record_omitted, 35)


@expect_failure("the announcement of the offline peer vetoes misses for 3 minutes")
def test_shutdown_during_a_handoff_vetoes_no_miss(cluster: Cluster, is_control: bool) -> None:
    """The 7 other holders have every record."""
    reader, *_, peer = cluster.add_peers(8)
    saved_ids = reader.save_batches(2, 5000, 4)
    wait_for_setup(lambda: cluster.has_converged(saved_ids), "all peers have the records")
    peer.stop()
    peer.start("--upload-limit=10kB")
    wait_for_setup(peer.is_complete, "the restarted peer is complete")

    if not is_control:
        withdraw_slices([peer])
    peer.stop()

    assert poll_until(lambda: all(reader.read_absent_record() == 404 for _ in range(16)), 30)
