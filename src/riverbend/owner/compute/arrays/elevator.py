"""Orders the jobs of data beyond memory so that a replica reads a segment once for all its runs.

Such a snapshot is divided into windows, which are the parts of a scan with the least part count.
A replica runs the jobs of all queued batches in one window before it opens another.
"""

from collections.abc import Iterable
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.jobs import Batch, Job

# A replica's windows together admit new batches for this long. The default deadline is 30 s.
# Otherwise every run of an overload would start, and none would end in time.
_SWEEP_SECONDS = 12.0


class _Window(NamedTuple):
    number: int
    # From then on, it admits only batches of which the replica has started a part.
    closing_time: float


def is_streamed(batch: Batch) -> bool:
    """Tell whether the batch's jobs have to load arrays."""
    return bool(batch.statistic and batch.statistic.min_part_count > 1)


def _count_windows(batch: Batch) -> int:
    assert batch.statistic
    return batch.statistic.round_part_count(1)


def _find_window(batch: Batch, part_index: int, part_count: int) -> int:
    """Return the number of the window that has the middle of a part."""
    return (2 * part_index + 1) * _count_windows(batch) // (2 * part_count)


class Elevator:
    """Only the starts of jobs and the ends of their padded times change its answers."""

    def __init__(self) -> None:
        # The open window, by replica and snapshot id.
        self._windows: dict[tuple[str, str], _Window] = {}

    def find_part(self, batch: Batch, replica: str, now: float) -> int | None:
        """Return an unstarted part of batch in the replica's open window, if it may join that."""
        window = self._windows.get((replica, batch.works[0].snapshot_id))
        replicas = map(batch.find_replica, batch.started_parts)
        if not window or (now >= window.closing_time and {replica, None}.isdisjoint(replicas)):
            return None
        window_count = _count_windows(batch)
        # A batch is divided when its first job starts.
        count = batch.part_count if batch.padding else window_count
        for index in range(window.number * count // window_count, count):
            if (number := _find_window(batch, index, count)) > window.number:
                break
            if number == window.number and index not in batch.started_parts:
                return index
        return None

    def list_full_replicas(self, batch: Batch, jobs: Iterable[Job]) -> set[str]:
        """Return the replicas that may open no window for batch, since they still read two."""
        snapshot_id, replicas = batch.works[0].snapshot_id, set()
        for job in jobs:
            # A long job would delay all others.
            is_counted = is_streamed(job.batch) and not job.batch.is_long and job.attempts
            if is_counted and job.works[0].snapshot_id == snapshot_id:
                assert isinstance(job.task, tasks.ComputePartials)
                number = _find_window(job.batch, job.task.part_index, job.batch.part_count)
                window = self._windows.get(
                    (replica := job.attempts[-1].worker.replica, snapshot_id)
                )
                if window and window.number != number:
                    replicas.add(replica)
        return replicas

    def record_start(self, batch: Batch, replica: str, part_index: int, now: float) -> None:
        """Open the window of a part that is about to start, unless the part joins the open one."""
        if self.find_part(batch, replica, now) != part_index:
            placement = batch.statistic and batch.statistic.placement
            count = _count_windows(batch) / (placement.count_ranges() if placement else 1)
            number = _find_window(batch, part_index, batch.part_count)
            window = _Window(number, now + _SWEEP_SECONDS / count)
            self._windows[replica, batch.works[0].snapshot_id] = window

    def clear_windows(self) -> None:
        """Call this when no work is pending."""
        self._windows.clear()
