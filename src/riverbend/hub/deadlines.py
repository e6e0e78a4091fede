"""Tells when runs must close.

Each replica times a run on its own monotonic clock from the moment that it applies the admission,
which is never before the admission itself, and any replica may propose the expiry. So neither
clock skew nor a failover closes a run early or keeps it open. A replica that applied the
admission late corrects its timer through deadline_exchange.py.

A replica that has seen no quorum for OUTAGE_SECONDS extends its timers by that time. If the others
had one, the exchange shortens them again. See journal/deadlines-during-outages.md.
"""

import asyncio
import hashlib
import heapq
import math
from collections.abc import Callable

from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import ClockReading, Run
from riverbend.protocol.hub_calls import OUTAGE_SECONDS
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer

# A follower gives the leader this long to act first.
_FOLLOWER_DELAY_SECONDS = 0.2
_CHECK_INTERVAL_SECONDS = 0.05
# An admitted_at this far from the wall clock suggests that the admission was applied late. That
# only starts an exchange, so a wrong wall clock changes no timer.
_LAG_MILLISECONDS = 500
# A backlog may postpone that exchange until this share of the run's deadline has passed.
_UNCORRECTED_SHARE = 1 / 3
_MIN_CORRECTION_SECONDS = 0.02


class Deadlines:
    """The expiry times of the running runs. on_due is called while list_due_runs returns any.

    clock_name is equal only for processes whose event loops read the same monotonic clock.
    """

    def __init__(
        self,
        state: HubState,
        is_leader: Callable[[], bool],
        get_unix_milliseconds: Callable[[], int],
        clock_name: bytes,
    ) -> None:
        self.on_due: Callable[[], None] = lambda: None
        # Called when a timer may have started late, with is_replayed and the seconds for which its
        # correction can wait.
        self.on_late_timer: Callable[[bool, float], None] = lambda *_: None
        # Called with each run whose timer is corrected.
        self.on_correction: Callable[[Run], None] = lambda _: None
        self.expiry_times: dict[str, float] = {}
        # The runs whose timer started with this process, and has not been corrected yet.
        self.untimed_run_ids: set[str] = set()
        self._state = state
        self.is_leader = is_leader
        self._get_unix_milliseconds = get_unix_milliseconds
        self._clock_id = int.from_bytes(hashlib.sha256(clock_name).digest()[:7])
        # That of every tracked run.
        self._generation = 0
        self._loop = asyncio.get_running_loop()
        # When this replica last applied a command or passed a read barrier.
        self.quorum_time = self._loop.time()
        # A heap of (time, run id), which also has the times of attempts that have ended.
        self._check_times: list[tuple[float, str]] = []
        self._overdue_run_ids: dict[str, None] = {}
        self._timer = Timer(self._check_runs)

    def read_clock(self) -> ClockReading:
        """Return the time from which this machine counts a deadline after its process restarts."""
        return ClockReading(self._clock_id, math.ceil(self._loop.time() * 1000))

    def track_run(self, run: Run, is_replayed: bool) -> None:
        """Start timing a running run. is_replayed is True if it may have opened long ago."""
        self.record_quorum()
        start_time, self._generation = self._loop.time(), run.generation
        duration_seconds = (run.deadline_milliseconds - run.waited_milliseconds) / 1000
        opening_time = min(start_time, run.opened_at.milliseconds / 1000)
        # A run that is still open this late has probably waited for the whole hub.
        is_overdue = (
            opening_time + max(duration_seconds - OUTAGE_SECONDS, OUTAGE_SECONDS) < start_time
        )
        if is_replayed and run.opened_at.clock_id == self._clock_id and not is_overdue:
            start_time = opening_time
        elif is_replayed:
            self.untimed_run_ids.add(run.id)
        self._set_expiry_time(run.id, start_time + duration_seconds)
        lag_milliseconds = abs(self._get_unix_milliseconds() - run.admitted_at)
        if is_replayed or lag_milliseconds > _LAG_MILLISECONDS:
            slack_seconds = duration_seconds * _UNCORRECTED_SHARE - lag_milliseconds / 1000
            self.on_late_timer(is_replayed, slack_seconds)

    def record_quorum(self) -> None:
        """Note that the hub has a quorum now. Extend the timers if it may have had none."""
        now = self._loop.time()
        outage_seconds, self.quorum_time = now - self.quorum_time, now
        if outage_seconds <= OUTAGE_SECONDS or not self.expiry_times:
            return
        self._overdue_run_ids.clear()
        self.untimed_run_ids.update(self.expiry_times)
        for run_id, expiry_time in self.expiry_times.items():
            self._set_expiry_time(run_id, expiry_time + outage_seconds)
            if run := self._state.runs.running.get(run_id):
                self.on_correction(run)
        self.on_late_timer(True, 0.0)

    def _set_expiry_time(self, run_id: str, expiry_time: float) -> None:
        self.expiry_times[run_id] = expiry_time
        heapq.heappush(self._check_times, (expiry_time, run_id))
        self._timer.schedule_at(expiry_time)

    def forget_run(self, run_id: str) -> None:
        """Stop timing a run that is no longer running."""
        del self.expiry_times[run_id]
        self.untimed_run_ids.discard(run_id)
        self._overdue_run_ids.pop(run_id, None)

    def track_runs(self) -> None:
        """Track exactly the running runs, after the state has been opened."""
        running, generation = self._state.runs.running, self._state.generations.current
        for run_id in list(self.expiry_times):
            # A snapshot can skip the interruption of the attempt that the timer belongs to.
            if run_id not in running or generation != self._generation:
                self.forget_run(run_id)
        for run in running.values():
            if run.id not in self.expiry_times:
                self.track_run(run, is_replayed=True)

    def get_age_seconds(self, run: Run) -> float:
        """Return the time since the submission of a tracked run."""
        return run.deadline_milliseconds / 1000 - (self.expiry_times[run.id] - self._loop.time())

    def list_remaining_times(self) -> list[tuple[int, int]]:
        """Return the sequence of each timed run, and the milliseconds until its expiry."""
        now, running = self._loop.time(), self._state.runs.running
        if now > self.quorum_time + OUTAGE_SECONDS:
            return []
        return [
            (running[run_id].sequence, max(math.ceil((expiry_time - now) * 1000), 0))
            for run_id, expiry_time in self.expiry_times.items()
            if run_id not in self.untimed_run_ids
        ]

    def shorten_times(self, remaining_times: list[tuple[int, int]]) -> None:
        """Adopt those of another replica's list_remaining_times that are earlier."""
        self.record_quorum()
        milliseconds, now = dict(remaining_times), self._loop.time()
        for run in self._state.runs.running.values():
            if run.sequence in milliseconds and run.id in self.expiry_times:
                self.untimed_run_ids.discard(run.id)
                expiry_time = now + milliseconds[run.sequence] / 1000 + TIMER_RESOLUTION_SECONDS
                if expiry_time < self.expiry_times[run.id] - _MIN_CORRECTION_SECONDS:
                    self._set_expiry_time(run.id, expiry_time)
                    self.on_correction(run)

    def list_due_runs(self, delay_seconds: float = 0.0) -> list[str]:
        """Return the ids of the running runs whose deadline passed delay_seconds ago."""
        now, check_times = self._loop.time(), self._check_times
        while check_times and (
            check_times[0][0] <= now or check_times[0][1] not in self.expiry_times
        ):
            check_time, run_id = heapq.heappop(check_times)
            if self.expiry_times.get(run_id) == check_time:
                self._overdue_run_ids[run_id] = None
        if now > self.quorum_time + OUTAGE_SECONDS:
            return []
        due_time = now - delay_seconds
        return [run_id for run_id in self._overdue_run_ids if self.expiry_times[run_id] <= due_time]

    def _check_runs(self) -> None:
        if self.list_due_runs(0.0 if self.is_leader() else _FOLLOWER_DELAY_SECONDS):
            self.on_due()
        if self._overdue_run_ids:
            self._timer.schedule_after(_CHECK_INTERVAL_SECONDS)
        if self._check_times:
            self._timer.schedule_at(self._check_times[0][0] + TIMER_RESOLUTION_SECONDS)
