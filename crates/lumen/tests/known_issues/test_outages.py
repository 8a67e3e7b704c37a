"""Ranges that stay unconfirmed after an outage, although no record is missing."""

import time

import pytest

from cluster import Cluster, Peer
from expected_failures import expect_failure, poll_until, require_setup, wait_for_setup

pytestmark = pytest.mark.timeout(200)

HOUR_MS = 3_600_000


def stop_in_order(peers: list[Peer]) -> None:
    for peer in peers:
        peer.stop()
        time.sleep(1.5)


@expect_failure("the damage voids the last holder's claim, so the range waits for all earlier ones")
def test_range_completes_after_one_damaged_record_at_its_last_holder(
    cluster: Cluster, is_control: bool
) -> None:
    """4 of 5 peers shut down, the fifth finds a flipped byte, and 3 return with intact copies."""
    *laptops, server = cluster.add_peers(5)
    saved_ids = laptops[0].write_payloads(b"observation %03d" % index for index in range(200))
    require_setup(len(saved_ids) == 200, "200 records are saved")
    wait_for_setup(lambda: cluster.has_converged(saved_ids), "all peers have the records")
    stop_in_order(laptops)
    time.sleep(20)
    if not is_control:
        with server.get_path("records-0000000.log").open("r+b") as file:
            file.seek(file.read().index(b"observation 007"))
            file.write(b"X")
    server.run_command("scrub")

    for peer in laptops[1:]:
        peer.start()

    assert poll_until(lambda: all(peer.is_complete() for peer in cluster.peers[1:]), 40), server


@expect_failure("the absent partial holders veto misses, and the reader lists no problem")
def test_partial_holders_that_saved_nothing_veto_no_miss(
    cluster: Cluster, is_control: bool
) -> None:
    """4 of 10 peers run at night without a write, and one of them joins the other 6 later."""
    peers = cluster.add_peers(10)
    night_peers, day_peers, reader = peers[:4], peers[4:], peers[-1]
    reader.save_records(100)
    stop_in_order(night_peers)
    time.sleep(20)
    stop_in_order(day_peers)
    if not is_control:
        for peer in night_peers:
            peer.start(f"--clock-offset-ms={6 * HOUR_MS}")
        wait_for_setup(lambda: peers[3].get_status()["state"] == "partial", "they are partial")
        time.sleep(15)
        stop_in_order(night_peers)
    for peer in day_peers:
        peer.start(f"--clock-offset-ms={12 * HOUR_MS}")

    def are_misses_confirmed() -> bool:
        return all(reader.read_absent_record() == 404 for _ in range(16))

    wait_for_setup(are_misses_confirmed, "misses are confirmed")

    peers[0].start(f"--clock-offset-ms={12 * HOUR_MS}")

    assert poll_until(lambda: peers[0].is_complete() and are_misses_confirmed(), 40), peers[0]
