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

# A scan that one patient prolongs also changes its worker's waits for a core before and after it.
MIN_OVERHEAD_SHARE = 0.02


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
    # Runs of a batch with equal encoded parameters are computed once.
    parameters: bytes = b""
    required_worker: WorkerId | None = None
    has_ended: bool = False


@dataclass(slots=True, eq=False)
class Batch:
    """The fields from part_count to max_cpu_seconds are set when the first job starts."""

    works: list[Work]
    slot: Slot | None
    accepts_runs: bool = True
    # Whether a scan of long jobs has started for its runs.
    is_long: bool = False
    # Whether its parts are those of a scan that was started for other runs.
    is_shared: bool = False
    # The replies of the finished parts. A batch without a slot adds those of an earlier one.
    parts: list[tasks.Computed] = field(default_factory=list)
    # See ComputePartials.
    skipped_run_counts: tuple[int, int] = (0, 0)
    part_count: int = 1
    distinct_run_count: int = 1
    # Whether it scans only a few rows, to measure the setup time. Its runs are then queued again.
    is_calibration: bool = False
    # Whether its slot was lowered for it. Other batches wait, so that at most one overruns.
    is_trial: bool = False
    # Whether no scan of its slot had finished at its start.
    is_unmeasured: bool = False
    # Whether its parts have to run at the same time to meet the deadline.
    is_parallel: bool = False
    scan_seconds: float = 0.0
    setup_seconds: float = 0.0
    # The time by which the margin is reduced, and the noise level to which alone that applies.
    reduction_seconds: float = 0.0
    reduced_level: int = 0
    # The duration of each part unless it overruns, and what it would be for a single run.
    job_seconds: float = 0.0
    single_job_seconds: float = 0.0
    max_cpu_seconds: float = 0.0
    # 0 until a part is due, which is when its duration has passed. That also fixes job_seconds.
    noise_scale: float = 0.0
    started_part_count: int = 0
    overrun_seconds: float = 0.0

    def get_min_overhead_seconds(self) -> float:
        """Return the time to which a job's messages, waits and sealing are padded."""
        return self.is_long * MIN_OVERHEAD_SHARE * self.single_job_seconds

    def is_needed(self) -> bool:
        """Tell whether any caller still waits for the batch."""
        return not all(work.has_ended for work in self.works)


@dataclass(slots=True, eq=False)
class Job:
    """outcome is the reply or error of first_finished. The job is complete at end_time."""

    batch: Batch
    # batch.works, which is replaced with an empty list when the runs are queued again.
    works: list[Work]
    task: tasks.Task
    attempts: list["Attempt"] = field(default_factory=list)
    # The attempts that were lost, and the hedges that timed out while an earlier attempt ran.
    ended_attempts: list["Attempt"] = field(default_factory=list)
    lost_attempt_count: int = 0
    # The replicas that have answered with an error.
    failed_replicas: set[str] = field(default_factory=set)
    # The replicas that lack the plan, and could not compile it within a short job.
    slow_replicas: set[str] = field(default_factory=set)
    # The highest limit that a compilation has exceeded.
    exceeded_seconds: float = 0.0
    # When another attempt is due.
    hedge_time: float = math.inf
    first_finished: "Attempt | None" = None
    outcome: object = None
    # When the reply would have arrived if the scan had taken no time. Padding counts from then.
    base_time: float = 0.0
    padded_seconds: float = 0.0
    end_time: float = math.inf


class Attempt(NamedTuple):
    """An effect: send task to worker, and pass the outcome to Scheduler.finish_attempt."""

    job: Job
    worker: WorkerId
    task: tasks.Task
    start_time: float


class Release(NamedTuple):
    """An effect: give the caller a run's Candidate, another task's reply, or a RiverbendError."""

    work: Work
    outcome: object


class StoreOverrun(NamedTuple):
    """An effect: propose an overrun of slot to the log, ahead of the holds of later releases."""

    slot: Slot
    has_raised_setup: bool = False


Effect = Attempt | Release | StoreOverrun
