"""Decides which runs share a scan, into how many parts it is split, and which cannot be in time."""

from typing import NoReturn

from msgspec.structs import replace

from riverbend.owner.compute import deadlines, tasks
from riverbend.owner.compute.fair_shares import FairShares
from riverbend.owner.compute.job_limits import LONG_JOB_SECONDS, VERY_LONG_JOB_SECONDS, JobLimits
from riverbend.owner.compute.jobs import PART_SECONDS, Batch, Work
from riverbend.owner.compute.padding.batches import BatchKind, BatchPadding
from riverbend.owner.compute.padding.estimates import PaddedStatistic
from riverbend.owner.compute.schedule import Schedule

# Replaces PART_SECONDS on contended cores.
_CONTENDED_PART_SECONDS = 0.3
# The runs of a batch, one after another, would take at most this many times that duration.
_BATCH_FACTOR = 12
# A calibration scans the first of this many parts.
_CALIBRATION_PART_COUNT = 1024


class Batcher:
    """Every duration that it reads is a padded one."""

    def __init__(self, schedule: Schedule, limits: JobLimits, shares: FairShares) -> None:
        self._schedule = schedule
        self._limits = limits
        self._shares = shares

    def check_deadline(self, work: Work, statistic: PaddedStatistic) -> None:
        """Raise DeadlineError if a run that has just arrived could not be in time on any worker."""
        schedule = self._schedule
        seconds = statistic.get_padded_duration(1, schedule.count_workers(1))
        if statistic.allows_measurement(work.arrival_time):
            seconds = statistic.get_margin_seconds(1)
        seconds += statistic.get_researcher_seconds(work.researcher)
        if work.arrival_time + seconds - statistic.get_optional_seconds() <= work.deadline:
            return
        # An equal run's scan may end in time, and share its values.
        others = (other for job in schedule.jobs for other in job.works)
        if not any(o.statistic is statistic and o.parameters == work.parameters for o in others):
            self._refuse_run(work, statistic, work.deadline - work.arrival_time)

    def form_batch(self, batch: Batch, statistic: PaddedStatistic, idle_count: int) -> None:
        """Set the runs and padding of a batch that is about to start, or raise DeadlineError."""
        seconds, work = batch.get_single_job_seconds(), batch.works[0]
        is_very_long = seconds > VERY_LONG_JOB_SECONDS
        if statistic.needs_calibration() and not statistic.needs_measurement(work.arrival_time):
            padding = self._create_padding(work, statistic, "calibration")
        elif is_very_long and (
            split := self._limits.split_very_long_scan(batch.works[0], idle_count)
        ):
            padding = BatchPadding(statistic, "scan", 1, *split, researcher=work.researcher)
            batch.is_parallel = True
        else:
            padding = self._split_batch(batch, statistic, idle_count)
        if padding.kind == "measurement":
            statistic.start_measurement(self._schedule.now)
        if padding.kind == "scan":
            padding.awaits_estimate = is_very_long and not statistic.is_measured
        if batch.is_parallel or padding.kind != "scan":
            remaining_seconds = batch.works[0].deadline - self._schedule.now
            seconds = min(padding.get_expected_seconds(), remaining_seconds)
        statistic.last_start_time = self._schedule.now
        batch.padding, batch.single_job_seconds = padding, seconds
        batch.is_long = seconds > LONG_JOB_SECONDS

    def share_values(self, batch: Batch) -> None:
        """Give a long scan's exact values to the equal runs that have been queued meanwhile."""
        if batch.statistic and batch.is_long:
            indexes = {work.parameters: index for index, work in enumerate(batch.works)}
            for other in self._schedule.queue:
                index = indexes.get(other.works[0].parameters)
                if other.statistic is batch.statistic and not other.padding and index is not None:
                    other.statistic, other.parts = None, batch.parts
                    other.is_long = other.is_shared = True
                    other.skipped_run_counts = index, len(batch.works) - index - 1

    def _split_batch(
        self, batch: Batch, statistic: PaddedStatistic, idle_count: int
    ) -> BatchPadding:
        """Add queued runs to a batch of one, and return its padding."""
        schedule, work = self._schedule, batch.works[0]
        seconds = self._limits.estimate_run_seconds(statistic)
        may_measure = statistic.allows_measurement(schedule.now)
        if (remaining_seconds := work.deadline - schedule.now) < seconds:
            # After a long wait, the queue is the cause and the estimate may well be right.
            waited_seconds = schedule.now - work.arrival_time
            if may_measure and remaining_seconds > max(
                waited_seconds, statistic.get_margin_seconds(1)
            ):
                # On one worker, it could miss the deadline even if the estimate is too high.
                part_count = min(statistic.split_scan(1, PART_SECONDS, 1)[0], idle_count)
                return self._create_padding(work, statistic, "measurement", part_count=part_count)
            self._refuse_run(work, statistic, remaining_seconds)
        part_seconds = PART_SECONDS
        if schedule.is_contended():
            part_seconds, idle_count = _CONTENDED_PART_SECONDS, 1
        if not schedule.counts_core_waits() and (
            statistic.needs_measurement(work.arrival_time)
            or (may_measure and self._is_backlog_late(work, statistic))
        ):
            # After a jump the estimate is probably too high, and each part repeats the margin.
            part_seconds = LONG_JOB_SECONDS if statistic.has_jumped else part_seconds
            part_count, _ = statistic.split_scan(1, part_seconds, 1)
            return self._create_padding(work, statistic, "measurement", part_count=part_count)
        run_count = 1
        if batch.accepts_runs and statistic.is_measured:
            max_count = min(_BATCH_FACTOR * part_seconds, remaining_seconds) / seconds
            # Each batch whose time includes waits spends evidence, so those are fewer and larger.
            max_margin_seconds = part_seconds * (1 + schedule.counts_core_waits())
            max_count = min(max_count, max_margin_seconds / statistic.get_margin_seconds(1))
            run_count = self._add_runs(batch, statistic, max_count)
        spare_count = (idle_count + 1) // (len(schedule.queue) + 1)
        part_count, _ = statistic.split_scan(run_count, part_seconds, spare_count)
        load_count = len(schedule.idle_times) + len(schedule.queue)
        is_idle = spare_count > 1 and load_count <= len(schedule.workers) / 3
        if is_idle and seconds <= VERY_LONG_JOB_SECONDS:
            part_count = max(
                part_count, statistic.count_idle_parts(idle_count // len(schedule.queue))
            )
        return self._create_padding(work, statistic, "scan", run_count, part_count, is_idle)

    def _create_padding(
        self,
        work: Work,
        statistic: PaddedStatistic,
        kind: BatchKind,
        run_count: int = 1,
        part_count: int = 1,
        is_idle: bool = False,
    ) -> BatchPadding:
        return BatchPadding(
            statistic,
            kind,
            run_count,
            part_count,
            researcher=work.researcher,
            is_idle=is_idle,
            is_contended=self._schedule.counts_core_waits(),
        )

    def _refuse_run(
        self, work: Work, statistic: PaddedStatistic, remaining_seconds: float
    ) -> NoReturn:
        seconds = self._limits.estimate_run_seconds(statistic)
        seconds += statistic.get_researcher_seconds(work.researcher)
        message = f"the run is padded to {seconds:.3f} s, and {remaining_seconds:.3f} s remain"
        raise deadlines.DeadlineError(message, seconds)

    def _is_backlog_late(self, work: Work, statistic: PaddedStatistic) -> bool:
        """Tell whether an estimate that was last long enough would make its queued runs late."""
        works = [item.works[0] for item in self._schedule.queue if item.statistic is statistic]
        remaining_seconds = max(item.deadline for item in works) - self._schedule.now
        run_count = len({item.parameters for item in works})
        round_count = run_count / len(self._schedule.list_workers(work))
        # The other half is for the jobs' overhead, which can be as long as a short job.
        is_late = round_count * statistic.get_padded_duration(1, 1) > remaining_seconds / 2
        return is_late and round_count > 1 and statistic.punctual_batch_count > 0

    def _add_runs(self, batch: Batch, statistic: PaddedStatistic, max_distinct_count: float) -> int:
        """Move queued runs into batch, and return the number of its distinct parameters."""
        queue, parameters = self._schedule.queue, {batch.works[0].parameters}
        max_time = max(self._shares.get_virtual_start_time(batch), self._schedule.now)
        for other in [item for item in queue if item.statistic is statistic and item is not batch]:
            if len(batch.works) == statistic.max_run_count:
                break
            if other.padding or not other.accepts_runs:
                continue
            key = other.works[0].parameters
            has_capacity = key in parameters or len(parameters) + 1 <= max_distinct_count
            if has_capacity and self._shares.get_virtual_start_time(other) <= max_time:
                parameters.add(key)
                batch.works += other.works
                queue.remove(other)
        return len(parameters)


def build_task(batch: Batch, part_index: int) -> tasks.Task:
    """Return the task of one part of batch."""
    run_tasks = [work.task for work in batch.works if isinstance(work.task, tasks.ComputePartials)]
    if not run_tasks:
        return batch.works[0].task
    padding, statistic = batch.padding, batch.works[0].statistic
    task = replace(
        run_tasks[0],
        runs=[item.runs[0] for item in run_tasks],
        draw_epsilons=dict(pair for item in run_tasks for pair in item.draw_epsilons.items()),
        plan_generation=statistic.plan_generation if statistic else 0,
    )
    if not padding:
        return replace(
            task,
            exact_parts=[part.exact_values for part in batch.parts],
            part_versions=[part.engine_version for part in batch.parts],
            skipped_run_counts=batch.skipped_run_counts,
        )
    return replace(
        task,
        part_index=part_index,
        part_count=_CALIBRATION_PART_COUNT if padding.kind == "calibration" else padding.part_count,
        returns_exact_values=batch.is_long,
        max_cpu_seconds=padding.max_cpu_seconds,
    )
