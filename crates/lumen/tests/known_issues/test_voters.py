"""Quorums that end although most machines are online."""

import os
import time

import pytest

from cluster import RING_SIZE, Cluster, Peer, contains_address
from expected_failures import poll_until, require_setup

pytestmark = pytest.mark.timeout(200)


def stop_peers(peers: list[Peer]) -> None:
    """Shuts `peers` down at once."""
    for peer in peers:
        peer.process.terminate()
    for peer in peers:
        peer.process.wait()


def test_ring_restarts_without_one_machine_after_clean_shutdowns(
    cluster: Cluster, is_control: bool
) -> None:
    """4 machines with 2 peers each stop in turn, and 3 return. In the control, all stop at once."""
    machines = [
        [cluster.add_peer(machine_id=f"machine-{index}") for _ in range(2)] for index in range(4)
    ]
    cluster.wait_for_voters(4)
    time.sleep(12)
    cluster.peers[0].save_records(100)
    for peers in [cluster.peers] if is_control else machines:
        stop_peers(peers)
        time.sleep(2)

    peers = [peer for peer in cluster.peers if peer not in machines[1]]
    for peer in peers:
        peer.start()

    # 3 machines cannot save a write, so only misses show the quorums.
    addresses = range(0, RING_SIZE, RING_SIZE // 32)
    assert poll_until(
        lambda: all(peers[0].read_absent_record(it) == 404 for it in addresses), 60
    ), peers


def test_writes_are_saved_after_laptops_shut_down_and_most_return(
    cluster: Cluster, is_control: bool
) -> None:
    """6 laptops stop beside 2 servers, and the first 4 return; in the control, the last 4."""
    server, _, *laptops = cluster.add_peers(8)
    cluster.wait_for_voters(8)
    server.save_records(100)
    for laptop in laptops:
        laptop.stop()
        time.sleep(5)

    for laptop in laptops[2:] if is_control else laptops[:4]:
        laptop.start()

    assert poll_until(server.has_quorums, 60), server


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_quorum_survives_failures_that_are_20_s_apart(cluster: Cluster, is_control: bool) -> None:
    """3 of the 5 holders of an address die, among 20 peers. In the control, they are 60 s apart."""
    cluster.add_peer("--replication=5")
    cluster.add_peers(19)
    time.sleep(20)
    cluster.peers[0].save_records(200)
    slices = {peer: peer.get_status()["slice"] for peer in cluster.peers}

    def list_holders(address: int) -> list[Peer]:
        holders = (peer for peer in slices if contains_address(slices[peer], address))
        return sorted(holders, key=lambda peer: (address - slices[peer]["start"]) % RING_SIZE)

    address = min(range(2**23, RING_SIZE, 2**24), key=lambda it: len(list_holders(it)))
    holders = list_holders(address)
    reader = next(peer for peer in cluster.peers if peer not in holders)
    stop_peers(holders[5:])
    time.sleep(5)

    for holder in holders[:3]:
        holder.kill()
        time.sleep(60 if is_control else 20)

    assert poll_until(lambda: reader.read_absent_record(address) == 404, 60), holders[3:5]


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_voters_with_stalled_disks_are_replaced(cluster: Cluster, is_control: bool) -> None:
    """The syncs of 5 of 14 peers block, 20 s apart; in the control, they fail. Needs strace."""
    failing_peers = cluster.add_peers(9)[:5]
    cluster.wait_for_voters(9)
    author, *_ = cluster.add_peers(5)
    author.save_records(200)
    fault = "error=EIO" if is_control else "delay_enter=1000s"

    for peer in failing_peers:
        options = [f"--inject=fsync,fdatasync:{fault}", f"--output={os.devnull}"]
        peer.host.start_process("strace", "-fq", f"--attach={peer.process.pid}", *options)
        for _ in range(10):
            author.write_payloads((os.urandom(100) for _ in range(16)), timeout_ms=1)
            time.sleep(2)
    require_setup(all(map(Peer.list_problem_codes, failing_peers)), "each disk fault is reported")

    assert poll_until(author.has_quorums, 70), author


def test_peers_complete_after_the_founder_wrote_under_a_fast_clock(
    cluster: Cluster, is_control: bool
) -> None:
    """A founder with one member takes 20 writes a day ahead. Its clock is corrected, and 6 join."""
    founder = cluster.add_peer(f"--clock-offset-ms={0 if is_control else 86_400_000}")
    cluster.add_peer()
    time.sleep(10)
    for _ in range(20):
        response = founder.send_request("POST", "/v1/records?timeout_ms=1", content=os.urandom(20))
        require_setup(response.json().get("status") == "pending", "the write is pending")
    founder.stop()
    founder.start()

    joiners = [cluster.add_peer() for _ in range(6)]

    assert poll_until(lambda: all(map(Peer.is_complete, joiners)), 60), joiners


def test_no_quorum_ratio_shows_the_loss_of_all_other_voters(
    cluster: Cluster, is_control: bool
) -> None:
    """4 of 5 machines die; in the control 3, which also ends the quorum."""
    survivor, *peers = cluster.add_peers(5)
    cluster.wait_for_voters(5)
    survivor.save_records(100)

    for peer in peers[:3] if is_control else peers:
        peer.kill()
    time.sleep(60)

    lines = survivor.send_request("GET", "/metrics").raise_for_status().text.splitlines()
    ratios = [float(it.split()[1]) for it in lines if it.startswith("lumen_no_quorum_ratio ")]
    assert any(ratios), survivor
