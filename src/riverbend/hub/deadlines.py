"""Tells when runs must expire and close.

Each replica times a run on its own monotonic clock from the moment that it applies the admission,
which is never before the admission itself, and any replica may propose the expiry. So neither
clock skew nor a failover closes a run early or keeps it open. A replica that applied the
admission late corrects its timer through deadline_exchange.py.
"""

import asyncio
import heapq
import math
from collections.abc import Callable

from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Run, Stage
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer

# A follower gives the leader this long to act first.
_FOLLOWER_DELAY_SECONDS = 0.2
# An expired run closes after this long, even if no witness has reported its exclusions.
_WITNESS_TIMEOUT_SECONDS = 0.25
_CHECK_INTERVAL_SECONDS = 0.05
# An admitted_at this far from the wall clock suggests that the admission was applied late.
_LAG_MILLISECONDS = 500
_MIN_CORRECTION_SECONDS = 0.02


def _get_duration_seconds(run: Run) -> float:
    return (run.deadline_milliseconds - run.waited_milliseconds) / 1000


def _get_admission_stamp(run: Run) -> int:
    """Return the expiry in Unix milliseconds, by the clock that admitted run."""
    return run.admitted_at + run.deadline_milliseconds - run.waited_milliseconds


class Deadlines:
    """The expiry times of the running runs. on_due is called while list_due_runs returns any."""

    def __init__(
        self,
        state: HubState,
        is_leader: Callable[[], bool],
        get_unix_milliseconds: Callable[[], int],
    ) -> None:
        self.on_due: Callable[[], None] = lambda: None
        # Called when a timer may have started late, and with each run whose timer is corrected.
        self.on_late_timer: Callable[[], None] = lambda: None
        self.on_correction: Callable[[Run], None] = lambda _: None
        self.expiry_times: dict[str, float] = {}
        # The runs whose timer started with this process, and has not been corrected yet.
        self.untimed_run_ids: set[str] = set()
        # The formerly untimed runs, and those that a follower applied late. They keep their timer
        # until another replica's, or every machine's clock, is known.
        self._restarted_run_ids: set[str] = set()
        self._state = state
        self._is_leader = is_leader
        self._get_unix_milliseconds = get_unix_milliseconds
        self._loop = asyncio.get_running_loop()
        # A heap of (time, run id), which also has runs that have ended.
        self._check_times: list[tuple[float, str]] = []
        # For each run whose check time has passed: when this replica first saw it announced.
        self._overdue_runs: dict[str, float] = {}
        self._timer = Timer(self._check_runs)

    def track_run(self, run: Run, is_replayed: bool) -> None:
        """Start timing a running run. is_replayed is True if it may have opened long ago."""
        self._set_expiry_time(run.id, self._loop.time() + _get_duration_seconds(run))
        if is_replayed:
            self.untimed_run_ids.add(run.id)
        is_late = abs(self._get_unix_milliseconds() - run.admitted_at) > _LAG_MILLISECONDS
        if is_late and not (is_replayed or self._is_leader()):
            # A follower may have lagged, so its timer is not shared until it is confirmed.
            self._restarted_run_ids.add(run.id)
        if is_replayed or is_late:
            self.on_late_timer()

    def _set_expiry_time(self, run_id: str, expiry_time: float) -> None:
        self.expiry_times[run_id] = expiry_time
        heapq.heappush(self._check_times, (expiry_time, run_id))
        self._timer.schedule_at(expiry_time)

    def forget_run(self, run_id: str) -> None:
        """Stop timing a run that has closed."""
        del self.expiry_times[run_id]
        self.untimed_run_ids.discard(run_id)
        self._restarted_run_ids.discard(run_id)

    def track_runs(self) -> None:
        """Track exactly the running runs, after the state has been opened."""
        running = self._state.runs.running
        for run_id in self.expiry_times.keys() - running.keys():
            self.forget_run(run_id)
        for run in running.values():
            if run.id not in self.expiry_times:
                self.track_run(run, is_replayed=True)
        # A lost history may have shown that these runs ended, so the fastest clock closes them.
        for run_id in sorted(self.untimed_run_ids | self._restarted_run_ids):
            if self._state.verdicts.precedes_loss(run := running[run_id]):
                self._time_run(run, _get_admission_stamp(run) - self._get_unix_milliseconds())

    def get_age_seconds(self, run: Run) -> float:
        """Return the time since the submission of a tracked run."""
        return run.deadline_milliseconds / 1000 - (self.expiry_times[run.id] - self._loop.time())

    def list_remaining_times(self) -> list[tuple[int, int]]:
        """Return the sequence of each timed run, and the milliseconds until its expiry."""
        now, running = self._loop.time(), self._state.runs.running
        return [
            (running[run_id].sequence, max(math.ceil((expiry_time - now) * 1000), 0))
            for run_id, expiry_time in self.expiry_times.items()
            if run_id not in self.untimed_run_ids and run_id not in self._restarted_run_ids
        ]

    def shorten_times(self, remaining_times: list[tuple[int, int]]) -> bool:
        """Adopt the earlier of another's list_remaining_times. Return whether any was earlier."""
        milliseconds, is_corrected = dict(remaining_times), False
        for run in self._state.runs.running.values():
            if run.sequence in milliseconds and run.id in self.expiry_times:
                is_corrected |= self._shorten_time(run, milliseconds[run.sequence] / 1000)
        return is_corrected

    def keep_restarted_timers(self) -> None:
        """Serve the untimed runs with the timers that started with this process."""
        self._restarted_run_ids |= self.untimed_run_ids
        self.untimed_run_ids.clear()

    def time_by_wall_clocks(self, clocks: dict[str, int]) -> None:
        """Give each untimed run the longest time that remains by any machine's clock and stamp."""
        if not (run_ids := sorted(self.untimed_run_ids | self._restarted_run_ids)):
            return
        stamps = {name: self._state.expiry_stamps.load_stamps(name) for name in clocks}
        for run in map(self._state.runs.running.__getitem__, run_ids):
            milliseconds = max(
                stamps[name].get(run.sequence, _get_admission_stamp(run)) - clock
                for name, clock in clocks.items()
            )
            self._time_run(run, milliseconds)

    def _time_run(self, run: Run, remaining_milliseconds: int) -> None:
        self._shorten_time(run, max(remaining_milliseconds / 1000, 0))

    def _shorten_time(self, run: Run, remaining_seconds: float) -> bool:
        self.untimed_run_ids.discard(run.id)
        self._restarted_run_ids.discard(run.id)
        expiry_time = self._loop.time() + remaining_seconds + TIMER_RESOLUTION_SECONDS
        if is_earlier := expiry_time < self.expiry_times[run.id] - _MIN_CORRECTION_SECONDS:
            self._set_expiry_time(run.id, expiry_time)
            self.on_correction(run)
        return is_earlier

    def list_due_runs(self, delay_seconds: float = 0.0) -> tuple[list[str], list[str]]:
        """Return the ids of the runs that have been due for delay_seconds: to expire, to close."""
        now, check_times = self._loop.time(), self._check_times
        while check_times and (
            check_times[0][0] <= now or check_times[0][1] not in self.expiry_times
        ):
            self._overdue_runs[heapq.heappop(check_times)[1]] = math.inf
        expired_ids, closed_ids = [], []
        for run_id, announced_at in list(self._overdue_runs.items()):
            run = self._state.runs.running.get(run_id)
            if run is None:
                del self._overdue_runs[run_id]
            elif run.stage == Stage.ANNOUNCED:
                self._overdue_runs[run_id] = min(announced_at, now)
                if now - announced_at >= _WITNESS_TIMEOUT_SECONDS + delay_seconds:
                    closed_ids.append(run_id)
            elif run.stage == Stage.EXPIRED:
                self._overdue_runs[run_id] = math.inf
                if self._state.verdicts.can_announce_expiry(run):
                    expired_ids.append(run_id)
            elif now - self.expiry_times[run_id] >= delay_seconds:
                expired_ids.append(run_id)
        return expired_ids, closed_ids

    def _check_runs(self) -> None:
        if any(self.list_due_runs(0.0 if self._is_leader() else _FOLLOWER_DELAY_SECONDS)):
            self.on_due()
        if self._overdue_runs:
            self._timer.schedule_after(_CHECK_INTERVAL_SECONDS)
        if self._check_times:
            self._timer.schedule_at(self._check_times[0][0] + TIMER_RESOLUTION_SECONDS)
