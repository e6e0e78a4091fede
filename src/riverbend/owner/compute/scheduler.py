"""Decides which worker of the hospital does what, and when a result may leave. It does no I/O.

No decision reads a scan's measured time, except through its noised overrun. A scan occupies its
worker, and its result is withheld, until its padded time has passed. See docs/scheduling.md.
"""

import bisect
import math
import random
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from riverbend.owner.compute import deadlines, tasks
from riverbend.owner.compute.contention import ContentionDetector
from riverbend.owner.compute.jobs import (
    Attempt,
    Batch,
    Effect,
    Job,
    Release,
    StoreOverrun,
    Work,
    WorkerId,
)
from riverbend.owner.compute.slots import Slot, add_time_noise
from riverbend.system.errors import RiverbendError, UnavailableError

# A batch grows until its margin takes this long, and is split until each part's scan does.
_PART_SECONDS, _CONTENDED_PART_SECONDS = 0.07, 0.3
# The runs of a batch, one after another, would take at most this many times that duration.
_BATCH_FACTOR = 12
# Jobs that are longer than a duration, even when split, may occupy this share of the workers.
_LONG_JOB_SECONDS, _VERY_LONG_JOB_SECONDS = 0.4, 4.0
_LONG_JOB_SHARES = {_VERY_LONG_JOB_SECONDS: 1 / 4, _LONG_JOB_SECONDS: 2 / 3}
# A compilation that does not fit a long job is repeated with this much CPU time.
_MAX_COMPILATION_SECONDS = 90.0
# A calibration scans the first of this many parts.
_CALIBRATION_PART_COUNT = 1024
# With more parts than this, each one that overruns also adds half a margin to the slot.
_MAX_FEW_PART_COUNT = 8
# A long job first waits this long, in which contention can show.
_LONG_JOB_DELAY_SECONDS = 0.25
# A researcher's runs start in arrival order while she uses less than this share of the workers.
_FAIR_SHARE = 3 / 4
# A scan is interrupted after this much CPU time plus this many times its duration.
_CPU_LIMIT_SECONDS, _CPU_LIMIT_FACTOR = 0.5, 3
# A job is hedged when it is overdue by this long plus this many times the mean delay of jobs.
_HEDGE_SECONDS, _HEDGE_FACTOR, _DELAY_SMOOTHING = 0.06, 4, 0.2
_LATE_HEDGE_SECONDS, _MAX_ATTEMPT_COUNT = 1.0, 3
# The slower attempts of a job count as no overrun, so their noise is this many times wider.
_SLOWER_ATTEMPT_NOISE_FACTOR = 8
# A worker gets no job for this long after it has lost one, or finished one after its hedge.
_LOSS_BACKOFF_SECONDS, _SLOWNESS_BACKOFF_SECONDS = 0.2, 1.0
# On contended cores, a hospital runs one scan, and one more per this much of its backlog. Other
# programs may never yield the cores, so it also adds one per this much of its oldest run's wait.
_BACKLOG_SECONDS_PER_JOB, _AGE_SECONDS_PER_JOB = 0.6, 1.0
# There every commit takes a core from a scan, so releases are collected for this long or count.
_MAX_COLLECTION_SECONDS, _MAX_COLLECTED_COUNT = 0.2, 16


class DeadlineError(RiverbendError):
    """A run's padded time would end after its deadline, so it is not started."""


