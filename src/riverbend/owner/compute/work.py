"""The scheduler's input and output."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.owner.compute import tasks


class WorkerId(NamedTuple):
    """replica is a peer's address, or "" for this replica."""

    replica: str
    worker_index: int


@dataclass(slots=True, eq=False)
class Work:
    """One run or other task, as its caller submits it."""

    task: tasks.Task
    researcher: str
    arrival_time: float
    deadline: float = math.inf
    # The snapshot that a worker needs for the task, if any.
    snapshot_id: str = ""
    # Runs of a batch with equal encoded parameters are computed once.
    parameters: bytes = b""
    required_worker: WorkerId | None = None
    has_ended: bool = False


class Release(NamedTuple):
    """An effect: give the caller a run's Candidate, another task's reply, or a RiverbendError."""

    work: Work
    outcome: object
