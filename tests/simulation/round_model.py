"""The production round scheduler and gate with modelled workers, in simulated time."""

import collections
import heapq
import itertools
import math
import random

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.jobs import Work, WorkerId
from riverbend.owner.compute.rounds import evidence, gate
from riverbend.owner.compute.rounds.calls import ScanResult
from riverbend.owner.compute.rounds.costs import ScanCost
from riverbend.owner.compute.rounds.queue import Round, Statistic
from riverbend.owner.compute.rounds.scheduler import RoundScheduler
from riverbend.owner.compute.rounds.side_tasks import SideAttempt
from riverbend.system.errors import PermissionDeniedError, UnavailableError
from tests.simulation.hospital_model import (
    OVERHEAD_SECONDS,
    SNAPSHOT_ID,
    RunCost,
    compute_scan_seconds,
)

# The time of a part outside its scan. A worker's first part takes OVERHEAD_SECONDS.
_PART_SECONDS = 0.0003


class RoundHospital:
    """Has the interface of HospitalModel. A slowdown of math.inf makes a worker stuck."""

    def __init__(self, seed=0, worker_count=1, has_patient=False, replica_names="abc"):
        self.now = self.day_count = 0.0
        self.scheduler = RoundScheduler()
        self.workers = [WorkerId(n, index) for n in replica_names for index in range(worker_count)]
        self.scheduler.set_workers(dict.fromkeys(self.workers, frozenset([SNAPSHOT_ID])), {})
        # By account name, each total that has been proposed to the log. "" has all statistics'.
        self.stored_evidence = collections.defaultdict(list)
        self.accounts = {}
        for name in evidence.ACCOUNT_TERMS:
            self.load_account(name, 0.0)
        self.compute_scan_seconds = compute_scan_seconds
        self.slowdowns = {}
        # Return a further factor for each part's elapsed time, and a further wait of a worker that
        # is busy for some seconds.
        self.draw_slowdown, self.draw_stall_seconds = lambda: 1, lambda worker, seconds: 0.0
        # A message's time between two replicas, and the time for sealing one run.
        self.message_seconds = self.sealing_seconds = 0.0
        self.crashing_workers, self.refusing_replicas = set(), set()
        self.low_memory_workers = set()
        # The CPU time of compiling a statistic or a side task's plan, by Statistic or Work.
        self.compilation_seconds = {}
        self.rounds, self.side_attempts = [], []
        # (time, outcome) by Work.
        self.releases = {}
        # The sums of the workers' times in scans, and of those for which rounds held them.
        self.scan_seconds = self.held_seconds = 0.0
        self._generator, self._has_patient = random.Random(seed), has_patient
        self._events, self._numbers = [], itertools.count()

    def load_account(self, name, spent_evidence, **fields):
        store_evidence = self.stored_evidence[name].append
        self.accounts[name] = evidence.EvidenceAccount(
            evidence.ACCOUNT_TERMS[name]._replace(**fields),
            lambda: self.day_count,
            store_evidence,
            spent_evidence,
        )

    def create_statistic(self, patient_seconds, segment_count=1, **fields):
        fields = {"max_run_count": tasks.MAX_BATCH_COUNT, "segment_count": segment_count} | fields
        account = self.accounts[evidence.choose_account_name(patient_seconds)]
        limits = tasks.PlanLimits(patient_seconds, **fields)
        terms, totals = evidence.derive_statistic_terms(account.terms), self.stored_evidence[""]
        own_account = evidence.EvidenceAccount(terms, lambda: self.day_count, totals.append)
        accounts = account, own_account, self.accounts[evidence.MEASUREMENT_ACCOUNT_NAME]
        return Statistic(
            limits, *accounts, ScanCost.create_prior(segment_count, limits.segment_seconds)
        )

    def submit_run(
        self,
        statistic,
        seconds,
        researcher="rika",
        timeout_seconds=30,
        patient_seconds=0.0,
        **options,
    ):
        is_invalid = options.get("is_invalid", False)
        run = RunCost(next(self._numbers), seconds, patient_seconds, is_invalid)
        task = tasks.ComputePartials("hospital/visits", SNAPSHOT_ID, [run], b"")
        work = Work(task, researcher, self.now, self.now + timeout_seconds, SNAPSHOT_ID)
        work.parameters = options.get("parameters", b"%d" % run.number)
        self.scheduler.add_work(work, statistic)
        self._schedule(work.deadline, self.scheduler.cancel_work, work)
        return work

    def submit_planning(self, seconds, researcher="rika"):
        task = tasks.PlanStatistic("request", "hospital/visits", SNAPSHOT_ID)
        work = Work(task, researcher, self.now, math.inf, SNAPSHOT_ID)
        self.compilation_seconds[work] = seconds
        self.scheduler.add_work(work, None)
        return work

    def get_wait(self, work):
        """Return the time from a run's arrival to its candidate, or math.inf."""
        time, outcome = self.releases.get(work, (math.inf, None))
        return time - work.arrival_time if outcome == work.task.runs[0] else math.inf

    def run_for(self, seconds):
        end_time = self.now + seconds
        while True:
            for effect in self.scheduler.advance(self.now):
                self._apply_effect(effect)
            event_time = self._events[0][0] if self._events else math.inf
            self.now = min(event_time, self.scheduler.queue.wake_time)
            if self.now > end_time:
                self.now = end_time
                return
            while self._events and self._events[0][0] <= self.now:
                _, _, function, arguments = heapq.heappop(self._events)
                function(*arguments)

    def _schedule(self, time, function, *arguments):
        heapq.heappush(self._events, (time, next(self._numbers), function, arguments))

    def _apply_effect(self, effect):
        if isinstance(effect, Round):
            self._start_round(effect)
        elif isinstance(effect, SideAttempt):
            self._start_side_attempt(effect)
        else:
            assert effect.work not in self.releases, "a run was released twice"
            self.releases[effect.work] = self.now, effect.outcome

    def _start_side_attempt(self, attempt):
        self.side_attempts.append(attempt)
        task, outcome, seconds = attempt.task, None, OVERHEAD_SECONDS
        if isinstance(task, tasks.ComputePartials):
            assert sorted(task.exact_parts) == [b"%4d" % n for n in range(len(task.exact_parts))]
            outcome = tasks.Computed(task.runs, b"", 0, 0)
            seconds += self.sealing_seconds * len(task.runs)
            seconds += 2 * self.message_seconds * (attempt.worker.replica != "a")
        else:
            seconds = self.compilation_seconds[attempt.side_task.works[0]]
            if seconds > task.max_compilation_seconds:
                outcome, seconds = tasks.SlowCompilationError(), task.max_compilation_seconds
        if (time := self.now + seconds * self.slowdowns.get(attempt.worker, 1)) < math.inf:
            self._schedule(time, self.scheduler.finish_attempt, attempt, outcome, time)

    def execute_round(self, started, has_patient):
        """Return a round's real duration, and the outcomes of each scan's parts."""
        end_times, outcomes = collections.Counter(), []
        for batch, scan in zip(started.batches, started.call.scans, strict=True):
            outcomes.append([])
            for part_index, index in enumerate(scan.worker_indexes, scan.task.part_index):
                worker = WorkerId(started.replica.name, index)
                task = replace(scan.task, part_index=part_index)
                seconds, outcome = self._execute_part(batch.statistic, task, worker, has_patient)
                end_times[worker] += _PART_SECONDS + seconds
                outcomes[-1].append(outcome)
        durations = (s + self.draw_stall_seconds(worker, s) for worker, s in end_times.items())
        return OVERHEAD_SECONDS - _PART_SECONDS + max(durations), outcomes

    def _execute_part(self, statistic, task, worker, has_patient):
        if worker in self.crashing_workers:
            return 0.0, UnavailableError("the worker crashed")
        if worker.replica in self.refusing_replicas:
            return 0.0, PermissionDeniedError("the certificate has expired")
        if worker in self.low_memory_workers or any(run.is_invalid for run in task.runs):
            return 0.0, tasks.ExecutionError("the run is invalid, or the plan needs more memory")
        if (seconds := self.compilation_seconds.get(statistic, 0.0)) > task.max_compilation_seconds:
            return task.max_compilation_seconds, tasks.SlowCompilationError()
        slowdown = self.slowdowns.get(worker, 1) * self.draw_slowdown()
        if slowdown == math.inf:
            return math.inf, None
        needed_seconds = self.compute_scan_seconds(task, has_patient)
        cpu_seconds = min(needed_seconds, task.max_cpu_seconds, task.timeout_seconds / slowdown)
        exact_values = b"%4d" % task.part_index if cpu_seconds == needed_seconds else b""
        wall_seconds = cpu_seconds * slowdown
        reply = tasks.Computed([], exact_values, wall_seconds, wall_seconds, 0, b"", cpu_seconds)
        return seconds + wall_seconds, reply

    def draw_result(self, started, elapsed_seconds, outcomes):
        return gate.draw_result(started.call, elapsed_seconds, outcomes, self._generator)

    def _start_round(self, started):
        self.rounds.append(started)
        elapsed_seconds, outcomes = self.execute_round(started, self._has_patient)
        if elapsed_seconds == math.inf:
            return
        result = self.draw_result(started, elapsed_seconds, outcomes)
        sealing_counts = collections.Counter()
        for index, (scan, item) in enumerate(zip(started.call.scans, result.scans, strict=True)):
            if scan.is_sealed and len(item.exact_parts) == scan.task.part_count:
                result.scans[index] = ScanResult(scan.task.runs, cpu_seconds=item.cpu_seconds)
                sealing_counts[scan.worker_indexes[0]] += len(scan.task.runs)
        seconds = result.seconds + 2 * self.message_seconds * (started.replica.name != "a")
        if sealing_counts:
            seconds += OVERHEAD_SECONDS + self.sealing_seconds * max(sealing_counts.values())
        replies = (item for parts in outcomes for item in parts if type(item) is tasks.Computed)
        self.scan_seconds += sum(item.wall_seconds for item in replies)
        self.held_seconds += seconds * started.replica.worker_count
        time = self.now + seconds
        self._schedule(time, self.scheduler.finish_round, started, result, time)
