"""Predicts which queued runs of very long jobs would miss their deadlines."""

import heapq
import math
from collections.abc import Sequence

from riverbend.owner.compute.jobs import MIN_OVERHEAD_SHARE, PART_SECONDS, Work
from riverbend.system.errors import RiverbendError

# The time that is kept for the messages of a job, and for adding its parts.
_RESERVED_SECONDS = 0.05
# The time that a run needs outside the scheduler: for admission, its debit and its delivery.
_RELEASE_SECONDS = 2
# The shares of PaddedStatistic.get_optional_seconds by which a margin can be reduced.
_REDUCTIONS = tuple(index / 6 for index in range(7))
# A run that has waited for this share of its time risks no second overrun of its statistic.
_MAX_WAIT_SHARE = 0.1


class DeadlineError(RiverbendError):
    """A run's padded time would end after its deadline, so it is not started."""

    def __init__(self, message: str, padded_seconds: float = 0.0) -> None:
        super().__init__(message)
        # How long the run takes at an idle hospital.
        self.padded_seconds = padded_seconds


def count_late_runs(
    works: Sequence[Work], end_times: Sequence[float], worker_count: int, reduction: float
) -> int:
    """Return how many of works would be late if they started in order on worker_count workers.

    end_times has the time at which each worker of the hospital is free of such jobs.
    """
    times, late_count = sorted(end_times)[-worker_count:], 0
    for work in works:
        statistic = work.statistic
        assert statistic
        part_count, seconds = statistic.split_scan(1, PART_SECONDS, 1)
        seconds += statistic.get_researcher_seconds(work.researcher)
        optional_seconds = statistic.get_optional_seconds() * (not statistic.scan_seconds)
        seconds = add_overhead(seconds - reduction * optional_seconds)
        new_times, round_count = times.copy(), math.ceil(part_count / worker_count)
        for _ in range(min(part_count, worker_count)):
            heapq.heapreplace(new_times, end_time := new_times[0] + seconds * round_count)
        if end_time > work.deadline:
            late_count += 1
        else:
            times = new_times
    return late_count


def choose_reduction(works: Sequence[Work], end_times: Sequence[float], worker_count: int) -> float:
    """Return the least reduction of the margins with which the most of works are in time."""
    if not count_late_runs(works, end_times, worker_count, 0):
        return 0
    return min(_REDUCTIONS, key=lambda item: count_late_runs(works, end_times, worker_count, item))


def find_parallel_split(work: Work, now: float, max_part_count: int) -> tuple[int, float] | None:
    """Return a number of simultaneous parts and a reduction with which work is in time, if any."""
    statistic = work.statistic
    assert statistic
    # After an overrun, the margin may hold real time, of which a part should have little.
    margin_count = statistic.scan_seconds / statistic.get_margin_seconds(1)
    min_count = 1 + bool(margin_count) + int(4 * margin_count)
    has_waited = now - work.arrival_time > (work.deadline - work.arrival_time) * _MAX_WAIT_SHARE
    is_risky = statistic.scan_seconds and (has_waited or max_part_count == 1)
    for reduction in _REDUCTIONS[: 1 if is_risky else None]:
        for part_count in range(max(min(min_count, max_part_count), 1), max_part_count + 1):
            seconds = statistic.get_padded_duration(1, part_count)
            seconds += statistic.get_researcher_seconds(work.researcher)
            seconds -= reduction * statistic.get_optional_seconds()
            if now + add_overhead(seconds) <= work.deadline:
                return part_count, reduction
    return None


def add_overhead(job_seconds: float) -> float:
    """Return the time from the start of a long job until its worker and its result are free."""
    return job_seconds * (1 + MIN_OVERHEAD_SHARE) + _RESERVED_SECONDS


def compute_deadline_seconds(padded_seconds: float) -> int:
    """Return the deadline that a researcher should give a run that is padded to padded_seconds."""
    return math.ceil(add_overhead(padded_seconds) + _RELEASE_SECONDS)
