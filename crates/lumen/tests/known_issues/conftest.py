"""Tests of open bugs. Each asserts the promised behavior, and is expected to fail.

`--control` leaves out each trigger, and the tests must then pass.
"""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster
from hosts import Host, Namespace
from internet import Internet
from peers import BINARY

ENABLING_VARIABLES = {"slow": "LUMEN_SLOW_TESTS", "large": "LUMEN_LARGE_TESTS"}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--control", action="store_true", help="run the tests without their triggers")


def pytest_configure() -> None:
    if not BINARY.is_file():
        raise pytest.UsageError(f"{BINARY} does not exist; run `cargo build`")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if config.getoption("control"):
        config.option.runxfail = True
        items[:] = [item for item in items if "is_control" in item.fixturenames]
    for item in items:
        for marker, variable in ENABLING_VARIABLES.items():
            if item.get_closest_marker(marker) and not os.environ.get(variable):
                item.add_marker(pytest.mark.skip(reason=f"{variable} is not set"))
    # The long tests, which have their own timeout, start first and on different workers.
    items.sort(key=lambda item: item.get_closest_marker("timeout") is None)


@pytest.fixture
def is_control(pytestconfig: pytest.Config) -> bool:
    return pytestconfig.getoption("control")


@pytest.fixture
def local_host(tmp_path: Path) -> Iterator[Host]:
    """Depends on `tmp_path`, so that the processes end before that directory is removed."""
    with contextlib.ExitStack() as exit_stack:
        yield Host(exit_stack)


@pytest.fixture
def cluster(tmp_path: Path, local_host: Host) -> Cluster:
    return Cluster(tmp_path, local_host)


def skip_without_namespace_tools() -> None:
    if os.geteuid() != 0 or not all(map(shutil.which, ["ip", "nft"])):
        pytest.skip("namespaces need root, ip and nft")


@pytest.fixture
def namespace(local_host: Host) -> Namespace:
    skip_without_namespace_tools()
    return Namespace(local_host.exit_stack)


@pytest.fixture
def internet(local_host: Host) -> Internet:
    skip_without_namespace_tools()
    return Internet(local_host.exit_stack)
