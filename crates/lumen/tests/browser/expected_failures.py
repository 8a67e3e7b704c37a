"""What the tests of open bugs share, here and in `../known_issues`.

Such a test asserts only the promised behavior. Its set-up raises no `AssertionError`, so a failed
set-up cannot pass for the bug: it fails the test.
"""

import time
from collections.abc import Callable

import pytest


class SetupError(Exception):
    """The test did not reach the state in which it checks its promise."""


def expect_failure(reason: str, strict: bool = False) -> pytest.MarkDecorator:
    """Pass `strict` if the bug shows in every run, so that a test that passes is a failure."""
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
