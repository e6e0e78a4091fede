"""Predicts which queued runs of very long jobs would miss their deadlines."""

import heapq
import math
from collections.abc import Sequence

from riverbend.owner.compute.jobs import MIN_OVERHEAD_SHARE, Work

# The time that is kept for the messages of a job, and for adding its parts.
_RESERVED_SECONDS = 0.05
# The shares of Slot.get_optional_seconds by which a margin can be reduced.
_REDUCTIONS = tuple(index / 6 for index in range(7))
# A run that has waited for this share of its time risks no overrun of a slot that has had one.
_MAX_WAIT_SHARE = 0.1


def count_late_runs(
    works: Sequence[Work], end_times: Sequence[float], worker_count: int, reduction: float
) -> int:
    """Return how many of works would be late if they started in order on worker_count workers.

    end_times has the time at which each worker of the hospital is free of such jobs.
    """
    times, late_count = sorted(end_times)[-worker_count:], 0
    for work in works:
        assert work.slot
        part_count, seconds = work.slot.split_scan(1, 0.0, 1)
        seconds = add_overhead(
            seconds - reduction * work.slot.get_optional_seconds() * (not work.slot.seconds)
        )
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
    slot = work.slot
    assert slot
    # After an overrun, the margin may hold real time, of which a part should have little.
    min_count = 1 + bool(slot.seconds) + int(4 * slot.seconds / slot.get_margin_seconds(1))
    has_waited = now - work.arrival_time > (work.deadline - work.arrival_time) * _MAX_WAIT_SHARE
    is_risky = slot.seconds and (has_waited or max_part_count == 1)
    for reduction in _REDUCTIONS[: 1 if is_risky else None]:
        for part_count in range(max(min(min_count, max_part_count), 1), max_part_count + 1):
            seconds = slot.get_job_seconds(1, part_count) - reduction * slot.get_optional_seconds()
            if now + add_overhead(seconds) <= work.deadline:
                return part_count, reduction
    return None


def add_overhead(job_seconds: float) -> float:
    """Return the time from the start of a long job until its worker and its result are free."""
    return job_seconds * (1 + MIN_OVERHEAD_SHARE) + _RESERVED_SECONDS
