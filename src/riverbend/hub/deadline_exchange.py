"""Lets the replicas agree on the deadlines of runs whose admission some of them applied late.

A replica that has restarted, paused or been cut off commits a request, and every replica answers
with the time that remains by its own timers. A delay only lengthens such a time, so each adopts the
shortest. Wall clocks decide only for a run that no replica has timed. Each is then compared with
its own machine's last answer, or else with the admission, and the longest remaining time counts.
If a machine does not answer, its clock may have stamped the run, which then gets a whole deadline.
Deadlines.track_runs has another rule for the runs that precede a known loss of history.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.hub.deadlines import Deadlines
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state.commands import ShareDeadlines
from riverbend.node.store import Command
from riverbend.system.errors import UnavailableError

_REQUEST_INTERVAL_SECONDS = 1.0
# Untimed runs wait this long for the other replicas' answers.
_ANSWER_TIMEOUT_SECONDS = 0.5
_POLL_SECONDS = 0.02


class DeadlineExchange:
    """One replica's part. count_machines returns the size of the group with its learners."""

    def __init__(
        self,
        deadlines: Deadlines,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
        count_machines: Callable[[], int],
        get_unix_milliseconds: Callable[[], int],
    ) -> None:
        self._deadlines = deadlines
        self._proposer = proposer
        self._commit_command = commit_command
        self._count_machines = count_machines
        self._get_unix_milliseconds = get_unix_milliseconds
        self._loop = asyncio.get_running_loop()
        self._has_work = asyncio.Event()
        self._needs_request = self._needs_answer = False
        self._request_time = -math.inf
        # By machine, since this replica's last request: a lower bound on its clock minus this one.
        self._clock_offsets: dict[str, int] = {}

    def request_times(self) -> None:
        """Ask the other replicas for their timers, because this one's may have started late."""
        self._needs_request = True
        self._has_work.set()

    def handle_command(self, command: ShareDeadlines) -> None:
        """Adopt the times of an applied command, and answer it if it is another's request."""
        if not self._proposer.get_incarnation():
            # It may be replayed long after its proposal. This replica's own request follows.
            return
        if self._deadlines.shorten_times(command.remaining_milliseconds):
            # The state may have this machine's late timer as its stamp.
            self._needs_answer = True
            self._has_work.set()
        if command.is_request and command.store == self._proposer.session:
            self._clock_offsets, self._request_time = {}, self._loop.time()
        elif command.is_request:
            self._needs_answer = True
            self._has_work.set()
        self._clock_offsets[command.store.name] = command.sent_at - self._get_unix_milliseconds()
        if not self._needs_request and len(self._clock_offsets) >= self._count_machines():
            now = self._get_unix_milliseconds()
            clocks = {name: now + offset for name, offset in self._clock_offsets.items()}
            self._deadlines.time_by_wall_clocks(clocks)

    async def wait_until_timed(self) -> None:
        """Return once this replica knows the deadline of every running run."""
        expiry_time = self._loop.time() + 2 * _REQUEST_INTERVAL_SECONDS
        while self._deadlines.untimed_run_ids:
            if self._loop.time() > expiry_time:
                raise UnavailableError("the replica has yet to learn the deadlines of open runs")
            await asyncio.sleep(_POLL_SECONDS)

    async def exchange_times(self) -> None:
        """Commit this replica's requests and answers, until cancelled."""
        while True:
            await self._has_work.wait()
            is_needed = self._needs_request or self._needs_answer or self._deadlines.untimed_run_ids
            if is_needed and self._deadlines.expiry_times:
                with contextlib.suppress(UnavailableError):
                    await self._take_step()
                await asyncio.sleep(_POLL_SECONDS)
            else:
                self._needs_request = self._needs_answer = False
                self._has_work.clear()

    async def _take_step(self) -> None:
        await self._proposer.open_store()
        age_seconds = self._loop.time() - self._request_time
        if (
            self._clock_offsets
            and not self._needs_request
            and age_seconds >= _ANSWER_TIMEOUT_SECONDS
        ):
            self._deadlines.keep_restarted_timers()
        is_request = bool(self._needs_request or self._deadlines.untimed_run_ids)
        is_request &= age_seconds >= _REQUEST_INTERVAL_SECONDS
        if is_request or self._needs_answer:
            self._needs_answer = False
            if is_request:
                self._needs_request, self._clock_offsets = False, {}
            times, now = self._deadlines.list_remaining_times(), self._get_unix_milliseconds()
            await self._commit_command(
                ShareDeadlines(self._proposer.session, is_request, now, times)
            )
