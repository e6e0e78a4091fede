"""What Mixed adds to Burst: many requests, approvals, costly runs and large results."""

import asyncio
import contextlib
import itertools
import multiprocessing
import random
import time
from collections.abc import Mapping, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from benchmarks.deployment import connect_data_owner, connect_user
from benchmarks.workload import COSTLY, LARGE_RESULT, ApprovedStatistic, PlannedRun
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.model.request_file import MAX_RUNS
from riverbend.protocol.documents import get_owner
from riverbend.system.cores import count_cores

_COMMON_FIELDS = {"purpose": "Benchmark", "epsilon": Decimal("0.1"), "max_rows_per_patient": 1}
LARGE_RESULT_REQUEST = _COMMON_FIELDS | {
    "title": "10,000 groups",
    "sql": "SELECT age, length_of_stay, count(*) AS visits FROM visits GROUP BY ALL",
    "keys": {name: {"min": 0, "max": 99, "step": 1} for name in ("age", "length_of_stay")},
}
COSTLY_REQUEST = _COMMON_FIELDS | {
    "title": "A median over each patient's pairs of visits",
    "sql": """
        SELECT avg(gap) AS mean_gap FROM (
            SELECT a.patient_id, median(abs(a.systolic_bp - b.systolic_bp)) AS gap
            FROM visits a JOIN visits b ON a.patient_id = b.patient_id GROUP BY a.patient_id
        )
    """,
    "bounds": {"gap": [0, 100]},
}
# Each of these is per 500 ordinary runs.
BURST_RUN_COUNT = 500
ACTIVE_REQUEST_COUNT = NEW_REQUEST_COUNT = 300
EXTRA_RUN_COUNTS = {COSTLY: 12, LARGE_RESULT: 30}
# One active request in this many lists every researcher as a collaborator.
LARGE_TEAM_INTERVAL = 10
DATASETS_PER_OTHER_REQUEST = 12
_CONCURRENT_REQUEST_COUNT = 32
_CORES_PER_CLIENT = 6


class MixedTraffic:
    """Integrates request_count requests. They repeat the code of the approved statistics."""

    def __init__(
        self,
        cluster: LocalCluster,
        statistics: Sequence[ApprovedStatistic],
        examples: Mapping[tuple[str, str], dict[str, Any]],
        request_count: int,
        run_count: int,
    ) -> None:
        self._cluster = cluster
        self._scale = run_count / BURST_RUN_COUNT
        self._generator = random.Random(0)
        self._revisions = itertools.count(1)
        self._examples = list(examples.values())
        started_at = time.monotonic()
        self._statistics = {statistic.name: statistic for statistic in statistics}
        self._fields = {name: fields for (_, name), fields in examples.items()}
        self._extra_researchers = dict(zip(EXTRA_RUN_COUNTS, cluster.researchers, strict=False))
        extra_requests = [
            self._build_request(fields, cluster.datasets, cluster.researchers[:2])
            for fields in (COSTLY_REQUEST, LARGE_RESULT_REQUEST)
        ]
        extra_ids = asyncio.run(_integrate_requests(cluster, extra_requests))
        self._extra_ids = dict(zip(EXTRA_RUN_COUNTS, extra_ids, strict=True))
        other_count = request_count - self._scale_count(ACTIVE_REQUEST_COUNT)
        others = self._build_other_requests(other_count)
        # A client compiles each request that it submits or approves.
        count = max(1, count_cores() // _CORES_PER_CLIENT)
        shares = [(cluster.directory, others[index::count]) for index in range(count)]
        with multiprocessing.get_context("spawn").Pool(count) as pool:
            pool.starmap(_integrate_in_process, shares)
        print(f"integrated {other_count} idle requests in {time.monotonic() - started_at:.0f} s")

    def extend_runs(self, runs: Sequence[PlannedRun]) -> list[PlannedRun]:
        """Spread runs over newly integrated requests, and add the costly and the large runs."""
        cluster, generator = self._cluster, self._generator
        runs = generator.sample(runs, len(runs))
        first_runs = runs[: self._scale_count(ACTIVE_REQUEST_COUNT)]
        requests = [
            self._build_request(
                self._fields[run.statistic],
                cluster.datasets,
                self._statistics[run.statistic].researchers
                if index % LARGE_TEAM_INTERVAL
                else cluster.researchers,
            )
            for index, run in enumerate(first_runs)
        ]
        request_ids = {name: [item.request_id] for name, item in self._statistics.items()}
        mixed_runs = []
        new_ids = asyncio.run(_integrate_requests(cluster, requests))
        for run, request_id in itertools.zip_longest(runs, new_ids):
            request_id = request_id or generator.choice(request_ids[run.statistic])
            request_ids[run.statistic].append(request_id)
            mixed_runs.append(replace(run, request_id=request_id))
        for category, count in EXTRA_RUN_COUNTS.items():
            mixed_runs += [
                replace(
                    run,
                    researcher=self._extra_researchers[category],
                    statistic=category,
                    category=category,
                    request_id=self._extra_ids[category],
                    parameters={},
                    is_ordinary=False,
                )
                for run in generator.sample(runs, self._scale_count(count))
            ]
        return sorted(mixed_runs, key=lambda run: run.offset_seconds)

    def approve_new_requests(self, start_time: float) -> None:
        """From the Unix time start_time, submit and approve requests whose code is new."""
        requests = self._build_other_requests(self._scale_count(NEW_REQUEST_COUNT))
        for fields in requests:
            fields["sql"] += f"\n-- {fields['revision']}"
        time.sleep(max(0, start_time - time.time()))
        asyncio.run(_integrate_requests(self._cluster, requests))
        print(f"approved {len(requests)} requests within {time.time() - start_time:.1f} s")

    def _scale_count(self, count: int) -> int:
        return max(1, round(count * self._scale))

    def _build_request(
        self, fields: dict[str, Any], datasets: Sequence[str], researchers: Sequence[str]
    ) -> dict[str, Any]:
        return fields | {
            "datasets": datasets,
            "collaborators": [name for name in researchers if name != self._cluster.researchers[0]],
            "max_runs": MAX_RUNS,
            "revision": next(self._revisions),
        }

    def _build_other_requests(self, count: int) -> list[dict[str, Any]]:
        datasets = self._cluster.datasets
        dataset_count = min(DATASETS_PER_OTHER_REQUEST, len(datasets))
        return [
            self._build_request(fields, self._generator.sample(datasets, dataset_count), [])
            for fields in self._generator.choices(self._examples, k=count)
        ]


def _integrate_in_process(directory: Path, requests: Sequence[dict[str, Any]]) -> None:
    asyncio.run(_integrate_requests(LocalCluster(directory), requests))


async def _integrate_requests(
    cluster: LocalCluster, requests: Sequence[dict[str, Any]]
) -> list[str]:
    semaphore = asyncio.Semaphore(_CONCURRENT_REQUEST_COUNT)

    async def integrate_request(fields: dict[str, Any]) -> str:
        async with semaphore:
            request_id = (await author.submit_request(fields)).id
            clients = [owners[get_owner(dataset)] for dataset in fields["datasets"]]
            await asyncio.gather(*(client.approve_request(request_id) for client in clients))
        return request_id

    async with contextlib.AsyncExitStack() as stack:
        author = await stack.enter_async_context(connect_user(cluster, cluster.researchers[0]))
        owners = {
            hospital: await stack.enter_async_context(connect_data_owner(cluster, hospital))
            for hospital in cluster.hospitals
        }
        return await asyncio.gather(*map(integrate_request, requests))
