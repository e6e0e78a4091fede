"""Admission control: a run is refused unless its owners can be expected to answer in time.

A fixed limit cannot promise that, since hospitals differ in speed and statistics in cost. So an
owner reports the padded time of its queue, and one with a long queue is also timed on this
replica's own clock, which covers its link and disks. Owners seem far too slow in the first seconds
of a burst, so a few runs may wait. After them, every refusal is immediate.
"""

import collections
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from riverbend.hub.state.commands import Admission
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import decode_document
from riverbend.node.counts import decrement_count
from riverbend.system.configuration import NodeConfig
from riverbend.system.errors import OverloadedError

# An owner may have this many open runs however slow it seems, so that a burst is never delayed.
UNTIMED_RUN_COUNT = 900
# Past that, the expected time in its queue may be this share of a new run's deadline.
DEADLINE_SHARE = 0.5
# The padded time that an owner reports is a lower bound, and may be the first share. While refused
# runs are due to return, a long queue adds no throughput. The second share then leaves room for
# padding that grows under load.
_PADDED_DEADLINE_SHARE, _OVERLOADED_DEADLINE_SHARE = 0.4, 0.15
# An owner's answers are timed while it has this many open runs.
_TIMED_RUN_COUNT = UNTIMED_RUN_COUNT // 4
_MIN_MEASUREMENT_SECONDS = 0.5
# Fewer answers than this tell nothing of an owner's speed until _SILENCE_SECONDS have passed.
_MIN_ANSWER_COUNT = 30
# A measurement covers the last one to two periods of this length.
_PERIOD_SECONDS = 2.0
_SAMPLE_INTERVAL_SECONDS = 0.05
# A silent owner without an answer for this long is down. Runs exclude it, which beats a refusal.
_SILENCE_SECONDS = 3.0
# A commit this slow shows that answers are queued at the hub, so that owners only seem slow.
_BACKLOG_SECONDS = 0.25
# Up to this many runs wait for one owner at one machine, for this long, before any is refused.
MAX_DELAYED_RUN_COUNT = 300
_MAX_DELAY_SECONDS = 5.0
_MIN_RETRY_SECONDS, _DEFAULT_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.1, 1.0, 60.0


@dataclass(slots=True)
class _Measurement:
    # (time, answer count) at the start of the previous and of the current period.
    start: tuple[float, int]
    period_start: tuple[float, int]
    # The same at the owner's last answer, or else at the first period's start.
    last_answer: tuple[float, int]
    # The newest run in the owner's queue when it was last seen.
    last_sequence: int = 0
    duration_seconds: float = 0.0
    answers_per_second: float = 0.0
    # When the owner will have room for the runs that were refused so far, if they return.
    retry_time: float = 0.0
    delayed_run_ids: set[str] = field(default_factory=set)
    first_delay_time: float = math.inf
    # The researcher with the most runs in the queue at the start of the period, and their count.
    largest_backlog: tuple[str, int] = ("", 0)


class Undecided:
    """The run must be assessed again shortly."""


@dataclass(frozen=True, slots=True)
class Overload:
    """Why a run does not fit. excess_count runs of the measured owner must end before it does."""

    cause: str
    measurement: _Measurement | None = None
    excess_count: float = 0.0
    runs_per_second: float = 0.0
    # False while the measurement is too short for a refusal.
    is_certain: bool = True


def _is_check(run: Admission) -> bool:
    """A check or a key's binding awaits no scan and no debit, so no queue makes it late."""
    if run.is_counted:
        return False
    return bool(decode_document(run.signed).is_check)


