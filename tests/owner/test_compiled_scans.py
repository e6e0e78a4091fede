"""A running hospital whose compiler works, crashes, hangs or is missing."""

import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.engine.compiled import object_files
from riverbend.owner.compute.compiled_plans import CompiledPlans
from riverbend.owner.compute.tasks import NotCompiledError, PlanLimits
from riverbend.query.compiler import compile_statistic
from tests.owner.test_data_beyond_memory import Hospital
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import make_statistic

PATCH = """
import sys
from pathlib import Path

if any("compute.worker" in item for item in sys.orig_argv):
    from riverbend.engine.reference.executor import ReferenceStatistic
    from riverbend.engine.compiled import object_files, passes
    from riverbend.owner.compute import compiled_plans

    def log_calls(owner, name, label):
        function = getattr(owner, name)

        def call_logged(*arguments, **options):
            with Path(__file__).with_name("calls").open("a") as file:
                print(label, file=file)
            return function(*arguments, **options)

        setattr(owner, name, call_logged)

    def replace_compiler(code):
        object_files.COMPILER_COMMAND = sys.executable, "-S", "-c", code

    log_calls(passes.BoundBatch, "read_values", "compiled")
    log_calls(ReferenceStatistic, "execute_patients", "duckdb")
    log_calls(object_files, "compile_in_child", "compilation")
    # A saturated test machine may not start the compiler within the usual timeout.
    compiled_plans.COMPILER_TIMEOUT_SECONDS = 25
    {}
"""
FAULTS = {
    "another tile version": """from riverbend.owner.compute import tasks
    from riverbend.storage.tiles import version
    version.TILE_VERSION += 1""",
    "crash": "replace_compiler('import os; os.abort()')",
    "hang": """replace_compiler('import time; time.sleep(600)')
    compiled_plans.COMPILER_TIMEOUT_SECONDS = 0.3""",
    # As if the only replica that could compile the plan had failed after planning it.
    "missing after planning": """find_plan = compiled_plans.CompiledPlans.find_plan
    compiled_plans.CompiledPlans.find_plan = lambda *arguments: (
        None if sys._getframe(1).f_code.co_name == '_check_task' else find_plan(*arguments)
    )""",
}


def answer_runs(create_cluster, directory, monkeypatch, fault, ages=(0, 50), **changes):
    """Check the answers of a run for each of ages, and return the workers' calls."""
    patch = PATCH.format(fault)
    hospital = Hospital(create_cluster, directory, monkeypatch, 1, patch, **changes)
    process_ids = list(map(hospital.cluster.get_pid, hospital.names))
    hospital.check_answers(hospital.approve_request(), ages)
    assert list(map(hospital.cluster.get_pid, hospital.names)) == process_ids
    return (directory / "calls").read_text().split()


def test_compiled_code_answers_all_runs(create_cluster, tmp_path, monkeypatch):
    calls = answer_runs(create_cluster, tmp_path, monkeypatch, "", range(0, 100, 10))
    assert set(calls) == {"compilation", "compiled"}
    # Once on each node at most.
    assert calls.count("compilation") <= 3


@pytest.mark.parametrize("fault", FAULTS)
def test_duckdb_answers_without_the_compiler(fault, create_cluster, tmp_path, monkeypatch):
    calls = answer_runs(create_cluster, tmp_path, monkeypatch, FAULTS[fault])
    assert set(calls) == {"compilation", "duckdb"}


# As if a replica with a faster processor had made the first plan, and nothing else planned it.
FASTER_PLANNER_PATCH = """import dataclasses
    from msgspec.structs import replace
    def find_plan(*arguments, find_plan=compiled_plans.CompiledPlans.find_plan):
        plan, path = find_plan(*arguments), Path(__file__).with_name("planned")
        if path.exists():
            return plan
        path.touch()
        limits = replace(plan.limits, patient_seconds=plan.limits.patient_seconds / 2)
        return dataclasses.replace(plan, limits=limits)
    compiled_plans.CompiledPlans.find_plan = find_plan
if "riverbend.owner" in sys.orig_argv:
    from riverbend.owner.compute import driver
    driver._PLANNED_REQUEST_COUNT, driver._PLANNING_TIMEOUT_SECONDS = 0, 60"""


def test_slower_replicas_raise_p_and_stay_compiled(create_cluster, tmp_path, monkeypatch):
    calls = answer_runs(create_cluster, tmp_path, monkeypatch, FASTER_PLANNER_PATCH)
    assert set(calls) == {"compilation", "compiled"}


