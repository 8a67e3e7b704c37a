"""Peer and relay processes, and waits for their states."""

import json
import os
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import httpx
from lumen_client import AuthorKey, Record
from lumen_client.record import encode_record_stream

from expected_failures import require_setup, wait_for_setup
from hosts import Host, Namespace
from internet import Site
from peers import BINARY

FIRST_PORT = 7000
MAX_BATCH_SIZE = 10_000
RELAY_PORT = 7843
RING_SIZE = 2**32
# The promised time.
CONVERGENCE_TIMEOUT_S = 600


def contains_address(ring_slice: dict[str, int], address: int) -> bool:
    return (address - ring_slice["start"]) % RING_SIZE < ring_slice["length"]


class Peer:
    def __init__(self, data_directory: Path, host: Host, machine_id: str) -> None:
        self.data_directory = data_directory
        self.machine_id = machine_id
        self.host = host
        self.client = host.exit_stack.enter_context(httpx.Client(trust_env=False, timeout=120))

    def __repr__(self) -> str:
        status = self.get_status()
        slice_length = status["slice"]["length"] if status["slice"] else 0
        return (
            f"<{self.machine_id} {status['state']} {status['reachability']['state']}"
            f" slice={slice_length / RING_SIZE:.1%} records={status['record_count']}"
            f" neighbors={status['neighbor_count']} problems={self.list_problem_codes()}>"
        )

    def start_command(self, *arguments: str | Path, **options: Any) -> subprocess.Popen[str]:
        command = [BINARY, "--data-dir", self.data_directory, *arguments]
        return self.host.start_process(*command, stdin=subprocess.DEVNULL, **options)

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        process = self.start_command(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        outputs = process.communicate()
        return subprocess.CompletedProcess(arguments, process.returncode, *outputs)

    def get_path(self, file_name: str) -> Path:
        return self.host.root_directory / self.data_directory.relative_to("/") / file_name

    def start(self, *arguments: str) -> None:
        self.spawn_process(*arguments)
        self.wait_for_api()

    def spawn_process(self, *arguments: str) -> None:
        self.get_path("api-address").unlink(missing_ok=True)
        self.process = self.start_command(
            "run", "--cores=2", f"--machine-id={self.machine_id}", *arguments
        )

    def wait_for_api(self) -> None:
        wait_for_setup(self.get_path("api-address").exists, f"{self.machine_id} starts")

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def send_request(self, method: str, path: str, **options: Any) -> httpx.Response:
        url = f"http://{self.get_path('api-address').read_text()}{path}"
        headers = {"Authorization": f"Bearer {self.get_path('api-token').read_text().strip()}"}
        with self.host.enter_network():
            return self.client.request(method, url, headers=headers, **options)

    def get_json(self, path: str) -> Any:
        return self.send_request("GET", path).raise_for_status().json()

    def get_status(self) -> dict[str, Any]:
        return self.get_json("/v1/status")

    def get_ticket(self) -> str:
        return self.get_json("/v1/invite")["ticket"]

    def list_problem_codes(self) -> list[str]:
        return [problem["code"] for problem in self.get_status()["problems"]]

    def is_complete(self) -> bool:
        return self.get_status()["state"] == "complete"

    def is_public(self) -> bool:
        return self.get_status()["reachability"]["state"] == "public"

    def read_absent_record(self, address: int | None = None) -> int:
        """Returns the HTTP status: 404 for `not_found`, 503 for `unavailable`."""
        prefix = os.urandom(4) if address is None else address.to_bytes(4, "big")
        return self.send_request(
            "GET", f"/v1/records/{(prefix + os.urandom(28)).hex()}"
        ).status_code

    def has_quorums(self) -> bool:
        """Returns whether 64 writes at random addresses are saved, and a miss is `not_found`."""
        saved_ids = self.write_payloads((os.urandom(100) for _ in range(64)), timeout_ms=5000)
        return len(saved_ids) == 64 and self.read_absent_record() == 404

    def count_missing_records(self, record_ids: set[str]) -> int:
        """Counts the `record_ids` that are in the slice but not on the disk."""
        own_slice = self.get_status()["slice"]
        stored_ids = self.send_request("GET", "/v1/local/ids").raise_for_status().text.split()
        return sum(
            contains_address(own_slice, int(record_id[:8], 16))
            for record_id in record_ids.difference(stored_ids)
        )

    def write_payloads(self, payloads: Iterable[bytes], timeout_ms: int = 30_000) -> set[str]:
        return self.write_records(map(AuthorKey.generate().sign_record, payloads), timeout_ms)

    def write_records(self, records: Iterable[Record], timeout_ms: int) -> set[str]:
        """Writes one batch, and returns the IDs of the saved records."""
        stream = encode_record_stream(records)
        response = self.send_request(
            "POST", f"/v1/records/batch?timeout_ms={timeout_ms}", content=stream
        )
        results = map(json.loads, response.text.splitlines())
        return {result["id"] for result in results if result.get("status") == "saved"}

    def save_records(self, record_count: int, payload_bytes: int = 100) -> set[str]:
        key = AuthorKey.generate()
        return self.save_signed_records(
            [key.sign_record(os.urandom(payload_bytes)) for _ in range(record_count)]
        )

    def save_signed_records(self, records: list[Record]) -> set[str]:
        saved_ids: set[str] = set()
        for index in range(0, len(records), MAX_BATCH_SIZE):
            saved_ids |= self.write_records(records[index : index + MAX_BATCH_SIZE], 30_000)
        require_setup(len(saved_ids) == len(records), f"{len(records)} records are saved")
        return saved_ids

    def save_batches(self, batch_count: int, batch_size: int, payload_bytes: int) -> set[str]:
        batches = (self.save_records(batch_size, payload_bytes) for _ in range(batch_count))
        return set().union(*batches)


class Relay:
    def __init__(self, data_directory: Path, site: Site, host_name: str | None) -> None:
        self.data_directory = data_directory
        self.site = site
        self.host_name = host_name or site.public_ip

    def start(self, port: int = RELAY_PORT) -> None:
        addresses = [f"--listen=0.0.0.0:{port}", f"--public-address={self.host_name}:{port}"]
        self.process = self.site.host.start_process(
            BINARY, "relay", "--data-dir", self.data_directory, *addresses, stdout=subprocess.PIPE
        )
        self.url = self.process.stdout.readline().strip()
        require_setup(self.url, "the relay prints its URL")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Cluster:
    def __init__(self, directory: Path, local_host: Host) -> None:
        self.directory = directory
        self.local_host = local_host
        self.peers: list[Peer] = []

    def add_peer(self, *arguments: str, **options: Any) -> Peer:
        """Calls `spawn_peer`, and waits for the peer's API."""
        peer = self.spawn_peer(*arguments, **options)
        peer.wait_for_api()
        return peer

    def spawn_peer(
        self, *arguments: str, host: Host | None = None, ticket: str = "", machine_id: str = ""
    ) -> Peer:
        """The first peer founds the network. The others join with `ticket`, or with the first's."""
        index, host = len(self.peers), host or self.local_host
        port = FIRST_PORT + index if isinstance(host, Namespace) else 0
        network = f"--join={ticket or self.peers[0].get_ticket()}" if index else "--new-network"
        peer = Peer(self.directory / f"peer-{index}", host, machine_id or f"machine-{index}")
        peer.spawn_process(f"--listen={host.listen_ip}:{port}", network, *arguments)
        self.peers.append(peer)
        return peer

    def add_peers(self, peer_count: int, *arguments: str) -> list[Peer]:
        return self.add_peers_on([self.local_host] * peer_count, *arguments)

    def add_peers_on(self, hosts: Iterable[Host], *arguments: str) -> list[Peer]:
        peers = [self.add_peer(*arguments, host=host) for host in hosts]
        wait_for_setup(self.is_complete, "all peers are complete")
        return peers

    def add_relay(self, site: Site, host_name: str | None = None) -> Relay:
        relay = Relay(self.directory / f"relay-{site.link_name}", site, host_name)
        relay.start()
        return relay

    def wait_for_voters(self, voter_count: int) -> None:
        wait_for_setup(
            lambda: all(peer.get_status()["min_voter_count"] >= voter_count for peer in self.peers),
            f"every address has {voter_count} voters",
        )

    def is_complete(self) -> bool:
        return all(peer.is_complete() for peer in self.peers)

    def has_converged(self, record_ids: set[str]) -> bool:
        return not any(peer.count_missing_records(record_ids) for peer in self.peers)
