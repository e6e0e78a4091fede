"""Futures whose caller may have stopped waiting, without "never retrieved" log lines."""

import asyncio
from typing import Any


def discard_outcome(future: asyncio.Future[Any]) -> None:
    """Mark a future's exception as retrieved. For use as a done callback."""
    if not future.cancelled():
        future.exception()


def complete_future(
    future: asyncio.Future[Any], result: object, error: BaseException | None = None
) -> None:
    """Set error, or result if error is None, unless future is done."""
    if future.done():
        return
    if error is None:
        future.set_result(result)
    else:
        future.set_exception(error)
        discard_outcome(future)
