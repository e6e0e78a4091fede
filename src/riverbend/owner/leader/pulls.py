"""A session's stream of work from the hub.

A pull returns as soon as there is a run. While runs keep arriving from a distant hub, several pulls
are outstanding, so that the next run does not wait a round trip for one.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from riverbend.protocol.hub_calls import PullWork, Work
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.group import GroupClient

_TIMEOUT_SECONDS = 4.0
# How long a pull waits at the hub for a run, and how long until another replica is asked.
_WAIT_SECONDS, _HEDGE_SECONDS = 0.5, 0.9
# The hub forms one batch in this time, so more calls per round trip would gain nothing.
_CALL_INTERVAL_SECONDS = 0.005
_MAX_WINDOW_SIZE = 8
# Only one pull is outstanding once no run has arrived for this long.
_IDLE_SECONDS = 1.0


class PullStream:
    """Passes each run and outcome to handle_work once, in the hub's order.

    Both callbacks get the earliest time at which the hub can have written the reply. record_answer
    tells whether that is recent enough to act on.
    """

    def __init__(
        self,
        hub: GroupClient,
        session: int,
        get_revocation_number: Callable[[], int],
        record_answer: Callable[[float], bool],
        handle_work: Callable[[Work, float], Awaitable[None]],
        start_task: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._hub = hub
        self._session = session
        self._get_revocation_number = get_revocation_number
        self._record_answer = record_answer
        self._handle_work = handle_work
        self._start_task = start_task
        self._loop = asyncio.get_running_loop()
        self._run_sequence = self._outcome_sequence = 0
        # True if a reply was lost or dropped, so that the hub must go back to the cursor.
        self._needs_rewind = True
        self._round_trip_seconds = math.inf
        self._last_run_time = -math.inf
        self._pull_count = 0

    def get_window_size(self) -> int:
        """Return how many calls of one kind should be outstanding, at the least round trip seen."""
        if self._round_trip_seconds == math.inf:
            return 1
        return min(1 + int(self._round_trip_seconds / _CALL_INTERVAL_SECONDS), _MAX_WINDOW_SIZE)

    def start_pulls(self, pull_count: int) -> None:
        """Keep at least pull_count pulls outstanding. The first never stops."""
        while self._pull_count < pull_count:
            self._start_task(self._repeat_pull(self._pull_count))
            self._pull_count += 1

    async def _repeat_pull(self, index: int) -> None:
        # Unequal waits keep the pulls from all expiring together.
        wait_seconds = _WAIT_SECONDS * (1 - index / (2 * _MAX_WINDOW_SIZE))
        while not index or self._loop.time() < self._last_run_time + _IDLE_SECONDS:
            sent_at, work = await retry_while_unavailable(lambda: self._send_pull(wait_seconds))
            now = self._loop.time()
            answered_at = min(sent_at + work.waited_seconds, now)
            self._round_trip_seconds = min(self._round_trip_seconds, now - answered_at)
            if self._record_answer(answered_at) and work.previous_sequence <= self._run_sequence:
                await self._handle_work(self._advance_cursors(work), answered_at)
            else:
                self._needs_rewind = True
        self._pull_count -= 1

    async def _send_pull(self, wait_seconds: float) -> tuple[float, Work]:
        pull = PullWork(
            run_sequence=self._run_sequence,
            outcome_sequence=self._outcome_sequence,
            revocation_number=self._get_revocation_number(),
            wait_seconds=wait_seconds,
            session=self._session,
            is_pipelined=self._pull_count > 1 and not self._needs_rewind,
        )
        self._needs_rewind = False
        return self._loop.time(), await self._hub.call(pull, _TIMEOUT_SECONDS, _HEDGE_SECONDS)

    def _advance_cursors(self, work: Work) -> Work:
        """Return the part of work that no earlier reply had."""
        runs = [run for run in work.runs if run.sequence > self._run_sequence]
        outcomes = work.outcomes if work.last_outcome_sequence > self._outcome_sequence else []
        self._outcome_sequence = max(self._outcome_sequence, work.last_outcome_sequence)
        if runs:
            self._run_sequence, self._last_run_time = runs[-1].sequence, self._loop.time()
            self.start_pulls(self.get_window_size())
        return replace(work, runs=runs, outcomes=outcomes)
