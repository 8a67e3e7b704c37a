"""An overload ends with its trigger.

Set `LUMEN_BINARY` to a release build. With `PEER_COUNT` peers, the design's load keeps one core
a quarter to half busy. An unoptimized build on a shared host can saturate it without any trigger.
"""

import contextlib
import os
import random
import resource
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import FIRST_PORT, Cluster, Peer
from expected_failures import poll_until, require_setup, wait_for_setup
from hosts import Namespace

pytestmark = [pytest.mark.large, pytest.mark.timeout(1800)]

PEER_COUNT = 250
WRITES_PER_PEER_SECOND = 3000 / 40_000
READS_PER_PEER_SECOND = 0.05
# The promised time.
RECOVERY_TIMEOUT_S = 180
# The upper half of each subnet is behind a firewall.
SUBNETS = ("198.18.0.0/23", "198.18.2.0/23")


class ClientLoad:
    """Sends writes and misses at their scheduled times, however many are still unanswered."""

    def __init__(self, peers: list[Peer], executor: ThreadPoolExecutor) -> None:
        self.peers = peers
        self.executor = executor

    def send_requests(self, duration_s: float, write_factor: int = 1) -> list[Future[bool]]:
        rates = [WRITES_PER_PEER_SECOND * write_factor, READS_PER_PEER_SECOND]
        interval_s = 1 / (sum(rates) * len(self.peers))
        start_time, futures = time.monotonic(), []
        for index in range(int(duration_s / interval_s)):
            time.sleep(max(0, start_time + index * interval_s - time.monotonic()))
            [operation] = random.choices([write_record, read_absent_record], rates)
            futures.append(self.executor.submit(operation, random.choice(self.peers)))
        return futures

    def count_failures(self, duration_s: float) -> int:
        futures = self.send_requests(duration_s)
        return sum(bool(future.exception()) or not future.result() for future in futures)

    def check_recovery(self) -> None:
        self.send_requests(RECOVERY_TIMEOUT_S)
        assert self.count_failures(20) == 0


def write_record(peer: Peer) -> bool:
    return peer.send_request("POST", "/v1/records", content=os.urandom(200)).status_code == 201


def read_absent_record(peer: Peer) -> bool:
    return peer.read_absent_record() == 404


def pin_peer(peer: Peer, core: int, niceness: int = 0) -> None:
    for path in Path(f"/proc/{peer.process.pid}/task").iterdir():
        # An idle worker thread can end meanwhile.
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(path.name), {core})
            os.setpriority(os.PRIO_PROCESS, int(path.name), niceness)


def spawn_peer(cluster: Cluster, namespace: Namespace, *arguments: str, ticket: str = "") -> Peer:
    """The first 4 peers and every fifth are public. The peers alternate between `SUBNETS`."""
    index = len(cluster.peers)
    is_public = index < 4 or index % 5 == 0
    ip_address = f"198.18.{2 * (index % 2) + (not is_public)}.{index // 2 + 1}"
    arguments += ("--cores=1", f"--listen={ip_address}:{FIRST_PORT + index}")
    return cluster.spawn_peer(*arguments, host=namespace, ticket=ticket)


def start_ring(cluster: Cluster, namespace: Namespace, peer_count: int, *arguments: str) -> str:
    """Passes `arguments` to the founder, and returns its first ticket, which names only itself."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    namespace.run_script("""
        ip address add 198.18.0.0/22 dev lo
        nft 'add table firewall
        add chain firewall input { type filter hook input priority 0; }
        add rule firewall input ip daddr { 198.18.1.0/24, 198.18.3.0/24 } ct state new drop'""")
    founder = spawn_peer(cluster, namespace, *arguments)
    founder.wait_for_api()
    ticket = founder.get_ticket()
    for _ in range(peer_count - 1):
        spawn_peer(cluster, namespace).wait_for_api()
        time.sleep(0.3)
    wait_for_setup(cluster.is_complete, "all peers are complete", 300)
    return ticket


@pytest.fixture
def load(cluster: Cluster, namespace: Namespace) -> Iterator[ClientLoad]:
    """`PEER_COUNT` peers on one core, which have served the design's load for 30 s."""
    start_ring(cluster, namespace, PEER_COUNT)
    namespace.limit_cores(1)
    for peer in cluster.peers:
        pin_peer(peer, min(os.sched_getaffinity(0)))
    with ThreadPoolExecutor(max_workers=6000) as executor:
        load = ClientLoad(list(cluster.peers), executor)
        require_setup(load.count_failures(30) == 0, f"{PEER_COUNT} peers serve the normal load")
        yield load


def test_ring_recovers_from_a_burst(load: ClientLoad, is_control: bool) -> None:
    load.send_requests(20, write_factor=1 if is_control else 10)

    load.check_recovery()


def test_outboxes_drain_after_all_requests_have_stopped(load: ClientLoad, is_control: bool) -> None:
    load.send_requests(20, write_factor=1 if is_control else 10)
    load.send_requests(60)

    assert poll_until(
        lambda: not any(peer.get_status()["pending_write_count"] for peer in load.peers),
        RECOVERY_TIMEOUT_S,
    )


def test_loaded_ring_recovers_from_a_partition_into_halves(
    namespace: Namespace, load: ClientLoad, is_control: bool
) -> None:
    if not is_control:
        namespace.separate_subnets(*SUBNETS)
        load.send_requests(90)
        namespace.remove_drop_rules()

    load.check_recovery()


@pytest.mark.parametrize("percent", [30, 100])
def test_loaded_ring_recovers_from_a_mass_return(
    load: ClientLoad, is_control: bool, percent: int
) -> None:
    absent_peers = random.Random(1).sample(
        load.peers, 0 if is_control else PEER_COUNT * percent // 100
    )
    for peer in absent_peers:
        peer.kill()
    load.send_requests(30)

    for peer in absent_peers:
        peer.spawn_process("--cores=1")

    load.check_recovery()


def check_joins(
    cluster: Cluster, namespace: Namespace, ticket: str, joins_per_second: float
) -> None:
    for _ in range(PEER_COUNT):
        spawn_peer(cluster, namespace, ticket=ticket)
        time.sleep(1 / joins_per_second)
    joiners = cluster.peers[-PEER_COUNT:]
    for peer in joiners:
        peer.wait_for_api()

    assert poll_until(lambda: all(map(Peer.is_complete, joiners)), 400), joiners[-3:]


def test_peer_with_an_upload_limit_admits_all_joiners(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """A referral to other members takes about 1 kB, and the limit allows 32 kB per joiner."""
    ticket = start_ring(
        cluster, namespace, 24, f"--upload-limit={'none' if is_control else '20kB'}"
    )

    check_joins(cluster, namespace, ticket, joins_per_second=30)


def test_peer_that_has_fallen_behind_admits_all_joiners(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """The founder has 0.7% of a core, which suffices for the control's 1.5 joins per second."""
    *other_cores, founder_core = sorted(os.sched_getaffinity(0))
    namespace.limit_cores(len(other_cores))
    ticket = start_ring(cluster, namespace, 24)
    pin_peer(cluster.peers[0], founder_core, niceness=19)
    busy_loop = ("nice", "--adjustment=-3", "sh", "-c", "while :; do :; done")
    cluster.local_host.start_process("taskset", "--cpu-list", str(founder_core), *busy_loop)
    time.sleep(10)

    check_joins(cluster, namespace, ticket, joins_per_second=1.5 if is_control else 30)
