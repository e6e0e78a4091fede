"""The leader's queue of runs, and its division into jobs for the workers.

Order: each researcher has a virtual clock that advances by the cost of her runs. Runs start in the
order of those clocks, which is arrival order until one researcher submits more than the hospital
can compute.

Size: a job should take one worker's share of the outstanding work. So the next run is batched with
queued runs of its statistic if it is shorter than that, and split by patient range if it is longer.
The queue never waits for a batch to fill. See journal/workers.md.
"""

import asyncio
import collections
import heapq
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.state.commands import Candidate
from riverbend.system.errors import RiverbendError, UnavailableError

# No job should occupy a worker for longer than the first, and no run's part be shorter than the
# second.
_MAX_JOB_SECONDS = 0.15
_MIN_PART_SECONDS = 0.01
_MAX_PART_COUNT = 64
# Up to this many long runs share a scan even though their batch then has to be split.
_MAX_SPLIT_BATCH_COUNT = 4
# Until a statistic has run once, its cost may be far above the estimate. So it is batched only on
# contended cores, where separate workers would be no faster, and only up to this many runs.
_MAX_UNMEASURED_BATCH_COUNT = 4
# A batch takes only runs whose start_tag is at most this far after that of its first.
_MAX_OVERTAKE_SECONDS = 0.4
_DEFAULT_SECONDS_PER_ROW = 0.4e-9
_DEFAULT_OTHER_SECONDS = 0.0005
_MAX_ESTIMATE_COUNT = 4096


class _Estimate(NamedTuple):
    """The CPU time of one run."""

    scan_seconds: float
    other_seconds: float


class _Run(NamedTuple):
    start_tag: float
    queued_at: float
    task: tasks.ComputePartials
    candidate: "asyncio.Future[Candidate]"


@dataclass(slots=True, order=True)
class Job:
    """One task for a worker. The jobs of one batch share the lists runs and parts."""

    start_tag: float
    sequence: int
    task: tasks.ComputePartials = field(compare=False)
    # Emptied when the runs move to other jobs.
    runs: list[_Run] = field(compare=False)
    # The replies of the finished parts. None until the job has been batched and split.
    parts: list[tasks.Computed] | None = field(compare=False)
    # The job's share of JobQueue.queued_seconds.
    queued_seconds: float = field(compare=False, default=0.0)

    def is_needed(self) -> bool:
        """Tell whether any run still waits for this job."""
        return not all(run.candidate.done() for run in self.runs)

    def fail_runs(self, error: RiverbendError) -> None:
        """Raise error to the caller of each run."""
        for run in self.runs:
            if not run.candidate.done():
                run.candidate.set_exception(error)


