"""Clusters of real peer processes."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[4]
DEBUG_BINARY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/lumen"
BINARY = Path(os.environ.get("LUMEN_BINARY", DEBUG_BINARY)).absolute()
MARKUP = '<img src=x onerror="alert(1)"><b>&amp;</b>'


def run_lumen(data_directory, *arguments, check=True, **options):
    command = [BINARY, "--data-dir", data_directory, *arguments]
    result = subprocess.run(command, check=check, stdout=subprocess.PIPE, timeout=180, **options)
    return result.stdout.decode().strip()


def get_status(data_directory):
    return json.loads(run_lumen(data_directory, "status", "--json"))


def get_origin(data_directory):
    return "http://" + (data_directory / "api-address").read_text()


def open_page(page, data_directory):
    page.goto(run_lumen(data_directory, "open", "--print"))
    page.get_by_role("main").wait_for()


@contextlib.contextmanager
def start_cluster(directory, peer_count, *arguments):
    """Yields the data directory of each peer."""
    try:
        run_lumen(directory, "cluster", "up", "--peers", str(peer_count), *arguments)
        yield [directory / f"peer-{index}" for index in range(peer_count)]
    finally:
        run_lumen(directory, "cluster", "down")


@contextlib.contextmanager
def start_peer(data_directory, *arguments):
    addresses = ["--listen=127.0.0.1:0", "--api=127.0.0.1:0"]
    command = [BINARY, "--data-dir", data_directory, "run", "--exit-on-stdin-close"]
    with subprocess.Popen([*command, *addresses, *arguments], stdin=subprocess.PIPE):
        yield


def run_cluster_command(data_directory, *arguments):
    """Stops or starts the cluster's peer that has `data_directory`."""
    index = data_directory.name.removeprefix("peer-")
    run_lumen(data_directory.parent, "cluster", *arguments, index)


@contextlib.contextmanager
def suspend_peer(data_directory):
    pid = int((data_directory / "pid").read_text())
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
