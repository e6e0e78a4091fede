"""Futures whose caller may have stopped waiting, without "never retrieved" log lines."""

import asyncio
import concurrent.futures
import threading
from collections.abc import Callable
from typing import Any, TypeVar

_Result = TypeVar("_Result")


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


async def call_in_daemon_thread(function: Callable[[], _Result]) -> _Result:
    """Unlike asyncio.to_thread, this works after the main thread's end, and delays no exit."""
    future: concurrent.futures.Future[_Result] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()

    def call_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=call_function, daemon=True).start()
    return await asyncio.wrap_future(future)
