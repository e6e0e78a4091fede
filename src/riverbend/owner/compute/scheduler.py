"""Decides which worker of the hospital does what, and when a result may leave. It does no I/O.

No decision reads a scan's measured time, except through the draw of its slot. A scan occupies its
worker, and its result is withheld, until its padded time has passed. See journal/scheduler.md.
"""

import math
import random
from collections.abc import Mapping

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.contention import (
    MAX_CONTENDED_JOB_SECONDS,
    ContentionPolicy,
    compute_max_job_count,
)
from riverbend.owner.compute.jobs import (
    Attempt,
    Batch,
    Effect,
    Job,
    Release,
    StoreSlot,
    Work,
    WorkerId,
)
from riverbend.owner.compute.slots import Slot
from riverbend.system.errors import RiverbendError, UnavailableError

# Scans are batched up to the first duration, and split over idle workers down to the second.
_MAX_JOB_SECONDS, _MIN_JOB_SECONDS = 0.2, 0.02
# A batch takes only runs whose virtual start time is at most this far after that of its first.
_MAX_OVERTAKE_SECONDS = 0.4
# Jobs that are longer than a duration, even when split, may occupy this share of the workers.
_LONG_JOB_SHARES = ((4.0, 1 / 4), (MAX_CONTENDED_JOB_SECONDS, 2 / 3))
# A researcher's runs start in arrival order while she uses less than this share of the workers.
_FAIR_SHARE = 3 / 4
# A scan is interrupted after this much CPU time plus this many times its duration.
_CPU_LIMIT_SECONDS, _CPU_LIMIT_FACTOR = 0.5, 3
# A job is hedged when it is overdue by this long plus this many times the mean delay of jobs.
_HEDGE_SECONDS, _HEDGE_FACTOR = 0.1, 4
_DELAY_SMOOTHING = 0.2
_MAX_ATTEMPT_COUNT = 3
# A worker is avoided for this long after it has lost a job, or finished it after a hedge.
_LOSS_AVOIDANCE_SECONDS, _SLOWNESS_AVOIDANCE_SECONDS = 0.2, 1.0


class DeadlineError(RiverbendError):
    """A run's padded time would end after its deadline, so it is not started."""


