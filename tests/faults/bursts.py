"""The benchmark's bursts as a recorded workload, with revocations and policy changes among them."""

import asyncio
import collections
import functools
import itertools
import secrets
import time
import tomllib
import zlib
from decimal import Decimal

import msgspec

from benchmarks.workload import ApprovedStatistic, Traffic, find_request_files, plan_burst
from riverbend.model.epsilon import to_decimal
from riverbend.model.request_file import load_request_draft
from tests.faults import history
from tests.faults.burst_process import (
    BurstProcess,
    ExecuteRuns,
    ReadResults,
    RecordExport,
    RecordLedger,
)
from tests.faults.workload import (
    MAX_RUNS,
    Workload,
    build_run_plan,
    retry_call,
    vary_min_contributors,
)

# Shorter than most faults, so that owners are excluded and their holds voided.
SHORT_DEADLINE_SECONDS = 3
# Faults and revocations land within this long after a burst's start.
ACTIVE_SECONDS = 2.5
_BURSTS_PER_SHORT_DEADLINE = 5
_BURSTS_PER_REVOCATION = 2
_MAX_OPEN_BURST_COUNT = 4
# The time in which the processes load their profiles, and budgets are raised.
_PREPARATION_SECONDS = 1.0
_REQUEST_READ_COUNT = 5
_AMPLE_EPSILON = Decimal(100)
# A small window's budget covers the open bursts, and this many runs of the steady load.
_STEADY_RUN_COUNT = 100
# By a dataset's rank in size. All others have ample budgets and the default escrow allowance.
_POLICY_KINDS = {1: "scarce", 2: "small_escrow", 4: "no_escrow", 5: "capped", 7: "small_escrow"}


class BurstOptions(msgspec.Struct, frozen=True, kw_only=True):
    """row_counts, in the order of the datasets, are the weights with which runs choose them."""

    row_counts: list[int]
    run_count: int
    interval_seconds: float
    process_count: int
    # The integrated requests of Mixed, or 0 for Burst.
    request_count: int = 0


def has_short_deadline(burst_index):
    return burst_index % _BURSTS_PER_SHORT_DEADLINE == 3


