"""A worker's memory, compilation time and engine errors, mostly with real worker processes."""

import asyncio
import multiprocessing
import resource
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.memory import compute_min_memory_bytes
from riverbend.owner.compute import supervisor, tasks
from riverbend.owner.compute.deadlines import DeadlineError
from riverbend.owner.compute.memory_shares import (
    MAX_WORKER_BYTES,
    choose_worker_count,
    divide_available_memory,
    divide_memory,
)
from riverbend.protocol.envelope import read_omitted_count
from riverbend.storage.snapshot import open_snapshot
from riverbend.system.memory_limits import read_available_bytes, read_memory_bytes
from tests.owner.test_queued_runs import start_run
from tests.owner.test_workers import study as study
from tests.privacy.test_large_patients import PAIR_SQL, compile_plan
from tests.privacy.test_stored_row_limits import COSTLY_SQL, write_patients
from tests.simulation.hospital_model import HospitalModel, create_statistic

GIB = 2**30
MEDIAN_SQL = PAIR_SQL.format("median")
DUCKDB_ERROR_PATCH = """
from riverbend.engine.reference.executor import ReferenceStatistic

def execute_or_raise(self, parameters, patients, execute=ReferenceStatistic.execute_patients):
    if len(patients) > 20:
        raise ValueError
    return execute(self, parameters, patients)

ReferenceStatistic.execute_patients = execute_or_raise
"""


def patch_workers(monkeypatch, directory, source):
    (directory / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(directory))


def compute_values(study, task):
    async def run_worker():
        async with study.run_workers(1) as workers:
            return await study.compute_values(workers, task)

    return asyncio.run(run_worker())


@pytest.mark.parametrize("limit", ["machine", "RLIMIT_DATA", "RLIMIT_AS"])
def test_plan_that_may_not_fit_is_refused_without_a_large_patient(
    study, monkeypatch, tmp_path, limit
):
    if limit == "machine":
        monkeypatch.setattr(supervisor, "read_memory_bytes", lambda: GIB)
    else:
        byte_count = 2 * GIB if limit == "RLIMIT_AS" else GIB
        source = f"import resource; resource.setrlimit(resource.{limit}, ({byte_count},) * 2)"
        patch_workers(monkeypatch, tmp_path, source)
    assert compute_values(study, study.build_task())
    with pytest.raises(tasks.ExecutionError, match=r"the plan may need [\d,]+ MiB"):
        compute_values(study, study.build_task(sql=MEDIAN_SQL))


def test_plan_is_refused_only_while_other_programs_hold_its_memory(study, monkeypatch):
    monkeypatch.setattr(supervisor, "read_memory_bytes", lambda: 16 * GIB)
    monkeypatch.setattr(supervisor, "read_available_bytes", read := Mock(return_value=15 * GIB))
    monkeypatch.setattr(supervisor, "MEASUREMENT_SECONDS", 0)
    small_task, large_task = study.build_task(), study.build_task(sql=MEDIAN_SQL)

    async def run_worker():
        async with study.run_workers(1) as workers:
            expected = await study.compute_values(workers, large_task)
            read.return_value = GIB
            assert await study.compute_values(workers, small_task)
            with pytest.raises(tasks.ExecutionError, match="stop other programs"):
                await study.compute_values(workers, large_task)
            read.return_value = 15 * GIB
            assert await study.compute_values(workers, large_task) == expected != []

    asyncio.run(run_worker())


@pytest.mark.parametrize("available_bytes", [0, GIB, 10 * GIB])
def test_full_machine_leaves_every_worker_enough_for_an_ordinary_plan(available_bytes):
    shares = divide_available_memory(128 * GIB, available_bytes, 32)
    assert min(shares) == 384 << 20
    assert shares[0] == min(max(available_bytes, 384 << 20), MAX_WORKER_BYTES)
    assert sum(share for share in shares if share > 384 << 20) <= available_bytes


