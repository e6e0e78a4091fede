"""A session's stream of work from the hub.

The hub streams each batch of runs as an interim reply, so that no run waits a round trip for the
next pull. While runs keep arriving from a distant hub, a second pull waits to continue the stream.
Together they ask for little more than the link carries in a round trip, so that no reply waits long
behind another.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.owner.leader.deferred_runs import DeferredRunFetcher
from riverbend.owner.leader.hub_link import HubLink
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import OUTAGE_SECONDS, DeferredRun, ListOpenRuns, PullWork, Work
from riverbend.system.errors import UnavailableError
from riverbend.system.retries import retry_while_unavailable
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS

# Only an answered pull measures the link, so each that times out doubles the timeout of the next.
_TIMEOUT_SECONDS, _MAX_TIMEOUT_SECONDS = 4.0, 32.0
# How long the outstanding pulls together wait at the hub, and when another replica is asked.
_WAIT_SECONDS, _HEDGE_SECONDS = 0.5, 0.9
# The hub forms one batch in this time, so more calls per round trip would gain nothing.
_CALL_INTERVAL_SECONDS = 0.005
_MAX_WINDOW_SIZE, _MAX_PULL_COUNT = 8, 2
# Only one pull is outstanding once no run has arrived for this long.
_IDLE_SECONDS = 1.0
# The outstanding pulls ask for the bytes of two round trips and this long, or else for the minimum.
_QUEUE_SECONDS, _MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES = 0.5, 2**15, 2**30
# After an outage, runs whose deadline is this much later are served again, once per interval.
_MIN_EXTENSION_SECONDS, _LIST_INTERVAL_SECONDS = 1.0, 0.5


class _Reply(NamedTuple):
    work: Work
    # When its pull was sent, and the earliest time at which the hub can have written it.
    sent_at: float
    answered_at: float


@dataclass
class PullStream:
    """Passes each run and integration to _handle_work once."""

    _link: HubLink
    _session: int
    # The highest NetworkRecords.version that the session has received.
    _records_version: int
    # It also gets the earliest time at which the hub can have written the reply.
    _handle_work: Callable[[Work, float], Awaitable[None]]
    _run_sequence = _integration_sequence = _pull_count = 0
    # True if a reply was lost, so that the hub must go back to the cursor.
    _needs_rewind = True
    # When the last pull that does so was sent. It replaces the earlier ones and their gaps.
    _rewind_time = _last_run_time = -math.inf
    _timeout_seconds = _TIMEOUT_SECONDS
    _answered_at = math.inf

    def __post_init__(self) -> None:
        self._fetcher = DeferredRunFetcher(self._link, self._handle_work)
        self._interim_replies = asyncio.Queue[_Reply]()
        # The runs whose deadline an outage of the hub has extended, by its last list.
        self._extended_ids: set[str] = set()
        self._needs_list = asyncio.Event()

    def start_pulls(self) -> None:
        """Start the pull that never stops."""
        self._link.tasks.create_task(self._handle_interim_replies())
        self._link.tasks.create_task(self._serve_extended_runs())
        self._add_pulls()

    def _add_pulls(self) -> None:
        while self._pull_count < min(self._link.window_size, _MAX_PULL_COUNT):
            self._link.tasks.create_task(self._repeat_pull(is_first=not self._pull_count))
            self._pull_count += 1

    async def _repeat_pull(self, is_first: bool) -> None:
        while is_first or self._link.get_time() < self._last_run_time + _IDLE_SECONDS:
            await self._complete_pull()
        self._pull_count -= 1

    async def _complete_pull(self) -> None:
        if reply := await retry_while_unavailable(self._send_pull):
            await self._handle_reply(reply)

    async def _handle_interim_replies(self) -> None:
        while reply := await self._interim_replies.get():
            needed_rewind = self._needs_rewind
            await self._handle_reply(reply)
            # The outstanding pulls would continue after the missing reply until they expire.
            if self._needs_rewind and not needed_rewind:
                self._link.tasks.create_task(self._complete_pull())

    async def _handle_reply(self, reply: _Reply) -> None:
        link, work, answered_at = self._link, reply.work, reply.answered_at
        link.record_answer(answered_at)
        if answered_at > self._answered_at + OUTAGE_SECONDS:
            self._needs_list.set()
        self._answered_at, self._clock = link.get_time(), work.clock
        call_count = 1 + int(link.estimator.round_trip_seconds / _CALL_INTERVAL_SECONDS)
        link.window_size = min(call_count, _MAX_WINDOW_SIZE)
        if work.previous_sequence > self._run_sequence:
            self._needs_rewind |= reply.sent_at >= self._rewind_time
            return
        # A late reply is used too: its deadlines count from answered_at.
        await self._handle_work(work := self._advance_cursors(work), answered_at)
        self._fetcher.add_work(work, answered_at)

    def record_result(self, run_id: str) -> None:
        """Note that a run has been served, perhaps under the deadline that it had at first."""
        if run_id in self._extended_ids:
            self._needs_list.set()

    async def _list_open_runs(self) -> tuple[float, list[DeferredRun]]:
        """Return the earliest time at which the hub can have written the list, and the list."""
        link, call = self._link, ListOpenRuns(self._session)
        sent_at = link.get_time()
        return sent_at, await link.call_once(call, _TIMEOUT_SECONDS, link.estimator.report_seconds)

    async def _serve_extended_runs(self) -> None:
        link = self._link
        while await self._needs_list.wait():
            self._needs_list.clear()
            last_sequence = self._run_sequence
            sent_at, open_runs = await retry_while_unavailable(self._list_open_runs)
            runs = [
                run
                for run in open_runs
                if run.sequence <= last_sequence
                if sent_at + run.remaining_seconds
                > link.expiry_times.get(run.run_id, -math.inf) + _MIN_EXTENSION_SECONDS
            ]
            self._extended_ids = {run.run_id for run in runs}
            if runs:
                self._fetcher.add_work(Work([], 0.0, self._clock, deferred_runs=runs), sent_at)
            await asyncio.sleep(_LIST_INTERVAL_SECONDS)

    def _build_pull(self) -> PullWork:
        link, estimator = self._link, self._link.estimator
        window_seconds = 2 * estimator.round_trip_seconds + _QUEUE_SECONDS
        window_bytes = link.compute_download_bytes(window_seconds, _MIN_WINDOW_BYTES)
        max_pull_count = min(link.window_size, _MAX_PULL_COUNT)
        return PullWork(
            run_sequence=self._run_sequence,
            integration_sequence=self._integration_sequence,
            records_version=self._records_version,
            wait_seconds=_WAIT_SECONDS / max(self._pull_count, 1),
            session=self._session,
            is_pipelined=self._pull_count > 1 and not self._needs_rewind,
            max_byte_count=int(min(window_bytes, _MAX_WINDOW_BYTES) / max_pull_count),
            # A receipt and then an envelope must follow.
            min_remaining_seconds=2 * estimator.report_seconds,
            # A narrow link fetches them in slices, which delay no run.
            with_closures=not link.is_narrow(),
            is_streamed=True,
        )

    async def _send_pull(self) -> _Reply | None:
        """Return the final reply, if that has work."""
        link, estimator, pull = self._link, self._link.estimator, self._build_pull()
        timeout_seconds, queued_byte_count = self._timeout_seconds, estimator.count_queued_bytes()
        self._needs_rewind, sent_at = False, link.get_time()
        if not pull.is_pipelined:
            self._rewind_time = sent_at

        def measure_reply(work: Work, is_interim: bool = False) -> _Reply:
            now = link.get_time()
            answered_at = min(sent_at + work.waited_seconds, now)
            if work.runs or (work.closures and work.closures.items):
                estimator.record_download(len(encode(work)), answered_at, now)
            # The replies to one pull are separate samples, unless they travel together.
            times = answered_at if is_interim else sent_at, answered_at, now
            estimator.record_pull(*times, link.is_narrow(), queued_byte_count)
            return _Reply(work, sent_at, answered_at)

        def queue_reply(work: Work | None) -> None:
            if work:
                self._interim_replies.put_nowait(measure_reply(work, is_interim=True))

        try:
            durations = timeout_seconds, estimator.transit_seconds, _HEDGE_SECONDS
            work = await link.call_once(pull, *durations, on_interim=queue_reply)
        except UnavailableError:
            has_timed_out = link.get_time() + TIMER_RESOLUTION_SECONDS >= sent_at + timeout_seconds
            if has_timed_out and link.client.has_responsive_endpoint():
                self._timeout_seconds = min(2 * timeout_seconds, _MAX_TIMEOUT_SECONDS)
            raise
        duration_seconds = link.get_time() - sent_at
        self._timeout_seconds = max(min(timeout_seconds, 2 * duration_seconds), _TIMEOUT_SECONDS)
        return measure_reply(work) if work else None

    def _advance_cursors(self, work: Work) -> Work:
        """Return the part of work that no earlier reply had."""
        runs = [run for run in work.runs if run.sequence > self._run_sequence]
        deferred_runs = [run for run in work.deferred_runs if run.sequence > self._run_sequence]
        integrations = [item for item in work.integrations if item[0] > self._integration_sequence]
        if integrations:
            self._integration_sequence = max(integrations)[0]
        if work.network_records and work.network_records.version > self._records_version:
            self._records_version = work.network_records.version
        else:
            work = replace(work, network_records=None)
        if sequences := [run.sequence for run in runs] + [run.sequence for run in deferred_runs]:
            self._run_sequence, self._last_run_time = max(sequences), self._link.get_time()
            self._add_pulls()
        return replace(work, runs=runs, deferred_runs=deferred_runs, integrations=integrations)