class BurstWorkload(Workload):
    """Call prepare_bursts, and then start_burst for each index of schedule_bursts."""

    def __init__(self, options, recorder, datasets, epsilon, deadline_seconds, seed):
        super().__init__(recorder, datasets, epsilon, deadline_seconds, seed)
        self._options = options
        self._traffic = Traffic(run_count=options.run_count, seed=seed)
        self.row_counts = dict(zip(datasets, options.row_counts, strict=True))
        by_size = sorted(datasets, key=self.row_counts.get, reverse=True)
        self._policy_kinds = {name: _POLICY_KINDS.get(rank) for rank, name in enumerate(by_size)}
        self._paths = find_request_files(["*"])
        self._examples = {
            path.stem: tomllib.loads(path.read_text(), parse_float=Decimal) for path in self._paths
        }
        self._statistics = [None] * len(self._paths)
        self._all_processes, self._burst_tasks, self._budget_tasks = [], [], {}
        self._run_ids, self.burst_request_ids = collections.defaultdict(set), set()

    async def prepare_bursts(self):
        """Start the processes, and integrate every statistic on every dataset."""
        await self._raise_all_budgets()
        await self._start_statistics()

    async def _raise_all_budgets(self):
        await asyncio.gather(*(self._raise_budget(name, Decimal(0)) for name in self.datasets))

    async def _start_processes(self, count):
        arguments = (self.recorder.profiles, self.recorder.writer.path)
        processes = await asyncio.gather(*(BurstProcess.start(*arguments) for _ in range(count)))
        self._all_processes += processes
        return processes

    async def _start_statistics(self):
        self._processes = await self._start_processes(self._options.process_count)
        for index in range(len(self._paths)):
            await self._integrate_statistic(index)

    def _build_example_source(self, fields, team, author):
        return fields | {
            "title": f"Example {secrets.token_hex(8)}",
            "datasets": self.datasets,
            "collaborators": [name for name in team if name != author],
            "max_runs": MAX_RUNS,
        }

    async def _integrate_statistic(self, index):
        """Each researcher belongs to the team of one statistic, as in the benchmark."""
        path, researchers = self._paths[index], self.recorder.researchers
        team = researchers[index % len(researchers) :: len(self._paths)]
        source = self._build_example_source(self._examples[path.stem], team, team[0])
        request_id = await self.submit_request(source, team[0])
        await self.approve_request(request_id, self.datasets)
        self.burst_request_ids.add(request_id)
        parameters = load_request_draft(source).statistic.parameters
        self._statistics[index] = ApprovedStatistic(
            path.stem, path.parent.name, request_id, team, parameters
        )

    async def schedule_bursts(self, duration_seconds):
        """Yield each burst's index when it is due, and earlier bursts leave room for it."""
        end_time = time.monotonic() + duration_seconds
        for index in itertools.count():
            if index >= _MAX_OPEN_BURST_COUNT:
                timeout = max(0, end_time - time.monotonic())
                await asyncio.wait([self._burst_tasks[-_MAX_OPEN_BURST_COUNT]], timeout=timeout)
            if time.monotonic() >= end_time:
                return
            next_time = time.monotonic() + self._options.interval_seconds
            yield index
            await asyncio.sleep(max(0, min(next_time, end_time) - time.monotonic()))
            # A timer can expire up to a millisecond early.
            if next_time >= end_time:
                return

    def start_burst(self, index, is_final=False):
        """Return the monotonic time at which the burst starts."""
        traffic = self._traffic
        if has_short_deadline(index):
            traffic = msgspec.structs.replace(traffic, deadline_seconds=SHORT_DEADLINE_SECONDS)
        planned_runs = self._plan_runs(traffic, index)
        start_time = time.monotonic() + _PREPARATION_SECONDS
        names = ("researcher", "request_id", "datasets", "epsilon", "parameters")
        shares, demands = collections.defaultdict(list), collections.defaultdict(Decimal)
        for planned in planned_runs:
            fields = {name: getattr(planned, name) for name in names}
            run = build_run_plan(deadline_seconds=planned.deadline_seconds, **fields)
            run = vary_min_contributors(run)
            process = self._processes[zlib.crc32(run.id.encode()) % len(self._processes)]
            shares[process].append((start_time + planned.offset_seconds, run))
            for dataset in run.datasets:
                self._run_ids[dataset].add(run.id)
                demands[dataset] += run.epsilon
        run_ids = [run.id for share in shares.values() for _, run in share]
        burst = history.Burst(started_at=start_time, run_ids=run_ids, is_final=is_final)
        self.recorder.writer.append(burst)
        self._burst_tasks.append(self.start_task(self._execute_shares(shares)))
        self._prepare_budgets(demands)
        for run in self.random.sample(planned_runs, min(_REQUEST_READ_COUNT, len(planned_runs))):
            self.start_task(self._read_request_in_burst(run.request_id, start_time))
        if index % _BURSTS_PER_REVOCATION:
            run = self.random.choice([run for run in planned_runs if run.is_ordinary])
            self.start_task(self._revoke_statistic(run, start_time))
        return start_time

    def _plan_runs(self, traffic, index):
        return plan_burst(traffic, self._statistics, self.row_counts, index)

    def _prepare_budgets(self, demands):
        for dataset, demand in demands.items():
            if dataset not in self._budget_tasks or self._budget_tasks[dataset].done():
                self._budget_tasks[dataset] = self.start_task(self._raise_budget(dataset, demand))

    async def _start_final_burst(self):
        self.start_burst(0, is_final=True)

    async def run_final_burst(self, timeout_seconds):
        """Repeat the first burst after all others. If one stalls, finish reports it."""
        if not (await asyncio.wait(self._burst_tasks, timeout=timeout_seconds))[1]:
            await self._start_final_burst()
            await asyncio.wait(self._burst_tasks, timeout=timeout_seconds)

    async def _execute_shares(self, shares):
        await asyncio.gather(*(item.run_job(ExecuteRuns(runs)) for item, runs in shares.items()))

    async def _sleep_into_burst(self, start_time, maximum_seconds):
        await asyncio.sleep(start_time + self.random.uniform(0, maximum_seconds) - time.monotonic())

    async def _read_request_in_burst(self, request_id, start_time):
        await self._sleep_into_burst(start_time, ACTIVE_SECONDS)
        await self.read_request(request_id)

    async def _revoke_statistic(self, run, start_time):
        """Revoke one dataset of run's request, and give later bursts a new request."""
        await self._sleep_into_burst(start_time, self._traffic.window_seconds)
        await self.decide_request(run.request_id, "revoke", self.random.choice(run.datasets))
        await self._integrate_statistic([path.stem for path in self._paths].index(run.statistic))

    async def _raise_budget(self, dataset, demand):
        """Set dataset's policy for a burst that would spend demand."""
        read = await retry_call(functools.partial(self.recorder.read_budget, dataset))
        if not (budget := read.view):
            return
        spent, kind = to_decimal(budget.spent), self._policy_kinds[dataset]
        if not kind and to_decimal(budget.limit) - spent > _AMPLE_EPSILON / 2:
            return
        policy = {
            "no_escrow": {"escrow_allowance": 0},
            "small_escrow": {"escrow_allowance": round(demand / 4, 4)},
            "capped": {
                "request_cap": round((spent + demand) / 10, 4),
                "researcher_cap": round((spent + demand) / 50, 4),
            },
        }.get(kind, {})
        limit = spent + (round(demand * 4 / 5, 4) if kind == "scarce" else _AMPLE_EPSILON)
        if kind in ("no_escrow", "small_escrow"):
            # The window is at least a hundredth of the budget, so an ample one would never fill.
            demand = demand or self._options.run_count * self._traffic.max_epsilon
            limit = spent + to_decimal(read.reserved) + self.epsilon * _STEADY_RUN_COUNT
            limit += _MAX_OPEN_BURST_COUNT * demand
        await self.recorder.set_budget(dataset, max(limit, self.epsilon), **policy)

    async def _read_everything_again(self):
        await self.wait_for_tasks()
        jobs = [process.run_job(ReadResults()) for process in self._processes]
        await asyncio.gather(super()._read_everything_again(), *jobs)

    async def _record_ledgers(self):
        background_ids = {run.id for run in self.runs}
        by_size = sorted(self.datasets, key=self.row_counts.get, reverse=True)
        for jobs in (
            [RecordLedger(name, self._run_ids[name] | background_ids) for name in by_size],
            [RecordExport(name) for name in by_size],
        ):
            await asyncio.gather(*map(BurstProcess.run_job, itertools.cycle(self._processes), jobs))

    async def cancel_tasks(self):
        await super().cancel_tasks()
        await asyncio.gather(*(process.stop() for process in self._all_processes))
