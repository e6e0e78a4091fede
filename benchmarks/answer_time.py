"""Whether a researcher's waits tell apart two hospitals that differ by one large patient.

An AUC is the share of pairs of waits in which the hospital with the patient was slower. 0.5 means
that the waits reveal nothing, and 0 or 1 that one wait suffices. Each trial has its own statistic.

The same trials first run on a control cluster, whose hospitals reply when their scans end. An
observation that cannot find the patient there is inconclusive. Two hospitals of one cluster can
have a fixed offset of tens of milliseconds, so a difference counts only if new clusters repeat it.
"""

import argparse
import asyncio
import itertools
import math
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import pyarrow
import pyarrow.parquet

from benchmarks.deployment import approve_requests, connect_user
from benchmarks.options import parse_count
from riverbend.client.asynchronous import AsyncClient
from riverbend.deploy.local.cluster import LocalCluster, create_temporary_cluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema

_PAIR_SQL = """
    SELECT count(*) FROM (
        SELECT a.patient_id, {}(abs(a.age - b.age)) AS gap
        FROM visits a JOIN visits b ON a.patient_id = b.patient_id
        WHERE a.diagnosis_code = 'U99.9' AND b.diagnosis_code = 'U99.9' GROUP BY a.patient_id
    ) WHERE gap > {}
"""
_LINEAR_SQL = """
    SELECT count(*) FROM (
        SELECT {}(total_cost) AS cost FROM visits WHERE diagnosis_code = 'U99.9' GROUP BY patient_id
    ) WHERE cost > {}
"""
_PROBE_SQL = "SELECT count(*) FROM visits WHERE visit_type = 'emergency'"
_QUEUED_COPY_COUNT = 6
# An AUC differs from 0.5 if it is this many standard errors away, which 0.3% are by chance.
_MIN_ERROR_COUNT = 3
_CONTROL_PATCH = """
import sys

if "riverbend.owner" in sys.orig_argv:
    from riverbend.owner.compute.rounds import gate

    gate.draw_overrun = lambda seconds, *_: (seconds, None)
"""


class _Comparison(NamedTuple):
    """The waits of each trial."""

    without_patient: tuple[float, ...]
    with_patient: tuple[float, ...]

    def compute_auc(self) -> float:
        pairs = itertools.product(self.without_patient, self.with_patient)
        return statistics.mean((a < b) + (a == b) / 2 for a, b in pairs)

    def compute_error(self) -> float:
        """Return the standard error of the AUC of two equal distributions."""
        return math.sqrt((2 * len(self.with_patient) + 1) / 12) / len(self.with_patient)

    def is_distinct(self) -> bool:
        return abs(self.compute_auc() - 0.5) >= _MIN_ERROR_COUNT * self.compute_error()

    def describe_waits(self) -> str:
        first, second = (statistics.median(waits) * 1000 for waits in self)
        auc = f"{self.compute_auc():.2f} ± {self.compute_error():.2f}"
        return f"median {first:.0f} ms without the patient, {second:.0f} ms with her; AUC {auc}"


def _write_datasets(
    directory: Path, row_count: int, patient_row_count: int, patient_count: int
) -> list[str]:
    table = pyarrow.Table.from_batches(generate_batches(load_default_schema(), row_count, seed=0))
    rows = table.slice(0, patient_row_count).to_pylist()
    patients = []
    for number in range(2**40, 2**40 + patient_count * len(rows), len(rows)):
        fields = {"patient_id": number, "diagnosis_code": "U99.9"}
        own_rows = [row | fields | {"visit_id": number + index} for index, row in enumerate(rows)]
        patients.append(pyarrow.Table.from_pylist(own_rows, table.schema))
    paths = [str(directory / name) for name in ("without.parquet", "with.parquet")]
    pyarrow.parquet.write_table(table, paths[0])
    pyarrow.parquet.write_table(pyarrow.concat_tables([table, *patients]), paths[1])
    return paths


async def _measure_wait(
    client: AsyncClient, request_id: str, dataset: str, deadline_seconds: float = 300
) -> float:
    """Return a run's wait, or its deadline if the hospital is excluded."""
    started_at = time.monotonic()
    run = await client.submit_run(request_id, datasets=[dataset], deadline_seconds=deadline_seconds)
    result = await client.wait_for_result(run.id)
    return time.monotonic() - started_at if result.contributors else deadline_seconds


