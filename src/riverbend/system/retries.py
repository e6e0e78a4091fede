"""Repeating an idempotent operation until its outcome is known."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from riverbend.system.errors import UnavailableError

_Result = TypeVar("_Result")


async def retry_while_unavailable(
    operation: Callable[[], Awaitable[_Result]], delay_seconds: float = 0.05
) -> _Result:
    """Return the result of operation, repeating it delay_seconds after each UnavailableError."""
    while True:
        try:
            return await operation()
        except UnavailableError:
            await asyncio.sleep(delay_seconds)


def iterate_attempts(timeout_seconds: float, delay_seconds: float) -> Iterator[None]:
    """Yield at once, and then after each sleep of delay_seconds, until timeout_seconds pass."""
    deadline = time.monotonic() + timeout_seconds
    yield
    while time.monotonic() <= deadline:
        time.sleep(delay_seconds)
        yield