def test_memory_that_the_workers_hold_counts_as_available(tmp_path):
    assert read_available_bytes([7], tmp_path) == float("inf")
    (tmp_path / "proc/7").mkdir(parents=True)
    (tmp_path / "proc/meminfo").write_text("MemFree: 1 kB\nMemAvailable:  20 kB\nHugePages_Free: 0")
    (tmp_path / "proc/7/statm").write_text("900 50 20 1 0 60 0")
    assert read_available_bytes([7, 8], tmp_path) == 20 * 1024 + 30 * resource.getpagesize()


def scan_with_min_memory(sql, directory):
    plan, snapshot = compile_plan(sql), open_snapshot(directory)
    statistic = prepare_statistic(plan, snapshot)
    snapshot.get_tile_set(0, statistic.layouts[-1])
    min_bytes = compute_min_memory_bytes(max(plan.table_bytes, statistic.scratch_bytes))
    used_bytes = int(Path("/proc/self/statm").read_text().split()[5]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_DATA, (used_bytes + min_bytes - GIB // 8,) * 2)
    return statistic.execute({}).tolist()


@pytest.mark.parametrize(
    ("sql", "row_counts"),
    [(MEDIAN_SQL, [1, 1500, 100_000]), (COSTLY_SQL, [8192] * 40)],
    ids=["pairs", "functions"],
)
def test_accepted_plan_fits_with_the_largest_patients(tmp_path, sql, row_counts):
    snapshot = write_patients(tmp_path, row_counts)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        values = pool.apply_async(scan_with_min_memory, [sql, snapshot.directory]).get(120)
    assert values == prepare_statistic(compile_plan(sql), snapshot).execute({}).tolist()


@pytest.mark.parametrize("worker_count", [1, 2, 8, 64])
@pytest.mark.parametrize("gibibytes", [1, 4, 32, 64, 1024])
def test_shares_fit_the_memory_together(gibibytes, worker_count):
    shares = divide_memory(gibibytes * GIB, worker_count)
    assert len(shares) == worker_count and sum(shares) < gibibytes * GIB
    # 64 workers take 24 GiB for ordinary plans.
    assert (shares[0] == MAX_WORKER_BYTES) == (gibibytes >= (64 if worker_count == 64 else 32))


@pytest.mark.parametrize("core_count", [1, 2, 8, 64])
def test_more_memory_gives_neither_fewer_workers_nor_fewer_plans(core_count):
    sizes = range(GIB // 2, 80 * GIB, GIB // 20)
    counts = [choose_worker_count(size, core_count) for size in sizes]
    shares = [min(divide_memory(*pair)[0], 6 * GIB) for pair in zip(sizes, counts, strict=True)]
    # The second worker, at 2 GiB, takes its 384 MiB from the first.
    shares = shares[sizes.index(next(size for size in sizes if size >= 2 * GIB)) :]
    assert counts == sorted(counts) and shares == sorted(shares) and counts[-1] == core_count


def test_plan_runs_only_on_the_workers_that_have_its_memory():
    hospital, statistic = HospitalModel(worker_count=4), create_statistic(min_memory_bytes=2 * GIB)
    hospital.set_replicas("abc", divide_memory(8 * GIB, 4))
    works = [hospital.submit_run(statistic, 0.1) for _ in range(100)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30
    assert {part.worker.worker_index for part in hospital.list_parts()} == {0}


@pytest.mark.parametrize("large_worker_count", [0, 1])
def test_shrunken_shares_fail_a_run_only_if_no_worker_has_its_memory(large_worker_count):
    hospital, statistic = HospitalModel(worker_count=4), create_statistic(min_memory_bytes=2 * GIB)
    hospital.set_replicas("abc", divide_memory(128 * GIB, 4))
    hospital.low_memory_workers = {
        worker for worker in hospital.workers if worker.worker_index >= large_worker_count
    }
    works = [hospital.submit_run(statistic, 0.1) for _ in range(40)]
    hospital.run_for(30)
    outcomes = [hospital.releases[work][1] for work in works]
    if large_worker_count:
        assert outcomes == [work.task.runs[0] for work in works]
    else:
        assert all(isinstance(outcome, tasks.ExecutionError) for outcome in outcomes)


def test_leader_refuses_a_plan_for_which_no_worker_has_the_memory():
    async def compute_partial():
        slots = Mock(get_slot=lambda *_: (0, 0))
        await start_run("new", {"new"}, [tasks.PlanLimits(0.0001, 1, 2 * GIB)], slots)[1]

    with pytest.raises(tasks.ExecutionError, match="2,048 MiB, and a worker has at most 1,024"):
        asyncio.run(compute_partial())


def test_large_plan_that_cannot_be_in_time_is_refused_for_its_deadline():
    async def compute_partial():
        slots = Mock(get_slot=lambda *_: (0, 0))
        await start_run("new", {"new"}, [tasks.PlanLimits(10, 1, 2 * GIB)], slots)[1]

    with pytest.raises(DeadlineError):
        asyncio.run(compute_partial())


@pytest.mark.parametrize(
    ("line", "path"),
    [("0::/a/b", "a/memory.max"), ("4:memory:/a/b", "memory/memory.limit_in_bytes")],
)
def test_limit_of_an_enclosing_control_group_counts(tmp_path, line, path):
    files = {"proc/self/cgroup": line, f"sys/fs/cgroup/{path}": "12345\n"}
    for name, text in (files | {"sys/fs/cgroup/a/b/memory.max": "max\n"}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert read_memory_bytes(tmp_path) == 12345


def test_compilation_is_interrupted_at_its_limit_and_the_next_is_right(study):
    conditions = (f"regexp_matches(diagnosis_code, '^J\\pL{{9}}{index}')" for index in range(20))
    task = study.build_task(sql=f"SELECT count(*) FROM visits WHERE {' OR '.join(conditions)}")

    async def interrupt_compilations():
        async with study.run_workers(1) as workers:
            for milliseconds in range(1, 60, 4):
                limited = replace(task, max_compilation_seconds=milliseconds / 1000)
                with pytest.raises(tasks.SlowCompilationError):
                    await study.run_task(workers, limited)
            return await study.compute_values(workers, task)

    assert asyncio.run(interrupt_compilations()) == compute_values(study, task) != []


def test_worker_gives_the_same_partial_despite_an_engine_error(study, monkeypatch, tmp_path, capfd):
    task = study.build_task(sql="SELECT count(DISTINCT patient_id) FROM visits")
    expected = compute_values(study, task)
    patch_workers(monkeypatch, tmp_path, DUCKDB_ERROR_PATCH)
    assert compute_values(study, task) == expected != []
    assert "a scan raised an error" in capfd.readouterr().err


def test_long_jobs_leave_one_of_the_large_workers_for_short_ones():
    hospital, statistics = (
        HospitalModel(worker_count=8),
        [create_statistic(11.6, min_memory_bytes=2 * GIB), create_statistic(min_memory_bytes=GIB)],
    )
    hospital.set_replicas("abc", divide_memory(8 * GIB, 8))
    for _ in range(12):
        hospital.submit_run(statistics[0], 0.01, timeout_seconds=300)
    hospital.run_for(13)
    work = hospital.submit_run(statistics[1], 0.001, "other")
    hospital.run_for(30)
    assert hospital.get_wait(work) < 0.1


@pytest.mark.parametrize("version", [3, 4])
def test_a_request_releases_its_omitted_count(study, version):
    async def run_worker():
        async with study.run_workers(1) as workers:
            return await study.run_task(workers, study.build_task(version=version))

    [candidate] = asyncio.run(run_worker()).candidates
    assert read_omitted_count(candidate.plaintext) is not None
