"""The scheduler's inputs, units of work and effects.

Work      one run or other task, as its caller submits it
Batch     a queue entry: runs of one statistic that share a scan, or one other task
Job       one part of a batch
Attempt   one execution of a job on one worker
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.slots import Slot


class WorkerId(NamedTuple):
    """replica is a peer's address, or "" for this replica."""

    replica: str
    worker_index: int


@dataclass(slots=True, eq=False)
class Work:
    """A run has a slot. No other task reads patient rows, so none is padded."""

    task: tasks.Task
    researcher: str
    arrival_time: float
    deadline: float = math.inf
    # The snapshot that a worker needs for the task, if any.
    snapshot_id: str = ""
    slot: Slot | None = None
    required_worker: WorkerId | None = None
    # Set on release, and by the caller to cancel.
    has_ended: bool = False


@dataclass(slots=True, eq=False)
class Batch:
    """part_count is 0 until the first job starts."""

    works: list[Work]
    slot: Slot | None
    accepts_runs: bool = True
    part_count: int = 0
    started_part_count: int = 0
    finished_parts: list[bytes] = field(default_factory=list)
    part_versions: list[bytes] = field(default_factory=list)
    # The finished_parts of an earlier batch, which this one adds. It then has no slot.
    exact_parts: list[bytes] = field(default_factory=list)

    def is_needed(self) -> bool:
        """Tell whether any caller still waits for the batch."""
        return not all(work.has_ended for work in self.works)


@dataclass(slots=True, eq=False)
class Job:
    """outcome is the first attempt's reply or error. The job is complete at end_time."""

    batch: Batch
    # A copy of batch.works, which is emptied when the runs are queued again.
    works: list[Work]
    task: tasks.Task
    attempts: list["Attempt"] = field(default_factory=list)
    lost_attempt_count: int = 0
    has_yielded: bool = False
    first_finished: "Attempt | None" = None
    outcome: object = None
    # The results of the slot's draw.
    slot_seconds: float = 0.0
    padded_seconds: float = 0.0
    end_time: float = math.inf

    def get_duration(self) -> float:
        """Return the padded time at the slot's published value."""
        slot = self.batch.slot
        return slot.get_duration(len(self.works), self.batch.part_count) if slot else 0.0


@dataclass(slots=True, eq=False)
class Attempt:
    """As an effect: send task to worker, and pass the outcome to Scheduler.finish_attempt."""

    job: Job
    worker: WorkerId
    task: tasks.Task
    start_time: float
    # When the reply would have arrived if the scan had taken no time. Padding counts from here.
    base_time: float = math.inf


class Release(NamedTuple):
    """An effect: give the caller a run's Candidate, another task's reply, or a RiverbendError."""

    work: Work
    outcome: object


class StoreSlot(NamedTuple):
    """An effect: propose the slot to the log, ahead of the holds of later releases."""

    slot: Slot


Effect = Attempt | Release | StoreSlot
