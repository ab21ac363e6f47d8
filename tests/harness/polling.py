"""Waits for conditions, and separates a failed set-up from a broken promise."""

import asyncio
import time
from collections.abc import Callable

# An upper bound in seconds for a loaded machine. Only a failing test waits this long.
TIMEOUT = 60.0


class SetupError(Exception):
    """A scenario has not reached its check. This is no `AssertionError`, so it also fails the test of a known issue."""


def require(condition: object, description: str) -> None:
    if not condition:
        raise SetupError(description)


def print_line(*values: object) -> None:
    """Prints `values` after the time of day in UTC, which the nodes' logs also use."""
    print(time.strftime("[%H:%M:%S]", time.gmtime()), *values, flush=True)


def poll_until(condition: Callable[[], object], timeout_s: float, interval_s: float = 0.1) -> bool:
    """Returns whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(interval_s)
    return False


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = TIMEOUT) -> None:
    require(poll_until(condition, timeout_s, 0.02), f"timed out after {timeout_s} s waiting for: {description}")


async def poll_until_async(condition: Callable[[], object], timeout_s: float, interval_s: float = 0.1) -> bool:
    """Like `poll_until`, but the event loop runs between the calls of `condition`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if condition():
            return True
        await asyncio.sleep(interval_s)
    return False


async def wait_until_async(condition: Callable[[], object], description: str, timeout_s: float = TIMEOUT) -> None:
    is_true = await poll_until_async(condition, timeout_s, 0.05)
    require(is_true, f"timed out after {timeout_s} s waiting for: {description}")