RECOVERY_PATCH = """replace_compiler(
        f'import os, sys; os.path.exists({str(Path(__file__).with_name("works"))!r}) or os.abort();'
        f'os.execv(sys.executable, [*{object_files.COMPILER_COMMAND}, *sys.argv[1:]])'
    )
    compiled_plans._RETRY_SECONDS = 0
if "riverbend.owner" in sys.orig_argv:
    from riverbend.owner.compute import driver
    driver.DUCKDB_SECONDS = 0"""


def test_a_statistic_is_compiled_once_the_compiler_works(create_cluster, tmp_path, monkeypatch):
    hospital = Hospital(create_cluster, tmp_path, monkeypatch, 1, PATCH.format(RECOVERY_PATCH))
    request_id = hospital.approve_request()
    hospital.check_answers(request_id, [0])
    assert "compiled" not in (tmp_path / "calls").read_text().split()
    (tmp_path / "works").touch()
    hospital.check_answers(request_id, [50])
    assert "compiled" in (tmp_path / "calls").read_text().split()


def test_a_hanging_compiler_gets_less_time_until_a_plan_compiles(tmp_path):
    def find_plan(plans, age):
        statistic = make_statistic(f"SELECT count(*) FROM visits WHERE age > {age}")
        plan = compile_statistic(statistic, snapshot.schema)
        code, limits = (
            SimpleNamespace(statistic=statistic),
            PlanLimits(plan.duckdb_patient_seconds, 1),
        )
        with contextlib.suppress(NotCompiledError):
            return plans.find_plan(
                bytes([age]), SimpleNamespace(code=code, plan=plan, limits=limits)
            )

    snapshot = write_rows(generate_rows(0), tmp_path)
    with mock.patch("riverbend.owner.compute.compiled_plans.COMPILER_TIMEOUT_SECONDS", 60):
        assert find_plan(CompiledPlans(snapshot, tmp_path / "objects"), 10)
    plans = CompiledPlans(snapshot, tmp_path / "objects")
    error = object_files.CompilerTimeoutError()
    with mock.patch.object(object_files, "compile_in_child", side_effect=error) as compiler:
        assert [bool(find_plan(plans, age)) for age in (20, 30, 10, 40)] == [0, 0, 1, 0]
    assert [call.args[2] for call in compiler.call_args_list] == [6, 1, 6]
    # One slow plan does not keep the next one from being compiled.
    with mock.patch("riverbend.owner.compute.compiled_plans.COMPILER_TIMEOUT_SECONDS", 60):
        assert find_plan(plans, 50)


def test_a_crash_for_one_instruction_set_leaves_the_others(tmp_path):
    def compile_or_crash(source, name, _, compile_in_child=object_files.compile_in_child):
        if name != "portable":
            raise object_files.CompilerError
        return compile_in_child(source, name, 60)

    statistic, snapshot = make_statistic(PAIR_SQL), write_rows(generate_rows(0), tmp_path)
    plan = compile_statistic(statistic, snapshot.schema)
    code, limits = SimpleNamespace(statistic=statistic), PlanLimits(plan.duckdb_patient_seconds, 1)
    with mock.patch.object(object_files, "compile_in_child", compile_or_crash):
        plans = CompiledPlans(snapshot, tmp_path / "objects")
        assert plans.find_plan(b"", SimpleNamespace(code=code, plan=plan, limits=limits))


FEW_GROUPS_SQL = """WITH codes AS (SELECT DISTINCT patient_id, left(diagnosis_code, 3) AS code
  FROM visits WHERE left(diagnosis_code, 3) IN ('I10', 'E11', 'I50'))
  SELECT count(*) FILTER (a.code < b.code) FROM codes a JOIN codes b USING (patient_id)"""
PAIR_SQL = """SELECT count(*) FROM visits a
  WHERE EXISTS (FROM visits b WHERE b.patient_id = a.patient_id AND a.age * b.age > 9)"""


@pytest.mark.parametrize("sql", [FEW_GROUPS_SQL, PAIR_SQL], ids=["few groups", "pairs"])
def test_a_plan_over_pairs_is_compiled(sql, tmp_path):
    statistic = make_statistic(sql)
    snapshot = write_rows(generate_rows(0), tmp_path)
    plan = compile_statistic(statistic, snapshot.schema)
    code, limits = SimpleNamespace(statistic=statistic), PlanLimits(plan.duckdb_patient_seconds, 1)
    with mock.patch("riverbend.owner.compute.compiled_plans.COMPILER_TIMEOUT_SECONDS", 60):
        plans = CompiledPlans(snapshot, tmp_path / "objects")
        compiled = plans.find_plan(b"", SimpleNamespace(code=code, plan=plan, limits=limits))
    # Without its bound on pairs, the join of few groups would be counted at over a second.
    assert compiled.limits.patient_seconds < 0.1
