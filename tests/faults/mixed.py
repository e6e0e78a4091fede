"""The benchmark's Mixed as a recorded workload, under default budgets and escrow allowances."""

import asyncio
import collections
import itertools
import secrets
import time
from decimal import Decimal

from msgspec.structs import replace

from benchmarks import mixed
from benchmarks.workload import COSTLY, LARGE_RESULT
from riverbend.deploy.provisioning import ClusterSettings
from tests.faults.burst_process import IntegrateRequests
from tests.faults.bursts import BurstWorkload

_BUDGET = Decimal(ClusterSettings().budget)
# What the bursts of a soak ask of the busiest dataset, and the steady load of any dataset at most.
_BURST_DEMAND, _STEADY_DEMAND = _BUDGET * Decimal("1.5"), _BUDGET / 10
_MIN_EPSILON = Decimal("0.00001")
_RUN_PROCESSES_PER_APPROVAL_PROCESS = 3


def compute_steady_epsilon(run_count):
    return max(_MIN_EPSILON, (_STEADY_DEMAND / Decimal(run_count)).quantize(_MIN_EPSILON))


class MixedWorkload(BurstWorkload):
    """One burst of the benchmark would exhaust a default budget, so epsilons are scaled.

    The cumulative demand grows with the square of the elapsed time. So late bursts contend for the
    escrow allowance, and no budget is exhausted within three quarters of the soak.
    """

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._policy_kinds = dict.fromkeys(self.datasets)
        self._active_request_ids = collections.defaultdict(list)
        self._approval_task = None
        self._demand = Decimal(0)

    def _scale_count(self, count):
        return max(1, round(count * self._options.run_count / mixed.BURST_RUN_COUNT))

    async def prepare_bursts(self):
        """Also integrate the active, costly, large and idle requests."""
        await self._start_statistics()
        process_count = max(1, self._options.process_count // _RUN_PROCESSES_PER_APPROVAL_PROCESS)
        self._approval_processes = await self._start_processes(process_count)
        researchers = self.recorder.researchers
        teams = {statistic.name: statistic.researchers for statistic in self._statistics}
        runs = super()._plan_runs(self._traffic, 0)
        names = [run.statistic for run in runs[: self._scale_count(mixed.ACTIVE_REQUEST_COUNT)]]
        sources = [
            self._build_example_source(
                self._examples[name],
                teams[name] if index % mixed.LARGE_TEAM_INTERVAL else researchers,
                self.author,
            )
            for index, name in enumerate(names)
        ]
        names += [COSTLY, LARGE_RESULT]
        sources += [
            self._build_example_source(fields, researchers[:2], self.author)
            for fields in (mixed.COSTLY_REQUEST, mixed.LARGE_RESULT_REQUEST)
        ]
        for name, request_id in zip(names, await self._integrate_requests(sources), strict=True):
            self._active_request_ids[name].append(request_id)
            self.burst_request_ids.add(request_id)
            self._authors[request_id] = self.author
        idle_count = max(0, self._options.request_count - len(sources))
        await self._integrate_requests(self._build_idle_sources(idle_count))

    def _build_example_source(self, *arguments):
        return super()._build_example_source(*arguments) | {"epsilon": _BUDGET}

    def _build_idle_sources(self, count):
        dataset_count = min(mixed.DATASETS_PER_OTHER_REQUEST, len(self.datasets))
        return [
            self._build_example_source(fields, [], self.author)
            | {"datasets": self.random.sample(self.datasets, dataset_count)}
            for fields in self.random.choices(list(self._examples.values()), k=count)
        ]

    async def _integrate_requests(self, sources):
        """Return the requests' ids, in the order of sources."""
        processes, request_ids = self._approval_processes, [""] * len(sources)

        async def integrate_share(index, process):
            share = slice(index, None, len(processes))
            request_ids[share] = await process.run_job(IntegrateRequests(sources[share]))

        await asyncio.gather(*itertools.starmap(integrate_share, enumerate(processes)))
        return request_ids

    async def _approve_new_requests(self, start_time):
        sources = self._build_idle_sources(self._scale_count(mixed.NEW_REQUEST_COUNT))
        for source in sources:
            source["sql"] += f"\n-- {secrets.token_hex(8)}"
        await self._sleep_into_burst(start_time, 0)
        await self._integrate_requests(sources)

    async def schedule_bursts(self, duration_seconds):
        start_time = time.monotonic()
        async for index in super().schedule_bursts(duration_seconds):
            elapsed_seconds = time.monotonic() + self._options.interval_seconds - start_time
            self._progress = Decimal(min(1, elapsed_seconds / duration_seconds))
            yield index

    def start_burst(self, index, is_final=False):
        """Also approve new requests, unless those of an earlier burst are still outstanding."""
        start_time = super().start_burst(index, is_final)
        if not self._approval_task or self._approval_task.done():
            self._approval_task = self.start_task(self._approve_new_requests(start_time))
        return start_time

    def _plan_runs(self, traffic, index):
        runs = super()._plan_runs(traffic, index)
        request_ids = {
            item.name: itertools.cycle([*self._active_request_ids[item.name], item.request_id])
            for item in self._statistics
        }
        runs = [replace(run, request_id=next(request_ids[run.statistic])) for run in runs]
        extra_researchers = zip(mixed.EXTRA_RUN_COUNTS, self.recorder.researchers, strict=False)
        runs += [
            replace(
                run,
                researcher=researcher,
                request_id=self._active_request_ids[name][0],
                parameters={},
                is_ordinary=False,
            )
            for name, researcher in extra_researchers
            for run in self.random.sample(runs, self._scale_count(mixed.EXTRA_RUN_COUNTS[name]))
        ]
        demand = max(sum(run.epsilon for run in runs if d in run.datasets) for d in self.datasets)
        previous_demand, self._demand = self._demand, _BURST_DEMAND * self._progress**2
        factor = (self._demand - previous_demand) / demand
        return [
            replace(run, epsilon=max(_MIN_EPSILON, (run.epsilon * factor).quantize(_MIN_EPSILON)))
            for run in runs
        ]

    def _prepare_budgets(self, demands):
        """No policy changes while faults are injected."""

    async def _revoke_statistic(self, run, start_time):
        request_ids = self._active_request_ids[run.statistic]
        request_ids[:] = [item for item in request_ids if item != run.request_id]
        await super()._revoke_statistic(run, start_time)

    async def _start_final_burst(self):
        """Raise every budget first, since an owner that can only decline could hide a stall."""
        await self._raise_all_budgets()
        self._demand = Decimal(0)
        await super()._start_final_burst()