async def _compare_hospitals(
    cluster: LocalCluster, trial_queries: list[str]
) -> dict[str, _Comparison]:
    fields = {"title": "Wait", "purpose": "Benchmark", "max_rows_per_patient": 1}
    requests = {
        ("", sql): fields | {"sql": sql, "epsilon": Decimal("1e-6")}
        for sql in (*trial_queries, _PROBE_SQL)
    }
    *trial_ids, probe_id = (item.request_id for item in await approve_requests(cluster, requests))

    async def measure_probe(request_id: str, dataset: str) -> float:
        runs = await asyncio.gather(
            *(
                client.submit_run(request_id, datasets=[dataset], deadline_seconds=300)
                for _ in range(_QUEUED_COPY_COUNT)
            )
        )
        seconds = await _measure_wait(client, probe_id, dataset)
        await asyncio.gather(*(client.wait_for_result(run.id) for run in runs))
        return seconds

    async def compare_waits(observe: Callable[[str, str], Awaitable[float]]) -> _Comparison:
        trials = []
        for index, request_id in enumerate(trial_ids):
            # The hospital that is asked first alternates.
            step = 1 if index % 2 else -1
            waits = (observe(request_id, dataset) for dataset in cluster.datasets[::step])
            trials.append((await asyncio.gather(*waits))[::step])
        return _Comparison(*zip(*trials[1:], strict=True))

    async with connect_user(cluster, "rika") as client:
        # A first run also compiles its plan and loads its arrays.
        await compare_waits(partial(_measure_wait, client))
        waits = await compare_waits(partial(_measure_wait, client))
        # The deadline lies between the two hospitals' usual waits.
        seconds = statistics.mean(map(statistics.median, waits))
        deadlines = await compare_waits(partial(_measure_wait, client, deadline_seconds=seconds))
        return {"wait": waits, "deadline": deadlines, "probe": await compare_waits(measure_probe)}


def _compare_in_new_cluster(paths: list[str], queries: list[str]) -> dict[str, _Comparison]:
    settings = ClusterSettings(hospital_count=2, researcher_count=0, data_files=paths)
    with create_temporary_cluster(settings) as cluster, cluster.run():
        return asyncio.run(_compare_hospitals(cluster, queries))


def _report_verdicts(controls: dict[str, _Comparison], results: dict[str, _Comparison]) -> bool:
    """Print each observation, and tell whether one is conclusive and none differs."""
    verdicts = set()
    for name, result in results.items():
        verdict = "hidden" if controls[name].is_distinct() else "inconclusive"
        verdicts.add(verdict := "DIFFERENT" if result.is_distinct() else verdict)
        print(f"{name}: {verdict}; {result.describe_waits()}")
        print(f"  control: {controls[name].describe_waits()}")
    return "hidden" in verdicts and "DIFFERENT" not in verdicts


def main() -> None:
    """Run the benchmark."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.answer_time", description=__doc__)
    parser.add_argument("--rows", type=parse_count, default=200_000)
    parser.add_argument("--patient-rows", type=parse_count, default=1500)
    parser.add_argument(
        "--patients",
        type=parse_count,
        default=1,
        help="add a group; on a busy machine, the control needs about 20",
    )
    parser.add_argument("--function", choices=("avg", "median"), default="avg")
    parser.add_argument("--trials", type=parse_count, default=20)
    parser.add_argument("--linear", action="store_true", help="aggregate visits instead of pairs")
    arguments = parser.parse_args()
    template = _LINEAR_SQL if arguments.linear else _PAIR_SQL
    queries = [template.format(arguments.function, index) for index in range(arguments.trials + 1)]
    with tempfile.TemporaryDirectory() as directory:
        paths = _write_datasets(
            Path(directory), arguments.rows, arguments.patient_rows, arguments.patients
        )
        Path(directory, "sitecustomize.py").write_text(_CONTROL_PATCH)
        search_path = os.pathsep.join(filter(None, [directory, os.environ.get("PYTHONPATH")]))
        with mock.patch.dict(os.environ, PYTHONPATH=search_path):
            controls = _compare_in_new_cluster(paths, queries)
        results = _compare_in_new_cluster(paths, queries)
    sys.exit(not _report_verdicts(controls, results))


if __name__ == "__main__":
    main()
