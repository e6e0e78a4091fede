"""The production scheduler with modelled workers on dedicated cores, in simulated time."""

import heapq
import itertools
import math
import random
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.jobs import Attempt, Release, StoreOverrun, Work, WorkerId
from riverbend.owner.compute.padding.estimates import PaddedStatistic
from riverbend.owner.compute.padding.evidence import (
    MAX_STATISTIC_EVIDENCE,
    DatasetEvidence,
    EvidenceAccount,
)
from riverbend.owner.compute.padding.padder import Padder
from riverbend.owner.compute.scheduler import Scheduler
from riverbend.system.errors import PermissionDeniedError, UnavailableError

SNAPSHOT_ID = "5" * 64
# The time of a task outside its scan.
OVERHEAD_SECONDS = 0.001


class RunCost(NamedTuple):
    """A run, as a task lists it. Parts divide shared_seconds; the first has the target patient."""

    number: int
    shared_seconds: float
    patient_seconds: float
    is_invalid: bool


def create_unmeasured_statistic(patient_seconds, max_run_count=tasks.MAX_BATCH_COUNT, **fields):
    account = EvidenceAccount("statistic", MAX_STATISTIC_EVIDENCE)
    return PaddedStatistic(patient_seconds, max_run_count, DatasetEvidence(), account, **fields)


def create_statistic(margin_seconds=0.004, seconds=0.0):
    """Return a statistic, which counts as measured if a lone run's padded seconds are given."""
    statistic = create_unmeasured_statistic(margin_seconds / 50)
    # A margin is not proportional to patient_seconds, so this iterates to a fixed point.
    for _ in range(40):
        factor = margin_seconds / statistic.get_margin_seconds(1)
        statistic = create_unmeasured_statistic(statistic.patient_seconds * factor)
    statistic.scan_seconds, statistic.is_measured = max(seconds - margin_seconds, 0), bool(seconds)
    return statistic


def compute_scan_seconds(task, has_patient):
    """Return the CPU time that a task's scan needs."""
    if task.exact_parts:
        return 0.0
    has_patient = has_patient and task.part_index == 0
    return sum(
        run.shared_seconds / task.part_count + has_patient * run.patient_seconds
        for run in task.runs
    )