class Scheduler:
    """After any event, and at wake_time, call advance. generator must be secret."""

    def __init__(self, generator: random.Random) -> None:
        self.wake_time = math.inf
        # In order of preference, with the snapshots that each can read. The caller sets this.
        self.workers: Mapping[WorkerId, frozenset[str]] = {}
        # By replica, the bytes of each worker. The caller sets this too.
        self.memory_shares: Mapping[str, Sequence[int]] = {}
        # Once the caller sets this, a long batch starts only if a running job would outlast it.
        self.is_draining = False
        self._generator = generator
        self._now = 0.0
        self._effects: list[Effect] = []
        # In order of arrival.
        self._queue: list[Batch] = []
        self._jobs: list[Job] = []
        # When each busy worker becomes idle: math.inf until it replies.
        self._idle_times: dict[WorkerId, float] = {}
        # The workers whose task may compile slowly, until they reply, with its limit in seconds.
        self._compiling_workers: dict[WorkerId, float] = {}
        self._virtual_clocks: dict[str, float] = {}
        self._hedge_seconds = _HEDGE_SECONDS
        self._contention = ContentionDetector()
        self._releases: list[Release] = []
        self._release_time = math.inf
        # When a job last completed, or no work was pending.
        self._progress_time = 0.0
        self._has_pending_work = False

    def add_work(self, work: Work) -> None:
        """Queue work, which ends with a Release unless it is cancelled."""
        self._queue_batch(Batch([work], work.slot))

    def cancel_work(self, work: Work) -> None:
        """Start nothing more for work. A started job keeps its worker for its padded time."""
        work.has_ended = True
        self._queue = [item for item in self._queue if work not in item.works or item.is_needed()]

    def finish_attempt(self, attempt: Attempt, outcome: object, now: float) -> None:
        """Take a worker's reply or error. UnavailableError means that the attempt was lost.

        Another error may be the fault of one replica, so it counts only if a majority has one.
        """
        job, batch = attempt.job, attempt.job.batch
        self._compiling_workers.pop(attempt.worker, None)
        if isinstance(outcome, tasks.SlowCompilationError):
            self._charge_researchers(job, now - attempt.start_time)
            if (seconds := attempt.task.max_compilation_seconds) < _MAX_COMPILATION_SECONDS:
                job.exceeded_seconds = max(job.exceeded_seconds, seconds)
                job.slow_replicas.add(attempt.worker.replica)
                self._drop_attempt(attempt, now)
                return
            outcome = UnavailableError(str(outcome))
        if isinstance(outcome, UnavailableError):
            self._drop_attempt(attempt, now + _LOSS_BACKOFF_SECONDS)
            job.lost_attempt_count += 1
            if not job.attempts and job.lost_attempt_count >= _MAX_ATTEMPT_COUNT:
                job.outcome, job.end_time = outcome, -math.inf
            return
        if isinstance(outcome, RiverbendError) and not job.first_finished:
            job.failed_replicas.add(attempt.worker.replica)
            if len(job.failed_replicas) <= len(self._list_untried_replicas(job)):
                self._drop_attempt(attempt, now)
                return
        scan_seconds = outcome.wall_seconds if isinstance(outcome, tasks.Computed) else 0.0
        min_time = attempt.start_time + batch.get_min_overhead_seconds()
        base_time = max(now - scan_seconds, min_time) if batch.slot else self._now
        task = attempt.task
        timeout_seconds = task.timeout_seconds if isinstance(task, tasks.ComputePartials) else 0.0
        # The deadline interrupts all attempts at once. If a hedge's reply could then come first,
        # it would show that the earlier attempt had not finished.
        has_timed_out = batch.slot and scan_seconds >= timeout_seconds
        if not job.first_finished and (attempt is job.attempts[0] or not has_timed_out):
            job.first_finished, job.outcome, job.base_time = attempt, outcome, base_time
            if not _awaits_noise_scale(batch) or not isinstance(outcome, tasks.Computed):
                self._pad_job(job)
            return
        if not job.first_finished:
            job.ended_attempts.append(attempt)
        seconds = min(job.padded_seconds, timeout_seconds)
        if isinstance(outcome, tasks.Computed):
            seconds = max(self._draw_slower_seconds(attempt, scan_seconds), seconds)
        self._idle_times[attempt.worker] = base_time + seconds
        first_time = (job.first_finished or attempt).start_time
        if attempt.start_time < first_time and not self._is_contended():
            idle_time = max(self._idle_times[attempt.worker], now)
            self._idle_times[attempt.worker] = idle_time + _SLOWNESS_BACKOFF_SECONDS

    def advance(self, now: float) -> list[Effect]:
        """Return what has to be done now, in order, and set wake_time."""
        self._now, self.wake_time, self._effects = now, math.inf, []
        if not self._has_pending_work:
            self._progress_time = now
        while True:
            for job in [job for job in self._jobs if job.end_time <= now]:
                self._complete_job(job)
            if not self._assign_noise_scale():
                break
        self._idle_times = {worker: time for worker, time in self._idle_times.items() if time > now}
        # A withheld reply must not prevent a hedge, whose absence would reveal the reply.
        for job in [job for job in self._jobs if job.hedge_time <= now]:
            self._repeat_job(job)
        while self._queue and self._start_next_job():
            pass
        # This sets wake_time for the jobs that have just started.
        self._assign_noise_scale()
        entries: list[Job | Batch] = [*self._jobs, *self._queue]
        self._has_pending_work = any(not entry.works[0].required_worker for entry in entries)
        if not entries:
            self._virtual_clocks.clear()
        if not entries or self._has_passed(self._release_time):
            self._effects += self._releases
            self._releases, self._release_time = [], math.inf
        times = [
            time for job in self._jobs for time in (job.end_time, job.hedge_time) if time > now
        ]
        self.wake_time = min([self.wake_time, *times, *self._idle_times.values()])
        return self._effects

    def list_long_works(self) -> list[Work]:
        """Return the unreleased runs whose long scan has started."""
        batches = {*self._queue, *(job.batch for job in self._jobs)}
        started = (batch for batch in batches if batch.is_long)
        return [work for batch in started for work in batch.works if not work.has_ended]

    def get_queue_age_seconds(self, now: float) -> float:
        """Return how long the oldest queued work has waited."""
        return now - self._queue[0].works[0].arrival_time if self._queue else 0.0

    def get_stall_seconds(self, now: float) -> float:
        """Return how long work has been pending, past any padding, without a completed job."""
        padded_seconds = max((job.batch.job_seconds for job in self._jobs), default=0.0)
        return self._has_pending_work * (now - self._progress_time - padded_seconds)

    def _has_passed(self, time: float) -> bool:
        """Tell whether time has come, and otherwise ask to be woken then."""
        if time > self._now:
            self.wake_time = min(self.wake_time, time)
        return time <= self._now

    def _is_contended(self) -> bool:
        return self._contention.is_contended and self._now < self._contention.expiry_time

    def _drop_attempt(self, attempt: Attempt, idle_time: float) -> None:
        """Make another attempt due, in place of one that has ended without a result."""
        job, self._idle_times[attempt.worker] = attempt.job, idle_time
        job.ended_attempts.append(attempt)
        job.attempts = [item for item in job.attempts if item not in job.ended_attempts]
        job.hedge_time = -math.inf

    def _list_untried_replicas(self, job: Job) -> set[str]:
        return {worker.replica for worker in self._list_workers(job.works[0])} - job.failed_replicas

    def _queue_batch(self, batch: Batch) -> None:
        if batch.is_needed():
            bisect.insort(self._queue, batch, key=lambda item: item.works[0].arrival_time)

    def _count_due_batches(self) -> Counter[Slot | None]:
        """Return, by slot, how many batches have a noise scale and may still overrun."""
        batches = {*self._queue, *(job.batch for job in self._jobs)}
        return Counter(b.slot for b in batches if b.noise_scale and not b.overrun_seconds)

    def _assign_noise_scale(self) -> bool:
        """Give the next noise level to one batch that is due. Return False if there is none.

        A batch reveals nothing before it is due, so it needs no level until then. One that does
        not overrun returns its level at once, and concurrent batches all use the lowest.
        """
        jobs = [job for job in self._jobs if job.attempts and _awaits_noise_scale(job.batch)]
        due_counts = self._count_due_batches() if jobs else Counter()
        for job in jobs:
            batch, start_time = job.batch, job.attempts[0].start_time
            slot, run_count = batch.slot, batch.distinct_run_count
            assert slot
            seconds = _compute_due_seconds(batch, slot, due_counts[slot])
            if self._has_passed(start_time + seconds):
                delay_seconds = self._now - start_time - batch.job_seconds
                batch.noise_scale = slot.get_noise_scale(run_count, due_counts[slot])
                batch.job_seconds = seconds
                for part in [item for item in jobs if item.batch is batch]:
                    part.hedge_time += delay_seconds
                    if part.first_finished:
                        self._pad_job(part)
                return True
        return False

    def _pad_job(self, job: Job) -> None:
        """Set when a job that has its first reply completes, and frees that worker."""
        assert job.first_finished
        if job.batch.slot and isinstance(job.outcome, tasks.Computed):
            cpu_seconds = job.outcome.cpu_seconds
            job.padded_seconds = self._draw_padded_seconds(job.first_finished, cpu_seconds)
        job.end_time = job.base_time + job.padded_seconds
        self._idle_times[job.first_finished.worker] = job.end_time

    def _draw_padded_seconds(self, attempt: Attempt, cpu_seconds: float) -> float:
        batch = attempt.job.batch
        noised_seconds = add_time_noise(cpu_seconds, batch.noise_scale, self._generator)
        return max(batch.job_seconds, noised_seconds)

    def _draw_slower_seconds(self, attempt: Attempt, scan_seconds: float) -> float:
        noise_scale = _SLOWER_ATTEMPT_NOISE_FACTOR * attempt.job.batch.noise_scale
        return add_time_noise(scan_seconds, noise_scale, self._generator)

    def _complete_job(self, job: Job) -> None:
        self._jobs.remove(job)
        batch, outcome = job.batch, job.outcome
        if job.first_finished:
            self._progress_time = self._now
            # The time outside the scan, as for noise and sealing, can be most of the job.
            time = job.base_time if batch.slot else self._now
            self._charge_researchers(job, time - job.first_finished.start_time)
        if not isinstance(outcome, tasks.Computed):
            if len(batch.works) > 1:
                # One of the runs may be the cause of the error.
                self._requeue_runs(batch, accepts_runs=False)
            self._release_works(batch, [outcome])
        elif batch.slot and not self._record_scan(job, batch.slot, outcome):
            self._requeue_runs(batch, batch.accepts_runs)
        elif batch.part_count == 1:
            self._share_values(batch, [outcome])
            self._release_works(batch, outcome.candidates)
        else:
            batch.parts.append(outcome)
            if len(batch.parts) == batch.part_count:
                self._share_values(batch, batch.parts)
                self._queue_batch(
                    Batch(batch.works, None, parts=batch.parts, is_long=batch.is_long)
                )

    def _share_values(self, batch: Batch, parts: list[tasks.Computed]) -> None:
        """Give a long scan's exact values to the equal runs that have been queued meanwhile."""
        if batch.slot and batch.is_long:
            indexes = {work.parameters: index for index, work in enumerate(batch.works)}
            for other in self._queue:
                index = indexes.get(other.works[0].parameters)
                if other.slot is batch.slot and not other.started_part_count and index is not None:
                    other.slot, other.parts = None, parts
                    other.is_long = other.is_shared = True
                    other.skipped_run_counts = index, len(batch.works) - index - 1

    def _record_scan(self, job: Job, slot: Slot, outcome: tasks.Computed) -> bool:
        """Account for a scan's overrun and delay, and tell whether its result counts.

        It does not if its padded time passes the CPU limit or the timeout, interrupted or not.
        """
        assert job.first_finished
        batch, (_, worker, task, start_time) = job.batch, job.first_finished
        assert isinstance(task, tasks.ComputePartials)
        is_within_limit = job.padded_seconds <= task.max_cpu_seconds
        may_be_interrupted = not is_within_limit or job.padded_seconds >= task.timeout_seconds
        if may_be_interrupted:
            slot.plan_generation += 1
        if seconds := job.padded_seconds - batch.job_seconds:
            # A patient is in only one part, so the parts of a batch count as one overrun.
            if not batch.overrun_seconds:
                slot.record_overrun(self._now, batch.is_trial)
                self._effects.append(StoreOverrun(slot, batch.is_calibration))
            # Past the CPU limit the batch ends here, so this part stands for all of them.
            is_last_part = batch.works and not is_within_limit
            batch.overrun_seconds += seconds * (batch.part_count if is_last_part else 1)
            if batch.part_count > _MAX_FEW_PART_COUNT and not batch.is_parallel:
                # Otherwise the sum of the margins would hide real time, and one part overrun often.
                batch.overrun_seconds += slot.get_margin_seconds(batch.distinct_run_count) / 2
            if batch.is_calibration:
                slot.raise_setup_seconds(job.padded_seconds)
            else:
                run_count, slot.raised_part_count = batch.distinct_run_count, batch.part_count
                slot.raise_seconds(batch.scan_seconds, batch.overrun_seconds, run_count)
            self._charge_researchers(job, seconds * len(job.attempts))
        if batch.is_calibration:
            slot.calibrated_seconds = slot.seconds * (not may_be_interrupted)
        elif not batch.overrun_seconds and len(batch.parts) + 1 == batch.part_count:
            slot.record_punctual_batch()
        if batch.single_job_seconds <= _LONG_JOB_SECONDS:
            times = outcome.core_wait_seconds, job.padded_seconds, self._now
            self._contention.record_job(worker.replica, *times)
        start_time += batch.get_min_overhead_seconds()
        delay_seconds = min(self._now - start_time - job.padded_seconds, self._hedge_seconds)
        seconds = _HEDGE_SECONDS + _HEDGE_FACTOR * delay_seconds
        self._hedge_seconds += _DELAY_SMOOTHING * (seconds - self._hedge_seconds)
        slot.is_measured = is_within_limit
        has_values = bool(outcome.candidates or outcome.exact_values)
        return not may_be_interrupted and has_values and not batch.is_calibration

    def _take_works(self, batch: Batch) -> list[Work]:
        """End a batch, so that none of its other parts starts or counts."""
        works, batch.works = batch.works, []
        if works and batch.started_part_count < batch.part_count and batch in self._queue:
            self._queue.remove(batch)
        return works

    def _requeue_runs(self, batch: Batch, accepts_runs: bool) -> None:
        for work in self._take_works(batch):
            self._queue_batch(Batch([work], work.slot, accepts_runs))

    def _release_works(self, batch: Batch, outcomes: Iterable[object]) -> None:
        for work, outcome in zip(self._take_works(batch), outcomes, strict=False):
            if not work.has_ended:
                work.has_ended = True
                self._releases.append(Release(work, outcome))
                seconds = min(_MAX_COLLECTION_SECONDS, (work.deadline - self._now) / 4)
                is_due = not work.slot or len(self._releases) >= _MAX_COLLECTED_COUNT
                seconds *= self._is_contended() and not is_due
                self._release_time = min(self._release_time, self._now + seconds)

    def _list_workers(self, work: Work) -> list[WorkerId]:
        return [
            worker
            for worker, snapshot_ids in self.workers.items()
            if (work.snapshot_id in snapshot_ids or not work.snapshot_id)
            and work.required_worker in (None, worker)
            and (not work.slot or self._has_memory(worker, work.slot))
        ]

    def _has_memory(self, worker: WorkerId, slot: Slot) -> bool:
        shares = self.memory_shares.get(worker.replica)
        return not shares or shares[worker.worker_index] >= slot.min_memory_bytes

    def _list_idle_workers(self, work: Work) -> list[WorkerId]:
        return [worker for worker in self._list_workers(work) if worker not in self._idle_times]

    def _repeat_job(self, job: Job) -> None:
        """Start another attempt, if possible on another replica."""
        if not job.batch.is_needed():
            job.hedge_time = math.inf
            if not job.attempts:
                self._jobs.remove(job)
            return
        slot, workers = job.batch.slot, self._list_idle_workers(job.works[0])
        must_wait = not (slot and slot.is_measured) and not self._may_compile(job.works[0])
        if job.attempts and (must_wait or _awaits_noise_scale(job.batch)):
            return
        if untried_replicas := self._list_untried_replicas(job):
            workers = [worker for worker in workers if worker.replica in untried_replicas]
        if job.slow_replicas and not self._may_compile_slowly(_get_compilation_seconds(job)):
            workers = [worker for worker in workers if worker.replica not in job.slow_replicas]
        if workers:
            replicas = {attempt.worker.replica for attempt in job.attempts}
            self._start_attempt(job, min(workers, key=lambda worker: worker.replica in replicas))

    def _get_virtual_start_time(self, batch: Batch) -> float:
        """A batch with several distinct runs is short, so it keeps its position once started."""
        work = batch.works[0]
        if batch.distinct_run_count > 1 or (batch.parts and not batch.slot and not batch.is_shared):
            return work.arrival_time
        return max(work.arrival_time, self._virtual_clocks.get(work.researcher, 0.0))

    def _charge_researchers(self, job: Job, seconds: float) -> None:
        arrival_times = {work.researcher: work.arrival_time for work in job.works}
        seconds /= min(len(arrival_times), job.batch.distinct_run_count)
        seconds /= _FAIR_SHARE * max(1, len(self.workers))
        # Time in which nobody else waited earns no credit.
        times = (batch.works[0].arrival_time for batch in self._queue if batch is not job.batch)
        min_time = next(times, self._now)
        for name, time in arrival_times.items():
            clock = max(time, min_time, self._virtual_clocks.get(name, 0.0))
            self._virtual_clocks[name] = clock + seconds

    def _start_next_job(self) -> bool:
        """Start or refuse the first batch that need not wait. Return False if there is none."""
        if self.workers.keys() <= self._idle_times.keys() or self._must_yield_cores():
            return False
        batch, start_time, blocked_slots = None, math.inf, set()
        for item in self._queue:
            if item.works[0].arrival_time >= start_time:
                break
            time = self._get_virtual_start_time(item)
            if time < start_time and (item.started_part_count or item.slot not in blocked_slots):
                if self._list_idle_workers(item.works[0]) and not self._must_wait(item):
                    batch, start_time = item, time
                elif item.slot:
                    blocked_slots.add(item.slot)
        if batch is None:
            return False
        workers, slot = self._list_idle_workers(batch.works[0]), batch.slot
        if slot and not batch.started_part_count:
            self._form_batch(batch, slot, len(workers))
        if batch.works:
            self._jobs.append(job := Job(batch, batch.works, _build_task(batch)))
            used_workers = slot.used_workers if slot else set()
            used_workers.add(worker := min(workers, key=lambda item: item not in used_workers))
            self._start_attempt(job, worker)
            batch.started_part_count += 1
            if batch.started_part_count == batch.part_count:
                self._queue.remove(batch)
        return True

    def _must_yield_cores(self) -> bool:
        """On contended cores, parallel scans only take time from hospitals with longer queues."""
        if not self._is_contended() or not self._queue[0].slot:
            return False
        scan_count = sum(
            0 < job.batch.single_job_seconds <= _LONG_JOB_SECONDS for job in self._jobs
        )
        slots = [batch.slot for batch in self._queue if batch.slot]
        durations = {slot: slot.get_job_seconds(1, 1) for slot in set(slots)}
        queued = map(durations.__getitem__, slots)
        backlog_seconds = sum(seconds for seconds in queued if seconds <= _LONG_JOB_SECONDS)
        age_count = self.get_queue_age_seconds(self._now) / _AGE_SECONDS_PER_JOB
        return scan_count > backlog_seconds / _BACKLOG_SECONDS_PER_JOB + age_count

    def _count_workers(self, share: float) -> int:
        return max(1, int(share * len(self.workers)))

    def _may_compile(self, work: Work) -> bool:
        """Tell whether work may take another worker for a compilation, whose duration is unknown.

        A researcher's further compilations, and all planning in advance, count as long jobs.
        """
        own_count = long_count = 0
        for job in self._jobs:
            is_measured = job.batch.slot and job.batch.slot.is_measured
            if job.batch.single_job_seconds > _LONG_JOB_SECONDS:
                long_count += len(job.attempts)
            elif job.works[0].researcher == work.researcher and not is_measured:
                own_count += len(job.attempts)
        max_count = self._count_workers(_LONG_JOB_SHARES[_LONG_JOB_SECONDS])
        return not (own_count or work.required_worker) or own_count + long_count < max_count

    def _may_compile_slowly(self, seconds: float) -> bool:
        """Slow compilations are long jobs, and the slowest have a quarter of the workers."""
        max_count = self._count_workers(_LONG_JOB_SHARES[_VERY_LONG_JOB_SECONDS])
        has_capacity = self._count_spare_workers(_LONG_JOB_SECONDS) > 0
        count = list(self._compiling_workers.values()).count(_MAX_COMPILATION_SECONDS)
        return has_capacity and (seconds < _MAX_COMPILATION_SECONDS or count < max_count)

    def _must_wait(self, batch: Batch) -> bool:
        """Tell whether the batch would take workers or cores that shorter jobs need."""
        if not (slot := batch.slot):
            return not batch.parts and not self._may_compile(batch.works[0])
        batches = [job.batch for job in self._jobs for _ in job.attempts]
        seconds = _get_single_job_seconds(batch)
        own_batches = [item for item in batches if item.slot is slot and item.is_needed()]
        is_urgent = seconds > _VERY_LONG_JOB_SECONDS and self._is_urgent(batch)
        awaits_measurement = not slot.is_measured and not is_urgent
        if any(awaits_measurement or item.is_calibration for item in own_batches):
            return True
        if not batch.started_part_count and any(item.is_trial for item in own_batches):
            return True
        if seconds <= _LONG_JOB_SECONDS:
            return False
        if self.is_draining and not batch.started_part_count:
            jobs = (job for job in self._jobs if job.attempts and job.batch.is_needed())
            end_times = (job.attempts[0].start_time + job.batch.job_seconds for job in jobs)
            if self._now + seconds > max(end_times, default=0.0):
                return True
        if not self._has_long_job_capacity(seconds, is_urgent) or self._fills_large_workers(slot):
            return True
        # On contended cores it would slow the shorter jobs, so it waits up to its own duration,
        # while twice that remains.
        work = batch.works[0]
        start_time = min(self._contention.expiry_time, work.deadline - 2 * seconds)
        start_time = max(work.arrival_time + _LONG_JOB_DELAY_SECONDS, start_time)
        return not self._has_passed(min(start_time, work.arrival_time + seconds))

    def _count_spare_workers(self, min_seconds: float) -> int:
        """Return how many more jobs of over min_seconds fit their share. It can be negative."""
        jobs = (job for job in self._jobs if job.batch.single_job_seconds > min_seconds)
        count = sum(len(job.attempts) for job in jobs)
        count += len(self._compiling_workers) * (min_seconds == _LONG_JOB_SECONDS)
        return self._count_workers(_LONG_JOB_SHARES[min_seconds]) - count

    def _has_long_job_capacity(self, seconds: float, is_urgent: bool) -> bool:
        spare_count = self._count_spare_workers(_LONG_JOB_SECONDS)
        excess_count = -self._count_spare_workers(_VERY_LONG_JOB_SECONDS)
        if seconds > _VERY_LONG_JOB_SECONDS:
            return spare_count > 0 and (excess_count < 0 or is_urgent)
        # In place of the workers that urgent jobs have taken, it gets one that no short job needs.
        is_displaced = spare_count == 0 and excess_count > 0
        return spare_count > 0 or (is_displaced and self._has_only_jobs_over(_LONG_JOB_SECONDS))

    def _fills_large_workers(self, slot: Slot) -> bool:
        """Tell whether long jobs have their share of the few workers with the memory for slot."""
        workers = {worker for worker in self.workers if self._has_memory(worker, slot)}
        jobs = (job for job in self._jobs if job.batch.single_job_seconds > _LONG_JOB_SECONDS)
        count = sum(attempt.worker in workers for job in jobs for attempt in job.attempts)
        max_count = max(1, int(_LONG_JOB_SHARES[_LONG_JOB_SECONDS] * len(workers)))
        return len(workers) < len(self.workers) and count >= max_count

    def _has_only_jobs_over(self, min_seconds: float) -> bool:
        """Tell whether every queued run has jobs that are longer than min_seconds."""
        return all(_get_single_job_seconds(item) > min_seconds for item in self._queue if item.slot)

    def _list_very_long_backlog(self) -> tuple[list[Work], list[float]]:
        """Return the queued runs that need a very long scan, and when each worker can start one."""
        works: dict[tuple[Slot | None, bytes], Work] = {}
        for item in self._queue:
            if _get_single_job_seconds(item) > _VERY_LONG_JOB_SECONDS:
                works.setdefault((item.slot, item.works[0].parameters), item.works[0])
        end_times = [self._now] * len(self.workers)
        for job in self._jobs:
            if job.batch.single_job_seconds > _VERY_LONG_JOB_SECONDS:
                works.pop((job.batch.slot, job.works[0].parameters), None)
                seconds = job.batch.job_seconds + job.batch.get_min_overhead_seconds()
                end_times += [max(item.start_time + seconds, self._now) for item in job.attempts]
        return list(works.values()), end_times

    def _is_urgent(self, batch: Batch) -> bool:
        """Tell whether a very long batch may use the share of the long jobs, to meet deadlines."""
        if batch.is_parallel:
            return True
        if not self._has_only_jobs_over(_VERY_LONG_JOB_SECONDS):
            return False
        works, end_times = self._list_very_long_backlog()
        usual_count, max_count = map(self._count_workers, _LONG_JOB_SHARES.values())
        usual_count = usual_count if batch.slot and batch.slot.is_measured else 1
        late_count = deadlines.count_late_runs(works, end_times, usual_count, 0)
        if not late_count or batch.works[0] not in works:
            return False
        return deadlines.count_late_runs(works, end_times, max_count, 1) < late_count

    def _estimate_run_seconds(self, slot: Slot) -> float:
        """Return how long one run takes on the usual share of an idle hospital's workers."""
        part_count, seconds = slot.split_scan(1, _PART_SECONDS, 1)
        shares = (share for limit, share in _LONG_JOB_SHARES.items() if seconds > limit)
        return seconds * math.ceil(part_count / self._count_workers(min(shares, default=1)))

    def _split_very_long_scan(
        self, work: Work, slot: Slot, idle_count: int
    ) -> tuple[int, float] | None:
        """Return the part count and the margin's reduction that deadlines require, if any."""
        may_borrow = self._has_only_jobs_over(_VERY_LONG_JOB_SECONDS)
        min_seconds = _LONG_JOB_SECONDS if may_borrow else _VERY_LONG_JOB_SECONDS
        seconds = self._estimate_run_seconds(slot)
        if slot.seconds:
            # The margin may hold real time. Parts avoid an overrun that later runs cannot afford.
            seconds += slot.get_margin_seconds(1, 1) - slot.get_margin_seconds(1)
        if self._now + deadlines.add_overhead(seconds) > work.deadline:
            large_count = int(_LONG_JOB_SHARES[_LONG_JOB_SECONDS] * len(self._list_workers(work)))
            max_count = min(idle_count, self._count_spare_workers(min_seconds), large_count or 1)
            return deadlines.find_parallel_split(work, self._now, max_count)
        worker_count = self._count_workers(_LONG_JOB_SHARES[min_seconds])
        reduction = deadlines.choose_reduction(*self._list_very_long_backlog(), worker_count)
        return (1, reduction) if reduction and not slot.seconds else None

    def _lower_slot(self, work: Work, slot: Slot) -> None:
        """Try a shorter slot if this one would refuse work even on an idle hospital."""
        seconds, remaining_seconds = self._estimate_run_seconds(slot), work.deadline - self._now
        timeout_seconds = work.deadline - work.arrival_time
        repeated_seconds = slot.setup_seconds + slot.get_margin_seconds(1)
        if (
            deadlines.add_overhead(seconds) > max(timeout_seconds, _VERY_LONG_JOB_SECONDS)
            and remaining_seconds > max(timeout_seconds / 2, 4 * repeated_seconds)
            and self._now >= slot.lowering_time
        ):
            slot.lower_seconds(slot.seconds / 2, slot.setup_seconds)
            while self._estimate_run_seconds(slot) > remaining_seconds * 3 / 4:
                slot.seconds /= 2

    def _lower_slot_for_backlog(self, work: Work, slot: Slot) -> bool:
        """Halve a slot if its queued runs would otherwise be late, and tell whether it did."""
        if not slot.may_be_halved() or self._now < max(slot.lowering_time, slot.trial_time):
            return False
        works = {
            item.works[0].parameters: item.works[0] for item in self._queue if item.slot is slot
        }
        remaining_seconds = max(item.deadline for item in works.values()) - self._now
        round_count = len(works) / len(self._list_workers(work))
        # The other half is for the jobs' overhead, which can be as long as a short job.
        if round_count <= 1 or round_count * slot.get_job_seconds(1, 1) < remaining_seconds / 2:
            return False
        slot.lower_seconds(slot.seconds / 2, slot.setup_seconds / 2)
        return True

    def _form_batch(self, batch: Batch, slot: Slot, idle_count: int) -> None:
        """Decide the runs, parts and durations of a batch whose first job is about to start."""
        work, split = batch.works[0], None
        if slot.needs_calibration():
            batch.is_calibration = True
        elif _get_single_job_seconds(batch) > _VERY_LONG_JOB_SECONDS:
            split = self._split_very_long_scan(work, slot, idle_count)
        if not split and not batch.is_calibration:
            self._lower_slot(work, slot)
            batch.is_trial = self._lower_slot_for_backlog(work, slot)
        batch.single_job_seconds = _get_single_job_seconds(batch)
        if split:
            batch.is_parallel, batch.part_count = True, split[0]
            batch.reduction_seconds = split[1] * slot.get_optional_seconds()
            batch.reduced_level = slot.overrun_count
        elif not batch.is_calibration:
            self._split_batch(batch, slot, idle_count)
        run_count, batch.is_unmeasured = batch.distinct_run_count, not slot.is_measured
        batch.scan_seconds = slot.get_scan_seconds(run_count) * (not batch.is_calibration)
        batch.setup_seconds = slot.get_setup_seconds(run_count)
        batch.job_seconds = _compute_due_seconds(batch, slot, 0)
        if split or batch.is_calibration:
            batch.single_job_seconds = batch.job_seconds
        batch.is_long = batch.single_job_seconds > _LONG_JOB_SECONDS
        seconds = _compute_due_seconds(batch, slot, self._count_due_batches()[slot])
        batch.max_cpu_seconds = _CPU_LIMIT_SECONDS + _CPU_LIMIT_FACTOR * seconds

    def _split_batch(self, batch: Batch, slot: Slot, idle_count: int) -> None:
        """Add queued runs to a batch of one, and split it. Refuse a run that cannot be in time."""
        seconds = self._estimate_run_seconds(slot)
        if (remaining_seconds := batch.works[0].deadline - self._now) < seconds:
            message = f"the run is padded to {seconds:.3f} s, and {remaining_seconds:.3f} s remain"
            self._release_works(batch, [DeadlineError(message)])
            return
        part_seconds = _PART_SECONDS
        if self._is_contended():
            part_seconds, idle_count = _CONTENDED_PART_SECONDS, 1
        if batch.accepts_runs and slot.is_measured:
            max_count = min(_BATCH_FACTOR * part_seconds, remaining_seconds) / seconds
            self._add_runs(batch, slot, min(max_count, part_seconds / slot.get_margin_seconds(1)))
        run_count = batch.distinct_run_count
        spare_count = (idle_count + 1) // (len(self._queue) + 1)
        batch.part_count, _ = slot.split_scan(run_count, part_seconds, spare_count)

    def _add_runs(self, batch: Batch, slot: Slot, max_distinct_count: float) -> None:
        parameters = {batch.works[0].parameters}
        max_time = max(self._get_virtual_start_time(batch), self._now)
        for other in [item for item in self._queue if item.slot is slot and item is not batch]:
            if len(batch.works) == slot.max_run_count:
                break
            if other.started_part_count or not other.accepts_runs:
                continue
            key = other.works[0].parameters
            has_capacity = key in parameters or len(parameters) + 1 <= max_distinct_count
            if has_capacity and self._get_virtual_start_time(other) <= max_time:
                parameters.add(key)
                batch.works += other.works
                self._queue.remove(other)
        batch.distinct_run_count = len(parameters)

    def _start_attempt(self, job: Job, worker: WorkerId) -> None:
        task, slot, seconds = job.task, job.batch.slot, job.batch.job_seconds
        if isinstance(task, tasks.ComputePartials):
            deadline = max(self._now if work.has_ended else work.deadline for work in job.works)
            task = replace(task, timeout_seconds=max(deadline - self._now, 0.0))
        max_seconds = _LONG_JOB_SECONDS
        if worker.replica in job.slow_replicas:
            max_seconds = self._compiling_workers[worker] = _get_compilation_seconds(job)
        task = replace(task, max_compilation_seconds=max_seconds)
        job.attempts.append(attempt := Attempt(job, worker, task, self._now))
        self._effects.append(attempt)
        self._charge_researchers(job, seconds)
        self._idle_times[worker] = job.hedge_time = math.inf
        seconds += job.batch.get_min_overhead_seconds()
        seconds += job.batch.overrun_seconds / max(len(job.batch.parts), 1)
        if self._is_contended() or (slot and not slot.is_measured):
            # The job is likely to be late on any worker.
            seconds += _LATE_HEDGE_SECONDS + _HEDGE_FACTOR * min(seconds, _LONG_JOB_SECONDS)
        if len(job.attempts) < _MAX_ATTEMPT_COUNT:
            job.hedge_time = self._now + seconds + len(job.attempts) * self._hedge_seconds


