"""The production scheduler and gate with modelled workers, in simulated time."""

import collections
import functools
import heapq
import itertools
import math
import random
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds import evidence, gate
from riverbend.owner.compute.rounds.calls import ScanResult
from riverbend.owner.compute.rounds.costs import ScanCost
from riverbend.owner.compute.rounds.queue import Batch, Round, Statistic
from riverbend.owner.compute.rounds.quotes import estimate_delay_seconds
from riverbend.owner.compute.rounds.scheduler import RoundScheduler
from riverbend.owner.compute.rounds.sealing import divide_sealing
from riverbend.owner.compute.rounds.side_tasks import SideAttempt
from riverbend.owner.compute.work import Work, WorkerId
from riverbend.system.errors import PermissionDeniedError, UnavailableError

SNAPSHOT_ID = "5" * 64
# The patient_seconds that 99% of the compiled plans of benchmarks/ stay below.
COMPILED_SECONDS = 120e-6
# The time of a task outside its scan, and of each further part that a worker has in a round.
OVERHEAD_SECONDS, _PART_SECONDS = 0.001, 0.0003
_VALUE_SEALING_SECONDS = 3e-6
# A node kills a stuck worker after this long, plus four times its CPU limit.
_SILENCE_SECONDS = 10


class RunCost(NamedTuple):
    """A run, as a task lists it. Parts divide shared_seconds; the first has the target patient."""

    number: int
    shared_seconds: float
    patient_seconds: float
    is_invalid: bool


class Part(NamedTuple):
    """One worker's share of a scan."""

    worker: WorkerId
    task: tasks.ComputePartials
    start_time: float
    batch: Batch


def create_unmeasured_statistic(patient_seconds, max_run_count=tasks.MAX_BATCH_COUNT, **fields):
    """Return a statistic without accounts. It gets those of the first hospital that runs it."""
    limits = tasks.PlanLimits(patient_seconds, max_run_count, **{"segment_count": 1} | fields)
    return Statistic(limits, None, None, None, ScanCost.create_prior(limits))


@functools.cache
def _find_patient_seconds(margin_seconds):
    hospital, low, high = HospitalModel(), 1e-8, 10.0
    for _ in range(40):
        statistic = hospital.create_statistic(middle := math.sqrt(low * high))
        is_too_low = estimate_delay_seconds(statistic) < margin_seconds
        low, high = (middle, high) if is_too_low else (low, middle)
    return low


def create_statistic(margin_seconds=0.004, seconds=0.0, **fields):
    """Return a statistic, which counts as measured if a lone run's padded seconds are given."""
    statistic = create_unmeasured_statistic(_find_patient_seconds(margin_seconds), **fields)
    if seconds:
        set_cost(statistic, max(seconds - margin_seconds, 0))
    return statistic


def set_cost(statistic, seconds):
    statistic.cost.seconds, statistic.cost.variance = seconds, (seconds / 10) ** 2
    statistic.cost.scan_count = statistic.cost.measurement_count = 10


def compute_scan_seconds(task, has_patient, is_in_every_part=False):
    """Return the CPU time that a task's scan needs."""
    if task.exact_parts:
        return 0.0
    has_patient = has_patient and (is_in_every_part or task.part_index == 0)
    return sum(
        run.shared_seconds / task.part_count + has_patient * run.patient_seconds
        for run in task.runs
    )


