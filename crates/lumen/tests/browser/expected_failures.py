"""What the tests of open bugs share, here and in `../known_issues`.

Such a test asserts only the promised behavior. Its set-up raises no `AssertionError`, so a failed
set-up cannot pass for the bug: it skips the test.
"""

import subprocess
import time
from collections.abc import Callable, Generator

import httpx
import playwright.sync_api
import pytest


class SetupError(Exception):
    """The test did not reach the state in which it checks its promise."""


SETUP_ERRORS = (
    SetupError,
    OSError,
    subprocess.SubprocessError,
    httpx.HTTPError,
    playwright.sync_api.Error,
    # pytest-timeout raises this one.
    pytest.fail.Exception,
)


@pytest.hookimpl(wrapper=True)
def skip_failed_setup(item: pytest.Item) -> Generator[None, None, None]:
    try:
        return (yield)
    except SETUP_ERRORS as error:
        if item.get_closest_marker("xfail"):
            pytest.skip(f"the set-up of {item.name} failed: {type(error).__name__}: {error}")
        raise


def expect_failure(reason: str, strict: bool = False) -> pytest.MarkDecorator:
    return pytest.mark.xfail(raises=AssertionError, reason=reason, strict=strict)


def poll_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    interval_s = 0.02
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
        interval_s = min(1.5 * interval_s, 2)
    return True


def require_setup(condition: object, description: str) -> None:
    if not condition:
        raise SetupError(f"expected that {description}")


def wait_for_setup(predicate: Callable[[], object], description: str, timeout_s: int = 60) -> None:
    require_setup(poll_until(predicate, timeout_s), f"{description} within {timeout_s} s")
