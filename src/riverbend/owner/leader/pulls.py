"""A session's stream of work from the hub.

A pull returns as soon as there is a run. While runs keep arriving from a distant hub, several pulls
are outstanding, so that the next run does not wait a round trip for one. Together they ask for
little more than the link carries in a round trip, so that no reply waits long behind another.
"""

import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from riverbend.owner.leader.deferred_runs import DeferredRunFetcher
from riverbend.owner.leader.hub_link import HubLink
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import PullWork, Work
from riverbend.system.errors import UnavailableError
from riverbend.system.retries import retry_while_unavailable
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS

# Only an answered pull measures the link, so each that times out doubles the timeout of the next.
_TIMEOUT_SECONDS, _MAX_TIMEOUT_SECONDS = 4.0, 32.0
# How long a pull waits at the hub for a run, and how long until another replica is asked.
_WAIT_SECONDS, _HEDGE_SECONDS = 0.5, 0.9
# The hub forms one batch in this time, so more calls per round trip would gain nothing.
_CALL_INTERVAL_SECONDS = 0.005
_MAX_WINDOW_SIZE = 8
# Only one pull is outstanding once no run has arrived for this long.
_IDLE_SECONDS = 1.0
# The outstanding pulls ask for the bytes of two round trips and this long, or else for the minimum.
_QUEUE_SECONDS, _MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES = 0.5, 2**15, 2**30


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
    _last_run_time = -math.inf
    _timeout_seconds = _TIMEOUT_SECONDS

    def __post_init__(self) -> None:
        self._fetcher = DeferredRunFetcher(self._link, self._handle_work)

    def start_pulls(self) -> None:
        """Fill the link's window with pulls. The first never stops."""
        while self._pull_count < self._link.window_size:
            self._link.tasks.create_task(self._repeat_pull(self._pull_count))
            self._pull_count += 1

    async def _repeat_pull(self, index: int) -> None:
        # Unequal waits keep the pulls from all expiring together.
        link, wait_seconds = self._link, _WAIT_SECONDS * (1 - index / (2 * _MAX_WINDOW_SIZE))
        while not index or link.get_time() < self._last_run_time + _IDLE_SECONDS:
            work, answered_at = await retry_while_unavailable(lambda: self._send_pull(wait_seconds))
            link.record_answer(answered_at)
            call_count = 1 + int(link.estimator.round_trip_seconds / _CALL_INTERVAL_SECONDS)
            link.window_size = min(call_count, _MAX_WINDOW_SIZE)
            # A late reply is used too: its deadlines count from answered_at.
            if work.previous_sequence > self._run_sequence:
                self._needs_rewind = True
            else:
                await self._handle_work(work := self._advance_cursors(work), answered_at)
                self._fetcher.add_work(work, answered_at)
        self._pull_count -= 1

    async def _send_pull(self, wait_seconds: float) -> tuple[Work, float]:
        """Return a reply, and the earliest time at which the hub can have written it."""
        link, estimator = self._link, self._link.estimator
        window_seconds = 2 * estimator.round_trip_seconds + _QUEUE_SECONDS
        window_bytes = link.compute_download_bytes(window_seconds, _MIN_WINDOW_BYTES)
        pull = PullWork(
            run_sequence=self._run_sequence,
            integration_sequence=self._integration_sequence,
            records_version=self._records_version,
            wait_seconds=wait_seconds,
            session=self._session,
            is_pipelined=self._pull_count > 1 and not self._needs_rewind,
            max_byte_count=int(min(window_bytes, _MAX_WINDOW_BYTES) / link.window_size),
            # A receipt and then an envelope must follow.
            min_remaining_seconds=2 * estimator.report_seconds,
            # A narrow link fetches them in slices, which delay no run.
            with_closures=not link.is_narrow(),
        )
        self._needs_rewind, sent_at = False, link.get_time()
        timeout_seconds, queued_byte_count = self._timeout_seconds, estimator.count_queued_bytes()
        try:
            work = await link.call_once(
                pull, timeout_seconds, estimator.transit_seconds, _HEDGE_SECONDS
            )
        except UnavailableError:
            has_timed_out = link.get_time() + TIMER_RESOLUTION_SECONDS >= sent_at + timeout_seconds
            if has_timed_out and link.client.has_responsive_endpoint():
                self._timeout_seconds = min(2 * timeout_seconds, _MAX_TIMEOUT_SECONDS)
            raise
        now = link.get_time()
        self._timeout_seconds = max(min(timeout_seconds, 2 * (now - sent_at)), _TIMEOUT_SECONDS)
        answered_at = min(sent_at + work.waited_seconds, now)
        if work.runs or (work.closures and work.closures.items):
            estimator.record_download(len(encode(work)), answered_at, now)
        estimator.record_pull(sent_at, answered_at, now, link.is_narrow(), queued_byte_count)
        return work, answered_at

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
            self.start_pulls()
        return replace(work, runs=runs, deferred_runs=deferred_runs, integrations=integrations)
