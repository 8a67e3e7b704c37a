"""Clusters of real peer processes."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from lumen_client import Client

REPOSITORY = Path(__file__).parents[3]
BINARY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/lumen"


def run_lumen(data_directory, *arguments):
    command = [BINARY, "--data-dir", data_directory, *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=180).stdout


@contextlib.contextmanager
def start_cluster(directory, peer_count):
    """Yields the data directory of each peer."""
    try:
        run_lumen(directory, "cluster", "up", "--peers", str(peer_count))
        yield sorted(path.parent for path in directory.rglob("api-address"))
    finally:
        run_lumen(directory, "cluster", "down")


@pytest.fixture(scope="session")
def data_directories(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), 5) as directories:
        yield directories


@pytest.fixture
def writer(data_directories):
    with Client.from_data_directory(data_directories[0]) as client:
        yield client


@pytest.fixture
def reader(data_directories):
    with Client.from_data_directory(data_directories[-1]) as client:
        yield client