class Scheduler:
    """After any event, and at wake_time, call advance. generator must be secret."""

    def __init__(self, generator: random.Random) -> None:
        self.wake_time = math.inf
        self._generator = generator
        self._now = 0.0
        self._effects: list[Effect] = []
        self._snapshot_ids: Mapping[WorkerId, frozenset[str]] = {}
        self._busy_workers: dict[WorkerId, Attempt] = {}
        self._avoidance_end_times: dict[WorkerId, float] = {}
        self._queue: list[Batch] = []
        # The incomplete jobs, in start order.
        self._jobs: list[Job] = []
        self._virtual_clocks: dict[str, float] = {}
        self._hedge_seconds = _HEDGE_SECONDS
        self._contention = ContentionPolicy()
        # How long work has been pending since a job last completed, as of _now.
        self._stall_seconds = 0.0
        self._has_pending_work = False

    def set_workers(self, snapshot_ids: Mapping[WorkerId, frozenset[str]]) -> None:
        """Set the workers, in order of preference, with the snapshots that each can read."""
        self._snapshot_ids = snapshot_ids

    def add_work(self, work: Work) -> None:
        """Queue work, which ends with a Release unless it is cancelled."""
        self._contention.last_arrival_time = work.arrival_time
        self._queue.append(Batch([work], work.slot))

    def finish_attempt(self, attempt: Attempt, outcome: object, now: float) -> None:
        """Take a worker's reply or error. UnavailableError means that the attempt was lost."""
        job = attempt.job
        if isinstance(outcome, UnavailableError):
            del self._busy_workers[attempt.worker]
            self._avoidance_end_times[attempt.worker] = now + _LOSS_AVOIDANCE_SECONDS
            job.attempts.remove(attempt)
            job.lost_attempt_count += 1
            job.has_yielded = False
            if job.attempts or job.lost_attempt_count < _MAX_ATTEMPT_COUNT:
                return
        scan_seconds = outcome.wall_seconds if isinstance(outcome, tasks.Computed) else 0.0
        attempt.base_time = max(now - scan_seconds, attempt.start_time)
        if job.first_finished is None:
            job.first_finished, job.outcome = attempt, outcome
        elif attempt.start_time < job.first_finished.start_time:
            self._avoidance_end_times[attempt.worker] = now + _SLOWNESS_AVOIDANCE_SECONDS

    def advance(self, now: float) -> list[Effect]:
        """Return what has to be done now, in order, and set wake_time."""
        self._stall_seconds += self._has_pending_work * (now - self._now)
        self._now, self.wake_time, self._effects = now, math.inf, []
        due_jobs = self._complete_jobs()
        self._contention.update_state(now)
        idle_workers = self._list_idle_workers()
        for job in due_jobs:
            self._repeat_job(job, idle_workers)
        self._queue = [batch for batch in self._queue if batch.is_needed()]
        max_job_count = self._get_max_job_count()
        while idle_workers and len(self._jobs) < max_job_count:
            if not self._start_next_job(idle_workers):
                break
        works = [job.works[0] for job in self._jobs] + [batch.works[0] for batch in self._queue]
        self._has_pending_work = any(work.required_worker is None for work in works)
        if not works:
            self._virtual_clocks.clear()
        if self._has_passed(self._contention.get_release_time(is_idle=not works)):
            self._effects += self._contention.take_releases()
        return self._effects

    def get_queue_age_seconds(self, now: float) -> float:
        """Return how long the oldest queued work has waited."""
        works = (work for batch in self._queue for work in batch.works if not work.has_ended)
        return now - min((work.arrival_time for work in works), default=now)

    def get_stall_seconds(self, now: float) -> float:
        """Return how long work has been pending, past any padding, without a completed job."""
        padded_seconds = max((job.get_duration() for job in self._jobs), default=0.0)
        return self._has_pending_work * (self._stall_seconds + now - self._now - padded_seconds)

    def _has_passed(self, time: float) -> bool:
        """Tell whether time has come, and otherwise ask to be woken then."""
        if time > self._now:
            self.wake_time = min(self.wake_time, time)
        return time <= self._now

    def _complete_jobs(self) -> list[Job]:
        """Complete the jobs whose time has passed, and return those that need another attempt.

        The jobs of a slot complete in start order, so that each level of the slot is left once.
        """
        blocked_slots, incomplete_jobs, due_jobs = set(), [], []
        for job in self._jobs:
            slot = job.batch.slot
            is_first = slot not in blocked_slots
            if is_first and job.first_finished and job.end_time == math.inf:
                self._pad_job(job, job.first_finished)
            if self._has_passed(job.end_time):
                self._complete_job(job)
                continue
            if not job.attempts and not job.batch.is_needed():
                continue
            incomplete_jobs.append(job)
            if slot:
                blocked_slots.add(slot)
            # A withheld reply must not prevent a hedge, whose absence would reveal the reply.
            if job.attempts:
                if is_first and self._has_passed(self._get_hedge_time(job)):
                    due_jobs.append(job)
            elif not job.first_finished:
                due_jobs.append(job)
        self._jobs = incomplete_jobs
        return due_jobs

    def _pad_job(self, job: Job, attempt: Attempt) -> None:
        if (slot := job.batch.slot) and isinstance(job.outcome, tasks.Computed):
            counts = len(job.works), job.batch.part_count
            job.slot_seconds = slot.draw_seconds(job.outcome.cpu_seconds, *counts, self._generator)
            job.padded_seconds = slot.get_duration(*counts, job.slot_seconds)
        job.end_time = attempt.base_time + job.padded_seconds

    def _get_hedge_time(self, job: Job) -> float:
        if len(job.attempts) >= _MAX_ATTEMPT_COUNT:
            return math.inf
        seconds = job.get_duration()
        if self._contention.is_contended and self._queue and seconds <= MAX_CONTENDED_JOB_SECONDS:
            # Every job is late, and a hedge would take a core from the queue.
            seconds = _HEDGE_FACTOR * (seconds + _HEDGE_SECONDS)
        if job.batch.slot and not job.batch.slot.is_measured:
            seconds += 2 * _CPU_LIMIT_SECONDS
        return job.attempts[-1].start_time + seconds + len(job.attempts) * self._hedge_seconds

    def _complete_job(self, job: Job) -> None:
        batch, outcome = job.batch, job.outcome
        if not isinstance(outcome, UnavailableError):
            self._stall_seconds = 0.0
        self._record_delay(job)
        if not isinstance(outcome, tasks.Computed):
            if len(batch.works) > 1:
                # One of the runs may be the cause of the error.
                self._requeue_runs(batch, accepts_runs=False)
            self._release_works(batch.works, [outcome])
        elif batch.slot and not self._publish_slot(job, batch.slot):
            self._requeue_runs(batch, batch.accepts_runs)
        elif batch.part_count == 1:
            self._release_works(batch.works, [*outcome.candidates])
        else:
            batch.finished_parts.append(outcome.exact_values)
            batch.part_versions.append(outcome.engine_version)
            if len(batch.finished_parts) == batch.part_count:
                self._queue.append(
                    Batch(
                        batch.works,
                        None,
                        exact_parts=batch.finished_parts,
                        part_versions=batch.part_versions,
                    )
                )

    def _record_delay(self, job: Job) -> None:
        """Account for the time that a job took beyond the duration that it was charged."""
        assert job.first_finished
        start_time, end_time = job.first_finished.start_time, job.end_time
        self._charge_researchers(job, end_time - start_time - job.get_duration())
        if isinstance(job.outcome, tasks.Computed):
            end_time = max(end_time, job.first_finished.base_time + job.outcome.wall_seconds)
            replica, wait_seconds = job.first_finished.worker.replica, job.outcome.core_wait_seconds
            if job.padded_seconds:
                self._contention.record_job(replica, wait_seconds, job.padded_seconds, self._now)
            delay_seconds = min(end_time - start_time - job.padded_seconds, self._hedge_seconds)
            seconds = _HEDGE_SECONDS + _HEDGE_FACTOR * delay_seconds
            self._hedge_seconds += _DELAY_SMOOTHING * (seconds - self._hedge_seconds)

    def _publish_slot(self, job: Job, slot: Slot) -> bool:
        """Adopt the job's draw, and tell whether its result counts.

        It does not if the draw exceeds the CPU limit, whether or not the scan was interrupted.
        """
        assert isinstance(job.task, tasks.ComputePartials)
        if job.slot_seconds > slot.seconds or not slot.is_measured:
            self._effects.append(StoreSlot(slot))
        slot.seconds = max(slot.seconds, job.slot_seconds)
        slot.is_measured = job.padded_seconds <= job.task.max_cpu_seconds
        assert isinstance(job.outcome, tasks.Computed)
        return slot.is_measured and bool(job.outcome.candidates or job.outcome.exact_values)

    def _requeue_runs(self, batch: Batch, accepts_runs: bool) -> None:
        self._queue += [Batch([work], work.slot, accepts_runs) for work in batch.works]
        batch.works = []

    def _release_works(self, works: list[Work], outcomes: list[object]) -> None:
        for work, outcome in zip(works, outcomes, strict=False):
            if not work.has_ended:
                work.has_ended = True
                release = Release(work, outcome)
                if work.slot:
                    self._contention.collect_release(release, work.slot.seconds, self._now)
                else:
                    self._effects.append(release)

    def _list_idle_workers(self) -> list[WorkerId]:
        for worker, attempt in list(self._busy_workers.items()):
            job = attempt.job
            if self._has_passed(max(job.end_time, attempt.base_time + job.padded_seconds)):
                del self._busy_workers[worker]
        for worker, time in list(self._avoidance_end_times.items()):
            if self._has_passed(time):
                del self._avoidance_end_times[worker]
        return [worker for worker in self._snapshot_ids if worker not in self._busy_workers]

    def _repeat_job(self, job: Job, idle_workers: list[WorkerId]) -> None:
        """Start another attempt, if possible on another replica."""
        workers = self._filter_workers(idle_workers, job.works[0])
        if workers:
            replicas = {attempt.worker.replica for attempt in job.attempts}
            worker = min(workers, key=lambda worker: worker.replica in replicas)
            self._start_attempt(job, worker, idle_workers)
        elif (slot := job.batch.slot) and not job.has_yielded:
            # Every worker may be waiting behind the job, so it lets one complete first.
            job.has_yielded, self.wake_time = True, self._now
            index = self._jobs.index(job)
            for other_index in range(index + 1, len(self._jobs)):
                if self._jobs[other_index].batch.slot is slot:
                    job.end_time = math.inf
                    self._jobs.insert(other_index, self._jobs.pop(index))
                    return

    def _filter_workers(self, idle_workers: list[WorkerId], work: Work) -> list[WorkerId]:
        """Return the idle workers that suit work."""
        workers = {
            worker
            for worker, snapshot_ids in self._snapshot_ids.items()
            if (work.snapshot_id in snapshot_ids or not work.snapshot_id)
            and work.required_worker in (None, worker)
        }
        workers = (workers - self._avoidance_end_times.keys()) or workers
        return [worker for worker in idle_workers if worker in workers]

    def _get_priority(self, batch: Batch) -> tuple[float, float]:
        """Return the virtual start time. Only the parts of a lone run queue again behind others."""
        work = batch.works[0]
        is_started = batch.exact_parts or (batch.started_part_count and len(batch.works) > 1)
        clock = 0.0 if is_started else self._virtual_clocks.get(work.researcher, 0.0)
        return max(work.arrival_time, clock), work.arrival_time

    def _charge_researchers(self, job: Job, seconds: float) -> None:
        seconds /= len(job.works) * _FAIR_SHARE * max(1, len(self._snapshot_ids))
        for work in job.works:
            clock = self._virtual_clocks.get(work.researcher, 0.0)
            self._virtual_clocks[work.researcher] = max(work.arrival_time, clock) + seconds

    def _get_max_job_count(self) -> float:
        if not self._contention.is_contended:
            return math.inf
        queued = [batch.slot.seconds if batch.slot else 0.0 for batch in self._queue]
        running = [job.get_duration() for job in self._jobs]
        return compute_max_job_count(running, queued, self.get_queue_age_seconds(self._now))

    def _start_next_job(self, idle_workers: list[WorkerId]) -> bool:
        """Start or refuse the first batch that need not wait. Return False if there is none."""
        blocked_slots = set()
        self._queue.sort(key=self._get_priority)
        for batch in self._queue:
            if batch.slot in blocked_slots:
                continue
            workers = self._filter_workers(idle_workers, batch.works[0])
            if workers and not (batch.slot and self._must_wait(batch, batch.slot)):
                break
            if batch.slot:
                blocked_slots.add(batch.slot)
        else:
            return False
        if not batch.part_count:
            batch.part_count = 1
            if batch.slot:
                self._form_batch(batch, batch.slot, len(workers))
        if batch.is_needed():
            job = Job(batch, [*batch.works], _build_task(batch))
            self._jobs.append(job)
            self._charge_researchers(job, job.get_duration())
            used_workers = batch.slot.used_workers if batch.slot else set()
            worker = min(workers, key=lambda worker: worker not in used_workers)
            used_workers.add(worker)
            self._start_attempt(job, worker, idle_workers)
            batch.started_part_count += 1
        if batch.started_part_count == batch.part_count or not batch.is_needed():
            self._queue.remove(batch)
        return True

    def _get_worker_limit(self, seconds: float) -> tuple[float, int]:
        """Return the duration above which jobs count as equally long, and how many may run."""
        for min_seconds, share in _LONG_JOB_SHARES:
            if seconds > min_seconds:
                return min_seconds, max(1, int(share * len(self._snapshot_ids)))
        return math.inf, len(self._snapshot_ids)

    def _must_wait(self, batch: Batch, slot: Slot) -> bool:
        """Tell whether the batch would take workers or cores that shorter jobs need."""
        if not slot.is_measured and any(job.batch.slot is slot for job in self._jobs):
            return True
        seconds = slot.get_duration(len(batch.works), batch.part_count or slot.get_max_part_count())
        min_seconds, max_count = self._get_worker_limit(seconds)
        if seconds <= min_seconds:
            return False
        durations = [job.get_duration() for job in self._jobs for _ in job.attempts]
        long_count = sum(item > min_seconds for item in durations)
        # On contended cores it would slow the shorter jobs, so it waits up to its own duration.
        is_early = (
            self._contention.is_contended and self._now < batch.works[0].arrival_time + seconds
        )
        return long_count >= max_count or (is_early and long_count < len(durations))

    def _form_batch(self, batch: Batch, slot: Slot, idle_count: int) -> None:
        """Add queued runs to a batch of one, and split it. Refuse a run that cannot be in time."""
        max_part_count = slot.get_max_part_count()
        seconds = slot.get_duration(1, max_part_count)
        seconds *= math.ceil(max_part_count / self._get_worker_limit(seconds)[1])
        if (remaining_seconds := batch.works[0].deadline - self._now) < seconds:
            message = f"the run is padded to {seconds:.3f} s, and {remaining_seconds:.3f} s remain"
            self._release_works(batch.works, [DeadlineError(message)])
            return
        max_seconds = _MAX_JOB_SECONDS
        if self._contention.is_contended:
            max_seconds, idle_count = MAX_CONTENDED_JOB_SECONDS, 1
        if batch.accepts_runs and slot.is_measured:
            max_run_count = min(slot.max_run_count, math.ceil(len(self._queue) / idle_count))
            max_time = self._get_priority(batch)[0] + _MAX_OVERTAKE_SECONDS
            for other in [item for item in self._queue if item.slot is slot]:
                run_count = len(batch.works) + 1
                seconds = slot.get_duration(run_count, max_part_count)
                if run_count > max_run_count or seconds > min(max_seconds, remaining_seconds):
                    break
                if self._get_priority(other)[0] > max_time:
                    break
                if other.accepts_runs and not other.part_count:
                    batch.works += other.works
                    self._queue.remove(other)
        seconds = slot.get_duration(len(batch.works), 1)
        spare_count = min(idle_count // len(self._queue), int(seconds / _MIN_JOB_SECONDS))
        part_count = max(spare_count, math.ceil(seconds / max_seconds))
        batch.part_count = min(part_count, max_part_count)

    def _start_attempt(self, job: Job, worker: WorkerId, idle_workers: list[WorkerId]) -> None:
        task = job.task
        if isinstance(task, tasks.ComputePartials):
            deadline = max(self._now if work.has_ended else work.deadline for work in job.works)
            task = replace(task, timeout_seconds=max(deadline - self._now, 0.0))
        attempt = self._busy_workers[worker] = Attempt(job, worker, task, self._now)
        idle_workers.remove(worker)
        job.attempts.append(attempt)
        self._effects.append(attempt)
        self._has_passed(self._get_hedge_time(job))


def _build_task(batch: Batch) -> tasks.Task:
    """Return the task of the batch's next part."""
    run_tasks = [work.task for work in batch.works if isinstance(work.task, tasks.ComputePartials)]
    if not run_tasks:
        return batch.works[0].task
    seconds = batch.slot.get_duration(len(run_tasks), batch.part_count) if batch.slot else 0.0
    return replace(
        run_tasks[0],
        runs=[task.runs[0] for task in run_tasks],
        part_index=batch.started_part_count,
        part_count=batch.part_count,
        exact_parts=batch.exact_parts,
        part_versions=batch.part_versions,
        max_cpu_seconds=_CPU_LIMIT_SECONDS + _CPU_LIMIT_FACTOR * seconds,
    )