def _get_compilation_seconds(job: Job) -> float:
    """Return the limit of the next compilation on one of job.slow_replicas."""
    is_very_slow = job.exceeded_seconds >= _VERY_LONG_JOB_SECONDS
    return _MAX_COMPILATION_SECONDS if is_very_slow else _VERY_LONG_JOB_SECONDS


def _get_single_job_seconds(batch: Batch) -> float:
    """Return the duration of each job of a single run of batch, or 0 if it scans nothing."""
    if not batch.slot:
        return 0.0
    return batch.single_job_seconds or batch.slot.split_scan(1, _PART_SECONDS, 1)[1]


def _compute_due_seconds(batch: Batch, slot: Slot, due_batch_count: int) -> float:
    """Return the duration of each part of batch, if it took the next noise level now."""
    run_count, scan_seconds = batch.distinct_run_count, batch.scan_seconds
    is_very_long = batch.single_job_seconds > _VERY_LONG_JOB_SECONDS
    if batch.is_unmeasured and is_very_long and not batch.is_calibration:
        # Urgent first runs are concurrent. Each awaits and uses the measurement of an earlier one.
        scan_seconds = slot.get_scan_seconds(run_count)
        due_batch_count += bool(due_batch_count)
    seconds = scan_seconds / batch.part_count + batch.setup_seconds
    seconds += slot.get_margin_seconds(run_count, due_batch_count)
    is_reduced = slot.overrun_count + due_batch_count == batch.reduced_level
    return seconds - is_reduced * batch.reduction_seconds


def _awaits_noise_scale(batch: Batch) -> bool:
    return bool(batch.slot) and not batch.noise_scale


def _build_task(batch: Batch) -> tasks.Task:
    """Return the task of the batch's next part."""
    run_tasks = [work.task for work in batch.works if isinstance(work.task, tasks.ComputePartials)]
    if not run_tasks:
        return batch.works[0].task
    parts, slot = [] if batch.slot else batch.parts, batch.works[0].slot
    return replace(
        run_tasks[0],
        runs=[task.runs[0] for task in run_tasks],
        part_index=batch.started_part_count,
        part_count=_CALIBRATION_PART_COUNT if batch.is_calibration else batch.part_count,
        exact_parts=[part.exact_values for part in parts],
        skipped_run_counts=batch.skipped_run_counts,
        returns_exact_values=batch.is_long and not parts,
        part_versions=[part.engine_version for part in parts],
        max_cpu_seconds=batch.max_cpu_seconds or _CPU_LIMIT_SECONDS,
        plan_generation=slot.plan_generation if slot else 0,
    )
