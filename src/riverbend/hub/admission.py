"""Admission control: a run is refused unless its owners can be expected to answer in time.

A fixed limit cannot promise that, since hospitals differ in speed and statistics in cost. So an
owner with a long queue is timed, on this replica's own clock. Owners seem up to 20 times too slow
in a burst's first seconds, so a run is first held, unless too many are. See journal/scale.md.
"""

import collections
import contextlib
import math
from collections.abc import Iterator
from dataclasses import dataclass

from riverbend.hub.runs import Run
from riverbend.hub.state import HubState
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.system.configuration import NodeConfig
from riverbend.system.errors import OverloadedError

# An owner may have this many open runs whatever its speed, so that a burst is never delayed.
UNTIMED_RUN_COUNT = 900
# Past that, the expected time in its queue may be this share of a new run's deadline.
_DEADLINE_SHARE = 0.5
# An owner's answers are timed while it has this many open runs.
_TIMED_RUN_COUNT = UNTIMED_RUN_COUNT // 4
_MIN_MEASUREMENT_SECONDS = 1.5
# A measurement covers the last one to two periods of this length.
_PERIOD_SECONDS = 4.0
# An owner without an answer for this long is down. Runs then exclude it, which beats a refusal.
_SILENCE_SECONDS = 3.0
# A run is held for this share of its deadline before it is refused, and for this long at most.
_HOLD_SHARE = 0.25
_MAX_HOLD_SECONDS = 10.0
# With this many runs held for one owner at one replica, they are refused without that delay.
MAX_HELD_RUN_COUNT = 300
_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 1, 60


@dataclass(slots=True)
class _Measurement:
    # (time, answer count) at the start of the previous and of the current period.
    start: tuple[float, int]
    period_start: tuple[float, int]
    # The newest run in the owner's queue when it was last seen.
    last_sequence: int = 0
    # When MAX_HELD_RUN_COUNT was last reached.
    overflow_time: float = -math.inf


class Undecided:
    """The run must be held, and assessed again shortly."""


class AdmissionControl:
    """Judges new runs by the applied state, and by this replica's unapplied admissions."""

    def __init__(self, config: NodeConfig, state: HubState) -> None:
        self._config = config
        self._state = state
        self._measurements: dict[str, _Measurement] = {}
        # Proposed but not yet applied admissions: by researcher, and in all under None.
        self.proposal_counts: collections.Counter[str | None] = collections.Counter()
        self._held_counts: collections.Counter[str] = collections.Counter()

    @contextlib.contextmanager
    def hold_run(self, run: RunDocument) -> Iterator[None]:
        """Count run as held while the block waits to assess it again."""
        owners = list(map(get_owner, run.datasets))
        self._held_counts.update(owners)
        try:
            yield
        finally:
            self._held_counts.subtract(owners)

    def assess_run(
        self, run: RunDocument, now: float, held_seconds: float
    ) -> OverloadedError | Undecided | None:
        """Return None if run may be admitted at the monotonic time now."""
        config, runs = self._config, self._state.runs
        own_count = runs.running_counts[run.researcher] + self.proposal_counts[run.researcher]
        if own_count >= config.max_open_runs_per_researcher:
            return _build_refusal(f"{run.researcher} has {own_count} open runs, the limit")
        capacity = config.max_open_runs_per_owner - self.proposal_counts[None]
        if len(runs.running) < min(capacity, _TIMED_RUN_COUNT):
            return None
        refusal = undecided = None
        for owner in map(get_owner, run.datasets):
            verdict = self._assess_owner(owner, run, now, held_seconds)
            if len(runs.inboxes[owner]) >= capacity:
                limit = config.max_open_runs_per_owner
                refusal = _build_refusal(f"{owner} has {limit} open runs, the limit")
            elif isinstance(verdict, Undecided):
                undecided = verdict
            elif verdict:
                refusal = verdict
        return refusal or undecided

    def _assess_owner(
        self, owner: str, run: RunDocument, now: float, held_seconds: float
    ) -> OverloadedError | Undecided | None:
        inbox, deadline_seconds = self._state.runs.inboxes[owner], run.deadline_milliseconds / 1000
        if len(inbox) < _TIMED_RUN_COUNT:
            self._measurements.pop(owner, None)
            return None
        duration_seconds, answer_count = self._measure_answers(owner, inbox, now)
        if len(inbox) < UNTIMED_RUN_COUNT:
            return None
        if answer_count == 0:
            return Undecided() if duration_seconds < _SILENCE_SECONDS else None
        # Answers come in batches, so the rate of a shorter measurement could be far too high.
        queue_seconds = len(inbox) * max(duration_seconds, _MIN_MEASUREMENT_SECONDS) / answer_count
        max_queue_seconds = deadline_seconds * _DEADLINE_SHARE
        if queue_seconds <= max_queue_seconds:
            return None
        measurement = self._measurements[owner]
        if self._held_counts[owner] >= MAX_HELD_RUN_COUNT:
            measurement.overflow_time = now
        may_hold = held_seconds < min(deadline_seconds * _HOLD_SHARE, _MAX_HOLD_SECONDS)
        may_hold &= now - measurement.overflow_time > _PERIOD_SECONDS
        if may_hold or duration_seconds < _MIN_MEASUREMENT_SECONDS:
            return Undecided()
        # By then the queue is half as long as it may be.
        retry_seconds = min(queue_seconds - max_queue_seconds / 2, _MAX_RETRY_SECONDS)
        return _build_refusal(
            f"{owner} needs about {queue_seconds:.0f} s for its {len(inbox)} open runs, more than "
            f"half of the deadline",
            max(round(retry_seconds), _MIN_RETRY_SECONDS),
        )

    def _measure_answers(self, owner: str, inbox: dict[str, Run], now: float) -> tuple[float, int]:
        """Return a recent duration in which the owner had runs to answer, and its answer count."""
        sample = (now, self._state.answer_counts[owner])
        measurement = self._measurements.get(owner)
        if measurement is None or next(iter(inbox.values())).sequence > measurement.last_sequence:
            # The queue may have been empty in between.
            measurement = self._measurements[owner] = _Measurement(sample, sample)
        elif now - measurement.period_start[0] >= _PERIOD_SECONDS:
            measurement.start, measurement.period_start = measurement.period_start, sample
        measurement.last_sequence = next(reversed(inbox.values())).sequence
        return now - measurement.start[0], sample[1] - measurement.start[1]


def _build_refusal(cause: str, retry_seconds: int = _MIN_RETRY_SECONDS) -> OverloadedError:
    return OverloadedError(f"{cause}; submit the run again in {retry_seconds} s", retry_seconds)
