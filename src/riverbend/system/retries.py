"""Repeating an idempotent operation until its outcome is known."""

import asyncio
from collections.abc import Awaitable, Callable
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
