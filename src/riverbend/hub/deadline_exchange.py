"""Lets the replicas agree on the deadlines of runs whose admission some of them applied late.

A replica that has restarted, paused or been cut off commits a request, and every replica answers
with the time that remains by its own timers. A delay only lengthens such a time, so each adopts the
shortest. After a restart of every process, the machine that admitted a run still knows its time,
unless it has rebooted. If no replica knows it, the run gets a whole deadline.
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
from riverbend.system.timers import Timer

_REQUEST_INTERVAL_SECONDS = 1.0
# In a backlog every admission is applied late, and every replica reads all open runs in each
# request and answer. So such admissions cause a request only after this long for each open run.
_BACKLOG_SECONDS_PER_RUN = 0.0005
# Most backlogs end long before any deadline, so the request also waits this long for each.
_DELAY_SECONDS_PER_RUN = 0.004
# With more open runs, only the leader answers that request, since it applies admissions first.
_MAX_SHARED_RUN_COUNT = 1000
# Untimed runs wait this long for the other replicas' answers.
_ANSWER_TIMEOUT_SECONDS = 0.5
_POLL_SECONDS = 0.02


class DeadlineExchange:
    """One replica's part."""

    def __init__(
        self,
        deadlines: Deadlines,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self._deadlines = deadlines
        self._proposer = proposer
        self._commit_command = commit_command
        self._loop = asyncio.get_running_loop()
        self._has_work = asyncio.Event()
        self._needs_request = self._needs_answer = False
        # False while only a large backlog has caused the due request.
        self._needs_all_answers = False
        self._request_time = -math.inf
        self._backlog_timer = Timer(self._request_backlog_times)
        deadlines.on_late_timer = self._handle_late_timer

    def _handle_late_timer(self, is_replayed: bool, slack_seconds: float) -> None:
        now, run_count = self._loop.time(), len(self._deadlines.expiry_times)
        due_time = max(
            self._request_time + run_count * _BACKLOG_SECONDS_PER_RUN,
            now + min(run_count * _DELAY_SECONDS_PER_RUN, slack_seconds),
        )
        if is_replayed:
            self.request_times()
        elif due_time <= now:
            self._request_backlog_times()
        else:
            self._backlog_timer.schedule_at(due_time)

    def _request_backlog_times(self) -> None:
        self.request_times(len(self._deadlines.expiry_times) <= _MAX_SHARED_RUN_COUNT)

    def request_times(self, needs_all_answers: bool = True) -> None:
        """Ask the other replicas for their timers, because this one's may have started late."""
        self._needs_request = True
        self._needs_all_answers |= needs_all_answers
        self._has_work.set()

    def handle_command(self, command: ShareDeadlines) -> None:
        """Adopt the times of an applied command, and answer it if it is another's request."""
        if not self._proposer.get_incarnation():
            # It may be replayed long after its proposal. This replica's own request follows.
            return
        if not command.is_for_leader:
            self._deadlines.shorten_times(command.remaining_milliseconds)
        if command.is_request and command.store == self._proposer.session:
            self._request_time = self._loop.time()
        elif command.is_request and (self._deadlines.is_leader() or not command.is_for_leader):
            self._needs_answer = True
            self._has_work.set()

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
        if not self._needs_request and age_seconds >= _ANSWER_TIMEOUT_SECONDS:
            self._deadlines.untimed_run_ids.clear()
        is_request = self._needs_request and age_seconds >= _REQUEST_INTERVAL_SECONDS
        if is_request or self._needs_answer:
            is_for_leader = not (self._needs_answer or self._needs_all_answers)
            self._needs_answer = False
            if is_request:
                self._needs_request = self._needs_all_answers = False
            times = [] if is_for_leader else self._deadlines.list_remaining_times()
            try:
                await self._commit_command(
                    ShareDeadlines(self._proposer.session, is_request, times, is_for_leader)
                )
            except UnavailableError:
                if is_request:
                    self.request_times(not is_for_leader)
                raise