class HospitalModel:
    """slowdowns gives a worker's elapsed time per CPU second; math.inf makes it stuck."""

    def __init__(self, seed=0, worker_count=1, has_patient=False, replica_names="abc"):
        self.now = self.day_count = 0.0
        self.scheduler = RoundScheduler(leader_name="a")
        self.workers = [WorkerId(n, index) for n in replica_names for index in range(worker_count)]
        self.set_replicas(replica_names)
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
        # A message's time between the scheduler and a gate, and the time for sealing one run.
        self.message_seconds = self.sealing_seconds = 0.0
        self.crashing_workers, self.refusing_replicas = set(), set()
        self.low_memory_workers = set()
        # The CPU time of compiling a statistic or a side task's plan, by Statistic or Work.
        self.compilation_seconds = {}
        # The CPU time that each part takes in addition, by worker, as for lookup tables.
        self.extra_seconds = {}
        # Whether a run that ends with UnavailableError is submitted again, as a leader does.
        self.retries_runs = False
        self.rounds, self.side_attempts = [], []
        # (time, outcome) by Work.
        self.releases = {}
        # The sums of the workers' times in scans, and of those for which rounds held them.
        self.scan_seconds = self.held_seconds = 0.0
        self._generator, self._has_patient = random.Random(seed), has_patient
        self._events, self._numbers = [], itertools.count()
        self._statistics, self._free_times = {}, collections.Counter()

    def set_replicas(self, names, memory_shares=()):
        """Leave only these replicas running. memory_shares has the bytes of each one's workers."""
        workers = [worker for worker in self.workers if worker.replica in names]
        snapshot_ids = dict.fromkeys(workers, frozenset([SNAPSHOT_ID]))
        self.scheduler.set_workers(snapshot_ids, dict.fromkeys(names, memory_shares))

    def list_parts(self):
        return [
            Part(
                WorkerId(item.replica.name, worker_index),
                replace(scan.task, part_index=part_index),
                item.start_time,
                batch,
            )
            for item in self.rounds
            for batch, scan in zip(item.batches, item.call.scans, strict=True)
            for part_index, worker_index in enumerate(scan.worker_indexes, scan.task.part_index)
        ]

    def load_account(self, name, spent_evidence, **fields):
        store_evidence = self.stored_evidence[name].append
        self.accounts[name] = evidence.EvidenceAccount(
            evidence.ACCOUNT_TERMS[name]._replace(**fields),
            lambda: self.day_count,
            store_evidence,
            spent_evidence,
        )

    def create_statistic(self, patient_seconds, segment_count=1, **fields):
        fields["segment_count"] = segment_count
        self._add_accounts(statistic := create_unmeasured_statistic(patient_seconds, **fields))
        return statistic

    def _add_accounts(self, statistic):
        account = self.accounts[evidence.choose_account_name(statistic.limits.patient_seconds)]
        terms, totals = evidence.derive_statistic_terms(account.terms), self.stored_evidence[""]
        statistic.account = account
        statistic.own_account = evidence.EvidenceAccount(
            terms, lambda: self.day_count, totals.append
        )
        statistic.measurement_account = self.accounts[evidence.MEASUREMENT_ACCOUNT_NAME]
        # A leader plans each statistic on all workers when it is integrated.
        statistic.used_workers.update(self.workers)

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
        if not statistic.account:
            self._add_accounts(statistic)
        self._statistics[work] = statistic
        self.scheduler.add_work(work, statistic)
        self._schedule(work.deadline, self.scheduler.cancel_work, work)
        return work

    def submit_planning(self, seconds, researcher="rika", worker=None):
        task = tasks.PlanStatistic("request", "hospital/visits", SNAPSHOT_ID)
        work = Work(task, researcher, self.now, math.inf, SNAPSHOT_ID, required_worker=worker)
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
            if self.retries_runs and isinstance(effect.outcome, UnavailableError):
                effect.work.has_ended = False
                arguments = effect.work, self._statistics[effect.work]
                self._schedule(self.now + 0.1, self.scheduler.add_work, *arguments)
                return
            self._statistics.pop(effect.work, None)
            self.releases[effect.work] = self.now, effect.outcome

    def _start_side_attempt(self, attempt):
        self.side_attempts.append(attempt)
        task, outcome, seconds = attempt.task, None, OVERHEAD_SECONDS
        if isinstance(task, tasks.ComputePartials):
            assert sorted(task.exact_parts) == [
                b"%4d" % n * len(task.runs) for n in range(len(task.exact_parts))
            ]
            outcome = tasks.Computed(task.runs, b"", 0, 0)
            statistic = self._statistics.get(attempt.side_task.works[0])
            seconds += self._get_sealing_seconds(statistic, task) if statistic else 0.0
            seconds += 2 * self.message_seconds * (attempt.worker.replica != "a")
        else:
            seconds = self.compilation_seconds[attempt.side_task.works[0]]
            if seconds > task.max_compilation_seconds:
                outcome, seconds = tasks.SlowCompilationError(), task.max_compilation_seconds
        if (time := self.now + seconds * self.slowdowns.get(attempt.worker, 1)) < math.inf:
            self._schedule(time, self.scheduler.finish_attempt, attempt, outcome, time)

    def _get_sealing_seconds(self, statistic, task):
        seconds = self.sealing_seconds + _VALUE_SEALING_SECONDS * statistic.limits.value_count
        return seconds * len(task.runs)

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
            return _SILENCE_SECONDS + 4 * task.max_cpu_seconds, UnavailableError("it was killed")
        needed_seconds = self.compute_scan_seconds(task, has_patient)
        needed_seconds += self.extra_seconds.get(worker, 0.0)
        cpu_seconds = min(needed_seconds, task.max_cpu_seconds, task.timeout_seconds / slowdown)
        exact_values = b"%4d" % task.part_index * len(task.runs) * (cpu_seconds == needed_seconds)
        wall_seconds = cpu_seconds * slowdown
        reply = tasks.Computed([], exact_values, cpu_seconds, wall_seconds)
        return seconds + wall_seconds, reply

    def draw_result(self, started, elapsed_seconds, outcomes):
        return gate.draw_result(started.call, elapsed_seconds, outcomes, self._generator)

    def _start_round(self, started):
        self.rounds.append(started)
        elapsed_seconds, outcomes = self.execute_round(started, self._has_patient)
        result = self.draw_result(started, elapsed_seconds, outcomes)
        sealing_times = collections.Counter()
        for index, worker_index, task in divide_sealing(started.call.scans, result.scans):
            item = result.scans[index]
            result.scans[index] = ScanResult(item.candidates + task.runs, [], [], item.cpu_seconds)
            statistic = started.batches[index].statistic
            sealing_times[worker_index] += self._get_sealing_seconds(statistic, task)
        seconds = result.seconds
        if sealing_times:
            seconds += OVERHEAD_SECONDS + max(sealing_times.values())
        replies = (item for parts in outcomes for item in parts if type(item) is tasks.Computed)
        self.scan_seconds += sum(item.wall_seconds for item in replies)
        self.held_seconds += seconds * started.replica.worker_count
        # A node executes one round at a time.
        name = started.replica.name
        end_time = max(self.now + self.message_seconds, self._free_times[name]) + seconds
        self._free_times[name], time = end_time, end_time + self.message_seconds
        self._schedule(time, self.scheduler.finish_round, started, result, time)