class HospitalModel:
    """slowdowns gives a worker's elapsed time per CPU second; math.inf makes it stuck."""

    def __init__(self, seed=0, worker_count=1, has_patient=False, create_padder=Padder):
        self.now = 0.0
        self.padder = create_padder(random.Random(seed))
        self.scheduler = Scheduler(self.padder)
        self.schedule = self.scheduler.schedule
        # All statistics read one dataset.
        self.evidence = DatasetEvidence()
        self.workers = [WorkerId(name, index) for name in "abc" for index in range(worker_count)]
        self.schedule.workers = dict.fromkeys(self.workers, frozenset([SNAPSHOT_ID]))
        self.compute_scan_seconds = compute_scan_seconds
        self.slowdowns = {}
        # Returns a further factor for each scan's elapsed time, as from waits for a core.
        self.draw_slowdown = lambda: 1
        # Returns a further wait within each scan.
        self.draw_stall_seconds = lambda: 0.0
        # The wait for a core that each job reports from outside its scan.
        self.outside_wait_seconds = 0.0
        # As NodeConfig.shares_cores.
        self.shares_cores = False
        # The CPU time that a worker adds to each scan, as when it rebuilds its lookup tables.
        self.extra_seconds = {}
        self.crashing_workers = set()
        self.refusing_replicas = set()
        # The workers whose memory share has shrunk since the leader learned of it.
        self.low_memory_workers = set()
        # The time that a job takes besides its scan and OVERHEAD_SECONDS, by its first Work.
        self.other_seconds = {}
        # Whether a run that ends with UnavailableError is submitted again, as a leader does.
        self.retries_runs = False
        self.attempts = []
        # (time, outcome) by Work.
        self.releases = {}
        self.stored_estimates = []
        self._has_patient = has_patient
        self._events = []
        self._numbers = itertools.count()

    def submit_run(
        self,
        statistic,
        seconds,
        researcher="rika",
        timeout_seconds=30,
        patient_seconds=0.0,
        **options,
    ):
        statistic.dataset = self.evidence
        run = RunCost(
            next(self._numbers), seconds, patient_seconds, options.get("is_invalid", False)
        )
        task = tasks.ComputePartials("hospital/visits", SNAPSHOT_ID, [run], b"")
        work = Work(task, researcher, self.now, self.now + timeout_seconds, SNAPSHOT_ID, statistic)
        work.parameters = options.get("parameters", b"%d" % run.number)
        self.scheduler.add_work(work)
        self._schedule(work.deadline, self.scheduler.cancel_work, work)
        return work

    def get_wait(self, work):
        """Return the time from a run's arrival to its candidate, or math.inf."""
        time, outcome = self.releases.get(work, (math.inf, None))
        return time - work.arrival_time if outcome == work.task.runs[0] else math.inf

    def run_for(self, seconds):
        end_time, has_event = self.now + seconds, True
        while True:
            if has_event or self.schedule.wake_time <= self.now:
                self._advance_scheduler()
            event_time = self._events[0][0] if self._events else math.inf
            if min(event_time, self.schedule.wake_time) > end_time:
                self.now = end_time
                return
            self.now, has_event = min(event_time, self.schedule.wake_time), False
            while self._events and self._events[0][0] <= self.now:
                _, _, function, arguments = heapq.heappop(self._events)
                function(*arguments)
                has_event |= function != self.scheduler.finish_attempt

    def _schedule(self, time, function, *arguments):
        heapq.heappush(self._events, (time, next(self._numbers), function, arguments))

    def _advance_scheduler(self):
        for effect in self.scheduler.advance(self.now):
            if isinstance(effect, Attempt):
                self._start_attempt(effect)
            elif isinstance(effect, Release):
                self._release_run(*effect)
            elif isinstance(effect, StoreOverrun):
                self.stored_estimates.append(effect.statistic.scan_seconds)

    def _release_run(self, work, outcome):
        assert work not in self.releases, "a run was released twice"
        if self.retries_runs and isinstance(outcome, UnavailableError):
            work.has_ended = False
            self._schedule(self.now + 0.1, self.scheduler.add_work, work)
        else:
            self.releases[work] = self.now, outcome

    def _start_attempt(self, attempt):
        self.attempts.append(attempt)
        task, slowdown = attempt.task, self.slowdowns.get(attempt.worker, 1) * self.draw_slowdown()
        if slowdown == math.inf:
            return
        time = self.now + OVERHEAD_SECONDS + self.other_seconds.get(attempt.job.works[0], 0.0)
        if isinstance(task, tasks.PlanStatistic):
            outcome = None
            if 0 < task.max_compilation_seconds < time - self.now:
                outcome = tasks.SlowCompilationError()
                time = self.now + task.max_compilation_seconds
            self._schedule(time, self.scheduler.finish_attempt, attempt, outcome, time)
            return
        needed_seconds = self.compute_scan_seconds(task, self._has_patient)
        needed_seconds += self.extra_seconds.get(attempt.worker, 0.0) * (not task.exact_parts)
        cpu_seconds = min(needed_seconds, task.max_cpu_seconds, task.timeout_seconds / slowdown)
        is_finished = cpu_seconds == needed_seconds
        if task.exact_parts:
            assert sorted(task.exact_parts) == [b"%3d" % n for n in range(len(task.exact_parts))]
        candidates = task.runs if is_finished and task.part_count == 1 else []
        has_exact_values = is_finished and (task.part_count > 1 or task.returns_exact_values)
        exact_values = b"%3d" % task.part_index if has_exact_values else b""
        stall_seconds = 0.0 if task.exact_parts else self.draw_stall_seconds()
        wall_seconds = cpu_seconds * slowdown + stall_seconds
        counted_seconds = cpu_seconds if self.shares_cores else wall_seconds
        wait_seconds = wall_seconds - counted_seconds + self.outside_wait_seconds
        times = counted_seconds, wall_seconds, wait_seconds
        outcome = tasks.Computed(
            candidates, exact_values, *times, b"", None if self.shares_cores else cpu_seconds
        )
        if attempt.worker in self.crashing_workers:
            outcome = UnavailableError("the worker crashed")
        elif attempt.worker.replica in self.refusing_replicas:
            outcome, cpu_seconds = PermissionDeniedError("the certificate has expired"), 0.0
        elif attempt.worker in self.low_memory_workers and not task.exact_parts:
            outcome, cpu_seconds = tasks.ExecutionError("the plan may need more memory"), 0.0
        elif any(run.is_invalid for run in task.runs):
            outcome, cpu_seconds = tasks.ExecutionError("the run is invalid"), 0.0
        time += cpu_seconds * slowdown + stall_seconds
        self._schedule(time, self.scheduler.finish_attempt, attempt, outcome, time)