class JobQueue:
    """get_row_count(snapshot id) sizes the estimate for a statistic that has not yet run."""

    def __init__(self, get_row_count: Callable[[str], int]) -> None:
        self.worker_count = 1
        # True while the workers of every replica wait for cores.
        self.is_contended = False
        # The estimated CPU time of the queued jobs.
        self.queued_seconds = 0.0
        self._get_row_count = get_row_count
        self._loop = asyncio.get_running_loop()
        # Heaps, from which a job that is no longer needed is removed when it comes first.
        self._jobs: list[Job] = []
        self._batchable_jobs: dict[tasks.StatisticKey, list[Job]] = collections.defaultdict(list)
        self._sequence = itertools.count()
        self._virtual_clocks: dict[str, float] = {}
        self._estimates: dict[tasks.StatisticKey, _Estimate] = {}

    def __len__(self) -> int:
        return len(self._jobs)

    def get_age_seconds(self) -> float:
        """Return how long the oldest run with a queued job has waited."""
        now = self._loop.time()
        times = (
            run.queued_at for job in self._jobs for run in job.runs if not run.candidate.done()
        )
        return now - min(times, default=now)

    def add_run(self, task: tasks.ComputePartials, researcher: str) -> "asyncio.Future[Candidate]":
        """Queue a task of one run, and return the future of its candidate."""
        now, seconds = self._loop.time(), sum(self._get_estimate(task))
        start_tag = max(now, self._virtual_clocks.get(researcher, now))
        self._virtual_clocks[researcher] = start_tag + seconds / self.worker_count
        task = replace(task, estimated_seconds=seconds)
        run = _Run(start_tag, now, task, self._loop.create_future())
        job = self._create_job(start_tag, task, [run], None)
        heapq.heappush(self._batchable_jobs[_get_key(task)], job)
        return run.candidate

    def add_job(self, job: Job) -> None:
        """Queue a job, which may be one that a replica has lost."""
        job.queued_seconds = job.task.estimated_seconds
        self.queued_seconds += job.queued_seconds
        heapq.heappush(self._jobs, job)

    def find_next_job(self) -> Job | None:
        """Return the first job that is still needed, without taking it."""
        while self._jobs:
            if self._jobs[0].is_needed():
                return self._jobs[0]
            self._pop_job()
        self._batchable_jobs.clear()
        self._virtual_clocks.clear()
        self.queued_seconds = 0.0
        return None

    def take_next_job(self, running_seconds: float) -> Job:
        """Batch and split the job that find_next_job returned, and take the first result.

        running_seconds is the estimated time of the jobs that workers have not finished.
        """
        share_seconds = (self.queued_seconds + running_seconds) / self.worker_count
        job = self._pop_job()
        if job.parts is not None:
            return job
        job_seconds = min(max(share_seconds, _MIN_PART_SECONDS), _MAX_JOB_SECONDS)
        scan_seconds, other_seconds = self._get_estimate(job.task)
        max_part_count = max(int(scan_seconds / _MIN_PART_SECONDS), 1)
        runs_per_job = job_seconds / max(scan_seconds + other_seconds, 1e-9)
        # A batch that has to be split must fit one round of the workers.
        split_count = runs_per_job * min(max_part_count, self.worker_count)
        run_count = int(max(runs_per_job, min(split_count, _MAX_SPLIT_BATCH_COUNT)))
        runs = self._take_batch(job, min(run_count, tasks.MAX_BATCH_COUNT))
        batch_seconds = len(runs) * scan_seconds
        part_count = max(
            min(round(batch_seconds / job_seconds), max_part_count),
            math.ceil(batch_seconds / _MAX_JOB_SECONDS),
        )
        part_count = min(max(part_count, 1), _MAX_PART_COUNT)
        task = replace(
            job.task,
            runs=[run.task.runs[0] for run in runs],
            part_count=part_count,
            estimated_seconds=batch_seconds / part_count + len(runs) * other_seconds,
        )
        parts: list[tasks.Computed] = []
        for index in range(1, part_count):
            # Later parts have later tags, so other runs need not wait for the whole of a long scan.
            start_tag = job.start_tag + index * task.estimated_seconds / self.worker_count
            self._create_job(start_tag, replace(task, part_index=index), runs, parts)
        return Job(job.start_tag, job.sequence, task, runs, parts)

    def complete_job(self, job: Job, computed: tasks.Computed) -> None:
        """Return each run's candidate or, after the last part, queue the parts' sum."""
        if not job.is_needed():
            return
        runs, parts = job.runs, job.parts
        assert parts is not None
        if job.task.part_count > 1:
            parts.append(computed)
            if len(parts) == job.task.part_count:
                task = replace(
                    job.task,
                    part_index=0,
                    part_count=1,
                    exact_parts=[part.exact_values for part in parts],
                    estimated_seconds=len(runs) * self._get_estimate(job.task).other_seconds,
                )
                self._create_job(runs[0].start_tag, task, runs, parts)
        elif len(computed.candidates) != len(runs):
            job.fail_runs(UnavailableError("a replica did not return one candidate for each run"))
        else:
            scan_seconds = sum(part.scan_seconds for part in (*parts, computed))
            measured = _Estimate(scan_seconds / len(runs), computed.other_seconds / len(runs))
            self._update_estimate(_get_key(job.task), measured)
            for run, candidate in zip(runs, computed.candidates, strict=True):
                if not run.candidate.done():
                    run.candidate.set_result(candidate)

    def fail_job(self, job: Job, error: RiverbendError) -> None:
        """Fail a job's only run, or queue each of several alone, since one may be the cause."""
        if len(job.runs) == 1:
            job.fail_runs(error)
            return
        for run in job.runs:
            self._create_job(run.start_tag, run.task, [run], None)
        job.runs.clear()

    def _create_job(
        self,
        start_tag: float,
        task: tasks.ComputePartials,
        runs: list[_Run],
        parts: list[tasks.Computed] | None,
    ) -> Job:
        job = Job(start_tag, next(self._sequence), task, runs, parts)
        self.add_job(job)
        return job

    def _pop_job(self) -> Job:
        job = heapq.heappop(self._jobs)
        self.queued_seconds -= job.queued_seconds
        return job

    def _take_batch(self, first: Job, max_count: int) -> list[_Run]:
        """Return the run of first, and queued runs of its statistic up to max_count in all."""
        key = _get_key(first.task)
        jobs = self._batchable_jobs[key]
        while jobs and not jobs[0].is_needed():
            heapq.heappop(jobs)
        if not jobs or jobs[0] is not first:
            return first.runs
        if key not in self._estimates:
            max_count = min(max_count, _MAX_UNMEASURED_BATCH_COUNT if self.is_contended else 1)
        runs, max_tag = heapq.heappop(jobs).runs, first.start_tag + _MAX_OVERTAKE_SECONDS
        while jobs and len(runs) < max_count and jobs[0].start_tag <= max_tag:
            job = heapq.heappop(jobs)
            if job.is_needed():
                runs.append(job.runs.pop())
                self.queued_seconds -= job.queued_seconds
                job.queued_seconds = 0.0
        return runs

    def _get_estimate(self, task: tasks.ComputePartials) -> _Estimate:
        return self._estimates.get(_get_key(task)) or _Estimate(
            self._get_row_count(task.snapshot_id) * _DEFAULT_SECONDS_PER_ROW, _DEFAULT_OTHER_SECONDS
        )

    def _update_estimate(self, key: tasks.StatisticKey, measured: _Estimate) -> None:
        previous = self._estimates.pop(key, measured)
        self._estimates[key] = _Estimate(
            (previous.scan_seconds + measured.scan_seconds) / 2,
            (previous.other_seconds + measured.other_seconds) / 2,
        )
        if len(self._estimates) > _MAX_ESTIMATE_COUNT:
            del self._estimates[next(iter(self._estimates))]


def _get_key(task: tasks.ComputePartials) -> tasks.StatisticKey:
    return task.request_id, task.snapshot_id
