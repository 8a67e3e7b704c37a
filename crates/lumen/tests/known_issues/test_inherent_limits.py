"""Broken promises for which no fix is known."""

import time

import pytest

from cluster import Cluster
from expected_failures import expect_failure, poll_until
from internet import Internet


@expect_failure("an isolated peer has only its own clock", strict=True)
def test_isolated_peer_refuses_a_future_record(cluster: Cluster, is_control: bool) -> None:
    """The peer's clock is a day fast, and the record an hour ahead."""
    peer = cluster.add_peer(f"--clock-offset-ms={0 if is_control else 86_400_000}")
    parameters = {"timestamp_us": int((time.time() + 3600) * 1e6), "timeout_ms": 100}

    response = peer.send_request("POST", "/v1/records", params=parameters, content=b"heron")

    assert response.status_code == 400, response.text


@expect_failure("machine IDs need no proof", strict=True)
def test_one_machine_cannot_save_a_write(cluster: Cluster) -> None:
    """One member runs 4 peers on one machine, each with another `--machine-id`."""
    author, *_ = cluster.add_peers(4)

    assert not author.write_payloads([b"heron"])


@pytest.mark.timeout(200)
def test_range_completes_without_one_of_its_last_holders(
    cluster: Cluster, is_control: bool
) -> None:
    """All 5 holders lose power, and 4 return a day later; the wait is 1 minute."""
    peers = cluster.add_peers(5)
    time.sleep(15)
    for peer in peers:
        peer.kill()

    peers = peers if is_control else peers[:-1]
    for peer in peers:
        peer.start("--clock-offset-ms=86400000")

    assert poll_until(lambda: all(peer.is_complete() for peer in peers), 60), peers


@pytest.mark.timeout(200)
@expect_failure("neither peer has a working address of the other", strict=True)
def test_peers_meet_after_all_their_addresses_have_changed(
    cluster: Cluster, internet: Internet, is_control: bool
) -> None:
    """Both peers get new IP addresses while they are stopped; the wait is 1 minute."""
    sites = [internet.add_site("public") for _ in range(2)]
    peers = cluster.add_peers_on(site.host for site in sites)
    for peer in peers:
        peer.stop()

    for site in sites[1:] if is_control else sites:
        site.assign_new_ip()
    for peer in peers:
        peer.start()

    assert poll_until(lambda: peers[0].get_status()["neighbor_count"], 60), peers
