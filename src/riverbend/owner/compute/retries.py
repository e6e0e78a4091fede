"""Decides when and where a job is attempted again: after an error, or as a hedge if it is late."""

import math

from riverbend.owner.compute import tasks
from riverbend.owner.compute.job_limits import (
    LONG_JOB_SECONDS,
    MAX_COMPILATION_SECONDS,
    VERY_LONG_JOB_SECONDS,
    JobLimits,
)
from riverbend.owner.compute.jobs import Attempt, Job, WorkerId
from riverbend.owner.compute.memory_shares import ORDINARY_PLAN_BYTES
from riverbend.owner.compute.schedule import Schedule
from riverbend.system.errors import RiverbendError, UnavailableError

# A job is hedged when it is overdue by this long plus this many times the mean delay of jobs.
_HEDGE_SECONDS, _HEDGE_FACTOR, _DELAY_SMOOTHING = 0.06, 4, 0.2
_LATE_HEDGE_SECONDS, _MAX_ATTEMPT_COUNT = 1.0, 3
# On contended cores, a part stays on the replica that holds its segments this much longer, counted
# from that replica's last completed scan. A load elsewhere takes many times the scan's CPU time and
# evicts the other replica's own segments, which would make further jobs late.
_CONTENDED_LOAD_SECONDS = 3.0
# A worker gets no job for this long after it has lost one.
_LOSS_BACKOFF_SECONDS = 0.2
# The same after a hedge has overtaken it. Each overrun that it causes spends evidence, and so
# multiplies the time by the factor, until it completes a scan.
_MIN_SLOWNESS_BACKOFF_SECONDS, _MAX_SLOWNESS_BACKOFF_SECONDS = 1.0, 32.0
_SLOWNESS_BACKOFF_FACTOR = 8


