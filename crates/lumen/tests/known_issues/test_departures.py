"""Answers after peers shut down or leave."""

import os
import time

import pytest

from cluster import Cluster
from expected_failures import poll_until, require_setup


@pytest.mark.slow
@pytest.mark.timeout(300)
def test_holders_with_a_backlog_do_not_confirm_absence(cluster: Cluster) -> None:
    """3 holders still download 2 MB of saved records when the other 4 shut down."""
    sources = cluster.add_peers(4)
    reader, *_ = cluster.add_peers(3, "--download-limit=10kB")
    # A record whose quorum needs a limited voter can stay pending, and is not due.
    saved_ids = sources[0].write_payloads(os.urandom(1000) for _ in range(2000))
    time.sleep(45)
    for peer in sources:
        peer.stop()
        time.sleep(2)
    time.sleep(30)
    missing_ids = saved_ids.difference(reader.send_request("GET", "/v1/local/ids").text.split())
    require_setup(len(missing_ids) >= 10, "the reader has a backlog")

    for record_id in list(missing_ids)[:10]:
        assert reader.send_request("GET", f"/v1/records/{record_id}").status_code != 404, reader


@pytest.mark.slow
@pytest.mark.timeout(300)
def test_departed_clocks_do_not_set_network_time(cluster: Cluster, is_control: bool) -> None:
    """10 peers whose clocks are an hour fast join 4 others for 8 s, one at a time."""
    peers = cluster.add_peers(4)
    for _ in range(10):
        temporary_peer = cluster.add_peer(f"--clock-offset-ms={0 if is_control else 3_600_000}")
        time.sleep(8)
        temporary_peer.stop()
    time.sleep(10)
    parameters = {"timestamp_us": int((time.time() + 1800) * 1e6), "timeout_ms": 1000}

    for peer in peers:
        response = peer.send_request("POST", "/v1/records", params=parameters, content=b"heron")
        assert response.status_code == 400, response.text


@pytest.mark.slow
@pytest.mark.timeout(300)
def test_crash_after_leaves_keeps_the_quorum(cluster: Cluster, is_control: bool) -> None:
    """6 of 10 peers leave, and the others are killed at once and restarted."""
    peers = cluster.add_peers(10)
    for peer in peers:
        peer.save_records(500)
    processes = [peer.start_command("leave") for peer in peers[:6]]
    require_setup(all(process.wait() == 0 for process in processes), "6 peers leave")
    peers = peers[6:]
    if is_control:
        time.sleep(10)
    for peer in peers:
        peer.kill()
    for peer in peers:
        peer.start()
    time.sleep(25)

    assert poll_until(lambda: all(peer.read_absent_record() == 404 for peer in peers), 45), peers
