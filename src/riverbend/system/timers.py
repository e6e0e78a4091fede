"""A reusable timer on the event loop's clock."""

import asyncio
import functools
import math
from collections.abc import Callable

# The event loop rounds timers to milliseconds, and may fire them that much early.
TIMER_RESOLUTION_SECONDS = 0.001


class Timer:
    """Calls callback once, at the earliest time that was requested since it last ran."""

    def __init__(self, callback: Callable[[], object]) -> None:
        # Infinity while no call is scheduled.
        self.due_time = math.inf
        self._callback = callback
        self._handle: asyncio.Handle | None = None

    @functools.cached_property
    def _loop(self) -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    def schedule_at(self, time: float) -> None:
        """Run the callback at time, unless it is due earlier."""
        if time < self.due_time:
            self.cancel()
            self._handle, self.due_time = self._loop.call_at(time, self._run_callback), time

    def schedule_after(self, delay_seconds: float) -> None:
        """Run the callback after delay_seconds, unless it is due earlier."""
        self.schedule_at(self._loop.time() + delay_seconds)

    def reschedule_after(self, delay_seconds: float) -> None:
        """Replace the scheduled call by one that runs no earlier than after delay_seconds."""
        self.cancel()
        self.schedule_after(delay_seconds + TIMER_RESOLUTION_SECONDS)

    def schedule_soon(self) -> None:
        """Run the callback after the callbacks that are ready now."""
        if self.due_time > -math.inf:
            self.cancel()
            self._handle, self.due_time = self._loop.call_soon(self._run_callback), -math.inf

    def cancel(self) -> None:
        """Drop the scheduled call, if there is one."""
        if self._handle:
            self._handle.cancel()
        self._handle, self.due_time = None, math.inf

    def _run_callback(self) -> None:
        self._handle, self.due_time = None, math.inf
        self._callback()
