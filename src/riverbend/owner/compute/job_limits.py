"""Keeps long jobs, compilations and scans on contended cores from delaying shorter work."""

import math

from riverbend.owner.compute import deadlines
from riverbend.owner.compute.jobs import PART_SECONDS, Batch, Work
from riverbend.owner.compute.padding.estimates import PaddedStatistic
from riverbend.owner.compute.schedule import Schedule

# Jobs that are longer than a duration, even when split, may occupy this share of the workers.
LONG_JOB_SECONDS, VERY_LONG_JOB_SECONDS = 0.4, 4.0
_LONG_JOB_SHARES = {VERY_LONG_JOB_SECONDS: 1 / 4, LONG_JOB_SECONDS: 2 / 3}
# A compilation that does not fit a long job is repeated with this much CPU time.
MAX_COMPILATION_SECONDS = 90.0
# A long job first waits this long, in which contention can show.
_LONG_JOB_DELAY_SECONDS = 0.25
# On contended cores, a hospital runs one scan, and one more per this much of its backlog. Other
# programs may never yield the cores, so it also adds one per this much of its oldest run's wait.
_BACKLOG_SECONDS_PER_JOB, _AGE_SECONDS_PER_JOB = 0.6, 1.0


class JobLimits:
    """Tells which jobs may start. It changes nothing in schedule but wake_time."""

    def __init__(self, schedule: Schedule) -> None:
        self._schedule = schedule
        # The results of _list_urgent_works since start_search, by its argument.
        self._urgent_works: dict[bool, set[Work]] = {}

    def start_search(self) -> None:
        """Call this before must_wait whenever the schedule may have changed."""
        self._urgent_works.clear()

    def must_yield_cores(self) -> bool:
        """On contended cores, parallel scans only take time from hospitals with longer queues."""
        schedule = self._schedule
        if not schedule.is_contended() or not schedule.queue[0].statistic:
            return False
        scan_count = sum(
            0 < job.batch.single_job_seconds <= LONG_JOB_SECONDS for job in schedule.jobs
        )
        statistics = [batch.statistic for batch in schedule.queue if batch.statistic]
        durations = {item: item.get_padded_duration(1, 1) for item in set(statistics)}
        queued = map(durations.__getitem__, statistics)
        backlog_seconds = sum(seconds for seconds in queued if seconds <= LONG_JOB_SECONDS)
        age_seconds = (
            scan_count - backlog_seconds / _BACKLOG_SECONDS_PER_JOB
        ) * _AGE_SECONDS_PER_JOB
        end_time = schedule.queue[0].works[0].arrival_time + age_seconds
        # Without a wake time, the next job would start at a scan's reply, and so show its time.
        return not schedule.has_passed(min(end_time, schedule.contention.expiry_time))

    def may_compile(self, work: Work) -> bool:
        """Tell whether work may take another worker for a compilation, whose duration is unknown.

        A researcher's further compilations, and all planning in advance, count as long jobs.
        """
        own_count = long_count = 0
        for job in self._schedule.jobs:
            is_measured = job.batch.statistic and job.batch.statistic.is_measured
            if job.batch.single_job_seconds > LONG_JOB_SECONDS:
                long_count += len(job.attempts)
            elif job.works[0].researcher == work.researcher and not is_measured:
                own_count += len(job.attempts)
        max_count = self._count_allowed_workers(LONG_JOB_SECONDS)
        return not (own_count or work.required_worker) or own_count + long_count < max_count

    def may_compile_slowly(self, seconds: float) -> bool:
        """Slow compilations are long jobs, and the slowest have a quarter of the workers."""
        max_count = self._count_allowed_workers(VERY_LONG_JOB_SECONDS)
        has_capacity = self._count_spare_workers(LONG_JOB_SECONDS) > 0
        count = list(self._schedule.compiling_workers.values()).count(MAX_COMPILATION_SECONDS)
        return has_capacity and (seconds < MAX_COMPILATION_SECONDS or count < max_count)

    def must_wait(self, batch: Batch) -> bool:
        """Tell whether the batch would take workers or cores that shorter jobs need."""
        if not (statistic := batch.statistic):
            return not batch.parts and not self.may_compile(batch.works[0])
        schedule, seconds = self._schedule, batch.get_single_job_seconds()
        is_urgent = seconds > VERY_LONG_JOB_SECONDS and self._is_urgent(batch, statistic)
        is_spread = batch.padding and batch.padding.is_idle and not statistic.scan_seconds
        needs_first_run = not (statistic.is_measured or is_urgent or is_spread)
        if self._awaits_estimate(batch, needs_first_run):
            return True
        if seconds <= LONG_JOB_SECONDS:
            return False
        if schedule.is_draining and not batch.started_part_count:
            jobs = (job for job in schedule.jobs if job.attempts and job.batch.is_needed())
            times = (job.attempts[0].start_time + job.batch.get_expected_seconds() for job in jobs)
            if schedule.now + seconds > max(times, default=0.0):
                return True
        if not self._has_capacity(seconds, is_urgent) or self._fills_large_workers(statistic):
            return True
        # On contended cores it would slow the shorter jobs, so it waits up to its own duration,
        # while twice that remains.
        work = batch.works[0]
        start_time = min(schedule.contention.expiry_time, work.deadline - 2 * seconds)
        start_time = max(work.arrival_time + _LONG_JOB_DELAY_SECONDS, start_time)
        return not schedule.has_passed(min(start_time, work.arrival_time + seconds))

    def estimate_run_seconds(self, statistic: PaddedStatistic) -> float:
        """Return how long one run takes on the usual share of an idle hospital's workers."""
        part_count, seconds = statistic.split_scan(1, PART_SECONDS, 1)
        shares = (share for limit, share in _LONG_JOB_SHARES.items() if seconds > limit)
        worker_count = self._schedule.count_workers(min(shares, default=1))
        return seconds * math.ceil(part_count / worker_count)

    def split_very_long_scan(self, work: Work, idle_count: int) -> tuple[int, float] | None:
        """Return the part count and the margin's reduction that deadlines require, if any."""
        schedule, statistic = self._schedule, work.statistic
        assert statistic
        may_borrow = self._has_only_jobs_over(VERY_LONG_JOB_SECONDS)
        min_seconds = LONG_JOB_SECONDS if may_borrow else VERY_LONG_JOB_SECONDS
        seconds = self.estimate_run_seconds(statistic)
        if statistic.scan_seconds:
            # The margin may hold real time. Parts avoid an overrun, which would widen the margin
            # by up to two thirds, and so make later runs late.
            seconds += statistic.get_margin_seconds(1) * 2 / 3
        if schedule.now + deadlines.add_overhead(seconds) > work.deadline:
            large_count = int(_LONG_JOB_SHARES[LONG_JOB_SECONDS] * len(schedule.list_workers(work)))
            max_count = min(idle_count, self._count_spare_workers(min_seconds), large_count or 1)
            return deadlines.find_parallel_split(work, schedule.now, max_count)
        worker_count = self._count_allowed_workers(min_seconds)
        reduction = deadlines.choose_reduction(*self._list_very_long_backlog(), worker_count)
        return (1, reduction) if reduction and not statistic.scan_seconds else None

    def _awaits_estimate(self, batch: Batch, needs_first_run: bool) -> bool:
        """Tell whether a running job is about to change the estimate that batch would use."""
        kinds = {
            other.padding.kind
            for other in (job.batch for job in self._schedule.jobs if job.attempts)
            if other.statistic is batch.statistic and other.padding and other.is_needed()
        }
        awaits_measurement = "measurement" in kinds and not batch.started_part_count
        return awaits_measurement or "calibration" in kinds or (needs_first_run and bool(kinds))

    def _count_allowed_workers(self, min_seconds: float) -> int:
        return self._schedule.count_workers(_LONG_JOB_SHARES[min_seconds])

    def _count_spare_workers(self, min_seconds: float) -> int:
        """Return how many more jobs of over min_seconds fit their share. It can be negative."""
        jobs = (job for job in self._schedule.jobs if job.batch.single_job_seconds > min_seconds)
        count = sum(len(job.attempts) for job in jobs)
        count += len(self._schedule.compiling_workers) * (min_seconds == LONG_JOB_SECONDS)
        return self._count_allowed_workers(min_seconds) - count

    def _has_capacity(self, seconds: float, is_urgent: bool) -> bool:
        spare_count = self._count_spare_workers(LONG_JOB_SECONDS)
        excess_count = -self._count_spare_workers(VERY_LONG_JOB_SECONDS)
        if seconds > VERY_LONG_JOB_SECONDS:
            return spare_count > 0 and (excess_count < 0 or is_urgent)
        # In place of the workers that urgent jobs have taken, it gets one that no short job needs.
        is_displaced = spare_count == 0 and excess_count > 0
        return spare_count > 0 or (is_displaced and self._has_only_jobs_over(LONG_JOB_SECONDS))

    def _fills_large_workers(self, statistic: PaddedStatistic) -> bool:
        """Tell whether long jobs have their share of the few workers with the plan's memory."""
        schedule = self._schedule
        workers = {worker for worker in schedule.workers if schedule.has_memory(worker, statistic)}
        jobs = (job for job in schedule.jobs if job.batch.single_job_seconds > LONG_JOB_SECONDS)
        count = sum(attempt.worker in workers for job in jobs for attempt in job.attempts)
        max_count = max(1, int(_LONG_JOB_SHARES[LONG_JOB_SECONDS] * len(workers)))
        return len(workers) < len(schedule.workers) and count >= max_count

    def _has_only_jobs_over(self, min_seconds: float) -> bool:
        """Tell whether every queued run has jobs that are longer than min_seconds."""
        scans = (batch for batch in self._schedule.queue if batch.statistic)
        return all(batch.get_single_job_seconds() > min_seconds for batch in scans)

    def _list_very_long_backlog(self) -> tuple[list[Work], list[float]]:
        """Return the queued runs that need a very long scan, and when each worker can start one."""
        schedule, now = self._schedule, self._schedule.now
        works: dict[tuple[PaddedStatistic | None, bytes], Work] = {}
        for item in schedule.queue:
            if item.get_single_job_seconds() > VERY_LONG_JOB_SECONDS:
                works.setdefault((item.statistic, item.works[0].parameters), item.works[0])
        end_times = [now] * len(schedule.workers)
        for job in schedule.jobs:
            if job.batch.single_job_seconds > VERY_LONG_JOB_SECONDS:
                works.pop((job.batch.statistic, job.works[0].parameters), None)
                seconds = job.batch.get_expected_seconds() + job.batch.get_min_overhead_seconds()
                end_times += [max(attempt.start_time + seconds, now) for attempt in job.attempts]
        return list(works.values()), end_times

    def _is_urgent(self, batch: Batch, statistic: PaddedStatistic) -> bool:
        """Tell whether a very long batch may use the share of the long jobs, to meet deadlines."""
        if batch.is_parallel:
            return True
        if (is_measured := statistic.is_measured) not in self._urgent_works:
            self._urgent_works[is_measured] = set(self._list_urgent_works(is_measured))
        return batch.works[0] in self._urgent_works[is_measured]

    def _list_urgent_works(self, is_measured: bool) -> list[Work]:
        """Return the very long backlog if more workers would make fewer of its runs late."""
        if not self._has_only_jobs_over(VERY_LONG_JOB_SECONDS):
            return []
        works, end_times = self._list_very_long_backlog()
        usual_count, max_count = map(self._count_allowed_workers, _LONG_JOB_SHARES)
        late_count = deadlines.count_late_runs(
            works, end_times, usual_count if is_measured else 1, 0
        )
        if late_count and deadlines.count_late_runs(works, end_times, max_count, 1) < late_count:
            return works
        return []