class Retries:
    """It sees an attempt's outcome only when the padded time has passed."""

    def __init__(self, schedule: Schedule, limits: JobLimits) -> None:
        # How long a job may be overdue before it is hedged.
        self.hedge_seconds = _HEDGE_SECONDS
        self._schedule = schedule
        self._limits = limits
        self._backoff_seconds: dict[WorkerId, float] = {}
        # By replica, when the padded time of its last completed scan ended.
        self._completion_times: dict[str, float] = {}

    def compute_hedge_time(self, job: Job) -> float:
        """Return when job, whose last attempt starts now, needs another."""
        if len(job.attempts) >= _MAX_ATTEMPT_COUNT:
            return math.inf
        batch, padding = job.batch, job.batch.padding
        seconds = batch.get_expected_seconds() + batch.get_min_overhead_seconds()
        seconds += padding.get_mean_overrun_seconds() if padding else 0.0
        if padding and padding.statistic.min_part_count > 1:
            seconds += padding.statistic.load_seconds / padding.part_count
        if self._schedule.is_contended() or (padding and not padding.statistic.is_measured):
            # The job is likely to be late on any worker.
            delay_seconds = _LATE_HEDGE_SECONDS + _HEDGE_FACTOR * min(seconds, LONG_JOB_SECONDS)
            # A noised time that includes waits is about twice as long as the waits alone.
            seconds += delay_seconds * (2 if padding and padding.is_contended else 1)
        return self._schedule.now + seconds + len(job.attempts) * self.hedge_seconds

    def choose_worker(self, job: Job) -> WorkerId | None:
        """Return a worker for another attempt of job, if possible on another replica."""
        padding, work = job.batch.padding, job.works[0]
        may_compile = (padding and padding.statistic.is_measured) or self._limits.may_compile(work)
        if job.attempts and (not may_compile or (padding and not padding.noise_scale)):
            return None
        if padding and job.attempts and self._must_defer_hedge(job):
            return None
        workers = [
            worker
            for worker in self._schedule.list_idle_workers(work)
            if worker.worker_index < job.worker_index_limits.get(worker.replica, math.inf)
        ]
        if untried_replicas := self._list_untried_replicas(job):
            workers = [worker for worker in workers if worker.replica in untried_replicas]
        if job.slow_replicas and not self._limits.may_compile_slowly(get_compilation_seconds(job)):
            workers = [worker for worker in workers if worker.replica not in job.slow_replicas]
        if (preferred_replica := self._find_required_replica(job)) in untried_replicas:
            workers = [worker for worker in workers if worker.replica == preferred_replica]
        replicas = {attempt.worker.replica for attempt in job.attempts}
        return min(workers, key=lambda worker: worker.replica in replicas, default=None)

    def record_error(self, attempt: Attempt, error: RiverbendError) -> RiverbendError | None:
        """Return the error that completes the attempt's job, or None to attempt it again.

        UnavailableError means that the attempt was lost. Another error may be the fault of one
        replica, so it counts only if a majority has one.
        """
        job, worker = attempt.job, attempt.worker
        if isinstance(error, tasks.SlowCompilationError):
            if (seconds := attempt.task.max_compilation_seconds) < MAX_COMPILATION_SECONDS:
                job.exceeded_seconds = max(job.exceeded_seconds, seconds)
                job.slow_replicas.add(worker.replica)
                return None
            error = UnavailableError(str(error))
        statistic = job.works[0].statistic
        is_large_plan = statistic and statistic.min_memory_bytes > ORDINARY_PLAN_BYTES
        if is_large_plan and worker.worker_index and isinstance(error, tasks.ExecutionError):
            # Its share may have shrunk since the leader learned of it. Worker 0's shrinks last.
            job.worker_index_limits[worker.replica] = worker.worker_index
            return None
        if isinstance(error, UnavailableError):
            self._schedule.idle_times[worker] = self._schedule.now + _LOSS_BACKOFF_SECONDS
            job.lost_attempt_count += 1
            is_final = not job.attempts and job.lost_attempt_count >= _MAX_ATTEMPT_COUNT
        else:
            job.failed_replicas.add(worker.replica)
            is_final = len(job.failed_replicas) > len(self._list_untried_replicas(job))
        return error if is_final else None

    def record_first_reply(self, attempt: Attempt) -> None:
        """Take an attempt that has completed its job, and follow the delay of scans."""
        if (batch := attempt.job.batch).padding:
            self._backoff_seconds.pop(attempt.worker, None)
            self._completion_times[attempt.worker.replica] = self._schedule.now
            seconds = batch.get_min_overhead_seconds() + attempt.padded_seconds
            delay_seconds = self._schedule.now - attempt.start_time - seconds
            seconds = _HEDGE_SECONDS + _HEDGE_FACTOR * min(delay_seconds, self.hedge_seconds)
            self.hedge_seconds += _DELAY_SMOOTHING * (seconds - self.hedge_seconds)

    def record_late_reply(self, attempt: Attempt) -> None:
        """Take an attempt whose job is complete, and avoid its worker if a hedge overtook it."""
        if not attempt.is_hedge and attempt.job.has_result and not self._schedule.is_contended():
            seconds = self._backoff_seconds.get(attempt.worker, _MIN_SLOWNESS_BACKOFF_SECONDS)
            self._schedule.idle_times[attempt.worker] = self._schedule.now + seconds
            if (padding := attempt.job.batch.padding) and padding.has_overrun:
                seconds = min(_SLOWNESS_BACKOFF_FACTOR * seconds, _MAX_SLOWNESS_BACKOFF_SECONDS)
                self._backoff_seconds[attempt.worker] = seconds

    def _must_defer_hedge(self, job: Job) -> bool:
        """Tell whether a hedge would take a core from a backlog, while its runs can still wait.

        On contended cores the overdue jobs are the costliest ones, and a hedge is as slow as the
        first attempt. Half of the remaining time is kept for the case of a stuck worker.
        """
        schedule = self._schedule
        if not schedule.counts_core_waits():
            return False
        hedge_time = (job.attempts[-1].start_time + min(work.deadline for work in job.works)) / 2
        return not schedule.has_passed(min(hedge_time, schedule.get_backlog_expiry_time()))

    def _find_required_replica(self, job: Job) -> str | None:
        """Return the replica that holds the job's segments, unless a load would be no slower."""
        task, padding = job.task, job.batch.padding
        if not padding or not isinstance(task, tasks.ComputePartials) or job.lost_attempt_count > 1:
            return None
        replica = job.batch.find_replica(task.part_index)
        if replica is not None and job.attempts:
            seconds = padding.get_expected_seconds() + _LATE_HEDGE_SECONDS
            seconds += padding.statistic.load_seconds / padding.part_count
            start_time = job.attempts[0].start_time
            if start_time < self._schedule.contention.expiry_time:
                seconds += _CONTENDED_LOAD_SECONDS
                seconds += max(self._completion_times.get(replica, start_time) - start_time, 0.0)
            # A run with a short deadline needs the other half of its time for the load.
            seconds = min(seconds, *((work.deadline - work.arrival_time) / 2 for work in job.works))
            if self._schedule.has_passed(start_time + seconds):
                return None
        return replica

    def _list_untried_replicas(self, job: Job) -> set[str]:
        workers = self._schedule.list_workers(job.works[0])
        return {worker.replica for worker in workers} - job.failed_replicas


def get_compilation_seconds(job: Job) -> float:
    """Return the limit of the next compilation on one of job.slow_replicas."""
    is_very_slow = job.exceeded_seconds >= VERY_LONG_JOB_SECONDS
    return MAX_COMPILATION_SECONDS if is_very_slow else VERY_LONG_JOB_SECONDS
