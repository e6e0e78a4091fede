"""Closing runs at their deadlines.

Each replica times a run on its own monotonic clock from the moment that it applies the admission,
which is never before the admission itself, and any replica may propose the closure. So neither
clock skew nor a failover closes a run early or keeps it open.
"""

import asyncio
import contextlib

from riverbend.hub.commands import CloseRun
from riverbend.hub.runs import Run
from riverbend.node.base import Node, get_unix_milliseconds
from riverbend.system.errors import UnavailableError

# A follower gives the leader this long to close a run first.
_FOLLOWER_DELAY_SECONDS = 0.2
_RETRY_SECONDS = 0.1


class Deadlines:
    """The timers of the running runs."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._loop = asyncio.get_running_loop()
        self._expiry_times: dict[str, float] = {}
        self._timers: dict[str, asyncio.TimerHandle] = {}

    def track_run(self, run: Run) -> None:
        """Start or stop the timer of a run, as its state requires."""
        if run.state != "running":
            self._expiry_times.pop(run.id, None)
            if timer := self._timers.pop(run.id, None):
                timer.cancel()
        elif run.id not in self._timers:
            duration_seconds = run.document.deadline_milliseconds / 1000
            duration_seconds -= run.waited_milliseconds / 1000
            self._expiry_times[run.id] = self._loop.time() + duration_seconds
            delay_seconds = duration_seconds
            if not self._node.replica.is_active:
                # A starting replica has only the wall clock to tell how old the run is. It acts
                # on that only as leader, which is when every replica may have restarted.
                age_seconds = (get_unix_milliseconds() - run.admitted_at) / 1000
                delay_seconds -= min(max(age_seconds, 0), duration_seconds)
            self._schedule_check(run.id, delay_seconds)

    def track_runs(self, runs: dict[str, Run]) -> None:
        """Track exactly the given runs."""
        for run_id in self._timers.keys() - runs.keys():
            self._timers.pop(run_id).cancel()
            del self._expiry_times[run_id]
        for run in runs.values():
            self.track_run(run)

    def get_remaining_seconds(self, run_id: str) -> float | None:
        """Return the time until a run's deadline, or None if it is not running."""
        expiry_time = self._expiry_times.get(run_id)
        return None if expiry_time is None else expiry_time - self._loop.time()

    def _schedule_check(self, run_id: str, delay_seconds: float) -> None:
        self._timers[run_id] = self._loop.call_later(delay_seconds, self._check_run, run_id)

    def _check_run(self, run_id: str) -> None:
        overdue_seconds = self._loop.time() - self._expiry_times[run_id]
        if self._node.replica.is_leader or overdue_seconds >= _FOLLOWER_DELAY_SECONDS:
            self._node.start_task(self._close_run(run_id))
        else:
            self._schedule_check(run_id, _RETRY_SECONDS)

    async def _close_run(self, run_id: str) -> None:
        with contextlib.suppress(UnavailableError):
            await self._node.commit_command(CloseRun(run_id))
        if run_id in self._timers:
            self._schedule_check(run_id, _RETRY_SECONDS)
