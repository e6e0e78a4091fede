"""The scheduler's inputs, units of work and effects.

Work      one run or other task, as its caller submits it
Batch     a queue entry: runs of one statistic that share a scan, or one other task
Job       one part of a batch
Attempt   one execution of a job on one worker
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.padding.batches import BatchPadding
from riverbend.owner.compute.padding.estimates import PaddedStatistic
from riverbend.owner.compute.padding.evidence import EvidenceAccount

# A scan that one patient prolongs also changes its worker's waits for a core before and after it.
MIN_OVERHEAD_SHARE = 0.02
# A batch grows until its margin takes this long, and is split until each part's scan does.
PART_SECONDS = 0.07


class WorkerId(NamedTuple):
    """replica is a peer's address, or "" for this replica."""

    replica: str
    worker_index: int


@dataclass(slots=True, eq=False)
class Work:
    """A run has a statistic. No other task reads patient rows, so none is padded."""

    task: tasks.Task
    researcher: str
    arrival_time: float
    deadline: float = math.inf
    # The snapshot that a worker needs for the task, if any.
    snapshot_id: str = ""
    statistic: PaddedStatistic | None = None
    # Runs of a batch with equal encoded parameters are computed once.
    parameters: bytes = b""
    required_worker: WorkerId | None = None
    has_ended: bool = False
    run_id: str = ""


@dataclass(slots=True, eq=False)
class Batch:
    """A batch with a statistic scans rows. It gets its padding when its first job starts."""

    works: list[Work]
    statistic: PaddedStatistic | None
    accepts_runs: bool = True
    padding: BatchPadding | None = None
    # Whether a scan of long jobs has started for its runs.
    is_long: bool = False
    # Whether its parts are those of a scan that was started for other runs.
    is_shared: bool = False
    # Whether its parts have to run at the same time to meet the deadline.
    is_parallel: bool = False
    # The replies of the finished parts. A batch without a statistic adds those of an earlier one.
    parts: list[tasks.Computed] = field(default_factory=list)
    # See ComputePartials.
    skipped_run_counts: tuple[int, int] = (0, 0)
    # The result of get_single_job_seconds when the first job started.
    single_job_seconds: float = 0.0
    started_parts: set[int] = field(default_factory=set)

    @property
    def started_part_count(self) -> int:
        """The number of its jobs that have started."""
        return len(self.started_parts)

    @property
    def part_count(self) -> int:
        """The number of its jobs."""
        return self.padding.part_count if self.padding else 1

    @property
    def distinct_run_count(self) -> int:
        """The number of different parameters among its runs."""
        return self.padding.run_count if self.padding else 1

    def get_single_job_seconds(self) -> float:
        """Return the padded duration of each job of a single run, or 0 if it scans nothing."""
        if not self.statistic:
            return 0.0
        return self.single_job_seconds or self.statistic.split_scan(1, PART_SECONDS, 1)[1]

    def get_expected_seconds(self) -> float:
        """Return how long each of its scans is expected to occupy a worker."""
        return self.padding.get_expected_seconds() if self.padding else 0.0

    def get_min_overhead_seconds(self) -> float:
        """Return the time to which a job's messages, waits and sealing are padded."""
        return self.is_long * MIN_OVERHEAD_SHARE * self.single_job_seconds

    def find_replica(self, part_index: int) -> str | None:
        """Return the replica that has a part's segments in memory, or None if every one has."""
        placement = self.statistic.placement if self.statistic else None
        if placement is None or self.part_count < len(placement.replicas):
            return None
        return placement.find_replica(part_index, self.part_count)

    def is_needed(self) -> bool:
        """Tell whether any caller still waits for the batch."""
        return not all(work.has_ended for work in self.works)


@dataclass(slots=True, eq=False)
class Job:
    """The first attempt that ends with a reply completes the job."""

    batch: Batch
    # batch.works, which is replaced with an empty list when the batch ends.
    works: list[Work]
    task: tasks.Task
    # Those that have not ended.
    attempts: list["Attempt"] = field(default_factory=list)
    lost_attempt_count: int = 0
    # The replicas that have answered with an error.
    failed_replicas: set[str] = field(default_factory=set)
    # By replica, the first worker that may lack the plan's memory. No later one has more.
    worker_index_limits: dict[str, int] = field(default_factory=dict)
    # The replicas that lack the plan, and could not compile it within a short job.
    slow_replicas: set[str] = field(default_factory=set)
    # The highest limit that a compilation has exceeded.
    exceeded_seconds: float = 0.0
    # When another attempt is due.
    hedge_time: float = math.inf
    # Whether it is complete, with a reply that counts.
    has_result: bool = False


@dataclass(slots=True, eq=False)
class Attempt:
    """An effect: send task to worker, and pass the outcome to Scheduler.finish_attempt."""

    job: Job
    worker: WorkerId
    task: tasks.Task
    start_time: float
    # Whether another attempt of its job was running at its start.
    is_hedge: bool
    # The padded duration of its scan, or the noised time if that is longer.
    padded_seconds: float = 0.0
    # Its scan's noised CPU time if one was drawn, and how long the two show that the scan waited.
    noised_cpu_seconds: float = math.inf
    min_wait_seconds: float = 0.0

    def iterate_run_ids(self) -> Iterator[str]:
        """Yield the ids of the runs that the attempt computes."""
        return (work.run_id for work in self.job.works)

    def may_be_interrupted(self) -> bool:
        """Tell whether a noised time passes a limit. Its result then never counts."""
        task, seconds = self.task, self.padded_seconds
        if not seconds or not isinstance(task, tasks.ComputePartials):
            return False
        cpu_seconds = min(seconds, self.noised_cpu_seconds)
        return cpu_seconds > task.max_cpu_seconds or seconds >= task.timeout_seconds


class Release(NamedTuple):
    """An effect: give the caller a run's Candidate, another task's reply, or a RiverbendError."""

    work: Work
    outcome: object


class StoreOverrun(NamedTuple):
    """An effect: propose an overrun of statistic to the log, ahead of later releases' holds."""

    statistic: PaddedStatistic
    has_raised_setup: bool = False


class StoreEvidence(NamedTuple):
    """An effect: propose the spent evidence of accounts in the same way."""

    statistic: PaddedStatistic
    accounts: list[EvidenceAccount]


Effect = Attempt | Release | StoreOverrun | StoreEvidence