class AdmissionControl:
    """Judges new runs by the applied state, and by this replica's unapplied admissions."""

    def __init__(
        self,
        config: NodeConfig,
        state: HubState,
        get_time: Callable[[], float],
        count_machines: Callable[[], int],
        is_silent: Callable[[str], bool],
    ) -> None:
        self.refusal_count = 0
        self._config = config
        self._state = state
        self._get_time = get_time
        self._count_machines = count_machines
        self._is_silent = is_silent
        self._measurements: dict[str, _Measurement] = {}
        self._sample_time = 0.0
        self._backlog_time = -math.inf
        # Proposed but not yet applied admissions.
        self._reserved_runs: dict[str, Admission] = {}
        self._researcher_counts: collections.Counter[str] = collections.Counter()
        self._owner_counts: dict[str, int] = collections.defaultdict(int)

    def reserve_capacity(
        self, run: Admission, *, is_forced: bool = False
    ) -> Overload | Undecided | None:
        """Count run as open until release_capacity and return None, or return the obstacle."""
        is_forced = is_forced or run.run_id in self._reserved_runs
        if not is_forced and (obstacle := self._find_obstacle(run)):
            return obstacle
        if run.run_id not in self._reserved_runs and run.run_id not in self._state.runs.running:
            self._reserved_runs[run.run_id] = run
            self._researcher_counts[run.researcher] += 1
            self._count_owners(run, 1)
        return None

    def release_capacity(self, runs: Iterable[Admission]) -> None:
        """Undo reserve_capacity, once the admissions are applied or have failed."""
        for run in runs:
            self.release_run(run.run_id)

    def release_run(self, run_id: str) -> None:
        """Undo any reservation of a run. The state counts it from the moment that it opens."""
        if run := self._reserved_runs.pop(run_id, None):
            decrement_count(self._researcher_counts, run.researcher)
            self._count_owners(run, -1)

    def _count_owners(self, run: Admission, change: int) -> None:
        counts = self._owner_counts
        for owner in run.owners:
            counts[owner] += change

    def record_answers(self) -> None:
        """Note which of the measured owners have answered since the last call."""
        for owner, measurement in self._measurements.items():
            if (answer_count := self._state.answer_counts[owner]) > measurement.last_answer[1]:
                measurement.last_answer = (self._get_time(), answer_count)

    def record_commit(self, duration_seconds: float) -> None:
        """Note how long this replica has just waited for a proposal to apply."""
        if duration_seconds >= _BACKLOG_SECONDS:
            self._backlog_time = self._get_time()

    def build_refusal(self, overload: Overload) -> OverloadedError:
        """Return the error for one refused run, whose retry follows those of earlier ones."""
        self.refusal_count += 1
        retry_seconds, measurement = _DEFAULT_RETRY_SECONDS, overload.measurement
        if measurement and (rate := overload.runs_per_second):
            now = self._get_time()
            retry_time = max(
                # Each of the hub's machines refuses about as many runs as this one.
                measurement.retry_time + self._count_machines() / rate,
                now + max(overload.excess_count / rate, _MIN_RETRY_SECONDS),
            )
            measurement.retry_time = min(retry_time, now + _MAX_RETRY_SECONDS)
            retry_seconds = round(measurement.retry_time - now, 1)
        message = f"{overload.cause}; submit the run again in {retry_seconds:g} s"
        return OverloadedError(message, retry_seconds)

    def _find_obstacle(self, run: Admission) -> Overload | Undecided | None:
        config, runs = self._config, self._state.runs
        own_count = runs.running_counts[run.researcher] + self._researcher_counts[run.researcher]
        if own_count >= config.max_open_runs_per_researcher:
            return Overload(f"{run.researcher} has {own_count} open runs, the limit")
        # Owners share their workers equally among researchers, so this many runs can precede run.
        fair_count = (own_count + 1) * (len(runs.running_counts) + 1)
        free_count = min(config.max_open_runs_per_owner, _TIMED_RUN_COUNT)
        if len(runs.running) + len(self._reserved_runs) < free_count:
            return None
        self._sample_owners()
        obstacles = [
            self._assess_owner(owner, open_count, own_count, fair_count, run)
            for owner in run.owners
            if (open_count := len(runs.inboxes[owner]) + self._owner_counts[owner]) >= free_count
        ]
        if not obstacles:
            return None
        overload = next((item for item in obstacles if isinstance(item, Overload)), None)
        return overload or next(filter(None, obstacles), None)

    def _assess_owner(
        self, owner: str, open_count: int, own_count: int, fair_count: int, run: Admission
    ) -> Overload | Undecided | None:
        measurement, limit = self._measurements.get(owner), self._config.max_open_runs_per_owner
        if open_count >= limit:
            cause = f"{owner} has {limit} open runs, the limit"
            rate = measurement.answers_per_second if measurement else 0.0
            return Overload(cause, measurement, open_count + 1 - limit, rate)
        if _is_check(run):
            return None
        rank = min(open_count + 1, fair_count)
        if measurement is None:
            return Undecided() if rank > UNTIMED_RUN_COUNT else None
        researcher, backlog_count = measurement.largest_backlog
        backlog_count = min(backlog_count, self._state.runs.running_counts[researcher])
        if researcher != run.researcher:
            # The queue's mean and speed are then those of the backlog, and say nothing of a burst.
            if open_count - backlog_count < min(backlog_count, UNTIMED_RUN_COUNT):
                return None
            rank = min(rank, open_count + 1 - backlog_count + own_count + 1)
        # Both checks price a run at the queue's mean, which says nothing of a few cheap runs.
        if rank <= _TIMED_RUN_COUNT:
            return None
        if self._get_time() - measurement.last_answer[0] >= _SILENCE_SECONDS and self._is_silent(
            owner
        ):
            return None
        obstacle = self._assess_load(owner, rank, run, measurement)
        if obstacle is None and rank > UNTIMED_RUN_COUNT:
            obstacle = self._assess_speed(owner, rank - 1, run, measurement)
        if not isinstance(obstacle, Overload):
            return obstacle
        now, delayed_ids = self._get_time(), measurement.delayed_run_ids
        measurement.first_delay_time = min(measurement.first_delay_time, now)
        if may_wait := len(delayed_ids) < MAX_DELAYED_RUN_COUNT:
            delayed_ids.add(run.run_id)
        may_wait &= now - measurement.first_delay_time < _MAX_DELAY_SECONDS
        return Undecided() if may_wait or not obstacle.is_certain else obstacle

    def _assess_load(
        self, owner: str, rank: int, run: Admission, measurement: _Measurement
    ) -> Overload | Undecided | None:
        """Judge by owner's own report the run that it would compute as the rank-th."""
        load = self._state.owner_loads[owner]
        # Equal runs share a scan, so a small part of the queue would overstate the whole.
        if load.queued_run_count < max(rank / 2, _MIN_ANSWER_COUNT) or not load.queue_milliseconds:
            return None
        rate = 1000 * load.queued_run_count / load.queue_milliseconds
        now, deadline_seconds = self._get_time(), run.deadline_milliseconds / 1000
        if rank / rate <= _OVERLOADED_DEADLINE_SHARE * deadline_seconds:
            return None
        # A refusal names one owner, but the run returns to all of them.
        measurements = filter(None, map(self._measurements.get, run.owners))
        is_overloaded = any(item.retry_time > now for item in measurements)
        if not is_overloaded and rank / rate <= _PADDED_DEADLINE_SHARE * deadline_seconds:
            return None
        excess_count = rank - rate * deadline_seconds * _OVERLOADED_DEADLINE_SHARE
        cause = f"{owner} needs at least {rank / rate:.0f} s for the runs before this one"
        return Overload(cause, measurement, excess_count, rate)

    def _assess_speed(
        self, owner: str, open_count: int, run: Admission, measurement: _Measurement
    ) -> Overload | Undecided | None:
        """Judge a run that open_count runs precede by the rate of owner's answers."""
        rate = measurement.answers_per_second
        if rate == 0:
            return Undecided()
        excess_count = open_count + 1 - rate * run.deadline_milliseconds / 1000 * DEADLINE_SHARE
        if excess_count <= 0:
            return None
        if measurement.start[0] < self._backlog_time:
            return Undecided()
        min_seconds = min(max(_MIN_ANSWER_COUNT / rate, _MIN_MEASUREMENT_SECONDS), _SILENCE_SECONDS)
        cause = (
            f"{owner} needs about {open_count / rate:.0f} s for its {open_count} open runs, more "
            "than half of the deadline"
        )
        excess_count = min(excess_count, open_count + 1 - UNTIMED_RUN_COUNT)
        is_certain = measurement.duration_seconds >= min_seconds
        return Overload(cause, measurement, excess_count, rate, is_certain)

    def _sample_owners(self) -> None:
        now = self._get_time()
        if now - self._sample_time >= _SAMPLE_INTERVAL_SECONDS:
            self._sample_time = now
            self.record_answers()
            self._measurements = {
                owner: self._measure_owner(owner, now)
                for owner, inbox in self._state.runs.inboxes.items()
                if len(inbox) >= _TIMED_RUN_COUNT
            }

    def _measure_owner(self, owner: str, now: float) -> _Measurement:
        inbox, sample = self._state.runs.inboxes[owner], (now, self._state.answer_counts[owner])
        measurement = self._measurements.get(owner)
        if measurement is None or next(iter(inbox.values())).sequence > measurement.last_sequence:
            # The queue may have been empty in between.
            measurement = _Measurement(sample, sample, sample)
        elif now - measurement.period_start[0] >= _PERIOD_SECONDS:
            is_silent = sample[1] == measurement.start[1]
            measurement.start = measurement.start if is_silent else measurement.period_start
            measurement.period_start = sample
        if measurement.period_start is sample:
            counts = collections.Counter(run.researcher for run in inbox.values())
            (measurement.largest_backlog,) = counts.most_common(1)
        measurement.last_sequence = next(reversed(inbox.values())).sequence
        measurement.duration_seconds = now - measurement.start[0]
        # Answers come in batches, so the rate of a shorter measurement could be far too high.
        duration_seconds = max(measurement.duration_seconds, _MIN_MEASUREMENT_SECONDS)
        measurement.answers_per_second = (sample[1] - measurement.start[1]) / duration_seconds
        return measurement
