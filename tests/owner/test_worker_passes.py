"""A real worker that gets several scans in one message."""

import asyncio
import os
from types import SimpleNamespace

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.worker_scans import CompiledScan, execute_pass
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import decode
from riverbend.storage.tiles.heavy_region import HeavyCapacity
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError
from tests.engine.compiled.harness import compile_here
from tests.engine.compiled.test_executor import SEARCH_SQL
from tests.owner.test_workers import DATASET, Study, merge_tasks
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql

# A saturated test machine may not start the compiler within the usual timeout.
PATCH = """
import sys

if "riverbend.owner.compute.worker" in sys.orig_argv:
    from riverbend.owner.compute import compiled_plans

    compiled_plans.COMPILER_TIMEOUT_SECONDS = 25
"""


def test_each_scan_of_a_pass_has_its_own_outcome(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(PATCH)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    study = Study(tmp_path / "cluster")
    sql = "SELECT {}, count(*) FROM visits GROUP BY 1"
    duckdb_tasks = [study.build_task(sql=sql.format(name)) for name in ("sex", "visit_type")]
    duckdb_tasks = [replace(task, omits_candidates=True) for task in duckdb_tasks]

    async def select_compiled_groups(workers, task):
        request_id = decode(task.runs[0].payload, RunDocument).request_id
        plan = tasks.PlanStatistic(request_id, DATASET, task.snapshot_id)
        groups = tuple((await study.run_task(workers, plan)).array_groups)
        assert groups != task.array_groups
        return replace(task, array_groups=groups)

    async def check():
        async with study.run_workers(1) as workers:
            expected = [(await study.run_task(workers, x)).exact_values for x in duckdb_tasks]
            first, second = [await select_compiled_groups(workers, x) for x in duckdb_tasks]
            scans = [
                replace(first, runs=[replace(first.runs[0], signature=bytes(64))]),
                merge_tasks(first, second),
                replace(first, patient_seconds=1e-7),
                replace(first, max_cpu_seconds=0),
                replace(second, timeout_seconds=0),
                first,
                duckdb_tasks[0],
                second,
            ]
            replies = workers.call_held_workers([(0, scan) for scan in scans])
            forged, mixed, slow, *bodies = await asyncio.gather(*replies, return_exceptions=True)
        assert isinstance(forged, PermissionDeniedError)
        assert isinstance(mixed, InvalidRequestError)
        assert isinstance(slow, tasks.NotCompiledError)
        values = [first.decode_reply(body).exact_values for body in bodies]
        assert values == [b"", b"", expected[0], *expected]

    asyncio.run(check())


def test_a_worker_pads_the_heavy_tiles(tmp_path):
    snapshot = write_rows(generate_rows(0), tmp_path)
    statistic = compile_here(compile_sql(SEARCH_SQL), {}, snapshot)
    capacity = HeavyCapacity(0, 0)
    task = SimpleNamespace(part_index=0, part_count=1, max_cpu_seconds=60, timeout_seconds=600)
    [outcome] = execute_pass([CompiledScan(statistic, task, [{}])])
    assert outcome.values and outcome.cpu_seconds >= statistic.count_heavy_seconds(capacity) > 0.005
