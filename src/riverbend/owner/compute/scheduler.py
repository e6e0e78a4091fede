"""Decides which worker of the hospital does what, and when a result may leave. It does no I/O.

Every reply passes through the Padder, which withholds a scan's until its padded time has passed.
So no decision here can depend on how long a scan really took. See docs/scheduling.md.
"""

import itertools
import math
from collections.abc import Iterable

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.elevator import is_streamed
from riverbend.owner.compute.batching import Batcher, build_task
from riverbend.owner.compute.deadlines import DeadlineError as DeadlineError
from riverbend.owner.compute.fair_shares import FairShares
from riverbend.owner.compute.job_limits import LONG_JOB_SECONDS, JobLimits
from riverbend.owner.compute.jobs import Attempt, Batch, Effect, Job, Release, Work, WorkerId
from riverbend.owner.compute.padding.padder import Padder
from riverbend.owner.compute.retries import Retries, get_compilation_seconds
from riverbend.owner.compute.schedule import Schedule
from riverbend.system.errors import RiverbendError
from riverbend.system.tracing import record_step

# On contended cores every commit takes a core from a scan, so releases are collected for this long
# or up to this count.
_MAX_COLLECTION_SECONDS, _MAX_COLLECTED_COUNT = 0.2, 16


class Scheduler:
    """Call advance at schedule.wake_time, and after any event but finish_attempt."""

    def __init__(self, padder: Padder) -> None:
        self.schedule = Schedule()
        self._padder = padder
        self._shares = FairShares(self.schedule)
        self._limits = JobLimits(self.schedule)
        self._batcher = Batcher(self.schedule, self._limits, self._shares)
        self._retries = Retries(self.schedule, self._limits)
        self._started_attempts: list[Attempt] = []
        self._releases: list[Release] = []
        self._release_time = math.inf
        # When a job last completed, or no work was pending.
        self._progress_time = 0.0
        self._has_pending_work = self._has_cancelled_work = False

    def add_work(self, work: Work) -> None:
        """Queue work, which ends with a Release unless it is cancelled."""
        try:
            if work.statistic:
                self._batcher.check_deadline(work, work.statistic)
            self.schedule.queue_batch(Batch([work], work.statistic))
        except DeadlineError as error:
            self._release_works([work], [error])

    def cancel_work(self, work: Work) -> None:
        """Start nothing more for work. A started job keeps its worker for its padded time."""
        # One pass over the queue then removes all the work that is cancelled together.
        work.has_ended = self._has_cancelled_work = True

    def finish_attempt(self, attempt: Attempt, outcome: object, now: float) -> None:
        """Take a worker's reply or error. UnavailableError means that the attempt was lost.

        This only lowers schedule.wake_time. Rules such as that for urgent runs read the clock, so
        a call of advance at the reply could start a job at the scan's exact end.
        """
        self._padder.add_reply(attempt, outcome, now)
        self.schedule.wake_time = min(self.schedule.wake_time, self._padder.get_wake_time())

    def advance(self, now: float) -> list[Effect]:
        """Return what has to be done now, in order, and set schedule.wake_time."""
        schedule = self.schedule
        schedule.now, schedule.wake_time = now, math.inf
        # This precedes every removal from the queue, so no scan's reply is the last to record one.
        schedule.record_backlog()
        if self._has_cancelled_work:
            schedule.queue[:] = [item for item in schedule.queue if item.is_needed()]
            self._has_cancelled_work = False
        if not self._has_pending_work:
            self._progress_time = now
        for attempt, outcome in self._padder.pop_ended_attempts(now):
            record_step("freed", attempt.iterate_run_ids(), job_id=id(attempt))
            self._end_attempt(attempt, outcome)
        schedule.idle_times = {
            worker: time
            for worker, time in schedule.idle_times.items()
            if not schedule.has_passed(time)
        }
        for job in [job for job in schedule.jobs if job.hedge_time <= now]:
            self._repeat_job(job)
        while schedule.queue and (batch := self._choose_batch()):
            self._start_job(batch)
        hedge_times = (job.hedge_time for job in schedule.jobs if job.hedge_time > now)
        schedule.wake_time = min(schedule.wake_time, self._padder.get_wake_time(), *hedge_times)
        entries: list[Job | Batch] = [*schedule.jobs, *schedule.queue]
        self._has_pending_work = any(not entry.works[0].required_worker for entry in entries)
        if not entries:
            self._shares.clear_clocks()
            schedule.elevator.clear_windows()
        effects = [*self._padder.effects, *self._started_attempts]
        self._padder.effects, self._started_attempts = [], []
        if not entries or schedule.has_passed(self._release_time):
            effects += self._releases
            self._releases, self._release_time = [], math.inf
        return effects

    def list_long_works(self) -> list[Work]:
        """Return the unreleased runs whose long scan has started."""
        batches = {*self.schedule.queue, *(job.batch for job in self.schedule.jobs)}
        started = (batch for batch in batches if batch.is_long)
        return [work for batch in started for work in batch.works if not work.has_ended]

    def get_stall_seconds(self, now: float) -> float:
        """Return how long work has been pending, past any padding, without a completed job."""
        durations = (job.batch.get_expected_seconds() for job in self.schedule.jobs)
        return self._has_pending_work * (now - self._progress_time - max(durations, default=0.0))

    def _choose_batch(self) -> Batch | None:
        """Return the first batch, by virtual start time, that need not wait."""
        schedule = self.schedule
        if schedule.workers.keys() <= schedule.idle_times.keys() or self._limits.must_yield_cores():
            return None
        batch, start_time, blocked_statistics = None, math.inf, set()
        self._limits.start_search()
        for item in schedule.queue:
            if item.works[0].arrival_time >= start_time:
                break
            time = self._shares.get_virtual_start_time(item)
            if time < start_time and (item.padding or item.statistic not in blocked_statistics):
                if schedule.assign_parts(item) and not self._limits.must_wait(item):
                    batch, start_time = item, time
                elif item.statistic:
                    blocked_statistics.add(item.statistic)
        return self._choose_streamed_batch(batch) if batch and is_streamed(batch) else batch

    def _choose_streamed_batch(self, default: Batch) -> Batch:
        """Prefer a batch whose next segments are loaded, and then a short one that has started."""
        schedule = self.schedule
        loaded = (item for item in schedule.queue if schedule.assign_loaded_parts(item))
        started = (
            item
            for item in schedule.queue
            if item.padding and not item.is_long and is_streamed(item)
            if schedule.assign_parts(item)
        )
        batches = itertools.chain(loaded, started)
        return next(itertools.filterfalse(self._limits.must_wait, batches), default)

    def _start_job(self, batch: Batch) -> None:
        """Start the next part of batch, or refuse its run."""
        workers, statistic = self.schedule.list_preferred_workers(batch.works[0]), batch.statistic
        if statistic and not batch.padding:
            try:
                self._batcher.form_batch(batch, statistic, len(workers))
            except DeadlineError as error:
                self._release_works(self.schedule.take_works(batch), [error])
                return
        if not (parts := self.schedule.assign_parts(batch)):
            return
        used_workers = statistic.used_workers if statistic else set()
        used_workers.add(worker := min(parts, key=lambda item: item not in used_workers))
        self.schedule.jobs.append(job := Job(batch, batch.works, build_task(batch, parts[worker])))
        self._start_attempt(job, worker)
        if is_streamed(batch):
            self.schedule.elevator.record_start(
                batch, worker.replica, parts[worker], self.schedule.now
            )
        batch.started_parts.add(parts[worker])
        if batch.started_part_count == batch.part_count:
            self.schedule.queue.remove(batch)

    def _repeat_job(self, job: Job) -> None:
        if not job.batch.is_needed():
            job.hedge_time = math.inf
            if not job.attempts:
                self.schedule.jobs.remove(job)
        elif worker := self._retries.choose_worker(job):
            self._start_attempt(job, worker)

    def _start_attempt(self, job: Job, worker: WorkerId) -> None:
        task, now = job.task, self.schedule.now
        if isinstance(task, tasks.ComputePartials):
            deadline = max(now if work.has_ended else work.deadline for work in job.works)
            task = replace(task, timeout_seconds=max(deadline - now, 0.0))
        max_seconds = LONG_JOB_SECONDS
        if worker.replica in job.slow_replicas:
            max_seconds = self.schedule.compiling_workers[worker] = get_compilation_seconds(job)
        task = replace(task, max_compilation_seconds=max_seconds)
        job.attempts.append(attempt := Attempt(job, worker, task, now, bool(job.attempts)))
        self._padder.start_attempt(attempt)
        self._started_attempts.append(attempt)
        self._shares.charge_researchers(job, job.batch.get_expected_seconds())
        self.schedule.idle_times[worker] = math.inf
        job.hedge_time = self._retries.compute_hedge_time(job)

    def _end_attempt(self, attempt: Attempt, outcome: object) -> None:
        schedule, job = self.schedule, attempt.job
        job.attempts.remove(attempt)
        schedule.idle_times.pop(attempt.worker, None)
        schedule.compiling_workers.pop(attempt.worker, None)
        padding = job.batch.padding
        if padding and padding.has_estimate and attempt.padded_seconds and not attempt.is_hedge:
            padded_ratio = attempt.padded_seconds / padding.padded_duration
            schedule.slowness.record_scan(attempt.worker.replica, padded_ratio, schedule.now)
        # The time outside the scan, as for compiling, noise and sealing, can be most of the job.
        other_seconds = schedule.now - attempt.start_time - attempt.padded_seconds
        if isinstance(outcome, RiverbendError):
            if isinstance(outcome, tasks.SlowCompilationError):
                self._shares.charge_researchers(job, other_seconds)
            job.hedge_time = -math.inf
            if (error := self._retries.record_error(attempt, outcome)) and job in schedule.jobs:
                self._fail_job(job, error)
        elif job in schedule.jobs:
            self._shares.charge_researchers(job, other_seconds)
            self._retries.record_first_reply(attempt)
            self._complete_job(attempt, outcome)
        else:
            self._retries.record_late_reply(attempt)

    def _fail_job(self, job: Job, error: RiverbendError) -> None:
        self.schedule.jobs.remove(job)
        if job.failed_replicas:
            self._progress_time = self.schedule.now
        if len(job.batch.works) > 1:
            # One of the runs may be the cause of the error.
            self._requeue_runs(job.batch, accepts_runs=False)
        self._release_works(self.schedule.take_works(job.batch), [error])

    def _complete_job(self, attempt: Attempt, outcome: object) -> None:
        schedule, job, batch = self.schedule, attempt.job, attempt.job.batch
        schedule.jobs.remove(job)
        self._progress_time, job.has_result = schedule.now, not attempt.may_be_interrupted()
        if not isinstance(outcome, tasks.Computed):
            self._release_works(schedule.take_works(batch), [outcome])
        elif not batch.padding:
            self._release_works(schedule.take_works(batch), outcome.candidates)
        else:
            overrun_seconds = attempt.padded_seconds - batch.get_expected_seconds()
            self._shares.charge_researchers(job, overrun_seconds * (len(job.attempts) + 1))
            if not batch.is_long:
                schedule.contention.record_job(attempt, outcome, schedule.now)
            has_values = job.has_result and (outcome.candidates or outcome.exact_values)
            if has_values and batch.padding.kind != "calibration":
                self._add_part(batch, outcome)
            else:
                self._requeue_runs(batch, batch.accepts_runs)

    def _add_part(self, batch: Batch, part: tasks.Computed) -> None:
        """After the last part, release the batch's runs or queue the job that adds the parts."""
        batch.parts.append(part)
        if len(batch.parts) < batch.part_count:
            return
        self._batcher.share_values(batch)
        works = self.schedule.take_works(batch)
        if batch.part_count == 1:
            self._release_works(works, part.candidates)
        else:
            self.schedule.queue_batch(Batch(works, None, parts=batch.parts, is_long=batch.is_long))

    def _requeue_runs(self, batch: Batch, accepts_runs: bool) -> None:
        for work in self.schedule.take_works(batch):
            self.schedule.queue_batch(Batch([work], work.statistic, accepts_runs))

    def _release_works(self, works: list[Work], outcomes: Iterable[object]) -> None:
        now = self.schedule.now
        for work, outcome in zip(works, outcomes, strict=False):
            if not work.has_ended:
                work.has_ended = True
                self._releases.append(Release(work, outcome))
                seconds = min(_MAX_COLLECTION_SECONDS, (work.deadline - now) / 4)
                is_due = not work.statistic or len(self._releases) >= _MAX_COLLECTED_COUNT
                seconds *= self.schedule.is_contended() and not is_due
                self._release_time = min(self._release_time, now + seconds)
